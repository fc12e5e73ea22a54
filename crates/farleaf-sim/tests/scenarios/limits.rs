//! The extreme values of requests and options.

use std::time::Duration;

use farleaf_sim::Cluster;
use farleaf_sim::requests::{ALL_KEYS, create_get, create_put};
use farleaf_tree::{Cause, Error, MAX_VALUE_BYTES, Request, Response};

use crate::support::{create_key, create_options, create_range, execute_all, load_entries};

#[test]
fn the_largest_scan_limit_timeout_and_node_size_act_as_no_limit() {
    let mut options = create_options(Some(usize::MAX), 16);
    options.engine.timeout = Duration::MAX;
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    load_entries(&mut cluster, worker, 0..5000);
    execute_all(&mut cluster, worker, [create_put(&create_key(5000), b"")]);
    for reverse in [false, true] {
        match cluster.execute(worker, Request::Scan { range: ALL_KEYS, reverse, limit: usize::MAX })
        {
            Ok(Response::Page { entries, is_last }) => {
                assert_eq!((entries.len(), is_last), (5001, true))
            }
            other => panic!("the scan failed: {other:?}"),
        }
    }
    cluster.finish();
}

#[test]
fn requests_for_fences_count_toward_max_pending() {
    let mut options = create_options(Some(4), 4);
    options.engine.max_pending = 4;
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    load_entries(&mut cluster, worker, 0..200);
    let mut receivers: Vec<_> =
        (0..10).map(|_| cluster.request_fences(worker, &ALL_KEYS)).collect();
    let store = create_put(&create_key(0), b"");
    assert_eq!(cluster.execute(worker, store.clone()), Err(Error::NotApplied(Cause::Overloaded)));
    cluster.run_for(Duration::from_millis(100));
    receivers.retain_mut(|receiver| matches!(receiver.try_recv(), Ok(Some(_))));
    assert_eq!(receivers.len(), 4);
    execute_all(&mut cluster, worker, [store]);
}

/// Runs the pending requests, and returns the largest increase of `get_counter` within less than a round trip.
fn measure_peak(mut cluster: Cluster, get_counter: impl Fn(&Cluster) -> u64) -> u64 {
    let (step, mut samples) =
        (cluster.network.options.round_trip / 10, vec![get_counter(&cluster)]);
    while cluster.get_pending_count(None) > 0 {
        cluster.run_for(step);
        samples.push(get_counter(&cluster));
    }
    assert_eq!(cluster.take_completions().find_map(|it| it.result.err()), None);
    cluster.finish();
    samples.windows(10).map(|it| it[9] - it[0]).max().unwrap()
}

/// Submits `create_request` of 40,000 indexes at once, and returns the most that have run together.
fn count_running_requests(create_request: fn(u64) -> Request) -> u64 {
    let mut options = create_options(None, 16);
    options.network.memory.scratch_slot_bytes = 2 << 20;
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    (0..40_000).for_each(|index| _ = cluster.submit(worker, create_request(index)));
    let get_times = |cluster: &Cluster| {
        let statistics = cluster.get_statistics(worker);
        (
            cluster.network.get_time().0 / 1000,
            statistics.running_read_us + statistics.running_write_us,
        )
    };
    let (mut max_count, mut earlier) = (0, get_times(&cluster));
    while cluster.get_pending_count(None) > 0 {
        cluster.wait_until(|it| it.get_pending_count(None) == 0 || get_times(it).1 > earlier.1);
        let (time_us, running_us) = get_times(&cluster);
        max_count = max_count.max((running_us - earlier.1) / (time_us - earlier.0).max(1));
        earlier = (time_us, running_us);
    }
    assert_eq!(cluster.take_completions().find_map(|it| it.result.err()), None);
    cluster.finish();
    max_count
}

#[test]
fn at_most_16384_reads_and_6144_writes_run_at_a_time() {
    let read_count = count_running_requests(|index| create_get(&create_key(index)));
    let write_count = count_running_requests(|index| create_put(&create_key(index), b""));
    assert_eq!((read_count, write_count), (16_384, 6144));
}

/// Reads 32 MiB of large values at once, each with `create_read` of its index. Returns the most bytes that the
/// worker receives within less than a round trip, which were all in flight together.
fn measure_bytes_in_flight(create_read: fn(u64) -> Request) -> u64 {
    const VALUE_COUNT: u64 = 512;
    let mut cluster = Cluster::new(1, create_options(None, 64));
    let worker = cluster.connect_worker();
    for index in 0..VALUE_COUNT {
        execute_all(&mut cluster, worker, [create_put(&create_key(index), &[1; MAX_VALUE_BYTES])]);
    }
    cluster.run_for(Duration::from_secs(1));
    (0..VALUE_COUNT).for_each(|index| _ = cluster.submit(worker, create_read(index)));
    measure_peak(cluster, |it| it.network.get_fabric(worker).get_traffic().received_bytes)
}

/// A value of 64 KiB takes 17 nodes, so the replies for 8 MiB are a sixteenth longer.
#[test]
fn lookups_read_at_most_8_mib_of_large_values_at_a_time() {
    let byte_count = measure_bytes_in_flight(|index| create_get(&create_key(index)));
    assert!((8 << 20..9 << 20).contains(&byte_count), "byte_count is {byte_count}");
}

#[test]
fn scans_read_at_most_8_mib_of_large_values_at_a_time() {
    let byte_count = measure_bytes_in_flight(|index| Request::Scan {
        range: create_range(index..index + 1),
        reverse: false,
        limit: 1,
    });
    assert!((8 << 20..9 << 20).contains(&byte_count), "byte_count is {byte_count}");
}
