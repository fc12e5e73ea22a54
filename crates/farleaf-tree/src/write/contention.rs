//! Predictions of whether other workers need the lock of a leaf. A wrong one costs only time.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::Timestamp;

use super::queues::{LeafQueue, LeafQueues};
use crate::admission::{Admission, MIN_CONTENDING_WORKERS};
use crate::context::{Context, deref_to_context};
use crate::key::OPEN_RANGE_POSITION;
use crate::locks::{Guard, NodeLockState};
use crate::operation::Operation;
use crate::request::Bytes;

/// A first attempt on a lock expects to fail if this share of the recent ones have. At the start of a
/// session all workers try every hot leaf at once.
const MIN_BUSY_SHARE: f32 = 0.25;
const BUSY_SHARE_WEIGHT: f32 = 1.0 / 16.0;
const MAX_HEADER_RETRIES: u8 = 4;
/// A worker keeps at most this many leaves in this time on the guess that others need them. With thousands of quiet
/// tails, those locks would be what later attempts find, and so would confirm the guess (journal/quiet-tails.md).
const MAX_GUESSES: (u32, Duration) = (32, Duration::from_millis(250));
/// The workers contend for every tail for about this many times the lock cache time after their writes have begun.
const START_CACHE_TIMES: u32 = 8;

pub(super) struct ContentionPredictor {
    context: Rc<Context>,
    admission: Rc<Admission>,
    queues: Rc<LeafQueues>,
    /// The moving share of the first attempts on a lock that have found it taken.
    busy_share: Cell<f32>,
    /// When those attempts have begun after a pause, and the time of the latest.
    attempt_times: Cell<Option<[Timestamp; 2]>>,
    /// The leaves that have been kept on a guess since this time.
    guesses: Cell<(u32, Timestamp)>,
}

deref_to_context!(ContentionPredictor);

impl ContentionPredictor {
    pub(super) fn new(
        context: Rc<Context>,
        admission: Rc<Admission>,
        queues: Rc<LeafQueues>,
    ) -> Self {
        let (attempt_times, guesses) = Default::default();
        Self { context, admission, queues, busy_share: Cell::new(1.0), attempt_times, guesses }
    }

    #[inline]
    pub(super) fn record_first_attempt(&self, is_busy: bool) {
        self.busy_share.update(|share| share + (f32::from(is_busy) - share) * BUSY_SHARE_WEIGHT);
        self.attempt_times.set(Some([self.get_start_time(), self.fabric.get_time()]));
    }

    #[inline]
    fn get_start_duration(&self) -> Duration {
        self.admission.get_lock_cache_time() * START_CACHE_TIMES
    }

    /// Returns when the first attempts on locks have begun, which is now after a pause.
    #[inline]
    fn get_start_time(&self) -> Timestamp {
        let now = self.fabric.get_time();
        let is_recent = |times: &[Timestamp; 2]| now < times[1] + self.get_start_duration();
        self.attempt_times.get().filter(is_recent).map_or(now, |[started_at, _]| started_at)
    }

    /// Returns whether all workers are probably trying the same tails, whose holders they do not know yet. Later
    /// attempts are mostly on quiet tails, however many of those are locked (journal/quiet-tails.md).
    #[inline]
    pub(super) fn expects_race_for_tails(&self) -> bool {
        self.expects_busy_lock()
            && self.fabric.get_time() < self.get_start_time() + self.get_start_duration()
    }

    /// Returns whether a first attempt on a lock should expect to fail.
    #[inline]
    fn expects_busy_lock(&self) -> bool {
        self.busy_share.get() >= MIN_BUSY_SHARE
    }

    fn has_many_workers(&self) -> bool {
        self.session.directory.get_live_count() >= MIN_CONTENDING_WORKERS
    }

    /// Returns whether the leaf of a single write is probably one that many workers need: a tail, or a leaf
    /// that a backlog has reached. It would otherwise pass from one such write to the next, and decline all others.
    pub(super) fn expects_other_writers(&self, guard: &Guard, operations: &[Operation]) -> bool {
        let is_late =
            || self.expects_busy_lock() && operations.iter().any(|it| it.retry_count.get() > 0);
        let now = self.fabric.get_time();
        let (count, started_at) =
            Some(self.guesses.get()).filter(|it| now < it.1 + MAX_GUESSES.1).unwrap_or((0, now));
        let may_guess = count < MAX_GUESSES.0;
        let is_expected =
            may_guess && self.has_many_workers() && (is_late() || guard.get_image().is_run_end());
        self.guesses.set((count + u32::from(is_expected), started_at));
        is_expected
    }

    /// Returns whether there are many workers, and the cache shows the leaf as the end of a run.
    pub(super) fn expects_contended_tail(&self, state: &NodeLockState) -> bool {
        let is_in_tail = |operation: &Operation| {
            let cache = self.worker.cache.borrow();
            cache.find_child(0, operation.get_probe()).is_some_and(|leaf| {
                leaf.get_child().pointer == state.pointer
                    && leaf.get_position().is_none_or(|it| it < OPEN_RANGE_POSITION)
            })
        };
        self.expects_busy_lock()
            && self.has_many_workers()
            && self
                .queues
                .with_queue(state, |queue| queue.operations.last().is_some_and(is_in_tail))
    }

    /// Returns whether a worker whose home is the primary of this tail should get to lock it first. That
    /// saves a handoff, and keeps the first worker of a new epoch from taking all tails (journal/failover.md).
    pub(super) fn should_yield_tail(&self, state: &NodeLockState) -> bool {
        !state.is_held_leaf()
            && self.session.get_primary_index(state.pointer.node)
                != self.session.directory.get_own_home()
            && self.expects_race_for_tails()
            && self.expects_contended_tail(state)
            && !self
                .queues
                .with_queue(state, |queue| queue.operations.iter().any(Operation::is_remote))
    }

    /// Returns the high fence of the leaf, if its lock is probably taken and its header is enough to
    /// delegate its queue. An operation that keeps being declined may need the exact low fence.
    pub(super) fn find_contended_fence(
        &self,
        state: &NodeLockState,
        attempt: u32,
    ) -> Option<Bytes> {
        if state.is_held_leaf()
            || (attempt == 0 && !self.expects_busy_lock())
            || !self.has_many_workers()
        {
            return None;
        }
        self.find_high_fence(state)
    }

    /// Returns the high fence of the leaf from the cache, unless its queue needs the exact low fence.
    pub(super) fn find_high_fence(&self, state: &NodeLockState) -> Option<Bytes> {
        self.queues.with_queue(state, |LeafQueue { operations, .. }| {
            let operation = operations
                .first()
                .filter(|it| it.retry_count.get() < MAX_HEADER_RETRIES && !it.is_remote())?;
            let route = self.worker.cache.borrow().find_unmarked_route(0, operation.get_probe())?;
            (route.child.pointer == state.pointer).then_some(route.high)
        })
    }

    /// Returns whether the queue will wait for the copy of its group.
    #[inline]
    pub(super) fn expects_long_wait(&self, state: &NodeLockState) -> bool {
        !state.is_held_leaf()
            && !self.session.is_writable(state.pointer.node)
            && self.queues.has_write(state)
    }
}
