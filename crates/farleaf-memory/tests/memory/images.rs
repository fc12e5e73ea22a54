//! What an image holds, and what a damaged or unsuitable one gives.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, UNIX_EPOCH};

use farleaf_fabric::control::{Answer, Call, Refusal};
use farleaf_fabric::wire::METADATA_REGION_BYTES;
use farleaf_fabric::{Address, Epoch, LeaseId, Region, StartId};
use farleaf_memory::{DAMAGED_FILE_NAME, IMAGE_FILE_NAME, MemoryOptions, Server, ServerOptions};
use farleaf_socket::BoundSocket;
use fastrand::Rng;
use tempfile::TempDir;

use crate::support::*;

/// Release 0.5.0 has saved it after the calls of [`Directory::create_image`].
const IMAGE_2: &[u8] = include_bytes!("image-2");
const ADDRESSES: [Address; 4] = [
    Address { region: Region::Data, offset: (1 << 20) - 4104 },
    Address { region: Region::Data, offset: CAPACITY_BYTES - 8192 },
    Address { region: Region::Metadata, offset: 0 },
    Address { region: Region::Scratch, offset: 8 },
];
const DATA: [u8; 8192] = [7; 8192];

/// The data directory of one server.
struct Directory {
    options: ServerOptions,
    path: PathBuf,
    image_path: PathBuf,
    /// The port stays reserved for as long as the socket exists.
    _guards: (TempDir, BoundSocket),
}

impl Directory {
    fn new() -> Self {
        let (parent, socket) =
            (TempDir::new().unwrap(), BoundSocket::bind("127.0.0.1:0", None).unwrap());
        let options = ServerOptions {
            data_directory: Some(parent.path().into()),
            memory: *create_memory().get_options(),
            thread_count: 1,
            ..ServerOptions::new(socket.get_address().to_string(), CAPACITY_BYTES)
        };
        let path = parent.path().join(socket.get_address().port().to_string());
        fs::create_dir(&path).unwrap();
        Self { options, image_path: path.join(IMAGE_FILE_NAME), path, _guards: (parent, socket) }
    }

    fn with_image(bytes: &[u8]) -> Self {
        let directory = Self::new();
        fs::write(&directory.image_path, bytes).unwrap();
        directory
    }

    /// Crashes a server in epoch 3 with `DATA` at `ADDRESSES`, live lease 1 and revoked id 2.
    fn create_image() -> Self {
        let directory = Self::new();
        let server = directory.start_server();
        let memory = server.get_memory();
        let incarnation = memory.get_info().incarnation;
        connect(memory).run_call(Call::RaiseEpoch { incarnation, epoch: Epoch(3) });
        let mut client = connect(memory).with_lease(1);
        ADDRESSES.iter().for_each(|&address| client.write_bytes(address, &DATA));
        client.run_call(Call::Revoke { lease: LeaseId(2) });
        client.run_call(Call::SetReady);
        assert!(memory.is_ready());
        let log = memory.get_log().unwrap();
        wait_until(|| log.get_durable_position() == log.get_end_position());
        directory
    }

    fn start_server(&self) -> Server {
        Server::start(self.options.clone()).unwrap()
    }

    fn get_start_error(&self) -> io::Error {
        Server::start(self.options.clone()).err().unwrap()
    }

    /// Requires the state of [`Directory::create_image`], and returns the starts.
    fn assert_contents(&self) -> Vec<StartId> {
        let server = self.start_server();
        let memory = server.get_memory();
        let Answer::Server(info, starts) = connect(memory).run_call(Call::Describe) else {
            panic!("wrong answer")
        };
        assert_eq!((info.incarnation.0, info.epoch), (starts[0].id.0, Epoch(3)));
        assert!(!memory.is_ready());
        for id in [1, 2] {
            assert_eq!(connect(memory).open_lease(id), Answer::Refused(Refusal::LeaseUnavailable));
        }
        let row = connect(memory).list_leases().leases[0];
        assert_eq!((row.id, row.slot, row.ended_for_ms), (LeaseId(1), 0, Some(0)));
        assert_bytes(&server, 7);
        starts.iter().map(|start| start.id).collect()
    }

    fn assert_empty_start(&self) {
        let server = self.start_server();
        let info = server.get_memory().get_info();
        assert!(info.incarnation != INCARNATION && info.epoch == Epoch(0));
        assert_bytes(&server, 0);
        assert!(self.path.join(DAMAGED_FILE_NAME).exists());
    }
}

fn assert_bytes(server: &Server, expected: u8) {
    for address in ADDRESSES {
        let words = server.get_memory().get_words(address, DATA.len()).unwrap();
        assert!(
            words.iter().all(|it| it.load(Relaxed).to_le_bytes() == [expected; 8]),
            "{address:?}"
        );
    }
}

