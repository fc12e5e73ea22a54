//! The range deletes of one worker. Those that overlap are combined, and never run side by side.
//!
//! Otherwise each would lock every leaf of the common range, and a backlog would cost the square of
//! its length (journal/range-deletes.md).

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{Purpose, Timestamp};
use farleaf_pool::NoWritableNode;
use futures::future::LocalBoxFuture;

use super::Compactor;
use crate::context::{Context, deref_to_context};
use crate::key::Probe;
use crate::pending::RequestId;
use crate::request::{Bytes, Cause, Error, Response, Span, Write};
use crate::structure::Structure;
use crate::write::Writer;

/// The passes that run at once, over disjoint ranges.
const MAX_PASSES: usize = 32;
/// A new pass is formed from this many of the oldest waiting requests.
const MAX_CANDIDATES: usize = 1024;
/// A pass restarts the timeouts of its requests this often per timeout.
const PROGRESS_REPORTS_PER_TIMEOUT: u32 = 16;
/// A range delete waits this long for its last merges, so that its space is free when it returns.
const COMPACTION_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub(super) struct RangeDelete {
    pub(super) id: RequestId,
    span: Span,
    /// The keys that were deleted on behalf of this request.
    pub(super) key_count: Cell<u64>,
    /// Why one of its single deletes has failed.
    failure: Cell<Option<Cause>>,
}

/// The delete of a key that has an envelope, on behalf of the request `id`.
struct SingleDelete {
    id: RequestId,
    key: Bytes,
    result: LocalBoxFuture<'static, Result<Response, Error>>,
}

/// One walk over the union of overlapping requests.
pub(super) struct Pass {
    pub(super) span: Span,
    requests: Vec<RangeDelete>,
    /// The ascending low keys of the parts of `span`, each with the index of the request that deletes
    /// it. A part has none if all of its requests have timed out.
    parts: RefCell<Vec<(Bytes, Option<usize>)>>,
    reported_at: Cell<Timestamp>,
    single_deletes: RefCell<Vec<SingleDelete>>,
}

impl Pass {
    /// `requests` must ascend by their low keys.
    fn new(requests: Vec<RangeDelete>) -> Self {
        let mut span = requests[0].span.clone();
        for request in &requests {
            if request.span.ends_after(&span) {
                span.high = request.span.high.clone();
            }
        }
        let (parts, reported_at, single_deletes) = Default::default();
        let pass = Self { span, requests, parts, reported_at, single_deletes };
        pass.assign_parts(|_| true);
        pass
    }

    /// Gives each key to the first of the requests that cover it and for which `is_pending` holds.
    pub(super) fn assign_parts(&self, is_pending: impl Fn(RequestId) -> bool) {
        let mut parts = vec![(self.span.low.clone(), None)];
        for (index, RangeDelete { id, span, .. }) in self.requests.iter().enumerate() {
            let (free_low, None) = parts.last().expect("parts is not empty") else { break };
            if is_pending(*id) && !Probe::at(free_low).is_after(&span.high) {
                parts.push((free_low.max(&span.low).clone(), Some(index)));
                parts.extend((!span.high.is_empty()).then(|| (span.high.clone(), None)));
            }
        }
        self.parts.replace(parts);
    }

    /// Returns the low key of the part that holds `key`, and the request that deletes it.
    pub(super) fn find_part(&self, key: &[u8]) -> (Bytes, Option<&RangeDelete>) {
        let parts = self.parts.borrow();
        let (low, index) = &parts[parts.partition_point(|part| &part.0[..] <= key) - 1];
        (Bytes::from_slice(low), index.map(|index| &self.requests[index]))
    }
}

#[derive(Default)]
pub(super) struct RangeQueue {
    waiting: RefCell<VecDeque<RangeDelete>>,
    running: RefCell<Vec<Rc<Pass>>>,
}

impl RangeQueue {
    pub(super) fn get_pass_count(&self) -> usize {
        self.running.borrow().len()
    }

    fn is_blocked(&self, span: &Span) -> bool {
        let running = self.running.borrow();
        running.len() >= MAX_PASSES || running.iter().any(|pass| pass.span.overlaps(span))
    }

