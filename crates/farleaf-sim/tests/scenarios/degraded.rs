//! A pool in which some shards have no room for a backup, and so take no writes.

use std::ops::Bound;
use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_membership::force_drain_server;
use farleaf_sim::requests::{create_delete, create_get, create_put};
use farleaf_sim::{Cluster, Crash, HostId, Load, RequiredEvent, WorkloadShape};
use farleaf_tree::{Bytes, Cause, Entries, Error, KeyRange, Request, Response};
use fastrand::Rng;

use crate::support::{
    SCATTERED_LEAVES, create_key, create_long_chain, create_options, create_range, create_value,
    load_entries,
};

const KEY_COUNT: u64 = 24_000;
/// A pool with few nodes would otherwise remove its empty shards, and give all others a backup.
const KEEP_EMPTY_SHARDS: SeededBug = SeededBug("keep-empty-shards");

fn create_cluster(seed: u64) -> (Cluster, HostId) {
    let mut options = create_options(Some(8), 32);
    options.server_count = 4;
    options.network.memory.scratch_slot_bytes = 256 << 10;
    let mut cluster = Cluster::new(seed, options);
    let worker = cluster.connect_worker();
    load_entries(&mut cluster, worker, 0..KEY_COUNT);
    (cluster, worker)
}

/// Uses up the reserve by a drain, and then loses a server.
fn remove_backups(cluster: &mut Cluster) {
    let addresses = cluster.engine_options.memory_servers.clone();
    let drain = async move |fabric| force_drain_server(&fabric, &addresses, &addresses[0]).await;
    cluster.run_task(drain).unwrap();
    let server = cluster.get_servers()[1];
    cluster.network.kill_server(server);
    cluster.run_for(Duration::from_secs(5));
}

fn create_degraded_cluster() -> (Cluster, HostId) {
    let (mut cluster, worker) = create_cluster(1);
    remove_backups(&mut cluster);
    (cluster, worker)
}

/// Returns whether one of ten samples finds no lock. The sweep takes locks for a few round trips.
fn check_unlocked(cluster: &mut Cluster) -> bool {
    let is_unlocked = |_| {
        cluster.run_for(Duration::from_millis(130));
        cluster.list_lock_holders().is_empty()
    };
    (0..10).any(is_unlocked)
}

/// Overwrites one key of each leaf, and returns how many of those writes succeeded and failed.
fn overwrite_each_leaf(cluster: &mut Cluster, worker: HostId) -> (u64, u64) {
    let initial = cluster.get_counts();
    for index in (0..KEY_COUNT).step_by(8) {
        cluster.submit(worker, create_put(&create_key(index), &create_value(index + 1)));
    }
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    let counts = cluster.get_counts();
    assert_eq!(counts.unknown, 0);
    (counts.acknowledged - initial.acknowledged, counts.not_applied - initial.not_applied)
}

#[test]
fn writes_that_wait_for_a_backup_block_no_other_shard() {
    let (mut cluster, worker) = create_degraded_cluster();
    let (success_count, failure_count) = overwrite_each_leaf(&mut cluster, worker);
    assert!(success_count > 0 && failure_count > 0, "{success_count}, {failure_count}");
    assert_eq!(overwrite_each_leaf(&mut cluster, worker), (success_count, failure_count));
    cluster.check_history();
}

/// Every leaf that `stale_worker` has cached is split by the second load.
#[test]
fn a_stale_route_to_a_leaf_without_a_backup_blocks_no_write_to_another_leaf() {
    let mut options = create_options(Some(8), 32);
    options.server_count = 4;
    let mut cluster = Cluster::new(1, options);
    let [worker, stale_worker] = cluster.connect_workers(2)[..] else { unreachable!() };
    for (loader, step) in [(stale_worker, 3), (worker, 1)] {
        let mut entries = Entries::default();
        (0..KEY_COUNT).step_by(step).for_each(|index| entries.push(&create_key(index), b""));
        cluster.execute(loader, Request::Load(entries)).unwrap();
        cluster.run_for(Duration::from_secs(1));
    }
    remove_backups(&mut cluster);
    let [stale_counts, counts] =
        [stale_worker, worker].map(|it| overwrite_each_leaf(&mut cluster, it));
    assert!(counts.0 > 0 && counts.1 > 0, "{counts:?}");
    assert_eq!(stale_counts, counts);
    cluster.check_history();
}

