//! The reads of one page of a scan. The leaves that the cache names are read in parallel.

use std::collections::VecDeque;
use std::rc::Rc;

use farleaf_fabric::Timestamp;

use super::Reader;
use super::attempt::{Attempt, Reply, View};
use super::guess::{Guess, GuessKind, UNIT_SHARE};
use super::operation::{Job, Progress, ReadOperation, Step};
use super::page::Page;
use crate::entries::Entries;
use crate::format::block::{Block, UNIT_COUNT};
use crate::format::node::Child;
use crate::key::{Probe, compare_keys};
use crate::pending::RequestId;
use crate::request::{Bytes, Response, Span};
use crate::routes::window::{ALL_UNITS, Search};

/// A page ends early after this fraction of the timeout. Otherwise a scan with a cold cache on a
/// slow network could time out at the same page for ever.
const PAGES_PER_TIMEOUT: u32 = 4;
/// Bound on the parallel reads of one scan, so that it delays other operations by little.
const MAX_PARALLEL_LEAVES: usize = 64;
/// Left links yield one leaf per round trip, so a scan that needs more entries than this reads an
/// uncached parent instead.
const MAX_LINKED_ENTRIES: usize = 256;

pub(super) struct Scan {
    pub(super) id: RequestId,
    started_at: Timestamp,
    pub(super) page: Page,
    /// The reads of later leaves, each with the fence at which the cursor should reach it.
    planned: VecDeque<(Bytes, Attempt)>,
}

impl Scan {
    /// Keeps the read of a leaf that an ascending scan passes on its way left. The parent does not
    /// name the leaves of such a chain, so each would cost another walk from its right end.
    fn keep_passed_leaf(&mut self, reply: &Reply<'_>) {
        if !self.page.is_reverse
            && let (Search::Left(first, _), _) = reply.search(self.page.get_probe())
            && let low = first.get_low()
            && self.planned.front().is_none_or(|(fence, _)| low < *fence)
        {
            let mut attempt = reply.attempt.clone();
            // The hint of a tail has been updated from this read already.
            attempt.guess.tail = None;
            self.planned.truncate(MAX_PARALLEL_LEAVES - 1);
            self.planned.push_front((low, attempt));
        }
    }
}

/// Where a scan continues after a block.
#[derive(Clone, Copy)]
enum Continuation {
    /// In the same leaf.
    Within,
    /// In the next leaf. A descending scan has the link to it.
    NextLeaf(Option<Child>),
}

impl Continuation {
    #[inline]
    fn after_block(block: &Block<'_>, is_reverse: bool) -> Self {
        match is_reverse {
            true if block.is_first() => Self::NextLeaf(block.get_left()),
            false if block.is_last() => Self::NextLeaf(None),
            _ => Self::Within,
        }
    }
}

impl Reader {
    /// Starts to read the first page of `span`, which is `None` for an empty range. The caller
    /// follows it with [`Reader::route_reads`].
    pub(crate) fn start_scan(
        self: &Rc<Self>,
        id: RequestId,
        span: Option<Span>,
        is_reverse: bool,
        limit: usize,
    ) {
        let Some(span) = span else {
            return self.complete_page(id, Entries::default(), true, Progress::default());
        };
        let (page, started_at) = (Page::new(span, is_reverse, limit), self.fabric.get_time());
        self.stage_reader(Job::Scan(Box::new(Scan {
            id,
            started_at,
            page,
            planned: VecDeque::new(),
        })));
    }

    /// Posts the read of `guess`, and those of further leaves until they probably hold the page.
    pub(super) fn post_scan_reads(
        &self,
        scan: &mut Scan,
        guess: Guess,
        is_via_link: bool,
    ) -> Attempt {
        let Scan { page, planned, .. } = scan;
        let attempt = self.post_attempt(guess, page.get_demand(), is_via_link);
        let count_entries = |guess: &Guess| match guess.kind {
            GuessKind::Interpolated if guess.tail.is_none() => {
                let share = if page.is_reverse { guess.position } else { 1.0 - guess.position };
                share * self.estimate_leaf_entries()
            }
            // The cache does not name the leaves around a tail.
            _ => f32::INFINITY,
        };
        let mut missing_count = page.count_missing() as f32 - count_entries(&guess);
        if missing_count <= 0.0 || !planned.is_empty() {
            return attempt;
        }
        let (cache, far_end) = (self.worker.cache.borrow(), page.get_far_end());
        let mut next = cache.find_child(0, page.get_probe());
        while let Some(leaf) =
            next.filter(|_| missing_count > 0.0 && planned.len() < MAX_PARALLEL_LEAVES)
        {
            let fence = if page.is_reverse { leaf.get_low() } else { leaf.get_high() };
            let continues =
                if page.is_reverse { far_end.is_before(&fence) } else { far_end.is_after(&fence) };
            let probe = Probe { key: &fence, is_below: page.is_reverse };
            next = continues.then(|| cache.find_child(0, probe)).flatten();
            let Some(leaf) = next else { break };
            let guess = Guess { needs_parent: false, ..self.guess_from_child(leaf, probe) };
            let demand = page.create_demand((missing_count + 1.0) as usize);
            missing_count -= count_entries(&guess);
            planned.push_back((fence, self.post_attempt(guess, demand, false)));
        }
        attempt
    }

