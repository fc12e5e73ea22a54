//! One turn of a connection: it sends replies, receives, starts commands, and decides what it waits for.

use std::io;
use std::time::{Duration, Instant};

use farleaf::Cause;
use farleaf_tls::TlsCodec;

use super::{Connection, Progress};
use crate::admission::{Grant, LANES, Lane};
use crate::pipeline::{Room, StopReason, Turn};
use crate::reservation::MAX_LOOKUP_BYTES;

/// Replies are encoded and sent in pieces of about this size, which stay in the processor's cache.
const SEND_CHUNK_BYTES: usize = 256 << 10;
/// The input buffer of a connection that fills a smaller one. A turn can then start a whole window of
/// commands, which the worker batches.
const STREAMING_INPUT_BYTES: usize = 256 << 10;
/// One turn receives at most this much input that it cannot start yet.
const MAX_AHEAD_BYTES_PER_TURN: usize = 1 << 20;
/// The input that a TLS connection receives to find a `close_notify` takes at most this fraction of its grant.
const TLS_AHEAD_GRANT_DIVISOR: usize = 4;
/// The least room of an admitted connection that has nothing in progress. It covers any one entry.
const MIN_GRANTED_BYTES: usize = MAX_LOOKUP_BYTES + 1024;
/// The same if it is not admitted, for commands that start no operation.
const MIN_LOCAL_BYTES: usize = 8 << 10;
/// With the exemption, the room is this fraction of the memory bound, because others wait for the reply.
const EXEMPT_GRANTS_PER_BOUND: usize = 32;
/// A connection whose input is refused closes once its client has sent nothing for this fraction of the timeout.
const REFUSAL_PAUSE_DIVISOR: u32 = 4;

