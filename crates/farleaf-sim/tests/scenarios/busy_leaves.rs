//! A single write to a leaf that other workers keep busy.

use std::time::Duration;

use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, LOCK_RECOVERY_TIME};

use crate::support::{create_key, create_options};

const ROUND_TRIP: Duration = Duration::from_micros(200);
/// The pending writes of each busy worker.
const CONCURRENCY: usize = 8;

/// Returns the longest latency of the writes of one worker, while `busy_count` workers keep the same leaf busy.
fn measure_writes(busy_count: usize, is_single_key: bool) -> Duration {
    let mut options = create_options(None, 32);
    (options.network.round_trip, options.network.jitter_percent) = (ROUND_TRIP, 20);
    let mut cluster = Cluster::new(1, options);
    let busy_workers = cluster.connect_workers(busy_count);
    let (worker, mut indexes) = (cluster.connect_worker(), 0..);
    let mut create_write =
        || create_put(&create_key(indexes.next().filter(|_| !is_single_key).unwrap_or(0)), b"");
    let mut longest = Duration::ZERO;
    for _ in 0..4 {
        let (tag, start) = (cluster.submit(worker, create_write()), cluster.network.get_time());
        while cluster.is_pending(tag) {
            for &busy_worker in &busy_workers {
                for _ in cluster.get_pending_count(Some(busy_worker))..CONCURRENCY {
                    cluster.submit(busy_worker, create_write());
                }
            }
            cluster.run_for(ROUND_TRIP / 2);
        }
        longest = longest.max(cluster.network.get_time() - start);
    }
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    let error = cluster.take_completions().find_map(|it| it.result.err());
    assert_eq!(error, None, "busy_count is {busy_count}");
    longest
}

#[test]
fn busy_workers_starve_no_other_writer() {
    for (busy_count, is_single_key) in [(1, true), (4, false), (4, true)] {
        let latency = measure_writes(busy_count, is_single_key);
        assert!(latency < LOCK_RECOVERY_TIME, "{latency:?}, busy_count is {busy_count}");
    }
}
