//! Graceful restarts, old images and readiness.

use farleaf_fabric::SeededBug;
use farleaf_membership::{JoinError, MemberState};
use farleaf_sim::{Crash, Cut, Image, NetworkOptions, ServerId};

use crate::harness::{Pool, milliseconds};

fn start_pool(seed: u64, server_count: usize, seeded_bug: Option<SeededBug>) -> Pool {
    let options = NetworkOptions { jitter_percent: 50, seeded_bug, ..NetworkOptions::default() };
    let mut pool = Pool::new(seed, server_count, options);
    pool.start_workers(3);
    pool
}

/// Restarts `server` before anyone can evict it, and returns its image.
fn restart_gracefully(pool: &mut Pool, server: ServerId) -> Option<Image> {
    let image = pool.network.stop_server(server);
    pool.network.resume_server(server, image.as_ref());
    image
}

fn stop_all_servers(pool: &mut Pool) -> Vec<(ServerId, Option<Image>)> {
    pool.servers.iter().map(|&server| (server, pool.network.stop_server(server))).collect()
}

fn kill_workers(pool: &mut Pool) {
    for (host, _) in pool.workers.clone() {
        pool.network.kill_host(host, Crash::Immediate);
    }
}

fn is_ready(pool: &Pool, server: ServerId) -> bool {
    pool.network.get_memory(server).is_some_and(|memory| memory.is_ready())
}

#[test]
fn all_servers_restart_at_once_without_a_new_epoch() {
    let mut pool = start_pool(1, 4, None);
    for _ in 0..3 {
        let images = stop_all_servers(&mut pool);
        pool.network.run_for(milliseconds(5000));
        images.iter().for_each(|(server, it)| pool.network.resume_server(*server, it.as_ref()));
        pool.check_writes();
    }
    assert_eq!(pool.wait_until_stable(4).epoch, 1);
}

#[test]
fn the_next_server_may_stop_before_the_redundancy_of_an_evicted_one_is_back() {
    for (seed, server_count) in (0..12).zip([3, 4, 5].into_iter().cycle()) {
        let mut pool = start_pool(seed, server_count, None);
        let first_image = pool.network.stop_server(ServerId(0));
        pool.wait_for_members(server_count - 1);
        pool.network.resume_server(ServerId(0), first_image.as_ref());
        let second_image = pool.network.stop_server(ServerId(1));
        pool.network.run_for(milliseconds(3000));
        assert!(pool.get_status().is_stopped, "seed {seed}");
        pool.network.resume_server(ServerId(1), second_image.as_ref());
        pool.wait_until_stable(server_count);
        pool.check_writes();
    }
}

#[test]
fn one_server_may_lose_its_data_while_the_others_restart() {
    for seed in 0..6 {
        let mut pool = start_pool(seed, 3 + seed as usize % 2, None);
        let mut images = stop_all_servers(&mut pool);
        images[seed as usize % 3].1 = None;
        for (server, image) in images {
            pool.network.run_for(milliseconds(700));
            pool.network.resume_server(server, image.as_ref());
        }
        pool.run_recovery(true).unwrap();
        pool.wait_until_stable(pool.servers.len());
        pool.check_writes();
    }
}

/// Returns a pool in which server 0 has resumed from an image that lacks later writes. The workers
/// that made them have been killed, so only the other members can tell.
fn restore_old_image(bug: Option<SeededBug>) -> Pool {
    let mut pool = start_pool(1, 4, bug);
    let image = restart_gracefully(&mut pool, ServerId(0));
    pool.check_writes();
    kill_workers(&mut pool);
    pool.network.resume_server(ServerId(0), image.as_ref());
    pool
}

#[test]
fn the_other_members_expose_an_old_image() {
    for (bug, expected) in
        [(None, MemberState::Restarted), (Some(SeededBug("trust-old-image")), MemberState::Up)]
    {
        let mut pool = restore_old_image(bug);
        assert_eq!(pool.get_status().memory_servers[0].state, expected);
        pool.start_workers(2);
        pool.wait_until_stable(4);
        for event in ["old_image_detected", "former_member_reset"] {
            assert_eq!(pool.get_event_count(event) > 0, bug.is_none(), "{event}");
        }
    }
}

#[test]
fn an_old_image_helps_to_evict_no_member() {
    for bug in [None, Some(SeededBug("vote-with-old-image"))] {
        let mut pool = restore_old_image(bug);
        let image = pool.network.stop_server(ServerId(1));
        pool.start_worker();
        pool.network.run_for(milliseconds(5000));
        assert_eq!(pool.get_event_count("eviction_chosen") > 0, bug.is_some());
        if bug.is_none() {
            pool.network.resume_server(ServerId(1), image.as_ref());
            pool.wait_until_stable(4);
            pool.check_writes();
        }
    }
}

