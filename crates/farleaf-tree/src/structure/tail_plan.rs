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
use crate::format::sizing::SAMPLE_ENTRY_COUNT;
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
/// A fast run has more extents than its forecast names. They outlast a claim on a stalled server.
const CLAIM_AHEAD_TIME: Duration = Duration::from_millis(800);
const MAX_LEAVES_AHEAD: usize = 4096;
/// The span of planned leaves is revised if it is too long or too short by this share, which
/// readers pay for.
const MAX_SPAN_ERROR: f64 = 0.025;
/// The entries of this many leaves replace the density of the first inserts.
const MIN_COUNTED_LEAVES: f64 = 2.0;
/// This many young leaves confirm a density if they have this share of their expected entries.
const MIN_CONFIRMING_LEAVES: f64 = 16.0;
const MIN_CONFIRMING_FILL: f64 = 0.5;
/// For keys at random distances, the error must also be this many standard deviations of the estimate.
const MIN_ERROR_DEVIATIONS: f64 = 3.0;
/// A full tail whose keys reach less than this share of a leaf has outgrown its plan.
const MIN_TOP_HEIGHT: f64 = 0.6;
/// Late inserts fill a leaf that is split off. Beyond a few such leaves, a plan whose density is not
/// confirmed is too sparse if they have less than this share of their entries.
const MIN_SPLIT_FILL: f64 = 1.0 / 8.0;
const MAX_EMPTY_LEAVES: usize = 4;
/// A plan ends if its entries have shrunk below this share of their size.
const MIN_SIZE_SHARE: f64 = 0.5;

pub(super) struct TailPlan {
    /// The bytes that precede a coordinate.
    prefix: Bytes,
    spacing: Spacing,
    capacity: LeafCapacity,
    /// The mean size of the entries for which `capacity` was measured, without `prefix`.
    entry_bytes: usize,
    /// The coordinate of the low fence of the tail, and the span of a leaf at the latest density.
    next_low: u64,
    span: u64,
    entry_span: f64,
    leaf_entry_count: usize,
    pub(super) leaves_per_second: f64,
    /// Claimed nodes. The first `used_count` have been split off, and lie in the first two extents.
    extents: VecDeque<LeafExtent>,
    used_count: usize,
    /// The leaves that this plan has split off.
    split_leaf_count: usize,
    /// The low fence that the tail has if nothing but this plan has changed it.
    expected_low: Bytes,
    /// The density is that of leaves that had most of their entries, or that of an earlier holder.
    is_confirmed: bool,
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
        let is_confirmed = inherited.is_some();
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
            entry_bytes: measure_entry_bytes(tail, prefix_length),
            next_low: if is_near { low } else { first } & !(get_span_unit(span) - 1),
            entry_span: density.entry_span,
            span,
            leaf_entry_count,
            leaves_per_second: density.entries_per_second / leaf_entry_count as f64,
            extents: VecDeque::new(),
            used_count: 0,
            split_leaf_count: 0,
            expected_low: copy_bytes(&tail.low),
            is_confirmed,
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
        // The leaves of smaller entries would stay nearly empty. The next plan measures their capacity.
        let entry_bytes = measure_entry_bytes(tail, self.prefix.len());
        (entry_bytes as f64 >= MIN_SIZE_SHARE * self.entry_bytes as f64).then_some(())?;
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
            self.is_confirmed = true;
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

