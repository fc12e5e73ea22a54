//! The layers of one session, and the entry point of each request. A layer calls only those above it
//! in this table. What it needs from another one, it puts in a queue that the other one drains.
//!
//! | Layer | Owns |
//! | --- | --- |
//! | `Context` | The session, the pending requests and the cache |
//! | `Routes` | Descents and reads of whole nodes |
//! | `Admission` | Every limit |
//! | `LockTable` | Every lock |
//! | `Structure` | Commits, splits and merges |
//! | `Delegator`, `Responder` | The two sides of the mailbox protocol |
//! | `Writer` | The route of a write, and the queue of each leaf |
//! | `Reader` | Lookups and scans |
//! | `enumeration` | Counts and listings of keys |
//! | `snapshot` | Snapshots, and their lookups and scans |
//! | `batch` | Atomic batches, and the writes that they block |
//! | `maintenance` | Loads, range deletes, compaction and repair |

use std::rc::Rc;
use std::task;
use std::time::Duration;

use farleaf_fabric::control::SnapshotPriority;
use farleaf_fabric::{LeaseId, Purpose};
use farleaf_pool::{Allocator, Inbox, Outbox, Session};
use smallvec::SmallVec;

use crate::admission::{Admission, MIN_CONTENDING_WORKERS};
use crate::batch::{BatchOwner, BatchReader};
use crate::context::{Context, WorkerState, deref_to_context};
use crate::delegation::{
    Balancer, Delegator, HolderMonitor, ProgressReporter, ProxySelector, Responder,
};
use crate::enumeration::Enumerator;
use crate::format::node::ROOT;
use crate::load_report::report_load_periodically;
use crate::locks::{LockTable, LockWaiter};
use crate::maintenance::{Compactor, RangeDeleter, TreeRepairer, load_entries, relocate_leaves};
use crate::pending::{Lane, RequestId};
use crate::range_map::PREFETCH_GROUP;
use crate::read::Reader;
use crate::request::{Error, Request};
use crate::routes::Routes;
use crate::routes::preload::preload_cache;
use crate::snapshot::{SnapshotOwner, SnapshotReader};
use crate::structure::Structure;
use crate::write::Writer;

/// A closing session waits this long for the merges that its deletes have called for.
const COMPACTION_TIMEOUT: Duration = Duration::from_millis(100);

/// It serves the other workers on its contended leaves for up to this long. Short-lived workers would
/// otherwise take such a lock one at a time, for one write each.
const SERVING_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct Layers {
    pub(crate) context: Rc<Context>,
    pub(crate) admission: Rc<Admission>,
    pub(crate) delegator: Rc<Delegator>,
    pub(crate) routes: Rc<Routes>,
    pub(crate) reader: Rc<Reader>,
    locks: Rc<LockTable>,
    allocator: Rc<Allocator>,
    inbox: Rc<Inbox>,
    outbox: Rc<Outbox>,
    structure: Rc<Structure>,
    responder: Rc<Responder>,
    writer: Rc<Writer>,
    enumerator: Rc<Enumerator>,
    pub(crate) batch_owner: Rc<BatchOwner>,
    batch_reader: Rc<BatchReader>,
    snapshot_owner: Rc<SnapshotOwner>,
    snapshot_reader: Rc<SnapshotReader>,
    range_deleter: Rc<RangeDeleter>,
}

deref_to_context!(Layers);

