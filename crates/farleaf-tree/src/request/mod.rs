//! The operations of the index, their results and their errors.

mod batch;
mod error;
mod response;
mod snapshot;
mod write;

use std::ops::Bound;

pub use farleaf_pool::SnapshotEnd;

pub(crate) use self::batch::find_idempotency_key;
pub use self::batch::{BatchOperation, WriteBatch};
pub use self::error::{
    Cause, Error, MAX_BATCH_KEY_BYTES, MAX_BATCH_OPERATIONS, MAX_KEY_BYTES, MAX_VALUE_BYTES,
};
use self::error::{check_key, check_value};
pub use self::response::{BatchOutcome, Response};
pub use self::snapshot::SnapshotHandle;
pub(crate) use self::write::{BatchId, BatchStep, ConditionRef, WriteRef};
pub use self::write::{Condition, Write};
use crate::entries::Entries;
pub use crate::key::Bytes;
use crate::key::{Probe, compare_keys, copy_bytes, join_key};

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

    /// Returns the parts below and from `fence`, unless one would be empty.
    pub(crate) fn split_at(&self, fence: Bytes) -> Option<(Self, Self)> {
        (fence > self.low && !Probe::at(&fence).is_after(&self.high)).then(|| {
            let below = Self { low: self.low.clone(), high: fence.clone() };
            (below, Self { low: fence, high: self.high.clone() })
        })
    }

    pub(crate) fn overlaps(&self, other: &Self) -> bool {
        !Probe::at(&self.low).is_after(&other.high) && !Probe::at(&other.low).is_after(&self.high)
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
    /// Changes one key. The response is [`Response::Written`], or [`Response::Counter`] for an increment.
    Write(Write),
    /// Reads and changes any keys atomically. The response is [`Response::Batch`].
    Batch(WriteBatch),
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
    /// Counts the entries of a range, as a scan would return them. The response is [`Response::Count`]. The timeout
    /// applies to each step, so a large range can take longer.
    Count {
        /// The keys to count.
        range: KeyRange,
        /// A range that has more than this many entries is estimated from a sample of its leaves. With
        /// `u64::MAX` every count is exact.
        exact_limit: u64,
    },
    /// Reads the next keys of a range in ascending order, up to the end of a leaf. The response is [`Response::Keys`].
    ///
    /// Any worker can continue from the cursor of another, at any later time. A listing whose pages all run on workers
    /// with one [table](crate::EngineOptions::listing_table) repeats no key, and skips new keys in order to pass a
    /// queue. Any other listing starts again if a merge has freed the leaf of its cursor, or if it was passing a queue.
    ListKeys {
        /// The keys to list, which must be the same for all pages.
        range: KeyRange,
        /// 0, or the cursor of the previous response.
        cursor: u64,
        /// The number of keys after which the page ends with its leaf, at least 1. It also ends as that of a scan does.
        min_count: usize,
    },
    /// Deletes a range, not atomically. The response is [`Response::Deleted`]. The timeout applies
    /// to each step, so a large range can take longer. It stops if it is cancelled.
    DeleteRange(KeyRange),
    /// Stores entries whose keys ascend strictly, not atomically, in dense leaves. It replaces
    /// existing values. The response is [`Response::Loaded`]. About 1 MiB per request is efficient.
    Load(Entries),
    /// Preserves the state of the index at one moment during the request. The response is [`Response::Snapshot`].
    CreateSnapshot,
    /// The same for the clients of a service, which must not keep a dump from running. From format level 5 on, such a
    /// snapshot leaves room for others, and ends first when their memory is exhausted.
    CreateLowPrioritySnapshot,
    /// Runs a [`Request::Get`] or a [`Request::Scan`] on that state. The timeout of a scan applies to each of its reads.
    AtSnapshot(SnapshotHandle, Box<Request>),
}

impl Request {
    /// Returns whether the request changes nothing, whatever its result.
    #[inline]
    pub fn is_read(&self) -> bool {
        matches!(
            self,
            Self::Get(_)
                | Self::Scan { .. }
                | Self::Count { .. }
                | Self::ListKeys { .. }
                | Self::CreateSnapshot
                | Self::CreateLowPrioritySnapshot
                | Self::AtSnapshot(..)
        ) || matches!(self, Self::Batch(batch) if batch.is_read_only())
    }

    /// Returns whether the request can only remove entries.
    #[inline]
    pub fn is_delete(&self) -> bool {
        matches!(self, Self::Write(Write { value: None, .. }) | Self::DeleteRange(_))
    }

    /// Returns whether release 0.5.0, which may share a pool of format level 3, cannot handle the request.
    #[inline]
    pub(crate) fn needs_level_4(&self) -> bool {
        matches!(self, Self::Batch(_)) || self.is_increment()
    }

    #[inline]
    pub(crate) fn is_increment(&self) -> bool {
        matches!(self, Self::Write(Write { condition: Condition::Increment(_), .. }))
    }

    #[inline]
    pub(crate) fn validate(&self) -> Result<(), Error> {
        match self {
            Self::Get(key) => check_key(key),
            Self::Write(write) => write.validate(),
            Self::Batch(batch) => batch.validate(),
            Self::Scan { limit: 0, .. } | Self::ListKeys { min_count: 0, .. } => {
                Err(Error::InvalidRequest("the limit of a scan is 0"))
            }
            Self::Scan { range, .. }
            | Self::Count { range, .. }
            | Self::ListKeys { range, .. }
            | Self::DeleteRange(range) => range.validate(),
            Self::CreateSnapshot | Self::CreateLowPrioritySnapshot => Ok(()),
            Self::AtSnapshot(_, read) => match **read {
                Self::Get(_) | Self::Scan { .. } => read.validate(),
                _ => Err(Error::InvalidRequest("a snapshot can only be read")),
            },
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
