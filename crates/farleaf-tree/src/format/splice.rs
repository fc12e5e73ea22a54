//! Changing a few blocks of an image in place. Most commits of a leaf touch one or two blocks, and
//! encoding the whole leaf would cost several times as much.

use farleaf_pool::layout::{NODE_BYTES, Pointer};

use super::block::{Block, CHECKSUM_BYTES, UNIT_BYTES, UNIT_COUNT, encode_block, hash_location};
use super::image::{Difference, Image};
use super::node::Node;
use super::packing::Packer;
use crate::entries::{Entries, SHORT_BYTES};
use crate::key::Probe;

impl Image {
    fn parse_block(&self, index: usize) -> Option<Block<'_>> {
        Block::parse(&self.bytes[self.get_block_range(self.units[index])])
    }

    fn get_checksum(&self, unit: u8) -> u64 {
        u64::from_le_bytes(self.bytes[self.get_block_range(unit)].as_chunks().0[0])
    }

    /// Returns the indexes of the first and the last block that hold the keys, and the entries of
    /// `leaf` between their fences as a node.
    fn extract_part(
        &self,
        leaf: &Node,
        [first_key, last_key]: [&[u8]; 2],
    ) -> Option<(usize, usize, Node)> {
        let (mut last, mut end) = (self.units.len() - 1, leaf.entries.len());
        let mut block = self.parse_block(last)?;
        while block.locate_probe(Probe::at(last_key)).is_lt() {
            (last, end) = (last.checked_sub(1)?, end - block.get_entry_count());
            block = self.parse_block(last)?;
        }
        let (mut first, high) = (last, block.get_high());
        while block.locate_probe(Probe::at(first_key)).is_lt() {
            first = first.checked_sub(1)?;
            block = self.parse_block(first)?;
        }
        let low = block.get_low();
        let start = leaf.entries.search_key(&low).unwrap_or_else(|index| index);
        let mut entries = Entries::with_capacity(end - start, (end - start + 1) * SHORT_BYTES);
        entries.extend_from(&leaf.entries, start..end);
        Some((
            first,
            last,
            Node { level: 0, low, high, left: leaf.left, is_frozen: false, entries },
        ))
    }

    /// Makes this the image of `leaf`, which differs from it only between two keys, and returns
    /// what to write. Returns `None`, having changed nothing, if the leaf needs a new layout.
    pub(crate) fn splice(
        &mut self,
        pointer: Pointer,
        leaf: &Node,
        keys: [&[u8]; 2],
    ) -> Option<Difference> {
        let (first, last, part) =
            self.extract_part(leaf, keys).filter(|_| !self.has_retired_block)?;
        let (old_count, block_units) = (self.units.len(), 1 << self.size_shift);
        let is_top_aligned =
            |(&unit, rank): (&u8, usize)| usize::from(unit) + rank * block_units == UNIT_COUNT;
        let may_shift =
            || leaf.is_run_end() && self.units[1..].iter().rev().zip(1..).all(is_top_aligned);
        if part.entries.is_empty() || (first < last && !may_shift()) {
            return None;
        }
        let mut blocks = Packer::pack_part(&part, self.size_shift, first == 0)?;
        let added_count = blocks.len().checked_sub(last - first + 1)?;
        let is_last = last + 1 == old_count;
        if added_count > 0
            && !(may_shift() && (old_count + added_count) * block_units <= UNIT_COUNT)
        {
            return None;
        }

        let mut difference = Difference { retired: Default::default(), written: 0..0 };
        // Blocks move down to make room, except for the first, which stays at unit 0.
        let moved = if added_count > 0 { first.min(1)..first } else { first..first };
        if blocks.len() > 1 {
            let retire = |&unit: &u8| (unit, (!self.get_checksum(unit)).to_le_bytes());
            difference.retired.extend(self.units[moved.start..=last].iter().map(retire));
        }
        if added_count > 0 {
            let old_units = self.units.clone();
            self.bytes.resize(NODE_BYTES, 0);
            self.units.truncate(1);
            let ranks = (1..old_count + added_count).rev();
            self.units.extend(ranks.map(|rank| (UNIT_COUNT - rank * block_units) as u8));
            moved
                .clone()
                .for_each(|index| self.move_block(pointer, old_units[index], self.units[index]));
        }
        let mut bytes = Vec::with_capacity((UNIT_BYTES << self.size_shift) + SHORT_BYTES);
        let end = first + blocks.len();
        for (block, index) in blocks.iter_mut().zip(first..) {
            block.unit = self.units[index].into();
            bytes.clear();
            encode_block(
                &mut bytes,
                (pointer, &part),
                block,
                self.size_shift,
                is_last && index + 1 == end,
            );
            let range = self.get_block_range(self.units[index]);
            self.bytes[range].copy_from_slice(&bytes);
        }
        difference.written = self.get_block_range(self.units[moved.start]).start
            ..self.get_block_range(self.units[end - 1]).end;
        Some(difference)
    }

    fn move_block(&mut self, pointer: Pointer, from: u8, to: u8) {
        let checksum = self.get_checksum(from)
            ^ hash_location(pointer, from.into())
            ^ hash_location(pointer, to.into());
        let (source, start) = (self.get_block_range(from), self.get_block_range(to).start);
        self.bytes.copy_within(source, start);
        self.bytes[start..][..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
    }
}
