//! Servers that come back with older or newer data than the pool has.

mod newer_servers;
mod short_logs;

use std::time::Duration;

use farleaf_fabric::{Incarnation, SeededBug};
use farleaf_membership::{RecoveryRisk, add_server};
use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{Cluster, Crash, Cut, HostId, Image, RequiredEvent, ServerId, Slowdown};
use farleaf_tree::{RecoveryOptions, Response};

use super::{ACCEPT_LOSS, FORCE, accept_any_loss, accept_loss, create_loaded_pool, run_recovery};
use crate::support::*;

const KEY: &[u8] = b"parcel";
const SETTLE_TIME: Duration = Duration::from_secs(5);

fn create_pool(server_count: usize) -> Cluster {
    let mut options = create_options(None, 10);
    options.server_count = server_count;
    let mut cluster = Cluster::new(1, options);
    write_value(&mut cluster, b"old");
    cluster
}

/// Writes `value` through a worker that then exits, so that no process remembers the pool.
fn write_value(cluster: &mut Cluster, value: &[u8]) {
    let worker = cluster.connect_worker();
    cluster.execute(worker, create_put(KEY, value)).unwrap();
    cluster.run_for(SETTLE_TIME);
    cluster.kill_host(worker, Crash::Process);
}

fn check_old_value(cluster: &mut Cluster, worker: HostId) -> bool {
    cluster.execute(worker, create_get(KEY)) == Ok(Response::Value(Some(b"old"[..].into())))
}

fn get_incarnation(cluster: &Cluster, server: ServerId) -> Incarnation {
    cluster.network.get_memory(server).unwrap().get_info().incarnation
}

/// Restarts all servers and writes a new value. Then the first `old_count` resume from the images of
/// that restart. The others are stopped, and their current images are returned.
fn restore_old_images(cluster: &mut Cluster, old_count: usize) -> Vec<Option<Image>> {
    let servers = cluster.get_servers();
    let images: Vec<_> = servers.iter().map(|&it| cluster.network.stop_server(it)).collect();
    servers.iter().for_each(|&it| cluster.network.resume_server(it, images[it.0].as_ref()));
    write_value(cluster, b"new");
    let (old, current) = servers.split_at(old_count);
    old.iter().for_each(|&it| cluster.network.resume_server(it, images[it.0].as_ref()));
    current.iter().map(|&server| cluster.network.stop_server(server)).collect()
}

#[test]
fn a_server_with_newer_data_stops_the_pool_and_is_reset_only_after_an_accepted_loss() {
    let (mut cluster, server) = (create_pool(4), ServerId(3));
    let incarnation = get_incarnation(&cluster, server);
    let images = restore_old_images(&mut cluster, 3);
    accept_any_loss(&mut cluster);
    let worker = cluster.connect_worker();
    cluster.network.resume_server(server, images[0].as_ref());
    cluster.run_for(SETTLE_TIME);
    assert_eq!(get_incarnation(&cluster, server), incarnation);
    assert!(cluster.get_status().unwrap().is_stopped && !check_old_value(&mut cluster, worker));
    let risk = RecoveryRisk::NewerServer { address: server.get_address() };
    assert_eq!(run_recovery(&mut cluster, FORCE).refusal, Some(risk));

    accept_any_loss(&mut cluster);
    assert_eq!(cluster.wait_for_recovery().memory_servers.len(), 4);
    assert!(check_old_value(&mut cluster, worker));
    RequiredEvent::new("stop_chosen").observe_network(&cluster.network);
}

#[test]
fn old_images_are_not_served_while_the_only_current_member_is_stopped() {
    for server_count in [3, 4] {
        let (mut cluster, server) = (create_pool(server_count), ServerId(server_count - 1));
        let images = restore_old_images(&mut cluster, server.0);
        let worker = cluster.start_worker();
        assert!(!check_old_value(&mut cluster, worker));
        assert!(cluster.get_status().unwrap().is_stopped);
        let risk = RecoveryRisk::UnverifiedImages { address: server.get_address() };
        assert_eq!(run_recovery(&mut cluster, FORCE).refusal, Some(risk));
        cluster.network.resume_server(server, images[0].as_ref());
        assert!(!check_old_value(&mut cluster, worker));
        assert_eq!(cluster.network.get_event_count("eviction_chosen"), 0);
    }
}

