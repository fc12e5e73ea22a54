//! The sending side of delegation. Operations that need another route are returned to the caller.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{LeaseId, SeededBug, Timestamp};
use farleaf_pool::{Outbox, PeerEnd};
use rustc_hash::FxHashMap;

use super::hints::{Destination, Hints};
use super::peer::{Delegated, Peer};
use super::withheld::WithheldWrites;
use crate::admission::Admission;
use crate::context::{Context, deref_to_context};
use crate::delay::{MAX_HOLDER_DELAY, MIN_SLOW_DELAY};
use crate::key::Probe;
use crate::message::{AnswerMessage, MAX_MESSAGE_BYTES, RequestMessage, WorkerStatus};
use crate::operation::{
    Operation, OperationResult, Origin, Redirect, RetryCause, complete_request,
};
use crate::range_map::PREFETCH_GROUP;
use crate::request::{Bytes, Cause, Span};
use crate::write_order::WriteOrder;

/// A holder declines the operations that return a value while this many bytes of its answers wait for their ring.
pub(super) const MAX_BACKLOG_BYTES: usize = 128 << 10;
/// Writes are withheld from a holder while the answers that it probably owes have this length, which fills two of
/// the largest rings.
pub(super) const MAX_EXPECTED_BYTES: usize = 512 << 10;
/// A write through the proxy takes two passes of the mailbox, between which the proxy keeps its leaf. It keeps only
/// about this many, so more writes would be declined again and again.
const MAX_PROXY_REQUEST_COUNT: usize = 1024;

pub(crate) struct Delegator {
    context: Rc<Context>,
    pub(super) admission: Rc<Admission>,
    pub(super) outbox: Rc<Outbox>,
    pub(super) order: Rc<WriteOrder>,
    pub(super) hints: RefCell<Hints>,
    pub(super) peers: RefCell<FxHashMap<LeaseId, Peer>>,
    /// By holder. Each is in `peers`.
    pub(super) withheld: RefCell<FxHashMap<LeaseId, WithheldWrites>>,
    /// The writes whose holder has failed or lost their hint. They get a new route once they are admitted.
    pub(super) released: RefCell<WithheldWrites>,
    /// The holders whose answers have just named a successor, each with that one.
    handoffs: RefCell<Vec<(LeaseId, LeaseId)>>,
    pub(super) status: Cell<WorkerStatus>,
}

deref_to_context!(Delegator);

impl Delegator {
    pub(crate) fn new(
        context: Rc<Context>,
        outbox: Rc<Outbox>,
        order: Rc<WriteOrder>,
        admission: Rc<Admission>,
    ) -> Rc<Self> {
        let (hints, peers, withheld, released, handoffs, status) = Default::default();
        Rc::new(Self {
            context,
            admission,
            outbox,
            order,
            hints,
            peers,
            withheld,
            released,
            handoffs,
            status,
        })
    }

    pub(crate) fn can_delegate_to(&self, holder: LeaseId) -> bool {
        holder != self.session.get_lease_id() && self.outbox.is_peer_usable(holder)
    }

    /// Returns the worker that probably holds the leaf of `probe`, or else the one that locks it for this one.
    #[inline]
    pub(crate) fn find_holder(&self, probe: Probe<'_>) -> Option<Destination> {
        let now = self.fabric.get_time();
        self.hints.borrow_mut().find_holder(probe, now).or_else(|| self.get_proxy())
    }

