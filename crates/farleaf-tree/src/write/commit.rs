//! The commit of a changed node, with its split or the growth of the root.
//!
//! A commit can be cancelled until it has its new nodes. Their shards are writable, since their
//! claims were committed there. So the commit of a writable leaf then waits only for replies.
//!
//! 1. New nodes go to both of their replicas. Nothing points to them yet.
//! 2. The node goes to its backup. No reader sees it there unless the primary is lost.
//! 3. The node goes to its primary, and is visible.
//! 4. The new nodes are posted in their parent. Until then, left links lead to them.

use std::rc::Rc;

use farleaf_fabric::{SeededBug, Ticket};
use farleaf_pool::table::NodeState;
use farleaf_pool::{PoolFull, Priority, SpareNode, wait_for_reply};

use super::held::{Guard, LockedNode};
use crate::entries::{Entries, StoredValue};
use crate::format::image::{Difference, Image, Layout};
use crate::format::node::{Child, Node, ROOT};
use crate::format::split::{SplitHint, split_node};
use crate::tree::Tree;

/// The buffer of a node is compacted when replaced entries have grown it to this size.
const MAX_BUFFER_BYTES: usize = 64 << 10;

const PREFETCHED_ENTRY_COUNT: usize = 160;

/// A node that the commit will link.
struct NewNode {
    spare: SpareNode,
    node: Node,
    image: Image,
}

/// A node after its split, and the nodes that it sheds.
struct Split {
    node: Node,
    layout: Layout,
    new_nodes: Vec<NewNode>,
}

/// The outcome of a commit for which the pool had room.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CommitOutcome {
    Committed,
    /// Nothing was written, and the node is restored.
    Cancelled,
}

impl Tree {
    /// Makes `guard.node` durable and visible. If it is unchanged, this proves that the lock was
    /// held. On failure nothing is written, and `guard.node` is restored.
    pub(super) async fn commit_node(
        self: &Rc<Self>,
        guard: &mut Guard,
        hint: &SplitHint,
        priority: Priority,
    ) -> Result<(), PoolFull> {
        self.commit_node_unless(guard, hint, priority, &|| false).await.map(drop)
    }

    /// As [`Tree::commit_node`], unless `should_cancel` holds once it has its new nodes.
    pub(super) async fn commit_node_unless(
        self: &Rc<Self>,
        guard: &mut Guard,
        hint: &SplitHint,
        priority: Priority,
        should_cancel: &dyn Fn() -> bool,
    ) -> Result<CommitOutcome, PoolFull> {
        let (pointer, max_entries) =
            (guard.get_slot().pointer, self.worker.options.max_node_entries);
        if !self.session.has_backup(pointer.node) {
            return Box::pin(self.commit_without_backup(guard))
                .await
                .map(|()| CommitOutcome::Committed);
        }
        guard.node.entries.prefetch_newest(PREFETCHED_ENTRY_COUNT);
        farleaf_fabric::prefetch(&guard.image.bytes[..]);
        let mut layout = Layout::plan(&guard.node, max_entries);
        if layout.is_none() && priority == Priority::Structure && hint.inserted.is_none() {
            // A node that has not grown is split only if no block size holds it.
            layout = Layout::plan_any_size(&guard.node);
        }
        let (layout, shed) = match layout {
            Some(layout) if !should_cancel() => (layout, Vec::new()),
            Some(_) => return Ok(self.cancel_commit(guard, Vec::new())),
            None => {
                let split = Box::pin(self.prepare_split(guard, hint, priority))
                    .await
                    .inspect_err(|_| _ = guard.restore_node())?;
                if should_cancel() {
                    return Ok(self.cancel_commit(guard, split.new_nodes));
                }
                Box::pin(self.shed_nodes(guard, split)).await
            }
        };
        let mut adoptions = Vec::new();
        for new in shed.iter().filter(|new| new.node.level > 0) {
            adoptions.extend(Box::pin(self.adopt_merges(new)).await);
        }
        let image = Image::encode(pointer, &guard.node, layout);
        let difference = guard.image.compute_difference(pointer, &image);
        guard.image = image;
        self.write_difference(guard, difference).await;
        adoptions.into_iter().for_each(|adoption| self.start_adopted_merges(adoption));
        if pointer == ROOT {
            shed.iter().for_each(|guard| {
                self.allocator.settle(guard.get_slot().pointer, NodeState::InUse)
            });
        } else {
            self.start_posting(&shed, true);
        }
        Ok(CommitOutcome::Committed)
    }

