//! The choice of a geometry for the entries of a node, and their assignment to its blocks.

use std::ops::Range;

use super::block::{BlockPlan, BlockPosition, FIXED_BYTES};
use super::geometry::{MAX_INNER_SLOT_COUNT, MAX_SLOT_COUNT, SlotGeometry};
use super::grid::{Grid, Indexes};
use super::layout::{Boundary, Layout};
use super::node::Node;
use crate::key::{copy_bytes, count_common_bytes};

/// The entries per block that a leaf and an inner node may have, if they are of average size.
const LEAF_BLOCK_ENTRIES: Range<usize> = 4..7;
const INNER_BLOCK_ENTRIES: Range<usize> = 12..17;
/// The smallest blocks are chosen with which a node holds this share of what it holds at best.
const MIN_RELATIVE_CAPACITY: f32 = 0.95;
/// A geometry is chosen by at most this many entries, and this many prefixes among them.
const SAMPLE_ENTRY_COUNT: usize = 128;
const SAMPLE_PREFIX_COUNT: usize = 8;
/// A node is irregular if its entries are on average this many slots from their cells.
const MAX_MEAN_DISPLACEMENT: f32 = 1.5;

/// Why the entries of a node do not fit.
pub(super) enum Overflow {
    /// There are too few slots.
    Node,
    /// A slot is too small for one entry.
    Block,
}

/// The typical sizes in the blocks of a node.
struct BlockSizes {
    overhead_bytes: usize,
    entry_bytes: f32,
    is_uniform: bool,
}

impl BlockSizes {
    /// Samples the entries of `node` from `start` on.
    fn measure(node: &Node, start: usize) -> Self {
        let entries = &node.entries;
        let indexes = start..entries.len().min(start + SAMPLE_ENTRY_COUNT);
        let Some(first) = entries.iterate_lengths(indexes.clone()).next() else {
            return Self { overhead_bytes: FIXED_BYTES + 4, entry_bytes: 26.0, is_uniform: true };
        };
        let (mut byte_count, mut is_uniform) = (0, true);
        for lengths in entries.iterate_lengths(indexes.clone()) {
            byte_count += lengths.0 + lengths.1 / 2;
            is_uniform &= lengths == first;
        }
        let width = get_block_entries(node).start.min(indexes.len() - 1);
        let mut samples: [(usize, usize); SAMPLE_PREFIX_COUNT] = std::array::from_fn(|sample| {
            let index = start + (indexes.len() - width) * sample / SAMPLE_PREFIX_COUNT;
            let (low, high) = (entries.get_key(index), entries.get_key(index + width));
            let prefix_length = count_common_bytes(low, high);
            let fence_length = if width == 0 { 0 } else { node.get_separator(index + width).len() };
            (prefix_length, fence_length.saturating_sub(prefix_length))
        });
        samples.sort_unstable();
        // A few blocks always span a carry, and have a short prefix.
        let (prefix_length, fence_bytes) = samples[SAMPLE_PREFIX_COUNT / 4];
        let explicit_bytes = if node.level > 0 { 1 + prefix_length } else { 0 };
        let mean_bytes = byte_count as f32 / indexes.len() as f32;
        let length_bytes = if is_uniform { f32::from(u8::from(first.1 >= 127)) * 2.0 } else { 2.0 };
        Self {
            overhead_bytes: FIXED_BYTES + explicit_bytes + 2 * fence_bytes.max(2),
            entry_bytes: (mean_bytes - prefix_length as f32 + length_bytes).max(1.0),
            is_uniform,
        }
    }

    /// Returns the mean number of entries in a full block.
    fn get_capacity(&self, geometry: SlotGeometry) -> f32 {
        let room = geometry.get_stride().saturating_sub(self.overhead_bytes);
        let capacity = room as f32 / self.entry_bytes;
        if self.is_uniform { capacity.floor() } else { capacity - 0.5 }.max(1.0)
    }
}

fn get_block_entries(node: &Node) -> Range<usize> {
    if node.level == 0 { LEAF_BLOCK_ENTRIES } else { INNER_BLOCK_ENTRIES }
}

