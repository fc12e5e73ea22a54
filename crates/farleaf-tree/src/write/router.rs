//! Routing an operation to a leaf that this worker holds, to the holder of the leaf, or to a lock.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::task;

use farleaf_fabric::{Notify, Purpose};
use farleaf_pool::Inbox;
use farleaf_pool::layout::Pointer;
use smallvec::SmallVec;

use super::batch::BatchCommitter;
use super::block::BlockWriter;
use super::combiner::Combiner;
use crate::context::{Context, deref_to_context};
use crate::delegation::{Delegator, ParkedWrites, Responder, WithheldWrites};
use crate::key::Probe;
use crate::locks::{LockTable, NodeLockState};
use crate::operation::{Operation, Redirect, Sender};
use crate::pending::RequestId;
use crate::range_map::PREFETCH_GROUP;
use crate::request::Span;
use crate::structure::Structure;

/// After this many retries an operation is declined if it is remote, and otherwise ignores hints.
pub(super) const MAX_RETRY_COUNT: u8 = 12;

/// The write path of one session.
pub(crate) struct Writer {
    context: Rc<Context>,
    pub(super) structure: Rc<Structure>,
    pub(super) locks: Rc<LockTable>,
    pub(super) inbox: Rc<Inbox>,
    pub(super) delegator: Rc<Delegator>,
    pub(super) responder: Rc<Responder>,
    pub(super) combiner: Rc<Combiner>,
    block_writer: BlockWriter,
    retries: RefCell<Vec<Operation>>,
    /// The writes that wait for room in the queue of a tail of this worker.
    local_writes: RefCell<WithheldWrites>,
    pub(super) is_polling: Cell<bool>,
    pub(super) is_stopped: Cell<bool>,
    pub(super) polled: Notify,
}

deref_to_context!(Writer);

impl Writer {
    pub(crate) fn start(
        context: Rc<Context>,
        structure: Rc<Structure>,
        inbox: Rc<Inbox>,
        delegator: Rc<Delegator>,
        responder: Rc<Responder>,
    ) -> Rc<Self> {
        let committer = BatchCommitter {
            context: context.clone(),
            structure: structure.clone(),
            inbox: inbox.clone(),
            responder: responder.clone(),
            parked: ParkedWrites::new(responder.clone(), structure.locks.order.clone()),
        };
        let combiner = Combiner::start(committer, delegator.clone());
        let writer = Rc::new(Self {
            block_writer: BlockWriter::new(context.clone(), structure.clone(), combiner.clone()),
            combiner,
            locks: structure.locks.clone(),
            context,
            structure,
            inbox,
            delegator,
            responder,
            retries: RefCell::default(),
            local_writes: RefCell::default(),
            is_polling: Cell::default(),
            is_stopped: Cell::default(),
            polled: Notify::default(),
        });
        writer.spawner.spawn(Purpose::Mailbox.instrument(writer.clone().serve_requests()));
        writer.spawner.spawn(writer.clone().reroute_misrouted());
        writer.spawner.spawn(writer.clone().revisit_waiting_operations());
        writer.spawner.spawn(writer.clone().retry_after_failed_holders());
        writer.spawner.spawn(writer.clone().retry_refused_writes());
        writer
    }

    /// Starts up to `PREFETCH_GROUP` pending writes, whose cache misses overlap.
    pub(crate) fn start_writes(self: &Rc<Self>, ids: &[RequestId]) {
        // If this worker holds a leaf after all, the answer corrects the hint.
        let holders =
            self.worker.pending.with_write_keys(ids, |probes| self.delegator.find_holders(probes));
        let (mut held_ids, mut leaves) =
            (SmallVec::<[_; PREFETCH_GROUP]>::new(), SmallVec::<[_; PREFETCH_GROUP]>::new());
        for (&id, holder) in ids.iter().zip(holders) {
            if let Some(holder) = holder {
                self.delegator.send_request(holder, id);
                // The holder may make this worker its successor.
                self.inbox.expect_contention();
            } else if let Some(state) = self.start_unless_held(id, leaves.last()) {
                held_ids.push(id);
                leaves.push(state);
            }
        }
        let mut leaves = leaves.iter();
        Operation::visit_requests(self, &held_ids, &self.locks.order, |operation| {
            self.route_to_leaf(leaves.next().expect("each write has a leaf"), operation)
        });
        self.start_block_writes();
    }