#[test]
fn force_serves_no_old_images_while_two_current_members_are_stopped() {
    let mut cluster = create_pool(5);
    restore_old_images(&mut cluster, 3);
    let risk = RecoveryRisk::UnverifiedImages { address: ServerId(3).get_address() };
    assert_eq!(run_recovery(&mut cluster, FORCE).refusal, Some(risk));
}

/// Returns a pool of four members, all of which have restarted with their data.
fn restart_all_members() -> Cluster {
    let mut cluster = create_pool(4);
    for server in cluster.get_servers() {
        let image = cluster.network.stop_server(server);
        cluster.network.resume_server(server, image.as_ref());
    }
    cluster
}

#[test]
fn a_member_is_evicted_after_a_restart_of_all_if_it_has_answered() {
    let mut cluster = restart_all_members();
    cluster.get_status().unwrap();
    cluster.network.kill_server(ServerId(3));
    let worker = cluster.connect_worker();
    assert!(check_old_value(&mut cluster, worker));
}

#[test]
fn a_member_that_is_empty_after_a_restart_of_all_is_replaced_by_a_forced_recovery() {
    let mut cluster = restart_all_members();
    cluster.network.restart_server(ServerId(3));
    let worker = cluster.start_worker();
    assert!(!check_old_value(&mut cluster, worker));
    let report = run_recovery(&mut cluster, FORCE);
    assert_eq!((report.refusal, report.lost_ranges), (None, Vec::new()));
    assert_eq!(cluster.wait_for_recovery().memory_servers.len(), 4);
    assert!(check_old_value(&mut cluster, worker));
}

/// The servers have the bytes of `abandoned_servers_serve_nothing_while_an_empty_server_has_the_address_of_the_survivor`
/// (journal/bug-second-pool-beside-empty-server.md).
#[test]
#[should_panic(expected = "known issue: restarted members evict no empty server")]
fn a_member_that_is_empty_after_a_restart_of_all_needs_no_operator() {
    let mut cluster = restart_all_members();
    cluster.network.restart_server(ServerId(3));
    let worker = cluster.start_worker();
    let is_served = check_old_value(&mut cluster, worker);
    assert!(is_served, "known issue: restarted members evict no empty server");
}

/// The servers have the bytes of `old_images_are_not_served_while_the_only_current_member_is_stopped`.
#[test]
#[should_panic(expected = "known issue: restarted members evict no absent server")]
fn a_member_that_stays_away_after_a_restart_of_all_needs_no_operator() {
    let mut cluster = restart_all_members();
    cluster.network.kill_server(ServerId(3));
    let worker = cluster.start_worker();
    let is_served = check_old_value(&mut cluster, worker);
    assert!(is_served, "known issue: restarted members evict no absent server");
}

/// The servers have the bytes of `an_abandoned_member_of_two_serves_nothing_although_it_has_not_restarted`.
#[test]
#[should_panic(expected = "known issue: one of two members evicts no empty server")]
fn two_successive_losses_of_three_servers_need_no_operator() {
    let (mut cluster, _) = stop_one_of_two_members();
    (0..2).for_each(|index| cluster.network.restart_server(ServerId(index)));
    let worker = cluster.start_worker();
    let is_served = check_old_value(&mut cluster, worker);
    assert!(is_served, "known issue: one of two members evicts no empty server");
}

/// Restarts all members, the last one later, and runs `status` at once. Returns how many members are evicted.
fn count_evictions_after_late_start(delay_ms: u64, bug: Option<SeededBug>) -> u64 {
    let mut cluster = create_pool(4);
    cluster.network.options.seeded_bug = bug;
    let last_image = cluster.network.stop_server(ServerId(3));
    for server in [0, 1, 2].map(ServerId) {
        let image = cluster.network.stop_server(server);
        cluster.network.resume_server(server, image.as_ref());
    }
    let workers = [(); 3].map(|()| cluster.start_worker());
    cluster.run_for(Duration::from_millis(delay_ms));
    cluster.network.resume_server(ServerId(3), last_image.as_ref());
    cluster.get_status().unwrap();
    cluster.run_for(SETTLE_TIME);
    assert!(workers.into_iter().all(|worker| check_old_value(&mut cluster, worker)));
    cluster.network.get_event_count("eviction_chosen")
}