    /// No request overtakes the `oldest` waiting one in its range, so that one cannot starve.
    fn can_start(&self, span: &Span, oldest: Option<&RangeDelete>) -> bool {
        !self.is_blocked(span)
            && !oldest.is_some_and(|it| it.span.overlaps(span) && self.is_blocked(&it.span))
    }

    /// Removes the oldest request that can start, and those that a chain of overlaps joins to it.
    fn take_group(&self) -> Option<Vec<RangeDelete>> {
        let mut waiting = self.waiting.borrow_mut();
        let mut indexes: Vec<_> = (0..waiting.len().min(MAX_CANDIDATES))
            .filter(|&index| self.can_start(&waiting[index].span, waiting.front()))
            .collect();
        let oldest = *indexes.first()?;
        indexes.sort_by_key(|&index| &waiting[index].span.low);
        let mut highest = &waiting[indexes[0]].span;
        let group = indexes
            .chunk_by(|_, &index| {
                let span = &waiting[index].span;
                let is_joined = span.overlaps(highest);
                if span.ends_after(highest) {
                    highest = span;
                }
                is_joined
            })
            .find(|group| group.contains(&oldest))?;
        let requests = group.iter().map(|&index| waiting[index].clone()).collect();
        let mut taken = group.to_vec();
        taken.sort_unstable();
        taken.into_iter().rev().for_each(|index| _ = waiting.remove(index));
        Some(requests)
    }
}

pub(crate) struct RangeDeleter {
    context: Rc<Context>,
    pub(super) structure: Rc<Structure>,
    pub(super) compactor: Rc<Compactor>,
    pub(super) writer: Rc<Writer>,
    pub(super) queue: RangeQueue,
}

deref_to_context!(RangeDeleter);

impl RangeDeleter {
    pub(crate) fn new(
        context: Rc<Context>,
        structure: Rc<Structure>,
        compactor: Rc<Compactor>,
        writer: Rc<Writer>,
    ) -> Rc<Self> {
        Rc::new(Self { context, structure, compactor, writer, queue: RangeQueue::default() })
    }

    pub(crate) fn start_range_delete(self: &Rc<Self>, id: RequestId, span: Option<Span>) {
        let Some(span) = span else {
            return self.worker.pending.complete(id, Ok(Response::Deleted(0)), None);
        };
        let request = RangeDelete { id, span, key_count: Cell::new(0), failure: Cell::new(None) };
        let queue = &self.queue;
        if queue.can_start(&request.span, queue.waiting.borrow().front()) {
            self.start_pass(vec![request]);
        } else {
            queue.waiting.borrow_mut().push_back(request);
        }
    }

    /// Drops the waiting range deletes that have timed out, and starts those that only the oldest one blocked.
    pub(crate) fn drop_timed_out_range_deletes(self: &Rc<Self>) {
        let get_oldest = || self.queue.waiting.borrow().front().map(|it| it.id);
        let previous_oldest = get_oldest();
        self.queue.waiting.borrow_mut().retain(|it| self.worker.pending.is_pending(it.id));
        if get_oldest() != previous_oldest {
            self.start_unblocked_passes();
        }
    }

    fn start_unblocked_passes(self: &Rc<Self>) {
        while let Some(requests) = self.queue.take_group() {
            self.start_pass(requests);
        }
    }

    fn start_pass(self: &Rc<Self>, requests: Vec<RangeDelete>) {
        if requests.len() > 1 {
            self.fabric.count_event("range_deletes_combined");
        }
        let pass = Rc::new(Pass::new(requests));
        self.queue.running.borrow_mut().push(pass.clone());
        self.spawner.spawn(Purpose::Commit.instrument(self.clone().run_pass(pass)));
    }

