//! What a recovery cannot verify, and which consent of the operator overrides it.

use super::configuration::{Configuration, Replica};
use super::error::JoinError;

/// A fact that a recovery cannot verify, and that the operator must confirm.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum RecoveryRisk {
    #[error("memory server {address} does not answer, and may still have the last copy of a shard")]
    UnreachableCopy { address: String },
    #[error(
        "memory server {address} is the only survivor, or its zone is, so nothing proves that the others \
         had not evicted it, in which case its data is stale"
    )]
    SingleSurvivor { address: String },
    #[error(
        "memory server {address} does not answer, and would serve old values if it returned with \
         its memory or its image"
    )]
    UnfencedServer { address: String },
    #[error(
        "evicted memory server {address} has data that is newer than the pool's: the members have \
         resumed from old images, or it has gone on as a second pool"
    )]
    NewerServer { address: String },
    #[error(
        "memory server {address} does not answer, and may have newer data than the images from which \
         all other members have resumed"
    )]
    UnverifiedImages { address: String },
    #[error(
        "memory server {address} has lost its data and all other members have restarted, so nothing \
         proves that no earlier recovery has given them up, in which case their data is stale"
    )]
    UnverifiedMembers { address: String },
    #[error("the pool may have lost key ranges that no finished recovery has listed")]
    UnlistedLoss,
    #[error(
        "a restore has begun to fill the lost ranges, and has not finished since the last recovery"
    )]
    UnfinishedRepair,
}

impl RecoveryRisk {
    /// Returns whether the pool could serve old values, so that only an accepted loss overrides this.
    pub fn may_serve_old_data(&self) -> bool {
        matches!(
            self,
            Self::SingleSurvivor { .. } | Self::NewerServer { .. } | Self::UnverifiedImages { .. }
        )
    }

    /// Returns why the list of lost ranges in `configuration` must not be accepted.
    pub(super) fn find_acceptance_risk(
        configuration: &Configuration,
        lost_shard_count: u64,
    ) -> Option<Self> {
        if lost_shard_count > 0 || configuration.recovery.is_some() {
            return Some(Self::UnlistedLoss);
        }
        let is_repairing = configuration.restore.get_repair().owner.is_some();
        (is_repairing && configuration.loss_record.is_some()).then_some(Self::UnfinishedRepair)
    }

    /// Returns the risk that the members without `errors`, which have all restarted, have old data.
    pub(super) fn find_unverified(
        configuration: &Configuration,
        errors: &[Option<JoinError>],
    ) -> Option<Self> {
        let missing = configuration.members.iter().zip(errors);
        let risks = missing.filter_map(|(member, error)| {
            let address = member.address.clone();
            Some(match error.as_ref()? {
                JoinError::Restarted { .. } => Self::UnverifiedMembers { address },
                _ => Self::UnverifiedImages { address },
            })
        });
        risks.min_by_key(|risk| !risk.may_serve_old_data())
    }

    /// Returns the worst risk of removing the members that have `errors`. `sources` has the complete
    /// replica of each shard, and `unreachable_former` is a former member with a replica of a lost one.
    pub(super) fn find_worst(
        configuration: &Configuration,
        errors: &[Option<JoinError>],
        sources: &[Option<Replica>],
        unreachable_former: Option<String>,
    ) -> Option<Self> {
        let Configuration { members, shards, newer_server, .. } = configuration;
        if let Some(address) = newer_server.clone() {
            return Some(Self::NewerServer { address });
        }
        let get_address = |member: usize| members[member].address.clone();
        // A change is stored on all members that stay, so the survivors know of it unless it has evicted them all.
        let survivors: Vec<_> = (0..members.len()).filter(|&it| errors[it].is_none()).collect();
        let is_one_domain =
            survivors.iter().all(|&it| configuration.is_same_domain(survivors[0], it));
        if !survivors.is_empty() && is_one_domain && configuration.has_majority_without(&survivors)
        {
            return Some(Self::SingleSurvivor { address: get_address(survivors[0]) });
        }
        let is_unreachable =
            |&member: &usize| !matches!(errors[member], None | Some(JoinError::Restarted { .. }));
        let lost_shards = shards.iter().zip(sources).filter(|(_, source)| source.is_none());
        let replicas = lost_shards.flat_map(|(shard, _)| [shard.primary, shard.backup]);
        let holder = replicas.map(Replica::get_member_index).find(is_unreachable);
        if let Some(address) = holder.map(get_address).or(unreachable_former) {
            return Some(Self::UnreachableCopy { address });
        }
        // Removed members pass for the survivors of the pool, unless the check above would refuse them.
        let unreachable: Vec<_> = (0..members.len()).filter(is_unreachable).collect();
        let is_unfenced = !configuration.permits_eviction(&unreachable);
        is_unfenced.then(|| Self::UnfencedServer { address: get_address(unreachable[0]) })
    }
}
