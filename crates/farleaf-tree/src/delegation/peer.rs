//! The operations that await the answers of one holder.

use std::cell::Cell;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use farleaf_fabric::{LeaseId, Timestamp};
use farleaf_pool::Session;

use super::compression::PreviousPut;
use super::delegator::MAX_EXPECTED_BYTES;
use crate::action::Action;
use crate::context::Context;
use crate::format::block::Block;
use crate::message::{EXCESS_LATENCY_UNIT, RequestMessage, WorkerStatus};
use crate::operation::{Operation, OperationResult, Origin, Rejection};
use crate::pending::RequestId;
use crate::write_order::WriteOrder;

/// The window of a holder fills at most two commits.
const MAX_WINDOW_BYTES: usize = 2 << 20;
/// A shorter request counts as this much of a window, which also bounds the unknown outcomes after a failure.
const MIN_REQUEST_BYTES: u32 = 32;
/// An answer takes up to this many round trips of its holder. The window covers them, up to `MAX_HOLDER_LATENCY`.
const HOLDER_ROUND_TRIPS: u32 = 16;
const MAX_HOLDER_LATENCY: Duration = Duration::from_secs(1);

/// An operation for a holder.
pub(crate) enum Delegated {
    /// The first attempt of a write, which the table of pending requests holds anyway.
    Request(RequestId),
    Operation(Box<Operation>),
}

impl From<Operation> for Delegated {
    fn from(operation: Operation) -> Self {
        let flags = [&operation.is_direct, &operation.is_suspect, &operation.was_parked];
        let is_first_attempt =
            operation.retry_count.get() == 0 && !flags.into_iter().any(Cell::get);
        match *operation.get_origin() {
            Origin::Request(id) if is_first_attempt && operation.is_write() => Self::Request(id),
            _ => Self::Operation(Box::new(operation)),
        }
    }
}

impl Delegated {
    /// Returns the operation, unless its request has timed out. A new one has the current stamp of `order`.
    pub(crate) fn into_operation(self, context: &Context, order: &WriteOrder) -> Option<Operation> {
        match self {
            Self::Request(id) => Operation::for_request(context, id, order),
            Self::Operation(operation) => Some(*operation),
        }
    }

    pub(super) fn get_request_id(&self) -> Option<RequestId> {
        match self {
            Self::Request(id) => Some(*id),
            Self::Operation(operation) => match *operation.get_origin() {
                Origin::Request(id) => Some(id),
                _ => None,
            },
        }
    }

    /// Returns whether `result` is a possible answer to this operation.
    #[inline]
    fn accepts_result(&self, result: &OperationResult, session: &Session) -> bool {
        let read = match self {
            Self::Operation(operation) if !operation.is_write() => Some(operation.get_action()),
            _ => None,
        };
        match result {
            OperationResult::Declined(_) => true,
            OperationResult::Written { .. } | OperationResult::Rejected(Rejection::Blocked) => {
                !matches!(read, Some(Action::Read { .. }))
            }
            OperationResult::Sum(_)
            | OperationResult::Rejected(_)
            | OperationResult::NoWritableNode
            | OperationResult::NodesClaimed => read.is_none(),
            OperationResult::Block(bytes) => {
                let Some(Action::Read { probe, .. }) = read else { return false };
                Block::parse(bytes)
                    .is_some_and(|block| block.is_excerpt_for(probe, |node| session.has_node(node)))
            }
        }
    }
}

struct SentOperation {
    sent: Delegated,
    end_offset: u64,
    byte_count: u32,
    sent_at: Timestamp,
}

