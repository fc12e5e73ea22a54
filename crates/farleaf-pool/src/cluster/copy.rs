//! Fills the target extent of one transfer.
//!
//! The source does not change meanwhile: a shard with an incomplete transfer takes no new images,
//! and the leases of earlier epochs have ended on every member. A rollback may write to the backup
//! concurrently, but it writes the same bytes as the copy.

use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{Address, Link, Notify, ReplyData, SeededBug};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use super::configuration::{Purpose, Replica, Role, Transfer};
use super::error::JoinError;
use super::lease::Lease;
use super::metadata::wait_for_verb;
use crate::layout::{GROUP_NODES, NODE_BYTES, NodeId, Pointer};
use crate::table::{NodeState, Table, TableEntry};

const CHUNK_NODES: usize = 64;
const CHUNK_BYTES: usize = CHUNK_NODES * NODE_BYTES;
/// The bounds of a [`CopyWindow`]. Within them it has one chunk per [`ROUND_TRIP_PER_CHUNK`].
const MIN_WINDOW_CHUNKS: usize = 4;
const MAX_WINDOW_CHUNKS: usize = 32;
const ROUND_TRIP_PER_CHUNK: Duration = Duration::from_micros(500);

static ZEROS: [u8; CHUNK_BYTES] = [0; CHUNK_BYTES];

/// Bounds the chunks that all copies of one worker have in flight. Reads queue behind them on the
/// links and in the servers, and a larger window completes no copy sooner (journal/failover.md).
pub(super) struct CopyWindow {
    /// The number of chunks that have asked for room. They get it in that order.
    requested_count: Cell<usize>,
    /// The size of the window plus the number of finished chunks.
    permitted_count: Cell<usize>,
    released: Notify,
}

impl CopyWindow {
    /// `round_trip` is the average before any copy has lengthened it.
    pub(super) fn new(round_trip: Duration) -> Self {
        let size = round_trip.div_duration_f64(ROUND_TRIP_PER_CHUNK) as usize;
        let permitted_count = Cell::new(size.clamp(MIN_WINDOW_CHUNKS, MAX_WINDOW_CHUNKS));
        Self { requested_count: Cell::new(0), permitted_count, released: Notify::default() }
    }

    /// Waits until a further chunk would start at once.
    pub(super) async fn wait_for_room(&self) {
        self.released.wait_until(|| self.requested_count.get() < self.permitted_count.get()).await;
    }

    /// Runs `copy` once there is room. It is cancelled only when the lease ends.
    async fn run_chunk<T>(&self, copy: impl Future<Output = T>) -> T {
        let number = self.requested_count.replace(self.requested_count.get() + 1);
        self.released.wait_until(|| number < self.permitted_count.get()).await;
        let output = copy.await;
        self.permitted_count.update(|count| count + 1);
        self.released.notify_all();
        output
    }
}

/// Consecutive nodes that are all copied or all zeroed.
struct Run {
    first: NodeId,
    node_count: usize,
    is_used: bool,
}

/// Splits the nodes from `first` on, given whether each is used, into runs of at most a chunk.
fn list_runs(first: NodeId, is_used: &[bool]) -> impl Iterator<Item = Run> {
    let chunks = is_used.chunk_by(|a, b| a == b).flat_map(|run| run.chunks(CHUNK_NODES));
    chunks.scan(first.0, |next, chunk| {
        let first = NodeId(std::mem::replace(next, *next + chunk.len() as u32));
        Some(Run { first, node_count: chunk.len(), is_used: chunk[0] })
    })
}

struct ShardCopy<'a> {
    lease: &'a Lease,
    transfer: &'a Transfer,
    window: &'a CopyWindow,
    nodes: Range<u32>,
}

/// Makes the target of `transfer` equal to the shard's primary in its tables and used nodes, or
/// empty for a staged shard, with zero lock words. The caller holds the copy lock.
pub(super) async fn fill_target(
    lease: &Lease,
    transfer: &Transfer,
    window: &CopyWindow,
) -> Result<(), JoinError> {
    let geometry = lease.configuration.geometry;
    let first = geometry.get_first_node(transfer.shard).0;
    let copy =
        ShardCopy { lease, transfer, window, nodes: first..first + geometry.get_shard_nodes() };
    let is_used = match transfer.purpose {
        Purpose::Clear | Purpose::Reset => vec![false; copy.nodes.len()],
        Purpose::Replicate | Purpose::Move(_) => copy.find_used_nodes().await?,
    };
    let is_dirty = transfer.is_dirty && !lease.fabric.has_bug(SeededBug("skip-zeroing"));
    // No pointer leads to an unused node, and a checksum is bound to its pointer. So of the old
    // content of an extent, only the tables and the lock words could be taken for the shard's.
    let used_runs = list_runs(NodeId(first), &is_used).filter(|run| run.is_used);
    let tables = copy.nodes.clone().step_by(GROUP_NODES as usize);
    let stale_tables = tables.filter(|node| is_dirty && !is_used[(node - first) as usize]);
    let zero_runs =
        stale_tables.map(|node| Run { first: NodeId(node), node_count: 1, is_used: false });
    copy.write_runs(transfer.target, used_runs.chain(zero_runs)).await?;
    if transfer.purpose == Purpose::Reset && !lease.fabric.has_bug(SeededBug("reuse-generations")) {
        copy.write_new_generations().await?;
    }
    if is_dirty {
        lease.fabric.count_event("dirty_extent_zeroed");
        for (address, length) in copy.list_lock_chunks(transfer.target) {
            let link = copy.get_link(transfer.target);
            wait_for_verb(link, link.write(address, &ZEROS[..length])).await?;
        }
    }
    if transfer.purpose == Purpose::Move(Role::Primary)
        && !lease.fabric.has_bug(SeededBug("move-without-rollback"))
    {
        copy.roll_back_locked_nodes().await?;
    }
    Ok(())
}

