//! The limits of a request, and its errors.

use farleaf_fabric::control::{MAX_LOW_PRIORITY_SNAPSHOTS, MAX_SNAPSHOTS};
use farleaf_pool::SnapshotEnd;

/// Largest key.
pub const MAX_KEY_BYTES: usize = 256;
/// Largest value.
pub const MAX_VALUE_BYTES: usize = 64 << 10;

/// Most operations in a [`WriteBatch`](crate::WriteBatch).
pub const MAX_BATCH_OPERATIONS: usize = 4096;
/// Largest total length of the keys of the operations in a [`WriteBatch`](crate::WriteBatch).
pub const MAX_BATCH_KEY_BYTES: usize = 56 << 10;

#[inline]
pub(super) fn check_key(key: &[u8]) -> Result<(), Error> {
    match key.len() {
        0..=MAX_KEY_BYTES => Ok(()),
        length => Err(Error::KeyTooLarge(length)),
    }
}

#[inline]
pub(super) fn check_value(value: &[u8]) -> Result<(), Error> {
    match value.len() {
        0..=MAX_VALUE_BYTES => Ok(()),
        length => Err(Error::ValueTooLarge(length)),
    }
}

/// Why a [`Request`](crate::Request) failed. Only [`Error::OutcomeUnknown`] and [`Error::Incomplete`] allow that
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
    /// The batch exceeds a limit.
    #[error(
        "the batch has {operation_count} operations with {key_bytes} bytes of keys, and the limits are \
         {MAX_BATCH_OPERATIONS} and {MAX_BATCH_KEY_BYTES}"
    )]
    BatchTooLarge {
        /// The number of its operations.
        operation_count: u32,
        /// The total length of their keys.
        key_bytes: u32,
    },
    /// The key of an increment has a value that is not an `i64` as decimal text.
    #[error("value is not an integer or out of range")]
    NotInteger,
    /// The sum of an increment is not an `i64`.
    #[error("increment or decrement would overflow")]
    Overflow,
    /// The [idempotency key](crate::WriteBatch::apply_once) has a value that is not the record of these operations.
    #[error("the idempotency key is in use for another request")]
    IdempotencyKeyReused,
    /// The pool has format level 3, which has no counters and no batches.
    #[error("counters and batches need a pool of format level 4: run `farleaf upgrade`")]
    UpgradeRequired,
    /// The snapshot can no longer be read. A new one may succeed.
    #[error("the snapshot has ended, because {0}")]
    SnapshotEnded(SnapshotEnd),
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

    /// Returns the cause of the error of a valid put or delete.
    pub(crate) fn get_cause(&self) -> Cause {
        match *self {
            Self::NotApplied(cause) | Self::OutcomeUnknown(cause) | Self::Incomplete(cause) => {
                cause
            }
            Self::PoolFull => Cause::PoolFull,
            Self::PoolLost => Cause::PoolLost,
            _ => Cause::DataLost,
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
    #[error(
        "the operation needs a shard that has no backup until a memory server returns or is added"
    )]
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
    #[error(
        "the pool has its maximum of snapshots: {MAX_SNAPSHOTS}, or {MAX_LOW_PRIORITY_SNAPSHOTS} for RESP clients"
    )]
    TooManySnapshots,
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
