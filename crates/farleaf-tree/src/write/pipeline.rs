//! The commits of edited leaves that wait for replies. They need no task.
//!
//! A commit waits in the queue of its backup and then in that of its primary, in the order of their frames.
//! So a memory server that stalls delays only the commits that need it.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::task::Context;

use farleaf_fabric::Ticket;
use farleaf_pool::PendingCommit;

use super::answers::Answers;
use super::batch::{Batch, BatchCommitter};
use super::combiner::Turn;
use crate::format::image::Difference;
use crate::locks::{Guard, NodeLockState};

const PREFETCH_DISTANCE: usize = 4;
/// A commit takes one frame to its backup and one to its primary.
const FRAME_COUNT: u32 = 2;

struct Replicating {
    guard: Guard,
    difference: Difference,
    commit: PendingCommit,
    answers: Answers,
    turn: Turn,
}

#[derive(Default)]
struct MemberQueues {
    replicating: RefCell<VecDeque<Replicating>>,
    /// Each has the write that publishes it.
    publishing: RefCell<VecDeque<(Ticket, Answers)>>,
}

pub(super) struct CommitPipeline(Vec<MemberQueues>);

impl CommitPipeline {
    pub(super) fn new(member_count: usize) -> Self {
        Self((0..member_count).map(|_| MemberQueues::default()).collect())
    }

    /// Starts the commit of `batch`, which has changed the image of `guard` by `difference`. The earlier commits of
    /// its leaf have been published.
    #[inline]
    pub(super) fn start_commit(
        &self,
        committer: &BatchCommitter,
        guard: Guard,
        mut difference: Difference,
        batch: Batch,
        turn: Turn,
    ) {
        let prerequisite = committer.get_prerequisite(&guard, &batch, true);
        let target = committer.structure.get_commit_target(&guard);
        let commit =
            committer.structure.replicate_difference(target, &mut difference, prerequisite);
        let backup = committer.session.get_backup_index(guard.get_state().pointer.node);
        let replicating =
            Replicating { guard, difference, commit, answers: batch.into_answers(), turn };
        self.0[backup].replicating.borrow_mut().push_back(replicating);
    }

    /// Publishes the commits that have been replicated, and passes each of their leaves to `end_turn`. The waker
    /// of `context` is woken when there are more.
    pub(super) fn publish_commits(
        &self,
        committer: &BatchCommitter,
        context: &mut Context<'_>,
        end_turn: impl Fn(Rc<NodeLockState>, Turn),
    ) {
        for MemberQueues { replicating, .. } in &self.0 {
            let mut queue = replicating.borrow_mut();
            while let Some(next) = queue.pop_front_if(|it| it.commit.poll_replication(context)) {
                if let Some(later) = queue.get(PREFETCH_DISTANCE) {
                    later.guard.prefetch_node();
                }
                let Replicating { guard, difference, commit, mut answers, turn } = next;
                let target = committer.structure.get_commit_target(&guard);
                let publication =
                    committer.structure.publish_difference(target, &difference, commit);
                let state = guard.get_state().clone();
                committer.record_publication(&state, &mut answers, true, FRAME_COUNT);
                drop(guard);
                if !answers.is_empty() {
                    let primary = committer.session.get_primary_index(state.pointer.node);
                    self.0[primary].publishing.borrow_mut().push_back((publication, answers));
                }
                end_turn(state, turn);
            }
        }
    }

    /// Answers the commits that have been published. The waker of `context` is woken when there are more.
    pub(super) fn answer_commits(&self, committer: &BatchCommitter, context: &mut Context<'_>) {
        for MemberQueues { publishing, .. } in &self.0 {
            let mut queue = publishing.borrow_mut();
            while let Some((_, answers)) = queue.pop_front_if(|(write, _)| {
                write.poll_completion(context) && write.get_data().is_some()
            }) {
                answers.deliver_results(&committer.responder);
            }
        }
    }
}
