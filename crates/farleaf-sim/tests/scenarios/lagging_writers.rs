//! Workers with up to 150 ms of delay and a near one write the same leaf, each with one request at a time.

use std::time::Duration;

use farleaf_sim::requests::{create_delete, create_put};
use farleaf_sim::{Cluster, HostId, ServerId};
use farleaf_tree::{Cause, Error, Request};

use crate::support::{create_options, create_value};

const STEP: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

/// A client with at most one pending write.
#[derive(Clone, Copy)]
struct SequentialWriter {
    worker: HostId,
    /// The time from a response to the next write.
    interval: Duration,
    /// Takes the number of earlier writes.
    create_request: fn(u64) -> Request,
}

/// Returns a cluster with the request timeout of the RESP server, and its two workers.
fn create_cluster(seed: u64) -> (Cluster, HostId, HostId) {
    let mut options = create_options(None, 32);
    (options.server_count, options.engine.timeout) = (5, Duration::from_millis(1500));
    options.network.batches_frames = true;
    let mut cluster = Cluster::new(seed, options);
    let workers = cluster.connect_workers(2);
    (cluster, workers[0], workers[1])
}

/// Submits the writes of `writers` for `duration`, and returns how many of each timed out.
fn count_timeouts<const N: usize>(
    cluster: &mut Cluster,
    writers: [SequentialWriter; N],
    duration: Duration,
) -> [usize; N] {
    let start = cluster.network.get_time();
    let (mut tags, mut due_times) = ([None; N], [start; N]);
    let (mut write_counts, mut timeout_counts) = ([0; N], [0; N]);
    while cluster.network.get_time() < start + duration || tags.iter().any(Option::is_some) {
        let now = cluster.network.get_time();
        for (index, writer) in writers.iter().enumerate() {
            if let Some(tag) = tags[index].take_if(|tag| !cluster.is_pending(*tag)) {
                if let Err(error) = cluster.wait_for_completion(tag).result {
                    assert!(
                        matches!(
                            error,
                            Error::NotApplied(Cause::Timeout)
                                | Error::OutcomeUnknown(Cause::Timeout)
                        ),
                        "{error:?}"
                    );
                    timeout_counts[index] += 1;
                }
                due_times[index] = now + writer.interval;
            }
            if tags[index].is_none() && (due_times[index]..start + duration).contains(&now) {
                let request = (writer.create_request)(write_counts[index]);
                tags[index] = Some(cluster.submit(writer.worker, request));
                write_counts[index] += 1;
            }
        }
        let _ = cluster.run_until(STEP, |it| tags.iter().flatten().any(|&tag| !it.is_pending(tag)));
    }
    timeout_counts
}

/// Returns the timeouts of a near writer over 16 seeds, while one link of the other writer of its leaf has `delay`.
fn count_near_timeouts(delay: Duration) -> usize {
    // It has a replica of the only leaf.
    let server = ServerId(1);
    let count_for_seed = |seed| {
        let (mut cluster, near_worker, distant_worker) = create_cluster(seed);
        cluster.network.set_link_delay(distant_worker, server, delay);
        let distant_writer = SequentialWriter {
            worker: distant_worker,
            interval: Duration::ZERO,
            create_request: |index| create_put(b"hot", &create_value(index)),
        };
        let near_writer = SequentialWriter {
            worker: near_worker,
            interval: Duration::from_millis(20),
            create_request: |index| create_put(b"hot2", &create_value(index)),
        };
        count_timeouts(&mut cluster, [distant_writer], 4 * SECOND);
        let [_, timeout_count] =
            count_timeouts(&mut cluster, [distant_writer, near_writer], 8 * SECOND);
        cluster.network.set_link_delay(distant_worker, server, Duration::ZERO);
        cluster.finish();
        timeout_count
    };
    (1..=16).map(count_for_seed).sum()
}

#[test]
fn a_sequential_writer_with_one_slow_link_causes_no_timeout_of_a_near_one() {
    let delays = [0, 20, 35, 60].map(Duration::from_millis);
    assert_eq!(delays.map(count_near_timeouts), [0; 4]);
}

/// See journal/bug-near-writer-beside-slow-link.md.
#[test]
fn a_writer_with_100_to_150_ms_of_delay_on_one_link_causes_no_timeout_of_a_near_one() {
    assert_eq!([100, 150].map(Duration::from_millis).map(count_near_timeouts), [0; 2]);
}

/// Returns the timeouts of four workers with `delay` that put and delete a key, which a near one puts every 50 ms.
/// Those during `warmup_time` do not count.
fn count_distant_timeouts(delay: Duration, warmup_time: Duration) -> usize {
    let (mut cluster, near_worker, distant_worker) = create_cluster(1);
    let near_writer = SequentialWriter {
        worker: near_worker,
        interval: Duration::from_millis(50),
        create_request: |index| create_put(b"hot", &create_value(index)),
    };
    let mut writers = [near_writer; 5];
    let distant_workers = [vec![distant_worker], cluster.connect_workers(3)].concat();
    for (writer, worker) in writers[1..].iter_mut().zip(distant_workers) {
        cluster.network.set_host_delay(worker, delay);
        *writer = SequentialWriter {
            worker,
            interval: Duration::ZERO,
            create_request: |index| match index % 2 {
                0 => create_put(b"hot", b"distant"),
                _ => create_delete(b"hot"),
            },
        };
    }
    count_timeouts(&mut cluster, writers, warmup_time);
    let timeout_counts = count_timeouts(&mut cluster, writers, 10 * SECOND);
    assert_eq!(timeout_counts[0], 0);
    writers.iter().for_each(|it| cluster.network.set_host_delay(it.worker, Duration::ZERO));
    cluster.finish();
    timeout_counts.iter().sum()
}

/// The distant workers compete for the lock until they detect their lag (journal/bug-lagging-worker-on-shared-key.md).
#[test]
fn lagging_workers_delete_a_key_that_a_near_one_writes_20_times_per_second() {
    assert_eq!(count_distant_timeouts(Duration::from_millis(40), Duration::ZERO), 0);
    assert_eq!(count_distant_timeouts(Duration::from_millis(60), Duration::ZERO), 0);
}

#[test]
fn workers_that_have_detected_their_lag_have_no_timeout_on_a_shared_key() {
    let delays = [40, 60, 100].map(Duration::from_millis);
    assert_eq!(delays.map(|delay| count_distant_timeouts(delay, 3 * SECOND)), [0; 3]);
}
