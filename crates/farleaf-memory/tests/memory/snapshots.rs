//! Snapshots: copy-on-write, the confirmation, the suspension of writes, and their limits.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farleaf_fabric::control::{
    Answer, Call, MAX_BRIEF_SNAPSHOTS, MAX_LOW_PRIORITY_SNAPSHOTS, MAX_SNAPSHOTS, Refusal,
    SNAPSHOT_TIMEOUT, SnapshotPriority,
};
use farleaf_fabric::wire::{PACKET_BYTES, Verb};
use farleaf_fabric::{Epoch, SnapshotId, Timestamp};
use farleaf_memory::{Connection, Execution, Memory, MemoryOptions, Request, Step};
use fastrand::Rng;

use crate::support::*;

const FIRST: SnapshotId = SnapshotId(1);
const SECOND: SnapshotId = SnapshotId(2);
/// The preserved range. It is twice the limit on copies.
const RANGE_BYTES: usize = CAPACITY_BYTES as usize / 2;

fn create_start(snapshot: SnapshotId) -> Call {
    Call::StartSnapshot { snapshot, ranges: Vec::from([0..RANGE_BYTES as u64; 1]) }
}

fn create_snapshot(client: &mut Connection, snapshot: SnapshotId) {
    assert_eq!(client.run_call(create_start(snapshot)), Answer::Done);
    assert_eq!(client.run_call(Call::ConfirmSnapshot { snapshot }), Answer::Done);
}

fn read_snapshot(
    client: &mut Connection,
    snapshot: SnapshotId,
    offset: u64,
    length: usize,
) -> Vec<u8> {
    client.run_verbs(&[Verb::ReadSnapshot { snapshot, offset, length }]).unwrap()
}

/// Returns the memory of the table entries for `byte_count` changed bytes, which begin a page of the table.
fn count_table_bytes(byte_count: usize) -> usize {
    (byte_count / 64).next_multiple_of(rustix::param::page_size())
}

fn create_filled_memory() -> (Arc<Memory>, Connection) {
    let memory = create_memory();
    let mut client = connect(&memory).with_lease(1);
    (0..4).for_each(|index| client.write_bytes(locate_data(index << 20), &[1; 1 << 20]));
    (memory, client)
}

#[test]
fn each_snapshot_keeps_the_bytes_of_its_start_through_every_verb() {
    const LENGTH: usize = 16 << 10;
    let (memory, mut random) = (create_memory(), Rng::with_seed(1));
    let mut client = connect(&memory).with_lease(1);
    let mut expected = Vec::new();
    for snapshot in (0..8).map(SnapshotId) {
        create_snapshot(&mut client, snapshot);
        expected.push((snapshot, client.read_bytes(locate_data(0), LENGTH)));
        for _ in 0..6 {
            let address = locate_data(8 * random.u64(..1500));
            let data = vec![random.u8(1..); 8 * random.usize(..300)];
            let word = u64::from_le_bytes(client.read_bytes(address, 8).try_into().unwrap());
            let verbs = [
                Verb::Write { address, data: &data },
                Verb::CompareAndSwap { address, expected: word, new: 9 },
                Verb::FetchAndAdd { address, addend: 3 },
            ];
            client.run_verbs(&[verbs[random.usize(..3)]]).unwrap();
        }
        for (snapshot, bytes) in &expected {
            let start = 8 * random.usize(..100);
            assert!(
                read_snapshot(&mut client, *snapshot, start as u64, LENGTH - start)
                    == bytes[start..]
            );
        }
    }
}

