//! Every lock that this worker has on a node of the tree.
//!
//! The tasks of a worker queue for the latch of a node, so the remote lock passes from one to the
//! next without a round trip. A contended leaf stays locked, and in local memory, until it is idle.
//!
//! A task has the latch of one node at a time, except that a new node stays locked while its parent
//! is locked, and that an allocation table may be locked last. Locks of leaves need a permit, so they
//! cannot fill the lock lists, and no task waits for a permit while it has the latch of an inner node.

mod guard;
mod hot_range;
mod state;
mod wait;

use std::cell::{Cell, RefCell};
use std::collections::hash_map::Entry;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{LeaseId, Notify, Permit, ReplyData};
use farleaf_pool::layout::{NODE_BYTES, Pointer};
use farleaf_pool::{Inbox, LockAttempt, wait_for_reply};
use rustc_hash::FxHashMap;

pub(crate) use self::guard::{Guard, LocalLatch, Pin};
pub(crate) use self::hot_range::HotRange;
pub(crate) use self::state::{LockedNode, NodeLockState};
pub(crate) use self::wait::{COMMIT_ROUND_TRIPS, LockWaiter};
use crate::admission::Admission;
use crate::compaction_queue::CompactionQueue;
use crate::context::{Context, deref_to_context};
use crate::format::geometry::HEADER_BYTES;
use crate::format::image::Image;
use crate::format::node::Node;
use crate::key::Probe;
use crate::range_map::{PREFETCH_GROUP, RangeMap};
use crate::request::{Bytes, Span};
use crate::write_order::WriteOrder;

/// After giving up a lock on request, a worker leaves it to the others for this long.
const YIELD_ROUND_TRIPS: u32 = 6;
/// A sender reads an answer and writes its retry, and each waits for the frame in flight.
const RETRY_ROUND_TRIPS: u32 = 4;

/// The share of the lock lists that a lock takes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LockClass {
    /// The node may be a leaf, and its lock needs a permit.
    Limited,
    /// As `Limited`, for a leaf that another worker has probably locked. The attempt reads only the
    /// header, so a success takes a second round trip.
    Contended,
    /// The node should be an inner node. Leaves wait for those, so they use the reserve.
    Reserved,
}

pub(crate) enum LockOutcome {
    Locked(Guard),
    /// Another lease, or this one under another generation, has the lock.
    Busy {
        holder: LeaseId,
        image: ReplyData,
    },
    /// The node has been reused.
    Gone,
}

pub(crate) struct LockTable {
    context: Rc<Context>,
    admission: Rc<Admission>,
    inbox: Rc<Inbox>,
    pub(crate) order: Rc<WriteOrder>,
    pub(crate) compactions: CompactionQueue,
    states: RefCell<FxHashMap<Pointer, Rc<NodeLockState>>>,
    /// The locked leaves, by high fence.
    leaves: RefCell<RangeMap<Rc<NodeLockState>>>,
    leaf_count: Cell<usize>,
    has_cached: Cell<bool>,
    cached_added: Notify,
    edit_buffer: RefCell<Vec<u8>>,
}

deref_to_context!(LockTable);

impl LockTable {
    pub(crate) fn start(
        context: Rc<Context>,
        admission: Rc<Admission>,
        inbox: Rc<Inbox>,
    ) -> Rc<Self> {
        let table = Rc::new(Self {
            context,
            admission,
            inbox,
            order: Rc::default(),
            compactions: CompactionQueue::default(),
            states: RefCell::default(),
            leaves: RefCell::default(),
            leaf_count: Cell::default(),
            has_cached: Cell::default(),
            cached_added: Notify::default(),
            edit_buffer: RefCell::default(),
        });
        table.spawner.spawn(table.clone().release_idle_nodes());
        table
    }

    /// Returns the state of `pointer`. The caller must lock or reserve it before it waits.
    pub(crate) fn get_state(&self, pointer: Pointer) -> Rc<NodeLockState> {
        let mut states = self.states.borrow_mut();
        states.entry(pointer).or_insert_with(|| Rc::new(NodeLockState::new(pointer))).clone()
    }

    /// Returns the states of the locked leaves.
    pub(crate) fn list_held_leaves(&self) -> Vec<Rc<NodeLockState>> {
        self.states.borrow().values().filter(|state| state.is_held_leaf()).cloned().collect()
    }

