//! Measurements of a contended range of keys, for its splits and for load balancing.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{LeaseId, Timestamp};
use farleaf_pool::layout::Pointer;

use super::Guard;
use crate::format::split::{RunDensity, SplitHint};
use crate::request::Bytes;

const DENSITY_INTERVAL: Duration = Duration::from_millis(200);
const MIN_DENSITY_SAMPLE: usize = 1024;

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
    insert_count: Cell<usize>,
    /// Inserts that came after their key had been split off, or were below an earlier commit's keys.
    late_count: Cell<usize>,
    /// The last two samples: a time, the newest key and `insert_count`.
    samples: RefCell<Vec<(Timestamp, Bytes, usize)>>,
}

impl HotRange {
    pub(crate) fn new(tail: Pointer) -> Rc<Self> {
        Rc::new(Self {
            tail,
            operation_counts: Cell::default(),
            is_established: Cell::default(),
            successor: Cell::default(),
            insert_count: Cell::default(),
            late_count: Cell::default(),
            samples: RefCell::default(),
        })
    }

    /// Counts the inserts of a commit on a leaf that had `initial_count` entries, and adds the density
    /// of its range to `hint`.
    pub(crate) fn record_inserts(
        guard: &Guard,
        initial_count: usize,
        insert_count: usize,
        hint: &mut SplitHint,
        now: Timestamp,
    ) {
        let state = guard.get_state();
        let (Some(inserted), Some(newest_key), Some(range)) =
            (&hint.inserted, guard.node.entries.get_last_key(), &mut *state.hot_range.borrow_mut())
        else {
            return;
        };
        let is_run_end = guard.node.is_run_end();
        // A split has separated two runs of ascending keys, such as two depots that began in one leaf.
        if is_run_end && range.tail != state.pointer && range.successor.get().is_none() {
            *range = Self::new(state.pointer);
        }
        range.insert_count.update(|count| count + insert_count);
        let late_count = insert_count.min(initial_count.saturating_sub(*inserted.start()));
        range.late_count.update(|count| count + late_count);
        if is_run_end {
            range.is_established.update(|it| it || Rc::strong_count(range) > 1);
            hint.density = range.measure_density(now, newest_key);
        }
    }

    /// Returns the density of the keys, if enough of them are late for it to matter.
    fn measure_density(&self, now: Timestamp, newest_key: &[u8]) -> Option<RunDensity> {
        let (mut samples, insert_count) = (self.samples.borrow_mut(), self.insert_count.get());
        let is_complete = |(time, _, count): &(Timestamp, Bytes, usize)| {
            now - *time >= DENSITY_INTERVAL && insert_count - count >= MIN_DENSITY_SAMPLE
        };
        if samples.last().is_none_or(is_complete) {
            let expired_count = samples.len().saturating_sub(1);
            samples.drain(..expired_count);
            samples.push((now, Bytes::from_slice(newest_key), insert_count));
        }
        let (_, origin, initial_count) = &samples[0];
        (self.late_count.get() * 32 > insert_count).then(|| RunDensity {
            origin: origin.clone(),
            insert_count: insert_count - initial_count,
        })
    }
}
