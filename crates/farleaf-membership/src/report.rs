//! What a lease tells the other workers: a report and a vote on each member, indexed by its scratch slot.

use std::collections::BTreeMap;
use std::rc::Rc;

use farleaf_fabric::control::LeaseInfo;
use farleaf_fabric::{Fabric, Incarnation, LeaseId, Link, SeededBug};
use futures::future::try_join_all;
use xxhash_rust::xxh3::xxh3_64;

use super::change::encode_member_mask;
use super::contact::{get_process_tag, list_leases};
use super::error::JoinError;
use super::lease::{OpenLink, PartialLease};
use super::metadata::{REPORT_ENTRY_BYTES, locate_report, locate_vote, wait_for_verb};

/// The vote of one process, in fixed point.
const WHOLE_VOTE: u64 = 1 << 32;

#[derive(Clone, Copy)]
pub(super) enum Report {
    /// The lease reports nothing.
    None,
    /// The lease only observes, or misses more members than one eviction removes. So it blocks no eviction and no planned change.
    Abstention,
    /// The member with this incarnation answers much later than the others.
    Slow(Incarnation),
    /// The worker is ready for a planned change.
    Drained,
    /// The requests of the worker queue up, so a planned change that is not urgent should wait.
    Backlog,
}

impl Report {
    /// The word includes the lease id, so the next user of the slot does not inherit it.
    fn encode(self, lease: LeaseId) -> u64 {
        match self {
            Self::None => 0,
            Self::Abstention => lease.0,
            Self::Slow(incarnation) => lease.0 ^ (!incarnation.0 | 1 << 63),
            Self::Drained => lease.0 ^ 1,
            Self::Backlog => lease.0 ^ 2,
        }
    }

    /// Posts this as the report of `lease` on the member of `open`.
    pub(super) fn post(self, lease: LeaseId, open: &OpenLink) {
        open.link.write_word(locate_report(open.slot), self.encode(lease));
    }
}

/// The servers that a lease cannot reach.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Vote {
    None,
    /// The set of members with this hash should be evicted.
    Eviction(u32),
    /// An evicted server should not be readmitted if the bit of its index, modulo 32, is set.
    Veto(u32),
    /// The lease is examining the zone with this hash, and may soon vote against it.
    Suspicion(u32),
}

impl Vote {
    pub(super) fn for_eviction(members: &[usize]) -> Self {
        Self::Eviction(xxh3_64(&encode_member_mask(members).to_le_bytes()) as u32)
    }

    /// Returns the suspicion that precedes this vote for an eviction.
    pub(super) fn to_suspicion(self) -> Self {
        if let Self::Eviction(hash) = self { Self::Suspicion(hash) } else { self }
    }

    /// The word includes a hash of the lease id, so the next user of the slot does not inherit it.
    fn encode(self, lease: LeaseId) -> u64 {
        let (kind, payload) = match self {
            Self::None => (0, 0),
            Self::Eviction(hash) => (1, hash),
            Self::Veto(mask) => (2, mask),
            Self::Suspicion(hash) => (3, hash),
        };
        (kind << 32 | u64::from(payload)) ^ xxh3_64(&lease.0.to_le_bytes())
    }

    fn decode(word: u64, lease: LeaseId) -> Self {
        let word = word ^ Self::None.encode(lease);
        match word >> 32 {
            1 => Self::Eviction(word as u32),
            2 => Self::Veto(word as u32),
            3 => Self::Suspicion(word as u32),
            _ => Self::None,
        }
    }
}

impl PartialLease {
    /// Replaces the vote of this lease on every open member.
    pub(super) fn post_vote(&self, vote: Vote) {
        for OpenLink { link, slot } in self.members.iter().flatten() {
            link.write_word(locate_vote(*slot), vote.encode(self.id));
        }
    }

    /// Returns the live leases of the first open member. If the link between two zones has failed, only a
    /// third one sees all of them, so in a pool with zones it returns the longer list of two zones.
    pub(super) async fn read_voters(&self) -> Result<Vec<Reporter>, JoinError> {
        let (first_member, first_link) = self.list_links().next().expect("the lease is open");
        let second = self.list_links().find(|&(member, _)| {
            self.configuration.has_zones()
                && !self.configuration.is_same_domain(first_member, member)
                && !self.fabric.has_bug(SeededBug("count-votes-in-one-zone"))
        });
        let links = [first_link].into_iter().chain(second.map(|it| it.1));
        let lists = try_join_all(links.map(read_reports)).await?;
        Ok(lists.into_iter().max_by_key(Vec::len).expect("one list was read"))
    }

    /// Returns the vote for the eviction of each zone.
    pub(super) fn list_zone_votes(&self) -> Vec<Vote> {
        match self.configuration.has_zones() {
            true => {
                self.configuration.list_domains().iter().map(|it| Vote::for_eviction(it)).collect()
            }
            false => Vec::new(),
        }
    }
}

/// A live lease, its report word and its vote.
pub(super) struct Reporter {
    pub(super) lease: LeaseInfo,
    word: u64,
    pub(super) vote: Vote,
}

impl Reporter {
    pub(super) fn has_posted(&self, report: Report) -> bool {
        self.word == report.encode(self.lease.id)
    }
}

/// The support for one report or vote. Two counts among the same voters are ordered by it.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Votes {
    in_favor: u64,
    total: u64,
}

impl Votes {
    pub(super) fn count(fabric: &Fabric, voters: &[Reporter], report: Report) -> Self {
        Self::count_matching(fabric, voters, |voter| voter.has_posted(report))
    }

    /// The leases of a process share its routes, so they share one vote.
    pub(super) fn count_matching(
        fabric: &Fabric,
        voters: &[Reporter],
        is_in_favor: impl Fn(&Reporter) -> bool,
    ) -> Self {
        // By process: the number of its reporters and of its leases.
        let mut processes = BTreeMap::<u64, (u64, u64)>::new();
        for voter in voters.iter().filter(|voter| !voter.has_posted(Report::Abstention)) {
            let process = match fabric.has_bug(SeededBug("vote-per-lease")) {
                true => voter.lease.id.0,
                false => get_process_tag(voter.lease.id),
            };
            let (reporter_count, lease_count) = processes.entry(process).or_default();
            *reporter_count += u64::from(is_in_favor(voter));
            *lease_count += 1;
        }
        let get_vote = |(reporter_count, lease_count)| WHOLE_VOTE * reporter_count / lease_count;
        let total = WHOLE_VOTE * processes.len() as u64;
        Self { in_favor: processes.into_values().map(get_vote).sum(), total }
    }

    pub(super) fn exceeds_fraction(&self, numerator: u64, denominator: u64) -> bool {
        self.in_favor * denominator > self.total * numerator
    }
}

/// Returns the live leases of the member of `link`, in slot order.
pub(super) async fn read_reports(link: &Rc<Link>) -> Result<Vec<Reporter>, JoinError> {
    let mut leases = list_leases(link).await?.leases;
    leases.retain(|lease| lease.ended_for_ms.is_none());
    let slot_count = leases.last().map_or(0, |lease| lease.slot as usize + 1);
    let words = link.read(locate_report(0), slot_count * REPORT_ENTRY_BYTES);
    let words = wait_for_verb(link, words).await?;
    let create_reporter = |lease: LeaseInfo| {
        let [word, vote_word] = [0, 1].map(|index| words.get_word(2 * lease.slot as usize + index));
        Reporter { lease, word, vote: Vote::decode(vote_word, lease.id) }
    };
    Ok(leases.into_iter().map(create_reporter).collect())
}
