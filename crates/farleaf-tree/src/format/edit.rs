//! Editing the image of a locked leaf, without decoding or encoding the blocks that do not change.
//!
//! A block with room keeps its range, so one write publishes its edits. A dense tail passes the excess of
//! a full block on to the later ones, which are retired and written as one packet. A leaf on a grid
//! [shifts](super::shift) entries to either side. Any other overflow needs a new [`Layout`](super::layout::Layout).

use std::cmp::Ordering;
use std::ops::Range;

use farleaf_pool::ChecksumKey;
use farleaf_pool::layout::Pointer;
use smallvec::SmallVec;

use super::block::{BlockForm, append_lengths, get_value_tag};
use super::cursor::BlockCursor;
use super::difference::Difference;
use super::image::Image;
use super::layout::Boundary;
use super::node::Node;
use super::packing::Packer;
use crate::entries::{Edit, Entries, StoredValue};
use crate::key::{KeyBuffer, OPEN_RANGE_POSITION, Probe, compare_keys, copy_bytes, interpolate};

/// More edits seldom fit, and cost as much as a new layout.
const MAX_EDIT_COUNT: usize = 128;

/// What the edits of one leaf need besides its image.
pub(crate) struct LeafEditor<'a> {
    pub(crate) checksum_key: &'a ChecksumKey,
    pub(crate) pointer: Pointer,
    pub(crate) max_entries: Option<usize>,
    /// Holds the new blocks until all are known to fit.
    pub(crate) buffer: &'a mut Vec<u8>,
}

/// The new blocks of a tail from `index` on. The indexes of `boundaries` are those of the entries of `part`.
struct RepackedSuffix {
    index: usize,
    part: Node,
    boundaries: Vec<Boundary>,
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
        let (mut cursor, mut entry_count) = (BlockCursor::new(image), image.get_entry_count());
        let (mut blocks, mut suffix) = (SmallVec::<[(usize, Range<usize>); 8]>::new(), None);
        let (all_edits, mut previous) = (edits, None);
        self.buffer.clear();
        while let [first, later @ ..] = edits {
            let (index, start) = (cursor.seek_block(first.key), self.buffer.len());
            let [_, high] = image.layout.get_fences(index);
            let count = 1 + later.iter().take_while(|it| !Probe::at(it.key).is_after(high)).count();
            let Some(growth) = self.encode_edited_block(image, index, &edits[..count]) else {
                if !is_near_low(image, all_edits.last()?.key) {
                    return self.shift_entries(image, all_edits);
                }
                // The last block has long keys, so it can have overflowed before the one below it was full.
                let index = index.min(image.layout.get_block_count().saturating_sub(2));
                if let Some((_, earlier_edits, earlier_count)) =
                    previous.filter(|it: &(_, _, _)| it.0 == index)
                {
                    (edits, entry_count, _) = (earlier_edits, earlier_count, blocks.pop());
                }
                let (repacked, growth) = repack_suffix(image, index, edits)?;
                (suffix, entry_count) = (Some(repacked), entry_count.strict_add_signed(growth));
                break;
            };
            blocks.push((image.layout.get_slot(index), start..self.buffer.len()));
            previous = Some((index, edits, entry_count));
            (edits, entry_count) = (&edits[count..], entry_count.strict_add_signed(growth));
        }
        self.max_entries.is_none_or(|max| entry_count <= max).then_some(())?;

