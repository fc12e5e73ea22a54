//! The plan of one tail: where it is cut, and which nodes its next leaves take.
//!
//! The nodes of a plan are used in its order or freed, and never used otherwise. Readers rely on
//! that (`format::forecast`).

use std::collections::VecDeque;
use std::time::Duration;

use farleaf_fabric::Timestamp;
use farleaf_pool::layout::Pointer;

use crate::format::forecast::{Forecast, LeafExtent, MAX_EXTENT_COUNT, round_span};
use crate::format::node::Node;
use crate::format::run_meter::{RunDensity, RunMeter};
use crate::format::split::{LeafCapacity, choose_entry_count};
use crate::key::{Probe, copy_bytes, create_fence, get_coordinate};
use crate::request::Bytes;

/// A plan starts once the inserts of this share of a leaf have been measured.
const MIN_SAMPLE_LEAVES: f64 = 0.75;
/// An extent lasts this long. A reader must see a forecast once in about three extents.
const EXTENT_DURATION: Duration = Duration::from_millis(200);
/// Each extent costs a claim, and lies in one allocation group.
const EXTENT_LEAF_COUNTS: [usize; 2] = [8, 224];
/// The span of planned leaves is revised if it is off by this share, which readers pay for.
const MAX_SPAN_ERROR: f64 = 0.04;
/// For keys at random distances, the error must also be this many standard deviations of the estimate.
const MIN_ERROR_DEVIATIONS: f64 = 3.0;
/// A full tail whose keys reach less than this share of a leaf has outgrown its plan.
const MIN_TOP_HEIGHT: f64 = 0.6;
/// Late inserts fill a leaf that is split off. Beyond a few such leaves, the plan is too sparse if
/// they have less than this share of their entries.
const MIN_SPLIT_FILL: f64 = 1.0 / 8.0;
const MAX_EMPTY_LEAVES: usize = 4;

pub(super) struct TailPlan {
    /// The bytes that precede a coordinate.
    prefix: Bytes,
    capacity: LeafCapacity,
    /// The coordinate of the low fence of the tail, and the span of a leaf at the latest density.
    next_low: u64,
    span: u64,
    leaf_entry_count: usize,
    pub(super) leaves_per_second: f64,
    /// Claimed nodes. The first `used_count` have been split off, and lie in the first extent.
    extents: VecDeque<LeafExtent>,
    used_count: usize,
    /// The low fence that the tail has if nothing but this plan has changed it.
    expected_low: Bytes,
}

impl TailPlan {
    /// Returns `None` if too little of the run has been measured.
    pub(super) fn new(
        tail: &Node,
        meter: &RunMeter,
        max_entries: Option<usize>,
        now: Timestamp,
    ) -> Option<Self> {
        let (capacity, newest_key) =
            (LeafCapacity::measure(tail, max_entries), tail.entries.get_last_key()?);
        let prefix_length = meter.choose_prefix_length(newest_key, capacity.entry_count, now)?;
        let density = meter.measure_density(newest_key, prefix_length, now)?;
        let (prefix, expected_low) =
            (copy_bytes(&newest_key[..prefix_length]), copy_bytes(&tail.low));
        let (next_low, span, leaf_entry_count, leaves_per_second, extents, used_count) =
            Default::default();
        let mut plan = Self {
            prefix,
            capacity,
            next_low,
            span,
            leaf_entry_count,
            leaves_per_second,
            extents,
            used_count,
            expected_low,
        };
        plan.update_density(density, meter.has_random_keys())?;
        // The plan starts at the first key if the low fence is far below it.
        let first_key = tail.entries.get_key(0);
        let [low, first] = [&tail.low[..], first_key].map(|key| get_coordinate(key, prefix_length));
        let is_near = tail.low.starts_with(&plan.prefix) && first.wrapping_sub(low) < plan.span;
        let unit = 1 << (plan.span.trailing_zeros() / 8 * 8);
        plan.next_low = if is_near { low } else { first } & !(unit - 1);
        let is_measured =
            density.sample_count as f64 >= MIN_SAMPLE_LEAVES * capacity.entry_count as f64;
        (is_measured && first_key.starts_with(&plan.prefix)).then_some(plan)
    }

    fn update_density(&mut self, density: RunDensity, has_random_keys: bool) -> Option<()> {
        self.leaf_entry_count = choose_entry_count(self.capacity.entry_count, has_random_keys);
        self.leaves_per_second = density.entries_per_second / self.leaf_entry_count as f64;
        self.span = round_span((density.entry_span * self.leaf_entry_count as f64) as u64)?;
        Some(())
    }

    pub(super) fn get_capacity(&self) -> LeafCapacity {
        self.capacity
    }

    pub(super) fn get_leaf_entry_count(&self) -> usize {
        self.leaf_entry_count
    }

