//! What a redo log costs a pool.

use std::time::Duration;

use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, DiskOptions};

use crate::support::*;

const SYNC_TIME: Duration = Duration::from_millis(5);

fn create_cluster() -> Cluster {
    let mut options = create_options(None, 4);
    options.network.disk = Some(DiskOptions { sync_time: SYNC_TIME, log_bytes: 1 << 20 });
    Cluster::new(1, options)
}

fn list_log_positions(cluster: &Cluster) -> Vec<u64> {
    let servers = cluster.get_servers().into_iter();
    let memories = servers.filter_map(|server| cluster.network.get_memory(server));
    memories.map(|memory| memory.get_log().unwrap().get_end_position()).collect()
}

#[test]
fn a_lookup_waits_for_no_sync_of_another_key() {
    let mut cluster = create_cluster();
    let worker = cluster.connect_worker();
    load_entries(&mut cluster, worker, 0..2000);
    get_value(&mut cluster, worker, &create_key(10));
    // The load is acknowledged before its last unlocks and table updates.
    cluster.run_for(Duration::from_secs(1));
    let write = cluster.submit(worker, create_put(&create_key(1990), &create_value(0)));
    let mut lookup_count = 0;
    while cluster.is_pending(write) {
        let started_at = cluster.network.get_time();
        assert_eq!(get_value(&mut cluster, worker, &create_key(10)).unwrap()[..], create_value(10));
        assert!(cluster.network.get_time() - started_at < SYNC_TIME / 4);
        lookup_count += 1;
    }
    assert!(lookup_count >= 10, "{lookup_count}");
}

#[test]
fn an_idle_pool_writes_no_log() {
    let mut cluster = create_cluster();
    let worker = cluster.connect_workers(3)[0];
    load_entries(&mut cluster, worker, 0..2000);
    cluster.run_for(Duration::from_secs(10));
    let positions = list_log_positions(&cluster);
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(list_log_positions(&cluster), positions);
}
