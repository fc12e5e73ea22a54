//! The plan of one tail: where it is cut, and which nodes its next leaves take.
//!
//! The nodes of a plan are used in its order or freed, and never used otherwise. Readers rely on
//! that (`format::forecast`).

use std::collections::VecDeque;
use std::time::Duration;

use farleaf_fabric::Timestamp;
use farleaf_pool::layout::Pointer;

use crate::format::forecast::{Forecast, LeafExtent, MAX_EXTENT_COUNT, get_span_unit, round_span};
use crate::format::leaf_counts::{LeafCounts, Totals};
use crate::format::node::Node;
use crate::format::run_meter::{RunDensity, RunMeter};
use crate::format::spacing::Spacing;
use crate::format::split::LeafCapacity;
use crate::key::{Probe, copy_bytes, create_fence, get_coordinate};
use crate::request::Bytes;

/// A plan starts once the inserts of this share of a leaf have been measured.
const MIN_SAMPLE_LEAVES: f64 = 0.75;
/// An extent lasts this long. A reader must see a forecast once in about three extents.
const EXTENT_DURATION: Duration = Duration::from_millis(200);
/// Each extent costs a claim, and lies in one allocation group.
const EXTENT_LEAF_COUNTS: [usize; 2] = [8, 224];
/// The span of planned leaves is revised if it is too long or too short by this share, which
/// readers pay for.
const MAX_SPAN_ERROR: f64 = 0.05;
/// The entries of this many leaves replace the density of the first inserts.
const MIN_COUNTED_LEAVES: f64 = 2.0;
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
    spacing: Spacing,
    capacity: LeafCapacity,
    /// The coordinate of the low fence of the tail, and the span of a leaf at the latest density.
    next_low: u64,
    span: u64,
    entry_span: f64,
    leaf_entry_count: usize,
    pub(super) leaves_per_second: f64,
    /// Claimed nodes. The first `used_count` have been split off, and lie in the first two extents.
    extents: VecDeque<LeafExtent>,
    used_count: usize,
    /// The low fence that the tail has if nothing but this plan has changed it.
    expected_low: Bytes,
}

impl TailPlan {
    /// Continues at the density of an earlier holder, or else at that of the inserts so far. Returns
    /// `None` if those are too few.
    pub(super) fn new(
        tail: &Node,
        meter: &mut RunMeter,
        max_entries: Option<usize>,
        now: Timestamp,
    ) -> Option<Self> {
        let is_current = |forecast: &Forecast| {
            let position =
                forecast.get_position(get_coordinate(&tail.low, forecast.prefix_length.into()));
            (0.0..=forecast.get_leaf_count() as f64).contains(&position)
        };
        let inherited = meter.inherited.take().filter(|it| is_current(it));
        if let Some(forecast) = &inherited {
            meter.assume_spacing(if forecast.has_random_keys {
                Spacing::Random
            } else {
                Spacing::Even
            });
        }
        let (spacing, newest_key) = (meter.get_spacing(), tail.entries.get_last_key()?);
        let capacity = LeafCapacity::measure(tail, spacing, max_entries);
        let (prefix_length, density) = match inherited {
            Some(forecast) => {
                let entry_count = f64::from(forecast.leaf_entry_count);
                let entry_span = forecast.extents.last()?.span as f64 / entry_count;
                let entries_per_second = f64::from(forecast.leaves_per_second) * entry_count;
                (
                    forecast.prefix_length.into(),
                    RunDensity { entry_span, entries_per_second, sample_count: usize::MAX },
                )
            }
            None => {
                let length = meter.choose_prefix_length(newest_key, capacity.entry_count, now)?;
                (length, meter.measure_density(newest_key, length, now)?)
            }
        };
        let (prefix, first_key) = (newest_key.get(..prefix_length)?, tail.entries.get_key(0));
        let is_measured =
            density.sample_count as f64 >= MIN_SAMPLE_LEAVES * capacity.entry_count as f64;
        (is_measured && first_key.starts_with(prefix)).then_some(())?;
        let leaf_entry_count = spacing.choose_entry_count(capacity.entry_count);
        let span = round_span((density.entry_span * leaf_entry_count as f64) as u64)?;
        // The plan starts at the first key if the low fence is far below it.
        let [low, first] = [&tail.low[..], first_key].map(|key| get_coordinate(key, prefix_length));
        let is_near = tail.low.starts_with(prefix) && first.wrapping_sub(low) < span;
        meter.leaves = LeafCounts::default();
        Some(Self {
            prefix: copy_bytes(prefix),
            spacing,
            capacity,
            next_low: if is_near { low } else { first } & !(get_span_unit(span) - 1),
            entry_span: density.entry_span,
            span,
            leaf_entry_count,
            leaves_per_second: density.entries_per_second / leaf_entry_count as f64,
            extents: VecDeque::new(),
            used_count: 0,
            expected_low: copy_bytes(&tail.low),
        })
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
        (tail.low == self.expected_low && meter.get_spacing() == self.spacing).then_some(())?;
        let (newest_key, has_random_keys) =
            (tail.entries.get_last_key()?, self.spacing == Spacing::Random);
        let get_max_error = |totals: Totals| {
            let variance = if has_random_keys { totals.entry_count.recip() } else { 0.0 };
            MAX_SPAN_ERROR.max(MIN_ERROR_DEVIATIONS * variance.sqrt())
        };
        let (settled, young) = (meter.leaves.get_settled(), meter.leaves.sum_young());
        let mut max_error = MAX_SPAN_ERROR;
        if settled.leaf_count >= MIN_COUNTED_LEAVES {
            (self.entry_span, max_error) = (settled.get_entry_span(), get_max_error(settled));
        }
        // Young leaves can only show that the run has become denser.
        if young.leaf_count >= MIN_COUNTED_LEAVES
            && young.get_entry_span() * (1.0 + get_max_error(young)) < self.entry_span
        {
            self.entry_span = young.get_entry_span();
        }
        self.span = round_span((self.entry_span * self.leaf_entry_count as f64) as u64)?;
        let density = meter.measure_density(newest_key, self.prefix.len(), now);
        if let Some(density) = density.filter(|it| it.sample_count >= self.leaf_entry_count) {
            self.leaves_per_second =
                density.entry_span * density.entries_per_second / self.span as f64;
        }
        // Too long a span overflows leaves, and too short a one wastes their space and the reads of scans.
        let error = self.get_span(0) as f64 / self.span as f64 - 1.0;
        if error.abs() <= max_error {
            return Some(false);
        }
        let (index, offset) = self.find_extent(0).unwrap_or((self.extents.len(), 0));
        let rest = self
            .extents
            .get_mut(index)
            .filter(|_| offset > 0)
            .and_then(|extent| extent.split_off(offset));
        rest.inspect(|&rest| self.extents.insert(index + 1, rest));
        let future = self.extents.iter_mut().skip(index + usize::from(offset > 0));
        future.for_each(|extent| extent.span = self.span);
        Some(true)
    }

