//! The deadlines of the running range deletes: one timeout after their clients were last known to be connected.
//!
//! The worker restarts the timeout of a range delete at each step. So it asks for the expired ones before it uses
//! any reply, which is also the first thing that it does after a pause of the thread.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

struct RangeDeletes {
    connected_at: Instant,
    tags: BTreeSet<u64>,
}

pub(crate) struct RangeDeadlines {
    timeout: Duration,
    /// By the index of their connection.
    running: RefCell<BTreeMap<usize, RangeDeletes>>,
    expired_indexes: RefCell<Vec<usize>>,
}

impl RangeDeadlines {
    pub(crate) fn new(timeout: Duration) -> Self {
        Self { timeout, running: RefCell::default(), expired_indexes: RefCell::default() }
    }

    #[cold]
    pub(crate) fn add_request(&self, index: usize, tag: u64, connected_at: Instant) {
        let mut running = self.running.borrow_mut();
        let empty = RangeDeletes { connected_at, tags: BTreeSet::new() };
        running.entry(index).or_insert(empty).tags.insert(tag);
    }

    #[cold]
    pub(crate) fn remove_request(&self, index: usize, tag: u64) {
        let mut running = self.running.borrow_mut();
        if running.get_mut(&index).is_some_and(|it| it.tags.remove(&tag) && it.tags.is_empty()) {
            running.remove(&index);
        }
    }

    pub(crate) fn remove_connection(&self, index: usize) {
        self.running.borrow_mut().remove(&index);
    }

    #[inline]
    pub(crate) fn record_proof(&self, index: usize, connected_at: Instant) {
        if let Some(deletes) = self.running.borrow_mut().get_mut(&index) {
            deletes.connected_at = connected_at;
        }
    }

    /// Returns the tags of the requests that the worker must cancel now.
    pub(crate) fn take_expired_tags(&self) -> Vec<u64> {
        let (mut running, mut tags) = (self.running.borrow_mut(), Vec::new());
        if !running.is_empty() {
            let now = Instant::now();
            for (index, deletes) in
                running.extract_if(.., |_, it| now - it.connected_at >= self.timeout)
            {
                self.expired_indexes.borrow_mut().push(index);
                tags.extend(deletes.tags);
            }
        }
        tags
    }

    /// Returns the connections whose requests the worker has cancelled since the last call.
    pub(crate) fn take_expired_indexes(&self) -> Vec<usize> {
        self.expired_indexes.take()
    }
}
