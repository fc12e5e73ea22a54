//! Links the current leaves into a tree. A leaf is rewritten only if it is next to a lost range, is
//! frozen, or has lost a value.

use farleaf_membership::{RecoveryError, Survivors};
use farleaf_pool::ChecksumKey;
use farleaf_pool::layout::Pointer;
use futures::future::try_join_all;

use super::inner_levels::{InnerLevel, create_parent};
use super::selection::{Leaf, find_gap};
use super::tables::Tables;
use super::{CONCURRENCY, write_images};
use crate::format::image::{Image, Layout};
use crate::format::node::{Child, Node, ROOT};
use crate::request::{Bytes, Span};

/// The low fence and the pointer of each node of one level, in key order.
pub(super) type Level = Vec<(Bytes, Child)>;

/// Writes the nodes of one level.
pub(super) struct Builder<'a> {
    checksum_key: &'a ChecksumKey,
    tables: &'a mut Tables,
    /// The nodes that are added so far.
    pub(super) level: Level,
    new_images: Vec<(Pointer, Vec<u8>)>,
    /// The nodes that are replaced in place, which links the new ones.
    replaced_images: Vec<(Pointer, Vec<u8>)>,
}

impl<'a> Builder<'a> {
    /// Allocates room for `max_node_count` nodes, so that no resize happens inside a lease.
    pub(super) fn new(
        checksum_key: &'a ChecksumKey,
        tables: &'a mut Tables,
        max_node_count: usize,
    ) -> Self {
        let level = Level::with_capacity(max_node_count);
        Self { checksum_key, tables, level, new_images: Vec::new(), replaced_images: Vec::new() }
    }

    /// Writes the parents of `children`. A level of one node is the root.
    pub(super) async fn write_parents(
        &mut self,
        survivors: &Survivors,
        children: &[(Bytes, Child)],
        plan: &InnerLevel,
    ) -> Result<(), RecoveryError> {
        let pointer = (plan.parents.len() == 1).then_some(ROOT);
        for batch in plan.parents.chunks(CONCURRENCY) {
            for indexes in batch {
                let parent = create_parent(plan.level, children, indexes.clone(), plan.stride);
                self.append_node(parent, None, pointer)?;
            }
            self.write_nodes(survivors).await?;
        }
        Ok(())
    }

    /// Gives each gap between `leaves` an empty leaf. That needs no more nodes than the gaps had.
    pub(super) async fn link_leaves(
        &mut self,
        survivors: &Survivors,
        leaves: &[Leaf],
    ) -> Result<(), RecoveryError> {
        for start in (0..leaves.len()).step_by(CONCURRENCY) {
            let indexes = start..leaves.len().min(start + CONCURRENCY);
            let reads = indexes.clone().map(|index| read_if_changing(survivors, leaves, index));
            for (index, content) in indexes.zip(try_join_all(reads).await?) {
                self.append_gap(find_gap(leaves, index))?;
                let Leaf { child, span, .. } = &leaves[index];
                match content {
                    Some((node, layout)) => {
                        self.append_node(node, layout, Some(child.pointer))?;
                    }
                    None => self.level.push((span.low.clone(), *child)),
                }
            }
            self.write_nodes(survivors).await?;
        }
        self.append_gap(find_gap(leaves, leaves.len()))?;
        self.write_nodes(survivors).await
    }

    fn append_gap(&mut self, gap: Option<Span>) -> Result<(), RecoveryError> {
        let Some(Span { low, high }) = gap else { return Ok(()) };
        self.append_node(Node { low, high, ..Node::default() }, None, None)
    }

    /// Adds `node` to the level, at `pointer` if it has one. If it does not fit, its lower entries
    /// go to new nodes.
    fn append_node(
        &mut self,
        mut node: Node,
        layout: Option<Layout>,
        pointer: Option<Pointer>,
    ) -> Result<(), RecoveryError> {
        node.left = self.level.last().map(|(_, child)| *child);
        let entry_count = node.entries.len();
        let layout = layout.or_else(|| match entry_count {
            0 | 1 => Layout::plan_any_size(&node),
            _ => Layout::plan(&node, None),
        });
        let Some(layout) = layout else {
            assert!(entry_count > 1, "a node with one entry fits");
            let (middle, fence) = (entry_count / 2, node.get_separator(entry_count / 2));
            self.append_node(node.copy_part(0..middle, &node.low, fence), None, None)?;
            return self.append_node(
                node.copy_part(middle..entry_count, fence, &node.high),
                None,
                pointer,
            );
        };
        let (images, pointer) = match pointer {
            Some(pointer) => (&mut self.replaced_images, pointer),
            None => (&mut self.new_images, self.tables.claim_node()?),
        };
        let image = Image::encode(self.checksum_key, pointer, &node, layout);
        self.level.push((node.low, image.create_child(pointer)));
        images.push((pointer, image.bytes));
        Ok(())
    }

    /// Writes the appended nodes in the order of a split: claims, new nodes, links.
    async fn write_nodes(&mut self, survivors: &Survivors) -> Result<(), RecoveryError> {
        self.tables.write_changes(survivors).await?;
        write_images(survivors, &self.new_images).await?;
        write_images(survivors, &std::mem::take(&mut self.replaced_images)).await?;
        self.new_images.drain(..).for_each(|(pointer, _)| self.tables.mark_linked(pointer));
        self.tables.write_changes(survivors).await
    }
}

/// Reads a leaf that the survey has found.
pub(super) async fn read_leaf(
    survivors: &Survivors,
    pointer: Pointer,
) -> Result<(Node, Image), RecoveryError> {
    let image = survivors.read_nodes(pointer.node, 1).await?;
    let checksum_key = &survivors.get_configuration().checksum_key;
    let content = image.and_then(|image| Image::decode_locked(checksum_key, pointer, &image));
    Ok(content.expect("the leaf has not changed since the survey"))
}

/// Returns the new content of the leaf at `index`, unless it stays as it is. It keeps its layout,
/// which may hold more than a new one.
async fn read_if_changing(
    survivors: &Survivors,
    leaves: &[Leaf],
    index: usize,
) -> Result<Option<(Node, Option<Layout>)>, RecoveryError> {
    let leaf = &leaves[index];
    let previous = index.checked_sub(1).map(|previous| &leaves[previous]);
    let is_linked = leaf.left == previous.map(|previous| previous.child.pointer)
        && previous.map_or(leaf.span.low.is_empty(), |it| it.span.high == leaf.span.low);
    if is_linked && !leaf.is_frozen && leaf.references.is_empty() {
        if index.is_multiple_of(CONCURRENCY) {
            // A long run of such leaves would otherwise keep the heartbeats from being sent.
            survivors.read_nodes(leaf.child.pointer.node, 0).await?;
        }
        return Ok(None);
    }
    let (mut node, image) = read_leaf(survivors, leaf.child.pointer).await?;
    node.is_frozen = false;
    for (key, _) in &leaf.references {
        let position = node.entries.search_key(key).expect("the survey found the key here");
        node.entries.remove(position..position + 1);
    }
    let layout = image.reuse_layout(&node);
    Ok(Some((node, layout)))
}
