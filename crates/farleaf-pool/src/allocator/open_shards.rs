//! The shards in which a session allocates.
//!
//! Nodes never move, and a pool can give up only its last shards, if they are empty. So a session starts with
//! the first shards, and *opens* more when the tables that it probes are crowded (journal/returning-shards.md).

use std::cell::Cell;

use farleaf_fabric::SeededBug;
use farleaf_membership::{Configuration, Lease};

use crate::table::GROUP_CAPACITY;

/// Enough to spread the load of a small tree evenly over the members.
const INITIAL_SHARDS_PER_MEMBER: usize = 64;
/// Tables are crowded if less than one in this many of their nodes is available.
const CROWDED_DIVISOR: usize = 4;
/// Each step adds this fraction of the open shards.
const GROWTH_DIVISOR: usize = 4;

pub(super) struct OpenShards {
    count: Cell<usize>,
    max_count: usize,
}

impl OpenShards {
    pub(super) fn new(lease: &Lease, opens_all_shards: bool) -> Self {
        let Configuration { members, shards, .. } = &*lease.configuration;
        let spread_count = (shards.len() / 2).min(INITIAL_SHARDS_PER_MEMBER * members.len());
        // Any three members have a reserve for this many shards, so those are never removed.
        let permanent_count = members.iter().map(|it| it.extent_count as usize).min().unwrap_or(1);
        let max_count = match lease.fabric.has_bug(SeededBug("allocate-in-sealed-shards")) {
            true => shards.len(),
            false => lease.configuration.count_unsealed_shards(),
        };
        let count = if opens_all_shards { max_count } else { spread_count.max(permanent_count) };
        Self { count: Cell::new(count.min(max_count)), max_count }
    }

    pub(super) fn get_count(&self) -> usize {
        self.count.get()
    }

    /// Returns whether more than `shard_count` shards should be open, since `table_count` of their tables have
    /// only `available_count` nodes to give.
    pub(super) fn is_crowded(
        &self,
        shard_count: usize,
        table_count: usize,
        available_count: usize,
    ) -> bool {
        shard_count < self.max_count
            && available_count * CROWDED_DIVISOR < table_count * GROUP_CAPACITY as usize
    }

    /// Opens more than `shard_count` shards, unless a concurrent search has. Returns `false` if there are no more.
    pub(super) fn open_more(&self, shard_count: usize) -> bool {
        let next_count = (shard_count + shard_count.div_ceil(GROWTH_DIVISOR)).min(self.max_count);
        self.count.update(|count| count.max(next_count));
        next_count > shard_count
    }
}
