//! The choice of nodes to merge.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use farleaf_fabric::Notify;
use farleaf_pool::layout::Pointer;
use farleaf_pool::wait_for_reply;
use futures::future::join_all;

use super::acquire::BlockedMerge;
use super::held::Guard;
use super::merge::{MAX_MARKED_RUN, Separator};
use crate::format::node::{Node, ROOT};
use crate::key::Probe;
use crate::request::Bytes;
use crate::tree::Tree;

/// A node is compared with its siblings each time its fill falls below one of these.
const FILL_THRESHOLDS: [f32; 5] = [UNDERFULL, 0.3, 0.2, 0.1, f32::MIN_POSITIVE];
const UNDERFULL: f32 = 0.42;
const MAX_MERGED_FILL: f32 = 0.85;
const MAX_COMPACTORS: usize = 16;
/// Requests beyond this many are left to the sweep.
const MAX_QUEUED: usize = 65_536;

/// The nodes to compare with their siblings, by level and high fence.
#[derive(Default)]
pub(crate) struct CompactionQueue {
    nodes: RefCell<BTreeSet<(u8, Bytes)>>,
    compactor_count: Cell<usize>,
    finished: Notify,
}

impl Tree {
    /// Arranges for a node that had `initial_count` entries to be compacted once it is unlocked.
    pub(super) fn note_shrinkage(&self, guard: &Guard, initial_count: usize) {
        let count = guard.node.entries.len();
        let fill = guard.node.estimate_fill(self.worker.options.max_node_entries);
        let initial_fill =
            if count == 0 { 1.0 } else { fill * initial_count as f32 / count as f32 * 1.01 };
        let is_crossed = |&threshold: &f32| fill < threshold && threshold <= initial_fill;
        if count < initial_count
            && guard.get_slot().pointer != ROOT
            && FILL_THRESHOLDS.iter().any(is_crossed)
        {
            guard.get_slot().needs_compaction.set(true);
        }
    }

    pub(super) fn schedule_compaction(self: &Rc<Self>, level: u8, high: Bytes) {
        let queue = &self.compactions;
        if self.is_closing.get() || queue.nodes.borrow().len() >= MAX_QUEUED {
            return;
        }
        queue.nodes.borrow_mut().insert((level, high));
        if queue.compactor_count.get() < MAX_COMPACTORS {
            queue.compactor_count.set(queue.compactor_count.get() + 1);
            self.spawner.spawn(self.clone().run_compactor());
        }
    }

    pub(crate) async fn wait_for_compactions(&self) {
        self.compactions.finished.wait_until(|| self.compactions.compactor_count.get() == 0).await;
    }

    async fn run_compactor(self: Rc<Self>) {
        let queue = &self.compactions;
        while !self.is_closing.get()
            && let Some((level, high)) = { queue.nodes.borrow_mut().pop_first() }
        {
            let Some(parent) = self.read_covering_node(level + 1, Probe::below(&high)).await else {
                continue;
            };
            // Every queued child of this parent is handled by the same pass.
            let mut highs = vec![high];
            let from = (level, parent.low.clone());
            let is_covered = |(other_level, high): &&(u8, Bytes)| {
                *other_level == level && !Probe::below(high).is_after(&parent.high)
            };
            highs.extend(
                queue
                    .nodes
                    .borrow()
                    .range(from..)
                    .take_while(is_covered)
                    .map(|node| node.1.clone()),
            );
            highs.retain(|high| parent.covers(Probe::below(high)));
            let mut indexes = BTreeSet::new();
            for high in highs {
                let index = parent.find_child(Probe::below(&high));
                indexes.extend(index.saturating_sub(1)..parent.entries.len().min(index + 2));
                queue.nodes.borrow_mut().remove(&(level, high));
            }
            self.compact_children(&parent, indexes, |_| false).await;
        }
        queue.compactor_count.set(queue.compactor_count.get() - 1);
        queue.finished.notify_all();
    }

