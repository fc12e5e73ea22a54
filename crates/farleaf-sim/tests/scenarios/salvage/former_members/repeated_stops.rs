//! Graceful stops during admissions and their copies, and then one crash.

use std::panic::catch_unwind;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farleaf_fabric::{Address, Region, SeededBug};
use farleaf_membership::add_server;
use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, Crash, ServerId};
use farleaf_tree::RecoveryOptions;
use fastrand::Rng;

use super::{
    ENTRY_COUNT, EVICTED, LOST, SPARE, create_four_members, create_pool, lose_server, read_all_keys,
};
use crate::salvage::FORCE;
use crate::salvage::{run_recovery, start_recovery};
use crate::support::*;

fn wait_for_admission(cluster: &mut Cluster) {
    let initial_count = cluster.network.get_event_count("admission_chosen");
    cluster.wait_until(|it| it.network.get_event_count("admission_chosen") > initial_count);
}

/// Stops the first two of four members. Each server of `returns` then starts in turn, takes some writes, and
/// stops after `delay`. In place of the last stop, a third member crashes. Checks the history after a
/// recovery, and returns how many keys it has listed as lost. Only a leaf that was locked at a stop may have some.
fn run_stops(
    seed: u64,
    returns: &[usize],
    delay: Duration,
    waits_for_locks: bool,
    bug: Option<SeededBug>,
) -> usize {
    let (mut cluster, worker) = create_pool(seed, 4, bug);
    let mut random = Rng::with_seed(seed);
    let stop_server = |cluster: &mut Cluster, index| {
        let deadline = cluster.network.get_time() + Duration::from_secs(60);
        while waits_for_locks && !cluster.list_lock_holders().is_empty() {
            assert!(cluster.network.get_time() < deadline, "a lock is never released");
            cluster.run_for(Duration::from_millis(1));
        }
        let image = cluster.network.stop_server(ServerId(index));
        cluster.run_for(Duration::from_secs(5));
        image
    };
    let mut images = [0, 1].map(|index| stop_server(&mut cluster, index));
    for (position, &index) in returns.iter().enumerate() {
        cluster.network.resume_server(ServerId(index), images[index].as_ref());
        wait_for_admission(&mut cluster);
        cluster.run_for(delay);
        let keys = (0..8).map(|_| create_key(random.u64(..ENTRY_COUNT)));
        execute_all(&mut cluster, worker, keys.map(|key| create_put(&key, &[position as u8])));
        cluster.run_for(Duration::from_micros(random.u64(5000..10_000)));
        if position + 1 < returns.len() {
            images[index] = stop_server(&mut cluster, index);
        }
    }
    let lock_count = cluster.network.get_event_count("lock_rolled_back") as usize;
    // These writes have further groups copied, so that the crash interrupts some copies.
    for index in (0..ENTRY_COUNT).step_by(20) {
        cluster.submit(worker, create_put(&create_key(index), b"last"));
    }
    cluster.run_for(Duration::from_micros(random.u64(..10_000)));
    cluster.network.restart_server(ServerId(random.usize(2..4)));
    for index in (0..2).filter(|index| returns.last() != Some(index)) {
        cluster.network.resume_server(ServerId(index), images[index].as_ref());
    }
    assert_eq!(run_recovery(&mut cluster, RecoveryOptions::default()).refusal, None);
    let lost_count = read_all_keys(&mut cluster, worker);
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    super::verify_keys_after_accepted_loss(&mut cluster, worker);
    assert!(
        lost_count <= 8 * lock_count,
        "seed {seed}, {returns:?}: {lost_count} keys for {lock_count} locks"
    );
    lost_count
}

/// As [`run_stops`], where each stop waits until nothing is locked.
fn count_lost_keys(seed: u64, returns: &[usize], delay: Duration, bug: Option<SeededBug>) -> usize {
    run_stops(seed, returns, delay, true, bug)
}

#[track_caller]
fn assert_no_loss(returns: &[usize]) {
    for seed in 0..8 {
        let delay = Duration::from_millis(10 + seed * 20);
        assert_eq!(count_lost_keys(seed, returns, delay, None), 0, "seed {seed}, {returns:?}");
        assert_eq!(run_stops(seed, returns, delay, false, None), 0, "seed {seed}, {returns:?}");
    }
}

/// About one seed in 90 has such a lock, with a commit mark that is not yet removed.
#[test]
fn an_idle_lock_at_the_stop_of_its_backup_loses_no_key() {
    for seed in [125, 294, 343, 378, 383] {
        assert_eq!(
            run_stops(seed, &[0, 1], Duration::from_millis(130), false, None),
            0,
            "seed {seed}"
        );
    }
}

#[test]
fn a_server_is_not_reset_for_the_incomplete_replicas_of_a_later_former_member() {
    assert_no_loss(&[0, 1]);
}

