//! The density of a run, from the entries in the leaves that it has split off.
//!
//! The ratio of inserts to the advance of the newest key is wrong whenever a backlog grows or shrinks.
//! These counts are by key, so a backlog only makes those of young leaves too low.

use std::collections::VecDeque;
use std::time::Duration;

use farleaf_fabric::Timestamp;

use crate::key::{Probe, copy_bytes};
use crate::request::Bytes;

/// A leaf has nearly all its entries at this age, once the last writer has passed it.
const SETTLING_TIME: Duration = Duration::from_millis(400);
/// A density is that of about this many leaves.
const SAMPLE_LEAF_COUNT: f64 = 32.0;

/// The leaves of one split.
struct YoungLeaves {
    low: Bytes,
    totals: Totals,
    split_at: Timestamp,
}

/// Totals over some leaves.
#[derive(Clone, Copy, Default)]
pub(crate) struct Totals {
    pub(crate) entry_count: f64,
    pub(crate) span: f64,
    pub(crate) leaf_count: f64,
}

impl Totals {
    /// Adds `newer` leaves, which displace those beyond [`SAMPLE_LEAF_COUNT`].
    fn add_leaves(self, newer: Self) -> Self {
        let weight =
            ((SAMPLE_LEAF_COUNT - newer.leaf_count) / self.leaf_count.max(1.0)).clamp(0.0, 1.0);
        Self {
            entry_count: self.entry_count * weight + newer.entry_count,
            span: self.span * weight + newer.span,
            leaf_count: self.leaf_count * weight + newer.leaf_count,
        }
    }

    /// Returns the mean difference between the coordinates of adjacent keys.
    pub(crate) fn get_entry_span(&self) -> f64 {
        self.span / self.entry_count
    }
}

#[derive(Default)]
pub(crate) struct LeafCounts {
    /// In key order.
    young: VecDeque<YoungLeaves>,
    settled: Totals,
    /// The latest [`SAMPLE_LEAF_COUNT`] leaves in `settled`, in key order.
    sampled: VecDeque<YoungLeaves>,
}

impl LeafCounts {
    /// Adds the leaves from `low` on that one commit splits off.
    pub(crate) fn add_leaves(&mut self, low: &[u8], totals: Totals, now: Timestamp) {
        self.young.push_back(YoungLeaves { low: copy_bytes(low), totals, split_at: now });
    }

    /// Settles the leaves that were split off before `horizon`, the position of the last writer.
    pub(crate) fn settle_leaves(&mut self, horizon: Timestamp, now: Timestamp) {
        let is_settled =
            |it: &mut YoungLeaves| it.split_at < horizon && now - it.split_at >= SETTLING_TIME;
        while let Some(leaves) = self.young.pop_front_if(is_settled) {
            self.settled = self.settled.add_leaves(leaves.totals);
            self.sampled.push_back(leaves);
            while self.sampled.iter().skip(1).map(|it| it.totals.leaf_count).sum::<f64>()
                >= SAMPLE_LEAF_COUNT
            {
                self.sampled.pop_front();
            }
        }
    }

    /// Counts late inserts into the leaf from `low` on. It can be settled, if their writer was unknown by then.
    pub(crate) fn add_entries(&mut self, low: &[u8], entry_count: usize) {
        let end = self.young.partition_point(|leaves| !Probe::at(low).is_before(&leaves.low));
        if let Some(leaves) = self.young.get_mut(end.wrapping_sub(1)) {
            leaves.totals.entry_count += entry_count as f64;
        } else if self.sampled.front().is_some_and(|it| !Probe::at(low).is_before(&it.low)) {
            self.settled.entry_count += entry_count as f64;
        }
    }

    /// Returns the totals of the leaves that have all their entries.
    pub(crate) fn get_settled(&self) -> Totals {
        self.settled
    }

    /// Returns the totals of the oldest other leaves, which may get more entries.
    pub(crate) fn sum_young(&self) -> Totals {
        let mut sum = Totals::default();
        for leaves in &self.young {
            sum = sum.add_leaves(leaves.totals);
            if sum.leaf_count >= SAMPLE_LEAF_COUNT - 0.5 {
                break;
            }
        }
        sum
    }
}
