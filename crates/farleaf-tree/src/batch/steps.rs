//! The attempts that consist of single writes. They work on any keys, also on those that other workers hold.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{Permit, SeededBug, Semaphore, Timestamp};
use futures::future::{join_all, try_join};

use super::blocked::BlockedWrites;
use super::cleanup::StoppedAttempt;
use super::evaluation::{Change, DecidedValues};
use super::group::{BatchResults, Group};
use super::settlement::{Settler, create_replacement, create_settling_step, is_applied};
use crate::context::{Context, deref_to_context};
use crate::entries::Effect;
use crate::format::envelope::{Envelope, EnvelopeKind, encode_keys};
use crate::key::copy_bytes;
use crate::pending::RequestId;
use crate::read::EnvelopeReader;
use crate::request::{
    BatchId, BatchStep, Bytes, Cause, Condition, Error, MAX_VALUE_BYTES, Response, Write,
};

/// For this long after a conflict, the stages of all batches grow by `STAGE_GROWTH` from one key on. That bounds the
/// intents that are withdrawn again. Otherwise all keys after the anchor are one stage.
const CONFLICT_MEMORY: Duration = Duration::from_millis(100);
const STAGE_GROWTH: usize = 4;
/// An attempt that waits for a key notices the failure of its request within this time, and frees its lower keys.
const REQUEST_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// Bounds the previous values of one attempt, and of all attempts that have looked their lengths up.
const MAX_PREVIOUS_BYTES: usize = 32 << 20;
/// Bounds those of the other attempts, which count the largest value for each key.
const MAX_UNMEASURED_BYTES: usize = 8 << 20;

pub(super) struct StepWriter {
    context: Rc<Context>,
    pub(super) settler: Rc<Settler>,
    blocked: Rc<BlockedWrites>,
    measured_permits: Rc<Semaphore>,
    unmeasured_permits: Rc<Semaphore>,
    /// When a batch has last met the envelope of another.
    contended_at: Cell<Option<Timestamp>>,
}

deref_to_context!(StepWriter);

/// One run of a group by single writes, under an id of its own.
struct Attempt<'a> {
    owner: &'a StepWriter,
    group: &'a Group,
    /// The steps before the commit fail with this request.
    request: RequestId,
    id: BatchId,
    /// The first is the anchor.
    keys: &'a [Bytes],
    /// The encoded list of the anchor alone.
    anchor_list: Vec<u8>,
    anchor_state: Cell<AnchorState>,
}

/// What an attempt knows of the step that stores its pending envelope.
#[derive(Clone, Copy, PartialEq)]
enum AnchorState {
    NotApplied,
    Unknown,
    Applied,
}

/// Why an attempt has ended without a known decision of its owner.
pub(super) enum Interruption {
    /// Another attempt may commit the batches that are still pending.
    Aborted,
    /// It never commits, and the batch that has caused the error would fail again.
    Failed(Error),
}

impl From<Error> for Interruption {
    /// Returns the consequence of the `error` of a step before the commit.
    fn from(error: Error) -> Self {
        match error {
            Error::OutcomeUnknown(Cause::HolderFailed) => Self::Aborted,
            Error::OutcomeUnknown(cause) => Self::Failed(Error::NotApplied(cause)),
            error => Self::Failed(error),
        }
    }
}

impl StepWriter {
    /// Also starts the tasks of the writes that batches block.
    pub(super) fn start(context: Rc<Context>, reader: EnvelopeReader) -> Self {
        let settler = Settler::new(context.clone(), reader);
        let blocked = BlockedWrites::start(context.clone(), settler.clone());
        Self {
            context,
            settler,
            blocked,
            measured_permits: Semaphore::new(MAX_PREVIOUS_BYTES),
            unmeasured_permits: Semaphore::new(MAX_UNMEASURED_BYTES),
            contended_at: Cell::default(),
        }
    }

    pub(super) fn expects_conflict(&self) -> bool {
        self.contended_at.get().is_some_and(|time| self.fabric.get_time() < time + CONFLICT_MEMORY)
    }

