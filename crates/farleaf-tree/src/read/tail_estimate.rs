//! Which slots of a tail with a forecast to read for a probe (journal/tail-reads.md).

use std::ops::Range;

use super::plan::{Demand, RETRY_MARGIN};
use crate::format::geometry::SlotGeometry;
use crate::format::node::Route;
use crate::request::Bytes;

/// A read that ends too high still has its newest entries, so that side gets less of a margin.
const LOWER_MARGIN_SHARE: f32 = 0.2;
/// A lookup reads at most this many slots on each side of the likeliest, and as many more after a miss.
const MAX_LOOKUP_MARGIN: f32 = 7.0;

/// The fewest and the most slots on each side for the first read of a lookup in a reversed tail.
const LOOKUP_RADII: [f32; 2] = [1.5, 3.0];
/// Beyond an error of this many slots, that radius shrinks as the error grows. From twice as many on, the newest block
/// is the likeliest.
const MAX_USEFUL_ERROR: f32 = 6.0;
/// The mean empty share of the newest block.
const NEWEST_BLOCK_SLACK: f32 = 0.7;
/// A key that is below this share of the slots of a reversed tail has probably been split off.
const MAX_LIKELY_DEPTH: f32 = 2.0 / 3.0;
/// Beyond a margin of this many slots, a page covers fewer slots as the margin grows. Wide reads of a
/// reversed tail would otherwise saturate the links, which makes its commits less predictable still.
const MAX_USEFUL_MARGIN: f32 = 14.0;
/// The error of a slot in a [`LastView`] is this share of the slots above it, within these bounds.
const VIEW_ERROR_SHARE: f32 = 0.3;
const VIEW_ERRORS: [f32; 2] = [1.5, 4.0];

/// The expected state of a tail, when a read for a probe above its known left link arrives.
pub(super) struct TailEstimate {
    pub(super) geometry: SlotGeometry,
    pub(super) needs_forecast: bool,
    /// The leaf that the forecast has for the probe, and the position in that from 0 to 1.
    pub(super) leaf: Option<(Route, f32)>,
    pub(super) may_be_linked: bool,
    pub(super) is_likely_linked: bool,
    pub(super) may_be_in_tail: bool,
    /// The probe was in `last_view`, and is about as likely to have left the tail as not.
    pub(super) is_doubtful: bool,
    /// The low fence of the tail, if the probe is still in it and the fence is predictable.
    pub(super) low: Option<Bytes>,
    /// The first slots, which hold the newest block if the tail splits sooner than expected.
    pub(super) split_slot_count: usize,
    pub(super) is_reversed: bool,
    /// In slots above that fence: the probe, the end of the entries, and their errors.
    pub(super) probe_height: f32,
    pub(super) top_height: f32,
    pub(super) probe_margin: f32,
    pub(super) top_margin: f32,
    /// How many slots the newest key is above `top_height`, because late inserts have yet to come.
    pub(super) top_lead: f32,
    /// The mean number of entries in a full block.
    pub(super) block_capacity: f32,
    pub(super) last_view: LastView,
    /// The height of the probe in `last_view`.
    pub(super) last_height: f32,
}

/// The slots of a tail that a read covers.
pub(super) struct TailWindow {
    /// These follow the header, and hold the newest block if the prediction is wrong.
    pub(super) first_slot_count: usize,
    pub(super) slots: Range<usize>,
    /// The likeliest slot of the probe.
    pub(super) slot: usize,
    /// About how many entries the tail has for a descending page.
    pub(super) entry_count: f32,
}

/// The fields of a [`TailWindow`] as positions, which count slots and may be outside the node.
struct Extent {
    first_slot_count: usize,
    slots: Range<f32>,
    expected: f32,
    available: f32,
}

impl TailEstimate {
    /// Returns the slots that hold the probe and `entry_count` entries, after `miss_count` misses.
    pub(super) fn choose_window(
        &self,
        demand: &Demand<'_>,
        entry_count: f32,
        miss_count: u32,
    ) -> TailWindow {
        let (geometry, slot_count) = (self.geometry, entry_count / self.block_capacity);
        let sides = if demand.is_reverse { (slot_count, 0.0) } else { (0.0, slot_count) };
        let Extent { mut first_slot_count, mut slots, expected, available } = match miss_count {
            _ if !self.is_reversed => self.predict_ascending(demand, sides, miss_count),
            0 if demand.is_lookup() => self.predict_reversed_lookup(),
            0 => self.predict_reversed_page(demand, sides),
            _ => self.locate_in_last_view(demand, sides),
        };
        if miss_count > 1 {
            (first_slot_count, slots) = (0, 0.0..f32::INFINITY);
        }
        TailWindow {
            first_slot_count,
            slots: geometry.clamp_slot(slots.start)..geometry.clamp_slot(slots.end) + 1,
            slot: geometry.clamp_slot(expected),
            entry_count: available * self.block_capacity,
        }
    }

