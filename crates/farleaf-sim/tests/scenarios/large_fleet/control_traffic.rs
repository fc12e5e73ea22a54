//! The bytes that a fleet spends on its leases and its polls.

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

/// Returns the bytes per second that each of 700 idle workers spends on its mailbox.
fn measure_idle_polls(seeded_bug: Option<SeededBug>) -> u64 {
    let mut options = create_options(3, 1000);
    (options.fleet.worker_count, options.seeded_bug) = (700, seeded_bug);
    let mut fleet = Fleet::from_options(&options);
    fleet.cluster.run_for(3 * SECOND);
    fleet.measure_period(SECOND).traffic[&Purpose::Mailbox].wire_bytes / options.fleet.worker_count
}

/// A worker polls ten times per second, and a doorbell has 8 bytes.
#[test]
fn an_idle_worker_reads_no_more_doorbells_in_a_larger_fleet() {
    const MAX_BYTES: u64 = 10 * 300 * 8;
    let [byte_count, buggy_count] =
        [None, Some(SeededBug("read-all-doorbells"))].map(measure_idle_polls);
    assert!(byte_count < MAX_BYTES && buggy_count > MAX_BYTES, "{byte_count} and {buggy_count}");
}

/// The known issue L17.
#[test]
#[should_panic(expected = "times the bytes")]
fn eight_times_the_workers_move_no_more_bytes_per_operation() {
    let measure_bytes = |worker_count| {
        let mut options = create_options(3, 100_000);
        options.fleet.worker_count = worker_count;
        options.fleet.overrides.push("event_rate = 120000".to_owned());
        options.link_speed.bytes_per_second *= 8;
        let mut fleet = Fleet::from_options(&options);
        fleet.start_step(30_000.0, 3 * SECOND, SECOND);
        fleet.cluster.run_for(3 * SECOND);
        let counters = fleet.measure_period(SECOND);
        let byte_count: u64 = counters.traffic.values().map(|it| it.wire_bytes).sum();
        byte_count as f64 / counters.operation_count as f64
    };
    let ratio = measure_bytes(400) / measure_bytes(50);
    assert!(ratio <= 1.3, "an operation takes {ratio:.2} times the bytes");
}
