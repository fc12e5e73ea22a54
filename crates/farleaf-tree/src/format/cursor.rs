//! Finding the blocks of ascending keys in the image of a locked leaf.

use std::cmp::Ordering;

use farleaf_fabric::prefetch;

use super::block::EntryIterator;
use super::image::Image;
use super::layout::Layout;
use crate::entries::StoredValue;
use crate::key::{OPEN_RANGE_POSITION, Probe, compare_keys, interpolate};

impl Layout {
    /// Returns the index of the block that probably covers `key`. It reads only the outer fences of a grid.
    #[inline]
    pub(super) fn guess_block(&self, key: &[u8]) -> usize {
        let count = self.get_block_count();
        let position = interpolate(key, &self.boundaries[0].fence, &self.boundaries[count].fence);
        match self.is_irregular || position < OPEN_RANGE_POSITION {
            true => self.find_block(Probe::at(key)),
            false => ((position * count as f32) as usize).min(count - 1),
        }
    }
}

impl Image {
    pub(crate) fn get_block_count(&self) -> usize {
        self.layout.get_block_count()
    }

    /// Returns the index, in key order, of the block that covers `key`.
    pub(crate) fn find_block_index(&self, key: &[u8]) -> usize {
        self.layout.find_block(Probe::at(key))
    }

    /// Starts loading what [`Image::prefetch_block`] reads into the processor's cache.
    #[inline]
    pub(crate) fn prefetch_fences(&self) {
        let boundaries = &self.layout.boundaries;
        prefetch(&boundaries[0]);
        prefetch(&boundaries[boundaries.len() - 1]);
    }

    /// Starts loading the block that probably covers `key`, and its fences.
    #[inline]
    pub(crate) fn prefetch_block(&self, key: &[u8]) {
        let (layout, index) = (&self.layout, self.layout.guess_block(key));
        let offset = layout.geometry.get_offset(layout.get_slot(index));
        prefetch(&layout.boundaries[index..index + 2]);
        prefetch(&self.bytes[offset..self.bytes.len().min(offset + layout.geometry.get_stride())]);
    }
}

pub(crate) struct BlockCursor<'a> {
    image: &'a Image,
    /// The block of the previous key.
    index: Option<usize>,
    /// The same for [`BlockCursor::find_value`].
    position: Option<BlockRest<'a>>,
}

/// The entries of a block from the previous key on.
struct BlockRest<'a> {
    high: &'a [u8],
    prefix_length: usize,
    entries: EntryIterator<'a>,
}

impl<'a> BlockCursor<'a> {
    pub(crate) fn new(image: &'a Image) -> Self {
        Self { image, index: None, position: None }
    }

    /// Returns the index of the block that covers `key`, which the leaf covers and no previous key exceeds.
    #[inline]
    pub(super) fn seek_block(&mut self, key: &[u8]) -> usize {
        let (layout, probe) = (&self.image.layout, Probe::at(key));
        let mut index = self.index.unwrap_or_else(|| {
            let is_not_above = |&index: &usize| !probe.is_before(&layout.boundaries[index].fence);
            (0..=layout.guess_block(key)).rfind(is_not_above).expect("the leaf covers key")
        });
        while probe.is_after(&layout.boundaries[index + 1].fence) {
            index += 1;
        }
        *self.index.insert(index)
    }

    /// Returns the value of `key`, on the conditions of [`BlockCursor::seek_block`].
    #[inline(always)]
    pub(crate) fn find_value(&mut self, key: &[u8]) -> Option<StoredValue<'a>> {
        if self.position.as_ref().is_none_or(|rest| Probe::at(key).is_after(rest.high)) {
            let (layout, index) = (&self.image.layout, self.seek_block(key));
            let block = self.image.get_block(layout.get_slot(index));
            self.position = Some(BlockRest {
                high: &layout.boundaries[index + 1].fence,
                prefix_length: block.get_prefix_length(),
                entries: block.iterate_entries(),
            });
        }
        let BlockRest { prefix_length, entries, .. } = self.position.as_mut()?;
        let suffix = &key[*prefix_length..];
        loop {
            let mut later = *entries;
            let (other, value) = later.next()?;
            match compare_keys(other, suffix) {
                Ordering::Less => *entries = later,
                ordering => return ordering.is_eq().then_some(value),
            }
        }
    }
}
