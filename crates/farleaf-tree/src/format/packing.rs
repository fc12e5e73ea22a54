//! The assignment of the entries of a node to its blocks.

use std::ops::Range;

use super::block::{BlockPlan, BlockPosition};
use super::boundaries::Boundaries;
use super::geometry::SlotGeometry;
use super::grid::Indexes;
use super::layout::Layout;
use super::node::Node;
use super::sizing::{EntrySizes, LEAF_BLOCK_ENTRIES};
use crate::key::count_common_bytes;

/// A node is irregular if its entries are on average this many slots from their cells.
pub(super) const MAX_MEAN_DISPLACEMENT: f32 = 0.6;

/// Why the entries of a node do not fit.
pub(super) enum Overflow {
    /// There are too few slots.
    Node,
    /// A slot is too small for one entry.
    Block,
}

pub(super) struct Packer<'a> {
    node: &'a Node,
    geometry: SlotGeometry,
    /// Whether the first block of the entries is the first of its node.
    has_first_block: bool,
}

impl<'a> Packer<'a> {
    pub(super) fn new(node: &'a Node, geometry: SlotGeometry) -> Self {
        Self::for_part(node, geometry, true)
    }

    /// Creates a packer for the entries of some adjacent blocks, which `node` has.
    pub(super) fn for_part(node: &'a Node, geometry: SlotGeometry, has_first_block: bool) -> Self {
        Self { node, geometry, has_first_block }
    }

    pub(super) fn pack(&self) -> Result<Layout, Overflow> {
        let is_run_end = self.node.is_run_end();
        if !is_run_end && let Some(layout) = self.pack_on_grid().or_else(|| self.pack_evenly()) {
            return Ok(layout);
        }
        let block_count = match is_run_end && self.node.level == 0 {
            true => self.geometry.count_tail_slots(),
            false => self.geometry.get_slot_count(),
        };
        Ok(Layout {
            geometry: self.geometry,
            is_reversed: is_run_end && self.node.prefers_reversed,
            is_irregular: !is_run_end || self.node.level > 0,
            boundaries: self.list_dense_boundaries(block_count)?,
        })
    }

