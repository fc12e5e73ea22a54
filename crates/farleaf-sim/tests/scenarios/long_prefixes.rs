//! Leaves without downlinks whose keys share more bytes than a header has of its low fence.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_pool::layout::NodeId;
use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{Cluster, Crash, LOCK_RECOVERY_TIME};
use farleaf_tree::Request;

use crate::support::{SCATTERED_LEAVES, create_key, create_options, execute_all, visit_lock_words};

const KEY_COUNT: u64 = 4000;
const LONG_PREFIX: &[u8] = b"tenant/0f8fad5b-d9cb-469f-a165-70867728950e/";

/// Kills a holder with at least 200 unposted leaves, and returns the time until another worker has read keys in them.
fn measure_lookups(prefix: &[u8]) -> Duration {
    measure_requests(prefix, None, create_get)
}

/// As [`measure_lookups`], for the requests of `create_request` and with `seeded_bug`.
fn measure_requests(
    prefix: &[u8],
    seeded_bug: Option<SeededBug>,
    create_request: fn(&[u8]) -> Request,
) -> Duration {
    let create_prefixed_key = |index| [prefix, &create_key(index)].concat();
    let create_insert = |index| create_put(&create_prefixed_key(index), b"");
    let mut options = create_options(Some(16), 4);
    options.network.round_trip = Duration::from_millis(20);
    options.network.memory.scratch_slot_bytes = 2 << 20;
    options.network.seeded_bug = seeded_bug;
    options.engine.timeout = Duration::from_secs(30);
    let mut cluster = Cluster::new(1, options);
    let [holder, reader] = cluster.connect_workers(2)[..] else { unreachable!() };
    execute_all(&mut cluster, holder, (0..100).map(create_insert));
    // The holder inserts no downlink while the root, which is the only parent, is locked.
    let lease = cluster.get_lease(reader).unwrap().0;
    cluster.run_for(Duration::from_secs(2));
    visit_lock_words(&cluster, NodeId(1), |word| word.store(lease, Relaxed));
    execute_all(&mut cluster, holder, (100..KEY_COUNT).map(create_insert));
    visit_lock_words(&cluster, NodeId(1), |word| word.store(0, Relaxed));
    cluster.kill_host(holder, Crash::Immediate);
    let killed_at = cluster.network.get_time();
    let keys = (200..KEY_COUNT).step_by(400).map(create_prefixed_key);
    execute_all(&mut cluster, reader, keys.map(|key| create_request(&key)));
    let duration = cluster.network.get_time() - killed_at;
    cluster.run_for(Duration::from_secs(60));
    let repaired_count = cluster.network.get_event_count("linked_node_repaired");
    assert!(repaired_count >= 200, "repaired_count is {repaired_count}");
    assert_eq!(cluster.finish().entries, KEY_COUNT);
    duration
}

#[test]
fn lookups_of_keys_with_a_short_prefix_finish_in_2_s_after_a_crash() {
    let duration = measure_lookups(b"d1");
    assert!(duration <= LOCK_RECOVERY_TIME, "duration is {duration:?}");
}

/// See journal/bug-long-prefix-after-crash.md.
#[test]
fn lookups_of_keys_with_a_long_prefix_finish_in_2_s_after_a_crash() {
    let duration = measure_lookups(LONG_PREFIX);
    assert!(duration <= LOCK_RECOVERY_TIME, "duration is {duration:?}");
}

#[test]
fn writes_to_keys_with_a_long_prefix_finish_in_2_s_after_a_crash() {
    for prefix in [LONG_PREFIX, &[7; 200]] {
        let duration = measure_requests(prefix, None, |key| create_put(key, b"new"));
        assert!(duration <= LOCK_RECOVERY_TIME, "duration is {duration:?} for {prefix:?}");
    }
}

#[test]
fn requests_with_a_long_prefix_finish_in_2_s_if_the_leaves_are_not_consecutive_nodes() {
    let durations = [
        measure_requests(LONG_PREFIX, Some(SCATTERED_LEAVES), |key| create_put(key, b"new")),
        measure_requests(LONG_PREFIX, Some(SCATTERED_LEAVES), create_get),
    ];
    assert!(durations.iter().all(|&it| it <= LOCK_RECOVERY_TIME), "durations are {durations:?}");
}
