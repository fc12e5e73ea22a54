//! Leaves that were locked on an evicted primary, when the promoted backup is lost too.

use std::time::Duration;

use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, Crash, Cut, Direction, HostId, Image};
use farleaf_tree::{Bytes, KeyRange, RecoveryOptions, RecoveryReport};
use fastrand::Rng;

use super::{
    ENTRY_COUNT, EVICTED, LOST, create_four_members, create_pool, lose_server, read_all_keys,
    remove_reserve, wait_for_eviction,
};
use crate::salvage::{accept_any_loss, accept_loss, run_recovery, scan_around, start_recovery};
use crate::support::*;

/// The writes go to this many of the loaded keys.
const KEY_COUNT: u64 = 600;

#[derive(Clone, Copy, Default)]
struct Scenario {
    seed: u64,
    /// Whether every shard of the first member gets a new backup.
    has_reserve: bool,
    /// Whether the worker dies with the first member.
    is_killed: bool,
    /// Whether inserts split the leaves meanwhile.
    has_splits: bool,
    /// A first recovery is killed after this many verbs.
    recovery_verb_count: u64,
}

/// Submits a write of `value` to each key with `suffix`, so that commits are in all stages. Returns the tags.
fn submit_writes(cluster: &mut Cluster, worker: HostId, suffix: &[u8], value: &[u8]) -> Vec<u64> {
    let submit_write = |index| {
        cluster.run_for(Duration::from_micros(1));
        cluster.submit(worker, create_put(&[&create_key(index)[..], suffix].concat(), value))
    };
    (0..KEY_COUNT).map(submit_write).collect()
}

/// Stops a member under writes, and loses another soon after the eviction. No acknowledged overwrite may be
/// undone. Returns the listed ranges, and how many keys are absent once their loss is accepted.
fn run_scenario(scenario: Scenario) -> (Vec<KeyRange>, usize) {
    run_scenario_on(create_four_members(scenario.seed, scenario.has_reserve, None), scenario)
}

fn run_scenario_on(
    (mut cluster, mut worker): (Cluster, HostId),
    scenario: Scenario,
) -> (Vec<KeyRange>, usize) {
    let Scenario { seed, is_killed, has_splits, recovery_verb_count, .. } = scenario;
    if has_splits {
        submit_writes(&mut cluster, worker, b"a", b"first");
    }
    submit_writes(&mut cluster, worker, if has_splits { b"b" } else { b"" }, b"first");
    // The worker goes on with the commits for which it has the lock.
    cluster.network.set_server_paused(EVICTED, true);
    cluster.run_for(Duration::from_millis(5));
    let image = cluster.network.stop_server(EVICTED);
    let mut tags = Vec::new();
    if is_killed {
        cluster.kill_host(worker, Crash::Immediate);
        worker = cluster.connect_worker();
        tags = submit_writes(&mut cluster, worker, b"", b"second");
        cluster.run_for(Duration::from_micros(Rng::with_seed(seed).u64(..1000)));
    } else {
        wait_for_eviction(&mut cluster, worker);
    }
    lose_server(&mut cluster, LOST);
    let is_acknowledged: Vec<_> =
        tags.into_iter().map(|tag| cluster.wait_for_completion(tag).result.is_ok()).collect();
    cluster.wait_until(|cluster| cluster.get_pending_count(Some(worker)) == 0);
    cluster.network.resume_server(EVICTED, image.as_ref());
    let host = start_recovery(&mut cluster, RecoveryOptions::default(), recovery_verb_count);
    cluster.network.kill_host(host, Crash::Immediate);
    let RecoveryReport { lost_ranges, entries, .. } =
        run_recovery(&mut cluster, RecoveryOptions::default());
    scan_around(&mut cluster, worker, &lost_ranges);
    cluster.check_history();

    accept_loss(&mut cluster);
    let report = cluster.check_pool();
    assert!(report.ok && report.leaked_nodes == 0, "{report:?}");
    assert!(entries.is_none_or(|count| count == report.entries), "{entries:?}, {report:?}");
    let is_absent = |&index: &u64| {
        let value = get_value(&mut cluster, worker, &create_key(index));
        let is_old = value.as_deref().is_some_and(|value| value != b"second");
        assert!(
            !is_old || is_acknowledged.get(index as usize) != Some(&true),
            "key {index} has an old value"
        );
        value.is_none()
    };
    (lost_ranges, (0..KEY_COUNT).filter(is_absent).count())
}

#[test]
fn a_second_loss_just_after_an_eviction_loses_no_key_of_a_shard_with_a_new_backup() {
    for seed in 0..32 {
        let (is_killed, has_splits) = (seed % 2 == 0, seed % 4 < 2);
        let scenario =
            Scenario { seed, has_reserve: true, is_killed, has_splits, ..Scenario::default() };
        assert_eq!(run_scenario(scenario), (Vec::new(), 0), "seed {seed}");
    }
}