#[test]
fn concurrent_writes_never_show_in_a_snapshot() {
    const LENGTH: usize = 64 << 10;
    let (memory, mut client) = create_filled_memory();
    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        for id in 2..5 {
            let (mut writer, is_done) = (connect(&memory).with_lease(id), &is_done);
            scope.spawn(move || {
                while !is_done.load(Relaxed) {
                    writer.write_bytes(locate_data(0), &[fastrand::u8(1..); LENGTH]);
                    std::thread::yield_now();
                }
            });
        }
        let is_stable = |snapshot| {
            client.run_call(create_start(snapshot));
            let [first, second] = [(); 2].map(|()| read_snapshot(&mut client, snapshot, 0, LENGTH));
            client.run_call(Call::ReleaseSnapshot { snapshot });
            first == second && !first.contains(&0)
        };
        let are_stable = (0..100).map(SnapshotId).all(is_stable);
        is_done.store(true, Relaxed);
        assert!(are_stable);
    });
}

#[test]
fn a_confirmation_fails_after_a_write_to_the_preserved_range() {
    for (offset, expected) in
        [(RANGE_BYTES, Answer::Done), (8, Answer::Refused(Refusal::SnapshotOutdated))]
    {
        let (_memory, mut client) = create_filled_memory();
        client.run_call(create_start(FIRST));
        client.write_bytes(locate_data(offset as u64), &[2; 8]);
        assert_eq!(client.run_call(Call::ConfirmSnapshot { snapshot: FIRST }), expected);
    }
}

#[test]
fn a_snapshot_has_all_of_a_torn_packet_which_is_not_stored_twice() {
    let memory = create_memory();
    let [mut writer, mut client] = [1, 2].map(|id| connect(&memory).with_lease(id));
    let frame = encode_verbs(&[Verb::Write { address: locate_data(0), data: &[1; PACKET_BYTES] }]);
    let mut execution = Execution::new(&memory, frame).unwrap();
    assert_eq!(execution.step(&mut writer, Timestamp(0), Some(&mut Rng::with_seed(1))), Step::Torn);
    create_snapshot(&mut client, FIRST);
    client.write_bytes(locate_data(0), &[2; PACKET_BYTES]);
    assert!(matches!(execution.step(&mut writer, Timestamp(0), None), Step::Finished(_)));
    assert!(read_snapshot(&mut client, FIRST, 0, PACKET_BYTES) == [1; PACKET_BYTES]);
    assert!(client.read_bytes(locate_data(0), PACKET_BYTES) == [2; PACKET_BYTES]);
}

#[test]
fn only_writes_are_suspended_and_for_at_most_half_of_the_time() {
    let (memory, mut client) = create_filled_memory();
    let at = |time_ms| Timestamp(0) + Duration::from_millis(time_ms);
    let is_suspended = |verb, time_ms| {
        Request::parse_exact(&memory, &encode_verbs(&[verb]))
            .unwrap()
            .is_suspended(&memory, at(time_ms))
    };
    let mut run_call =
        |call, time_ms| client.handle_frame(&encode_call(&call), at(time_ms)).unwrap();
    let write = Verb::Write { address: locate_data(0), data: &[2; 8] };
    run_call(create_start(FIRST), 1000);
    assert!(!is_suspended(Verb::Read { address: locate_data(0), length: 8 }, 1001));
    run_call(create_start(SECOND), 1100);
    assert!(is_suspended(write, 1199) && !is_suspended(write, 1200));
    run_call(create_start(SnapshotId(3)), 1399);
    assert!(!is_suspended(write, 1399));
    (1..4).for_each(|id| _ = run_call(Call::ReleaseSnapshot { snapshot: SnapshotId(id) }, 1399));
    run_call(create_start(FIRST), 1400);
    assert!(is_suspended(write, 1400));
    run_call(Call::ConfirmSnapshot { snapshot: FIRST }, 1401);
    assert!(!is_suspended(write, 1401));
}

#[test]
fn a_snapshot_whose_creator_has_failed_prolongs_no_later_suspension() {
    let (memory, mut client) = create_filled_memory();
    let write = encode_verbs(&[Verb::Write { address: locate_data(0), data: &[2; 8] }]);
    let calls = [
        (create_start(FIRST), 1000),
        (create_start(SECOND), 2000),
        (Call::ConfirmSnapshot { snapshot: SECOND }, 2001),
    ];
    let are_suspended = calls.map(|(call, time_ms)| {
        let now = Timestamp(0) + Duration::from_millis(time_ms);
        client.handle_frame(&encode_call(&call), now).unwrap();
        Request::parse_exact(&memory, &write).unwrap().is_suspended(&memory, now)
    });
    assert_eq!(are_suspended, [true, true, false]);
}

