//! The result of a benchmark, as JSON and as text. docs/tools/bench.md defines each field.

mod eviction;
mod fault;
mod text;
mod waits;

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Result;
use farleaf::admin::CheckReport;
use serde::{Deserialize, Serialize};

use crate::driver::{EVENT_PREFIX, PURPOSE_PREFIXES};
use crate::pace::{Pace, Step};
use crate::plan::Plan;
use crate::record::{KindRecord, Record};
use crate::scenario::Kind;
use crate::search::Measurement;
use crate::trace::TraceReport;
use crate::usage::Breakdown;
use eviction::EvictionReport;
pub(crate) use fault::{FaultReport, Injection, measure_faults};
use waits::WaitReport;

pub(crate) type ByKind = BTreeMap<Kind, f64>;
/// CPU seconds by role.
pub(crate) type CpuSeconds = BTreeMap<&'static str, f64>;

/// The cluster and the driver of a run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Environment {
    pub(crate) driver: String,
    pub(crate) memory_servers: usize,
    /// Whether the memory servers have a redo log. It is unknown for an existing pool.
    pub(crate) durable: Option<bool>,
    /// The cores of this machine, or of the machines of all generator processes.
    pub(crate) cores: usize,
}

/// A pass over all entries.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct PassReport {
    pub(crate) entries: u64,
    pub(crate) seconds: f64,
    pub(crate) entries_per_second: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    breakdown: Option<Breakdown>,
}

impl PassReport {
    pub(crate) fn new(record: &Record) -> Self {
        let (entries, seconds) = (record.entry_count, record.elapsed_seconds);
        let breakdown = Breakdown::new(&record.processes);
        Self { entries, seconds, entries_per_second: entries as f64 / seconds, breakdown }
    }
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct SecondReport {
    second: usize,
    operations: u64,
    p99_ms: f64,
    max_ms: f64,
    failures: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    used_bytes: Option<u64>,
    #[serde(flatten)]
    trace: Option<TraceReport>,
}

/// The timed period of one step.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct StepReport {
    pub(crate) rate: f64,
    pub(crate) duration_seconds: f64,
    warmup_seconds: f64,
    /// The time from the end of the duration to the last completion.
    drain_seconds: f64,
    pub(crate) ops_per_second: f64,
    ops_per_second_per_core: f64,
    scanned_entries_per_second: f64,
    /// Whether p99 of every type was within the limit, with no late write and no failure.
    pub(crate) meets_p99: bool,
    operations: BTreeMap<Kind, u64>,
    p50_ms: ByKind,
    pub(crate) p99_ms: ByKind,
    p999_ms: ByKind,
    max_ms: ByKind,
    round_trips: ByKind,
    round_trips_p99: ByKind,
    wrong_answers: u64,
    failed_operations: u64,
    late_writes: u64,
    overdue_answers: u64,
    unjudged_answers: u64,
    dropped_reads: u64,
    /// The generators that did not finish the step, and their writes that had no acknowledgement.
    stopped_generators: usize,
    unacknowledged_writes: usize,
    /// Sessions of generators that ended by a failure or a change of the configuration.
    sessions_lost: u64,
    wire_bytes_per_op: f64,
    frames_per_op: f64,
    frames_per_second: f64,
    verbs_per_op: f64,
    wire_bytes_by_purpose: BTreeMap<String, f64>,
    verbs_by_purpose: BTreeMap<String, f64>,
    splits_per_second: f64,
    cpu_seconds: f64,
    cpu_seconds_by_role: CpuSeconds,
    cpu_ns_per_op: f64,
    range_deletes: u64,
    range_delete_max_ms: f64,
    /// The largest number of delegated operations that one generator served, over the mean.
    delegation_imbalance: f64,
    delegated_by_generator: Vec<u64>,
    counters: BTreeMap<String, u64>,
    events: BTreeMap<String, u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    eviction: Option<EvictionReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    waits: Option<WaitReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    breakdown: Option<Breakdown>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) timeline: Vec<SecondReport>,
}

