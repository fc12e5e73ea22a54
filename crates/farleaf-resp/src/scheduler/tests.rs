use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds};

use farleaf::{
    BatchOperation, BatchOutcome, Condition, Entries, KeyRange, Write, WriteBatch, parse_integer,
};
use fastrand::Rng;

use super::chains::MIN_PURGED_CHAINS;
use super::combining::Run;
use super::*;
use crate::commands::KeysCommand;
use crate::requests::create_key_request;
use crate::reservation::MAX_LOOKUP_BYTES;

/// Keys that tie in the prefix of [`OrderedKey`], and keys that do not.
const KEYS: [&[u8]; 8] = [
    b"",
    b"\0",
    b"a",
    b"a\0",
    b"b",
    b"cccccccccccccccc",
    b"cccccccccccccccc1",
    b"cccccccccccccccc2",
];

pub(crate) fn create_step() -> Step {
    Step { combining_bytes: usize::MAX, ..Step::new(Instant::now()) }
}

fn take_submitted(step: &mut Step) -> Vec<(Sequence, Request)> {
    step.submissions.drain(..).map(|it| (it.sequence, it.request)).collect()
}

fn list_sequences(step: &Step) -> Vec<Sequence> {
    step.submissions.iter().map(|it| it.sequence).collect()
}

impl Scheduler {
    fn pop_result(&mut self) -> Option<OperationResult> {
        self.get_oldest_result().cloned().inspect(|_| self.remove_oldest())
    }
}

fn create_write(key: &[u8]) -> Request {
    create_key_request(KeysCommand::Delete, key)
}

fn generate_request(random: &mut Rng, key_count: usize) -> Request {
    let mut generate_bound = || {
        let key = Bytes::from_slice(KEYS[random.usize(..KEYS.len())]);
        [Bound::Included(key.clone()), Bound::Excluded(key), Bound::Unbounded][random.usize(..3)]
            .clone()
    };
    let range = KeyRange { start: generate_bound(), end: generate_bound() };
    let key = Bytes::from_slice(KEYS[random.usize(..key_count)]);
    let conditions = [Condition::Always, Condition::Absent, Condition::Present];
    let condition = conditions.get(random.usize(..4)).cloned();
    match random.u8(..24) {
        0 => Request::DeleteRange(range),
        1..3 => Request::Scan { range, reverse: false, limit: KEYS.len() },
        3..14 => Request::Write(Write {
            key,
            value: (random.u8(..4) > 0).then(|| Bytes::from_slice(&[random.u8(..3)])),
            condition: condition.unwrap_or(Condition::Equals([random.u8(..3)].into())),
            return_previous: random.bool(),
        }),
        _ => Request::Get(key),
    }
}

/// As [`generate_request`], with increments and batches too. The values of other writes are no counters.
fn generate_any_request(random: &mut Rng, key_count: usize) -> Request {
    let [first, second] = [(); 2].map(|()| KEYS[random.usize(..key_count)]);
    match random.u8(..8) {
        0..3 => Request::Write(Write::for_increment(Bytes::from_slice(first), random.i64(-1..4))),
        3 => Request::Batch(WriteBatch::new().get(first).delete(second).clone()),
        _ => generate_request(random, key_count),
    }
}

fn execute_any_request(map: &mut BTreeMap<Bytes, Bytes>, request: &Request) -> OperationResult {
    match request {
        Request::Write(Write { key, condition: Condition::Increment(amount), .. }) => {
            let number = map.get(key).map_or(Some(0), |value| parse_integer(value));
            // The model overflows early.
            let sum = Some(number.ok_or(Error::NotInteger)? + amount).filter(|&sum| sum < 10);
            let sum = sum.ok_or(Error::Overflow)?;
            map.insert(key.clone(), sum.to_string().as_bytes().into());
            Ok(Response::Counter(sum))
        }
        Request::Batch(batch) => {
            let execute = |operation: &BatchOperation| match operation.get_write() {
                Some(write) => execute_any_request(map, &Request::Write(write.clone())),
                None => execute_any_request(map, &Request::Get(operation.get_key().clone())),
            };
            let results = batch.get_operations().iter().map(execute).collect();
            Ok(Response::Batch(BatchOutcome { applied: true, results }))
        }
        _ => Ok(execute_request(map, request)),
    }
}

