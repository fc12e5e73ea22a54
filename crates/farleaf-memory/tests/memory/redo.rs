//! The redo log without files: what replies depend on, checkpoints and their replay, and a full log.

use std::io::Write;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farleaf_fabric::control::{Answer, Call, LogPosition, Refusal};
use farleaf_fabric::wire::{
    LogTrailer, MAX_LOG_POSITIONS, ReplyHeader, RequestHeader, SAVED_SCRATCH_BYTES, Verb,
    encode_log_positions, encode_notice,
};
use farleaf_fabric::{Address, Epoch, Incarnation, LeaseId, Region, SeededBug, StartId, Timestamp};
use farleaf_memory::{
    Connection, Execution, LogLimits, Memory, MemoryOptions, PAGE_BYTES, RedoLog, Replay, Request,
    Server, ServerOptions, Step,
};
use fastrand::Rng;

use crate::support::*;

const OPTIONS: MemoryOptions = MemoryOptions {
    max_level: farleaf_fabric::FormatLevel::LATEST,
    zone: None,
    snapshot_bytes: None,
    capacity_bytes: 16 * PAGE_BYTES as u64 + 64,
    scratch_slot_count: 4,
    scratch_slot_bytes: 128 << 10,
    lease_timeout: Duration::from_secs(1),
};
const MAILBOX: Address = Address { region: Region::Scratch, offset: SAVED_SCRATCH_BYTES };

fn create_logged_memory() -> Arc<Memory> {
    let memory = Memory::new(OPTIONS, INCARNATION).unwrap();
    memory.start_log();
    memory
}

/// Confirms all records, and returns them with their start position.
fn sync_log(log: &RedoLog) -> (u64, Vec<u8>) {
    let mut block = Vec::new();
    let positions = log.take_block(&mut block, Duration::ZERO);
    log.confirm_position(positions.end);
    (positions.start, block)
}

fn open_connection(memory: &Arc<Memory>, id: u64) -> Connection {
    let connection = connect(memory).with_lease(id);
    sync_log(memory.get_log().unwrap());
    connection
}

/// Returns whether the reply to `verbs` is provisional, and its unsynced ranges.
fn run_logged(client: &mut impl Client, verbs: &[Verb<'_>]) -> (bool, Vec<Range<usize>>) {
    let body = client.run_verbs(verbs).unwrap();
    let results_length: usize = verbs.iter().map(Verb::get_reply_length).sum();
    let (trailer, ranges) = LogTrailer::decode(&body[results_length..]).unwrap();
    (trailer.required_position > trailer.durable_position, ranges.collect())
}

fn create_write(address: Address) -> Verb<'static> {
    Verb::Write { address, data: &[1; 16] }
}

fn create_read(address: Address) -> Verb<'static> {
    Verb::Read { address, length: 16 }
}

#[test]
fn a_read_depends_only_on_the_changes_of_its_own_bytes() {
    let memory = create_logged_memory();
    let [mut writer, mut reader] = [1, 2].map(|id| open_connection(&memory, id));
    let [changed, unchanged] = [0, 512].map(locate_data);
    assert_eq!(run_logged(&mut writer, &[create_write(changed)]), (true, vec![]));
    assert_eq!(run_logged(&mut reader, &[create_read(unchanged)]), (false, vec![]));
    let reads = [unchanged, changed, changed, unchanged, changed].map(create_read);
    assert_eq!(run_logged(&mut reader, &reads), (true, vec![16..48, 64..80]));

    let mut notice = Vec::new();
    reader.append_notice(&mut notice);
    assert!(notice.is_empty() && reader.is_awaiting_sync());
    let log = memory.get_log().unwrap();
    sync_log(log);
    reader.append_notice(&mut notice);
    assert_eq!(notice, encode_notice(log.get_end_position()));
    assert!(!reader.is_awaiting_sync());
}

