//! Linearizability of one key, by just-in-time linearization (Lowe, 2017): a sweep through time
//! that keeps every state in which the key can be. Two symmetries keep those states few: values that
//! no condition names are one value, and steps with the same effect are applied in one order.
//!
//! A write that takes effect *cancels* each pending step that had returned before that write began.
//!
//! A pending range delete is *hidden* once it could have taken effect unnoticed: while the key was
//! absent, or just before an unconditional write. It is optional from then on. A state that has kept
//! it *dominates* one that has applied it, and only undominated states stay.

use std::collections::HashSet;

use crate::encoding::{ABSENT, ValueId};
use crate::history::Condition;

const MAX_STATES: usize = 1 << 20;

/// An atomic effect on one key, at some instant from `start` to `end`.
#[derive(Clone, Copy, Debug)]
pub struct Step {
    /// The index of the operation in the history.
    pub operation_index: usize,
    pub start: u64,
    /// `u64::MAX` if the step may take effect at any later time.
    pub end: u64,
    /// What the value satisfies just before the step.
    pub condition: Condition,
    pub new_value: Option<ValueId>,
    /// Whether the step may also never take effect.
    pub is_optional: bool,
    /// When the server replied to an optional step. `u64::MAX` if it did not.
    pub returned: u64,
    /// Whether the step writes nothing if the key is absent, as a range delete does.
    pub skips_absent_key: bool,
}

/// A pending write.
struct PendingWrite<'a> {
    slot: usize,
    step: &'a Step,
    /// One bit for each slot that the write cancels.
    cancelled_slots: u128,
    /// The slot of a write with the same effect, which ends and returns no later. Any linearization
    /// can exchange the two to apply that one first.
    previous_slot: Option<usize>,
}

impl Step {
    fn has_same_effect(&self, other: &Self) -> bool {
        (self.condition, self.new_value, self.is_optional, self.is_range_delete())
            == (other.condition, other.new_value, other.is_optional, other.is_range_delete())
    }

    fn is_range_delete(&self) -> bool {
        self.skips_absent_key
            && (self.condition, self.new_value) == (Condition::Always, Some(ABSENT))
    }

    fn writes_over(&self, value: ValueId) -> bool {
        self.new_value.is_some() && !(self.skips_absent_key && value == ABSENT)
    }
}

pub enum Failure {
    /// No order of the steps so far explains this one.
    Contradiction(Step),
    /// The search exceeded its bounds.
    TooManyStates,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct State {
    value: ValueId,
    /// One bit for each slot whose step has taken effect or is cancelled.
    applied_slots: u128,
    /// One bit for each hidden range delete that is not in `applied_slots`.
    hidden_slots: u128,
}

impl State {
    fn has_applied(self, slot: usize) -> bool {
        self.applied_slots >> slot & 1 == 1
    }

    fn is_hidden(self, slot: usize) -> bool {
        self.hidden_slots >> slot & 1 == 1
    }

    /// Returns the state after `write`, which stores `value`.
    fn apply_write(self, write: &PendingWrite, value: ValueId, writes: &[PendingWrite]) -> Self {
        let cancelled_slots =
            if write.step.writes_over(self.value) { write.cancelled_slots } else { 0 };
        let mut hidden_slots = self.hidden_slots;
        if write.step.condition == Condition::Always {
            let earlier_slots = self.applied_slots | cancelled_slots;
            for delete in writes.iter().filter(|other| other.step.is_range_delete()) {
                let cancels_no_more = delete.cancelled_slots & !earlier_slots == 0;
                hidden_slots |= u128::from(cancels_no_more) << delete.slot;
            }
        }
        let applied_slots = self.applied_slots | 1 << write.slot | cancelled_slots;
        Self { value, applied_slots, hidden_slots }
    }

