//! One client connection: when to receive, when to send, and when to close.

mod closing;
mod turn;

use std::io;
use std::time::{Duration, Instant};

use farleaf::Cause;
use farleaf_socket::Socket;
use mio::event::Event;

use self::closing::Closing;
use crate::admission::{Account, Lane};
use crate::pipeline::Pipeline;
use crate::shared::Shared;
use crate::timeouts::{CommandTimer, Liveness};

/// A client that closes only its sending side does so right behind its last command. One that closes
/// this much later has given up on its replies.
const MIN_ABANDONMENT_DELAY: Duration = Duration::from_millis(30);
/// So may any client that has closed during a pause of the thread of this length.
const MIN_PAUSE_DURATION: Duration = Duration::from_millis(500);

/// What a connection needs after a turn.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Progress {
    /// It has more work now.
    Runnable,
    /// It waits for an event or a completion.
    Waiting,
    /// It waits for something that raises no event: newer proof that the client is connected, or the end of
    /// another connection's large read.
    Polling,
    /// Its incomplete reply, request or transaction can grow only with the exemption from the memory budget.
    NotExempt,
    /// It has more work, and must wait in this admission queue.
    NotAdmitted(Lane),
    Finished,
}

pub(crate) struct Connection {
    /// It tells this connection from earlier ones with the same index.
    pub(crate) serial_number: u64,
    /// Whether its running operations are to fail at the end of this iteration of the event loop.
    pub(crate) is_cancelled: bool,
    pub(crate) account: Account,
    pub(crate) socket: Socket,
    pub(crate) pipeline: Pipeline,
    pub(crate) timer: CommandTimer,
    pub(crate) liveness: Liveness,
    /// When the client last accepted unsent bytes, or sent bytes while none were unsent.
    progressed_at: Instant,
    /// Since when the server has waited for the rest of the same request or transaction.
    request_awaited_since: Instant,
    /// The length of the input, if that is the start of one request. Otherwise it is 0.
    incomplete_length: usize,
    /// Whether the connection can do nothing until the client reads.
    is_stalled: bool,
    /// Whether the last turn left input that it could not start or receive.
    is_backlogged: bool,
    /// Whether the latest receive left bytes in the kernel.
    is_streaming: bool,
    /// Whether a turn has used all input, and none is known to have arrived since.
    is_drained: bool,
    /// When a command last started or failed.
    consumed_at: Instant,
    /// Set once all further input fails, since its age is unknown: from when the connection closes without a pause in it.
    refusal_deadline: Option<Instant>,
    closing: Closing,
}

impl Connection {
    pub(crate) fn new(
        mut socket: Socket,
        index: usize,
        serial_number: u64,
        shared: &Shared,
        now: Instant,
    ) -> io::Result<Self> {
        if let Some(acceptor) = &shared.options.tls {
            socket.start_tls(acceptor);
        }
        // The connection may have waited in the backlog of the listener, during a pause.
        let is_drained = socket.count_queued_bytes() == 0;
        let age = socket.read_activity()?.send_idle_duration;
        let connected_at = now.checked_sub(age).unwrap_or(shared.started_at);
        Ok(Self {
            serial_number,
            is_cancelled: false,
            account: Account::new(index, now),
            pipeline: Pipeline::new(shared, socket.get_peer_address()),
            socket,
            timer: CommandTimer::new(connected_at),
            liveness: Liveness::new(connected_at, !is_drained, shared.options.client.get_timeout()),
            progressed_at: now,
            request_awaited_since: now,
            incomplete_length: 0,
            is_stalled: false,
            is_backlogged: false,
            is_streaming: false,
            is_drained,
            consumed_at: now,
            refusal_deadline: None,
            closing: Closing::default(),
        })
    }

    pub(crate) fn get_used_bytes(&self) -> usize {
        self.pipeline.get_used_bytes() + self.socket.get_capacity_bytes()
    }

    /// Returns when the timeout of the oldest operation that has not been submitted began.
    #[inline]
    pub(crate) fn get_timeout_start(&self, observed_at: Instant) -> Instant {
        let started_at = self.timer.get_start(observed_at);
        match self.pipeline.has_waiting_read() {
            true => self.pipeline.read_timer.limit_start(started_at),
            false => started_at,
        }
    }

    /// Returns when the timeout of the oldest command began, if that is a large read which does not wait for its client.
    #[inline]
    pub(crate) fn get_large_read_start(&self) -> Option<Instant> {
        self.pipeline.read_timer.get_start().filter(|_| {
            self.socket.get_unsent_length() == 0
                && !self.pipeline.has_expired_input()
                && self.pipeline.is_oldest_large_read()
        })
    }

    /// Returns whether an operation has been submitted to the worker and has not completed.
    #[inline]
    pub(crate) fn is_running(&self) -> bool {
        !self.account.running.is_empty()
    }

    /// Returns whether a read is running, and no command has arrived after `received_at`.
    #[inline]
    pub(crate) fn awaits_reads_of(&self, received_at: Instant) -> bool {
        self.account.running.counts[Lane::Read as usize] > 0
            && self.pipeline.scheduler.get_newest_arrival() == Some(received_at)
            && !self.is_backlogged
    }

    pub(crate) fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    pub(crate) fn is_backlogged(&self) -> bool {
        self.is_backlogged
    }

