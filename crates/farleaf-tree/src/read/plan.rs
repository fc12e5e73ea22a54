//! Which slots of which leaves to read for a probe. The leaves of a page are read in parallel.

use std::ops::Range;

use farleaf_pool::layout::Pointer;

use super::locator::{Location, Locator};
use super::operation::{Job, LeafRead, LeafReads, ReadOperation, Role, Step};
use super::quiet_tails::{MAX_QUIET_SLOTS, QuietPosition};
use super::tail_estimate::TailEstimate;
use crate::format::geometry::{FORECAST_BYTES, FORECAST_OFFSET, SlotGeometry};
use crate::format::node::{Child, Route};
use crate::key::{Probe, copy_bytes};
use crate::request::Bytes;
use crate::routes::window::{Window, WindowRead};

/// Bound on the parallel reads of one scan, so that it delays other operations by little.
pub(super) const MAX_PARALLEL_READS: usize = 64;
/// A tail splits before its keys reach this many spans of the leaf before it. A higher probe is above
/// the newest key, or else the cache is stale.
const MAX_TAIL_HEIGHT: f32 = 1.3;
/// The share of the slots of a tail that such a span takes, and the error of that in slots.
const TAIL_SPAN_SHARE: f32 = 0.9;
const TAIL_MARGIN: f32 = 1.0;
/// The second read of a tail has this many further slots on each side.
pub(super) const RETRY_MARGIN: usize = 2;
/// A leaf that is read whole is expected to add this many entries to a page.
const IRREGULAR_LEAF_ENTRIES: f32 = 32.0;

/// How many entries an operation needs, and on which side of its probe.
#[derive(Clone, Copy)]
pub(super) struct Demand<'a> {
    /// It is 0 for a lookup.
    pub(super) entry_count: f32,
    pub(super) is_reverse: bool,
    /// The last position of the range, in the order of the scan.
    pub(super) far_end: Probe<'a>,
}

impl Demand<'_> {
    pub(super) fn for_lookup() -> Self {
        Self { entry_count: 0.0, is_reverse: false, far_end: Probe::at(&[]) }
    }

    pub(super) fn is_lookup(&self) -> bool {
        self.entry_count == 0.0
    }

    /// Returns the fence of `route` at which the scan leaves it, unless the range ends before.
    fn find_exit<'r>(&self, route: &'r Route) -> Option<&'r Bytes> {
        match self.is_reverse {
            true => self.far_end.is_before(&route.low).then_some(&route.low),
            false => self.far_end.is_after(&route.high).then_some(&route.high),
        }
    }
}

/// The reads that an operation posts at once.
pub(super) struct ReadPlan<'a> {
    locator: &'a Locator,
    /// Those of the operation. The new ones start at `first_index`, and are in the order of their use.
    reads: &'a mut LeafReads,
    first_index: usize,
    demand: Demand<'a>,
    /// The entries that the page needs beyond `reads`.
    missing_count: f32,
    /// The misses since the operation last found a block.
    miss_count: u32,
    needs_parent: bool,
}

impl<'a> ReadPlan<'a> {
    /// Starts a plan whose reads are used before the other `reads` of `job`.
    #[inline]
    pub(super) fn new(
        locator: &'a Locator,
        job: &'a Job,
        reads: &'a mut LeafReads,
        miss_count: u32,
    ) -> Self {
        let (demand, first_index) = (job.get_demand(), reads.len());
        let missing_count = locator.scan_estimate.add_margin(demand.entry_count);
        Self { locator, reads, first_index, demand, missing_count, miss_count, needs_parent: false }
    }

    /// Posts a read of `window`, in which the probe is expected at `slot`.
    #[inline]
    pub(super) fn post_window(&mut self, window: Window, role: Role, slot: usize) {
        let (node, is_hot) = (window.child.pointer.node, role == Role::Tail && window.has_header());
        let read = self.locator.session.read_hot(node, window.get_bytes(), is_hot);
        self.reads.push(LeafRead::new(WindowRead { window, read }));
        let read = self.reads.last_mut().expect("a read was pushed");
        (read.role, read.slot) = (role, slot as u8);
        if role == Role::Tail || window.is_whole_node() {
            read.sent_at = self.locator.predict_send_time(window.child.pointer);
        }
    }

