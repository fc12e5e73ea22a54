use farleaf::{Condition, Write};
use fastrand::Rng;

use super::*;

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

fn create_write(key: &[u8]) -> Request {
    let key = Bytes::from_slice(key);
    Request::Write(Write { key, value: None, condition: Condition::Always, return_previous: false })
}

fn generate_request(random: &mut Rng) -> Request {
    let mut generate_bound = || {
        let key = Bytes::from_slice(KEYS[random.usize(..KEYS.len())]);
        [Bound::Included(key.clone()), Bound::Excluded(key), Bound::Unbounded][random.usize(..3)]
            .clone()
    };
    let range = KeyRange { start: generate_bound(), end: generate_bound() };
    let key = KEYS[random.usize(..KEYS.len())];
    match random.u8(..12) {
        0 => Request::DeleteRange(range),
        1..3 => Request::Scan { range, reverse: false, limit: 1 },
        3..6 => create_write(key),
        _ => Request::Get(Bytes::from_slice(key)),
    }
}

fn is_write(request: &Request) -> bool {
    matches!(request, Request::Write(_) | Request::DeleteRange(_))
}

fn has_conflict(first: &Request, second: &Request) -> bool {
    let touches_key = |request: &Request, key: &[u8]| match request {
        Request::Get(own) | Request::Write(Write { key: own, .. }) => own.as_slice() == key,
        Request::Scan { range, .. } | Request::DeleteRange(range) => {
            (range.start.as_ref(), range.end.as_ref()).contains(&Bytes::from_slice(key))
        }
        Request::Load(_) => unreachable!(),
    };
    (is_write(first) || is_write(second))
        && KEYS.iter().any(|key| touches_key(first, key) && touches_key(second, key))
}

/// Compares the scheduler with a check of every pair, while operations finish in random order.
#[test]
fn an_operation_runs_exactly_when_no_earlier_conflict_is_unfinished() {
    const FIRST_SEQUENCE: Sequence = Sequence::MAX - 50;
    for seed in 0..1000 {
        let mut random = Rng::with_seed(seed);
        let mut scheduler = Scheduler { first_sequence: FIRST_SEQUENCE, ..Scheduler::default() };
        let requests: Vec<_> = (0..100).map(|_| generate_request(&mut random)).collect();
        let (mut running, mut unfinished) = (Vec::<usize>::new(), Vec::<usize>::new());
        let (mut pushed_count, mut popped_count, window) = (0, 0, random.usize(2..30));
        while popped_count < requests.len() {
            let can_push = pushed_count < requests.len() && unfinished.len() < window;
            let finished = (!can_push || !running.is_empty() && random.u8(..3) == 0)
                .then(|| running.swap_remove(random.usize(..running.len())));
            let mut submit = |sequence: Sequence, request| {
                let index = sequence.wrapping_sub(FIRST_SEQUENCE) as usize;
                assert_eq!(request, requests[index]);
                running.push(index);
            };
            if let Some(index) = finished {
                let sequence = FIRST_SEQUENCE.wrapping_add(index as Sequence);
                scheduler.finish_operation(
                    sequence,
                    Ok(Response::Deleted(index as u64)),
                    &mut submit,
                );
                unfinished.retain(|&other| other != index);
            } else {
                scheduler.push_request(requests[pushed_count].clone(), Instant::now(), &mut submit);
                unfinished.push(pushed_count);
                pushed_count += 1;
            }
            while let Some(result) = scheduler.pop_result() {
                assert_eq!(result, Ok(Response::Deleted(popped_count as u64)));
                popped_count += 1;
            }
            for (position, &index) in unfinished.iter().enumerate() {
                let earlier = || unfinished[..position].iter().map(|&other| &requests[other]);
                let must_wait = earlier().any(|other| has_conflict(other, &requests[index]));
                // Two ranges can overlap outside `KEYS`, and a range delete waits for every lookup.
                let may_wait = must_wait
                    || match requests[index] {
                        Request::DeleteRange(_) => position > 0,
                        Request::Scan { .. } => {
                            earlier().any(|other| matches!(other, Request::DeleteRange(_)))
                        }
                        _ => false,
                    };
                assert!(
                    if running.contains(&index) { !must_wait } else { may_wait },
                    "seed {seed}"
                );
            }
        }
        assert!(
            scheduler.chain_ends.is_empty()
                && scheduler.written_keys.is_empty()
                && scheduler.ranges.is_empty()
        );
    }
}

#[test]
fn a_timeout_cancels_the_operations_that_wait_for_it_and_no_other() {
    let (mut scheduler, mut submitted) = (Scheduler::default(), Vec::new());
    let mut submit = |sequence, _| submitted.push(sequence);
    for key in [b"a", b"a", b"a", b"b", b"b"] {
        scheduler.push_request(create_write(key), Instant::now(), &mut submit);
    }
    let unknown = Err(Error::OutcomeUnknown(Cause::Timeout));
    scheduler.finish_operation(0, unknown.clone(), &mut submit);
    scheduler.finish_operation(3, Err(Error::PoolFull), &mut submit);
    let cancelled = Err(Error::NotApplied(Cause::Timeout));
    let results: Vec<_> = std::iter::from_fn(|| scheduler.pop_result()).collect();
    assert_eq!(results, [unknown, cancelled.clone(), cancelled, Err(Error::PoolFull)]);
    assert_eq!(submitted, [0, 3, 4]);
}
