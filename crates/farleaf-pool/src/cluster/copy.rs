//! Fills one allocation group in the target extent of a transfer.
//!
//! The source does not change meanwhile: a group takes no new images until it is filled, and the
//! leases of earlier epochs have ended on every member. A rollback may write to the backup
//! concurrently, but it writes the same bytes as the copy.
//!
//! The target extent has a *copy word* for each group. It holds the lease of the copier, and then the
//! group marker of the transfer. Any other value is left from an earlier transfer.

use farleaf_fabric::control::Call;
use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{Address, LeaseId, Link, ReplyData, SeededBug};
use futures::future::try_join_all;

use super::configuration::{Purpose, Replica, Role, Transfer};
use super::contact::send_call;
use super::error::JoinError;
use super::lease::Lease;
use super::lease_tables::LeaseTables;
use super::metadata::{read_word, wait_for_verb};
use crate::layout::{GROUP_NODES, NODE_BYTES, NodeId, Pointer};
use crate::table::{NodeState, Table, TableEntry};

const CHUNK_NODES: usize = 64;
const LOCK_WORDS_BYTES: usize = GROUP_NODES as usize * WORD_BYTES;
/// Tells a group marker from a lease id.
const MARKER_BIT: u64 = 1 << 63;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum GroupState {
    Complete,
    /// A live lease is copying the group.
    Locked,
    Unlocked,
}

pub(super) struct GroupCopy<'a> {
    pub(super) lease: &'a Lease,
    pub(super) lease_tables: &'a LeaseTables,
    pub(super) transfer: &'a Transfer,
    /// The first node of the group.
    pub(super) table: NodeId,
}

