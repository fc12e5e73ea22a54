//! Bytes, round trips and memory of the parcel mix, once its tails have forecasts.
//!
//! The setups are parts of the reference networks, with the same rate per depot and per worker.
//! journal/newest-keys.md has the counts of the whole ones.

use std::time::Duration;

use farleaf_fabric::Purpose;
use farleaf_sim::{BenchmarkOptions, BenchmarkReport, Counters, NetworkProfile, run_benchmark};

const READ_PURPOSES: [Purpose; 3] = [Purpose::Lookup, Purpose::Scan, Purpose::Misdirected];

/// Keeps one in `divisor` of the depots and of the operations.
fn reduce_load(options: &mut BenchmarkOptions, divisor: u64) {
    let overrides = [("depot_count", 300), ("event_rate", 4_500_000)];
    options.fleet.overrides =
        overrides.map(|(key, value)| format!("{key} = {}", value / divisor)).into();
    options.fleet.entry_count = 6_000_000 / divisor;
    options.fleet.read_history_entries = Some(3_000_000_000 / divisor);
    options.rate /= divisor as f64;
}

/// Runs a quarter of the fast network.
fn run_fast(workload: &str) -> BenchmarkReport {
    let mut options = BenchmarkOptions::new(workload, NetworkProfile::Fast);
    reduce_load(&mut options, 4);
    (options.fleet.worker_count, options.server_count) = (6, 3);
    (options.warmup, options.duration) = (Duration::from_millis(1000), Duration::from_millis(200));
    run_benchmark(&options).unwrap()
}

fn get_lookup_round_trips(report: &BenchmarkReport) -> f64 {
    report.step.summary.operations["lookup"].round_trips
}

/// Returns the frames on which a delegated insert depends on average, splits and retries included.
fn count_insert_frames(report: &BenchmarkReport) -> f64 {
    let Counters { statistics, events, .. } = &report.step.counters;
    let served_count = statistics["delegated_served"];
    let insert_count = served_count - events.get("operation_retried").unwrap_or(&0);
    (2 * served_count + statistics["delegated_frames"]) as f64 / insert_count as f64
}

/// Only two frames of an insert wait for a pace, as the frame of a lookup does, so it takes less than 4.5 lookups.
#[track_caller]
fn assert_insert_frames(report: &BenchmarkReport) {
    let frame_count = count_insert_frames(report);
    let [insert, lookup] =
        ["insert", "lookup"].map(|it| report.step.summary.operations[it].latencies[0]);
    assert!(frame_count <= 6.0, "{frame_count} frames: {report}");
    assert!(2 * insert < 9 * lookup, "{report}");
}

#[test]
fn an_operation_moves_at_most_400_bytes_and_an_entry_takes_at_most_70() {
    let report = run_fast("parcel-mix");

    assert!(report.step.get_wire_bytes(&Purpose::ALL) <= 400.0, "{report}");
    assert!(get_lookup_round_trips(&report) <= 1.02, "{report}");
    assert!(report.pool_bytes_per_entry <= 70.0, "{report}");
    assert!(report.pool_bytes_per_added_entry.unwrap() <= 70.0, "{report}");
    assert_insert_frames(&report);
}

/// The goal is 450 bytes.
#[test]
fn an_operation_on_poisson_timestamps_moves_at_most_505_bytes() {
    let report = run_fast("poisson-timestamps");

    assert!(report.step.get_wire_bytes(&Purpose::ALL) <= 505.0, "{report}");
    assert!(report.pool_bytes_per_entry <= 70.0, "{report}");
}

/// Each of 200 workers makes about one lookup per new leaf.
fn run_slow(seed: u64) -> BenchmarkReport {
    let mut options = BenchmarkOptions::new("parcel-mix", NetworkProfile::Slow);
    reduce_load(&mut options, 10);
    (options.server_count, options.seed) = (3, seed);
    (options.warmup, options.duration) = (Duration::from_millis(2500), Duration::from_millis(400));
    run_benchmark(&options).unwrap()
}

