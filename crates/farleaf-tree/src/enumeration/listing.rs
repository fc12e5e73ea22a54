//! Pages of keys whose cursor fits in an integer, as the `SCAN` command of Redis needs (journal/scan-cursor.md).
//!
//! A page ends at the high fence of a leaf, and its cursor names the pointer of that leaf. The fence of a pointer never
//! changes, so any worker can continue from it. If the node has been reused, the listing starts again.

use farleaf_fabric::SeededBug;
use farleaf_pool::layout::{NODE_BYTES, Pointer};

use super::Enumerator;
use crate::entries::Entries;
use crate::format::image::decode_node;
use crate::key::Probe;
use crate::pending::RequestId;
use crate::request::{Bytes, Error, Response, Span};

/// The limit of the pages that complete a leaf.
const LEAF_PAGE_ENTRIES: usize = 512;
/// A cursor has the node and this many low bits of its generation, so a client can parse it as a double.
const CURSOR_GENERATION_BITS: u32 = f64::MANTISSA_DIGITS - u32::BITS;
const CURSOR_MASK: u64 = (1 << f64::MANTISSA_DIGITS) - 1;

impl Enumerator {
    /// Runs a [`Request::ListKeys`](crate::Request::ListKeys). `span` is `None` for an empty range.
    pub(super) async fn list_keys(
        &self,
        id: RequestId,
        span: Option<Span>,
        cursor: u64,
        min_count: usize,
    ) -> Result<Response, Error> {
        let (mut keys, mut span) = (Entries::default(), span);
        if let Some(whole) = span.take_if(|_| cursor != 0) {
            span = match self.read_cursor_fence(id, cursor).await {
                Some(fence) if Probe::at(&whole.low).is_after(&fence) => Some(whole),
                Some(fence) => whole.split_at(fence).map(|(_, above)| above),
                None if self.routes.fabric.has_bug(SeededBug("end-listing-at-freed-leaf")) => None,
                None => {
                    self.routes.fabric.count_event("listing_restarted");
                    Some(whole)
                }
            };
        }
        while let Some(whole) = span {
            let limit = if keys.is_empty() { min_count } else { LEAF_PAGE_ENTRIES };
            span = self.append_keys(id, whole, limit, &mut keys).await?;
            let Some(rest) = &span else { break };
            let probe = Probe::below(&rest.low);
            let leaf = self.routes.refresh_route(probe, &mut 0).await.child.pointer;
            // The fence in the parent is only a hint.
            let Some(fence) = self.read_high_fence(leaf).await else { continue };
            if fence != rest.low {
                let Some((below, above)) = rest.split_at(fence) else { continue };
                // Leaves without downlinks can precede that leaf.
                if let Some(part) =
                    self.append_keys(id, below, LEAF_PAGE_ENTRIES, &mut keys).await?
                {
                    span = Some(Span { low: part.low, high: above.high });
                    continue;
                }
            }
            return Ok(Response::Keys { keys, cursor: leaf.to_word() & CURSOR_MASK });
        }
        Ok(Response::Keys { keys, cursor: 0 })
    }

    /// Appends one page of `span` to `keys`, and returns the rest of `span`.
    async fn append_keys(
        &self,
        id: RequestId,
        span: Span,
        limit: usize,
        keys: &mut Entries,
    ) -> Result<Option<Span>, Error> {
        let (page, rest) = self.read_page(id, span, false, limit).await?;
        page.iter().for_each(|(key, _)| keys.push(key, &[]));
        Ok(rest)
    }

    async fn read_cursor_fence(&self, id: RequestId, cursor: u64) -> Option<Bytes> {
        let (session, node) = (&self.routes.session, Pointer::from_word(cursor).node);
        session.has_node(node).then_some(())?;
        let read_fence = async || {
            // The checksums of the node prove the bits of the generation that the cursor lacks.
            let image = session.read(node, 0, NODE_BYTES).wait().await;
            let mut leaves = (0..=Pointer::MAX_GENERATION >> CURSOR_GENERATION_BITS).map(|high| {
                let low = Pointer::from_word(cursor & CURSOR_MASK).generation;
                Pointer { node, generation: high << CURSOR_GENERATION_BITS | low }
            });
            Some(
                leaves.find_map(|leaf| decode_node(session.get_checksum_key(), leaf, &image))?.high,
            )
        };
        self.retry_read(id, read_fence).await
    }

    /// Returns `None` if the node is being changed or has been reused.
    async fn read_high_fence(&self, leaf: Pointer) -> Option<Bytes> {
        Some(self.routes.read_node(leaf).await?.high)
    }
}
