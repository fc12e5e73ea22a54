//! The next read of a reader whose last one returned no current block that covers its probe.

use std::cmp::Ordering;
use std::ops::Range;

use farleaf_fabric::Purpose;

use super::Reader;
use super::attempt::{Attempt, Reply, View};
use super::guess::{Demand, ESTIMATE_MARGIN, Guess, GuessKind, UNKNOWN_BOTTOM};
use super::operation::{Progress, ReadOperation, Step};
use crate::format::node::{Child, Route};
use crate::key::{Probe, interpolate};
use crate::routes::window::{ALL_UNITS, Search};

/// A reader asks the holder of the lock when its misses add up to this. That ends the chase of a leaf
/// that moves faster than it can be followed, and repairs a node that a crash left unreadable.
const MAX_MISS_WEIGHT: u32 = 32;
/// The weights of a miss that leads to a left sibling, to other units, and to the parent.
const LINK_WEIGHT: u32 = 1;
const WIDENING_WEIGHT: u32 = 2;
const REROUTING_WEIGHT: u32 = 6;
/// A reader stays on a chain of abandoned leaves only while its other misses weigh less than this. They
/// add up over the whole chain, so one that is misled in a cycle still asks the holder.
const MAX_DETOUR_WEIGHT: u32 = 16;
/// After this many partial reads of one leaf, a reader reads all of it.
const MAX_LEAF_MISS_COUNT: u32 = 2;
/// On a link with a smaller congestion window, bytes cost more than round trips.
const MIN_SPARE_WINDOW_BYTES: usize = 1 << 20;
/// Blocks added to a read that was just beside the probe.
const CORRECTION_BLOCKS: usize = 2;

impl Progress {
    /// Counts a miss that leads left, in a leaf that the reader reached by a link or by a guess.
    fn count_link(&mut self, is_via_link: bool) {
        self.miss_weight += LINK_WEIGHT;
        self.link_weight = LINK_WEIGHT + self.link_weight * u32::from(is_via_link);
    }

    fn count_detour(&mut self, weight: u32) {
        (self.miss_weight, self.link_weight) = (self.miss_weight + weight, 0);
    }

    /// Returns whether nearly all misses are one unbroken run of left links.
    fn is_on_chain(&self) -> bool {
        self.miss_weight - self.link_weight < MAX_DETOUR_WEIGHT
    }

    /// Stops counting the latest run of left links, which is part of an abandoned chain.
    pub(super) fn discount_links(&mut self) {
        self.miss_weight -= std::mem::take(&mut self.link_weight);
    }
}

impl Reader {
    /// `route` is what the parent named, if it was read along with the leaf.
    #[inline(never)]
    pub(super) fn correct_read(
        &self,
        reader: &mut ReadOperation,
        reply: &Reply<'_>,
        route: Option<&Route>,
    ) -> Step {
        let _purpose = Purpose::Misdirected.enter();
        let (probe, demand) = (reader.job.get_probe(), reader.job.get_demand());
        let (progress, attempt) = (&mut reader.progress, reply.attempt);
        let leaf_miss_count = std::mem::take(&mut progress.leaf_miss_count) + 1;
        // After a request to the holder has timed out, the reader follows the links for longer.
        if progress.miss_weight >= (progress.holder_timeout_round_trips / 4).max(MAX_MISS_WEIGHT) {
            return Step::AskHolder(match reply.search(probe).0 {
                Search::Left(first, left) if progress.is_on_chain() => {
                    Some(Box::new((first.get_low(), left)))
                }
                _ => None,
            });
        }
        match reply.search(probe).0 {
            Search::Left(first, left) => {
                self.fabric.count_event("read_stepped_left");
                progress.count_link(attempt.is_via_link);
                let is_link_current = self.is_current(&first, attempt.is_via_link);
                let mut guess = self.guess_left(probe, &first.get_low(), left, route);
                // An uncached parent costs a descent, so it is not read again between two links.
                guess.needs_parent &= !(attempt.is_via_link && is_link_current)
                    || self.worker.cache.borrow().find_child(0, probe).is_some();
                let is_via_link = is_link_current && guess.child.pointer == left.pointer;
                Step::Wait(self.post_attempt(guess, demand, is_via_link))
            }
            search @ (Search::Outside(_) | Search::Unknown)
                if reply.main.extent.units != ALL_UNITS =>
            {
                self.fabric.count_event("read_widened");
                progress.count_detour(WIDENING_WEIGHT);
                let side = if let Search::Outside(side) = search { side } else { Ordering::Equal };
                let next = self.post_wider_read(reply, (probe, demand), side, leaf_miss_count);
                if next.guess.child.pointer == attempt.guess.child.pointer {
                    progress.leaf_miss_count = leaf_miss_count;
                }
                Step::Wait(next)
            }
            _ => {
                self.fabric.count_event("read_rerouted");
                attempt.guess.tail.inspect(|&tail| self.tails.borrow_mut().remove_hint(tail));
                // Each further attempt on this leaf reads all of it.
                progress.leaf_miss_count = MAX_LEAF_MISS_COUNT;
                progress.count_detour(REROUTING_WEIGHT);
                Step::ReadParent
            }
        }
    }

