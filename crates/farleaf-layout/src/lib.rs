//! Where nodes and lock words are in the data region of a memory server.
//!
//! The data region is an array of *extents*, each of which holds one replica of one shard: first
//! the images of its nodes, then one lock word per node, one copy word per allocation group and one
//! clean word per group, padded to a page.

mod checksum_key;
pub mod lock_word;
pub mod table;

use farleaf_fabric::wire::PACKET_BYTES;
use farleaf_fabric::{Address, Region};
use serde::{Deserialize, Serialize};

pub use self::checksum_key::{ChecksumAlgorithm, ChecksumKey};

/// Size of a node image.
pub const NODE_BYTES: usize = PACKET_BYTES;
/// Nodes per allocation group. The first node of a group is the allocation table of the others.
pub const GROUP_NODES: u32 = 256;
/// The offset of the only word of a scratch slot that both a session and a recovery use.
const REVOCATION_MARK_OFFSET: u64 = 24;

/// The logical address of a node: its index among all nodes of the pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId(pub u32);

impl NodeId {
    /// Returns the allocation table that describes this node.
    pub const fn get_table(self) -> NodeId {
        NodeId(self.0 - self.0 % GROUP_NODES)
    }
}

/// One use of a node. The generation changes on each reuse and is never 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Pointer {
    /// The node.
    pub node: NodeId,
    /// The generation, of at most [`Pointer::GENERATION_BITS`] bits.
    pub generation: u32,
}

impl Pointer {
    /// Width of the generation. The remaining bits of a pointer word belong to its user.
    pub const GENERATION_BITS: u32 = 26;
    /// The generation that is followed by 1.
    pub const MAX_GENERATION: u32 = (1 << Self::GENERATION_BITS) - 1;

    /// Returns the pointer in the low 58 bits of a word.
    pub const fn to_word(self) -> u64 {
        self.node.0 as u64 | (self.generation as u64) << 32
    }

    /// Reverses [`Pointer::to_word`], ignoring the top bits.
    pub const fn from_word(word: u64) -> Self {
        let generation = (word >> 32) as u32 & Self::MAX_GENERATION;
        Self { node: NodeId(word as u32), generation }
    }
}

/// The shard size of a pool, which is fixed when the pool is formatted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Geometry {
    /// A shard has `1 << shard_shift` nodes, at least [`GROUP_NODES`].
    pub shard_shift: u32,
}

impl Geometry {
    /// Returns the number of nodes in a shard.
    pub const fn get_shard_nodes(self) -> u32 {
        1 << self.shard_shift
    }

    /// Returns the size of an extent.
    pub const fn get_extent_bytes(self) -> u64 {
        let node_count = self.get_shard_nodes() as u64;
        let word_count = node_count + 2 * node_count / GROUP_NODES as u64;
        node_count * NODE_BYTES as u64 + (word_count * 8).next_multiple_of(NODE_BYTES as u64)
    }

    /// Returns the index of the shard of `node`.
    #[inline]
    pub const fn get_shard(self, node: NodeId) -> usize {
        (node.0 >> self.shard_shift) as usize
    }

    /// Returns the first node of `shard`.
    pub const fn get_first_node(self, shard: usize) -> NodeId {
        NodeId((shard as u32) << self.shard_shift)
    }

    /// Returns the address of the image of `node` in a replica at `extent`.
    #[inline]
    pub const fn locate_image(self, extent: u32, node: NodeId) -> Address {
        self.locate(extent, self.get_index(node) * NODE_BYTES as u64)
    }

    /// Returns the address of the lock word of `node` in a replica at `extent`.
    pub const fn locate_lock(self, extent: u32, node: NodeId) -> Address {
        let images_bytes = self.get_shard_nodes() as u64 * NODE_BYTES as u64;
        self.locate(extent, images_bytes + self.get_index(node) * 8)
    }

    /// Returns the address of the copy word of the group of `node` in a replica at `extent`.
    pub const fn locate_copy_word(self, extent: u32, node: NodeId) -> Address {
        let start = self.get_shard_nodes() as u64 * (NODE_BYTES as u64 + 8);
        self.locate(extent, start + self.get_index(node) / GROUP_NODES as u64 * 8)
    }

    /// Returns the address of the clean word of the group of `node` in a replica at `extent`.
    pub const fn locate_clean_word(self, extent: u32, node: NodeId) -> Address {
        let group_count = (self.get_shard_nodes() / GROUP_NODES) as u64;
        self.locate_copy_word(extent, node).add_offset(group_count * 8)
    }

    const fn get_index(self, node: NodeId) -> u64 {
        (node.0 & (self.get_shard_nodes() - 1)) as u64
    }

    const fn locate(self, extent: u32, offset: u64) -> Address {
        Address { region: Region::Data, offset: extent as u64 * self.get_extent_bytes() + offset }
    }
}

/// Returns the address of the revocation mark in scratch slot `slot`.
///
/// A late write can mark the next lease of the slot. That only withholds a proof from a recovery.
pub fn locate_revocation_mark(slot_bytes: u32, slot: u32) -> Address {
    let offset = u64::from(slot) * u64::from(slot_bytes) + REVOCATION_MARK_OFFSET;
    Address { region: Region::Scratch, offset }
}
