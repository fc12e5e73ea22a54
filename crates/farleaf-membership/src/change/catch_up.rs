//! The replicas that an evicted member can bring up to date when it returns.
//!
//! The backup that replaces such a replica is *tracked*: the lock word of each node that takes a commit there stays
//! [`WRITTEN`](farleaf_layout::lock_word::WRITTEN) afterwards. No other replica has that record. So a stale replica is
//! forgotten as soon as the replicas of its shard change again, and also once its catch-up has begun, which may be
//! cancelled at any point.

use std::collections::BTreeSet;

use farleaf_fabric::Incarnation;

use super::Change;
use crate::configuration::{
    Configuration, MAX_EVICTED_ADDRESSES, Member, Purpose, Replica, StaleMember, Transfer,
};
use crate::error::ChangeError;

impl Configuration {
    pub(crate) fn find_stale_member(&self, incarnation: Incarnation) -> Option<&StaleMember> {
        self.stale_members.iter().find(|it| it.member.incarnation == incarnation)
    }

    /// Returns, for each shard, whether its backup is tracked.
    pub(crate) fn list_tracked_shards(&self) -> Vec<bool> {
        let mut is_tracked = vec![false; self.shards.len()];
        let stale = self.stale_members.iter().flat_map(|it| &it.replicas).map(|it| it.0);
        let catching_up = self.transfers.iter().filter(|it| it.purpose == Purpose::CatchUp);
        stale.chain(catching_up.map(|it| it.shard)).for_each(|shard| is_tracked[shard] = true);
        is_tracked
    }

    /// Makes a stale member a member again, and its replicas mirrors. Every shard has a backup, so the mirrors of
    /// other members go on.
    pub(super) fn start_catch_up(
        &mut self,
        address: &str,
        incarnation: Incarnation,
    ) -> Result<(), ChangeError> {
        let position =
            self.stale_members.iter().position(|it| it.member.incarnation == incarnation);
        let position =
            position.ok_or(ChangeError::DuplicateServer { address: address.to_owned() })?;
        let StaleMember { member, replicas, .. } = self.stale_members.remove(position);
        let index = self.members.len();
        self.insert_member(Member { address: address.to_owned(), is_draining: false, ..member })?;
        let mirrored: BTreeSet<_> = self.transfers.iter().map(|it| it.shard).collect();
        for (shard, extent) in replicas {
            let primary = self.shards[shard].primary.get_member_index();
            if !mirrored.contains(&shard) && !self.is_same_domain(primary, index) {
                let (purpose, epoch) = (Purpose::CatchUp, self.epoch);
                let target = Replica { member: index as u16, extent };
                self.transfers.push(Transfer { shard, purpose, target, epoch, is_dirty: true });
            }
        }
        Ok(())
    }

    /// Forgets the stale replicas of the shards whose replicas differ from those in `previous`.
    pub(super) fn forget_stale_replicas(&mut self, previous: &Self) {
        let identify_replicas = |it: &Self, shard: usize| {
            let identify = |replica: Replica| {
                (it.members[replica.get_member_index()].incarnation, replica.extent)
            };
            it.shards.get(shard).map(|shard| [shard.primary, shard.backup].map(identify))
        };
        let is_unchanged = |&(shard, _): &(usize, u32)| {
            identify_replicas(self, shard) == identify_replicas(previous, shard)
        };
        let mut stale_members = self.stale_members.clone();
        stale_members.iter_mut().for_each(|stale| stale.replicas.retain(is_unchanged));
        self.stale_members = stale_members;
    }

    /// Updates the stale members of this configuration, which follows from `previous` by `change`.
    pub(super) fn update_stale_members(&mut self, previous: &Self, change: &Change) {
        self.forget_stale_replicas(previous);
        let evicted = (0..previous.members.len()).filter(|&member| change.removes_member(member));
        let evicted: Vec<_> = evicted.map(|it| self.describe_stale_member(previous, it)).collect();
        self.stale_members.extend(evicted);
        // A recovery changes nodes without a commit mark.
        let is_obsolete = self.is_recovering() || matches!(change, Change::AssignZones(_));
        self.stale_members.retain(|StaleMember { member, replicas, .. }| {
            !is_obsolete
                && !replicas.is_empty()
                && self.evicted_servers.iter().any(|it| it.incarnation == member.incarnation)
        });
        while !self.stale_members.is_empty()
            && (self.stale_members.len() >= MAX_EVICTED_ADDRESSES || self.is_oversized())
        {
            self.stale_members.remove(0);
        }
    }

    /// Returns the record of the `member` of `previous`, which this configuration has evicted.
    fn describe_stale_member(&self, previous: &Self, member: usize) -> StaleMember {
        let fills = previous.transfers.iter().filter(|it| it.fills_replica());
        let incomplete: BTreeSet<_> =
            fills.filter(|it| it.target.get_member_index() == member).map(|it| it.shard).collect();
        let shards = previous.shards.iter().zip(&self.shards).enumerate();
        let replicas = shards.filter_map(|(index, (before, after))| {
            let extent = before.get_replica(before.get_role(member)?).extent;
            (after.has_backup() && !incomplete.contains(&index)).then_some((index, extent))
        });
        let replicas = replicas.collect();
        StaleMember { member: previous.members[member].clone(), epoch: self.epoch, replicas }
    }
}
