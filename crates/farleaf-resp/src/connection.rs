//! One client connection: when to receive, when to send, and when to close.

use std::io;
use std::time::{Duration, Instant};

use farleaf::Cause;
use farleaf_socket::Socket;
use mio::event::Event;

use crate::admission::{Grant, LANES, Lane};
use crate::deadline::CommandTimer;
use crate::liveness::Liveness;
use crate::pipeline::{Pipeline, Room, StopReason, Turn};
use crate::reservation::MAX_LOOKUP_BYTES;
use crate::server::Shared;

/// Input for a closed socket resets it, which can destroy the last replies. So a closing connection
/// discards input until this long after the client has acknowledged them.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);
/// A client that closes only its sending side does so right behind its last command. One that closes
/// this much later has given up on its replies.
const MIN_ABANDONMENT_DELAY: Duration = Duration::from_millis(30);
/// So may any client that has closed during a pause of the thread of this length.
const MIN_PAUSE_DURATION: Duration = Duration::from_millis(500);
/// Replies are encoded and sent in pieces of about this size, which stay in the processor's cache.
const SEND_CHUNK_BYTES: usize = 256 << 10;
/// The input buffer of a connection that fills a smaller one. A turn can then start a whole window of
/// commands, which the worker batches.
const STREAMING_INPUT_BYTES: usize = 256 << 10;
/// One turn receives at most this much input that it cannot start yet.
const MAX_AHEAD_BYTES_PER_TURN: usize = 1 << 20;
/// The least room of an admitted connection that has nothing in progress. It covers any one entry.
const MIN_GRANTED_BYTES: usize = MAX_LOOKUP_BYTES + 1024;
/// The same if it is not admitted, for commands that start no operation.
const MIN_LOCAL_BYTES: usize = 8 << 10;
/// With the exemption, the room is this fraction of the memory bound, because others wait for the reply.
const EXEMPT_GRANTS_PER_BOUND: usize = 32;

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
    /// Its incomplete reply can grow only with the exemption from the memory budget.
    NotExempt,
    /// It has more work, and must wait in this admission queue.
    NotAdmitted(Lane),
    Finished,
}

pub(crate) struct Connection {
    pub(crate) socket: Socket,
    pub(crate) pipeline: Pipeline,
    pub(crate) timer: CommandTimer,
    pub(crate) liveness: Liveness,
    /// When the client last accepted unsent bytes, or sent bytes while none were unsent.
    progressed_at: Instant,
    /// Whether the connection can do nothing until the client reads.
    is_stalled: bool,
    /// Whether the last turn left input that it could not start or receive.
    is_backlogged: bool,
    /// Whether the latest receive left bytes in the kernel.
    is_streaming: bool,
    /// Whether a turn has used all input, and none is known to have arrived since.
    is_drained: bool,
    has_discarded_input: bool,
    is_lingering: bool,
    /// For a closing connection: the bytes that the client has acknowledged, and since when.
    delivery: Option<(u64, Instant)>,
}

impl Connection {
    pub(crate) fn new(mut socket: Socket, shared: &Shared, now: Instant) -> io::Result<Self> {
        if let Some(acceptor) = &shared.options.tls {
            socket.start_tls(acceptor);
        }
        // The connection may have waited in the backlog of the listener, during a pause.
        let is_drained = socket.count_queued_bytes() == 0;
        let age = socket.read_activity()?.send_idle_duration;
        let connected_at = now.checked_sub(age).unwrap_or(shared.started_at);
        Ok(Self {
            pipeline: Pipeline::new(shared, socket.get_peer_address()),
            socket,
            timer: CommandTimer::new(connected_at),
            liveness: Liveness::new(connected_at, !is_drained, shared.options.client.get_timeout()),
            progressed_at: now,
            is_stalled: false,
            is_backlogged: false,
            is_streaming: false,
            is_drained,
            has_discarded_input: false,
            is_lingering: false,
            delivery: None,
        })
    }

    pub(crate) fn get_used_bytes(&self) -> usize {
        self.pipeline.get_used_bytes() + self.socket.get_capacity_bytes()
    }