#[test]
fn writes_that_have_timed_out_leave_their_queues() {
    let (mut cluster, worker) = create_degraded_cluster();
    let (_, failure_count) = overwrite_each_leaf(&mut cluster, worker);
    assert!(failure_count > 0);
    assert_eq!(cluster.network.get_event_count("timed_out_write_dropped"), failure_count);
}

/// Runs `requests` at once, and returns how many succeeded.
fn count_successes(
    cluster: &mut Cluster,
    worker: HostId,
    requests: impl Iterator<Item = Request>,
) -> u64 {
    let initial_count = cluster.get_counts().acknowledged;
    requests.for_each(|request| _ = cluster.submit(worker, request));
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    cluster.get_counts().acknowledged - initial_count
}

#[track_caller]
fn assert_no_backup_is_reported(cluster: &Cluster) {
    let counts = cluster.get_counts();
    assert!(counts.no_backup > 0 && counts.pool_full == 0, "{counts:?}");
}

#[test]
fn splits_below_a_parent_without_a_backup_block_no_other_write() {
    let (mut cluster, worker) = create_degraded_cluster();
    let (overwrite_count, _) = overwrite_each_leaf(&mut cluster, worker);
    for round in 0..5 {
        let create_insert = |index| create_put(&[&create_key(index)[..], &[round]].concat(), b"");
        let inserts = (0..KEY_COUNT).step_by(4).map(create_insert);
        let insert_count = count_successes(&mut cluster, worker, inserts);
        assert!(insert_count > 0, "no insert succeeded in round {round}");
    }
    assert!(overwrite_each_leaf(&mut cluster, worker).0 >= overwrite_count);
    RequiredEvent::new("commit_refused_without_backup").observe_network(&cluster.network);
    assert_no_backup_is_reported(&cluster);
    RequiredEvent::new("split_refused").observe_network(&cluster.network);
    cluster.check_history();
}

fn create_load(index: u64) -> Request {
    let mut entries = Entries::default();
    entries.push(&create_key(index), &create_value(index + 1));
    Request::Load(entries)
}

#[test]
fn loads_that_have_timed_out_end_and_keep_no_lock() {
    let (mut cluster, worker) = create_degraded_cluster();
    let success_count =
        count_successes(&mut cluster, worker, (0..300).map(|index| create_load(index * 80)));
    assert!((1..300).contains(&success_count), "{success_count}");
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(cluster.list_lock_holders(), []);
    assert_eq!(cluster.network.get_event_count("shard_wait_timed_out"), 300 - success_count);
    RequiredEvent::new("shard_wait_timed_out").observe_network(&cluster.network);
    cluster.check_history();
}

#[test]
fn range_deletes_that_have_timed_out_block_no_later_one() {
    let (mut cluster, worker) = create_degraded_cluster();
    let mut success_counts = [0; 3];
    for (round, success_count) in (0..).zip(&mut success_counts) {
        let indexes = (0..60).map(|position| position * 400 + round * 100);
        let deletes = indexes.map(|index| Request::DeleteRange(create_range(index..index + 1)));
        *success_count = count_successes(&mut cluster, worker, deletes);
        cluster.run_for(Duration::from_secs(2));
    }
    assert!(success_counts.iter().all(|count| (1..60).contains(count)), "{success_counts:?}");
    assert_eq!(cluster.list_lock_holders(), []);
    cluster.check_history();
}

/// The former backup may have an unacknowledged insert of such a key, which a recovery would restore.
#[test]
fn a_range_delete_of_absent_keys_needs_a_backup_like_their_deletes() {
    let mut options = create_options(Some(8), 32);
    options.server_count = 4;
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    let mut entries = Entries::default();
    (0..KEY_COUNT).step_by(2).for_each(|index| entries.push(&create_key(index), b""));
    cluster.execute(worker, Request::Load(entries)).unwrap();
    remove_backups(&mut cluster);
    let mut results = Vec::new();
    for index in (1..KEY_COUNT).step_by(202) {
        let is_deleted = cluster.execute(worker, create_delete(&create_key(index))).is_ok();
        let bound = Bound::Included(create_key(index));
        let range_delete = Request::DeleteRange(KeyRange { start: bound.clone(), end: bound });
        assert_eq!(cluster.execute(worker, range_delete).is_ok(), is_deleted, "key {index}");
        results.push(is_deleted);
    }
    assert!(results.contains(&true) && results.contains(&false));
    cluster.check_history();
}