#[test]
fn a_leaf_whose_split_was_in_flight_serves_no_old_value() {
    for seed in 0..48 {
        run_scenario(Scenario {
            seed,
            has_reserve: seed < 24,
            is_killed: true,
            has_splits: true,
            ..Scenario::default()
        });
    }
}

#[test]
fn a_second_loss_just_after_an_eviction_loses_no_key_of_a_shard_without_a_backup() {
    for is_killed in [false, true] {
        for seed in 0..24 {
            let scenario = Scenario { seed, is_killed, ..Scenario::default() };
            assert_eq!(run_scenario(scenario), (Vec::new(), 0), "seed {seed}");
        }
    }
}

#[test]
fn an_accepted_loss_keeps_the_entries_of_a_leaf_whose_split_was_in_flight() {
    let count_absent_keys = |seed| {
        run_scenario(Scenario {
            seed,
            is_killed: seed % 2 == 0,
            has_splits: true,
            ..Scenario::default()
        })
        .1
    };
    assert_eq!(Vec::from_iter((260..284).map(count_absent_keys)), [0; 24]);
}

#[test]
fn an_interrupted_recovery_loses_no_locked_leaf() {
    let scenario = Scenario { is_killed: true, has_splits: true, ..Scenario::default() };
    for recovery_verb_count in (0..=24).map(|index| index * 250) {
        assert_eq!(run_scenario(Scenario { recovery_verb_count, ..scenario }), (Vec::new(), 0));
    }
}

#[test]
fn the_unused_groups_of_an_earlier_loss_discard_no_locked_leaf() {
    let run_after_loss = |seed| {
        let (mut cluster, worker) = create_pool(seed, 5, None);
        [EVICTED, LOST].into_iter().for_each(|server| cluster.network.restart_server(server));
        accept_any_loss(&mut cluster);
        cluster.wait_for_recovery();
        load_entries(&mut cluster, worker, 0..ENTRY_COUNT);
        remove_reserve(&mut cluster);
        run_scenario_on(
            (cluster, worker),
            Scenario { seed, is_killed: true, ..Scenario::default() },
        )
    };
    (0..12).for_each(|seed| assert_eq!(run_after_loss(seed), (Vec::new(), 0), "seed {seed}"));
}

#[test]
fn no_read_waits_for_the_commits_of_a_worker_that_has_closed() {
    let (mut cluster, reader) = create_four_members(1, true, None);
    for index in (0..ENTRY_COUNT).step_by(50) {
        let writer = cluster.connect_worker();
        cluster.execute(writer, create_put(&create_key(index), b"new")).unwrap();
        cluster.close_worker(writer);
    }
    cluster.network.kill_server(EVICTED);
    assert_eq!(read_all_keys(&mut cluster, reader), 0);
    assert_eq!(cluster.network.get_event_count("marked_node_awaited"), 0);
}

#[test]
fn a_lock_without_a_commit_at_the_stop_of_its_backup_loses_no_key() {
    assert_eq!(Vec::from_iter((0..8).map(count_ranges_after_unused_locks)), [0; 8]);
}

/// Kills a worker that has locked leaves on [`LOST`] and committed none. Returns how many ranges a recovery lists.
fn count_ranges_after_unused_locks(seed: u64) -> usize {
    let (mut cluster, victim) = create_four_members(seed, false, None);
    read_all_keys(&mut cluster, victim);
    for (server, direction) in [(EVICTED, Direction::Requests), (LOST, Direction::Replies)] {
        cluster.network.add_cut(Cut {
            host: Some(victim),
            server: Some(server),
            direction: Some(direction),
        });
    }
    submit_writes(&mut cluster, victim, b"", b"first");
    cluster.wait_until(|it| it.network.list_lock_words().iter().any(|word| word.server == LOST));
    cluster.run_for(Duration::from_millis(5));
    cluster.kill_host(victim, Crash::Immediate);
    let image = cluster.network.stop_server(EVICTED);
    cluster.connect_worker();
    cluster.run_for(Duration::from_secs(3));
    lose_server(&mut cluster, LOST);
    cluster.network.resume_server(EVICTED, image.as_ref());
    run_recovery(&mut cluster, RecoveryOptions::default()).lost_ranges.len()
}

/// Stops a member while many leaves split, and waits until the claims could have been settled.
fn interrupt_splits(seed: u64, direction: Direction) -> (Cluster, HostId, Option<Image>) {
    let (mut cluster, worker) = create_four_members(seed, false, None);
    read_all_keys(&mut cluster, worker);
    let split_count = cluster.get_statistics(worker).splits;
    for (index, suffix) in (0..ENTRY_COUNT).step_by(2).flat_map(|it| [(it, b'a'), (it, b'b')]) {
        cluster.submit(worker, create_put(&[&create_key(index)[..], &[suffix]].concat(), b""));
    }
    cluster.wait_until(|cluster| cluster.get_statistics(worker).splits > split_count + 100);
    let cut = Cut { host: None, server: Some(EVICTED), direction: Some(direction) };
    cluster.run_verbs(worker, Rng::with_seed(seed).u64(..400));
    cluster.network.add_cut(cut);
    cluster.run_for(Duration::from_millis(5));
    let image = cluster.network.stop_server(EVICTED);
    cluster.run_for(Duration::from_secs(5));
    cluster.network.heal_cut(cut);
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    (cluster, worker, image)
}

