//! The edits that overflow a block, which then passes entries to its neighbors.
//!
//! A leaf on a grid passes them to either side. A dense tail packs its last blocks again, and may add some. The
//! blocks whose ranges change are retired and written as one packet. The others stay as they are, unless they
//! have edits.

use std::ops::Range;

use super::boundaries::Boundaries;
use super::difference::Difference;
use super::edit::{BlockEdits, EditBuffers, LeafEditor};
use super::grid::Grid;
use super::image::Image;
use super::layout::Layout;
use super::node::Node;
use super::packing::Packer;
use crate::entries::Edit;
use crate::key::{OPEN_RANGE_POSITION, compare_keys, copy_bytes, interpolate};

/// Entries pass through at most this many blocks. A new layout also finds whether the leaf has become irregular.
const MAX_DISTANCE: usize = 6;

/// Adjacent blocks of a leaf, with their edits applied.
struct Window {
    slots: Range<usize>,
    /// The boundaries that replace those of `slots`, with which every block fits its slot.
    boundaries: Boundaries,
    /// The number of its entries before the edits.
    initial_count: usize,
}

impl LeafEditor<'_> {
    /// As [`LeafEditor::apply_edits`], for the edits of `blocks`, one of which overflows.
    pub(super) fn shift_entries(
        &mut self,
        image: &mut Image,
        blocks: &[BlockEdits<'_>],
    ) -> Option<Difference> {
        (!image.layout.is_reversed).then_some(())?;
        let part = &mut self.buffers.part;
        let window = match is_near_low(&image.layout, blocks.last()?.edits.last()?.key) {
            true => pack_tail(image, blocks, part),
            false => balance_cells(image, blocks, part),
        }?;
        let entry_count = image.get_entry_count() + part.entries.len() - window.initial_count;
        self.max_entries.is_none_or(|max| entry_count <= max).then_some(())?;
        let difference = self.store_window(image, window, blocks);
        image.set_entry_count(entry_count);
        Some(difference)
    }

    /// Replaces the blocks of `window` in `image`, as far as their ranges change or they are among `blocks`.
    fn store_window(
        &mut self,
        image: &mut Image,
        Window { slots, boundaries, .. }: Window,
        blocks: &[BlockEdits<'_>],
    ) -> Difference {
        let (mut difference, new_end) =
            (Difference::default(), slots.start + boundaries.get_block_count());
        // A bit for each boundary of the window that stays, and then for each slot that keeps its range.
        let mut kept_mask = 0_u64;
        for number in 0..=slots.len().min(boundaries.get_block_count()) {
            let old = image.layout.boundaries.get_fence(slots.start + number);
            kept_mask |=
                u64::from(compare_keys(old, boundaries.get_fence(number)).is_eq()) << number;
        }
        let changed_mask = !(kept_mask & kept_mask >> 1) << slots.start;
        let is_changed = |slot: &usize| changed_mask >> slot & 1 == 1;
        slots.clone().filter(is_changed).for_each(|slot| difference.retire_block(image, slot));
        let mut changed_slots = (slots.start..new_end).filter(is_changed);
        let packet = changed_slots
            .next()
            .map_or(0..0, |first| first..changed_slots.next_back().unwrap_or(first) + 1);
        let edited_mask = blocks.iter().fold(0_u64, |mask, block| mask | 1 << block.index);
        image.layout.boundaries.replace_blocks(slots.clone(), boundaries);

        let EditBuffers { bytes, part } = self.buffers;
        for slot in slots.start..new_end {
            let (layout, geometry) = (&image.layout, image.layout.geometry);
            let offset = geometry.get_offset(slot);
            if (changed_mask | edited_mask) >> slot & 1 == 1 {
                let plan = layout.plan_block(part, slot).expect("the block fits its slot");
                bytes.clear();
                plan.encode(self.checksum_key, self.pointer, offset, bytes);
                let end = image.store_block(slot, bytes).end;
                let is_joined = packet.contains(&slot);
                difference.add_write(
                    if is_joined { geometry.get_offset(packet.start) } else { offset }..end,
                );
            }
        }
        difference
    }
}

/// Returns whether a leaf that ends with `key` is the last of an ascending run.
fn is_near_low(layout: &Layout, key: &[u8]) -> bool {
    let [low, high] = layout.boundaries.get_outer_fences();
    interpolate(key, low, high) < OPEN_RANGE_POSITION
}

/// Gives `part` the entries that `slots` have after the edits of `blocks`, and passes the number of entries below
/// the end of each slot to `visit`. Returns the number of entries before the edits.
#[inline(always)]
fn merge_slots(
    image: &Image,
    (slots, blocks): (Range<usize>, &[BlockEdits<'_>]),
    Node { entries, .. }: &mut Node,
    mut visit: impl FnMut(usize, usize),
) -> usize {
    entries.clear();
    let (mut blocks, mut initial_count) = (blocks.iter().peekable(), 0);
    for index in slots {
        let block = image.get_block(index);
        let prefix = &image.layout.boundaries.get_fence(index)[..block.get_prefix_length()];
        let edits = blocks.next_if(|it| it.index == index).map_or(&[][..], |it| it.edits);
        BlockEdits { index, edits }
            .merge_entries(block, |suffix, value| entries.push_stored(prefix, suffix, value));
        initial_count += block.get_entry_count();
        visit(index, entries.len());
    }
    initial_count
}

/// Packs a dense tail from the first of `blocks` on. Returns `None` if the leaf is no such tail, or is full.
fn pack_tail(image: &Image, blocks: &[BlockEdits<'_>], part: &mut Node) -> Option<Window> {
    let (layout, block_count) = (&image.layout, image.layout.get_block_count());
    // The last block has long keys, so it can have overflowed before the one below it was full.
    let slots = blocks.first()?.index.min(block_count.saturating_sub(2))..block_count;
    let slot_count = layout.geometry.count_tail_slots().saturating_sub(slots.start);
    (!layout.is_irregular && slot_count > 0).then_some(())?;
    let initial_count = merge_slots(image, (slots.clone(), blocks), part, |_, _| {});
    is_near_low(layout, part.entries.get_last_key()?).then_some(())?;
    [part.low, part.high] =
        [slots.start, slots.end].map(|it| copy_bytes(layout.boundaries.get_fence(it)));
    let boundaries = Packer::new(part, layout.geometry).list_dense_boundaries(slot_count).ok()?;
    Some(Window { slots, boundaries, initial_count })
}

/// Returns the slots of `blocks`, and as many on either side as lead to one that probably has room.
fn find_slots(image: &Image, blocks: &[BlockEdits<'_>]) -> Option<Range<usize>> {
    let layout = &image.layout;
    let (block_count, stride) = (layout.get_block_count(), layout.geometry.get_stride());
    (block_count == layout.geometry.get_slot_count()).then_some(())?;
    let (first, last) = (blocks.first()?.index, blocks.last()?.index);
    let Edit { key, value } = blocks[0].edits.first()?;
    let entry_bytes = key.len() + value.map_or(0, |value| value.bytes.len());
    let has_room = |slot: usize| {
        let block = image.get_block(slot);
        block.len() + entry_bytes <= stride + block.get_prefix_length()
    };
    let get_slots =
        |distance: usize| first.saturating_sub(distance)..block_count.min(last + 1 + distance);
    let ends_with_room = |slots: &Range<usize>| {
        (slots.start < first && has_room(slots.start))
            || (slots.end > last + 1 && has_room(slots.end - 1))
    };
    (1..=MAX_DISTANCE).map(get_slots).find(ends_with_room).or(Some(get_slots(MAX_DISTANCE)))
}

/// Returns `None` if the leaf is not on a grid, or the blocks around `blocks` have too little room.
fn balance_cells(image: &Image, blocks: &[BlockEdits<'_>], part: &mut Node) -> Option<Window> {
    let slots = find_slots(image, blocks)?;
    let mut grid = Grid { boundaries: Boundaries::for_blocks(slots.len()) };
    grid.boundaries.extend_from(&image.layout.boundaries, slots.start..slots.end + 1);
    grid.boundaries.set_index(0, 0);
    let set_index = |slot, end| grid.boundaries.set_index(slot + 1 - slots.start, end);
    let initial_count = merge_slots(image, (slots.clone(), blocks), part, set_index);
    Packer::new(part, image.layout.geometry).move_boundaries(&mut grid)?;
    Some(Window { slots, boundaries: grid.boundaries, initial_count })
}