/// Returns a degraded pool with unfinished splits. `server_index` selects the lost server.
fn create_interrupted_splits(server_index: usize) -> (Cluster, HostId) {
    let (mut cluster, victim) = create_cluster(1);
    let initial_count = cluster.get_counts().acknowledged;
    for (index, suffix) in (9..KEY_COUNT).step_by(200).flat_map(|it| [(it, 1), (it, 2), (it, 3)]) {
        cluster.submit(victim, create_put(&[&create_key(index)[..], &[suffix]].concat(), b""));
    }
    cluster.wait_until(|cluster| cluster.get_counts().acknowledged > initial_count + 200);
    cluster.kill_host(victim, Crash::Immediate);
    cluster.engine_options.memory_servers.swap(1, server_index);
    remove_backups(&mut cluster);
    // This worker posts only the leaves whose parent has a backup.
    let worker = cluster.connect_worker();
    cluster.run_for(Duration::from_secs(5));
    assert!(cluster.check_pool().unfinished_splits > 0);
    (cluster, worker)
}

/// Returns the keys near the inserts of [`create_interrupted_splits`] that exist and are in no unresolved leaf.
fn list_readable_keys(cluster: &mut Cluster, worker: HostId) -> Vec<Bytes> {
    let indexes = (0..KEY_COUNT).filter(|index| index % 200 < 20);
    let keys = indexes.flat_map(|index| {
        [&[][..], &[1], &[2], &[3]]
            .map(|suffix| Bytes::from([&create_key(index)[..], suffix].concat()))
    });
    let is_readable = |key: &Bytes| {
        matches!(cluster.execute(worker, create_get(key)), Ok(Response::Value(Some(_))))
    };
    keys.filter(is_readable).collect()
}

/// Both leaves of an unfinished split belong to one child of their parent. A range delete locks the one at its high
/// end, and only reads the one at its low end if that has no key in the range.
#[test]
fn a_range_delete_needs_a_backup_of_the_unposted_leaf_at_its_low_end() {
    let mut range_count = 0;
    for server_index in 1..4 {
        let (mut cluster, worker) = create_interrupted_splits(server_index);
        // An absent key directly follows each entry that is next to an inserted one.
        let keys = list_readable_keys(&mut cluster, worker);
        let is_inserted = |index: usize| keys[index].len() > create_key(0).len();
        let indexes = (1..keys.len() - 1).filter(|&it| (it - 1..=it + 1).any(is_inserted));
        let create_absent_key = |index: usize| Bytes::from([&keys[index][..], &[0]].concat());
        let (writable_indexes, unwritable_indexes): (Vec<_>, Vec<_>) = indexes.partition(|&it| {
            cluster.execute(worker, create_delete(&create_absent_key(it))).is_ok()
        });
        // On `worker`, the reads would time out behind the failed deletes, and each leaf would be locked.
        let deleter = cluster.connect_worker();
        for index in
            unwritable_indexes.into_iter().filter(|it| writable_indexes.contains(&(it + 1)))
        {
            let [start, end] = [index, index + 1].map(|it| Bound::Included(create_absent_key(it)));
            let result = cluster.execute(deleter, Request::DeleteRange(KeyRange { start, end }));
            assert!(result.is_err(), "server_index {server_index}, index {index}: {result:?}");
            range_count += 1;
        }
        cluster.check_history();
    }
    assert!(range_count > 0, "no writable leaf follows one without a backup");
}

#[test]
fn large_values_in_a_shard_without_a_backup_keep_no_leaf_locked() {
    let create_puts =
        |byte| (0..100).map(move |index| create_put(&create_key(index * 240), &[byte; 2000]));
    let (mut cluster, worker) = create_cluster(1);
    assert_eq!(count_successes(&mut cluster, worker, create_puts(1)), 100);
    remove_backups(&mut cluster);
    count_successes(&mut cluster, worker, create_puts(2));
    assert_no_backup_is_reported(&cluster);
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.list_lock_holders(), []);
    cluster.check_history();
}

