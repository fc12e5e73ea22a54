//! The operations that await the answers of one holder.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use farleaf_fabric::Timestamp;
use farleaf_pool::Session;

use crate::action::Action;
use crate::format::block::Block;
use crate::message::{RequestMessage, WorkerStatus};
use crate::operation::{Operation, OperationResult, Origin, Rejection};
use crate::pending::RequestId;

/// An operation that awaits its answer.
pub(super) enum Sent {
    /// The first attempt of a write, which the table of pending requests holds anyway.
    Request(RequestId),
    Operation(Box<Operation>),
}

impl Sent {
    fn get_request_id(&self) -> Option<RequestId> {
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
    sent: Sent,
    end_offset: u64,
    byte_count: u32,
    sent_at: Timestamp,
}

#[derive(Default)]
pub(super) struct Peer {
    /// Operations sent from `first_sequence` on. Answered ones are `None`, and the first is not.
    sent: VecDeque<Option<SentOperation>>,
    /// Writes that wait while the peer is stalled or has a backlog. If it fails, their outcome is still known.
    pub(super) withheld: Vec<Operation>,
    first_sequence: u64,
    last_answered: u64,
    /// The operations before this sequence number have been withdrawn.
    withdrawn_end: u64,
    /// When the predecessor of the first of `sent` was answered, and how long that had taken.
    answered_at: Timestamp,
    latency: Duration,
    unanswered_count: u64,
    /// The total length of the requests that have no answer.
    pub(super) unanswered_bytes: usize,
    /// A moving average of the bytes per answer.
    answer_length: f32,
    /// The ticks that have arrived since the last echo.
    pub(super) unechoed_count: u64,
    /// The status of this worker that was sent last.
    pub(super) status: Option<WorkerStatus>,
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
    pub(super) fn add_sent(&mut self, sent: Sent, offsets: Range<u64>, sent_at: Timestamp) {
        let (end_offset, byte_count) = (offsets.end, (offsets.end - offsets.start) as u32);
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
    ) -> Option<Sent> {
        let sequence = self.last_answered.wrapping_add_signed(sequence_step);
        let index = sequence.wrapping_sub(self.first_sequence) as usize;
        let SentOperation { sent, byte_count, sent_at, .. } =
            self.sent.get_mut(index)?.take_if(|it| it.sent.accepts_result(result, session))?;
        self.last_answered = sequence;
        self.unanswered_count -= 1;
        self.unanswered_bytes -= byte_count as usize;
        if index == 0 {
            let now = session.fabric.get_time();
            (self.answered_at, self.latency) = (now, now - sent_at);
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

    /// Records that `byte_count` bytes have brought `answer_count` answers.
    pub(super) fn record_answers(&mut self, byte_count: usize, answer_count: u64) {
        if answer_count > 0 {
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
    pub(super) fn take_unanswered(&mut self) -> impl Iterator<Item = (Sent, u64)> {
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
