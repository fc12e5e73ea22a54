//! Which units of which leaf to read for a probe. A wrong guess only costs another read.

use std::ops::Range;

use super::window::{ALL_UNITS, Extent};
use crate::cache::{Cache, Route, TailHint};
use crate::format::block::UNIT_COUNT;
use crate::format::node::Child;
use crate::key::{Probe, interpolate};
use crate::tree::Tree;

/// A probe this close to the low fence, as a share of the range, is in the last leaf of an
/// ascending run: the high fence of such a leaf is far beyond its entries.
const OPEN_RANGE_POSITION: f32 = 1.0 / 4096.0;
/// The last leaf of a run is packed densely, so the span of a shed leaf takes this share of it.
const DENSE_SHARE: f32 = 0.89;
const ESTIMATE_MARGIN: f32 = 0.4 / UNIT_COUNT as f32;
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
    /// In the last leaf of a run, by the span of the leaf before it.
    Tail,
    /// In the left sibling of the last leaf of a run, which the cached parent does not name yet.
    BesideTail,
    /// In a leaf that has been shed since the parent was cached.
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
            (_, GuessKind::Stale | GuessKind::Passing) => (0.0, 0.0),
            // The first block has the link that is needed next, or shows that the leaf has split.
            (Demand::Descending(_), GuessKind::Tail) => (0.0, guess.position + margin),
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

fn guess_in_tail(cache: &Cache, route: &Route, probe: Probe<'_>) -> Guess {
    let tail =
        |position: f32, kind| Guess { child: route.child, position: position.min(1.0), kind };
    let hint = cache.get_tail_hint(route.child.pointer).filter(|hint| hint.low >= route.low);
    let is_shed = hint.is_some_and(|hint| probe.is_before(&hint.low));
    if !is_shed {
        if let Some(TailHint { low, last_block: Some((last_low, last_position)), .. }) = hint
            && probe.is_before(last_low)
        {
            return tail(interpolate(probe.key, low, last_low) * last_position, GuessKind::Tail);
        }
        // A descending scan usually starts beyond the newest key, where a stale parent is right.
        if probe.is_below {
            return tail(1.0, GuessKind::Tail);
        }
    }
    let Some(previous) = cache.find_route(0, Probe::below(&route.low)) else {
        return tail(0.0, if is_shed { GuessKind::Stale } else { GuessKind::Tail });
    };
    let count_leaves = |key: &[u8]| interpolate(key, &previous.low, &route.low) - 1.0;
    let distance = count_leaves(probe.key) - hint.map_or(0.0, |hint| count_leaves(&hint.low));
    match hint {
        Some(hint) if is_shed && distance > -1.0 => {
            Guess { child: hint.left, position: 1.0 + distance, kind: GuessKind::BesideTail }
        }
        _ if !is_shed && distance < 1.0 => tail(distance * DENSE_SHARE, GuessKind::Tail),
        _ => tail(0.0, GuessKind::Stale),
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
