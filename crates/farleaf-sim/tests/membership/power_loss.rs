//! Crashes of servers with a redo log, stalled disks, and logs that have lost confirmed writes.

use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_membership::{JoinError, MemberState};
use farleaf_sim::{Crash, DiskOptions, Image, NetworkOptions, ServerId};
use fastrand::Rng;

use crate::harness::{Pool, milliseconds};

/// A worker passes a position on with its next heartbeat.
const RECORDING_TIME: Duration = Duration::from_millis(400);

fn start_pool(seed: u64, server_count: usize, seeded_bug: Option<SeededBug>) -> Pool {
    let disk = Some(DiskOptions { sync_time: Duration::from_micros(300), log_bytes: 64 << 10 });
    let options = NetworkOptions { jitter_percent: 50, disk, seeded_bug, ..Default::default() };
    let mut pool = Pool::new(seed, server_count, options);
    pool.start_workers(3);
    pool
}

fn kill_workers(pool: &mut Pool) {
    for (host, _) in pool.workers.clone() {
        pool.network.kill_host(host, Crash::Machine);
    }
}

/// Returns a snapshot of the disk of `server` that lacks recorded writes of its running start.
fn copy_old_disk(pool: &mut Pool, server: ServerId) -> Option<Image> {
    let image = pool.network.copy_disk(server);
    pool.check_writes();
    pool.network.run_for(RECORDING_TIME);
    image
}

#[test]
fn any_subset_of_the_servers_may_lose_power_in_any_order() {
    for mask in 1..16_u64 {
        let (mut pool, mut random) = (start_pool(mask, 4, None), Rng::with_seed(mask));
        let mut servers: Vec<_> = (0..4).filter(|it| mask >> it & 1 == 1).map(ServerId).collect();
        let mut images = Vec::new();
        random.shuffle(&mut servers);
        for server in servers {
            let max_delay_us = [1000, 50_000, 1_500_000][random.usize(..3)];
            pool.network.run_for(Duration::from_micros(random.u64(..max_delay_us)));
            images.push((server, pool.network.crash_server(server)));
        }
        random.shuffle(&mut images);
        for (server, image) in images {
            pool.network.run_for(milliseconds(random.u64(..1500)));
            pool.network.resume_server(server, image.as_ref());
        }
        pool.wait_until_stable(4);
        pool.check_writes();
        assert_eq!(pool.get_event_count("old_image_detected"), 0, "mask {mask}");
    }
}

#[test]
fn a_server_with_a_stalled_disk_is_evicted_and_returns() {
    for bug in [None, Some(SeededBug("count-provisional-reply"))] {
        let mut pool = start_pool(1, 4, bug);
        pool.network.set_disk_stalled(ServerId(0), true);
        pool.network.run_for(milliseconds(1000));
        assert_eq!(pool.get_event_count("eviction_chosen") > 0, bug.is_none());
        pool.network.set_disk_stalled(ServerId(0), false);
        pool.wait_until_stable(4);
        pool.check_writes();
    }
}

#[test]
fn a_start_that_a_second_power_loss_erases_was_never_recorded() {
    let count_old_images = |bug| {
        let has_old_image = |seed: &u64| {
            let mut pool = start_pool(*seed, 3, bug);
            for is_stalled in [true, false] {
                for server in pool.servers.clone() {
                    let image = pool.network.crash_server(server);
                    pool.network.resume_server(server, image.as_ref());
                }
                pool.network.set_disk_stalled(ServerId(0), is_stalled);
                pool.network.run_for(milliseconds(200));
            }
            pool.wait_until_stable(3);
            pool.check_writes();
            pool.get_event_count("former_member_reset") > 0
        };
        (0..8).filter(has_old_image).count()
    };
    assert_eq!(count_old_images(None), 0);
    assert!(count_old_images(Some(SeededBug("control-call-without-sync"))) > 0);
}

#[test]
fn the_other_members_expose_a_short_log_after_a_power_loss_of_everything() {
    let bug = SeededBug("skip-position-records");
    for (bug, expected) in [(None, MemberState::Restarted), (Some(bug), MemberState::Up)] {
        for index in 0..4 {
            let mut pool = start_pool(index as u64, 4, bug);
            let old_image = copy_old_disk(&mut pool, ServerId(index));
            kill_workers(&mut pool);
            for server in pool.servers.clone() {
                let image = pool.network.crash_server(server);
                let image = if server.0 == index { &old_image } else { &image };
                pool.network.resume_server(server, image.as_ref());
            }
            assert_eq!(pool.get_status().memory_servers[index].state, expected);
            pool.start_workers(2);
            pool.wait_until_stable(4);
            assert_eq!(pool.get_event_count("former_member_reset") > 0, bug.is_none());
        }
    }
}

#[test]
fn running_workers_lose_no_write_to_a_log_that_lacks_only_its_last_blocks() {
    for seed in 0..8 {
        let mut pool = start_pool(seed, 4, None);
        let old_image = pool.network.copy_disk(ServerId(0));
        pool.wait_for_writes();
        for server in pool.servers.clone() {
            let image = pool.network.crash_server(server);
            pool.network
                .resume_server(server, if server.0 == 0 { &old_image } else { &image }.as_ref());
        }
        pool.wait_for_members(3);
        pool.wait_until_stable(4);
        pool.check_writes();
    }
}

#[test]
fn running_workers_refuse_a_pool_whose_disks_all_return_to_one_snapshot() {
    for bug in [None, Some(SeededBug("forget-log-positions"))] {
        let mut pool = start_pool(1, 3, bug);
        let images: Vec<_> =
            pool.servers.iter().map(|&it| (it, pool.network.copy_disk(it))).collect();
        pool.check_writes();
        images.iter().for_each(|(server, it)| pool.network.resume_server(*server, it.as_ref()));
        pool.network.run_for(milliseconds(2000));
        assert_eq!(pool.count_lost_writes() > 0, bug.is_some());
        let is_refused = pool.workers[0].1.get_last_error() == Some(JoinError::PoolLost);
        assert_eq!(is_refused, bug.is_none());
    }
}

#[test]
fn a_former_member_with_a_short_log_keeps_no_replica() {
    for is_short in [false, true] {
        let mut pool = start_pool(1, 5, None);
        pool.network.kill_server(ServerId(4));
        pool.wait_until_stable(4);
        let old_image = pool.network.copy_disk(ServerId(0));
        pool.wait_for_writes();
        let image = pool.network.crash_server(ServerId(0));
        pool.network.run_for(milliseconds(3000));
        assert!(pool.get_status().shards_without_backup > 0);
        // Only the records on the members are left.
        kill_workers(&mut pool);
        pool.network.resume_server(ServerId(0), if is_short { old_image } else { image }.as_ref());
        pool.start_worker();
        pool.wait_until_stable(4);
        assert_eq!(pool.get_event_count("former_member_reset") > 0, is_short);
    }
}
