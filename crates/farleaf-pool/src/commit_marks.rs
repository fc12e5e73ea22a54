//! Keeps a node with an unresolved commit out of use until it has a second copy.
//!
//! A recovery takes the uncopied groups of a shard from a former member. A commit that was in flight at the
//! eviction may be on only one of the two replicas, so the recovery is exact only if nothing has depended on its
//! outcome. The lock word of such a node therefore holds a *mark*:
//!
//! - A writer marks the backup ahead of each commit, and removes the mark some time after the primary has
//!   acknowledged that commit. So a promoted backup has a mark where the former primary may be behind.
//! - A former backup may be ahead where the primary has the lock of an ended lease. The recovery of that lease
//!   replaces the lock with a mark. A writer that takes the lock over first waits for the copy of the group.
//!
//! A read or a lock attempt that finds a mark waits for the copy of its group, which removes the mark. A shard
//! without a backup gets no copy in this session. Its marked nodes are *unresolved*: they read as no bytes and
//! cannot be locked. That holds only for *data nodes*, since a recovery rebuilds all others.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::task::{Context, Poll};

use farleaf_fabric::{LeaseId, SeededBug, Ticket};
use futures::FutureExt;
use futures::future::{LocalBoxFuture, Shared};

use crate::ChecksumKey;
use crate::layout::lock_word::{MARK_BITS, ROLLBACK_BIT, is_commit_mark};
use crate::layout::{NODE_BYTES, NodeId, Pointer};
use crate::session::{Session, wait_for_reply};
use crate::table::{ENTRY_BYTES, TableEntry, get_entry_offset};

/// Returns whether an image is a data node of the generation of a pointer.
pub type DataNodeFilter = fn(&ChecksumKey, Pointer, &[u8]) -> bool;

/// The unresolved nodes that a session has found.
#[derive(Default)]
pub(crate) struct UnresolvedNodes {
    /// Without it, every node but a table is a data node.
    filter: Cell<Option<DataNodeFilter>>,
    nodes: RefCell<BTreeSet<NodeId>>,
}

impl UnresolvedNodes {
    pub(crate) fn forget_node(&self, node: NodeId) {
        self.nodes.borrow_mut().remove(&node);
    }
}

/// The condition on which a read of an uncopied group may return.
#[derive(Clone)]
pub(crate) struct MarkCheck {
    lock_word: Ticket,
    check: RefCell<Shared<LocalBoxFuture<'static, bool>>>,
    is_usable: Cell<Option<bool>>,
}

impl MarkCheck {
    /// Returns whether the node may be used, once that is known.
    pub(crate) fn poll_usable(&self, context: &mut Context<'_>) -> Option<bool> {
        if self.is_usable.get().is_none()
            && let Poll::Ready(is_usable) = self.check.borrow_mut().poll_unpin(context)
        {
            self.is_usable.set(Some(is_usable));
        }
        self.is_usable.get()
    }

    pub(crate) fn is_unresolved(&self) -> bool {
        self.is_usable.get() == Some(false)
    }

    pub(crate) fn has_found_mark(&self) -> bool {
        let word = self.lock_word.get_data().and_then(<[u8]>::first_chunk);
        word.is_some_and(|word| is_commit_mark(u64::from_le_bytes(*word)))
    }
}

impl Session {
    /// Limits the nodes that can be unresolved to those for which `filter` holds.
    pub fn set_data_node_filter(&self, filter: DataNodeFilter) {
        self.unresolved_nodes.filter.set(Some(filter));
    }

    /// Returns whether the last read or lock attempt has found `node` unresolved.
    pub fn is_unresolved(&self, node: NodeId) -> bool {
        self.unresolved_nodes.nodes.borrow().contains(&node)
    }

    /// Posts a read of the lock word of `node`. A mark stays until its commit is resolved, so that read may
    /// execute before or after the read of the node.
    #[cold]
    pub(crate) fn post_mark_check(&self, node: NodeId) -> Option<Box<MarkCheck>> {
        if self.fabric.has_bug(SeededBug("read-marked-node")) {
            return None;
        }
        let (session, lock_word) = (self.own_reference.upgrade()?, self.read_lock_word(node));
        let reply = wait_for_reply(lock_word.clone());
        let check = async move { session.check_usable(node, reply.await.get_word(0)).await };
        let check = RefCell::new(check.boxed_local().shared());
        Some(Box::new(MarkCheck { lock_word, check, is_usable: Cell::new(None) }))
    }

