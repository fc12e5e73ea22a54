//! The values that consensus chooses, and the configuration that follows from each.

mod backups;
mod catch_up;
mod former;
mod moves;
mod recovery;
mod shrinking;
mod zones;

use std::collections::BTreeSet;

use farleaf_fabric::control::ServerInfo;
use farleaf_fabric::{Epoch, FormatLevel, Incarnation};
use farleaf_layout::ChecksumKey;
use serde::{Deserialize, Serialize};

pub(super) use self::recovery::{MAX_SUCCESSORS, Successor};
pub(super) use self::shrinking::Room;
pub(super) use self::zones::ZoneAssignment;
use super::configuration::{
    Configuration, EvictedServer, LossRecord, MAX_ADDRESS_BYTES, MAX_EVICTED_ADDRESSES,
    MAX_MEMBERS, MAX_SCRATCH_SLOTS, MAX_SHARDS, MIN_MEMBERS, Member, Purpose, Replica,
    RestoreState, Role, Seal, Shard, Transfer,
};
use super::error::ChangeError;
use super::placement::{Extents, Load, choose_geometry};

/// Bounds the size of a configuration.
const MAX_STAGED_SHARDS: usize = 2048;

/// The difference between one configuration and the next.
///
/// `Admit`, `Readmit`, `CatchUp`, `Grow`, `Drain`, `Advance`, `SealShards`, `ReturnShards` and `AssignZones` are *planned*.
/// Their proposer has seen every transfer complete, apart from mirrors, so they also finish the current moves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Change {
    /// Removes each member whose bit is set. Its proposer has seen a complete backup for each of their primaries.
    Evict { member_mask: u128 },
    /// Reverses the eviction that began this epoch. Its ballot proves that the epoch has no session.
    Reinstate,
    /// Adds an empty server, in the zone that its proposer has put into `info`. With `adds_shards`, its capacity becomes new shards.
    Admit { address: String, info: ServerInfo, adds_shards: bool },
    /// Adds a former member without a reset, since it has replicas of shards without a backup. With
    /// `has_complete_replicas`, its proposer has seen each of those complete.
    Readmit {
        address: String,
        incarnation: Incarnation,
        adds_shards: bool,
        has_complete_replicas: bool,
    },
    /// Turns the unused capacity of the members into new shards.
    Grow,
    /// Starts to empty the member at `address`, or forgets that evicted address.
    Drain { address: String },
    /// Continues a drain, a rebalancing or a growth.
    Advance,
    /// Turns the mirrors into moves. Its proposer has seen all of them complete.
    StartMoves,
    /// Stops all sessions until a recovery, since the evicted server at `address` has newer data.
    Stop { address: String },
    /// Stops all sessions for the recovery of `owner`, and removes each member whose bit is set. With
    /// `has_all_shards`, its proposer has seen a complete replica of each shard on the other members. With
    /// `is_epoch_unused`, no session has started since an eviction.
    Recover {
        owner: u64,
        missing_mask: u128,
        successors: Vec<Successor>,
        has_all_shards: bool,
        is_epoch_unused: bool,
    },
    /// A step of the owner, which has seen every transfer complete.
    ContinueRecovery { loss_record: Option<LossRecord>, is_finished: bool },
    /// Gives each member index the address with the other index, among the members and then the evicted servers.
    Relocate { moves: Vec<(u8, u8)> },
    /// A step of a restore from a dump.
    SetRestoreState(RestoreState),
    /// Stops the allocation of nodes in the last shards, for one epoch.
    SealShards(Seal),
    /// Removes the sealed shards. Its proposer has seen them empty, under a lease of this epoch.
    ReturnShards,
    /// Raises the format level by one. Its proposer has seen every member and live lease support that.
    Upgrade,
    /// Replaces the zones of all members, and starts to move the replicas that share a zone with their partner.
    AssignZones(ZoneAssignment),
    /// Adds the stale members with these addresses without a reset, and makes their replicas mirrors. Its proposer has
    /// verified their starts.
    CatchUp { servers: Vec<(String, Incarnation)>, adds_shards: bool },
}

/// Returns the word in which the bit of each of `members` is set.
pub(super) fn encode_member_mask(members: &[usize]) -> u128 {
    members.iter().map(|member| 1 << member).sum()
}

impl Change {
    /// Returns whether this change is valid only in an epoch without a session.
    pub(super) fn excludes_session(&self) -> bool {
        matches!(self, Self::Reinstate | Self::Recover { is_epoch_unused: true, .. })
    }

