//! Batches that only read: they store nothing, and show one moment whatever the writers do.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farleaf_fabric::control::{MAX_LOW_PRIORITY_SNAPSHOTS, MAX_SNAPSHOTS};
use farleaf_fabric::{FormatLevel, SeededBug};
use farleaf_membership::force_drain_server;
use farleaf_pool::layout::{GROUP_NODES, NodeId};
use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, HostId, RequiredEvent, ServerFault, ServerId};
use farleaf_tree::{BatchOutcome, Bytes, MAX_VALUE_BYTES, Request, Response, WriteBatch};

use crate::avoidance::read_configuration;
use crate::support::{create_key, create_options, create_value, execute_all, load_entries};

const ENTRY_COUNT: u64 = 20_000;

fn create_cluster(seed: u64, seeded_bug: Option<SeededBug>) -> (Cluster, HostId) {
    let mut options = create_options(None, 16);
    (options.server_count, options.network.seeded_bug) = (4, seeded_bug);
    let mut cluster = Cluster::new(seed, options);
    let worker = cluster.connect_worker();
    load_entries(&mut cluster, worker, 0..ENTRY_COUNT);
    cluster.run_for(Duration::from_secs(1));
    (cluster, worker)
}

fn create_read_batch(keys: &[Bytes]) -> Request {
    let mut batch = WriteBatch::new();
    keys.iter().for_each(|key| _ = batch.get(key));
    Request::Batch(batch)
}

/// Reads and checks the first `entry_count` entries in batches, which must succeed without a commit.
fn read_entries(cluster: &mut Cluster, worker: HostId, entry_count: u64) {
    let commit_count = cluster.get_statistics(worker).commits;
    for start in (0..entry_count).step_by(500) {
        let mut batch = WriteBatch::new();
        batch.check(b"absent", None);
        (start..start + 500).for_each(|index| _ = batch.get(create_key(index)));
        let Ok(Response::Batch(BatchOutcome { applied: true, results })) =
            cluster.execute(worker, Request::Batch(batch))
        else {
            panic!("the batch from index {start} has failed");
        };
        for (index, result) in (start..).zip(&results[1..]) {
            assert_eq!(*result, Ok(Response::Value(Some(create_value(index)[..].into()))));
        }
    }
    assert_eq!(cluster.get_statistics(worker).commits, commit_count);
}

#[test]
fn a_batch_of_reads_and_checks_takes_no_space_and_works_in_a_full_pool() {
    let (mut cluster, writer) = create_cluster(1, None);
    let (reader, nodes_by_level) = (cluster.connect_worker(), cluster.check_pool().nodes_by_level);
    read_entries(&mut cluster, reader, ENTRY_COUNT / 2);
    assert_eq!(cluster.check_pool().nodes_by_level, nodes_by_level);
    assert_eq!(cluster.network.get_event_count("read_only_batch_used_snapshot"), 0);
    cluster.fill_pool(writer);
    read_entries(&mut cluster, reader, ENTRY_COUNT);
    cluster.finish();
}

#[test]
fn a_batch_of_reads_works_on_shards_without_a_backup() {
    let (mut cluster, worker) = create_cluster(1, None);
    cluster.fill_pool(worker);
    let addresses = cluster.engine_options.memory_servers.clone();
    let drain = async move |fabric| force_drain_server(&fabric, &addresses, &addresses[0]).await;
    cluster.run_task(drain).unwrap();
    cluster.network.kill_server(cluster.get_servers()[1]);
    cluster.run_for(Duration::from_secs(5));
    assert!(cluster.check_pool().degraded_shards > 0);
    let reader = cluster.connect_worker();
    read_entries(&mut cluster, reader, ENTRY_COUNT);
    cluster.check_history();
}

