//! Decides which zone the pool records for a server.
//!
//! A new name may stand for the same rack, so only [`apply_zones`] changes a recorded zone, and for all members at once.

use std::rc::Rc;

use farleaf_fabric::control::ServerInfo;
use farleaf_fabric::{Fabric, FormatLevel, Zone};
use futures::future::{join_all, try_join_all};

use super::admin::{Step, run_steps};
use super::admission::prepare_zone_change;
use super::change::{Change, Room, ZoneAssignment};
use super::configuration::{Configuration, EvictedServer};
use super::contact::{Contact, describe_server};
use super::error::{AdminError, ChangeError, JoinError};
use super::joiner::Joiner;
use super::lease::{Lease, PartialLease};
use super::metadata::Proposal;

/// Records the zone that each member reports, in the pool that `addresses` lead to, and admits the evicted servers
/// that stay out because of their zone. Returns when the two copies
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
    } else if let Some(address) = find_conflicting_server(lease).await? {
        return match prepare_zone_change(lease, address).await {
            // Another worker is admitting or resetting the same server.
            Err(AdminError::Unavailable(
                JoinError::Reconfiguring | JoinError::Restarted { .. },
            )) => Ok(Step::Wait),
            result => result.map(Step::Propose),
        };
    }
    let seal = configuration.plan_seal(None, Room::Reserve);
    let Some(seal) =
        seal.filter(|it| configuration.has_zones() && it.first_shard < configuration.shards.len())
    else {
        return Ok(Step::Done);
    };
    Ok(lease.prepare_seal(seal).await.map_or(Step::Wait, |it| it.map_or(Step::Done, Step::Propose)))
}

/// Returns an evicted address whose server stays out because of its zone. It fails if that zone would have half of the
/// servers once all such servers are admitted.
async fn find_conflicting_server(lease: &Lease) -> Result<Option<&String>, ChangeError> {
    let probes = lease.configuration.list_evicted_addresses().map(async |address| {
        let contact = Contact::connect(&lease.fabric, address).await.ok()?;
        match lease.to_partial().choose_candidate_zone(address, &contact.info).await {
            Err(AdminError::Invalid(ChangeError::ZoneConflict { reported_zone, .. })) => {
                Some((address, reported_zone))
            }
            _ => None,
        }
    });
    let servers: Vec<_> = join_all(probes).await.into_iter().flatten().collect();
    let mut zones = lease.configuration.list_member_zones();
    zones.extend(servers.iter().map(|it| Some(it.1)));
    for &(_, zone) in &servers {
        let zone_member_count = zones.iter().filter(|&&it| it == Some(zone)).count();
        if 2 * zone_member_count >= zones.len() {
            return Err(ChangeError::OversizedZone {
                zone,
                zone_member_count,
                member_count: zones.len(),
            });
        }
    }
    Ok(servers.first().map(|it| it.0))
}

fn prepare_assignment(lease: &Lease, zones: &[Option<Zone>]) -> Result<Change, ChangeError> {
    let change = Change::AssignZones(ZoneAssignment::new(zones));
    if lease.configuration.level < FormatLevel::LEVEL_4 {
        return Err(ChangeError::ZonesNeedUpgrade);
    }
    let Configuration { members, evicted_servers, .. } = &*lease.configuration;
    let is_renamed = |evicted: &&EvictedServer| {
        evicted.zone.is_some()
            && members.iter().zip(zones).any(|(it, &new)| it.zone == evicted.zone && it.zone != new)
    };
    // Nothing tells which of the new zones has that server.
    if let Some(evicted) = evicted_servers.iter().find(is_renamed) {
        return Err(ChangeError::EvictedInChangedZone { address: evicted.address.clone() });
    }
    lease.configuration.apply(&change)?;
    Proposal::can_store(&change).then_some(change).ok_or(ChangeError::ZoneNamesTooLong)
}

impl PartialLease {
    /// Returns the zone to record for the server with `info` at `address`: the recorded zone of that server or of that
    /// address, and otherwise the one that it reports. It fails if a server of another recorded zone has the reported
    /// name, since either zone could then be the rack of this one.
    pub(super) async fn choose_candidate_zone(
        &self,
        address: &str,
        info: &ServerInfo,
    ) -> Result<Option<Zone>, AdminError> {
        let configuration = &self.configuration;
        let evicted =
            configuration.evicted_servers.iter().find(|it| it.incarnation == info.incarnation);
        let recorded_zone = match configuration.find_address(address) {
            Some(member) => configuration.members[member].zone,
            None => evicted.or(configuration.find_evicted(address)).and_then(|it| it.zone),
        };
        let is_new_name = |zone: &Zone| configuration.has_zones() && recorded_zone != Some(*zone);
        let Some(reported_zone) = info.zone.filter(is_new_name) else { return Ok(recorded_zone) };
        let zone = recorded_zone.unwrap_or(reported_zone);
        let members = configuration.members.iter().zip(self.read_reported_zones().await?);
        let members = members.map(|(member, reported)| (&member.address, member.zone, reported));
        let evicted = configuration.evicted_servers.iter().map(|it| (&it.address, it.zone, None));
        let conflict = members.chain(evicted).find(|&(_, recorded, reported)| {
            recorded != Some(zone) && [recorded, reported].contains(&Some(reported_zone))
        });
        let Some((other_address, ..)) = conflict else { return Ok(Some(zone)) };
        let (address, other_address) = (address.to_owned(), other_address.clone());
        Err(AdminError::Invalid(match recorded_zone {
            Some(recorded_zone) => {
                ChangeError::ZoneConflict { address, reported_zone, recorded_zone }
            }
            None => ChangeError::UnappliedZone { address: other_address, reported_zone },
        }))
    }

    /// Returns the zone with which each open member runs, and the recorded zone of each missing one.
    pub(super) async fn read_reported_zones(&self) -> Result<Vec<Option<Zone>>, JoinError> {
        let read_zone = async |member: usize| match self.get_link(member) {
            Some(link) => Ok(describe_server(link).await?.0.zone),
            None => Ok(self.configuration.members[member].zone),
        };
        try_join_all((0..self.members.len()).map(read_zone)).await
    }
}
