//! One pass of range deletes, which removes many entries of a leaf in one commit.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use farleaf_fabric::Notify;
use farleaf_pool::layout::Pointer;
use farleaf_pool::{PoolFull, Priority};
use futures::{StreamExt, stream};

use super::acquire::LockOutcome;
use super::held::{Guard, Slot};
use super::overflow::OverflowChanges;
use super::range_queue::Pass;
use crate::entries::Entries;
use crate::format::block::Block;
use crate::format::node::Node;
use crate::format::split::SplitHint;
use crate::key::Probe;
use crate::request::{Bytes, Span};
use crate::tree::Tree;

/// Parents whose children one pass empties at the same time.
const MAX_PARALLEL_PARENTS: usize = 4;
/// Further parents start while those in progress have fewer children than this. With long keys a
/// parent has few children, and its merge takes as many round trips as that of a large one.
const MIN_PARALLEL_CHILDREN: usize = 64;
/// Leaves that all passes of a worker lock and read at the same time. Many make large frames, which
/// cost less per leaf, but the other requests of the worker queue behind those frames.
const MAX_PARALLEL_LEAVES: usize = 256;

/// A holder may be waiting for a shard, so a read of it may take only this fraction of the timeout.
const HOLDER_READS_PER_TIMEOUT: u32 = 8;

/// The walks that skip busy leaves.
const SKIPPING_WALK_COUNT: u32 = 2;
/// A child that has split into more leaves since its parent was read is left to the next walk, which
/// empties them in parallel.
const MAX_SERIAL_LEAVES: usize = 8;
const MAX_SKIPPED_LEAVES: usize = 4096;
/// About the time in which another worker empties and merges the children of one parent.
const YIELD_ROUND_TRIPS: u32 = 24;

/// One attempt of a pass.
struct Walk<'a> {
    pass: &'a Pass,
    may_skip: bool,
    /// Only these are walked again, since a request deletes each key at one moment.
    skipped: RefCell<Vec<Span>>,
    /// The parents in progress, and their children.
    parent_count: Cell<usize>,
    child_count: Cell<usize>,
    parent_finished: Notify,
}

impl<'a> Walk<'a> {
    fn new(pass: &'a Pass, may_skip: bool) -> Self {
        let (skipped, parent_count, child_count, parent_finished) = Default::default();
        Self { pass, may_skip, skipped, parent_count, child_count, parent_finished }
    }

    fn can_start_parent(&self) -> bool {
        self.parent_count.get() < MAX_PARALLEL_PARENTS
            || self.child_count.get() < MIN_PARALLEL_CHILDREN
    }

    fn start_parent(&self, parent: &Node) {
        self.parent_count.update(|count| count + 1);
        self.child_count.update(|count| count + parent.entries.len());
    }

    fn finish_parent(&self, parent: &Node) {
        self.parent_count.update(|count| count - 1);
        self.child_count.update(|count| count - parent.entries.len());
        self.parent_finished.notify_all();
    }

    fn can_skip(&self) -> bool {
        self.may_skip && self.can_defer()
    }

    fn can_defer(&self) -> bool {
        self.skipped.borrow().len() < MAX_SKIPPED_LEAVES
    }

    /// Returns the skipped ranges, with adjacent ones joined.
    fn take_skipped(&self) -> Vec<Span> {
        let mut spans = self.skipped.take();
        spans.sort_unstable_by(|left, right| left.low.cmp(&right.low));
        spans.dedup_by(|next, previous| {
            let is_adjacent = previous.high == next.low;
            if is_adjacent {
                std::mem::swap(&mut previous.high, &mut next.high);
            }
            is_adjacent
        });
        spans
    }
}

/// The order in which a walk reads the parents of a range. Both ends come first, since inserts can add
/// parents there faster than a walk empties them. Left links then save the descents to the others.
enum NextParent {
    Leftmost,
    Rightmost,
    Linked(Pointer),
}

/// What a pass has done to the range of one child.
#[derive(Default)]
struct Deletion {
    /// Whether the range was locked.
    was_locked: bool,
    /// The leaf, if it covers exactly the deleted range and is now empty.
    emptied: Option<Rc<Slot>>,
}

impl Tree {
    /// Another worker that holds leaves inside the range probably deletes them too. So the first walks
    /// skip busy leaves, and only later ones wait for them.
    pub(super) async fn delete_pass(self: &Rc<Self>, pass: &Pass) -> Result<(), PoolFull> {
        let mut spans = vec![pass.span.clone()];
        for attempt in 0.. {
            let walk = Walk::new(pass, attempt < SKIPPING_WALK_COUNT);
            self.walk_parents(&walk, spans).await?;
            spans = walk.take_skipped();
            if spans.is_empty() {
                break;
            }
            self.fabric.count_event("range_delete_yielded");
            self.fabric.sleep(self.fabric.get_round_trip() * YIELD_ROUND_TRIPS).await;
        }
        Ok(())
    }

