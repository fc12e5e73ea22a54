//! Locking the leaf of a queue, or else passing the queue to the holder of the leaf or to a new route.

use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{LeaseId, Purpose};
use farleaf_pool::layout::{NodeId, Pointer};
use farleaf_pool::{ChecksumKey, get_lock_holder, is_lock_cached};
use futures::future::join;

use super::contention::ContentionPredictor;
use super::queues::{LeafQueue, LeafQueues};
use super::sorting::sort_operations;
use crate::context::{Context, deref_to_context};
use crate::delegation::{Delegator, Destination, Responder};
use crate::format::view::View;
use crate::locks::{Guard, LockClass, LockOutcome, NodeLockState};
use crate::operation::{Operation, Redirect};
use crate::request::{Bytes, Span};
use crate::routes::LeftLink;
use crate::structure::Structure;

const YIELD_ROUND_TRIPS: u32 = 3;
const HELP_RETRY_COUNT: u8 = 8;

pub(super) struct LeafLocker {
    pub(super) context: Rc<Context>,
    pub(super) structure: Rc<Structure>,
    pub(super) queues: Rc<LeafQueues>,
    pub(super) delegator: Rc<Delegator>,
    pub(super) responder: Rc<Responder>,
    pub(super) contention: ContentionPredictor,
}

deref_to_context!(LeafLocker);

impl LeafLocker {
    /// Returns the guard that [`LeafLocker::lock_leaf`] would return, if neither that nor its commit would wait.
    #[inline]
    pub(super) fn try_take_leaf(&self, state: &Rc<NodeLockState>) -> Option<Guard> {
        self.is_ready(state).then(|| self.structure.locks.try_take_leaf(state))?
    }

    /// Returns whether this worker holds the leaf of `state`, and its commit needs only its latch.
    #[inline]
    pub(super) fn is_ready(&self, state: &NodeLockState) -> bool {
        state.is_held_leaf()
            && self.may_hold_leaves()
            && state.get_successor().is_none()
            && self.session.can_commit(state.pointer.node)
            && (self.session.is_fully_writable() || self.find_stalled_parent(state).is_none())
    }

