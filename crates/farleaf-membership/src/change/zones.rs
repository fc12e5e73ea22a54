//! The zones of new members, and the change of the zones of a running pool.

use farleaf_fabric::Zone;
use serde::{Deserialize, Serialize};

use crate::configuration::Configuration;
use crate::error::ChangeError;
use crate::placement::Load;

/// The zone of each member. Each name is stored once, so that it fits a proposal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ZoneAssignment {
    zones: Vec<Option<Zone>>,
    /// By member: an index of `zones`.
    indexes: Vec<u8>,
}

impl ZoneAssignment {
    pub(crate) fn new(member_zones: &[Option<Zone>]) -> Self {
        let mut zones = member_zones.to_vec();
        zones.sort_unstable();
        zones.dedup();
        let get_index = |zone| zones.partition_point(|other| other < zone) as u8;
        Self { indexes: member_zones.iter().map(get_index).collect(), zones }
    }
}

impl Configuration {
    /// Fails unless no member has a zone, or all have one and the others are a majority without any one zone.
    pub(super) fn validate_zones(&self) -> Result<(), ChangeError> {
        if !self.has_zones() {
            return Ok(());
        }
        if let Some(member) = self.members.iter().find(|member| member.zone.is_none()) {
            return Err(ChangeError::MissingZone { address: member.address.clone() });
        }
        self.find_oversized_domain(None).map_or(Ok(()), |members| {
            Err(ChangeError::OversizedZone {
                zone: self.members[members[0]].zone.expect("every member has a zone"),
                zone_member_count: members.len(),
                member_count: self.members.len(),
            })
        })
    }

    /// Returns the zone of a server that is admitted at `address` with `proposed_zone`.
    pub(super) fn choose_zone(
        &self,
        address: &str,
        proposed_zone: Option<Zone>,
    ) -> Result<Option<Zone>, ChangeError> {
        match proposed_zone.or(self.find_evicted(address).and_then(|evicted| evicted.zone)) {
            _ if !self.has_zones() => Ok(None),
            None => Err(ChangeError::MissingZone { address: address.to_owned() }),
            zone => Ok(zone),
        }
    }

    pub(super) fn assign_zones(&mut self, assignment: &ZoneAssignment) -> Result<(), ChangeError> {
        // A former member could return with a replica of a shard without a backup, and with its old zone.
        if !self.has_all_backups() {
            return Err(ChangeError::MissingBackups);
        }
        self.finish_transfers();
        self.transfers.clear();
        for (member, &index) in self.members.iter_mut().zip(&assignment.indexes) {
            member.zone = assignment.zones[usize::from(index)];
        }
        self.validate_zones()?;
        if !Load::new(self).has_room_in_distinct_domains() {
            return Err(ChangeError::UnevenZones);
        }
        (self.is_separating_zones, self.is_rebalancing) = (self.has_zones(), true);
        Ok(())
    }
}
