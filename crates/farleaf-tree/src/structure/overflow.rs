//! The overflow nodes of large values. Those on both sides of a commit are claimed across it, so that
//! recovery can free whichever side ends up unlinked.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::Semaphore;
use farleaf_pool::layout::Pointer;
use farleaf_pool::table::NodeState;
use farleaf_pool::{Allocator, NoWritableNode, Priority};

use crate::context::Context;
use crate::entries::StoredValue;
use crate::format::overflow::{
    decode_reference, encode_node, encode_reference, get_chunk_capacity,
};

/// The overflow nodes that one commit of a leaf links and unlinks.
#[derive(Default)]
pub(crate) struct OverflowChanges {
    linked: Vec<Pointer>,
    unlinked: Vec<Pointer>,
}

impl OverflowChanges {
    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.linked.is_empty() && self.unlinked.is_empty()
    }

    /// Records that the leaf now has `value`, which [`OverflowStore::write_value`] has returned.
    pub(crate) fn link_value(&mut self, reference: &[u8]) {
        self.linked.extend(decode_reference(reference).1);
    }

    #[inline]
    pub(crate) fn unlink_value(&mut self, value: Option<StoredValue<'_>>) {
        if let Some(value) = value.filter(|value| value.is_reference) {
            self.unlinked.extend(decode_reference(value.bytes).1);
        }
    }
}

pub(crate) struct OverflowStore {
    context: Rc<Context>,
    allocator: Rc<Allocator>,
    node_permits: Rc<Semaphore>,
    published_round_trip: Cell<Duration>,
}

impl OverflowStore {
    pub(super) fn new(
        context: Rc<Context>,
        allocator: Rc<Allocator>,
        node_permits: Rc<Semaphore>,
    ) -> Self {
        Self { context, allocator, node_permits, published_round_trip: Cell::default() }
    }

    /// Writes `value` to new nodes and returns the reference to them. The caller links or discards it.
    pub(crate) async fn write_value(
        &self,
        key: &[u8],
        value: &[u8],
        priority: Priority,
    ) -> Result<Vec<u8>, NoWritableNode> {
        let chunks = value.chunks(get_chunk_capacity(key));
        let _permit = self.node_permits.acquire(chunks.len()).await;
        let spares = self.allocator.allocate(chunks.len(), priority).await?;
        let checksum_key = self.context.session.get_checksum_key();
        let images: Vec<_> = spares
            .iter()
            .zip(chunks)
            .map(|(spare, chunk)| encode_node(checksum_key, spare.pointer, key, chunk))
            .collect();
        let writes: Vec<_> =
            spares.iter().zip(&images).map(|(spare, image)| (&spare.lock, &image[..])).collect();
        self.update_round_trip();
        self.context.session.write_unreachable(&writes).await;
        let pointers: Vec<Pointer> = spares.iter().map(|spare| spare.pointer).collect();
        Ok(encode_reference(value.len(), &pointers))
    }

    /// Offers this worker to the distant readers whose values it replaces.
    fn update_round_trip(&self) {
        let (current, published) =
            (self.context.fabric.get_round_trip(), self.published_round_trip.get());
        if current.max(published) > current.min(published) * 3 / 2 {
            self.published_round_trip.set(current);
            self.context.session.publish_round_trip(current);
        }
    }

    /// Frees the nodes of a value that was written and is not linked.
    pub(crate) fn discard_value(&self, reference: &[u8]) {
        decode_reference(reference)
            .1
            .for_each(|it| self.allocator.finalize_claim(it, NodeState::Free));
    }

    /// Claims the nodes that the commit unlinks. On failure, the claims have been finalized.
    pub(super) async fn claim_unlinked(
        &self,
        changes: &mut OverflowChanges,
    ) -> Result<(), NoWritableNode> {
        let OverflowChanges { linked, unlinked } = changes;
        // A value that the same commit replaces is never linked.
        let transient: Vec<_> = unlinked.extract_if(.., |it| linked.contains(it)).collect();
        linked.retain(|pointer| !transient.contains(pointer));
        self.finalize_all(transient, NodeState::Free);
        // The claim of such a node would wait for its table, under the lock of the leaf.
        if !unlinked.iter().all(|pointer| self.context.session.has_backup(pointer.node)) {
            self.finalize_all(std::mem::take(linked), NodeState::Free);
            return Err(NoWritableNode);
        }
        self.allocator.claim_linked(unlinked).await;
        Ok(())
    }

    /// Ends the claims of a commit that has been published, or that does not take place.
    pub(super) fn finalize_claims(&self, changes: OverflowChanges, is_published: bool) {
        let OverflowChanges { linked, unlinked } = changes;
        let (kept, dropped) = if is_published { (linked, unlinked) } else { (unlinked, linked) };
        self.finalize_all(kept, NodeState::InUse);
        self.finalize_all(dropped, NodeState::Free);
    }

    fn finalize_all(&self, pointers: Vec<Pointer>, state: NodeState) {
        pointers.into_iter().for_each(|pointer| self.allocator.finalize_claim(pointer, state));
    }
}
