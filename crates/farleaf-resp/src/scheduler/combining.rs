//! Combines consecutive operations on one key into a single write.
//!
//! The operations of a *run* have all arrived before that write is sent, and are answered after it
//! has finished. So they take effect one after the other at the instant of the write, and each
//! result follows from the value that the write replaced. Increments combine only with each other.

use std::time::Instant;

use farleaf::{Bytes, Cause, Condition, Error, Request, Response, Write};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{Operation, OperationKind, OperationResult, Scheduler, Sequence, State, Step};
use crate::reservation::MAX_LOOKUP_BYTES;

fn is_satisfied(condition: &Condition, value: Option<&[u8]>) -> bool {
    match condition {
        Condition::Always => true,
        Condition::Absent => value.is_none(),
        Condition::Present => value.is_some(),
        Condition::Equals(expected) => value == Some(expected),
        _ => unreachable!("{condition:?} does not combine with other writes"),
    }
}

fn get_amount(write: &Write) -> Option<i64> {
    if let Condition::Increment(amount) = write.condition { Some(amount) } else { None }
}

/// The effect of a run so far: it adds `amount`, or else stores `value` if `condition` holds.
#[derive(Clone, Copy)]
pub(super) struct Run<'a> {
    key: &'a Bytes,
    condition: &'a Condition,
    value: Option<&'a [u8]>,
    amount: Option<i64>,
}

impl<'a> Run<'a> {
    pub(super) fn start(write: &'a Write) -> Self {
        let (value, amount) = (write.value.as_deref(), get_amount(write));
        Self { key: &write.key, condition: &write.condition, value, amount }
    }

    /// Returns the run with `request` at its end, unless no single write has that effect.
    pub(super) fn append_request(self, request: &'a Request) -> Option<Self> {
        match request {
            Request::Get(key) if key == self.key && self.amount.is_none() => Some(self),
            Request::Write(write) if write.key == *self.key => self.append_write(write),
            _ => None,
        }
    }

    fn append_write(self, write: &'a Write) -> Option<Self> {
        if self.amount.or(get_amount(write)).is_some() {
            // With one sign, no partial sum overflows unless the total does.
            let (total, amount) = self.amount.zip(get_amount(write))?;
            let total = total.checked_add(amount).filter(|_| (total < 0) == (amount < 0))?;
            return Some(Self { amount: Some(total), ..self });
        }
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
        if let Some(amount) = self.amount {
            return Request::Write(Write::for_increment(Bytes::from_slice(self.key), amount));
        }
        Request::Write(Write {
            key: Bytes::from_slice(self.key),
            value: self.value.map(Bytes::from_slice),
            condition: self.condition.clone(),
            return_previous: true,
        })
    }
}

/// The state of the key of a finished run, between two of its operations.
enum Replay {
    Value(Option<Bytes>),
    Counter(i64),
    Failed(Error),
}

impl Replay {
    /// Starts before the first of the `writes` of a run, given the `result` of [`Run::create_request`].
    fn start<'a>(result: OperationResult, writes: impl Iterator<Item = &'a Write>) -> Self {
        match result {
            Ok(Response::Written { previous, .. }) => Self::Value(previous),
            Ok(Response::Counter(sum)) => {
                Self::Counter(sum - writes.filter_map(get_amount).sum::<i64>())
            }
            Ok(response) => unreachable!("{response:?} does not answer Request::Write"),
            Err(error) => Self::Failed(error),
        }
    }

    /// Returns the result of the next operation of the run.
    fn apply_request(&mut self, request: Request) -> OperationResult {
        match (self, request) {
            (Self::Counter(sum), request) => {
                let Request::Write(write) = request else {
                    unreachable!("the run has only increments")
                };
                *sum += get_amount(&write).unwrap_or_default();
                Ok(Response::Counter(*sum))
            }
            (Self::Value(value), Request::Write(write)) => {
                let (applied, existed) =
                    (is_satisfied(&write.condition, value.as_deref()), value.is_some());
                let previous = value.as_deref().filter(|_| write.return_previous);
                let previous = previous.map(Bytes::from_slice);
                if applied {
                    *value = write.value;
                }
                Ok(Response::Written { applied, existed, previous })
            }
            (Self::Value(value), _) => Ok(Response::Value(value.as_deref().map(Bytes::from_slice))),
            (Self::Failed(Error::OutcomeUnknown(cause)), Request::Get(_)) => {
                Err(Error::NotApplied(*cause))
            }
            (Self::Failed(error), _) => Err(error.clone()),
        }
    }
}

