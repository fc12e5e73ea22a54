//! The fences between the blocks of a node, and the entries below each.

use std::ops::Range;

use farleaf_fabric::prefetch;

use crate::entries::append_bytes;
use crate::key::Probe;

/// The room for each fence in a new list. Longer ones grow it.
const FENCE_BYTES: usize = 16;
/// No short descriptor has a longer prefix.
const MAX_PREFIX_BYTES: usize = 32;

#[derive(Clone, Copy)]
struct Boundary {
    /// The range of its fence.
    start: u32,
    end: u32,
    index: u32,
}

/// Ascending fences in one buffer. A *boundary* is the low fence of a block or the high fence of the last one,
/// with the *index* of the first entry that is not below it.
#[derive(Default)]
pub(super) struct Boundaries {
    boundaries: Vec<Boundary>,
    fences: Vec<u8>,
}

impl Boundaries {
    pub(super) fn for_blocks(block_count: usize) -> Self {
        let fences = Vec::with_capacity((block_count + 2) * FENCE_BYTES);
        Self { boundaries: Vec::with_capacity(block_count + 1), fences }
    }

    #[inline(always)]
    pub(super) fn is_empty(&self) -> bool {
        self.boundaries.is_empty()
    }

    /// Returns the number of the last boundary.
    #[inline(always)]
    pub(super) fn get_block_count(&self) -> usize {
        self.boundaries.len() - 1
    }

    #[inline(always)]
    pub(super) fn get_fence(&self, number: usize) -> &[u8] {
        let Boundary { start, end, .. } = self.boundaries[number];
        &self.fences[start as usize..end as usize]
    }

    /// Returns the low and the high fence of a block.
    #[inline(always)]
    pub(super) fn get_fences(&self, number: usize) -> [&[u8]; 2] {
        [self.get_fence(number), self.get_fence(number + 1)]
    }

    /// Returns the fences of the first and the last boundary.
    #[inline(always)]
    pub(super) fn get_outer_fences(&self) -> [&[u8]; 2] {
        [self.get_fence(0), self.get_fence(self.get_block_count())]
    }

    #[inline(always)]
    pub(super) fn get_index(&self, number: usize) -> usize {
        self.boundaries[number].index as usize
    }

    /// Returns the indexes of the entries of a block.
    #[inline(always)]
    pub(super) fn get_indexes(&self, number: usize) -> Range<usize> {
        self.get_index(number)..self.get_index(number + 1)
    }

    pub(super) fn iterate_indexes(&self) -> impl Iterator<Item = usize> {
        self.boundaries.iter().map(|boundary| boundary.index as usize)
    }

    #[inline(always)]
    pub(super) fn set_index(&mut self, number: usize, index: usize) {
        self.boundaries[number].index = index as u32;
    }

    /// Returns the number of the block that covers `probe`, which is between the outer fences.
    #[inline]
    pub(super) fn find_block(&self, probe: Probe<'_>) -> usize {
        self.boundaries[1..self.get_block_count()].partition_point(|it| {
            !probe.is_before(&self.fences[it.start as usize..it.end as usize])
        })
    }

    #[inline(always)]
    pub(super) fn push(&mut self, fence: &[u8], index: usize) {
        append_bytes(&mut self.fences, fence);
        self.push_appended(fence.len(), index);
    }

    /// Appends the lowest key that starts with `prefix` and has `coordinate` after it.
    #[inline(always)]
    pub(super) fn push_coordinate(&mut self, prefix: &[u8], coordinate: u64, index: usize) {
        let zero_count = coordinate.trailing_zeros() as usize / 8;
        append_bytes(&mut self.fences, prefix);
        self.fences.extend_from_slice(&coordinate.to_be_bytes());
        self.fences.truncate(self.fences.len() - zero_count);
        self.push_appended(prefix.len() + 8 - zero_count, index);
    }

    /// Creates the boundaries whose fences start with `prefix`, which has at most [`MAX_PREFIX_BYTES`]. `list` has the
    /// coordinate of the rest of each, the length of that, and its index.
    #[inline]
    pub(super) fn from_coordinates(
        prefix: &[u8],
        list: impl ExactSizeIterator<Item = (u64, usize, usize)>,
    ) -> Self {
        let mut padded_prefix = [0; MAX_PREFIX_BYTES];
        padded_prefix[..prefix.len()].copy_from_slice(prefix);
        let (mut fences, mut end) =
            (vec![0; list.len() * (prefix.len() + 8) + MAX_PREFIX_BYTES], 0);
        let target = &mut fences[..];
        let store_fence = |(coordinate, length, index): (u64, usize, usize)| {
            let (start, middle) = (end, end + prefix.len());
            target[start..start + MAX_PREFIX_BYTES].copy_from_slice(&padded_prefix);
            target[middle..middle + 8].copy_from_slice(&coordinate.to_be_bytes());
            end = middle + length;
            Boundary { start: start as u32, end: end as u32, index: index as u32 }
        };
        let boundaries = list.map(store_fence).collect();
        fences.truncate(end);
        Self { boundaries, fences }
    }

    #[inline(always)]
    fn push_appended(&mut self, fence_length: usize, index: usize) {
        let end = self.fences.len() as u32;
        self.boundaries.push(Boundary {
            start: end - fence_length as u32,
            end,
            index: index as u32,
        });
    }

    /// Appends the boundaries of `other` at `numbers`, with one move of their fences.
    #[inline]
    pub(super) fn extend_from(&mut self, other: &Self, numbers: Range<usize>) {
        let source = &other.boundaries[numbers];
        let Some((first, last)) = source.first().zip(source.last()) else { return };
        let shift = (self.fences.len() as u32).wrapping_sub(first.start);
        self.fences.extend_from_slice(&other.fences[first.start as usize..last.end as usize]);
        self.boundaries.extend(source.iter().map(|&Boundary { start, end, index }| Boundary {
            start: start.wrapping_add(shift),
            end: end.wrapping_add(shift),
            index,
        }));
    }

    /// Replaces the boundaries of the blocks at `numbers` with `window`, which has the same outer fences.
    pub(super) fn replace_blocks(&mut self, numbers: Range<usize>, mut window: Self) {
        window.extend_from(self, numbers.end + 1..self.boundaries.len());
        self.fences.truncate(self.boundaries[numbers.start].start as usize);
        self.boundaries.truncate(numbers.start);
        self.extend_from(&window, 0..window.boundaries.len());
    }

    /// Starts loading all boundaries into the processor's cache.
    #[inline]
    pub(super) fn prefetch_all(&self) {
        prefetch(&self.boundaries[..]);
        prefetch(&self.fences[..]);
    }
}
