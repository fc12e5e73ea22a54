//! Finishing the work of failed workers: on behalf of lease recovery, and in a slow sweep.

use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{LeaseId, SeededBug};
use farleaf_pool::Repairer;
use farleaf_pool::layout::{NODE_BYTES, Pointer};
use futures::future::{LocalBoxFuture, join_all};
use futures::{StreamExt, stream};
use rustc_hash::FxHashMap;

use super::Compactor;
use crate::context::{Context, deref_to_context};
use crate::format::image::decode_node;
use crate::format::node::{Child, Node, ROOT};
use crate::format::overflow;
use crate::key::Probe;
use crate::read::Reader;
use crate::request::Bytes;
use crate::routes::LeftLink;
use crate::structure::{BlockedNode, Structure, list_marked_children};

/// The last leaves of a failed worker are those that the backlog of the others needs. A repair that asked
/// for their locks would lose each race for them, and make all of those writes retry (journal/failover.md).
const RELEASE_REQUEST_DELAY: Duration = Duration::from_secs(5);
const MAX_CHECKED_LINKS: usize = 64;
/// Bound on the deferred downlinks that are inserted at a time. Each takes locks.
const REPAIR_CONCURRENCY: usize = 64;
/// All workers together take about one step per interval.
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);
/// Each step without work lengthens the shortest interval of one worker by this, up to the maximum.
const SWEEP_BACKOFF_STEP: Duration = Duration::from_millis(50);
const MAX_SWEEP_BACKOFF: Duration = Duration::from_millis(800);
/// A congested worker takes only one in this many of its steps.
const CONGESTED_SWEEP_DIVISOR: usize = 16;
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

#[derive(Clone)]
pub(crate) struct TreeRepairer {
    context: Rc<Context>,
    structure: Rc<Structure>,
    compactor: Rc<Compactor>,
    reader: Rc<Reader>,
    /// The links of the leaves that an ended lease has claimed, which include all of its leaves without
    /// downlinks. A chain of those would otherwise take a round trip per leaf, unless its nodes are consecutive.
    claimed_links: FxHashMap<Pointer, LeftLink>,
}

deref_to_context!(TreeRepairer);

impl Repairer for TreeRepairer {
    fn repair_node(self: Rc<Self>, pointer: Pointer) -> LocalBoxFuture<'static, Option<bool>> {
        Box::pin(async move {
            let image = self.session.read(pointer.node, 0, NODE_BYTES).wait().await;
            if self.session.is_unresolved(pointer.node) {
                return None;
            }
            let Some((key, _)) =
                overflow::decode_node(self.session.get_checksum_key(), pointer, &image)
            else {
                if let Some(leaf) = decode_node(self.session.get_checksum_key(), pointer, &image)
                    .filter(|node| node.level == 0)
                    && let Some(is_linked) = self.repair_leaf(pointer, &leaf).await
                {
                    return Some(is_linked);
                }
                // While a merge is blocked, it is not known whether the node is linked.
                loop {
                    match self.structure.repair_tree_node(pointer).await {
                        Ok(is_linked) => return Some(is_linked),
                        Err(BlockedNode::Unresolved) => return None,
                        Err(BlockedNode::Frozen(_)) => {
                            self.fabric.sleep(self.worker.options.timeout).await
                        }
                    }
                }
            };
            self.fabric.count_event("overflow_node_recovered");
            let reference = self.reader.read_reference(key).await?;
            Some(overflow::decode_reference(&reference).1.any(|other| other == pointer))
        })
    }

    fn plan_repairs(
        self: Rc<Self>,
        claims: &mut [Pointer],
    ) -> LocalBoxFuture<'_, Rc<dyn Repairer>> {
        Box::pin(async move {
            let claimed_links = match self.fabric.has_bug(SeededBug("follow-links-singly")) {
                true => FxHashMap::default(),
                false => self.structure.routes.read_links_of(claims).await,
            };
            // Requests may wait for the downlinks, and none waits for an unused node.
            claims.sort_by_key(|pointer| !claimed_links.contains_key(pointer));
            Rc::new(Self { claimed_links, ..(*self).clone() }) as Rc<dyn Repairer>
        })
    }
}

impl TreeRepairer {
    /// Starts the recovery of ended leases and the sweep. `previous_lease` is this worker's last lease.
    pub(crate) fn start(
        context: Rc<Context>,
        structure: Rc<Structure>,
        compactor: Rc<Compactor>,
        reader: Rc<Reader>,
        previous_lease: Option<LeaseId>,
    ) {
        let claimed_links = FxHashMap::default();
        let repairer = Rc::new(Self { context, structure, compactor, reader, claimed_links });
        let Context { spawner, session, .. } = &*repairer.context;
        spawner.spawn(session.clone().recover_leases(repairer.clone(), previous_lease));
        spawner.spawn(repairer.clone().sweep_periodically());
        spawner.spawn(repairer.clone().repair_unreadable_nodes());
        if session.has_all_backups() {
            spawner.spawn(repairer.clone().insert_deferred_downlinks());
        }
    }

    /// Inserts the downlinks that earlier sessions of this worker have abandoned for lack of a backup. Their
    /// claims have ended, so no lease recovery finds them, and the sweep of a large tree takes hours.
    async fn insert_deferred_downlinks(self: Rc<Self>) {
        let deferred = &self.worker.deferred_downlinks;
        deferred.borrow_mut().retain(|pointer| self.session.has_node(pointer.node));
        let mut pointers = Vec::from_iter(deferred.borrow().iter().copied());
        let repairer = self.clone().plan_repairs(&mut pointers).await;
        let repair = async |pointer| {
            repairer.clone().repair_node(pointer).await;
            deferred.borrow_mut().remove(&pointer);
        };
        stream::iter(pointers).for_each_concurrent(REPAIR_CONCURRENCY, repair).await;
    }