    /// Applies every pending read that can be applied, and hides the range deletes of an absent key.
    /// Neither excludes a linearization.
    fn apply_reads(mut self, pending: &[(usize, &Step)]) -> Self {
        for (slot, step) in pending {
            if step.new_value.is_none() && step.condition.accepts(self.value) {
                self.applied_slots |= 1 << slot;
            } else if self.value == ABSENT && step.is_range_delete() {
                self.hidden_slots |= 1 << slot;
            }
        }
        self.hidden_slots &= !self.applied_slots;
        self
    }
}

/// Checks that `steps` have a linearization on a key that starts absent.
pub fn check_steps(steps: &[Step]) -> Result<(), Failure> {
    let mut steps = merge_unnamed_values(steps);
    // Steps with equal ends then complete in the order in which they start.
    steps.sort_by_key(|step| step.start);
    let mut events = Vec::with_capacity(2 * steps.len());
    for (index, step) in steps.iter().enumerate() {
        events.push((step.start, false, index));
        if step.end != u64::MAX {
            events.push((step.end, true, index));
        }
    }
    events.sort_unstable();

    let mut states = vec![State { value: ABSENT, applied_slots: 0, hidden_slots: 0 }];
    // In the order of completion.
    let mut pending: Vec<(usize, &Step)> = Vec::new();
    let mut used_slots = 0_u128;
    let mut slots = vec![0; steps.len()];
    for (_, is_end, index) in events {
        let step = &steps[index];
        if is_end {
            let slot = slots[index];
            states = complete_step(states, &pending, slot, step)?;
            pending.retain(|&(other, _)| other != slot);
            used_slots &= !(1 << slot);
            states = remove_dominated(states, &pending);
        } else {
            let slot = used_slots.trailing_ones();
            used_slots |= 1_u128.checked_shl(slot).ok_or(Failure::TooManyStates)?;
            slots[index] = slot as usize;
            let entry = (slot as usize, step);
            pending.insert(pending.partition_point(|(_, other)| other.end <= step.end), entry);
            for state in &mut states {
                *state = state.apply_reads(&[entry]);
            }
        }
    }
    Ok(())
}

/// Replaces the stored values that no condition names by the first of them. No step can tell
/// them apart.
fn merge_unnamed_values(steps: &[Step]) -> Vec<Step> {
    let get_named_value = |step: &Step| match step.condition {
        Condition::Always => None,
        Condition::Equals(value) | Condition::Differs(value) => Some(value),
    };
    let named: HashSet<_> = steps.iter().filter_map(get_named_value).chain([ABSENT]).collect();
    let mut first_unnamed = None;
    let mut merge_value =
        |value| if named.contains(&value) { value } else { *first_unnamed.get_or_insert(value) };
    let merge_step =
        |&step: &Step| Step { new_value: step.new_value.map(&mut merge_value), ..step };
    steps.iter().map(merge_step).collect()
}

fn list_writes<'a>(pending: &[(usize, &'a Step)]) -> Vec<PendingWrite<'a>> {
    let mut writes = Vec::<PendingWrite>::new();
    for &(slot, step) in pending.iter().filter(|(_, step)| step.new_value.is_some()) {
        let cancelled = pending.iter().filter(|(_, other)| other.returned < step.start);
        let cancelled_slots = cancelled.map(|(slot, _)| 1 << slot).sum();
        let previous = writes.iter().rfind(|other| {
            other.step.has_same_effect(step)
                && other.step.returned <= step.returned
                && other.cancelled_slots == cancelled_slots
                && (cancelled_slots == 0 || other.step.skips_absent_key == step.skips_absent_key)
        });
        let previous_slot = previous.map(|other| other.slot);
        writes.push(PendingWrite { slot, step, cancelled_slots, previous_slot });
    }
    writes
}

/// Returns the states that follow from `states` once `step`, in `slot`, is no longer pending.
fn complete_step(
    mut states: Vec<State>,
    pending: &[(usize, &Step)],
    slot: usize,
    step: &Step,
) -> Result<Vec<State>, Failure> {
    let may_skip = |state: &State| step.is_optional || state.is_hidden(slot);
    let mut results: Vec<_> = states.iter().copied().filter(may_skip).collect();
    let (writes, mut visited) = (list_writes(pending), HashSet::new());
    while let Some(state) = states.pop() {
        if state.has_applied(slot) {
            results.push(state);
            continue;
        }
        if state.value == ABSENT && state.is_hidden(slot) {
            results.push(state);
        }
        for write in &writes {
            if let Some(value) = write.step.new_value
                && !state.has_applied(write.slot)
                && write.previous_slot.is_none_or(|previous| state.has_applied(previous))
                && write.step.condition.accepts(state.value)
                && !(state.value == ABSENT && write.step.is_range_delete())
            {
                let next = state.apply_write(write, value, &writes).apply_reads(pending);
                if visited.insert(next) {
                    states.push(next);
                }
            }
        }
        if visited.len() > MAX_STATES {
            return Err(Failure::TooManyStates);
        }
    }
    for state in &mut results {
        state.applied_slots &= !(1 << slot);
        state.hidden_slots &= !(1 << slot);
    }
    results.sort_unstable();
    results.dedup();
    if results.is_empty() { Err(Failure::Contradiction(*step)) } else { Ok(results) }
}

