//! A backlog of the parcel mix on saturated links. Every answer is checked.

use std::time::Duration;

use farleaf_fabric::{Purpose, SeededBug};
use farleaf_sim::{BenchmarkOptions, Cluster, Counters, NetworkProfile, WorkloadRunner};

const SECOND: Duration = Duration::from_secs(1);
/// It takes about three quarters of the links.
const RATE: f64 = 100_000.0;
/// The limit on the bytes of an operation in a backlog, as a multiple of the normal ones.
const MAX_BYTE_FACTOR: f64 = 1.1;

fn create_options(max_outstanding: usize, seeded_bug: Option<SeededBug>) -> BenchmarkOptions {
    let mut options = BenchmarkOptions::new("parcel-mix", NetworkProfile::Slow);
    options.fleet.overrides =
        vec!["depot_count = 16".to_owned(), "event_rate = 112_500".to_owned()];
    (options.fleet.worker_count, options.fleet.max_outstanding) = (40, max_outstanding);
    (options.fleet.entry_count, options.fleet.read_history_entries) = (2_000_000, Some(75_000_000));
    options.fleet.batch_interval = Duration::from_millis(4);
    options.fleet.write_timeout = 2 * SECOND;
    (options.server_count, options.capacity_bytes) = (4, 4 << 30);
    options.round_trip = Duration::from_millis(10);
    options.link_speed.message_time = Duration::from_micros(2);
    options.link_speed.bytes_per_second = 16_000_000;
    options.seeded_bug = seeded_bug;
    options
}

fn start_fleet(options: &BenchmarkOptions) -> (Cluster, WorkloadRunner) {
    let (mut cluster, _) = options.load_cluster().unwrap();
    let runner = options.start_workers(&mut cluster).unwrap();
    runner.run_step(&mut cluster, RATE / 2.0, [2 * SECOND, Duration::ZERO], |_| {}).unwrap();
    (cluster, runner)
}

fn get_operation_bytes(counters: &Counters) -> f64 {
    let byte_count: u64 = counters.traffic.values().map(|it| it.wire_bytes).sum();
    byte_count as f64 / counters.operation_count as f64
}

fn verify_entries(mut cluster: Cluster, runner: WorkloadRunner) {
    cluster.network.options.server_link = None;
    runner.wait_for_summary(&mut cluster).unwrap();
    let entry_count = runner.verify_and_close(&mut cluster).unwrap();
    let report = cluster.check_pool();
    assert!(report.ok && report.entries == entry_count, "{entry_count} scanned: {report:?}");
}

/// Stops all memory servers for 5 s. Returns the completed share of the offered rate from 5 to 13 s after that, and
/// the factor by which the bytes of an operation have grown.
fn measure_backlog_of_stall(seeded_bug: Option<SeededBug>) -> (f64, f64) {
    // A quarter of a second of each generator, so no read waits for long at its worker.
    let (mut cluster, runner) = start_fleet(&create_options(600, seeded_bug));
    runner.start_step(&mut cluster, RATE, [Duration::ZERO, 22 * SECOND]);
    cluster.run_for(2 * SECOND);
    let normal_bytes = get_operation_bytes(&runner.measure_period(&mut cluster, 2 * SECOND));
    for is_paused in [true, false] {
        for server in cluster.get_servers() {
            cluster.network.set_server_paused(server, is_paused);
        }
        cluster.run_for(5 * SECOND);
    }
    let backlog = runner.measure_period(&mut cluster, 8 * SECOND);
    verify_entries(cluster, runner);
    let result = (
        backlog.operation_count as f64 / (8.0 * RATE),
        get_operation_bytes(&backlog) / normal_bytes,
    );
    eprintln!("share of the rate, and factor of the bytes: {result:.2?}");
    result
}

#[test]
fn the_backlog_of_a_stall_drains_at_the_normal_bytes_per_operation() {
    let (rate_share, byte_factor) = measure_backlog_of_stall(None);
    assert!(rate_share > 1.1 && byte_factor < MAX_BYTE_FACTOR, "{rate_share}, {byte_factor}");
}

#[test]
fn that_backlog_grows_if_the_holders_do_not_know_of_it() {
    let (rate_share, byte_factor) = measure_backlog_of_stall(Some(SeededBug("hide-read-backlog")));
    assert!(rate_share < 1.0 && byte_factor > MAX_BYTE_FACTOR, "{rate_share}, {byte_factor}");
}

