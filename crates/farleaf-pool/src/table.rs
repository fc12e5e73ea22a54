//! The format of an allocation table.
//!
//! Word 0 counts the nodes that are not free, and in its high half those that are claimed, so that a search for
//! free nodes reads one word per table. Word 1 has the epoch of the last reset, and in its high half the removal epoch and a flag. Node `i` of the group has its generation and its
//! state at byte `16 * i`.
//! The high half of the generation word of an uncertain node has the tag of its lock holder and a flag. A table of zeros is valid and describes nodes that were never used.

use farleaf_fabric::{Epoch, LeaseId};

use crate::layout::{GROUP_NODES, NODE_BYTES, NodeId, Pointer};

/// Size of one entry.
pub const ENTRY_BYTES: usize = 16;
/// Nodes of a group that can be allocated.
pub const GROUP_CAPACITY: u32 = GROUP_NODES - 1;

/// The flag beside the removal epoch. See [`Table::is_from_former_backup`].
const FORMER_BACKUP_BIT: u32 = 1 << 31;
/// The flag beside the tag of a lock holder. See [`Table::was_in_use`].
const IN_USE_BIT: u32 = 1 << 31;

const _: () = assert!(GROUP_NODES as usize * ENTRY_BYTES == NODE_BYTES);

/// Who is responsible for a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeState {
    /// Any worker may claim the node.
    Free,
    /// The node is linked.
    InUse,
    /// The node may or may not be linked. The lease, or its recoverer, settles which.
    Claimed(LeaseId),
}

impl NodeState {
    /// The state in which a recovery restores a node that has every acknowledged write, and may differ from
    /// what readers have seen by one unacknowledged commit. No session sees it.
    pub const UNCERTAIN: Self = Self::Claimed(LeaseId(3));
}

/// A hash of a lease id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeaseTag(u32);

impl From<LeaseId> for LeaseTag {
    fn from(id: LeaseId) -> Self {
        Self((id.0 ^ id.0 >> 32) as u32 & !IN_USE_BIT)
    }
}

/// The allocation state of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TableEntry {
    /// The generation of the latest claim, or 0 if the node was never used.
    pub generation: u32,
    /// The state.
    pub state: NodeState,
}

impl TableEntry {
    /// Decodes the entry at the start of `bytes`.
    pub fn decode(bytes: &[u8]) -> Self {
        let get_word = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        let state = match get_word(1) {
            0 => NodeState::Free,
            1 => NodeState::InUse,
            lease => NodeState::Claimed(LeaseId(lease)),
        };
        Self { generation: get_word(0) as u32, state }
    }

    /// Returns the generation of the next claim.
    pub fn get_next_generation(&self) -> u32 {
        self.generation % Pointer::MAX_GENERATION + 1
    }

    /// Returns whether the node is allocated under the generation of `pointer`.
    pub fn is_allocated_as(&self, pointer: Pointer) -> bool {
        self.generation == pointer.generation && self.state != NodeState::Free
    }
}

/// The allocation table of one group.
#[derive(Clone, PartialEq, Eq)]
pub struct Table(Vec<u8>);

impl Default for Table {
    fn default() -> Self {
        Self(vec![0; NODE_BYTES])
    }
}

impl Table {
    /// Copies a table from a node image.
    pub fn decode(image: &[u8]) -> Self {
        Self(image[..NODE_BYTES].to_vec())
    }

    /// Returns the node image.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Returns the nodes that the table at `table` describes.
    pub fn list_nodes(table: NodeId) -> impl Iterator<Item = NodeId> + Clone {
        (table.0 + 1..table.0 + GROUP_NODES).map(NodeId)
    }

    /// Returns the number of nodes that are not free.
    pub fn get_used_count(&self) -> u32 {
        u32::from_le_bytes(self.0.as_chunks().0[0])
    }

    /// Returns the epoch in which a recovery last found no copy of the group, or 0.
    pub(crate) fn get_reset_epoch(&self) -> Epoch {
        Epoch(u32::from_le_bytes(self.0.as_chunks().0[2]).into())
    }

