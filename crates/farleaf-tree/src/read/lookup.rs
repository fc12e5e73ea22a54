//! Finding the block that covers a key: one read if the cache and the guess are right.

use std::cmp::Ordering;
use std::ops::Range;
use std::rc::Rc;
use std::task::Context;

use farleaf_fabric::SeededBug;
use farleaf_pool::PendingRead;
use futures::future::join;

use super::guess::{Demand, Guess, GuessKind, align_extent};
use super::window::{ALL_UNITS, Extent, Hit, Search, Window, WindowData};
use crate::cache::Route;
use crate::format::block::Block;
use crate::format::node::Child;
use crate::key::{Probe, interpolate};
use crate::pending::RequestId;
use crate::request::{Bytes, Response};
use crate::tree::Tree;

/// A reader asks the holder of the lock after this many reads. That ends the chase of a leaf that
/// moves faster than it can be followed, and repairs a node that a crash left unreadable.
const MAX_READ_ATTEMPTS: u32 = 8;
/// Blocks added to a read that was just beside the probe.
const CORRECTION_BLOCKS: usize = 2;

const PREFETCH_DISTANCE: usize = 4;

/// A posted read of a leaf.
pub(super) struct Attempt {
    pub(super) guess: Guess,
    pub(super) extent: Extent,
    pub(super) read: PendingRead,
    /// The leaf was reached by a left link that this request has read.
    pub(super) is_via_link: bool,
}

pub(super) struct PostedLookup {
    id: RequestId,
    key: Bytes,
    attempt: Attempt,
}

impl Tree {
    #[inline]
    pub(super) fn post_attempt(&self, guess: Guess, demand: Demand, is_via_link: bool) -> Attempt {
        let extent = self.choose_extent(guess, demand);
        Attempt { guess, read: extent.post_read(&self.session), extent, is_via_link }
    }

    #[inline]
    pub(super) fn guess_from_cache(&self, probe: Probe<'_>) -> Option<(Route, Guess)> {
        let cache = self.worker.cache.borrow();
        let route = cache.find_route(0, probe);
        self.update_statistics(|statistics| match route {
            Some(_) => statistics.cache_hits += 1,
            None => statistics.cache_misses += 1,
        });
        route.map(|route| {
            let guess = self.guess_position(&cache, &route, probe);
            (route, guess)
        })
    }

    /// Posts the first read of a lookup. It needs a task only if that read does not answer it.
    #[inline]
    pub(crate) fn start_lookup(self: &Rc<Self>, id: RequestId, key: &Bytes) {
        let position = self.worker.cache.borrow().find_position(key);
        let guess = match position.and_then(|(child, position)| Guess::interpolate(child, position))
        {
            Some(guess) => {
                self.update_statistics(|statistics| statistics.cache_hits += 1);
                Some(guess)
            }
            None => self.guess_from_cache(Probe::at(key)).map(|(_, guess)| guess),
        };
        let key = key.clone();
        match guess.map(|guess| self.post_attempt(guess, Demand::One, false)) {
            Some(mut attempt) if attempt.guess.kind != GuessKind::Stale => {
                let member = self.session.get_primary_index(attempt.extent.pointer.node);
                let mut queue = self.reads.lookups[member].borrow_mut();
                if self.fabric.has_bug(SeededBug("share-earlier-read"))
                    && let Some(earlier) =
                        queue.iter().find(|it| it.attempt.extent == attempt.extent)
                {
                    attempt.read = earlier.attempt.read.clone();
                }
                queue.push_back(PostedLookup { id, key, attempt });
            }
            first => self.spawner.spawn(self.clone().finish_lookup(id, key, first)),
        }
    }

    /// Handles the lookups whose first read has returned.
    pub(crate) fn poll_lookups(self: &Rc<Self>, context: &mut Context<'_>) {
        for queue in &self.reads.lookups {
            let mut queue = queue.borrow_mut();
            while let Some(lookup) = queue.front()
                && let Some(bytes) = lookup.attempt.read.poll_data(context)
            {
                if let Some(later) = queue.get(PREFETCH_DISTANCE) {
                    later.attempt.read.prefetch_data();
                    queue
                        .get(2 * PREFETCH_DISTANCE)
                        .inspect(|latest| farleaf_fabric::prefetch(*latest));
                }
                let is_answered = self.answer_lookup(lookup, bytes);
                if let Some(PostedLookup { id, key, attempt }) =
                    queue.pop_front().filter(|_| !is_answered)
                {
                    self.spawner.spawn(self.clone().finish_lookup(id, key, Some(attempt)));
                }
            }
        }
    }

