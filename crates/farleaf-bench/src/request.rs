//! The request of each operation, and the check of its response.

use std::ops::Bound;

use farleaf::{Bytes, Condition, KeyRange, Request, Response, Write, WriteBatch};

use crate::scenario::{EntryId, Extent, Operation, Scan, Scenario, WriteId};
use crate::view::{Problem, View, Violation};

/// No entry of a workload with counters has a key with this prefix.
const COUNTER_PREFIX: &[u8] = b"counter:";
const IDEMPOTENCY_PREFIX: &[u8] = b"once:";
/// An estimate may be wrong by this fraction, which is many standard deviations.
const MAX_ESTIMATE_ERROR: f64 = 0.3;

fn create_counter_key(counter: u16) -> Bytes {
    COUNTER_PREFIX.iter().copied().chain(counter.to_be_bytes()).collect()
}

#[inline]
pub(crate) fn create_write(key: Bytes, value: Option<Bytes>, condition: Condition) -> Request {
    Request::Write(Write { key, value, condition, return_previous: false })
}

/// Returns the request of `operation`. A further page of a scan continues after `last_key`.
#[inline(never)]
pub(crate) fn create_request(
    scenario: &(impl Scenario + ?Sized),
    operation: &Operation,
    last_key: Option<&[u8]>,
) -> Request {
    match *operation {
        Operation::Lookup { entry, is_miss } => Request::Get(scenario.create_key(entry, is_miss)),
        Operation::ReadModifyWrite { entry, .. } => Request::Get(scenario.create_key(entry, false)),
        Operation::Write { id, is_delete: true } => {
            create_write(scenario.create_key(id.entry, false), None, Condition::Always)
        }
        Operation::Write { id, .. } => {
            let (key, value) = scenario.create_entry(id);
            let condition = if id.number == 0 { Condition::Absent } else { Condition::Present };
            create_write(key, Some(value), condition)
        }
        Operation::Overwrite { entry, version } => {
            let (key, value) = scenario.create_overwrite(entry, version);
            create_write(key, Some(value), Condition::Present)
        }
        Operation::Batch { depot, indexes, version } => {
            let mut batch = WriteBatch::new();
            for index in indexes {
                let (key, value) = scenario.create_overwrite(EntryId { depot, index }, version);
                batch.update(key, value);
            }
            Request::Batch(batch)
        }
        Operation::Increment { counter, .. } => {
            Request::Write(Write::for_increment(create_counter_key(counter), 1))
        }
        Operation::IncrementOnce { counter, time, generator_index, .. } => {
            let key = [IDEMPOTENCY_PREFIX, &time.to_be_bytes(), &generator_index.to_be_bytes()];
            let mut batch = WriteBatch::new();
            batch.apply_once(key.concat()).increment(create_counter_key(counter), 1);
            Request::Batch(batch)
        }
        Operation::Count { depot, ref indexes, is_estimate, .. } => Request::Count {
            range: scenario.create_range(&Extent { depot, indexes: indexes.clone() }),
            exact_limit: if is_estimate { 0 } else { u64::MAX },
        },
        Operation::Scan(Scan { is_snapshot: true, .. }) => Request::CreateSnapshot,
        Operation::Scan(ref scan) => create_page_request(scenario, scan, last_key),
        Operation::Trim { depot, cutoff } => {
            Request::DeleteRange(scenario.get_depot_range(depot, cutoff))
        }
    }
}

/// Returns the request for the next page of `scan`, which continues after `last_key` if there is one.
#[inline]
pub(crate) fn create_page_request(
    scenario: &(impl Scenario + ?Sized),
    scan: &Scan,
    last_key: Option<&[u8]>,
) -> Request {
    let Extent { depot, ref indexes } = scan.extent;
    let create_key = |index| scenario.create_key(EntryId { depot, index }, false);
    let range = match last_key.map(|key| Bound::Excluded(Bytes::from_slice(key))) {
        None => scenario.create_range(&scan.extent),
        Some(end) if scan.reverse => {
            KeyRange { start: Bound::Included(create_key(indexes.start)), end }
        }
        Some(start) => KeyRange { start, end: Bound::Excluded(create_key(indexes.end)) },
    };
    Request::Scan { range, reverse: scan.reverse, limit: scan.missing_count as usize }
}

/// Returns the value of the counter in the response to an increment.
pub(crate) fn find_sum(response: &Response) -> Option<i64> {
    match response {
        Response::Counter(sum) => Some(*sum),
        Response::Batch(outcome) => find_sum(outcome.results.last()?.as_ref().ok()?),
        _ => None,
    }
}

/// Checks `response`, and moves a scan past it. A write that `is_repeated` may meet its own effect.
#[inline]
pub(crate) fn check_response(
    scenario: &dyn Scenario,
    operation: &mut Operation,
    is_repeated: bool,
    response: &Response,
    view: &View<'_>,
) -> Result<(), Violation> {
    let (is_right, problem, entry) = match (operation, response) {
        (Operation::Lookup { entry, is_miss: true }, Response::Value(value)) => {
            (value.is_none(), Problem::UnknownKey, *entry)
        }
        (
            Operation::Lookup { entry, .. } | Operation::ReadModifyWrite { entry, .. },
            Response::Value(value),
        ) => return scenario.check_lookup(*entry, value.as_deref(), view),
        (Operation::Scan(scan), Response::Page { entries, is_last }) => {
            return scenario.check_page(scan, entries, *is_last, view);
        }
        (Operation::Write { id, .. }, Response::Written { existed, .. }) => {
            let insert = WriteId { number: 0, ..*id };
            let may_be_absent = || {
                scenario.is_trimmable(id.entry, view)
                    || view.own_writes.is_optional(insert, scenario.get_write_time(insert))
            };
            let is_right =
                *existed == (id.number > 0) || is_repeated || (!existed && may_be_absent());
            (is_right, Problem::PreviousState, id.entry)
        }
        (Operation::Overwrite { entry, .. }, Response::Written { existed, .. }) => {
            (*existed, Problem::PreviousState, *entry)
        }
        (&mut Operation::Batch { depot, indexes: [index, _], .. }, Response::Batch(outcome)) => {
            (outcome.applied, Problem::PreviousState, EntryId { depot, index })
        }
        (
            &mut (Operation::Increment { counter, previous_sum }
            | Operation::IncrementOnce { counter, previous_sum, .. }),
            _,
        ) if let Some(sum) = find_sum(response) => {
            (sum > previous_sum, Problem::Stale, EntryId { depot: 0, index: counter.into() })
        }
        (
            Operation::Count { depot, indexes, expected, is_estimate },
            Response::Count { count, .. },
        ) => {
            let max_error = if *is_estimate { *expected as f64 * MAX_ESTIMATE_ERROR } else { 0.0 };
            let entry = EntryId { depot: *depot, index: indexes.start };
            (count.abs_diff(*expected) as f64 <= max_error, Problem::WrongCount, entry)
        }
        (Operation::Trim { .. }, Response::Deleted(_)) => return Ok(()),
        _ => (false, Problem::ResponseType, EntryId { depot: 0, index: 0 }),
    };
    if is_right { Ok(()) } else { Err(Violation { problem, entry }) }
}