    /// Returns the guard of the leaf, unless its queue has been emptied in another way.
    pub(super) async fn lock_leaf(&self, state: &Rc<NodeLockState>) -> Option<Guard> {
        let (structure, node) = (&self.structure, state.pointer.node);
        let mut failed_attempt = self.queues.with_queue(state, |queue| queue.failed_attempt.take());
        if self.contention.expects_long_wait(state) {
            Box::pin(self.wait_without_earlier_keys(state)).await;
        }
        for attempt in u32::from(failed_attempt.is_some()).. {
            if !self.session.is_fully_writable() {
                Box::pin(self.wait_for_shards(state)).await;
            }
            if attempt == 0 && self.contention.should_yield_tail(state) {
                self.fabric.sleep(self.fabric.get_round_trip() * YIELD_ROUND_TRIPS).await;
            }
            if let Some(successor) = state.get_successor() {
                let queue = self.queues.take_operations(state).into_iter();
                let direct =
                    queue.filter_map(|it| self.redirect_operation(successor, it)).collect();
                self.queues.requeue_operations(state, direct);
            } else if !self.may_hold_leaves() {
                let remote: Vec<_> = self.queues.with_queue(state, |it| {
                    it.operations.extract_if(.., |it| it.is_remote()).collect()
                });
                remote
                    .into_iter()
                    .for_each(|it| self.responder.decline_operation(it, Redirect::Lock));
            }
            if self.queues.is_empty(state) {
                break;
            }
            if let Some((word, header)) = failed_attempt.take()
                && is_lock_cached(word)
                && let Some(holder) = get_lock_holder(word)
                && self.session.directory.is_live(holder)
                && self.delegator.can_delegate_to(holder)
                && let Some((image, high)) =
                    header.get_data().zip(self.contention.find_high_fence(state))
            {
                let (span, link) =
                    read_fences(self.session.get_checksum_key(), state.pointer, image, Some(high));
                self.divert_queue(state, Some(holder), span, link);
                continue;
            }
            let high = self.contention.find_contended_fence(state, attempt);
            match self.try_lock_leaf(state, attempt, high.is_some()).await {
                LockOutcome::Locked(guard) if state.is_frozen.get() => {
                    Box::pin(self.handle_frozen_leaf(guard)).await
                }
                // A write has joined the reads that started this task.
                LockOutcome::Locked(guard)
                    if !self.session.has_backup(node) && self.queues.has_write(state) =>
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
            self.queues.add_misrouted(self.queues.take_operations(state), None);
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
        let outcome = Purpose::Lock
            .instrument(self.structure.locks.try_lock_undecoded(state.pointer, class))
            .await;
        if is_first {
            self.contention.record_first_attempt(matches!(outcome, LockOutcome::Busy { .. }));
        }
        outcome
    }

    /// Waits for the shards, and meanwhile reroutes the operations that a stale route has sent here, which
    /// do not need them (journal/bug-stale-route-to-unwritable-leaf.md).
    async fn wait_without_earlier_keys(&self, state: &NodeLockState) {
        let read_link = async {
            let link =
                self.structure.routes.read_links_of(&[state.pointer]).await.into_values().next();
            self.queues.with_queue(state, |queue| {
                queue.link = link;
                self.queues.reroute_earlier_keys(queue);
            });
        };
        join(self.wait_for_shards(state), read_link).await;
        self.queues.with_queue(state, |queue| queue.link = None);
    }

    /// Waits until the leaf is writable. A task that waited with its permit would block other shards.
    /// Readers pass each leaf without a downlink by a round trip, so it also waits for the parent.
    async fn wait_for_shards(&self, state: &NodeLockState) {
        if self.queues.has_write(state) {
            self.session.wait_until_writable(state.pointer.node).await;
        }
        if let Some(parent) = self.find_stalled_parent(state) {
            self.fabric.count_event("leaf_awaits_parent");
            self.session.wait_until_writable(parent).await;
        }
    }

    /// Returns the parent of the leaf, if the writes of its queue should wait for the copy of that.
    fn find_stalled_parent(&self, state: &NodeLockState) -> Option<NodeId> {
        self.queues.with_queue(state, |LeafQueue { operations, .. }| {
            let probe = operations.iter().find(|it| it.is_write())?.get_probe();
            self.structure.find_stalled_parent(probe, operations.len())
        })
    }

    /// Waits a little for the merger. The leaf may also have been absorbed long ago. Helping takes the
    /// lock of its sibling, for which hundreds of workers could contend, so only a long wait leads to that.
    async fn handle_frozen_leaf(&self, mut guard: Guard) {
        guard.decode_entries();
        let retry_count = self.queues.with_queue(guard.get_state(), |queue| {
            queue.operations.iter().map(|it| it.retry_count.get()).max()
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
            let redirect = self.delegator.find_successor(operation.get_probe());
            self.responder.decline_operation(operation, redirect.unwrap_or(Redirect::Lock));
        } else if !operation.is_direct.get() && self.delegator.can_delegate_to(successor) {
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
        let needs_check = self.queues.with_queue(state, |LeafQueue { operations, .. }| {
            operations.iter().all(Operation::is_write)
                && operations.iter().any(|it| !it.is_direct.get())
        });
        // The holder of a tail keeps it locked.
        let needs_check = needs_check && !self.contention.expects_contended_tail(state);
        if can_delegate()
            && needs_check
            && !waiter.check_lock_cached(state.pointer, holder, attempt).await
        {
            self.divert_queue(state, None, span, link);
            return true;
        }
        self.divert_queue(state, can_delegate().then_some(holder), span, link);
        if self.queues.is_empty(state) {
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
        // The window of the holder may take only the first, which must not be ahead of the others.
        let mut operations = self.queues.take_operations(state);
        sort_operations(&mut operations);
        for operation in operations {
            let probe = operation.get_probe();
            let holder = holder.filter(|_| !operation.is_direct.get());
            // The holder of a leaf usually holds the leaves that it has just split off, too. A read
            // is here because it could not catch up with those, so it is always delegated.
            let may_follow_holder = holder.is_some()
                && !operation.is_remote()
                && (operation.retry_count.get() == 0 || !operation.is_write());
            if link.as_ref().is_some_and(|(low, _)| probe.is_before(low)) && !may_follow_holder {
                misrouted.push(operation);
            } else if span.is_none() && link.is_none() && operation.retry_count.get() > 0 {
                // The header is torn, or the node has been reused and its holder would decline again.
                self.fabric.count_event("busy_node_unrecognized");
                misrouted.push(operation);
            } else if let Some(holder) = holder.filter(|_| operation.is_remote()) {
                let redirect =
                    span.clone().map(|span| Redirect::Successor(Box::new((holder, span))));
                self.responder.decline_operation(operation, redirect.unwrap_or(Redirect::Lock));
            } else if let Some(holder) = holder {
                span.as_ref().inspect(|span| self.delegator.add_hint(holder, span, probe));
                self.delegator
                    .send_operation(Destination { holder, is_redirected: false }, operation);
            } else if operation.set_may_apply(self, false) {
                waiting.push(operation);
            }
        }
        self.queues.requeue_operations(state, waiting);
        self.queues.add_misrouted(misrouted, link);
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
    // A leaf stays frozen after it is freed, and the worker that has claimed its node declines every write.
    if view.header.is_some_and(|header| header.is_frozen) {
        return (None, None);
    }
    let span =
        view.get_low().zip(high.or_else(|| view.get_high())).map(|(low, high)| Span { low, high });
    (span, view.get_low().zip(view.header.and_then(|header| header.left)))
}
