//! Checks a history against each promise.

mod deleted_counts;
mod keys;
mod ledger;
mod register;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, fmt};

use crate::encoding::CORRUPT;
use crate::history::{ComputeFault, History, Operation, Outcome, Request};

/// The time within which the locks of a failed compute server are freed.
const LOCK_BOUND_NS: u64 = 2_000_000_000;
/// Per promise.
const MAX_PRINTED_VIOLATIONS: usize = 5;

/// What a violation contradicts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Single-key operations take effect once, at an instant between request and reply.
    Linearizability,
    /// The final read-back has the last acknowledged write of every key.
    Durability,
    /// A write that failed as not applied, or whose condition failed, is never visible.
    NoUnappliedValue,
    /// A write that has returned never takes effect after a write to its key that began later.
    NoLateWrite,
    /// Every key and value that is returned was written as a whole.
    NoTornValue,
    /// A scan is strictly ordered and stays within its range.
    ScanOrder,
    /// A scan reports each key of its range as it was at some instant during the scan.
    ScanContents,
    /// The commands of a pipeline on one key take effect in order.
    PipelineOrder,
    /// Overlapping range deletes together count each deleted key once.
    DeletedCount,
    /// The accounts that one transaction or snapshot reads have the sum 0, so it sees all or none of each transfer.
    Atomicity,
    /// An increment or a transfer counts once if it is acknowledged, and otherwise at most once.
    ExactCount,
    /// A failed compute server blocks the writes of the others for at most 2 s.
    LockBound,
    /// A compute server that is cut off acknowledges no write, and its writes do not apply late.
    Fencing,
    /// Every reply has a documented form.
    ValidReply,
    /// No process crashes, and after each fault the pool regains all members and a valid structure.
    Recovery,
    /// After the loss of two memory servers, only the keys of the ranges that `recover` lists are lost.
    /// They are errors until the loss is accepted, and absent afterwards.
    ReportedLoss,
    /// The history has acknowledged writes, and the search finished.
    Conclusive,
}

/// The evidence and the violations of a history.
#[derive(Debug, Default)]
pub struct Report {
    /// Descriptions of the violations of each promise.
    pub violations: BTreeMap<Promise, Vec<String>>,
    /// How much was checked.
    pub counts: BTreeMap<&'static str, usize>,
    /// The longest single-key write at another server during a compute fault.
    pub max_lock_wait_ns: u64,
    /// The longest time in which no server acknowledged a write.
    pub max_write_gap_ns: u64,
    /// When that time began.
    pub max_write_gap_start_ns: u64,
}

impl Report {
    /// Records a violation of `promise`.
    pub fn add_violation(&mut self, promise: Promise, description: String) {
        self.violations.entry(promise).or_default().push(description);
    }

    /// Adds `count` to the evidence called `name`.
    pub fn add_count(&mut self, name: &'static str, count: usize) {
        *self.counts.entry(name).or_default() += count;
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for (promise, descriptions) in &self.violations {
            writeln!(formatter, "VIOLATED {promise:?}, {} times", descriptions.len())?;
            for description in descriptions.iter().take(MAX_PRINTED_VIOLATIONS) {
                writeln!(formatter, "  {description}")?;
            }
        }
        for (name, count) in &self.counts {
            writeln!(formatter, "{count:>12} {name}")?;
        }
        let gap_start_seconds = self.max_write_gap_start_ns as f64 / 1e9;
        let gap_name =
            format!("longest time without an acknowledged write, from {gap_start_seconds:.1} s");
        for (time_ns, name) in [
            (self.max_lock_wait_ns, "longest write at another server during a compute fault"),
            (self.max_write_gap_ns, &gap_name),
        ] {
            writeln!(formatter, "{:>9} ms {name}", time_ns / 1_000_000)?;
        }
        write!(formatter, "{:>12} violations", self.violations.values().flatten().count())
    }
}

