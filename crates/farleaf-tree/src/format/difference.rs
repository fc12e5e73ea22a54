//! The writes that replace one image of a node by another.
//!
//! Readers see the words of a write in any order. If a key moved from one block to another, one
//! reader could see its new block and a later reader its old one. So every old block whose range
//! changes is retired first. At any moment at most one valid block covers a key.
//!
//! The header and the blocks with new ranges are then written as one packet, which lands whole or
//! not at all. A crash before it leaves the old node intact for the next holder of the lock. A leaf
//! block that keeps its range is written by itself: that write alone publishes the changes of its keys.

use std::ops::Range;

use farleaf_pool::ChecksumKey;
use farleaf_pool::Patch;
use farleaf_pool::layout::Pointer;
use smallvec::SmallVec;

use super::block::{Block, Validity};
use super::checksum::CHECKSUM_BYTES;
use super::forecast::Forecast;
use super::geometry::{
    FORECAST_BYTES, FORECAST_OFFSET, HEADER_BYTES, MAX_SLOT_COUNT, SlotGeometry,
};
use super::image::Image;
use crate::key::compare_keys;

/// Two writes with a gap of at most this size become one, which saves a verb.
const MAX_GAP_BYTES: u16 = 16;

/// The writes of one commit.
#[derive(Default)]
pub(crate) struct Difference {
    /// Offsets of old blocks, and their complemented checksums.
    retired: SmallVec<[(u16, [u8; CHECKSUM_BYTES]); 2]>,
    /// Ascending ranges of the new image.
    written: SmallVec<[Range<u16>; 4]>,
    /// Neither image has a block where the forecast goes.
    has_forecast_room: bool,
    forecast: Option<Box<[u8; FORECAST_BYTES]>>,
}

impl Difference {
    /// Adds a write that starts after the start of the previous one.
    #[inline]
    pub(super) fn add_write(&mut self, range: Range<usize>) {
        let range = range.start as u16..range.end.next_multiple_of(8) as u16;
        match self.written.last_mut() {
            Some(last) if range.start <= last.end + MAX_GAP_BYTES => {
                last.end = last.end.max(range.end)
            }
            _ => self.written.push(range),
        }
    }

    /// Retires `block`, which is at `offset`.
    pub(super) fn retire_block(&mut self, offset: usize, block: Block<'_>) {
        self.retired.push((offset as u16, (!block.get_checksum()).to_le_bytes()));
    }

    fn is_written(&self, offset: usize) -> bool {
        self.written.iter().any(|range| range.contains(&(offset as u16)))
    }

    /// Lists the writes of the image `new` in the order in which they must be posted. There is at least one.
    pub(crate) fn list_patches<'a>(&'a self, new: &'a [u8]) -> impl Iterator<Item = Patch<'a>> {
        self.list_part_patches(new, 0)
    }

    /// As [`Difference::list_patches`], for the bytes of the `new` image from `offset` on.
    #[inline]
    pub(super) fn list_part_patches<'a>(
        &'a self,
        new: &'a [u8],
        offset: usize,
    ) -> impl Iterator<Item = Patch<'a>> {
        let retire = |(offset, bytes): &'a (u16, [u8; CHECKSUM_BYTES])| {
            let offset = usize::from(*offset);
            Patch { offset, bytes, is_primary_only: self.is_written(offset) }
        };
        let write = move |range: &Range<u16>| {
            let start = usize::from(range.start);
            Patch::new(start, &new[start - offset..][..range.len()])
        };
        // A backup that takes over gets a new forecast from the next holder.
        let forecast = self.forecast.iter().map(|bytes| Patch {
            offset: FORECAST_OFFSET,
            bytes: &bytes[..],
            is_primary_only: true,
        });
        self.retired.iter().map(retire).chain(forecast).chain(self.written.iter().map(write))
    }

    /// Returns the geometry of `new`, and its blocks that are written with their slots.
    pub(crate) fn list_written_blocks<'a>(
        &self,
        new: &'a Image,
    ) -> (SlotGeometry, impl Iterator<Item = (usize, Block<'a>)>) {
        let geometry = new.layout.geometry;
        let slots = 0..new.layout.get_block_count();
        let written = slots.filter(move |&slot| self.is_written(geometry.get_offset(slot)));
        (geometry, written.map(|slot| (slot, new.get_block(slot))))
    }

    /// Adds the forecast of the tail `pointer`, unless it would overwrite a block.
    pub(crate) fn add_forecast(
        &mut self,
        checksum_key: &ChecksumKey,
        pointer: Pointer,
        forecast: &Forecast,
    ) {
        self.forecast =
            self.has_forecast_room.then(|| Box::new(forecast.encode(checksum_key, pointer)));
    }

    /// Seeds a bug in the simulator.
    pub(crate) fn forget_retirements(&mut self) {
        self.retired.clear();
    }
}

