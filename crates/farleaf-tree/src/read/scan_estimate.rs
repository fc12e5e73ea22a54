//! How many slots hold the entries of a page.

use std::cell::Cell;

use crate::format::geometry::{GEOMETRY_CODE_COUNT, SlotGeometry};

/// The margin settles where one page in this many needs another read.
const PAGES_PER_SHORTFALL: f32 = 8.0;
const MARGIN_STEP: f32 = 1.0 / 32.0;
const INITIAL_MARGIN: f32 = 0.2;
const MAX_MARGIN: f32 = 4.0;
/// A density is the mean of about this many slots. Its initial value counts as the fewer.
const SAMPLE_SLOT_COUNTS: [f32; 2] = [4.0, 1024.0];
const INITIAL_ENTRIES_PER_SLOT: f32 = 4.0;
const MIN_ENTRIES_PER_SLOT: f32 = 0.05;

#[derive(Clone, Copy)]
struct Density {
    entries_per_slot: f32,
    slot_count: f32,
}

pub(super) struct ScanEstimate {
    /// For each geometry, a moving average over the blocks that scans have read.
    densities: [Cell<Density>; GEOMETRY_CODE_COUNT],
    /// A page reads this many further entries per square root of those that it needs.
    margin: Cell<f32>,
}

impl Default for ScanEstimate {
    fn default() -> Self {
        let density = Density {
            entries_per_slot: INITIAL_ENTRIES_PER_SLOT,
            slot_count: SAMPLE_SLOT_COUNTS[0],
        };
        Self { densities: std::array::from_fn(|_| density.into()), margin: INITIAL_MARGIN.into() }
    }
}

impl ScanEstimate {
    /// Returns how many entries to read for a page that needs `entry_count`.
    #[inline]
    pub(super) fn add_margin(&self, entry_count: f32) -> f32 {
        entry_count + self.margin.get() * entry_count.sqrt()
    }

    #[inline]
    pub(super) fn get_entries_per_slot(&self, geometry: SlotGeometry) -> f32 {
        self.densities[geometry.get_code()].get().entries_per_slot
    }

    #[inline]
    pub(super) fn record_blocks(
        &self,
        geometry: SlotGeometry,
        entry_count: usize,
        slot_count: usize,
    ) {
        self.densities[geometry.get_code()].update(|old| {
            let total_count = (old.slot_count + slot_count as f32).min(SAMPLE_SLOT_COUNTS[1]);
            let error = entry_count as f32 - old.entries_per_slot * slot_count as f32;
            let mean = old.entries_per_slot + error / total_count;
            Density { entries_per_slot: mean.max(MIN_ENTRIES_PER_SLOT), slot_count: total_count }
        });
    }

    #[inline]
    pub(super) fn record_page(&self, is_short: bool) {
        let change = f32::from(u8::from(is_short)) - 1.0 / PAGES_PER_SHORTFALL;
        self.margin.update(|margin| (margin + change * MARGIN_STEP).clamp(0.0, MAX_MARGIN));
    }
}
