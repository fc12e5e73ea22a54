//! Delegation: a worker that finds a leaf locked sends its operations to the holder, which commits
//! them with everyone else's. No worker is assigned a range, and any worker can still take any lock.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{LeaseId, SeededBug, Timestamp};
use farleaf_pool::Receiver;
use farleaf_pool::layout::Pointer;
use rustc_hash::FxHashMap;

use super::message::{Message, decode_message, encode_answer, encode_release, encode_request};
use super::operation::{Action, Answer, Operation, Origin};
use crate::key::{Probe, join_key};
use crate::range_map::RangeMap;
use crate::request::{Bytes, Cause, Span};
use crate::tree::Tree;

/// An unused hint expires after this many linger times of a holder.
const HINT_LINGERS: u32 = 8;
const BALANCE_INTERVAL: Duration = Duration::from_millis(100);
/// A worker hands off a leaf only if it commits this many operations per second beyond its own.
/// Each handoff makes every sender read the leaf again and wait several round trips.
const MIN_HANDOFF_SURPLUS: f32 = 30_000.0;
const CONGESTED_RUN_COUNT: usize = 8;
const MAX_HANDOFF_ROUND_TRIP: Duration = Duration::from_millis(15);

/// The worker that probably holds the leaves from `low` to the high fence that the hint is under.
struct Hint {
    low: Bytes,
    holder: LeaseId,
    used_at: Timestamp,
}

struct SentOperation {
    operation: Operation,
    stream_offset: u64,
    sent_at: Timestamp,
}

/// Both directions of the exchange with one other worker.
#[derive(Default)]
struct Peer {
    /// Operations sent from `first_sequence` on. Answered ones are `None`, and the first is not.
    sent: VecDeque<Option<SentOperation>>,
    /// Writes that wait while the peer is stalled. If it fails, their outcome is still known.
    deferred: Vec<Operation>,
    first_sequence: u32,
    last_received_answer: u32,
    received_count: u32,
    last_sent_answer: u32,
}

#[derive(Default)]
pub(crate) struct Delegation {
    hints: RefCell<RangeMap<Hint>>,
    peers: RefCell<FxHashMap<LeaseId, Peer>>,
    /// Operations of other workers that have no answer yet.
    unanswered_count: Cell<usize>,
    /// Writes of this worker since the load was last balanced.
    own_count: Cell<u32>,
    declined_at: Cell<Option<Timestamp>>,
}

impl Delegation {
    #[inline]
    pub(super) fn count_own_operation(&self) {
        self.own_count.set(self.own_count.get().saturating_add(1));
    }
}

impl Tree {
    pub(super) fn can_delegate_to(&self, holder: LeaseId) -> bool {
        holder != self.session.get_lease_id() && self.mailbox.is_peer_usable(holder)
    }

    /// Waits a random time before a lock attempt that follows a decline. A holder hands off several
    /// leaves at once, and the first sender to hear of it would otherwise take them all.
    pub(super) async fn stagger_takeover(&self) {
        let is_recent = |time| self.fabric.get_time() - time < self.fabric.get_round_trip() * 2;
        if self.delegation.declined_at.get().is_some_and(is_recent) {
            self.session.back_off(2).await;
        }
    }

    pub(crate) fn has_remote_operations(&self) -> bool {
        self.delegation.unanswered_count.get() > 0
    }

    /// Remembers that `holder` has the leaf of `span`, and probably the keys down to `probe`.
    pub(super) fn add_hint(&self, holder: LeaseId, span: Option<&Span>, probe: Probe<'_>) {
        if let Some(span) = span {
            let low =
                Bytes::from_slice(if probe.is_before(&span.low) { probe.key } else { &span.low });
            self.delegation
                .hints
                .borrow_mut()
                .insert(&span.high, Hint { low, holder, used_at: self.fabric.get_time() });
        }
    }

    /// Delegates a local operation if a hint covers it. Otherwise returns it.
    #[inline]
    pub(super) fn delegate_by_hint(self: &Rc<Self>, operation: Operation) -> Option<Operation> {
        if operation.is_direct || operation.is_remote() {
            return Some(operation);
        }
        let (mut hints, probe) = (self.delegation.hints.borrow_mut(), operation.action.get_probe());
        let Some(hint) = hints.find_mut(probe).filter(|hint| !probe.is_before(&hint.low)) else {
            return Some(operation);
        };
        hint.used_at = self.fabric.get_time();
        self.delegate_operation(hint.holder, operation);
        None
    }

