//! The B+tree of Farleaf, without I/O.
//!
//! An [`Engine`] is one worker of a compute server. It runs [`Request`]s on the nodes of a pool,
//! and a driver, which is the TCP event loop or the simulator, moves its frames.

mod action;
mod admission;
mod backlog;
mod batch;
mod cache;
mod check;
mod compaction_queue;
mod context;
mod delay;
mod delegation;
mod engine;
mod entries;
mod enumeration;
mod failed_writes;
mod format;
mod in_place;
mod key;
mod layers;
mod link_queues;
mod listing_table;
mod load_report;
mod locks;
mod lost_ranges;
mod maintenance;
mod message;
mod operation;
mod options;
mod pending;
mod queues;
mod range_map;
mod read;
mod request;
mod restore;
mod routes;
mod salvage;
mod setup;
mod slot_table;
mod snapshot;
mod statistics;
mod structure;
mod work_queue;
mod write;
mod write_order;

pub use check::{
    CheckOptions, CheckReport, Problem, ProblemKind, check_identified_pool, check_pool,
};
pub use engine::{Engine, EngineState};
pub use entries::Entries;
pub use farleaf_membership::{FormatError, JoinError};
pub use in_place::push_created;
pub use key::copy_bytes;
pub use maintenance::estimate_load_bytes;
pub use options::EngineOptions;
pub use request::*;
pub use restore::{KeyRangeSet, PoolHistory, RestoreAccess, read_pool_history, record_dump_time};
pub use salvage::{RecoveryOptions, RecoveryReport, recover_pool};
pub use setup::format_pool;
#[doc(hidden)]
pub use slot_table::SlotTable;
pub use statistics::Statistics;
pub use write::parse_integer;
