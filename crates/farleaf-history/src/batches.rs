//! Reduces an atomic batch to one write per key, and ties those writes to one moment.

use std::collections::BTreeMap;
use std::fmt::Debug;

use farleaf_tree::{BatchOperation, BatchOutcome, Error, Response, WriteBatch};

use crate::history::History;
use crate::linearizability::list_observed_starts;
use crate::operation::{
    Certainty, Effect, Interval, Operation, Origin, Outcome, Requirement, State, ValueId,
};
use crate::violation::ViolationKind;
use crate::writes::{convert_write, interpret_result};

/// Stands for the value of any idempotency key.
const RECORD: ValueId = ValueId(0);

/// What the results of a batch show about one key.
#[derive(Clone, Default)]
struct KeyTrace {
    /// What they require of the state before the batch.
    requirements: Vec<Requirement>,
    /// The state that the batch has given the key so far.
    written: Option<State>,
}

impl KeyTrace {
    /// Adds an operation, and returns `false` if the earlier writes of the batch contradict its `requirement`.
    fn add_operation(&mut self, requirement: Requirement, effect: Effect) -> bool {
        self.requirements.extend(self.written.is_none().then_some(requirement));
        let is_consistent = self.written.is_none_or(|state| requirement.accepts(state));
        if effect != Effect::None {
            self.written = Some(effect.apply(None));
        }
        is_consistent
    }
}

impl<K: Ord + Clone + Debug> History<K> {
    fn create_batch_origin(&mut self) -> Origin {
        self.batch_count += 1;
        Origin::Batch(self.batch_count - 1)
    }

    /// Records a batch that was acknowledged with `outcome`.
    pub(crate) fn record_batch(
        &mut self,
        interval: Interval,
        (batch, outcome): (&WriteBatch, &BatchOutcome),
        convert_key: impl Fn(&[u8]) -> K,
    ) {
        self.add_idempotency_keys(batch, &convert_key);
        let Some(traces) = trace_keys(batch, outcome) else {
            let details = format!("{interval:?}: {outcome:?} answers {batch:?}");
            return self.report(ViolationKind::ContradictoryResponse, details);
        };
        let read = Operation::from_read(interval, None, self.create_batch_origin());
        for (key, KeyTrace { mut requirements, written }) in traces {
            // The checker takes one requirement per operation. The write gets the most exact one.
            requirements.sort_by_key(|it| match it {
                Requirement::Any => 0,
                Requirement::Absent | Requirement::Equals(_) => 2,
                _ => 1,
            });
            let mut effect = written.map_or(Effect::None, Effect::from_state);
            for requirement in requirements.into_iter().rev() {
                let effect = std::mem::replace(&mut effect, Effect::None);
                self.operations.push((convert_key(key), Operation { requirement, effect, ..read }));
            }
        }
    }

    /// Records a batch that has failed with `outcome`. Each of its groups may have taken effect or not.
    pub(crate) fn record_failed_batch(
        &mut self,
        interval: Interval,
        (batch, outcome): (&WriteBatch, Outcome),
        convert_key: impl Fn(&[u8]) -> K,
    ) {
        self.add_idempotency_keys(batch, &convert_key);
        for group in batch.iterate_groups() {
            let (origin, mut effects) = (self.create_batch_origin(), BTreeMap::new());
            for operation in group {
                if let BatchOperation::Write(write) = operation {
                    let net = effects.entry(&write.key[..]).or_insert(Effect::None);
                    *net = net.combine(convert_write(write).1);
                } else if let BatchOperation::Once(key) = operation {
                    let (requirement, effect) = (Requirement::Absent, Effect::Store(RECORD));
                    // It is stored even if a condition of its group fails.
                    let origin = self.create_batch_origin();
                    let write =
                        Operation::from_write(interval, requirement, effect, outcome, origin);
                    self.operations.push((convert_key(key), write));
                }
            }
            self.operations.extend(effects.into_iter().map(|(key, effect)| {
                let requirement = effect.get_requirement();
                let write = Operation::from_write(interval, requirement, effect, outcome, origin);
                (convert_key(key), write)
            }));
        }
    }

    fn add_idempotency_keys(&mut self, batch: &WriteBatch, convert_key: impl Fn(&[u8]) -> K) {
        let operations = batch.get_operations().iter().filter(|it| is_once(it));
        self.idempotency_keys.extend(operations.map(|it| convert_key(it.get_key())));
    }

    /// Replaces the values that were read from idempotency keys with [`RECORD`].
    pub(crate) fn unify_records(&mut self) {
        for (key, Operation { requirement, .. }) in &mut self.operations {
            if matches!(requirement, Requirement::Equals(_)) && self.idempotency_keys.contains(key)
            {
                *requirement = Requirement::Equals(RECORD);
            }
        }
    }