#[derive(Default)]
pub(super) struct Peer {
    /// Operations sent from `first_sequence` on. Answered ones are `None`, and the first is not.
    sent: VecDeque<Option<SentOperation>>,
    pub(super) has_withheld_writes: bool,
    /// The holder from which it has taken over withheld writes, and the time of that.
    pub(super) predecessor: Option<(LeaseId, Timestamp)>,
    /// As in [`WorkerStatus`].
    pub(super) excess_latency: Duration,
    first_sequence: u64,
    last_answered: u64,
    /// The operations before this sequence number have been withdrawn.
    withdrawn_end: u64,
    /// When the last answer arrived, and how long the predecessor of the first of `sent` had taken.
    answered_at: Timestamp,
    latency: Duration,
    unanswered_count: u64,
    /// The total length of the requests that have no answer.
    unanswered_bytes: usize,
    /// The same for those that were answered since `window_updated_at`.
    answered_bytes: usize,
    /// By how much the window exceeds its minimum.
    window_growth_bytes: f32,
    window_updated_at: Timestamp,
    /// How long the links of the holder make its answers take, and until when that report counts.
    link_latency: (Duration, Timestamp),
    /// A moving average of the bytes per answer.
    answer_length: f32,
    /// The ticks that have arrived since the last echo.
    pub(super) unechoed_count: u64,
    /// The status of this worker that was sent last.
    pub(super) status: Option<WorkerStatus>,
    pub(super) previous_put: PreviousPut,
}

impl Peer {
    /// Appends the messages that bring the peer's knowledge of this worker up to date.
    #[inline]
    pub(super) fn encode_updates(&mut self, stream: &mut Vec<u8>, status: WorkerStatus) {
        if self.unechoed_count > 0 {
            RequestMessage::Echo(std::mem::take(&mut self.unechoed_count)).encode(stream);
        }
        if self.status.replace(status) != Some(status) {
            RequestMessage::Status(status).encode(stream);
        }
    }

    /// Adds an operation whose request is at `offsets` of the stream to the peer.
    #[inline]
    pub(super) fn add_sent(&mut self, sent: Delegated, offsets: Range<u64>, sent_at: Timestamp) {
        let (end_offset, byte_count) =
            (offsets.end, MIN_REQUEST_BYTES.max((offsets.end - offsets.start) as u32));
        self.unanswered_bytes += byte_count as usize;
        self.unanswered_count += 1;
        self.sent.push_back(Some(SentOperation { sent, end_offset, byte_count, sent_at }));
    }

    /// Removes the operation that is `sequence_step` after the previously answered one. Returns `None`
    /// and changes nothing if there is none, or `result` does not fit it.
    #[inline]
    pub(super) fn take_answered(
        &mut self,
        sequence_step: i64,
        result: &OperationResult,
        session: &Session,
    ) -> Option<Delegated> {
        let sequence = self.last_answered.wrapping_add_signed(sequence_step);
        let index = sequence.wrapping_sub(self.first_sequence) as usize;
        let SentOperation { sent, byte_count, sent_at, .. } =
            self.sent.get_mut(index)?.take_if(|it| it.sent.accepts_result(result, session))?;
        self.last_answered = sequence;
        self.unanswered_count -= 1;
        self.unanswered_bytes -= byte_count as usize;
        self.answered_bytes += byte_count as usize;
        if index == 0 {
            self.latency = session.fabric.get_time() - sent_at;
            while self.sent.pop_front_if(|sent| sent.is_none()).is_some() {
                self.first_sequence += 1;
            }
        }
        Some(sent)
    }

    pub(super) fn get_unanswered_count(&self) -> u64 {
        self.unanswered_count
    }

    /// Returns when the oldest operation without an answer was sent.
    pub(super) fn get_oldest_send_time(&self) -> Option<Timestamp> {
        Some(self.sent.front()?.as_ref()?.sent_at)
    }

    pub(super) fn list_unanswered_requests(&self) -> impl Iterator<Item = RequestId> {
        self.sent.iter().flatten().filter_map(|operation| operation.sent.get_request_id())
    }

    /// Records that the slowest link of the holder has a round trip of `link_delay`.
    pub(super) fn record_link_delay(&mut self, link_delay: Duration, now: Timestamp) {
        let latency = MAX_HOLDER_LATENCY.min(link_delay * HOLDER_ROUND_TRIPS);
        if latency >= self.link_latency.0 || now > self.link_latency.1 {
            self.link_latency = (latency, now + latency);
        }
    }

