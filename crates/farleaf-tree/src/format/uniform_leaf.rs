//! Encoding a leaf whose entries have one size, straight from the tail that it is split off.
//!
//! A holder splits off a leaf for about every hundred inserts. [`Layout::plan`] and [`UnsealedImage::encode`] copy its
//! entries, and measure each block twice by its fences and entries. Here a fence is a number, and the size of a block
//! follows from two of those. A leaf that needs more takes the general path (journal/holder-data-flow.md).

use std::ops::Range;

use farleaf_pool::layout::NODE_BYTES;

use super::boundaries::Boundaries;
use super::checksum::CHECKSUM_BYTES;
use super::descriptor::{Descriptor, FIRST, LAST, SHORT_DESCRIPTOR_BYTES};
use super::geometry::{MAX_SLOT_COUNT, SlotGeometry};
use super::grid::Grid;
use super::header::LOW_BYTES;
use super::image::{Layout, UnsealedImage};
use crate::entries::{Entries, SHORT_BYTES};
use crate::key::get_coordinate;

/// The boundaries move by at most one entry for this many. The general path spreads more over both sides.
const ENTRIES_PER_MOVE: usize = 4;

/// A fence without the prefix that the whole leaf shares, and the index of the first entry that is not below it.
#[derive(Clone, Copy, Default)]
struct Boundary {
    coordinate: u64,
    length: usize,
    index: usize,
}

impl Boundary {
    /// Creates the boundary with the shortest fence that has `coordinate`.
    #[inline(always)]
    fn new(coordinate: u64, index: usize) -> Self {
        Self { coordinate, length: 8 - coordinate.trailing_zeros() as usize / 8, index }
    }
}

struct UniformLeaf<'a> {
    entries: &'a Entries,
    /// The length of the prefix of the leaf.
    skip_count: usize,
    key_length: usize,
    value_length: usize,
    geometry: SlotGeometry,
    boundaries: [Boundary; MAX_SLOT_COUNT + 1],
}

/// Encodes the leaf between `fences` with the `entries` at `indexes`, on the grid of `geometry`. Returns `None`
/// unless they have one size, fit near their cells, and need only short descriptors.
pub(super) fn encode_uniform_leaf(
    (entries, indexes): (&Entries, Range<usize>),
    fences: [&[u8]; 2],
    geometry: SlotGeometry,
) -> Option<UnsealedImage> {
    let (key_length, value_length) = entries.get_uniform_lengths(indexes.clone())?;
    let (slot_count, [low, high]) = (geometry.get_slot_count(), fences);
    let grid = Grid::new(low, high, slot_count).filter(|_| !high.is_empty())?;
    let (skip_count, ends) = (grid.skip_count, grid.find_cell_ends(entries, indexes.clone()));
    // The last leaf of a run has a dense layout.
    (ends[0] < indexes.end && low.len().max(high.len()) <= skip_count + 8).then_some(())?;
    let mut boundaries = [Boundary::default(); MAX_SLOT_COUNT + 1];
    for cell in 1..slot_count {
        boundaries[cell] = Boundary::new(grid.get_low(cell), ends[cell - 1]);
    }
    for (number, fence, index) in [(0, low, indexes.start), (slot_count, high, indexes.end)] {
        let coordinate = get_coordinate(fence, skip_count);
        boundaries[number] = Boundary { coordinate, length: fence.len() - skip_count, index };
    }
    let mut leaf =
        UniformLeaf { entries, skip_count, key_length, value_length, geometry, boundaries };
    leaf.move_boundaries(indexes.len() / ENTRIES_PER_MOVE)?;
    let bytes = leaf.encode_blocks()?;
    let fences = leaf.boundaries[..=slot_count]
        .iter()
        .map(|it| (it.coordinate, it.length, it.index - indexes.start));
    let boundaries = Boundaries::from_coordinates(&low[..skip_count], fences);
    let layout = Layout { geometry, is_reversed: false, is_irregular: false, boundaries };
    Some(UnsealedImage::from_blocks(bytes, layout))
}

