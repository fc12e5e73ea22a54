//! Atomic batches and counters: their owner fails at each step, they contend, and they reach their limits.

mod cleanup;
mod contention;
mod full_pools;

use std::collections::BTreeSet;
use std::ops::Bound;
use std::time::Duration;

use farleaf_membership::add_server;
use farleaf_memory::PlannedStop;
use farleaf_sim::requests::{ALL_KEYS, create_delete, create_put};
use farleaf_sim::{Cluster, Crash, HostId, LOCK_RECOVERY_TIME, RequiredEvent, ServerId};
use farleaf_tree::{
    BatchOutcome, Bytes, Error, KeyRange, MAX_BATCH_KEY_BYTES, MAX_BATCH_OPERATIONS, MAX_KEY_BYTES,
    MAX_VALUE_BYTES, Request, Response, Write, WriteBatch,
};
use fastrand::Rng;

use crate::enumeration::count_entries;
use crate::support::{create_key, create_options, execute_all, get_value, load_entries};

/// The entries of the batch of a [`Stage`], which are in different leaves.
const INDEXES: [u64; 3] = [5, 20, 35];

fn run_batch(
    cluster: &mut Cluster,
    worker: HostId,
    batch: &WriteBatch,
) -> Result<BatchOutcome, Error> {
    cluster.execute(worker, Request::Batch(batch.clone())).map(|response| match response {
        Response::Batch(outcome) => outcome,
        _ => panic!("{response:?} answers a batch"),
    })
}

/// A pool in which `owner` has just started a batch that overwrites one key, deletes one and inserts one.
struct Stage {
    cluster: Cluster,
    owner: HostId,
    other: HostId,
    tag: u64,
    value: Vec<u8>,
}

impl Stage {
    /// With `is_direct`, the owner has the leaves in its cache, and they have room.
    fn start((value_bytes, is_direct): (usize, bool)) -> Self {
        let mut cluster = Cluster::new(1, create_options(Some(8), 4));
        let [owner, other] = [(); 2].map(|()| cluster.connect_worker());
        let ([first, second, third], value) = (INDEXES.map(create_key), vec![2; value_bytes]);
        load_entries(&mut cluster, other, 0..INDEXES[2]);
        let puts = [&first, &second].map(|key| create_put(key, &vec![1; value_bytes]));
        execute_all(&mut cluster, other, puts);
        cluster.run_for(Duration::from_millis(100));
        if is_direct {
            cluster.execute(other, create_delete(&create_key(INDEXES[2] - 2))).unwrap();
            cluster.execute(other, create_put(b"", b"")).unwrap();
            cluster.run_for(Duration::from_millis(100));
            _ = [&first, &second, &third].map(|key| get_value(&mut cluster, owner, key));
        }
        let mut batch = WriteBatch::new();
        batch.update(first, &value).delete(second).insert(third, &value);
        let tag = cluster.submit(owner, Request::Batch(batch));
        Self { cluster, owner, other, tag, value }
    }

    /// Returns the number of verbs that the owner needs for its batch.
    fn count_verbs(kind: (usize, bool)) -> u64 {
        let Self { mut cluster, owner, .. } = Self::start(kind);
        let initial_count = cluster.network.get_executed_verb_count(owner);
        cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
        cluster.run_for(Duration::from_millis(10));
        assert_eq!(cluster.check_pool().batch_keys, 0);
        assert_eq!(cluster.network.get_event_count("direct_batch_committed"), u64::from(kind.1));
        cluster.network.get_executed_verb_count(owner) - initial_count
    }

