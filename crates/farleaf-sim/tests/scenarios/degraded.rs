//! A pool in which some shards have no room for a backup, and so take no writes.

use std::time::Duration;

use farleaf_pool::cluster::drain_server;
use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, HostId};

use crate::support::{create_key, create_options, create_value, load_entries};

const KEY_COUNT: u64 = 24_000;

/// Uses up the reserve by a drain, and then loses a server.
fn create_degraded_cluster() -> (Cluster, HostId) {
    let mut options = create_options(Some(8), 32);
    options.server_count = 4;
    options.network.memory.scratch_slot_bytes = 256 << 10;
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    load_entries(&mut cluster, worker, 0..KEY_COUNT);
    let addresses = cluster.engine_options.memory_servers.clone();
    let drain = async move |fabric| drain_server(&fabric, &addresses, &addresses[0]).await;
    cluster.run_task(drain).unwrap();
    let server = cluster.get_servers()[1];
    cluster.network.kill_server(server);
    cluster.run_for(Duration::from_secs(5));
    (cluster, worker)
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

#[test]
fn writes_that_have_timed_out_leave_their_queues() {
    let (mut cluster, worker) = create_degraded_cluster();
    let (_, failure_count) = overwrite_each_leaf(&mut cluster, worker);
    assert!(failure_count > 0);
    assert_eq!(cluster.network.get_event_count("timed_out_write_dropped"), failure_count);
}
