//! The servers of each zone, and the faults that hit a whole zone.

use fastrand::Rng;

use super::{Disruption, FaultKind, Target};

/// The numbers of servers. A server of either kind is in the zone at its index modulo `zone_count`.
#[derive(Clone, Copy)]
pub(crate) struct Topology {
    pub(crate) compute_count: usize,
    pub(crate) memory_count: usize,
    /// It is 0 in a pool without zones.
    pub(crate) zone_count: usize,
}

impl Topology {
    /// Returns the memory servers outside the failure domain of the one at `index`, starting with the next.
    pub(super) fn list_other_domains(self, index: usize) -> Vec<usize> {
        let get_domain = |index: usize| index.checked_rem(self.zone_count).unwrap_or(index);
        let others = (1..self.memory_count).map(|offset| (index + offset) % self.memory_count);
        others.filter(|&other| get_domain(other) != get_domain(index)).collect()
    }

    /// Returns the disruptions of the zone fault `kind`, in a random zone.
    pub(super) fn draw_disruptions(self, random: &mut Rng, kind: FaultKind) -> Vec<Disruption> {
        let zone = random.usize(..self.zone_count);
        let other_zone = (zone + random.usize(1..self.zone_count)) % self.zone_count;
        let list_indexes = |count| (zone..count).step_by(self.zone_count);
        let memory_servers = list_indexes(self.memory_count).map(Target::Memory);
        let compute_servers = list_indexes(self.compute_count).map(Target::Compute);
        let cut_compute_server = |compute: usize| {
            let own_zone = compute % self.zone_count;
            let zone_mask = match kind {
                FaultKind::ZoneCut if own_zone == zone => !(1 << zone),
                FaultKind::ZoneLinkCut if own_zone == zone => 1 << other_zone,
                FaultKind::ZoneLinkCut if own_zone != other_zone => return None,
                _ => 1 << zone,
            };
            Some(Disruption::CutZones { compute, zone_mask })
        };
        match kind {
            FaultKind::ZoneKill => {
                memory_servers.chain(compute_servers).map(Disruption::Kill).collect()
            }
            FaultKind::ZonePause => {
                memory_servers.chain(compute_servers).map(Disruption::Pause).collect()
            }
            FaultKind::ZoneCrash => {
                let crashes = list_indexes(self.memory_count).map(Disruption::Crash);
                crashes.chain(compute_servers.map(Disruption::Kill)).collect()
            }
            _ => (0..self.compute_count).filter_map(cut_compute_server).collect(),
        }
    }
}
