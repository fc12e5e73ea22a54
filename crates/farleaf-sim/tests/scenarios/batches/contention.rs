//! Batches on busy keys: in groups whose members fail, and with large values.

use std::collections::VecDeque;
use std::time::Duration;

use farleaf_membership::force_drain_server;
use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{Cluster, Crash, HostId, RequiredEvent};
use farleaf_tree::{Error, MAX_VALUE_BYTES, Request, WriteBatch};

use super::full_pools::create_nearly_full_pool;
use super::run_batch;
use crate::support::{create_key, create_options, execute_all, load_entries};

const DEGRADED_KEY_COUNT: u64 = 24_000;
/// A multiple of the entries of a leaf.
const SAMPLE_STEP: usize = 600;

fn create_cluster(capacity_mib: u64, timeout: Duration) -> Cluster {
    let mut options = create_options(None, capacity_mib);
    (options.network.round_trip, options.engine.timeout) = (Duration::from_millis(2), timeout);
    Cluster::new(1, options)
}

/// Submits one increment of each of `keys` per millisecond as a batch, for 3 s. Each is cancelled at `max_age`.
/// `run_fault` gets the millisecond. Returns the number of failures in the last second.
fn count_late_failures(
    (cluster, worker): (&mut Cluster, HostId),
    keys: [&[u8]; 2],
    max_age: Option<usize>,
    mut run_fault: impl FnMut(&mut Cluster, usize),
) -> usize {
    let (mut batch, mut tags) = (WriteBatch::new(), VecDeque::new());
    keys.into_iter().for_each(|key| _ = batch.increment(key, 1));
    for time_ms in 0..3000 {
        run_fault(cluster, time_ms);
        tags.push_front(cluster.submit(worker, Request::Batch(batch.clone())));
        if let Some(&tag) = max_age.and_then(|age| tags.get(age)) {
            cluster.cancel_request(worker, tag);
        }
        cluster.run_for(Duration::from_millis(1));
    }
    let has_failed = |&&tag: &&u64| cluster.wait_for_completion(tag).result.is_err();
    tags.iter().take(1000).filter(has_failed).count()
}

/// After the pause, a group has batches of every age, so one of them fails in each millisecond.
#[test]
fn a_group_commits_although_its_batches_time_out_or_are_cancelled_at_a_steady_rate() {
    for (timeout_ms, max_age) in [(200, None), (5000, Some(200))] {
        let mut cluster = create_cluster(4, Duration::from_millis(timeout_ms));
        let worker = cluster.connect_worker();
        let pause_servers = |cluster: &mut Cluster, time_ms| {
            for server in
                cluster.get_servers().into_iter().filter(|_| [100, 400].contains(&time_ms))
            {
                cluster.network.set_server_paused(server, time_ms == 100);
            }
        };
        // The keys are in different leaves.
        execute_all(&mut cluster, worker, (0..20).map(|it| create_put(&[b'b', it], &[0; 900])));
        let failure_count =
            count_late_failures((&mut cluster, worker), [b"a", b"c"], max_age, pause_servers);
        assert_eq!(failure_count, 0, "with the timeout {timeout_ms} ms");
        cluster.finish();
    }
}

/// Returns a pool in which some shards have no room for a backup, and whether the leaf of each of its keys is writable.
/// `run_before_loss` runs before the loss of the server.
fn create_degraded_cluster(
    run_before_loss: impl FnOnce(&mut Cluster, HostId),
) -> (Cluster, HostId, Vec<bool>) {
    let mut options = create_options(Some(8), 32);
    (options.server_count, options.engine.timeout) = (4, Duration::from_millis(400));
    options.network.round_trip = Duration::from_millis(2);
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    load_entries(&mut cluster, worker, 0..DEGRADED_KEY_COUNT);
    let addresses = cluster.engine_options.memory_servers.clone();
    let drain = async move |fabric| force_drain_server(&fabric, &addresses, &addresses[0]).await;
    cluster.run_task(drain).unwrap();
    run_before_loss(&mut cluster, worker);
    let server = cluster.get_servers()[1];
    cluster.network.kill_server(server);
    cluster.run_for(Duration::from_secs(5));
    let indexes = (0..DEGRADED_KEY_COUNT).step_by(SAMPLE_STEP);
    let tags =
        Vec::from_iter(indexes.map(|it| cluster.submit(worker, create_put(&create_key(it), b"0"))));
    let is_writable =
        tags.into_iter().map(|tag| cluster.wait_for_completion(tag).result.is_ok()).collect();
    (cluster, worker, is_writable)
}

