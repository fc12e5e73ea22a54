//! The pruned search against an exhaustive one, and on long histories of a contended key.

use farleaf_history::{Condition, History, Interval, Outcome, ValueId};
use fastrand::Rng;

type State = Option<ValueId>;

#[derive(Clone, Copy, Debug)]
enum Action {
    Get(State),
    Write(State, Condition, Outcome),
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
            outcome = Outcome::Unknown;
            applied &= random.bool();
            interval.end = if random.bool() { u64::MAX } else { interval.end };
        }
        state = if applied { value } else { state };
        (interval, Action::Write(value, condition, outcome))
    };
    (0..length).map(&mut generate_operation).collect()
}

fn is_linearizable(state: State, operations: &[(Interval, Action)]) -> bool {
    let Some(deadline) = operations.iter().map(|(interval, _)| interval.end).min() else {
        return true;
    };
    (0..operations.len()).filter(|&index| operations[index].0.start <= deadline).any(|index| {
        let mut rest = operations.to_vec();
        match rest.swap_remove(index).1 {
            Action::Get(found) => found == state && is_linearizable(state, &rest),
            Action::Write(value, condition, Outcome::Written { applied, existed, previous }) => {
                applied == is_satisfied(condition, state)
                    && existed == Some(state.is_some())
                    && (previous.is_none() || previous == state)
                    && is_linearizable(if applied { value } else { state }, &rest)
            }
            Action::Write(value, condition, _) => {
                is_linearizable(state, &rest)
                    || (is_satisfied(condition, state) && is_linearizable(value, &rest))
            }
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
        assert_eq!(violations.is_empty(), is_linearizable(None, &operations), "{operations:#?}");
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
