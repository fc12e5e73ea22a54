//! The state that every layer of a session shares.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use farleaf_fabric::{Fabric, Spawner};
use farleaf_pool::Session;
use farleaf_pool::layout::Pointer;

use crate::cache::Cache;
use crate::lost_ranges::RecordCache;
use crate::options::EngineOptions;
use crate::pending::PendingTable;
use crate::statistics::Statistics;

/// What a worker keeps from one session to the next.
pub(crate) struct WorkerState {
    pub(crate) options: EngineOptions,
    pub(crate) pending: PendingTable,
    pub(crate) cache: RefCell<Cache>,
    pub(crate) is_preloaded: Cell<bool>,
    pub(crate) loss_record: RecordCache,
    /// The tails that the worker held when its writes could last complete.
    pub(crate) held_tails: RefCell<Vec<Pointer>>,
    pub(crate) statistics: RefCell<Statistics>,
}

/// The lowest layer of a session.
pub(crate) struct Context {
    pub(crate) worker: Rc<WorkerState>,
    pub(crate) fabric: Rc<Fabric>,
    pub(crate) spawner: Spawner,
    pub(crate) session: Rc<Session>,
    /// The session is ending gracefully, so it starts no optional work and keeps no lock.
    pub(crate) is_closing: Cell<bool>,
}

impl Context {
    pub(crate) fn new(worker: Rc<WorkerState>, session: Rc<Session>) -> Rc<Self> {
        let (fabric, spawner) = (session.fabric.clone(), session.spawner.clone());
        Rc::new(Self { worker, fabric, spawner, session, is_closing: Cell::new(false) })
    }

    #[inline]
    pub(crate) fn update_statistics(&self, update: impl FnOnce(&mut Statistics)) {
        update(&mut self.worker.statistics.borrow_mut());
    }
}
