//! Work that was left unfinished: unposted leaves in a full pool, and merges that nobody runs.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_pool::layout::NodeId;
use farleaf_sim::requests::{ALL_KEYS, create_delete, create_put};
use farleaf_sim::{Cluster, Crash, HostId, RequiredEvent};
use farleaf_tree::{Error, Request, Response};

use crate::support::{
    crash_after_mark, create_key, create_long_chain, create_options, execute_all, load_entries,
    replace_every_server, visit_lock_words,
};

#[test]
fn an_ascending_scan_follows_a_chain_of_unposted_leaves_in_linear_time() {
    let (mut cluster, unposted_count) = create_long_chain(3, None);
    let worker = cluster.get_workers()[0];
    let tag =
        cluster.submit(worker, Request::Scan { range: ALL_KEYS, reverse: false, limit: 10_000 });
    let completion = cluster.wait_for_completion(tag);
    let round_trips = u64::from(completion.round_trips);
    assert!(matches!(completion.result, Ok(Response::Page { is_last: true, .. })));
    assert!(round_trips <= 4 * unposted_count, "{round_trips} for {unposted_count} leaves");
    RequiredEvent::new("read_followed_abandoned_chain").observe_network(&cluster.network);
    cluster.finish();
}

#[test]
fn a_post_that_a_full_pool_refuses_is_repeated_only_by_the_sweep() {
    let (mut cluster, _) = create_long_chain(3, None);
    cluster.run_for(Duration::from_secs(60));
    let abandoned_count = cluster.network.get_event_count("post_abandoned");
    // The sweep of one worker takes at most 20 steps per second.
    assert!((2..=1200).contains(&abandoned_count), "{abandoned_count}");
}

#[test]
fn the_sweep_of_a_deep_tree_finishes_a_merge_whose_records_have_left_the_pool() {
    for first_index in [0, 2000, 4000] {
        let mut cluster = Cluster::new(1, create_options(Some(4), 12));
        let victim = cluster.connect_worker();
        load_entries(&mut cluster, victim, 0..6000);
        let deletes = (first_index..first_index + 8).map(|index| create_delete(&create_key(index)));
        crash_after_mark(&mut cluster, victim, deletes);
        replace_every_server(&mut cluster);
        assert!(cluster.check_pool().unfinished_merges > 0);
        cluster.connect_worker();
        cluster.run_for(Duration::from_secs(50));
        assert_eq!(cluster.check_pool().unfinished_merges, 0, "first_index is {first_index}");
        cluster.finish();
    }
}

#[test]
fn short_sessions_on_a_slow_network_sweep_the_whole_tree_together() {
    for first_index in [0, 3000, 5990] {
        let mut options = create_options(Some(4), 12);
        options.network.round_trip = Duration::from_millis(5);
        let mut cluster = Cluster::new(1, options);
        let victim = cluster.connect_worker();
        load_entries(&mut cluster, victim, 0..6000);
        let deletes = (first_index..first_index + 8).map(|index| create_delete(&create_key(index)));
        crash_after_mark(&mut cluster, victim, deletes);
        replace_every_server(&mut cluster);
        assert!(cluster.check_pool().unfinished_merges > 0);
        cluster.engine_options.cache_bytes = 0;
        // Each session sweeps about half of the tree.
        for _ in 0..16 {
            let worker = cluster.connect_worker();
            cluster.run_for(Duration::from_secs(12));
            cluster.close_worker(worker);
        }
        assert_eq!(cluster.check_pool().unfinished_merges, 0, "first_index is {first_index}");
    }
}

/// Returns a deep tree of 2,000 keys on a slow network, and a worker without a cache.
fn create_slow_cluster() -> (Cluster, HostId) {
    let mut options = create_options(Some(4), 8);
    options.network.round_trip = Duration::from_millis(5);
    options.engine.cache_bytes = 0;
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    load_entries(&mut cluster, worker, 0..2000);
    cluster.run_for(Duration::from_secs(1));
    (cluster, worker)
}

#[test]
fn a_range_delete_empties_many_small_parents_at_once() {
    let (mut cluster, worker) = create_slow_cluster();
    let (parent_count, start) =
        (cluster.check_pool().nodes_by_level[1], cluster.network.get_time());
    assert_eq!(
        cluster.execute(worker, Request::DeleteRange(ALL_KEYS)),
        Ok(Response::Deleted(2000))
    );
    let round_trips = (cluster.network.get_time() - start).as_millis() as u64 / 5;
    assert!(round_trips <= 4 * parent_count, "{round_trips} for {parent_count} parents");
    cluster.finish();
}

/// Scans 500 empty leaves from a worker with `seeded_bug`, after `delay`.
fn scan_empty_leaves(seeded_bug: Option<SeededBug>, delay: Duration) -> Result<(), Error> {
    let (mut cluster, worker) = create_slow_cluster();
    let deletes = (0..1999).map(|index| create_delete(&create_key(index)));
    execute_all(&mut cluster, worker, deletes);
    // The merges of the empty leaves are left to the sweep.
    cluster.kill_host(worker, Crash::Immediate);
    let usual_timeout = cluster.engine_options.timeout;
    cluster.engine_options.timeout = Duration::from_millis(400);
    cluster.network.options.seeded_bug = seeded_bug;
    let reader = cluster.connect_worker();
    cluster.network.options.seeded_bug = None;
    cluster.run_for(delay);
    let start = cluster.network.get_time();
    let page =
        cluster.execute(reader, Request::Scan { range: ALL_KEYS, reverse: false, limit: 1 })?;
    assert!(matches!(page, Response::Page { entries, .. } if entries.len() == 1));
    let has_outlasted_timeout = cluster.network.get_time() - start > cluster.engine_options.timeout;
    assert!(has_outlasted_timeout || seeded_bug.is_none());
    cluster.close_worker(reader);
    cluster.wait_for_exit(&[reader]);
    cluster.engine_options.timeout = usual_timeout;
    cluster.connect_worker();
    cluster.finish();
    Ok(())
}

