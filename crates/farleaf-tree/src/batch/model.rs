//! An exhaustive model of two keys in two leaves, with a direct attempt, an attempt by single writes, two writers
//! that settle what they meet, and a reader.
//!
//! A single write is one step under the lock of its leaf. A commit of the direct attempt is two steps, between which
//! its lease can end and a primary can be lost. Any actor may stop for good, since none has to be scheduled.
//! A leaf can also lose either replica and get no new one. It then takes no write until a server is added or a recovery
//! uses the former replica, so either of its versions can remain.
//! [`stages`] has the model of withdrawals, cancellations and delayed removals.

mod stages;

use rustc_hash::FxHashSet;

/// One bit for each write that it includes.
type Value = u8;

#[derive(Clone, Copy, PartialEq)]
enum Bug {
    /// A writer aborts the intent of a direct attempt without taking the lock of its anchor.
    SkipAnchorLock,
    /// It takes that lock, but does not read the anchor again.
    SkipSecondDecision,
    /// A key that the direct attempt only reads gets no intent.
    OmitReadIntent,
    /// The direct attempt unlocks its anchor while it writes the intent.
    UnlockAnchorEarly,
    /// A reader trusts the intent that it has seen before the anchor.
    SkipSecondRead,
    /// A writer aborts an intent whose anchor has no backup, although the leaf of that anchor is locked or marked.
    IgnoreLockWord,
    /// The attempt by single writes continues after its anchor has been without a backup.
    OutlastEpoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Id {
    Direct,
    Steps,
}

/// Each has the id of its attempt. The anchor of an intent is the other key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stored {
    Plain(Value),
    Pending(Id, Value),
    Record(Id, Value),
    Intent { id: Id, previous: Value, new: Value },
}

impl Stored {
    fn get_value(self, is_committed: bool) -> Value {
        match self {
            Self::Intent { new, .. } if is_committed => new,
            Self::Intent { previous, .. } => previous,
            Self::Plain(value) | Self::Pending(_, value) | Self::Record(_, value) => value,
        }
    }

    fn has_intent(self, expected: Id) -> bool {
        matches!(self, Self::Intent { id, .. } if id == expected)
    }

    fn has_record(self, expected: Id) -> bool {
        matches!(self, Self::Record(id, _) if id == expected)
    }

    fn is_pending(self, expected: Id) -> bool {
        matches!(self, Self::Pending(id, _) if id == expected)
    }
}

