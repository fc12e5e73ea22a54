//! The assignment of backups to the shards that have none.

use std::collections::BTreeSet;

use crate::configuration::{Configuration, FormerMember, Purpose};
use crate::placement::{Extents, Load};

/// How much a shard without a backup needs one, in descending order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    /// Its primary is its only copy.
    OnlyCopy,
    /// A recovery may find a second copy on a former member.
    FormerCopy,
    /// Its primary is being reset, and is no source for a backup yet.
    Reset,
}

impl Configuration {
    /// Gives the shards without a backup an incomplete one, in order of their need and as far as there
    /// is room. The destination of a shard that is being reset only stays free.
    pub(super) fn assign_backups(&mut self) {
        let shards = self.list_needs();
        let get_primary =
            |&(_, shard): &(Need, usize)| self.shards[shard].primary.get_member_index();
        let primaries: Vec<_> = shards.iter().map(get_primary).collect();
        let destinations =
            Load::new(self).choose_prioritized_destinations(&primaries, self.find_draining());
        let mut extents = Extents::new(self);
        for ((need, shard), destination) in shards.into_iter().zip(destinations) {
            if let Some(member) = destination.filter(|_| need != Need::Reset) {
                self.shards[shard].backup =
                    self.add_transfer(&mut extents, shard, Purpose::Replicate, member);
            }
        }
    }

    /// Returns the shards without a backup, with the greatest need first.
    fn list_needs(&self) -> Vec<(Need, usize)> {
        let reset_shards: BTreeSet<_> = self.transfers.iter().map(|it| it.shard).collect();
        let former_members = self.former_members.iter().filter(|it| self.may_have_data(it));
        let copied_shards: BTreeSet<_> =
            former_members.flat_map(|it| &it.replicas).map(|it| it.shard).collect();
        let get_need = |shard| match (reset_shards.contains(&shard), copied_shards.contains(&shard))
        {
            (true, _) => Need::Reset,
            (false, true) => Need::FormerCopy,
            (false, false) => Need::OnlyCopy,
        };
        let shards = (0..self.shards.len()).filter(|&shard| !self.shards[shard].has_backup());
        let mut needs: Vec<_> = shards.map(|shard| (get_need(shard), shard)).collect();
        needs.sort_unstable();
        needs
    }

    /// Returns `false` if the data of `former` was given up, or another server has taken its address.
    fn may_have_data(&self, former: &FormerMember) -> bool {
        !former.is_abandoned && self.find_address(&former.member.address).is_none()
    }
}
