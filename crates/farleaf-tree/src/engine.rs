//! One worker: it joins the pool, runs requests, and starts over whenever its session ends.
//!
//! Every failure has the same handling. The links are closed, all tasks are dropped, and the old
//! lease is recovered like that of a crashed worker.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::pin::{Pin, pin};
use std::rc::{Rc, Weak};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use farleaf_fabric::{Epoch, Fabric, LeaseId, Notify, SeededBug, Sleep, TaskSet, Timestamp};
use farleaf_membership::{JoinError, Joiner, Lease, SessionEnd, Supervisor};
use farleaf_pool::Session;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Either, LocalBoxFuture, select};

use crate::backlog::report_backlog;
use crate::cache::Cache;
use crate::context::WorkerState;
use crate::format::header::is_leaf;
use crate::in_place::push_created;
use crate::layers::Layers;
use crate::options::EngineOptions;
use crate::pending::{DetachedLookup, Lane, PendingTable};
use crate::queues::{RequestQueues, rotate_items};
use crate::range_map::PREFETCH_GROUP;
use crate::request::{Bytes, Cause, Completion, Error, KeyRange, Request};
use crate::routes::fences::{FenceSender, send_fences};
use crate::statistics::Statistics;

/// An engine that defers reads answers about this many at a time.
const READS_PER_SLICE: usize = 16;
const TIMEOUT_CHECKS_PER_TIMEOUT: u32 = 32;
/// A graceful end that takes longer than this becomes an abrupt one.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(3);

/// What an [`Engine`] is doing.
#[derive(Clone, Debug)]
pub enum EngineState {
    /// It has no lease, or no member replies. Requests wait until they time out.
    Joining {
        /// Why the last attempt failed.
        last_error: Option<JoinError>,
    },
    /// It runs requests.
    Ready {
        /// The epoch of the lease.
        epoch: Epoch,
        /// The lease.
        lease: LeaseId,
    },
    /// [`Engine::close`] has finished.
    Closed,
}

struct RunningSession {
    lease: Rc<Lease>,
    supervisor: Rc<Supervisor>,
    layers: Rc<Layers>,
    tasks: TaskSet,
    /// Completes when the session must end.
    end: LocalBoxFuture<'static, ()>,
    control: Rc<SessionControl>,
    /// While the session is suspended, only this future is polled.
    resumption: Option<LocalBoxFuture<'static, Result<(), SessionEnd>>>,
    fence_senders: RefCell<Vec<Weak<FenceSender>>>,
}

#[derive(Default)]
struct SessionControl {
    /// The engine is closing and has no request left.
    is_finished: Cell<bool>,
    /// The holders of the hot ranges are still joining a new epoch.
    awaits_rejoins: Cell<bool>,
    /// The worker has had an earlier lease.
    has_rejoined: bool,
    /// The session has ended for a new epoch.
    is_superseded: Cell<bool>,
    changed: Notify,
}

impl RunningSession {
    /// Stops the polls of the tasks until the members reply. The timeouts of the listings of fences stop too.
    #[cold]
    fn suspend_tasks(&mut self) {
        self.resumption = Some(self.supervisor.clone().resume_session().boxed_local());
        self.fence_senders.take().iter().filter_map(Weak::upgrade).for_each(|it| _ = it.take());
    }

