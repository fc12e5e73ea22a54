//! Adding, draining and replacing servers.

use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_membership::{
    AdminError, ChangeError, JoinError, add_server, force_drain_server, replace_server,
};
use farleaf_sim::{Crash, NetworkOptions, ServerId};

use crate::harness::{Pool, milliseconds};

fn run_add(pool: &mut Pool, server: ServerId) -> Result<(), AdminError> {
    let addresses = pool.get_addresses();
    pool.network
        .run_task(async move |fabric| add_server(&fabric, &addresses, &server.get_address()).await)
}

fn run_drain(pool: &mut Pool, server: ServerId) -> Result<(), AdminError> {
    let addresses = pool.get_addresses();
    pool.network.run_task(async move |fabric| {
        force_drain_server(&fabric, &addresses, &server.get_address()).await
    })
}

#[test]
fn an_added_server_takes_its_share_and_adds_capacity() {
    for worker_count in [0, 3] {
        let mut pool = Pool::with_workers(1, 3, worker_count);
        let before = pool.get_status();
        let server = pool.network.add_server();
        run_add(&mut pool, server).unwrap();
        let after = pool.get_status();
        assert!(after.has_reserve && !after.is_reconfiguring, "{after:?}");
        assert_eq!((before.shards, after.shards), (11, 16));
        let added = &after.memory_servers[3];
        assert!((7..=9).contains(&(added.primary_shards + added.backup_shards)), "{after:?}");
        assert!(added.used_bytes >= before.used_bytes / 5);
        pool.start_workers(1);
        pool.check_writes();
        assert!(pool.workers.iter().all(|(_, worker)| worker.interrupted_count.get() == 0));
        assert!(pool.get_event_count("shard_cleared") > 0);
    }
}

#[test]
fn new_shards_in_unzeroed_extents_are_detected() {
    let seeded_bug = Some(SeededBug("skip-zeroing"));
    let mut pool = Pool::new(1, 3, NetworkOptions { seeded_bug, ..NetworkOptions::default() });
    pool.start_workers(1);
    let server = pool.network.add_server();
    run_add(&mut pool, server).unwrap();
    pool.wait_for_writes();
    assert!(pool.count_lost_writes() > 0);
}

#[test]
fn a_drained_server_stays_out_until_it_is_added() {
    let mut pool = Pool::with_workers(2, 4, 3);
    run_drain(&mut pool, ServerId(1)).unwrap();
    pool.network.run_for(Duration::from_secs(2));
    assert_eq!(pool.wait_until_stable(3).evicted_servers, [""; 0]);
    assert!(pool.workers.iter().all(|(_, worker)| worker.interrupted_count.get() == 0));
    let too_few = ChangeError::TooFewMembers { member_count: 2 };
    assert_eq!(run_drain(&mut pool, ServerId(0)), Err(too_few.into()));
    let not_member = ChangeError::NotMember { address: "memory-1".to_owned() };
    assert_eq!(run_drain(&mut pool, ServerId(1)), Err(not_member.into()));
    run_add(&mut pool, ServerId(1)).unwrap();
    assert!(pool.wait_until_stable(4).has_reserve);
    pool.check_writes();
}

#[test]
fn draining_an_evicted_address_prevents_its_readmission() {
    let mut pool = Pool::with_workers(3, 5, 2);
    pool.network.kill_server(ServerId(4));
    run_drain(&mut pool, ServerId(4)).unwrap();
    pool.network.restart_server(ServerId(4));
    pool.network.run_for(Duration::from_secs(3));
    assert_eq!(pool.get_status().memory_servers.len(), 4);
    let no_room = ChangeError::NoRoom { address: "memory-0".to_owned() };
    assert_eq!(run_drain(&mut pool, ServerId(0)), Err(no_room.into()));
}

#[test]
fn an_evicted_server_that_the_pool_needs_is_not_drained() {
    let too_few = ChangeError::TooFewMembers { member_count: 2 };
    let no_room = ChangeError::NoRoom { address: "memory-1".to_owned() };
    for (server_count, member_count, expected) in [(3, 3, too_few), (5, 4, no_room)] {
        let mut pool = Pool::with_workers(3, server_count, 2);
        if member_count < server_count {
            // This drain uses the reserve.
            run_drain(&mut pool, ServerId(4)).unwrap();
        }
        pool.network.kill_server(ServerId(1));
        assert_eq!(run_drain(&mut pool, ServerId(1)), Err(expected.into()));
        pool.network.restart_server(ServerId(1));
        pool.wait_until_stable(member_count);
        pool.check_writes();
    }
}

#[test]
fn a_server_of_another_pool_is_not_added() {
    let mut pool = Pool::with_workers(4, 3, 0);
    let others: Vec<_> = (0..3).map(|_| pool.network.add_server().get_address()).collect();
    let format =
        async move |fabric| farleaf_membership::format(&fabric, &others, |_| Vec::new()).await;
    pool.network.run_task(format).unwrap();
    let other_pool = JoinError::OtherPool { address: "memory-4".to_owned() };
    assert_eq!(run_add(&mut pool, ServerId(4)), Err(other_pool.into()));
}

