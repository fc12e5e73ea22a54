//! Operations on one key, as a requirement on its state and a change of that state.

use std::fmt;

/// The times at which an operation was submitted and finished, on one clock and in any unit.
/// Operations whose intervals share an instant are concurrent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Interval {
    /// No later than the submission.
    pub start: u64,
    /// No earlier than the completion. For [`Outcome::Interrupted`] it is the time by which the
    /// write is settled, or `u64::MAX`.
    pub end: u64,
}

/// The identity of a value. A torn value has an identity that no write has.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct ValueId(pub u64);

/// The identity of 0 as a counter. Those of the other counters are within `MAX_COUNTER` of it.
const ZERO_ID: u64 = 0xc0de_0000_0000_0000;
const MAX_COUNTER: i64 = 1 << 40;

impl ValueId {
    /// Returns the hash of `value`. A small decimal integer gets an identity that arithmetic works on.
    pub fn from_bytes(value: &[u8]) -> Self {
        match farleaf_tree::parse_integer(value) {
            Some(number) if (-MAX_COUNTER..MAX_COUNTER).contains(&number) => {
                Self(ZERO_ID.wrapping_add_signed(number))
            }
            _ => Self(xxhash_rust::xxh3::xxh3_64(value)),
        }
    }

    pub(crate) fn from_integer(number: i64) -> Self {
        Self::from_bytes(number.to_string().as_bytes())
    }

    pub(crate) fn is_counter(self) -> bool {
        self.0.abs_diff(ZERO_ID) <= MAX_COUNTER as u64
    }
}

impl fmt::Debug for ValueId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:x}", self.0)
    }
}

/// The state that a key must have for a write to take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// Any state.
    Always,
    /// The key is absent.
    Absent,
    /// The key is present.
    Present,
    /// The key has this value.
    Equals(ValueId),
}

/// What the caller of a write was told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The write was acknowledged.
    Written {
        /// Whether the condition held.
        applied: bool,
        /// Whether the key was present before, if reported.
        existed: Option<bool>,
        /// The previous value, if reported.
        previous: Option<ValueId>,
    },
    /// The write failed as not applied.
    NotApplied,
    /// The call returned an unknown outcome. The write may take effect at any later time, but not
    /// after a write to its key that began after the end of its interval.
    Unknown,
    /// The call never returned, because its caller crashed or stopped waiting.
    Interrupted,
}

/// A value, or `None` for an absent key.
pub(crate) type State = Option<ValueId>;

/// A set of states.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Requirement {
    Any,
    Absent,
    Present,
    Equals(ValueId),
    AbsentOrDiffers(ValueId),
    PresentAndDiffers(ValueId),
    /// Absent, or a counter at 0.
    Zero,
    /// Absent, or any counter.
    Counter,
    NotCounter,
}

impl Requirement {
    pub(crate) fn from_state(state: State) -> Self {
        state.map_or(Self::Absent, Self::Equals)
    }

    pub(crate) fn from_condition(condition: Condition) -> Self {
        match condition {
            Condition::Always => Self::Any,
            Condition::Absent => Self::Absent,
            Condition::Present => Self::Present,
            Condition::Equals(value) => Self::Equals(value),
        }
    }

    /// Returns the states in which a write gives this response, or `None` if there is no such
    /// state.
    pub(crate) fn from_response(
        condition: Condition,
        applied: bool,
        existed: Option<bool>,
        previous: Option<ValueId>,
    ) -> Option<Self> {
        let implied = match (condition, applied) {
            (_, true) => Self::from_condition(condition),
            (Condition::Always, false) => return None,
            (Condition::Absent, false) => Self::Present,
            (Condition::Present, false) => Self::Absent,
            (Condition::Equals(value), false) => Self::AbsentOrDiffers(value),
        };
        match (existed, previous, implied) {
            (None, None, _) => Some(implied),
            (Some(false), Some(_), _) | (Some(true), None, Self::Absent) => None,
            (Some(false), None, _) | (_, Some(_), _) => {
                implied.accepts(previous).then_some(Self::from_state(previous))
            }
            (Some(true), None, Self::Any) => Some(Self::Present),
            (Some(true), None, Self::AbsentOrDiffers(value)) => {
                Some(Self::PresentAndDiffers(value))
            }
            (Some(true), None, _) => Some(implied),
        }
    }

