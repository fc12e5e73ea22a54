//! Repeats each write to a backup on the [mirror](Mirror) of its shard.
//!
//! Until a session knows that a group is complete on the mirror, it *defers* those writes, and asks the backup whether
//! the copy of that group has begun. If it has not, the copy will include the write. Otherwise the write follows the
//! copy. So a commit waits for a copy only if that of its own group is running.

use std::collections::VecDeque;
use std::rc::Rc;

use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{Link, Purpose, SeededBug};
use farleaf_membership::Mirror;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::LocalBoxFuture;

use crate::layout::NodeId;
use crate::mirror_state::DeferredWrite;
use crate::session::{Patch, Session, wait_for_reply};

/// Completes when the mirror has a write, or is certain to get it with its copy.
pub(crate) type MirrorWrite = LocalBoxFuture<'static, ()>;

impl Session {
    #[inline]
    pub(crate) fn get_mirror(&self, node: NodeId) -> Option<&Mirror> {
        self.mirrors.by_shard.get(self.lease.configuration.geometry.get_shard(node))?.as_ref()
    }

    /// Returns the link to the mirror of `node`, if each commit is known to need it.
    #[inline]
    pub(crate) fn get_mirror_link(&self, node: NodeId) -> Option<&Link> {
        let mirror = self.get_mirror(node)?;
        self.supervisor.is_mirrored(node.get_table()).then(|| self.get_link(mirror.replica))
    }

    /// Repeats `patches`, which have just been posted to the backup of `node`, on its `mirror`.
    pub(crate) fn write_mirror(
        &self,
        mirror: Mirror,
        node: NodeId,
        patches: &[Patch<'_>],
    ) -> MirrorWrite {
        let (table, backup) = (node.get_table(), self.get_shard(node).backup);
        let mut queues = self.mirrors.deferred_writes.borrow_mut();
        if self.supervisor.is_mirrored(table) && !queues.contains_key(&table) {
            if self.get_link(backup).is_expedited() {
                self.get_link(mirror.replica).expedite();
            }
            let write = self.write_patches(mirror.replica, node, patches.iter().copied());
            return wait_for_reply(write).map(drop).boxed_local();
        }
        let address = self.lease.configuration.geometry.locate_copy_word(backup.extent, node);
        let copy_word = self.get_link(backup).read(address, WORD_BYTES);
        let patches = patches.iter().map(|patch| (patch.offset, patch.bytes.to_vec())).collect();
        let (sender, receiver) = oneshot::channel();
        let start_queue = || {
            let session = self.own_reference.upgrade().expect("the caller has a reference");
            self.spawner
                .spawn(Purpose::Copy.instrument(session.drain_deferred_writes(mirror, table)));
            VecDeque::new()
        };
        let write = DeferredWrite { node, patches, copy_word, sender };
        queues.entry(table).or_insert_with(start_queue).push_back(write);
        Box::pin(async {
            match receiver.await {
                Ok(Some(write)) => _ = wait_for_reply(write).await,
                Ok(None) => {}
                Err(oneshot::Canceled) => std::future::pending().await,
            }
        })
    }

    /// Finishes the deferred writes to the group of `table`, until there is none.
    async fn drain_deferred_writes(self: Rc<Self>, mirror: Mirror, table: NodeId) {
        let queues = &self.mirrors.deferred_writes;
        let get_first_read = || Some(queues.borrow()[&table].front()?.copy_word.clone());
        while let Some(copy_word) = get_first_read() {
            if wait_for_reply(copy_word).await.get_word(0) == mirror.announcement
                && !self.fabric.has_bug(SeededBug("ignore-announced-copy"))
            {
                self.fabric.count_event("write_followed_mirror_copy");
                if !self.fabric.has_bug(SeededBug("write-mirror-during-copy"))
                    && self.supervisor.complete_mirrored_group(table).await.is_err()
                {
                    return;
                }
                self.get_link(mirror.replica).expedite();
                break;
            }
            let write = queues.borrow_mut().get_mut(&table).and_then(VecDeque::pop_front);
            _ = write.expect("only this task removes writes").sender.send(None);
        }
        let writes = queues.borrow_mut().remove(&table).into_iter().flatten();
        for DeferredWrite { node, patches, sender, .. } in writes {
            let patches = patches.iter().map(|(offset, bytes)| Patch::new(*offset, bytes));
            _ = sender.send(Some(self.write_patches(mirror.replica, node, patches)));
        }
    }
}
