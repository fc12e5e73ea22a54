//! An exhaustive model of three keys, with two attempts by single writes and two writers that settle what they meet.
//!
//! The first attempt has all keys, and the second has the upper two. Their stages have any size, and they withdraw and
//! correct intents. The first can be cancelled while steps are in flight. Every read is a step of its own, so the
//! write that carries its value can be delayed for any time.

use rustc_hash::FxHashSet;

const KEY_COUNT: usize = 3;
/// The key of both writers.
const LAST_KEY: usize = KEY_COUNT - 1;

/// One bit for each attempt and each writer that it includes.
type Value = u8;
/// The index of an attempt, which is also its anchor.
type Id = u8;

/// The rules of the protocol that a test can remove.
#[derive(Clone, Copy)]
struct Model {
    /// A step that restores a previous value requires that the envelope has it.
    compares_previous: bool,
    /// An owner reads its anchor after a withdrawal, and stops if it has been aborted.
    confirms_pending: bool,
    /// A cancelled owner writes to its anchor before it reads it.
    locks_anchor: bool,
}

const PROTOCOL: Model =
    Model { compares_previous: true, confirms_pending: true, locks_anchor: true };

#[derive(Debug, PartialEq)]
enum Violation {
    /// A key does not have the value of the writes that have taken effect.
    WrongValue,
    /// An owner has ended, and its anchor has its pending envelope.
    OrphanedAnchor,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stored {
    Plain(Value),
    Pending(Id, Value),
    Record(Id, Value),
    Intent { id: Id, previous: Value, new: Value },
}

/// What an owner knows of one of its keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum KeyState {
    Unwrapped,
    Preparing,
    Wrapped(Value),
    Withdrawing(Value),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum OwnerStep {
    StartStage,
    FinishStage,
    ConfirmPending,
    Correct(u8),
    Commit,
    Settle(u8),
    LockAnchor,
    ReadAnchor,
    Abort(Value),
    Done,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Owner {
    step: OwnerStep,
    keys: [KeyState; KEY_COUNT],
}

/// The removal of the envelope of attempt `id` from `key`. With a `record`, that value of the anchor follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Removal {
    key: u8,
    id: Id,
    is_committed: bool,
    record: Option<Value>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum WriterStep {
    Write,
    Read(u8),
    ReadDecision(u8, Id),
    ReadIntent(Removal),
    Remove(Removal, Value),
    Done,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State {
    stored: [Stored; KEY_COUNT],
    /// The values after the writes that have taken effect.
    expected: [Value; KEY_COUNT],
    owners: [Owner; 2],
    writers: [WriterStep; 2],
}

impl State {
    fn is_pending(&self, id: Id) -> bool {
        matches!(self.stored[usize::from(id)], Stored::Pending(other, _) if other == id)
    }

    fn is_committed(&self, id: Id) -> bool {
        matches!(self.stored[usize::from(id)], Stored::Record(other, _) if other == id)
    }

    /// Returns the value of `key` that a snapshot would show.
    fn resolve_value(&self, key: usize) -> Value {
        match self.stored[key] {
            Stored::Intent { id, new, .. } if self.is_committed(id) => new,
            Stored::Intent { previous, .. } => previous,
            Stored::Plain(value) | Stored::Pending(_, value) | Stored::Record(_, value) => value,
        }
    }

    /// Returns the previous value in the pending envelope or the intent of attempt `id` on `key`.
    fn find_previous(&self, key: usize, id: Id) -> Option<Value> {
        match self.stored[key] {
            Stored::Pending(other, previous) | Stored::Intent { id: other, previous, .. } => {
                (other == id).then_some(previous)
            }
            _ => None,
        }
    }

    /// Runs the step that stores the committed `value` in place of an intent, or of the record on the anchor.
    fn settle_value(&mut self, key: usize, id: Id, value: Value) {
        let is_anchor = key == usize::from(id);
        if if is_anchor { self.is_committed(id) } else { self.find_previous(key, id).is_some() } {
            self.stored[key] = Stored::Plain(value);
        }
    }
}

impl Model {
    /// Runs the step that stores the previous `value` in place of an envelope of attempt `id`.
    fn restore_value(self, state: &mut State, key: usize, id: Id, value: Value) {
        if state.find_previous(key, id).is_some_and(|it| it == value || !self.compares_previous) {
            state.stored[key] = Stored::Plain(value);
        }
    }

    /// Lets the step of attempt `id` that is in flight to `key` take effect. Its owner may have been cancelled.
    fn deliver_step(self, mut state: State, id: Id, key: usize) -> Option<State> {
        let key_state = match (state.owners[usize::from(id)].keys[key], state.stored[key]) {
            (KeyState::Preparing, Stored::Plain(previous)) => {
                state.stored[key] = match key == usize::from(id) {
                    true => Stored::Pending(id, previous),
                    // The prediction is right for an empty value.
                    false => Stored::Intent { id, previous, new: 1 << id },
                };
                KeyState::Wrapped(previous)
            }
            (KeyState::Preparing, _) => KeyState::Unwrapped,
            (KeyState::Withdrawing(previous), _) => {
                self.restore_value(&mut state, key, id, previous);
                KeyState::Unwrapped
            }
            _ => return None,
        };
        state.owners[usize::from(id)].keys[key] = key_state;
        Some(state)
    }

    /// Advances the owner of attempt `id`. A new stage ends with `last_key`.
    fn advance_owner(self, mut state: State, id: Id, last_key: usize) -> Option<State> {
        use OwnerStep::*;
        let anchor = usize::from(id);
        let Owner { step, mut keys } = state.owners[anchor];
        let get_new_value = |key_state| match key_state {
            KeyState::Wrapped(previous) => Some(previous | 1 << id),
            _ => None,
        };
        let next_key = (anchor..KEY_COUNT).find(|&key| get_new_value(keys[key]).is_none());
        let is_idle =
            !keys.iter().any(|it| matches!(it, KeyState::Preparing | KeyState::Withdrawing(_)));
        let step = match (step, next_key) {
            (StartStage | FinishStage | ConfirmPending, _) if !is_idle => return None,
            (StartStage, None) => Correct(id + 1),
            (StartStage, Some(key)) => {
                (last_key == key || (last_key > key && key != anchor)).then_some(())?;
                keys[key..=last_key].fill(KeyState::Preparing);
                FinishStage
            }
            (FinishStage, _) => {
                let mut step = StartStage;
                for key_state in &mut keys[next_key.unwrap_or(KEY_COUNT)..] {
                    if let KeyState::Wrapped(previous) = *key_state {
                        (*key_state, step) = (KeyState::Withdrawing(previous), ConfirmPending);
                    }
                }
                step
            }
            (ConfirmPending, _) if state.is_pending(id) || !self.confirms_pending => StartStage,
            (Correct(key), _) if usize::from(key) == KEY_COUNT => Commit,
            (Correct(key), _) if let Some(previous) = state.find_previous(key.into(), id) => {
                let new = get_new_value(keys[usize::from(key)])?;
                state.stored[usize::from(key)] = Stored::Intent { id, previous, new };
                Correct(key + 1)
            }
            (Commit, _) if state.is_pending(id) => {
                state.stored[anchor] = Stored::Record(id, get_new_value(keys[anchor])?);
                state.expected[anchor..].iter_mut().for_each(|value| *value |= 1 << id);
                Settle(LAST_KEY as u8)
            }
            (Settle(key), _) => {
                state.settle_value(key.into(), id, get_new_value(keys[usize::from(key)])?);
                if key == id { Done } else { Settle(key - 1) }
            }
            (LockAnchor, _) => {
                // The step in flight has taken effect, or never does.
                keys[anchor] = KeyState::Unwrapped;
                ReadAnchor
            }
            (ReadAnchor, _) => state.find_previous(anchor, id).map_or(Done, Abort),
            (Abort(previous), _) => {
                self.restore_value(&mut state, anchor, id, previous);
                Done
            }
            (ConfirmPending | Correct(_) | Commit, _) => Done,
            (Done, _) => return None,
        };
        state.owners[anchor] = Owner { step, keys };
        Some(state)
    }

    /// Cancels the first attempt. Its steps stay in flight.
    fn cancel_attempt(self, mut state: State) -> Option<State> {
        use OwnerStep::*;
        let owner = &mut state.owners[0];
        matches!(owner.step, FinishStage | ConfirmPending | Correct(_) | Commit).then_some(())?;
        let is_in_flight = owner.keys[0] == KeyState::Preparing;
        owner.step = if is_in_flight && self.locks_anchor { LockAnchor } else { ReadAnchor };
        Some(state)
    }

    fn advance_writer(self, mut state: State, index: usize) -> Option<State> {
        use WriterStep::*;
        let create_removal =
            |key, id, is_committed| Removal { key, id, is_committed, record: None };
        let continue_removal = |removal: Removal| match removal.record {
            Some(_) if removal.key > removal.id + 1 => {
                ReadIntent(Removal { key: removal.key - 1, ..removal })
            }
            Some(value) => Remove(create_removal(removal.id, removal.id, true), value),
            None => Write,
        };
        state.writers[index] = match state.writers[index] {
            Write if let Stored::Plain(value) = state.stored[LAST_KEY] => {
                state.stored[LAST_KEY] = Stored::Plain(value | 4 << index);
                state.expected[LAST_KEY] |= 4 << index;
                Done
            }
            Write => Read(LAST_KEY as u8),
            Read(key) => match state.stored[usize::from(key)] {
                Stored::Plain(_) => Write,
                Stored::Pending(id, previous) => Remove(create_removal(key, id, false), previous),
                Stored::Record(id, value) => {
                    let removal = create_removal(LAST_KEY as u8, id, true);
                    ReadIntent(Removal { record: Some(value), ..removal })
                }
                Stored::Intent { id, .. } => ReadDecision(key, id),
            },
            ReadDecision(_, id) if state.is_pending(id) => Read(id),
            ReadDecision(key, id) => ReadIntent(create_removal(key, id, state.is_committed(id))),
            ReadIntent(removal) => match state.stored[usize::from(removal.key)] {
                Stored::Intent { id, previous, new } if id == removal.id => {
                    Remove(removal, if removal.is_committed { new } else { previous })
                }
                _ => continue_removal(removal),
            },
            Remove(removal @ Removal { key, id, .. }, value) => {
                match removal.is_committed {
                    true => state.settle_value(key.into(), id, value),
                    false => self.restore_value(&mut state, key.into(), id, value),
                }
                continue_removal(removal)
            }
            Done => return None,
        };
        Some(state)
    }

    /// Returns the number of reachable states, or else the violation in one of them.
    fn explore_states(self) -> Result<usize, Violation> {
        let owner = Owner { step: OwnerStep::StartStage, keys: [KeyState::Unwrapped; KEY_COUNT] };
        let initial = State {
            stored: [Stored::Plain(0); KEY_COUNT],
            expected: [0; KEY_COUNT],
            owners: [owner; 2],
            writers: [WriterStep::Write; 2],
        };
        let (mut visited, mut stack) = (FxHashSet::from_iter([initial]), vec![initial]);
        let mut can_finish = false;
        while let Some(state) = stack.pop() {
            if std::array::from_fn(|key| state.resolve_value(key)) != state.expected {
                return Err(Violation::WrongValue);
            } else if state.owners[0].step == OwnerStep::Done && state.is_pending(0) {
                return Err(Violation::OrphanedAnchor);
            }
            can_finish |= state.expected[LAST_KEY] == 0b1111;
            let pairs = (0..2).flat_map(|id| (0..KEY_COUNT).map(move |key| (id, key)));
            let owner_steps = pairs.flat_map(|(id, key)| {
                [self.deliver_step(state, id, key), self.advance_owner(state, id, key)]
            });
            let writer_steps = (0..2).map(|index| self.advance_writer(state, index));
            let successors = owner_steps.chain(writer_steps).chain([self.cancel_attempt(state)]);
            stack.extend(successors.flatten().filter(|&next| visited.insert(next)));
        }
        assert!(can_finish, "no execution applies every write");
        Ok(visited.len())
    }
}

#[test]
fn no_execution_loses_a_write_or_orphans_an_anchor() {
    println!("{} states", PROTOCOL.explore_states().unwrap());
}

/// During a rolling upgrade, the owner or else the settler and the holder can be of an earlier release.
#[test]
fn either_rule_against_stale_removals_suffices() {
    Model { compares_previous: false, ..PROTOCOL }.explore_states().unwrap();
    Model { confirms_pending: false, ..PROTOCOL }.explore_states().unwrap();
}

#[test]
fn the_model_finds_a_stale_removal_and_an_orphaned_anchor() {
    let model = Model { compares_previous: false, confirms_pending: false, ..PROTOCOL };
    assert_eq!(model.explore_states(), Err(Violation::WrongValue));
    let model = Model { locks_anchor: false, ..PROTOCOL };
    assert_eq!(model.explore_states(), Err(Violation::OrphanedAnchor));
}
