//! A list of keys and values in one buffer.

mod uniform;

use std::cmp::Ordering;
use std::ops::{Range, RangeInclusive};

use smallvec::SmallVec;

pub(crate) use self::uniform::UniformEntries;
use crate::key::{Probe, compare_keys};

/// Byte strings up to this size are copied with one fixed-size move and a truncation, which is
/// several times faster than a call of `memcpy`.
pub(crate) const SHORT_BYTES: usize = 48;

const NEWEST_COUNT: usize = 16;
const PREFETCH_DISTANCE: usize = 16;
/// The step of a search for a nearby key.
const NEAR_COUNT: usize = 32;

/// Appends the first `length` bytes of `source` to `target`.
#[inline(always)]
pub(crate) fn append_leading(target: &mut Vec<u8>, source: &[u8], length: usize) {
    match source.first_chunk::<SHORT_BYTES>() {
        Some(chunk) if length <= SHORT_BYTES => {
            let end = target.len() + length;
            target.extend_from_slice(chunk);
            target.truncate(end);
        }
        _ if length <= 4 => source[..length].iter().for_each(|&byte| target.push(byte)),
        _ => target.extend_from_slice(&source[..length]),
    }
}

/// Appends `source` to `target`. Two overlapping moves copy a short one faster than a call of `memcpy`.
#[inline(always)]
pub(crate) fn append_bytes(target: &mut Vec<u8>, source: &[u8]) {
    #[inline(always)]
    fn append_halves<const N: usize>(target: &mut Vec<u8>, source: &[u8]) {
        let middle = target.len() + source.len() - N;
        target.extend_from_slice(&source[..N]);
        target.truncate(middle);
        target.extend_from_slice(&source[source.len() - N..][..N]);
    }
    match source.len() {
        0 => {}
        8..16 => append_halves::<8>(target, source),
        16..=32 => append_halves::<16>(target, source),
        _ => target.extend_from_slice(source),
    }
}

/// The position of one entry in the buffer. The value follows the key.
#[derive(Clone, Copy, Debug)]
struct Slot {
    offset: u32,
    key_length: u32,
    value_length: u32,
    /// The value is a reference to overflow nodes. Callers of the engine never see one.
    is_reference: bool,
}

/// A stored value: the bytes of the user, or else a reference to overflow nodes or the envelope of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct StoredValue<'a> {
    pub(crate) bytes: &'a [u8],
    pub(crate) is_reference: bool,
}

impl<'a> StoredValue<'a> {
    pub(crate) fn from_inline(bytes: &'a [u8]) -> Self {
        Self { bytes, is_reference: false }
    }
}

/// A [`StoredValue`] that owns its bytes.
#[derive(Default)]
pub(crate) struct OwnedValue {
    pub(crate) bytes: Vec<u8>,
    is_reference: bool,
}

impl OwnedValue {
    pub(crate) fn from_stored(StoredValue { bytes, is_reference }: StoredValue<'_>) -> Self {
        Self { bytes: bytes.to_vec(), is_reference }
    }

    pub(crate) fn as_stored(&self) -> StoredValue<'_> {
        StoredValue { bytes: &self.bytes, is_reference: self.is_reference }
    }
}

/// What a write does to the value of its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Effect<'a> {
    /// Its condition has failed, so it counts as a read.
    None,
    Store(&'a [u8]),
    /// The key may be absent already.
    Remove,
}

impl<'a> Effect<'a> {
    /// Returns the effect that leaves the key with `value`.
    #[inline]
    pub(crate) fn for_value(value: Option<&'a [u8]>) -> Self {
        value.map_or(Self::Remove, Self::Store)
    }

    #[inline]
    pub(crate) fn is_applied(self) -> bool {
        self != Self::None
    }

    /// Returns the value that it stores.
    #[inline]
    pub(crate) fn get_value(self) -> Option<&'a [u8]> {
        if let Self::Store(value) = self { Some(value) } else { None }
    }
}

/// The net change of one key in a commit.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Edit<'a> {
    pub(crate) key: &'a [u8],
    /// `None` removes the key, which may be absent.
    pub(crate) value: Option<StoredValue<'a>>,
}

/// A list of keys and values in one buffer of less than 4 GiB.
#[derive(Clone, Default)]
pub struct Entries {
    bytes: Vec<u8>,
    slots: Vec<Slot>,
}