    /// Returns for how long the client has not read its replies, or has left one request or transaction incomplete.
    /// Further bytes of that do not count as progress, since they free no memory.
    pub(crate) fn get_stall_duration(&self, now: Instant) -> Duration {
        if self.socket.get_unsent_length() > 0 {
            now - self.progressed_at
        } else if self.awaits_request() {
            now - self.request_awaited_since
        } else {
            Duration::ZERO
        }
    }

    #[inline]
    fn awaits_request(&self) -> bool {
        !self.is_backlogged
            && (!self.socket.get_input().is_empty() || self.pipeline.has_queued_commands())
    }

    /// Records an event of the socket that happened after `observed_at`. Returns whether it shows
    /// that the client has given up on its commands.
    #[inline]
    pub(crate) fn handle_event(
        &mut self,
        event: &Event,
        observed_at: Instant,
        now: Instant,
    ) -> bool {
        let is_new_hangup =
            !self.socket.has_hangup() && (event.is_read_closed() || event.is_error());
        if is_new_hangup {
            // A failure leaves the older proof.
            _ = self.liveness.update_proof(&self.socket, observed_at, now);
        }
        self.socket.handle_event(event);
        is_new_hangup
            && (!self.pipeline.is_idle() || self.count_input_bytes() > 0)
            && (now - observed_at >= MIN_PAUSE_DURATION
                // The close of a TLS session is input itself, which hides the time of the last command.
                || self.socket.get_tls().is_some()
                || (self.measure_hangup_delay(observed_at).ok())
                    .is_none_or(|delay| delay >= MIN_ABANDONMENT_DELAY))
    }

    /// Returns whether the last turn has received the `close_notify` of a client that has given up on its commands.
    /// That client may keep its socket open, and the later end of the stream is no new hangup.
    #[inline]
    pub(crate) fn has_new_tls_hangup(&self, had_hangup: bool) -> bool {
        !had_hangup
            && self.socket.has_hangup()
            && (!self.pipeline.is_idle() || self.count_input_bytes() > 0)
    }

    /// Returns a lower bound of the time from the last input to the end of the stream, which has
    /// arrived after `observed_at`.
    fn measure_hangup_delay(&self, observed_at: Instant) -> io::Result<Duration> {
        let activity = self.socket.read_activity()?;
        // The last segment is the end of the stream only if the client has no reply to acknowledge.
        let hangup_age = match self.socket.get_sent_count() {
            0 => activity.segment_idle_duration,
            _ => observed_at.elapsed(),
        };
        Ok(activity.receive_idle_duration.saturating_sub(hangup_age))
    }

    /// Returns whether a range delete is pending, and the client may have left `timeout` ago.
    pub(crate) fn has_abandoned_range_delete(
        &mut self,
        timeout: Duration,
        observed_at: Instant,
        now: Instant,
    ) -> bool {
        self.pipeline.scheduler.has_range_delete()
            && (self.liveness.update_proof(&self.socket, observed_at, now).is_err()
                || now - self.liveness.get_connected_at() >= timeout)
    }

    /// Returns whether all further input fails, and the close is still to come.
    pub(crate) fn is_refusing_input(&self) -> bool {
        self.refusal_deadline.is_some() && !self.pipeline.is_closed()
    }

    pub(crate) fn count_input_bytes(&self) -> usize {
        self.socket.get_received_length() + self.socket.count_queued_bytes()
    }

    /// Fails the commands that are not running, up to the end of `input_length` bytes of input. Returns whether the
    /// worker must cancel others.
    pub(crate) fn cancel_commands(&mut self, input_length: usize) -> bool {
        self.pipeline.cancel_commands(input_length);
        self.is_cancelled = self.is_running();
        self.is_cancelled
    }

    /// Fails the commands that have arrived and not started, for `cause`. If more of their age may wait in the client, all
    /// later ones fail too, and the connection closes. Its events before `observed_at` have been handled.
    pub(crate) fn expire_input(
        &mut self,
        cause: Cause,
        timeout: Duration,
        observed_at: Instant,
        now: Instant,
    ) {
        // This forgets a full buffer that no input has followed. A failure recurs in the next turn.
        _ = self.liveness.update_proof(&self.socket, observed_at, now);
        if self.liveness.may_have_blocked_input(&self.socket) {
            self.pipeline.expire_input(usize::MAX, cause);
            self.refusal_deadline.get_or_insert(now + timeout);
        } else {
            // The client could send, so input that arrives later is new.
            self.pipeline.expire_input(self.count_input_bytes(), cause);
        }
    }

    /// Returns why the connection must be closed, if one of its timeouts has passed.
    pub(crate) fn find_timeout(&self, shared: &Shared, now: Instant) -> Option<&'static str> {
        let timeout = shared.options.client_timeout;
        if self.pipeline.get_unauthenticated_since().is_some_and(|start| start + timeout <= now) {
            Some("the client did not authenticate")
        } else if self.is_stalled && self.progressed_at + timeout <= now {
            Some("the client does not read its replies")
        } else {
            None
        }
    }

    pub(crate) fn shrink_buffers(&mut self) {
        self.socket.release_buffers();
        self.pipeline.shrink_buffers();
    }
}
