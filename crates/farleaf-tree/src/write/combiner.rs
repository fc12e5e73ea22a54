//! Combining: everything that is queued for a leaf becomes one commit.
//!
//! The commits of contended leaves start together, after each poll of the mailbox, so that they share
//! their frames. Any other commit starts at once. One task starts all of them, and those that only edit blocks
//! of a held leaf go straight to the [`CommitPipeline`]. A commit gets a task of its own only to wait for a lock,
//! a shard, large values or new nodes.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

use farleaf_fabric::{Purpose, SeededBug, Semaphore, Timestamp, prefetch};
use futures::future::join;
use smallvec::SmallVec;

use super::answers::Answers;
use super::batch::{Batch, BatchCommitter, BatchError, Staging};
use super::contention::ContentionPredictor;
use super::large_values::needs_transfer;
use super::locking::LeafLocker;
use super::pipeline::CommitPipeline;
use super::queues::{LeafQueue, LeafQueues};
use super::sorting::sort_operations;
use crate::context::{Context, deref_to_context};
use crate::delegation::Delegator;
use crate::locks::{Guard, HotRange, NodeLockState};
use crate::operation::Operation;
use crate::range_map::PREFETCH_GROUP;
use crate::structure::{PostedCommit, Structure};

/// The commit of fewer operations does not overlap the next one, which would cost frames and delay an unlock.
const MIN_OVERLAPPING_COUNT: usize = 16;

/// One use of a leaf by its queue.
#[derive(Clone, Copy)]
pub(super) struct Turn {
    /// When its operations left the queue.
    taken_at: Timestamp,
    /// The cycle in which it has taken all that was due, if it has.
    cycle: Option<u64>,
    /// The next turn may begin while the commit of this one is being written.
    may_overlap: bool,
}

pub(super) struct Combiner {
    context: Rc<Context>,
    pub(super) structure: Rc<Structure>,
    pub(super) queues: Rc<LeafQueues>,
    pub(super) locker: LeafLocker,
    pub(super) committer: BatchCommitter,
    pipeline: CommitPipeline,
    /// The leaves whose commits start with the next cycle, and those whose commits start now.
    due_leaves: RefCell<Vec<Rc<NodeLockState>>>,
    ready_leaves: RefCell<Vec<Rc<NodeLockState>>>,
    cycle_count: Cell<u64>,
    /// Of [`Combiner::run_commits`], while that waits.
    waker: Cell<Option<Waker>>,
    /// Lets one refused write per poll be followed by the next one.
    pub(super) refusal_permit: Rc<Semaphore>,
}

deref_to_context!(Combiner);

impl Combiner {
    pub(super) fn start(committer: BatchCommitter, delegator: Rc<Delegator>) -> Rc<Self> {
        let BatchCommitter { context, structure, responder, .. } = &committer;
        let queues = LeafQueues::new(context.clone(), structure.locks.clone(), responder.clone());
        let locker = LeafLocker {
            context: context.clone(),
            structure: structure.clone(),
            queues: queues.clone(),
            delegator,
            responder: responder.clone(),
            contention: ContentionPredictor::new(
                context.clone(),
                structure.admission.clone(),
                queues.clone(),
            ),
        };
        let combiner = Rc::new(Self {
            context: context.clone(),
            structure: structure.clone(),
            pipeline: CommitPipeline::new(context.session.get_member_count()),
            queues,
            locker,
            committer,
            due_leaves: RefCell::default(),
            ready_leaves: RefCell::default(),
            cycle_count: Cell::default(),
            waker: Cell::default(),
            refusal_permit: Semaphore::new(1),
        });
        combiner.spawner.spawn(Purpose::Commit.instrument(combiner.clone().run_commits()));
        combiner
    }

    /// Adds `operations` to the next commit of the leaf of `state`.
    #[inline]
    pub(super) fn enqueue_operations(
        &self,
        state: &Rc<NodeLockState>,
        operations: impl IntoIterator<Item = Operation>,
    ) {
        if self.queues.add_operations(state, operations) {
            self.schedule_commit(state.clone(), false);
        }
    }

    #[inline]
    fn schedule_commit(&self, state: Rc<NodeLockState>, is_overdue: bool) {
        if !is_overdue
            && state.is_cached(self.fabric.get_time())
            && !self.structure.admission.get_commit_cycle().is_zero()
        {
            return self.schedule_for_next_cycle(state);
        }
        self.ready_leaves.borrow_mut().push(state);
        self.wake_task();
    }

    #[inline]
    fn schedule_for_next_cycle(&self, state: Rc<NodeLockState>) {
        self.committer.inbox.expect_requests();
        self.due_leaves.borrow_mut().push(state);
    }

    /// Starts the commits of the contended leaves.
    pub(super) fn start_cycle(&self) {
        self.cycle_count.update(|count| count + 1);
        if !self.due_leaves.borrow().is_empty() {
            self.ready_leaves.borrow_mut().append(&mut self.due_leaves.borrow_mut());
            self.wake_task();
        }
    }

