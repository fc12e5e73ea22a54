//! The steps of the batches of this worker.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{Notify, SeededBug, Semaphore, Timestamp};
use futures::future::join_all;

use super::blocked::BlockedWrites;
use super::evaluation::{Change, evaluate_batch, list_keys, predict_changes};
use super::settlement::{Settler, create_replacement, is_applied};
use crate::context::{Context, deref_to_context};
use crate::entries::Effect;
use crate::format::envelope::{Envelope, EnvelopeKind, encode_keys};
use crate::key::copy_bytes;
use crate::pending::RequestId;
use crate::read::EnvelopeReader;
use crate::request::{
    BatchId, BatchOutcome, BatchStep, Bytes, Cause, Condition, Error, Request, Response, Write,
    WriteBatch,
};

/// Bounds the keys of the running batches, and so their steps, which pass the requests that wait for admission.
const MAX_RUNNING_KEYS: usize = 4096;
/// After this many failures, the envelopes of an attempt are left to whoever meets them. Batches on an unreadable
/// leaf would otherwise keep all permits.
const MAX_REMOVAL_COUNT: usize = 3;
/// For this long after a conflict, the stages of all batches grow by `STAGE_GROWTH` from one key on. That bounds the
/// intents that are withdrawn again. Otherwise all keys after the anchor are one stage.
const CONFLICT_MEMORY: Duration = Duration::from_millis(100);
const STAGE_GROWTH: usize = 4;

pub(crate) struct BatchOwner {
    context: Rc<Context>,
    settler: Rc<Settler>,
    blocked: Rc<BlockedWrites>,
    key_permits: Rc<Semaphore>,
    attempt_count: Cell<u64>,
    /// When a batch has last met the envelope of another.
    contended_at: Cell<Option<Timestamp>>,
    running_count: Cell<usize>,
    batch_finished: Notify,
}

deref_to_context!(BatchOwner);

/// One run of a request, under an id of its own.
struct Attempt<'a> {
    owner: &'a BatchOwner,
    request: RequestId,
    id: BatchId,
    /// The first is the anchor.
    keys: &'a [Bytes],
    /// The encoded list of the anchor alone.
    anchor_list: Vec<u8>,
}

/// The values of the keys of an attempt that is decided.
struct DecidedValues {
    previous: Vec<Option<Bytes>>,
    changes: Vec<Change>,
}

/// Why an attempt has ended without a known decision of its owner.
enum Interruption {
    /// It never commits, and another attempt may.
    Aborted,
    Failed(Error),
}

impl Interruption {
    /// Returns the consequence of the `error` of a step before the commit.
    fn from_step_error(error: Error) -> Self {
        match error {
            Error::OutcomeUnknown(Cause::HolderFailed) => Self::Aborted,
            Error::OutcomeUnknown(cause) => Self::Failed(Error::NotApplied(cause)),
            error => Self::Failed(error),
        }
    }
}

impl BatchOwner {
    /// Also starts the tasks of the writes that batches block.
    pub(crate) fn start(context: Rc<Context>, reader: EnvelopeReader) -> Rc<Self> {
        let settler = Settler::new(context.clone(), reader);
        let blocked = BlockedWrites::start(context.clone(), settler.clone());
        let (attempt_count, running_count, batch_finished) = Default::default();
        let key_permits = Semaphore::new(MAX_RUNNING_KEYS);
        Rc::new(Self {
            context,
            settler,
            blocked,
            key_permits,
            attempt_count,
            contended_at: Cell::default(),
            running_count,
            batch_finished,
        })
    }

    pub(crate) fn start_batch(self: &Rc<Self>, request: RequestId) {
        // Batches that counted as running writes could keep their own steps from being admitted.
        self.worker.pending.mark_waiting(request);
        self.running_count.update(|count| count + 1);
        let owner = self.clone();
        self.spawner.spawn(async move {
            owner.admit_batch(request).await;
            owner.running_count.update(|count| count - 1);
            owner.batch_finished.notify_all();
        });
    }

