//! The copy of the entries of a block into a list, if they all have one size.

#![allow(unsafe_code)]

use super::{Entries, Slot};

/// A prefix, and a suffix with its value, are copied in whole chunks of these sizes. The next copy overwrites the excess.
const PREFIX_CHUNK_BYTES: usize = 16;
const ENTRY_CHUNK_BYTES: usize = 32;

/// Consecutive entries of a block whose keys, and whose inline values, have one length.
#[derive(Clone, Copy)]
pub(crate) struct UniformEntries<'a> {
    /// The common prefix of the keys, followed by any bytes.
    pub(crate) padded_prefix: &'a [u8],
    pub(crate) prefix_length: usize,
    /// The suffix and the value of each entry, followed by any bytes.
    pub(crate) padded_source: &'a [u8],
    /// The length of a suffix with its value.
    pub(crate) stride: usize,
    pub(crate) count: usize,
}

/// Copies `length` bytes and up to `N` more.
///
/// # Safety
///
/// `source` and `target` do not overlap, and are valid for `length` rounded up to a positive multiple of `N`.
#[inline(always)]
unsafe fn copy_chunks<const N: usize>(source: *const u8, target: *mut u8, length: usize) {
    // SAFETY: `offset` is 0 or a multiple of `N` below `length`.
    let copy_chunk =
        |offset| unsafe { target.add(offset).copy_from_nonoverlapping(source.add(offset), N) };
    copy_chunk(0);
    let mut offset = N;
    while offset < length {
        copy_chunk(offset);
        offset += N;
    }
}

impl Entries {
    /// Creates a list for about `entry_count` uniform entries of `byte_count` bytes in total, and starts loading up to
    /// `max_prefetch_bytes` of each buffer into the processor's cache.
    pub(crate) fn for_page(
        entry_count: usize,
        byte_count: usize,
        max_prefetch_bytes: usize,
    ) -> Self {
        let mut entries = Self::with_capacity(entry_count, byte_count + ENTRY_CHUNK_BYTES);
        let (bytes, slots) =
            (entries.bytes.spare_capacity_mut(), entries.slots.spare_capacity_mut());
        farleaf_fabric::prefetch(&bytes[..bytes.len().min(max_prefetch_bytes)]);
        farleaf_fabric::prefetch(&slots[..slots.len().min(max_prefetch_bytes / size_of::<Slot>())]);
        entries
    }

    /// Appends the keys and values of `uniform` to the buffer, in reverse if `is_reverse`. They become entries with
    /// [`Entries::list_appended`].
    #[inline(always)]
    pub(crate) fn append_uniform(&mut self, uniform: UniformEntries<'_>, is_reverse: bool) {
        let UniformEntries { padded_prefix, prefix_length, padded_source, stride, count } = uniform;
        let byte_count = count.strict_mul(prefix_length + stride);
        self.bytes.reserve(byte_count + ENTRY_CHUNK_BYTES);
        let get_offset = |index: usize| stride * if is_reverse { count - 1 - index } else { index };
        if padded_prefix.len() < prefix_length.max(1).next_multiple_of(PREFIX_CHUNK_BYTES)
            || padded_source.len().saturating_sub(count * stride) < ENTRY_CHUNK_BYTES
        {
            return (0..count).for_each(|index| {
                self.append_joined(
                    &padded_prefix[..prefix_length],
                    &padded_source[get_offset(index)..][..stride],
                );
            });
        }
        // SAFETY: The prefix has whole chunks. The source and the reserved capacity have a chunk beyond their last
        // entry. The loop writes each of the `byte_count` new bytes.
        unsafe {
            let mut target = self.bytes.as_mut_ptr().add(self.bytes.len());
            for index in 0..count {
                let source = padded_source.as_ptr().add(get_offset(index));
                copy_chunks::<PREFIX_CHUNK_BYTES>(padded_prefix.as_ptr(), target, prefix_length);
                copy_chunks::<ENTRY_CHUNK_BYTES>(source, target.add(prefix_length), stride);
                target = target.add(prefix_length + stride);
            }
            self.bytes.set_len(self.bytes.len() + byte_count);
        }
    }

    #[inline(never)]
    fn append_joined(&mut self, prefix: &[u8], rest: &[u8]) {
        self.bytes.extend_from_slice(prefix);
        self.bytes.extend_from_slice(rest);
    }

    /// Adds the last `count` keys and values of the buffer to the list.
    #[inline]
    pub(crate) fn list_appended(&mut self, count: usize, key_length: usize, value_length: usize) {
        let end = u32::try_from(self.bytes.len()).expect("Entries holds less than 4 GiB");
        let (count, key_length, value_length) =
            (count as u32, key_length as u32, value_length as u32);
        let start = end - count * (key_length + value_length);
        self.slots.extend((0..count).map(|index| {
            let offset = start + index * (key_length + value_length);
            Slot { offset, key_length, value_length, is_reference: false }
        }));
    }
}
