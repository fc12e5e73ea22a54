//! The format of a lock word. It holds 0, the id of a lease with its flags, the mark of a commit, or [`WRITTEN`].

use farleaf_fabric::LeaseId;

/// Set in a lock word while its holder rolls back the previous holder's commit.
pub const ROLLBACK_BIT: u64 = 1 << 63;
/// Set in a lock word if its holder keeps the lock between its commits. It is only a hint.
pub const CACHED_BIT: u64 = 1 << 62;
/// No lock has both flags. The other bits of a mark tell it from the marks of other commits.
pub const MARK_BITS: u64 = ROLLBACK_BIT | CACHED_BIT;
/// Replaces the mark of a finished commit on a backup while an evicted replica of its shard can catch up. It is no lease id.
pub const WRITTEN: u64 = 1;

/// Returns whether a lock word is the mark of a commit that may be on only one replica.
pub fn is_commit_mark(word: u64) -> bool {
    word & MARK_BITS == MARK_BITS
}

/// Returns whether the holder that a lock word names keeps the lock between its commits.
pub fn is_lock_cached(word: u64) -> bool {
    word & MARK_BITS == CACHED_BIT
}

/// Returns the lease that a lock word names.
pub fn get_lock_holder(word: u64) -> Option<LeaseId> {
    (word > WRITTEN && !is_commit_mark(word)).then_some(LeaseId(word & !MARK_BITS))
}