#[test]
fn a_verb_that_changes_nothing_depends_on_the_word_that_it_finds() {
    let address = locate_data(0);
    for verb in [
        Verb::Write { address, data: &[1; 8] },
        Verb::CompareAndSwap { address, expected: 0, new: 5 },
        Verb::FetchAndAdd { address, addend: 0 },
    ] {
        let memory = create_logged_memory();
        let [mut first, mut second] = [1, 2].map(|id| open_connection(&memory, id));
        run_logged(&mut first, &[create_write(address)]);
        let position = memory.get_log().unwrap().get_end_position();
        assert!(run_logged(&mut second, &[verb]).0, "{verb:?}");
        assert_eq!(memory.get_log().unwrap().get_end_position(), position);
    }
}

#[test]
fn a_write_logs_only_the_words_that_it_changes() {
    let memory = create_logged_memory();
    let (mut writer, log) = (open_connection(&memory, 1), memory.get_log().unwrap());
    // Each record has one word before its data.
    for (words, expected_word_count) in [
        ([0, 1, 1, 0, 0, 0, 0, 1_u64], 3 + 2),
        ([0, 1, 1, 0, 0, 0, 0, 1], 0),
        ([2, 1, 2, 0, 0, 0, 0, 1], 4),
    ] {
        let (position, data) = (log.get_end_position(), words.map(u64::to_le_bytes));
        let write = Verb::Write { address: locate_data(0), data: data.as_flattened() };
        assert!(run_logged(&mut writer, &[write]).0);
        assert_eq!(log.get_end_position() - position, expected_word_count * 8, "{words:?}");
    }
}

#[test]
fn a_mailbox_is_not_logged_and_passes_on_the_dependency_of_its_writer() {
    let memory = create_logged_memory();
    let [mut writer, mut reader] = [1, 2].map(|id| open_connection(&memory, id));
    assert!(!run_logged(&mut writer, &[create_write(MAILBOX)]).0);
    assert!(!run_logged(&mut reader, &[create_read(MAILBOX)]).0);
    run_logged(&mut writer, &[create_write(locate_data(0)), create_write(MAILBOX)]);
    assert!(run_logged(&mut reader, &[create_read(MAILBOX)]).0);
}

#[test]
fn a_read_of_a_released_slot_depends_on_the_release() {
    let memory = create_logged_memory();
    let [mut owner, mut reader] = [1, 2].map(|id| open_connection(&memory, id));
    owner.close(Timestamp(0));
    connect(&memory).run_call(Call::Release { lease: LeaseId(1) });
    assert!(run_logged(&mut reader, &[create_read(Address { offset: 0, ..MAILBOX })]).0);
}

#[test]
fn the_confirmation_of_a_snapshot_depends_on_the_whole_log_and_its_start_and_reads_on_nothing() {
    let (memory, snapshot) = (create_logged_memory(), farleaf_fabric::SnapshotId(1));
    let [mut writer, mut reader] = [1, 2].map(|id| open_connection(&memory, id));
    run_logged(&mut writer, &[create_write(locate_data(0))]);
    let mut creator = connect(&memory);
    let ranges = Vec::from([0..4096; 1]);
    creator.run_call(Call::StartSnapshot { snapshot, ranges });
    assert!(!creator.is_awaiting_sync());
    creator.run_call(Call::ConfirmSnapshot { snapshot });
    assert!(creator.is_awaiting_sync());
    assert!(!run_logged(&mut reader, &[Verb::ReadSnapshot { snapshot, offset: 0, length: 16 }]).0);
}

#[test]
fn a_control_answer_depends_on_the_whole_log() {
    let memory = create_logged_memory();
    run_logged(&mut open_connection(&memory, 1), &[create_write(locate_data(0))]);
    let mut revoker = connect(&memory);
    revoker.run_call(Call::Revoke { lease: LeaseId(1) });
    assert!(revoker.is_awaiting_sync());
}

