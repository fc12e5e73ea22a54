//! Changing one block of a locked leaf, and if need be its neighbors, without the rest of it.

use std::ops::Range;

use farleaf_pool::Patch;
use farleaf_pool::layout::NODE_BYTES;

use super::block::Block;
use super::difference::Difference;
use super::edit::{BlockEdits, EditBuffers};
use super::geometry::SlotGeometry;
use super::header::Header;
use super::shift::{Shift, is_near_low};
use super::view::View;
use crate::entries::{Edit, SHORT_BYTES, StoredValue};
use crate::key::Probe;

/// The block of a live leaf that covers `key`, as it was read under the lock.
pub(crate) struct LockedBlock<'a> {
    view: &'a View<'a>,
    header: Header<'a>,
    block: Block<'a>,
    slot: usize,
    key: &'a [u8],
}

/// The writes that change a part of a leaf.
pub(crate) struct PartDifference {
    difference: Difference,
    /// The new blocks, and the offset of the first.
    bytes: Vec<u8>,
    offset: usize,
}

impl PartDifference {
    /// Lists the writes in the order in which they must be posted.
    #[inline]
    pub(crate) fn list_patches(&self) -> impl Iterator<Item = Patch<'_>> {
        self.difference.list_part_patches(&self.bytes, self.offset)
    }

    /// Returns the bytes of the leaf that the new blocks take.
    #[inline]
    pub(crate) fn get_byte_range(&self) -> Range<usize> {
        self.offset..self.offset + self.bytes.len()
    }

    /// Returns the share of its slot in `view` that the entries of the first new block take. It is 0 only if
    /// there are none.
    pub(crate) fn measure_block_fill(&self, view: &View<'_>) -> f32 {
        let block = Block::parse(&self.bytes).expect("a difference starts with a block");
        let stride = view.geometry.map_or(NODE_BYTES, SlotGeometry::get_stride);
        block.count_entry_bytes().max(block.get_entry_count()) as f32 / stride as f32
    }
}

impl<'a> LockedBlock<'a> {
    /// Returns the block that covers `key` in `view`, or `None` if there is none, or it is retired or
    /// frozen. `view` and the bytes of the `header` of the leaf were read under its lock. The search starts at
    /// `slot`, or else at the last block.
    #[inline]
    pub(crate) fn find(
        header: &'a [u8],
        view: &'a View<'a>,
        key: &'a [u8],
        slot: Option<usize>,
    ) -> Option<Self> {
        let header =
            view.header.or_else(|| Header::validate(view.checksum_key, view.pointer, header))?;
        // A block can be valid at the offset of a slot of an outdated geometry, which has another size.
        (view.geometry == Some(header.geometry)).then_some(())?;
        let slot = slot.or_else(|| guess_last_slot(view)).unwrap_or_default();
        let (slot, block) = view.find_block_from(slot, Probe::at(key))?;
        let is_live = block.get_level() == 0 && !block.is_frozen();
        is_live.then_some(Self { view, header, block, slot, key })
    }

    #[inline]
    pub(crate) fn find_value(&self) -> Option<StoredValue<'a>> {
        self.block.find_value(self.key)
    }

    /// Returns the unused bytes of its slot.
    pub(crate) fn count_free_bytes(&self) -> usize {
        self.header.geometry.get_stride().saturating_sub(self.block.len())
    }

    /// Returns the writes that give the key `value`, or remove it. Returns `None` if that needs more than the view.
    #[inline]
    pub(crate) fn encode_edit(
        &self,
        value: Option<StoredValue<'_>>,
        buffers: &mut EditBuffers,
    ) -> Option<PartDifference> {
        let Self { view, header: Header { geometry, .. }, block, slot, key } = *self;
        let edits = BlockEdits { index: slot, edits: &[Edit { key, value }] };
        let (offset, mut difference) = (geometry.get_offset(slot), Difference::default());
        let mut bytes = Vec::with_capacity(geometry.get_stride() + 2 * SHORT_BYTES);
        let (location, get_fence) =
            ((view.checksum_key, view.pointer, offset), |is_high| block.get_fence(is_high, key));
        if edits.encode_block(block, get_fence, location, geometry, &mut bytes).is_none() {
            return self.shift_entries(edits, buffers);
        }
        difference.add_write(offset..offset + bytes.len());
        Some(PartDifference { difference, bytes, offset })
    }

    fn shift_entries(
        &self,
        edits: BlockEdits<'_>,
        buffers: &mut EditBuffers,
    ) -> Option<PartDifference> {
        let Self { view, header: Header { geometry, is_irregular, low_prefix, .. }, key, .. } =
            *self;
        let shift = Shift { view, geometry, is_irregular, blocks: &[edits] };
        let last_block = guess_last_slot(view).and_then(|it| Some((it, view.get_block(it, key)?)));
        let is_tail = |(_, last): &(usize, Block<'_>)| {
            !is_irregular && is_near_low(key, [low_prefix, &last.get_high(key)])
        };
        let window = match last_block.filter(is_tail) {
            Some((slot, _)) => shift.pack_tail(slot + 1, &mut buffers.part),
            None => shift.balance_blocks(&mut buffers.part),
        }?;
        let difference = shift.encode_window(&window, buffers);
        let offset = geometry.get_offset(window.slots.start);
        Some(PartDifference { difference, bytes: buffers.bytes.clone(), offset })
    }
}

/// Returns the slot of the last block if `view` has that. No block is validated.
fn guess_last_slot(view: &View<'_>) -> Option<usize> {
    view.list_slots().find(|&slot| view.parse_block(slot).is_some_and(|(_, it)| it.is_last()))
}