    /// Returns `None` if no current block of `reply` covers the cursor.
    #[inline(never)]
    pub(super) fn advance_scan(
        &self,
        scan: &mut Scan,
        progress: &mut Progress,
        reply: &Reply<'_>,
    ) -> Option<Step> {
        let (page, attempt) = (&mut scan.page, reply.attempt);
        scan.planned.front().inspect(|(_, next)| next.prefetch_reply());
        let Some(mut continuation) = self.emit_reply(page, reply) else {
            scan.keep_passed_leaf(reply);
            return None;
        };
        if matches!(continuation, Continuation::Within)
            && reply.link.is_some()
            && !page.is_finished()
        {
            continuation = self.emit_reply(page, reply).unwrap_or(continuation);
        }
        Some(self.finish_scan(scan, progress).unwrap_or_else(|| match continuation {
            Continuation::Within => Step::Wait(self.post_rest_of_leaf(&scan.page, attempt)),
            Continuation::NextLeaf(link) => self.enter_next_leaf(scan, link),
        }))
    }

    /// As [`Reader::advance_scan`], with a block from the holder of the lock.
    pub(super) fn advance_scan_by_block(
        &self,
        scan: &mut Scan,
        progress: &mut Progress,
        block: &Block<'_>,
    ) -> Step {
        let fence = scan.page.emit_block(block, false);
        scan.page.move_cursor(fence);
        let link = block.get_left().filter(|_| scan.page.is_reverse);
        self.finish_scan(scan, progress).unwrap_or_else(|| self.enter_next_leaf(scan, link))
    }

    /// Emits the block that covers the cursor, if there is one, and those that continue it.
    fn emit_reply(&self, page: &mut Page, reply: &Reply<'_>) -> Option<Continuation> {
        let is_via_link = reply.attempt.is_via_link;
        let (first_unit, block, View { extent, bytes }) =
            match reply.get_guessed_block(page.get_probe()) {
                Some((unit, block)) => (unit, block, &reply.main),
                None => match reply.search(page.get_probe()) {
                    (Search::Found(unit, block), view) => (unit, block, view),
                    _ => return None,
                },
            };
        self.is_current(&block, is_via_link).then_some(())?;
        if block.is_first() && block.is_last() {
            self.record_density(block.get_entry_count(), UNIT_COUNT);
        }
        let step = block.get_unit_count() as isize * if page.is_reverse { -1 } else { 1 };
        let mut fence = page.emit_block(&block, false);
        let mut continuation = Continuation::after_block(&block, page.is_reverse);
        let (mut unit, mut last_unit, mut entry_count) = (first_unit, first_unit, 0);
        while matches!(continuation, Continuation::Within) && !page.is_finished() {
            unit = unit.wrapping_add_signed(step);
            if !extent.units.contains(&unit) {
                break;
            }
            let Some(block) = extent.get_block(bytes, unit) else { continue };
            let near_fence = if page.is_reverse { block.high } else { block.low };
            if near_fence != fence || !self.is_current(&block, is_via_link) {
                break;
            }
            fence = page.emit_block(&block, true);
            continuation = Continuation::after_block(&block, page.is_reverse);
            (last_unit, entry_count) = (unit, entry_count + block.get_entry_count());
        }
        if reply.attempt.guess.kind != GuessKind::Tail {
            self.record_density(entry_count, last_unit.abs_diff(first_unit));
        }
        page.move_cursor(fence);
        Some(continuation)
    }

    fn record_density(&self, entry_count: usize, unit_count: usize) {
        // A slight underestimate costs a few bytes, and an overestimate a round trip.
        let (average, weight) = (self.entries_per_unit.get(), 1.0 / 512.0);
        let error = entry_count as f32 * 0.97 - average * unit_count as f32;
        self.entries_per_unit.set((average + error * weight).max(0.05));
    }