/// Checks `history` against every promise that a history can contradict.
pub fn check_history(history: &History) -> Report {
    let mut report = Report::default();
    for operation in &history.operations {
        check_reply(operation, &mut report);
    }
    keys::check_keys(history, &mut report);
    ledger::check_ledger(history, &mut report);
    deleted_counts::check_deleted_counts(history, &mut report);
    for fault in &history.compute_faults {
        check_compute_fault(&history.operations[..history.read_back_index], fault, &mut report);
    }
    let mut write_times: Vec<_> = history
        .operations
        .iter()
        .filter(|operation| operation.is_single_key_write() && operation.is_acknowledged())
        .map(|operation| operation.end_ns)
        .collect();
    write_times.sort_unstable();
    let gaps = write_times.windows(2).map(|pair| (pair[1] - pair[0], pair[0]));
    (report.max_write_gap_ns, report.max_write_gap_start_ns) = gaps.max().unwrap_or_default();
    if write_times.is_empty() {
        report.add_violation(Promise::Conclusive, "no write was acknowledged".into());
    }
    report
}

fn check_reply(operation: &Operation, report: &mut Report) {
    let name = match (&operation.request, &operation.outcome) {
        (_, Outcome::NotApplied) => "operations not applied",
        (_, Outcome::Unknown) => "operations with an unknown outcome",
        (_, Outcome::NoReply | Outcome::Invalid(_)) => "operations without a valid reply",
        (Request::Get(_), _) => "acknowledged lookups",
        (Request::Set { .. } | Request::Delete(_), _) => "acknowledged single-key writes",
        (Request::DeleteRange(_), _) => "acknowledged range deletes",
        (Request::Scan { .. }, _) => "acknowledged scans",
        (Request::Transfer { .. }, _) => "acknowledged transfers",
        (Request::Count, _) => "acknowledged increments",
        (Request::ReadLedger, _) => "acknowledged reads of all accounts",
        (Request::ReadSnapshot, _) => "snapshots of all accounts",
    };
    report.add_count(name, 1);
    let violated = match (&operation.request, &operation.outcome) {
        (_, Outcome::Invalid(_)) => Promise::ValidReply,
        (_, Outcome::Value(CORRUPT)) => Promise::NoTornValue,
        (_, Outcome::Entries(entries)) if entries.iter().any(|entry| entry.1 == CORRUPT) => {
            Promise::NoTornValue
        }
        (Request::Scan { range, is_reverse, .. }, Outcome::Entries(entries))
            if !entries.iter().all(|entry| range.contains(&entry.0))
                || !entries
                    .is_sorted_by(|a, b| if *is_reverse { a.0 > b.0 } else { a.0 < b.0 }) =>
        {
            Promise::ScanOrder
        }
        _ => return,
    };
    report.add_violation(violated, operation.to_string());
}

fn check_compute_fault(operations: &[Operation], fault: &ComputeFault, report: &mut Report) {
    report.add_count("compute faults", 1);
    let (fault_start, fault_end) = (fault.interval_ns.start, fault.interval_ns.end);
    for operation in operations {
        if operation.end_ns < fault_start || operation.start_ns > fault_end {
            continue;
        }
        let after_bound = fault_start + LOCK_BOUND_NS..fault_end;
        let ends_late = after_bound.contains(&operation.end_ns);
        if operation.server == fault.server {
            // The reply to an earlier write can be late because a pipeline keeps the request order.
            let is_new_write = operation.is_single_key_write() && operation.start_ns > fault_start;
            if is_new_write && operation.is_acknowledged() && ends_late {
                report.add_violation(Promise::Fencing, format!("{operation} during {fault:?}"));
            }
        } else if operation.is_single_key_write() {
            let wait_ns = operation.end_ns.min(fault_end) - operation.start_ns.max(fault_start);
            report.max_lock_wait_ns = report.max_lock_wait_ns.max(wait_ns);
            // A write that fails quickly is as blocked as one that waits.
            let fails_late = !operation.is_acknowledged() && ends_late;
            if wait_ns > LOCK_BOUND_NS || fails_late {
                report.add_violation(Promise::LockBound, format!("{operation} during {fault:?}"));
            }
        }
    }
}
