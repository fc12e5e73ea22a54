//! The eviction rules of a pool with zones, and what its status predicts.

use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_membership::LossEffect::{DataLost, Stopped, Tolerated};
use farleaf_membership::{
    AdminError, ChangeError, JoinError, LossEffect, RecoveryError, RecoveryRisk, add_server,
    apply_zones, drain_server,
};
use farleaf_sim::{Crash, Cut, HostId, NetworkOptions, RequiredEvent, ServerId};

use crate::harness::{MAX_WRITERS, Pool, milliseconds};

const ZONE_COUNT: usize = 3;
const SETTLE_TIME: Duration = Duration::from_secs(10);

fn create_pool(server_count: usize, worker_count: usize, seeded_bug: Option<SeededBug>) -> Pool {
    let options = NetworkOptions {
        zone_count: ZONE_COUNT,
        jitter_percent: 50,
        seeded_bug,
        ..Default::default()
    };
    let mut pool = Pool::new(1, server_count, options);
    pool.start_workers(worker_count);
    pool
}

fn list_servers(pool: &Pool, zone: usize) -> Vec<ServerId> {
    pool.servers.iter().copied().filter(|server| server.0 % ZONE_COUNT == zone).collect()
}

fn list_workers(pool: &Pool, zone: usize) -> Vec<HostId> {
    pool.workers.iter().skip(zone).step_by(ZONE_COUNT).map(|worker| worker.0).collect()
}

fn kill_zone(pool: &mut Pool, zone: usize) {
    list_servers(pool, zone).into_iter().for_each(|server| pool.network.kill_server(server));
}

fn set_zone_paused(pool: &mut Pool, zone: usize, is_paused: bool) {
    list_servers(pool, zone)
        .into_iter()
        .for_each(|it| pool.network.set_server_paused(it, is_paused));
}

/// Cuts the workers of each of two zones off from the servers of the other.
fn cut_zones(pool: &mut Pool, first: usize, second: usize) -> Vec<Cut> {
    let mut cuts = Vec::new();
    for (worker_zone, server_zone) in [(first, second), (second, first)] {
        for host in list_workers(pool, worker_zone).into_iter().map(Some) {
            let servers = list_servers(pool, server_zone).into_iter().map(Some);
            cuts.extend(servers.map(|server| Cut { host, server, direction: None }));
        }
    }
    cuts.iter().for_each(|&cut| pool.network.add_cut(cut));
    cuts
}

fn count_sessions(pool: &Pool) -> usize {
    pool.workers.iter().filter(|(_, worker)| worker.lease.borrow().is_some()).count()
}

fn list_effects(pool: &mut Pool) -> Vec<LossEffect> {
    pool.get_status().zones.iter().map(|zone| zone.if_lost).collect()
}

fn run_apply_zones(pool: &mut Pool) -> Result<(), AdminError> {
    let addresses = pool.get_addresses();
    pool.network.run_task(async move |fabric| apply_zones(&fabric, &addresses).await)
}

/// Restarts each server from its data, with one of `zone_count` zones.
fn restart_in_zones(pool: &mut Pool, servers: &[ServerId], zone_count: usize) {
    pool.network.options.zone_count = zone_count;
    for &server in servers {
        let image = pool.network.stop_server(server);
        pool.network.resume_server(server, image.as_ref());
    }
}

#[test]
fn one_change_evicts_a_zone_and_its_empty_servers_restore_the_tolerance() {
    let mut pool = create_pool(12, 3, None);
    for zone in 0..ZONE_COUNT {
        let epoch = pool.get_status().epoch;
        assert_eq!(list_effects(&mut pool), [Tolerated; 3]);
        kill_zone(&mut pool, zone);
        let status = pool.wait_until_stable(8);
        assert_eq!((status.epoch, status.zones[zone].evicted_servers.len()), (epoch + 1, 4));
        assert!(status.is_healthy() && !status.has_reserve);
        assert!(status.zones.iter().all(|it| it.memory_servers == 0 || it.if_lost == Stopped));
        pool.check_writes();
        list_servers(&pool, zone).into_iter().for_each(|it| pool.network.restart_server(it));
        let status = pool.wait_until_stable(12);
        let share = status.shards / 12;
        assert!(
            status.memory_servers.iter().all(|it| it.primary_shards >= share * 4 / 5),
            "{status:?}"
        );
    }
    pool.check_writes();
}

