//! The state of the tree for one session, and the entry point of each request.
//!
//! The methods of [`Tree`] are spread over `write`, one protocol per file.

use std::ops::Deref;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{LeaseId, Purpose};
use farleaf_pool::{Allocator, Mailbox, Session};

use crate::context::{Context, WorkerState};
use crate::pending::RequestId;
use crate::read::Reader;
use crate::request::Request;
use crate::routes::Routes;
use crate::slice::Slice;
use crate::write::compaction::CompactionQueue;
use crate::write::deferral::DeferredCommits;
use crate::write::delegation::Delegation;
use crate::write::held::HeldNodes;
use crate::write::post::PostQueue;
use crate::write::range_queue::RangeQueue;

/// A closing session waits this long for the merges that its deletes have called for.
const COMPACTION_TIMEOUT: Duration = Duration::from_millis(100);

pub(crate) struct Tree {
    pub(crate) context: Rc<Context>,
    pub(crate) routes: Rc<Routes>,
    pub(crate) reader: Rc<Reader>,
    pub(crate) allocator: Rc<Allocator>,
    pub(crate) mailbox: Rc<Mailbox>,
    pub(crate) slice: Slice,
    pub(crate) held: HeldNodes,
    pub(crate) deferred_commits: DeferredCommits,
    pub(crate) posts: PostQueue,
    pub(crate) delegation: Delegation,
    pub(crate) compactions: CompactionQueue,
    pub(crate) range_deletes: RangeQueue,
}

impl Deref for Tree {
    type Target = Context;

    #[inline]
    fn deref(&self) -> &Context {
        &self.context
    }
}

impl Tree {
    /// Starts the background tasks of a session. `previous_lease` is this worker's last lease.
    pub(crate) fn start(
        worker: Rc<WorkerState>,
        session: Rc<Session>,
        previous_lease: Option<LeaseId>,
    ) -> Rc<Self> {
        let context = Context::new(worker, session.clone());
        let routes = Routes::new(context.clone());
        let tree = Rc::new_cyclic(|tree| Self {
            reader: Reader::new(context.clone(), routes.clone(), tree.clone()),
            context,
            routes,
            allocator: Allocator::start(session.clone()),
            mailbox: Mailbox::new(session.clone()),
            slice: Slice::new(session.fabric.clone()),
            deferred_commits: DeferredCommits::new(session.get_member_count()),
            held: HeldNodes::default(),
            posts: PostQueue::default(),
            delegation: Delegation::default(),
            compactions: CompactionQueue::default(),
            range_deletes: RangeQueue::default(),
        });
        tree.mailbox.start(tree.clone());
        tree.spawner.spawn(tree.session.clone().recover_leases(tree.clone(), previous_lease));
        tree.spawner.spawn(tree.clone().release_idle_nodes());
        tree.spawner.spawn(tree.clone().balance_delegation());
        tree.spawner.spawn(tree.clone().sweep_periodically());
        tree.spawner.spawn(tree.clone().repair_unreadable_nodes());
        if tree.worker.options.preload_cache && !tree.worker.is_preloaded.get() {
            tree.spawner.spawn(Purpose::Hint.instrument(tree.reader.clone().preload_cache()));
        }
        tree
    }

    /// Starts a group of requests, whose cache misses overlap.
    pub(crate) fn start_requests(self: &Rc<Self>, ids: &[RequestId]) {
        let pending = &self.worker.pending;
        pending.prefetch_requests(ids);
        ids.iter().filter(|&&id| pending.mark_running(id)).for_each(|&id| self.start_request(id));
        self.reader.route_reads();
    }

    #[inline]
    fn start_request(self: &Rc<Self>, id: RequestId) {
        let Some(request) = self.worker.pending.get_request(id) else { return };
        match &*request {
            Request::Get(key) => self.reader.start_lookup(id, key),
            Request::Write(_) => {
                drop(request);
                self.start_write(id);
            }
            Request::Scan { range, reverse, limit } => {
                let (span, is_reverse, limit) = (range.to_span(), *reverse, *limit);
                drop(request);
                self.reader.start_scan(id, span, is_reverse, limit);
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
