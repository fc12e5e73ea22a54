//! Collects the entries that a recovery can neither keep nor prove obsolete: those of the discarded leaves whose
//! key no remaining leaf covers, and the [intents](super::intents) whose decision is lost. Each may be the last
//! acknowledged value of its key, or one that was replaced, deleted or never acknowledged.

use std::collections::BTreeMap;

use farleaf_membership::{RecoveryError, Survivors};
use farleaf_pool::layout::Pointer;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use super::rebuild::read_leaf;
use super::selection::Leaf;
use crate::entries::Entries;
use crate::format::envelope::Envelope;
use crate::format::overflow;
use crate::lost_ranges::LostRanges;
use crate::request::Bytes;

/// The number of leaves that are read at a time.
const LEAF_CONCURRENCY: usize = 16;

/// The nodes whose entries are in memory at a time, which is 64 MiB.
const BATCH_NODE_COUNT: usize = 16_384;

/// Cuts `leaves` into batches of about [`BATCH_NODE_COUNT`] nodes, with those of their large values.
pub(super) fn split_batches<'a>(leaves: impl Iterator<Item = &'a Leaf>) -> Vec<Vec<Pointer>> {
    let (mut batches, mut node_count) = (vec![Vec::new()], 0);
    for leaf in leaves {
        if node_count >= BATCH_NODE_COUNT {
            batches.push(Vec::new());
            node_count = 0;
        }
        node_count += 1 + leaf.references.iter().map(|(_, nodes)| nodes.len()).sum::<usize>();
        batches.last_mut().expect("batches is not empty").push(leaf.child.pointer);
    }
    batches
}

/// The distinct values of each key.
#[derive(Default)]
pub(super) struct ExportedValues(BTreeMap<Bytes, Vec<Vec<u8>>>);

impl ExportedValues {
    /// Reads the entries of `leaves` that lie in `ranges`. It omits a large value that has lost a node.
    pub(super) async fn read(
        survivors: &Survivors,
        leaves: &[Pointer],
        ranges: &LostRanges,
    ) -> Result<Self, RecoveryError> {
        let reads = leaves.iter().map(|&leaf| read_entries(survivors, leaf, ranges));
        let (mut reads, mut values) =
            (stream::iter(reads).buffered(LEAF_CONCURRENCY), Self::default());
        while let Some(entries) = reads.try_next().await? {
            entries.into_iter().for_each(|(key, value)| values.add_value(key, value));
        }
        Ok(values)
    }

    fn add_value(&mut self, key: Bytes, value: Vec<u8>) {
        let values = self.0.entry(key).or_default();
        if !values.contains(&value) {
            values.push(value);
        }
    }

    /// Returns lists of ascending keys. The first has every key, and each later one those with a further value.
    pub(super) fn split_layers(self) -> Vec<Entries> {
        let mut layers = Vec::new();
        for (key, values) in self.0 {
            layers.resize_with(layers.len().max(values.len()), Entries::default);
            layers.iter_mut().zip(values).for_each(|(layer, value)| layer.push(&key, &value));
        }
        layers
    }
}

async fn read_entries(
    survivors: &Survivors,
    leaf: Pointer,
    ranges: &LostRanges,
) -> Result<Vec<(Bytes, Vec<u8>)>, RecoveryError> {
    let (entries, mut result) = (read_leaf(survivors, leaf).await?.0.entries, Vec::new());
    for index in (0..entries.len()).filter(|&index| ranges.contains_key(entries.get_key(index))) {
        let stored = entries.get_stored(index);
        let value = match stored.is_overflow() {
            true => read_large_value(survivors, stored.bytes).await?,
            false => Some(stored.bytes.to_vec()),
        };
        // The decision of a batch is not known here, so an envelope yields both of its values, the newer one first.
        let values = match value.as_deref().filter(|_| stored.is_envelope()).map(Envelope::decode) {
            None => [value, None],
            Some(envelope) => [true, false].map(|it| Some(envelope?.get_value(it)?.to_vec())),
        };
        let key = Bytes::from_slice(entries.get_key(index));
        result.extend(values.into_iter().flatten().map(|value| (key.clone(), value)));
    }
    Ok(result)
}

async fn read_large_value(
    survivors: &Survivors,
    reference: &[u8],
) -> Result<Option<Vec<u8>>, RecoveryError> {
    let checksum_key = &survivors.get_configuration().checksum_key;
    let read_chunk = async |pointer: Pointer| {
        let image = survivors.read_nodes(pointer.node, 1).await?;
        let decode =
            |image: &[u8]| Some(overflow::decode_node(checksum_key, pointer, image)?.1.to_vec());
        Ok::<_, RecoveryError>(image.and_then(|image| decode(&image)))
    };
    let chunks = try_join_all(overflow::decode_reference(reference).1.map(read_chunk)).await?;
    Ok(chunks.into_iter().collect::<Option<Vec<_>>>().map(|chunks| chunks.concat()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_distinct_value_of_a_key_is_in_one_layer() {
        let mut values = ExportedValues::default();
        for (key, value) in [(b"b", b"1"), (b"a", b"2"), (b"b", b"3"), (b"b", b"1")] {
            values.add_value(Bytes::from_slice(key), value.to_vec());
        }
        let join_entries =
            |layer: &Entries| Vec::from_iter(layer.iter().map(|it| [it.0, it.1].concat()));
        let layers = Vec::from_iter(values.split_layers().iter().map(join_entries));
        assert_eq!(layers, [vec![b"a2", b"b1"], vec![b"b3"]]);
    }
}
