//! The overlap of pending range operations and batches with keys and with each other.

use std::hash::BuildHasher;
use std::ops::{Bound, RangeBounds};

use farleaf::{Bytes, KeyRange, Request, WriteBatch};
use farleaf_tree::copy_bytes;
use rustc_hash::FxBuildHasher;

use super::{OperationKind, Scheduler, Sequence};

/// A key with the order of its bytes. Most comparisons end at the integer prefix.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct OrderedKey {
    prefix: u128,
    bytes: Bytes,
}

impl OrderedKey {
    #[inline]
    pub(super) fn new(key: &Bytes) -> Self {
        let prefix = key.first_chunk().copied().unwrap_or_else(|| {
            let mut padded = [0; 16];
            padded[..key.len()].copy_from_slice(key);
            padded
        });
        Self { prefix: u128::from_be_bytes(prefix), bytes: copy_bytes(key) }
    }
}

/// A scan, a range delete or a batch whose result was not popped.
pub(super) struct PendingRange {
    pub(super) sequence: Sequence,
    pub(super) is_write: bool,
    bounds: (Bound<OrderedKey>, Bound<OrderedKey>),
    /// The ascending keys of a batch, which has no bounds.
    keys: Option<Box<[OrderedKey]>>,
}

impl PendingRange {
    pub(super) fn new(sequence: Sequence, range: &KeyRange, is_write: bool) -> Self {
        let bounds =
            (range.start.as_ref().map(OrderedKey::new), range.end.as_ref().map(OrderedKey::new));
        Self { sequence, is_write, bounds, keys: None }
    }

    /// A batch with any write counts as a write to each of its keys.
    pub(super) fn for_batch(sequence: Sequence, batch: &WriteBatch) -> Self {
        let operations = batch.get_operations().iter();
        let mut keys: Box<[_]> = operations.map(|it| OrderedKey::new(it.get_key())).collect();
        keys.sort_unstable();
        let bounds = (Bound::Unbounded, Bound::Unbounded);
        Self { sequence, is_write: !batch.is_read_only(), bounds, keys: Some(keys) }
    }

    /// The creation of a snapshot reads all keys, and a read of one none that can change.
    pub(super) fn for_snapshot(sequence: Sequence, request: &Request) -> Self {
        let keys = matches!(request, Request::AtSnapshot(..)).then(Box::default);
        Self { sequence, is_write: false, bounds: (Bound::Unbounded, Bound::Unbounded), keys }
    }

    /// Returns the number of keys of a batch, and otherwise 0.
    pub(super) fn get_key_count(&self) -> usize {
        self.keys.as_ref().map_or(0, |keys| keys.len())
    }

    #[inline]
    pub(super) fn contains_key(&self, key: &OrderedKey) -> bool {
        self.keys
            .as_ref()
            .map_or_else(|| self.bounds.contains(key), |it| it.binary_search(key).is_ok())
    }

    /// Returns whether the ranges overlap and one of the operations writes.
    pub(super) fn conflicts_with(&self, other: &Self) -> bool {
        (self.is_write || other.is_write)
            && match (&self.keys, &other.keys) {
                (Some(keys), _) => keys.iter().any(|key| other.contains_key(key)),
                (None, Some(_)) => other.conflicts_with(self),
                (None, None) => {
                    self.starts_before_end_of(other) && other.starts_before_end_of(self)
                }
            }
    }

    fn starts_before_end_of(&self, other: &Self) -> bool {
        match (&self.bounds.0, &other.bounds.1) {
            (Bound::Unbounded, _) | (_, Bound::Unbounded) => true,
            (Bound::Included(start), Bound::Included(end)) => start <= end,
            (
                Bound::Included(start) | Bound::Excluded(start),
                Bound::Included(end) | Bound::Excluded(end),
            ) => start < end,
        }
    }
}

impl Scheduler {
    /// Collects in `scratch` the range operations that conflict with an operation on `key`, and
    /// returns the hash of `key`.
    #[inline]
    pub(super) fn add_key(&mut self, sequence: Sequence, key: &Bytes, is_write: bool) -> u64 {
        if is_write || self.range_write_count > 0 {
            let key = OrderedKey::new(key);
            let ranges = self.ranges.iter().filter(|range| is_write || range.is_write);
            let overlapping = ranges.filter(|range| range.contains_key(&key));
            self.scratch.extend(overlapping.map(|range| range.sequence));
            if is_write {
                self.written_keys.push_back((sequence, key));
            }
        }
        FxBuildHasher.hash_one(key.as_slice())
    }

    /// Indexes an operation on several keys, and collects its blockers in `scratch`.
    pub(super) fn add_range(&mut self, new: PendingRange) {
        let is_write = new.is_write;
        let writes = self.written_keys.iter().filter(|(_, key)| new.contains_key(key));
        self.scratch.extend(writes.map(|(write, _)| write));
        if is_write || self.range_write_count > 0 {
            let ranges = self.ranges.iter().filter(|old| old.conflicts_with(&new));
            self.scratch.extend(ranges.map(|old| old.sequence));
        }
        self.range_write_count += usize::from(is_write);
        if is_write {
            // A lookup is short, so waiting for all of them is cheaper than copying every key.
            let sequences = (0..).map(|index| self.first_sequence.wrapping_add(index));
            let lookups =
                sequences.zip(&self.operations).filter(|(_, old)| old.kind == OperationKind::Get);
            self.scratch.extend(lookups.map(|(lookup, _)| lookup));
        }
        self.ranges.push_back(new);
    }
}
