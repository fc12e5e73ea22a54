//! Replicated, lockable nodes on passive memory servers. This crate knows nothing of keys.
//!
//! [`cluster`] decides which servers hold which shards and opens a lease on all of them. A
//! [`Session`] then reads, locks and commits nodes under that lease until anything fails.

mod allocator;
mod backup_reads;
mod board;
mod checksum_key;
pub mod cluster;
mod commit;
mod commit_marks;
mod directory;
pub mod layout;
mod lock;
mod lock_list;
mod mailbox;
mod progress_report;
mod recovery;
mod round_trips;
mod scratch;
mod session;
mod shared_reads;
pub mod table;
mod table_update;
mod witnesses;

pub use allocator::{Allocator, NoWritableNode, PendingNode, Priority, SpareNode};
pub use board::Board;
pub use checksum_key::ChecksumKey;
pub use commit::PendingCommit;
pub use commit_marks::{DataNodeFilter, is_commit_mark};
pub use directory::Directory;
pub use lock::{Lock, LockAttempt, PostedLock, get_lock_holder, is_lock_cached};
pub use lock_list::Intent;
pub use mailbox::{Inbox, Outbox, PeerEnd};
pub use progress_report::{Delay, PauseSeries, ProgressReport};
pub use recovery::Repairer;
pub use session::{Patch, PendingRead, Session, wait_for_reply};
