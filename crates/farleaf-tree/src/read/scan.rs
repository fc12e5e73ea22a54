//! Range scans.
//!
//! A scan keeps a cursor, emits a block only if the block covers the cursor, and then moves the
//! cursor to the block's far fence. So it can neither miss nor repeat a key, whatever splits and
//! merges meanwhile. The leaves that the cache names are read in parallel.

use std::collections::VecDeque;
use std::rc::Rc;

use futures::future::join_all;

use super::guess::{Demand, Guess, GuessKind};
use super::lookup::Attempt;
use super::window::Hit;
use crate::cache::Route;
use crate::entries::Entries;
use crate::format::block::{Block, UNIT_COUNT};
use crate::format::node::Child;
use crate::format::overflow::decode_reference;
use crate::key::Probe;
use crate::pending::RequestId;
use crate::request::{Bytes, Response, Span};
use crate::tree::Tree;

const MAX_PAGE_BYTES: usize = 1 << 20;
/// A page ends early after this fraction of the timeout. Otherwise a scan with a cold cache on a
/// slow network could time out at the same page for ever.
const PAGES_PER_TIMEOUT: u32 = 4;
/// Bound on the parallel reads of one scan, so that it delays other operations by little.
const MAX_PARALLEL_LEAVES: usize = 64;
/// Left links yield one leaf per round trip, so a scan that needs more entries than this reads an
/// uncached parent instead.
const MAX_LINKED_ENTRIES: usize = 256;

/// The progress of one page.
struct Scan {
    /// The keys that have not been read yet.
    span: Span,
    is_reverse: bool,
    is_exhausted: bool,
    limit: usize,
    entries: Entries,
    /// Size of the overflow values that `entries` refers to.
    overflow_bytes: usize,
}

impl Scan {
    fn get_probe(&self) -> Probe<'_> {
        if self.is_reverse { Probe::below(&self.span.high) } else { Probe::at(&self.span.low) }
    }

    fn is_full(&self) -> bool {
        self.entries.len() >= self.limit
            || self.entries.get_byte_count() + self.overflow_bytes >= MAX_PAGE_BYTES
    }

    fn is_finished(&self) -> bool {
        self.is_exhausted || self.is_full()
    }

    fn get_demand(&self, count: usize) -> Demand {
        if self.is_reverse { Demand::Descending(count) } else { Demand::Ascending(count) }
    }

    /// Appends the entries of `block` and moves the cursor past it. The block covers the cursor, and
    /// starts exactly there if `is_adjacent`.
    #[inline]
    fn emit_block(&mut self, block: &Block<'_>, is_adjacent: bool) {
        let Span { low, high } = &self.span;
        let far_end = if self.is_reverse { Probe::at(low) } else { Probe::below(high) };
        self.is_exhausted = block.locate_probe(far_end).is_eq();
        let (has_low, has_high) = if self.is_reverse {
            (self.is_exhausted, !is_adjacent)
        } else {
            (!is_adjacent, self.is_exhausted)
        };
        let start = if has_low { block.count_entries_below(low) } else { 0 };
        let end = if has_high && !high.is_empty() {
            block.count_entries_below(high)
        } else {
            block.get_entry_count()
        };
        let first_index = self.entries.len();
        if first_index == 0 {
            // The page is allocated this late so that its memory is still cached when it is filled.
            let capacity = self.limit.min(1 << 14) + UNIT_COUNT;
            self.entries = Entries::with_capacity(capacity, capacity * 36);
        }
        if block.copy_entries(start..end, &mut self.entries) {
            let values =
                (first_index..self.entries.len()).map(|index| self.entries.get_stored(index));
            let references = values.filter(|value| value.is_reference);
            self.overflow_bytes +=
                references.map(|value| decode_reference(value.bytes).0).sum::<usize>();
        }
        if self.is_reverse {
            self.entries.reverse_from(first_index);
            self.span.high = block.get_low();
        } else {
            self.span.low = block.get_high();
        }
        if self.entries.len() > self.limit {
            self.entries.remove(self.limit..self.entries.len());
            self.is_exhausted = false;
        }
    }
}

