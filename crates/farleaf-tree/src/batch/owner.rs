//! The admission of the batches of this worker, and the choice of their attempts.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

use farleaf_fabric::{FormatLevel, Notify, Semaphore};

use super::cleanup::StoppedAttempt;
use super::direct::{DirectOutcome, DirectWriter};
use super::group::{BatchQueues, Group};
use super::steps::{Interruption, StepWriter};
use crate::context::{Context, deref_to_context};
use crate::delegation::Delegator;
use crate::key::Probe;
use crate::pending::RequestId;
use crate::read::EnvelopeReader;
use crate::request::{BatchId, Cause};
use crate::structure::Structure;

/// Bounds the keys of the attempts by single writes, and so their steps, which pass the requests that wait for
/// admission.
const MAX_RUNNING_KEYS: usize = 4096;
/// Without a recent conflict, a queue yields its keys after this many groups.
const YIELD_INTERVAL: usize = 4;
/// A waiter needs about this long to read a key and to delegate its write.
const YIELD_ROUND_TRIPS: u32 = 10;
const MAX_YIELD_TIME: Duration = Duration::from_millis(100);

pub(crate) struct BatchOwner {
    context: Rc<Context>,
    step_writer: StepWriter,
    /// The batches that wait for room among the direct attempts.
    new_requests: RefCell<VecDeque<RequestId>>,
    queues: RefCell<BatchQueues>,
    /// The groups whose predecessors in their queues have ended.
    ready_groups: RefCell<VecDeque<Group>>,
    key_permits: Rc<Semaphore>,
    attempt_count: Cell<u64>,
    /// Those are no running writes, but a planned change must wait for them too.
    pub(crate) has_direct_attempts: Cell<bool>,
    /// Of [`BatchOwner::run_groups`], while that waits.
    waker: Cell<Option<Waker>>,
    became_idle: Notify,
}

deref_to_context!(BatchOwner);

impl BatchOwner {
    pub(crate) fn start(
        context: Rc<Context>,
        structure: Rc<Structure>,
        delegator: Rc<Delegator>,
        reader: EnvelopeReader,
    ) -> Rc<Self> {
        let direct_writer = DirectWriter::new(context.clone(), structure, delegator);
        let owner = Rc::new(Self {
            step_writer: StepWriter::start(context.clone(), reader),
            queues: BatchQueues::new(context.worker.clone()).into(),
            context,
            new_requests: RefCell::default(),
            ready_groups: RefCell::default(),
            key_permits: Semaphore::new(MAX_RUNNING_KEYS),
            attempt_count: Cell::default(),
            has_direct_attempts: Cell::default(),
            waker: Cell::default(),
            became_idle: Notify::default(),
        });
        owner.spawner.spawn(owner.clone().run_groups(direct_writer));
        owner
    }

    pub(crate) fn start_batch(&self, request: RequestId) {
        // Batches that counted as running writes could keep their own steps from being admitted.
        self.worker.pending.mark_waiting(request);
        self.new_requests.borrow_mut().push_back(request);
        self.waker.take().into_iter().for_each(Waker::wake);
    }

    /// Waits until every batch is settled.
    pub(crate) async fn wait_until_idle(&self) {
        self.became_idle.wait_until(|| self.is_idle()).await;
    }

    fn is_idle(&self) -> bool {
        self.queues.borrow().is_empty() && self.new_requests.borrow().is_empty()
    }

    /// Starts the groups for which there is room, and advances their direct attempts.
    async fn run_groups(self: Rc<Self>, mut direct_writer: DirectWriter) {
        let mut has_backlog = false;
        poll_fn(|context| {
            self.waker.take();
            loop {
                while direct_writer.has_room()
                    && !self.is_draining.get()
                    && let Some(group) = self.take_group(has_backlog)
                {
                    // A worker of level 4 would abort a direct intent without the lock of its anchor.
                    let declined = match self.session.get_format_level() >= FormatLevel::LEVEL_5 {
                        true => direct_writer.start_attempt(group, self.create_id(true)),
                        false => Some(group),
                    };
                    declined
                        .into_iter()
                        .for_each(|it| self.continue_group(it, DirectOutcome::Declined));
                }
                has_backlog = !self.new_requests.borrow().is_empty();
                let finish = |group, outcome| self.continue_group(group, outcome);
                if !direct_writer.poll_attempts(context, finish) {
                    break;
                }
            }
            self.has_direct_attempts.set(direct_writer.has_attempts());
            if self.is_idle() {
                self.became_idle.notify_all();
            }
            self.waker.set(Some(context.waker().clone()));
            Poll::Pending
        })
        .await
    }