/// Restarts [`EVICTED`] from `image`, and waits for the first session with it.
fn start_readmission(cluster: &mut Cluster, worker: HostId, image: Option<Image>) {
    let lease = cluster.get_lease(worker);
    cluster.network.resume_server(EVICTED, image.as_ref());
    cluster.wait_until(|cluster| cluster.get_lease(worker).is_some_and(|it| Some(it) != lease));
}

/// Stops a member while many leaves split, and loses another once the claims could have been settled. Returns
/// how many of the loaded keys are absent after the loss is accepted. If `is_readmitted`, the stopped member
/// returns in between, and stops again during its copy.
fn count_absent_keys_after_splits(seed: u64, direction: Direction, is_readmitted: bool) -> usize {
    let (mut cluster, worker, mut image) = interrupt_splits(seed, direction);
    if is_readmitted {
        start_readmission(&mut cluster, worker, image);
        image = cluster.network.stop_server(EVICTED);
        cluster.run_for(Duration::from_secs(5));
    }
    lose_server(&mut cluster, LOST);
    cluster.network.resume_server(EVICTED, image.as_ref());
    accept_any_loss(&mut cluster);
    let report = cluster.check_pool();
    assert!(report.ok && report.leaked_nodes == 0, "{report:?}");
    let entries = cluster.scan_all(worker);
    ENTRY_COUNT as usize - entries.iter().filter(|(_, value)| !value.is_empty()).count()
}

#[test]
fn an_accepted_loss_keeps_the_entries_of_splits_that_one_replica_lacks() {
    let directions = [Direction::Requests, Direction::Replies].into_iter().cycle();
    let counts =
        (0..40).zip(directions).map(|it| count_absent_keys_after_splits(it.0, it.1, false));
    assert_eq!(Vec::from_iter(counts), [0; 40]);
}

#[test]
fn an_unfinished_readmission_keeps_the_entries_of_earlier_splits() {
    let directions = [Direction::Requests, Direction::Replies].into_iter().cycle();
    let counts = (0..16).zip(directions).map(|it| count_absent_keys_after_splits(it.0, it.1, true));
    assert_eq!(Vec::from_iter(counts), [0; 16]);
}

/// Overwrites keys during a readmission that follows [`interrupt_splits`]. That member then crashes or, if `is_saved`,
/// stops. Returns how many loaded keys are absent after another loss is accepted, and how many have a stale value.
fn count_absent_and_stale_keys(seed: u64, is_saved: bool) -> (usize, usize) {
    let direction = [Direction::Requests, Direction::Replies][seed as usize % 2];
    let (mut cluster, worker, image) = interrupt_splits(seed, direction);
    start_readmission(&mut cluster, worker, image);
    let submit = |key: Bytes| (cluster.submit(worker, create_put(&key, b"new")), key);
    let mut puts = Vec::from_iter((0..ENTRY_COUNT).step_by(3).map(create_key).map(submit));
    cluster.wait_until(|it| it.get_pending_count(None) <= seed as usize * 25);
    puts.retain(|it| !cluster.is_pending(it.0) && cluster.wait_for_completion(it.0).result.is_ok());
    assert!(!puts.is_empty(), "seed {seed}");
    cluster.kill_host(worker, Crash::Immediate);
    let image = cluster.network.stop_server(EVICTED).filter(|_| is_saved);
    let reader = cluster.connect_worker();
    cluster.run_for(Duration::from_secs(5));
    lose_server(&mut cluster, LOST);
    cluster.network.resume_server(EVICTED, image.as_ref());
    accept_any_loss(&mut cluster);
    let loaded_count = cluster.scan_all(reader).iter().filter(|it| !it.1.is_empty()).count();
    let values = puts.iter().filter_map(|(_, key)| get_value(&mut cluster, reader, key));
    (ENTRY_COUNT as usize - loaded_count, values.filter(|value| &value[..] != b"new").count())
}

#[test]
fn the_leaves_of_earlier_splits_undo_no_write_of_an_unfinished_readmission() {
    for is_saved in [true, false] {
        let counts = (0..16).map(|seed| count_absent_and_stale_keys(seed, is_saved).1);
        assert_eq!(Vec::from_iter(counts), [0; 16], "is_saved: {is_saved}");
    }
}

#[test]
fn commits_in_flight_at_both_stops_of_a_member_lose_no_key() {
    let counts = (0..16).map(|seed| count_absent_and_stale_keys(seed, true).0);
    assert_eq!(Vec::from_iter(counts), [0; 16]);
}