    fn cancel_commit(&self, guard: &mut Guard, new_nodes: Vec<NewNode>) -> CommitOutcome {
        self.fabric.count_event("commit_cancelled");
        self.allocator.return_unused(new_nodes.into_iter().map(|new| new.spare));
        guard.restore_node();
        CommitOutcome::Cancelled
    }

    /// Refuses any change. A wait for the shard would keep the lock for the rest of the session.
    async fn commit_without_backup(&self, guard: &mut Guard) -> Result<(), PoolFull> {
        if guard.restore_node() != guard.node {
            self.fabric.count_event("commit_refused_without_backup");
            return Err(PoolFull);
        }
        self.write_difference(guard, None).await;
        Ok(())
    }

    /// Commits a change that adds no bytes to the node.
    pub(super) async fn commit_shrunk(self: &Rc<Self>, guard: &mut Guard) -> Result<(), PoolFull> {
        self.commit_node(guard, &SplitHint::default(), Priority::Structure).await
    }

    /// Returns what to write for a leaf that has changed only between two keys, if its layout holds.
    pub(super) fn splice_leaf(&self, guard: &mut Guard, keys: [&[u8]; 2]) -> Option<Difference> {
        let pointer = guard.get_slot().pointer;
        let LockedNode { node, image, .. } = &mut **guard;
        let fits = self.worker.options.max_node_entries.is_none_or(|max| node.entries.len() <= max);
        fits.then(|| image.splice(pointer, node, keys))?
    }

    /// Writes the part of `guard.image` that has changed, to the backup and then to the primary.
    pub(super) async fn write_difference(&self, guard: &mut Guard, difference: Option<Difference>) {
        let (pointer, mark) = (guard.get_slot().pointer, self.mailbox.get_pending_mark());
        let Some(mut difference) = difference else {
            self.session.confirm_lock(&guard.lock).await;
            // Writes that cancel out change no block, but their answers show each other's effects.
            return self.wait_for_mark(mark).await;
        };
        if self.fabric.has_bug(SeededBug("keep-moved-blocks")) {
            difference.forget_retirements();
        }
        self.session.wait_until_writable(pointer.node).await;
        wait_for_reply(self.session.replicate(&guard.lock, difference.list_patches(&guard.image)))
            .await;
        self.wait_for_mark(mark).await;
        wait_for_reply(self.session.publish(&guard.lock, difference.list_patches(&guard.image)))
            .await;
        if guard.node.level > 0 {
            self.worker.cache.borrow_mut().insert_written(pointer, &guard.image, &difference);
        }
        if guard.node.entries.get_byte_count() > MAX_BUFFER_BYTES {
            guard.node.entries.compact();
        }
        self.update_statistics(|statistics| statistics.commits += 1);
    }

    /// Waits until `mark` is stored. Until then no effect of a delegated write may be visible, since
    /// its sender runs it again if this worker fails.
    async fn wait_for_mark(&self, mark: Option<Ticket>) {
        if let Some(mark) = mark.filter(|_| !self.fabric.has_bug(SeededBug("publish-before-mark")))
        {
            wait_for_reply(mark).await;
        }
    }