    /// Adds the requests that have been answered since the last call to the window. Earlier ones count less, by a
    /// factor of e for each `target_latency`, and so do those that have taken longer than that.
    pub(super) fn update_window(&mut self, now: Timestamp, target_latency: Duration) {
        let (latency, expires_at) = self.link_latency;
        let target_latency =
            if now <= expires_at { latency.max(target_latency) } else { target_latency };
        let elapsed = now - std::mem::replace(&mut self.window_updated_at, now);
        let weight = target_latency.div_duration_f32(self.latency).min(1.0);
        self.window_growth_bytes *= (-elapsed.div_duration_f32(target_latency)).exp();
        self.window_growth_bytes += std::mem::take(&mut self.answered_bytes) as f32 * weight;
    }

    /// Sets `excess_latency`. The oldest withheld write has `withheld_age`.
    pub(super) fn measure_latency(&mut self, withheld_age: Duration, target_latency: Duration) {
        let excess = withheld_age + self.latency.saturating_sub(target_latency);
        self.excess_latency =
            EXCESS_LATENCY_UNIT * excess.div_duration_f32(EXCESS_LATENCY_UNIT) as u32;
    }

    /// Returns whether an answer has arrived at `time` or later.
    pub(super) fn has_answered_since(&self, time: Timestamp) -> bool {
        self.answered_at >= time
    }

    /// Returns whether a further write may be sent. The window is `min_window_bytes`, plus the requests that the
    /// holder has answered recently. So its queue is as long as it can commit in a few cycles, whatever its speed.
    #[inline]
    pub(super) fn has_room(&self, session: &Session, min_window_bytes: usize) -> bool {
        let window_bytes =
            MAX_WINDOW_BYTES.min(min_window_bytes + self.window_growth_bytes as usize);
        self.unanswered_bytes < window_bytes
            && self.unanswered_count * self.estimate_answer_length() < MAX_EXPECTED_BYTES as u64
            && !self.is_stalled(session)
    }

    /// Records that `byte_count` bytes have brought `answer_count` answers.
    pub(super) fn record_answers(&mut self, byte_count: usize, answer_count: u64, now: Timestamp) {
        if answer_count > 0 {
            self.answered_at = now;
            self.answer_length +=
                (byte_count as f32 / answer_count as f32 - self.answer_length) / 4.0;
        }
    }

    /// Returns the bytes that one answer probably does not exceed on average.
    #[inline]
    pub(super) fn estimate_answer_length(&self) -> u64 {
        (self.answer_length * 1.25) as u64 + 1
    }

    /// Returns the end of the operations to withdraw, if `is_pending` newly fails for one of them.
    pub(super) fn withdraw_requests(
        &mut self,
        is_pending: impl Fn(RequestId) -> bool,
    ) -> Option<u64> {
        let has_returned = |operation: &Option<SentOperation>| {
            operation
                .as_ref()
                .and_then(|it| it.sent.get_request_id())
                .is_some_and(|id| !is_pending(id))
        };
        let end = self.first_sequence + self.sent.iter().rposition(has_returned)? as u64 + 1;
        (end > self.withdrawn_end).then(|| {
            self.withdrawn_end = end;
            end
        })
    }

    /// Removes the operations that have no answer, and returns them with the stream offsets of their ends.
    pub(super) fn take_unanswered(&mut self) -> impl Iterator<Item = (Delegated, u64)> {
        self.sent.drain(..).flatten().map(|operation| (operation.sent, operation.end_offset))
    }

    /// Returns whether the answer to the oldest operation is overdue. A holder that is only slow
    /// does not count: its senders would resume one after another, each with a burst of keys that
    /// are spread over the same leaves, and so with one commit per key.
    #[inline]
    pub(super) fn is_stalled(&self, session: &Session) -> bool {
        session.is_overdue(self.answered_at)
            && session.fabric.get_time() > self.answered_at + self.latency
            && self.get_oldest_send_time().is_some_and(|sent_at| session.is_overdue(sent_at))
    }
}