#[test]
fn an_allocation_never_waits_for_a_table_without_a_backup() {
    let (mut cluster, worker) = create_degraded_cluster();
    // These values need more nodes than the shards with a backup have.
    let stores = (0..KEY_COUNT).step_by(16).map(|it| create_put(&create_key(it), &[1; 60_000]));
    assert!(count_successes(&mut cluster, worker, stores) > 0);
    assert_eq!(cluster.get_counts().unknown, 0);
    assert!(cluster.network.get_event_count("pool_full") > 0);
    cluster.check_history();
}

/// Returns a degraded pool whose only worker has died `commit_count` commits into many merges.
fn create_interrupted_merges(commit_count: u64) -> Cluster {
    let (mut cluster, victim) = create_cluster(commit_count);
    let get_commit_count = |cluster: &Cluster| cluster.get_statistics(victim).commits;
    cluster.submit(victim, Request::DeleteRange(create_range(0..KEY_COUNT)));
    cluster.wait_until(|cluster| cluster.network.get_event_count("merge_marked") >= 8);
    // The next commits freeze the marked leaves.
    let initial_count = get_commit_count(&cluster);
    cluster.wait_until(|cluster| get_commit_count(cluster) > initial_count + commit_count);
    cluster.kill_host(victim, Crash::Immediate);
    remove_backups(&mut cluster);
    cluster
}

#[test]
fn a_load_that_has_timed_out_stops_absorbing_a_frozen_leaf() {
    let (mut event, mut total_count) = (RequiredEvent::new("merge_wait_timed_out"), 0);
    for commit_count in (5..=80).step_by(5).chain([1, 8, 12, 16]) {
        let mut cluster = create_interrupted_merges(commit_count);
        // This worker recovers the lease of the merger, and keeps trying to finish its merges.
        cluster.connect_worker();
        cluster.run_for(Duration::from_secs(5));
        // Its sweep would try to absorb the same leaves.
        cluster.network.options.seeded_bug = Some(SeededBug("skip-sweep"));
        let loader = cluster.connect_worker();
        let indexes = (0..600).chain(KEY_COUNT - 600..KEY_COUNT).step_by(8);
        count_successes(&mut cluster, loader, indexes.map(create_load));
        cluster.run_for(Duration::from_secs(1));
        let count_attempts = |cluster: &Cluster| {
            let counts = cluster.network.get_fabric(loader).get_event_counts();
            counts.get("merge_helped").copied().unwrap_or(0)
        };
        let initial_count = count_attempts(&cluster);
        cluster.run_for(Duration::from_secs(5));
        let attempt_count = count_attempts(&cluster) - initial_count;
        assert_eq!(attempt_count, 0, "commit_count is {commit_count}");
        total_count += initial_count;
        event.observe_network(&cluster.network);
        cluster.check_history();
    }
    assert!(total_count > 0, "no load has met a frozen leaf");
}

#[test]
fn a_write_that_joins_the_commit_task_of_a_read_keeps_no_leaf_locked() {
    let mut event = RequiredEvent::new("commit_task_restarted");
    for server_index in 0..4 {
        let (mut cluster, _) = create_long_chain(4, Some(SCATTERED_LEAVES));
        // For some of these orders, the last leaf loses its backup.
        cluster.engine_options.memory_servers.rotate_left(server_index);
        remove_backups(&mut cluster);
        let worker = cluster.get_workers()[0];
        let entries = cluster.scan_all(worker);
        // The parent routes this key to the last leaf, and the reader stops following its left links.
        let linked_key = entries.get_key(entries.len() - 300);
        let get_request_count =
            |cluster: &Cluster| cluster.network.get_event_count("read_sent_to_holder");
        let initial_count = get_request_count(&cluster);
        cluster.submit(worker, create_get(linked_key));
        cluster.wait_until(|cluster| get_request_count(cluster) > initial_count);
        RequiredEvent::new("read_sent_to_holder").observe_network(&cluster.network);
        _ = cluster.execute(worker, create_put(linked_key, b""));
        cluster.run_for(Duration::from_secs(1));
        assert!(check_unlocked(&mut cluster), "server_index is {server_index}");
        event.observe_network(&cluster.network);
    }
}

