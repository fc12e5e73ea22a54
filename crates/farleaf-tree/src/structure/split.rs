//! Dividing a node that has overflowed, and allocating the nodes of its parts. Nothing is written.

use std::rc::Rc;

use farleaf_fabric::{Permit, SeededBug, Semaphore};
use farleaf_pool::{Allocator, NoWritableNode, Priority, SpareNode};

use super::forecaster::{Forecaster, PlannedNode, PlannedSplit};
use super::node_demand::NodeDemand;
use crate::admission::Admission;
use crate::context::{Context, deref_to_context};
use crate::entries::{Entries, StoredValue};
use crate::format::forecast::Forecast;
use crate::format::image::{Image, Layout};
use crate::format::node::{Child, Node, ROOT};
use crate::format::spacing::Spacing;
use crate::format::split::{
    LeafCapacity, LowerPart, Parts, SplitHint, split_at_fences, split_node,
};
use crate::locks::Guard;

/// A node that a commit will link.
pub(super) struct NewNode {
    pub(super) spare: SpareNode,
    /// A leaf is without its entries.
    pub(super) node: Node,
    pub(super) image: Image,
    /// The permit of a leaf, which lasts until it has its downlink.
    pub(super) permit: Option<Permit>,
}

/// A node after its split, and the nodes that are split off it.
pub(super) struct Split {
    pub(super) node: Node,
    pub(super) layout: Layout,
    pub(super) new_nodes: Vec<NewNode>,
    pub(super) forecast: Option<Forecast>,
}

pub(super) struct Splitter {
    context: Rc<Context>,
    allocator: Rc<Allocator>,
    node_permits: Rc<Semaphore>,
    pub(super) forecaster: Rc<Forecaster>,
}

deref_to_context!(Splitter);

impl Splitter {
    pub(super) fn new(
        context: Rc<Context>,
        allocator: Rc<Allocator>,
        admission: &Admission,
    ) -> Self {
        let forecaster = Forecaster::new(context.clone(), allocator.clone(), &admission.tuning);
        Self { context, allocator, node_permits: admission.node_permits.clone(), forecaster }
    }

    pub(super) async fn prepare_split(
        &self,
        guard: &Guard,
        hint: &SplitHint,
        demand: NodeDemand<'_>,
    ) -> Result<Split, NoWritableNode> {
        let (mut new_nodes, mut forecast) = (Vec::new(), None);
        let result = match guard.get_state().pointer {
            ROOT => self.grow_root(&guard.node, hint, &mut new_nodes).await,
            _ => {
                let mut split = self.divide_node(guard, hint, demand).await;
                forecast = split.forecast.take();
                self.split_off_lower(guard.node.left, split, demand, &mut new_nodes).await
            }
        };
        let Ok((node, layout)) = result else {
            self.discard_nodes(new_nodes);
            return Err(NoWritableNode);
        };
        Ok(Split { node, layout, new_nodes, forecast })
    }

    /// Frees the new nodes of a split that is not committed.
    pub(super) fn discard_nodes(&self, new_nodes: Vec<NewNode>) {
        self.allocator.return_unused(new_nodes.into_iter().map(|new| new.spare));
    }

    /// Cuts a tail by its plan, if it has one, and any other node by its entries.
    async fn divide_node(
        &self,
        guard: &Guard,
        hint: &SplitHint,
        demand: NodeDemand<'_>,
    ) -> PlannedSplit {
        let (state, node) = (guard.get_state(), &guard.node);
        let is_tail =
            state.is_tail() && hint.inserted.is_some() && !hint.is_load && node.is_run_end();
        let range = state.hot_range.borrow().clone().filter(|_| is_tail);
        if let Some(range) = range
            && let Some(split) = self.forecaster.plan_split(&range, node, demand).await
        {
            return split;
        }
        let max_entries = self.worker.options.max_node_entries;
        let parts = match &hint.fence {
            Some(fence) => {
                let geometry = node.geometry.unwrap_or_else(|| {
                    LeafCapacity::measure(node, Spacing::Even, max_entries).geometry
                });
                split_at_fences(node, std::slice::from_ref(fence), geometry, max_entries)
            }
            None => Parts::encode(split_node(node, hint, max_entries)),
        };
        PlannedSplit { parts, nodes: Vec::new(), forecast: None }
    }

