//! Replicated, lockable nodes on passive memory servers. This crate knows nothing of keys.
//!
//! [`farleaf_membership`] decides which servers hold which shards and opens a lease on all of them. A
//! [`Session`] then reads, locks and commits nodes under that lease until anything fails.

mod allocator;
mod backup_reads;
mod commit;
mod commit_marks;
mod directory;
mod join;
mod lock;
mod lock_list;
mod mailbox;
mod mirror_state;
mod progress_report;
mod read_batch;
mod recovery;
mod round_trips;
mod scratch;
mod session;
mod shared_reads;
mod snapshot;
mod table_update;
mod witnesses;
mod write_watch;

pub use allocator::{Allocator, NoWritableNode, PendingNode, Priority, SpareNode};
pub use commit::PendingCommit;
pub use commit_marks::DataNodeFilter;
pub use directory::Directory;
pub use farleaf_layout as layout;
pub use farleaf_layout::lock_word::{get_lock_holder, is_commit_mark, is_lock_cached};
pub use farleaf_layout::{ChecksumKey, table};
pub use join::join_pool;
pub use lock::{Lock, LockAttempt, PostedLock};
pub use lock_list::Intent;
pub use mailbox::{Inbox, Outbox, PeerEnd};
pub use progress_report::{Delay, PauseSeries, ProgressReport};
pub use read_batch::{ReadBatch, ReplyGate};
pub use recovery::Repairer;
pub use session::{Patch, PendingRead, Session, wait_for_reply};
pub use snapshot::{CreationFailure, PoolSnapshot, SnapshotEnd, SnapshotLinks};
pub use witnesses::ReadStart;
pub use write_watch::WriteWatch;
