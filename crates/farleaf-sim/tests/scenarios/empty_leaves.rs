//! Scans whose first entry lies behind many empty leaves.

use std::time::Duration;

use farleaf_sim::requests::{ALL_KEYS, create_delete, create_put};
use farleaf_sim::{Cluster, HostId};
use farleaf_tree::{Cause, Completion, Error, Request, Response};

use crate::support::{create_key, create_options, execute_all};

const STEP: Duration = Duration::from_millis(5);
const TIMEOUT: Duration = Duration::from_millis(500);
/// The timeout of an empty page restarts until the merges reach a leaf that it has sampled.
const MAX_MERGE_DELAY: Duration = Duration::from_millis(400);
const QUEUE_LENGTH: u64 = 2000;
const VALUE: [u8; 1000] = [7; 1000];

/// A writer that appends keys and deletes the oldest, with three entries per leaf.
struct Queue {
    cluster: Cluster,
    writer: HostId,
    oldest_index: u64,
}

impl Queue {
    fn start(seed: u64) -> Self {
        let mut cluster = Cluster::new(seed, create_options(None, 64));
        let writer = cluster.connect_worker();
        execute_all(
            &mut cluster,
            writer,
            (0..QUEUE_LENGTH).map(|it| create_put(&create_key(it), &VALUE)),
        );
        Self { cluster, writer, oldest_index: 0 }
    }

    fn run_step(&mut self, key_count: u64) {
        for index in self.oldest_index..self.oldest_index + key_count {
            self.cluster.submit(self.writer, create_put(&create_key(index + QUEUE_LENGTH), &VALUE));
            self.cluster.submit(self.writer, create_delete(&create_key(index)));
        }
        self.oldest_index += key_count;
        self.cluster.run_for(STEP);
    }

    /// Scans for the oldest key from a worker with `delay`, while the queue moves for up to `max_duration`.
    fn scan_oldest(
        &mut self,
        delay: Duration,
        key_count: u64,
        max_duration: Duration,
    ) -> Completion {
        self.cluster.engine_options.timeout = TIMEOUT;
        let reader = self.cluster.connect_worker();
        self.cluster.network.set_host_delay(reader, delay);
        (0..20).for_each(|_| self.run_step(key_count));
        let request = Request::Scan { range: ALL_KEYS, reverse: false, limit: 1 };
        let (tag, start) = (self.cluster.submit(reader, request), self.cluster.network.get_time());
        while self.cluster.is_pending(tag) {
            let elapsed = self.cluster.network.get_time() - start;
            assert!(elapsed < max_duration, "the scan is pending after {elapsed:?}");
            self.run_step(key_count);
        }
        self.cluster.network.set_host_delay(reader, Duration::ZERO);
        self.cluster.wait_for_completion(tag)
    }
}

#[test]
fn a_scan_overtakes_rolling_deletes() {
    let mut queue = Queue::start(1);
    let completion = queue.scan_oldest(Duration::from_millis(2), 100, 4 * TIMEOUT);
    assert!(matches!(completion.result, Ok(Response::Page { entries, .. }) if entries.len() == 1));
    queue.cluster.finish();
}

#[test]
fn a_scan_that_cannot_overtake_them_ends_at_the_timeout_of_a_server() {
    let mut queue = Queue::start(1);
    queue.cluster.engine_options.outcome_timeout = Some(TIMEOUT / 5);
    let completion = queue.scan_oldest(STEP, 100, TIMEOUT * 7 / 5);
    assert!(matches!(completion.result, Ok(_) | Err(Error::NotApplied(Cause::Timeout))));
    queue.cluster.finish();
}

#[test]
fn a_scan_of_the_library_that_cannot_overtake_them_ends_at_its_timeout() {
    for seed in 0..12 {
        let mut queue = Queue::start(seed);
        let completion = queue.scan_oldest(STEP, 100, MAX_MERGE_DELAY + TIMEOUT);
        assert_eq!(completion.result, Err(Error::NotApplied(Cause::Timeout)), "seed {seed}");
        queue.cluster.finish();
    }
}