impl Tree {
    /// Completes a request with the first page of `span`, which is `None` for an empty range.
    pub(crate) async fn scan_page(
        self: Rc<Self>,
        id: RequestId,
        span: Option<Span>,
        is_reverse: bool,
        limit: usize,
    ) {
        let (mut page, mut round_trips) = (Some((Entries::default(), true)), 0);
        while let Some(span) = &span
            && self.worker.pending.is_pending(id)
        {
            let entries = Entries::default();
            let mut scan = Scan {
                span: span.clone(),
                is_reverse,
                is_exhausted: false,
                limit,
                entries,
                overflow_bytes: 0,
            };
            self.read_blocks(&mut scan, &mut round_trips).await;
            page = match scan.overflow_bytes {
                0 => Some((scan.entries, scan.is_exhausted)),
                _ => {
                    round_trips += 1;
                    let resolved = Box::pin(self.resolve_references(&scan.entries)).await;
                    resolved.map(|resolved| {
                        let is_last = scan.is_exhausted && resolved.len() == scan.entries.len();
                        (resolved, is_last)
                    })
                }
            };
            // A short page is retried only if it is empty, so a scan always makes progress.
            if page.is_some() {
                break;
            }
        }
        if let Some((entries, is_last)) = page {
            self.worker.pending.complete(
                id,
                Ok(Response::Page { entries, is_last }),
                Some(round_trips),
            );
        }
    }

    async fn read_blocks(self: &Rc<Self>, scan: &mut Scan, round_trips: &mut u32) {
        let mut planned = VecDeque::<(Route, Attempt)>::new();
        let mut link = None;
        let deadline = self.fabric.get_time() + self.worker.options.timeout / PAGES_PER_TIMEOUT;
        while !scan.is_finished() && (scan.entries.is_empty() || self.fabric.get_time() < deadline)
        {
            let (probe, demand) =
                (scan.get_probe(), scan.get_demand(scan.limit - scan.entries.len()));
            let is_passed = |route: &Route| match scan.is_reverse {
                true => probe.is_before(&route.low),
                false => probe.is_after(&route.high),
            };
            while planned.pop_front_if(|(route, _)| is_passed(route)).is_some() {}
            let is_parallel = !planned.is_empty();
            if scan.limit - scan.entries.len() > MAX_LINKED_ENTRIES
                && self.worker.cache.borrow().find_route(0, probe).is_none()
            {
                link = None;
            }
            if !is_parallel && (link.is_none() || self.is_link_cached(probe, link)) {
                self.plan_reads(scan, &mut planned);
            }
            let is_next = |(route, attempt): &mut (Route, Attempt)| {
                probe.is_within(&route.low, &route.high)
                    && link.is_none_or(|link: Child| link.pointer == attempt.extent.pointer)
            };
            let first = match (planned.pop_front_if(is_next), link) {
                (Some((_, attempt)), _) => {
                    *round_trips -= u32::from(is_parallel);
                    Some(attempt)
                }
                (None, Some(child)) => {
                    let guess = Guess { child, position: 1.0, kind: GuessKind::Interpolated };
                    Some(self.post_attempt(guess, demand, true))
                }
                (None, None) => self.post_cached_attempt(probe, demand).map(|(_, attempt)| attempt),
            };
            let hit = self.find_block(probe, demand, first, round_trips).await;
            link = self.emit_window(scan, &hit);
        }
    }

    fn is_link_cached(&self, probe: Probe<'_>, link: Option<Child>) -> bool {
        let route = self.worker.cache.borrow().find_route(0, probe);
        route.map(|route| route.child.pointer) == link.map(|link| link.pointer)
    }

    /// Returns `None` if the parent is not cached.
    fn post_cached_attempt(&self, probe: Probe<'_>, demand: Demand) -> Option<(Route, Attempt)> {
        let (route, guess) = self.guess_from_cache(probe)?;
        Some((route, self.post_attempt(guess, demand, false)))
    }

