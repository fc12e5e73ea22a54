//! The lookups and the batches of reads that run again, because their first result exceeded the free memory.

use std::time::Instant;

use farleaf::{Cause, Error, Request};

use super::{OperationResult, Scheduler, Sequence, State, Step, Submission};
use crate::reservation::{MAX_LOOKUP_BYTES, OPERATION_BYTES};

/// The oldest operation, if it is a batch of reads that has started with a limit on its values.
pub(super) struct LimitedBatch {
    /// The same batch without that limit, and its reservation.
    request: Request,
    reserved_bytes: usize,
}

impl Scheduler {
    /// Keeps `request` for the case that the next operation, which must be the only one, exceeds its limit.
    #[cold]
    pub(crate) fn set_limited_batch(&mut self, request: Request, reserved_bytes: usize) {
        self.limited_batch = Some(Box::new(LimitedBatch { request, reserved_bytes }));
    }

    /// Returns whether `result` means that the operation `sequence` must run again without its limit.
    #[inline]
    pub(crate) fn exceeds_batch_limit(&self, sequence: Sequence, result: &OperationResult) -> bool {
        self.limited_batch.is_some()
            && sequence == self.first_sequence
            && matches!(result, Err(Error::NotApplied(Cause::Overloaded)))
    }

    /// Marks that batch to run again, and releases its reservation.
    #[cold]
    pub(crate) fn defer_batch(&mut self) {
        self.set_reservation(self.first_sequence, OPERATION_BYTES);
        self.defer_lookup(self.first_sequence);
    }

    #[inline]
    pub(crate) fn has_deferred_batch(&self) -> bool {
        self.limited_batch.is_some() && matches!(self.operations[0].state, State::Deferred)
    }

    /// Submits the deferred batch with a reservation for any values, and returns that. Its timeout began at `started_at`.
    #[cold]
    pub(crate) fn resume_batch(&mut self, started_at: Instant, step: &mut Step) -> usize {
        let LimitedBatch { request, reserved_bytes } =
            *self.limited_batch.take().expect("a batch is deferred");
        let sequence = self.first_sequence;
        self.set_reservation(sequence, reserved_bytes);
        let operation = self.get_operation_mut(sequence);
        (operation.state, operation.submitted_at) = (State::Running, step.now);
        self.deferred_count -= 1;
        step.submissions.push(Submission { request, sequence, started_at, reserved_bytes });
        reserved_bytes
    }

    /// Marks a running lookup, whose result was discarded, to run again.
    #[cold]
    pub(crate) fn defer_lookup(&mut self, sequence: Sequence) {
        self.get_operation_mut(sequence).state = State::Deferred;
        self.deferred_count += 1;
    }

    #[inline]
    pub(crate) fn has_deferred_lookup(&self) -> bool {
        self.deferred_count > 0
    }

    /// Fails the deferred lookups as not applied, for `cause`.
    #[cold]
    pub(crate) fn fail_deferred_lookups(&mut self, cause: Cause, step: &mut Step) {
        for index in 0..self.operations.len() {
            if matches!(self.operations[index].state, State::Deferred) {
                let sequence = self.get_sequence(index);
                self.finish_operation(sequence, Err(Error::NotApplied(cause)), step);
            }
        }
        self.deferred_count = 0;
    }

    /// Submits the oldest deferred lookups with a reservation for any value, until those add
    /// `free_bytes`. Their timeouts began at `started_at`. Returns the bytes that they add.
    #[cold]
    pub(crate) fn resume_lookups(
        &mut self,
        free_bytes: usize,
        started_at: Instant,
        step: &mut Step,
    ) -> usize {
        let mut added_bytes = 0;
        for (index, operation) in (0..).zip(&mut self.operations) {
            if added_bytes >= free_bytes {
                break;
            }
            if matches!(operation.state, State::Deferred) {
                added_bytes += MAX_LOOKUP_BYTES - operation.reserved_bytes as usize;
                operation.reserved_bytes = MAX_LOOKUP_BYTES as u32;
                operation.state = State::Running;
                self.deferred_count -= 1;
                operation.submitted_at = step.now;
                step.submissions.push(Submission {
                    request: Request::Get(std::mem::take(&mut operation.lookup_key)),
                    sequence: self.first_sequence.wrapping_add(index),
                    started_at,
                    reserved_bytes: MAX_LOOKUP_BYTES,
                });
            }
        }
        self.reserved_bytes += added_bytes;
        added_bytes
    }
}
