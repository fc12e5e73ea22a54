//! One batch of operations on a locked leaf: it is applied, committed and answered together.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{SeededBug, Ticket, Timestamp};
use farleaf_pool::{Inbox, NoWritableNode, Priority};
use futures::future::join_all;
use smallvec::SmallVec;

use super::apply::{LeafChanges, evaluate_write, needs_value};
use crate::context::{Context, deref_to_context};
use crate::delegation::{ParkedWrites, Responder, is_overwrite};
use crate::entries::StoredValue;
use crate::format::block::encode_excerpt;
use crate::format::node::Node;
use crate::format::overflow::MAX_INLINE_BYTES;
use crate::key::{compare_keys, copy_bytes, count_common_bytes, get_coordinate};
use crate::locks::{Guard, HotRange};
use crate::operation::{Action, Operation, OperationResult, Redirect, Sender};
use crate::request::Write;
use crate::structure::{Change, PostedCommit, Structure};
use crate::write_order::get_bucket;

/// What became of one operation of a batch.
enum Outcome {
    Result(OperationResult),
    /// It waits among the writes of this bucket, and perhaps for one that supersedes it.
    Parked(usize, bool),
}

/// The operations of a commit that has been posted, with their results.
#[must_use]
pub(super) struct PostedBatch {
    commit: PostedCommit,
    operations: Vec<Operation>,
    results: Vec<OperationResult>,
}

/// The reason why a batch was not committed. It keeps its operations, and the leaf is unchanged.
pub(super) enum BatchError {
    NoWritableNode(Vec<Operation>),
    /// An operation has expired while the commit waited.
    Cancelled(Vec<Operation>),
}

/// The reference to the new value of a write, if that is large.
type Reference = Option<Result<Vec<u8>, NoWritableNode>>;

/// Large values by their references.
type LargeValues<'a> = BTreeMap<Vec<u8>, Cow<'a, [u8]>>;

pub(super) struct BatchCommitter {
    pub(super) context: Rc<Context>,
    pub(super) structure: Rc<Structure>,
    pub(super) inbox: Rc<Inbox>,
    pub(super) responder: Rc<Responder>,
    pub(super) parked: ParkedWrites,
}

deref_to_context!(BatchCommitter);

impl BatchCommitter {
    /// Applies `operations`, which `guard` covers and which left their queue at `taken_at`, and posts
    /// their commit. The guard may then be dropped. [`BatchCommitter::finish_batch`] must follow.
    pub(super) async fn post_batch(
        &self,
        guard: &mut Guard,
        mut operations: Vec<Operation>,
        taken_at: Timestamp,
    ) -> Result<PostedBatch, BatchError> {
        operations.retain(|operation| operation.set_may_apply(self, operation.is_write()));
        let (initial_count, mut changes) = (guard.node.entries.len(), LeafChanges::default());
        let results = self.apply_operations(guard, &mut operations, &mut changes).await;
        let now = self.fabric.get_time();
        HotRange::record_inserts(guard, changes.insert_count, &changes.hint, now);
        let remote_count = operations.iter().filter(|operation| operation.is_remote()).count();
        if guard.get_state().is_cached(now) {
            self.record_lateness(&operations, guard.get_lateness(now));
        }
        // A write that is parked or declined does not count, or a handoff would lead to the next one.
        if let Some(range) = &*guard.get_state().hot_range.borrow() {
            let local_count = operations.len() - remote_count;
            range.operation_counts.update(|[local, remote]| {
                [local + local_count as u32, remote + remote_count as u32]
            });
        }
        // The answers follow the commit on its connection if the mailbox is on its primary.
        let is_at_home = self.session.get_primary_index(guard.get_state().pointer.node)
            == self.session.directory.get_own_home();
        let keys = find_changed_keys(&operations, &results);
        let is_ordered = is_at_home && keys.is_some();
        let prerequisite =
            (remote_count > 0 && !is_ordered).then(|| self.get_offset_write()).flatten();
        // No operation was stale at `taken_at`, so only a wait needs this check.
        let should_cancel = &|| {
            self.fabric.get_time() > taken_at
                && operations.iter().any(|it| self.responder.is_expired(it))
        };
        let commit = if keys.is_some() || guard.image.has_retired_block {
            let priority = if changes.has_grown { Priority::Growth } else { Priority::Structure };
            let (hint, overflow) = (&changes.hint, changes.overflow);
            let change = Change {
                hint,
                priority,
                has_overwrite: changes.has_overwrite,
                overflow,
                keys,
                prerequisite,
                should_cancel,
            };
            self.structure.post_commit(guard, change).await
        } else if operations.is_empty() {
            Ok(Some(PostedCommit::default()))
        } else {
            Ok(Some(self.structure.confirm_leaf(guard, prerequisite).await))
        };
        let Ok(Some(commit)) = commit else {
            operations.retain(|operation| operation.set_may_apply(self, false));
            return Err(match commit {
                Ok(_) => BatchError::Cancelled(operations),
                Err(NoWritableNode) => BatchError::NoWritableNode(operations),
            });
        };
        if changes.has_shrunk {
            self.structure.note_shrinkage(guard, initial_count);
        }
        let is_answered_now = commit.publication.is_some()
            && (is_at_home || self.fabric.has_bug(SeededBug("answer-before-publication")));
        let frame_count = commit.frame_count + u32::from(!is_answered_now);
        self.update_statistics(|it| {
            it.delegated_frames += u64::from(frame_count) * remote_count as u64
        });
        let mut batch = PostedBatch { commit, operations, results };
        if is_answered_now {
            self.answer_remote_operations(&mut batch);
        }
        Ok(batch)
    }