    /// Guesses for a probe that is left of the leaf with the fence `low` and the sibling `left`.
    /// The parent may lead further than the link.
    pub(super) fn guess_left(
        &self,
        probe: Probe<'_>,
        low: &[u8],
        left: Child,
        route: Option<&Route>,
    ) -> Guess {
        let cached = route
            .is_none()
            .then(|| self.worker.cache.borrow().find_unmarked_route(0, probe))
            .flatten();
        let Some(route) = route.or(cached.as_ref()).filter(|route| !probe.is_before(&route.low))
        else {
            return Guess { needs_parent: true, ..Guess::for_whole_leaf(left) };
        };
        let guess = self.guess_from_route(route, probe);
        let is_left_of_link = Probe::at(low).is_after(&route.high);
        // A hint may name a leaf that the reader has passed, if it cannot tell their fences apart.
        let is_hint_ahead = |tail| {
            guess.child.pointer == left.pointer
                || self.tails.borrow().has_link_between(tail, probe, low)
        };
        if is_left_of_link && &route.high[..] == low {
            Guess { child: left, needs_parent: false, ..guess }
        } else if is_left_of_link
            || (guess.child != route.child && guess.tail.is_some_and(is_hint_ahead))
        {
            guess
        } else {
            // One split is likelier than several.
            let position = interpolate(probe.key, &route.low, low);
            let guess = Guess::new(left, GuessKind::Estimated, position, ESTIMATE_MARGIN);
            Guess { bottom: UNKNOWN_BOTTOM, needs_parent: true, ..guess }
        }
    }

