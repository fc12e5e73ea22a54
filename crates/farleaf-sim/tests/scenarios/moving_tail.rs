//! Round trips and bytes of reads near the newest key, while another worker appends keys.

use std::ops::{Bound, Range};
use std::time::Duration;

use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{Cluster, HostId};
use farleaf_tree::{Bytes, KeyRange, Request};
use fastrand::Rng;

use crate::costs::{Cost, assert_cost, count_wire_bytes};
use crate::support::{
    create_key, create_options, create_range, create_value, execute_all, load_entries,
};

const LOADED_COUNT: u64 = 5000;
const ROUND_TRIP: Duration = Duration::from_millis(1);
const WARMUP_STEP_COUNT: u32 = 50;
const STEP_COUNT: u32 = 200;
const READS_PER_STEP: u32 = 16;

/// Returns a loaded cluster, its writer and its reader.
fn create_cluster() -> (Cluster, HostId, HostId) {
    let mut options = create_options(None, 16);
    options.network.round_trip = ROUND_TRIP;
    let mut cluster = Cluster::new(1, options);
    let [writer, reader] = cluster.connect_workers(2)[..] else { unreachable!() };
    load_entries(&mut cluster, writer, 0..LOADED_COUNT);
    (cluster, writer, reader)
}

fn submit_inserts(cluster: &mut Cluster, writer: HostId, indexes: Range<u64>) {
    for index in indexes {
        cluster.submit(writer, create_put(&create_key(index), &create_value(index)));
    }
}

/// Appends `insert_count` keys in each step of 10 round trips, and meanwhile runs the reads that
/// `create_read` returns for the number of keys that have been submitted.
fn measure_cost(insert_count: u64, mut create_read: impl FnMut(u64) -> Request) -> Cost {
    let (mut cluster, writer, reader) = create_cluster();
    let (mut key_count, mut round_trips, mut wire_bytes) = (LOADED_COUNT, 0, 0);
    for step in 0..WARMUP_STEP_COUNT + STEP_COUNT {
        let (deadline, initial_bytes) =
            (cluster.network.get_time() + ROUND_TRIP * 10, count_wire_bytes(&cluster, reader));
        submit_inserts(&mut cluster, writer, key_count..key_count + insert_count);
        key_count += insert_count;
        let reads: Vec<_> = (0..READS_PER_STEP).map(|_| create_read(key_count)).collect();
        let completions = execute_all(&mut cluster, reader, reads);
        if step >= WARMUP_STEP_COUNT {
            round_trips += completions.iter().map(|completion| completion.round_trips).sum::<u32>();
            wire_bytes += count_wire_bytes(&cluster, reader) - initial_bytes;
        }
        cluster.run_for(deadline - cluster.network.get_time());
    }
    cluster.finish();
    let read_count = f64::from(STEP_COUNT * READS_PER_STEP);
    Cost {
        round_trips: f64::from(round_trips) / read_count,
        wire_bytes: wire_bytes as f64 / read_count,
    }
}

/// Looks up keys whose indexes are `offsets` from the newest.
fn measure_lookups(insert_count: u64, offsets: Range<i64>) -> Cost {
    let mut random = Rng::with_seed(1);
    measure_cost(insert_count, |key_count| {
        create_get(&create_key(key_count.strict_add_signed(random.i64(offsets.clone()))))
    })
}

#[test]
fn a_lookup_in_a_slow_tail_reads_a_few_blocks() {
    assert_cost(measure_lookups(5, -100..0), 1.25, 800.0);
}

#[test]
fn a_lookup_behind_a_fast_tail_follows_no_chain_of_links() {
    assert_cost(measure_lookups(300, -1000..0), 1.5, 750.0);
}

/// Keys arrive in irregular batches in every round trip, and a reader comes by in one of eight.
fn measure_sparse_lookups(mean_insert_count: u64) -> Cost {
    let (mut cluster, writer, reader) = create_cluster();
    let (mut random, mut key_count, mut tags) = (Rng::with_seed(1), LOADED_COUNT, Vec::new());
    let initial_bytes = count_wire_bytes(&cluster, reader);
    for _ in 0..4000 {
        let start = key_count;
        key_count += random.u64(..=2 * mean_insert_count);
        submit_inserts(&mut cluster, writer, start..key_count);
        if random.u8(..8) == 0 {
            let index = key_count - random.u64(..400);
            tags.push(cluster.submit(reader, create_get(&create_key(index))));
        }
        cluster.run_for(ROUND_TRIP);
    }
    let round_trips: u32 =
        tags.iter().map(|&tag| cluster.wait_for_completion(tag).round_trips).sum();
    let wire_bytes = count_wire_bytes(&cluster, reader) - initial_bytes;
    cluster.finish();
    let read_count = tags.len() as f64;
    Cost {
        round_trips: f64::from(round_trips) / read_count,
        wire_bytes: wire_bytes as f64 / read_count,
    }
}

#[test]
fn a_lookup_that_misses_in_an_erratic_tail_reads_all_of_it() {
    // Most of the bytes are the periodic verbs of the reader.
    assert_cost(measure_sparse_lookups(80), 1.6, 5500.0);
}

#[test]
fn a_lookup_ahead_of_late_inserts_reads_the_last_block() {
    assert_cost(measure_lookups(50, 200..2000), 1.05, 500.0);
}

#[test]
fn a_newest_first_page_reads_little_more_than_its_bytes() {
    let create_scan =
        |key_count| Request::Scan { range: create_range(0..key_count), reverse: true, limit: 50 };
    assert_cost(measure_cost(20, create_scan), 1.4, 2350.0);
}

#[test]
fn a_newest_first_page_of_a_whole_prefix_costs_no_more() {
    let range =
        KeyRange { start: Bound::Unbounded, end: Bound::Excluded(Bytes::from_slice(&[0, 8])) };
    assert_cost(
        measure_cost(20, |_| Request::Scan { range: range.clone(), reverse: true, limit: 50 }),
        1.4,
        2350.0,
    );
}

#[test]
fn a_lookup_below_descending_inserts_does_not_time_out() {
    const FIRST_INDEX: u64 = 10_000_000;
    const NODE_ENTRIES: usize = 8;
    let mut options = create_options(Some(NODE_ENTRIES), 1024);
    options.network.round_trip = Duration::from_millis(2);
    let mut cluster = Cluster::new(1, options);
    let [writer, reader] = cluster.connect_workers(2)[..] else { unreachable!() };
    load_entries(&mut cluster, writer, FIRST_INDEX..FIRST_INDEX + 12_000);
    let mut keys = (0..FIRST_INDEX).rev().map(create_key);
    let mut tag = cluster.submit(reader, create_get(b""));
    for _ in 0..12_000 {
        for _ in cluster.get_pending_count(Some(writer))..32 * NODE_ENTRIES {
            cluster.submit(writer, create_put(&keys.next().unwrap(), b""));
        }
        cluster.run_for(Duration::from_millis(1));
        if !cluster.is_pending(tag) {
            cluster.wait_for_completion(tag).result.expect("the lookup has timed out");
            tag = cluster.submit(reader, create_get(b""));
        }
    }
}