impl Entries {
    /// Creates an empty list with room for `entry_count` entries of `byte_count` bytes in total.
    pub fn with_capacity(entry_count: usize, byte_count: usize) -> Self {
        Self { bytes: Vec::with_capacity(byte_count), slots: Vec::with_capacity(entry_count) }
    }

    /// Returns the number of entries.
    #[inline]
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    /// Returns whether there is no entry.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// Returns the size of the buffer that holds the keys and values.
    #[inline]
    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    /// Appends an entry.
    #[inline]
    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        self.push_stored(&[], key, StoredValue::from_inline(value));
    }

    /// Returns the key at `index`.
    #[inline]
    pub fn get_key(&self, index: usize) -> &[u8] {
        let slot = self.slots[index];
        &self.bytes[slot.offset as usize..][..slot.key_length as usize]
    }

    /// Returns the value at `index`.
    #[inline]
    pub fn get_value(&self, index: usize) -> &[u8] {
        self.get_stored(index).bytes
    }

    /// Starts loading the first 64 entries into the processor's cache. A caller with several lists
    /// to read can overlap their cache misses this way.
    #[inline]
    pub fn prefetch(&self) {
        farleaf_fabric::prefetch(&self.slots[..self.len().min(64)]);
        farleaf_fabric::prefetch(&self.bytes[..self.bytes.len().min(64 * SHORT_BYTES)]);
    }

    /// Returns the last key.
    pub fn get_last_key(&self) -> Option<&[u8]> {
        Some(self.get_key(self.len().checked_sub(1)?))
    }

    /// Iterates over the keys and values.
    #[inline]
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&[u8], &[u8])> + ExactSizeIterator {
        self.iter_range(0..self.len())
    }

    /// Iterates over the keys and values at `indexes`.
    #[inline]
    pub fn iter_range(
        &self,
        indexes: Range<usize>,
    ) -> impl DoubleEndedIterator<Item = (&[u8], &[u8])> + ExactSizeIterator {
        self.slots[indexes].iter().map(|slot| self.split_entry(slot))
    }

    #[inline]
    pub(crate) fn get_stored(&self, index: usize) -> StoredValue<'_> {
        let slot = self.slots[index];
        let start = (slot.offset + slot.key_length) as usize;
        let bytes = &self.bytes[start..][..slot.value_length as usize];
        StoredValue { bytes, is_reference: slot.is_reference }
    }

    /// Appends an entry whose key is `prefix` followed by `suffix`.
    #[inline(always)]
    pub(crate) fn push_stored(&mut self, prefix: &[u8], suffix: &[u8], value: StoredValue<'_>) {
        self.slots.push(Slot {
            offset: self.bytes.len().try_into().expect("Entries holds less than 4 GiB"),
            key_length: (prefix.len() + suffix.len()) as u32,
            value_length: value.bytes.len() as u32,
            is_reference: value.is_reference,
        });
        append_bytes(&mut self.bytes, prefix);
        append_bytes(&mut self.bytes, suffix);
        append_bytes(&mut self.bytes, value.bytes);
    }

    /// Appends the entries at `indexes` to `target`, without the first `prefix_length` bytes of their keys.
    #[inline(always)]
    pub(crate) fn copy_suffixes_and_values(
        &self,
        indexes: Range<usize>,
        prefix_length: usize,
        target: &mut Vec<u8>,
    ) {
        for slot in &self.slots[indexes] {
            let length = (slot.key_length + slot.value_length) as usize - prefix_length;
            append_leading(target, &self.bytes[slot.offset as usize + prefix_length..], length);
        }
    }

    /// As [`Entries::copy_suffixes_and_values`] to the start of `target`, and returns their length. It may overwrite
    /// [`SHORT_BYTES`] more.
    #[inline(always)]
    pub(crate) fn store_suffixes_and_values(
        &self,
        indexes: Range<usize>,
        prefix_length: usize,
        target: &mut [u8],
    ) -> usize {
        self.slots[indexes].iter().fold(0, |offset, slot| {
            let length = (slot.key_length + slot.value_length) as usize - prefix_length;
            let source = &self.bytes[slot.offset as usize + prefix_length..];
            match source.first_chunk::<SHORT_BYTES>() {
                Some(chunk) if length <= SHORT_BYTES => {
                    target[offset..offset + SHORT_BYTES].copy_from_slice(chunk)
                }
                _ => target[offset..offset + length].copy_from_slice(&source[..length]),
            }
            offset + length
        })
    }

    /// Returns the key at `index`, followed by its value.
    #[inline]
    pub(crate) fn get_key_and_value(&self, index: usize) -> &[u8] {
        let slot = self.slots[index];
        &self.bytes[slot.offset as usize..][..(slot.key_length + slot.value_length) as usize]
    }

    /// Returns the number of leading keys for which `is_left` holds.
    #[inline]
    pub(crate) fn partition_keys(&self, is_left: impl Fn(&[u8]) -> bool) -> usize {
        self.slots.partition_point(|slot| {
            is_left(&self.bytes[slot.offset as usize..][..slot.key_length as usize])
        })
    }

    /// Returns the number of ascending keys below the high fence `high`, which is empty for infinity.
    pub(crate) fn count_below_fence(&self, high: &[u8]) -> usize {
        self.partition_keys(|key| !Probe::at(key).is_after(high))
    }

    /// As [`Entries::count_below_fence`], if that is at least `start` and probably not much more.
    pub(crate) fn find_fence_after(&self, start: usize, high: &[u8]) -> usize {
        let is_below = |slot: &Slot| !Probe::at(self.split_entry(slot).0).is_after(high);
        let mut rest = &self.slots[start..];
        while rest.get(NEAR_COUNT - 1).is_some_and(is_below) {
            rest = &rest[NEAR_COUNT..];
        }
        self.len() - rest.len() + rest[..rest.len().min(NEAR_COUNT)].partition_point(is_below)
    }

    /// Searches ascending keys, as [`slice::binary_search`] does.
    #[inline]
    pub(crate) fn search_key(&self, key: &[u8]) -> Result<usize, usize> {
        let is_left = |slot: &Slot| {
            compare_keys(&self.bytes[slot.offset as usize..][..slot.key_length as usize], key)
                .is_lt()
        };
        // Most searches in a contended leaf end among its newest entries, which are still cached.
        if self.slots.last().is_none_or(is_left) {
            return Err(self.len());
        }
        let newest_start = self.len().saturating_sub(NEWEST_COUNT);
        let index = match self.slots.get(newest_start).is_some_and(is_left) {
            true => newest_start + self.slots[newest_start..].partition_point(is_left),
            false => self.slots[..newest_start].partition_point(is_left),
        };
        if index < self.len() && compare_keys(self.get_key(index), key).is_eq() {
            Ok(index)
        } else {
            Err(index)
        }
    }

    #[inline]
    pub(crate) fn insert(&mut self, index: usize, key: &[u8], value: StoredValue<'_>) {
        self.push_stored(&[], key, value);
        let slot = self.slots.pop().expect("a slot was pushed");
        self.slots.insert(index, slot);
    }

    /// The bytes of the old entry stay in the buffer until [`Entries::compact`].
    pub(crate) fn replace_value(&mut self, index: usize, value: StoredValue<'_>) {
        let slot = &mut self.slots[index];
        let key_range = slot.offset as usize..(slot.offset + slot.key_length) as usize;
        slot.offset = self.bytes.len() as u32;
        (slot.value_length, slot.is_reference) = (value.bytes.len() as u32, value.is_reference);
        self.bytes.extend_from_within(key_range);
        self.bytes.extend_from_slice(value.bytes);
    }

    pub(crate) fn remove(&mut self, indexes: Range<usize>) {
        self.slots.drain(indexes);
    }

    pub(crate) fn reverse_from(&mut self, start: usize) {
        self.slots[start..].reverse();
    }

    /// Appends the entries of `other` at `indexes`, with one move if they are adjacent in its buffer.
    pub(crate) fn extend_from(&mut self, other: &Self, indexes: Range<usize>) {
        let slots = &other.slots[indexes.clone()];
        let get_end = |slot: &Slot| slot.offset + slot.key_length + slot.value_length;
        if let [first, .., last] = slots
            && slots.is_sorted_by(|left, right| get_end(left) == right.offset)
        {
            let shift = (self.bytes.len() as u32).wrapping_sub(first.offset);
            let move_slot = |slot: &Slot| Slot { offset: slot.offset.wrapping_add(shift), ..*slot };
            self.slots.extend(slots.iter().map(move_slot));
            self.bytes
                .extend_from_slice(&other.bytes[first.offset as usize..get_end(last) as usize]);
            return;
        }
        self.slots.reserve(indexes.len());
        for index in indexes {
            self.slots.push(Slot { offset: self.bytes.len() as u32, ..other.slots[index] });
            other.copy_suffixes_and_values(index..index + 1, 0, &mut self.bytes);
        }
    }

    /// Removes all entries, and keeps the buffers.
    #[inline]
    pub(crate) fn clear(&mut self) {
        self.bytes.clear();
        self.slots.clear();
    }

    /// Applies `edits`, whose keys ascend, to ascending entries. Returns the lowest and the highest index
    /// of the new keys.
    pub(crate) fn apply_edits(&mut self, edits: &[Edit<'_>]) -> Option<RangeInclusive<usize>> {
        let Edit { key, value } = edits.first()?;
        let start = self.search_key(key).unwrap_or_else(|index| index);
        let entry_bytes = key.len() + value.map_or(0, |value| value.bytes.len());
        self.bytes.reserve(edits.len() * entry_bytes.min(SHORT_BYTES) + SHORT_BYTES);
        let later = SmallVec::<[Slot; NEWEST_COUNT]>::from_slice(&self.slots[start..]);
        let (mut later, mut inserted) = (&later[..], None::<RangeInclusive<usize>>);
        self.slots.truncate(start);
        self.slots.reserve(later.len() + edits.len());
        for (index, &Edit { key, value }) in edits.iter().enumerate() {
            let next_edit = edits.get(index + PREFETCH_DISTANCE);
            next_edit.and_then(|it| it.key.last()).map(farleaf_fabric::prefetch_neighbors);
            let mut is_present = false;
            while let Some((slot, rest)) = later.split_first()
                && let ordering @ (Ordering::Less | Ordering::Equal) =
                    compare_keys(self.split_entry(slot).0, key)
            {
                (later, is_present) = (rest, ordering.is_eq());
                self.slots.extend((!is_present).then_some(*slot));
            }
            let Some(value) = value else { continue };
            if !is_present {
                inserted = Some(inserted.map_or(self.len(), |it| *it.start())..=self.len());
            }
            self.push_stored(&[], key, value);
        }
        self.slots.extend_from_slice(later);
        inserted
    }

    /// Iterates over the key lengths and the value tags at `indexes`. A value tag is twice the
    /// length, plus 1 for a reference.
    #[inline(always)]
    pub(crate) fn iterate_lengths(
        &self,
        indexes: Range<usize>,
    ) -> impl Iterator<Item = (usize, usize)> {
        self.slots[indexes].iter().map(|slot| {
            (
                slot.key_length as usize,
                slot.value_length as usize * 2 + usize::from(slot.is_reference),
            )
        })
    }

    /// Returns whether all keys have one length, and all values too.
    pub(crate) fn is_uniform(&self) -> bool {
        let get_lengths = |slot: &Slot| (slot.key_length, slot.value_length);
        self.slots.is_sorted_by(|left, right| get_lengths(left) == get_lengths(right))
    }

    /// Returns the lengths of the keys and of the values at `indexes`, if they all have those and are inline.
    #[inline]
    pub(crate) fn get_uniform_lengths(&self, indexes: Range<usize>) -> Option<(usize, usize)> {
        let slots = &self.slots[indexes];
        let &Slot { key_length, value_length, .. } = slots.first()?;
        let is_uniform = |slot: &Slot| {
            (slot.key_length, slot.value_length, slot.is_reference)
                == (key_length, value_length, false)
        };
        slots.iter().all(is_uniform).then_some((key_length as usize, value_length as usize))
    }

    /// Iterates over the keys and the stored values at `indexes`.
    #[inline]
    pub(crate) fn iterate_stored(
        &self,
        indexes: Range<usize>,
    ) -> impl ExactSizeIterator<Item = (&[u8], StoredValue<'_>)> {
        self.slots[indexes].iter().map(|slot| {
            let (key, bytes) = self.split_entry(slot);
            (key, StoredValue { bytes, is_reference: slot.is_reference })
        })
    }

    #[inline(always)]
    fn split_entry(&self, slot: &Slot) -> (&[u8], &[u8]) {
        let (start, key_length) = (slot.offset as usize, slot.key_length as usize);
        self.bytes[start..start + key_length + slot.value_length as usize].split_at(key_length)
    }

    /// Drops the bytes of replaced and removed entries.
    pub(crate) fn compact(&mut self) {
        let old = std::mem::take(self);
        self.extend_from(&old, 0..old.len());
    }
}

impl PartialEq for Entries {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for Entries {}

impl std::fmt::Debug for Entries {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}
