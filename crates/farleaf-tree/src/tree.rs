//! The state of the tree for one session, and the entry point of each request.
//!
//! The methods of [`Tree`] are spread over `read` and `write`, one protocol per file.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{Fabric, LeaseId, Purpose, Spawner};
use farleaf_pool::layout::Pointer;
use farleaf_pool::{Allocator, Mailbox, Session};

use crate::cache::Cache;
use crate::options::EngineOptions;
use crate::pending::{PendingTable, RequestId};
use crate::read::ReadState;
use crate::request::Request;
use crate::slice::Slice;
use crate::statistics::Statistics;
use crate::write::compaction::CompactionQueue;
use crate::write::deferral::DeferredCommits;
use crate::write::delegation::Delegation;
use crate::write::held::HeldNodes;
use crate::write::post::PostQueue;
use crate::write::range_queue::RangeQueue;

/// A closing session waits this long for the merges that its deletes have called for.
const COMPACTION_TIMEOUT: Duration = Duration::from_millis(100);

/// What a worker keeps from one session to the next.
pub(crate) struct WorkerState {
    pub(crate) options: EngineOptions,
    pub(crate) pending: PendingTable,
    pub(crate) cache: RefCell<Cache>,
    pub(crate) is_preloaded: Cell<bool>,
    /// The tails that the worker held when its writes could last complete.
    pub(crate) held_tails: RefCell<Vec<Pointer>>,
    pub(crate) statistics: RefCell<Statistics>,
}

pub(crate) struct Tree {
    pub(crate) worker: Rc<WorkerState>,
    pub(crate) fabric: Rc<Fabric>,
    pub(crate) spawner: Spawner,
    pub(crate) session: Rc<Session>,
    pub(crate) allocator: Rc<Allocator>,
    pub(crate) mailbox: Rc<Mailbox>,
    pub(crate) slice: Slice,
    pub(crate) reads: ReadState,
    pub(crate) held: HeldNodes,
    pub(crate) deferred_commits: DeferredCommits,
    pub(crate) posts: PostQueue,
    pub(crate) delegation: Delegation,
    pub(crate) compactions: CompactionQueue,
    pub(crate) range_deletes: RangeQueue,
    /// The session is ending gracefully, so it starts no optional work and keeps no lock.
    pub(crate) is_closing: Cell<bool>,
}

impl Tree {
    /// Starts the background tasks of a session. `previous_lease` is this worker's last lease.
    pub(crate) fn start(
        worker: Rc<WorkerState>,
        session: Rc<Session>,
        previous_lease: Option<LeaseId>,
    ) -> Rc<Self> {
        let tree = Rc::new(Self {
            worker,
            fabric: session.fabric.clone(),
            spawner: session.spawner.clone(),
            allocator: Allocator::start(session.clone()),
            mailbox: Mailbox::new(session.clone()),
            slice: Slice::new(session.fabric.clone()),
            reads: ReadState::new(session.get_member_count()),
            deferred_commits: DeferredCommits::new(session.get_member_count()),
            session,
            held: HeldNodes::default(),
            posts: PostQueue::default(),
            delegation: Delegation::default(),
            compactions: CompactionQueue::default(),
            range_deletes: RangeQueue::default(),
            is_closing: Cell::new(false),
        });
        tree.mailbox.start(tree.clone());
        tree.spawner.spawn(tree.session.clone().recover_leases(tree.clone(), previous_lease));
        tree.spawner.spawn(tree.clone().release_idle_nodes());
        tree.spawner.spawn(tree.clone().balance_delegation());
        tree.spawner.spawn(tree.clone().sweep_periodically());
        if tree.worker.options.preload_cache && !tree.worker.is_preloaded.get() {
            tree.spawner.spawn(Purpose::Hint.instrument(tree.clone().preload_cache()));
        }
        tree
    }

    /// Starts a group of requests, whose cache misses overlap.
    pub(crate) fn start_requests(self: &Rc<Self>, ids: &[RequestId]) {
        let pending = &self.worker.pending;
        pending.prefetch_requests(ids);
        ids.iter().filter(|&&id| pending.mark_running(id)).for_each(|&id| self.start_request(id));
        self.route_reads();
    }

    #[inline]
    fn start_request(self: &Rc<Self>, id: RequestId) {
        let Some(request) = self.worker.pending.get_request(id) else { return };
        match &*request {
            Request::Get(key) => self.start_lookup(id, key),
            Request::Write(_) => {
                drop(request);
                self.start_write(id);
            }
            Request::Scan { range, reverse, limit } => {
                let (span, is_reverse, limit) = (range.to_span(), *reverse, *limit);
                drop(request);
                self.start_scan(id, span, is_reverse, limit);
            }
            Request::DeleteRange(range) => {
                let span = range.to_span();
                drop(request);
                self.start_range_delete(id, span);
            }
            Request::Load(_) => {
                self.spawner.spawn(Purpose::Commit.instrument(self.clone().load_entries(id)))
            }
        }
    }

    #[inline]
    pub(crate) fn update_statistics(&self, update: impl FnOnce(&mut Statistics)) {
        update(&mut self.worker.statistics.borrow_mut());
    }

    /// Gives up every lock, claim and mailbox stream. No request may be running.
    pub(crate) async fn close(self: &Rc<Self>) {
        self.fabric.run_with_timeout(COMPACTION_TIMEOUT, self.wait_for_compactions()).await;
        self.is_closing.set(true);
        self.mailbox.stop_receiving().await;
        while !self.settle_all_slots() || self.has_remote_operations() {
            self.session.back_off(0).await;
        }
        self.allocator.close().await;
        self.mailbox.wait_until_flushed().await;
        self.session.end_lease(self.mailbox.has_peers()).await;
    }
}
