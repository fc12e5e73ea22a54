//! The next read of an operation whose last one returned no current block that covers its probe.

use farleaf_fabric::Purpose;

use super::locator::{Location, Locator};
use super::operation::{Job, LeafRead, ReadOperation, Role, Step};
use super::plan::{MAX_PARALLEL_READS, ReadPlan, post_by_cache};
use crate::format::header::{Header, LOW_BYTES};
use crate::format::node::{Child, Route};
use crate::format::view::View;
use crate::key::{Probe, copy_bytes, interpolate};
use crate::request::{Bytes, Cause};
use crate::routes::window::Window;

/// An operation asks the holder of the lock when its misses add up to this. That ends the chase of a leaf
/// that moves faster than it can be followed, and repairs a node that a crash left unreadable.
const MAX_MISS_WEIGHT: u32 = 32;
/// The weights of a miss that leads to a left sibling, to other slots, and to the parent.
const LINK_WEIGHT: u32 = 1;
const WIDENING_WEIGHT: u32 = 2;
const REROUTING_WEIGHT: u32 = 6;
/// An operation stays on a chain of abandoned leaves only while its other misses weigh less than this.
/// They add up over the whole chain, so one that is misled in a cycle still asks the holder.
const MAX_DETOUR_WEIGHT: u32 = 16;
/// A probe that is at most this many blocks from the one that was read is looked for in the slots
/// between. One that is further away is in a leaf that has split.
const MAX_DISPLACEMENT: f32 = 8.0;
/// The slots that are read for a displaced probe exceed its distance by this.
const DISTANCE_MARGIN: f32 = 0.5;
/// The slots that are read on each side of one that gives no direction.
const SURROUNDING_SLOTS: usize = 1;
/// After this many misses, an operation reads whole leaves.
const MAX_PARTIAL_MISSES: u32 = 3;
/// An operation on a long chain reads the parent at this interval, since the chain may have got its downlinks.
const MISSES_PER_PARENT_READ: u32 = 24;

#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    pub(super) round_trips: u32,
    /// The reads since a block last covered the probe, and their weight.
    pub(super) miss_count: u32,
    miss_weight: u32,
    /// The part of `miss_weight` that is due to the latest unbroken run of left links.
    link_weight: u32,
    /// The value of `round_trips` when a request to the holder last timed out.
    holder_timeout_round_trips: u32,
}

impl Progress {
    pub(super) fn is_on_course(&self) -> bool {
        self.miss_count == 0
    }

    /// Records that a block has covered the probe.
    pub(super) fn record_hit(&mut self) {
        *self = Self { round_trips: self.round_trips, ..Self::default() };
    }

    /// Starts the count toward the next request to the holder, which is later than the last.
    pub(super) fn record_holder_timeout(&mut self) {
        (self.miss_weight, self.link_weight) = (0, 0);
        self.holder_timeout_round_trips = self.round_trips;
    }

    /// Records that a parent took `round_trips` longer than the leaf that was read with it.
    pub(super) fn record_descent(&mut self, round_trips: u32) {
        self.round_trips += round_trips;
        self.miss_weight += round_trips * LINK_WEIGHT;
        self.link_weight += round_trips * LINK_WEIGHT;
    }

    fn should_ask_holder(&self) -> bool {
        self.miss_weight >= (self.holder_timeout_round_trips / 4).max(MAX_MISS_WEIGHT)
    }

