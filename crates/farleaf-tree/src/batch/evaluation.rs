//! The results of the operations of a batch, and its effect on each of its keys.

use bumpalo::Bump;

use super::record::{decode_record, encode_record};
use crate::entries::Effect;
use crate::key::copy_bytes;
use crate::request::{
    BatchOperation, BatchOutcome, Bytes, Condition, Error, Response, WriteBatch,
    find_idempotency_key,
};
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
    if find_idempotency_key(batch.get_operations()).is_some() {
        // The records are right if all keys are new.
        let (_, evaluated) = evaluate_batch(batch, keys, &vec![None; keys.len()]);
        for operation in
            batch.get_operations().iter().filter(|it| matches!(it, BatchOperation::Once(_)))
        {
            let index = find_key_index(keys, operation);
            changes[index] = evaluated[index].clone();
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
    let (changes, arena) = (vec![Change::None; keys.len()], Bump::new());
    let mut evaluation = Evaluation { keys, previous, changes, results: Vec::new(), arena };
    batch.iterate_groups().for_each(|group| evaluation.run_group(group));
    let Evaluation { changes, results, .. } = evaluation;
    (BatchOutcome { applied: !results.iter().any(has_failed), results }, changes)
}

/// The state of a batch after some of its groups.
struct Evaluation<'a> {
    keys: &'a [Bytes],
    previous: &'a [Option<Bytes>],
    changes: Vec<Change>,
    results: Vec<Result<Response, Error>>,
    arena: Bump,
}

/// The index of each key that a group has changed, and its change before that.
type UndoLog = Vec<(usize, Change)>;

impl Evaluation<'_> {
    fn run_group(&mut self, group: &[BatchOperation]) {
        let (first_result, mut undo_log) = (self.results.len(), UndoLog::new());
        let Some(position) = find_idempotency_key(group) else {
            return self.run_operations(group, &mut undo_log);
        };
        let index = find_key_index(self.keys, &group[position]);
        if let Some(record) = self.changes[index].apply_to(&self.previous[index]) {
            let mut results = decode_record(group, record)
                .unwrap_or_else(|| vec![Err(Error::IdempotencyKeyReused); group.len()]);
            results[position].iter_mut().for_each(|result| *result = create_once_result(true));
            return self.results.extend(results);
        }
        self.run_operations(group, &mut undo_log);
        match encode_record(group, &self.results[first_result..]) {
            Ok(record) => self.changes[index] = Change::Value(Some(record)),
            Err(error) => {
                self.undo_changes(&mut undo_log);
                self.results[first_result..].fill(Err(error));
            }
        }
    }

    /// Adds the results of `group`, and its changes unless a condition fails.
    fn run_operations(&mut self, group: &[BatchOperation], undo_log: &mut UndoLog) {
        let first_result = self.results.len();
        for operation in group {
            let index = find_key_index(self.keys, operation);
            let current = self.changes[index].apply_to(&self.previous[index]);
            let Some(write) = operation.get_write() else {
                self.results.push(Ok(match operation {
                    BatchOperation::Once(_) => create_once_result(false),
                    _ => Response::Value(current.map(copy_bytes)),
                }));
                continue;
            };
            let (effect, result) = apply_mutation(&write.to_ref(), current, false, &self.arena);
            self.results.push(result.into_response().expect("a plain value blocks no write"));
            if effect.is_applied() && matches!(operation, BatchOperation::Write(_)) {
                let change = Change::Value(effect.get_value().map(copy_bytes));
                undo_log.push((index, std::mem::replace(&mut self.changes[index], change)));
            }
        }
        if self.results[first_result..].iter().any(has_failed) {
            self.undo_changes(undo_log);
        }
    }

    fn undo_changes(&mut self, undo_log: &mut UndoLog) {
        undo_log.drain(..).rev().for_each(|(index, change)| self.changes[index] = change);
    }
}

fn create_once_result(is_repeated: bool) -> Response {
    Response::Written { applied: true, existed: is_repeated, previous: None }
}

fn has_failed(result: &Result<Response, Error>) -> bool {
    matches!(result, Err(_) | Ok(Response::Written { applied: false, .. }))
}
