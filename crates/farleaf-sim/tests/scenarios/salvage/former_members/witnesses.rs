//! A former member that is needed after every other survivor has been readmitted.

use std::time::Duration;

use farleaf_pool::cluster::add_server;
use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, Cut, Direction, ServerId};
use farleaf_tree::RecoveryOptions;

use super::{ENTRY_COUNT, read_all_values};
use crate::salvage::run_recovery;
use crate::support::*;

/// Stops one of two large members, with or without commits in flight. The small ones are then readmitted in turn,
/// and the other large one crashes. No value may change. Returns how many keys are lost.
fn count_lost_keys(seed: u64, has_commits: bool) -> usize {
    let mut cluster = Cluster::new(seed, create_options(Some(8), 6));
    cluster.network.options.memory.capacity_bytes = 30 << 20;
    let mut large_servers = [(); 2].map(|()| {
        let (server, addresses) =
            (cluster.network.add_server(), cluster.engine_options.memory_servers.clone());
        cluster
            .run_task(async move |it| add_server(&it, &addresses, &server.get_address()).await)
            .unwrap();
        cluster.engine_options.memory_servers.push(server.get_address());
        server
    });
    large_servers.rotate_left(seed as usize % 2);
    let [crashed, stopped] = large_servers;
    let worker = cluster.connect_worker();
    (0..ENTRY_COUNT).step_by(50).for_each(|it| load_entries(&mut cluster, worker, it..it + 50));
    cluster.network.kill_server(ServerId(2));
    cluster.run_for(Duration::from_secs(5));
    let cut = Cut { host: None, server: Some(stopped), direction: Some(Direction::Replies) };
    if has_commits {
        read_all_values(&mut cluster, worker);
        for index in (0..ENTRY_COUNT).step_by(20) {
            cluster.submit(worker, create_put(&create_key(index), b"new"));
        }
        cluster.run_verbs(worker, 1);
    }
    // Commits reach the backup, and the worker does not learn it.
    cluster.network.add_cut(cut);
    cluster.run_for(Duration::from_millis(5));
    let image = cluster.network.stop_server(stopped);
    cluster.run_for(Duration::from_secs(5));
    cluster.network.heal_cut(cut);
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    cluster.network.options.memory.capacity_bytes = 6 << 20;
    for server in [0, 1].map(ServerId) {
        let image = cluster.network.stop_server(server);
        cluster.run_for(Duration::from_secs(5));
        assert_eq!(cluster.get_status().unwrap().memory_servers.len(), 2);
        // Its image has the rollback records.
        cluster.network.resume_server(server, image.as_ref().filter(|_| !has_commits));
        cluster.run_for(Duration::from_secs(10));
    }
    assert!(cluster.get_status().unwrap().shards_without_backup > 0);
    let expected_values = read_all_values(&mut cluster, worker);
    cluster.network.options.memory.capacity_bytes = 30 << 20;
    [crashed, ServerId(2)].into_iter().for_each(|server| cluster.network.restart_server(server));
    cluster.network.resume_server(stopped, image.as_ref());
    assert_eq!(run_recovery(&mut cluster, RecoveryOptions::default()).refusal, None);
    assert!(cluster.network.get_event_count("group_restored") > 0);
    let values = read_all_values(&mut cluster, worker);
    let is_unchanged = values.iter().zip(&expected_values).all(|it| it.0.is_none() || it.0 == it.1);
    assert!(is_unchanged, "seed {seed}: a commit has taken effect after its rollback");
    values.iter().filter(|value| value.is_none()).count()
}

#[test]
fn readmitted_members_are_witnesses_for_an_earlier_former_member() {
    assert_eq!(count_lost_keys(1, false), 0);
}

#[test]
fn readmitted_members_know_the_rollbacks_that_an_earlier_former_member_lacks() {
    (0..16).for_each(|seed| _ = count_lost_keys(seed, true));
}
