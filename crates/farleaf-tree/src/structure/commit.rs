//! The encoding of the commit of a changed node, with its split or the growth of the root. [`super::publication`]
//! writes it.
//!
//! A commit can be cancelled until it has its new nodes. Their shards are writable, since their
//! claims were committed there. So the commit of a writable leaf then waits only for replies.

use std::rc::Rc;

use farleaf_fabric::{SeededBug, Ticket};
use farleaf_pool::{NoWritableNode, Priority};

use super::Structure;
use super::node_demand::NodeDemand;
use super::overflow::OverflowChanges;
use super::publication::{EncodedCommit, NewNodes, PostedCommit, wait_for_write};
use super::split::{NewNode, Split};
use crate::format::forecast::Forecast;
use crate::format::image::{Image, Layout};
use crate::format::split::SplitHint;
use crate::locks::{Guard, LockedNode};

/// The buffer of a node is compacted when replaced entries have grown it to this size.
const MAX_BUFFER_BYTES: usize = 64 << 10;

/// What a commit knows about the change of its node.
pub(crate) struct Change<'a> {
    pub(crate) hint: &'a SplitHint,
    pub(crate) priority: Priority,
    /// Whether a value was replaced. Even a shorter one can need a split, which must not use the reserve.
    pub(crate) has_overwrite: bool,
    pub(crate) overflow: OverflowChanges,
    /// A write that must have been executed before the change is visible.
    pub(crate) prerequisite: Option<Ticket>,
    /// Evaluated during the wait for nodes, and after the last wait that precedes the writes.
    pub(crate) should_cancel: &'a dyn Fn() -> bool,
}

/// How a changed node is stored.
#[derive(Default)]
struct NodePlan {
    /// `None` if nothing may be written.
    layout: Option<Layout>,
    new_nodes: Vec<NewNode>,
    forecast: Option<Forecast>,
}

impl Structure {
    /// Makes `guard.node` durable and visible. If it is unchanged, this proves that the lock was
    /// held. On failure nothing is written, and `guard.node` is restored.
    pub(crate) async fn commit_node(
        self: &Rc<Self>,
        guard: &mut Guard,
        hint: &SplitHint,
        priority: Priority,
        overflow: OverflowChanges,
    ) -> Result<(), NoWritableNode> {
        // The keys of this change have no stamps. A cut at a given fence changes no key.
        if hint.fence.is_none() && !self.fabric.has_bug(SeededBug("bulk-change-keeps-history")) {
            guard.get_state().history.set(self.locks.order.start_history());
        }
        let (prerequisite, should_cancel) = (None, &|| false);
        let change =
            Change { hint, priority, has_overwrite: false, overflow, prerequisite, should_cancel };
        let commit = Box::pin(self.post_commit(guard, change)).await?;
        self.finish_commit(commit.expect("nothing cancels it")).await;
        Ok(())
    }

    /// Commits a change that adds no entry to the tree, and so may use the reserve of the pool.
    pub(crate) async fn commit_shrunk(
        self: &Rc<Self>,
        guard: &mut Guard,
    ) -> Result<(), NoWritableNode> {
        self.commit_node(guard, &SplitHint::default(), Priority::Structure, Default::default())
            .await
    }

    /// Encodes the commit of `guard.node` and posts its last write. Fails as [`Structure::encode_commit`] does.
    pub(super) async fn post_commit(
        self: &Rc<Self>,
        guard: &mut Guard,
        change: Change<'_>,
    ) -> Result<Option<PostedCommit>, NoWritableNode> {
        let Some(mut commit) = self.encode_commit(guard, change).await? else { return Ok(None) };
        let mut posted = self.write_commit(&mut commit).await;
        if let Some(difference) = commit.get_difference().filter(|_| guard.node.level > 0) {
            wait_for_write(posted.publication.take()).await;
            let pointer = guard.get_state().pointer;
            self.worker.cache.borrow_mut().insert_written(pointer, &guard.image, difference);
        }
        Ok(Some(posted))
    }

