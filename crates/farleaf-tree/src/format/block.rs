//! A block: the smallest part of a node that can be read and validated by itself.
//!
//! A valid block states that the keys in its range are exactly its entries. A node is 16 units of
//! 256 bytes, and each of its blocks is the same power of two of units.
//!
//! | Bytes | Field |
//! | --- | --- |
//! | 8 | Checksum of the rest of the block, bound to the pointer and the unit |
//! | 1 | Flags, and the size of the block in the top three bits |
//! | 1 | Level; leaves are 0 |
//! | 2 | Entry count |
//! | 8 | Left link, in the first block only |
//! | | Common prefix of the keys; then the low and the high fence, each as the length that it shares with the prefix and the remaining bytes |
//! | | Suffix length, and value tag, if all entries have the same |
//! | | Entries: suffix length and value tag unless shared, suffix, value |
//!
//! The first block is at unit 0. Units between blocks are zero, and units after the last block hold
//! no valid block.
//!
//! Lengths are varints. A value tag is twice the length, plus 1 for an overflow reference. A
//! *retired* block has the complement of its checksum: only the holder of the lock may use it.

use std::cmp::Ordering;
use std::ops::Range;

use farleaf_pool::layout::{NODE_BYTES, Pointer};

use super::node::{Child, Node};
use super::stored_key::StoredKey;
use super::varint::{push_string, push_varint, take_string, take_varint};
use crate::entries::StoredValue;
use crate::key::{Probe, count_common_bytes};
use crate::request::Bytes;

pub(crate) const UNIT_BYTES: usize = 256;
pub(crate) const UNIT_COUNT: usize = NODE_BYTES / UNIT_BYTES;
pub(crate) const MAX_SIZE_SHIFT: u8 = UNIT_COUNT.ilog2() as u8;
pub(crate) const CHECKSUM_BYTES: usize = 8;
pub(super) const FIXED_HEADER_BYTES: usize = 12;
pub(super) const LINK_BYTES: usize = 8;

const FIRST: u8 = 1;
const LAST: u8 = 2;
const FROZEN: u8 = 4;
const SAME_SUFFIX_LENGTH: u8 = 8;
const SAME_VALUE_TAG: u8 = 16;
const SIZE_SHIFT_POSITION: u32 = 5;

/// Returns the checksum of `bytes` as stored at `unit` of `pointer`.
#[inline]
pub(super) fn compute_checksum(pointer: Pointer, unit: usize, bytes: &[u8]) -> u64 {
    rapidhash::v3::rapidhash_v3(bytes) ^ hash_location(pointer, unit)
}

#[inline]
pub(super) fn hash_location(pointer: Pointer, unit: usize) -> u64 {
    (pointer.to_word() | (unit as u64) << 60).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

#[inline]
pub(super) fn get_value_tag(value: StoredValue<'_>) -> usize {
    value.bytes.len() * 2 + usize::from(value.is_reference)
}

/// A parsed block.
#[derive(Clone, Copy)]
pub(crate) struct Block<'a> {
    pub(crate) bytes: &'a [u8],
    /// The common prefix of the keys of the entries.
    pub(super) prefix: StoredKey<'a>,
    pub(crate) low: StoredKey<'a>,
    pub(crate) high: StoredKey<'a>,
    pub(super) entries: EntryIterator<'a>,
}

impl<'a> Block<'a> {
    /// Returns the block at the start of `bytes`, which were read from `unit` of `pointer`, if it
    /// is whole, of that generation and not retired.
    #[inline(always)]
    pub(crate) fn validate(pointer: Pointer, unit: usize, bytes: &'a [u8]) -> Option<Self> {
        let (bytes, difference) = Self::compare_checksum(pointer, unit, bytes)?;
        if difference == 0 { Self::parse(bytes) } else { None }
    }

    /// Returns whether [`Block::validate`] accepts a block that was parsed from the rest of a read.
    #[inline]
    pub(crate) fn is_valid(&self, pointer: Pointer, unit: usize) -> bool {
        Self::compare_checksum(pointer, unit, self.bytes).is_some_and(|checked| checked.1 == 0)
    }

    /// As [`Block::validate`], and accepts a retired block.
    pub(crate) fn validate_locked(pointer: Pointer, unit: usize, bytes: &'a [u8]) -> Option<Self> {
        let (bytes, difference) = Self::compare_checksum(pointer, unit, bytes)?;
        if difference == 0 || difference == u64::MAX { Self::parse(bytes) } else { None }
    }

    #[inline]
    fn compare_checksum(pointer: Pointer, unit: usize, bytes: &[u8]) -> Option<(&[u8], u64)> {
        let bytes =
            bytes.get(..UNIT_BYTES << (*bytes.get(CHECKSUM_BYTES)? >> SIZE_SHIFT_POSITION))?;
        let (stored, rest) = bytes
            .split_first_chunk()
            .filter(|(stored, _)| **stored != [0; CHECKSUM_BYTES] || bytes[CHECKSUM_BYTES] != 0)?;
        Some((bytes, u64::from_le_bytes(*stored) ^ compute_checksum(pointer, unit, rest)))
    }