    /// Requires that the other worker can write every key within 2 s, and finds all of the batch or none.
    /// Returns whether it has committed.
    fn overwrite_keys(&mut self) -> bool {
        let (started_at, cluster) = (self.cluster.network.get_time(), &mut self.cluster);
        let writes = INDEXES.into_iter().rev().map(|index| {
            let write = Write::for_delete(create_key(index));
            Request::Write(Write { return_previous: true, ..write })
        });
        let previous =
            execute_all(cluster, self.other, writes).into_iter().map(|it| match it.result {
                Ok(Response::Written { previous, .. }) => previous.map(Bytes::into_vec),
                result => panic!("{result:?} answers a write"),
            });
        let (new, old) = (Some(self.value.clone()), Some(vec![1; self.value.len()]));
        let (previous, duration) =
            (Vec::from_iter(previous), cluster.network.get_time() - started_at);
        assert!(duration < LOCK_RECOVERY_TIME, "the writes took {duration:?}");
        let has_committed = previous == [new.clone(), None, new];
        assert!(
            has_committed || previous == [None, old.clone(), old],
            "a part of the batch is applied"
        );
        has_committed
    }
}

/// Calls `run_fault` after every `step`-th verb of the batch, and requires both outcomes. A batch of small values
/// runs both by single writes and directly.
fn run_at_each_verb(value_bytes: usize, step: usize, run_fault: impl Fn(&mut Stage) -> bool) {
    for is_direct in [false, true].into_iter().filter(|&it| !it || value_bytes < 100) {
        let run_stage = |verb_count| {
            let mut stage = Stage::start((value_bytes, is_direct));
            stage.cluster.run_verbs(stage.owner, verb_count);
            let has_committed = run_fault(&mut stage);
            stage.cluster.finish();
            has_committed
        };
        let verb_counts = (0..=Stage::count_verbs((value_bytes, is_direct))).step_by(step);
        assert_eq!(BTreeSet::from_iter(verb_counts.map(run_stage)).len(), 2);
    }
}

#[test]
fn the_batch_of_a_crashed_worker_is_whole_or_absent_and_blocks_no_write_for_2_s() {
    for (value_bytes, step) in [(16, 1), (5000, 3)] {
        run_at_each_verb(value_bytes, step, |stage| {
            stage.cluster.kill_host(stage.owner, Crash::Machine);
            stage.overwrite_keys()
        });
    }
}

#[test]
fn the_batch_of_a_paused_worker_is_whole_or_absent_and_blocks_no_write_for_2_s() {
    run_at_each_verb(16, 1, |stage| {
        stage.cluster.network.set_host_paused(stage.owner, true);
        let has_committed = stage.overwrite_keys();
        stage.cluster.network.set_host_paused(stage.owner, false);
        has_committed
    });
}

#[test]
fn a_direct_batch_is_whole_or_absent_after_the_loss_of_its_owner_and_any_memory_server() {
    let mut event = RequiredEvent::new("anchor_of_direct_batch_locked");
    for verb_count in 0..=Stage::count_verbs((16, true)) {
        for server_index in 0..3 {
            let mut stage = Stage::start((16, true));
            stage.cluster.run_verbs(stage.owner, verb_count);
            stage.cluster.kill_host(stage.owner, Crash::Immediate);
            let server = stage.cluster.get_servers()[server_index];
            stage.cluster.network.kill_server(server);
            stage.overwrite_keys();
            event.observe_network(&stage.cluster.network);
            stage.cluster.network.restart_server(server);
            stage.cluster.finish();
        }
    }
}

#[test]
fn a_direct_batch_whose_owner_becomes_slow_unlocks_its_leaves_and_commits_once() {
    let mut event = RequiredEvent::new("direct_batch_interrupted");
    for verb_count in 0..=Stage::count_verbs((16, true)) {
        let mut stage = Stage::start((16, true));
        stage.cluster.run_verbs(stage.owner, verb_count);
        stage.cluster.network.set_host_delay(stage.owner, Duration::from_millis(120));
        stage.cluster.run_for(Duration::from_millis(300));
        stage.cluster.network.set_host_delay(stage.owner, Duration::ZERO);
        stage.cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
        let result = stage.cluster.take_completions().next().unwrap().result;
        assert!(matches!(result, Ok(Response::Batch(BatchOutcome { applied: true, .. }))));
        assert!(stage.overwrite_keys());
        event.observe_network(&stage.cluster.network);
        stage.cluster.finish();
    }
}

