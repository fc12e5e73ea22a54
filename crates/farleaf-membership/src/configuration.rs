//! The members of a pool and the replicas of its shards, in one epoch.

mod restore_state;
mod zones;

use std::sync::Arc;

use farleaf_fabric::control::ServerInfo;
use farleaf_fabric::{Epoch, FormatLevel, Incarnation, LeaseId, Zone};
use farleaf_layout::ChecksumKey;
use farleaf_layout::Geometry;
use serde::{Deserialize, Serialize};

pub use self::restore_state::{Repair, RestorePhase, RestoreState};

/// With fewer members, the loss of one leaves no majority to evict it while it does not answer.
pub(super) const MIN_MEMBERS: usize = 3;
pub(super) const MAX_MEMBERS: usize = 128;
pub(super) const MAX_SHARDS: usize = 12_288;
pub(super) const MAX_EXTENTS: u32 = 16_384;
pub(super) const MAX_SCRATCH_SLOTS: u32 = 16_384;
/// The size of an encoded configuration that fills its slot in the metadata region.
pub(super) const MAX_ENCODED_BYTES: usize = (320 << 10) - 24;
/// Beyond this many evicted addresses, the oldest is forgotten. One eviction removes fewer.
pub(super) const MAX_EVICTED_ADDRESSES: usize = MAX_MEMBERS / 2;
/// A host name of 253 bytes, a colon and a port.
pub(super) const MAX_ADDRESS_BYTES: usize = 259;

/// One incarnation of a memory server that belongs to the pool.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Where workers connect to it.
    pub address: String,
    /// A server that reports another incarnation is not this member.
    pub incarnation: Incarnation,
    /// Number of extents in its data region.
    pub extent_count: u32,
    /// Whether its replicas are being moved to the other members, after which it leaves.
    pub is_draining: bool,
    /// The extents from this index on were never assigned, so they hold only zeros.
    pub(super) clean_extent_start: u32,
    /// The index of its start record on every member. No other member has the same.
    pub(super) start_slot: u8,
    /// Either all members have a zone, or none has.
    pub zone: Option<Zone>,
}

impl Member {
    pub(super) fn count_extents(info: &ServerInfo, geometry: Geometry) -> u32 {
        (info.capacity_bytes / geometry.get_extent_bytes()).min(MAX_EXTENTS.into()) as u32
    }

    pub(super) fn new(
        address: &str,
        info: &ServerInfo,
        geometry: Geometry,
        start_slot: u8,
    ) -> Self {
        Self {
            address: address.to_owned(),
            incarnation: info.incarnation,
            extent_count: Self::count_extents(info, geometry),
            is_draining: false,
            clean_extent_start: 0,
            start_slot,
            zone: info.zone,
        }
    }
}

/// The location of one copy of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    /// Index into [`Configuration::members`].
    pub member: u16,
    /// Index of the extent in that member's data region.
    pub extent: u32,
}

impl Replica {
    pub(super) fn get_member_index(self) -> usize {
        self.member.into()
    }
}

/// The replicas of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    /// Serves reads and holds the lock words. It is always complete.
    pub primary: Replica,
    /// Takes each write first. It equals `primary` if no member has room for a second copy: the
    /// shard is then readable and not writable.
    pub backup: Replica,
}

impl Shard {
    /// Returns whether a second replica is assigned. It may be incomplete.
    pub fn has_backup(&self) -> bool {
        self.backup != self.primary
    }

    /// Returns the role of `member` in this shard.
    pub(super) fn get_role(&self, member: usize) -> Option<Role> {
        [Role::Primary, Role::Backup]
            .into_iter()
            .find(|&role| self.get_replica(role).get_member_index() == member)
    }

    pub(super) fn get_replica(&self, role: Role) -> Replica {
        match role {
            Role::Primary => self.primary,
            Role::Backup => self.backup,
        }
    }