    /// Starts the requests of `waiting` and `lookups` for which there is room, the oldest reads first.
    fn admit_requests(&self, waiting: &mut RequestQueues, lookups: &mut VecDeque<DetachedLookup>) {
        let pending = &self.layers.worker.pending;
        if pending.has_refusals() {
            let ids = lookups.drain(..).map(|lookup| pending.attach_lookup(lookup));
            ids.for_each(|id| waiting.push_request(Lane::Read, id));
        }
        pending.take_resumed_writes().into_iter().for_each(|id| waiting.push_urgent_write(id));
        pending.take_read_steps().into_iter().for_each(|id| waiting.push_request(Lane::Read, id));
        let accepts_writes = self.supervisor.accepts_writes()
            && !self.control.awaits_rejoins.get()
            && !self.layers.awaits_proxy.get();
        // A drain waits for the running range deletes and loads, and so for their steps and for the settlement of the
        // batches that block those.
        let finishes_steps = self.layers.is_draining.get() && pending.has_range_steps();
        let can_start = |lane| {
            (lane == Lane::Read || accepts_writes) && self.layers.admission.admits_request(lane)
        };
        let can_resume = |lane| can_start(lane) || (finishes_steps && lane == Lane::Write);
        while finishes_steps && let Some(group) = waiting.pop_urgent_writes() {
            self.layers.start_requests(&group);
        }
        self.layers.start_withheld_writes(|| can_resume(Lane::Write));
        self.layers.start_deferred_requests(
            |lane, member| can_resume(lane) && self.layers.has_room(lane, member),
            |group| self.layers.start_requests(group),
        );
        loop {
            let oldest_start = waiting.get_oldest_read().and_then(|id| pending.get_start_time(id));
            let is_next = |it: &DetachedLookup| oldest_start.is_none_or(|at| it.started_at <= at);
            while lookups.front().is_some_and(is_next) && can_start(Lane::Read) {
                self.layers.reader.start_lookups(lookups);
            }
            let Some((lane, group)) = waiting.pop_group(PREFETCH_GROUP, can_start) else { break };
            pending.prefetch_requests(waiting.get_next_group(lane));
            self.layers.start_requests(&group);
        }
    }
}

impl Drop for RunningSession {
    fn drop(&mut self) {
        // This precedes the drop of the tasks, so the unlock of an unfinished commit is never sent.
        self.lease.links.iter().for_each(|link| link.close());
        self.layers.fabric.set_load(0, 0);
    }
}

enum Phase {
    Joining(LocalBoxFuture<'static, Rc<Lease>>),
    Running(RunningSession),
    Closed,
}

/// A compute server on one thread, without I/O. A driver moves the frames of its [`Fabric`].
pub struct Engine {
    fabric: Rc<Fabric>,
    joiner: Rc<Joiner>,
    worker: Rc<WorkerState>,
    phase: Phase,
    waiting: RequestQueues,
    waiting_lookups: VecDeque<DetachedLookup>,
    /// A poll answers no further read while the caller has this many results to pop.
    max_result_count: usize,
    /// The waker of the last poll, if that may have left reads unanswered whose replies have arrived.
    deferred_reads: Option<Waker>,
    timeout_check: Option<Sleep>,
    /// The time of the last poll in microseconds, and the result of `get_queue_lengths` after it.
    queue_sample: (u64, [usize; 6]),
    cancellation_source: Option<Box<dyn FnMut() -> Vec<u64>>>,
    /// Each task that lists fences owns a reference.
    fence_tasks: Rc<()>,
    previous_lease: Option<LeaseId>,
    previous_epoch: Option<Epoch>,
    is_closing: bool,
    /// Whether the last session has ended for a new epoch. It has then left locks and claims, so a closing engine
    /// joins again and recovers them.
    is_superseded: bool,
    /// Bounds the time for which a closing engine without requests joins again.
    rejoin_timeout: Option<Sleep>,
}

impl Engine {
    /// Creates an engine that starts to join the pool at the first [`Engine::poll`].
    pub fn new(fabric: Rc<Fabric>, options: EngineOptions) -> Self {
        let identity = options.pool_identity.clone().unwrap_or_default();
        let joiner = Rc::new(Joiner::with_identity(
            fabric.clone(),
            options.memory_servers.clone(),
            identity,
        ));
        let worker = Rc::new(WorkerState {
            pending: PendingTable::new(fabric.clone(), options.timeout, options.outcome_timeout),
            cache: RefCell::new(Cache::new(options.cache_bytes)),
            is_preloaded: false.into(),
            loss_record: Default::default(),
            saved_hints: RefCell::default(),
            deferred_downlinks: RefCell::default(),
            snapshots: RefCell::default(),
            delays: Default::default(),
            proxy: Cell::default(),
            compared_peers: RefCell::default(),
            statistics: RefCell::default(),
            options,
        });
        let phase = start_joining(&joiner, &worker, false);
        Self {
            fabric,
            joiner,
            worker,
            phase,
            waiting: RequestQueues::default(),
            waiting_lookups: VecDeque::new(),
            max_result_count: usize::MAX,
            deferred_reads: None,
            timeout_check: None,
            queue_sample: Default::default(),
            cancellation_source: None,
            fence_tasks: Rc::default(),
            previous_lease: None,
            previous_epoch: None,
            is_closing: false,
            is_superseded: false,
            rejoin_timeout: None,
        }
    }

