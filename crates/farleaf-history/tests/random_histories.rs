//! The pruned search against an exhaustive one, and on long histories of a contended key.

use std::ops::Bound::Unbounded;

use farleaf_history::{Condition, History, Interval, Outcome, ValueId, ViolationKind};
use fastrand::Rng;

type State = Option<ValueId>;

#[derive(Clone, Copy, Debug)]
enum Action {
    Get(State),
    Write(State, Condition, Outcome),
    DeleteRange(Outcome),
}

fn is_satisfied(condition: Condition, state: State) -> bool {
    match condition {
        Condition::Always => true,
        Condition::Absent => state.is_none(),
        Condition::Present => state.is_some(),
        Condition::Equals(value) => state == Some(value),
    }
}

/// Returns a linearizable history in which about `concurrency` operations overlap.
fn generate_history(random: &mut Rng, length: u64, concurrency: u64) -> Vec<(Interval, Action)> {
    let mut state = None;
    let mut generate_operation = |index: u64| {
        let instant = index + concurrency;
        let start = instant - random.u64(..concurrency);
        let mut interval = Interval { start, end: instant + random.u64(..concurrency) };
        if random.u8(..3) == 0 {
            return (interval, Action::Get(state));
        }
        let recent = ValueId(index.saturating_sub(random.u64(1..4)));
        let conditions =
            [Condition::Always, Condition::Absent, Condition::Present, Condition::Equals(recent)];
        let condition = conditions[random.usize(..6).saturating_sub(2)];
        let value = match random.u8(..12) {
            0..3 => None,
            3 => Some(ValueId(0)),
            _ => Some(ValueId(index)),
        };
        let mut applied = is_satisfied(condition, state);
        let previous = state.filter(|_| random.u8(..4) == 0);
        let mut outcome = Outcome::Written { applied, existed: Some(state.is_some()), previous };
        if random.u64(..5 + length / 50) == 0 {
            outcome = if random.bool() { Outcome::Unknown } else { Outcome::Interrupted };
            applied &= random.bool();
            if outcome == Outcome::Interrupted && random.bool() {
                interval.end = u64::MAX;
            }
        }
        state = if applied { value } else { state };
        if value.is_none() && condition == Condition::Always && random.bool() {
            return (interval, Action::DeleteRange(outcome));
        }
        (interval, Action::Write(value, condition, outcome))
    };
    (0..length).map(&mut generate_operation).collect()
}

/// Tries every order. `last_write_start` is the latest start of the writes that have taken effect.
fn is_linearizable(state: State, last_write_start: u64, operations: &[(Interval, Action)]) -> bool {
    let get_deadline = |&(interval, action): &(Interval, Action)| match action {
        Action::Write(.., Outcome::Unknown) | Action::DeleteRange(Outcome::Unknown) => u64::MAX,
        _ => interval.end,
    };
    let Some(deadline) = operations.iter().map(get_deadline).min() else { return true };
    (0..operations.len()).filter(|&index| operations[index].0.start <= deadline).any(|index| {
        let mut rest = operations.to_vec();
        let (interval, action) = rest.swap_remove(index);
        let skip_write = || is_linearizable(state, last_write_start, &rest);
        let apply_write = |value| {
            last_write_start <= interval.end
                && is_linearizable(value, last_write_start.max(interval.start), &rest)
        };
        match action {
            Action::Get(found) => found == state && skip_write(),
            Action::Write(value, condition, Outcome::Written { applied, existed, previous }) => {
                applied == is_satisfied(condition, state)
                    && existed == Some(state.is_some())
                    && (previous.is_none() || previous == state)
                    && if applied { apply_write(value) } else { skip_write() }
            }
            Action::Write(value, condition, _) => {
                skip_write() || (is_satisfied(condition, state) && apply_write(value))
            }
            Action::DeleteRange(Outcome::Written { .. }) if state.is_some() => apply_write(None),
            Action::DeleteRange(_) => skip_write() || (state.is_some() && apply_write(None)),
        }
    })
}

fn record_history(operations: &[(Interval, Action)]) -> History<()> {
    let mut history = History::default();
    for &(interval, action) in operations {
        match action {
            Action::Get(found) => history.record_get(interval, (), found),
            Action::Write(value, condition, outcome) => {
                history.record_write(interval, (), value, condition, outcome);
            }
            Action::DeleteRange(outcome) => {
                history.record_delete_range(interval, (Unbounded, Unbounded), outcome);
            }
        }
    }
    history
}

#[test]
fn the_verdict_equals_that_of_an_exhaustive_search() {
    let mut violation_count = 0;
    for seed in 0..50_000 {
        let mut random = Rng::with_seed(seed);
        let mut operations = generate_history(&mut random, 8, 1 + seed % 4);
        let (first, second) = (random.usize(..8), random.usize(..8));
        (operations[first].1, operations[second].1) = (operations[second].1, operations[first].1);
        let violations = record_history(&operations).find_violations();
        assert_eq!(violations.is_empty(), is_linearizable(None, 0, &operations), "{operations:#?}");
        violation_count += violations.len();
    }
    assert!((10_000..40_000).contains(&violation_count), "{violation_count} violations");
}

#[test]
fn long_histories_of_a_contended_key_pass() {
    for seed in 0..24 {
        let operations = generate_history(&mut Rng::with_seed(seed), 10_000, 2 << (seed % 4));
        let violations = record_history(&operations).find_violations();
        assert!(violations.is_empty(), "seed {seed}: {}", violations[0]);
    }
}

#[test]
fn the_verdict_on_late_writes_equals_that_of_an_exhaustive_search() {
    let mut late_write_count = 0;
    for seed in 0..50_000 {
        let mut random = Rng::with_seed(seed);
        let mut operations = generate_history(&mut random, 7, 1 + seed % 4);
        // These calls return an unknown outcome too early for the time of their effect.
        for (interval, action) in &mut operations {
            if let Action::Write(.., outcome) | Action::DeleteRange(outcome) = action
                && random.u8(..3) == 0
            {
                let start = random.u64(..=interval.start);
                (*interval, *outcome) =
                    (Interval { start, end: start + random.u64(..3) }, Outcome::Unknown);
            }
        }
        let violations = record_history(&operations).find_violations();
        assert_eq!(violations.is_empty(), is_linearizable(None, 0, &operations), "{operations:#?}");
        assert!(violations.iter().all(|violation| violation.kind == ViolationKind::LateWrite));
        late_write_count += violations.len();
    }
    assert!((2_000..40_000).contains(&late_write_count), "{late_write_count} violations");
}
