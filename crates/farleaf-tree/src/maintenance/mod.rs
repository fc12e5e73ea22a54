//! Work on many leaves at once: for loads and range deletes, and in the background.
//!
//! | Module | Job |
//! | --- | --- |
//! | `load` | Loads |
//! | `range_queue`, `range_walk`, `range_delete` | Range deletes: by request, by parent and by leaf |
//! | `compaction` | Which nodes to merge |
//! | `repair` | The unfinished work of failed workers |
//! | `relocation` | Contended leaves on slow memory servers |

mod compaction;
mod load;
mod range_delete;
mod range_queue;
mod range_walk;
mod relocation;
mod repair;

pub(crate) use self::compaction::Compactor;
pub use self::load::estimate_load_bytes;
pub(crate) use self::load::load_entries;
pub(crate) use self::range_queue::RangeDeleter;
pub(crate) use self::relocation::relocate_leaves;
pub(crate) use self::repair::TreeRepairer;