    /// Splits `guard.node` if it must, and replaces `guard.image`. After a failure or a cancellation, which returns
    /// `None`, `guard.node` is restored.
    pub(crate) async fn encode_commit(
        self: &Rc<Self>,
        guard: &mut Guard,
        mut change: Change<'_>,
    ) -> Result<Option<EncodedCommit>, NoWritableNode> {
        if !change.overflow.is_empty() {
            let result = Box::pin(self.overflow.claim_unlinked(&mut change.overflow)).await;
            result.inspect_err(|_| drop(guard.restore_node()))?;
        }
        let is_append = change.hint.is_append(&guard.node);
        let plan = match Box::pin(self.plan_node(guard, &change)).await {
            Ok(Some(plan)) => plan,
            result => {
                self.overflow.finalize_claims(change.overflow, false);
                guard.restore_node();
                return result.map(|_| None);
            }
        };
        let new_nodes = self.lock_new_nodes(guard, plan.new_nodes, plan.forecast.is_some()).await;
        let (checksum_key, pointer) = (self.session.get_checksum_key(), guard.get_state().pointer);
        let mut difference = plan.layout.and_then(|layout| {
            let image = Image::encode(checksum_key, pointer, &guard.node, layout);
            let old_image = std::mem::replace(&mut guard.image, image);
            self.update_hint(guard, &old_image, is_append, !new_nodes.guards.is_empty());
            old_image.compute_difference(checksum_key, pointer, &guard.image)
        });
        if let Some((difference, forecast)) = difference.as_mut().zip(plan.forecast) {
            difference.add_forecast(checksum_key, pointer, &forecast);
        }
        if guard.node.entries.get_byte_count() > MAX_BUFFER_BYTES {
            guard.node.entries.compact();
        }
        let mut commit = EncodedCommit::new(guard, difference, change.prerequisite);
        (commit.new_nodes, commit.overflow) = (new_nodes, change.overflow);
        Ok(Some(commit))
    }

    /// Splits `guard.node` if it must. Returns `None` after a cancellation.
    async fn plan_node(
        &self,
        guard: &mut Guard,
        change: &Change<'_>,
    ) -> Result<Option<NodePlan>, NoWritableNode> {
        // A wait for the shard would keep the lock for the rest of the session.
        if !self.session.has_backup(guard.get_state().pointer.node) {
            if guard.restore_node() == guard.node {
                return Ok(Some(NodePlan::default()));
            }
            self.fabric.count_event("commit_refused_without_backup");
            return Err(NoWritableNode);
        }
        farleaf_fabric::prefetch(&guard.image.bytes[..]);
        let has_grown = change.priority != Priority::Structure || change.hint.inserted.is_some();
        let (node, max_entries) = (&guard.node, self.worker.options.max_node_entries);
        let may_reuse = node.level > 0 && max_entries.is_none_or(|max| node.entries.len() <= max);
        let mut layout = may_reuse.then(|| guard.image.reuse_layout(node)).flatten();
        layout = layout.or_else(|| Layout::plan(node, max_entries));
        if layout.is_none() && !has_grown {
            // A node that has not grown is split only if no block size holds it.
            layout = guard
                .image
                .reuse_layout(&guard.node)
                .or_else(|| Layout::plan_any_size(&guard.node));
        }
        let mut split = None;
        if layout.is_none() || change.hint.fence.is_some() {
            if has_grown && self.downlinks.is_blocked(&guard.node) {
                self.fabric.count_event("split_refused");
                return Err(NoWritableNode);
            }
            let priority = if change.has_overwrite { Priority::Growth } else { change.priority };
            let started_at = self.fabric.get_time();
            let demand = NodeDemand { priority, should_cancel: change.should_cancel };
            split = Some(self.splitter.prepare_split(guard, change.hint, demand).await);
            if guard.node.level == 0 {
                let wait_us = (self.fabric.get_time() - started_at).as_micros() as u64;
                self.update_statistics(|statistics| statistics.split_wait_us += wait_us);
            }
        }
        if (change.should_cancel)() {
            self.fabric.count_event("commit_cancelled");
            split
                .into_iter()
                .flatten()
                .for_each(|split| self.splitter.discard_nodes(split.new_nodes));
            return Ok(None);
        }
        let Some(Split { node, layout, new_nodes, forecast }) = split.transpose()? else {
            return Ok(Some(NodePlan { layout, ..NodePlan::default() }));
        };
        guard.node = node;
        guard.update_index();
        Ok(Some(NodePlan { layout: Some(layout), new_nodes, forecast }))
    }

    /// Adds the nodes that are split off `source` to the lock table.
    async fn lock_new_nodes(
        self: &Rc<Self>,
        source: &Guard,
        new_nodes: Vec<NewNode>,
        is_forecast: bool,
    ) -> NewNodes {
        self.update_statistics(|statistics| statistics.splits += new_nodes.len() as u64);
        let (now, is_split) = (self.fabric.get_time(), !new_nodes.is_empty());
        let planned_at = Some(now).filter(|_| is_split && source.node.level == 0);
        let (mut guards, mut adoptions) = (Vec::with_capacity(new_nodes.len()), Vec::new());
        // A split can leave a tail empty.
        let is_run_end = is_split && (source.node.is_run_end() || source.node.entries.is_empty());
        for NewNode { spare, node, image, permit } in new_nodes {
            let locked = LockedNode::from_split(spare.lock, node, image);
            self.locks.make_room_for_leaf(spare.pointer, source.get_state());
            let guard = self.locks.add_new_node(spare.pointer, locked).await;
            guard.get_state().inherit_state(source.get_state(), is_run_end, now);
            if guard.get_outline().level > 0 {
                adoptions.extend(self.adopt_merges(&guard).await);
            }
            guards.push((guard, permit));
        }
        NewNodes { guards, adoptions, is_forecast, planned_at }
    }
}
