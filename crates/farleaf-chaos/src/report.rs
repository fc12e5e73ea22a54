//! The result of a run, as text and as JSON.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::Serialize;

use crate::faults::{FaultKind, Phase};
use crate::recorder::Totals;
use crate::recovery::Recovery;

/// One fault that was injected and recovered from.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FaultRecord {
    pub(crate) kind: FaultKind,
    pub(crate) start: Duration,
    /// When its disruptions were reversed.
    pub(crate) end: Duration,
    pub(crate) recovery: Recovery,
    /// The time until no lock word named the victim of a compute fault.
    pub(crate) locks_free: Option<Duration>,
    /// The used bytes of the pool after the recovery.
    pub(crate) used_bytes: Option<u64>,
}

/// The crashes of memory servers whose images stayed, by the phase that was observed just before each.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct CrashCounts(BTreeMap<Phase, usize>);

impl CrashCounts {
    pub(crate) fn new() -> Self {
        let phases = [Phase::Load, Phase::Checkpoint, Phase::Replay, Phase::Replication];
        Self(phases.map(|phase| (phase, 0)).into())
    }

    pub(crate) fn add_count(&mut self, phase: Phase, count: usize) {
        *self.0.entry(phase).or_default() += count;
    }
}

impl fmt::Display for CrashCounts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} crashes of memory servers: {} in a checkpoint, {} in a replay, {} in a re-replication",
            self.0.values().sum::<usize>(),
            self.0[&Phase::Checkpoint],
            self.0[&Phase::Replay],
            self.0[&Phase::Replication],
        )
    }
}

/// How much data has passed through the pool, and how much of the pool it has taken.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Space {
    capacity_bytes: u64,
    /// Both copies of the expired keys and values, as a multiple of `capacity_bytes`.
    capacity_turnover: f64,
    /// After each fault.
    used_bytes: Vec<u64>,
}

impl Space {
    pub(crate) fn new(capacity_bytes: u64, deleted_bytes: u64, faults: &[FaultRecord]) -> Self {
        Self {
            capacity_bytes,
            capacity_turnover: 2.0 * deleted_bytes as f64 / capacity_bytes as f64,
            used_bytes: faults.iter().filter_map(|fault| fault.used_bytes).collect(),
        }
    }
}

impl fmt::Display for Space {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { capacity_bytes, capacity_turnover, used_bytes } = self;
        let capacity_mib = capacity_bytes >> 20;
        write!(
            formatter,
            "{capacity_turnover:.1} times the {capacity_mib} MiB of the pool expired"
        )?;
        let (earlier, later) = used_bytes.split_at(used_bytes.len() / 2);
        if let Some((earlier, later)) = earlier.iter().max().zip(later.iter().max()) {
            let (earlier, later) = (earlier >> 20, later >> 20);
            write!(
                formatter,
                "; at most {earlier} MiB used in the first half, {later} in the second"
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for FaultRecord {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} at {:.1?} for {:.1?}: reads resumed in {:.0?}, longest read {:.0?}, longest write {:.0?}, {} unknown",
            self.kind,
            self.start,
            self.end - self.start,
            self.recovery.reads_resume,
            self.recovery.max_read_stall,
            self.recovery.max_write_stall,
            self.recovery.unknown_outcome_count,
        )
    }
}

/// The median and the maximum of one measure over the faults of one kind.
#[derive(Clone, Copy, Debug, Serialize)]
struct Spread {
    median: u64,
    max: u64,
}

impl Spread {
    /// Returns `None` if there is no measure.
    fn from_measures(measures: impl Iterator<Item = u64>) -> Option<Self> {
        let mut measures: Vec<u64> = measures.collect();
        measures.sort_unstable();
        Some(Self { median: *measures.get(measures.len() / 2)?, max: *measures.last()? })
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format!("{} / {}", self.median, self.max))
    }
}

#[derive(Clone, Debug, Serialize)]
struct KindSummary {
    faults: usize,
    locks_free_ms: Option<Spread>,
    writes_resume_ms: Spread,
    reads_resume_ms: Spread,
    tail_inserts_resume_ms: Spread,
    throughput_recovers_ms: Spread,
    max_write_stall_ms: Spread,
    max_read_stall_ms: Spread,
    unknown_outcomes: Spread,
}

