//! When the [`Delegator`] sends an operation, and when it withholds a write.
//!
//! A write is withheld while its holder is stalled, its [window](Peer::has_room) is full, or earlier writes wait.

use std::time::Duration;

use farleaf_fabric::{FormatLevel, LeaseId};

use super::hints::Destination;
use super::peer::{Delegated, Peer};
use super::{Delegator, WithheldWrites};
use crate::action::Action;
use crate::key::Probe;
use crate::message::WorkerStatus;
use crate::operation::Operation;
use crate::pending::RequestId;
use crate::request::Bytes;

/// The writes that move to a successor wait for at most this long for the answers of its predecessor.
pub(crate) const MAX_DECLINE_TIME: Duration = Duration::from_millis(500);

impl Delegator {
    /// Sends a new write straight from its request, or withholds it.
    #[inline]
    pub(crate) fn send_request(&self, destination: Destination, id: RequestId) {
        self.send_or_withhold(destination, Delegated::Request(id));
    }

    /// Sends an operation of this worker. A write may be withheld.
    pub(crate) fn send_operation(&self, destination: Destination, operation: Operation) {
        debug_assert!(!operation.is_remote(), "a holder never forwards");
        if operation.is_write() {
            return self.send_or_withhold(destination, operation.into());
        }
        let mut peers = self.peers.borrow_mut();
        self.send_message(
            destination,
            peers.entry(destination.holder).or_default(),
            operation.into(),
        );
    }

    #[inline]
    fn send_or_withhold(&self, destination: Destination, write: Delegated) {
        let mut peers = self.peers.borrow_mut();
        let peer = peers.entry(destination.holder).or_default();
        if !peer.has_withheld_writes && self.has_room(peer) {
            return self.send_message(destination, peer, write);
        }
        self.fabric.count_event("write_withheld");
        let mut withheld = self.withheld.borrow_mut();
        withheld.entry(destination.holder).or_default().push_write(write, &self.worker.pending);
        self.report_withheld_writes(destination.holder, peer, true);
    }

    #[inline]
    fn has_room(&self, peer: &Peer) -> bool {
        peer.has_room(&self.session, self.admission.get_min_window_bytes())
    }

