//! Linearizability of one key, by just-in-time linearization (Lowe, 2017): a sweep through time
//! that keeps every state in which the key can be.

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
    /// One bit for each slot whose step has taken effect.
    applied_slots: u128,
}

impl State {
    fn has_applied(self, slot: usize) -> bool {
        self.applied_slots >> slot & 1 == 1
    }

    /// Applies every pending read that can be applied, which never excludes a linearization.
    fn apply_reads(mut self, pending: &[(usize, &Step)]) -> Self {
        for (slot, step) in pending {
            if step.new_value.is_none() && step.condition.accepts(self.value) {
                self.applied_slots |= 1 << slot;
            }
        }
        self
    }
}

/// Checks that `steps` have a linearization on a key that starts absent.
pub fn check_steps(steps: &[Step]) -> Result<(), Failure> {
    let mut events = Vec::with_capacity(2 * steps.len());
    for (index, step) in steps.iter().enumerate() {
        events.push((step.start, false, index));
        if step.end != u64::MAX {
            events.push((step.end, true, index));
        }
    }
    events.sort_unstable();

    let mut states = vec![State { value: ABSENT, applied_slots: 0 }];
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
        } else {
            let slot = used_slots.trailing_ones();
            used_slots |= 1_u128.checked_shl(slot).ok_or(Failure::TooManyStates)?;
            slots[index] = slot as usize;
            let entry = (slot as usize, step);
            pending.push(entry);
            for state in &mut states {
                *state = state.apply_reads(&[entry]);
            }
        }
    }
    Ok(())
}

/// Returns the states that follow from `states` once `step`, in `slot`, is no longer pending.
fn complete_step(
    mut states: Vec<State>,
    pending: &[(usize, &Step)],
    slot: usize,
    step: &Step,
) -> Result<Vec<State>, Failure> {
    let mut results = if step.is_optional { states.clone() } else { Vec::new() };
    let mut visited = HashSet::new();
    while let Some(state) = states.pop() {
        if state.has_applied(slot) {
            results.push(state);
            continue;
        }
        for &(other_slot, other) in pending {
            if let Some(value) = other.new_value
                && !state.has_applied(other_slot)
                && other.condition.accepts(state.value)
            {
                let applied_slots = state.applied_slots | 1 << other_slot;
                let next = State { value, applied_slots }.apply_reads(pending);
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
    }
    results.sort_unstable();
    results.dedup();
    if results.is_empty() { Err(Failure::Contradiction(*step)) } else { Ok(results) }
}
