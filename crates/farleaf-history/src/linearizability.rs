//! Searches for an order of the operations on one key that explains their results.
//!
//! This is a depth-first search with a memo of failed states, after Wing, Gong and Lowe. An
//! operation is *pending* if it is not in the order yet and no other such operation ended before it
//! started. These rules, none of which loses a solution, leave little to search:
//!
//! - A pending read that accepts the state is taken at once.
//! - A value that only one write stores is not replaced while an operation still has to see it.
//! - Of pending writes that nothing can tell apart, only the one that ends first is tried.
//! - A write with an unknown outcome is tried only if it enables another operation or is about to
//!   expire. Increments are always tried, since several together may enable one.
//!
//! A write *supersedes* the pending writes that returned an unknown outcome before it began: once it
//! is in the order, they can no longer take effect.

use std::collections::BTreeSet;
use std::fmt::Write;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::operation::{Certainty, Effect, Operation, Origin, Requirement, State, ValueId};
use crate::violation::{Violation, ViolationKind};

/// The search gives up after this many steps, plus [`STEPS_PER_OPERATION`] for each operation.
const BASE_STEPS: usize = 2_000_000;
const STEPS_PER_OPERATION: usize = 100;
/// Operations that a violation lists on each side of the unexplained one.
const CONTEXT_OPERATIONS: usize = 20;

/// What the whole history says about one value.
#[derive(Clone, Copy, Default)]
struct ValueUse {
    store_count: usize,
    /// Operations that returned the value and are not in the order yet.
    observer_count: usize,
    first_observer_end: Option<u64>,
    /// Whether any requirement names the value.
    is_named: bool,
    has_unapplied_store: bool,
}

/// Checks the operations of one key.
pub(crate) fn check_key(operations: &mut Vec<Operation>) -> Result<(), Violation> {
    operations.sort_unstable_by_key(|operation| operation.interval.start);
    let values = collect_value_uses(operations);
    for (index, operation) in operations.iter().enumerate() {
        match get_observed_value(operation).map(|value| values[&value]) {
            Some(ValueUse { store_count: 0, has_unapplied_store: true, .. }) => {
                return Err(describe(ViolationKind::NotAppliedButVisible, operations, index));
            }
            Some(ValueUse { store_count: 0, .. }) => {
                return Err(describe(ViolationKind::InventedValue, operations, index));
            }
            _ => {}
        }
    }
    operations.retain(|operation| operation.certainty != Certainty::NotApplied);
    let mut search = Search::new(operations, values.clone());
    let Err(mut kind) = search.run() else { return Ok(()) };
    let remove_return = |&operation| Operation { returned_at: u64::MAX, ..operation };
    let without_returns: Vec<_> = operations.iter().map(remove_return).collect();
    if kind == ViolationKind::NotLinearizable && Search::new(&without_returns, values).run().is_ok()
    {
        kind = ViolationKind::LateWrite;
    }
    Err(describe(kind, operations, search.furthest_blocked.1))
}

fn get_observed_value(operation: &Operation) -> Option<ValueId> {
    match (operation.requirement, operation.certainty) {
        (Requirement::Equals(value), Certainty::Happened) => Some(value),
        _ => None,
    }
}

fn collect_value_uses(operations: &[Operation]) -> FxHashMap<ValueId, ValueUse> {
    let mut values = FxHashMap::<ValueId, ValueUse>::default();
    for operation in operations {
        if let Effect::Store(value) = operation.effect {
            let usage = values.entry(value).or_default();
            match operation.certainty {
                Certainty::NotApplied => usage.has_unapplied_store = true,
                _ => usage.store_count += 1,
            }
        }
        if let Requirement::Equals(value)
        | Requirement::AbsentOrDiffers(value)
        | Requirement::PresentAndDiffers(value) = operation.requirement
        {
            let usage = values.entry(value).or_default();
            usage.is_named = true;
            if get_observed_value(operation).is_some() {
                let end = operation.interval.end;
                usage.observer_count += 1;
                usage.first_observer_end = Some(usage.first_observer_end.unwrap_or(end).min(end));
            }
        }
    }
    let is_increment = |it: &Operation| matches!(it.effect, Effect::Add(_));
    if operations.iter().any(|it| is_increment(it) && it.certainty != Certainty::NotApplied) {
        // Those can store any counter, and more than once.
        values.iter_mut().filter(|it| it.0.is_counter()).for_each(|it| it.1.store_count += 2);
    }
    values
}

/// Returns each write among the `operations` of one key that alone stores a value that was read, and the end
/// of the first such read.
pub(crate) fn list_observed_writes(operations: &[Operation]) -> Vec<(Operation, u64)> {
    let values = collect_value_uses(operations);
    let find_observation = |write: &Operation| match write.effect {
        Effect::Store(value) if write.certainty != Certainty::NotApplied => {
            let usage = values[&value];
            Some((*write, usage.first_observer_end.filter(|_| usage.store_count == 1)?))
        }
        _ => None,
    };
    operations.iter().filter_map(find_observation).collect()
}

