//! Detection, eviction, re-replication and readmission.

use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_membership::{ChangeError, JoinError, Joiner, MemberState};
use farleaf_sim::{Crash, Cut, Direction, NetworkOptions, RequiredEvent, ServerId};

use crate::harness::{Pool, milliseconds};

#[test]
fn sessions_resume_within_200_ms_of_a_kill() {
    for seed in 0..10 {
        let mut pool = Pool::with_workers(seed, 5, 4);
        pool.network.kill_server(ServerId(seed as usize % 5));
        let outage = pool.wait_for_members(4);
        assert!(outage < milliseconds(200), "seed {seed}: {outage:?}");
        pool.check_writes();
        assert_eq!(pool.wait_until_stable(4).evicted_servers.len(), 1);
    }
}

#[test]
fn sessions_resume_within_1_s_of_a_pause_or_partition_and_the_server_returns() {
    let directions = [None, Some(Direction::Requests), Some(Direction::Replies)];
    for seed in 0..8 {
        let (mut pool, server) = (Pool::with_workers(seed, 4, 4), ServerId(seed as usize / 2));
        let cut = directions.get(seed as usize % 4).map(|&direction| Cut {
            server: Some(server),
            direction,
            host: None,
        });
        match cut {
            Some(cut) => pool.network.add_cut(cut),
            None => pool.network.set_server_paused(server, true),
        }
        let outage = pool.wait_for_members(3);
        assert!(outage < milliseconds(1000), "seed {seed}: {outage:?}");
        pool.check_writes();

        pool.network.heal_cut(cut.unwrap_or_default());
        pool.network.set_server_paused(server, false);
        let status = pool.wait_until_stable(4);
        assert!(status.has_reserve && status.evicted_servers.is_empty(), "{status:?}");
        assert!(pool.get_event_count("shard_caught_up") > 0);
        pool.check_writes();
    }
}

#[test]
fn a_rolling_restart_loses_nothing_and_restores_the_balance() {
    for server_count in [3, 5] {
        let mut pool = Pool::with_workers(1, server_count, 3);
        for server in pool.servers.clone().into_iter().cycle().take(2 * server_count) {
            pool.network.restart_server(server);
            let status = pool.wait_until_stable(server_count);
            let counts =
                status.memory_servers.iter().map(|it| it.primary_shards + it.backup_shards);
            assert!(counts.clone().max().unwrap() - counts.min().unwrap() <= 1, "{status:?}");
            assert!(status.has_reserve, "{status:?}");
            pool.check_writes();
        }
    }
}

#[test]
fn one_bad_link_evicts_nobody() {
    let mut pool = Pool::with_workers(2, 4, 2);
    let (host, worker) = pool.workers[0].clone();
    let cut = Cut { host: Some(host), server: Some(ServerId(2)), direction: None };
    pool.network.add_cut(cut);
    pool.network.run_for(Duration::from_secs(10));
    assert!(worker.lease.borrow().is_none());
    assert!(
        worker.get_last_error().unwrap().to_string().contains("unreachable memory server memory-2")
    );
    assert_eq!(pool.workers[1].1.session_count.get(), 1);
    pool.network.heal_cut(cut);
    pool.check_writes();
    assert_eq!(pool.get_status().epoch, 1);
}

/// Cuts one server off from a process with 8 workers, beside 3 processes with one. Returns the epoch.
fn cut_off_large_process(seeded_bug: Option<SeededBug>) -> u64 {
    let mut pool = Pool::new(2, 4, NetworkOptions { seeded_bug, ..NetworkOptions::default() });
    (0..11).for_each(|_| pool.start_worker());
    let hosts: Vec<_> = pool.workers[3..].iter().map(|(host, _)| *host).collect();
    for (thread_index, &host) in (0..).zip(&hosts) {
        pool.network.get_fabric(host).set_process_id(1 << 30, thread_index);
    }
    pool.wait_for_writes();
    for host in hosts {
        pool.network.add_cut(Cut { host: Some(host), server: Some(ServerId(2)), direction: None });
    }
    pool.network.run_for(Duration::from_secs(10));
    pool.get_status().epoch
}

