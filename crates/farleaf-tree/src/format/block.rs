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

use farleaf_pool::layout::Pointer;

use super::checksum::{CHECKSUM_BYTES, compute_checksum, hash_prefix};
use super::header::LOW_BYTES;
use super::node::Node;
use super::varint::{get_varint_length, push_varint, take_varint};
use crate::entries::{StoredValue, append_leading};
use crate::key::{KeyBuffer, Probe, compare_keys, count_common_bytes, interpolate, join_key};
use crate::request::Bytes;

/// The checksum and the descriptor.
pub(super) const FIXED_BYTES: usize = 16;

/// A bit field of the descriptor, which is the word after the checksum.
#[derive(Clone, Copy)]
struct Field {
    shift: u32,
    width: u32,
}

impl Field {
    const fn create_next(self, width: u32) -> Self {
        Self { shift: self.shift + self.width, width }
    }

    const fn get_max(self) -> usize {
        (1 << self.width) - 1
    }

    #[inline(always)]
    fn decode(self, descriptor: u64) -> usize {
        (descriptor >> self.shift) as usize & self.get_max()
    }

    #[inline(always)]
    fn encode(self, value: usize) -> u64 {
        debug_assert!(value <= self.get_max(), "value {value} exceeds {} bits", self.width);
        (value as u64) << self.shift
    }
}

/// The size of the whole block.
const LENGTH: Field = Field { shift: 0, width: 12 };
const ENTRY_COUNT: Field = LENGTH.create_next(7);
const PREFIX_LENGTH: Field = ENTRY_COUNT.create_next(8);
const LOW_LENGTH: Field = PREFIX_LENGTH.create_next(9);
/// It is 0 for infinity only.
const HIGH_LENGTH: Field = LOW_LENGTH.create_next(9);
/// One more than the suffix length of all keys, or 0 if each entry has its own.
const SUFFIX_CODE: Field = HIGH_LENGTH.create_next(7);
/// One more than the value tag of all entries, or 0 if each entry has its own.
const TAG_CODE: Field = SUFFIX_CODE.create_next(7);
const IS_FIRST: Field = TAG_CODE.create_next(1);
const IS_LAST: Field = IS_FIRST.create_next(1);
const IS_FROZEN: Field = IS_LAST.create_next(1);
const IS_REVERSED: Field = IS_FROZEN.create_next(1);
/// The level and the prefix follow the descriptor. Otherwise the level is 0.
const IS_EXPLICIT: Field = IS_REVERSED.create_next(1);

const _: () = assert!(IS_EXPLICIT.shift == u64::BITS - 1);

#[inline]
fn get_value_tag(value: StoredValue<'_>) -> usize {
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
    descriptor: u64,
    /// The offset of the suffix of the low fence.
    low_offset: usize,
}

impl<'a> Block<'a> {
    /// Parses the block at the start of `bytes` without validating it.
    #[inline(always)]
    pub(crate) fn parse(bytes: &'a [u8]) -> Option<Self> {
        let descriptor = u64::from_le_bytes(*bytes.get(CHECKSUM_BYTES..)?.first_chunk()?);
        let explicit_bytes =
            IS_EXPLICIT.decode(descriptor) * (1 + PREFIX_LENGTH.decode(descriptor));
        let block =
            Self { padded_bytes: bytes, descriptor, low_offset: FIXED_BYTES + explicit_bytes };
        (block.get_entries_offset() <= block.len() && block.len() <= bytes.len()).then_some(block)
    }

    /// Returns whether the block is whole, is not retired, belongs at `offset` of the node `pointer`,
    /// and either stores its prefix or shares it with `key`.
    #[inline(always)]
    pub(crate) fn is_valid(&self, pointer: Pointer, offset: usize, key: &[u8]) -> bool {
        self.check_validity(pointer, offset, key) == Validity::Valid
    }

    #[inline(always)]
    pub(super) fn check_validity(&self, pointer: Pointer, offset: usize, key: &[u8]) -> Validity {
        let Some(prefix) = self.get_padded_prefix(key).get(..self.get_prefix_length()) else {
            return Validity::Invalid;
        };
        let body = &self.get_bytes()[CHECKSUM_BYTES..];
        match compute_checksum(pointer, offset, body) ^ hash_prefix(prefix) ^ self.get_checksum() {
            0 => Validity::Valid,
            u64::MAX => Validity::Retired,
            _ => Validity::Invalid,
        }
    }

    #[inline(always)]
    pub(super) fn get_checksum(&self) -> u64 {
        u64::from_le_bytes(self.padded_bytes.as_chunks().0[0])
    }

