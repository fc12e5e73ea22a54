//! Each promise, on a small history that keeps it and one that breaks it.

use std::ops::Bound::{Excluded, Included, Unbounded};

use farleaf_history::ViolationKind::{self, *};
use farleaf_history::{Condition, History, Interval, Outcome, ScanPage, ValueId};

const APPLIED: Outcome = Outcome::Written { applied: true, existed: None, previous: None };
const REJECTED: Outcome = Outcome::Written { applied: false, existed: None, previous: None };
const NEVER: u64 = u64::MAX;

/// Records operations in a compact notation: start, end, key, value.
#[derive(Default)]
struct Script(History<u32>);

impl Script {
    fn write(
        mut self,
        times: [u64; 2],
        value: u64,
        condition: Condition,
        outcome: Outcome,
    ) -> Self {
        self.0.record_write(to_interval(times), 1, Some(ValueId(value)), condition, outcome);
        self
    }

    fn put(mut self, times: [u64; 2], key: u32, value: u64) -> Self {
        let value = Some(ValueId(value));
        self.0.record_write(to_interval(times), key, value, Condition::Always, APPLIED);
        self
    }

    fn delete(mut self, times: [u64; 2], outcome: Outcome) -> Self {
        self.0.record_write(to_interval(times), 1, None, Condition::Always, outcome);
        self
    }

    fn get(mut self, times: [u64; 2], key: u32, value: Option<u64>) -> Self {
        self.0.record_get(to_interval(times), key, value.map(ValueId));
        self
    }

    fn scan(
        mut self,
        times: [u64; 2],
        reverse: bool,
        entries: &[(u32, u64)],
        is_last: bool,
    ) -> Self {
        let entries = entries.iter().map(|&(key, value)| (key, ValueId(value))).collect();
        let page = ScanPage { range: (Unbounded, Excluded(9)), reverse, entries, is_last };
        self.0.record_scan(to_interval(times), page);
        self
    }

    fn delete_range(mut self, times: [u64; 2], keys: [u32; 2], outcome: Outcome) -> Self {
        let range = (Included(keys[0]), Excluded(keys[1]));
        self.0.record_delete_range(to_interval(times), range, outcome);
        self
    }

    #[track_caller]
    fn assert_violations(self, expected: &[ViolationKind]) {
        let violations = self.0.find_violations();
        let kinds: Vec<_> = violations.iter().map(|violation| violation.kind).collect();
        assert_eq!(kinds, expected, "{violations:#?}");
    }
}

fn to_interval([start, end]: [u64; 2]) -> Interval {
    Interval { start, end }
}

fn store_three_keys() -> Script {
    Script::default().put([1, 2], 1, 10).put([1, 2], 2, 20).put([1, 2], 3, 30)
}

#[test]
fn lookups_see_acknowledged_writes() {
    let overwrite = || store_three_keys().put([3, 8], 1, 11);
    overwrite().get([4, 5], 1, Some(10)).get([6, 7], 1, Some(11)).assert_violations(&[]);
    overwrite().get([9, 9], 1, Some(10)).assert_violations(&[NotLinearizable]);
    overwrite().get([9, 9], 1, None).assert_violations(&[NotLinearizable]);
    overwrite().get([1, 2], 1, Some(11)).assert_violations(&[NotLinearizable]);
    overwrite().get([9, 9], 1, Some(20)).assert_violations(&[InventedValue]);
    let flicker = overwrite().get([4, 5], 1, Some(11)).get([6, 7], 1, Some(10));
    flicker.assert_violations(&[NotLinearizable]);
}