    /// Starts a request. Exactly one [`Completion`] with `tag` follows. Concurrent requests take
    /// effect in any order.
    #[inline]
    pub fn submit(&mut self, tag: u64, request: Request) {
        self.submit_backdated(tag, request, self.fabric.get_time());
    }

    /// As [`Engine::submit`], for a request whose timeout began at `started_at`.
    #[inline]
    pub fn submit_backdated(&mut self, tag: u64, request: Request, started_at: Timestamp) {
        let pending = &self.worker.pending;
        if let Err(error) = request.validate() {
            pending.refuse(tag, error);
        } else if self.is_closing {
            pending.refuse(tag, Error::NotApplied(Cause::Closed));
        } else if self.fabric.get_time() >= started_at + self.worker.options.timeout {
            pending.refuse(tag, Error::NotApplied(Cause::Timeout));
        } else if self.is_full() {
            pending.refuse(tag, Error::NotApplied(Cause::Overloaded));
        } else if let Request::Get(key) = request {
            push_created(&mut self.waiting_lookups, || pending.add_lookup(tag, key, started_at));
        } else if pending
            .get_refusal_time()
            .is_some_and(|time| started_at < time + self.worker.options.timeout)
            && request.is_delete()
        {
            // Refusals can overload the worker, and only deletes end them.
            self.waiting.push_urgent_write(pending.add_request(tag, request, started_at));
        } else {
            let lane = Lane::for_request(&request);
            self.waiting.push_request(lane, pending.add_request(tag, request, started_at));
        }
    }

    /// Fails the pending requests whose tags `is_cancelled` selects, as their timeout would. A
    /// write among them never takes effect after a write to its key that begins later. The call
    /// takes time for every pending request.
    pub fn cancel_requests(&mut self, is_cancelled: impl Fn(u64) -> bool) {
        self.attach_lookups(|lookup| is_cancelled(lookup.tag));
        if self.worker.pending.fail_cancelled(is_cancelled) {
            self.drop_failed_requests();
        }
    }

    /// Sets the function that returns the tags of the requests that other threads have cancelled.
    ///
    /// Each poll calls it before it uses a reply. A request can follow a write that began after its
    /// cancellation only by a later reply, so the cancellation is in effect as soon as `source` has it.
    pub fn set_cancellation_source(&mut self, source: impl FnMut() -> Vec<u64> + 'static) {
        self.cancellation_source = Some(Box::new(source));
    }

    /// Moves the detached lookups that `is_selected` selects into the table, as waiting requests.
    fn attach_lookups(&mut self, is_selected: impl Fn(&DetachedLookup) -> bool) {
        let mut filter = |lookup| {
            if !is_selected(&lookup) {
                return Some(lookup);
            }
            self.waiting.push_request(Lane::Read, self.worker.pending.attach_lookup(lookup));
            None
        };
        if let Phase::Running(session) = &self.phase {
            session.layers.reader.filter_lookups(&mut filter);
        }
        let waiting_count = self.waiting_lookups.len();
        rotate_items(&mut self.waiting_lookups, waiting_count, filter);
    }

    fn drop_failed_requests(&mut self) {
        self.waiting.retain_requests(|id| self.worker.pending.is_pending(id));
        if let Phase::Running(session) = &self.phase {
            session.layers.drop_timed_out_requests();
        }
    }

    /// Returns whether the requests and the listings of fences have reached `max_pending`.
    #[inline]
    fn is_full(&self) -> bool {
        self.worker.pending.get_submitted_count() + Rc::strong_count(&self.fence_tasks)
            > self.worker.options.max_pending
    }