    /// Waits until every batch is settled.
    pub(crate) async fn wait_until_idle(&self) {
        self.batch_finished.wait_until(|| self.running_count.get() == 0).await;
    }

    fn expects_conflict(&self) -> bool {
        self.contended_at.get().is_some_and(|time| self.fabric.get_time() < time + CONFLICT_MEMORY)
    }

    /// Calls `read` with the batch of `request`, unless that has timed out.
    fn with_batch<T>(&self, request: RequestId, read: impl FnOnce(&WriteBatch) -> T) -> Option<T> {
        match &*self.worker.pending.get_request(request)? {
            Request::Batch(batch) => Some(read(batch)),
            _ => None,
        }
    }

    async fn admit_batch(&self, request: RequestId) {
        let pending = &self.worker.pending;
        let Some(keys) = self.with_batch(request, list_keys) else { return };
        if keys.is_empty() {
            return self.complete_batch(request, BatchOutcome { applied: true, results: vec![] });
        }
        let _permit = match self.key_permits.try_acquire(keys.len()) {
            Some(permit) => permit,
            None => {
                let permit = self.key_permits.acquire(keys.len()).await;
                // In an overload, every batch would otherwise start too late to commit.
                if pending.get_time_to_half_timeout(request).is_none_or(|time| time.is_zero()) {
                    return pending.fail(request, Cause::Overloaded);
                }
                permit
            }
        };
        while pending.is_pending(request) && !Box::pin(self.run_attempt(request, &keys)).await {
            self.fabric.count_event("batch_retried");
        }
    }

    fn complete_batch(&self, request: RequestId, outcome: BatchOutcome) {
        self.worker.pending.complete(request, Ok(Response::Batch(outcome)), None);
    }

    /// Returns whether `request` has its result.
    async fn run_attempt(&self, request: RequestId, keys: &[Bytes]) -> bool {
        self.attempt_count.update(|count| count + 1);
        let id = BatchId { lease: self.session.get_lease_id(), sequence: self.attempt_count.get() };
        let anchor_list = encode_keys([&keys[0][..]]);
        let attempt = Attempt { owner: self, request, id, keys, anchor_list };
        let has_result = match attempt.decide_batch().await {
            Ok((outcome, values)) => {
                self.complete_batch(request, outcome);
                if attempt.unwrap_values(&values).await.is_ok() {
                    return true;
                }
                true
            }
            Err(Interruption::Aborted) => false,
            Err(Interruption::Failed(error)) => {
                self.worker.pending.complete(request, Err(error), None);
                true
            }
        };
        for _ in 0..MAX_REMOVAL_COUNT {
            if attempt.remove_envelopes().await.is_ok() {
                break;
            }
            self.session.back_off(u32::MAX).await;
        }
        has_result
    }
}

