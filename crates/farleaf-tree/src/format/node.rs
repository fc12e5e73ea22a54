//! A node in decoded form.
//!
//! The tree is a mirrored B-link tree: a split moves the *lower* entries to a new node, and each
//! node links to its *left* sibling. The address and the high fence of a node never change, so the
//! newest leaf of an ascending run stays where caches and lock holders expect it.

use std::ops::Range;

use farleaf_pool::layout::{NODE_BYTES, NodeId, Pointer};

use super::directory::Directory;
use super::geometry::SlotGeometry;
use crate::entries::{Entries, StoredValue};
use crate::key::{OPEN_RANGE_POSITION, Probe, count_common_bytes, interpolate};
use crate::request::{Bytes, MAX_KEY_BYTES};

/// The value of an inner entry is a child of this size, and then its [`Directory`].
pub(crate) const CHILD_BYTES: usize = 8;

/// The root never moves. It grows by moving its entries down, and never shrinks.
pub(crate) const ROOT: Pointer = Pointer { node: NodeId(1), generation: 1 };

const GEOMETRY_SHIFT: u32 = 32 + Pointer::GENERATION_BITS;

const _: () = assert!(GEOMETRY_SHIFT + 5 == 63);

/// A reference from a parent or a right sibling.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Child {
    pub(crate) pointer: Pointer,
    /// A hint for readers: the geometry of the node when the reference was written, or `None` if
    /// they should read all of it.
    pub(crate) geometry: Option<SlotGeometry>,
    /// The node is being merged into its right sibling. A mark is irrevocable.
    pub(crate) is_marked: bool,
}

impl Child {
    pub(crate) fn new(pointer: Pointer, geometry: Option<SlotGeometry>) -> Self {
        Self { pointer, geometry, is_marked: false }
    }

    pub(crate) fn encode(self) -> [u8; CHILD_BYTES] {
        let code = self.geometry.map_or(0, SlotGeometry::get_code) as u64;
        let flags = code << GEOMETRY_SHIFT | u64::from(self.is_marked) << 63;
        (self.pointer.to_word() | flags).to_le_bytes()
    }

    #[inline]
    pub(crate) fn decode(bytes: &[u8]) -> Self {
        let word = bytes.first_chunk().map_or(0, |word| u64::from_le_bytes(*word));
        let geometry = SlotGeometry::from_code((word >> GEOMETRY_SHIFT) as u8);
        Self { pointer: Pointer::from_word(word), geometry, is_marked: word >> 63 == 1 }
    }
}

/// The child that an inner block names, and its range.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Route {
    pub(crate) child: Child,
    /// The low fence of the child when the block was written. It may have changed since.
    pub(crate) low: Bytes,
    pub(crate) high: Bytes,
    /// The bytes of a [`Directory`].
    pub(crate) directory: Box<[u8]>,
}

impl Route {
    /// Creates a route without a directory.
    #[inline]
    pub(crate) fn new(child: Child, low: Bytes, high: Bytes) -> Self {
        Self { child, low, high, directory: Box::default() }
    }

    /// Returns the child with the geometry of the directory, and the position of `probe` from 0 to 1, if the
    /// directory has it.
    #[inline]
    pub(crate) fn search_directory(&self, probe: Probe<'_>) -> Option<(Child, f32)> {
        let key = if probe.is_infinite() { &[u8::MAX; MAX_KEY_BYTES] } else { probe.key };
        let (geometry, position) = Directory(&self.directory).locate_key(key)?;
        Some((Child { geometry: Some(geometry), ..self.child }, position))
    }

    /// Returns the position of `key` among the slots from 0 to 1, unless it is above the directory of a tail.
    #[inline]
    pub(crate) fn get_position(&self, key: &[u8]) -> Option<f32> {
        match self.directory.is_empty() {
            true => Some(interpolate(key, &self.low, &self.high)),
            false => Some(Directory(&self.directory).locate_key(key)?.1),
        }
    }
}

/// A node that covers `[low, high)`.
///
/// The key of an inner entry is the high fence of the previous child, or `low` for the first.
#[derive(Clone, Debug, Default)]
pub(crate) struct Node {
    pub(crate) level: u8,
    pub(crate) low: Bytes,
    pub(crate) high: Bytes,
    pub(crate) left: Option<Child>,
    /// The node never changes again, and its right sibling takes, or has taken, its entries.
    pub(crate) is_frozen: bool,
    pub(crate) entries: Entries,
    /// The geometry that readers expect. The node keeps it for as long as its entries fit.
    pub(crate) geometry: Option<SlotGeometry>,
    /// If the node ends a run, its newest block goes into the first slot.
    pub(crate) prefers_reversed: bool,
}

/// The preferences for the layout are not compared.
impl PartialEq for Node {
    fn eq(&self, other: &Self) -> bool {
        (self.level, &self.low, &self.high, self.left, self.is_frozen, &self.entries)
            == (other.level, &other.low, &other.high, other.left, other.is_frozen, &other.entries)
    }
}

impl Node {
    pub(crate) fn covers(&self, probe: Probe<'_>) -> bool {
        probe.is_within(&self.low, &self.high)
    }

    /// Returns whether this is the last leaf of an ascending run.
    pub(crate) fn is_run_end(&self) -> bool {
        let is_near_low = |key| interpolate(key, &self.low, &self.high) < OPEN_RANGE_POSITION;
        self.entries.get_last_key().is_some_and(is_near_low)
    }

    /// Returns the fence between the entries at `index - 1` and `index`.
    #[inline]
    pub(crate) fn get_separator(&self, index: usize) -> &[u8] {
        let key = self.entries.get_key(index);
        match self.level {
            0 => &key[..=count_common_bytes(self.entries.get_key(index - 1), key)],
            _ => key,
        }
    }

    pub(crate) fn get_child(&self, index: usize) -> Child {
        Child::decode(self.entries.get_value(index))
    }

    pub(crate) fn set_child(&mut self, index: usize, child: Child) {
        self.entries.replace_value(index, StoredValue::from_inline(&child.encode()));
    }

    pub(crate) fn get_child_high(&self, index: usize) -> &[u8] {
        if index + 1 < self.entries.len() { self.entries.get_key(index + 1) } else { &self.high }
    }

    /// Returns the index of the child whose range holds `probe`, which the node covers.
    pub(crate) fn find_child(&self, probe: Probe<'_>) -> usize {
        self.entries.partition_keys(|key| !probe.is_before(key)).saturating_sub(1)
    }

    /// Returns a node with the entries at `indexes` and the given fences, and no link.
    pub(crate) fn copy_part(&self, indexes: Range<usize>, low: &[u8], high: &[u8]) -> Self {
        let mut entries = Entries::with_capacity(indexes.len().max(128), NODE_BYTES * 5 / 4);
        entries.extend_from(&self.entries, indexes);
        let (low, high) = (Bytes::from_slice(low), Bytes::from_slice(high));
        Self { level: self.level, low, high, entries, ..Self::default() }
    }
}