#[test]
fn an_image_has_the_regions_the_leases_and_the_revocations() {
    let directory = Directory::create_image();
    for start_count in [2, 3] {
        assert_eq!(directory.assert_contents().len(), start_count);
    }
}

#[test]
fn an_image_of_version_2_is_converted_in_place() {
    let directory = Directory::with_image(IMAGE_2);
    let (first_starts, second_starts) = (directory.assert_contents(), directory.assert_contents());
    assert_eq!((first_starts.len(), first_starts[0]), (2, StartId(INCARNATION.0)));
    assert_eq!(second_starts[..2], first_starts);
}

#[test]
fn a_truncated_or_corrupted_image_of_version_2_gives_an_empty_server() {
    for seed in 0..60 {
        let (mut image, mut random) = (IMAGE_2.to_vec(), Rng::with_seed(seed));
        // The manifest and the trailer are at the end.
        let range_length = if random.bool() { 200 } else { image.len() };
        let index = image.len() - random.usize(1..=range_length);
        match random.bool() {
            true => image.truncate(index),
            false => image[index] ^= 1 << random.u8(..8),
        }
        Directory::with_image(&image).assert_empty_start();
    }
}

#[test]
fn damage_to_the_last_records_before_a_stop_is_not_taken_for_a_torn_write() {
    let directory = Directory::create_image();
    let server = directory.start_server();
    connect(server.get_memory()).with_lease(3).write_bytes(locate_data(0), b"the last records");
    let log = server.get_memory().get_log().unwrap();
    wait_until(|| log.get_durable_position() == log.get_end_position());
    server.stop().unwrap();
    let file = File::options().read(true).write(true).open(&directory.image_path).unwrap();
    let mut bytes = vec![0; 1 << 20];
    file.read_exact_at(&mut bytes, 0).unwrap();
    let offset = bytes.windows(16).position(|it| it == b"the last records").unwrap();
    file.write_all_at(b"T", offset as u64).unwrap();
    directory.assert_empty_start();
}

#[test]
fn a_server_outside_a_pool_leaves_no_image() {
    let directory = Directory::new();
    directory.start_server().stop().unwrap();
    assert!(!directory.image_path.exists());
}

#[test]
fn an_image_of_another_capacity_is_an_error_and_stays() {
    for mut directory in [Directory::with_image(IMAGE_2), Directory::create_image()] {
        directory.options.memory.capacity_bytes *= 2;
        let error = directory.get_start_error().to_string();
        assert!(error.contains(&format!("a capacity of {CAPACITY_BYTES} bytes")), "{error}");
        directory.options.memory.capacity_bytes /= 2;
        directory.assert_contents();
    }
}

/// Release 0.5.0 recognizes an image of version 3 by the same trailer.
#[test]
fn an_image_of_another_version_is_an_error_and_stays() {
    let encode_trailer = |version| {
        [version, 0, xxhash_rust::xxh3::xxh3_64_with_seed(&[], version)]
            .map(u64::to_le_bytes)
            .concat()
    };
    assert!(fs::read(&Directory::create_image().image_path).unwrap().ends_with(&encode_trailer(3)));
    let directory = Directory::with_image(&encode_trailer(4));
    let error = directory.get_start_error().to_string();
    assert!(error.contains("the image has version 4"), "{error}");
    assert_eq!(fs::read(&directory.image_path).unwrap(), encode_trailer(4));
}

#[test]
fn two_servers_cannot_share_a_directory() {
    let mut directory = Directory::new();
    let server = directory.start_server();
    directory.options.listen = format!("127.0.0.2:{}", server.get_address().port());
    let error = directory.get_start_error().to_string();
    assert!(error.contains("another memory server is using it"), "{error}");
}

#[test]
fn the_first_start_allocates_the_image_for_its_owner_only() {
    let directory = Directory::new();
    let _server = directory.start_server();
    let metadata = fs::metadata(&directory.image_path).unwrap();
    assert!(metadata.len() > CAPACITY_BYTES && metadata.blocks() * 512 >= metadata.len());
    assert_eq!(metadata.mode() & 0o777, 0o600);
}