    /// Returns the index of the extent of the leaf that is `offset` leaves ahead, and its index there.
    fn find_extent(&self, offset: usize) -> Option<(usize, usize)> {
        let mut rest = self.used_count + offset;
        for (index, extent) in self.extents.iter().enumerate() {
            let Some(next) = rest.checked_sub(extent.leaf_count.into()) else {
                return Some((index, rest));
            };
            rest = next;
        }
        None
    }

    fn get_span(&self, offset: usize) -> u64 {
        self.find_extent(offset).map_or(self.span, |(index, _)| self.extents[index].span)
    }

    /// Returns the node of the leaf that is `offset` leaves ahead.
    pub(super) fn get_pointer(&self, offset: usize) -> Option<Pointer> {
        self.find_extent(offset).map(|(index, rest)| self.extents[index].get_pointer(rest))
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
            // Late inserts fill the highest leaves. An empty one below many keys is a gap between clusters.
            let is_gap = next_count == remaining_count
                && next_count as f64 > self.leaf_entry_count as f64 * MIN_SPLIT_FILL;
            (has_reached && !is_gap && fences.len() < max_count && tail.covers(Probe::at(&fence)))
                .then_some(())?;
            fences.push(fence);
            (low, remaining_count) = (low + span, next_count);
        }
    }

    /// Moves past the leaves that `fences` cut off `tail`, and adds them to `counts`. With `has_nodes`
    /// they take the next nodes of the plan, and otherwise the plan has used none yet.
    pub(super) fn advance(
        &mut self,
        tail: &Node,
        fences: &[Bytes],
        has_nodes: bool,
        counts: &mut LeafCounts,
        now: Timestamp,
    ) {
        assert!(has_nodes || !self.has_begun(), "a plan that has begun leaves out no leaf");
        let mut start = 0;
        for high in fences {
            let (end, coordinate) =
                (tail.entries.count_below_fence(high), get_coordinate(high, self.prefix.len()));
            counts.add_leaf(&self.expected_low, coordinate - self.next_low, end - start, now);
            (self.expected_low, self.next_low, start) = (copy_bytes(high), coordinate, end);
        }
        self.used_count += if has_nodes { fences.len() } else { 0 };
        // Readers need the extent before the current one until its leaves have their downlinks.
        while self.extents.len() > 2
            && self.extents.iter().take(2).map(|it| usize::from(it.leaf_count)).sum::<usize>()
                < self.used_count
        {
            self.used_count -=
                self.extents.pop_front().map_or(0, |first| usize::from(first.leaf_count));
        }
    }

    pub(super) fn has_begun(&self) -> bool {
        self.used_count > 0
    }

    /// Returns the number of extents that a forecast has room for, and the length that each should have.
    pub(super) fn get_missing_extents(&self) -> (usize, usize) {
        let leaf_count = (self.leaves_per_second * EXTENT_DURATION.as_secs_f64()) as usize;
        (
            (MAX_EXTENT_COUNT - usize::from(!self.has_begun())).saturating_sub(self.extents.len()),
            leaf_count.clamp(EXTENT_LEAF_COUNTS[0], EXTENT_LEAF_COUNTS[1]),
        )
    }

    pub(super) fn add_extent(&mut self, first: Pointer, leaf_count: usize) {
        let leaf_count = leaf_count.try_into().expect("an extent lies in one allocation group");
        self.extents.push_back(LeafExtent { first, span: self.span, leaf_count });
    }

    /// Returns what to publish, once the plan has begun.
    pub(super) fn create_forecast(&self) -> Option<Forecast> {
        let get_width = |(extent, count): (&LeafExtent, usize)| extent.span * count as u64;
        let mut remaining_count = Some(self.used_count).filter(|_| self.has_begun())?;
        let used = self.extents.iter().map(|extent| {
            let count = remaining_count.min(extent.leaf_count.into());
            remaining_count -= count;
            (extent, count)
        });
        Some(Forecast {
            origin: self.next_low - used.map(get_width).sum::<u64>(),
            leaves_per_second: self.leaves_per_second as f32,
            prefix_length: self.prefix.len() as u8,
            geometry: self.capacity.geometry,
            has_random_keys: self.spacing == Spacing::Random,
            leaf_entry_count: self.leaf_entry_count.try_into().ok()?,
            leaf_capacity: self.capacity.entry_count.min(u8::MAX.into()) as u8,
            extents: self.extents.iter().take(MAX_EXTENT_COUNT).copied().collect(),
        })
    }
}
