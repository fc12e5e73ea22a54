//! A key as a block stores it: some bytes of the block's prefix, and a suffix further on.
//!
//! Comparisons go by heads, which two loads assemble without a branch on the lengths.

use std::cmp::Ordering;

use crate::key::{
    HEAD_BYTES, INLINE_BYTES, Probe, compare_keys, get_head, get_head_mask, is_truncated, join_key,
};
use crate::request::Bytes;

#[derive(Clone, Copy)]
pub(crate) struct StoredKey<'a> {
    /// The block.
    bytes: &'a [u8],
    prefix_start: usize,
    shared_length: usize,
    /// The key ends at this offset. Its suffix has the offsets that it would have if the shared
    /// bytes preceded it.
    end: usize,
    length: usize,
}

impl<'a> StoredKey<'a> {
    /// Returns the prefix of the block in `bytes`, which ends at `end`.
    #[inline(always)]
    pub(super) fn from_prefix(bytes: &'a [u8], end: usize, length: usize) -> Self {
        Self { bytes, prefix_start: end - length, shared_length: length, end, length }
    }

    /// Returns the key of the first `shared_length` bytes of this prefix, and of the `suffix_length`
    /// bytes that end at `end`.
    #[inline(always)]
    pub(super) fn attach_suffix(
        self,
        shared_length: usize,
        end: usize,
        suffix_length: usize,
    ) -> Self {
        Self { shared_length, end, length: shared_length + suffix_length, ..self }
    }

    #[inline]
    pub(crate) fn len(&self) -> usize {
        self.length
    }

    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.length == 0
    }

    /// Returns the block from the start of its prefix.
    #[inline]
    pub(super) fn get_padded_prefix(&self) -> &'a [u8] {
        &self.bytes[self.prefix_start..]
    }

    #[inline]
    fn get_parts(&self) -> (&'a [u8], &'a [u8]) {
        let suffix_start = self.end - self.length + self.shared_length;
        (&self.get_padded_prefix()[..self.shared_length], &self.bytes[suffix_start..self.end])
    }

    /// Returns `N` bytes from the start of the prefix, and the `N` that are aligned with the suffix.
    #[inline(always)]
    fn load_chunks<const N: usize>(&self) -> Option<(&'a [u8; N], &'a [u8; N])> {
        let load_chunk = |start: usize| self.bytes.get(start..)?.first_chunk();
        Some((load_chunk(self.prefix_start)?, load_chunk(self.end - self.length)?))
    }

    /// As [`get_head`].
    #[inline(always)]
    pub(crate) fn get_head(&self) -> u128 {
        let Some((prefix, suffix)) = self.load_chunks() else { return self.assemble_head() };
        let (prefix, suffix) = (u128::from_be_bytes(*prefix), u128::from_be_bytes(*suffix));
        let bytes = suffix ^ ((prefix ^ suffix) & get_head_mask(self.shared_length));
        bytes & get_head_mask(self.length) | self.length.min(HEAD_BYTES + 1) as u128
    }

    #[cold]
    fn assemble_head(self) -> u128 {
        get_head(&self.to_bytes())
    }

    #[inline]
    pub(crate) fn to_bytes(self) -> Bytes {
        let Some((prefix, suffix)) = self.load_chunks::<INLINE_BYTES>().filter(|_| {
            self.length <= INLINE_BYTES
                && !farleaf_fabric::Experiment::NoFixedKeyCopies.is_enabled()
        }) else {
            let (shared, suffix) = self.get_parts();
            return join_key(shared, suffix);
        };
        let shared_length = self.shared_length as u8;
        let select_byte = |index: usize| {
            if (index as u8) < shared_length { prefix[index] } else { suffix[index] }
        };
        let buffer: [u8; INLINE_BYTES] = std::array::from_fn(select_byte);
        Bytes::from_buf_and_len(buffer, self.length)
    }

    /// Compares `key` with this key, byte by byte.
    #[inline(never)]
    pub(super) fn compare_bytes(self, key: &[u8]) -> Ordering {
        let (shared, suffix) = self.get_parts();
        let (key_prefix, key_suffix) = key.split_at(shared.len().min(key.len()));
        compare_keys(key_prefix, shared).then_with(|| compare_keys(key_suffix, suffix))
    }

    /// As [`Probe::is_before`].
    #[inline(always)]
    pub(crate) fn is_right_of(&self, probe: Probe<'_>) -> bool {
        if farleaf_fabric::Experiment::NoFenceHeads.is_enabled() {
            return !probe.is_infinite() && probe.is_before_ordering(self.compare_bytes(probe.key));
        }
        let (probe_head, head) = (probe.get_head(), self.get_head());
        if probe_head != head {
            probe_head < head
        } else if is_truncated(head) {
            probe.is_before_ordering(self.compare_bytes(probe.key))
        } else {
            probe.is_below
        }
    }
}

impl PartialEq for StoredKey<'_> {
    #[inline(always)]
    fn eq(&self, other: &Self) -> bool {
        let head = self.get_head();
        head == other.get_head()
            && (!is_truncated(head) || self.compare_bytes(&other.to_bytes()).is_eq())
    }
}