    /// Posts a read of the units that follow those of `attempt`.
    fn post_rest_of_leaf(&self, page: &Page, attempt: &Attempt) -> Attempt {
        let (old, units) = (attempt.guess, attempt.get_extent().units);
        let next_unit = if page.is_reverse { units.start.checked_sub(1) } else { Some(units.end) };
        let guess = match next_unit.filter(|unit| ALL_UNITS.contains(unit)) {
            // The blocks of a tail move.
            _ if old.tail == Some(old.child.pointer.node) => {
                self.guess_from_cache(page.get_probe())
            }
            Some(unit) => Some(Guess {
                tail: old.tail,
                ..Guess::for_position(old.child, (unit as f32 + 0.5) * UNIT_SHARE)
            }),
            None => None,
        };
        let guess = guess.unwrap_or(Guess::for_whole_leaf(old.child));
        let is_via_link = attempt.is_via_link && guess.child.pointer == old.child.pointer;
        self.post_attempt(guess, page.get_demand(), is_via_link)
    }

    fn enter_next_leaf(&self, scan: &mut Scan, link: Option<Child>) -> Step {
        let Scan { page, planned, .. } = scan;
        let probe = page.get_probe();
        let compare_fence = |fence: &[u8]| match page.is_reverse {
            true => compare_keys(probe.key, fence),
            false => compare_keys(fence, probe.key),
        };
        while let Some((fence, attempt)) =
            planned.pop_front_if(|(fence, _)| compare_fence(fence).is_le())
        {
            if compare_fence(&fence).is_eq()
                && link.is_none_or(|link| link.pointer == attempt.guess.child.pointer)
            {
                return Step::Resume(attempt);
            }
        }
        let guess = match (self.guess_from_cache(probe), link) {
            (Some(guess), None) => guess,
            (Some(guess), Some(link)) if guess.child.pointer == link.pointer => {
                Guess { needs_parent: false, ..guess }
            }
            (None, None) => return Step::ReadParent,
            (None, Some(_)) if page.count_missing() > MAX_LINKED_ENTRIES => {
                return Step::ReadParent;
            }
            (_, Some(link)) => Guess::new(link, GuessKind::Estimated, 1.0, 0.0),
        };
        Step::Wait(self.post_scan_reads(scan, guess, link.is_some()))
    }

    /// Ends a page that has made progress, if it is full or late.
    #[inline]
    fn finish_scan(&self, scan: &mut Scan, progress: &mut Progress) -> Option<Step> {
        *progress = Progress { round_trips: progress.round_trips, ..Progress::default() };
        let page = &mut scan.page;
        if !page.is_finished() {
            let deadline = scan.started_at + self.worker.options.timeout / PAGES_PER_TIMEOUT;
            if self.fabric.get_time() < deadline {
                return None;
            } else if page.entries.is_empty() {
                // An empty page cannot tell its caller how far it has come, so a repetition would
                // time out on the same empty leaves.
                self.worker.pending.record_progress(scan.id);
                return (!self.worker.pending.is_pending(scan.id)).then_some(Step::Finish);
            }
        }
        if page.overflow_bytes > 0 {
            return Some(Step::ReadPageValues);
        }
        self.complete_page(
            scan.id,
            std::mem::take(&mut page.entries),
            page.is_exhausted,
            *progress,
        );
        Some(Step::Finish)
    }

    /// Completes a page with the overflow values that have not been replaced. It is read again only
    /// if that leaves it empty, so a scan always makes progress.
    pub(super) async fn finish_large_page(self: Rc<Self>, mut reader: ReadOperation) {
        let Job::Scan(scan) = &mut reader.job else { unreachable!("only a scan has a page") };
        scan.planned.clear();
        reader.progress.round_trips += 1;
        if let Some(entries) = self.resolve_references(&scan.page.entries).await {
            let is_last = scan.page.is_exhausted && entries.len() == scan.page.entries.len();
            self.complete_page(scan.id, entries, is_last, reader.progress);
        } else if self.worker.pending.is_pending(scan.id) {
            scan.page.rewind();
            scan.started_at = self.fabric.get_time();
            self.restart_reader(reader);
        }
    }

    #[inline]
    fn complete_page(&self, id: RequestId, entries: Entries, is_last: bool, progress: Progress) {
        let response = Response::Page { entries, is_last };
        self.worker.pending.complete(id, Ok(response), Some(progress.round_trips));
    }
}