impl UniformLeaf<'_> {
    /// Returns how many bytes the fences of `slot` share after the prefix of the leaf.
    #[inline(always)]
    fn count_shared_bytes(&self, slot: usize) -> usize {
        let [low, high] = [self.boundaries[slot], self.boundaries[slot + 1]];
        ((low.coordinate ^ high.coordinate).leading_zeros() as usize / 8).min(low.length)
    }

    /// Returns whether the block in `slot` fits with `extra_count` further entries.
    #[inline(always)]
    fn has_room(&self, slot: usize, extra_count: usize) -> bool {
        let [low, high] = [self.boundaries[slot], self.boundaries[slot + 1]];
        let shared_count = self.count_shared_bytes(slot);
        let suffix_length = self.key_length.saturating_sub(self.skip_count + shared_count);
        CHECKSUM_BYTES + SHORT_DESCRIPTOR_BYTES + low.length + high.length - 2 * shared_count
            + (high.index - low.index + extra_count) * (suffix_length + self.value_length)
            <= self.geometry.get_stride()
    }

    /// Passes the excess of each block toward the nearest one with room. Returns `None` if that takes more than
    /// `move_count` moves of a boundary by one entry.
    #[inline]
    fn move_boundaries(&mut self, mut move_count: usize) -> Option<()> {
        let (slot_count, mut slot) = (self.geometry.get_slot_count(), 0);
        while slot < slot_count {
            if self.has_room(slot, 0) {
                slot += 1;
                continue;
            }
            let mut neighbors = (1..slot_count).flat_map(|it| [slot + it, slot.wrapping_sub(it)]);
            let target = neighbors.find(|&it| it < slot_count && self.has_room(it, 1))?;
            move_count = move_count.checked_sub(slot.abs_diff(target))?;
            // The entry that a block passes on keeps the boundary on its other side ascending.
            (slot + 1..=target).try_for_each(|number| self.move_boundary(number, -1))?;
            (target + 1..=slot).rev().try_for_each(|number| self.move_boundary(number, 1))?;
            slot = slot.min(target);
        }
        Some(())
    }

    /// Moves the boundary `number` by `step` entries, to the shortest fence between two of them. Returns `None` if
    /// that would empty a block, or need more than a coordinate.
    fn move_boundary(&mut self, number: usize, step: isize) -> Option<()> {
        let index = self.boundaries[number].index.checked_add_signed(step)?;
        (self.boundaries[number - 1].index < index && index < self.boundaries[number + 1].index)
            .then_some(())?;
        let [below, above] =
            [index - 1, index].map(|it| get_coordinate(self.entries.get_key(it), self.skip_count));
        let dropped_bits = (below ^ above).checked_ilog2()? / 8 * 8;
        self.boundaries[number] = Boundary::new(above >> dropped_bits << dropped_bits, index);
        Some(())
    }

    /// Returns the image without its header and its checksums, unless a block needs a long descriptor.
    #[inline]
    fn encode_blocks(&self) -> Option<Vec<u8>> {
        let (mut bytes, mut end) = (vec![0; NODE_BYTES + 2 * SHORT_BYTES], 0);
        let (slot_count, image) = (self.geometry.get_slot_count(), &mut bytes[..]);
        for slot in 0..slot_count {
            let [low, high] = [self.boundaries[slot], self.boundaries[slot + 1]];
            let shared_count = self.count_shared_bytes(slot);
            let prefix_length = self.skip_count + shared_count;
            (slot > 0 || prefix_length <= LOW_BYTES).then_some(())?;
            let fence_lengths = [low.length - shared_count, high.length.checked_sub(shared_count)?];
            let entry_lengths = match high.index - low.index {
                0 => [0; 2],
                _ => [self.key_length - prefix_length, self.value_length],
            };
            let flags = u8::from(slot == 0) * FIRST + u8::from(slot + 1 == slot_count) * LAST;
            let descriptor = Descriptor::encode_short(
                (flags, high.index - low.index, prefix_length),
                fence_lengths,
                entry_lengths,
            )?;
            // Each field takes one move, whose excess the next one replaces.
            end = self.geometry.get_offset(slot) + CHECKSUM_BYTES;
            let mut store_word = |word: [u8; 8], length: usize| {
                image[end..end + 8].copy_from_slice(&word);
                end += length;
            };
            store_word(descriptor.to_le_bytes(), SHORT_DESCRIPTOR_BYTES);
            for (fence, length) in [low, high].into_iter().zip(fence_lengths) {
                store_word(
                    fence.coordinate.unbounded_shl(8 * shared_count as u32).to_be_bytes(),
                    length,
                );
            }
            let indexes = low.index..high.index;
            end +=
                self.entries.store_suffixes_and_values(indexes, prefix_length, &mut image[end..]);
            image[end..end + SHORT_BYTES].fill(0);
        }
        bytes.truncate(end.next_multiple_of(8));
        Some(bytes)
    }
}