    /// As [`Delegator::find_holder`] for up to [`PREFETCH_GROUP`] probes, whose cache misses overlap.
    #[inline]
    pub(crate) fn find_holders(
        &self,
        probes: &[Probe<'_>],
    ) -> [Option<Destination>; PREFETCH_GROUP] {
        let (holders, proxy) = (
            self.hints.borrow_mut().find_holders(probes, self.fabric.get_time()),
            self.get_proxy(),
        );
        holders.map(|holder| holder.or(proxy))
    }

    /// Returns the proxy, unless this worker has a backlog and is slow only by a moderate delay of its links.
    #[inline]
    fn get_proxy(&self) -> Option<Destination> {
        let holder = self.worker.proxy.get()?;
        let is_used = self.worker.pending.get_request_count() <= MAX_PROXY_REQUEST_COUNT
            || self.status.get().peak_delay > MAX_HOLDER_DELAY
            || self.worker.delays.get_persistent().pause > MIN_SLOW_DELAY;
        is_used.then_some(Destination { holder, is_redirected: true })
    }

    /// Returns the workers that this one has delegated to.
    pub(super) fn list_holders(&self) -> Vec<LeaseId> {
        self.peers.borrow().keys().copied().collect()
    }

    /// Records the round trip that `holder` reports for its slowest link.
    pub(super) fn record_link_delay(&self, holder: LeaseId, link_delay: Duration) {
        if let Some(peer) = self.peers.borrow_mut().get_mut(&holder) {
            peer.record_link_delay(link_delay, self.fabric.get_time());
        }
    }

    /// Returns whether `holder` has answered an operation at `time` or later.
    pub(super) fn has_answered_since(&self, holder: LeaseId, time: Timestamp) -> bool {
        self.peers.borrow().get(&holder).is_some_and(|peer| peer.has_answered_since(time))
    }

    /// Returns the age of the oldest operation that `holder` has not answered.
    pub(super) fn get_wait_time(&self, holder: LeaseId) -> Option<Duration> {
        Some(self.fabric.get_time() - self.peers.borrow().get(&holder)?.get_oldest_send_time()?)
    }

    /// Returns the age of the oldest write that waits for `holder`, including its waits for earlier holders.
    pub(super) fn get_write_age(&self, holder: LeaseId) -> Option<Duration> {
        let peers = self.peers.borrow();
        let ids = peers.get(&holder)?.list_unanswered_requests();
        let oldest = ids.filter_map(|id| self.worker.pending.get_submission_time(id)).min()?;
        Some(self.fabric.get_time() - oldest)
    }

    /// Returns the holders that have left an operation unanswered for more than `min_wait_time`.
    pub(super) fn list_awaited_holders(&self, min_wait_time: Duration) -> Vec<LeaseId> {
        let is_awaited = |&holder: &LeaseId| self.get_wait_time(holder) > Some(min_wait_time);
        self.peers.borrow().keys().copied().filter(is_awaited).collect()
    }

    /// Returns the redirect for an operation at `probe`, if its range has just been handed off.
    pub(crate) fn find_successor(&self, probe: Probe<'_>) -> Option<Redirect> {
        let successor = self.hints.borrow_mut().find_successor(probe, self.fabric.get_time())?;
        Some(Redirect::Successor(Box::new(successor)))
    }

    /// Returns whether this worker has just handed off the range of `probe`. Some senders may still take it
    /// for the successor of the holder before it.
    pub(crate) fn is_handed_off(&self, probe: Probe<'_>) -> bool {
        self.hints.borrow_mut().is_handed_off(probe, self.fabric.get_time())
    }

    /// Remembers that `holder` has the leaf of `span`, and probably the keys down to `probe`. Asks it for the rest
    /// of its hot range, so that a sender that is behind the tail needs no attempt on each leaf. An operation for
    /// `holder` must follow.
    pub(crate) fn add_hint(&self, holder: LeaseId, span: &Span, probe: Probe<'_>) {
        let (mut hints, now) = (self.hints.borrow_mut(), self.fabric.get_time());
        if hints.find_holder(probe, now).is_some_and(|known| known.holder == holder) {
            return;
        }
        let low = Bytes::from_slice(if probe.is_before(&span.low) { probe.key } else { &span.low });
        let span = Span { low, high: span.high.clone() };
        hints.add_hint(&span, holder, now, Timestamp(0));
        drop(hints);
        self.adopt_writes(holder, None);
        if !self.peers.borrow().get(&holder).is_some_and(|peer| peer.is_stalled(&self.session)) {
            let query = RequestMessage::RangeQuery(&span.low);
            self.outbox.send_request(holder, 0, |stream| query.encode(stream));
        }
    }

    /// Completes the operations whose answers have arrived, and adds those that need a new route to
    /// `retries`.
    pub(crate) fn receive_answers(&self, retries: &mut Vec<Operation>) {
        let (mut peers, mut echo_requesters) = (self.peers.borrow_mut(), Vec::new());
        self.outbox.receive_answers(|holder, bytes| {
            let peer = peers.entry(holder).or_default();
            let initial_count = peer.get_unanswered_count();
            let (consumed_count, needs_echo) = self.handle_answers(holder, peer, bytes, retries);
            echo_requesters.extend(needs_echo.then_some(holder));
            peer.record_answers(
                consumed_count,
                initial_count - peer.get_unanswered_count(),
                self.fabric.get_time(),
            );
            let (now, target_latency) =
                (self.fabric.get_time(), self.admission.get_lock_cache_time());
            peer.update_window(now, target_latency);
            let withheld = peer
                .has_withheld_writes
                .then(|| Some(self.withheld.borrow().get(&holder)?.get_age(now)));
            peer.measure_latency(withheld.flatten().unwrap_or_default(), target_latency);
            (consumed_count, peer.get_unanswered_count() * peer.estimate_answer_length())
        });
        for holder in echo_requesters {
            self.send_updates(holder, peers.entry(holder).or_default());
        }
        drop(peers);
        for (holder, successor) in self.handoffs.take() {
            self.adopt_writes(successor, Some(holder));
        }
    }

    /// Returns the length of the whole messages in `bytes`, and whether one has asked for an echo.
    fn handle_answers(
        &self,
        holder: LeaseId,
        peer: &mut Peer,
        bytes: &[u8],
        retries: &mut Vec<Operation>,
    ) -> (usize, bool) {
        let (mut rest, mut consumed_count, mut is_echo_requested) = (bytes, 0, false);
        while let Some(message) = AnswerMessage::decode(&mut rest) {
            match Some(message).filter(AnswerMessage::is_valid) {
                Some(AnswerMessage::Tick { step, needs_echo }) => {
                    peer.unechoed_count = peer.unechoed_count.saturating_add(step);
                    is_echo_requested |= needs_echo;
                }
                Some(AnswerMessage::Range(span)) => {
                    self.fabric.count_event("range_learned");
                    self.hints.borrow_mut().add_range(&span, holder, self.fabric.get_time());
                }
                Some(AnswerMessage::Result { sequence_step, result })
                    if let Some(sent) =
                        peer.take_answered(sequence_step, &result, &self.session) =>
                {
                    retries.extend(self.handle_result(holder, sent, result));
                }
                _ => {
                    self.report_invalid_message(holder);
                    break;
                }
            }
            consumed_count = bytes.len() - rest.len();
        }
        if bytes.len() - consumed_count > MAX_MESSAGE_BYTES {
            self.report_invalid_message(holder);
        }
        (consumed_count, is_echo_requested)
    }

    /// Completes `sent`, or returns it if it needs a new route.
    #[inline]
    fn handle_result(
        &self,
        holder: LeaseId,
        sent: Delegated,
        result: OperationResult,
    ) -> Option<Operation> {
        match (sent, result) {
            (sent, OperationResult::Declined(redirect)) => {
                return self.handle_decline(holder, sent, redirect);
            }
            (Delegated::Request(id), result) => complete_request(self, id, result),
            (Delegated::Operation(operation), result) => operation.complete_locally(self, result),
        }
        None
    }

    /// Returns the operation of `sent`, unless its request has timed out.
    #[cold]
    fn handle_decline(
        &self,
        holder: LeaseId,
        sent: Delegated,
        redirect: Redirect,
    ) -> Option<Operation> {
        let operation = sent.into_operation(self, &self.order)?;
        let (probe, mut hints) = (operation.get_probe(), self.hints.borrow_mut());
        match redirect {
            Redirect::Retry => {}
            Redirect::Lock => hints.cut_hint(probe, holder, None),
            Redirect::LockBelow(key) => hints.cut_hint(probe, holder, Some(key)),
            // The successor of this worker has found the tail still locked.
            Redirect::Successor(successor)
                if successor.0 == self.session.get_lease_id()
                    && hints.is_handed_off(probe, self.fabric.get_time()) => {}
            Redirect::Successor(successor) => {
                let ((successor, span), now) = (*successor, self.fabric.get_time());
                // The holder keeps the leaves that it has split off.
                hints.shorten_hint(probe, holder, &span.low);
                if self.can_delegate_to(successor) {
                    hints.add_hint(&span, successor, now, now + self.session.get_overdue_time());
                    let mut handoffs = self.handoffs.borrow_mut();
                    if !handoffs.contains(&(holder, successor)) {
                        handoffs.push((holder, successor));
                    }
                }
            }
        }
        operation.count_retry(&self.fabric, RetryCause::Declined);
        Some(operation)
    }

    /// Waits until a holder has been fenced. Fails the writes that it may have applied, and returns
    /// the other operations.
    pub(crate) async fn wait_for_failed_holder(&self) -> Vec<Operation> {
        let PeerEnd { peer: holder, answers, consumed_offset } =
            self.outbox.wait_for_peer_end().await;
        let (mut peer, mut retries) =
            (self.peers.borrow_mut().remove(&holder).unwrap_or_default(), Vec::new());
        self.handle_answers(holder, &mut peer, &answers, &mut retries);
        self.hints.borrow_mut().remove_holder(holder);
        self.worker.proxy.update(|proxy| proxy.filter(|&proxy| proxy != holder));
        for (sent, end_offset) in peer.take_unanswered() {
            let Some(operation) = sent.into_operation(self, &self.order) else { continue };
            match *operation.get_origin() {
                // A request that was consumed only in part has had no visible effect.
                Origin::Request(id) if end_offset <= consumed_offset => {
                    self.fabric.count_event("holder_failed_after_reading");
                    self.worker.pending.fail(id, Cause::HolderFailed);
                }
                _ => {
                    operation.count_retry(&self.fabric, RetryCause::HolderFailed);
                    operation.is_suspect.set(!self.fabric.has_bug(SeededBug("trust-unmarked")));
                    retries.push(operation);
                }
            }
        }
        if let Some(mut writes) = self.withheld.borrow_mut().remove(&holder) {
            writes.move_writes(&mut self.released.borrow_mut(), |_| true);
        }
        retries
    }

    /// Withdraws the requests that have timed out. It must run before any further echo is sent.
    pub(crate) fn withdraw_timed_out(&self) {
        let pending = &self.worker.pending;
        self.released.borrow_mut().drop_failed_writes(pending);
        self.withheld.borrow_mut().values_mut().for_each(|it| it.drop_failed_writes(pending));
        for (&holder, peer) in self.peers.borrow_mut().iter_mut() {
            if let Some(end) = peer.withdraw_requests(|id| pending.is_pending(id))
                && !self.fabric.has_bug(SeededBug("echo-without-withdrawal"))
            {
                self.fabric.count_event("request_withdrawn");
                let message = RequestMessage::Withdrawal(end);
                self.outbox.send_request(holder, 0, |stream| message.encode(stream));
            }
        }
    }
}