#[test]
fn the_servers_of_a_zone_may_fail_at_any_intervals() {
    for interval_ms in [1, 10, 40, 150, 400, 700] {
        for is_silent in [false, true] {
            let mut pool = create_pool(9, 3, None);
            for server in list_servers(&pool, 0) {
                match is_silent {
                    true => pool.network.set_server_paused(server, true),
                    false => pool.network.kill_server(server),
                }
                pool.network.run_for(milliseconds(interval_ms));
            }
            let time = pool.wait_for_members(6);
            assert!(time < Duration::from_secs(2), "{time:?} at {interval_ms} ms, {is_silent}");
            pool.check_writes();
        }
    }
}

#[test]
fn an_eviction_spares_the_members_of_the_zone_that_answer() {
    let mut pool = create_pool(12, 3, None);
    [0, 6].into_iter().for_each(|index| pool.network.set_server_paused(ServerId(index), true));
    assert_eq!(pool.wait_until_stable(10).zones[0].memory_servers, 2);
    pool.check_writes();
}

#[test]
fn missing_members_of_two_zones_stop_the_pool_until_one_zone_is_complete() {
    let mut pool = create_pool(9, 2, None);
    [0, 3, 1].into_iter().for_each(|index| pool.network.set_server_paused(ServerId(index), true));
    pool.network.run_for(SETTLE_TIME);
    assert!(count_sessions(&pool) == 0 && pool.get_status().is_stopped);
    pool.network.set_server_paused(ServerId(1), false);
    pool.wait_for_members(7);
    pool.check_writes();
}

#[test]
fn a_zone_whose_links_pass_only_small_frames_is_evicted() {
    let mut pool = create_pool(6, 3, None);
    for server in list_servers(&pool, 1) {
        pool.network.set_frame_limit(server, Some((farleaf_sim::Direction::Replies, 1000)));
    }
    pool.wait_for_members(4);
    pool.check_writes();
}

#[test]
fn the_last_two_zones_do_not_evict_each_other() {
    let count_after_partition = |seeded_bug| {
        let mut pool = create_pool(6, 2, seeded_bug);
        kill_zone(&mut pool, 2);
        pool.wait_until_stable(4);
        cut_zones(&mut pool, 0, 1);
        pool.network.run_for(SETTLE_TIME);
        count_sessions(&pool)
    };
    assert_eq!(count_after_partition(None), 0);
    assert_eq!(count_after_partition(Some(SeededBug("evict-without-majority"))), 2);
}

#[test]
fn a_zone_with_the_only_complete_copy_of_a_shard_is_not_evicted() {
    let count_evictions = |seeded_bug| {
        let mut pool = create_pool(9, 2, seeded_bug);
        pool.network.kill_server(ServerId(0));
        pool.wait_for_members(8);
        set_zone_paused(&mut pool, 1, true);
        pool.network.run_for(SETTLE_TIME);
        let status = pool.get_status();
        if seeded_bug.is_none() {
            assert_eq!((status.is_stopped, status.zones[1].if_lost), (true, DataLost));
            set_zone_paused(&mut pool, 1, false);
            pool.check_writes();
        }
        status.evicted_servers.len()
    };
    assert_eq!(count_evictions(None), 1);
    assert_eq!(count_evictions(Some(SeededBug("evict-only-copy"))), 4);
}

