//! The lookups that run again, because their first result exceeded the free memory.

use std::time::Instant;

use farleaf::{Cause, Error, Request};

use super::{Scheduler, Sequence, State, Step, Submission};
use crate::reservation::MAX_LOOKUP_BYTES;

impl Scheduler {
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
