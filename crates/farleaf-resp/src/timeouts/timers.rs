//! The times at which commands count as having arrived.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A poll that reports events for this many connections may have left others to the next one.
const MIN_FULL_POLL_EVENTS: usize = 512;

/// The starts of the latest polls of a thread, oldest first. They bound the age of an event, whenever
/// the thread was paused.
pub(crate) struct PollHistory(VecDeque<Instant>);

impl PollHistory {
    pub(crate) fn new(now: Instant) -> Self {
        Self([now].into())
    }

    /// Records a poll that began after `started_at` and has reported `event_count` events. Returns a
    /// time such that earlier polls have reported everything that happened before it.
    pub(crate) fn record_poll(
        &mut self,
        started_at: Instant,
        event_count: usize,
        connection_count: usize,
    ) -> Instant {
        let observed_at = self.0[0];
        self.0.push_back(started_at);
        // The kernel reports ready sockets in their order.
        let kept_count = match event_count < MIN_FULL_POLL_EVENTS {
            true => 1,
            false => 1 + connection_count.div_ceil(MIN_FULL_POLL_EVENTS),
        };
        self.0.drain(..self.0.len().saturating_sub(kept_count));
        observed_at
    }
}

/// The start of the timeouts of the commands of one connection that have not started.
pub(crate) struct CommandTimer(Instant);

impl CommandTimer {
    pub(crate) fn new(started_at: Instant) -> Self {
        Self(started_at)
    }

    /// Returns when the timeout of the commands in the input began.
    #[inline]
    pub(crate) fn get_start(&self, observed_at: Instant) -> Instant {
        self.0.min(observed_at)
    }

    /// Counts the commands in the input as having arrived no earlier than `time`.
    #[inline]
    pub(crate) fn advance_start(&mut self, time: Instant) {
        self.0 = self.0.max(time);
    }
}

/// The start of the timeout of the oldest command of a connection, if it looks up several keys. The
/// results of its own keys do not advance it, so the command has one deadline.
#[derive(Default)]
pub(crate) struct ReadTimer {
    started_at: Option<Instant>,
    extension: Duration,
}

impl ReadTimer {
    /// Starts at `started_at`, unless it runs.
    #[inline]
    pub(crate) fn start_once(&mut self, started_at: Instant) {
        self.started_at.get_or_insert(started_at);
    }

    /// Returns its start without the extension, if it runs.
    #[inline]
    pub(crate) fn get_start(&self) -> Option<Instant> {
        self.started_at
    }

    /// Delays the deadline by `extension`, unless that was done before.
    pub(crate) fn extend_once(&mut self, extension: Duration) {
        self.extension = extension;
    }

    /// Returns the earlier of its start and `other_start`.
    #[inline]
    pub(crate) fn limit_start(&self, other_start: Instant) -> Instant {
        self.started_at.map_or(other_start, |it| other_start.min(it + self.extension))
    }

    #[inline]
    pub(crate) fn stop(&mut self) {
        *self = Self::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_event_counts_as_old_as_the_last_poll_that_would_have_reported_it() {
        let start = Instant::now();
        let get_time = |seconds| start + Duration::from_secs(seconds);
        let mut history = PollHistory::new(start);
        // Among 1,000 connections, an event waits for at most two full polls.
        for (seconds, event_count, expected) in
            [(1, 0, 0), (2, 600, 1), (3, 600, 1), (4, 600, 1), (5, 9, 2), (6, 0, 5)]
        {
            assert_eq!(
                history.record_poll(get_time(seconds), event_count, 1000),
                get_time(expected)
            );
        }
    }
}
