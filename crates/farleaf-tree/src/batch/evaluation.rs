//! The results of the operations of a batch, and its effect on each of its keys.

use bumpalo::Bump;
use smallvec::SmallVec;

use super::record::{decode_record, encode_record};
use crate::entries::Effect;
use crate::format::envelope::{Envelope, EnvelopeKind, encode_keys};
use crate::key::copy_bytes;
use crate::request::{
    BatchId, BatchOperation, BatchOutcome, Bytes, Condition, Error, Response, WriteBatch,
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

pub(super) type KeyList = SmallVec<[Bytes; 2]>;

/// Returns the distinct keys of `batch`, in ascending order.
pub(super) fn list_keys(batch: &WriteBatch) -> KeyList {
    let mut keys =
        KeyList::from_iter(batch.get_operations().iter().map(|it| copy_bytes(it.get_key())));
    keys.sort_unstable();
    keys.dedup();
    keys
}

pub(super) fn find_key_index(keys: &[Bytes], operation: &BatchOperation) -> usize {
    keys.binary_search(operation.get_key()).expect("keys has every key of the batch")
}

/// Updates the `changes` of `keys` with those of `batch` if all conditions hold, and if no increment is involved.
pub(super) fn predict_changes(batch: &WriteBatch, keys: &[Bytes], changes: &mut [Change]) {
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
        let own_keys = list_keys(batch);
        let mut evaluation = Evaluation::new(&own_keys, vec![None; own_keys.len()]);
        _ = evaluation.run_batch(batch);
        for operation in
            batch.get_operations().iter().filter(|it| matches!(it, BatchOperation::Once(_)))
        {
            changes[find_key_index(keys, operation)] =
                evaluation.values.changes[find_key_index(&own_keys, operation)].clone();
        }
    }
}

/// Returns the outcome of a `batch` that only reads, whose `keys` have `values`. Unless it has a condition, each value
/// moves to the last result that has it, since a copy of all values would double the memory of a large batch.
pub(super) fn evaluate_reads(
    batch: &WriteBatch,
    keys: &[Bytes],
    mut values: Vec<Option<Bytes>>,
) -> BatchOutcome {
    let operations = batch.get_operations();
    if !operations.iter().all(|it| matches!(it, BatchOperation::Get(_))) {
        return Evaluation::new(keys, values).run_batch(batch).0;
    }
    let indexes = Vec::from_iter(operations.iter().map(|it| find_key_index(keys, it)));
    let mut use_counts = vec![0_usize; keys.len()];
    indexes.iter().for_each(|&index| use_counts[index] += 1);
    let create_result = |index: usize| {
        use_counts[index] -= 1;
        Ok(Response::Value(match use_counts[index] {
            0 => values[index].take(),
            _ => values[index].as_deref().map(copy_bytes),
        }))
    };
    BatchOutcome { applied: true, results: indexes.into_iter().map(create_result).collect() }
}

/// The values of the keys of an attempt, before and after it.
pub(super) struct DecidedValues {
    pub(super) previous: Vec<Option<Bytes>>,
    pub(super) changes: Vec<Change>,
}

impl DecidedValues {
    pub(super) fn get_value(&self, index: usize) -> Option<&[u8]> {
        self.changes[index].apply_to(&self.previous[index])
    }

    /// Iterates over the indexes of the keys that change, except that of the anchor.
    fn iterate_changed(&self, anchor_index: usize) -> impl Iterator<Item = usize> {
        (0..self.changes.len())
            .filter(move |&index| index != anchor_index && self.changes[index] != Change::None)
    }

    /// Returns whether a key other than the anchor changes.
    pub(super) fn needs_record(&self, anchor_index: usize) -> bool {
        self.iterate_changed(anchor_index).next().is_some()
    }

    /// Returns the commit record of attempt `id`, if it needs one.
    pub(super) fn encode_record(
        &self,
        id: BatchId,
        keys: &[Bytes],
        anchor_index: usize,
    ) -> Option<Vec<u8>> {
        self.needs_record(anchor_index).then_some(())?;
        // An intent that outlives the record is aborted, which is right for a key that does not change.
        let keys = &encode_keys(self.iterate_changed(anchor_index).map(|index| &keys[index][..]));
        let effect = Effect::for_value(self.get_value(anchor_index));
        Some(Envelope { kind: EnvelopeKind::Committed, id, keys, effect, previous: None }.encode())
    }
}

/// The values of `keys` after some batches.
pub(super) struct Evaluation<'a> {
    keys: &'a [Bytes],
    pub(super) values: DecidedValues,
    /// Those of the current batch.
    results: Vec<Result<Response, Error>>,
    arena: Bump,
}

/// The index of each key that a group has changed, and its change before that.
type UndoLog = SmallVec<[(usize, Change); 4]>;

impl<'a> Evaluation<'a> {
    pub(super) fn new(keys: &'a [Bytes], previous: Vec<Option<Bytes>>) -> Self {
        let values = DecidedValues { previous, changes: vec![Change::None; keys.len()] };
        Self { keys, values, results: Vec::new(), arena: Bump::new() }
    }

    /// Applies `batch` to the values. Returns its outcome, and whether it has changed a key.
    pub(super) fn run_batch(&mut self, batch: &WriteBatch) -> (BatchOutcome, bool) {
        let mut has_change = false;
        batch.iterate_groups().for_each(|group| has_change |= self.run_group(group));
        let results = std::mem::take(&mut self.results);
        (BatchOutcome { applied: !results.iter().any(has_failed), results }, has_change)
    }

    /// Returns whether `group` has changed a key.
    fn run_group(&mut self, group: &[BatchOperation]) -> bool {
        let (first_result, mut undo_log) = (self.results.len(), UndoLog::new());
        let Some(position) = find_idempotency_key(group) else {
            self.run_operations(group, &mut undo_log);
            return !undo_log.is_empty();
        };
        let index = find_key_index(self.keys, &group[position]);
        if let Some(record) = self.values.get_value(index) {
            let mut results = decode_record(group, record)
                .unwrap_or_else(|| vec![Err(Error::IdempotencyKeyReused); group.len()]);
            results[position].iter_mut().for_each(|result| *result = create_once_result(true));
            self.results.extend(results);
            return false;
        }
        self.run_operations(group, &mut undo_log);
        match encode_record(group, &self.results[first_result..]) {
            Ok(record) => self.values.changes[index] = Change::Value(Some(record)),
            Err(error) => {
                self.undo_changes(&mut undo_log);
                self.results[first_result..].fill(Err(error));
                return false;
            }
        }
        true
    }

    /// Adds the results of `group`, and its changes unless a condition fails.
    fn run_operations(&mut self, group: &[BatchOperation], undo_log: &mut UndoLog) {
        let first_result = self.results.len();
        for operation in group {
            let index = find_key_index(self.keys, operation);
            let current = self.values.get_value(index);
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
                undo_log.push((index, std::mem::replace(&mut self.values.changes[index], change)));
            }
        }
        if self.results[first_result..].iter().any(has_failed) {
            self.undo_changes(undo_log);
        }
    }

    fn undo_changes(&mut self, undo_log: &mut UndoLog) {
        undo_log.drain(..).rev().for_each(|(index, change)| self.values.changes[index] = change);
    }
}

fn create_once_result(is_repeated: bool) -> Response {
    Response::Written { applied: true, existed: is_repeated, previous: None }
}

fn has_failed(result: &Result<Response, Error>) -> bool {
    matches!(result, Err(_) | Ok(Response::Written { applied: false, .. }))
}