/// Returns an empty frame with `positions`, each with the number of its start.
fn encode_positions(positions: impl Iterator<Item = (u64, u64)> + Clone) -> Vec<u8> {
    let header = RequestHeader { body_length: 0, is_control: false, has_log_positions: true };
    let mut frame = header.encode().to_vec();
    let positions =
        positions.map(|(start, position)| LogPosition { start: StartId(start), position });
    encode_log_positions(positions, &mut frame);
    frame
}

fn list_positions(memory: &Arc<Memory>) -> Vec<(u64, u64)> {
    let answer = connect(memory).run_call(Call::ListLogPositions);
    let Answer::LogPositions(positions) = answer else { panic!("{answer:?}") };
    positions.iter().map(|it| (it.start.0, it.position)).collect()
}

#[test]
fn the_highest_reported_positions_survive_a_restart_and_delay_no_reply() {
    let memory = create_logged_memory();
    let mut client = open_connection(&memory, 1);
    let mut report = |positions: [(u64, u64); 2]| {
        client.handle_frame(&encode_positions(positions.into_iter()), Timestamp(0)).unwrap();
        assert!(!client.is_awaiting_sync());
    };
    report([(7, 70), (8, 80)]);
    let checkpoint = memory.begin_checkpoint();
    report([(7, 69), (9, 90)]);
    let (position, block) = sync_log(memory.get_log().unwrap());
    let next = Memory::new(OPTIONS, Incarnation(2)).unwrap();
    let mut replay = Replay::new(&next, checkpoint.position, &checkpoint.state).unwrap();
    replay.apply_block(position, &block).unwrap();
    replay.finish();
    assert_eq!(list_positions(&next), [(7, 70), (8, 80), (9, 90)]);
}

#[test]
fn the_positions_of_a_request_and_of_a_server_are_bounded() {
    let memory = create_logged_memory();
    let frame = encode_positions((0..=MAX_LOG_POSITIONS as u64).map(|start| (start, 1)));
    assert!(Request::parse(&memory, &frame).is_err());
    for start in 1..2000 {
        let frame = encode_positions([(start, 1), (0, start)].into_iter());
        assert!(Request::parse(&memory, &frame[..start as usize % frame.len()]).unwrap().is_none());
        connect(&memory).handle_frame(&frame, Timestamp(0)).unwrap();
    }
    let positions = list_positions(&memory);
    assert_eq!((positions.len(), &positions[1022..]), (1024, &[(1999, 1), (0, 1999)][..]));
}

/// Returns all that a restart keeps, apart from the starts and the retired ids.
fn describe_memory(memory: &Memory) -> (String, Vec<u64>) {
    let leases = memory.get_lease_table(Timestamp(0)).leases;
    let rows: Vec<_> =
        leases.iter().filter(|it| it.is_retained).map(|it| (it.id, it.epoch, it.slot)).collect();
    let locate_slot =
        |slot| Address { offset: u64::from(slot * OPTIONS.scratch_slot_bytes), ..MAILBOX };
    let mut extents = vec![
        (locate_data(0), OPTIONS.capacity_bytes),
        (Address { region: Region::Metadata, offset: 0 }, OPTIONS.capacity_bytes),
    ];
    extents.extend(rows.iter().map(|row| (locate_slot(row.2), SAVED_SCRATCH_BYTES)));
    let words = extents.into_iter().flat_map(|it| memory.get_words(it.0, it.1 as usize).unwrap());
    (format!("{:?} {rows:?}", memory.get_info()), words.map(|word| word.load(Relaxed)).collect())
}

/// Returns the lease ids that cannot open. It uses up the others.
fn list_used_ids(memory: &Arc<Memory>) -> Vec<u64> {
    let is_used =
        |&id: &u64| connect(memory).open_lease(id) == Answer::Refused(Refusal::LeaseUnavailable);
    (1..60).filter(is_used).collect()
}

