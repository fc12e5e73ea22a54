//! The sizes of the entries and the blocks of a node, and the geometry that suits them.

use std::ops::Range;

use super::checksum::CHECKSUM_BYTES;
use super::descriptor::{
    LONG_DESCRIPTOR_BYTES, MAX_LONG_TAG_CODE, SHORT_DESCRIPTOR_BYTES, are_entries_short,
};
use super::geometry::{MAX_INNER_SLOT_COUNT, MAX_SLOT_COUNT, SlotGeometry};
use super::node::Node;
use super::spacing::Spacing;
use crate::key::count_common_bytes;

/// The entries per block that a leaf and an inner node may have, if they are of average size.
pub(super) const LEAF_BLOCK_ENTRIES: Range<usize> = 4..9;
const INNER_BLOCK_ENTRIES: Range<usize> = 12..17;
/// The smallest blocks are chosen with which a node holds this share of what it holds at best.
const MIN_RELATIVE_CAPACITY: f32 = 0.88;
/// The same for uneven keys, which overflow small cells more often, and so need the capacity.
const MIN_UNEVEN_RELATIVE_CAPACITY: f32 = 0.985;
/// A node keeps its geometry while that has these shares of the capacity and the slots of the best one.
const MIN_KEPT_SHARES: (f32, f32) = (0.87, 0.5);
/// A geometry is chosen by at most this many entries, and this many blocks among them.
pub(crate) const SAMPLE_ENTRY_COUNT: usize = 128;
const SAMPLE_BLOCK_COUNT: usize = 16;
/// The suffix of a fence is expected to have at least this size.
const MIN_FENCE_BYTES: usize = 2;
/// An empty node gets the geometry for entries of this size.
const TYPICAL_ENTRY_BYTES: f32 = 26.0;

/// The sizes in one block.
#[derive(Clone, Copy)]
pub(super) struct BlockSample {
    overhead_bytes: usize,
    entry_bytes: f32,
}

/// The sizes of some entries of a node.
pub(super) struct EntrySizes {
    /// Of a whole key and its value.
    mean_bytes: f32,
    /// The key length and the value tag, if all entries have the same.
    uniform_lengths: Option<(usize, usize)>,
    is_leaf: bool,
}

impl EntrySizes {
    pub(super) fn measure(node: &Node, indexes: Range<usize>) -> Self {
        let lengths = || node.entries.iterate_lengths(indexes.clone());
        let first = lengths().next().unwrap_or_default();
        let (mut byte_count, mut is_uniform) = (0, true);
        for lengths in lengths() {
            byte_count += lengths.0 + lengths.1 / 2;
            is_uniform &= lengths == first;
        }
        Self {
            mean_bytes: byte_count as f32 / indexes.len().max(1) as f32,
            uniform_lengths: is_uniform.then_some(first),
            is_leaf: node.level == 0,
        }
    }

    /// Returns the sizes in a block whose fences have `fence_length` bytes, and share `prefix_length`.
    #[inline]
    pub(super) fn estimate_block(&self, prefix_length: usize, fence_length: usize) -> BlockSample {
        let is_short = |(key_length, tag): (usize, usize)| {
            self.is_leaf && are_entries_short(key_length.saturating_sub(prefix_length), tag)
        };
        let (descriptor_bytes, length_bytes) = match self.uniform_lengths {
            Some(lengths) if is_short(lengths) => (SHORT_DESCRIPTOR_BYTES, 0.0),
            Some((_, ..MAX_LONG_TAG_CODE)) => (LONG_DESCRIPTOR_BYTES, 0.0),
            _ => (LONG_DESCRIPTOR_BYTES, 2.0),
        };
        let explicit_bytes = if self.is_leaf { 0 } else { 1 + prefix_length };
        let fence_bytes = fence_length.saturating_sub(prefix_length).max(MIN_FENCE_BYTES);
        BlockSample {
            overhead_bytes: CHECKSUM_BYTES + descriptor_bytes + explicit_bytes + 2 * fence_bytes,
            entry_bytes: (self.mean_bytes - prefix_length as f32 + length_bytes).max(1.0),
        }
    }

    /// Returns the mean number of entries in a full block.
    #[inline]
    pub(super) fn get_capacity(&self, block: BlockSample, geometry: SlotGeometry) -> f32 {
        let room = geometry.get_stride().saturating_sub(block.overhead_bytes);
        let capacity = room as f32 / block.entry_bytes;
        let is_uniform = self.uniform_lengths.is_some();
        if is_uniform { f32::from(capacity as u16) } else { capacity - 0.5 }.max(1.0)
    }
}

/// The sizes in some blocks of a node. They differ, since a block that spans a carry of its keys has a
/// shorter prefix.
struct BlockSizes {
    entries: EntrySizes,
    samples: [BlockSample; SAMPLE_BLOCK_COUNT],
}