    /// Completes a lookup from `bytes`, or returns `false` if it needs more reads.
    #[inline]
    fn answer_lookup(
        &self,
        PostedLookup { id, key, attempt }: &PostedLookup,
        bytes: &[u8],
    ) -> bool {
        let search = attempt.extent.search(bytes, Probe::at(key));
        if attempt.guess.kind == GuessKind::Interpolated && attempt.guess.child.size_shift < 4 {
            self.record_guess(matches!(search, Search::Found(..) | Search::Left(..)));
        }
        let value = match search {
            Search::Found(_, block) if self.is_current(&block, false) => block.find_value(key),
            Search::Left(..) if self.fabric.has_bug(SeededBug("mismatch-means-absent")) => None,
            _ => return false,
        };
        if value.is_some_and(|value| value.is_reference) {
            return false;
        }
        let value = value.map(|value| Bytes::from_slice(value.bytes));
        self.worker.pending.complete(*id, Ok(Response::Value(value)), Some(1));
        true
    }

    async fn finish_lookup(self: Rc<Self>, id: RequestId, key: Bytes, mut first: Option<Attempt>) {
        let mut round_trips = 0;
        while self.worker.pending.is_pending(id) {
            let hit =
                self.find_block(Probe::at(&key), Demand::One, first.take(), &mut round_trips).await;
            let value = match hit.get_block().find_value(&key) {
                Some(value) if value.is_reference => {
                    round_trips += 1;
                    let Some(value) = self.read_overflow(&key, value.bytes).await else { continue };
                    Some(Bytes::from_vec(value))
                }
                value => value.map(|value| Bytes::from_slice(value.bytes)),
            };
            return self.worker.pending.complete(id, Ok(Response::Value(value)), Some(round_trips));
        }
    }

    /// Returns whether a reader may answer from `block`.
    ///
    /// A frozen leaf may have been absorbed and changed in its sibling since. A left link to it
    /// proves that it had not been when the link was read.
    #[inline]
    pub(super) fn is_current(&self, block: &Block<'_>, is_via_link: bool) -> bool {
        block.get_level() == 0
            && (!block.is_frozen()
                || is_via_link
                || self.fabric.has_bug(SeededBug("read-frozen-node")))
    }

    /// Returns a leaf block that covered `probe` at some moment after `first` was posted, or after
    /// this call. The window around it probably serves `demand`.
    pub(super) async fn find_block(
        self: &Rc<Self>,
        probe: Probe<'_>,
        demand: Demand,
        first: Option<Attempt>,
        round_trips: &mut u32,
    ) -> Hit {
        let mut attempt = match first {
            Some(attempt) if attempt.guess.kind != GuessKind::Stale => attempt,
            first => Box::pin(self.check_parent(probe, demand, first, round_trips)).await,
        };
        let mut correction_count = 0;
        for _ in 0..MAX_READ_ATTEMPTS {
            let Attempt { guess, extent, read, is_via_link } = attempt;
            let data = read.wait().await;
            *round_trips += 1;
            farleaf_fabric::prefetch(&*data);
            let search = extent.search(&data, probe);
            let is_tail = matches!(guess.kind, GuessKind::Tail | GuessKind::Stale);
            if is_tail {
                let last_unit = ALL_UNITS.end - (1 << guess.child.size_shift);
                for block in
                    [0, last_unit].into_iter().filter_map(|unit| extent.get_block(&data, unit))
                {
                    self.worker.cache.borrow_mut().update_tail_hint(extent.pointer, &block);
                }
            }
            attempt = match search {
                Search::Found(unit, block) if self.is_current(&block, is_via_link) => {
                    return Hit {
                        window: Window { extent, data: WindowData::Read(data) },
                        unit,
                        is_via_link,
                    };
                }
                Search::Left(low, left) => {
                    correction_count = 0;
                    let is_link_current = extent
                        .get_block(&data, 0)
                        .is_some_and(|block| self.is_current(&block, is_via_link));
                    Box::pin(self.step_left(
                        probe,
                        demand,
                        (low, left),
                        is_link_current,
                        is_via_link,
                        round_trips,
                    ))
                    .await
                }
                Search::Outside(_) | Search::Unknown if extent.units != ALL_UNITS => {
                    self.fabric.count_event("read_widened");
                    correction_count += 1;
                    let units = match search {
                        _ if correction_count > 1 || guess.kind == GuessKind::Passing => ALL_UNITS,
                        Search::Outside(Ordering::Greater) if is_tail => {
                            extent.units.start..ALL_UNITS.end
                        }
                        Search::Outside(Ordering::Greater) => {
                            get_neighbors(&extent, guess.child, true)
                        }
                        _ if is_tail => self.choose_tail_units(probe, demand, &extent),
                        Search::Outside(_) => get_neighbors(&extent, guess.child, false),
                        _ => ALL_UNITS,
                    };
                    let is_empty = units.start >= units.end.min(ALL_UNITS.end);
                    let extent =
                        align_extent(guess.child, if is_empty { ALL_UNITS } else { units });
                    Attempt { guess, read: extent.post_read(&self.session), extent, is_via_link }
                }
                _ => {
                    self.fabric.count_event("read_rerouted");
                    self.forget_tail_hint(probe);
                    let route = self.refresh_route(probe, round_trips).await;
                    let guess =
                        Guess { child: route.child, position: 0.5, kind: GuessKind::Interpolated };
                    self.post_attempt(guess, Demand::Whole, false)
                }
            };
        }
        self.fabric.count_event("read_sent_to_holder");
        let started_at = self.fabric.get_time();
        let block = Box::pin(self.read_from_holder(probe)).await;
        *round_trips += (self.fabric.get_time() - started_at)
            .div_duration_f32(self.fabric.get_round_trip()) as u32;
        let extent = Extent { pointer: attempt.extent.pointer, units: 0..0 };
        Hit {
            window: Window { extent, data: WindowData::Received(block) },
            unit: 0,
            is_via_link: false,
        }
    }

