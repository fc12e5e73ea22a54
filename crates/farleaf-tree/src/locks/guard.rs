//! The values that keep a node locked. The lock table decides what follows when one is dropped.

use std::ops::{Deref, DerefMut};
use std::rc::{Rc, Weak};

use std::time::Duration;

use farleaf_fabric::{Permit, Timestamp};
use farleaf_pool::Lock;

use super::state::{LockedNode, NodeLockState};
use super::{LockOutcome, LockTable};
use crate::admission::LATE_WRITE_TIME;
use crate::format::image::Image;
use crate::format::node::Node;

/// The exclusive right of one task to use a node.
pub(crate) struct LocalLatch {
    pub(super) table: Rc<LockTable>,
    pub(crate) state: Rc<NodeLockState>,
    pub(super) locked: Option<Box<LockedNode>>,
    pub(super) permit: Option<Permit>,
}

impl LocalLatch {
    /// Attaches a lock that has just been taken, with the whole `image` of its node.
    pub(crate) fn attach_image(self, lock: Lock, image: &[u8]) -> LockOutcome {
        let checksum_key = self.table.session.get_checksum_key();
        let Some((node, image)) = Image::decode_locked(checksum_key, self.state.pointer, image)
        else {
            return LockOutcome::Gone;
        };
        self.table.inbox.expect_contention();
        self.state.history.set(self.table.order.start_history());
        LockOutcome::Locked(self.attach_lock(LockedNode { lock, node, image }))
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
        let parked = self.state.parked.replace(self.locked.take());
        debug_assert!(parked.is_none(), "only the holder of the latch has the locked node");
        self.state.serving_ticket.update(|ticket| ticket.wrapping_add(1));
        self.state.latch_released.notify_all();
        self.table.release_if_unused(&self.state);
    }
}

/// A [`LocalLatch`] that has the lock.
pub(crate) struct Guard(pub(super) LocalLatch);

impl Guard {
    #[inline]
    pub(crate) fn get_state(&self) -> &Rc<NodeLockState> {
        &self.0.state
    }

    /// Returns how long ago the keys of this leaf were the newest of their run, up to [`LATE_WRITE_TIME`].
    pub(crate) fn get_lateness(&self, now: Timestamp) -> Duration {
        match self.0.state.split_off_at.get() {
            _ if self.node.is_run_end() => Duration::ZERO,
            Some(time) => LATE_WRITE_TIME.min(now - time),
            None => LATE_WRITE_TIME,
        }
    }

    /// Discards the changes since the last commit, and returns the node that had them.
    pub(crate) fn restore_node(&mut self) -> Node {
        let checksum_key = self.0.table.session.get_checksum_key();
        let restored = Image::decode_locked(checksum_key, self.0.state.pointer, &self.image.bytes);
        std::mem::replace(&mut self.node, restored.expect("the image was decoded before").0)
    }

    /// Makes operations find the node under its current range, or no longer if it is frozen.
    pub(crate) fn update_index(&self) {
        self.0.state.is_frozen.set(self.node.is_frozen);
        self.0.table.index_leaf(&self.0.state, &self.node);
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
        self.0.locked.as_ref().expect("a guard has the lock")
    }
}

impl DerefMut for Guard {
    #[inline]
    fn deref_mut(&mut self) -> &mut LockedNode {
        self.0.locked.as_mut().expect("a guard has the lock")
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
