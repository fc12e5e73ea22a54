//! Conversion between a [`Node`] and its blocks, and the writes that replace one image by another.

use std::ops::Range;

use farleaf_pool::Patch;
use farleaf_pool::layout::Pointer;
use smallvec::SmallVec;

use super::block::{
    Block, CHECKSUM_BYTES, MAX_SIZE_SHIFT, UNIT_BYTES, UNIT_COUNT, compute_checksum, encode_block,
};
use super::node::Node;
use super::packing::{Blocks, Packer};
use crate::entries::{Entries, SHORT_BYTES};

/// Where the entries of a node go.
pub(crate) struct Layout {
    pub(crate) size_shift: u8,
    blocks: Blocks,
}

impl Layout {
    /// Returns the layout with the preferred block size, or `None` if the node should be split.
    pub(crate) fn plan(node: &Node, max_entries: Option<usize>) -> Option<Self> {
        if max_entries.is_some_and(|max| node.entries.len() > max) {
            return None;
        }
        let packer = Packer::new(node);
        Some(Self { size_shift: packer.size_shift, blocks: packer.pack()? })
    }

    /// Returns the layout with the smallest block size that holds the node.
    pub(crate) fn plan_any_size(node: &Node) -> Option<Self> {
        let mut packer = Packer::new(node);
        (packer.size_shift..=MAX_SIZE_SHIFT).find_map(|size_shift| {
            packer.size_shift = size_shift;
            Some(Self { size_shift, blocks: packer.pack()? })
        })
    }
}

/// The bytes of a node, up to the end of its last block.
#[derive(Default)]
pub(crate) struct Image {
    pub(crate) bytes: Vec<u8>,
    pub(crate) size_shift: u8,
    /// A crash has left a block retired, so the next commit encodes the whole node.
    pub(crate) has_retired_block: bool,
    /// The unit of each block.
    pub(super) units: SmallVec<[u8; UNIT_COUNT]>,
}

impl Image {
    pub(crate) fn encode(pointer: Pointer, node: &Node, layout: &Layout) -> Self {
        let mut bytes = Vec::with_capacity(UNIT_COUNT * UNIT_BYTES + SHORT_BYTES);
        for (index, block) in layout.blocks.iter().enumerate() {
            bytes.resize(block.unit * UNIT_BYTES, 0);
            encode_block(
                &mut bytes,
                (pointer, node),
                block,
                layout.size_shift,
                index + 1 == layout.blocks.len(),
            );
        }
        let units = layout.blocks.iter().map(|block| block.unit as u8).collect();
        Self { bytes, size_shift: layout.size_shift, has_retired_block: false, units }
    }

    /// Decodes a whole node that was read under its lock. Returns `None` if the node is not a tree
    /// node of that generation.
    pub(crate) fn decode_locked(pointer: Pointer, bytes: &[u8]) -> Option<(Node, Self)> {
        let intact = decode_blocks(bytes, |unit, bytes| Block::validate(pointer, unit, bytes));
        let has_retired_block = intact.is_none();
        let (node, units) = intact.or_else(|| {
            decode_blocks(bytes, |unit, bytes| Block::validate_locked(pointer, unit, bytes))
        })?;
        let size_shift = Block::parse(bytes)?.get_size_shift();
        let length = usize::from(*units.last()?) * UNIT_BYTES + (UNIT_BYTES << size_shift);
        Some((
            node,
            Self { bytes: bytes.get(..length)?.to_vec(), size_shift, has_retired_block, units },
        ))
    }

    pub(super) fn get_block_range(&self, unit: u8) -> Range<usize> {
        let start = usize::from(unit) * UNIT_BYTES;
        start..start + (UNIT_BYTES << self.size_shift)
    }

    fn find_block(&self, unit: u8) -> Option<&[u8]> {
        self.units.contains(&unit).then(|| &self.bytes[self.get_block_range(unit)])
    }

    pub(crate) fn iterate_blocks(&self) -> impl Iterator<Item = (usize, Block<'_>)> {
        let parse = |&unit| {
            Some((usize::from(unit), Block::parse(&self.bytes[self.get_block_range(unit)])?))
        };
        self.units.iter().filter_map(parse)
    }

