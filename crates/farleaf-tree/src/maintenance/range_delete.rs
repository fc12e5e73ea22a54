//! The deletion of a key range from its leaves, with one commit per leaf.
//!
//! Even a leaf without a key in the range must be writable. Until then, a recovery can replace it by the copy of a
//! former member, which may have an unacknowledged insert.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_pool::layout::Pointer;
use farleaf_pool::{NoWritableNode, Priority};

use super::RangeDeleter;
use super::range_queue::Pass;
use crate::entries::Entries;
use crate::format::block::Block;
use crate::format::node::Node;
use crate::format::split::SplitHint;
use crate::key::Probe;
use crate::locks::{Guard, NodeLockState};
use crate::request::{Bytes, Span};
use crate::structure::{OverflowChanges, Structure};

/// A holder may be waiting for a shard, so a read of it may take only this fraction of the timeout.
const HOLDER_READS_PER_TIMEOUT: u32 = 8;

/// A child that has split into more leaves since its parent was read is left to the next walk, which
/// empties them in parallel.
const MAX_SERIAL_LEAVES: usize = 8;

/// What a pass has done to the range of one child.
#[derive(Default)]
pub(super) struct Deletion {
    /// Whether the range was locked.
    pub(super) was_locked: bool,
    /// The leaf, if it covers exactly the deleted range and is now empty.
    pub(super) emptied: Option<Rc<NodeLockState>>,
}

impl RangeDeleter {
    /// Returns whether the leaf at `pointer` covers `[low, high)` and has no key in it, without taking
    /// the lock from its holder. That holder may still receive a write that has returned, so it must
    /// confirm the result.
    pub(super) async fn check_keys_absent(
        self: &Rc<Self>,
        pointer: Pointer,
        low: &[u8],
        high: &[u8],
    ) -> bool {
        self.read_writable_leaf(pointer, low).await.is_some_and(|node| {
            node.covers(Probe::below(high)) && find_entries(&node.entries, low, high).is_empty()
        }) && (self.find_first_key(&Bytes::from_slice(low)).await)
            .is_none_or(|key| Probe::at(&key).is_after(high))
    }

    /// Returns the node at `pointer` if it is a live, writable leaf that covers `key`.
    async fn read_writable_leaf(&self, pointer: Pointer, key: &[u8]) -> Option<Node> {
        self.structure.routes.read_node(pointer).await.filter(|node| {
            node.level == 0
                && !node.is_frozen
                && node.covers(Probe::at(key))
                && self.session.is_writable(pointer.node)
        })
    }

    /// Returns whether the leaf of `key` is known to be writable. One that is not cannot pass the key to another leaf.
    async fn check_leaf_writable(&self, key: &[u8]) -> bool {
        if self.session.is_fully_writable() {
            return true;
        }
        match self.structure.routes.descend(0, Probe::at(key), true, &mut 0).await {
            Some(route) => self.read_writable_leaf(route.child.pointer, key).await.is_some(),
            None => false,
        }
    }

    /// Deletes `[low, high)` leaf by leaf. `first` is the rightmost of them, if it is locked. It takes
    /// leaves from both ends in turn, since inserts can add them at either end faster than that. After
    /// [`MAX_SERIAL_LEAVES`] it offers the rest to `try_defer`.
    pub(super) async fn delete_span(
        self: &Rc<Self>,
        pass: &Pass,
        low: &[u8],
        high: &[u8],
        mut first: Option<Guard>,
        try_defer: impl Fn(&Span) -> bool,
    ) -> Result<Deletion, NoWritableNode> {
        let mut rest = Span { low: Bytes::from_slice(low), high: Bytes::from_slice(high) };
        let mut leaf_count = 0;
        while self.is_pass_needed(pass) {
            if leaf_count >= MAX_SERIAL_LEAVES && try_defer(&rest) {
                return Ok(Deletion { was_locked: true, emptied: None });
            }
            let is_from_right = leaf_count.is_multiple_of(2);
            let probe = if is_from_right { Probe::below(&rest.high) } else { Probe::at(&rest.low) };
            let mut guard = match first.take() {
                Some(guard) => guard,
                None => self.structure.acquire_node(0, probe).await?,
            };
            let leaf = Span { low: guard.node.low.clone(), high: guard.node.high.clone() };
            let indexes = find_entries(&guard.node.entries, &rest.low, &rest.high);
            if !self.session.is_writable(guard.get_state().pointer.node) {
                self.structure.unlock_until_writable(guard, || self.is_pass_needed(pass)).await;
                continue;
            }
            self.delete_entries(pass, &mut guard, indexes).await?;
            self.record_pass_progress(pass);
            let is_emptied =
                leaf.low[..] == *low && leaf.high[..] == *high && guard.node.entries.is_empty();
            let emptied = is_emptied.then(|| guard.get_state().clone());
            // Keeping the lock saves the merge a read of the leaf. Half of the cached locks are left to
            // hot leaves. The compaction skips other nodes that are locked.
            let Structure { locks, admission, .. } = &*self.structure;
            if is_emptied && locks.get_held_leaf_count() < admission.tuning.cached_lock_count / 2 {
                locks.cache_lock(guard.get_state(), Duration::ZERO);
            } else {
                guard.unlock();
            }
            if leaf.low <= rest.low && !rest.ends_after(&leaf) {
                return Ok(Deletion { was_locked: true, emptied });
            }
            match is_from_right {
                true => {
                    rest.high = leaf.low;
                    match self.find_first_key(&rest.low).await {
                        _ if !self.check_leaf_writable(&rest.low).await => {}
                        Some(key) if !Probe::at(&key).is_after(&rest.high) => rest.low = key,
                        _ => return Ok(Deletion { was_locked: true, emptied }),
                    }
                }
                false => rest.low = leaf.high,
            }
            leaf_count += 1;
        }
        Ok(Deletion::default())
    }

