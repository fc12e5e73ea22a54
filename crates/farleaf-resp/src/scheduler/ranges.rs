//! The overlap of pending range operations with keys and with each other.

use std::ops::{Bound, RangeBounds};

use farleaf::{Bytes, KeyRange};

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
        Self { prefix: u128::from_be_bytes(prefix), bytes: Bytes::from_slice(key) }
    }
}

/// A scan or a range delete whose result was not popped.
pub(super) struct PendingRange {
    pub(super) sequence: Sequence,
    pub(super) is_write: bool,
    bounds: (Bound<OrderedKey>, Bound<OrderedKey>),
}

impl PendingRange {
    pub(super) fn new(sequence: Sequence, range: &KeyRange, is_write: bool) -> Self {
        let bounds =
            (range.start.as_ref().map(OrderedKey::new), range.end.as_ref().map(OrderedKey::new));
        Self { sequence, is_write, bounds }
    }

    #[inline]
    pub(super) fn contains_key(&self, key: &OrderedKey) -> bool {
        self.bounds.contains(key)
    }

    /// Returns whether the ranges overlap and one of the operations writes.
    pub(super) fn conflicts_with(&self, other: &Self) -> bool {
        (self.is_write || other.is_write)
            && self.starts_before_end_of(other)
            && other.starts_before_end_of(self)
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
