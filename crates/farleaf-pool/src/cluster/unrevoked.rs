//! The leases that still held all of their locks when the last session of the pool ended.
//!
//! A lock leaves its lease in two ways: in a later epoch, or after the lease has been revoked and its
//! slot has been marked on every member.

use std::collections::{BTreeMap, BTreeSet};

use farleaf_fabric::control::LeaseInfo;
use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{LeaseId, SeededBug};
use futures::future::try_join_all;

use super::contact::list_leases;
use super::error::JoinError;
use super::lease::PartialLease;
use super::metadata::wait_for_verb;
use crate::scratch::locate_revocation_mark;

impl PartialLease {
    /// Returns the leases from which no worker has taken a lock. The result is final once a recovery
    /// owns the pool.
    pub(super) async fn list_unrevoked_leases(&self) -> Result<BTreeSet<LeaseId>, JoinError> {
        let configuration = &self.configuration;
        // A recovery installs an accepted change first, and a preview must not promise more than it keeps.
        if !configuration.is_recovering() && self.has_accepted_change().await? {
            return Ok(BTreeSet::new());
        }
        let epoch = configuration.get_last_session_epoch(self.check_epoch_unused().await?);
        let ignores_epoch = self.fabric.has_bug(SeededBug("salvage-ignores-epoch"));
        let mut is_revoked = BTreeMap::<LeaseId, bool>::new();
        let read_marks = self.list_links().map(async |(_, link)| {
            let read_mark = async |info: &LeaseInfo| {
                let address = locate_revocation_mark(configuration.scratch_slot_bytes, info.slot);
                let mark = wait_for_verb(link, link.read(address, WORD_BYTES)).await?;
                Ok::<_, JoinError>((info.id, mark.get_word(0) != 0))
            };
            let leases = list_leases(link).await?.leases;
            let leases = leases.iter().filter(|info| info.epoch == epoch || ignores_epoch);
            try_join_all(leases.map(read_mark)).await
        });
        for (id, has_mark) in try_join_all(read_marks).await?.into_iter().flatten() {
            *is_revoked.entry(id).or_default() |=
                has_mark && !self.fabric.has_bug(SeededBug("salvage-ignores-revocation"));
        }
        Ok(is_revoked.into_iter().filter_map(|(id, it)| (!it).then_some(id)).collect())
    }
}
