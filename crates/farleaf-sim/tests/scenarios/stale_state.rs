//! A worker acts on what it has kept in memory, while other workers have changed the pool.

use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_sim::requests::{create_delete, create_get, create_put};
use farleaf_sim::{Cluster, Crash, Cut, Direction, HostId, LOCK_RECOVERY_TIME};
use farleaf_tree::{Condition, Request, Response, Write};

use crate::support::{
    create_key, create_options, create_range, create_value, execute_all, get_value, load_entries,
    replace_every_server,
};

/// No pause in these tests ends a lease with this timeout.
const LONG_LEASE_TIMEOUT: Duration = Duration::from_secs(20);

/// Submits overlapping writes to `holder` for several commits, so that it keeps the only leaf locked.
fn start_holding_leaf(cluster: &mut Cluster, holder: HostId) {
    for index in 0..10 {
        let puts = (0..4).map(|key| create_put(&[key], &create_value(index)));
        execute_all(cluster, holder, puts);
    }
}

#[test]
fn a_fenced_holder_does_not_answer_from_its_copy_of_the_leaf() {
    let insert = Write {
        key: b"deleted"[..].into(),
        value: Some(b"inserted"[..].into()),
        condition: Condition::Absent,
        return_previous: true,
    };
    // In the copy of the holder, neither of these changes anything.
    for request in [Request::Write(insert), create_delete(b"stored")] {
        let mut cluster = Cluster::new(1, create_options(None, 4));
        let [holder, other] = cluster.connect_workers(2)[..] else { unreachable!() };
        execute_all(&mut cluster, holder, [create_put(b"deleted", b"old")]);
        start_holding_leaf(&mut cluster, holder);
        // With this clock, the holder neither unlocks its idle leaf nor notices the cut.
        cluster.network.set_host_clock_speed(holder, 1);
        let cut = Cut { host: Some(holder), server: None, direction: None };
        cluster.network.add_cut(cut);
        let lease = cluster.get_lease(holder).unwrap();
        assert!(cluster.list_lock_holders().contains(&lease));
        execute_all(
            &mut cluster,
            other,
            [create_delete(b"deleted"), create_put(b"stored", b"new")],
        );
        assert_eq!(cluster.get_lease(holder), Some(lease));

        let tag = cluster.submit(holder, request);
        cluster.run_for(Duration::from_millis(500));
        cluster.network.heal_cut(cut);
        cluster.network.set_host_clock_speed(holder, 100);
        let result = cluster.wait_for_completion(tag).result;
        let is_current = matches!(result, Ok(Response::Written { applied: true, .. }) | Err(_));
        assert!(is_current, "{result:?}");
        cluster.finish();
    }
}

#[test]
fn a_lookup_does_not_share_a_read_that_was_posted_before_it_began() {
    for seeded_bug in [None, Some(SeededBug("share-earlier-read"))] {
        let mut options = create_options(None, 4);
        options.network.seeded_bug = seeded_bug;
        let mut cluster = Cluster::new(1, options);
        let [reader, writer] = cluster.connect_workers(2)[..] else { unreachable!() };
        load_entries(&mut cluster, writer, 0..2000);
        let key = create_key(1000);
        get_value(&mut cluster, reader, &key);
        let cut = Cut { host: Some(reader), server: None, direction: Some(Direction::Replies) };
        cluster.network.add_cut(cut);
        cluster.submit(reader, create_get(&key));
        execute_all(&mut cluster, writer, [create_put(&key, &create_value(0))]);
        let tag = cluster.submit(reader, create_get(&key));
        cluster.run_for(Duration::from_millis(1));
        cluster.network.heal_cut(cut);
        let current = Ok(Response::Value(Some(create_value(0)[..].into())));
        assert_eq!(cluster.wait_for_completion(tag).result != current, seeded_bug.is_some());
    }
}

#[test]
fn a_write_does_not_run_again_after_the_slot_of_its_dead_holder_is_reused() {
    let mut options = create_options(None, 4);
    options.network.memory.lease_timeout = LONG_LEASE_TIMEOUT;
    options.engine.timeout = LONG_LEASE_TIMEOUT;
    let mut cluster = Cluster::new(1, options);
    let [holder, sender, other] = cluster.connect_workers(3)[..] else { unreachable!() };
    // Each worker lists the leases of the others in this time.
    cluster.run_for(Duration::from_secs(1));
    start_holding_leaf(&mut cluster, holder);
    let tag = cluster.submit(sender, create_put(b"parcel", b"first"));
    cluster.wait_until(|cluster| cluster.get_statistics(holder).delegated_served > 0);
    let commit_count = cluster.get_statistics(holder).commits;
    cluster.wait_until(|cluster| cluster.get_statistics(holder).commits > commit_count);
    cluster.network.set_host_paused(sender, true);
    cluster.run_for(Duration::from_millis(20));
    assert_eq!(get_value(&mut cluster, other, b"parcel").as_deref(), Some(&b"first"[..]));

    cluster.kill_host(holder, Crash::Immediate);
    execute_all(&mut cluster, other, [create_put(b"parcel", b"second")]);
    cluster.wait_for_released_leases();
    // The first free slot is that of the holder. It had the answer and the proof of the delivery.
    cluster.connect_worker();
    assert!(cluster.is_pending(tag));
    cluster.network.set_host_paused(sender, false);
    cluster.wait_for_completion(tag);
    assert_eq!(get_value(&mut cluster, other, b"parcel").as_deref(), Some(&b"second"[..]));
    cluster.finish();
}

