//! Searching and copying the entries of a block.

use std::cmp::Ordering;
use std::ops::Range;

use super::block::{Block, EntryIterator, LINK_BYTES, UNIT_BYTES};
use super::node::Child;
use super::stored_key::StoredKey;
use super::varint::take_varint;
use crate::entries::{Entries, StoredValue, UniformEntries};
use crate::key::{
    HEAD_BYTES, Probe, compare_keys, get_coordinate, get_head, get_head_mask, interpolate,
    interpolate_heads,
};

/// A child of an inner block, and its fences when the block was written.
#[derive(Clone, Copy)]
pub(crate) struct ChildEntry<'a> {
    pub(crate) child: Child,
    pub(crate) low: StoredKey<'a>,
    pub(crate) high: StoredKey<'a>,
}

impl ChildEntry<'_> {
    /// Returns the position of `probe` between the fences, from 0 to 1.
    #[inline(always)]
    pub(crate) fn interpolate(&self, probe: Probe<'_>) -> f32 {
        let high = if self.high.is_empty() { u128::MAX } else { self.high.get_head() };
        interpolate_heads(probe.get_head(), self.low.get_head(), high)
            .unwrap_or_else(|| self.interpolate_bytes(probe))
    }

    #[inline(never)]
    fn interpolate_bytes(self, probe: Probe<'_>) -> f32 {
        match probe.is_infinite() {
            true => 1.0,
            false => interpolate(probe.key, &self.low.to_bytes(), &self.high.to_bytes()),
        }
    }
}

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
    #[inline]
    pub(crate) fn count_entries_below(&self, key: &[u8]) -> usize {
        match self.compare_prefix(key) {
            Ordering::Less => 0,
            Ordering::Equal => {
                self.get_entry_count() - self.skip_entries_below(key).remaining_count
            }
            Ordering::Greater => self.get_entry_count(),
        }
    }

    #[inline]
    pub(crate) fn find_value(&self, key: &[u8]) -> Option<StoredValue<'a>> {
        self.compare_prefix(key).is_eq().then_some(())?;
        let (suffix, value) = self.skip_entries_below(key).next()?;
        compare_keys(suffix, &key[self.prefix.len()..]).is_eq().then_some(value)
    }

    /// Returns the child of an inner block for `probe`, which is not right of the block. Returns
    /// `None` if it is left of the block.
    #[inline(always)]
    pub(crate) fn find_child(&self, probe: Probe<'_>) -> Option<ChildEntry<'a>> {
        let ordering =
            if probe.is_infinite() { Ordering::Greater } else { self.compare_prefix(probe.key) };
        let key_word = match ordering {
            Ordering::Less => return None,
            Ordering::Equal => get_coordinate(probe.key, self.prefix.len()),
            Ordering::Greater => u64::MAX,
        };
        let EntryIterator { mut rest, remaining_count, suffix_length, .. } = self.entries;
        // The entries extend to the end of the parsed bytes, so `rest` gives an offset.
        let get_key = |(entry, length): (&[u8], usize)| {
            let end = self.bytes.len() - entry.len() + length;
            self.prefix.attach_suffix(self.prefix.len(), end, length)
        };
        let (mut found, mut high) = (None, self.high);
        for _ in 0..remaining_count {
            let length = suffix_length.or_else(|| take_varint(&mut rest))?;
            let (entry, after) = ((rest, length), rest.get(length.checked_add(LINK_BYTES)?..)?);
            // The child follows the suffix, so there are always eight bytes to load.
            let word = u64::from_be_bytes(*rest.first_chunk()?) & get_word_mask(length);
            if word > key_word || (word == key_word && get_key(entry).is_right_of(probe)) {
                high = get_key(entry);
                break;
            }
            (found, rest) = (Some(entry), after);
        }
        let (entry, length) = found?;
        Some(ChildEntry {
            child: Child::decode(&entry[length..]),
            low: get_key((entry, length)),
            high,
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
