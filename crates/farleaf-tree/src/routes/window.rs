//! A part of a node as one read returned it.

use std::cmp::Ordering;
use std::ops::Range;

use farleaf_fabric::ReplyData;
use farleaf_pool::layout::Pointer;
use farleaf_pool::{PendingRead, Session};

use crate::format::block::{Block, UNIT_BYTES, UNIT_COUNT};
use crate::format::node::Child;
use crate::key::Probe;

/// The units of a whole node.
pub(crate) const ALL_UNITS: Range<usize> = 0..UNIT_COUNT;

/// Some units of a node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Extent {
    pub(crate) pointer: Pointer,
    pub(crate) units: Range<usize>,
}

/// What the valid blocks of a read say about a probe.
pub(crate) enum Search<'a> {
    /// This block, at this unit, covers the probe.
    Found(usize, Block<'a>),
    /// The probe is left of the node, which has this first block and this left sibling.
    Left(Block<'a>, Child),
    /// The probe is in a unit that was not read, below or above the extent.
    Outside(Ordering),
    /// The node is torn, retired, reused, or not where the probe is.
    Unknown,
}

impl Extent {
    #[inline]
    pub(crate) fn post_read(&self, session: &Session) -> PendingRead {
        session.read(
            self.pointer.node,
            self.units.start * UNIT_BYTES,
            self.units.len() * UNIT_BYTES,
        )
    }

    /// Returns the valid block at `unit` of `bytes`, which were read from this extent.
    #[inline(always)]
    pub(crate) fn get_block<'a>(&self, bytes: &'a [u8], unit: usize) -> Option<Block<'a>> {
        Block::validate(
            self.pointer,
            unit,
            bytes.get(unit.checked_sub(self.units.start)? * UNIT_BYTES..)?,
        )
    }

    /// Iterates over the valid blocks in `bytes`, with their units.
    #[inline]
    pub(crate) fn iterate_blocks<'a>(
        &self,
        bytes: &'a [u8],
    ) -> impl Iterator<Item = (usize, Block<'a>)> {
        let mut unit = self.units.start;
        std::iter::from_fn(move || {
            let found =
                (unit..self.units.end).find_map(|unit| Some((unit, self.get_block(bytes, unit)?)));
            unit = match found {
                Some((unit, block)) if !block.is_last() => unit + block.get_unit_count(),
                _ => self.units.end,
            };
            found
        })
    }

    /// Returns the block at `unit` of `bytes` if it is valid and covers `probe`.
    #[inline(always)]
    pub(crate) fn get_covering_block<'a>(
        &self,
        bytes: &'a [u8],
        unit: usize,
        probe: Probe<'_>,
    ) -> Option<Block<'a>> {
        let block = Block::parse(bytes.get(unit.checked_sub(self.units.start)? * UNIT_BYTES..)?)?;
        (block.locate_probe(probe).is_eq() && block.is_valid(self.pointer, unit)).then_some(block)
    }

    /// Looks for the block that covers `probe`.
    pub(crate) fn search<'a>(&self, bytes: &'a [u8], probe: Probe<'_>) -> Search<'a> {
        let mut result = Search::Unknown;
        for (unit, offset) in self.units.clone().zip((0..bytes.len()).step_by(UNIT_BYTES)) {
            // Only the block that decides is validated. A wrong direction just costs another read.
            let Some(block) = Block::parse(&bytes[offset..]) else { continue };
            let ordering = block.locate_probe(probe);
            if ordering.is_gt() {
                result = if block.is_last() { result } else { Search::Outside(ordering) };
            } else if block.is_valid(self.pointer, unit) {
                return match (block.get_left(), result) {
                    _ if ordering.is_eq() => Search::Found(unit, block),
                    (Some(left), _) => Search::Left(block, left),
                    (None, Search::Unknown) => Search::Outside(Ordering::Less),
                    (None, _) => Search::Unknown,
                };
            }
        }
        result
    }
}

/// Widens `units` to whole blocks of `child`.
#[inline]
pub(crate) fn align_extent(child: Child, units: Range<usize>) -> Extent {
    let mask = (1 << child.size_shift) - 1;
    Extent {
        pointer: child.pointer,
        units: units.start & !mask..((units.end + mask) & !mask).min(ALL_UNITS.end),
    }
}

/// The bytes of an extent.
pub(crate) struct Window {
    pub(crate) extent: Extent,
    pub(crate) data: ReplyData,
}
