//! A block: the smallest part of a node that can be read and validated by itself.
//!
//! A valid block states that the keys in its range are exactly its entries. Its fences and keys are
//! stored without the prefix that the fences share. A leaf block usually omits that prefix too: the
//! checksum includes it, and a reader supplies it from the key that it looks for. The methods of a
//! block therefore take that `key`, or any other with the prefix.
//!
//! A *retired* block has the complement of its checksum: only the holder of the lock may use it.

use std::cmp::Ordering;
use std::ops::Range;

use farleaf_pool::ChecksumKey;
use farleaf_pool::layout::Pointer;

use super::checksum::{CHECKSUM_BYTES, compute_checksum};
use super::descriptor::{
    Descriptor, EXPLICIT, FIRST, FROZEN, LAST, LONG_DESCRIPTOR_BYTES, MAX_BLOCK_BYTES,
    MAX_ENTRY_COUNT, MAX_LONG_SUFFIX_CODE, MAX_LONG_TAG_CODE, MAX_PREFIX_LENGTH, REVERSED,
    are_entries_short,
};
use super::header::LOW_BYTES;
use super::node::Node;
use super::varint::{get_varint_length, push_varint, take_varint};
use crate::entries::{StoredValue, append_leading};
use crate::key::{
    KeyBuffer, Probe, compare_keys, count_common_bytes, get_coordinate, interpolate, join_key,
};
use crate::request::Bytes;

/// The offset of the level in an explicit block.
const LEVEL_OFFSET: usize = CHECKSUM_BYTES + LONG_DESCRIPTOR_BYTES;

#[inline]
pub(super) fn get_value_tag(value: StoredValue<'_>) -> usize {
    value.bytes.len() * 2 + usize::from(value.is_reference)
}

/// The result of comparing the checksum of a block.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Validity {
    Valid,
    Retired,
    Invalid,
}

/// A parsed block.
#[derive(Clone, Copy)]
pub(crate) struct Block<'a> {
    /// The block, and then any bytes.
    padded_bytes: &'a [u8],
    pub(super) descriptor: Descriptor,
    /// The offset of the suffix of the low fence.
    low_offset: usize,
}

impl<'a> Block<'a> {
    /// Parses the block at the start of `bytes` without validating it.
    #[inline(always)]
    pub(crate) fn parse(bytes: &'a [u8]) -> Option<Self> {
        let word = u64::from_le_bytes(*bytes.get(CHECKSUM_BYTES..)?.first_chunk()?);
        let descriptor = Descriptor::decode(word);
        let block =
            Self { padded_bytes: bytes, descriptor, low_offset: descriptor.get_low_offset() };
        (block.get_entries_offset() <= block.len() && block.len() <= bytes.len()).then_some(block)
    }

    /// Returns whether the block is whole, is not retired, belongs at `offset` of the node `pointer`,
    /// and either stores its prefix or shares it with `key`.
    #[inline(always)]
    pub(crate) fn is_valid(
        &self,
        checksum_key: &ChecksumKey,
        pointer: Pointer,
        offset: usize,
        key: &[u8],
    ) -> bool {
        self.check_validity(checksum_key, pointer, offset, key) == Validity::Valid
    }

    #[inline(always)]
    pub(super) fn check_validity(
        &self,
        checksum_key: &ChecksumKey,
        pointer: Pointer,
        offset: usize,
        key: &[u8],
    ) -> Validity {
        let (padded_prefix, prefix_length) =
            (self.get_padded_prefix(key), self.get_prefix_length());
        if padded_prefix.len() < prefix_length {
            return Validity::Invalid;
        }
        let body = &self.get_bytes()[CHECKSUM_BYTES..];
        match compute_checksum(checksum_key, pointer, offset, body)
            ^ checksum_key.hash_padded_prefix(padded_prefix, prefix_length)
            ^ self.get_checksum()
        {
            0 => Validity::Valid,
            u64::MAX => Validity::Retired,
            _ => Validity::Invalid,
        }
    }

    #[inline(always)]
    pub(crate) fn get_checksum(&self) -> u64 {
        u64::from_le_bytes(self.padded_bytes.as_chunks().0[0])
    }

    #[inline(always)]
    pub(super) fn len(&self) -> usize {
        usize::from(self.descriptor.length)
    }