#[test]
fn an_image_from_before_an_eviction_is_not_trusted_after_the_readmission() {
    let mut pool = start_pool(1, 4, None);
    let image = pool.network.stop_server(ServerId(0));
    for _ in 0..2 {
        pool.wait_for_members(3);
        pool.network.resume_server(ServerId(0), image.as_ref());
        pool.wait_until_stable(4);
        pool.check_writes();
        pool.network.resume_server(ServerId(0), image.as_ref());
    }
}

#[test]
fn the_right_image_is_accepted_after_an_old_one_with_the_only_copies() {
    let mut pool = start_pool(1, 4, None);
    let old_image = restart_gracefully(&mut pool, ServerId(1));
    pool.check_writes();
    pool.network.kill_server(ServerId(0));
    pool.wait_for_members(3);
    let image = pool.network.stop_server(ServerId(1));
    pool.network.resume_server(ServerId(1), old_image.as_ref());
    pool.network.run_for(milliseconds(3000));
    assert!(pool.get_status().lost_shards > 0);
    pool.network.resume_server(ServerId(1), image.as_ref());
    pool.wait_until_stable(3);
    pool.check_writes();
}

#[test]
fn running_workers_refuse_a_pool_whose_servers_are_all_restored_from_copies() {
    for bug in [None, Some(SeededBug("forget-used-starts"))] {
        let mut pool = start_pool(1, 3, bug);
        let images = stop_all_servers(&mut pool);
        for _ in 0..2 {
            pool.network.run_for(milliseconds(100));
            images.iter().for_each(|(server, it)| pool.network.resume_server(*server, it.as_ref()));
            pool.network.run_for(milliseconds(2000));
        }
        assert_eq!(pool.count_lost_writes() > 0, bug.is_some());
        let is_refused = pool.workers[0].1.get_last_error() == Some(JoinError::PoolLost);
        assert_eq!(is_refused, bug.is_none());
    }
}

#[test]
fn once_a_restarted_server_is_ready_the_next_may_lose_its_disk() {
    for seed in 0..12 {
        let mut pool = start_pool(seed, 3 + seed as usize % 3, None);
        for (index, server) in pool.servers.clone().into_iter().enumerate() {
            let image = pool.network.stop_server(server).filter(|_| index as u64 % 2 == seed % 2);
            pool.network.run_for(milliseconds([0, 1, 50, 800][seed as usize / 3]));
            pool.network.resume_server(server, image.as_ref());
            let is_ready = |network: &farleaf_sim::Network| {
                network.get_memory(server).is_some_and(|memory| memory.is_ready())
            };
            assert!(pool.network.run_until(milliseconds(30_000), is_ready), "seed {seed}");
        }
        pool.check_writes();
    }
}

#[test]
fn no_server_is_ready_while_a_shard_has_one_copy() {
    for bug in [None, Some(SeededBug("ready-with-one-copy"))] {
        let mut pool = start_pool(1, 5, bug);
        // Two losses use up the reserve.
        for index in 0..2 {
            pool.network.kill_server(ServerId(index));
            pool.wait_for_members(4 - index);
            pool.network.run_for(milliseconds(5000));
        }
        assert!(pool.get_status().degraded_shards > 0);
        assert_eq!(is_ready(&pool, ServerId(4)), bug.is_some());
    }
}

#[test]
fn no_server_becomes_ready_during_a_vote() {
    for bug in [None, Some(SeededBug("ready-during-vote"))] {
        let mut pool = start_pool(1, 4, bug);
        let cut = Cut { host: Some(pool.workers[0].0), server: Some(ServerId(3)), direction: None };
        pool.network.add_cut(cut);
        pool.network.run_for(milliseconds(3000));
        restart_gracefully(&mut pool, ServerId(3));
        pool.network.run_for(milliseconds(3000));
        assert_eq!(is_ready(&pool, ServerId(3)), bug.is_some());
        pool.network.heal_cut(cut);
        pool.network.run_for(milliseconds(3000));
        assert!(is_ready(&pool, ServerId(3)));
    }
}

/// One worker votes against a stopped member. That returns, and then the leases of the other workers end, which completes the quorum.
#[test]
fn a_member_that_returns_during_the_vote_is_not_evicted() {
    let count_evictions = |bug| {
        let mut pool = start_pool(1, 4, bug);
        let hosts = Vec::from_iter(pool.workers[1..].iter().map(|&(host, _)| host));
        hosts.iter().for_each(|&host| pool.network.set_host_paused(host, true));
        let image = pool.network.stop_server(ServerId(0));
        pool.network.run_for(milliseconds(120));
        assert_ne!(pool.get_event_count("suspect_reported"), 0);
        pool.network.resume_server(ServerId(0), image.as_ref());
        hosts.iter().for_each(|&host| pool.network.set_host_paused(host, false));
        pool.wait_until_stable(4);
        pool.check_writes();
        pool.get_event_count("eviction_chosen")
    };
    assert_eq!(count_evictions(None), 0);
    assert_eq!(count_evictions(Some(SeededBug("evict-verifying-member"))), 1);
}