    async fn walk_parents(
        self: &Rc<Self>,
        walk: &Walk<'_>,
        spans: Vec<Span>,
    ) -> Result<(), PoolFull> {
        let pass = walk.pass;
        let next_parent = async |state: Option<(Span, NextParent)>| {
            let (span, next) = state.filter(|_| self.is_pass_needed(pass))?;
            walk.parent_finished.wait_until(|| walk.can_start_parent()).await;
            let (first, last) = (Probe::at(&span.low), Probe::below(&span.high));
            let parent = match next {
                NextParent::Leftmost => self.read_covering_node(1, first).await?,
                NextParent::Rightmost => self.read_covering_node(1, last).await?,
                NextParent::Linked(pointer) => self.read_covering_node_at(pointer, 1, last).await,
            };
            walk.start_parent(&parent);
            let state = if last.is_after(&parent.high) {
                Some((Span { low: parent.high.clone(), ..span.clone() }, NextParent::Rightmost))
            } else {
                parent.left.filter(|_| first.is_before(&parent.low)).map(|left| {
                    (
                        Span { high: parent.low.clone(), ..span.clone() },
                        NextParent::Linked(left.pointer),
                    )
                })
            };
            Some(((parent, span), state))
        };
        let results: Vec<_> = stream::iter(spans)
            .flat_map(|span| stream::unfold(Some((span, NextParent::Leftmost)), next_parent))
            .map(async |(parent, span)| {
                let result = self.delete_children(walk, &parent, span).await;
                walk.finish_parent(&parent);
                result
            })
            .buffer_unordered(MIN_PARALLEL_CHILDREN)
            .collect()
            .await;
        results.into_iter().collect()
    }

    /// Deletes `span` from the children of `parent`, and merges them.
    async fn delete_children(
        self: &Rc<Self>,
        walk: &Walk<'_>,
        parent: &Node,
        span: Span,
    ) -> Result<(), PoolFull> {
        let indexes = parent.find_child(Probe::at(&span.low))
            ..parent.find_child(Probe::below(&span.high)) + 1;
        let delete_child = async |index: usize| {
            let (low, high) = (parent.entries.get_key(index), parent.get_child_high(index));
            let is_cut_above = Probe::below(high).is_after(&span.high);
            let is_partial = is_cut_above || low < &span.low[..];
            let (low, high) = (low.max(&span.low), if is_cut_above { &span.high } else { high });
            let (pointer, mut guard) = (parent.get_child(index).pointer, None);
            // A leaf at an end of the range can be the hot tail of the adjacent keys.
            if is_partial && self.check_keys_absent(pointer, low, high).await {
                return Ok(Deletion::default());
            }
            if !is_partial && walk.can_skip() {
                guard = self.try_lock_leaf(pointer, Probe::below(high)).await;
                if guard.is_none() {
                    let (low, high) = (Bytes::from_slice(low), Bytes::from_slice(high));
                    walk.skipped.borrow_mut().push(Span { low, high });
                    return Ok(Deletion::default());
                }
            }
            self.delete_span(walk, low, high, guard).await
        };
        let leaf_count = MAX_PARALLEL_LEAVES.min(self.session.get_lock_budget() / 2);
        let concurrency =
            leaf_count.div_ceil(self.range_deletes.get_pass_count() * MAX_PARALLEL_PARENTS);
        let deletes = stream::iter(indexes.clone()).map(delete_child).buffered(concurrency);
        let deletions: Vec<_> = deletes.collect().await;
        let get_emptied = |index: usize| {
            deletions.get(index.checked_sub(indexes.start)?)?.as_ref().ok()?.emptied.as_ref()
        };
        if deletions.iter().flatten().any(|deletion| deletion.was_locked) {
            let neighborhood =
                indexes.start.saturating_sub(1)..parent.entries.len().min(indexes.end + 1);
            self.compact_children(parent, neighborhood, |index| get_emptied(index).is_some()).await;
        }
        for slot in indexes.clone().filter_map(get_emptied) {
            slot.linger_until.take();
            self.settle_slot(slot);
        }
        deletions.into_iter().try_for_each(|deletion| deletion.map(drop))
    }

