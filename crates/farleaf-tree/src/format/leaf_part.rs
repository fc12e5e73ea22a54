//! Changing one block of a locked leaf, and if need be its neighbors, without the rest of it.

use farleaf_pool::ChecksumKey;
use farleaf_pool::Patch;
use farleaf_pool::layout::{NODE_BYTES, Pointer};
use smallvec::SmallVec;

use super::block::{Block, BlockPlan, BlockPosition};
use super::checksum::CHECKSUM_BYTES;
use super::geometry::SlotGeometry;
use super::header::Header;
use super::node::Node;
use super::view::View;
use crate::entries::{Edit, Entries, SHORT_BYTES, StoredValue};
use crate::key::{Probe, copy_bytes};

/// The block of a live leaf that covers `key`, as it was read under the lock.
pub(crate) struct LockedBlock<'a> {
    block: Block<'a>,
    slot: usize,
    key: &'a [u8],
}

/// One block of a live leaf, decoded.
struct LeafPart {
    /// The fences and the entries of the block. Only the entries may be changed.
    node: Node,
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

    /// Returns the share of its slot in `view` that the entries of the first new block take. It is 0 only if
    /// there are none.
    pub(crate) fn measure_block_fill(&self, view: &View<'_>) -> f32 {
        let block = Block::parse(&self.bytes).expect("a difference starts with a block");
        let stride = view.geometry.map_or(NODE_BYTES, SlotGeometry::get_stride);
        block.count_entry_bytes().max(block.get_entry_count()) as f32 / stride as f32
    }
}

impl<'a> LockedBlock<'a> {
    /// Returns the block that covers `key` in `view`, or `None` if there is none, or it is retired or
    /// frozen. `view` and the bytes of the `header` of the leaf were read under its lock.
    #[inline]
    pub(crate) fn find(header: &[u8], view: &View<'a>, key: &'a [u8]) -> Option<Self> {
        // A block can be valid at the offset of a slot of an outdated geometry, which has another size.
        let geometry = view
            .header
            .or_else(|| Header::validate(view.checksum_key, view.pointer, header))?
            .geometry;
        (view.geometry == Some(geometry)).then_some(())?;
        let (slot, block) = view.find_block(Probe::at(key))?;
        (block.get_level() == 0 && !block.is_frozen()).then_some(Self { block, slot, key })
    }

    #[inline]
    pub(crate) fn find_value(&self) -> Option<StoredValue<'a>> {
        self.block.find_value(self.key)
    }

    /// Returns the writes that give the key `value`, or remove it. Returns `None` if that needs more than `view`.
    #[inline]
    pub(crate) fn encode_edit(
        &self,
        view: &View<'_>,
        value: Option<StoredValue<'_>>,
    ) -> Option<PartDifference> {
        let geometry = view.geometry?;
        let (edit, offset) = (Edit { key: self.key, value }, geometry.get_offset(self.slot));
        let location = (view.checksum_key, view.pointer, offset);
        if let Some(bytes) = self.block.splice_entry(edit, location, geometry.get_stride()) {
            return Some(PartDifference { retired: SmallVec::new(), offset: offset as u16, bytes });
        }
        let mut part = LeafPart::decode_block(view, self.slot, self.block, self.key)?;
        part.node.entries.apply_edits(&[edit]);
        part.encode(view.checksum_key).or_else(|| part.encode_with_neighbors(view))
    }
}

impl LeafPart {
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
    fn get_max_bytes(&self) -> usize {
        self.geometry.get_stride()
    }

    /// Returns the one write that stores the entries, or `None` if they no longer fit in the block.
    #[inline]
    fn encode(&self, checksum_key: &ChecksumKey) -> Option<PartDifference> {
        let (Node { low, high, entries, .. }, max_bytes) = (&self.node, self.get_max_bytes());
        let plan =
            BlockPlan::new(&self.node, 0..entries.len(), [low, high], self.position, max_bytes)?;
        let offset = self.geometry.get_offset(self.slot);
        let mut bytes = Vec::with_capacity(max_bytes + 2 * SHORT_BYTES);
        plan.encode(checksum_key, self.pointer, offset, &mut bytes);
        Some(PartDifference { retired: SmallVec::new(), offset: offset as u16, bytes })
    }

    /// Returns the writes that shift entries toward the nearest block in `view` with room, which may be a
    /// new one after the last. Returns `None` if there is none.
    fn encode_with_neighbors(&self, view: &View<'_>) -> Option<PartDifference> {
        (!self.position.is_reversed).then_some(())?;
        let mut targets = [-1, 1].map(|step| self.find_room(view, step));
        targets.sort_by_key(|target| target.map(|slot| slot.abs_diff(self.slot)));
        targets.into_iter().flatten().find_map(|target| self.shift_entries(view, target))
    }

