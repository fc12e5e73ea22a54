//! Delegation: a worker that finds a leaf locked sends its operations to the holder, which commits
//! them with everyone else's. No worker is assigned a range, and any worker can still take any lock.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{LeaseId, SeededBug, Timestamp};
use farleaf_pool::Receiver;
use farleaf_pool::layout::Pointer;
use rustc_hash::FxHashMap;

use super::held::Slot;
use super::hints::Hints;
use super::message::{
    Message, decode_message, encode_answer, encode_release, encode_request, encode_write,
};
use super::operation::{Action, Answer, Operation, Origin, needs_lock};
use super::peer::{Peer, Sent};
use crate::key::Probe;
use crate::pending::{Lane, RequestId};
use crate::request::{Bytes, Cause, Response, Span};
use crate::tree::Tree;

/// An unused hint expires after this many linger times of a holder.
const HINT_LINGERS: u32 = 8;
/// Nearly every answer takes at most this long, unless the holder is overloaded.
const USUAL_ROUND_TRIPS: u32 = 16;
const MAX_MAILBOX_PAUSE: Duration = Duration::from_millis(8);

#[derive(Default)]
pub(crate) struct Delegation {
    pub(super) hints: RefCell<Hints>,
    peers: RefCell<FxHashMap<LeaseId, Peer>>,
    /// Operations of other workers that have no answer yet.
    unanswered_count: Cell<usize>,
    /// Writes of this worker since the load was last balanced.
    own_count: Cell<u32>,
    /// The time that the latest answer took.
    latency: Cell<Duration>,
    served_at: Cell<Timestamp>,
}

impl Delegation {
    #[inline]
    pub(super) fn count_own_operation(&self) {
        self.own_count.set(self.own_count.get().saturating_add(1));
    }

    pub(super) fn take_own_count(&self) -> u32 {
        self.own_count.take()
    }
}

impl Tree {
    pub(super) fn can_delegate_to(&self, holder: LeaseId) -> bool {
        holder != self.session.get_lease_id() && self.mailbox.is_peer_usable(holder)
    }

    pub(crate) fn has_remote_operations(&self) -> bool {
        self.delegation.unanswered_count.get() > 0
    }

    /// Remembers that `holder` has the leaf of `span`, and probably the keys down to `probe`.
    pub(super) fn add_hint(&self, holder: LeaseId, span: Option<&Span>, probe: Probe<'_>) {
        if let Some(span) = span {
            let low =
                Bytes::from_slice(if probe.is_before(&span.low) { probe.key } else { &span.low });
            let span = Span { low, high: span.high.clone() };
            self.delegation.hints.borrow_mut().add_hint(
                &span,
                holder,
                self.fabric.get_time(),
                Default::default(),
            );
        }
    }

    #[inline]
    pub(super) fn delegate_operation(&self, holder: LeaseId, operation: Operation) {
        let mut peers = self.delegation.peers.borrow_mut();
        let peer = peers.entry(holder).or_default();
        if peer.is_stalled(&self.session) && operation.is_write() {
            peer.withheld.push(operation);
        } else {
            self.send_operation(holder, peer, operation);
        }
    }

    fn send_operation(&self, holder: LeaseId, peer: &mut Peer, operation: Operation) {
        if self.set_may_apply(&operation, true) {
            let stream_offset =
                self.mailbox.send(holder, |stream| encode_request(stream, &operation.action));
            self.record_sent(peer, Sent::Operation(Box::new(operation)), stream_offset);
        }
    }

    /// Sends a new write straight from its request, if a hint names a responsive holder. Returns
    /// whether that has dealt with it.
    #[inline]
    pub(super) fn delegate_request(&self, id: RequestId) -> bool {
        let pending = &self.worker.pending;
        let Some(write) = pending.get_write(id) else { return true };
        let probe = Probe::at(&write.key);
        let holder = self.delegation.hints.borrow_mut().find_holder(probe, self.fabric.get_time());
        let Some(holder) =
            holder.filter(|_| !needs_lock(&write) && self.find_held_leaf(probe).is_none())
        else {
            return false;
        };
        drop(write);
        let mut peers = self.delegation.peers.borrow_mut();
        let peer = peers.entry(holder).or_default();
        if peer.is_stalled(&self.session) {
            return false;
        }
        if pending.set_may_have_applied(id, true)
            && let Some(write) = pending.get_write(id)
        {
            let stream_offset = self.mailbox.send(holder, |stream| encode_write(stream, &write));
            self.record_sent(peer, Sent::Request(id), stream_offset);
        }
        true
    }

    #[inline]
    fn record_sent(&self, peer: &mut Peer, sent: Sent, stream_offset: u64) {
        peer.add_sent(sent, stream_offset, self.fabric.get_time());
        self.update_statistics(|statistics| statistics.delegated_sent += 1);
    }

