//! Conditional writes of one key.

use farleaf_fabric::LeaseId;

use super::error::{Error, check_key, check_value};
use crate::key::{Bytes, copy_bytes};

/// The state that a key must have for a write to take effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Condition {
    /// Any state.
    Always,
    /// The key is absent.
    Absent,
    /// The key is present.
    Present,
    /// The key has this value.
    Equals(Box<[u8]>),
    /// This amount can be added to the key. [`Write::for_increment`] creates such a write.
    Increment(i64),
    /// The write is a step of an atomic batch. Only the engine creates one.
    #[doc(hidden)]
    BatchStep(BatchStep),
}

/// Names one attempt of an atomic batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchId {
    pub(crate) lease: LeaseId,
    pub(crate) sequence: u64,
}

impl BatchId {
    /// Returns the id of the attempt with `number` among those of `lease`.
    pub(crate) fn new(lease: LeaseId, number: u64, is_direct: bool) -> Self {
        Self { lease, sequence: number << 1 | u64::from(is_direct) }
    }

    /// Returns whether the attempt has the lock of its anchor instead of a pending envelope.
    pub(crate) fn is_direct(self) -> bool {
        self.sequence & 1 == 1
    }
}

/// The condition of a step of an atomic batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BatchStep {
    /// The key has no envelope. The value of the write is one, which gets the current value as its previous one.
    Prepare,
    /// The key has an envelope of batch `id`. A plain value is that of a committed batch, whose envelopes never change.
    Replace {
        /// The batch.
        id: BatchId,
        /// Whether that envelope is a commit record.
        is_committed: bool,
        /// Whether the value of the write is an envelope too.
        is_envelope: bool,
    },
    /// The key has the pending envelope of this batch. The value of the write is new data, and commits the batch.
    Commit(BatchId),
    /// The key has a pending envelope or an intent of this batch, whose previous value is that of the write. The id
    /// alone does not identify an intent, since its owner may withdraw it and wrap a later value.
    Restore(BatchId),
}

/// A conditional change of one key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Write {
    /// The key.
    pub key: Bytes,
    /// The new value, or `None` to delete the key.
    pub value: Option<Bytes>,
    /// When the change takes effect.
    pub condition: Condition,
    /// Whether the response carries the previous value.
    pub return_previous: bool,
}

impl Write {
    /// Returns the delete of `key`. Its response tells in `existed` whether the key was present.
    ///
    /// It is unconditional, because a write whose condition fails counts as a read, and would not
    /// stop a delayed write of an absent key.
    pub fn for_delete(key: Bytes) -> Self {
        Self { key, value: None, condition: Condition::Always, return_previous: false }
    }

    /// Returns the write that replaces the value `expected` with `new`. `None` is an absent key.
    pub fn for_swap(key: &[u8], expected: Option<&[u8]>, new: Option<&[u8]>) -> Self {
        let condition = expected.map_or(Condition::Absent, |value| Condition::Equals(value.into()));
        Self { key: copy_bytes(key), value: new.map(copy_bytes), condition, return_previous: true }
    }

    /// Returns the write that adds `amount` to the counter at `key`. Its response is [`Response::Counter`](crate::Response::Counter).
    ///
    /// A counter is an `i64` as decimal text, and an absent key counts as 0. The write fails with
    /// [`Error::NotInteger`] or [`Error::Overflow`] if the key has another value or the sum is out of range.
    pub fn for_increment(key: Bytes, amount: i64) -> Self {
        let condition = Condition::Increment(amount);
        Self { key, value: Some(Bytes::new()), condition, return_previous: false }
    }

    #[inline(always)]
    pub(crate) fn to_ref(&self) -> WriteRef<'_> {
        let condition = match self.condition {
            Condition::Always => ConditionRef::Always,
            Condition::Absent => ConditionRef::Absent,
            Condition::Present => ConditionRef::Present,
            Condition::Equals(ref expected) => ConditionRef::Equals(expected),
            Condition::Increment(amount) => ConditionRef::Increment(amount),
            Condition::BatchStep(step) => ConditionRef::BatchStep(step),
        };
        let Self { ref key, ref value, return_previous, .. } = *self;
        WriteRef { key, value: value.as_deref(), condition, return_previous }
    }

    #[inline]
    pub(crate) fn validate(&self) -> Result<(), Error> {
        self.to_ref().validate()
    }
}

/// A [`Condition`] that borrows its bytes.
#[derive(Clone, Copy, Debug)]
pub(crate) enum ConditionRef<'a> {
    Always,
    Absent,
    Present,
    Equals(&'a [u8]),
    Increment(i64),
    BatchStep(BatchStep),
}

/// A [`Write`] that borrows its bytes, from a request or from a message.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WriteRef<'a> {
    pub(crate) key: &'a [u8],
    pub(crate) value: Option<&'a [u8]>,
    pub(crate) condition: ConditionRef<'a>,
    pub(crate) return_previous: bool,
}

impl WriteRef<'_> {
    /// Returns whether its result depends on the current value, and not only on its presence.
    #[inline(always)]
    pub(crate) fn needs_value(&self) -> bool {
        self.return_previous
            || !matches!(
                self.condition,
                ConditionRef::Always | ConditionRef::Absent | ConditionRef::Present
            )
    }

    /// Returns whether its value is an envelope.
    #[inline(always)]
    pub(crate) fn stores_envelope(&self) -> bool {
        matches!(
            self.condition,
            ConditionRef::BatchStep(
                BatchStep::Prepare | BatchStep::Replace { is_envelope: true, .. }
            )
        )
    }

    /// Returns whether it replaces an envelope with a value from that envelope, which a full pool must not refuse.
    #[inline(always)]
    pub(crate) fn removes_envelope(&self) -> bool {
        matches!(
            self.condition,
            ConditionRef::BatchStep(
                BatchStep::Replace { is_envelope: false, .. } | BatchStep::Restore(_)
            )
        )
    }

    #[inline(always)]
    pub(crate) fn validate(&self) -> Result<(), Error> {
        check_key(self.key)?;
        match self.condition {
            ConditionRef::Always | ConditionRef::Absent | ConditionRef::Present => {}
            ConditionRef::Equals(expected) => check_value(expected)?,
            ConditionRef::Increment(_) if self.value == Some(&[]) => {}
            ConditionRef::Increment(_) => {
                return Err(Error::InvalidRequest("the value of an increment is not empty"));
            }
            ConditionRef::BatchStep(_) => {
                return Err(Error::InvalidRequest("only the engine creates the steps of a batch"));
            }
        }
        self.value.map_or(Ok(()), check_value)
    }
}
