//! What this worker knows of the *tails* that have a forecast: the last leaves of runs of ascending
//! keys, which split faster than any cache follows.
//!
//! The forecast gives the leaf and the slot of a key. The left link of the tail tells which of those
//! leaves exist. A clock predicts the rest: whether a key will have left the tail when a read arrives.

use std::cmp::Ordering;
use std::time::Duration;

use farleaf_fabric::{SeededBug, Timestamp, prefetch};
use farleaf_pool::layout::Pointer;
use rustc_hash::FxHashMap;

use super::tail_clock::TailClock;
use super::tail_estimate::{LastView, TailEstimate};
use crate::cache::Cache;
use crate::context::Context;
use crate::format::forecast::Forecast;
use crate::format::header::Header;
use crate::format::node::{Child, Route};
use crate::format::view::View;
use crate::key::{Probe, compare_keys, copy_bytes, create_fence, get_coordinate};
use crate::request::Bytes;

const MAX_TAIL_COUNT: usize = 1 << 15;
/// A forecast is read again after this time, since its speed may have changed.
const MAX_FORECAST_AGE: Duration = Duration::from_secs(1);
/// With a margin above this many leaves the speed has probably changed, so it is read 8 times as often.
const MAX_STEADY_MARGIN: f64 = 0.5;
/// The leaves of this time do not count, since one commit may add them at once.
const MAX_COMMIT_SECONDS: f64 = 0.04;
/// It is also read when the tail is in one of this many last extents, but not more often than this.
const MIN_FUTURE_EXTENTS: usize = 2;
const MIN_FORECAST_AGE: Duration = Duration::from_millis(10);
/// The error, in slots, of the offset of a key in a dense tail whose leaves are full.
const MIN_SLOT_MARGIN: f64 = 0.4;
/// Keys at random distances have emptier leaves, and this much more error per empty share.
const SLOT_MARGIN_PER_SLACK: f64 = 5.0;

/// With a margin above this many leaves, commits are irregular. A leaf then counts as linked only if this share of the
/// margin allows it.
const MAX_REGULAR_MARGIN: f64 = 1.0;
const CERTAIN_MARGIN_SHARE: f64 = 0.8;

/// Where a probe is in a run.
pub(super) enum TailLocation {
    /// Below the forecast.
    Earlier,
    /// In a leaf that the tail has linked, at a position from 0 to 1.
    Linked {
        route: Route,
        position: f32,
    },
    Recent(TailEstimate),
}

struct Tail {
    /// The bytes that precede a coordinate.
    prefix: Bytes,
    forecast: Forecast,
    forecast_read_at: Timestamp,
    /// This many leaves of the forecast are known to be linked.
    linked_count: usize,
    /// The position at which the entries would end if they had no gaps.
    clock: TailClock,
    /// The moving average of how far the newest key is above that.
    lead: f64,
    last_view: LastView,
    is_reversed: bool,
}

impl Tail {
    /// Returns the position of `probe`, which is infinite for a key without the prefix.
    #[inline]
    fn get_position(&self, probe: Probe<'_>) -> f64 {
        let length = self.prefix.len();
        match compare_keys(&probe.key[..length.min(probe.key.len())], &self.prefix) {
            _ if probe.is_infinite() => f64::INFINITY,
            Ordering::Less => f64::NEG_INFINITY,
            Ordering::Equal => {
                let coordinate = get_coordinate(probe.key, length);
                self.forecast.get_position(coordinate.saturating_sub(probe.is_below.into()))
            }
            Ordering::Greater => f64::INFINITY,
        }
    }

    /// Returns the mean number of entries in a full block.
    #[inline]
    fn get_block_capacity(&self) -> f64 {
        f64::from(self.forecast.leaf_capacity) / self.forecast.geometry.get_slot_count() as f64
    }

    /// Returns the number of slots that the entries of a leaf take in the tail.
    #[inline]
    fn count_leaf_slots(&self) -> f64 {
        f64::from(self.forecast.leaf_entry_count) / self.get_block_capacity()
    }

    /// Returns how many leaves the tail holds when it splits.
    #[inline]
    fn get_capacity(&self) -> f64 {
        (self.forecast.geometry.count_tail_slots() as f64 - 0.5) / self.count_leaf_slots()
    }