    /// Returns the replica that does not have `role`.
    pub(super) fn get_partner(&self, role: Role) -> Replica {
        match role {
            Role::Primary => self.backup,
            Role::Backup => self.primary,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Role {
    Primary,
    Backup,
}

/// Why an extent is being filled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Purpose {
    /// The target is the shard's backup. Writes resume as soon as the transfer is complete.
    Replicate,
    /// The target is a third replica, ahead of a move to this role. The shard takes writes meanwhile.
    Mirror(Role),
    /// The target is a complete mirror, and takes this role in the next configuration.
    Move(Role),
    /// The target is a replica of a staged shard, and gets empty tables.
    Clear,
    /// The target is the primary of a shard that has lost all copies, and gets empty tables.
    Reset,
    /// A mirror for the role of the backup, whose target was a replica until its eviction. It gets only the
    /// nodes that may have changed since.
    CatchUp,
    /// The target is the backup or a complete mirror. In the next configuration it is the primary, and the
    /// primary is the backup.
    Promote,
}

/// An extent that is incomplete until its marker is set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Transfer {
    pub(super) shard: usize,
    pub(super) purpose: Purpose,
    pub(super) target: Replica,
    /// The epoch that assigned the target.
    pub(super) epoch: Epoch,
    /// Whether the target may hold the bytes of an earlier assignment.
    pub(super) is_dirty: bool,
}

impl Transfer {
    /// Returns the marker word that declares this transfer complete. No other assignment of the
    /// target extent has the same marker.
    pub(super) fn get_marker(&self) -> u64 {
        self.epoch.0 << 16 | self.shard as u64
    }

    /// Returns the role that the target is to take, if it is a mirror that is being filled.
    pub(super) fn get_mirror_role(&self) -> Option<Role> {
        match self.purpose {
            Purpose::Mirror(role) => Some(role),
            Purpose::CatchUp => Some(Role::Backup),
            _ => None,
        }
    }

    pub(super) fn is_mirror(&self) -> bool {
        self.get_mirror_role().is_some()
    }

    /// Returns whether the next configuration changes the replicas of the shard, which takes no write until then.
    pub(super) fn is_move(&self) -> bool {
        matches!(self.purpose, Purpose::Move(_) | Purpose::Promote)
    }

    /// Returns whether the target is already a replica of the shard.
    pub(super) fn fills_replica(&self) -> bool {
        matches!(self.purpose, Purpose::Replicate | Purpose::Reset)
    }
}

/// The marker and the copy lock of a transfer.
#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    pub(super) is_complete: bool,
    pub(super) lock_holder: Option<LeaseId>,
}

/// A replica on a [`FormerMember`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct FormerReplica {
    pub(super) shard: usize,
    pub(super) extent: u32,
    pub(super) role: Role,
    /// The epoch of the transfer that was filling it. It then has only the groups with that marker.
    pub(super) transfer_epoch: Option<Epoch>,
    /// Only release 0.5.0 has set these, for a backup and for a primary. See [`FormerReplica::has_diverged`].
    pub(super) divergence_flags: [bool; 2],
}

impl FormerReplica {
    /// Returns whether release 0.5.0 has used the shard without a backup. It did not mark the unresolved commits,
    /// so each node with a lock word on this replica may differ from what readers have seen.
    pub(super) fn has_diverged(&self) -> bool {
        self.divergence_flags.contains(&true)
    }

    /// Returns a transfer with the markers of the one that `epoch` has assigned to this replica.
    pub(super) fn describe_transfer(&self, epoch: Epoch) -> Transfer {
        let (shard, target) = (self.shard, Replica { member: 0, extent: self.extent });
        Transfer { shard, purpose: Purpose::Replicate, target, epoch, is_dirty: true }
    }
}

/// A removed member, with its replicas of the shards that may not have two complete copies again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct FormerMember {
    pub(super) member: Member,
    /// The first epoch without it.
    pub(super) epoch: Epoch,
    /// Whether a recovery has given its data up.
    pub(super) is_abandoned: bool,
    /// In shard order.
    pub(super) replicas: Vec<FormerReplica>,
}

/// An evicted member that can [catch up](Purpose::CatchUp) if it returns with its data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct StaleMember {
    pub(super) member: Member,
    /// The first epoch without it.
    pub(super) epoch: Epoch,
    /// The shard and the extent of each of its complete replicas whose shard has had the same backup since `epoch`.
    pub(super) replicas: Vec<(usize, u32)>,
}

