//! Assignment of the entries of a node to blocks.
//!
//! A reader guesses the block of a key by interpolating between the fences of the leaf. The packer
//! puts each entry as close to that guess as the other entries allow.

use std::iter;
use std::ops::Range;

use smallvec::SmallVec;

use super::block::{
    BlockPlan, FIXED_HEADER_BYTES, LINK_BYTES, MAX_SIZE_SHIFT, UNIT_BYTES, UNIT_COUNT,
    get_value_tag,
};
use super::node::Node;
use super::varint::get_varint_length;
use crate::key::{count_common_bytes, get_coordinate};

/// The preferred block size holds at least this many average entries, to bound its overhead.
const MIN_ENTRIES_PER_BLOCK: usize = 7;
/// The size of a block of one entry without its keys and its value: seven lengths of two bytes.
const MAX_BLOCK_OVERHEAD: usize = FIXED_HEADER_BYTES + LINK_BYTES + 14;

pub(super) type Blocks = SmallVec<[BlockPlan; UNIT_COUNT]>;

#[derive(Clone, Copy, Default)]
struct EntryShape {
    key_length: u16,
    value_tag: u16,
    /// Length of the prefix shared with the previous key.
    shared_length: u16,
}

/// The sizes of the entries of a growing block.
#[derive(Clone, Copy)]
struct BlockSize {
    first: EntryShape,
    count: usize,
    prefix_length: usize,
    payload_bytes: usize,
    key_length_bytes: usize,
    value_tag_bytes: usize,
    has_same_key_length: bool,
    has_same_value_tag: bool,
}

impl BlockSize {
    fn new(first: EntryShape) -> Self {
        let empty = Self {
            first,
            count: 0,
            prefix_length: usize::MAX,
            payload_bytes: 0,
            key_length_bytes: 0,
            value_tag_bytes: 0,
            has_same_key_length: true,
            has_same_value_tag: true,
        };
        empty.add_entry(first, first.key_length)
    }

    #[inline]
    fn add_entry(self, entry: EntryShape, shared_length: u16) -> Self {
        let (key_length, value_tag) = (usize::from(entry.key_length), usize::from(entry.value_tag));
        Self {
            first: self.first,
            count: self.count + 1,
            prefix_length: self.prefix_length.min(shared_length.into()),
            payload_bytes: self.payload_bytes + key_length + value_tag / 2,
            key_length_bytes: self.key_length_bytes + get_varint_length(key_length),
            value_tag_bytes: self.value_tag_bytes + get_varint_length(value_tag),
            has_same_key_length: self.has_same_key_length
                & (entry.key_length == self.first.key_length),
            has_same_value_tag: self.has_same_value_tag & (entry.value_tag == self.first.value_tag),
        }
    }

    /// Returns an upper bound on the encoded size. A fence is its length and the length that it
    /// shares with the adjacent key of the block.
    #[inline]
    fn count_bytes(&self, fences: [(usize, usize); 2], is_first: bool) -> usize {
        let [low_bytes, high_bytes] = fences.map(|(length, shared_length)| {
            2 * get_varint_length(length) + length - shared_length.min(self.prefix_length)
        });
        let key_length_bytes = match self.has_same_key_length {
            true => get_varint_length(self.first.key_length.into()),
            false => self.key_length_bytes,
        };
        let value_tag_bytes = match self.has_same_value_tag {
            true => get_varint_length(self.first.value_tag.into()),
            false => self.value_tag_bytes,
        };
        FIXED_HEADER_BYTES
            + usize::from(is_first) * LINK_BYTES
            + get_varint_length(self.prefix_length)
            + (low_bytes + high_bytes + key_length_bytes + value_tag_bytes)
            + self.count_entry_bytes()
    }

    /// Returns the size of the prefix, the suffixes and the values.
    #[inline]
    fn count_entry_bytes(&self) -> usize {
        self.payload_bytes - (self.count - 1) * self.prefix_length
    }
}

pub(super) struct Packer<'a> {
    node: &'a Node,
    shapes: Vec<EntryShape>,
    /// The low and the high fence of the node, as [`BlockSize::count_bytes`] takes them.
    outer_fences: [(usize, usize); 2],
    pub(super) size_shift: u8,
    /// The first block has a left link.
    has_link: bool,
}

