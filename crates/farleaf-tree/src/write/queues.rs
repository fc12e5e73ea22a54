//! The operations that wait for each leaf, and those that wait for a new route.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use farleaf_fabric::{Notify, Ticket};
use farleaf_pool::layout::Pointer;
use rustc_hash::FxHashMap;

use super::postponement::Postponement;
use super::sorting::sort_operations;
use super::watermark::Watermark;
use crate::context::{Context, deref_to_context};
use crate::delegation::Responder;
use crate::locks::{Guard, HotRange, LockTable, NodeLockState};
use crate::operation::{Operation, Origin, Redirect};
use crate::routes::LeftLink;

/// The operations that wait for one leaf. Exactly one commit of the leaf is running or due for them.
#[derive(Default)]
pub(super) struct LeafQueue {
    pub(super) operations: Vec<Operation>,
    /// The lock word that the block writer has found, and its read of the start of the leaf.
    pub(super) failed_attempt: Option<(u64, Ticket)>,
    /// The left link of the leaf, while the queue waits for a shard.
    pub(super) link: Option<LeftLink>,
    pub(super) watermark: Watermark,
    pub(super) postponement: Postponement,
}

pub(super) struct LeafQueues {
    context: Rc<Context>,
    locks: Rc<LockTable>,
    responder: Rc<Responder>,
    queues: RefCell<FxHashMap<Pointer, LeafQueue>>,
    misrouted: RefCell<VecDeque<(Vec<Operation>, Option<LeftLink>)>>,
    misrouted_added: Notify,
}

deref_to_context!(LeafQueues);

impl LeafQueues {
    pub(super) fn new(
        context: Rc<Context>,
        locks: Rc<LockTable>,
        responder: Rc<Responder>,
    ) -> Rc<Self> {
        let (queues, misrouted, misrouted_added) = Default::default();
        Rc::new(Self { context, locks, responder, queues, misrouted, misrouted_added })
    }

    /// Adds `operations` to the queue of `state`. Returns whether that is new, and so needs a commit.
    #[inline]
    pub(super) fn add_operations(
        &self,
        state: &Rc<NodeLockState>,
        operations: impl IntoIterator<Item = Operation>,
    ) -> bool {
        let is_new = !state.is_reserved.get();
        self.locks.set_reserved(state, true);
        let mut queues = self.queues.borrow_mut();
        let queue = &mut queues.entry(state.pointer).or_default().operations;
        let earlier_count = queue.len();
        queue.extend(operations);
        HotRange::record_arrivals(state, &queue[earlier_count..], self.fabric.get_time());
        is_new
    }

    /// As [`Watermark::admit_local_write`], for the queue of `state` if there is one.
    #[inline]
    pub(super) fn admit_local_write(&self, state: &NodeLockState, is_oldest: bool) -> bool {
        !state.is_reserved.get()
            || self.with_queue(state, |queue| queue.watermark.admit_local_write(is_oldest))
    }

    /// Removes the queue of `state` if it is empty, and returns whether it was.
    pub(super) fn remove_if_empty(&self, state: &Rc<NodeLockState>) -> bool {
        let is_empty = self.is_empty(state);
        if is_empty {
            self.queues.borrow_mut().remove(&state.pointer);
            self.locks.set_reserved(state, false);
        }
        is_empty
    }

    pub(super) fn with_queue<T>(
        &self,
        state: &NodeLockState,
        access: impl FnOnce(&mut LeafQueue) -> T,
    ) -> T {
        access(self.queues.borrow_mut().get_mut(&state.pointer).expect("the leaf has a queue"))
    }

    pub(super) fn is_empty(&self, state: &NodeLockState) -> bool {
        self.with_queue(state, |queue| queue.operations.is_empty())
    }

    pub(super) fn has_write(&self, state: &NodeLockState) -> bool {
        self.with_queue(state, |queue| queue.operations.iter().any(Operation::is_write))
    }

    pub(super) fn take_operations(&self, state: &NodeLockState) -> Vec<Operation> {
        self.with_queue(state, |queue| std::mem::take(&mut queue.operations))
    }

    /// Returns `operations` to the front of the queue of `state`.
    pub(super) fn requeue_operations(&self, state: &NodeLockState, operations: Vec<Operation>) {
        self.with_queue(state, |queue| drop(queue.operations.splice(..0, operations)));
    }

    /// Drops the queued operations that nobody waits for, and declines the stale ones. Otherwise the
    /// queue of a leaf that cannot be written would keep all that was ever sent to it.
    pub(super) fn prune_queues(&self) {
        for queue in self.queues.borrow_mut().values_mut() {
            self.reroute_earlier_keys(queue);
            let operations = &mut queue.operations;
            operations.retain(|operation| match *operation.get_origin() {
                Origin::Request(id) if !self.worker.pending.is_pending(id) => {
                    self.fabric.count_event("timed_out_write_dropped");
                    false
                }
                _ => operation.is_write() || operation.set_may_apply(self, false),
            });
            self.decline_stale_operations(operations);
        }
    }

    #[inline]
    fn decline_stale_operations(&self, operations: &mut Vec<Operation>) {
        let is_stale = self.responder.create_staleness_check();
        for operation in operations.extract_if(.., |it| is_stale(it)) {
            self.fabric.count_event("stale_operation_declined");
            self.responder.decline_operation(operation, Redirect::Retry);
        }
    }

    /// Removes the `operations` that are stale or outside the leaf of `guard`, and sorts the others by key.
    #[inline]
    pub(super) fn sort_applicable(&self, guard: &Guard, operations: &mut Vec<Operation>) {
        let leaf = guard.get_outline();
        self.decline_stale_operations(operations);
        sort_operations(operations);
        let is_outside = |operation: &Operation| !leaf.covers(operation.get_probe());
        // The order of the keys is not that of the probes below them.
        if [operations.first(), operations.last()].into_iter().flatten().any(is_outside)
            || operations.iter().any(|it| it.header.is_below())
        {
            let misrouted = operations.extract_if(.., |it| is_outside(it)).collect();
            self.add_misrouted(misrouted, leaf.left.map(|left| (leaf.low.clone(), left)));
        }
    }

    pub(super) fn reroute_earlier_keys(&self, LeafQueue { operations, link, .. }: &mut LeafQueue) {
        let Some((low, _)) = &*link else { return };
        let earlier = operations.extract_if(.., |it| it.get_probe().is_before(low));
        self.add_misrouted(earlier.collect(), link.clone());
    }

    pub(super) fn add_misrouted(&self, operations: Vec<Operation>, link: Option<LeftLink>) {
        if !operations.is_empty() {
            self.misrouted.borrow_mut().push_back((operations, link));
            self.misrouted_added.notify_all();
        }
    }

    /// Returns operations that need a new route.
    pub(super) async fn wait_for_misrouted(&self) -> (Vec<Operation>, Option<LeftLink>) {
        self.misrouted_added.wait_until(|| !self.misrouted.borrow().is_empty()).await;
        self.misrouted.borrow_mut().pop_front().expect("the queue is not empty")
    }
}