impl Layers {
    /// Starts the background tasks of a session. `previous_lease` is this worker's last lease.
    pub(crate) fn start(
        worker: Rc<WorkerState>,
        session: Rc<Session>,
        previous_lease: Option<LeaseId>,
    ) -> Rc<Self> {
        let context = Context::new(worker, session.clone());
        let allocator = Allocator::start(session.clone(), context.worker.options.opens_all_shards);
        let (inbox, outbox) = (Inbox::start(session.clone()), Outbox::start(session));
        let routes = Routes::new(context.clone());
        let admission = Admission::new(context.clone());
        let locks = LockTable::start(context.clone(), admission.clone(), inbox.clone());
        let waiter = LockWaiter::new(context.clone(), allocator.clone(), outbox.clone());
        let structure = Structure::new(
            context.clone(),
            routes.clone(),
            admission.clone(),
            locks.clone(),
            waiter,
            allocator.clone(),
        );
        let delegator =
            Delegator::new(context.clone(), outbox.clone(), locks.order.clone(), admission.clone());
        let responder = Responder::start(context.clone(), inbox.clone(), locks.order.clone());
        let balancer = Rc::new(Balancer {
            context: context.clone(),
            admission: admission.clone(),
            locks: locks.clone(),
            delegator: delegator.clone(),
            responder: responder.clone(),
            loads: Default::default(),
        });
        let proxy_selector = ProxySelector {
            context: context.clone(),
            balancer: balancer.clone(),
            delegator: delegator.clone(),
            responder: responder.clone(),
        };
        ProgressReporter::start(context.clone(), locks.clone());
        context.spawner.spawn(proxy_selector.select_periodically());
        context.spawner.spawn(balancer.balance_periodically());
        HolderMonitor::start(context.clone(), delegator.clone());
        let writer = Writer::start(
            context.clone(),
            structure.clone(),
            inbox.clone(),
            delegator.clone(),
            responder.clone(),
        );
        let reader = Reader::new(context.clone(), routes.clone(), writer.clone());
        let batch_owner = BatchOwner::start(
            context.clone(),
            structure.clone(),
            delegator.clone(),
            reader.get_envelope_reader(),
        );
        let compactor = Compactor::start(context.clone(), structure.clone());
        TreeRepairer::start(
            context.clone(),
            structure.clone(),
            compactor.clone(),
            reader.clone(),
            previous_lease,
        );
        context.spawner.spawn(relocate_leaves(structure.clone(), allocator.clone()));
        if let Some(name) = context.worker.options.name.clone() {
            context.spawner.spawn(report_load_periodically(context.clone(), name));
        }
        if context.worker.options.avoids_random_members {
            context.spawner.spawn(context.session.avoidance.clone().avoid_random_members());
        }
        let range_deleter =
            RangeDeleter::new(context.clone(), structure.clone(), compactor, writer.clone());
        if context.worker.options.preload_cache && !context.worker.is_preloaded.get() {
            context.spawner.spawn(Purpose::Hint.instrument(preload_cache(routes.clone())));
        }
        let snapshot_owner = SnapshotOwner::start(context.clone());
        let snapshot_reader = SnapshotReader::new(context.clone());
        Rc::new(Self {
            enumerator: Enumerator::new(routes.clone()),
            batch_reader: BatchReader::new(
                context.clone(),
                reader.clone(),
                snapshot_owner.clone(),
                snapshot_reader.clone(),
            ),
            snapshot_owner,
            snapshot_reader,
            context,
            admission,
            delegator,
            routes,
            locks,
            reader,
            allocator,
            inbox,
            outbox,
            structure,
            responder,
            writer,
            batch_owner,
            range_deleter,
        })
    }

    /// Lets the hot ranges of the last epoch keep their holders. No write may start before it returns.
    pub(crate) async fn resume_delegation(&self) {
        self.inbox.expect_requests();
        self.delegator.restore_hints().await;
    }

    /// Handles the replies to writes that no task waits for. It precedes the run of the tasks.
    pub(crate) fn receive_replies(&self, context: &mut task::Context<'_>) {
        self.writer.receive_answers();
        self.writer.poll_block_writes(context);
    }

    /// Adds the messages of the mailbox and the reads of lookups to the frames that are about to leave. It follows everything else.
    pub(crate) fn flush_messages(&self, context: &mut task::Context<'_>) {
        self.admission.update_limits(self.responder.get_unanswered_count());
        self.inbox.flush();
        self.outbox.flush(context);
        self.reader.flush_reads();
    }

    /// Returns whether a further request of `lane` may wait for `member`, if its read window has room.
    #[inline]
    pub(crate) fn has_room(&self, lane: Lane, member: usize) -> bool {
        lane == Lane::Read || self.writer.has_room(member)
    }

    /// Starts the writes that have waited for their holders, for as long as `can_start` holds.
    pub(crate) fn start_withheld_writes(&self, can_start: impl Fn() -> bool) {
        self.writer.start_withheld_writes(can_start);
    }

    /// Returns the number of writes that wait for room in the window of their holder.
    pub(crate) fn get_withheld_count(&self) -> usize {
        self.writer.get_withheld_count()
    }

    /// Returns the number of operations of other workers that await an answer.
    pub(crate) fn get_unanswered_count(&self) -> usize {
        self.responder.get_unanswered_count()
    }

