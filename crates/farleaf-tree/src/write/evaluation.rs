//! The evaluation of a batch: which of its operations may be applied now, and with which results.

use farleaf_fabric::SeededBug;
use farleaf_pool::NoWritableNode;
use smallvec::SmallVec;

use super::batch::BatchCommitter;
use super::large_values::{LargeValues, Reference};
use super::mutation::{Effect, LeafChanges, apply_mutation, needs_value};
use crate::delegation::is_overwrite;
use crate::entries::StoredValue;
use crate::format::block::encode_excerpt;
use crate::format::node::Node;
use crate::key::{copy_bytes, count_common_bytes, get_coordinate};
use crate::locks::Guard;
use crate::operation::{Action, Operation, OperationResult, Redirect, Sender};
use crate::request::Write;
use crate::write_order::get_bucket;

/// What became of one operation of a batch.
enum Outcome {
    Result(OperationResult),
    /// It waits among the writes of this bucket, and perhaps for one that supersedes it.
    Parked(usize, bool),
}

impl BatchCommitter {
    /// Applies `operations` to the local copy and returns their results. It parks those that must wait.
    pub(super) async fn apply_operations(
        &self,
        guard: &mut Guard,
        operations: &mut Vec<Operation>,
        changes: &mut LeafChanges,
    ) -> Vec<OperationResult> {
        let (mut references, large_values) =
            self.transfer_large_values(&guard.node, operations).await;
        let (stamp, mut parked) = (self.structure.locks.order.get_stamp(), Vec::new());
        // The loop replaces each of these results.
        let mut results = vec![OperationResult::NoWritableNode; operations.len()];
        let get_prefetched_bucket = |operation: &Operation| {
            let bucket = get_bucket(operation.action.get_probe().key);
            self.structure.locks.order.prefetch_stamp(bucket);
            bucket
        };
        let buckets: SmallVec<[_; 32]> = operations.iter().map(get_prefetched_bucket).collect();
        for (_, index) in order_by_key(operations) {
            let operation = &operations[index];
            let Action::Write(write) = &operation.action else {
                if let Action::ReadValue(key) = &operation.action {
                    results[index] =
                        self.read_value(&guard.node, (operation, key), &large_values, changes);
                    continue;
                }
                if matches!(operation.action, Action::Read { is_barrier: true, .. }) {
                    guard.get_state().history.set(self.structure.locks.order.start_history());
                }
                // The leaf covers the probe before its commit. A split may move it out of the next
                // image, and a reader that followed it there could be moved on for ever.
                results[index] = OperationResult::Block(encode_excerpt(
                    self.session.get_checksum_key(),
                    &guard.node,
                    operation.action.get_probe(),
                ));
                continue;
            };
            let position = guard.node.entries.search_key(&write.key);
            let stored = position.ok().map(|found| guard.node.entries.get_stored(found));
            let large_value = stored
                .filter(|stored| stored.is_reference && needs_value(write))
                .map(|stored| &large_values[stored.bytes][..]);
            let reference = references.get_mut(index).and_then(Option::take);
            let values = (large_value, reference);
            match self.apply_write(
                guard,
                (operation, write, buckets[index]),
                position,
                values,
                changes,
            ) {
                Outcome::Result(result) => results[index] = result,
                Outcome::Parked(bucket, may_be_superseded) => {
                    parked.push((index, bucket, may_be_superseded))
                }
            }
        }
        drop(large_values);
        for (put, result) in std::mem::take(&mut changes.superseded) {
            operations.push(put);
            results.push(result);
        }
        if !parked.is_empty() {
            self.park_operations(operations, &mut results, parked, stamp);
        }
        results
    }

    /// Returns the result of an [`Action::ReadValue`].
    #[cold]
    fn read_value(
        &self,
        node: &Node,
        (operation, key): (&Operation, &[u8]),
        large_values: &LargeValues<'_>,
        changes: &mut LeafChanges,
    ) -> OperationResult {
        let stored = node.entries.search_key(key).ok().map(|index| node.entries.get_stored(index));
        let value =
            stored.map(|it| if it.is_reference { &large_values[it.bytes][..] } else { it.bytes });
        match operation.get_remote().zip(value) {
            Some((remote, value)) if !self.admit_answer(&remote.sender, value, changes) => {
                OperationResult::Declined(Redirect::Retry)
            }
            _ => OperationResult::Written {
                applied: false,
                existed: value.is_some(),
                previous: value.map(copy_bytes),
            },
        }
    }

