//! The processor time of a driver, without that of the application that shares its thread.

use std::cell::Cell;
use std::time::Duration;

use farleaf_fabric::Timestamp;
use rustix::time::{ClockId, clock_gettime};

/// To the workers that wait for this one, a computation between two turns is a pause.
#[derive(Default)]
pub(super) struct WorkClock {
    turn_ended_at: Cell<Timestamp>,
    /// The time between turns since the last read.
    outside_time: Cell<Duration>,
    cpu_time: Cell<Duration>,
    work_time: Cell<Duration>,
}

impl WorkClock {
    pub(super) fn start_turn(&self, now: Timestamp) {
        self.outside_time.update(|time| time + (now - self.turn_ended_at.get()));
    }

    pub(super) fn end_turn(&self, now: Timestamp) {
        self.turn_ended_at.set(now);
    }

    pub(super) fn read_work_time(&self) -> Duration {
        let cpu_time = clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default();
        let excluded_time = self.cpu_time.replace(cpu_time) + self.outside_time.take();
        self.work_time.update(|time| time + cpu_time.saturating_sub(excluded_time));
        self.work_time.get()
    }
}