fn execute_request(map: &mut BTreeMap<Bytes, Bytes>, request: &Request) -> Response {
    let contains_key =
        |range: &KeyRange, key: &Bytes| (range.start.as_ref(), range.end.as_ref()).contains(key);
    match request {
        Request::Get(key) => Response::Value(map.get(key).cloned()),
        Request::Write(Write { key, value, condition, return_previous }) => {
            let previous = map.get(key).cloned();
            let applied = match (condition, &previous) {
                (Condition::Equals(expected), Some(previous)) => **expected == **previous,
                (Condition::Always, _) | (Condition::Absent, None) => true,
                _ => *condition == Condition::Present && previous.is_some(),
            };
            match value {
                Some(value) if applied => drop(map.insert(key.clone(), value.clone())),
                None if applied => drop(map.remove(key)),
                _ => {}
            }
            let existed = previous.is_some();
            Response::Written { applied, existed, previous: previous.filter(|_| *return_previous) }
        }
        Request::Scan { range, .. } => {
            let mut entries = Entries::default();
            let found = map.iter().filter(|(key, _)| contains_key(range, key));
            found.for_each(|(key, value)| entries.push(key, value));
            Response::Page { entries, is_last: true }
        }
        Request::DeleteRange(range) => {
            Response::Deleted(map.extract_if(.., |key, _| contains_key(range, key)).count() as u64)
        }
        _ => unreachable!(),
    }
}

fn is_write(request: &Request) -> bool {
    matches!(request, Request::Write(_) | Request::DeleteRange(_) | Request::Batch(_))
}

fn has_conflict(first: &Request, second: &Request) -> bool {
    let touches_key = |request: &Request, key: &[u8]| match request {
        Request::Get(own) | Request::Write(Write { key: own, .. }) => own.as_slice() == key,
        Request::Scan { range, .. } | Request::DeleteRange(range) => {
            (range.start.as_ref(), range.end.as_ref()).contains(&Bytes::from_slice(key))
        }
        Request::Batch(batch) => batch.get_operations().iter().any(|it| it.get_key()[..] == *key),
        _ => unreachable!(),
    };
    (is_write(first) || is_write(second))
        && KEYS.iter().any(|key| touches_key(first, key) && touches_key(second, key))
}

/// Compares the scheduler with a check of every pair, and its results with a sequential execution,
/// while operations finish in random order.
#[test]
fn an_operation_runs_exactly_when_no_earlier_conflict_is_unfinished() {
    const FIRST_SEQUENCE: Sequence = Sequence::MAX - 50;
    let get_sequence = |index: usize| FIRST_SEQUENCE.wrapping_add(index as Sequence);
    let mut combined_count = 0;
    for seed in 0..4000 {
        let mut random = Rng::with_seed(seed);
        let mut scheduler = Scheduler { first_sequence: FIRST_SEQUENCE, ..Scheduler::default() };
        let key_count = random.usize(1..=KEYS.len());
        let generate = if seed < 3000 { generate_request } else { generate_any_request };
        let requests: Vec<_> = (0..100).map(|_| generate(&mut random, key_count)).collect();
        let (mut running, mut unfinished) = (Vec::<(Sequence, Request)>::new(), Vec::new());
        let (mut map, mut expected_map) = (BTreeMap::new(), BTreeMap::new());
        let (mut pushed_count, mut popped_count, window) = (0, 0, random.usize(2..30));
        while popped_count < requests.len() {
            let can_push = pushed_count < requests.len() && unfinished.len() < window;
            let finished = (!can_push || !running.is_empty() && random.u8(..3) == 0)
                .then(|| running.swap_remove(random.usize(..running.len())));
            let mut step = create_step();
            step.combining_bytes = [usize::MAX, 0, MAX_LOOKUP_BYTES][seed as usize % 3];
            if let Some((sequence, request)) = finished {
                let result = execute_any_request(&mut map, &request);
                scheduler.finish_operation(sequence, result, &mut step);
                unfinished.retain(|&index| scheduler.is_unfinished(get_sequence(index)));
            } else {
                scheduler.push_request(
                    requests[pushed_count].clone(),
                    100,
                    Instant::now(),
                    &mut step,
                );
                unfinished.push(pushed_count);
                pushed_count += 1;
            }
            running.extend(take_submitted(&mut step));
            while let Some(result) = scheduler.pop_result() {
                let expected = execute_any_request(&mut expected_map, &requests[popped_count]);
                assert_eq!(result, expected, "seed {seed}");
                popped_count += 1;
            }
            for (position, &index) in unfinished.iter().enumerate() {
                let earlier = || unfinished[..position].iter().map(|&other| &requests[other]);
                let must_wait = earlier().any(|other| has_conflict(other, &requests[index]));
                // Two ranges can overlap outside `KEYS`, and a range delete or a batch waits for every lookup.
                let may_wait = must_wait
                    || match requests[index] {
                        Request::DeleteRange(_) | Request::Batch(_) => position > 0,
                        Request::Scan { .. } => {
                            earlier().any(|other| matches!(other, Request::DeleteRange(_)))
                        }
                        _ => false,
                    };
                let submitted = running.iter().find(|entry| entry.0 == get_sequence(index));
                assert!(if submitted.is_some() { !must_wait } else { may_wait }, "seed {seed}");
                combined_count += submitted.iter().filter(|own| own.1 != requests[index]).count();
            }
        }
        assert_eq!(map, expected_map, "seed {seed}");
        assert!(scheduler.written_keys.is_empty() && scheduler.ranges.is_empty());
        assert_eq!(
            (
                scheduler.get_reserved_bytes(),
                scheduler.range_delete_count,
                scheduler.range_write_count
            ),
            (0, 0, 0)
        );
    }
    assert!(combined_count > 10_000, "combined_count is {combined_count}");
}

