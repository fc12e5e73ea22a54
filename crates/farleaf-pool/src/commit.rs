//! The commit of a locked node: its patches go to every secondary replica, and then to the primary.
//!
//! The secondary replicas are the backup and, while a shard moves, its [mirror](mirrors). Readers see only the
//! primary, so nobody sees a change that one failure could erase. If the worker dies between the two halves, whoever
//! takes its lock copies the primary over the secondaries.

mod mirrors;

use std::cell::RefCell;
use std::future::poll_fn;
use std::task::{Context, Poll};

use farleaf_fabric::{Link, SeededBug, Ticket};
use futures::FutureExt;

use self::mirrors::MirrorWrite;
use crate::layout::NodeId;
use crate::lock::Lock;
use crate::session::{Patch, Session, wait_for_reply};

/// The posted writes of one change to the secondary replicas.
pub(crate) struct Replication {
    backup: Ticket,
    /// It is empty once that write has completed.
    mirror: Option<Box<RefCell<Option<MirrorWrite>>>>,
}

impl Replication {
    /// Returns whether all writes have succeeded. If not, the waker of `context` is woken when they may have.
    /// After the failure of a link, that is never.
    #[inline]
    fn poll_writes(&self, context: &mut Context<'_>) -> bool {
        poll_write(&self.backup, context)
            && self.mirror.as_ref().is_none_or(|write| {
                write.borrow_mut().take_if(|write| write.poll_unpin(context).is_ready());
                write.borrow().is_none()
            })
    }

    #[inline]
    fn is_complete(&self) -> bool {
        self.backup.get_data().is_some()
            && self.mirror.as_ref().is_none_or(|it| it.borrow().is_none())
    }

    pub(crate) async fn wait_for_writes(&self) {
        poll_fn(|it| if self.poll_writes(it) { Poll::Ready(()) } else { Poll::Pending }).await;
    }
}

#[inline]
fn poll_write(write: &Ticket, context: &mut Context<'_>) -> bool {
    write.get_data().is_some() || {
        write.poll_completion(context);
        false
    }
}

/// A commit whose first half has been posted. It must be published while its session lives.
#[must_use]
pub struct PendingCommit {
    node: NodeId,
    /// Its number in the commit log of the session.
    sequence: u32,
    replication: Replication,
    prerequisite: Option<Ticket>,
}

impl Session {
    /// Posts `patches` to the secondary replicas of a writable node. From now on they may take effect.
    /// `prerequisite` is a further write that must have been executed before they are visible.
    #[inline]
    pub fn start_commit<'a>(
        &self,
        lock: &Lock,
        patches: impl IntoIterator<Item = Patch<'a>>,
        prerequisite: Option<Ticket>,
    ) -> PendingCommit {
        let node = lock.get_node();
        debug_assert!(self.is_writable(node), "{node:?} is committed with a single copy");
        let shard = self.get_shard(node);
        let sequence = self.supervisor.get_commit_log().add_commit(shard, node);
        if !lock.has_written.replace(true) {
            self.zero_clean_word(node);
        }
        let replication = match self.fabric.has_bug(SeededBug("primary-first")) {
            true => Replication {
                backup: self.write_patches(shard.primary, node, patches),
                mirror: None,
            },
            false => {
                self.write_secondaries(node, patches.into_iter().filter(|it| !it.is_primary_only))
            }
        };
        PendingCommit { node, sequence, replication, prerequisite }
    }

    /// Writes the images of nodes that nothing points to yet, to all replicas at once.
    pub async fn write_unreachable(&self, nodes: &[(&Lock, &[u8])]) {
        let mut writes = Vec::with_capacity(nodes.len());
        for &(lock, image) in nodes {
            self.wait_until_writable(lock.get_node()).await;
            self.get_replica_links(lock.get_node()).into_iter().for_each(Link::expedite);
            let patches = [Patch::new(0, image)];
            let commit = self.start_commit(lock, patches, None);
            writes.push((commit.write_primary(self, patches), commit));
        }
        if self.fabric.has_bug(SeededBug("link-before-write")) {
            return;
        }
        for (publication, commit) in writes {
            commit.wait_for_replication().await;
            wait_for_reply(publication).await;
        }
    }

    #[inline]
    pub(crate) fn write_secondaries<'a>(
        &self,
        node: NodeId,
        patches: impl IntoIterator<Item = Patch<'a>>,
    ) -> Replication {
        let backup = self.get_shard(node).backup;
        let Some(&mirror) = self.get_mirror(node) else {
            return Replication { backup: self.write_patches(backup, node, patches), mirror: None };
        };
        let patches = Vec::from_iter(patches);
        let backup = self.write_patches(backup, node, patches.iter().copied());
        let write = self.write_mirror(mirror, node, &patches);
        Replication { backup, mirror: Some(Box::new(RefCell::new(Some(write)))) }
    }
}

impl PendingCommit {
    /// Returns whether the commit may be published. If not, the waker of `context` is woken when it may.
    #[inline]
    pub fn poll_replication(&self, context: &mut Context<'_>) -> bool {
        self.replication.poll_writes(context)
            && self.prerequisite.as_ref().is_none_or(|write| poll_write(write, context))
    }

    /// Waits until the commit may be published.
    pub async fn wait_for_replication(&self) {
        poll_fn(|it| if self.poll_replication(it) { Poll::Ready(()) } else { Poll::Pending }).await;
    }

    /// Posts the same `patches` to the primary, and returns the write that makes them visible. The caller
    /// may drop `lock` at once, since the unlock follows on the same connection. The commits of one node must be
    /// published in the order in which they were started.
    #[inline]
    pub fn publish<'a>(
        self,
        session: &Session,
        lock: &Lock,
        patches: impl IntoIterator<Item = Patch<'a>>,
    ) -> Ticket {
        assert_eq!(lock.get_node(), self.node, "a commit is published under its own lock");
        let has_prerequisite = self.prerequisite.as_ref().is_none_or(|it| it.get_data().is_some());
        assert!(
            self.replication.is_complete() && has_prerequisite,
            "{:?} is not replicated",
            self.node
        );
        self.write_primary(session, patches)
    }

    #[inline]
    fn write_primary<'a>(
        &self,
        session: &Session,
        patches: impl IntoIterator<Item = Patch<'a>>,
    ) -> Ticket {
        let shard = session.get_shard(self.node);
        let is_reversed = session.fabric.has_bug(SeededBug("primary-first"));
        let replica = if is_reversed { shard.backup } else { shard.primary };
        let ticket = session.write_patches(replica, self.node, patches);
        let log = session.supervisor.get_commit_log();
        log.record_publication(shard.primary.member.into(), self.sequence);
        ticket
    }
}
