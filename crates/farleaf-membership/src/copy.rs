//! Fills one allocation group in the target extent of a transfer.
//!
//! The source does not change meanwhile: a group takes no new images until it is filled, and the
//! leases of earlier epochs have ended on every member. A rollback may write to the backup
//! concurrently, but it writes the same bytes as the copy. A precopy is the exception: a writer first
//! marks the group as dirty, which makes the move copy it again.
//!
//! The target extent has a *copy word* for each group. It holds the lease of the copier, and then the
//! group marker of the transfer. Any other value is left from an earlier transfer. A recovery may still need
//! the earlier marker of a readmitted member, so the copier saves it in the clean word, which is unused until
//! the group is complete.

use std::ops::Range;

use farleaf_fabric::control::Call;
use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{Address, LeaseId, Link, ReplyData, SeededBug};
use farleaf_layout::lock_word::is_commit_mark;
use farleaf_layout::table::{NodeState, Table, TableEntry};
use farleaf_layout::{GROUP_NODES, NODE_BYTES, NodeId, Pointer};
use futures::future::{try_join, try_join_all};

use super::configuration::{Purpose, Replica, Transfer};
use super::contact::send_call;
use super::error::JoinError;
use super::lease::Lease;
use super::lease_tables::LeaseTables;
use super::metadata::{read_word, wait_for_verb};

pub(super) const CHUNK_NODES: usize = 64;
pub(super) const LOCK_WORDS_BYTES: usize = GROUP_NODES as usize * WORD_BYTES;
/// Tells a group marker from a lease id.
const MARKER_BIT: u64 = 1 << 63;
/// Turns the group marker of a precopy into the mark of a writer.
const DIRTY_BIT: u64 = 1 << 14;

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
    /// Returns [`GroupState::Complete`] if the group may take writes.
    pub(super) async fn request_writes(&self) -> Result<GroupState, JoinError> {
        let link = get_link(self.lease, self.transfer.target);
        if self.transfer.is_precopy() {
            if !self.lease.fabric.has_bug(SeededBug("skip-dirty-mark")) {
                let mark = get_group_marker(self.transfer) | DIRTY_BIT;
                wait_for_verb(link, link.write_word(self.locate_copy_word(), mark)).await?;
            }
            return Ok(GroupState::Complete);
        }
        self.decode_state(read_word(link, self.locate_copy_word()).await?).await
    }

    /// Fills the group unless it is complete. Returns `false` if another copier has its copy word.
    pub(super) async fn complete_group(&self) -> Result<bool, JoinError> {
        let (lease, link) = (self.lease, get_link(self.lease, self.transfer.target));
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
            if word & MARKER_BIT != 0 && self.transfer.purpose == Purpose::Replicate {
                let geometry = lease.configuration.geometry;
                link.write_word(
                    geometry.locate_clean_word(self.transfer.target.extent, self.table),
                    word,
                );
            } else if let Some(holder) = decode_holder(word) {
                lease.fabric.count_event("copy_lock_stolen");
                let revoke = Call::Revoke { lease: holder };
                try_join_all(lease.links.iter().map(|link| send_call(link, &revoke))).await?;
            }
        };
        // Each waiting writer would otherwise lose a round trip to a mark.
        let nodes = self.table.0..self.table.0 + GROUP_NODES;
        let marked_nodes = if self.transfer.purpose == Purpose::Replicate { nodes } else { 0..0 };
        let (lock_words, ()) =
            try_join(list_lock_words(lease, marked_nodes), self.post_content(table)).await?;
        let marker = get_group_marker(self.transfer);
        let swap = link.compare_and_swap(self.locate_copy_word(), lease.id.0, marker);
        let word = wait_for_verb(link, swap).await?.get_word(0);
        // A writer may have marked a precopy as dirty. Another copier revokes this lease before it takes the word.
        if word != lease.id.0 && !is_complete(self.transfer, word) {
            return Ok(false);
        }
        post_mark_removals(lease, lock_words);
        Ok(true)
    }

    async fn decode_state(&self, word: u64) -> Result<GroupState, JoinError> {
        Ok(match decode_holder(word) {
            _ if is_complete(self.transfer, word) => GroupState::Complete,
            Some(holder) if self.lease_tables.check_live(holder).await? => GroupState::Locked,
            _ => GroupState::Unlocked,
        })
    }

    fn locate_copy_word(&self) -> Address {
        self.lease.configuration.geometry.locate_copy_word(self.transfer.target.extent, self.table)
    }

    /// Returns the table that the target gets.
    async fn read_table(&self) -> Result<Table, JoinError> {
        let (fabric, mut table) = (&self.lease.fabric, Table::default());
        match self.transfer.purpose {
            Purpose::Replicate | Purpose::Precopy(_) | Purpose::Move(_) => {
                table = Table::decode(&read_nodes(self.lease, self.table, 1).await?);
            }
            // Pointers to the lost nodes remain in other nodes and in caches. So the nodes of a reset
            // shard start at a random generation.
            Purpose::Reset if !fabric.has_bug(SeededBug("reuse-generations")) => {
                let generation = 1 + fabric.choose_index(Pointer::MAX_GENERATION as usize) as u32;
                table = self.create_empty_table(generation);
            }
            Purpose::Clear if !fabric.has_bug(SeededBug("reuse-generations")) => {
                let generation = self.lease.configuration.get_renewed_generation(self.transfer);
                table = self.create_empty_table(generation.unwrap_or(0));
            }
            Purpose::Reset | Purpose::Clear => {}
        }
        Ok(table)
    }

    fn create_empty_table(&self, generation: u32) -> Table {
        let (mut table, entry) =
            (Table::default(), TableEntry { generation, state: NodeState::Free });
        Table::list_nodes(self.table).for_each(|node| table.set_entry(node, entry));
        table
    }

    /// Posts the writes that give the target `table`, the nodes of the source, and zero lock words.
    async fn post_content(&self, table: Table) -> Result<(), JoinError> {
        let (fabric, geometry) = (&self.lease.fabric, self.lease.configuration.geometry);
        let Transfer { purpose, target, is_dirty, .. } = *self.transfer;
        let link = get_link(self.lease, target);
        // No pointer leads to an unused node, and a checksum is bound to its pointer. So of the old
        // content of an extent, only the tables and the lock words could be taken for the shard's.
        let is_dirty = is_dirty && !fabric.has_bug(SeededBug("skip-zeroing"));
        if is_dirty || table != Table::default() {
            link.write(geometry.locate_image(target.extent, self.table), table.as_bytes());
        }
        // Pointers do lead to the nodes of a lost or removed shard, and the extent may have held that shard before.
        let has_stale_pointers = purpose == Purpose::Reset
            || self.lease.configuration.get_renewed_generation(self.transfer).is_some();
        let keeps_images = fabric.has_bug(SeededBug("keep-reset-images"))
            || fabric.has_bug(SeededBug("keep-cache-and-reset-images"));
        if is_dirty && has_stale_pointers && !keeps_images {
            for node in Table::list_nodes(self.table) {
                link.write(geometry.locate_image(target.extent, node), &[0; NODE_BYTES]);
            }
        }
        if !matches!(purpose, Purpose::Reset | Purpose::Clear) {
            post_copies(self.lease, target, &list_used_nodes(self.table, &table)).await?;
        }
        // Until its nodes are copied, the locks on a readmitted primary tell which of them may have diverged.
        if is_dirty {
            fabric.count_event("dirty_extent_zeroed");
            link.write(geometry.locate_lock(target.extent, self.table), &[0; LOCK_WORDS_BYTES]);
        }
        Ok(())
    }
}