/// Returns the start of each of those writes, by its value.
pub(crate) fn list_observed_starts(operations: &[Operation]) -> FxHashMap<ValueId, u64> {
    let writes = list_observed_writes(operations).into_iter();
    FxHashMap::from_iter(writes.filter_map(|(write, _)| match write.effect {
        Effect::Store(value) => Some((value, write.interval.start)),
        _ => None,
    }))
}

fn describe(kind: ViolationKind, operations: &[Operation], culprit: usize) -> Violation {
    let mut details = format!("no explanation for {}, among", operations[culprit]);
    let first = culprit.saturating_sub(CONTEXT_OPERATIONS);
    let is_write = |operation: &&Operation| operation.effect != Effect::None;
    let earlier_writes = operations[..first].iter().rev().filter(is_write).take(3);
    let neighbors = operations[first..].iter().take(culprit - first + CONTEXT_OPERATIONS);
    for operation in earlier_writes.collect::<Vec<_>>().into_iter().rev().chain(neighbors) {
        write!(details, "\n  {operation}").expect("a String accepts every write");
    }
    Violation { kind, details }
}

/// The removal of one operation from the pending set.
#[derive(Clone, Copy)]
struct Move {
    index: usize,
    /// Whether a write with an unknown outcome is taken to have never happened.
    is_skipped: bool,
}

/// A move on the current path, with what is needed to undo it.
struct Step {
    chosen: Move,
    /// The position of `chosen` among the moves of the previous state.
    alternative: usize,
    previous_state: State,
    previous_admitted_count: usize,
    /// The indexes of the writes that `chosen` removed from the pending set.
    superseded: Vec<usize>,
}

struct Search<'a> {
    /// In order of start time.
    operations: &'a [Operation],
    /// The latest time at which each operation can take effect.
    deadlines: Vec<u64>,
    values: FxHashMap<ValueId, ValueUse>,
    state: State,
    /// The operations before this index are pending or in the order.
    admitted_count: usize,
    /// Deadline and index.
    pending: BTreeSet<(u64, usize)>,
    /// The XOR of the hashes of the pending indexes.
    pending_hash: u128,
    /// The path length and the first pending operation at the deepest dead end.
    furthest_blocked: (usize, usize),
}

impl<'a> Search<'a> {
    fn new(operations: &'a [Operation], values: FxHashMap<ValueId, ValueUse>) -> Self {
        let get_deadline = |operation: &Operation| match operation.effect {
            Effect::Store(value) if values[&value].store_count == 1 => {
                let observed_at = values[&value].first_observer_end.unwrap_or(u64::MAX);
                observed_at.clamp(operation.interval.start, operation.interval.end)
            }
            _ => operation.interval.end,
        };
        Self {
            operations,
            deadlines: operations.iter().map(get_deadline).collect(),
            values,
            state: None,
            admitted_count: 0,
            pending: BTreeSet::new(),
            pending_hash: 0,
            furthest_blocked: (0, 0),
        }
    }

    fn run(&mut self) -> Result<(), ViolationKind> {
        let mut path = Vec::<Step>::with_capacity(self.operations.len());
        let mut failed = FxHashSet::default();
        let mut alternative = 0;
        self.admit_operations();
        for _ in 0..BASE_STEPS + STEPS_PER_OPERATION * self.operations.len() {
            let Some(&(_, first)) = self.pending.first() else { return Ok(()) };
            let position = (self.state, self.admitted_count, self.pending_hash);
            let chosen = if failed.contains(&position) { None } else { self.get_move(alternative) };
            if let Some(chosen) = chosen {
                path.push(self.apply(chosen, alternative));
                alternative = 0;
            } else {
                failed.insert(position);
                self.furthest_blocked = self.furthest_blocked.max((path.len(), first));
                let step = path.pop().ok_or(ViolationKind::NotLinearizable)?;
                self.undo(&step);
                alternative = step.alternative + 1;
            }
        }
        Err(ViolationKind::SearchExhausted)
    }

    fn iterate_pending(&self) -> impl Iterator<Item = (usize, &'a Operation)> {
        self.pending.iter().map(|&(_, index)| (index, &self.operations[index]))
    }

    /// Returns the pending writes that returned an unknown outcome before `write` began.
    fn iterate_superseded(
        &self,
        write: &Operation,
    ) -> impl Iterator<Item = (usize, &'a Operation)> {
        self.iterate_pending().filter(|(_, other)| other.returned_at < write.interval.start)
    }

