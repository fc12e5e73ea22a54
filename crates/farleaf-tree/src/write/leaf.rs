//! Combining: everything that is queued for a leaf becomes one commit.

use std::rc::Rc;

use farleaf_fabric::{LeaseId, Purpose, Timestamp};
use farleaf_pool::{PoolFull, Priority};
use futures::channel::oneshot;
use smallvec::SmallVec;

use super::acquire::LockOutcome;
use super::apply::{Changes, apply_inline_write};
use super::commit::CommitOutcome;
use super::held::{Guard, RunnerState, Slot};
use super::operation::{Action, Answer, Operation};
use super::run::Run;
use crate::format::block::encode_excerpt;
use crate::format::view::View;
use crate::key::{compare_keys, count_common_bytes, get_coordinate};
use crate::options::WriteMode;
use crate::request::Span;
use crate::tree::Tree;

/// In `handover` mode, the lock is released after this many commits, so that other workers get it.
const MAX_HANDOVERS: u32 = 8;
const MAX_HANDOVER_BACKOFF: u32 = 4;
const PREFETCHED_ENTRY_COUNT: usize = 20;

impl Tree {
    #[inline]
    pub(super) fn spawn_runner(self: &Rc<Self>, slot: Rc<Slot>) {
        slot.runner.set(RunnerState::Starting);
        self.spawner.spawn(Purpose::Commit.instrument(self.clone().run_leaf(slot)));
    }

    /// Locks the leaf of `slot` and commits its queue, until the queue is empty or deferred.
    async fn run_leaf(self: Rc<Self>, slot: Rc<Slot>) {
        let (mut attempt, mut commit_count) = (0, 0);
        let held = &self.held;
        // A shard may stay without a backup for the whole session. Runners that waited for it with
        // their locks would use up the budget below, and block the writes to every other shard.
        if !self.session.is_writable(slot.pointer.node) && slot.has_queued_write() {
            Box::pin(self.session.wait_until_writable(slot.pointer.node)).await;
        }
        // Runners hold locks while they wait for spare nodes, whose locks need the same lists.
        while held.runner_count.get() >= self.session.get_lock_budget() / 2 {
            let (sender, receiver) = oneshot::channel();
            held.waiting_runners.borrow_mut().push_back(sender);
            _ = receiver.await;
        }
        held.runner_count.set(held.runner_count.get() + 1);
        slot.runner.set(RunnerState::Running);

        while !slot.queue.borrow().is_empty() {
            self.wait_for_post_backlog().await;
            if let Some(parent) = self.find_stalled_parent(&slot) {
                self.fabric.count_event("leaf_awaits_parent");
                Box::pin(self.session.wait_until_writable(parent)).await;
            }
            self.slice.admit_commit().await;
            self.fabric.wait_for_next_round().await;
            if slot.queue.borrow().is_empty() {
                break;
            }
            let turn = self.wait_for_turn(slot.clone()).await;
            match Purpose::Lock.instrument(self.try_lock_node(turn)).await {
                LockOutcome::Locked(guard) if guard.node.is_frozen => {
                    _ = Box::pin(self.help_merge(guard)).await;
                    self.reroute_operations(slot.queue.take(), None);
                }
                // A write has joined the reads that started this runner.
                LockOutcome::Locked(guard)
                    if !self.session.has_backup(slot.pointer.node) && slot.has_queued_write() =>
                {
                    self.fabric.count_event("runner_restarted");
                    guard.unlock();
                    break;
                }
                LockOutcome::Locked(mut guard) => {
                    (attempt, commit_count) = (0, commit_count + 1);
                    self.commit_queue(&mut guard).await;
                    match self.worker.options.write_mode {
                        WriteMode::Spin => guard.unlock(),
                        WriteMode::Handover if commit_count % MAX_HANDOVERS == 0 => guard.unlock(),
                        _ => drop(guard),
                    }
                    if self.try_defer_commit(&slot) {
                        break;
                    }
                }
                LockOutcome::Busy { holder, image } => {
                    self.divert_queue(&slot, holder, &image);
                    drop(image);
                    if !slot.queue.borrow().is_empty()
                        && !Box::pin(
                            Purpose::Lock.instrument(self.wait_for_leaf(&slot, holder, attempt)),
                        )
                        .await
                    {
                        self.reroute_operations(slot.queue.take(), None);
                    }
                    attempt += 1;
                }
                LockOutcome::Gone => self.reroute_operations(slot.queue.take(), None),
            }
        }
        held.runner_count.set(held.runner_count.get() - 1);
        held.waiting_runners.borrow_mut().pop_front();
        if slot.runner.get() == RunnerState::Running {
            if !slot.queue.borrow().is_empty() {
                return self.spawn_runner(slot);
            }
            slot.runner.set(RunnerState::Idle);
        }
        self.settle_slot(&slot);
    }

