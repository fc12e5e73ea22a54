//! Slices: a backlog of reads and commits starts in small parts, with a pause after each.
//!
//! The data of a slice stays in the processor's cache from its start to its end. A leaf that waits
//! for its slice also collects further writes, so a commit carries more of them the longer the
//! backlog is. Both keep an overloaded worker as efficient as a busy one (journal/overload.md).

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::task::Context;
use std::time::Duration;

use farleaf_fabric::{Fabric, Sleep, Timestamp};
use futures::FutureExt;
use futures::channel::oneshot;

const READ_COUNT: usize = 256;
const COMMIT_COUNT: usize = 16;
/// A read costs the same whenever it starts, and a commit costs less per write if it starts later.
/// So while reads wait, a slice has only this many commits, unless one has waited for too long.
const THROTTLED_COMMIT_COUNT: usize = 4;
const MAX_THROTTLED_TIME: Duration = Duration::from_millis(250);
/// The pause is one round trip, and at most this long. That is less than the CPU time of a slice, so
/// it bounds the work in flight, and not the throughput.
const MAX_PAUSE: Duration = Duration::from_micros(150);

/// What may still start in the current slice.
pub(crate) struct Slice {
    fabric: Rc<Fabric>,
    read_count: Cell<usize>,
    commit_count: Cell<usize>,
    /// When each began to wait. Dropping its sender lets it start.
    waiting_commits: RefCell<VecDeque<(Timestamp, oneshot::Sender<()>)>>,
    pause: RefCell<Option<Sleep>>,
}

impl Slice {
    pub(crate) fn new(fabric: Rc<Fabric>) -> Self {
        let (read_count, commit_count, waiting_commits, pause) = Default::default();
        Self { fabric, read_count, commit_count, waiting_commits, pause }
    }

    /// Starts the next slice, unless the pause after the current one lasts.
    pub(crate) fn start_next(&self, context: &mut Context<'_>) {
        let mut pause = self.pause.borrow_mut();
        if pause.as_mut().is_some_and(|pause| pause.poll_unpin(context).is_pending()) {
            return;
        }
        let (mut waiting, now) = (self.waiting_commits.borrow_mut(), self.fabric.get_time());
        let is_throttling = pause.take().is_some()
            && !self.admits_reads()
            && waiting.front().is_none_or(|(since, _)| now - *since < MAX_THROTTLED_TIME);
        let commit_count = if is_throttling { THROTTLED_COMMIT_COUNT } else { COMMIT_COUNT };
        let woken_count = commit_count.min(waiting.len());
        waiting.drain(..woken_count);
        self.commit_count.set(commit_count - woken_count);
        self.read_count.set(READ_COUNT);
    }

    /// Starts the pause if the slice has been too small. The waker of `context` is woken at its end.
    pub(crate) fn pause_if_exhausted(&self, context: &mut Context<'_>) {
        let mut pause = self.pause.borrow_mut();
        if pause.is_none() && (!self.admits_reads() || !self.waiting_commits.borrow().is_empty()) {
            let duration = self.fabric.get_round_trip().clamp(Duration::from_nanos(1), MAX_PAUSE);
            _ = pause.insert(self.fabric.sleep(duration)).poll_unpin(context);
        }
    }

    #[inline]
    pub(crate) fn admits_reads(&self) -> bool {
        self.read_count.get() > 0
    }

    #[inline]
    pub(crate) fn count_reads(&self, started_count: usize) {
        self.read_count.update(|count| count.saturating_sub(started_count));
    }

    /// Waits for a slice that has room for one more commit.
    pub(crate) async fn admit_commit(&self) {
        if let Some(count) = self.commit_count.get().checked_sub(1) {
            return self.commit_count.set(count);
        }
        let (sender, receiver) = oneshot::channel();
        self.waiting_commits.borrow_mut().push_back((self.fabric.get_time(), sender));
        _ = receiver.await;
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use futures::future::LocalBoxFuture;

    use super::*;

    /// Runs one slice after `delay`, and returns how many of `commits` it has started.
    fn run_slice(
        slice: &Slice,
        commits: &mut Vec<LocalBoxFuture<'_, ()>>,
        delay: Duration,
        read_count: usize,
    ) -> usize {
        let (context, initial_count) = (&mut Context::from_waker(Waker::noop()), commits.len());
        slice.fabric.advance_time(slice.fabric.get_time() + delay);
        slice.start_next(context);
        commits.retain_mut(|commit| commit.poll_unpin(context).is_pending());
        slice.count_reads(read_count);
        slice.pause_if_exhausted(context);
        initial_count - commits.len()
    }

    #[test]
    fn waiting_reads_throttle_commits_for_a_bounded_time() {
        let slice = Slice::new(Fabric::new(1));
        let commits = &mut (0..100).map(|_| slice.admit_commit().boxed_local()).collect();
        assert_eq!(run_slice(&slice, commits, Duration::ZERO, 1), COMMIT_COUNT);
        assert_eq!(run_slice(&slice, commits, Duration::ZERO, 1), 0);
        assert_eq!(run_slice(&slice, commits, MAX_PAUSE, READ_COUNT), COMMIT_COUNT);
        assert!(!slice.admits_reads());
        assert_eq!(run_slice(&slice, commits, MAX_PAUSE, READ_COUNT), THROTTLED_COMMIT_COUNT);
        assert_eq!(run_slice(&slice, commits, MAX_THROTTLED_TIME, READ_COUNT), COMMIT_COUNT);
    }
}
