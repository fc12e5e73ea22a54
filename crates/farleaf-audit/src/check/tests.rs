//! Each check accepts a valid history and reports a seeded violation.

use super::Promise::*;
use super::*;
use crate::encoding::{ABSENT, Key, PIPELINE_PARTITION, RETENTION_PARTITION, ValueId, make_key};
use crate::history::Condition;
use Outcome::{Changed, Entries, NoReply, NotApplied, Unknown, Value};
use Request::{Delete, DeleteRange, Get};

/// The start and the end in milliseconds, the request and the outcome.
type Row = (u64, u64, Request, Outcome);

fn make_set(key: Key, value: ValueId, condition: Condition) -> Request {
    Request::Set { key, value, condition, returns_previous: false }
}

fn make_put(key: Key, value: ValueId) -> Request {
    make_set(key, value, Condition::Always)
}

fn make_scan(is_reverse: bool) -> Request {
    Request::Scan { range: 0..10, is_reverse, page_limit: 10 }
}

/// Returns a history in which key 1 has the value 1 and key 2 the value 2 before `rows`.
fn make_history(rows: &[Row]) -> History {
    let initial_rows = [1, 2].map(|key| (0, 1, make_put(key, key), Changed(true)));
    let operations: Vec<_> = (initial_rows.iter().chain(rows).cloned())
        .map(|(start_ms, end_ms, request, outcome)| Operation {
            server: 0,
            start_ns: start_ms * 1_000_000,
            end_ns: end_ms * 1_000_000,
            request,
            outcome,
        })
        .collect();
    History { read_back_index: operations.len(), operations, ..History::default() }
}

fn list_violated(history: &History) -> Vec<Promise> {
    check_history(history).violations.into_keys().collect()
}

#[track_caller]
fn assert_violated(rows: &[Row], expected: &[Promise]) {
    assert_eq!(list_violated(&make_history(rows)), expected);
}

#[test]
fn reports_stale_reads() {
    let put = (10, 20, make_put(1, 3), Changed(true));
    assert_violated(&[put.clone(), (15, 30, Get(1), Value(1))], &[]);
    assert_violated(&[put.clone(), (21, 30, Get(1), Value(1))], &[Linearizability]);
    let reads = [(11, 12, Get(1), Value(3)), (13, 14, Get(1), Value(1))];
    assert_violated(&[&[put], &reads[..]].concat(), &[Linearizability]);
    for (delete, outcome) in
        [(Delete(1), Changed(true)), (DeleteRange(0..2), Outcome::DeletedCount(1))]
    {
        let rows = [(10, 20, delete, outcome), (21, 22, Get(1), Value(1))];
        assert_violated(&rows, &[Linearizability]);
    }
}

#[test]
fn reports_two_winners_of_a_conditional_write() {
    let swap = |value, wins| (10, 20, make_set(1, value, Condition::Equals(1)), Changed(wins));
    assert_violated(&[swap(3, true), swap(4, false)], &[]);
    assert_violated(&[swap(3, true), swap(4, true)], &[Linearizability]);
    assert_violated(&[swap(3, false), swap(4, false)], &[Linearizability]);
}

#[test]
fn reports_an_interrupted_write_that_is_undone_or_repeated() {
    let (put, read) = ((10, 20, make_put(1, 3), NoReply), (30, 31, Get(1), Value(3)));
    assert_violated(&[put.clone(), (30, 31, Get(1), Value(1))], &[]);
    assert_violated(&[put.clone(), read.clone()], &[]);
    assert_violated(&[put.clone(), read.clone(), (40, 41, Get(1), Value(1))], &[Linearizability]);
    let rows = [put, read, (40, 41, Delete(1), Changed(true)), (50, 51, Get(1), Value(3))];
    assert_violated(&rows, &[Linearizability]);
}

#[test]
fn reports_a_visible_write_that_was_not_applied() {
    let rows = [(10, 20, make_put(1, 3), NotApplied), (30, 31, Get(1), Value(3))];
    assert_violated(&rows, &[NoUnappliedValue]);
}

#[test]
fn reports_a_key_missing_from_the_read_back() {
    let mut history = make_history(&[(10, 20, make_scan(false), Entries(vec![(1, 1)]))]);
    history.read_back_index -= 1;
    assert_eq!(list_violated(&history), [Durability]);
}

#[test]
fn reports_wrong_scans() {
    let check_scan = |is_reverse, entries: &[_], expected: &[_]| {
        assert_violated(&[(10, 20, make_scan(is_reverse), Entries(entries.to_vec()))], expected);
    };
    check_scan(false, &[(1, 1), (2, 2)], &[]);
    check_scan(true, &[(2, 2), (1, 1)], &[]);
    check_scan(true, &[(1, 1), (2, 2)], &[ScanOrder]);
    check_scan(false, &[(1, 1), (1, 1), (2, 2)], &[ScanOrder]);
    check_scan(false, &[(1, 1), (2, 2), (10, 3)], &[ScanOrder]);
    check_scan(false, &[(2, 2)], &[ScanContents]);
    check_scan(false, &[(1, 1), (2, 2), (3, 3)], &[NoUnappliedValue]);
    check_scan(false, &[(1, 1), (2, CORRUPT)], &[NoUnappliedValue, NoTornValue]);
}

