//! The configurations of a recovery.

use std::collections::{BTreeMap, BTreeSet};

use farleaf_fabric::{Epoch, FormatLevel, Incarnation};
use serde::{Deserialize, Serialize};

use crate::configuration::{
    Configuration, LossRecord, Member, Purpose, RecoveryState, Role, Shard,
};
use crate::error::ChangeError;
use crate::placement::Extents;

/// A change with this many fits a proposal slot. Further restarted servers are readmitted later.
pub(crate) const MAX_SUCCESSORS: usize = 32;

/// An empty server that replaces a missing member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Successor {
    /// The member whose zone it has, unless its address is an evicted one. If that member is missing, and has no
    /// earlier successor, it is the replaced one. Below level 5 that is always so, and its zone always counts.
    pub(crate) member: u8,
    /// It is `None` at the address of that member.
    pub(crate) address: Option<String>,
    pub(crate) incarnation: Incarnation,
    pub(crate) extent_count: u32,
}

impl Configuration {
    /// Removes the members of `missing_mask`, and cancels every move and drain. A shard that loses
    /// its only complete replica gets a [`Purpose::Reset`] transfer.
    pub(super) fn start_recovery(
        &mut self,
        owner: u64,
        missing_mask: u128,
        successors: &[Successor],
        has_all_shards: bool,
        last_session_epoch: Epoch,
    ) -> Result<(), ChangeError> {
        let member_count = self.members.len();
        let is_missing = |member: usize| member < member_count && missing_mask >> member & 1 == 1;
        let lacks = |shard: &Shard, role| is_missing(shard.get_replica(role).get_member_index());
        let last_lost_write_epoch = self.find_last_lost_write_epoch(is_missing, last_session_epoch);
        for member in (0..member_count).filter(|&member| is_missing(member)) {
            if has_all_shards {
                self.forget_replaced_replicas(member);
            }
            self.record_former_member(member, !has_all_shards);
            // The target of an interrupted restoration has taken no write, so it must not hide its source.
            if !has_all_shards && let Some(former) = self.former_members.last_mut() {
                former
                    .replicas
                    .retain(|it| it.transfer_epoch.is_none_or(|epoch| epoch <= last_session_epoch));
            }
        }
        self.is_growing |= !std::mem::take(&mut self.staged_shards).is_empty();
        self.transfers.retain_mut(|transfer| {
            let is_kept =
                transfer.fills_replica() && !is_missing(transfer.target.get_member_index());
            if is_kept && lacks(&self.shards[transfer.shard], Role::Primary) {
                if has_all_shards {
                    return false;
                }
                // The marker stays, so a complete backup keeps its content.
                (transfer.purpose, transfer.is_dirty) = (Purpose::Reset, true);
            }
            is_kept
        });
        let mut lost_shards = Vec::new();
        for (index, shard) in self.shards.iter_mut().enumerate() {
            match [Role::Primary, Role::Backup].map(|role| lacks(shard, role)) {
                [true, true] => lost_shards.push(index),
                [true, false] => shard.primary = shard.backup,
                [false, true] => shard.backup = shard.primary,
                [false, false] => {}
            }
        }

        if self.newer_server.take().is_some() {
            self.evicted_servers.iter_mut().for_each(|evicted| evicted.is_discarded = true);
        }
        let mut vacancies: BTreeSet<_> = (0..member_count).filter(|&it| is_missing(it)).collect();
        for Successor { member, address, incarnation, extent_count } in successors.iter().cloned() {
            let replaced = vacancies.take(&member.into()).or_else(|| vacancies.pop_first());
            let old = self.members[replaced.expect("each successor has a missing member")].clone();
            let address = address.unwrap_or(old.address);
            let evicted_zone = self.find_evicted(&address).and_then(|it| it.zone);
            let zone = evicted_zone
                .filter(|_| self.has_zones() && self.level >= FormatLevel::LEVEL_5)
                .or(self.members[usize::from(member)].zone);
            self.evicted_servers.retain(|evicted| evicted.address != address);
            let clean_extent_start = 0;
            self.members.push(Member {
                address,
                incarnation,
                extent_count,
                clean_extent_start,
                zone,
                ..old
            });
        }
        let mut extents = Extents::new(self);
        for shard in lost_shards {
            let members = (0..self.members.len()).filter(|&member| !is_missing(member));
            let member = extents.find_emptiest(members).ok_or(ChangeError::NoRoomForLostShards)?;
            let primary = self.add_transfer(&mut extents, shard, Purpose::Reset, member);
            // A restoration from a former member may be interrupted, and its nodes must then be erased.
            let mut formers = self.former_members.iter().filter(|former| !former.is_abandoned);
            self.transfers.last_mut().expect("a reset has a transfer").is_dirty |=
                !self.shards[shard].has_backup()
                    || formers.any(|former| former.replicas.iter().any(|it| it.shard == shard));
            self.shards[shard] = Shard { primary, backup: primary };
        }
        for member in (0..member_count).rev().filter(|&member| is_missing(member)) {
            self.evict_empty_member(member);
        }
        self.members.iter_mut().for_each(|member| member.is_draining = false);

        // An interrupted recovery may have left any state behind.
        let needs_salvage = self.recovery.is_some()
            || self.transfers.iter().any(|transfer| transfer.purpose == Purpose::Reset);
        self.recovery = Some(RecoveryState {
            owner,
            needs_salvage,
            last_session_epoch,
            last_lost_write_epoch,
            reserved: false,
        });
        Ok(())
    }

