//! The report for a terminal.

use std::fmt::{Display, Formatter, Result};

use bytesize::ByteSize;

use super::{FaultReport, PassReport, Report, StepReport};
use crate::counters::join_counts;
use crate::fault::FaultKind;
use crate::trace::TraceTables;
use crate::units::format_count;
use crate::usage::Breakdown;

const MIN_REPORTED_DRAIN_SECONDS: f64 = 1.0;

impl Display for PassReport {
    fn fmt(&self, output: &mut Formatter<'_>) -> Result {
        let (entries, rate) =
            (format_count(self.entries as f64), format_count(self.entries_per_second));
        write!(output, "{entries} entries in {:.2} s, {rate} entries/s", self.seconds)
    }
}

/// One line.
impl Display for StepReport {
    fn fmt(&self, output: &mut Formatter<'_>) -> Result {
        let get_worst = |latencies: &super::ByKind| latencies.values().copied().fold(0.0, f64::max);
        write!(
            output,
            "{:>6} ops/s for {:.2} s: completed {}, p50 {:.2} ms, p99 {:.2} ms, {:.0} ns CPU/op{}",
            format_count(self.rate),
            self.duration_seconds,
            format_count(self.ops_per_second),
            get_worst(&self.p50_ms),
            get_worst(&self.p99_ms),
            self.cpu_ns_per_op,
            if self.meets_p99 { "" } else { " (over the limit)" },
        )
    }
}

fn write_field(output: &mut Formatter<'_>, name: &str, value: impl Display) -> Result {
    writeln!(output, "{name:<14}{value}")
}

fn write_breakdown(output: &mut Formatter<'_>, breakdown: Option<&Breakdown>) -> Result {
    let mut rows = breakdown.into_iter().flat_map(Breakdown::list_rows);
    rows.try_for_each(|(name, value)| write_field(output, name, value))
}

fn write_pass(output: &mut Formatter<'_>, name: &str, pass: &PassReport) -> Result {
    write_field(output, name, pass)?;
    write_breakdown(output, pass.breakdown.as_ref())
}

impl StepReport {
    fn write_latencies(&self, output: &mut Formatter<'_>) -> Result {
        writeln!(
            output,
            "\n            count   p50 ms   p99 ms p99.9 ms   max ms  round trips (p99)"
        )?;
        for (kind, &count) in self.operations.iter().filter(|(_, count)| **count > 0) {
            write!(output, "{kind:<8}{:>9}", format_count(count as f64))?;
            for latencies in [&self.p50_ms, &self.p99_ms, &self.p999_ms, &self.max_ms] {
                write!(output, "{:>9.2}", latencies[kind])?;
            }
            match self.round_trips[kind] {
                0.0 => writeln!(output)?,
                mean => writeln!(output, "{mean:>13.2} ({})", self.round_trips_p99[kind])?,
            }
        }
        writeln!(output)
    }

    fn write_costs(&self, output: &mut Formatter<'_>) -> Result {
        let Self { wire_bytes_per_op, frames_per_op, verbs_per_op, .. } = self;
        let mut traffic = format!("{wire_bytes_per_op:.0} bytes/op");
        if *frames_per_op > 0.0 {
            traffic += &format!(", {verbs_per_op:.2} verbs/op, {frames_per_op:.3} frames/op");
            traffic += &format!(", {} frames/s", format_count(self.frames_per_second));
        }
        write_field(output, "Wire", traffic)?;
        let purposes = self.wire_bytes_by_purpose.iter().filter(|(_, bytes)| **bytes >= 0.5);
        let purposes: Vec<_> = purposes.map(|(name, bytes)| format!("{name} {bytes:.0}")).collect();
        if !purposes.is_empty() {
            write_field(output, "Bytes/op", purposes.join(", "))?;
        }
        let roles =
            self.cpu_seconds_by_role.iter().map(|(role, seconds)| format!("{role} {seconds:.1} s"));
        let roles = roles.collect::<Vec<_>>().join(", ");
        write_field(output, "CPU", format_args!("{:.0} ns/op; {roles}", self.cpu_ns_per_op))?;
        if self.splits_per_second > 0.0 {
            write_field(
                output,
                "Splits",
                format_args!("{}/s", format_count(self.splits_per_second)),
            )?;
        }
        if self.delegation_imbalance > 0.0 {
            let imbalance = self.delegation_imbalance;
            write_field(
                output,
                "Delegation",
                format_args!("the busiest holder served {imbalance:.1} times the mean"),
            )?;
        }
        if self.range_deletes > 0 {
            let Self { range_deletes, range_delete_max_ms, .. } = self;
            write_field(
                output,
                "Range deletes",
                format_args!("{range_deletes}, at most {range_delete_max_ms:.1} ms"),
            )?;
        }
        self.waits.iter().try_for_each(|waits| write_field(output, "Mean waits", waits))?;
        write_breakdown(output, self.breakdown.as_ref())?;
        if !self.events.is_empty() {
            write_field(output, "Events", join_counts(self.events.iter()))?;
        }
        Ok(())
    }

