//! Range deletes that overlap each other, or that border on a hot leaf.

use std::time::Duration;

use farleaf_sim::requests::{ALL_KEYS, create_put};
use farleaf_sim::{Cluster, HostId, KeyOrder, Load};
use farleaf_tree::{Entries, Request, Response};

use crate::support::{
    create_key, create_options, create_range, create_value, execute_all, get_value, load_entries,
};

const ENTRY_COUNT: u64 = 8000;
const DELETE_COUNT: u64 = 200;

fn create_loaded_cluster(worker_count: usize) -> (Cluster, Vec<HostId>) {
    let mut cluster = Cluster::new(1, create_options(Some(8), 32));
    let workers = cluster.connect_workers(worker_count);
    load_entries(&mut cluster, workers[0], 0..ENTRY_COUNT);
    cluster.run_for(Duration::from_secs(1));
    (cluster, workers)
}

/// Deletes all entries by `delete_count` ever longer prefixes, which `worker_count` workers start in
/// turn without waiting. Returns the verbs that this took.
fn delete_prefixes(worker_count: usize, delete_count: u64) -> u64 {
    let (mut cluster, workers) = create_loaded_cluster(worker_count);
    let count_verbs = |cluster: &Cluster| -> u64 {
        workers.iter().map(|&worker| cluster.network.get_executed_verb_count(worker)).sum()
    };
    let (initial_count, mut tags) = (count_verbs(&cluster), Vec::new());
    for (number, &worker) in (1..=delete_count).zip(workers.iter().cycle()) {
        let range = create_range(0..number * ENTRY_COUNT / delete_count);
        tags.push(cluster.submit(worker, Request::DeleteRange(range)));
        cluster.run_for(Duration::from_micros(100));
    }
    let count_deleted = |tag| match cluster.wait_for_completion(tag).result {
        Ok(Response::Deleted(key_count)) => key_count,
        other => panic!("a range delete returned {other:?}"),
    };
    assert_eq!(tags.into_iter().map(count_deleted).sum::<u64>(), ENTRY_COUNT);
    let verb_count = count_verbs(&cluster) - initial_count;
    assert_eq!(cluster.network.get_event_count("session_failed"), 0);
    assert_eq!(cluster.finish().entries, 0);
    verb_count
}

#[test]
fn overlapping_range_deletes_of_one_worker_cost_about_as_much_as_one() {
    let [single, overlapping] = [1, DELETE_COUNT].map(|count| delete_prefixes(1, count));
    assert!(overlapping < single * 3 / 2, "{overlapping} verbs against {single}");
}

#[test]
fn overlapping_range_deletes_of_many_workers_share_the_work() {
    let (single, overlapping) = (delete_prefixes(1, 1), delete_prefixes(16, DELETE_COUNT));
    assert!(overlapping < single * 5, "{overlapping} verbs against {single}");
}

#[test]
fn a_range_delete_starts_once_the_waiting_one_that_blocked_it_is_cancelled() {
    let (mut cluster, workers) = create_loaded_cluster(1);
    let [running, cancelled, blocked] = [0..7000, 6990..7510, 7500..7520]
        .map(|indexes| cluster.submit(workers[0], Request::DeleteRange(create_range(indexes))));
    cluster.network.set_host_delay(workers[0], Duration::from_millis(10));
    cluster.run_for(Duration::from_millis(10));
    assert!(cluster.is_pending(blocked));
    cluster.cancel_request(workers[0], cancelled);
    cluster.run_for(Duration::from_millis(100));
    assert_eq!(get_value(&mut cluster, workers[0], &create_key(7515)), None);
    assert!(get_value(&mut cluster, workers[0], &create_key(3000)).is_some());
    cluster.network.set_host_delay(workers[0], Duration::ZERO);
    let results = [running, blocked].map(|tag| cluster.wait_for_completion(tag).result);
    assert_eq!(results, [7000, 20].map(|key_count| Ok(Response::Deleted(key_count))));
    cluster.finish();
}