    /// Returns the first slot in the direction of `step` that probably has room for one more entry.
    fn find_room(&self, view: &View<'_>, step: isize) -> Option<usize> {
        let (mut slot, (_, mut block)) = (self.slot, view.parse_block(self.slot)?);
        let entry_bytes = block.estimate_entry_bytes() - block.get_prefix_length();
        loop {
            slot = slot.checked_add_signed(step)?;
            if step > 0 && block.is_last() {
                return Some(slot).filter(|&slot| slot < self.geometry.get_slot_count());
            }
            (_, block) = view.parse_block(slot)?;
            if block.len() + entry_bytes <= self.get_max_bytes() {
                return Some(slot);
            }
        }
    }

    /// Returns the blocks from the one beside this to that in `target`, or to the last one, in key order.
    fn decode_neighbors(&self, view: &View<'_>, target: usize) -> Option<Vec<Self>> {
        let (mut parts, is_upward) = (Vec::<Self>::new(), target > self.slot);
        while let part = parts.last().unwrap_or(self)
            && part.slot != target
            && !(is_upward && part.position.is_last)
        {
            let (slot, fence) = match is_upward {
                true => (part.slot + 1, &part.node.high),
                false => (part.slot - 1, &part.node.low),
            };
            let block = view.get_block(slot, fence).filter(|it| it.has_fence(!is_upward, fence))?;
            parts.push(Self::decode_block(view, slot, block, fence)?);
        }
        parts.sort_by_key(|part| part.slot);
        Some(parts)
    }

    /// Encodes the blocks from this one to the slot `target`. Each passes on as few entries as possible.
    fn shift_entries(&self, view: &View<'_>, target: usize) -> Option<PartDifference> {
        let (neighbors, is_upward) = (self.decode_neighbors(view, target)?, target > self.slot);
        let mut parts: SmallVec<[&Self; 8]> = neighbors.iter().collect();
        parts.insert(if is_upward { 0 } else { parts.len() }, self);
        let (first, last) = (parts[0], parts[parts.len() - 1]);
        let (block_count, max_bytes) = (target.abs_diff(self.slot) + 1, self.get_max_bytes());
        let mut node = Node {
            low: copy_bytes(&first.node.low),
            high: copy_bytes(&last.node.high),
            entries: Entries::with_capacity(8 * block_count, 2 * max_bytes * block_count),
            ..Node::default()
        };
        // The number of entries below each block, and below the high fence.
        let mut cuts = SmallVec::<[usize; 8]>::from_slice(&[0]);
        for Self { node: Node { entries, .. }, .. } in &parts {
            node.entries.extend_from(entries, 0..entries.len());
            cuts.push(node.entries.len());
        }
        let count = node.entries.len();
        cuts.resize(block_count + 1, count);
        let plan_block = |index: usize, [start, end]: [usize; 2]| {
            let (is_first, is_last) = (index == 0, index + 1 == block_count);
            let get_separator = |cut| (0 < cut && cut < count).then(|| node.get_separator(cut));
            let low = if is_first { &node.low } else { get_separator(start)? };
            let high = if is_last { &node.high } else { get_separator(end)? };
            let position = BlockPosition {
                is_first: is_first && first.position.is_first,
                is_last: is_last && last.position.is_last,
                is_reversed: false,
            };
            (start < end).then_some(())?;
            BlockPlan::new(&node, start..end, [low, high], position, max_bytes)
        };
        for step in 1..block_count {
            let index = if is_upward { step - 1 } else { block_count - step };
            let (start, end) = (cuts[index], cuts[index + 1]);
            let fits = |indexes| plan_block(index, indexes).is_some();
            match is_upward {
                true => cuts[index + 1] = (start..=end).rfind(|&end| fits([start, end]))?,
                false => cuts[index] = (start..=end).find(|&start| fits([start, end]))?,
            }
        }
        let offset = self.geometry.get_offset(first.slot);
        let mut bytes = Vec::with_capacity(block_count * max_bytes + 2 * SHORT_BYTES);
        for (index, &indexes) in cuts.array_windows().enumerate() {
            bytes.resize(index * max_bytes, 0);
            plan_block(index, indexes)?.encode(
                view.checksum_key,
                self.pointer,
                offset + bytes.len(),
                &mut bytes,
            );
        }
        let retire = |part: &&Self| {
            (self.geometry.get_offset(part.slot) as u16, (!part.checksum).to_le_bytes())
        };
        let retired = parts.iter().map(retire).collect();
        Some(PartDifference { retired, offset: offset as u16, bytes })
    }
}
