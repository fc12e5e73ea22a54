//! The vote that precedes an eviction.
//!
//! Each lease has one report word on each member, indexed by its scratch slot. The reports about a
//! suspect are collected on the first other member, the *witness*.

use farleaf_fabric::control::LeaseInfo;
use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{Incarnation, LeaseId, SeededBug};

use super::change::Change;
use super::configuration::Purpose;
use super::contact::list_leases;
use super::error::{ChangeError, JoinError};
use super::lease::{OpenLink, PartialLease};
use super::metadata::{locate_report, wait_for_verb};

/// Returns a report word. It includes the lease id, so the next user of the slot does not inherit
/// it. A report without a suspect is an abstention.
fn encode_report(lease: LeaseId, suspect: Option<Incarnation>) -> u64 {
    lease.0 ^ suspect.map_or(0, |incarnation| incarnation.0 | 1 << 63)
}

/// Posts the report of a lease that only observes, so that it never blocks an eviction.
pub(super) fn abstain_from_votes(lease: LeaseId, open: &OpenLink) {
    open.link.write_word(locate_report(open.slot), encode_report(lease, None));
}

/// The state of the vote on one suspect.
pub(super) struct Tally {
    /// Whether most of the live leases report the suspect.
    pub(super) has_majority: bool,
    /// The number of reporters in lower slots than this lease.
    pub(super) rank: u32,
}

impl PartialLease {
    fn get_witness(&self, suspect: usize) -> &OpenLink {
        self.members[usize::from(suspect == 0)].as_ref().expect("only the suspect is missing")
    }

    /// Posts the report that `suspect` is unreachable, or withdraws it.
    pub(super) fn report_suspect(&self, suspect: usize, is_unreachable: bool) {
        let witness = self.get_witness(suspect);
        let report = encode_report(self.id, Some(self.configuration.members[suspect].incarnation));
        witness.link.write_word(locate_report(witness.slot), report * u64::from(is_unreachable));
    }

    pub(super) async fn count_reports(&self, suspect: usize) -> Result<Tally, JoinError> {
        let OpenLink { link, slot } = self.get_witness(suspect);
        let mut leases = list_leases(link).await?.leases;
        leases.retain(|lease| lease.ended_for_ms.is_none());
        let slot_count = leases.last().map_or(0, |lease| lease.slot as usize + 1);
        let words =
            wait_for_verb(link, link.read(locate_report(0), slot_count * WORD_BYTES)).await?;
        let has_reported = |lease: &LeaseInfo, suspect| {
            words.get_word(lease.slot as usize) == encode_report(lease.id, suspect)
        };
        leases.retain(|lease| !has_reported(lease, None));
        let voter_count = leases.len();
        let incarnation = self.configuration.members[suspect].incarnation;
        leases.retain(|lease| has_reported(lease, Some(incarnation)));
        Ok(Tally {
            has_majority: 2 * leases.len() > voter_count,
            rank: leases.iter().filter(|lease| lease.slot < *slot).count() as u32,
        })
    }

    /// Returns the change that evicts `suspect`, unless that would discard the only complete copy
    /// of a shard. Markers are never cleared, so the result stays valid throughout the epoch.
    pub(super) async fn prepare_eviction(&self, suspect: usize) -> Result<Change, JoinError> {
        let configuration = &self.configuration;
        let member = &configuration.members[suspect];
        let change = Change::Evict { address: member.address.clone() };
        configuration.apply(&change).map_err(JoinError::CannotEvict)?;
        let progress = self.read_progress(&configuration.transfers).await?;
        let is_only_copy =
            configuration.transfers.iter().zip(progress).any(|(transfer, progress)| {
                transfer.purpose == Purpose::Replicate
                    && configuration.shards[transfer.shard].primary.get_member_index() == suspect
                    && !progress.is_complete
            });
        if is_only_copy && !self.fabric.has_bug(SeededBug("evict-only-copy")) {
            self.fabric.count_event("eviction_refused");
            let address = member.address.clone();
            return Err(JoinError::CannotEvict(ChangeError::OnlyCopy { address }));
        }
        Ok(change)
    }
}
