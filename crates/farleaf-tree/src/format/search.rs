//! Searching and copying the entries of a block. Each `key` has the prefix of the block.

use std::cmp::Ordering;
use std::ops::Range;

use farleaf_pool::layout::NodeId;

use super::block::{Block, EntryIterator};
use super::envelope::MAX_ENVELOPE_BYTES;
use super::node::{CHILD_BYTES, Child, Route};
use super::overflow::{decode_reference, get_chunk_capacity};
use crate::entries::{Entries, StoredValue, UniformEntries};
use crate::key::{Probe, compare_keys, copy_bytes, join_key, load_word};
use crate::request::{MAX_KEY_BYTES, MAX_VALUE_BYTES};

impl<'a> Block<'a> {
    /// Returns the entries from the first whose key suffix is not below `suffix`.
    #[inline(always)]
    pub(super) fn skip_entries_below(&self, suffix: &[u8]) -> EntryIterator<'a> {
        let mut entries = self.iterate_entries();
        if let (Some(suffix_length), Some(tag)) = (entries.suffix_length, entries.value_tag)
            && let stride @ 8.. = suffix_length + tag / 2
        {
            // Counting takes no branch on the keys, and leaves only ties to the loop below.
            let mask = !u64::MAX.unbounded_shr(8 * suffix_length as u32);
            let (word, mut rest, mut count) = (load_word(suffix) & mask, entries.rest, 0);
            while let Some(first) = rest.split_off(..stride).and_then(<[u8]>::first_chunk) {
                count += usize::from(u64::from_be_bytes(*first) & mask < word);
            }
            entries.rest = &entries.rest[count * stride..];
            entries.remaining_count = entries.remaining_count.saturating_sub(count);
        }
        loop {
            let start = entries;
            if entries.next().is_none_or(|(other, _)| compare_keys(other, suffix).is_ge()) {
                return start;
            }
        }
    }

    /// Returns the number of entries whose keys are below `key`.
    #[inline(always)]
    pub(crate) fn count_entries_below(&self, key: &[u8]) -> usize {
        match self.strip_prefix(key) {
            Ok(suffix) => self.get_entry_count() - self.skip_entries_below(suffix).remaining_count,
            Err(Ordering::Greater) => self.get_entry_count(),
            Err(_) => 0,
        }
    }

    #[inline(always)]
    pub(crate) fn find_value(&self, key: &[u8]) -> Option<StoredValue<'a>> {
        let suffix = self.strip_prefix(key).ok()?;
        let (other, value) = self.skip_entries_below(suffix).next()?;
        compare_keys(other, suffix).is_eq().then_some(value)
    }

    /// Returns whether this block, which has no checksum, is a well-formed part of a leaf that covers
    /// `probe`. `has_node` tells the nodes of the pool.
    pub(crate) fn is_excerpt_for(
        &self,
        probe: Probe<'_>,
        has_node: impl Fn(NodeId) -> bool,
    ) -> bool {
        let Some(prefix) = probe.key.get(..self.get_prefix_length()) else { return false };
        let is_valid = |(suffix, value): &(&[u8], StoredValue<'_>)| {
            let (key, (length, pointers)) =
                (join_key(prefix, suffix), decode_reference(value.bytes));
            let is_reference_valid = || {
                let nodes: Vec<_> = pointers.map(|pointer| pointer.node).collect();
                length <= if value.is_envelope() { MAX_ENVELOPE_BYTES } else { MAX_VALUE_BYTES }
                    && nodes.len() == length.div_ceil(get_chunk_capacity(&key))
                    && nodes.into_iter().all(&has_node)
            };
            key.len() <= MAX_KEY_BYTES && (!value.is_reference || is_reference_valid())
        };
        let mut entries = self.iterate_entries();
        self.get_level() == 0
            && self.locate_probe(probe).is_eq()
            && self.get_low(probe.key).len().max(self.get_high(probe.key).len())
                <= MAX_KEY_BYTES + 1
            && entries.by_ref().take_while(is_valid).count() == self.get_entry_count()
            && entries.rest.is_empty()
    }

    /// Iterates over the children of an inner block.
    pub(crate) fn iterate_children(self) -> impl Iterator<Item = Route> {
        debug_assert!(self.get_level() > 0, "only an inner block has children");
        let prefix = &self.get_padded_prefix(&[])[..self.get_prefix_length()];
        let decode =
            |(suffix, value): (_, StoredValue<'a>)| (join_key(prefix, suffix), value.bytes);
        let mut entries = self.iterate_entries().map(decode);
        let mut next = entries.next();
        std::iter::from_fn(move || {
            let (low, value) = std::mem::replace(&mut next, entries.next())?;
            let high = next.as_ref().map_or_else(|| self.get_high(&[]), |next| copy_bytes(&next.0));
            let directory = value.get(CHILD_BYTES..).unwrap_or_default().into();
            Some(Route { child: Child::decode(value), low, high, directory })
        })
    }

    /// Returns about the size of a key and its value.
    #[inline]
    pub(crate) fn estimate_entry_bytes(&self) -> usize {
        let entries = self.iterate_entries();
        let stored_bytes = match (entries.suffix_length, entries.value_tag) {
            (Some(suffix_length), Some(tag)) => suffix_length + tag / 2,
            _ => entries.rest.len() / entries.remaining_count.max(1) * 5 / 4,
        };
        self.get_prefix_length() + stored_bytes
    }

    /// Appends the entries at `indexes` to `entries`, in reverse if `is_reverse`. Returns whether
    /// one is a reference. It is faster if `key` has 16 bytes or more, whatever follows the prefix.
    #[inline(always)]
    pub(crate) fn copy_entries(
        &self,
        key: &[u8],
        indexes: Range<usize>,
        is_reverse: bool,
        entries: &mut Entries,
    ) -> bool {
        let (padded_prefix, prefix_length) =
            (self.get_padded_prefix(key), self.get_prefix_length());
        let stored = self.iterate_entries();
        if let (Some(suffix_length), Some(tag)) = (stored.suffix_length, stored.value_tag)
            && tag & 1 == 0
            && let stride = suffix_length + tag / 2
            && stride * indexes.end <= stored.rest.len()
        {
            let (source, count) = (&stored.rest[stride * indexes.start..], indexes.len());
            let uniform = UniformEntries { padded_prefix, prefix_length, source, stride, count };
            entries.append_uniform(uniform, is_reverse);
            entries.list_appended(count, prefix_length + suffix_length, tag / 2);
            return false;
        }
        let (first_index, mut has_reference) = (entries.len(), false);
        for (suffix, value) in stored.take(indexes.end).skip(indexes.start) {
            has_reference |= value.is_reference;
            entries.push_stored(&padded_prefix[..prefix_length], suffix, value);
        }
        if is_reverse {
            entries.reverse_from(first_index);
        }
        has_reference
    }
}
