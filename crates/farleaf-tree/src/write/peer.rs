//! The exchange with one other worker: the operations that await its answers, and the sequence
//! numbers of both directions.

use std::collections::VecDeque;
use std::time::Duration;

use farleaf_fabric::Timestamp;
use farleaf_pool::Session;

use super::operation::Operation;
use crate::pending::RequestId;

/// An operation that awaits its answer.
pub(super) enum Sent {
    /// The first attempt of a write, which the table of pending requests holds anyway.
    Request(RequestId),
    Operation(Box<Operation>),
}

struct SentOperation {
    sent: Sent,
    stream_offset: u64,
    sent_at: Timestamp,
}

#[derive(Default)]
pub(super) struct Peer {
    /// Operations sent from `first_sequence` on. Answered ones are `None`, and the first is not.
    sent: VecDeque<Option<SentOperation>>,
    /// Writes that wait while the peer is stalled. If it fails, their outcome is still known.
    pub(super) withheld: Vec<Operation>,
    first_sequence: u32,
    /// The first of `sent` is not late before this time, given the latency of its predecessor.
    expected_at: Timestamp,
    /// The peer has delegated something since the load was last balanced.
    pub(super) is_sending: bool,
    /// Operations sent to it since then, which are a sample of its load.
    pub(super) recent_count: u32,
    last_received_answer: u32,
    received_count: u32,
    last_sent_answer: u32,
}

impl Peer {
    /// Adds an operation whose request starts at `stream_offset` of the stream to the peer.
    #[inline]
    pub(super) fn add_sent(&mut self, sent: Sent, stream_offset: u64, sent_at: Timestamp) {
        self.recent_count = self.recent_count.saturating_add(1);
        self.sent.push_back(Some(SentOperation { sent, stream_offset, sent_at }));
    }

    /// Removes the operation that is `sequence_step` after the previously answered one. Returns it
    /// with its latency, if it was the oldest.
    #[inline]
    pub(super) fn take_answered(
        &mut self,
        sequence_step: i32,
        now: Timestamp,
    ) -> Option<(Sent, Option<Duration>)> {
        self.last_received_answer = self.last_received_answer.wrapping_add_signed(sequence_step);
        let index = self.last_received_answer.wrapping_sub(self.first_sequence) as usize;
        let SentOperation { sent, sent_at, .. } = self.sent.get_mut(index)?.take()?;
        let latency = (index == 0).then(|| now - sent_at);
        self.expected_at = latency.map_or(self.expected_at, |latency| now + latency);
        while self.sent.pop_front_if(|sent| sent.is_none()).is_some() {
            self.first_sequence = self.first_sequence.wrapping_add(1);
        }
        Some((sent, latency))
    }

    pub(super) fn has_unanswered(&self) -> bool {
        !self.sent.is_empty()
    }

    /// Removes the operations that have no answer, and returns them with their stream offsets.
    pub(super) fn take_unanswered(&mut self) -> impl Iterator<Item = (Sent, u64)> {
        self.sent.drain(..).flatten().map(|operation| (operation.sent, operation.stream_offset))
    }

    /// Returns whether the answer to the oldest operation is overdue. A holder that is only slow
    /// does not count: its senders would resume one after another, each with a burst of keys that
    /// are spread over the same leaves, and so with one commit per key.
    #[inline]
    pub(super) fn is_stalled(&self, session: &Session) -> bool {
        session.is_overdue(self.expected_at)
            && matches!(self.sent.front(), Some(Some(oldest)) if session.is_overdue(oldest.sent_at))
    }

    pub(super) fn has_sent_request(&self) -> bool {
        self.received_count != 0
    }

    /// Counts a request from the peer, and returns its sequence number.
    #[inline]
    pub(super) fn count_request(&mut self) -> u32 {
        let sequence = self.received_count;
        (self.received_count, self.is_sending) = (sequence.wrapping_add(1), true);
        sequence
    }

    /// Counts the answer to the request `sequence`, and returns its step from the previous answer.
    #[inline]
    pub(super) fn count_answer(&mut self, sequence: u32) -> i32 {
        sequence.wrapping_sub(std::mem::replace(&mut self.last_sent_answer, sequence)) as i32
    }
}
