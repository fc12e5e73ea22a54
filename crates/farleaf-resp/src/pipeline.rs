//! The commands of one connection, from request bytes to reply bytes, without I/O.

use std::net::SocketAddr;
use std::time::Instant;

use farleaf::{Bytes, Cause, Error, Request, Response};

use crate::admission::{Grant, Lane, MAX_WINDOW};
use crate::commands::{Command, KeyCommand, KeysCommand, LocalCommand, RangeCommand, Refusal};
use crate::deadline::ReadTimer;
use crate::encoder::Encoder;
use crate::large_reads::{MIN_LARGE_READ_BYTES, get_sample_key_count};
use crate::parser::Parser;
use crate::range_requests::parse_range_command;
use crate::replies::Replies;
use crate::reply_format::{ReplyPlan, Source};
use crate::requests::{check_key, create_key_request, parse_single_key};
use crate::reservation::{SizeEstimate, measure_result, truncate_page};
use crate::scheduler::{OperationResult, Scheduler, Sequence, Step};
use crate::server::Shared;
use crate::session::Session;
use crate::transaction::Transaction;

/// A range operation or a batch counts as this many point operations, since its result can be far larger.
const RANGE_WEIGHT: usize = 32;
/// No command starts while the pending ones have reserved this much memory.
const MAX_OPERATION_BYTES: usize = 64 << 20;
/// Expired commands need no grant. With a whole window per turn, those of a few hundred connections would
/// delay the worker and all other replies beyond the timeout.
const MAX_EXPIRED_PER_TURN: usize = 128;
/// Neither the write buffer of a client nor TCP divides a pipeline of fewer bytes.
const MIN_DIVIDED_BYTES: usize = 512;

/// The bounds on the buffers of a connection.
pub(crate) struct Limits {
    request_bytes: usize,
    /// No command starts while this many bytes of replies are unsent.
    pub(crate) unsent_bytes: usize,
    /// Meanwhile this much input is received, because many clients read only after they have sent
    /// a whole pipeline.
    pub(crate) input_bytes: usize,
}

const AUTHENTICATED_LIMITS: Limits =
    Limits { request_bytes: 4 << 20, unsent_bytes: 16 << 20, input_bytes: 32 << 20 };
const UNAUTHENTICATED_LIMITS: Limits =
    Limits { request_bytes: 16 << 10, unsent_bytes: 16 << 10, input_bytes: 16 << 10 };

/// What a connection needs from its event loop for one turn.
pub(crate) struct Turn<'a> {
    pub(crate) shared: &'a Shared,
    /// The events before this time have been handled.
    pub(crate) observed_at: Instant,
    pub(crate) grant: Grant,
    /// No further command starts an operation while this many are pending.
    pub(crate) command_limit: usize,
    /// Whether an operation of the connection was running when the turn began.
    pub(crate) is_running: bool,
    /// Whether no large read of another connection is ahead in the queue.
    pub(crate) can_run_large_read: bool,
    pub(crate) step: &'a mut Step,
    /// A buffer that all connections of the thread share.
    pub(crate) buffer: &'a mut Vec<u8>,
}

/// Why [`Pipeline::start_commands`] returned.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum StopReason {
    IncompleteInput,
    /// The connection has reached one of its own limits.
    WindowFull,
    /// The next command needs more than the grant of the turn.
    GrantUsed,
    Closed,
}

/// What the commands of one turn may still take.
pub(crate) struct Room {
    /// When their timeouts began.
    pub(crate) started_at: Instant,
    /// The lane of the next command, if that is a write which the grant does not allow.
    pub(crate) refused_lane: Option<Lane>,
    /// The last command may exceed this memory.
    pub(crate) free_bytes: usize,
    /// Whether a page that does not fit is shortened, because waiting would free no memory.
    pub(crate) shortens_page: bool,
    /// Whether the memory is for the oldest command only, which has the exemption.
    pub(crate) is_exempt: bool,
}

impl Room {
    #[inline]
    pub(crate) fn take_bytes(&mut self, byte_count: usize) {
        self.free_bytes = self.free_bytes.saturating_sub(byte_count);
    }
}

