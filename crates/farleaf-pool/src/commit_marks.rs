//! Keeps a commit that only a promoted backup has from being seen before it has a second copy.
//!
//! A recovery takes the uncopied groups of a shard from its former primary, which may lack the commits that
//! were in flight at the eviction. That is correct only if nobody has seen them:
//!
//! - A writer stores a *mark* in the lock word on the backup, ahead of each commit. It removes the mark some
//!   time after the primary has acknowledged that commit.
//! - After a promotion, a read or a lock attempt that finds a mark waits until the group is on the new backup.
//!
//! A mark holds no lock. One that a failed writer has left costs at most such a wait.

use std::cell::RefCell;
use std::rc::Rc;
use std::task::Context;

use farleaf_fabric::{SeededBug, Ticket};
use futures::FutureExt;
use futures::future::{FusedFuture, LocalBoxFuture, Shared};

use crate::layout::NodeId;
use crate::lock::{CACHED_BIT, ROLLBACK_BIT};
use crate::session::{Session, wait_for_reply};

/// No lock has both flags. The other bits of a mark tell it from the marks of other commits.
pub(crate) const MARK_BITS: u64 = ROLLBACK_BIT | CACHED_BIT;

/// Returns whether a lock word is the mark of a commit.
pub fn is_commit_mark(word: u64) -> bool {
    word & MARK_BITS == MARK_BITS
}

/// The condition on which a read of a promoted backup may return.
#[derive(Clone)]
pub(crate) struct MarkCheck {
    lock_word: Ticket,
    completion: RefCell<Shared<LocalBoxFuture<'static, ()>>>,
}

impl MarkCheck {
    /// Returns whether the node has no mark, or its group has been copied.
    pub(crate) fn poll_completion(&self, context: &mut Context<'_>) -> bool {
        let mut completion = self.completion.borrow_mut();
        completion.is_terminated() || completion.poll_unpin(context).is_ready()
    }

    pub(crate) fn has_found_mark(&self) -> bool {
        let word = self.lock_word.get_data().and_then(<[u8]>::first_chunk);
        word.is_some_and(|word| is_commit_mark(u64::from_le_bytes(*word)))
    }
}

impl Session {
    /// Posts a read of the lock word of `node`. A mark stays until its group is copied, so that read may
    /// execute before or after the read of the node.
    #[cold]
    pub(crate) fn post_mark_check(&self, node: NodeId) -> Option<Box<MarkCheck>> {
        if self.fabric.has_bug(SeededBug("read-marked-node")) {
            return None;
        }
        let (session, lock_word) = (self.own_reference.upgrade()?, self.read_lock_word(node));
        let reply = wait_for_reply(lock_word.clone());
        let completion = async move {
            if is_commit_mark(reply.await.get_word(0)) {
                session.wait_for_second_copy(node).await;
            }
        };
        let completion = RefCell::new(completion.boxed_local().shared());
        Some(Box::new(MarkCheck { lock_word, completion }))
    }

    /// Waits until the content of `node`, which has a mark, may be used.
    pub(crate) async fn wait_for_second_copy(self: &Rc<Self>, node: NodeId) {
        if self.is_promoted_and_uncopied(node) {
            self.fabric.count_event("marked_node_awaited");
            self.supervisor.prioritize_copy(node);
            self.wait_until_writable(node).await;
        }
    }
}
