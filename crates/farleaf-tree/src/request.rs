//! The operations of the index, their results and their errors.

use std::ops::Bound;

use smallvec::SmallVec;

use crate::entries::Entries;
use crate::key::{Probe, compare_keys, copy_bytes, join_key};

/// Largest key.
pub const MAX_KEY_BYTES: usize = 256;
/// Largest value.
pub const MAX_VALUE_BYTES: usize = 64 << 10;

/// A byte string that needs no allocation up to 24 bytes. Create one with `Bytes::from_slice`.
pub type Bytes = SmallVec<[u8; 24]>;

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
}

/// A range of keys. An inverted range is empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyRange {
    /// The lower bound.
    pub start: Bound<Bytes>,
    /// The upper bound.
    pub end: Bound<Bytes>,
}

/// A range as an inclusive low key and an exclusive high key, which is empty for infinity.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Span {
    pub(crate) low: Bytes,
    pub(crate) high: Bytes,
}

impl Span {
    pub(crate) fn ends_after(&self, other: &Self) -> bool {
        Probe::below(&self.high).is_after(&other.high)
    }

    pub(crate) fn overlaps(&self, other: &Self) -> bool {
        !Probe::at(&self.low).is_after(&other.high) && !Probe::at(&other.low).is_after(&self.high)
    }
}

#[inline]
fn check_key(key: &[u8]) -> Result<(), Error> {
    match key.len() {
        0..=MAX_KEY_BYTES => Ok(()),
        length => Err(Error::KeyTooLarge(length)),
    }
}

impl KeyRange {
    #[inline]
    pub(crate) fn validate(&self) -> Result<(), Error> {
        [&self.start, &self.end].into_iter().try_for_each(|bound| match bound {
            Bound::Included(key) | Bound::Excluded(key) => check_key(key),
            Bound::Unbounded => Ok(()),
        })
    }

    /// Returns `None` if the range is empty.
    pub(crate) fn to_span(&self) -> Option<Span> {
        let low = match &self.start {
            Bound::Unbounded => Bytes::new(),
            Bound::Included(key) => copy_bytes(key),
            Bound::Excluded(key) => join_key(key, &[0]),
        };
        let high = match &self.end {
            Bound::Unbounded => return Some(Span { low, high: Bytes::new() }),
            Bound::Included(key) => join_key(key, &[0]),
            Bound::Excluded(key) => copy_bytes(key),
        };
        compare_keys(&low, &high).is_lt().then_some(Span { low, high })
    }
}

/// One operation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Reads one key. The response is [`Response::Value`].
    Get(Bytes),
    /// Changes one key. The response is [`Response::Written`].
    Write(Write),
    /// Reads one page of a range. The response is [`Response::Page`].
    Scan {
        /// The keys to read.
        range: KeyRange,
        /// Whether to start at the upper bound and descend.
        reverse: bool,
        /// The largest number of entries, at least 1. A page also ends at about 1 MiB, or
        /// after a quarter of the timeout.
        limit: usize,
    },
    /// Deletes a range, not atomically. The response is [`Response::Deleted`]. The timeout applies
    /// to each step, so a large range can take longer. It stops if it is cancelled.
    DeleteRange(KeyRange),
    /// Stores entries whose keys ascend strictly, not atomically, in dense leaves. It replaces
    /// existing values. The response is [`Response::Loaded`]. About 1 MiB per request is efficient.
    Load(Entries),
}

impl Request {
    /// Returns whether the request can only remove entries.
    #[inline]
    pub fn is_delete(&self) -> bool {
        matches!(self, Self::Write(Write { value: None, .. }) | Self::DeleteRange(_))
    }

    #[inline]
    pub(crate) fn validate(&self) -> Result<(), Error> {
        let check_value = |value: &[u8]| match value.len() {
            0..=MAX_VALUE_BYTES => Ok(()),
            length => Err(Error::ValueTooLarge(length)),
        };
        match self {
            Self::Get(key) => check_key(key),
            Self::Write(write) => {
                check_key(&write.key)?;
                if let Condition::Equals(expected) = &write.condition {
                    check_value(expected)?;
                }
                write.value.as_deref().map_or(Ok(()), check_value)
            }
            Self::Scan { limit: 0, .. } => Err(Error::InvalidRequest("the limit of a scan is 0")),
            Self::Scan { range, .. } | Self::DeleteRange(range) => range.validate(),
            Self::Load(entries) => {
                let (mut previous_key, mut is_sorted) = (None, true);
                for (key, value) in entries.iter() {
                    check_key(key)?;
                    check_value(value)?;
                    let previous_key = previous_key.replace(key);
                    is_sorted &= previous_key.is_none_or(|left| compare_keys(left, key).is_lt());
                }
                is_sorted
                    .then_some(())
                    .ok_or(Error::InvalidRequest("the keys of a load do not ascend strictly"))
            }
        }
    }
}

