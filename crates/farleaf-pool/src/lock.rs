//! Node locks. A lock word on the primary holds 0, the id of a lease, or a [mark](crate::commit_marks).

use std::cell::Cell;
use std::rc::Rc;

use farleaf_fabric::{Address, LeaseId, Purpose, ReplyData, SeededBug, Ticket};
use farleaf_membership::ZERO_WORD;

use crate::layout::lock_word::{CACHED_BIT, ROLLBACK_BIT, WRITTEN, get_lock_holder};
use crate::layout::{NODE_BYTES, NodeId};
use crate::lock_list::{ListedRecord, Record};
use crate::session::{Patch, Session, wait_for_reply};

/// The lock of a node, whose replicas are equal. Dropping it unlocks the node.
///
/// A task must not be cancelled between the halves of a commit while its session lives.
pub struct Lock {
    node: NodeId,
    is_cached: Cell<bool>,
    record: ListedRecord,
    /// Whether the clean word of its group has been zeroed. It gets no mark while the lock exists.
    pub(crate) has_written: Cell<bool>,
}

impl Lock {
    #[inline]
    fn new(node: NodeId, record: ListedRecord) -> Self {
        Self { node, is_cached: Cell::new(false), record, has_written: Cell::new(false) }
    }

    /// Returns the locked node.
    pub fn get_node(&self) -> NodeId {
        self.node
    }

    /// Tells other workers that this one keeps the lock, so that they need not wait for it.
    #[inline]
    pub fn mark_cached(&self) {
        if !self.is_cached.replace(true) {
            let (_purpose, session) = (Purpose::Lock.enter(), &self.record.session);
            session.swap_lock_word(self.node, session.lease.id.0, session.lease.id.0 | CACHED_BIT);
        }
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        let _purpose = Purpose::Lock.enter();
        let session = &self.record.session;
        let word = session.lease.id.0 | (u64::from(self.is_cached.get()) * CACHED_BIT);
        session.swap_lock_word(self.node, word, 0);
    }
}

/// The attempt of [`Session::post_lock`]. It must be finished while its session lives.
#[must_use]
pub struct PostedLock {
    node: NodeId,
    record: ListedRecord,
    swap: Ticket,
}

impl PostedLock {
    /// Waits for the reply, and then is as [`PostedLock::finish_attempt`].
    pub(crate) async fn wait_for_outcome(self) -> Result<Lock, u64> {
        wait_for_reply(self.swap.clone()).await;
        self.finish_attempt()
    }

    /// Returns the lock, or else the lock word, whose lease may have ended. A later verb on the primary
    /// must have succeeded.
    #[inline]
    pub fn finish_attempt(self) -> Result<Lock, u64> {
        let reply = self.swap.get_data().expect("replies come in order");
        match u64::from_le_bytes(reply.as_chunks().0[0]) {
            0 => Ok(Lock::new(self.node, self.record)),
            word => Err(word),
        }
    }
}

/// The outcome of [`Session::try_lock`].
pub struct LockAttempt {
    /// The lock, or the live lease that has it, which may be this one. An
    /// [unresolved](Session::is_unresolved) node counts as locked by this lease, and has no image.
    pub lock: Result<Lock, LeaseId>,
    /// The requested part of the image. It is exact only if the lock was taken.
    pub image: ReplyData,
}

impl Session {
    fn locate_lock_word(&self, node: NodeId) -> Address {
        self.lease.configuration.geometry.locate_lock(self.get_shard(node).primary.extent, node)
    }

    /// Posts a read of the lock word of `node`, which is 0 if the node is unlocked.
    pub fn read_lock_word(&self, node: NodeId) -> Ticket {
        let address = if self.has_node(node) { self.locate_lock_word(node) } else { ZERO_WORD };
        self.get_link(self.get_shard(node).primary).read(address, 8)
    }

    pub(crate) fn swap_lock_word(&self, node: NodeId, expected: u64, new: u64) -> Ticket {
        if !self.has_node(node) {
            return self.read_lock_word(node);
        }
        let link = self.get_link(self.get_shard(node).primary);
        link.compare_and_swap(self.locate_lock_word(node), expected, new)
    }

    /// Tries to lock `node` and reads its first `read_length` bytes, in one round trip. A lock of
    /// an ended lease is taken over, after that lease is fenced and its commit rolled back.
    ///
    /// It stays pending for a node whose replicas change in the next epoch, which follows at once.
    pub async fn try_lock(self: &Rc<Self>, node: NodeId, read_length: usize) -> LockAttempt {
        if self.supervisor.is_moving(node) {
            return std::future::pending().await;
        }
        let record = self.list_record(self.get_shard(node).primary, self.create_record(node)).await;
        let own_word = self.lease.id.0;
        let mut expected_word = 0;
        loop {
            let is_takeover = get_lock_holder(expected_word).is_some();
            let (new_word, length) = match is_takeover {
                false => (own_word, read_length),
                true => (own_word | ROLLBACK_BIT, NODE_BYTES),
            };
            let swap = self.swap_lock_word(node, expected_word, new_word);
            let image = wait_for_reply(self.read_primary(node, 0, length)).await;
            let previous_word = wait_for_reply(swap).await.get_word(0);
            if previous_word == expected_word {
                self.unresolved_nodes.forget_node(node);
                if is_takeover {
                    self.roll_back(node, &image).await;
                }
                return LockAttempt { lock: Ok(Lock::new(node, record)), image };
            }
            if !self.check_usable(node, previous_word).await {
                let image = wait_for_reply(self.read_primary(node, 0, 0)).await;
                return LockAttempt { lock: Err(self.lease.id), image };
            }
            if let Some(holder) = get_lock_holder(previous_word) {
                if self.directory.check_live(holder).await {
                    self.directory.add_blocking_holder(holder);
                    return LockAttempt { lock: Err(holder), image };
                }
                if !self.fabric.has_bug(SeededBug("steal-without-revoke")) {
                    self.directory.revoke_everywhere(holder).await;
                }
                if let Some(mark) = self.get_mark_for_lock(node, holder, previous_word) {
                    self.fabric.count_event("lock_replaced_by_mark");
                    self.swap_lock_word(node, previous_word, mark);
                    expected_word = 0;
                    continue;
                }
            }
            expected_word = previous_word;
        }
    }

