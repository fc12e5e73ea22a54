//! Which entries of a node go into which slot.
//!
//! | Node | Layout |
//! | --- | --- |
//! | Most nodes | One block per cell of a [grid](super::grid). A full block passes entries on. |
//! | The last node of an ascending run | Dense, from the first slot on |
//! | The same, if its inserts are far out of order | Dense, with the newest block in the first slot |

use farleaf_pool::layout::Pointer;

use super::block::{BlockPlan, BlockPosition};
use super::boundaries::Boundaries;
use super::geometry::SlotGeometry;
use super::node::{Child, Node};
use super::packing::{Overflow, Packer};
use super::sizing::{choose_geometry, revise_geometry};
use super::spacing::Spacing;

/// Where the entries of a node go.
pub(crate) struct Layout {
    pub(super) geometry: SlotGeometry,
    /// The last block is in slot 0. Otherwise the first block is.
    pub(super) is_reversed: bool,
    /// Interpolation between the fences of the node does not find the blocks.
    pub(super) is_irregular: bool,
    /// In key order. An [edit](super::edit) updates only the index of the last one.
    pub(super) boundaries: Boundaries,
}

impl Layout {
    /// Returns a layout with the geometry of `node`, or else with the one that suits its entries.
    /// Returns `None` if the node should be split.
    pub(crate) fn plan(node: &Node, max_entries: Option<usize>) -> Option<Self> {
        if max_entries.is_some_and(|max| node.entries.len() > max) {
            return None;
        }
        let result = node.geometry.map(|geometry| Packer::new(node, geometry).pack());
        if let Some(Ok(layout)) = result {
            return Some(layout);
        }
        let mut geometry = revise_geometry(node, Spacing::measure(node, 0));
        if Some(geometry) == node.geometry && matches!(result, Some(Err(Overflow::Node))) {
            return None;
        }
        loop {
            match Packer::new(node, geometry).pack() {
                Ok(layout) => return Some(layout),
                Err(Overflow::Node) => return None,
                // An entry far above the average would otherwise end every node that reaches it,
                // and a level of such nodes can have as many entries as the level below.
                Err(Overflow::Block) => {
                    geometry = SlotGeometry::new(geometry.get_slot_count() * 3 / 4)?
                }
            }
        }
    }

    /// As [`Layout::plan`], and tries larger blocks before it gives up.
    pub(crate) fn plan_any_size(node: &Node) -> Option<Self> {
        Self::plan(node, None).or_else(|| {
            let slot_counts =
                (1..=choose_geometry(node, 0, Spacing::measure(node, 0)).get_slot_count()).rev();
            slot_counts
                .filter_map(SlotGeometry::new)
                .find_map(|it| Packer::new(node, it).pack().ok())
        })
    }

    /// Returns the reference to a node with this layout.
    pub(crate) fn create_child(&self, pointer: Pointer) -> Child {
        Child::new(pointer, Some(self.geometry).filter(|_| !self.is_irregular))
    }

    #[inline(always)]
    pub(super) fn get_block_count(&self) -> usize {
        self.boundaries.get_block_count()
    }

    /// Returns the slot of the block at `index` in key order. It is its own inverse.
    #[inline]
    pub(super) fn get_slot(&self, index: usize) -> usize {
        if self.is_reversed { self.get_block_count() - 1 - index } else { index }
    }

    #[inline(always)]
    pub(super) fn get_fences(&self, index: usize) -> [&[u8]; 2] {
        self.boundaries.get_fences(index)
    }

    #[inline(always)]
    pub(super) fn get_position(&self, index: usize) -> BlockPosition {
        let (is_first, is_last) = (index == 0, index + 1 == self.get_block_count());
        BlockPosition { is_first, is_last, is_reversed: self.is_reversed }
    }

    /// Plans the block at `index` for its entries of `node`, if they fit.
    #[inline(always)]
    pub(super) fn plan_block<'a>(&'a self, node: &'a Node, index: usize) -> Option<BlockPlan<'a>> {
        let (indexes, fences) = (self.boundaries.get_indexes(index), self.get_fences(index));
        BlockPlan::new(node, indexes, fences, self.get_position(index), self.geometry.get_stride())
    }
}
