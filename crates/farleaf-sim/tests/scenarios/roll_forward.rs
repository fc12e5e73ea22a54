//! The time of the roll-forward after a power loss, if the link of each compute server is the limit.

use std::time::Duration;

use farleaf_pool::layout::NODE_BYTES;
use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, Crash, DiskOptions};

use crate::support::{create_key, create_options, cycle_power, load_entries};

const LEAF_COUNT: u64 = 3000;
const WORKER_COUNT: usize = 8;
const ROUND_TRIP: Duration = Duration::from_millis(6);
/// With 1,400 commits, the proportions are those of 70,000 commits and 150 MB/s.
const HOST_BYTES_PER_SECOND: u64 = 3_000_000;

/// journal/lost-log-suffixes.md
#[test]
#[should_panic(expected = "known issue: one worker does the whole roll-forward")]
fn the_waiting_workers_share_the_roll_forward() {
    let mut options = create_options(Some(4), 64);
    (options.network.batches_frames, options.network.memory.scratch_slot_bytes) = (true, 2 << 20);
    options.network.disk = Some(DiskOptions { sync_time: ROUND_TRIP / 3, log_bytes: 64 << 20 });
    let mut cluster = Cluster::new(1, options);
    let writers = cluster.connect_workers(WORKER_COUNT);
    load_entries(&mut cluster, writers[0], 0..LEAF_COUNT * 4);
    writers.iter().for_each(|&writer| _ = cluster.scan_all(writer));
    cluster.network.options.round_trip = ROUND_TRIP;
    for (index, &writer) in (0..LEAF_COUNT).zip(writers.iter().cycle()) {
        cluster.submit(writer, create_put(&create_key(index * 4), b"new"));
    }
    cluster.run_for(4 * ROUND_TRIP);
    writers.iter().for_each(|&writer| cluster.kill_host(writer, Crash::Machine));
    cluster.get_servers().into_iter().for_each(|server| cycle_power(&mut cluster, server));

    let started_at = cluster.network.get_time();
    let workers = [(); WORKER_COUNT].map(|()| cluster.start_worker());
    workers.iter().for_each(|&it| cluster.network.set_host_rate(it, Some(HOST_BYTES_PER_SECOND)));
    cluster.wait_until(|it| workers.iter().any(|&worker| it.get_lease(worker).is_some()));

    let duration = cluster.network.get_time() - started_at;
    let commit_count = cluster.network.get_event_count("commit_rolled_forward");
    assert!(commit_count > 1000, "only {commit_count} commits were interrupted");
    cluster.finish();
    let byte_count = commit_count * NODE_BYTES as u64;
    let link_time = Duration::from_secs_f64(byte_count as f64 / HOST_BYTES_PER_SECOND as f64);
    assert!(
        duration < link_time,
        "known issue: one worker does the whole roll-forward: {commit_count} commits took {duration:?}"
    );
}
