//! The bytes that a fleet spends on its leases.

use super::*;

/// The table changes when the lease ends, when its successor opens, and when it is released.
#[test]
fn a_replaced_lease_costs_each_worker_less_than_one_table_of_leases() {
    const PERIOD: Duration = Duration::from_secs(5);
    const MIN_ROW_BYTES: u64 = 14;
    let mut fleet = Fleet::start(4, 10_000, true, None);
    let worker_count = fleet.runner.get_hosts().len() as u64;
    let measure_bytes =
        |fleet: &mut Fleet| fleet.measure_period(PERIOD).traffic[&Purpose::Other].wire_bytes;
    fleet.cluster.run_for(PERIOD);
    let idle_bytes = measure_bytes(&mut fleet);
    let host = fleet.runner.get_hosts()[0];
    fleet.kill_connections(host);
    fleet.cluster.network.set_host_paused(host, false);
    let added_bytes = measure_bytes(&mut fleet).saturating_sub(idle_bytes) / worker_count;
    assert_eq!(fleet.cluster.network.get_event_count("session_failed"), 1);
    assert_eq!(fleet.count_sessions(1) as u64, worker_count);
    eprintln!("{added_bytes} bytes per worker");
    assert!(added_bytes < MIN_ROW_BYTES * worker_count, "{added_bytes} bytes per worker");
}
