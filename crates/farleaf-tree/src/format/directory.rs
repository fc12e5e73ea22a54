//! The directory of a node: the fences between its blocks, for keys that interpolation does not locate.
//!
//! It is a hint, which follows the child in the parent and in the cache. Its fences are *front-coded*: each
//! has the length that it shares with the previous one, and its other bytes. docs/reference/formats.md has the encoding.

use super::geometry::SlotGeometry;
use super::image::{Image, Layout};
use super::packing::MAX_MEAN_DISPLACEMENT;
use super::view::View;
use crate::key::{OPEN_RANGE_POSITION, copy_bytes, count_common_bytes, interpolate, join_key};
use crate::request::Bytes;

pub(crate) const MAX_DIRECTORY_BYTES: usize = 160;
/// The bytes that each fence may add to the previous one. The first limit with which the directory fits is used.
const SUFFIX_LIMITS: [usize; 3] = [u8::MAX as usize, 12, 2];
/// A length in half of a byte. This value says that the length follows in a byte of its own.
const LONG_LENGTH: u8 = 15;
/// A flag in the byte of the geometry: the last fence is the end of the entries of a tail.
const BOUNDED: u8 = 128;

/// An encoded directory. It is empty for a node without one.
#[derive(Clone, Copy, Default)]
pub(crate) struct Directory<'a>(pub(crate) &'a [u8]);

impl Directory<'_> {
    /// Returns the geometry of the node, and the middle of the slot of `key` as a position from 0 to 1. Returns
    /// `None` without a directory, and for a key above the entries that a tail had.
    #[inline]
    pub(crate) fn locate_key(self, key: &[u8]) -> Option<(SlotGeometry, f32)> {
        let [code, prefix_length, fences @ ..] = self.0 else { return None };
        let (geometry, mut fences) = (SlotGeometry::from_code(*code)?, fences);
        let suffix = key.get(usize::from(*prefix_length)..).unwrap_or_default();
        // The key is not below the previous fence, and shares `matched_length` bytes with it.
        let (mut slot, mut matched_length) = (0_u8, 0);
        loop {
            let Some((shared_length, bytes)) = take_fence(&mut fences) else {
                (code & BOUNDED == 0).then_some(())?;
                break;
            };
            if shared_length == matched_length {
                let rest = &suffix[matched_length..];
                let length = bytes.iter().zip(rest).take_while(|(a, b)| a == b).count();
                if rest.get(length) < bytes.get(length) {
                    break;
                }
                matched_length += length;
            } else if shared_length < matched_length {
                break;
            }
            slot = slot.saturating_add(1);
        }
        Some((geometry, (f32::from(slot) + 0.5) / geometry.get_slot_count() as f32))
    }
}

/// Removes the first fence. Returns the length that it shares with the previous one, and its other bytes.
#[inline(always)]
fn take_fence<'a>(fences: &mut &'a [u8]) -> Option<(usize, &'a [u8])> {
    let lengths = *fences.split_off_first()?;
    let mut take_length = |length| match length {
        LONG_LENGTH => fences.split_off_first().copied().map(usize::from),
        _ => Some(usize::from(length)),
    };
    let (shared_length, length) = (take_length(lengths >> 4)?, take_length(lengths & 0xf)?);
    Some((shared_length, fences.split_off(..length)?))
}

fn push_fence(directory: &mut Vec<u8>, shared_length: usize, bytes: &[u8]) {
    let lengths = [shared_length, bytes.len()].map(|length| length as u8);
    directory.push(lengths[0].min(LONG_LENGTH) << 4 | lengths[1].min(LONG_LENGTH));
    directory.extend(lengths.into_iter().filter(|&length| length >= LONG_LENGTH));
    directory.extend_from_slice(bytes);
}

/// Encodes the directory of `block_count` blocks that ascend from the first slot. `get_fence` returns the low
/// fence of a block, or the high fence of the node. The result is empty if interpolation finds the blocks.
fn encode_directory<'a>(
    geometry: SlotGeometry,
    is_irregular: bool,
    (get_fence, block_count): (impl Fn(usize) -> &'a [u8], usize),
    last_key: &[u8],
) -> Vec<u8> {
    let [low, last_low, high] = [0, block_count - 1, block_count].map(&get_fence);
    let is_run_end = interpolate(last_key, low, high) < OPEN_RANGE_POSITION;
    if !is_run_end && !is_irregular {
        return Vec::new();
    }
    let prefix_length = count_common_bytes(low, high).min(u8::MAX.into());
    let code = geometry.get_code() as u8 | (u8::from(is_run_end) * BOUNDED);
    let bound_length = last_key.len().min(count_common_bytes(last_low, last_key) + 2);
    let bound = is_run_end.then(|| join_key(&last_key[..bound_length], &[u8::MAX]));
    let encode = |suffix_limit: usize| {
        let (mut directory, mut previous) = (vec![code, prefix_length as u8], &[][..]);
        for fence in (1..block_count).map(|index| get_fence(index) as &[u8]).chain(bound.as_deref())
        {
            let suffix = fence.get(prefix_length..).unwrap_or_default();
            let shared_length = count_common_bytes(previous, suffix);
            let length = suffix.len().min(shared_length + suffix_limit).min(u8::MAX.into());
            previous = &suffix[..length];
            push_fence(&mut directory, shared_length, &previous[shared_length..]);
        }
        directory
    };
    let mut directories = SUFFIX_LIMITS.into_iter().map(encode);
    directories.find(|it| it.len() <= MAX_DIRECTORY_BYTES).unwrap_or_default()
}

