//! Pages of keys whose cursor fits in an integer, as the `SCAN` command of Redis needs (journal/scan-cursor.md).
//!
//! A page ends at the high fence of a leaf, and its cursor names the pointer of that leaf. The fence of a pointer never
//! changes, so any worker can continue from it. If the node has been reused, the listing starts again, unless it is
//! [tracked](crate::listing_table).

use std::pin::pin;

use farleaf_fabric::SeededBug;
use farleaf_pool::layout::{NODE_BYTES, Pointer};
use futures::future::{Either, select};

use super::Enumerator;
use crate::entries::Entries;
use crate::format::image::decode_node;
use crate::key::{Probe, copy_bytes, join_key};
use crate::listing_table::Listing;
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
        let mut keys = Entries::default();
        let Some(range) = span else { return Ok(Response::Keys { keys, cursor: 0 }) };
        let mut table = self.routes.worker.options.listing_table.as_ref();
        let listing = if cursor == 0 {
            Some(Listing::new(range.clone()))
        } else if let Some(listing) = table.and_then(|table| table.get_listing(cursor, &range)) {
            self.skip_new_keys(id, listing).await?
        } else if let Some(fence) = self.read_cursor_fence(id, cursor).await {
            // A listing that moves between processes would start again after each cursor of a gap.
            table = None;
            match Probe::at(&range.low).is_after(&fence) {
                true => Some(Listing::new(range.clone())),
                false => range.split_at(fence).map(|(_, above)| Listing::new(above)),
            }
        } else if self.routes.fabric.has_bug(SeededBug("end-listing-at-freed-leaf")) {
            None
        } else {
            self.routes.fabric.count_event("listing_restarted");
            Some(Listing::new(range.clone()))
        };
        let mut next = None;
        if let Some(mut listing) = listing {
            let page = pin!(self.list_page(id, listing.rest.clone(), min_count, &mut keys));
            let page_end = match table.is_some() && cursor != 0 {
                // The page does not wait for a hint, whose leaf may be unreadable.
                true => match select(pin!(self.read_prefix_end(id, &mut listing)), page).await {
                    Either::Left(((), page)) => page.await,
                    Either::Right((page_end, _)) => page_end,
                },
                false => page.await,
            };
            next = page_end?.map(|(leaf, rest)| {
                listing.rest = rest;
                (self.create_cursor(leaf, &listing), listing)
            });
        }
        let next_cursor = next.as_ref().map_or(0, |(cursor, _)| *cursor);
        table.inspect(|table| table.replace_listing(cursor, range, next));
        Ok(Response::Keys { keys, cursor: next_cursor })
    }

    /// Returns the cursor of `listing`, whose page has ended with `leaf`. With a gap, that is random and names an
    /// allocation table, so a worker that does not know it starts the listing again.
    fn create_cursor(&self, leaf: Pointer, listing: &Listing) -> u64 {
        if listing.gap.is_none() {
            return leaf.to_word() & CURSOR_MASK;
        }
        let random = Pointer::from_word(self.routes.fabric.generate_random() & CURSOR_MASK);
        Pointer { node: random.node.get_table(), generation: random.generation.max(1) }.to_word()
    }

    /// Gives `listing` a gap if its position has passed the last key of a prefix, and skips a gap that it has reached.
    /// Returns `None` if no key remains.
    async fn skip_new_keys(
        &self,
        id: RequestId,
        mut listing: Listing,
    ) -> Result<Option<Listing>, Error> {
        while listing.skip_gap() {
            let Some(prefix_length) = listing.take_growing_prefix() else {
                return Ok(Some(listing));
            };
            self.routes.fabric.count_event("listing_skipped_new_keys");
            let mut gap = listing.get_prefix_span(prefix_length);
            if let Some(last_key) = self.read_last_key(id, gap.clone()).await? {
                gap.low = join_key(&last_key, &[0]);
                listing.add_prefix_end(prefix_length, last_key);
            }
            listing.gap = Some(gap);
        }
        Ok(None)
    }

    /// Records in `listing` the last key of one more prefix of its position, unless the read fails.
    async fn read_prefix_end(&self, id: RequestId, listing: &mut Listing) {
        if let Some(length) = listing.find_unread_prefix()
            && let Ok(Some(key)) = self.read_last_key(id, listing.get_prefix_span(length)).await
        {
            listing.add_prefix_end(length, key);
        }
    }

    async fn read_last_key(&self, id: RequestId, span: Span) -> Result<Option<Bytes>, Error> {
        Ok(self.read_page(id, span, true, 1).await?.0.get_last_key().map(copy_bytes))
    }

    /// Appends the first keys of `span` to `keys`, up to the end of a leaf. Returns that leaf and the rest of `span`,
    /// unless that is empty.
    async fn list_page(
        &self,
        id: RequestId,
        span: Span,
        min_count: usize,
        keys: &mut Entries,
    ) -> Result<Option<(Pointer, Span)>, Error> {
        let mut span = Some(span);
        while let Some(whole) = span {
            let limit = if keys.is_empty() { min_count } else { LEAF_PAGE_ENTRIES };
            span = self.append_keys(id, whole, limit, keys).await?;
            let Some(rest) = &span else { break };
            let probe = Probe::below(&rest.low);
            let leaf = self.routes.refresh_route(probe, &mut 0).await.child.pointer;
            // The fence in the parent is only a hint.
            let Some(fence) = self.read_high_fence(leaf).await else { continue };
            if fence == rest.low {
                return Ok(Some((leaf, rest.clone())));
            }
            let Some((below, above)) = rest.split_at(fence) else { continue };
            // Leaves without downlinks can precede that leaf.
            match self.append_keys(id, below, LEAF_PAGE_ENTRIES, keys).await? {
                Some(part) => span = Some(Span { low: part.low, high: above.high }),
                None => return Ok(Some((leaf, above))),
            }
        }
        Ok(None)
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
        (session.has_node(node) && node != node.get_table()).then_some(())?;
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
