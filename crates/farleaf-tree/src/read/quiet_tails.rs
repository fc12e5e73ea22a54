//! Where the newest block is in tails without a forecast that change little between two reads.
//!
//! Writes that are slow or stalled leave many reads above the newest key. Each would otherwise read
//! the whole tail, which slows the writes further.

use farleaf_pool::layout::Pointer;
use rustc_hash::FxHashMap;

use crate::format::view::View;
use crate::key::{Probe, interpolate};
use crate::request::Bytes;

const MAX_TAIL_COUNT: usize = 1 << 15;
/// A tail is quiet if its newest block has moved up by at most this many slots since the last read.
pub(super) const MAX_QUIET_SLOTS: usize = 2;

struct NewestBlock {
    slot: usize,
    low: Bytes,
    is_quiet: bool,
}

/// The expected slot of a probe, with a fraction, and whether that holds the newest block.
#[derive(Clone, Copy)]
pub(super) struct QuietPosition {
    pub(super) slot: f32,
    pub(super) is_newest: bool,
}

#[derive(Default)]
pub(super) struct QuietTails(FxHashMap<Pointer, NewestBlock>);

impl QuietTails {
    /// Learns from a read of a tail for `probe`.
    pub(super) fn record_read(&mut self, view: &View<'_>, probe: Probe<'_>) {
        let newest = view.find_last_block(probe.key).filter(|(_, block)| block.get_slot_step() > 0);
        let Some((slot, block)) = newest else { return };
        if self.0.len() >= MAX_TAIL_COUNT {
            self.0.clear();
        }
        let low = block.get_low(probe.key);
        let is_quiet = self.0.get(&view.pointer).is_some_and(|old| {
            (old.slot..=old.slot + MAX_QUIET_SLOTS).contains(&slot)
                && (old.slot < slot || old.low == low)
        });
        self.0.insert(view.pointer, NewestBlock { slot, low, is_quiet });
    }

    /// Returns where `probe` is in `tail`, whose low fence is probably `low`, if that tail is quiet.
    pub(super) fn locate_probe(
        &self,
        tail: Pointer,
        low: &[u8],
        probe: Probe<'_>,
    ) -> Option<QuietPosition> {
        let newest = self.0.get(&tail).filter(|newest| newest.is_quiet)?;
        let is_newest = !probe.is_before(&newest.low);
        let share = if is_newest { 1.0 } else { interpolate(probe.key, low, &newest.low) };
        Some(QuietPosition { slot: share * newest.slot as f32, is_newest })
    }
}