    /// Returns whether this change removes `member` with its replicas.
    pub(super) fn removes_member(&self, member: usize) -> bool {
        match self {
            Self::Evict { member_mask: mask } | Self::Recover { missing_mask: mask, .. } => {
                mask >> member & 1 == 1
            }
            _ => false,
        }
    }
}

impl Configuration {
    /// Returns the first configuration of a pool of `servers`.
    pub(super) fn create(
        pool_id: u64,
        checksum_key: ChecksumKey,
        servers: &[(&str, ServerInfo)],
    ) -> Result<Self, ChangeError> {
        if servers.len() < MIN_MEMBERS {
            return Err(ChangeError::TooFewMembers { member_count: servers.len() });
        }
        let capacities: Vec<_> =
            servers.iter().map(|(_, info)| (info.zone, info.capacity_bytes)).collect();
        let mut configuration = Self {
            level: FormatLevel::LATEST,
            level3_body: None,
            epoch: Epoch(1),
            pool_id,
            checksum_key,
            geometry: choose_geometry(&capacities),
            members: Vec::new(),
            shards: Vec::new(),
            loss_record: None,
            salvage_epoch: Epoch(0),
            recovery: None,
            scratch_slot_count: servers[0].1.scratch_slot_count,
            scratch_slot_bytes: servers[0].1.scratch_slot_bytes,
            transfers: Vec::new(),
            staged_shards: Vec::new(),
            evicted_servers: Vec::new(),
            newer_server: None,
            former_members: Vec::new(),
            is_rebalancing: false,
            is_growing: false,
            restore: RestoreState::default(),
            seal: None,
            peak_shard_count: 0,
            is_separating_zones: false,
            stale_members: Vec::new(),
        };
        for (address, info) in servers {
            configuration.add_member(address, info)?;
        }
        configuration.validate_zones()?;
        configuration.stage_shards(MAX_SHARDS);
        configuration.finish_transfers();
        Ok(configuration)
    }

    /// Returns the next configuration. A proposer proposes only a change that this accepts.
    pub(super) fn apply(&self, change: &Change) -> Result<Self, ChangeError> {
        let mut next = Self { epoch: self.get_next_epoch(), level3_body: None, ..self.clone() };
        let seal = next.seal.take();
        match change {
            Change::Evict { .. } => {
                // In descending order, since a removal renumbers the later members.
                let members = (0..self.members.len()).rev();
                members
                    .filter(|&it| change.removes_member(it))
                    .try_for_each(|it| next.evict_member(it))?;
            }
            Change::Reinstate => next.reinstate_members(),
            Change::Admit { address, info, adds_shards } => {
                next.finish_transfers();
                next.transfers.clear();
                next.start_admission(address, *adds_shards);
                let zone = self.choose_zone(address, info.zone)?;
                next.add_member(address, &ServerInfo { zone, ..*info })?;
            }
            Change::Readmit { address, incarnation, adds_shards, has_complete_replicas } => {
                next.finish_transfers();
                next.transfers.clear();
                next.start_admission(address, *adds_shards);
                next.readmit_member(address, *incarnation, *has_complete_replicas)?;
            }
            Change::CatchUp { servers, adds_shards } => {
                next.finish_transfers();
                next.forget_stale_replicas(self);
                for (address, incarnation) in servers {
                    next.start_admission(address, *adds_shards);
                    next.start_catch_up(address, *incarnation)?;
                }
                // A rebalancing would move the shards of the other stale members, which may be about to return.
                next.is_rebalancing = self.is_rebalancing || next.stale_members.is_empty();
            }
            Change::Grow => {
                next.finish_transfers();
                next.transfers.clear();
                next.is_growing = true;
            }
            Change::Drain { address } => {
                next.finish_transfers();
                next.transfers.clear();
                next.start_drain(address)?;
            }
            Change::Advance => {
                // A member leaves only from an epoch in which it had no replica. Its epoch was
                // raised to that one, so no lease can still read a replica on it.
                let load = Load::new(self);
                let drained = self.find_draining().filter(|&m| load.get_replica_count(m) == 0);
                next.finish_transfers();
                if let Some(member) = drained {
                    next.remove_member(member);
                }
                if !next.has_all_backups() {
                    // The extents that have become free go to the backups first.
                    next.transfers.clear();
                }
                // The proposer has a lease on every member, so none is in an earlier epoch.
                next.is_separating_zones &= self.count_single_zone_shards() > 0;
            }
            Change::StartMoves => next.start_moves(),
            Change::SealShards(seal) => {
                next.finish_transfers();
                next.transfers.clear();
                next.seal = Some(seal.clone());
            }
            Change::ReturnShards => next.return_shards(&seal.expect("the proposer has a seal"))?,
            Change::Relocate { moves } => next.relocate_members(moves),
            &Change::SetRestoreState(state) => next.restore = state,
            Change::Upgrade => next.level = self.level.get_next(),
            Change::AssignZones(assignment) => next.assign_zones(assignment)?,
            Change::Stop { address } => next.newer_server = Some(address.clone()),
            Change::Recover {
                owner,
                missing_mask,
                successors,
                has_all_shards,
                is_epoch_unused,
            } => {
                let last_session_epoch = self.get_last_session_epoch(*is_epoch_unused);
                next.start_recovery(
                    *owner,
                    *missing_mask,
                    successors,
                    *has_all_shards,
                    last_session_epoch,
                )?;
            }
            &Change::ContinueRecovery { loss_record, is_finished } => {
                next.continue_recovery(loss_record, is_finished);
            }
        }
        next.assign_backups();
        let is_planned = matches!(
            change,
            Change::Admit { .. }
                | Change::Readmit { .. }
                | Change::CatchUp { .. }
                | Change::Grow
                | Change::Drain { .. }
                | Change::Advance
                | Change::ReturnShards
                | Change::AssignZones(_)
        );
        if next.transfers.is_empty() && is_planned {
            next.plan_transfers();
        }
        next.update_former_members();
        next.update_stale_members(self, change);
        next.is_separating_zones |= next.count_single_zone_shards() > 0;
        Ok(next)
    }

