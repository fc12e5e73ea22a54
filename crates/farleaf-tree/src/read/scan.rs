//! The progress of one page of a scan, from block to block and from leaf to leaf.

use farleaf_fabric::Timestamp;

use super::correction::{Progress, get_link_role, push_reads};
use super::empty_run::{EmptyRun, RESTARTS_PER_TIMEOUT};
use super::locator::{Location, Locator};
use super::operation::{Job, LeafRead, ReadOperation, Role, Step, is_current};
use super::page::Page;
use super::plan::{ReadPlan, post_by_cache};
use crate::context::Context;
use crate::entries::Entries;
use crate::format::block::Block;
use crate::format::geometry::SlotGeometry;
use crate::format::node::Child;
use crate::format::view::View;
use crate::key::KeyBuffer;
use crate::options::EngineOptions;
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
        Self { id, started_at, page, is_short: false, empty_run: None }
    }

    /// Drops the entries of the page, of which there is at least one, to read them again.
    pub(super) fn rewind_page(&mut self, now: Timestamp) {
        self.page.rewind();
        self.started_at = now;
    }

    /// Emits `block`, which is in `slot` and covers the cursor, and the blocks that continue it.
    #[inline]
    pub(super) fn emit_blocks<'a>(
        &mut self,
        locator: &Locator,
        read: &LeafRead,
        view: &View<'a>,
        mut slot: usize,
        mut block: Block<'a>,
    ) -> Continuation {
        let page = &mut self.page;
        let (is_reverse, is_via_link) = (page.is_reverse, read.role == Role::Linked);
        let step = if is_reverse { -block.get_slot_step() } else { block.get_slot_step() };
        let is_at_edge =
            |block: &Block<'_>| if is_reverse { block.is_first() } else { block.is_last() };
        // A buffer that is filled before it is returned would be moved as a whole.
        let (mut cursor, key) = (KeyBuffer::new(&[]), page.get_probe().key);
        cursor.replace_suffix(0, key, key.len());
        let (mut entry_count, mut block_count) = (block.get_entry_count(), 1);
        page.emit_block(&block, &mut cursor, false);
        while !page.is_finished() && !is_at_edge(&block) {
            slot = slot.wrapping_add_signed(step);
            match view.get_block(slot, &cursor) {
                Some(next)
                    if next.has_fence(is_reverse, &cursor)
                        && is_current(locator, &next, is_via_link) =>
                {
                    block = next
                }
                _ => break,
            }
            page.emit_block(&block, &mut cursor, true);
            (entry_count, block_count) = (entry_count + block.get_entry_count(), block_count + 1);
        }
        page.move_cursor(&cursor);
        if let Some(geometry) = read.get_child().geometry.filter(|_| read.role != Role::Tail) {
            locator.scan_estimate.record_blocks(geometry, entry_count, block_count);
        }
        match view.header.and_then(|header| header.left) {
            _ if !is_at_edge(&block) && block.get_slot_step() < 0 => Continuation::Tail,
            _ if !is_at_edge(&block) => Continuation::Slot {
                child: Child::new(view.pointer, view.geometry),
                role: read.role,
                slot,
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
            let EngineOptions { timeout, outcome_timeout, .. } = locator.worker.options;
            let elapsed = locator.fabric.get_time() - self.started_at;
            if page.entries.is_empty() && elapsed >= timeout / RESTARTS_PER_TIMEOUT {
                // A server must reply in time.
                if outcome_timeout.is_none_or(|it| elapsed <= it) {
                    let empty_run = self.empty_run.get_or_insert_default();
                    empty_run.record_progress(&locator.routes, self.id, page, self.started_at);
                }
                return (!locator.worker.pending.is_pending(self.id)).then_some(Step::Finish);
            } else if elapsed < timeout / PAGES_PER_TIMEOUT {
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
    let ReadOperation { job: Job::Scan(scan), reads, .. } = operation else {
        unreachable!("only a scan continues")
    };
    let (probe, demand) = (scan.page.get_probe(), scan.page.get_demand());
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
    let location =
        locator.find_cached_route(probe).map(|it| locator.locate_probe(it, probe, false));
    if location.is_none() && slot.is_none() && demand.entry_count > LONG_PAGE_ENTRIES {
        return Step::ReadParent;
    }
    let mut plan = ReadPlan::new(locator, demand, 0);
    if slot.is_some() {
        scan.is_short |= role != Role::Tail;
        plan.add_margin(child, CONTINUATION_MARGIN);
    }
    let slot_count = child.geometry.map_or(1, SlotGeometry::get_slot_count) as f32;
    let start =
        slot.map_or(slot_count, |slot| slot as f32 + if demand.is_reverse { 0.999 } else { 0.0 });
    match location {
        Some(Location::Grid { route, .. }) if route.child.pointer == child.pointer => {
            let fence = plan.post_route(
                &crate::format::node::Route { child, ..route },
                role,
                start / slot_count,
            );
            plan.post_following_leaves(fence.filter(|_| reads.is_empty()));
        }
        // The left sibling ends another run.
        Some(Location::Tail { route, .. })
            if slot.is_none() && route.child.pointer == child.pointer =>
        {
            plan.post_window(Window::for_node(child), role, 0);
        }
        _ => plan.post_grid(child, role, start, None),
    }
    push_reads(reads, plan)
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
