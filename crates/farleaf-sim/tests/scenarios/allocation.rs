//! Commits that wait for allocation tables, and the recovery of unfinished work.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farleaf_pool::layout::NodeId;
use farleaf_pool::{Allocator, Priority};
use farleaf_sim::requests::{ALL_KEYS, create_delete, create_put};
use farleaf_sim::{Cluster, Crash, HostId, KeyOrder, LOCK_RECOVERY_TIME, Load, RequiredEvent};
use farleaf_tree::{Condition, Request, Write};

use crate::raw_peer::RawPeer;
use crate::support::{
    create_key, create_options, execute_all, get_value, load_entries, visit_lock_words,
};

/// The index of an allocation table in its shard.
const TABLE: NodeId = NodeId(0);

/// Locks every free table for the lease of `bystander`, which never unlocks one. Returns whether it
/// has all of them.
fn lock_tables(cluster: &Cluster, bystander: HostId) -> bool {
    let (lease, mut has_all) = (cluster.get_lease(bystander).unwrap().0, true);
    visit_lock_words(cluster, TABLE, |word| {
        _ = word.compare_exchange(0, lease, Relaxed, Relaxed);
        has_all &= word.load(Relaxed) == lease;
    });
    has_all
}

fn unlock_tables(cluster: &Cluster) {
    visit_lock_words(cluster, TABLE, |word| word.store(0, Relaxed));
}

/// Returns a cluster in which a commit of the writes of several workers waits for new nodes, the
/// holder that runs it, and the other workers that have written.
fn create_stalled_commit(seed: u64) -> (Cluster, HostId, Vec<HostId>) {
    let mut cluster = Cluster::new(seed, create_options(Some(16), 4));
    let mut senders = cluster.connect_workers(4);
    let mut load = Load::from_inserts(KeyOrder::Ascending, 1, 8);
    load.run_requests(&mut cluster, 500);
    let holder = cluster.find_busiest_holder();
    senders.retain(|&worker| worker != holder);
    let bystander = cluster.connect_worker();
    cluster.wait_until(|cluster| lock_tables(cluster, bystander));
    let count_served = |cluster: &Cluster, worker| cluster.get_statistics(worker).delegated_served;
    let mut served_counts =
        senders.iter().map(|&it| count_served(&cluster, it)).collect::<Vec<_>>().into_iter();
    for index in 0..500_u64 {
        let key = [[0xff; 8], index.to_be_bytes()].concat();
        cluster.submit(senders[index as usize % senders.len()], create_put(&key, b""));
    }
    cluster.run_for(Duration::from_millis(100));
    assert!(cluster.get_pending_count(None) > 0, "the stock of spare nodes was sufficient");
    // The tail may have been handed off to a sender.
    senders.retain(|&worker| Some(count_served(&cluster, worker)) == served_counts.next());
    (cluster, holder, senders)
}

#[test]
fn a_stalled_commit_that_nobody_waits_for_frees_its_leaf() {
    let has_kept_tail = |(_, _, senders): &(_, _, Vec<_>)| senders.len() == 3;
    let (mut cluster, holder, senders) =
        (0..20).map(create_stalled_commit).find(has_kept_tail).unwrap();
    senders.iter().for_each(|&sender| cluster.kill_host(sender, Crash::Immediate));
    let tag = cluster.submit(holder, create_delete(&[0xff; 20]));
    cluster.run_for(LOCK_RECOVERY_TIME);
    assert!(!cluster.is_pending(tag) && cluster.wait_for_completion(tag).result.is_ok());
    unlock_tables(&cluster);
    cluster.finish();
}

#[test]
fn a_stalled_commit_does_not_publish_the_writes_of_a_crashed_sender() {
    let mut event = RequiredEvent::new("commit_cancelled");
    for (seed, crash) in (0..6).zip([Crash::Immediate, Crash::Machine].into_iter().cycle()) {
        let (mut cluster, _, senders) = create_stalled_commit(seed);
        let reader = cluster.connect_worker();
        // The writes of the other senders must still succeed.
        cluster.kill_host(senders[0], crash);
        cluster.run_for(LOCK_RECOVERY_TIME);
        cluster.settle_killed_requests();
        cluster.scan_all(reader);
        unlock_tables(&cluster);
        cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
        assert!(cluster.take_completions().all(|completion| completion.result.is_ok()));
        cluster.finish();
        event.observe_network(&cluster.network);
    }
}

#[test]
fn a_stalled_commit_does_not_publish_delegated_writes_that_have_timed_out() {
    let (mut cluster, holder, _) = create_stalled_commit(1);
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    assert!(cluster.get_counts().unknown > 0);
    let entry_count = cluster.scan_all(holder).len();
    unlock_tables(&cluster);
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.finish().entries, entry_count as u64);
}

#[test]
fn a_stalled_commit_does_not_publish_a_local_write_that_has_timed_out() {
    let mut cluster = Cluster::new(1, create_options(None, 4));
    let [worker, bystander] = cluster.connect_workers(2)[..] else { unreachable!() };
    cluster.wait_until(|cluster| lock_tables(cluster, bystander));
    assert!(cluster.execute(worker, create_put(b"label", &[1; 20_000])).is_err());
    unlock_tables(&cluster);
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.finish().entries, 0);
}

/// Returns a store of a large value whose condition fails.
fn create_refused_store() -> Request {
    let (key, value) = (b"label"[..].into(), Some([1; 20_000][..].into()));
    Request::Write(Write { key, value, condition: Condition::Present, return_previous: false })
}