impl BlockSizes {
    /// Samples the entries of `node` from `start` on.
    fn measure(node: &Node, start: usize) -> Self {
        let entries = &node.entries;
        let indexes = start..entries.len().min(start + SAMPLE_ENTRY_COUNT);
        let sizes = EntrySizes::measure(node, indexes.clone());
        if indexes.is_empty() {
            let sample =
                BlockSample { entry_bytes: TYPICAL_ENTRY_BYTES, ..sizes.estimate_block(0, 0) };
            return Self { entries: sizes, samples: [sample; SAMPLE_BLOCK_COUNT] };
        }
        let width = get_block_entries(node).start.min(indexes.len() - 1);
        let samples = std::array::from_fn(|sample| {
            let index = start + (indexes.len() - width) * sample / SAMPLE_BLOCK_COUNT;
            let (low, high) = (entries.get_key(index), entries.get_key(index + width));
            let fence_length = if width == 0 { 0 } else { node.get_separator(index + width).len() };
            sizes.estimate_block(count_common_bytes(low, high), fence_length)
        });
        Self { entries: sizes, samples }
    }

    fn choose_geometry(&self, node: &Node, spacing: Spacing) -> SlotGeometry {
        let max_slot_count = if node.level == 0 { MAX_SLOT_COUNT } else { MAX_INNER_SLOT_COUNT };
        let candidates = get_block_entries(node).map(|entry_count| {
            let byte_count = self.get_block_bytes(entry_count);
            let slot_count =
                SlotGeometry::for_block_bytes(byte_count).get_slot_count().min(max_slot_count);
            let geometry = SlotGeometry::new(slot_count).expect("slot_count is within the limits");
            (geometry, self.get_capacity(geometry) * geometry.get_slot_count() as f32)
        });
        let best_capacity = candidates.clone().map(|(_, capacity)| capacity).fold(0.0, f32::max);
        let min_share = if spacing == Spacing::Even {
            MIN_RELATIVE_CAPACITY
        } else {
            MIN_UNEVEN_RELATIVE_CAPACITY
        };
        let mut suitable = candidates.filter(|it| it.1 >= best_capacity * min_share);
        suitable.next().expect("the best candidate is suitable").0
    }

    /// Returns the size that suffices for `entry_count` entries in three quarters of the blocks.
    fn get_block_bytes(&self, entry_count: usize) -> usize {
        let mut sizes = self
            .samples
            .map(|it| it.overhead_bytes + (entry_count as f32 * it.entry_bytes) as usize);
        *sizes.select_nth_unstable(SAMPLE_BLOCK_COUNT * 3 / 4 - 1).1
    }

    /// Returns the mean number of entries in a full block.
    fn get_capacity(&self, geometry: SlotGeometry) -> f32 {
        let capacities = self.samples.iter().map(|&it| self.entries.get_capacity(it, geometry));
        capacities.sum::<f32>() / SAMPLE_BLOCK_COUNT as f32
    }
}

fn get_block_entries(node: &Node) -> Range<usize> {
    if node.level == 0 { LEAF_BLOCK_ENTRIES } else { INNER_BLOCK_ENTRIES }
}

/// Returns the geometry that suits the entries of `node` from `start` on.
pub(super) fn choose_geometry(node: &Node, start: usize, spacing: Spacing) -> SlotGeometry {
    BlockSizes::measure(node, start).choose_geometry(node, spacing)
}

/// As [`choose_geometry`] for all entries, but returns that of `node` if it is nearly as good. Each
/// reader pays for a change with a miss.
pub(super) fn revise_geometry(node: &Node, spacing: Spacing) -> SlotGeometry {
    let sizes = BlockSizes::measure(node, 0);
    let best = sizes.choose_geometry(node, spacing);
    let is_suitable = |&old: &SlotGeometry| {
        let slot_share = old.get_slot_count() as f32 / best.get_slot_count() as f32;
        slot_share * sizes.get_capacity(old) >= MIN_KEPT_SHARES.0 * sizes.get_capacity(best)
            && slot_share >= MIN_KEPT_SHARES.1
    };
    node.geometry.filter(is_suitable).unwrap_or(best)
}

impl Node {
    /// Replaces a geometry that no longer suits the entries, as that of a leaf whose values have shrunk.
    pub(crate) fn revise_geometry(&mut self) {
        self.geometry = Some(revise_geometry(self, Spacing::measure(self, 0)));
    }
}

/// Returns the geometry that suits the entries of `node`, and about how many such entries it holds.
pub(super) fn estimate_capacity(node: &Node, spacing: Spacing) -> (SlotGeometry, usize) {
    let sizes = BlockSizes::measure(node, 0);
    let geometry = sizes.choose_geometry(node, spacing);
    let block_capacity = sizes.get_capacity(geometry);
    (geometry, (block_capacity * geometry.get_slot_count() as f32) as usize)
}
