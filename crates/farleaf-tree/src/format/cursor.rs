//! Finding the blocks of ascending keys in the image of a locked leaf.

use std::cmp::Ordering;

use farleaf_fabric::prefetch;

use super::block::EntryIterator;
use super::image::Image;
use super::layout::Layout;
use crate::entries::StoredValue;
use crate::key::{OPEN_RANGE_POSITION, Probe, compare_keys, interpolate};

/// The search for the blocks of more keys takes longer than loading the whole leaf.
const MAX_PREFETCHED_KEY_COUNT: usize = 6;

impl Layout {
    /// Returns the index of the block that probably covers `key`. It reads only the outer fences of a grid.
    #[inline]
    pub(super) fn guess_block(&self, key: &[u8]) -> usize {
        let (count, [low, high]) = (self.get_block_count(), self.boundaries.get_outer_fences());
        let position = interpolate(key, low, high);
        match self.is_irregular || position < OPEN_RANGE_POSITION {
            true => self.boundaries.find_block(Probe::at(key)),
            false => ((position * count as f32) as usize).min(count - 1),
        }
    }
}

impl Image {
    pub(crate) fn get_block_count(&self) -> usize {
        self.layout.get_block_count()
    }

    /// Returns a bit for each block that covers one of the ascending `keys`, at its index in key order.
    #[inline]
    pub(crate) fn find_blocks<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) -> u64 {
        let mut cursor = BlockCursor::new(self);
        keys.fold(0, |mask, key| mask | 1 << cursor.seek_block(key))
    }

    /// Starts loading what [`Image::prefetch_blocks`] reads into the processor's cache.
    #[inline]
    pub(crate) fn prefetch_fences(&self) {
        self.layout.boundaries.prefetch_all();
    }

    /// Starts loading the blocks that probably cover `keys`, or all blocks if they are many.
    #[inline]
    pub(crate) fn prefetch_blocks<'a>(&self, keys: impl ExactSizeIterator<Item = &'a [u8]>) {
        if keys.len() > MAX_PREFETCHED_KEY_COUNT {
            return prefetch(&self.bytes[..]);
        }
        let layout = &self.layout;
        for key in keys {
            let offset = layout.geometry.get_offset(layout.get_slot(layout.guess_block(key)));
            prefetch(
                &self.bytes[offset..self.bytes.len().min(offset + layout.geometry.get_stride())],
            );
        }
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
            let is_not_above =
                |&index: &usize| !probe.is_before(layout.boundaries.get_fence(index));
            (0..=layout.guess_block(key)).rfind(is_not_above).expect("the leaf covers key")
        });
        while probe.is_after(layout.boundaries.get_fence(index + 1)) {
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
                high: layout.boundaries.get_fence(index + 1),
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
