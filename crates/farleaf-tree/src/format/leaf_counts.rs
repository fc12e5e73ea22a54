//! The density of a run, from the entries in the leaves that it has split off.
//!
//! The ratio of inserts to the advance of the newest key is wrong whenever a backlog grows or shrinks.
//! These counts are by key, so a backlog only makes those of young leaves too low.

use std::collections::VecDeque;
use std::time::Duration;

use farleaf_fabric::Timestamp;

use crate::key::{Probe, copy_bytes};
use crate::request::Bytes;

/// A leaf of this age has nearly all of its entries.
const SETTLING_TIME: Duration = Duration::from_millis(400);
/// A density is that of about this many leaves.
const SAMPLE_LEAF_COUNT: usize = 32;

struct YoungLeaf {
    low: Bytes,
    span: u64,
    entry_count: usize,
    split_at: Timestamp,
}

/// Totals over some leaves.
#[derive(Clone, Copy, Default)]
pub(crate) struct Totals {
    pub(crate) entry_count: f64,
    span: f64,
    pub(crate) leaf_count: f64,
}

impl Totals {
    fn add_leaf(self, leaf: &YoungLeaf) -> Self {
        let weight = if self.leaf_count < SAMPLE_LEAF_COUNT as f64 {
            1.0
        } else {
            1.0 - self.leaf_count.recip()
        };
        Self {
            entry_count: self.entry_count * weight + leaf.entry_count as f64,
            span: self.span * weight + leaf.span as f64,
            leaf_count: self.leaf_count * weight + 1.0,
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
    young: VecDeque<YoungLeaf>,
    settled: Totals,
}

impl LeafCounts {
    /// Adds the leaf from `low` on, whose fences are `span` apart.
    pub(crate) fn add_leaf(&mut self, low: &[u8], span: u64, entry_count: usize, now: Timestamp) {
        while let Some(leaf) = self.young.pop_front_if(|leaf| now - leaf.split_at >= SETTLING_TIME)
        {
            self.settled = self.settled.add_leaf(&leaf);
        }
        self.young.push_back(YoungLeaf { low: copy_bytes(low), span, entry_count, split_at: now });
    }

    /// Counts late inserts into the leaf from `low` on, which may be a part of one that was added.
    pub(crate) fn add_entries(&mut self, low: &[u8], entry_count: usize) {
        let end = self.young.partition_point(|leaf| !Probe::at(low).is_before(&leaf.low));
        if let Some(leaf) = self.young.get_mut(end.wrapping_sub(1)) {
            leaf.entry_count += entry_count;
        }
    }

    /// Returns the totals of the leaves that have all their entries.
    pub(crate) fn get_settled(&self) -> Totals {
        self.settled
    }

    /// Returns the totals of the oldest other leaves, which may get more entries.
    pub(crate) fn sum_young(&self) -> Totals {
        self.young.iter().take(SAMPLE_LEAF_COUNT).fold(Totals::default(), Totals::add_leaf)
    }
}
