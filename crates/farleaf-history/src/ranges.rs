//! Distributes scans and range deletes to the keys that they cover.

use std::collections::BTreeSet;
use std::ops::Bound;

use rustc_hash::FxHashSet;

use crate::operation::{Certainty, Effect, Operation, Origin};

/// An operation that applies to every key of a range. For a scan it reads "absent", and does not
/// apply to the keys that the scan returned.
pub(crate) struct RangeOperation<K> {
    pub(crate) range: (Bound<K>, Bound<K>),
    pub(crate) operation: Operation,
    /// The id of the snapshot that a scan has read.
    pub(crate) snapshot: Option<u64>,
}

/// The position just before or just after a key, at which a range starts or ends.
struct Boundary<'a, K> {
    key: &'a K,
    is_after_key: bool,
    is_end: bool,
    index: usize,
}

/// Visits keys in ascending order and tracks the ranges that contain the current one.
pub(crate) struct RangeSweep<'a, K> {
    ranges: &'a [RangeOperation<K>],
    /// The boundaries that have not been passed, in descending order.
    boundaries: Vec<Boundary<'a, K>>,
    /// The end of an inverted range is passed before its start.
    has_ended: Vec<bool>,
    /// The end time and the index of each range that contains the current key.
    active: BTreeSet<(u64, usize)>,
    /// The longest interval that has an end.
    max_duration: u64,
}

impl<'a, K: Ord> RangeSweep<'a, K> {
    pub(crate) fn new(ranges: &'a [RangeOperation<K>]) -> Self {
        let mut boundaries = Vec::new();
        let mut active = BTreeSet::new();
        let mut max_duration = 0;
        for (index, RangeOperation { range, operation, .. }) in ranges.iter().enumerate() {
            for (bound, is_end) in [(&range.0, false), (&range.1, true)] {
                if let Bound::Included(key) | Bound::Excluded(key) = bound {
                    let is_after_key = matches!(bound, Bound::Included(_)) == is_end;
                    boundaries.push(Boundary { key, is_after_key, is_end, index });
                } else if !is_end {
                    active.insert((operation.interval.end, index));
                }
            }
            if operation.interval.end != u64::MAX {
                max_duration = max_duration.max(operation.interval.end - operation.interval.start);
            }
        }
        boundaries.sort_unstable_by_key(|boundary| (boundary.key, boundary.is_after_key));
        boundaries.reverse();
        Self { ranges, boundaries, has_ended: vec![false; ranges.len()], active, max_duration }
    }

    fn advance_to(&mut self, key: &K) {
        let is_passed = |next: &mut Boundary<'a, K>| (next.key, next.is_after_key) <= (key, false);
        while let Some(Boundary { is_end, index, .. }) = self.boundaries.pop_if(is_passed) {
            let element = (self.ranges[index].operation.interval.end, index);
            self.has_ended[index] |= is_end;
            if self.has_ended[index] {
                self.active.remove(&element);
            } else {
                self.active.insert(element);
            }
        }
    }

    /// Appends to the `operations` of `key` those of the ranges that contain it.
    ///
    /// A range operation is omitted if the key is certainly absent during all of it. Otherwise each
    /// scan beyond the newest key would cost as much as all later inserts, and each scan over a
    /// deleted range as much as all earlier ones.
    pub(crate) fn add_operations(&mut self, key: &K, operations: &mut Vec<Operation>) {
        self.advance_to(key);
        let stores = operations.iter().filter(|operation| {
            matches!(operation.effect, Effect::Store(_) | Effect::Add(_))
                && operation.certainty != Certainty::NotApplied
        });
        let Some((first_store_start, last_store_end)) = stores
            .map(|store| (store.interval.start, store.interval.end))
            .reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)))
        else {
            return;
        };
        let get_final_delete_end = |operation: &Operation| {
            let is_final = operation.effect == Effect::Delete
                && operation.certainty == Certainty::Happened
                && operation.interval.start > last_store_end;
            if is_final { operation.interval.end } else { u64::MAX }
        };
        let mut absent_after = operations.iter().map(get_final_delete_end).fold(u64::MAX, u64::min);
        let returned_by: FxHashSet<usize> = operations
            .iter()
            .filter_map(|operation| match operation.origin {
                Origin::Scan(index) => Some(index as usize),
                _ => None,
            })
            .collect();
        for &(end, index) in self.active.range((first_store_start, 0)..(u64::MAX, 0)) {
            if end > absent_after.saturating_add(self.max_duration) {
                break;
            }
            if !returned_by.contains(&index) {
                let operation = self.ranges[index].operation;
                absent_after = absent_after.min(get_final_delete_end(&operation));
                operations.push(operation);
            }
        }
        let unsettled = self.active.range((u64::MAX, 0)..);
        operations.extend(unsettled.map(|&(_, index)| self.ranges[index].operation));
    }
}
