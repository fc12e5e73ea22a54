//! The valid parts of a node among the bytes that a read without its lock has returned.

use std::cmp::Ordering;
use std::ops::Range;

use farleaf_pool::ChecksumKey;
use farleaf_pool::layout::Pointer;

use super::block::Block;
use super::geometry::SlotGeometry;
use super::header::Header;
use super::node::Child;
use crate::key::{Probe, copy_bytes};
use crate::request::Bytes;

/// Some bytes of a node. Its header and its blocks may be of different commits.
#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub(crate) checksum_key: &'a ChecksumKey,
    pub(crate) pointer: Pointer,
    pub(crate) header: Option<Header<'a>>,
    /// That of the header, or else the one that the reader has assumed.
    pub(crate) geometry: Option<SlotGeometry>,
    offset: usize,
    bytes: &'a [u8],
}

impl<'a> View<'a> {
    /// Creates a view of `bytes`, which were read at `offset` of `child`.
    #[inline(always)]
    pub(crate) fn new(
        checksum_key: &'a ChecksumKey,
        child: Child,
        offset: usize,
        bytes: &'a [u8],
    ) -> Self {
        let Child { pointer, geometry, .. } = child;
        let mut view = Self { checksum_key, pointer, header: None, geometry, offset, bytes };
        if offset == 0
            && let Some(header) = Header::validate(checksum_key, pointer, bytes)
        {
            (view.header, view.geometry) = (Some(header), Some(header.geometry));
        }
        view
    }

    /// Creates a view of the first bytes of the node `pointer`.
    pub(crate) fn from_start(
        checksum_key: &'a ChecksumKey,
        pointer: Pointer,
        bytes: &'a [u8],
    ) -> Self {
        Self::new(checksum_key, Child::new(pointer, None), 0, bytes)
    }

    /// Returns the offset of the bytes in their node, and the bytes.
    #[inline(always)]
    pub(super) fn get_bytes(&self) -> (usize, &'a [u8]) {
        (self.offset, self.bytes)
    }

    #[inline]
    pub(crate) fn list_slots(&self) -> Range<usize> {
        let bytes = self.offset..self.offset + self.bytes.len();
        self.geometry.map_or(0..0, |geometry| geometry.list_slots(bytes))
    }

    /// Returns the offset of `slot` and its block, which is not validated.
    #[inline(always)]
    pub(crate) fn parse_block(&self, slot: usize) -> Option<(usize, Block<'a>)> {
        let offset = self.geometry.filter(|it| slot < it.get_slot_count())?.get_offset(slot);
        Some((offset, Block::parse(self.bytes.get(offset.checked_sub(self.offset)?..)?)?))
    }

    /// Returns the block in `slot`, if it is valid for `key`.
    #[inline(always)]
    pub(crate) fn get_block(&self, slot: usize, key: &[u8]) -> Option<Block<'a>> {
        let (offset, block) = self.parse_block(slot)?;
        block.is_valid(self.checksum_key, self.pointer, offset, key).then_some(block)
    }

    /// Returns the block in `slot`, if it is valid and covers `probe`.
    #[inline(always)]
    pub(crate) fn get_covering_block(&self, slot: usize, probe: Probe<'_>) -> Option<Block<'a>> {
        let (offset, block) = self.parse_block(slot)?;
        (block.locate_probe(probe).is_eq()
            && block.is_valid(self.checksum_key, self.pointer, offset, probe.key))
        .then_some(block)
    }

    /// Returns the valid block that covers `probe`, and its slot.
    pub(crate) fn find_block(&self, probe: Probe<'_>) -> Option<(usize, Block<'a>)> {
        self.list_slots().find_map(|slot| Some((slot, self.get_covering_block(slot, probe)?)))
    }

    /// As [`View::find_block`]. It starts at `slot`, and follows the fences of the blocks toward `probe`. They
    /// are hints until a block is validated, so every slot is searched if they lead nowhere.
    #[inline(always)]
    pub(crate) fn find_block_from(
        &self,
        mut slot: usize,
        probe: Probe<'_>,
    ) -> Option<(usize, Block<'a>)> {
        let mut direction = None;
        while let Some((offset, block)) = self.parse_block(slot) {
            let step = block.locate_probe(probe) as isize * block.get_slot_step();
            if step == 0 && block.is_valid(self.checksum_key, self.pointer, offset, probe.key) {
                return Some((slot, block));
            } else if step == 0 || *direction.get_or_insert(step) != step {
                break;
            }
            slot = slot.wrapping_add_signed(step);
        }
        self.find_block(probe)
    }

    /// Returns the block with the highest keys and its slot, if it is valid for `key`.
    pub(crate) fn find_last_block(&self, key: &[u8]) -> Option<(usize, Block<'a>)> {
        let is_last =
            |&slot: &usize| self.parse_block(slot).is_some_and(|(_, block)| block.is_last());
        self.list_slots().filter(is_last).find_map(|slot| Some((slot, self.get_block(slot, key)?)))
    }

    /// Iterates over the valid blocks of an inner node, with their slots.
    pub(crate) fn iterate_inner_blocks(self) -> impl Iterator<Item = (usize, Block<'a>)> {
        let blocks =
            self.list_slots().filter_map(move |slot| Some((slot, self.get_block(slot, &[])?)));
        blocks.filter(|(_, block)| block.get_level() > 0)
    }

    /// Returns the slot beside the view toward `probe`, if the block at that edge is at most
    /// `max_distance` of its own ranges from `probe`, the step that leads further, and that distance.
    pub(crate) fn find_adjacent_slot(
        &self,
        probe: Probe<'_>,
        max_distance: f32,
    ) -> Option<(usize, isize, f32)> {
        let slots = self.list_slots();
        [(slots.start, -1), (slots.end.checked_sub(1)?, 1)].into_iter().find_map(|(slot, step)| {
            let block = self.get_block(slot, probe.key)?;
            let side = block.locate_probe(probe);
            let is_edge = if side == Ordering::Less { block.is_first() } else { block.is_last() };
            let is_toward = side as isize * block.get_slot_step() == step;
            let distance = (is_toward && !is_edge).then(|| block.measure_distance(probe.key))?;
            (distance <= max_distance).then_some((slot.checked_add_signed(step)?, step, distance))
        })
    }

    /// Returns the low fence of the node, or a prefix of it if the view lacks the first block.
    pub(crate) fn get_low(&self) -> Option<Bytes> {
        let header = self.header?;
        let first = || self.get_block(header.first_slot, header.low_prefix).filter(Block::is_first);
        Some(match (!header.has_whole_low()).then(first).flatten() {
            Some(block) => block.get_low(header.low_prefix),
            None => copy_bytes(header.low_prefix),
        })
    }

    /// Returns the high fence of the node, if the view has all of its blocks.
    pub(crate) fn get_high(&self) -> Option<Bytes> {
        let (mut slot, mut fence) = (self.header?.first_slot, self.get_low()?);
        loop {
            let block = self.get_block(slot, &fence).filter(|it| it.has_fence(false, &fence))?;
            fence = block.get_high(&fence);
            if block.is_last() {
                return Some(fence);
            }
            let step = if self.header?.is_reversed { -1 } else { 1 };
            slot = slot.checked_add_signed(step)?;
        }
    }

    /// Returns the result of [`View::get_low`] and the left link, if `probe` is left of the node.
    pub(crate) fn find_left(&self, probe: Probe<'_>) -> Option<(Bytes, Child)> {
        let left = self.header?.left?;
        self.get_low().filter(|low| probe.is_before(low)).map(|low| (low, left))
    }
}
