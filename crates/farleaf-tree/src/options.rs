//! The settings of one worker.

use std::time::Duration;

use farleaf_membership::PoolIdentity;

use crate::RestoreAccess;
use crate::listing_table::ListingTable;

/// The settings of an [`Engine`](crate::Engine).
#[derive(Clone, Debug)]
pub struct EngineOptions {
    /// Addresses of memory servers. One reachable member is enough to find the pool.
    pub memory_servers: Vec<String>,
    /// Engines that have clones of one identity use one pool. Without one, an engine stays with the
    /// first pool that it finds itself.
    pub pool_identity: Option<PoolIdentity>,
    /// Engines that have clones of one table track the listings of [`Request::ListKeys`](crate::Request::ListKeys)
    /// together. Without one, a listing has only its cursor.
    pub listing_table: Option<ListingTable>,
    /// With a name, the worker publishes its load for `farleaf status`.
    pub name: Option<String>,
    /// Bound on the cache of inner nodes.
    pub cache_bytes: usize,
    /// Fills the cache in the background after joining, until it is full. On a tree of 3 billion
    /// entries that saves a fifth of the lookups a read of 4 KiB for minutes
    /// (journal/large-clusters.md). It is off because it reads about 4 bytes per 25 entries, which
    /// a short-lived process never earns back. Turn it on in a server.
    pub preload_cache: bool,
    /// Time after which an operation fails. A write that is in flight by then has as long
    /// again to report its outcome.
    pub timeout: Duration,
    /// Replaces that second timeout. A server sets it to reply before the timeouts of its clients
    /// (journal/resp-overload.md). It is `None` because a shorter one leaves more outcomes unknown.
    pub outcome_timeout: Option<Duration>,
    /// Operations beyond this many pending ones are refused.
    pub max_pending: usize,
    /// Loads fill their leaves completely, in the geometry that holds the most. That saves about a fifth of
    /// the space (journal/bug-restore-needs-more-space.md). It is off because loads are slower, and later
    /// lookups read more bytes. `restore` turns it on if the pool is tight.
    pub loads_densely: bool,
    /// The rights of the workers of a restore. Other workers have none.
    pub restore: RestoreAccess,
    /// Splits nodes above this many entries, at least 4, so that tests reach deep trees with few
    /// keys (journal/review.md). It wastes memory, so leave it `None` otherwise.
    pub max_node_entries: Option<usize>,
    /// Avoids random memory servers as if they were slow, so that tests show that no verdict breaks a
    /// promise (journal/slow-servers.md). It only costs time, so leave it off otherwise.
    pub avoids_random_members: bool,
    /// Allocates nodes in all shards from the start, so that a small test has the placement of a well filled
    /// pool (journal/returning-shards.md). A drain then finds no empty shard, so leave it off otherwise.
    pub opens_all_shards: bool,
}

impl Default for EngineOptions {
    fn default() -> Self {
        Self {
            memory_servers: Vec::new(),
            pool_identity: None,
            listing_table: None,
            name: None,
            cache_bytes: 512 << 20,
            preload_cache: false,
            timeout: Duration::from_secs(5),
            outcome_timeout: None,
            max_pending: 1 << 18,
            loads_densely: false,
            restore: RestoreAccess::default(),
            max_node_entries: None,
            avoids_random_members: false,
            opens_all_shards: false,
        }
    }
}
