//! Leaves whose split or merge is unfinished when their right sibling is lost.

use std::collections::HashSet;
use std::ops::RangeBounds;
use std::panic::catch_unwind;
use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_membership::RecoveryError;
use farleaf_pool::table::NodeState;
use farleaf_sim::requests::{create_delete, create_get, create_put};
use farleaf_sim::{Cluster, Crash, HostId, RequiredEvent, ServerId};
use farleaf_tree::{Error, KeyRange, RecoveryOptions, Response};

use super::{
    FORCE, accept_any_loss, accept_loss, read_images, run_exporting_recovery, run_recovery,
    scan_around,
};
use crate::support::*;

const SERVER_PAIRS: [[usize; 2]; 6] = [[0, 1], [0, 2], [0, 3], [1, 2], [1, 3], [2, 3]];
const KEY_COUNT: u64 = 64;

/// Returns a pool with the even keys below [`KEY_COUNT`], and its worker.
fn create_pool(seed: u64, server_count: usize) -> (Cluster, HostId) {
    let mut options = create_options(Some(4), 10);
    options.server_count = server_count;
    let mut cluster = Cluster::new(seed, options);
    let worker = cluster.connect_worker();
    let puts = (0..KEY_COUNT).step_by(2).map(|index| create_put(&create_key(index), b"old"));
    execute_all(&mut cluster, worker, puts);
    cluster.run_for(Duration::from_secs(2));
    (cluster, worker)
}

/// Submits the odd keys, which split every leaf. Returns the tags.
fn submit_inserts(cluster: &mut Cluster, worker: HostId) -> Vec<u64> {
    let indexes = (1..KEY_COUNT).step_by(2);
    indexes.map(|index| cluster.submit(worker, create_put(&create_key(index), b"old"))).collect()
}

/// Deletes three in four of the even keys, and returns once a merge has begun.
fn start_merges(cluster: &mut Cluster, worker: HostId) {
    let indexes = (0..KEY_COUNT).step_by(2).filter(|index| index % 8 > 0);
    indexes.for_each(|index| _ = cluster.submit(worker, create_delete(&create_key(index))));
    cluster.wait_until(|cluster| cluster.network.get_event_count("merge_marked") > 0);
}

/// Returns whether a recovery lists one of the keys at `indexes` as lost for two pairs of servers. A
/// leaf is on one pair, so that key had a copy in one case.
pub(super) fn check_discarded_key(
    cluster: &mut Cluster,
    indexes: impl Iterator<Item = u64> + Clone,
) -> bool {
    let mut listed_keys = HashSet::new();
    SERVER_PAIRS.into_iter().any(|pair| {
        pair.iter().for_each(|&index| cluster.network.set_server_paused(ServerId(index), true));
        let report = run_recovery(cluster, RecoveryOptions::default());
        assert!(report.refusal.is_some(), "{report:?}");
        pair.iter().for_each(|&index| cluster.network.set_server_paused(ServerId(index), false));
        indexes.clone().map(create_key).any(|key| {
            let is_lost = |it: &KeyRange| (it.start.clone(), it.end.clone()).contains(&key);
            report.lost_ranges.iter().any(is_lost) && !listed_keys.insert(key)
        })
    })
}

#[test]
fn a_crash_at_any_point_of_a_split_discards_no_leaf_with_a_copy() {
    for verb_count in (0..600).step_by(15) {
        let (mut cluster, worker) = create_pool(verb_count, 4);
        submit_inserts(&mut cluster, worker);
        cluster.run_verbs(worker, verb_count);
        cluster.kill_host(worker, Crash::Immediate);
        assert!(!check_discarded_key(&mut cluster, 0..KEY_COUNT), "after {verb_count} verbs");
    }
}

