//! A damaged image is renamed, and the server starts empty.

use farleaf_fabric::Region;
use fastrand::Rng;

use super::disk::{Contents, Disk};
use super::power_loss::IMAGE_2;
use super::server::{Change, LOG_BYTES, Server, Snapshot};
use crate::redo::PAGE_BYTES;
use crate::storage::root::{LOG_FILE_OFFSET, Root};
use crate::storage::startup::{DAMAGED_FILE_NAME, IMAGE_FILE_NAME};
use crate::storage::volume::Volume;

#[derive(Debug, PartialEq, Eq)]
enum Outcome {
    Intact,
    WithoutLastBlock,
    Empty,
}

/// An image with two checkpoints, and a log that has wrapped.
struct Fixture {
    disk: Disk,
    root: Root,
    /// The state before and after the last block, which takes one page.
    snapshots: [Snapshot; 2],
    tail_offset: u64,
    used_slots: Vec<usize>,
}

impl Fixture {
    /// `block_count` blocks follow the last checkpoint.
    fn create(block_count: usize) -> Self {
        let disk = Disk::new(None);
        let mut server = Server::start(&disk, &mut Rng::with_seed(1)).unwrap();
        while server.workload.ring.tail.offset < LOG_BYTES {
            server.workload.write_random_bytes(Region::Data, 0, 400 << 10);
            server.write_checkpoint().unwrap();
        }
        let workload = &mut server.workload;
        let mut previous = workload.confirmed.clone();
        for _ in 0..block_count {
            previous = workload.confirmed.clone();
            workload.run_change(Change::RaiseEpoch);
            workload.write_log().unwrap();
        }
        let (snapshots, tail_offset) =
            ([previous, workload.confirmed.clone()], workload.ring.tail.offset);
        let (root, used_slots) =
            (*server.checkpointer.get_root(), server.checkpointer.list_used_slots());
        Self { disk, root, snapshots, tail_offset, used_slots }
    }

    /// Returns the file offset of the page of the log that is `page_count` pages before its end.
    fn locate_log_page(&self, page_count: u64) -> u64 {
        LOG_FILE_OFFSET + (self.tail_offset - page_count * PAGE_BYTES as u64) % LOG_BYTES
    }

    fn start_with(&self, damage: impl FnOnce(&mut Contents)) -> Outcome {
        let (disk, random) = (self.disk.copy(), &mut Rng::with_seed(2));
        disk.edit_file(IMAGE_FILE_NAME, damage);
        let actual = Server::start(&disk, random).unwrap().workload.confirmed;
        if disk.has_file(DAMAGED_FILE_NAME).unwrap() {
            assert!(actual == Server::start(&Disk::new(None), random).unwrap().workload.confirmed);
            Outcome::Empty
        } else if actual == self.snapshots[1] {
            Outcome::Intact
        } else {
            assert!(actual == self.snapshots[0], "the server has a state that never existed");
            Outcome::WithoutLastBlock
        }
    }
}

#[test]
fn a_flipped_bit_in_any_page_gives_no_wrong_state() {
    let (fixture, mut random) = (Fixture::create(3), Rng::with_seed(3));
    let mut empty_count = 0;
    // The pages take the lowest slots.
    for page_offset in (0..fixture.root.layout.locate_slot(300)).step_by(PAGE_BYTES) {
        let offset = page_offset + random.u64(..PAGE_BYTES as u64);
        match fixture.start_with(|contents| contents.flip_bit(offset)) {
            Outcome::Intact => {}
            Outcome::WithoutLastBlock => assert_eq!(page_offset, fixture.locate_log_page(1)),
            Outcome::Empty => empty_count += 1,
        }
    }
    assert!(empty_count >= 100, "the data has 100 pages, and empty_count is {empty_count}");
}

#[test]
fn only_an_invalid_last_block_counts_as_a_torn_write() {
    let fixture = Fixture::create(3);
    // The first byte is in the header, and the second in the records.
    for offset in [0, 40] {
        let flip_bit = |page_count| {
            fixture.start_with(|it| it.flip_bit(fixture.locate_log_page(page_count) + offset))
        };
        assert_eq!(
            [1, 2, 3].map(flip_bit),
            [Outcome::WithoutLastBlock, Outcome::Empty, Outcome::Empty]
        );
    }
}

