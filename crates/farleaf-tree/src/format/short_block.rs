//! A leaf block with a short descriptor that is not frozen, as most are.
//!
//! Its entries have one size and inline values, so reading it takes about half the instructions of
//! [`Block`](super::block::Block), which handles every block.

use farleaf_pool::ChecksumKey;
use farleaf_pool::layout::Pointer;

use super::checksum::{CHECKSUM_BYTES, compute_checksum};
use super::descriptor::{SHORT_DESCRIPTOR_BYTES, ShortDescriptor};
use crate::key::get_coordinate;

/// The offset of the suffix of the low fence.
const FENCES_OFFSET: usize = CHECKSUM_BYTES + SHORT_DESCRIPTOR_BYTES;

/// The up to 7 bytes of a fence after the prefix, and in the last byte one more than their number. Suffixes order as
/// their fences do.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct FenceSuffix(u64);

impl FenceSuffix {
    const MAX_LENGTH: usize = 7;
    /// These are below and above every suffix.
    pub(super) const MIN: Self = Self(0);
    pub(super) const MAX: Self = Self(u64::MAX);

    /// Takes the last `length` bytes of the big-endian `word`.
    #[inline(always)]
    fn new(word: u64, length: usize) -> Self {
        Self((word << (8 * (Self::MAX_LENGTH - length)) << 8) | (length as u64 + 1))
    }

    /// Returns the suffix of `key` after `prefix_length` bytes, which it has. A longer suffix than any of a fence is
    /// equal to none, and in order with all.
    #[inline(always)]
    pub(super) fn for_key(key: &[u8], prefix_length: usize) -> Self {
        let length = (key.len() - prefix_length).min(Self::MAX_LENGTH + 1);
        Self(get_coordinate(key, prefix_length) & !0xff | (length as u64 + 1))
    }

    #[inline(always)]
    pub(super) fn get_length(self) -> usize {
        usize::from(self.0 as u8) - 1
    }

    /// Returns the bytes, followed by others.
    #[inline(always)]
    pub(super) fn get_padded_bytes(self) -> [u8; 16] {
        (u128::from(self.0) << 64).to_be_bytes()
    }
}

/// A parsed block.
#[derive(Clone, Copy)]
pub(crate) struct ShortBlock<'a> {
    pub(super) descriptor: ShortDescriptor,
    bytes: &'a [u8],
    /// The suffix and the value of each entry.
    pub(super) entries: &'a [u8],
}

impl<'a> ShortBlock<'a> {
    /// Parses the block at the start of `bytes` without validating it.
    #[inline(always)]
    pub(crate) fn parse(bytes: &'a [u8]) -> Option<Self> {
        let descriptor = Self::parse_descriptor(bytes)?;
        Self::create(bytes, descriptor, descriptor.get_stride())
    }

    /// As [`ShortBlock::parse`], for a block with the lengths of `model`.
    #[inline(always)]
    pub(super) fn parse_similar(bytes: &'a [u8], model: ShortDescriptor) -> Option<Self> {
        let descriptor = Self::parse_descriptor(bytes).filter(|it| it.has_same_lengths(model))?;
        Self::create(bytes, descriptor, model.get_stride())
    }

    #[inline(always)]
    pub(super) fn parse_descriptor(bytes: &[u8]) -> Option<ShortDescriptor> {
        ShortDescriptor::new(u32::from_le_bytes(
            *bytes.first_chunk::<FENCES_OFFSET>()?.last_chunk()?,
        ))
    }

    #[inline(always)]
    fn create(bytes: &'a [u8], descriptor: ShortDescriptor, stride: usize) -> Option<Self> {
        let [low_length, high_length] = descriptor.get_fence_lengths();
        let start = FENCES_OFFSET + low_length + high_length;
        let bytes = bytes.get(..start + descriptor.get_entry_count() * stride)?;
        Some(Self { descriptor, bytes, entries: &bytes[start..] })
    }

    /// Returns the suffix of the high fence if `is_high`, and else that of the low fence.
    #[inline(always)]
    pub(super) fn get_fence_suffix(&self, is_high: bool) -> FenceSuffix {
        let [low_length, high_length] = self.descriptor.get_fence_lengths();
        let (start, length) = if is_high { (low_length, high_length) } else { (0, low_length) };
        let word = self.bytes[..FENCES_OFFSET + start + length].last_chunk();
        FenceSuffix::new(u64::from_be_bytes(*word.expect("a checksum precedes the suffix")), length)
    }

    /// As [`Block::is_valid`](super::block::Block::is_valid), for a `key` that is no shorter than the prefix.
    #[inline(always)]
    pub(crate) fn is_valid(
        &self,
        checksum_key: &ChecksumKey,
        pointer: Pointer,
        offset: usize,
        key: &[u8],
    ) -> bool {
        self.compute_prefix_hash(checksum_key, pointer, offset)
            == checksum_key.hash_padded_prefix(key, self.descriptor.get_prefix_length())
    }

