//! The copies on an evicted member, when another member is lost before they are replaced.

mod batches;
mod commit_marks;
mod large_values;
mod locked_leaves;
mod outdated_replicas;
mod previews;
mod random_commits;
mod repeated_stops;
mod unresolved_leaves;
mod witnesses;

use std::panic::catch_unwind;
use std::time::Duration;

use farleaf_fabric::control::Call;
use farleaf_fabric::{Epoch, SeededBug};
use farleaf_membership::{RecoveryRisk, force_drain_server, restore_backups};
use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{Cluster, Crash, Cut, Direction, HostId, RequiredEvent, ServerId};
use farleaf_tree::{Cause, Error, RecoveryOptions, Response};
use fastrand::Rng;

use super::{FORCE, RandomRun, accept_loss, run_recovery, scan_around};
use crate::support::*;

const ENTRY_COUNT: u64 = 2000;
const EVICTED: ServerId = ServerId(0);
const LOST: ServerId = ServerId(1);
const SPARE: ServerId = ServerId(4);

/// Returns a pool whose re-replication takes about a second, and its only worker.
fn create_pool(seed: u64, server_count: usize, bug: Option<SeededBug>) -> (Cluster, HostId) {
    let mut options = create_options(Some(8), 270);
    options.server_count = server_count;
    (options.network.jitter_percent, options.network.seeded_bug) = (100, bug);
    let mut cluster = Cluster::new(seed, options);
    let worker = cluster.connect_worker();
    (0..ENTRY_COUNT).step_by(50).for_each(|it| load_entries(&mut cluster, worker, it..it + 50));
    cluster.run_for(Duration::from_secs(1));
    (cluster, worker)
}

/// As [`create_pool`], with four members. Without `has_reserve`, the eviction of one leaves shards without a backup.
fn create_four_members(seed: u64, has_reserve: bool, bug: Option<SeededBug>) -> (Cluster, HostId) {
    let (mut cluster, worker) = create_pool(seed, if has_reserve { 4 } else { 5 }, bug);
    if !has_reserve {
        remove_reserve(&mut cluster);
    }
    (cluster, worker)
}

fn remove_reserve(cluster: &mut Cluster) {
    cluster.network.kill_server(SPARE);
    cluster.run_for(Duration::from_secs(5));
}

/// Restarts `server` empty, and [`SPARE`] too if it exists, so that a recovery has room.
fn lose_server(cluster: &mut Cluster, server: ServerId) {
    cluster.network.restart_server(server);
    if cluster.get_servers().contains(&SPARE) {
        cluster.network.restart_server(SPARE);
    }
}

fn wait_for_eviction(cluster: &mut Cluster, worker: HostId) {
    let lease = cluster.get_lease(worker);
    cluster.wait_until(|cluster| {
        cluster.network.get_event_count("eviction_chosen") > 0
            && cluster.get_lease(worker).is_some_and(|it| Some(it) != lease)
    });
}

/// Reads every key, which the history records. The value of one in a lost range is `None`.
fn read_all_values(cluster: &mut Cluster, worker: HostId) -> Vec<Option<Vec<u8>>> {
    read_values_or_error(cluster, worker, Error::DataLost)
}

/// As [`read_all_values`], before any loss. The value of a key in an unresolved leaf is `None`.
fn read_resolved_values(cluster: &mut Cluster, worker: HostId) -> Vec<Option<Vec<u8>>> {
    read_values_or_error(cluster, worker, Error::NotApplied(Cause::NoBackup))
}

fn read_values_or_error(
    cluster: &mut Cluster,
    worker: HostId,
    expected_error: Error,
) -> Vec<Option<Vec<u8>>> {
    let submit = |index| cluster.submit(worker, create_get(&create_key(index)));
    let tags: Vec<_> = (0..ENTRY_COUNT).map(submit).collect();
    let wait_for_value = |tag| match cluster.wait_for_completion(tag).result {
        Ok(Response::Value(Some(value))) => Some(value.to_vec()),
        Err(error) if error == expected_error => None,
        other => panic!("a lookup returned {other:?}"),
    };
    tags.into_iter().map(wait_for_value).collect()
}