/// Kills a worker during the splits or merges of `start_changes`, overwrites keys on another one before it has freed the leaves of
/// those, and loses two servers. Returns whether an overwritten value is read after the recovery, or once its loss is accepted.
fn check_stale_read<T>(
    seed: u64,
    start_changes: fn(&mut Cluster, HostId) -> T,
    changes_epoch: bool,
    seeded_bug: Option<SeededBug>,
) -> bool {
    let (mut cluster, victim) = create_pool(seed, 4 + usize::from(changes_epoch));
    cluster.network.options.seeded_bug = seeded_bug;
    // The first of them settles the victim, and the others wait for their turn.
    let workers = cluster.connect_workers(4);
    start_changes(&mut cluster, victim);
    cluster.run_verbs(victim, seed * 37 % 300);
    cluster.kill_host(victim, Crash::Immediate);
    if changes_epoch {
        cluster.network.kill_server(ServerId(4));
    }
    let keys: Vec<_> = (0..KEY_COUNT).step_by(2).map(create_key).collect();
    let writer = workers[seed as usize % workers.len()];
    let tags: Vec<_> =
        keys.iter().map(|it| cluster.submit(writer, create_put(it, b"new"))).collect();
    cluster.wait_until(|it| tags.iter().filter(|&&tag| !it.is_pending(tag)).count() > 24);
    let finished: Vec<_> = keys.iter().zip(tags).filter(|it| !cluster.is_pending(it.1)).collect();
    let written: Vec<_> = finished
        .into_iter()
        .filter(|it| cluster.wait_for_completion(it.1).result.is_ok())
        .collect();
    workers.iter().for_each(|&worker| cluster.kill_host(worker, Crash::Immediate));
    for index in SERVER_PAIRS[seed as usize % SERVER_PAIRS.len()] {
        cluster.network.restart_server(ServerId(index));
    }
    run_recovery(&mut cluster, FORCE);
    let reader = cluster.connect_worker();
    let is_stale = written.iter().any(|(key, _)| match cluster.execute(reader, create_get(key)) {
        Ok(Response::Value(value)) => value.as_deref() != Some(b"new"),
        Err(Error::DataLost) => false,
        other => panic!("a read failed: {other:?}"),
    });
    accept_loss(&mut cluster);
    let mut values = written.iter().filter_map(|(key, _)| get_value(&mut cluster, reader, key));
    is_stale || values.any(|value| &value[..] != b"new")
}

#[test]
fn the_leaf_of_an_uncommitted_split_is_discarded_once_its_lease_can_have_lost_a_lock() {
    for (changes_epoch, bug) in [
        (false, SeededBug("salvage-ignores-revocation")),
        (true, SeededBug("salvage-ignores-epoch")),
        (true, SeededBug("salvage-ignores-lost-writes")),
    ] {
        let seeds: Vec<_> = (0..120)
            .filter(|&seed| check_stale_read(seed, submit_inserts, changes_epoch, Some(bug)))
            .collect();
        assert!(!seeds.is_empty(), "no seed catches {bug:?}");
        seeds
            .into_iter()
            .for_each(|seed| assert!(!check_stale_read(seed, submit_inserts, changes_epoch, None)));
    }
}

/// Loses two servers, and returns the entry counts of a refused recovery and of the forced one that follows.
fn count_promised_and_kept_entries(cluster: &mut Cluster) -> [u64; 2] {
    [0, 1].iter().for_each(|&index| cluster.network.kill_server(ServerId(index)));
    let preview = run_recovery(cluster, RecoveryOptions::default());
    assert!(preview.refusal.is_some(), "{preview:?}");
    [preview, run_recovery(cluster, FORCE)].map(|report| report.entries.unwrap())
}

#[test]
fn a_refused_recovery_promises_no_entry_that_an_accepted_admission_costs() {
    for seed in 0..24 {
        let (mut cluster, worker) = create_pool(seed, 5);
        let victim = cluster.connect_worker();
        cluster.network.restart_server(ServerId(4));
        cluster.wait_until(|cluster| cluster.network.get_event_count("admission_chosen") > 0);
        cluster.kill_host(worker, Crash::Immediate);
        submit_inserts(&mut cluster, victim);
        cluster.run_verbs(victim, 100 + seed * 37 % 200);
        cluster.kill_host(victim, Crash::Immediate);
        let [promised, kept] = count_promised_and_kept_entries(&mut cluster);
        assert!(promised <= kept, "seed {seed}: {kept} of {promised} entries are kept");
    }
}

