//! A benchmark across machines, without a coordinator.
//!
//! Every process derives the same schedule from the same command line, runs one phase of it, and
//! writes a result file. The files of any phases merge into one report.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufReader, Read};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, ValueEnum, value_parser};
use farleaf::admin;
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::{Deserialize, Serialize};

use crate::arguments::{DriverName, OutputArguments, RunArguments, UsageError};
use crate::driver::Target;
use crate::generator::{Command, GeneratorGroup, Setup};
use crate::pace::Step;
use crate::plan::Plan;
use crate::record::Record;
use crate::report::{Environment, PassReport, Report, ServerSamples};
use crate::units::{parse_count, parse_event_time};

const DEFAULT_CLOCK_ERROR: Duration = Duration::from_millis(100);
const MAX_RESULT_BYTES: u64 = 256 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize, Deserialize)]
enum Phase {
    /// Store this process's share of the history in a pool that has none of it
    Load,
    /// Run one step per rate from --start-at
    Run,
    /// Check this process's share of the entries after those steps
    Verify,
}

/// Parses seconds since 1970, or a time in RFC 3339 format.
fn parse_wall_time(text: &str) -> Result<SystemTime, String> {
    let elapsed =
        text.trim().parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    let time = elapsed.and_then(|elapsed| SystemTime::UNIX_EPOCH.checked_add(elapsed));
    time.or_else(|| humantime::parse_rfc3339(text.trim()).ok()).ok_or_else(|| {
        "expected seconds since 1970, or a time such as 2030-01-31T12:00:00Z".to_owned()
    })
}

#[derive(Debug, Args)]
pub(crate) struct ProcessArguments {
    /// The phase to run. Give every process and phase the same options otherwise
    #[arg(long, ignore_case = true)]
    phase: Phase,
    /// Members of the pool that receives the test data. FARLEAF_MEMORY is ignored
    #[arg(long, value_name = "ADDRS", value_delimiter = ',', required = true)]
    memory: Vec<String>,
    /// The index of this process, from 0
    #[arg(long, value_name = "N")]
    process_index: u64,
    /// The number of processes
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..=65_536))]
    process_count: u64,
    /// The result file
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The entries of the history, such as 3B
    #[arg(long, value_name = "N", value_parser = parse_count)]
    entries: u64,
    /// Operations per second of all processes together. A list runs one step per rate
    #[arg(long, value_name = "N,...", value_delimiter = ',', value_parser = parse_count)]
    #[arg(required_if_eq("phase", "run"))]
    rate: Vec<u64>,
    /// The common start of the first step, in seconds since 1970 or in RFC 3339 format
    #[arg(long, value_name = "TIME", value_parser = parse_wall_time, required_if_eq("phase", "run"))]
    start_at: Option<SystemTime>,
    /// The indexes of the processes that may be killed. No read requires their writes
    #[arg(long, value_name = "N,...", value_delimiter = ',')]
    victims: Vec<u64>,
    /// The event time before which the writes of victims are still required [default: --start]
    #[arg(long, value_name = "SECONDS", value_parser = parse_event_time)]
    victims_from: Option<f64>,
    #[command(flatten)]
    run: RunArguments,
}

/// The content of a result file, which is JSON compressed with gzip.
#[derive(Serialize, Deserialize)]
struct ProcessResult {
    plan: Plan,
    environment: Environment,
    process_index: u64,
    phase: Phase,
    steps: Vec<Step>,
    /// One per finished step, or one for another phase.
    records: Vec<Record>,
    /// The used bytes of the pool after the verify phase, from process 0.
    used_bytes: Option<u64>,
}

impl ProcessResult {
    /// Replaces the file atomically, so that a killed process leaves its finished steps.
    fn write_file(&self, path: &Path) -> Result<()> {
        let write_compressed = || -> Result<()> {
            let mut encoder = GzEncoder::new(Vec::new(), Compression::default());
            std::io::Write::write_all(&mut encoder, &serde_json::to_vec(self)?)?;
            let partial_path = path.with_added_extension("partial");
            std::fs::write(&partial_path, encoder.finish()?)?;
            Ok(std::fs::rename(partial_path, path)?)
        };
        write_compressed().with_context(|| format!("cannot write {}", path.display()))
    }

    fn read_file(path: &Path) -> Result<Self> {
        let read_compressed = || -> Result<Self> {
            let decoder = GzDecoder::new(File::open(path)?).take(MAX_RESULT_BYTES);
            Ok(serde_json::from_reader(BufReader::new(decoder))?)
        };
        read_compressed()
            .with_context(|| format!("{} is not a readable result file", path.display()))
    }
}

impl ProcessArguments {
    fn create_setup(&self) -> Result<(Setup, Vec<Step>)> {
        let (process_index, count) = (self.process_index, self.process_count);
        for &index in self.victims.iter().chain([&process_index]) {
            ensure!(
                index < count,
                "the process index {index} is not below --process-count {count}"
            );
        }
        let mut plan = self.run.create_plan(self.entries, count, DEFAULT_CLOCK_ERROR)?;
        plan.set_victims(&self.victims, self.victims_from.unwrap_or(plan.start));
        let mut pool = self.run.create_pool_settings(self.memory.clone());
        pool.preload_cache = matches!(self.phase, Phase::Run);
        let target = match self.run.driver {
            DriverName::Library => Target::Library(pool),
            DriverName::Client => Target::Client(pool),
            DriverName::Resp | DriverName::Valkey => bail!("--driver must be library or client"),
        };
        let steps =
            plan.schedule_steps(&self.rate, self.start_at.unwrap_or(SystemTime::UNIX_EPOCH))?;
        Ok((Setup { plan, target, process_index }, steps))
    }

