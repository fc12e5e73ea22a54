//! The cost of a lost or slow memory server, under a load that keeps the links busy.

use std::time::Duration;

use farleaf_fabric::{Purpose, SeededBug};
use farleaf_pool::cluster::{MemberState, Status};
use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{
    BenchmarkOptions, BenchmarkReport, Cluster, Crash, LinkSpeed, Load, NetworkProfile,
    RequiredEvent, ServerFault, ServerId, Slowdown, WorkloadShape, run_benchmark,
};
use fastrand::Rng;

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);
const SERVER_COUNT: usize = 12;
const LINK_BYTES_PER_SECOND: u64 = 12_000_000;
const FAULTY: ServerId = ServerId(3);

/// Runs the parcel mix on the slow network, with a rate and links that are scaled down alike.
fn run_fault(fault: Option<ServerFault>, settling_s: u32, duration_s: u32) -> BenchmarkReport {
    let mut options = BenchmarkOptions::new("parcel-mix", NetworkProfile::Slow);
    (options.fleet.worker_count, options.fleet.entry_count) = (12, 2_000_000);
    options.fleet.overrides = vec!["depot_count = 120".to_owned(), "event_rate = 18000".to_owned()];
    options.link_speed.bytes_per_second = LINK_BYTES_PER_SECOND;
    let (settling_time, duration) = (SECOND * settling_s, SECOND * duration_s);
    let (server_count, rate, warmup) = (SERVER_COUNT, 60_000.0, 2 * SECOND);
    let options =
        BenchmarkOptions { server_count, rate, warmup, fault, settling_time, duration, ..options };
    let report = run_benchmark(&options).unwrap();
    println!("{fault:?} after {settling_time:?}: {report}");
    report
}

/// Returns the p99 and the maximum of the slowest type of operation.
fn get_latencies(report: &BenchmarkReport) -> [Duration; 2] {
    let summaries = || report.step.summary.operations.values();
    [1, 3].map(|index| summaries().map(|summary| summary.latencies[index]).max().unwrap())
}

#[test]
fn a_lost_server_costs_seconds() {
    let [normal_p99, _] = get_latencies(&run_fault(None, 0, 2));
    for fault in [ServerFault::Kill, ServerFault::Pause] {
        let report = run_fault(Some(fault), 0, 4);
        assert!(get_latencies(&report)[1] < 3 * SECOND);
        let copied_bytes = report.step.counters.traffic[&Purpose::Copy].wire_bytes;
        assert!(copied_bytes * 5 < 4 * LINK_BYTES_PER_SECOND * (SERVER_COUNT as u64 - 1));

        let report = run_fault(Some(fault), 4, 3);
        assert!(get_latencies(&report)[0] < 2 * normal_p99);
        assert_eq!(report.status.degraded_shards, 0);
    }
}

#[test]
fn a_readmission_finishes_under_load() {
    let report = run_fault(Some(ServerFault::Restart), 0, 15);
    let Status { memory_servers, is_reconfiguring, has_reserve, .. } = &report.status;
    assert!(memory_servers.len() == SERVER_COUNT && !is_reconfiguring && *has_reserve);
    assert!(get_latencies(&report)[1] < 3 * SECOND);
}

#[test]
fn a_slow_server_is_named_and_relieved_within_10_s() {
    let [normal_p99, _] = get_latencies(&run_fault(None, 0, 2));
    for fault in [ServerFault::Delay, ServerFault::Throttle] {
        let report = run_fault(Some(fault), 10, 2);
        assert_eq!(report.status.slow_servers, [ServerId(SERVER_COUNT / 2).get_address()]);
        assert!(get_latencies(&report)[0] < 2 * normal_p99);
    }
}

/// Keeps 64 lookups pending on each worker for `duration`. They read the keys below `key_count`.
fn run_lookups(cluster: &mut Cluster, key_count: u64, duration: Duration) {
    let (end, mut random) = (cluster.network.get_time() + duration, Rng::with_seed(1));
    while cluster.network.get_time() < end {
        for worker in cluster.get_workers() {
            for _ in cluster.get_pending_count(Some(worker))..64 {
                cluster.submit(worker, create_get(&create_key(random.u64(..key_count))));
            }
        }
        cluster.run_for(Duration::from_millis(20));
        cluster.take_completions().for_each(drop);
    }
}

