//! One batch of operations on a locked leaf: it is evaluated, committed and answered together.

use std::rc::Rc;

use bumpalo::Bump;
use farleaf_fabric::{SeededBug, Ticket, Timestamp};
use farleaf_pool::{Inbox, NoWritableNode, Priority};

use super::answers::Answers;
use super::evaluation::{Evaluation, LeafChanges};
use super::large_values::{LargeValues, Reference};
use crate::context::{Context, deref_to_context};
use crate::delegation::{ParkedWrites, Responder};
use crate::entries::Edit;
use crate::format::image::Difference;
use crate::format::split::SplitHint;
use crate::locks::{Guard, HotRange, NodeLockState};
use crate::operation::Operation;
use crate::structure::{Change, EncodedCommit, PostedCommit, Structure};

/// Operations that have been evaluated, and their results.
#[must_use]
pub(super) struct Batch {
    operations: Vec<Operation>,
    answers: Answers,
}

impl Batch {
    /// Drops the operations, whose commit can no longer fail.
    #[inline]
    pub(super) fn into_answers(self) -> Answers {
        self.answers
    }
}

/// Where the edits of a batch are, until they are committed.
#[must_use]
pub(super) enum Staging {
    /// In the image of the leaf, whose blocks had room.
    Blocks(Difference),
    /// In the entries of the leaf, which needs a new layout or a split.
    Entries(SplitHint, LeafChanges),
    /// There are none.
    Unchanged,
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
    /// Evaluates `operations`, which are sorted and which `guard` covers, and applies their edits to the local copy of the leaf.
    /// `transfers` are their large values, if they have needed any.
    #[inline]
    pub(super) fn stage_batch(
        &self,
        guard: &mut Guard,
        mut operations: Vec<Operation>,
        transfers: Option<(Vec<Reference>, LargeValues)>,
    ) -> (Batch, Staging) {
        // A commit that has waited for a transfer may have to be cancelled, which an edited image cannot be.
        let may_edit_blocks = transfers.is_none();
        let (references, large_values) = transfers.unwrap_or_default();
        let (arena, values) = (Bump::new(), (&references[..], &large_values));
        let mut evaluation = Evaluation::default();
        self.evaluate_batch(guard, &operations, values, &arena, &mut evaluation);
        let Evaluation { edits, changes, regrouping, answers, .. } = &mut evaluation;
        self.follow_sequence(guard, &operations, edits);
        HotRange::record_inserts(guard, edits, changes.insert_count, self.fabric.get_time());
        self.structure.locks.extend_cache_time(guard.get_state(), changes.insert_count);
        guard.get_state().freed_bytes.update(|count| count + changes.freed_bytes);
        let staging = stage_edits(guard, edits, std::mem::take(changes), may_edit_blocks);
        let (regrouping, answers) = (std::mem::take(regrouping), std::mem::take(answers));
        drop(evaluation);
        self.regroup_batch(&mut operations, regrouping);
        self.record_senders(guard, &answers, operations.len());
        (Batch { operations, answers }, staging)
    }

    /// Records who writes to the leaf, given the `answers` of `operation_count` operations. A write that is parked
    /// or declined does not count, or a handoff would lead to the next one.
    #[inline]
    fn record_senders(&self, guard: &Guard, answers: &Answers, operation_count: usize) {
        let (now, state) = (self.fabric.get_time(), guard.get_state());
        let Some(range) = &*state.hot_range.borrow() else { return };
        if let Some(position) = state.get_position(now) {
            let mut lag = range.lag.borrow_mut();
            answers.list_writers().for_each(|slot| lag.record_write(slot, position, now));
        }
        let local_count = operation_count - answers.remote_count;
        range.operation_counts.update(|[local, remote]| {
            [local + local_count as u32, remote + answers.remote_count as u32]
        });
    }

    /// Stages `operations`, which left their queue at `taken_at`, after the transfers of their large values,
    /// and posts their commit. The guard may then be dropped. [`BatchCommitter::finish_batch`] must follow.
    pub(super) async fn post_operations(
        &self,
        guard: &mut Guard,
        mut operations: Vec<Operation>,
        taken_at: Timestamp,
    ) -> Result<(Answers, PostedCommit), BatchError> {
        let transfers = self.transfer_large_values(guard, &mut operations).await;
        let (batch, staging) = self.stage_batch(guard, operations, transfers);
        let encoded = self.encode_batch(guard, batch, staging, taken_at).await?;
        Ok(self.post_batch(guard.get_state(), encoded).await)
    }