#[test]
fn a_lookup_on_the_slow_network_takes_at_most_1_05_round_trips() {
    let report = run_slow(0);

    assert!(get_lookup_round_trips(&report) <= 1.05, "{report}");
    assert!(report.step.get_wire_bytes(&READ_PURPOSES) <= 430.0, "{report}");
    // The goal is 400 bytes. Mailboxes take more here than on the whole network.
    assert!(report.step.get_wire_bytes(&Purpose::ALL) <= 600.0, "{report}");
    assert_insert_frames(&report);
}

/// Single seeds have taken from 5.79 to 6.03.
#[test]
fn an_insert_on_the_slow_network_depends_on_at_most_6_frames() {
    let runs =
        [0, 1, 2, 3].map(|seed| std::thread::spawn(move || count_insert_frames(&run_slow(seed))));
    let counts = runs.map(|run| run.join().unwrap());
    assert!(counts.iter().sum::<f64>() / counts.len() as f64 <= 6.0, "{counts:?}");
}

/// The entries and the rate of each worker are 1/250 of 3 billion and of 15M ops/s on 200 workers, so
/// after 2 s a worker has cached the same small share of the leaves. With full caches, an operation
/// reads about 330 bytes, and a lookup takes 1.05 round trips.
#[test]
fn workers_with_empty_caches_complete_their_rate_after_2_s() {
    let mut options = BenchmarkOptions::new("parcel-mix", NetworkProfile::Slow);
    options.fleet.overrides = vec!["depot_count = 2".to_owned(), "event_rate = 18000".to_owned()];
    (options.fleet.entry_count, options.fleet.worker_count) = (12_000_000, 50);
    (options.server_count, options.rate, options.preloads_cache) = (3, 15_000.0, false);
    (options.warmup, options.duration) = (Duration::from_secs(2), Duration::from_secs(1));
    let report = run_benchmark(&options).unwrap();

    assert!(report.step.get_throughput() >= 0.97 * options.rate, "{report}");
    assert!(report.step.get_wire_bytes(&READ_PURPOSES) <= 440.0, "{report}");
    assert!(get_lookup_round_trips(&report) <= 1.45, "{report}");
}

/// The limits are the figures of version 0.4.1.
#[test]
fn hashed_keys_take_at_most_1_07_round_trips_and_257_bytes_of_the_pool() {
    let mut options = BenchmarkOptions::new("ycsb-c", NetworkProfile::Fast);
    (options.fleet.worker_count, options.fleet.entry_count) = (6, 500_000);
    (options.server_count, options.rate) = (3, 600_000.0);
    let report = run_benchmark(&options).unwrap();

    assert!(get_lookup_round_trips(&report) <= 1.07, "{report}");
    assert!(report.pool_bytes_per_entry <= 257.0, "{report}");
}

/// A forecast would split off an empty leaf for each span between two clusters.
#[test]
fn clustered_timestamps_leave_no_empty_leaves() {
    let report = run_fast("clustered-timestamps");

    assert!(report.pool_bytes_per_added_entry.unwrap() <= 92.0, "{report}");
}

/// Each depot has one full leaf and a tail, whose range is too wide for the cache to resolve its keys.
#[test]
fn a_lookup_in_the_tail_of_a_short_run_takes_one_round_trip() {
    let mut options = BenchmarkOptions::new("many-depots", NetworkProfile::Fast);
    options.fleet.overrides = vec!["depot_count = 5000".into(), "event_rate = 450000".into()];
    (options.fleet.worker_count, options.fleet.entry_count) = (6, 800_000);
    (options.server_count, options.rate) = (3, 60_000.0);
    let report = run_benchmark(&options).unwrap();

    assert!(get_lookup_round_trips(&report) <= 1.05, "{report}");
}

/// An entry takes 66 bytes on its two replicas. Senders are up to one pace apart, so a tail that followed the
/// first of them would write many leaves twice.
#[test]
fn a_fast_tail_writes_most_of_its_leaves_once() {
    let mut options = BenchmarkOptions::new("single-tail", NetworkProfile::Fast);
    (options.fleet.worker_count, options.fleet.entry_count) = (32, 20_000);
    (options.server_count, options.rate) = (4, 1_500_000.0);
    (options.warmup, options.duration) = (Duration::from_millis(1200), Duration::from_millis(300));
    let report = run_benchmark(&options).unwrap();

    assert!(report.step.get_wire_bytes(&[Purpose::Commit]) <= 73.0, "{report}");
}
