//! The nodes that have shrunk, and wait to be compared with their siblings.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use farleaf_fabric::Notify;
use farleaf_pool::layout::NODE_BYTES;

use crate::format::fill::UNDERFULL;
use crate::format::node::Node;
use crate::key::Probe;
use crate::request::Bytes;

/// Requests beyond this many are left to the sweep.
const MAX_QUEUED: usize = 65_536;
/// An underfull node is compared with its siblings about once for each such loss, and when it becomes empty.
const SAMPLE_INTERVAL_BYTES: usize = NODE_BYTES / 12;

#[derive(Default)]
pub(crate) struct CompactionQueue {
    /// By level and high fence.
    nodes: RefCell<BTreeSet<(u8, Bytes)>>,
    running_count: Cell<usize>,
    changed: Notify,
    /// What the commits of this worker have freed since the last sample.
    freed_bytes: Cell<usize>,
}

impl CompactionQueue {
    /// Counts the `freed_bytes` of a node, and returns the fill below which it should be queued. Each worker sees
    /// only some commits of a node, so it samples them by their bytes.
    pub(crate) fn record_shrinkage(&self, freed_bytes: usize, max_entries: Option<usize>) -> f32 {
        let total = self.freed_bytes.get() + freed_bytes;
        let is_sampled = total >= SAMPLE_INTERVAL_BYTES || max_entries.is_some();
        self.freed_bytes.set(if is_sampled { 0 } else { total });
        if is_sampled { UNDERFULL } else { f32::MIN_POSITIVE }
    }

    pub(crate) fn add_node(&self, level: u8, high: Bytes) {
        let mut nodes = self.nodes.borrow_mut();
        if nodes.len() < MAX_QUEUED {
            nodes.insert((level, high));
            self.changed.notify_all();
        }
    }

    /// Removes the first node once fewer than `limit` are being compacted. The caller follows it with
    /// [`CompactionQueue::finish_node`].
    pub(crate) async fn wait_for_node(&self, limit: usize) -> (u8, Bytes) {
        let can_start = || self.running_count.get() < limit && !self.nodes.borrow().is_empty();
        self.changed.wait_until(can_start).await;
        self.running_count.update(|count| count + 1);
        self.nodes.borrow_mut().pop_first().expect("the queue is not empty")
    }

    pub(crate) fn finish_node(&self) {
        self.running_count.update(|count| count - 1);
        self.changed.notify_all();
    }

    /// Removes the children of `parent`, and returns their high fences.
    pub(crate) fn take_children(&self, parent: &Node) -> Vec<Bytes> {
        let (mut nodes, level) = (self.nodes.borrow_mut(), parent.level - 1);
        let candidates = nodes.range((level, parent.low.clone())..).take_while(|(other, high)| {
            *other == level && !Probe::below(high).is_after(&parent.high)
        });
        let mut highs: Vec<_> = candidates.map(|node| node.1.clone()).collect();
        highs.retain(|high| {
            parent.covers(Probe::below(high)) && nodes.remove(&(level, high.clone()))
        });
        highs
    }

    pub(crate) async fn wait_until_idle(&self) {
        let is_idle = || self.running_count.get() == 0 && self.nodes.borrow().is_empty();
        self.changed.wait_until(is_idle).await;
    }
}
