//! Conversion between a [`Node`] and its bytes.

use farleaf_fabric::prefetch;
use farleaf_pool::ChecksumKey;
use farleaf_pool::layout::{NODE_BYTES, Pointer};

use super::block::{Block, Validity, seal_block};
use super::boundaries::Boundaries;
pub(crate) use super::difference::Difference;
use super::forecast::Forecast;
use super::geometry::{FORECAST_OFFSET, HEADER_BYTES};
use super::header::Header;
pub(crate) use super::layout::Layout;
use super::node::{Child, Node};
use super::shift::is_near_low;
use crate::entries::{Entries, SHORT_BYTES, append_leading};
use crate::key::{KeyBuffer, Probe, copy_bytes, join_key};
use crate::request::Bytes;

/// The bytes of a node, up to the end of its last used slot.
pub(crate) struct Image {
    pub(crate) bytes: Vec<u8>,
    /// A crash has left a block retired, so the next commit encodes the whole node.
    pub(crate) has_retired_block: bool,
    pub(super) layout: Layout,
    /// The forecast of a tail that has been decoded.
    pub(crate) forecast: Option<Box<Forecast>>,
}

/// An image without its header and its checksums, which depend on the pointer and the link of its node.
pub(crate) struct UnsealedImage(Image);

impl UnsealedImage {
    pub(crate) fn encode(node: &Node, layout: Layout) -> Self {
        let (block_count, geometry) = (layout.get_block_count(), layout.geometry);
        assert_eq!(
            layout.boundaries.get_index(block_count),
            node.entries.len(),
            "layout is of node"
        );
        let mut bytes = Vec::with_capacity(NODE_BYTES + 2 * SHORT_BYTES);
        prefetch(bytes.spare_capacity_mut());
        bytes.resize(HEADER_BYTES, 0);
        for slot in 0..block_count {
            let Some(plan) = layout.plan_block(node, layout.get_slot(slot)) else {
                unreachable!("each block fits its slot")
            };
            let gap_length = geometry.get_offset(slot) - bytes.len();
            append_leading(&mut bytes, &[0; NODE_BYTES], gap_length);
            plan.append_unsealed(&mut bytes);
        }
        Self::from_blocks(bytes, layout)
    }

    /// Creates the image whose `bytes` have the blocks of `layout`.
    pub(super) fn from_blocks(bytes: Vec<u8>, layout: Layout) -> Self {
        Self(Image { bytes, has_retired_block: false, layout, forecast: None })
    }

    /// Starts loading what [`UnsealedImage::seal`] reads into the processor's cache.
    #[inline]
    pub(crate) fn prefetch_bytes(&self) {
        prefetch(&self.0.bytes[..]);
    }

    /// Completes the image for the node `pointer`. It does not use the entries of `node`.
    pub(crate) fn seal(self, checksum_key: &ChecksumKey, pointer: Pointer, node: &Node) -> Image {
        let Self(mut image) = self;
        let header = Header::encode(checksum_key, pointer, node, &image.layout);
        image.bytes[..header.len()].copy_from_slice(&header);
        let (mut prefix_length, mut prefix_hash) = (usize::MAX, 0);
        for slot in 0..image.layout.get_block_count() {
            let (block, offset) = (image.get_block(slot), image.layout.geometry.get_offset(slot));
            // Adjacent blocks share a fence, so their prefixes are equal if their lengths are.
            if std::mem::replace(&mut prefix_length, block.get_prefix_length()) != prefix_length {
                let [low, _] = image.layout.get_fences(image.layout.get_slot(slot));
                prefix_hash = checksum_key.hash_prefix(&low[..prefix_length]);
            }
            let (location, length) = ((checksum_key, pointer, offset), block.len());
            seal_block(location, prefix_hash, &mut image.bytes[offset..], length);
        }
        image
    }
}

impl Image {
    pub(crate) fn encode(
        checksum_key: &ChecksumKey,
        pointer: Pointer,
        node: &Node,
        layout: Layout,
    ) -> Self {
        UnsealedImage::encode(node, layout).seal(checksum_key, pointer, node)
    }