/// What a writer does next. Each names a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum WriterStep {
    Write,
    Read(usize),
    ReadDecision {
        key: usize,
        id: Id,
        has_locked_anchor: bool,
    },
    LockAnchor {
        key: usize,
        id: Id,
    },
    Abort {
        key: usize,
        id: Id,
    },
    /// The anchor has had no backup, and neither a lock nor a mark.
    ReadLastDecision {
        key: usize,
        id: Id,
    },
    /// With `has_record`, the record of the anchor is removed afterwards.
    RemoveIntent {
        key: usize,
        id: Id,
        is_committed: bool,
        has_record: bool,
    },
    RemoveRecord {
        key: usize,
        id: Id,
    },
    Done,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum ReaderStep {
    Read,
    ReadDecision(Stored),
    ReadAgain { id: Id, is_committed: bool },
    Done,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State {
    primaries: [Stored; 2],
    backups: [Stored; 2],
    /// Whether the direct attempt has the lock of each leaf, or an interrupted commit has left a lock or a mark.
    is_locked: [bool; 2],
    /// The key whose leaf has one replica. The other of its two versions is that of the former member.
    unwritable_key: Option<usize>,
    is_revoked: bool,
    direct_step: usize,
    /// The values that each attempt has evaluated its batch on, by its id.
    previous: [[Value; 2]; 2],
    owner_step: usize,
    /// Each writes the key with its index.
    writers: [WriterStep; 2],
    reader: ReaderStep,
    /// The values after the writes that have taken effect, in a serial order.
    expected: [Value; 2],
    /// One bit for each expected value of the key of the reader since its start.
    readable_mask: u16,
    has_violation: bool,
}

#[derive(Clone, Copy)]
struct Model {
    direct_anchor: usize,
    /// Whether the direct attempt changes its other key, or only reads it.
    changes_both: bool,
    bug: Option<Bug>,
}

/// The key of the reader, which has the intent of the attempt by single writes.
const READ_KEY: usize = 1;
/// The key of each step of the attempt by single writes.
const OWNER_KEYS: [usize; 5] = [0, 1, 0, 1, 0];
const DIRECT_BIT: Value = 1;
const STEPS_BIT: Value = 2;
const WRITER_BIT: Value = 4;

impl State {
    /// Takes the lock of `key` for one write, unless the direct attempt has it and is live.
    fn take_lock(&mut self, key: usize) -> Option<Stored> {
        (!self.is_locked[key] || self.is_revoked).then_some(())?;
        (self.unwritable_key != Some(key)).then_some(())?;
        (self.is_locked[key], self.backups[key]) = (false, self.primaries[key]);
        Some(self.primaries[key])
    }

    fn store_value(&mut self, key: usize, stored: Stored) {
        (self.primaries[key], self.backups[key]) = (stored, stored);
    }

    /// Lets attempt `id` take effect, which adds `bits` to the keys.
    fn commit_attempt(&mut self, id: Id, bits: [Value; 2]) {
        self.has_violation |= self.previous[id as usize] != self.expected;
        self.expected = [0, 1].map(|key| self.expected[key] | bits[key]);
    }

    /// Returns the value of `key` that a snapshot would show.
    fn resolve_value(&self, key: usize) -> Value {
        let stored = self.primaries[key];
        let is_committed = |id| stored.has_intent(id) && self.primaries[1 - key].has_record(id);
        stored.get_value(is_committed(Id::Direct) || is_committed(Id::Steps))
    }
}

impl Model {
    fn list_direct_bits(self) -> [Value; 2] {
        [0, 1].map(|key| DIRECT_BIT * u8::from(self.changes_both || key == self.direct_anchor))
    }

    /// Returns the commits of the direct attempt. The second decides it.
    fn list_commits(self, state: &State) -> [(usize, Stored); 4] {
        let (anchor, other, id) = (self.direct_anchor, 1 - self.direct_anchor, Id::Direct);
        let previous = state.previous[id as usize];
        let new = [0, 1].map(|key| previous[key] | self.list_direct_bits()[key]);
        let intent = match !self.changes_both && self.bug == Some(Bug::OmitReadIntent) {
            true => Stored::Plain(previous[other]),
            false => Stored::Intent { id, previous: previous[other], new: new[other] },
        };
        let value = Stored::Plain(new[anchor]);
        let record = if self.changes_both { Stored::Record(id, new[anchor]) } else { value };
        [(other, intent), (anchor, record), (other, Stored::Plain(new[other])), (anchor, value)]
    }

    /// Copies the backup of `key` to its primary, as a publication and a promotion do.
    fn publish_backup(self, state: &mut State, key: usize) {
        let is_decisive = state.direct_step == 4 && key == self.direct_anchor;
        if state.backups[key].has_record(Id::Steps) && state.primaries[key].is_pending(Id::Steps) {
            state.commit_attempt(Id::Steps, [STEPS_BIT; 2]);
        } else if is_decisive && state.backups[key] != state.primaries[key] {
            state.commit_attempt(Id::Direct, self.list_direct_bits());
        }
        state.primaries[key] = state.backups[key];
    }

    fn advance_direct(self, mut state: State) -> Option<State> {
        (!state.is_revoked && state.direct_step < 9).then_some(())?;
        if state.direct_step == 0 {
            let [Stored::Plain(first), Stored::Plain(second)] = state.primaries else {
                return None;
            };
            (state.is_locked, state.previous[Id::Direct as usize]) = ([true; 2], [first, second]);
            state.is_locked[self.direct_anchor] = self.bug != Some(Bug::UnlockAnchorEarly);
        } else {
            let index = (state.direct_step - 1) / 2;
            let (key, stored) = self.list_commits(&state)[index];
            if state.direct_step % 2 == 1 {
                (state.is_locked[key], state.backups[key]) = (true, stored);
            } else {
                self.publish_backup(&mut state, key);
                state.is_locked[key] = index < 2;
            }
        }
        state.direct_step += 1;
        Some(state)
    }

    /// Ends the direct attempt between two commits. What its owner then settles, a writer can settle too.
    fn interrupt_direct(self, state: State) -> Option<State> {
        (!state.is_revoked && state.direct_step % 2 == 1).then_some(())?;
        Some(State { is_locked: [false; 2], is_revoked: true, ..state })
    }

    /// A new epoch ends every lease. The writers and the other owner stand for any later ones.
    fn lose_primary(self, mut state: State, key: usize) -> Option<State> {
        self.publish_backup(&mut state, key);
        (state.is_locked[key], state.is_revoked) = (false, true);
        state.unwritable_key.take_if(|it| *it == key);
        Some(state)
    }

    /// Leaves the leaf of `key` with one replica. The new epoch ends both attempts, unless the one by single writes has
    /// not begun. If that one `is_committing`, only the backup has its record.
    fn lose_replica(self, mut state: State, key: usize, is_committing: bool) -> Option<State> {
        state.unwritable_key.is_none().then_some(())?;
        if is_committing {
            (key == 0 && state.owner_step == 2).then_some(())?;
            let stored = state.take_lock(key).filter(|it| it.is_pending(Id::Steps))?;
            state.backups[key] = Stored::Record(Id::Steps, stored.get_value(true) | STEPS_BIT);
            state.is_locked[key] = true;
        }
        if state.owner_step > 0 && (is_committing || self.bug != Some(Bug::OutlastEpoch)) {
            state.owner_step = OWNER_KEYS.len();
        }
        Some(State { unwritable_key: Some(key), is_revoked: true, ..state })
    }

    /// Removes a lock or a mark from the unwritable leaf, as a worker does that knows that it has had no commit there.
    fn remove_needless_mark(mut state: State) -> Option<State> {
        let key = state.unwritable_key.filter(|&it| state.backups[it] == state.primaries[it])?;
        state.is_locked[key] = false;
        Some(state)
    }

    /// Continues a writer that has an intent whose anchor has no backup.
    fn check_final_anchor(self, mut state: State, own_key: usize) -> Option<State> {
        let WriterStep::ReadDecision { key, id, .. } = state.writers[own_key] else { return None };
        let is_free = !state.is_locked[1 - key] || self.bug == Some(Bug::IgnoreLockWord);
        (state.unwritable_key == Some(1 - key) && is_free).then_some(())?;
        state.writers[own_key] = WriterStep::ReadLastDecision { key, id };
        Some(state)
    }

    /// Advances the attempt by single writes, whose anchor is key 0.
    fn advance_owner(mut state: State) -> Option<State> {
        let (id, step) = (Id::Steps, state.owner_step);
        let key = *OWNER_KEYS.get(step)?;
        let stored = match (step, state.take_lock(key)?) {
            (0 | 1, Stored::Plain(previous)) => {
                state.previous[id as usize][key] = previous;
                let intent = Stored::Intent { id, previous, new: previous | STEPS_BIT };
                [Stored::Pending(id, previous), intent][key]
            }
            (0..3, stored) if !stored.is_pending(id) => return None,
            (2, stored) => {
                state.commit_attempt(id, [STEPS_BIT; 2]);
                Stored::Record(id, stored.get_value(true) | STEPS_BIT)
            }
            (_, stored) if stored.has_intent(id) || stored.has_record(id) => {
                Stored::Plain(stored.get_value(true))
            }
            (_, stored) => stored,
        };
        state.store_value(key, stored);
        Some(State { owner_step: step + 1, ..state })
    }

    fn advance_writer(self, mut state: State, own_key: usize) -> Option<State> {
        use WriterStep::*;
        state.writers[own_key] = match state.writers[own_key] {
            Write => match state.take_lock(own_key)? {
                Stored::Plain(value) => {
                    state.store_value(own_key, Stored::Plain(value | WRITER_BIT));
                    state.expected[own_key] |= WRITER_BIT;
                    Done
                }
                _ => Read(own_key),
            },
            Read(key) => match state.primaries[key] {
                Stored::Plain(_) => Write,
                Stored::Pending(id, _) => Abort { key, id },
                Stored::Record(id, _) => {
                    RemoveIntent { key: 1 - key, id, is_committed: true, has_record: true }
                }
                Stored::Intent { id, .. } => ReadDecision { key, id, has_locked_anchor: false },
            },
            ReadDecision { key, id, has_locked_anchor } => {
                let (anchor, is_final) =
                    (state.primaries[1 - key], id == Id::Steps || has_locked_anchor);
                let is_committed = anchor.has_record(id);
                if anchor.is_pending(id) {
                    Read(1 - key)
                } else if is_committed || is_final || self.bug == Some(Bug::SkipAnchorLock) {
                    RemoveIntent { key, id, is_committed, has_record: false }
                } else {
                    LockAnchor { key, id }
                }
            }
            LockAnchor { key, id } => {
                state.take_lock(1 - key)?;
                match self.bug == Some(Bug::SkipSecondDecision) {
                    true => RemoveIntent { key, id, is_committed: false, has_record: false },
                    false => ReadDecision { key, id, has_locked_anchor: true },
                }
            }
            ReadLastDecision { key, id } => {
                let is_committed = state.primaries[1 - key].has_record(id);
                RemoveIntent { key, id, is_committed, has_record: false }
            }
            Abort { key, id } => {
                if let stored = state.take_lock(key)?
                    && stored.is_pending(id)
                {
                    state.store_value(key, Stored::Plain(stored.get_value(false)));
                }
                Read(own_key)
            }
            RemoveIntent { key, id, is_committed, has_record } => {
                // A key without the intent is not written.
                if state.primaries[key].has_intent(id) {
                    let value = state.take_lock(key)?.get_value(is_committed);
                    state.store_value(key, Stored::Plain(value));
                }
                if has_record { RemoveRecord { key: 1 - key, id } } else { Write }
            }
            RemoveRecord { key, id } => {
                if let stored = state.take_lock(key)?
                    && stored.has_record(id)
                {
                    state.store_value(key, Stored::Plain(stored.get_value(true)));
                }
                Write
            }
            Done => return None,
        };
        Some(state)
    }

    fn advance_reader(self, mut state: State) -> Option<State> {
        let (stored, anchor) = (state.primaries[READ_KEY], state.primaries[1 - READ_KEY]);
        let value = match state.reader {
            ReaderStep::Read => {
                state.readable_mask = 1 << state.expected[READ_KEY];
                if let Stored::Intent { .. } = stored {
                    return Some(State { reader: ReaderStep::ReadDecision(stored), ..state });
                }
                stored.get_value(false)
            }
            ReaderStep::ReadDecision(intent @ Stored::Intent { id, .. }) => {
                let is_committed = anchor.has_record(id);
                if !anchor.is_pending(id) && self.bug != Some(Bug::SkipSecondRead) {
                    return Some(State {
                        reader: ReaderStep::ReadAgain { id, is_committed },
                        ..state
                    });
                }
                intent.get_value(is_committed)
            }
            ReaderStep::ReadAgain { id, is_committed } => {
                stored.get_value(is_committed && stored.has_intent(id))
            }
            _ => return None,
        };
        state.has_violation |= state.readable_mask >> value & 1 == 0;
        Some(State { reader: ReaderStep::Done, readable_mask: 0, ..state })
    }

    /// Returns the number of reachable states, or else one that breaks a promise.
    fn explore_states(self) -> Result<usize, State> {
        let initial = State {
            primaries: [Stored::Plain(0); 2],
            backups: [Stored::Plain(0); 2],
            is_locked: [false; 2],
            unwritable_key: None,
            is_revoked: false,
            direct_step: 0,
            previous: [[0; 2]; 2],
            owner_step: 0,
            // The task of a key may read it at any time, without a blocked write.
            writers: [0, 1].map(WriterStep::Read),
            reader: ReaderStep::Read,
            expected: [0; 2],
            readable_mask: 0,
            has_violation: false,
        };
        let (mut visited, mut stack) = (FxHashSet::from_iter([initial]), vec![initial]);
        let mut can_finish = false;
        while let Some(state) = stack.pop() {
            if state.has_violation || [0, 1].map(|key| state.resolve_value(key)) != state.expected {
                return Err(state);
            }
            can_finish |= state.expected[self.direct_anchor] == DIRECT_BIT | STEPS_BIT | WRITER_BIT;
            let successors = [
                self.advance_direct(state),
                self.interrupt_direct(state),
                Some(State { is_revoked: true, ..state }),
                self.lose_primary(state, 0),
                self.lose_primary(state, 1),
                self.lose_replica(state, 0, false),
                self.lose_replica(state, 0, true),
                self.lose_replica(state, 1, false),
                Self::remove_needless_mark(state),
                Some(State { unwritable_key: None, ..state }),
                self.check_final_anchor(state, 0),
                self.check_final_anchor(state, 1),
                Self::advance_owner(state),
                self.advance_writer(state, 0),
                self.advance_writer(state, 1),
                self.advance_reader(state),
            ];
            for mut next in successors.into_iter().flatten() {
                next.readable_mask |= u16::from(next.readable_mask != 0) << next.expected[READ_KEY];
                stack.extend(visited.insert(next).then_some(next));
            }
        }
        assert!(can_finish, "no execution applies every write");
        Ok(visited.len())
    }
}

fn explore_models(bug: Option<Bug>) -> Result<usize, State> {
    let variants = [(0, false), (0, true), (1, false), (1, true)].into_iter();
    variants
        .map(|(direct_anchor, changes_both)| {
            Model { direct_anchor, changes_both, bug }.explore_states()
        })
        .sum()
}

#[test]
fn every_execution_is_serializable() {
    println!("{} states", explore_models(None).unwrap());
}

#[test]
fn the_model_finds_each_seeded_bug() {
    use Bug::*;
    let bugs = [
        SkipAnchorLock,
        SkipSecondDecision,
        OmitReadIntent,
        UnlockAnchorEarly,
        SkipSecondRead,
        IgnoreLockWord,
        OutlastEpoch,
    ];
    assert_eq!(bugs.map(|bug| explore_models(Some(bug)).is_err()), [true; 7]);
}