#[test]
fn the_unused_eviction_of_a_zone_is_reversed_if_another_member_is_lost() {
    let mut pool = create_pool(9, 1, None);
    set_zone_paused(&mut pool, 0, true);
    assert!(pool.network.run_until(SETTLE_TIME, |it| it.get_event_count("eviction_chosen") > 0));
    pool.network.kill_server(ServerId(1));
    set_zone_paused(&mut pool, 0, false);
    pool.wait_for_members(8);
    assert!(pool.get_event_count("reinstatement_chosen") > 0);
    pool.check_writes();
}

/// Cuts the link between two zones of `worker_count` workers, and returns the numbers of sessions after 3 s and
/// of readmissions after a minute.
fn cut_between_zones(worker_count: usize, seeded_bug: Option<SeededBug>) -> (usize, u64) {
    let mut pool = create_pool(6, worker_count, seeded_bug);
    let cuts = cut_zones(&mut pool, 0, 1);
    pool.network.run_for(Duration::from_secs(3));
    let session_count = count_sessions(&pool);
    pool.network.run_for(Duration::from_secs(60));
    let readmission_count = pool.get_event_count("admission_chosen");
    cuts.into_iter().for_each(|cut| pool.network.heal_cut(cut));
    pool.wait_until_stable(6);
    pool.check_writes();
    (session_count, readmission_count)
}

#[test]
fn a_cut_between_two_zones_evicts_one_of_them_until_it_heals() {
    assert_eq!(cut_between_zones(6, None), (4, 0));
    // No worker is in the third zone.
    assert_eq!(cut_between_zones(2, None), (1, 0));
    assert_eq!(cut_between_zones(6, Some(SeededBug("ignore-split-vote"))), (2, 0));
    assert_eq!(cut_between_zones(6, Some(SeededBug("count-votes-in-one-zone"))), (2, 0));
    assert!(cut_between_zones(6, Some(SeededBug("readmit-across-cut"))).1 > 0);
}

#[test]
fn a_recovery_needs_consent_if_only_one_zone_survives() {
    let mut pool = create_pool(6, 1, None);
    (0..2).for_each(|zone| kill_zone(&mut pool, zone));
    let risk = RecoveryRisk::SingleSurvivor { address: ServerId(2).get_address() };
    assert_eq!(pool.run_recovery(true), Err(RecoveryError::Refused(risk)));
}

#[test]
fn a_recovery_resumes_from_one_of_the_last_two_zones() {
    let mut pool = create_pool(6, 2, None);
    kill_zone(&mut pool, 0);
    pool.wait_until_stable(4);
    kill_zone(&mut pool, 1);
    pool.network.run_for(SETTLE_TIME);
    let error = pool.workers[0].1.get_last_error();
    assert!(
        matches!(error, Some(JoinError::CannotEvict(ChangeError::NoMajority { .. }))),
        "{error:?}"
    );
    assert!(matches!(pool.run_recovery(false), Err(RecoveryError::Refused(_))));
    pool.run_recovery(true).unwrap();
    pool.wait_for_members(2);
    [0, 1, 3, 4].into_iter().for_each(|index| pool.network.restart_server(ServerId(index)));
    pool.wait_until_stable(6);
    assert_eq!(list_effects(&mut pool), [Tolerated; 3]);
    pool.check_writes();
}

#[test]
fn a_running_pool_gets_zones_and_gives_them_up() {
    let mut pool = Pool::with_workers(1, 9, 2);
    let servers = pool.servers.clone();
    restart_in_zones(&mut pool, &servers[1..], ZONE_COUNT);
    let address = servers[0].get_address();
    assert_eq!(run_apply_zones(&mut pool), Err(ChangeError::MissingZone { address }.into()));
    restart_in_zones(&mut pool, &servers, 2);
    let result = run_apply_zones(&mut pool);
    assert!(
        matches!(result, Err(AdminError::Invalid(ChangeError::OversizedZone { .. }))),
        "{result:?}"
    );

    restart_in_zones(&mut pool, &servers, ZONE_COUNT);
    assert!(pool.get_status().zones.is_empty());
    run_apply_zones(&mut pool).unwrap();
    RequiredEvent::new("zones_chosen").observe_network(&pool.network);
    // Every shard has counters, so none is removed for a reserve.
    assert_eq!(list_effects(&mut pool), [LossEffect::WritesBlocked; 3]);
    pool.check_writes();
    kill_zone(&mut pool, 0);
    pool.wait_for_members(6);
    list_servers(&pool, 0).into_iter().for_each(|server| pool.network.restart_server(server));
    pool.wait_until_stable(9);
    pool.check_writes();

    restart_in_zones(&mut pool, &servers, 0);
    run_apply_zones(&mut pool).unwrap();
    assert!(pool.get_status().zones.is_empty());
    pool.check_writes();
}