    /// Posts a read for a probe that is on `side` of the units of `attempt`, or on an unknown side.
    fn post_wider_read(
        &self,
        reply: &Reply<'_>,
        (probe, demand): (Probe<'_>, Demand),
        side: Ordering,
        leaf_miss_count: u32,
    ) -> Attempt {
        let attempt = reply.attempt;
        let (old, old_units) = (attempt.guess, attempt.get_extent().units);
        let distance = measure_distance(&reply.main, old.child, probe, side);
        // A second prediction would probably miss too, and the key would leave for an unposted leaf.
        let is_in_erratic_tail = matches!(demand, Demand::One)
            && old.tail == Some(old.child.pointer.node)
            && self.tails.borrow().is_erratic(old.child.pointer.node);
        let link =
            self.session.get_member_link(self.session.get_primary_index(old.child.pointer.node));
        if is_in_erratic_tail && link.get_window_bytes() >= MIN_SPARE_WINDOW_BYTES {
            let guess = Guess { kind: GuessKind::Tail, needs_parent: false, ..old };
            return self.post_units(guess, (ALL_UNITS, false), attempt.is_via_link);
        }
        // The read, or that of the parent, has usually improved on an estimate.
        if old.kind != GuessKind::Interpolated
            && leaf_miss_count <= MAX_LEAF_MISS_COUNT
            && let Some(guess) = self.guess_from_cache(probe)
        {
            let is_same_leaf = guess.child.pointer == old.child.pointer;
            let (units, _) = self.choose_units(&guess, Demand::One);
            let is_new = match is_same_leaf {
                // The keys of this tail are too uneven for its hint.
                true if (old.kind, guess.kind) == (GuessKind::Tail, GuessKind::Tail)
                    && (leaf_miss_count > 1 || distance > Some(ALL_UNITS.end as f32)) =>
                {
                    false
                }
                true => units.start < old_units.start || units.end > old_units.end,
                // A link is newer than the cache.
                false => !attempt.is_via_link || guess.tail.is_some(),
            };
            if is_new {
                let needs_parent = guess.needs_parent && !old.needs_parent;
                let guess = Guess { needs_parent, ..guess };
                return self.post_attempt(guess, demand, is_same_leaf && attempt.is_via_link);
            }
        }
        let units = match leaf_miss_count {
            ..MAX_LEAF_MISS_COUNT if old.kind != GuessKind::Passing => {
                let near_step = (CORRECTION_BLOCKS << old.child.size_shift)
                    .max(self.choose_units(&old, Demand::One).0.len());
                let is_far = distance > Some(2.0 * near_step as f32);
                choose_neighbors(
                    old_units,
                    if is_far { ALL_UNITS.end } else { near_step },
                    demand,
                    side,
                )
            }
            _ => ALL_UNITS,
        };
        let needs_link = old.kind == GuessKind::Tail;
        self.post_units(
            Guess { needs_parent: false, ..old },
            (units, needs_link),
            attempt.is_via_link,
        )
    }
}

/// Returns how many units `probe` is beyond `side` of `view`, at the density of the nearest block.
fn measure_distance(view: &View<'_>, leaf: Child, probe: Probe<'_>, side: Ordering) -> Option<f32> {
    let Range { start, end } = view.extent.units;
    let block = view
        .extent
        .get_block(view.bytes, if side.is_lt() { start } else { end - (1 << leaf.size_shift) })?;
    let (low, high) = (block.get_low(), block.get_high());
    let block_count = match side {
        Ordering::Less => 1.0 / (1.0 - interpolate(&low, probe.key, &high)) - 1.0,
        _ => interpolate(probe.key, &low, &high) - 1.0,
    };
    Some(block_count * block.get_unit_count() as f32)
}

/// Returns `step` units on `side` of `units`, and those that `demand` needs beyond them.
fn choose_neighbors(
    units: Range<usize>,
    step: usize,
    demand: Demand,
    side: Ordering,
) -> Range<usize> {
    let (start, end) = match (side, demand) {
        (Ordering::Equal, _) => return ALL_UNITS,
        (Ordering::Greater, Demand::One) => (units.end, units.end + step),
        (Ordering::Greater, Demand::Ascending(_)) => (units.end, units.end + step + units.len()),
        (Ordering::Greater, Demand::Descending(_)) => (units.start, units.end + step),
        (Ordering::Less, Demand::One) => (units.start.saturating_sub(step), units.start),
        (Ordering::Less, Demand::Ascending(_)) => (units.start.saturating_sub(step), units.end),
        (Ordering::Less, Demand::Descending(_)) => {
            (units.start.saturating_sub(step + units.len()), units.start)
        }
    };
    Some(start..end.min(ALL_UNITS.end)).filter(|units| !units.is_empty()).unwrap_or(ALL_UNITS)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns after how many of 10,000 misses a reader leaves an abandoned chain for the holder. A
    /// guess misleads it once per `cycle_length` misses, and all others follow a link.
    fn count_misses_before_holder(cycle_length: u32) -> Option<u32> {
        let mut progress = Progress::default();
        (0..10_000).find(|index| {
            if progress.miss_weight >= MAX_MISS_WEIGHT {
                if !progress.is_on_chain() {
                    return true;
                }
                // The reader then takes the link itself, and no guess.
                progress.discount_links();
                progress.count_link(false);
            }
            progress.count_link(index % cycle_length != 0);
            false
        })
    }

    #[test]
    fn a_reader_follows_a_chain_to_its_end_and_leaves_a_cycle() {
        assert_eq!(count_misses_before_holder(u32::MAX), None);
        for cycle_length in 1..=200 {
            let miss_count = count_misses_before_holder(cycle_length);
            assert!(miss_count.is_some(), "cycle_length is {cycle_length}");
        }
    }
}