impl Image {
    fn get_block_range(&self, slot: usize) -> Range<usize> {
        let offset = self.layout.geometry.get_offset(slot);
        offset..offset + self.get_block(slot).len()
    }

    /// Returns whether `slot` has the same offset and fences in both images.
    fn has_same_range(&self, other: &Self, slot: usize) -> bool {
        let [old, new] = [self, other].map(|image| &image.layout);
        old.geometry == new.geometry
            && slot < old.get_block_count().min(new.get_block_count())
            && (old.get_fences(old.get_slot(slot)).into_iter())
                .zip(new.get_fences(new.get_slot(slot)))
                .all(|(old, new)| compare_keys(old, new).is_eq())
    }

    /// Returns what to write so that `new` replaces this image, or `None` if they are equal.
    pub(crate) fn compute_difference(
        &self,
        checksum_key: &ChecksumKey,
        pointer: Pointer,
        new: &Self,
    ) -> Option<Difference> {
        let old = &self.layout;
        let has_forecast_room = [old, &new.layout]
            .iter()
            .all(|layout| layout.get_block_count() <= layout.geometry.count_tail_slots());
        let mut difference = Difference { has_forecast_room, ..Difference::default() };
        let [old_level, level] = [self, new].map(|image| image.get_block(0).get_level());
        let mut is_kept = [false; MAX_SLOT_COUNT];
        for (slot, is_kept) in is_kept[..old.get_block_count()].iter_mut().enumerate() {
            *is_kept = old_level == level && self.has_same_range(new, slot);
            let offset = old.geometry.get_offset(slot);
            let is_retired = || {
                let [low, _] = old.get_fences(old.get_slot(slot));
                self.get_block(slot).check_validity(checksum_key, pointer, offset, low)
                    == Validity::Retired
            };
            if !(*is_kept || self.has_retired_block && is_retired()) {
                difference.retire_block(offset, self.get_block(slot));
            }
        }
        let has_new_header = self.bytes[..HEADER_BYTES] != new.bytes[..HEADER_BYTES];
        // The changes of an inner node, and those that come with a new header, depend on each other.
        let is_atomic = has_new_header || level > 0;
        let is_changed = |&slot: &usize| {
            !is_kept[slot] || self.get_block(slot).get_bytes() != new.get_block(slot).get_bytes()
        };
        let changed: SmallVec<[usize; MAX_SLOT_COUNT + 2]> =
            (0..new.layout.get_block_count()).filter(is_changed).collect();
        let last_dependent = changed.iter().rfind(|&&slot| is_atomic || !is_kept[slot]);
        let packet_end = last_dependent.map_or(HEADER_BYTES, |&slot| new.get_block_range(slot).end);
        if has_new_header {
            difference.add_write(0..packet_end);
        }
        for slot in changed {
            difference.add_write(match is_atomic || !is_kept[slot] {
                true => new.layout.geometry.get_offset(slot)..packet_end,
                false => new.get_block_range(slot),
            });
        }
        assert!(difference.retired.is_empty() || !difference.written.is_empty());
        (!difference.written.is_empty()).then_some(difference)
    }
}