/// Returns the tables of the groups that `transfer` has not completed.
pub(super) async fn list_incomplete_groups(
    lease: &Lease,
    transfer: &Transfer,
) -> Result<Vec<NodeId>, JoinError> {
    let (geometry, target) = (lease.configuration.geometry, transfer.target);
    let (first, link) = (geometry.get_first_node(transfer.shard), get_link(lease, target));
    let group_count = geometry.get_shard_nodes() / GROUP_NODES;
    let read = link
        .read(geometry.locate_copy_word(target.extent, first), group_count as usize * WORD_BYTES);
    let words = wait_for_verb(link, read).await?;
    let indexes =
        (0..group_count).filter(|&it| !is_complete(transfer, words.get_word(it as usize)));
    Ok(indexes.map(|index| NodeId(first.0 + index * GROUP_NODES)).collect())
}

/// The locks of a shard vanish with its old primary, and with them the record of which nodes may differ
/// between the replicas. So each locked node is rolled back before a move. No write may start meanwhile.
pub(super) async fn roll_back_locked_nodes(lease: &Lease, shard: usize) -> Result<(), JoinError> {
    let locked: Vec<_> = list_lock_words(lease, get_shard_range(lease, shard))
        .await?
        .iter()
        .map(|it| it.0)
        .collect();
    if !locked.is_empty() {
        lease.fabric.count_event("move_rolled_back_locks");
        let backup = lease.configuration.shards[shard].backup;
        post_copies(lease, backup, &locked).await?;
        let link = get_link(lease, backup);
        wait_for_verb(link, link.ping()).await?;
    }
    Ok(())
}

/// Removes the marks that failed copiers have left on the primary of `shard`. Every group must be copied.
pub(super) async fn remove_commit_marks(lease: &Lease, shard: usize) -> Result<(), JoinError> {
    post_mark_removals(lease, list_lock_words(lease, get_shard_range(lease, shard)).await?);
    Ok(())
}