/// Requires each key that was readable both times to have the same value.
#[track_caller]
fn assert_unchanged_values(values: &[Option<Vec<u8>>], expected_values: &[Option<Vec<u8>>]) {
    let is_unchanged = (values.iter().zip(expected_values))
        .all(|(value, expected)| value.is_none() || expected.is_none() || value == expected);
    assert!(is_unchanged, "a commit has taken effect after its rollback, or was undone");
}

/// As [`read_all_values`]. Returns how many keys are in a lost range.
fn read_all_keys(cluster: &mut Cluster, worker: HostId) -> usize {
    read_all_values(cluster, worker).iter().filter(|value| value.is_none()).count()
}

/// Checks the history so far, accepts the loss, and requires every key to have a value. An unacknowledged
/// write that a reader has seen may then be undone, so the history ends here.
fn verify_keys_after_accepted_loss(cluster: &mut Cluster, worker: HostId) {
    cluster.check_history();
    accept_loss(cluster);
    assert_eq!(read_all_keys(cluster, worker), 0);
}

/// Returns a pool without a worker, in which the eviction of a running member is chosen and not installed.
fn create_pending_eviction(server_count: usize) -> Cluster {
    let (mut cluster, worker) = create_pool(1, server_count, None);
    cluster.network.set_server_paused(EVICTED, true);
    cluster.wait_until(|cluster| cluster.network.get_event_count("eviction_chosen") > 0);
    cluster.kill_host(worker, Crash::Immediate);
    cluster.network.set_server_paused(EVICTED, false);
    cluster.run_for(Duration::from_secs(2));
    cluster
}

#[test]
fn status_counts_the_shards_of_a_pending_eviction_as_degraded() {
    let status = create_pending_eviction(4).get_status().unwrap();
    let member = &status.memory_servers[EVICTED.0];
    assert_eq!(status.epoch, 1);
    assert_eq!(status.degraded_shards, member.primary_shards + member.backup_shards);
}

#[test]
fn the_pool_survives_a_crash_beside_a_pending_eviction() {
    let mut event = RequiredEvent::new("reinstatement_chosen");
    for (server_count, is_restarted) in [(3, true), (4, true), (4, false), (6, false)] {
        let mut cluster = create_pending_eviction(server_count);
        match is_restarted {
            true => cluster.network.restart_server(LOST),
            false => cluster.network.kill_server(LOST),
        }
        let worker = cluster.connect_worker();
        assert_eq!(read_all_keys(&mut cluster, worker), 0);
        if !is_restarted {
            cluster.network.restart_server(LOST);
        }
        assert_eq!(cluster.finish().entries, ENTRY_COUNT);
        event.observe_network(&cluster.network);
    }
}

#[test]
fn a_recovery_reverses_a_pending_eviction() {
    let mut cluster = create_pending_eviction(4);
    cluster.network.restart_server(LOST);
    let report = run_recovery(&mut cluster, RecoveryOptions::default());
    assert_eq!((report.refusal, report.lost_ranges), (None, Vec::new()));
    assert_eq!(cluster.network.get_event_count("reinstatement_chosen"), 1);
    cluster.connect_worker();
    assert_eq!(cluster.finish().entries, ENTRY_COUNT);
}

/// Returns whether a write after an eviction is still there once another member has been silent.
fn check_write_after_eviction(bug: Option<SeededBug>) -> bool {
    let (mut cluster, worker) = create_pool(1, 4, bug);
    cluster.network.set_server_paused(EVICTED, true);
    wait_for_eviction(&mut cluster, worker);
    let keys: Vec<_> = (0..ENTRY_COUNT).step_by(50).map(create_key).collect();
    execute_all(&mut cluster, worker, keys.iter().map(|key| create_put(key, b"new")));
    cluster.network.set_server_paused(LOST, true);
    cluster.network.set_server_paused(EVICTED, false);
    cluster.run_for(Duration::from_secs(5));
    cluster.network.set_server_paused(LOST, false);
    cluster.run_for(Duration::from_secs(1));
    keys.iter().all(|key| get_value(&mut cluster, worker, key).as_deref() == Some(b"new"))
}

#[test]
fn an_eviction_is_not_reversed_after_a_session() {
    assert!(check_write_after_eviction(None));
    assert!(!check_write_after_eviction(Some(SeededBug("reinstate-after-session"))));
}