/// Every region, the lock lists of all slots and the list of retired ids are full. Checkpoints then replace the log.
#[test]
fn the_largest_image_is_within_its_bound() {
    const MAX_RETIRED_IDS: u64 = 1 << 20;
    const LOG_BYTES: u64 = 64 << 20;
    const LOCK_LIST_BYTES: u64 = 64 << 10;
    let (capacity_bytes, slot_count, slot_bytes) = (16 << 20, 200, 128 << 10);
    let mut directory = Directory::new();
    directory.options.memory = MemoryOptions {
        capacity_bytes,
        scratch_slot_count: slot_count as u32,
        scratch_slot_bytes: slot_bytes as u32,
        lease_timeout: Duration::from_secs(600),
        ..MemoryOptions::default()
    };
    let server = directory.start_server();
    let (memory, log) = (server.get_memory(), server.get_memory().get_log().unwrap());
    let (mut client, incarnation) = (connect(memory), memory.get_info().incarnation);
    client.run_call(Call::RaiseEpoch { incarnation, epoch: Epoch(3) });
    let get_retired_id = |index| i64::MAX as u64 - index;
    for index in 0..MAX_RETIRED_IDS + 10 {
        client.run_call(Call::Revoke { lease: LeaseId(get_retired_id(index)) });
    }
    (1..slot_count).for_each(|id| _ = connect(memory).with_lease(id));
    // Only a connection of the event loop waits for space in the log.
    let mut client = TcpClient::connect(&server).with_lease(slot_count);
    let lock_lists = (0..slot_count).map(|it| (Region::Scratch, it * slot_bytes, LOCK_LIST_BYTES));
    let extents = [(Region::Metadata, 0, METADATA_REGION_BYTES), (Region::Data, 0, capacity_bytes)];
    let scratch = (Region::Scratch, 0, slot_count * slot_bytes);
    for byte in 253..=u8::MAX {
        for &(region, start, length) in extents.iter().chain([&scratch]) {
            for offset in (start..start + length).step_by(64 << 10) {
                client.write_bytes(Address { region, offset }, &[byte; 64 << 10]);
            }
        }
    }
    server.check_storage().unwrap();
    wait_until(|| log.get_durable_position() == log.get_end_position());
    assert!(log.get_end_position() > LOG_BYTES * 3 / 2);
    server.stop().unwrap();

    // The image has two copies of the state outside the data region. A retired id takes 24 bytes of it.
    let state_bytes =
        slot_count * (LOCK_LIST_BYTES + 1024) + METADATA_REGION_BYTES + 24 * MAX_RETIRED_IDS;
    let max_bytes = LOG_BYTES + capacity_bytes + capacity_bytes / 16 + 2 * state_bytes;
    let byte_count = fs::metadata(&directory.image_path).unwrap().len();
    assert!(
        (max_bytes / 100 * 99..=max_bytes).contains(&byte_count),
        "{byte_count} of {max_bytes}"
    );
    let server = directory.start_server();
    for (region, offset, length) in lock_lists.chain(extents) {
        let words = server.get_memory().get_words(Address { region, offset }, length as usize);
        assert!(
            words.unwrap().iter().all(|it| it.load(Relaxed) == u64::MAX),
            "{region:?} {offset}"
        );
    }
    let mut client = connect(server.get_memory());
    assert_eq!(client.list_leases().leases.len() as u64, slot_count);
    // The release frees a slot, and replaces the oldest retired id.
    client.run_call(Call::Release { lease: LeaseId(1) });
    for index in [11, MAX_RETIRED_IDS + 9] {
        let answer = client.open_lease(get_retired_id(index));
        assert_eq!(answer, Answer::Refused(Refusal::LeaseUnavailable), "index is {index}");
    }
    assert!(client.with_lease(get_retired_id(10)).has_live_lease());
}

/// A disk that has room for the start must have room for every later checkpoint. See journal/restored-fault-tests.md.
#[test]
#[should_panic(expected = "known issue: the image outgrows the space that its start has allocated")]
fn the_first_start_allocates_the_space_of_the_largest_image() {
    let mut directory = Directory::new();
    directory.options.memory =
        MemoryOptions { capacity_bytes: 16 << 20, ..MemoryOptions::default() };
    let server = directory.start_server();
    let get_image_bytes = || fs::metadata(&directory.image_path).unwrap().len();
    let (allocated_bytes, memory) = (get_image_bytes(), server.get_memory());
    let (mut client, incarnation) = (connect(memory), memory.get_info().incarnation);
    client.run_call(Call::RaiseEpoch { incarnation, epoch: Epoch(3) });
    for index in 0..1 << 20 {
        client.run_call(Call::Revoke { lease: LeaseId(i64::MAX as u64 - index) });
    }
    // These writes exceed the log, so checkpoints store the retired ids.
    let mut client = TcpClient::connect(&server).with_lease(1);
    for index in 0..2048 {
        client.write_bytes(locate_data((index % 256) << 16), &[u8::MAX; 64 << 10]);
    }
    server.stop().unwrap();
    assert!(
        get_image_bytes() <= allocated_bytes,
        "known issue: the image outgrows the space that its start has allocated"
    );
}

