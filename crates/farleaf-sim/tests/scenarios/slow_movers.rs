//! Moves with a slow copier or a slow target.

use std::time::Duration;

use farleaf_fabric::Timestamp;
use farleaf_membership::add_server;
use farleaf_sim::Cluster;
use farleaf_sim::requests::create_put;

use crate::support::*;

const ENTRY_COUNT: u64 = 4000;
/// A lease survives this delay, and a move takes at least four round trips.
const DELAY: Duration = Duration::from_millis(400);

#[test]
fn writes_do_not_wait_for_a_slow_mover() {
    for seed in 0..4 {
        let mut cluster = Cluster::new(seed, create_options(Some(4), 64));
        let writer = cluster.connect_worker();
        (0..ENTRY_COUNT)
            .step_by(500)
            .for_each(|it| load_entries(&mut cluster, writer, it..it + 500));
        let addresses = cluster.engine_options.memory_servers.clone();
        let address = cluster.network.add_server().get_address();
        let add = async move |fabric| add_server(&fabric, &addresses, &address).await;
        let (command, result) = cluster.network.spawn_task(add);
        let mut indexes = (0..).map(|step| step * 1621 % ENTRY_COUNT);
        let mut create_write = || create_put(&create_key(indexes.next().unwrap()), b"new");
        let has_moved = |cluster: &Cluster| cluster.network.get_event_count("shard_moved") > 0;
        while !cluster.run_until(Duration::from_millis(1), has_moved) {
            cluster.submit(writer, create_write());
        }
        cluster.network.set_host_delay(command, DELAY);
        let started_at = cluster.network.get_time();
        cluster.execute(writer, create_write()).unwrap();
        let stall = cluster.network.get_time() - started_at;
        assert!(stall < Duration::from_secs(1), "seed {seed}: a write took {stall:?}");
        cluster.network.set_host_delay(command, Duration::ZERO);
        cluster.wait_for_exit(&[command]);
        result.take().unwrap().unwrap();
        cluster.finish();
    }
}

/// Adds a server under scattered writes. Its inbound link has `bytes_per_second` from the start, or if `is_late`, once
/// the first mirror is complete. Returns the longest time without a write, and the longest time of one write.
fn move_to_slow_server(bytes_per_second: u64, is_late: bool) -> [Duration; 2] {
    const KEY_COUNT: u64 = 15_000;
    let mut options = create_options(Some(4), 96);
    options.network.memory.scratch_slot_count = 256;
    let mut cluster = Cluster::new(0, options);
    let writer = cluster.connect_worker();
    (0..4 * KEY_COUNT).step_by(500).for_each(|it| load_entries(&mut cluster, writer, it..it + 500));
    cluster.connect_workers(31);
    let (addresses, target) =
        (cluster.engine_options.memory_servers.clone(), cluster.network.add_server());
    cluster.network.set_inbound_rate(target, (!is_late).then_some(bytes_per_second));
    let add = async move |fabric| add_server(&fabric, &addresses, &target.get_address()).await;
    let (command, result) = cluster.network.spawn_task(add);
    let mut indexes = (0..).map(|step| step * 1621 % KEY_COUNT * 4);
    let (mut written_at, [mut stall, mut latency]) =
        (cluster.network.get_time(), [Duration::ZERO; 2]);
    let deadline = written_at + Duration::from_secs(160);
    while cluster.network.is_host_running(command) {
        assert!(cluster.network.get_time() < deadline, "the moves did not end");
        while cluster.get_pending_count(Some(writer)) < 64 {
            cluster.submit(writer, create_put(&create_key(indexes.next().unwrap()), b"new"));
        }
        cluster.run_for(Duration::from_millis(1));
        let now = cluster.network.get_time();
        stall = stall.max(now - written_at);
        for completion in cluster.take_completions() {
            completion.result.unwrap();
            (written_at, latency) = (now, latency.max(now - Timestamp(completion.tag)));
        }
        if is_late && cluster.network.get_event_count("shard_mirrored") == 1 {
            cluster.network.set_inbound_rate(target, Some(bytes_per_second));
        }
    }
    assert_eq!(cluster.network.get_event_count("eviction_chosen"), 0);
    result.take().unwrap().unwrap();
    cluster.finish();
    eprintln!("{bytes_per_second} B/s: no write for {stall:?}, and one took {latency:?}");
    [stall, latency]
}

#[test]
fn writes_wait_briefly_for_a_move_over_a_slow_link() {
    for is_late in [false, true] {
        let [stall, latency] = move_to_slow_server(6_250_000, is_late);
        assert!(stall < Duration::from_secs(1) && latency < Duration::from_millis(1500));
    }
}

#[test]
fn no_write_fails_during_a_move_over_a_very_slow_link() {
    for is_late in [false, true] {
        assert!(move_to_slow_server(3_000_000, is_late)[0] < Duration::from_secs(3));
    }
}
