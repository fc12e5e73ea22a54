//! The latency of the other workers while one is slow.

use std::collections::BTreeMap;
use std::time::Duration;

use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, HostId};
use fastrand::Rng;

use crate::support::{create_key, create_options, create_value, load_entries};

const STEP: Duration = Duration::from_micros(500);
const WORKER_COUNT: usize = 4;
const TAIL_COUNT: u8 = 4;
/// The default period of a CPU quota on Linux.
const QUOTA_PERIOD: Duration = Duration::from_millis(100);

/// Submits one insert per step to each worker, at a random tail. Returns the p99 latency of the
/// inserts that the workers other than `excluded` get within `duration` after `warmup`, and the
/// number of those that failed. If `is_throttled`, `excluded` runs for a fifth of the time.
fn measure_inserts(
    cluster: &mut Cluster,
    (excluded, is_throttled): (HostId, bool),
    warmup: Duration,
    duration: Duration,
) -> (Duration, usize) {
    let start = cluster.network.get_time() + warmup;
    let (window, mut random) = (start..start + duration, Rng::with_seed(start.0));
    let (mut start_times, mut latencies, mut error_count) = (BTreeMap::new(), Vec::new(), 0);
    while cluster.network.get_time() < window.end || !start_times.is_empty() {
        let now = cluster.network.get_time();
        for (index, worker) in (now.0..).zip(cluster.get_workers()) {
            let key = [&[random.u8(..TAIL_COUNT)][..], &index.to_be_bytes()].concat();
            let tag = cluster.submit(worker, create_put(&key, &create_value(index)));
            if worker != excluded && window.contains(&now) {
                start_times.insert(tag, now);
            }
        }
        let phase = Duration::from_nanos(now.0 % QUOTA_PERIOD.as_nanos() as u64);
        cluster.network.set_host_paused(excluded, is_throttled && phase >= QUOTA_PERIOD / 5);
        cluster.run_for(STEP);
        for completion in cluster.take_completions() {
            if let Some(started_at) = start_times.remove(&completion.tag) {
                latencies.push(now + STEP - started_at);
                error_count += usize::from(completion.result.is_err());
            }
        }
    }
    latencies.sort_unstable();
    (latencies[latencies.len() * 99 / 100], error_count)
}

fn check_p99_of_others(delay: Duration, is_throttled: bool) {
    // Each worker is the slow one in turn, so the holders of all tails are.
    for slow_index in 0..WORKER_COUNT {
        let mut options = create_options(None, 16);
        options.network.jitter_percent = 50;
        options.network.memory.scratch_slot_bytes = 2 << 20;
        let mut cluster = Cluster::new(1, options);
        let slow_worker = cluster.connect_workers(WORKER_COUNT)[slow_index];
        let [warmup, duration] = [200, 300].map(Duration::from_millis);
        let (normal_p99, error_count) =
            measure_inserts(&mut cluster, (slow_worker, false), warmup, duration);
        assert_eq!(error_count, 0);

        cluster.network.set_host_delay(slow_worker, delay);
        let [warmup, duration] = [2, 2].map(Duration::from_secs);
        let (p99, error_count) =
            measure_inserts(&mut cluster, (slow_worker, is_throttled), warmup, duration);
        assert!(
            p99 <= 2 * normal_p99 && error_count == 0,
            "slow_index {slow_index}: p99 rose from {normal_p99:?} to {p99:?}, and {error_count} inserts failed"
        );
        cluster.network.set_host_delay(slow_worker, Duration::ZERO);
        cluster.network.set_host_paused(slow_worker, false);
        cluster.finish();
    }
}

#[test]
fn a_worker_with_600_ms_of_delay_at_most_doubles_the_p99_of_the_others_after_2_s() {
    check_p99_of_others(Duration::from_millis(600), false);
}

#[test]
fn a_throttled_holder_notices_that_while_most_of_its_links_are_idle() {
    let mut options = create_options(None, 16);
    (options.server_count, options.network.round_trip) = (5, Duration::from_micros(20));
    let mut cluster = Cluster::new(1, options);
    let first_worker = cluster.connect_workers(WORKER_COUNT)[0];
    measure_inserts(&mut cluster, (first_worker, false), Duration::ZERO, 2 * QUOTA_PERIOD);
    let holder = cluster.find_busiest_holder();
    measure_inserts(&mut cluster, (holder, true), Duration::ZERO, 5 * QUOTA_PERIOD);
    assert!(cluster.network.get_fabric(holder).get_event_counts().contains_key("worker_slow"));
}

#[test]
fn a_worker_that_runs_a_fifth_of_the_time_at_most_doubles_the_p99_of_the_others_after_2_s() {
    check_p99_of_others(Duration::ZERO, true);
}

#[test]
fn a_worker_with_a_proxy_drains_a_backlog_of_cold_writes_in_about_20_round_trips() {
    const WRITE_COUNT: u64 = 6000;
    const KEYS_PER_WRITE: u64 = 128;
    let mut options = create_options(None, 128);
    (options.network.batches_frames, options.network.memory.scratch_slot_bytes) = (true, 2 << 20);
    let mut cluster = Cluster::new(1, options);
    let slow_worker = cluster.connect_workers(WORKER_COUNT)[0];
    load_entries(&mut cluster, slow_worker, 0..WRITE_COUNT * KEYS_PER_WRITE);
    cluster.network.set_host_delay(slow_worker, Duration::from_millis(70));
    measure_inserts(&mut cluster, (slow_worker, false), Duration::from_secs(2), STEP);
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    assert!(cluster.network.get_fabric(slow_worker).get_event_counts().contains_key("worker_slow"));

    let start = cluster.network.get_time();
    let submit_put = |index| {
        cluster.submit(slow_worker, create_put(&create_key(index * KEYS_PER_WRITE), &[0; 16]))
    };
    let tags: Vec<_> = (0..WRITE_COUNT).map(submit_put).collect();
    let error_count =
        tags.iter().filter(|&&tag| cluster.wait_for_completion(tag).result.is_err()).count();
    let drain_time = cluster.network.get_time() - start;
    assert!(
        error_count == 0 && drain_time < Duration::from_millis(1500),
        "{error_count} writes failed in {drain_time:?}"
    );
    cluster.network.set_host_delay(slow_worker, Duration::ZERO);
    cluster.finish();
}