    /// Reads the live node at `level` that covers `probe`, without its lock if that is possible.
    /// Returns a frozen node if its merge is blocked, and `None` if the root is below `level`.
    pub(super) async fn read_covering_node(
        self: &Rc<Self>,
        level: u8,
        probe: Probe<'_>,
    ) -> Option<Node> {
        let cached = self.worker.cache.borrow().find_unmarked_route(level, probe);
        let route = match cached {
            Some(route) => route,
            None => self.routes.descend(level, probe, true, &mut 0).await?,
        };
        Some(self.read_covering_node_at(route.child.pointer, level, probe).await)
    }

    /// As [`Tree::read_covering_node`], for a node that is probably at `pointer`.
    pub(super) async fn read_covering_node_at(
        self: &Rc<Self>,
        pointer: Pointer,
        level: u8,
        probe: Probe<'_>,
    ) -> Node {
        match self.routes.read_node(pointer).await {
            Some(node) if node.level == level && !node.is_frozen && node.covers(probe) => node,
            _ => match self.acquire_node(level, probe).await {
                Ok(guard) => guard.node.clone(),
                Err(BlockedMerge { frozen }) => *frozen,
            },
        }
    }

    /// Merges underfull neighbors among the children of `parent` at `indexes`, which ascend, and
    /// posts the unposted nodes that it finds between them. Returns whether it merged any. Children
    /// that the caller has just emptied are not read.
    pub(super) async fn compact_children(
        self: &Rc<Self>,
        parent: &Node,
        indexes: impl IntoIterator<Item = usize>,
        is_emptied: impl Fn(usize) -> bool,
    ) -> bool {
        let inspect = async |index: usize| match is_emptied(index) {
            _ if !self.session.has_backup(parent.get_child(index).pointer.node) => (index, None),
            true => (index, Some(0.0)),
            false => (index, self.measure_child(parent, index).await),
        };
        let fills = join_all(indexes.into_iter().map(inspect)).await;
        let mut merged = Vec::<Separator>::new();
        let mut group_ends = Vec::new();
        // The index and the total fill of the group of children that would become one node.
        let mut group = None::<(usize, f32)>;
        for (index, fill) in fills {
            let previous = group.filter(|&(last_index, _)| last_index + 1 == index);
            group = fill.map(|fill| match previous {
                Some((last_index, total))
                    if total == 0.0
                        || (total.min(fill) < UNDERFULL && total + fill <= MAX_MERGED_FILL) =>
                {
                    merged.push((
                        parent.get_child(last_index).pointer,
                        Bytes::from_slice(parent.get_child_high(last_index)),
                    ));
                    if total + fill < UNDERFULL {
                        group_ends.push(index);
                    }
                    (index, total + fill)
                }
                _ => (index, fill),
            });
        }
        let level = parent.level - 1;
        let mut has_merged = false;
        for nodes in merged.chunks(MAX_MARKED_RUN) {
            has_merged |= self.merge_nodes(level, nodes).await;
        }
        // A merged node that is still underfull may fit with a sibling that was not read.
        group_ends.retain(|index| {
            has_merged && !merged.iter().any(|node| node.0 == parent.get_child(*index).pointer)
        });
        group_ends.into_iter().for_each(|index| {
            self.schedule_compaction(level, Bytes::from_slice(parent.get_child_high(index)))
        });
        has_merged
    }

    /// Returns the fill of a child, or `None` if it is in use or is not next to the previous child.
    async fn measure_child(self: &Rc<Self>, parent: &Node, index: usize) -> Option<f32> {
        let child = Some(parent.get_child(index)).filter(|child| !child.is_marked)?;
        let lock_word = self.session.read_lock_word(child.pointer.node);
        let node = self.routes.read_node(child.pointer).await.filter(|node| !node.is_frozen)?;
        // A locked leaf may be one that was just shed and is waiting for its late inserts.
        (wait_for_reply(lock_word).await.get_word(0) == 0).then_some(())?;
        if &node.low[..] > parent.entries.get_key(index) {
            self.fabric.count_event("unposted_node_found");
            let abandoned_count = self.get_abandoned_post_count();
            Box::pin(self.repair_tree_node(node.left?.pointer)).await.ok()?;
            // After an abandoned post, the next pass would find the same node and fail again.
            if self.get_abandoned_post_count() == abandoned_count {
                self.schedule_compaction(node.level, node.low);
            }
            return None;
        }
        Some(node.estimate_fill(self.worker.options.max_node_entries))
    }
}