#[test]
fn a_readmission_with_incomplete_replicas_keeps_those_of_an_earlier_former_member() {
    assert_no_loss(&[0, 0]);
}

#[test]
fn servers_that_return_in_turn_lose_no_write() {
    for returns in [[0, 1, 0], [1, 0, 1], [1, 1, 0], [0, 0, 1]] {
        assert_no_loss(&returns);
    }
}

#[test]
fn a_group_that_is_being_copied_again_keeps_its_writes() {
    let is_complete = |seed, bug| {
        catch_unwind(|| count_lost_keys(seed, &[0, 0], Duration::from_millis(10), bug))
            .is_ok_and(|lost_count| lost_count == 0)
    };
    let bug = Some(SeededBug("ignore-saved-marker"));
    let seed = (0..200).find(|&seed| !is_complete(seed, bug)).expect("no seed catches the bug");
    assert!(is_complete(seed, None), "seed {seed}");
}

#[test]
fn a_member_that_no_session_has_used_hides_no_earlier_replica() {
    for seed in 0..4 {
        let (mut cluster, worker) = create_pool(seed, 4, None);
        cluster.network.kill_server(LOST);
        cluster.run_for(Duration::from_secs(5));
        let image = cluster.network.stop_server(EVICTED);
        cluster.run_for(Duration::from_secs(5));
        cluster.network.restart_server(LOST);
        wait_for_admission(&mut cluster);
        let unused_image = cluster.network.stop_server(LOST);
        cluster.run_for(Duration::from_secs(5));
        cluster.network.restart_server(ServerId(2 + seed as usize % 2));
        cluster.network.resume_server(EVICTED, image.as_ref());
        cluster.network.resume_server(LOST, unused_image.as_ref().filter(|_| seed < 2));
        let report = run_recovery(&mut cluster, RecoveryOptions::default());
        assert_eq!((report.refusal, report.lost_ranges), (None, Vec::new()), "seed {seed}");
        assert_eq!(read_all_keys(&mut cluster, worker), 0);
        assert_eq!(cluster.finish().entries, ENTRY_COUNT);
    }
}

#[test]
fn the_unused_one_of_two_candidates_hides_no_earlier_replica() {
    for seed in 0..6 {
        let (mut cluster, worker) = create_four_members(seed, false, None);
        let image = cluster.network.stop_server(EVICTED);
        cluster.run_for(Duration::from_secs(5));
        let candidates = [(); 2].map(|()| cluster.network.add_server());
        let commands = candidates.map(|server| {
            let addresses = cluster.engine_options.memory_servers.clone();
            let add = async move |it| _ = add_server(&it, &addresses, &server.get_address()).await;
            cluster.network.spawn_task(add).0
        });
        wait_for_admission(&mut cluster);
        commands.iter().for_each(|&host| cluster.network.kill_host(host, Crash::Process));
        candidates.iter().for_each(|&server| cluster.network.kill_server(server));
        cluster.run_for(Duration::from_secs(5));
        lose_server(&mut cluster, LOST);
        cluster.network.resume_server(EVICTED, image.as_ref());
        let report = run_recovery(&mut cluster, RecoveryOptions::default());
        assert_eq!((report.refusal, report.lost_ranges.len()), (None, 0), "seed {seed}");
        assert_eq!(read_all_keys(&mut cluster, worker), 0);
    }
}

#[test]
fn a_reinstated_member_that_no_session_has_used_is_raised() {
    let (mut cluster, worker) = create_four_members(1, false, None);
    let image = cluster.network.stop_server(EVICTED);
    cluster.run_for(Duration::from_secs(5));
    cluster.network.restart_server(SPARE);
    let get_epoch =
        |it: &Cluster, server| it.network.get_memory(server).unwrap().get_info().epoch.0;
    cluster.wait_until(|it| get_epoch(it, SPARE) > 0);
    cluster.network.set_server_paused(SPARE, true);
    cluster.wait_until(|it| get_epoch(it, ServerId(2)) > get_epoch(it, SPARE));
    cluster.kill_host(worker, Crash::Immediate);
    cluster.network.set_server_paused(SPARE, false);
    cluster.network.restart_server(LOST);
    cluster.network.resume_server(EVICTED, image.as_ref());
    let report = run_recovery(&mut cluster, RecoveryOptions::default());
    assert_eq!((report.refusal, report.lost_ranges), (None, Vec::new()));
    assert_eq!(cluster.network.get_event_count("reinstatement_chosen"), 1);
    assert_eq!(cluster.get_status().unwrap().memory_servers.len(), 4);
}