    /// Sends to `sender` the first few hundred fences inside `range` that separate two parents of
    /// leaves, in scan order. They are hints, so `sender` is dropped after any failure.
    pub fn request_fences(
        &self,
        range: &KeyRange,
        is_reverse: bool,
        sender: oneshot::Sender<Vec<Bytes>>,
    ) {
        // The parts of an invalid range would be valid, and could take effect before its refusal.
        if let Phase::Running(RunningSession { layers, resumption: None, fence_senders, .. }) =
            &self.phase
            && !self.is_full()
            && range.validate().is_ok()
            && let Some(span) = range.to_span()
        {
            let sender = Rc::new(Cell::new(Some(sender)));
            fence_senders.borrow_mut().retain(|it| it.strong_count() > 0);
            fence_senders.borrow_mut().push(Rc::downgrade(&sender));
            let (listing, reference) = (
                send_fences(layers.routes.clone(), span, is_reverse, sender),
                self.fence_tasks.clone(),
            );
            layers.spawner.spawn(listing.map(|()| drop(reference)));
        }
    }

    /// Lets [`Engine::poll`] leave most reads whose replies have arrived to [`Engine::pop_completion`], which answers
    /// a few at a time. Their results are then in the processor's cache when the caller uses them, and each reuses
    /// the memory of an earlier one. The driver calls [`Engine::answer_deferred_reads`] before each turn.
    pub fn defer_reads(&mut self) {
        self.max_result_count = READS_PER_SLICE;
    }

    /// Answers the reads that [`Engine::pop_completion`] has not reached.
    pub fn answer_deferred_reads(&mut self) {
        self.resume_reads(usize::MAX);
    }

    fn resume_reads(&mut self, max_result_count: usize) {
        if let (Some(waker), Phase::Running(session)) = (self.deferred_reads.take(), &self.phase) {
            self.worker.pending.rewind_completions();
            let context = &mut Context::from_waker(&waker);
            let is_deferred = session.layers.reader.poll_reads(context, max_result_count);
            self.deferred_reads = is_deferred.then_some(waker);
            self.worker.pending.flush_results();
        }
    }

    /// Returns the next finished request.
    #[inline]
    pub fn pop_completion(&mut self) -> Option<Completion> {
        self.prepare_completion();
        self.worker.pending.pop_completion()
    }

    /// Replaces the contents of `completions` by the next finished requests, without a copy. It is then empty only if
    /// there are none.
    pub fn pop_completions(&mut self, completions: &mut Vec<Completion>) {
        completions.clear();
        self.prepare_completion();
        self.worker.pending.swap_completions(completions);
    }

    #[inline]
    fn prepare_completion(&mut self) {
        while self.deferred_reads.is_some() && !self.worker.pending.has_completion() {
            self.resume_reads(self.max_result_count);
        }
    }

    /// Returns whether [`Engine::pop_completion`] has a result, or has reads to answer.
    pub fn has_completion(&self) -> bool {
        self.worker.pending.has_completion() || self.deferred_reads.is_some()
    }

    /// Runs everything that is ready. Call it after [`Engine::submit`], after the driver has moved
    /// the time or delivered replies, and whenever the waker of `context` has been woken.
    pub fn poll(&mut self, context: &mut Context<'_>) {
        let mut tags = self.cancellation_source.as_mut().map_or_else(Vec::new, |source| source());
        if !tags.is_empty() {
            tags.sort_unstable();
            self.cancel_requests(|tag| tags.binary_search(&tag).is_ok());
        }
        self.check_timeouts(context);
        while self.poll_phase(context).is_ready() {}
        self.add_queue_times();
    }

    /// Returns the lengths that `add_queue_times` integrates, in its order.
    fn get_queue_lengths(&self) -> [usize; 6] {
        let layers = match &self.phase {
            Phase::Running(session) => Some(&session.layers),
            _ => None,
        };
        let count_waiting = |lane| {
            self.waiting.get_length(lane) + layers.map_or(0, |it| it.link_queues.get_length(lane))
        };
        [
            count_waiting(Lane::Read) + self.waiting_lookups.len(),
            count_waiting(Lane::Write),
            self.worker.pending.get_running_weight(Lane::Read),
            self.worker.pending.get_running_weight(Lane::Write),
            layers.map_or(0, |layers| layers.get_unanswered_count()),
            layers.map_or(0, |layers| layers.get_withheld_count()),
        ]
    }