    fn find_draining(&self) -> Option<usize> {
        self.members.iter().position(|member| member.is_draining)
    }

    fn start_admission(&mut self, address: &str, adds_shards: bool) {
        self.is_rebalancing = true;
        self.is_growing |=
            adds_shards || self.find_evicted(address).is_some_and(|it| it.adds_shards);
    }

    fn add_member(&mut self, address: &str, info: &ServerInfo) -> Result<(), ChangeError> {
        let list_members = || self.members.iter().chain(self.list_removed_members());
        let is_free = |slot: &u8| list_members().all(|member| member.start_slot != *slot);
        let start_slot = (0..=u8::MAX).find(is_free).expect("there are fewer members than slots");
        self.insert_member(Member::new(address, info, self.geometry, start_slot))?;
        if !self.matches_scratch(info) || info.scratch_slot_count > MAX_SCRATCH_SLOTS {
            return Err(ChangeError::ScratchMismatch { address: address.to_owned() });
        }
        Ok(())
    }

    fn insert_member(&mut self, member: Member) -> Result<(), ChangeError> {
        let address = member.address.clone();
        if address.len() > MAX_ADDRESS_BYTES {
            return Err(ChangeError::AddressTooLong { address });
        }
        if self.find_address(&address).or(self.find_member(member.incarnation)).is_some() {
            return Err(ChangeError::DuplicateServer { address });
        }
        if self.members.len() == MAX_MEMBERS {
            return Err(ChangeError::TooManyMembers);
        }
        if member.extent_count == 0 {
            let extent_bytes = self.geometry.get_extent_bytes();
            return Err(ChangeError::ServerTooSmall { address, extent_bytes });
        }
        self.evicted_servers.retain(|evicted| evicted.address != address);
        // A former member has left its address, which stays open to another server.
        for evicted in
            self.evicted_servers.iter_mut().filter(|it| it.incarnation == member.incarnation)
        {
            evicted.incarnation = Incarnation(0);
        }
        self.members.push(member);
        Ok(())
    }

    fn start_drain(&mut self, address: &str) -> Result<(), ChangeError> {
        if self.find_evicted(address).is_some() {
            return self.forget_evicted_address(address);
        }
        let address = address.to_owned();
        let Some(member) = self.find_address(&address) else {
            return Err(ChangeError::NotMember { address });
        };
        if let Some(other) = self.find_draining() {
            return Err(ChangeError::DrainRunning { address: self.members[other].address.clone() });
        }
        if self.members.len() <= MIN_MEMBERS {
            return Err(ChangeError::TooFewMembers { member_count: self.members.len() - 1 });
        }
        if !Load::new(self).can_replace(&[member]) {
            return Err(ChangeError::NoRoom { address });
        }
        self.members[member].is_draining = true;
        Ok(())
    }

    /// Stops the readmission of `address`. It refuses what the drain of a member would refuse, since
    /// the caller may not know that the member was evicted.
    fn forget_evicted_address(&mut self, address: &str) -> Result<(), ChangeError> {
        if self.members.len() < MIN_MEMBERS {
            return Err(ChangeError::TooFewMembers { member_count: self.members.len() });
        }
        if !self.has_all_backups() {
            return Err(ChangeError::NoRoom { address: address.to_owned() });
        }
        self.evicted_servers.retain(|evicted| evicted.address != address);
        Ok(())
    }