    pub(crate) fn run(self, token: Option<&[u8]>) -> Result<ExitCode> {
        let (setup, steps) = self.create_setup().context(UsageError)?;
        let mut result = ProcessResult {
            plan: setup.plan.clone(),
            environment: self.run.describe_environment(self.memory.len()),
            process_index: self.process_index,
            phase: self.phase,
            steps: steps.clone(),
            records: Vec::new(),
            used_bytes: None,
        };
        result.write_file(&self.output)?;
        let group = GeneratorGroup::start(&setup, token)?;
        match self.phase {
            Phase::Load => result.records.push(group.execute(Command::Load)?),
            Phase::Run => {
                let mut is_behind = false;
                for step in steps {
                    let mut record = group.execute(Command::Run(step))?;
                    // Writes that outlast their step invalidate the checks of the next one too.
                    record.findings.late_writes += u64::from(is_behind);
                    let deadline = step.wall_start + step.get_length() + setup.plan.write_timeout;
                    is_behind = SystemTime::now() > deadline;
                    result.records.push(record);
                    result.write_file(&self.output)?;
                }
            }
            Phase::Verify => {
                steps
                    .into_iter()
                    .try_for_each(|step| group.execute(Command::Skip(step)).map(drop))?;
                result.records.push(group.execute(Command::Verify)?);
            }
        }
        group.close();
        if self.phase == Phase::Verify && self.process_index == 0 {
            let options = self.run.create_pool_settings(self.memory).create_options(token);
            result.used_bytes = admin::get_status(&options).ok().map(|status| status.used_bytes);
        }
        result.write_file(&self.output)?;
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(Debug, Args)]
pub(crate) struct MergeArguments {
    /// The result files of one benchmark, of any of its phases
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    #[command(flatten)]
    output: OutputArguments,
}

/// Merges the results of one phase into the first of them. Returns the processes without a record.
fn merge_phase(mut results: Vec<ProcessResult>) -> Result<(ProcessResult, BTreeSet<u64>)> {
    results.sort_by_key(|result| result.process_index);
    let mut results = results.into_iter();
    let mut total = results.next().expect("the phase has a file");
    let record_count = if total.phase == Phase::Run { total.steps.len() } else { 1 };
    let mut missing: BTreeSet<_> = (0..total.plan.process_count).collect();
    missing.retain(|&index| index != total.process_index || total.records.len() < record_count);
    let mut previous_index = total.process_index;
    for result in results {
        let index = result.process_index;
        ensure!(index != previous_index, "two files are from process {index}");
        ensure!(
            result.plan == total.plan && (result.steps == total.steps || total.phase != Phase::Run),
            "processes {} and {index} ran with different options",
            total.process_index
        );
        missing.retain(|&other| other != index || result.records.len() < record_count);
        total.records.resize_with(total.records.len().max(result.records.len()), Record::default);
        total.records.iter_mut().zip(result.records).for_each(|(sum, record)| sum.merge(record));
        total.environment.cores += result.environment.cores;
        previous_index = index;
    }
    Ok((total, missing))
}

impl MergeArguments {
    pub(crate) fn run(self) -> Result<ExitCode> {
        let mut phases = BTreeMap::<Phase, Vec<ProcessResult>>::new();
        for path in &self.files {
            let result = ProcessResult::read_file(path)?;
            phases.entry(result.phase).or_default().push(result);
        }
        let phases = phases.into_values().map(merge_phase).collect::<Result<Vec<_>>>()?;
        let (main, _) =
            phases.iter().find(|(total, _)| total.phase == Phase::Run).unwrap_or(&phases[0]);
        let mut report = Report::new(&main.plan, main.environment.clone());
        for (total, missing) in &phases {
            let ProcessResult { plan, phase, .. } = total;
            let is_victim =
                |index: &u64| plan.victims.generators.contains(&(index * plan.thread_count));
            if *phase == Phase::Run && missing.iter().all(is_victim) {
                report.missing_processes.extend(missing);
            } else if !missing.is_empty() {
                report.add_error(
                    format!("processes {missing:?} did not finish the {phase:?} phase")
                        .to_lowercase(),
                );
            }
            add_phase(&mut report, total);
        }
        report.print_result(self.output.json, self.output.timeline)
    }
}

fn add_phase(report: &mut Report, total: &ProcessResult) {
    for (index, record) in total.records.iter().enumerate() {
        match (total.phase, total.steps.get(index)) {
            (Phase::Load, _) => report.load = Some(PassReport::new(record)),
            (Phase::Run, Some(step)) => {
                let summary =
                    report.summarize_step(&total.plan, step, record, &ServerSamples::default());
                report.add_step(&total.plan, step, record, summary);
            }
            (Phase::Run, None) => report.add_error("a file has more records than steps".to_owned()),
            (Phase::Verify, _) => report.add_full_scan(record, total.used_bytes),
        }
    }
}
