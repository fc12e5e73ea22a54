//! How long a node stays locked while no task uses it.
//!
//! A contended leaf is *cached*: it stays locked until it is idle and the last writer of its range has passed it,
//! or until another worker asks for it. If the lock lists fill up, the oldest leaves go first.

use std::cmp::Reverse;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::Timestamp;
use farleaf_pool::layout::Pointer;

use super::state::AwaitedRetry;
use super::{LockTable, LockedNode, NodeLockState};
use crate::format::node::ROOT;
use crate::operation::Sender;
use crate::request::Bytes;

/// After giving up a lock on request, a worker leaves it to the others for this long.
const YIELD_ROUND_TRIPS: u32 = 6;
/// A sender reads an answer and writes its retry, and each waits for the frame in flight.
const RETRY_ROUND_TRIPS: u32 = 4;
/// A leaf is cached for a retry for at most this long at a time, and again only while the echo is missing. The delay
/// of a sender may be a pause that is over, and an idle leaf must then be unlocked within the 2 s bound on locks.
const MAX_RETRY_TIME: Duration = Duration::from_millis(1500);
/// Inserts extend the time for which a leaf is cached by at most this many halves.
const MAX_EXTENSION_COUNT: usize = 8;

impl LockTable {
    /// Keeps a contended leaf locked after its queue has drained, as if it had an operation after `delay`.
    #[inline]
    pub(crate) fn cache_lock(&self, state: &NodeLockState, delay: Duration) {
        let deadline = self.fabric.get_time() + delay + self.admission.get_lock_cache_time();
        state.cached_until.update(|until| until.max(deadline));
    }

    /// Keeps a cached leaf locked for longer after `insert_count` inserts. Each adds a fixed time, so a run with a
    /// steady rate stays locked through the gaps between its inserts, and its senders are not declined.
    #[inline]
    pub(crate) fn extend_cache_time(&self, state: &NodeLockState, insert_count: usize) {
        let (now, cache_time) = (self.fabric.get_time(), self.admission.get_lock_cache_time());
        if state.is_cached(now) && state.is_tail() && state.has_senders() {
            let extension = cache_time / 2 * insert_count.min(MAX_EXTENSION_COUNT) as u32;
            let limit = now + cache_time / 2 * MAX_EXTENSION_COUNT as u32;
            state.cached_until.update(|until| until.max(limit.min(until + extension)));
        }
    }

    /// Keeps a leaf locked until `sender`, which has reported `delay`, has repeated its write. A new lock would need a
    /// new echo. Half of the cached locks are left to hot leaves.
    #[cold]
    pub(crate) fn cache_lock_for_retry(
        &self,
        state: &NodeLockState,
        sender: &Rc<Sender>,
        delay: Duration,
    ) {
        if self.leaf_count.get() < self.admission.tuning.cached_lock_count / 2 {
            let retry_time = delay * RETRY_ROUND_TRIPS;
            self.cache_lock(state, retry_time.min(MAX_RETRY_TIME));
            if retry_time > MAX_RETRY_TIME {
                let (stamp, deadline) =
                    (self.order.get_stamp(), self.fabric.get_time() + retry_time);
                let retry = AwaitedRetry { sender: sender.clone(), stamp, deadline };
                state.awaited_retry.set(Some(Box::new(retry)));
            }
        }
    }

    /// Renews the expired cache time of `state` if the echo of its awaited retry is still missing.
    #[inline]
    fn retain_for_retry(&self, state: &NodeLockState, now: Timestamp) {
        if let Some(retry) = state.awaited_retry.take()
            && retry.sender.echo.get() <= retry.stamp
            && !retry.sender.has_ended.get()
            && now < retry.deadline
        {
            self.cache_lock(state, MAX_RETRY_TIME.min(retry.deadline - now));
            state.awaited_retry.set(Some(retry));
        }
    }

    /// Reverses [`LockTable::cache_lock`].
    pub(crate) fn uncache_lock(&self, state: &Rc<NodeLockState>) {
        (_, _) = (state.cached_until.take(), state.split_off_at.take());
        state.awaited_retry.take();
        self.release_if_unused(state);
    }

    /// Gives up the lock of `pointer` after the current task.
    pub(crate) fn request_release(&self, pointer: Pointer) {
        let state = self.states.borrow().get(&pointer).cloned();
        if let Some(state) = state {
            state.is_release_requested.set(true);
            self.release_if_unused(&state);
        }
    }

    /// Unlocks a node that no task uses, and forgets it if nothing waits for it either.
    pub(crate) fn release_if_unused(&self, state: &Rc<NodeLockState>) {
        let now = self.fabric.get_time();
        let is_in_use = state.next_ticket.get() != state.serving_ticket.get();
        if state.is_pinned() || state.commits.count_unpublished() > 0 {
            return;
        }
        if (state.is_release_requested.get() || self.has_proxy())
            && (!is_in_use || state.parked.borrow().is_some())
        {
            state.is_release_requested.set(false);
            if self.unlock_parked(state).is_some() {
                self.fabric.count_event("lock_released_on_request");
                state.has_expiry.set(false);
                state.yield_until.set(now + self.fabric.get_round_trip() * YIELD_ROUND_TRIPS);
            }
        }
        if is_in_use {
            return;
        }
        if state.is_reserved.get() {
            // Without a backup, the commit task may wait for the rest of the session.
            if !self.session.has_backup(state.pointer.node) || !self.may_cache(state) {
                self.unlock_parked(state);
            }
            return;
        }
        if !state.is_cached(now) {
            state.retain_for_late_writers(now);
            self.retain_for_retry(state, now);
        }
        // After a pause of this worker, the operations that renew the lock are still in its mailbox.
        let is_kept = state.is_held_leaf()
            && state.is_cached(self.inbox.get_drain_time())
            && self.may_hold_leaves()
            && state.get_successor().is_none()
            && self.may_cache(state);
        if !is_kept {
            self.unlock_parked(state);
        }
        if is_kept || (state.is_yielding(now) && !self.is_closing.get()) {
            return self.add_expiry(state);
        }
        let mut states = self.states.borrow_mut();
        if states.get(&state.pointer).is_some_and(|current| Rc::ptr_eq(current, state)) {
            states.remove(&state.pointer);
        }
    }