    /// Divides `guard.node` into parts that fit and allocates their nodes. It writes nothing.
    async fn prepare_split(
        self: &Rc<Self>,
        guard: &Guard,
        hint: &SplitHint,
        priority: Priority,
    ) -> Result<Split, PoolFull> {
        let has_grown = priority == Priority::Growth || hint.inserted.is_some();
        if has_grown && self.is_post_blocked(&guard.node) {
            self.fabric.count_event("split_refused");
            return Err(PoolFull);
        }
        let mut new_nodes = Vec::new();
        let result = match guard.get_slot().pointer {
            ROOT => self.grow_root(&guard.node, hint, &mut new_nodes).await,
            _ => self.split_off_lower(&guard.node, hint, priority, &mut new_nodes).await,
        };
        let Ok((node, layout)) = result else {
            self.allocator.return_unused(new_nodes.into_iter().map(|new| new.spare));
            return Err(PoolFull);
        };
        Ok(Split { node, layout, new_nodes })
    }

    /// Writes the new nodes of `split`. Returns the layout of `guard.node` and their guards, which keep
    /// other tasks out until the commit is published.
    async fn shed_nodes(self: &Rc<Self>, guard: &mut Guard, split: Split) -> (Layout, Vec<Guard>) {
        let Split { node, layout, new_nodes } = split;
        guard.node = node;
        self.index_leaf(guard.get_slot(), &guard.node);
        self.update_statistics(|statistics| statistics.splits += new_nodes.len() as u64);
        let mut shed = Vec::with_capacity(new_nodes.len());
        for NewNode { spare, node, image } in new_nodes {
            let slot = self.get_slot(spare.pointer);
            slot.linger_until.set(guard.get_slot().linger_until.get());
            slot.run.replace(guard.get_slot().run.borrow().clone());
            shed.push(self.wait_for_turn(slot).await.attach_lock(LockedNode {
                lock: spare.lock,
                node,
                image,
            }));
        }
        let images: Vec<_> = shed.iter().map(|new| (&new.lock, &new.image.bytes[..])).collect();
        self.session.write_unreachable(&images).await;
        (layout, shed)
    }

    async fn split_off_lower(
        &self,
        node: &Node,
        hint: &SplitHint,
        priority: Priority,
        new_nodes: &mut Vec<NewNode>,
    ) -> Result<(Node, Layout), PoolFull> {
        let mut parts = split_node(node, hint, self.worker.options.max_node_entries);
        let (mut upper, layout) = parts.pop().expect("a split has a part");
        upper.left = self.place_parts(parts, node.left, priority, new_nodes).await?;
        // The link of a node takes the same space whether or not it is set.
        Ok((upper, layout))
    }

    /// Moves all entries of the root down, by as many levels as it takes.
    async fn grow_root(
        &self,
        root: &Node,
        hint: &SplitHint,
        new_nodes: &mut Vec<NewNode>,
    ) -> Result<(Node, Layout), PoolFull> {
        let max_entries = self.worker.options.max_node_entries;
        let (mut root, mut hint) = (root.clone(), hint.clone());
        loop {
            self.fabric.count_event("root_grown");
            let first_index = new_nodes.len();
            self.place_parts(
                split_node(&root, &hint, max_entries),
                None,
                Priority::Structure,
                new_nodes,
            )
            .await?;
            let mut entries = Entries::default();
            for NewNode { spare, node, image } in &new_nodes[first_index..] {
                let child = image.create_child(spare.pointer);
                entries.push_stored(&[], &node.low, StoredValue::from_inline(&child.encode()));
            }
            (root.level, root.entries, hint) = (root.level + 1, entries, SplitHint::default());
            if let Some(layout) = Layout::plan(&root, max_entries) {
                return Ok((root, layout));
            }
        }
    }

    /// Allocates a node for each part and links them. Returns the link to the last one.
    async fn place_parts(
        &self,
        parts: Vec<(Node, Layout)>,
        mut left: Option<Child>,
        priority: Priority,
        new_nodes: &mut Vec<NewNode>,
    ) -> Result<Option<Child>, PoolFull> {
        let spares = self.allocator.allocate(parts.len(), priority).await?;
        for ((mut node, layout), spare) in parts.into_iter().zip(spares) {
            node.left = left.replace(layout.create_child(spare.pointer));
            new_nodes.push(NewNode {
                image: Image::encode(spare.pointer, &node, layout),
                spare,
                node,
            });
        }
        Ok(left)
    }
}