impl ShardCopy<'_> {
    fn get_link(&self, replica: Replica) -> &Link {
        &self.lease.links[replica.get_member_index()]
    }

    fn get_source(&self) -> Replica {
        self.lease.configuration.shards[self.transfer.shard].primary
    }

    async fn read_source(&self, address: Address, length: usize) -> Result<ReplyData, JoinError> {
        let link = self.get_link(self.get_source());
        wait_for_verb(link, link.read(address, length)).await
    }

    async fn read_nodes(&self, first: NodeId, node_count: usize) -> Result<ReplyData, JoinError> {
        let geometry = self.lease.configuration.geometry;
        let address = geometry.locate_image(self.get_source().extent, first);
        self.read_source(address, node_count * NODE_BYTES).await
    }

    /// Returns, for each node of the shard, whether it was ever written. A freed node counts, since
    /// a stale pointer may still lead to it.
    async fn find_used_nodes(&self) -> Result<Vec<bool>, JoinError> {
        let tables = self.nodes.clone().step_by(GROUP_NODES as usize).map(NodeId);
        let read_group = async |node: NodeId| {
            let table = Table::decode(&self.read_nodes(node, 1).await?);
            let mut is_used = vec![table != Table::default()];
            is_used.extend(Table::list_nodes(node).map(|n| table.get_entry(n).generation != 0));
            Ok(is_used)
        };
        stream::iter(tables).map(read_group).buffered(CHUNK_NODES).try_concat().await
    }

    async fn write_runs(
        &self,
        replica: Replica,
        runs: impl Iterator<Item = Run>,
    ) -> Result<(), JoinError> {
        let link = self.get_link(replica);
        let write_run = async |run: Run| {
            let address = self.lease.configuration.geometry.locate_image(replica.extent, run.first);
            let ticket = match run.is_used {
                true => link.write(address, &self.read_nodes(run.first, run.node_count).await?),
                false => link.write(address, &ZEROS[..run.node_count * NODE_BYTES]),
            };
            wait_for_verb(link, ticket).await.map(drop)
        };
        let write_in_window = |run| self.window.run_chunk(write_run(run));
        stream::iter(runs).map(Ok).try_for_each_concurrent(MAX_WINDOW_CHUNKS, write_in_window).await
    }

    /// Pointers to the lost nodes remain in other nodes and in caches, and dirty extents may hold their
    /// images. So the nodes of a reset shard start at a random generation.
    async fn write_new_generations(&self) -> Result<(), JoinError> {
        let (target, geometry) = (self.transfer.target, self.lease.configuration.geometry);
        let generation =
            1 + self.lease.fabric.choose_index(Pointer::MAX_GENERATION as usize) as u32;
        let mut table = Table::default();
        for node in Table::list_nodes(NodeId(0)) {
            table.set_entry(node, TableEntry { generation, state: NodeState::Free });
        }
        let link = self.get_link(target);
        let write_table = |node| {
            let address = geometry.locate_image(target.extent, NodeId(node));
            wait_for_verb(link, link.write(address, table.as_bytes()))
        };
        let tables = self.nodes.clone().step_by(GROUP_NODES as usize);
        try_join_all(tables.map(write_table)).await.map(drop)
    }

    fn list_lock_chunks(&self, replica: Replica) -> impl Iterator<Item = (Address, usize)> {
        let geometry = self.lease.configuration.geometry;
        let start = geometry.locate_lock(replica.extent, NodeId(self.nodes.start));
        let total_bytes = self.nodes.len() * WORD_BYTES;
        (0..total_bytes).step_by(CHUNK_BYTES).map(move |offset| {
            (start.add_offset(offset as u64), CHUNK_BYTES.min(total_bytes - offset))
        })
    }

    /// The locks of a shard vanish with its old primary, and with them the record of which nodes
    /// may differ between the replicas. So each locked node is rolled back first.
    async fn roll_back_locked_nodes(&self) -> Result<(), JoinError> {
        let mut is_locked = Vec::with_capacity(self.nodes.len());
        for (address, length) in self.list_lock_chunks(self.get_source()) {
            let words = self.read_source(address, length).await?;
            is_locked.extend((0..length / WORD_BYTES).map(|index| words.get_word(index) != 0));
        }
        if is_locked.contains(&true) {
            self.lease.fabric.count_event("move_rolled_back_locks");
        }
        let runs = list_runs(NodeId(self.nodes.start), &is_locked).filter(|run| run.is_used);
        self.write_runs(self.lease.configuration.shards[self.transfer.shard].backup, runs).await
    }
}