#[test]
fn a_forced_recovery_gives_up_no_former_member_for_lack_of_a_descriptor() {
    let (mut cluster, worker) = create_pool(1, 6, None);
    let image = cluster.network.stop_server(EVICTED);
    wait_for_eviction(&mut cluster, worker);
    cluster.network.restart_server(LOST);
    cluster.network.resume_server(EVICTED, image.as_ref());
    cluster.network.options.server_without_socket = Some(EVICTED);
    let addresses = cluster.engine_options.memory_servers.clone();
    let recover = async move |fabric| recover_pool(&fabric, &addresses, FORCE).await;
    let error = cluster.run_task(recover).unwrap_err();
    assert!(error.to_string().contains("cannot create a socket"), "{error}");
    cluster.network.options.server_without_socket = None;
    assert_eq!(run_recovery(&mut cluster, FORCE).lost_ranges, []);
    assert_eq!(read_all_keys(&mut cluster, worker), 0);
}

#[test]
fn a_recovery_takes_the_uncopied_groups_from_the_image_of_an_evicted_member() {
    let (mut cluster, worker) = create_pool(1, 4, None);
    let image = cluster.network.stop_server(EVICTED);
    wait_for_eviction(&mut cluster, worker);
    let keys = (0..ENTRY_COUNT / 4).step_by(10).map(create_key);
    execute_all(&mut cluster, worker, keys.map(|key| create_put(&key, b"new")));
    cluster.network.restart_server(LOST);
    let report = run_recovery(&mut cluster, RecoveryOptions::default());
    let address = EVICTED.get_address();
    assert_eq!(report.refusal, Some(RecoveryRisk::UnreachableCopy { address }));
    assert!(!report.lost_ranges.is_empty());

    cluster.network.resume_server(EVICTED, image.as_ref());
    let report = run_recovery(&mut cluster, RecoveryOptions::default());
    assert_eq!((report.entries, report.lost_ranges), (Some(ENTRY_COUNT), Vec::new()));
    assert_eq!(read_all_keys(&mut cluster, worker), 0);
    assert_eq!(cluster.finish().entries, ENTRY_COUNT);
    RequiredEvent::new("group_restored").observe_network(&cluster.network);
}

#[test]
fn a_recovery_finds_an_evicted_member_at_the_address_of_a_lost_one() {
    let (mut cluster, worker) = create_pool(1, 4, None);
    let image = cluster.network.stop_server(EVICTED);
    wait_for_eviction(&mut cluster, worker);
    cluster.network.kill_server(LOST);
    cluster.network.restart_server(EVICTED);
    assert!(run_recovery(&mut cluster, RecoveryOptions::default()).refusal.is_some());
    cluster.network.resume_server(LOST, image.as_ref());
    let report = run_recovery(&mut cluster, RecoveryOptions::default());
    assert_eq!((report.refusal, report.lost_ranges), (None, Vec::new()));
    assert_eq!(
        cluster.get_status().unwrap().memory_servers.len(),
        3,
        "the empty server is a member"
    );
    assert_eq!(read_all_keys(&mut cluster, worker), 0);
    assert_eq!(cluster.wait_for_recovery().memory_servers.len(), 4);
    assert_eq!(cluster.finish().entries, ENTRY_COUNT);
}

#[test]
fn a_recovery_finds_an_evicted_member_at_a_new_address_of_its_own_list() {
    let (mut cluster, worker) = create_pool(1, 4, None);
    let image = cluster.network.stop_server(EVICTED);
    wait_for_eviction(&mut cluster, worker);
    [EVICTED, LOST].into_iter().for_each(|server| cluster.network.restart_server(server));
    let moved = cluster.network.add_server();
    cluster.network.resume_server(moved, image.as_ref());
    cluster.engine_options.memory_servers.push(moved.get_address());
    let report = run_recovery(&mut cluster, RecoveryOptions::default());
    assert_eq!((report.refusal, report.lost_ranges), (None, Vec::new()));
    assert_eq!(read_all_keys(&mut cluster, worker), 0);
}