    /// Returns a key up to which the range from `low` on was empty at one moment, or `None` if all of it
    /// was. The leaf at the low end of a descending run moves faster than its lock can be taken, but
    /// its holder answers a read.
    async fn find_first_key(self: &Rc<Self>, low: &Bytes) -> Option<Bytes> {
        let timeout = self.worker.options.timeout / HOLDER_READS_PER_TIMEOUT;
        let Some(bytes) = self
            .fabric
            .run_with_timeout(timeout, self.writer.read_with_barrier(Probe::at(low)))
            .await
        else {
            return Some(low.clone());
        };
        let block = Block::parse(&bytes).expect("the holder sends a valid block");
        let (start, mut entries) = (block.count_entries_below(low), Entries::default());
        if start == block.get_entry_count() {
            return Some(block.get_high(low)).filter(|high| !high.is_empty());
        }
        block.copy_entries(low, start..start + 1, false, &mut entries);
        Some(Bytes::from_slice(entries.get_key(0)))
    }

    /// Removes the entries at `indexes` in one commit, each on behalf of the request of its part. The key of
    /// a running batch gets a single delete instead, which waits for that batch without this lock.
    async fn delete_entries(
        self: &Rc<Self>,
        pass: &Pass,
        guard: &mut Guard,
        mut indexes: Range<usize>,
    ) -> Result<(), NoWritableNode> {
        if !indexes.is_empty() {
            self.session.wait_until_writable(guard.get_state().pointer.node).await;
        }
        let (entries, mut changes) = (&mut guard.node.entries, OverflowChanges::default());
        while let Some(last_index) = indexes.clone().next_back() {
            let (low, request) = pass.find_part(entries.get_key(last_index));
            if request.is_some_and(|it| !self.worker.pending.set_may_have_applied(it.id, true)) {
                self.fabric.count_event("range_delete_reassigned");
                pass.assign_parts(|id| self.worker.pending.is_pending(id));
                continue;
            }
            let part = entries.partition_keys(|key| key < &low[..]).max(indexes.start)..indexes.end;
            indexes.end = part.start;
            if let Some(request) = request {
                let mut end = part.end;
                for index in part.clone().rev() {
                    let value = entries.get_stored(index);
                    if value.is_envelope()
                        && !self.fabric.has_bug(SeededBug("range-delete-envelope"))
                    {
                        self.delete_singly(pass, request.id, entries.get_key(index));
                        entries.remove(index + 1..std::mem::replace(&mut end, index));
                    } else {
                        changes.unlink_value(Some(value));
                        request.key_count.update(|count| count + 1);
                    }
                }
                entries.remove(part.start..end);
            }
        }
        self.structure.commit_node(guard, &SplitHint::default(), Priority::Structure, changes).await
    }
}

/// Returns the indexes of the keys in `[low, high)`.
fn find_entries(entries: &Entries, low: &[u8], high: &[u8]) -> Range<usize> {
    entries.partition_keys(|key| key < low)..entries.count_below_fence(high)
}
