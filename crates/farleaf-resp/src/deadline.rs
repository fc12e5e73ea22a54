//! When the timeout of a command begins.
//!
//! It begins when the command arrives, which can be long before this thread learns of it. A command
//! that waits for earlier ones of its own connection counts as arriving with the start of its
//! predecessor, so that a long pipeline does not time out while it advances. That holds only while the
//! client is known to be connected: no timeout begins after a client may have left
//! (journal/bug-abandoned-writes.md).

use std::collections::VecDeque;
use std::io;
use std::time::Instant;

use farleaf_socket::Socket;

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

/// The wait for proof that a client is connected. Its kernel acknowledges a reply if it is, also
/// after it has closed its sending side, and resets the connection otherwise.
struct Probe {
    /// The client was connected at this time.
    connected_at: Instant,
    /// The bytes beyond `sent_count` were sent after `sent_after`.
    sent_count: u64,
    sent_after: Instant,
}

/// The start of the timeouts of one connection.
pub(crate) struct CommandTimer {
    /// For the commands that have not started.
    started_at: Instant,
    /// Set while the client may have left.
    probe: Option<Probe>,
}

impl CommandTimer {
    pub(crate) fn new(started_at: Instant) -> Self {
        Self { started_at, probe: None }
    }

    /// Returns when the timeout of the commands in the input began.
    #[inline]
    pub(crate) fn get_start(&self, observed_at: Instant) -> Instant {
        self.started_at.min(self.get_connected_at(observed_at))
    }

    /// Returns the latest time at which the client is known to have been connected.
    #[inline]
    pub(crate) fn get_connected_at(&self, observed_at: Instant) -> Instant {
        self.probe.as_ref().map_or(observed_at, |probe| probe.connected_at)
    }

    /// Counts the commands in the input as having arrived no earlier than `time`.
    #[inline]
    pub(crate) fn advance_start(&mut self, time: Instant) {
        self.started_at = self.started_at.max(time);
    }

    /// Records that the client may have left at any time after `connected_at`.
    pub(crate) fn start_probe(&mut self, socket: &Socket, connected_at: Instant) {
        let sent_count = socket.get_sent_count();
        self.probe.get_or_insert(Probe { connected_at, sent_count, sent_after: connected_at });
    }

    /// Looks for the acknowledgement that a probe awaits. Call it before replies are sent.
    #[inline]
    pub(crate) fn update_probe(&mut self, socket: &Socket, now: Instant) -> io::Result<()> {
        let Some(probe) = &mut self.probe else { return Ok(()) };
        let sent_count = socket.get_sent_count();
        if sent_count == probe.sent_count {
            probe.sent_after = now;
        } else if socket.read_activity()?.acknowledged_count > probe.sent_count {
            *probe = Probe { connected_at: probe.sent_after, sent_count, sent_after: now };
            if !socket.has_hangup() {
                (self.started_at, self.probe) = (now, None);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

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
