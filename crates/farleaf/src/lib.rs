//! The client library of Farleaf, a replicated B+tree on passive memory servers.
//!
//! A process that links this crate is a compute server: it reads and changes the tree directly. Keys
//! are byte strings of up to 256 bytes in unsigned order, and values have up to 64 KiB. Single-key
//! operations and [atomic batches](Client::write_batch) are linearizable, and every failed write says whether it [may have been
//! applied](Error::may_have_applied).
//!
//! ```
//! use farleaf::{Client, keys};
//!
//! # let cluster = farleaf::testing::TestCluster::start();
//! # let options = cluster.get_options();
//! # futures::executor::block_on(async {
//! let client = Client::connect(&options).await?;
//! let depot = 7_u16;
//! for (timestamp_us, parcel_id) in [(1_000_u64, 41_u64), (2_000, 42)] {
//!     client.put(keys::encode(&(depot, timestamp_us, parcel_id)), "arrived").await?;
//! }
//!
//! let mut newest_first = client.scan_prefix(keys::encode(&depot)).reverse();
//! let (key, _status) = newest_first.next_entry().await?.unwrap();
//! assert_eq!(keys::decode::<(u16, u64, u64)>(&key)?, (7, 2_000, 42));
//! # Ok::<(), Box<dyn std::error::Error>>(()) }).unwrap();
//! ```
//!
//! | Start with | For |
//! | --- | --- |
//! | [`Client`] | Async code under any executor |
//! | [`blocking::Client`] | Code without an executor |
//! | [`Worker`] | Thread-per-core servers that run the event loop themselves |
//! | [`admin`] | Formatting, checking, resizing, dumping and restoring a pool |

pub mod admin;
pub mod blocking;
mod client;
pub mod keys;
mod options;
mod range;
#[cfg(feature = "testing")]
pub mod testing;
pub mod transport;
mod worker;

pub use client::{BulkLoadError, Client, Grouping, Mismatch, Scan, Snapshot};
pub use farleaf_fabric::{LinkStatistics, Purpose, PurposeTraffic, Traffic};
pub use farleaf_membership::JoinError;
pub use farleaf_tree::{
    BatchOperation, BatchOutcome, Bytes, Cause, Completion, Condition, EngineState, Entries, Error,
    KeyRange, MAX_BATCH_KEY_BYTES, MAX_BATCH_OPERATIONS, MAX_KEY_BYTES, MAX_VALUE_BYTES, Request,
    Response, SnapshotEnd, SnapshotHandle, Statistics, Write, WriteBatch, parse_integer,
};
pub use options::{MEMORY_VARIABLE, Options, OptionsError, TOKEN_VARIABLE};
pub use range::IntoKeyRange;
pub use transport::WorkerWaker;
pub use worker::{ConnectError, Metrics, Worker};