    /// Confirms the density if the `young` leaves are full enough, so that one writer may be ahead of the others. On
    /// servers that stall, a plan would otherwise fail before its leaves have settled.
    pub(super) fn confirm_density(&mut self, young: Totals) {
        self.is_confirmed |= young.leaf_count >= MIN_CONFIRMING_LEAVES
            && young.get_entry_span() * MIN_CONFIRMING_FILL <= self.entry_span;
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
    /// if its keys do not follow the plan, or would need more than `max_leaf_count` leaves.
    pub(super) fn list_fences(&self, tail: &Node, max_leaf_count: usize) -> Option<Vec<Bytes>> {
        let (entries, mut low) = (&tail.entries, self.next_low);
        let newest_key = entries.get_last_key().filter(|key| key.starts_with(&self.prefix))?;
        let top = get_coordinate(newest_key, self.prefix.len());
        // After a stall, the first writer to arrive can be as far ahead of the others as nodes are claimed.
        let lead_count = if self.is_confirmed { self.count_leaves(CLAIM_AHEAD_TIME) } else { 0 };
        let max_count = MAX_EMPTY_LEAVES
            + lead_count.max(
                (entries.len() as f64 / self.leaf_entry_count as f64 / MIN_SPLIT_FILL) as usize,
            );
        let max_count = max_count.min(max_leaf_count);
        let (mut fences, mut remaining_count, mut is_empty) = (Vec::new(), entries.len(), false);
        loop {
            let span = self.get_span(fences.len());
            let fence = create_fence(&self.prefix, low.checked_add(span)?);
            let next_count =
                entries.len() - entries.find_fence_after(entries.len() - remaining_count, &fence);
            // Late inserts fill the highest leaves last, so an empty one below many keys is a gap between clusters.
            // At a confirmed density the first writer alone can have many, so only those of the next leaf count.
            let leaf_count = remaining_count - next_count;
            let (count_above, min_fill) = if self.is_confirmed {
                (leaf_count, 2.0 * MIN_SPLIT_FILL)
            } else {
                (remaining_count, MIN_SPLIT_FILL)
            };
            let follows_empty = std::mem::replace(&mut is_empty, leaf_count == 0);
            (!follows_empty || count_above as f64 <= self.leaf_entry_count as f64 * min_fill)
                .then_some(())?;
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
        let high = fences.last().expect("a split has a fence");
        let coordinate = get_coordinate(high, self.prefix.len());
        let totals = Totals {
            entry_count: tail.entries.count_below_fence(high) as f64,
            span: (coordinate - self.next_low) as f64,
            leaf_count: fences.len() as f64,
        };
        counts.add_leaves(&tail.low, totals, now);
        (self.expected_low, self.next_low) = (copy_bytes(high), coordinate);
        self.split_leaf_count += fences.len();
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

    /// Returns about the high fence of the next `leaf_count` leaves.
    pub(super) fn estimate_fence(&self, leaf_count: usize) -> Option<Bytes> {
        let width = self.get_span(0).checked_mul(leaf_count as u64)?;
        Some(create_fence(&self.prefix, self.next_low.checked_add(width)?))
    }

    pub(super) fn has_begun(&self) -> bool {
        self.used_count > 0
    }

    /// Returns how many leaves the run splits off in `duration`.
    pub(super) fn count_leaves(&self, duration: Duration) -> usize {
        MAX_LEAVES_AHEAD.min((self.leaves_per_second * duration.as_secs_f64()) as usize)
    }

    pub(super) fn count_unused_nodes(&self) -> usize {
        self.extents.iter().map(|it| usize::from(it.leaf_count)).sum::<usize>() - self.used_count
    }

    /// Returns whether a split of `count` leaves should wait for nodes of this plan.
    pub(super) fn needs_nodes(&self, count: usize) -> bool {
        self.has_begun() || count >= EXTENT_LEAF_COUNTS[0]
    }

    /// Returns how many extents to claim, and the length that each should have. They fill a forecast, and
    /// last for [`CLAIM_AHEAD_TIME`] after the next `count` leaves.
    pub(super) fn get_missing_extents(&self, count: usize) -> (usize, usize) {
        let length = self
            .count_leaves(EXTENT_DURATION)
            .max(count / MAX_EXTENT_COUNT)
            .clamp(EXTENT_LEAF_COUNTS[0], EXTENT_LEAF_COUNTS[1]);
        // A short burst must not claim much more than it uses.
        let ahead_count = self.count_leaves(CLAIM_AHEAD_TIME).min(self.split_leaf_count);
        let node_count = (count + ahead_count).saturating_sub(self.count_unused_nodes());
        let free_count =
            (MAX_EXTENT_COUNT - usize::from(!self.has_begun())).saturating_sub(self.extents.len());
        (free_count.max(node_count.div_ceil(length)), length)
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

/// Returns the mean size of the first entries of `tail`, without the `prefix_length` bytes that their keys share.
fn measure_entry_bytes(tail: &Node, prefix_length: usize) -> usize {
    let count = tail.entries.len().min(SAMPLE_ENTRY_COUNT);
    let sizes = (0..count).map(|index| tail.entries.get_key_and_value(index).len());
    (sizes.sum::<usize>() / count.max(1)).saturating_sub(prefix_length)
}
