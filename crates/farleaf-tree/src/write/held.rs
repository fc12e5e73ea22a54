//! The nodes that this worker has locked or is locking, and the turns that its tasks take on them.
//!
//! The tasks of a worker queue for a node locally, so the remote lock passes from one to the next
//! without a round trip. A contended leaf stays locked, and in local memory, until it is idle.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};
use std::rc::{Rc, Weak};
use std::time::Duration;

use farleaf_fabric::{LeaseId, Notify, Timestamp};
use farleaf_pool::Lock;
use farleaf_pool::layout::Pointer;
use futures::channel::oneshot;
use rustc_hash::FxHashMap;

use super::operation::Operation;
use super::run::Run;
use crate::format::image::Image;
use crate::format::node::Node;
use crate::key::Probe;
use crate::options::WriteMode;
use crate::range_map::RangeMap;
use crate::request::{Bytes, Span};
use crate::tree::Tree;

/// A contended leaf stays locked this long after its last operation, or `LINGER_ROUND_TRIPS`.
const MIN_LINGER: Duration = Duration::from_millis(40);
const LINGER_ROUND_TRIPS: u32 = 32;
/// After giving up a lock on request, a worker leaves it to the others for this long.
const YIELD_ROUND_TRIPS: u32 = 6;

/// A locked node. Outside a commit, `node` is the content of both replicas.
pub(super) struct LockedNode {
    pub(super) lock: Lock,
    pub(super) node: Node,
    pub(super) image: Image,
}

/// The state of the task that commits the queue of a leaf.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum RunnerState {
    #[default]
    Idle,
    /// It starts when its link has room. With `has_deadline` it also starts after a bounded time.
    Deferred {
        since: Timestamp,
        has_deadline: bool,
    },
    /// It has been spawned, and does not count toward [`HeldNodes::runner_count`] yet.
    Starting,
    Running,
}

/// The local state of one node.
pub(super) struct Slot {
    pub(super) pointer: Pointer,
    /// The range under which the slot is in [`HeldNodes::leaves`].
    pub(super) span: RefCell<Option<Span>>,
    /// The locked node, while no task has its turn.
    parked: RefCell<Option<Box<LockedNode>>>,
    next_ticket: Cell<u32>,
    serving_ticket: Cell<u32>,
    turn_changed: Notify,
    pub(super) queue: RefCell<Vec<Operation>>,
    pub(super) runner: Cell<RunnerState>,
    /// The node is not unlocked while it waits to be posted in its parent.
    pin_count: Cell<u32>,
    pub(super) is_frozen: Cell<bool>,
    pub(super) linger_until: Cell<Timestamp>,
    is_release_requested: Cell<bool>,
    pub(super) yield_until: Cell<Timestamp>,
    pub(super) needs_compaction: Cell<bool>,
    pub(super) run: RefCell<Option<Rc<Run>>>,
}

impl Slot {
    pub(super) fn is_pinned(&self) -> bool {
        self.pin_count.get() > 0
    }

    /// Returns whether this is the leaf that sheds the others of its run.
    pub(super) fn is_tail(&self) -> bool {
        self.run.borrow().as_ref().is_some_and(|run| run.tail == self.pointer)
    }

    #[inline]
    pub(super) fn get_successor(&self) -> Option<LeaseId> {
        self.run.borrow().as_ref()?.successor.get()
    }

    #[inline]
    pub(super) fn has_queued_write(&self) -> bool {
        self.queue.borrow().iter().any(Operation::is_write)
    }
}

#[derive(Default)]
pub(crate) struct HeldNodes {
    pub(super) slots: RefCell<FxHashMap<Pointer, Rc<Slot>>>,
    /// The slots of locked leaves, by high fence.
    leaves: RefCell<RangeMap<Rc<Slot>>>,
    pub(super) runner_count: Cell<usize>,
    /// Dropping a sender wakes one runner.
    pub(super) waiting_runners: RefCell<VecDeque<oneshot::Sender<()>>>,
    has_lingering: Cell<bool>,
    lingering_added: Notify,
}

/// The exclusive right of one task to use a node.
pub(super) struct Turn {
    tree: Rc<Tree>,
    pub(super) slot: Rc<Slot>,
    pub(super) locked: Option<Box<LockedNode>>,
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.slot.parked.replace(self.locked.take());
        self.slot.serving_ticket.set(self.slot.serving_ticket.get().wrapping_add(1));
        self.slot.turn_changed.notify_all();
        self.tree.settle_slot(&self.slot);
    }
}

