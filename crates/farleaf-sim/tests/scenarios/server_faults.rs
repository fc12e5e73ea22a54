//! The cost of a lost memory server, under a load that keeps the links busy.

use std::time::Duration;

use farleaf_fabric::Purpose;
use farleaf_membership::Status;
use farleaf_sim::{
    BenchmarkOptions, BenchmarkReport, Cluster, Crash, Load, NetworkProfile, RequiredEvent,
    ServerFault, ServerId, WorkloadShape, run_benchmark,
};
use fastrand::Rng;

use crate::support::create_options;

const SECOND: Duration = Duration::from_secs(1);
const RATE: f64 = 60_000.0;
/// The mean use of the links without a fault. The busiest has about half as much again.
const UTILIZATION: f64 = 0.4;

/// Hot inserts and cold reads on the slow network, with a rate and links that are scaled down alike.
struct Scenario {
    options: BenchmarkOptions,
    normal_p99: Duration,
}

impl Scenario {
    fn create_options(extra_overrides: &[&str]) -> BenchmarkOptions {
        let mut options = BenchmarkOptions::new("parcel-mix", NetworkProfile::Slow);
        (options.fleet.worker_count, options.fleet.entry_count) = (12, 2_000_000);
        let overrides = ["depot_count = 120", "event_rate = 18000"].iter().chain(extra_overrides);
        options.fleet.overrides = overrides.map(|&it| it.to_owned()).collect();
        (options.rate, options.warmup) = (RATE, 2 * SECOND);
        options
    }

    /// Returns the usual mix of reads instead, on links of a fixed speed.
    fn create_with_fixed_links() -> Self {
        let mut options = Self::create_options(&[]);
        (options.server_count, options.link_speed.bytes_per_second) = (12, 12_000_000);
        let mut scenario = Self { options, normal_p99: Duration::ZERO };
        scenario.normal_p99 = get_latencies(&scenario.run_fault(None, 0, 2))[0];
        scenario
    }

    fn calibrate() -> Self {
        let options = Self::create_options(&["lookup_cold_ratio = 1.0", "scan_cold_ratio = 1.0"]);
        let mut scenario = Self { options, normal_p99: Duration::ZERO };
        let bytes_per_second =
            scenario.run_fault(None, 0, 1).step.get_wire_bytes(&Purpose::ALL) * RATE;
        let BenchmarkOptions { link_speed, server_count, .. } = &mut scenario.options;
        link_speed.bytes_per_second =
            (bytes_per_second / UTILIZATION) as u64 / *server_count as u64;
        scenario.normal_p99 = get_latencies(&scenario.run_fault(None, 0, 2))[0];
        assert!(scenario.normal_p99 < SECOND / 5, "the links are overloaded without a fault");
        scenario
    }

    fn run_fault(
        &self,
        fault: Option<ServerFault>,
        settling_s: u32,
        duration_s: u32,
    ) -> BenchmarkReport {
        let (settling_time, duration) = (SECOND * settling_s, SECOND * duration_s);
        let options = BenchmarkOptions { fault, settling_time, duration, ..self.options.clone() };
        let report = run_benchmark(&options).unwrap();
        println!("{fault:?} after {settling_time:?}: {report}");
        report
    }
}

/// Returns the p99 and the maximum of the slowest type of operation.
fn get_latencies(report: &BenchmarkReport) -> [Duration; 2] {
    let summaries = || report.step.summary.operations.values();
    [1, 3].map(|index| summaries().map(|summary| summary.latencies[index]).max().unwrap())
}

#[test]
fn a_lost_server_costs_seconds() {
    check_loss(&Scenario::calibrate());
}

#[test]
fn a_lost_server_costs_seconds_on_fixed_links() {
    check_loss(&Scenario::create_with_fixed_links());
}

#[test]
fn a_delayed_server_is_named_and_relieved_within_10_s_on_fixed_links() {
    check_relief(ServerFault::Delay);
}

#[test]
fn a_throttled_server_is_named_and_relieved_within_10_s_on_fixed_links() {
    check_relief(ServerFault::Throttle);
}

fn check_relief(fault: ServerFault) {
    let scenario = Scenario::create_with_fixed_links();
    let report = scenario.run_fault(Some(fault), 10, 2);
    let address = ServerId(scenario.options.server_count / 2).get_address();
    assert_eq!(report.status.slow_servers, [address]);
    assert!(get_latencies(&report)[0] < 2 * scenario.normal_p99);
}

fn check_loss(scenario: &Scenario) {
    let BenchmarkOptions { link_speed, server_count, .. } = scenario.options;
    for fault in [ServerFault::Kill, ServerFault::Pause] {
        let report = scenario.run_fault(Some(fault), 0, 4);
        assert!(get_latencies(&report)[1] < 3 * SECOND);
        let copied_bytes = report.step.counters.traffic[&Purpose::Copy].wire_bytes;
        let link_bytes = 4 * link_speed.bytes_per_second * (server_count as u64 - 1);
        assert!(copied_bytes < link_bytes / 5);

        let report = scenario.run_fault(Some(fault), 4, 3);
        assert!(get_latencies(&report)[0] < 2 * scenario.normal_p99);
        assert_eq!(report.status.degraded_shards, 0);
    }
}

#[test]
fn a_readmission_finishes_under_load() {
    for scenario in [Scenario::calibrate(), Scenario::create_with_fixed_links()] {
        let report = scenario.run_fault(Some(ServerFault::Restart), 0, 15);
        let Status { evicted_servers, is_reconfiguring, has_reserve, .. } = &report.status;
        assert!(evicted_servers.is_empty() && !is_reconfiguring && *has_reserve);
        assert!(get_latencies(&report)[1] < 3 * SECOND);
    }
}

/// Shards of 16 groups are copied while workers write to them, and crash.
#[test]
fn writes_to_a_shard_that_is_being_copied_reach_both_replicas() {
    let mut event = RequiredEvent::new("group_copied_for_writer");
    for seed in 0..8 {
        let (mut random, mut options) = (Rng::with_seed(seed), create_options(Some(8), 1040));
        (options.server_count, options.network.jitter_percent) = (4, 100);
        let mut cluster = Cluster::new(seed, options);
        let mut load = Load::new(WorkloadShape::generate(&mut random), 4, random.fork());
        let workers = cluster.connect_workers(4);
        load.run_requests(&mut cluster, 1000);
        cluster.network.restart_server(ServerId(3));
        load.budget = 300;
        load.run_for(&mut cluster, Duration::from_millis(random.u64(..60)));
        cluster.kill_host(workers[0], Crash::Process);
        load.run_requests(&mut cluster, 300);
        let status = cluster.get_status().unwrap();
        assert!(status.copying_shards > status.copied_shards, "writes have waited: {status:?}");
        event.observe_network(&cluster.network);
        cluster.finish();
    }
}