    /// Posts one attempt to lock `node`, which never takes a lock over. Returns `None` if the lock list
    /// is half full, so the holder of such a lock must not wait for anything but replies.
    #[inline]
    pub fn post_lock(self: &Rc<Self>, node: NodeId) -> Option<PostedLock> {
        debug_assert!(!self.supervisor.is_moving(node), "{node:?} is locked during its move");
        let reserved_count = self.get_lock_budget();
        let primary = self.get_shard(node).primary;
        let record = self.try_list_record(primary, self.create_record(node), reserved_count)?;
        Some(PostedLock { node, record, swap: self.swap_lock_word(node, 0, self.lease.id.0) })
    }

    #[inline]
    fn create_record(&self, node: NodeId) -> Record {
        let is_unlisted = self.fabric.has_bug(SeededBug("lock-without-list"));
        Record::Lock(if is_unlisted { NodeId(0) } else { node })
    }

    /// Posts a read that is exact if it follows the `CAS` that has locked `node`.
    #[inline]
    pub fn read_primary(&self, node: NodeId, offset: usize, length: usize) -> Ticket {
        let primary = self.get_shard(node).primary;
        self.get_link(primary).read(self.locate_image(primary, node, offset), length)
    }

    /// Locks a node that nobody holds for long, and reads its first `read_length` bytes.
    pub(crate) async fn wait_for_lock(
        self: &Rc<Self>,
        node: NodeId,
        read_length: usize,
    ) -> (Lock, ReplyData) {
        let mut attempt = 0;
        loop {
            if let LockAttempt { lock: Ok(lock), image } = self.try_lock(node, read_length).await {
                return (lock, image);
            }
            self.back_off(attempt).await;
            attempt += 1;
        }
    }

    /// Unlocks `node` if the fenced lease `holder` has no unfinished commit to it, and returns whether it is unlocked.
    ///
    /// A [mark](crate::commit_marks) precedes each commit on the backup, and stays until the primary has that commit.
    /// So the replicas of a linked node without one are equal. A lock word never returns to a fenced lease, so the
    /// swap proves that nobody else has written the node since the read of the mark.
    pub(crate) async fn free_idle_lock(&self, node: NodeId, holder: LeaseId) -> bool {
        // A mirror has no marks, and may have got a commit before the backup.
        let has_mirror = self.get_mirror(node).is_some()
            && !self.fabric.has_bug(SeededBug("free-mirrored-lock"));
        if !self.has_node(node) || !self.supervisor.is_writable(node) || has_mirror {
            return false;
        }
        let backup = self.get_shard(node).backup;
        let address = self.lease.configuration.geometry.locate_lock(backup.extent, node);
        let mark = self.get_link(backup).read(address, 8);
        let word = wait_for_reply(self.read_lock_word(node)).await.get_word(0);
        if word & !CACHED_BIT != holder.0 {
            return word == 0;
        }
        let is_idle = wait_for_reply(mark).await.get_word(0) <= WRITTEN
            || self.fabric.has_bug(SeededBug("steal-without-rollback"));
        let is_freed =
            is_idle && wait_for_reply(self.swap_lock_word(node, word, 0)).await.get_word(0) == word;
        if is_freed {
            self.fabric.count_event("lock_rolled_back");
        }
        is_freed
    }

    /// Returns whether a recovery would take `node` from a former backup until the copy of its group is complete.
    pub(crate) fn needs_copy_before_rollback(&self, node: NodeId) -> bool {
        let configuration = &self.lease.configuration;
        !self.supervisor.is_writable(node)
            && self.has_backup(node)
            && configuration.find_backup_removal(configuration.geometry.get_shard(node)).is_some()
            && !self.fabric.has_bug(SeededBug("roll-back-before-copy"))
    }

    /// Overwrites the backup and any mirror with the primary's `image`. No reader has seen what only they
    /// hold, so discarding it is safe. During a re-replication the copier writes the same bytes.
    async fn roll_back(&self, node: NodeId, image: &[u8]) {
        self.fabric.count_event("lock_rolled_back");
        if self.needs_copy_before_rollback(node) {
            self.wait_until_writable(node).await;
        }
        if !self.fabric.has_bug(SeededBug("steal-without-rollback")) {
            let (geometry, backup) =
                (self.lease.configuration.geometry, self.get_shard(node).backup);
            // A lease of release 0.5.0 has left no mark on a stale backup.
            if self.supervisor.get_commit_log().is_tracked(geometry.get_shard(node)) {
                self.get_link(backup).compare_and_swap(
                    geometry.locate_lock(backup.extent, node),
                    0,
                    WRITTEN,
                );
            }
            self.write_secondaries(node, [Patch::new(0, image)]).wait_for_writes().await;
        }
        self.swap_lock_word(node, self.lease.id.0 | ROLLBACK_BIT, self.lease.id.0);
    }
}
