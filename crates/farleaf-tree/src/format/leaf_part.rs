//! Changing one block of a locked leaf without the rest of it.

use farleaf_pool::layout::Pointer;

use super::block::{BlockPlan, BlockPosition};
use super::header::Header;
use super::node::Node;
use super::view::View;
use crate::entries::{Entries, SHORT_BYTES};
use crate::key::Probe;

/// One block of a live leaf, decoded.
pub(crate) struct LeafPart {
    /// The fences and the entries of the block. Only the entries may be changed.
    pub(crate) node: Node,
    pointer: Pointer,
    offset: usize,
    /// The size of its slot.
    pub(crate) max_bytes: usize,
    position: BlockPosition,
}

impl LeafPart {
    /// Returns the block that covers `key` in `view`, or `None` if there is none, or it is retired or
    /// frozen. `view` and the bytes of the `header` of the leaf were read under its lock.
    pub(crate) fn decode(header: &[u8], view: &View<'_>, key: &[u8]) -> Option<Self> {
        // A block can be valid at the offset of a slot of an outdated geometry, which has another size.
        let geometry = Header::validate(view.pointer, header)?.geometry;
        (view.geometry == Some(geometry)).then_some(())?;
        let (slot, block) = view.find_block(Probe::at(key))?;
        (block.get_level() == 0 && !block.is_frozen()).then_some(())?;
        let count = block.get_entry_count();
        let mut entries =
            Entries::with_capacity(count + 1, (count + 2) * block.estimate_entry_bytes());
        block.copy_entries(key, 0..count, false, &mut entries);
        let (offset, is_reversed) = (geometry.get_offset(slot), block.get_slot_step() < 0);
        Some(Self {
            node: Node {
                low: block.get_low(key),
                high: block.get_high(key),
                entries,
                ..Node::default()
            },
            pointer: view.pointer,
            offset,
            max_bytes: geometry.get_stride(),
            position: BlockPosition {
                is_first: block.is_first(),
                is_last: block.is_last(),
                is_reversed,
            },
        })
    }

    /// Returns the offset and the bytes of the one write that stores the entries, or `None` if they
    /// no longer fit in the block.
    pub(crate) fn encode(&self) -> Option<(usize, Vec<u8>)> {
        let Node { low, high, entries, .. } = &self.node;
        let plan = BlockPlan::new(
            &self.node,
            0..entries.len(),
            [low, high],
            self.position,
            self.max_bytes,
        )?;
        let mut bytes = Vec::with_capacity(self.max_bytes + 2 * SHORT_BYTES);
        plan.encode(self.pointer, self.offset, &mut bytes);
        Some((self.offset, bytes))
    }
}