    /// Adds the time since the last poll to the statistics, once for each request that was in a queue.
    fn add_queue_times(&mut self) {
        let sample = (self.fabric.get_time().0 / 1000, self.get_queue_lengths());
        let (polled_at_us, lengths) = std::mem::replace(&mut self.queue_sample, sample);
        let statistics = &mut *self.worker.statistics.borrow_mut();
        let sums = [
            &mut statistics.waiting_read_us,
            &mut statistics.waiting_write_us,
            &mut statistics.running_read_us,
            &mut statistics.running_write_us,
            &mut statistics.delegated_us,
            &mut statistics.withheld_write_us,
        ];
        for (sum, length) in sums.into_iter().zip(lengths) {
            *sum += length as u64 * (sample.0 - polled_at_us);
        }
    }

    /// Returns `Ready` after a change of the phase.
    fn poll_phase(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let is_finished = self.is_closing && self.worker.pending.get_request_count() == 0;
        let rejoins = is_finished && self.is_superseded && {
            let timeout =
                self.rejoin_timeout.get_or_insert_with(|| self.fabric.sleep(CLOSE_TIMEOUT));
            self.is_superseded = Pin::new(timeout).poll(context).is_pending();
            self.is_superseded
        };
        match &mut self.phase {
            Phase::Closed => return Poll::Pending,
            Phase::Joining(_) if is_finished && !rejoins => self.phase = Phase::Closed,
            Phase::Joining(join) => {
                let lease = join.poll_unpin(context);
                if self.joiner.get_last_error() == Some(JoinError::PoolLost) {
                    self.attach_lookups(|_| true);
                    while let Some((_, group)) = self.waiting.pop_group(usize::MAX, |_| true) {
                        group.iter().for_each(|&id| self.worker.pending.fail(id, Cause::PoolLost));
                    }
                }
                let lease = ready!(lease);
                self.phase = Phase::Running(self.start_session(lease));
            }
            Phase::Running(RunningSession { resumption: Some(_), .. }) if is_finished => {
                self.end_session();
            }
            Phase::Running(RunningSession { resumption: slot @ Some(_), lease, .. }) => {
                let resumption = slot.as_mut().expect("the pattern has matched");
                match ready!(resumption.poll_unpin(context)) {
                    Ok(()) => *slot = None,
                    Err(end) => {
                        report_failure(lease, &end);
                        self.end_session();
                    }
                }
            }
            Phase::Running(session) => {
                let (layers, pending) = (&session.layers, &self.worker.pending);
                let is_deferred = layers.reader.poll_reads(context, self.max_result_count);
                self.deferred_reads = is_deferred.then(|| context.waker().clone());
                layers.receive_replies(context);
                if pending.has_steps() {
                    // Their tasks then start the next steps in this poll.
                    pending.flush_results();
                }
                // Replies are handled before new requests, which then see the freshest state.
                session.tasks.poll_tasks(context);
                pending.flush_results();
                session.admit_requests(&mut self.waiting, &mut self.waiting_lookups);
                if self.is_closing
                    && pending.get_request_count() == 0
                    && !session.control.is_finished.replace(true)
                {
                    session.control.changed.notify_all();
                }
                let end = session.end.poll_unpin(context);
                session.tasks.poll_tasks(context);
                pending.flush_results();
                layers.flush_messages(context);
                if pending.has_unstarted_steps() {
                    context.waker().wake_by_ref();
                }
                if self.fabric.is_time_slice_expired() {
                    // The task that sends the heartbeats may wait behind many more slices.
                    session.lease.links.iter().for_each(|link| _ = link.ping());
                }
                if end.is_pending() && session.supervisor.is_suspended() {
                    session.suspend_tasks();
                    self.deferred_reads = None;
                    return Poll::Ready(());
                }
                ready!(end);
                self.end_session();
            }
        }
        Poll::Ready(())
    }

