//! Merging nodes into their right siblings. A merge holds one lock at a time and is never aborted.
//!
//! 1. *Mark* the node in its parent. It must not be the last child.
//! 2. *Freeze* the node.
//! 3. *Absorb* it: its right sibling takes its entries, its low fence and its left link.
//! 4. Free it.
//! 5. Remove it from the parent.
//!
//! A leaf with entries is claimed before step 3, and its sibling stays locked until it is free. So its entries are
//! current until the lease that has claimed it loses a lock, which a recovery relies on. An empty leaf has nothing
//! to recover, and is absorbed without those two commits.
//!
//! Each step checks whether it is still needed, so any number of workers can run a merge.
//!
//! The merger records an intent on the parent, so that its recoverer finds the marks. A worker that
//! moves marks to another node, by a split or a merge of the parent, *adopts* their merges.

use std::rc::Rc;

use farleaf_fabric::SeededBug;
use farleaf_pool::layout::{NODE_BYTES, Pointer};
use farleaf_pool::table::NodeState;
use farleaf_pool::{Intent, NoWritableNode, Priority, wait_for_reply};
use futures::future::join_all;

use crate::entries::{Entries, StoredValue};
use crate::format::node::{Child, Node, ROOT};
use crate::format::split::SplitHint;
use crate::locks::Guard;

use super::commit::Change;
use super::{BlockedNode, Structure};
use crate::key::Probe;
use crate::request::Bytes;

/// A parent is never cut after a marked child, so a run of marked children must fit in one node.
pub(crate) const MAX_MARKED_RUN: usize = 64;
const MAX_MARKED_RUN_BYTES: usize = 1536;

/// A child and its high fence.
pub(crate) type Separator = (Pointer, Bytes);

/// The marked children that a commit moves to a node, and the intent on that node.
pub(crate) struct Adoption {
    _intent: Intent,
    level: u8,
    marked: Vec<Separator>,
}

impl Structure {
    /// Records an intent on `parent` if it has marked children. It precedes the commit that moves
    /// them there, and [`Structure::start_adopted_merges`] follows that commit.
    pub(crate) async fn adopt_merges(&self, parent: &Guard) -> Option<Adoption> {
        let level = parent.node.level.checked_sub(1)?;
        let marked =
            Some(list_marked_children(&parent.node)).filter(|marked| !marked.is_empty())?;
        let _intent = self.session.record_intent(parent.get_state().pointer).await;
        Some(Adoption { _intent, level, marked })
    }

    pub(crate) fn start_adopted_merges(self: &Rc<Self>, adoption: Adoption) {
        self.fabric.count_event("merge_adopted");
        let structure = self.clone();
        self.spawner.spawn(async move {
            _ = structure.finish_merges(adoption.level, &adoption.marked).await;
            drop(adoption);
        });
    }

    /// Merges each of `nodes`, which are at `level` and in key order, into its right sibling. It
    /// skips those that have changed their parent. Returns whether it merged any.
    pub(crate) async fn merge_nodes(self: &Rc<Self>, level: u8, nodes: &[Separator]) -> bool {
        let is_allowed = !self.session.may_need_unlinked_nodes();
        let Some((_, first_high)) = nodes.first().filter(|_| is_allowed) else { return false };
        let Ok(mut parent) = self.acquire_node(level + 1, Probe::below(first_high)).await else {
            return false;
        };
        let marked: Vec<Separator> =
            nodes.iter().filter(|node| mark_child(&mut parent.node, node)).cloned().collect();
        if marked.is_empty() {
            return false;
        }
        let _intent = self.session.record_intent(parent.get_state().pointer).await;
        if self.commit_merge_step(&mut parent).await.is_err() {
            return false;
        }
        drop(parent);
        self.fabric.count_event("merge_marked");
        self.finish_merges(level, &marked).await.is_ok()
    }

    /// Runs steps 2 to 5 for marked nodes at `level`, in key order.
    pub(crate) async fn finish_merges(
        self: &Rc<Self>,
        level: u8,
        marked: &[Separator],
    ) -> Result<(), NoWritableNode> {
        let frozen = join_all(marked.iter().map(|&(pointer, _)| self.freeze_node(pointer))).await;
        let frozen = frozen.into_iter().collect::<Result<Vec<_>, _>>()?;
        self.absorb_nodes(frozen.into_iter().flatten().collect()).await?;
        if self.session.may_need_unlinked_nodes() {
            return Err(NoWritableNode);
        }
        self.allocator.free_nodes(&marked.iter().map(|node| node.0).collect::<Vec<_>>()).await;
        let mut remaining = marked;
        while let Some((_, high)) = remaining.last() {
            let mut parent = self.acquire_node(level + 1, Probe::below(high)).await?;
            while let Some((node, rest)) = remaining.split_last()
                && parent.node.covers(Probe::below(&node.1))
            {
                if let Some(index) = find_separator(&parent.node, node) {
                    let right = parent.node.entries.get_value(index + 1).to_vec();
                    parent.node.entries.replace_value(index, StoredValue::from_inline(&right));
                    parent.node.entries.remove(index + 1..index + 2);
                }
                remaining = rest;
            }
            self.commit_merge_step(&mut parent).await?;
            parent.get_state().freed_bytes.set(NODE_BYTES);
        }
        Ok(())
    }