pub(crate) struct Pipeline {
    parser: Parser,
    pub(crate) session: Session,
    pub(crate) scheduler: Scheduler,
    replies: Replies,
    estimate: SizeEstimate,
    /// The command at the start of the input and the index of its next key, while it has more keys
    /// than the window has room for.
    remaining_keys: Option<(KeysCommand, usize)>,
    pub(crate) read_timer: ReadTimer,
    /// The size of the commands since the connection was last idle.
    burst_length: usize,
    /// The commands that begin within this many bytes of input fail with `expiry_cause`.
    expired_length: usize,
    expiry_cause: Cause,
    /// Why the deferred lookups fail in the next turn.
    lookup_expiry_cause: Option<Cause>,
    /// The commands that have started and the expired operations, since the event loop took them.
    pub(crate) command_count: u64,
    pub(crate) expired_count: u64,
    is_closed: bool,
}

impl Pipeline {
    pub(crate) fn new(shared: &Shared, address: SocketAddr) -> Self {
        Self {
            parser: Parser::default(),
            session: Session::new(shared, address),
            scheduler: Scheduler::default(),
            replies: Replies::default(),
            estimate: SizeEstimate::default(),
            remaining_keys: None,
            read_timer: ReadTimer::default(),
            burst_length: 0,
            expired_length: 0,
            expiry_cause: Cause::Timeout,
            lookup_expiry_cause: None,
            command_count: 0,
            expired_count: 0,
            is_closed: false,
        }
    }

    pub(crate) fn is_authenticated(&self) -> bool {
        self.session.unauthenticated_since.is_none()
    }

    pub(crate) fn get_unauthenticated_since(&self) -> Option<Instant> {
        self.session.unauthenticated_since
    }

