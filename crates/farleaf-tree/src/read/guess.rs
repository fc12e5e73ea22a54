//! Which units of which leaf to read for a probe. A wrong guess only costs another read.

use std::ops::Range;

use farleaf_pool::layout::NodeId;

use super::Reader;
use crate::cache::CachedChild;
use crate::format::block::UNIT_COUNT;
use crate::format::node::{Child, Route};
use crate::format::split::RUN_FILL;
use crate::key::{OPEN_RANGE_POSITION, Probe, interpolate};

/// The share of a leaf that one unit is.
pub(super) const UNIT_SHARE: f32 = 1.0 / UNIT_COUNT as f32;
/// The margin of a position that follows from an estimated fence.
pub(super) const ESTIMATE_MARGIN: f32 = 0.4 * UNIT_SHARE;
/// A [`Guess::bottom`] with which every read includes the first block.
pub(super) const UNKNOWN_BOTTOM: [f32; 2] = [0.0, f32::INFINITY];
/// The margin settles where one guess in `MARGIN_GROWTH / MARGIN_DECAY + 1` misses.
const MARGIN_GROWTH: f32 = 1.0 / 2048.0;
const MARGIN_DECAY: f32 = MARGIN_GROWTH / 11.0;

/// How many entries a reader needs, and on which side of its probe.
#[derive(Clone, Copy)]
pub(super) enum Demand {
    One,
    Ascending(usize),
    Descending(usize),
}

/// Where a probe is expected.
#[derive(Clone, Copy)]
pub(super) struct Guess {
    pub(super) child: Child,
    pub(super) kind: GuessKind,
    /// The position in the leaf, from 0 to 1.
    pub(super) position: f32,
    /// How far `position` may be off.
    pub(super) margin: f32,
    /// The last leaf of a run, if `child` is that leaf or has just been shed by it.
    pub(super) tail: Option<NodeId>,
    /// The lowest and the highest position at which the blocks after the first may start. A tail has
    /// a gap below them. A read that reaches below the highest includes the first block.
    pub(super) bottom: [f32; 2],
    /// The cached parent is probably stale, so it is read at the same time.
    pub(super) needs_parent: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(super) enum GuessKind {
    /// Between known fences.
    Interpolated,
    /// With an estimate for one of the fences.
    Estimated,
    /// In the last leaf of a run, by the distance from its newest entries.
    Tail,
    /// Further left, so only the link of this leaf is needed.
    Passing,
}

impl Guess {
    #[inline]
    pub(super) fn new(child: Child, kind: GuessKind, position: f32, margin: f32) -> Self {
        Self { child, kind, position, margin, tail: None, bottom: [0.0; 2], needs_parent: false }
    }

    #[inline]
    pub(super) fn for_position(child: Child, position: f32) -> Self {
        Self::new(child, GuessKind::Interpolated, position, 0.0)
    }

    pub(super) fn for_whole_leaf(child: Child) -> Self {
        Self::new(child, GuessKind::Estimated, 0.5, 1.0)
    }

    pub(super) fn for_link(child: Child, needs_parent: bool) -> Self {
        Self { needs_parent, ..Self::new(child, GuessKind::Passing, 0.0, 0.0) }
    }
}

impl Reader {
    /// Returns `None` if the parent of the leaf is not cached.
    pub(super) fn guess_from_cache(&self, probe: Probe<'_>) -> Option<Guess> {
        let cache = self.worker.cache.borrow();
        Some(self.guess_from_child(cache.find_child(0, probe)?, probe))
    }

    #[inline(always)]
    pub(super) fn guess_from_child(&self, leaf: CachedChild<'_>, probe: Probe<'_>) -> Guess {
        match leaf.get_position() {
            // An ascending scan enters each leaf at its low fence.
            Some(position @ (0.0 | OPEN_RANGE_POSITION..)) => {
                Guess::for_position(leaf.get_child(), position)
            }
            _ => self.guess_from_route(&leaf.to_route(), probe),
        }
    }

    pub(super) fn guess_from_route(&self, route: &Route, probe: Probe<'_>) -> Guess {
        let position =
            if probe.is_infinite() { 1.0 } else { interpolate(probe.key, &route.low, &route.high) };
        // A descending scan may start anywhere between the newest key of a run and the next run.
        let may_be_in_tail =
            probe.is_below || (position < OPEN_RANGE_POSITION && probe.key != &route.low[..]);
        let guess_in_tail = || {
            self.tails.borrow_mut().guess(&self.worker.cache.borrow(), route, probe, &self.fabric)
        };
        may_be_in_tail
            .then(guess_in_tail)
            .flatten()
            .unwrap_or(Guess::for_position(route.child, position))
    }

    /// Returns the number of entries that a leaf probably holds.
    #[inline]
    pub(super) fn estimate_leaf_entries(&self) -> f32 {
        self.entries_per_unit.get() * UNIT_COUNT as f32
    }

    /// Returns the units that probably hold the probe of `guess` and the entries of `demand`, and
    /// whether the first block is needed besides.
    #[inline]
    pub(super) fn choose_units(&self, guess: &Guess, demand: Demand) -> (Range<usize>, bool) {
        let (position, is_tail) = (guess.position, guess.kind == GuessKind::Tail);
        let margin = guess.margin + if is_tail { 0.0 } else { self.margin.get() };
        let get_share = |count: usize| match count as f32 / self.estimate_leaf_entries() {
            // A tail is dense, and has moved by the time of a second read.
            share if is_tail => share * RUN_FILL + margin,
            share => (share + margin / 2.0).max(margin),
        };
        let (start, end) = match demand {
            _ if guess.kind == GuessKind::Passing => (0.0, 0.0),
            Demand::One => (position - margin, position + margin),
            Demand::Ascending(count) => (position - margin, position + get_share(count)),
            Demand::Descending(count) => (position - get_share(count), position + margin),
        };
        let [lowest, highest] = guess.bottom;
        (get_unit(start.max(lowest))..get_unit(end.max(lowest)) + 1, start.max(0.0) < highest)
    }

    /// Adapts the margin to the outcome of an interpolated guess.
    #[inline]
    pub(super) fn record_guess(&self, is_hit: bool) {
        let margin = self.margin.get() + if is_hit { -MARGIN_DECAY } else { MARGIN_GROWTH };
        self.margin.set(margin.clamp(0.0, 1.0));
    }
}

/// Returns the unit at `position`, or the nearest one.
#[inline]
pub(super) fn get_unit(position: f32) -> usize {
    usize::from((position * UNIT_COUNT as f32) as u8).min(UNIT_COUNT - 1)
}
