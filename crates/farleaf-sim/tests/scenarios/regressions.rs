//! Bugs that random seeds found, each reduced to a script. journal/simulator.md has their causes.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farleaf_pool::layout::NodeId;
use farleaf_sim::requests::{create_delete, create_get, create_put};
use farleaf_sim::{Cluster, Crash, HostId, KeyOrder, LOCK_RECOVERY_TIME, Load, RequiredEvent};
use farleaf_tree::{Entries, Request};

use crate::support::{
    crash_after_mark, create_key, create_options, execute_all, load_entries, replace_every_server,
    visit_lock_words,
};

fn insert_keys(cluster: &mut Cluster, worker: HostId, indexes: std::ops::Range<u64>) {
    for index in indexes {
        execute_all(cluster, worker, [create_put(&create_key(index), &index.to_le_bytes())]);
    }
}

/// Returns a cluster with small nodes, on which many frames are late.
fn create_unsteady_cluster(seed: u64) -> Cluster {
    let mut options = create_options(Some(4), 4);
    options.server_count = 5;
    options.network.round_trip = Duration::from_millis(5);
    options.network.late_permille = 100;
    Cluster::new(seed, options)
}

#[test]
fn a_slow_scan_returns_short_pages_instead_of_timing_out() {
    let mut options = create_options(Some(4), 4);
    options.network.round_trip = Duration::from_millis(5);
    options.engine.cache_bytes = 0;
    let mut cluster = Cluster::new(1, options);
    let writer = cluster.connect_worker();
    load_entries(&mut cluster, writer, 0..500);
    cluster.engine_options.timeout = Duration::from_millis(400);
    let reader = cluster.connect_worker();
    assert_eq!(cluster.scan_all(reader).len(), 500);
}

#[test]
fn an_allocation_passes_over_a_free_node_that_is_still_locked() {
    let mut cluster = Cluster::new(1, create_options(None, 4));
    let (worker, bystander) = (cluster.connect_worker(), cluster.connect_worker());
    let set_lock_words = |cluster: &Cluster, word| {
        visit_lock_words(cluster, NodeId(3), |lock_word| lock_word.store(word, Relaxed));
    };
    set_lock_words(&cluster, cluster.get_lease(bystander).unwrap().0);
    execute_all(&mut cluster, worker, [create_put(b"label", &[1; 20_000])]);
    assert!(cluster.network.get_event_count("claimed_node_busy") > 0);

    // The claim stays open for as long as the lock does, so the close must give up.
    cluster.close_worker(worker);
    cluster.wait_for_exit(&[worker]);
    assert_eq!(cluster.network.get_event_count("close_timed_out"), 1);
    RequiredEvent::new("close_timed_out").observe_network(&cluster.network);
    set_lock_words(&cluster, 0);
    cluster.finish();
}

#[test]
fn a_read_of_the_root_from_before_it_grew_misleads_no_writer() {
    for seed in 0..300 {
        let mut cluster = create_unsteady_cluster(seed);
        cluster.connect_workers(3);
        Load::from_inserts(KeyOrder::Random(2000), 1, 32).run_requests(&mut cluster, 200);
        cluster.check_history();
    }
}

#[test]
fn claims_are_freed_after_every_server_that_knew_their_lease_has_left() {
    let mut cluster = Cluster::new(1, create_options(Some(4), 4));
    let victim = cluster.connect_worker();
    insert_keys(&mut cluster, victim, 0..20);
    cluster.kill_host(victim, Crash::Immediate);
    assert!(cluster.check_pool().leaked_nodes > 0);
    replace_every_server(&mut cluster);
    assert_eq!(cluster.finish().entries, 20);
    RequiredEvent::new("orphaned_claims_found").observe_network(&cluster.network);
}

