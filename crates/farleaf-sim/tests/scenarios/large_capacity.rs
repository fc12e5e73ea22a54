//! A pool of 12 servers of 64 GiB, of which only the written pages take memory.

use std::time::Duration;

use farleaf_memory::MemoryOptions;
use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, ClusterOptions, Crash, LOCK_RECOVERY_TIME, RequiredEvent, ServerId};
use farleaf_tree::Request;

use crate::support::{create_key, create_range, execute_all};

const VALUE_COUNT: u64 = 60_000;

/// Returns a cluster whose large values are spread over more tables than the lock lists have intents for.
fn create_spread_values() -> Cluster {
    let mut options = ClusterOptions { server_count: 12, ..ClusterOptions::default() };
    options.network.memory = MemoryOptions { capacity_bytes: 64 << 30, ..MemoryOptions::default() };
    let mut cluster = Cluster::new(1, options);
    let workers = cluster.connect_workers(20);
    for (index, &worker) in (0..VALUE_COUNT).zip(workers.iter().cycle()) {
        // This permutation avoids a hot tail, so each worker claims its own nodes, and few at a time.
        let key = create_key(index * 37_087 % VALUE_COUNT);
        execute_all(&mut cluster, worker, [create_put(&key, &[1; 1025])]);
    }
    workers.iter().for_each(|&worker| cluster.close_worker(worker));
    cluster.wait_for_exit(&workers);
    cluster
}

#[test]
#[ignore = "Linux refuses a mapping of 64 GiB on a host with less memory and swap"]
fn range_deletes_of_spread_values_survive_crashes_in_12_servers_of_64_gib() {
    let mut cluster = create_spread_values();
    let [victim, worker] = [(); 2].map(|()| cluster.connect_worker());
    execute_all(&mut cluster, worker, [Request::DeleteRange(create_range(0..25_000))]);
    RequiredEvent::new("claims_unlisted").observe_network(&cluster.network);

    let lease = cluster.get_lease(victim).unwrap();
    let range_delete = Request::DeleteRange(create_range(25_000..50_000));
    cluster.submit(victim, range_delete.clone());
    cluster.wait_until(|cluster| {
        cluster.network.get_fabric(victim).get_event_counts().contains_key("claims_unlisted")
    });
    // The word that stands for all tables must reach the servers.
    cluster.run_for(cluster.network.options.round_trip);
    cluster.kill_host(victim, Crash::Machine);
    cluster.run_for(LOCK_RECOVERY_TIME);
    assert!(!cluster.list_lock_holders().contains(&lease));
    cluster.wait_for_released_leases();
    cluster.settle_killed_requests();
    RequiredEvent::new("unlisted_claims_searched").observe_network(&cluster.network);
    let report = cluster.check_pool();
    assert!(report.ok && report.leaked_nodes == 0, "{report:?}");

    cluster.network.restart_server(ServerId(0));
    cluster.wait_until(|cluster| cluster.network.get_event_count("eviction_chosen") > 0);
    execute_all(&mut cluster, worker, [range_delete]);
    // The readmission takes about five minutes.
    let deadline = cluster.network.get_time() + Duration::from_secs(900);
    while cluster
        .get_status()
        .is_none_or(|it| it.is_reconfiguring || !it.evicted_servers.is_empty())
    {
        assert!(cluster.network.get_time() < deadline, "the readmission has not finished");
        cluster.run_for(Duration::from_secs(5));
        execute_all(&mut cluster, worker, [create_put(&create_key(50_000), &[2; 1025])]);
    }
    assert_eq!(cluster.finish().entries, VALUE_COUNT - 50_000);
}