#[test]
fn a_range_delete_leaves_an_adjacent_hot_leaf_with_its_holder() {
    let (mut cluster, workers) = create_loaded_cluster(2);
    let indexes = ENTRY_COUNT..ENTRY_COUNT + 8;
    let puts = indexes.clone().map(|index| create_put(&create_key(index), &create_value(index)));
    execute_all(&mut cluster, workers[0], puts);
    let delete = Request::DeleteRange(create_range(indexes.end..2 * ENTRY_COUNT));
    assert_eq!(cluster.execute(workers[1], delete), Ok(Response::Deleted(0)));
    assert_eq!(cluster.network.get_event_count("lock_released_on_request"), 0);
    cluster.finish();
}

#[test]
fn a_stale_cache_leads_through_no_chain_of_merged_leaves() {
    let (mut cluster, workers) = create_loaded_cluster(2);
    cluster.scan_all(workers[1]);
    let delete = Request::DeleteRange(create_range(0..ENTRY_COUNT));
    assert_eq!(cluster.execute(workers[0], delete), Ok(Response::Deleted(ENTRY_COUNT)));
    let initial_count = cluster.network.get_event_count("merge_helped");
    let completions = execute_all(&mut cluster, workers[1], [create_put(&create_key(0), b"new")]);
    let help_count = cluster.network.get_event_count("merge_helped") - initial_count;
    assert!(help_count <= 1 && completions[0].round_trips < 20, "{help_count}, {completions:?}");
    cluster.finish();
}

#[test]
fn a_range_delete_ends_while_inserts_add_leaves_at_its_low_end() {
    for seed in 0..4 {
        let mut options = create_options(Some(4), 64);
        options.engine.cache_bytes = 0;
        let mut cluster = Cluster::new(seed, options);
        let deleter = cluster.connect_workers(3)[0];
        let mut load = Load::from_inserts(KeyOrder::Descending, 1, 16);
        load.budget = 20_000;
        load.run_for(&mut cluster, Duration::from_millis(100));
        let tag = cluster.submit(deleter, Request::DeleteRange(ALL_KEYS));
        assert!(load.run_until(&mut cluster, Duration::from_secs(60), |it| !it.is_pending(tag)));
        assert!(load.budget > 0, "seed {seed}: the delete ended only after the inserts");
        cluster.finish();
    }
}

#[test]
fn a_range_delete_empties_a_child_that_has_split_many_times_in_parallel() {
    let mut cluster = Cluster::new(1, create_options(Some(4), 16));
    let [deleter, loader] = cluster.connect_workers(2)[..] else { unreachable!() };
    load_entries(&mut cluster, loader, 0..1);
    let tag = cluster.submit(deleter, Request::DeleteRange(ALL_KEYS));
    // The deleter has read the root, whose only leaf now splits into 250.
    cluster.run_for(cluster.network.options.round_trip * 3 / 2);
    cluster.network.set_host_paused(deleter, true);
    load_entries(&mut cluster, loader, 1..1000);
    cluster.run_for(Duration::from_millis(100));
    cluster.network.set_host_paused(deleter, false);
    let start = cluster.network.get_time();
    assert_eq!(cluster.wait_for_completion(tag).result, Ok(Response::Deleted(1000)));
    let elapsed = cluster.network.get_time() - start;
    let round_trips = elapsed.div_duration_f32(cluster.network.options.round_trip);
    assert!(round_trips < 600.0, "{round_trips}");
    cluster.finish();
}