#[test]
fn a_server_without_a_zone_is_refused_unless_it_replaces_an_evicted_one() {
    let mut pool = create_pool(6, 2, None);
    pool.network.options.zone_count = 0;
    let (addresses, address) = (pool.get_addresses(), pool.network.add_server().get_address());
    let expected = Err(ChangeError::MissingZone { address: address.clone() }.into());
    let add = async move |fabric| add_server(&fabric, &addresses, &address).await;
    assert_eq!(pool.network.run_task(add), expected);
    pool.network.restart_server(ServerId(1));
    pool.wait_for_members(5);
    let member = pool.wait_until_stable(6).memory_servers.remove(5);
    assert_eq!((member.zone.as_deref(), member.reported_zone), (Some("zone-2"), None));
}

#[test]
fn a_drain_that_would_give_a_zone_half_of_the_members_needs_force() {
    let mut pool = Pool::new(1, 6, NetworkOptions { zone_count: ZONE_COUNT, ..Default::default() });
    let mut run_drain = |server: ServerId| {
        let addresses = pool.get_addresses();
        let drain =
            async move |fabric| drain_server(&fabric, &addresses, &server.get_address()).await;
        pool.network.run_task(drain)
    };
    assert_eq!(run_drain(ServerId(0)), Ok(()));
    let address = ServerId(1).get_address();
    assert_eq!(run_drain(ServerId(1)), Err(ChangeError::NoReserve { address }.into()));
    assert_eq!(list_effects(&mut pool), [Tolerated; 3]);
}

/// Stops `server` until it is evicted, and starts it in zone `server.0 % zone_count`, with its data or empty.
fn restart_after_eviction(pool: &mut Pool, server: ServerId, zone_count: usize, has_data: bool) {
    let member_count = pool.get_status().memory_servers.len();
    let image = pool.network.stop_server(server);
    pool.wait_until_stable(member_count - 1);
    pool.network.options.zone_count = zone_count;
    pool.network.resume_server(server, image.as_ref().filter(|_| has_data));
}

fn get_recorded_zone(pool: &mut Pool, server: ServerId) -> Option<String> {
    let mut members = pool.get_status().memory_servers.into_iter();
    members.find(|it| it.address == server.get_address()).and_then(|it| it.zone)
}

fn run_add(pool: &mut Pool, server: ServerId) -> Result<(), AdminError> {
    let addresses = pool.get_addresses();
    pool.network
        .run_task(async move |fabric| add_server(&fabric, &addresses, &server.get_address()).await)
}

#[test]
fn a_server_that_returns_with_a_new_zone_name_keeps_its_zone() {
    for has_data in [true, false] {
        let mut pool = create_pool(6, 2, None);
        restart_after_eviction(&mut pool, ServerId(3), 4, has_data);
        pool.wait_until_stable(6);
        assert_eq!(get_recorded_zone(&mut pool, ServerId(3)).unwrap(), "zone-1");
        assert_eq!(list_effects(&mut pool), [Tolerated; 4]);

        // A new server with that name would become the partner of one in its own rack.
        let new_server = [(); 2].map(|()| pool.network.add_server())[1];
        let result = run_add(&mut pool, new_server);
        assert!(
            matches!(result, Err(AdminError::Invalid(ChangeError::UnappliedZone { .. }))),
            "{result:?}"
        );

        kill_zone(&mut pool, 0);
        pool.wait_until_stable(4);
        pool.check_writes();
    }
}

