//! The values that keep a node locked. The lock table decides what follows when one is dropped.

use std::ops::{Deref, DerefMut};
use std::rc::{Rc, Weak};

use farleaf_fabric::Permit;
use farleaf_pool::Lock;

use super::state::{LockedNode, NodeLockState};
use super::{LockOutcome, LockTable};
use crate::entries::Edit;
use crate::format::edit::LeafEditor;
use crate::format::image::{Difference, Image};
use crate::format::node::{Child, Node};
use crate::key::Probe;
use crate::request::Bytes;

/// The exclusive right of one task to use a node.
pub(crate) struct LocalLatch {
    pub(super) table: Rc<LockTable>,
    pub(crate) state: Rc<NodeLockState>,
    pub(super) locked: Option<Box<LockedNode>>,
    pub(super) permit: Option<Permit>,
}

impl LocalLatch {
    /// Attaches a lock that has just been taken, with the whole `image` of its node. A leaf is not decoded.
    pub(crate) fn attach_image(self, lock: Lock, image: &[u8]) -> LockOutcome {
        let checksum_key = self.table.session.get_checksum_key();
        let Some((node, image)) = Image::parse_locked(checksum_key, self.state.pointer, image)
        else {
            return LockOutcome::Gone;
        };
        self.table.inbox.expect_contention();
        self.state.history.set(self.table.order.start_history());
        LockOutcome::Locked(self.attach_lock(LockedNode::from_image(lock, node, image)))
    }

    #[inline]
    fn announce_caching(&mut self) {
        if let Some(locked) = &mut self.locked
            && self.state.is_cached(self.table.fabric.get_time())
        {
            locked.lock.mark_cached();
        }
    }

    pub(super) fn attach_lock(mut self, locked: LockedNode) -> Guard {
        assert!(self.locked.is_none() && !self.state.is_held_leaf(), "a node is locked once");
        assert_eq!(locked.lock.get_node(), self.state.pointer.node, "the lock is that of the node");
        self.locked = Some(Box::new(locked));
        self.state.locked_at.set(self.table.fabric.get_time());
        let guard = Guard(self);
        guard.update_index();
        guard
    }
}

impl Drop for LocalLatch {
    fn drop(&mut self) {
        self.announce_caching();
        // Late writes only edit the image. Its entries would double the memory of a held leaf.
        if let Some(locked) = self.locked.as_mut().filter(|it| it.is_decoded && it.node.level == 0)
            && !self.state.is_tail()
        {
            locked.discard_entries();
        }
        let parked = self.state.parked.replace(self.locked.take());
        debug_assert!(parked.is_none(), "only the holder of the latch has the locked node");
        self.state.serving_ticket.update(|ticket| ticket.wrapping_add(1));
        self.state.latch_released.notify_all();
        self.table.release_if_unused(&self.state);
    }
}

/// The parts of a locked node that are known without its entries.
pub(crate) struct Outline<'a> {
    pub(crate) level: u8,
    pub(crate) low: &'a Bytes,
    pub(crate) high: &'a Bytes,
    pub(crate) left: Option<Child>,
}

impl Outline<'_> {
    #[inline]
    pub(crate) fn covers(&self, probe: Probe<'_>) -> bool {
        probe.is_within(self.low, self.high)
    }
}

/// A [`LocalLatch`] that has the lock.
pub(crate) struct Guard(pub(super) LocalLatch);

impl Guard {
    #[inline]
    pub(crate) fn get_state(&self) -> &Rc<NodeLockState> {
        &self.0.state
    }

    #[inline]
    fn get_locked(&self) -> &LockedNode {
        self.0.locked.as_ref().expect("a guard has the lock")
    }

    /// Returns the locked node, whose entries may be missing.
    #[inline]
    pub(super) fn get_undecoded(&mut self) -> &mut LockedNode {
        self.0.locked.as_mut().expect("a guard has the lock")
    }

