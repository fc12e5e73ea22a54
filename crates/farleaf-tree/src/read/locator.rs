//! Which leaf probably holds a key, and how its blocks are laid out. A wrong guess only costs
//! another read.

use std::cell::RefCell;
use std::rc::Rc;

use farleaf_fabric::Timestamp;
use farleaf_pool::layout::Pointer;

use super::lookup_margin::LookupMargins;
use super::operation::{LeafRead, Role};
use super::quiet_tails::{QuietPosition, QuietTails};
use super::scan_estimate::ScanEstimate;
use super::tail_estimate::TailEstimate;
use super::tails::{TailLocation, Tails};
use crate::cache::CachedChild;
use crate::context::{Context, deref_to_context};
use crate::format::forecast::Forecast;
use crate::format::node::{Child, Route};
use crate::format::view::View;
use crate::key::{OPEN_RANGE_POSITION, Probe, interpolate};
use crate::routes::Routes;

/// A leaf is the end of a run if its range is this many times that of the leaf before it.
const MIN_TAIL_SPANS: f32 = 64.0;

pub(super) enum Location {
    /// In a leaf on a grid, at a position from 0 to 1.
    Grid { route: Route, position: f32 },
    /// In the last leaf of a run, at a height that counts the spans of the leaf before it.
    Tail { route: Route, height: Option<f32> },
    /// In a tail with a forecast, or in a leaf that it may have split off by now.
    Forecast { tail: Pointer, estimate: TailEstimate },
    /// In a leaf that was split off before the forecast of its tail begins.
    Unknown,
    /// Anywhere in this leaf.
    Whole(Child),
}

impl Location {
    /// Returns the leaf that most bytes of the first reads are from.
    #[inline]
    pub(super) fn get_leaf(&self) -> Option<Pointer> {
        match self {
            Self::Grid { route, .. } | Self::Tail { route, .. } => Some(route.child.pointer),
            Self::Forecast { tail, estimate } => {
                let leaf = estimate.leaf.as_ref().filter(|_| estimate.is_likely_linked);
                Some(leaf.map_or(*tail, |(route, _)| route.child.pointer))
            }
            Self::Whole(child) => Some(child.pointer),
            Self::Unknown => None,
        }
    }
}

/// What the reads of one session have learned about the leaves.
pub(super) struct Locator {
    context: Rc<Context>,
    pub(super) routes: Rc<Routes>,
    tails: RefCell<Tails>,
    quiet_tails: RefCell<QuietTails>,
    pub(super) scan_estimate: ScanEstimate,
    pub(super) lookup_margins: LookupMargins,
}

deref_to_context!(Locator);

impl Locator {
    pub(super) fn new(context: Rc<Context>, routes: Rc<Routes>) -> Self {
        let (tails, quiet_tails, scan_estimate, lookup_margins) = Default::default();
        Self { context, routes, tails, quiet_tails, scan_estimate, lookup_margins }
    }

    /// Learns from the result of `read`, and from the bytes of its forecast if those were read.
    #[inline]
    pub(super) fn record_read(
        &self,
        read: &LeafRead,
        view: &View<'_>,
        forecast_bytes: Option<&[u8]>,
        probe: Probe<'_>,
    ) {
        let mut is_plain_tail = false;
        if read.role == Role::Tail || forecast_bytes.is_some() {
            let forecast = forecast_bytes.map(|bytes| {
                Forecast::decode(self.session.get_checksum_key(), view.pointer, bytes)
            });
            if !self.tails.borrow_mut().record_read(self, view, forecast, probe, read.sent_at)
                && read.role == Role::Tail
            {
                self.quiet_tails.borrow_mut().record_read(view, probe);
                is_plain_tail = true;
            }
        }
        let Some(header) = view.header else { return };
        let child = header.create_child(view.pointer);
        let has_changed = child.geometry != read.get_child().geometry;
        let directory = match header.is_irregular || is_plain_tail {
            true => read.main.window.is_whole_node().then(|| view.create_directory()).flatten(),
            false => has_changed.then(Vec::new),
        };
        if has_changed || directory.is_some() {
            self.worker.cache.borrow_mut().update_leaf(probe, child, directory.as_deref());
        }
    }

    /// Learns that `leaf` has no current block for `probe`. A forecast that names it would otherwise override
    /// the parent until its tail is read, which a lookup in its leaves never does.
    pub(super) fn record_wrong_leaf(
        &self,
        leaf: Pointer,
        probe: Probe<'_>,
        fresh_route: Option<&Route>,
    ) {
        let cached_route = self.worker.cache.borrow().find_route(0, probe);
        for route in fresh_route.into_iter().chain(&cached_route) {
            self.tails.borrow_mut().drop_forecast(self, route.child.pointer, leaf);
        }
    }

    /// As [`Tails::find_linked_leaf`].
    #[inline]
    pub(super) fn find_linked_leaf(&self, tail: Pointer, key: &[u8]) -> Option<(Child, f32)> {
        self.tails.borrow().find_linked_leaf(tail, key)
    }