#[test]
fn reports_a_reordered_pipeline() {
    let key = make_key(PIPELINE_PARTITION, 0);
    let put = (10, 20, make_put(key, 3), Changed(true));
    assert_violated(&[put.clone(), (10, 20, Get(key), Value(3))], &[]);
    assert_violated(&[put, (10, 20, Get(key), Value(ABSENT))], &[PipelineOrder]);
}

#[test]
fn orders_a_concurrent_dump_by_time_against_a_pipeline() {
    let key = make_key(PIPELINE_PARTITION, 0);
    let make_rows = |start_ms, end_ms, entries: &[(Key, ValueId)]| {
        let dump = Request::Scan { range: key..key + 1, is_reverse: false, page_limit: 1 };
        [
            (10, 20, make_put(key, 3), Changed(true)),
            (10, 22, make_put(key, 4), Changed(true)),
            (start_ms, end_ms, dump, Entries(entries.to_vec())),
        ]
    };
    assert_violated(&make_rows(5, 15, &[]), &[]);
    assert_violated(&make_rows(21, 30, &[(key, 3)]), &[]);
    assert_violated(&make_rows(23, 30, &[(key, 4)]), &[]);
    assert_violated(&make_rows(5, 9, &[(key, 3)]), &[PipelineOrder]);
    assert_violated(&make_rows(21, 30, &[]), &[PipelineOrder]);
    assert_violated(&make_rows(23, 30, &[(key, 3)]), &[PipelineOrder]);
}

#[test]
fn reports_a_write_that_applies_after_its_lease() {
    let make_rows = |old_read_ms| {
        [
            (10, 20, make_put(1, 3), Unknown),
            (old_read_ms, old_read_ms, Get(1), Value(1)),
            (5000, 5001, Get(1), Value(3)),
        ]
    };
    assert_violated(&make_rows(1000), &[]);
    assert_violated(&make_rows(3000), &[Fencing]);
}

#[test]
fn reports_a_timed_out_write_that_overwrites_a_later_write() {
    let make_rows = |final_value| {
        [
            (10, 10_010, make_put(1, 3), Unknown),
            (13_000, 13_001, Get(1), Value(1)),
            (14_000, 14_001, make_put(1, 4), Changed(true)),
            (15_000, 15_001, Get(1), Value(4)),
            (16_000, 16_001, Get(1), Value(final_value)),
        ]
    };
    assert_violated(&make_rows(4), &[]);
    assert_violated(&make_rows(3), &[NoLateWrite]);
}

#[test]
fn reports_a_returned_write_that_takes_effect_after_a_later_write() {
    let check_rows = |first_outcome, rows: &[Row], expected: &[_]| {
        let (first, last) = ((10, 20, make_put(1, 3), first_outcome), (90, 91, Get(1), Value(3)));
        assert_violated(&[&[first], rows, &[last]].concat(), expected);
    };
    let put = |start_ms, end_ms, outcome| (start_ms, end_ms, make_put(1, 4), outcome);
    check_rows(Unknown, &[(30, 40, Get(1), Value(1))], &[]);
    check_rows(Unknown, &[put(30, 40, Changed(true))], &[NoLateWrite]);
    check_rows(NoReply, &[put(30, 40, Changed(true))], &[]);
    check_rows(Unknown, &[put(20, 40, Changed(true))], &[]);
    check_rows(Unknown, &[put(30, 95, Changed(true)), (96, 97, Get(1), Value(4))], &[]);
    check_rows(Unknown, &[put(30, 95, Changed(true)), (40, 41, Get(1), Value(4))], &[NoLateWrite]);
    check_rows(Unknown, &[put(30, 40, NotApplied)], &[]);
    for outcome in [Unknown, NoReply] {
        check_rows(Unknown, &[put(30, 40, outcome.clone())], &[]);
        check_rows(Unknown, &[put(30, 40, outcome), (50, 51, Get(1), Value(4))], &[NoLateWrite]);
    }
    let failed_swap = (30, 40, make_set(1, 4, Condition::Equals(2)), Changed(false));
    check_rows(Unknown, &[failed_swap, (50, 51, Get(1), Value(1))], &[]);

    let delete = |start_ms, had_key| (start_ms, 40, Delete(1), Changed(had_key));
    let delete_range = |count| (30, 40, DeleteRange(1..2), Outcome::DeletedCount(count));
    check_rows(Unknown, &[delete(30, true)], &[NoLateWrite]);
    check_rows(Unknown, &[delete_range(1)], &[NoLateWrite]);
    check_rows(Unknown, &[delete(5, true), delete(30, false)], &[NoLateWrite]);
    check_rows(Unknown, &[delete(5, true), delete_range(0)], &[]);
}