#[test]
fn interrupted_writes_apply_at_most_once_and_within_their_interval() {
    let write =
        |end| store_three_keys().write([3, end], 11, Condition::Always, Outcome::Interrupted);
    write(NEVER).get([8, 9], 1, Some(10)).assert_violations(&[]);
    write(NEVER).get([6, 7], 1, Some(10)).get([8, 9], 1, Some(11)).assert_violations(&[]);
    let late = write(5).get([6, 7], 1, Some(10)).get([8, 9], 1, Some(11));
    late.assert_violations(&[NotLinearizable]);
    let repeated =
        write(NEVER).get([4, 5], 1, Some(11)).put([6, 7], 1, 12).get([8, 9], 1, Some(11));
    repeated.assert_violations(&[NotLinearizable]);
    write(NEVER).put([6, 7], 1, 12).get([8, 9], 1, Some(11)).assert_violations(&[]);
}

/// Returns a history in which a write of 11 to key 1 returned an unknown outcome at time 4.
fn return_unknown_outcome() -> Script {
    store_three_keys().write([3, 4], 11, Condition::Always, Outcome::Unknown)
}

#[test]
fn a_returned_write_may_apply_late_but_not_after_a_later_write() {
    let write = return_unknown_outcome;
    write().get([5, 6], 1, Some(10)).get([8, 9], 1, Some(11)).assert_violations(&[]);
    write().put([5, 6], 1, 12).get([8, 9], 1, Some(12)).assert_violations(&[]);
    write().put([5, 6], 1, 12).get([8, 9], 1, Some(11)).assert_violations(&[LateWrite]);
    write().put([5, 6], 2, 21).get([8, 9], 1, Some(11)).assert_violations(&[]);
    // This write began before the first one returned.
    write().put([4, 6], 1, 12).get([8, 9], 1, Some(11)).assert_violations(&[]);
    // The order of the effects counts, and not the time of the second acknowledgement.
    let slow_put = || write().put([5, 20], 1, 12).get([8, 9], 1, Some(11));
    slow_put().get([21, 22], 1, Some(12)).assert_violations(&[]);
    slow_put().get([21, 22], 1, Some(11)).assert_violations(&[LateWrite]);
    slow_put().get([6, 7], 1, Some(12)).assert_violations(&[LateWrite]);
}

#[test]
fn only_a_write_that_takes_effect_supersedes_a_returned_write() {
    let check =
        |script: Script, expected| script.get([10, 11], 1, Some(11)).assert_violations(expected);
    let write = |condition, outcome| return_unknown_outcome().write([5, 6], 12, condition, outcome);
    check(write(Condition::Present, APPLIED), &[LateWrite]);
    check(write(Condition::Absent, REJECTED).get([7, 8], 1, Some(10)), &[]);
    check(write(Condition::Always, Outcome::NotApplied), &[]);
    for outcome in [Outcome::Unknown, Outcome::Interrupted] {
        check(write(Condition::Always, outcome), &[]);
        check(write(Condition::Always, outcome).get([7, 8], 1, Some(12)), &[LateWrite]);
    }
    check(return_unknown_outcome().delete([5, 6], APPLIED), &[LateWrite]);
    check(return_unknown_outcome().delete_range([5, 6], [1, 2], APPLIED), &[LateWrite]);
    let insert = || Script::default().write([3, 4], 11, Condition::Always, Outcome::Unknown);
    check(insert().delete([5, 6], APPLIED), &[LateWrite]);
    check(insert().delete_range([5, 6], [1, 2], APPLIED), &[]);
}

#[test]
fn a_returned_delete_does_not_remove_a_later_write() {
    let delete = || store_three_keys().delete([3, 4], Outcome::Unknown);
    let delete_range = || store_three_keys().delete_range([3, 4], [1, 2], Outcome::Unknown);
    for script in [delete, delete_range] {
        script().get([5, 6], 1, Some(10)).get([8, 9], 1, None).assert_violations(&[]);
        script().put([5, 6], 1, 12).get([8, 9], 1, None).assert_violations(&[LateWrite]);
    }
}

#[test]
fn unapplied_writes_stay_invisible() {
    for outcome in [Outcome::NotApplied, REJECTED] {
        let write = || store_three_keys().write([3, 4], 11, Condition::Absent, outcome);
        write().get([5, 6], 1, Some(10)).assert_violations(&[]);
        write().get([5, 6], 1, Some(11)).assert_violations(&[NotAppliedButVisible]);
    }
}