/// The pool has no room for a value of two bytes.
#[test]
fn in_a_full_pool_only_writes_that_would_fail_alone_fail_and_the_rest_is_sequential() {
    let is_refused = |map: &BTreeMap<_, _>, request: &Request| {
        matches!(request, Request::Write(Write { value: Some(value), .. }) if value.len() > 1)
            && matches!(
                execute_request(&mut map.clone(), request),
                Response::Written { applied: true, .. }
            )
    };
    // A pool that lacks a backup cannot tell whether it is full.
    let refusals = [Error::PoolFull, Error::NotApplied(Cause::NoBackup)];
    for (seed, refusal) in (0..1000).flat_map(|seed| refusals.iter().map(move |it| (seed, it))) {
        let (mut random, mut scheduler) = (Rng::with_seed(seed), Scheduler::default());
        let mut requests: Vec<_> = (0..60).map(|_| generate_request(&mut random, 2)).collect();
        for request in &mut requests {
            if let Request::Write(Write { value: Some(value), .. }) = request {
                value.extend(random.bool().then_some(0));
            }
        }
        let (mut running, mut map) = (Vec::<(Sequence, Request)>::new(), BTreeMap::new());
        let mut unsent = requests.iter().cloned();
        while unsent.len() > 0 || !running.is_empty() {
            let finished = (unsent.len() == 0 || !running.is_empty() && random.u8(..6) == 0)
                .then(|| running.swap_remove(random.usize(..running.len())));
            let mut step = create_step();
            let Some((sequence, request)) = finished else {
                scheduler.push_request(unsent.next().unwrap(), 100, Instant::now(), &mut step);
                running.extend(take_submitted(&mut step));
                continue;
            };
            let result = match is_refused(&map, &request) {
                true => Err(refusal.clone()),
                false => Ok(execute_request(&mut map, &request)),
            };
            scheduler.finish_operation(sequence, result, &mut step);
            running.extend(take_submitted(&mut step));
        }
        let mut expected_map = BTreeMap::new();
        for request in &requests {
            match scheduler.pop_result().unwrap() {
                Err(error) if error == *refusal && is_refused(&expected_map, request) => {}
                result => {
                    assert_eq!(
                        result,
                        Ok(execute_request(&mut expected_map, request)),
                        "seed {seed}"
                    );
                }
            }
        }
        assert_eq!((map, scheduler.get_reserved_bytes()), (expected_map, 0), "seed {seed}");
    }
}

#[test]
fn a_full_pool_refuses_a_pipeline_of_equal_writes_on_one_key_twice_and_not_once_per_write() {
    for condition in [Condition::Always, Condition::Absent, Condition::Present] {
        let (mut scheduler, mut step) = (Scheduler::default(), create_step());
        let value = Some(Bytes::from_slice(b"value"));
        let write = Write { key: Bytes::new(), value, condition, return_previous: false };
        for _ in 0..500 {
            scheduler.push_request(Request::Write(write.clone()), 100, Instant::now(), &mut step);
        }
        (0..2).for_each(|it| scheduler.finish_operation(it, Err(Error::PoolFull), &mut step));
        assert!((0..500).all(|_| scheduler.pop_result() == Some(Err(Error::PoolFull))));
        assert_eq!(list_sequences(&step), [0, 1]);
    }
}