#[test]
fn no_key_is_lost_if_one_server_loses_its_data_and_the_others_restart_during_an_admission() {
    let (mut cluster, worker) = create_pool(1, 4, None);
    cluster.network.restart_server(EVICTED);
    wait_for_admission(&mut cluster);
    let servers = cluster.get_servers();
    let images: Vec<_> = servers.iter().map(|&it| cluster.network.stop_server(it)).collect();
    for (server, image) in servers.into_iter().zip(images) {
        cluster.network.resume_server(server, image.as_ref().filter(|_| server != LOST));
    }
    cluster.run_for(Duration::from_secs(5));
    let report = run_recovery(&mut cluster, FORCE);
    assert_eq!((report.refusal, report.lost_ranges), (None, Vec::new()));
    assert_eq!(read_all_keys(&mut cluster, worker), 0);
    assert_eq!(cluster.finish().entries, ENTRY_COUNT);
}

#[test]
fn a_new_member_is_a_witness_for_one_that_stops_before_their_first_session() {
    let mut recovery_count = 0;
    for step in 0..40 {
        let (mut cluster, worker) = create_pool(1, 3, None);
        cluster.network.restart_server(ServerId(2));
        wait_for_admission(&mut cluster);
        cluster.wait_until(|it| it.network.get_memory(ServerId(2)).unwrap().get_info().epoch.0 > 0);
        cluster.run_for(Duration::from_micros(step * 10));
        let image = cluster.network.stop_server(EVICTED);
        cluster.run_for(Duration::from_millis(300));
        // Otherwise the new member had no complete copy yet, and the pool waits for the stopped one.
        if cluster.network.get_event_count("eviction_chosen") == 2 {
            cluster.network.restart_server(LOST);
            cluster.network.resume_server(EVICTED, image.as_ref());
            let report = run_recovery(&mut cluster, RecoveryOptions::default());
            assert_eq!((report.refusal, report.lost_ranges), (None, Vec::new()), "step {step}");
            assert_eq!(read_all_keys(&mut cluster, worker), 0);
            recovery_count += 1;
        }
    }
    assert!(recovery_count > 0);
}

#[test]
fn a_server_that_crashes_again_during_its_restoration_hides_no_earlier_replica() {
    for group_count in [1, 5, 20] {
        let (mut cluster, worker) = create_pool(group_count, 4, None);
        cluster.network.kill_server(LOST);
        cluster.run_for(Duration::from_secs(5));
        let image = cluster.network.stop_server(EVICTED);
        cluster.run_for(Duration::from_secs(5));
        let crashed = ServerId(2);
        cluster.network.restart_server(LOST);
        cluster.network.restart_server(crashed);
        cluster.network.resume_server(EVICTED, image.as_ref());
        let host = start_recovery(&mut cluster, RecoveryOptions::default(), 0);
        cluster.wait_until(|it| it.network.get_event_count("group_restored") >= group_count);
        cluster.network.kill_host(host, Crash::Immediate);
        cluster.network.restart_server(crashed);
        let report = run_recovery(&mut cluster, RecoveryOptions::default());
        assert_eq!((report.refusal, report.lost_ranges), (None, Vec::new()));
        assert_eq!(read_all_keys(&mut cluster, worker), 0);
    }
}

#[test]
fn a_refused_admission_does_not_make_a_server_save_the_claim_of_another_pool() {
    let (mut cluster, _) = create_pool(1, 3, None);
    let server = cluster.network.add_server();
    let claim_word = Address { region: Region::Metadata, offset: 0 };
    cluster.network.get_memory(server).unwrap().get_words(claim_word, 8).unwrap()[0]
        .store(7, Relaxed);
    let addresses = cluster.engine_options.memory_servers.clone();
    let add = async move |fabric| add_server(&fabric, &addresses, &server.get_address()).await;
    cluster.run_task(add).unwrap_err();
    assert!(cluster.network.stop_server(server).is_none());
}

#[test]
fn a_readmitted_member_forgets_the_starts_of_the_other_former_members() {
    let (mut cluster, _) = create_pool(1, 4, None);
    let [image, _] = [EVICTED, LOST].map(|server| {
        let image = cluster.network.stop_server(server);
        cluster.run_for(Duration::from_secs(5));
        image
    });
    let read_start_record = |cluster: &Cluster| {
        let address = Address { region: Region::Metadata, offset: 2048 + 8 * LOST.0 as u64 };
        cluster.network.get_memory(EVICTED).unwrap().get_words(address, 8).unwrap()[0].load(Relaxed)
    };
    cluster.network.resume_server(EVICTED, image.as_ref());
    assert_ne!(read_start_record(&cluster), 0);
    wait_for_admission(&mut cluster);
    assert_eq!(cluster.network.get_event_count("former_member_reset"), 0);
    assert_eq!(read_start_record(&cluster), 0);
}