    /// Makes the next read an alternative to the previous one.
    pub(super) fn add_alternative(&mut self) {
        self.reads.last_mut().expect("an alternative follows a read").has_alternative = true;
    }

    pub(super) fn add_margin(&mut self, child: Child, slot_count: f32) {
        let get_density = |geometry| self.locator.scan_estimate.get_entries_per_slot(geometry);
        self.missing_count += slot_count * child.geometry.map_or(0.0, get_density);
    }

    pub(super) fn request_parent(&mut self) {
        self.needs_parent = true;
    }

    /// Returns the slots from the position `start` in the direction of the scan that the page needs.
    /// It leaves the rest of the demand to the following leaves.
    #[inline]
    fn take_slots(&mut self, geometry: SlotGeometry, start: f32) -> Range<usize> {
        let slot_count = geometry.get_slot_count() as f32;
        let available = if self.demand.is_reverse { start } else { slot_count - start };
        let density = self.locator.scan_estimate.get_entries_per_slot(geometry);
        let taken = (self.missing_count / density).min(available);
        self.missing_count -= available * density;
        let [low, high] =
            if self.demand.is_reverse { [start - taken, start] } else { [start, start + taken] };
        geometry.clamp_slot(low)..geometry.clamp_slot(high) + 1
    }

    /// Posts a read of a leaf on a grid, from the position `start`, which counts slots. It reads no
    /// slot beyond the position `limit`, which is from 0 to 1.
    #[inline]
    pub(super) fn post_grid(&mut self, child: Child, role: Role, start: f32, limit: Option<f32>) {
        let Some(geometry) = child.geometry else {
            self.missing_count -= IRREGULAR_LEAF_ENTRIES;
            return self.post_window(Window::for_node(child), role, 0);
        };
        let slot = geometry.clamp_slot(start);
        let mut slots = match self.demand.is_lookup() {
            true => self.locator.lookup_margins.choose_slots(geometry, start),
            false => self.take_slots(geometry, start),
        };
        match limit.map(|limit| limit * geometry.get_slot_count() as f32) {
            Some(limit) if self.demand.is_reverse => {
                slots.start = slots.start.max(geometry.clamp_slot(limit - 0.5).min(slot))
            }
            Some(limit) => {
                slots.end = slots.end.min(geometry.clamp_slot(limit + 0.5).max(slot) + 1)
            }
            None => {}
        }
        let window = Window::for_slots(child, slots);
        // A descending scan needs the left link if the leaf has split since its parent was read.
        let window = if self.demand.is_reverse { window.include_adjacent_header() } else { window };
        self.post_window(window, role, slot);
    }

    /// As [`ReadPlan::post_grid`] at a position from 0 to 1. Returns the fence at which the scan
    /// needs the next leaf.
    #[inline]
    pub(super) fn post_route(&mut self, route: &Route, role: Role, position: f32) -> Option<Bytes> {
        let exit = (!self.demand.is_lookup()).then(|| self.demand.find_exit(route));
        let far_end = self.demand.far_end;
        let limit = (exit == Some(None) && !far_end.is_infinite())
            .then(|| route.get_position(far_end.key))
            .flatten();
        let slot_count = route.child.geometry.map_or(0, SlotGeometry::get_slot_count);
        self.post_grid(route.child, role, position * slot_count as f32, limit);
        exit.flatten().filter(|_| self.missing_count > 0.0).map(|fence| copy_bytes(fence))
    }

    /// Posts the header of a tail with its first slots, and its `slots`, as alternatives if they are not adjacent.
    fn post_tail(
        &mut self,
        tail: Child,
        (first_slot_count, slots): (usize, Option<Range<usize>>),
        slot: usize,
        needs_forecast: bool,
    ) {
        let create_window = |slots: Range<usize>| match slots.start <= first_slot_count {
            true if slots.is_empty() => Window::for_header(tail),
            true => Window::for_slots(tail, 0..slots.end.max(first_slot_count))
                .include_adjacent_header(),
            false => Window::for_slots(tail, slots),
        };
        let window = slots.map(create_window);
        let first = window.filter(Window::has_header).unwrap_or(create_window(0..first_slot_count));
        self.post_window(first, Role::Tail, slot);
        if needs_forecast && !first.is_whole_node() {
            let read =
                self.locator.session.read(tail.pointer.node, FORECAST_OFFSET, FORECAST_BYTES);
            self.reads.last_mut().expect("the header is posted").forecast = Some(Box::new(read));
        }
        if let Some(window) = window.filter(|window| !window.has_header()) {
            self.add_alternative();
            self.post_window(window, Role::Tail, slot);
        }
    }

