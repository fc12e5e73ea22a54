//! The choice of nodes to merge.

use std::collections::BTreeSet;
use std::rc::Rc;

use farleaf_pool::wait_for_reply;
use futures::future::join_all;

use crate::context::{Context, deref_to_context};
use crate::format::fill::UNDERFULL;
use crate::format::image::Layout;
use crate::format::node::Node;
use crate::key::Probe;
use crate::request::Bytes;
use crate::structure::{MAX_MARKED_RUN, Separator, Structure};

const MAX_MERGED_FILL: f32 = 0.85;
const MAX_COMPACTORS: usize = 16;

pub(crate) struct Compactor {
    context: Rc<Context>,
    structure: Rc<Structure>,
}

deref_to_context!(Compactor);

impl Compactor {
    pub(crate) fn start(context: Rc<Context>, structure: Rc<Structure>) -> Rc<Self> {
        let compactor = Rc::new(Self { context, structure });
        compactor.spawner.spawn(compactor.clone().drain_queue());
        compactor
    }

    async fn drain_queue(self: Rc<Self>) {
        loop {
            let (level, high) =
                self.structure.locks.compactions.wait_for_node(MAX_COMPACTORS).await;
            let compactor = self.clone();
            self.spawner.spawn(async move {
                compactor.compact_node(level, high).await;
                compactor.structure.locks.compactions.finish_node();
            });
        }
    }

    /// Compares a node with its siblings, and with it every queued child of its parent.
    async fn compact_node(self: &Rc<Self>, level: u8, high: Bytes) {
        let probe = Probe::below(&high);
        if !self.is_closing.get()
            && let Some(parent) = self.structure.read_covering_node(level + 1, probe).await
        {
            let mut highs = self.structure.locks.compactions.take_children(&parent);
            highs.extend(parent.covers(probe).then(|| high.clone()));
            let list_neighbors = |high: &Bytes| {
                let index = parent.find_child(Probe::below(high));
                index.saturating_sub(1)..parent.entries.len().min(index + 2)
            };
            let indexes: BTreeSet<_> = highs.iter().flat_map(list_neighbors).collect();
            self.compact_children(&parent, indexes, |_| false).await;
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
            true => {
                let [low, high] = [parent.entries.get_key(index), parent.get_child_high(index)]
                    .map(Bytes::from_slice);
                (index, Some(Node { low, high, ..Node::default() }))
            }
            false => (index, self.read_child(parent, index).await),
        };
        let children = join_all(indexes.into_iter().map(inspect)).await;
        let mut merged = Vec::<Separator>::new();
        let (mut group_ends, max_entries) = (Vec::new(), self.worker.options.max_node_entries);
        // The last index of the group of children that would become one node, and that node.
        let mut group = None::<(usize, Node)>;
        for (index, child) in children {
            let previous = group.take().filter(|(last_index, _)| last_index + 1 == index);
            let Some(child) = child else { continue };
            self.report_envelopes(&child.entries);
            // A merge must not undo a relocation.
            let is_avoided =
                |index| self.session.is_node_avoided(parent.get_child(index).pointer.node);
            let previous = previous.filter(|(last_index, left)| {
                left.entries.is_empty() || is_avoided(*last_index) || !is_avoided(index)
            });
            let joined = previous.and_then(|(_, left)| join_nodes(left, &child, max_entries));
            if let Some(joined) = &joined {
                merged.push((
                    parent.get_child(index - 1).pointer,
                    Bytes::from_slice(parent.get_child_high(index - 1)),
                ));
                group_ends.extend((joined.estimate_fill(max_entries) < UNDERFULL).then_some(index));
            }
            group = Some((index, joined.unwrap_or(child)));
        }
        let level = parent.level - 1;
        let mut has_merged = false;
        for nodes in merged.chunks(MAX_MARKED_RUN) {
            has_merged |= self.structure.merge_nodes(level, nodes).await;
        }
        // A merged node that is still underfull may fit with a sibling that was not read.
        group_ends.retain(|index| {
            has_merged && !merged.iter().any(|node| node.0 == parent.get_child(*index).pointer)
        });
        group_ends.into_iter().for_each(|index| {
            self.structure
                .locks
                .compactions
                .add_node(level, Bytes::from_slice(parent.get_child_high(index)))
        });
        has_merged
    }

    /// Returns a child, or `None` if it is in use or is not next to the previous child.
    async fn read_child(self: &Rc<Self>, parent: &Node, index: usize) -> Option<Node> {
        let child = Some(parent.get_child(index)).filter(|child| !child.is_marked)?;
        let lock_word = self.session.read_lock_word(child.pointer.node);
        let node =
            self.structure.routes.read_node(child.pointer).await.filter(|node| !node.is_frozen)?;
        // A locked leaf may be one that was just shed and is waiting for its late inserts.
        (wait_for_reply(lock_word).await.get_word(0) == 0).then_some(())?;
        if &node.low[..] > parent.entries.get_key(index) {
            self.fabric.count_event("unposted_node_found");
            let abandoned_count = self.structure.get_abandoned_downlink_count();
            Box::pin(self.structure.repair_tree_node(node.left?.pointer)).await.ok()?;
            // After an abandoned post, the next pass would find the same node and fail again.
            if self.structure.get_abandoned_downlink_count() == abandoned_count {
                self.structure.locks.compactions.add_node(node.level, node.low);
            }
            return None;
        }
        Some(node)
    }
}

/// Returns the node that `left` and `right` would become, if they should be merged. One that would be
/// split again at once would be merged and split for ever, and the fill is only an estimate.
fn join_nodes(left: Node, right: &Node, max_entries: Option<usize>) -> Option<Node> {
    // They were read at different times, so `right` may have absorbed `left` already.
    (left.high == right.low).then_some(())?;
    let fills = [&left, right].map(|node| node.estimate_fill(max_entries));
    let is_empty = left.entries.is_empty();
    let is_worthwhile =
        fills[0].min(fills[1]) < UNDERFULL && fills[0] + fills[1] <= MAX_MERGED_FILL;
    (is_empty || is_worthwhile).then_some(())?;
    let mut joined =
        Node { low: left.low, left: left.left, entries: left.entries, ..right.clone() };
    joined.entries.extend_from(&right.entries, 0..right.entries.len());
    (is_empty || Layout::plan_any_size(&joined).is_some()).then_some(joined)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_leaf(low: &[u8], high: &[u8], keys: &[&[u8]]) -> Node {
        let mut leaf = Node { low: low.into(), high: high.into(), ..Node::default() };
        keys.iter().for_each(|key| leaf.entries.push(key, b"value"));
        leaf
    }

    #[test]
    fn a_node_is_not_joined_with_the_sibling_that_has_absorbed_it() {
        let left = create_leaf(b"a", b"c", &[b"b"]);
        let absorbed = create_leaf(b"a", b"e", &[b"b", b"d"]);
        let joined = join_nodes(left.clone(), &create_leaf(b"c", b"e", &[b"d"]), None);
        assert_eq!(joined.unwrap().entries, absorbed.entries);
        assert!(join_nodes(left, &absorbed, None).is_none());
    }
}