/// A [`Turn`] that has the lock.
pub(super) struct Guard(Turn);

impl Guard {
    pub(super) fn get_slot(&self) -> &Rc<Slot> {
        &self.0.slot
    }

    /// Discards the changes since the last commit, and returns the node that had them.
    pub(super) fn restore_node(&mut self) -> Node {
        let restored = Image::decode_locked(self.0.slot.pointer, &self.image.bytes);
        std::mem::replace(&mut self.node, restored.expect("the image was decoded before").0)
    }

    /// Ends the turn and gives up the remote lock, unless the node is pinned.
    pub(super) fn unlock(mut self) {
        if !self.0.slot.is_pinned() {
            self.0.locked = None;
            self.0.tree.unindex_leaf(&self.0.slot);
        }
    }
}

impl Deref for Guard {
    type Target = LockedNode;

    fn deref(&self) -> &LockedNode {
        self.0.locked.as_ref().expect("a guard has the lock")
    }
}

impl DerefMut for Guard {
    fn deref_mut(&mut self) -> &mut LockedNode {
        self.0.locked.as_mut().expect("a guard has the lock")
    }
}

impl Turn {
    /// Returns a guard if the previous turn has passed the lock on.
    pub(super) fn into_guard(self) -> Result<Guard, Self> {
        if self.locked.is_some() { Ok(Guard(self)) } else { Err(self) }
    }

    pub(super) fn attach_lock(mut self, locked: LockedNode) -> Guard {
        self.slot.is_frozen.set(locked.node.is_frozen);
        self.tree.index_leaf(&self.slot, &locked.node);
        self.locked = Some(Box::new(locked));
        Guard(self)
    }
}

/// Keeps a node locked.
pub(super) struct Pin {
    tree: Weak<Tree>,
    pub(super) slot: Rc<Slot>,
}

impl Drop for Pin {
    fn drop(&mut self) {
        self.slot.pin_count.set(self.slot.pin_count.get() - 1);
        if let Some(tree) = self.tree.upgrade() {
            tree.settle_slot(&self.slot);
        }
    }
}

impl Tree {
    pub(super) fn get_slot(&self, pointer: Pointer) -> Rc<Slot> {
        let create_slot = || Slot {
            pointer,
            span: RefCell::default(),
            parked: RefCell::default(),
            next_ticket: Cell::default(),
            serving_ticket: Cell::default(),
            turn_changed: Notify::default(),
            queue: RefCell::default(),
            runner: Cell::default(),
            pin_count: Cell::default(),
            is_frozen: Cell::default(),
            linger_until: Cell::default(),
            is_release_requested: Cell::default(),
            yield_until: Cell::default(),
            needs_compaction: Cell::default(),
            run: RefCell::default(),
        };
        self.held
            .slots
            .borrow_mut()
            .entry(pointer)
            .or_insert_with(|| Rc::new(create_slot()))
            .clone()
    }

    /// Returns the slot of the locked leaf that covers `probe`.
    #[inline]
    pub(super) fn find_held_leaf(&self, probe: Probe<'_>) -> Option<Rc<Slot>> {
        let leaves = self.held.leaves.borrow();
        let slot = leaves.find(probe)?;
        (!probe.is_before(&slot.span.borrow().as_ref()?.low)).then(|| slot.clone())
    }

    /// Makes operations find `slot` under the current range of `node`.
    pub(super) fn index_leaf(&self, slot: &Rc<Slot>, node: &Node) {
        if node.level > 0 || node.is_frozen {
            return self.unindex_leaf(slot);
        }
        if slot
            .span
            .replace(Some(Span { low: node.low.clone(), high: node.high.clone() }))
            .is_none()
        {
            self.held.leaves.borrow_mut().insert(&node.high, slot.clone());
        }
    }

    pub(super) fn unindex_leaf(&self, slot: &Rc<Slot>) {
        let Some(span) = slot.span.take() else { return };
        let mut leaves = self.held.leaves.borrow_mut();
        if let Some(cursor) = leaves.seek(Probe::below(&span.high))
            && Rc::ptr_eq(leaves.get(cursor), slot)
        {
            leaves.remove(cursor);
        }
    }

    /// Waits until the earlier tasks have used the node.
    pub(super) async fn wait_for_turn(self: &Rc<Self>, slot: Rc<Slot>) -> Turn {
        let ticket = slot.next_ticket.replace(slot.next_ticket.get().wrapping_add(1));
        slot.turn_changed.wait_until(|| slot.serving_ticket.get() == ticket).await;
        Turn { tree: self.clone(), locked: slot.parked.take(), slot }
    }

