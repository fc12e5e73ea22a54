//! The transfers of large values that precede the evaluation of a batch.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use farleaf_pool::{NoWritableNode, Priority};
use futures::future::join_all;

use super::batch::BatchCommitter;
use super::mutation::needs_value;
use crate::format::node::Node;
use crate::format::overflow::MAX_INLINE_BYTES;
use crate::operation::{Action, Operation};

/// The reference to the new value of a write, if that is large.
pub(super) type Reference = Option<Result<Vec<u8>, NoWritableNode>>;

/// Large values by their references.
pub(super) type LargeValues<'a> = BTreeMap<Vec<u8>, Cow<'a, [u8]>>;

impl BatchCommitter {
    /// Writes the large values of `operations`, and reads those of `leaf` that they need.
    pub(super) async fn transfer_large_values<'a>(
        &self,
        leaf: &Node,
        operations: &'a [Operation],
    ) -> (Vec<Reference>, LargeValues<'a>) {
        let (mut references, mut large_values) = (Vec::new(), LargeValues::new());
        if operations.iter().any(|operation| get_large_value(operation).is_some()) {
            let writes = self.write_large_values(operations);
            references = Box::pin(self.run_transfer(operations, writes)).await;
        }
        if operations.iter().any(reads_value) {
            let reads = self.read_large_values(leaf, operations, &references);
            large_values = Box::pin(self.run_transfer(operations, reads)).await;
        }
        (references, large_values)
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
        let write_value = async |operation| {
            let (key, value) = get_large_value(operation)?;
            Some(self.structure.overflow.write_value(key, value, Priority::Growth).await)
        };
        join_all(operations.iter().map(write_value)).await
    }

    /// Returns every large value that one of `operations` may need: those of `node`, which are each
    /// read once and all at once, and the new ones of `references`.
    async fn read_large_values<'a>(
        &self,
        node: &Node,
        operations: &'a [Operation],
        references: &[Reference],
    ) -> LargeValues<'a> {
        let keys =
            operations.iter().filter(|it| reads_value(it)).map(|it| it.action.get_probe().key);
        let positions = keys.filter_map(|key| node.entries.search_key(key).ok());
        let positions: BTreeSet<_> =
            positions.filter(|&position| node.entries.get_stored(position).is_reference).collect();
        let read_value = async |position| {
            let (key, reference) =
                (node.entries.get_key(position), node.entries.get_value(position));
            (reference.to_vec(), Cow::Owned(self.read_large_value(key, reference).await))
        };
        let old_values = join_all(positions.into_iter().map(read_value)).await;
        let new_values = operations.iter().zip(references).filter_map(|(operation, reference)| {
            Some((reference.clone()?.ok()?, Cow::Borrowed(get_large_value(operation)?.1)))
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
    matches!(operation.action, Action::ReadValue(_))
        || operation.get_write().is_some_and(needs_value)
}

/// Returns the key and the value of a write whose value belongs in overflow nodes.
#[inline]
fn get_large_value(operation: &Operation) -> Option<(&[u8], &[u8])> {
    let write = operation.get_write()?;
    Some((&write.key, write.value.as_deref().filter(|value| value.len() > MAX_INLINE_BYTES)?))
}