    /// Starts a group of at most `PREFETCH_GROUP` requests, whose cache misses overlap.
    pub(crate) fn start_requests(&self, ids: &[RequestId]) {
        let pending = &self.worker.pending;
        pending.prefetch_requests(ids);
        let mut write_ids = SmallVec::new();
        for &id in ids.iter().filter(|&&id| pending.mark_running(id)) {
            match pending.find_refusal(id) {
                None => self.start_request(id, &mut write_ids),
                Some(error) => self.refuse_request(id, error),
            }
        }
        self.reader.route_reads();
        if !write_ids.is_empty() {
            self.writer.start_writes(&write_ids);
        }
    }

    /// Fails a request with `error` once an empty read has proved that the epoch is still current. A later
    /// epoch may have ended the restore or the loss, and the request then runs in the next session.
    #[cold]
    fn refuse_request(&self, id: RequestId, error: Error) {
        let (read, worker) = (self.session.read(ROOT.node, 0, 0), self.worker.clone());
        self.spawner.spawn(async move {
            read.wait().await;
            worker.pending.complete(id, Err(error), Some(1));
        });
    }

    /// Starts a request, or adds it to `write_ids`.
    #[inline]
    fn start_request(&self, id: RequestId, write_ids: &mut SmallVec<[RequestId; PREFETCH_GROUP]>) {
        let Some(request) = self.worker.pending.get_request(id) else { return };
        match &*request {
            Request::Get(_) => {
                drop(request);
                self.reader.restart_lookup(id);
            }
            Request::Write(_) => write_ids.push(id),
            Request::Batch(batch) if batch.is_read_only() => self.batch_reader.start_batch(id),
            Request::Batch(_) => {
                drop(request);
                self.batch_owner.start_batch(id);
            }
            Request::Scan { range, reverse, limit } => {
                let (span, is_reverse, limit) = (range.to_span(), *reverse, *limit);
                drop(request);
                self.reader.start_scan(id, span, is_reverse, limit);
            }
            Request::Count { .. } | Request::ListKeys { .. } => {
                let copy = request.clone();
                drop(request);
                self.enumerator.start_request(id, copy);
            }
            Request::DeleteRange(range) => {
                let span = range.to_span();
                drop(request);
                self.range_deleter.start_range_delete(id, span);
            }
            Request::CreateSnapshot => {
                self.snapshot_owner.start_creation(id, SnapshotPriority::Normal)
            }
            Request::CreateLowPrioritySnapshot => {
                self.snapshot_owner.start_creation(id, SnapshotPriority::Low)
            }
            Request::AtSnapshot(handle, read) => self.snapshot_reader.start_read(id, handle, read),
            Request::Load(_) => {
                self.spawner
                    .spawn(Purpose::Commit.instrument(load_entries(self.structure.clone(), id)));
            }
        }
    }

    /// Forgets the requests that have timed out.
    pub(crate) fn drop_timed_out_requests(&self) {
        self.link_queues.retain_requests(|id| self.worker.pending.is_pending(id));
        self.writer.drop_timed_out_writes();
        self.range_deleter.drop_timed_out_range_deletes();
    }

    /// Gives up every lock and claim, and answers every request that was read. No request may be running.
    /// Returns whether the lease may be released at once.
    pub(crate) async fn close(&self) -> bool {
        self.batch_owner.wait_until_idle().await;
        self.snapshot_owner.release_snapshots().await;
        self.fabric
            .run_with_timeout(COMPACTION_TIMEOUT, self.locks.compactions.wait_until_idle())
            .await;
        let deadline = self.fabric.get_time() + SERVING_TIMEOUT;
        while self.session.directory.get_live_count() >= MIN_CONTENDING_WORKERS
            && self.locks.get_held_leaf_count() > 0
            && self.fabric.get_time() < deadline
        {
            self.inbox.expect_requests();
            self.fabric.sleep(self.admission.get_lock_cache_time().min(SERVING_TIMEOUT) / 8).await;
        }
        self.is_closing.set(true);
        while !self.locks.release_unused_nodes() || self.responder.get_unanswered_count() > 0 {
            self.session.back_off(0).await;
        }
        self.structure.end_forecasts();
        self.allocator.close().await;
        self.writer.stop_serving().await;
        while !self.inbox.is_flushed() {
            self.session.back_off(0).await;
        }
        self.session.end_lease().await
    }
}
