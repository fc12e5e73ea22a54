//! Editing the image of a locked leaf, without decoding or encoding the blocks that do not change.
//!
//! A block with room keeps its range, so one write publishes its edits. If a block overflows, the blocks around
//! it [shift](super::shift) their entries. An overflow that they cannot take needs a new [`Layout`].

use std::cmp::Ordering;
use std::ops::{Deref, Range};

use farleaf_pool::ChecksumKey;
use farleaf_pool::layout::Pointer;
use smallvec::SmallVec;

use super::block::{Block, BlockForm, append_lengths, get_value_tag};
use super::cursor::BlockCursor;
use super::difference::Difference;
use super::geometry::SlotGeometry;
use super::image::{Image, Layout};
use super::node::Node;
use super::shift::{Shift, is_near_low};
use super::view::View;
use crate::entries::{Edit, Entries, StoredValue, append_bytes};
use crate::key::{KeyBuffer, Probe, compare_keys};

/// More edits seldom fit, and cost as much as a new layout.
const MAX_EDIT_COUNT: usize = 128;

/// The memory that the edits of all leaves reuse, so that it stays in the processor's cache.
#[derive(Default)]
pub(crate) struct EditBuffers {
    /// The new blocks, until all are known to fit.
    pub(super) bytes: Vec<u8>,
    /// The entries of the blocks that shift them.
    pub(super) part: Node,
}

/// What the edits of one leaf need besides its image.
pub(crate) struct LeafEditor<'a> {
    pub(crate) checksum_key: &'a ChecksumKey,
    pub(crate) pointer: Pointer,
    pub(crate) max_entries: Option<usize>,
    pub(crate) buffers: &'a mut EditBuffers,
}

/// The edits of the block at `index`.
#[derive(Clone, Copy)]
pub(super) struct BlockEdits<'a> {
    pub(super) index: usize,
    pub(super) edits: &'a [Edit<'a>],
}

impl BlockEdits<'_> {
    /// Passes the key suffixes and the values that `block` has after the edits to `visit`, in ascending order.
    #[inline(always)]
    pub(super) fn merge_entries<'b>(
        self,
        block: Block<'b>,
        mut visit: impl FnMut(&'b [u8], StoredValue<'b>),
    ) where
        Self: 'b,
    {
        let (prefix_length, mut stored) = (block.get_prefix_length(), block.iterate_entries());
        let mut next = stored.next();
        for Edit { key, value } in self.edits {
            let suffix = &key[prefix_length..];
            while let Some((other, other_value)) = next
                && let ordering @ (Ordering::Less | Ordering::Equal) = compare_keys(other, suffix)
            {
                if ordering.is_lt() {
                    visit(other, other_value);
                }
                next = stored.next();
            }
            if let Some(value) = *value {
                visit(suffix, value);
            }
        }
        while let Some((suffix, value)) = next {
            visit(suffix, value);
            next = stored.next();
        }
    }

    /// Appends `block` with the edits to `target`, as it is stored at `location`, and returns its number of entries.
    /// Returns `None` if it does not fit in its slot. `get_fence` returns its high fence or else its low one.
    #[inline]
    pub(super) fn encode_block<F: Deref<Target = [u8]>>(
        self,
        block: Block<'_>,
        get_fence: impl Fn(bool) -> F,
        location: (&ChecksumKey, Pointer, usize),
        geometry: SlotGeometry,
        target: &mut Vec<u8>,
    ) -> Option<usize> {
        let (start, max_bytes) = (target.len(), geometry.get_stride());
        if let &[edit] = self.edits
            && let Some(count) = block.splice_entry(edit, location, max_bytes, target)
        {
            return Some(count);
        }
        target.truncate(start);
        let mut entries = SmallVec::<[(&[u8], StoredValue<'_>); 16]>::new();
        self.merge_entries(block, |suffix, value| entries.push((suffix, value)));
        let ([low, high], entries) = ([false, true].map(get_fence), &entries[..]);
        let position = block.get_position();
        let form = BlockForm { fences: [&low, &high], position, level: 0, is_frozen: false };
        let lengths =
            || entries.iter().map(|&(suffix, value)| (suffix.len(), get_value_tag(value)));
        let descriptor =
            form.create_descriptor(block.get_prefix_length(), entries.len(), lengths, max_bytes)?;
        form.encode(&descriptor, location, target, |target| {
            for &(suffix, value) in entries {
                append_lengths(&descriptor, || (suffix.len(), value), target);
                append_bytes(target, suffix);
                append_bytes(target, value.bytes);
            }
        });
        Some(entries.len())
    }

    /// Returns the size of the block in `image` without the edits, and that of the entries that they store.
    #[inline]
    fn measure_bytes(self, image: &Image) -> [usize; 2] {
        let block = image.get_block(image.layout.get_slot(self.index));
        let get_length = |Edit { key, value }: &Edit<'_>| {
            value.map_or(0, |value| key.len() - block.get_prefix_length() + value.bytes.len())
        };
        [block.len(), self.edits.iter().map(get_length).sum()]
    }
}

