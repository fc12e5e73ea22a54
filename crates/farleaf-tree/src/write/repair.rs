//! Finishing the work of failed workers: on behalf of lease recovery, and in a slow sweep.

use std::rc::Rc;
use std::time::Duration;

use farleaf_pool::Repairer;
use farleaf_pool::layout::{NODE_BYTES, Pointer};
use futures::future::{LocalBoxFuture, join_all};

use super::acquire::BlockedMerge;
use super::merge::list_marked_children;
use crate::format::node::ROOT;
use crate::format::overflow;
use crate::key::Probe;
use crate::request::Bytes;
use crate::tree::Tree;

/// All workers together take about one step per interval.
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);
/// Each step without work lengthens the shortest interval of one worker by this, up to the maximum.
const SWEEP_BACKOFF_STEP: Duration = Duration::from_millis(50);
const MAX_SWEEP_BACKOFF: Duration = Duration::from_millis(800);
/// Bound on the children that one step of the sweep reads.
const SWEEP_CHILD_COUNT: usize = 64;
/// The allocation tables that one step of the sweep reads.
const SWEEP_TABLE_COUNT: usize = 4;

/// The sweep goes from right to left through each level, and from the leaves upward.
struct SweepPosition {
    /// The level of the next parent.
    level: u8,
    /// The high fence of the next child.
    high: Bytes,
}

enum SweepStep {
    /// It has merged nodes.
    Repaired,
    /// It has found no work among this many children.
    Inspected(usize),
}

impl Repairer for Tree {
    fn repair_node(self: Rc<Self>, pointer: Pointer) -> LocalBoxFuture<'static, bool> {
        Box::pin(async move {
            let image = self.session.read(pointer.node, 0, NODE_BYTES).wait().await;
            let Some((key, _)) = overflow::decode_node(pointer, &image) else {
                // While a merge is blocked, it is not known whether the node is linked.
                loop {
                    if let Ok(is_linked) = self.repair_tree_node(pointer).await {
                        return is_linked;
                    }
                }
            };
            self.fabric.count_event("overflow_node_recovered");
            let reference = self.reader.read_reference(key).await;
            reference.is_some_and(|reference| {
                overflow::decode_reference(&reference).1.any(|other| other == pointer)
            })
        })
    }
}

impl Tree {
    /// Finishes the split that created the node at `pointer`, its own merge, and the merges of its
    /// children. Returns whether it is linked.
    pub(super) async fn repair_tree_node(
        self: &Rc<Self>,
        pointer: Pointer,
    ) -> Result<bool, BlockedMerge> {
        let Some(guard) = self.lock_node(pointer).await else { return Ok(false) };
        let (level, high) = (guard.node.level, guard.node.high.clone());
        let probe = Probe::below(&high);
        // The node may be unlinked, so neither the search below nor a write may find it among the
        // held leaves.
        guard.unlock();
        // A node that the growth of the root never linked may be above the root.
        if self.routes.descend(level, probe, true, &mut 0).await.is_none() {
            return Ok(false);
        }
        // This absorbs the node if it is frozen. A node that the search misses is never linked later.
        let live = self.acquire_node(level, probe).await?;
        if live.get_slot().pointer != pointer {
            return Ok(false);
        }
        let marked = if level > 0 { list_marked_children(&live.node) } else { Vec::new() };
        if pointer == ROOT {
            drop(live);
        } else {
            self.fabric.count_event("linked_node_repaired");
            self.post_node(live).await;
        }
        if !marked.is_empty() {
            self.fabric.count_event("merge_recovered");
            _ = self.finish_merges(level - 1, &marked).await;
        }
        Ok(true)
    }

    /// Rewrites the inner nodes that a crash may have left with retired blocks.
    pub(crate) async fn repair_unreadable_nodes(self: Rc<Self>) {
        loop {
            let pointer = self.routes.wait_for_unreadable_node().await;
            self.spawner.spawn(self.clone().repair_image(pointer));
        }
    }

