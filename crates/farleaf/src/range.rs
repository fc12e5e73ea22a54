//! Converts the range types of the standard library to key ranges.

use std::ops::{
    Bound, Range, RangeBounds, RangeFrom, RangeFull, RangeInclusive, RangeTo, RangeToInclusive,
};

use farleaf_tree::{Bytes, KeyRange};

/// A range of keys: any standard range of byte strings, a pair of [`Bound`]s, or a [`KeyRange`].
///
/// It stands in for [`RangeBounds`], whose key type the compiler cannot infer for `..` or for a range
/// of references.
pub trait IntoKeyRange {
    /// Copies the bounds.
    fn into_key_range(self) -> KeyRange;
}

impl IntoKeyRange for KeyRange {
    fn into_key_range(self) -> KeyRange {
        self
    }
}

impl IntoKeyRange for RangeFull {
    fn into_key_range(self) -> KeyRange {
        KeyRange { start: Bound::Unbounded, end: Bound::Unbounded }
    }
}

macro_rules! implement_ranges {
    ($($range:ty),*) => {$(
        impl<K: AsRef<[u8]>> IntoKeyRange for $range {
            fn into_key_range(self) -> KeyRange {
                let copy_key = |key: &K| Bytes::from_slice(key.as_ref());
                KeyRange { start: self.start_bound().map(copy_key), end: self.end_bound().map(copy_key) }
            }
        }
    )*};
}

implement_ranges!(
    Range<K>,
    RangeInclusive<K>,
    RangeFrom<K>,
    RangeTo<K>,
    RangeToInclusive<K>,
    (Bound<K>, Bound<K>)
);