    #[inline]
    pub(crate) fn get_limits(&self) -> &'static Limits {
        if self.is_authenticated() { &AUTHENTICATED_LIMITS } else { &UNAUTHENTICATED_LIMITS }
    }

    /// Returns whether every command that has started has its reply encoded.
    pub(crate) fn is_idle(&self) -> bool {
        self.replies.get_reply_count() == 0
    }

    /// Returns the number of commands that have started and have no encoded reply.
    #[inline]
    pub(crate) fn get_pending_count(&self) -> usize {
        self.replies.get_reply_count()
    }

    /// Returns whether a command before the one that starts the next operation has yet to reply.
    #[inline]
    pub(crate) fn awaits_reply(&self) -> bool {
        self.replies.get_reply_count() > usize::from(self.remaining_keys.is_some())
    }

    /// Returns whether a command that can write for longer than a timeout holds back all replies.
    pub(crate) fn has_long_write(&self) -> bool {
        self.scheduler.has_range_delete()
            || (matches!(self.remaining_keys, Some((KeysCommand::Delete, _)))
                && !self.awaits_reply())
    }

    #[inline]
    pub(crate) fn is_oldest_multi_key_read(&self) -> bool {
        self.replies.is_oldest_multi_key_read()
    }

    /// Returns whether the oldest command looks up several keys, and a lookup has yet to be submitted.
    #[inline]
    pub(crate) fn has_waiting_read(&self) -> bool {
        self.is_oldest_multi_key_read()
            && ((self.remaining_keys.is_some() && !self.awaits_reply())
                || self.scheduler.has_deferred_lookup())
    }

    /// Returns whether the oldest command is a [large read](crate::large_reads), judged by its results so far.
    #[inline]
    pub(crate) fn is_oldest_large_read(&self) -> bool {
        self.is_oldest_multi_key_read() && {
            let lookup_bytes = self.estimate.get_reservation(&Request::Get(Bytes::new()));
            self.replies.estimate_oldest_bytes(lookup_bytes) >= MIN_LARGE_READ_BYTES
        }
    }

    /// Returns whether the next key belongs to that read, and can start only when the read is first in its queue.
    #[inline]
    pub(crate) fn is_next_key_queued(&self) -> bool {
        let (result_count, measured_bytes) = self.replies.measure_oldest_results();
        self.remaining_keys
            .is_some_and(|(_, index)| index > get_sample_key_count(result_count, measured_bytes))
            && !self.awaits_reply()
            && !self.has_expired_input()
            && self.is_oldest_large_read()
    }

    pub(crate) fn get_used_bytes(&self) -> usize {
        self.scheduler.get_reserved_bytes()
            + self.scheduler.get_capacity_bytes()
            + self.replies.get_capacity_bytes()
            + self.parser.get_capacity_bytes()
            + self.session.get_queued_bytes()
    }

    /// Returns whether commands have been queued for an `EXEC`.
    pub(crate) fn has_queued_commands(&self) -> bool {
        self.session.get_queued_bytes() > 0
    }

    #[inline]
    pub(crate) fn get_incomplete_reply_length(&self) -> usize {
        self.replies.get_incomplete_length()
    }

    /// Starts no further command. Those that have started still run and reply.
    pub(crate) fn close(&mut self) {
        self.is_closed = true;
    }

    /// Returns whether no further input will be used, and no further operation will start.
    #[inline]
    pub(crate) fn is_closed(&self) -> bool {
        self.is_closed && self.remaining_keys.is_none() && !self.scheduler.has_deferred_lookup()
    }

    /// Fails the deferred lookups and the operations in the next `length` bytes of input as not
    /// applied, for `cause`.
    pub(crate) fn expire_input(&mut self, length: usize, cause: Cause) {
        self.lookup_expiry_cause = self.scheduler.has_deferred_lookup().then_some(cause);
        if length > self.expired_length {
            (self.expired_length, self.expiry_cause) = (length, cause);
        }
    }

    /// Fails every operation that has not been submitted, and those in the next `length` bytes of input.
    pub(crate) fn cancel_commands(&mut self, length: usize) {
        self.expire_input(length, Cause::Cancelled);
        self.scheduler.cancel_waiting();
    }

    #[inline]
    pub(crate) fn has_expired_input(&self) -> bool {
        self.expired_length > 0
    }

    #[inline]
    pub(crate) fn is_below_limits(&self) -> bool {
        let has_reply_room = self.replies.get_reply_count() < MAX_WINDOW
            && self.replies.get_literal_length() < self.get_limits().request_bytes;
        (has_reply_room || self.remaining_keys.is_some())
            && self.scheduler.get_operation_count() < MAX_WINDOW
            && self.scheduler.get_reserved_bytes() < MAX_OPERATION_BYTES
    }

    /// Starts commands from `input`, and removes them from it.
    pub(crate) fn start_commands(
        &mut self,
        input: &mut &[u8],
        room: &mut Room,
        turn: &mut Turn<'_>,
    ) -> StopReason {
        if self.scheduler.has_deferred_lookup() {
            if let Some(cause) = self.lookup_expiry_cause.take() {
                self.scheduler.fail_deferred_lookups(cause, turn.step);
            } else if turn.grant.window > 0 {
                room.take_bytes(self.scheduler.resume_lookups(
                    room.free_bytes,
                    self.read_timer.limit_start(room.started_at),
                    turn.step,
                ));
            }
            if self.scheduler.has_deferred_lookup() {
                return StopReason::GrantUsed;
            }
        }
        // Empty requests and keys take no room among the replies, and must not extend the turn.
        for _ in 0..if self.has_expired_input() { MAX_EXPIRED_PER_TURN } else { MAX_WINDOW } {
            if self.is_closed() {
                return StopReason::Closed;
            }
            if !self.is_below_limits() {
                break;
            }
            let length = match self.parser.parse(input, self.get_limits().request_bytes) {
                Ok(Some(length)) => length,
                Ok(None) => return StopReason::IncompleteInput,
                Err(error) => {
                    let code = if self.is_authenticated() { "ERR" } else { "NOAUTH" };
                    self.push_error(format_args!("{code} Protocol error: {error}"), turn.buffer);
                    self.close();
                    return StopReason::Closed;
                }
            };
            if room.free_bytes == 0
                || (room.is_exempt && !self.has_waiting_read())
                || (!turn.can_run_large_read && self.is_next_key_queued())
            {
                return StopReason::GrantUsed;
            }
            if self.is_idle() {
                self.burst_length = 0;
            }
            match self.start_operation(input, room, turn) {
                Ok(true) => {}
                Ok(false) => return StopReason::GrantUsed,
                Err(refusal) => {
                    // Such a client would take each later reply for that of another command.
                    self.is_closed |= matches!(
                        refusal,
                        Refusal::ReplySuppression | Refusal::DiscardedTransaction
                    );
                    let refusal = self.session.record_refusal(refusal);
                    self.push_error(refusal, turn.buffer);
                    room.take_bytes(turn.buffer.len());
                }
            }
            if self.remaining_keys.is_none() {
                self.parser.reset();
                *input = &input[length..];
                self.expired_length = self.expired_length.saturating_sub(length);
                self.burst_length += length;
                self.command_count += 1;
            }
        }
        StopReason::WindowFull
    }

    /// Stores the result of a running operation. If that exceeds its reservation by more than
    /// `free_bytes`, a page is shortened, and a lookup runs again when there is room.
    #[inline]
    pub(crate) fn finish_operation(
        &mut self,
        sequence: Sequence,
        mut result: OperationResult,
        free_bytes: usize,
        step: &mut Step,
    ) {
        self.estimate.record_result(&result);
        if let Ok(Response::Snapshot(snapshot)) = &result {
            self.session.snapshots.add_snapshot(snapshot.clone());
        }
        let allowed_bytes = self.scheduler.get_reservation(sequence) + free_bytes;
        if measure_result(&result) > allowed_bytes {
            match &mut result {
                Ok(Response::Value(_)) => return self.scheduler.defer_lookup(sequence),
                Ok(Response::Page { entries, is_last }) => {
                    let leading = truncate_page(entries, allowed_bytes);
                    *is_last &= leading.len() == entries.len();
                    *entries = leading;
                }
                _ => {}
            }
        }
        self.scheduler.finish_operation(sequence, result, step);
    }

    /// Appends the replies that are complete to `output`, until that has `max_length` bytes. The
    /// connection `has_unread_commands` if input has arrived that no command has consumed.
    #[inline]
    pub(crate) fn encode_replies(
        &mut self,
        output: &mut Vec<u8>,
        max_length: usize,
        has_unread_commands: bool,
    ) {
        let may_continue = has_unread_commands
            || (self.session.may_resend_pipelines() && self.burst_length >= MIN_DIVIDED_BYTES);
        let reply_count = self.replies.get_reply_count();
        self.replies.encode_complete(&mut self.scheduler, may_continue, output, max_length);
        if self.replies.get_reply_count() < reply_count {
            self.read_timer.stop();
        }
    }

    pub(crate) fn shrink_buffers(&mut self) {
        self.parser.shrink_buffers();
        self.replies.shrink_buffers();
        self.scheduler.shrink_buffers();
    }

    /// Starts the parsed command at the start of `input`, or its next key. Returns `false` if the
    /// grant does not allow that.
    #[inline]
    fn start_operation(
        &mut self,
        input: &[u8],
        room: &mut Room,
        turn: &mut Turn<'_>,
    ) -> Result<bool, Refusal> {
        let arguments = self.parser.get_arguments(input);
        if let Some((command, index)) = self.remaining_keys {
            let has_window = self.has_window(Command::Keys(command), turn.grant, room);
            if has_window {
                let request = create_key_request(command, arguments.get(index));
                let later_count = arguments.len() - 1 - index;
                self.remaining_keys = (later_count > 0).then_some((command, index + 1));
                self.push_request(self.estimate.get_reservation(&request), request, room, turn);
                // That failure decides the reply, which one for each other key would delay.
                if self.has_expired_input() && self.remaining_keys.take().is_some() {
                    self.replies.truncate_keys(index);
                    self.expired_count += later_count as u64;
                }
            }
            return Ok(has_window);
        }
        if arguments.len() == 0 {
            return Ok(true);
        }
        let command = self.session.admit_command(arguments)?;
        let is_exec =
            command == Command::Local(LocalCommand::Exec) && self.session.is_in_transaction();
        let is_queued = self.session.queues_command(command);
        let (mut request, source) = match command {
            _ if is_queued => return self.queue_command(command, input, room, turn),
            Command::Local(command) if !is_exec => {
                turn.buffer.clear();
                self.session.run_command(command, arguments, turn.shared, turn.buffer)?;
                self.replies.push_literal(turn.buffer);
                room.take_bytes(turn.buffer.len());
                self.is_closed |= command == LocalCommand::Quit;
                return Ok(true);
            }
            _ if !self.has_window(command, turn.grant, room) => return Ok(false),
            _ if self.get_pending_count() >= turn.command_limit && !self.has_expired_input() => {
                return Ok(false);
            }
            Command::Key(command) => parse_single_key(command, arguments)?,
            Command::Keys(command) => {
                // A refused command changes nothing, so every key is checked before one runs.
                arguments.iter_from(1).try_for_each(|key| check_key(key).map(drop))?;
                self.replies
                    .push_source(Source::Keys(command, arguments.len() - 1), self.session.protocol);
                self.remaining_keys = Some((command, 1));
                return Ok(true);
            }
            _ if self.scheduler.get_range_count() >= (turn.grant.window / RANGE_WEIGHT).max(2) => {
                return Ok(false);
            }
            Command::Range(command) => match parse_range_command(command, arguments)? {
                (request, Some(plan)) => (request, self.replies.push_plan(plan)),
                (request, None) => {
                    if request.is_delete() {
                        self.session.log_range_delete(arguments);
                    }
                    (request, Source::Operation)
                }
            },
            Command::Snapshot => match self.session.snapshots.parse_command(arguments)? {
                Some(request) => (request, Source::Operation),
                None => {
                    self.replies.push_literal(b"+OK\r\n");
                    return Ok(true);
                }
            },
            Command::Batch(_) => {
                let mut transaction = Transaction::default();
                transaction.add_command(command, arguments)?;
                self.start_batch(transaction, false)
            }
            Command::Local(_) => {
                let transaction = self.session.take_transaction()?;
                self.start_batch(*transaction, true)
            }
        };
        let mut reserved_bytes = self.estimate.get_reservation(&request);
        let read =
            if let Request::AtSnapshot(_, read) = &mut request { read } else { &mut request };
        if let Request::Scan { limit, .. } = read
            && reserved_bytes > room.free_bytes
            && !self.has_expired_input()
        {
            if !room.shortens_page {
                return Ok(false);
            }
            reserved_bytes = room.free_bytes;
            *limit = self.estimate.get_page_limit(reserved_bytes).min(*limit);
        }
        self.replies.push_source(source, self.session.protocol);
        self.push_request(reserved_bytes, request, room, turn);
        Ok(true)
    }

    fn start_batch(&mut self, transaction: Transaction, is_array: bool) -> (Request, Source) {
        let (request, reply) = transaction.finish(is_array);
        (request, self.replies.push_plan(ReplyPlan::Batch(reply)))
    }

    /// As [`Pipeline::start_operation`], for a command between `MULTI` and `EXEC`. It takes memory like an operation.
    fn queue_command(
        &mut self,
        command: Command,
        input: &[u8],
        room: &mut Room,
        turn: &mut Turn<'_>,
    ) -> Result<bool, Refusal> {
        if self.has_expired_input() {
            return Err(Refusal::Expired(Error::NotApplied(self.expiry_cause)));
        } else if turn.grant.window == 0 {
            return Ok(false);
        }
        let (arguments, earlier_bytes) =
            (self.parser.get_arguments(input), self.session.get_queued_bytes());
        turn.buffer.clear();
        self.session.queue_command(command, arguments, turn.shared, turn.buffer)?;
        self.replies.push_literal(turn.buffer);
        room.take_bytes(self.session.get_queued_bytes() - earlier_bytes);
        Ok(true)
    }

    /// Returns whether `grant` allows a further operation of `command`, or that fails without running.
    #[inline]
    fn has_window(&self, command: Command, grant: Grant, room: &mut Room) -> bool {
        let lane = match command {
            Command::Key(KeyCommand::GetDelete)
            | Command::Keys(KeysCommand::Delete)
            | Command::Range(RangeCommand::Delete) => Some(Lane::Delete),
            Command::Key(KeyCommand::Get | KeyCommand::Describe(_))
            | Command::Keys(_)
            | Command::Snapshot
            | Command::Range(_) => None,
            _ => Some(Lane::Write),
        };
        room.refused_lane = lane.filter(|&lane| !grant.is_admitted[lane as usize]);
        self.has_expired_input()
            || (self.scheduler.get_operation_count() < grant.window && room.refused_lane.is_none())
    }

    #[inline]
    fn push_request(
        &mut self,
        reserved_bytes: usize,
        request: Request,
        room: &mut Room,
        turn: &mut Turn<'_>,
    ) {
        let earlier_bytes = self.scheduler.get_reserved_bytes();
        if self.has_expired_input() {
            self.scheduler.push_failure(Error::NotApplied(self.expiry_cause), turn.step.now);
            self.expired_count += 1;
        } else {
            let started_at = match self.replies.get_reply_count() {
                1 => self.read_timer.limit_start(room.started_at),
                _ => room.started_at,
            };
            self.scheduler.push_request(request, reserved_bytes, started_at, turn.step);
        }
        room.take_bytes(self.scheduler.get_reserved_bytes() - earlier_bytes);
        room.shortens_page = false;
    }

    #[cold]
    fn push_error(&mut self, message: impl std::fmt::Display, buffer: &mut Vec<u8>) {
        buffer.clear();
        Encoder { bytes: buffer, protocol: self.session.protocol }.write_error(message);
        self.replies.push_literal(buffer);
    }
}