    #[inline(always)]
    pub(crate) fn get_bytes(&self) -> &'a [u8] {
        &self.padded_bytes[..self.len()]
    }

    pub(crate) fn is_first(&self) -> bool {
        self.descriptor.has_flag(FIRST)
    }

    pub(crate) fn is_last(&self) -> bool {
        self.descriptor.has_flag(LAST)
    }

    #[inline]
    pub(super) fn get_position(&self) -> BlockPosition {
        let is_reversed = self.descriptor.has_flag(REVERSED);
        BlockPosition { is_first: self.is_first(), is_last: self.is_last(), is_reversed }
    }

    /// Returns whether a scan leaves the node after this block.
    #[inline]
    pub(crate) fn is_at_edge(&self, is_reverse: bool) -> bool {
        self.descriptor.has_flag(if is_reverse { FIRST } else { LAST })
    }

    pub(crate) fn is_frozen(&self) -> bool {
        self.descriptor.has_flag(FROZEN)
    }

    fn is_explicit(&self) -> bool {
        self.descriptor.has_flag(EXPLICIT)
    }

    /// Returns what to add to the slot of this block for that of the block with the next higher keys.
    #[inline]
    pub(crate) fn get_slot_step(&self) -> isize {
        1 - 2 * isize::from(self.descriptor.has_flag(REVERSED))
    }

    #[inline]
    pub(crate) fn get_level(&self) -> u8 {
        if self.is_explicit() { self.padded_bytes[LEVEL_OFFSET] } else { 0 }
    }

    #[inline(always)]
    pub(crate) fn get_entry_count(&self) -> usize {
        usize::from(self.descriptor.entry_count)
    }

    /// Returns the size of the stored entries.
    #[inline(always)]
    pub(crate) fn count_entry_bytes(&self) -> usize {
        self.len() - self.get_entries_offset()
    }

    #[inline(always)]
    pub(super) fn get_prefix_length(&self) -> usize {
        usize::from(self.descriptor.prefix_length)
    }

    /// Returns the prefix, followed by any bytes.
    #[inline(always)]
    pub(super) fn get_padded_prefix<'k>(&self, key: &'k [u8]) -> &'k [u8]
    where
        'a: 'k,
    {
        if self.is_explicit() { &self.padded_bytes[LEVEL_OFFSET + 1..] } else { key }
    }

    #[inline(always)]
    fn get_entries_offset(&self) -> usize {
        self.low_offset
            + usize::from(self.descriptor.low_length)
            + usize::from(self.descriptor.high_length)
    }

    /// Returns where the suffix of the high fence is if `is_high`, and else that of the low fence.
    #[inline(always)]
    fn locate_fence(&self, is_high: bool) -> Range<usize> {
        let middle = self.low_offset + usize::from(self.descriptor.low_length);
        if is_high { middle..self.get_entries_offset() } else { self.low_offset..middle }
    }

    #[inline(always)]
    fn get_fence_suffix(&self, is_high: bool) -> &'a [u8] {
        &self.padded_bytes[self.locate_fence(is_high)]
    }

    pub(super) fn get_fence(&self, is_high: bool, key: &[u8]) -> Bytes {
        let prefix = &self.get_padded_prefix(key)[..self.get_prefix_length()];
        join_key(prefix, self.get_fence_suffix(is_high))
    }

    pub(crate) fn get_low(&self, key: &[u8]) -> Bytes {
        self.get_fence(false, key)
    }

    pub(crate) fn get_high(&self, key: &[u8]) -> Bytes {
        self.get_fence(true, key)
    }

    /// Returns whether the high fence if `is_high`, or else the low fence, is `key`.
    #[inline(always)]
    pub(crate) fn has_fence(&self, is_high: bool, key: &[u8]) -> bool {
        let suffix = self.get_fence_suffix(is_high);
        self.strip_prefix(key).is_ok_and(|rest| compare_keys(rest, suffix).is_eq())
    }

    /// Replaces `key`, which has the prefix, by the high fence if `is_high` and else by the low fence.
    #[inline(always)]
    pub(crate) fn load_fence(&self, is_high: bool, key: &mut KeyBuffer) {
        let range = self.locate_fence(is_high);
        key.replace_suffix(
            self.get_prefix_length(),
            &self.padded_bytes[range.start..],
            range.len(),
        );
    }

    /// Returns the rest of `key`, or else the side of the block on which `key` lies. A block without
    /// a stored prefix assumes that `key` has it.
    #[inline(always)]
    pub(super) fn strip_prefix<'k>(&self, key: &'k [u8]) -> Result<&'k [u8], Ordering> {
        let length = self.get_prefix_length();
        if self.is_explicit() {
            let prefix = &self.get_padded_prefix(key)[..length];
            if let side @ (Ordering::Less | Ordering::Greater) =
                compare_keys(&key[..length.min(key.len())], prefix)
            {
                return Err(side);
            }
        }
        key.get(length..).ok_or(Ordering::Less)
    }

    /// Returns whether `probe` is left of, within or right of the range of the block.
    #[inline(always)]
    pub(crate) fn locate_probe(&self, probe: Probe<'_>) -> Ordering {
        let high = self.get_fence_suffix(true);
        if probe.is_infinite() {
            return if high.is_empty() { Ordering::Equal } else { Ordering::Greater };
        }
        let is_before = |suffix, fence| probe.is_before_ordering(compare_keys(suffix, fence));
        match self.strip_prefix(probe.key) {
            Err(side) => side,
            Ok(suffix) if is_before(suffix, self.get_fence_suffix(false)) => Ordering::Less,
            Ok(suffix) if high.is_empty() || is_before(suffix, high) => Ordering::Equal,
            Ok(_) => Ordering::Greater,
        }
    }

    /// Returns how far `key` is outside the range of the block, in multiples of that range.
    pub(crate) fn measure_distance(&self, key: &[u8]) -> f32 {
        let Ok(suffix) = self.strip_prefix(key) else { return f32::INFINITY };
        let (low, high) = (self.get_fence_suffix(false), self.get_fence_suffix(true));
        match compare_keys(suffix, low) {
            Ordering::Less => 1.0 / (1.0 - interpolate(low, suffix, high)) - 1.0,
            _ => interpolate(suffix, low, high) - 1.0,
        }
    }

    #[inline(always)]
    pub(super) fn iterate_entries(&self) -> EntryIterator<'a> {
        EntryIterator {
            rest: &self.get_bytes()[self.get_entries_offset()..],
            remaining_count: self.get_entry_count(),
            suffix_length: usize::from(self.descriptor.suffix_code).checked_sub(1),
            value_tag: usize::from(self.descriptor.tag_code).checked_sub(1),
        }
    }
}