    /// Encodes the commit of a staged `batch`, unless it needs none. [`BatchCommitter::post_batch`] must follow.
    pub(super) async fn encode_batch(
        &self,
        guard: &mut Guard,
        mut batch: Batch,
        staging: Staging,
        taken_at: Timestamp,
    ) -> Result<(Answers, Option<EncodedCommit>), BatchError> {
        let prerequisite =
            self.get_prerequisite(guard, &batch, !matches!(staging, Staging::Unchanged));
        // No operation was stale at `taken_at`, so only a wait needs this check.
        let should_cancel = &|| {
            self.fabric.get_time() > taken_at
                && self.responder.has_expired_operation(&batch.operations)
        };
        let commit = match staging {
            Staging::Unchanged if batch.operations.is_empty() => {
                return Ok((batch.into_answers(), None));
            }
            Staging::Unchanged => Ok(Some(EncodedCommit::new(guard, None, prerequisite))),
            Staging::Blocks(difference) => {
                Ok(Some(EncodedCommit::new(guard, Some(difference), prerequisite)))
            }
            Staging::Entries(hint, LeafChanges { has_grown, has_overwrite, overflow, .. }) => {
                let priority = if has_grown { Priority::Growth } else { Priority::Structure };
                let change = Change {
                    hint: &hint,
                    priority,
                    has_overwrite,
                    overflow,
                    prerequisite,
                    should_cancel,
                };
                self.structure.encode_commit(guard, change).await
            }
        };
        let Ok(Some(commit)) = commit else {
            batch.operations.retain(|operation| operation.set_may_apply(self, false));
            return Err(match commit {
                Ok(_) => BatchError::Cancelled(batch.operations),
                Err(NoWritableNode) => BatchError::NoWritableNode(batch.operations),
            });
        };
        Ok((batch.into_answers(), Some(commit)))
    }

    /// Writes the `commit` with `answers` to the leaf of `state`. [`BatchCommitter::finish_batch`] must follow.
    pub(super) async fn post_batch(
        &self,
        state: &NodeLockState,
        (mut answers, commit): (Answers, Option<EncodedCommit>),
    ) -> (Answers, PostedCommit) {
        let Some(mut commit) = commit else { return (answers, PostedCommit::default()) };
        let posted = self.structure.write_commit(&mut commit).await;
        let is_in_flight = posted.publication.is_some();
        self.record_publication(state, &mut answers, is_in_flight, posted.frame_count);
        (answers, posted)
    }

    /// Returns whether the answers follow a commit of the leaf on its connection.
    #[inline]
    fn is_at_home(&self, state: &NodeLockState) -> bool {
        self.session.get_primary_index(state.pointer.node) == self.session.directory.get_own_home()
    }

    /// Returns the write that the commit of `batch` must wait for, unless it follows that on its connection.
    #[inline]
    pub(super) fn get_prerequisite(
        &self,
        guard: &Guard,
        batch: &Batch,
        has_edits: bool,
    ) -> Option<Ticket> {
        let is_ordered = has_edits && self.is_at_home(guard.get_state());
        (batch.answers.remote_count > 0 && !is_ordered).then(|| self.get_offset_write()).flatten()
    }

    /// Follows the last write of the commit with `answers`, which took `frame_count` frames. If that write
    /// `is_in_flight` to the home of this worker, the remote operations are answered behind it.
    #[inline]
    pub(super) fn record_publication(
        &self,
        state: &NodeLockState,
        answers: &mut Answers,
        is_in_flight: bool,
        frame_count: u32,
    ) {
        let is_answered_now = is_in_flight
            && (self.is_at_home(state)
                || self.fabric.has_bug(SeededBug("answer-before-publication")));
        let frame_count = u64::from(frame_count) + u64::from(!is_answered_now);
        self.update_statistics(|it| {
            it.delegated_frames += frame_count * answers.remote_count as u64
        });
        if is_answered_now && answers.remote_count > 0 {
            answers.deliver_remote_results(&self.responder);
        }
    }

    /// Waits until `commit` is published, and delivers its remaining `answers`.
    pub(super) async fn finish_batch(&self, (answers, commit): (Answers, PostedCommit)) {
        self.structure.finish_commit(commit).await;
        answers.deliver_results(&self.responder);
    }

    /// Returns the write of the consumed offset. Until it is stored no effect of a delegated write may
    /// be visible, since its sender runs it again if this worker fails.
    fn get_offset_write(&self) -> Option<Ticket> {
        let ticket = self.inbox.get_offset_write()?;
        self.session.get_member_link(self.session.directory.get_own_home()).expedite();
        Some(ticket).filter(|_| !self.fabric.has_bug(SeededBug("publish-before-mark")))
    }
}

/// Applies `edits` to the local copy of a leaf: to its blocks if they have room, and otherwise to its entries.
#[inline]
fn stage_edits(
    guard: &mut Guard,
    edits: &[Edit<'_>],
    changes: LeafChanges,
    may_edit_blocks: bool,
) -> Staging {
    if edits.is_empty() && !guard.get_image().has_retired_block {
        Staging::Unchanged
    } else if may_edit_blocks
        && changes.overflow.is_empty()
        && let Some(difference) = guard.edit_blocks(edits)
    {
        Staging::Blocks(difference)
    } else {
        guard.decode_entries();
        let inserted = guard.node.entries.apply_edits(edits);
        Staging::Entries(SplitHint { inserted, ..SplitHint::default() }, changes)
    }
}