impl LeafEditor<'_> {
    /// Applies `edits`, whose keys ascend, to the `image` of a live leaf, and returns what to write. That
    /// includes the blocks of edits without an effect. Returns `None`, having changed nothing, if the leaf
    /// needs a new layout.
    #[inline]
    pub(crate) fn apply_edits(
        &mut self,
        image: &mut Image,
        mut edits: &[Edit<'_>],
    ) -> Option<Difference> {
        ((1..=MAX_EDIT_COUNT).contains(&edits.len()) && !image.has_retired_block).then_some(())?;
        let (mut cursor, mut blocks) = (BlockCursor::new(image), SmallVec::<[_; 40]>::new());
        while let [first, later @ ..] = edits {
            let index = cursor.seek_block(first.key);
            let [_, high] = image.layout.get_fences(index);
            let count = 1 + later.iter().take_while(|it| !Probe::at(it.key).is_after(high)).count();
            blocks.push(BlockEdits { index, edits: edits.split_off(..count)? });
        }
        self.edit_in_place(image, &blocks).or_else(|| self.shift_entries(image, &blocks))
    }

    /// As [`LeafEditor::apply_edits`], if every one of `blocks` has room.
    #[inline]
    fn edit_in_place(
        &mut self,
        image: &mut Image,
        blocks: &[BlockEdits<'_>],
    ) -> Option<Difference> {
        // The fullest block is encoded first, so an overflow wastes little work.
        let measured = blocks.iter().map(|it| it.measure_bytes(image)).enumerate();
        let (fullest, [_, added_bytes]) = measured.max_by_key(|(_, [old, added])| old + added)?;
        (added_bytes < image.layout.geometry.get_stride()).then_some(())?;
        self.buffers.bytes.clear();
        let mut entry_count = image.get_entry_count();
        let mut encode_block = |block: BlockEdits<'_>| {
            let start = self.buffers.bytes.len();
            entry_count = entry_count.strict_add_signed(self.encode_edited_block(image, block)?);
            Some((image.layout.get_slot(block.index), start..self.buffers.bytes.len()))
        };
        let (first, mut sources) = (encode_block(blocks[fullest])?, SmallVec::<[_; 40]>::new());
        for (index, &block) in blocks.iter().enumerate() {
            sources.push(if index == fullest { first.clone() } else { encode_block(block)? });
        }
        self.max_entries.is_none_or(|max| entry_count <= max).then_some(())?;

        if image.layout.is_reversed {
            sources.reverse();
        }
        let mut difference = Difference::default();
        for (slot, source) in &sources {
            difference.add_write(image.store_blocks(*slot, &self.buffers.bytes[source.clone()]));
        }
        image.set_entry_count(entry_count);
        Some(difference)
    }

    /// Appends a block with its `edits` to the buffer, and returns how many entries it gains. Returns `None` if
    /// it does not fit in its slot.
    fn encode_edited_block(&mut self, image: &Image, edits: BlockEdits<'_>) -> Option<isize> {
        let (layout, index) = (&image.layout, edits.index);
        let slot = layout.get_slot(index);
        let block = image.get_block(slot);
        let location = (self.checksum_key, self.pointer, layout.geometry.get_offset(slot));
        let get_fence = |is_high| layout.boundaries.get_fence(index + usize::from(is_high));
        let count = edits.encode_block(
            block,
            get_fence,
            location,
            layout.geometry,
            &mut self.buffers.bytes,
        )?;
        Some(count as isize - block.get_entry_count() as isize)
    }

    /// As [`LeafEditor::apply_edits`], for the edits of `blocks`, one of which overflows.
    fn shift_entries(
        &mut self,
        image: &mut Image,
        blocks: &[BlockEdits<'_>],
    ) -> Option<Difference> {
        let Layout { geometry, is_reversed, is_irregular, ref boundaries } = image.layout;
        (!is_reversed).then_some(())?;
        let view = &View::from_start(self.checksum_key, self.pointer, &image.bytes);
        let (shift, part) =
            (Shift { view, geometry, is_irregular, blocks }, &mut self.buffers.part);
        let last_key = blocks.last()?.edits.last()?.key;
        let window = match !is_irregular && is_near_low(last_key, boundaries.get_outer_fences()) {
            true => shift.pack_tail(boundaries.get_block_count(), part),
            false => shift.balance_blocks(part),
        }?;
        let entry_count = image.get_entry_count() + part.entries.len() - window.initial_count;
        self.max_entries.is_none_or(|max| entry_count <= max).then_some(())?;
        let difference = shift.encode_window(&window, self.buffers);
        image.store_blocks(window.slots.start, &self.buffers.bytes);
        image.layout.boundaries.replace_blocks(window.slots, window.boundaries);
        image.set_entry_count(entry_count);
        Some(difference)
    }
}

impl Image {
    #[inline]
    fn set_entry_count(&mut self, entry_count: usize) {
        self.layout.boundaries.set_index(self.layout.get_block_count(), entry_count);
    }

    /// Copies `blocks` to the slots from `slot` on, and returns their range.
    #[inline]
    fn store_blocks(&mut self, slot: usize, blocks: &[u8]) -> Range<usize> {
        let offset = self.layout.geometry.get_offset(slot);
        let range = offset..offset + blocks.len();
        self.bytes.resize(self.bytes.len().max(range.end), 0);
        self.bytes[range.clone()].copy_from_slice(blocks);
        range
    }

    /// Returns the entries of this image, which may have been edited, and counts those of each block again.
    pub(crate) fn decode_entries(&mut self) -> Entries {
        let mut entries = Entries::with_capacity(2 * self.get_entry_count(), 2 * self.bytes.len());
        let mut fence = KeyBuffer::new(self.layout.boundaries.get_fence(0));
        for index in 0..self.layout.get_block_count() {
            self.layout.boundaries.set_index(index, entries.len());
            let block = self.get_block(self.layout.get_slot(index));
            block.copy_entries(fence.get_padded(), 0..block.get_entry_count(), false, &mut entries);
            block.load_fence(true, &mut fence);
        }
        assert_eq!(entries.len(), self.get_entry_count(), "edits keep the entry count");
        entries
    }
}