/// The old value of the key is large, and in a shard without a backup.
#[test]
fn a_lookup_that_is_combined_with_a_refused_delete_runs_alone() {
    let (mut scheduler, refusal) = (Scheduler::default(), Err(Error::NotApplied(Cause::NoBackup)));
    let mut step = create_step();
    let (key, condition) = (Bytes::new(), Condition::Always);
    let delete = Request::Write(Write { key, value: None, condition, return_previous: false });
    for request in [delete.clone(), delete, Request::Get(Bytes::new())] {
        scheduler.push_request(request, 100, Instant::now(), &mut step);
    }
    for (sequence, result) in (0..).zip([refusal.clone(), refusal, Ok(Response::Value(None))]) {
        scheduler.finish_operation(sequence, result.clone(), &mut step);
        assert_eq!((scheduler.pop_result(), scheduler.pop_result()), (Some(result), None));
    }
}

/// Only a write whose condition holds stops a delayed write to its key (docs/guarantees.md).
#[test]
fn a_combined_write_counts_as_a_write_exactly_if_one_of_its_commands_does() {
    let is_applied = |map: &mut BTreeMap<_, _>, request: &Request| {
        matches!(execute_request(map, request), Response::Written { applied: true, .. })
    };
    let delete = create_key_request(KeysCommand::Delete, KEYS[0]);
    assert!(is_applied(&mut BTreeMap::new(), &delete), "DEL of an absent key is not a write");
    let mut random = Rng::with_seed(1);
    for _ in 0..20_000 {
        let mut requests = [0; 4].map(|_| generate_request(&mut random, 1));
        if let Some(request) = requests.get_mut(random.usize(..8)) {
            *request = delete.clone();
        }
        let Request::Write(first) = &requests[0] else { continue };
        let mut run = Some(Run::start(first));
        for length in 2..=requests.len() {
            run = run.and_then(|run| run.append_request(&requests[length - 1]));
            let Some(combined) = run.map(Run::create_request) else { break };
            for value in [None, Some(0), Some(1), Some(2)] {
                let entry = value.map(|byte| (Bytes::new(), Bytes::from_slice(&[byte])));
                let mut map = BTreeMap::from_iter(entry);
                let is_write = is_applied(&mut map.clone(), &combined);
                let expected = requests[..length].iter().any(|it| is_applied(&mut map, it));
                assert_eq!(is_write, expected, "{value:?}, {:?}", &requests[..length]);
            }
        }
    }
}

#[test]
fn a_pipeline_on_one_key_takes_two_writes_and_shares_their_failure() {
    let (mut scheduler, mut step) = (Scheduler::default(), create_step());
    for _ in 0..500 {
        scheduler.push_request(create_write(b"a"), 100, Instant::now(), &mut step);
    }
    scheduler.push_request(Request::Get(Bytes::from_slice(b"a")), 100, Instant::now(), &mut step);
    let unknown = Err(Error::OutcomeUnknown(Cause::HolderFailed));
    scheduler.finish_operation(0, unknown.clone(), &mut step);
    scheduler.finish_operation(1, unknown.clone(), &mut step);
    let mut results: Vec<_> = std::iter::from_fn(|| scheduler.pop_result()).collect();
    assert_eq!(results.pop(), Some(Err(Error::NotApplied(Cause::HolderFailed))));
    assert_eq!((results, list_sequences(&step)), (vec![unknown; 500], vec![0, 1]));
}

#[test]
fn a_waiting_lookup_reserves_for_its_value_only_when_it_joins_a_combined_write() {
    let (mut scheduler, mut step) = (Scheduler::default(), create_step());
    let lookups = vec![Request::Get(Bytes::from_slice(b"a")); 10];
    for request in [create_write(b"a"), create_write(b"a")].into_iter().chain(lookups) {
        let reserved_bytes = if is_write(&request) { 0 } else { MAX_LOOKUP_BYTES };
        scheduler.push_request(request, reserved_bytes, Instant::now(), &mut step);
    }
    assert_eq!(scheduler.get_reserved_bytes(), 10 * OPERATION_BYTES);
    step.combining_bytes = 3 * MAX_LOOKUP_BYTES;
    scheduler.finish_operation(0, Err(Error::PoolFull), &mut step);
    assert_eq!(scheduler.get_reserved_bytes(), 3 * MAX_LOOKUP_BYTES + 7 * OPERATION_BYTES);
}