/// What the coordinator measures beside the generators.
#[derive(Default)]
pub(crate) struct ServerSamples {
    pub(crate) cpu_seconds: CpuSeconds,
    /// The used bytes of the pool at the end of each second, if they were read.
    pub(crate) used_bytes: Vec<Option<u64>>,
}

/// Removes the `counters` whose names start with `prefix`, and returns them without the prefix.
fn extract_counters(counters: &mut BTreeMap<String, u64>, prefix: &str) -> BTreeMap<String, u64> {
    let extracted = counters.extract_if(.., |name, _| name.starts_with(prefix));
    extracted.map(|(name, count)| (name[prefix.len()..].to_owned(), count)).collect()
}

fn convert_to_ms(microseconds: u64) -> f64 {
    microseconds as f64 / 1e3
}

fn list_seconds(record: &Record, used_bytes: &[Option<u64>]) -> Vec<SecondReport> {
    let seconds = record.timeline.iter().enumerate().map(|(second, record)| SecondReport {
        second,
        operations: record.latency_us.get_count(),
        p99_ms: convert_to_ms(record.latency_us.get_quantile(0.99)),
        max_ms: convert_to_ms(record.latency_us.get_quantile(1.0)),
        failures: record.failure_count,
        used_bytes: used_bytes.get(second).copied().flatten(),
        trace: record.trace.summarize(),
    });
    seconds.collect()
}

/// A benchmark in progress, and then its result.
#[derive(Debug, Serialize)]
pub(crate) struct Report {
    /// Whether every check passed.
    ok: bool,
    workload: String,
    #[serde(flatten)]
    environment: Environment,
    compute_servers: u64,
    threads: u64,
    entries: u64,
    start: f64,
    /// The event time from which a further run continues. After stopped generators there is none,
    /// since only their result files describe the data.
    end: Option<f64>,
    p99_limit_ms: f64,
    /// The fastest step that met the limit, with the error counts of the whole benchmark.
    #[serde(flatten)]
    headline: StepReport,
    pool_bytes_per_entry: Option<f64>,
    /// The epoch of the pool at the end. It is 1 if no memory server was ever evicted or added.
    pub(crate) epoch: Option<u64>,
    pub(crate) load: Option<PassReport>,
    full_scan: Option<PassReport>,
    check: Option<CheckReport>,
    pub(crate) is_limited_by_capacity: bool,
    pub(crate) missing_processes: Vec<u64>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) faults: Vec<FaultReport>,
    steps: Vec<StepReport>,
    probes: Vec<StepReport>,
    /// Descriptions of the first errors.
    errors: Vec<String>,
}

impl Report {
    pub(crate) fn new(plan: &Plan, environment: Environment) -> Self {
        Self {
            ok: true,
            workload: plan.workload.name.clone(),
            environment,
            compute_servers: plan.process_count,
            threads: plan.thread_count,
            entries: plan.entry_count,
            start: plan.start,
            end: Some(plan.start),
            p99_limit_ms: plan.p99_limit.as_secs_f64() * 1e3,
            headline: StepReport::default(),
            pool_bytes_per_entry: None,
            epoch: None,
            load: None,
            full_scan: None,
            check: None,
            is_limited_by_capacity: false,
            missing_processes: Vec::new(),
            faults: Vec::new(),
            steps: Vec::new(),
            probes: Vec::new(),
            errors: Vec::new(),
        }
    }

