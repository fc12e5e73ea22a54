//! Records the requests and results of the engine.

use std::fmt::Debug;

use farleaf_tree::{Cause, Entries, Error, KeyRange, Request, Response, Write};

use crate::enumerations::Enumerated;
use crate::history::{History, ScanPage};
use crate::operation::{
    Condition, Effect, Interval, Operation, Origin, Outcome, Requirement, ValueId,
};
use crate::violation::ViolationKind;
use crate::writes::{convert_write, interpret_result};

impl<K: Ord + Clone + Debug> History<K> {
    /// Records `request` with the `result` that it returned. `convert_key` must preserve the order
    /// of keys.
    pub fn record_request(
        &mut self,
        interval: Interval,
        request: &Request,
        result: &Result<Response, Error>,
        convert_key: impl Fn(&[u8]) -> K,
    ) {
        self.record_outcome(interval, request, result, convert_result(result), convert_key);
    }

    /// Records a request that never returned. See [`Outcome::Interrupted`].
    pub fn record_interrupted_request(
        &mut self,
        interval: Interval,
        request: &Request,
        convert_key: impl Fn(&[u8]) -> K,
    ) {
        let result = Err(Error::OutcomeUnknown(Cause::Closed));
        self.record_outcome(interval, request, &result, Outcome::Interrupted, convert_key);
    }

    fn record_outcome(
        &mut self,
        interval: Interval,
        request: &Request,
        result: &Result<Response, Error>,
        outcome: Outcome,
        convert_key: impl Fn(&[u8]) -> K,
    ) {
        let convert_range = |KeyRange { start, end }: &KeyRange| {
            (start.as_ref().map(|key| convert_key(key)), end.as_ref().map(|key| convert_key(key)))
        };
        let convert_entries = |entries: &Entries| -> Vec<_> {
            entries
                .iter()
                .map(|(key, value)| (convert_key(key), ValueId::from_bytes(value)))
                .collect()
        };
        let (snapshot, request) = match request {
            Request::AtSnapshot(handle, read) => (Some(handle.get_id()), &**read),
            _ => (None, request),
        };
        match (request, result) {
            (
                Request::Get(_)
                | Request::Scan { .. }
                | Request::CreateSnapshot
                | Request::CreateLowPrioritySnapshot,
                Err(_),
            ) => {}
            (
                Request::CreateSnapshot | Request::CreateLowPrioritySnapshot,
                Ok(Response::Snapshot(handle)),
            ) => {
                self.record_snapshot(interval, handle.get_id());
            }
            (Request::Count { range, .. }, Ok(Response::Count { count, is_exact: true })) => {
                let result = Enumerated::Count(*count);
                self.enumerations.add_result(interval, (convert_range(range), 0), result);
            }
            (
                Request::ListKeys { range, cursor, .. },
                Ok(Response::Keys { keys, cursor: next }),
            ) => {
                let result =
                    Enumerated::Keys(keys.iter().map(|it| convert_key(it.0)).collect(), *next);
                self.enumerations.add_result(interval, (convert_range(range), *cursor), result);
            }
            (Request::Count { .. } | Request::ListKeys { .. }, _) => {}
            (Request::Get(key), Ok(Response::Value(value))) => {
                let value = value.as_deref().map(ValueId::from_bytes);
                match snapshot {
                    Some(id) => self.record_snapshot_get(id, convert_key(key), value),
                    None => self.record_get(interval, convert_key(key), value),
                }
            }
            (Request::Write(write), _)
                if is_failure(result) || interpret_result(write, result).is_some() =>
            {
                self.record_single_write(
                    interval,
                    convert_key(&write.key),
                    write,
                    (result, outcome),
                );
            }
            (Request::Batch(batch), Ok(Response::Batch(outcome))) => {
                self.record_batch(interval, (batch, outcome), convert_key);
            }
            (Request::Batch(batch), Err(_)) => {
                self.record_failed_batch(interval, (batch, outcome), convert_key);
            }
            (Request::Scan { range, reverse, limit }, Ok(Response::Page { entries, is_last })) => {
                if entries.len() > *limit {
                    let details = format!("{interval:?}: {} entries, limit {limit}", entries.len());
                    self.report(ViolationKind::MalformedPage, details);
                }
                let (range, entries) = (convert_range(range), convert_entries(entries));
                let page = ScanPage { range, reverse: *reverse, entries, is_last: *is_last };
                match snapshot {
                    Some(id) => self.record_snapshot_scan(id, page),
                    None => self.record_scan(interval, page),
                }
            }
            (Request::DeleteRange(range), Ok(Response::Deleted(_)) | Err(_)) => {
                self.record_delete_range(interval, convert_range(range), outcome);
            }
            (Request::Load(entries), Ok(Response::Loaded) | Err(_)) => {
                for (key, value) in convert_entries(entries) {
                    self.record_write(interval, key, Some(value), Condition::Always, outcome);
                }
            }
            _ => {
                let details = format!("{interval:?}: {result:?} answers {request:?}");
                self.report(ViolationKind::ContradictoryResponse, details);
            }
        }
    }

    fn record_single_write(
        &mut self,
        interval: Interval,
        key: K,
        write: &Write,
        (result, outcome): (&Result<Response, Error>, Outcome),
    ) {
        let (condition, effect) = convert_write(write);
        let Effect::Add(_) = effect else {
            return self.record_write(interval, key, effect.apply(None), condition, outcome);
        };
        let operation = match interpret_result(write, result) {
            Some((requirement, effect)) => Operation {
                requirement,
                effect,
                ..Operation::from_read(interval, None, Origin::Write)
            },
            None => Operation::from_write(
                interval,
                Requirement::Counter,
                effect,
                outcome,
                Origin::Write,
            ),
        };
        self.operations.push((key, operation));
    }
}

/// Returns whether `result` is an error that does not depend on the value of the key.
fn is_failure(result: &Result<Response, Error>) -> bool {
    result.as_ref().is_err_and(|error| !matches!(error, Error::NotInteger | Error::Overflow))
}

fn convert_result(result: &Result<Response, Error>) -> Outcome {
    match result {
        Ok(Response::Written { applied, existed, previous }) => Outcome::Written {
            applied: *applied,
            existed: Some(*existed),
            previous: previous.as_deref().map(ValueId::from_bytes),
        },
        Ok(_) => Outcome::Written { applied: true, existed: None, previous: None },
        Err(error) if error.may_have_applied() => Outcome::Unknown,
        Err(_) => Outcome::NotApplied,
    }
}
