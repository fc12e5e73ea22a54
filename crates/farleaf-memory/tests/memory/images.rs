//! What an image holds, and what a damaged or unsuitable one gives.

use std::fs::{self, File};
use std::io::{Read, Seek, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farleaf_fabric::control::{Answer, Call, Refusal};
use farleaf_fabric::{Address, Epoch, Incarnation, LeaseId, Region, StartId};
use farleaf_memory::{IMAGE_FILE_NAME, ImageError, Memory, MemoryOptions, Server, ServerOptions};
use farleaf_socket::BoundSocket;
use fastrand::Rng;
use tempfile::TempDir;

use crate::support::*;

const NEW_START: u64 = 78;
const ADDRESSES: [Address; 4] = [
    Address { region: Region::Data, offset: (1 << 20) - 4104 },
    Address { region: Region::Data, offset: CAPACITY_BYTES - 8192 },
    Address { region: Region::Metadata, offset: 0 },
    Address { region: Region::Scratch, offset: 8 },
];
const DATA: [u8; 8192] = [7; 8192];

fn create_image() -> Vec<u8> {
    create_image_with(&DATA)
}

/// Returns a server in epoch 3 with `data` at `ADDRESSES`, live lease 1 and revoked id 2.
fn create_image_with(data: &[u8]) -> Vec<u8> {
    let memory = create_memory();
    connect(&memory).run_call(Call::RaiseEpoch { incarnation: INCARNATION, epoch: Epoch(3) });
    let mut client = connect(&memory).with_lease(1);
    ADDRESSES.iter().for_each(|&address| client.write_bytes(address, data));
    client.run_call(Call::Revoke { lease: LeaseId(2) });
    client.run_call(Call::SetReady);
    assert!(memory.is_ready());
    let mut file = tempfile::tempfile().unwrap();
    memory.save_image(&file, Some(&create_threads())).unwrap();
    assert!(!client.has_live_lease());
    let mut image = Vec::new();
    file.rewind().and_then(|()| file.read_to_end(&mut image)).unwrap();
    image
}

fn load_image(image: &[u8]) -> (Arc<Memory>, Result<(), ImageError>) {
    let mut file: File = tempfile::tempfile().unwrap();
    file.write_all(image).unwrap();
    let memory = Memory::new(*create_memory().get_options(), Incarnation(NEW_START)).unwrap();
    let result = memory.load_image(&file, Some(&create_threads()));
    (memory, result)
}

#[test]
fn an_image_has_the_regions_the_leases_and_the_revocations() {
    let image = create_image();
    assert!(image.len() < 64 << 10, "zero pages are left out");
    let (memory, result) = load_image(&image);
    result.unwrap();
    let Answer::Server(info, starts) = connect(&memory).run_call(Call::Describe) else {
        panic!("wrong answer")
    };
    assert_eq!((info.incarnation, info.epoch), (INCARNATION, Epoch(3)));
    assert_eq!(
        starts.iter().map(|start| start.id).collect::<Vec<_>>(),
        [StartId(INCARNATION.0), StartId(NEW_START)]
    );
    assert!(!memory.is_ready());
    for id in [1, 2] {
        assert_eq!(connect(&memory).open_lease(id), Answer::Refused(Refusal::LeaseUnavailable));
    }
    let mut client = connect(&memory).with_lease(3);
    let row = client.list_leases().leases[0];
    assert_eq!((row.id, row.slot, row.ended_for_ms), (LeaseId(1), 0, Some(0)));
    for address in ADDRESSES {
        assert!(client.read_bytes(address, DATA.len()) == DATA, "{address:?}");
    }
}

#[test]
fn a_truncated_or_corrupted_image_gives_an_empty_server() {
    let intact_image = create_image();
    for seed in 0..600 {
        let (mut image, mut random) = (intact_image.clone(), Rng::with_seed(seed));
        // The manifest and the trailer are at the end.
        let range_length = if random.bool() { 200 } else { image.len() };
        let index = image.len() - random.usize(1..=range_length);
        match random.bool() {
            true => image.truncate(index),
            false => image[index] ^= 1 << random.u8(..8),
        }
        let (memory, result) = load_image(&image);
        assert!(matches!(result, Err(ImageError::Damaged)), "seed {seed}: {result:?}");
        let info = memory.get_info();
        assert!(info.incarnation != INCARNATION && info.epoch == Epoch(0), "seed {seed}");
        let mut client = connect(&memory).with_lease(1);
        for address in ADDRESSES {
            assert!(client.read_bytes(address, DATA.len()) == [0; DATA.len()], "seed {seed}");
        }
    }
}

/// The high halves of these words cancel constants of XXH3, the checksum of image version 1. It then
/// depends only on the sum of their low halves.
#[test]
fn no_content_hides_damage() {
    let mut data = DATA;
    data[..8].copy_from_slice(b"\0\0\0\0\x23\xa4\x4b\xbe");
    data[64..72].copy_from_slice(b"\x01\0\0\0\xf7\x21\xad\x1c");
    let intact_image = create_image_with(&data);
    let offsets = (0..intact_image.len()).filter(|&it| intact_image[it..].starts_with(&data[..72]));
    assert_eq!(offsets.clone().count(), ADDRESSES.len());
    for offset in offsets {
        let mut image = intact_image.clone();
        image.swap(offset, offset + 64);
        assert!(matches!(load_image(&image).1, Err(ImageError::Damaged)), "offset {offset}");
    }
}

/// Returns options with a port that stays reserved for as long as the socket exists.
fn create_options(directory: &TempDir) -> (ServerOptions, BoundSocket) {
    let socket = BoundSocket::bind("127.0.0.1:0", None).unwrap();
    let mut options = ServerOptions::new(socket.get_address().to_string(), CAPACITY_BYTES);
    options.data_directory = Some(directory.path().into());
    (options, socket)
}

#[test]
fn a_server_outside_a_pool_saves_nothing() {
    let directory = TempDir::new().unwrap();
    let (options, socket) = create_options(&directory);
    Server::start(options).unwrap().stop_and_save().unwrap();
    let path = directory.path().join(socket.get_address().port().to_string());
    assert!(path.exists() && !path.join(IMAGE_FILE_NAME).exists());
}

#[test]
fn an_image_of_another_capacity_is_an_error_and_stays() {
    let directory = TempDir::new().unwrap();
    let (mut options, socket) = create_options(&directory);
    options.memory = *create_memory().get_options();
    let path = directory.path().join(socket.get_address().port().to_string());
    fs::create_dir(&path)
        .and_then(|()| fs::write(path.join(IMAGE_FILE_NAME), create_image()))
        .unwrap();
    let mut other_options = options.clone();
    other_options.memory.capacity_bytes *= 2;
    let error = Server::start(other_options).err().unwrap().to_string();
    assert!(error.contains(&format!("a capacity of {CAPACITY_BYTES} bytes")), "{error}");
    assert_eq!(Server::start(options).unwrap().get_memory().get_info().incarnation, INCARNATION);
}

#[test]
fn two_servers_cannot_share_a_directory() {
    let directory = TempDir::new().unwrap();
    let (mut options, socket) = create_options(&directory);
    let _server = Server::start(options.clone()).unwrap();
    options.listen = format!("127.0.0.2:{}", socket.get_address().port());
    let error = Server::start(options).err().unwrap().to_string();
    assert!(error.contains("another memory server is using it"), "{error}");
}

#[test]
fn the_image_of_a_server_whose_leases_have_filled_their_mailboxes_fits_its_capacity() {
    let options = MemoryOptions { capacity_bytes: 16 << 20, ..MemoryOptions::default() };
    let memory = Memory::new(options, INCARNATION).unwrap();
    connect(&memory).run_call(Call::RaiseEpoch { incarnation: INCARNATION, epoch: Epoch(3) });
    for slot in 0..16 {
        connect(&memory).with_lease(slot + 1);
        let offset = slot * u64::from(options.scratch_slot_bytes);
        let address = Address { region: Region::Scratch, offset };
        let words = memory.get_words(address, options.scratch_slot_bytes as usize).unwrap();
        words.iter().for_each(|word| word.store(7, Relaxed));
    }
    let byte_count = memory.save_image(&tempfile::tempfile().unwrap(), None).unwrap();
    assert!(byte_count < options.capacity_bytes / 8, "byte_count is {byte_count}");
}

#[test]
fn a_server_that_cannot_create_its_image_is_not_ready() {
    let directory = TempDir::new().unwrap();
    let (mut options, socket) = create_options(&directory);
    options.memory.lease_timeout = Duration::from_secs(600);
    let mut server = Server::start(options).unwrap();
    let (mut client, incarnation) =
        (TcpClient::connect(&server), server.get_memory().get_info().incarnation);
    client.run_call(Call::RaiseEpoch { incarnation, epoch: Epoch(3) });
    let mut client = client.with_lease(1);
    client.run_call(Call::SetReady);
    assert!(server.get_memory().is_ready());
    let path = directory.path().join(socket.get_address().port().to_string());
    fs::create_dir(path.join("image.partial")).unwrap();
    server.stop_and_save().unwrap_err();
    assert!(!server.get_memory().is_ready());
}

/// Each lease has used 100 words of its lock list, and a doorbell.
#[test]
fn the_image_of_a_small_full_server_with_hundreds_of_leases_fits_its_capacity() {
    let options = MemoryOptions { capacity_bytes: 16 << 20, ..MemoryOptions::default() };
    let (memory, mut random) = (Memory::new(options, INCARNATION).unwrap(), Rng::with_seed(1));
    connect(&memory).run_call(Call::RaiseEpoch { incarnation: INCARNATION, epoch: Epoch(3) });
    let mut fill_words = |region, offset, byte_count| {
        let words = memory.get_words(Address { region, offset }, byte_count).unwrap();
        words.iter().for_each(|word| word.store(random.u64(1..), Relaxed));
    };
    // The server has 15 extents of 1 MiB of nodes.
    fill_words(Region::Data, 0, 15 << 20);
    for slot in 0..800 {
        connect(&memory).with_lease(slot + 1);
        let offset = slot * u64::from(options.scratch_slot_bytes);
        fill_words(Region::Scratch, offset, 64 + 8 * 100);
        fill_words(Region::Scratch, offset + (66 << 10), 8);
    }
    assert!(
        memory.save_image(&tempfile::tempfile().unwrap(), None).unwrap() <= options.capacity_bytes
    );
}

#[test]
fn the_largest_image_is_within_its_bound() {
    let options = MemoryOptions {
        capacity_bytes: 16 << 20,
        scratch_slot_count: 200,
        scratch_slot_bytes: 128 << 10,
        ..MemoryOptions::default()
    };
    let memory = Memory::new(options, INCARNATION).unwrap();
    let mut client = connect(&memory);
    client.run_call(Call::RaiseEpoch { incarnation: INCARNATION, epoch: Epoch(3) });
    (0..(1 << 20) + 10).for_each(|it| _ = client.run_call(Call::Revoke { lease: LeaseId(!it) }));
    (1..=200).for_each(|id| _ = connect(&memory).with_lease(id));
    for (region, byte_count) in
        [(Region::Data, 16 << 20), (Region::Metadata, 2 << 20), (Region::Scratch, 200 << 17)]
    {
        let words = memory.get_words(Address { region, offset: 0 }, byte_count).unwrap();
        words.iter().for_each(|word| word.store(u64::MAX, Relaxed));
    }
    let byte_count = memory.save_image(&tempfile::tempfile().unwrap(), None).unwrap();
    let max_bytes = options.get_max_image_bytes();
    assert!(
        (max_bytes / 100 * 99..=max_bytes).contains(&byte_count),
        "{byte_count} of {max_bytes}"
    );
}

#[test]
fn a_start_requires_room_for_the_lock_lists_besides_the_capacity() {
    let directory = TempDir::new().unwrap();
    let (mut options, socket) = create_options(&directory);
    // Their lock lists take 64 TiB.
    (options.memory.scratch_slot_count, options.memory.scratch_slot_bytes) = (1 << 30, 64 << 10);
    let get_error_kind = || Server::start(options.clone()).err().map(|error| error.kind());
    assert_eq!(get_error_kind(), Some(std::io::ErrorKind::StorageFull));
    let path = directory.path().join(format!("{}/image.damaged", socket.get_address().port()));
    fs::write(path, "damaged").unwrap();
    assert_eq!(get_error_kind(), Some(std::io::ErrorKind::StorageFull));
}

#[test]
fn an_image_that_is_still_being_copied_survives_a_start() {
    let directory = TempDir::new().unwrap();
    let (options, socket) = create_options(&directory);
    let path = directory.path().join(socket.get_address().port().to_string());
    let (image_path, damaged_path) = (path.join(IMAGE_FILE_NAME), path.join("image.damaged"));
    let save_formatted_server = || {
        let mut server = Server::start(options.clone()).unwrap();
        let incarnation = server.get_memory().get_info().incarnation;
        TcpClient::connect(&server).run_call(Call::RaiseEpoch { incarnation, epoch: Epoch(3) });
        server.stop_and_save().unwrap();
    };
    save_formatted_server();
    let bytes = fs::read(&image_path).unwrap();
    let mut copy = File::create(&image_path).unwrap();
    copy.write_all(&bytes[..8]).unwrap();
    Server::start(options.clone()).unwrap().stop_and_save().unwrap();
    copy.write_all(&bytes[8..]).unwrap();
    fs::write(&image_path, &bytes[..8]).unwrap();
    assert!(Server::start(options.clone()).is_err());
    fs::remove_file(&image_path).unwrap();
    assert_eq!(fs::read(&damaged_path).unwrap(), bytes);
    save_formatted_server();
    assert!(image_path.exists() && !damaged_path.exists());
}

#[test]
fn a_copy_of_an_image_that_has_been_used_in_the_directory_is_an_error_and_stays() {
    let directory = TempDir::new().unwrap();
    let (mut options, socket) = create_options(&directory);
    options.memory = *create_memory().get_options();
    let path = directory.path().join(socket.get_address().port().to_string());
    let (image, image_path) = (create_image(), path.join(IMAGE_FILE_NAME));
    fs::create_dir(&path).and_then(|()| fs::write(&image_path, &image)).unwrap();
    for _ in 0..2 {
        Server::start(options.clone()).unwrap().stop_and_save().unwrap();
    }
    fs::write(&image_path, &image).unwrap();
    let error = Server::start(options.clone()).err().unwrap().to_string();
    assert!(error.contains("a server has resumed from it before"), "{error}");
    fs::remove_dir_all(path.join("resumed")).unwrap();
    assert_eq!(Server::start(options).unwrap().get_memory().get_info().incarnation, INCARNATION);
}

fn create_threads() -> rayon_core::ThreadPool {
    rayon_core::ThreadPoolBuilder::new().num_threads(3).build().unwrap()
}