    async fn repair_image(self: Rc<Self>, pointer: Pointer) {
        if let Some(mut guard) = self.lock_node(pointer).await {
            self.fabric.count_event("image_repaired");
            _ = self.commit_shrunk(&mut guard).await;
        }
        self.routes.finish_repair(pointer);
    }

    /// Walks every level for ever, since nothing else revisits a range whose keys were deleted. It
    /// finishes marked merges, posts unposted nodes and merges underfull ones. It also walks the
    /// allocation tables, for claims that no recovery knows of.
    pub(crate) async fn sweep_periodically(self: Rc<Self>) {
        let mut position = None;
        let mut group_index = self.fabric.choose_index(1 << 24);
        let mut backoff = Duration::ZERO;
        loop {
            backoff = MAX_SWEEP_BACKOFF.min(backoff + SWEEP_BACKOFF_STEP);
            let mean =
                backoff.max(SWEEP_INTERVAL * self.session.directory.get_lease_count() as u32);
            let jitter =
                Duration::from_nanos(self.fabric.choose_index(mean.as_nanos() as usize) as u64);
            self.fabric.sleep(mean / 2 + jitter).await;
            if self.is_closing.get() {
                return;
            }
            let settle = |index| self.session.settle_orphaned_claims(index, self.clone());
            join_all((group_index..group_index + SWEEP_TABLE_COUNT).map(settle)).await;
            group_index += SWEEP_TABLE_COUNT;
            let position = match &mut position {
                Some(position) => position,
                None => position.insert(self.choose_sweep_position().await),
            };
            match self.sweep_children(position).await {
                SweepStep::Repaired => backoff = Duration::ZERO,
                // Steps of this size are a third of the processor time of an idle worker.
                SweepStep::Inspected(count) if count >= SWEEP_CHILD_COUNT / 2 => backoff *= 4,
                SweepStep::Inspected(_) => {}
            }
        }
    }

    /// Returns the position of a random child, so that sessions that are shorter than a whole sweep
    /// still cover the tree together. The last child of a node stands for that node, one level up.
    async fn choose_sweep_position(&self) -> SweepPosition {
        let (mut position, mut pointer) = (SweepPosition { level: 1, high: Bytes::new() }, ROOT);
        while let Some(node) = self.routes.read_node(pointer).await.filter(|node| node.level > 0) {
            let index = self.fabric.choose_index(node.entries.len());
            if index + 1 < node.entries.len() {
                let high = Bytes::from_slice(node.get_child_high(index));
                position = SweepPosition { level: node.level, high };
            }
            pointer = node.get_child(index).pointer;
        }
        position
    }

    /// Inspects the children from `position` on, and advances it. A step passes over several small
    /// parents by their left links, so that a tree of long keys is not swept much more slowly than
    /// one of short keys.
    async fn sweep_children(self: &Rc<Self>, position: &mut SweepPosition) -> SweepStep {
        let SweepPosition { level, high } = position;
        let Some(mut parent) = self.read_covering_node(*level, Probe::below(high)).await else {
            *level = 1;
            return SweepStep::Inspected(0);
        };
        let mut inspected_count = 0;
        loop {
            let marked = list_marked_children(&parent);
            // A merge that fails must not keep the sweep from the other nodes.
            if !marked.is_empty() && self.finish_merges(*level - 1, &marked).await.is_ok() {
                self.fabric.count_event("merge_swept");
                return SweepStep::Repaired;
            }
            let end = parent.find_child(Probe::below(high)) + 1;
            let start = end.saturating_sub(SWEEP_CHILD_COUNT - inspected_count);
            *high = Bytes::from_slice(parent.entries.get_key(start));
            *level += u8::from(high.is_empty());
            if self.compact_children(&parent, start.saturating_sub(1)..end, |_| false).await {
                return SweepStep::Repaired;
            }
            inspected_count += end - start;
            let has_room = inspected_count + parent.entries.len() <= SWEEP_CHILD_COUNT;
            let Some(left) = parent.left.filter(|_| has_room && !high.is_empty()) else {
                return SweepStep::Inspected(inspected_count);
            };
            parent = self.read_covering_node_at(left.pointer, *level, Probe::below(high)).await;
        }
    }
}
