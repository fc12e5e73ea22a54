//! Round trips and bytes per operation, which are the same on every machine.

use std::time::Duration;

use farleaf_fabric::{Purpose, SeededBug};
use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{
    BenchmarkOptions, Cluster, HostId, Load, NetworkProfile, RequiredEvent, ServerFault,
    run_benchmark,
};
use farleaf_tree::{Request, Response};
use fastrand::Rng;

use crate::support::{
    create_key, create_options, create_range, create_value, execute_all, load_entries,
};

const ENTRY_COUNT: u64 = 20_000;

/// Means per operation.
#[derive(Debug)]
pub struct Cost {
    pub round_trips: f64,
    pub wire_bytes: f64,
}

pub fn count_wire_bytes(cluster: &Cluster, worker: HostId) -> u64 {
    let traffic = cluster.network.get_fabric(worker).get_traffic();
    traffic.sent_bytes + traffic.received_bytes
}

/// Returns a cluster with entries of 34 bytes, and a worker with a warm cache.
fn create_loaded_cluster() -> (Cluster, HostId) {
    let mut cluster = Cluster::new(1, create_options(None, 8));
    let worker = cluster.connect_worker();
    load_entries(&mut cluster, worker, 0..ENTRY_COUNT);
    cluster.run_for(Duration::from_secs(1));
    cluster.scan_all(worker);
    (cluster, worker)
}

/// Runs 1,024 requests for random indexes, `batch_size` at a time.
fn measure_cost(batch_size: usize, create_request: impl Fn(u64) -> Request) -> Cost {
    let (mut cluster, worker) = create_loaded_cluster();
    let (mut random, initial_bytes, mut round_trips) =
        (Rng::with_seed(1), count_wire_bytes(&cluster, worker), 0);
    for _ in 0..1024 / batch_size {
        let requests = (0..batch_size).map(|_| create_request(random.u64(..ENTRY_COUNT)));
        let completions = execute_all(&mut cluster, worker, requests);
        round_trips += completions.iter().map(|completion| completion.round_trips).sum::<u32>();
    }
    let wire_bytes = (count_wire_bytes(&cluster, worker) - initial_bytes) as f64 / 1024.0;
    cluster.finish();
    Cost { round_trips: f64::from(round_trips) / 1024.0, wire_bytes }
}

#[track_caller]
pub fn assert_cost(cost: Cost, max_round_trips: f64, max_wire_bytes: f64) {
    assert!(cost.round_trips <= max_round_trips && cost.wire_bytes <= max_wire_bytes, "{cost:?}");
}

#[test]
fn a_lookup_reads_one_block() {
    assert_cost(measure_cost(128, |index| create_get(&create_key(index))), 1.05, 200.0);
}

/// A worker that has just joined a large tree lacks nearly every parent, as this one does.
#[test]
fn a_lookup_without_a_cached_parent_reads_two_blocks_of_it() {
    const COUNT: u64 = 2_000_000;
    let mut options = create_options(None, 128);
    options.engine.cache_bytes = 8 << 10;
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    (0..COUNT).step_by(50_000).for_each(|it| load_entries(&mut cluster, worker, it..it + 50_000));
    cluster.run_for(Duration::from_secs(1));
    let (mut random, initial_bytes) = (Rng::with_seed(1), count_wire_bytes(&cluster, worker));

    let mut completions = Vec::new();
    for _ in 0..125 {
        let requests = (0..8).map(|_| create_get(&create_key(random.u64(..COUNT))));
        completions.extend(execute_all(&mut cluster, worker, requests));
    }

    let round_trips = completions.iter().map(|it| f64::from(it.round_trips)).sum::<f64>() / 1000.0;
    let wire_bytes = (count_wire_bytes(&cluster, worker) - initial_bytes) as f64 / 1000.0;
    assert_cost(Cost { round_trips, wire_bytes }, 2.05, 800.0);
}

#[test]
fn a_page_of_fifty_entries_reads_little_more_than_its_bytes() {
    for reverse in [false, true] {
        let create_scan = |index| {
            let range = create_range(if reverse { 0..index } else { index..ENTRY_COUNT });
            Request::Scan { range, reverse, limit: 50 }
        };
        assert_cost(measure_cost(128, create_scan), 1.15, 2050.0);
    }
}

#[test]
fn an_uncontended_update_takes_three_round_trips() {
    let create_update = |index| create_put(&create_key(index), &create_value(!index));
    assert_cost(measure_cost(8, create_update), 3.1, 5500.0);
}