#[test]
fn a_recovery_finds_a_member_that_was_evicted_during_its_drain() {
    let (mut cluster, worker) = create_pool(1, 5, None);
    let (addresses, lease) =
        (cluster.engine_options.memory_servers.clone(), cluster.get_lease(worker));
    let drain =
        async move |fabric| _ = force_drain_server(&fabric, &addresses, &addresses[0]).await;
    let (host, _) = cluster.network.spawn_task(drain);
    cluster.wait_until(|cluster| cluster.get_lease(worker).is_some_and(|it| Some(it) != lease));
    cluster.network.kill_host(host, Crash::Immediate);
    let image = cluster.network.stop_server(EVICTED);
    wait_for_eviction(&mut cluster, worker);
    cluster.network.restart_server(LOST);
    cluster.network.resume_server(EVICTED, image.as_ref());
    cluster.engine_options.memory_servers.remove(EVICTED.0);
    let report = run_recovery(&mut cluster, RecoveryOptions::default());
    assert!(report.lost_shards > 0);
    assert_eq!((report.refusal, report.lost_ranges), (None, Vec::new()));
}

#[test]
fn a_server_with_an_old_image_is_reset_although_its_shards_have_no_backup() {
    let (mut cluster, worker) = create_four_members(1, false, None);
    let image = cluster.network.stop_server(EVICTED);
    cluster.network.resume_server(EVICTED, image.as_ref());
    cluster.run_for(Duration::from_secs(1));
    execute_all(
        &mut cluster,
        worker,
        (0..ENTRY_COUNT).map(|it| create_put(&create_key(it), b"new")),
    );
    cluster.network.resume_server(EVICTED, image.as_ref());
    cluster.run_for(Duration::from_secs(5));
    let counts =
        ["eviction_chosen", "former_member_reset"].map(|it| cluster.network.get_event_count(it));
    assert_eq!(counts, [2, 1]);
    cluster.network.restart_server(SPARE);
    assert_eq!(cluster.finish().entries, ENTRY_COUNT);
}

#[test]
fn a_server_that_was_readmitted_at_another_address_is_no_newer_server_after_its_next_eviction() {
    let (mut cluster, _) = create_four_members(1, false, None);
    let mut image = cluster.network.stop_server(EVICTED);
    for _ in 0..2 {
        cluster.run_for(Duration::from_secs(5));
        cluster.network.resume_server(SPARE, image.as_ref());
        cluster.run_for(Duration::from_secs(10));
        let status = cluster.get_status().unwrap();
        assert_eq!((status.is_stopped, status.memory_servers.len()), (false, 4), "{status:?}");
        image = cluster.network.stop_server(SPARE);
    }
    cluster.network.resume_server(SPARE, image.as_ref());
    cluster.network.restart_server(EVICTED);
    assert_eq!(cluster.finish().entries, ENTRY_COUNT);
}

#[test]
fn evicted_servers_at_the_addresses_of_all_members_are_no_lost_pool() {
    let mut options = create_options(None, 10);
    options.server_count = 4;
    let mut cluster = Cluster::new(1, options);
    let (worker, mut images) = (cluster.connect_worker(), Vec::new());
    cluster.execute(worker, create_put(b"key", b"value")).unwrap();
    for server in cluster.get_servers() {
        images.push(cluster.network.stop_server(server));
        cluster.run_for(Duration::from_secs(2));
    }
    for (index, image) in images.iter().enumerate() {
        assert_ne!(cluster.execute(worker, create_get(b"key")), Err(Error::PoolLost));
        cluster.network.resume_server(ServerId((index + 2) % 4), image.as_ref());
        cluster.run_for(Duration::from_secs(5));
    }
    assert_eq!(get_value(&mut cluster, worker, b"key").as_deref(), Some(&b"value"[..]));
}

#[test]
fn a_pending_eviction_is_reversed_for_a_member_at_the_address_of_a_lost_one() {
    let mut cluster = create_pending_eviction(4);
    let image = cluster.network.stop_server(EVICTED);
    cluster.network.restart_server(EVICTED);
    cluster.network.resume_server(LOST, image.as_ref());
    let worker = cluster.connect_worker();
    assert_eq!(read_all_keys(&mut cluster, worker), 0);
    assert_eq!(cluster.network.get_event_count("reinstatement_chosen"), 1);
    assert_eq!(cluster.finish().entries, ENTRY_COUNT);
}