    async fn commit_merge_step(self: &Rc<Self>, guard: &mut Guard) -> Result<(), NoWritableNode> {
        self.commit_shrunk(guard).await?;
        self.merge_commit_count.update(|count| count + 1);
        Ok(())
    }

    /// Commits `right`, which has taken the entries of `leaves`, and frees those before any other write can
    /// reach their keys.
    async fn commit_absorbed_leaves(
        self: &Rc<Self>,
        right: &mut Guard,
        leaves: &[Pointer],
    ) -> Result<(), NoWritableNode> {
        let mut pointers = leaves.iter().copied().chain([right.get_state().pointer]);
        if !pointers.all(|pointer| self.session.has_backup(pointer.node)) {
            right.restore_node();
            return Err(NoWritableNode);
        }
        self.allocator.claim_linked(leaves).await;
        right.get_state().history.set(self.locks.order.start_history());
        let change = Change {
            hint: &SplitHint::default(),
            priority: Priority::Structure,
            has_overwrite: false,
            overflow: Default::default(),
            prerequisite: None,
            should_cancel: &|| false,
        };
        let result = Box::pin(self.post_commit(right, change)).await;
        let state = if result.is_ok() { NodeState::Free } else { NodeState::InUse };
        let finalize_claims =
            || leaves.iter().for_each(|&it| self.allocator.finalize_claim(it, state));
        let mut commit = result.inspect_err(|_| finalize_claims())?.expect("nothing cancels it");
        if let Some(publication) = commit.publication.take() {
            wait_for_reply(publication).await;
        }
        // The commit keeps its new nodes locked too.
        self.allocator.free_nodes(leaves).await;
        finalize_claims();
        self.finish_commit(commit).await;
        self.merge_commit_count.update(|count| count + 1);
        Ok(())
    }

    /// Freezes a marked node and returns it, unless it has been reused.
    async fn freeze_node(
        self: &Rc<Self>,
        pointer: Pointer,
    ) -> Result<Option<(Pointer, Node)>, NoWritableNode> {
        let _permit = self.admission.freeze_permits.acquire(1).await;
        let Some(mut guard) = self.lock_node(pointer).await else {
            // An unresolved leaf has not been freed, and one of another generation looks the same.
            let is_blocked = self.session.is_unresolved(pointer.node)
                && self.allocator.check_allocated(pointer).await;
            return if is_blocked { Err(NoWritableNode) } else { Ok(None) };
        };
        if self.fabric.has_bug(SeededBug("absorb-without-freeze")) {
            return Ok(Some((pointer, guard.node.clone())));
        }
        guard.node.is_frozen = true;
        guard.update_index();
        self.commit_merge_step(&mut guard).await?;
        assert!(guard.node.is_frozen, "a freeze adds no bytes, so it does not split its node");
        Ok(Some((pointer, guard.node.clone())))
    }

    /// Finishes the split that created the node at `pointer`, its own merge, and the merges of its
    /// children. Returns whether it is linked.
    pub(crate) async fn repair_tree_node(
        self: &Rc<Self>,
        pointer: Pointer,
    ) -> Result<bool, BlockedNode> {
        let Some(Node { level, high, .. }) = self.read_locked_node(pointer).await else {
            return Ok(false);
        };
        let probe = Probe::below(&high);
        // A node that the growth of the root never linked may be above the root.
        let Some(route) = self.routes.descend(level, probe, true, &mut 0).await else {
            return Ok(false);
        };
        // This absorbs the node if it is frozen. A node that the search misses is never linked later.
        let live = self.acquire_node(level, probe).await?;
        if live.get_state().pointer != pointer {
            return Ok(false);
        }
        let marked = if level > 0 { list_marked_children(&live.node) } else { Vec::new() };
        // The node would stay locked during the wait for its parent, and block the downlinks of its children.
        if pointer == ROOT || (route.child.pointer == pointer && !route.child.is_marked) {
            drop(live);
        } else {
            self.fabric.count_event("linked_node_repaired");
            self.insert_downlink(live).await;
        }
        if !marked.is_empty() {
            self.fabric.count_event("merge_recovered");
            _ = self.finish_merges(level - 1, &marked).await;
        }
        Ok(true)
    }

