//! The commits of a session that their primary has not acknowledged. Each has a [mark](farleaf_layout::lock_word::is_commit_mark).

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::rc::Rc;

use farleaf_fabric::{Address, LeaseId, Purpose, SeededBug};
use farleaf_layout::NodeId;
use farleaf_layout::lock_word::{MARK_BITS, WRITTEN};
use futures::future::{join, select_all};

use super::configuration::{Configuration, Shard};
use super::heartbeat::wait_for_tick;
use super::lease::Lease;

struct Commit {
    node: NodeId,
    mark: u64,
    /// The reply count of the link at which the primary has the commit.
    reply_count: u64,
}

struct ObsoleteMark {
    address: Address,
    mark: u64,
    replacement: u64,
}

/// The commits to the primaries on one member, from the oldest that may be unacknowledged.
#[derive(Default)]
struct MemberCommits {
    commits: RefCell<VecDeque<Commit>>,
    /// The sequence number of the first.
    first_sequence: Cell<u32>,
}

/// The commits of one session that a backup may have and its primary may lack.
pub struct CommitLog {
    lease: Rc<Lease>,
    /// By member.
    members: Vec<MemberCommits>,
    /// By the member of the backup: the marks of acknowledged commits. They are removed in a frame that
    /// leaves anyway, or else at the next tick.
    obsolete_marks: Vec<RefCell<Vec<ObsoleteMark>>>,
    /// By shard: whether [`WRITTEN`] replaces its marks.
    is_tracked: Vec<bool>,
    commit_count: Cell<u64>,
}

impl CommitLog {
    pub(super) fn new(lease: Rc<Lease>) -> Self {
        Self {
            members: lease.links.iter().map(|_| MemberCommits::default()).collect(),
            obsolete_marks: lease.links.iter().map(|_| RefCell::default()).collect(),
            is_tracked: lease.configuration.list_tracked_shards(),
            commit_count: Cell::new(0),
            lease,
        }
    }

    /// Logs a commit to `node` of `shard`, posts its mark, and returns its sequence number.
    #[inline]
    pub fn add_commit(&self, shard: &Shard, node: NodeId) -> u32 {
        let (primary, backup) = (shard.primary.get_member_index(), shard.backup.get_member_index());
        self.forget_acknowledged_commits(primary);
        self.remove_obsolete_marks(backup);
        self.commit_count.update(|count| count + 1);
        let mark = (self.lease.id.0 + self.commit_count.get()) | MARK_BITS;
        let address = self.lease.configuration.geometry.locate_lock(shard.backup.extent, node);
        self.lease.links[backup].write_word(address, mark);
        let MemberCommits { commits, first_sequence } = &self.members[primary];
        let mut commits = commits.borrow_mut();
        commits.push_back(Commit { node, mark, reply_count: u64::MAX });
        first_sequence.get().wrapping_add(commits.len() as u32 - 1)
    }

    /// Removes the marks of the acknowledged commits at each tick, and before a failed link leads to a promotion.
    pub(super) async fn remove_marks_periodically(&self) -> Infallible {
        let Lease { fabric, id, links, .. } = &*self.lease;
        let failure = async {
            select_all(links.iter().map(|link| Box::pin(link.wait_for_failure()))).await;
            self.remove_all_marks();
        };
        let ticks = async {
            loop {
                wait_for_tick(fabric, *id).await;
                self.remove_all_marks();
            }
        };
        join(failure, ticks).await.1
    }

    /// Posts the removal of the marks of all acknowledged commits.
    pub fn remove_all_marks(&self) {
        let _purpose = Purpose::Commit.enter();
        (0..self.members.len()).for_each(|member| self.forget_acknowledged_commits(member));
        (0..self.members.len()).for_each(|member| self.remove_obsolete_marks(member));
    }

    #[inline]
    fn forget_acknowledged_commits(&self, primary: usize) {
        let MemberCommits { commits, first_sequence } = &self.members[primary];
        let (mut commits, reply_count) =
            (commits.borrow_mut(), self.lease.links[primary].get_reply_count());
        let Configuration { geometry, shards, .. } = &*self.lease.configuration;
        while let Some(commit) = commits.pop_front_if(|it| it.reply_count <= reply_count) {
            first_sequence.update(|sequence| sequence.wrapping_add(1));
            // The next commit of a hot leaf has replaced the mark.
            if commits.front().is_none_or(|next| next.node != commit.node) {
                let shard = geometry.get_shard(commit.node);
                let backup = shards[shard].backup;
                self.obsolete_marks[backup.get_member_index()].borrow_mut().push(ObsoleteMark {
                    address: geometry.locate_lock(backup.extent, commit.node),
                    mark: commit.mark,
                    replacement: if self.is_tracked[shard] { WRITTEN } else { 0 },
                });
            }
        }
    }

    #[inline]
    fn remove_obsolete_marks(&self, backup: usize) {
        for ObsoleteMark { address, mark, replacement } in
            self.obsolete_marks[backup].borrow_mut().drain(..)
        {
            self.lease.links[backup].compare_and_swap(address, mark, replacement);
        }
    }

    /// Returns whether the backup of `shard` records which nodes have been written.
    pub fn is_tracked(&self, shard: usize) -> bool {
        self.is_tracked[shard]
    }

    /// Records that the last frame to `member` has the commit with `sequence`.
    #[inline]
    pub fn record_publication(&self, member: usize, sequence: u32) {
        let (MemberCommits { commits, first_sequence }, link) =
            (&self.members[member], &self.lease.links[member]);
        // A failed link has no frame, and gets no further reply.
        let frame_count = (link.get_in_flight_count() + link.get_unsent_count()).max(1);
        let index = sequence.wrapping_sub(first_sequence.get()) as usize;
        commits.borrow_mut()[index].reply_count = link.get_reply_count() + frame_count as u64;
    }

    fn list_unacknowledged(&self, member: usize) -> Vec<NodeId> {
        let reply_count = self.lease.links[member].get_reply_count();
        let is_skipped = self.lease.fabric.has_bug(SeededBug("forget-unacknowledged-commits"));
        let commits = self.members[member].commits.borrow();
        commits
            .iter()
            .filter(|it| it.reply_count > reply_count && !is_skipped)
            .map(|it| it.node)
            .collect()
    }

    /// Returns the lease of this log, whose session has ended, and the nodes of its unacknowledged commits.
    pub(super) fn list_interrupted_nodes(&self) -> (LeaseId, BTreeSet<NodeId>) {
        (
            self.lease.id,
            (0..self.members.len()).flat_map(|it| self.list_unacknowledged(it)).collect(),
        )
    }

    /// Posts the removal of the marks of the acknowledged commits under `successor`. The session of this log has ended.
    pub(super) fn remove_marks_under(&self, successor: &Lease) {
        let _purpose = Purpose::Commit.enter();
        (0..self.members.len()).for_each(|member| self.forget_acknowledged_commits(member));
        for (member, marks) in self.lease.configuration.members.iter().zip(&self.obsolete_marks) {
            let Some(index) = successor.configuration.find_member(member.incarnation) else {
                continue;
            };
            for ObsoleteMark { address, mark, replacement } in marks.take() {
                successor.links[index].compare_and_swap(address, mark, replacement);
            }
        }
    }
}
