//! Lookups that also name the leaf that decides their value, for [batches that only read](crate::batch).

use farleaf_pool::layout::NodeId;

use super::Reader;
use super::envelope::FullValue;
use super::lookup::StoredResult;
use crate::format::overflow::decode_reference;
use crate::pending::RequestId;
use crate::request::{Bytes, Cause, Error};

/// A value that a key has had during its lookup.
pub(crate) struct LocatedValue {
    pub(crate) value: Option<Bytes>,
    /// The key has that value for as long as this leaf is unchanged. There is no such leaf if the value depends on
    /// the anchor of a batch, if the leaf is frozen, or if its holder has answered.
    pub(crate) leaf: Option<NodeId>,
}

impl Reader {
    /// Returns `None` if the overflow nodes of the value were reused before they were read, or if the request `id`
    /// has ended while the lookup waited for its turn to read them.
    pub(crate) async fn read_located_value(
        &self,
        id: RequestId,
        key: &[u8],
    ) -> Result<Option<LocatedValue>, Error> {
        let result = self.scheduler.start_stored_lookup(key).await;
        let StoredResult { value, leaf } =
            result.map_err(|_| Error::NotApplied(Cause::NoBackup))?;
        let Some(stored) = value else { return Ok(Some(LocatedValue { value: None, leaf })) };
        let reader = &self.scheduler.overflow_reader;
        let permit = match stored.as_stored().is_overflow() {
            true => Some(reader.byte_permits.acquire(decode_reference(&stored.bytes).0).await),
            false => None,
        };
        if permit.is_some() && !self.context.worker.pending.is_pending(id) {
            return Ok(None);
        }
        let (value, leaf) = match Box::pin(reader.envelopes.read_full_value(key, stored)).await {
            None => return Ok(None),
            Some(FullValue::Plain(value)) => (value, leaf),
            Some(envelope) => {
                let values = Box::pin(reader.envelopes.resolve_values(vec![(key, envelope)]));
                let Some(value) = values.await.pop() else { return Ok(None) };
                (value?, None)
            }
        };
        Ok(Some(LocatedValue { value: value.map(Bytes::from_vec), leaf }))
    }
}
