//! The limit on the time for which tasks compute without returning to the driver.
//!
//! The clock of a [`Fabric`](crate::Fabric) stands still during a turn, so the driver supplies a second one.

use std::cell::{Cell, OnceCell};
use std::time::Duration;

/// A turn has two runs of the tasks. Both must fit well into the 250 ms after which a worker counts as paused.
const SLICE_DURATION: Duration = Duration::from_millis(40);
/// Most polls of a task take little longer than a read of the clock.
const POLLS_PER_CLOCK_READ: u32 = 4;

#[derive(Default)]
pub(crate) struct TimeSlice {
    pub(crate) read_clock: OnceCell<Box<dyn Fn() -> Duration>>,
    poll_count: Cell<u32>,
    started_at: Cell<Duration>,
    /// It stays set until the driver starts its next turn.
    pub(crate) is_expired: Cell<bool>,
}

impl TimeSlice {
    /// Excludes the time since the last task, so that other work cannot starve the tasks.
    pub(crate) fn restart_measurement(&self) {
        self.poll_count.set(0);
    }

    /// Records that a task is about to be polled, and returns whether the slice has expired.
    #[inline]
    pub(crate) fn record_poll(&self) -> bool {
        self.poll_count.update(|count| count.wrapping_add(1));
        if self.poll_count.get().is_multiple_of(POLLS_PER_CLOCK_READ)
            && let Some(read_clock) = self.read_clock.get()
        {
            let now = read_clock();
            if self.poll_count.get() == POLLS_PER_CLOCK_READ {
                self.started_at.set(now);
            } else if now > self.started_at.get() + SLICE_DURATION {
                self.is_expired.set(true);
            }
        }
        self.is_expired.get()
    }
}