    /// Tells the [`Lockstep`](crate::lockstep::Lockstep) of the worker of each operation about `lateness`.
    fn record_lateness(&self, operations: &[Operation], lateness: Duration) {
        let (lockstep, lateness_ms) =
            (&self.structure.admission.lockstep, lateness.as_millis() as u64);
        for operation in operations {
            match operation.get_remote() {
                Some(remote) => remote.sender.lateness_ms.update(|sum| sum + lateness_ms),
                None => {
                    lockstep.record_answer();
                    lockstep.record_lateness(lateness_ms);
                }
            }
        }
    }

    /// Waits until the commit is published, and delivers the remaining results.
    pub(super) async fn finish_batch(
        &self,
        PostedBatch { commit, operations, results }: PostedBatch,
    ) {
        self.structure.finish_commit(commit).await;
        for (operation, result) in operations.into_iter().zip(results) {
            self.responder.deliver_result(operation.origin, result);
        }
    }

    fn answer_remote_operations(&self, batch: &mut PostedBatch) {
        let operations = std::mem::take(&mut batch.operations);
        for (operation, result) in operations.into_iter().zip(std::mem::take(&mut batch.results)) {
            if operation.is_remote() {
                self.responder.deliver_result(operation.origin, result);
            } else {
                batch.operations.push(operation);
                batch.results.push(result);
            }
        }
    }

    /// Returns the write of the consumed offset. Until it is stored no effect of a delegated write may
    /// be visible, since its sender runs it again if this worker fails.
    fn get_offset_write(&self) -> Option<Ticket> {
        let ticket = self.inbox.get_offset_write()?;
        self.session.get_member_link(self.session.directory.get_own_home()).expedite();
        Some(ticket).filter(|_| !self.fabric.has_bug(SeededBug("publish-before-mark")))
    }