    fn write_timeline(&self, output: &mut Formatter<'_>) -> Result {
        writeln!(output, "\nsecond      ops   p99 ms   max ms  failures  pool used")?;
        for second in &self.timeline {
            let used =
                second.used_bytes.map(|bytes| ByteSize(bytes).to_string()).unwrap_or_default();
            let super::SecondReport { second, operations, p99_ms, max_ms, failures, .. } = second;
            let operations = format_count(*operations as f64);
            writeln!(
                output,
                "{second:>6}{operations:>9}{p99_ms:>9.2}{max_ms:>9.2}{failures:>10}  {used}"
            )?;
        }
        let traces = self.timeline.iter().filter_map(|it| Some((it.second, it.trace.as_ref()?)));
        TraceTables(traces.collect()).fmt(output)
    }
}

impl Display for FaultReport {
    fn fmt(&self, output: &mut Formatter<'_>) -> Result {
        write_field(output, "Fault", format_args!("{} at {:.1} s", self.kind, self.start_seconds))?;
        for (name, resume, stall, backlog) in [
            ("  Reads", self.reads_resume_ms, self.max_read_stall_ms, self.read_backlog_clears_ms),
            (
                "  Writes",
                self.writes_resume_ms,
                self.max_write_stall_ms,
                self.write_backlog_clears_ms,
            ),
        ] {
            let times = format_args!(
                "resume after {resume:.0} ms, longest {stall:.0} ms, no backlog after {backlog:.0} ms"
            );
            write_field(output, name, times)?;
        }
        let throughput = match self.min_throughput_ratio {
            Some(ratio) => format!(
                "80% after {:.0} ms, then at least {:.0}% in every second",
                self.throughput_recovers_ms,
                ratio * 100.0
            ),
            None => "not back to 80% for a whole second".to_owned(),
        };
        write_field(output, "  Throughput", throughput)?;
        let Self { p99_before_ms, p999_before_ms, p99_across_ms, p999_across_ms, .. } = self;
        let latencies = format_args!(
            "p99 / p99.9 {p99_before_ms:.1} / {p999_before_ms:.1} ms before, \
             {p99_across_ms:.1} / {p999_across_ms:.1} ms across; p99 {:.1} ms at the end; {} failed attempts",
            self.p99_final_ms, self.failed_operations
        );
        write_field(output, "  Latency", latencies)?;
        if self.kind.is_compute_fault() || self.kind == FaultKind::MemoryStalls {
            return Ok(());
        }
        let format_time = |name, time: Option<f64>| match time {
            Some(time) => format!("{name} after {time:.0} ms"),
            None => format!("not {name} within the step"),
        };
        let mut pool = format_time("redundant", self.redundancy_returns_ms);
        if self.kind != FaultKind::MemoryKill {
            pool = format!("{pool}, {}", format_time("rebalanced", self.rebalancing_ends_ms));
        }
        write_field(output, "  Pool", pool)
    }
}

