//! Memory servers that stall whatever their load, as virtual machines on busy hosts do. The pool has
//! capacity to spare, so it must complete what is offered.

use std::time::Duration;

use farleaf_sim::{BenchmarkOptions, NetworkProfile, run_benchmark};

const WORKER_COUNT: u64 = 8;
/// That of 15 million operations per second on 200 workers.
const RATE: f64 = WORKER_COUNT as f64 * 75_000.0;
const MAX_P99: Duration = Duration::from_millis(500);

#[test]
fn stalls_of_a_third_of_the_servers_cost_no_throughput() {
    let mut options = BenchmarkOptions::new("parcel-mix", NetworkProfile::Noisy);
    options.fleet.overrides = vec!["depot_count = 12".to_owned(), "event_rate = 180000".to_owned()];
    (options.fleet.worker_count, options.fleet.entry_count) = (WORKER_COUNT, 1_000_000);
    (options.server_count, options.rate) = (12, RATE);
    (options.warmup, options.duration) = (Duration::from_secs(1), Duration::from_secs(2));

    let step = run_benchmark(&options).unwrap().step;

    let p99 = step.summary.operations.values().map(|it| it.latencies[1]).max().unwrap();
    assert_eq!(step.summary.failed_count, 0, "{step}");
    assert!(step.get_throughput() >= 0.95 * RATE && p99 <= MAX_P99, "{step}");
}