    /// Returns the size of the incomplete and the unsent replies if it exceeds `grant`, and otherwise 0.
    #[inline]
    pub(crate) fn get_oversized_reply_bytes(&self, grant: Grant) -> usize {
        let length = self.pipeline.get_incomplete_reply_length() + self.socket.get_unsent_length();
        if length > grant.allowed_bytes.max(MIN_GRANTED_BYTES) { length } else { 0 }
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

    pub(crate) fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    pub(crate) fn is_backlogged(&self) -> bool {
        self.is_backlogged
    }

    /// Returns for how long the client has neither read its replies nor continued its request or transaction.
    pub(crate) fn get_stall_duration(&self, now: Instant) -> Duration {
        let awaits_client = self.socket.get_unsent_length() > 0
            || (!self.is_backlogged
                && (!self.socket.get_input().is_empty() || self.pipeline.has_queued_commands()));
        if awaits_client { now - self.progressed_at } else { Duration::ZERO }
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

    pub(crate) fn count_input_bytes(&self) -> usize {
        self.socket.get_received_length() + self.socket.count_queued_bytes()
    }

    /// Fails the commands that have arrived and not started, for `cause`.
    pub(crate) fn expire_input(&mut self, cause: Cause) {
        self.pipeline.expire_input(self.count_input_bytes(), cause);
    }

    /// Updates the timer at the start of a turn, and fails the input that has timed out.
    #[inline]
    fn check_timer(&mut self, turn: &Turn<'_>) {
        // The wait for the client to read, or for its own range delete, does not count.
        if self.socket.get_unsent_length() > 0 || self.pipeline.scheduler.has_range_delete() {
            self.restart_timers(turn.observed_at);
        }
        if std::mem::take(&mut self.is_drained) {
            self.timer.advance_start(turn.observed_at);
        }
        let started_at = self.get_timeout_start(turn.observed_at);
        if turn.step.now - started_at >= turn.shared.options.client.get_timeout() {
            self.expire_input(if turn.grant.is_admitted == [true; LANES.len()] {
                Cause::Timeout
            } else {
                Cause::Overloaded
            });
            // That applies to no input that arrives later.
            self.restart_timers(turn.observed_at);
        }
    }

    fn restart_timers(&mut self, observed_at: Instant) {
        self.timer.advance_start(observed_at);
        self.pipeline.read_timer.stop();
    }

    /// Sends the complete replies with one system call, and starts commands after at most one more.
    /// Call [`Liveness::update_proof`] before it.
    pub(crate) fn run_turn(&mut self, turn: &mut Turn<'_>) -> io::Result<Progress> {
        let progress = self.transfer_commands(turn);
        self.liveness.record_turn_end(&self.socket);
        progress
    }

    fn transfer_commands(&mut self, turn: &mut Turn<'_>) -> io::Result<Progress> {
        if self.socket.is_broken() {
            return Err(io::ErrorKind::ConnectionReset.into());
        }
        self.check_timer(turn);
        let unsent_length = self.socket.get_unsent_length();
        self.socket.flush()?;
        if unsent_length == 0 || self.socket.get_unsent_length() < unsent_length {
            self.progressed_at = turn.step.now;
        }
        self.is_stalled = false;
        self.send_replies(turn.buffer)?;
        if self.pipeline.is_closed() {
            return self.continue_closing();
        }

        let awaits_reply = self.pipeline.awaits_reply();
        let is_admitted = turn.grant.is_admitted;
        if self.liveness.is_proof_pending(&self.socket, awaits_reply, turn.step.now) {
            turn.grant.is_admitted[Lane::Write as usize] = false;
            turn.grant.is_admitted[Lane::Delete as usize] = false;
        }
        let mut room = self.create_room(turn);
        let (free_bytes, limits) = (room.free_bytes, self.pipeline.get_limits());
        let stop_reason = if self.socket.get_unsent_length() < limits.unsent_bytes {
            self.receive_and_start(&mut room, turn)?
        } else if self.socket.get_received_length() >= limits.input_bytes {
            // A client that is blocked in its own write would otherwise wait forever.
            self.is_stalled = true;
            return Ok(Progress::Waiting);
        } else if !self.socket.can_receive_ahead() || self.receive_ahead(&mut room, turn.grant)? {
            let is_runnable = self.socket.can_receive_ahead();
            return Ok(if is_runnable { Progress::Runnable } else { Progress::Waiting });
        } else {
            StopReason::GrantUsed
        };
        if self.pipeline.is_oldest_multi_key_read() {
            self.pipeline.read_timer.start_once(room.started_at);
        }
        self.is_backlogged = matches!(stop_reason, StopReason::WindowFull | StopReason::GrantUsed);
        self.is_drained = stop_reason == StopReason::IncompleteInput && !self.socket.is_readable();
        let is_input_held_back =
            self.is_backlogged && self.pipeline.has_long_write() && self.socket.can_receive_ahead();
        // A long write continues only while its client is connected, and the end of the stream arrives
        // only after all other input.
        let has_read_ahead = is_input_held_back
            && self.liveness.is_proof_expiring(turn.step.now)
            && self.get_used_bytes() < turn.grant.allowed_bytes
            && self.socket.get_received_length() < limits.input_bytes
            && self.receive_ahead(&mut room, turn.grant)?;
        let is_runnable = has_read_ahead
            || self.pipeline.is_closed()
            || match stop_reason {
                StopReason::WindowFull => self.pipeline.is_below_limits(),
                // The commands behind an exempt read need a turn of their own, also after its failure.
                StopReason::GrantUsed => {
                    room.free_bytes < free_bytes
                        || (room.is_exempt && !self.pipeline.has_waiting_read())
                }
                _ => self.socket.is_readable(),
            };
        if is_runnable {
            return Ok(Progress::Runnable);
        }
        let awaits_proof = room.refused_lane.is_some_and(|lane| is_admitted[lane as usize]);
        if stop_reason == StopReason::GrantUsed && awaits_proof {
            return Ok(Progress::Polling);
        }
        if stop_reason == StopReason::GrantUsed && !turn.is_running {
            if turn.grant.window == 0 {
                return Ok(Progress::NotAdmitted(Lane::Read));
            } else if let Some(lane) = room.refused_lane {
                return Ok(Progress::NotAdmitted(lane));
            }
            self.is_stalled = self.socket.get_unsent_length() > 0;
            if !turn.can_run_large_read && self.pipeline.is_next_key_queued() {
                return Ok(Progress::Polling);
            } else if !self.is_stalled && self.needs_exemption(turn.grant) {
                return Ok(Progress::NotExempt);
            }
        }
        Ok(if is_input_held_back { Progress::Polling } else { Progress::Waiting })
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

    /// Returns whether a closing connection has lingered long enough. It fails if the client has
    /// accepted none of its remaining replies for `stall_timeout`.
    pub(crate) fn check_delivery(
        &mut self,
        stall_timeout: Duration,
        now: Instant,
    ) -> io::Result<bool> {
        let is_delivering = self.is_lingering || (self.pipeline.is_closed() && self.is_stalled);
        if !is_delivering {
            self.delivery = None;
            return Ok(false);
        }
        let count = self.socket.read_activity()?.acknowledged_count;
        self.delivery.take_if(|(earlier_count, _)| *earlier_count != count);
        let idle_duration = now - self.delivery.get_or_insert((count, now)).1;
        if self.is_lingering && count >= self.socket.get_sent_count() {
            Ok(idle_duration >= LINGER_TIMEOUT)
        } else if idle_duration >= stall_timeout {
            Err(io::ErrorKind::TimedOut.into())
        } else {
            Ok(false)
        }
    }

    pub(crate) fn shrink_buffers(&mut self) {
        self.socket.release_buffers();
        self.pipeline.shrink_buffers();
    }

    #[inline]
    fn needs_exemption(&self, grant: Grant) -> bool {
        self.get_oversized_reply_bytes(grant) > 0
            && !grant.is_exempt
            && !self.pipeline.has_expired_input()
    }

    fn create_room(&self, turn: &Turn<'_>) -> Room {
        let is_idle = !turn.is_running && self.socket.get_unsent_length() == 0;
        let min_bytes = match (is_idle, turn.grant.window) {
            (false, _) => 0,
            (true, 0) => MIN_LOCAL_BYTES,
            (true, _) if self.needs_exemption(turn.grant) => 0,
            (true, _) => MIN_GRANTED_BYTES,
        };
        let mut free_bytes = turn.grant.allowed_bytes.saturating_sub(self.get_used_bytes());
        let is_exempt = is_idle && turn.grant.is_exempt && self.pipeline.has_waiting_read();
        if is_exempt {
            let max_bytes = turn.shared.options.max_buffered_bytes_per_thread;
            free_bytes = free_bytes.max(max_bytes / EXEMPT_GRANTS_PER_BOUND);
        }
        Room {
            started_at: self.timer.get_start(turn.observed_at),
            refused_lane: None,
            free_bytes: free_bytes.max(min_bytes),
            shortens_page: is_idle,
            is_exempt,
        }
    }

    fn receive_and_start(
        &mut self,
        room: &mut Room,
        turn: &mut Turn<'_>,
    ) -> io::Result<StopReason> {
        let mut stop_reason = self.start_commands(room, turn);
        if stop_reason == StopReason::IncompleteInput && self.socket.is_readable() {
            stop_reason = match self.receive_input(room, turn)? {
                true => self.start_commands(room, turn),
                false => StopReason::GrantUsed,
            };
        }
        // The replies that needed no operation.
        self.send_replies(turn.buffer)?;
        if stop_reason == StopReason::IncompleteInput && self.socket.is_at_end() {
            self.pipeline.close();
        }
        Ok(stop_reason)
    }

    /// Receives once, and returns `true`, if `room` allows the input buffer to grow. A connection
    /// that is not admitted receives only into a buffer of the initial size.
    fn receive_input(&mut self, room: &mut Room, turn: &Turn<'_>) -> io::Result<bool> {
        let is_small = self.socket.get_input().len() < MIN_LOCAL_BYTES;
        if room.free_bytes == 0 || (turn.grant.window == 0 && !is_small) {
            return Ok(false);
        }
        let capacity_bytes = self.socket.get_capacity_bytes();
        let can_grow = self.is_streaming && room.free_bytes > 4 * STREAMING_INPUT_BYTES;
        if can_grow {
            self.socket.reserve_input(STREAMING_INPUT_BYTES);
        }
        self.receive_once()?;
        self.is_streaming = self.socket.is_readable();
        if can_grow || !is_small {
            room.take_bytes(self.socket.get_capacity_bytes().saturating_sub(capacity_bytes));
        }
        Ok(true)
    }

    /// As [`Connection::receive_input`], for commands that cannot start yet.
    fn receive_ahead(&mut self, room: &mut Room, grant: Grant) -> io::Result<bool> {
        let received_length = self.socket.get_received_length();
        if room.free_bytes == 0 || (grant.window == 0 && received_length >= MIN_LOCAL_BYTES) {
            return Ok(false);
        }
        let max_length = (self.pipeline.get_limits().input_bytes - received_length)
            .min(room.free_bytes)
            .min(MAX_AHEAD_BYTES_PER_TURN);
        let length = self.socket.receive_ahead(max_length)?;
        self.liveness.record_receive(length);
        room.take_bytes(length);
        Ok(true)
    }

    fn receive_once(&mut self) -> io::Result<()> {
        self.liveness.record_receive(self.socket.receive()?);
        Ok(())
    }

    fn start_commands(&mut self, room: &mut Room, turn: &mut Turn<'_>) -> StopReason {
        let mut input = self.socket.get_input();
        let stop_reason = self.pipeline.start_commands(&mut input, room, turn);
        let consumed_length = self.socket.get_input().len() - input.len();
        self.socket.consume_input(consumed_length);
        if consumed_length > 0 && self.pipeline.scheduler.get_operation_count() == 0 {
            // Commands without an operation have finished already.
            self.timer.advance_start(turn.observed_at);
        }
        stop_reason
    }

    fn send_replies(&mut self, buffer: &mut Vec<u8>) -> io::Result<()> {
        let has_unread_commands = self.socket.get_received_length() > 0
            || (self.socket.is_readable() && !self.socket.has_hangup());
        loop {
            buffer.clear();
            self.pipeline.encode_replies(buffer, SEND_CHUNK_BYTES, has_unread_commands);
            self.socket.send(buffer)?;
            if buffer.len() < SEND_CHUNK_BYTES {
                return Ok(());
            }
        }
    }

    fn continue_closing(&mut self) -> io::Result<Progress> {
        self.is_backlogged = false;
        self.receive_once()?;
        self.has_discarded_input |= !self.socket.get_input().is_empty();
        self.socket.consume_input(self.socket.get_input().len());
        self.is_stalled = self.socket.get_unsent_length() > 0;
        if !self.is_stalled && self.pipeline.is_idle() {
            if self.socket.is_at_end() || !(self.is_lingering || self.needs_linger()?) {
                return Ok(Progress::Finished);
            }
            if !std::mem::replace(&mut self.is_lingering, true) {
                self.socket.finish_sending()?;
            }
        }
        Ok(if self.socket.is_readable() { Progress::Runnable } else { Progress::Waiting })
    }

    /// Returns whether the client is still sending, or may not have read all replies.
    fn needs_linger(&self) -> io::Result<bool> {
        let (activity, sent_count) = (self.socket.read_activity()?, self.socket.get_sent_count());
        Ok(self.has_discarded_input
            || activity.acknowledged_count < sent_count
            || (sent_count > 0 && activity.send_idle_duration < LINGER_TIMEOUT))
    }
}
