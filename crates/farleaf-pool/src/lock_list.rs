//! The record, in the scratch slots of a lease, of what its recoverer must look at.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use farleaf_fabric::{Notify, Semaphore};
use farleaf_membership::Replica;

use crate::layout::{NodeId, Pointer};
use crate::session::Session;

const LOCK_TAG: u64 = 1 << 62;
const INTENT_TAG: u64 = 1 << 63;
/// The intents on allocation tables take at most this fraction of a list.
const TABLE_INTENT_DIVISOR: usize = 16;
/// The same for the locks of allocation tables.
const TABLE_LOCK_DIVISOR: usize = 32;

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
    /// By member. Each listed intent on an allocation table owns a reference.
    table_intents: Vec<Rc<()>>,
    unlisted_claims: RefCell<Weak<UnlistedClaims>>,
    /// The writer of an allocation table takes one before it locks the table.
    pub(crate) table_lock_permits: Rc<Semaphore>,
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
            table_intents: (0..member_count).map(|_| Rc::default()).collect(),
            unlisted_claims: RefCell::default(),
            table_lock_permits: Semaphore::new(capacity / TABLE_LOCK_DIVISOR),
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

/// While it exists, a crash of this worker makes its recoverer settle its claims in one allocation table.
#[must_use]
pub(crate) enum TableIntent {
    Listed { _intent: Intent, _shares: [Rc<()>; 2] },
    Unlisted { _claims: Rc<UnlistedClaims> },
}

/// While it exists, the recoverer of this lease looks for claims in every allocation table.
pub(crate) struct UnlistedClaims(Rc<Session>);

impl Drop for UnlistedClaims {
    fn drop(&mut self) {
        self.0.write_unlisted_claims(0);
    }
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

    /// Records that this lease is about to claim nodes in `table`. Claims span any number of tables, and end
    /// only with the commits that wait for them. So beyond a share of the lists, one word stands for all tables.
    pub(crate) async fn record_table_intent(self: &Rc<Self>, table: NodeId) -> TableIntent {
        let (lists, shard) = (&self.lock_lists, self.get_shard(table));
        let shares = [shard.primary, shard.backup]
            .map(|it| lists.table_intents[usize::from(it.member)].clone());
        let max_count = self.scratch.get_lock_list_capacity() / TABLE_INTENT_DIVISOR;
        if shares.iter().all(|share| Rc::strong_count(share) - 1 <= max_count) {
            let intent = self.record_intent(Pointer { node: table, generation: 0 }).await;
            return TableIntent::Listed { _intent: intent, _shares: shares };
        }
        let claims = lists.unlisted_claims.borrow().upgrade().unwrap_or_else(|| {
            self.fabric.count_event("claims_unlisted");
            self.write_unlisted_claims(self.lease.id.0);
            Rc::new(UnlistedClaims(self.clone()))
        });
        lists.unlisted_claims.replace(Rc::downgrade(&claims));
        TableIntent::Unlisted { _claims: claims }
    }

    /// Posts `word` to every member. It precedes every later verb there.
    fn write_unlisted_claims(&self, word: u64) {
        for (link, &slot) in self.lease.links.iter().zip(&self.lease.slots) {
            link.write_word(self.scratch.locate_unlisted_claims(slot), word);
        }
    }

    /// Returns how many nodes this worker may keep locked without need, so that the lock lists
    /// never fill up.
    pub fn get_lock_budget(&self) -> usize {
        self.scratch.get_lock_list_capacity() / 2
    }
}
