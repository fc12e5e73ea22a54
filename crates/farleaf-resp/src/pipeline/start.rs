//! Starts the commands in the input of a connection, as far as the grant of its turn allows.

use std::time::{Duration, Instant};

use farleaf::{Error, MAX_VALUE_BYTES, Request};

use super::{MIN_DIVIDED_BYTES, Pipeline};
use crate::admission::{Grant, Lane, MAX_WINDOW};
use crate::commands::{Command, KeyCommand, KeysCommand, LocalCommand, RangeCommand, Refusal};
use crate::encoder::Encoder;
use crate::metrics::Counters;
use crate::parser::ProtocolError;
use crate::range_requests::parse_range_command;
use crate::reply_format::{ReplyPlan, Source};
use crate::requests::{check_key, create_key_request, parse_single_key};
use crate::reservation::{INLINE_VALUE_BYTES, get_listing_count};
use crate::scheduler::Step;
use crate::shared::Shared;
use crate::transaction::Transaction;

/// A range operation or a batch counts as at least this many point operations, since its result can be far larger.
const RANGE_WEIGHT: usize = 32;
/// Expired commands need no grant. With a whole window per turn, those of a few hundred connections would
/// delay the worker and all other replies beyond the timeout.
const MAX_EXPIRED_PER_TURN: usize = 128;
/// A turn ends once its commands without an operation have taken this long. No limit on operations paces those.
const MAX_LOCAL_DURATION: Duration = Duration::from_micros(100);

/// What a connection needs from its event loop for one turn.
pub(crate) struct Turn<'a> {
    pub(crate) shared: &'a Shared,
    /// The events before this time have been handled.
    pub(crate) observed_at: Instant,
    pub(crate) grant: Grant,
    pub(crate) counters: &'a mut Counters,
    pub(crate) step: &'a mut Step,
    /// A buffer that all connections of the thread share.
    pub(crate) buffer: &'a mut Vec<u8>,
    /// The time that commands without an operation have taken in this turn.
    pub(crate) local_duration: Duration,
    /// Set if the turn has ended at a limit on such commands.
    pub(crate) is_preempted: bool,
    /// Set if the next command is a batch whose values may exceed the grant.
    pub(crate) lacks_batch_room: bool,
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
    /// Whether waiting would free no memory. A page that does not fit is then shortened, and a batch may exceed the room.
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