/// Posts the removal of the marks among `lock_words`, which are on primaries. Their groups must be copied.
fn post_mark_removals(lease: &Lease, lock_words: Vec<(NodeId, u64)>) {
    for (node, mark) in lock_words.into_iter().filter(|it| is_commit_mark(it.1)) {
        let primary = get_primary(lease, node);
        let (link, address) = (
            get_link(lease, primary),
            lease.configuration.geometry.locate_lock(primary.extent, node),
        );
        link.compare_and_swap(address, mark, 0);
        link.expedite();
    }
}

fn get_primary(lease: &Lease, node: NodeId) -> Replica {
    lease.configuration.shards[lease.configuration.geometry.get_shard(node)].primary
}

pub(super) fn get_shard_range(lease: &Lease, shard: usize) -> Range<u32> {
    let geometry = lease.configuration.geometry;
    geometry.get_first_node(shard).0..geometry.get_first_node(shard + 1).0
}

/// Returns the lock words on the primary that are not 0, in the order of `nodes`, which are a group or a shard.
pub(super) async fn list_lock_words(
    lease: &Lease,
    nodes: Range<u32>,
) -> Result<Vec<(NodeId, u64)>, JoinError> {
    let (geometry, primary) =
        (lease.configuration.geometry, get_primary(lease, NodeId(nodes.start)));
    let link = get_link(lease, primary);
    let node_count = nodes.len().clamp(1, CHUNK_NODES * NODE_BYTES / WORD_BYTES) as u32;
    let mut lock_words = Vec::new();
    for start in nodes.step_by(node_count as usize) {
        let address = geometry.locate_lock(primary.extent, NodeId(start));
        let words =
            wait_for_verb(link, link.read(address, node_count as usize * WORD_BYTES)).await?;
        let get_word = |index: u32| (NodeId(start + index), words.get_word(index as usize));
        lock_words.extend((0..node_count).map(get_word).filter(|it| it.1 != 0));
    }
    Ok(lock_words)
}

/// Reads `nodes`, which ascend, from their primary and posts their writes to `replica`.
async fn post_copies(lease: &Lease, replica: Replica, nodes: &[NodeId]) -> Result<(), JoinError> {
    let copy_chunk = async |chunk: &[NodeId]| {
        let address = lease.configuration.geometry.locate_image(replica.extent, chunk[0]);
        get_link(lease, replica).write(address, &read_nodes(lease, chunk[0], chunk.len()).await?);
        Ok(())
    };
    try_join_all(split_chunks(nodes).map(copy_chunk)).await.map(drop)
}

/// Returns the nodes that `table`, the image of `table_node`, has ever allocated. A freed node counts,
/// since a stale pointer may still lead to it.
pub(super) fn list_used_nodes(table_node: NodeId, table: &Table) -> Vec<NodeId> {
    Table::list_nodes(table_node).filter(|&node| table.get_entry(node).generation != 0).collect()
}

/// Splits `nodes`, which ascend, into runs of consecutive nodes that one verb copies.
pub(super) fn split_chunks(nodes: &[NodeId]) -> impl Iterator<Item = &[NodeId]> {
    nodes.chunk_by(|a, b| a.0 + 1 == b.0).flat_map(|run| run.chunks(CHUNK_NODES))
}

async fn read_nodes(
    lease: &Lease,
    first: NodeId,
    node_count: usize,
) -> Result<ReplyData, JoinError> {
    let geometry = lease.configuration.geometry;
    let primary = get_primary(lease, first);
    let (link, address) = (get_link(lease, primary), geometry.locate_image(primary.extent, first));
    wait_for_verb(link, link.read(address, node_count * NODE_BYTES)).await
}

fn get_link(lease: &Lease, replica: Replica) -> &Link {
    &lease.links[replica.get_member_index()]
}

pub(super) fn get_group_marker(transfer: &Transfer) -> u64 {
    transfer.get_marker() | MARKER_BIT
}

/// Returns whether the copy `word` of a group leaves no work to `transfer`.
fn is_complete(transfer: &Transfer, word: u64) -> bool {
    let other_marker = match transfer.purpose {
        Purpose::Precopy(_) => Some(get_group_marker(transfer) | DIRTY_BIT),
        Purpose::Move(role) => {
            Some(get_group_marker(&Transfer { purpose: Purpose::Precopy(role), ..*transfer }))
        }
        _ => None,
    };
    word == get_group_marker(transfer) || Some(word) == other_marker
}

fn decode_holder(word: u64) -> Option<LeaseId> {
    (word != 0 && word & MARKER_BIT == 0).then_some(LeaseId(word))
}
