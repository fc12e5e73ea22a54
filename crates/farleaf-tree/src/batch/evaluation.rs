//! The results of the operations of a batch, and its effect on each of its keys.

use bumpalo::Bump;

use crate::entries::Effect;
use crate::key::copy_bytes;
use crate::request::{BatchOperation, BatchOutcome, Bytes, Condition, Error, Response, WriteBatch};
use crate::write::apply_mutation;

/// The net effect of a batch on one key.
#[derive(Clone, Default, PartialEq)]
pub(super) enum Change {
    #[default]
    None,
    /// `None` removes the key.
    Value(Option<Bytes>),
}

impl Change {
    pub(super) fn get_effect(&self) -> Effect<'_> {
        match self {
            Self::None => Effect::None,
            Self::Value(value) => Effect::for_value(value.as_deref()),
        }
    }

    /// Returns the value of a key that had `previous`.
    pub(super) fn apply_to<'a>(&'a self, previous: &'a Option<Bytes>) -> Option<&'a [u8]> {
        if let Self::Value(value) = self { value.as_deref() } else { previous.as_deref() }
    }
}

/// Returns the distinct keys of `batch`, in ascending order.
pub(super) fn list_keys(batch: &WriteBatch) -> Vec<Bytes> {
    let mut keys = Vec::from_iter(batch.get_operations().iter().map(|it| copy_bytes(it.get_key())));
    keys.sort_unstable();
    keys.dedup();
    keys
}

fn find_key_index(keys: &[Bytes], operation: &BatchOperation) -> usize {
    keys.binary_search(operation.get_key()).expect("keys has every key of the batch")
}

/// Returns the change of each of `keys` if all conditions hold, and if no increment is involved.
pub(super) fn predict_changes(batch: &WriteBatch, keys: &[Bytes]) -> Vec<Change> {
    let mut changes = vec![Change::None; keys.len()];
    for operation in batch.get_operations() {
        if let BatchOperation::Write(write) = operation {
            changes[find_key_index(keys, operation)] = match write.condition {
                Condition::Increment(_) => Change::None,
                _ => Change::Value(write.value.as_deref().map(copy_bytes)),
            };
        }
    }
    changes
}

/// Returns the outcome of `batch` and the change of each of `keys`, whose values are `previous`.
pub(super) fn evaluate_batch(
    batch: &WriteBatch,
    keys: &[Bytes],
    previous: &[Option<Bytes>],
) -> (BatchOutcome, Vec<Change>) {
    let mut outcome = BatchOutcome { applied: true, results: Vec::new() };
    let (mut changes, arena) = (vec![Change::None; keys.len()], Bump::new());
    for group in batch.iterate_groups() {
        let (first_result, mut undo_log) = (outcome.results.len(), Vec::new());
        for operation in group {
            let index = find_key_index(keys, operation);
            let current = changes[index].apply_to(&previous[index]);
            let Some(write) = operation.get_write() else {
                outcome.results.push(Ok(Response::Value(current.map(copy_bytes))));
                continue;
            };
            let (effect, result) = apply_mutation(&write.to_ref(), current, false, &arena);
            outcome.results.push(result.into_response().expect("a plain value blocks no write"));
            if effect.is_applied() && matches!(operation, BatchOperation::Write(_)) {
                let change = Change::Value(effect.get_value().map(copy_bytes));
                undo_log.push((index, std::mem::replace(&mut changes[index], change)));
            }
        }
        if outcome.results[first_result..].iter().any(has_failed) {
            outcome.applied = false;
            undo_log.into_iter().rev().for_each(|(index, change)| changes[index] = change);
        }
    }
    (outcome, changes)
}

fn has_failed(result: &Result<Response, Error>) -> bool {
    matches!(result, Err(_) | Ok(Response::Written { applied: false, .. }))
}