#[test]
fn a_scan_over_an_emptied_range_costs_about_a_lookup() {
    let (mut cluster, worker) = create_loaded_cluster();
    let range = create_range(1000..ENTRY_COUNT - 1000);
    let deleted = cluster.execute(worker, Request::DeleteRange(range.clone()));
    assert_eq!(deleted, Ok(Response::Deleted(ENTRY_COUNT - 2000)));
    for reverse in [false, true] {
        let count_verbs = |cluster: &Cluster| cluster.network.get_executed_verb_count(worker);
        let initial_count = count_verbs(&cluster);
        let scan = Request::Scan { range: range.clone(), reverse, limit: 50 };
        // Many scans, so that the periodic verbs of the worker do not count.
        let completions = execute_all(&mut cluster, worker, vec![scan; 100]);
        let round_trips = completions.iter().map(|completion| completion.round_trips).max();
        let verb_count = (count_verbs(&cluster) - initial_count) / 100;
        assert!(round_trips <= Some(3) && verb_count <= 4, "{round_trips:?}, {verb_count} verbs");
    }
    cluster.finish();
}

#[test]
fn an_uncontended_write_to_a_cold_leaf_moves_at_most_900_bytes() {
    const ENTRY_COUNT: u64 = 100_000;
    let mut cluster = Cluster::new(1, create_options(None, 32));
    let worker = cluster.connect_worker();
    load_entries(&mut cluster, worker, 0..ENTRY_COUNT);
    let mut random = fastrand::Rng::with_seed(1);
    let mut create_update =
        || create_put(&create_key(random.u64(..ENTRY_COUNT)), &create_value(random.u64(..)));
    // The sweep and the heartbeats run meanwhile.
    let count_bytes = |cluster: &Cluster| -> u64 {
        let traffic = cluster.network.get_fabric(worker).get_traffic_by_purpose();
        traffic
            .iter()
            .filter(|(purpose, _)| **purpose != Purpose::Other)
            .map(|(_, it)| it.wire_bytes)
            .sum()
    };
    let initial_bytes = count_bytes(&cluster);
    (0..500).for_each(|_| _ = cluster.execute(worker, create_update()).unwrap());
    let wire_bytes = (count_bytes(&cluster) - initial_bytes) / 500;
    assert!(wire_bytes <= 900, "{wire_bytes} bytes per write");
    RequiredEvent::new("block_committed").observe_network(&cluster.network);
    cluster.finish();
}

/// Most blocks of a loaded leaf are full, and a tail has no slot that a writer could predict.
#[test]
fn inserts_into_cold_leaves_and_slow_tails_seldom_commit_a_whole_leaf() {
    const ENTRY_COUNT: u64 = 100_000;
    let mut cluster = Cluster::new(1, create_options(None, 32));
    let worker = cluster.connect_worker();
    load_entries(&mut cluster, worker, 0..ENTRY_COUNT);
    let mut random = fastrand::Rng::with_seed(1);
    for is_tail in [false, true] {
        let initial_count = cluster.network.get_event_count("block_committed");
        for number in 0..1000 {
            let index = if is_tail { ENTRY_COUNT + number } else { random.u64(..ENTRY_COUNT) };
            let mut key = create_key(index);
            key[17] ^= 1;
            cluster.execute(worker, create_put(&key, &create_value(number))).unwrap();
        }
        let block_count = cluster.network.get_event_count("block_committed") - initial_count;
        assert!(block_count >= 900, "block_count is {block_count}, is_tail is {is_tail}");
    }
    cluster.finish();
}

#[test]
fn a_write_to_a_cached_leaf_is_delegated_after_one_attempt_on_its_lock() {
    let mut cluster = Cluster::new(1, create_options(None, 32));
    let (holder, sender) = (cluster.connect_worker(), cluster.connect_worker());
    load_entries(&mut cluster, holder, 0..10_000);
    let create_update = || create_put(&create_key(5000), &create_value(1));
    cluster.execute(sender, create_get(&create_key(5000))).unwrap();
    execute_all(&mut cluster, holder, vec![create_update(); 4]);
    cluster.execute(sender, create_update()).unwrap();
    let traffic = cluster.network.get_fabric(sender).get_traffic_by_purpose();
    // The entry of the lock list, the `CAS`, the header and the slots.
    assert_eq!(traffic[&Purpose::Lock].verb_count, 4);
    assert_eq!(traffic[&Purpose::Commit].verb_count, 0);
    cluster.finish();
}