#[test]
fn the_largest_snapshot_ends_at_the_limit_on_memory_and_the_write_goes_on() {
    let (memory, mut client) = create_filled_memory();
    create_snapshot(&mut client, FIRST);
    client.write_bytes(locate_data(0), &[2; 768 << 10]);
    create_snapshot(&mut client, SECOND);
    client.write_bytes(locate_data(1 << 20), &[3; 256 << 10]);
    assert_eq!(client.read_bytes(locate_data(1 << 20), 8), [3; 8]);
    let refusal = Answer::Refused(Refusal::SnapshotOutOfMemory);
    assert_eq!(client.run_call(Call::RenewSnapshot { snapshot: FIRST }), refusal);
    assert_eq!(read_snapshot(&mut client, FIRST, 0, 8), [0; 8]);
    assert_eq!(read_snapshot(&mut client, SECOND, 1 << 20, 8), [1; 8]);
    assert_eq!(memory.measure_snapshots(), (2, (256 << 10) + count_table_bytes(256 << 10)));
}

#[test]
fn a_snapshot_of_low_priority_ends_before_a_larger_one() {
    let (memory, mut client) = create_filled_memory();
    create_snapshot(&mut client, FIRST);
    client.write_bytes(locate_data(0), &[2; 768 << 10]);
    let ranges = Vec::from([0..RANGE_BYTES as u64; 1]);
    client.run_call(Call::StartLowPrioritySnapshot { snapshot: SECOND, ranges });
    client.write_bytes(locate_data(0), &[3; 512 << 10]);
    let refusal = Answer::Refused(Refusal::SnapshotOutOfMemory);
    assert_eq!(client.run_call(Call::RenewSnapshot { snapshot: SECOND }), refusal);
    assert_eq!(read_snapshot(&mut client, FIRST, 0, 8), [1; 8]);
    assert_eq!(memory.measure_snapshots(), (2, (768 << 10) + count_table_bytes(768 << 10)));
}

#[test]
fn zeros_and_bytes_outside_the_ranges_take_no_copy() {
    let memory = create_memory();
    let mut client = connect(&memory).with_lease(1);
    client.write_bytes(locate_data(RANGE_BYTES as u64), &[1; 8]);
    create_snapshot(&mut client, FIRST);
    assert_eq!(read_snapshot(&mut client, FIRST, RANGE_BYTES as u64, 8), [0; 8]);
    (0..4).for_each(|index| client.write_bytes(locate_data(index << 20), &[2; 1 << 20]));
    assert_eq!(memory.measure_snapshots(), (1, count_table_bytes(RANGE_BYTES)));
    assert_eq!(read_snapshot(&mut client, FIRST, 0, 8), [0; 8]);
}

#[test]
fn writes_to_unused_space_end_snapshots_whose_tables_exceed_the_limit() {
    let max_bytes = 3 * count_table_bytes(RANGE_BYTES);
    let snapshot_bytes = Some(max_bytes as u64);
    let options = MemoryOptions { snapshot_bytes, ..*create_memory().get_options() };
    let memory = Memory::new(options, INCARNATION).unwrap();
    let mut client = connect(&memory).with_lease(1);
    (0..8).for_each(|id| create_snapshot(&mut client, SnapshotId(id)));
    for offset in (0..RANGE_BYTES as u64).step_by(32 << 10) {
        client.write_bytes(locate_data(offset), &[2; 8]);
    }
    let is_live = |&id: &u64| {
        client.run_call(Call::RenewSnapshot { snapshot: SnapshotId(id) }) == Answer::Done
    };
    assert_eq!(((0..8).filter(is_live).count(), memory.measure_snapshots().1), (3, max_bytes));
}