    #[inline]
    fn wake_task(&self) {
        self.waker.take().into_iter().for_each(Waker::wake);
    }

    /// Advances the pipeline, and starts the commits of the ready leaves.
    async fn run_commits(self: Rc<Self>) {
        let mut leaves = Vec::new();
        poll_fn(|context| {
            self.waker.take();
            loop {
                let end_turn = |state, turn| self.end_turn(state, Some(turn));
                self.pipeline.publish_commits(&self.committer, context, end_turn);
                self.pipeline.answer_commits(&self.committer, context);
                std::mem::swap(&mut leaves, &mut *self.ready_leaves.borrow_mut());
                if leaves.is_empty() {
                    self.waker.set(Some(context.waker().clone()));
                    return Poll::Pending;
                }
                leaves.chunks(PREFETCH_GROUP).for_each(|group| self.start_commits(group));
                leaves.clear();
            }
        })
        .await
    }

    /// Starts the commits of `leaves`. Each pass prefetches what the next one needs of all of them.
    fn start_commits(self: &Rc<Self>, leaves: &[Rc<NodeLockState>]) {
        let mut guards = SmallVec::<[Guard; PREFETCH_GROUP]>::new();
        for state in leaves {
            match self.locker.try_take_leaf(state) {
                Some(guard) => guards.push(guard),
                None => self.spawn_task(self.clone().lock_and_commit(state.clone())),
            }
        }
        for guard in &guards {
            guard.get_image().prefetch_fences();
            guard.get_state().hot_range.borrow().as_deref().inspect(|&range| prefetch(range));
        }
        for guard in &guards {
            self.queues.with_queue(guard.get_state(), |LeafQueue { operations, .. }| {
                guard.get_image().prefetch_blocks(operations.iter().map(Operation::get_key));
            });
        }
        guards.into_iter().for_each(|guard| self.commit_queue(guard));
    }

    fn spawn_task(&self, task: impl Future<Output = ()> + 'static) {
        self.spawner.spawn(Purpose::Commit.instrument(task));
    }

    async fn lock_and_commit(self: Rc<Self>, state: Rc<NodeLockState>) {
        // The usual wait is for the split that has created the leaf. It needs no decoded entries afterwards.
        if self.locker.is_ready(&state) {
            state.wait_for_current_task().await;
        }
        let guard = match self.locker.try_take_leaf(&state) {
            None => self.locker.lock_leaf(&state).await,
            guard => guard,
        };
        let Some(guard) = guard else {
            return self.end_turn(state, None);
        };
        if self.queues.has_write(&state) {
            // Operations that time out during this wait are still reported as not applied.
            self.session.wait_until_writable(state.pointer.node).await;
        }
        self.commit_queue(guard);
        self.wake_task();
    }

    /// Starts one commit for the queue of `guard`, whose leaf is writable if that has a write.
    fn commit_queue(self: &Rc<Self>, mut guard: Guard) {
        let (mut operations, turn) = self.take_batch(&guard);
        if operations.is_empty() && !self.queues.is_empty(guard.get_state()) {
            self.fabric.count_event("tail_awaits_senders");
            self.structure.locks.cache_lock(guard.get_state(), Duration::ZERO);
            guard.announce_caching();
            return self.schedule_for_next_cycle(guard.get_state().clone());
        }
        operations.retain(|it| it.is_remote() || it.set_may_apply(self, it.is_write()));
        self.cache_if_contended(&mut guard, &operations);
        if needs_transfer(&guard, &operations) {
            let combiner = self.clone();
            return self.spawn_task(async move {
                let posted =
                    combiner.committer.post_operations(&mut guard, operations, turn.taken_at).await;
                combiner.finish_commit(guard, posted, turn).await;
            });
        }
        let is_published = guard.get_state().commits.count_unpublished() == 0;
        match self.committer.stage_batch(&mut guard, operations, None) {
            (batch, Staging::Blocks(difference)) if is_published => {
                self.pipeline.start_commit(&self.committer, guard, difference, batch, turn)
            }
            staged => self.spawn_task(self.clone().commit_batch(guard, staged, turn)),
        }
    }

    /// Commits a staged `batch`. The turn of a tail ends before the writes, so that its next commit overlaps them.
    async fn commit_batch(
        self: Rc<Self>,
        mut guard: Guard,
        (batch, staging): (Batch, Staging),
        turn: Turn,
    ) {
        let (committer, state) = (&self.committer, guard.get_state().clone());
        let posted = match committer.encode_batch(&mut guard, batch, staging, turn.taken_at).await {
            Ok((answers, Some(commit))) if turn.may_overlap && commit.may_overlap() => {
                let end_turn = async {
                    state.commits.wait_for_room().await;
                    drop(guard);
                    self.end_turn(state.clone(), Some(turn));
                };
                let write = committer.post_batch(&state, (answers, Some(commit)));
                let (posted, ()) = join(write, end_turn).await;
                return committer.finish_batch(posted).await;
            }
            Ok(encoded) => Ok(committer.post_batch(&state, encoded).await),
            Err(error) => Err(error),
        };
        self.finish_commit(guard, posted, turn).await;
    }