#[test]
fn batches_on_writable_keys_share_their_attempts_while_other_shards_have_no_backup() {
    let (mut cluster, worker, is_writable) = create_degraded_cluster(|_, _| ());
    assert!(is_writable.contains(&false));
    let indexes = (0..).step_by(SAMPLE_STEP).zip(is_writable).filter(|it| it.1);
    let keys = Vec::from_iter(indexes.map(|it| create_key(it.0)));
    let keys = [&keys[0][..], &keys[1]];
    assert_eq!(count_late_failures((&mut cluster, worker), keys, None, |_, _| ()), 0);
    cluster.check_history();
}

/// Kills the owner of batches of two distant keys after `step_count` steps of each, before the loss of the server.
/// Returns the number of their keys in writable leaves that refuse a write.
fn count_blocked_keys(step_count: usize) -> usize {
    let indexes = || (0..DEGRADED_KEY_COUNT).step_by(SAMPLE_STEP).map(|index| index + 1);
    let get_partner = |index| (index + DEGRADED_KEY_COUNT / 2) % DEGRADED_KEY_COUNT;
    let (mut cluster, worker, is_writable) = create_degraded_cluster(|cluster, _| {
        cluster.engine_options.timeout = Duration::from_secs(20);
        let owner = cluster.connect_worker();
        let total_count = step_count * indexes().count() / 2;
        let mut delays =
            (0..).map(move |step| Duration::from_secs(10) * u32::from(step >= total_count));
        cluster.network.get_fabric(owner).set_step_delays(move || delays.next().unwrap());
        for index in indexes().filter(|&index| index < get_partner(index)) {
            let mut batch = WriteBatch::new();
            batch.put(create_key(index), [1; 2000]).put(create_key(get_partner(index)), "1");
            cluster.submit(owner, Request::Batch(batch));
        }
        cluster.run_for(Duration::from_secs(1));
        cluster.kill_host(owner, Crash::Machine);
    });
    let writable = indexes().zip(is_writable).filter(|it| it.1);
    let is_blocked =
        |it: &(u64, bool)| cluster.execute(worker, create_put(&create_key(it.0), b"2")).is_err();
    writable.filter(is_blocked).count()
}

#[test]
fn an_anchor_in_a_shard_without_a_backup_blocks_no_key_of_another_shard() {
    assert_eq!(count_blocked_keys(2), 0, "blocked keys in writable leaves");
}

/// A commit record must stay until its intents are removed.
#[test]
#[should_panic = "known issue: blocked anchors in writable leaves"]
fn an_intent_in_a_shard_without_a_backup_blocks_no_anchor_in_another_shard() {
    assert_eq!(count_blocked_keys(3), 0, "known issue: blocked anchors in writable leaves");
}

#[test]
fn a_batch_commits_on_a_key_whose_large_value_other_workers_replace_all_the_time() {
    for value_bytes in [600, 6000] {
        let mut cluster = create_cluster(8, Duration::from_secs(1));
        let (workers, mut batch) = (cluster.connect_workers(3), WriteBatch::new());
        batch.put("a", "event").put("hot", vec![0; value_bytes]);
        let mut values = (1_u32..).map(|index| index.to_le_bytes().repeat(value_bytes / 4));
        for &owner in &workers {
            let tag = cluster.submit(owner, Request::Batch(batch.clone()));
            while cluster.is_pending(tag) {
                for &writer in &workers {
                    if cluster.get_pending_count(Some(writer)) < 3 {
                        cluster.submit(writer, create_put(b"hot", &values.next().unwrap()));
                    }
                }
                cluster.run_for(Duration::from_millis(1));
            }
            cluster.wait_for_completion(tag).result.unwrap();
        }
        cluster.finish();
    }
}

