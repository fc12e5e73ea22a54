//! Everything that changes the tree.
//!
//! A lock can vanish at any moment, with its holder or its primary. So every commit leaves a valid
//! tree, the images alone name each unfinished state, and whoever meets one can finish it.
//!
//! Locks are taken one at a time, except that a new node stays locked while its parent is locked,
//! and that an allocation table may be locked last.
//!
//! | Module | Job |
//! | --- | --- |
//! | `operation`, `dispatch` | A single-key write, and its route to a leaf or to the holder of that |
//! | `delegation`, `peer`, `message`, `hints`, `handoff` | The exchange with the holders of hot leaves |
//! | `acquire`, `held`, `reclaim` | Taking a lock, and passing it among the tasks and the sessions of a worker |
//! | `leaf`, `apply`, `budget`, `run`, `overflow` | Applying the queue of a leaf to its local copy |
//! | `commit`, `post` | Writing a node to its replicas, and splitting it |
//! | `load` | Loads |
//! | `range_queue`, `range_walk`, `range_delete` | Range deletes: by request, by parent and by leaf |
//! | `compaction`, `merge` | Which nodes to merge, and how |
//! | `repair` | The unfinished work of failed workers |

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
mod range_walk;
mod reclaim;
mod repair;
mod run;
