//! Changing one block of a locked leaf, and at most one of its neighbors, without the rest of it.

use farleaf_pool::Patch;
use farleaf_pool::layout::Pointer;
use smallvec::SmallVec;

use super::block::{Block, BlockPlan, BlockPosition};
use super::checksum::CHECKSUM_BYTES;
use super::geometry::SlotGeometry;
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
    geometry: SlotGeometry,
    slot: usize,
    position: BlockPosition,
    checksum: u64,
}

/// The writes that store a changed [`LeafPart`], by the rules of [`difference`](super::difference).
pub(crate) struct PartDifference {
    /// The offsets of the blocks whose ranges change, and their complemented checksums.
    retired: SmallVec<[(u16, [u8; CHECKSUM_BYTES]); 2]>,
    offset: u16,
    bytes: Vec<u8>,
}

impl PartDifference {
    /// Lists the writes in the order in which they must be posted.
    #[inline]
    pub(crate) fn list_patches(&self) -> impl Iterator<Item = Patch<'_>> {
        let retirements = self.retired.iter().map(|(offset, bytes)| Patch {
            offset: (*offset).into(),
            bytes,
            is_primary_only: true,
        });
        retirements.chain([Patch::new(self.offset.into(), &self.bytes)])
    }

    /// Returns the size of the new blocks.
    pub(crate) fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }
}

impl LeafPart {
    /// Returns the block that covers `key` in `view`, or `None` if there is none, or it is retired or
    /// frozen. `view` and the bytes of the `header` of the leaf were read under its lock.
    #[inline]
    pub(crate) fn decode(header: &[u8], view: &View<'_>, key: &[u8]) -> Option<Self> {
        // A block can be valid at the offset of a slot of an outdated geometry, which has another size.
        let geometry = view.header.or_else(|| Header::validate(view.pointer, header))?.geometry;
        (view.geometry == Some(geometry)).then_some(())?;
        let (slot, block) = view.find_block(Probe::at(key))?;
        Self::decode_block(view, slot, block, key)
    }

    /// `key` has the prefix of `block`.
    #[inline]
    fn decode_block(view: &View<'_>, slot: usize, block: Block<'_>, key: &[u8]) -> Option<Self> {
        (block.get_level() == 0 && !block.is_frozen()).then_some(())?;
        let count = block.get_entry_count();
        let mut entries =
            Entries::with_capacity(count + 1, (count + 2) * block.estimate_entry_bytes());
        block.copy_entries(key, 0..count, false, &mut entries);
        let (low, high) = (block.get_low(key), block.get_high(key));
        Some(Self {
            node: Node { low, high, entries, ..Node::default() },
            pointer: view.pointer,
            geometry: view.geometry?,
            slot,
            position: BlockPosition {
                is_first: block.is_first(),
                is_last: block.is_last(),
                is_reversed: block.get_slot_step() < 0,
            },
            checksum: block.get_checksum(),
        })
    }

    /// Returns the size of its slot.
    pub(crate) fn get_max_bytes(&self) -> usize {
        self.geometry.get_stride()
    }

    /// Returns the one write that stores the entries, or `None` if they no longer fit in the block.
    #[inline]
    pub(crate) fn encode(&self) -> Option<PartDifference> {
        let (Node { low, high, entries, .. }, max_bytes) = (&self.node, self.get_max_bytes());
        let plan =
            BlockPlan::new(&self.node, 0..entries.len(), [low, high], self.position, max_bytes)?;
        let offset = self.geometry.get_offset(self.slot);
        let mut bytes = Vec::with_capacity(max_bytes + 2 * SHORT_BYTES);
        plan.encode(self.pointer, offset, &mut bytes);
        Some(PartDifference { retired: SmallVec::new(), offset: offset as u16, bytes })
    }

    /// Returns the writes that pass the excess entries on to an adjacent block in `view`, or to a new
    /// block after the last one. Returns `None` if neither has room.
    pub(crate) fn encode_with_neighbor(&self, view: &View<'_>) -> Option<PartDifference> {
        let BlockPosition { is_first, is_last, is_reversed } = self.position;
        (!is_reversed).then_some(())?;
        let decode_neighbor = |slot: usize, fence: &[u8]| {
            let block = view.get_block(slot, fence)?;
            block.has_fence(slot < self.slot, fence).then_some(())?;
            Self::decode_block(view, slot, block, fence)
        };
        let pass_to_previous = || {
            let previous = decode_neighbor(self.slot.checked_sub(1)?, &self.node.low)?;
            previous.encode_pair(Some(self), false)
        };
        let pass_to_next = || match is_last {
            true if self.slot + 1 == self.geometry.get_slot_count() => None,
            true => self.encode_pair(None, true),
            false => {
                self.encode_pair(Some(&decode_neighbor(self.slot + 1, &self.node.high)?), true)
            }
        };
        (!is_first).then(pass_to_previous).flatten().or_else(pass_to_next)
    }

    /// Moves as few entries as possible between this block and the `next` one, which is `None` for an
    /// unused slot. They leave this block if it `is_full`, and else the next one.
    fn encode_pair(&self, next: Option<&Self>, is_full: bool) -> Option<PartDifference> {
        let (last, own_count) = (next.unwrap_or(self), self.node.entries.len());
        let mut node = Node { high: last.node.high.clone(), ..self.node.clone() };
        if let Some(Self { node: Node { entries, .. }, .. }) = next {
            node.entries.extend_from(entries, 0..entries.len());
        }
        let (count, max_bytes) = (node.entries.len(), self.get_max_bytes());
        let plan_lower = |cut| {
            let position = BlockPosition { is_last: false, ..self.position };
            BlockPlan::new(&node, 0..cut, [&node.low, node.get_separator(cut)], position, max_bytes)
        };
        let plan_upper = |cut| {
            let position = BlockPosition { is_first: false, ..last.position };
            let fences = [node.get_separator(cut), &node.high];
            BlockPlan::new(&node, cut..count, fences, position, max_bytes)
        };
        let cut = match is_full {
            true => (1..own_count).rfind(|&cut| plan_lower(cut).is_some())?,
            false => (own_count + 1..count).find(|&cut| plan_upper(cut).is_some())?,
        };
        let (lower, upper) = (plan_lower(cut)?, plan_upper(cut)?);
        let offset = self.geometry.get_offset(self.slot);
        let mut bytes = Vec::with_capacity(2 * (max_bytes + SHORT_BYTES));
        lower.encode(self.pointer, offset, &mut bytes);
        bytes.resize(max_bytes, 0);
        upper.encode(self.pointer, offset + max_bytes, &mut bytes);
        let retire = |part: &Self| {
            (self.geometry.get_offset(part.slot) as u16, (!part.checksum).to_le_bytes())
        };
        let retired = [self].into_iter().chain(next).map(retire).collect();
        Some(PartDifference { retired, offset: offset as u16, bytes })
    }
}
