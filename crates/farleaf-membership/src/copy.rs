//! Fills one allocation group in the target extent of a transfer.
//!
//! The target extent has a *copy word* for each group. It holds the lease of the copier, and then the
//! group marker of the transfer. Any other value is left from an earlier transfer. A recovery may still need
//! the earlier marker of a readmitted member, so the copier saves it in the clean word, which is unused until
//! the group is complete.
//!
//! A new backup is filled from the primary, which does not change meanwhile: a group takes no new images until it is
//! filled, and the leases of earlier epochs have ended on every member. A rollback may write to the backup
//! concurrently, but it writes the same bytes as the copy.
//!
//! A [mirror](Mirror) is filled from the backup, while that takes writes.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;

use farleaf_fabric::control::Call;
use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{Address, LeaseId, Link, ReplyData, SeededBug};
use farleaf_layout::lock_word::{WRITTEN, get_lock_holder};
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
/// The copiers of all mirrors share the link of one target, and each takes it for silent until it has answered a frame.
const MIRROR_FRAME_NODES: usize = 16;
pub(super) const LOCK_WORDS_BYTES: usize = GROUP_NODES as usize * WORD_BYTES;
/// Tells a group marker from a lease id.
const MARKER_BIT: u64 = 1 << 63;

/// A third replica of a shard, which gets every write to the backup.
///
/// Before it reads a group from the backup, the copier *announces* that in the copy word of the backup. A writer
/// reads that word after each write to the backup. If it finds no announcement, the copy will include the write.
/// Otherwise the writer waits until the group is complete, and then repeats its write on the mirror.
#[derive(Clone, Copy)]
pub struct Mirror {
    /// The extent.
    pub replica: Replica,
    /// The value of an announcement.
    pub announcement: u64,
}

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
        let link = get_link(self.lease, self.transfer.target);
        self.decode_state(read_word(link, self.locate_copy_word()).await?).await
    }

    /// Revokes the lease that is copying the group, unless it has a session.
    pub(super) async fn revoke_command(&self) -> Result<(), JoinError> {
        let link = get_link(self.lease, self.transfer.target);
        let word = read_word(link, self.locate_copy_word()).await?;
        let holder = decode_holder(word).filter(|_| word != get_group_marker(self.transfer));
        let table = self.lease_tables.get_table(0).await?;
        if table.leases.iter().any(|it| Some(it.id) == holder && !it.is_retained) {
            self.displace_copy_word(word).await?;
        }
        Ok(())
    }

    pub(super) async fn check_complete(&self) -> Result<bool, JoinError> {
        let link = get_link(self.lease, self.transfer.target);
        Ok(read_word(link, self.locate_copy_word()).await? == get_group_marker(self.transfer))
    }

    /// Fills the group unless it is complete, and returns the number of copied nodes. Returns `None` if another
    /// copier has its copy word.
    pub(super) async fn complete_group(&self) -> Result<Option<usize>, JoinError> {
        let (lease, link) = (self.lease, get_link(self.lease, self.transfer.target));
        let (marker, mut expected_word) = (get_group_marker(self.transfer), 0);
        self.announce_copy();
        let table = loop {
            let swap = link.compare_and_swap(self.locate_copy_word(), expected_word, lease.id.0);
            // If the swap succeeds, the target took no write before it, so this read needs no lock.
            let table = self.read_table().await?;
            let word = wait_for_verb(link, swap).await?.get_word(0);
            if word == expected_word {
                break table;
            }
            match self.decode_state(word).await? {
                // Writes have resumed, and a second copy would overwrite them.
                GroupState::Complete if !lease.fabric.has_bug(SeededBug("copy-complete-group")) => {
                    return Ok(Some(0));
                }
                GroupState::Locked => return Ok(None),
                _ => expected_word = word,
            }
            self.displace_copy_word(word).await?;
        };
        // Each waiting writer would otherwise lose a round trip to a mark.
        let is_backup = self.transfer.purpose == Purpose::Replicate;
        let marked_nodes = if is_backup { self.get_range() } else { 0..0 };
        let lock_words = list_lock_words(lease, self.get_source(), marked_nodes);
        let (lock_words, node_count) = try_join(lock_words, self.post_content(table)).await?;
        self.post_written_flags(&lock_words);
        let swap = link.compare_and_swap(self.locate_copy_word(), lease.id.0, marker);
        // Another copier revokes this lease before it takes the word.
        if ![lease.id.0, marker].contains(&wait_for_verb(link, swap).await?.get_word(0)) {
            return Ok(None);
        }
        post_mark_removals(lease, lock_words);
        Ok(Some(node_count))
    }

    /// Flags the nodes with a lock or a mark among `lock_words` on a tracked target, so that a catch-up copies them. A
    /// lease of release 0.5.0 has left no mark on the stale backup, and no rollback follows the mark that replaces its lock.
    fn post_written_flags(&self, lock_words: &[(NodeId, u64)]) {
        let (configuration, Transfer { shard, target, .. }) =
            (&self.lease.configuration, *self.transfer);
        if !lock_words.is_empty()
            && configuration.find_backup_removal(shard).is_some()
            && configuration.list_tracked_shards()[shard]
        {
            for &(node, _) in lock_words.iter().filter(|&&(_, word)| word != WRITTEN) {
                let address = configuration.geometry.locate_lock(target.extent, node);
                get_link(self.lease, target).compare_and_swap(address, 0, WRITTEN);
            }
        }
    }

    /// Posts the announcement of a mirror, which precedes every read of its source.
    fn announce_copy(&self) {
        if self.transfer.is_mirror() {
            let (source, geometry) = (self.get_source(), self.lease.configuration.geometry);
            let address = geometry.locate_copy_word(source.extent, self.table);
            get_link(self.lease, source).write_word(address, get_group_marker(self.transfer));
        }
    }

    /// Prepares the swap that replaces `word`, which an ended lease or an earlier transfer has left.
    async fn displace_copy_word(&self, word: u64) -> Result<(), JoinError> {
        let Lease { fabric, configuration, links, .. } = self.lease;
        let Transfer { purpose, target, .. } = *self.transfer;
        if let Some(holder) = decode_holder(word) {
            fabric.count_event("copy_lock_stolen");
            let revoke = Call::Revoke { lease: holder };
            try_join_all(links.iter().map(|link| send_call(link, &revoke))).await?;
        } else if word != 0 && purpose == Purpose::Replicate {
            let address = configuration.geometry.locate_clean_word(target.extent, self.table);
            get_link(self.lease, target).write_word(address, word);
        }
        Ok(())
    }

    fn get_source(&self) -> Replica {
        // A staged shard has no source.
        match self.lease.configuration.shards.get(self.transfer.shard) {
            Some(shard) if self.transfer.is_mirror() => shard.backup,
            shard => shard.map_or(self.transfer.target, |it| it.primary),
        }
    }

    fn get_range(&self) -> Range<u32> {
        self.table.0..self.table.0 + GROUP_NODES
    }

    async fn decode_state(&self, word: u64) -> Result<GroupState, JoinError> {
        Ok(match decode_holder(word) {
            _ if word == get_group_marker(self.transfer) => GroupState::Complete,
            Some(holder) if self.lease_tables.check_live(holder).await? => GroupState::Locked,
            _ => GroupState::Unlocked,
        })
    }

    fn locate_copy_word(&self) -> Address {
        self.lease.configuration.geometry.locate_copy_word(self.transfer.target.extent, self.table)
    }

    /// Returns the table that the target gets, or `None` if it catches up.
    async fn read_table(&self) -> Result<Option<Table>, JoinError> {
        let (fabric, mut table) = (&self.lease.fabric, Table::default());
        match self.transfer.purpose {
            Purpose::CatchUp => return Ok(None),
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
            _ => {
                table =
                    Table::decode(&read_nodes(self.lease, self.get_source(), &[self.table]).await?)
            }
        }
        Ok(Some(table))
    }

    /// Returns the nodes in which a stale target may differ from the backup, and whether that target has a lock word.
    ///
    /// Each commit since the eviction has left a word on the backup. One that was in flight at the eviction has left its
    /// lock on the target if that was the primary, and otherwise its mark.
    async fn list_changed_nodes(&self) -> Result<(Vec<NodeId>, bool), JoinError> {
        let list_words = async |replica, bug| match self.lease.fabric.has_bug(bug) {
            true => Ok(Vec::new()),
            false => list_lock_words(self.lease, replica, self.get_range()).await,
        };
        let (written, interrupted) = futures::try_join!(
            list_words(self.get_source(), SeededBug("catch-up-ignores-later-commits")),
            list_words(self.transfer.target, SeededBug("catch-up-ignores-interrupted-commits"))
        )?;
        let nodes: BTreeSet<_> =
            written.iter().chain(&interrupted).map(|&(node, _)| node).collect();
        Ok((Vec::from_iter(nodes), !interrupted.is_empty()))
    }

    fn create_empty_table(&self, generation: u32) -> Table {
        let (mut table, entry) =
            (Table::default(), TableEntry { generation, state: NodeState::Free });
        Table::list_nodes(self.table).for_each(|node| table.set_entry(node, entry));
        table
    }

    /// Posts the writes that make the target equal to the source, and returns the number of copied nodes.
    async fn post_content(&self, table: Option<Table>) -> Result<usize, JoinError> {
        let Lease { fabric, configuration, .. } = self.lease;
        let Transfer { purpose, target, is_dirty, .. } = *self.transfer;
        let is_dirty = is_dirty && !fabric.has_bug(SeededBug("skip-zeroing"));
        table.as_ref().inspect(|table| self.post_table(table, is_dirty));
        let (nodes, has_lock_words) = match table {
            None => self.list_changed_nodes().await?,
            Some(_) if matches!(purpose, Purpose::Reset | Purpose::Clear) => (Vec::new(), is_dirty),
            Some(table) => (list_used_nodes(self.table, &table), is_dirty),
        };
        let zero_lock_words = || {
            fabric.count_event("dirty_extent_zeroed");
            let address = configuration.geometry.locate_lock(target.extent, self.table);
            get_link(self.lease, target).write(address, &[0; LOCK_WORDS_BYTES]);
        };
        if has_lock_words && fabric.has_bug(SeededBug("zero-lock-words-first")) {
            zero_lock_words();
        }
        match matches!(purpose, Purpose::Mirror(_)) {
            true => post_mirror_copies(self.lease, self.get_source(), target, &nodes).await?,
            false => post_copies(self.lease, self.get_source(), &[target], &nodes).await?,
        }
        // Until the nodes are copied, the lock words of a returning member tell which of them may have diverged.
        if has_lock_words {
            zero_lock_words();
        }
        Ok(nodes.len())
    }

    /// Posts `table` to the target, and erases the nodes to which stale pointers may lead.
    fn post_table(&self, table: &Table, is_dirty: bool) {
        let (fabric, geometry) = (&self.lease.fabric, self.lease.configuration.geometry);
        let Transfer { purpose, target, .. } = *self.transfer;
        let link = get_link(self.lease, target);
        // No pointer leads to an unused node, and a checksum is bound to its pointer. So of the old
        // content of an extent, only the tables and the lock words could be taken for the shard's.
        if is_dirty || *table != Table::default() {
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
    }
}

