//! Writes of many workers that pass through old leaves in the order of their keys.

use std::collections::BTreeMap;
use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_sim::requests::{create_delete, create_put};
use farleaf_sim::{Cluster, HostId, RequiredEvent};
use farleaf_tree::Request;
use fastrand::Rng;

use crate::support::{create_key, create_options, create_value, load_entries};

const ENTRY_COUNT: u64 = 12_000;
const ROUND_TRIP: Duration = Duration::from_micros(500);

fn create_cluster(seeded_bug: Option<SeededBug>) -> (Cluster, Vec<HostId>) {
    let mut options = create_options(None, 8);
    (options.network.round_trip, options.network.seeded_bug) = (ROUND_TRIP, seeded_bug);
    options.engine.preload_cache = true;
    let mut cluster = Cluster::new(1, options);
    let loader = cluster.connect_worker();
    load_entries(&mut cluster, loader, 0..ENTRY_COUNT);
    let workers = cluster.connect_workers(8);
    cluster.run_for(Duration::from_secs(1));
    (cluster, workers)
}

/// Submits `rate` of `requests` per round trip to random workers, and returns their p99 latency in round trips.
fn measure_p99(
    cluster: &mut Cluster,
    workers: &[HostId],
    requests: impl Iterator<Item = Request>,
    rate: usize,
) -> u32 {
    let (mut requests, mut random) = (requests.peekable(), Rng::with_seed(1));
    let (mut start_steps, mut latencies, mut step) = (BTreeMap::new(), Vec::new(), 0);
    while requests.peek().is_some() || !start_steps.is_empty() {
        for request in requests.by_ref().take(rate) {
            start_steps
                .insert(cluster.submit(workers[random.usize(..workers.len())], request), step);
        }
        cluster.run_for(ROUND_TRIP);
        step += 1;
        for completion in cluster.take_completions() {
            completion.result.unwrap();
            latencies.push(step - start_steps.remove(&completion.tag).unwrap());
        }
    }
    latencies.sort_unstable();
    latencies[latencies.len() * 99 / 100]
}

#[test]
fn ascending_deletes_do_not_contend_for_each_leaf() {
    let [(p99, parked_count), (baseline_p99, baseline_count)] =
        [None, Some(SeededBug("skip-lookahead"))].map(|seeded_bug| {
            let (mut cluster, workers) = create_cluster(seeded_bug);
            let deletes = (0..ENTRY_COUNT - 500).map(|index| create_delete(&create_key(index)));
            let p99 = measure_p99(&mut cluster, &workers, deletes, 2);
            if seeded_bug.is_none() {
                RequiredEvent::new("leaf_locked_ahead").observe_network(&cluster.network);
            }
            let parked_count = cluster.network.get_event_count("write_parked");
            cluster.run_for(Duration::from_secs(1));
            let report = cluster.finish();
            assert!(report.entries == 500 && report.nodes_by_level[0] < 12, "{report:?}");
            (p99, parked_count)
        });
    let message = format!(
        "p99 is {p99} for {baseline_p99}, and parked_count {parked_count} for {baseline_count}"
    );
    assert!(p99 * 3 <= baseline_p99 * 2 && parked_count * 5 <= baseline_count, "{message}");
}

#[test]
fn deletes_that_pass_a_leaf_per_round_trip_stay_with_one_holder() {
    let (mut cluster, workers) = create_cluster(None);
    let indexes = ENTRY_COUNT..10 * ENTRY_COUNT;
    load_entries(&mut cluster, workers[0], indexes.clone());
    workers.iter().for_each(|&worker| drop(cluster.scan_all(worker)));
    cluster.run_for(Duration::from_secs(1));
    let deletes = indexes.step_by(4).map(|index| create_delete(&create_key(index)));
    let delete_count = deletes.clone().count() as u64;
    measure_p99(&mut cluster, &workers, deletes, 30);
    let parked_count = cluster.network.get_event_count("write_parked");
    assert!(parked_count * 10 < delete_count, "parked_count is {parked_count} of {delete_count}");
    cluster.finish();
}

#[test]
fn hot_keys_lock_no_further_leaf() {
    let (mut cluster, workers) = create_cluster(None);
    let updates =
        (0..2000).map(|step| create_put(&create_key(1000 + step % 3 * 40), &create_value(step)));
    measure_p99(&mut cluster, &workers, updates, 2);
    assert!(cluster.network.get_event_count("write_parked") > 0, "the leaf is not contended");
    assert_eq!(cluster.network.get_event_count("leaf_locked_ahead"), 0);
    cluster.finish();
}