#[test]
fn a_recovery_takes_nothing_from_a_member_that_was_evicted_for_an_old_image() {
    let (mut cluster, worker) = create_pool(1, 4, None);
    let image = cluster.network.stop_server(EVICTED);
    cluster.network.resume_server(EVICTED, image.as_ref());
    cluster.run_for(Duration::from_secs(1));
    let keys = (0..ENTRY_COUNT).map(create_key);
    execute_all(&mut cluster, worker, keys.map(|key| create_put(&key, b"new")));
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.network.get_event_count("eviction_chosen"), 0);
    cluster.network.resume_server(EVICTED, image.as_ref());
    wait_for_eviction(&mut cluster, worker);
    cluster.network.restart_server(LOST);
    run_recovery(&mut cluster, RecoveryOptions::default());
    assert!(read_all_keys(&mut cluster, worker) > 0);
    cluster.check_history();
}

#[test]
fn a_recovery_takes_nothing_from_an_evicted_member_that_another_pool_has_raised() {
    let (mut cluster, worker) = create_pool(1, 4, None);
    let image = cluster.network.stop_server(EVICTED);
    wait_for_eviction(&mut cluster, worker);
    cluster.kill_host(worker, Crash::Immediate);
    cluster.network.restart_server(LOST);
    cluster.network.resume_server(EVICTED, image.as_ref());
    let incarnation = cluster.network.get_memory(EVICTED).unwrap().get_info().incarnation;
    cluster.run_task(async move |fabric| {
        let link = fabric.connect(&EVICTED.get_address());
        link.call(&Call::RaiseEpoch { incarnation, epoch: Epoch(2) }).await.unwrap();
    });
    cluster.engine_options.memory_servers.remove(EVICTED.0);
    assert!(!run_recovery(&mut cluster, FORCE).lost_ranges.is_empty());
    assert_eq!(cluster.network.get_event_count("group_restored"), 0);
}

/// To the paused worker, the members have never moved, as if its DNS cache were stale.
#[test]
fn a_worker_for_which_no_member_has_moved_does_not_undo_a_relocation() {
    let (mut cluster, worker) = create_pool(1, 3, None);
    let exchange_servers = |cluster: &mut Cluster| {
        let images = [EVICTED, LOST].map(|server| cluster.network.stop_server(server));
        for (server, image) in [LOST, EVICTED].into_iter().zip(images) {
            cluster.network.resume_server(server, image.as_ref());
        }
    };
    cluster.network.set_host_paused(worker, true);
    exchange_servers(&mut cluster);
    let other_worker = cluster.connect_worker();
    cluster.run_for(Duration::from_secs(5));
    cluster.kill_host(other_worker, Crash::Immediate);
    exchange_servers(&mut cluster);
    cluster.network.set_host_paused(worker, false);
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(read_all_keys(&mut cluster, worker), 0);
    assert_eq!(cluster.network.get_event_count("relocation_chosen"), 1);
}

#[test]
fn the_locks_of_an_idle_holder_on_an_evicted_member_lose_no_key() {
    let mut locked_count = 0;
    for seed in 0..16 {
        let (mut cluster, worker) = create_four_members(seed, seed < 8, None);
        let keys = (ENTRY_COUNT..ENTRY_COUNT + 500).map(create_key);
        execute_all(&mut cluster, worker, keys.map(|key| create_put(&key, b"new")));
        cluster.run_for(Duration::from_millis(10));
        let lock_words = cluster.network.list_lock_words();
        locked_count += lock_words.iter().filter(|word| word.server == EVICTED).count();
        let image = cluster.network.stop_server(EVICTED);
        wait_for_eviction(&mut cluster, worker);
        lose_server(&mut cluster, LOST);
        cluster.network.resume_server(EVICTED, image.as_ref());
        let report = run_recovery(&mut cluster, RecoveryOptions::default());
        assert_eq!((report.refusal, report.lost_ranges), (None, Vec::new()), "seed {seed}");
        assert_eq!(cluster.finish().entries, ENTRY_COUNT + 500);
    }
    assert!(locked_count > 0);
}