#[test]
fn a_batch_that_a_full_pool_refuses_fails_no_other_of_its_group() {
    let mut event = RequiredEvent::new("batch_group_divided");
    let mut cluster = Cluster::new(1, create_options(None, 3));
    let worker = cluster.connect_worker();
    cluster.fill_pool(worker);
    let tags = [1, 1, 9000, 1].map(|value_bytes| {
        let mut batch = WriteBatch::new();
        batch.get("a").put(format!("b{value_bytes}"), vec![1; value_bytes]);
        cluster.submit(worker, Request::Batch(batch))
    });
    let errors = tags.map(|tag| cluster.wait_for_completion(tag).result.err());
    assert_eq!(errors, [None, None, Some(Error::PoolFull), None]);
    event.observe_network(&cluster.network);
    cluster.finish();
}

/// The cancelled batch is the first, the last or any other of its group, and the group is at any of its steps.
#[test]
fn a_cancelled_batch_fails_no_other_of_its_group() {
    for (cancelled_index, verb_count) in
        (1..4).flat_map(|it| (0..120).map(move |count| (it, count)))
    {
        let mut cluster = Cluster::new(1, create_options(None, 4));
        let worker = cluster.connect_worker();
        let tags = [0, 1, 2, 3].map(|index| {
            let mut batch = WriteBatch::new();
            batch.increment("a", 1).put(create_key(index), [1; 1100]);
            cluster.submit(worker, Request::Batch(batch))
        });
        cluster.wait_for_completion(tags[0]).result.unwrap();
        cluster.run_verbs(worker, verb_count);
        cluster.cancel_request(worker, tags[cancelled_index]);
        for index in (1..4).filter(|&index| index != cancelled_index) {
            cluster.wait_for_completion(tags[index]).result.unwrap();
        }
        cluster.finish();
    }
}

#[test]
fn readers_neither_wait_for_the_batch_of_a_paused_worker_nor_see_a_part_of_it() {
    run_at_each_verb(16, 1, |Stage { cluster, owner, other, .. }| {
        cluster.network.set_host_paused(*owner, true);
        // The verbs in flight still run.
        cluster.run_for(Duration::from_millis(10));
        let started_at = cluster.network.get_time();
        let range = KeyRange { start: Bound::Included(create_key(INDEXES[2] - 1)), ..ALL_KEYS };
        let scan = cluster.execute(*other, Request::Scan { range, reverse: true, limit: 1 });
        let has_committed = get_value(cluster, *other, &create_key(INDEXES[1])).is_none();
        let Ok(Response::Page { entries, .. }) = scan else { panic!("{scan:?} answers a scan") };
        assert_eq!(entries.get_key(0), &create_key(INDEXES[2] - u64::from(!has_committed))[..]);
        let range = KeyRange { start: Bound::Included(create_key(INDEXES[2])), ..ALL_KEYS };
        assert_eq!(count_entries(cluster, *other, range, 0), (has_committed.into(), true));
        assert_eq!(count_entries(cluster, *other, ALL_KEYS, 0), (INDEXES[2], true));
        assert!(cluster.network.get_time() - started_at < Duration::from_millis(50));
        cluster.network.set_host_paused(*owner, false);
        has_committed
    });
}

#[test]
fn a_write_aborts_the_batch_of_a_slow_worker_that_keeps_its_lease() {
    let mut event = RequiredEvent::new("overdue_batch_aborted");
    let mut stage = Stage::start((16, false));
    let lease = stage.cluster.get_lease(stage.owner);
    stage.cluster.network.set_host_delay(stage.owner, Duration::from_millis(240));
    while stage.cluster.check_pool().batch_keys == 0 {
        stage.cluster.run_for(Duration::from_millis(20));
    }
    assert!(!stage.overwrite_keys());
    assert_eq!(stage.cluster.get_lease(stage.owner), lease);
    event.observe_network(&stage.cluster.network);
    stage.cluster.network.set_host_delay(stage.owner, Duration::ZERO);
    stage.cluster.finish();
}