#[test]
fn a_cached_parent_that_was_merged_away_is_not_used_for_ever() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(seed, create_options(Some(8), 16));
        let [writer, reader] = cluster.connect_workers(2)[..] else { unreachable!() };
        insert_keys(&mut cluster, writer, 0..200);
        insert_keys(&mut cluster, writer, 100_000..100_200);
        assert_eq!(cluster.scan_all(reader).len(), 400);
        let deletes = (20..200).chain(100_000..100_180).filter(|index| index % 20 != 0);
        execute_all(&mut cluster, writer, deletes.map(|index| create_delete(&create_key(index))));
        cluster.run_for(Duration::from_secs(1));
        insert_keys(&mut cluster, writer, 1000..1400);

        for index in (1000..1400).step_by(10) {
            let tag = cluster.submit(reader, Request::Get(create_key(index)[..].into()));
            let round_trips = cluster.wait_for_completion(tag).round_trips;
            assert!(round_trips <= 12, "seed {seed}: key {index} took {round_trips} round trips");
        }
    }
}

/// Loads ascending keys in batches of `batch_size` until the pool is full. Returns the cluster, whose
/// worker has no cache, and the number of submitted keys.
fn create_full_cluster(batch_size: u64) -> (Cluster, u64) {
    let mut options = create_options(Some(4), 3);
    options.engine.cache_bytes = 0;
    let mut cluster = Cluster::new(1, options);
    let (worker, mut key_count) = (cluster.connect_worker(), 0);
    while cluster.network.get_event_count("pool_full") == 0 {
        let mut entries = Entries::default();
        (key_count..key_count + batch_size).for_each(|index| entries.push(&create_key(index), b""));
        _ = cluster.execute(worker, Request::Load(entries));
        key_count += batch_size;
    }
    cluster.run_for(Duration::from_secs(1));
    (cluster, key_count)
}

#[test]
fn a_chain_of_unposted_leaves_does_not_cost_a_descent_per_leaf() {
    // The chain forms when the last commit that fits leaves no node for the parents of its leaves.
    let find_chain = |batch_size| {
        let (mut cluster, key_count) = create_full_cluster(batch_size);
        let unposted_count = cluster.check_pool().unfinished_splits;
        (unposted_count >= 20).then_some((cluster, key_count, unposted_count))
    };
    let (mut cluster, key_count, unposted_count) =
        (1150..1700).step_by(5).find_map(find_chain).expect("some batch_size leaves a chain");
    let worker = cluster.get_workers()[0];
    for index in (0..key_count).step_by(20) {
        let tag = cluster.submit(worker, Request::Get(create_key(index)));
        let round_trips = u64::from(cluster.wait_for_completion(tag).round_trips);
        // A descent takes at least 6 round trips.
        assert!(round_trips <= 4 * unposted_count, "{round_trips} for {unposted_count} leaves");
    }
}

#[test]
fn a_stale_reader_sees_the_writes_to_a_leaf_that_filled_up_between_its_mark_and_its_freeze() {
    // Each group of six keys shares a long prefix, so a leaf holds them only in its smallest blocks.
    let create_grouped_key = |index: u8| [&[index / 6][..], &[0; 60], &[index]].concat();
    let store_keys = |cluster: &mut Cluster, worker, key_count, value: &[u8]| {
        for key in (0..key_count).map(create_grouped_key) {
            execute_all(cluster, worker, [create_put(&key, value)]);
        }
    };
    let mut options = create_options(None, 4);
    // The stores must end before the sweep of `writer` finds the mark.
    options.network.round_trip = Duration::from_micros(10);
    let mut cluster = Cluster::new(1, options);
    let [writer, reader, merger] = cluster.connect_workers(3)[..] else { unreachable!() };
    store_keys(&mut cluster, writer, 120, &[1; 8]);
    cluster.scan_all(reader);
    // While it is paused, its cache keeps naming the leaf that is merged away.
    cluster.network.set_host_paused(reader, true);
    let deletes = (0..120).map(|index| create_delete(&create_grouped_key(index)));
    crash_after_mark(&mut cluster, merger, deletes);
    store_keys(&mut cluster, writer, 72, &[2; 8]);
    // Splices keep the block size, although a new layout would choose larger blocks for these values.
    store_keys(&mut cluster, writer, 72, &[3; 16]);
    cluster.run_for(Duration::from_secs(2));
    store_keys(&mut cluster, writer, 72, &[4; 16]);
    cluster.network.set_host_paused(reader, false);
    execute_all(&mut cluster, reader, (0..72).map(|index| create_get(&create_grouped_key(index))));
    cluster.finish();
}

