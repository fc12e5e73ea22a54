//! Overload of workers whose processors are the limit, and differ.

use std::time::Duration;

use farleaf_fabric::Purpose;
use farleaf_sim::{
    BenchmarkOptions, Cluster, NetworkProfile, RequiredEvent, StepCost, WorkloadRunner,
};

const SECOND: Duration = Duration::from_secs(1);

struct Workload {
    depot_count: usize,
    /// The processors are nearly saturated at this rate, in operations per second.
    peak_rate: f64,
}

const FEW_DEPOTS: Workload = Workload { depot_count: 36, peak_rate: 1.2e6 };
const MANY_DEPOTS: Workload = Workload { depot_count: 300, peak_rate: 1e6 };

/// Starts 12 workers that take from `min_percent` of the processor time upward, `step_percent` apart.
fn start_fleet(
    depot_count: usize,
    [min_percent, step_percent]: [u64; 2],
) -> (Cluster, WorkloadRunner) {
    let mut options = BenchmarkOptions::new("parcel-mix", NetworkProfile::Fast);
    options.fleet.overrides =
        vec![format!("depot_count = {depot_count}"), "event_rate = 540_000".to_owned()];
    (options.fleet.entry_count, options.fleet.read_history_entries) = (2_000_000, None);
    (options.fleet.worker_count, options.fleet.write_timeout) = (12, 20 * SECOND);
    options.server_count = 6;
    let (mut cluster, _) = options.load_cluster().unwrap();
    let runner = options.start_workers(&mut cluster).unwrap();
    for (index, &host) in (0..).zip(runner.get_hosts()) {
        cluster.network.set_processor_time(host, Some(min_percent + step_percent * index));
    }
    (cluster, runner)
}

/// Returns the cost of a second at the peak, and that of a second at twice the peak after `warmup`.
fn run_overload(
    Workload { depot_count, peak_rate }: Workload,
    processor_percents: [u64; 2],
    warmup: Duration,
) -> [StepCost; 2] {
    let (mut cluster, runner) = start_fleet(depot_count, processor_percents);
    let mut run_step = |rate, timing| runner.run_step(&mut cluster, rate, timing, |_| {}).unwrap();
    run_step(peak_rate / 2.0, [Duration::ZERO, SECOND]);
    let costs =
        [run_step(peak_rate, [SECOND / 2, SECOND]), run_step(2.0 * peak_rate, [warmup, SECOND])];
    RequiredEvent::new("tail_awaits_senders").observe_network(&cluster.network);
    runner.verify_and_close(&mut cluster).unwrap();
    costs
}

/// Requires that the overload completes 90% of the peak, at no more than 1.15 times its bytes and with
/// no failure.
fn check_overload([peak, overload]: &[StepCost; 2], peak_rate: f64) {
    assert!(
        overload.summary.failed_count == 0 && overload.get_throughput() >= 0.9 * peak_rate,
        "{peak}\n{overload}"
    );
    assert!(
        overload.get_wire_bytes(&Purpose::ALL) <= 1.15 * peak.get_wire_bytes(&Purpose::ALL),
        "the overload adds too many bytes:\n{peak}\n{overload}"
    );
}

#[test]
fn unequal_workers_complete_90_percent_of_the_peak_in_an_overload() {
    let costs = run_overload(FEW_DEPOTS, [300, 18], 4 * SECOND);
    check_overload(&costs, FEW_DEPOTS.peak_rate);
}

#[test]
fn unequal_workers_meet_those_limits_with_many_depots() {
    check_overload(&run_overload(MANY_DEPOTS, [300, 18], 4 * SECOND), MANY_DEPOTS.peak_rate);
}

#[test]
fn slower_and_less_unequal_workers_meet_those_limits_a_second_earlier() {
    let costs = run_overload(FEW_DEPOTS, [360, 12], 3 * SECOND);
    check_overload(&costs, FEW_DEPOTS.peak_rate);
}

/// Pauses the slowest worker for `pause_time` at 83% of the peak, and returns the p99 of the fifth second after it.
fn measure_p99_after_pause(pause_time: Duration) -> Duration {
    const RATE: f64 = 1e6;
    let (mut cluster, runner) = start_fleet(FEW_DEPOTS.depot_count, [300, 18]);
    runner.run_step(&mut cluster, 0.6 * RATE, [Duration::ZERO, SECOND], |_| {}).unwrap();
    runner.start_step(&mut cluster, RATE, [5 * SECOND + pause_time, SECOND]);
    let host = *runner.get_hosts().last().unwrap();
    cluster.run_for(SECOND);
    cluster.network.set_host_paused(host, true);
    cluster.run_for(pause_time);
    cluster.network.set_host_paused(host, false);
    let summary = runner.wait_for_summary(&mut cluster).unwrap();
    runner.verify_and_close(&mut cluster).unwrap();
    summary.operations.values().map(|it| it.latencies[1]).max().unwrap()
}

#[test]
fn a_worker_catches_up_after_a_pause_of_2_s() {
    let normal_p99 = measure_p99_after_pause(Duration::ZERO);
    assert!(normal_p99 < SECOND, "the p99 is {normal_p99:?} without a pause");
    let p99 = measure_p99_after_pause(2 * SECOND);
    assert!(p99 < SECOND, "the p99 is {p99:?} after the pause");
}