#[test]
fn overlapping_batches_of_many_workers_all_commit() {
    let mut event = RequiredEvent::new("intent_withdrawn");
    let (mut cluster, mut random) =
        (Cluster::new(1, create_options(Some(4), 4)), Rng::with_seed(1));
    let (workers, mut expected, mut tags) = (cluster.connect_workers(4), [0; 16], Vec::new());
    for &worker in workers.iter().cycle().take(60) {
        let mut batch = WriteBatch::new();
        for index in random.choose_multiple(0..expected.len(), 4) {
            batch.increment(create_key(index as u64), 1);
            expected[index] += 1;
        }
        tags.push(cluster.submit(worker, Request::Batch(batch)));
    }
    tags.into_iter().for_each(|tag| _ = cluster.wait_for_completion(tag).result.unwrap());
    for (index, count) in (0..).zip(expected) {
        let value = get_value(&mut cluster, workers[0], &create_key(index));
        assert_eq!(value.as_deref(), Some(count.to_string().as_bytes()));
    }
    event.observe_network(&cluster.network);
    cluster.finish();
}

#[test]
fn a_batch_commits_on_a_counter_that_other_workers_increment_all_the_time() {
    let mut cluster = Cluster::new(1, create_options(None, 4));
    let (workers, mut increment_count) = (cluster.connect_workers(4), 0);
    let increment = Request::Write(Write::for_increment(Bytes::from_slice(b"count"), 1));
    let mut batch = WriteBatch::new();
    batch.put("a", "event").increment("count", 1);
    let mut tag = None;
    while tag.is_none_or(|tag| cluster.is_pending(tag)) {
        workers[1..].iter().for_each(|&worker| _ = cluster.submit(worker, increment.clone()));
        increment_count += 3;
        if increment_count == 3000 {
            tag = Some(cluster.submit(workers[0], Request::Batch(batch.clone())));
        }
        cluster.run_for(Duration::from_micros(20));
    }
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    assert!(cluster.take_completions().all(|completion| completion.result.is_ok()));
    assert_eq!(cluster.execute(workers[0], increment), Ok(Response::Counter(increment_count + 2)));
    cluster.finish();
}

#[test]
fn a_batch_may_reach_each_limit_and_exceed_none() {
    let mut cluster = Cluster::new(1, create_options(None, 32));
    let worker = cluster.connect_worker();
    let long_key_count = MAX_BATCH_KEY_BYTES / MAX_KEY_BYTES;
    for (key_count, key_bytes, value_bytes) in [
        (MAX_BATCH_OPERATIONS, MAX_BATCH_KEY_BYTES / MAX_BATCH_OPERATIONS, 1),
        (long_key_count, MAX_KEY_BYTES, 1000),
        (3, MAX_KEY_BYTES, MAX_VALUE_BYTES),
    ] {
        let mut batch = WriteBatch::new();
        // The second round has previous values of the same size.
        for round in 0..2 {
            batch = WriteBatch::new();
            for index in 0..key_count {
                let value_bytes = if index == 0 { MAX_VALUE_BYTES } else { value_bytes };
                batch.put(format!("{index:0key_bytes$}"), vec![round; value_bytes]);
            }
            assert!(run_batch(&mut cluster, worker, &batch).unwrap().applied);
        }
        let result = run_batch(&mut cluster, worker, batch.get("k"));
        assert_eq!(matches!(result, Err(Error::BatchTooLarge { .. })), key_count > 3);
    }
    assert_eq!(run_batch(&mut cluster, worker, &WriteBatch::new()).unwrap().results, []);
    assert_eq!(cluster.finish().entries, (MAX_BATCH_OPERATIONS + long_key_count) as u64);
}