/// Iterates over the key suffixes and the values of a block.
#[derive(Clone, Copy)]
pub(super) struct EntryIterator<'a> {
    pub(super) rest: &'a [u8],
    pub(super) remaining_count: usize,
    pub(super) suffix_length: Option<usize>,
    pub(super) value_tag: Option<usize>,
}

impl<'a> Iterator for EntryIterator<'a> {
    type Item = (&'a [u8], StoredValue<'a>);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        self.remaining_count = self.remaining_count.checked_sub(1)?;
        let suffix_length = self.suffix_length.or_else(|| take_varint(&mut self.rest))?;
        let value_tag = self.value_tag.or_else(|| take_varint(&mut self.rest))?;
        let suffix = self.rest.split_off(..suffix_length)?;
        let bytes = self.rest.split_off(..value_tag / 2)?;
        Some((suffix, StoredValue { bytes, is_reference: value_tag & 1 == 1 }))
    }
}

/// The position of a block among those of its node.
#[derive(Clone, Copy, Default)]
pub(super) struct BlockPosition {
    pub(super) is_first: bool,
    pub(super) is_last: bool,
    pub(super) is_reversed: bool,
}

/// Encodes a block of `leaf` for a reader that has asked the holder of the lock. It covers `probe` and
/// the next entries in the direction of a scan from there. Its checksum is void.
pub(crate) fn encode_excerpt(checksum_key: &ChecksumKey, leaf: &Node, probe: Probe<'_>) -> Vec<u8> {
    const MAX_EXTRA_COUNT: usize = 16;
    const MAX_BYTES: usize = 2048;
    debug_assert!(leaf.level == 0 && leaf.covers(probe), "leaf covers probe");
    let (entries, count) = (&leaf.entries, leaf.entries.len());
    let get_fence = |index: usize, outer| {
        if 0 < index && index < count { leaf.get_separator(index) } else { outer }
    };
    // The probe lies between two entries, on either side of their separator.
    let middle = entries.partition_keys(|key| !probe.is_before(key));
    let plan = (0..MAX_EXTRA_COUNT).rev().find_map(|extra_count| {
        let (below, above) = if probe.is_below { (extra_count, 0) } else { (0, extra_count) };
        let (start, end) = (middle.saturating_sub(1 + below), count.min(middle + 1 + above));
        let fences = [get_fence(start, &leaf.low), get_fence(end, &leaf.high)];
        let max_bytes = if extra_count == 0 { MAX_BLOCK_BYTES } else { MAX_BYTES };
        BlockPlan::new(leaf, start..end, fences, BlockPosition::default(), max_bytes)
    });
    let mut bytes = Vec::new();
    plan.expect("two entries fit in a block").encode(
        checksum_key,
        Pointer::from_word(0),
        0,
        &mut bytes,
    );
    bytes
}