#[test]
fn the_member_that_starts_last_is_not_evicted_once_it_has_answered() {
    let count_evictions = |bug| -> u64 {
        (3000..3800).step_by(50).map(|it| count_evictions_after_late_start(it, bug)).sum()
    };
    assert_eq!(count_evictions(None), 0);
    assert_ne!(count_evictions(Some(SeededBug("evict-verifying-member"))), 0);
}

#[test]
#[should_panic(expected = "known issue: old images of all members are served")]
fn old_images_of_all_members_are_not_served() {
    let mut cluster = create_pool(4);
    restore_old_images(&mut cluster, 4);
    let worker = cluster.start_worker();
    assert!(
        !check_old_value(&mut cluster, worker),
        "known issue: old images of all members are served"
    );
}

#[test]
#[should_panic(expected = "known issue: copies of all images are served while no original answers")]
fn copies_of_all_images_at_other_addresses_are_not_served() {
    let mut cluster = create_pool(3);
    let (servers, mut addresses) = (cluster.get_servers(), Vec::new());
    for &server in &servers {
        let (image, copy) = (cluster.network.stop_server(server), cluster.network.add_server());
        [server, copy].into_iter().for_each(|it| cluster.network.resume_server(it, image.as_ref()));
        addresses.push(copy.get_address());
    }
    write_value(&mut cluster, b"new");
    servers.iter().for_each(|&server| cluster.network.set_server_paused(server, true));
    cluster.engine_options.memory_servers = addresses;
    let worker = cluster.start_worker();
    cluster.run_for(SETTLE_TIME);
    assert!(
        !check_old_value(&mut cluster, worker),
        "known issue: copies of all images are served while no original answers"
    );
}

#[test]
fn a_single_survivor_serves_only_after_an_accepted_loss() {
    let mut cluster = create_pool(3);
    let image = cluster.network.stop_server(ServerId(0));
    write_value(&mut cluster, b"new");
    cluster.network.resume_server(ServerId(0), image.as_ref());
    let refusal = Some(RecoveryRisk::SingleSurvivor { address: "memory-0".to_owned() });
    (1..3).for_each(|index| cluster.network.kill_server(ServerId(index)));
    assert_eq!(run_recovery(&mut cluster, FORCE).refusal, refusal);
    (1..3).for_each(|index| cluster.network.restart_server(ServerId(index)));
    assert_eq!(run_recovery(&mut cluster, FORCE).refusal, refusal);
    accept_any_loss(&mut cluster);
    write_value(&mut cluster, b"newer");
}

/// Returns a pool of the members 1 and 2, of which the first has stopped with the returned image.
fn stop_one_of_two_members() -> (Cluster, Option<Image>) {
    let mut cluster = create_pool(3);
    cluster.network.kill_server(ServerId(0));
    write_value(&mut cluster, b"old");
    let image = cluster.network.stop_server(ServerId(1));
    (cluster, image)
}

#[test]
fn one_of_two_members_is_given_up_only_by_force() {
    let (mut cluster, _) = stop_one_of_two_members();
    let risk = RecoveryRisk::UnfencedServer { address: "memory-1".to_owned() };
    assert_eq!(run_recovery(&mut cluster, RecoveryOptions::default()).refusal, Some(risk));
    cluster.network.restart_server(ServerId(1));
    assert_eq!(run_recovery(&mut cluster, RecoveryOptions::default()).refusal, None);
}

/// Recovers from server 2 while the other two are cut off from every process but the returned worker.
/// That one reaches only them.
fn split_pool() -> (Cluster, HostId, Vec<Cut>) {
    let mut cluster = create_pool(3);
    let worker = cluster.connect_worker();
    cluster.network.add_cut(Cut { host: Some(worker), server: Some(ServerId(2)), direction: None });
    cluster.network.set_host_paused(worker, true);
    (0..2).for_each(|index| cluster.network.set_server_paused(ServerId(index), true));
    cluster.engine_options.memory_servers = vec![ServerId(2).get_address()];
    accept_any_loss(&mut cluster);
    let other = cluster.connect_worker();
    let create_cut =
        |index| Cut { host: Some(other), server: Some(ServerId(index)), direction: None };
    let cuts: Vec<_> = (0..2).map(create_cut).collect();
    cuts.iter().for_each(|&cut| cluster.network.add_cut(cut));
    (0..2).for_each(|index| cluster.network.set_server_paused(ServerId(index), false));
    cluster.network.set_host_paused(worker, false);
    cluster.run_for(SETTLE_TIME);
    (cluster, worker, cuts)
}