    /// As [`Tails::is_linked`].
    pub(super) fn is_linked(&self, tail: Pointer, leaf: Pointer) -> bool {
        self.tails.borrow().is_linked(tail, leaf)
    }

    /// Returns where `probe` is in the tail of `route`, if that is quiet.
    pub(super) fn locate_in_quiet_tail(
        &self,
        route: &Route,
        probe: Probe<'_>,
    ) -> Option<QuietPosition> {
        self.quiet_tails.borrow().locate_probe(route.child.pointer, &route.low, probe)
    }

    /// Starts loading the forecast of `leaf` into the processor's cache, if it has one.
    #[inline]
    pub(super) fn prefetch_forecast(&self, leaf: CachedChild<'_>) {
        self.tails.borrow().prefetch_tail(leaf.get_child().pointer);
    }

    /// Starts loading the bytes of `read`, and the forecast that they update, into the processor's cache.
    #[inline]
    pub(super) fn prefetch_read(&self, read: &LeafRead) {
        if read.role == Role::Tail {
            self.tails.borrow().prefetch_tail(read.get_child().pointer);
        }
        read.main.read.prefetch_data();
    }

    #[inline]
    pub(super) fn record_cache_hits(&self, hit_count: usize, read_count: usize) {
        self.update_statistics(|statistics| {
            statistics.cache_hits += hit_count as u64;
            statistics.cache_misses += (read_count - hit_count) as u64;
        });
    }

    /// Returns when a read of `pointer` that is posted now will probably leave.
    #[inline]
    pub(super) fn predict_send_time(&self, pointer: Pointer) -> Timestamp {
        self.session
            .get_member_link(self.session.get_primary_index(pointer.node))
            .predict_send_time()
    }

    /// Returns where `probe` is, if the cache has its leaf.
    pub(super) fn locate_by_cache(&self, probe: Probe<'_>) -> Option<Location> {
        Some(self.locate_in_leaf(self.worker.cache.borrow().find_child(0, probe)?, probe))
    }

    /// Returns where `probe` is, given the `leaf` that the cache names for it.
    #[inline]
    pub(super) fn locate_in_leaf(&self, leaf: CachedChild<'_>, probe: Probe<'_>) -> Location {
        match leaf.get_grid_position(probe.key) {
            Some(position) => Location::Grid { route: leaf.to_route(), position },
            None => (self.locate_by_forecast(leaf.get_child().pointer, probe, false))
                .unwrap_or_else(|| self.locate_by_fences(leaf.to_route(), probe)),
        }
    }

    /// Returns where `probe` is, given the `route` that its parent has named. With `is_fresh`, the parent has just
    /// been read.
    pub(super) fn locate_in_route(
        &self,
        route: Route,
        probe: Probe<'_>,
        is_fresh: bool,
    ) -> Location {
        (self.locate_by_forecast(route.child.pointer, probe, is_fresh))
            .unwrap_or_else(|| self.locate_by_fences(route, probe))
    }

    #[inline]
    fn locate_by_forecast(
        &self,
        tail: Pointer,
        probe: Probe<'_>,
        is_fresh: bool,
    ) -> Option<Location> {
        match self.tails.borrow().locate_probe(tail, probe, || self.predict_send_time(tail))? {
            TailLocation::Linked { route, position } => Some(Location::Grid { route, position }),
            TailLocation::Recent(estimate) => Some(Location::Forecast { tail, estimate }),
            TailLocation::Earlier => (!is_fresh).then_some(Location::Unknown),
        }
    }

    fn locate_by_fences(&self, route: Route, probe: Probe<'_>) -> Location {
        if let Some((child, position)) = route.search_directory(probe) {
            return Location::Grid { route: Route { child, ..route }, position };
        }
        let position =
            if probe.is_infinite() { 1.0 } else { interpolate(probe.key, &route.low, &route.high) };
        let is_near_low = position < OPEN_RANGE_POSITION;
        // A descending scan may start anywhere between the newest key of a run and the next run.
        if probe.key == &route.low[..] && !probe.is_infinite() || !is_near_low && !probe.is_below {
            return Location::Grid { route, position };
        }
        let cache = self.worker.cache.borrow();
        let previous =
            (!route.low.is_empty()).then(|| cache.find_route(0, Probe::below(&route.low)));
        let Some(previous) =
            previous.flatten().filter(|previous| previous.child.geometry.is_some())
        else {
            return match is_near_low {
                true => Location::Tail { route, height: None },
                false => Location::Grid { route, position },
            };
        };
        let count_spans = |end: &[u8]| 1.0 / interpolate(&route.low, &previous.low, end) - 1.0;
        match is_near_low {
            true => Location::Tail { height: Some(count_spans(probe.key)), route },
            false if count_spans(&route.high) > MIN_TAIL_SPANS => {
                Location::Tail { route, height: None }
            }
            false => Location::Grid { route, position },
        }
    }
}
