//! The division of a node into a header and equal slots for blocks. The last slot may
//! overlap the forecast, and a tail then leaves it unused.

use std::num::NonZero;
use std::ops::Range;

use farleaf_pool::layout::NODE_BYTES;

pub(crate) const HEADER_BYTES: usize = 48;
pub(crate) const FORECAST_BYTES: usize = 96;
pub(crate) const FORECAST_OFFSET: usize = NODE_BYTES - FORECAST_BYTES;
pub(crate) const MAX_SLOT_COUNT: usize = 36;
/// The cache records the slot of a child in four bits.
pub(crate) const MAX_INNER_SLOT_COUNT: usize = 16;

/// Fewer slots end before the forecast, since a tail would lose too much with its last one.
const MIN_OVERLAPPING_SLOT_COUNT: usize = 9;
pub(crate) const GEOMETRY_CODE_COUNT: usize = 32;

/// The number of slots, by the five-bit code of a geometry. Code 0 stands for none.
const SLOT_COUNTS: [u8; GEOMETRY_CODE_COUNT] = [
    0,
    1,
    2,
    3,
    4,
    5,
    6,
    7,
    8,
    9,
    10,
    11,
    12,
    13,
    14,
    15,
    16,
    17,
    18,
    19,
    20,
    21,
    22,
    23,
    24,
    25,
    26,
    28,
    29,
    31,
    33,
    MAX_SLOT_COUNT as u8,
];

/// The size of a slot, by the same code.
const STRIDES: [u16; GEOMETRY_CODE_COUNT] = {
    let (mut strides, mut code) = ([0; GEOMETRY_CODE_COUNT], 1);
    while code < strides.len() {
        let slot_count = SLOT_COUNTS[code] as usize;
        let end =
            if slot_count < MIN_OVERLAPPING_SLOT_COUNT { FORECAST_OFFSET } else { NODE_BYTES };
        strides[code] = ((end - HEADER_BYTES) / slot_count) as u16 & !7;
        code += 1;
    }
    strides
};

/// The number and the size of the slots of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct SlotGeometry(NonZero<u8>);

impl SlotGeometry {
    /// Returns the geometry with the most slots up to `slot_count`, or `None` if that is 0.
    pub(crate) fn new(slot_count: usize) -> Option<Self> {
        Self::from_code(SLOT_COUNTS[1..].partition_point(|&it| usize::from(it) <= slot_count) as u8)
    }

    /// Lists every geometry, from the fewest slots to the most.
    pub(super) fn list_all() -> impl Iterator<Item = Self> {
        (1..GEOMETRY_CODE_COUNT as u8).filter_map(Self::from_code)
    }

    /// Decodes the lowest five bits of `code`.
    #[inline]
    pub(super) fn from_code(code: u8) -> Option<Self> {
        NonZero::new(code % GEOMETRY_CODE_COUNT as u8).map(Self)
    }

    /// Returns the geometry with the most slots of at least `byte_count` bytes, or else one slot.
    pub(super) fn for_block_bytes(byte_count: usize) -> Self {
        let code = STRIDES[1..].partition_point(|&stride| usize::from(stride) >= byte_count);
        Self(NonZero::new(code as u8).unwrap_or(NonZero::<u8>::MIN))
    }

    /// Returns a number from 1 to 31.
    #[inline]
    pub(crate) fn get_code(self) -> usize {
        usize::from(self.0.get()) % GEOMETRY_CODE_COUNT
    }

    #[inline]
    pub(crate) fn get_slot_count(self) -> usize {
        SLOT_COUNTS[self.get_code()].into()
    }

    /// Returns the number of slots that end before the forecast.
    #[inline]
    pub(crate) fn count_tail_slots(self) -> usize {
        let slot_count = self.get_slot_count();
        slot_count - usize::from(self.get_offset(slot_count) > FORECAST_OFFSET)
    }

    #[inline]
    pub(crate) fn get_stride(self) -> usize {
        STRIDES[self.get_code()].into()
    }

    #[inline]
    pub(crate) fn get_offset(self, slot: usize) -> usize {
        HEADER_BYTES + slot * self.get_stride()
    }

    /// Returns the slot at `position`, which counts slots, or else the nearest one.
    #[inline]
    pub(crate) fn clamp_slot(self, position: f32) -> usize {
        usize::from((position as u8).min(SLOT_COUNTS[self.get_code()] - 1))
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
