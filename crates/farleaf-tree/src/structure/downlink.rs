//! Inserting the downlink of a node into its parent, the last step of a split.
//!
//! A node stays locked until it has its downlink. It can therefore not be frozen by another worker,
//! and a downlink never revives a node that a merge has removed.
//!
//! A downlink is *abandoned* if the pool is full or the shard of the parent has no backup. The node is
//! then reached by left links. Its worker inserts the downlink once every shard has a backup again, and the
//! sweep inserts any other.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{Notify, Permit, Purpose};
use farleaf_pool::Priority;
use farleaf_pool::layout::NodeId;
use farleaf_pool::table::NodeState;
use rustc_hash::FxHashMap;

use super::Structure;
use crate::entries::StoredValue;
use crate::format::node::{Child, Node};
use crate::format::split::SplitHint;
use crate::key::{Probe, copy_bytes};
use crate::locks::{Guard, Pin};
use crate::range_map::RangeMap;
use crate::request::Bytes;

/// While its parent is being copied, a leaf stops before about this many nodes lack a downlink.
const MAX_STALLED_LEAVES: usize = 8;
/// The number of queued operations that are expected to split off one leaf.
const OPERATIONS_PER_LEAF: usize = 64;

/// A worker remembers at most this many nodes whose downlinks wait for a backup.
const MAX_DEFERRED_COUNT: usize = 1 << 16;

/// The leaves of a forecast wait this long, so that one commit of their parent takes several.
const FORECAST_DELAY: Duration = Duration::from_millis(50);

struct Downlink {
    pin: Pin,
    child: Child,
    /// The encoded child and its directory.
    value: Vec<u8>,
    level: u8,
    high: Bytes,
    /// The task that inserts it, unless another one does with its own.
    task_id: u64,
    /// The node is a claim of this lease, which the downlink ends.
    is_claimed: bool,
    _permit: Option<Permit>,
}

#[derive(Default)]
pub(super) struct DownlinkQueue {
    queued: RefCell<Vec<Downlink>>,
    task_count: Cell<u64>,
    finished: Notify,
    abandoned_count: Cell<u64>,
    /// By level, the low fences of the parents that take no further child in this session: their shard
    /// has no backup, or they are full and their own parent is one of these.
    blocked_parents: RefCell<FxHashMap<u8, RangeMap<Bytes>>>,
}

impl DownlinkQueue {
    /// Returns the high fence of the first queued downlink of the task with `task_id`.
    fn find_queued_fence(&self, task_id: u64) -> Option<Bytes> {
        Some(copy_bytes(&self.queued.borrow().iter().find(|it| it.task_id == task_id)?.high))
    }

    /// Returns whether the nodes that are split off `node` would get no downlink in this session. It must then
    /// not grow, since each split would lengthen the chain of left links that readers follow.
    pub(super) fn is_blocked(&self, node: &Node) -> bool {
        let (blocked_parents, probe) = (self.blocked_parents.borrow(), Probe::below(&node.high));
        let low = blocked_parents.get(&(node.level + 1)).and_then(|parents| parents.find(probe));
        low.is_some_and(|low| !probe.is_before(low))
    }
}

impl Structure {
    /// Inserts the downlinks of linked, live nodes in the background. With `is_forecast`, readers
    /// find them without.
    pub(super) fn start_downlinks(
        self: &Rc<Self>,
        nodes: Vec<(Guard, Option<Permit>)>,
        is_claimed: bool,
        is_forecast: bool,
    ) {
        let Some(level) = nodes.first().map(|(guard, _)| guard.get_outline().level) else { return };
        let task_id = self.downlinks.task_count.replace(self.downlinks.task_count.get() + 1);
        let create_downlink = |(guard, _permit): (Guard, _)| Downlink {
            pin: guard.pin_node(),
            child: guard.get_image().create_child(guard.get_state().pointer),
            value: self.encode_downlink(&guard),
            level,
            high: copy_bytes(guard.get_outline().high),
            task_id,
            is_claimed,
            _permit,
        };
        self.downlinks.queued.borrow_mut().extend(nodes.into_iter().map(create_downlink));
        let task = self.clone().insert_downlinks(task_id, level, is_forecast);
        self.spawner.spawn(Purpose::Downlink.instrument(task));
    }

    /// Returns the parent of the leaf at `probe`, if it is being copied and `operation_count` operations
    /// should wait for that. Readers pass each leaf without a downlink by a round trip, so a tail that
    /// went on splitting would block the reads of its newest keys.
    pub(crate) fn find_stalled_parent(
        &self,
        probe: Probe<'_>,
        operation_count: usize,
    ) -> Option<NodeId> {
        let leaf_count =
            self.downlinks.queued.borrow().len() + operation_count / OPERATIONS_PER_LEAF;
        let (parent, _) = self.worker.cache.borrow().find_child(0, probe)?.get_source()?;
        let node = parent.pointer.node;
        (leaf_count > MAX_STALLED_LEAVES
            && !self.session.is_writable(node)
            && self.session.has_backup(node))
        .then_some(node)
    }