/// Runs rounds of `write_keys` on eight keys in different leaves, while a reader with one slow link reads all of them.
/// Every batch must succeed. Returns the cluster, and the results of the batches.
fn read_beside_writers(
    (seed, seeded_bug): (u64, Option<SeededBug>),
    mut write_keys: impl FnMut(&mut Cluster, [HostId; 2], &[Bytes], u64),
) -> (Cluster, Vec<BatchOutcome>) {
    let (mut cluster, first_writer) = create_cluster(seed, seeded_bug);
    let [second_writer, reader] = [(); 2].map(|()| cluster.connect_worker());
    let keys = Vec::from_iter((0..ENTRY_COUNT).step_by(2500).map(create_key));
    let slow_server = cluster.get_servers()[seed as usize % 4];
    cluster.network.set_link_delay(reader, slow_server, Duration::from_millis(2));
    let mut tags = Vec::new();
    for round in 0..150 {
        write_keys(&mut cluster, [first_writer, second_writer], &keys, round);
        tags.push(cluster.submit(reader, create_read_batch(&keys)));
    }
    let outcomes = tags.into_iter().map(|tag| match cluster.wait_for_completion(tag).result {
        Ok(Response::Batch(outcome)) => outcome,
        result => panic!("{result:?} answers a batch"),
    });
    let outcomes = outcomes.collect();
    (cluster, outcomes)
}

/// Each key returns to its earlier bytes, so equal results of two lookups would prove nothing.
#[test]
fn a_batch_of_reads_sees_all_or_none_of_a_batch_that_alternates_between_two_states() {
    let count_torn_reads = |seed, seeded_bug| {
        let write_keys = |cluster: &mut Cluster, [writer, _]: [_; 2], keys: &[Bytes], round| {
            let mut batch = WriteBatch::new();
            keys.iter().for_each(|key| _ = batch.put(key, create_value(round % 2)));
            cluster.execute(writer, Request::Batch(batch)).unwrap();
            cluster.run_for(Duration::from_micros(300));
        };
        let (_, outcomes) = read_beside_writers((seed, seeded_bug), write_keys);
        outcomes.iter().filter(|it| it.results.iter().any(|value| *value != it.results[0])).count()
    };
    assert_eq!((0..4).map(|seed| count_torn_reads(seed, None)).sum::<usize>(), 0);
    assert!(
        (0..4).any(|seed| count_torn_reads(seed, Some(SeededBug("skip-second-watch-token"))) > 0)
    );
}

/// With two writers, the leaves have holders, which keep their locks between commits.
#[test]
fn a_batch_of_reads_is_linearizable_and_does_not_starve_beside_busy_single_writes() {
    let mut events = [
        RequiredEvent::new("read_only_batch_retried"),
        RequiredEvent::new("read_only_batch_used_snapshot"),
    ];
    let mut is_linearizable = |seed, seeded_bug, writer_count: usize| {
        let write_keys = |cluster: &mut Cluster, writers: [_; 2], keys: &[Bytes], round| {
            for key in keys {
                let value = create_value(ENTRY_COUNT + round);
                let neighbor = create_put(&[key, &b"+"[..]].concat(), &value);
                let tag = (writer_count > 1).then(|| cluster.submit(writers[1], neighbor));
                execute_all(cluster, writers[0], [create_put(key, &value)]);
                tag.inspect(|&tag| _ = cluster.wait_for_completion(tag));
            }
        };
        let (mut cluster, _) = read_beside_writers((seed, seeded_bug), write_keys);
        events.iter_mut().for_each(|event| event.observe_network(&cluster.network));
        catch_unwind(AssertUnwindSafe(|| cluster.check_history())).is_ok()
    };
    assert!((0..4).all(|seed| is_linearizable(seed, None, 1) && is_linearizable(seed, None, 2)));
    assert!((0..4).any(|seed| !is_linearizable(
        seed,
        Some(SeededBug("skip-second-watch-token")),
        1
    )));
    assert!((0..4).any(|seed| !is_linearizable(seed, Some(SeededBug("watch-locked-node")), 2)));
}

/// Takes all snapshots that clients leave for dumps, and releases them.
fn take_reserved_snapshots(cluster: &mut Cluster, worker: HostId) {
    let creations = vec![Request::CreateSnapshot; MAX_SNAPSHOTS - MAX_LOW_PRIORITY_SNAPSHOTS];
    execute_all(cluster, worker, creations);
}