    /// For a tail in key order. A page needs slots `below` or `above` the probe.
    #[inline]
    fn predict_ascending(
        &self,
        demand: &Demand<'_>,
        (below, above): (f32, f32),
        miss_count: u32,
    ) -> Extent {
        let Self { probe_height: probe, top_height: top, probe_margin, top_margin, .. } = *self;
        let retry_margin = (RETRY_MARGIN * miss_count as usize) as f32;
        let lowest = (probe - probe_margin).min(top - top_margin * LOWER_MARGIN_SHARE);
        let highest = (probe + probe_margin + above).min(top + top_margin);
        // A descending page that is short at its far end is continued.
        let lower_margin = if demand.is_reverse { 0.0 } else { retry_margin };
        let mut slots = lowest - below - lower_margin..highest + retry_margin;
        if demand.is_lookup() {
            let max_margin = MAX_LOOKUP_MARGIN * (1 + miss_count) as f32;
            let center = probe.min(top).max(0.0);
            slots = slots.start.max(center - max_margin)..slots.end.min(center + max_margin);
        }
        Extent {
            first_slot_count: self.split_slot_count
                * usize::from(self.leaf.is_none() && miss_count > 0),
            slots,
            expected: probe.min(top),
            available: probe.min(top - top_margin * LOWER_MARGIN_SHARE).max(0.0),
        }
    }

    /// Returns the slots that are likelier to save another read than to waste their bytes.
    #[inline]
    fn predict_reversed_lookup(&self) -> Extent {
        let depth = self.top_height - self.probe_height;
        let [low, center, high] = [-self.top_margin, 0.0, self.top_margin]
            .map(|margin| count_slots_above(depth + margin, self.top_lead));
        let (error, expected) = ((high - low) / 4.0, center + center.min(NEWEST_BLOCK_SLACK));
        let [min_radius, max_radius] = LOOKUP_RADII.map(|it| it.max(self.probe_margin));
        let useful_share = MAX_USEFUL_ERROR / error.max(MAX_USEFUL_ERROR);
        let radius = ((error + min_radius).min(max_radius) * useful_share).min(high);
        let max_depth = self.geometry.get_slot_count() as f32 * MAX_LIKELY_DEPTH;
        let is_split_off = self.leaf.is_some() && expected - radius > max_depth;
        let (expected, radius) = match is_split_off || useful_share < 0.5 && low < 1.0 {
            true => (0.0, 0.0),
            false => (expected, radius),
        };
        let slots = expected - radius..expected + radius;
        Extent { first_slot_count: usize::from(low < 1.0), slots, expected, available: 0.0 }
    }

    #[inline]
    fn predict_reversed_page(&self, demand: &Demand<'_>, (below, above): (f32, f32)) -> Extent {
        let Self { probe_height: probe, top_height: top, probe_margin, top_margin, .. } = *self;
        let useful_margin = top_margin.min(MAX_USEFUL_MARGIN.powi(2) / top_margin);
        let (depth, margin) = (top - probe, useful_margin + probe_margin);
        let near_margin = if demand.is_reverse { top_margin + probe_margin } else { margin };
        // The newest block has the longest keys, and is half empty.
        let max_depth = (depth + self.top_lead + margin).clamp(0.0, depth.max(0.0) + margin);
        let end = max_depth + below + 0.5 * f32::from(u8::from(demand.is_reverse));
        Extent {
            first_slot_count: usize::from(depth < top_margin + probe_margin),
            slots: depth - near_margin - above..end,
            expected: depth,
            available: probe.min(top + useful_margin),
        }
    }

    /// After a miss, the tail either is as that read has seen it, or has probably split the probe off.
    fn locate_in_last_view(&self, demand: &Demand<'_>, (below, above): (f32, f32)) -> Extent {
        let slot = self.last_view.locate_height(self.last_height);
        let margin =
            self.probe_margin + (VIEW_ERRORS[0] + slot * VIEW_ERROR_SHARE).min(VIEW_ERRORS[1]);
        // A small commit moves the probe to a later slot. A page that needs it is continued.
        let growth = if demand.is_lookup() { RETRY_MARGIN as f32 + 1.0 } else { 0.0 };
        let end = (slot + margin + below + 1.0).min(self.last_view.block_count + growth);
        let start = (slot - margin - above).min(end);
        let available = (self.last_view.block_count - slot).max(0.0);
        Extent { first_slot_count: 0, slots: start..end, expected: slot, available }
    }
}

/// Returns how many slots of a reversed tail are above a key that is `depth` slots below the height at which the entries
/// would end without gaps. Within `lead` slots of that height, the share of the keys that have arrived falls evenly.
#[inline]
fn count_slots_above(depth: f32, lead: f32) -> f32 {
    match depth < lead {
        true if depth <= -lead => 0.0,
        true => (depth + lead).powi(2) / (4.0 * lead),
        false => depth,
    }
}

/// A reversed tail as it was last read. A height is a key span above its low fence, in slots of a full leaf.
#[derive(Clone, Copy, Default)]
pub(super) struct LastView {
    pub(super) block_count: f32,
    pub(super) newest_height: f32,
}

impl LastView {
    /// Returns the slot of the key at `height`.
    fn locate_height(self, height: f32) -> f32 {
        let Self { block_count, newest_height } = self;
        match newest_height - block_count {
            lead if lead <= block_count => count_slots_above(block_count - height, lead.max(0.0)),
            // Late inserts are missing from all of its blocks.
            _ => block_count * (1.0 - height / newest_height).max(0.0).powi(2),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slots_of_a_view_descend_from_its_last_block_to_its_newest_key() {
        for newest_height in [20.0, 30.0, 40.0, 200.0] {
            let view = LastView { block_count: 20.0, newest_height };
            let slots: Vec<_> = (0..=201).map(|height| view.locate_height(height as f32)).collect();
            assert!(slots.is_sorted_by(|lower, higher| lower >= higher), "{slots:?}");
            assert_eq!((slots[0], slots[newest_height as usize]), (20.0, 0.0));
        }
    }
}
