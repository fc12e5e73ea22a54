//! Tells the members when the pool can lose any one of them, which is what their `/ready` reports.
//!
//! The flag belongs to the lease, so every eviction and every restart clears it.

use farleaf_fabric::SeededBug;
use farleaf_fabric::control::Call;
use futures::future::try_join_all;

use super::configuration::{Configuration, MIN_MEMBERS};
use super::contact::send_call;
use super::error::JoinError;
use super::lease::PartialLease;
use super::report::{Report, read_reports};

/// Returns whether `configuration` survives the loss of a member once its transfers are complete.
pub(super) fn tolerates_loss(configuration: &Configuration) -> bool {
    configuration.members.len() >= MIN_MEMBERS && configuration.has_all_backups()
}

impl PartialLease {
    /// Sets the flag on every member unless an eviction is under way, and returns whether it did.
    /// Every shard must have two complete replicas.
    pub(super) async fn declare_ready(&self) -> Result<bool, JoinError> {
        // A report stays posted until its ballot is over, so the reports are read first.
        if !self.fabric.has_bug(SeededBug("ready-during-vote"))
            && (self.has_suspect_report().await? || self.has_accepted_change().await?)
        {
            return Ok(false);
        }
        try_join_all(self.list_links().map(|(_, link)| send_call(link, &Call::SetReady))).await?;
        Ok(true)
    }

    /// The first two members are the witnesses of all votes.
    async fn has_suspect_report(&self) -> Result<bool, JoinError> {
        let witnesses = self.list_links().take(2).map(|(_, link)| read_reports(link));
        let reporters = try_join_all(witnesses).await?;
        Ok(reporters.iter().flatten().any(|reporter| {
            let members = &self.configuration.members;
            members.iter().any(|it| reporter.has_posted(Report::Suspect(it.incarnation)))
        }))
    }
}
