//! The edits that overflow a block, which then passes entries to its neighbors.
//!
//! A dense tail packs its last blocks again, and may add some. Any other leaf passes entries toward the nearest
//! block with room. The blocks whose ranges change are retired and written as one packet. The others stay as they
//! are, unless they have edits.
//!
//! A shift needs only a [`View`] of those blocks, so it also works on a part of a leaf.

use std::ops::Range;

use super::block::{BlockPlan, BlockPosition};
use super::boundaries::Boundaries;
use super::difference::Difference;
use super::edit::{BlockEdits, EditBuffers};
use super::geometry::{MAX_SLOT_COUNT, SlotGeometry};
use super::node::Node;
use super::packing::Packer;
use super::view::View;
use crate::key::{KeyBuffer, OPEN_RANGE_POSITION, compare_keys, copy_bytes, interpolate};

/// Entries pass through at most this many blocks. A new layout also finds whether the leaf has become irregular.
const MAX_DISTANCE: usize = 12;
/// The same in an irregular leaf. Each shift outdates its directory, whereas a new layout updates that.
const MAX_IRREGULAR_DISTANCE: usize = 3;

/// The edits of a live leaf, of which one overflows its block.
pub(super) struct Shift<'a> {
    /// It is exact, and has the geometry of the leaf.
    pub(super) view: &'a View<'a>,
    pub(super) geometry: SlotGeometry,
    pub(super) is_irregular: bool,
    pub(super) blocks: &'a [BlockEdits<'a>],
}

/// Adjacent blocks of a leaf. Their entries, with the edits applied, are in [`EditBuffers::part`].
pub(super) struct Window {
    pub(super) slots: Range<usize>,
    pub(super) boundaries: Boundaries,
    /// One bit for each slot that gets a new range.
    changed_mask: u64,
    /// The number of its entries before the edits.
    pub(super) initial_count: usize,
    /// Whether it has the first and the last block of the leaf.
    position: BlockPosition,
}

impl Window {
    /// Returns this window with `boundaries`, with which every block fits its slot.
    fn replace_boundaries(self, boundaries: Boundaries) -> Self {
        let mut kept_mask = 0_u64;
        for number in 0..=self.slots.len().min(boundaries.get_block_count()) {
            let [old, new] = [&self.boundaries, &boundaries].map(|it| it.get_fence(number));
            kept_mask |= u64::from(compare_keys(old, new).is_eq()) << number;
        }
        Self { changed_mask: !(kept_mask & kept_mask >> 1) << self.slots.start, boundaries, ..self }
    }
}

/// Returns whether a leaf with `fences` that ends with `key` is the last of an ascending run.
pub(super) fn is_near_low(key: &[u8], [low, high]: [&[u8]; 2]) -> bool {
    interpolate(key, low, high) < OPEN_RANGE_POSITION
}

