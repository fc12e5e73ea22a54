//! Records the requests and results of the engine.

use std::fmt::Debug;

use farleaf_tree::{Cause, Entries, Error, KeyRange, Request, Response, Write};

use crate::history::{History, ScanPage};
use crate::operation::{Condition, Interval, Outcome, ValueId};
use crate::violation::ViolationKind;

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
        match (request, result) {
            (Request::Get(_) | Request::Scan { .. }, Err(_)) => {}
            (Request::Get(key), Ok(Response::Value(value))) => {
                let value = value.as_deref().map(ValueId::from_bytes);
                self.record_get(interval, convert_key(key), value);
            }
            (Request::Write(write), _) if is_valid_result(write, result) => {
                let value = write.value.as_deref().map(ValueId::from_bytes);
                let condition = convert_condition(&write.condition);
                self.record_write(interval, convert_key(&write.key), value, condition, outcome);
            }
            (Request::Scan { range, reverse, limit }, Ok(Response::Page { entries, is_last })) => {
                if entries.len() > *limit {
                    let details = format!("{interval:?}: {} entries, limit {limit}", entries.len());
                    self.report(ViolationKind::MalformedPage, details);
                }
                let (range, entries) = (convert_range(range), convert_entries(entries));
                let page = ScanPage { range, reverse: *reverse, entries, is_last: *is_last };
                self.record_scan(interval, page);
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

/// Returns whether `result` has the type that answers `write`, and the previous value if and only
/// if it is due.
fn is_valid_result(write: &Write, result: &Result<Response, Error>) -> bool {
    match result {
        Ok(Response::Written { existed, previous, .. }) => {
            previous.is_some() == (*existed && write.return_previous)
        }
        other => other.is_err(),
    }
}

fn convert_condition(condition: &farleaf_tree::Condition) -> Condition {
    match condition {
        farleaf_tree::Condition::Always => Condition::Always,
        farleaf_tree::Condition::Absent => Condition::Absent,
        farleaf_tree::Condition::Present => Condition::Present,
        farleaf_tree::Condition::Equals(value) => Condition::Equals(ValueId::from_bytes(value)),
    }
}