        if image.layout.is_reversed {
            blocks.reverse();
        }
        let mut difference = Difference::default();
        for (slot, source) in blocks {
            let offset = image.layout.geometry.get_offset(slot);
            let target = offset..offset + source.len();
            image.bytes.resize(image.bytes.len().max(target.end), 0);
            image.bytes[target.clone()].copy_from_slice(&self.buffer[source]);
            difference.add_write(target);
        }
        if let Some(suffix) = suffix {
            self.store_suffix(image, suffix, &mut difference);
        }
        let block_count = image.layout.get_block_count();
        image.layout.boundaries[block_count].index = entry_count;
        Some(difference)
    }

    /// Appends the block at `index` with `edits` to the buffer, and returns how many entries it gains.
    /// Returns `None` if it does not fit in its slot.
    #[inline]
    fn encode_edited_block(
        &mut self,
        image: &Image,
        index: usize,
        edits: &[Edit<'_>],
    ) -> Option<isize> {
        let (layout, slot) = (&image.layout, image.layout.get_slot(index));
        let block = image.get_block(slot);
        let (prefix_length, mut stored) = (block.get_prefix_length(), block.iterate_entries());
        let mut entries = SmallVec::<[(&[u8], StoredValue<'_>); 16]>::new();
        let mut next = stored.next();
        for Edit { key, value } in edits {
            let suffix = &key[prefix_length..];
            while let Some(entry) = next
                && let ordering @ (Ordering::Less | Ordering::Equal) = compare_keys(entry.0, suffix)
            {
                if ordering.is_lt() {
                    entries.push(entry);
                }
                next = stored.next();
            }
            if let Some(value) = *value {
                entries.push((suffix, value));
            }
        }
        while let Some(entry) = next {
            entries.push(entry);
            next = stored.next();
        }
        let (fences, position, entries) =
            (layout.get_fences(index), layout.get_position(index), &entries[..]);
        let form = BlockForm { fences, position, level: 0, is_frozen: false };
        let lengths =
            || entries.iter().map(|&(suffix, value)| (suffix.len(), get_value_tag(value)));
        let descriptor = form.create_descriptor(
            prefix_length,
            entries.len(),
            lengths,
            layout.geometry.get_stride(),
        )?;
        let location = (self.checksum_key, self.pointer, layout.geometry.get_offset(slot));
        form.encode(descriptor, location, self.buffer, |target| {
            for &(suffix, value) in entries {
                append_lengths(descriptor, || (suffix.len(), value), target);
                target.extend_from_slice(suffix);
                target.extend_from_slice(value.bytes);
            }
        });
        Some(entries.len() as isize - block.get_entry_count() as isize)
    }

    /// Replaces the last blocks of `image` by those of `suffix`.
    fn store_suffix(&self, image: &mut Image, suffix: RepackedSuffix, difference: &mut Difference) {
        let RepackedSuffix { index: first, part, boundaries } = suffix;
        (first..image.layout.get_block_count())
            .for_each(|slot| difference.retire_block(image, slot));
        let Image { bytes, layout, .. } = image;
        layout.boundaries.truncate(first);
        layout.boundaries.extend(boundaries);
        for slot in first..layout.get_block_count() {
            let indexes = [slot, slot + 1].map(|index| layout.boundaries[index].index);
            let plan = layout.plan_block(&part, slot, indexes).expect("the block fits its slot");
            let offset = layout.geometry.get_offset(slot);
            bytes.resize(offset, 0);
            plan.encode(self.checksum_key, self.pointer, offset, bytes);
        }
        difference.add_write(layout.geometry.get_offset(first)..bytes.len());
    }
}

/// Returns whether a leaf that ends with `key` is the last of an ascending run.
fn is_near_low(Image { layout, .. }: &Image, key: &[u8]) -> bool {
    let [low, high] = [0, layout.get_block_count()].map(|index| &layout.boundaries[index].fence);
    interpolate(key, low, high) < OPEN_RANGE_POSITION
}

/// Packs the entries of a dense tail from the block at `index` on, with `edits`. Also returns how many entries
/// it gains. Returns `None` if the leaf is no such tail, or is full.
fn repack_suffix(
    image: &Image,
    index: usize,
    edits: &[Edit<'_>],
) -> Option<(RepackedSuffix, isize)> {
    let (layout, block_count) = (&image.layout, image.layout.get_block_count());
    (!layout.is_reversed && !layout.is_irregular).then_some(())?;
    let slot_count = layout.geometry.count_tail_slots().checked_sub(index).filter(|&it| it > 0)?;
    let capacity = 8 * (block_count - index) + edits.len();
    let mut entries = Entries::with_capacity(capacity, capacity * 40);
    image.copy_block_entries(index..block_count, &mut entries);
    let initial_count = entries.len();
    entries.apply_edits(edits);
    is_near_low(image, entries.get_last_key()?).then_some(())?;
    let growth = entries.len() as isize - initial_count as isize;
    let [low, high] = [index, block_count].map(|it| copy_bytes(&layout.boundaries[it].fence));
    let part = Node { low, high, entries, ..Node::default() };
    let mut boundaries =
        Packer::new(&part, layout.geometry).list_dense_boundaries(slot_count).ok()?;
    let [_, first_high] = layout.get_fences(index);
    let is_first_unchanged =
        *first_high == *boundaries[1].fence && Probe::at(edits[0].key).is_after(first_high);
    boundaries.drain(..usize::from(is_first_unchanged));
    Some((
        RepackedSuffix { index: index + usize::from(is_first_unchanged), part, boundaries },
        growth,
    ))
}

impl Image {
    /// Appends the entries of the blocks at `indexes` to `entries`.
    #[inline]
    pub(super) fn copy_block_entries(&self, indexes: Range<usize>, entries: &mut Entries) {
        let mut fence = KeyBuffer::new(&self.layout.boundaries[indexes.start].fence);
        for index in indexes {
            let block = self.get_block(self.layout.get_slot(index));
            block.copy_entries(fence.get_padded(), 0..block.get_entry_count(), false, entries);
            block.load_fence(true, &mut fence);
        }
    }

    /// Returns the entries of this image, which may have been edited, and counts those of each block again.
    pub(crate) fn decode_entries(&mut self) -> Entries {
        let mut entries = Entries::with_capacity(2 * self.get_entry_count(), 2 * self.bytes.len());
        let (block_count, mut entry_count) = (self.layout.get_block_count(), 0);
        self.copy_block_entries(0..block_count, &mut entries);
        for index in 0..block_count {
            self.layout.boundaries[index].index = entry_count;
            entry_count += self.get_block(self.layout.get_slot(index)).get_entry_count();
        }
        assert_eq!(entries.len(), self.get_entry_count(), "edits keep the entry count");
        entries
    }
}