impl<'a> Packer<'a> {
    /// Creates a packer with the preferred block size for the entries of `node`.
    pub(super) fn new(node: &'a Node) -> Self {
        let entries = &node.entries;
        let first_key = if entries.is_empty() { &[] } else { entries.get_key(0) };
        let (mut previous_key, mut key_bytes, mut distinct_bytes) = (first_key, 0, 0);
        let (mut max_entry_bytes, mut shapes) = (0, vec![EntryShape::default(); entries.len()]);
        for (shape, (key, value)) in shapes.iter_mut().zip(entries.iterate_stored(0..entries.len()))
        {
            let shared_length = count_common_bytes(std::mem::replace(&mut previous_key, key), key);
            key_bytes += key.len();
            max_entry_bytes = max_entry_bytes.max(key.len() + value.bytes.len());
            distinct_bytes += key.len() - shared_length + value.bytes.len() + 1;
            *shape = EntryShape {
                key_length: key.len() as u16,
                value_tag: get_value_tag(value) as u16,
                shared_length: shared_length as u16,
            };
        }
        let outer_fences = [(&node.low, first_key), (&node.high, previous_key)]
            .map(|(fence, key)| (fence.len(), count_common_bytes(fence, key)));
        let preferred_bytes = 2 * FIXED_HEADER_BYTES
            + (key_bytes + MIN_ENTRIES_PER_BLOCK * distinct_bytes) / entries.len().max(1);
        let unit_count = preferred_bytes.div_ceil(UNIT_BYTES).next_power_of_two();
        let size_shift = (unit_count.ilog2() as u8).min(MAX_SIZE_SHIFT);
        let mut packer = Self { node, shapes, outer_fences, size_shift, has_link: true };
        // An entry far above the average would otherwise end every node that reaches it, and a
        // level of such nodes can have as many entries as the level below.
        let max_fence_bytes = max_entry_bytes.max(node.low.len()).max(node.high.len());
        if MAX_BLOCK_OVERHEAD + max_entry_bytes + 2 * max_fence_bytes > UNIT_BYTES << size_shift {
            while packer.size_shift < MAX_SIZE_SHIFT && !packer.can_hold_each_entry() {
                packer.size_shift += 1;
            }
        }
        packer
    }

    /// Packs a part of a node densely into blocks of the given size.
    pub(super) fn pack_part(part: &'a Node, size_shift: u8, has_link: bool) -> Option<Blocks> {
        let (blocks, end) = Self { size_shift, has_link, ..Self::new(part) }.pack_forward(0, |_| 0);
        (end == part.entries.len()).then_some(blocks)
    }

    fn can_hold_each_entry(&self) -> bool {
        let mut shapes = self.shapes.iter().enumerate();
        shapes.all(|(index, &shape)| self.can_hold(&BlockSize::new(shape), index..index + 1, true))
    }

    fn get_block_count(&self) -> usize {
        UNIT_COUNT >> self.size_shift
    }

    /// Returns the length of the prefix that the keys at `index - 1` and `index` share.
    pub(super) fn get_shared_length(&self, index: usize) -> usize {
        self.shapes[index].shared_length.into()
    }

    #[inline]
    fn can_hold(&self, size: &BlockSize, entries: Range<usize>, is_first: bool) -> bool {
        let get_length = |index: usize| match self.node.level {
            0 => self.get_shared_length(index) + 1,
            _ => self.shapes[index].key_length.into(),
        };
        let low = match entries.start {
            0 => self.outer_fences[0],
            start => (get_length(start), get_length(start)),
        };
        let high = match entries.end {
            end if end == self.shapes.len() => self.outer_fences[1],
            end => (get_length(end), self.get_shared_length(end)),
        };
        size.count_bytes([low, high], is_first && self.has_link) <= UNIT_BYTES << self.size_shift
    }

    /// Fills the block at `block_index` from `start`, while entries fit and `is_eligible` holds.
    #[inline]
    fn fill_block(
        &self,
        block_index: usize,
        start: usize,
        is_eligible: impl Fn(usize) -> bool,
    ) -> Option<BlockPlan> {
        let is_first = block_index == 0;
        // Only the last entries of a block need the exact test, which costs far more than a sum.
        let (mut size, mut previous) = (BlockSize::new(self.shapes[start]), None);
        let capacity = (UNIT_BYTES << self.size_shift) - FIXED_HEADER_BYTES;
        for index in (start + 1..self.shapes.len()).take_while(|&index| is_eligible(index)) {
            let grown = size.add_entry(self.shapes[index], self.shapes[index].shared_length);
            if grown.count_entry_bytes() > capacity {
                break;
            }
            previous = Some(std::mem::replace(&mut size, grown));
        }
        let fits = |size: &BlockSize| self.can_hold(size, start..start + size.count, is_first);
        if !fits(&size) {
            let mut grown = BlockSize::new(self.shapes[start]);
            let shapes = &self.shapes[start + 1..start + size.count];
            let grow = |shape: &EntryShape| {
                grown = grown.add_entry(*shape, shape.shared_length);
                grown
            };
            let sizes =
                iter::once(BlockSize::new(self.shapes[start])).chain(shapes.iter().map(grow));
            size = previous.filter(fits).or_else(|| sizes.take_while(fits).last())?;
        }
        Some(BlockPlan {
            unit: block_index << self.size_shift,
            entries: start..start + size.count,
            prefix_length: size.prefix_length,
            has_same_key_length: size.has_same_key_length,
            has_same_value_tag: size.has_same_value_tag,
        })
    }

