//! A single write whose key is above those of a steady load on the same leaf.

use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, HostId};
use farleaf_tree::MAX_VALUE_BYTES;

use crate::support::{create_key, create_options, create_value};

const ROUND_TRIP: Duration = Duration::from_millis(5);
const MAX_LATENCY: Duration = Duration::from_millis(200);
/// The load ends this long after the measured write was submitted.
const MAX_LOAD_TIME: Duration = Duration::from_secs(1);

/// Repeats `run_load_step` on one worker, and returns the latency of a put to `key` that follows `warmup_time`.
fn measure_put_latency(
    key: &[u8],
    warmup_time: Duration,
    seeded_bug: Option<SeededBug>,
    mut run_load_step: impl FnMut(&mut Cluster, HostId),
) -> Duration {
    let mut options = create_options(None, 64);
    (options.network.round_trip, options.network.seeded_bug) = (ROUND_TRIP, seeded_bug);
    options.network.memory.scratch_slot_bytes = 2 << 20;
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    let warmup_end = cluster.network.get_time() + warmup_time;
    while cluster.network.get_time() < warmup_end {
        run_load_step(&mut cluster, worker);
    }
    let submitted_at = cluster.network.get_time();
    let tag = cluster.submit(worker, create_put(key, b"1"));
    while cluster.is_pending(tag) && cluster.network.get_time() < submitted_at + MAX_LOAD_TIME {
        run_load_step(&mut cluster, worker);
    }
    cluster.wait_for_completion(tag).result.unwrap();
    let latency = cluster.network.get_time() - submitted_at;
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    assert_eq!(cluster.take_completions().find_map(|it| it.result.err()), None);
    cluster.finish();
    latency
}

/// The load keeps more puts to the keys `doc:0` to `doc:7` pending than three commits take.
fn measure_put_beside_backlog(key: &[u8], seeded_bug: Option<SeededBug>) -> Duration {
    const PENDING_COUNT: usize = 120;
    let mut puts = (0..8)
        .cycle()
        .map(|index| create_put(format!("doc:{index}").as_bytes(), &vec![7; MAX_VALUE_BYTES]));
    measure_put_latency(key, 20 * ROUND_TRIP, seeded_bug, |cluster, worker| {
        for _ in cluster.get_pending_count(Some(worker))..PENDING_COUNT {
            cluster.submit(worker, puts.next().unwrap());
        }
        cluster.run_for(ROUND_TRIP / 2);
    })
}

/// The load inserts four ascending keys of depot 7 per round trip, at even intervals.
fn measure_put_beside_run(depot: u8) -> Duration {
    let (key, mut indexes) = ([&[0, depot], &create_key(0)[2..]].concat(), 0..);
    measure_put_latency(&key, Duration::from_secs(3), None, |cluster, worker| {
        let index = indexes.next().unwrap();
        cluster.submit(worker, create_put(&create_key(index), &create_value(index)));
        cluster.run_for(ROUND_TRIP / 4);
    })
}

#[test]
fn a_write_below_the_keys_of_a_backlog_does_not_wait_for_the_end_of_the_load() {
    let latency = measure_put_beside_backlog(b"config", None);
    assert!(latency <= MAX_LATENCY, "latency is {latency:?}");
}

/// See journal/bug-high-key-in-backlog.md.
#[test]
fn a_write_above_the_keys_of_a_backlog_does_not_wait_for_the_end_of_the_load() {
    let latency = measure_put_beside_backlog(b"state", None);
    assert!(latency <= MAX_LATENCY, "latency is {latency:?}");
    let latency = measure_put_beside_backlog(b"state", Some(SeededBug("commit-lowest-keys-only")));
    assert!(latency >= MAX_LOAD_TIME, "latency is {latency:?}");
}

#[test]
fn a_write_below_a_steady_run_does_not_wait_for_the_end_of_that_run() {
    let latency = measure_put_beside_run(6);
    assert!(latency <= MAX_LATENCY, "latency is {latency:?}");
}

/// See journal/bug-write-above-steady-run.md.
#[test]
fn a_write_above_a_steady_run_does_not_wait_for_the_end_of_that_run() {
    let latency = measure_put_beside_run(8);
    assert!(latency <= MAX_LATENCY, "latency is {latency:?}");
}
