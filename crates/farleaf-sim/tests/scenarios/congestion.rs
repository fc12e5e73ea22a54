//! Workers that offer more than the links of the memory servers can carry.

use std::time::Duration;

use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{
    Cluster, ClusterOptions, Counters, FleetOptions, HostId, LinkSpeed, StepCost, WorkloadRunner,
};
use farleaf_tree::Request;
use fastrand::Rng;

use crate::support::{create_key, create_options, create_value, load_entries};

const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);
/// More than the lock lists of a worker hold, with the small scratch slots of the tests.
const LEAF_COUNT: usize = 6000;

fn create_distant_options(max_node_entries: Option<usize>) -> ClusterOptions {
    let mut options = create_options(max_node_entries, 64);
    options.network.round_trip = Duration::from_millis(3);
    options.network.jitter_percent = 30;
    options.network.batches_frames = true;
    options.network.memory.scratch_slot_bytes = 2 << 20;
    options
}

fn limit_links(cluster: &mut Cluster, bytes_per_second: u64) {
    let message_time = Duration::from_micros(50);
    cluster.network.options.server_link = Some(LinkSpeed { message_time, bytes_per_second });
}

#[test]
fn an_overload_of_the_links_levels_off_and_ends_no_session() {
    const USUAL_RATE: f64 = 25_000.0;
    let mut options = create_distant_options(None);
    options.engine.preload_cache = true;
    let mut cluster = Cluster::new(1, options);
    let fleet = FleetOptions {
        workload: "parcel-mix".to_owned(),
        // Event time equals virtual time at the usual rate.
        overrides: vec!["depot_count = 16".to_owned(), "event_rate = 7500".to_owned()],
        // Each depot then has a parent of its own.
        entry_count: 1_000_000,
        read_history_entries: None,
        worker_count: 24,
        max_outstanding: 4096,
        write_timeout: SECOND,
        clock_skew: Duration::ZERO,
        batch_interval: 4 * MILLISECOND,
    };
    WorkloadRunner::load_history(&mut cluster, &fleet).unwrap();
    let runner = WorkloadRunner::start_workers(&mut cluster, &fleet).unwrap();
    cluster.run_for(SECOND);
    limit_links(&mut cluster, 12_000_000);
    let mut run_step = |rate, timing| runner.run_step(&mut cluster, rate, timing, |_| {}).unwrap();
    run_step(USUAL_RATE, [Duration::ZERO, 2 * SECOND]);

    // This is about 1.6 times what the links can carry.
    let overload = run_step(3.0 * USUAL_RATE, [Duration::ZERO, 10 * SECOND]);

    let Counters { operation_count, statistics, .. } = &overload.counters;
    assert!(overload.get_throughput() > 1.4 * USUAL_RATE, "{overload}");
    assert!(overload.summary.failed_count * 80 < *operation_count, "{overload}");
    assert!(statistics["commits"] * 8 < operation_count * 3 / 10, "{overload}");
    let get_max_latency = |step: &StepCost| {
        step.summary.operations.values().map(|summary| summary.latencies[3]).max().unwrap()
    };
    assert!(get_max_latency(&overload) < 40 * SECOND, "the backlog lasts too long: {overload}");

    let recovered = run_step(USUAL_RATE, [3 * SECOND, 2 * SECOND]);

    assert!(get_max_latency(&recovered) < SECOND, "{recovered}");
    assert_eq!(recovered.summary.failed_count, 0, "{recovered}");
    assert_eq!(cluster.network.get_event_count("session_failed"), 0);
}

