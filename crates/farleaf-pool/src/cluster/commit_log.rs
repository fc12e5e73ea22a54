//! Proves that the locks which a session has left on a former primary hide no commit.
//!
//! A node that is locked on a former primary may have a later version on the promoted backup. Only the
//! holder knows. So a session logs the commits that their primary has not acknowledged, and its successor
//! writes a *certificate* to every member once none of them is in an uncopied group.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;

use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{Incarnation, LeaseId, SeededBug};
use futures::future::{join_all, try_join_all};

use super::error::JoinError;
use super::lease::{Lease, PartialLease};
use super::metadata::{CERTIFICATE_COUNT, locate_certificate, wait_for_verb};
use super::transfers::Transfers;
use crate::layout::NodeId;
use crate::lock::{ROLLBACK_BIT, get_lock_holder};

/// The commits to the primaries on one member, from the oldest that may be unacknowledged.
#[derive(Default)]
struct MemberCommits {
    /// The node, and the reply count of the link at which the primary has the commit.
    commits: RefCell<VecDeque<(NodeId, u64)>>,
    /// The sequence number of the first.
    first_sequence: Cell<u32>,
}

/// The commits of one session that a backup may have and its primary may lack.
pub(crate) struct CommitLog {
    lease: Rc<Lease>,
    /// By member.
    members: Vec<MemberCommits>,
}

impl CommitLog {
    pub(super) fn new(lease: Rc<Lease>) -> Self {
        Self { members: lease.links.iter().map(|_| MemberCommits::default()).collect(), lease }
    }

    /// Logs a commit to `node`, whose primary is on `member`, and returns its sequence number.
    #[inline]
    pub(crate) fn add_commit(&self, member: usize, node: NodeId) -> u32 {
        let MemberCommits { commits, first_sequence } = &self.members[member];
        let (mut commits, reply_count) =
            (commits.borrow_mut(), self.lease.links[member].get_reply_count());
        while commits.pop_front_if(|commit| commit.1 <= reply_count).is_some() {
            first_sequence.update(|sequence| sequence.wrapping_add(1));
        }
        commits.push_back((node, u64::MAX));
        first_sequence.get().wrapping_add(commits.len() as u32 - 1)
    }

    /// Records that the last frame to `member` has the commit with `sequence`.
    #[inline]
    pub(crate) fn record_publication(&self, member: usize, sequence: u32) {
        let (MemberCommits { commits, first_sequence }, link) =
            (&self.members[member], &self.lease.links[member]);
        // A failed link has no frame, and gets no further reply.
        let frame_count = (link.get_in_flight_count() + link.get_unsent_count()).max(1);
        let index = sequence.wrapping_sub(first_sequence.get()) as usize;
        commits.borrow_mut()[index].1 = link.get_reply_count() + frame_count as u64;
    }

    fn list_unacknowledged(&self, member: usize) -> Vec<NodeId> {
        let reply_count = self.lease.links[member].get_reply_count();
        let is_skipped = self.lease.fabric.has_bug(SeededBug("certify-unacknowledged"));
        let commits = self.members[member].commits.borrow();
        commits.iter().filter(|it| it.1 > reply_count && !is_skipped).map(|it| it.0).collect()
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
    pub(super) async fn read(lease: &Lease) -> Result<Self, JoinError> {
        let length = CERTIFICATE_COUNT as usize * WORD_BYTES;
        let reads =
            lease.links.iter().map(|it| wait_for_verb(it, it.read(locate_certificate(0), length)));
        let tables = try_join_all(reads).await?;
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

fn encode_certificate(lease: LeaseId, incarnation: Incarnation) -> u64 {
    lease.0 ^ incarnation.0
}
