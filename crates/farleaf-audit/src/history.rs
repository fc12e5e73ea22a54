//! What clients sent and received, and when.

use std::{fs, ops::Range, path::Path, time::Instant};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::encoding::{Key, Namespace, ValueId};

/// A predicate on the value of a key.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Condition {
    /// Any value, or none.
    Always,
    /// This value. `Equals(ABSENT)` is `NX`, and any other is `IFEQ`.
    Equals(ValueId),
    /// Any other value. `Differs(ABSENT)` is `XX`.
    Differs(ValueId),
}

impl Condition {
    /// Returns whether the condition holds for `value`.
    pub fn accepts(self, value: ValueId) -> bool {
        match self {
            Self::Always => true,
            Self::Equals(expected) => value == expected,
            Self::Differs(excluded) => value != excluded,
        }
    }
}

/// A command.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// `GET`.
    Get(Key),
    /// `SET`.
    Set {
        /// The key to write.
        key: Key,
        /// The new value.
        value: ValueId,
        /// What the previous value must satisfy.
        condition: Condition,
        /// Whether the `GET` option is given.
        returns_previous: bool,
    },
    /// `DEL` of one key.
    Delete(Key),
    /// `DELRANGE`.
    DeleteRange(Range<Key>),
    /// `RANGE`, repeated until the cursor is null.
    Scan {
        /// The keys to read.
        range: Range<Key>,
        /// Whether the `REV` option is given.
        is_reverse: bool,
        /// The `LIMIT` of each page.
        page_limit: u32,
    },
    /// `DECR` of one account of the ledger and `INCR` of another, in a transaction.
    Transfer {
        /// The index of the account that falls.
        source: usize,
        /// That of the account that rises.
        target: usize,
    },
    /// `INCR` of the counter of the ledger.
    Count,
    /// `MGET` of all accounts and the counter, in a transaction.
    ReadLedger,
    /// `SNAPSHOT CREATE`, `SNAPSHOT GET` of each of those keys, and `SNAPSHOT RELEASE`. Or those keys in a dump.
    ReadSnapshot,
}

/// The result of a command.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// The reply to `GET` or `SET ... GET`.
    Value(ValueId),
    /// Whether a `SET` or a `DEL` changed anything.
    Changed(bool),
    /// The reply to `DELRANGE`.
    DeletedCount(u64),
    /// The entries of all pages of a scan, in the order received.
    Entries(Vec<(Key, ValueId)>),
    /// `TRYAGAIN` or `OOM`.
    NotApplied,
    /// `UNKNOWN`.
    Unknown,
    /// The connection failed or timed out first.
    NoReply,
    /// A reply that the documentation does not allow for the request.
    Invalid(String),
    /// The values that a request on the ledger has returned. An absent key is 0.
    Numbers(Vec<i64>),
}

/// A request with its outcome. Times are nanoseconds since the start of the history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operation {
    /// The index of the compute server.
    pub server: usize,
    /// A time before the request was sent.
    pub start_ns: u64,
    /// A time after the reply was received.
    pub end_ns: u64,
    /// What was sent.
    pub request: Request,
    /// What was received.
    pub outcome: Outcome,
}

impl Operation {
    /// Returns whether the server replied without an error.
    pub fn is_acknowledged(&self) -> bool {
        use Outcome::{Changed, DeletedCount, Entries, Numbers, Value};
        matches!(self.outcome, Numbers(_) | Value(_) | Changed(_) | DeletedCount(_) | Entries(_))
    }

    /// Returns whether the request is a write to one key.
    pub fn is_single_key_write(&self) -> bool {
        matches!(self.request, Request::Set { .. } | Request::Delete(_))
    }
}

/// A time in which one compute server was dead, paused or cut off, and nothing else had failed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ComputeFault {
    /// The index of the compute server.
    pub server: usize,
    /// The fault was in effect at least during this interval.
    pub interval_ns: Range<u64>,
}

/// Everything that one recorder observed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// The keys that the recorder used.
    pub namespace: Namespace,
    /// The Unix time of the start, in seconds.
    pub start_unix_seconds: f64,
    /// The operations. Those of one connection are in request order.
    pub operations: Vec<Operation>,
    /// The index of the first operation of the final read-back.
    pub read_back_index: usize,
    /// The faults during which the bound on locks applies.
    pub compute_faults: Vec<ComputeFault>,
}

impl History {
    /// Returns the time of the last reply.
    pub fn get_end_ns(&self) -> u64 {
        self.operations.iter().map(|operation| operation.end_ns).max().unwrap_or(0)
    }

    /// Writes the history to the file `path`.
    pub fn write_file(&self, path: &Path) -> Result<()> {
        fs::write(path, postcard::to_stdvec(self)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Reads the history in the file `path`.
    pub fn read_file(path: &Path) -> Result<Self> {
        let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        postcard::from_bytes(&bytes).with_context(|| format!("{} is no history", path.display()))
    }
}

/// The monotonic clock of a history.
#[derive(Clone, Copy)]
pub struct Clock {
    origin: Instant,
    offset_ns: u64,
}

impl Clock {
    /// Returns a clock that reads `offset_ns` now.
    pub fn start_at(offset_ns: u64) -> Self {
        Self { origin: Instant::now(), offset_ns }
    }

    /// Returns the current time.
    pub fn get_time_ns(self) -> u64 {
        self.offset_ns + self.origin.elapsed().as_nanos() as u64
    }
}

impl std::fmt::Display for Operation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let [start, end] = [self.start_ns, self.end_ns].map(|time_ns| time_ns as f64 / 1e9);
        write!(formatter, "{start:.6}..{end:.6} s, server {}, {:?}, ", self.server, self.request)?;
        match &self.outcome {
            Outcome::Entries(entries) => write!(formatter, "{} entries", entries.len()),
            outcome => write!(formatter, "{outcome:?}"),
        }
    }
}