/// Returns the most snapshots that count toward the limit of dumps in any round, while clients keep all of a low priority,
/// and batches of large values need theirs for long. Without a `seeded_bug`, dumps also take all of theirs once.
fn count_snapshots(seeded_bug: Option<SeededBug>) -> usize {
    let mut options = create_options(None, 64);
    options.network.seeded_bug = seeded_bug;
    let mut cluster = Cluster::new(1, options);
    let [writer, reader] = [(); 2].map(|()| cluster.connect_worker());
    let keys = Vec::from_iter((0..600).map(create_key));
    execute_all(&mut cluster, writer, keys.iter().map(|it| create_put(it, &[0; MAX_VALUE_BYTES])));
    let creations = vec![Request::CreateLowPrioritySnapshot; MAX_LOW_PRIORITY_SNAPSHOTS];
    let _kept = execute_all(&mut cluster, writer, creations);
    let (mut tags, mut max_count, mut has_dumped) = (Vec::new(), 0, seeded_bug.is_some());
    let neighbors = [0, 1].map(|index| Bytes::from_vec([&keys[index], &b"+"[..]].concat()));
    for round in 0..2000 {
        let puts = neighbors.iter().map(|key| create_put(key, &create_value(round)));
        execute_all(&mut cluster, writer, puts);
        if round % 200 == 0 {
            let batch = create_read_batch(&[&keys[..], &neighbors].concat());
            tags.push(cluster.submit(reader, batch));
        } else if round % 2 == 0 {
            tags.push(cluster.submit(reader, create_read_batch(&neighbors)));
        }
        let memory = cluster.network.get_memory(cluster.get_servers()[0]).unwrap();
        max_count = max_count.max(memory.count_kept_snapshots());
        if memory.measure_snapshots().0 > MAX_LOW_PRIORITY_SNAPSHOTS + 1 && !has_dumped {
            // Its snapshots would otherwise end between the attempts of a creation.
            cluster.network.set_host_paused(reader, true);
            take_reserved_snapshots(&mut cluster, writer);
            cluster.network.set_host_paused(reader, false);
            cluster.wait_until(|it| count_kept_snapshots(it) == MAX_LOW_PRIORITY_SNAPSHOTS);
            has_dumped = true;
        }
    }
    assert!(tags.into_iter().all(|tag| cluster.wait_for_completion(tag).result.is_ok()));
    assert!(has_dumped, "the batches have never had two snapshots");
    max_count
}

fn count_kept_snapshots(cluster: &Cluster) -> usize {
    cluster.network.get_memory(cluster.get_servers()[0]).unwrap().count_kept_snapshots()
}

#[test]
fn the_batches_of_one_worker_take_no_snapshot_that_is_reserved_for_dumps() {
    assert_eq!(count_snapshots(None), MAX_LOW_PRIORITY_SNAPSHOTS);
    let count = count_snapshots(Some(SeededBug("take-reserved-snapshots")));
    assert!((MAX_LOW_PRIORITY_SNAPSHOTS + 2..=MAX_SNAPSHOTS).contains(&count), "count={count}");
}