/// An address at which a server is admitted again when it answers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct EvictedServer {
    pub(super) address: String,
    /// It is 0 if that server has been readmitted at another address.
    pub(super) incarnation: Incarnation,
    /// The first epoch without it. Only a pool that has split off can have raised it to that one.
    pub(super) epoch: Epoch,
    /// Whether the operator has accepted the loss of any newer data on it.
    pub(super) is_discarded: bool,
    /// Whether the pool has grown without it, so that its return continues the growth.
    pub(super) adds_shards: bool,
    /// The zone in which this server, or an empty one at its address, is admitted.
    pub(super) zone: Option<Zone>,
}

/// An unfinished recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RecoveryState {
    /// The random id of the only process that may use the pool.
    pub(super) owner: u64,
    /// Whether nodes may be missing.
    pub(super) needs_salvage: bool,
    /// The last epoch that can have had a session, before this recovery and the interrupted ones that it resumes.
    pub(super) last_session_epoch: Epoch,
    /// The last epoch in which a session can have written to a group that no member has.
    pub(super) last_lost_write_epoch: Epoch,
    /// A field of the stored format that nothing reads.
    pub(super) reserved: bool,
}

/// The shards that the next change removes if they have no allocated node. No session of this epoch
/// allocates one in them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Seal {
    /// The shards from this index on are sealed.
    pub(super) first_shard: usize,
    /// The address whose drain starts with their removal.
    pub(super) drained_address: Option<String>,
}

/// The nodes in which a recovery has listed the data that has no copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossRecord {
    /// The pointer to the first node.
    pub head_word: u64,
    /// The number of listed ranges.
    pub range_count: u64,
}

/// The members and the placement of a pool in one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    /// The formats that workers may write.
    pub level: FormatLevel,
    /// The stored bytes, if Farleaf 0.5.0 has chosen this configuration. All copies of a record must be equal.
    #[serde(skip)]
    pub(super) level3_body: Option<Arc<[u8]>>,
    /// The number of this configuration. The first is 1.
    pub epoch: Epoch,
    /// The identity of the pool, which never changes.
    pub pool_id: u64,
    /// The key of all checksums over users' bytes, which never changes.
    pub checksum_key: ChecksumKey,
    /// The shard size, which never changes.
    pub geometry: Geometry,
    /// The members. An index is valid in this epoch only.
    pub members: Vec<Member>,
    /// The shards. Later epochs may append shards, and remove empty ones from the end.
    pub shards: Vec<Shard>,
    /// It exists until the operator accepts the loss.
    pub loss_record: Option<LossRecord>,
    /// The epoch in which the last recovery that rebuilt the nodes finished, or 0.
    pub salvage_epoch: Epoch,
    pub(super) recovery: Option<RecoveryState>,
    pub(super) scratch_slot_count: u32,
    pub(super) scratch_slot_bytes: u32,
    pub(super) transfers: Vec<Transfer>,
    /// The shards that the next planned change appends.
    pub(super) staged_shards: Vec<Shard>,
    pub(super) evicted_servers: Vec<EvictedServer>,
    /// The address of an evicted server that has data which the members lack.
    pub(super) newer_server: Option<String>,
    /// In order of removal.
    pub(super) former_members: Vec<FormerMember>,
    /// Whether replicas are moved until the members are equally full.
    pub(super) is_rebalancing: bool,
    /// Whether shards are staged after rebalancing, to use the capacity of an added server.
    pub(super) is_growing: bool,
    /// The progress of restores from a dump.
    pub restore: RestoreState,
    pub(super) seal: Option<Seal>,
    /// The largest number of shards before a removal, or 0. Stale pointers may lead to all of those.
    pub(super) peak_shard_count: usize,
    /// Whether a shard may have both replicas in one zone, in this epoch or in one that a member is still in.
    pub(super) is_separating_zones: bool,
    /// In order of eviction.
    pub(super) stale_members: Vec<StaleMember>,
}

impl Configuration {
    /// Returns whether a recovery is required, or has begun and not finished. No session runs meanwhile.
    pub fn is_recovering(&self) -> bool {
        self.recovery.is_some() || self.newer_server.is_some()
    }

