//! A benchmark across machines, without a coordinator.
//!
//! Every process derives the same schedule from the same command line, runs one phase of it, and
//! writes a result file. The files of any phases merge into one report.

mod merge;
mod result;
mod sampling;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, value_parser};
use farleaf::admin;
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::arguments::{DriverName, MAX_DURATION, RunArguments, UsageError};
use crate::driver::Target;
use crate::generator::{Command, GeneratorGroup, STOP_FLAG, Setup};
use crate::pace::{Pace, Step};
use crate::plan::Plan;
use crate::unfinished::UnfinishedWrites;
use crate::units::{parse_count, parse_duration, parse_event_time};
use result::{Phase, PhaseResult, ProcessResult};
use sampling::measure_usage;

pub(crate) use merge::MergeArguments;

const DEFAULT_CLOCK_ERROR: Duration = Duration::from_millis(100);
/// The share of the warm-up that `--ramp` takes.
const RAMP_SHARE: f64 = 0.75;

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
    /// Raise the rate linearly from 0 during the first three quarters of the warm-up of each step
    // It is off so that a run shows the cold start unless asked otherwise (journal/large-clusters.md).
    #[arg(long)]
    ramp: bool,
    /// The common start of the first step, in seconds since 1970 or in RFC 3339 format
    #[arg(long, value_name = "TIME", value_parser = parse_wall_time, required_if_eq("phase", "run"))]
    start_at: Option<SystemTime>,
    /// The time after the end of the last step at which the run stops with its operations unfinished
    /// [default: --write-timeout]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    max_overrun: Option<Duration>,
    /// The result files of all earlier runs on this data. The phase continues after those runs, and
    /// requires none of the writes that they left unfinished. `verify` needs them after a run
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with = "start")]
    after: Vec<PathBuf>,
    /// The indexes of the processes that may be killed. No read requires their writes
    #[arg(long, value_name = "N,...", value_delimiter = ',')]
    victims: Vec<u64>,
    /// The event time before which the writes of victims are still required [default: --start]
    #[arg(long, value_name = "SECONDS", value_parser = parse_event_time)]
    victims_from: Option<f64>,
    #[command(flatten)]
    run: RunArguments,
}

impl ProcessArguments {
    /// Makes `plan` continue after the runs of `--after`. Returns the steps of the last of them,
    /// and whether it had a late write.
    fn apply_earlier_runs(&self, plan: &mut Plan) -> Result<Option<(Vec<Step>, bool)>> {
        // The order of non-negative numbers is that of their bits.
        let get_key = |result: &ProcessResult| (result.plan.start.to_bits(), result.phase);
        let (mut unfinished, mut last_steps) = (UnfinishedWrites::default(), None);
        for mut run in PhaseResult::read_files(&self.after, get_key)? {
            if run.total.phase != Phase::Run {
                continue;
            }
            run.add_missing_stop_points(|_| true);
            let ProcessResult { plan: earlier, steps, records, .. } = run.total;
            ensure!(
                earlier.workload.mix == plan.workload.mix
                    && earlier.entry_count == plan.entry_count,
                "--after has a run with another --workload or --entries"
            );
            ensure!(
                last_steps.is_none() || earlier.start == plan.start,
                "--after has a run that ends at event time {}, and the next one starts at {}",
                plan.start,
                earlier.start
            );
            let last_step = steps.last().context("--after has a run without steps")?;
            plan.start = Pace::new(&plan.workload, last_step).get_event_end();
            let has_late_writes = records.iter().any(|record| record.findings.late_writes > 0);
            let stops = records.into_iter().flat_map(|record| record.findings.stop_points);
            unfinished.add_run(plan.start, earlier.get_generator_count(), stops.collect())?;
            last_steps = Some((steps, has_late_writes));
        }
        ensure!(
            self.after.is_empty() || last_steps.is_some(),
            "--after has no file of a run phase"
        );
        plan.optional_writes.unfinished = Arc::new(unfinished);
        Ok(last_steps)
    }

