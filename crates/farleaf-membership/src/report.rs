//! What a lease tells the other workers: one word on each member, indexed by its scratch slot.

use std::collections::BTreeMap;
use std::rc::Rc;

use farleaf_fabric::control::LeaseInfo;
use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{Fabric, Incarnation, LeaseId, Link, SeededBug};

use super::contact::{get_process_tag, list_leases};
use super::error::JoinError;
use super::lease::OpenLink;
use super::metadata::{locate_report, wait_for_verb};

/// The vote of one process, in fixed point.
const WHOLE_VOTE: u64 = 1 << 32;

#[derive(Clone, Copy)]
pub(super) enum Report {
    /// The lease reports nothing.
    None,
    /// The lease only observes, so it blocks no eviction and no planned change.
    Abstention,
    /// The member with this incarnation is unreachable.
    Suspect(Incarnation),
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
            Self::Suspect(incarnation) => lease.0 ^ (incarnation.0 | 1 << 63),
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

/// A live lease and its report word.
pub(super) struct Reporter {
    pub(super) lease: LeaseInfo,
    word: u64,
}

impl Reporter {
    pub(super) fn has_posted(&self, report: Report) -> bool {
        self.word == report.encode(self.lease.id)
    }
}

/// The support for one report.
pub(super) struct Votes {
    in_favor: u64,
    total: u64,
}

impl Votes {
    /// The leases of a process share its routes, so they share one vote.
    pub(super) fn count(fabric: &Fabric, voters: &[Reporter], report: Report) -> Self {
        // By process: the number of its reporters and of its leases.
        let mut processes = BTreeMap::<u64, (u64, u64)>::new();
        for voter in voters.iter().filter(|voter| !voter.has_posted(Report::Abstention)) {
            let process = match fabric.has_bug(SeededBug("vote-per-lease")) {
                true => voter.lease.id.0,
                false => get_process_tag(voter.lease.id),
            };
            let (reporter_count, lease_count) = processes.entry(process).or_default();
            *reporter_count += u64::from(voter.has_posted(report));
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
    let words = wait_for_verb(link, link.read(locate_report(0), slot_count * WORD_BYTES)).await?;
    let create_reporter =
        |lease: LeaseInfo| Reporter { lease, word: words.get_word(lease.slot as usize) };
    Ok(leases.into_iter().map(create_reporter).collect())
}