    pub(crate) fn summarize_step(
        &self,
        plan: &Plan,
        step: &Step,
        record: &Record,
        servers: &ServerSamples,
    ) -> StepReport {
        let operation_count = record.count_operations().max(1) as f64;
        // A step that ended during its warm-up has no timed period.
        let seconds = record.elapsed_seconds.max(f64::MIN_POSITIVE);
        let ops_per_second = record.get_operation_rate(step.duration);
        let map_kinds = |get_value: &dyn Fn(&KindRecord) -> f64| -> ByKind {
            Kind::COUNTED.map(|kind| (kind, get_value(record.get_kind(kind)))).into()
        };
        let get_latency =
            |quantile| map_kinds(&|kind| convert_to_ms(kind.latency_us.get_quantile(quantile)));
        let get_counter = |name: &str| record.counters.get(name).copied().unwrap_or(0) as f64;
        let mut counters = record.counters.clone();
        let [wire_bytes_by_purpose, verbs_by_purpose] = PURPOSE_PREFIXES.map(|prefix| {
            let totals = extract_counters(&mut counters, prefix).into_iter();
            totals.map(|(purpose, total)| (purpose, total as f64 / operation_count)).collect()
        });
        counters.retain(|_, count| *count > 0);
        let events = extract_counters(&mut counters, EVENT_PREFIX);
        let mut cpu_seconds_by_role = servers.cpu_seconds.clone();
        cpu_seconds_by_role.insert("generator", record.cpu_seconds);
        let cpu_seconds: f64 = cpu_seconds_by_role.values().sum();
        let (served, trims) = (&record.served_counts, &record.get_kind(Kind::Trim).latency_us);
        let stops = &record.findings.stop_points;
        let served_mean = served.iter().sum::<u64>().max(1) as f64 / served.len().max(1) as f64;
        let timeline = list_seconds(record, &servers.used_bytes);
        StepReport {
            rate: step.rate,
            duration_seconds: step.duration.as_secs_f64(),
            warmup_seconds: step.warmup.as_secs_f64(),
            drain_seconds: (seconds - step.duration.as_secs_f64()).max(0.0),
            ops_per_second,
            ops_per_second_per_core: ops_per_second / self.environment.cores as f64,
            scanned_entries_per_second: record.entry_count as f64 / seconds,
            meets_p99: Measurement::new(step.rate, record, plan).meets_limit(plan.p99_limit),
            operations: Kind::COUNTED
                .map(|kind| (kind, record.get_kind(kind).latency_us.get_count()))
                .into(),
            p50_ms: get_latency(0.5),
            p99_ms: get_latency(0.99),
            p999_ms: get_latency(0.999),
            max_ms: get_latency(1.0),
            round_trips: map_kinds(&|kind| kind.round_trips.get_mean()),
            round_trips_p99: map_kinds(&|kind| kind.round_trips.get_quantile(0.99) as f64),
            wrong_answers: record.findings.count_wrong_answers(),
            failed_operations: record.findings.failed_operations,
            late_writes: record.findings.late_writes,
            overdue_answers: record.findings.get_overdue_count(),
            unjudged_answers: record.findings.count_unjudged_answers(),
            dropped_reads: record.findings.dropped_reads,
            stopped_generators: stops.len(),
            unacknowledged_writes: stops.iter().map(|stop| stop.unacknowledged.get_length()).sum(),
            sessions_lost: get_counter("sessions_lost") as u64,
            wire_bytes_per_op: (get_counter("sent_bytes") + get_counter("received_bytes"))
                / operation_count,
            frames_per_op: get_counter("frame_count") / operation_count,
            frames_per_second: get_counter("frame_count") / seconds,
            verbs_per_op: get_counter("verb_count") / operation_count,
            wire_bytes_by_purpose,
            verbs_by_purpose,
            splits_per_second: get_counter("splits") / seconds,
            cpu_seconds,
            cpu_seconds_by_role,
            waits: WaitReport::new(step, record),
            breakdown: Breakdown::new(&record.processes),
            cpu_ns_per_op: cpu_seconds * 1e9 / operation_count,
            range_deletes: trims.get_count(),
            range_delete_max_ms: convert_to_ms(trims.get_quantile(1.0)),
            delegation_imbalance: served.iter().max().map_or(0.0, |&max| max as f64 / served_mean),
            delegated_by_generator: served.clone(),
            counters,
            events,
            eviction: EvictionReport::measure(&timeline, self.p99_limit_ms),
            timeline,
        }
    }