    /// Returns what to write so that `new` replaces this image, or `None` if they are equal.
    pub(crate) fn compute_difference(&self, pointer: Pointer, new: &Self) -> Option<Difference> {
        let is_changed = |&&unit: &&u8| self.find_block(unit) != new.find_block(unit);
        let first = *new.units.iter().find(is_changed)?;
        let last = *new.units.iter().rfind(is_changed)?;
        let mut written = new.get_block_range(first).start..new.get_block_range(last).end;
        let mut retired = SmallVec::new();
        for &unit in self.units.iter().filter(is_changed) {
            let old_bytes = &self.bytes[self.get_block_range(unit)];
            let blocks = Block::parse(old_bytes).zip(new.find_block(unit).and_then(Block::parse));
            if !blocks.is_some_and(|(old, new)| has_same_range(&old, &new)) {
                let checksum = compute_checksum(pointer, unit.into(), &old_bytes[CHECKSUM_BYTES..]);
                retired.push((unit, (!checksum).to_le_bytes()));
                // A retired block between two blocks would be taken for a part of the node.
                let range = self.get_block_range(unit);
                if range.start < new.bytes.len() {
                    written = written.start.min(range.start)
                        ..written.end.max(range.end.min(new.bytes.len()));
                }
            }
        }
        Some(Difference { retired, written })
    }
}

fn has_same_range(old: &Block<'_>, new: &Block<'_>) -> bool {
    (old.get_level(), old.get_size_shift()) == (new.get_level(), new.get_size_shift())
        && old.get_high() == new.get_high()
        && old.get_low() == new.get_low()
}

/// The writes of one commit.
///
/// Readers see the words of a write in any order. If a key moved from one block to another, one
/// reader could see its new block and a later reader its old one. So every old block whose range
/// changes is retired first. At any moment at most one valid block covers a key.
///
/// A crash after a retirement leaves the old node intact for the next holder of the lock, and the
/// write that follows is one packet, which lands whole or not at all.
pub(crate) struct Difference {
    /// Units of old blocks, and their complemented checksums.
    pub(super) retired: SmallVec<[(u8, [u8; CHECKSUM_BYTES]); UNIT_COUNT]>,
    pub(super) written: Range<usize>,
}

impl Difference {
    pub(crate) fn list_patches<'a>(&'a self, new: &'a Image) -> impl Iterator<Item = Patch<'a>> {
        let retire = |(unit, bytes): &'a (u8, [u8; CHECKSUM_BYTES])| {
            let offset = usize::from(*unit) * UNIT_BYTES;
            Patch { offset, bytes, is_primary_only: self.written.contains(&offset) }
        };
        let write = Patch::new(self.written.start, &new.bytes[self.written.clone()]);
        self.retired.iter().map(retire).chain([write])
    }

    /// Iterates over the blocks of `new` that are written, with their units.
    pub(crate) fn iterate_written_blocks<'a>(
        &self,
        new: &'a Image,
    ) -> impl Iterator<Item = (usize, Block<'a>)> {
        new.iterate_blocks().filter(|(unit, _)| self.written.contains(&(unit * UNIT_BYTES)))
    }

    /// Seeds a bug in the simulator.
    pub(crate) fn forget_retirements(&mut self) {
        self.retired.clear();
    }
}

/// Decodes a whole node that was read without its lock. Its blocks may be of different commits.
/// Returns `None` if it is torn, has a retired block, or is not a tree node of that generation.
pub(crate) fn decode_node(pointer: Pointer, bytes: &[u8]) -> Option<Node> {
    Some(decode_blocks(bytes, |unit, bytes| Block::validate(pointer, unit, bytes))?.0)
}

fn decode_blocks<'a>(
    bytes: &'a [u8],
    validate: impl Fn(usize, &'a [u8]) -> Option<Block<'a>>,
) -> Option<(Node, SmallVec<[u8; UNIT_COUNT]>)> {
    let mut block = validate(0, bytes).filter(Block::is_first)?;
    let mut node = Node {
        level: block.get_level(),
        low: block.get_low(),
        high: block.get_low(),
        left: block.get_left(),
        is_frozen: block.is_frozen(),
        entries: Entries::with_capacity(
            block.get_entry_count() * UNIT_COUNT + 8,
            bytes.len() * 5 / 4,
        ),
    };
    let (mut unit, mut units) = (0, SmallVec::new());
    loop {
        (block.get_level() == node.level && block.get_low() == node.high).then_some(())?;
        node.high = block.get_high();
        node.is_frozen &= block.is_frozen();
        block.copy_entries(0..block.get_entry_count(), false, &mut node.entries);
        units.push(unit as u8);
        if block.is_last() {
            return Some((node, units));
        }
        (unit, block) = (unit + block.get_unit_count()..UNIT_COUNT)
            .find_map(|unit| Some((unit, validate(unit, bytes.get(unit * UNIT_BYTES..)?)?)))?;
    }
}
