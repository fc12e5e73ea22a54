//! The edits of a leaf on a grid that overflow a block, which then passes entries to its neighbors.
//!
//! The blocks whose ranges change are retired and written as one packet. The others stay as they are, unless
//! they have edits.

use std::ops::Range;

use super::cursor::BlockCursor;
use super::difference::Difference;
use super::edit::LeafEditor;
use super::grid::Grid;
use super::image::Image;
use super::layout::Boundary;
use super::node::Node;
use super::packing::Packer;
use crate::entries::{Edit, Entries};
use crate::key::{Probe, copy_bytes};

/// Entries pass through at most this many blocks. A new layout also finds whether the leaf has become irregular.
const MAX_DISTANCE: usize = 6;

/// Adjacent blocks of a leaf, with their edits applied.
struct Window {
    first_slot: usize,
    part: Node,
    /// The boundaries with which every block fits its slot.
    boundaries: Vec<Boundary>,
    growth: isize,
}

impl LeafEditor<'_> {
    /// As [`LeafEditor::apply_edits`], for `edits` that overflow a block.
    pub(super) fn shift_entries(
        &mut self,
        image: &mut Image,
        edits: &[Edit<'_>],
    ) -> Option<Difference> {
        let Window { first_slot, part, boundaries, growth } = create_window(image, edits)?;
        let entry_count = image.get_entry_count().strict_add_signed(growth);
        self.max_entries.is_none_or(|max| entry_count <= max).then_some(())?;

        let (mut difference, mut packet) = (Difference::default(), None::<Range<usize>>);
        for (slot, [low, high]) in (first_slot..).zip(boundaries.array_windows()) {
            if image.layout.get_fences(slot) != [&low.fence[..], &high.fence[..]] {
                difference.retire_block(image, slot);
                packet = Some(packet.map_or(slot, |it| it.start)..slot + 1);
            }
        }
        let (slots, packet) = (first_slot..first_slot + boundaries.len() - 1, packet?);
        let Image { bytes, layout, .. } = image;
        layout.boundaries.splice(slots.start..=slots.end, boundaries);
        let mut edits = edits;
        for slot in slots {
            let [_, high] = layout.get_fences(slot);
            let edit_count =
                edits.iter().take_while(|it| !Probe::at(it.key).is_after(high)).count();
            edits = &edits[edit_count..];
            if edit_count == 0 && !packet.contains(&slot) {
                continue;
            }
            let indexes = [slot, slot + 1].map(|index| layout.boundaries[index].index);
            let plan = layout.plan_block(&part, slot, indexes).expect("the block fits its slot");
            let offset = layout.geometry.get_offset(slot);
            self.buffer.clear();
            plan.encode(self.checksum_key, self.pointer, offset, self.buffer);
            let end = offset + self.buffer.len();
            bytes.resize(bytes.len().max(end), 0);
            bytes[offset..end].copy_from_slice(self.buffer);
            let is_joined = packet.contains(&slot) && slot > packet.start;
            difference.add_write(layout.geometry.get_offset(slot - usize::from(is_joined))..end);
        }
        layout.boundaries.last_mut()?.index = entry_count;
        Some(difference)
    }
}

/// Returns the blocks of `edits`, and as many on either side as lead to one that probably has room.
fn find_slots(image: &Image, edits: &[Edit<'_>]) -> Option<Range<usize>> {
    let (layout, mut cursor) = (&image.layout, BlockCursor::new(image));
    let (block_count, stride) = (layout.get_block_count(), layout.geometry.get_stride());
    (!layout.is_reversed && block_count == layout.geometry.get_slot_count()).then_some(())?;
    let Edit { key, value } = edits.first()?;
    let (first, last) = (cursor.seek_block(key), cursor.seek_block(edits.last()?.key));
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

/// Returns `None` if the leaf is not on a grid, or the blocks around `edits` have too little room.
fn create_window(image: &Image, edits: &[Edit<'_>]) -> Option<Window> {
    let slots = find_slots(image, edits)?;
    let byte_count = slots.len() * image.layout.geometry.get_stride();
    let mut entries = Entries::with_capacity(8 * slots.len(), 2 * byte_count);
    image.copy_block_entries(slots.clone(), &mut entries);
    let initial_count = entries.len();
    entries.apply_edits(edits);
    let growth = entries.len() as isize - initial_count as isize;

    let (old, mut index) = (&image.layout.boundaries[slots.start..=slots.end], 0);
    let mut boundaries = Vec::with_capacity(old.len());
    boundaries.push(Boundary { fence: copy_bytes(&old[0].fence), index });
    for Boundary { fence, .. } in &old[1..] {
        let is_below = |&index: &usize| !Probe::at(entries.get_key(index)).is_after(fence);
        index += (index..entries.len()).take_while(is_below).count();
        boundaries.push(Boundary { fence: copy_bytes(fence), index });
    }
    let (part, mut grid) = (Node { entries, ..Node::default() }, Grid { boundaries });
    Packer::new(&part, image.layout.geometry).move_boundaries(&mut grid)?;
    Some(Window { first_slot: slots.start, part, boundaries: grid.boundaries, growth })
}