    /// `values` has the current value if it is large and needed, and the reference to a large new one.
    #[inline]
    fn apply_write(
        &self,
        guard: &mut Guard,
        (operation, write, bucket): (&Operation, &Write, usize),
        position: Result<usize, usize>,
        (large_value, reference): (Option<&[u8]>, Reference),
        changes: &mut LeafChanges,
    ) -> Outcome {
        let order = &self.structure.locks.order;
        let history = &guard.get_state().history;
        let is_current = operation.get_remote().is_none_or(|remote| {
            order.is_current(history.get(), bucket, position.is_ok(), remote.sender.echo.get())
                || self.fabric.has_bug(SeededBug("apply-without-echo"))
        });
        let current =
            large_value.or(position.ok().map(|index| guard.node.entries.get_value(index)));
        // A write whose condition fails is a read. The echo of a slow sender may never be current.
        let must_wait = (!is_current || (!operation.was_parked && self.parked.is_blocked(bucket)))
            && (operation.get_slow_delay().is_none()
                || apply_mutation(write, current).0.is_applied());
        let (effect, result) = match operation.get_remote().zip(current) {
            Some((remote, value))
                if write.return_previous
                    && !must_wait
                    && !self.admit_answer(&remote.sender, value, changes) =>
            {
                (Effect::None, OperationResult::Declined(Redirect::Retry))
            }
            _ => apply_mutation(write, current),
        };
        if must_wait || !effect.is_applied() {
            if let Some(delay) = operation.get_slow_delay().filter(|_| must_wait) {
                self.structure.locks.cache_lock_for_retry(guard.get_state(), delay);
            }
            reference
                .into_iter()
                .flatten()
                .for_each(|it| self.structure.overflow.discard_value(&it));
            if !must_wait {
                return Outcome::Result(result);
            }
            // Otherwise the next echo may well be current.
            let is_contended = operation
                .get_remote()
                .is_some_and(|it| history.get().precedes_echo(it.sender.echo.get()));
            return Outcome::Parked(
                bucket,
                is_contended && current.is_some() && is_overwrite(operation),
            );
        }
        let value = match &reference {
            None => effect.get_value().map(StoredValue::from_inline),
            Some(Ok(bytes)) => Some(StoredValue { bytes, is_reference: true }),
            Some(Err(NoWritableNode)) => return Outcome::Result(self.structure.create_refusal()),
        };
        if !self.parked.slow_puts.is_empty()
            && let Ok(index) = position
            && !needs_value(write)
        {
            self.supersede_puts((operation, bucket), guard.node.entries.get_stored(index), changes);
        }
        order.record_write(history, bucket, value.is_none(), operation.stamp);
        changes.store_value(&mut guard.node, position, &write.key, value);
        Outcome::Result(result)
    }

    /// Orders the waiting puts of slow senders just before `successor`, which replaces the value `stored`
    /// without looking at it.
    #[cold]
    fn supersede_puts(
        &self,
        (successor, bucket): (&Operation, usize),
        stored: StoredValue<'_>,
        changes: &mut LeafChanges,
    ) {
        // Only the first put follows `stored`, and a large value has not been read.
        let mut previous = Some(stored.bytes).filter(|_| !stored.is_reference);
        while let Some(put) = self.parked.slow_puts.take_superseded(bucket, successor, |put| {
            !self.responder.is_stale(put)
                && (previous.is_some() || !put.get_write().is_some_and(needs_value))
        }) {
            self.fabric.count_event("slow_write_superseded");
            let write = put.get_write().expect("a put is a write");
            let (_, result) = apply_mutation(write, Some(previous.take().unwrap_or_default()));
            changes.superseded.push((put, result));
        }
    }

    /// Returns whether the answers for `sender` have room for `value`, and adds it to those of this batch if so.
    fn admit_answer(&self, sender: &Sender, value: &[u8], changes: &mut LeafChanges) -> bool {
        let length = changes.answer_lengths.entry(sender.slot).or_default();
        let has_room = self.responder.has_answer_room(sender, *length);
        match has_room {
            true => *length += value.len(),
            false => self.fabric.count_event("answer_backlog_declined"),
        }
        has_room
    }

    /// Moves the operations at the indexes in `parked` out of the batch, each to its bucket.
    #[cold]
    fn park_operations(
        &self,
        operations: &mut Vec<Operation>,
        results: &mut Vec<OperationResult>,
        mut parked: Vec<(usize, usize, bool)>,
        stamp: u64,
    ) {
        parked.sort_unstable();
        let mut parked = parked.into_iter().peekable();
        let batch = std::mem::take(operations).into_iter().zip(std::mem::take(results));
        for (index, (operation, result)) in batch.enumerate() {
            match parked.next_if(|next| next.0 == index) {
                None => {
                    operations.push(operation);
                    results.push(result);
                }
                Some((_, bucket, may_be_superseded)) if operation.set_may_apply(self, false) => {
                    self.parked.park_write(bucket, operation, stamp, may_be_superseded);
                }
                Some(_) => {}
            }
        }
    }
}

/// Returns the indexes of `operations` in about the order of their keys, each after its sort key. The
/// keys of different senders interleave, and in order of arrival each insert would shift those after it.
/// The writes to one key keep their order, except that those that were parked come first.
fn order_by_key(operations: &[Operation]) -> SmallVec<[(u64, usize); 32]> {
    let keys = || operations.iter().map(|operation| operation.action.get_probe().key);
    let first_key = keys().next().unwrap_or_default();
    let skip_count = keys().map(|key| count_common_bytes(first_key, key)).min().unwrap_or(0);
    let get_sort_key = |(key, operation): (&[u8], &Operation)| {
        get_coordinate(key, skip_count) & !1 | u64::from(!operation.was_parked)
    };
    let mut order: SmallVec<_> = keys().zip(operations).map(get_sort_key).zip(0..).collect();
    order.sort_unstable();
    order
}