#[test]
fn one_process_with_many_leases_evicts_nobody() {
    assert_eq!(cut_off_large_process(None), 1);
    assert!(cut_off_large_process(Some(SeededBug("vote-per-lease"))) > 1);
}

#[test]
fn a_recovery_replaces_a_restarted_member_of_two_without_force() {
    for seed in 0..6 {
        let mut pool = Pool::with_workers(seed, 3, 3);
        let [first, second] =
            [0, 1 + seed % 2].map(|step| ServerId((seed / 2 + step) as usize % 3));
        pool.network.kill_server(first);
        pool.wait_until_stable(2);
        pool.network.kill_server(second);
        pool.network.restart_server(first);
        pool.network.run_for(Duration::from_secs(3));
        let status = pool.get_status();
        assert!(status.is_stopped && status.lost_shards == 0, "{status:?}");
        pool.network.restart_server(second);
        pool.run_recovery(false).unwrap();
        assert!(pool.wait_until_stable(3).has_reserve);
        pool.check_writes();
    }
}

#[test]
fn a_pool_of_one_member_outlasts_a_pause_of_that_member() {
    let mut pool = Pool::with_workers(1, 3, 2);
    pool.network.kill_server(ServerId(0));
    pool.wait_until_stable(2);
    pool.network.kill_server(ServerId(1));
    pool.run_recovery(true).unwrap();
    pool.wait_for_members(1);
    pool.network.set_server_paused(ServerId(2), true);
    pool.network.run_for(Duration::from_secs(5));
    pool.network.set_server_paused(ServerId(2), false);
    (0..2).for_each(|index| pool.network.restart_server(ServerId(index)));
    pool.wait_until_stable(3);
    pool.check_writes();
}

/// Isolates each of two members with one worker, and returns how many workers then have a session.
fn partition_two_members(seeded_bug: Option<SeededBug>) -> usize {
    let mut pool = Pool::new(3, 3, NetworkOptions { seeded_bug, ..NetworkOptions::default() });
    pool.start_workers(2);
    pool.network.kill_server(ServerId(2));
    pool.wait_until_stable(2);
    for index in 0..2 {
        let (host, server) = (Some(pool.workers[index].0), Some(ServerId(index)));
        pool.network.add_cut(Cut { host, server, direction: None });
    }
    pool.network.run_for(Duration::from_secs(10));
    pool.workers.iter().filter(|(_, worker)| worker.lease.borrow().is_some()).count()
}

#[test]
fn two_partitioned_members_do_not_evict_each_other() {
    assert_eq!(partition_two_members(None), 0);
    assert_eq!(partition_two_members(Some(SeededBug("evict-without-majority"))), 2);
}

#[test]
fn paused_or_isolated_workers_evict_nobody() {
    for seed in 0..12 {
        let mut pool = Pool::with_workers(seed, 4, 1);
        let host = pool.workers[0].0;
        let cut = Cut { host: Some(host), ..Cut::default() };
        pool.network.set_host_paused(host, true);
        pool.network.run_for(milliseconds(400 * seed));
        pool.network.set_host_paused(host, false);
        pool.check_writes();
        pool.network.add_cut(cut);
        pool.network.run_for(milliseconds(500 + 330 * seed));
        pool.network.heal_cut(cut);
        pool.check_writes();
        assert_eq!(pool.get_status().epoch, 1, "seed {seed}");
    }
}

#[test]
fn a_slow_network_evicts_nobody() {
    let mut pool = Pool::with_workers(3, 4, 3);
    for round_trip in [20, 100, 300, 600] {
        pool.network.options.round_trip = milliseconds(round_trip);
        pool.network.run_for(Duration::from_secs(5));
    }
    pool.network.options.round_trip = milliseconds(1);
    pool.check_writes();
    assert!(pool.workers.iter().all(|(_, worker)| worker.session_count.get() == 1));
}

#[test]
fn a_lone_process_evicts_a_dead_server_while_status_is_polled() {
    let mut pool = Pool::new(4, 3, NetworkOptions::default());
    pool.network.set_server_paused(ServerId(0), true);
    let status = pool.get_status();
    assert_eq!((status.epoch, status.memory_servers[0].state), (1, MemberState::Unreachable));
    assert!(status.degraded_shards > 0);

    let addresses = pool.get_addresses();
    let join = async move |fabric| {
        farleaf_pool::join_pool(&Joiner::new(fabric, addresses)).await.links.len()
    };
    let (host, member_count) = pool.network.spawn_task(join);
    while pool.network.is_host_running(host) {
        assert!(pool.network.get_time().0 < 6_000_000_000);
        pool.get_status();
    }
    assert_eq!(member_count.get(), Some(2));
}