/// Removes each state for which another has the same value, no further step that must take effect,
/// and every write that still can.
fn remove_dominated(mut states: Vec<State>, pending: &[(usize, &Step)]) -> Vec<State> {
    if states.len() == 1 {
        return states;
    }
    let select_slots = |is_selected: fn(&Step) -> bool| -> u128 {
        pending.iter().filter(|(_, step)| is_selected(step)).map(|(slot, _)| 1 << slot).sum()
    };
    let required = select_slots(|step| !step.is_optional);
    let writes = select_slots(|step| step.new_value.is_some());
    let fixed = required & writes & !select_slots(Step::is_range_delete);
    // A state dominates another of its group if each of its masks is a subset.
    let get_group = |state: &State| (state.value, state.applied_slots & fixed);
    let get_masks = |state: &State| {
        [required & !(state.applied_slots | state.hidden_slots), writes & state.applied_slots]
    };
    states.sort_by_cached_key(|state| (get_group(state), get_masks(state)));
    let mut kept = Vec::new();
    for group in states.chunk_by(|state, other| get_group(state) == get_group(other)) {
        let start = kept.len();
        for state in group {
            let [due, used] = get_masks(state);
            let dominates = |[other_due, other_used]: [u128; 2]| {
                other_due & !due == 0 && other_used & !used == 0
            };
            if !kept[start..].iter().map(get_masks).any(dominates) {
                kept.push(*state);
            }
        }
    }
    kept
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;

    /// Returns whether some order of `steps` is a linearization from `value`, by trying all of them.
    /// `write_start` is the latest start of the writes that have taken effect.
    fn search_exhaustively(steps: &[Step], value: ValueId, write_start: u64) -> bool {
        let first_end = steps.iter().map(|step| step.end).min();
        let try_first = |(index, step): (usize, &Step)| {
            let rest = [&steps[..index], &steps[index + 1..]].concat();
            let can_apply = Some(step.start) <= first_end
                && step.condition.accepts(value)
                && write_start <= step.returned;
            let next_start =
                if step.writes_over(value) { write_start.max(step.start) } else { write_start };
            let can_skip = step.is_optional && Some(step.end) == first_end;
            (can_apply && search_exhaustively(&rest, step.new_value.unwrap_or(value), next_start))
                || (can_skip && search_exhaustively(&rest, value, write_start))
        };
        steps.is_empty() || steps.iter().enumerate().any(try_first)
    }

    /// Returns up to 9 steps that have a linearization, with many equal times and effects.
    fn generate_valid_steps(random: &mut Rng) -> Vec<Step> {
        let (mut value, max_overlap) = (ABSENT, random.u64(..8));
        let range_delete_share = random.u8(..3);
        let generate_step = |operation_index| {
            let time = 10 + operation_index as u64;
            let is_range_delete = random.u8(..4) < range_delete_share;
            let new_value = [Some(ABSENT), None, Some(random.u64(1..3)), Some(time)]
                [if is_range_delete { 0 } else { random.usize(..4) }];
            let other = if value == ABSENT { 1 } else { ABSENT };
            let condition = match random.u8(..if new_value.is_some() { 5 } else { 2 }) {
                _ if is_range_delete => Condition::Always,
                0 => Condition::Equals(value),
                1 => Condition::Differs(other),
                _ => Condition::Always,
            };
            let is_optional = new_value.is_some() && random.u8(..3) == 0;
            if !is_optional || random.bool() {
                value = new_value.unwrap_or(value);
            }
            let start = time - random.u64(..=max_overlap);
            let end = if is_optional && random.bool() {
                u64::MAX
            } else {
                time + random.u64(..=max_overlap)
            };
            let returned = if is_optional && random.bool() { time } else { u64::MAX };
            let skips_absent_key = new_value == Some(ABSENT) && (is_range_delete || random.bool());
            Step {
                operation_index,
                start,
                end,
                condition,
                new_value,
                is_optional,
                returned,
                skips_absent_key,
            }
        };
        let mut steps: Vec<_> = (0..9).map(generate_step).collect();
        steps.truncate(random.usize(2..=9));
        random.shuffle(&mut steps);
        steps
    }

    /// Changes the condition, the value or the time of one step, which may leave no linearization.
    fn corrupt_step(steps: &mut [Step], random: &mut Rng) {
        let value = steps[random.usize(..steps.len())].new_value.unwrap_or(ABSENT);
        let step = &mut steps[random.usize(..steps.len())];
        match random.u8(..4) {
            _ if step.is_optional && random.bool() => {
                step.start = random.u64(..=step.start);
                step.returned = step.start + random.u64(..3);
            }
            0 => step.condition = Condition::Equals(value),
            1 => step.condition = Condition::Differs(value),
            2 if step.returned == u64::MAX => step.new_value = step.new_value.xor(Some(value)),
            _ => step.end = step.start,
        }
    }

    #[test]
    fn the_search_agrees_with_an_exhaustive_one() {
        let mut invalid_count = 0;
        for seed in 0..100_000 {
            let mut random = Rng::with_seed(seed);
            let mut steps = generate_valid_steps(&mut random);
            assert!(check_steps(&steps).is_ok(), "{steps:#?}");
            (0..random.u8(1..4)).for_each(|_| corrupt_step(&mut steps, &mut random));
            let is_valid = search_exhaustively(&steps, ABSENT, 0);
            assert_eq!(check_steps(&steps).is_ok(), is_valid, "{steps:#?}");
            invalid_count += u32::from(!is_valid);
        }
        assert!(invalid_count > 15_000, "{invalid_count}");
    }

    /// Returns `depth` range deletes with nested intervals. Each begins before a write and a read of
    /// its own value, and may take effect just before that write.
    fn create_nested_deletes(depth: u64) -> Vec<Step> {
        let create_level = |level: u64| {
            let (start, value) = (10 * level, 1 + level);
            [
                create_step(start, 10_000 - start, Condition::Always, Some(ABSENT)),
                create_step(start + 1, start + 2, Condition::Always, Some(value)),
                create_step(start + 3, start + 4, Condition::Equals(value), None),
            ]
        };
        (0..depth).flat_map(create_level).collect()
    }

    fn create_step(start: u64, end: u64, condition: Condition, new_value: Option<ValueId>) -> Step {
        Step {
            operation_index: 0,
            start,
            end,
            condition,
            new_value,
            is_optional: false,
            returned: u64::MAX,
            skips_absent_key: new_value == Some(ABSENT),
        }
    }

    #[test]
    fn nested_range_deletes_excuse_one_lost_write_each_and_no_stale_value() {
        const DEPTH: u64 = 100;
        let check_reads = |read_count, value| {
            let mut steps = create_nested_deletes(DEPTH);
            for start in (2000..).step_by(10).take(read_count) {
                steps.push(create_step(start, start + 1, Condition::Always, Some(start)));
                steps.push(create_step(start + 2, start + 3, Condition::Equals(value), None));
            }
            check_steps(&steps)
        };
        assert!(check_reads(DEPTH as usize, ABSENT).is_ok());
        let lost_write = check_reads(DEPTH as usize + 1, ABSENT);
        assert!(matches!(lost_write, Err(Failure::Contradiction(step)) if step.start == 3002));
        let stale_value = check_reads(1, DEPTH);
        assert!(matches!(stale_value, Err(Failure::Contradiction(step)) if step.start == 2002));
    }

    #[test]
    fn a_hundred_concurrent_writes_stay_within_max_states() {
        for skips_absent_key in [false, true] {
            let create_write = |index: u64| {
                let value = if index.is_multiple_of(2) { ABSENT } else { index };
                let step = create_step(index, 1000 + index, Condition::Always, Some(value));
                Step { skips_absent_key: skips_absent_key && value == ABSENT, ..step }
            };
            assert!(check_steps(&(0..100).map(create_write).collect::<Vec<_>>()).is_ok());
        }
    }
}