/// Returns a pool whose 200 values take one node each.
fn create_pool(server_count: usize, seeded_bug: Option<SeededBug>) -> Cluster {
    let mut options = create_options(None, 16);
    (options.server_count, options.network.seeded_bug) = (server_count, seeded_bug);
    let mut cluster = Cluster::new(1, options);
    let workers = cluster.connect_workers(4);
    for index in 0..200 {
        execute_all(&mut cluster, workers[0], [create_put(&create_key(index), &[7; 3000])]);
        // A worker without demand returns its spare nodes, and claims the next in another shard.
        cluster.run_for(Duration::from_millis(if index % 4 == 0 { 800 } else { 0 }));
    }
    limit_links(&mut cluster, 4_000_000);
    cluster
}

fn limit_links(cluster: &mut Cluster, bytes_per_second: u64) {
    let message_time = Duration::from_micros(20);
    cluster.network.options.server_link = Some(LinkSpeed { message_time, bytes_per_second });
}

#[test]
fn a_slow_server_returns_only_when_it_is_fast_again() {
    for fault in [ServerFault::Delay, ServerFault::Throttle] {
        let mut cluster = create_pool(5, None);
        fault.inject(&mut cluster.network, FAULTY);
        run_lookups(&mut cluster, 200, 6 * SECOND);
        RequiredEvent::new("slow_eviction_chosen").observe_network(&cluster.network);
        cluster.run_for(60 * SECOND);
        RequiredEvent::new("slow_server_refused").observe_network(&cluster.network);
        let status = cluster.get_status().unwrap();
        assert_eq!((status.epoch, status.slow_servers), (2, vec![FAULTY.get_address()]));

        cluster.network.set_slowdown(FAULTY, Slowdown::default());
        assert_eq!(cluster.wait_for_recovery().slow_servers, [""; 0]);
        cluster.finish();
    }
}

/// Restarts a server with a long delay, and returns the number of members a while later.
fn restart_distant_server(seeded_bug: Option<SeededBug>) -> usize {
    let mut cluster = create_pool(5, seeded_bug);
    ServerFault::Delay.inject(&mut cluster.network, FAULTY);
    cluster.network.restart_server(FAULTY);
    cluster.run_for(20 * SECOND);
    cluster.get_status().unwrap().memory_servers.len()
}

#[test]
fn a_restarted_server_with_a_long_delay_is_not_readmitted() {
    assert_eq!(restart_distant_server(None), 4);
    assert_eq!(restart_distant_server(Some(SeededBug("readmit-slow-server"))), 5);
}

#[test]
fn a_slow_member_that_cannot_be_replaced_is_only_named() {
    let mut cluster = create_pool(3, None);
    ServerFault::Delay.inject(&mut cluster.network, ServerId(1));
    run_lookups(&mut cluster, 200, 6 * SECOND);
    let status = cluster.get_status().unwrap();
    assert_eq!((status.epoch, status.memory_servers[1].state), (1, MemberState::Slow));
}

/// Saturates the link of one server with the reads of one key. Returns the evictions.
fn overload_one_server(seeded_bug: Option<SeededBug>) -> u64 {
    let mut cluster = create_pool(5, seeded_bug);
    let worker = cluster.get_workers()[0];
    execute_all(&mut cluster, worker, [create_put(&create_key(0), &[7; 900])]);
    limit_links(&mut cluster, 1_000_000);
    run_lookups(&mut cluster, 1, 8 * SECOND);
    cluster.network.get_event_count("slow_eviction_chosen")
}

#[test]
fn a_server_that_is_late_because_it_is_the_busiest_is_not_evicted() {
    assert_eq!(overload_one_server(None), 0);
    assert!(overload_one_server(Some(SeededBug("evict-busiest"))) > 0);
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
        cluster.network.restart_server(FAULTY);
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
