//! Writes of values to overflow nodes, and the commit of a leaf that links or unlinks them.

use std::rc::Rc;

use farleaf_pool::layout::Pointer;
use farleaf_pool::table::NodeState;
use farleaf_pool::{PoolFull, Priority};

use super::commit::CommitOutcome;
use super::held::Guard;
use crate::entries::StoredValue;
use crate::format::overflow::{
    decode_reference, encode_node, encode_reference, get_chunk_capacity,
};
use crate::format::split::SplitHint;
use crate::tree::Tree;

/// The overflow nodes that one commit of a leaf links and unlinks.
#[derive(Default)]
pub(super) struct OverflowChanges {
    linked: Vec<Pointer>,
    unlinked: Vec<Pointer>,
}

impl OverflowChanges {
    pub(super) fn is_empty(&self) -> bool {
        self.linked.is_empty() && self.unlinked.is_empty()
    }

    #[inline]
    pub(super) fn unlink_value(&mut self, value: Option<StoredValue<'_>>) {
        if let Some(value) = value.filter(|value| value.is_reference) {
            self.unlinked.extend(decode_reference(value.bytes).1);
        }
    }
}

impl Tree {
    /// Reads the value of a reference in a locked leaf. That fails only if the lock has been lost,
    /// in which case the session is about to end.
    pub(super) async fn read_locked_overflow(&self, key: &[u8], reference: &[u8]) -> Vec<u8> {
        match self.routes.read_overflow(key, reference).await {
            Some(value) => value,
            None => std::future::pending().await,
        }
    }

    /// Writes `value` to new overflow nodes and returns the reference to them.
    pub(super) async fn write_overflow(
        &self,
        key: &[u8],
        value: &[u8],
        changes: &mut OverflowChanges,
    ) -> Result<Vec<u8>, PoolFull> {
        let chunks = value.chunks(get_chunk_capacity(key));
        let spares = self.allocator.allocate(chunks.len(), Priority::Growth).await?;
        let images: Vec<_> = spares
            .iter()
            .zip(chunks)
            .map(|(spare, chunk)| encode_node(spare.pointer, key, chunk))
            .collect();
        let writes: Vec<_> =
            spares.iter().zip(&images).map(|(spare, image)| (&spare.lock, &image[..])).collect();
        self.session.write_unreachable(&writes).await;
        let pointers: Vec<Pointer> = spares.iter().map(|spare| spare.pointer).collect();
        changes.linked.extend(&pointers);
        Ok(encode_reference(value.len(), &pointers))
    }

    /// Frees the new overflow nodes of a commit that does not take place.
    pub(super) fn abandon_overflow(&self, changes: OverflowChanges) {
        changes
            .linked
            .into_iter()
            .for_each(|pointer| self.allocator.settle(pointer, NodeState::Free));
    }

    /// Commits a leaf. The overflow nodes on both sides of the commit are claimed across it, so
    /// that recovery can free whichever side ends up unlinked.
    #[inline]
    pub(super) async fn commit_leaf(
        self: &Rc<Self>,
        guard: &mut Guard,
        hint: &SplitHint,
        priority: Priority,
        changes: OverflowChanges,
    ) -> Result<(), PoolFull> {
        self.commit_leaf_unless(guard, hint, priority, changes, &|| false).await.map(drop)
    }

    /// As [`Tree::commit_leaf`], unless `should_cancel` holds once it has its new nodes.
    #[inline]
    pub(super) async fn commit_leaf_unless(
        self: &Rc<Self>,
        guard: &mut Guard,
        hint: &SplitHint,
        priority: Priority,
        changes: OverflowChanges,
        should_cancel: &dyn Fn() -> bool,
    ) -> Result<CommitOutcome, PoolFull> {
        // The claim of such a node would wait for its table, under the lock of the leaf.
        if !changes.unlinked.iter().all(|pointer| self.session.has_backup(pointer.node)) {
            self.abandon_overflow(changes);
            guard.restore_node();
            return Err(PoolFull);
        }
        let OverflowChanges { mut linked, unlinked } = changes;
        let (transient, unlinked): (Vec<_>, Vec<_>) =
            unlinked.into_iter().partition(|pointer| linked.contains(pointer));
        linked.retain(|pointer| !transient.contains(pointer));
        if !unlinked.is_empty() {
            Box::pin(self.allocator.claim_linked(&unlinked)).await;
        }
        let result = self.commit_node_unless(guard, hint, priority, should_cancel).await;
        let is_committed = result == Ok(CommitOutcome::Committed);
        let (kept, dropped) = if is_committed { (linked, unlinked) } else { (unlinked, linked) };
        kept.into_iter().for_each(|pointer| self.allocator.settle(pointer, NodeState::InUse));
        dropped
            .into_iter()
            .chain(transient)
            .for_each(|pointer| self.allocator.settle(pointer, NodeState::Free));
        result
    }
}