#[test]
fn queued_commits_survive_cold_caches_and_a_memory_loss() {
    const ENTRY_COUNT: u64 = 20_000;
    for seed in 0..3 {
        let mut cluster = Cluster::new(seed, create_distant_options(Some(16)));
        let mut random = Rng::with_seed(seed);
        let workers = cluster.connect_workers(12);
        load_entries(&mut cluster, workers[0], 0..ENTRY_COUNT);
        limit_links(&mut cluster, 6_000_000);
        for round in 0..4 {
            for (index, &worker) in (0..6000).zip(workers.iter().cycle()) {
                let key = create_key(random.u64(..ENTRY_COUNT));
                let is_write = random.u8(..4) == 0;
                let value = create_value(round << 32 | index);
                cluster.submit(
                    worker,
                    if is_write { create_put(&key, &value) } else { create_get(&key) },
                );
            }
            cluster.run_for(SECOND / 8);
        }
        let events = cluster.network.get_event_counts();

        assert!(!events.contains_key("session_failed"), "seed {seed}: {events:?}");

        assert!(cluster.get_pending_count(None) > 0);

        let lost = cluster.get_servers()[0];
        cluster.network.restart_server(lost);
        cluster.run_for(SECOND);
        cluster.network.options.server_link = None;
        cluster.finish();
    }
}

/// Returns a cluster of `LEAF_COUNT` leaves whose round trip has grown to `round_trip`, and its workers.
fn create_congested_cluster(worker_count: usize, round_trip: Duration) -> (Cluster, Vec<HostId>) {
    let mut options = create_options(Some(4), 128);
    options.network.batches_frames = true;
    let mut cluster = Cluster::new(1, options);
    let workers = cluster.connect_workers(worker_count);
    load_entries(&mut cluster, workers[0], 0..LEAF_COUNT as u64 * 4);
    workers.iter().for_each(|&worker| _ = cluster.scan_all(worker));
    cluster.network.options.round_trip = round_trip;
    cluster.run_for(5 * SECOND);
    (cluster, workers)
}

fn create_leaf_update(leaf_index: usize, value: u64) -> Request {
    create_put(&create_key(leaf_index as u64 * 4), &create_value(value))
}

/// Updates each leaf, and again after its delay in `delays_ms`. Returns the cluster, its worker, and
/// the latency of the first update of each leaf in milliseconds.
fn update_leaves(delays_ms: &[usize]) -> (Cluster, HostId, Vec<usize>) {
    let (mut cluster, workers) = create_congested_cluster(1, 6 * MILLISECOND);
    let submit_first = |index| cluster.submit(workers[0], create_leaf_update(index, 1));
    let tags: Vec<_> = (0..LEAF_COUNT).map(submit_first).collect();
    let mut latencies_ms = vec![0; LEAF_COUNT];
    for time_ms in 0..3000 {
        for (index, &tag) in tags.iter().enumerate() {
            latencies_ms[index] += usize::from(cluster.is_pending(tag));
            if delays_ms.get(index) == Some(&time_ms) {
                cluster.submit(workers[0], create_leaf_update(index, 2));
            }
        }
        cluster.run_for(MILLISECOND);
    }
    (cluster, workers[0], latencies_ms)
}

#[test]
fn queued_leaves_do_not_fill_the_lock_lists() {
    // Each leaf gets a write during its first commit, and so is queued while it is locked.
    let delays_ms: Vec<_> = update_leaves(&[]).2.iter().map(|it| it.saturating_sub(6)).collect();
    let (mut cluster, worker, _) = update_leaves(&delays_ms);
    cluster.run_for(10 * SECOND);

    assert_eq!(cluster.network.list_lock_words().len(), 0);
    cluster.execute(worker, create_leaf_update(0, 3)).unwrap();
    cluster.finish();
}

#[test]
fn a_delegated_write_bounds_the_wait_of_a_leaf_with_local_writes() {
    for delay_ms in [45, 70, 100, 130] {
        let (mut cluster, workers) = create_congested_cluster(2, 30 * MILLISECOND);
        let [holder, sender] = workers[..] else { unreachable!() };
        (0..LEAF_COUNT).for_each(|index| _ = cluster.submit(holder, create_leaf_update(index, 1)));
        // After one of the delays, this write arrives during the first commit of its leaf.
        cluster.run_for(delay_ms * MILLISECOND);
        cluster.submit(holder, create_leaf_update(0, 2));
        cluster.run_for(300 * MILLISECOND);

        let start = cluster.network.get_time();
        cluster.execute(sender, create_leaf_update(0, 3)).unwrap();

        let latency = cluster.network.get_time() - start;
        assert!(latency < 2500 * MILLISECOND, "{latency:?} with a delay of {delay_ms} ms");
    }
}
