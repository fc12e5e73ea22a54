//! The locks that a holder keeps for a sender that was paused.

use std::time::Duration;

use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, HostId, LOCK_RECOVERY_TIME};

use crate::support::create_options;

/// Keeps four puts to one key pending on each of `workers` for `duration`.
fn run_load(cluster: &mut Cluster, workers: &[HostId], duration: Duration) {
    let deadline = cluster.network.get_time() + duration;
    while cluster.network.get_time() < deadline {
        for &worker in workers {
            for _ in cluster.get_pending_count(Some(worker))..4 {
                let value = cluster.network.get_time().0.to_be_bytes();
                cluster.submit(worker, create_put(b"key", &value));
            }
        }
        cluster.run_for(Duration::from_millis(1));
    }
}

/// Pauses a busy sender for `pause_time`, and returns how long locks remain after the last write has completed.
fn measure_idle_lock_time(pause_time: Duration) -> Duration {
    let mut cluster = Cluster::new(1, create_options(None, 4));
    let workers = cluster.connect_workers(2);
    run_load(&mut cluster, &workers, Duration::from_millis(200));
    let holder = cluster.find_busiest_holder();
    let sender = *workers.iter().find(|&&worker| worker != holder).unwrap();
    cluster.network.set_host_paused(sender, true);
    run_load(&mut cluster, &workers, pause_time);
    cluster.network.set_host_paused(sender, false);
    run_load(&mut cluster, &workers, Duration::from_millis(100));
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    let idle_since = cluster.network.get_time();
    while !cluster.list_lock_holders().is_empty() {
        assert!(cluster.network.get_time() - idle_since < Duration::from_secs(60));
        cluster.run_for(Duration::from_millis(100));
    }
    let idle_lock_time = cluster.network.get_time() - idle_since;
    cluster.finish();
    idle_lock_time
}

#[test]
fn an_idle_leaf_is_unlocked_within_2_s() {
    let idle_lock_time = measure_idle_lock_time(Duration::ZERO);
    assert!(idle_lock_time <= LOCK_RECOVERY_TIME, "idle_lock_time is {idle_lock_time:?}");
}

/// See journal/bug-idle-locks-after-paused-sender.md.
#[test]
fn an_idle_leaf_is_unlocked_within_2_s_after_a_sender_was_paused() {
    let idle_lock_time = measure_idle_lock_time(Duration::from_secs(3));
    assert!(idle_lock_time <= LOCK_RECOVERY_TIME, "idle_lock_time is {idle_lock_time:?}");
}

/// The proxy of that sender locks the leaf, and must keep it until the echo and the retry have arrived.
#[test]
fn a_sender_with_600_ms_of_delay_writes_to_an_idle_leaf_with_one_retry() {
    const WRITE_COUNT: u8 = 8;
    let mut options = create_options(None, 4);
    options.engine.timeout = Duration::from_secs(30);
    let mut cluster = Cluster::new(1, options);
    let workers = cluster.connect_workers(2);
    run_load(&mut cluster, &workers, Duration::from_millis(200));
    cluster.network.set_host_delay(workers[0], Duration::from_millis(600));
    run_load(&mut cluster, &workers, Duration::from_secs(4));
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    let initial_count = cluster.network.get_event_count("write_parked");
    for index in 0..WRITE_COUNT {
        cluster.run_for(Duration::from_secs(5));
        let tag = cluster.submit(workers[0], create_put(b"key", &[index]));
        cluster.wait_for_completion(tag).result.unwrap();
    }
    let parked_count = cluster.network.get_event_count("write_parked") - initial_count;
    assert_eq!(parked_count, u64::from(WRITE_COUNT));
    cluster.network.set_host_delay(workers[0], Duration::ZERO);
    cluster.finish();
}
