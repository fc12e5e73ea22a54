//! The life of a scan page, or of a lookup that needs more than one block.
//!
//! An operation has a stack of posted reads, and waits in the queue of the memory server that has the
//! top one. It takes what it can from each read, and posts more when they leave it unfinished. Only a
//! read of a parent, of an overflow value or from a holder takes a task.

use std::rc::Rc;
use std::task::Context;

use farleaf_fabric::{Purpose, SeededBug, Timestamp, prefetch};
use farleaf_pool::PendingRead;
use farleaf_pool::layout::Pointer;
use smallvec::SmallVec;

use super::Reader;
use super::correction::{Miss, Progress};
use super::lookup::Lookup;
use super::plan::Demand;
use super::scan::{Continuation, LONG_PAGE_ENTRIES, Scan};
use crate::format::forecast::Forecast;
use crate::format::geometry::FORECAST_OFFSET;
use crate::format::node::{Child, Route};
use crate::format::view::View;
use crate::key::Probe;
use crate::pending::RequestId;
use crate::range_map::PREFETCH_GROUP;
use crate::request::Bytes;
use crate::routes::window::WindowRead;

/// Why a leaf is read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    /// A parent names it, or a link that may be out of date.
    Routed,
    /// A left link of a live leaf named it after the request began.
    Linked,
    /// It is the last leaf of a run.
    Tail,
    /// The forecast of this tail names it. It counts only once the tail is known to have linked it.
    Forecast(Pointer),
}

/// A posted read of a leaf.
#[derive(Clone)]
pub(super) struct LeafRead {
    pub(super) main: WindowRead,
    /// A read of the forecast of the same node.
    pub(super) forecast: Option<PendingRead>,
    pub(super) role: Role,
    /// When the read probably left, if it may be of a tail.
    pub(super) sent_at: Timestamp,
    /// The slot in which the probe is expected.
    pub(super) slot: u8,
    /// The next read of the operation is for the same probe.
    pub(super) has_alternative: bool,
}

impl LeafRead {
    #[inline]
    pub(super) fn new(main: WindowRead) -> Self {
        Self {
            main,
            forecast: None,
            role: Role::Routed,
            sent_at: Timestamp(0),
            slot: 0,
            has_alternative: false,
        }
    }

    #[inline]
    pub(super) fn get_child(&self) -> Child {
        self.main.window.child
    }
}

pub(super) type LeafReads = SmallVec<[LeafRead; 3]>;

pub(super) struct ReadOperation {
    pub(super) job: Job,
    pub(super) progress: Progress,
    /// The last one is used first.
    pub(super) reads: LeafReads,
    /// The most informative miss among the alternatives so far.
    miss: Option<Miss>,
    /// The high fence of the leaf whose header is being read.
    pub(super) link_high: Option<Box<Bytes>>,
    /// What the parent named when it was read along with the leaf.
    pub(super) fresh_route: Option<Box<Route>>,
}

pub(super) enum Job {
    Lookup(Lookup),
    Scan(Scan),
}

/// What an operation does next.
pub(super) enum Step {
    /// It waits for the reads that it has just posted.
    Wait,
    /// As `Wait`, and it reads the parent meanwhile.
    WaitWithParent,
    /// It goes on to its next read, which was posted earlier.
    Resume,
    /// It reads the parent, and then the leaf that the parent names.
    ReadParent,
    /// It asks the holder of the lock for the block. It has the low fence and the left link of the
    /// leaf that it read last, if the probe is left of that.
    AskHolder(Option<Box<(Bytes, Child)>>),
    /// It reads the value behind this reference, and completes this request.
    ReadValue(RequestId, Vec<u8>),
    /// It reads the values behind the references in its page, and completes.
    ReadPageValues,
    Finish,
}

/// What one read has done for an operation.
enum Outcome {
    /// The operation needs no further block.
    Finished(Step),
    Advanced(Continuation),
    Missed(Miss),
}

