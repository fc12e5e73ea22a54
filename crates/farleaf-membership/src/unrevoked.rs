//! The leases that still held all of their locks at the end of their epoch.
//!
//! A lock leaves its lease in two ways: in a later epoch, or after the lease has been revoked and its
//! slot has been marked on every member.

use std::collections::{BTreeMap, BTreeSet};

use farleaf_fabric::control::LeaseInfo;
use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{Epoch, LeaseId, SeededBug};
use farleaf_layout::locate_revocation_mark;
use futures::future::try_join_all;

use super::contact::list_leases;
use super::error::JoinError;
use super::lease::PartialLease;
use super::metadata::wait_for_verb;

/// The leases from which no worker of their own epoch has taken a lock.
#[derive(Default)]
pub struct UnrevokedLeases {
    /// Those of the last epoch with a session. No node that they had locked has changed.
    pub latest: BTreeSet<LeaseId>,
    /// Those of earlier epochs, after which every write has gone to a group that a member has.
    pub earlier: BTreeSet<LeaseId>,
}

impl PartialLease {
    /// The result is final once a recovery owns the pool.
    pub(super) async fn list_unrevoked_leases(&self) -> Result<UnrevokedLeases, JoinError> {
        let configuration = &self.configuration;
        // A recovery installs an accepted change first, and a preview must not promise more than it keeps.
        if !configuration.is_recovering() && self.has_accepted_change().await? {
            return Ok(UnrevokedLeases::default());
        }
        let epoch = configuration.get_last_session_epoch(self.check_epoch_unused().await?);
        let ignores_epoch = self.fabric.has_bug(SeededBug("salvage-ignores-epoch"));
        let first_epoch =
            match ignores_epoch || self.fabric.has_bug(SeededBug("salvage-ignores-lost-writes")) {
                true => Epoch(0),
                false => {
                    configuration.find_last_lost_write_epoch(|it| self.members[it].is_none(), epoch)
                }
            };
        let mut is_revoked = BTreeMap::<(LeaseId, Epoch), bool>::new();
        let read_marks = self.list_links().map(async |(_, link)| {
            let read_mark = async |info: &LeaseInfo| {
                let address = locate_revocation_mark(configuration.scratch_slot_bytes, info.slot);
                let mark = wait_for_verb(link, link.read(address, WORD_BYTES)).await?;
                Ok::<_, JoinError>(((info.id, info.epoch), mark.get_word(0) != 0))
            };
            let leases = list_leases(link).await?.leases;
            let leases = leases.iter().filter(|info| info.epoch <= epoch);
            try_join_all(leases.map(read_mark)).await
        });
        for (lease, has_mark) in try_join_all(read_marks).await?.into_iter().flatten() {
            *is_revoked.entry(lease).or_default() |=
                has_mark && !self.fabric.has_bug(SeededBug("salvage-ignores-revocation"));
        }
        let mut leases = UnrevokedLeases::default();
        for ((id, lease_epoch), _) in is_revoked.into_iter().filter(|it| !it.1) {
            if lease_epoch == epoch || ignores_epoch {
                leases.latest.insert(id);
            } else if lease_epoch >= first_epoch {
                leases.earlier.insert(id);
            }
        }
        Ok(leases)
    }
}