#[test]
fn conditions_are_atomic() {
    let expected = Condition::Equals(ValueId(10));
    let swap = || store_three_keys().write([3, 4], 11, expected, APPLIED);
    swap().write([3, 4], 12, expected, REJECTED).assert_violations(&[]);
    swap().write([3, 4], 12, expected, APPLIED).assert_violations(&[NotLinearizable]);
    store_three_keys().write([3, 4], 11, expected, REJECTED).assert_violations(&[NotLinearizable]);
    let unconditional = Script::default().write([3, 4], 11, Condition::Always, REJECTED);
    unconditional.assert_violations(&[ContradictoryResponse]);
}

#[test]
fn scans_hold_every_acknowledged_key_once_and_in_order() {
    let scan =
        |reverse, entries, is_last| store_three_keys().scan([3, 4], reverse, entries, is_last);
    scan(false, &[(1, 10), (2, 20), (3, 30)], true).assert_violations(&[]);
    scan(false, &[(1, 10), (2, 20)], false).assert_violations(&[]);
    scan(true, &[(3, 30), (2, 20)], false).assert_violations(&[]);
    scan(false, &[(1, 10), (2, 20)], true).assert_violations(&[NotLinearizable]);
    scan(false, &[(1, 10), (3, 30)], false).assert_violations(&[NotLinearizable]);
    scan(true, &[(2, 20), (1, 10)], false).assert_violations(&[NotLinearizable]);
    scan(false, &[(1, 99)], false).assert_violations(&[InventedValue]);
    scan(false, &[(0, 10)], false).assert_violations(&[InventedValue]);
    scan(false, &[(2, 20), (1, 10)], false).assert_violations(&[MalformedPage]);
    scan(false, &[(1, 10), (1, 10)], false).assert_violations(&[MalformedPage]);
    scan(true, &[(9, 90)], false).assert_violations(&[MalformedPage]);
    scan(false, &[], false).assert_violations(&[MalformedPage]);
    scan(false, &[(1, 10)], false).put([0, 0], 1, 9).assert_violations(&[]);
    let stale = store_three_keys().put([3, 4], 1, 11).scan([5, 6], false, &[(1, 10)], false);
    stale.assert_violations(&[NotLinearizable]);
}

#[test]
fn range_deletes_remove_exactly_their_range() {
    let delete = |outcome| store_three_keys().delete_range([3, 4], [1, 3], outcome);
    delete(APPLIED).scan([5, 6], false, &[(3, 30)], true).assert_violations(&[]);
    delete(APPLIED).get([5, 6], 2, Some(20)).assert_violations(&[NotLinearizable]);
    delete(APPLIED).get([5, 6], 3, None).assert_violations(&[NotLinearizable]);
    delete(Outcome::Unknown).scan([5, 6], false, &[(2, 20), (3, 30)], true).assert_violations(&[]);
    let inverted = store_three_keys().delete_range([3, 4], [3, 1], APPLIED);
    inverted.get([5, 6], 3, None).assert_violations(&[NotLinearizable]);
}

#[test]
fn rolling_retention_is_checked_in_linear_time() {
    // Each range covers half of all keys on average, so a quadratic check would not finish.
    let mut history = History::default();
    for key in 0..200_000_u32 {
        let get_interval = |step| to_interval([u64::from(key) * 3 + step; 2]);
        let value = ValueId(key.into());
        history.record_write(get_interval(0), key, Some(value), Condition::Absent, APPLIED);
        history.record_delete_range(get_interval(1), (Unbounded, Excluded(key)), APPLIED);
        let (range, entries) = ((Unbounded, Unbounded), vec![(key, value)]);
        let page = ScanPage { range, reverse: true, entries, is_last: true };
        history.record_scan(get_interval(2), page);
    }
    assert_eq!(history.find_violations(), []);
}