#[test]
fn an_eviction_without_a_session_discards_no_claimed_leaf() {
    let count_entries = |seed, seeded_bug| {
        let (mut cluster, worker) = create_pool(seed, 5);
        cluster.network.options.seeded_bug = seeded_bug;
        let victim = cluster.connect_worker();
        submit_inserts(&mut cluster, victim);
        cluster.run_verbs(victim, 100 + seed * 37 % 200);
        cluster.network.kill_server(ServerId(0));
        cluster.wait_until(|cluster| cluster.network.get_event_count("eviction_chosen") > 0);
        [worker, victim].iter().for_each(|&host| cluster.kill_host(host, Crash::Immediate));
        let [promised, kept] = count_promised_and_kept_entries(&mut cluster);
        assert!(promised <= kept, "seed {seed}: {kept} of {promised} entries are kept");
        let lost_ranges = run_recovery(&mut cluster, FORCE).lost_ranges;
        let reader = cluster.connect_worker();
        scan_around(&mut cluster, reader, &lost_ranges)
    };
    let [kept, kept_with_bug] = [None, Some(SeededBug("salvage-counts-unused-epoch"))]
        .map(|seeded_bug| (0..12).map(|seed| count_entries(seed, seeded_bug)).sum::<u64>());
    assert!(kept > kept_with_bug, "{kept} entries are kept, and {kept_with_bug} with the bug");
}

/// Loses one server during splits, and another before or just after the start of the next session. Returns how
/// many of the earlier keys remain once the loss is accepted.
fn count_keys_after_two_losses(seed: u64, has_session: bool) -> usize {
    let (mut cluster, worker) = create_pool(seed, 4);
    let lease = cluster.get_lease(worker);
    submit_inserts(&mut cluster, worker);
    cluster.run_verbs(worker, 100 + seed * 37 % 400);
    cluster.network.kill_server(ServerId(0));
    cluster.wait_until(|cluster| cluster.network.get_event_count("eviction_chosen") > 0);
    if has_session {
        cluster.wait_until(|cluster| cluster.get_lease(worker).is_some_and(|it| Some(it) != lease));
    }
    cluster.kill_host(worker, Crash::Immediate);
    (0..2).for_each(|index| cluster.network.restart_server(ServerId(index)));
    let entry_count = accept_any_loss(&mut cluster).entries;
    assert_eq!(read_images(&mut cluster, |it| matches!(it, NodeState::Claimed(_))).len(), 0);
    let reader = cluster.connect_worker();
    assert_eq!(Some(cluster.scan_all(reader).len() as u64), entry_count);
    let keys = (0..KEY_COUNT).step_by(2).map(create_key);
    keys.filter_map(|key| get_value(&mut cluster, reader, &key)).count()
}

#[test]
fn a_session_between_two_losses_discards_no_claimed_leaf() {
    let [with_session, without_session] = [true, false].map(|has_session| {
        Vec::from_iter((0..40).map(|seed| count_keys_after_two_losses(seed, has_session)))
    });
    assert_eq!(with_session, without_session);
}

#[test]
fn a_crash_at_any_point_of_a_merge_discards_no_leaf_with_a_copy() {
    for verb_count in (0..100).chain((100..400).step_by(7)) {
        let (mut cluster, worker) = create_pool(verb_count, 4);
        start_merges(&mut cluster, worker);
        cluster.run_verbs(worker, verb_count);
        cluster.kill_host(worker, Crash::Immediate);
        let is_discarded = check_discarded_key(&mut cluster, (0..KEY_COUNT).step_by(8));
        assert!(!is_discarded, "after {verb_count} verbs");
    }
}

