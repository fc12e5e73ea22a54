//! The record, in the scratch slots of a lease, of what its recoverer must look at.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use farleaf_fabric::Notify;

use crate::cluster::Replica;
use crate::layout::{NodeId, Pointer};
use crate::session::Session;

const LOCK_TAG: u64 = 1 << 62;
const INTENT_TAG: u64 = 1 << 63;

/// One word of a lock list. Words are overwritten and never cleared, since a stale one is harmless.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Record {
    /// The lease may hold the lock of this node.
    Lock(NodeId),
    /// The lease may have claims in this allocation table, or unfinished work at this tree node.
    Intent(Pointer),
}

impl Record {
    fn encode(self) -> u64 {
        match self {
            Self::Lock(node) => LOCK_TAG | u64::from(node.0),
            Self::Intent(pointer) => INTENT_TAG | pointer.to_word(),
        }
    }

    pub(crate) fn decode(word: u64) -> Option<Self> {
        match word & (LOCK_TAG | INTENT_TAG) {
            LOCK_TAG => Some(Self::Lock(NodeId(word as u32))),
            INTENT_TAG => Some(Self::Intent(Pointer::from_word(word))),
            _ => None,
        }
    }
}

/// The free positions of this lease's lock list on each member.
pub(crate) struct LockLists {
    free_indexes: RefCell<Vec<Vec<u16>>>,
    used_count: Cell<usize>,
    was_used: Cell<bool>,
    is_closed: Cell<bool>,
    released: Notify,
}

impl LockLists {
    pub(crate) fn new(member_count: usize, capacity: usize) -> Self {
        let indexes: Vec<u16> = (0..capacity as u16).rev().collect();
        Self {
            free_indexes: RefCell::new(vec![indexes; member_count]),
            used_count: Cell::new(0),
            was_used: Cell::new(false),
            is_closed: Cell::new(false),
            released: Notify::default(),
        }
    }

    /// Returns whether the lease has ever listed a record.
    pub(crate) fn was_used(&self) -> bool {
        self.was_used.get()
    }

    /// Waits until no record is in use, and blocks every later one.
    pub(crate) async fn close(&self) {
        self.released.wait_until(|| self.used_count.get() == 0).await;
        self.is_closed.set(true);
    }
}

/// A record that stays in the lock list until this value is dropped.
pub(crate) struct ListedRecord {
    pub(crate) session: Rc<Session>,
    member: u16,
    index: u16,
}

impl Drop for ListedRecord {
    fn drop(&mut self) {
        let lists = &self.session.lock_lists;
        lists.free_indexes.borrow_mut()[usize::from(self.member)].push(self.index);
        lists.used_count.set(lists.used_count.get() - 1);
        lists.released.notify_all();
    }
}

/// A record on both replicas of a node, so that it outlives either one. While it exists, a crash
/// of this worker makes its recoverer repair the node.
#[must_use]
pub struct Intent {
    _records: [ListedRecord; 2],
}

impl Session {
    /// Posts `record` to the server of `replica`. It precedes every later verb on that server.
    pub(crate) async fn list_record(
        self: &Rc<Self>,
        replica: Replica,
        record: Record,
    ) -> ListedRecord {
        loop {
            if let Some(listed) = self.try_list_record(replica, record, 0) {
                return listed;
            }
            self.lock_lists.released.wait().await;
        }
    }

    /// As [`Session::list_record`], if that leaves `reserved_count` positions of the list free.
    #[inline]
    pub(crate) fn try_list_record(
        self: &Rc<Self>,
        replica: Replica,
        record: Record,
        reserved_count: usize,
    ) -> Option<ListedRecord> {
        let (lists, member) = (&self.lock_lists, usize::from(replica.member));
        let free_indexes = &mut lists.free_indexes.borrow_mut()[member];
        let has_room = !lists.is_closed.get() && free_indexes.len() > reserved_count;
        let index = free_indexes.pop_if(|_| has_room)?;
        lists.used_count.set(lists.used_count.get() + 1);
        lists.was_used.set(true);
        let address = self.scratch.locate_lock_list(self.lease.slots[member], index.into());
        self.get_link(replica).write_word(address, record.encode());
        Some(ListedRecord { session: self.clone(), member: replica.member, index })
    }

    /// Records that the next commit of `pointer` starts work that a later commit finishes.
    pub async fn record_intent(self: &Rc<Self>, pointer: Pointer) -> Intent {
        let (shard, record) = (self.get_shard(pointer.node), Record::Intent(pointer));
        let primary = self.list_record(shard.primary, record).await;
        Intent { _records: [primary, self.list_record(shard.backup, record).await] }
    }

    /// Returns how many nodes this worker may keep locked without need, so that the lock lists
    /// never fill up.
    pub fn get_lock_budget(&self) -> usize {
        self.scratch.get_lock_list_capacity() / 2
    }
}