#[test]
fn a_full_pool_refuses_a_whole_batch_and_leaves_its_keys_writable() {
    let mut cluster = Cluster::new(1, create_options(None, 3));
    let worker = cluster.connect_worker();
    let keys = cluster.fill_pool(worker);
    let mut batch = WriteBatch::new();
    batch.put("a", "small").put("b", [1; 9000]);
    assert_eq!(run_batch(&mut cluster, worker, &batch), Err(Error::PoolFull));
    execute_all(&mut cluster, worker, [b"a", b"b"].map(|key| create_delete(key)));
    execute_all(&mut cluster, worker, keys[..2].iter().map(|key| create_delete(key)));
    cluster.run_for(Duration::from_secs(1));
    assert!(run_batch(&mut cluster, worker, &batch).unwrap().applied);
    assert_eq!(cluster.finish().batch_keys, 0);
}

#[test]
fn a_worker_that_closes_right_after_its_batch_settles_it_first() {
    let Stage { mut cluster, owner, .. } = Stage::start((16, false));
    cluster.close_worker(owner);
    cluster.wait_for_exit(&[owner]);
    assert!(cluster.take_completions().all(|completion| completion.result.is_ok()));
    assert_eq!(cluster.check_pool().batch_keys, 0);
    cluster.finish();
}

#[test]
fn a_new_memory_server_fails_no_batch() {
    let mut cluster = Cluster::new(1, create_options(None, 4));
    let worker = cluster.connect_worker();
    let addresses = cluster.engine_options.memory_servers.clone();
    let address = cluster.network.add_server().get_address();
    let add = async move |fabric| add_server(&fabric, &addresses, &address).await.unwrap();
    let (host, _) = cluster.network.spawn_task(add);
    for index in 0.. {
        let mut batch = WriteBatch::new();
        batch.put(create_key(index % 1000), "first").put(create_key(1000 + index % 1000), "second");
        cluster.submit(worker, Request::Batch(batch));
        cluster.run_for(Duration::from_micros(500));
        if !cluster.network.is_host_running(host) {
            break;
        }
    }
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    assert_eq!(cluster.take_completions().find_map(|completion| completion.result.err()), None);
    cluster.finish();
}

#[test]
fn the_planned_stop_of_a_memory_server_fails_no_direct_batch() {
    const ENTRY_COUNT: u64 = 2000;
    let mut cluster = Cluster::new(1, create_options(Some(8), 4));
    let worker = cluster.connect_worker();
    load_entries(&mut cluster, worker, 0..ENTRY_COUNT);
    cluster.run_for(Duration::from_secs(1));
    let mut random = Rng::with_seed(1);
    let mut run_step = |cluster: &mut Cluster| {
        // One batch per step, so that they are in all stages of their attempts.
        if cluster.get_pending_count(None) < 16 {
            let (mut batch, index) = (WriteBatch::new(), random.u64(..ENTRY_COUNT / 2));
            batch.put(create_key(index), "1").put(create_key(ENTRY_COUNT / 2 + index), "2");
            cluster.submit(worker, Request::Batch(batch));
        }
        cluster.run_for(Duration::from_micros(20));
    };
    (0..5000).for_each(|_| run_step(&mut cluster));
    assert!(cluster.network.get_event_count("direct_batch_committed") > 0);
    let memory = cluster.network.get_memory(ServerId(0)).unwrap().clone();
    let mut stop = PlannedStop::new(cluster.network.get_time());
    while !stop.poll_completion(&memory, cluster.network.get_time()) {
        run_step(&mut cluster);
    }
    let image = cluster.network.stop_server(ServerId(0));
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    assert_eq!(cluster.take_completions().find_map(|completion| completion.result.err()), None);
    cluster.network.resume_server(ServerId(0), image.as_ref());
    cluster.wait_for_recovery();
    cluster.finish();
}

