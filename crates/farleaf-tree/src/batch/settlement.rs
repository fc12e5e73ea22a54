//! Finishing the batch of any envelope. Every step is conditional, so any number of workers may run it.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use farleaf_fabric::{SeededBug, Semaphore};
use farleaf_pool::layout::lock_word::WRITTEN;
use farleaf_pool::wait_for_reply;
use futures::future::join_all;

use crate::context::{Context, deref_to_context};
use crate::format::envelope::{Envelope, EnvelopeKind};
use crate::format::overflow::get_chunk_capacity;
use crate::key::copy_bytes;
use crate::read::{Decision, EnvelopeReader};
use crate::request::{
    BatchId, BatchStep, Bytes, Condition, Error, MAX_VALUE_BYTES, Response, Write,
};

/// A batch that has neither committed nor aborted.
pub(super) struct UndecidedBatch {
    pub(super) id: BatchId,
    pub(super) anchor: Bytes,
}

pub(super) struct Settler {
    context: Rc<Context>,
    pub(super) reader: EnvelopeReader,
    /// The bytes that the repetitions of refused removals may take from the reserve of the pool together.
    reserve_permits: Rc<Semaphore>,
    /// How often [`Settler::settle_key`] has met the envelope of an ended lease.
    pub(super) abandoned_count: Cell<u64>,
}

deref_to_context!(Settler);

/// Returns the write of `step` that replaces the envelope of `key` with `value`.
pub(super) fn create_replacement(key: &[u8], step: BatchStep, value: Option<Bytes>) -> Write {
    let condition = Condition::BatchStep(step);
    Write { key: copy_bytes(key), value, condition, return_previous: false }
}

/// Returns the step that removes an intent of the committed batch `id`, or its record if `is_record`.
pub(super) fn create_settling_step(id: BatchId, is_record: bool) -> BatchStep {
    BatchStep::Replace { id, is_committed: is_record, is_envelope: false }
}

pub(super) fn is_applied(response: &Response) -> bool {
    matches!(response, Response::Written { applied: true, .. })
}

impl Settler {
    pub(super) fn new(context: Rc<Context>, reader: EnvelopeReader) -> Rc<Self> {
        let reserve_permits = Semaphore::new(MAX_VALUE_BYTES);
        Rc::new(Self { context, reader, reserve_permits, abandoned_count: Cell::default() })
    }

    /// Removes the envelope that `key` has now, if any. Returns its batch instead if that is undecided.
    pub(super) async fn settle_key(&self, key: &[u8]) -> Result<Option<UndecidedBatch>, Error> {
        let Some(stored) = self.reader.read_envelope(key).await? else { return Ok(None) };
        let envelope = stored.decode();
        let (id, anchor) = (envelope.id, envelope.get_anchor().unwrap_or(key));
        let decision = match envelope.kind {
            EnvelopeKind::Pending => Decision::Undecided,
            EnvelopeKind::Committed => Decision::Committed,
            EnvelopeKind::Intent => self.read_final_decision(anchor, id).await?,
        };
        if !self.session.directory.is_live(id.lease) {
            self.abandoned_count.update(|count| count + 1);
        }
        if decision == Decision::Undecided {
            return Ok(Some(UndecidedBatch { id, anchor: copy_bytes(anchor) }));
        } else if envelope.kind == EnvelopeKind::Committed {
            return self.settle_record(key, envelope).await.map(|()| None);
        }
        self.settle_intent(key, id, decision == Decision::Committed).await.map(|()| None)
    }

    /// Removes from `keys` the envelopes of ended leases, all in parallel. A key keeps its envelope after an error.
    pub(super) async fn settle_abandoned_keys(&self, keys: &[Bytes]) {
        self.fabric.count_event("abandoned_keys_settled");
        let find_batch = async |key: &Bytes| {
            let stored = self.reader.read_envelope(key).await.ok()??;
            let envelope = stored.decode();
            Some((envelope.id, copy_bytes(envelope.get_anchor().unwrap_or(key))))
        };
        let mut keys_by_batch = BTreeMap::<_, Vec<_>>::new();
        for (key, batch) in keys.iter().zip(join_all(keys.iter().map(find_batch)).await) {
            batch.into_iter().for_each(|batch| keys_by_batch.entry(batch).or_default().push(key));
        }
        let settle_batch = async |((id, anchor), keys): ((BatchId, Bytes), Vec<&Bytes>)| {
            if !self.session.directory.check_live(id.lease).await {
                if id.is_direct() {
                    self.lock_anchor(&anchor).await?;
                }
                self.finish_batch(&anchor, id, keys.into_iter()).await?;
            }
            Ok::<_, Error>(())
        };
        join_all(keys_by_batch.into_iter().map(settle_batch)).await;
    }

    /// Aborts or settles batch `id`, and removes its remaining intents from `keys`. A direct attempt must have ended.
    pub(super) async fn finish_batch(
        &self,
        anchor: &[u8],
        id: BatchId,
        keys: impl Iterator<Item = &Bytes>,
    ) -> Result<(), Error> {
        self.decide_batch(anchor, id).await?;
        let others = keys.filter(|key| key[..] != *anchor);
        join_all(others.map(|key| self.settle_intent(key, id, false))).await.into_iter().collect()
    }

    /// Returns whether `anchor` has the pending envelope of batch `id`.
    pub(super) async fn check_pending(&self, anchor: &[u8], id: BatchId) -> Result<bool, Error> {
        Ok(self.reader.read_decision(anchor, id).await? == Decision::Undecided)
    }

