//! The nodes that have shrunk, and wait to be compared with their siblings.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use farleaf_fabric::Notify;

use crate::format::node::Node;
use crate::key::Probe;
use crate::request::Bytes;

/// Requests beyond this many are left to the sweep.
const MAX_QUEUED: usize = 65_536;
pub(crate) const UNDERFULL: f32 = 0.42;
/// A node is compared with its siblings each time its fill falls below one of these.
const FILL_THRESHOLDS: [f32; 5] = [UNDERFULL, 0.3, 0.2, 0.1, f32::MIN_POSITIVE];

#[derive(Default)]
pub(crate) struct CompactionQueue {
    /// By level and high fence.
    nodes: RefCell<BTreeSet<(u8, Bytes)>>,
    running_count: Cell<usize>,
    changed: Notify,
}

impl CompactionQueue {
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

/// Returns whether `node`, which had `initial_count` entries, has shrunk enough to be compacted.
pub(crate) fn has_shrunk(node: &Node, initial_count: usize, max_entries: Option<usize>) -> bool {
    let (count, fill) = (node.entries.len(), node.estimate_fill(max_entries));
    let initial_fill =
        if count == 0 { 1.0 } else { fill * initial_count as f32 / count as f32 * 1.01 };
    let is_crossed = |&threshold: &f32| fill < threshold && threshold <= initial_fill;
    count < initial_count && FILL_THRESHOLDS.iter().any(is_crossed)
}
