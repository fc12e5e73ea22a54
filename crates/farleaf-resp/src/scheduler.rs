//! Runs the operations of one connection concurrently, except that those which conflict take effect
//! in order. Two operations conflict if their keys or ranges overlap and one of them writes.
//!
//! An operation waits for the earlier ones that it conflicts with, and delays no other.
//!
//! - Operations on one key form a chain, found by the hash of the key. A read waits for the latest
//!   write, and a write for everything since the latest write, in amortized constant time.
//! - A write that had to wait takes the waiting operations of its chain along, as one write. A hot
//!   key is therefore not limited to one write per round trip.
//! - Range operations and batches are few, by the caller's bound, and each is compared with the other pending
//!   operations. So the cost per operation is at most that bound, whatever the pipeline's length.

mod chains;
mod combining;
mod deferral;
mod ranges;

use std::collections::VecDeque;
use std::time::Instant;

use farleaf::{Bytes, Cause, Error, Request, Response};
use farleaf_fabric::prefetch;
use farleaf_tree::{copy_bytes, push_created};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use self::chains::ChainLink;
use self::deferral::LimitedBatch;
use self::ranges::{OrderedKey, PendingRange};
use crate::reservation::{OPERATION_BYTES, measure_result};

/// The position of an operation on its connection. It wraps around, after many times its pending operations.
pub(crate) type Sequence = u16;
pub(crate) type OperationResult = Result<Response, Error>;

/// An operation that is to run now.
pub(crate) struct Submission {
    pub(crate) request: Request,
    pub(crate) sequence: Sequence,
    /// When its timeout began.
    pub(crate) started_at: Instant,
    pub(crate) reserved_bytes: usize,
}

/// One turn or completion of a connection, and the operations that it starts.
pub(crate) struct Step {
    pub(crate) now: Instant,
    /// The memory that lookups may reserve to join a combined write.
    pub(crate) combining_bytes: usize,
    pub(crate) submissions: Vec<Submission>,
}