    /// Returns the parked node of `state`, whose drop unlocks it. One that has become underfull is queued for
    /// compaction.
    fn unlock_parked(&self, state: &Rc<NodeLockState>) -> Option<Box<LockedNode>> {
        let locked = state.parked.take()?;
        assert!(!state.is_pinned(), "a node stays locked until it has its downlink");
        self.unindex_leaf(state);
        let max_entries = self.worker.options.max_node_entries;
        if let freed_bytes @ 1.. = state.freed_bytes.take()
            && state.pointer != ROOT
            && locked.image.measure_fill(max_entries)
                < self.compactions.record_shrinkage(freed_bytes, max_entries)
        {
            self.compactions.add_node(locked.node.level, Bytes::from_slice(&locked.node.high));
        }
        Some(locked)
    }

    /// Returns whether the leaves on the member of `pointer`, and all leaves, take less than `eighths` of their limits.
    #[inline]
    fn check_leaf_room(&self, pointer: Pointer, eighths: usize) -> [bool; 2] {
        let tuning = &self.admission.tuning;
        [
            self.get_member_leaf_count(pointer).get() < tuning.cached_lock_count / 8 * eighths,
            self.leaf_count.get() < tuning.total_cached_lock_count / 8 * eighths,
        ]
    }

    /// Returns whether the lock lists have room for the lock of `state` while no task uses it.
    #[inline]
    fn may_cache(&self, state: &NodeLockState) -> bool {
        // A backlog over many of its leaves must not cost a hot range its tail.
        let is_splitting = || {
            state.is_tail()
                && state.hot_range.borrow().as_ref().is_some_and(|it| Rc::strong_count(it) > 1)
        };
        // Only other workers justify more locks: a cached leaf that deletes have emptied is not merged.
        self.leaf_count.get() < self.admission.tuning.cached_lock_count
            || (state.has_senders() && self.check_leaf_room(state.pointer, 8) == [true; 2])
            || is_splitting()
    }

    /// Releases the oldest leaves if a limit is near, since a new leaf is more likely to get writes. It will be
    /// at `pointer`, and is split off `source`.
    #[inline]
    pub(crate) fn make_room_for_leaf(&self, pointer: Pointer, source: &NodeLockState) {
        let now = self.fabric.get_time();
        // Leaves that are in use cannot be released, so a table that stays full is not searched for each new leaf.
        if !source.has_senders() {
            if self.leaf_count.get() == self.admission.tuning.cached_lock_count / 8 * 7 {
                self.release_oldest_leaves(None);
            }
        } else if let [has_member_room, has_room] = self.check_leaf_room(pointer, 7)
            && !(has_member_room && has_room)
            && self.evicted_at.replace(now) != now
        {
            self.release_oldest_leaves(
                has_room.then(|| self.session.get_primary_index(pointer.node)),
            );
        }
    }

    /// Releases a quarter of the leaves whose primary is on `member`, or else of all leaves.
    #[cold]
    fn release_oldest_leaves(&self, member: Option<usize>) {
        let mut leaves = self.list_held_leaves();
        leaves.retain(|leaf| {
            !leaf.is_tail()
                && member.is_none_or(|it| it == self.session.get_primary_index(leaf.pointer.node))
        });
        leaves.sort_by_cached_key(|leaf| (leaf.cached_until.get(), leaf.pointer));
        leaves[..leaves.len() / 4].iter().for_each(|leaf| self.uncache_lock(leaf));
    }

    #[inline]
    fn add_expiry(&self, state: &NodeLockState) {
        if !state.has_expiry.replace(true) {
            // A node that has been yielded is no longer locked, however long it was cached.
            let deadline = if state.is_held_leaf() {
                state.cached_until.get()
            } else {
                state.yield_until.get()
            };
            self.expiries.borrow_mut().push(Reverse((deadline, state.pointer)));
            self.expiry_added.notify_all();
        }
    }

    /// Unlocks what can be unlocked, and returns whether that was everything.
    pub(crate) fn release_unused_nodes(&self) -> bool {
        let states: Vec<_> = self.states.borrow().values().cloned().collect();
        states.iter().for_each(|state| self.release_if_unused(state));
        self.states.borrow().is_empty() && self.brief_latches.borrow().is_empty()
    }

    pub(super) async fn release_idle_nodes(self: Rc<Self>) {
        loop {
            self.expiry_added.wait_until(|| !self.expiries.borrow().is_empty()).await;
            self.fabric.sleep(self.admission.get_lock_cache_time() / 2).await;
            let (now, mut expiries) = (self.fabric.get_time(), self.expiries.borrow_mut());
            let mut states = Vec::new();
            while let Some(&Reverse((_, pointer))) = expiries.peek().filter(|it| it.0.0 <= now) {
                expiries.pop();
                states.extend(self.states.borrow().get(&pointer).cloned());
            }
            drop(expiries);
            for state in states {
                state.has_expiry.set(false);
                self.release_if_unused(&state);
            }
        }
    }
}