    /// Returns whether `leaf`, which is at `pointer`, is linked, unless a merge is in the way. It searches
    /// without locks, and locks only a leaf that lacks its downlink.
    async fn repair_leaf(&self, pointer: Pointer, leaf: &Node) -> Option<bool> {
        let (structure, probe) = (&self.structure, Probe::below(&leaf.high));
        let mut child = structure.routes.descend(0, probe, true, &mut 0).await?.child;
        if child.pointer == pointer {
            return (!child.is_marked).then_some(true);
        }
        for _ in 0..MAX_CHECKED_LINKS {
            let node = structure.routes.read_node(child.pointer).await;
            let node = node.filter(|node| node.level == 0 && !node.is_frozen)?;
            if node.covers(probe) {
                return Some(false);
            }
            child = node.left.filter(|_| probe.is_before(&node.low))?;
            if self.claimed_links.contains_key(&child.pointer) {
                child = self.follow_claimed_links(child, probe);
            } else if child.pointer != pointer {
                (_, child) = structure.routes.skip_left_links((node.low, child), probe).await;
            }
            if child.pointer == pointer {
                structure.waiter.defer_requests(pointer, RELEASE_REQUEST_DELAY);
                let guard = structure.lock_node(pointer).await.filter(|it| !it.node.is_frozen)?;
                self.fabric.count_event("linked_node_repaired");
                structure.insert_downlink(guard).await;
                return Some(true);
            }
        }
        None
    }

    /// Returns the leaf nearest to `probe` that the claimed links lead to from `child`, which is linked.
    fn follow_claimed_links(&self, child: Child, probe: Probe<'_>) -> Child {
        let find_left = |child: &Child| {
            let (low, left) = self.claimed_links.get(&child.pointer)?;
            probe.is_before(low).then_some(*left)
        };
        let chain = std::iter::successors(Some(child), find_left);
        chain.take(self.claimed_links.len() + 1).last().unwrap_or(child)
    }

    /// Rewrites the inner nodes that a crash may have left with retired blocks.
    async fn repair_unreadable_nodes(self: Rc<Self>) {
        loop {
            let pointer = self.structure.routes.wait_for_unreadable_node().await;
            self.spawner.spawn(self.clone().repair_image(pointer));
        }
    }

    async fn repair_image(self: Rc<Self>, pointer: Pointer) {
        if let Some(mut guard) = self.structure.lock_node(pointer).await {
            self.fabric.count_event("image_repaired");
            if guard.image.has_retired_block && !self.session.has_backup(pointer.node) {
                self.structure.routes.keep_image(pointer, &guard.node);
            }
            _ = self.structure.commit_shrunk(&mut guard).await;
        }
        self.structure.routes.finish_repair(pointer);
    }

    /// Walks every level for ever, since nothing else revisits a range whose keys were deleted. It
    /// finishes marked merges, posts unposted nodes and merges underfull ones. It also walks the
    /// allocation tables, for claims that no recovery knows of.
    async fn sweep_periodically(self: Rc<Self>) {
        let mut position = None;
        let mut group_index = self.fabric.choose_index(1 << 24);
        let mut backoff = Duration::ZERO;
        loop {
            backoff = MAX_SWEEP_BACKOFF.min(backoff + SWEEP_BACKOFF_STEP);
            let lease_count = self.session.directory.get_lease_count();
            let mean = backoff.max(SWEEP_INTERVAL * lease_count as u32);
            let jitter =
                Duration::from_nanos(self.fabric.choose_index(mean.as_nanos() as usize) as u64);
            self.fabric.sleep(mean / 2 + jitter).await;
            if self.is_closing.get() || self.fabric.has_bug(SeededBug("skip-sweep")) {
                return;
            }
            // Workers that start together would otherwise all take their first step at once.
            if self.fabric.choose_index(self.session.directory.get_live_count()) >= lease_count {
                continue;
            }
            // The faster workers would wait for the locks of its merges.
            if self.has_proxy() {
                continue;
            }
            if self.structure.admission.is_congested()
                && self.fabric.choose_index(CONGESTED_SWEEP_DIVISOR) > 0
            {
                continue;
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
        while let Some(node) =
            self.structure.routes.read_node(pointer).await.filter(|node| node.level > 0)
        {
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
        let Some(mut parent) = self.structure.read_covering_node(*level, Probe::below(high)).await
        else {
            *level = 1;
            return SweepStep::Inspected(0);
        };
        let mut inspected_count = 0;
        loop {
            let marked = list_marked_children(&parent);
            // A merge that fails must not keep the sweep from the other nodes.
            if !marked.is_empty() && self.structure.finish_merges(*level - 1, &marked).await.is_ok()
            {
                self.fabric.count_event("merge_swept");
                return SweepStep::Repaired;
            }
            let end = parent.find_child(Probe::below(high)) + 1;
            let start = end.saturating_sub(SWEEP_CHILD_COUNT - inspected_count);
            *high = Bytes::from_slice(parent.entries.get_key(start));
            *level += u8::from(high.is_empty());
            if self
                .compactor
                .compact_children(&parent, start.saturating_sub(1)..end, |_| false)
                .await
            {
                return SweepStep::Repaired;
            }
            inspected_count += end - start;
            let has_room = inspected_count + parent.entries.len() <= SWEEP_CHILD_COUNT;
            let Some(left) = parent.left.filter(|_| has_room && !high.is_empty()) else {
                return SweepStep::Inspected(inspected_count);
            };
            parent = self
                .structure
                .read_covering_node_at(left.pointer, *level, Probe::below(high))
                .await;
        }
    }
}