impl Step {
    pub(crate) fn new(now: Instant) -> Self {
        Self { now, combining_bytes: 0, submissions: Vec::new() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OperationKind {
    Get,
    Write,
    Scan,
    DeleteRange,
    Batch,
}

impl OperationKind {
    pub(crate) const ALL: [Self; 5] =
        [Self::Get, Self::Write, Self::Scan, Self::DeleteRange, Self::Batch];

    pub(crate) fn get_name(self) -> &'static str {
        ["get", "write", "scan", "delete_range", "batch"][self as usize]
    }
}

enum State {
    /// Boxed, because few operations wait and a request is large.
    Waiting {
        request: Box<Request>,
        blocker_count: usize,
        /// When its timeout began, given the blockers that have finished.
        started_at: Instant,
        /// Why it will fail without running.
        cancellation: Option<Cause>,
    },
    Running,
    /// A lookup or a batch of reads whose result was discarded for lack of memory, and that must run again.
    Deferred,
    /// Part of a combined write, which runs under the sequence of its first operation.
    Combined {
        request: Box<Request>,
        /// Why it must not run again.
        cancellation: Option<Cause>,
    },
    Finished(OperationResult),
}

struct Operation {
    kind: OperationKind,
    /// It cannot join an earlier write, because it conflicts with an earlier range operation, or a full
    /// pool has refused that combination.
    starts_run: bool,
    /// Its share of `Scheduler::reserved_bytes`.
    reserved_bytes: u32,
    /// The key of a lookup, for the case that it is deferred.
    lookup_key: Bytes,
    state: State,
    received_at: Instant,
    submitted_at: Instant,
    link: ChainLink,
    dependents: SmallVec<[Sequence; 8]>,
}

#[derive(Default)]
pub(crate) struct Scheduler {
    /// The operations whose results were not popped, from `first_sequence` on.
    operations: VecDeque<Operation>,
    first_sequence: Sequence,
    /// The latest operation for each key hash, which may have been popped. A collision only adds a
    /// dependency.
    chain_ends: FxHashMap<u64, Sequence>,
    /// This many of the latest operations are not in `chain_ends`. Lookups are linked only once a
    /// write is pending.
    unlinked_count: usize,
    written_keys: VecDeque<(Sequence, OrderedKey)>,
    reserved_bytes: usize,
    deferred_count: usize,
    limited_batch: Option<Box<LimitedBatch>>,
    ranges: VecDeque<PendingRange>,
    range_delete_count: usize,
    /// The range deletes and the batches among `ranges`.
    range_write_count: usize,
    /// Reused for the blockers of a new operation, and for cancelled operations.
    scratch: Vec<Sequence>,
}

/// Returns whether `result` is a failure after the timeout of an operation.
#[inline]
pub(crate) fn is_timeout(result: &OperationResult) -> bool {
    matches!(
        result,
        Err(Error::NotApplied(cause) | Error::OutcomeUnknown(cause) | Error::Incomplete(cause))
            if cause.is_timeout()
    )
}

impl Scheduler {
    /// Returns the number of operations whose results were not popped.
    pub(crate) fn get_operation_count(&self) -> usize {
        self.operations.len()
    }

    /// Returns the weight of the scans, range deletes and batches among those. Each has `min_weight`, or the number of
    /// its keys if that is larger.
    pub(crate) fn get_range_weight(&self, min_weight: usize) -> usize {
        self.ranges.iter().map(|range| range.get_key_count().max(min_weight)).sum()
    }

    /// Returns whether one of those is a range delete, which no timeout ends while it advances.
    #[inline]
    pub(crate) fn has_range_delete(&self) -> bool {
        self.range_delete_count > 0
    }

    /// Returns the memory that the results of those take, or that is reserved for them.
    #[inline]
    pub(crate) fn get_reserved_bytes(&self) -> usize {
        self.reserved_bytes
    }

    /// Returns the share of a running operation in that memory.
    #[inline]
    pub(crate) fn get_reservation(&self, sequence: Sequence) -> usize {
        self.find_operation(sequence).map_or(0, |operation| operation.reserved_bytes as usize)
    }

    pub(crate) fn get_capacity_bytes(&self) -> usize {
        self.operations.capacity() * size_of::<Operation>()
            + self.chain_ends.capacity() * size_of::<(u64, Sequence)>()
            + self.written_keys.capacity() * size_of::<(Sequence, OrderedKey)>()
            + self.ranges.capacity() * size_of::<PendingRange>()
    }

    /// Frees the memory that a burst left.
    pub(crate) fn shrink_buffers(&mut self) {
        if self.operations.is_empty() {
            *self = Self { first_sequence: self.first_sequence, ..Self::default() };
        }
        self.operations.shrink_to(2 * self.operations.len());
    }

    /// Returns whether a write among the operations has taken effect, or still can.
    pub(crate) fn may_apply_write(&self) -> bool {
        self.operations.iter().any(|operation| match (&operation.state, operation.kind) {
            (_, OperationKind::Get | OperationKind::Scan) => false,
            (State::Finished(Ok(Response::Written { applied, .. })), _) => *applied,
            (State::Finished(Err(error)), _) => error.may_have_applied(),
            _ => true,
        })
    }

    /// Adds an operation that has failed with `error` without running.
    #[cold]
    pub(crate) fn push_failure(&mut self, error: Error, now: Instant) {
        // As a finished lookup it delays nothing, in whichever chain it is.
        self.operations.push_back(Operation {
            kind: OperationKind::Get,
            starts_run: false,
            reserved_bytes: OPERATION_BYTES as u32,
            lookup_key: Bytes::new(),
            state: State::Finished(Err(error)),
            received_at: now,
            submitted_at: now,
            link: ChainLink::new(0),
            dependents: SmallVec::new(),
        });
        self.reserved_bytes += OPERATION_BYTES;
        self.unlinked_count += 1;
        if !self.written_keys.is_empty() {
            self.link_operations();
            self.scratch.clear();
        }
    }

    /// Makes each waiting operation fail when its blockers have finished.
    #[cold]
    pub(crate) fn cancel_waiting(&mut self) {
        for operation in &mut self.operations {
            if let State::Waiting { cancellation, .. } | State::Combined { cancellation, .. } =
                &mut operation.state
            {
                *cancellation = Some(Cause::Cancelled);
            }
        }
    }

    /// Adds an operation, whose timeout began at `started_at`, and submits it now or after the ones
    /// that it conflicts with.
    #[inline]
    pub(crate) fn push_request(
        &mut self,
        request: Request,
        reserved_bytes: usize,
        started_at: Instant,
        step: &mut Step,
    ) {
        let sequence = self.get_sequence(self.operations.len());
        let (mut key_hash, mut lookup_key) = (0, Bytes::new());
        let kind = match &request {
            Request::Get(key) => {
                key_hash = self.add_key(sequence, key, false);
                lookup_key = copy_bytes(key);
                OperationKind::Get
            }
            Request::Write(write) => {
                key_hash = self.add_key(sequence, &write.key, true);
                OperationKind::Write
            }
            Request::Scan { range, .. }
            | Request::Count { range, .. }
            | Request::ListKeys { range, .. } => {
                self.add_range(PendingRange::new(sequence, range, false));
                OperationKind::Scan
            }
            Request::DeleteRange(range) => {
                self.add_range(PendingRange::new(sequence, range, true));
                self.range_delete_count += 1;
                OperationKind::DeleteRange
            }
            Request::Batch(batch) => {
                self.add_range(PendingRange::for_batch(sequence, batch));
                OperationKind::Batch
            }
            Request::CreateSnapshot
            | Request::CreateLowPrioritySnapshot
            | Request::AtSnapshot(..) => {
                self.add_range(PendingRange::for_snapshot(sequence, &request));
                OperationKind::Scan
            }
            _ => unreachable!("no command has {request:?}"),
        };
        self.reserved_bytes += reserved_bytes;
        let starts_run = self.scratch.iter().any(|&blocker| self.is_unfinished(blocker));
        push_created(&mut self.operations, || Operation {
            kind,
            starts_run,
            reserved_bytes: reserved_bytes as u32,
            lookup_key,
            state: State::Running,
            received_at: step.now,
            submitted_at: step.now,
            link: ChainLink::new(key_hash),
            dependents: SmallVec::new(),
        });
        self.unlinked_count += 1;
        if !self.written_keys.is_empty() {
            self.link_operations();
        }
        let mut blocker_count = 0;
        while let Some(blocker) = self.scratch.pop() {
            if self.is_unfinished(blocker) {
                self.get_operation_mut(blocker).dependents.push(sequence);
                blocker_count += 1;
            }
        }
        if blocker_count == 0 {
            step.submissions.push(Submission { request, sequence, started_at, reserved_bytes });
        } else {
            self.get_operation_mut(sequence).state = State::Waiting {
                request: Box::new(request),
                blocker_count,
                started_at,
                cancellation: None,
            };
            if kind == OperationKind::Get {
                // It may wait for long. If it runs alone, a result without room is discarded.
                self.set_reservation(sequence, OPERATION_BYTES);
            }
        }
    }

    /// Starts loading the state of a running operation into the processor's cache.
    #[inline]
    pub(crate) fn prefetch_operation(&self, sequence: Sequence) {
        self.find_operation(sequence).map(prefetch);
    }

    /// Returns the kind of a running operation, when it was pushed, and when it was submitted.
    #[inline]
    pub(crate) fn describe_operation(
        &self,
        sequence: Sequence,
    ) -> (OperationKind, Instant, Instant) {
        let operation = self.find_operation(sequence).expect("a running operation is not popped");
        (operation.kind, operation.received_at, operation.submitted_at)
    }

    /// Returns when the newest operation was pushed.
    #[inline]
    pub(crate) fn get_newest_arrival(&self) -> Option<Instant> {
        Some(self.operations.back()?.received_at)
    }

    /// Stores the result of a running operation, and submits those that waited only for it.
    ///
    /// After a timeout, the operations that wait for it fail as not applied. Otherwise a chain
    /// would take one timeout per link, and a late write could take effect after its successor.
    #[inline]
    pub(crate) fn finish_operation(
        &mut self,
        sequence: Sequence,
        result: OperationResult,
        step: &mut Step,
    ) {
        if matches!(self.get_operation_mut(sequence).state, State::Combined { .. }) {
            self.finish_run(sequence, result, step);
        } else {
            self.store_result(sequence, result, step);
        }
        while let Some(cancelled) = self.scratch.pop() {
            let State::Waiting { cancellation: Some(cause), .. } =
                self.get_operation_mut(cancelled).state
            else {
                unreachable!("operation {cancelled} is not cancelled")
            };
            let error =
                if cause == Cause::PoolFull { Error::PoolFull } else { Error::NotApplied(cause) };
            self.store_result(cancelled, Err(error), step);
        }
    }

    #[inline]
    fn store_result(&mut self, sequence: Sequence, result: OperationResult, step: &mut Step) {
        let has_timed_out = is_timeout(&result);
        self.set_reservation(sequence, measure_result(&result));
        let operation = self.get_operation_mut(sequence);
        operation.state = State::Finished(result);
        if !operation.dependents.is_empty() {
            // A range delete has a timeout for each of its steps.
            let is_range_delete = operation.kind == OperationKind::DeleteRange;
            let started_at = if is_range_delete { step.now } else { operation.submitted_at };
            for dependent in std::mem::take(&mut operation.dependents) {
                self.remove_blocker(dependent, has_timed_out, started_at, step);
            }
        }
    }

    #[inline]
    fn set_reservation(&mut self, sequence: Sequence, byte_count: usize) {
        let reserved_bytes = &mut self.get_operation_mut(sequence).reserved_bytes;
        let old_bytes = std::mem::replace(reserved_bytes, byte_count as u32);
        self.reserved_bytes = self.reserved_bytes - old_bytes as usize + byte_count;
    }

    /// Returns the result of the oldest operation, if that has finished.
    #[inline]
    pub(crate) fn get_oldest_result(&self) -> Option<&OperationResult> {
        match &self.operations.front()?.state {
            State::Finished(result) => Some(result),
            _ => None,
        }
    }

    /// As [`Scheduler::get_oldest_result`], for a caller that consumes the result and then removes the operation.
    #[inline]
    pub(crate) fn get_oldest_result_mut(&mut self) -> Option<&mut OperationResult> {
        match &mut self.operations.front_mut()?.state {
            State::Finished(result) => Some(result),
            _ => None,
        }
    }

    /// Removes the oldest operation, which has finished.
    #[inline]
    pub(crate) fn remove_oldest(&mut self) {
        let Operation { kind, reserved_bytes, .. } = self.operations[0];
        self.operations.pop_front();
        self.limited_batch = None;
        self.first_sequence = self.first_sequence.wrapping_add(1);
        self.unlinked_count = self.unlinked_count.min(self.operations.len());
        self.reserved_bytes -= reserved_bytes as usize;
        self.range_delete_count -= usize::from(kind == OperationKind::DeleteRange);
        match kind {
            OperationKind::Get => {}
            OperationKind::Write => drop(self.written_keys.pop_front()),
            _ => {
                let is_write = self.ranges.pop_front().is_some_and(|range| range.is_write);
                self.range_write_count -= usize::from(is_write);
            }
        }
    }

    /// When the last blocker is removed, submits the operation, or adds it to `scratch` if it is
    /// cancelled. Its timeout begins no earlier than `blocker_started_at`.
    fn remove_blocker(
        &mut self,
        sequence: Sequence,
        has_timed_out: bool,
        blocker_started_at: Instant,
        step: &mut Step,
    ) {
        let state = &mut self.get_operation_mut(sequence).state;
        let State::Waiting { blocker_count, started_at, cancellation, .. } = state else {
            // Its blockers are in the same combined write.
            return;
        };
        *blocker_count -= 1;
        *cancellation = cancellation.or(has_timed_out.then_some(Cause::Timeout));
        *started_at = blocker_started_at.max(*started_at);
        match (*blocker_count, *cancellation, *started_at) {
            (0, Some(_), _) => self.scratch.push(sequence),
            (0, None, started_at) => {
                let request = self.start_waiting(sequence, step.now, &mut step.combining_bytes);
                let reserved_bytes = self.get_reservation(sequence);
                step.submissions.push(Submission { request, sequence, started_at, reserved_bytes });
            }
            _ => {}
        }
    }

    #[inline]
    fn get_sequence(&self, index: usize) -> Sequence {
        self.first_sequence.wrapping_add(index as Sequence)
    }

    #[inline]
    fn find_operation(&self, sequence: Sequence) -> Option<&Operation> {
        self.operations.get(sequence.wrapping_sub(self.first_sequence) as usize)
    }

    #[inline]
    fn get_operation_mut(&mut self, sequence: Sequence) -> &mut Operation {
        &mut self.operations[sequence.wrapping_sub(self.first_sequence) as usize]
    }

    #[inline]
    fn is_unfinished(&self, sequence: Sequence) -> bool {
        self.find_operation(sequence).is_some_and(|old| !matches!(old.state, State::Finished(_)))
    }
}

#[cfg(test)]
pub(crate) mod tests;