    fn end_session(&mut self) {
        self.is_superseded =
            matches!(&self.phase, Phase::Running(session) if session.control.is_superseded.get());
        self.attach_lookups(|_| true);
        self.phase = start_joining(&self.joiner, &self.worker, true);
        self.waiting.replace_requests(self.worker.pending.reset_running());
        self.worker.statistics.borrow_mut().sessions_lost += u64::from(!self.is_closing);
    }

    fn start_session(&mut self, lease: Rc<Lease>) -> RunningSession {
        let previous_lease = self.previous_lease.replace(lease.id);
        if self.previous_epoch.is_some_and(|epoch| epoch < lease.configuration.salvage_epoch)
            && !lease.fabric.has_bug(SeededBug("keep-cache-after-recovery"))
            && !lease.fabric.has_bug(SeededBug("keep-cache-and-reset-images"))
        {
            // A rebuilt tree can have fewer levels.
            self.worker.cache.replace(Cache::new(self.worker.options.cache_bytes));
            self.worker.is_preloaded.set(false);
        }
        self.worker.pending.lacks_backup.set(!lease.configuration.has_all_backups());
        let tasks = TaskSet::new(self.fabric.clone());
        let supervisor = Supervisor::new(self.joiner.clone(), lease.clone());
        let session = Session::start(lease.clone(), supervisor.clone(), tasks.get_spawner());
        session.set_data_node_filter(is_leaf);
        let layers = Layers::start(self.worker.clone(), session, previous_lease);
        let control = Rc::new(SessionControl {
            has_rejoined: previous_lease.is_some(),
            ..Default::default()
        });
        tasks.get_spawner().spawn(drain_writes(layers.clone(), supervisor.clone()));
        if supervisor.expects_planned_change() {
            tasks.get_spawner().spawn(report_backlog(layers.context.clone(), supervisor.clone()));
        }
        tasks
            .get_spawner()
            .spawn(layers.delegator.clone().save_hints_periodically(supervisor.clone()));
        // Within one epoch only this worker has a backlog, and others have taken its tails.
        let epoch = lease.configuration.epoch;
        if self.previous_epoch.replace(epoch).is_some_and(|previous| previous != epoch)
            && supervisor.accepts_writes()
        {
            let (layers, control) = (layers.clone(), control.clone());
            control.awaits_rejoins.set(true);
            tasks.get_spawner().spawn(async move {
                layers.resume_delegation().await;
                control.awaits_rejoins.set(false);
            });
        }
        // A task of its own is polled only when it is woken.
        let (sender, receiver) = oneshot::channel();
        let supervision =
            supervise_session(lease.clone(), layers.clone(), supervisor.clone(), control.clone());
        tasks.get_spawner().spawn(supervision.map(|()| _ = sender.send(())));
        RunningSession {
            lease,
            supervisor,
            layers,
            tasks,
            end: receiver.map(|_| ()).boxed_local(),
            control,
            resumption: None,
            fence_senders: RefCell::default(),
        }
    }

    /// Fails expired requests periodically, and a write in flight exactly at its deadline. The echo of
    /// a tick that arrives after that deadline would let it overwrite a later write.
    fn check_timeouts(&mut self, context: &mut Context<'_>) {
        let now = self.fabric.get_time();
        if self.worker.pending.get_write_deadline().is_none_or(|deadline| now < deadline)
            && self
                .timeout_check
                .as_mut()
                .is_some_and(|sleep| Pin::new(sleep).poll(context).is_pending())
        {
            return;
        }
        let timeout = self.worker.options.timeout;
        if self.timeout_check.take().is_some() && self.worker.pending.needs_timeout_search() {
            let earliest_start = Cell::new(now);
            self.attach_lookups(|lookup| {
                earliest_start.update(|start| start.min(lookup.started_at));
                now >= lookup.started_at + timeout
            });
            if self.worker.pending.fail_timed_out(earliest_start.get()) {
                self.drop_failed_requests();
            }
        }
        if self.get_pending_count() > 0 {
            let interval = (timeout / TIMEOUT_CHECKS_PER_TIMEOUT).max(Duration::from_micros(100));
            let deadline = self.worker.pending.get_write_deadline();
            let interval = deadline.map_or(interval, |deadline| interval.min(deadline - now));
            _ = Pin::new(self.timeout_check.insert(self.fabric.sleep(interval))).poll(context);
        }
    }