    /// Reserves the memory for the previous values of `keys`, which an attempt keeps and copies into its envelopes.
    /// It looks their lengths up, unless the largest values would fit.
    pub(super) async fn reserve_memory(&self, keys: &[Bytes]) -> Result<Permit, Error> {
        let max_bytes = keys.len() * MAX_VALUE_BYTES;
        if max_bytes <= MAX_UNMEASURED_BYTES
            && let Some(permit) = self.unmeasured_permits.try_acquire(max_bytes)
        {
            return Ok(permit);
        }
        let lengths = join_all(keys.iter().map(|key| self.settler.reader.measure_value(key))).await;
        let byte_count = lengths.into_iter().sum();
        if byte_count > MAX_PREVIOUS_BYTES {
            return Err(Error::InvalidRequest(
                "the keys of the batch have more than 32 MiB of values",
            ));
        }
        Ok(self.measured_permits.acquire(byte_count).await)
    }

    /// Runs an attempt by single writes, and removes its envelopes. An error fails the batch of a group of one.
    pub(super) async fn run_attempt(&self, group: &Group, id: BatchId) -> Result<(), Interruption> {
        let (request, keys) = (group.get_newest_request(), &*group.keys);
        let Some(anchor) = keys.first() else {
            group.complete_batches(group.evaluate_batches(Vec::new()).0);
            return Ok(());
        };
        let anchor_list = encode_keys([&anchor[..]]);
        let anchor_state = Cell::new(AnchorState::NotApplied);
        let attempt = Attempt { owner: self, group, request, id, keys, anchor_list, anchor_state };
        let result = match attempt.decide_batch().await {
            Ok(values) if attempt.unwrap_values(&values).await.is_ok() => return Ok(()),
            result => result.map(drop),
        };
        group.unseal_batches();
        if let (Err(Interruption::Failed(error)), [_]) = (&result, &group.requests[..]) {
            group.fail_batch(request, error.clone());
        }
        if attempt.anchor_state.get() != AnchorState::NotApplied {
            let is_anchor_in_flight = attempt.anchor_state.get() == AnchorState::Unknown;
            let stopped = StoppedAttempt { id, keys, anchor_index: 0, is_anchor_in_flight };
            stopped.remove_envelopes(&self.settler).await;
        }
        result
    }
}

