//! The writes and the batches that an envelope blocks. One task per key waits for the decision of its batch, and
//! settles it. The task aborts a batch whose lease has ended, or that stays undecided for too long. It outlasts its
//! waiters for that, since each of them may give up earlier.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::Timestamp;
use futures::channel::oneshot;
use rustc_hash::FxHashMap;

use super::settlement::{Settler, UndecidedBatch};
use crate::context::{Context, deref_to_context};
use crate::key::copy_bytes;
use crate::pending::RequestId;
use crate::request::{BatchId, BatchStep, Bytes, Cause, Condition, Error, Response, Write};

/// A single write waits this long for the batch of a live lease, which leaves it as long again within the 2 s of a takeover.
const ABORT_TIMEOUT: Duration = Duration::from_secs(1);
/// A key is read again after at most this share of the wait so far, which bounds the time that it stays unused.
const POLL_DIVISOR: u32 = 8;
/// With this many keys, those for which no write waits are ignored.
const MAX_ABANDONED_KEYS: usize = 1024;
/// The result of a prepare step that has met an envelope. No caller sees it.
const BLOCKED: Error = Error::InvalidRequest("the key has an envelope");

struct Waiter {
    id: RequestId,
    submitted_at: Timestamp,
    /// Wakes a batch. A single write has none, and is started again.
    sender: Option<oneshot::Sender<Result<(), Error>>>,
}

/// The wait of a task for one undecided batch.
struct BatchWait {
    id: BatchId,
    started_at: Timestamp,
    /// The shortest of all requests that have waited for this batch, if any has.
    abort_timeout: Option<Duration>,
}

pub(super) struct BlockedWrites {
    context: Rc<Context>,
    settler: Rc<Settler>,
    /// Each key has a task. Its oldest request is first.
    queues: RefCell<FxHashMap<Bytes, VecDeque<Waiter>>>,
}

deref_to_context!(BlockedWrites);

impl BlockedWrites {
    pub(super) fn start(context: Rc<Context>, settler: Rc<Settler>) -> Rc<Self> {
        let blocked = Rc::new(Self { context, settler, queues: RefCell::default() });
        blocked.spawner.spawn(blocked.clone().receive_writes());
        blocked.spawner.spawn(blocked.clone().receive_abandoned_keys());
        blocked
    }

    /// Returns whether a request of this worker waits for `key`.
    pub(super) fn has_waiter(&self, key: &[u8]) -> bool {
        self.queues.borrow().get(key).is_some_and(|queue| !queue.is_empty())
    }

