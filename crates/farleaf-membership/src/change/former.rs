//! The replicas that a configuration remembers on removed members, and the reversal of an eviction.

use std::collections::BTreeSet;

use farleaf_fabric::{Epoch, Incarnation};

use crate::configuration::{
    Configuration, FormerMember, FormerReplica, MAX_EVICTED_ADDRESSES, Member, Purpose, Replica,
    Role, Transfer,
};
use crate::error::ChangeError;

impl Configuration {
    /// Remembers the replicas of `member`, which the shards and the transfers still name.
    pub(super) fn record_former_member(&mut self, member: usize, is_abandoned: bool) {
        let mut transfer_epochs = vec![None; self.shards.len()];
        for transfer in self.transfers.iter().filter(|it| it.fills_replica()) {
            if transfer.target.get_member_index() == member {
                transfer_epochs[transfer.shard] = Some(transfer.epoch);
            }
        }
        let describe_replica = |(shard, transfer_epoch): (usize, _)| {
            let role = self.shards[shard].get_role(member)?;
            let extent = self.shards[shard].get_replica(role).extent;
            Some(FormerReplica {
                shard,
                extent,
                role,
                transfer_epoch,
                divergence_flags: [false; 2],
            })
        };
        let replicas = transfer_epochs.into_iter().enumerate().filter_map(describe_replica);
        let (member, replicas) = (self.members[member].clone(), replicas.collect());
        self.former_members.push(FormerMember {
            member,
            epoch: self.epoch,
            is_abandoned,
            replicas,
        });
    }

    /// Forgets the former replicas of each shard for which `is_obsolete` holds. They must go together,
    /// since only a later one tells which groups of an earlier one have changed.
    pub(super) fn forget_former_replicas(&mut self, is_obsolete: impl Fn(usize) -> bool) {
        for former in &mut self.former_members {
            former.replicas.retain(|replica| !is_obsolete(replica.shard));
        }
        self.former_members.retain(|former| !former.replicas.is_empty());
    }

    /// Forgets the former replicas of the shards whose primary is on `member`. Their backups are complete,
    /// and lose their transfers.
    pub(super) fn forget_replaced_replicas(&mut self, member: usize) {
        let is_primary: Vec<_> =
            self.shards.iter().map(|shard| shard.primary.get_member_index() == member).collect();
        self.forget_former_replicas(|shard| is_primary[shard]);
    }

    /// Keeps the former replicas of the shards that change no group without a marker in this epoch.
    pub(super) fn update_former_members(&mut self) {
        let filled: BTreeSet<_> =
            self.transfers.iter().filter(|it| it.fills_replica()).map(|it| it.shard).collect();
        // The owner of a salvage also writes to shards without a backup.
        let is_read_only: Vec<_> =
            self.shards.iter().map(|it| !it.has_backup() && !self.needs_salvage()).collect();
        self.forget_former_replicas(|shard| !filled.contains(&shard) && !is_read_only[shard]);
        while !self.former_members.is_empty()
            && (self.former_members.len() > MAX_EVICTED_ADDRESSES || self.is_oversized())
        {
            // A stale member only saves copies.
            if self.stale_members.pop().is_none() {
                self.former_members.remove(0);
            }
        }
    }

    /// Returns the members whose eviction has led to this configuration, apart from those without a replica.
    pub(crate) fn list_just_evicted(&self) -> &[FormerMember] {
        let is_earlier = |it: &FormerMember| it.epoch < self.epoch || self.is_recovering();
        &self.former_members[self.former_members.partition_point(is_earlier)..]
    }

    /// Returns the first epoch without the last former backup of `shard`.
    pub fn find_backup_removal(&self, shard: usize) -> Option<Epoch> {
        let was_backup = |FormerMember { replicas, .. }: &&FormerMember| {
            let index = replicas.binary_search_by_key(&shard, |it| it.shard);
            index.is_ok_and(|index| replicas[index].role == Role::Backup)
        };
        self.former_members.iter().rfind(was_backup).map(|former| former.epoch)
    }

