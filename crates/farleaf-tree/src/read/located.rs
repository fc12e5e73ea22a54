//! Lookups that also name the leaf that decides their value, for [batches that only read](crate::batch).

use std::cell::Cell;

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

/// The bytes of values that the lookups of one batch may still read. It is `None` once they have exceeded them.
pub(crate) struct ReadAllowance(Cell<Option<usize>>);

impl ReadAllowance {
    pub(crate) fn new(max_bytes: usize) -> Self {
        Self(Some(max_bytes).into())
    }

    pub(crate) fn take_bytes(&self, byte_count: usize) -> Result<(), Error> {
        self.0.update(|free_bytes| free_bytes?.checked_sub(byte_count));
        self.0.get().map(drop).ok_or(Error::NotApplied(Cause::Overloaded))
    }
}

impl Reader {
    /// Returns `None` if the overflow nodes of the value were reused before they were read, or if the request `id`
    /// has ended while the lookup waited for its turn to read them.
    pub(crate) async fn read_located_value(
        &self,
        id: RequestId,
        key: &[u8],
        allowance: &ReadAllowance,
    ) -> Result<Option<LocatedValue>, Error> {
        let result = self.scheduler.start_stored_lookup(key).await;
        let StoredResult { value, leaf } =
            result.map_err(|_| Error::NotApplied(Cause::NoBackup))?;
        let Some(stored) = value else { return Ok(Some(LocatedValue { value: None, leaf })) };
        let reader = &self.scheduler.overflow_reader;
        let overflow_bytes =
            stored.as_stored().is_overflow().then(|| decode_reference(&stored.bytes).0);
        allowance.take_bytes(overflow_bytes.unwrap_or(0))?;
        let permit = match overflow_bytes {
            Some(byte_count) => Some(reader.byte_permits.acquire(byte_count).await),
            None => None,
        };
        if permit.is_some() && !self.context.worker.pending.is_pending(id) {
            return Ok(None);
        }
        // Another lookup may have exceeded the allowance meanwhile.
        allowance.take_bytes(0)?;
        let (value, leaf) = match Box::pin(reader.envelopes.read_full_value(key, stored)).await {
            None => return Ok(None),
            Some(FullValue::Plain(value)) => (value, leaf),
            Some(envelope) => {
                let values = Box::pin(reader.envelopes.resolve_values(vec![(key, envelope)]));
                let Some(value) = values.await.pop() else { return Ok(None) };
                (value?, None)
            }
        };
        let length = value.as_ref().map_or(0, Vec::len);
        allowance.take_bytes(length.saturating_sub(overflow_bytes.unwrap_or(0)))?;
        Ok(Some(LocatedValue { value: value.map(Bytes::from_vec), leaf }))
    }
}
