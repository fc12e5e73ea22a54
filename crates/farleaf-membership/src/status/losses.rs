//! Predicts what the loss of a member or of a zone would cause.

use std::collections::BTreeSet;

use farleaf_fabric::Zone;
use serde::{Deserialize, Serialize};

use crate::configuration::{Configuration, Progress};
use crate::placement::Load;

/// What the loss of some members, beside those that are missing already, would cause. Later variants are worse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LossEffect {
    /// The pool evicts them, and every shard gets a second copy again.
    Tolerated,
    /// The pool evicts them, and some shards have no room for a second copy. Those take no writes.
    WritesBlocked,
    /// The pool cannot evict them, and stops until they return or `farleaf recover` runs. It loses no data.
    Stopped,
    /// They have the only complete copy of a shard.
    DataLost,
}

/// One zone in a [`Status`](super::Status).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ZoneStatus {
    /// The name.
    pub name: String,
    /// Number of its members.
    pub memory_servers: u64,
    /// The addresses of its evicted servers.
    pub evicted_servers: Vec<String>,
    /// What the loss of all of its members, and of those that run with its name, would cause now.
    pub if_lost: LossEffect,
}

/// The copies that a pool has now.
pub(super) struct Redundancy<'a> {
    pub(super) configuration: &'a Configuration,
    pub(super) load: &'a Load,
    /// That of the transfers.
    pub(super) progress: &'a [Progress],
    /// The members that do not answer.
    pub(super) lost_members: &'a [usize],
}

impl Redundancy<'_> {
    pub(super) fn predict_loss(&self, members: &[usize]) -> LossEffect {
        let lost = Vec::from_iter(BTreeSet::from_iter([members, self.lost_members].concat()));
        let configuration = self.configuration;
        if configuration.find_sources(self.progress, |it| lost.contains(&it)).contains(&None) {
            LossEffect::DataLost
        } else if !configuration.permits_eviction(&lost) {
            LossEffect::Stopped
        } else if !configuration.has_all_backups() || !self.load.can_replace(&lost) {
            LossEffect::WritesBlocked
        } else {
            LossEffect::Tolerated
        }
    }

    /// `reported_zones` has the zone with which each member runs. Its loss may take that member too.
    pub(super) fn describe_zones(&self, reported_zones: &[Option<Zone>]) -> Vec<ZoneStatus> {
        let Configuration { members, evicted_servers, .. } = self.configuration;
        let zones =
            members.iter().map(|it| it.zone).chain(evicted_servers.iter().map(|it| it.zone));
        let describe_zone = |zone| {
            let is_affected =
                |&it: &usize| [members[it].zone, reported_zones[it]].contains(&Some(zone));
            let indexes: Vec<_> = (0..members.len()).filter(is_affected).collect();
            let evicted = evicted_servers.iter().filter(|it| it.zone == Some(zone));
            ZoneStatus {
                name: String::from(zone),
                memory_servers: members.iter().filter(|it| it.zone == Some(zone)).count() as u64,
                evicted_servers: evicted.map(|it| it.address.clone()).collect(),
                if_lost: self.predict_loss(&indexes),
            }
        };
        let zones = zones
            .chain(reported_zones.iter().copied())
            .flatten()
            .filter(|_| self.configuration.has_zones());
        BTreeSet::from_iter(zones).into_iter().map(describe_zone).collect()
    }
}