#[test]
fn random_workloads_keep_no_lock_without_backups_and_recover_with_them() {
    // In the further seeds, two leaves seem to fit in one node and do not.
    for seed in (0..60).chain([122, 255, 345, 381, 609]) {
        let mut random = Rng::with_seed(seed);
        let mut options = create_options([Some(4), Some(16), None][random.usize(..3)], 16);
        options.server_count = 4;
        (options.network.jitter_percent, options.network.seeded_bug) =
            (100, Some(KEEP_EMPTY_SHARDS));
        options.engine.timeout = Duration::from_millis(400);
        let mut cluster = Cluster::new(seed, options);
        cluster.connect_workers(3);
        let mut load = Load::new(WorkloadShape::generate(&mut random), 3, random.fork());
        load.run_requests(&mut cluster, 500);
        let addresses = cluster.engine_options.memory_servers.clone();
        let drain =
            async move |fabric| force_drain_server(&fabric, &addresses, &addresses[0]).await;
        cluster.run_task(drain).unwrap();
        load.budget = 500;
        load.run_for(&mut cluster, Duration::from_millis(random.u64(..20)));
        let server = cluster.get_servers()[1];
        cluster.network.kill_server(server);
        load.run_requests(&mut cluster, 500);
        assert!(cluster.get_status().unwrap().shards_without_backup > 0);
        cluster.run_for(Duration::from_secs(5));
        assert!(check_unlocked(&mut cluster), "seed {seed}: a lock is never released");
        cluster.network.restart_server(server);
        cluster.wait_for_recovery();
        load.run_requests(&mut cluster, 100);
        cluster.finish();
    }
}

#[test]
fn reads_pass_an_inner_node_that_a_crash_left_unreadable_in_a_shard_without_a_backup() {
    let mut event = RequiredEvent::new("unreadable_node_kept");
    for (verb_count, server_index) in (0..100).flat_map(|it| [(it, 1), (it, 2), (it, 3)]) {
        let mut options = create_options(Some(4), 3);
        (options.server_count, options.network.seeded_bug) = (4, Some(KEEP_EMPTY_SHARDS));
        let mut cluster = Cluster::new(1, options);
        let addresses = cluster.engine_options.memory_servers.clone();
        let servers = cluster.get_servers();
        let drain =
            async move |fabric| force_drain_server(&fabric, &addresses, &addresses[0]).await;
        cluster.run_task(drain).unwrap();
        let victim = cluster.connect_worker();
        load_entries(&mut cluster, victim, 0..16);
        // The victim removes the marks of the load.
        cluster.run_for(Duration::from_millis(400));
        cluster.submit(victim, create_put(&create_key(16), b"grows the root"));
        cluster.run_verbs(victim, verb_count);
        cluster.kill_host(victim, Crash::Immediate);
        cluster.network.kill_server(servers[server_index]);
        let reader = cluster.connect_worker();
        for index in 0..16 {
            match cluster.execute(reader, create_get(&create_key(index))) {
                // The leaf of the put can be unresolved.
                Err(Error::NotApplied(Cause::NoBackup)) if index >= 12 => {}
                result => {
                    assert_eq!(result, Ok(Response::Value(Some(create_value(index)[..].into()))))
                }
            }
        }
        event.observe_network(&cluster.network);
    }
}

#[test]
fn a_drain_succeeds_with_a_round_trip_of_100_ms() {
    let (mut cluster, _) = create_cluster(1);
    let addresses = cluster.engine_options.memory_servers.clone();
    let drain = async move |fabric| force_drain_server(&fabric, &addresses, &addresses[0]).await;
    let (host, result) = cluster.network.spawn_task(drain);
    cluster.network.set_host_delay(host, Duration::from_millis(100));
    cluster.wait_for_exit(&[host]);
    result.take().unwrap().unwrap();
    assert_eq!(cluster.finish().entries, KEY_COUNT);
}
