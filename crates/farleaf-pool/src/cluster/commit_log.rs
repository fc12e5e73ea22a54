//! The commits of a session that their primary has not acknowledged. Each has a [mark](crate::commit_marks).
//!
//! A shard without a backup serves its marked nodes too. So readers may have seen a later version of any node
//! that is locked on its former primary, and only the holder knows. The successor of a session therefore
//! writes a *certificate* to every member once none of those commits is in an uncopied group.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::rc::Rc;

use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{Address, Incarnation, LeaseId, Link, Purpose, ReplyData, SeededBug};
use futures::future::{join, join_all, select_all, try_join_all};

use super::configuration::{Configuration, Shard};
use super::error::JoinError;
use super::heartbeat::wait_for_tick;
use super::lease::{Lease, PartialLease};
use super::metadata::{CERTIFICATE_COUNT, locate_certificate, wait_for_verb};
use super::transfers::Transfers;
use crate::commit_marks::MARK_BITS;
use crate::layout::NodeId;
use crate::lock::{ROLLBACK_BIT, get_lock_holder};

struct Commit {
    node: NodeId,
    mark: u64,
    /// The reply count of the link at which the primary has the commit.
    reply_count: u64,
}

/// The commits to the primaries on one member, from the oldest that may be unacknowledged.
#[derive(Default)]
struct MemberCommits {
    commits: RefCell<VecDeque<Commit>>,
    /// The sequence number of the first.
    first_sequence: Cell<u32>,
}

/// The commits of one session that a backup may have and its primary may lack.
pub(crate) struct CommitLog {
    lease: Rc<Lease>,
    /// By member.
    members: Vec<MemberCommits>,
    /// By the member of the backup: the marks of acknowledged commits. They are removed in a frame that
    /// leaves anyway, or else at the next tick.
    obsolete_marks: Vec<RefCell<Vec<(Address, u64)>>>,
    commit_count: Cell<u64>,
}

impl CommitLog {
    pub(super) fn new(lease: Rc<Lease>) -> Self {
        Self {
            members: lease.links.iter().map(|_| MemberCommits::default()).collect(),
            obsolete_marks: lease.links.iter().map(|_| RefCell::default()).collect(),
            commit_count: Cell::new(0),
            lease,
        }
    }

    /// Logs a commit to `node` of `shard`, posts its mark, and returns its sequence number.
    #[inline]
    pub(crate) fn add_commit(&self, shard: &Shard, node: NodeId) -> u32 {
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
    pub(crate) fn remove_all_marks(&self) {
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
                let backup = shards[geometry.get_shard(commit.node)].backup;
                let address = geometry.locate_lock(backup.extent, commit.node);
                self.obsolete_marks[backup.get_member_index()]
                    .borrow_mut()
                    .push((address, commit.mark));
            }
        }
    }

    #[inline]
    fn remove_obsolete_marks(&self, backup: usize) {
        for (address, mark) in self.obsolete_marks[backup].borrow_mut().drain(..) {
            self.lease.links[backup].compare_and_swap(address, mark, 0);
        }
    }

    /// Records that the last frame to `member` has the commit with `sequence`.
    #[inline]
    pub(crate) fn record_publication(&self, member: usize, sequence: u32) {
        let (MemberCommits { commits, first_sequence }, link) =
            (&self.members[member], &self.lease.links[member]);
        // A failed link has no frame, and gets no further reply.
        let frame_count = (link.get_in_flight_count() + link.get_unsent_count()).max(1);
        let index = sequence.wrapping_sub(first_sequence.get()) as usize;
        commits.borrow_mut()[index].reply_count = link.get_reply_count() + frame_count as u64;
    }

    fn list_unacknowledged(&self, member: usize) -> Vec<NodeId> {
        let reply_count = self.lease.links[member].get_reply_count();
        let is_skipped = self.lease.fabric.has_bug(SeededBug("certify-unacknowledged"));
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

    /// Returns the members of the ended session that are former members for `successor`.
    fn list_removed_members(&self, successor: &PartialLease) -> Vec<usize> {
        let former_members = successor.configuration.former_members.iter();
        former_members
            .filter_map(|former| self.lease.configuration.find_member(former.member.incarnation))
            .collect()
    }

    fn post_certificate(&self, member: usize, successor: &PartialLease) {
        let word =
            encode_certificate(self.lease.id, self.lease.configuration.members[member].incarnation);
        let address = locate_certificate(self.lease.slots[member]);
        successor.list_links().for_each(|(_, link)| drop(link.write_word(address, word)));
    }

    /// Posts the certificates that need no copy. The session of this log has ended.
    pub(super) fn certify_idle_members(&self, successor: &PartialLease) {
        for member in self.list_removed_members(successor) {
            if self.list_unacknowledged(member).is_empty() {
                self.post_certificate(member, successor);
            }
        }
    }

    /// Has the groups of the unacknowledged commits copied, and then posts the other certificates.
    pub(super) async fn certify_busy_members(
        &self,
        successor: &PartialLease,
        transfers: &Transfers,
    ) {
        let certify = async |member| {
            let nodes = self.list_unacknowledged(member);
            if !nodes.is_empty() {
                join_all(nodes.into_iter().map(|node| transfers.wait_until_writable(node))).await;
                self.post_certificate(member, successor);
            }
        };
        join_all(self.list_removed_members(successor).into_iter().map(certify)).await;
    }
}

/// The certificates on all members.
pub(super) struct Certificates(BTreeSet<u64>);

impl Certificates {
    pub(super) async fn read(lease: &PartialLease) -> Result<Self, JoinError> {
        let tables =
            try_join_all(lease.list_links().map(|(_, link)| read_certificates(link))).await?;
        let words = tables.iter().flat_map(|table| table.as_chunks().0);
        Ok(Self(words.map(|word| u64::from_le_bytes(*word)).collect()))
    }

    /// Returns whether a node of an uncopied group, with `lock_word` on the former primary `incarnation`,
    /// may have had a later version on the backup.
    pub(super) fn may_be_behind(&self, lock_word: u64, incarnation: Incarnation) -> bool {
        get_lock_holder(lock_word).is_some_and(|holder| {
            lock_word & ROLLBACK_BIT != 0
                || !self.0.contains(&encode_certificate(holder, incarnation))
        })
    }
}

async fn read_certificates(link: &Link) -> Result<ReplyData, JoinError> {
    wait_for_verb(link, link.read(locate_certificate(0), CERTIFICATE_COUNT as usize * WORD_BYTES))
        .await
}

/// Posts the certificates of `source` to `target`. If that replaces a later one, the other members still have it.
pub(super) async fn copy_certificates(source: &Link, target: &Link) -> Result<(), JoinError> {
    let words = read_certificates(source).await?;
    for slot in (0..CERTIFICATE_COUNT).filter(|&slot| words.get_word(slot as usize) != 0) {
        target.write_word(locate_certificate(slot), words.get_word(slot as usize));
    }
    Ok(())
}

fn encode_certificate(lease: LeaseId, incarnation: Incarnation) -> u64 {
    lease.0 ^ incarnation.0
}