/// Returns the geometry that suits the entries of `node` from `start` on.
pub(super) fn choose_geometry(node: &Node, start: usize) -> SlotGeometry {
    let sizes = BlockSizes::measure(node, start);
    let max_slot_count = if node.level == 0 { MAX_SLOT_COUNT } else { MAX_INNER_SLOT_COUNT };
    let candidates = get_block_entries(node).map(|entry_count| {
        let byte_count = sizes.overhead_bytes + (entry_count as f32 * sizes.entry_bytes) as usize;
        let slot_count =
            SlotGeometry::for_block_bytes(byte_count).get_slot_count().min(max_slot_count);
        let geometry = SlotGeometry::new(slot_count).expect("slot_count is within the limits");
        (geometry, sizes.get_capacity(geometry) * slot_count as f32)
    });
    let best_capacity = candidates.clone().map(|(_, capacity)| capacity).fold(0.0, f32::max);
    let mut suitable = candidates.filter(|it| it.1 >= best_capacity * MIN_RELATIVE_CAPACITY);
    suitable.next().expect("the best candidate is suitable").0
}

/// Returns the geometry that suits the entries of `node`, and about how many such entries it holds.
pub(super) fn estimate_capacity(node: &Node) -> (SlotGeometry, usize) {
    let geometry = choose_geometry(node, 0);
    let block_capacity = BlockSizes::measure(node, 0).get_capacity(geometry);
    (geometry, (block_capacity * geometry.get_slot_count() as f32) as usize)
}

pub(super) struct Packer<'a> {
    node: &'a Node,
    geometry: SlotGeometry,
}

impl<'a> Packer<'a> {
    pub(super) fn new(node: &'a Node, geometry: SlotGeometry) -> Self {
        Self { node, geometry }
    }

    pub(super) fn pack(&self) -> Result<Layout, Overflow> {
        let is_run_end = self.node.is_run_end();
        if !is_run_end && let Some(layout) = self.pack_on_grid() {
            return Ok(layout);
        }
        let indexes = self.pack_densely(0, self.geometry.get_slot_count())?;
        if indexes.last() != Some(&self.node.entries.len()) {
            return Err(Overflow::Node);
        }
        let create_boundary = |(boundary, &index)| {
            let is_end = boundary + 1 == indexes.len();
            let fence = if is_end { &self.node.high } else { self.get_dense_fence(index) };
            Boundary { fence: copy_bytes(fence), index }
        };
        Ok(Layout {
            geometry: self.geometry,
            is_reversed: is_run_end && self.node.prefers_reversed,
            is_irregular: !is_run_end || self.node.level > 0,
            boundaries: indexes.iter().enumerate().map(create_boundary).collect(),
        })
    }

    /// Returns how many entries from `start` on fit in one node.
    pub(super) fn count_fitting(mut self, start: usize) -> usize {
        loop {
            let slot_count = self.geometry.get_slot_count();
            match (self.pack_densely(start, slot_count), SlotGeometry::new(slot_count * 3 / 4)) {
                (Ok(indexes), _) => return indexes[indexes.len() - 1] - start,
                (Err(_), Some(geometry)) => self.geometry = geometry,
                (Err(_), None) => return 1,
            }
        }
    }

    #[inline(always)]
    fn can_hold(&self, indexes: Range<usize>, fences: [&'a [u8]; 2], is_first: bool) -> bool {
        let position = BlockPosition { is_first, ..BlockPosition::default() };
        BlockPlan::new(self.node, indexes, fences, position, self.geometry.get_stride()).is_some()
    }

    #[inline(always)]
    fn get_dense_fence(&self, index: usize) -> &'a [u8] {
        match index {
            0 => &self.node.low,
            _ if index == self.node.entries.len() => &self.node.high,
            _ => self.node.get_separator(index),
        }
    }