/// Stops a member during the commits of a worker, which `is_killed` too or not. Every key is read, and
/// then a second member is lost. Checks the history, and returns how many keys are lost.
fn interrupt_commits(
    seed: u64,
    has_reserve: bool,
    is_killed: bool,
    bug: Option<SeededBug>,
) -> usize {
    let mut random = Rng::with_seed(seed);
    let (mut cluster, worker) = create_four_members(seed, has_reserve, bug);
    for index in (0..ENTRY_COUNT).step_by(40) {
        cluster.submit(worker, create_put(&create_key(index), b"new"));
    }
    cluster.run_verbs(worker, random.u64(100..600));
    let image = cluster.network.stop_server(EVICTED);
    if is_killed {
        cluster.kill_host(worker, Crash::Immediate);
    }
    let count_events = |cluster: &Cluster| {
        ["lease_rolled_back", "shard_replicated"].map(|name| cluster.network.get_event_count(name))
    };
    let initial_counts = count_events(&cluster);
    let worker = if is_killed { cluster.connect_worker() } else { worker };
    cluster.wait_until(|cluster| {
        let counts = count_events(cluster);
        counts[0] > initial_counts[0] || counts[1] > initial_counts[1] + 20
    });
    // The outcome of an unresolved commit stays open.
    if has_reserve {
        cluster.settle_killed_requests();
    }
    let expected_values = read_resolved_values(&mut cluster, worker);
    assert!(!has_reserve || !expected_values.contains(&None), "a read has not waited for its copy");
    lose_server(&mut cluster, LOST);
    cluster.network.resume_server(EVICTED, image.as_ref());
    run_recovery(&mut cluster, RecoveryOptions::default());
    let values = read_all_values(&mut cluster, worker);
    if is_killed {
        assert_unchanged_values(&values, &expected_values);
    }
    let lost_count = values.iter().filter(|value| value.is_none()).count();
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    verify_keys_after_accepted_loss(&mut cluster, worker);
    assert!(cluster.check_pool().ok);
    lost_count
}

/// Requires that `bug` makes [`interrupt_commits`] fail for some seed.
fn expect_caught_bug(has_reserve: bool, is_killed: bool, bug: SeededBug) {
    let is_caught =
        |seed| catch_unwind(|| interrupt_commits(seed, has_reserve, is_killed, Some(bug))).is_err();
    assert!((0..100).any(is_caught), "no seed catches {bug:?}");
}

#[test]
fn commits_in_flight_at_the_eviction_change_no_answer() {
    (0..12)
        .for_each(|seed| assert_eq!(interrupt_commits(seed, true, false, None), 0, "seed {seed}"));
    expect_caught_bug(true, true, SeededBug("roll-back-before-copy"));
}

#[test]
fn commits_of_a_killed_worker_at_the_eviction_lose_no_key() {
    (0..12)
        .for_each(|seed| assert_eq!(interrupt_commits(seed, true, true, None), 0, "seed {seed}"));
    expect_caught_bug(true, true, SeededBug("read-marked-node"));
}

#[test]
fn commits_in_flight_in_a_shard_without_a_backup_change_no_answer() {
    for (seed, is_killed) in (0..12).zip([false, true].into_iter().cycle()) {
        let lost_count = interrupt_commits(seed, false, is_killed, None);
        assert_eq!(lost_count, 0, "seed {seed}");
    }
    expect_caught_bug(false, true, SeededBug("use-unresolved-node"));
}

#[test]
fn commits_in_flight_in_a_shard_without_a_backup_lose_no_key() {
    (0..40)
        .for_each(|seed| assert_eq!(interrupt_commits(seed, false, true, None), 0, "seed {seed}"));
}