    /// Posts reads of consecutive leaves until they probably hold the rest of the page.
    fn plan_reads(&self, scan: &Scan, planned: &mut VecDeque<(Route, Attempt)>) {
        let mut missing_count = (scan.limit - scan.entries.len()) as f32;
        let mut cursor = Bytes::from_slice(scan.get_probe().key);
        while planned.len() < MAX_PARALLEL_LEAVES {
            let probe = Probe { key: &cursor, is_below: scan.is_reverse };
            let demand = scan.get_demand(missing_count.ceil() as usize);
            let Some((route, attempt)) = self.post_cached_attempt(probe, demand) else { return };
            let Guess { position, kind, .. } = attempt.guess;
            let (share, is_at_end) = match scan.is_reverse {
                true => (position, !Probe::at(&scan.span.low).is_before(&route.low)),
                false => (1.0 - position, !Probe::below(&scan.span.high).is_after(&route.high)),
            };
            missing_count -= share * self.reads.entries_per_unit.get() * UNIT_COUNT as f32;
            cursor = Bytes::from_slice(if scan.is_reverse { &route.low } else { &route.high });
            // The entries of a run's last leaf end at its top, and its link is in its first block.
            let needs_link =
                scan.is_reverse && kind == GuessKind::Tail && attempt.extent.units.start > 0;
            let link = needs_link.then(|| {
                let guess = Guess { position: 0.0, ..attempt.guess };
                (route.clone(), self.post_attempt(guess, Demand::One, false))
            });
            planned.push_back((route, attempt));
            planned.extend(link);
            if missing_count <= 0.0 || is_at_end || kind != GuessKind::Interpolated {
                return;
            }
        }
    }

    /// Emits the block of `hit` and the adjacent ones that continue it. Returns the left sibling if
    /// a descending scan continues there.
    fn emit_window(&self, scan: &mut Scan, hit: &Hit) -> Option<Child> {
        let (extent, data) = (&hit.window.extent, &*hit.window.data);
        let (mut unit, mut block) = (hit.unit, hit.get_block());
        let (mut entry_count, mut unit_count) = (0, 0);
        let find_block = |unit| Some((unit, extent.get_block(data, unit)?));
        loop {
            scan.emit_block(&block, unit != hit.unit);
            let next = match scan.is_reverse {
                _ if scan.is_finished() => None,
                true => (extent.units.start..unit).rev().find_map(find_block),
                false if block.is_last() => None,
                false => (unit + block.get_unit_count()..extent.units.end).find_map(find_block),
            };
            let continues = |(_, next): &(usize, Block<'_>)| {
                self.is_current(next, hit.is_via_link)
                    && next.has_fence(scan.get_probe().key, !scan.is_reverse)
            };
            let Some((next_unit, next_block)) = next.filter(continues) else { break };
            entry_count += next_block.get_entry_count();
            unit_count += next_unit.abs_diff(unit);
            (unit, block) = (next_unit, next_block);
        }
        if block.is_first() && block.is_last() {
            (entry_count, unit_count) = (block.get_entry_count(), UNIT_COUNT);
        }
        // A slight underestimate costs a few bytes, and an overestimate a round trip.
        let (average, weight) = (self.reads.entries_per_unit.get(), 1.0 / 512.0);
        let error = entry_count as f32 * 0.97 - average * unit_count as f32;
        self.reads.entries_per_unit.set((average + error * weight).max(0.05));
        block.get_left().filter(|_| scan.is_reverse)
    }

    /// Returns the leading entries whose overflow values can still be read, with those values. It
    /// returns `None` if the first one was replaced meanwhile.
    async fn resolve_references(&self, entries: &Entries) -> Option<Entries> {
        let mut page_bytes = 0;
        let fits = |&index: &usize| {
            let (value, was_full) = (entries.get_stored(index), page_bytes >= MAX_PAGE_BYTES);
            page_bytes += if value.is_reference { decode_reference(value.bytes).0 } else { 0 };
            !was_full
        };
        let read_value = async |index: usize| match entries.get_stored(index) {
            value if value.is_reference => {
                self.read_overflow(entries.get_key(index), value.bytes).await
            }
            value => Some(value.bytes.to_vec()),
        };
        let values = join_all((0..entries.len()).take_while(fits).map(read_value)).await;
        let mut resolved = Entries::default();
        for (index, value) in values.iter().map_while(Option::as_ref).enumerate() {
            resolved.push(entries.get_key(index), value);
        }
        (!resolved.is_empty() || entries.is_empty()).then_some(resolved)
    }
}
