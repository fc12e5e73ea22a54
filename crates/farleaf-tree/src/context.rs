//! The state that every layer of a session shares.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use farleaf_fabric::{Fabric, LeaseId, Notify, Spawner, Timestamp};
use farleaf_pool::layout::Pointer;
use farleaf_pool::{PoolSnapshot, Session};
use futures::channel::oneshot;
use futures::future::Shared;

use crate::cache::Cache;
use crate::delay::DelayHistory;
use crate::entries::Entries;
use crate::link_queues::LinkQueues;
use crate::lost_ranges::RecordCache;
use crate::options::EngineOptions;
use crate::pending::{PendingTable, RequestId};
use crate::request::{Bytes, Cause, Span};
use crate::statistics::Statistics;
use crate::work_queue::WorkQueue;

/// A snapshot that a worker has created, and the future of the drop of its last handle.
pub(crate) type OwnSnapshot = (Arc<PoolSnapshot>, Shared<oneshot::Receiver<()>>);

/// What a worker keeps from one session to the next.
pub(crate) struct WorkerState {
    pub(crate) options: EngineOptions,
    pub(crate) pending: PendingTable,
    pub(crate) cache: RefCell<Cache>,
    pub(crate) is_preloaded: Cell<bool>,
    pub(crate) loss_record: RecordCache,
    /// The hot ranges and their holders when the writes of the worker could last complete.
    pub(crate) saved_hints: RefCell<Vec<(Span, LeaseId)>>,
    /// The linked nodes whose downlinks were abandoned while a shard had no backup.
    pub(crate) deferred_downlinks: RefCell<BTreeSet<Pointer>>,
    /// The snapshots that it renews.
    pub(crate) snapshots: RefCell<Vec<OwnSnapshot>>,
    pub(crate) delays: DelayHistory,
    /// The much faster worker that locks leaves for this one.
    pub(crate) proxy: Cell<Option<LeaseId>>,
    /// The workers among which it has last searched for one.
    pub(crate) compared_peers: RefCell<Vec<LeaseId>>,
    pub(crate) statistics: RefCell<Statistics>,
}

/// The lowest layer of a session.
pub(crate) struct Context {
    pub(crate) worker: Rc<WorkerState>,
    pub(crate) fabric: Rc<Fabric>,
    pub(crate) spawner: Spawner,
    pub(crate) session: Rc<Session>,
    pub(crate) link_queues: LinkQueues,
    /// The session is ending gracefully, so it starts no optional work and keeps no lock.
    pub(crate) is_closing: Cell<bool>,
    /// A planned change waits for the running writes of all workers, which start no further ones.
    pub(crate) is_draining: Cell<bool>,
    /// The first search of this session for a proxy is running, so no write starts.
    pub(crate) awaits_proxy: Cell<bool>,
    /// Until then, the holders of a new epoch are joining, or its backlog inflates the loads of the hot ranges.
    pub(crate) resuming_until: Cell<Timestamp>,
    /// The writes that the `Writer` retries once claimed nodes have been returned.
    pub(crate) refused_writes: WorkQueue<RequestId>,
    /// The writes that have met the envelope of a batch.
    pub(crate) blocked_writes: WorkQueue<RequestId>,
    /// The keys whose envelopes may have no live owner.
    pub(crate) abandoned_keys: WorkQueue<Bytes>,
    is_aborted: Cell<bool>,
    aborted: Notify,
}

impl Context {
    pub(crate) fn new(worker: Rc<WorkerState>, session: Rc<Session>) -> Rc<Self> {
        let (fabric, spawner) = (session.fabric.clone(), session.spawner.clone());
        Rc::new(Self {
            link_queues: LinkQueues::new(session.get_member_count()),
            worker,
            fabric,
            spawner,
            session,
            is_closing: false.into(),
            is_draining: false.into(),
            awaits_proxy: false.into(),
            resuming_until: Cell::default(),
            refused_writes: WorkQueue::new(),
            blocked_writes: WorkQueue::new(),
            abandoned_keys: WorkQueue::new(),
            is_aborted: false.into(),
            aborted: Notify::default(),
        })
    }

    /// Has the batches on `entries` settled, if they are decided or their leases have ended.
    pub(crate) fn report_envelopes(&self, entries: &Entries) {
        let envelopes = entries.iterate_stored(0..entries.len()).filter(|it| it.1.is_envelope());
        envelopes.for_each(|(key, _)| self.abandoned_keys.add_item(Bytes::from_slice(key)));
    }

    /// Has the session ended like a failed one. Its tasks may run until then.
    pub(crate) fn abort_session(&self) {
        self.is_aborted.set(true);
        self.aborted.notify_all();
    }

    /// Waits for [`Context::abort_session`].
    pub(crate) async fn wait_until_aborted(&self) {
        self.aborted.wait_until(|| self.is_aborted.get()).await;
    }

    /// Aborts the session, because `peer` has broken the mailbox protocol. The outcomes of the writes
    /// that were sent to it are unknown, and its own are settled as after a crash of this worker.
    #[cold]
    pub(crate) fn report_invalid_message(&self, peer: LeaseId) {
        if !self.is_aborted.get() {
            self.fabric.count_event("invalid_message_received");
            tracing::error!(peer = peer.0, "ending the session after an invalid mailbox message");
        }
        self.abort_session();
    }

    /// Returns whether this worker may keep contended leaves, and serve the other workers on them.
    #[inline]
    pub(crate) fn may_hold_leaves(&self) -> bool {
        !self.is_closing.get() && !self.has_proxy()
    }

    /// Returns whether this worker is much slower than another one, which it should not make wait.
    #[inline]
    pub(crate) fn has_proxy(&self) -> bool {
        self.worker.proxy.get().is_some()
    }

    /// Returns why a change has failed with [`farleaf_pool::NoWritableNode`]. The allocator skips the
    /// shards without a backup, so only a pool that has none of those is known to be full.
    pub(crate) fn get_unwritable_cause(&self) -> Cause {
        if self.session.has_all_backups() { Cause::PoolFull } else { Cause::NoBackup }
    }

    #[inline]
    pub(crate) fn update_statistics(&self, update: impl FnOnce(&mut Statistics)) {
        update(&mut self.worker.statistics.borrow_mut());
    }
}

/// Lets a layer use the fields of its `context` as its own.
macro_rules! deref_to_context {
    ($layer:ty) => {
        impl std::ops::Deref for $layer {
            type Target = $crate::context::Context;

            #[inline]
            fn deref(&self) -> &Self::Target {
                &self.context
            }
        }
    };
}

pub(crate) use deref_to_context;