/// Stops a member of a pool without a reserve `stop_count` times, and loses another during its readmission.
/// With `has_commits`, the first stop interrupts writes. Checks the history, and returns how many keys are lost.
fn interrupt_readmission(
    seed: u64,
    stop_count: u64,
    has_commits: bool,
    bug: Option<SeededBug>,
) -> usize {
    let mut random = Rng::with_seed(seed);
    let (mut cluster, worker) = create_four_members(seed, false, bug);
    let cut = Cut { host: None, server: Some(EVICTED), direction: Some(Direction::Replies) };
    if has_commits {
        for _ in 0..500 {
            cluster.submit(worker, create_put(&create_key(random.u64(..ENTRY_COUNT)), b"new"));
            cluster.run_for(Duration::from_micros(2));
        }
        // Commits reach the backup, and the worker does not learn it.
        cluster.network.add_cut(cut);
        cluster.run_for(Duration::from_millis(5));
    }
    let mut expected_values = Vec::new();
    for admission_count in 0..stop_count {
        let image = cluster.network.stop_server(EVICTED);
        cluster.run_for(Duration::from_secs(5));
        if has_commits && admission_count == 0 {
            cluster.network.heal_cut(cut);
        }
        assert!(cluster.get_status().unwrap().shards_without_backup > 0);
        cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
        expected_values = read_resolved_values(&mut cluster, worker);
        cluster.network.resume_server(EVICTED, image.as_ref());
        cluster.wait_until(|it| it.network.get_event_count("admission_chosen") > admission_count);
        cluster.run_for(Duration::from_millis(seed % 4 * 30));
    }
    lose_server(&mut cluster, ServerId(random.usize(1..4)));
    assert_eq!(run_recovery(&mut cluster, RecoveryOptions::default()).refusal, None);
    let values = read_all_values(&mut cluster, worker);
    assert_unchanged_values(&values, &expected_values);
    if bug.is_none() {
        verify_keys_after_accepted_loss(&mut cluster, worker);
    }
    assert!(cluster.check_pool().ok);
    values.iter().filter(|value| value.is_none()).count()
}

#[test]
fn a_returning_server_is_not_reset_while_its_shards_have_no_backup() {
    for seed in 0..8 {
        assert_eq!(interrupt_readmission(seed, 1 + seed / 4, false, None), 0, "seed {seed}");
    }
    assert!(interrupt_readmission(1, 1, false, Some(SeededBug("reset-needed-member"))) > 0);
}

#[test]
fn rollbacks_in_a_shard_without_a_backup_change_no_answer() {
    (0..8).for_each(|seed| assert_eq!(interrupt_readmission(seed, 1 + seed / 4, true, None), 0));
    for bug in [SeededBug("roll-back-without-mark"), SeededBug("forget-unacknowledged-commits")] {
        let is_caught =
            |seed| catch_unwind(|| interrupt_readmission(seed, 1, true, Some(bug))).is_err();
        assert!((0..40).any(is_caught), "no seed catches {bug:?}");
    }
}

/// Stops one or two members at random points of a random workload, and then loses another. Only the
/// listed ranges may vanish from the history.
fn run_random_faults(seed: u64, capacity_mib: u64) {
    let RandomRun { mut cluster, mut load, workers, servers, mut random } =
        RandomRun::start(seed, capacity_mib, 4..7, None);

    load.budget = 3000;
    let mut images = Vec::new();
    for &server in &servers[..random.usize(1..3)] {
        load.run_for(&mut cluster, Duration::from_micros(random.u64(..100_000)));
        images.push((server, cluster.network.stop_server(server)));
    }
    if random.bool() {
        cluster.kill_host(workers[0], Crash::Process);
    }
    load.run_for(&mut cluster, Duration::from_micros(random.u64(..200_000)));
    cluster.network.restart_server(servers[2]);
    images.iter().for_each(|(server, it)| cluster.network.resume_server(*server, it.as_ref()));
    let report = run_recovery(&mut cluster, FORCE);
    assert_eq!(report.refusal, None);
    // `farleaf recover` ends with this step. Until then, a marked leaf in a shard without a backup is unavailable.
    let addresses = cluster.engine_options.memory_servers.clone();
    cluster.run_task(async move |fabric| restore_backups(&fabric, &addresses).await).unwrap();
    scan_around(&mut cluster, workers[1], &report.lost_ranges);
    accept_loss(&mut cluster);
    load.run_requests(&mut cluster, 500);
    cluster.finish();
}

#[test]
fn random_stops_and_a_crash_change_only_the_listed_ranges() {
    (0..20).for_each(|seed| run_random_faults(seed, 70));
    // A small pool finishes its copies between the faults, and so evicts members until shards have no backup.
    (0..40).for_each(|seed| run_random_faults(seed, 7));
}