    /// Returns the boundaries of up to `block_count` blocks, of which all but the last are full.
    pub(super) fn list_dense_boundaries(&self, block_count: usize) -> Result<Boundaries, Overflow> {
        let indexes = self.pack_densely(0, block_count)?;
        if indexes.last() != Some(&self.node.entries.len()) {
            return Err(Overflow::Node);
        }
        let mut boundaries = Boundaries::for_blocks(indexes.len() - 1);
        for &index in &indexes[..indexes.len() - 1] {
            boundaries.push(self.get_dense_fence(index), index);
        }
        boundaries.push(&self.node.high, self.node.entries.len());
        Ok(boundaries)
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
    fn can_hold(&self, indexes: Range<usize>, fences: [&[u8]; 2], is_first: bool) -> bool {
        #[cfg(test)]
        tests::EXAMINED_COUNT.set(tests::EXAMINED_COUNT.get() + indexes.len());
        let is_first = is_first && self.has_first_block;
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
        let Node { entries, low, high, .. } = self.node;
        let (count, slot_count) = (entries.len(), self.geometry.get_slot_count());
        let is_plausible = count >= self.get_min_length() * slot_count && count <= 128 * slot_count;
        let cells =
            is_plausible.then(|| Boundaries::for_grid(low, high, entries, slot_count))??;
        let (boundaries, displacement) = self.move_boundaries(&cells)?;
        (displacement as f32 <= MAX_MEAN_DISPLACEMENT * count as f32)
            .then(|| self.create_layout(boundaries, false))
    }

    /// Gives each slot about the same number of entries, so that each has room for inserts.
    fn pack_evenly(&self) -> Option<Layout> {
        let (count, slot_count) = (self.node.entries.len(), self.geometry.get_slot_count());
        let is_plausible = (1..=128 * slot_count).contains(&count);
        let cells =
            is_plausible.then(|| Boundaries::for_quantiles(self.node, slot_count.min(count)))?;
        Some(self.create_layout(self.move_boundaries(&cells)?.0, true))
    }

    fn create_layout(&self, boundaries: Boundaries, is_irregular: bool) -> Layout {
        Layout { geometry: self.geometry, is_reversed: false, is_irregular, boundaries }
    }

    /// Returns `cells` with their inner boundaries moved as little as it takes for every block to fit its slot, and
    /// by how many entries they have moved in total.
    pub(super) fn move_boundaries(&self, cells: &Boundaries) -> Option<(Boundaries, usize)> {
        let slot_count = cells.get_block_count();
        let mut fitting_mask = 0_u64;
        for slot in 0..slot_count {
            let Range { start, end } = cells.get_indexes(slot);
            fitting_mask |= u64::from(self.can_hold_near_cell(cells, slot, start, end)) << slot;
        }
        let indexes = match fitting_mask.count_ones() as usize == slot_count {
            true => cells.iterate_indexes().collect(),
            false => self.fit_indexes(cells, fitting_mask)?,
        };
        let (mut moved, mut copied_count, mut displacement) =
            (Boundaries::for_blocks(slot_count), 0, 0);
        for (number, &index) in indexes[..slot_count].iter().enumerate().skip(1) {
            if self.node.level > 0 || index != cells.get_index(number) {
                displacement += index.abs_diff(cells.get_index(number));
                moved.extend_from(cells, copied_count..number);
                moved.push(self.node.get_separator(index), index);
                copied_count = number + 1;
            }
        }
        moved.extend_from(cells, copied_count..slot_count + 1);
        Some((moved, displacement))
    }

    /// Returns the fewest entries of a block. A child must be in one block, so an inner block is never empty
    /// and starts at a child.
    fn get_min_length(&self) -> usize {
        usize::from(self.node.level > 0)
    }

    /// Returns whether the block in `slot` holds the entries `start..end`. A boundary that has left its index in
    /// `cells` is a separator.
    #[inline(always)]
    fn can_hold_near_cell(
        &self,
        cells: &Boundaries,
        slot: usize,
        start: usize,
        end: usize,
    ) -> bool {
        let is_leaf = self.node.level == 0;
        let get_fence = |number: usize, index: usize| {
            let is_outer = number == 0 || number == cells.get_block_count();
            match (is_leaf && index == cells.get_index(number)) || is_outer {
                true => Some(cells.get_fence(number)),
                false => (0 < index && index < self.node.entries.len())
                    .then(|| self.node.get_separator(index)),
            }
        };
        let (Some(low), Some(high)) = (get_fence(slot, start), get_fence(slot + 1, end)) else {
            return false;
        };
        // An entry separates two fences. Without one, only those of the grid are known to ascend.
        let is_cell = is_leaf && cells.get_indexes(slot) == (start..end);
        (is_cell || start < end) && self.can_hold(start..end, [low, high], slot == 0)
    }

    /// Returns an upper bound on how many of the adjacent entries at `indexes` one block holds. Without it, each
    /// slot of a node that has overflowed would try all the entries that the earlier ones have left over.
    #[inline]
    fn bound_entry_count(&self, mut indexes: impl ExactSizeIterator<Item = usize>) -> usize {
        let (entries, count) = (&self.node.entries, indexes.len());
        let Some(first) = indexes.next().filter(|_| count > LEAF_BLOCK_ENTRIES.start + 1) else {
            return count;
        };
        let (mut byte_count, mut held_count) = (entries.get_key_and_value(first).len(), 1);
        let has_room = |&index: &usize| {
            (byte_count, held_count) =
                (byte_count + entries.get_key_and_value(index).len(), held_count + 1);
            let prefix_length = count_common_bytes(entries.get_key(first), entries.get_key(index));
            byte_count - held_count * prefix_length < self.geometry.get_stride()
        };
        1 + indexes.take_while(has_room).count()
    }

    /// Returns indexes near those of `cells` with which every block fits its slot. `fitting_mask` has a bit for
    /// each cell that does.
    fn fit_indexes(&self, cells: &Boundaries, fitting_mask: u64) -> Option<Indexes> {
        let count = self.node.entries.len();
        let fits = |slot: usize, start, end| match cells.get_indexes(slot) == (start..end) {
            true => fitting_mask >> slot & 1 == 1,
            false => self.can_hold_near_cell(cells, slot, start, end),
        };
        let (sizes, slot_count) =
            (EntrySizes::measure(self.node, 0..count), cells.get_block_count());
        // Adjacent cells usually have prefixes of one length.
        let mut previous = (usize::MAX, 0.0);
        let get_capacity = |slot| {
            let [low, high] = cells.get_fences(slot);
            let prefix_length = count_common_bytes(low, high);
            if prefix_length != previous.0 {
                let block = sizes.estimate_block(prefix_length, 0);
                previous = (prefix_length, sizes.get_capacity(block, self.geometry));
            }
            previous.1
        };
        let mut indexes = cells.balance_indexes((0..slot_count).map(get_capacity));
        let min_length = self.get_min_length();
        for slot in 0..slot_count - 1 {
            let (start, max_end) = (indexes[slot], count - min_length * (slot_count - 1 - slot));
            let end = indexes[slot + 1].max(start + min_length).min(max_end);
            let mut ends = (start..start + self.bound_entry_count(start..end) + 1).rev();
            let longer_end =
                || Some(end + 1).filter(|&end| end <= max_end && fits(slot, start, end));
            indexes[slot + 1] = ends.find(|&end| fits(slot, start, end)).or_else(longer_end)?;
        }
        for slot in (0..slot_count).rev() {
            let (start, end) = (indexes[slot], indexes[slot + 1]);
            let max_start = if slot == 0 { 0 } else { end };
            let min_start = start.max(end - self.bound_entry_count((start..end).rev()));
            indexes[slot] = (min_start..=max_start).find(|&start| fits(slot, start, end))?;
            if indexes[slot] == start {
                break;
            }
        }
        Some(indexes)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    thread_local! {
        /// The entries in all blocks that were tried.
        pub(super) static EXAMINED_COUNT: Cell<usize> = const { Cell::new(0) };
    }

    #[test]
    fn the_search_for_the_end_of_a_block_tries_no_more_entries_than_it_has_bytes() {
        let mut leaf = Node { low: [1][..].into(), high: [3][..].into(), ..Node::default() };
        for index in 0..700_u16 {
            leaf.entries.push(&[&[2; 240][..], &index.to_be_bytes()].concat(), b"");
        }
        for geometry in SlotGeometry::list_all() {
            EXAMINED_COUNT.set(0);
            _ = Packer::new(&leaf, geometry).pack_on_grid();
            let max_count = geometry.get_slot_count() * geometry.get_stride().pow(2) + 700;
            assert!(EXAMINED_COUNT.get() <= max_count, "{geometry:?}: {}", EXAMINED_COUNT.get());
        }
    }
}