#[test]
fn a_log_that_ends_before_the_changes_in_the_pages_is_damage() {
    let fixture = Fixture::create(0);
    let Root { replay_start, min_end_position, .. } = fixture.root;
    assert!(replay_start.position < min_end_position, "no change ran during the checkpoint");
    let page_count = (fixture.tail_offset - replay_start.offset) / PAGE_BYTES as u64;
    let erase_log = |contents: &mut Contents| {
        (1..=page_count).for_each(|it| contents.flip_bit(fixture.locate_log_page(it)));
    };
    assert_eq!(fixture.start_with(erase_log), Outcome::Empty);
}

#[test]
fn the_older_root_is_not_used_after_its_log_was_overwritten() {
    let fixture = Fixture::create(100);
    let root_offset = fixture.root.generation % 2 * PAGE_BYTES as u64;
    assert_eq!(fixture.start_with(|contents| contents.flip_bit(root_offset)), Outcome::Empty);
}

#[test]
fn a_truncated_image_is_damaged_even_if_it_lacks_only_free_slots() {
    let fixture = Fixture::create(3);
    let slot_offset = fixture.root.layout.locate_slot(fixture.root.slot_count - 1) as usize;
    for length in [0, 8, PAGE_BYTES, 1 << 20, slot_offset] {
        assert_eq!(fixture.start_with(|contents| contents.truncate(length)), Outcome::Empty);
    }
}

/// The seeds take turns to truncate the image, and to change the newest root, a block of the log or a used page slot.
#[test]
fn a_truncated_or_corrupted_image_gives_an_empty_server() {
    let fixture = Fixture::create(100);
    let Root { layout, slot_count, generation, .. } = fixture.root;
    let page_bytes = PAGE_BYTES as u64;
    for seed in 0..600 {
        let mut random = Rng::with_seed(seed);
        let page_offset = match seed % 4 {
            0 => {
                let length = random.u64(..=layout.locate_slot(slot_count)) as usize;
                assert_eq!(fixture.start_with(|it| it.truncate(length)), Outcome::Empty, "{seed}");
                continue;
            }
            1 => generation % 2 * page_bytes,
            2 => fixture.locate_log_page(random.u64(2..=100)),
            _ => layout.locate_slot(*random.choice(&fixture.used_slots).unwrap()),
        };
        // A block of the fixture has only a header and one record.
        let offset = page_offset + random.u64(..if seed % 4 == 2 { 32 } else { page_bytes });
        assert_eq!(fixture.start_with(|it| it.flip_bit(offset)), Outcome::Empty, "seed {seed}");
    }
}

/// A free slot has no checksum.
#[test]
fn a_flipped_bit_in_a_free_slot_leaves_the_state_intact() {
    let (fixture, mut random) = (Fixture::create(100), Rng::with_seed(0));
    for slot in (0..300).filter(|slot| !fixture.used_slots.contains(slot)) {
        let offset = fixture.root.layout.locate_slot(slot) + random.u64(..PAGE_BYTES as u64);
        assert_eq!(fixture.start_with(|it| it.flip_bit(offset)), Outcome::Intact, "slot {slot}");
    }
}

#[test]
fn a_truncated_or_corrupted_image_of_version_2_gives_an_empty_server() {
    let expected = Server::start(&Disk::new(None), &mut Rng::with_seed(0)).unwrap().workload;
    let create_disk = |image: &[u8]| {
        let disk = Disk::new(None);
        disk.edit_file(IMAGE_FILE_NAME, |contents| contents.write(0, image));
        disk
    };
    let intact = Server::start(&create_disk(IMAGE_2), &mut Rng::with_seed(0)).unwrap();
    let saved_incarnation = intact.workload.memory.get_info().incarnation;
    for seed in 0..600 {
        let (mut image, mut random) = (IMAGE_2.to_vec(), Rng::with_seed(seed));
        // The manifest and the trailer are at the end.
        let range_length = if random.bool() { 200 } else { image.len() };
        let index = image.len() - random.usize(1..=range_length);
        match random.bool() {
            true => image.truncate(index),
            false => image[index] ^= 1 << random.u8(..8),
        }
        let disk = create_disk(&image);
        let actual = Server::start(&disk, &mut random).unwrap().workload;
        assert!(disk.has_file(DAMAGED_FILE_NAME).unwrap(), "seed {seed}");
        assert!(actual.confirmed == expected.confirmed, "seed {seed}");
        assert_eq!(actual.memory.get_previous_start(), None, "seed {seed}");
        let (info, expected_info) = (actual.memory.get_info(), expected.memory.get_info());
        assert!(
            info.incarnation != saved_incarnation && info.epoch == expected_info.epoch,
            "seed {seed}"
        );
    }
}
