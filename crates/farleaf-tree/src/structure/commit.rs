//! The commit of a changed node, with its split or the growth of the root.
//!
//! A commit can be cancelled until it has its new nodes. Their shards are writable, since their
//! claims were committed there. So the commit of a writable leaf then waits only for replies.
//!
//! 1. New nodes go to both of their replicas. Nothing points to them yet.
//! 2. The node goes to its backup. No reader sees it there unless the primary is lost.
//! 3. The node goes to its primary, and is visible. The next commit of the node may start as soon as
//!    this is posted, since it follows on both connections.
//! 4. The new nodes get their downlinks. Until then, left links lead to them.

use std::rc::Rc;

use farleaf_fabric::{Link, Permit, SeededBug, Ticket, Timestamp};
use farleaf_pool::table::NodeState;
use farleaf_pool::{NoWritableNode, PendingCommit, Priority, wait_for_reply};

use super::Structure;
use super::merge::Adoption;
use super::overflow::OverflowChanges;
use super::split::{NewNode, Split};
use crate::format::forecast::Forecast;
use crate::format::image::{Difference, Image, Layout};
use crate::format::node::ROOT;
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
    /// Evaluated after the last wait that precedes the writes.
    pub(crate) should_cancel: &'a dyn Fn() -> bool,
}