/// A recoverer posts the leaves of a crashed worker while its sweep merges one of them away. Both wait
/// for the parent, and get its lock in a random order.
#[test]
fn a_post_that_waited_for_its_parent_does_not_revive_a_merged_leaf() {
    for seed in 0..60 {
        let mut options = create_options(Some(4), 4);
        options.network.memory.lease_timeout = LONG_LEASE_TIMEOUT;
        options.network.round_trip = Duration::from_micros(100);
        options.network.jitter_percent = 50;
        let mut cluster = Cluster::new(seed, options);
        let [creator, merger] = cluster.connect_workers(2)[..] else { unreachable!() };
        load_entries(&mut cluster, creator, 0..6);
        // The claims on the new leaves are still open, so their recovery posts them again.
        cluster.run_for(Duration::from_millis(2));
        cluster.network.set_host_paused(creator, true);
        for index in 0..5 {
            cluster.submit(merger, create_delete(&create_key(index)));
        }
        cluster.wait_until(|cluster| cluster.network.get_event_count("merge_marked") > 0);
        // The unlock of the parent never arrives.
        cluster.network.add_cut(Cut { host: Some(merger), ..Cut::default() });
        cluster.network.set_host_paused(merger, true);
        cluster.kill_host(creator, Crash::Immediate);

        cluster.connect_worker();
        cluster.run_for(LOCK_RECOVERY_TIME);
        cluster.kill_host(merger, Crash::Immediate);
        cluster.run_for(Duration::from_millis(300));
        let report = cluster.check_pool();
        assert!(report.ok, "seed {seed}: {report:?}");
        cluster.finish();
    }
}

/// Returns a tree of 8 entries, and leaves that were written and never linked. No member knows the
/// lease that has claimed them, so the sweep of each worker recovers them.
fn create_orphaned_leaves(seed: u64, capacity_mib: u64) -> Cluster {
    let mut options = create_options(Some(4), capacity_mib);
    options.network.memory.lease_timeout = LONG_LEASE_TIMEOUT;
    let mut cluster = Cluster::new(seed, options);
    let victim = cluster.connect_worker();
    load_entries(&mut cluster, victim, 0..8);
    cluster.run_for(Duration::from_secs(1));
    let initial = cluster.get_statistics(victim);
    for index in 8..100 {
        cluster.submit(victim, create_put(&create_key(index), b""));
    }
    cluster.wait_until(|cluster| cluster.get_statistics(victim).splits > initial.splits);
    // The frames with the new leaves arrive, and the commit that links them is never sent.
    cluster.run_for(cluster.network.options.round_trip / 2);
    cluster.network.set_host_paused(victim, true);
    cluster.run_for(Duration::from_millis(10));
    assert_eq!(cluster.get_statistics(victim).commits, initial.commits);
    cluster.kill_host(victim, Crash::Immediate);
    replace_every_server(&mut cluster);
    cluster
}

#[test]
fn two_recoverers_never_post_a_leaf_that_was_not_linked() {
    let mut contended_count = 0;
    for seed in 0..20 {
        let mut cluster = create_orphaned_leaves(seed, 4);
        let workers = cluster.connect_workers(3);
        workers[1..].iter().for_each(|&worker| cluster.network.set_host_paused(worker, true));
        let lease = cluster.get_lease(workers[0]).unwrap();
        let find_lock = |cluster: &Cluster| {
            cluster.network.list_lock_words().into_iter().find(|word| word.holder == lease)
        };
        cluster.wait_until(|cluster| find_lock(cluster).is_some());
        // The first recoverer receives the requests for its locks before the reply that grants them.
        let server = find_lock(&cluster).map(|word| word.server);
        let cut = Cut { host: Some(workers[0]), server, direction: Some(Direction::Replies) };
        cluster.network.add_cut(cut);
        workers[1..].iter().for_each(|&worker| cluster.network.set_host_paused(worker, false));
        cluster.run_for(Duration::from_millis(400));
        cluster.network.heal_cut(cut);
        contended_count += u32::from(cluster.network.get_event_count("lock_retried") > 0);
        cluster.run_for(Duration::from_secs(1));
        assert_eq!(cluster.finish().entries, 8, "seed {seed}");
    }
    assert!(contended_count > 0, "no two recoverers needed the same leaf");
}

