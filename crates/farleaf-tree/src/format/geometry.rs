//! The division of a node into a header, equal slots for blocks, and room for a forecast.

use std::ops::Range;

use farleaf_pool::layout::NODE_BYTES;

pub(crate) const HEADER_BYTES: usize = 48;
pub(crate) const FORECAST_BYTES: usize = 96;
pub(crate) const MAX_SLOT_COUNT: usize = 30;
/// The cache records the slot of a child in four bits.
pub(crate) const MAX_INNER_SLOT_COUNT: usize = 16;

/// The size of a slot, by the number of slots.
const STRIDES: [u16; 32] = {
    let (mut strides, mut slot_count) = ([0; 32], 1);
    while slot_count <= MAX_SLOT_COUNT {
        strides[slot_count] =
            ((NODE_BYTES - HEADER_BYTES - FORECAST_BYTES) / slot_count) as u16 & !7;
        slot_count += 1;
    }
    strides
};

/// The number and the size of the slots of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct SlotGeometry(u8);

impl SlotGeometry {
    /// Returns `None` unless `slot_count` is from 1 to [`MAX_SLOT_COUNT`].
    #[inline]
    pub(crate) fn new(slot_count: usize) -> Option<Self> {
        (1..=MAX_SLOT_COUNT).contains(&slot_count).then_some(Self(slot_count as u8))
    }

    /// Returns the geometry with the most slots of at least `byte_count` bytes, or else one slot.
    pub(super) fn for_block_bytes(byte_count: usize) -> Self {
        let strides = &STRIDES[1..=MAX_SLOT_COUNT];
        Self(strides.partition_point(|&stride| usize::from(stride) >= byte_count).max(1) as u8)
    }

    #[inline]
    pub(crate) fn get_slot_count(self) -> usize {
        self.0.into()
    }

    #[inline]
    pub(crate) fn get_stride(self) -> usize {
        STRIDES[usize::from(self.0) % STRIDES.len()].into()
    }

    #[inline]
    pub(crate) fn get_offset(self, slot: usize) -> usize {
        HEADER_BYTES + slot * self.get_stride()
    }

    /// Returns the slot at `position`, which counts slots, or else the nearest one.
    #[inline]
    pub(crate) fn clamp_slot(self, position: f32) -> usize {
        usize::from((position as u8).min(self.0 - 1))
    }

    /// Returns the slots that start within `bytes`.
    #[inline]
    pub(super) fn list_slots(self, bytes: Range<usize>) -> Range<usize> {
        let count_before = |offset: usize| {
            let count =
                (offset.saturating_sub(HEADER_BYTES) as u32).div_ceil(self.get_stride() as u32);
            self.get_slot_count().min(count as usize)
        };
        count_before(bytes.start)..count_before(bytes.end)
    }
}