    /// Posts the reads of a tail without a forecast. Its blocks ascend from the first slot.
    fn post_open_tail(
        &mut self,
        route: &Route,
        (probe, height): (Probe<'_>, Option<f32>),
        is_fresh: bool,
    ) -> Option<Bytes> {
        let tail = route.child;
        let quiet = self.locator.locate_in_quiet_tail(route, probe);
        // The expected slot, and its margins below and above.
        let position = match (quiet.filter(|_| self.miss_count == 0), height) {
            (Some(QuietPosition { slot, is_newest: true }), _) => {
                Some((slot, 0.0, MAX_QUIET_SLOTS as f32))
            }
            // The height shows whether the low fence of the route is current.
            (Some(QuietPosition { slot, .. }), None | Some(..MAX_TAIL_HEIGHT)) => {
                Some((slot, TAIL_MARGIN, TAIL_MARGIN))
            }
            (_, Some(height @ ..MAX_TAIL_HEIGHT)) if self.miss_count <= u32::from(is_fresh) => {
                let slot_count = tail.geometry.map_or(0, SlotGeometry::get_slot_count);
                Some((height * TAIL_SPAN_SHARE * slot_count as f32, TAIL_MARGIN, TAIL_MARGIN))
            }
            // The probe is above the newest key, or a little further from the low fence than expected.
            (_, Some(height @ ..MAX_TAIL_HEIGHT)) if self.miss_count == 1 => {
                let slot = height
                    * TAIL_SPAN_SHARE
                    * tail.geometry.map_or(0, SlotGeometry::get_slot_count) as f32;
                Some((slot, slot, RETRY_MARGIN as f32))
            }
            _ => None,
        };
        match (tail.geometry.zip(position), height) {
            (Some((geometry, (start, below, above))), _) => {
                let slots = self.take_slots(geometry, start);
                let first = geometry.clamp_slot(start - below).min(slots.start);
                let end = (geometry.clamp_slot(start + above) + 1).max(slots.end);
                self.post_tail(tail, (0, Some(first..end)), geometry.clamp_slot(start), false);
                let exit = self.demand.find_exit(route).filter(|_| self.demand.is_reverse);
                return exit.filter(|_| self.missing_count > 0.0).cloned();
            }
            (_, Some(MAX_TAIL_HEIGHT..))
                if !is_fresh && !self.demand.is_reverse && self.miss_count == 0 =>
            {
                self.post_tail(tail, (0, None), 0, true);
                self.request_parent();
            }
            _ => self.post_window(Window::for_node(tail), Role::Tail, 0),
        }
        None
    }

    /// Posts the reads for a probe that is in a tail with a forecast, or has just left it.
    fn post_forecast(&mut self, tail: Pointer, estimate: &TailEstimate) -> Option<Bytes> {
        let TailEstimate { geometry, needs_forecast, .. } = *estimate;
        let (child, is_lookup) = (Child::new(tail, Some(geometry)), self.demand.is_lookup());
        // A wrong guess would waste a whole page, so the header decides.
        if estimate.is_doubtful && !is_lookup && self.miss_count == 0 && self.reads.is_empty() {
            self.post_tail(child, (0, None), 0, needs_forecast);
            return None;
        }
        let leaf = estimate.leaf.as_ref().filter(|_| match self.miss_count {
            0 if !is_lookup => estimate.is_likely_linked,
            1 if !is_lookup && estimate.is_reversed => false,
            _ => estimate.may_be_linked,
        });
        let window = estimate.choose_window(&self.demand, self.missing_count, self.miss_count);
        let reads_tail = leaf.is_none()
            || estimate.is_reversed && self.miss_count > 0
            || estimate.may_be_in_tail
                && (self.miss_count > u32::from(estimate.is_likely_linked) || is_lookup);
        let slots =
            if reads_tail { (window.first_slot_count, Some(window.slots)) } else { (0, None) };
        self.post_tail(child, slots, window.slot, needs_forecast);
        if let Some((route, position)) = leaf {
            self.add_alternative();
            return self.post_route(route, Role::Forecast(tail), *position).filter(|_| !reads_tail);
        }
        self.missing_count -= window.entry_count;
        let low =
            estimate.low.as_ref().filter(|_| self.demand.is_reverse && self.missing_count > 0.0);
        low.filter(|low| self.demand.far_end.is_before(low)).map(|low| copy_bytes(low))
    }

    /// Posts the reads for `location`. Returns the fence at which the scan needs the next leaf.
    #[inline]
    fn post_location(
        &mut self,
        location: &Location,
        probe: Probe<'_>,
        is_fresh: bool,
    ) -> Option<Bytes> {
        match *location {
            Location::Grid { ref route, position } => {
                self.post_route(route, Role::Routed, position)
            }
            Location::Tail { ref route, height } => {
                self.post_open_tail(route, (probe, height), is_fresh)
            }
            Location::Forecast { tail, ref estimate } => self.post_forecast(tail, estimate),
            Location::Whole(child) => {
                self.post_window(Window::for_node(child), Role::Routed, 0);
                None
            }
            Location::Unknown => None,
        }
    }

    /// Posts the reads of the leaves from `fence` on, until they probably hold the page, unless earlier reads may have them.
    #[inline]
    pub(super) fn post_following_leaves(&mut self, mut fence: Option<Bytes>) {
        let needs_parent = self.needs_parent;
        while let Some(key) = &fence
            && self.first_index == 0
            && self.reads.len() < MAX_PARALLEL_READS
        {
            let probe = Probe { key, is_below: self.demand.is_reverse };
            fence = match &self.locator.locate_by_cache(probe) {
                // An earlier read has the header of the tail, which proves the link or not.
                Some(Location::Forecast {
                    tail,
                    estimate: TailEstimate { leaf: Some((route, position)), .. },
                }) if self.demand.is_reverse => {
                    self.post_route(route, Role::Forecast(*tail), *position)
                }
                Some(location) => self.post_location(location, probe, false),
                None => None,
            };
        }
        self.needs_parent = needs_parent;
    }

    /// Puts the reads in the order of [`ReadOperation::reads`], and returns the step that waits for them.
    #[inline]
    pub(super) fn finish(self) -> Step {
        let new_reads = &mut self.reads[self.first_index..];
        new_reads.reverse();
        match self.needs_parent {
            _ if new_reads.is_empty() => Step::ReadParent,
            true => Step::WaitWithParent,
            false => Step::Wait,
        }
    }
}

/// Replaces the reads of `operation` by those that its fresh route, or else the cache, suggests.
pub(super) fn post_by_cache(locator: &Locator, operation: &mut ReadOperation) -> Step {
    let probe = operation.job.get_probe();
    let location = match operation.fresh_route.as_deref() {
        // The parent has passed over a marked child, whose keys this leaf takes.
        Some(route) if probe.is_before(&route.low) => Some(Location::Whole(route.child)),
        Some(route) => Some(locator.locate_in_route(route.clone(), probe, true)),
        None => locator.locate_by_cache(probe),
    };
    location
        .as_ref()
        .map_or(Step::ReadParent, |location| post_by_location(locator, operation, location))
}

/// Replaces the reads of `operation` by those for `location`.
pub(super) fn post_by_location(
    locator: &Locator,
    operation: &mut ReadOperation,
    location: &Location,
) -> Step {
    let ReadOperation { job, reads, progress, fresh_route, .. } = operation;
    reads.clear();
    let mut plan = ReadPlan::new(locator, job, reads, progress.miss_count);
    let fence = plan.post_location(location, job.get_probe(), fresh_route.is_some());
    plan.post_following_leaves(fence);
    plan.finish()
}

/// Posts the first reads of `operation`, as if it had just begun.
pub(super) fn restart_operation(locator: &Locator, operation: &mut ReadOperation) -> Step {
    operation.fresh_route = None;
    let _purpose = operation.job.get_purpose().enter();
    post_by_cache(locator, operation)
}