    /// Returns the last epoch that can have had a session, for a recovery that starts or runs in this one.
    pub fn get_last_session_epoch(&self, is_epoch_unused: bool) -> Epoch {
        let epoch = Epoch(self.epoch.0 - if is_epoch_unused { 1 } else { 0 });
        self.recovery.map_or(epoch, |state| state.last_session_epoch)
    }

    /// Returns the last epoch in which a session can have written to a group that only missing and former members have.
    /// Once a replica is removed, a group takes no write until it is on the new backup.
    pub(crate) fn find_last_lost_write_epoch(
        &self,
        is_missing: impl Fn(usize) -> bool,
        last_session_epoch: Epoch,
    ) -> Epoch {
        let filled: BTreeSet<_> =
            self.transfers.iter().filter(|it| it.fills_replica()).map(|it| it.shard).collect();
        let mut removal_epochs = BTreeMap::new();
        for former in &self.former_members {
            removal_epochs.extend(former.replicas.iter().map(|it| (it.shard, former.epoch)));
        }
        let find_write_epoch = |(index, shard): (usize, &Shard)| {
            let has_lost_backup = shard.has_backup() && is_missing(shard.backup.get_member_index());
            let has_complete_backup =
                shard.has_backup() && !has_lost_backup && !filled.contains(&index);
            let removal_epoch =
                removal_epochs.get(&index).filter(|_| !has_lost_backup && self.recovery.is_none());
            (is_missing(shard.primary.get_member_index()) && !has_complete_backup)
                .then(|| removal_epoch.map_or(last_session_epoch, |it| Epoch(it.0 - 1)))
        };
        let epochs = self.shards.iter().enumerate().filter_map(find_write_epoch);
        let earlier_epoch = self.recovery.map(|state| state.last_lost_write_epoch);
        epochs
            .chain(earlier_epoch)
            .max()
            .map_or(last_session_epoch, |it| it.min(last_session_epoch))
    }

    pub(super) fn continue_recovery(&mut self, loss_record: Option<LossRecord>, is_finished: bool) {
        self.finish_transfers();
        self.loss_record = loss_record;
        if self.recovery.take_if(|_| is_finished).is_some_and(|state| state.needs_salvage) {
            self.salvage_epoch = self.epoch;
        }
    }
}
