//! Searching and copying the entries of a block.

use std::cmp::Ordering;
use std::ops::Range;

use super::block::{Block, EntryIterator, UNIT_BYTES};
use super::node::{Child, Route};
use crate::entries::{Entries, StoredValue, UniformEntries};
use crate::key::{
    HEAD_BYTES, compare_keys, copy_bytes, get_coordinate, get_head, get_head_mask, join_key,
};

/// Returns the mask of the first `byte_count` bytes of a big-endian word.
#[inline(always)]
fn get_word_mask(byte_count: usize) -> u64 {
    (get_head_mask(byte_count) >> 64) as u64
}

impl<'a> Block<'a> {
    /// Compares the leading bytes of `key` with the prefix. It is `Equal` if `key` has the prefix.
    #[inline(always)]
    fn compare_prefix(&self, key: &[u8]) -> Ordering {
        let length = self.prefix.len();
        match self.prefix.get_padded_prefix().first_chunk() {
            Some(prefix) if length <= HEAD_BYTES && length <= key.len() => {
                let mask = get_head_mask(length);
                (get_head(key) & mask).cmp(&(u128::from_be_bytes(*prefix) & mask))
            }
            _ => self.prefix.compare_bytes(&key[..length.min(key.len())]),
        }
    }

    /// Returns the entries from the first whose key is not below `key`, which has the prefix.
    #[inline(always)]
    fn skip_entries_below(&self, key: &[u8]) -> EntryIterator<'a> {
        let mut entries = self.entries;
        if let (Some(suffix_length), Some(tag)) = (entries.suffix_length, entries.value_tag)
            && !farleaf_fabric::Experiment::NoWordSearch.is_enabled()
            && let stride @ 8.. = suffix_length.saturating_add(tag / 2)
            && let Some(bytes) = entries.rest.get(..stride.saturating_mul(entries.remaining_count))
        {
            // Counting takes no branch on the keys, and leaves only ties to the loop below.
            let (key_word, mask) =
                (get_coordinate(key, self.prefix.len()), get_word_mask(suffix_length));
            let (mut rest, mut count) = (bytes, 0);
            while let Some(word) = rest.split_off(..stride).and_then(<[u8]>::first_chunk) {
                count += usize::from(u64::from_be_bytes(*word) & mask < key_word);
            }
            entries.rest = &bytes[count * stride..];
            entries.remaining_count -= count;
        }
        let key_suffix = &key[self.prefix.len()..];
        loop {
            let start = entries;
            if entries.next().is_none_or(|(suffix, _)| compare_keys(suffix, key_suffix).is_ge()) {
                return start;
            }
        }
    }

    /// Returns the number of entries whose keys are below `key`.
    #[inline(always)]
    pub(crate) fn count_entries_below(&self, key: &[u8]) -> usize {
        match self.compare_prefix(key) {
            Ordering::Less => 0,
            Ordering::Equal => {
                self.get_entry_count() - self.skip_entries_below(key).remaining_count
            }
            Ordering::Greater => self.get_entry_count(),
        }
    }

    #[inline(always)]
    pub(crate) fn find_value(&self, key: &[u8]) -> Option<StoredValue<'a>> {
        self.compare_prefix(key).is_eq().then_some(())?;
        let (suffix, value) = self.skip_entries_below(key).next()?;
        compare_keys(suffix, &key[self.prefix.len()..]).is_eq().then_some(value)
    }

    /// Iterates over the children of an inner block.
    pub(crate) fn iterate_children(&self) -> impl Iterator<Item = Route> {
        let prefix = &self.prefix.get_padded_prefix()[..self.prefix.len()];
        let mut entries = self
            .entries
            .map(|(suffix, value)| (join_key(prefix, suffix), Child::decode(value.bytes)));
        let mut next = entries.next();
        std::iter::from_fn(move || {
            let (low, child) = std::mem::replace(&mut next, entries.next())?;
            let high = next.as_ref().map_or_else(|| self.get_high(), |(low, _)| copy_bytes(low));
            Some(Route { child, low, high })
        })
    }

    /// Returns about the size of a key and its value.
    #[inline]
    pub(crate) fn estimate_entry_bytes(&self) -> usize {
        let stored_bytes = match (self.entries.suffix_length, self.entries.value_tag) {
            (Some(suffix_length), Some(tag)) => suffix_length + tag / 2,
            _ => self.get_unit_count() * UNIT_BYTES / self.get_entry_count().max(1),
        };
        self.prefix.len() + stored_bytes
    }

    /// Appends the entries at `indexes` to `entries`, in reverse if `is_reverse`. Returns whether
    /// one is a reference.
    #[inline(always)]
    pub(crate) fn copy_entries(
        &self,
        indexes: Range<usize>,
        is_reverse: bool,
        entries: &mut Entries,
    ) -> bool {
        let (padded_prefix, prefix_length) = (self.prefix.get_padded_prefix(), self.prefix.len());
        if let EntryIterator {
            rest, suffix_length: Some(suffix_length), value_tag: Some(tag), ..
        } = self.entries
            && tag & 1 == 0
            && let stride = suffix_length.saturating_add(tag / 2)
            && let Some(source) =
                rest.get(stride.saturating_mul(indexes.start)..stride.saturating_mul(indexes.end))
        {
            let (value_length, count) = (tag / 2, indexes.len());
            let uniform = UniformEntries {
                padded_prefix,
                prefix_length,
                source,
                suffix_length,
                value_length,
                count,
            };
            entries.push_uniform(uniform, is_reverse);
            return false;
        }
        let (first_index, mut has_reference) = (entries.len(), false);
        for (suffix, value) in self.entries.take(indexes.end).skip(indexes.start) {
            has_reference |= value.is_reference;
            entries.push_stored(&padded_prefix[..prefix_length], suffix, value);
        }
        if is_reverse {
            entries.reverse_from(first_index);
        }
        has_reference
    }
}