    /// Counts the wrong answers of `record`, which fail the benchmark wherever they occur.
    fn add_wrong_answers(&mut self, record: &Record) {
        self.headline.wrong_answers += record.findings.count_wrong_answers();
        record.findings.list_wrong_examples().into_iter().for_each(|error| self.add_error(error));
    }

    /// Adds the scan of every entry, after which the pool had `used_bytes`.
    pub(crate) fn add_full_scan(&mut self, record: &Record, used_bytes: Option<u64>) {
        self.add_wrong_answers(record);
        self.full_scan = Some(PassReport::new(record));
        self.pool_bytes_per_entry =
            used_bytes.map(|bytes| bytes as f64 / record.entry_count.max(1) as f64);
    }

    /// Adds the check of the pool, which follows the full scan.
    pub(crate) fn add_check(&mut self, check: CheckReport) {
        for problem in check.problems.iter().take(5) {
            self.add_error(format!("pool check: {problem}"));
        }
        self.ok &= check.ok;
        self.check = Some(check);
    }

    /// Fails the benchmark.
    pub(crate) fn add_error(&mut self, error: String) {
        self.ok = false;
        self.errors.push(error);
    }

    /// Adds a trial of the rate search, which may overload the system.
    pub(crate) fn add_probe(&mut self, record: &Record, summary: StepReport) {
        self.add_wrong_answers(record);
        self.probes.push(StepReport { timeline: Vec::new(), ..summary });
    }

    pub(crate) fn add_step(
        &mut self,
        plan: &Plan,
        step: &Step,
        record: &Record,
        summary: StepReport,
    ) {
        let is_complete = self.end.is_some() && summary.stopped_generators == 0;
        self.end = is_complete.then(|| Pace::new(&plan.workload, step).get_event_end());
        let totals = &self.headline;
        let is_better = summary.meets_p99 && (!totals.meets_p99 || summary.rate > totals.rate);
        self.headline = StepReport {
            wrong_answers: totals.wrong_answers,
            failed_operations: totals.failed_operations + summary.failed_operations,
            sessions_lost: totals.sessions_lost + summary.sessions_lost,
            late_writes: totals.late_writes + summary.late_writes,
            ..if self.steps.is_empty() || is_better { &summary } else { totals }.clone()
        };
        self.add_wrong_answers(record);
        if !plan.tolerates_faults {
            record
                .findings
                .list_failure_examples()
                .iter()
                .for_each(|error| self.add_error(error.clone()));
        }
        if summary.late_writes > 0 {
            let (count, timeout) = (summary.late_writes, plan.write_timeout);
            self.add_error(format!("{count} writes exceeded the write timeout of {timeout:?}"));
        }
        if summary.stopped_generators > 0 {
            let StepReport { stopped_generators, rate, unacknowledged_writes, .. } = summary;
            self.add_error(format!(
                "{stopped_generators} generators did not finish the step at {rate} ops/s, and left \
                 {unacknowledged_writes} writes unacknowledged"
            ));
        }
        if summary.dropped_reads > 0 {
            self.add_error(format!(
                "the generators fell behind and dropped {} reads",
                summary.dropped_reads
            ));
        }
        self.steps.push(summary);
    }

    /// Prints the report, and returns the exit status of the benchmark.
    pub(crate) fn print_result(mut self, is_json: bool, has_timeline: bool) -> Result<ExitCode> {
        for step in self.steps.iter_mut().chain([&mut self.headline]).filter(|_| !has_timeline) {
            step.timeline.clear();
        }
        if is_json {
            writeln!(io::stdout(), "{}", serde_json::to_string(&self)?)?;
            self.errors.iter().for_each(|error| eprintln!("error: {error}"));
        } else {
            write!(io::stdout(), "{self}")?;
        }
        Ok(if self.ok { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}