#[cfg(test)]
mod tests {
    use farleaf_pool::ChecksumKey;
    use farleaf_pool::layout::Pointer;
    use fastrand::Rng;

    use super::*;
    use crate::format::image::Image;
    use crate::format::node::Node;
    use crate::key::{Probe, create_fence};

    /// Returns a leaf of `entry_count` entries of one size. Each key is up to `jitter` spacings above its even position.
    fn create_leaf(random: &mut Rng, entry_count: u64, jitter: u64) -> Node {
        let (prefix, spacing) =
            (vec![7; random.usize(..30)], 1 + (random.u64(..) >> random.u32(16..64)));
        let (origin, key_length) = (random.u64(..) >> random.u32(1..64), random.usize(6..18));
        let create_key = |index| {
            let coordinate = origin + index * spacing + random.u64(..jitter * spacing);
            let rest = u128::from(coordinate) << 64 | u128::from(random.u64(..));
            [&prefix, &rest.to_be_bytes()[..key_length.min(16)]].concat()
        };
        let mut keys: Vec<_> = (0..entry_count).map(create_key).collect();
        let [low, high] = [0, entry_count].map(|it| create_fence(&prefix, origin + it * spacing));
        keys.retain(|key| Probe::at(key).is_within(&low, &high));
        keys.sort();
        keys.dedup();
        let (mut leaf, value_length) = (Node { low, high, ..Node::default() }, random.usize(..40));
        keys.iter().for_each(|key| leaf.entries.push(key, &vec![random.u8(..); value_length]));
        leaf
    }

    #[test]
    fn a_uniform_leaf_has_the_bytes_of_the_general_encoding_of_its_layout() {
        let (checksum_key, pointer) = (&ChecksumKey::from([1; 32]), Pointer::from_word(5));
        let (mut encoded_count, mut moved_count) = (0, 0);
        for seed in 0..20_000 {
            let mut random = Rng::with_seed(seed);
            let (entry_count, jitter) = (random.u64(1..160), random.u64(1..6));
            let leaf = create_leaf(&mut random, entry_count, jitter);
            let geometry = SlotGeometry::new(random.usize(1..=MAX_SLOT_COUNT)).unwrap();
            let source = (&leaf.entries, 0..leaf.entries.len());
            let Some(image) = encode_uniform_leaf(source, [&leaf.low, &leaf.high], geometry) else {
                continue;
            };
            let image = image.seal(checksum_key, pointer, &leaf);
            let (decoded, parsed) =
                Image::decode_locked(checksum_key, pointer, &image.bytes).unwrap();
            assert_eq!(decoded, leaf, "seed {seed}");
            assert_eq!(parsed.find_misplaced_key(&decoded), None, "seed {seed}");
            let list_indexes = |it: &Boundaries| it.iterate_indexes().collect::<Vec<_>>();
            let cells = Boundaries::for_grid(
                &leaf.low,
                &leaf.high,
                &leaf.entries,
                geometry.get_slot_count(),
            );
            moved_count += usize::from(
                list_indexes(&cells.unwrap()) != list_indexes(&image.layout.boundaries),
            );
            encoded_count += 1;
            let Image { bytes, layout, .. } = image;
            assert_eq!(
                bytes,
                Image::encode(checksum_key, pointer, &leaf, layout).bytes,
                "seed {seed}"
            );
        }
        assert!(encoded_count > 2000 && moved_count > 200, "{encoded_count} and {moved_count}");
    }
}