    /// Starts the write `id`, whose holder is unknown, or else returns its leaf if this worker holds that. It is often
    /// the `previous` leaf.
    #[inline]
    fn start_unless_held(
        self: &Rc<Self>,
        id: RequestId,
        previous: Option<&Rc<NodeLockState>>,
    ) -> Option<Rc<NodeLockState>> {
        let write = self.worker.pending.get_write(id)?;
        let probe = Probe::at(&write.key);
        let previous = previous.filter(|state| state.covers(probe)).cloned();
        if let Some(state) = previous.or_else(|| self.locks.find_held_leaf(probe)) {
            return Some(state);
        }
        let is_block_write = self.block_writer.accepts_write(write.to_ref());
        drop(write);
        match is_block_write {
            true => self.block_writer.enqueue_write(id),
            false => self.route_request(id),
        }
        None
    }

    /// Starts the withheld writes whose holders have room, for as long as `can_start` holds.
    pub(crate) fn start_withheld_writes(self: &Rc<Self>, can_start: impl Fn() -> bool) {
        let (pending, mut retries) = (&self.worker.pending, self.retries.borrow_mut());
        self.delegator.start_withheld_writes(&can_start, &mut retries);
        let find_leaf = |id| self.locks.find_held_leaf(Probe::at(&pending.get_write(id)?.key));
        let is_admitted = |id| {
            can_start()
                && find_leaf(id).is_none_or(|it| self.combiner.queues.admit_local_write(&it, true))
        };
        while let Some(write) = self.local_writes.borrow_mut().pop_write(pending, is_admitted) {
            let Some(operation) = write.into_operation(self, &self.locks.order) else { continue };
            match self.locks.find_held_leaf(operation.get_probe()) {
                Some(state) => self.combiner.enqueue_operations(&state, [operation]),
                None => retries.push(operation),
            }
        }
        retries.drain(..).for_each(|operation| self.retry_operation(operation));
    }

    pub(crate) fn get_withheld_count(&self) -> usize {
        self.delegator.get_withheld_count() + self.local_writes.borrow().get_length()
    }

    /// Starts the writes to cold leaves for which there is room.
    #[inline]
    fn start_block_writes(self: &Rc<Self>) {
        self.block_writer.start_writes(|id| self.route_request(id));
    }

    /// Returns whether a further write to a cold leaf may wait for `member`.
    #[inline]
    pub(crate) fn has_room(&self, member: usize) -> bool {
        self.block_writer.has_room(member)
    }

    /// Advances the writes to cold leaves whose replies have arrived.
    pub(crate) fn poll_block_writes(self: &Rc<Self>, context: &mut task::Context<'_>) {
        self.block_writer.poll_writes(context);
        self.start_block_writes();
    }

    #[inline]
    pub(super) fn route_request(self: &Rc<Self>, id: RequestId) {
        if let Some(operation) = Operation::for_request(self, id, &self.locks.order) {
            self.route_operation(operation);
        }
    }

    /// Completes the delegated operations whose answers have arrived, and retries the declined ones.
    pub(crate) fn receive_answers(self: &Rc<Self>) {
        let mut retries = self.retries.borrow_mut();
        self.delegator.receive_answers(&mut retries);
        retries.drain(..).for_each(|operation| self.retry_operation(operation));
    }

    /// Forgets the requests that have timed out. It must follow at once when one has.
    pub(crate) fn drop_timed_out_writes(&self) {
        self.delegator.withdraw_timed_out();
        self.local_writes.borrow_mut().drop_failed_writes(&self.worker.pending);
        self.combiner.queues.prune_queues();
    }

    #[inline]
    pub(super) fn route_operation(self: &Rc<Self>, operation: Operation) {
        let Some(operation) = self.route_to_known_holder(operation) else { return };
        let route = self.worker.cache.borrow().find_unmarked_route(0, operation.get_probe());
        match route {
            Some(route) => self.route_to_pointer(route.child.pointer, operation),
            None => self.reroute_operations(vec![operation], None),
        }
    }