/// Overloads the links with generators that begin up to 5 s apart. Returns the bytes of scans per operation from 15 to
/// 20 s after the first has begun.
fn measure_scans_of_distant_writers(seeded_bug: Option<SeededBug>) -> f64 {
    let mut options = create_options(2048, seeded_bug);
    options.fleet.clock_skew = 5 * SECOND;
    let (mut cluster, runner) = start_fleet(&options);
    runner.start_step(&mut cluster, 1.7 * RATE, [Duration::ZERO, 20 * SECOND]);
    cluster.run_for(15 * SECOND);
    let overload = runner.measure_period(&mut cluster, 5 * SECOND);
    verify_entries(cluster, runner);
    let scan_bytes =
        overload.traffic[&Purpose::Scan].wire_bytes as f64 / overload.operation_count as f64;
    eprintln!("{scan_bytes:.0} bytes of scans in each of {} operations", overload.operation_count);
    scan_bytes
}

/// A scan takes 160 to 190 bytes per operation without an overload.
const MAX_SCAN_BYTES: f64 = 240.0;

#[test]
fn writers_that_are_seconds_apart_are_merged_while_the_links_are_saturated() {
    assert!(measure_scans_of_distant_writers(None) < MAX_SCAN_BYTES);
}

#[test]
fn those_writers_stay_apart_without_a_strict_merge() {
    assert!(
        measure_scans_of_distant_writers(Some(SeededBug("skip-strict-merge"))) > MAX_SCAN_BYTES
    );
}

/// Kills one of three zones. Returns the sum of the read windows of all workers for the remaining servers, 6 s later,
/// while the copies alone still fill their links.
fn measure_windows_during_copies(seeded_bug: Option<SeededBug>) -> u64 {
    let mut options = create_options(2048, seeded_bug);
    (options.server_count, options.zone_count, options.fleet.entry_count) = (6, 3, 8_000_000);
    options.link_speed.bytes_per_second = 10_000_000;
    let (mut cluster, runner) = start_fleet(&options);
    runner.start_step(&mut cluster, RATE, [Duration::ZERO, 9 * SECOND]);
    cluster.run_for(SECOND);
    let victims: Vec<_> = cluster.get_servers().into_iter().step_by(3).collect();
    victims.iter().for_each(|&server| cluster.network.kill_server(server));
    cluster.run_for(5 * SECOND);
    let counters = runner.measure_period(&mut cluster, SECOND);
    assert!(counters.traffic[&Purpose::Copy].wire_bytes > 0, "the copies have ended");
    let fabrics = runner.get_hosts().iter().map(|&host| cluster.network.get_fabric(host));
    let links = fabrics.flat_map(|fabric| fabric.list_link_statistics());
    let links = links.filter(|(address, _)| victims.iter().all(|it| it.get_address() != *address));
    let window_bytes = links.map(|(_, it)| it.window_bytes).sum();
    verify_entries(cluster, runner);
    eprintln!("bytes of the windows: {window_bytes}");
    window_bytes
}

/// Half of the initial windows of 40 workers for 4 servers.
const MAX_WINDOW_BYTES: u64 = 40 * 4 * (32 << 10);

#[test]
fn the_read_windows_do_not_grow_into_the_queues_of_copies() {
    assert!(measure_windows_during_copies(None) < MAX_WINDOW_BYTES);
}

#[test]
fn those_windows_grow_if_they_take_the_queues_for_base_delays() {
    let seeded_bug = Some(SeededBug("keep-delay-of-copies"));
    assert!(measure_windows_during_copies(seeded_bug) > MAX_WINDOW_BYTES);
}

/// A quarter of the rate on a quarter of the links. Operations in their order of arrival would take no longer than the
/// stall (journal/link-overloads.md).
#[test]
#[should_panic(expected = "known issue: the backlog of a stall grows after its end")]
fn no_operation_takes_2_s_longer_than_a_stall() {
    const STALL_TIME: Duration = Duration::from_secs(5);
    let mut options = create_options(2048, None);
    options.fleet.overrides = vec!["depot_count = 4".to_owned(), "event_rate = 28_125".to_owned()];
    options.fleet.entry_count = 500_000;
    options.link_speed.bytes_per_second /= 4;
    let (mut cluster, _) = options.load_cluster().unwrap();
    let runner = options.start_workers(&mut cluster).unwrap();
    runner.run_step(&mut cluster, RATE / 8.0, [2 * SECOND, Duration::ZERO], |_| {}).unwrap();
    runner.start_step(&mut cluster, RATE / 4.0, [Duration::ZERO, 20 * SECOND]);
    cluster.run_for(3 * SECOND);
    let servers = cluster.get_servers();
    servers.iter().for_each(|&server| cluster.network.set_server_paused(server, true));
    cluster.run_for(STALL_TIME);
    servers.iter().for_each(|&server| cluster.network.set_server_paused(server, false));
    let summary = runner.wait_for_summary(&mut cluster).unwrap();
    let latencies = Vec::from_iter(summary.timeline.iter().map(|it| it.max_latency));
    assert!(
        latencies.iter().all(|&it| it < STALL_TIME + 2 * SECOND),
        "known issue: the backlog of a stall grows after its end: {latencies:.1?}"
    );
}
