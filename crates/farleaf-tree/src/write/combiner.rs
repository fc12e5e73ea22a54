//! Combining: everything that is queued for a leaf becomes one commit.
//!
//! The commits of contended leaves start together, after each poll of the mailbox, so that they share
//! their frames. Any other commit starts at once.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{Purpose, Semaphore};

use super::batch::{BatchCommitter, BatchError, PostedBatch};
use super::contention::ContentionPredictor;
use super::locking::LeafLocker;
use super::queues::{LeafQueue, LeafQueues};
use crate::context::{Context, deref_to_context};
use crate::delegation::Delegator;
use crate::locks::{Guard, HotRange, NodeLockState};
use crate::operation::Operation;
use crate::structure::Structure;

const PREFETCHED_ENTRY_COUNT: usize = 20;

pub(super) struct Combiner {
    context: Rc<Context>,
    pub(super) structure: Rc<Structure>,
    pub(super) queues: Rc<LeafQueues>,
    pub(super) locker: LeafLocker,
    pub(super) committer: BatchCommitter,
    /// The leaves whose commits start with the next cycle.
    due_leaves: RefCell<Vec<Rc<NodeLockState>>>,
    cycle_count: Cell<u64>,
    /// Lets one refused write per poll be followed by the next one.
    pub(super) refusal_permit: Rc<Semaphore>,
}

deref_to_context!(Combiner);

impl Combiner {
    pub(super) fn new(committer: BatchCommitter, delegator: Rc<Delegator>) -> Rc<Self> {
        let BatchCommitter { context, structure, responder, .. } = &committer;
        let queues = LeafQueues::new(context.clone(), structure.locks.clone(), responder.clone());
        let locker = LeafLocker {
            context: context.clone(),
            structure: structure.clone(),
            queues: queues.clone(),
            delegator,
            responder: responder.clone(),
            contention: ContentionPredictor::new(context.clone(), queues.clone()),
        };
        Rc::new(Self {
            context: context.clone(),
            structure: structure.clone(),
            queues,
            locker,
            committer,
            due_leaves: RefCell::default(),
            cycle_count: Cell::default(),
            refusal_permit: Semaphore::new(1),
        })
    }

    /// Adds `operation` to the next commit of the leaf of `state`.
    #[inline]
    pub(super) fn enqueue_operation(
        self: &Rc<Self>,
        state: &Rc<NodeLockState>,
        operation: Operation,
    ) {
        if self.queues.add_operation(state, operation) {
            self.schedule_commit(state.clone(), false);
        }
    }

    fn schedule_commit(self: &Rc<Self>, state: Rc<NodeLockState>, is_overdue: bool) {
        if !is_overdue
            && state.is_cached(self.fabric.get_time())
            && !self.structure.admission.get_commit_cycle().is_zero()
        {
            self.committer.inbox.expect_requests();
            return self.due_leaves.borrow_mut().push(state);
        }
        self.spawner.spawn(Purpose::Commit.instrument(self.clone().run_commit_task(state)));
    }

    /// Starts the commits of the contended leaves.
    pub(super) fn start_cycle(self: &Rc<Self>) {
        self.cycle_count.update(|count| count + 1);
        self.due_leaves.borrow_mut().drain(..).for_each(|state| self.schedule_commit(state, true));
    }

    /// Locks the leaf of `state` and commits its queue once.
    async fn run_commit_task(self: Rc<Self>, state: Rc<NodeLockState>) {
        let (guard, cycle) = (self.locker.lock_leaf(&state).await, self.cycle_count.get());
        let (mut batch, mut is_complete) = (None, true);
        if let Some(mut guard) = guard {
            (batch, is_complete) = self.commit_queue(&mut guard).await;
        }
        if !self.queues.remove_if_empty(&state) {
            self.schedule_commit(state, !is_complete || self.cycle_count.get() != cycle);
        }
        if let Some(batch) = batch {
            self.committer.finish_batch(batch).await;
        }
    }

    /// Returns as many of the queued operations as one commit takes, and whether those are all.
    fn take_batch(&self, state: &NodeLockState) -> (Vec<Operation>, bool) {
        let mut budget = self.structure.admission.get_commit_budget();
        let fits = |operation: &&Operation| {
            operation.get_write().is_none_or(|it| {
                budget.admit_entry(&it.key, it.value.as_deref().unwrap_or_default())
            })
        };
        self.queues.with_queue(state, |LeafQueue { operations, failed_attempt, .. }| {
            *failed_attempt = None;
            let count = operations.iter().take_while(fits).count();
            match count == operations.len() {
                true => (std::mem::take(operations), true),
                false => (operations.drain(..count).collect(), false),
            }
        })
    }

    /// Posts one commit. Also returns whether it has taken the whole queue.
    async fn commit_queue(&self, guard: &mut Guard) -> (Option<PostedBatch>, bool) {
        let state = guard.get_state().clone();
        if self.queues.has_write(&state) {
            // Operations that time out during this wait are still reported as not applied.
            self.session.wait_until_writable(state.pointer.node).await;
        }
        // A late write can be anywhere in its leaf.
        let entries = &guard.node.entries;
        entries.prefetch_newest(if state.is_tail() {
            PREFETCHED_ENTRY_COUNT
        } else {
            entries.len()
        });
        let ((mut operations, is_complete), now) =
            (self.take_batch(&state), self.fabric.get_time());
        self.queues.retain_applicable(&guard.node, &mut operations);
        if operations.len() > 1
            || operations.iter().any(Operation::is_remote)
            || state.is_cached(now)
            || self.locker.contention.expects_other_writers(guard, &operations)
        {
            self.structure.locks.cache_lock(&state, Duration::ZERO);
            guard.announce_caching();
            state.hot_range.borrow_mut().get_or_insert_with(|| HotRange::new(state.pointer));
        }
        match self.committer.post_batch(guard, operations, now).await {
            Ok(batch) => return (Some(batch), is_complete),
            Err(BatchError::Cancelled(operations)) => {
                self.queues.requeue_operations(&state, operations)
            }
            Err(BatchError::NoWritableNode(operations)) => {
                Box::pin(self.commit_singly(guard, operations)).await
            }
        }
        (None, false)
    }
}