    /// Counts a miss that leads left, in a leaf that was reached by a link or by a guess.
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

/// What a read without a covering block says about the probe.
pub(super) enum Miss {
    /// The read was of a part of a tail, or of a leaf that is not linked, and says nothing.
    Unlocated,
    /// The probe is in this slot, or in the next ones by `step`, `slot_count` in all.
    Adjacent { slot: usize, step: isize, slot_count: usize },
    /// The probe may be in other slots, or the leaf has changed.
    Unexplained,
    /// The header of the leaf has this low fence, which is not right of the probe.
    Inside { low: Bytes, child: Child },
    /// The probe is left of the leaf, whose low fence is at least `low`.
    Left { low: Bytes, left: Child, role: Role },
    /// The whole node is torn, retired, frozen, reused, or not where the probe is.
    Elsewhere,
}

impl Miss {
    pub(super) fn diagnose(read: &LeafRead, view: &View<'_>, probe: Probe<'_>) -> Self {
        let window = read.main.window;
        if let Some((low, left)) = view.find_left(probe) {
            Self::Left { low, left, role: get_link_role(read, view) }
        } else if window.is_whole_node() {
            Self::Elsewhere
        } else if let Some((slot, step, distance)) =
            view.find_adjacent_slot(probe, MAX_DISPLACEMENT)
        {
            Self::Adjacent { slot, step, slot_count: (distance + DISTANCE_MARGIN) as usize + 1 }
        } else if read.role == Role::Tail {
            Self::Unlocated
        } else if let Some(header) = view.header.filter(Header::has_whole_low) {
            Self::Inside {
                low: copy_bytes(header.low_prefix),
                child: header.create_child(view.pointer),
            }
        } else {
            Self::Unexplained
        }
    }

