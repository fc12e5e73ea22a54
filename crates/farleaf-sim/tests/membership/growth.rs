//! An added server becomes capacity, whatever restarts meanwhile.

use std::time::Duration;

use farleaf_membership::add_server;
use farleaf_sim::{HostId, ServerId};

use crate::harness::Pool;

fn start_addition(pool: &mut Pool, server: ServerId) -> HostId {
    let (addresses, address) = (pool.get_addresses(), server.get_address());
    pool.network.spawn_task(async move |it| add_server(&it, &addresses, &address).await.unwrap()).0
}

fn wait_for_exit(pool: &mut Pool, host: HostId) {
    assert!(pool.network.run_until(Duration::from_secs(30), |it| !it.is_host_running(host)));
}

#[test]
fn a_member_that_was_evicted_during_an_addition_continues_the_growth() {
    let mut pool = Pool::with_workers(1, 4, 2);
    let server = pool.network.add_server();
    let host = start_addition(&mut pool, server);
    pool.wait_for_members(5);
    pool.network.kill_server(ServerId(0));
    wait_for_exit(&mut pool, host);
    pool.network.restart_server(ServerId(0));
    let expected = Pool::with_workers(1, 5, 0).get_status().shards;
    assert_eq!(pool.wait_until_stable(5).shards, expected);
    pool.check_writes();
}

#[test]
fn adding_a_member_turns_its_unused_capacity_into_shards() {
    let mut pool = Pool::with_workers(1, 3, 2);
    let initial_count = pool.get_status().shards;
    pool.network.options.memory.capacity_bytes *= 2;
    for server in pool.servers.clone() {
        pool.network.restart_server(server);
        assert_eq!(pool.wait_until_stable(3).shards, initial_count);
    }
    let host = start_addition(&mut pool, ServerId(0));
    wait_for_exit(&mut pool, host);
    let status = pool.get_status();
    assert!(status.shards >= 2 * initial_count && status.has_reserve, "{status:?}");
    pool.check_writes();
}

#[test]
fn a_restarted_member_is_readmitted_during_a_rebalancing() {
    let mut pool = Pool::with_workers(1, 4, 2);
    pool.network.options.memory.capacity_bytes *= 8;
    pool.network.options.round_trip = Duration::from_millis(20);
    let server = pool.network.add_server();
    let host = start_addition(&mut pool, server);
    pool.wait_for_members(5);
    pool.network.restart_server(ServerId(0));
    pool.wait_for_members(4);
    pool.wait_for_members(5);
    let early_count = pool.get_event_count("shard_moved");
    wait_for_exit(&mut pool, host);
    pool.wait_until_stable(5);
    let total_count = pool.get_event_count("shard_moved");
    assert!(4 * early_count < total_count, "{early_count} of {total_count} moves came first");
    pool.check_writes();
}