    /// Returns whether the unfinished recovery must rebuild the data structure in the nodes.
    pub fn needs_salvage(&self) -> bool {
        self.recovery.is_some_and(|state| state.needs_salvage)
    }

    /// Returns whether every shard has a second replica, which may be incomplete.
    pub fn has_all_backups(&self) -> bool {
        self.shards.iter().all(Shard::has_backup)
    }

    /// Returns the number of shards in which this epoch allocates nodes.
    pub fn count_unsealed_shards(&self) -> usize {
        self.seal.as_ref().map_or(self.shards.len(), |it| it.first_shard.min(self.shards.len()))
    }

    /// Returns a complete replica of each shard, unless all are on members for which `is_missing`
    /// holds. `progress` is that of the transfers.
    pub(super) fn find_sources(
        &self,
        progress: &[Progress],
        is_missing: impl Fn(usize) -> bool,
    ) -> Vec<Option<Replica>> {
        let mut replicas: Vec<_> = self.shards.iter().map(|s| vec![s.primary, s.backup]).collect();
        for (transfer, progress) in self.transfers.iter().zip(progress) {
            if transfer.fills_replica() && !progress.is_complete {
                replicas[transfer.shard].retain(|&replica| replica != transfer.target);
            }
        }
        let is_present = |replica: &Replica| !is_missing(replica.get_member_index());
        replicas.into_iter().map(|replicas| replicas.into_iter().find(is_present)).collect()
    }

    pub(super) fn find_member(&self, incarnation: Incarnation) -> Option<usize> {
        self.members.iter().position(|member| member.incarnation == incarnation)
    }

    pub(super) fn find_address(&self, address: &str) -> Option<usize> {
        self.members.iter().position(|member| member.address == address)
    }

    pub(super) fn find_evicted(&self, address: &str) -> Option<&EvictedServer> {
        self.evicted_servers.iter().find(|evicted| evicted.address == address)
    }

    pub(super) fn list_evicted_addresses(&self) -> impl Iterator<Item = &String> {
        self.evicted_servers.iter().map(|evicted| &evicted.address)
    }

    pub(super) fn get_next_epoch(&self) -> Epoch {
        Epoch(self.epoch.0 + 1)
    }

    /// Returns the number of members that form a majority.
    pub(super) fn get_quorum_size(&self) -> usize {
        self.members.len() / 2 + 1
    }

    /// Returns whether a move, a drain, a rebalancing, a growth, a seal or a separation of zones needs another configuration.
    pub(super) fn has_unfinished_plan(&self) -> bool {
        self.is_moving_shards()
            || self.is_growing
            || self.seal.is_some()
            || self.is_separating_zones && self.count_single_zone_shards() == 0
            || !self.staged_shards.is_empty()
            || self.members.iter().any(|member| member.is_draining)
    }

    /// Returns whether a rebalancing or a round of moves is unfinished.
    pub(super) fn is_moving_shards(&self) -> bool {
        self.is_rebalancing || self.transfers.iter().any(|it| it.is_mirror() || it.is_move())
    }

    /// Returns whether this configuration names moves. No write starts in it.
    pub(super) fn has_moves(&self) -> bool {
        self.transfers.iter().any(Transfer::is_move)
    }

    /// Returns the removed members that may return with their data, from the one with the oldest record.
    pub(super) fn list_removed_members(&self) -> impl Iterator<Item = &Member> {
        let stale = self.stale_members.iter().map(|it| &it.member);
        stale.chain(self.former_members.iter().map(|it| &it.member))
    }

    /// Returns whether the encoding exceeds the slot of a configuration.
    pub(super) fn is_oversized(&self) -> bool {
        postcard::to_stdvec(self).expect("a Vec accepts every write").len() > MAX_ENCODED_BYTES
    }

    /// Returns whether `info` has the scratch layout of the members.
    pub(super) fn matches_scratch(&self, info: &ServerInfo) -> bool {
        (info.scratch_slot_count, info.scratch_slot_bytes)
            == (self.scratch_slot_count, self.scratch_slot_bytes)
    }
}
