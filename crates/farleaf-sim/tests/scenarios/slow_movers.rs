//! Moves, which all writes wait for, with a slow copier or a slow target.

use std::time::Duration;

use farleaf_fabric::Purpose;
use farleaf_membership::add_server;
use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, RequiredEvent};

use crate::support::*;

const ENTRY_COUNT: u64 = 4000;
/// A lease survives this delay, and a move takes at least four round trips.
const DELAY: Duration = Duration::from_millis(400);
/// A batch of moves that has stopped the writes for this long is taken to make no progress.
const MAX_STALL: Duration = Duration::from_secs(40);

#[test]
fn writes_do_not_wait_for_a_slow_mover() {
    let mut event = RequiredEvent::new("slow_mover_revoked");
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
        let count_copy_verbs = |cluster: &Cluster| {
            let traffic = cluster.network.get_fabric(command).get_traffic_by_purpose();
            traffic.get(&Purpose::Copy).map_or(0, |it| it.verb_count)
        };
        // The writes keep the groups dirty, so that the moves have some to copy.
        let mut indexes = (0..).map(|step| step * 1621 % ENTRY_COUNT);
        let mut create_write = || create_put(&create_key(indexes.next().unwrap()), b"new");
        let has_moved = |cluster: &Cluster| cluster.network.get_event_count("shard_moved") > 0;
        while !cluster.run_until(Duration::from_millis(1), has_moved) {
            cluster.submit(writer, create_write());
        }
        let verb_count = count_copy_verbs(&cluster);
        cluster.wait_until(|cluster| count_copy_verbs(cluster) > verb_count);
        cluster.network.set_host_delay(command, DELAY);
        let started_at = cluster.network.get_time();
        cluster.execute(writer, create_write()).unwrap();
        let stall = cluster.network.get_time() - started_at;
        assert!(stall < Duration::from_secs(1), "seed {seed}: a write took {stall:?}");
        cluster.network.set_host_delay(command, Duration::ZERO);
        cluster.wait_for_exit(&[command]);
        result.take().unwrap().unwrap();
        cluster.finish();
        event.observe_network(&cluster.network);
    }
}

/// Adds a server under writes that keep its shards dirty. Its inbound link has
/// `bytes_per_second` from the start, or if `is_late`, from the start of the first batch of moves. Returns the
/// longest time without a write until that batch has ended, and the number of revoked copiers.
fn move_to_slow_server(bytes_per_second: u64, is_late: bool) -> (Duration, u64) {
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
    let (mut written_at, mut stall) = (cluster.network.get_time(), Duration::ZERO);
    let mut has_moved = false;
    let deadline = written_at + 4 * MAX_STALL;
    while stall < MAX_STALL {
        assert!(written_at < deadline, "the precopies did not end");
        while cluster.get_pending_count(Some(writer)) < 64 {
            cluster.submit(writer, create_put(&create_key(indexes.next().unwrap()), b"new"));
        }
        let acknowledged_count = cluster.get_counts().acknowledged;
        cluster.run_for(Duration::from_micros(100));
        stall = stall.max(cluster.network.get_time() - written_at);
        if cluster.get_counts().acknowledged > acknowledged_count {
            written_at = cluster.network.get_time();
            if has_moved {
                break;
            }
        }
        if !has_moved && cluster.network.get_event_count("shard_moved") > 0 {
            has_moved = true;
            if is_late {
                cluster.network.set_inbound_rate(target, Some(bytes_per_second));
            }
        }
    }
    let revocation_count = cluster.network.get_event_count("slow_mover_revoked");
    assert_eq!(cluster.network.get_event_count("eviction_chosen"), 0);
    cluster.network.set_inbound_rate(target, None);
    cluster.wait_for_exit(&[command]);
    result.take().unwrap().unwrap();
    cluster.finish();
    (stall, revocation_count)
}

#[test]
fn copiers_that_share_a_slow_target_are_not_revoked() {
    let (stall, revocation_count) = move_to_slow_server(12_500_000, true);
    assert!(stall > Duration::from_secs(1), "the batch was too small: it took {stall:?}");
    assert_eq!(revocation_count, 0);
}

#[test]
fn a_batch_of_moves_is_sized_by_the_link_of_its_target() {
    for bytes_per_second in [6_250_000, 3_000_000] {
        let (stall, _) = move_to_slow_server(bytes_per_second, false);
        assert!(
            stall < Duration::from_secs(3),
            "{bytes_per_second} B/s: no write succeeded for {stall:?}"
        );
    }
}

#[test]
fn a_batch_of_moves_ends_if_its_target_becomes_slow() {
    // The batch has 47 groups, which take 16 s at this rate.
    let (stall, _) = move_to_slow_server(3_000_000, true);
    assert!(stall < MAX_STALL, "no write succeeded for {stall:?}");
}

/// See journal/bug-move-batch-outlasts-requests.md.
#[test]
#[should_panic(expected = "known issue: a batch of moves on a slow link outlasts a write")]
fn writes_wait_briefly_for_a_batch_of_moves_on_a_slow_link() {
    let stalls = [false, true].map(|is_late| move_to_slow_server(6_250_000, is_late).0);
    assert!(
        stalls.iter().all(|&stall| stall < Duration::from_secs(1)),
        "known issue: a batch of moves on a slow link outlasts a write: {stalls:?}"
    );
}
