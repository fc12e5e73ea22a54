//! The cost of writes to a contended leaf whose values are not inline.

use std::time::Duration;

use farleaf_sim::Cluster;
use farleaf_sim::requests::create_put;
use farleaf_tree::{Bytes, Condition, Request, Write};

use crate::support::{create_key, create_options, execute_all};

const ROUND_TRIP: Duration = Duration::from_millis(1);
const WORKER_COUNT: usize = 8;
const PENDING_PER_WORKER: usize = 200;
const INSERT_COUNT: u64 = 8000;

/// Returns the inserts per second of virtual time, with values of `value_bytes`.
fn measure_insert_rate(value_bytes: usize) -> f64 {
    let mut options = create_options(None, 64);
    options.network.round_trip = ROUND_TRIP;
    options.network.memory.scratch_slot_bytes = 2 << 20;
    let mut cluster = Cluster::new(1, options);
    let workers = cluster.connect_workers(WORKER_COUNT);
    let (value, started_at) = (vec![7; value_bytes], cluster.network.get_time());
    let mut indexes = 0..INSERT_COUNT;
    while !indexes.is_empty() || cluster.get_pending_count(None) > 0 {
        for &worker in &workers {
            let free_count = PENDING_PER_WORKER - cluster.get_pending_count(Some(worker));
            for index in indexes.by_ref().take(free_count) {
                cluster.submit(worker, create_put(&create_key(index), &value));
            }
        }
        cluster.run_for(ROUND_TRIP);
    }
    let elapsed = cluster.network.get_time() - started_at;
    let first_error = cluster.take_completions().find_map(|it| it.result.err());
    assert_eq!(first_error, None, "value_bytes is {value_bytes}");
    assert_eq!(cluster.finish().entries, INSERT_COUNT);
    INSERT_COUNT as f64 / elapsed.as_secs_f64()
}

#[test]
fn values_of_1025_bytes_reach_a_third_of_the_rate_of_1024_bytes() {
    let [inline_rate, overflow_rate] = [1024, 1025].map(measure_insert_rate);
    assert!(
        overflow_rate >= inline_rate / 3.0,
        "{overflow_rate:.0} inserts/s with 1,025 bytes, and {inline_rate:.0} with 1,024 bytes"
    );
}

#[test]
fn concurrent_swaps_of_a_large_value_read_it_once_per_commit() {
    let mut options = create_options(None, 64);
    options.network.round_trip = ROUND_TRIP;
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    let create_value = |number: u8| Bytes::from_slice(&[number; 2000]);
    let create_swap = |expected: u8, value: Option<Bytes>| {
        let (key, condition) =
            (create_key(0), Condition::Equals(create_value(expected)[..].into()));
        Request::Write(Write { key, value, condition, return_previous: true })
    };
    cluster.execute(worker, create_put(&create_key(0), &create_value(0))).unwrap();
    // Each of the first swaps expects the value that another one stores, possibly in the same commit.
    let swaps = (0..10).map(|number| create_swap(number, Some(create_value(number + 1))));
    let started_at = cluster.network.get_time();
    execute_all(&mut cluster, worker, swaps.chain((0..1000).map(|_| create_swap(99, None))));
    let elapsed = cluster.network.get_time() - started_at;
    assert!(elapsed < 200 * ROUND_TRIP, "the swaps took {elapsed:?}");
    cluster.finish();
}
