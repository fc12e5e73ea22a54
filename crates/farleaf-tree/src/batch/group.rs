//! The batches of one worker that share an attempt, since they share keys.
//!
//! They are evaluated one after another and take effect at one moment, so a hot key costs one attempt per group. The
//! queues only choose the groups. Attempts exclude each other by their locks and envelopes, whichever worker runs them.

use std::cell::Cell;
use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use slab::Slab;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::evaluation::{Change, DecidedValues, Evaluation, KeyList, list_keys, predict_changes};
use crate::context::WorkerState;
use crate::pending::RequestId;
use crate::request::{
    BatchOutcome, Bytes, Cause, Error, MAX_BATCH_KEY_BYTES, MAX_BATCH_OPERATIONS, Request,
    Response, WriteBatch,
};

/// A batch that has claimed its keys.
struct QueuedBatch {
    request: RequestId,
    key_bytes: usize,
    key_hashes: SmallVec<[u64; 2]>,
}

/// The batches that wait for an earlier one with a common key. Each queue has one running group.
pub(super) struct BatchQueues {
    worker: Rc<WorkerState>,
    queues: Slab<VecDeque<QueuedBatch>>,
    /// By the hash of a key, the index of its queue and the number of batches of that queue that have it.
    claims: FxHashMap<u64, (u32, u32)>,
}

impl BatchQueues {
    pub(super) fn new(worker: Rc<WorkerState>) -> Self {
        Self { worker, queues: Slab::new(), claims: FxHashMap::default() }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub(super) fn has_successor(&self, group: &Group) -> bool {
        !self.queues[group.queue_index as usize].is_empty()
    }

    /// Appends the batch of `request` to the queue that has one of its keys, if there is one. Otherwise returns it as
    /// the group of a new queue, if it is pending. A batch shares no queue unless `is_writable` holds for each of its
    /// keys, since it would stall the others.
    pub(super) fn add_batch(
        &mut self,
        request: RequestId,
        is_writable: impl Fn(&[u8]) -> bool,
    ) -> Option<Group> {
        let keys = match &*self.worker.pending.get_request(request)? {
            Request::Batch(batch) => list_keys(batch),
            _ => return None,
        };
        let claimed_keys = if keys.iter().all(|key| is_writable(key)) { &keys[..] } else { &[] };
        let key_hashes = SmallVec::from_iter(claimed_keys.iter().map(|key| xxh3_64(key)));
        let found = key_hashes.iter().find_map(|hash| Some(self.claims.get(hash)?.0));
        let queue_index = found.unwrap_or_else(|| self.queues.insert(VecDeque::new()) as u32);
        for &hash in &key_hashes {
            let (index, count) = self.claims.entry(hash).or_insert((queue_index, 0));
            *count += u32::from(*index == queue_index);
        }
        if found.is_some() {
            let key_bytes = keys.iter().map(|key| key.len()).sum();
            self.queues[queue_index as usize].push_back(QueuedBatch {
                request,
                key_bytes,
                key_hashes,
            });
            return None;
        }
        let (worker, requests) = (self.worker.clone(), [request].into());
        let is_sealed = Cell::default();
        Some(Group { worker, queue_index, number: 0, key_hashes, requests, keys, is_sealed })
    }

    /// Ends `group`. Returns as many of the next batches of its queue as the limits of one batch allow, and whether
    /// more wait.
    pub(super) fn replace_group(&mut self, mut group: Group) -> Option<(Group, bool)> {
        for hash in group.key_hashes.drain(..) {
            if let Entry::Occupied(mut claim) = self.claims.entry(hash)
                && claim.get().0 == group.queue_index
            {
                claim.get_mut().1 -= 1;
                if claim.get().1 == 0 {
                    claim.remove();
                }
            }
        }
        let queue = &mut self.queues[group.queue_index as usize];
        if queue.is_empty() {
            self.queues.remove(group.queue_index as usize);
            return None;
        }
        let (mut key_count, mut key_bytes) = (0, 0);
        let mut has_room = |batch: &mut QueuedBatch| {
            key_count += batch.key_hashes.len();
            key_bytes += batch.key_bytes;
            key_count <= MAX_BATCH_OPERATIONS && key_bytes <= MAX_BATCH_KEY_BYTES
        };
        group.number += 1;
        group.requests.clear();
        while let Some(batch) = queue.pop_front_if(&mut has_room) {
            group.requests.push(batch.request);
            group.key_hashes.extend(batch.key_hashes);
        }
        group.update_keys();
        Some((group, !queue.is_empty()))
    }
}

/// The result of one batch of a group, if the group commits.
pub(super) struct BatchResult {
    pub(super) request: RequestId,
    outcome: BatchOutcome,
    pub(super) has_change: bool,
}

pub(super) type BatchResults = SmallVec<[BatchResult; 1]>;

/// The batches of one attempt, oldest first. Those that fail meanwhile are skipped.
pub(super) struct Group {
    worker: Rc<WorkerState>,
    queue_index: u32,
    /// The number of groups of its queue before it.
    pub(super) number: usize,
    /// Those that its batches have claimed.
    key_hashes: SmallVec<[u64; 2]>,
    pub(super) requests: SmallVec<[RequestId; 1]>,
    /// The keys of all. They are distinct, and ascend.
    pub(super) keys: KeyList,
    /// Its evaluated batches count as possibly applied, but the commit has not begun. See [`Group::evaluate_batches`].
    is_sealed: Cell<bool>,
}

/// The end of a session drops its attempts, whose batches run again unless they may have been applied.
impl Drop for Group {
    fn drop(&mut self) {
        self.unseal_batches();
    }
}

impl Group {
    /// Removes the batches that have their results, and their keys. Returns whether any is left.
    pub(super) fn update_keys(&mut self) -> bool {
        self.worker.pending.flush_results();
        self.requests.retain(|id| self.worker.pending.is_pending(*id));
        let mut keys = KeyList::new();
        self.visit_batches(|_, batch| keys.extend(list_keys(batch)));
        keys.sort_unstable();
        keys.dedup();
        self.keys = keys;
        !self.requests.is_empty()
    }