    /// A batch of which one value was read has taken effect on all of its keys by the end of that read.
    /// `self.operations` must be sorted by key.
    pub(crate) fn synchronize_batches(&mut self) {
        let mut observed_at = vec![u64::MAX; self.batch_count as usize];
        for group in self.operations.chunk_by(|left, right| left.0 == right.0) {
            if !group.iter().any(|(_, operation)| matches!(operation.origin, Origin::Batch(_))) {
                continue;
            }
            let operations = Vec::from_iter(group.iter().map(|(_, operation)| *operation));
            for (write, end) in crate::linearizability::list_observed_writes(&operations) {
                if let Origin::Batch(index) = write.origin {
                    observed_at[index as usize] = observed_at[index as usize].min(end);
                }
            }
        }
        for (_, operation) in &mut self.operations {
            if let Origin::Batch(index) = operation.origin
                && let end = observed_at[index as usize]
                && end < u64::MAX
            {
                let Interval { start, end: return_time } = operation.interval;
                operation.interval.end = end.clamp(start, return_time);
                operation.certainty = Certainty::Happened;
            }
        }
    }

    /// A batch without an effect has read all of its keys at one moment, which is not before the start of any write
    /// whose value it has. `self.operations` must be sorted by key.
    pub(crate) fn synchronize_read_only_batches(&mut self) {
        let mut starts = vec![Some(0); self.batch_count as usize];
        for group in self.operations.chunk_by(|left, right| left.0 == right.0) {
            if !group.iter().any(|(_, operation)| matches!(operation.origin, Origin::Batch(_))) {
                continue;
            }
            let operations = Vec::from_iter(group.iter().map(|(_, operation)| *operation));
            let write_starts = list_observed_starts(&operations);
            for operation in operations {
                let Origin::Batch(index) = operation.origin else { continue };
                let write_start = match operation.requirement {
                    Requirement::Equals(value) => write_starts.get(&value).copied(),
                    _ => None,
                };
                let start = &mut starts[index as usize];
                *start = start
                    .filter(|_| operation.effect == Effect::None)
                    .map(|it| it.max(write_start.unwrap_or(0)));
            }
        }
        for (_, Operation { origin, interval, .. }) in &mut self.operations {
            if let Origin::Batch(index) = *origin
                && let Some(start) = starts[index as usize]
            {
                interval.start = start.clamp(interval.start, interval.end);
            }
        }
    }
}

fn is_once(operation: &BatchOperation) -> bool {
    matches!(operation, BatchOperation::Once(_))
}

/// Returns `None` if `outcome` contradicts itself or `batch`.
fn trace_keys<'a>(
    batch: &'a WriteBatch,
    outcome: &BatchOutcome,
) -> Option<BTreeMap<&'a [u8], KeyTrace>> {
    let (mut traces, mut results) = (BTreeMap::<_, KeyTrace>::new(), &outcome.results[..]);
    let has_failed = |result: &Result<Response, Error>| {
        matches!(result, Err(_) | Ok(Response::Written { applied: false, .. }))
    };
    for group in batch.iterate_groups() {
        let (results, mut undo_log) = (results.split_off(..group.len())?, Vec::new());
        if let Some(index) = group.iter().position(is_once) {
            let trace = traces.entry(&group[index].get_key()[..]).or_default();
            let is_first_run =
                matches!(results[index], Ok(Response::Written { existed: false, .. }));
            let (requirement, effect) = match results[index] {
                _ if is_first_run => (Requirement::Absent, Effect::Store(RECORD)),
                Err(Error::InvalidRequest(_)) => (Requirement::Absent, Effect::None),
                _ => (Requirement::Present, Effect::None),
            };
            trace.add_operation(requirement, effect).then_some(())?;
            if !is_first_run {
                continue;
            }
        }
        for (operation, result) in group.iter().zip(results).filter(|it| !is_once(it.0)) {
            let (requirement, effect) = match (operation, result) {
                (BatchOperation::Get(_), Ok(Response::Value(value))) => (
                    Requirement::from_state(value.as_deref().map(ValueId::from_bytes)),
                    Effect::None,
                ),
                (BatchOperation::Get(_) | BatchOperation::Once(_), _) => return None,
                (BatchOperation::Write(write), _) => interpret_result(write, result)?,
                (BatchOperation::Check(write), _) => {
                    (interpret_result(write, result)?.0, Effect::None)
                }
            };
            let trace = traces.entry(&operation.get_key()[..]).or_default();
            undo_log.push((&operation.get_key()[..], trace.written));
            trace.add_operation(requirement, effect).then_some(())?;
        }
        for (key, written) in undo_log.into_iter().rev().filter(|_| results.iter().any(has_failed))
        {
            traces.get_mut(key)?.written = written;
        }
    }
    (results.is_empty() && outcome.applied != outcome.results.iter().any(has_failed))
        .then_some(traces)
}