/// This pool has fewer allocation tables than one step of the sweep settles. So one worker repairs
/// each leaf twice at once, and the second repair waits for the latch of the first.
#[test]
fn two_repairs_in_one_worker_never_post_a_leaf_that_was_not_linked() {
    let mut cluster = create_orphaned_leaves(1, 3);
    let leaked_count = cluster.check_pool().leaked_nodes;
    cluster.connect_worker();
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.network.get_event_count("linked_node_repaired"), 0);
    let decision_count = cluster.network.get_event_count("unlinked_node_freed");
    assert!(leaked_count > 0 && decision_count > leaked_count, "{decision_count}, {leaked_count}");
    assert_eq!(cluster.finish().entries, 8);
}

/// The sweep of a paused worker resumes with listings that lack the lease of a new writer. That writer
/// is paused after each verb of its first large value.
#[test]
fn the_claims_of_a_lease_that_is_not_listed_yet_are_not_orphaned() {
    for (seed, verb_count) in (0..).zip((0..100).cycle().take(200)) {
        let mut options = create_options(None, 3);
        options.network.memory.lease_timeout = LONG_LEASE_TIMEOUT;
        let mut cluster = Cluster::new(seed, options);
        let sweeper = cluster.connect_worker();
        cluster.run_for(Duration::from_millis(20));
        cluster.network.set_host_paused(sweeper, true);
        cluster.run_for(Duration::from_millis(200));
        let writer = cluster.connect_worker();
        cluster.submit(writer, create_put(b"label", &[1; 9000]));
        cluster.run_verbs(writer, verb_count);
        cluster.network.set_host_paused(writer, true);
        cluster.network.set_host_paused(sweeper, false);
        cluster.run_for(Duration::from_millis(50));
        cluster.network.set_host_paused(writer, false);
        assert_eq!(cluster.finish().entries, 1);
    }
}

/// The leaves in the caches of the writers have been freed, and another worker keeps them locked as its
/// spare nodes. It declines each write that it gets for them.
#[test]
fn a_declined_write_does_not_keep_its_route_to_a_freed_leaf() {
    let mut retry_counts = Vec::new();
    for seed in 0..10 {
        let mut options = create_options(Some(4), 3);
        options.network.memory.scratch_slot_bytes = 2 << 20;
        let mut cluster = Cluster::new(seed, options);
        let (other, writers) = (cluster.connect_worker(), cluster.connect_workers(30));
        let keys: Vec<_> = (0..30).map(|index| create_key(40 * index)).collect();
        load_entries(&mut cluster, other, 0..1200);
        cluster.run_for(Duration::from_secs(2));
        for (&writer, key) in writers.iter().zip(&keys).cycle().take(90) {
            get_value(&mut cluster, writer, key);
        }
        execute_all(&mut cluster, other, [Request::DeleteRange(create_range(0..1200))]);
        cluster.run_for(Duration::from_millis(300));
        load_entries(&mut cluster, other, 10_000..10_400);
        for (&writer, key) in writers.iter().zip(&keys) {
            let initial_count = cluster.network.get_event_count("operation_retried");
            execute_all(&mut cluster, writer, [create_put(key, b"")]);
            retry_counts.push(cluster.network.get_event_count("operation_retried") - initial_count);
        }
        cluster.finish();
    }
    let max_retry_count = retry_counts.into_iter().max().unwrap();
    assert!((1..=8).contains(&max_retry_count), "a write was declined {max_retry_count} times");
}

/// A read of the parent is delayed, so that a route to a leaf that has been merged since enters the cache
/// while a later lookup follows a left link.
#[test]
fn a_late_route_to_an_absorbed_leaf_does_not_count_as_a_left_link() {
    for step_count in 2..12 {
        let mut cluster = Cluster::new(1, create_options(None, 8));
        let [reader, writer] = cluster.connect_workers(2)[..] else { unreachable!() };
        let (key, step) = (create_key(600), cluster.network.options.round_trip / 4);
        load_entries(&mut cluster, writer, 2999..3000);
        get_value(&mut cluster, reader, &create_key(2999));
        // Its sweep would otherwise refresh its cache.
        cluster.network.set_host_paused(reader, true);
        load_entries(&mut cluster, writer, 0..2999);
        cluster.run_for(Duration::from_millis(100));
        cluster.network.set_host_paused(reader, false);
        cluster.submit(reader, create_get(&create_key(601)));
        cluster.run_for(step * step_count);
        let cut = Cut { host: Some(reader), server: None, direction: Some(Direction::Replies) };
        cluster.network.add_cut(cut);
        cluster.execute(writer, Request::DeleteRange(create_range(300..900))).unwrap();
        cluster.wait_until(|cluster| cluster.get_statistics(writer).merges > 0);
        cluster.run_for(Duration::from_millis(20));
        cluster.execute(writer, create_put(&key, b"new")).unwrap();

        let tag = cluster.submit(reader, create_get(&key));
        cluster.run_for(step / 10);
        cluster.network.heal_cut(cut);

        let expected = Ok(Response::Value(Some(b"new"[..].into())));
        assert_eq!(cluster.wait_for_completion(tag).result, expected, "step_count is {step_count}");
    }
}
