//! Measurements of a contended range of keys, for its splits and for load balancing.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use farleaf_fabric::{LeaseId, Timestamp};
use farleaf_pool::layout::Pointer;

use super::Guard;
use crate::format::run_meter::RunMeter;
use crate::format::split::SplitHint;

/// A contended leaf, and the leaves that were split off it.
pub(crate) struct HotRange {
    /// The leaf that the others were split off.
    pub(crate) tail: Pointer,
    /// The local and the remote operations since the load was last balanced.
    pub(crate) operation_counts: Cell<[u32; 2]>,
    /// Its tail has split, or it has lasted since the load was last balanced. Any other range may be a leaf
    /// that a backlog passes through.
    pub(crate) is_established: Cell<bool>,
    /// The worker that the range has been handed off to.
    pub(crate) successor: Cell<Option<LeaseId>>,
    pub(crate) meter: RefCell<RunMeter>,
    /// The entries of a leaf in the forecast of the tail, if that has one.
    pub(crate) forecast_entry_count: Cell<Option<usize>>,
}

impl HotRange {
    pub(crate) fn new(tail: Pointer) -> Rc<Self> {
        Rc::new(Self {
            tail,
            operation_counts: Cell::default(),
            is_established: Cell::default(),
            successor: Cell::default(),
            meter: RefCell::default(),
            forecast_entry_count: Cell::default(),
        })
    }

    /// Counts the `insert_count` inserts of a commit, which `hint` describes, and chooses the order of
    /// the blocks of a tail.
    pub(crate) fn record_inserts(
        guard: &mut Guard,
        insert_count: usize,
        hint: &SplitHint,
        now: Timestamp,
    ) {
        let state = guard.get_state().clone();
        let (Some(inserted), Some(range)) = (&hint.inserted, &mut *state.hot_range.borrow_mut())
        else {
            return;
        };
        let super::LockedNode { node, image, .. } = &mut **guard;
        if !node.is_run_end() {
            return range.meter.borrow_mut().record_leaf(node, insert_count);
        }
        // A split has separated two runs of ascending keys, such as two depots that began in one leaf.
        if range.tail != state.pointer && range.successor.get().is_none() {
            *range = Self::new(state.pointer);
        }
        range.is_established.update(|it| it || Rc::strong_count(range) > 1);
        let mut meter = range.meter.borrow_mut();
        meter.inherited = image.forecast.take().or(meter.inherited.take());
        meter.record_tail(node, *inserted.start(), insert_count, now);
        let prefers_reversed =
            |entry_count| meter.prefers_reversed(node.prefers_reversed, entry_count);
        node.prefers_reversed = range.forecast_entry_count.get().is_some_and(prefers_reversed);
    }
}
