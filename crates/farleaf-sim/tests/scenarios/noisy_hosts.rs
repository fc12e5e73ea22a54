//! Memory servers that stall or lose bandwidth, as virtual machines on busy hosts do. The pool has
//! capacity to spare, so it must complete what is offered.

use std::time::Duration;

use farleaf_sim::{BenchmarkOptions, LinkSpeed, NetworkProfile, ServerId, Slowdown, run_benchmark};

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

#[test]
fn a_failover_beside_a_server_with_half_of_the_bandwidth_doubles_no_p99_after_6_s() {
    const SECOND: Duration = Duration::from_secs(1);
    let mut options = BenchmarkOptions::new("parcel-mix", NetworkProfile::Slow);
    options.fleet.overrides = vec!["depot_count = 24\nevent_rate = 60_000".to_owned()];
    (options.fleet.worker_count, options.fleet.entry_count) = (12, 2_000_000);
    (options.server_count, options.capacity_bytes) = (6, 6 << 30);
    (options.rate, options.fleet.write_timeout) = (200_000.0, 20 * SECOND);
    options.link_speed =
        LinkSpeed { message_time: Duration::from_micros(20), bytes_per_second: 35_000_000 };
    let (mut cluster, _) = options.load_cluster().unwrap();
    let runner = options.start_workers(&mut cluster).unwrap();
    runner
        .run_step(&mut cluster, options.rate / 2.0, [Duration::ZERO, 2 * SECOND], |_| {})
        .unwrap();

    runner.start_step(&mut cluster, options.rate, [Duration::ZERO, 10 * SECOND]);
    cluster.run_for(SECOND);
    cluster.network.kill_server(ServerId(0));
    cluster.network.set_slowdown(ServerId(5), Slowdown { time_factor: 2, ..Slowdown::default() });
    let summary = runner.wait_for_summary(&mut cluster).unwrap();

    let max_p99 = 2 * summary.timeline[0].p99;
    let report = format!("{:#?}{}", summary.timeline, summary.trace);
    assert!(summary.timeline[7..].iter().all(|second| second.p99 <= max_p99), "{report}");
    runner.verify_and_close(&mut cluster).unwrap();
}