    #[inline(always)]
    fn get_field(&self, field: Field) -> usize {
        field.decode(self.descriptor)
    }

    #[inline(always)]
    pub(super) fn len(&self) -> usize {
        self.get_field(LENGTH)
    }

    #[inline(always)]
    pub(crate) fn get_bytes(&self) -> &'a [u8] {
        &self.padded_bytes[..self.len()]
    }

    pub(crate) fn is_first(&self) -> bool {
        self.get_field(IS_FIRST) != 0
    }

    pub(crate) fn is_last(&self) -> bool {
        self.get_field(IS_LAST) != 0
    }

    pub(crate) fn is_frozen(&self) -> bool {
        self.get_field(IS_FROZEN) != 0
    }

    fn is_explicit(&self) -> bool {
        self.get_field(IS_EXPLICIT) != 0
    }

    /// Returns what to add to the slot of this block for that of the block with the next higher keys.
    #[inline]
    pub(crate) fn get_slot_step(&self) -> isize {
        1 - 2 * self.get_field(IS_REVERSED) as isize
    }

    #[inline]
    pub(crate) fn get_level(&self) -> u8 {
        if self.is_explicit() { self.padded_bytes[FIXED_BYTES] } else { 0 }
    }

    #[inline(always)]
    pub(crate) fn get_entry_count(&self) -> usize {
        self.get_field(ENTRY_COUNT)
    }

    #[inline(always)]
    pub(super) fn get_prefix_length(&self) -> usize {
        self.get_field(PREFIX_LENGTH)
    }

    /// Returns the prefix, followed by any bytes.
    #[inline(always)]
    pub(super) fn get_padded_prefix<'k>(&self, key: &'k [u8]) -> &'k [u8]
    where
        'a: 'k,
    {
        if self.is_explicit() { &self.padded_bytes[FIXED_BYTES + 1..] } else { key }
    }

    #[inline(always)]
    fn get_entries_offset(&self) -> usize {
        self.low_offset + self.get_field(LOW_LENGTH) + self.get_field(HIGH_LENGTH)
    }

    /// Returns where the suffix of the high fence is if `is_high`, and else that of the low fence.
    #[inline(always)]
    fn locate_fence(&self, is_high: bool) -> Range<usize> {
        let middle = self.low_offset + self.get_field(LOW_LENGTH);
        if is_high { middle..self.get_entries_offset() } else { self.low_offset..middle }
    }

    #[inline(always)]
    fn get_fence_suffix(&self, is_high: bool) -> &'a [u8] {
        &self.padded_bytes[self.locate_fence(is_high)]
    }

    fn get_fence(&self, is_high: bool, key: &[u8]) -> Bytes {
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
            suffix_length: self.get_field(SUFFIX_CODE).checked_sub(1),
            value_tag: self.get_field(TAG_CODE).checked_sub(1),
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
pub(crate) fn encode_excerpt(leaf: &Node, probe: Probe<'_>) -> Vec<u8> {
    const MAX_ENTRY_COUNT: usize = 16;
    const MAX_BYTES: usize = 2048;
    debug_assert!(leaf.level == 0 && leaf.covers(probe), "leaf covers probe");
    let (entries, count) = (&leaf.entries, leaf.entries.len());
    let get_fence = |index: usize, outer| {
        if 0 < index && index < count { leaf.get_separator(index) } else { outer }
    };
    // The probe lies between two entries, on either side of their separator.
    let middle = entries.partition_keys(|key| !probe.is_before(key));
    let plan = (0..MAX_ENTRY_COUNT).rev().find_map(|extra_count| {
        let (below, above) = if probe.is_below { (extra_count, 0) } else { (0, extra_count) };
        let (start, end) = (middle.saturating_sub(1 + below), count.min(middle + 1 + above));
        let fences = [get_fence(start, &leaf.low), get_fence(end, &leaf.high)];
        let max_bytes = if extra_count == 0 { LENGTH.get_max() } else { MAX_BYTES };
        BlockPlan::new(leaf, start..end, fences, BlockPosition::default(), max_bytes)
    });
    let mut bytes = Vec::new();
    plan.expect("two entries fit in a block").encode(Pointer::from_word(0), 0, &mut bytes);
    bytes
}

/// A block that is ready to be encoded.
pub(super) struct BlockPlan<'a> {
    node: &'a Node,
    indexes: Range<usize>,
    fences: [&'a [u8]; 2],
    descriptor: u64,
}

impl<'a> BlockPlan<'a> {
    /// Plans the block of the entries of `node` at `indexes`. Returns `None` if it would have more
    /// than `max_bytes`.
    #[inline(always)]
    pub(super) fn new(
        node: &'a Node,
        indexes: Range<usize>,
        [low, high]: [&'a [u8]; 2],
        position: BlockPosition,
        max_bytes: usize,
    ) -> Option<Self> {
        let count = indexes.len();
        if count > ENTRY_COUNT.get_max() {
            return None;
        }
        let prefix_length = count_common_bytes(low, high).min(PREFIX_LENGTH.get_max());
        let lengths = || {
            let lengths = node.entries.iterate_lengths(indexes.clone());
            lengths.map(|(key_length, value_tag)| (key_length - prefix_length, value_tag))
        };
        let (first_length, first_tag) = lengths().next().unwrap_or_default();
        let (mut byte_count, mut length_difference, mut tag_difference) = (0, 0, 0);
        for (suffix_length, tag) in lengths() {
            byte_count += suffix_length + tag / 2;
            length_difference |= suffix_length ^ first_length;
            tag_difference |= tag ^ first_tag;
        }
        let (mut suffix_code, mut tag_code) = (first_length + 1, first_tag + 1);
        if length_difference != 0 || suffix_code > SUFFIX_CODE.get_max() {
            suffix_code = 0;
            byte_count += lengths().map(|lengths| get_varint_length(lengths.0)).sum::<usize>();
        }
        if tag_difference != 0 || tag_code > TAG_CODE.get_max() {
            tag_code = 0;
            byte_count += lengths().map(|lengths| get_varint_length(lengths.1)).sum::<usize>();
        }
        // The header of the node supplies the prefix of the first block, and each fence the next.
        let is_explicit = node.level > 0 || (position.is_first && prefix_length > LOW_BYTES);
        let (low_length, high_length) = (low.len() - prefix_length, high.len() - prefix_length);
        byte_count += FIXED_BYTES + low_length + high_length;
        byte_count += usize::from(is_explicit) * (1 + prefix_length);
        if byte_count > max_bytes {
            return None;
        }
        let descriptor = LENGTH.encode(byte_count)
            | ENTRY_COUNT.encode(count)
            | PREFIX_LENGTH.encode(prefix_length)
            | LOW_LENGTH.encode(low_length)
            | HIGH_LENGTH.encode(high_length)
            | SUFFIX_CODE.encode(suffix_code)
            | TAG_CODE.encode(tag_code)
            | IS_FIRST.encode(position.is_first.into())
            | IS_LAST.encode(position.is_last.into())
            | IS_FROZEN.encode(node.is_frozen.into())
            | IS_REVERSED.encode(position.is_reversed.into())
            | IS_EXPLICIT.encode(is_explicit.into());
        Some(Self { node, indexes, fences: [low, high], descriptor })
    }

    /// Appends the block as it is stored at `offset` of the node `pointer`, padded to whole words.
    #[inline]
    pub(super) fn encode(&self, pointer: Pointer, offset: usize, target: &mut Vec<u8>) {
        let Self { node, fences, descriptor, .. } = *self;
        let (start, prefix_length) = (target.len(), PREFIX_LENGTH.decode(descriptor));
        let prefix = &fences[0][..prefix_length];
        target.extend_from_slice(&(u128::from(descriptor) << 64).to_le_bytes());
        if IS_EXPLICIT.decode(descriptor) != 0 {
            target.push(node.level);
            target.extend_from_slice(prefix);
        }
        for suffix in fences.map(|fence| &fence[prefix_length..]) {
            append_leading(target, suffix, suffix.len());
        }
        for index in self.indexes.clone() {
            if SUFFIX_CODE.decode(descriptor) == 0 {
                push_varint(target, node.entries.get_key(index).len() - prefix_length);
            }
            if TAG_CODE.decode(descriptor) == 0 {
                push_varint(target, get_value_tag(node.entries.get_stored(index)));
            }
            node.entries.copy_suffix_and_value(index, prefix_length, target);
        }
        let length = LENGTH.decode(descriptor);
        assert_eq!(target.len() - start, length, "a block has the length of its plan");
        let (checksum, body) = target[start..].split_at_mut(CHECKSUM_BYTES);
        let word = compute_checksum(pointer, offset, body) ^ hash_prefix(prefix);
        checksum.copy_from_slice(&word.to_le_bytes());
        append_leading(target, &[0; 64], length.next_multiple_of(8) - length);
    }
}