    pub(crate) fn get_held_leaf_count(&self) -> usize {
        self.leaf_count.get()
    }

    /// Returns the state of the locked leaf that covers `probe`.
    #[inline]
    pub(crate) fn find_held_leaf(&self, probe: Probe<'_>) -> Option<Rc<NodeLockState>> {
        let leaves = self.leaves.borrow();
        let state = leaves.find(probe)?;
        state.starts_below(probe).then(|| state.clone())
    }

    /// Returns for each of `probes` the only leaf that [`LockTable::find_held_leaf`] can return, which is
    /// the case if it [starts below](NodeLockState::starts_below) the probe. Their cache misses overlap.
    #[inline]
    pub(crate) fn find_candidate_leaves(
        &self,
        probes: &[Probe<'_>],
    ) -> [Option<Rc<NodeLockState>>; PREFETCH_GROUP] {
        let leaves = self.leaves.borrow();
        let states = leaves.seek_group(probes).map(|cursor| Some(leaves.get(cursor?)));
        states.iter().flatten().for_each(|&state| farleaf_fabric::prefetch(&**state));
        states.map(Option::<&Rc<_>>::cloned)
    }

    /// Returns the low fence of the first locked leaf that is right of `probe`.
    pub(crate) fn find_next_held_key(&self, probe: Probe<'_>) -> Option<Bytes> {
        Some(self.leaves.borrow().find(probe)?.get_span()?.low)
    }

    /// Takes over the lock from the previous task, or tries once to lock the node.
    pub(crate) async fn try_lock(
        self: &Rc<Self>,
        pointer: Pointer,
        class: LockClass,
    ) -> LockOutcome {
        match self.acquire_latch(pointer, class).await {
            latch if latch.locked.is_some() => LockOutcome::Locked(Guard(latch)),
            latch => Box::pin(self.lock_remotely(latch, class)).await,
        }
    }

    /// Tries once to read a node under its lock. Returns `None` if it has been reused, and the holder if
    /// it is busy. The node may be unlinked, so it gets no guard: every held leaf is in the tree.
    pub(crate) async fn try_read_locked(
        self: &Rc<Self>,
        pointer: Pointer,
    ) -> Result<Option<Node>, LeaseId> {
        let latch = self.acquire_latch(pointer, LockClass::Limited).await;
        if let Some(locked) = &latch.locked {
            return Ok(Some(locked.node.clone()));
        }
        self.wait_for_yield(&latch.state).await;
        let LockAttempt { lock, image } = self.session.try_lock(pointer.node, NODE_BYTES).await;
        lock.map(|_| {
            Image::decode_locked(self.session.get_checksum_key(), pointer, &image)
                .map(|(node, _)| node)
        })
    }

    /// Returns the latch of a node that this worker neither has locked nor waits for.
    #[inline]
    pub(crate) fn try_latch(self: &Rc<Self>, pointer: Pointer) -> Option<LocalLatch> {
        let mut states = self.states.borrow_mut();
        let Entry::Vacant(entry) = states.entry(pointer) else { return None };
        let state = entry.insert(Rc::new(NodeLockState::new(pointer))).clone();
        state.next_ticket.set(1);
        Some(LocalLatch { table: self.clone(), state, locked: None, permit: None })
    }

    /// Returns the guard of a held leaf that no task uses or waits for. Its entries may not be decoded.
    #[inline]
    pub(crate) fn try_take_leaf(self: &Rc<Self>, state: &Rc<NodeLockState>) -> Option<Guard> {
        let is_free = state.next_ticket.get() == state.serving_ticket.get();
        let locked = (is_free && state.is_held_leaf()).then(|| state.parked.take())??;
        state.next_ticket.update(|ticket| ticket.wrapping_add(1));
        farleaf_fabric::prefetch(&*locked);
        let (table, state) = (self.clone(), state.clone());
        Some(Guard(LocalLatch { table, state, locked: Some(locked), permit: None }))
    }

    /// Returns a latch that has the lock, or else the permit that locking needs.
    async fn acquire_latch(self: &Rc<Self>, pointer: Pointer, class: LockClass) -> LocalLatch {
        let (mut permit, mut state) = (None, self.states.borrow().get(&pointer).cloned());
        loop {
            // The permit precedes the latch, which a task that needs no permit may be waiting for.
            if class != LockClass::Reserved && !state.take().is_some_and(|it| it.is_held_leaf()) {
                permit = Some(self.admission.lock_permits.acquire(1).await);
            }
            let latch = self.wait_for_latch(self.get_state(pointer), permit.take()).await;
            if latch.locked.is_some() || class == LockClass::Reserved || latch.permit.is_some() {
                return latch;
            }
        }
    }

    async fn wait_for_yield(&self, state: &NodeLockState) {
        self.fabric.sleep(state.yield_until.get() - self.fabric.get_time()).await;
    }

    async fn lock_remotely(&self, latch: LocalLatch, class: LockClass) -> LockOutcome {
        self.wait_for_yield(&latch.state).await;
        let node = latch.state.pointer.node;
        let read_length = if class == LockClass::Contended { HEADER_BYTES } else { NODE_BYTES };
        match self.session.try_lock(node, read_length).await {
            LockAttempt { lock: Ok(lock), image } if image.len() < NODE_BYTES => {
                self.session.get_member_link(self.session.get_primary_index(node)).expedite();
                let image = wait_for_reply(self.session.read_primary(node, 0, NODE_BYTES)).await;
                latch.attach_image(lock, &image)
            }
            LockAttempt { lock: Ok(lock), image } => latch.attach_image(lock, &image),
            LockAttempt { lock: Err(holder), image } => LockOutcome::Busy { holder, image },
        }
    }

    /// Returns the guard of a node that this worker has allocated, and so has locked already.
    pub(crate) async fn add_new_node(
        self: &Rc<Self>,
        pointer: Pointer,
        locked: LockedNode,
    ) -> Guard {
        if self.leaf_count.get() == self.admission.tuning.cached_lock_count / 8 * 7 {
            self.release_oldest_leaves();
        }
        self.wait_for_latch(self.get_state(pointer), None).await.attach_lock(locked)
    }

    /// Makes room for new leaves, which are more likely to get writes.
    #[cold]
    fn release_oldest_leaves(&self) {
        let mut leaves = self.list_held_leaves();
        leaves.retain(|state| !state.is_tail());
        leaves.sort_unstable_by_key(|state| (state.cached_until.get(), state.pointer));
        leaves[..leaves.len() / 4].iter().for_each(|state| self.uncache_lock(state));
    }

    async fn wait_for_latch(
        self: &Rc<Self>,
        state: Rc<NodeLockState>,
        permit: Option<Permit>,
    ) -> LocalLatch {
        let ticket = state.next_ticket.replace(state.next_ticket.get().wrapping_add(1));
        state.latch_released.wait_until(|| state.serving_ticket.get() == ticket).await;
        let mut locked = state.parked.take();
        locked.iter_mut().for_each(|locked| locked.decode_entries());
        LocalLatch { table: self.clone(), locked, state, permit }
    }

    fn index_leaf(&self, state: &Rc<NodeLockState>, node: &Node) {
        if node.level > 0 || node.is_frozen {
            return self.unindex_leaf(state);
        }
        if state
            .span
            .replace(Some(Span { low: node.low.clone(), high: node.high.clone() }))
            .is_none()
        {
            self.leaf_count.update(|count| count + 1);
            self.leaves.borrow_mut().insert(&node.high, state.clone());
        }
    }

    fn unindex_leaf(&self, state: &Rc<NodeLockState>) {
        let Some(span) = state.span.take() else { return };
        self.leaf_count.update(|count| count - 1);
        let mut leaves = self.leaves.borrow_mut();
        if let Some(cursor) = leaves.seek(Probe::below(&span.high))
            && Rc::ptr_eq(leaves.get(cursor), state)
        {
            leaves.remove(cursor);
        }
    }

    /// Sets whether operations are queued for the node of `state`.
    pub(crate) fn set_reserved(&self, state: &Rc<NodeLockState>, is_reserved: bool) {
        state.is_reserved.set(is_reserved);
        if !is_reserved {
            self.release_if_unused(state);
        }
    }

    /// Keeps a contended leaf locked after its queue has drained, as if it had an operation after `delay`.
    #[inline]
    pub(crate) fn cache_lock(&self, state: &NodeLockState, delay: Duration) {
        let deadline = self.fabric.get_time() + delay + self.admission.get_lock_cache_time();
        state.cached_until.update(|until| until.max(deadline));
    }

    /// Keeps a leaf locked until a sender with `delay` has repeated its write. A new lock would need a
    /// new echo. Half of the cached locks are left to hot leaves.
    #[cold]
    pub(crate) fn cache_lock_for_retry(&self, state: &NodeLockState, delay: Duration) {
        if self.leaf_count.get() < self.admission.tuning.cached_lock_count / 2 {
            self.cache_lock(state, delay * RETRY_ROUND_TRIPS);
        }
    }

    /// Reverses [`LockTable::cache_lock`].
    pub(crate) fn uncache_lock(&self, state: &Rc<NodeLockState>) {
        state.cached_until.take();
        self.release_if_unused(state);
    }

    /// Returns the state of `pointer` if a task uses it without a queue of operations, as a block write does.
    pub(crate) fn find_unqueued_state(&self, pointer: Pointer) -> Option<Rc<NodeLockState>> {
        let state = self.states.borrow().get(&pointer).cloned();
        state.filter(|it| it.next_ticket.get() != it.serving_ticket.get() && !it.is_reserved.get())
    }

    /// Gives up the lock of `pointer` after the current task.
    pub(crate) fn request_release(&self, pointer: Pointer) {
        let state = self.states.borrow().get(&pointer).cloned();
        if let Some(state) = state {
            state.is_release_requested.set(true);
            self.release_if_unused(&state);
        }
    }

    /// Returns whether the lock lists have room for the lock of `state` while no task uses it.
    fn may_cache(&self, state: &NodeLockState) -> bool {
        // A backlog over many of its leaves must not cost a hot range its tail.
        let is_splitting = state.is_tail()
            && state.hot_range.borrow().as_ref().is_some_and(|range| Rc::strong_count(range) > 1);
        is_splitting || self.leaf_count.get() < self.admission.tuning.cached_lock_count
    }

    /// Unlocks a node that no task uses, and forgets it if nothing waits for it either.
    pub(crate) fn release_if_unused(&self, state: &Rc<NodeLockState>) {
        let now = self.fabric.get_time();
        let is_in_use = state.next_ticket.get() != state.serving_ticket.get();
        if state.is_pinned() {
            return;
        }
        if (state.is_release_requested.get() || self.is_slow.get())
            && (!is_in_use || state.parked.borrow().is_some())
        {
            state.is_release_requested.set(false);
            if self.unlock_parked(state).is_some() {
                self.fabric.count_event("lock_released_on_request");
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
        // After a pause of this worker, the operations that renew the lock are still in its mailbox.
        let is_kept = state.is_held_leaf()
            && state.is_cached(self.inbox.get_drain_time())
            && self.may_hold_leaves()
            && state.get_successor().is_none()
            && self.may_cache(state);
        if !is_kept
            && let Some(locked) = self.unlock_parked(state)
            && state.needs_compaction.take()
        {
            self.compactions.add_node(locked.node.level, Bytes::from_slice(&locked.node.high));
        }
        if is_kept || (state.is_yielding(now) && !self.is_closing.get()) {
            if !self.has_cached.replace(true) {
                self.cached_added.notify_all();
            }
            return;
        }
        let mut states = self.states.borrow_mut();
        if states.get(&state.pointer).is_some_and(|current| Rc::ptr_eq(current, state)) {
            states.remove(&state.pointer);
        }
    }

    /// Returns the parked node of `state`, whose drop unlocks it.
    fn unlock_parked(&self, state: &Rc<NodeLockState>) -> Option<Box<LockedNode>> {
        let locked = state.parked.take()?;
        assert!(!state.is_pinned(), "a node stays locked until it has its downlink");
        self.unindex_leaf(state);
        Some(locked)
    }

    /// Unlocks what can be unlocked, and returns whether that was everything.
    pub(crate) fn release_unused_nodes(&self) -> bool {
        self.has_cached.set(false);
        let has_expired = |state: &&Rc<NodeLockState>| {
            let is_current = state.is_cached(self.fabric.get_time()) && self.may_hold_leaves();
            self.has_cached.update(|has_cached| has_cached || is_current);
            !is_current
        };
        let states: Vec<_> = self.states.borrow().values().filter(has_expired).cloned().collect();
        states.iter().for_each(|state| self.release_if_unused(state));
        self.states.borrow().is_empty()
    }

    async fn release_idle_nodes(self: Rc<Self>) {
        loop {
            self.cached_added.wait_until(|| self.has_cached.get()).await;
            self.fabric.sleep(self.admission.get_lock_cache_time() / 2).await;
            self.release_unused_nodes();
        }
    }
}