impl Attempt<'_> {
    async fn decide_batch(&self) -> Result<(BatchOutcome, DecidedValues), Interruption> {
        let (owner, keys) = (self.owner, self.keys);
        let predicted = owner.with_batch(self.request, |batch| predict_changes(batch, keys));
        let predicted = predicted.ok_or(Interruption::Aborted)?;
        let previous = self.wrap_values(&predicted).await.map_err(Interruption::from_step_error)?;
        let evaluation = owner.with_batch(self.request, |it| evaluate_batch(it, keys, &previous));
        let (outcome, changes) = evaluation.ok_or(Interruption::Aborted)?;
        let values = DecidedValues { previous, changes };
        if values.needs_record() {
            self.correct_intents(&values, &predicted).await?;
        }
        self.commit_batch(&values).await?;
        Ok((outcome, values))
    }

    /// Returns the previous values. No intent exists before the anchor has its envelope, or it would look aborted.
    ///
    /// It wraps the keys in ascending *stages*, each in parallel. It waits for a key only while it has no higher one,
    /// so batches cannot deadlock.
    async fn wrap_values(&self, changes: &[Change]) -> Result<Vec<Option<Bytes>>, Error> {
        let (owner, key_count) = (self.owner, self.keys.len());
        let mut previous = Vec::with_capacity(key_count);
        let is_parallel = owner.fabric.has_bug(SeededBug("intent-before-anchor"));
        let (mut stage_size, mut has_waited) = (if is_parallel { key_count } else { 1 }, false);
        while previous.len() < key_count {
            let (start, end) = (previous.len(), key_count.min(previous.len() + stage_size));
            // The older batches of this worker go first.
            let is_free = |&index: &usize| {
                (has_waited && index == start) || !owner.blocked.has_waiter(&self.keys[index])
            };
            let wraps = (start..end)
                .take_while(is_free)
                .map(|it| self.wrap_value(it, changes[it].get_effect()));
            let mut values =
                join_all(wraps).await.into_iter().collect::<Result<Vec<_>, _>>()?.into_iter();
            previous.extend(values.by_ref().map_while(|value| value));
            has_waited = previous.len() < end;
            if has_waited {
                owner.contended_at.set(Some(owner.fabric.get_time()));
                self.withdraw_intents((previous.len() + 1..).zip(values)).await?;
                owner.blocked.wait_for_key(&self.keys[previous.len()], self.request).await?;
            }
            stage_size = match has_waited {
                true => 1,
                false if owner.expects_conflict() => stage_size * STAGE_GROWTH,
                false => key_count,
            };
        }
        Ok(previous)
    }

    /// Restores the keys at the indexes of `values` that are wrapped.
    async fn withdraw_intents(
        &self,
        values: impl Iterator<Item = (usize, Option<Option<Bytes>>)>,
    ) -> Result<(), Error> {
        let withdraw_intent = async |(index, value): (usize, Option<Bytes>)| {
            self.owner.fabric.count_event("intent_withdrawn");
            self.owner
                .settler
                .unwrap_value(&self.keys[index], (self.id, false), value.as_deref())
                .await
                .map(drop)
        };
        let wrapped = values.filter_map(|(index, value)| Some((index, value?)));
        join_all(wrapped.map(withdraw_intent)).await.into_iter().collect()
    }

    /// Wraps the value of the key at `index` and returns it, unless that key has an envelope.
    async fn wrap_value(
        &self,
        index: usize,
        effect: Effect<'_>,
    ) -> Result<Option<Option<Bytes>>, Error> {
        let mut expected: Option<Bytes> = None;
        loop {
            let write = Write {
                key: copy_bytes(&self.keys[index]),
                value: Some(self.encode_envelope(index, effect, expected.as_deref())),
                condition: Condition::BatchStep(BatchStep::Prepare),
                return_previous: true,
            };
            match self.owner.blocked.run_prepare(write, self.request).await? {
                None => return Ok(None),
                Some(Response::Written { applied: true, previous, .. }) => {
                    return Ok(Some(previous));
                }
                Some(Response::Written { previous, .. }) => expected = previous,
                Some(response) => unreachable!("{response:?} does not answer a step"),
            }
        }
    }

    /// Returns the envelope of the key at `index` before the commit.
    fn encode_envelope(&self, index: usize, effect: Effect<'_>, previous: Option<&[u8]>) -> Bytes {
        let (kind, keys, effect) = match index {
            0 => (EnvelopeKind::Pending, &[][..], Effect::None),
            _ => (EnvelopeKind::Intent, &self.anchor_list[..], effect),
        };
        Bytes::from_vec(Envelope { kind, id: self.id, keys, effect, previous }.encode())
    }

    async fn correct_intents(
        &self,
        DecidedValues { previous, changes }: &DecidedValues,
        predicted: &[Change],
    ) -> Result<(), Interruption> {
        let correct_intent = async |index: usize| {
            self.owner.fabric.count_event("intent_corrected");
            let (effect, previous) = (changes[index].get_effect(), previous[index].as_deref());
            let intent = Some(self.encode_envelope(index, effect, previous));
            let write = create_replacement(&self.keys[index], (self.id, false), intent, true);
            let response = self.run_step(write).await.map_err(Interruption::from_step_error)?;
            is_applied(&response).then_some(()).ok_or(Interruption::Aborted)
        };
        let indexes = (1..changes.len()).filter(|&index| changes[index] != predicted[index]);
        join_all(indexes.map(correct_intent)).await.into_iter().collect()
    }

    /// Replaces the pending envelope. A batch that changes nothing does so too, since that proves that it has had all
    /// of its envelopes at one moment.
    async fn commit_batch(&self, values: &DecidedValues) -> Result<(), Interruption> {
        let (pending, fabric) = (&self.owner.worker.pending, &self.owner.fabric);
        let has_change = values.changes.iter().any(|change| *change != Change::None);
        if !pending.set_may_have_applied(self.request, has_change) {
            return Err(Interruption::Failed(Error::NotApplied(Cause::Timeout)));
        }
        let interruption = match self.run_step(self.create_commit(values)).await {
            Ok(response) if is_applied(&response) => return Ok(()),
            Ok(_) if fabric.has_bug(SeededBug("commit-aborted-batch")) => return Ok(()),
            Ok(_) => Interruption::Aborted,
            Err(error) if has_change && error.may_have_applied() => {
                return Err(Interruption::Failed(error));
            }
            Err(error) => Interruption::from_step_error(error),
        };
        _ = pending.set_may_have_applied(self.request, false);
        Err(interruption)
    }

    fn create_commit(&self, values: &DecidedValues) -> Write {
        let (anchor, value) = (&self.keys[0], values.get_value(0));
        if !values.needs_record() {
            return create_replacement(anchor, (self.id, false), value.map(copy_bytes), false);
        }
        // An intent that outlives the record is aborted, which is right for a key that does not change.
        let changed = (1..self.keys.len()).filter(|&index| values.changes[index] != Change::None);
        let record = Envelope {
            kind: EnvelopeKind::Committed,
            id: self.id,
            keys: &encode_keys(changed.map(|index| &self.keys[index][..])),
            effect: Effect::for_value(value),
            previous: None,
        };
        create_replacement(anchor, (self.id, false), Some(record.encode().into()), true)
    }

    /// Runs a step that fails with the request.
    async fn run_step(&self, write: Write) -> Result<Response, Error> {
        self.owner.worker.pending.run_step(write, Some(self.request)).await
    }

    /// Settles an attempt whose `values` are known.
    async fn unwrap_values(&self, values: &DecidedValues) -> Result<(), Error> {
        let unwrap_value = async |index: usize| {
            let (key, value) = (&self.keys[index], values.get_value(index));
            self.owner.settler.unwrap_value(key, (self.id, index == 0), value).await.map(drop)
        };
        let results = join_all((1..self.keys.len()).map(unwrap_value)).await;
        results.into_iter().collect::<Result<(), _>>()?;
        if values.needs_record() { unwrap_value(0).await } else { Ok(()) }
    }

    /// Aborts or settles an attempt in any state.
    async fn remove_envelopes(&self) -> Result<(), Error> {
        let settler = &self.owner.settler;
        settler.decide_batch(&self.keys[0], self.id).await?;
        let removals = self.keys[1..].iter().map(|key| settler.settle_intent(key, self.id, false));
        join_all(removals).await.into_iter().collect()
    }
}

impl DecidedValues {
    fn get_value(&self, index: usize) -> Option<&[u8]> {
        self.changes[index].apply_to(&self.previous[index])
    }

    /// Returns whether a key other than the anchor changes.
    fn needs_record(&self) -> bool {
        self.changes[1..].iter().any(|change| *change != Change::None)
    }
}