    /// Fills up to `block_count` blocks with the entries from `first` on, and returns their boundaries.
    fn pack_densely(&self, first: usize, block_count: usize) -> Result<Indexes, Overflow> {
        let Node { entries, low, high, .. } = self.node;
        let (count, mut indexes) = (entries.len(), Indexes::from_slice(&[first]));
        if count == 0 {
            indexes.push(0);
            return self
                .can_hold(0..0, [low, high], true)
                .then_some(indexes)
                .ok_or(Overflow::Block);
        }
        let (mut start, mut length) = (first, LEAF_BLOCK_ENTRIES.start);
        while start < count && indexes.len() <= block_count {
            let low = self.get_dense_fence(start);
            let fits =
                |end| self.can_hold(start..end, [low, self.get_dense_fence(end)], start == first);
            // Most blocks hold as many entries as the one before.
            let mut end = count.min(start + length);
            if fits(end) {
                end += (end + 1..=count).take_while(|&end| fits(end)).count();
            } else {
                end = (start + 1..end).rfind(|&end| fits(end)).ok_or(Overflow::Block)?;
            }
            (start, length) = (end, end - start);
            indexes.push(end);
        }
        Ok(indexes)
    }

    /// Puts each entry into the slot of its cell, or as near to it as the other entries allow.
    fn pack_on_grid(&self) -> Option<Layout> {
        let Node { entries, low, high, level, .. } = self.node;
        let (count, slot_count) = (entries.len(), self.geometry.get_slot_count());
        // A child must be in one block, so an inner block is never empty and starts at a child.
        let min_length = usize::from(*level > 0);
        let is_plausible = count >= min_length * slot_count && count <= 128 * slot_count;
        let grid = is_plausible.then(|| Grid::new(low, high, entries, slot_count))??;
        let get_fence = |boundary: usize, index: usize| match boundary {
            0 => Some(&low[..]),
            _ if boundary == slot_count => Some(&high[..]),
            _ if *level == 0 && index == grid.indexes[boundary] => {
                Some(&grid.fences[boundary - 1][..])
            }
            _ => (0 < index && index < count).then(|| self.node.get_separator(index)),
        };
        let fits = |slot: usize, start: usize, end: usize| {
            let (Some(low), Some(high)) = (get_fence(slot, start), get_fence(slot + 1, end)) else {
                return false;
            };
            // An entry separates two fences. Without one, only those of the grid are known to ascend.
            let is_empty_cell = *level == 0 && grid.indexes[slot..=slot + 1] == [start, end];
            (start < end || is_empty_cell) && self.can_hold(start..end, [low, high], slot == 0)
        };
        let mut indexes = grid.indexes.clone();
        if !(0..slot_count).all(|slot| fits(slot, indexes[slot], indexes[slot + 1])) {
            let capacity = BlockSizes::measure(self.node, 0).get_capacity(self.geometry);
            indexes = grid.balance_indexes(capacity.max(count as f32 / slot_count as f32));
            for slot in 0..slot_count - 1 {
                let (start, max_end) =
                    (indexes[slot], count - min_length * (slot_count - 1 - slot));
                let end = indexes[slot + 1].max(start + min_length).min(max_end);
                let mut ends = (start..=end).rev().chain((end < max_end).then_some(end + 1));
                indexes[slot + 1] = ends.find(|&end| fits(slot, start, end))?;
            }
            for slot in (0..slot_count).rev() {
                let (start, end) = (indexes[slot], indexes[slot + 1]);
                let max_start = if slot == 0 { 0 } else { end };
                indexes[slot] = (start..=max_start).find(|&start| fits(slot, start, end))?;
                if indexes[slot] == start {
                    break;
                }
            }
        }
        let displacement: usize =
            indexes.iter().zip(&grid.indexes).map(|(&index, &ideal)| index.abs_diff(ideal)).sum();
        let create_boundary = |(boundary, &index)| {
            let fence = get_fence(boundary, index).expect("each block that fits has its fences");
            Boundary { fence: copy_bytes(fence), index }
        };
        Some(Layout {
            geometry: self.geometry,
            is_reversed: false,
            is_irregular: displacement as f32 > MAX_MEAN_DISPLACEMENT * count as f32,
            boundaries: indexes.iter().enumerate().map(create_boundary).collect(),
        })
    }
}
