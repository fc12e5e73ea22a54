//! Workers that join, write once and exit, as `farleaf put` does.

use std::collections::BTreeMap;
use std::time::Duration;

use farleaf_sim::Cluster;
use farleaf_sim::requests::create_put;

use crate::support::create_options;

/// Workers keep arriving for longer than the timeout of a write.
const WORKER_COUNT: u16 = 1000;
/// This many keys fit in one leaf.
const KEY_COUNT: u16 = 100;
const CONCURRENT_WORKER_COUNT: usize = 100;

#[test]
fn no_write_times_out_among_holders_that_exit() {
    let mut options = create_options(None, 8);
    options.network.jitter_percent = 50;
    options.network.late_permille = 20;
    options.network.batches_frames = true;
    options.network.memory.scratch_slot_count = 512;
    options.network.memory.scratch_slot_bytes = 2 << 20;
    let mut cluster = Cluster::new(1, options);
    let (mut indexes, mut workers_by_tag) = (0..WORKER_COUNT, BTreeMap::new());
    let (mut running_workers, mut errors) = (Vec::new(), Vec::new());
    while !indexes.is_empty() || !workers_by_tag.is_empty() {
        for index in indexes.by_ref().take(CONCURRENT_WORKER_COUNT - running_workers.len()) {
            let worker = cluster.start_worker();
            let tag = cluster.submit(worker, create_put(&(index % KEY_COUNT).to_be_bytes(), b""));
            workers_by_tag.insert(tag, worker);
            running_workers.push(worker);
        }
        cluster.run_for(Duration::from_millis(1));
        for completion in cluster.take_completions() {
            cluster.close_worker(workers_by_tag.remove(&completion.tag).unwrap());
            errors.extend(completion.result.err());
        }
        running_workers.retain(|&worker| cluster.network.is_host_running(worker));
    }
    assert_eq!(errors.first(), None, "{} of {WORKER_COUNT} writes failed", errors.len());
    cluster.wait_for_exit(&running_workers);
    assert_eq!(cluster.finish().entries, u64::from(KEY_COUNT));
}