impl KindSummary {
    fn new(faults: &[&FaultRecord]) -> Self {
        let compute_spread = |get_measure: &dyn Fn(&Recovery) -> u64| {
            Spread::from_measures(faults.iter().map(|fault| get_measure(&fault.recovery)))
                .expect("a listed kind has a fault")
        };
        let compute_spread_ms = |get_time: fn(&Recovery) -> Duration| {
            compute_spread(&|recovery| get_time(recovery).as_millis() as u64)
        };
        let lock_times = faults.iter().filter_map(|fault| fault.locks_free);
        Self {
            faults: faults.len(),
            locks_free_ms: Spread::from_measures(lock_times.map(|time| time.as_millis() as u64)),
            writes_resume_ms: compute_spread_ms(|recovery| recovery.writes_resume),
            reads_resume_ms: compute_spread_ms(|recovery| recovery.reads_resume),
            tail_inserts_resume_ms: compute_spread_ms(|recovery| recovery.tail_inserts_resume),
            throughput_recovers_ms: compute_spread_ms(|recovery| recovery.throughput_recovers),
            max_write_stall_ms: compute_spread_ms(|recovery| recovery.max_write_stall),
            max_read_stall_ms: compute_spread_ms(|recovery| recovery.max_read_stall),
            unknown_outcomes: compute_spread(&|recovery| recovery.unknown_outcome_count as u64),
        }
    }
}

/// The result of a run. docs/tools/chaos.md describes its JSON fields.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    seed: u64,
    seconds: f64,
    operations: u64,
    ops_per_second: f64,
    failed_operations: BTreeMap<String, u64>,
    snapshots: u64,
    faults: usize,
    fault_kinds: BTreeMap<FaultKind, KindSummary>,
    crashes: CrashCounts,
    max_write_stall_ms: u64,
    #[serde(flatten)]
    space: Space,
    violations: usize,
    violation_details: Vec<String>,
}

impl Report {
    pub(crate) fn new(
        seed: u64,
        duration: Duration,
        totals: Totals,
        faults: &[FaultRecord],
        crashes: CrashCounts,
        space: Space,
        violations: Vec<String>,
    ) -> Self {
        let mut faults_by_kind = BTreeMap::<_, Vec<_>>::new();
        for fault in faults {
            faults_by_kind.entry(fault.kind).or_default().push(fault);
        }
        let max_write_stall = faults.iter().map(|fault| fault.recovery.max_write_stall).max();
        Self {
            seed,
            seconds: duration.as_secs_f64(),
            operations: totals.success_count,
            ops_per_second: totals.success_count as f64 / duration.as_secs_f64(),
            failed_operations: totals.failure_counts,
            snapshots: totals.snapshot_count,
            faults: faults.len(),
            fault_kinds: faults_by_kind
                .iter()
                .map(|(kind, all)| (*kind, KindSummary::new(all)))
                .collect(),
            max_write_stall_ms: max_write_stall.unwrap_or_default().as_millis() as u64,
            crashes,
            space,
            violations: violations.len(),
            violation_details: violations,
        }
    }

    /// Returns whether every promise held.
    pub fn is_clean(&self) -> bool {
        self.violations == 0
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "At the surviving compute servers, median / maximum, times in ms:")?;
        let mut write_row = |kind: &dyn fmt::Display, cells: [&dyn fmt::Display; 9]| {
            write!(formatter, "{kind:<20}{:>6}", cells[0])?;
            cells[1..].iter().try_for_each(|cell| write!(formatter, "{cell:>14}"))?;
            writeln!(formatter)
        };
        write_row(
            &"fault",
            [
                &"count",
                &"locks free",
                &"writes",
                &"reads",
                &"tail inserts",
                &"80% rate",
                &"longest write",
                &"longest read",
                &"unknown",
            ],
        )?;
        for (kind, summary) in &self.fault_kinds {
            write_row(
                kind,
                [
                    &summary.faults,
                    &summary.locks_free_ms.map_or("-".to_owned(), |spread| spread.to_string()),
                    &summary.writes_resume_ms,
                    &summary.reads_resume_ms,
                    &summary.tail_inserts_resume_ms,
                    &summary.throughput_recovers_ms,
                    &summary.max_write_stall_ms,
                    &summary.max_read_stall_ms,
                    &summary.unknown_outcomes,
                ],
            )?;
        }
        writeln!(formatter, "\n{}\n{}", self.crashes, self.space)?;
        for (message, count) in &self.failed_operations {
            writeln!(formatter, "{count} operations failed with \"{message}\"")?;
        }
        for violation in &self.violation_details {
            writeln!(formatter, "VIOLATION: {}", violation.lines().next().unwrap_or_default())?;
        }
        write!(
            formatter,
            "seed {}: {} operations in {:.0} s ({:.0}/s), {} faults, {} violations",
            self.seed,
            self.operations,
            self.seconds,
            self.ops_per_second,
            self.faults,
            self.violations
        )
    }
}
