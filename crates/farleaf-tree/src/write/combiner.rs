//! Combining: everything that is queued for a leaf becomes one commit.
//!
//! The commits of contended leaves start together, after each poll of the mailbox, so that they share
//! their frames. Any other commit starts at once. Operations that belong elsewhere go to a queue, from
//! which the router takes them.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{LeaseId, Notify, Purpose, Semaphore, Ticket};
use farleaf_pool::ChecksumKey;
use farleaf_pool::layout::Pointer;
use farleaf_pool::{get_lock_holder, is_lock_cached};
use futures::future::join;
use rustc_hash::FxHashMap;

use super::batch::{BatchCommitter, BatchError, PostedBatch};
use crate::admission::MIN_CONTENDING_WORKERS;
use crate::context::{Context, deref_to_context};
use crate::delegation::{Delegator, Destination};
use crate::format::view::View;
use crate::key::OPEN_RANGE_POSITION;
use crate::locks::{Guard, HotRange, LockClass, LockOutcome, NodeLockState};
use crate::operation::{Operation, Origin, Redirect};
use crate::request::{Bytes, Span};
use crate::routes::LeftLink;
use crate::structure::Structure;

/// A first attempt on a lock expects to fail if this share of the recent ones have. At the start of a
/// session all workers try every hot leaf at once.
const MIN_BUSY_SHARE: f32 = 0.25;
const BUSY_SHARE_WEIGHT: f32 = 1.0 / 16.0;
const YIELD_ROUND_TRIPS: u32 = 3;
const MAX_HEADER_RETRIES: u8 = 4;
const HELP_RETRY_COUNT: u8 = 8;
/// A task that waits for its turn after a refusal looks for urgent work at this interval.
const INTERRUPTION_INTERVAL: Duration = Duration::from_millis(10);
const PREFETCHED_ENTRY_COUNT: usize = 20;

/// The operations that wait for one leaf. It has exactly one commit task, or is due for one.
#[derive(Default)]
struct LeafQueue {
    operations: Vec<Operation>,
    /// The lock word that the block writer has found, and its read of the start of the leaf.
    failed_attempt: Option<(u64, Ticket)>,
    /// The left link of the leaf, while the queue waits for a shard.
    link: Option<LeftLink>,
}

pub(super) struct Combiner {
    context: Rc<Context>,
    structure: Rc<Structure>,
    delegator: Rc<Delegator>,
    pub(super) committer: BatchCommitter,
    queues: RefCell<FxHashMap<Pointer, LeafQueue>>,
    /// The leaves whose commits start with the next cycle.
    due_leaves: RefCell<Vec<Rc<NodeLockState>>>,
    cycle_count: Cell<u64>,
    /// The moving share of the first attempts on a lock that have found it taken.
    busy_share: Cell<f32>,
    misrouted: RefCell<VecDeque<(Vec<Operation>, Option<LeftLink>)>>,
    misrouted_added: Notify,
    /// Lets one refused write per poll be followed by the next one.
    refusal_permit: Rc<Semaphore>,
}

deref_to_context!(Combiner);

