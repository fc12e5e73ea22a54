//! Recoveries that need new servers, or no rebuild.

use std::time::Duration;

use farleaf_membership::{ChangeError, RecoveryError};
use farleaf_sim::ServerId;

use super::{
    ENTRY_COUNT, FORCE, accept_loss, create_loaded_pool, run_recovery, scan_around, start_recovery,
};
use crate::support::*;

#[test]
fn a_recovery_without_room_takes_the_empty_servers_among_its_addresses() {
    let (mut cluster, worker) = create_loaded_pool(6);
    cluster.network.kill_server(ServerId(5));
    cluster.run_for(Duration::from_secs(2));
    (0..3).for_each(|index| cluster.network.kill_server(ServerId(index)));
    let addresses = cluster.engine_options.memory_servers.clone();
    let result = cluster.run_task(async move |it| recover_pool(&it, &addresses, FORCE).await);
    assert_eq!(result, Err(RecoveryError::Invalid(ChangeError::NoRoomForLostShards)));

    let spares = [(); 3].map(|()| cluster.network.add_server().get_address());
    cluster.engine_options.memory_servers.extend(spares);
    let report = run_recovery(&mut cluster, FORCE);
    assert_eq!(Some(scan_around(&mut cluster, worker, &report.lost_ranges)), report.entries);
    assert_eq!(cluster.get_status().unwrap().memory_servers.len(), 3);
    accept_loss(&mut cluster);
    [0, 1, 2, 5].into_iter().for_each(|index| cluster.network.restart_server(ServerId(index)));
    cluster.wait_for_recovery();
    load_entries(&mut cluster, worker, 0..ENTRY_COUNT);
    assert_eq!(cluster.finish().entries, ENTRY_COUNT);
}

#[test]
fn a_recovery_does_not_rebuild_the_tree_if_the_new_backups_were_complete() {
    let (mut cluster, worker) = create_loaded_pool(3);
    cluster.network.kill_server(ServerId(0));
    cluster.run_for(Duration::from_secs(2));
    cluster.network.kill_server(ServerId(1));
    let report = run_recovery(&mut cluster, FORCE);
    assert_eq!((report.refusal, report.lost_shards, report.entries), (None, 0, None));
    assert_eq!(cluster.scan_all(worker).len() as u64, ENTRY_COUNT);
}

#[test]
fn an_empty_server_that_is_listed_twice_replaces_one_member() {
    let (mut cluster, _) = create_loaded_pool(8);
    (0..6).for_each(|index| cluster.network.kill_server(ServerId(index)));
    let mut addresses = cluster.engine_options.memory_servers.clone();
    addresses.extend(vec![cluster.network.add_server().get_address(); 2]);
    let result = cluster.run_task(async move |it| recover_pool(&it, &addresses, FORCE).await);
    assert_eq!(result, Err(RecoveryError::Invalid(ChangeError::NoRoomForLostShards)));
}

#[test]
fn a_successor_saves_an_image_from_the_choice_of_its_recovery_on() {
    let (mut cluster, _) = create_loaded_pool(4);
    (0..2).for_each(|index| cluster.network.restart_server(ServerId(index)));
    start_recovery(&mut cluster, FORCE, 0);
    cluster.wait_until(|cluster| cluster.network.get_event_count("recovery_step_chosen") > 0);
    assert!(cluster.network.stop_server(ServerId(0)).is_some());
}