#[test]
fn a_scan_over_many_empty_leaves_does_not_time_out() {
    assert_eq!(scan_empty_leaves(Some(SeededBug("skip-sweep")), Duration::ZERO), Ok(()));
}

/// The sweep starts at a random leaf (journal/bug-sweep-ends-long-scan.md).
#[test]
fn a_scan_over_many_empty_leaves_does_not_time_out_beside_a_sweep() {
    for delay_ms in (0..2000).step_by(50) {
        let result = scan_empty_leaves(None, Duration::from_millis(delay_ms));
        assert_eq!(result, Ok(()), "delay_ms is {delay_ms}");
    }
}

/// Returns a cluster in which the turns of all 11 live workers have come, and a lease is not yet settled.
fn start_long_settlement() -> Cluster {
    let mut options = create_options(Some(16), 64);
    options.network.round_trip = Duration::from_millis(40);
    // The repair then takes a round trip per leaf.
    options.network.seeded_bug = Some(SeededBug("follow-links-singly"));
    options.network.memory.scratch_slot_bytes = 2 << 20;
    let mut cluster = Cluster::new(1, options);
    let victim = cluster.connect_workers(12)[0];
    load_entries(&mut cluster, victim, 0..100);
    for index in 100..6000 {
        cluster.submit(victim, create_put(&create_key(index), b""));
    }
    // The next split starts once the previous one has linked its leaves.
    cluster.wait_until(|cluster| cluster.get_statistics(victim).splits > 100);
    let split_count = cluster.get_statistics(victim).splits;
    cluster.wait_until(|cluster| cluster.get_statistics(victim).splits > split_count + 50);
    cluster.kill_host(victim, Crash::Immediate);
    cluster.run_for(Duration::from_secs(7));
    assert_eq!(cluster.network.get_event_count("lease_settled"), 0);
    cluster
}

#[test]
fn only_one_live_worker_settles_an_ended_lease() {
    let mut cluster = start_long_settlement();
    cluster.wait_until(|cluster| cluster.network.get_event_count("lease_settled") > 0);
    // Every worker's sweep repairs the unposted nodes that it finds. Only a recoverer repairs others.
    let get_counts = |worker| cluster.network.get_fabric(worker).get_event_counts();
    let mut recoverers: Vec<_> = cluster.get_workers().into_iter().map(get_counts).collect();
    recoverers
        .retain(|counts| counts.get("linked_node_repaired") > counts.get("unposted_node_found"));
    assert_eq!(recoverers.len(), 1, "{recoverers:?}");
    let retry_count = recoverers[0].get("lock_retried").copied().unwrap_or(0);
    assert!(retry_count < 100, "retry_count is {retry_count}");
    assert_eq!(cluster.network.get_event_count("settlement_awaited"), 10);
    cluster.finish();
}

#[test]
fn a_waiting_worker_replaces_a_recoverer_that_crashes() {
    let mut cluster = start_long_settlement();
    let get_commit_count = |worker: &HostId| cluster.get_statistics(*worker).commits;
    let recoverer = cluster.get_workers().into_iter().max_by_key(get_commit_count).unwrap();
    cluster.kill_host(recoverer, Crash::Machine);
    // The sweep would take minutes to post the remaining leaves.
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(cluster.check_pool().unfinished_splits, 0);
    cluster.finish();
}

/// Another worker could otherwise merge and free the leaf, and the downlink would then name a free node.
#[test]
fn a_write_does_not_unlock_a_leaf_that_waits_for_its_downlink() {
    let mut cluster = Cluster::new(1, create_options(Some(4), 4));
    let [writer, blocker] = cluster.connect_workers(2)[..] else { unreachable!() };
    let store_keys = |cluster: &mut Cluster, key_count| {
        for index in 0..key_count {
            cluster.execute(writer, create_put(&create_key(index), b"")).unwrap();
        }
    };
    let count_locks = |cluster: &mut Cluster| {
        // The writer returns its spare nodes.
        cluster.run_for(Duration::from_secs(2));
        let lease = cluster.get_lease(writer);
        cluster.network.list_lock_words().iter().filter(|it| Some(it.holder) == lease).count()
    };
    let set_root_lock = |cluster: &Cluster, value| {
        visit_lock_words(cluster, NodeId(1), |word| word.store(value, Relaxed));
    };
    set_root_lock(&cluster, cluster.get_lease(blocker).unwrap().0);
    store_keys(&mut cluster, 5);
    assert_eq!((cluster.get_statistics(writer).splits, count_locks(&mut cluster)), (1, 1));

    store_keys(&mut cluster, 1);

    assert_eq!(count_locks(&mut cluster), 1);
    set_root_lock(&cluster, 0);
    assert_eq!(count_locks(&mut cluster), 0);
    cluster.finish();
}
