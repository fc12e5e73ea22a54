//! The progress of one page of a scan, from block to block and from leaf to leaf.

use std::rc::Rc;

use farleaf_fabric::Timestamp;

use super::Reader;
use super::correction::{Progress, get_link_role, push_reads};
use super::location::Location;
use super::operation::{Job, LeafRead, ReadOperation, Role, Step};
use super::page::Page;
use super::plan::ReadPlan;
use crate::entries::Entries;
use crate::format::block::Block;
use crate::format::geometry::SlotGeometry;
use crate::format::node::Child;
use crate::format::view::View;
use crate::key::KeyBuffer;
use crate::pending::RequestId;
use crate::request::{Response, Span};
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
        let Some(span) = span else { return self.complete_page(id, Entries::default(), true, 0) };
        let (page, started_at) = (Page::new(span, is_reverse, limit), self.fabric.get_time());
        self.stage_operation(Job::Scan(Scan { id, started_at, page, is_short: false }));
    }

    /// Emits `block`, which is in `slot` and covers the cursor, and the blocks that continue it.
    #[inline]
    pub(super) fn emit_blocks<'a>(
        &self,
        page: &mut Page,
        read: &LeafRead,
        view: &View<'a>,
        mut slot: usize,
        mut block: Block<'a>,
    ) -> Continuation {
        let (is_reverse, is_via_link) = (page.is_reverse, read.role == Role::Linked);
        let step = if is_reverse { -block.get_slot_step() } else { block.get_slot_step() };
        let is_at_edge =
            |block: &Block<'_>| if is_reverse { block.is_first() } else { block.is_last() };
        let mut cursor = KeyBuffer::new(page.get_probe().key);
        let (mut entry_count, mut block_count) = (block.get_entry_count(), 1);
        page.emit_block(&block, &mut cursor, false);
        while !page.is_finished() && !is_at_edge(&block) {
            slot = slot.wrapping_add_signed(step);
            match view.get_block(slot, &cursor) {
                Some(next)
                    if next.has_fence(is_reverse, &cursor)
                        && self.is_current(&next, is_via_link) =>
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
            self.scan_estimate.record_blocks(geometry, entry_count, block_count);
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

    /// Goes on to the read for the cursor of an unfinished page, and posts it if there is none.
    pub(super) fn continue_scan(
        &self,
        operation: &mut ReadOperation,
        continuation: Continuation,
    ) -> Step {
        let ReadOperation { job: Job::Scan(scan), reads, .. } = operation else {
            unreachable!("only a scan continues")
        };
        let (probe, demand) = (scan.page.get_probe(), scan.page.get_demand());
        let (child, role, slot) = match continuation {
            Continuation::NextLeaf if !reads.is_empty() => return Step::Resume,
            Continuation::NextLeaf | Continuation::Tail => return self.post_by_cache(operation),
            Continuation::Slot { child, role, slot } => (child, role, Some(slot)),
            Continuation::Link { left, role } => (left, role, None),
        };
        if let Some(index) =
            reads.iter().rposition(|read| read.get_child().pointer == child.pointer)
        {
            reads.truncate(index + 1);
            return Step::Resume;
        }
        let location = self.find_cached_route(probe).map(|it| self.locate_probe(it, probe, false));
        if location.is_none() && slot.is_none() && demand.entry_count > LONG_PAGE_ENTRIES {
            return Step::ReadParent;
        }
        let mut plan = ReadPlan::new(self, demand, 0);
        if slot.is_some() {
            scan.is_short |= role != Role::Tail;
            plan.add_margin(child, CONTINUATION_MARGIN);
        }
        let slot_count = child.geometry.map_or(1, SlotGeometry::get_slot_count) as f32;
        let start = slot
            .map_or(slot_count, |slot| slot as f32 + if demand.is_reverse { 0.999 } else { 0.0 });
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

    /// Ends a page that has made progress, if it is full or late.
    #[inline]
    pub(super) fn finish_scan(&self, scan: &mut Scan, progress: &mut Progress) -> Option<Step> {
        progress.record_hit();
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
        self.scan_estimate.record_page(scan.is_short);
        if page.overflow_bytes > 0 {
            return Some(Step::ReadPageValues);
        }
        let entries = std::mem::take(&mut page.entries);
        self.complete_page(scan.id, entries, page.is_exhausted, progress.round_trips);
        Some(Step::Finish)
    }

    /// Completes a page with the overflow values that have not been replaced. It is read again only
    /// if that leaves it empty, so a scan always makes progress.
    pub(super) async fn finish_large_page(self: Rc<Self>, mut operation: Box<ReadOperation>) {
        let ReadOperation { job: Job::Scan(scan), reads, progress, .. } = &mut *operation else {
            unreachable!("only a scan has a page")
        };
        reads.clear();
        progress.round_trips += 1;
        if let Some(entries) = self.resolve_references(&scan.page.entries).await {
            let is_last = scan.page.is_exhausted && entries.len() == scan.page.entries.len();
            self.complete_page(scan.id, entries, is_last, progress.round_trips);
        } else if self.worker.pending.is_pending(scan.id) {
            scan.page.rewind();
            scan.started_at = self.fabric.get_time();
            self.start_operation(operation);
        }
    }

    #[inline]
    fn complete_page(&self, id: RequestId, entries: Entries, is_last: bool, round_trips: u32) {
        self.worker.pending.complete(
            id,
            Ok(Response::Page { entries, is_last }),
            Some(round_trips),
        );
    }
}
