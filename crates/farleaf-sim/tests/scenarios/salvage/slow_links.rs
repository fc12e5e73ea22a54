//! Maintenance commands on links that take seconds for the bytes that they post at once.

use std::time::Duration;

use farleaf_membership::add_server;
use farleaf_sim::{Cluster, LinkSpeed, ServerId};

use super::FORCE;
use crate::support::*;

/// The bytes per second of each link, and the entries of the pool.
const CASES: [(u64, u64); 2] = [(600_000, 12_000), (150_000, 3000)];

fn create_loaded_pool(entry_count: u64) -> Cluster {
    let mut options = create_options(Some(4), 64);
    (options.server_count, options.network.batches_frames) = (4, true);
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    (0..entry_count).step_by(500).for_each(|it| load_entries(&mut cluster, worker, it..it + 500));
    cluster.close_worker(worker);
    cluster.run_for(Duration::from_secs(5));
    cluster
}

/// Runs `test` with the pool and the entry count of each of [`CASES`].
fn run_on_slow_links(test: impl Fn(&mut Cluster, u64)) {
    for (bytes_per_second, entry_count) in CASES {
        let mut cluster = create_loaded_pool(entry_count);
        cluster.network.options.server_link =
            Some(LinkSpeed { message_time: Duration::ZERO, bytes_per_second });
        test(&mut cluster, entry_count);
    }
}

fn count_entries(cluster: &mut Cluster) -> u64 {
    cluster.network.options.server_link = None;
    cluster.check_pool().entries
}

#[test]
fn a_check_finishes_on_slow_links() {
    run_on_slow_links(|cluster, entry_count| assert_eq!(cluster.check_pool().entries, entry_count));
}

#[test]
fn a_recovery_finishes_on_slow_links() {
    run_on_slow_links(|cluster, entry_count| {
        (0..2).for_each(|index| cluster.network.restart_server(ServerId(index)));
        let addresses = cluster.engine_options.memory_servers.clone();
        let recover = async move |it| recover_pool(&it, &addresses, FORCE).await;
        let (host, report) = cluster.network.spawn_task(recover);
        assert!(
            cluster.run_until(Duration::from_secs(600), |it| !it.network.is_host_running(host))
        );
        let kept_count = report.take().unwrap().unwrap().entries.unwrap();
        assert!((1..entry_count).contains(&kept_count), "{kept_count}");
        assert_eq!(count_entries(cluster), kept_count);
    });
}

#[test]
fn an_addition_finishes_on_slow_links() {
    run_on_slow_links(|cluster, entry_count| {
        let addresses = cluster.engine_options.memory_servers.clone();
        let address = cluster.network.add_server().get_address();
        cluster.run_task(async move |it| add_server(&it, &addresses, &address).await).unwrap();
        assert_eq!(count_entries(cluster), entry_count);
    });
}

#[test]
fn a_load_with_flow_control_keeps_its_lease_on_slow_links() {
    run_on_slow_links(|cluster, entry_count| {
        cluster.engine_options.timeout = Duration::from_secs(30);
        let worker = cluster.start_worker();
        cluster.network.get_fabric(worker).enable_flow_control();
        cluster.wait_until(|cluster| cluster.get_lease(worker).is_some());
        let lease = cluster.get_lease(worker);
        load_entries(cluster, worker, entry_count..entry_count + 2000);
        assert_eq!(cluster.get_lease(worker), lease);
        assert_eq!(count_entries(cluster), entry_count + 2000);
    });
}