    async fn split_off_lower(
        &self,
        left: Option<Child>,
        PlannedSplit { parts, nodes, .. }: PlannedSplit,
        demand: NodeDemand<'_>,
        new_nodes: &mut Vec<NewNode>,
    ) -> Result<(Node, Layout), NoWritableNode> {
        let (mut upper, layout) = parts.upper;
        upper.left = self.place_parts(parts.lower, nodes, left, demand, new_nodes).await?;
        // The link of a node takes the same space whether or not it is set.
        Ok((upper, layout))
    }

    /// Moves all entries of the root down, by as many levels as it takes.
    async fn grow_root(
        &self,
        root: &Node,
        hint: &SplitHint,
        new_nodes: &mut Vec<NewNode>,
    ) -> Result<(Node, Layout), NoWritableNode> {
        let max_entries = self.worker.options.max_node_entries;
        let (mut root, mut hint) = (root.clone(), hint.clone());
        loop {
            self.fabric.count_event("root_grown");
            let (first_index, parts) = (new_nodes.len(), split_node(&root, &hint, max_entries));
            let parts = parts.into_iter().map(LowerPart::encode).collect();
            let demand = NodeDemand { priority: Priority::Structure, should_cancel: &|| false };
            self.place_parts(parts, Vec::new(), None, demand, new_nodes).await?;
            let mut entries = Entries::default();
            for NewNode { spare, node, image, .. } in &new_nodes[first_index..] {
                let child = image.create_child(spare.pointer);
                entries.push_stored(&[], &node.low, StoredValue::from_inline(&child.encode()));
            }
            (root.level, root.entries, hint) = (root.level + 1, entries, SplitHint::default());
            if let Some(layout) = Layout::plan(&root, max_entries) {
                return Ok((root, layout));
            }
        }
    }

    /// Returns `permit_count` permits and `node_count` nodes. The splits of other leaves queue behind those permits.
    async fn acquire_nodes(
        &self,
        permit_count: usize,
        node_count: usize,
        demand: NodeDemand<'_>,
    ) -> Result<(Option<Permit>, Vec<SpareNode>), NoWritableNode> {
        let acquisition = async {
            let permits = match permit_count {
                0 => None,
                _ => Some(self.node_permits.acquire(permit_count).await),
            };
            match node_count {
                0 => Ok((permits, Vec::new())),
                _ => Ok((permits, self.allocator.allocate(node_count, demand.priority).await?)),
            }
        };
        demand.run_until_cancelled(&self.fabric, acquisition).await.unwrap_or(Err(NoWritableNode))
    }

    /// Allocates a node for each part that has none in `planned`, and links them. Returns the link to the last one.
    async fn place_parts(
        &self,
        parts: Vec<LowerPart>,
        planned: Vec<PlannedNode>,
        mut left: Option<Child>,
        demand: NodeDemand<'_>,
        new_nodes: &mut Vec<NewNode>,
    ) -> Result<Option<Child>, NoWritableNode> {
        let permit_count = match parts.first().map(|part| part.node.level) {
            Some(0) => parts.len() - planned.iter().filter(|it| it.permit.is_some()).count(),
            _ => 0,
        };
        let acquired = self.acquire_nodes(permit_count, parts.len() - planned.len(), demand).await;
        let Ok((mut permits, allocated)) = acquired else {
            self.allocator.return_unused(planned.into_iter().map(|it| it.spare));
            return Err(NoWritableNode);
        };
        let mut allocated = allocated.into_iter();
        if self.fabric.has_bug(SeededBug("reverse-new-nodes")) {
            allocated.as_mut_slice().reverse();
        }
        let mut planned = planned.into_iter().peekable();
        new_nodes.reserve(parts.len());
        let mut parts = parts.into_iter();
        while let Some(LowerPart { mut node, image }) = parts.next() {
            parts.as_slice().first().inspect(|next| next.image.prefetch_bytes());
            // A span that has overflowed has several leaves. The planned node is the highest, which the tail links.
            let (spare, permit) = match planned.next_if(|it| it.high == node.high) {
                Some(PlannedNode { spare, permit, .. }) => (spare, permit),
                None => (allocated.next().expect("each planned node has a part"), None),
            };
            node.left = left;
            let image = image.seal(self.session.get_checksum_key(), spare.pointer, &node);
            left = Some(image.create_child(spare.pointer));
            let permit = permit.or_else(|| Some(permits.as_mut()?.split_off(1)));
            new_nodes.push(NewNode { spare, node, image, permit });
        }
        Ok(left)
    }
}
