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
use super::placement::Load;
use super::report::{Vote, read_reports};

/// Returns whether `configuration` survives the loss of a member once its transfers are complete.
pub(super) fn tolerates_loss(configuration: &Configuration) -> bool {
    configuration.members.len() >= MIN_MEMBERS && configuration.has_all_backups()
}

impl PartialLease {
    /// Sets the flag on the members unless an eviction is under way, and returns whether it did.
    /// Every shard must have two complete replicas.
    ///
    /// A member that still waits for its share of the primaries gets no flag. A rolling restart would otherwise
    /// go on, and pile all primaries on the members that it reaches last.
    pub(super) async fn declare_ready(&self) -> Result<bool, JoinError> {
        // A vote stays posted until its ballot is over, so the votes are read first.
        if !self.fabric.has_bug(SeededBug("ready-during-vote"))
            && (self.has_eviction_vote().await? || self.has_accepted_change().await?)
        {
            return Ok(false);
        }
        let load = Load::new(&self.configuration);
        let waits_for_share = self.configuration.is_moving_shards()
            && !self.fabric.has_bug(SeededBug("ready-without-primaries"));
        // Until an evicted server has returned, the loss of another may leave shards without a backup. A whole zone may be
        // stopped at once.
        let may_stop = |member| {
            self.configuration.evicted_servers.is_empty()
                || load.can_replace(&self.configuration.list_domain_members(member))
                || self.fabric.has_bug(SeededBug("ready-with-one-copy"))
        };
        let links = self
            .list_links()
            .filter(|it| may_stop(it.0) && !(waits_for_share && load.lacks_primaries(it.0)));
        try_join_all(links.map(|(_, link)| send_call(link, &Call::PermitStop))).await?;
        Ok(true)
    }

    /// A vote is posted outside the failure domain of its suspects, so one of any two domains has it.
    async fn has_eviction_vote(&self) -> Result<bool, JoinError> {
        let domains = self.configuration.list_domains();
        let witnesses = domains.iter().take(2).filter_map(|members| self.get_link(members[0]));
        let voters = try_join_all(witnesses.map(read_reports)).await?;
        Ok(voters.iter().flatten().any(|voter| matches!(voter.vote, Vote::Eviction(_))))
    }
}
