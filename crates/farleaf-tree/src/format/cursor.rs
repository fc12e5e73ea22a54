//! Finding the blocks of ascending keys in the image of a locked leaf.

use farleaf_fabric::prefetch;

use super::image::Image;
use super::layout::Layout;
use crate::entries::StoredValue;
use crate::key::{OPEN_RANGE_POSITION, Probe, interpolate};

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
}

impl<'a> BlockCursor<'a> {
    pub(crate) fn new(image: &'a Image) -> Self {
        Self { image, index: None }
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
    #[inline]
    pub(crate) fn find_value(&mut self, key: &[u8]) -> Option<StoredValue<'a>> {
        let slot = self.image.layout.get_slot(self.seek_block(key));
        self.image.get_block(slot).find_value(key)
    }
}