/// Returns the tables of the groups that `transfer` has not completed.
pub(super) async fn list_incomplete_groups(
    lease: &Lease,
    transfer: &Transfer,
) -> Result<Vec<NodeId>, JoinError> {
    let Transfer { shard, target, .. } = *transfer;
    let (geometry, link) = (lease.configuration.geometry, get_link(lease, target));
    let address = geometry.locate_copy_word(target.extent, geometry.get_first_node(shard));
    let tables = get_shard_range(lease, shard).step_by(GROUP_NODES as usize).map(NodeId);
    let words = wait_for_verb(link, link.read(address, tables.len() * WORD_BYTES)).await?;
    let is_incomplete =
        |&(index, _): &(usize, _)| words.get_word(index) != get_group_marker(transfer);
    Ok(tables.enumerate().filter(is_incomplete).map(|(_, table)| table).collect())
}

/// Removes the marks that failed copiers have left on the primary of `shard`. Every group must be copied.
pub(super) async fn remove_commit_marks(lease: &Lease, shard: usize) -> Result<(), JoinError> {
    let primary = lease.configuration.shards[shard].primary;
    post_mark_removals(lease, list_shard_locks(lease, shard, primary).await?);
    Ok(())
}

/// Posts the removal of those `lock_words` on primaries that are left from their time as backups. Their groups must be copied.
fn post_mark_removals(lease: &Lease, lock_words: Vec<(NodeId, u64)>) {
    for (node, mark) in lock_words.into_iter().filter(|it| get_lock_holder(it.1).is_none()) {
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

fn get_shard_range(lease: &Lease, shard: usize) -> Range<u32> {
    let geometry = lease.configuration.geometry;
    geometry.get_first_node(shard).0..geometry.get_first_node(shard + 1).0
}

/// Returns the lock words on `replica` of `shard` that are not 0, in the order of their nodes.
pub(super) async fn list_shard_locks(
    lease: &Lease,
    shard: usize,
    replica: Replica,
) -> Result<Vec<(NodeId, u64)>, JoinError> {
    list_lock_words(lease, replica, get_shard_range(lease, shard)).await
}

/// Returns the lock words on `replica` that are not 0, in the order of `nodes`, which are a group or a shard.
async fn list_lock_words(
    lease: &Lease,
    replica: Replica,
    nodes: Range<u32>,
) -> Result<Vec<(NodeId, u64)>, JoinError> {
    let (geometry, link) = (lease.configuration.geometry, get_link(lease, replica));
    let node_count = nodes.len().clamp(1, CHUNK_NODES * NODE_BYTES / WORD_BYTES) as u32;
    let mut lock_words = Vec::new();
    for start in nodes.step_by(node_count as usize) {
        let address = geometry.locate_lock(replica.extent, NodeId(start));
        let words =
            wait_for_verb(link, link.read(address, node_count as usize * WORD_BYTES)).await?;
        let get_word = |index: u32| (NodeId(start + index), words.get_word(index as usize));
        lock_words.extend((0..node_count).map(get_word).filter(|it| it.1 != 0));
    }
    Ok(lock_words)
}

/// Reads `nodes`, which ascend, from `source` and posts their writes to each of `targets`.
pub(super) async fn post_copies(
    lease: &Lease,
    source: Replica,
    targets: &[Replica],
    nodes: &[NodeId],
) -> Result<(), JoinError> {
    let copy_chunk = async |chunk: &[NodeId]| {
        let images = read_nodes(lease, source, chunk).await?;
        for &target in targets {
            let address = lease.configuration.geometry.locate_image(target.extent, chunk[0]);
            get_link(lease, target).write(address, &images);
        }
        Ok(())
    };
    try_join_all(split_chunks(nodes).map(copy_chunk)).await.map(drop)
}

/// As [`post_copies`], in frames of [`MIRROR_FRAME_NODES`].
async fn post_mirror_copies(
    lease: &Lease,
    source: Replica,
    target: Replica,
    nodes: &[NodeId],
) -> Result<(), JoinError> {
    let (link, posted_count) = (get_link(lease, target), Cell::new(0));
    let copy_chunk = async |chunk: &[NodeId]| {
        let images = read_nodes(lease, source, chunk).await?;
        for (run, images) in
            chunk.chunks(MIRROR_FRAME_NODES).zip(images.chunks(MIRROR_FRAME_NODES * NODE_BYTES))
        {
            if posted_count.get() + run.len() > MIRROR_FRAME_NODES {
                link.start_frame();
                posted_count.set(0);
            }
            posted_count.update(|count| count + run.len());
            link.write(lease.configuration.geometry.locate_image(target.extent, run[0]), images);
        }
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

/// Reads the consecutive `nodes` from `source`.
async fn read_nodes(
    lease: &Lease,
    source: Replica,
    nodes: &[NodeId],
) -> Result<ReplyData, JoinError> {
    let address = lease.configuration.geometry.locate_image(source.extent, nodes[0]);
    let link = get_link(lease, source);
    wait_for_verb(link, link.read(address, nodes.len() * NODE_BYTES)).await
}

pub(super) fn get_link(lease: &Lease, replica: Replica) -> &Link {
    &lease.links[replica.get_member_index()]
}

pub(super) fn get_group_marker(transfer: &Transfer) -> u64 {
    transfer.get_marker() | MARKER_BIT
}

fn decode_holder(word: u64) -> Option<LeaseId> {
    (word != 0 && word & MARKER_BIT == 0).then_some(LeaseId(word))
}
