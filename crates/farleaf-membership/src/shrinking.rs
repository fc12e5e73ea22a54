//! Returns the extents of empty shards, so that fewer members have a reserve or room for all backups.
//!
//! 1. [`Change::SealShards`] names the last shards. No session of the next epoch allocates a node in them.
//! 2. A worker reads their tables under a lease of that epoch. The leases of earlier epochs have ended on
//!    every member by then, so a table without an allocated node stays empty.
//! 3. It proposes [`Change::ReturnShards`] if all are empty. Any other change ends the seal.
//!
//! Every worker runs steps 2 and 3, so a crash at any step leaves the work to the others.

use farleaf_fabric::SeededBug;
use futures::{StreamExt, TryStreamExt, stream};

use super::change::{Change, Room};
use super::configuration::Seal;
use super::error::{AdminError, ChangeError, JoinError};
use super::lease::Lease;
use super::usage::count_used_nodes;

/// The number of shards whose tables are read at a time.
const CONCURRENCY: usize = 16;

impl Lease {
    /// Returns the change that starts the drain of `address`, after which the members have `room`. Returns
    /// `None` if that needs the removal of shards which are not empty.
    async fn prepare_drain_with(
        &self,
        address: &str,
        room: Room,
    ) -> Result<Option<Change>, JoinError> {
        let configuration = &self.configuration;
        let Some(seal) = configuration.plan_seal(Some(address), room) else { return Ok(None) };
        if seal.first_shard == configuration.shards.len() + configuration.staged_shards.len() {
            return Ok(Some(Change::Drain { address: address.to_owned() }));
        }
        self.prepare_seal(seal).await
    }

    /// Returns the change that starts the drain of `address`. It keeps a reserve if the last shards are empty.
    /// Otherwise it fails, unless `min_room` is [`Room::Backups`] and all backups fit.
    pub(super) async fn prepare_drain(
        &self,
        address: &str,
        min_room: Room,
    ) -> Result<Change, AdminError> {
        match self.configuration.apply(&Change::Drain { address: address.to_owned() }) {
            Ok(_) | Err(ChangeError::NoRoom { .. }) => {}
            Err(error) => return Err(error.into()),
        }
        if let Some(change) = self.prepare_drain_with(address, Room::Reserve).await? {
            return Ok(change);
        }
        let change = self.prepare_drain_with(address, Room::Backups).await?;
        let address = address.to_owned();
        match change {
            Some(change) if min_room == Room::Backups => Ok(change),
            Some(_) => Err(ChangeError::NoReserve { address }.into()),
            None => Err(ChangeError::NoRoom { address }.into()),
        }
    }

    /// Returns the change that sets `seal`, if its shards are empty at present.
    pub(super) async fn prepare_seal(&self, seal: Seal) -> Result<Option<Change>, JoinError> {
        let is_useful = !self.fabric.has_bug(SeededBug("keep-empty-shards"))
            && self.check_shards_empty(&seal).await?;
        Ok(is_useful.then_some(Change::SealShards(seal)))
    }

    /// Returns the change that follows `seal`, which is that of this epoch.
    pub(super) async fn prepare_return(&self, seal: &Seal) -> Result<Change, JoinError> {
        let is_empty = self.fabric.has_bug(SeededBug("return-unchecked-shards"))
            || self.check_shards_empty(seal).await?;
        if is_empty && self.configuration.apply(&Change::ReturnShards).is_ok() {
            return Ok(Change::ReturnShards);
        }
        self.fabric.count_event("sealed_shard_in_use");
        Ok(Change::Advance)
    }

    /// Returns whether no node is allocated in the shards of `seal`. The first are the most likely to have one.
    async fn check_shards_empty(&self, seal: &Seal) -> Result<bool, JoinError> {
        let (lease, shards) =
            (self.to_partial(), seal.first_shard..self.configuration.shards.len());
        let counts = stream::iter(shards).map(|shard| count_used_nodes(&lease, shard, 1));
        counts.buffered(CONCURRENCY).try_all(async |count| count == 0).await
    }
}