    /// Packs from `start`, putting no entry before its target block. Returns the blocks and the
    /// index of the first entry that does not fit.
    fn pack_forward(
        &self,
        mut start: usize,
        get_target: impl Fn(usize) -> usize,
    ) -> (Blocks, usize) {
        let (mut blocks, mut block_index) = (Blocks::new(), 0);
        while start < self.shapes.len() && block_index < self.get_block_count() {
            if block_index > 0 {
                block_index = block_index.max(get_target(start));
            }
            let is_eligible = |index| get_target(index) <= block_index;
            let Some(block) = self.fill_block(block_index, start, is_eligible) else { break };
            start = block.entries.end;
            blocks.push(block);
            block_index += 1;
        }
        (blocks, start)
    }

    /// Returns how many entries from `start` fit in one node.
    pub(super) fn count_fitting(&self, start: usize) -> usize {
        self.pack_forward(start, |_| 0).1 - start
    }

    /// Lowers each target to the last block that leaves room for the entries after it.
    fn limit_targets(&self, targets: &mut [u8]) {
        let mut end = self.shapes.len();
        for block_index in (0..self.get_block_count()).rev() {
            let Some(mut start) = end.checked_sub(1) else { return };
            let mut size = BlockSize::new(self.shapes[start]);
            while start > 0 {
                size = size.add_entry(self.shapes[start - 1], self.shapes[start].shared_length);
                if block_index > 0 && !self.can_hold(&size, start - 1..end, false) {
                    break;
                }
                start -= 1;
            }
            targets[start..end]
                .iter_mut()
                .for_each(|target| *target = (block_index as u8).min(*target));
            end = start;
        }
    }

    /// Returns the block in which a reader looks for each entry first.
    fn compute_targets(&self) -> Vec<u8> {
        let Node { low, high, entries, .. } = self.node;
        let skip_count = count_common_bytes(low, high);
        let origin = get_coordinate(low, skip_count);
        let end = if high.is_empty() { u64::MAX } else { get_coordinate(high, skip_count) };
        let scale = self.get_block_count() as f32 / (end - origin).max(1) as f32;
        let last_block = self.get_block_count() as u8 - 1;
        let get_target = |(key, _)| {
            let distance = get_coordinate(key, skip_count) - origin;
            ((distance as f32 * scale) as u8).min(last_block)
        };
        entries.iter().map(get_target).collect()
    }

    /// Returns the blocks of the node, or `None` if it does not fit with this block size.
    pub(super) fn pack(&self) -> Option<Blocks> {
        if self.shapes.is_empty() {
            let fence_bytes = self.node.low.len() + self.node.high.len();
            let block = BlockPlan {
                unit: 0,
                entries: 0..0,
                prefix_length: 0,
                has_same_key_length: false,
                has_same_value_tag: false,
            };
            let byte_count = FIXED_HEADER_BYTES + LINK_BYTES + 7 + fence_bytes;
            return (byte_count <= UNIT_BYTES << self.size_shift)
                .then(|| Blocks::from_iter([block]));
        }
        let accept = |(blocks, end)| (end == self.shapes.len()).then_some(blocks);
        if self.node.level > 0 {
            return accept(self.pack_forward(0, |_| 0));
        }
        if self.node.is_run_end() {
            // Readers of a run's last leaf want its newest entries, so those have a fixed position.
            let mut blocks = accept(self.pack_forward(0, |_| 0))?;
            let gap = (self.get_block_count() - blocks.len()) << self.size_shift;
            blocks[1..].iter_mut().for_each(|block| block.unit += gap);
            return Some(blocks);
        }
        let mut targets = self.compute_targets();
        accept(self.pack_forward(0, |index| targets[index].into())).or_else(|| {
            let dense = accept(self.pack_forward(0, |_| 0))?;
            self.limit_targets(&mut targets);
            accept(self.pack_forward(0, |index| targets[index].into())).or(Some(dense))
        })
    }
}