    /// As [`EnvelopeReader::read_decision`], but no commit follows [`Decision::Finished`].
    async fn read_final_decision(&self, anchor: &[u8], id: BatchId) -> Result<Decision, Error> {
        let decision = self.reader.read_decision(anchor, id).await?;
        if decision == Decision::Committed || (decision == Decision::Finished && !id.is_direct()) {
            return Ok(decision);
        } else if self.check_final_anchor(anchor).await {
            self.fabric.count_event("batch_aborted_without_anchor");
            let is_committed = self.reader.read_decision(anchor, id).await? == Decision::Committed;
            return Ok(if is_committed { Decision::Committed } else { Decision::Finished });
        } else if decision == Decision::Undecided {
            return Ok(decision);
        }
        self.fabric.count_event("anchor_of_direct_batch_locked");
        self.lock_anchor(anchor).await?;
        self.reader.read_decision(anchor, id).await
    }

    /// Returns whether no attempt that has begun can store a commit record on `anchor` any more, although nobody can
    /// write that key (journal/bug-anchor-without-a-backup.md).
    ///
    /// Its shard has no backup, so it takes no write before the next epoch, which ends every attempt. Its leaf has
    /// neither a lock nor a mark, so the former replica, which a recovery can use, has no further commit.
    async fn check_final_anchor(&self, anchor: &[u8]) -> bool {
        if self.session.has_all_backups() {
            return false;
        }
        let leaf = self.reader.find_leaf(anchor).await;
        let Some(leaf) = leaf.filter(|&it| !self.session.has_backup(it)) else { return false };
        let lock_word = wait_for_reply(self.session.read_lock_word(leaf)).await.get_word(0);
        matches!(lock_word, 0 | WRITTEN)
    }

    /// Runs a write that has no effect, but is evaluated under the lock of `anchor`. So it follows the commits of that
    /// leaf that are in flight. If it takes the lock over, it undoes a commit that only the backup has.
    pub(super) async fn lock_anchor(&self, anchor: &[u8]) -> Result<(), Error> {
        // The numbers of attempts start at 1.
        let unused_id = BatchId::new(self.session.get_lease_id(), 0, false);
        self.unwrap_value(anchor, BatchStep::Restore(unused_id), None).await.map(drop)
    }

    /// Aborts batch `id`, unless it has committed, and removes the envelope of its `anchor`.
    pub(super) async fn decide_batch(&self, anchor: &[u8], id: BatchId) -> Result<(), Error> {
        while let Some(stored) = self.reader.read_envelope(anchor).await?
            && let envelope = stored.decode()
            && envelope.id == id
        {
            if envelope.kind == EnvelopeKind::Committed {
                return self.settle_record(anchor, envelope).await;
            }
            if self.unwrap_value(anchor, BatchStep::Restore(id), envelope.previous).await? {
                break;
            }
        }
        Ok(())
    }

    /// Removes the intent of batch `id` from `key`, if it is there. An intent can be corrected until its batch has
    /// committed, so this reads it afterwards. The owner of an aborted batch may still store another.
    pub(super) async fn settle_intent(
        &self,
        key: &[u8],
        id: BatchId,
        is_committed: bool,
    ) -> Result<(), Error> {
        // A lost range can have surviving entries, and an intent there counts as aborted once its record is gone.
        let stored = match self.fabric.has_bug(SeededBug("skip-intent-in-lost-range")) {
            true if self.worker.pending.is_key_lost(key) => None,
            _ => self.reader.read_surviving_envelope(key).await?,
        };
        if let Some(envelope) = stored.as_ref().map(|it| it.decode()).filter(|it| it.id == id) {
            let step = match is_committed || self.fabric.has_bug(SeededBug("restore-stale-value")) {
                true => create_settling_step(id, false),
                false => BatchStep::Restore(id),
            };
            self.unwrap_value(key, step, envelope.get_value(is_committed)).await?;
        }
        Ok(())
    }

    /// Removes the intents that the commit `record` lists, and only then the record, without which they are aborted.
    async fn settle_record(&self, anchor: &[u8], record: Envelope<'_>) -> Result<(), Error> {
        self.fabric.count_event("committed_batch_settled");
        let skips_intents = self.fabric.has_bug(SeededBug("remove-record-before-intents"));
        let keys = record.iterate_keys().filter(|_| !skips_intents);
        let results = join_all(keys.map(|key| self.settle_intent(key, record.id, true))).await;
        results.into_iter().collect::<Result<(), _>>()?;
        let step = create_settling_step(record.id, true);
        self.unwrap_value(anchor, step, record.get_value(true)).await.map(drop)
    }

    /// Replaces the envelope of `key` with `value`, and returns whether the condition of `step` has held.
    ///
    /// In a full pool, `value` takes nodes of the reserve before its envelope frees at least as many. Concurrent
    /// removals can exhaust the reserve, so the refused ones are repeated a few at a time.
    pub(super) async fn unwrap_value(
        &self,
        key: &[u8],
        step: BatchStep,
        value: Option<&[u8]>,
    ) -> Result<bool, Error> {
        let run_step = async || {
            self.fabric.delay_step().await;
            let write = create_replacement(key, step, value.map(copy_bytes));
            self.worker.pending.run_step(write, None).await
        };
        let deadline = self.fabric.get_time() + self.worker.options.timeout / 2;
        let mut result = run_step().await;
        let mut repetition_count = 0;
        while result == Err(Error::PoolFull) && self.fabric.get_time() < deadline {
            self.fabric.count_event("envelope_removal_repeated");
            let byte_count = value.unwrap_or_default().len().max(get_chunk_capacity(key));
            let _permit = self.reserve_permits.acquire(byte_count).await;
            self.session.back_off(repetition_count).await;
            (result, repetition_count) = (run_step().await, repetition_count + 1);
        }
        Ok(is_applied(&result?))
    }
}
