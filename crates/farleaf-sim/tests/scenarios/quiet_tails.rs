//! Many workers insert at many tails, each of which gets few inserts per second.

use std::time::Duration;

use farleaf_sim::{BenchmarkOptions, BenchmarkReport, NetworkProfile, run_benchmark};

/// Runs `rate` inserts per second at each of `depot_count` tails.
fn run_inserts(depot_count: u64, rate: u64, extra_override: Option<&str>) -> BenchmarkReport {
    let mut options = BenchmarkOptions::new("many-depots", NetworkProfile::Fast);
    let depots = format!("depot_count = {depot_count}");
    let overrides = [&depots, "insert_ratio = 1.0", "lookup_ratio = 0.0", "scan_ratio = 0.0"];
    options.fleet.overrides = overrides.map(str::to_owned).into();
    options.fleet.overrides.extend(extra_override.map(str::to_owned));
    (options.fleet.entry_count, options.fleet.worker_count) = (750 * depot_count, 12);
    (options.server_count, options.rate) = (3, (rate * depot_count) as f64);
    (options.warmup, options.duration) = (Duration::from_millis(1200), Duration::from_millis(300));
    run_benchmark(&options).unwrap()
}

/// A new session expects every tail to be locked, and must not make that come true.
#[test]
fn inserts_at_quiet_tails_are_single_block_writes() {
    let report = run_inserts(2000, 20, None);
    let counters = &report.step.counters;
    let block_count = counters.events.get("block_committed").unwrap_or(&0);
    assert!(block_count * 10 >= counters.statistics["commits"] * 9, "{report}");
}

#[test]
fn a_tail_stays_with_its_holder_through_the_random_gaps_between_its_inserts() {
    let report = run_inserts(300, 70, Some("timestamp_spacing = 'poisson'"));
    let counters = &report.step.counters;
    let declined_count = counters.events.get("operation_declined").unwrap_or(&0);
    assert!(declined_count * 50 < counters.statistics["delegated_sent"], "{report}");
}

/// Most attempts on a tail find it locked here, as they do while all workers race for the tails. The smallest depots
/// share their leaves.
#[test]
fn inserts_of_small_depots_beside_large_ones_take_few_steps_and_seldom_a_new_layout() {
    let mut options = BenchmarkOptions::new("small-depots", NetworkProfile::Fast);
    let overrides = [
        "depot_count = 3000",
        "event_rate = 20_000",
        "insert_ratio = 1.0",
        "lookup_ratio = 0.0",
        "scan_ratio = 0.0",
    ];
    options.fleet.overrides = overrides.map(str::to_owned).into();
    (options.fleet.entry_count, options.fleet.worker_count) = (600_000, 12);
    (options.server_count, options.rate) = (3, 60_000.0);
    (options.warmup, options.duration) = (Duration::from_millis(1200), Duration::from_millis(300));
    let report = run_benchmark(&options).unwrap();
    let [median, p99, ..] = report.step.summary.operations["insert"].latencies;
    assert!(p99 < median * 2, "{report}");
    let events = &report.step.counters.events;
    assert!(events["block_write_passed_on"] * 3 < events["block_committed"], "{report}");
}
