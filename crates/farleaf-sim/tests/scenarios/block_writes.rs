//! Single writes to leaves that nobody holds.

use std::time::Duration;

use farleaf_fabric::Purpose;
use farleaf_pool::layout::NODE_BYTES;
use farleaf_sim::requests::create_put;
use farleaf_sim::{BenchmarkOptions, Cluster, NetworkProfile, run_benchmark};

use crate::support::{create_key, create_options, create_value, execute_all, load_entries};

#[test]
fn a_worker_locks_only_its_share_of_the_leaves_that_single_writes_may_lock() {
    const ROUND_TRIP: Duration = Duration::from_millis(2);
    const ENTRY_COUNT: u64 = 400_000;
    let mut options = create_options(None, 32);
    (options.network.round_trip, options.network.batches_frames) = (ROUND_TRIP, true);
    (options.network.memory.scratch_slot_count, options.network.memory.scratch_slot_bytes) =
        (128, 2 << 20);
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    load_entries(&mut cluster, worker, 0..ENTRY_COUNT);
    cluster.connect_workers(63);
    cluster.scan_all(worker);
    let mut max_commit_count = 0;
    // The first rounds let the read windows grow.
    for round in 0..4 {
        for index in (0..ENTRY_COUNT).step_by(200) {
            cluster.submit(worker, create_put(&create_key(index), &create_value(round)));
        }
        while cluster.get_pending_count(None) > 0 {
            let initial_count = cluster.network.get_event_count("block_committed");
            cluster.run_for(ROUND_TRIP * 2);
            let commit_count = cluster.network.get_event_count("block_committed") - initial_count;
            max_commit_count = max_commit_count.max(commit_count);
        }
    }
    // Each of 64 workers has a share of 512.
    assert!((256..900).contains(&max_commit_count), "max_commit_count is {max_commit_count}");
    cluster.finish();
}

#[test]
fn a_write_whose_key_has_been_split_off_does_not_read_the_rest_of_its_cached_leaf() {
    let mut cluster = Cluster::new(1, create_options(None, 16));
    let (writer, stale_worker) = (cluster.connect_worker(), cluster.connect_worker());
    load_entries(&mut cluster, writer, 0..100_000);
    cluster.run_for(Duration::from_secs(1));
    cluster.scan_all(stale_worker);
    let longer_puts = (0..1000).map(|index| create_put(&create_key(index), &[7; 120]));
    execute_all(&mut cluster, writer, longer_puts);
    // The locks of the writer expire, and the sweep of the other worker has not reached the parent of those leaves.
    cluster.run_for(Duration::from_millis(100));

    execute_all(&mut cluster, stale_worker, [create_put(&create_key(0), &[8; 120])]);
    let fabric = cluster.network.get_fabric(stale_worker);
    let traffic = fabric.get_traffic_by_purpose()[&Purpose::Lock];
    assert!(cluster.network.get_event_count("write_rerouted") > 0, "the route was not stale");
    assert!(traffic.wire_bytes < NODE_BYTES as u64, "{traffic:?}");
    cluster.finish();
}

#[test]
fn few_inserts_of_hashed_keys_into_full_blocks_need_a_second_read() {
    let mut options = BenchmarkOptions::new("secondary-key", NetworkProfile::Fast);
    options.fleet.overrides = vec!["depot_count = 2".to_owned()];
    (options.fleet.entry_count, options.fleet.worker_count) = (400_000, 2);
    (options.server_count, options.rate) = (3, 30_000.0);
    (options.warmup, options.duration) = (Duration::from_millis(300), Duration::from_millis(300));
    let report = run_benchmark(&options).unwrap();
    let events = &report.step.counters.events;
    assert!(events["block_window_widened"] * 6 < events["block_committed"], "{report}");
}