    async fn insert_downlinks(self: Rc<Self>, task_id: u64, level: u8, is_forecast: bool) {
        // Each queued leaf has a permit, which a split may be about to need.
        if is_forecast
            && self.downlinks.queued.borrow().len() < self.admission.tuning.new_node_count / 2
        {
            self.fabric.sleep(FORECAST_DELAY).await;
        }
        // An inner node is locked until then, so the downlinks of other workers wait for it.
        let _suspension = (level > 0).then(|| self.fabric.suspend_pace());
        while let Some(high) = self.downlinks.find_queued_fence(task_id) {
            let Ok(mut parent) = self.lock_covering_node(level + 1, Probe::below(&high)).await
            else {
                unreachable!("only a leaf can be unresolved")
            };
            if !parent.node.is_frozen {
                self.insert_covered_downlinks(&mut parent).await;
                continue;
            }
            let frozen = parent.node.clone();
            if self.help_merge(parent).await.is_err() {
                let downlinks = self.take_covered_downlinks(&frozen);
                self.abandon_downlinks(&downlinks, &frozen, !self.session.has_all_backups());
                self.finish_downlinks(downlinks);
            }
        }
    }

    /// Removes as many queued children of `parent` as one commit takes, whichever task queued them.
    fn take_covered_downlinks(&self, parent: &Node) -> Vec<Downlink> {
        let mut budget = self.admission.get_load_budget();
        let is_taken = |downlink: &mut Downlink| {
            downlink.level + 1 == parent.level
                && parent.covers(Probe::below(&downlink.high))
                && budget.admit_entry(&downlink.high, &downlink.value)
        };
        self.downlinks.queued.borrow_mut().extract_if(.., is_taken).collect()
    }

    async fn insert_covered_downlinks(self: &Rc<Self>, parent: &mut Guard) {
        let downlinks = self.take_covered_downlinks(&parent.node);
        let is_dense = self.worker.options.loads_densely;
        let (mut hint, mut replaced) = (SplitHint { is_dense, ..SplitHint::default() }, Vec::new());
        for downlink in downlinks.iter().filter(|downlink| !downlink.pin.state.is_frozen.get()) {
            let node = &mut parent.node;
            let index = node.find_child(Probe::below(&downlink.high));
            let current = node.get_child(index);
            if node.get_child_high(index) != &downlink.high[..] {
                node.entries.insert(
                    index + 1,
                    &downlink.high,
                    StoredValue::from_inline(&current.encode()),
                );
                hint.record_insert(index + 1);
            } else if current.pointer == downlink.child.pointer {
                continue;
            } else if !self.session.has_backup(current.pointer.node) {
                // The node that this one replaces cannot be freed.
                self.abandon_downlinks(std::slice::from_ref(downlink), node, true);
                continue;
            } else {
                // Two linked nodes of a level never share a high fence, so the other one has been
                // absorbed. This finishes its merge.
                self.fabric.count_event("post_replaced_merged_node");
                replaced.push(current.pointer);
            }
            node.entries.replace_value(index, StoredValue::from_inline(&downlink.value));
        }
        if !downlinks.is_empty() {
            self.hint_updates.apply_updates(&mut parent.node);
        }
        if !replaced.is_empty() {
            self.allocator.free_nodes(&replaced).await;
        }
        if !downlinks.is_empty()
            && self
                .commit_node(parent, &hint, Priority::Structure, Default::default())
                .await
                .is_err()
        {
            let has_backup = self.session.has_backup(parent.get_state().pointer.node);
            self.abandon_downlinks(&downlinks, &parent.node, !has_backup);
        }
        self.finish_downlinks(downlinks);
    }

    /// Ends the claims and the pins of `downlinks`.
    fn finish_downlinks(&self, downlinks: Vec<Downlink>) {
        for downlink in downlinks.into_iter().filter(|downlink| downlink.is_claimed) {
            // A frozen leaf may have been claimed again for its absorption. Its merge frees it.
            let state = match downlink.pin.state.is_frozen.get() {
                true => NodeState::Claimed(self.session.get_lease_id()),
                false => NodeState::InUse,
            };
            self.allocator.finalize_claim(downlink.child.pointer, state);
        }
        self.downlinks.finished.notify_all();
    }

    /// Records that `parent` has not taken `downlinks`. With `needs_backup`, every later one would fail too.
    fn abandon_downlinks(&self, downlinks: &[Downlink], parent: &Node, needs_backup: bool) {
        self.fabric.count_event("post_abandoned");
        if !self.session.has_all_backups() {
            let mut deferred = self.worker.deferred_downlinks.borrow_mut();
            let free_count = MAX_DEFERRED_COUNT - deferred.len();
            deferred.extend(downlinks.iter().map(|it| it.child.pointer).take(free_count));
        }
        self.downlinks.abandoned_count.update(|count| count + 1);
        if needs_backup || self.downlinks.is_blocked(parent) {
            let mut blocked_parents = self.downlinks.blocked_parents.borrow_mut();
            blocked_parents
                .entry(parent.level)
                .or_default()
                .insert(&parent.high, parent.low.clone());
        }
    }

    /// Returns how many commits of downlinks have failed in this session.
    pub(crate) fn get_abandoned_downlink_count(&self) -> u64 {
        self.downlinks.abandoned_count.get()
    }

    /// Inserts the downlink of a linked, live node if its parent lacks it, and waits for that.
    pub(crate) async fn insert_downlink(self: &Rc<Self>, guard: Guard) {
        let state = guard.get_state().clone();
        self.start_downlinks(vec![(guard, None)], false, false);
        self.downlinks.finished.wait_until(|| !state.is_pinned()).await;
    }
}