    pub(super) fn prefetch_requests(&self) {
        self.worker.pending.prefetch_requests(&self.requests);
    }

    /// Returns the request that times out last. The steps before the commit fail with it.
    pub(super) fn get_newest_request(&self) -> RequestId {
        *self.requests.last().expect("a group has a request")
    }

    fn visit_batches(&self, mut visit: impl FnMut(RequestId, &WriteBatch)) {
        for &id in &self.requests {
            if let Some(Request::Batch(batch)) = self.worker.pending.get_request(id).as_deref() {
                visit(id, batch);
            }
        }
    }

    /// Returns whether a write has a value of more than `max_bytes`.
    pub(super) fn has_value_above(&self, max_bytes: usize) -> bool {
        let mut is_found = false;
        self.visit_batches(|_, batch| {
            let mut writes = batch.get_operations().iter().filter_map(|it| it.get_write());
            is_found |= writes.any(|it| it.value.as_ref().is_some_and(|it| it.len() > max_bytes));
        });
        is_found
    }

    /// Returns the change of each key if all conditions hold, and if no increment is involved.
    pub(super) fn predict_changes(&self) -> Vec<Change> {
        let mut changes = vec![Change::None; self.keys.len()];
        self.visit_batches(|_, batch| predict_changes(batch, &self.keys, &mut changes));
        changes
    }

    /// Evaluates the batches on the `previous` values of the keys, which the attempt has wrapped or locked.
    ///
    /// Several batches are *sealed* by that: one that fails later has an unknown outcome, and the others commit with
    /// it. Otherwise a steady rate of timeouts or cancellations would abort every attempt. A later write to one of
    /// its keys still follows the commit, or aborts the attempt.
    pub(super) fn evaluate_batches(
        &self,
        previous: Vec<Option<Bytes>>,
    ) -> (BatchResults, DecidedValues) {
        let pending = &self.worker.pending;
        self.is_sealed.set(self.requests.len() > 1);
        for &request in self.requests.iter().filter(|_| self.is_sealed.get()) {
            if !pending.set_may_have_applied(request, true) {
                self.fail_batch(request, Error::NotApplied(Cause::Timeout));
            }
        }
        let (mut evaluation, mut results) =
            (Evaluation::new(&self.keys, previous), BatchResults::new());
        self.visit_batches(|request, batch| {
            let (outcome, has_change) = evaluation.run_batch(batch);
            results.push(BatchResult { request, outcome, has_change });
        });
        for result in results.iter().filter(|it| !it.has_change && self.is_sealed.get()) {
            _ = pending.set_may_have_applied(result.request, false);
        }
        (results, evaluation.values)
    }

    /// Records that the attempt has ended before its commit.
    pub(super) fn unseal_batches(&self) {
        if self.is_sealed.take() {
            let pending = &self.worker.pending;
            self.requests.iter().for_each(|&it| _ = pending.set_may_have_applied(it, false));
        }
    }

    /// Records that the batches of `results` may take effect. Returns `false` instead if all of them have failed since
    /// their evaluation, or if the only one has timed out and fails now.
    pub(super) fn begin_commit(&self, results: &BatchResults) -> bool {
        if self.is_sealed.take() {
            return results.iter().any(|it| self.worker.pending.is_pending(it.request));
        }
        let has_failed = |it: &&BatchResult| {
            !self.worker.pending.set_may_have_applied(it.request, it.has_change)
        };
        let Some(failed) = results.iter().find(has_failed) else { return true };
        self.cancel_commit(results);
        self.fail_batch(failed.request, Error::NotApplied(Cause::Timeout));
        false
    }

    /// Reverses [`Group::begin_commit`].
    pub(super) fn cancel_commit(&self, results: &BatchResults) {
        results
            .iter()
            .for_each(|it| _ = self.worker.pending.set_may_have_applied(it.request, false));
    }

    pub(super) fn complete_batches(&self, results: BatchResults) {
        for BatchResult { request, outcome, .. } in results {
            self.worker.pending.complete(request, Ok(Response::Batch(outcome)), None);
        }
    }

    /// Fails `request` at once, so that no later group has it.
    pub(super) fn fail_batch(&self, request: RequestId, error: Error) {
        self.worker.pending.complete(request, Err(error), None);
        self.worker.pending.flush_results();
    }
}
