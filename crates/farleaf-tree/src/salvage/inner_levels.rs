//! Plans the inner levels of a rebuilt tree within the free nodes of the pool.
//!
//! A plan always exists, since a leaf needs no downlink: left links lead to it, and the sweep inserts
//! the downlink once the pool has room.

use std::ops::Range;

use farleaf_pool::layout::NODE_BYTES;

use super::rebuild::Level;
use crate::format::image::Layout;
use crate::format::node::{Child, Node};
use crate::request::Bytes;

/// The children of a new inner node in a pool with room, unless fewer fit.
const PREFERRED_CHILD_COUNT: usize = 128;
/// No node holds more children, since each pointer takes 8 bytes.
const MAX_CHILD_COUNT: usize = NODE_BYTES / 8;

/// The nodes of one inner level.
pub(super) struct InnerLevel {
    pub(super) level: u8,
    /// One in this many nodes of the level below gets a downlink.
    pub(super) stride: usize,
    /// For each node, the indexes of the nodes below it.
    pub(super) parents: Vec<Range<usize>>,
}

/// Returns the levels above `leaves`, of which the last is the root. They take at most `free_count` nodes.
pub(super) fn plan_inner_levels(leaves: &[(Bytes, Child)], free_count: usize) -> Vec<InnerLevel> {
    let preferred = (PREFERRED_CHILD_COUNT, 1, free_count / 2);
    let dense = (0..usize::BITS).map(|shift| (MAX_CHILD_COUNT, 1 << shift, free_count));
    let try_plan = |(max_child_count, stride, max_node_count)| {
        let levels = plan_levels(leaves, max_child_count, stride);
        // The root has its node already.
        let node_count = levels.iter().map(|level| level.parents.len()).sum::<usize>() - 1;
        (node_count <= max_node_count).then_some(levels)
    };
    [preferred].into_iter().chain(dense).find_map(try_plan).expect("the root alone needs no node")
}

fn plan_levels(
    leaves: &[(Bytes, Child)],
    max_child_count: usize,
    stride: usize,
) -> Vec<InnerLevel> {
    let mut levels = vec![plan_level(1, leaves, max_child_count, stride)];
    let mut children: Option<Level> = None;
    while let Some(top) = levels.last().filter(|top| top.parents.len() > 1) {
        // Only the fences decide what fits, so the first child stands for each planned node.
        let below = children.as_deref().unwrap_or(leaves);
        let nodes = top.parents.iter().map(|indexes| below[indexes.start].clone()).collect();
        levels.push(plan_level(top.level + 1, children.insert(nodes), max_child_count, 1));
    }
    levels
}

fn plan_level(
    level: u8,
    children: &[(Bytes, Child)],
    max_child_count: usize,
    stride: usize,
) -> InnerLevel {
    let (mut parents, mut start) = (Vec::new(), 0);
    while start < children.len() {
        let get_indexes = |count: usize| start..children.len().min(start + count * stride);
        let fits = |count| {
            Layout::plan(&create_parent(level, children, get_indexes(count), stride), None)
                .is_some()
        };
        // A binary search that tries `max_child_count` first.
        let (mut fitting_count, mut excessive_count) = (1, max_child_count + 1);
        let mut count = max_child_count;
        while count > fitting_count {
            *(if fits(count) { &mut fitting_count } else { &mut excessive_count }) = count;
            count = fitting_count.midpoint(excessive_count);
        }
        let indexes = get_indexes(fitting_count);
        start = indexes.end;
        parents.push(indexes);
    }
    InnerLevel { level, stride, parents }
}

/// Returns the parent of the nodes at `indexes` of `children`, with a downlink to the last of every `stride`.
pub(super) fn create_parent(
    level: u8,
    children: &[(Bytes, Child)],
    indexes: Range<usize>,
    stride: usize,
) -> Node {
    let high = children.get(indexes.end).map(|(low, _)| low.clone()).unwrap_or_default();
    let mut node = Node { level, low: children[indexes.start].0.clone(), high, ..Node::default() };
    for run in children[indexes].chunks(stride) {
        node.entries.push(&run[0].0, &run[run.len() - 1].1.encode());
    }
    node
}

#[cfg(test)]
mod tests {
    use farleaf_pool::layout::{NodeId, Pointer};

    use super::*;

    #[test]
    fn a_plan_covers_every_leaf_within_any_number_of_free_nodes() {
        let create_leaf = |index: u32| {
            let mut low = [&index.to_be_bytes()[..], &[index as u8; 200]].concat();
            low.truncate(if index == 0 { 0 } else { low.len() });
            let pointer = Pointer { node: NodeId(index + 2), generation: 1 };
            (Bytes::from_slice(&low), Child::new(pointer, None))
        };
        let leaves: Level = (0..2000).map(create_leaf).collect();
        let mut strides = Vec::new();
        for free_count in [1000, 100, 10, 1, 0] {
            let levels = plan_inner_levels(&leaves, free_count);
            let mut child_count = leaves.len();
            for InnerLevel { parents, .. } in &levels {
                assert!(parents.iter().cloned().flatten().eq(0..child_count));
                child_count = parents.len();
            }
            assert_eq!(child_count, 1);
            assert!(levels.iter().map(|it| it.parents.len()).sum::<usize>() <= free_count + 1);
            strides.push(levels[0].stride);
        }
        assert!(strides.is_sorted() && strides[0] == 1 && strides[1] > 1, "{strides:?}");
    }
}
