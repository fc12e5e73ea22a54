//! The intents of unfinished batches. The value of such a key depends on its anchor, so it is lost with that.
//!
//! A reader takes an intent whose anchor has no envelope for aborted. If the envelope of the anchor may have been
//! lost, it would so serve the previous value of an acknowledged batch. Such an intent is exported and removed.

use std::collections::BTreeSet;

use farleaf_fabric::{Fabric, SeededBug};
use farleaf_pool::layout::Pointer;
use rustc_hash::FxHashSet;

use crate::entries::Entries;
use crate::format::envelope::Envelope;
use crate::format::overflow::decode_reference;
use crate::key::copy_bytes;
use crate::lost_ranges::{LossList, create_key_span};
use crate::request::{BatchId, Bytes};

/// The first fields of a value that looks like an envelope.
struct Head {
    /// Its leaf, or its first overflow node.
    node: Pointer,
    key: Bytes,
    id: BatchId,
    /// It is `None` on the anchor itself.
    anchor: Option<Bytes>,
    /// Whether the value of the key depends on the decision of the batch.
    has_effect: bool,
}

#[derive(Default)]
pub(super) struct Intents {
    heads: Vec<Head>,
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

    /// Adds the value of `key` in `node` that begins with `chunk`, if that looks like an envelope.
    pub(super) fn add_chunk(&mut self, node: Pointer, key: &[u8], chunk: &[u8]) {
        let Some(id) = Envelope::find_batch_id(chunk) else { return };
        let (anchor, has_effect) = Envelope::find_intent(chunk).unzip();
        let (anchor, has_effect) = (anchor.map(copy_bytes), has_effect == Some(true));
        self.heads.push(Head { node, key: copy_bytes(key), id, anchor, has_effect });
    }

    pub(super) fn append(&mut self, mut other: Self) {
        self.heads.append(&mut other.heads);
        self.envelope_nodes.append(&mut other.envelope_nodes);
    }

    /// Adds the keys to `list` whose intents are in `kept` nodes, and whose anchors are listed. Returns those
    /// whose value is unknown, which the caller must remove.
    pub(super) fn list_lost_keys(
        mut self,
        fabric: &Fabric,
        kept: &FxHashSet<Pointer>,
        list: &mut LossList,
    ) -> BTreeSet<Bytes> {
        let nodes = FxHashSet::from_iter(self.envelope_nodes.iter().filter(|it| kept.contains(it)));
        self.heads.retain(|head| nodes.contains(&head.node));
        let anchors = self.heads.iter().filter(|head| head.anchor.is_none());
        let decidable_ids = BTreeSet::from_iter(anchors.map(|head| head.id));
        let mut unknown_keys = BTreeSet::new();
        // A key that becomes listed can be the anchor of an earlier batch.
        loop {
            let lost_ranges = list.merge_classes();
            let has_lost_anchor =
                |it: &mut Head| it.anchor.as_ref().is_some_and(|it| lost_ranges.contains_key(it));
            let (mut emptied, mut current) = (Vec::new(), Vec::new());
            for Head { key, id, anchor, has_effect, .. } in
                self.heads.extract_if(.., has_lost_anchor)
            {
                fabric.count_event("intent_without_anchor_listed");
                let is_known = !has_effect
                    || decidable_ids.contains(&id)
                    || anchor.is_some_and(|anchor| list.current.contains_key(&anchor))
                    || fabric.has_bug(SeededBug("keep-intent-without-anchor"));
                if is_known { &mut current } else { &mut emptied }.push(create_key_span(&key));
                unknown_keys.extend((!is_known).then_some(key));
            }
            if emptied.is_empty() && current.is_empty() {
                return unknown_keys;
            }
            list.add_emptied(emptied);
            list.add_current(current);
        }
    }
}