impl ReadOperation {
    #[inline]
    pub(super) fn new(job: Job) -> Box<Self> {
        let (progress, reads, miss, link_high, fresh_route) = Default::default();
        Box::new(Self { job, progress, reads, miss, link_high, fresh_route })
    }
}

impl Job {
    /// Returns `None` for a lookup on behalf of a repair.
    pub(super) fn get_request_id(&self) -> Option<RequestId> {
        match self {
            Self::Lookup(lookup) => lookup.get_request_id(),
            Self::Scan(scan) => Some(scan.id),
        }
    }

    #[inline]
    pub(super) fn get_probe(&self) -> Probe<'_> {
        match self {
            Self::Lookup(lookup) => Probe::at(&lookup.key),
            Self::Scan(scan) => scan.page.get_probe(),
        }
    }

    #[inline]
    pub(super) fn get_demand(&self) -> Demand<'_> {
        match self {
            Self::Lookup(_) => Demand::for_lookup(),
            Self::Scan(scan) => scan.page.get_demand(),
        }
    }

    /// Returns the purpose of the reads that follow no miss.
    #[inline]
    fn get_purpose(&self) -> Purpose {
        if let Self::Lookup(_) = self { Purpose::Lookup } else { Purpose::Scan }
    }
}

impl Reader {
    /// Adds an operation to the group that [`Reader::route_reads`] starts.
    #[inline]
    pub(super) fn stage_operation(self: &Rc<Self>, job: Job) {
        let mut staged = self.staged_operations.borrow_mut();
        staged.push(ReadOperation::new(job));
        if staged.len() == PREFETCH_GROUP {
            drop(staged);
            self.route_operations();
        }
    }

    pub(super) fn route_operations(self: &Rc<Self>) {
        let mut staged = self.staged_operations.borrow_mut();
        if staged.is_empty() {
            return;
        }
        // The cache misses of these searches overlap, and those of the next ones are avoided.
        let probes: SmallVec<[_; PREFETCH_GROUP]> =
            staged.iter().map(|it| it.job.get_probe()).collect();
        let mut routes: SmallVec<[_; PREFETCH_GROUP]> = probes.iter().map(|_| None).collect();
        let cache = self.worker.cache.borrow();
        cache.visit_leaves(&probes, |index, leaf| routes[index] = Some(leaf.to_cached_route()));
        drop((cache, probes));
        self.record_cache_hits(routes.iter().flatten().count(), staged.len());
        for (mut operation, route) in staged.drain(..).zip(routes) {
            let _purpose = operation.job.get_purpose().enter();
            let step =
                route.map_or(Step::ReadParent, |route| self.post_by_route(&mut operation, route));
            self.take_step(operation, step);
        }
    }

    #[inline]
    pub(super) fn record_cache_hits(&self, hit_count: usize, read_count: usize) {
        self.update_statistics(|statistics| {
            statistics.cache_hits += hit_count as u64;
            statistics.cache_misses += (read_count - hit_count) as u64;
        });
    }

    /// Returns `false` if the request of `operation` has timed out.
    pub(super) fn is_operation_pending(&self, operation: &ReadOperation) -> bool {
        operation.job.get_request_id().is_none_or(|id| self.worker.pending.is_pending(id))
    }

    pub(super) fn start_operation(self: &Rc<Self>, mut operation: Box<ReadOperation>) {
        operation.fresh_route = None;
        let _purpose = operation.job.get_purpose().enter();
        let step = self.post_by_cache(&mut operation);
        self.take_step(operation, step);
    }

    fn get_next_member(&self, operation: &ReadOperation) -> usize {
        let read = operation.reads.last().expect("a waiting operation has a read");
        read.main.get_member(&self.session)
    }