/// Expires the snapshots of a server that runs from `start` to `end`.
fn run_expiry_checks(memory: &Memory, start: Duration, end: Duration) {
    for step in 1..=100 {
        memory.expire_snapshots(Timestamp(0) + start + (end - start) * step / 100);
    }
}

#[test]
fn the_time_for_which_a_server_is_paused_ends_no_snapshot() {
    let (memory, mut client) = create_filled_memory();
    create_snapshot(&mut client, FIRST);
    let resumed_at = 6 * SNAPSHOT_TIMEOUT;
    run_expiry_checks(&memory, resumed_at, resumed_at + SNAPSHOT_TIMEOUT / 2);
    assert_eq!(memory.measure_snapshots().0, 1);
    run_expiry_checks(&memory, resumed_at + SNAPSHOT_TIMEOUT / 2, resumed_at + SNAPSHOT_TIMEOUT);
    assert_eq!(memory.measure_snapshots().0, 0);
}

#[test]
fn a_snapshot_outlasts_an_epoch_and_ends_by_release_timeout_or_reset() {
    let ends: [fn(&Arc<Memory>); 3] = [
        |memory| _ = connect(memory).run_call(Call::ReleaseSnapshot { snapshot: FIRST }),
        |memory| run_expiry_checks(memory, SNAPSHOT_TIMEOUT / 2, SNAPSHOT_TIMEOUT),
        |memory| {
            _ = connect(memory).run_call(Call::Reset { incarnation: INCARNATION, epoch: Epoch(1) })
        },
    ];
    for end_snapshot in ends {
        let (memory, mut client) = create_filled_memory();
        create_snapshot(&mut client, FIRST);
        client.run_call(Call::RaiseEpoch { incarnation: INCARNATION, epoch: Epoch(1) });
        run_expiry_checks(&memory, Duration::ZERO, SNAPSHOT_TIMEOUT / 2);
        assert_eq!(read_snapshot(&mut connect(&memory).with_lease(2), FIRST, 0, 8), [1; 8]);
        end_snapshot(&memory);
        let refusal = Answer::Refused(Refusal::UnknownSnapshot);
        assert_eq!(client.run_call(Call::RenewSnapshot { snapshot: FIRST }), refusal);
        assert_eq!(read_snapshot(&mut connect(&memory).with_lease(3), FIRST, 0, 8), [0; 8]);
    }
}

#[test]
fn the_number_of_snapshots_is_limited_and_their_ranges_may_be_invalid() {
    let (_memory, mut client) = create_filled_memory();
    for snapshot in (0..MAX_SNAPSHOTS as u64).map(SnapshotId) {
        let ranges = [(8, u64::MAX), (u64::MAX, 3), (0, 0)].map(|(start, end)| start..end).into();
        let start = Call::StartSnapshot { snapshot, ranges };
        assert_eq!(client.run_call(start), Answer::Done);
    }
    client.write_bytes(locate_data(CAPACITY_BYTES - 8), &[2; 8]);
    assert_eq!(client.run_call(create_start(SnapshotId(99))), Answer::Refused(Refusal::NoFreeSlot));
}

#[test]
fn the_tag_of_an_id_selects_the_limit_and_brief_snapshots_count_for_no_other() {
    use SnapshotPriority::*;
    let reserved_count = MAX_SNAPSHOTS - MAX_LOW_PRIORITY_SNAPSHOTS;
    let mut limits =
        [(Brief, MAX_BRIEF_SNAPSHOTS), (Low, MAX_LOW_PRIORITY_SNAPSHOTS), (Normal, reserved_count)];
    for _ in 0..2 {
        let (_memory, mut client) = create_filled_memory();
        for (priority, limit) in limits {
            let is_started = |&random: &u64| {
                client.run_call(create_start(SnapshotId::new(random, priority))) == Answer::Done
            };
            assert_eq!((0..100).filter(is_started).count(), limit, "{priority:?}");
        }
        limits.rotate_left(1);
    }
}