impl Pipeline {
    /// Starts commands from `input`, and removes them from it.
    pub(crate) fn start_commands(
        &mut self,
        input: &mut &[u8],
        room: &mut Room,
        turn: &mut Turn<'_>,
    ) -> StopReason {
        if self.scheduler.has_deferred_lookup() && !self.resume_lookups(room, turn) {
            return StopReason::GrantUsed;
        }
        if self.discarder.is_some()
            && let Some(stop_reason) = self.discard_input(input, turn)
        {
            return stop_reason;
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
                Err(error) => return self.close_with_error(error, turn.buffer),
            };
            if turn.local_duration >= MAX_LOCAL_DURATION {
                turn.is_preempted = true;
                break;
            }
            if room.free_bytes == 0
                || (room.is_exempt && !self.has_waiting_read())
                || (!turn.grant.can_run_large_read && self.is_next_key_queued())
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
                    let started_at = Instant::now();
                    // Such a client would take each later reply for that of another command.
                    self.is_closed |= matches!(
                        refusal,
                        Refusal::ReplySuppression | Refusal::DiscardedTransaction
                    );
                    let refusal = self.session.record_refusal(refusal);
                    self.push_error(refusal, turn.buffer);
                    room.take_bytes(turn.buffer.len());
                    turn.local_duration += started_at.elapsed();
                }
            }
            if self.remaining_keys.is_none() {
                self.parser.reset();
                self.is_range_read_waiting = false;
                *input = &input[length..];
                self.expired_length = self.expired_length.saturating_sub(length);
                self.burst_length += length;
                turn.counters.command_count += 1;
                self.is_closed |=
                    self.closes_after_transaction && !self.session.is_in_transaction();
            }
        }
        turn.is_preempted |= self.scheduler.get_operation_count() == 0;
        StopReason::WindowFull
    }

    #[cold]
    fn close_with_error(&mut self, error: ProtocolError, buffer: &mut Vec<u8>) -> StopReason {
        let code = if self.is_authenticated() { "ERR" } else { "NOAUTH" };
        self.push_error(format_args!("{code} Protocol error: {error}"), buffer);
        self.close();
        StopReason::Closed
    }

    /// Continues [`Pipeline::discard_request`]. Returns `None` once the request has ended and has its failure.
    #[cold]
    fn discard_input(&mut self, input: &mut &[u8], turn: &mut Turn<'_>) -> Option<StopReason> {
        if self.is_closed() {
            return Some(StopReason::Closed);
        } else if !self.is_below_limits() {
            return Some(StopReason::WindowFull);
        }
        let (initial_length, result) = (input.len(), self.discarder.as_mut()?.discard_input(input));
        self.expired_length = self.expired_length.saturating_sub(initial_length - input.len());
        match result {
            Ok(true) => self.discarder = None,
            Ok(false) => return Some(StopReason::IncompleteInput),
            Err(error) => return Some(self.close_with_error(error, turn.buffer)),
        }
        let error = Error::NotApplied(self.expiry_cause);
        if self.session.is_in_transaction() {
            let refusal = self.session.record_refusal(Refusal::Expired(error));
            self.push_error(refusal, turn.buffer);
        } else {
            self.replies.push_source(Source::Operation, self.session.protocol);
            self.scheduler.push_failure(error, turn.step.now);
        }
        self.burst_length += MIN_DIVIDED_BYTES;
        turn.counters.command_count += 1;
        turn.counters.expired_count += 1;
        None
    }

    /// Runs the deferred lookups again, or fails them if they have expired. Returns whether none is left.
    #[cold]
    fn resume_lookups(&mut self, room: &mut Room, turn: &mut Turn<'_>) -> bool {
        if let Some(cause) = self.lookup_expiry_cause.take() {
            self.scheduler.fail_deferred_lookups(cause, turn.step);
        } else if turn.grant.window > 0 {
            let started_at = self.read_timer.limit_start(room.started_at);
            if self.scheduler.has_deferred_batch() {
                if !self.check_batch_room(self.replies.get_incomplete_length(), room, turn) {
                    return false;
                }
                room.take_bytes(self.scheduler.resume_batch(started_at, turn.step));
                room.shortens_page = false;
            }
            room.take_bytes(self.scheduler.resume_lookups(room.free_bytes, started_at, turn.step));
        }
        !self.scheduler.has_deferred_lookup()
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
        if let Some((command, index)) = self.remaining_keys {
            return Ok(self.start_key(command, index, input, room, turn));
        }
        let arguments = self.parser.get_arguments(input);
        if arguments.len() == 0 {
            return Ok(true);
        }
        let command = self.session.admit_command(arguments)?;
        self.has_writes &= !self.is_idle();
        self.is_range_read_waiting = match command {
            Command::Range(RangeCommand::Count | RangeCommand::Size) => true,
            Command::Range(RangeCommand::Range | RangeCommand::Scan) => !self.has_writes,
            _ => false,
        };
        let is_exec =
            command == Command::Local(LocalCommand::Exec) && self.session.is_in_transaction();
        let is_queued = self.session.queues_command(command);
        let (mut listing_plan, mut read_limit) = (None, None);
        let (mut request, source) = match command {
            _ if is_queued => return self.queue_command(command, input, room, turn),
            Command::Local(command) if !is_exec => {
                turn.buffer.clear();
                let started_at = Instant::now();
                let result = self.session.run_command(command, arguments, turn.shared, turn.buffer);
                turn.local_duration += started_at.elapsed();
                result?;
                self.replies.push_literal(turn.buffer);
                room.take_bytes(turn.buffer.len());
                self.is_closed |= command == LocalCommand::Quit;
                return Ok(true);
            }
            _ if !self.has_window(command, turn.grant, room) => return Ok(false),
            _ if self.get_pending_count() >= turn.grant.command_limit
                && !self.has_expired_input() =>
            {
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
            _ if self.scheduler.get_range_weight(RANGE_WEIGHT)
                >= turn.grant.window.max(2 * RANGE_WEIGHT) =>
            {
                return Ok(false);
            }
            Command::Range(command) => match parse_range_command(command, arguments)? {
                (request, plan @ Some(_)) => {
                    listing_plan = plan;
                    (request, Source::Planned)
                }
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
                if !self.check_batch_room(transaction.get_max_value_bytes(), room, turn) {
                    return Ok(false);
                }
                self.start_batch(transaction, false)
            }
            Command::Local(_) => {
                if !self.check_batch_room(self.session.get_max_value_bytes(), room, turn) {
                    read_limit = self.find_read_limit(room, turn.grant);
                    if read_limit.is_none() {
                        return Ok(false);
                    }
                    turn.lacks_batch_room = false;
                }
                let transaction = self.session.take_transaction()?;
                self.start_batch(*transaction, true)
            }
        };
        let mut reserved_bytes = self.estimate.get_reservation(&request);
        if let (Some(max_bytes), Request::Batch(batch)) = (read_limit, &mut request) {
            self.scheduler.set_limited_batch(Request::Batch(batch.clone()), reserved_bytes);
            batch.limit_read_bytes(max_bytes);
            reserved_bytes -= batch.get_operations().len() * MAX_VALUE_BYTES - max_bytes;
        }
        let read =
            if let Request::AtSnapshot(_, read) = &mut request { read } else { &mut request };
        let is_listing = matches!(read, Request::ListKeys { .. });
        if let Request::Scan { limit, .. } | Request::ListKeys { min_count: limit, .. } = read
            && reserved_bytes > room.free_bytes
            && !self.has_expired_input()
        {
            if !room.shortens_page {
                return Ok(false);
            }
            reserved_bytes = room.free_bytes;
            *limit = (*limit).min(match is_listing {
                true => get_listing_count(reserved_bytes),
                false => self.estimate.get_page_limit(reserved_bytes),
            });
        }
        let source = listing_plan.map_or(source, |plan| self.replies.push_plan(plan));
        self.replies.push_source(source, self.session.protocol);
        self.push_request(reserved_bytes, request, room, turn);
        Ok(true)
    }

    /// Starts the operation for argument `index` of `command`, and returns `true`, if the grant allows that.
    fn start_key(
        &mut self,
        command: KeysCommand,
        index: usize,
        input: &[u8],
        room: &mut Room,
        turn: &mut Turn<'_>,
    ) -> bool {
        if !self.has_window(Command::Keys(command), turn.grant, room) {
            return false;
        }
        let arguments = self.parser.get_arguments(input);
        let request = create_key_request(command, arguments.get(index));
        let later_count = arguments.len() - 1 - index;
        self.remaining_keys = (later_count > 0).then_some((command, index + 1));
        self.push_request(self.estimate.get_reservation(&request), request, room, turn);
        // That failure decides the reply, which one for each other key would delay.
        if self.has_expired_input() && self.remaining_keys.take().is_some() {
            self.replies.truncate_keys(index);
            turn.counters.expired_count += later_count as u64;
        }
        true
    }

    /// Returns whether a batch may start whose values can take `value_bytes`. Its results can be neither discarded nor
    /// shortened, and stay for as long as its client takes to read them.
    fn check_batch_room(&self, value_bytes: usize, room: &Room, turn: &mut Turn<'_>) -> bool {
        let has_room = value_bytes <= room.free_bytes
            || (room.shortens_page && value_bytes <= turn.grant.max_batch_value_bytes)
            || self.has_expired_input();
        turn.lacks_batch_room = !has_room;
        has_room
    }

    /// Returns the bytes of values with which the open transaction may run although it has no room for the largest ones.
    /// Only one that reads can run again if they do not suffice.
    #[cold]
    fn find_read_limit(&self, room: &Room, grant: Grant) -> Option<usize> {
        // Each key takes about this much while it is looked up, whatever its value.
        let min_bytes = self.session.get_max_value_bytes() / MAX_VALUE_BYTES * INLINE_VALUE_BYTES;
        let can_start = self.session.has_read_only_transaction()
            && room.shortens_page
            && self.scheduler.get_operation_count() == 0
            && 2 * min_bytes <= room.free_bytes.max(grant.max_batch_value_bytes);
        can_start.then(|| room.free_bytes.saturating_sub(min_bytes).max(min_bytes))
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
            Command::Range(RangeCommand::Count | RangeCommand::Size) => Some(Lane::Count),
            Command::Key(KeyCommand::Get | KeyCommand::Describe(_))
            | Command::Keys(_)
            | Command::Snapshot
            | Command::Range(_) => None,
            Command::Local(LocalCommand::Exec) if self.session.has_read_only_transaction() => {
                Some(Lane::ReadBatch)
            }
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
            turn.counters.expired_count += 1;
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