#[test]
fn a_single_write_passes_the_batches_that_wait_for_its_key() {
    let mut cluster = Cluster::new(1, create_options(None, 4));
    let (worker, mut batch) = (cluster.connect_worker(), WriteBatch::new());
    batch.increment("a", 1).put("b", "event");
    // The keys of two such batches exceed the limit of a group.
    let read_count = MAX_BATCH_KEY_BYTES / MAX_KEY_BYTES / 2;
    (0..read_count).for_each(|index| _ = batch.get(format!("z{index:0255}")));
    (0..100).for_each(|_| _ = cluster.submit(worker, Request::Batch(batch.clone())));
    cluster.wait_until(|cluster| cluster.get_pending_count(None) < 95);
    for key in [b"a", b"b"] {
        cluster.execute(worker, Request::Write(Write::for_swap(key, None, None))).unwrap();
    }
    assert!(cluster.get_pending_count(None) > 80, "{}", cluster.get_pending_count(None));
    cluster.finish();
}

/// Each completion starts the next batch, as in a default run of `redis-benchmark -t mset`.
#[test]
fn new_batches_do_not_pass_those_that_wait_for_the_same_key() {
    const CLIENT_COUNT: usize = 50;
    let mut cluster = Cluster::new(1, create_options(None, 4));
    let (worker, mut batch) = (cluster.connect_worker(), WriteBatch::new());
    batch.put("key", "value");
    let mut tags = Vec::new();
    for index in 0..10 * CLIENT_COUNT {
        cluster.wait_until(|cluster| cluster.get_pending_count(None) < CLIENT_COUNT);
        let is_overtaken = |old_index: usize| cluster.is_pending(tags[old_index]);
        assert!(!index.checked_sub(3 * CLIENT_COUNT).is_some_and(is_overtaken), "at batch {index}");
        tags.push(cluster.submit(worker, Request::Batch(batch.clone())));
    }
    cluster.finish();
}

#[test]
fn the_sweep_settles_a_batch_whose_keys_nobody_uses() {
    let Stage { mut cluster, owner, .. } = Stage::start((16, false));
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    cluster.kill_host(owner, Crash::Immediate);
    assert_eq!(cluster.check_pool().batch_keys, 3);
    cluster.run_for(Duration::from_secs(20));
    assert_eq!(cluster.check_pool().batch_keys, 0);
    cluster.finish();
}

/// The last two range deletes share a pass, in which the keys belong to the cancelled one.
#[test]
fn a_range_delete_removes_the_keys_of_a_batch_after_an_overlapping_one_was_cancelled() {
    run_at_each_verb(16, 5, |Stage { cluster, owner, other, .. }| {
        cluster.network.set_host_paused(*owner, true);
        let has_committed = cluster.get_pending_count(None) == 0;
        let [first, second, last] =
            [(); 3].map(|()| cluster.submit(*other, Request::DeleteRange(ALL_KEYS)));
        cluster.run_for(Duration::from_millis(200));
        [first, second].into_iter().for_each(|tag| cluster.cancel_request(*other, tag));
        cluster.wait_for_completion(last).result.unwrap();
        assert_eq!(cluster.scan_all(*other).len(), 0);
        cluster.network.set_host_paused(*owner, false);
        has_committed
    });
}

#[test]
fn a_batch_with_an_idempotency_key_applies_once_wherever_its_first_owner_stops() {
    let mut outcomes = BTreeSet::new();
    // The idempotency key is the anchor, or has an intent that is corrected.
    for (key, verb_count) in ["a", "z"].into_iter().flat_map(|key| (0..80).map(move |it| (key, it)))
    {
        let mut cluster = Cluster::new(1, create_options(Some(8), 4));
        let ([owner, other], mut batch) =
            ([(); 2].map(|()| cluster.connect_worker()), WriteBatch::new());
        cluster.execute(other, create_put(b"n", b"10")).unwrap();
        batch.apply_once(key).increment("n", 1);
        cluster.submit(owner, Request::Batch(batch.clone()));
        cluster.run_verbs(owner, verb_count);
        cluster.network.set_host_paused(owner, true);
        let results = run_batch(&mut cluster, other, &batch).unwrap().results;
        assert_eq!(results[1], Ok(Response::Counter(11)));
        outcomes.insert(matches!(results[0], Ok(Response::Written { existed: true, .. })));
        cluster.network.set_host_paused(owner, false);
        cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
        assert_eq!(get_value(&mut cluster, other, b"n").unwrap()[..], *b"11");
        // The checker of the history does not know the values of idempotency keys.
        assert!(cluster.check_pool().ok);
    }
    assert_eq!(outcomes.len(), 2);
}