    /// Waits until `node`, which has `lock_word`, may be used. Returns `false` if it is unresolved.
    pub(crate) async fn check_usable(self: &Rc<Self>, node: NodeId, lock_word: u64) -> bool {
        if !self.has_former_source(node) {
            return true;
        }
        if !is_commit_mark(lock_word) {
            self.unresolved_nodes.forget_node(node);
        } else if self.has_backup(node) {
            self.fabric.count_event("marked_node_awaited");
            self.supervisor.prioritize_copy(node);
            self.wait_until_writable(node).await;
        } else if !self.fabric.has_bug(SeededBug("use-unresolved-node"))
            && (self.is_unresolved(node) || Box::pin(self.check_data_node(node)).await)
        {
            self.fabric.count_event("unresolved_node_found");
            self.unresolved_nodes.nodes.borrow_mut().insert(node);
            return false;
        }
        true
    }

    /// The shard of `node` has no backup, so neither the node nor its table changes.
    async fn check_data_node(&self, node: NodeId) -> bool {
        let table = node.get_table();
        let Some(filter) = self.unresolved_nodes.filter.get().filter(|_| node != table) else {
            return node != table;
        };
        let entry = self.read_primary(table, get_entry_offset(node), ENTRY_BYTES);
        let image = wait_for_reply(self.read_primary(node, 0, NODE_BYTES)).await;
        let generation = TableEntry::decode(&wait_for_reply(entry).await).generation;
        filter(self.get_checksum_key(), Pointer { node, generation }, &image)
    }

    /// Returns the mark that must replace `lock_word`, which the fenced lease `holder` has left on `node`, if the
    /// shard has no backup and a former one may have a commit of that lease.
    pub(crate) fn get_mark_for_lock(
        &self,
        node: NodeId,
        holder: LeaseId,
        lock_word: u64,
    ) -> Option<u64> {
        let configuration = &self.lease.configuration;
        let removal_epoch = configuration
            .find_backup_removal(configuration.geometry.get_shard(node))
            .filter(|_| !self.has_backup(node))?;
        if self.fabric.has_bug(SeededBug("roll-back-without-mark")) {
            return None;
        }
        if lock_word & ROLLBACK_BIT != 0 {
            // The commit is that of an unknown earlier holder.
            return Some(MARK_BITS);
        }
        let may_have_commit = self.directory.get_epoch(holder).is_none_or(|it| it < removal_epoch)
            && self.supervisor.may_have_interrupted_commit(node, holder);
        may_have_commit.then_some(holder.0 | MARK_BITS)
    }

    /// Replaces `lock_word`, which the fenced lease `holder` has left on `node`, if a rollback would have to wait for the
    /// copy of the group. Returns `false` if it would not.
    ///
    /// The group is incomplete after the fence, so `holder` has not written the new backup, and the copy is the rollback.
    pub(crate) async fn replace_uncopied_lock(
        &self,
        node: NodeId,
        holder: LeaseId,
        lock_word: u64,
    ) -> bool {
        if !self.needs_copy_before_rollback(node) || self.check_copied(node).await {
            return false;
        }
        if !self.supervisor.may_have_interrupted_commit(node, holder) {
            wait_for_reply(self.swap_lock_word(node, lock_word, 0)).await;
            return true;
        }
        self.fabric.count_event("rollback_deferred");
        let mark = holder.0 | MARK_BITS;
        wait_for_reply(self.swap_lock_word(node, lock_word, mark)).await;
        // The last copier of the shard may have removed the marks meanwhile.
        if self.check_copied(node).await {
            self.swap_lock_word(node, mark, 0);
        }
        true
    }

    async fn check_copied(&self, node: NodeId) -> bool {
        match self.supervisor.check_copied(node).await {
            Ok(is_copied) => is_copied,
            Err(_) => std::future::pending().await,
        }
    }

    /// Removes the mark that has replaced a lock of `previous_lease`, the last one of this worker, unless that
    /// lease had an unacknowledged commit to `node`. No other worker knows that.
    pub(crate) fn remove_needless_mark(&self, node: NodeId, previous_lease: LeaseId) {
        if !self.supervisor.is_writable(node)
            && !self.supervisor.may_have_interrupted_commit(node, previous_lease)
        {
            self.swap_lock_word(node, previous_lease.0 | MARK_BITS, 0);
        }
    }
}
