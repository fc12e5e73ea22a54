//! The bytes that a fleet spends on its leases.

use farleaf_fabric::SeededBug;

use super::*;

/// A status request opens a lease on every member, and ends it.
#[test]
fn a_brief_lease_costs_each_worker_less_than_one_table_of_leases() {
    const PERIOD: Duration = Duration::from_secs(5);
    const MIN_ROW_BYTES: u64 = 14;
    let mut options = create_options(4, 10_000);
    // The sweep would begin in the second period, and its reads have the same purpose.
    options.seeded_bug = Some(SeededBug("skip-sweep"));
    let mut fleet = Fleet::from_options(&options);
    let worker_count = fleet.runner.get_hosts().len() as u64;
    let measure_bytes =
        |fleet: &mut Fleet| fleet.measure_period(PERIOD).traffic[&Purpose::Other].wire_bytes;
    fleet.cluster.run_for(PERIOD);
    let idle_bytes = measure_bytes(&mut fleet);
    fleet.cluster.get_status().unwrap();
    let added_bytes = measure_bytes(&mut fleet).saturating_sub(idle_bytes) / worker_count;
    eprintln!("{added_bytes} bytes per worker");
    assert!(added_bytes < MIN_ROW_BYTES * worker_count, "{added_bytes} bytes per worker");
}