    /// Starts loading the state and the locked node into the processor's cache.
    #[inline]
    pub(crate) fn prefetch_node(&self) {
        farleaf_fabric::prefetch(&*self.0.state);
        farleaf_fabric::prefetch(self.get_locked());
    }

    #[inline]
    pub(crate) fn get_lock(&self) -> &Rc<Lock> {
        &self.get_locked().lock
    }

    #[inline]
    pub(crate) fn get_image(&self) -> &Image {
        &self.get_locked().image
    }

    #[inline]
    pub(crate) fn get_outline(&self) -> Outline<'_> {
        let Node { level, low, high, left, .. } = &self.get_locked().node;
        Outline { level: *level, low, high, left: *left }
    }

    /// Makes the entries of the node available, which a dereference of the guard requires.
    #[inline]
    pub(crate) fn decode_entries(&mut self) {
        self.get_undecoded().decode_entries();
    }

    /// Applies `edits` to the image of a live leaf as [`LeafEditor::apply_edits`] does. A success discards the
    /// decoded entries.
    #[inline]
    pub(crate) fn edit_blocks(&mut self, edits: &[Edit<'_>]) -> Option<Difference> {
        let LocalLatch { table, state, locked, .. } = &mut self.0;
        let locked = locked.as_mut().expect("a guard has the lock");
        let mut editor = LeafEditor {
            checksum_key: table.session.get_checksum_key(),
            pointer: state.pointer,
            max_entries: table.worker.options.max_node_entries,
            buffers: &mut table.edit_buffers.borrow_mut(),
        };
        let difference = editor.apply_edits(&mut locked.image, edits)?;
        locked.discard_entries();
        Some(difference)
    }

    /// Discards the changes since the last commit, and returns the node that had them.
    pub(crate) fn restore_node(&mut self) -> Node {
        let checksum_key = self.0.table.session.get_checksum_key();
        let restored = Image::decode_locked(checksum_key, self.0.state.pointer, &self.image.bytes);
        std::mem::replace(&mut self.node, restored.expect("the image was decoded before").0)
    }

    /// Makes operations find the node under its current range, or no longer if it is frozen.
    pub(crate) fn update_index(&self) {
        let node = &self.get_locked().node;
        self.0.state.is_frozen.set(node.is_frozen);
        self.0.table.index_leaf(&self.0.state, node);
    }

    /// Marks the lock word if the leaf stays locked, without a wait for the end of the commit.
    pub(crate) fn announce_caching(&mut self) {
        self.0.announce_caching();
    }

    /// Keeps the node locked until the result is dropped.
    pub(crate) fn pin_node(&self) -> Pin {
        self.0.state.pin_count.update(|count| count + 1);
        Pin { table: Rc::downgrade(&self.0.table), state: self.0.state.clone() }
    }

    /// Releases the latch and gives up the remote lock, unless the node is pinned.
    pub(crate) fn unlock(mut self) {
        if !self.0.state.is_pinned() {
            self.0.locked = None;
            self.0.table.unindex_leaf(&self.0.state);
        }
    }
}

impl Deref for Guard {
    type Target = LockedNode;

    #[inline]
    fn deref(&self) -> &LockedNode {
        assert!(self.get_locked().is_decoded, "decode_entries precedes the use of the entries");
        self.get_locked()
    }
}

impl DerefMut for Guard {
    #[inline]
    fn deref_mut(&mut self) -> &mut LockedNode {
        assert!(self.get_locked().is_decoded, "decode_entries precedes the use of the entries");
        self.get_undecoded()
    }
}

/// Keeps a node locked.
pub(crate) struct Pin {
    table: Weak<LockTable>,
    pub(crate) state: Rc<NodeLockState>,
}

impl Drop for Pin {
    fn drop(&mut self) {
        self.state.pin_count.update(|count| count - 1);
        if let Some(table) = self.table.upgrade() {
            table.release_if_unused(&self.state);
        }
    }
}