    pub(crate) fn accepts(self, state: State) -> bool {
        match self {
            Self::Any => true,
            Self::Absent => state.is_none(),
            Self::Present => state.is_some(),
            Self::Equals(value) => state == Some(value),
            Self::AbsentOrDiffers(value) => state != Some(value),
            Self::PresentAndDiffers(value) => state.is_some_and(|current| current != value),
            Self::Zero => state.is_none_or(|current| current.0 == ZERO_ID),
            Self::Counter => state.is_none_or(ValueId::is_counter),
            Self::NotCounter => !Self::Counter.accepts(state),
        }
    }
}

/// A change of state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Effect {
    None,
    Delete,
    Store(ValueId),
    /// An increment whose result is not known.
    Add(i64),
}

impl Effect {
    /// Returns the effect that leaves `state`.
    pub(crate) fn from_state(state: State) -> Self {
        state.map_or(Self::Delete, Self::Store)
    }

    /// Returns the states in which it is possible.
    pub(crate) fn get_requirement(self) -> Requirement {
        if let Self::Add(_) = self { Requirement::Counter } else { Requirement::Any }
    }

    /// Returns the effect of `self` and then `next`.
    pub(crate) fn combine(self, next: Self) -> Self {
        match (self, next) {
            (Self::Add(first), Self::Add(second)) => Self::Add(first.wrapping_add(second)),
            (Self::Delete | Self::Store(_), _) => Self::from_state(next.apply(self.apply(None))),
            _ => next,
        }
    }

    pub(crate) fn apply(self, state: State) -> State {
        match self {
            Self::None => state,
            Self::Delete => None,
            Self::Store(value) => Some(value),
            Self::Add(amount) => {
                Some(ValueId(state.map_or(ZERO_ID, |it| it.0).wrapping_add_signed(amount)))
            }
        }
    }
}

/// Whether an operation took effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Certainty {
    Happened,
    Unknown,
    /// It is kept only to name the cause if its value is read.
    NotApplied,
}

/// The kind of request that an operation is part of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    Get,
    Write,
    /// The index of the scan among the range operations.
    Scan(u32),
    DeleteRange,
    /// The operations with this index take effect together.
    Batch(u32),
}

/// One atomic step on one key.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Operation {
    /// The period in which the operation can take effect.
    pub(crate) interval: Interval,
    /// When the call returned an unknown outcome. Otherwise `u64::MAX`.
    pub(crate) returned_at: u64,
    pub(crate) requirement: Requirement,
    pub(crate) effect: Effect,
    pub(crate) certainty: Certainty,
    pub(crate) origin: Origin,
}

impl Operation {
    pub(crate) fn from_read(interval: Interval, state: State, origin: Origin) -> Self {
        Self {
            interval,
            returned_at: u64::MAX,
            requirement: Requirement::from_state(state),
            effect: Effect::None,
            certainty: Certainty::Happened,
            origin,
        }
    }

    pub(crate) fn from_write(
        interval: Interval,
        requirement: Requirement,
        effect: Effect,
        outcome: Outcome,
        origin: Origin,
    ) -> Self {
        let (certainty, end, returned_at) = match outcome {
            Outcome::Written { .. } => (Certainty::Happened, interval.end, u64::MAX),
            Outcome::NotApplied => (Certainty::NotApplied, interval.end, u64::MAX),
            Outcome::Unknown => (Certainty::Unknown, u64::MAX, interval.end),
            Outcome::Interrupted => (Certainty::Unknown, interval.end, u64::MAX),
        };
        let interval = Interval { end, ..interval };
        Self { interval, returned_at, requirement, effect, certainty, origin }
    }

    /// Returns whether the operation writes its key if it runs in `state`. A range delete writes
    /// only the keys that it finds.
    pub(crate) fn is_write_in(&self, state: State) -> bool {
        self.effect != Effect::None && (self.origin != Origin::DeleteRange || state.is_some())
    }
}

impl fmt::Display for Operation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { interval, returned_at, requirement, effect, certainty, origin } = self;
        let (start, end) = (interval.start, interval.end.min(*returned_at));
        write!(formatter, "[{start}, {end}] {origin:?} found {requirement:?}")?;
        if *effect != Effect::None {
            write!(formatter, ", effect {effect:?} ({certainty:?})")?;
        }
        if *returned_at != u64::MAX {
            write!(formatter, ", returned")?;
        }
        Ok(())
    }
}