    /// Returns the move at position `alternative` among those worth trying in this state.
    fn get_move(&self, alternative: usize) -> Option<Move> {
        let enabled =
            || self.iterate_pending().filter(|(_, next)| next.requirement.accepts(self.state));
        if let Some((index, _)) = enabled().find(|(_, next)| next.effect == Effect::None) {
            return (alternative == 0).then_some(Move { index, is_skipped: false });
        }
        let (first_index, first) = self.iterate_pending().next()?;
        let skip = (first.certainty == Certainty::Unknown && !self.is_observed(first))
            .then_some(Move { index: first_index, is_skipped: true });
        let remaining_observers = match self.state.and_then(|value| self.values.get(&value)) {
            Some(usage) if usage.store_count == 1 => usage.observer_count,
            _ => 0,
        };
        let mut tried_classes = Vec::new();
        let writes = enabled().filter(|&(index, write)| {
            let superseded_count = self.iterate_superseded(write).count();
            let class = (
                (write.requirement, self.get_effect_class(write), write.certainty),
                (superseded_count, superseded_count > 0 && write.origin == Origin::DeleteRange),
            );
            let is_preferred = |&(other_class, returned_at): &(_, u64)| {
                other_class == class && returned_at <= write.returned_at
            };
            let supersedes_observed = superseded_count > 0
                && write.is_write_in(self.state)
                && self.iterate_superseded(write).any(|(_, other)| self.is_observed(other));
            if remaining_observers > usize::from(get_observed_value(write).is_some())
                || supersedes_observed
                || tried_classes.iter().any(is_preferred)
            {
                return false;
            }
            tried_classes.push((class, write.returned_at));
            write.certainty == Certainty::Happened
                || index == first_index
                || matches!(write.effect, Effect::Add(_))
                || self.is_observed(write)
                || self.enables_another(write)
        });
        let writes = writes.map(|(index, _)| Move { index, is_skipped: false });
        skip.into_iter().chain(writes).nth(alternative)
    }

    /// Returns whether `write` alone stores a value that was read, so that it certainly happened.
    fn is_observed(&self, write: &Operation) -> bool {
        let Effect::Store(value) = write.effect else { return false };
        self.values[&value].store_count == 1 && self.values[&value].first_observer_end.is_some()
    }

    /// Returns the effect of `write`, or `None` for all values that no requirement names.
    fn get_effect_class(&self, write: &Operation) -> Option<Effect> {
        match write.effect {
            Effect::Store(value) if !self.values[&value].is_named && !value.is_counter() => None,
            effect => Some(effect),
        }
    }

    fn enables_another(&self, write: &Operation) -> bool {
        let next_state = write.effect.apply(self.state);
        self.iterate_pending().any(|(_, other)| {
            (other.requirement.accepts(next_state) && !other.requirement.accepts(self.state))
                || matches!(other.effect, Effect::Add(_))
                // A range delete that finds no key supersedes nothing.
                || (other.is_write_in(self.state)
                    && !other.is_write_in(next_state)
                    && self.iterate_superseded(other).next().is_some())
        })
    }

    fn apply(&mut self, chosen: Move, alternative: usize) -> Step {
        let operation = &self.operations[chosen.index];
        let mut superseded = Vec::new();
        if !chosen.is_skipped && operation.is_write_in(self.state) {
            superseded.extend(self.iterate_superseded(operation).map(|(index, _)| index));
        }
        superseded.iter().for_each(|&index| self.toggle_pending(index));
        let step = Step {
            chosen,
            alternative,
            previous_state: self.state,
            previous_admitted_count: self.admitted_count,
            superseded,
        };
        if !chosen.is_skipped {
            self.state = operation.effect.apply(self.state);
        }
        self.add_observers(chosen.index, -1);
        self.toggle_pending(chosen.index);
        self.admit_operations();
        step
    }

    fn undo(&mut self, step: &Step) {
        for index in step.previous_admitted_count..self.admitted_count {
            self.toggle_pending(index);
        }
        self.admitted_count = step.previous_admitted_count;
        self.toggle_pending(step.chosen.index);
        step.superseded.iter().for_each(|&index| self.toggle_pending(index));
        self.add_observers(step.chosen.index, 1);
        self.state = step.previous_state;
    }

    fn add_observers(&mut self, index: usize, change: isize) {
        let value = get_observed_value(&self.operations[index]);
        if let Some(usage) = value.and_then(|value| self.values.get_mut(&value)) {
            usage.observer_count = usage.observer_count.strict_add_signed(change);
        }
    }

    fn admit_operations(&mut self) {
        while let Some(next) = self.operations.get(self.admitted_count)
            && self.pending.first().is_none_or(|&(deadline, _)| next.interval.start <= deadline)
        {
            self.toggle_pending(self.admitted_count);
            self.admitted_count += 1;
        }
    }

    fn toggle_pending(&mut self, index: usize) {
        let element = (self.deadlines[index], index);
        if !self.pending.remove(&element) {
            self.pending.insert(element);
        }
        self.pending_hash ^= xxhash_rust::xxh3::xxh3_128(&index.to_le_bytes());
    }
}