    /// Sends `operation`, unless it has timed out.
    #[inline]
    fn send_message(&self, destination: Destination, peer: &mut Peer, operation: Delegated) {
        let (Destination { holder, is_redirected }, pending) = (destination, &self.worker.pending);
        let mut send_action = |action: Action<'_>| {
            self.outbox.send_request(holder, peer.estimate_answer_length(), |stream| {
                peer.encode_updates(stream, self.get_status(peer));
                match self.session.get_format_level() >= FormatLevel::LEVEL_5 {
                    true => peer.previous_put.encode_action(action, stream, is_redirected),
                    false => action.encode(stream, is_redirected),
                }
            })
        };
        let offsets = match &operation {
            &Delegated::Request(id)
                if pending.set_may_have_applied(id, true)
                    && let Some(write) = pending.get_write(id) =>
            {
                send_action(Action::Write(write.to_ref()))
            }
            Delegated::Operation(it) if it.set_may_apply(self, true) => {
                send_action(it.get_action())
            }
            _ => return,
        };
        self.update_statistics(|statistics| statistics.delegated_sent += 1);
        peer.add_sent(operation, offsets, self.fabric.get_time());
    }

    #[inline]
    fn get_status(&self, peer: &Peer) -> WorkerStatus {
        let has_backlog = peer.has_withheld_writes || self.admission.has_backlog();
        let (excess_latency, timeout) = (peer.excess_latency, self.worker.options.timeout);
        let status = WorkerStatus { has_backlog, excess_latency, timeout, ..self.status.get() };
        match self.session.get_format_level() >= FormatLevel::LEVEL_5 {
            true => status,
            false => status.reduce_to_level_4(),
        }
    }

    /// Sends `holder` the latest echo and the status of this worker, without an operation.
    pub(super) fn send_updates(&self, holder: LeaseId, peer: &mut Peer) {
        self.outbox.send_request(holder, 0, |it| peer.encode_updates(it, self.get_status(peer)));
    }

    /// Tells `holder` at once if `has_withheld_writes` has changed, since no operation may follow.
    fn report_withheld_writes(&self, holder: LeaseId, peer: &mut Peer, has_withheld_writes: bool) {
        if std::mem::replace(&mut peer.has_withheld_writes, has_withheld_writes)
            != has_withheld_writes
        {
            self.send_updates(holder, peer);
        }
    }

    pub(crate) fn get_withheld_count(&self) -> usize {
        let count: usize = self.withheld.borrow().values().map(WithheldWrites::get_length).sum();
        count + self.released.borrow().get_length()
    }

    /// Returns the destination of the pending write `id`, if its hint names `holder`.
    fn find_destination(&self, id: RequestId, holder: LeaseId) -> Option<Destination> {
        let destination = self.find_holder(Probe::at(&self.worker.pending.get_write(id)?.key));
        destination.filter(|it| it.holder == holder)
    }

    /// Moves the waiting writes whose hints now name `holder` to its queue, so that no later write precedes them there.
    /// They are the released ones, and those that are withheld from its `predecessor`.
    pub(super) fn adopt_writes(&self, holder: LeaseId, predecessor: Option<LeaseId>) {
        let (mut withheld, mut peers) = (self.withheld.borrow_mut(), self.peers.borrow_mut());
        let (mut adopted, mut released) =
            (withheld.remove(&holder).unwrap_or_default(), self.released.borrow_mut());
        let initial_count = adopted.get_length();
        let is_adopted = |id| self.find_destination(id, holder).is_some();
        let source = predecessor.and_then(|it| withheld.get_mut(&it));
        for writes in source.into_iter().chain([&mut *released]) {
            if writes.check_sample(is_adopted) {
                self.fabric.count_event("withheld_writes_moved");
                writes.move_writes(&mut adopted, is_adopted);
            }
        }
        let peer = peers.entry(holder).or_default();
        if adopted.get_length() > initial_count {
            peer.predecessor = predecessor.map(|it| (it, self.fabric.get_time()));
        }
        if !adopted.is_empty() || peer.has_withheld_writes {
            self.report_withheld_writes(holder, peer, true);
            withheld.insert(holder, adopted);
        }
    }

    /// Sends the withheld writes whose holders have room, for as long as `can_start` holds. Adds those that
    /// need a new route to `retries`.
    pub(crate) fn start_withheld_writes(
        &self,
        can_start: impl Fn() -> bool,
        retries: &mut Vec<Operation>,
    ) {
        let (pending, mut peers) = (&self.worker.pending, self.peers.borrow_mut());
        while let Some(write) = self.released.borrow_mut().pop_write(pending, |_| can_start()) {
            retries.extend(write.into_operation(self, &self.order));
        }
        self.withheld.borrow_mut().retain(|&holder, writes| {
            // The writes that a predecessor has yet to decline are older, and would leave a gap.
            let predecessor = peers.get(&holder).and_then(|peer| peer.predecessor);
            if let Some((predecessor, adopted_at)) = predecessor
                && let Some(peer) =
                    peers.get(&predecessor).filter(|it| !it.is_stalled(&self.session))
                && peer.get_oldest_send_time().is_some_and(|time| time < adopted_at)
                && self.fabric.get_time() < adopted_at + MAX_DECLINE_TIME
            {
                return true;
            }
            let peer = peers.entry(holder).or_default();
            peer.predecessor = None;
            while self.has_room(peer)
                && let Some(write) = writes.pop_write(pending, |_| can_start())
            {
                match write.get_request_id().and_then(|id| self.find_destination(id, holder)) {
                    Some(destination) => self.send_message(destination, peer, write),
                    None => retries.extend(write.into_operation(self, &self.order)),
                }
            }
            self.report_withheld_writes(holder, peer, !writes.is_empty());
            !writes.is_empty()
        });
    }

    /// Returns the high fence and the holder of each hint whose holder is stalled while writes wait for it.
    pub(crate) fn list_stalled_hints(&self) -> Vec<(Bytes, LeaseId)> {
        let peers = self.peers.borrow();
        let mut holders: Vec<_> = self.withheld.borrow().keys().copied().collect();
        holders.retain(|holder| peers[holder].is_stalled(&self.session));
        if holders.is_empty() {
            return Vec::new();
        }
        self.fabric.count_event("holder_stalled");
        self.hints.borrow().list_fences(&holders, self.fabric.get_time())
    }

    /// Forgets the hints of `list_stalled_hints` that no longer hold, and releases the writes that wait for a stalled
    /// holder without a hint.
    pub(crate) fn forget_hints(&self, hints: impl Iterator<Item = (Bytes, LeaseId)>) {
        for (high, holder) in hints {
            self.hints.borrow_mut().cut_hint(Probe::below(&high), holder, None);
        }
        for (&holder, writes) in self.withheld.borrow_mut().iter_mut() {
            if self.peers.borrow()[&holder].is_stalled(&self.session) {
                let is_released = |id| self.find_destination(id, holder).is_none();
                writes.move_writes(&mut self.released.borrow_mut(), is_released);
            }
        }
    }
}