    /// Removes as many of the queued operations as one commit takes, sorted by key.
    ///
    /// Of a longer queue those are the lowest keys. In order of arrival they would be those of a few senders
    /// over a long range, whose leaves would be split off nearly empty and then filled by further commits.
    /// Only [overdue](super::postponement) operations precede the lowest keys.
    #[inline]
    fn take_batch(&self, guard: &Guard) -> (Vec<Operation>, Turn) {
        let state = guard.get_state();
        self.queues.with_queue(state, |queue| {
            let LeafQueue { operations, failed_attempt, watermark, postponement, .. } = queue;
            *failed_attempt = None;
            self.queues.sort_applicable(guard, operations);
            let layers = (&*self.committer.responder, &*self.structure.locks, &*self.queues);
            let mut later = watermark.take_later_operations(layers, guard, operations);
            let (order, now) = (&self.structure.locks.order, self.fabric.get_time());
            let overdue_count = match self.fabric.has_bug(SeededBug("commit-lowest-keys-only")) {
                true => 0,
                false => postponement.move_overdue_first(operations, now),
            };
            let count_reachable =
                |operations| HotRange::count_reachable(state, operations, Operation::get_probe);
            let mut reachable_count = count_reachable(&operations[..overdue_count]);
            if reachable_count == overdue_count {
                reachable_count += count_reachable(&operations[overdue_count..]);
            }
            let admitted_count = self.count_admitted(&operations[..reachable_count]);
            postponement.record_commit(&operations[admitted_count..], order, now);
            let cycle = (admitted_count == operations.len()).then(|| self.cycle_count.get());
            let may_overlap = operations.len() >= MIN_OVERLAPPING_COUNT;
            if cycle.is_none() {
                later.splice(..0, operations.drain(admitted_count..));
            }
            if overdue_count > 0 {
                self.fabric.count_event("overdue_operations_committed");
                sort_operations(operations);
            }
            let turn = Turn { taken_at: now, cycle, may_overlap };
            (std::mem::replace(operations, later), turn)
        })
    }

    /// Returns how many of the first `operations` fit in the budget of one commit.
    #[inline]
    fn count_admitted(&self, operations: &[Operation]) -> usize {
        let mut budget = self.structure.admission.get_commit_budget();
        let fits = |operation: &&Operation| {
            let header = operation.header;
            !header.is_write()
                || budget.admit_lengths(header.get_key_length(), header.get_value_length())
        };
        operations.iter().take_while(fits).count()
    }

    /// Keeps the leaf locked after the commit of `operations`, if more are likely to follow.
    #[inline]
    fn cache_if_contended(&self, guard: &mut Guard, operations: &[Operation]) {
        // A reader would keep a tail from its former holder, which may still be joining.
        if self.fabric.get_time() < self.resuming_until.get()
            && !operations.iter().any(Operation::is_write)
        {
            return;
        }
        if operations.len() > 1
            || operations.iter().any(Operation::is_remote)
            || guard.get_state().is_cached(self.fabric.get_time())
            || self.locker.contention.expects_other_writers(guard, operations)
        {
            let state = guard.get_state();
            self.structure.locks.cache_lock(state, Duration::ZERO);
            state.hot_range.borrow_mut().get_or_insert_with(|| HotRange::new(state.pointer));
            guard.announce_caching();
        }
    }

    /// Ends the turn of a commit that has had a task, and answers its operations.
    async fn finish_commit(
        &self,
        mut guard: Guard,
        posted: Result<(Answers, PostedCommit), BatchError>,
        turn: Turn,
    ) {
        let state = guard.get_state().clone();
        match posted {
            Ok(posted) => {
                drop(guard);
                self.end_turn(state, Some(turn));
                return self.committer.finish_batch(posted).await;
            }
            Err(BatchError::Cancelled(operations)) => {
                self.queues.requeue_operations(&state, operations)
            }
            Err(BatchError::NoWritableNode(operations)) => {
                Box::pin(self.commit_singly(&mut guard, operations)).await
            }
        }
        drop(guard);
        self.end_turn(state, None);
    }

    /// Schedules the next commit of a leaf, if it has operations. They wait for the next cycle only if `turn`
    /// has taken all that was due in this one.
    #[inline]
    fn end_turn(&self, state: Rc<NodeLockState>, turn: Option<Turn>) {
        if !self.queues.remove_if_empty(&state) {
            self.schedule_commit(
                state,
                turn.and_then(|it| it.cycle) != Some(self.cycle_count.get()),
            );
        }
    }
}
