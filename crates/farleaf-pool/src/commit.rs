//! The commit of a locked node: its patches go to every secondary replica, and then to the primary.
//!
//! Readers see only the primary, so nobody sees a change that one failure could erase. If the worker dies
//! between the two halves, whoever takes its lock copies the primary over the secondaries.

use std::future::poll_fn;
use std::task::{Context, Poll};

use farleaf_fabric::Ticket;

use crate::layout::NodeId;
use crate::lock::Lock;
use crate::session::{Patch, Session};

/// A commit whose first half has been posted. It must be published while its session lives.
#[must_use]
pub struct PendingCommit {
    node: NodeId,
    /// Its number in the commit log of the session.
    sequence: u32,
    /// The last write to each secondary replica.
    replications: [Ticket; 1],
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
        let (sequence, replication) = self.replicate(lock, patches);
        PendingCommit { node, sequence, replications: [replication], prerequisite }
    }
}

impl PendingCommit {
    /// Returns a write that the second half still waits for. After a failure of its link, that is for ever.
    #[inline]
    fn find_awaited_write(&self) -> Option<&Ticket> {
        self.replications.iter().chain(&self.prerequisite).find(|it| it.get_data().is_none())
    }

    /// Returns whether the commit may be published. If not, the waker of `context` is woken when it may.
    #[inline]
    pub fn poll_replication(&self, context: &mut Context<'_>) -> bool {
        self.find_awaited_write().inspect(|write| _ = write.poll_completion(context)).is_none()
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
        assert!(self.find_awaited_write().is_none(), "{:?} is not replicated", self.node);
        session.publish(lock, self.sequence, patches)
    }
}