/// A block that is ready to be encoded.
pub(super) struct BlockPlan<'a> {
    node: &'a Node,
    indexes: Range<usize>,
    form: BlockForm<'a>,
    descriptor: Descriptor,
}

impl<'a> BlockPlan<'a> {
    /// Plans the block of the entries of `node` at `indexes`. Returns `None` if it would have more
    /// than `max_bytes`.
    #[inline(always)]
    pub(super) fn new(
        node: &'a Node,
        indexes: Range<usize>,
        fences: [&'a [u8]; 2],
        position: BlockPosition,
        max_bytes: usize,
    ) -> Option<Self> {
        let form = BlockForm { fences, position, level: node.level, is_frozen: node.is_frozen };
        let prefix_length = form.get_prefix_length();
        let lengths = || {
            let lengths = node.entries.iterate_lengths(indexes.clone());
            lengths.map(|(key_length, value_tag)| (key_length - prefix_length, value_tag))
        };
        let descriptor =
            form.create_descriptor(prefix_length, indexes.len(), lengths, max_bytes)?;
        Some(Self { node, indexes, form, descriptor })
    }

    /// Appends the block as it is stored at `offset` of the node `pointer`, padded to whole words.
    #[inline(always)]
    pub(super) fn encode(
        &self,
        checksum_key: &ChecksumKey,
        pointer: Pointer,
        offset: usize,
        target: &mut Vec<u8>,
    ) {
        let start = target.len();
        self.append_unsealed(target);
        self.form.seal(&self.descriptor, (checksum_key, pointer, offset), &mut target[start..]);
    }

    /// As [`BlockPlan::encode`], without the checksum.
    #[inline(always)]
    pub(super) fn append_unsealed(&self, target: &mut Vec<u8>) {
        let (entries, form, descriptor) = (&self.node.entries, &self.form, &self.descriptor);
        let prefix_length = usize::from(descriptor.prefix_length);
        form.append_unsealed(descriptor, target, |target| {
            if descriptor.suffix_code != 0 && descriptor.tag_code != 0 {
                return entries.copy_suffixes_and_values(
                    self.indexes.clone(),
                    prefix_length,
                    target,
                );
            }
            for index in self.indexes.clone() {
                let get_lengths =
                    || (entries.get_key(index).len() - prefix_length, entries.get_stored(index));
                append_lengths(descriptor, get_lengths, target);
                entries.copy_suffixes_and_values(index..index + 1, prefix_length, target);
            }
        });
    }
}

/// Appends `fence` without its first `prefix_length` bytes.
#[inline(always)]
fn append_suffix(target: &mut Vec<u8>, fence: &[u8], prefix_length: usize) {
    let end = target.len() + fence.len() - prefix_length;
    match fence.len() - prefix_length {
        ..=8 => target.extend_from_slice(&get_coordinate(fence, prefix_length).to_be_bytes()),
        _ => target.extend_from_slice(&fence[prefix_length..]),
    }
    target.truncate(end);
}

/// Stores the checksum of the block of `length` bytes at the start of `bytes`.
#[inline(always)]
pub(super) fn seal_block(
    (checksum_key, pointer, offset): (&ChecksumKey, Pointer, usize),
    prefix_hash: u64,
    bytes: &mut [u8],
    length: usize,
) {
    let (checksum, body) = bytes[..length].split_at_mut(CHECKSUM_BYTES);
    let word = compute_checksum(checksum_key, pointer, offset, body) ^ prefix_hash;
    checksum.copy_from_slice(&word.to_le_bytes());
}

/// Appends the suffix length and the value tag of an entry, unless `descriptor` has them.
#[inline(always)]
pub(super) fn append_lengths<'a>(
    descriptor: &Descriptor,
    get_lengths: impl Fn() -> (usize, StoredValue<'a>),
    target: &mut Vec<u8>,
) {
    if descriptor.suffix_code == 0 {
        push_varint(target, get_lengths().0);
    }
    if descriptor.tag_code == 0 {
        push_varint(target, get_value_tag(get_lengths().1));
    }
}

/// Everything that a block stores besides its entries.
#[derive(Clone, Copy)]
pub(super) struct BlockForm<'a> {
    pub(super) fences: [&'a [u8]; 2],
    pub(super) position: BlockPosition,
    pub(super) level: u8,
    pub(super) is_frozen: bool,
}

impl BlockForm<'_> {
    #[inline(always)]
    fn get_prefix_length(&self) -> usize {
        count_common_bytes(self.fences[0], self.fences[1]).min(MAX_PREFIX_LENGTH)
    }

