//! The commands of one connection, from request bytes to reply bytes, without I/O.

mod start;

use std::net::SocketAddr;
use std::time::Instant;

use farleaf::{Bytes, Cause, Request, Response};

pub(crate) use self::start::{Room, StopReason, Turn};
use crate::admission::MAX_WINDOW;
use crate::admission::large_reads::{MIN_LARGE_READ_BYTES, get_sample_key_count};
use crate::commands::KeysCommand;
use crate::parser::{Discarder, Parser};
use crate::replies::{PipelineBounds, Replies};
use crate::reservation::{SizeEstimate, measure_result, truncate_page};
use crate::scheduler::{OperationResult, Scheduler, Sequence, Step};
use crate::session::Session;
use crate::shared::Shared;
use crate::timeouts::ReadTimer;

/// No command starts while the pending ones have reserved this much memory.
const MAX_OPERATION_BYTES: usize = 64 << 20;
// A pending operation can name one that is a whole window older than the oldest.
const _: () = assert!(2 * MAX_WINDOW <= Sequence::MAX as usize);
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

pub(crate) struct Pipeline {
    parser: Parser,
    /// Set while the request at the start of the input is dropped as it arrives.
    discarder: Option<Discarder>,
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
    is_closed: bool,
    /// Whether the end of the open transaction closes it.
    closes_after_transaction: bool,
    /// Whether the next command reads a range and has found no room. Earlier counts may take any time to make that.
    /// A page does not wait for them on a connection that [writes](Self::has_writes), whose later writes would run late.
    pub(crate) is_range_read_waiting: bool,
    /// Whether a write has started since the pipeline was idle.
    pub(crate) has_writes: bool,
}

impl Pipeline {
    pub(crate) fn new(shared: &Shared, address: SocketAddr) -> Self {
        Self {
            parser: Parser::default(),
            discarder: None,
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
            is_closed: false,
            closes_after_transaction: false,
            is_range_read_waiting: false,
            has_writes: false,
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

    /// Returns whether the oldest command is a [large read](crate::admission::large_reads), judged by its results so far.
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

    /// Returns the memory for the arguments of the request at the start of the input.
    #[inline]
    pub(crate) fn get_parser_bytes(&self) -> usize {
        self.parser.get_capacity_bytes()
    }

    /// Returns the length of the parsed part of that request.
    #[inline]
    pub(crate) fn get_request_length(&self) -> usize {
        self.parser.get_length()
    }

    /// Returns whether that request is complete, and has keys that have not started.
    #[inline]
    pub(crate) fn has_remaining_keys(&self) -> bool {
        self.remaining_keys.is_some()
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

    /// As [`Pipeline::close`], once no transaction is open. A client that reconnects between `MULTI` and `EXEC` would
    /// send its remaining commands without `MULTI`.
    pub(crate) fn close_after_transaction(&mut self) {
        match self.session.is_in_transaction() {
            true => self.closes_after_transaction = true,
            false => self.close(),
        }
    }

    /// Returns whether [`Pipeline::close_after_transaction`] has found a transaction open.
    pub(crate) fn has_delayed_close(&self) -> bool {
        self.closes_after_transaction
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

    /// Frees the memory of the incomplete request at the start of the input, which has expired. It fails once the rest
    /// has arrived.
    #[cold]
    pub(crate) fn discard_request(&mut self) {
        (self.parser, self.discarder) = (Parser::default(), Some(Discarder::default()));
    }

    /// Returns whether the rest of such a request has yet to arrive.
    pub(crate) fn is_discarding(&self) -> bool {
        self.discarder.is_some()
    }

    /// Lets the commands run that begin after the next `max_length` bytes of input.
    pub(crate) fn limit_expired_input(&mut self, max_length: usize) {
        self.expired_length = self.expired_length.min(max_length);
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
        if self.scheduler.exceeds_batch_limit(sequence, &result) {
            return self.scheduler.defer_batch();
        }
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
        let may_resend = self.session.may_resend_pipelines();
        let bounds = PipelineBounds {
            may_start_anywhere: may_resend,
            may_continue: has_unread_commands
                || (may_resend && self.burst_length >= MIN_DIVIDED_BYTES),
        };
        let reply_count = self.replies.get_reply_count();
        self.replies.encode_complete(&mut self.scheduler, bounds, output, max_length);
        if self.replies.get_reply_count() < reply_count {
            self.read_timer.stop();
        }
    }

    pub(crate) fn shrink_buffers(&mut self) {
        self.parser.shrink_buffers();
        self.replies.shrink_buffers();
        self.scheduler.shrink_buffers();
    }
}