    fn create_route(&self, index: usize) -> Option<Route> {
        let leaf = self.forecast.get_leaf(index)?;
        let [low, high] = [leaf.low, leaf.high].map(|fence| create_fence(&self.prefix, fence));
        Some(Route::new(Child::new(leaf.pointer, Some(self.forecast.geometry)), low, high))
    }

    fn estimate(&self, position: f64, now: Timestamp) -> TailEstimate {
        let (leaf_slots, capacity) = (self.count_leaf_slots(), self.get_capacity());
        let (top, margin) = (self.clock.predict_position(now), self.clock.get_margin());
        let (index, geometry) = (position.floor(), self.forecast.geometry);
        let slot_count = geometry.get_slot_count() as f64;
        // How far the entries are beyond the point at which the leaf of the probe is split off.
        let excess = top - (index + capacity);
        let base = ((top - capacity).floor() + 1.0).min(index).max(self.linked_count as f64);
        let slack = (1.0 - leaf_slots / slot_count - 0.08).max(0.0);
        let slot_margin = MIN_SLOT_MARGIN + SLOT_MARGIN_PER_SLACK * slack;
        let doubt = margin + slot_margin / leaf_slots;
        let last_extents = self.forecast.extents.iter().rev().take(MIN_FUTURE_EXTENTS);
        let last_count: usize = last_extents.map(|extent| usize::from(extent.leaf_count)).sum();
        let is_ending = top > (self.forecast.get_leaf_count() - last_count) as f64;
        let age = now.max(self.forecast_read_at) - self.forecast_read_at;
        let commit_step = f64::from(self.forecast.leaves_per_second) * MAX_COMMIT_SECONDS;
        let max_age =
            MAX_FORECAST_AGE / if margin > MAX_STEADY_MARGIN + commit_step { 8 } else { 1 };
        let last_height = ((position - self.linked_count as f64) * leaf_slots) as f32;
        let may_be_linked = excess > -doubt;
        let leaf = may_be_linked.then(|| self.create_route(index as usize)).flatten();
        let low = self.forecast.get_leaf(base as usize).filter(|_| margin < MAX_STEADY_MARGIN);
        TailEstimate {
            geometry,
            needs_forecast: age > if is_ending { MIN_FORECAST_AGE } else { max_age },
            leaf: leaf.map(|route| (route, (position - index) as f32)),
            may_be_linked,
            is_likely_linked: excess > 0.0,
            may_be_in_tail: excess < doubt,
            split_slot_count: match top + margin > base + capacity && !self.is_reversed {
                true => ((top + margin - base - 1.0) * leaf_slots) as usize + 2,
                false => 0,
            },
            low: low.map(|leaf| create_fence(&self.prefix, leaf.low)),
            is_reversed: self.is_reversed,
            probe_height: ((position - base) * leaf_slots) as f32,
            top_height: ((top - base) * leaf_slots) as f32,
            probe_margin: slot_margin as f32,
            top_margin: (margin * leaf_slots) as f32,
            top_lead: (self.lead.max(0.0) * leaf_slots) as f32,
            block_capacity: self.get_block_capacity() as f32,
            last_view: self.last_view,
            last_height,
            is_doubtful: self.is_reversed
                && margin > MAX_REGULAR_MARGIN
                && excess < doubt * CERTAIN_MARGIN_SHARE
                && last_height < self.last_view.newest_height,
        }
    }

    /// Learns from the header of the tail. Returns `false` if its link or its low fence is not in the forecast.
    fn record_header(&mut self, header: &Header<'_>, sent_at: Timestamp) -> bool {
        let index = header.left.and_then(|left| self.forecast.find_leaf(left.pointer));
        let Some(index) = index.filter(|_| !header.is_frozen) else { return false };
        // The holder may have revised the spans.
        let low = self.forecast.get_leaf(index).map(|leaf| create_fence(&self.prefix, leaf.high));
        if header.has_whole_low() && low.as_deref() != Some(header.low_prefix) {
            return false;
        }
        let (base, is_new) = (index as f64 + 1.0, index >= self.linked_count);
        (self.linked_count, self.is_reversed) =
            (self.linked_count.max(index + 1), header.is_reversed);
        if header.is_reversed {
            let height = (header.first_slot as f64 + 0.5) / self.count_leaf_slots();
            self.clock.record_position(base + height, sent_at);
            let block_count = header.first_slot as f32 + 0.5;
            if is_new || block_count != self.last_view.block_count {
                let newest_height =
                    block_count + (self.lead.max(0.0) * self.count_leaf_slots()) as f32;
                self.last_view = LastView { block_count, newest_height };
            }
        }
        self.clock.record_link(base..base + self.get_capacity(), is_new, sent_at);
        true
    }