    #[inline]
    pub(super) fn delegate_operation(&self, holder: LeaseId, operation: Operation) {
        let mut peers = self.delegation.peers.borrow_mut();
        let peer = peers.entry(holder).or_default();
        if self.is_stalled(peer) && matches!(operation.action, Action::Write(_)) {
            peer.deferred.push(operation);
        } else {
            self.send_operation(holder, peer, operation);
        }
    }

    #[inline]
    fn send_operation(&self, holder: LeaseId, peer: &mut Peer, operation: Operation) {
        if self.set_may_apply(&operation, true) {
            let stream_offset =
                self.mailbox.send(holder, |stream| encode_request(stream, &operation.action));
            let sent_at = self.fabric.get_time();
            peer.sent.push_back(Some(SentOperation { operation, stream_offset, sent_at }));
            self.update_statistics(|statistics| statistics.delegated_sent += 1);
        }
    }

    /// Returns whether the answer to the oldest operation at `peer` is overdue.
    #[inline]
    fn is_stalled(&self, peer: &Peer) -> bool {
        matches!(peer.sent.front(), Some(Some(oldest)) if self.session.is_overdue(oldest.sent_at))
    }

    fn send_deferred(&self, holder: LeaseId, peer: &mut Peer) {
        if !peer.deferred.is_empty() && !self.is_stalled(peer) {
            self.fabric.count_event("delegation_resumed");
            for operation in std::mem::take(&mut peer.deferred) {
                self.send_operation(holder, peer, operation);
            }
        }
    }

    pub(super) fn send_release(&self, holder: LeaseId, pointer: Pointer) {
        self.mailbox.send(holder, |stream| encode_release(stream, pointer));
    }

    #[inline]
    pub(super) fn send_answer(
        &self,
        sender: LeaseId,
        sequence: u32,
        was_held: bool,
        answer: &Answer,
    ) {
        self.delegation.unanswered_count.set(self.delegation.unanswered_count.get() - 1);
        if let Some(peer) = self.delegation.peers.borrow_mut().get_mut(&sender) {
            let step = sequence
                .wrapping_sub(std::mem::replace(&mut peer.last_sent_answer, sequence))
                as i32;
            self.mailbox.send(sender, |stream| encode_answer(stream, step, was_held, answer));
        }
    }

    #[inline]
    fn handle_message(self: &Rc<Self>, sender: LeaseId, message: Message) {
        let mut peers = self.delegation.peers.borrow_mut();
        match message {
            Message::Request(action) => {
                let peer = peers.entry(sender).or_default();
                let sequence = peer.received_count;
                peer.received_count = sequence.wrapping_add(1);
                drop(peers);
                self.delegation.unanswered_count.set(self.delegation.unanswered_count.get() + 1);
                self.update_statistics(|statistics| statistics.delegated_served += 1);
                self.dispatch_operation(Operation::new(
                    action,
                    Origin::Remote { sender, sequence, was_held: false },
                ));
            }
            // It has no answer, so no stream would end and remove an entry in `peers`.
            Message::Release(pointer) => {
                drop(peers);
                self.request_release(pointer);
            }
            Message::Answer { sequence_step, was_held, answer } => {
                let Some(peer) = peers.get_mut(&sender) else { return };
                peer.last_received_answer =
                    peer.last_received_answer.wrapping_add_signed(sequence_step);
                let index = peer.last_received_answer.wrapping_sub(peer.first_sequence) as usize;
                let Some(SentOperation { operation, .. }) =
                    peer.sent.get_mut(index).and_then(Option::take)
                else {
                    return;
                };
                while peer.sent.pop_front_if(|sent| sent.is_none()).is_some() {
                    peer.first_sequence = peer.first_sequence.wrapping_add(1);
                }
                drop(peers);
                if answer == Answer::Declined {
                    self.delegation.declined_at.set(Some(self.fabric.get_time()));
                }
                if !was_held || answer == Answer::Declined {
                    self.correct_hint(
                        sender,
                        operation.action.get_probe(),
                        answer == Answer::Declined,
                    );
                }
                self.deliver_answer(operation, answer);
            }
        }
    }