impl Combiner {
    pub(super) fn new(committer: BatchCommitter, delegator: Rc<Delegator>) -> Rc<Self> {
        Rc::new(Self {
            context: committer.context.clone(),
            structure: committer.structure.clone(),
            delegator,
            committer,
            queues: RefCell::default(),
            due_leaves: RefCell::default(),
            cycle_count: Cell::default(),
            busy_share: Cell::new(1.0),
            misrouted: RefCell::default(),
            misrouted_added: Notify::default(),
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
        let mut queues = self.queues.borrow_mut();
        let queue = queues.entry(state.pointer).or_insert_with(|| {
            self.structure.locks.set_reserved(state, true);
            self.schedule_commit(state.clone(), false);
            LeafQueue::default()
        });
        queue.operations.push(operation);
    }

    /// Makes an attempt that has found the lock `word` and read `header` the first of a leaf's queue.
    pub(super) fn record_failed_attempt(&self, state: &NodeLockState, word: u64, header: Ticket) {
        self.with_queue(state, |queue| queue.failed_attempt = Some((word, header)));
    }

    #[inline]
    pub(super) fn record_first_attempt(&self, is_busy: bool) {
        self.busy_share.update(|share| share + (f32::from(is_busy) - share) * BUSY_SHARE_WEIGHT);
    }

    /// Returns whether a first attempt on a lock should expect to fail.
    #[inline]
    pub(super) fn expects_busy_lock(&self) -> bool {
        self.busy_share.get() >= MIN_BUSY_SHARE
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

    /// Returns operations that need a new route.
    pub(super) async fn wait_for_misrouted(&self) -> (Vec<Operation>, Option<LeftLink>) {
        self.misrouted_added.wait_until(|| !self.misrouted.borrow().is_empty()).await;
        self.misrouted.borrow_mut().pop_front().expect("the queue is not empty")
    }

    fn add_misrouted(&self, operations: Vec<Operation>, link: Option<LeftLink>) {
        if !operations.is_empty() {
            self.misrouted.borrow_mut().push_back((operations, link));
            self.misrouted_added.notify_all();
        }
    }

    /// Drops the queued operations that nobody waits for, and declines the stale ones. Otherwise the
    /// queue of a leaf that cannot be written would keep all that was ever sent to it.
    pub(super) fn prune_queues(&self) {
        for queue in self.queues.borrow_mut().values_mut() {
            self.reroute_earlier_keys(queue);
            let operations = &mut queue.operations;
            operations.retain(|operation| match operation.origin {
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
        let responder = &self.committer.responder;
        for operation in operations.extract_if(.., |operation| responder.is_stale(operation)) {
            self.fabric.count_event("stale_operation_declined");
            responder.decline_operation(operation, Redirect::Retry);
        }
    }

    fn with_queue<T>(&self, state: &NodeLockState, access: impl FnOnce(&mut LeafQueue) -> T) -> T {
        access(self.queues.borrow_mut().get_mut(&state.pointer).expect("the task has a queue"))
    }

    fn take_queue(&self, state: &NodeLockState) -> Vec<Operation> {
        self.with_queue(state, |queue| std::mem::take(&mut queue.operations))
    }

    fn requeue_operations(&self, state: &NodeLockState, operations: Vec<Operation>) {
        self.with_queue(state, |queue| drop(queue.operations.splice(..0, operations)));
    }

    fn has_many_workers(&self) -> bool {
        self.session.directory.get_live_count() >= MIN_CONTENDING_WORKERS
    }

    /// Returns whether the leaf of a single write is probably one that many workers need: a tail, or a leaf
    /// that a backlog has reached. It would otherwise pass from one such write to the next, and decline all others.
    fn expects_other_writers(&self, guard: &Guard, operations: &[Operation]) -> bool {
        let is_late = || self.expects_busy_lock() && operations.iter().any(|it| it.retry_count > 0);
        self.has_many_workers() && (guard.node.is_run_end() || is_late())
    }

    /// Returns whether there are many workers, and the cache shows the leaf as the end of a run.
    fn expects_contended_tail(&self, state: &NodeLockState) -> bool {
        let is_in_tail = |operation: &Operation| {
            let cache = self.worker.cache.borrow();
            cache.find_child(0, operation.action.get_probe()).is_some_and(|leaf| {
                leaf.get_child().pointer == state.pointer
                    && leaf.get_position().is_none_or(|it| it < OPEN_RANGE_POSITION)
            })
        };
        self.expects_busy_lock()
            && self.has_many_workers()
            && self.with_queue(state, |queue| queue.operations.last().is_some_and(is_in_tail))
    }

    /// Returns whether a worker whose home is the primary of this tail should get to lock it first. That
    /// saves a handoff, and keeps the first worker of a new epoch from taking all tails (journal/failover.md).
    fn should_yield_tail(&self, state: &NodeLockState) -> bool {
        !state.is_held_leaf()
            && self.session.get_primary_index(state.pointer.node)
                != self.session.directory.get_own_home()
            && self.expects_contended_tail(state)
            && !self.with_queue(state, |queue| queue.operations.iter().any(Operation::is_remote))
    }

    fn has_queued_write(&self, state: &NodeLockState) -> bool {
        self.with_queue(state, |queue| queue.operations.iter().any(Operation::is_write))
    }

    /// Locks the leaf of `state` and commits its queue once.
    async fn run_commit_task(self: Rc<Self>, state: Rc<NodeLockState>) {
        let (guard, cycle) = (self.lock_leaf(&state).await, self.cycle_count.get());
        let (mut batch, mut is_complete) = (None, true);
        if let Some(mut guard) = guard {
            (batch, is_complete) = self.commit_queue(&mut guard).await;
        }
        if self.with_queue(&state, |queue| queue.operations.is_empty()) {
            self.queues.borrow_mut().remove(&state.pointer);
            self.structure.locks.set_reserved(&state, false);
        } else {
            self.schedule_commit(state, !is_complete || self.cycle_count.get() != cycle);
        }
        if let Some(batch) = batch {
            self.committer.finish_batch(batch).await;
        }
    }

    /// Returns the guard of the leaf, unless its queue has been emptied in another way.
    async fn lock_leaf(&self, state: &Rc<NodeLockState>) -> Option<Guard> {
        let (structure, node) = (&self.structure, state.pointer.node);
        let mut failed_attempt = self.with_queue(state, |queue| queue.failed_attempt.take());
        if self.expects_long_wait(state) {
            Box::pin(self.wait_without_earlier_keys(state)).await;
        }
        for attempt in u32::from(failed_attempt.is_some()).. {
            if !self.session.is_fully_writable() {
                Box::pin(self.wait_for_shards(state)).await;
            }
            if attempt == 0 && self.should_yield_tail(state) {
                self.fabric.sleep(self.fabric.get_round_trip() * YIELD_ROUND_TRIPS).await;
            }
            if !self.may_hold_leaves() {
                let remote: Vec<_> = self.with_queue(state, |it| {
                    it.operations.extract_if(.., |it| it.is_remote()).collect()
                });
                remote
                    .into_iter()
                    .for_each(|it| self.committer.responder.decline_operation(it, Redirect::Lock));
            } else if let Some(successor) = state.get_successor() {
                let queue = self.take_queue(state).into_iter();
                let direct =
                    queue.filter_map(|it| self.redirect_operation(successor, it)).collect();
                self.requeue_operations(state, direct);
            }
            if self.with_queue(state, |queue| queue.operations.is_empty()) {
                break;
            }
            if let Some((word, header)) = failed_attempt.take()
                && is_lock_cached(word)
                && let Some(holder) = get_lock_holder(word)
                && self.session.directory.is_live(holder)
                && self.delegator.can_delegate_to(holder)
                && let Some((image, high)) = header.get_data().zip(self.find_high_fence(state))
            {
                let (span, link) =
                    read_fences(self.session.get_checksum_key(), state.pointer, image, Some(high));
                self.divert_queue(state, Some(holder), span, link);
                continue;
            }
            let high = self.find_contended_fence(state, attempt);
            match self.try_lock_leaf(state, attempt, high.is_some()).await {
                LockOutcome::Locked(guard) if guard.node.is_frozen => {
                    Box::pin(self.handle_frozen_leaf(guard)).await
                }
                // A write has joined the reads that started this task.
                LockOutcome::Locked(guard)
                    if !self.session.has_backup(node) && self.has_queued_write(state) =>
                {
                    self.fabric.count_event("commit_task_restarted");
                    guard.unlock();
                    continue;
                }
                LockOutcome::Locked(mut guard) => {
                    if attempt > 0 {
                        structure.locks.cache_lock(state, Duration::ZERO);
                        guard.announce_caching();
                    }
                    return Some(guard);
                }
                LockOutcome::Busy { holder, image } => {
                    let fences =
                        read_fences(self.session.get_checksum_key(), state.pointer, &image, high);
                    drop(image);
                    let wait = self.handle_busy_leaf(state, holder, fences, attempt);
                    if Box::pin(Purpose::Lock.instrument(wait)).await {
                        continue;
                    }
                }
                LockOutcome::Gone => {}
            }
            self.add_misrouted(self.take_queue(state), None);
        }
        None
    }

    async fn try_lock_leaf(
        &self,
        state: &NodeLockState,
        attempt: u32,
        is_contended: bool,
    ) -> LockOutcome {
        let is_first = attempt == 0 && !state.is_held_leaf();
        let class = if is_contended { LockClass::Contended } else { LockClass::Limited };
        let outcome =
            Purpose::Lock.instrument(self.structure.locks.try_lock(state.pointer, class)).await;
        if is_first {
            self.record_first_attempt(matches!(outcome, LockOutcome::Busy { .. }));
        }
        outcome
    }

    /// Returns the high fence of the leaf, if its lock is probably taken and its header is enough to
    /// delegate its queue. An operation that keeps being declined may need the exact low fence.
    fn find_contended_fence(&self, state: &NodeLockState, attempt: u32) -> Option<Bytes> {
        if state.is_held_leaf()
            || (attempt == 0 && !self.expects_busy_lock())
            || !self.has_many_workers()
        {
            return None;
        }
        self.find_high_fence(state)
    }

    /// Returns the high fence of the leaf from the cache, unless its queue needs the exact low fence.
    fn find_high_fence(&self, state: &NodeLockState) -> Option<Bytes> {
        self.with_queue(state, |LeafQueue { operations, .. }| {
            let operation = operations
                .first()
                .filter(|it| it.retry_count < MAX_HEADER_RETRIES && !it.is_remote())?;
            let route =
                self.worker.cache.borrow().find_unmarked_route(0, operation.action.get_probe())?;
            (route.child.pointer == state.pointer).then_some(route.high)
        })
    }

    /// Returns whether the queue will wait for the copy of its shard, or for the backlog of a new epoch.
    #[inline]
    fn expects_long_wait(&self, state: &NodeLockState) -> bool {
        let awaits_shard = || {
            !self.session.is_fully_writable()
                && !self.session.is_writable(state.pointer.node)
                && self.has_queued_write(state)
        };
        let is_resuming = self.fabric.get_time() < self.resuming_until.get();
        !state.is_held_leaf()
            && (awaits_shard() || (is_resuming && self.expects_contended_tail(state)))
    }

    /// Waits for the shards, and meanwhile reroutes the operations that a stale route has sent here, which
    /// do not need them (journal/bug-stale-route-to-unwritable-leaf.md).
    async fn wait_without_earlier_keys(&self, state: &NodeLockState) {
        let read_link = async {
            let link =
                self.structure.routes.read_links_of(&[state.pointer]).await.into_values().next();
            self.with_queue(state, |queue| {
                queue.link = link;
                self.reroute_earlier_keys(queue);
            });
        };
        join(self.wait_for_shards(state), read_link).await;
        self.with_queue(state, |queue| queue.link = None);
    }

    fn reroute_earlier_keys(&self, LeafQueue { operations, link, .. }: &mut LeafQueue) {
        let Some((low, _)) = &*link else { return };
        let earlier = operations.extract_if(.., |it| it.action.get_probe().is_before(low));
        self.add_misrouted(earlier.collect(), link.clone());
    }

    /// Waits until the leaf is writable. A task that waited with its permit would block other shards.
    /// Readers pass each leaf without a downlink by a round trip, so it also waits for the parent.
    async fn wait_for_shards(&self, state: &NodeLockState) {
        if self.has_queued_write(state) {
            self.session.wait_until_writable(state.pointer.node).await;
        }
        let parent = self.with_queue(state, |LeafQueue { operations, .. }| {
            let probe = operations.iter().find(|it| it.is_write())?.action.get_probe();
            self.structure.find_stalled_parent(probe, operations.len())
        });
        if let Some(parent) = parent {
            self.fabric.count_event("leaf_awaits_parent");
            self.session.wait_until_writable(parent).await;
        }
    }

    /// Waits a little for the merger. The leaf may also have been absorbed long ago. Helping takes the
    /// lock of its sibling, for which hundreds of workers could contend, so only a long wait leads to that.
    async fn handle_frozen_leaf(&self, guard: Guard) {
        let retry_count = self.with_queue(guard.get_state(), |queue| {
            queue.operations.iter().map(|it| it.retry_count).max()
        });
        match retry_count {
            Some(HELP_RETRY_COUNT..) => _ = self.structure.help_merge(guard).await,
            Some(count @ 1..) => {
                guard.unlock();
                self.session.back_off(count.into()).await;
            }
            _ => guard.unlock(),
        }
    }

    /// Sends an operation on a leaf that has been handed off to `successor`. Returns it if it needs
    /// the lock here.
    fn redirect_operation(&self, successor: LeaseId, operation: Operation) -> Option<Operation> {
        if operation.is_remote() {
            let redirect = self.delegator.find_successor(operation.action.get_probe());
            self.committer
                .responder
                .decline_operation(operation, redirect.unwrap_or(Redirect::Lock));
        } else if !operation.is_direct && self.delegator.can_delegate_to(successor) {
            self.delegator
                .send_operation(Destination { holder: successor, is_redirected: true }, operation);
        } else {
            return Some(operation);
        }
        None
    }

    /// Takes out of the queue of a busy leaf the operations that need not wait for its lock, and waits
    /// for the next attempt. Returns `false` if the node has been freed.
    async fn handle_busy_leaf(
        &self,
        state: &NodeLockState,
        holder: LeaseId,
        (span, link): (Option<Span>, Option<LeftLink>),
        attempt: u32,
    ) -> bool {
        let waiter = &self.structure.waiter;
        let can_delegate = || self.delegator.can_delegate_to(holder);
        // A read has tried for long, and any receiver takes the lock for it.
        let needs_check = self.with_queue(state, |LeafQueue { operations, .. }| {
            operations.iter().all(Operation::is_write) && operations.iter().any(|it| !it.is_direct)
        });
        // The holder of a tail keeps it locked.
        let needs_check = needs_check && !self.expects_contended_tail(state);
        if can_delegate()
            && needs_check
            && !waiter.check_lock_cached(state.pointer, holder, attempt).await
        {
            self.divert_queue(state, None, span, link);
            return true;
        }
        self.divert_queue(state, can_delegate().then_some(holder), span, link);
        if self.with_queue(state, |queue| queue.operations.is_empty()) {
            return true;
        }
        waiter.wait_for_holder(state.pointer, holder, attempt).await
    }

    /// Delegates the queue of a busy leaf to `holder`, and reroutes the operations left of it.
    fn divert_queue(
        &self,
        state: &NodeLockState,
        holder: Option<LeaseId>,
        span: Option<Span>,
        link: Option<LeftLink>,
    ) {
        let (mut misrouted, mut waiting) = (Vec::new(), Vec::new());
        for operation in self.take_queue(state) {
            let probe = operation.action.get_probe();
            let holder = holder.filter(|_| !operation.is_direct);
            // The holder of a leaf usually holds the leaves that it has just split off, too. A read
            // is here because it could not catch up with those, so it is always delegated.
            let may_follow_holder = holder.is_some()
                && !operation.is_remote()
                && (operation.retry_count == 0 || !operation.is_write());
            if link.as_ref().is_some_and(|(low, _)| probe.is_before(low)) && !may_follow_holder {
                misrouted.push(operation);
            } else if span.is_none() && link.is_none() && operation.retry_count > 0 {
                // The header is torn, or the node has been reused and its holder would decline again.
                self.fabric.count_event("busy_node_unrecognized");
                misrouted.push(operation);
            } else if let Some(holder) = holder.filter(|_| operation.is_remote()) {
                let redirect =
                    span.clone().map(|span| Redirect::Successor(Box::new((holder, span))));
                self.committer
                    .responder
                    .decline_operation(operation, redirect.unwrap_or(Redirect::Lock));
            } else if let Some(holder) = holder {
                span.as_ref().inspect(|span| self.delegator.add_hint(holder, span, probe));
                self.delegator
                    .send_operation(Destination { holder, is_redirected: false }, operation);
            } else if operation.set_may_apply(self, false) {
                waiting.push(operation);
            }
        }
        self.requeue_operations(state, waiting);
        self.add_misrouted(misrouted, link);
    }

    /// Returns as many of the queued operations as one commit takes, and whether those are all.
    fn take_batch(&self, state: &NodeLockState) -> (Vec<Operation>, bool) {
        let mut budget = self.structure.admission.get_commit_budget();
        let fits = |operation: &&Operation| {
            operation.get_write().is_none_or(|it| {
                budget.admit_entry(&it.key, it.value.as_deref().unwrap_or_default())
            })
        };
        self.with_queue(state, |LeafQueue { operations, failed_attempt, .. }| {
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
        if self.has_queued_write(&state) {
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
        self.decline_stale_operations(&mut operations);
        self.remove_uncovered(guard, &mut operations);
        if operations.len() > 1
            || operations.iter().any(Operation::is_remote)
            || state.is_cached(now)
            || self.expects_other_writers(guard, &operations)
        {
            self.structure.locks.cache_lock(&state, Duration::ZERO);
            guard.announce_caching();
            state.hot_range.borrow_mut().get_or_insert_with(|| HotRange::new(state.pointer));
        }
        match self.committer.post_batch(guard, operations, now).await {
            Ok(batch) => return (Some(batch), is_complete),
            Err(BatchError::Cancelled(operations)) => self.requeue_operations(&state, operations),
            Err(BatchError::NoWritableNode(operations)) => {
                Box::pin(self.commit_singly(guard, operations)).await
            }
        }
        (None, false)
    }

    /// Commits the operations of a batch one by one, since those that need no new node can succeed. Refusals are
    /// slow, so reads, deletes and a request for the lock pass the writes that may be refused.
    async fn commit_singly(&self, guard: &mut Guard, mut operations: Vec<Operation>) {
        let state = guard.get_state().clone();
        let is_urgent = |it: &Operation| it.get_write().is_none_or(|write| write.value.is_none());
        let is_interrupted = || {
            state.is_release_requested.get()
                || self.with_queue(&state, |queue| queue.operations.iter().any(is_urgent))
        };
        let mut urgent: Vec<_> = operations.extract_if(.., |it| is_urgent(it)).collect();
        let (mut remaining, mut was_refused) = (operations.into_iter(), false);
        loop {
            self.with_queue(&state, |it| {
                urgent.extend(it.operations.extract_if(.., |it| is_urgent(it)))
            });
            for operation in std::mem::take(&mut urgent) {
                was_refused |= self.commit_operation(guard, operation).await;
            }
            if was_refused {
                was_refused = !self.wait_after_refusal(is_interrupted).await;
            }
            if !was_refused {
                let Some(operation) = remaining.next() else { return };
                was_refused = self.commit_operation(guard, operation).await;
            }
            if state.is_release_requested.get() {
                return self.requeue_operations(&state, remaining.collect());
            }
        }
    }

    /// Commits `operation` by itself, and returns whether it was refused for lack of a node.
    async fn commit_operation(&self, guard: &mut Guard, operation: Operation) -> bool {
        let mut single = vec![operation];
        self.decline_stale_operations(&mut single);
        self.remove_uncovered(guard, &mut single);
        match self.committer.post_batch(guard, single, self.fabric.get_time()).await {
            Ok(batch) => self.committer.finish_batch(batch).await,
            Err(BatchError::Cancelled(single)) => {
                self.requeue_operations(guard.get_state(), single)
            }
            Err(BatchError::NoWritableNode(single)) => {
                for Operation { origin, .. } in single {
                    self.committer
                        .responder
                        .deliver_result(origin, self.structure.create_refusal());
                }
                return true;
            }
        }
        false
    }

    /// Waits for a turn of this task and for the next poll. Returns `false` if `is_interrupted` holds first.
    ///
    /// A refusal plans a split and awaits no reply, so a run of them would keep the driver from sending
    /// heartbeats. The clock advances only between polls.
    async fn wait_after_refusal(&self, is_interrupted: impl Fn() -> bool) -> bool {
        let mut turn = pin!(self.refusal_permit.acquire(1));
        loop {
            if let Some(_permit) =
                self.fabric.run_with_timeout(INTERRUPTION_INTERVAL, &mut turn).await
            {
                self.fabric.sleep(Duration::from_nanos(1)).await;
                return true;
            } else if is_interrupted() {
                return false;
            }
        }
    }

    #[inline]
    fn remove_uncovered(&self, guard: &Guard, operations: &mut Vec<Operation>) {
        let node = &guard.node;
        let misrouted: Vec<_> =
            operations.extract_if(.., |it| !node.covers(it.action.get_probe())).collect();
        if !misrouted.is_empty() {
            self.add_misrouted(misrouted, node.left.map(|left| (node.low.clone(), left)));
        }
    }
}

/// Returns the range and the left link of a leaf, as far as its possibly torn `image` shows them.
/// `high` is its high fence, if that is known.
fn read_fences(
    checksum_key: &ChecksumKey,
    pointer: Pointer,
    image: &[u8],
    high: Option<Bytes>,
) -> (Option<Span>, Option<LeftLink>) {
    let view = View::from_start(checksum_key, pointer, image);
    let span =
        view.get_low().zip(high.or_else(|| view.get_high())).map(|(low, high)| Span { low, high });
    (span, view.get_low().zip(view.header.and_then(|header| header.left)))
}
