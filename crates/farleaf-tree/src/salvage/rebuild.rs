//! Links the current leaves into a tree. A leaf is rewritten only if it is next to a lost range, is
//! frozen, or has lost a value.

use farleaf_pool::cluster::{RecoveryError, Survivors};
use farleaf_pool::layout::Pointer;
use futures::future::try_join_all;

use super::survey::{Leaf, list_gaps};
use super::tables::Tables;
use super::{CONCURRENCY, write_images};
use crate::format::image::{Image, Layout};
use crate::format::node::{Child, Node, ROOT};
use crate::request::Bytes;

/// The children of a new inner node, unless fewer fit.
const MAX_CHILD_COUNT: usize = 128;

/// The low fence and the pointer of each node of one level, in key order.
type Level = Vec<(Bytes, Child)>;

struct Builder<'a> {
    survivors: &'a Survivors,
    tables: &'a mut Tables,
    /// The nodes that are added so far to the level in progress.
    level: Level,
    new_images: Vec<(Pointer, Vec<u8>)>,
    /// The nodes that are replaced in place, which links the new ones.
    replaced_images: Vec<(Pointer, Vec<u8>)>,
}

pub(super) async fn rebuild_tree(
    survivors: &Survivors,
    tables: &mut Tables,
    leaves: Vec<Leaf>,
) -> Result<(), RecoveryError> {
    let (level, new_images, replaced_images) = Default::default();
    let mut builder = Builder { survivors, tables, level, new_images, replaced_images };
    builder.link_leaves(&leaves).await?;
    for level in 1.. {
        let children = std::mem::take(&mut builder.level);
        let create_parent = |start: usize| {
            let end = children.len().min(start + MAX_CHILD_COUNT);
            let high = children.get(end).map(|(low, _)| low.clone()).unwrap_or_default();
            let mut node = Node { level, low: children[start].0.clone(), high, ..Node::default() };
            children[start..end].iter().for_each(|it| node.entries.push(&it.0, &it.1.encode()));
            node
        };
        if children.len() <= MAX_CHILD_COUNT && Layout::plan(&create_parent(0), None).is_some() {
            builder.append_node(create_parent(0), Some(ROOT))?;
            break;
        }
        for start in (0..children.len()).step_by(MAX_CHILD_COUNT) {
            builder.append_node(create_parent(start), None)?;
            if builder.new_images.len() >= CONCURRENCY {
                builder.write_nodes().await?;
            }
        }
    }
    builder.write_nodes().await
}

impl Builder<'_> {
    async fn link_leaves(&mut self, leaves: &[Leaf]) -> Result<(), RecoveryError> {
        let mut gaps = list_gaps(leaves).peekable();
        let mut append_gap = |builder: &mut Self, index: usize| {
            let Some((_, gap)) = gaps.next_if(|(next, _)| *next == index) else { return Ok(()) };
            builder.append_node(Node { low: gap.low, high: gap.high, ..Node::default() }, None)
        };
        for start in (0..leaves.len()).step_by(CONCURRENCY) {
            let indexes = start..leaves.len().min(start + CONCURRENCY);
            let reads = indexes.clone().map(|index| self.read_if_changing(leaves, index));
            for (index, node) in indexes.zip(try_join_all(reads).await?) {
                append_gap(self, index)?;
                let Leaf { child, span, .. } = &leaves[index];
                match node {
                    Some(node) => self.append_node(node, Some(child.pointer))?,
                    None => self.level.push((span.low.clone(), *child)),
                }
            }
            self.write_nodes().await?;
        }
        append_gap(self, leaves.len())?;
        // An inner node must not point to a leaf before that is linked.
        self.write_nodes().await
    }

    /// Returns the new content of the leaf at `index`, unless it stays as it is.
    async fn read_if_changing(
        &self,
        leaves: &[Leaf],
        index: usize,
    ) -> Result<Option<Node>, RecoveryError> {
        let leaf = &leaves[index];
        let previous = index.checked_sub(1).map(|previous| &leaves[previous]);
        let is_linked = leaf.left == previous.map(|previous| previous.child.pointer)
            && previous.map_or(leaf.span.low.is_empty(), |it| it.span.high == leaf.span.low);
        if is_linked && !leaf.is_frozen && leaf.references.is_empty() {
            if index.is_multiple_of(CONCURRENCY) {
                // A long run of such leaves would otherwise keep the heartbeats from being sent.
                self.survivors.read_nodes(leaf.child.pointer.node, 0).await?;
            }
            return Ok(None);
        }
        let image = self.survivors.read_nodes(leaf.child.pointer.node, 1).await?;
        let content = image.and_then(|image| Image::decode_locked(leaf.child.pointer, &image));
        let (mut node, _) = content.expect("the leaf has not changed since the survey");
        node.is_frozen = false;
        for (key, _) in &leaf.references {
            let position = node.entries.search_key(key).expect("the survey found the key here");
            node.entries.remove(position..position + 1);
        }
        Ok(Some(node))
    }

    /// Adds `node` to the level, at `pointer` if it has one. If it does not fit, its lower entries
    /// go to new nodes.
    fn append_node(
        &mut self,
        mut node: Node,
        pointer: Option<Pointer>,
    ) -> Result<(), RecoveryError> {
        node.left = self.level.last().map(|(_, child)| *child);
        let entry_count = node.entries.len();
        let layout = match entry_count {
            0 | 1 => Layout::plan_any_size(&node),
            _ => Layout::plan(&node, None),
        };
        let Some(layout) = layout else {
            assert!(entry_count > 1, "a node with one entry fits");
            let (middle, fence) = (entry_count / 2, node.get_separator(entry_count / 2));
            self.append_node(node.copy_part(0..middle, &node.low, fence), None)?;
            return self
                .append_node(node.copy_part(middle..entry_count, fence, &node.high), pointer);
        };
        let (images, pointer) = match pointer {
            Some(pointer) => (&mut self.replaced_images, pointer),
            None => (&mut self.new_images, self.tables.claim_node()?),
        };
        let image = Image::encode(pointer, &node, layout);
        self.level.push((node.low, image.create_child(pointer)));
        images.push((pointer, image.bytes));
        Ok(())
    }

    /// Writes the appended nodes in the order of a split: claims, new nodes, links.
    async fn write_nodes(&mut self) -> Result<(), RecoveryError> {
        self.tables.write_changes(self.survivors).await?;
        write_images(self.survivors, &self.new_images).await?;
        write_images(self.survivors, &std::mem::take(&mut self.replaced_images)).await?;
        self.new_images.drain(..).for_each(|(pointer, _)| self.tables.mark_linked(pointer));
        self.tables.write_changes(self.survivors).await
    }
}