    /// Returns the operation if this worker should lock its leaf, which it does not hold.
    #[inline]
    pub(super) fn route_to_known_holder(
        self: &Rc<Self>,
        operation: Operation,
    ) -> Option<Operation> {
        let probe = operation.get_probe();
        if let Some(state) = self.locks.find_held_leaf(probe) {
            self.route_to_leaf(&state, operation);
            return None;
        }
        let may_follow_hint =
            !operation.is_direct.get() && operation.retry_count.get() < MAX_RETRY_COUNT;
        let destination = may_follow_hint.then(|| self.delegator.find_holder(probe)).flatten();
        let redirect = match (operation.get_remote(), destination) {
            (None, Some(destination)) => {
                self.delegator.send_operation(destination, operation);
                return None;
            }
            (None, None) => return Some(operation),
            (Some(_), _)
                if operation.is_redirected()
                    // Its leaf was not kept until the echo, and each new lock would need another one.
                    && (!operation.was_parked.get() || operation.get_slow_delay().is_some())
                    && self.may_hold_leaves()
                    && !self.delegator.is_handed_off(probe) =>
            {
                return Some(operation);
            }
            // A declined operation could find the leaf locked by the next block write each time.
            (Some(_), None) if let Some(state) = self.find_block_write(probe) => {
                self.route_to_leaf(&state, operation);
                return None;
            }
            // A holder that took further locks for its senders would collect every range.
            (Some(_), _) => (self.delegator.find_successor(probe))
                .or_else(|| self.locks.find_next_held_key(probe).map(Redirect::LockBelow))
                .unwrap_or(Redirect::Lock),
        };
        self.responder.decline_operation(operation, redirect);
        None
    }

    /// Tells `sender` the span from the leaf of `key` to the tail that it was split off, if this worker has both
    /// and serves other workers on them.
    #[cold]
    pub(super) fn answer_range_query(&self, sender: &Sender, key: &[u8]) {
        let find_span = || {
            let leaf = self.locks.find_held_leaf(Probe::at(key)).filter(|it| !it.is_tail())?;
            let range = leaf.hot_range.borrow().clone()?;
            let [_, remote_count] = range.operation_counts.get();
            let tail = self.locks.find_state(range.tail).filter(|_| remote_count > 0)?;
            let high = tail.get_span().filter(|_| tail.get_successor().is_none())?.high;
            Some(Span { low: leaf.get_span()?.low, high })
        };
        if let Some(span) = find_span().filter(|span| !Probe::at(key).is_after(&span.high)) {
            self.responder.announce_range(sender, span);
        }
    }

    /// Returns the state of the leaf of `probe`, if a block write may be using it.
    #[cold]
    fn find_block_write(&self, probe: Probe<'_>) -> Option<Rc<NodeLockState>> {
        let route = self.worker.cache.borrow().find_unmarked_route(0, probe)?;
        let state = self.locks.find_unqueued_state(route.child.pointer)?;
        (!self.delegator.is_handed_off(probe)).then_some(state)
    }

    pub(super) fn route_to_pointer(self: &Rc<Self>, pointer: Pointer, operation: Operation) {
        if !self.block_writer.start_rerouted(&operation, pointer) {
            self.route_to_leaf(&self.locks.get_state(pointer), operation);
        }
    }

    #[inline]
    fn may_serve_leaf(&self, state: &NodeLockState) -> bool {
        self.may_hold_leaves() && !state.is_yielding(self.fabric.get_time())
    }

    /// The sender of a write waits for a shard without a backup itself, and so knows the outcome.
    #[inline]
    pub(super) fn accepts_remote_writes(&self, state: &NodeLockState) -> bool {
        self.may_serve_leaf(state) && self.session.has_backup(state.pointer.node)
    }

    #[inline]
    pub(super) fn route_to_leaf(self: &Rc<Self>, state: &Rc<NodeLockState>, operation: Operation) {
        if operation.is_remote()
            && !(if operation.is_write() {
                self.accepts_remote_writes(state)
            } else {
                self.may_serve_leaf(state)
            })
        {
            let is_handed_off = state.get_successor().is_some();
            let redirect =
                is_handed_off.then(|| self.delegator.find_successor(operation.get_probe()));
            self.responder
                .decline_operation(operation, redirect.flatten().unwrap_or(Redirect::Lock));
            return self.locks.release_if_unused(state);
        }
        if operation.is_remote() {
            state
                .was_handed_over
                .update(|it| it || (!state.is_held_leaf() && operation.is_redirected()));
        } else if operation.is_write() {
            let mut local_writes = self.local_writes.borrow_mut();
            if !self.combiner.queues.admit_local_write(state, local_writes.is_empty()) {
                self.fabric.count_event("write_withheld");
                return local_writes.push_write(operation.into(), &self.worker.pending);
            }
        }
        self.combiner.enqueue_operations(state, [operation]);
    }
}