    async fn wait_for_leaf(self: &Rc<Self>, slot: &Slot, holder: LeaseId, attempt: u32) -> bool {
        let mode = self.worker.options.write_mode;
        // The baselines ask only when they have waited for longer than a baseline holder would take.
        if mode == WriteMode::Delegate || attempt % 64 >= 60 {
            return self
                .wait_for_holder(
                    slot.pointer,
                    holder,
                    if mode == WriteMode::Delegate { attempt } else { attempt % 64 - 60 },
                )
                .await;
        }
        self.fabric.count_event("lock_retried");
        if mode == WriteMode::Handover {
            self.session.back_off(attempt.min(MAX_HANDOVER_BACKOFF)).await;
        }
        true
    }

    /// Takes out of the queue of a busy leaf the operations that need not wait for its lock.
    fn divert_queue(self: &Rc<Self>, slot: &Slot, holder: LeaseId, image: &[u8]) {
        let view = View::from_start(slot.pointer, image);
        let span = view.get_low().zip(view.get_high()).map(|(low, high)| Span { low, high });
        let link = view.get_low().zip(view.header.and_then(|header| header.left));
        let may_delegate =
            self.worker.options.write_mode == WriteMode::Delegate && self.can_delegate_to(holder);
        let (mut misrouted, mut waiting) = (Vec::new(), Vec::new());
        for operation in slot.queue.take() {
            let is_left =
                link.as_ref().is_some_and(|(low, _)| operation.action.get_probe().is_before(low));
            // The holder of a leaf usually holds the leaves that it has just shed, too. A read
            // is here because it could not catch up with those, so it is always delegated.
            let has_detoured = operation.detour_count > 0 && operation.is_write();
            if is_left
                && (has_detoured || operation.is_remote() || operation.is_direct || !may_delegate)
            {
                misrouted.push(operation);
            } else if operation.is_remote() {
                self.deliver_answer(operation, Answer::Declined { successor: None });
            } else if may_delegate && !operation.is_direct {
                self.add_hint(holder, span.as_ref(), operation.action.get_probe());
                self.delegate_operation(holder, operation);
            } else if self.set_may_apply(&operation, false) {
                waiting.push(operation);
            }
        }
        slot.queue.borrow_mut().extend(waiting);
        self.reroute_operations(misrouted, link);
    }

    /// Returns as many of the queued operations as one commit takes.
    fn take_batch(&self, slot: &Slot) -> Vec<Operation> {
        let mut queue = slot.queue.borrow_mut();
        let mut budget = self.get_commit_budget();
        let fits = |operation: &&Operation| match &operation.action {
            Action::Write(write) => {
                budget.admit_entry(&write.key, write.value.as_deref().unwrap_or_default())
            }
            Action::Read { .. } => true,
        };
        let count = match self.worker.options.write_mode {
            WriteMode::Spin => queue.len().min(1),
            _ => queue.iter().take_while(fits).count(),
        };
        if count == queue.len() {
            return std::mem::replace(&mut *queue, Vec::with_capacity(count.next_power_of_two()));
        }
        queue.drain(..count).collect()
    }

    async fn commit_queue(self: &Rc<Self>, guard: &mut Guard) {
        let slot = guard.get_slot().clone();
        if slot.has_queued_write() {
            // Operations that time out during this wait are still reported as not applied.
            self.session.wait_until_writable(slot.pointer.node).await;
        }
        guard.node.entries.prefetch_newest(PREFETCHED_ENTRY_COUNT);
        let (mut batch, taken_at) = (self.take_batch(&slot), self.fabric.get_time());
        self.decline_overdue_operations(&slot, &mut batch);
        let is_elsewhere =
            |operation: &mut Operation| !guard.node.covers(operation.action.get_probe());
        let misrouted: Vec<_> = batch.extract_if(.., is_elsewhere).collect();
        if !misrouted.is_empty() {
            self.reroute_operations(
                misrouted,
                guard.node.left.map(|left| (guard.node.low.clone(), left)),
            );
        }
        if batch.len() > 1
            || batch.iter().any(Operation::is_remote)
            || self.fabric.get_time() < slot.linger_until.get()
        {
            self.extend_linger(&slot);
            slot.run.borrow_mut().get_or_insert_with(|| Run::new(slot.pointer));
        }
        if !batch.is_empty() && self.commit_batch(guard, &mut batch, taken_at).await.is_err() {
            // The pool is full. The operations that need no new node can still succeed.
            for operation in batch {
                let mut single = vec![operation];
                if !guard.node.covers(single[0].action.get_probe()) {
                    self.reroute_operations(single, None);
                } else if Box::pin(self.commit_batch(guard, &mut single, taken_at)).await.is_err() {
                    single
                        .into_iter()
                        .for_each(|operation| self.deliver_answer(operation, Answer::PoolFull));
                }
            }
        }
    }

