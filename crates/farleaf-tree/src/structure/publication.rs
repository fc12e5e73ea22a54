//! The writes of a commit that has been encoded.
//!
//! 1. New nodes go to both of their replicas. Nothing points to them yet.
//! 2. The node goes to its backup. No reader sees it there unless the primary is lost.
//! 3. The node goes to its primary, and is visible.
//! 4. The new nodes get their downlinks. Until then, left links lead to them.
//!
//! These steps need the lock but not the latch, so the next commit of a leaf may be encoded meanwhile. The commits
//! of one node post step 2 in the order of their encoding, and likewise step 3 (journal/overlapping-commits.md).

use std::rc::Rc;

use farleaf_fabric::{Link, Permit, SeededBug, Ticket, Timestamp};
use farleaf_pool::table::NodeState;
use farleaf_pool::{Lock, PendingCommit, wait_for_reply};

use super::Structure;
use super::merge::Adoption;
use super::overflow::OverflowChanges;
use crate::format::image::Difference;
use crate::format::node::ROOT;
use crate::locks::{CommitStep, Guard, NodeLockState};

/// The nodes that a commit links.
#[derive(Default)]
pub(super) struct NewNodes {
    /// The guards keep other tasks out until the commit is published.
    pub(super) guards: Vec<(Guard, Option<Permit>)>,
    pub(super) adoptions: Vec<Adoption>,
    /// The commit publishes a forecast that names them.
    pub(super) is_forecast: bool,
    /// When the split of a leaf had its nodes.
    pub(super) planned_at: Option<Timestamp>,
}

/// The writes of a commit to its own node.
struct NodeWrites {
    /// Its number among the commits of that node.
    sequence: u16,
    difference: Difference,
    /// The image that `difference` refers to.
    bytes: Vec<u8>,
}

/// A commit that can no longer fail or be cancelled. [`Structure::write_commit`] must follow.
#[must_use]
pub(crate) struct EncodedCommit {
    state: Rc<NodeLockState>,
    lock: Rc<Lock>,
    level: u8,
    /// Without any, the commit proves that the lock was held.
    writes: Option<NodeWrites>,
    /// A write that must have been executed before the change is visible.
    prerequisite: Option<Ticket>,
    pub(super) new_nodes: NewNodes,
    pub(super) overflow: OverflowChanges,
}

impl EncodedCommit {
    /// Creates the next commit of `guard`, whose image has changed by `difference`.
    pub(crate) fn new(
        guard: &Guard,
        difference: Option<Difference>,
        prerequisite: Option<Ticket>,
    ) -> Self {
        let (state, lock) = (guard.get_state().clone(), guard.get_lock().clone());
        let writes = difference.map(|difference| NodeWrites {
            sequence: state.commits.add_commit(),
            difference,
            bytes: guard.get_image().bytes.clone(),
        });
        let (level, (new_nodes, overflow)) = (guard.get_outline().level, Default::default());
        Self { state, lock, level, writes, prerequisite, new_nodes, overflow }
    }

    /// Returns whether the guard may be dropped before the commit is written. The next commit could claim the same
    /// overflow nodes again.
    pub(crate) fn may_overlap(&self) -> bool {
        self.state.is_tail() && self.writes.is_some() && self.overflow.is_empty()
    }

    pub(super) fn get_difference(&self) -> Option<&Difference> {
        self.writes.as_ref().map(|writes| &writes.difference)
    }
}

/// A commit whose last write has been posted. [`Structure::finish_commit`] must follow.
#[must_use]
#[derive(Default)]
pub(crate) struct PostedCommit {
    /// `None` if that write has been executed.
    pub(crate) publication: Option<Ticket>,
    /// The frames that it has waited for, and the one of `publication`.
    pub(crate) frame_count: u32,
    new_nodes: NewNodes,
    is_root: bool,
}

impl Structure {
    /// Runs steps 1 and 2, and posts step 3.
    pub(crate) async fn write_commit(&self, commit: &mut EncodedCommit) -> PostedCommit {
        let new_nodes = std::mem::take(&mut commit.new_nodes);
        let guards = new_nodes.guards.iter().map(|(guard, _)| guard);
        let images: Vec<_> =
            guards.map(|it| (&**it.get_lock(), &it.get_image().bytes[..])).collect();
        self.session.write_unreachable(&images).await;
        let mut publication = self.write_in_order(commit).await;
        let frame_count = 1 + u32::from(publication.is_some()) + u32::from(!images.is_empty());
        self.locks.release_if_unused(&commit.state);
        if let Some(planned_at) = new_nodes.planned_at {
            let write_us = (self.fabric.get_time() - planned_at).as_micros() as u64;
            self.update_statistics(|statistics| statistics.split_write_us += write_us);
        }
        if !commit.overflow.is_empty() {
            wait_for_write(publication.take()).await;
            self.overflow.finalize_claims(std::mem::take(&mut commit.overflow), true);
        }
        PostedCommit { publication, frame_count, new_nodes, is_root: commit.state.pointer == ROOT }
    }

