//! The removal of empty shards, and the number of shards that a set of members has room for.

use farleaf_layout::Pointer;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::configuration::{Configuration, Purpose, Seal, Transfer};
use crate::error::ChangeError;
use crate::placement::Load;

/// What the members must have room for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Room {
    /// Two replicas of each shard.
    Backups,
    /// The same, also after the loss of any one failure domain, which the others can evict.
    Reserve,
}

impl Configuration {
    /// Removes the shards of `seal`, gives their extents to the missing backups, and starts its drain.
    pub(super) fn return_shards(&mut self, seal: &Seal) -> Result<(), ChangeError> {
        self.finish_transfers();
        self.transfers.clear();
        self.peak_shard_count = self.peak_shard_count.max(self.shards.len());
        self.shards.truncate(seal.first_shard);
        self.forget_former_replicas(|shard| shard >= seal.first_shard);
        self.evicted_servers.iter_mut().for_each(|evicted| evicted.adds_shards = true);
        self.assign_backups();
        seal.drained_address.as_ref().map_or(Ok(()), |address| self.start_drain(address))
    }

    /// Returns the seal of the fewest shards without which the members, apart from the one at `drained_address`,
    /// have `room`. It may cover no shard. Returns `None` if even one shard is too many.
    pub(crate) fn plan_seal(&self, drained_address: Option<&str>, room: Room) -> Option<Seal> {
        let create_seal =
            |first_shard| Seal { first_shard, drained_address: drained_address.map(str::to_owned) };
        let has_room = |&count: &usize| self.has_room_after(&create_seal(count), room);
        let counts: Vec<_> = (1..=self.shards.len() + self.staged_shards.len()).collect();
        let count = match counts.last().is_some_and(has_room) {
            true => counts.len(),
            false => counts.partition_point(has_room),
        };
        (count > 0).then(|| create_seal(count))
    }

    /// Returns whether the members have `room` after the removal of the shards of `seal`, and after its drain.
    fn has_room_after(&self, seal: &Seal, room: Room) -> bool {
        let mut next = self.clone();
        if next.return_shards(seal).is_err() || !next.has_all_backups() {
            return false;
        }
        let load = match next.find_draining() {
            Some(member) => Load::new(&next).remove_member(&next.shards, member),
            None => Some(Load::new(&next)),
        };
        let has_majorities = next.find_oversized_domain(next.find_draining()).is_none();
        load.is_some_and(|load| room == Room::Backups || has_majorities && load.has_reserve())
    }

    /// Returns the generation at which the nodes of the target of `transfer` start, if that creates a shard again.
    /// Caches and marked children can still point into the removed shard. So the generation is pseudorandom, and
    /// the same for both replicas.
    pub(crate) fn get_renewed_generation(&self, transfer: &Transfer) -> Option<u32> {
        let hash = xxh3_64_with_seed(&transfer.epoch.0.to_le_bytes(), self.pool_id);
        (transfer.purpose == Purpose::Clear && transfer.shard < self.peak_shard_count)
            .then_some(1 + hash as u32 % Pointer::MAX_GENERATION)
    }
}