#[test]
fn a_server_that_returns_with_the_name_of_another_zone_stays_out_until_the_zones_are_applied() {
    for has_data in [true, false] {
        let mut pool = create_pool(9, 2, None);
        restart_after_eviction(&mut pool, ServerId(3), 2, has_data);
        pool.network.run_for(SETTLE_TIME);
        assert_eq!(get_recorded_zone(&mut pool, ServerId(3)), None);
        let result = run_add(&mut pool, ServerId(3));
        assert!(
            matches!(result, Err(AdminError::Invalid(ChangeError::ZoneConflict { .. }))),
            "{result:?}"
        );

        run_apply_zones(&mut pool).unwrap();
        assert_eq!(get_recorded_zone(&mut pool, ServerId(3)).unwrap(), "zone-2");
        [1, 3, 4, 7].into_iter().for_each(|index| pool.network.kill_server(ServerId(index)));
        pool.wait_for_members(5);
        assert_eq!(pool.get_status().lost_shards, 0);
    }
}

#[test]
fn the_status_counts_a_member_in_the_zone_that_it_reports() {
    let mut pool = create_pool(9, 0, None);
    restart_in_zones(&mut pool, &[ServerId(3)], 2);
    assert_eq!(list_effects(&mut pool), [Tolerated, DataLost, Tolerated]);

    let mut pool = create_pool(12, 0, None);
    for (server, zone_count) in MOVED_SERVERS {
        restart_in_zones(&mut pool, &[server], zone_count);
    }
    assert_eq!(list_effects(&mut pool)[..3], [Tolerated; 3]);
    assert!(list_effects(&mut pool)[3] >= Stopped);
}

#[test]
fn a_zone_is_not_renamed_while_one_of_its_servers_is_evicted() {
    let mut pool = create_pool(6, 2, None);
    let image = pool.network.stop_server(ServerId(0));
    pool.wait_until_stable(5);
    restart_in_zones(&mut pool, &[ServerId(3)], 4);
    let expected = ChangeError::EvictedInChangedZone { address: ServerId(0).get_address() };
    assert_eq!(run_apply_zones(&mut pool), Err(expected.into()));
    pool.network.resume_server(ServerId(0), image.as_ref());
    pool.wait_until_stable(6);
    assert_eq!(run_apply_zones(&mut pool), Ok(()));
}

#[test]
fn a_recovery_gives_a_spare_the_zone_that_it_reports() {
    // Server 0 is at an evicted address, and server 9 is in a zone that no member has.
    for (spare, zone_count) in [(0, 3), (7, 3), (8, 3), (9, 6)] {
        let mut pool = create_pool(6, 1, None);
        kill_zone(&mut pool, 0);
        pool.wait_until_stable(4);
        [1, 2].into_iter().for_each(|index| pool.network.kill_server(ServerId(index)));
        pool.network.options.zone_count = zone_count;
        (6..=spare).for_each(|_| _ = pool.network.add_server());
        pool.network.restart_server(ServerId(spare));
        pool.servers.push(ServerId(spare));
        let result = pool.run_recovery(true);
        if spare == 9 {
            assert_eq!(result, Err(ChangeError::NoRoomForLostShards.into()));
        } else {
            assert_eq!(result, Ok(()));
            let expected = format!("zone-{}", spare % ZONE_COUNT + 1);
            assert_eq!(get_recorded_zone(&mut pool, ServerId(spare)), Some(expected));
        }
    }
}