/// journal/bug-old-data-after-recovery.md
#[test]
#[should_panic(expected = "known issue: abandoned servers go on as a second pool")]
fn the_servers_that_a_recovery_abandons_take_no_write() {
    let (mut cluster, worker, _) = split_pool();
    let result = cluster.execute(worker, create_put(KEY, b"new"));
    assert!(result.is_err(), "known issue: abandoned servers go on as a second pool");
}

#[test]
fn abandoned_servers_that_restart_from_their_images_serve_nothing() {
    let mut cluster = create_pool(3);
    let images = [0, 1].map(|index| cluster.network.stop_server(ServerId(index)));
    accept_any_loss(&mut cluster);
    cluster.network.set_server_paused(ServerId(2), true);
    (0..2).for_each(|index| cluster.network.resume_server(ServerId(index), images[index].as_ref()));
    let worker = cluster.start_worker();
    assert!(!check_old_value(&mut cluster, worker));
    assert_eq!(cluster.network.get_event_count("eviction_chosen"), 0);
}

/// Recovers from server 2 and gives the others up. The pool gets two new members and a new value, and server 2
/// restarts empty, and `is_readmitted` or not. Then the others resume from their images.
fn abandon_two_servers(is_readmitted: bool) -> Cluster {
    let mut cluster = create_pool(3);
    let images = [0, 1].map(|index| cluster.network.stop_server(ServerId(index)));
    accept_any_loss(&mut cluster);
    for _ in 0..2 {
        let (addresses, new) =
            ([ServerId(2).get_address()], cluster.network.add_server().get_address());
        cluster.engine_options.memory_servers.push(new.clone());
        cluster.run_task(async move |fabric| add_server(&fabric, &addresses, &new).await).unwrap();
    }
    cluster.network.kill_server(ServerId(2));
    if is_readmitted {
        cluster.network.restart_server(ServerId(2));
    }
    write_value(&mut cluster, b"new");
    if !is_readmitted {
        cluster.network.restart_server(ServerId(2));
    }
    (0..2).for_each(|index| cluster.network.resume_server(ServerId(index), images[index].as_ref()));
    cluster
}

#[test]
fn abandoned_servers_serve_nothing_while_a_later_member_answers_late() {
    // The later member has the address of the survivor, or only a new one.
    for (is_readmitted, address_count) in [(true, 3), (false, 4)] {
        let mut cluster = abandon_two_servers(is_readmitted);
        let slowdown = Slowdown { delay: Duration::from_millis(40), ..Slowdown::default() };
        cluster.network.set_slowdown(ServerId(address_count - 1), slowdown);
        cluster.engine_options.memory_servers.truncate(address_count);
        if !is_readmitted {
            // With most of its list answered, a process does not wait for the rest.
            cluster.engine_options.memory_servers.remove(2);
        }
        let worker = cluster.start_worker();
        assert_eq!(get_value(&mut cluster, worker, KEY).as_deref(), Some(&b"new"[..]));
    }
}

#[test]
fn abandoned_servers_serve_nothing_while_an_empty_server_has_the_address_of_the_survivor() {
    let mut cluster = abandon_two_servers(false);
    cluster.engine_options.memory_servers.truncate(3);
    let worker = cluster.start_worker();
    assert!(!check_old_value(&mut cluster, worker));
    assert!(cluster.get_status().unwrap().is_stopped);
    let risk = RecoveryRisk::UnverifiedMembers { address: ServerId(2).get_address() };
    assert_eq!(run_recovery(&mut cluster, RecoveryOptions::default()).refusal, Some(risk));
}