#[test]
fn an_image_that_is_still_being_copied_survives_every_start() {
    let directory = Directory::new();
    for name in ["image.damaged", "image.damaged.2"] {
        let mut copy = File::create(&directory.image_path).unwrap();
        copy.write_all(&IMAGE_2[..8]).unwrap();
        directory.assert_empty_start();
        copy.write_all(&IMAGE_2[8..]).unwrap();
        assert_eq!(fs::read(directory.path.join(name)).unwrap(), IMAGE_2);
    }
    fs::rename(directory.path.join(DAMAGED_FILE_NAME), &directory.image_path).unwrap();
    directory.assert_contents();
}

#[test]
fn a_copy_of_an_image_that_has_been_used_in_the_directory_is_an_error_and_stays() {
    for directory in [Directory::with_image(IMAGE_2), Directory::create_image()] {
        let copy_path = directory.path.join("copy");
        fs::copy(&directory.image_path, &copy_path).unwrap();
        for _ in 0..2 {
            directory.start_server().stop().unwrap();
        }
        fs::rename(copy_path, &directory.image_path).unwrap();
        let error = directory.get_start_error().to_string();
        assert!(error.contains("a server has resumed from it before"), "{error}");
        fs::remove_dir_all(directory.path.join("resumed")).unwrap();
        directory.assert_contents();
    }
}

#[test]
fn a_start_allocates_the_holes_of_a_sparse_copy() {
    let bytes = fs::read(&Directory::create_image().image_path).unwrap();
    let directory = Directory::new();
    let file = File::create(&directory.image_path).unwrap();
    for (index, page) in bytes.chunks(4096).enumerate().filter(|it| it.1 != [0; 4096]) {
        file.write_all_at(page, index as u64 * 4096).unwrap();
    }
    let get_allocated_bytes = || file.metadata().unwrap().blocks() * 512;
    assert!(get_allocated_bytes() < bytes.len() as u64 / 2);
    directory.assert_contents();
    assert!(get_allocated_bytes() >= bytes.len() as u64);
}

#[test]
fn a_server_whose_image_has_left_its_directory_confirms_no_further_write() {
    let faults: [fn(&Directory) -> io::Result<()>; 3] = [
        |it| fs::remove_dir_all(&it.path),
        |it| fs::rename(&it.path, it.path.with_extension("moved")),
        |it| fs::rename(it.path.join("lock"), &it.image_path),
    ];
    for inject_fault in faults {
        let directory = Directory::create_image();
        let server = directory.start_server();
        let mut client = connect(server.get_memory()).with_lease(3);
        let log = server.get_memory().get_log().unwrap();
        inject_fault(&directory).unwrap();
        let earlier_position = log.get_end_position();
        client.write_bytes(locate_data(0), b"the last records");
        let mut result = Ok(());
        wait_until(|| {
            result = server.check_storage();
            result.is_err() || log.get_durable_position() > earlier_position
        });
        assert!(result.unwrap_err().to_string().contains("image: the file has been"));
        assert!(log.get_durable_position() <= earlier_position);
    }
}

/// journal/bug-removed-image-confirms-writes.md
#[test]
fn a_server_whose_image_is_overwritten_in_place_confirms_no_further_write() {
    // The second argument is an earlier copy of the running image.
    type Fault = fn(&Path, &[u8]) -> io::Result<()>;
    let faults: [Fault; 3] = [
        |path, _| fs::write(path, IMAGE_2),
        |path, copy| fs::write(path, copy),
        |path, copy| {
            let mut file = File::options().write(true).open(path)?;
            copy.chunks(1 << 20).try_for_each(|chunk| file.write_all(chunk))
        },
    ];
    for inject_fault in faults {
        let directory = Directory::create_image();
        let server = directory.start_server();
        let mut client = connect(server.get_memory()).with_lease(3);
        let log = server.get_memory().get_log().unwrap();
        let copy = fs::read(&directory.image_path).unwrap();
        // Neither reading the image nor changing its attributes is a fault.
        File::open(&directory.image_path).unwrap().set_modified(UNIX_EPOCH).unwrap();
        for _ in 0..3 {
            client.write_bytes(locate_data(0), b"not in the copy.");
            wait_until(|| log.get_durable_position() == log.get_end_position());
            std::thread::sleep(Duration::from_millis(100));
        }
        server.check_storage().unwrap();

        inject_fault(&directory.image_path, &copy).unwrap();

        std::thread::sleep(Duration::from_millis(10));
        let earlier_position = log.get_end_position();
        client.write_bytes(locate_data(0), b"the last records");
        let mut result = Ok(());
        wait_until(|| {
            result = server.check_storage();
            result.is_err() || log.get_durable_position() > earlier_position
        });
        assert!(result.unwrap_err().to_string().contains("image: the file has been"));
        assert!(log.get_durable_position() <= earlier_position);
    }
}
