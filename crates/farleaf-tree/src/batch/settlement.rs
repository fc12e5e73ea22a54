//! Finishing the batch of any envelope. Every step is conditional, so any number of workers may run it.

use std::rc::Rc;

use farleaf_fabric::SeededBug;
use futures::future::join_all;

use crate::context::{Context, deref_to_context};
use crate::format::envelope::{Envelope, EnvelopeKind};
use crate::key::copy_bytes;
use crate::read::{Decision, EnvelopeReader};
use crate::request::{BatchId, BatchStep, Bytes, Condition, Error, Response, Write};

/// A batch that has neither committed nor aborted.
pub(super) struct UndecidedBatch {
    pub(super) id: BatchId,
    pub(super) anchor: Bytes,
}

pub(super) struct Settler {
    context: Rc<Context>,
    reader: EnvelopeReader,
}

deref_to_context!(Settler);

/// Returns the step that replaces the envelope of batch `id` on `key`, which is a commit record if `is_committed`.
pub(super) fn create_replacement(
    key: &[u8],
    (id, is_committed): (BatchId, bool),
    value: Option<Bytes>,
    is_envelope: bool,
) -> Write {
    let condition = Condition::BatchStep(BatchStep::Replace { id, is_committed, is_envelope });
    Write { key: copy_bytes(key), value, condition, return_previous: false }
}

pub(super) fn is_applied(response: &Response) -> bool {
    matches!(response, Response::Written { applied: true, .. })
}

impl Settler {
    pub(super) fn new(context: Rc<Context>, reader: EnvelopeReader) -> Rc<Self> {
        Rc::new(Self { context, reader })
    }

    /// Removes the envelope that `key` has now, if any. Returns its batch instead if that is undecided.
    pub(super) async fn settle_key(&self, key: &[u8]) -> Result<Option<UndecidedBatch>, Error> {
        let Some(stored) = self.reader.read_envelope(key).await? else { return Ok(None) };
        let envelope = stored.decode();
        let (id, anchor) = (envelope.id, envelope.get_anchor().unwrap_or(key));
        let decision = match envelope.kind {
            EnvelopeKind::Pending => Decision::Undecided,
            EnvelopeKind::Committed => {
                return self.settle_record(key, envelope).await.map(|()| None);
            }
            EnvelopeKind::Intent => self.read_final_decision(anchor, id).await?,
        };
        if decision == Decision::Undecided {
            return Ok(Some(UndecidedBatch { id, anchor: copy_bytes(anchor) }));
        }
        self.settle_intent(key, id, decision == Decision::Committed).await.map(|()| None)
    }

    /// As [`EnvelopeReader::read_decision`], but no commit follows [`Decision::Finished`].
    async fn read_final_decision(&self, anchor: &[u8], id: BatchId) -> Result<Decision, Error> {
        let decision = self.reader.read_decision(anchor, id).await?;
        if decision != Decision::Finished || !id.is_direct() {
            return Ok(decision);
        }
        // This write has no effect, but is evaluated under the lock that the owner needs for its commit. If it takes
        // that lock over, it also undoes a commit that only the backup has.
        self.fabric.count_event("anchor_of_direct_batch_locked");
        self.unwrap_value(anchor, (id, false), None).await?;
        self.reader.read_decision(anchor, id).await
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
            if self.unwrap_value(anchor, (id, false), envelope.previous).await? {
                break;
            }
        }
        Ok(())
    }

    /// Removes the intent of batch `id` from `key`, if it is there. An intent can change until its batch is decided,
    /// so this reads it afterwards.
    pub(super) async fn settle_intent(
        &self,
        key: &[u8],
        id: BatchId,
        is_committed: bool,
    ) -> Result<(), Error> {
        let stored = match self.reader.read_envelope(key).await {
            Err(Error::DataLost) => None,
            result => result?,
        };
        if let Some(envelope) = stored.as_ref().map(|it| it.decode()).filter(|it| it.id == id) {
            self.unwrap_value(key, (id, false), envelope.get_value(is_committed)).await?;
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
        self.unwrap_value(anchor, (record.id, true), record.get_value(true)).await.map(drop)
    }

    /// Replaces the `envelope` of `key` with `value`, and returns whether it was still there. See
    /// [`create_replacement`].
    pub(super) async fn unwrap_value(
        &self,
        key: &[u8],
        envelope: (BatchId, bool),
        value: Option<&[u8]>,
    ) -> Result<bool, Error> {
        let write = create_replacement(key, envelope, value.map(copy_bytes), false);
        Ok(is_applied(&self.worker.pending.run_step(write, None).await?))
    }
}
