//! The results of requests.

use super::error::Error;
use super::snapshot::SnapshotHandle;
use crate::entries::Entries;
use crate::key::Bytes;

/// The result of a successful [`Request`](crate::Request).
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
    /// The value of a counter after an increment.
    Counter(i64),
    /// The outcome of a batch.
    Batch(BatchOutcome),
    /// One page of a scan.
    Page {
        /// The entries, in the order of the scan.
        entries: Entries,
        /// Whether the range is known to hold no further key. If not, `entries` is not empty, and
        /// the scan continues after its last key.
        is_last: bool,
    },
    /// The number of entries in a range.
    Count {
        /// The number or its estimate.
        count: u64,
        /// Whether every entry was counted.
        is_exact: bool,
    },
    /// One page of a listing.
    Keys {
        /// The keys, each with an empty value.
        keys: Entries,
        /// The cursor of the next page, or 0 if there is none.
        cursor: u64,
    },
    /// The number of keys deleted.
    Deleted(u64),
    /// Every entry is stored.
    Loaded,
    /// A new snapshot.
    Snapshot(SnapshotHandle),
}

/// The outcome of a [`WriteBatch`](crate::WriteBatch).
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "a batch whose condition has failed is not applied"]
pub struct BatchOutcome {
    /// Whether all conditions held. If not, the batch has changed nothing, apart from its other
    /// [groups](crate::WriteBatch::start_group).
    pub applied: bool,
    /// The result of each operation after the earlier ones. `applied` of a write tells only whether its own
    /// condition held. The errors are those of increments and of idempotency keys.
    pub results: Vec<Result<Response, Error>>,
}
