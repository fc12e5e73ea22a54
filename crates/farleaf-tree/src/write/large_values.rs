//! The transfers of large values that precede the evaluation of a batch.

use std::collections::{BTreeMap, BTreeSet};

use farleaf_pool::{NoWritableNode, Priority};
use futures::future::join_all;

use super::batch::BatchCommitter;
use crate::format::cursor::BlockCursor;
use crate::format::node::Node;
use crate::format::overflow::{MAX_INLINE_BYTES, mark_envelope};
use crate::locks::Guard;
use crate::operation::Operation;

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
        operations: &[Operation],
    ) -> Option<(Vec<Reference>, LargeValues)> {
        needs_transfer(guard, operations).then_some(())?;
        guard.decode_entries();
        let transfer = async {
            let references = self.write_large_values(operations).await;
            let large_values = self.read_large_values(&guard.node, operations, &references).await;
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

    /// Writes all large values at once, before it is known whose conditions hold.
    async fn write_large_values(&self, operations: &[Operation]) -> Vec<Reference> {
        let write_value = async |operation: &Operation| {
            let ((key, value), write) = get_large_value(operation).zip(operation.get_write())?;
            let priority =
                if write.removes_envelope() { Priority::Structure } else { Priority::Growth };
            let mut reference = self.structure.overflow.write_value(key, value, priority).await;
            reference
                .iter_mut()
                .filter(|_| write.stores_envelope())
                .for_each(|it| mark_envelope(it));
            Some(reference)
        };
        join_all(operations.iter().map(write_value)).await
    }

    /// Returns every large value that one of `operations` may need: those of `node`, which are each
    /// read once and all at once, and the new ones of `references`.
    async fn read_large_values(
        &self,
        node: &Node,
        operations: &[Operation],
        references: &[Reference],
    ) -> LargeValues {
        if !operations.iter().any(reads_value) {
            return LargeValues::new();
        }
        let keys = operations.iter().filter(|it| reads_value(it)).map(|it| it.get_key());
        let positions = keys.filter_map(|key| node.entries.search_key(key).ok());
        let positions: BTreeSet<_> =
            positions.filter(|&position| node.entries.get_stored(position).is_overflow()).collect();
        let read_value = async |position| {
            let (key, reference) =
                (node.entries.get_key(position), node.entries.get_value(position));
            (reference.to_vec(), self.read_large_value(key, reference).await)
        };
        let old_values = join_all(positions.into_iter().map(read_value)).await;
        let new_values = operations.iter().zip(references).filter_map(|(operation, reference)| {
            Some((reference.clone()?.ok()?, get_large_value(operation)?.1.to_vec()))
        });
        new_values.chain(old_values).collect()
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

/// Returns the key and the value of such a write.
fn get_large_value(operation: &Operation) -> Option<(&[u8], &[u8])> {
    let write = operation.get_write().filter(|_| has_large_value(operation))?;
    Some((write.key, write.value?))
}
