//! Measurements of a contended range of keys, for its splits and for load balancing.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use farleaf_fabric::{LeaseId, Timestamp};
use farleaf_pool::layout::Pointer;

use super::backlog_merge::BacklogMerge;
use super::guard::Outline;
use super::sender_lag::SenderLag;
use super::{Guard, LockedNode, NodeLockState};
use crate::entries::Edit;
use crate::format::run_meter::RunMeter;
use crate::key::{OPEN_RANGE_POSITION, Probe, copy_bytes, interpolate};
use crate::operation::Operation;
use crate::request::Bytes;

/// A contended leaf, and the leaves that were split off it.
pub(crate) struct HotRange {
    /// The leaf that the others were split off.
    pub(crate) tail: Pointer,
    /// The tail that it had before a relocation.
    pub(crate) former_tail: Cell<Option<Pointer>>,
    /// The local and the remote operations since the load was last balanced.
    pub(crate) operation_counts: Cell<[u32; 2]>,
    /// Its tail has split, or it has lasted since the load was last balanced. Any other range may be a leaf
    /// that a backlog passes through.
    pub(crate) is_established: Cell<bool>,
    /// The worker that the range has been handed off to.
    pub(crate) successor: Cell<Option<LeaseId>>,
    pub(crate) meter: RefCell<RunMeter>,
    pub(crate) lag: RefCell<SenderLag>,
    /// It exists while senders have a backlog, if the run is fast enough to pass one.
    pub(crate) merge: RefCell<Option<Box<BacklogMerge>>>,
    /// The entries of a leaf in the forecast of the tail, if that has one.
    pub(crate) forecast_entry_count: Cell<Option<usize>>,
    /// The fence of the last planned leaf that the next split of the tail should reach.
    pub(crate) split_limit: RefCell<Option<Bytes>>,
}

impl HotRange {
    pub(crate) fn new(tail: Pointer) -> Rc<Self> {
        Rc::new(Self {
            tail,
            former_tail: Cell::default(),
            operation_counts: Cell::default(),
            is_established: Cell::default(),
            successor: Cell::default(),
            meter: RefCell::default(),
            lag: RefCell::default(),
            merge: RefCell::default(),
            forecast_entry_count: Cell::default(),
            split_limit: RefCell::default(),
        })
    }

    pub(crate) fn forget_plan(&self) {
        (_, _) = (self.forecast_entry_count.take(), self.split_limit.take());
    }

    /// Tells the merge of the range of `state`, if it has one, that `operations` have been queued for that leaf.
    #[inline]
    pub(crate) fn record_arrivals(state: &NodeLockState, operations: &[Operation], now: Timestamp) {
        if let Some(range) = &*state.hot_range.borrow()
            && let Some(merge) = &mut *range.merge.borrow_mut()
        {
            merge.record_writes(operations, now);
        }
    }

    /// Returns how many of the ascending `items` one commit of the leaf of `state` may take. A writer that is far ahead of
    /// the others thus needs several splits of a bounded size. It takes all if the whole run has skipped that span.
    #[inline]
    pub(crate) fn count_reachable<T>(
        state: &NodeLockState,
        items: &[T],
        get_probe: fn(&T) -> Probe<'_>,
    ) -> usize {
        let range = state.hot_range.borrow();
        let count = range.as_ref().filter(|range| range.tail == state.pointer).and_then(|range| {
            let limit = range.split_limit.borrow();
            limit.as_ref().map(|limit| items.partition_point(|it| get_probe(it).is_before(limit)))
        });
        count.filter(|&count| count > 0).unwrap_or(items.len())
    }

    /// Counts the `insert_count` inserts among `edits`, which are about to be applied to the leaf of `guard`, and
    /// chooses the order of the blocks of a tail.
    #[inline]
    pub(crate) fn record_inserts(
        guard: &mut Guard,
        edits: &[Edit<'_>],
        insert_count: usize,
        now: Timestamp,
    ) {
        let state = guard.get_state().clone();
        let (1.., Some(range)) = (insert_count, &mut *state.hot_range.borrow_mut()) else { return };
        let (image, Outline { low, high, .. }) = (guard.get_image(), guard.get_outline());
        let is_near_low = |key: &[u8]| interpolate(key, low, high) < OPEN_RANGE_POSITION;
        let newest_key = Some(edits[edits.len() - 1].key)
            .filter(|key| is_near_low(key))
            .map(|key| image.find_last_key().unwrap_or_default().max(copy_bytes(key)));
        let Some(newest_key) = newest_key.filter(|key| is_near_low(key)) else {
            let mut meter = range.meter.borrow_mut();
            meter.record_leaf(low, insert_count);
            if meter.needs_sample(image.get_entry_count()) {
                guard.decode_entries();
                meter.sample_spacing(&guard.node);
            }
            return;
        };
        // A split has separated two runs of ascending keys, such as two depots that began in one leaf.
        if range.tail != state.pointer && range.successor.get().is_none() {
            *range = Self::new(state.pointer);
        }
        range.is_established.update(|it| it || Rc::strong_count(range) > 1);
        let mut meter = range.meter.borrow_mut();
        let changed_count = image.count_entries_from(edits[0].key) + insert_count;
        meter.record_tail(&newest_key, changed_count, insert_count, now);
        let LockedNode { node, image, .. } = guard.get_undecoded();
        meter.inherited = image.forecast.take().or(meter.inherited.take());
        let prefers_reversed =
            |entry_count| meter.prefers_reversed(node.prefers_reversed, entry_count);
        node.prefers_reversed = range.forecast_entry_count.get().is_some_and(prefers_reversed);
    }
}