#[test]
fn a_cut_between_two_zones_evicts_the_one_with_fewer_workers() {
    for seed in 0..20 {
        let options =
            NetworkOptions { zone_count: ZONE_COUNT, jitter_percent: 50, ..Default::default() };
        let mut pool = Pool::new(seed, 6, options);
        // The later workers are idle, so they notice the cut at very different times.
        pool.start_workers(MAX_WRITERS as usize + 5);
        pool.workers
            .drain(..MAX_WRITERS as usize)
            .for_each(|it| pool.network.kill_host(it.0, Crash::Immediate));
        pool.network.run_for(Duration::from_secs(2));
        for (index, &(host, _)) in pool.workers.iter().enumerate() {
            for server in list_servers(&pool, usize::from(index < 2)) {
                pool.network.add_cut(Cut {
                    host: Some(host),
                    server: Some(server),
                    direction: None,
                });
            }
        }
        pool.network.run_for(Duration::from_secs(2));
        assert_eq!(count_sessions(&pool), 3, "seed {seed}");
    }
}

#[test]
fn no_server_is_ready_while_a_lost_zone_has_used_up_the_reserve() {
    let mut pool = create_pool(6, 2, None);
    let count_ready = |pool: &mut Pool| {
        pool.network.run_for(Duration::from_secs(3));
        pool.servers
            .iter()
            .filter(|&&it| pool.network.get_memory(it).is_some_and(|it| it.is_ready()))
            .count()
    };
    kill_zone(&mut pool, 0);
    pool.wait_until_stable(4);
    assert_eq!(count_ready(&mut pool), 0);
    list_servers(&pool, 0).into_iter().for_each(|it| pool.network.restart_server(it));
    pool.wait_until_stable(6);
    assert_eq!(count_ready(&mut pool), 6);
}

/// With these counts of zones, servers 3 and 10 both report the fourth.
const MOVED_SERVERS: [(ServerId, usize); 2] = [(ServerId(3), 4), (ServerId(10), 7)];

#[test]
fn servers_of_two_zones_that_return_together_in_one_rack_are_not_both_admitted() {
    let mut pool = create_pool(12, 2, None);
    let images = [0, 1].map(|index| {
        let image = pool.network.stop_server(MOVED_SERVERS[index].0);
        pool.wait_until_stable(11 - index);
        image
    });
    for ((server, zone_count), image) in MOVED_SERVERS.into_iter().zip(images) {
        pool.network.options.zone_count = zone_count;
        pool.network.resume_server(server, image.as_ref());
    }
    pool.network.run_for(SETTLE_TIME);
    assert_eq!(pool.get_status().memory_servers.len(), 11);
}

#[test]
fn a_recovery_takes_one_rack_for_only_one_zone() {
    let mut pool = create_pool(12, 0, None);
    for (server, zone_count) in MOVED_SERVERS {
        pool.network.options.zone_count = zone_count;
        pool.network.restart_server(server);
    }
    pool.run_recovery(true).unwrap();
    assert_eq!(pool.get_status().memory_servers.len(), 11);
}

#[test]
fn a_moved_server_is_not_admitted_if_its_zone_would_have_half_of_the_servers() {
    let mut pool = create_pool(6, 2, None);
    restart_after_eviction(&mut pool, ServerId(3), 2, true);
    let result = run_apply_zones(&mut pool);
    assert!(
        matches!(result, Err(AdminError::Invalid(ChangeError::OversizedZone { .. }))),
        "{result:?}"
    );
}

#[test]
fn only_the_zones_whose_loss_is_tolerated_are_ready_while_a_server_is_evicted() {
    let mut pool = create_pool(9, 2, None);
    pool.network.kill_server(ServerId(0));
    pool.wait_until_stable(8);
    pool.network.run_for(Duration::from_secs(3));
    let is_ready = [3, 4, 5].map(|it| pool.network.get_memory(ServerId(it)).unwrap().is_ready());
    let is_tolerated: Vec<_> =
        list_effects(&mut pool).into_iter().map(|it| it == Tolerated).collect();
    assert!(is_tolerated.contains(&false));
    assert_eq!(is_ready[..], is_tolerated);
}
