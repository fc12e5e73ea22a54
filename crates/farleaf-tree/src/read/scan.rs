//! The progress of one page of a scan, from block to block and from leaf to leaf.

use farleaf_fabric::Timestamp;

use super::correction::{Progress, get_link_role};
use super::empty_run::{EmptyRun, get_restart_interval};
use super::locator::{Location, Locator};
use super::operation::{Job, LeafRead, ReadOperation, Role, Step, is_current};
use super::page::Page;
use super::plan::{ReadPlan, post_by_cache};
use crate::context::Context;
use crate::entries::Entries;
use crate::format::block::Block;
use crate::format::geometry::SlotGeometry;
use crate::format::node::{Child, Route};
use crate::format::view::View;
use crate::pending::RequestId;
use crate::request::Response;
use crate::routes::window::Window;

/// A page ends early after this fraction of the timeout. Otherwise a scan with a cold cache on a
/// slow network could time out at the same page for ever.
const PAGES_PER_TIMEOUT: u32 = 4;
/// Left links yield one leaf per round trip, so a scan that needs more entries than this reads an
/// uncached parent instead.
pub(super) const LONG_PAGE_ENTRIES: f32 = 256.0;

/// The second read of a leaf for a page has this many slots beyond the estimate.
const CONTINUATION_MARGIN: f32 = 0.3;

pub(super) struct Scan {
    pub(super) id: RequestId,
    started_at: Timestamp,
    pub(super) page: Page,
    /// The page has needed more slots than its estimate.
    is_short: bool,
    /// The page has met a leaf that is frozen or has been freed.
    was_rerouted: bool,
    empty_run: Option<Box<EmptyRun>>,
}

/// Where a scan continues after a block.
#[derive(Clone, Copy)]
pub(super) enum Continuation {
    /// In this slot of the same leaf.
    Slot { child: Child, role: Role, slot: usize },
    /// In the same leaf, whose blocks move.
    Tail,
    /// In the left sibling.
    Link { left: Child, role: Role },
    /// In the next leaf.
    NextLeaf,
}

impl Scan {
    #[inline]
    pub(super) fn new(id: RequestId, page: Page, started_at: Timestamp) -> Self {
        Self { id, started_at, page, is_short: false, was_rerouted: false, empty_run: None }
    }

    /// Drops the entries of the page, of which there is at least one, to read them again.
    pub(super) fn rewind_page(&mut self, now: Timestamp) {
        self.page.rewind();
        self.started_at = now;
    }

    /// Returns the step after a leaf that is frozen or has been freed. A stale cache explains the first one.
    pub(super) fn choose_rerouting(&mut self) -> Step {
        match std::mem::replace(&mut self.was_rerouted, true) && self.page.entries.is_empty() {
            true => Step::ReadLeaves,
            false => Step::ReadParent,
        }
    }

    /// Returns whether the page has been passing empty leaves for long, so that deletes may be ahead of it.
    #[inline]
    pub(super) fn is_in_empty_run(&self) -> bool {
        self.empty_run.is_some() && self.page.has_passed_empty_blocks()
    }

    /// Emits the `first` block, which covers the cursor, and those that continue it.
    #[inline]
    pub(super) fn emit_blocks<'a>(
        &mut self,
        locator: &Locator,
        read: &LeafRead,
        view: &View<'a>,
        first: (usize, Block<'a>),
    ) -> Continuation {
        let is_current = |block: &Block<'_>| is_current(locator, block, read.role == Role::Linked);
        let ((slot, block), [block_count, entry_count]) =
            self.page.emit_blocks(view, first, is_current);
        let is_reverse = self.page.is_reverse;
        if let Some(geometry) = read.get_child().geometry.filter(|_| read.role != Role::Tail) {
            locator.scan_estimate.record_blocks(geometry, entry_count, block_count);
        }
        match view.header.and_then(|header| header.left) {
            _ if !block.is_at_edge(is_reverse) && block.get_slot_step() < 0 => Continuation::Tail,
            _ if !block.is_at_edge(is_reverse) => Continuation::Slot {
                child: Child::new(view.pointer, view.geometry),
                role: read.role,
                slot: slot.wrapping_add_signed(if is_reverse { -1 } else { 1 }),
            },
            Some(left) if is_reverse => {
                Continuation::Link { left, role: get_link_role(read, view) }
            }
            _ => Continuation::NextLeaf,
        }
    }

