//! Runs the operations of one connection concurrently, except that those which conflict take effect
//! in order. Two operations conflict if their keys or ranges overlap and one of them writes.
//!
//! An operation waits for the earlier ones that it conflicts with, and delays no other.
//!
//! - Operations on one key form a chain, found by the hash of the key. A read waits for the latest
//!   write, and a write for everything since the latest write, in amortized constant time.
//! - Range operations are few, by the caller's bound, and each is compared with the other pending
//!   operations. So the cost per operation is at most that bound, whatever the pipeline's length.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::{Bound, RangeBounds};
use std::time::Instant;

use farleaf::{Bytes, Cause, Error, KeyRange, Request, Response};
use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::SmallVec;

/// The position of an operation on its connection. It wraps around.
pub(crate) type Sequence = u32;
pub(crate) type OperationResult = Result<Response, Error>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OperationKind {
    Get,
    Write,
    Scan,
    DeleteRange,
}

enum State {
    /// Boxed, because few operations wait and a request is large.
    Waiting {
        request: Box<Request>,
        blocker_count: usize,
        is_cancelled: bool,
    },
    Running,
    Finished(OperationResult),
}

/// The link of a `Get` or a `Write` in the chain of its key.
#[derive(Clone, Copy)]
struct ChainLink {
    key_hash: u64,
    previous: Option<Sequence>,
    /// The latest write in the chain up to and including this operation.
    latest_write: Option<Sequence>,
}

struct Operation {
    kind: OperationKind,
    state: State,
    received_at: Instant,
    link: Option<ChainLink>,
    dependents: SmallVec<[Sequence; 4]>,
}

/// A key with the order of its bytes. Most comparisons end at the integer prefix.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct OrderedKey {
    prefix: u128,
    bytes: Bytes,
}

impl OrderedKey {
    #[inline]
    fn new(key: &Bytes) -> Self {
        let mut prefix = [0; 16];
        prefix.iter_mut().zip(key).for_each(|(target, byte)| *target = *byte);
        Self { prefix: u128::from_be_bytes(prefix), bytes: Bytes::from_slice(key) }
    }
}

struct PendingRange {
    sequence: Sequence,
    is_write: bool,
    bounds: (Bound<OrderedKey>, Bound<OrderedKey>),
}

impl PendingRange {
    fn starts_before_end_of(&self, other: &Self) -> bool {
        match (&self.bounds.0, &other.bounds.1) {
            (Bound::Unbounded, _) | (_, Bound::Unbounded) => true,
            (Bound::Included(start), Bound::Included(end)) => start <= end,
            (
                Bound::Included(start) | Bound::Excluded(start),
                Bound::Included(end) | Bound::Excluded(end),
            ) => start < end,
        }
    }
}

#[derive(Default)]
pub(crate) struct Scheduler {
    /// The operations whose results were not popped, from `first_sequence` on.
    operations: VecDeque<Operation>,
    first_sequence: Sequence,
    /// The latest operation for each key hash. A collision only adds a dependency.
    chain_ends: FxHashMap<u64, Sequence>,
    written_keys: VecDeque<(Sequence, OrderedKey)>,
    ranges: VecDeque<PendingRange>,
    /// Reused for the blockers of a new operation, and for cancelled operations.
    scratch: Vec<Sequence>,
}

impl Scheduler {
    /// Returns the number of operations whose results were not popped.
    pub(crate) fn get_operation_count(&self) -> usize {
        self.operations.len()
    }

    /// Returns how many of those are scans or range deletes.
    pub(crate) fn get_range_count(&self) -> usize {
        self.ranges.len()
    }

    /// Adds an operation, and passes it to `submit` now or after the ones that it conflicts with.
    #[inline]
    pub(crate) fn push_request(
        &mut self,
        request: Request,
        now: Instant,
        submit: &mut impl FnMut(Sequence, Request),
    ) {
        let sequence = self.first_sequence.wrapping_add(self.operations.len() as Sequence);
        let (kind, link) = match &request {
            Request::Get(key) => (OperationKind::Get, Some(self.add_key(sequence, key, false))),
            Request::Write(write) => {
                (OperationKind::Write, Some(self.add_key(sequence, &write.key, true)))
            }
            Request::Scan { range, .. } => {
                self.add_range(sequence, range, false);
                (OperationKind::Scan, None)
            }
            Request::DeleteRange(range) => {
                self.add_range(sequence, range, true);
                (OperationKind::DeleteRange, None)
            }
            Request::Load(_) => unreachable!("no command loads entries"),
        };
        let mut blocker_count = 0;
        while let Some(blocker) = self.scratch.pop() {
            if self.is_unfinished(blocker) {
                self.get_operation_mut(blocker).dependents.push(sequence);
                blocker_count += 1;
            }
        }
        let state = if blocker_count == 0 {
            submit(sequence, request);
            State::Running
        } else {
            State::Waiting { request: Box::new(request), blocker_count, is_cancelled: false }
        };
        let dependents = SmallVec::new();
        self.operations.push_back(Operation { kind, state, received_at: now, link, dependents });
    }

    /// Returns the kind of a running operation, and when it was pushed.
    #[inline]
    pub(crate) fn describe_operation(&self, sequence: Sequence) -> (OperationKind, Instant) {
        let operation = self.find_operation(sequence).expect("a running operation is not popped");
        (operation.kind, operation.received_at)
    }

