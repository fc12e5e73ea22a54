//! Which units of which leaf to read for a probe. A wrong guess only costs another read.

use std::ops::Range;

use super::window::{ALL_UNITS, Extent};
use crate::cache::{Cache, Route};
use crate::format::block::UNIT_COUNT;
use crate::format::node::Child;
use crate::key::{OPEN_RANGE_POSITION, Probe, interpolate};
use crate::tree::Tree;

/// The last leaf of a run is packed densely, so the span of a shed leaf takes this share of it.
const DENSE_SHARE: f32 = 0.89;
const ESTIMATE_MARGIN: f32 = 0.4 / UNIT_COUNT as f32;
/// How far the entries of that leaf may have moved left since a reader saw it.
const TAIL_DRIFT: f32 = 1.5 / UNIT_COUNT as f32;
/// The margin settles where one guess in `MARGIN_GROWTH / MARGIN_DECAY + 1` misses.
const MARGIN_GROWTH: f32 = 1.0 / 2048.0;
const MARGIN_DECAY: f32 = MARGIN_GROWTH / 11.0;

/// How many entries a reader needs, and on which side of its probe.
#[derive(Clone, Copy)]
pub(super) enum Demand {
    One,
    Ascending(usize),
    Descending(usize),
    Whole,
}

/// Where a probe is expected.
#[derive(Clone, Copy)]
pub(super) struct Guess {
    pub(super) child: Child,
    /// The position in the leaf, from 0 to 1.
    pub(super) position: f32,
    pub(super) kind: GuessKind,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum GuessKind {
    /// By the fences in the parent.
    Interpolated,
    /// In the last leaf of a run, by the distance from its newest entries.
    Tail,
    /// In the left sibling of the last leaf of a run, which the cached parent does not name yet.
    BesideTail,
    /// Beyond the newest key, or in a leaf that has been shed since the parent was cached.
    Stale,
    /// Further left, so only the link of this leaf is needed.
    Passing,
}

impl Guess {
    /// Returns `None` if `position` is that of a probe in the last leaf of a run.
    #[inline]
    pub(super) fn interpolate(child: Child, position: f32) -> Option<Self> {
        (position >= OPEN_RANGE_POSITION).then_some(Self {
            child,
            position,
            kind: GuessKind::Interpolated,
        })
    }
}

impl Tree {
    #[inline]
    pub(super) fn guess_position(&self, cache: &Cache, route: &Route, probe: Probe<'_>) -> Guess {
        let position =
            if probe.is_infinite() { 1.0 } else { interpolate(probe.key, &route.low, &route.high) };
        if route.low.is_empty() || (position == 0.0 && probe.key == &route.low[..]) {
            return Guess { child: route.child, position, kind: GuessKind::Interpolated };
        }
        Guess::interpolate(route.child, position)
            .unwrap_or_else(|| guess_in_tail(cache, route, probe))
    }

    /// Returns the units that probably hold the probe of `guess` and the entries of `demand`.
    #[inline]
    pub(super) fn choose_extent(&self, guess: Guess, demand: Demand) -> Extent {
        let margin = self.reads.margin.get()
            + if guess.kind == GuessKind::Interpolated { 0.0 } else { ESTIMATE_MARGIN };
        let get_share =
            |count: usize| count as f32 / (self.reads.entries_per_unit.get() * UNIT_COUNT as f32);
        let (start, end) = match (demand, guess.kind) {
            (Demand::Whole, _) => (0.0, 1.0),
            (_, GuessKind::Passing) => (0.0, 0.0),
            (_, GuessKind::Stale) => (guess.position, guess.position),
            (Demand::One, GuessKind::Tail) => {
                (guess.position - TAIL_DRIFT, guess.position + margin)
            }
            (Demand::Ascending(_), GuessKind::Tail) => (guess.position - TAIL_DRIFT, 1.0),
            (Demand::One, _) => (guess.position - margin, guess.position + margin),
            (Demand::Ascending(count), _) => {
                (guess.position - margin, guess.position + get_share(count) + margin)
            }
            (Demand::Descending(count), _) => {
                (guess.position - get_share(count) - margin, guess.position + margin)
            }
        };
        let get_unit =
            |position: f32| ((position * UNIT_COUNT as f32) as usize).min(UNIT_COUNT - 1);
        align_extent(guess.child, get_unit(start)..get_unit(end) + 1)
    }

    /// Adapts the margin to the outcome of an interpolated guess.
    #[inline]
    pub(super) fn record_guess(&self, is_hit: bool) {
        let margin = self.reads.margin.get() + if is_hit { -MARGIN_DECAY } else { MARGIN_GROWTH };
        self.reads.margin.set(margin.clamp(0.0, 1.0));
    }
}

/// Measures distances in spans of the last leaf that the cached parent names before the tail.
fn guess_in_tail(cache: &Cache, route: &Route, probe: Probe<'_>) -> Guess {
    let tail = |position: f32, kind| Guess { child: route.child, position, kind };
    let hint = cache.get_tail_hint(route.child.pointer);
    let link = hint.and_then(|hint| hint.link.as_ref()).filter(|(low, _)| *low > route.low);
    let last_low = hint.map(|hint| &hint.last_low).filter(|last_low| probe.is_before(last_low));
    let shed = link.filter(|(low, _)| probe.is_before(low));
    // A descending scan usually starts beyond the newest key, where a stale parent is right.
    if probe.is_below && last_low.is_none() && shed.is_none() {
        return tail(1.0, GuessKind::Tail);
    }
    let Some(previous) = cache.find_route(0, Probe::below(&route.low)) else {
        return tail(1.0, GuessKind::Stale);
    };
    let count_leaves = |key: &[u8]| interpolate(key, &previous.low, &route.low) - 1.0;
    let probe_count = count_leaves(probe.key);
    if let Some((low, left)) = shed {
        return match 1.0 + probe_count - count_leaves(low) {
            position @ 0.0.. => Guess { child: *left, position, kind: GuessKind::BesideTail },
            _ => tail(0.0, GuessKind::Stale),
        };
    }
    match last_low.map(|last_low| (count_leaves(last_low) - probe_count) * DENSE_SHARE) {
        Some(distance @ ..1.0) => tail(1.0 - 1.0 / UNIT_COUNT as f32 - distance, GuessKind::Tail),
        Some(_) => tail(0.0, GuessKind::Stale),
        None if probe_count - link.map_or(0.0, |(low, _)| count_leaves(low)) < 1.0 => {
            tail(1.0, GuessKind::Tail)
        }
        None => tail(1.0, GuessKind::Stale),
    }
}

/// Widens `units` to whole blocks of `child`.
#[inline]
pub(super) fn align_extent(child: Child, units: Range<usize>) -> Extent {
    let mask = (1 << child.size_shift) - 1;
    Extent {
        pointer: child.pointer,
        units: units.start & !mask..((units.end + mask) & !mask).min(ALL_UNITS.end),
    }
}
