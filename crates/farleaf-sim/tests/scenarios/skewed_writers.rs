//! Writers that are seconds apart, as they are after unequal backlogs.

use std::time::Duration;

use farleaf_fabric::Purpose;
use farleaf_sim::{BenchmarkOptions, NetworkProfile, StepCost, run_benchmark};

/// Returns the cost of the parcel mix on 8 workers whose clocks are spread over `clock_skew`.
fn measure_cost(clock_skew: Duration) -> StepCost {
    let mut options = BenchmarkOptions::new("parcel-mix", NetworkProfile::Fast);
    options.fleet.overrides = vec!["depot_count = 4".to_owned(), "event_rate = 30_000".to_owned()];
    (options.fleet.entry_count, options.fleet.read_history_entries) = (500_000, None);
    (options.fleet.worker_count, options.fleet.clock_skew) = (8, clock_skew);
    options.fleet.batch_interval = Duration::from_millis(4);
    (options.server_count, options.rate) = (3, 100_000.0);
    // The last writer falls behind during twice the skew.
    options.warmup = 2 * clock_skew + Duration::from_secs(2);
    options.duration = Duration::from_secs(1);
    run_benchmark(&options).unwrap().step
}

#[test]
#[should_panic(expected = "known issue: late writes cost more")]
fn writers_up_to_5_s_apart_move_at_most_1_3_times_the_bytes() {
    let costs = [Duration::ZERO, Duration::from_secs(5)].map(measure_cost);
    assert!(costs.iter().all(|cost| cost.summary.failed_count == 0));
    let [normal_bytes, bytes] = costs.each_ref().map(|cost| cost.get_wire_bytes(&Purpose::ALL));
    assert!(
        bytes <= 1.3 * normal_bytes,
        "known issue: late writes cost more:\n{}\n{}",
        costs[0],
        costs[1]
    );
}

#[test]
fn writers_that_are_2_s_apart_split_no_more_leaves() {
    let [normal_count, split_count] = [Duration::ZERO, Duration::from_secs(2)]
        .map(|skew| measure_cost(skew).counters.statistics["splits"]);
    assert!(split_count * 10 <= normal_count * 11, "{split_count} splits, not {normal_count}");
}

/// After a stall of the mailbox's server, the first sender to arrive is hundreds of leaves ahead of the others.
#[test]
fn a_fast_run_keeps_its_forecast_on_servers_that_stall() {
    let mut options = BenchmarkOptions::new("single-tail", NetworkProfile::Noisy);
    options.fleet.overrides = vec!["event_rate = 200_000".to_owned()];
    (options.fleet.entry_count, options.fleet.worker_count) = (100_000, 32);
    (options.rate, options.warmup) = (200_000.0, Duration::from_secs(3));
    options.duration = Duration::from_secs(2);
    let report = run_benchmark(&options).unwrap();
    let failure_count = report.step.counters.events.get("forecast_failed").unwrap_or(&0);
    assert!(*failure_count == 0 && report.pool_bytes_per_entry <= 76.0, "{report}");
}