    /// Runs step 2 and posts step 3, each after the earlier commits of the node have. Returns the write of step 3.
    async fn write_in_order(&self, commit: &mut EncodedCommit) -> Option<Ticket> {
        let EncodedCommit { state, lock, level, writes, prerequisite, .. } = commit;
        let Some(NodeWrites { sequence, difference, bytes }) = writes else {
            self.confirm_lock(commit).await;
            return None;
        };
        let wait_for_predecessors = async |step, bug| {
            if !self.fabric.has_bug(bug) {
                state.commits.wait_for_predecessors(step, *sequence).await;
            }
        };
        wait_for_predecessors(CommitStep::Replication, SeededBug("replicate-out-of-order")).await;
        self.session.wait_until_writable(state.pointer.node).await;
        let target = CommitTarget { lock, bytes, is_urgent: self.is_urgent(state, *level) };
        let pending = self.replicate_difference(target, difference, prerequisite.take());
        state.commits.record_step(CommitStep::Replication);
        pending.wait_for_replication().await;
        wait_for_predecessors(CommitStep::Publication, SeededBug("publish-out-of-order")).await;
        let publication = self.publish_difference(target, difference, pending);
        state.commits.record_step(CommitStep::Publication);
        Some(publication)
    }

    /// Proves that the lock of a `commit` without writes is held, and that the image of its node is visible.
    async fn confirm_lock(&self, commit: &EncodedCommit) {
        if !self.fabric.has_bug(SeededBug("confirm-before-publication")) {
            commit.state.commits.wait_until_published().await;
        }
        if self.is_urgent(&commit.state, commit.level) {
            self.session
                .get_replica_links(commit.lock.get_node())
                .into_iter()
                .for_each(Link::expedite);
        }
        self.session.confirm_lock(&commit.lock).await;
        // Writes that cancel out change no block, but their answers show each other's effects.
        wait_for_write(commit.prerequisite.clone()).await;
    }

    /// Returns the target of a commit of `guard`, whose earlier commits have been published.
    #[inline]
    pub(crate) fn get_commit_target<'a>(&self, guard: &'a Guard) -> CommitTarget<'a> {
        let is_urgent = self.is_urgent(guard.get_state(), guard.get_outline().level);
        CommitTarget { lock: guard.get_lock(), bytes: &guard.get_image().bytes, is_urgent }
    }

    /// Posts step 2 for `difference`. The node of `target` must be writable.
    #[inline]
    pub(crate) fn replicate_difference(
        &self,
        CommitTarget { lock, bytes, is_urgent }: CommitTarget<'_>,
        difference: &mut Difference,
        prerequisite: Option<Ticket>,
    ) -> PendingCommit {
        if self.fabric.has_bug(SeededBug("keep-moved-blocks")) {
            difference.forget_retirements();
        }
        if is_urgent {
            let [backup, _] = self.session.get_replica_links(lock.get_node());
            backup.expedite();
        }
        self.session.start_commit(lock, difference.list_patches(bytes), prerequisite)
    }

    /// Posts step 3 for the same `difference`, and returns the write that makes it visible.
    #[inline]
    pub(crate) fn publish_difference(
        &self,
        CommitTarget { lock, bytes, is_urgent }: CommitTarget<'_>,
        difference: &Difference,
        commit: PendingCommit,
    ) -> Ticket {
        if is_urgent {
            let [_, primary] = self.session.get_replica_links(lock.get_node());
            primary.expedite();
        }
        self.update_statistics(|statistics| statistics.commits += 1);
        commit.publish(&self.session, lock, difference.list_patches(bytes))
    }

    /// Other workers wait for a contended leaf, and readers for a downlink, so those skip the pace.
    #[inline]
    fn is_urgent(&self, state: &NodeLockState, level: u8) -> bool {
        level > 0 || state.is_cached(self.fabric.get_time())
    }

    /// Waits until `commit` is published, and starts step 4.
    pub(crate) async fn finish_commit(self: &Rc<Self>, commit: PostedCommit) {
        let NewNodes { guards, adoptions, is_forecast, .. } = commit.new_nodes;
        wait_for_write(commit.publication).await;
        adoptions.into_iter().for_each(|adoption| self.start_adopted_merges(adoption));
        if !commit.is_root {
            return self.start_downlinks(guards, true, is_forecast);
        }
        for (guard, _) in guards {
            self.allocator.finalize_claim(guard.get_state().pointer, NodeState::InUse);
        }
    }
}

/// A locked node, and the image that a commit writes to it.
#[derive(Clone, Copy)]
pub(crate) struct CommitTarget<'a> {
    lock: &'a Lock,
    bytes: &'a [u8],
    is_urgent: bool,
}

pub(super) async fn wait_for_write(write: Option<Ticket>) {
    if let Some(ticket) = write {
        wait_for_reply(ticket).await;
    }
}