/// Returns whether interpolation between the first and the last of `fences` finds the others.
fn are_fences_linear(fences: &[Bytes]) -> bool {
    let [first, inner @ .., last] = fences else { return true };
    let count = (fences.len() - 1) as f32;
    let get_error = |(fence, index): (&Bytes, u8)| {
        (interpolate(fence, first, last) * count - f32::from(index)).abs()
    };
    inner.iter().zip(1..).map(get_error).sum::<f32>() <= MAX_MEAN_DISPLACEMENT * count
}

impl Image {
    /// Returns the directory of this node, which is empty if the node is on a grid, reversed or without entries.
    pub(crate) fn create_directory(&self) -> Vec<u8> {
        let Layout { geometry, is_reversed, is_irregular, ref boundaries } = self.layout;
        let Some(last_key) = self.find_last_key().filter(|_| !is_reversed) else {
            return Vec::new();
        };
        let get_fence = |index: usize| boundaries.get_fence(index);
        encode_directory(
            geometry,
            is_irregular,
            (get_fence, boundaries.get_block_count()),
            &last_key,
        )
    }
}

impl View<'_> {
    /// As [`Image::create_directory`], for a view of a whole leaf. Its blocks are not validated, so a torn
    /// read can give a wrong directory.
    pub(crate) fn create_directory(&self) -> Option<Vec<u8>> {
        let header = self.header.filter(|header| header.level == 0 && !header.is_reversed)?;
        let mut fences = Vec::with_capacity(header.geometry.get_slot_count() + 1);
        fences.push(self.get_low()?);
        let last_key = loop {
            let ((_, block), low) = (self.parse_block(fences.len() - 1)?, fences.last()?);
            let prefix = low.get(..block.get_prefix_length())?;
            let last_key = block.is_last().then(|| match block.iterate_entries().last() {
                Some((suffix, _)) => join_key(prefix, suffix),
                None => copy_bytes(low),
            });
            fences.push(block.get_high(prefix));
            if let Some(key) = last_key {
                break key;
            }
        };
        // A tail grows and splits, and interpolation follows that better than a directory does.
        if !header.is_irregular && are_fences_linear(&fences[..fences.len() - 1]) {
            return None;
        }
        let fences = (|index: usize| &fences[index][..], fences.len() - 1);
        Some(encode_directory(header.geometry, header.is_irregular, fences, &last_key))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use fastrand::Rng;

    use super::*;

    /// Returns a key of few distinct bytes, so that it shares long prefixes with others.
    fn generate_key(random: &mut Rng, max_length: usize) -> Vec<u8> {
        (0..random.usize(1..=max_length)).map(|_| random.u8(..12) / 10 * 200).collect()
    }

    #[test]
    fn a_search_returns_the_slot_whose_fences_enclose_the_key() {
        let geometry = SlotGeometry::new(5).unwrap();
        for seed in 0..2000 {
            let mut random = Rng::with_seed(seed);
            let fences: BTreeSet<_> = (0..6).map(|_| generate_key(&mut random, 30)).collect();
            let fences = Vec::from_iter(fences);
            let block_count = fences.len() - 1;
            let (get_fence, high) = (|index: usize| &fences[index][..], &fences[block_count]);
            let directory = encode_directory(geometry, true, (get_fence, block_count), high);
            let keys = (0..50).map(|_| generate_key(&mut random, 32)).chain(fences.clone());
            for key in keys.filter(|key| (&fences[0]..high).contains(&key)) {
                let expected = fences.partition_point(|fence| *fence <= key) - 1;
                let position = Directory(&directory).locate_key(&key).map(|it| it.1 * 5.0);
                let is_bounded = directory[0] & BOUNDED != 0;
                assert!(is_bounded || position.unwrap() as usize == expected, "seed is {seed}");
            }
        }
    }

    #[test]
    fn the_directory_of_a_tail_ends_with_its_entries() {
        let fences = [&b"a:0010"[..], b"a:002", b"a:0035", b"b"];
        let geometry = SlotGeometry::new(8).unwrap();
        let directory = encode_directory(geometry, false, (|index| fences[index], 3), b"a:0041x");
        let find_slot = |key| Some((Directory(&directory).locate_key(key)?.1 * 8.0) as usize);
        let keys = [&b"a:0019"[..], b"a:002", b"a:0041x", b"a:0042", b"a:1"];
        assert_eq!(keys.map(find_slot), [Some(0), Some(1), Some(2), None, None]);
    }

    #[test]
    fn long_fences_are_truncated_and_stay_in_order() {
        let fences: Vec<_> = (0..=16).map(|index| vec![index * 10; 200]).collect();
        let (geometry, get_fence) = (SlotGeometry::new(16).unwrap(), |it: usize| &fences[it][..]);
        let directory = encode_directory(geometry, true, (get_fence, 16), &fences[16]);
        assert!((1..=MAX_DIRECTORY_BYTES).contains(&directory.len()));
        for (slot, fence) in fences[..16].iter().enumerate() {
            assert_eq!((Directory(&directory).locate_key(fence).unwrap().1 * 16.0) as usize, slot);
        }
    }

    #[test]
    fn a_search_in_arbitrary_bytes_does_not_panic() {
        let mut random = Rng::with_seed(1);
        for _ in 0..100_000 {
            let bytes: Vec<_> = (0..random.usize(..24)).map(|_| random.u8(..) & 0x3f).collect();
            let position = Directory(&bytes).locate_key(&generate_key(&mut random, 20));
            assert!(position.is_none_or(|it| it.1 > 0.0));
        }
    }
}