    /// Drops the hint of a holder that has declined, or cuts off the keys that it did not hold.
    fn correct_hint(&self, holder: LeaseId, probe: Probe<'_>, is_declined: bool) {
        let mut hints = self.delegation.hints.borrow_mut();
        let Some(cursor) = hints.seek(probe) else { return };
        if hints.get(cursor).holder != holder || probe.is_before(&hints.get(cursor).low) {
            return;
        }
        if is_declined {
            hints.remove(cursor);
        } else if let Some(hint) = hints.find_mut(probe) {
            hint.low = join_key(probe.key, &[0]);
        }
    }

    /// Expires hints, and hands a leaf to the other workers while this one commits much more than
    /// it submits. Otherwise the holder of the first leaf would inherit every run.
    pub(crate) async fn balance_delegation(self: Rc<Self>) {
        loop {
            let interval = BALANCE_INTERVAL.max(self.get_linger());
            self.session.sleep_coarsely(interval).await;
            let (now, hint_lifetime) = (self.fabric.get_time(), self.get_linger() * HINT_LINGERS);
            self.delegation.hints.borrow_mut().retain(|hint| now - hint.used_at < hint_lifetime);
            for (&holder, peer) in self.delegation.peers.borrow_mut().iter_mut() {
                // Drops the operations that have timed out.
                peer.deferred.retain(|operation| self.set_may_apply(operation, false));
                self.send_deferred(holder, peer);
            }

            let runs = self.take_run_loads();
            let own_count = self.delegation.own_count.take();
            let mut surplus =
                runs.iter().map(|run| run.1).sum::<u32>().saturating_sub(own_count + own_count / 4);
            let first_index = self.fabric.choose_index(runs.len().max(1));
            let mut kept_count = runs.len();
            // In a congested network every holder works off bursts, and a handoff only adds traffic.
            // But a holder of many runs may itself be why its round trip is long.
            let is_congested = self.fabric.get_round_trip() > MAX_HANDOFF_ROUND_TRIP;
            let min_kept_count = if is_congested { CONGESTED_RUN_COUNT } else { 1 };
            for &(pointer, count) in runs[first_index..].iter().chain(&runs[..first_index]) {
                // Handing off a run that is larger than the surplus would only move the imbalance.
                let is_overloaded = surplus as f32 >= MIN_HANDOFF_SURPLUS * interval.as_secs_f32();
                if is_overloaded && kept_count > min_kept_count && count <= surplus {
                    self.fabric.count_event("leaf_handed_off");
                    self.request_release(pointer);
                    (surplus, kept_count) = (surplus - count, kept_count - 1);
                }
            }
        }
    }

    /// Returns the last leaf of each contended run, with the operations of the whole run.
    fn take_run_loads(&self) -> Vec<(Pointer, u32)> {
        let slots = self.held.slots.borrow();
        let runs = slots
            .values()
            .filter_map(|slot| slot.run.borrow().clone().filter(|run| run.tail == slot.pointer));
        runs.map(|run| (run.tail, run.operation_count.take())).filter(|run| run.1 > 0).collect()
    }
}

impl Receiver for Tree {
    fn receive_bytes(self: Rc<Self>, sender: LeaseId, bytes: &[u8]) -> usize {
        let (mut rest, mut consumed_count) = (bytes, 0);
        while let Some(message) = decode_message(&mut rest) {
            consumed_count = bytes.len() - rest.len();
            self.handle_message(sender, message);
        }
        if let Some(peer) = self.delegation.peers.borrow_mut().get_mut(&sender) {
            self.send_deferred(sender, peer);
        }
        consumed_count
    }

    fn handle_peer_end(self: Rc<Self>, peer: LeaseId, unmarked_offset: u64) {
        self.delegation.hints.borrow_mut().retain(|hint| hint.holder != peer);
        let Peer { sent, deferred, .. } =
            self.delegation.peers.borrow_mut().remove(&peer).unwrap_or_default();
        for SentOperation { operation, stream_offset, .. } in sent.into_iter().flatten() {
            match operation.origin {
                Origin::Request(id) if stream_offset < unmarked_offset => {
                    self.fabric.count_event("holder_failed_after_reading");
                    self.worker.pending.fail(id, Cause::HolderFailed);
                }
                _ => {
                    self.fabric.count_event("holder_failed_before_reading");
                    let is_suspect = !self.fabric.has_bug(SeededBug("trust-unmarked"));
                    self.retry_operation(Operation { is_suspect, ..operation });
                }
            }
        }
        deferred.into_iter().for_each(|operation| self.retry_operation(operation));
    }
}
