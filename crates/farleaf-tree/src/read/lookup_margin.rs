//! How far beyond the slot of its cell a lookup reads.
//!
//! Keys at random distances overflow their cells, and most displaced keys are near the edge of
//! theirs. A lookup that is within a margin of an edge therefore reads the adjacent slot too.

use std::cell::Cell;
use std::ops::Range;

use crate::format::geometry::{GEOMETRY_CODE_COUNT, SlotGeometry};

/// How a margin, which counts slots, follows the displacements.
struct Policy {
    max_margin: f32,
    /// The changes per displacement and per lookup.
    increase: f32,
    decrease: f32,
}

impl Policy {
    /// The margin settles where one lookup in `lookup_count` needs another read, or at a limit.
    const fn new(lookup_count: f32, max_margin: f32) -> Self {
        let increase = max_margin / 128.0;
        Self { max_margin, increase, decrease: increase / lookup_count }
    }
}

/// A leaf with few slots is nearly full whatever its keys are.
const FEW_SLOTS: Policy = Policy::new(16.0, 1.0);
const MAX_FEW_SLOT_COUNT: usize = 16;
/// In any other leaf a wide margin costs more bytes than free space does (journal/bytes-per-operation.md).
const MANY_SLOTS: Policy = Policy::new(80.0, 0.02);

#[inline]
fn get_policy(geometry: SlotGeometry) -> &'static Policy {
    if geometry.get_slot_count() <= MAX_FEW_SLOT_COUNT { &FEW_SLOTS } else { &MANY_SLOTS }
}

/// The margin for each geometry, since other keys have other leaves.
#[derive(Default)]
pub(super) struct LookupMargins([Cell<f32>; GEOMETRY_CODE_COUNT]);

impl LookupMargins {
    /// Returns the slots that a lookup reads for `position`, which counts slots.
    #[inline]
    pub(super) fn choose_slots(&self, geometry: SlotGeometry, position: f32) -> Range<usize> {
        let cell = &self.0[geometry.get_code()];
        let margin = cell.replace((cell.get() - get_policy(geometry).decrease).max(0.0));
        geometry.clamp_slot(position - margin)..geometry.clamp_slot(position + margin) + 1
    }

    /// Records that the key of a lookup was beside the result of [`LookupMargins::choose_slots`].
    pub(super) fn record_displacement(&self, geometry: SlotGeometry) {
        let Policy { max_margin, increase, .. } = *get_policy(geometry);
        self.0[geometry.get_code()].update(|margin| (margin + increase).min(max_margin));
    }
}
