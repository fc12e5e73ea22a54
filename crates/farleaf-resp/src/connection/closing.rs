//! The end of a connection, which delivers its last replies before it closes.

use std::io;
use std::time::{Duration, Instant};

use super::{Connection, Progress};

/// Input for a closed socket resets it, which can destroy the last replies. So a closing connection
/// discards input until this long after the client has acknowledged them.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Closing {
    has_discarded_input: bool,
    is_lingering: bool,
    /// The bytes that the client has acknowledged, and since when.
    delivery: Option<(u64, Instant)>,
}

impl Connection {
    /// Returns whether a closing connection has lingered long enough. It fails if the client has
    /// accepted none of its remaining replies for `stall_timeout`.
    pub(crate) fn check_delivery(
        &mut self,
        stall_timeout: Duration,
        now: Instant,
    ) -> io::Result<bool> {
        let is_delivering =
            self.closing.is_lingering || (self.pipeline.is_closed() && self.is_stalled);
        if !is_delivering {
            self.closing.delivery = None;
            return Ok(false);
        }
        let count = self.socket.read_activity()?.acknowledged_count;
        self.closing.delivery.take_if(|(earlier_count, _)| *earlier_count != count);
        let idle_duration = now - self.closing.delivery.get_or_insert((count, now)).1;
        if self.closing.is_lingering && count >= self.socket.get_sent_count() {
            Ok(idle_duration >= LINGER_TIMEOUT)
        } else if idle_duration >= stall_timeout {
            Err(io::ErrorKind::TimedOut.into())
        } else {
            Ok(false)
        }
    }

    pub(super) fn continue_closing(&mut self) -> io::Result<Progress> {
        self.is_backlogged = false;
        self.receive_once()?;
        self.closing.has_discarded_input |= !self.socket.get_input().is_empty();
        self.socket.consume_input(self.socket.get_input().len());
        self.is_stalled = self.socket.get_unsent_length() > 0;
        if !self.is_stalled && self.pipeline.is_idle() {
            if self.socket.is_at_end() || !(self.closing.is_lingering || self.needs_linger()?) {
                return Ok(Progress::Finished);
            }
            if !std::mem::replace(&mut self.closing.is_lingering, true) {
                self.socket.finish_sending()?;
            }
        }
        Ok(if self.socket.is_readable() { Progress::Runnable } else { Progress::Waiting })
    }

    /// Returns whether the client is still sending, or may not have read all replies.
    fn needs_linger(&self) -> io::Result<bool> {
        let (activity, sent_count) = (self.socket.read_activity()?, self.socket.get_sent_count());
        Ok(self.closing.has_discarded_input
            || activity.acknowledged_count < sent_count
            || (sent_count > 0 && activity.send_idle_duration < LINGER_TIMEOUT))
    }
}
