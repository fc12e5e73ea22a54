//! Leaves without downlinks, which a holder leaves behind when it fails.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_pool::layout::NodeId;
use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{Cluster, ClusterOptions, Crash, LOCK_RECOVERY_TIME, ServerId};
use farleaf_tree::{Bytes, Request};

use crate::support::{
    SCATTERED_LEAVES, create_key, create_options, execute_all, load_entries, visit_lock_words,
};

const KEY_COUNT: u64 = 3000;
const SINGLE_LINKS: SeededBug = SeededBug("follow-links-singly");

/// Kills a holder with at least 128 unposted leaves, and returns the time until another worker has finished one
/// request for each of 10 keys in them.
fn measure_requests(
    seeded_bug: Option<SeededBug>,
    create_request: impl Fn(&Bytes) -> Request,
) -> Duration {
    measure_with_options(create_options(Some(16), 4), None, seeded_bug, create_request)
}

/// As [`measure_requests`], and kills `lost_server` together with the holder.
fn measure_with_options(
    mut options: ClusterOptions,
    lost_server: Option<ServerId>,
    seeded_bug: Option<SeededBug>,
    create_request: impl Fn(&Bytes) -> Request,
) -> Duration {
    options.network.round_trip = Duration::from_millis(20);
    options.network.memory.scratch_slot_bytes = 2 << 20;
    options.network.seeded_bug = seeded_bug;
    options.engine.timeout = Duration::from_secs(30);
    let mut cluster = Cluster::new(1, options);
    let [victim, worker] = cluster.connect_workers(2)[..] else { unreachable!() };
    load_entries(&mut cluster, victim, 0..100);
    // The victim inserts no downlink while the root, which is the only parent, is locked.
    let blocker = cluster.get_lease(worker).unwrap().0;
    cluster.run_for(Duration::from_secs(1));
    visit_lock_words(&cluster, NodeId(1), |word| word.store(blocker, Relaxed));
    execute_all(
        &mut cluster,
        victim,
        (100..KEY_COUNT).map(|index| create_put(&create_key(index), b"")),
    );
    visit_lock_words(&cluster, NodeId(1), |word| word.store(0, Relaxed));
    cluster.kill_host(victim, Crash::Immediate);
    lost_server.inspect(|&server| cluster.network.kill_server(server));
    let killed_at = cluster.network.get_time();
    let keys = (200..KEY_COUNT).step_by(280).map(create_key);
    execute_all(&mut cluster, worker, keys.map(|key| create_request(&key)));
    let duration = cluster.network.get_time() - killed_at;
    lost_server.inspect(|&server| cluster.network.restart_server(server));
    cluster.run_for(Duration::from_secs(30));
    let repaired_count = cluster.network.get_event_count("linked_node_repaired");
    assert!(repaired_count >= 128, "repaired_count is {repaired_count}");
    assert_eq!(cluster.check_pool().unfinished_splits, 0);
    cluster.finish();
    duration
}

#[test]
fn writes_to_the_unposted_leaves_of_a_killed_holder_finish_in_2_s() {
    let duration = measure_requests(None, |key| create_put(key, b"new"));
    assert!(duration <= LOCK_RECOVERY_TIME, "{duration:?}");
}

#[test]
fn lookups_in_the_unposted_leaves_of_a_killed_holder_finish_in_2_s() {
    let duration = measure_requests(None, |key| create_get(key));
    assert!(duration <= LOCK_RECOVERY_TIME, "{duration:?}");
}

#[test]
fn requests_to_unposted_leaves_that_are_not_consecutive_nodes_finish_in_2_s() {
    let durations = [
        measure_requests(Some(SCATTERED_LEAVES), |key| create_put(key, b"new")),
        measure_requests(Some(SCATTERED_LEAVES), |key| create_get(key)),
    ];
    assert!(durations.iter().all(|&duration| duration <= LOCK_RECOVERY_TIME), "{durations:?}");
}

#[test]
fn lookups_without_a_cached_parent_leave_a_repaired_chain_while_shards_are_copied() {
    let mut options = create_options(Some(16), 256);
    (options.server_count, options.engine.cache_bytes) = (5, 0);
    let (lost_server, bug) = (Some(ServerId(4)), Some(SCATTERED_LEAVES));
    let duration = measure_with_options(options, lost_server, bug, |key| create_get(key));
    assert!(duration <= LOCK_RECOVERY_TIME, "{duration:?}");
}

#[test]
fn requests_that_take_a_round_trip_per_link_miss_that_limit() {
    let durations = [
        measure_requests(Some(SINGLE_LINKS), |key| create_put(key, b"new")),
        measure_requests(Some(SINGLE_LINKS), |key| create_get(key)),
    ];
    assert!(durations.iter().all(|&duration| duration > LOCK_RECOVERY_TIME), "{durations:?}");
}