    /// Decodes a whole node that was read under its lock. Returns `None` if the node is not a tree
    /// node of that generation.
    pub(crate) fn decode_locked(
        checksum_key: &ChecksumKey,
        pointer: Pointer,
        bytes: &[u8],
    ) -> Option<(Node, Self)> {
        Self::from_bytes::<true>(checksum_key, pointer, bytes)
    }

    /// As [`Image::decode_locked`], but the node lacks its entries.
    pub(crate) fn parse_locked(
        checksum_key: &ChecksumKey,
        pointer: Pointer,
        bytes: &[u8],
    ) -> Option<(Node, Self)> {
        Self::from_bytes::<false>(checksum_key, pointer, bytes)
    }

    fn from_bytes<const HAS_ENTRIES: bool>(
        checksum_key: &ChecksumKey,
        pointer: Pointer,
        bytes: &[u8],
    ) -> Option<(Node, Self)> {
        let (node, layout, has_retired_block) =
            decode_blocks::<HAS_ENTRIES>(checksum_key, pointer, bytes)?;
        let length = layout.geometry.get_offset(layout.get_block_count()).min(bytes.len());
        let forecast = bytes
            .get(FORECAST_OFFSET..)
            .and_then(|it| Forecast::decode(checksum_key, pointer, it))
            .map(Box::new);
        Some((node, Self { bytes: bytes[..length].to_vec(), has_retired_block, layout, forecast }))
    }

    /// Returns the layout of this image if it holds `node`. Splices can fill a leaf beyond what a new
    /// layout holds, and a change that adds nothing must not split it. An inner node keeps its layout so that
    /// a commit changes few blocks.
    pub(crate) fn reuse_layout(&self, node: &Node) -> Option<Layout> {
        let Layout { geometry, is_reversed, is_irregular, boundaries: ref old } = self.layout;
        (old.get_outer_fences() == [&node.low[..], &node.high]).then_some(())?;
        let block_count = old.get_block_count();
        // Each block of an inner node starts with a child.
        let has_first_key = |number| node.entries.search_key(old.get_fence(number)).is_ok();
        (node.level == 0 || (0..block_count).all(has_first_key)).then_some(())?;
        let mut boundaries = Boundaries::for_blocks(block_count);
        boundaries.push(&node.low, 0);
        for fence in (1..=block_count).map(|number| old.get_fence(number)) {
            boundaries.push(fence, node.entries.count_below_fence(fence));
        }
        let layout = Layout { geometry, is_reversed, is_irregular, boundaries };
        (0..block_count).all(|index| layout.plan_block(node, index).is_some()).then_some(layout)
    }

    /// Sets the bytes between the end of each block and the next word boundary to `byte`.
    pub(crate) fn fill_block_padding(&mut self, byte: u8) {
        for slot in 0..self.layout.get_block_count() {
            let end = self.layout.geometry.get_offset(slot) + self.get_block(slot).len();
            self.bytes[end..end.next_multiple_of(8)].fill(byte);
        }
    }

    #[inline]
    pub(crate) fn get_entry_count(&self) -> usize {
        self.layout.boundaries.get_index(self.layout.get_block_count())
    }

    /// Returns the highest key of a leaf.
    pub(crate) fn find_last_key(&self) -> Option<Bytes> {
        (0..self.layout.get_block_count()).rev().find_map(|index| {
            let block = self.get_block(self.layout.get_slot(index));
            let prefix = &self.layout.boundaries.get_fence(index)[..block.get_prefix_length()];
            Some(join_key(prefix, block.iterate_entries().last()?.0))
        })
    }

    /// As [`Node::is_run_end`], for a leaf.
    pub(crate) fn is_run_end(&self) -> bool {
        let fences = self.layout.boundaries.get_outer_fences();
        self.find_last_key().is_some_and(|key| is_near_low(&key, fences))
    }

    /// Returns the number of entries of a leaf that are not below `key`, which it covers.
    pub(crate) fn count_entries_from(&self, key: &[u8]) -> usize {
        let get_block = |index| self.get_block(self.layout.get_slot(index));
        let indexes =
            self.layout.boundaries.find_block(Probe::at(key))..self.layout.get_block_count();
        let below_count = get_block(indexes.start).count_entries_below(key);
        indexes.map(|index| get_block(index).get_entry_count()).sum::<usize>() - below_count
    }