    /// Parses a block without validating it.
    #[inline(always)]
    pub(crate) fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (header, mut rest) = bytes.split_first_chunk::<FIXED_HEADER_BYTES>()?;
        let flags = header[CHECKSUM_BYTES];
        if flags & FIRST != 0 {
            rest = rest.get(LINK_BYTES..)?;
        }
        let prefix_length = take_string(&mut rest)?.len();
        let prefix = StoredKey::from_prefix(bytes, bytes.len() - rest.len(), prefix_length);
        let mut take_fence = || {
            let shared_length = take_varint(&mut rest).filter(|&length| length <= prefix_length)?;
            let suffix_length = take_string(&mut rest)?.len();
            Some(prefix.attach_suffix(shared_length, bytes.len() - rest.len(), suffix_length))
        };
        let (low, high) = (take_fence()?, take_fence()?);
        let mut take_shared = |flag: u8| {
            if flags & flag != 0 { take_varint(&mut rest).map(Some) } else { Some(None) }
        };
        let (suffix_length, value_tag) =
            (take_shared(SAME_SUFFIX_LENGTH)?, take_shared(SAME_VALUE_TAG)?);
        let remaining_count = u16::from_le_bytes([header[10], header[11]]).into();
        let entries = EntryIterator { rest, remaining_count, suffix_length, value_tag };
        Some(Self { bytes, prefix, low, high, entries })
    }

    #[inline]
    fn has_flag(&self, flag: u8) -> bool {
        self.bytes[CHECKSUM_BYTES] & flag != 0
    }

    pub(crate) fn is_first(&self) -> bool {
        self.has_flag(FIRST)
    }

    pub(crate) fn is_last(&self) -> bool {
        self.has_flag(LAST)
    }

    pub(crate) fn is_frozen(&self) -> bool {
        self.has_flag(FROZEN)
    }

    pub(crate) fn get_size_shift(&self) -> u8 {
        self.bytes[CHECKSUM_BYTES] >> SIZE_SHIFT_POSITION
    }

    pub(crate) fn get_level(&self) -> u8 {
        self.bytes[9]
    }

    pub(crate) fn get_unit_count(&self) -> usize {
        1 << self.get_size_shift()
    }

    pub(crate) fn get_entry_count(&self) -> usize {
        self.entries.remaining_count
    }

    /// Returns the left sibling, if this is the first block of a node that has one.
    pub(crate) fn get_left(&self) -> Option<Child> {
        let link = self.bytes[FIXED_HEADER_BYTES..].first_chunk().filter(|_| self.is_first())?;
        (*link != [0; LINK_BYTES]).then(|| Child::decode(link))
    }

    #[inline]
    pub(crate) fn get_low(&self) -> Bytes {
        self.low.to_bytes()
    }

    #[inline]
    pub(crate) fn get_high(&self) -> Bytes {
        self.high.to_bytes()
    }

    /// Returns whether `probe` is left of, within or right of the range of the block.
    #[inline(always)]
    pub(crate) fn locate_probe(&self, probe: Probe<'_>) -> Ordering {
        if self.low.is_right_of(probe) {
            Ordering::Less
        } else if self.high.is_empty() || self.high.is_right_of(probe) {
            Ordering::Equal
        } else {
            Ordering::Greater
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

/// Which entries a block holds, and where.
#[derive(Clone, Debug)]
pub(super) struct BlockPlan {
    pub(super) unit: usize,
    pub(super) entries: Range<usize>,
    pub(super) prefix_length: usize,
    pub(super) has_same_key_length: bool,
    pub(super) has_same_value_tag: bool,
}

/// Appends a block of `node` to `image`. `node` may be a part of a node, with the fences of that part.
pub(super) fn encode_block(
    image: &mut Vec<u8>,
    (pointer, node): (Pointer, &Node),
    plan: &BlockPlan,
    size_shift: u8,
    is_last: bool,
) {
    let (start, indexes) = (image.len(), plan.entries.clone());
    image.resize(start + CHECKSUM_BYTES, 0);
    let flags = [
        (plan.unit == 0, FIRST),
        (is_last, LAST),
        (node.is_frozen, FROZEN),
        (plan.has_same_key_length, SAME_SUFFIX_LENGTH),
        (plan.has_same_value_tag, SAME_VALUE_TAG),
    ];
    let flags: u8 = flags.iter().map(|&(is_set, flag)| u8::from(is_set) * flag).sum();
    let [count_low, count_high] = (indexes.len() as u16).to_le_bytes();

    image.extend([flags | size_shift << SIZE_SHIFT_POSITION, node.level, count_low, count_high]);
    if plan.unit == 0 {
        image.extend(node.left.map_or([0; LINK_BYTES], Child::encode));
    }
    let first_key = if indexes.is_empty() { &[] } else { node.entries.get_key(indexes.start) };
    let prefix = &first_key[..plan.prefix_length];
    push_string(image, prefix);
    let low = if indexes.start == 0 { &node.low } else { node.get_separator(indexes.start) };
    let high = if indexes.end == node.entries.len() {
        &node.high
    } else {
        node.get_separator(indexes.end)
    };
    for fence in [low, high] {
        let shared_length = count_common_bytes(fence, prefix);
        push_varint(image, shared_length);
        push_string(image, &fence[shared_length..]);
    }
    if plan.has_same_key_length {
        push_varint(image, first_key.len() - prefix.len());
    }
    if plan.has_same_value_tag {
        push_varint(image, get_value_tag(node.entries.get_stored(indexes.start)));
    }
    for index in indexes {
        if !plan.has_same_key_length {
            push_varint(image, node.entries.get_key(index).len() - prefix.len());
        }
        if !plan.has_same_value_tag {
            push_varint(image, get_value_tag(node.entries.get_stored(index)));
        }
        node.entries.copy_suffix_and_value(index, prefix.len(), image);
    }
    let end = start + (UNIT_BYTES << size_shift);
    assert!(image.len() <= end, "the packer underestimated the size of a block");
    image.resize(end, 0);
    let (checksum, rest) = image[start..].split_at_mut(CHECKSUM_BYTES);
    checksum.copy_from_slice(&compute_checksum(pointer, plan.unit, rest).to_le_bytes());
}