    /// Runs the steps of `result` until the deadline or a signal, and writes each record to the file.
    fn run_steps(&self, group: &GeneratorGroup, result: &mut ProcessResult) -> Result<()> {
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, STOP_FLAG.clone())?;
        }
        let mut is_behind = false;
        for step in result.steps.clone() {
            let deadline = step.schedule_end.expect("the steps are a schedule").deadline;
            if STOP_FLAG.load(Ordering::Relaxed) || SystemTime::now() >= deadline {
                ensure!(!result.records.is_empty(), "the run that began at --start-at is over");
                break;
            }
            let timed_from = step.wall_start + step.warmup;
            let mut record = measure_usage(self.process_index, timed_from, || {
                group.execute(Command::Run(step))
            })?;
            // Writes that outlast their step invalidate the checks of the next one too.
            record.findings.late_writes += u64::from(is_behind);
            let step_end = step.wall_start + step.get_length();
            is_behind = SystemTime::now() > step_end + result.plan.write_timeout;
            let is_stopped = !record.findings.stop_points.is_empty();
            result.records.push(record);
            result.write_file(&self.output)?;
            if is_stopped {
                break;
            }
        }
        Ok(())
    }

    /// Returns the setup, the steps, and whether the last run of `--after` had a late write.
    fn create_setup(&self) -> Result<(Setup, Vec<Step>, bool)> {
        let (process_index, count) = (self.process_index, self.process_count);
        for &index in self.victims.iter().chain([&process_index]) {
            ensure!(
                index < count,
                "the process index {index} is not below --process-count {count}"
            );
        }
        let mut plan = self.run.create_plan(self.entries, count, DEFAULT_CLOCK_ERROR)?;
        let max_overrun = self.max_overrun.unwrap_or(plan.write_timeout);
        ensure!(
            max_overrun <= MAX_DURATION,
            "--max-overrun is {max_overrun:?}, and must be at most 7 days"
        );
        // Only the files tell whether a generator stopped early.
        ensure!(
            self.phase != Phase::Verify || self.rate.is_empty() || !self.after.is_empty(),
            "--phase verify needs --after with the result files of the run at --rate, or it would \
             report the writes of stopped generators as lost"
        );
        let last_steps = self.apply_earlier_runs(&mut plan)?;
        plan.set_victims(&self.victims, self.victims_from.unwrap_or(plan.start));
        let mut pool = self.run.create_pool_settings(self.memory.clone());
        pool.preload_cache = matches!(self.phase, Phase::Run);
        let target = match self.run.driver {
            DriverName::Library => Target::Library(pool),
            DriverName::Client => Target::Client(pool),
            DriverName::Resp | DriverName::Valkey => bail!("--driver must be library or client"),
        };
        let has_late_writes = matches!(last_steps, Some((_, true)));
        let steps = match last_steps {
            Some((steps, _)) if self.phase == Phase::Verify => steps,
            _ => {
                let wall_start = self.start_at.unwrap_or(SystemTime::UNIX_EPOCH);
                let ramp = if self.ramp { plan.warmup.mul_f64(RAMP_SHARE) } else { Duration::ZERO };
                plan.schedule_steps(&self.rate, wall_start, max_overrun, ramp)?
            }
        };
        Ok((Setup { plan, target, process_index }, steps, has_late_writes))
    }

    pub(crate) fn run(self, token: Option<&[u8]>) -> Result<ExitCode> {
        let (setup, steps, has_late_writes) = self.create_setup().context(UsageError)?;
        let mut result = ProcessResult {
            plan: setup.plan.clone(),
            environment: self.run.describe_environment(self.memory.len(), None),
            process_index: self.process_index,
            phase: self.phase,
            steps: steps.clone(),
            records: Vec::new(),
            used_bytes: None,
        };
        result.write_file(&self.output)?;
        let group = GeneratorGroup::start(&setup, token)?;
        let run_pass = |command| {
            measure_usage(self.process_index, SystemTime::now(), || group.execute(command))
        };
        match self.phase {
            Phase::Load => result.records.push(run_pass(Command::Load)?),
            Phase::Run => self.run_steps(&group, &mut result)?,
            Phase::Verify => {
                steps
                    .into_iter()
                    .try_for_each(|step| group.execute(Command::Skip(step)).map(drop))?;
                if has_late_writes {
                    group.execute(Command::ExcuseLateWrites)?;
                }
                result.records.push(run_pass(Command::Verify)?);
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
