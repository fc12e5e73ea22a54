//! The two configurations of a round of moves: one with the mirrors, and one with the moves themselves.

use crate::configuration::{Configuration, Purpose, Role, Transfer};
use crate::placement::{Extents, Load, PlannedMove};

/// Bounds the time that one plan takes to compute, and the lock words that its moves read.
const MAX_PLANNED_MOVES: usize = 1024;

impl Configuration {
    /// Adds the next mirrors of a drain, and returns whether one goes on. It ends if the others have no room.
    pub(super) fn plan_drain(&mut self) -> bool {
        let Some(member) = self.find_draining() else { return false };
        let moves = Load::new(self).plan_drain(&self.shards, member, MAX_PLANNED_MOVES);
        self.add_mirrors(moves.as_deref().unwrap_or_default());
        self.members[member].is_draining = moves.is_some();
        moves.is_some()
    }

    /// Adds the next transfers of a rebalancing, and returns whether one goes on.
    pub(super) fn plan_rebalancing(&mut self) -> bool {
        if self.is_rebalancing {
            let load = Load::new(self);
            let lacks_primaries = (0..self.members.len()).any(|it| load.lacks_primaries(it));
            self.add_mirrors(&load.plan_rebalancing(&self.shards, MAX_PLANNED_MOVES));
            if self.transfers.is_empty() && lacks_primaries {
                self.add_promotions();
            }
            self.is_rebalancing = !self.transfers.is_empty();
        }
        self.is_rebalancing
    }

    pub(super) fn start_moves(&mut self) {
        for transfer in &mut self.transfers {
            if let Some(role) = transfer.get_mirror_role() {
                (transfer.purpose, transfer.epoch) = (Purpose::Move(role), self.epoch);
            }
        }
        if self.find_draining().is_none() {
            self.add_promotions();
        }
    }

    fn add_mirrors(&mut self, moves: &[PlannedMove]) {
        let mut extents = Extents::new(self);
        for &PlannedMove { shard, role, destination } in moves {
            self.add_transfer(&mut extents, shard, Purpose::Mirror(role), destination);
        }
    }

    /// Exchanges the roles in as many shards as even out the primaries after the moves. That copies nothing.
    /// It skips the tracked shards, whose stale replicas would be lost.
    fn add_promotions(&mut self) {
        if !self.has_all_backups() {
            return;
        }
        let mut moved = self.clone();
        moved.finish_transfers();
        let mut indexes = vec![None; moved.shards.len()];
        self.transfers.iter().enumerate().for_each(|(index, it)| indexes[it.shard] = Some(index));
        let is_tracked = self.list_tracked_shards();
        let is_eligible = |shard: usize| match indexes[shard] {
            Some(index) => self.transfers[index].purpose == Purpose::Move(Role::Backup),
            None => !is_tracked[shard],
        };
        for shard in
            Load::new(&moved).plan_promotions(&moved.shards, is_eligible, MAX_PLANNED_MOVES)
        {
            let (purpose, target, epoch) =
                (Purpose::Promote, moved.shards[shard].backup, self.epoch);
            let promotion = Transfer { shard, purpose, target, epoch, is_dirty: true };
            match indexes[shard] {
                Some(index) => self.transfers[index] = promotion,
                None => self.transfers.push(promotion),
            }
        }
    }
}