impl Shift<'_> {
    /// Packs a dense tail of `block_count` blocks from the first edited one on. Returns `None` if it is full, or
    /// ends far from its low fence.
    pub(super) fn pack_tail(&self, block_count: usize, part: &mut Node) -> Option<Window> {
        // The last block has long keys, so it can have overflowed before the one below it was full.
        let slots = self.blocks.first()?.index.min(block_count.saturating_sub(2))..block_count;
        let slot_count = self.geometry.count_tail_slots().checked_sub(slots.start)?;
        let window = self.merge_slots(slots, part)?;
        let fences = window.boundaries.get_outer_fences();
        is_near_low(part.entries.get_last_key()?, fences).then_some(())?;
        [part.low, part.high] = fences.map(copy_bytes);
        let packer = Packer::for_part(part, self.geometry, window.position.is_first);
        Some(window.replace_boundaries(packer.list_dense_boundaries(slot_count).ok()?))
    }

    /// Moves as few entries as possible toward the nearest blocks with room. Returns `None` if there is too little.
    pub(super) fn balance_blocks(&self, part: &mut Node) -> Option<Window> {
        let (first, last) = (self.blocks.first()?, self.blocks.last()?);
        let edited = first.index..last.index + 1;
        let max_distance = self.choose_max_distance(last)?;
        let start = self.find_room(first.index, -1, max_distance).unwrap_or(edited.start);
        let end = self.find_room(last.index, 1, max_distance).map_or(edited.end, |slot| slot + 1);
        let [below_count, above_count] = [edited.start - start, end - edited.end];
        let is_single = self.blocks.len() == 1 && first.edits.len() == 1;
        let nearest = match below_count < above_count {
            true => start..edited.end,
            false => edited.start..end,
        };
        let nearest = Some(nearest).filter(|_| is_single && below_count.min(above_count) > 0);
        let slots = Some(start..end).filter(|slots| slots.len() > 1);
        nearest.into_iter().chain(slots).find_map(|slots| {
            let window = self.merge_slots(slots, part)?;
            let packer = Packer::for_part(part, self.geometry, window.position.is_first);
            let (boundaries, _) = packer.move_boundaries(&window.boundaries)?;
            Some(window.replace_boundaries(boundaries))
        })
    }

    /// Returns through how many blocks the entries may pass for which the block of `edits` has no room.
    fn choose_max_distance(&self, edits: &BlockEdits<'_>) -> Option<usize> {
        let (key, (_, block)) = (edits.edits.last()?.key, self.view.parse_block(edits.index)?);
        Some(match self.is_irregular {
            false => MAX_DISTANCE,
            // A run ends in this block and will fill it again, whereas a new layout would spread the room evenly.
            true if is_near_low(key, [&block.get_low(key), &block.get_high(key)]) => MAX_SLOT_COUNT,
            true => MAX_IRREGULAR_DISTANCE,
        })
    }

    /// Returns the first slot after `slot` in the direction of `step` that probably has room for an entry of that one.
    fn find_room(&self, mut slot: usize, step: isize, max_distance: usize) -> Option<usize> {
        let (_, mut block) = self.view.parse_block(slot)?;
        let entry_bytes = block.estimate_entry_bytes() - block.get_prefix_length();
        for _ in 0..max_distance {
            (!block.is_at_edge(step < 0)).then_some(())?;
            slot = slot.checked_add_signed(step)?;
            (_, block) = self.view.parse_block(slot)?;
            if block.len() + entry_bytes <= self.geometry.get_stride() {
                return Some(slot);
            }
        }
        None
    }

    /// Gives `part` the entries that `slots` have after the edits, and returns their present boundaries. Returns
    /// `None` unless the view has a valid block in each, and those ascend.
    #[inline]
    fn merge_slots(&self, slots: Range<usize>, Node { entries, .. }: &mut Node) -> Option<Window> {
        // An edited key has the prefix of its block, and each low fence that of the block before.
        let first = self.blocks.first()?;
        let mut fence = KeyBuffer::new(first.edits.first()?.key);
        for slot in (slots.start..=first.index).rev() {
            self.view.parse_block(slot)?.1.load_fence(false, &mut fence);
        }
        entries.clear();
        let (mut blocks, mut initial_count) = (self.blocks.iter().peekable(), 0);
        let (mut boundaries, mut position) =
            (Boundaries::for_blocks(slots.len()), BlockPosition::default());
        for index in slots.clone() {
            let block = self.view.get_block(index, &fence)?;
            (block.has_fence(false, &fence) && block.get_slot_step() > 0).then_some(())?;
            boundaries.push(&fence, entries.len());
            let edits = blocks.next_if(|it| it.index == index).map_or(&[][..], |it| it.edits);
            let prefix = &fence[..block.get_prefix_length()];
            BlockEdits { index, edits }
                .merge_entries(block, |suffix, value| entries.push_stored(prefix, suffix, value));
            initial_count += block.get_entry_count();
            position.is_first |= block.is_first();
            position.is_last = block.is_last();
            block.load_fence(true, &mut fence);
        }
        boundaries.push(&fence, entries.len());
        Some(Window { slots, boundaries, changed_mask: 0, initial_count, position })
    }

    /// Replaces the bytes of `buffers` with the new blocks of `window`, which start at the offset of its first slot.
    /// Returns the writes of those whose ranges or entries change.
    pub(super) fn encode_window(&self, window: &Window, buffers: &mut EditBuffers) -> Difference {
        let (Window { slots, boundaries, changed_mask, position, .. }, EditBuffers { bytes, part }) =
            (window, buffers);
        let (Self { view, geometry, .. }, block_count) = (self, boundaries.get_block_count());
        let get_old = |slot| view.parse_block(slot).expect("the window has been merged").1;
        let mut difference = Difference::default();
        let is_changed = |slot: &usize| changed_mask >> slot & 1 == 1;
        for slot in slots.clone().filter(is_changed) {
            difference.retire_block(geometry.get_offset(slot), get_old(slot));
        }
        let edited_mask = self.blocks.iter().fold(0_u64, |mask, block| mask | 1 << block.index);
        let new_slots = slots.start..slots.start + block_count;
        let mut changed_slots = new_slots.clone().filter(is_changed);
        let packet = changed_slots
            .next()
            .map_or(0..0, |first| first..changed_slots.next_back().unwrap_or(first) + 1);
        bytes.clear();
        for (number, slot) in new_slots.enumerate() {
            let offset = geometry.get_offset(slot);
            bytes.resize(number * geometry.get_stride(), 0);
            if (changed_mask | edited_mask) >> slot & 1 == 0 {
                bytes.extend_from_slice(get_old(slot).get_bytes());
                continue;
            }
            let position = BlockPosition {
                is_first: position.is_first && number == 0,
                is_last: position.is_last && number + 1 == block_count,
                is_reversed: false,
            };
            let (indexes, fences) = (boundaries.get_indexes(number), boundaries.get_fences(number));
            BlockPlan::new(part, indexes, fences, position, geometry.get_stride())
                .expect("the block fits its slot")
                .encode(view.checksum_key, view.pointer, offset, bytes);
            let start =
                if packet.contains(&slot) { geometry.get_offset(packet.start) } else { offset };
            difference.add_write(start..geometry.get_offset(slots.start) + bytes.len());
        }
        bytes.resize(bytes.len().next_multiple_of(8), 0);
        difference
    }
}