    /// Runs step 3 for a frozen node that is in the way. The rest is left to its merger or the sweep.
    pub(crate) async fn help_merge(self: &Rc<Self>, guard: Guard) -> Result<(), NoWritableNode> {
        self.fabric.count_event("merge_helped");
        let frozen = (guard.get_state().pointer, guard.node.clone());
        guard.unlock();
        let result = Box::pin(self.absorb_nodes(vec![frozen])).await;
        if result.is_err() {
            self.session.back_off(u32::MAX).await;
        }
        result
    }

    /// Absorbs frozen nodes of one level, in key order. Adjacent ones take a single commit.
    async fn absorb_nodes(
        self: &Rc<Self>,
        mut frozen: Vec<(Pointer, Node)>,
    ) -> Result<(), NoWritableNode> {
        while let Some((pointer, last)) = frozen.last() {
            let mut right = self.lock_covering_node(last.level, Probe::at(&last.high)).await?;
            if right.node.is_frozen {
                // Its own absorption comes first. Recursion would be as deep as the run is long.
                frozen.push((right.get_state().pointer, right.node.clone()));
                right.unlock();
                continue;
            }
            if right.node.left.map(|left| left.pointer) != Some(*pointer) {
                frozen.pop();
                continue;
            }
            let (mut absorbed, mut leaves) = (Vec::new(), Vec::new());
            while let Some((pointer, node)) = frozen
                .pop_if(|(pointer, _)| right.node.left.is_some_and(|left| left.pointer == *pointer))
            {
                (right.node.low, right.node.left) = (node.low.clone(), node.left);
                leaves.extend((node.level == 0 && !node.entries.is_empty()).then_some(pointer));
                absorbed.push(node);
            }
            let mut entries = Entries::default();
            for node in absorbed.iter().rev().chain([&right.node]) {
                entries.extend_from(&node.entries, 0..node.entries.len());
            }
            right.node.entries = entries;
            if !leaves.is_empty() {
                right.node.revise_geometry();
            }
            let adoption = self.adopt_merges(&right).await;
            match leaves.is_empty() {
                true => self.commit_merge_step(&mut right).await?,
                false => self.commit_absorbed_leaves(&mut right, &leaves).await?,
            }
            adoption.into_iter().for_each(|adoption| self.start_adopted_merges(adoption));
            right.update_index();
            self.update_statistics(|statistics| statistics.merges += absorbed.len() as u64);
            // The last child of each absorbed node now has a right sibling in the same parent.
            for node in absorbed.into_iter().filter(|node| node.level > 0) {
                self.locks.compactions.add_node(node.level - 1, node.high);
            }
        }
        Ok(())
    }
}

/// Returns the index of `child` in `parent`, if it has that high fence and is not the last child.
fn find_separator(parent: &Node, (child, high): &Separator) -> Option<usize> {
    let index = parent.find_child(Probe::below(high));
    (index + 1 < parent.entries.len()
        && parent.get_child(index).pointer == *child
        && parent.get_child_high(index) == &high[..])
        .then_some(index)
}

/// Marks a child, unless it is marked already or the run of marked children would get too long.
fn mark_child(parent: &mut Node, separator: &Separator) -> bool {
    let Some(index) = find_separator(parent, separator) else { return false };
    let is_marked = |index: &usize| parent.get_child(*index).is_marked;
    let start = index - (0..index).rev().take_while(is_marked).count();
    let end = index + 1 + (index + 1..parent.entries.len()).take_while(is_marked).count();
    let run_bytes: usize =
        (start..end).map(|index| parent.entries.get_key_and_value(index).len() + 2).sum();
    if is_marked(&index) || end - start > MAX_MARKED_RUN || run_bytes > MAX_MARKED_RUN_BYTES {
        return false;
    }
    let child = parent.get_child(index);
    parent.set_child(index, Child { is_marked: true, ..child });
    true
}

/// Returns the marked children of `parent`.
pub(crate) fn list_marked_children(parent: &Node) -> Vec<Separator> {
    let marked = (0..parent.entries.len()).filter(|&index| parent.get_child(index).is_marked);
    marked
        .map(|index| {
            (parent.get_child(index).pointer, Bytes::from_slice(parent.get_child_high(index)))
        })
        .collect()
}