    /// Returns whether release 0.5.0 has used a shard without a backup, so that a former replica may differ from it.
    pub fn has_divergent_replica(&self) -> bool {
        self.former_members.iter().flat_map(|it| &it.replicas).any(FormerReplica::has_diverged)
    }

    /// Returns the latest record of the removal of `incarnation`.
    pub(crate) fn find_former_member(&self, incarnation: Incarnation) -> Option<usize> {
        self.former_members.iter().rposition(|it| it.member.incarnation == incarnation)
    }

    /// Returns whether the former member at `index` may have the last second copy of a group whose shard has no
    /// backup. A later replica that was being filled may lack that group.
    pub(crate) fn has_needed_replica(&self, index: usize) -> bool {
        let later_replicas = self.former_members[index + 1..].iter().flat_map(|it| &it.replicas);
        let replaced: BTreeSet<_> =
            later_replicas.filter(|it| it.transfer_epoch.is_none()).map(|it| it.shard).collect();
        (self.former_members[index].replicas.iter())
            .any(|it| !self.shards[it.shard].has_backup() && !replaced.contains(&it.shard))
    }

    /// Makes a former member a member again. No transfer is left, so it has only replicas of shards without
    /// a backup. Each becomes the incomplete backup of its shard, and stays a source for a recovery: the copy
    /// changes only the nodes whose commit was in flight at the removal, and the groups that a later replica has.
    pub(super) fn readmit_member(
        &mut self,
        address: &str,
        incarnation: Incarnation,
        has_complete_replicas: bool,
    ) -> Result<(), ChangeError> {
        let index = self.find_former_member(incarnation).expect("it has a needed replica");
        let FormerMember { member, replicas, .. } = self.former_members[index].clone();
        let member_index = self.members.len() as u16;
        self.insert_member(Member { address: address.to_owned(), is_draining: false, ..member })?;
        let (purpose, epoch) = (Purpose::Replicate, self.epoch);
        for &FormerReplica { shard, extent, .. } in &replicas {
            let target = Replica { member: member_index, extent };
            self.shards[shard].backup = target;
            self.transfers.push(Transfer { shard, purpose, target, epoch, is_dirty: true });
        }
        if has_complete_replicas {
            let shards: BTreeSet<_> = replicas.iter().map(|replica| replica.shard).collect();
            for earlier in &mut self.former_members[..index] {
                earlier.replicas.retain(|replica| !shards.contains(&replica.shard));
            }
            self.former_members[index].replicas.iter_mut().for_each(|it| it.transfer_epoch = None);
        }
        Ok(())
    }

    /// Gives the members of the last eviction their replicas back, and frees the extents that it has assigned.
    pub(super) fn reinstate_members(&mut self) {
        let epoch =
            self.former_members.last().expect("the proposer has found an evicted member").epoch;
        for transfer in self.transfers.extract_if(.., |transfer| transfer.epoch == epoch) {
            self.shards[transfer.shard].backup = self.shards[transfer.shard].primary;
        }
        while let Some(former) = self.former_members.pop_if(|former| former.epoch == epoch) {
            self.reinstate_member(former);
        }
    }

    fn reinstate_member(&mut self, FormerMember { member, replicas, .. }: FormerMember) {
        for FormerReplica { shard, extent, role, transfer_epoch, .. } in replicas {
            let target = Replica { member: self.members.len() as u16, extent };
            match role {
                Role::Primary => self.shards[shard].primary = target,
                Role::Backup => self.shards[shard].backup = target,
            }
            let purpose = Purpose::Replicate;
            let create_transfer =
                |epoch| Transfer { shard, purpose, target, epoch, is_dirty: true };
            self.transfers.extend(transfer_epoch.map(create_transfer));
        }
        self.evicted_servers.retain(|evicted| evicted.address != member.address);
        self.members.push(member);
    }
}