    /// Returns whether a read without the lock shows that the leaf at `pointer` covers `[low, high)`
    /// and has no key in it. Each valid block is as current as it is for a lookup.
    async fn check_keys_absent(&self, pointer: Pointer, low: &[u8], high: &[u8]) -> bool {
        self.read_node(pointer).await.is_some_and(|node| {
            node.level == 0
                && !node.is_frozen
                && node.covers(Probe::at(low))
                && node.covers(Probe::below(high))
                && find_entries(&node.entries, low, high).is_empty()
        })
    }

    /// Tries once to lock the leaf at `pointer`, and returns it if it is live and covers `probe`.
    async fn try_lock_leaf(self: &Rc<Self>, pointer: Pointer, probe: Probe<'_>) -> Option<Guard> {
        match self.try_lock_node(self.wait_for_turn(self.get_slot(pointer)).await).await {
            LockOutcome::Locked(guard) if !guard.node.is_frozen && guard.node.covers(probe) => {
                Some(guard)
            }
            _ => None,
        }
    }

    /// Deletes `[low, high)` leaf by leaf. `first` is the rightmost of them, if it is locked. It takes
    /// leaves from both ends in turn, since inserts can add them at either end faster than that.
    async fn delete_span(
        self: &Rc<Self>,
        walk: &Walk<'_>,
        low: &[u8],
        high: &[u8],
        mut first: Option<Guard>,
    ) -> Result<Deletion, PoolFull> {
        let mut rest = Span { low: Bytes::from_slice(low), high: Bytes::from_slice(high) };
        let (pass, mut leaf_count) = (walk.pass, 0);
        while self.is_pass_needed(pass) {
            if leaf_count >= MAX_SERIAL_LEAVES && walk.can_defer() {
                walk.skipped.borrow_mut().push(rest);
                return Ok(Deletion { was_locked: true, emptied: None });
            }
            let is_from_right = leaf_count.is_multiple_of(2);
            let probe = if is_from_right { Probe::below(&rest.high) } else { Probe::at(&rest.low) };
            let mut guard = match first.take() {
                Some(guard) => guard,
                None => self.acquire_node(0, probe).await,
            };
            let leaf = Span { low: guard.node.low.clone(), high: guard.node.high.clone() };
            let indexes = find_entries(&guard.node.entries, &rest.low, &rest.high);
            if !indexes.is_empty() && !self.session.is_writable(guard.get_slot().pointer.node) {
                self.unlock_until_writable(guard, || self.is_pass_needed(pass)).await;
                continue;
            }
            self.delete_entries(pass, &mut guard, indexes).await?;
            self.record_pass_progress(pass);
            let is_emptied =
                leaf.low[..] == *low && leaf.high[..] == *high && guard.node.entries.is_empty();
            let emptied = is_emptied.then(|| guard.get_slot().clone());
            // Keeping the lock saves the merge a read of the leaf. Half of the locks that may
            // linger are left to hot leaves. The compaction skips other nodes that are locked.
            if is_emptied && self.held.slots.borrow().len() < self.session.get_lock_budget() / 4 {
                self.extend_linger(guard.get_slot());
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
        let Some(bytes) =
            self.fabric.run_with_timeout(timeout, self.read_from_holder(Probe::at(low))).await
        else {
            return Some(low.clone());
        };
        let block = Block::parse(&bytes).expect("the holder sends a valid block");
        let (start, mut entries) = (block.count_entries_below(low), Entries::default());
        if start == block.get_entry_count() {
            return Some(block.get_high()).filter(|high| !high.is_empty());
        }
        block.copy_entries(start..start + 1, false, &mut entries);
        Some(Bytes::from_slice(entries.get_key(0)))
    }

    /// Removes the entries at `indexes` in one commit, each on behalf of the request of its part.
    async fn delete_entries(
        self: &Rc<Self>,
        pass: &Pass,
        guard: &mut Guard,
        mut indexes: Range<usize>,
    ) -> Result<(), PoolFull> {
        if !indexes.is_empty() {
            self.session.wait_until_writable(guard.get_slot().pointer.node).await;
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
                part.clone()
                    .for_each(|index| changes.unlink_value(Some(entries.get_stored(index))));
                request.key_count.update(|count| count + part.len() as u64);
                entries.remove(part);
            }
        }
        self.commit_leaf(guard, &SplitHint::default(), Priority::Structure, changes).await
    }
}

/// Returns the indexes of the keys in `[low, high)`.
fn find_entries(entries: &Entries, low: &[u8], high: &[u8]) -> Range<usize> {
    entries.partition_keys(|key| key < low)..entries.count_below_fence(high)
}