/// Runs one random verb or control call, on a connection that it adds to `connections` if there is none.
fn run_random_step(memory: &Arc<Memory>, connections: &mut Vec<Connection>, random: &mut Rng) {
    let (info, lease) = (memory.get_info(), LeaseId(random.u64(1..60)));
    let (incarnation, epoch) = (info.incarnation, info.epoch);
    if connections.is_empty() || random.u8(..12) == 0 {
        connections.push(connect(memory));
        connections.last_mut().unwrap().open_lease(lease.0);
    }
    let index = connections.len() - 1 - random.usize(..connections.len().min(3));
    let connection = &mut connections[index];
    let (region, size) = match random.u8(..4) {
        0 => (Region::Scratch, 4 * u64::from(OPTIONS.scratch_slot_bytes)),
        1 => (Region::Metadata, OPTIONS.capacity_bytes),
        _ => (Region::Data, OPTIONS.capacity_bytes),
    };
    let address = Address { region, offset: random.u64(..size / 8) * 8 };
    let data = &mut vec![0; (random.u64(..2000) * 8).min(size - address.offset) as usize];
    random.fill(data);
    // Many words then equal those that they replace.
    data.chunks_mut(8).filter(|_| random.u8(..3) > 0).for_each(|word| word.fill(0));
    match random.u8(..100) {
        0 => _ = connection.run_call(Call::Reset { incarnation, epoch }),
        1..3 => {
            _ = connection.run_call(Call::RaiseEpoch { incarnation, epoch: Epoch(epoch.0 + 1) })
        }
        3..6 => _ = connection.run_call(Call::Revoke { lease }),
        6..30 => _ = connection.run_call(Call::Release { lease }),
        30..40 => _ = connection.run_call(Call::Retain),
        40..50 => _ = connection.run_verbs(&[Verb::FetchAndAdd { address, addend: 3 }]),
        50..60 => {
            _ = connection.run_verbs(&[Verb::CompareAndSwap { address, expected: 0, new: 9 }])
        }
        _ => _ = connection.run_verbs(&[Verb::Write { address, data }]),
    }
}

#[test]
fn fuzzy_checkpoints_and_their_logs_rebuild_the_server_over_several_starts() {
    for seed in 0..40 {
        let (mut memory, mut random) = (create_logged_memory(), Rng::with_seed(seed));
        let mut pages = vec![0; OPTIONS.capacity_bytes as usize];
        for start_count in 2..6 {
            let mut connections = Vec::new();
            let mut run_steps = |count| {
                (0..count).for_each(|_| run_random_step(&memory, &mut connections, &mut random));
            };
            run_steps(30);
            let checkpoint = memory.begin_checkpoint();
            if checkpoint.dirty_pages.is_cleared() {
                pages.fill(0);
            }
            for offset in checkpoint.dirty_pages.list_pages().map(|index| index * PAGE_BYTES) {
                run_steps(2);
                let mut copy = Vec::new();
                memory.copy_data(offset as u64, PAGE_BYTES, &mut copy);
                pages[offset..][..copy.len()].copy_from_slice(&copy);
            }
            run_steps(10);
            let (position, block) = sync_log(memory.get_log().unwrap());

            let next = Memory::new(OPTIONS, Incarnation(start_count)).unwrap();
            next.restore_data(0, &pages).unwrap();
            let mut replay = Replay::new(&next, checkpoint.position, &checkpoint.state).unwrap();
            assert!(replay.apply_block(checkpoint.position + 8, &[]).is_err());
            replay.apply_block(position, &block).unwrap();
            replay.finish();
            assert!(describe_memory(&next) == describe_memory(&memory), "seed {seed}");
            let Answer::Server(_, starts) = connect(&next).run_call(Call::Describe) else {
                panic!()
            };
            assert_eq!(starts.last().unwrap().position, position + block.len() as u64);
            if start_count == 5 {
                assert_eq!(list_used_ids(&next), list_used_ids(&memory), "seed {seed}");
            }
            memory = next;
        }
    }
}