    /// Returns the reference to this node.
    pub(crate) fn create_child(&self, pointer: Pointer) -> Child {
        self.layout.create_child(pointer)
    }

    #[inline(always)]
    pub(super) fn get_block(&self, slot: usize) -> Block<'_> {
        let bytes = &self.bytes[self.layout.geometry.get_offset(slot)..];
        Block::parse(bytes).expect("each used slot of an image holds a block")
    }

    /// Returns a slot whose block has a key outside its fences. `node` was decoded with this image.
    pub(crate) fn find_misplaced_key(&self, node: &Node) -> Option<usize> {
        let has_outsider = |&index: &usize| {
            let [low, high] = self.layout.get_fences(index);
            let is_inside = |index| Probe::at(node.entries.get_key(index)).is_within(low, high);
            !self.layout.boundaries.get_indexes(index).all(is_inside)
        };
        (0..self.layout.get_block_count()).find(has_outsider).map(|it| self.layout.get_slot(it))
    }
}

/// Decodes a whole node that was read without its lock. Its blocks may be of different commits.
/// Returns `None` if it is torn, has a retired block, or is not a tree node of that generation.
pub(crate) fn decode_node(
    checksum_key: &ChecksumKey,
    pointer: Pointer,
    bytes: &[u8],
) -> Option<Node> {
    let (node, _, has_retired_block) = decode_blocks::<true>(checksum_key, pointer, bytes)?;
    (!has_retired_block).then_some(node)
}

/// Returns the node, its layout, and whether a block is retired. Without `HAS_ENTRIES`, the node lacks its entries.
fn decode_blocks<const HAS_ENTRIES: bool>(
    checksum_key: &ChecksumKey,
    pointer: Pointer,
    bytes: &[u8],
) -> Option<(Node, Layout, bool)> {
    let header = Header::validate(checksum_key, pointer, bytes)?;
    let Header { geometry, level, left, is_reversed, is_irregular, .. } = header;
    let (mut is_frozen, mut has_retired_block) = (header.is_frozen, false);
    let mut boundaries = Boundaries::for_blocks(geometry.get_slot_count());
    let (mut entries, mut entry_count) = (Entries::default(), 0);
    if HAS_ENTRIES {
        entries = Entries::with_capacity(geometry.get_slot_count() * 6, NODE_BYTES * 5 / 4);
    }
    let (mut slot, mut fence) = (header.first_slot, KeyBuffer::new(header.low_prefix));
    loop {
        let offset = geometry.get_offset(slot);
        let block =
            Block::parse(bytes.get(offset..)?).filter(|it| it.len() <= geometry.get_stride())?;
        match block.check_validity(checksum_key, pointer, offset, &fence) {
            Validity::Valid => {}
            Validity::Retired => has_retired_block = true,
            Validity::Invalid => return None,
        }
        if boundaries.is_empty() {
            fence = KeyBuffer::new(&block.get_low(header.low_prefix));
            // A header and a first block of different commits would give a wrong left link.
            let has_same_low = fence.starts_with(header.low_prefix)
                && (!header.has_whole_low() || fence.len() == header.low_prefix.len());
            (has_same_low && block.is_first()).then_some(())?;
        }
        (block.get_level() == level && block.has_fence(false, &fence)).then_some(())?;
        boundaries.push(&fence, entry_count);
        entry_count += block.get_entry_count();
        if HAS_ENTRIES {
            block.copy_entries(fence.get_padded(), 0..block.get_entry_count(), false, &mut entries);
            entry_count = entries.len();
        }
        block.load_fence(true, &mut fence);
        is_frozen &= block.is_frozen();
        if block.is_last() {
            break;
        }
        slot = slot.checked_add_signed(if is_reversed { -1 } else { 1 })?;
        (slot < geometry.get_slot_count()).then_some(())?;
    }
    (if is_reversed { slot } else { header.first_slot } == 0).then_some(())?;
    boundaries.push(&fence, entry_count);
    let (low, high) = (copy_bytes(boundaries.get_fence(0)), copy_bytes(&fence));
    let node = Node {
        level,
        low,
        high,
        left,
        is_frozen,
        entries,
        geometry: Some(geometry),
        ..Node::default()
    };
    Some((node, Layout { geometry, is_reversed, is_irregular, boundaries }, has_retired_block))
}
