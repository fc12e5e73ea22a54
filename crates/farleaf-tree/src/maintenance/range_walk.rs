//! One pass of range deletes: the walk over the parents of its range, and the merge of their children.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use farleaf_fabric::Notify;
use farleaf_pool::NoWritableNode;
use farleaf_pool::layout::Pointer;
use futures::{StreamExt, stream};

use super::RangeDeleter;
use super::range_delete::Deletion;
use super::range_queue::Pass;
use crate::format::node::Node;
use crate::key::Probe;
use crate::locks::{Guard, LockClass, LockOutcome};
use crate::request::{Bytes, Span};

/// Parents whose children one pass empties at the same time.
const MAX_PARALLEL_PARENTS: usize = 4;
/// Further parents start while those in progress have fewer children than this. With long keys a
/// parent has few children, and its merge takes as many round trips as that of a large one.
const MIN_PARALLEL_CHILDREN: usize = 64;
/// Leaves that all passes of a worker lock and read at the same time. Many make large frames, which
/// cost less per leaf, but the other requests of the worker queue behind those frames.
const MAX_PARALLEL_LEAVES: usize = 256;

/// The walks that skip busy leaves.
const SKIPPING_WALK_COUNT: u32 = 2;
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
        self.may_skip && self.has_room()
    }

    fn has_room(&self) -> bool {
        self.skipped.borrow().len() < MAX_SKIPPED_LEAVES
    }

    /// Leaves `span` to the next walk. Returns `false` if too many spans wait for that.
    fn try_defer(&self, span: &Span) -> bool {
        let has_room = self.has_room();
        if has_room {
            self.skipped.borrow_mut().push(span.clone());
        }
        has_room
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

impl RangeDeleter {
    /// Another worker that holds leaves inside the range probably deletes them too. So the first walks
    /// skip busy leaves, and only later ones wait for them.
    pub(super) async fn delete_pass(self: &Rc<Self>, pass: &Pass) -> Result<(), NoWritableNode> {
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
    ) -> Result<(), NoWritableNode> {
        let pass = walk.pass;
        let next_parent = async |state: Option<(Span, NextParent)>| {
            let (span, next) = state.filter(|_| self.is_pass_needed(pass))?;
            walk.parent_finished.wait_until(|| walk.can_start_parent()).await;
            let (first, last) = (Probe::at(&span.low), Probe::below(&span.high));
            let parent = match next {
                NextParent::Leftmost => self.structure.read_covering_node(1, first).await?,
                NextParent::Rightmost => self.structure.read_covering_node(1, last).await?,
                NextParent::Linked(pointer) => {
                    self.structure.read_covering_node_at(pointer, 1, last).await
                }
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
    ) -> Result<(), NoWritableNode> {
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
            self.structure.admission.wait_for_leaf_credit().await;
            if !is_partial && walk.can_skip() {
                guard = self.try_lock_leaf(pointer, Probe::below(high)).await;
                if guard.is_none() {
                    let (low, high) = (Bytes::from_slice(low), Bytes::from_slice(high));
                    walk.skipped.borrow_mut().push(Span { low, high });
                    return Ok(Deletion::default());
                }
            }
            self.delete_span(walk.pass, low, high, guard, |rest| walk.try_defer(rest)).await
        };

        let concurrency =
            MAX_PARALLEL_LEAVES.div_ceil(self.queue.get_pass_count() * MAX_PARALLEL_PARENTS);
        let deletes = stream::iter(indexes.clone()).map(delete_child).buffered(concurrency);
        let deletions: Vec<_> = deletes.collect().await;
        let get_emptied = |index: usize| {
            deletions.get(index.checked_sub(indexes.start)?)?.as_ref().ok()?.emptied.as_ref()
        };
        if deletions.iter().flatten().any(|deletion| deletion.was_locked) {
            let neighborhood =
                indexes.start.saturating_sub(1)..parent.entries.len().min(indexes.end + 1);
            let is_emptied = |index| get_emptied(index).is_some();
            let merges = self.compactor.compact_children(parent, neighborhood, is_emptied);
            self.wait_for_merges(walk.pass, merges).await;
        }
        indexes
            .clone()
            .filter_map(get_emptied)
            .for_each(|it| self.structure.locks.uncache_lock(it));
        deletions.into_iter().try_for_each(|deletion| deletion.map(drop))
    }

    /// Tries once to lock the leaf at `pointer`, and returns it if it is live and covers `probe`.
    async fn try_lock_leaf(self: &Rc<Self>, pointer: Pointer, probe: Probe<'_>) -> Option<Guard> {
        match self.structure.locks.try_lock(pointer, LockClass::Limited).await {
            LockOutcome::Locked(guard) if !guard.node.is_frozen && guard.node.covers(probe) => {
                Some(guard)
            }
            _ => None,
        }
    }
}
