//! The submission times of the writes that have recently failed.
//!
//! An application usually repeats such a write. Behind a backlog of time-ordered keys it would then be late by the whole
//! backlog, so it takes the position of its first attempt (journal/backlog-order.md).

use std::hash::BuildHasher;
use std::time::Duration;

use farleaf_fabric::Timestamp;
use rustc_hash::{FxBuildHasher, FxHashMap};

const MAX_WRITE_COUNT: usize = 1 << 16;
/// All writes are forgotten once none has failed for this long.
const RETENTION_TIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct FailedWrites {
    /// By the hash of the key. A collision only changes the order of two concurrent writes.
    submission_times: FxHashMap<u64, Timestamp>,
    failed_at: Timestamp,
}

impl FailedWrites {
    pub(crate) fn add_write(&mut self, key: &[u8], submitted_at: Timestamp, now: Timestamp) {
        if self.submission_times.len() == MAX_WRITE_COUNT || now > self.failed_at + RETENTION_TIME {
            self.submission_times.clear();
        }
        self.submission_times.insert(FxBuildHasher.hash_one(key), submitted_at);
        self.failed_at = now;
    }

    /// Removes the failed write of `key`, if there is one, and returns the time of its submission.
    #[inline]
    pub(crate) fn take_write(&mut self, key: &[u8], now: Timestamp) -> Option<Timestamp> {
        if self.submission_times.is_empty() || now > self.failed_at + RETENTION_TIME {
            return None;
        }
        self.submission_times.remove(&FxBuildHasher.hash_one(key))
    }
}