    pub(super) fn pin_node(self: &Rc<Self>, guard: &Guard) -> Pin {
        let slot = guard.get_slot().clone();
        slot.pin_count.set(slot.pin_count.get() + 1);
        Pin { tree: Rc::downgrade(self), slot }
    }

    /// Keeps a contended leaf locked after its queue has drained.
    #[inline]
    pub(super) fn extend_linger(&self, slot: &Slot) {
        if self.worker.options.write_mode == WriteMode::Delegate {
            slot.linger_until.set(self.fabric.get_time() + self.get_linger());
        }
    }

    pub(super) fn get_linger(&self) -> Duration {
        MIN_LINGER.max(self.fabric.get_round_trip() * LINGER_ROUND_TRIPS)
    }

    /// Gives up the lock of `pointer` after the current turn.
    pub(super) fn request_release(self: &Rc<Self>, pointer: Pointer) {
        let slot = self.held.slots.borrow().get(&pointer).cloned();
        if let Some(slot) = slot {
            slot.is_release_requested.set(true);
            self.settle_slot(&slot);
        }
    }

    /// Returns whether the lock lists have room for the lock of `slot` while no runner uses it.
    fn may_linger(&self, slot: &Slot) -> bool {
        // A backlog over many shed leaves must not cost a run its last one.
        let is_shedding = slot.is_tail()
            && slot.run.borrow().as_ref().is_some_and(|run| Rc::strong_count(run) > 1);
        !self.is_closing.get()
            && (is_shedding || self.held.slots.borrow().len() < self.session.get_lock_budget() / 2)
    }

    /// Unlocks a node that no task uses, and forgets it if no task waits for it either.
    pub(super) fn settle_slot(self: &Rc<Self>, slot: &Rc<Slot>) {
        let now = self.fabric.get_time();
        let is_in_use = slot.next_ticket.get() != slot.serving_ticket.get();
        if slot.is_pinned() {
            return;
        }
        if slot.is_release_requested.get() && (!is_in_use || slot.parked.borrow().is_some()) {
            slot.is_release_requested.set(false);
            if slot.parked.take().is_some() {
                self.fabric.count_event("lock_released_on_request");
                slot.yield_until.set(now + self.fabric.get_round_trip() * YIELD_ROUND_TRIPS);
            }
        }
        if is_in_use {
            return;
        }
        let (runner, may_linger) = (slot.runner.get(), self.may_linger(slot));
        if runner != RunnerState::Idle {
            // The runner may be waiting for the shard, for the rest of the session. One that is not
            // running may wait for the others, which need room in the lock lists.
            if !self.session.has_backup(slot.pointer.node)
                || (runner != RunnerState::Running && !may_linger)
            {
                slot.parked.take();
                self.unindex_leaf(slot);
            }
            return;
        }
        let is_kept = slot.parked.borrow().is_some()
            && !slot.is_frozen.get()
            && slot.get_successor().is_none()
            && now < slot.linger_until.get();
        if may_linger && (is_kept || now < slot.yield_until.get()) {
            if !self.held.has_lingering.replace(true) {
                self.held.lingering_added.notify_all();
            }
            return;
        }
        let locked = slot.parked.take();
        self.unindex_leaf(slot);
        let mut slots = self.held.slots.borrow_mut();
        if slots.get(&slot.pointer).is_some_and(|current| Rc::ptr_eq(current, slot)) {
            slots.remove(&slot.pointer);
        }
        drop(slots);
        if let Some(locked) = locked.filter(|_| slot.needs_compaction.get()) {
            self.schedule_compaction(locked.node.level, Bytes::from_slice(&locked.node.high));
        }
    }

    /// Unlocks what can be unlocked, and returns whether that was everything.
    pub(crate) fn settle_all_slots(self: &Rc<Self>) -> bool {
        self.held.has_lingering.set(false);
        let slots: Vec<Rc<Slot>> = self.held.slots.borrow().values().cloned().collect();
        slots.iter().for_each(|slot| self.settle_slot(slot));
        self.held.slots.borrow().is_empty()
    }

    pub(crate) async fn release_idle_nodes(self: Rc<Self>) {
        loop {
            self.held.lingering_added.wait_until(|| self.held.has_lingering.get()).await;
            self.fabric.sleep(self.get_linger() / 2).await;
            self.settle_all_slots();
        }
    }
}