#[test]
fn an_absorbed_leaf_is_discarded_once_its_lease_can_have_lost_a_lock() {
    let bug = Some(SeededBug("salvage-frozen-leaves"));
    // The recovery fails if the leaf that has absorbed the old one survives too.
    let is_caught = |&seed: &u64| {
        catch_unwind(|| check_stale_read(seed, start_merges, false, bug)).unwrap_or(true)
    };
    let seeds: Vec<_> = (0..300).filter(is_caught).take(3).collect();
    assert!(!seeds.is_empty(), "no seed catches {bug:?}");
    seeds
        .into_iter()
        .chain(0..60)
        .for_each(|seed| assert!(!check_stale_read(seed, start_merges, false, None)));
}

/// Loses `pair` after a worker has died `verb_count` verbs into its splits and another has revoked it. Returns the
/// indexes of the earlier keys that are in neither the pool nor the export, and the number of exported entries.
fn list_vanished_indexes(
    verb_count: u64,
    pair: [usize; 2],
    seeded_bug: Option<SeededBug>,
) -> (Vec<u64>, usize) {
    let (mut cluster, victim) = create_pool(verb_count, 4);
    cluster.network.options.seeded_bug = seeded_bug;
    let recoverer = cluster.connect_worker();
    let tags = submit_inserts(&mut cluster, victim);
    cluster.run_verbs(victim, verb_count);
    let mut indexes = Vec::from_iter((0..KEY_COUNT).step_by(2));
    indexes
        .extend((1..).step_by(2).zip(tags).filter(|it| !cluster.is_pending(it.1)).map(|it| it.0));
    cluster.kill_host(victim, Crash::Immediate);
    cluster.wait_until(|cluster| cluster.network.get_event_count("lease_rolled_back") > 0);
    cluster.kill_host(recoverer, Crash::Immediate);
    pair.iter().for_each(|&index| cluster.network.restart_server(ServerId(index)));

    let addresses = cluster.engine_options.memory_servers.clone();
    let refuse_entries =
        |_: &_, layers: &[_]| layers.is_empty().then_some(()).ok_or("no room".into());
    let result = cluster.run_task(async move |it| {
        farleaf_tree::recover_pool(&it, &addresses, FORCE, refuse_entries, |_| None).await
    });
    let exports = Exports::default();
    run_exporting_recovery(&mut cluster, FORCE, &exports);
    let exported_count = exports.list_entries().len();
    if exported_count > 0 {
        RequiredEvent::new("salvage_exported").observe_network(&cluster.network);
    }
    assert_eq!(result.err(), (exported_count > 0).then(|| RecoveryError::Export("no room".into())));
    accept_loss(&mut cluster);
    let reader = cluster.connect_worker();
    indexes.retain(|&index| {
        let key = create_key(index);
        get_value(&mut cluster, reader, &key).is_none() && !exports.contains_entry(&key, b"old")
    });
    (indexes, exported_count)
}

/// A leaf is on one pair of servers, so its keys may vanish only with that pair. The first export of each run fails.
#[test]
fn a_crash_and_a_revocation_drop_no_entry_with_a_copy() {
    let count_exported_entries = |verb_count, seeded_bug| {
        let (mut vanished, mut total_count) = (HashSet::new(), 0);
        for pair in SERVER_PAIRS {
            let (indexes, exported_count) = list_vanished_indexes(verb_count, pair, seeded_bug);
            assert!(indexes.into_iter().all(|it| vanished.insert(it)), "after {verb_count} verbs");
            total_count += exported_count;
        }
        total_count
    };
    let verb_counts = (0..600).step_by(15).filter(|&it| count_exported_entries(it, None) > 0);
    let bug = Some(SeededBug("salvage-without-export"));
    let is_caught = |it| catch_unwind(|| count_exported_entries(it, bug)).is_err();
    assert!(Vec::from_iter(verb_counts).into_iter().any(is_caught), "no run catches {bug:?}");
}