    /// Learns from the newest block of the tail, if `view` has it.
    fn record_top(&mut self, view: &View<'_>, sent_at: Timestamp) {
        if !self.is_reversed && self.clock.has_sample(sent_at) {
            return;
        }
        let Some((slot, block)) = view.find_last_block(&self.prefix) else { return };
        if self.is_reversed {
            let position = self.get_position(Probe::at(&block.get_low(&self.prefix)));
            if position.is_finite() {
                self.last_view.newest_height =
                    ((position - self.linked_count as f64) * self.count_leaf_slots()) as f32;
                self.lead += (position - self.clock.predict_position(sent_at) - self.lead) / 4.0;
            }
        } else {
            let share = block.get_entry_count() as f64 / self.get_block_capacity();
            let height = (slot as f64 + share) / self.count_leaf_slots();
            self.clock.record_position(self.linked_count as f64 + height, sent_at);
        }
    }

    /// Moves the first `count` leaves, which are linked, into the cache, in place of a part of the
    /// range of the tail.
    fn cache_leaves(&self, cache: &mut Cache, pointer: Pointer, count: usize) {
        let Some(last) = count.checked_sub(1).and_then(|index| self.create_route(index)) else {
            return;
        };
        let tail = cache.find_route(0, Probe::below(&last.high));
        let Some(tail) = tail.filter(|tail| tail.child.pointer == pointer) else { return };
        let first = self.get_position(Probe::at(&tail.low)).ceil() as usize;
        let leaves = (first..count).filter_map(|index| self.create_route(index));
        let mut routes: Vec<_> = leaves.collect();
        if !routes.is_empty() && !Probe::at(&last.high).is_after(&tail.high) {
            routes.push(Route::new(tail.child, last.high, tail.high));
            cache.insert_leaves(routes);
        }
    }
}

/// The tails of one session.
#[derive(Default)]
pub(super) struct Tails(FxHashMap<Pointer, Box<Tail>>);

impl Tails {
    #[inline]
    pub(super) fn prefetch_tail(&self, tail: Pointer) {
        self.0.get(&tail).inspect(|tail| prefetch::<Tail>(tail));
    }

    /// Returns the leaf that `tail` is known to have linked for `key`, and the position in that.
    #[inline]
    pub(super) fn find_linked_leaf(&self, tail: Pointer, key: &[u8]) -> Option<(Child, f32)> {
        let tail = self.0.get(&tail)?;
        let (forecast, length) = (&tail.forecast, tail.prefix.len());
        compare_keys(key.get(..length)?, &tail.prefix).is_eq().then_some(())?;
        let mut distance = get_coordinate(key, length).checked_sub(forecast.origin)?;
        let mut linked_count = tail.linked_count;
        for extent in &forecast.extents {
            let count = linked_count.min(extent.leaf_count.into());
            let Some(rest) = distance.checked_sub(extent.span * count as u64) else {
                let leaf = extent.get_pointer((distance / extent.span) as usize);
                let position = (distance % extent.span) as i64 as f64 / extent.span as i64 as f64;
                return Some((Child::new(leaf, Some(forecast.geometry)), position as f32));
            };
            (distance, linked_count) = (rest, linked_count - count);
        }
        None
    }

    /// Returns `None` if no forecast of `tail` is known.
    #[inline]
    pub(super) fn locate_probe(
        &self,
        tail: Pointer,
        probe: Probe<'_>,
        get_send_time: impl FnOnce() -> Timestamp,
    ) -> Option<TailLocation> {
        let tail = self.0.get(&tail)?;
        let position = tail.get_position(probe);
        Some(if position < 0.0 {
            TailLocation::Earlier
        } else if position < tail.linked_count as f64 {
            let route = tail.create_route(position as usize)?;
            TailLocation::Linked { route, position: position.fract() as f32 }
        } else {
            TailLocation::Recent(tail.estimate(position.min(f64::from(u32::MAX)), get_send_time()))
        })
    }