#[test]
fn a_holder_drops_the_rerouted_writes_of_a_crashed_sender() {
    let mut event = RequiredEvent::new("stale_operation_declined");
    for seed in 0..8 {
        let mut options = create_options(Some(4), 8);
        options.network.round_trip = Duration::from_millis(5);
        options.network.late_permille = 30;
        options.engine.cache_bytes = 0;
        let mut cluster = Cluster::new(seed, options);
        let workers = cluster.connect_workers(4);
        let mut load = Load::from_inserts(KeyOrder::Ascending, 1, 400);
        load.budget = 6000;
        load.run_for(&mut cluster, Duration::from_millis(200 + 50 * seed));
        while workers.iter().all(|&it| cluster.get_statistics(it).delegated_served == 0) {
            assert!(load.budget > 0, "seed {seed} has delegated no write");
            load.run_for(&mut cluster, Duration::from_millis(10));
        }
        let holder = cluster.find_busiest_holder();
        for sender in workers.into_iter().filter(|&worker| worker != holder) {
            cluster.kill_host(sender, Crash::Immediate);
        }
        cluster.run_for(LOCK_RECOVERY_TIME);
        cluster.settle_killed_requests();
        cluster.scan_all(holder);
        cluster.run_for(Duration::from_secs(10));
        cluster.finish();
        event.observe_network(&cluster.network);
    }
}

/// Each reset ends the lease of every worker, which keeps its scratch slots for 3 s.
#[test]
fn ended_leases_never_take_the_last_scratch_slots() {
    for interval_ms in [5, 20, 100] {
        let mut cluster = Cluster::new(interval_ms, create_options(None, 4));
        let (workers, server) = (cluster.connect_workers(6), cluster.get_servers()[0]);
        insert_keys(&mut cluster, workers[0], 0..10);
        for _ in 0..100 {
            workers.iter().for_each(|&worker| cluster.network.reset_connections(worker, server));
            cluster.run_for(Duration::from_millis(interval_ms));
        }
        cluster.wait_for_recovery();
        assert_eq!(cluster.finish().entries, 10);
        RequiredEvent::new("reserved_slot_refused").observe_network(&cluster.network);
    }
}

/// A batch that a full pool refuses is committed one write at a time, which here takes seconds.
#[test]
fn a_holder_drops_the_writes_of_a_crashed_sender_from_a_batch_that_it_commits_singly() {
    let mut cluster = Cluster::new(1, create_options(None, 3));
    let [holder, sender] = cluster.connect_workers(2)[..] else { unreachable!() };
    cluster.fill_pool(holder);
    let is_stored = |&key: &u8| cluster.execute(holder, create_put(&[0xff, key], b"old")).is_ok();
    let keys: Vec<_> = (0..120).take_while(is_stored).map(|key| [0xff, key]).collect();
    assert_eq!(keys.len(), 120);
    cluster.network.options.round_trip = Duration::from_millis(20);
    // The holder starts first, or the sender could win the lock and keep it.
    for step in 0.. {
        if cluster.get_statistics(holder).delegated_served >= 3 {
            break;
        }
        assert!(step < 100, "the holder does not serve the sender");
        (0..3).for_each(|key| _ = cluster.submit(holder, create_put(&keys[key], b"old")));
        if step > 2 {
            cluster.submit(sender, create_put(&keys[0], b"old"));
        }
        cluster.run_for(Duration::from_millis(40));
    }
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    let initial_count = cluster.network.get_event_count("pool_full");
    for key in &keys {
        cluster.submit(sender, create_put(key, b"new"));
        cluster.submit(sender, create_put(&[0xfe, key[1]], &[key[1]; 60]));
    }
    cluster.wait_until(|cluster| cluster.network.get_event_count("pool_full") > initial_count);
    cluster.run_for(Duration::from_millis(300));
    cluster.kill_host(sender, Crash::Immediate);

    let mut count_new_values = |delay| {
        cluster.run_for(delay);
        cluster.scan_all(holder).iter().filter(|(_, value)| value == b"new").count()
    };
    let new_count = count_new_values(LOCK_RECOVERY_TIME);
    assert_eq!(count_new_values(Duration::from_secs(10)), new_count);
    assert!((1..keys.len() / 2).contains(&new_count), "new_count is {new_count}");
    cluster.finish();
}
