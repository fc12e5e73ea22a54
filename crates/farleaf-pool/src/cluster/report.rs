//! What a lease tells the other workers: one word on each member, indexed by its scratch slot.

use std::rc::Rc;

use farleaf_fabric::control::LeaseInfo;
use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{Incarnation, LeaseId, Link};

use super::contact::list_leases;
use super::error::JoinError;
use super::lease::OpenLink;
use super::metadata::{locate_report, wait_for_verb};

#[derive(Clone, Copy)]
pub(super) enum Report {
    /// The lease reports nothing.
    None,
    /// The lease only observes, so it blocks no eviction and no planned change.
    Abstention,
    /// The member with this incarnation is unreachable.
    Suspect(Incarnation),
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
