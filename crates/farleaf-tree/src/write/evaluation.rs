//! The evaluation of a batch: which of its operations may be applied now, with which results, and the
//! edits of the leaf that follow. The leaf itself does not change.

use bumpalo::Bump;
use farleaf_fabric::SeededBug;
use farleaf_pool::NoWritableNode;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::answers::{Answers, ResultCode};
use super::batch::BatchCommitter;
use super::large_values::{LargeValues, Reference};
use super::mutation::{Outcome, apply_mutation, compute_effect};
use crate::action::Action;
use crate::delegation::is_overwrite;
use crate::entries::{Edit, StoredValue};
use crate::format::block::encode_excerpt;
use crate::format::cursor::BlockCursor;
use crate::format::fill::count_freed_bytes;
use crate::key::{compare_keys, copy_bytes};
use crate::locks::Guard;
use crate::operation::{Operation, OperationResult, Redirect, Rejection, Sender};
use crate::request::WriteRef;
use crate::structure::OverflowChanges;

/// A batch of up to this many operations is evaluated without an allocation for its edits.
const INLINE_COUNT: usize = 16;
/// The message and the stamp of an operation start to load this many operations before its turn.
const PREFETCH_DISTANCE: usize = 12;

/// What the applied writes of a batch do to its leaf.
#[derive(Default)]
pub(super) struct LeafChanges {
    pub(super) insert_count: usize,
    pub(super) has_grown: bool,
    pub(super) has_overwrite: bool,
    pub(super) freed_bytes: usize,
    pub(super) overflow: OverflowChanges,
}

/// The operations that leave a batch, and those that join it.
#[derive(Default)]
pub(super) struct Regrouping {
    /// The index of each write that must wait, its bucket, whether its key is present, and whether another may supersede it.
    parked: Vec<(usize, usize, bool, bool)>,
    /// The puts that join the commit without an edit of their own.
    superseded: Vec<Operation>,
    /// The stamp of the write order before the evaluation.
    stamp: u64,
}

#[derive(Default)]
pub(super) struct Evaluation<'a> {
    /// One per key, in ascending order.
    pub(super) edits: SmallVec<[Edit<'a>; INLINE_COUNT]>,
    pub(super) changes: LeafChanges,
    pub(super) regrouping: Regrouping,
    pub(super) answers: Answers,
    /// By the slot of a sender, the length of the previous values in its answers.
    answer_lengths: FxHashMap<u32, usize>,
}

/// A write, and the values that it depends on.
struct Candidate<'a, 'b> {
    index: usize,
    operation: &'a Operation,
    write: WriteRef<'a>,
    stored: Option<StoredValue<'b>>,
    /// The bytes of `stored`, which are its large value if the write needs that.
    current: Option<&'b [u8]>,
    reference: &'a Reference,
    /// It holds the values that writes compute.
    arena: &'a Bump,
}

impl<'a> Evaluation<'a> {
    /// Records that the key of `write`, which no earlier edit exceeds, gets `value` in place of `stored`.
    #[inline(always)]
    fn add_edit(
        &mut self,
        write: &WriteRef<'a>,
        stored: Option<StoredValue<'_>>,
        value: Option<StoredValue<'a>>,
    ) {
        let changes = &mut self.changes;
        changes.overflow.unlink_value(stored);
        if let Some(value) = value.filter(|value| value.is_reference) {
            changes.overflow.link_value(value.bytes);
        }
        let [old_length, length] = [stored, value].map(|it| Some(it?.bytes.len()));
        changes.insert_count += usize::from(stored.is_none() && value.is_some());
        if !write.removes_envelope() {
            changes.has_grown |= length > old_length;
            changes.has_overwrite |= stored.is_some() && value.is_some();
        }
        changes.freed_bytes += count_freed_bytes(write.key, old_length, length);
        self.edits.push(Edit { key: write.key, value });
    }
}