    pub(super) fn take_step(self: &Rc<Self>, mut operation: Box<ReadOperation>, step: Step) {
        if let Step::Wait | Step::WaitWithParent = step {
            operation.progress.round_trips += 1;
        }
        let spawn = |purpose: Purpose, task: futures::future::LocalBoxFuture<'static, ()>| {
            self.spawner.spawn(purpose.instrument(task));
        };
        match step {
            Step::Wait => {
                let queues = &self.queues[self.get_next_member(&operation)];
                queues.operations.borrow_mut().push_back(operation);
            }
            // The read is older than those at the back of the queue.
            Step::Resume => {
                let queues = &self.queues[self.get_next_member(&operation)];
                queues.operations.borrow_mut().push_front(operation);
            }
            Step::WaitWithParent => {
                spawn(Purpose::Misdirected, Box::pin(self.clone().wait_with_parent(operation)))
            }
            Step::ReadParent => {
                spawn(Purpose::Misdirected, Box::pin(self.clone().route_by_parent(operation)))
            }
            Step::AskHolder(link) => {
                spawn(Purpose::Misdirected, Box::pin(self.clone().ask_holder(operation, link)))
            }
            Step::ReadValue(id, reference) => spawn(
                Purpose::Lookup,
                Box::pin(self.clone().finish_large_lookup(operation, id, reference)),
            ),
            Step::ReadPageValues => {
                spawn(Purpose::Scan, Box::pin(self.clone().finish_large_page(operation)))
            }
            Step::Finish => {}
        }
    }

    /// Advances the first operations of `member` whose reads have returned. Returns whether there
    /// were any.
    pub(super) fn poll_operations(
        self: &Rc<Self>,
        member: usize,
        context: &mut Context<'_>,
    ) -> bool {
        let mut has_advanced = false;
        loop {
            let mut queue = self.queues[member].operations.borrow_mut();
            queue.get(2).inspect(|later| prefetch(&***later));
            queue
                .get(1)
                .and_then(|next| next.reads.last())
                .inspect(|it| it.main.read.prefetch_data());
            let step =
                queue.front_mut().and_then(|operation| self.advance_operation(operation, context));
            let Some(step) = step else {
                // A read that is repeated on its primary moves to the queue of that member.
                let is_moved = |it: &mut Box<ReadOperation>| self.get_next_member(it) != member;
                let Some(operation) = queue.pop_front_if(is_moved) else { return has_advanced };
                let queues = &self.queues[self.get_next_member(&operation)];
                queues.operations.borrow_mut().push_back(operation);
                has_advanced = true;
                continue;
            };
            let operation = queue.pop_front().expect("the first operation has advanced");
            drop(queue);
            self.take_step(operation, step);
            has_advanced = true;
        }
    }

    /// Uses the next read of `operation`. Returns `None` if that has not returned.
    #[inline]
    fn advance_operation(
        &self,
        operation: &mut ReadOperation,
        context: &mut Context<'_>,
    ) -> Option<Step> {
        let ReadOperation { job, progress, reads, .. } = operation;
        let (read, later) = reads.split_last().expect("a waiting operation has a read");
        let bytes = read.main.read.poll_data(context)?;
        let forecast_bytes = match &read.forecast {
            Some(forecast) => Some(forecast.poll_data(context)?),
            None => bytes.get(FORECAST_OFFSET..).filter(|_| read.main.window.is_whole_node()),
        };
        later.last().inspect(|next| next.main.read.prefetch_data());
        let view = read.main.window.create_view(bytes);
        if read.role == Role::Tail || forecast_bytes.is_some() {
            let forecast = forecast_bytes.map(|bytes| Forecast::decode(view.pointer, bytes));
            if !self.record_tail(&view, forecast, job.get_probe(), read.sent_at)
                && read.role == Role::Tail
            {
                self.quiet_tails.borrow_mut().record_read(&view, job.get_probe());
            }
        }
        if let Some(header) = view.header
            && header.create_child(view.pointer).geometry != read.get_child().geometry
        {
            self.worker
                .cache
                .borrow_mut()
                .update_leaf(job.get_probe(), header.create_child(view.pointer));
        }
        let outcome = self.use_view(job, progress, read, &view);
        let read = reads.pop().expect("the read has been used");
        Some(match outcome {
            Outcome::Finished(step) => step,
            Outcome::Advanced(continuation) => {
                let mut has_alternative = read.has_alternative;
                while has_alternative {
                    has_alternative = operation.reads.pop().is_some_and(|it| it.has_alternative);
                }
                (operation.miss, operation.link_high, operation.fresh_route) = Default::default();
                let _purpose = Purpose::Scan.enter();
                self.continue_scan(operation, continuation)
            }
            Outcome::Missed(miss) => {
                let miss = miss.combine(operation.miss.take());
                // A scan on a long chain drops its last reads.
                if read.has_alternative && !operation.reads.is_empty() {
                    operation.miss = Some(miss);
                    return Some(Step::Resume);
                }
                self.correct_read(operation, miss, read)
            }
        })
    }

    #[inline(always)]
    fn use_view(
        &self,
        job: &mut Job,
        progress: &mut Progress,
        read: &LeafRead,
        view: &View<'_>,
    ) -> Outcome {
        if let Role::Forecast(tail) = read.role
            && !self.tails.borrow().is_linked(tail, view.pointer)
            && !self.fabric.has_bug(SeededBug("read-unlinked-leaf"))
        {
            return Outcome::Missed(Miss::Unlocated);
        }
        let (probe, slot) = (job.get_probe(), read.slot.into());
        let expected = view.get_covering_block(slot, probe).map(|block| (slot, block));
        let Some((slot, block)) = expected.or_else(|| view.find_block(probe)) else {
            return match (Miss::diagnose(read, view, probe), job) {
                (Miss::Left { .. }, Job::Lookup(lookup))
                    if self.fabric.has_bug(SeededBug("mismatch-means-absent")) =>
                {
                    Outcome::Finished(self.answer_lookup(lookup, progress.round_trips, None))
                }
                (miss, _) => Outcome::Missed(miss),
            };
        };
        if !self.is_current(&block, read.role == Role::Linked) {
            return Outcome::Missed(Miss::Elsewhere);
        }
        match job {
            Job::Lookup(lookup) => {
                let value = block.find_value(&lookup.key);
                Outcome::Finished(self.answer_lookup(lookup, progress.round_trips, value))
            }
            Job::Scan(scan) => {
                let continuation = self.emit_blocks(&mut scan.page, read, view, slot, block);
                self.finish_scan(scan, progress)
                    .map_or(Outcome::Advanced(continuation), Outcome::Finished)
            }
        }
    }

    async fn route_by_parent(self: Rc<Self>, mut operation: Box<ReadOperation>) {
        let ReadOperation { job, progress, .. } = &mut *operation;
        let (probe, round_trips) = (job.get_probe(), &mut progress.round_trips);
        // A long page needs more leaves than a few blocks of their parent name.
        let route = match job.get_demand().entry_count > LONG_PAGE_ENTRIES {
            true => self
                .routes
                .descend(0, probe, true, round_trips)
                .await
                .expect("the root is not a leaf"),
            false => self.routes.refresh_route(probe, round_trips).await,
        };
        operation.fresh_route = Some(Box::new(route));
        let is_first = operation.progress.is_on_course();
        let purpose = if is_first { operation.job.get_purpose() } else { Purpose::Misdirected };
        let _purpose = purpose.enter();
        let step = self.post_by_cache(&mut operation);
        self.take_step(operation, step);
    }

    async fn wait_with_parent(self: Rc<Self>, mut operation: Box<ReadOperation>) {
        let mut round_trips = 0;
        let route = self.routes.refresh_route(operation.job.get_probe(), &mut round_trips).await;
        operation.progress.record_descent(round_trips - 1);
        operation.fresh_route = Some(Box::new(route));
        // No reply may be left to wake the poll of the queues, so this task takes the first step.
        let advance = |context: &mut Context<'_>| {
            self.advance_operation(&mut operation, context)
                .map_or(std::task::Poll::Pending, std::task::Poll::Ready)
        };
        let step = std::future::poll_fn(advance).await;
        self.take_step(operation, step);
    }
}