impl Report {
    fn write_headline(&self, output: &mut Formatter<'_>) -> Result {
        let step = &self.headline;
        let throughput = format_args!(
            "{} ops/s for {} s after {} s of warm-up; {} per core; {} scanned entries/s",
            format_count(step.ops_per_second),
            step.duration_seconds,
            step.warmup_seconds,
            format_count(step.ops_per_second_per_core),
            format_count(step.scanned_entries_per_second),
        );
        write_field(output, "Throughput", throughput)?;
        if !step.meets_p99 {
            write_field(output, "", format_args!("p99 was not within {} ms", self.p99_limit_ms))?;
        }
        if step.drain_seconds >= MIN_REPORTED_DRAIN_SECONDS {
            let seconds = step.drain_seconds;
            write_field(output, "", format_args!("the last operation ended {seconds:.1} s later"))?;
        }
        if self.is_limited_by_capacity {
            write_field(output, "", "the pool has no room for a higher rate")?;
        }
        step.write_latencies(output)?;
        step.write_costs(output)
    }
}

impl Display for Report {
    fn fmt(&self, output: &mut Formatter<'_>) -> Result {
        let super::Environment { driver, memory_servers, durable, cores } = &self.environment;
        let redo_log = durable.map_or("unknown", |is_on| if is_on { "on" } else { "off" });
        let entries = format_count(self.entries as f64);
        let name = self.workload.escape_debug();
        write_field(
            output,
            "Workload",
            format_args!(
                "{name}, {entries} entries, event time {} to {}",
                self.start,
                self.end.map_or("an early stop".to_owned(), |end| end.to_string())
            ),
        )?;
        let cluster = format_args!(
            "{memory_servers} memory servers, {} compute servers, {cores} cores, {driver} driver, redo log {redo_log}",
            self.compute_servers
        );
        write_field(output, "Cluster", cluster)?;
        if !self.missing_processes.is_empty() {
            write_field(output, "Missing", format_args!("processes {:?}", self.missing_processes))?;
        }
        self.load.iter().try_for_each(|load| write_pass(output, "Load", load))?;
        if self.steps.len() > 1 {
            self.steps.iter().try_for_each(|step| write_field(output, "Step", step))?;
        }
        if !self.steps.is_empty() {
            self.write_headline(output)?;
        }
        self.faults.iter().try_for_each(|fault| fault.fmt(output))?;
        let mut evictions = self.steps.iter().filter_map(|step| step.eviction.as_ref());
        evictions.try_for_each(|eviction| write_field(output, "Eviction", eviction))?;
        if let Some(bytes) = self.pool_bytes_per_entry {
            write_field(output, "Memory", format_args!("{bytes:.1} bytes per entry, both copies"))?;
        }
        if let Some(epoch) = self.epoch {
            let sessions_lost = self.headline.sessions_lost;
            write_field(
                output,
                "Membership",
                format_args!("epoch {epoch}, {sessions_lost} sessions lost"),
            )?;
        }
        self.full_scan.iter().try_for_each(|scan| write_pass(output, "Full scan", scan))?;
        if let Some(check) = &self.check {
            let summary = format_args!(
                "{} problems, {} leaked nodes, {} locked nodes; nodes by level {:?}",
                check.problem_count, check.leaked_nodes, check.locked_nodes, check.nodes_by_level
            );
            write_field(output, "Pool check", summary)?;
        }
        let StepReport { wrong_answers, failed_operations, late_writes, .. } = self.headline;
        let result = format_args!(
            "{}: {wrong_answers} wrong answers, {failed_operations} failed operations, {late_writes} late writes",
            if self.ok { "passed" } else { "FAILED" }
        );
        write_field(output, "Result", result)?;
        self.errors.iter().try_for_each(|error| write_field(output, "", error))?;
        let mut timed_steps = self.steps.iter().filter(|step| !step.timeline.is_empty());
        timed_steps.try_for_each(|step| step.write_timeline(output))
    }
}
