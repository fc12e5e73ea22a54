//! Reads of values in overflow nodes.

use farleaf_pool::layout::Pointer;
use futures::future::join_all;

use super::page::MAX_PAGE_BYTES;
use crate::entries::Entries;
use crate::format::overflow::{decode_node, decode_reference, get_chunk_capacity, get_node_length};
use crate::tree::Tree;

impl Tree {
    /// Reads the value of a reference. Returns `None` if it was replaced and its nodes reused.
    pub(crate) async fn read_overflow(&self, key: &[u8], reference: &[u8]) -> Option<Vec<u8>> {
        let ((length, pointers), capacity) = (decode_reference(reference), get_chunk_capacity(key));
        let post_read = |(index, pointer): (usize, Pointer)| {
            let chunk_length = length.saturating_sub(index * capacity).min(capacity);
            (pointer, self.session.read(pointer.node, 0, get_node_length(key, chunk_length)))
        };
        let mut value = Vec::with_capacity(length);
        for (pointer, read) in pointers.enumerate().map(post_read).collect::<Vec<_>>() {
            let image = read.wait().await;
            let Some((_, chunk)) = decode_node(pointer, &image) else {
                self.fabric.count_event("overflow_value_replaced");
                return None;
            };
            value.extend_from_slice(chunk);
        }
        Some(value)
    }

    /// Returns the leading entries whose overflow values can still be read, with those values. It
    /// returns `None` if the first one was replaced meanwhile.
    pub(super) async fn resolve_references(&self, entries: &Entries) -> Option<Entries> {
        let mut page_bytes = 0;
        let fits = |&index: &usize| {
            let (value, was_full) = (entries.get_stored(index), page_bytes >= MAX_PAGE_BYTES);
            page_bytes += if value.is_reference { decode_reference(value.bytes).0 } else { 0 };
            !was_full
        };
        let read_value = async |index: usize| match entries.get_stored(index) {
            value if value.is_reference => {
                self.read_overflow(entries.get_key(index), value.bytes).await
            }
            value => Some(value.bytes.to_vec()),
        };
        let values = join_all((0..entries.len()).take_while(fits).map(read_value)).await;
        let mut resolved = Entries::default();
        for (index, value) in values.iter().map_while(Option::as_ref).enumerate() {
            resolved.push(entries.get_key(index), value);
        }
        (!resolved.is_empty() || entries.is_empty()).then_some(resolved)
    }
}
