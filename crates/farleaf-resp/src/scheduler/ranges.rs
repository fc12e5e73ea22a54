//! The overlap of pending range operations and batches with keys and with each other.

use std::ops::{Bound, RangeBounds};

use farleaf::{Bytes, KeyRange, Request, WriteBatch};
use farleaf_tree::copy_bytes;

use super::Sequence;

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

    /// A batch counts as a write to each of its keys.
    pub(super) fn for_batch(sequence: Sequence, batch: &WriteBatch) -> Self {
        let operations = batch.get_operations().iter();
        let mut keys: Box<[_]> = operations.map(|it| OrderedKey::new(it.get_key())).collect();
        keys.sort_unstable();
        let bounds = (Bound::Unbounded, Bound::Unbounded);
        Self { sequence, is_write: true, bounds, keys: Some(keys) }
    }

    /// The creation of a snapshot reads all keys, and a read of one none that can change.
    pub(super) fn for_snapshot(sequence: Sequence, request: &Request) -> Self {
        let keys = matches!(request, Request::AtSnapshot(..)).then(Box::default);
        Self { sequence, is_write: false, bounds: (Bound::Unbounded, Bound::Unbounded), keys }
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