/// Gives up one of two members while it is paused. Returns whether it serves its old value afterwards, when an
/// empty server has the address of the other.
fn abandon_one_of_two_members(bug: Option<SeededBug>) -> bool {
    let mut cluster = create_pool(3);
    cluster.network.kill_server(ServerId(0));
    write_value(&mut cluster, b"old");
    cluster.network.set_server_paused(ServerId(1), true);
    assert_eq!(run_recovery(&mut cluster, FORCE).refusal, None);
    cluster.network.restart_server(ServerId(0));
    write_value(&mut cluster, b"new");
    cluster.network.kill_server(ServerId(0));
    cluster.network.restart_server(ServerId(2));
    cluster.network.set_server_paused(ServerId(1), false);
    cluster.network.options.seeded_bug = bug;
    let worker = cluster.start_worker();
    check_old_value(&mut cluster, worker)
}

#[test]
fn an_abandoned_member_of_two_serves_nothing_although_it_has_not_restarted() {
    assert!(!abandon_one_of_two_members(None));
    assert!(abandon_one_of_two_members(Some(SeededBug("evict-without-majority"))));
}

#[test]
fn a_pool_stops_when_it_meets_the_servers_of_a_second_pool_and_resets_none() {
    let (mut cluster, worker, cuts) = split_pool();
    cluster.execute(worker, create_put(KEY, b"new")).unwrap();
    cuts.into_iter().for_each(|cut| cluster.network.heal_cut(cut));
    cluster.run_for(SETTLE_TIME);
    assert_eq!(cluster.network.get_event_count("former_member_reset"), 0);
    assert!(cluster.get_status().unwrap().is_stopped);
    assert_eq!(get_value(&mut cluster, worker, KEY).as_deref(), Some(&b"new"[..]));
}

#[test]
fn the_servers_of_a_second_pool_are_recognized_at_exchanged_addresses() {
    let (mut cluster, worker, cuts) = split_pool();
    cluster.execute(worker, create_put(KEY, b"new")).unwrap();
    cluster.kill_host(worker, Crash::Process);
    let images = [1, 0].map(|index| cluster.network.stop_server(ServerId(index)));
    (0..2).for_each(|index| cluster.network.resume_server(ServerId(index), images[index].as_ref()));
    cuts.into_iter().for_each(|cut| cluster.network.heal_cut(cut));
    cluster.run_for(SETTLE_TIME);
    assert_eq!(cluster.network.get_event_count("former_member_reset"), 0);
    assert!(cluster.get_status().unwrap().is_stopped);
}

#[test]
fn a_server_with_the_last_copy_of_a_lost_range_is_reset_only_after_an_accepted_loss() {
    let (mut cluster, _) = create_loaded_pool(4);
    cluster.network.restart_server(ServerId(0));
    cluster.network.set_server_paused(ServerId(1), true);
    assert!(!run_recovery(&mut cluster, FORCE).lost_ranges.is_empty());
    cluster.network.set_server_paused(ServerId(1), false);
    cluster.run_for(SETTLE_TIME);
    assert_eq!(cluster.network.get_event_count("former_member_reset"), 0);
    accept_loss(&mut cluster);
    assert_eq!(cluster.wait_for_recovery().memory_servers.len(), 4);
}

#[test]
fn trusting_old_images_advances_the_loss_epoch() {
    let mut cluster = create_pool(4);
    restore_old_images(&mut cluster, 3);
    let report = accept_any_loss(&mut cluster);
    assert!(report.lost_shards == 0 && report.loss_epoch > 0, "{report:?}");
}

#[test]
fn accepting_a_listed_loss_gives_up_no_silent_member() {
    let (mut cluster, worker) = create_loaded_pool(4);
    (0..2).for_each(|index| cluster.network.restart_server(ServerId(index)));
    let report = run_recovery(&mut cluster, RecoveryOptions::default());
    assert!(!report.lost_ranges.is_empty());
    cluster.wait_for_recovery();
    (2..4).for_each(|index| cluster.network.set_server_paused(ServerId(index), true));
    let refusal = run_recovery(&mut cluster, ACCEPT_LOSS).refusal;
    assert!(matches!(refusal, Some(RecoveryRisk::UnreachableCopy { .. })), "{refusal:?}");
    (2..4).for_each(|index| cluster.network.set_server_paused(ServerId(index), false));
    assert_eq!(accept_loss(&mut cluster).lost_ranges, report.lost_ranges);
    assert_eq!(Some(cluster.scan_all(worker).len() as u64), report.entries);
}
