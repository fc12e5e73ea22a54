//! Every lock that this worker has on a node of the tree.
//!
//! The tasks of a worker queue for the latch of a node, so the remote lock passes from one to the
//! next without a round trip. A contended leaf stays locked, and in local memory, until it is idle.
//!
//! A task has the latch of one node at a time, except that a new node stays locked while its parent
//! is locked, and that an allocation table may be locked last. Locks of leaves need a permit, so they
//! cannot fill the lock lists, and no task waits for a permit while it has the latch of an inner node.

mod backlog_merge;
mod brief_latch;
mod commit_order;
mod guard;
mod hot_range;
mod retention;
mod sender_lag;
mod sequence;
mod state;
mod wait;

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::rc::Rc;

use farleaf_fabric::{LeaseId, Notify, Permit, ReplyData, Timestamp, prefetch};
use farleaf_pool::layout::{NODE_BYTES, Pointer};
use farleaf_pool::{Inbox, LockAttempt, wait_for_reply};
use rustc_hash::{FxHashMap, FxHashSet};

pub(crate) use self::backlog_merge::{BacklogMerge, MergeLimits, OUTLIER_DIVISOR};
pub(crate) use self::brief_latch::BriefLatch;
pub(crate) use self::commit_order::CommitStep;
pub(crate) use self::guard::{Guard, LocalLatch, Pin};
pub(crate) use self::hot_range::HotRange;
pub(crate) use self::state::{LockedNode, NodeLockState};
pub(crate) use self::wait::{COMMIT_ROUND_TRIPS, LockWaiter};
use crate::admission::Admission;
use crate::compaction_queue::CompactionQueue;
use crate::context::{Context, deref_to_context};
use crate::format::edit::EditBuffers;
use crate::format::geometry::HEADER_BYTES;
use crate::format::image::Image;
use crate::format::node::Node;
use crate::key::Probe;
use crate::range_map::RangeMap;
use crate::request::{Bytes, Span};
use crate::write_order::WriteOrder;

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
    /// The nodes that have a [`BriefLatch`] and no state.
    brief_latches: RefCell<FxHashSet<Pointer>>,
    /// The locked leaves, by high fence.
    leaves: RefCell<RangeMap<Rc<NodeLockState>>>,
    leaf_count: Cell<usize>,
    /// The same by the member of the primary.
    member_leaf_counts: Vec<Cell<usize>>,
    /// When to look again at the nodes that are cached or yielded.
    expiries: RefCell<BinaryHeap<Reverse<(Timestamp, Pointer)>>>,
    expiry_added: Notify,
    /// When leaves were last released to make room.
    evicted_at: Cell<Timestamp>,
    pub(crate) edit_buffers: RefCell<EditBuffers>,
}

deref_to_context!(LockTable);

impl LockTable {
    pub(crate) fn start(
        context: Rc<Context>,
        admission: Rc<Admission>,
        inbox: Rc<Inbox>,
    ) -> Rc<Self> {
        let table = Rc::new(Self {
            member_leaf_counts: vec![Cell::new(0); context.session.get_member_count()],
            context,
            admission,
            inbox,
            order: Rc::default(),
            compactions: CompactionQueue::default(),
            states: RefCell::default(),
            brief_latches: RefCell::default(),
            leaves: RefCell::default(),
            leaf_count: Cell::default(),
            expiries: RefCell::default(),
            expiry_added: Notify::default(),
            evicted_at: Cell::default(),
            edit_buffers: RefCell::default(),
        });
        table.spawner.spawn(table.clone().release_idle_nodes());
        table
    }

    /// Returns the state of `pointer`. The caller must lock or reserve it before it waits.
    pub(crate) fn get_state(&self, pointer: Pointer) -> Rc<NodeLockState> {
        let mut states = self.states.borrow_mut();
        let create_state = || {
            let state = Rc::new(NodeLockState::new(pointer));
            state.next_ticket.set(self.brief_latches.borrow_mut().remove(&pointer).into());
            state
        };
        states.entry(pointer).or_insert_with(create_state).clone()
    }

    /// Returns the state of `pointer`, if it is locked, reserved or latched.
    pub(crate) fn find_state(&self, pointer: Pointer) -> Option<Rc<NodeLockState>> {
        let state = self.states.borrow().get(&pointer).cloned();
        let is_latched = || self.brief_latches.borrow().contains(&pointer);
        state.or_else(|| is_latched().then(|| self.get_state(pointer)))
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
        let mut outcome = self.try_lock_undecoded(pointer, class).await;
        if let LockOutcome::Locked(guard) = &mut outcome {
            guard.decode_entries();
        }
        outcome
    }

    /// As [`LockTable::try_lock`], but the entries of a leaf may not be decoded.
    pub(crate) async fn try_lock_undecoded(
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

    /// Returns the guard of a held leaf that no task uses or waits for. Its entries may not be decoded, and unlike
    /// any other guard it may have unpublished commits.
    #[inline]
    pub(crate) fn try_take_leaf(self: &Rc<Self>, state: &Rc<NodeLockState>) -> Option<Guard> {
        let is_free = state.next_ticket.get() == state.serving_ticket.get()
            && (state.commits.count_unpublished() == 0 || !state.is_release_requested.get());
        let locked = (is_free && state.is_held_leaf()).then(|| state.parked.take())??;
        state.next_ticket.update(|ticket| ticket.wrapping_add(1));
        prefetch(&*locked);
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
        self.wait_for_latch(self.get_state(pointer), None).await.attach_lock(locked)
    }

    async fn wait_for_latch(
        self: &Rc<Self>,
        state: Rc<NodeLockState>,
        permit: Option<Permit>,
    ) -> LocalLatch {
        let ticket = state.next_ticket.replace(state.next_ticket.get().wrapping_add(1));
        state.latch_released.wait_until(|| state.serving_ticket.get() == ticket).await;
        state.commits.wait_until_published().await;
        let mut locked = state.parked.take();
        locked.iter_mut().for_each(|locked| locked.decode_entries());
        LocalLatch { table: self.clone(), locked, state, permit }
    }

    fn get_member_leaf_count(&self, pointer: Pointer) -> &Cell<usize> {
        &self.member_leaf_counts[self.session.get_primary_index(pointer.node)]
    }

    fn count_leaf(&self, pointer: Pointer, change: isize) {
        for count in [&self.leaf_count, self.get_member_leaf_count(pointer)] {
            count.update(|count| count.strict_add_signed(change));
        }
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
            self.count_leaf(state.pointer, 1);
            self.leaves.borrow_mut().insert(&node.high, state.clone());
        }
    }

    fn unindex_leaf(&self, state: &Rc<NodeLockState>) {
        let Some(span) = state.span.take() else { return };
        self.count_leaf(state.pointer, -1);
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

    /// Returns the state of `pointer` if a task uses it without a queue of operations, as a block write does.
    pub(crate) fn find_unqueued_state(&self, pointer: Pointer) -> Option<Rc<NodeLockState>> {
        let state = self.find_state(pointer);
        state.filter(|it| it.next_ticket.get() != it.serving_ticket.get() && !it.is_reserved.get())
    }
}
