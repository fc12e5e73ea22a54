//! The intents of unfinished batches. The value of such a key depends on its anchor, so it is lost with that.

use farleaf_pool::layout::Pointer;
use rustc_hash::FxHashSet;

use crate::entries::Entries;
use crate::format::envelope::Envelope;
use crate::format::overflow::decode_reference;
use crate::key::{copy_bytes, join_key};
use crate::lost_ranges::LostRanges;
use crate::request::{Bytes, Span};

struct Intent {
    /// Its leaf, or its first overflow node.
    node: Pointer,
    key: Bytes,
    anchor: Bytes,
}

#[derive(Default)]
pub(super) struct Intents {
    intents: Vec<Intent>,
    /// The leaves with small envelopes, and the first nodes of large ones. A plain value can look like one too.
    envelope_nodes: Vec<Pointer>,
}

impl Intents {
    pub(super) fn add_leaf(&mut self, leaf: Pointer, entries: &Entries) {
        for (key, value) in entries.iterate_stored(0..entries.len()).filter(|it| it.1.is_envelope())
        {
            self.envelope_nodes.push(decode_reference(value.bytes).1.next().unwrap_or(leaf));
            self.add_chunk(leaf, key, value.bytes);
        }
    }

    /// Adds the value of `key` in `node` that begins with `chunk`, if that looks like an intent.
    pub(super) fn add_chunk(&mut self, node: Pointer, key: &[u8], chunk: &[u8]) {
        let anchor = Envelope::find_anchor(chunk).map(copy_bytes);
        self.intents.extend(anchor.map(|anchor| Intent { node, key: copy_bytes(key), anchor }));
    }

    pub(super) fn append(&mut self, mut other: Self) {
        self.intents.append(&mut other.intents);
        self.envelope_nodes.append(&mut other.envelope_nodes);
    }

    /// Returns the spans of the keys whose intents are in `kept` nodes, and whose anchors are in `lost_ranges`.
    pub(super) fn list_lost_spans(
        self,
        kept: &FxHashSet<Pointer>,
        lost_ranges: &LostRanges,
    ) -> Vec<Span> {
        let nodes = FxHashSet::from_iter(self.envelope_nodes.iter().filter(|it| kept.contains(it)));
        let is_lost =
            |it: &Intent| nodes.contains(&it.node) && lost_ranges.contains_key(&it.anchor);
        let keys = self.intents.into_iter().filter(is_lost).map(|intent| intent.key);
        keys.map(|key| Span { high: join_key(&key, &[0]), low: key }).collect()
    }
}
