//! Reads of values in overflow nodes.

use std::rc::Rc;

use farleaf_pool::layout::Pointer;

use super::guess::Demand;
use crate::format::overflow::{decode_node, decode_reference, get_chunk_capacity, get_node_length};
use crate::key::Probe;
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

    /// Returns the stored form of the value of `key`, if it is a reference to overflow nodes.
    pub(crate) async fn read_reference(self: &Rc<Self>, key: &[u8]) -> Option<Vec<u8>> {
        let hit = self.find_block(Probe::at(key), Demand::One, None, &mut 0).await;
        hit.get_block()
            .find_value(key)
            .filter(|value| value.is_reference)
            .map(|value| value.bytes.to_vec())
    }
}
