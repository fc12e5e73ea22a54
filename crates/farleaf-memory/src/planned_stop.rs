//! Decides when a server that was asked to stop closes its connections.
//!
//! The loss of a member ends every session, and a write in flight would have an unknown outcome. So the server
//! announces its stop, and waits until each session has accepted it. Only a session retains its lease.

use std::time::Duration;

use farleaf_fabric::Timestamp;

use crate::memory::Memory;

/// A server announces its stop after this time even if no lease permits that. The pool may need it until the
/// previous server of a rolling restart has returned.
const PERMISSION_TIMEOUT: Duration = Duration::from_secs(5);
/// A session accepts a stop about 1 s after the announcement, even if its writes have not finished.
const ACCEPTANCE_TIMEOUT: Duration = Duration::from_secs(2);
/// A worker takes about this long to start its next session. Without a session for this long, none is expected.
const JOIN_TIME: Duration = Duration::from_millis(200);

/// The stop of one server, from its request until the server may close its connections.
pub struct PlannedStop {
    /// The end of the present wait.
    deadline: Timestamp,
    /// The wait also ends then, unless a session extends it.
    idle_at: Timestamp,
    is_announced: bool,
}

impl PlannedStop {
    /// Starts a stop that was requested at `now`.
    pub fn new(now: Timestamp) -> Self {
        Self { deadline: now + PERMISSION_TIMEOUT, idle_at: now + JOIN_TIME, is_announced: false }
    }

    /// Announces the stop when that is due, and returns whether the server of `memory` may stop.
    pub fn poll_completion(&mut self, memory: &Memory, now: Timestamp) -> bool {
        if memory.has_live_lease(|row| row.is_retained && !row.accepts_stop) {
            self.idle_at = now + JOIN_TIME;
        }
        let is_due = now >= self.deadline.min(self.idle_at);
        if self.is_announced {
            return is_due || !memory.has_live_lease(|row| !row.accepts_stop);
        }
        if is_due || memory.has_live_lease(|row| row.permits_stop) || !memory.is_formatted() {
            memory.announce_stop();
            *self =
                Self { deadline: now + ACCEPTANCE_TIMEOUT, is_announced: true, ..Self::new(now) };
        }
        false
    }
}