    /// Returns whether `leaf` is known to have been linked by `tail`. Until then a rollback can erase
    /// what it holds.
    pub(super) fn is_linked(&self, tail: Pointer, leaf: Pointer) -> bool {
        let Some(tail) = self.0.get(&tail) else { return false };
        tail.forecast.find_leaf(leaf).is_some_and(|index| index < tail.linked_count)
    }

    /// Drops the forecast of `tail` if it has linked `leaf`, which no longer has the keys of that forecast.
    pub(super) fn drop_forecast(&mut self, context: &Context, tail: Pointer, leaf: Pointer) {
        if self.is_linked(tail, leaf) {
            context.fabric.count_event("forecast_dropped");
            self.0.remove(&tail);
        }
    }

    /// Learns from a read of a leaf that may be a tail, for `probe`. `forecast` is `Some` if that was read
    /// too. Returns whether the leaf has a known forecast.
    pub(super) fn record_read(
        &mut self,
        context: &Context,
        view: &View<'_>,
        forecast: Option<Option<Forecast>>,
        probe: Probe<'_>,
        sent_at: Timestamp,
    ) -> bool {
        let pointer = view.pointer;
        let is_withdrawn = forecast == Some(None);
        if let (Some(header), Some(Some(forecast))) = (&view.header, forecast) {
            let length = forecast.prefix_length.into();
            if let Some(prefix) = header.low_prefix.get(..length).or(probe.key.get(..length)) {
                let cache = &mut context.worker.cache.borrow_mut();
                self.adopt_forecast(cache, (pointer, header), (forecast, prefix), sent_at);
            }
        }
        let Some(tail) = self.0.get_mut(&pointer) else { return false };
        if view.header.is_none_or(|header| tail.record_header(&header, sent_at)) && !is_withdrawn {
            tail.record_top(view, sent_at);
            return true;
        }
        context.fabric.count_event("forecast_dropped");
        if context.fabric.has_bug(SeededBug("cache-outdated-spans")) {
            tail.forecast.extents.iter_mut().for_each(|extent| extent.span *= 2);
        }
        tail.cache_leaves(&mut context.worker.cache.borrow_mut(), pointer, tail.linked_count);
        self.0.remove(&pointer);
        false
    }

    /// Takes over `forecast`, if the link in `header` is one of its leaves.
    fn adopt_forecast(
        &mut self,
        cache: &mut Cache,
        (pointer, header): (Pointer, &Header<'_>),
        (forecast, prefix): (Forecast, &[u8]),
        sent_at: Timestamp,
    ) {
        let Some(index) = header.left.and_then(|left| forecast.find_leaf(left.pointer)) else {
            return;
        };
        let (mut clock, mut lead) = (TailClock::new(index as f64 + 1.5, sent_at), 0.0);
        let (mut shift, mut linked_count) = (0, 0);
        if let Some(old) = self.0.remove(&pointer) {
            let dropped_count = old.forecast.find_leaf(forecast.extents[0].first);
            // The leaves before a linked one of the same forecast are linked too.
            old.cache_leaves(cache, pointer, dropped_count.unwrap_or(old.linked_count));
            if let Some(count) = dropped_count {
                (clock, lead, shift) = (old.clock, old.lead, count);
                linked_count = old.linked_count.saturating_sub(count);
            }
        } else if self.0.len() >= MAX_TAIL_COUNT {
            self.0.clear();
        }
        clock.follow_forecast(shift as f64, forecast.leaves_per_second);
        let (prefix, forecast_read_at, is_reversed) =
            (copy_bytes(prefix), sent_at, header.is_reversed);
        let tail = Tail {
            prefix,
            forecast,
            forecast_read_at,
            linked_count,
            clock,
            lead,
            last_view: LastView::default(),
            is_reversed,
        };
        self.0.insert(pointer, Box::new(tail));
    }
}