/// A commit whose last write has been posted. [`Structure::finish_commit`] must follow.
#[must_use]
#[derive(Default)]
pub(crate) struct PostedCommit {
    /// `None` if that write has been executed.
    pub(crate) publication: Option<Ticket>,
    /// The frames that it has waited for, and the one of `publication`.
    pub(crate) frame_count: u32,
    /// The guards keep other tasks out until the commit is published.
    new_nodes: Vec<(Guard, Option<Permit>)>,
    is_root: bool,
    /// The forecast that the commit publishes, which names its new nodes.
    forecast: Option<Forecast>,
    adoptions: Vec<Adoption>,
    /// When the split of a leaf had its new nodes.
    planned_at: Option<Timestamp>,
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
        // The keys of this change have no stamps.
        if !self.fabric.has_bug(SeededBug("bulk-change-keeps-history")) {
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

    /// Runs steps 1 and 2, and posts step 3. After a failure or a cancellation, which returns `None`,
    /// nothing is written and `guard.node` is restored.
    pub(crate) async fn post_commit(
        self: &Rc<Self>,
        guard: &mut Guard,
        mut change: Change<'_>,
    ) -> Result<Option<PostedCommit>, NoWritableNode> {
        let mut commit = PostedCommit::default();
        let difference = match Box::pin(self.encode_node(guard, &mut change, &mut commit)).await {
            Ok(Some(difference)) => difference,
            result => {
                guard.restore_node();
                return result.map(|_| None);
            }
        };
        if guard.node.entries.get_byte_count() > MAX_BUFFER_BYTES {
            guard.node.entries.compact();
        }
        self.post_difference(guard, difference, change.prerequisite, &mut commit).await;
        if let Some(planned_at) = commit.planned_at {
            let write_us = (self.fabric.get_time() - planned_at).as_micros() as u64;
            self.update_statistics(|statistics| statistics.split_write_us += write_us);
        }
        // The next commit may claim the same overflow nodes again.
        if !change.overflow.is_empty() {
            wait_for_write(commit.publication.take()).await;
            self.overflow.finalize_claims(change.overflow, true);
        }
        Ok(Some(commit))
    }

    /// As [`Structure::post_commit`], for a leaf whose image has been edited by `difference`, or has not changed.
    pub(crate) async fn post_edit(
        &self,
        guard: &Guard,
        difference: Option<Difference>,
        prerequisite: Option<Ticket>,
    ) -> PostedCommit {
        let mut commit = PostedCommit::default();
        self.post_difference(guard, difference, prerequisite, &mut commit).await;
        commit
    }

    /// Posts step 2 for the `difference` of the image of `guard`, whose node must be writable.
    #[inline]
    pub(crate) fn replicate_difference(
        &self,
        guard: &Guard,
        difference: &mut Difference,
        prerequisite: Option<Ticket>,
    ) -> PendingCommit {
        if self.fabric.has_bug(SeededBug("keep-moved-blocks")) {
            difference.forget_retirements();
        }
        let [backup, _] = self.session.get_replica_links(guard.get_state().pointer.node);
        self.expedite_if_urgent(guard, backup);
        let patches = difference.list_patches(guard.get_image());
        self.session.start_commit(guard.get_lock(), patches, prerequisite)
    }

    /// Posts step 3 for the same `difference`, and returns the write that makes it visible.
    #[inline]
    pub(crate) fn publish_difference(
        &self,
        guard: &Guard,
        difference: &Difference,
        commit: PendingCommit,
    ) -> Ticket {
        let [_, primary] = self.session.get_replica_links(guard.get_state().pointer.node);
        self.expedite_if_urgent(guard, primary);
        self.update_statistics(|statistics| statistics.commits += 1);
        commit.publish(&self.session, guard.get_lock(), difference.list_patches(guard.get_image()))
    }

    /// Other workers wait for a contended leaf, and readers for a downlink, so those skip the pace.
    #[inline]
    fn expedite_if_urgent(&self, guard: &Guard, link: &Link) {
        if guard.get_outline().level > 0 || guard.get_state().is_cached(self.fabric.get_time()) {
            link.expedite();
        }
    }

    /// Waits until `commit` is published, and starts step 4.
    pub(crate) async fn finish_commit(self: &Rc<Self>, commit: PostedCommit) {
        let PostedCommit { publication, new_nodes, is_root, adoptions, forecast, .. } = commit;
        wait_for_write(publication).await;
        adoptions.into_iter().for_each(|adoption| self.start_adopted_merges(adoption));

        if !is_root {
            return self.start_downlinks(new_nodes, true, forecast.is_some());
        }
        for (guard, _) in new_nodes {
            self.allocator.finalize_claim(guard.get_state().pointer, NodeState::InUse);
        }
    }

    /// Replaces `guard.image` and runs step 1. Returns what to write, or `None` after a cancellation.
    async fn encode_node(
        self: &Rc<Self>,
        guard: &mut Guard,
        change: &mut Change<'_>,
        commit: &mut PostedCommit,
    ) -> Result<Option<Option<Difference>>, NoWritableNode> {
        let pointer = guard.get_state().pointer;
        if !change.overflow.is_empty() {
            self.overflow.claim_unlinked(&mut change.overflow).await?;
        }
        let is_append = change.hint.is_append(&guard.node);
        let plan = self.plan_node(guard, change, commit).await;
        if !matches!(plan, Ok(Some(_))) {
            self.overflow.finalize_claims(std::mem::take(&mut change.overflow), false);
        }
        let Some((layout, new_nodes)) = plan? else { return Ok(None) };
        let Some(layout) = layout else { return Ok(Some(None)) };
        if !new_nodes.is_empty() {
            (commit.is_root, commit.frame_count) = (pointer == ROOT, 1);
            commit.new_nodes = self.write_new_nodes(guard, new_nodes).await;
        }
        for (new, _) in commit.new_nodes.iter().filter(|(new, _)| new.get_outline().level > 0) {
            commit.adoptions.extend(self.adopt_merges(new).await);
        }
        let image = Image::encode(self.session.get_checksum_key(), pointer, &guard.node, layout);
        let difference =
            guard.image.compute_difference(self.session.get_checksum_key(), pointer, &image);
        let old_image = std::mem::replace(&mut guard.image, image);
        self.update_hint(guard, &old_image, is_append, !commit.new_nodes.is_empty());
        Ok(Some(difference))
    }

    /// Splits `guard.node` if it must. Returns its layout, unless nothing may be written, and its new nodes.
    async fn plan_node(
        &self,
        guard: &mut Guard,
        change: &Change<'_>,
        commit: &mut PostedCommit,
    ) -> Result<Option<(Option<Layout>, Vec<NewNode>)>, NoWritableNode> {
        // A wait for the shard would keep the lock for the rest of the session.
        if !self.session.has_backup(guard.get_state().pointer.node) {
            if guard.restore_node() == guard.node {
                return Ok(Some((None, Vec::new())));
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
            split = Some(self.splitter.prepare_split(guard, change.hint, priority).await?);
            commit.planned_at = Some(self.fabric.get_time()).filter(|_| guard.node.level == 0);
            let wait_us = commit.planned_at.map_or(0, |it| (it - started_at).as_micros() as u64);
            self.update_statistics(|statistics| statistics.split_wait_us += wait_us);
        }
        if (change.should_cancel)() {
            self.fabric.count_event("commit_cancelled");
            split.into_iter().for_each(|split| self.splitter.discard_nodes(split.new_nodes));
            return Ok(None);
        }
        let Some(Split { node, layout, new_nodes, forecast }) = split else {
            return Ok(Some((layout, Vec::new())));
        };
        (guard.node, commit.forecast) = (node, forecast);
        guard.update_index();
        Ok(Some((Some(layout), new_nodes)))
    }

    async fn write_new_nodes(
        &self,
        source: &Guard,
        new_nodes: Vec<NewNode>,
    ) -> Vec<(Guard, Option<Permit>)> {
        self.update_statistics(|statistics| statistics.splits += new_nodes.len() as u64);
        let mut guards = Vec::with_capacity(new_nodes.len());
        // A split can leave a tail empty.
        let is_run_end = source.node.is_run_end() || source.node.entries.is_empty();
        for NewNode { spare, node, image, permit } in new_nodes {
            let locked = LockedNode::from_split(spare.lock, node, image);
            self.locks.make_room_for_leaf(spare.pointer, source.get_state());
            let guard = self.locks.add_new_node(spare.pointer, locked).await;
            guard.get_state().inherit_state(source.get_state(), is_run_end, self.fabric.get_time());
            guards.push((guard, permit));
        }
        let images: Vec<_> =
            guards.iter().map(|(new, _)| (new.get_lock(), &new.get_image().bytes[..])).collect();
        self.session.write_unreachable(&images).await;
        guards
    }

    /// Runs step 2 and posts step 3. Without a `difference`, it proves that the lock was held.
    async fn post_difference(
        &self,
        guard: &Guard,
        difference: Option<Difference>,
        prerequisite: Option<Ticket>,
        commit: &mut PostedCommit,
    ) {
        let (session, pointer) = (&self.session, guard.get_state().pointer);
        let Some(mut difference) = difference else {
            session
                .get_replica_links(pointer.node)
                .into_iter()
                .for_each(|link| self.expedite_if_urgent(guard, link));
            session.confirm_lock(guard.get_lock()).await;
            commit.frame_count += 1;
            // Writes that cancel out change no block, but their answers show each other's effects.
            return wait_for_write(prerequisite).await;
        };
        commit.forecast.as_ref().inspect(|forecast| {
            difference.add_forecast(self.session.get_checksum_key(), pointer, forecast)
        });
        session.wait_until_writable(pointer.node).await;
        let pending = self.replicate_difference(guard, &mut difference, prerequisite);
        pending.wait_for_replication().await;
        let publication = self.publish_difference(guard, &difference, pending);
        commit.frame_count += 2;
        if guard.get_outline().level == 0 {
            commit.publication = Some(publication);
        } else {
            wait_for_reply(publication).await;
            self.worker.cache.borrow_mut().insert_written(pointer, &guard.image, &difference);
        }
    }
}

async fn wait_for_write(write: Option<Ticket>) {
    if let Some(ticket) = write {
        wait_for_reply(ticket).await;
    }
}
