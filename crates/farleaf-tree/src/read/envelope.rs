//! Reads of the keys of running [batches](crate::batch). They never wait for a batch, and never write.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use farleaf_fabric::SeededBug;
use farleaf_pool::layout::NodeId;
use futures::channel::oneshot;
use futures::future::join_all;

use super::lookup::StoredResult;
use crate::entries::OwnedValue;
use crate::format::envelope::{Envelope, EnvelopeKind};
use crate::format::overflow::decode_reference;
use crate::key::copy_bytes;
use crate::request::{BatchId, Cause, Error, MAX_VALUE_BYTES};
use crate::routes::Routes;

/// Starts a lookup of a stored value. It drops its sender if the leaf is unresolved.
pub(super) type StoredLookup = Rc<dyn Fn(&[u8]) -> oneshot::Receiver<StoredResult>>;

/// The state of a batch, as its anchor shows it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Decision {
    Undecided,
    Committed,
    /// It has aborted, or none of its intents with an effect is left.
    Finished,
}

/// The bytes of a well-formed envelope.
pub(crate) struct StoredEnvelope(Vec<u8>);

impl StoredEnvelope {
    pub(crate) fn decode(&self) -> Envelope<'_> {
        Envelope::decode(&self.0).expect("read_full_value has decoded it")
    }
}

/// A value with the contents of its overflow nodes.
pub(super) enum FullValue {
    /// `None` is an absent key.
    Plain(Option<Vec<u8>>),
    Envelope(StoredEnvelope),
}

#[derive(Clone)]
pub(crate) struct EnvelopeReader {
    pub(super) routes: Rc<Routes>,
    pub(super) start_lookup: StoredLookup,
}

impl EnvelopeReader {
    /// Returns the envelope that `key` has now.
    pub(crate) async fn read_envelope(&self, key: &[u8]) -> Result<Option<StoredEnvelope>, Error> {
        if self.routes.worker.pending.is_key_lost(key) {
            return Err(Error::DataLost);
        }
        self.read_surviving_envelope(key).await
    }

    /// As [`EnvelopeReader::read_envelope`], also in a lost range. `None` then proves nothing about a batch.
    pub(crate) async fn read_surviving_envelope(
        &self,
        key: &[u8],
    ) -> Result<Option<StoredEnvelope>, Error> {
        while let Some(stored) = self.read_stored(key).await?
            && stored.as_stored().is_envelope()
        {
            if let Some(FullValue::Envelope(envelope)) = self.read_full_value(key, stored).await {
                return Ok(Some(envelope));
            }
        }
        Ok(None)
    }

    /// Returns a bound on the length of the value of `key`, without reading overflow nodes. It is 0 after an error.
    pub(crate) async fn measure_value(&self, key: &[u8]) -> usize {
        match self.read_stored(key).await {
            Ok(Some(stored)) if stored.as_stored().is_overflow() => {
                decode_reference(&stored.bytes).0.min(MAX_VALUE_BYTES)
            }
            Ok(Some(stored)) => stored.bytes.len(),
            _ => 0,
        }
    }

    pub(crate) async fn read_decision(
        &self,
        anchor: &[u8],
        id: BatchId,
    ) -> Result<Decision, Error> {
        let stored = self.read_envelope(anchor).await?;
        Ok(match stored.as_ref().map(StoredEnvelope::decode).filter(|it| it.id == id) {
            Some(Envelope { kind: EnvelopeKind::Committed, .. }) => Decision::Committed,
            Some(_) => Decision::Undecided,
            None => Decision::Finished,
        })
    }

    /// Returns the leaf that has `key` now, unless that is frozen or its holder has answered.
    pub(crate) async fn find_leaf(&self, key: &[u8]) -> Option<NodeId> {
        (self.start_lookup)(key).await.ok()?.leaf
    }

    /// Returns what the leaf of `key` has for it.
    async fn read_stored(&self, key: &[u8]) -> Result<Option<OwnedValue>, Error> {
        let result = (self.start_lookup)(key).await;
        Ok(result.map_err(|_| Error::NotApplied(Cause::NoBackup))?.value)
    }

    /// Returns `None` if `stored` was replaced and its overflow nodes were reused, or is malformed.
    pub(super) async fn read_full_value(
        &self,
        key: &[u8],
        stored: OwnedValue,
    ) -> Option<FullValue> {
        let is_envelope = stored.as_stored().is_envelope();
        let bytes = match stored.as_stored().is_overflow() {
            true => self.routes.read_overflow(key, &stored.bytes).await?,
            false => stored.bytes,
        };
        Some(match is_envelope {
            true => {
                Envelope::decode(&bytes)?;
                FullValue::Envelope(StoredEnvelope(bytes))
            }
            false => FullValue::Plain(Some(bytes)),
        })
    }

    /// Returns for each key a value that it has had since `entries` was read, up to the first whose overflow nodes have
    /// been reused. Each anchor is read once.
    pub(super) async fn resolve_values(
        &self,
        entries: Vec<(&[u8], FullValue)>,
    ) -> Vec<Result<Option<Vec<u8>>, Error>> {
        let batches = BTreeSet::from_iter(entries.iter().filter_map(|(_, value)| {
            let FullValue::Envelope(stored) = value else { return None };
            Some((stored.decode().id, stored.decode().get_anchor()?))
        }));
        let read_decision = async |(id, anchor)| (id, self.read_decision(anchor, id).await);
        let decisions = BTreeMap::from_iter(join_all(batches.into_iter().map(read_decision)).await);
        let resolve_value = async |(key, value)| match value {
            FullValue::Plain(value) => Some(Ok(value)),
            FullValue::Envelope(stored) => {
                self.resolve_envelope(key, stored.decode(), &decisions).await.transpose()
            }
        };
        let values = join_all(entries.into_iter().map(resolve_value)).await;
        values.into_iter().map_while(|value| value).collect()
    }

    /// Returns `None` if the overflow nodes of a later value have been reused. Only the caller can ask the holder.
    async fn resolve_envelope(
        &self,
        key: &[u8],
        envelope: Envelope<'_>,
        decisions: &BTreeMap<BatchId, Result<Decision, Error>>,
    ) -> Result<Option<Option<Vec<u8>>>, Error> {
        let context = &self.routes;
        if !context.session.directory.is_live(envelope.id.lease) {
            context.abandoned_keys.add_item(copy_bytes(key));
        }
        let decision = match envelope.kind {
            EnvelopeKind::Intent if !context.fabric.has_bug(SeededBug("read-without-anchor")) => {
                decisions[&envelope.id].clone()?
            }
            _ => Decision::Undecided,
        };
        if decision == Decision::Undecided
            || (decision == Decision::Finished
                && context.fabric.has_bug(SeededBug("skip-second-intent-read")))
        {
            return Ok(Some(envelope.get_initial_value().map(<[u8]>::to_vec)));
        }
        // The intent may have been corrected before the commit, or settled after it.
        context.fabric.count_event("intent_read_again");
        let Some(stored) = self.read_stored(key).await? else { return Ok(Some(None)) };
        Ok(self.read_full_value(key, stored).await.map(|value| match value {
            FullValue::Plain(value) => value,
            FullValue::Envelope(stored) => match stored.decode() {
                current if current.id == envelope.id => {
                    current.get_value(decision == Decision::Committed).map(<[u8]>::to_vec)
                }
                later => later.get_initial_value().map(<[u8]>::to_vec),
            },
        }))
    }
}