#[test]
fn replacing_a_server_keeps_the_reserve() {
    let mut pool = Pool::with_workers(5, 3, 2);
    let (addresses, new_address) = (pool.get_addresses(), pool.network.add_server().get_address());
    let replace =
        async move |fabric| replace_server(&fabric, &addresses, "memory-0", &new_address).await;
    pool.network.run_task(replace).unwrap();
    pool.network.kill_server(ServerId(0));
    let status = pool.get_status();
    assert_eq!((status.shards, status.degraded_shards, status.has_reserve), (11, 0, true));
    pool.check_writes();
}

#[test]
fn the_replacement_of_a_lost_server_gets_its_share_without_a_compute_server() {
    let mut pool = Pool::new(1, 4, Default::default());
    pool.network.kill_server(pool.servers[0]);
    let (addresses, new_address) = (pool.get_addresses(), pool.network.add_server().get_address());
    let replace =
        async move |fabric| replace_server(&fabric, &addresses, "memory-0", &new_address).await;
    pool.network.run_task(replace).unwrap();
    let status = pool.get_status();
    assert!(status.memory_servers.iter().all(|member| member.primary_shards > 0), "{status:?}");
    assert!(!status.is_reconfiguring);
}

#[test]
fn a_finished_replacement_can_be_repeated() {
    let mut pool = Pool::with_workers(5, 3, 2);
    let (addresses, new_address) = (pool.get_addresses(), pool.network.add_server().get_address());
    let run_replace = |pool: &mut Pool, old_address: &'static str| {
        let (addresses, new_address) = (addresses.clone(), new_address.clone());
        pool.network.run_task(async move |fabric| {
            replace_server(&fabric, &addresses, old_address, &new_address).await
        })
    };
    let stranger = pool.network.add_server().get_address();
    let not_member = ChangeError::NotMember { address: stranger };
    assert_eq!(run_replace(&mut pool, "memory-4"), Err(not_member.into()));
    assert_eq!(run_replace(&mut pool, "memory-0"), Ok(()));
    assert_eq!(run_replace(&mut pool, "memory-0"), Ok(()));
    pool.network.kill_server(ServerId(0));
    assert_eq!(run_replace(&mut pool, "memory-0"), Ok(()));
    pool.check_writes();
}

/// Returns the number of unlocked nodes whose replicas differ after a drain.
fn drain_with_interrupted_commits(seeded_bug: Option<SeededBug>) -> usize {
    let mut pool = Pool::new(6, 4, NetworkOptions { seeded_bug, ..NetworkOptions::default() });
    pool.start_workers(1);
    let worker = pool.workers[0].1.clone();
    pool.interrupt_commits(&worker.get_configuration().unwrap(), 2);
    run_drain(&mut pool, ServerId(0)).unwrap();
    pool.wait_for_members(3);
    pool.count_unlocked_mismatches(&worker.get_configuration().unwrap(), 2)
}

#[test]
fn moving_a_primary_rolls_back_its_locked_nodes() {
    assert_eq!(drain_with_interrupted_commits(None), 0);
    assert!(drain_with_interrupted_commits(Some(SeededBug("move-without-rollback"))) > 0);
}

#[test]
fn a_drain_survives_a_crash_and_a_lost_server_at_any_time() {
    for step in 0..60 {
        let mut pool = Pool::with_workers(step, 5, 2);
        // The spare server keeps room for the lost one after the drain.
        let (addresses, spare) = (pool.get_addresses(), pool.network.add_server());
        let replace = async move |fabric| {
            replace_server(&fabric, &addresses, "memory-0", &spare.get_address()).await
        };
        let (host, _) = pool.network.spawn_task(replace);
        pool.network.run_for(milliseconds(5 * step));
        pool.network.kill_host(host, [Crash::Immediate, Crash::Machine][step as usize % 2]);
        pool.network.kill_server(ServerId(step as usize % 6));
        pool.check_writes();
    }
}

#[test]
fn a_server_that_is_evicted_during_its_drain_is_readmitted_if_the_pool_needs_it() {
    let mut pool = Pool::with_workers(1, 4, 1);
    let addresses = pool.get_addresses();
    let (host, result) = pool
        .network
        .spawn_task(async move |it| force_drain_server(&it, &addresses, &addresses[0]).await);
    pool.wait_for_workers(|_, it| {
        it.get_configuration().is_some_and(|it| it.members[0].is_draining)
    });
    pool.network.set_host_paused(host, true);
    let image = pool.network.stop_server(ServerId(0));
    pool.wait_until_stable(3);
    pool.network.kill_server(ServerId(1));
    pool.wait_for_members(2);
    pool.network.set_host_paused(host, false);
    pool.network.run_for(Duration::from_secs(5));
    assert_eq!(result.take(), Some(Err(ChangeError::TooFewMembers { member_count: 2 }.into())));
    pool.network.resume_server(ServerId(0), image.as_ref());
    pool.wait_until_stable(3);
    pool.check_writes();
}
