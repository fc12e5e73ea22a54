//! A former member that is needed after every other survivor has been readmitted.

use std::collections::BTreeSet;
use std::time::Duration;

use farleaf_membership::add_server;
use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, Cut, Direction, ServerId};
use farleaf_tree::RecoveryOptions;

use super::{ENTRY_COUNT, assert_unchanged_values, read_all_values, read_resolved_values};
use crate::salvage::run_recovery;
use crate::support::*;

const MAX_NODE_ENTRIES: usize = 8;

/// How the two small members restart.
#[derive(Clone, Copy, PartialEq)]
enum Restart {
    Never,
    FromImage,
    Empty,
}

/// Stops one of two large members, with or without commits in flight. The small ones then `restart` in turn,
/// and the other large one crashes. No value may change. Returns the indexes of the keys that are listed as lost,
/// and whether a commit was unresolved.
fn list_lost_keys(seed: u64, has_commits: bool, restart: Restart) -> (BTreeSet<u64>, bool) {
    let mut cluster = Cluster::new(seed, create_options(Some(MAX_NODE_ENTRIES), 6));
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
    let mut puts = Vec::new();
    if has_commits {
        read_all_values(&mut cluster, worker);
        for index in (0..ENTRY_COUNT).step_by(20) {
            puts.push((index, cluster.submit(worker, create_put(&create_key(index), b"new"))));
        }
        cluster.run_verbs(worker, 1);
    }
    // Commits reach the backup, and the worker does not learn it.
    cluster.network.add_cut(cut);
    cluster.run_for(Duration::from_millis(5));
    puts.retain(|&(_, tag)| cluster.is_pending(tag));
    let image = cluster.network.stop_server(stopped);
    cluster.run_for(Duration::from_secs(5));
    cluster.network.heal_cut(cut);
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    cluster.network.options.memory.capacity_bytes = 6 << 20;
    for server in (0..2).map(ServerId).filter(|_| restart != Restart::Never) {
        let image = cluster.network.stop_server(server);
        cluster.run_for(Duration::from_secs(5));
        assert_eq!(cluster.get_status().unwrap().memory_servers.len(), 2);
        cluster
            .network
            .resume_server(server, image.as_ref().filter(|_| restart == Restart::FromImage));
        cluster.run_for(Duration::from_secs(10));
    }
    assert!(cluster.get_status().unwrap().shards_without_backup > 0);
    let expected_values = read_resolved_values(&mut cluster, worker);
    cluster.network.options.memory.capacity_bytes = 30 << 20;
    [crashed, ServerId(2)].into_iter().for_each(|server| cluster.network.restart_server(server));
    cluster.network.resume_server(stopped, image.as_ref());
    assert_eq!(run_recovery(&mut cluster, RecoveryOptions::default()).refusal, None);
    assert!(cluster.network.get_event_count("group_restored") > 0);
    let values = read_all_values(&mut cluster, worker);
    assert_unchanged_values(&values, &expected_values);
    let unresolved_keys = (0..ENTRY_COUNT).filter(|&it| expected_values[it as usize].is_none());
    for key in unresolved_keys.clone() {
        let may_share_leaf = puts.iter().any(|put| key.abs_diff(put.0) < MAX_NODE_ENTRIES as u64);
        assert!(may_share_leaf, "seed {seed}: key {key} is unreadable without an interrupted put");
    }
    let lost_keys = (0..ENTRY_COUNT).filter(|&it| values[it as usize].is_none());
    (lost_keys.collect(), unresolved_keys.count() > 0)
}

#[test]
fn readmitted_members_are_witnesses_for_an_earlier_former_member() {
    assert_eq!(list_lost_keys(1, false, Restart::FromImage), (BTreeSet::new(), false));
}

#[test]
fn commits_in_flight_at_the_stop_of_an_earlier_former_member_lose_no_key_after_readmissions() {
    let check_seed = |&seed: &u64| {
        let (lost_keys, was_unresolved) = list_lost_keys(seed, true, Restart::Never);
        assert_eq!(lost_keys, BTreeSet::new(), "seed {seed}");
        // An empty member can become the backup of other shards than before. The crash then destroys the last copy
        // of its earlier ones, with or without commits.
        let [(lost_keys, is_unresolved), (destroyed_keys, _)] =
            [true, false].map(|it| list_lost_keys(seed, it, Restart::Empty));
        assert_eq!(&lost_keys - &destroyed_keys, BTreeSet::new(), "seed {seed}");
        was_unresolved && is_unresolved
    };
    // In a few seeds, no interrupted commit is in a shard that gets no backup.
    assert_eq!((0..24).filter(check_seed).take(16).count(), 16);
}