impl Attempt<'_> {
    /// Commits the batches, and completes them.
    async fn decide_batch(&self) -> Result<DecidedValues, Interruption> {
        let predicted = self.group.predict_changes();
        let previous = self.wrap_values(&predicted).await?;
        let (results, values) = self.group.evaluate_batches(previous);
        if results.is_empty() {
            return Err(Interruption::Aborted);
        }
        if values.needs_record(0) {
            self.correct_intents(&values, &predicted).await?;
        }
        self.commit_batch(&values, &results).await?;
        self.group.complete_batches(results);
        Ok(values)
    }

    /// Returns the previous values. No intent exists before the anchor has its envelope, or it would look aborted.
    ///
    /// It wraps the keys in ascending *stages*, each in parallel. It waits for a key only while it has no higher one,
    /// so batches cannot deadlock.
    async fn wrap_values(&self, changes: &[Change]) -> Result<Vec<Option<Bytes>>, Interruption> {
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
                let has_withdrawn = values.as_slice().iter().any(Option::is_some);
                self.withdraw_intents((previous.len() + 1..).zip(values)).await?;
                let confirm_pending =
                    async { if has_withdrawn { self.confirm_pending().await } else { Ok(()) } };
                try_join(confirm_pending, self.wait_for_key(previous.len())).await?;
                owner.contended_at.set(Some(owner.fabric.get_time()));
            }
            stage_size = match has_waited {
                true => 1,
                false if owner.expects_conflict() => stage_size * STAGE_GROWTH,
                false => key_count,
            };
        }
        Ok(previous)
    }

    /// Fails if the attempt has been aborted. A worker may then have read an intent that has since been withdrawn, in
    /// order to remove it. In a holder of an earlier release that removal would match a new intent with the same id.
    async fn confirm_pending(&self) -> Result<(), Interruption> {
        if self.owner.fabric.has_bug(SeededBug("restore-stale-value"))
            || self.owner.settler.check_pending(&self.keys[0], self.id).await?
        {
            return Ok(());
        }
        self.owner.fabric.count_event("abort_noticed_after_withdrawal");
        Err(Interruption::Aborted)
    }

    /// Waits for the key at `index`, for as long as the request is pending. A batch whose lease has ended may block
    /// all later keys too, which would take one wait each.
    async fn wait_for_key(&self, index: usize) -> Result<(), Interruption> {
        let StepWriter { blocked, settler, context, .. } = self.owner;
        let (fabric, worker) = (&context.fabric, &context.worker);
        let abandoned_count = settler.abandoned_count.get();
        let mut wait = pin!(async {
            blocked.wait_for_key(&self.keys[index], self.request).await?;
            if settler.abandoned_count.get() != abandoned_count {
                Box::pin(settler.settle_abandoned_keys(&self.keys[index + 1..])).await;
            }
            Ok(())
        });
        while worker.pending.is_pending(self.request) {
            if let Some(result) = fabric.run_with_timeout(REQUEST_CHECK_INTERVAL, &mut wait).await {
                return result;
            }
        }
        Err(Error::NotApplied(Cause::Cancelled).into())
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
                .unwrap_value(&self.keys[index], BatchStep::Restore(self.id), value.as_deref())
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
            let result = self.owner.blocked.run_prepare(write, self.request).await;
            if index == 0 {
                self.anchor_state.set(match &result {
                    Ok(Some(response)) if is_applied(response) => AnchorState::Applied,
                    Err(error) if error.may_have_applied() => AnchorState::Unknown,
                    _ => AnchorState::NotApplied,
                });
            }
            match result? {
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

    /// Returns the step that replaces an envelope of this attempt with another.
    fn create_rewrite_step(&self) -> BatchStep {
        BatchStep::Replace { id: self.id, is_committed: false, is_envelope: true }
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
            let write = create_replacement(&self.keys[index], self.create_rewrite_step(), intent);
            let response = self.run_step(write).await?;
            is_applied(&response).then_some(()).ok_or(Interruption::Aborted)
        };
        let indexes = (1..changes.len()).filter(|&index| changes[index] != predicted[index]);
        join_all(indexes.map(correct_intent)).await.into_iter().collect()
    }

    /// Replaces the pending envelope. A batch that changes nothing does so too, since that proves that it has had all
    /// of its envelopes at one moment.
    async fn commit_batch(
        &self,
        values: &DecidedValues,
        results: &BatchResults,
    ) -> Result<(), Interruption> {
        let (pending, fabric) = (&self.owner.worker.pending, &self.owner.fabric);
        fabric.delay_step().await;
        self.group.begin_commit(results).then_some(()).ok_or(Interruption::Aborted)?;
        let record = values.encode_record(self.id, self.keys, 0);
        let step = match (&record, &values.changes[0]) {
            (Some(_), _) => self.create_rewrite_step(),
            (None, Change::Value(_)) => BatchStep::Commit(self.id),
            (None, Change::None) => BatchStep::Restore(self.id),
        };
        let value = record.map(Bytes::from_vec).or_else(|| values.get_value(0).map(copy_bytes));
        let commit = create_replacement(&self.keys[0], step, value);
        let parents = results.iter().map(|it| it.request).filter(|&it| pending.is_pending(it));
        let interruption = match pending.run_step(commit, parents).await {
            Ok(response) if is_applied(&response) => return Ok(()),
            Ok(_) if fabric.has_bug(SeededBug("commit-aborted-batch")) => return Ok(()),
            Ok(_) => Interruption::Aborted,
            Err(error) => {
                // A batch without a change runs again, whatever becomes of the others.
                for result in results.iter().filter(|it| it.has_change && error.may_have_applied())
                {
                    self.group.fail_batch(result.request, error.clone());
                }
                Interruption::from(error)
            }
        };
        self.group.cancel_commit(results);
        Err(interruption)
    }

    /// Runs a step that fails with the request.
    async fn run_step(&self, write: Write) -> Result<Response, Error> {
        self.owner.fabric.delay_step().await;
        self.owner.worker.pending.run_step(write, Some(self.request)).await
    }

    /// Settles an attempt whose `values` are known.
    async fn unwrap_values(&self, values: &DecidedValues) -> Result<(), Error> {
        let unwrap_value = async |index: usize| {
            let (key, value) = (&self.keys[index], values.get_value(index));
            let step = create_settling_step(self.id, index == 0);
            self.owner.settler.unwrap_value(key, step, value).await.map(drop)
        };
        let results = join_all((1..self.keys.len()).map(unwrap_value)).await;
        results.into_iter().collect::<Result<(), _>>()?;
        if values.needs_record(0) { unwrap_value(0).await } else { Ok(()) }
    }
}