    /// Follows the density of the run. Returns `None` if `tail` is no longer what the plan describes,
    /// and otherwise whether the spans of planned leaves have changed.
    pub(super) fn follow_run(
        &mut self,
        tail: &Node,
        meter: &RunMeter,
        now: Timestamp,
    ) -> Option<bool> {
        (tail.low == self.expected_low).then_some(())?;
        let density =
            meter.measure_density(tail.entries.get_last_key()?, self.prefix.len(), now)?;
        let has_random_keys = meter.has_random_keys();
        self.update_density(density, has_random_keys)?;
        let deviation =
            if has_random_keys { (density.sample_count as f64).sqrt().recip() } else { 0.0 };
        let max_error = MAX_SPAN_ERROR.max(MIN_ERROR_DEVIATIONS * deviation);
        let next_span = self.get_span(0);
        if (next_span as f64 / self.span as f64 - 1.0).abs() <= max_error {
            return Some(false);
        }
        if let Some(first) = self.extents.front_mut().filter(|_| self.used_count > 0) {
            let rest = first.split_off(self.used_count);
            rest.inspect(|&rest| self.extents.insert(1, rest));
        }
        let future = self.extents.iter_mut().skip(usize::from(self.used_count > 0));
        future.for_each(|extent| extent.span = self.span);
        Some(true)
    }

    /// Returns the extent of the leaf that is `offset` leaves ahead, and its index there.
    fn find_leaf(&self, offset: usize) -> Option<(&LeafExtent, usize)> {
        let mut index = self.used_count + offset;
        self.extents.iter().find_map(|extent| match index.checked_sub(extent.leaf_count.into()) {
            Some(rest) => {
                index = rest;
                None
            }
            None => Some((extent, index)),
        })
    }

    fn get_span(&self, offset: usize) -> u64 {
        self.find_leaf(offset).map_or(self.span, |(extent, _)| extent.span)
    }

    /// Returns the node of the leaf that is `offset` leaves ahead.
    pub(super) fn get_pointer(&self, offset: usize) -> Option<Pointer> {
        self.find_leaf(offset).map(|(extent, index)| extent.get_pointer(index))
    }

    /// Returns the high fences of the leaves to split off `tail`, which has overflowed. Returns `None`
    /// if its keys do not follow the plan.
    pub(super) fn list_fences(&self, tail: &Node) -> Option<Vec<Bytes>> {
        let (entries, mut low) = (&tail.entries, self.next_low);
        let newest_key = entries.get_last_key().filter(|key| key.starts_with(&self.prefix))?;
        let top = get_coordinate(newest_key, self.prefix.len());
        let max_count = MAX_EMPTY_LEAVES
            + (entries.len() as f64 / self.leaf_entry_count as f64 / MIN_SPLIT_FILL) as usize;
        let (mut fences, mut remaining_count) = (Vec::new(), entries.len());
        loop {
            let span = self.get_span(fences.len());
            let fence = create_fence(&self.prefix, low.checked_add(span)?);
            let next_count = entries.len() - entries.count_below_fence(&fence);
            // The first page of a newest-first scan is cheapest if the tail has its entries.
            if !fences.is_empty()
                && remaining_count <= self.capacity.get_tail_entry_count()
                && (next_count < self.capacity.entry_count / 2 || fences.len() == max_count)
            {
                return Some(fences);
            }
            let has_reached = top.saturating_sub(low) as f64 >= MIN_TOP_HEIGHT * span as f64;
            (has_reached && fences.len() < max_count && tail.covers(Probe::at(&fence)))
                .then_some(())?;
            fences.push(fence);
            (low, remaining_count) = (low + span, next_count);
        }
    }

    /// Moves past the leaves of `fences`. With `has_nodes` they take the next nodes of the plan, and
    /// otherwise the plan has used none yet.
    pub(super) fn advance(&mut self, fences: &[Bytes], has_nodes: bool) {
        assert!(has_nodes || self.used_count == 0, "a plan that has begun leaves out no leaf");
        self.expected_low = copy_bytes(fences.last().expect("a split has a fence"));
        self.next_low = get_coordinate(&self.expected_low, self.prefix.len());
        self.used_count += if has_nodes { fences.len() } else { 0 };
        while let Some(first) =
            self.extents.pop_front_if(|first| usize::from(first.leaf_count) < self.used_count)
        {
            self.used_count -= usize::from(first.leaf_count);
        }
    }

    pub(super) fn has_begun(&self) -> bool {
        self.used_count > 0
    }

    /// Returns the number of extents that a forecast has room for, and the length that each should have.
    pub(super) fn get_missing_extents(&self) -> (usize, usize) {
        let leaf_count = (self.leaves_per_second * EXTENT_DURATION.as_secs_f64()) as usize;
        (
            MAX_EXTENT_COUNT.saturating_sub(self.extents.len()),
            leaf_count.clamp(EXTENT_LEAF_COUNTS[0], EXTENT_LEAF_COUNTS[1]),
        )
    }

    pub(super) fn add_extent(&mut self, first: Pointer, leaf_count: usize) {
        let leaf_count = leaf_count.try_into().expect("an extent lies in one allocation group");
        self.extents.push_back(LeafExtent { first, span: self.span, leaf_count });
    }

    /// Returns what to publish, once the plan has begun.
    pub(super) fn create_forecast(&self) -> Option<Forecast> {
        let first = self.extents.front().filter(|_| self.has_begun())?;
        Some(Forecast {
            origin: self.next_low - first.span * self.used_count as u64,
            leaves_per_second: self.leaves_per_second as f32,
            prefix_length: self.prefix.len() as u8,
            geometry: self.capacity.geometry,
            leaf_entry_count: self.leaf_entry_count.try_into().ok()?,
            block_entry_count: self
                .capacity
                .entry_count
                .div_ceil(self.capacity.geometry.get_slot_count())
                as u8,
            extents: self.extents.iter().take(MAX_EXTENT_COUNT).copied().collect(),
        })
    }
}