#[test]
fn chains_of_popped_operations_are_purged() {
    let mut scheduler = Scheduler::default();
    for sequence in 0..10_000_u16 {
        let request = create_write(&sequence.to_be_bytes());
        scheduler.push_request(request, 100, Instant::now(), &mut create_step());
        scheduler.finish_operation(sequence, Err(Error::PoolFull), &mut create_step());
        assert!(scheduler.pop_result().is_some());
        assert!(scheduler.chain_ends.len() < 2 * MIN_PURGED_CHAINS);
    }
}

#[test]
fn a_timeout_cancels_the_operations_that_wait_for_it_and_no_other() {
    let (mut scheduler, mut step) = (Scheduler::default(), create_step());
    for key in [b"a", b"a", b"a", b"b", b"b"] {
        scheduler.push_request(create_write(key), 100, Instant::now(), &mut step);
    }
    let unknown = Err(Error::OutcomeUnknown(Cause::Timeout));
    scheduler.finish_operation(0, unknown.clone(), &mut step);
    scheduler.finish_operation(3, Err(Error::PoolFull), &mut step);
    let cancelled = Err(Error::NotApplied(Cause::Timeout));
    let results: Vec<_> = std::iter::from_fn(|| scheduler.pop_result()).collect();
    assert_eq!(results, [unknown, cancelled.clone(), cancelled, Err(Error::PoolFull)]);
    assert_eq!(list_sequences(&step), [0, 3, 4]);
}

#[test]
fn a_deferred_lookup_runs_again_before_the_write_that_follows_it() {
    let (mut scheduler, mut step) = (Scheduler::default(), create_step());
    let lookup = Request::Get(Bytes::from_slice(b"a"));
    scheduler.push_request(lookup.clone(), 100, Instant::now(), &mut step);
    scheduler.push_request(create_write(b"a"), 0, Instant::now(), &mut step);
    scheduler.defer_lookup(0);
    assert_eq!(scheduler.resume_lookups(0, Instant::now(), &mut step), 0);
    assert_eq!(scheduler.resume_lookups(1, Instant::now(), &mut step), MAX_LOOKUP_BYTES - 100);
    assert!(!scheduler.has_deferred_lookup());
    scheduler.finish_operation(0, Ok(Response::Value(None)), &mut step);
    assert_eq!(scheduler.get_reserved_bytes(), 0);
    assert_eq!(
        take_submitted(&mut step),
        [(0, lookup.clone()), (0, lookup), (1, create_write(b"a"))]
    );
}

#[test]
fn the_timeout_of_a_waiting_operation_begins_with_its_blocker_or_after_a_range_delete() {
    let (mut scheduler, mut step) = (Scheduler::default(), create_step());
    let start = step.now;
    let range = KeyRange { start: Bound::Unbounded, end: Bound::Unbounded };
    let scan = Request::Scan { range: range.clone(), reverse: false, limit: 1 };
    let requests = [create_write(b"a"), scan, Request::DeleteRange(range), create_write(b"a")];
    for request in requests {
        scheduler.push_request(request, 100, start, &mut step);
    }
    for sequence in 0..3 {
        step.now += std::time::Duration::from_secs(1);
        scheduler.finish_operation(sequence, Err(Error::PoolFull), &mut step);
    }
    let starts = step.submissions.iter().map(|it| (it.started_at - start).as_secs());
    assert_eq!(Vec::from_iter(starts), [0, 0, 1, 3]);
}

#[test]
fn the_weight_of_a_large_batch_is_the_number_of_its_keys() {
    let (mut scheduler, mut step) = (Scheduler::default(), create_step());
    for key_count in [2, 1000_u32] {
        let mut batch = WriteBatch::new();
        (0..key_count).for_each(|index| _ = batch.delete(index.to_be_bytes()));
        scheduler.push_request(Request::Batch(batch), 100, Instant::now(), &mut step);
    }
    assert_eq!(scheduler.get_range_weight(32), 32 + 1000);
}