/// The merges of 32 passes queue for the same lock permits and allocation tables, for several timeouts.
#[test]
fn concurrent_range_deletes_do_not_time_out_while_they_merge() {
    const RANGE_COUNT: u64 = 40;
    const RANGE_LENGTH: u64 = 2400;
    let mut options = create_options(None, 160);
    options.network.round_trip = Duration::from_millis(10);
    let mut cluster = Cluster::new(1, options);
    let loader = cluster.connect_worker();
    let ranges = (0..RANGE_COUNT).map(|index| index * RANGE_LENGTH..(index + 1) * RANGE_LENGTH);
    for range in ranges.clone() {
        let mut entries = Entries::default();
        range.for_each(|index| entries.push(&create_key(index), &[7; 900]));
        assert_eq!(cluster.execute(loader, Request::Load(entries)), Ok(Response::Loaded));
    }
    cluster.engine_options.timeout = Duration::from_secs(1);
    let worker = cluster.connect_worker();
    let tags: Vec<_> =
        ranges.map(|it| cluster.submit(worker, Request::DeleteRange(create_range(it)))).collect();
    let results: Vec<_> = tags.iter().map(|&tag| cluster.wait_for_completion(tag).result).collect();
    assert_eq!(results, [const { Ok(Response::Deleted(RANGE_LENGTH)) }; RANGE_COUNT as usize]);
    assert_eq!(cluster.finish().entries, 0);
}

/// The first deletes finish long before the merges of the others, and wait half of their timeout for those.
#[test]
fn finished_range_deletes_do_not_time_out_in_a_pause_below_their_timeout() {
    let mut options = create_options(Some(4), 128);
    options.engine.timeout = Duration::from_secs(60);
    let mut cluster = Cluster::new(1, options);
    let loader = cluster.connect_worker();
    load_entries(&mut cluster, loader, 0..40_000);
    cluster.close_worker(loader);
    cluster.wait_for_exit(&[loader]);
    cluster.network.options.round_trip = Duration::from_millis(10);
    cluster.engine_options.timeout = Duration::from_secs(1);
    let worker = cluster.connect_worker();
    let deletes = (0..40).map(|it| Request::DeleteRange(create_range(it * 1000..(it + 1) * 1000)));
    let tags: Vec<_> = deletes.map(|request| cluster.submit(worker, request)).collect();
    let has_completion = |cluster: &Cluster| tags.iter().any(|&tag| !cluster.is_pending(tag));
    assert!(cluster.run_until(Duration::from_secs(60), has_completion));
    cluster.network.set_host_paused(worker, true);
    cluster.run_for(Duration::from_millis(700));
    cluster.network.set_host_paused(worker, false);
    for tag in tags {
        assert_eq!(cluster.wait_for_completion(tag).result, Ok(Response::Deleted(1000)));
    }
}

/// journal/bug-lookup-beside-range-delete.md
#[test]
#[should_panic(expected = "known issue: a range delete delays lookups just before its range")]
fn a_lookup_just_before_a_running_range_delete_takes_few_round_trips() {
    let mut options = create_options(None, 128);
    options.network.round_trip = Duration::from_millis(10);
    let mut cluster = Cluster::new(1, options);
    let [worker, loader] = cluster.connect_workers(2)[..] else { unreachable!() };
    for start in (0..ENTRY_COUNT).step_by(1000) {
        let mut entries = Entries::default();
        (start..start + 1000).for_each(|index| entries.push(&create_key(index + 1), &[7; 900]));
        assert_eq!(cluster.execute(loader, Request::Load(entries)), Ok(Response::Loaded));
    }
    load_entries(&mut cluster, loader, 0..1);
    let tag = cluster.submit(worker, Request::DeleteRange(create_range(1..ENTRY_COUNT)));
    while cluster.is_pending(tag) {
        let lookup = cluster.submit(worker, Request::Get(create_key(0)[..].into()));
        let completion = cluster.wait_for_completion(lookup);
        assert_eq!(completion.result, Ok(Response::Value(Some(create_value(0)[..].into()))));
        assert!(
            completion.round_trips < 40,
            "known issue: a range delete delays lookups just before its range: {completion:?}"
        );
    }
}