    async fn run_pass(self: Rc<Self>, pass: Rc<Pass>) {
        let (queue, pending) = (&self.queue, &self.worker.pending);
        let result = self.delete_pass(&pass).await;
        queue.running.borrow_mut().retain(|other| !Rc::ptr_eq(other, &pass));
        self.start_unblocked_passes();
        self.wait_for_single_deletes(&pass).await;
        let timeout = COMPACTION_TIMEOUT.min(self.worker.options.timeout / 2);
        pass.requests.iter().for_each(|request| pending.restart_timeout_after(request.id, timeout));
        self.fabric
            .run_with_timeout(timeout, self.structure.locks.compactions.wait_until_idle())
            .await;
        let pass_failure = result.err().map(|NoWritableNode| self.get_unwritable_cause());
        for RangeDelete { id, key_count, failure, .. } in &pass.requests {
            match pass_failure.or(failure.get()) {
                None => pending.complete(*id, Ok(Response::Deleted(key_count.get())), None),
                Some(cause) => pending.fail(*id, cause),
            }
        }
    }

    /// Starts the delete of `key` as a step of the request `id` of `pass`.
    pub(super) fn delete_singly(&self, pass: &Pass, id: RequestId, key: &[u8]) {
        self.fabric.count_event("range_delete_met_batch");
        let key = Bytes::from_slice(key);
        let result = self.worker.pending.run_step(Write::for_delete(key.clone()), Some(id));
        pass.single_deletes.borrow_mut().push(SingleDelete { id, key, result: Box::pin(result) });
    }

    /// Adds the single deletes of `pass` to the counts of their requests. One that fails fails its request, and runs
    /// again for the next request that covers its key.
    async fn wait_for_single_deletes(&self, pass: &Pass) {
        while let deletes = pass.single_deletes.take()
            && !deletes.is_empty()
        {
            for SingleDelete { id, key, result } in deletes {
                let request =
                    pass.requests.iter().find(|it| it.id == id).expect("id is in the pass");
                match result.await {
                    Ok(response) => {
                        let existed = matches!(response, Response::Written { existed: true, .. });
                        request.key_count.update(|count| count + u64::from(existed));
                    }
                    Err(error) => {
                        request.failure.set(Some(error.get_cause()));
                        let can_retry = |it: &&RangeDelete| {
                            it.failure.get().is_none()
                                && it.span.low <= key
                                && !Probe::at(&key).is_after(&it.span.high)
                                && self.worker.pending.set_may_have_applied(it.id, true)
                        };
                        pass.requests
                            .iter()
                            .find(can_retry)
                            .inspect(|it| self.delete_singly(pass, it.id, &key));
                    }
                }
            }
        }
    }

    /// Returns whether some request of `pass` has not timed out.
    pub(super) fn is_pass_needed(&self, pass: &Pass) -> bool {
        pass.requests.iter().rev().any(|request| self.worker.pending.is_pending(request.id))
    }

    /// Runs the `merges` of `pass`. They queue behind the other merges of this worker, so a commit of any
    /// merge counts as progress.
    pub(super) async fn wait_for_merges(&self, pass: &Pass, merges: impl Future) {
        let interval = self.worker.options.timeout / PROGRESS_REPORTS_PER_TIMEOUT;
        let (mut merges, mut is_finished) = (pin!(merges), false);
        while !is_finished {
            let initial_count = self.structure.merge_commit_count.get();
            is_finished = self.fabric.run_with_timeout(interval, &mut merges).await.is_some();
            if self.structure.merge_commit_count.get() != initial_count {
                self.record_pass_progress(pass);
            }
        }
    }

    /// Restarts the timeouts of the requests of `pass`, and of those that wait for it.
    pub(super) fn record_pass_progress(&self, pass: &Pass) {
        let now = self.fabric.get_time();
        if now - pass.reported_at.get()
            >= self.worker.options.timeout / PROGRESS_REPORTS_PER_TIMEOUT
        {
            // A queue behind short passes is an overload, which timeouts must end.
            let is_long = pass.reported_at.replace(now) != Timestamp::default();
            let blocks_all = is_long && self.queue.get_pass_count() >= MAX_PASSES;
            let waiting = self.queue.waiting.borrow();
            let blocked_oldest = waiting.front().filter(|it| it.span.overlaps(&pass.span));
            let blocked = waiting.iter().filter(|RangeDelete { span, .. }| {
                blocks_all
                    || span.overlaps(&pass.span)
                    || blocked_oldest.is_some_and(|oldest| span.overlaps(&oldest.span))
            });
            pass.requests
                .iter()
                .chain(blocked)
                .for_each(|it| self.worker.pending.record_progress(it.id));
        }
    }
}