impl BatchCommitter {
    /// Adds the results and the changes of the sorted `operations` to `evaluation`. `references` and `large_values`
    /// are those of [`BatchCommitter::transfer_large_values`]. [`BatchCommitter::regroup_batch`] must follow.
    #[inline]
    pub(super) fn evaluate_batch<'a>(
        &self,
        guard: &mut Guard,
        operations: &'a [Operation],
        (references, large_values): (&'a [Reference], &'a LargeValues),
        arena: &'a Bump,
        evaluation: &mut Evaluation<'a>,
    ) {
        evaluation.regrouping.stamp = self.structure.locks.order.get_stamp();
        evaluation.edits.reserve(operations.len());
        evaluation.answers = Answers::for_operations(operations.len());
        let prefetch_operation = |operation: &Operation| {
            self.structure.locks.order.prefetch_stamp(operation.bucket.into());
            operation.prefetch_message();
        };
        operations.iter().take(PREFETCH_DISTANCE).for_each(prefetch_operation);
        if operations.iter().any(|it| it.header.is_block_read()) {
            self.prepare_block_reads(guard, operations);
        }
        let (guard, mut cursor) = (&*guard, BlockCursor::new(guard.get_image()));
        for (index, operation) in operations.iter().enumerate() {
            operations.get(index + PREFETCH_DISTANCE).map(prefetch_operation);
            let (key, edits) = (operation.get_key(), &evaluation.edits);
            let previous = edits.last().filter(|edit| compare_keys(edit.key, key).is_eq());
            let (has_previous, edit_count) = (previous.is_some(), edits.len());
            let stored = match previous {
                Some(edit) => edit.value,
                // The key of a read of a block may be the high fence.
                None if operation.header.is_block_read() => None,
                None => cursor.find_value(key),
            };
            let reference = references.get(index).unwrap_or(&None);
            match operation.get_insert() {
                // These constants remove most branches from this instance of the function.
                Some(write) if stored.is_none() && reference.is_none() => {
                    let (stored, current, reference) = (None, None, &None);
                    let candidate =
                        Candidate { index, operation, write, stored, current, reference, arena };
                    self.evaluate_write(guard, candidate, evaluation);
                }
                _ => {
                    let values = (stored, reference, large_values);
                    self.evaluate_operation(guard, (index, operation), values, arena, evaluation)
                }
            }
            if has_previous && evaluation.edits.len() > edit_count {
                evaluation.edits.swap_remove(edit_count - 1);
            }
        }
    }

    /// Evaluates any `operation`, which is at `index` of its batch and whose key has the value `stored`.
    #[inline(never)]
    fn evaluate_operation<'a>(
        &self,
        guard: &Guard,
        (index, operation): (usize, &'a Operation),
        (stored, reference, large_values): (
            Option<StoredValue<'_>>,
            &'a Reference,
            &'a LargeValues,
        ),
        arena: &'a Bump,
        evaluation: &mut Evaluation<'a>,
    ) {
        let current = stored.map(|it| match it.is_overflow() && operation.header.reads_value {
            true => &large_values[it.bytes][..],
            false => it.bytes,
        });
        let result = match operation.get_action() {
            Action::Write(mut write) => {
                // The transfer may have corrected the envelope.
                if let Some(Ok(reference)) = reference.as_ref().filter(|_| write.stores_envelope())
                {
                    write.value = Some(&large_values[reference]);
                }
                let candidate =
                    Candidate { index, operation, write, stored, current, reference, arena };
                return self.evaluate_write(guard, candidate, evaluation);
            }
            // The leaf covers the probe before its commit. A split may move it out of the next
            // image, and a reader that followed it there could be moved on for ever.
            Action::Read { probe, .. } => OperationResult::Block(encode_excerpt(
                self.session.get_checksum_key(),
                &guard.node,
                probe,
            )),
            Action::ReadValue(_) if stored.is_some_and(StoredValue::is_envelope) => {
                OperationResult::Rejected(Rejection::Blocked)
            }
            Action::ReadValue(_) => self.read_value(operation, current, evaluation),
        };
        evaluation.answers.add_result(operation, result);
    }

    /// Prepares the reads of blocks among `operations`. They take effect before all writes of the batch.
    #[cold]
    fn prepare_block_reads(&self, guard: &mut Guard, operations: &[Operation]) {
        guard.decode_entries();
        if operations
            .iter()
            .any(|it| matches!(it.get_action(), Action::Read { is_barrier: true, .. }))
        {
            guard.get_state().history.set(self.structure.locks.order.start_history());
        }
    }

    /// Returns the result of an [`Action::ReadValue`] whose key has `value`.
    #[cold]
    fn read_value(
        &self,
        operation: &Operation,
        value: Option<&[u8]>,
        evaluation: &mut Evaluation<'_>,
    ) -> OperationResult {
        match operation.get_remote().zip(value) {
            Some((remote, value)) if !self.admit_answer(&remote.sender, value, evaluation) => {
                OperationResult::Declined(Redirect::Retry)
            }
            _ => OperationResult::Written {
                applied: false,
                existed: value.is_some(),
                previous: value.map(copy_bytes),
            },
        }
    }

    /// Adds the edit and the result of a write to `evaluation`, or parks it.
    #[inline(always)]
    fn evaluate_write<'a>(
        &self,
        guard: &Guard,
        candidate: Candidate<'a, '_>,
        evaluation: &mut Evaluation<'a>,
    ) {
        let Candidate { index, operation, write, stored, current, reference, arena } = candidate;
        let (order, history) = (&self.structure.locks.order, &guard.get_state().history);
        let (bucket, remote) = (usize::from(operation.bucket), operation.get_remote());
        let is_current = remote.is_none_or(|remote| {
            order.is_current(history.get(), bucket, stored.is_some(), remote.sender.echo.get())
                || self.fabric.has_bug(SeededBug("apply-without-echo"))
        });
        let is_envelope = stored.is_some_and(StoredValue::is_envelope);
        let (effect, outcome) = compute_effect(&write, current, is_envelope, arena);
        let discard_value =
            || reference.iter().flatten().for_each(|it| self.structure.overflow.discard_value(it));
        // A write whose condition fails is a read. The echo of a slow sender may never be current.
        if (!is_current
            || (!operation.was_parked.get() && self.parked.is_blocked(bucket, write.key)))
            && (effect.is_applied() || operation.get_slow_delay().is_none())
        {
            let may_be_superseded = self.defer_write(guard, operation) && stored.is_some();
            evaluation.regrouping.parked.push((index, bucket, stored.is_some(), may_be_superseded));
            return discard_value();
        } else if let Some((remote, value)) = remote.zip(current)
            && write.return_previous
            && !self.admit_answer(&remote.sender, value, evaluation)
        {
            evaluation.answers.add_result(operation, OperationResult::Declined(Redirect::Retry));
            return discard_value();
        }
        let (answers, applied) = (&mut evaluation.answers, effect.is_applied());
        let value = match reference {
            Some(Ok(bytes)) => Some(StoredValue { bytes, is_reference: true }),
            Some(Err(NoWritableNode)) if applied => {
                return answers.add_result(operation, self.structure.create_refusal());
            }
            _ => (effect.get_value())
                .map(|bytes| StoredValue { bytes, is_reference: write.stores_envelope() }),
        };
        let code = match outcome {
            Outcome::Checked if !write.return_previous || current.is_none() => {
                ResultCode::from_flags(applied, current.is_some())
            }
            _ => answers.store_result(outcome.create_result(&write, current, applied)),
        };
        answers.add_answer(operation, code);
        if !applied {
            return discard_value();
        }
        if let Some(stored) = stored
            && !self.parked.slow_puts.is_empty()
            && !write.needs_value()
        {
            self.supersede_puts((operation, bucket), stored, evaluation);
        }
        order.record_write(history, bucket, value.is_none(), operation.get_stamp());
        evaluation.add_edit(&write, stored, value);
    }

    /// Records that a write must wait for an echo, or behind the other writes of its bucket. Returns whether
    /// another write may supersede it if its key is present.
    #[cold]
    fn defer_write(&self, guard: &Guard, operation: &Operation) -> bool {
        let state = guard.get_state();
        if let Some((remote, delay)) = operation.get_remote().zip(operation.get_slow_delay()) {
            self.structure.locks.cache_lock_for_retry(state, &remote.sender, delay);
        }
        // Otherwise the next echo may well be current.
        let is_contended = operation
            .get_remote()
            .is_some_and(|it| state.history.get().precedes_echo(it.sender.echo.get()));
        is_contended && is_overwrite(operation)
    }

    /// Orders the waiting puts of slow senders just before `successor`, which replaces the value `stored`
    /// without looking at it.
    #[cold]
    fn supersede_puts(
        &self,
        (successor, bucket): (&Operation, usize),
        stored: StoredValue<'_>,
        evaluation: &mut Evaluation<'_>,
    ) {
        // Only the first put follows `stored`, and a large value has not been read.
        let mut previous = Some(stored.bytes).filter(|_| !stored.is_reference);
        while let Some(put) = self.parked.slow_puts.take_superseded(bucket, successor, |put| {
            !self.responder.is_stale(put) && (previous.is_some() || !put.header.reads_value)
        }) {
            self.fabric.count_event("slow_write_superseded");
            let write = put.get_write().expect("a put is a write");
            let current = Some(previous.take().unwrap_or_default());
            let (_, result) = apply_mutation(&write, current, false, &Bump::new());
            evaluation.answers.add_result(&put, result);
            evaluation.regrouping.superseded.push(put);
        }
    }

    /// Returns whether the answers for `sender` have room for `value`, and adds it to those of this batch if so.
    fn admit_answer(&self, sender: &Sender, value: &[u8], evaluation: &mut Evaluation<'_>) -> bool {
        let length = evaluation.answer_lengths.entry(sender.slot).or_default();
        let has_room = self.responder.has_answer_room(sender, *length);
        match has_room {
            true => *length += value.len(),
            false => self.fabric.count_event("answer_backlog_declined"),
        }
        has_room
    }

    /// Adds the superseded puts to an evaluated batch, and moves its parked writes to their buckets.
    #[inline]
    pub(super) fn regroup_batch(
        &self,
        operations: &mut Vec<Operation>,
        Regrouping { parked, superseded, stamp }: Regrouping,
    ) {
        operations.extend(superseded);
        if parked.is_empty() {
            return;
        }
        let mut parked = parked.into_iter().peekable();
        for (index, operation) in std::mem::take(operations).into_iter().enumerate() {
            match parked.next_if(|next| next.0 == index) {
                None => operations.push(operation),
                Some((_, bucket, is_present, may_be_superseded))
                    if operation.set_may_apply(self, false) =>
                {
                    self.parked.park_write(bucket, operation, stamp, is_present, may_be_superseded);
                }
                Some(_) => {}
            }
        }
    }
}