/// Reads all entries during a re-replication. Returns how many groups then await their copy, and how many of those
/// have a changed clean word, in which a copier saves the marker that a recovery needs.
fn count_uncopied_groups(seeded_bug: Option<SeededBug>) -> [usize; 2] {
    let mut options = create_options(Some(8), 270);
    (options.server_count, options.network.seeded_bug) = (4, seeded_bug);
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    (0..2000).step_by(50).for_each(|it| load_entries(&mut cluster, worker, it..it + 50));
    cluster.run_for(Duration::from_secs(1));
    let (lease, earlier) = (cluster.get_lease(worker), read_configuration(&mut cluster));
    cluster.network.kill_server(ServerId(0));
    cluster.wait_until(|it| {
        it.network.get_event_count("eviction_chosen") > 0
            && it.get_lease(worker).is_some_and(|new| Some(new) != lease)
    });
    let configuration = read_configuration(&mut cluster);
    read_entries(&mut cluster, worker, 2000);
    let (geometry, mut counts) = (configuration.geometry, [0; 2]);
    for (index, (old, new)) in earlier.shards.iter().zip(&configuration.shards).enumerate() {
        if !new.has_backup() || (old.primary.member != 0 && old.backup.member != 0) {
            continue;
        }
        let server =
            ServerId::from_address(&configuration.members[usize::from(new.backup.member)].address);
        let memory = cluster.network.get_memory(server.unwrap()).unwrap();
        let read_word = |address| memory.get_words(address, 8).unwrap()[0].load(Relaxed);
        for offset in (0..geometry.get_shard_nodes()).step_by(GROUP_NODES as usize) {
            let (extent, table) =
                (new.backup.extent, NodeId(geometry.get_first_node(index).0 + offset));
            if read_word(geometry.locate_copy_word(extent, table)) == 0 {
                counts[0] += 1;
                counts[1] += usize::from(read_word(geometry.locate_clean_word(extent, table)) != 0);
            }
        }
    }
    counts
}

#[test]
fn a_batch_of_reads_stores_no_token_in_a_group_that_awaits_its_copy() {
    assert!(matches!(count_uncopied_groups(None), [(1..), 0]));
    assert!(count_uncopied_groups(Some(SeededBug("watch-uncopied-group")))[1] > 0);
}

#[test]
fn a_creation_at_the_limit_succeeds_if_a_brief_snapshot_ends() {
    let (mut cluster, worker) = create_cluster(1, None);
    let other = cluster.connect_worker();
    let mut kept = execute_all(&mut cluster, other, vec![Request::CreateSnapshot; MAX_SNAPSHOTS]);
    let tag = cluster.submit(worker, Request::CreateSnapshot);
    cluster.wait_until(|cluster| cluster.network.get_event_count("snapshot_attempt_failed") > 0);
    kept.pop();
    cluster.network.wake_host(other);
    cluster.wait_for_completion(tag).result.unwrap();
}

/// Returns how long a batch of reads takes beside a writer of its leaf, or `None` if it fails.
fn time_contended_batch(cluster: &mut Cluster, writer: HostId, reader: HostId) -> Option<Duration> {
    let (keys, started_at) = ([0, 1].map(create_key), cluster.network.get_time());
    let tag = cluster.submit(reader, create_read_batch(&keys));
    for round in 0.. {
        let puts = (2..6).map(|index| create_put(&create_key(index), &create_value(round)));
        execute_all(cluster, writer, puts);
        if !cluster.is_pending(tag) {
            break;
        }
    }
    let result = cluster.wait_for_completion(tag).result;
    result.ok().map(|_| cluster.network.get_time() - started_at)
}

#[test]
fn clients_leave_snapshots_for_dumps_below_format_level_5() {
    let mut options = create_options(None, 16);
    options.network.memory.max_level = FormatLevel::LEVEL_4;
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    let kept =
        [(); MAX_SNAPSHOTS].map(|()| cluster.execute(worker, Request::CreateLowPrioritySnapshot));
    assert_eq!(kept.iter().flatten().count(), MAX_LOW_PRIORITY_SNAPSHOTS);
    take_reserved_snapshots(&mut cluster, worker);
}

#[test]
fn a_batch_of_reads_succeeds_beside_a_writer_while_all_snapshots_are_kept() {
    let mut options = create_options(None, 16);
    options.engine.timeout = Duration::from_millis(200);
    let mut cluster = Cluster::new(1, options);
    let [writer, reader] = [(); 2].map(|()| cluster.connect_worker());
    let _kept = execute_all(&mut cluster, reader, vec![Request::CreateSnapshot; MAX_SNAPSHOTS]);
    let duration = time_contended_batch(&mut cluster, writer, reader);
    assert!(duration.is_some(), "the batch of reads has timed out");
}

