//! The attempts that consist of single writes. They work on any keys, also on those that other workers hold.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{SeededBug, Timestamp};
use futures::future::join_all;

use super::blocked::BlockedWrites;
use super::evaluation::{Change, DecidedValues};
use super::group::{BatchResults, Group};
use super::settlement::{Settler, create_replacement, is_applied};
use crate::context::{Context, deref_to_context};
use crate::entries::Effect;
use crate::format::envelope::{Envelope, EnvelopeKind, encode_keys};
use crate::key::copy_bytes;
use crate::pending::RequestId;
use crate::read::EnvelopeReader;
use crate::request::{BatchId, BatchStep, Bytes, Cause, Condition, Error, Response, Write};

/// After this many failures, the envelopes of an attempt are left to whoever meets them. Batches on an unreadable
/// leaf would otherwise keep all permits.
const MAX_REMOVAL_COUNT: usize = 3;
/// For this long after a conflict, the stages of all batches grow by `STAGE_GROWTH` from one key on. That bounds the
/// intents that are withdrawn again. Otherwise all keys after the anchor are one stage.
const CONFLICT_MEMORY: Duration = Duration::from_millis(100);
const STAGE_GROWTH: usize = 4;

pub(super) struct StepWriter {
    context: Rc<Context>,
    settler: Rc<Settler>,
    blocked: Rc<BlockedWrites>,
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
}

/// Why an attempt has ended without a known decision of its owner.
pub(super) enum Interruption {
    /// Another attempt may commit the batches that are still pending.
    Aborted,
    /// It never commits, and the batch that has caused the error would fail again.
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

impl StepWriter {
    /// Also starts the tasks of the writes that batches block.
    pub(super) fn start(context: Rc<Context>, reader: EnvelopeReader) -> Self {
        let settler = Settler::new(context.clone(), reader);
        let blocked = BlockedWrites::start(context.clone(), settler.clone());
        Self { context, settler, blocked, contended_at: Cell::default() }
    }

    pub(super) fn expects_conflict(&self) -> bool {
        self.contended_at.get().is_some_and(|time| self.fabric.get_time() < time + CONFLICT_MEMORY)
    }

    /// Runs an attempt by single writes, and removes its envelopes. An error fails the batch of a group of one.
    pub(super) async fn run_attempt(&self, group: &Group, id: BatchId) -> Result<(), Interruption> {
        let (request, keys) = (group.get_newest_request(), &*group.keys);
        let Some(anchor) = keys.first() else {
            group.complete_batches(group.evaluate_batches(Vec::new()).0);
            return Ok(());
        };
        let anchor_list = encode_keys([&anchor[..]]);
        let attempt = Attempt { owner: self, group, request, id, keys, anchor_list };
        let result = match attempt.decide_batch().await {
            Ok(values) if attempt.unwrap_values(&values).await.is_ok() => return Ok(()),
            result => result.map(drop),
        };
        if let (Err(Interruption::Failed(error)), [_]) = (&result, &group.requests[..]) {
            group.fail_batch(request, error.clone());
        }
        self.remove_envelopes(id, keys, 0).await;
        result
    }

    /// Aborts or settles the attempt `id` in any state. Its owner must have stopped it.
    pub(super) async fn remove_envelopes(&self, id: BatchId, keys: &[Bytes], anchor_index: usize) {
        let try_removal = async || {
            self.settler.decide_batch(&keys[anchor_index], id).await?;
            let others = keys.iter().filter(|key| **key != keys[anchor_index]);
            let results = join_all(others.map(|key| self.settler.settle_intent(key, id, false)));
            results.await.into_iter().collect::<Result<(), _>>()
        };
        for _ in 0..MAX_REMOVAL_COUNT {
            if try_removal().await.is_ok() {
                break;
            }
            self.session.back_off(u32::MAX).await;
        }
    }
}

impl Attempt<'_> {
    /// Commits the batches, and completes them.
    async fn decide_batch(&self) -> Result<DecidedValues, Interruption> {
        let predicted = self.group.predict_changes();
        let previous = self.wrap_values(&predicted).await.map_err(Interruption::from_step_error)?;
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
    async fn commit_batch(
        &self,
        values: &DecidedValues,
        results: &BatchResults,
    ) -> Result<(), Interruption> {
        let (pending, fabric) = (&self.owner.worker.pending, &self.owner.fabric);
        self.group.begin_commit(results).then_some(()).ok_or(Interruption::Aborted)?;
        let record = values.encode_record(self.id, self.keys, 0);
        let is_record = record.is_some();
        let value = record.map(Bytes::from_vec).or_else(|| values.get_value(0).map(copy_bytes));
        let commit = create_replacement(&self.keys[0], (self.id, false), value, is_record);
        let parents = results.iter().map(|result| result.request);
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
                Interruption::from_step_error(error)
            }
        };
        self.group.cancel_commit(results);
        Err(interruption)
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
        if values.needs_record(0) { unwrap_value(0).await } else { Ok(()) }
    }
}