    /// Returns the operation of `sent`, unless its request has timed out.
    fn restore_operation(&self, sent: Sent) -> Option<Operation> {
        match sent {
            Sent::Request(id) => self.create_operation(id),
            Sent::Operation(operation) => Some(*operation),
        }
    }

    /// Returns how long to sleep between polls. When answers take far more round trips than usual, the
    /// holder is short of CPU time, and frequent polls and small chunks take still more of it. A worker
    /// that reads sends its frames anyway, and one that holds leaves must not keep their senders waiting.
    fn choose_mailbox_pause(&self) -> Duration {
        let delegation = &self.delegation;
        if self.worker.pending.get_running_count(Lane::Read) > 0
            || self.fabric.get_time() - delegation.served_at.get() < self.get_linger()
        {
            return Duration::ZERO;
        }
        let usual_latency = self.fabric.get_round_trip() * USUAL_ROUND_TRIPS;
        (delegation.latency.get().saturating_sub(usual_latency) / 4).min(MAX_MAILBOX_PAUSE)
    }

    fn send_withheld(&self, holder: LeaseId, peer: &mut Peer) {
        if !peer.withheld.is_empty() && !peer.is_stalled(&self.session) {
            self.fabric.count_event("delegation_resumed");
            for operation in std::mem::take(&mut peer.withheld) {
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
        self.delegation.unanswered_count.update(|count| count - 1);
        if let Some(peer) = self.delegation.peers.borrow_mut().get_mut(&sender) {
            let step = peer.count_answer(sequence);
            self.mailbox.send(sender, |stream| encode_answer(stream, step, was_held, answer));
        }
    }

    #[inline]
    fn handle_request(self: &Rc<Self>, sender: LeaseId, action: Action) {
        let (delegation, received_at) = (&self.delegation, self.fabric.get_time());
        let sequence = delegation.peers.borrow_mut().entry(sender).or_default().count_request();
        if sequence == 0 {
            self.mailbox.watch_peer(sender);
        }
        delegation.unanswered_count.update(|count| count + 1);
        delegation.served_at.set(received_at);
        self.update_statistics(|statistics| statistics.delegated_served += 1);
        let origin = Origin::Remote { sender, sequence, was_held: false, received_at };
        self.dispatch_operation(Operation::new(action, origin));
    }

    #[inline]
    fn handle_answer(self: &Rc<Self>, holder: LeaseId, step: i32, was_held: bool, answer: Answer) {
        let (delegation, now) = (&self.delegation, self.fabric.get_time());
        let take_answered = |peer: &mut Peer| peer.take_answered(step, now);
        let answered = delegation.peers.borrow_mut().get_mut(&holder).and_then(take_answered);
        let Some((sent, latency)) = answered else { return };
        latency.inspect(|&latency| delegation.latency.set(latency));
        // The usual answer changes no hint, so it needs no copy of the write.
        if was_held
            && let Sent::Request(id) = sent
            && let Answer::Written { applied, existed, previous: None } = answer
        {
            let response = Response::Written { applied, existed, previous: None };
            return self.worker.pending.complete(id, Ok(response), None);
        }
        let Some(operation) = self.restore_operation(sent) else { return };
        let probe = operation.action.get_probe();
        if let Answer::Declined { successor } = answer {
            let successor = successor.filter(|&it| self.can_delegate_to(it));
            delegation.hints.borrow_mut().replace_holder(probe, holder, successor);
        } else if !was_held {
            delegation.hints.borrow_mut().cut_hint(probe, holder);
        }
        self.deliver_answer(operation, answer);
    }

    /// Expires hints and operations. Returns the workers that have delegated since the last call,
    /// each with the number of operations that this one has delegated to it.
    pub(super) fn expire_delegations(self: &Rc<Self>) -> Vec<(LeaseId, u32)> {
        let hint_lifetime = self.get_linger() * HINT_LINGERS;
        self.delegation.hints.borrow_mut().remove_unused(self.fabric.get_time(), hint_lifetime);
        self.decline_stale_operations();
        // The pause ends unless further answers renew it.
        self.mailbox.set_pause(Duration::ZERO);
        let mut senders = Vec::new();
        for (&lease, peer) in self.delegation.peers.borrow_mut().iter_mut() {
            // Drops the operations that have timed out.
            peer.withheld.retain(|operation| self.set_may_apply(operation, false));
            self.send_withheld(lease, peer);
            let recent_count = std::mem::take(&mut peer.recent_count);
            if std::mem::take(&mut peer.is_sending) && self.can_delegate_to(lease) {
                senders.push((lease, recent_count));
            }
        }
        senders
    }

    /// Returns whether `operation` is remote and must no longer be applied: its sender has ended, or
    /// it has been here for half of the timeout. It could take effect after its sender has been
    /// recovered or has given up on it, and overwrite a later write.
    pub(super) fn is_stale(&self, operation: &Operation) -> bool {
        self.is_older_or_orphaned(operation, self.get_stale_age())
    }

    fn get_stale_age(&self) -> Duration {
        self.worker.options.timeout / 2
    }

    /// Returns whether a commit that has waited since it applied `operation` must be cancelled: the
    /// request has failed, its sender has ended, or it has been here for 3/4 of the timeout. That is
    /// later than [`Tree::is_stale`], so the commit of the remaining operations has time to finish.
    pub(super) fn is_expired(&self, operation: &Operation) -> bool {
        match operation.origin {
            Origin::Request(id) => !self.worker.pending.is_pending(id),
            _ => self.is_older_or_orphaned(operation, self.worker.options.timeout / 4 * 3),
        }
    }

    /// Returns whether `operation` is remote, and was received more than `max_age` ago or from a
    /// sender that has ended.
    fn is_older_or_orphaned(&self, operation: &Operation, max_age: Duration) -> bool {
        let Origin::Remote { sender, .. } = operation.origin else { return false };
        // An operation that is sent to an ended worker creates a new entry for it.
        operation.is_remote_and_older(max_age, self.fabric.get_time())
            || !self.delegation.peers.borrow().get(&sender).is_some_and(Peer::has_sent_request)
    }

    /// Declines the operations of `batch` that have become stale since the queue of `slot` was last
    /// pruned. Those of an ended sender are pruned at once.
    #[inline]
    pub(super) fn decline_overdue_operations(
        self: &Rc<Self>,
        slot: &Slot,
        batch: &mut Vec<Operation>,
    ) {
        let (max_age, now) = (self.get_stale_age(), self.fabric.get_time());
        for operation in batch.extract_if(.., |it| it.is_remote_and_older(max_age, now)) {
            self.decline_queued_operation(slot, operation);
        }
    }

    #[cold]
    fn decline_queued_operation(self: &Rc<Self>, slot: &Slot, operation: Operation) {
        self.fabric.count_event("stale_operation_declined");
        let successor = slot.span.borrow().is_some().then(|| self.session.get_lease_id());
        self.deliver_answer(operation, Answer::Declined { successor });
    }

    /// Returns the stale operations in the queues to their senders, which send them again or fail
    /// them as not applied. Drops the reads that nobody waits for.
    fn decline_stale_operations(self: &Rc<Self>) {
        for slot in self.held.slots.borrow().values() {
            slot.queue.borrow_mut().retain(|it| it.is_write() || self.set_may_apply(it, false));
            for operation in slot.queue.borrow_mut().extract_if(.., |it| self.is_stale(it)) {
                self.decline_queued_operation(slot, operation);
            }
        }
    }
}

impl Receiver for Tree {
    fn receive_bytes(self: Rc<Self>, sender: LeaseId, bytes: &[u8]) -> usize {
        let (mut rest, mut consumed_count) = (bytes, 0);
        while let Some(message) = decode_message(&mut rest) {
            consumed_count = bytes.len() - rest.len();
            match message {
                Message::Request(action) => self.handle_request(sender, action),
                // It has no answer, so no stream would end and remove an entry in `peers`.
                Message::Release(pointer) => self.request_release(pointer),
                Message::Answer { sequence_step, was_held, answer } => {
                    self.handle_answer(sender, sequence_step, was_held, answer)
                }
            }
        }
        if let Some(peer) = self.delegation.peers.borrow_mut().get_mut(&sender) {
            self.send_withheld(sender, peer);
        }
        self.mailbox.set_pause(self.choose_mailbox_pause());
        consumed_count
    }

    fn handle_peer_end(self: Rc<Self>, peer: LeaseId, unmarked_offset: u64) {
        self.delegation.hints.borrow_mut().remove_holder(peer);
        let mut ended = self.delegation.peers.borrow_mut().remove(&peer).unwrap_or_default();
        for (sent, stream_offset) in ended.take_unanswered() {
            let Some(operation) = self.restore_operation(sent) else { continue };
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
        ended.withheld.into_iter().for_each(|operation| self.retry_operation(operation));
        self.decline_stale_operations();
    }

    fn is_expecting_requests(&self) -> bool {
        // The hints of other workers outlast the locks of this one.
        !self.held.slots.borrow().is_empty()
            || self.fabric.get_time() - self.delegation.served_at.get() < self.get_linger()
    }

    fn visit_awaited_peers(&self, visit: &mut dyn FnMut(LeaseId)) {
        let peers = self.delegation.peers.borrow();
        peers.iter().filter(|(_, peer)| peer.has_unanswered()).for_each(|(&lease, _)| visit(lease));
    }
}