    /// Promotes the backups of a lost member, and cancels every move and drain.
    fn evict_member(&mut self, member: usize) -> Result<(), ChangeError> {
        self.forget_replaced_replicas(member);
        self.record_former_member(member, false);
        self.transfers.retain(|transfer| {
            transfer.purpose == Purpose::Replicate
                && self.shards[transfer.shard].get_role(member).is_none()
        });
        self.is_growing |= !std::mem::take(&mut self.staged_shards).is_empty();
        for shard in &mut self.shards {
            if let Some(role) = shard.get_role(member) {
                if !shard.has_backup() {
                    return Err(ChangeError::OnlyCopy {
                        address: self.members[member].address.clone(),
                    });
                }
                let survivor = shard.get_partner(role);
                *shard = Shard { primary: survivor, backup: survivor };
            }
        }
        self.evict_empty_member(member);
        self.members.iter_mut().for_each(|member| member.is_draining = false);
        Ok(())
    }

    /// Removes a member that has no replica, and remembers its address for a readmission.
    fn evict_empty_member(&mut self, member: usize) {
        let Member { address, incarnation, zone, .. } = self.remove_member(member);
        if self.find_address(&address).is_none() {
            let (epoch, is_discarded, adds_shards) = (self.epoch, false, false);
            self.evicted_servers.push(EvictedServer {
                address,
                incarnation,
                epoch,
                is_discarded,
                adds_shards,
                zone,
            });
        }
        if self.evicted_servers.len() > MAX_EVICTED_ADDRESSES {
            self.evicted_servers.remove(0);
        }
    }

    /// Removes a member that has no replica, and renumbers the later ones.
    fn remove_member(&mut self, member: usize) -> Member {
        let replicas = self.shards.iter_mut().flat_map(|s| [&mut s.primary, &mut s.backup]);
        for replica in replicas.chain(self.transfers.iter_mut().map(|t| &mut t.target)) {
            assert_ne!(replica.get_member_index(), member, "a removed member has a replica");
            replica.member -= u16::from(replica.get_member_index() > member);
        }
        self.members.remove(member)
    }

    /// Applies and removes every transfer that is not a mirror.
    fn finish_transfers(&mut self) {
        let finished: BTreeSet<_> = self.transfers.iter().map(|transfer| transfer.shard).collect();
        self.forget_former_replicas(|shard| finished.contains(&shard));
        for Transfer { shard, purpose, target, .. } in
            self.transfers.extract_if(.., |transfer| !transfer.is_mirror())
        {
            match purpose {
                Purpose::Move(Role::Primary) => self.shards[shard].primary = target,
                Purpose::Move(Role::Backup) => self.shards[shard].backup = target,
                Purpose::Promote => {
                    let backup = self.shards[shard].primary;
                    self.shards[shard] = Shard { primary: target, backup };
                }
                _ => {}
            }
        }
        self.shards.append(&mut self.staged_shards);
    }

    /// Assigns an extent of `member` to `shard`, with the transfer that fills it.
    fn add_transfer(
        &mut self,
        extents: &mut Extents,
        shard: usize,
        purpose: Purpose,
        member: usize,
    ) -> Replica {
        let (target, is_dirty) = extents.assign_extent(&mut self.members, member);
        if is_dirty || purpose != Purpose::Clear || shard < self.peak_shard_count {
            self.transfers.push(Transfer { shard, purpose, target, epoch: self.epoch, is_dirty });
        }
        target
    }

    /// Continues the drain, else the rebalancing, else the growth.
    fn plan_transfers(&mut self) {
        if !self.plan_drain() && !self.plan_rebalancing() && self.is_growing {
            self.stage_shards(MAX_STAGED_SHARDS);
            self.is_growing = self.staged_shards.len() == MAX_STAGED_SHARDS;
            self.evicted_servers.iter_mut().for_each(|evicted| evicted.adds_shards = true);
        }
    }

    /// Reserves extents for up to `limit` new shards. The shards are appended only after both
    /// replicas are cleared, so that a new shard never has a single complete copy.
    fn stage_shards(&mut self, limit: usize) {
        let mut extents = Extents::new(self);
        for members in Load::new(self).plan_new_shards(self.geometry, limit) {
            let shard = self.shards.len() + self.staged_shards.len();
            let [primary, backup] = members
                .map(|member| self.add_transfer(&mut extents, shard, Purpose::Clear, member));
            self.staged_shards.push(Shard { primary, backup });
        }
    }
}

#[cfg(test)]
mod tests;