/// Runs closed-loop clients with batches of `batch_size` random keys of `key_count`, all of which must commit. Returns
/// the batches per second, and the longest latency.
fn measure_batch_rate(
    [worker_count, client_count]: [usize; 2],
    [batch_size, key_count]: [usize; 2],
    batch_count: usize,
) -> (f64, Duration) {
    let (mut cluster, mut random) = (Cluster::new(1, create_options(None, 8)), Rng::with_seed(1));
    let workers = cluster.connect_workers(worker_count);
    let (started_at, mut tags) = (cluster.network.get_time(), vec![0; client_count]);
    let (mut start_times, mut max_latency) = (vec![started_at; client_count], Duration::ZERO);
    for _ in 0..batch_count {
        cluster.wait_until(|cluster| cluster.get_pending_count(None) < client_count);
        let client = tags.iter().position(|&tag| !cluster.is_pending(tag)).unwrap();
        let now = cluster.network.get_time();
        max_latency = max_latency.max(now - std::mem::replace(&mut start_times[client], now));
        let mut batch = WriteBatch::new();
        for index in random.choose_multiple(0..key_count as u64, batch_size) {
            batch.put(create_key(index), "value");
        }
        tags[client] = cluster.submit(workers[client % worker_count], Request::Batch(batch));
    }
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    assert_eq!(cluster.take_completions().find_map(|completion| completion.result.err()), None);
    assert_eq!(cluster.network.get_event_count("batch_retried"), 0);
    let now = cluster.network.get_time();
    let max_latency = start_times.iter().map(|&time| now - time).fold(max_latency, Duration::max);
    (batch_count as f64 / (now - started_at).as_secs_f64(), max_latency)
}

#[test]
fn large_overlapping_batches_abort_none_and_keep_a_quarter_of_the_rate_of_one_client() {
    for sizes in [[100, 1000], [10, 100]] {
        let (single_rate, _) = measure_batch_rate([1, 1], sizes, 100);
        for worker_count in [2, 8] {
            let (rate, _) = measure_batch_rate([worker_count, 16], sizes, 100);
            assert!(
                rate > single_rate / 4.0,
                "{sizes:?}, {worker_count} workers: {rate} of {single_rate}"
            );
        }
    }
}

#[test]
fn batches_on_the_same_keys_share_their_attempts_and_two_workers_take_turns() {
    for sizes in [[2, 2], [10, 100]] {
        let (single_rate, _) = measure_batch_rate([1, 1], sizes, 100);
        let results = [1, 2].map(|count| measure_batch_rate([count, 32], sizes, 3000));
        assert!(results[0].0 > 10.0 * single_rate, "{results:?}, and {single_rate} for one client");
        assert!(results[1].1 < Duration::from_millis(200), "{results:?}");
    }
}

/// In turns, a batch would wait for about eight groups, which take 150 ms.
#[test]
#[should_panic = "known issue: many workers get shared keys in no fair order"]
fn eight_workers_take_turns_on_the_same_keys() {
    let (_, max_latency) = measure_batch_rate([8, 32], [2, 2], 1500);
    assert!(
        max_latency < Duration::from_millis(500),
        "known issue: many workers get shared keys in no fair order, max_latency={max_latency:?}"
    );
}
