//! One batch of operations on a locked leaf: it is applied, committed and answered together.

use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{SeededBug, Ticket, Timestamp};
use farleaf_pool::{Inbox, NoWritableNode, Priority};

use super::mutation::LeafChanges;
use crate::context::{Context, deref_to_context};
use crate::delegation::{ParkedWrites, Responder};
use crate::key::compare_keys;
use crate::locks::{Guard, HotRange};
use crate::operation::{Operation, OperationResult};
use crate::structure::{Change, PostedCommit, Structure};

/// The operations of a commit that has been posted, with their results.
#[must_use]
pub(super) struct PostedBatch {
    commit: PostedCommit,
    operations: Vec<Operation>,
    results: Vec<OperationResult>,
}

/// The reason why a batch was not committed. It keeps its operations, and the leaf is unchanged.
pub(super) enum BatchError {
    NoWritableNode(Vec<Operation>),
    /// An operation has expired while the commit waited.
    Cancelled(Vec<Operation>),
}

pub(super) struct BatchCommitter {
    pub(super) context: Rc<Context>,
    pub(super) structure: Rc<Structure>,
    pub(super) inbox: Rc<Inbox>,
    pub(super) responder: Rc<Responder>,
    pub(super) parked: ParkedWrites,
}

deref_to_context!(BatchCommitter);

impl BatchCommitter {
    /// Applies `operations`, which `guard` covers and which left their queue at `taken_at`, and posts
    /// their commit. The guard may then be dropped. [`BatchCommitter::finish_batch`] must follow.
    pub(super) async fn post_batch(
        &self,
        guard: &mut Guard,
        mut operations: Vec<Operation>,
        taken_at: Timestamp,
    ) -> Result<PostedBatch, BatchError> {
        operations.retain(|operation| operation.set_may_apply(self, operation.is_write()));
        debug_assert!(
            operations.iter().all(|it| guard.node.covers(it.action.get_probe()))
                && !guard.node.is_frozen,
            "a batch is applied to the live leaf of its keys"
        );
        let (initial_count, mut changes) = (guard.node.entries.len(), LeafChanges::default());
        let results = self.apply_operations(guard, &mut operations, &mut changes).await;
        let now = self.fabric.get_time();
        HotRange::record_inserts(guard, changes.insert_count, &changes.hint, now);
        let remote_count = operations.iter().filter(|operation| operation.is_remote()).count();
        if guard.get_state().is_cached(now) {
            self.record_lateness(&operations, guard.get_lateness(now));
        }
        // A write that is parked or declined does not count, or a handoff would lead to the next one.
        if let Some(range) = &*guard.get_state().hot_range.borrow() {
            let local_count = operations.len() - remote_count;
            range.operation_counts.update(|[local, remote]| {
                [local + local_count as u32, remote + remote_count as u32]
            });
        }
        // The answers follow the commit on its connection if the mailbox is on its primary.
        let is_at_home = self.session.get_primary_index(guard.get_state().pointer.node)
            == self.session.directory.get_own_home();
        let keys = find_changed_keys(&operations, &results);
        let is_ordered = is_at_home && keys.is_some();
        let prerequisite =
            (remote_count > 0 && !is_ordered).then(|| self.get_offset_write()).flatten();
        // No operation was stale at `taken_at`, so only a wait needs this check.
        let should_cancel = &|| {
            self.fabric.get_time() > taken_at
                && operations.iter().any(|it| self.responder.is_expired(it))
        };
        let commit = if keys.is_some() || guard.image.has_retired_block {
            let priority = if changes.has_grown { Priority::Growth } else { Priority::Structure };
            let (hint, overflow) = (&changes.hint, changes.overflow);
            let change = Change {
                hint,
                priority,
                has_overwrite: changes.has_overwrite,
                overflow,
                keys,
                prerequisite,
                should_cancel,
            };
            self.structure.post_commit(guard, change).await
        } else if operations.is_empty() {
            Ok(Some(PostedCommit::default()))
        } else {
            Ok(Some(self.structure.confirm_leaf(guard, prerequisite).await))
        };
        let Ok(Some(commit)) = commit else {
            operations.retain(|operation| operation.set_may_apply(self, false));
            return Err(match commit {
                Ok(_) => BatchError::Cancelled(operations),
                Err(NoWritableNode) => BatchError::NoWritableNode(operations),
            });
        };
        if changes.has_shrunk {
            self.structure.note_shrinkage(guard, initial_count);
        }
        let is_answered_now = commit.publication.is_some()
            && (is_at_home || self.fabric.has_bug(SeededBug("answer-before-publication")));
        let frame_count = commit.frame_count + u32::from(!is_answered_now);
        self.update_statistics(|it| {
            it.delegated_frames += u64::from(frame_count) * remote_count as u64
        });
        let mut batch = PostedBatch { commit, operations, results };
        if is_answered_now {
            self.answer_remote_operations(&mut batch);
        }
        Ok(batch)
    }

    /// Tells the [`Lockstep`](crate::lockstep::Lockstep) of the worker of each operation about `lateness`.
    fn record_lateness(&self, operations: &[Operation], lateness: Duration) {
        let (lockstep, lateness_ms) =
            (&self.structure.admission.lockstep, lateness.as_millis() as u64);
        for operation in operations {
            match operation.get_remote() {
                Some(remote) => remote.sender.lateness_ms.update(|sum| sum + lateness_ms),
                None => {
                    lockstep.record_answer();
                    lockstep.record_lateness(lateness_ms);
                }
            }
        }
    }

    /// Waits until the commit is published, and delivers the remaining results.
    pub(super) async fn finish_batch(
        &self,
        PostedBatch { commit, operations, results }: PostedBatch,
    ) {
        self.structure.finish_commit(commit).await;
        for (operation, result) in operations.into_iter().zip(results) {
            self.responder.deliver_result(operation.origin, result);
        }
    }

    fn answer_remote_operations(&self, batch: &mut PostedBatch) {
        let operations = std::mem::take(&mut batch.operations);
        for (operation, result) in operations.into_iter().zip(std::mem::take(&mut batch.results)) {
            if operation.is_remote() {
                self.responder.deliver_result(operation.origin, result);
            } else {
                batch.operations.push(operation);
                batch.results.push(result);
            }
        }
    }

    /// Returns the write of the consumed offset. Until it is stored no effect of a delegated write may
    /// be visible, since its sender runs it again if this worker fails.
    fn get_offset_write(&self) -> Option<Ticket> {
        let ticket = self.inbox.get_offset_write()?;
        self.session.get_member_link(self.session.directory.get_own_home()).expedite();
        Some(ticket).filter(|_| !self.fabric.has_bug(SeededBug("publish-before-mark")))
    }
}

/// Returns the lowest and the highest key of the writes that were applied.
fn find_changed_keys<'a>(
    operations: &'a [Operation],
    results: &[OperationResult],
) -> Option<[&'a [u8]; 2]> {
    let applied = operations
        .iter()
        .zip(results)
        .filter(|(_, result)| matches!(result, OperationResult::Written { applied: true, .. }));
    let keys = applied.map(|(operation, _)| [operation.action.get_probe().key; 2]);
    keys.reduce(|[first, last], [key, _]| {
        [
            if compare_keys(key, first).is_lt() { key } else { first },
            if compare_keys(key, last).is_gt() { key } else { last },
        ]
    })
}
