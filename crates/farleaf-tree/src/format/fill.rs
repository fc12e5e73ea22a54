//! How much of the capacity of a node its entries take, which decides whether it is merged.

use farleaf_pool::layout::NODE_BYTES;

use super::block::Block;
use super::image::Image;
use super::node::Node;
use super::view::View;
use crate::key::count_common_bytes;

/// A node with a lower fill is compared with its siblings.
pub(crate) const UNDERFULL: f32 = 0.42;
/// Block headers and padding take about an eighth of a node.
const CAPACITY_BYTES: usize = NODE_BYTES - NODE_BYTES / 8;

/// Returns how much smaller the entry of `key` gets if the length of its value changes. `None` stands for no entry.
#[inline]
pub(crate) fn count_freed_bytes(
    key: &[u8],
    old_length: Option<usize>,
    length: Option<usize>,
) -> usize {
    let count_bytes = |length: Option<usize>| length.map_or(0, |it| 1 + key.len() + it);
    count_bytes(old_length).saturating_sub(count_bytes(length))
}

fn compute_fill(entry_count: usize, byte_count: usize, max_entries: Option<usize>) -> f32 {
    let byte_fill = byte_count as f32 / CAPACITY_BYTES as f32;
    byte_fill.max(max_entries.map_or(0.0, |max| entry_count as f32 / max as f32))
}

/// Returns the fill of a node with `blocks`. It decodes no entry.
fn measure_blocks<'a>(blocks: impl Iterator<Item = Block<'a>>, max_entries: Option<usize>) -> f32 {
    let (entry_count, byte_count) = blocks.fold((0, 0), |(entry_count, byte_count), block| {
        (entry_count + block.get_entry_count(), byte_count + block.count_entry_bytes())
    });
    compute_fill(entry_count, byte_count.max(entry_count), max_entries)
}

impl Node {
    /// Estimates the share of the node's capacity that its entries take.
    pub(crate) fn estimate_fill(&self, max_entries: Option<usize>) -> f32 {
        let Some(last_key) = self.entries.get_last_key() else { return 0.0 };
        let prefix_length = count_common_bytes(self.entries.get_key(0), last_key);
        let size = |(key, value): (&[u8], &[u8])| key.len() - prefix_length + value.len() + 1;
        compute_fill(self.entries.len(), self.entries.iter().map(size).sum(), max_entries)
    }
}

impl Image {
    /// As [`Node::estimate_fill`]. It is 0 only for an empty node.
    pub(crate) fn measure_fill(&self, max_entries: Option<usize>) -> f32 {
        let blocks = (0..self.layout.get_block_count()).map(|slot| self.get_block(slot));
        measure_blocks(blocks, max_entries)
    }
}

impl View<'_> {
    /// As [`Image::measure_fill`], for a view of a whole node. Its blocks are not validated.
    pub(crate) fn measure_fill(&self, max_entries: Option<usize>) -> f32 {
        let mut blocks = self.list_slots().map_while(|slot| Some(self.parse_block(slot)?.1));
        // The slots after the block that ends the node hold arbitrary bytes.
        let is_end = |block: &Block<'_>| match block.get_slot_step() {
            1 => block.is_last(),
            _ => block.is_first(),
        };
        let used =
            std::iter::successors(blocks.next(), |it| (!is_end(it)).then(|| blocks.next())?);
        measure_blocks(used, max_entries)
    }
}