/// Executes the first step of a torn write of a page of ones at `address`.
fn start_torn_write(memory: &Memory, writer: &mut Connection, address: Address) {
    let frame = encode_verbs(&[Verb::Write { address, data: &[1; PAGE_BYTES] }]);
    let mut execution = Execution::new(memory, frame).unwrap();
    assert_eq!(execution.step(writer, Timestamp(0), Some(&mut Rng::with_seed(1))), Step::Torn);
    assert!((1..PAGE_BYTES / 8).contains(&count_nonzero_words(memory, address)));
}

fn count_nonzero_words(memory: &Memory, page: Address) -> usize {
    memory.get_words(page, PAGE_BYTES).unwrap().iter().filter(|it| it.load(Relaxed) != 0).count()
}

#[test]
fn a_replay_completes_a_torn_packet_that_began_before_or_after_its_checkpoint() {
    let memory = create_logged_memory();
    let [mut first, mut second] = [1, 2].map(|id| open_connection(&memory, id));
    let pages = [0, PAGE_BYTES as u64].map(locate_data);
    start_torn_write(&memory, &mut first, pages[0]);
    let (checkpoint, mut copy) = (memory.begin_checkpoint(), Vec::new());
    start_torn_write(&memory, &mut second, pages[1]);
    memory.copy_data(0, 2 * PAGE_BYTES, &mut copy);
    let (position, block) = sync_log(memory.get_log().unwrap());

    let next = Memory::new(OPTIONS, Incarnation(2)).unwrap();
    next.restore_data(0, &copy).unwrap();
    let mut replay = Replay::new(&next, checkpoint.position, &checkpoint.state).unwrap();
    replay.apply_block(position, &block).unwrap();
    assert_eq!(pages.map(|page| count_nonzero_words(&next, page)), [PAGE_BYTES / 8; 2]);
}

#[test]
fn the_words_that_the_end_of_a_lease_stores_depend_on_the_log() {
    for address in [locate_data(0), MAILBOX] {
        let memory = create_logged_memory();
        let [mut writer, mut reader] = [1, 2].map(|id| open_connection(&memory, id));
        writer.run_call(Call::Retain);
        run_logged(&mut writer, &[create_write(locate_data(2 * PAGE_BYTES as u64))]);
        start_torn_write(&memory, &mut writer, address);
        writer.close(Timestamp(0));
        let reads: Vec<_> = (0..8).map(|it| create_read(address.add_offset(it * 512))).collect();
        let (_, unsynced_ranges) = run_logged(&mut reader, &reads);
        assert_eq!(unsynced_ranges.into_iter().flatten().count(), 8 * 16, "{address:?}");
    }
}

#[test]
fn a_corrupted_log_causes_no_panic() {
    let (memory, mut random) = (create_logged_memory(), Rng::with_seed(1));
    let (checkpoint, mut connections) = (memory.begin_checkpoint(), Vec::new());
    (0..100).for_each(|_| run_random_step(&memory, &mut connections, &mut random));
    let (position, block) = sync_log(memory.get_log().unwrap());
    let mut error_count = 0;
    for _ in 0..300 {
        let (next, mut block) = (Memory::new(OPTIONS, INCARNATION).unwrap(), block.clone());
        block[random.usize(..120)] = random.u8(..);
        let mut replay = Replay::new(&next, checkpoint.position, &checkpoint.state).unwrap();
        error_count += usize::from(replay.apply_block(position, &block).is_err());
    }
    assert!(error_count > 0);
}