/// The batch waits for the nodes of a value that it does not store, so its commit changes one block only.
#[test]
fn a_write_that_has_timed_out_beside_a_refused_large_value_is_not_published() {
    let mut cluster = Cluster::new(1, create_options(None, 4));
    let [worker, bystander] = cluster.connect_workers(2)[..] else { unreachable!() };
    cluster.wait_until(|cluster| lock_tables(cluster, bystander));
    cluster.submit(worker, create_refused_store());
    assert!(cluster.execute(worker, create_put(b"parcel", b"late")).is_err());
    unlock_tables(&cluster);
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.finish().entries, 0);
}

#[test]
fn a_refused_large_value_returns_its_nodes() {
    let mut cluster = Cluster::new(1, create_options(None, 4));
    let worker = cluster.connect_worker();
    execute_all(&mut cluster, worker, [create_refused_store()]);
    cluster.run_for(Duration::from_secs(1));
    let report = cluster.check_pool();
    assert_eq!(report.spare_nodes + report.leaked_nodes, 0, "{report:?}");
}

#[test]
fn a_queued_delegated_write_is_not_published_after_a_short_timeout() {
    for seed in 0..20 {
        let mut options = create_options(None, 4);
        options.engine.timeout = Duration::from_millis(20);
        let mut cluster = Cluster::new(seed, options);
        let [holder, sender, bystander] = cluster.connect_workers(3)[..] else { unreachable!() };
        // This varies the time until the queues are next pruned.
        cluster.run_for(Duration::from_millis(seed * 7 % 100));
        cluster.wait_until(|cluster| lock_tables(cluster, bystander));
        cluster.submit(holder, create_put(b"label", &[1; 20_000]));
        cluster.run_for(Duration::from_millis(5));
        assert!(cluster.execute(sender, create_put(b"parcel", b"late")).is_err());
        unlock_tables(&cluster);
        cluster.run_for(Duration::from_secs(1));
        assert_eq!(get_value(&mut cluster, bystander, b"parcel"), None, "seed {seed}");
    }
}

#[test]
fn a_holder_notices_the_crash_of_a_sender_that_it_has_never_answered() {
    let mut cluster = Cluster::new(1, create_options(None, 4));
    let [holder, sender, bystander] = cluster.connect_workers(3)[..] else { unreachable!() };
    cluster.wait_until(|cluster| lock_tables(cluster, bystander));
    cluster.submit(holder, create_put(b"label", &[1; 20_000]));
    cluster.run_for(Duration::from_millis(20));
    cluster.submit(sender, create_put(b"parcel", b""));
    cluster.wait_until(|cluster| cluster.get_statistics(holder).delegated_served > 0);
    cluster.kill_host(sender, Crash::Immediate);
    cluster.run_for(LOCK_RECOVERY_TIME);
    cluster.settle_killed_requests();
    assert_eq!(get_value(&mut cluster, bystander, b"parcel"), None);
    unlock_tables(&cluster);
    assert_eq!(cluster.finish().entries, 1);
}

#[test]
fn concurrent_updates_of_a_table_share_its_lock() {
    let mut cluster = Cluster::new(1, create_options(Some(4), 4));
    let worker = cluster.connect_worker();
    load_entries(&mut cluster, worker, 0..400);
    // Each store is in another leaf, and an overwrite claims the node of the old value.
    let create_stores = || (0..400).step_by(4).map(|it| create_put(&create_key(it), &[1; 2000]));
    execute_all(&mut cluster, worker, create_stores());
    let completions = execute_all(&mut cluster, worker, create_stores());
    let round_trips = completions.iter().map(|completion| completion.round_trips).max().unwrap();
    assert!(round_trips <= 60, "the slowest of 100 overwrites took {round_trips} round trips");
    cluster.finish();
}

#[test]
fn the_intents_of_an_ended_lease_are_repaired_concurrently() {
    let mut options = create_options(Some(4), 64);
    options.network.round_trip = Duration::from_millis(5);
    options.engine.cache_bytes = 0;
    let mut cluster = Cluster::new(1, options);
    let [victim, _] = cluster.connect_workers(2)[..] else { unreachable!() };
    load_entries(&mut cluster, victim, 0..2000);
    cluster.submit(victim, Request::DeleteRange(ALL_KEYS));
    cluster.wait_until(|cluster| cluster.network.get_event_count("merge_marked") >= 16);
    cluster.kill_host(victim, Crash::Immediate);
    let start = cluster.network.get_time();
    cluster.wait_until(|cluster| cluster.network.get_event_count("lease_settled") > 0);
    let round_trips = (cluster.network.get_time() - start).as_millis() / 5;
    assert!(round_trips <= 200, "the recovery took {round_trips} round trips");
    cluster.finish();
}

/// The split of a tail with a long backlog needs that many, and all other splits of its worker wait behind it.
#[test]
fn an_allocation_above_the_limit_of_the_stock_takes_few_round_trips() {
    const EXCESS_COUNT: u32 = 300;
    const ROUND_TRIP: Duration = Duration::from_millis(2);
    let mut options = create_options(None, 64);
    options.network.round_trip = ROUND_TRIP;
    let mut cluster = Cluster::new(1, options);
    let addresses = cluster.engine_options.memory_servers.clone();
    let duration = cluster.run_task(async |fabric| {
        RawPeer::run_program(fabric, addresses, async |RawPeer { session, .. }| {
            let count = session.get_lock_budget() / 2 + EXCESS_COUNT as usize;
            let (allocator, started_at) =
                (Allocator::start(session.clone(), false), session.fabric.get_time());
            assert_eq!(allocator.allocate(count, Priority::Growth).await.unwrap().len(), count);
            session.fabric.get_time() - started_at
        })
        .await
    });
    assert!(duration < ROUND_TRIP * EXCESS_COUNT / 2, "the allocation took {duration:?}");
}
