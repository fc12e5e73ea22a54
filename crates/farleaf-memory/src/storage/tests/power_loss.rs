//! A crash at any call of the disk, with or without a loss of power, loses no confirmed change.

use fastrand::Rng;

use super::disk::{Disk, MissingSync};
use super::server::{Server, Snapshot, run_sequentially};
use crate::storage::startup::{DAMAGED_FILE_NAME, IMAGE_FILE_NAME};
use crate::storage::volume::Volume;

pub(super) const IMAGE_2: &[u8] = include_bytes!("../../../tests/memory/image-2");
const CRASH_COUNT: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Bug {
    Missing(MissingSync),
    CheckpointBeforeLog,
}

/// Starts a server after several starts that crash.
fn restart_server(disk: &Disk, random: &mut Rng) -> Result<Server, String> {
    loop {
        // Without a loss of power, the next start sees the unsynced writes.
        if random.u8(..4) > 0 {
            disk.lose_power(random);
        }
        disk.fail_after(random.bool().then(|| random.usize(..14)));
        let result = Server::start(disk, random);
        if disk.has_file(DAMAGED_FILE_NAME).unwrap() {
            return Err("the image is damaged".to_owned());
        } else if !disk.has_failed() {
            return result.map_err(|error| error.to_string());
        }
    }
}

/// Returns the first violation. Odd seeds begin with an image of version 2.
fn run_seed(seed: u64, bug: Option<Bug>) -> Result<(), String> {
    let random = &mut Rng::with_seed(seed);
    let disk = Disk::new(if let Some(Bug::Missing(sync)) = bug { Some(sync) } else { None });
    if seed % 2 == 1 {
        disk.edit_file(IMAGE_FILE_NAME, |contents| contents.write(0, IMAGE_2));
    }
    let mut expected = Server::start(&disk.copy(), random).unwrap().workload.confirmed;
    assert_eq!(expected.epoch.0, seed % 2 * 3);
    let mut optional_changes = Vec::new();
    for crash_index in 0..CRASH_COUNT {
        let mut server = restart_server(&disk, random)?;
        let (actual, mut changes) =
            (Snapshot::read(&server.workload.memory), optional_changes.iter());
        while actual != expected {
            let message =
                || format!("start {crash_index} has no state since the last confirmation");
            expected.apply_change(changes.next().ok_or_else(message)?);
        }
        server.workload.skips_log_wait = bug == Some(Bug::CheckpointBeforeLog);
        let max_call_count = [3, 30, 300][random.usize(..3)];
        disk.fail_after(Some(random.usize(..max_call_count)));
        let error = server.run_until_failure();
        assert!(disk.has_failed(), "{error}");
        (expected, optional_changes) =
            (server.workload.confirmed, server.workload.unconfirmed_changes);
    }
    Ok(())
}

#[test]
fn a_server_resumes_with_every_confirmed_change_and_no_partial_one() {
    let seed_count = std::env::var("FARLEAF_SEED_COUNT").map_or(30, |it| it.parse().unwrap());
    for seed in 0..seed_count {
        assert_eq!(run_sequentially(|| run_seed(seed, None)), Ok(()), "seed {seed}");
    }
}

#[test]
fn the_removal_of_any_sync_is_detected() {
    let syncs = [MissingSync::File, MissingSync::Write, MissingSync::Names];
    for bug in syncs.map(Bug::Missing).into_iter().chain([Bug::CheckpointBeforeLog]) {
        let is_detected = |seed| run_sequentially(|| run_seed(seed, Some(bug))).is_err();
        assert!((0..100).any(is_detected), "{bug:?}");
    }
}

#[test]
fn a_checkpoint_of_every_page_needs_no_second_copy_of_the_capacity() {
    let (disk, random) = (Disk::new(None), &mut Rng::with_seed(1));
    let mut server = Server::start(&disk, random).unwrap();
    for _ in 0..2 {
        server.workload.change_pages(1024);
        server.write_checkpoint().unwrap();
    }
    let root = server.checkpointer.get_root();
    assert!(root.generation > 4 && root.slot_count < 1024 * 5 / 4, "{root:?}");
}

#[test]
fn starts_without_a_write_never_fill_the_ring() {
    let (disk, random) = (Disk::new(None), &mut Rng::with_seed(1));
    let mut server = Server::start(&disk, random).unwrap();
    server.workload.change_pages(3);
    server.workload.write_log().unwrap();
    // The ring has room for 256 blocks.
    for _ in 0..300 {
        assert!(
            Server::start(&disk, random).unwrap().workload.confirmed == server.workload.confirmed
        );
    }
}