/// Eight workers insert at four hot leaves, and send their frames as the TCP driver does.
#[test]
fn a_contended_insert_takes_few_round_trips_and_bytes() {
    let mut options = create_options(None, 32);
    (options.server_count, options.network.jitter_percent) = (6, 20);
    options.network.batches_frames = true;
    let mut cluster = Cluster::new(1, options);
    let workers = cluster.connect_workers(8);
    let count_bytes = |cluster: &Cluster| -> u64 {
        let traffic = workers.iter().map(|&it| cluster.network.get_fabric(it).get_traffic());
        traffic.map(|it| it.sent_bytes + it.received_bytes).sum()
    };
    let mut load = Load::from_new_keys(4, 32);
    // The tails move to their final holders meanwhile.
    load.run_requests(&mut cluster, 30_000);
    load.completions.clear();
    let initial_bytes = count_bytes(&cluster);
    load.run_requests(&mut cluster, 10_000);
    let mut round_trips: Vec<_> = load.completions.iter().map(|it| it.round_trips).collect();
    round_trips.sort_unstable();

    let [median, p95, p99] = [5000, 9500, 9900].map(|rank| round_trips[rank]);
    let wire_bytes = (count_bytes(&cluster) - initial_bytes) / 10_000;
    assert!(median <= 7 && p95 <= 11 && p99 <= 24, "median {median}, p95 {p95}, p99 {p99}");
    assert!(wire_bytes <= 800, "{wire_bytes} bytes per insert");
    cluster.finish();
}

/// Returns the fast network at a small scale.
fn create_small_benchmark(workload: &str) -> BenchmarkOptions {
    let mut options = BenchmarkOptions::new(workload, NetworkProfile::Fast);
    (options.fleet.worker_count, options.fleet.entry_count) = (6, 500_000);
    BenchmarkOptions {
        server_count: 4,
        rate: 500_000.0,
        warmup: Duration::from_millis(400),
        ..options
    }
}

#[test]
fn the_traffic_of_the_parcel_mix_has_a_purpose() {
    // The steps of the sweep are at random times, so a shorter period can have three times their mean.
    let duration = Duration::from_millis(800);
    let options = BenchmarkOptions { duration, ..create_small_benchmark("parcel-mix") };
    let report = run_benchmark(&options).unwrap();

    let get_bytes = |purpose| report.step.get_wire_bytes(&[purpose]);
    assert!((report.step.get_throughput() / 500_000.0 - 1.0).abs() < 0.05, "{report}");
    let lookup_verb_count = report.step.counters.traffic[&Purpose::Lookup].verb_count;
    assert!(2 * lookup_verb_count > report.step.counters.operation_count, "{report}");
    // The keys and values that the operations return or store are lower bounds.
    assert!(get_bytes(Purpose::Lookup) > 0.5 * 16.0, "{report}");
    assert!(get_bytes(Purpose::Scan) > 0.08 * 50.0 * 24.0, "{report}");
    assert!(get_bytes(Purpose::Commit) > 0.3 * 2.0 * 24.0, "{report}");
    assert!(get_bytes(Purpose::Mailbox) > 0.2 * 24.0, "{report}");
    // The sweep reads up to 2.6 MB/s, whatever the rate.
    assert!(get_bytes(Purpose::Other) < 8.0 && get_bytes(Purpose::Copy) == 0.0, "{report}");
}

#[test]
fn a_benchmark_counts_the_copies_after_the_loss_of_a_memory_server() {
    let options = BenchmarkOptions {
        fault: Some(ServerFault::Kill),
        rate: 50_000.0,
        duration: Duration::from_secs(1),
        ..create_small_benchmark("parcel-mix")
    };
    let report = run_benchmark(&options).unwrap();

    let copied_bytes = report.step.counters.traffic[&Purpose::Copy].wire_bytes;
    // A quarter of the replicas are read once and written once.
    assert!(copied_bytes > 500_000 * 24, "{report}");
}

#[test]
fn a_benchmark_fails_on_a_wrong_answer() {
    let seeded_bug = Some(SeededBug("mismatch-means-absent"));
    let options = BenchmarkOptions { seeded_bug, ..create_small_benchmark("parcel-mix") };

    let message = run_benchmark(&options).unwrap_err().to_string();

    assert!(message.contains("wrong lookup answer"), "{message}");
}

#[test]
fn a_long_page_reads_its_leaves_in_parallel() {
    const COUNT: u64 = 500_000;
    const LIMIT: usize = 10_000;
    let mut cluster = Cluster::new(1, create_options(None, 32));
    let [loader, worker] = cluster.connect_workers(2)[..] else { unreachable!() };
    (0..COUNT).step_by(50_000).for_each(|it| load_entries(&mut cluster, loader, it..it + 50_000));
    cluster.run_for(Duration::from_secs(1));
    for reverse in [false, true] {
        let (initial_bytes, mut round_trips) = (count_wire_bytes(&cluster, worker), 0);
        for start in (0..COUNT).step_by(LIMIT) {
            let range = create_range(if reverse { 0..start + LIMIT as u64 } else { start..COUNT });
            let scan = Request::Scan { range, reverse, limit: LIMIT };
            round_trips += execute_all(&mut cluster, worker, [scan])[0].round_trips;
        }
        let page_count = (COUNT / LIMIT as u64) as f64;
        let wire_bytes = (count_wire_bytes(&cluster, worker) - initial_bytes) as f64 / page_count;
        assert_cost(
            Cost { round_trips: f64::from(round_trips) / page_count, wire_bytes },
            2.7,
            350_000.0,
        );
    }
}