/// Loses a second server while its new backups are incomplete.
fn lose_two_servers(seeded_bug: Option<SeededBug>) -> Pool {
    let mut pool = Pool::new(5, 5, NetworkOptions { seeded_bug, ..NetworkOptions::default() });
    pool.start_workers(1);
    pool.network.kill_server(ServerId(0));
    pool.wait_for_members(4);
    pool.network.set_server_paused(ServerId(1), true);
    pool.network.run_for(Duration::from_secs(4));
    pool
}

#[test]
fn the_only_complete_copy_is_not_evicted() {
    let mut pool = lose_two_servers(None);
    let refusal = ChangeError::OnlyCopy { address: "memory-1".to_owned() };
    assert_eq!(pool.workers[0].1.get_last_error(), Some(JoinError::CannotEvict(refusal)));
    RequiredEvent::new("eviction_refused").observe_network(&pool.network);
    let status = pool.get_status();
    assert!(status.is_stopped && status.lost_shards > 0, "{status:?}");
    pool.network.set_server_paused(ServerId(1), false);
    pool.check_writes();

    assert!(lose_two_servers(Some(SeededBug("evict-only-copy"))).count_lost_writes() > 0);
}

#[test]
fn shards_without_room_for_a_backup_stay_readable_until_a_server_returns() {
    let mut pool = Pool::with_workers(6, 5, 2);
    pool.network.kill_server(ServerId(0));
    assert!(!pool.wait_until_stable(4).has_reserve);
    pool.network.kill_server(ServerId(1));
    pool.wait_for_members(3);
    pool.network.run_for(Duration::from_secs(2));
    let status = pool.get_status();
    assert!(status.shards_without_backup > 0);
    assert_eq!(status.degraded_shards, status.shards_without_backup);
    pool.network.restart_server(ServerId(0));
    pool.wait_until_stable(4);
    pool.check_writes();
}

#[test]
fn an_eviction_survives_a_crash_after_each_verb() {
    let (mut step, mut event_names) = (0, Vec::new());
    loop {
        let mut pool = Pool::with_workers(7, 4, 1);
        let (host, worker) = pool.workers[0].clone();
        pool.network.kill_server(ServerId(3));
        let verb_count = pool.network.get_executed_verb_count(host) + step;
        let has_stepped =
            |network: &farleaf_sim::Network| network.get_executed_verb_count(host) >= verb_count;
        assert!(pool.network.run_until(Duration::from_secs(5), has_stepped));
        if pool.get_event_count("shard_replicated") >= 2 {
            break;
        }
        pool.network.kill_host(host, Crash::Immediate);
        pool.start_workers(1);
        pool.wait_until_stable(3);
        assert_eq!(worker.lost_write_count.get(), 0);
        event_names.extend(pool.network.get_event_counts().into_keys());
        step += 1;
    }
    for name in [
        "accepted_change_adopted",
        "stored_configuration_adopted",
        "lagging_member_raised",
        "copy_lock_stolen",
    ] {
        assert!(event_names.contains(&name), "{name} did not occur in {step} steps");
    }
}

#[test]
fn many_workers_evict_without_duelling() {
    for round_trip in [milliseconds(1), milliseconds(5)] {
        let mut options = NetworkOptions { round_trip, jitter_percent: 50, ..Default::default() };
        options.memory.scratch_slot_count = 4096;
        let mut pool = Pool::new(8, 12, options);
        pool.start_workers(200);
        pool.network.kill_server(ServerId(3));
        let outage = pool.wait_for_members(11);
        pool.network.restart_server(ServerId(3));
        let status = pool.wait_until_stable(12);
        pool.check_writes();
        assert!(outage < milliseconds(150) + 60 * round_trip, "{outage:?}");
        assert!(pool.get_event_count("ballot_preempted") < 10 * status.epoch);
    }
}