#[test]
fn a_distant_reader_that_has_met_an_intent_gets_a_large_value_whose_nodes_are_reused_at_once() {
    let mut event = RequiredEvent::new("intent_read_again");
    for start_ms in (60..200).step_by(20) {
        let (mut cluster, writer) = create_nearly_full_pool(5);
        let reader = cluster.connect_worker();
        cluster.network.set_host_delay(reader, Duration::from_millis(40));
        // The batch has too many keys for a direct attempt. It wraps them, and commits 200 ms later.
        let mut delays = [0; 10].into_iter().chain([200]).map(Duration::from_millis);
        let draw_delay = move || delays.next().unwrap_or_default();
        cluster.network.get_fabric(writer).set_step_delays(draw_delay);
        let mut batch = WriteBatch::new();
        (0..9).for_each(|index| _ = batch.put([b'a', index], "small"));
        cluster.submit(writer, Request::Batch(batch.put("key", "small").clone()));
        cluster.run_for(Duration::from_millis(start_ms));
        let tag = cluster.submit(reader, create_get(b"key"));
        let mut values = (0_u32..).map(|index| index.to_le_bytes().repeat(MAX_VALUE_BYTES / 4));
        while cluster.is_pending(tag) {
            if cluster.get_pending_count(Some(writer)) == 0 {
                cluster.submit(writer, create_put(b"key", &values.next().unwrap()));
            }
            cluster.run_for(Duration::from_millis(1));
        }
        assert_eq!(cluster.wait_for_completion(tag).result.err(), None);
        let miss_count = cluster.network.get_event_count("overflow_value_replaced");
        assert!(miss_count <= 25, "the reader has found the value replaced {miss_count} times");
        event.observe_network(&cluster.network);
        cluster.network.set_host_delay(reader, Duration::ZERO);
        cluster.finish();
    }
}

#[test]
fn a_batch_whose_keys_have_too_many_bytes_of_values_is_refused_without_reading_them() {
    const MAX_KEY_COUNT: u64 = (32 << 20) / MAX_VALUE_BYTES as u64;
    let mut cluster = create_cluster(128, Duration::from_secs(20));
    let worker = cluster.connect_worker();
    let puts =
        (0..=MAX_KEY_COUNT).map(|index| create_put(&create_key(index), &[1; MAX_VALUE_BYTES]));
    execute_all(&mut cluster, worker, puts);
    let create_deletes = |key_count| {
        let mut batch = WriteBatch::new();
        (0..key_count).for_each(|index| _ = batch.delete(create_key(index)));
        batch
    };
    let get_received_bytes =
        |cluster: &Cluster| cluster.network.get_fabric(worker).get_traffic().received_bytes;
    let initial_bytes = get_received_bytes(&cluster);
    let result = run_batch(&mut cluster, worker, &create_deletes(MAX_KEY_COUNT + 1));
    assert!(matches!(result, Err(Error::InvalidRequest(_))), "{:?}", result.err());
    assert!(get_received_bytes(&cluster) - initial_bytes < 4 << 20);
    assert!(run_batch(&mut cluster, worker, &create_deletes(MAX_KEY_COUNT)).unwrap().applied);
    assert_eq!(cluster.finish().entries, 1);
}

#[test]
fn consecutive_batches_starve_no_single_write_of_another_worker() {
    for (client_count, key_count) in [(1, 2), (4, 2), (1, 200), (4, 200)] {
        let mut cluster = create_cluster(4, Duration::from_secs(1));
        let [owner, writer] = [(); 2].map(|()| cluster.connect_worker());
        load_entries(&mut cluster, owner, 0..1000);
        let mut batch = WriteBatch::new();
        (0..key_count)
            .for_each(|index| _ = batch.put(create_key(index * 999 / (key_count - 1)), "batch"));
        for round in 0..20 {
            let mut tag = None;
            for time_ms in 0.. {
                if cluster.get_pending_count(Some(owner)) < client_count {
                    cluster.submit(owner, Request::Batch(batch.clone()));
                }
                if time_ms == 100 + round {
                    tag = Some(cluster.submit(writer, create_put(&create_key(0), b"single")));
                }
                cluster.run_for(Duration::from_millis(1));
                if let Some(tag) = tag.filter(|&tag| !cluster.is_pending(tag)) {
                    cluster.wait_for_completion(tag).result.unwrap();
                    break;
                }
            }
        }
        cluster.finish();
    }
}

/// The attempts of different workers run one after another, so even a fair order would not finish them in time.
#[test]
#[should_panic = "known issue: the batches of many workers share no attempt"]
fn one_batch_of_each_of_many_workers_on_the_same_keys_commits_within_the_timeout() {
    let mut options = create_options(None, 4);
    (options.network.round_trip, options.network.memory.scratch_slot_count) =
        (Duration::from_millis(10), 128);
    let mut cluster = Cluster::new(1, options);
    let (workers, mut batch) = (cluster.connect_workers(48), WriteBatch::new());
    (0..12).for_each(|index| _ = batch.increment([index], 1));
    let tags =
        Vec::from_iter(workers.iter().map(|&it| cluster.submit(it, Request::Batch(batch.clone()))));
    let has_failed = |&tag: &u64| cluster.wait_for_completion(tag).result.is_err();
    let failure_count = tags.into_iter().filter(has_failed).count();
    assert_eq!(failure_count, 0, "known issue: the batches of many workers share no attempt");
}