/// The result of a successful [`Request`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Response {
    /// The value, if the key is present.
    Value(Option<Bytes>),
    /// The outcome of a write.
    Written {
        /// Whether the condition held.
        applied: bool,
        /// Whether the key was present before.
        existed: bool,
        /// The previous value, if it existed and was requested.
        previous: Option<Bytes>,
    },
    /// One page of a scan.
    Page {
        /// The entries, in the order of the scan.
        entries: Entries,
        /// Whether the range is known to hold no further key. If not, `entries` is not empty, and
        /// the scan continues after its last key.
        is_last: bool,
    },
    /// The number of keys deleted.
    Deleted(u64),
    /// Every entry is stored.
    Loaded,
}

/// Why a [`Request`] failed. Only [`Error::OutcomeUnknown`] and [`Error::Incomplete`] allow that
/// anything was applied.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The key has this many bytes.
    #[error("the key has {0} bytes, and the limit is {MAX_KEY_BYTES}")]
    KeyTooLarge(usize),
    /// The value has this many bytes.
    #[error("the value has {0} bytes, and the limit is {MAX_VALUE_BYTES}")]
    ValueTooLarge(usize),
    /// The request is invalid in another way.
    #[error("{0}")]
    InvalidRequest(&'static str),
    /// No node is free. Deleting keys frees nodes.
    #[error("not applied: the pool is full")]
    PoolFull,
    /// All memory servers have restarted without their data. A new client can use a new pool.
    #[error("not applied: {}", Cause::PoolLost)]
    PoolLost,
    /// The key is in a range that has lost all of its copies, or a scan has reached one.
    #[error("not applied: {}", Cause::DataLost)]
    DataLost,
    /// The operation is safe to repeat.
    #[error("not applied: {0}")]
    NotApplied(Cause),
    /// The write may have taken effect.
    #[error("outcome unknown: {0}")]
    OutcomeUnknown(Cause),
    /// A load or a range delete stopped after it may have changed some keys.
    #[error("outcome unknown for some keys: {0}")]
    Incomplete(Cause),
}

impl Error {
    /// Returns the error of an operation that `cause` has stopped before it changed anything.
    pub(crate) fn from_unapplied(cause: Cause) -> Self {
        match cause {
            Cause::PoolFull => Self::PoolFull,
            Cause::PoolLost => Self::PoolLost,
            _ => Self::NotApplied(cause),
        }
    }

    /// Returns whether the failed operation may have changed the index.
    pub fn may_have_applied(&self) -> bool {
        matches!(self, Self::OutcomeUnknown(_) | Self::Incomplete(_))
    }
}

/// What interrupted an operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs)]
pub enum Cause {
    #[error("the operation timed out")]
    Timeout,
    #[error("too many operations are pending")]
    Overloaded,
    #[error("this compute server lost its lease")]
    LeaseLost,
    #[error("the compute server that held the leaf failed")]
    HolderFailed,
    #[error("the pool is full")]
    PoolFull,
    #[error("the write needs a shard that has no backup until a memory server returns or is added")]
    NoBackup,
    #[error(
        "the operation timed out while shards have no backup, and take no writes until a memory \
         server returns or is added"
    )]
    BackupTimeout,
    #[error("the pool no longer exists, since all of its memory servers have lost their data")]
    PoolLost,
    #[error("the key range is lost: `farleaf recover` lists such ranges")]
    DataLost,
    #[error("a restore has exclusive use of the pool: wait for it, or repeat it if it has stopped")]
    Restoring,
    #[error("the client is closed")]
    Closed,
    #[error("the operation was cancelled, because its client has left or the server stops")]
    Cancelled,
}

impl Cause {
    /// Returns whether the operation has reached its timeout.
    pub fn is_timeout(self) -> bool {
        matches!(self, Self::Timeout | Self::BackupTimeout)
    }
}

/// A finished request.
#[derive(Debug)]
pub struct Completion {
    /// The tag that the request was submitted with.
    pub tag: u64,
    /// The result.
    pub result: Result<Response, Error>,
    /// Sequential round trips of a read. For a write, its latency divided by the average frame
    /// round trip.
    pub round_trips: u32,
}
