//! Everything that changes the tree.
//!
//! A lock can vanish at any moment, with its holder or its primary. So every commit leaves a valid
//! tree, the images alone name each unfinished state, and whoever meets one can finish it.
//!
//! Locks are taken one at a time, except that a new node stays locked while its parent is locked,
//! and that an allocation table may be locked last.

mod acquire;
mod apply;
mod budget;
mod commit;
pub(crate) mod compaction;
pub(crate) mod delegation;
mod dispatch;
mod handoff;
pub(crate) mod held;
mod hints;
mod leaf;
mod load;
mod merge;
mod message;
mod operation;
mod overflow;
mod peer;
pub(crate) mod post;
mod range_delete;
pub(crate) mod range_queue;
mod repair;
mod run;
