//! The writes that an envelope blocks. One task per key waits for the decision of its batch, and settles it.
//!
//! The task aborts a batch whose lease has ended, or that stays undecided for too long. A batch waits for its anchor
//! without any envelope, and for its other keys with one on the anchor. So the batches of a deadlock have distinct
//! anchors, and one of them waits for a batch with a higher anchor. It aborts that batch after a shorter wait.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::Timestamp;
use rustc_hash::FxHashMap;

use super::settlement::{Settler, UndecidedBatch};
use crate::context::{Context, deref_to_context};
use crate::format::envelope::Envelope;
use crate::key::copy_bytes;
use crate::pending::RequestId;
use crate::request::{BatchId, BatchStep, Bytes, Condition, Error, Request, Response, Write};

/// A write waits this long for the batch of a live lease, which leaves it as long again within the 2 s of a takeover.
const ABORT_TIMEOUT: Duration = Duration::from_secs(1);
/// A batch that waits for no other takes about half as many frames in a row.
const DEADLOCK_FRAMES: u32 = 32;
/// With this many keys, those for which no write waits are ignored.
const MAX_ABANDONED_KEYS: usize = 1024;

struct BlockedWrite {
    id: RequestId,
    submitted_at: Timestamp,
    is_prepare: bool,
    /// The anchor of its batch, if it prepares an intent.
    anchor: Option<Bytes>,
}

pub(super) struct BlockedWrites {
    context: Rc<Context>,
    settler: Rc<Settler>,
    /// Each key has a task. Its oldest request is first.
    queues: RefCell<FxHashMap<Bytes, VecDeque<BlockedWrite>>>,
}

deref_to_context!(BlockedWrites);

impl BlockedWrites {
    pub(super) fn start(context: Rc<Context>, settler: Rc<Settler>) -> Rc<Self> {
        let blocked = Rc::new(Self { context, settler, queues: RefCell::default() });
        blocked.spawner.spawn(blocked.clone().receive_writes());
        blocked.spawner.spawn(blocked.clone().receive_abandoned_keys());
        blocked
    }

    /// Runs `prepare` as a step of `parent`, behind the older batches that wait for its key.
    pub(super) async fn run_prepare(
        self: &Rc<Self>,
        prepare: Write,
        parent: RequestId,
    ) -> Result<Response, Error> {
        let is_blocked = self.queues.borrow().contains_key(&prepare.key);
        let (id, result) = self.worker.pending.add_step(Request::Write(prepare), Some(parent));
        id.inspect(|&id| {
            if is_blocked { self.add_write(id) } else { self.worker.pending.resume_write(id) }
        });
        result.await
    }

    async fn receive_writes(self: Rc<Self>) {
        loop {
            self.blocked_writes.take_items().await.into_iter().for_each(|id| self.add_write(id));
        }
    }

    fn add_write(self: &Rc<Self>, id: RequestId) {
        let pending = &self.worker.pending;
        pending.mark_waiting(id);
        let Some((write, submitted_at)) = pending.get_write(id).zip(pending.get_origin_time(id))
        else {
            return;
        };
        self.fabric.count_event("write_blocked_by_batch");
        let is_prepare = write.condition == Condition::BatchStep(BatchStep::Prepare);
        let anchor = write.value.as_deref().filter(|_| is_prepare).and_then(Envelope::find_anchor);
        self.watch_key(&write.key);
        self.with_queue(&write.key, |queue| {
            let index = queue.partition_point(|other| other.submitted_at <= submitted_at);
            queue.insert(
                index,
                BlockedWrite { id, submitted_at, is_prepare, anchor: anchor.map(copy_bytes) },
            );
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

    fn with_queue<T>(
        &self,
        key: &[u8],
        access: impl FnOnce(&mut VecDeque<BlockedWrite>) -> T,
    ) -> T {
        access(self.queues.borrow_mut().get_mut(key).expect("the key has a task"))
    }

    async fn unblock_key(self: Rc<Self>, key: Bytes) {
        let (pending, mut wait) = (&self.worker.pending, None);
        loop {
            match self.settle_key(&key, &mut wait).await {
                Ok(true) => self.resume_writes(&key),
                Ok(false) => {}
                Err(Error::OutcomeUnknown(_)) => self.session.back_off(0).await,
                Err(error) if error.get_cause().is_timeout() => {}
                Err(error) => self.with_queue(&key, |queue| {
                    queue.drain(..).for_each(|it| pending.complete(it.id, Err(error.clone()), None))
                }),
            }
            self.with_queue(&key, |queue| queue.retain(|it| pending.is_pending(it.id)));
            if self.with_queue(&key, |queue| queue.is_empty()) {
                self.queues.borrow_mut().remove(&key);
                return;
            }
        }
    }

    /// Returns whether `key` has been without an envelope. Otherwise it has aborted its batch or slept. `wait`
    /// is the undecided batch of the previous call, the time of its discovery, and the number of sleeps since.
    async fn settle_key(
        &self,
        key: &[u8],
        wait: &mut Option<(BatchId, Timestamp, u32)>,
    ) -> Result<bool, Error> {
        let Some(batch) = self.settler.settle_key(key).await? else { return Ok(true) };
        let now = self.fabric.get_time();
        wait.take_if(|(id, ..)| *id != batch.id);
        let (_, started_at, sleep_count) = wait.get_or_insert((batch.id, now, 0));
        if self.should_abort(key, &batch, now - *started_at).await {
            self.settler.decide_batch(&batch.anchor, batch.id).await?;
            self.settler.settle_key(key).await.map(|batch| batch.is_none())
        } else {
            *sleep_count += 1;
            self.session.back_off(*sleep_count / 2).await;
            Ok(false)
        }
    }

    async fn should_abort(&self, key: &[u8], batch: &UndecidedBatch, wait_time: Duration) -> bool {
        let has_priority =
            |write: &BlockedWrite| write.anchor.as_ref().is_some_and(|it| *it < batch.anchor);
        if !self.session.directory.check_live(batch.id.lease).await {
            self.fabric.count_event("batch_of_ended_lease_aborted");
        } else if wait_time >= ABORT_TIMEOUT {
            self.fabric.count_event("overdue_batch_aborted");
        } else if wait_time
            >= (self.fabric.get_frame_round_trip() + self.fabric.get_pace()) * DEADLOCK_FRAMES
            && self.with_queue(key, |queue| queue.iter().any(has_priority))
        {
            self.fabric.count_event("deadlocked_batch_aborted");
        } else {
            return false;
        }
        true
    }

    /// Starts the single writes to `key` again, and then the oldest batch, which would block all others.
    fn resume_writes(&self, key: &[u8]) {
        let pending = &self.worker.pending;
        self.with_queue(key, |queue| {
            queue.retain(|write| pending.is_pending(write.id));
            queue.iter().filter(|it| !it.is_prepare).for_each(|it| pending.resume_write(it.id));
            queue.retain(|write| write.is_prepare);
            queue.pop_front().inspect(|write| pending.resume_write(write.id));
        });
    }
}
