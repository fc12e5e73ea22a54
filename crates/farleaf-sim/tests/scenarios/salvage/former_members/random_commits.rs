//! Splits, merges and large values that are in flight at an eviction which leaves shards without a backup.

use std::collections::BTreeMap;
use std::time::Duration;

use farleaf_sim::{Crash, Cut, Direction};
use farleaf_tree::{Bytes, RecoveryOptions};
use fastrand::Rng;

use super::{ENTRY_COUNT, EVICTED, LOST, create_four_members, lose_server};
use crate::salvage::model::{Model, Value};
use crate::salvage::{accept_loss, run_recovery, start_recovery};
use crate::support::*;

/// When the first member stops.
#[derive(Clone, Copy, Default, PartialEq)]
enum StopTime {
    #[default]
    DuringWrites,
    /// The writer is killed and revoked, and no rollback is in progress on that member.
    AfterRevocation,
    /// The writer is killed, and the first rollback of its locks has begun.
    DuringRollback,
}

#[derive(Clone, Copy, Default)]
struct Scenario {
    seed: u64,
    stop_time: StopTime,
    /// Whether all keys are deleted after the stop, so that the new leaves of its splits become empty.
    deletes_all_keys: bool,
    /// Whether some recoveries are killed before one finishes.
    is_interrupted: bool,
}

/// Stops a member under writes, overwrites keys, and loses another member. No key may have a replaced value.
/// Returns how many keys are absent once the loss is accepted.
fn count_absent_keys(scenario: Scenario) -> usize {
    let Scenario { seed, stop_time, deletes_all_keys, is_interrupted } = scenario;
    let (mut cluster, writer) = create_four_members(seed, false, None);
    let (mut rng, mut model, worker) =
        (Rng::with_seed(seed), Model::default(), cluster.connect_worker());
    for index in 0..ENTRY_COUNT {
        model.values.insert(create_key(index), vec![Some(create_value(index).to_vec())]);
    }
    for key in (0..ENTRY_COUNT).step_by(23).map(create_key) {
        model.submit_write(&mut cluster, writer, key, Some(vec![1; 2000]));
    }
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    model.collect_results(&mut cluster);
    model.forget_pending_writes();
    for index in 0..ENTRY_COUNT {
        let key = create_key(index);
        if index / 50 % 2 == 0 {
            for suffix in 0..rng.u8(..4) {
                let new_key = [&key[..], &[suffix]].concat();
                model.submit_write(&mut cluster, writer, new_key.into(), Some(vec![2]));
            }
            model.submit_write(&mut cluster, writer, key, Some(vec![2; rng.usize(..1100)]));
        } else if rng.u8(..6) > 0 {
            model.submit_write(&mut cluster, writer, key, None);
        }
    }
    let commit_count = cluster.get_statistics(writer).commits + rng.u64(..700);
    // The writes may need fewer commits.
    _ = cluster.run_until(Duration::from_millis(100), |it| {
        it.get_statistics(writer).commits > commit_count
    });

    let direction = rng.choice([Direction::Requests, Direction::Replies]);
    cluster.network.add_cut(Cut { host: Some(writer), server: Some(EVICTED), direction });
    cluster.run_for(Duration::from_micros(rng.u64(..1000)));
    model.collect_results(&mut cluster);
    model.forget_pending_writes();
    if stop_time != StopTime::DuringWrites || rng.bool() {
        cluster.kill_host(writer, Crash::Immediate);
    }
    if stop_time != StopTime::DuringWrites {
        let rollback_count = cluster.network.get_event_count("lock_rolled_back");
        cluster.wait_until(|it| it.network.get_event_count("lock_rolled_back") > rollback_count);
    }
    if stop_time == StopTime::AfterRevocation {
        cluster.wait_until(|cluster| {
            let mut words = cluster.network.list_lock_words().into_iter();
            words.all(|it| it.server != EVICTED || Some(it.holder) != cluster.get_lease(worker))
        });
    }
    let image = cluster.network.stop_server(EVICTED);
    cluster.run_for(Duration::from_millis(rng.choice([300, 2000, 20_000]).unwrap()));
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    let (step, value) = if deletes_all_keys { (1, None) } else { (3, Some(vec![3])) };
    for key in Vec::from_iter(model.values.keys().step_by(step).cloned()) {
        model.submit_write(&mut cluster, worker, key, value.clone());
    }
    cluster.run_for(Duration::from_millis(300));
    model.collect_results(&mut cluster);
    model.forget_pending_writes();
    lose_server(&mut cluster, LOST);
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);

    cluster.network.resume_server(EVICTED, image.as_ref());
    for verb_count in (1..=12).filter(|_| is_interrupted).map(|it| it * 400 + rng.u64(..400)) {
        let host = start_recovery(&mut cluster, RecoveryOptions::default(), verb_count);
        cluster.network.kill_host(host, Crash::Immediate);
    }
    run_recovery(&mut cluster, RecoveryOptions::default());
    assert_eq!(accept_loss(&mut cluster).lost_ranges, [], "seed {seed}");
    let report = cluster.check_pool();
    assert!(report.ok && report.leaked_nodes == 0, "seed {seed}: {report:?}");
    let entries = cluster.scan_all(worker);
    let entries = BTreeMap::from_iter(entries.iter());
    let is_absent = |(key, values): &(&Bytes, &Vec<Value>)| {
        let value = entries.get(&key[..]).map(|value| value.to_vec());
        assert!(value.is_none() || values.contains(&value), "seed {seed}: {key:?} is stale");
        !values.contains(&value)
    };
    model.values.iter().filter(is_absent).count()
}

#[test]
fn an_accepted_loss_keeps_the_entries_of_random_commits_even_after_interrupted_recoveries() {
    for seed in 0..64 {
        let scenario = Scenario { seed, is_interrupted: seed % 2 == 0, ..Scenario::default() };
        assert_eq!(count_absent_keys(scenario), 0, "seed {seed}");
    }
}

#[test]
fn an_accepted_loss_keeps_the_entries_of_the_commits_of_a_revoked_lease() {
    for seed in 0..48 {
        let (stop_time, is_interrupted) = (StopTime::AfterRevocation, seed % 2 == 0);
        let scenario = Scenario { seed, stop_time, is_interrupted, ..Scenario::default() };
        assert_eq!(count_absent_keys(scenario), 0, "seed {seed}");
    }
}

#[test]
fn an_accepted_loss_undoes_no_delete_in_a_leaf_that_a_former_primary_has_not_split_off() {
    let scenario = Scenario { deletes_all_keys: true, ..Scenario::default() };
    let counts = (0..48).map(|seed| count_absent_keys(Scenario { seed, ..scenario }));
    assert_eq!(Vec::from_iter(counts), [0; 48]);
}

#[test]
fn an_interrupted_recovery_keeps_the_same_entries_of_leaves_that_were_being_rolled_back() {
    for seed in 16..40 {
        let scenario =
            Scenario { seed, stop_time: StopTime::DuringRollback, ..Scenario::default() };
        let count = count_absent_keys(Scenario { is_interrupted: true, ..scenario });
        assert_eq!(count, count_absent_keys(scenario), "seed {seed}");
    }
}

#[test]
fn an_accepted_loss_keeps_the_entries_of_splits_that_were_being_rolled_back() {
    let scenario = Scenario { stop_time: StopTime::DuringRollback, ..Scenario::default() };
    for seed in 0..200 {
        assert_eq!(count_absent_keys(Scenario { seed, ..scenario }), 0, "seed {seed}");
    }
}
