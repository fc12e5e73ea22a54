//! Gives the members of a running pool the zones with which they were started.

use std::rc::Rc;

use farleaf_fabric::{Fabric, FormatLevel, Zone};
use futures::future::try_join_all;

use super::admin::{Step, run_steps};
use super::change::{Change, Room, ZoneAssignment};
use super::contact::describe_server;
use super::error::{AdminError, ChangeError, JoinError};
use super::joiner::Joiner;
use super::lease::{Lease, PartialLease};
use super::metadata::Proposal;

/// Records the zone that each member reports, in the pool that `addresses` lead to. Returns when the two copies
/// of each shard are in different zones. It then removes the fewest shards that leave a reserve for the loss of a
/// zone, if those are empty. If no member reports a zone, the pool has none afterwards.
pub async fn apply_zones(fabric: &Rc<Fabric>, addresses: &[String]) -> Result<(), AdminError> {
    run_steps(&Joiner::new(fabric.clone(), addresses.to_vec()), plan_step).await
}

async fn plan_step(lease: &Lease) -> Result<Step, AdminError> {
    let configuration = &lease.configuration;
    // An error means that the lease is ending.
    let Ok(zones) = lease.to_partial().read_reported_zones().await else { return Ok(Step::Wait) };
    if zones != configuration.list_member_zones() {
        return Ok(Step::Propose(prepare_assignment(lease, &zones)?));
    } else if configuration.has_unfinished_plan() {
        return Ok(Step::Wait);
    } else if configuration.is_separating_zones {
        return Err(ChangeError::UnevenZones.into());
    }
    let seal = configuration.plan_seal(None, Room::Reserve);
    let Some(seal) =
        seal.filter(|it| configuration.has_zones() && it.first_shard < configuration.shards.len())
    else {
        return Ok(Step::Done);
    };
    Ok(lease.prepare_seal(seal).await.map_or(Step::Wait, |it| it.map_or(Step::Done, Step::Propose)))
}

fn prepare_assignment(lease: &Lease, zones: &[Option<Zone>]) -> Result<Change, ChangeError> {
    let change = Change::AssignZones(ZoneAssignment::new(zones));
    if lease.configuration.level < FormatLevel::LEVEL_4 {
        return Err(ChangeError::ZonesNeedUpgrade);
    }
    lease.configuration.apply(&change)?;
    Proposal::can_store(&change).then_some(change).ok_or(ChangeError::ZoneNamesTooLong)
}

impl PartialLease {
    /// Returns the zone with which each open member runs, and the recorded zone of each missing one.
    pub(super) async fn read_reported_zones(&self) -> Result<Vec<Option<Zone>>, JoinError> {
        let read_zone = async |member: usize| match self.get_link(member) {
            Some(link) => Ok(describe_server(link).await?.0.zone),
            None => Ok(self.configuration.members[member].zone),
        };
        try_join_all((0..self.members.len()).map(read_zone)).await
    }
}