    /// Stores the result of a running operation, and submits those that waited only for it.
    ///
    /// After a timeout, the operations that wait for it fail as not applied. Otherwise a chain
    /// would take one timeout per link, and a late write could take effect after its successor.
    #[inline]
    pub(crate) fn finish_operation(
        &mut self,
        mut sequence: Sequence,
        mut result: OperationResult,
        submit: &mut impl FnMut(Sequence, Request),
    ) {
        loop {
            let has_timed_out = matches!(
                result,
                Err(Error::NotApplied(Cause::Timeout)
                    | Error::OutcomeUnknown(Cause::Timeout)
                    | Error::Incomplete(Cause::Timeout))
            );
            let operation = self.get_operation_mut(sequence);
            operation.state = State::Finished(result);
            for dependent in std::mem::take(&mut operation.dependents) {
                self.remove_blocker(dependent, has_timed_out, submit);
            }
            let Some(cancelled) = self.scratch.pop() else { return };
            (sequence, result) = (cancelled, Err(Error::NotApplied(Cause::Timeout)));
        }
    }

    /// Removes the oldest operation if it has finished.
    #[inline]
    pub(crate) fn pop_result(&mut self) -> Option<OperationResult> {
        let is_finished = |operation: &mut Operation| matches!(operation.state, State::Finished(_));
        let operation = self.operations.pop_front_if(is_finished)?;
        let sequence = self.first_sequence;
        self.first_sequence = sequence.wrapping_add(1);
        if let Some(link) = operation.link
            && let std::collections::hash_map::Entry::Occupied(end) =
                self.chain_ends.entry(link.key_hash)
            && *end.get() == sequence
        {
            end.remove();
        }
        match operation.kind {
            OperationKind::Get => {}
            OperationKind::Write => drop(self.written_keys.pop_front()),
            OperationKind::Scan | OperationKind::DeleteRange => drop(self.ranges.pop_front()),
        }
        let State::Finished(result) = operation.state else { unreachable!("checked above") };
        Some(result)
    }

    /// Indexes an operation on `key`, and collects its blockers in `scratch`.
    #[inline]
    fn add_key(&mut self, sequence: Sequence, key: &Bytes, is_write: bool) -> ChainLink {
        let key_hash = FxBuildHasher.hash_one(key.as_slice());
        let previous = self.chain_ends.insert(key_hash, sequence);
        let latest_write = previous
            .and_then(|previous| self.find_operation(previous)?.link?.latest_write)
            .filter(|&write| self.is_unfinished(write));
        self.scratch.extend(latest_write);

        let mut cursor = previous.filter(|_| is_write);
        while let Some(read) = cursor
            && let Some(Operation { kind: OperationKind::Get, link, .. }) =
                self.find_operation(read)
        {
            cursor = link.and_then(|link| link.previous);
            self.scratch.push(read);
        }

        let mut ranges = self.ranges.iter().filter(|range| is_write || range.is_write).peekable();
        if is_write || ranges.peek().is_some() {
            let key = OrderedKey::new(key);
            let overlapping = ranges.filter(|range| range.bounds.contains(&key));
            self.scratch.extend(overlapping.map(|range| range.sequence));
            if is_write {
                self.written_keys.push_back((sequence, key));
            }
        }
        ChainLink {
            key_hash,
            previous,
            latest_write: is_write.then_some(sequence).or(latest_write),
        }
    }

    /// Indexes an operation on `range`, and collects its blockers in `scratch`.
    fn add_range(&mut self, sequence: Sequence, range: &KeyRange, is_write: bool) {
        let bounds =
            (range.start.as_ref().map(OrderedKey::new), range.end.as_ref().map(OrderedKey::new));
        let new = PendingRange { sequence, is_write, bounds };
        let writes = self.written_keys.iter().filter(|(_, key)| new.bounds.contains(key));
        self.scratch.extend(writes.map(|(write, _)| write));
        let ranges = self.ranges.iter().filter(|old| {
            (is_write || old.is_write)
                && old.starts_before_end_of(&new)
                && new.starts_before_end_of(old)
        });
        self.scratch.extend(ranges.map(|old| old.sequence));
        if is_write {
            // A lookup is short, so waiting for all of them is cheaper than copying every key.
            let sequences = (0..).map(|index| self.first_sequence.wrapping_add(index));
            let lookups =
                sequences.zip(&self.operations).filter(|(_, old)| old.kind == OperationKind::Get);
            self.scratch.extend(lookups.map(|(lookup, _)| lookup));
        }
        self.ranges.push_back(new);
    }

    /// When the last blocker is removed, submits the operation, or adds it to `scratch` if it is
    /// cancelled.
    fn remove_blocker(
        &mut self,
        sequence: Sequence,
        has_timed_out: bool,
        submit: &mut impl FnMut(Sequence, Request),
    ) {
        let state = &mut self.get_operation_mut(sequence).state;
        let State::Waiting { request, blocker_count, is_cancelled } =
            std::mem::replace(state, State::Running)
        else {
            unreachable!("an operation waits until its last blocker finishes")
        };
        let (blocker_count, is_cancelled) = (blocker_count - 1, is_cancelled || has_timed_out);
        if blocker_count > 0 {
            *state = State::Waiting { request, blocker_count, is_cancelled };
        } else if is_cancelled {
            self.scratch.push(sequence);
        } else {
            submit(sequence, *request);
        }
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
mod tests;