/// Returns the cause of `result` if that is a refusal for lack of a writable node, which depends on the value.
#[inline]
fn find_refusal_cause(result: &OperationResult) -> Option<Cause> {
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
    if run.amount.is_some() {
        // A part of the sum may have fewer digits.
        return Vec::new();
    }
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
    /// Returns the request to submit for an operation whose blockers have finished. That of a write
    /// includes the operations that wait only for it and for each other. A lookup among them takes
    /// a reservation for any value from `free_bytes`, because its result cannot be discarded.
    pub(super) fn start_waiting(
        &mut self,
        first: Sequence,
        now: Instant,
        free_bytes: &mut usize,
    ) -> Request {
        let mut waiting = self.iterate_chain(first).map_while(|(member, operation)| {
            let State::Waiting { request, cancellation: None, .. } = &operation.state else {
                return None;
            };
            (member == first || !operation.starts_run).then_some((member, &**request))
        });
        let Some((_, Request::Write(write))) = waiting.next() else {
            drop(waiting);
            return *self.take_request(first, now);
        };
        let (mut run, mut members) = (Run::start(write), SmallVec::<[_; 16]>::from_iter([first]));
        for (member, request) in waiting {
            let Some(longer) = run.append_request(request) else { break };
            if let Request::Get(_) = request {
                let Some(rest) = free_bytes.checked_sub(MAX_LOOKUP_BYTES) else { break };
                *free_bytes = rest;
            }
            run = longer;
            members.push(member);
        }
        if members.len() == 1 {
            return *self.take_request(first, now);
        }
        let combined = run.create_request();
        for member in members {
            if self.get_operation_mut(member).kind == OperationKind::Get {
                self.set_reservation(member, MAX_LOOKUP_BYTES);
            }
            let request = self.take_request(member, now);
            self.get_operation_mut(member).state = State::Combined { request, cancellation: None };
        }
        combined
    }

    /// Returns the request of a waiting operation, which is running from then on.
    fn take_request(&mut self, sequence: Sequence, now: Instant) -> Box<Request> {
        let operation = self.get_operation_mut(sequence);
        operation.submitted_at = now;
        match std::mem::replace(&mut operation.state, State::Running) {
            State::Waiting { request, .. } => request,
            _ => unreachable!("operation {sequence} is not waiting"),
        }
    }

    /// Finishes each operation of the combined write that starts at `first`.
    pub(super) fn finish_run(&mut self, first: Sequence, result: OperationResult, step: &mut Step) {
        // Storing the last result can start the next run of the chain, so the end is found first.
        let is_combined =
            |(_, operation): &(_, &Operation)| matches!(operation.state, State::Combined { .. });
        let run: Vec<_> =
            self.iterate_chain(first).take_while(is_combined).map(|(member, _)| member).collect();
        let cause = find_refusal_cause(&result);
        if cause.is_some() || result == Err(Error::Overflow) {
            self.dissolve_run(&run, cause);
            let submitted_at = self.get_operation_mut(first).submitted_at;
            return self.remove_blocker(first, false, submitted_at, step);
        }
        let mut replay = Replay::start(result, self.list_writes(&run).iter().map(|it| it.1));
        for member in run {
            let state = &mut self.get_operation_mut(member).state;
            let State::Combined { request, .. } = std::mem::replace(state, State::Running) else {
                unreachable!("the run has only combined operations")
            };
            self.store_result(member, replay.apply_request(*request), step);
        }
    }

    /// Returns the writes among the combined operations `run`.
    fn list_writes(&self, run: &[Sequence]) -> Vec<(Sequence, &Write)> {
        let find_write = |&member: &Sequence| {
            let State::Combined { request, .. } = &self.find_operation(member)?.state else {
                unreachable!("the run has only combined operations")
            };
            let Request::Write(write) = &**request else { return None };
            Some((member, write))
        };
        run.iter().filter_map(find_write).collect()
    }

    /// Makes the operations of `run` wait again, after its sum has overflowed or a full pool has refused it for
    /// `cause`. Those that the pool would refuse alone will fail, and the first has one blocker for the caller to remove.
    #[cold]
    fn dissolve_run(&mut self, run: &[Sequence], cause: Option<Cause>) {
        let refused_members = cause.map_or(vec![], |_| list_refused_writes(&self.list_writes(run)));
        // Otherwise the same run would form again.
        self.get_operation_mut(run[1]).starts_run |= refused_members.is_empty();
        for member in refused_members {
            if let State::Combined { cancellation, .. } = &mut self.get_operation_mut(member).state
            {
                *cancellation = cause;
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