    /// Returns the more informative of this miss and that of an `earlier` alternative.
    pub(super) fn combine(self, earlier: Option<Self>) -> Self {
        match (self, earlier) {
            (Self::Unlocated, Some(earlier @ Self::Left { .. })) => earlier,
            (Self::Unexplained, Some(earlier @ Self::Inside { .. }))
            | (Self::Unexplained | Self::Adjacent { .. }, Some(earlier @ Self::Left { .. })) => {
                earlier
            }
            (miss, _) => miss,
        }
    }
}

/// Returns the role of a read of the left sibling of the leaf in `view`.
pub(super) fn get_link_role(read: &LeafRead, view: &View<'_>) -> Role {
    let is_live = view.header.is_some_and(|header| header.level == 0 && !header.is_frozen);
    if is_live || read.role == Role::Linked { Role::Linked } else { Role::Routed }
}

/// Returns whether `read` was of an unresolved leaf that the current path to the probe leads to.
fn needs_unresolved_leaf(locator: &Locator, operation: &ReadOperation, read: &LeafRead) -> bool {
    let pointer = read.get_child().pointer;
    let is_fresh = operation.fresh_route.as_ref().is_some_and(|it| it.child.pointer == pointer);
    (is_fresh || read.role == Role::Linked) && locator.session.is_unresolved(pointer.node)
}

/// Posts the next reads of `operation`, whose `read` has ended in `miss`.
#[inline(never)]
pub(super) fn correct_read(
    locator: &Locator,
    operation: &mut ReadOperation,
    miss: Miss,
    read: LeafRead,
) -> Step {
    let _purpose = Purpose::Misdirected.enter();
    if needs_unresolved_leaf(locator, operation, &read) {
        operation
            .job
            .get_request_id()
            .inspect(|&id| locator.worker.pending.fail(id, Cause::NoBackup));
        return Step::Finish;
    }
    let progress = &mut operation.progress;
    progress.miss_count += 1;
    if progress.should_ask_holder() {
        return Step::AskHolder(match miss {
            Miss::Left { low, left, .. } if progress.is_on_chain() => Some(Box::new((low, left))),
            _ => None,
        });
    }
    let (miss_count, link_high) = (progress.miss_count, operation.link_high.take());
    match miss {
        Miss::Left { low, left, role } => {
            locator.fabric.count_event("read_stepped_left");
            progress.count_link(read.role == Role::Linked);
            // An ascending scan needs each leaf of the chain.
            let demand = operation.job.get_demand();
            if [read.role, role] == [Role::Linked; 2]
                && left.pointer.node.0 + 1 == read.get_child().pointer.node.0
                && (demand.is_lookup() || demand.is_reverse)
            {
                return Step::SkipLinks(Box::new((read, (low, left))));
            }
            step_left(locator, operation, read, &low, (left, role))
        }
        Miss::Inside { low, child } if link_high.is_some() => {
            progress.count_detour(LINK_WEIGHT);
            let route = Route::new(child, low, *link_high.unwrap_or_default());
            let position = interpolate(operation.job.get_probe().key, &route.low, &route.high);
            let mut plan = ReadPlan::new(locator, &operation.job, &mut operation.reads, miss_count);
            plan.post_route(&route, read.role, position);
            plan.finish()
        }
        Miss::Elsewhere => {
            locator.fabric.count_event("read_rerouted");
            progress.count_detour(REROUTING_WEIGHT);
            let (probe, fresh_route) =
                (operation.job.get_probe(), operation.fresh_route.as_deref());
            locator.record_wrong_leaf(read.get_child().pointer, probe, fresh_route);
            match &mut operation.job {
                Job::Scan(scan) => scan.choose_rerouting(),
                Job::Lookup(_) => Step::ReadParent,
            }
        }
        Miss::Unlocated if miss_count < MAX_PARTIAL_MISSES => {
            locator.fabric.count_event("read_relocated");
            progress.count_detour(WIDENING_WEIGHT);
            post_by_cache(locator, operation)
        }
        Miss::Unlocated if read.role != Role::Tail => {
            progress.count_detour(REROUTING_WEIGHT);
            Step::ReadParent
        }
        Miss::Adjacent { slot, step, slot_count }
            if miss_count < MAX_PARTIAL_MISSES && read.role != Role::Tail =>
        {
            locator.fabric.count_event("read_displaced");
            progress.count_detour(WIDENING_WEIGHT);
            read_adjacent_slots(locator, operation, read, (slot, step), slot_count)
        }
        Miss::Adjacent { .. } if miss_count < MAX_PARTIAL_MISSES => {
            progress.count_detour(WIDENING_WEIGHT);
            post_by_cache(locator, operation)
        }
        Miss::Unexplained if miss_count == 1 && operation.job.get_demand().is_lookup() => {
            progress.count_detour(WIDENING_WEIGHT);
            read_surroundings(locator, operation, &read)
        }
        _ => {
            locator.fabric.count_event("read_widened");
            progress.count_detour(WIDENING_WEIGHT);
            let mut plan = ReadPlan::new(locator, &operation.job, &mut operation.reads, miss_count);
            plan.post_window(Window::for_node(read.get_child()), read.role, 0);
            if operation.fresh_route.is_none() && read.role != Role::Linked {
                plan.request_parent();
            }
            plan.finish()
        }
    }
}

/// Reads what finds a key that is displaced across a carry, or whose leaf has split: the slots around
/// that of `read`, the header and the parent.
fn read_surroundings(locator: &Locator, operation: &mut ReadOperation, read: &LeafRead) -> Step {
    let (child, slot) = (read.get_child(), usize::from(read.slot));
    let route = locator.worker.cache.borrow().find_route(0, operation.job.get_probe());
    let route = route.filter(|route| route.child.pointer == child.pointer);
    operation.link_high = route.map(|route| Box::new(route.high));
    let mut plan = ReadPlan::new(locator, &operation.job, &mut operation.reads, 1);
    plan.post_window(Window::for_header(child), read.role, slot);
    plan.add_alternative();
    let slots = slot.saturating_sub(SURROUNDING_SLOTS)..slot + SURROUNDING_SLOTS + 1;
    plan.post_window(Window::for_slots(child, slots), read.role, slot);
    plan.request_parent();
    plan.finish()
}

fn read_adjacent_slots(
    locator: &Locator,
    operation: &mut ReadOperation,
    read: LeafRead,
    (slot, step): (usize, isize),
    slot_count: usize,
) -> Step {
    let demand = operation.job.get_demand();
    let (child, role) = (read.get_child(), read.role);
    let is_ahead = !demand.is_lookup() && demand.is_reverse == (step < 0);
    // A scan goes on into the slots that it has read.
    operation.reads.extend(Some(read).filter(|_| !demand.is_lookup() && !is_ahead));
    let miss_count = operation.progress.miss_count;
    let mut plan = ReadPlan::new(locator, &operation.job, &mut operation.reads, miss_count);
    if let Some(geometry) = child.geometry.filter(|_| demand.is_lookup()) {
        locator.lookup_margins.record_displacement(geometry);
    }
    if is_ahead {
        plan.add_margin(child, slot_count as f32);
        plan.post_grid(child, role, slot as f32 + 0.5, None);
    } else {
        let first = if step < 0 { (slot + 1).saturating_sub(slot_count) } else { slot };
        let end = if step < 0 { slot + 1 } else { slot + slot_count };
        plan.post_window(
            Window::for_slots(child, first..end).include_adjacent_header(),
            role,
            slot,
        );
    }
    plan.finish()
}

/// Goes on from a leaf with the low fence `low`, to its sibling `left` or to where the parent or
/// a forecast leads further.
pub(super) fn step_left(
    locator: &Locator,
    operation: &mut ReadOperation,
    read: LeafRead,
    low: &[u8],
    (left, role): (Child, Role),
) -> Step {
    let (probe, demand) = (operation.job.get_probe(), operation.job.get_demand());
    let fresh = operation.fresh_route.take();
    let (is_fresh, read_role) = (fresh.is_some(), read.role);
    let cached = locator.worker.cache.borrow().find_unmarked_route(0, probe);
    // An uncached parent costs a descent, so it is seldom read again between two links.
    let needs_parent = cached.is_some() || !is_fresh && [read.role, role] != [Role::Linked; 2];
    let route = fresh.map(|route| *route).or(cached);
    let route = route.filter(|route| !probe.is_before(&route.low));
    let floor = route.as_ref().map(|route| route.low.clone());
    let miss_count = operation.progress.miss_count;
    let location = route.map(|route| locator.locate_in_route(route, probe, is_fresh));
    // An ascending scan comes back to this leaf. The parent does not name the leaves of a chain, so
    // each would cost another walk from its right end.
    if read.main.window.is_whole_node() && !demand.is_lookup() && !demand.is_reverse {
        if operation.reads.len() >= MAX_PARALLEL_READS {
            operation.reads.remove(0);
        }
        operation.reads.push(LeafRead {
            role: if read.role == Role::Tail { Role::Routed } else { read.role },
            ..read
        });
    }
    let mut plan = ReadPlan::new(locator, &operation.job, &mut operation.reads, miss_count);
    match location {
        Some(Location::Grid { route, position }) if Probe::at(low).is_after(&route.high) => {
            let (child, role) =
                if &route.high[..] == low { (left, role) } else { (route.child, Role::Routed) };
            let fence = plan.post_route(&Route { child, ..route }, role, position);
            plan.post_following_leaves(fence);
        }
        Some(Location::Tail { route, .. })
            if Probe::at(low).is_after(&route.high) && &route.high[..] != low =>
        {
            plan.post_window(Window::for_node(route.child), Role::Tail, 0);
        }
        _ => {
            if !demand.is_lookup() && !demand.is_reverse
                || left.geometry.is_none()
                || low.len() >= LOW_BYTES
            {
                plan.post_window(Window::for_node(left), role, 0);
            } else {
                plan.post_window(Window::for_header(left), role, 0);
                operation.link_high = Some(Box::new(copy_bytes(low)));
                // One split is likelier than several.
                if let Some(floor) =
                    floor.filter(|_| demand.is_lookup() && read_role != Role::Linked)
                {
                    plan.add_alternative();
                    let position = interpolate(probe.key, &floor, low);
                    plan.post_route(&Route::new(left, floor, copy_bytes(low)), role, position);
                }
            }
            if needs_parent && miss_count.is_power_of_two()
                || miss_count.is_multiple_of(MISSES_PER_PARENT_READ)
            {
                plan.request_parent();
            }
        }
    }
    plan.finish()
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