#[test]
fn a_full_log_holds_frames_back_without_ending_their_lease() {
    let mut options = ServerOptions::new("127.0.0.1:0", CAPACITY_BYTES);
    options.memory.lease_timeout = Duration::from_millis(300);
    let server = Server::start(options).unwrap();
    let log = server.get_memory().start_log();
    let mut client = TcpClient::connect(&server).with_lease(1);
    let full_position = log.get_end_position();
    log.set_position_limit(full_position);
    client.0.write_all(&encode_verbs(&[create_write(locate_data(0))])).unwrap();
    std::thread::sleep(Duration::from_millis(700));
    assert_eq!(log.get_end_position(), full_position);

    log.set_position_limit(u64::MAX);
    let reply = client.receive_reply();
    let (trailer, _) = LogTrailer::decode(&reply[ReplyHeader::BYTES..]).unwrap();
    assert!(trailer.required_position > full_position && trailer.durable_position == 0);
    sync_log(log);
    assert_eq!(client.receive_reply(), encode_notice(trailer.required_position));
}

#[test]
fn the_log_has_the_order_in_which_threads_change_a_word() {
    assert!(check_order_of_increments(None));
    wait_until(|| !check_order_of_increments(Some(SeededBug("store-outside-log-lock"))));
}

/// Returns whether each prefix of the log has as many increments as records.
fn check_order_of_increments(seeded_bug: Option<SeededBug>) -> bool {
    let memory = create_logged_memory();
    seeded_bug.inspect(|&bug| memory.get_log().unwrap().enable_bug(bug));
    let increment_count = if seeded_bug.is_some() { 50 } else { 20_000 };
    let checkpoint = memory.begin_checkpoint();
    let connections = [1, 2, 3, 4].map(|id| connect(&memory).with_lease(id));
    std::thread::scope(|scope| {
        for mut connection in connections {
            let verbs = [
                Verb::FetchAndAdd { address: locate_data(0), addend: 1 },
                create_read(locate_data(0)),
            ];
            scope
                .spawn(move || (0..increment_count).for_each(|_| _ = connection.run_verbs(&verbs)));
        }
    });
    let (position, block) = sync_log(memory.get_log().unwrap());
    const RECORD_BYTES: usize = 16;
    let first_end = block.len() - 4 * increment_count * RECORD_BYTES;
    let next = Memory::new(OPTIONS, INCARNATION).unwrap();
    let mut replay = Replay::new(&next, checkpoint.position, &checkpoint.state).unwrap();
    (0..=4 * increment_count).all(|count| {
        replay.apply_block(position, &block[..first_end + count * RECORD_BYTES]).unwrap();
        next.get_words(locate_data(0), 8).unwrap()[0].load(Relaxed) == count as u64
    })
}

#[test]
fn reads_and_control_calls_pass_the_write_limit_and_a_write_that_loses_its_turn_gets_a_notice() {
    let server = Server::start(ServerOptions {
        thread_count: 1,
        ..ServerOptions::new("127.0.0.1:0", CAPACITY_BYTES)
    })
    .unwrap();
    let log = server.get_memory().start_log();
    let mut writers = [1, 2].map(|id| TcpClient::connect(&server).with_lease(id));
    let set_write_limit = |write_limit| {
        log.confirm_with_limits(
            0,
            LogLimits { position_limit: u64::MAX, write_limit, write_rate: 0 },
        )
    };
    set_write_limit(0);
    for (writer, offset) in writers.iter_mut().zip([0, 4096]) {
        writer.0.write_all(&encode_verbs(&[create_write(locate_data(offset))])).unwrap();
    }
    let mut reader = TcpClient::connect(&server).with_lease(3);
    reader
        .0
        .write_all(&encode_verbs(&[Verb::Read { address: locate_data(0), length: 8 }]))
        .unwrap();
    assert_eq!(reader.receive_reply()[ReplyHeader::BYTES..][..8], [0; 8]);

    std::thread::sleep(Duration::from_millis(100));
    set_write_limit(log.get_end_position() + 1);
    let is_notice = writers.each_mut().map(|writer| writer.receive_reply() == encode_notice(0));
    assert!(is_notice.contains(&true));
}