impl Connection {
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
        let timeout = turn.shared.options.client.get_timeout();
        if turn.step.now - started_at >= timeout {
            let is_admitted = turn.grant.is_admitted == [true; LANES.len()];
            let cause = if is_admitted { Cause::Timeout } else { Cause::Overloaded };
            self.expire_input(cause, timeout, turn.observed_at, turn.step.now);
            self.restart_timers(turn.observed_at);
        }
    }

    /// Closes a connection whose input is refused, once every command that has arrived has failed. A pause in the
    /// input proves nothing about the rest, which the client may have yet to move from its own buffer.
    ///
    /// The close waits for a pause, or for the deadline. A client whose pipeline it interrupts may resend all of that,
    /// with the commands that ran before the refusals began.
    #[inline]
    fn close_after_refusals(&mut self, timeout: Duration, now: Instant) -> bool {
        let Some(deadline) = self.refusal_deadline.as_mut().filter(|_| !self.pipeline.is_closed())
        else {
            return false;
        };
        // The refusals wait for the replies before them, which a count can delay for any time.
        if self.pipeline.scheduler.get_operation_count() > 0 {
            *deadline = now + timeout;
        }
        let has_paused = self.consumed_at + timeout / REFUSAL_PAUSE_DIVISOR <= now
            && self.socket.get_input().is_empty()
            && !self.pipeline.is_discarding();
        let is_due = self.is_drained && (has_paused || *deadline <= now);
        if is_due {
            self.pipeline.close_after_transaction();
        }
        is_due && self.pipeline.is_closed()
    }

    fn restart_timers(&mut self, observed_at: Instant) {
        self.timer.advance_start(observed_at);
        self.pipeline.read_timer.stop();
    }

    /// Sends the complete replies with one system call, and starts commands after at most one more.
    /// Call [`Liveness::update_proof`] before it.
    pub(crate) fn run_turn(&mut self, turn: &mut Turn<'_>) -> io::Result<Progress> {
        if !self.awaits_request() || self.socket.get_unsent_length() > 0 {
            self.request_awaited_since = turn.step.now;
        }
        let mut progress = self.transfer_commands(turn);
        if self.close_after_refusals(turn.shared.options.client.get_timeout(), turn.step.now) {
            progress = progress.map(|_| Progress::Runnable);
        }
        if self.socket.get_tls().is_some_and(TlsCodec::is_near_record_limit) {
            self.close_at_record_limit();
        }
        self.liveness.record_turn_end(&self.socket);
        progress
    }

    /// Ends the connection while every command that runs can still get its reply.
    #[cold]
    fn close_at_record_limit(&mut self) {
        if !self.pipeline.is_closed() && !self.pipeline.has_delayed_close() {
            let peer = self.socket.get_peer_address();
            tracing::info!(%peer, "closing a connection near the record limit of its TLS 1.2 cipher");
            self.pipeline.close_after_transaction();
        }
    }

    fn transfer_commands(&mut self, turn: &mut Turn<'_>) -> io::Result<Progress> {
        if self.socket.is_broken() {
            return Err(io::ErrorKind::ConnectionReset.into());
        }
        self.check_timer(turn);
        self.flush_replies(turn)?;
        if self.pipeline.is_closed() {
            return self.continue_closing();
        }
        let (awaits_reply, is_admitted) = (self.pipeline.awaits_reply(), turn.grant.is_admitted);
        if self.liveness.is_proof_pending(&self.socket, awaits_reply, turn.step.now) {
            turn.grant.is_admitted[Lane::Write as usize] = false;
            turn.grant.is_admitted[Lane::Delete as usize] = false;
        }
        self.discard_expired_request(turn.grant);
        // This precedes the commands, which could take all of the room in every turn.
        if let length @ 1.. = self.get_tls_ahead_length(turn.grant) {
            self.liveness.record_receive(self.socket.receive_ahead(length)?);
        }
        let mut room = self.create_room(turn);
        let (free_bytes, limits) = (room.free_bytes, self.pipeline.get_limits());
        let was_request_blocked = self.incomplete_length > 0 && self.needs_exemption(turn.grant);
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
        if self.receive_for_proof(&mut room, turn)?
            || self.get_tls_ahead_length(turn.grant) > 0
            || self.can_continue(stop_reason, &room, free_bytes)
            // The request has been completed within its buffer, and gets room in the next turn.
            || (was_request_blocked && !self.needs_exemption(turn.grant))
        {
            return Ok(Progress::Runnable);
        }
        if stop_reason == StopReason::GrantUsed {
            let awaits_proof = room.refused_lane.is_some_and(|lane| is_admitted[lane as usize]);
            if awaits_proof {
                return Ok(Progress::Polling);
            } else if !self.is_running()
                && let Some(progress) = self.find_missing_grant(&room, turn.grant)
            {
                return Ok(progress);
            }
        }
        Ok(if self.is_input_held_back() { Progress::Polling } else { Progress::Waiting })
    }

    /// Sends the unsent replies, and those that are complete.
    fn flush_replies(&mut self, turn: &mut Turn<'_>) -> io::Result<()> {
        let unsent_length = self.socket.get_unsent_length();
        self.socket.flush()?;
        if unsent_length == 0 || self.socket.get_unsent_length() < unsent_length {
            self.progressed_at = turn.step.now;
        }
        self.is_stalled = false;
        self.send_replies(turn.buffer)
    }

    /// Returns how much input a TLS connection must receive although its commands cannot start yet. A `close_notify`
    /// raises no hangup event, and its sender may still acknowledge replies, so only a receive shows it.
    #[inline]
    fn get_tls_ahead_length(&self, grant: Grant) -> usize {
        if self.socket.get_tls().is_none()
            || !self.is_backlogged
            || !self.socket.can_receive_ahead()
        {
            return 0;
        }
        (self.pipeline.get_limits().input_bytes.min(grant.allowed_bytes / TLS_AHEAD_GRANT_DIVISOR))
            .saturating_sub(self.socket.get_received_length())
            .min(grant.allowed_bytes.saturating_sub(self.get_used_bytes()))
            .min(MAX_AHEAD_BYTES_PER_TURN)
    }

    /// Returns whether the kernel has input that waits behind a long write.
    fn is_input_held_back(&self) -> bool {
        self.is_backlogged && self.pipeline.has_long_write() && self.socket.can_receive_ahead()
    }

    /// Receives such input, and returns `true`, if that is needed and allowed. A long write continues only while its
    /// client is connected, and the end of the stream arrives only after all other input.
    fn receive_for_proof(&mut self, room: &mut Room, turn: &Turn<'_>) -> io::Result<bool> {
        Ok(self.is_input_held_back()
            && self.liveness.is_proof_expiring(turn.step.now)
            && self.get_used_bytes() < turn.grant.allowed_bytes
            && self.socket.get_received_length() < self.pipeline.get_limits().input_bytes
            && self.receive_ahead(room, turn.grant)?)
    }

    /// Returns whether another turn would advance at once. This one began with `initial_bytes` of `room`.
    fn can_continue(&self, stop_reason: StopReason, room: &Room, initial_bytes: usize) -> bool {
        self.pipeline.is_closed()
            || match stop_reason {
                StopReason::WindowFull => self.pipeline.is_below_limits(),
                // The commands behind an exempt read need a turn of their own, also after its failure.
                StopReason::GrantUsed => {
                    room.free_bytes < initial_bytes
                        || (room.is_exempt && !self.pipeline.has_waiting_read())
                }
                _ => self.socket.is_readable(),
            }
    }

    /// Returns what the next command needs beyond `grant`, unless it waits for its client. No operation is running.
    fn find_missing_grant(&mut self, room: &Room, grant: Grant) -> Option<Progress> {
        if let Some(lane) = (grant.window == 0).then_some(Lane::Read).or(room.refused_lane) {
            return Some(Progress::NotAdmitted(lane));
        }
        self.is_stalled = self.socket.get_unsent_length() > 0;
        if !grant.can_run_large_read && self.pipeline.is_next_key_queued() {
            return Some(Progress::Polling);
        }
        (!self.is_stalled && self.needs_exemption(grant)).then_some(Progress::NotExempt)
    }

    /// Returns the memory that only the exemption lets grow.
    #[inline]
    fn get_oversized_bytes(&self, grant: Grant) -> usize {
        self.get_oversized_reply_bytes(grant) + self.get_oversized_request_bytes(grant)
    }

    /// Returns the memory that the exemption covers, or 0 if the connection no longer needs it. A request needs it until
    /// its last key has started, or each holder in turn would add one to the budget. Once it
    /// `has_ended_keys`, the next request must queue again.
    #[inline]
    pub(crate) fn get_exempt_bytes(&self, grant: Grant, has_ended_keys: bool) -> usize {
        if has_ended_keys {
            return self.get_oversized_reply_bytes(grant);
        }
        let has_oversized_keys = self.pipeline.has_remaining_keys()
            && self.pipeline.get_request_length() > MIN_GRANTED_BYTES
            && self.get_used_bytes() >= grant.allowed_bytes;
        // The buffer and the index of a request take several times its length.
        match has_oversized_keys || self.get_oversized_request_bytes(grant) > 0 {
            true => self.get_used_bytes(),
            false => self.get_oversized_reply_bytes(grant),
        }
    }

    /// Returns the memory of the connection after its next receive, which doubles the full buffer of a large request.
    #[inline]
    fn estimate_next_bytes(&self) -> usize {
        let must_grow = self.incomplete_length > MIN_GRANTED_BYTES && !self.socket.has_input_room();
        self.get_used_bytes() + if must_grow { self.incomplete_length / 2 * 3 } else { 0 }
    }

    /// Returns the size of the incomplete request and the open transaction if it exceeds `grant`, and otherwise 0.
    /// Without that limit, clients that never finish them could take the memory that complete commands need.
    #[inline]
    fn get_oversized_request_bytes(&self, grant: Grant) -> usize {
        let length = self.incomplete_length + self.pipeline.session.get_queued_bytes();
        let min_bytes = if grant.is_reserve_low { MIN_LOCAL_BYTES } else { MIN_GRANTED_BYTES };
        if length > min_bytes && self.estimate_next_bytes() >= grant.allowed_bytes {
            length
        } else {
            0
        }
    }

    /// Returns the size of the incomplete and the unsent replies if it exceeds `grant`, and otherwise 0.
    #[inline]
    fn get_oversized_reply_bytes(&self, grant: Grant) -> usize {
        let length = self.pipeline.get_incomplete_reply_length() + self.socket.get_unsent_length();
        if length > grant.allowed_bytes.max(MIN_GRANTED_BYTES) { length } else { 0 }
    }

    #[inline]
    fn needs_exemption(&self, grant: Grant) -> bool {
        self.get_oversized_bytes(grant) > 0
            && !grant.is_exempt
            && !self.pipeline.has_expired_input()
    }

    /// Drops an incomplete request that has expired and has no room to grow. It would otherwise keep its memory until
    /// each one before it has had the exemption.
    #[inline]
    fn discard_expired_request(&mut self, grant: Grant) {
        if self.incomplete_length > MIN_LOCAL_BYTES
            && self.pipeline.has_expired_input()
            && self.get_oversized_request_bytes(grant) > 0
        {
            self.pipeline.discard_request();
            self.incomplete_length = 0;
        }
    }

    fn create_room(&self, turn: &Turn<'_>) -> Room {
        let is_idle = !self.is_running() && self.socket.get_unsent_length() == 0;
        let min_bytes = match (is_idle, turn.grant.window) {
            (false, _) => 0,
            (true, 0) => MIN_LOCAL_BYTES,
            (true, _) if self.needs_exemption(turn.grant) => 0,
            (true, _) => MIN_GRANTED_BYTES,
        };
        let mut free_bytes = turn.grant.allowed_bytes.saturating_sub(self.estimate_next_bytes());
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
        // TLS records in the kernel have counted with their overhead, and the excess would fail later commands.
        if self.pipeline.has_expired_input()
            && self.refusal_deadline.is_none()
            && self.socket.count_queued_bytes() == 0
        {
            self.pipeline.limit_expired_input(self.socket.get_received_length());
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
        // The index of many short arguments grows faster than their input, also within the input buffer.
        let has_few_arguments = self.pipeline.get_parser_bytes() < MIN_GRANTED_BYTES;
        let has_room =
            room.free_bytes > 0 || (!is_small && has_few_arguments && self.socket.has_input_room());
        if !has_room || (turn.grant.window == 0 && !is_small) {
            return Ok(false);
        }
        let capacity_bytes = self.socket.get_capacity_bytes();
        let can_grow = self.is_streaming
            && room.free_bytes > 4 * STREAMING_INPUT_BYTES
            && self.pipeline.is_authenticated();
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

    pub(super) fn receive_once(&mut self) -> io::Result<()> {
        self.liveness.record_receive(self.socket.receive()?);
        Ok(())
    }

    fn start_commands(&mut self, room: &mut Room, turn: &mut Turn<'_>) -> StopReason {
        let (mut input, queued_bytes) =
            (self.socket.get_input(), self.pipeline.session.get_queued_bytes());
        let stop_reason = self.pipeline.start_commands(&mut input, room, turn);
        let consumed_length = self.socket.get_input().len() - input.len();
        self.incomplete_length =
            if stop_reason == StopReason::IncompleteInput { input.len() } else { 0 };
        self.socket.consume_input(consumed_length);
        if consumed_length > 0 {
            self.consumed_at = turn.step.now;
        }
        if consumed_length > 0
            && !(1..=self.pipeline.session.get_queued_bytes()).contains(&queued_bytes)
        {
            // No transaction was open, or it has ended.
            self.request_awaited_since = turn.step.now;
        }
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
}
