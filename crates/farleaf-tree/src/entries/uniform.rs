//! The copy of the entries of a block into a list, if they all have one size.

#![allow(unsafe_code)]

use super::{Entries, Slot, append_bytes};

/// A prefix, and a suffix with its value, are copied in chunks of this size. The next copy overwrites any excess.
const CHUNK_BYTES: usize = 16;

/// Consecutive entries of a block whose keys, and whose inline values, have one length.
#[derive(Clone, Copy)]
pub(crate) struct UniformEntries<'a> {
    /// The common prefix of the keys, followed by any bytes.
    pub(crate) padded_prefix: &'a [u8],
    pub(crate) prefix_length: usize,
    /// The suffix and the value of each entry, followed by any bytes.
    pub(crate) source: &'a [u8],
    /// The length of a suffix with its value.
    pub(crate) stride: usize,
    pub(crate) count: usize,
}

impl UniformEntries<'_> {
    /// Writes the entries to `target`, in reverse if `is_reverse`, and up to a chunk of other bytes after them.
    ///
    /// # Safety
    ///
    /// `target` is valid for those bytes. `source` has the entries, `stride` is a chunk or more, and `padded_prefix`
    /// has whole chunks, at least one. With `IS_SHORT`, the prefix is at most a chunk and `stride` at most two.
    #[inline(always)]
    unsafe fn write_entries<const IS_SHORT: bool>(self, mut target: *mut u8, is_reverse: bool) {
        let Self { padded_prefix, prefix_length, source, stride, count } = self;
        let step = if is_reverse { stride.wrapping_neg() } else { stride };
        let first_offset = if is_reverse { (count * stride).wrapping_sub(stride) } else { 0 };
        let mut source = source.as_ptr().wrapping_add(first_offset);
        // SAFETY: Each chunk of a suffix is within its entry, since the last one overlaps the others.
        unsafe {
            let first_chunk = padded_prefix.as_ptr().cast::<[u8; CHUNK_BYTES]>().read();
            // A loop over `0..count` would be unrolled, which costs more than it saves for the few entries of a block.
            let end = target.add(count * (prefix_length + stride));
            while target != end {
                target.cast::<[u8; CHUNK_BYTES]>().write(first_chunk);
                let mut offset = CHUNK_BYTES;
                while !IS_SHORT && offset < prefix_length {
                    copy_chunk(padded_prefix.as_ptr(), target, offset);
                    offset += CHUNK_BYTES;
                }
                target = target.add(prefix_length);
                copy_chunk(source, target, 0);
                offset = CHUNK_BYTES;
                while !IS_SHORT && offset < stride - CHUNK_BYTES {
                    copy_chunk(source, target, offset);
                    offset += CHUNK_BYTES;
                }
                copy_chunk(source, target, stride - CHUNK_BYTES);
                (source, target) = (source.wrapping_add(step), target.add(stride));
            }
        }
    }
}

/// # Safety
///
/// `source` and `target` do not overlap, and are valid for a chunk at `offset`.
#[inline(always)]
unsafe fn copy_chunk(source: *const u8, target: *mut u8, offset: usize) {
    // SAFETY: The caller has promised it.
    unsafe { target.add(offset).copy_from_nonoverlapping(source.add(offset), CHUNK_BYTES) }
}

impl Entries {
    /// Creates a list for about `entry_count` uniform entries of `byte_count` bytes in total, and starts loading up to
    /// `max_prefetch_bytes` of each buffer into the processor's cache.
    pub(crate) fn for_page(
        entry_count: usize,
        byte_count: usize,
        max_prefetch_bytes: usize,
    ) -> Self {
        let mut entries = Self::with_capacity(entry_count, byte_count + CHUNK_BYTES);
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
        let UniformEntries { padded_prefix, prefix_length, source, stride, count } = uniform;
        let byte_count = count.strict_mul(prefix_length + stride);
        if prefix_length > CHUNK_BYTES
            || !(CHUNK_BYTES..=2 * CHUNK_BYTES).contains(&stride)
            || padded_prefix.len() < CHUNK_BYTES
            || source.len() < count * stride
            || self.bytes.capacity() - self.bytes.len() < byte_count + CHUNK_BYTES
        {
            return self.append_any_size(
                padded_prefix,
                source,
                prefix_length,
                stride,
                count,
                is_reverse,
            );
        }
        // SAFETY: The conditions above are those of `write_entries`, which writes each of the `byte_count` new bytes.
        unsafe {
            uniform
                .write_entries::<true>(self.bytes.as_mut_ptr().add(self.bytes.len()), is_reverse);
            self.bytes.set_len(self.bytes.len() + byte_count);
        }
    }

    /// As [`Entries::append_uniform`]. Passing a whole `UniformEntries` would make its caller store it for every block.
    #[inline(never)]
    fn append_any_size(
        &mut self,
        padded_prefix: &[u8],
        source: &[u8],
        prefix_length: usize,
        stride: usize,
        count: usize,
        is_reverse: bool,
    ) {
        let (source, byte_count) = (&source[..count * stride], count * (prefix_length + stride));
        self.bytes.reserve(byte_count + CHUNK_BYTES);
        if stride < CHUNK_BYTES
            || padded_prefix.len() < prefix_length.max(1).next_multiple_of(CHUNK_BYTES)
        {
            return (0..count).for_each(|index| {
                let start = stride * if is_reverse { count - 1 - index } else { index };
                append_bytes(&mut self.bytes, &padded_prefix[..prefix_length]);
                append_bytes(&mut self.bytes, &source[start..start + stride]);
            });
        }
        let uniform = UniformEntries { padded_prefix, prefix_length, source, stride, count };
        // SAFETY: As in `append_uniform`.
        unsafe {
            uniform
                .write_entries::<false>(self.bytes.as_mut_ptr().add(self.bytes.len()), is_reverse);
            self.bytes.set_len(self.bytes.len() + byte_count);
        }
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
