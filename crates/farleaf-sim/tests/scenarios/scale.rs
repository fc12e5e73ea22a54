//! A thousand workers, on a fast and on a slow network.

use std::time::Duration;

use farleaf_memory::MemoryOptions;
use farleaf_sim::{Cluster, Crash, KeyOrder, LOCK_RECOVERY_TIME};

use crate::support::{connect_workers, create_insert_load, create_options};

const WORKER_COUNT: usize = 1000;

fn run_thousand_workers(round_trip: Duration) {
    let mut options = create_options(None, 32);
    options.network.round_trip = round_trip;
    options.network.jitter_percent = 20;
    options.network.memory = MemoryOptions { capacity_bytes: 32 << 20, ..Default::default() };
    let mut cluster = Cluster::new(1, options);
    let workers = connect_workers(&mut cluster, WORKER_COUNT);
    let report = |cluster: &Cluster, what: &str| {
        let frames: u64 =
            workers.iter().map(|&w| cluster.network.get_fabric(w).get_traffic().frame_count).sum();
        let bytes: u64 = workers
            .iter()
            .map(|&w| cluster.network.get_fabric(w).get_traffic().received_bytes)
            .sum();
        println!(
            "{round_trip:?} {what} t={} frames={frames} bytes={bytes} {:?} {:?}",
            cluster.network.get_time().0,
            cluster.get_counts(),
            cluster.network.get_event_counts()
        );
    };
    report(&cluster, "joined");
    let mut load = create_insert_load(KeyOrder::Ascending, 1, 1);
    load.run_requests(&mut cluster, 3 * WORKER_COUNT);
    report(&cluster, "loaded");
    assert_eq!(cluster.get_counts().acknowledged, 3 * WORKER_COUNT as u64);

    let get_served = |worker: &&_| cluster.get_statistics(**worker).delegated_served;
    let holder = *workers.iter().max_by_key(get_served).unwrap();
    let lease = cluster.get_lease(holder).unwrap();
    cluster.kill_host(holder, Crash::Machine);
    load.budget = WORKER_COUNT;
    load.run_for(&mut cluster, LOCK_RECOVERY_TIME);
    report(&cluster, "killed");
    assert!(!cluster.list_lock_holders().contains(&lease));

    let lost = cluster.get_servers()[0];
    cluster.network.restart_server(lost);
    cluster.wait_for_recovery();
    report(&cluster, "recovered");
    load.run_requests(&mut cluster, WORKER_COUNT);
    report(&cluster, "loaded");
    assert_eq!(cluster.get_counts().not_applied, 0);
    cluster.finish();
    report(&cluster, "finished");
}

#[test]
fn a_thousand_workers_recover_at_two_microseconds() {
    run_thousand_workers(Duration::from_micros(2));
}

#[test]
fn a_thousand_workers_recover_at_five_milliseconds() {
    run_thousand_workers(Duration::from_millis(5));
}