    /// Reads the parent beside `first`, which is kept if the parent still names its leaf.
    async fn check_parent(
        self: &Rc<Self>,
        probe: Probe<'_>,
        demand: Demand,
        first: Option<Attempt>,
        round_trips: &mut u32,
    ) -> Attempt {
        let route = self.refresh_route(probe, round_trips).await;
        match first.filter(|first| first.extent.pointer == route.child.pointer) {
            Some(first) => {
                *round_trips -= 1;
                first
            }
            None => self.post_routed_attempt(&route, probe, demand),
        }
    }

    /// Returns the units to read of the last leaf of a run, after `extent` was right of `probe`.
    fn choose_tail_units(&self, probe: Probe<'_>, demand: Demand, extent: &Extent) -> Range<usize> {
        let cache = self.worker.cache.borrow();
        let guess =
            cache.find_route(0, probe).map(|route| self.guess_position(&cache, &route, probe));
        match guess {
            Some(guess) if guess.kind == GuessKind::Tail => {
                match self.choose_extent(guess, demand).units.start {
                    start if start < extent.units.start => start..extent.units.start + 1,
                    _ => 0..extent.units.start + 1,
                }
            }
            // The key has probably been shed, and the first block has the link.
            _ if extent.units.start > 0 => 0..1,
            _ => ALL_UNITS,
        }
    }

    fn forget_tail_hint(&self, probe: Probe<'_>) {
        let mut cache = self.worker.cache.borrow_mut();
        if let Some(route) = cache.find_route(0, probe) {
            cache.remove_tail_hint(route.child.pointer);
        }
    }

    fn post_routed_attempt(&self, route: &Route, probe: Probe<'_>, demand: Demand) -> Attempt {
        let guess = self.guess_position(&self.worker.cache.borrow(), route, probe);
        self.post_attempt(guess, demand, false)
    }

    /// Continues from a leaf whose low fence is above `probe`. It reads the parent and the head of
    /// the left sibling at once, and follows whichever leads further. An uncached parent costs a
    /// descent, so it is not read again between two current links.
    async fn step_left(
        self: &Rc<Self>,
        probe: Probe<'_>,
        demand: Demand,
        (low, left): (Bytes, Child),
        is_link_current: bool,
        is_via_link: bool,
        round_trips: &mut u32,
    ) -> Attempt {
        self.fabric.count_event("read_stepped_left");
        let head = align_extent(left, 0..1);
        let skips_parent = is_via_link
            && is_link_current
            && self.worker.cache.borrow().find_source(0, probe).is_none();
        let read_parent = async {
            if skips_parent {
                *round_trips += 1;
                return None;
            }
            Some(self.refresh_route(probe, round_trips).await)
        };
        let (data, route) = join(head.post_read(&self.session).wait(), read_parent).await;
        if let Some(route) = route.filter(|route| !route.high.is_empty() && route.high < low) {
            return self.post_routed_attempt(&route, probe, demand);
        }
        let first = head.get_block(&data, 0);
        let (child, position, kind) = match first.map(|block| (block.get_low(), block.get_left())) {
            Some((left_low, Some(next))) if probe.is_before(&left_low) => {
                // The next leaf probably has the span of this one.
                let share = interpolate(&left_low, probe.key, &low);
                let position = 1.0 - share / (1.0 - share);
                (
                    next,
                    position,
                    if position > 0.0 { GuessKind::BesideTail } else { GuessKind::Passing },
                )
            }
            Some((left_low, _)) => {
                (left, interpolate(probe.key, &left_low, &low), GuessKind::Interpolated)
            }
            None => (left, 0.0, GuessKind::Passing),
        };
        self.post_attempt(Guess { child, position, kind }, demand, is_link_current)
    }
}

/// Returns the units above or below `extent`.
fn get_neighbors(extent: &Extent, child: Child, is_above: bool) -> Range<usize> {
    let Range { start, end } = extent.units;
    let step = (CORRECTION_BLOCKS << child.size_shift).max(end - start);
    if is_above { end..end + step } else { start.saturating_sub(step)..start }
}
