//! Wakes a driver from any thread, with a system call only if the driver sleeps.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::task::Wake;

/// The driver is in, or about to enter, a blocking `epoll_wait`.
const SLEEPING: u8 = 1;
/// A task has been woken since the tasks last ran.
const TASK_READY: u8 = 2;
/// The owner of the driver has been woken since the driver last waited.
const INTERRUPTED: u8 = 4;

/// Every access that orders other memory is a read-modify-write of `state`. So either the driver
/// sees a reason before it sleeps, or the thread that raised the reason sees `SLEEPING`.
#[derive(Debug)]
pub(super) struct Signal {
    state: AtomicU8,
    event_fd: mio::Waker,
}

impl Signal {
    pub(super) fn new(event_fd: mio::Waker) -> Self {
        Self { state: AtomicU8::new(0), event_fd }
    }

    fn raise(&self, reason: u8) {
        if self.state.fetch_or(reason, Ordering::AcqRel) == SLEEPING {
            self.event_fd.wake().expect("an open eventfd accepts a write");
        }
    }

    pub(super) fn is_raised(&self) -> bool {
        self.state.load(Ordering::Relaxed) != 0
    }

    pub(super) fn is_task_ready(&self) -> bool {
        self.state.load(Ordering::Relaxed) & TASK_READY != 0
    }

    pub(super) fn clear_task_ready(&self) {
        self.state.fetch_and(!TASK_READY, Ordering::AcqRel);
    }

    /// Returns whether the driver may block.
    pub(super) fn begin_sleep(&self) -> bool {
        self.state.fetch_or(SLEEPING, Ordering::AcqRel) == 0
    }

    pub(super) fn end_wait(&self) {
        self.state.fetch_and(!(SLEEPING | INTERRUPTED), Ordering::AcqRel);
    }
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        self.raise(TASK_READY);
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.raise(TASK_READY);
    }
}

/// Ends the wait of a worker from any thread.
#[derive(Clone, Debug)]
pub struct WorkerWaker(pub(super) Arc<Signal>);

impl WorkerWaker {
    /// Makes the current or the next poll return without waiting. It makes a system call only if
    /// the worker is asleep.
    pub fn wake(&self) {
        self.0.raise(INTERRUPTED);
    }
}