impl GroupCopy<'_> {
    pub(super) async fn read_state(&self) -> Result<GroupState, JoinError> {
        let link = self.get_link(self.transfer.target);
        self.decode_state(read_word(link, self.locate_copy_word()).await?).await
    }

    /// Fills the group unless it is complete. Returns `false` if a live lease is doing that.
    pub(super) async fn complete_group(&self) -> Result<bool, JoinError> {
        let (lease, link) = (self.lease, self.get_link(self.transfer.target));
        let mut expected_word = 0;
        let table = loop {
            let swap = link.compare_and_swap(self.locate_copy_word(), expected_word, lease.id.0);
            // If the swap succeeds, the group took no write before it, so this read needs no lock.
            let table = self.read_table().await?;
            let word = wait_for_verb(link, swap).await?.get_word(0);
            if word == expected_word {
                break table;
            }
            match self.decode_state(word).await? {
                // Writes have resumed, and a second copy would overwrite them.
                GroupState::Complete if !lease.fabric.has_bug(SeededBug("copy-complete-group")) => {
                    return Ok(true);
                }
                GroupState::Locked => return Ok(false),
                _ => expected_word = word,
            }
            if let Some(holder) = decode_holder(word) {
                lease.fabric.count_event("copy_lock_stolen");
                let revoke = Call::Revoke { lease: holder };
                try_join_all(lease.links.iter().map(|link| send_call(link, &revoke))).await?;
            }
        };
        self.post_content(table).await?;
        let marker = link.write_word(self.locate_copy_word(), self.get_marker());
        wait_for_verb(link, marker).await.map(|_| true)
    }

    fn get_marker(&self) -> u64 {
        self.transfer.get_marker() | MARKER_BIT
    }

    async fn decode_state(&self, word: u64) -> Result<GroupState, JoinError> {
        Ok(match decode_holder(word) {
            _ if word == self.get_marker() => GroupState::Complete,
            Some(holder) if self.lease_tables.check_live(holder).await? => GroupState::Locked,
            _ => GroupState::Unlocked,
        })
    }

    fn locate_copy_word(&self) -> Address {
        self.lease.configuration.geometry.locate_copy_word(self.transfer.target.extent, self.table)
    }

    fn get_link(&self, replica: Replica) -> &Link {
        &self.lease.links[replica.get_member_index()]
    }

    fn get_source(&self) -> Replica {
        self.lease.configuration.shards[self.transfer.shard].primary
    }

    async fn read_nodes(&self, first: NodeId, node_count: usize) -> Result<ReplyData, JoinError> {
        let (source, geometry) = (self.get_source(), self.lease.configuration.geometry);
        let (link, address) = (self.get_link(source), geometry.locate_image(source.extent, first));
        wait_for_verb(link, link.read(address, node_count * NODE_BYTES)).await
    }

    /// Returns the table that the target gets.
    async fn read_table(&self) -> Result<Table, JoinError> {
        let (fabric, mut table) = (&self.lease.fabric, Table::default());
        match self.transfer.purpose {
            Purpose::Replicate | Purpose::Move(_) => {
                table = Table::decode(&self.read_nodes(self.table, 1).await?);
            }
            // Pointers to the lost nodes remain in other nodes and in caches, and dirty extents may
            // hold their images. So the nodes of a reset shard start at a random generation.
            Purpose::Reset if !fabric.has_bug(SeededBug("reuse-generations")) => {
                let generation = 1 + fabric.choose_index(Pointer::MAX_GENERATION as usize) as u32;
                let entry = TableEntry { generation, state: NodeState::Free };
                Table::list_nodes(self.table).for_each(|node| table.set_entry(node, entry));
            }
            Purpose::Reset | Purpose::Clear => {}
        }
        Ok(table)
    }

    /// Posts the writes that give the target `table`, the nodes of the source, and zero lock words.
    async fn post_content(&self, table: Table) -> Result<(), JoinError> {
        let (fabric, geometry) = (&self.lease.fabric, self.lease.configuration.geometry);
        let Transfer { purpose, target, is_dirty, .. } = *self.transfer;
        let link = self.get_link(target);
        // No pointer leads to an unused node, and a checksum is bound to its pointer. So of the old
        // content of an extent, only the tables and the lock words could be taken for the shard's.
        let is_dirty = is_dirty && !fabric.has_bug(SeededBug("skip-zeroing"));
        if is_dirty || table != Table::default() {
            link.write(geometry.locate_image(target.extent, self.table), table.as_bytes());
        }
        if is_dirty {
            fabric.count_event("dirty_extent_zeroed");
            link.write(geometry.locate_lock(target.extent, self.table), &[0; LOCK_WORDS_BYTES]);
        }
        if matches!(purpose, Purpose::Replicate | Purpose::Move(_)) {
            // A freed node counts, since a stale pointer may still lead to it.
            let is_used = |node: &NodeId| table.get_entry(*node).generation != 0;
            self.post_copies(target, Table::list_nodes(self.table).filter(is_used)).await?;
        }
        if purpose == Purpose::Move(Role::Primary)
            && !fabric.has_bug(SeededBug("move-without-rollback"))
        {
            self.roll_back_locked_nodes().await?;
        }
        Ok(())
    }

    /// Reads `nodes`, which ascend, from the source and posts their writes to `replica`.
    async fn post_copies(
        &self,
        replica: Replica,
        nodes: impl Iterator<Item = NodeId>,
    ) -> Result<(), JoinError> {
        let copy_chunk = async |chunk: &[NodeId]| {
            let address = self.lease.configuration.geometry.locate_image(replica.extent, chunk[0]);
            self.get_link(replica).write(address, &self.read_nodes(chunk[0], chunk.len()).await?);
            Ok(())
        };
        let nodes: Vec<_> = nodes.collect();
        let chunks = nodes.chunk_by(|a, b| a.0 + 1 == b.0).flat_map(|run| run.chunks(CHUNK_NODES));
        try_join_all(chunks.map(copy_chunk)).await.map(drop)
    }

    /// The locks of a shard vanish with its old primary, and with them the record of which nodes
    /// may differ between the replicas. So each locked node is rolled back first.
    async fn roll_back_locked_nodes(&self) -> Result<(), JoinError> {
        let (source, configuration) = (self.get_source(), &self.lease.configuration);
        let address = configuration.geometry.locate_lock(source.extent, self.table);
        let link = self.get_link(source);
        let words = wait_for_verb(link, link.read(address, LOCK_WORDS_BYTES)).await?;
        if words.iter().all(|&byte| byte == 0) {
            return Ok(());
        }
        self.lease.fabric.count_event("move_rolled_back_locks");
        let indexes = (0..GROUP_NODES).filter(|&index| words.get_word(index as usize) != 0);
        let backup = configuration.shards[self.transfer.shard].backup;
        self.post_copies(backup, indexes.map(|index| NodeId(self.table.0 + index))).await?;
        let link = self.get_link(backup);
        wait_for_verb(link, link.ping()).await.map(drop)
    }
}

fn decode_holder(word: u64) -> Option<LeaseId> {
    (word != 0 && word & MARKER_BIT == 0).then_some(LeaseId(word))
}
