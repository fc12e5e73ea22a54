//! The failure domains of a configuration: the sets of members that can fail together.
//!
//! A domain is a zone, or a single member in a pool without zones. The replicas of a shard are in different
//! domains, and an eviction stays within one domain. So it never removes two members that share a shard, in
//! its own epoch or in an earlier one that they are still in. The confirmation of reads relies on that.
//!
//! A pool that has just received its zones still has shards within one zone. It evicts one member at a time
//! until all members have reached an epoch without such a shard.

use farleaf_fabric::Zone;

use super::{Configuration, Shard};

impl Configuration {
    /// Returns whether the members have zones.
    pub(crate) fn has_zones(&self) -> bool {
        self.members.iter().any(|member| member.zone.is_some())
    }

    /// Returns the zone of each member.
    pub(crate) fn list_member_zones(&self) -> Vec<Option<Zone>> {
        self.members.iter().map(|member| member.zone).collect()
    }

    /// Returns whether the members `first` and `second` are in one domain.
    pub(crate) fn is_same_domain(&self, first: usize, second: usize) -> bool {
        let zone = self.members[first].zone;
        first == second || zone.is_some() && zone == self.members[second].zone
    }

    /// Returns the members of the domain of `member`, in order.
    pub(crate) fn list_domain_members(&self, member: usize) -> Vec<usize> {
        (0..self.members.len()).filter(|&other| self.is_same_domain(member, other)).collect()
    }

    /// Returns the members of each domain.
    pub(crate) fn list_domains(&self) -> Vec<Vec<usize>> {
        let list_if_first =
            |member| Some(self.list_domain_members(member)).filter(|it| it[0] == member);
        (0..self.members.len()).filter_map(list_if_first).collect()
    }

    /// Returns the members that one eviction may remove together with `member`, which is among them.
    pub(crate) fn list_evictable_with(&self, member: usize) -> Vec<usize> {
        if self.is_separating_zones { vec![member] } else { self.list_domain_members(member) }
    }

    /// Returns whether `members` is empty, or within one result of [`Configuration::list_evictable_with`].
    pub(crate) fn is_single_failure(&self, members: &[usize]) -> bool {
        let is_with_first =
            |&member: &usize| !self.is_separating_zones && self.is_same_domain(members[0], member);
        members.iter().skip(1).all(is_with_first)
    }

    /// Returns whether the other members are a majority.
    pub(crate) fn has_majority_without(&self, members: &[usize]) -> bool {
        self.members.len() - members.len() >= self.get_quorum_size()
    }

    /// Returns whether the others may evict `members` in one change, if they have a copy of every shard.
    pub(crate) fn permits_eviction(&self, members: &[usize]) -> bool {
        self.is_single_failure(members) && self.has_majority_without(members)
    }

    /// Returns a domain of the members other than `excluded` that has half of them or more.
    pub(crate) fn find_oversized_domain(&self, excluded: Option<usize>) -> Option<Vec<usize>> {
        let member_count = self.members.len() - usize::from(excluded.is_some());
        let mut domains = self.list_domains();
        domains.iter_mut().for_each(|members| members.retain(|&it| Some(it) != excluded));
        domains.into_iter().find(|members| 2 * members.len() >= member_count)
    }

    /// Returns the number of shards whose two replicas are in one zone.
    pub(crate) fn count_single_zone_shards(&self) -> usize {
        let is_in_one_zone = |shard: &&Shard| {
            let [primary, backup] = [shard.primary, shard.backup].map(|it| it.get_member_index());
            shard.has_backup() && self.is_same_domain(primary, backup)
        };
        self.shards.iter().filter(is_in_one_zone).count()
    }
}
