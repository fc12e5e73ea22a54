//! Combines consecutive operations on one key into a single write.
//!
//! The operations of a *run* have all arrived before that write is sent, and are answered after it
//! has finished. So they take effect one after the other at the instant of the write, and each
//! result follows from the value that the write replaced.

use farleaf::{Bytes, Cause, Condition, Error, Request, Response, Write};
use rustc_hash::FxHashMap;

use super::{OperationResult, Scheduler, Sequence, State};

fn is_satisfied(condition: &Condition, value: Option<&[u8]>) -> bool {
    match condition {
        Condition::Always => true,
        Condition::Absent => value.is_none(),
        Condition::Present => value.is_some(),
        Condition::Equals(expected) => value == Some(expected),
        _ => unreachable!("no command has {condition:?}"),
    }
}

/// The effect of a run so far: it stores `value` if `condition` holds.
#[derive(Clone, Copy)]
pub(super) struct Run<'a> {
    key: &'a Bytes,
    condition: &'a Condition,
    value: Option<&'a [u8]>,
}

impl<'a> Run<'a> {
    pub(super) fn start(write: &'a Write) -> Self {
        Self { key: &write.key, condition: &write.condition, value: write.value.as_deref() }
    }

    /// Returns the run with `request` at its end, unless no single write has that effect.
    pub(super) fn append_request(self, request: &'a Request) -> Option<Self> {
        match request {
            Request::Get(key) if key == self.key => Some(self),
            Request::Write(write) if write.key == *self.key => self.append_write(write),
            _ => None,
        }
    }

    fn append_write(self, write: &'a Write) -> Option<Self> {
        let is_applied = is_satisfied(&write.condition, self.value);
        let value = if is_applied { write.value.as_deref() } else { self.value };
        // The new condition must also account for the states that the run so far leaves unchanged.
        let condition = match (self.condition, &write.condition) {
            (Condition::Always, _) | (_, Condition::Always) => &Condition::Always,
            (Condition::Present, Condition::Present | Condition::Equals(_))
            | (Condition::Absent, Condition::Absent) => self.condition,
            (Condition::Absent, Condition::Present) | (Condition::Present, Condition::Absent)
                if is_applied =>
            {
                &Condition::Always
            }
            _ => return None,
        };
        Some(Self { condition, value, ..self })
    }

    pub(super) fn create_request(self) -> Request {
        Request::Write(Write {
            key: Bytes::from_slice(self.key),
            value: self.value.map(Bytes::from_slice),
            condition: self.condition.clone(),
            return_previous: true,
        })
    }
}

/// The state of the key of a finished run, between two of its operations.
pub(super) struct Replay(Result<Option<Bytes>, Error>);

impl Replay {
    /// Starts before the first operation, given the `result` of [`Run::create_request`].
    pub(super) fn start(result: OperationResult) -> Self {
        Self(result.map(|response| match response {
            Response::Written { previous, .. } => previous,
            _ => unreachable!("the response to Request::Write is Response::Written"),
        }))
    }

    /// Returns the result of the next operation of the run.
    pub(super) fn apply_request(&mut self, request: Request) -> OperationResult {
        match (&mut self.0, request) {
            (Ok(value), Request::Write(write)) => {
                let (applied, existed) =
                    (is_satisfied(&write.condition, value.as_deref()), value.is_some());
                let previous = value.as_deref().filter(|_| write.return_previous);
                let previous = previous.map(Bytes::from_slice);
                if applied {
                    *value = write.value;
                }
                Ok(Response::Written { applied, existed, previous })
            }
            (Ok(value), _) => Ok(Response::Value(value.as_deref().map(Bytes::from_slice))),
            (Err(Error::OutcomeUnknown(cause)), Request::Get(_)) => Err(Error::NotApplied(*cause)),
            (Err(error), _) => Err(error.clone()),
        }
    }
}

/// Returns the cause of `result` if that is a refusal for lack of a writable node, which depends on the value.
#[inline]
pub(super) fn find_refusal_cause(result: &OperationResult) -> Option<Cause> {
    match result {
        Err(Error::PoolFull) => Some(Cause::PoolFull),
        Err(Error::NotApplied(Cause::NoBackup)) => Some(Cause::NoBackup),
        _ => None,
    }
}

/// Returns those of `writes`, the writes of a refused run, that a full pool would refuse alone: their
/// conditions hold, and their values are no shorter than that of the run. A delete is the shortest.
fn list_refused_writes(writes: &[(Sequence, &Write)]) -> Vec<Sequence> {
    let mut later_writes = writes[1..].iter().map(|(_, write)| *write);
    let run = later_writes.try_fold(Run::start(writes[0].1), Run::append_write);
    let run = run.expect("these writes were combined before");
    // A write needs room only if its condition holds, so that of the run holds until the key changes.
    let (mut is_unchanged, refused_length) = (true, run.value.map(<[u8]>::len));
    let refused = writes.iter().filter(|(_, write)| {
        let is_refused = write.value.as_ref().map(Bytes::len) >= refused_length
            && (write.condition == Condition::Always
                || (is_unchanged && write.condition == *run.condition));
        is_unchanged &= is_refused;
        is_refused
    });
    refused.map(|(member, _)| *member).collect()
}

impl Scheduler {
    /// Makes the operations of `run`, which a full pool has refused, wait again. Those that it would refuse
    /// alone will fail for `cause`, and the first has one blocker for the caller to remove.
    #[cold]
    pub(super) fn dissolve_run(&mut self, run: &[Sequence], cause: Cause) {
        let find_write = |&member: &Sequence| {
            let State::Combined { request, .. } = &self.find_operation(member)?.state else {
                unreachable!("the run has only combined operations")
            };
            let Request::Write(write) = &**request else { return None };
            Some((member, write))
        };
        let writes: Vec<_> = run.iter().filter_map(find_write).collect();
        let refused_members = list_refused_writes(&writes);
        // Otherwise the same run would form again.
        self.get_operation_mut(run[1]).starts_run |= refused_members.is_empty();
        for member in refused_members {
            if let State::Combined { cancellation, .. } = &mut self.get_operation_mut(member).state
            {
                *cancellation = Some(cause);
            }
        }
        let mut blocker_counts = FxHashMap::from_iter([(run[0], 1)]);
        for member in run {
            let operation = self.get_operation_mut(*member);
            let State::Combined { request, cancellation } =
                std::mem::replace(&mut operation.state, State::Running)
            else {
                unreachable!("the run has only combined operations")
            };
            let (blocker_count, started_at) = (blocker_counts[member], operation.submitted_at);
            operation.state = State::Waiting { request, blocker_count, started_at, cancellation };
            for &dependent in &operation.dependents {
                *blocker_counts.entry(dependent).or_default() += 1;
            }
        }
    }
}
