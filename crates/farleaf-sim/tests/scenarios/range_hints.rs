//! A sender whose keys are older than the tail learns the whole range of its holder.

use std::time::Duration;

use farleaf_fabric::Purpose;
use farleaf_sim::Cluster;
use farleaf_sim::requests::create_put;

use crate::support::create_options;

const STEP: Duration = Duration::from_millis(1);
/// The late sender is this many steps behind, which is dozens of leaves.
const LATE_STEP_COUNT: u64 = 200;

#[test]
fn a_sender_that_starts_behind_the_tail_needs_no_lock_attempt_per_leaf() {
    let mut cluster = Cluster::new(1, create_options(Some(16), 32));
    let workers = cluster.connect_workers(3);
    let late_fabric = cluster.network.get_fabric(workers[2]).clone();
    let get_lock_bytes = || late_fabric.get_traffic_by_purpose()[&Purpose::Lock].wire_bytes;
    let mut initial_bytes = 0;
    for step in 0..1000_u64 {
        let late_step = step.checked_sub(LATE_STEP_COUNT).filter(|_| step >= 2 * LATE_STEP_COUNT);
        for (index, time) in [Some(step), Some(step), late_step].into_iter().enumerate() {
            if let Some(time) = time {
                let key = [&time.to_be_bytes()[..], &[index as u8]].concat();
                cluster.submit(workers[index], create_put(&key, b""));
            }
        }
        cluster.run_for(STEP);
        if step == 2 * LATE_STEP_COUNT + 20 {
            initial_bytes = get_lock_bytes();
        }
    }
    assert!(initial_bytes > 0);
    // The sender has passed about 100 leaves, and an attempt takes over 200 bytes.
    let lock_bytes = get_lock_bytes() - initial_bytes;
    assert!(lock_bytes < 2000, "lock_bytes is {lock_bytes}");
    assert!(cluster.get_statistics(workers[2]).delegated_sent >= 600);
    cluster.finish();
}
