//! The transfers of large values that precede the evaluation of a batch.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use farleaf_pool::{NoWritableNode, Priority};
use futures::future::join_all;

use super::batch::BatchCommitter;
use crate::format::cursor::BlockCursor;
use crate::format::envelope::Envelope;
use crate::format::node::Node;
use crate::format::overflow::{MAX_INLINE_BYTES, mark_envelope};
use crate::locks::Guard;
use crate::operation::Operation;
use crate::request::{BatchStep, ConditionRef};

/// The reference to the new value of a write, if that is large.
pub(super) type Reference = Option<Result<Vec<u8>, NoWritableNode>>;

/// Large values by their references.
pub(super) type LargeValues = BTreeMap<Vec<u8>, Vec<u8>>;

/// Returns whether one of `operations` writes a large value, or needs one of the leaf of `guard`.
#[inline]
pub(super) fn needs_transfer(guard: &Guard, operations: &[Operation]) -> bool {
    let is_overflow = |key| {
        BlockCursor::new(guard.get_image()).find_value(key).is_some_and(|it| it.is_overflow())
    };
    operations
        .iter()
        .any(|it| has_large_value(it) || (reads_value(it) && is_overflow(it.get_key())))
}

impl BatchCommitter {
    /// Writes the large values of `operations`, and reads those that they need. Returns `None` if there are none.
    pub(super) async fn transfer_large_values(
        &self,
        guard: &mut Guard,
        operations: &mut [Operation],
    ) -> Option<(Vec<Reference>, LargeValues)> {
        needs_transfer(guard, operations).then_some(())?;
        guard.decode_entries();
        // A repeated prepare step wraps the value of the leaf, so it must precede the other writes of its key.
        for run in operations.chunk_by_mut(|left, right| left.get_key() == right.get_key()) {
            if let Some(index) = run.iter().position(|it| find_repeated_prepare(it).is_some()) {
                run[..=index].rotate_right(1);
            }
        }
        let operations = &*operations;
        let transfer = async {
            let mut large_values = self.read_large_values(&guard.node, operations).await;
            let get_value = |operation| get_new_value(&guard.node, &large_values, operation);
            let values = Vec::from_iter(operations.iter().map(get_value));
            let references = self.write_large_values(operations, &values).await;
            if operations.iter().any(reads_value) {
                large_values.extend(references.iter().zip(values).filter_map(
                    |(reference, value)| Some((reference.clone()?.ok()?, value?.into_owned())),
                ));
            }
            (references, large_values)
        };
        Some(Box::pin(self.run_transfer(operations, transfer)).await)
    }

    /// Runs a `transfer` of large values that precedes the commit of `operations`. On a slow link, that is when
    /// a session most probably ends. The local writes then run again in the next one.
    async fn run_transfer<T>(
        &self,
        operations: &[Operation],
        transfer: impl Future<Output = T>,
    ) -> T {
        operations.iter().for_each(|operation| operation.set_transferring(self, true));
        let result = transfer.await;
        operations.iter().for_each(|operation| operation.set_transferring(self, false));
        result
    }

    /// Writes the large `values` of `operations` at once, before it is known whose conditions hold.
    async fn write_large_values(
        &self,
        operations: &[Operation],
        values: &[Option<Cow<'_, [u8]>>],
    ) -> Vec<Reference> {
        let write_value = async |(operation, value): (&Operation, &Option<Cow<'_, [u8]>>)| {
            let (value, write) = value.as_deref().zip(operation.get_write())?;
            let priority =
                if write.removes_envelope() { Priority::EnvelopeRemoval } else { Priority::Growth };
            let mut reference =
                self.structure.overflow.write_value(write.key, value, priority).await;
            reference
                .iter_mut()
                .filter(|_| write.stores_envelope())
                .for_each(|it| mark_envelope(it));
            Some(reference)
        };
        join_all(operations.iter().zip(values).map(write_value)).await
    }

    /// Returns the large values of `node` that `operations` may need, which are each read once and all at once.
    async fn read_large_values(&self, node: &Node, operations: &[Operation]) -> LargeValues {
        let keys = operations.iter().filter(|it| reads_value(it)).map(|it| it.get_key());
        let positions = keys.filter_map(|key| node.entries.search_key(key).ok());
        let positions: BTreeSet<_> =
            positions.filter(|&position| node.entries.get_stored(position).is_overflow()).collect();
        let read_value = async |position| {
            let (key, reference) =
                (node.entries.get_key(position), node.entries.get_value(position));
            (reference.to_vec(), self.read_large_value(key, reference).await)
        };
        join_all(positions.into_iter().map(read_value)).await.into_iter().collect()
    }

    /// Reads the value of a reference in a locked leaf. That fails only if the lock has been lost,
    /// in which case the session is about to end.
    async fn read_large_value(&self, key: &[u8], reference: &[u8]) -> Vec<u8> {
        match self.structure.routes.read_overflow(key, reference).await {
            Some(value) => value,
            None => std::future::pending().await,
        }
    }
}

/// Returns whether the result of `operation` depends on the whole current value of its key.
#[inline]
fn reads_value(operation: &Operation) -> bool {
    operation.header.reads_value
}

/// Returns whether `operation` is a write whose value belongs in overflow nodes.
#[inline]
fn has_large_value(operation: &Operation) -> bool {
    operation.header.get_value_length() > MAX_INLINE_BYTES
}

/// Returns the large envelope of a prepare step whose owner has learned a previous value from an earlier one.
fn find_repeated_prepare(operation: &Operation) -> Option<Envelope<'_>> {
    let write = operation.get_write().filter(|_| has_large_value(operation))?;
    matches!(write.condition, ConditionRef::BatchStep(BatchStep::Prepare)).then_some(())?;
    Envelope::decode(write.value?).filter(|envelope| envelope.previous.is_some())
}

/// Returns the large value that `operation` writes. The envelope of a repeated prepare step gets the value of `node` as
/// its previous one, since other writes may replace that before each repetition.
fn get_new_value<'a>(
    node: &Node,
    large_values: &LargeValues,
    operation: &'a Operation,
) -> Option<Cow<'a, [u8]>> {
    let write = operation.get_write().filter(|_| has_large_value(operation))?;
    if let Some(envelope) = find_repeated_prepare(operation)
        && let stored =
            node.entries.search_key(write.key).ok().map(|it| node.entries.get_stored(it))
        && !stored.is_some_and(|it| it.is_envelope())
    {
        let previous =
            stored.map(|it| if it.is_overflow() { &large_values[it.bytes][..] } else { it.bytes });
        if previous != envelope.previous {
            return Some(Envelope { previous, ..envelope }.encode().into());
        }
    }
    write.value.map(Cow::from)
}