    /// Applies `operations` to the local copy and returns their results. It parks those that must wait.
    async fn apply_operations(
        &self,
        guard: &mut Guard,
        operations: &mut Vec<Operation>,
        changes: &mut LeafChanges,
    ) -> Vec<OperationResult> {
        let mut references = Vec::new();
        if operations.iter().any(|operation| get_large_value(operation).is_some()) {
            let writes = self.write_large_values(operations);
            references = Box::pin(self.run_transfer(operations, writes)).await;
        }
        let mut large_values = LargeValues::new();
        if operations.iter().any(reads_value) {
            let reads = self.read_large_values(&guard.node, operations, &references);
            large_values = Box::pin(self.run_transfer(operations, reads)).await;
        }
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
            && (operation.get_slow_delay().is_none() || evaluate_write(write, current).0);
        let (is_applied, result) = match operation.get_remote().zip(current) {
            Some((remote, value))
                if write.return_previous
                    && !must_wait
                    && !self.admit_answer(&remote.sender, value, changes) =>
            {
                (false, OperationResult::Declined(Redirect::Retry))
            }
            _ => evaluate_write(write, current),
        };
        if must_wait || !is_applied {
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
            None => write.value.as_deref().map(StoredValue::from_inline),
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
            let (_, result) = evaluate_write(write, Some(previous.take().unwrap_or_default()));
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

    /// Runs a `transfer` of large values that precedes the commit of `operations`. On a slow link, that is when
    /// a session most probably ends. The local writes then run again in the next one.
    async fn run_transfer<T>(
        &self,
        operations: &[Operation],
        transfer: impl Future<Output = T>,
    ) -> T {
        operations.iter().for_each(|operation| operation.set_transferring(self, true));
        let result = transfer.await;
        operations.iter().for_each(|operation| operation.set_transferring(self, false));
        result
    }

    /// Writes all large values at once, before it is known whose conditions hold.
    async fn write_large_values(&self, operations: &[Operation]) -> Vec<Reference> {
        let write_value = async |operation| {
            let (key, value) = get_large_value(operation)?;
            Some(self.structure.overflow.write_value(key, value, Priority::Growth).await)
        };
        join_all(operations.iter().map(write_value)).await
    }

    /// Returns every large value that one of `operations` may need: those of `node`, which are each
    /// read once and all at once, and the new ones of `references`.
    async fn read_large_values<'a>(
        &self,
        node: &Node,
        operations: &'a [Operation],
        references: &[Reference],
    ) -> LargeValues<'a> {
        let keys =
            operations.iter().filter(|it| reads_value(it)).map(|it| it.action.get_probe().key);
        let positions = keys.filter_map(|key| node.entries.search_key(key).ok());
        let positions: BTreeSet<_> =
            positions.filter(|&position| node.entries.get_stored(position).is_reference).collect();
        let read_value = async |position| {
            let (key, reference) =
                (node.entries.get_key(position), node.entries.get_value(position));
            (reference.to_vec(), Cow::Owned(self.read_large_value(key, reference).await))
        };
        let old_values = join_all(positions.into_iter().map(read_value)).await;
        let new_values = operations.iter().zip(references).filter_map(|(operation, reference)| {
            Some((reference.clone()?.ok()?, Cow::Borrowed(get_large_value(operation)?.1)))
        });
        new_values.chain(old_values).collect()
    }

    /// Reads the value of a reference in a locked leaf. That fails only if the lock has been lost,
    /// in which case the session is about to end.
    async fn read_large_value(&self, key: &[u8], reference: &[u8]) -> Vec<u8> {
        match self.structure.routes.read_overflow(key, reference).await {
            Some(value) => value,
            None => std::future::pending().await,
        }
    }
}

/// Returns whether the result of `operation` depends on the whole current value of its key.
#[inline]
fn reads_value(operation: &Operation) -> bool {
    matches!(operation.action, Action::ReadValue(_))
        || operation.get_write().is_some_and(needs_value)
}

/// Returns the key and the value of a write whose value belongs in overflow nodes.
#[inline]
fn get_large_value(operation: &Operation) -> Option<(&[u8], &[u8])> {
    let write = operation.get_write()?;
    Some((&write.key, write.value.as_deref().filter(|value| value.len() > MAX_INLINE_BYTES)?))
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

/// Returns the lowest and the highest key of the writes that were applied.
fn find_changed_keys<'a>(
    operations: &'a [Operation],
    results: &[OperationResult],
) -> Option<[&'a [u8]; 2]> {
    let applied = operations
        .iter()
        .zip(results)
        .filter(|(_, result)| matches!(result, OperationResult::Written { applied: true, .. }));
    let keys = applied.map(|(operation, _)| [operation.action.get_probe().key; 2]);
    keys.reduce(|[first, last], [key, _]| {
        [
            if compare_keys(key, first).is_lt() { key } else { first },
            if compare_keys(key, last).is_gt() { key } else { last },
        ]
    })
}