#[test]
fn reports_a_returned_delete_that_removes_a_later_write() {
    for delete in [Delete(1), DeleteRange(1..2)] {
        let (delete, read) = ((10, 20, delete, Unknown), (50, 51, Get(1), Value(ABSENT)));
        assert_violated(&[delete.clone(), (30, 40, Get(1), Value(1)), read.clone()], &[]);
        assert_violated(&[delete, (30, 40, make_put(1, 4), Changed(true)), read], &[NoLateWrite]);
    }
}

#[test]
fn reports_a_returned_write_that_overwrites_the_next_one_of_its_pipeline() {
    let key = make_key(PIPELINE_PARTITION, 0);
    let make_rows = |value| {
        [
            (10, 20, make_put(key, 3), Unknown),
            (10, 21, make_put(key, 4), Changed(true)),
            (10, 22, Get(key), Value(value)),
        ]
    };
    assert_violated(&make_rows(4), &[]);
    assert_violated(&make_rows(3), &[NoLateWrite]);
}

#[test]
fn reports_range_deletes_that_count_a_key_twice_or_never() {
    let key = make_key(RETENTION_PARTITION, 0);
    let check_outcomes = |first, second, expected: &[_]| {
        let mut history = make_history(&[
            (10, 20, make_put(key, 3), Changed(true)),
            (30, 40, DeleteRange(key..key + 2), first),
            (30, 40, DeleteRange(key..key + 3), second),
            (50, 60, make_scan(false), Entries(vec![(1, 1), (2, 2)])),
        ]);
        history.read_back_index -= 1;
        assert_eq!(list_violated(&history), expected);
    };
    let make_count = Outcome::DeletedCount;
    check_outcomes(make_count(0), make_count(1), &[]);
    check_outcomes(make_count(0), Unknown, &[]);
    check_outcomes(make_count(1), make_count(1), &[DeletedCount]);
    check_outcomes(make_count(0), make_count(0), &[DeletedCount]);
}

#[test]
fn reports_blocked_writes_and_acknowledgements_during_a_compute_fault() {
    let check_write = |server, start_ms, end_ms, outcome, expected: &[_]| {
        let mut history = make_history(&[(start_ms, end_ms, make_put(1, 3), outcome)]);
        let interval_ns = 1_000_000_000..5_000_000_000;
        history.compute_faults.push(ComputeFault { server, interval_ns });
        assert_eq!(list_violated(&history), expected);
    };
    check_write(1, 900, 2990, Changed(true), &[]);
    check_write(1, 900, 3010, Changed(true), &[LockBound]);
    check_write(1, 1500, 1600, Unknown, &[]);
    check_write(1, 3500, 3600, NotApplied, &[LockBound]);
    check_write(0, 3500, 3600, NotApplied, &[]);
    check_write(0, 900, 3600, Changed(true), &[]);
    check_write(0, 1100, 3600, Changed(true), &[Fencing]);
}

#[test]
fn reports_invalid_replies_and_empty_histories() {
    assert_violated(&[(10, 20, Get(1), Outcome::Invalid("ERR".into()))], &[ValidReply]);
    assert_eq!(list_violated(&History::default()), [Conclusive]);
}

#[test]
fn reports_partial_lost_and_repeated_transfers() {
    let read_ledger = |start, source, target| {
        let mut numbers = vec![0; crate::encoding::LEDGER_ACCOUNTS + 1];
        (numbers[0], numbers[1]) = (source, target);
        (start, start + 1, Request::ReadLedger, Outcome::Numbers(numbers))
    };
    let transfer = |outcome| (10, 20, Request::Transfer { source: 0, target: 1 }, outcome);
    let acknowledged = || transfer(Outcome::Numbers(vec![-1, 1]));
    assert_violated(&[acknowledged(), read_ledger(15, 0, 0), read_ledger(30, -1, 1)], &[]);
    assert_violated(&[transfer(Unknown), read_ledger(30, 0, 0), read_ledger(40, -1, 1)], &[]);
    assert_violated(&[transfer(Unknown), read_ledger(30, -1, 0)], &[Atomicity]);
    assert_violated(&[acknowledged(), read_ledger(30, 0, 0)], &[ExactCount]);
    assert_violated(&[acknowledged(), read_ledger(30, -2, 2)], &[ExactCount]);
    assert_violated(&[transfer(NotApplied), read_ledger(30, -1, 1)], &[ExactCount]);
    let count = |sum| (10, 20, Request::Count, Outcome::Numbers(vec![sum]));
    assert_violated(&[count(2), count(1)], &[]);
    assert_violated(&[count(1), count(1)], &[ExactCount]);
}
