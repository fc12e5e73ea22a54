//! The stops of docs/operations/runbooks.md. Each ends when its cause does, and loses nothing.

use std::time::Duration;

use farleaf_fabric::Epoch;
use farleaf_membership::{JoinError, Recovery};
use farleaf_sim::ServerId;

use crate::harness::Pool;

/// Requires that no worker gets a session and that the epoch stays.
#[track_caller]
fn expect_stop(pool: &mut Pool) {
    let get_epoch = |pool: &Pool| -> Option<Epoch> {
        let memories = pool.servers.iter().filter_map(|&it| pool.network.get_memory(it));
        memories.map(|memory| memory.get_info().epoch).max()
    };
    let epoch = get_epoch(pool);
    pool.network.run_for(Duration::from_secs(20));
    assert!(pool.workers.iter().all(|(_, worker)| worker.lease.borrow().is_none()));
    assert_eq!((pool.get_status().is_stopped, get_epoch(pool)), (true, epoch));
}

#[test]
fn two_unreachable_members_stop_the_pool_until_one_returns() {
    for server_count in [3, 6] {
        let mut pool = Pool::with_workers(1, server_count, 2);
        (0..2).for_each(|index| pool.network.set_server_paused(ServerId(index), true));
        expect_stop(&mut pool);
        pool.network.set_server_paused(ServerId(1), false);
        pool.wait_for_members(server_count - 1);
        pool.check_writes();
    }
}

#[test]
fn a_silent_member_of_two_stops_the_pool_until_it_returns() {
    let mut pool = Pool::with_workers(1, 3, 2);
    pool.network.kill_server(ServerId(2));
    pool.wait_until_stable(2);
    for server in [0, 1].map(ServerId) {
        pool.network.set_server_paused(server, true);
        expect_stop(&mut pool);
        pool.network.set_server_paused(server, false);
        pool.check_writes();
    }
}

#[test]
fn an_interrupted_recovery_stops_the_pool_until_another_has_finished() {
    let mut pool = Pool::with_workers(1, 4, 2);
    for is_finished in [false, true] {
        let addresses = pool.get_addresses();
        pool.network.run_task(async move |fabric| {
            let recovery = Recovery::new(&fabric, &addresses, false, false);
            recovery.acquire_pool().await.unwrap();
            recovery.commit_progress(None, is_finished).await.unwrap();
        });
        if !is_finished {
            expect_stop(&mut pool);
            assert_eq!(pool.workers[0].1.get_last_error(), Some(JoinError::Recovering));
        }
    }
    pool.check_writes();
}
