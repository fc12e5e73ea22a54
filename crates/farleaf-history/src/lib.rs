//! Checks recorded histories against the promises of Farleaf.
//!
//! A [`History`] takes finished operations in any order and reduces them to operations on single
//! keys, each of which must be linearizable:
//!
//! - A write that failed as *not applied* must never be visible.
//! - A write that returned an *unknown outcome* takes effect once or never. It may do so after it
//!   has returned, but not after a write to its key that began after it returned. A write whose
//!   condition fails is a read, and a range delete is a write only to the keys that it finds.
//! - An *interrupted* write, which never returned, takes effect once within its interval, or never.
//! - A scan page is a read of every key in the range that it covers, absent keys included. The
//!   reads need not share an instant. This implies the scan promise.
//! - A range delete is a delete of every key in its range.
//! - An increment is a write that depends on the state. Counters and amounts must stay below 2^40.
//! - An atomic batch is one operation on each of its keys. Once one of its values has been read, it has
//!   taken effect on all of them, even if its outcome was unknown.
//! - An idempotency key is absent for the run of its group that applies, and present for all others.
//! - An exact count and a complete listing have every key that was present all the time, and none that never was.
//! - The reads of a snapshot share one moment of its creation.
//!
//! Every key starts absent. Time and memory are near-linear in the number of operations and
//! scanned entries, provided that the writes of one key have distinct values and that at most about
//! 16 of them overlap. Histories of disjoint key ranges are independent, so they can be checked on
//! separate threads.
//!
//! ```
//! use farleaf_history::{Condition, History, Interval, Outcome, ValueId};
//!
//! let mut history = History::default();
//! let outcome = Outcome::Written { applied: true, existed: None, previous: None };
//! let value = Some(ValueId::from_bytes(b"at the depot"));
//! history.record_write(Interval { start: 1, end: 2 }, "parcel", value, Condition::Always, outcome);
//! history.record_get(Interval { start: 3, end: 4 }, "parcel", None);
//! assert_eq!(history.find_violations().len(), 1);
//! ```

mod batches;
mod enumerations;
mod history;
mod linearizability;
mod operation;
mod ranges;
mod requests;
mod snapshots;
mod violation;
mod writes;

pub use history::{History, ScanPage};
pub use operation::{Condition, Interval, Outcome, ValueId};
pub use violation::{Violation, ViolationKind};
