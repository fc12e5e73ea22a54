//! Changing one entry of a stored block by copying the bytes around it.

use farleaf_pool::ChecksumKey;
use farleaf_pool::layout::Pointer;

use super::block::{Block, append_lengths, get_value_tag, seal_block};
use super::checksum::CHECKSUM_BYTES;
use super::descriptor::{Descriptor, MAX_ENTRY_COUNT};
use crate::entries::Edit;

impl Block<'_> {
    /// Appends this block with `edit`, whose key it covers, to `bytes`, as it is stored at `location` and padded to
    /// whole words, and returns its number of entries. Returns `None`, having appended arbitrary bytes, if it would
    /// exceed `max_bytes` or need another form of its descriptor.
    #[inline]
    pub(super) fn splice_entry(
        &self,
        Edit { key, value }: Edit<'_>,
        location: (&ChecksumKey, Pointer, usize),
        max_bytes: usize,
        bytes: &mut Vec<u8>,
    ) -> Option<usize> {
        let (old, (prefix, suffix)) = (self.descriptor, key.split_at(self.get_prefix_length()));
        let from = self.skip_entries_below(suffix);
        let mut after = from;
        if after.next().is_none_or(|(other, _)| other != suffix) {
            after = from;
        }
        let start = bytes.len();
        bytes.extend_from_slice(&self.get_bytes()[..self.len() - from.rest.len()]);
        if let Some(value) = value {
            let is_same_size = from.suffix_length.is_none_or(|length| length == suffix.len())
                && from.value_tag.is_none_or(|tag| tag == get_value_tag(value));
            is_same_size.then_some(())?;
            append_lengths(&old, || (suffix.len(), value), bytes);
            bytes.extend_from_slice(suffix);
            bytes.extend_from_slice(value.bytes);
        }
        bytes.extend_from_slice(after.rest);
        let removed_count = from.remaining_count - after.remaining_count;
        let count = self.get_entry_count() - removed_count + usize::from(value.is_some());
        let length = bytes.len() - start;
        let descriptor = Descriptor { length: length as u16, entry_count: count as u16, ..old };
        let is_valid = count <= MAX_ENTRY_COUNT && (!old.is_short || descriptor.are_fields_short());
        (is_valid && length <= max_bytes).then_some(())?;
        let word = descriptor.encode().to_le_bytes();
        bytes[start + CHECKSUM_BYTES..][..old.get_byte_count()]
            .copy_from_slice(&word[..old.get_byte_count()]);
        bytes.resize(start + length.next_multiple_of(8), 0);
        seal_block(location, location.0.hash_prefix(prefix), &mut bytes[start..], length);
        Some(count)
    }
}