    /// Refuses new requests, finishes the pending ones, and leaves the pool without work for a
    /// recoverer. Poll until the state is [`EngineState::Closed`].
    pub fn close(&mut self) {
        (self.is_closing, self.max_result_count) = (true, usize::MAX);
    }

    /// Returns what the engine is doing.
    pub fn get_state(&self) -> EngineState {
        match &self.phase {
            Phase::Joining(_) | Phase::Running(RunningSession { resumption: Some(_), .. }) => {
                EngineState::Joining { last_error: self.joiner.get_last_error() }
            }
            Phase::Running(RunningSession { lease, .. }) => {
                EngineState::Ready { epoch: lease.configuration.epoch, lease: lease.id }
            }
            Phase::Closed => EngineState::Closed,
        }
    }

    /// Returns the number of requests without a result.
    #[inline]
    pub fn get_pending_count(&self) -> usize {
        self.worker.pending.get_request_count()
    }

    /// Returns the counters.
    pub fn get_statistics(&self) -> Statistics {
        let cache_bytes = self.worker.cache.borrow().get_used_bytes() as u64;
        Statistics { cache_bytes, ..*self.worker.statistics.borrow() }
    }
}

fn start_joining(joiner: &Rc<Joiner>, worker: &Rc<WorkerState>, is_rejoin: bool) -> Phase {
    let (joiner, worker) = (joiner.clone(), worker.clone());
    Phase::Joining(Box::pin(async move {
        loop {
            let lease = farleaf_pool::join_pool(&joiner).await;
            if let Ok(lost_ranges) = worker.loss_record.load_ranges(&lease).await {
                let access = worker.options.restore;
                let lost_ranges = lost_ranges.filter(|_| !access.enters_lost_ranges);
                let (awaits_restore, level) = (
                    !access.is_permitted(&lease.configuration, is_rejoin),
                    lease.configuration.level,
                );
                worker.pending.set_refusals(lost_ranges, awaits_restore, level);
                return lease;
            }
            lease.release().await;
        }
    }))
}

/// Reports to the proposer of a planned change when the writes of this worker have finished.
async fn drain_writes(layers: Rc<Layers>, supervisor: Rc<Supervisor>) {
    supervisor.wait_for_planned_change().await;
    layers.is_draining.set(true);
    while layers.worker.pending.get_running_weight(Lane::Write) > 0
        || layers.batch_owner.has_direct_attempts.get()
    {
        layers.session.back_off(0).await;
    }
    supervisor.report_drained();
}

/// Returns when the lease has ended, or the session has closed gracefully or must be aborted.
async fn supervise_session(
    lease: Rc<Lease>,
    layers: Rc<Layers>,
    supervisor: Rc<Supervisor>,
    control: Rc<SessionControl>,
) {
    let close = async {
        control.changed.wait_until(|| control.is_finished.get()).await;
        if control.has_rejoined {
            let settlements = layers.session.wait_for_own_settlements();
            layers.fabric.run_with_timeout(CLOSE_TIMEOUT, settlements).await;
        }
        layers.session.wait_for_free_slots().await;
        layers.fabric.run_with_timeout(CLOSE_TIMEOUT, layers.close()).await
    };
    let (close, abort) = (pin!(close), pin!(layers.wait_until_aborted()));
    let supervision = pin!(supervisor.run_with_suspensions());
    match select(select(close, abort), supervision).await {
        // The first member that revokes the lease rejects further frames. `supervision` would take that
        // for a failure, and end the session before the other members have released the lease.
        Either::Left((Either::Left((Some(true), _)), _)) => lease.release().await,
        Either::Left((Either::Left((None, _)), _)) => layers.fabric.count_event("close_timed_out"),
        Either::Right((SessionEnd::Reconfiguration, _)) => control.is_superseded.set(true),
        Either::Right((end, _)) if !layers.is_closing.get() => report_failure(&lease, &end),
        _ => {}
    }
}

fn report_failure(lease: &Lease, end: &SessionEnd) {
    lease.fabric.count_event("session_failed");
    tracing::warn!(lease = lease.id.0, "the session has ended: {end}");
}