    /// Returns the next group. The new batches have waited if there `was_backlog`.
    fn take_group(&self, was_backlog: bool) -> Option<Group> {
        let is_fully_writable = self.session.is_fully_writable();
        let is_writable = |key: &[u8]| {
            let find_route = || self.worker.cache.borrow().find_route(0, Probe::at(key));
            is_fully_writable
                || find_route().is_some_and(|it| self.session.is_writable(it.child.pointer.node))
        };
        let mut group = self.ready_groups.borrow_mut().pop_front();
        while group.is_none() {
            let request = self.new_requests.borrow_mut().pop_front()?;
            if was_backlog {
                self.shed_batches(&[request]);
            }
            group = self.queues.borrow_mut().add_batch(request, is_writable);
        }
        group
    }

    /// Fails the old ones of `requests`. In an overload, every batch would otherwise start too late to commit.
    fn shed_batches(&self, requests: &[RequestId]) {
        let pending = &self.worker.pending;
        for &request in requests {
            if pending.get_time_to_half_timeout(request).is_some_and(|time| time.is_zero()) {
                pending.fail(request, Cause::Overloaded);
            }
        }
    }

    fn create_id(&self, is_direct: bool) -> BatchId {
        self.attempt_count.update(|count| count + 1);
        BatchId::new(self.session.get_lease_id(), self.attempt_count.get(), is_direct)
    }

    /// Continues `group`, whose direct attempt has had `outcome`.
    fn continue_group(self: &Rc<Self>, mut group: Group, outcome: DirectOutcome) {
        if let DirectOutcome::Settled = outcome {
            return self.end_group(group);
        }
        group.unseal_batches();
        let owner = self.clone();
        self.spawner.spawn(async move {
            if let DirectOutcome::Interrupted { id, anchor_index } = outcome {
                let keys = &group.keys;
                let attempt = StoppedAttempt { id, keys, anchor_index, is_anchor_in_flight: false };
                Box::pin(attempt.remove_envelopes(&owner.step_writer.settler)).await;
            }
            owner.run_by_steps(&mut group).await;
            owner.yield_keys(&group).await;
            owner.end_group(group);
            owner.waker.take().into_iter().for_each(Waker::wake);
        });
    }

    /// Leaves the keys of `group` to other workers for a while. Those read a key before they wrap it, so the next group
    /// of this queue would always come first, and would never notice them.
    async fn yield_keys(&self, group: &Group) {
        let is_due = self.step_writer.expects_conflict()
            || group.number % YIELD_INTERVAL == YIELD_INTERVAL - 1;
        if is_due && self.queues.borrow().has_successor(group) {
            let duration = self.fabric.get_round_trip() * YIELD_ROUND_TRIPS;
            self.fabric.sleep(duration.min(MAX_YIELD_TIME)).await;
        }
    }

    fn end_group(&self, group: Group) {
        let Some((next, has_backlog)) = self.queues.borrow_mut().replace_group(group) else {
            return;
        };
        if has_backlog {
            self.shed_batches(&next.requests);
        }
        if next.requests.len() > 1 {
            self.fabric.count_event("batches_grouped");
        }
        self.ready_groups.borrow_mut().push_back(next);
    }

    /// Runs attempts by single writes until every batch of `group` has its result.
    async fn run_by_steps(&self, group: &mut Group) {
        let _permit = match self.key_permits.try_acquire(group.keys.len()) {
            Some(permit) => permit,
            None => {
                let permit = self.key_permits.acquire(group.keys.len()).await;
                self.shed_batches(&group.requests);
                permit
            }
        };
        if !self.try_by_steps(group).await {
            self.fabric.count_event("batch_group_divided");
            for request in std::mem::take(&mut group.requests) {
                group.requests = [request].into();
                self.try_by_steps(group).await;
            }
        }
    }

    /// As [`BatchOwner::run_by_steps`], but returns `false` after an error that may be due to one of several batches.
    async fn try_by_steps(&self, group: &mut Group) -> bool {
        let mut permit = None;
        while group.update_keys() {
            if permit.is_none() {
                match Box::pin(self.step_writer.reserve_memory(&group.keys)).await {
                    Ok(new) => permit = Some(new),
                    Err(_) if group.requests.len() > 1 => return false,
                    Err(error) => group.fail_batch(group.requests[0], error),
                }
                continue;
            }
            match Box::pin(self.step_writer.run_attempt(group, self.create_id(false))).await {
                Ok(()) => break,
                Err(Interruption::Aborted) => self.fabric.count_event("batch_retried"),
                Err(Interruption::Failed(error)) => {
                    if !error.get_cause().is_timeout() && error.get_cause() != Cause::Cancelled {
                        return group.requests.len() == 1;
                    }
                }
            }
        }
        true
    }
}