    /// Returns the hash that the prefix has if the block is valid at `offset` of the node `pointer`.
    #[inline(always)]
    pub(super) fn compute_prefix_hash(
        &self,
        checksum_key: &ChecksumKey,
        pointer: Pointer,
        offset: usize,
    ) -> u64 {
        let (checksum, body) = self.bytes.split_first_chunk().expect("a block has a checksum");
        compute_checksum(checksum_key, pointer, offset, body) ^ u64::from_le_bytes(*checksum)
    }

    /// Returns the value of the entry with the suffix of `key`. That is the value of `key` if the block is valid for
    /// it. `None` proves nothing.
    #[inline(always)]
    pub(crate) fn find_value(&self, key: &[u8]) -> Option<&'a [u8]> {
        let (length, stride) = (self.descriptor.get_suffix_length(), self.descriptor.get_stride());
        let suffix =
            key.get(self.descriptor.get_prefix_length()..).filter(|it| it.len() == length)?;
        // These words end with the last byte of a suffix, and start with the first or before it.
        let load_words = |bytes: &[u8], end: usize| {
            let load_word = |end: usize| Some(u64::from_le_bytes(*bytes.get(..end)?.last_chunk()?));
            Some([load_word(end - length.saturating_sub(8))?, load_word(end)?])
        };
        let mask = u64::MAX.unbounded_shl(64usize.saturating_sub(8 * length) as u32);
        let expected = load_words(key, key.len())?;
        let (mut start, mut found) = (self.bytes.len() - self.entries.len(), usize::MAX);
        for _ in 0..self.descriptor.get_entry_count() {
            let [first, last] = load_words(self.bytes, start + length)?;
            let is_equal = ((first ^ expected[0]) | (last ^ expected[1])) & mask == 0;
            found = std::hint::select_unpredictable(is_equal, start, found);
            start += stride;
        }
        let (other, value) = self.bytes.get(found..)?.get(..stride)?.split_at(length);
        (length <= 16 || other == suffix).then_some(value)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use fastrand::Rng;

    use super::*;
    use crate::format::image::{Image, Layout};
    use crate::format::node::{Node, ROOT};
    use crate::format::tests::KEY;
    use crate::format::view::View;

    #[test]
    fn a_short_block_has_the_values_of_the_general_one() {
        let (mut random, mut found_count) = (Rng::with_seed(1), 0);
        for key_length in (4..34).cycle().take(300) {
            // Most keys differ from another in one byte, at any offset.
            let mut create_key = || {
                let mut key = vec![1; key_length];
                (0..2).for_each(|_| key[random.usize(1..key_length)] = random.u8(1..5));
                key
            };
            let keys: BTreeSet<_> = (0..60).map(|_| create_key()).collect();
            let mut node = Node { low: [1][..].into(), high: [2][..].into(), ..Node::default() };
            for (index, key) in keys.iter().enumerate().filter(|(index, _)| index % 4 > 0) {
                node.entries.push(key, &vec![index as u8; key_length % 7]);
            }
            let bytes = Image::encode(&KEY, ROOT, &node, Layout::plan(&node, None).unwrap()).bytes;
            let view = View::from_start(&KEY, ROOT, &bytes);
            for (slot, key) in
                view.list_slots().flat_map(|it| keys.iter().map(move |key| (it, key)))
            {
                let offset = view.geometry.unwrap().get_offset(slot);
                let Some(block) = ShortBlock::parse(&bytes[offset..]) else { continue };
                let value =
                    block.find_value(key).filter(|_| block.is_valid(&KEY, ROOT, offset, key));
                let expected = view.get_block(slot, key).and_then(|it| it.find_value(key));
                // The search loads words of the key, and only two of each entry.
                let is_exact = value.is_some() || (8..=16).contains(&key_length);
                assert_eq!(value, expected.map(|it| it.bytes).filter(|_| is_exact));
                found_count += usize::from(value.is_some());
            }
        }
        assert!(found_count > 500, "found_count is {found_count}");
    }

    #[test]
    fn suffixes_order_as_their_keys_do() {
        let mut random = Rng::with_seed(1);
        for _ in 0..10_000 {
            let [fence, key] = [7, 12].map(|max_length| {
                Vec::from_iter((0..random.usize(..=max_length)).map(|_| random.u8(..8) / 7))
            });
            let [left, right] = [&fence, &key].map(|it| FenceSuffix::for_key(it, 0));
            assert_eq!(left.cmp(&right), fence.cmp(&key));
            assert_eq!(left.get_padded_bytes()[..left.get_length()], fence);
        }
    }
}