    /// Applies, commits and answers `batch`, which left the queue at `taken_at`. If an operation has
    /// expired since then, nothing is written and the others return to the queue. On failure nothing
    /// has changed, and `batch` keeps its operations.
    async fn commit_batch(
        self: &Rc<Self>,
        guard: &mut Guard,
        batch: &mut Vec<Operation>,
        taken_at: Timestamp,
    ) -> Result<(), PoolFull> {
        batch.retain(|operation| self.set_may_apply(operation, operation.is_write()));
        // The loop below replaces each of these answers.
        let (mut changes, mut answers) = (Changes::default(), vec![Answer::NeedsLock; batch.len()]);
        let initial_count = guard.node.entries.len();
        let order = order_by_key(batch);
        for &(_, index) in &order {
            let operation = &batch[index];
            answers[index] = match &operation.action {
                // The leaf covers the probe before its commit. A split may move it out of the next
                // image, and a reader that followed it there could be moved on for ever.
                read @ Action::Read { .. } => {
                    Answer::Block(encode_excerpt(&guard.node, read.get_probe()))
                }
                Action::Write(write) => {
                    match apply_inline_write(&mut guard.node, write, &mut changes) {
                        Some(answer) => answer,
                        None if operation.is_remote() => Answer::NeedsLock,
                        None => {
                            Box::pin(self.apply_overflow_write(
                                &mut guard.node,
                                write,
                                &mut changes,
                            ))
                            .await
                        }
                    }
                }
            };
        }
        self.measure_run(guard, &mut changes, initial_count);
        let priority = if changes.has_grown { Priority::Growth } else { Priority::Structure };
        // No operation was stale at `taken_at`, so only a wait needs this check.
        let has_expired_operation =
            || self.fabric.get_time() > taken_at && batch.iter().any(|it| self.is_expired(it));
        let shortcut = match find_changed_keys(batch, &answers) {
            _ if has_expired_operation() => None,
            _ if guard.image.has_retired_block || !changes.overflow.is_empty() => None,
            Some(keys) => self.splice_leaf(guard, keys).map(Some),
            None => Some(None),
        };
        if let Some(difference) = shortcut {
            self.write_difference(guard, difference).await;
        } else {
            let (hint, overflow) = (&changes.hint, changes.overflow);
            let commit =
                self.commit_leaf_unless(guard, hint, priority, overflow, &has_expired_operation);
            let result = Box::pin(commit).await;
            if result != Ok(CommitOutcome::Committed) {
                batch.retain(|operation| self.set_may_apply(operation, false));
                return result.map(|_| self.requeue_operations(guard.get_slot(), batch));
            }
        }
        if changes.has_shrunk {
            self.note_shrinkage(guard, initial_count);
        }
        for (operation, answer) in batch.drain(..).zip(answers) {
            self.deliver_answer(operation, answer);
        }
        Ok(())
    }

    /// Moves the operations of a cancelled commit to the front of the queue, and declines stale ones.
    fn requeue_operations(self: &Rc<Self>, slot: &Slot, batch: &mut Vec<Operation>) {
        for operation in batch.extract_if(.., |operation| self.is_stale(operation)) {
            self.deliver_answer(operation, Answer::Declined { successor: None });
        }
        slot.queue.borrow_mut().splice(..0, batch.drain(..));
    }
}

/// Returns the indexes of `batch` in about the order of their keys, each after its sort key. The keys
/// of different senders interleave, and in order of arrival each insert would shift those after it.
/// The sort is stable, so the operations on one key keep their order.
fn order_by_key(batch: &[Operation]) -> SmallVec<[(u64, usize); 8]> {
    let keys = || batch.iter().map(|operation| operation.action.get_probe().key);
    let first_key = keys().next().unwrap_or_default();
    let skip_count = keys().map(|key| count_common_bytes(first_key, key)).min().unwrap_or(0);
    let mut order: SmallVec<_> =
        keys().map(|key| get_coordinate(key, skip_count)).zip(0..).collect();
    order.sort_by_key(|&(coordinate, _)| coordinate);
    order
}

/// Returns the lowest and the highest key of the writes that were applied.
fn find_changed_keys<'a>(batch: &'a [Operation], answers: &[Answer]) -> Option<[&'a [u8]; 2]> {
    let applied = batch
        .iter()
        .zip(answers)
        .filter(|(_, answer)| matches!(answer, Answer::Written { applied: true, .. }));
    let keys = applied.map(|(operation, _)| [operation.action.get_probe().key; 2]);
    keys.reduce(|[first, last], [key, _]| {
        [
            if compare_keys(key, first).is_lt() { key } else { first },
            if compare_keys(key, last).is_gt() { key } else { last },
        ]
    })
}