/// Two of the four members have no copy of the leaf.
#[test]
#[should_panic(expected = "known issue: a batch of reads waits for every member")]
fn a_batch_of_reads_beside_a_writer_waits_for_no_delayed_member_without_its_keys() {
    let is_prompt = |index| {
        let (mut cluster, writer) = create_cluster(1, None);
        let reader = cluster.connect_worker();
        time_contended_batch(&mut cluster, writer, reader).unwrap();
        ServerFault::Delay.inject(&mut cluster.network, ServerId(index));
        time_contended_batch(&mut cluster, writer, reader)
            .is_some_and(|it| it < Duration::from_millis(20))
    };
    assert!((0..4).any(is_prompt), "known issue: a batch of reads waits for every member");
}

#[test]
fn the_batches_of_many_workers_leave_snapshots_for_dumps() {
    assert_eq!(count_rounds_without_free_snapshot(0), 0);
}

#[test]
fn the_batches_of_many_workers_leave_the_last_snapshot_for_a_dump() {
    count_rounds_without_free_snapshot(MAX_SNAPSHOTS - MAX_LOW_PRIORITY_SNAPSHOTS - 1);
}

/// Every batch and every snapshot for a dump must succeed, although clients keep all of a low priority, and other dumps
/// keep `dump_count`. Returns the number of rounds, of 1,000, in which a further dump would have been refused.
fn count_rounds_without_free_snapshot(dump_count: usize) -> usize {
    let mut options = create_options(None, 64);
    options.network.round_trip = Duration::from_millis(10);
    let mut cluster = Cluster::new(1, options);
    let [writer, dumper] = [(); 2].map(|()| cluster.connect_worker());
    let readers = cluster.connect_workers(32);
    let keys = [0, 1].map(create_key);
    execute_all(&mut cluster, writer, keys.iter().map(|key| create_put(key, b"value")));
    let _kept = [(); MAX_LOW_PRIORITY_SNAPSHOTS]
        .map(|()| cluster.execute(writer, Request::CreateLowPrioritySnapshot).unwrap());
    let _dumped = execute_all(&mut cluster, dumper, vec![Request::CreateSnapshot; dump_count]);
    cluster.take_completions().for_each(drop);
    let (mut read_tags, mut full_round_count) = (vec![None; readers.len()], 0);
    for round in 0..1000 {
        cluster.submit(writer, create_put(&create_key(2), &create_value(round)));
        for (&reader, tag) in readers.iter().zip(&mut read_tags) {
            if tag.is_none_or(|it| !cluster.is_pending(it)) {
                *tag = Some(cluster.submit(reader, create_read_batch(&keys)));
            }
        }
        if round % 100 == 50 {
            cluster.submit(dumper, Request::CreateSnapshot);
        }
        cluster.run_for(Duration::from_millis(10));
        assert_eq!(cluster.take_completions().find_map(|it| it.result.err()), None);
        full_round_count += usize::from(count_kept_snapshots(&cluster) == MAX_SNAPSHOTS);
    }
    assert_eq!(cluster.get_pending_count(Some(dumper)), 0);
    full_round_count
}

#[test]
fn a_cancelled_batch_of_reads_reads_no_further_large_values() {
    let mut cluster = Cluster::new(1, create_options(None, 64));
    let worker = cluster.connect_worker();
    let keys = Vec::from_iter((0..600).map(create_key));
    execute_all(&mut cluster, worker, keys.iter().map(|it| create_put(it, &[0; MAX_VALUE_BYTES])));
    let mut count_verbs = |is_cancelled: bool| {
        let initial_count = cluster.network.get_executed_verb_count(worker);
        let tag = cluster.submit(worker, create_read_batch(&keys));
        cluster.run_verbs(worker, 100);
        if is_cancelled {
            cluster.cancel_request(worker, tag);
        }
        assert_eq!(cluster.wait_for_completion(tag).result.is_err(), is_cancelled);
        cluster.run_for(Duration::from_millis(200));
        cluster.network.get_executed_verb_count(worker) - initial_count
    };
    let [_, complete_count, cancelled_count] = [false, false, true].map(&mut count_verbs);
    assert!(cancelled_count < complete_count / 2, "{cancelled_count} of {complete_count} verbs");
}