    /// Returns the descriptor for `count` entries, whose suffix lengths and value tags `lengths` lists.
    /// Returns `None` if the block would have more than `max_bytes`.
    #[inline(always)]
    pub(super) fn create_descriptor<I: Iterator<Item = (usize, usize)>>(
        &self,
        prefix_length: usize,
        count: usize,
        lengths: impl Fn() -> I,
        max_bytes: usize,
    ) -> Option<Descriptor> {
        let Self { fences: [low, high], position, level, is_frozen } = *self;
        if count > MAX_ENTRY_COUNT {
            return None;
        }
        let (first_length, first_tag) = lengths().next().unwrap_or_default();
        let (mut byte_count, mut length_difference, mut tag_difference) = (0, 0, 0);
        for (suffix_length, tag) in lengths() {
            byte_count += suffix_length + tag / 2;
            length_difference |= suffix_length ^ first_length;
            tag_difference |= tag ^ first_tag;
        }
        // The header of the node supplies the prefix of the first block, and each fence the next.
        let is_explicit = level > 0 || (position.is_first && prefix_length > LOW_BYTES);
        let mut descriptor = Descriptor {
            length: 0,
            entry_count: count as u16,
            prefix_length: prefix_length as u16,
            low_length: (low.len() - prefix_length) as u16,
            high_length: (high.len() - prefix_length) as u16,
            suffix_code: first_length as u16 + 1,
            tag_code: first_tag as u16 + 1,
            flags: u8::from(position.is_first) * FIRST
                + u8::from(position.is_last) * LAST
                + u8::from(is_frozen) * FROZEN
                + u8::from(position.is_reversed) * REVERSED
                + u8::from(is_explicit) * EXPLICIT,
            is_short: length_difference | tag_difference == 0,
        };
        descriptor.is_short &=
            descriptor.are_fields_short() & are_entries_short(first_length, first_tag);
        if !descriptor.is_short {
            if length_difference != 0 || first_length >= MAX_LONG_SUFFIX_CODE {
                descriptor.suffix_code = 0;
                byte_count += lengths().map(|lengths| get_varint_length(lengths.0)).sum::<usize>();
            }
            if tag_difference != 0 || first_tag >= MAX_LONG_TAG_CODE {
                descriptor.tag_code = 0;
                byte_count += lengths().map(|lengths| get_varint_length(lengths.1)).sum::<usize>();
            }
        }
        byte_count += descriptor.get_low_offset() + low.len() + high.len() - 2 * prefix_length;
        if byte_count > max_bytes {
            return None;
        }
        descriptor.length = byte_count as u16;
        Some(descriptor)
    }

    /// Appends the block as it is stored at `offset` of the node `pointer`, padded to whole words.
    #[inline(always)]
    pub(super) fn encode(
        &self,
        descriptor: &Descriptor,
        location: (&ChecksumKey, Pointer, usize),
        target: &mut Vec<u8>,
        append_entries: impl FnOnce(&mut Vec<u8>),
    ) {
        let start = target.len();
        self.append_unsealed(descriptor, target, append_entries);
        self.seal(descriptor, location, &mut target[start..]);
    }

    #[inline(always)]
    fn seal(
        &self,
        descriptor: &Descriptor,
        location: (&ChecksumKey, Pointer, usize),
        bytes: &mut [u8],
    ) {
        let prefix = &self.fences[0][..descriptor.prefix_length.into()];
        seal_block(location, location.0.hash_prefix(prefix), bytes, descriptor.length.into());
    }

    #[inline(always)]
    fn append_unsealed(
        &self,
        descriptor: &Descriptor,
        target: &mut Vec<u8>,
        append_entries: impl FnOnce(&mut Vec<u8>),
    ) {
        let (start, prefix_length) = (target.len(), usize::from(descriptor.prefix_length));
        target.extend_from_slice(&(u128::from(descriptor.encode()) << 64).to_le_bytes());
        target.truncate(start + CHECKSUM_BYTES + descriptor.get_byte_count());
        if descriptor.has_flag(EXPLICIT) {
            target.push(self.level);
            target.extend_from_slice(&self.fences[0][..prefix_length]);
        }
        append_suffix(target, self.fences[0], prefix_length);
        append_suffix(target, self.fences[1], prefix_length);
        append_entries(target);
        let length = usize::from(descriptor.length);
        assert_eq!(target.len() - start, length, "a block has the length of its plan");
        append_leading(target, &[0; 64], length.next_multiple_of(8) - length);
    }
}
