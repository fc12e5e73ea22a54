//! The format of an allocation table.
//!
//! Word 0 counts the nodes that are not free, and in its high half those that are claimed, so that a search for
//! free nodes reads one word per table. Node `i` of the group has its generation in the 4 bytes at `16 * i`, and its
//! state in the next word. All other bytes are ignored. A table of zeros is valid and describes nodes that were never used.

use farleaf_fabric::LeaseId;

use crate::{GROUP_NODES, NODE_BYTES, NodeId, Pointer};

/// Size of one entry.
pub const ENTRY_BYTES: usize = 16;
/// Nodes of a group that can be allocated.
pub const GROUP_CAPACITY: u32 = GROUP_NODES - 1;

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
    /// The state of a node that a recovery must not take for current. No session sees it.
    pub const UNPROVEN: Self = Self::Claimed(LeaseId(3));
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

    /// Returns a generation far from this one and the next ones, which pointers into a lost replica can have.
    pub fn get_distant_generation(&self) -> u32 {
        (self.generation + Pointer::MAX_GENERATION / 3) % Pointer::MAX_GENERATION + 1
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
