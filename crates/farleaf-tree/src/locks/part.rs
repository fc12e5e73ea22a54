//! The lock of a leaf of which only the header and a few blocks have been read.

use farleaf_fabric::ReplyData;
use farleaf_pool::layout::NODE_BYTES;
use farleaf_pool::{Lock, wait_for_reply};

use super::LockOutcome;
use super::guard::LocalLatch;
use crate::format::leaf_part::LeafPart;
use crate::routes::window::Window;

/// Dropping it unlocks the leaf.
pub(crate) struct PartGuard {
    pub(crate) lock: Lock,
    pub(super) latch: LocalLatch,
    pub(super) window: Window,
    pub(super) header: ReplyData,
    pub(super) blocks: ReplyData,
}

impl PartGuard {
    /// Returns the block that covers `key`, if it has been read and the leaf is live.
    pub(crate) fn decode_block(&self, key: &[u8]) -> Option<LeafPart> {
        LeafPart::decode(&self.header, &self.window.create_view(&self.blocks), key)
    }

    /// Reads the rest of the leaf.
    pub(crate) async fn load_node(self) -> LockOutcome {
        let Self { lock, latch, .. } = self;
        let image = wait_for_reply(latch.table.session.read_locked(&lock, 0, NODE_BYTES)).await;
        latch.attach_image(lock, &image)
    }
}
