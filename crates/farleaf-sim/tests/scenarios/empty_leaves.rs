//! Scans whose first entry lies behind many empty leaves.

use std::time::Duration;

use farleaf_sim::requests::{ALL_KEYS, create_delete, create_put};
use farleaf_sim::{Cluster, HostId, Network, RequiredEvent};
use farleaf_tree::{Cause, Completion, Error, Request, Response};

use crate::support::{create_key, create_options, execute_all};

const STEP: Duration = Duration::from_millis(5);
const TIMEOUT: Duration = Duration::from_millis(500);
/// The timeout of an empty page restarts until it passes a key that it has seen ahead. Over 60 seeds, that added
/// up to 223 ms.
const MAX_RESTART_TIME: Duration = Duration::from_millis(250);
/// A reader with this delay often does not overtake the deletes.
const LONG_DELAY: Duration = Duration::from_millis(15);
const QUEUE_LENGTH: u64 = 2000;
const MAX_INDEX: u64 = 900_000;
const VALUE: [u8; 1000] = [7; 1000];

/// A writer that appends keys and deletes the oldest, with three entries per leaf.
struct Queue {
    cluster: Cluster,
    writer: HostId,
    oldest_index: u64,
    is_descending: bool,
}

impl Queue {
    fn start(seed: u64) -> Self {
        Self::start_with(seed, false)
    }

    fn start_with(seed: u64, is_descending: bool) -> Self {
        let mut cluster = Cluster::new(seed, create_options(None, 64));
        let writer = cluster.connect_worker();
        let mut queue = Self { cluster, writer, oldest_index: 0, is_descending };
        let puts: Vec<_> =
            (0..QUEUE_LENGTH).map(|it| create_put(&queue.get_key(it), &VALUE)).collect();
        execute_all(&mut queue.cluster, writer, puts);
        queue
    }

    fn get_key(&self, index: u64) -> Vec<u8> {
        create_key(if self.is_descending { MAX_INDEX - index } else { index }).to_vec()
    }

    fn run_step(&mut self, key_count: u64) {
        for index in self.oldest_index..self.oldest_index + key_count {
            let [newest, oldest] = [index + QUEUE_LENGTH, index].map(|it| self.get_key(it));
            self.cluster.submit(self.writer, create_put(&newest, &VALUE));
            self.cluster.submit(self.writer, create_delete(&oldest));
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
        let request = Request::Scan { range: ALL_KEYS, reverse: self.is_descending, limit: 1 };
        let (tag, start) = (self.cluster.submit(reader, request), self.cluster.network.get_time());
        while self.cluster.is_pending(tag) {
            let elapsed = self.cluster.network.get_time() - start;
            assert!(elapsed < max_duration, "the scan is pending after {elapsed:?}");
            self.run_step(key_count);
        }
        self.cluster.network.set_host_delay(reader, Duration::ZERO);
        self.cluster.wait_for_completion(tag)
    }

    /// As [`Queue::scan_oldest`] beside 20,000 deletes per second. The result must be an entry that has been the oldest.
    fn check_oldest_entry(&mut self, delay: Duration, max_duration: Duration) -> &Network {
        let result = self.scan_oldest(delay, 100, max_duration).result;
        let Ok(Response::Page { entries, is_last: false }) = result else { panic!("{result:?}") };
        assert_eq!((entries.len(), entries.get_value(0)), (1, &VALUE[..]));
        let has_key = |index| entries.get_key(0) == self.get_key(index);
        assert!((0..=self.oldest_index).any(has_key), "{entries:?}");
        self.cluster.finish();
        &self.cluster.network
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
fn a_scan_of_a_server_finds_the_oldest_entry_within_its_timeout() {
    let mut event = RequiredEvent::new("scan_passed_merging_leaves");
    for seed in 0..6 {
        let mut queue = Queue::start_with(seed, seed % 4 == 3);
        queue.cluster.engine_options.outcome_timeout = Some(TIMEOUT / 5);
        event.observe_network(queue.check_oldest_entry(2 * STEP, TIMEOUT * 7 / 5));
    }
}

/// The timeout is 17 round trips, and the deletes empty 200 leaves in each.
#[test]
#[should_panic = "known issue: a distant scan does not pass rolling deletes"]
fn a_distant_scan_of_a_server_finds_the_oldest_entry_within_its_timeout() {
    for seed in 0..12 {
        let mut queue = Queue::start(seed);
        queue.cluster.engine_options.outcome_timeout = Some(TIMEOUT / 5);
        let result = queue.scan_oldest(2 * LONG_DELAY, 100, 2 * TIMEOUT).result;
        assert!(result.is_ok(), "known issue: a distant scan does not pass rolling deletes");
    }
}

#[test]
fn a_scan_finds_the_oldest_entry_behind_rolling_deletes() {
    for seed in 0..24 {
        Queue::start(seed).check_oldest_entry(Duration::from_millis(2), 4 * TIMEOUT);
    }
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
fn a_scan_of_the_library_that_cannot_overtake_them_returns_an_entry_that_it_has_seen_ahead() {
    let mut event = RequiredEvent::new("scan_returned_passed_entry");
    for seed in 0..12 {
        event.observe_network(
            Queue::start(seed).check_oldest_entry(STEP, MAX_RESTART_TIME + TIMEOUT),
        );
    }
    for seed in 0..4 {
        event.observe_network(Queue::start(seed).check_oldest_entry(LONG_DELAY, 12 * TIMEOUT));
    }
}

/// The search for the end of the empty leaves must not stop at the keys behind the queue, which stay.
#[test]
fn such_a_scan_also_ends_in_either_direction_if_other_keys_follow_the_queue() {
    for is_descending in [false, true] {
        let mut event = RequiredEvent::new("scan_returned_passed_entry");
        for seed in 0..10 {
            let delay = if seed < 6 { STEP } else { LONG_DELAY };
            let mut queue = Queue::start_with(seed, is_descending);
            let puts = (0..6000).map(|it| create_put(&create_key(MAX_INDEX / 2 + it), &VALUE));
            execute_all(&mut queue.cluster, queue.writer, puts);
            event.observe_network(queue.check_oldest_entry(delay, 12 * TIMEOUT));
        }
    }
}
