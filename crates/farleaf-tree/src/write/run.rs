//! Measurements of a contended run of ascending keys, for its splits and for load balancing.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{LeaseId, Timestamp};
use farleaf_pool::layout::Pointer;

use super::apply::Changes;
use super::held::Guard;
use crate::format::split::RunDensity;
use crate::request::Bytes;
use crate::tree::Tree;

const DENSITY_INTERVAL: Duration = Duration::from_millis(200);
const MIN_DENSITY_SAMPLE: usize = 1024;

/// The inserts into a contended leaf and the leaves that it has shed.
pub(super) struct Run {
    /// The leaf that sheds the others.
    pub(super) tail: Pointer,
    /// Operations since the load was last balanced.
    pub(super) operation_count: Cell<u32>,
    /// The run ascends, or has lasted since the load was last balanced.
    pub(super) is_established: Cell<bool>,
    /// The worker that the run has been handed off to.
    pub(super) successor: Cell<Option<LeaseId>>,
    insert_count: Cell<usize>,
    /// Inserts that came after their key had been shed, or were below an earlier commit's keys.
    late_count: Cell<usize>,
    /// The last two samples: a time, the newest key and `insert_count`.
    samples: RefCell<Vec<(Timestamp, Bytes, usize)>>,
}

impl Run {
    pub(super) fn new(tail: Pointer) -> Rc<Self> {
        Rc::new(Self {
            tail,
            operation_count: Cell::default(),
            is_established: Cell::default(),
            successor: Cell::default(),
            insert_count: Cell::default(),
            late_count: Cell::default(),
            samples: RefCell::default(),
        })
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

impl Tree {
    /// Counts the inserts of a commit toward the density of their run.
    pub(super) fn measure_run(&self, guard: &Guard, changes: &mut Changes, initial_count: usize) {
        let (slot, now) = (guard.get_slot(), self.fabric.get_time());
        let (Some(inserted), Some(newest_key)) =
            (&changes.hint.inserted, guard.node.entries.get_last_key())
        else {
            return;
        };
        let Some(run) = &mut *slot.run.borrow_mut() else { return };
        let is_run_end = guard.node.is_run_end();
        // A split has separated two runs, such as two depots that began in one leaf.
        if is_run_end && run.tail != slot.pointer && run.successor.get().is_none() {
            *run = Run::new(slot.pointer);
        }
        run.insert_count.set(run.insert_count.get() + changes.insert_count);
        if *inserted.start() < initial_count {
            run.late_count.set(
                run.late_count.get() + changes.insert_count.min(initial_count - inserted.start()),
            );
        }
        if is_run_end {
            run.is_established.set(true);
            changes.hint.density = run.measure_density(now, newest_key);
        }
    }
}
