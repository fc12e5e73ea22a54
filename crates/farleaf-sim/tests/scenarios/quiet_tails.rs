//! Many workers insert at thousands of tails, each of which gets 20 inserts per second.

use std::time::Duration;

use farleaf_sim::{BenchmarkOptions, NetworkProfile, run_benchmark};

/// A new session expects every tail to be locked, and must not make that come true.
#[test]
fn inserts_at_quiet_tails_are_single_block_writes() {
    let mut options = BenchmarkOptions::new("many-depots", NetworkProfile::Fast);
    let overrides =
        ["depot_count = 2000", "insert_ratio = 1.0", "lookup_ratio = 0.0", "scan_ratio = 0.0"];
    options.fleet.overrides = overrides.map(str::to_owned).into();
    (options.fleet.entry_count, options.fleet.worker_count) = (1_500_000, 12);
    (options.server_count, options.rate) = (3, 40_000.0);
    (options.warmup, options.duration) = (Duration::from_millis(1200), Duration::from_millis(300));
    let report = run_benchmark(&options).unwrap();
    let counters = &report.step.counters;
    let block_count = counters.events.get("block_committed").unwrap_or(&0);
    assert!(block_count * 10 >= counters.statistics["commits"] * 9, "{report}");
}