    /// Runs `prepare` as a step of `batch`. Returns `None` if its key has an envelope.
    pub(super) async fn run_prepare(
        &self,
        prepare: Write,
        batch: RequestId,
    ) -> Result<Option<Response>, Error> {
        self.fabric.delay_step().await;
        match self.worker.pending.run_step(prepare, Some(batch)).await {
            Err(BLOCKED) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Waits until `key` has been without an envelope, and `batch` is the oldest that waits for it.
    pub(super) async fn wait_for_key(
        self: &Rc<Self>,
        key: &[u8],
        batch: RequestId,
    ) -> Result<(), Error> {
        let (sender, receiver) = oneshot::channel();
        self.add_waiter(key, batch, Some(sender));
        receiver.await.unwrap_or(Err(Error::NotApplied(Cause::Timeout)))
    }

    async fn receive_writes(self: Rc<Self>) {
        let pending = &self.worker.pending;
        loop {
            for id in self.blocked_writes.take_items().await {
                pending.mark_waiting(id);
                let Some(write) = pending.get_write(id) else { continue };
                self.fabric.count_event("write_blocked_by_batch");
                if write.condition == Condition::BatchStep(BatchStep::Prepare) {
                    drop(write);
                    pending.complete(id, Err(BLOCKED), None);
                } else {
                    self.add_waiter(&write.key, id, None);
                }
            }
        }
    }

    fn add_waiter(
        self: &Rc<Self>,
        key: &[u8],
        id: RequestId,
        sender: Option<oneshot::Sender<Result<(), Error>>>,
    ) {
        let Some(submitted_at) = self.worker.pending.get_submission_time(id) else { return };
        self.watch_key(key);
        self.with_queue(key, |queue| {
            let index = queue.partition_point(|other| other.submitted_at <= submitted_at);
            queue.insert(index, Waiter { id, submitted_at, sender });
        });
    }

    async fn receive_abandoned_keys(self: Rc<Self>) {
        loop {
            for key in self.abandoned_keys.take_items().await {
                if self.queues.borrow().len() < MAX_ABANDONED_KEYS && !self.is_closing.get() {
                    self.watch_key(&key);
                }
            }
        }
    }

    fn watch_key(self: &Rc<Self>, key: &[u8]) {
        self.queues.borrow_mut().entry(copy_bytes(key)).or_insert_with(|| {
            self.spawner.spawn(self.clone().unblock_key(copy_bytes(key)));
            VecDeque::new()
        });
    }

    fn with_queue<T>(&self, key: &[u8], access: impl FnOnce(&mut VecDeque<Waiter>) -> T) -> T {
        access(self.queues.borrow_mut().get_mut(key).expect("the key has a task"))
    }

    async fn unblock_key(self: Rc<Self>, key: Bytes) {
        let (pending, mut wait) = (&self.worker.pending, None);
        loop {
            let result = self.settle_key(&key, &mut wait).await;
            let outlasts_waiters = result == Ok(false)
                && wait.as_ref().is_some_and(|wait| wait.abort_timeout.is_some());
            match result {
                Ok(true) => self.resume_writes(&key),
                Ok(false) => {}
                Err(Error::OutcomeUnknown(_)) => self.session.back_off(0).await,
                Err(error) if error.get_cause().is_timeout() => {}
                Err(error) => {
                    for waiter in self.with_queue(&key, std::mem::take) {
                        match waiter.sender {
                            Some(sender) => _ = sender.send(Err(error.clone())),
                            None => pending.complete(waiter.id, Err(error.clone()), None),
                        }
                    }
                }
            }
            self.with_queue(&key, |queue| queue.retain(|it| pending.is_pending(it.id)));
            if !outlasts_waiters && self.with_queue(&key, |queue| queue.is_empty()) {
                self.queues.borrow_mut().remove(&key);
                return;
            }
        }
    }

    /// Returns whether `key` has been without an envelope. Otherwise it has aborted its batch or slept. `wait`
    /// is that of the previous call.
    async fn settle_key(&self, key: &[u8], wait: &mut Option<BatchWait>) -> Result<bool, Error> {
        let Some(batch) = self.settler.settle_key(key).await? else { return Ok(true) };
        let now = self.fabric.get_time();
        wait.take_if(|wait| wait.id != batch.id);
        let wait =
            wait.get_or_insert(BatchWait { id: batch.id, started_at: now, abort_timeout: None });
        wait.abort_timeout =
            wait.abort_timeout.into_iter().chain(self.get_abort_timeout(key)).min();
        let wait_time = now - wait.started_at;
        if self.should_abort(&batch, wait.abort_timeout.is_some_and(|it| wait_time >= it)).await {
            self.settler.decide_batch(&batch.anchor, batch.id).await?;
            self.settler.settle_key(key).await.map(|batch| batch.is_none())
        } else {
            self.fabric.sleep((wait_time / POLL_DIVISOR).min(ABORT_TIMEOUT / 20)).await;
            Ok(false)
        }
    }

    async fn should_abort(&self, batch: &UndecidedBatch, is_overdue: bool) -> bool {
        if !self.session.directory.check_live(batch.id.lease).await {
            self.fabric.count_event("batch_of_ended_lease_aborted");
        } else if is_overdue {
            self.fabric.count_event("overdue_batch_aborted");
        } else {
            return false;
        }
        true
    }

    /// Returns how long the waiters for `key` wait for the batch of a live lease. Overlapping batches queue behind each
    /// other with their lower keys held, so among them a long wait is no sign of a slow owner.
    fn get_abort_timeout(&self, key: &[u8]) -> Option<Duration> {
        let get_timeout = |waiter: &Waiter| match waiter.sender {
            Some(_) => ABORT_TIMEOUT.max(self.worker.options.timeout / 2),
            // A drain waits for this step of a range delete or a load, and has stopped the steps of the batch.
            None if self.is_draining.get() && self.worker.pending.is_step(waiter.id) => {
                Duration::ZERO
            }
            None => ABORT_TIMEOUT,
        };
        self.with_queue(key, |queue| queue.iter().map(get_timeout).min())
    }

    /// Starts the single writes to `key` again, and then the oldest batch, which would block all others.
    fn resume_writes(&self, key: &[u8]) {
        let pending = &self.worker.pending;
        self.with_queue(key, |queue| {
            // An attempt that has been aborted leaves its request pending.
            let has_left = |it: &Waiter| it.sender.as_ref().is_some_and(|it| it.is_canceled());
            queue.retain(|waiter| pending.is_pending(waiter.id) && !has_left(waiter));
            queue
                .iter()
                .filter(|it| it.sender.is_none())
                .for_each(|it| pending.resume_write(it.id));
            queue.retain(|waiter| waiter.sender.is_some());
            if let Some(sender) = queue.pop_front().and_then(|waiter| waiter.sender) {
                _ = sender.send(Ok(()));
            }
        });
    }
}
