//! Raises the format level of a pool.
//!
//! The check of the leases only spares the operator an outage. Safety comes from the new epoch, which ends
//! every lease, and from each program's refusal of a configuration above its level.

use std::cell::Cell;
use std::rc::Rc;

use farleaf_fabric::control::LeaseInfo;
use farleaf_fabric::{Fabric, FormatLevel};
use futures::future::try_join_all;

use super::admin::{Step, run_steps};
use super::change::Change;
use super::contact::list_leases;
use super::error::{AdminError, ChangeError, JoinError};
use super::joiner::Joiner;
use super::lease::{Lease, PartialLease};

/// Raises the pool that `addresses` lead to by one format level, unless it has the highest that this program
/// supports, and returns its level. It fails while a member or a live lease does not support the next one.
pub async fn upgrade_pool(
    fabric: &Rc<Fabric>,
    addresses: &[String],
) -> Result<FormatLevel, AdminError> {
    let (joiner, level) = (Joiner::new(fabric.clone(), addresses.to_vec()), Cell::default());
    let plan_step = async |lease: &Lease| {
        level.set(lease.configuration.level);
        if level.get() == fabric.get_max_level() {
            return Ok(Step::Done);
        }
        match lease.to_partial().find_upgrade_obstacle().await {
            Ok(None) => Ok(Step::Propose(Change::Upgrade)),
            Ok(Some(obstacle)) => Err(obstacle.into()),
            // The lease is ending.
            Err(_) => Ok(Step::Wait),
        }
    };
    run_steps(&joiner, plan_step).await?;
    Ok(level.get())
}

impl PartialLease {
    /// Returns an open member, or else the live leases, that do not support the next level.
    pub(super) async fn find_upgrade_obstacle(&self) -> Result<Option<ChangeError>, JoinError> {
        let level = self.configuration.level.get_next();
        let tables = try_join_all(self.list_links().map(|(_, link)| list_leases(link))).await?;
        let mut members = self.list_links().zip(&tables);
        if let Some(((member, _), _)) = members.find(|(_, table)| table.max_level < level) {
            let address = self.configuration.members[member].address.clone();
            return Ok(Some(ChangeError::OutdatedServer { address, level }));
        }
        let is_outdated = |it: &&LeaseInfo| it.ended_for_ms.is_none() && it.max_level < level;
        let counts = tables.iter().map(|table| table.leases.iter().filter(is_outdated).count());
        let lease_count = counts.max().unwrap_or(0);
        Ok((lease_count > 0).then_some(ChangeError::OutdatedLeases { lease_count, level }))
    }
}
