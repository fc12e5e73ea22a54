//! Loads over existing keys, and concurrent loads.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use farleaf_fabric::Timestamp;
use farleaf_sim::Cluster;
use farleaf_tree::{Entries, Error, Request, Response};

use crate::support::{create_key, create_options, create_value, execute_all, load_entries};

const ROUND_TRIP: Duration = Duration::from_micros(500);

fn create_cluster(seed: u64, capacity_mib: u64) -> Cluster {
    let mut options = create_options(None, capacity_mib);
    options.network.round_trip = ROUND_TRIP;
    Cluster::new(seed, options)
}

/// The completion of a load counts no round trips, so they are derived from the time.
fn count_round_trips(cluster: &Cluster, started_at: Timestamp) -> u128 {
    (cluster.network.get_time() - started_at).as_nanos() / ROUND_TRIP.as_nanos()
}

fn create_load(indexes: impl Iterator<Item = u64>, value: &[u8]) -> Request {
    let mut entries = Entries::default();
    indexes.for_each(|index| entries.push(&create_key(index), value));
    Request::Load(entries)
}

#[test]
fn a_load_over_existing_keys_commits_many_leaves_per_round_trip() {
    let mut cluster = create_cluster(1, 8);
    let worker = cluster.connect_worker();
    execute_all(&mut cluster, worker, [create_load((0..40_000).step_by(2), &create_value(0))]);
    let request = create_load((0..40_000).step_by(3), &create_value(1));
    let started_at = cluster.network.get_time();
    execute_all(&mut cluster, worker, [request]);
    let round_trips = count_round_trips(&cluster, started_at);
    // The keys are in about 175 leaves, and each takes a lock and two writes at least.
    assert!(round_trips < 175, "round_trips is {round_trips}");

    let mut expected = Entries::default();
    for index in (0..40_000).filter(|index| index % 2 == 0 || index % 3 == 0) {
        expected.push(&create_key(index), &create_value((index % 3 == 0).into()));
    }
    assert!(cluster.scan_all(worker) == expected);
    cluster.finish();
}

#[test]
fn a_load_that_fills_the_pool_reports_that_it_changed_keys() {
    let mut cluster = Cluster::new(1, create_options(None, 2));
    let worker = cluster.connect_worker();
    load_entries(&mut cluster, worker, 0..10_000);
    let result = cluster.execute(worker, create_load(0..10_000, &[7; 600]));
    assert!(matches!(result, Err(Error::Incomplete(_))), "{result:?}");
    assert_eq!(cluster.scan_all(worker).len(), 10_000);
    cluster.finish();
}

/// Starts `lane_count` loads of disjoint ranges on each of `worker_count` workers, in an empty
/// tree. Each continues until all have stored a request. Returns the round trips until then.
fn measure_start(seed: u64, worker_count: usize, lane_count: usize) -> u128 {
    const REQUEST_LENGTH: u64 = 3000;
    let mut cluster = create_cluster(seed, 256);
    let workers = cluster.connect_workers(worker_count);
    let get_first_index = |lane: usize| (lane as u64) << 32;
    let mut next_indexes: Vec<_> = (0..worker_count * lane_count).map(get_first_index).collect();
    let mut submit_request = |cluster: &mut Cluster, lane: usize| {
        let start = next_indexes[lane];
        next_indexes[lane] += REQUEST_LENGTH;
        let request = create_load(start..start + REQUEST_LENGTH, &create_value(0));
        (cluster.submit(workers[lane / lane_count], request), lane)
    };
    let mut lanes: HashMap<_, _> =
        (0..worker_count * lane_count).map(|lane| submit_request(&mut cluster, lane)).collect();
    let (started_at, mut served_lanes) = (cluster.network.get_time(), HashSet::new());
    while served_lanes.len() < lanes.len() {
        cluster.run_for(ROUND_TRIP);
        for completion in cluster.take_completions() {
            assert_eq!(completion.result, Ok(Response::Loaded));
            let lane = lanes.remove(&completion.tag).unwrap();
            served_lanes.insert(lane);
            lanes.extend([submit_request(&mut cluster, lane)]);
        }
    }
    count_round_trips(&cluster, started_at)
}

#[test]
fn loads_that_start_at_one_leaf_all_make_progress_soon() {
    for seed in 0..4 {
        // One that follows the links of another load's leaves falls behind it without bound.
        let round_trips = measure_start(seed, 8, 4);
        assert!(round_trips < 500, "round_trips is {round_trips} with seed {seed}");
    }
}