    pub(crate) fn set_reset_epoch(&mut self, epoch: Epoch) {
        self.0.as_chunks_mut().0[2] = (epoch.0 as u32).to_le_bytes();
    }

    /// Returns the first epoch without the former member from which a recovery last restored the group, or 0.
    /// Its uncertain nodes have taken no write since.
    pub fn get_removal_epoch(&self) -> u32 {
        u32::from_le_bytes(self.0.as_chunks().0[3]) & !FORMER_BACKUP_BIT
    }

    /// Returns whether a recovery last restored the group from a former backup. Its uncertain nodes then lack no commit.
    pub fn is_from_former_backup(&self) -> bool {
        u32::from_le_bytes(self.0.as_chunks().0[3]) & FORMER_BACKUP_BIT != 0
    }

    pub(crate) fn set_removal_epoch(&mut self, epoch: Epoch, is_from_former_backup: bool) {
        let flag = if is_from_former_backup { FORMER_BACKUP_BIT } else { 0 };
        self.0.as_chunks_mut().0[3] = (epoch.0 as u32 | flag).to_le_bytes();
    }

    /// Returns the tag of the lease that had locked the uncertain `node` on a former primary, unless it was rolling it back.
    pub fn get_lock_holder(&self, node: NodeId) -> Option<LeaseTag> {
        let tag = self.get_uncertainty_bits(node) & !IN_USE_BIT;
        (tag != 0).then_some(LeaseTag(tag))
    }

    /// Returns whether the uncertain `node` had the state [`NodeState::InUse`] on its former member.
    pub fn was_in_use(&self, node: NodeId) -> bool {
        self.get_uncertainty_bits(node) & IN_USE_BIT != 0
    }

    fn get_uncertainty_bits(&self, node: NodeId) -> u32 {
        u32::from_le_bytes(self.0[get_entry_offset(node)..].as_chunks().0[1])
    }

    /// Makes the allocated `node` uncertain. Its tag and its flag stay until its next [`Table::set_entry`].
    pub fn mark_uncertain(&mut self, node: NodeId, lock_holder: Option<LeaseId>) {
        let entry = self.get_entry(node);
        let flag = if entry.state == NodeState::InUse { IN_USE_BIT } else { 0 };
        let tag = lock_holder.map_or(0, |id| LeaseTag::from(id).0);
        self.set_entry(node, TableEntry { state: NodeState::UNCERTAIN, ..entry });
        self.0[get_entry_offset(node)..].as_chunks_mut().0[1] = (tag | flag).to_le_bytes();
    }

    /// Returns the entry of `node`, which must be in this group.
    pub fn get_entry(&self, node: NodeId) -> TableEntry {
        TableEntry::decode(&self.0[get_entry_offset(node)..])
    }

    /// Replaces the entry of `node` and updates the used count.
    pub fn set_entry(&mut self, node: NodeId, entry: TableEntry) {
        let used_count = self.get_used_count() + u32::from(entry.state != NodeState::Free)
            - u32::from(self.get_entry(node).state != NodeState::Free);
        let count_claim =
            |entry: TableEntry| u32::from(matches!(entry.state, NodeState::Claimed(_)));
        let claimed_count = (u32::from_le_bytes(self.0.as_chunks().0[1]) + count_claim(entry))
            .saturating_sub(count_claim(self.get_entry(node)));
        let state = match entry.state {
            NodeState::Free => 0,
            NodeState::InUse => 1,
            NodeState::Claimed(lease) => lease.0,
        };
        let words = self.0.as_chunks_mut().0;
        let index = get_entry_offset(node) / 8;
        words[0] = (u64::from(claimed_count) << 32 | u64::from(used_count)).to_le_bytes();
        words[index] = u64::from(entry.generation).to_le_bytes();
        words[index + 1] = state.to_le_bytes();
    }
}

/// Returns the offset of the entry of `node` in its table.
pub fn get_entry_offset(node: NodeId) -> usize {
    (node.0 % GROUP_NODES) as usize * ENTRY_BYTES
}
