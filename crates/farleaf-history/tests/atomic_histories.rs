//! Counters and atomic batches, on small histories that keep their promises and ones that break them.

use farleaf_history::ViolationKind::{self, *};
use farleaf_history::{History, Interval};
use farleaf_tree::{BatchOutcome, Bytes, Cause, Error, Request, Response, Write, WriteBatch};

type Call = ([u64; 2], Request, Result<Response, Error>);

const UNKNOWN: Result<Response, Error> = Err(Error::OutcomeUnknown(Cause::Timeout));

fn find_violation(calls: &[Call]) -> Option<ViolationKind> {
    let mut history = History::default();
    for &([start, end], ref request, ref result) in calls {
        history.record_request(Interval { start, end }, request, result, <[u8]>::to_vec);
    }
    history.find_violations().first().map(|violation| violation.kind)
}

fn create_value(value: Option<&str>) -> Result<Response, Error> {
    Ok(Response::Value(value.map(|value| value.as_bytes().into())))
}

fn create_get(start: u64, key: &str, value: Option<&str>) -> Call {
    ([start, start + 1], Request::Get(key.as_bytes().into()), create_value(value))
}

fn create_increment(start: u64, amount: i64, result: Result<Response, Error>) -> Call {
    ([start, start + 5], Request::Write(Write::for_increment(Bytes::new(), amount)), result)
}

fn create_outcome(applied: bool, results: &[Result<Response, Error>]) -> Result<Response, Error> {
    Ok(Response::Batch(BatchOutcome { applied, results: results.to_vec() }))
}

fn create_written(applied: bool) -> Result<Response, Error> {
    Ok(Response::Written { applied, existed: false, previous: None })
}

#[test]
fn an_increment_counts_once_or_if_its_outcome_is_unknown_at_most_once() {
    let find_with_sum = |earlier: &[Call], sum| {
        find_violation(&[earlier, &[create_increment(20, 1, Ok(Response::Counter(sum)))]].concat())
    };
    let acknowledged = [create_increment(1, 2, Ok(Response::Counter(2)))];
    let unknown = [create_increment(1, 2, UNKNOWN), create_increment(2, 4, UNKNOWN)];
    for sum in 1..10 {
        assert_eq!(find_with_sum(&acknowledged, sum).is_none(), sum == 3);
        assert_eq!(find_with_sum(&unknown, sum).is_none(), [1, 3, 5, 7].contains(&sum));
    }
    assert_eq!(
        find_violation(&[create_increment(1, 1, Err(Error::NotInteger))]),
        Some(NotLinearizable)
    );
}

#[test]
fn an_unknown_delete_may_precede_an_unknown_increment() {
    let delete = ([10, 15], Request::Write(Write::for_delete(Bytes::new())), UNKNOWN);
    let first = create_increment(1, 9, Ok(Response::Counter(9)));
    let last = create_increment(20, 1, Ok(Response::Counter(2)));
    assert_eq!(find_violation(&[first, create_increment(9, 1, UNKNOWN), delete, last]), None);
}

#[test]
fn a_batch_of_which_one_value_was_read_is_visible_on_all_of_its_keys() {
    let batch = Request::Batch(WriteBatch::new().put("a", "x").put("b", "y").clone());
    for result in [UNKNOWN, create_outcome(true, &[create_written(true), create_written(true)])] {
        let find_with_reads = |first, second| {
            let reads = [create_get(10, "a", first), create_get(20, "b", second)];
            find_violation(&[&reads[..], &[([1, 100], batch.clone(), result.clone())]].concat())
        };
        assert_eq!(find_with_reads(None, Some("y")), None);
        assert_eq!(find_with_reads(Some("x"), Some("y")), None);
        assert_eq!(find_with_reads(Some("x"), None), Some(NotLinearizable));
    }
}

#[test]
fn a_batch_of_reads_that_has_one_write_has_every_earlier_one() {
    let find_with_values = |first, second| {
        let create_put = |start, key| {
            let write = Write { value: Some(b"x"[..].into()), ..Write::for_delete(key) };
            ([start, start + 1], Request::Write(write), create_written(true))
        };
        let batch = Request::Batch(WriteBatch::new().get("a").get("b").clone());
        let result = create_outcome(true, &[create_value(first), create_value(second)]);
        find_violation(&[
            create_put(10, b"a"[..].into()),
            create_put(20, b"b"[..].into()),
            ([1, 100], batch, result),
        ])
    };
    assert_eq!(find_with_values(None, None), None);
    assert_eq!(find_with_values(Some("x"), None), None);
    assert_eq!(find_with_values(Some("x"), Some("x")), None);
    assert_eq!(find_with_values(None, Some("x")), Some(NotLinearizable));
}

#[test]
fn a_failed_condition_cancels_its_group_and_no_other() {
    let mut batch = WriteBatch::new();
    batch.put("a", "x").get("a").update("b", "y").start_group().put("c", "z");
    let find_with = |applied, own_value, later_read| {
        let results = [
            create_written(true),
            create_value(own_value),
            create_written(false),
            create_written(true),
        ];
        find_violation(&[
            ([1, 2], Request::Batch(batch.clone()), create_outcome(applied, &results)),
            later_read,
        ])
    };
    assert_eq!(find_with(false, Some("x"), create_get(5, "c", Some("z"))), None);
    assert_eq!(find_with(false, Some("x"), create_get(5, "c", None)), Some(NotLinearizable));
    assert_eq!(find_with(false, Some("x"), create_get(5, "a", Some("x"))), Some(InventedValue));
    assert_eq!(find_with(false, None, create_get(5, "a", None)), Some(ContradictoryResponse));
    assert_eq!(find_with(true, Some("x"), create_get(5, "a", None)), Some(ContradictoryResponse));
}

#[test]
fn the_reads_of_a_snapshot_share_one_moment() {
    use farleaf_history::{Condition, Outcome, ValueId};
    let find_kinds = |reads: &[(&'static str, bool)]| {
        let (mut history, value) = (History::default(), Some(ValueId::from_bytes(b"new")));
        let outcome = Outcome::Written { applied: true, existed: None, previous: None };
        history.record_write(
            Interval { start: 2, end: 3 },
            "first",
            value,
            Condition::Always,
            outcome,
        );
        history.record_write(
            Interval { start: 4, end: 5 },
            "second",
            value,
            Condition::Always,
            outcome,
        );
        history.record_snapshot(Interval { start: 1, end: 6 }, 7);
        for &(key, is_present) in reads {
            history.record_snapshot_get(7, key, value.filter(|_| is_present));
        }
        Vec::from_iter(history.find_violations().iter().map(|violation| violation.kind))
    };
    for [has_first, has_second] in [[false, false], [true, false], [true, true]] {
        assert_eq!(find_kinds(&[("first", has_first), ("second", has_second)]), []);
    }
    assert_eq!(find_kinds(&[("first", false), ("second", true)]), [ViolationKind::NotLinearizable]);
    assert_eq!(find_kinds(&[("first", false), ("first", true)]), [ViolationKind::ChangedSnapshot]);
}
