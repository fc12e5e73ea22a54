//! Checks exact counts and listings of keys, against the keys that were certainly or possibly present meanwhile.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::ops::{Bound, RangeBounds};

use crate::operation::{Certainty, Effect, Interval, Operation};
use crate::violation::{Violation, ViolationKind};

pub(crate) enum Enumerated<K> {
    Count(u64),
    /// The keys of all pages of a listing so far, and the cursor of its next page, which is 0 after the last.
    Keys(BTreeSet<K>, u64),
}

/// A count, or the first pages of a listing.
pub(crate) struct Enumeration<K> {
    interval: Interval,
    range: (Bound<K>, Bound<K>),
    result: Enumerated<K>,
    /// Of the keys so far, how many it must have found and how many it may have.
    expected_counts: [u64; 2],
}

pub(crate) struct Enumerations<K>(Vec<Enumeration<K>>);

impl<K> Default for Enumerations<K> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<K: Ord + Clone + Debug> Enumerations<K> {
    /// Adds a `result`. A page whose request had a `cursor` continues the latest page that has returned that one.
    pub(crate) fn add_result(
        &mut self,
        mut interval: Interval,
        (range, cursor): ((Bound<K>, Bound<K>), u64),
        mut result: Enumerated<K>,
    ) {
        if let (Enumerated::Keys(keys, _), 1..) = (&mut result, cursor) {
            let earlier_pages = self.0.iter().rev().find_map(|it| match &it.result {
                Enumerated::Keys(keys, next) if *next == cursor && it.range == range => {
                    (it.interval.end <= interval.start).then_some((it.interval.start, keys))
                }
                _ => None,
            });
            let Some((start, earlier_keys)) = earlier_pages else { return };
            interval.start = start;
            keys.extend(earlier_keys.iter().cloned());
        }
        self.0.push(Enumeration { interval, range, result, expected_counts: [0; 2] });
    }

    /// Checks the listings of `key`, which has `operations`, and adds it to the expected counts.
    pub(crate) fn check_key(&mut self, key: &K, operations: &[Operation]) -> Result<(), Violation> {
        let mut result = Ok(());
        for enumeration in self.0.iter_mut().filter(|it| it.range.contains(key)) {
            let [is_certain, is_possible] = bound_presence(operations, enumeration.interval);
            let is_found = match &enumeration.result {
                Enumerated::Count(_) => is_possible,
                Enumerated::Keys(keys, _) => is_possible && keys.contains(key),
            };
            enumeration.expected_counts[0] += u64::from(is_certain);
            enumeration.expected_counts[1] += u64::from(is_found);
            if is_certain && !is_found && matches!(enumeration.result, Enumerated::Keys(_, 0)) {
                let details = format!("the listing in {:?} lacks it", enumeration.interval);
                result = Err(Violation { kind: ViolationKind::WrongEnumeration, details });
            }
        }
        result
    }

    /// Lists the results that contradict all keys together. [`Enumerations::check_key`] must have seen every key.
    pub(crate) fn list_violations(&self) -> impl Iterator<Item = Violation> {
        self.0.iter().filter_map(|Enumeration { interval, range, result, expected_counts }| {
            let (count, expected) = match result {
                Enumerated::Count(count) => (*count, expected_counts[0]..=expected_counts[1]),
                Enumerated::Keys(keys, _) => (keys.len() as u64, 0..=expected_counts[1]),
            };
            let details = format!("{interval:?}, {range:?}: {count} keys, expected {expected:?}");
            (!expected.contains(&count))
                .then_some(Violation { kind: ViolationKind::WrongEnumeration, details })
        })
    }
}

/// Returns whether a key with `operations` was certainly present during all of `interval`, and possibly during a part.
fn bound_presence(operations: &[Operation], Interval { start, end }: Interval) -> [bool; 2] {
    let writes = |is_delete: bool| {
        operations.iter().filter(move |it| {
            it.effect != Effect::None
                && (it.effect == Effect::Delete) == is_delete
                && it.certainty != Certainty::NotApplied
                && it.interval.start <= end
        })
    };
    // Whether one write of this kind has ended before `interval`, and has begun after all of the other kind had ended.
    let is_final = |is_delete: bool| {
        let other_end = writes(!is_delete).map(|it| it.interval.end).max();
        writes(is_delete).any(|it| {
            it.certainty == Certainty::Happened
                && it.interval.end < start
                && other_end < Some(it.interval.start)
        })
    };
    [is_final(false), writes(false).next().is_some() && !is_final(true)]
}