    /// Ends a page that has made progress, if it is full or late.
    #[inline]
    pub(super) fn finish_page(
        &mut self,
        locator: &Locator,
        progress: &mut Progress,
    ) -> Option<Step> {
        progress.record_hit();
        let page = &mut self.page;
        if !page.is_finished() {
            let elapsed = locator.fabric.get_time() - self.started_at;
            if page.entries.is_empty() && elapsed >= get_restart_interval(locator) {
                let empty_run = self.empty_run.get_or_insert_default();
                empty_run.record_progress(&locator.routes, self.id, page, self.started_at);
                if page.entries.is_empty() {
                    return (!locator.worker.pending.is_pending(self.id)).then_some(Step::Finish);
                }
            } else if elapsed < locator.worker.options.timeout / PAGES_PER_TIMEOUT {
                return None;
            }
        }
        locator.scan_estimate.record_page(self.is_short);
        if page.overflow_bytes > 0 {
            return Some(Step::ReadPageValues);
        }
        let entries = std::mem::take(&mut page.entries);
        complete_page(locator, self.id, entries, page.is_exhausted, progress.round_trips);
        Some(Step::Finish)
    }
}

/// Goes on to the read for the cursor of an unfinished page, and posts it if there is none.
pub(super) fn continue_scan(
    locator: &Locator,
    operation: &mut ReadOperation,
    continuation: Continuation,
) -> Step {
    let ReadOperation { job, reads, .. } = operation;
    let (child, role, slot) = match continuation {
        Continuation::NextLeaf if !reads.is_empty() => return Step::Resume,
        Continuation::NextLeaf | Continuation::Tail => return post_by_cache(locator, operation),
        Continuation::Slot { child, role, slot } => (child, role, Some(slot)),
        Continuation::Link { left, role } => (left, role, None),
    };
    if let Some(index) = reads.iter().rposition(|read| read.get_child().pointer == child.pointer) {
        reads.truncate(index + 1);
        return Step::Resume;
    }
    if let Job::Scan(scan) = job {
        scan.is_short |= slot.is_some() && role != Role::Tail;
    }
    let (location, demand) = (locator.locate_by_cache(job.get_probe()), job.get_demand());
    if location.is_none() && slot.is_none() && demand.entry_count > LONG_PAGE_ENTRIES {
        return Step::ReadParent;
    }
    let mut plan = ReadPlan::new(locator, job, reads, 0);
    if slot.is_some() {
        plan.add_margin(child, CONTINUATION_MARGIN);
    }
    let slot_count = child.geometry.map_or(1, SlotGeometry::get_slot_count) as f32;
    let start =
        slot.map_or(slot_count, |slot| slot as f32 + if demand.is_reverse { 0.999 } else { 0.0 });
    match location {
        Some(Location::Grid { route, .. }) if route.child.pointer == child.pointer => {
            let fence = plan.post_route(&Route { child, ..route }, role, start / slot_count);
            plan.post_following_leaves(fence);
        }
        // The left sibling ends another run.
        Some(Location::Tail { route, .. })
            if slot.is_none() && route.child.pointer == child.pointer =>
        {
            plan.post_window(Window::for_node(child), role, 0);
        }
        _ => plan.post_grid(child, role, start, None),
    }
    plan.finish()
}

#[inline]
pub(super) fn complete_page(
    context: &Context,
    id: RequestId,
    entries: Entries,
    is_last: bool,
    round_trips: u32,
) {
    context.worker.pending.complete(id, Ok(Response::Page { entries, is_last }), Some(round_trips));
}
