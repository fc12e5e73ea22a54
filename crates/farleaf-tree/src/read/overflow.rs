//! Reads of values in overflow nodes.

use futures::future::join_all;

use super::Reader;
use super::page::MAX_PAGE_BYTES;
use crate::entries::Entries;
use crate::format::overflow::decode_reference;

impl Reader {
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
                self.routes.read_overflow(entries.get_key(index), value.bytes).await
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
