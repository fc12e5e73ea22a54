//! The options that a benchmark has on one machine and on many.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::{Args, Command, FromArgMatches, ValueEnum, value_parser};

use crate::driver::PoolSettings;
use crate::parcel::Retention;
use crate::plan::Plan;
use crate::report::Environment;
use crate::units::{parse_count, parse_duration, parse_event_time, parse_size};
use crate::view::OptionalWrites;
use crate::workload::{Mix, TimeLimit, Workload};

const DEFAULT_WRITE_TIMEOUT: Duration = Duration::from_secs(1);
pub(crate) const MAX_DURATION: Duration = Duration::from_secs(7 * 24 * 3600);

/// Context of an error that is due to the command line. The exit status is 2.
#[derive(Debug, thiserror::Error)]
#[error("invalid options")]
pub(crate) struct UsageError;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum DriverName {
    /// Each generator thread is a worker of the library
    Library,
    /// Each generator runs Tokio tasks on an async client of its own
    Client,
    /// Each generator pipelines commands to one `farleaf serve` process
    Resp,
    /// Sharded Valkey instead of Farleaf, with a replica per shard
    Valkey,
}

fn parse_workload(text: &str) -> Result<Workload, String> {
    Workload::load(Path::new(text)).map_err(|error| format!("{error:#}"))
}

#[derive(Clone, Debug, Args)]
pub(crate) struct RunArguments {
    /// A workload file, or the name of a built-in workload
    #[arg(long, value_name = "FILE", default_value = "parcel-mix", value_parser = parse_workload)]
    pub(crate) workload: Workload,
    /// The timed length of a run
    #[arg(long, default_value = "8s", value_parser = parse_duration)]
    duration: Duration,
    /// The time at the same rate before that, which is checked and not timed
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = parse_duration)]
    warmup: Duration,
    /// The limit on p99 of every operation type
    #[arg(long, value_name = "DURATION", default_value = "10ms", value_parser = parse_duration)]
    p99: Duration,
    /// How generators reach the index
    #[arg(long, default_value = "library", ignore_case = true)]
    pub(crate) driver: DriverName,
    /// Generators per process
    #[arg(long, value_name = "N", default_value = "1", value_parser = value_parser!(u64).range(1..=256))]
    pub(crate) threads: u64,
    /// The cache bound of each compute server [default: that of the library]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    cache: Option<u64>,
    /// The event time at which the run begins [default: the length of the history]
    #[arg(long, value_name = "SECONDS", value_parser = parse_event_time)]
    start: Option<f64>,
    /// Delete entries older than this many event seconds with range deletes
    #[arg(long, value_name = "SECONDS", value_parser = parse_event_time)]
    keep: Option<f64>,
    /// A write that takes longer than this from its due time fails the run [default: 1s, or 20s
    /// with --fault]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub(crate) write_timeout: Option<Duration>,
    /// The largest clock difference between processes [default: 1ms on one machine, else 100ms]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    clock_error: Option<Duration>,
    /// Spread the clocks of the generators evenly over this time, so that their keys are that far apart
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_duration)]
    pub(crate) clock_skew: Duration,
    /// Count failed operations without failing the run. Failed writes are always retried
    #[arg(long)]
    tolerate_faults: bool,
    /// The bound on unfinished operations per generator
    #[arg(long, value_name = "N", default_value = "32768", value_parser = parse_count)]
    max_outstanding: u64,
    /// The shortest sleep of a generator, during which due operations accumulate
    #[arg(long, value_name = "DURATION", default_value = "100us", value_parser = parse_duration)]
    batch_interval: Duration,
}

impl RunArguments {
    /// Returns the default options for the built-in workload `name`.
    pub(crate) fn for_workload(name: &str) -> Self {
        let command = Self::augment_args(Command::new("bench"));
        let matches = command.get_matches_from(["bench", "--workload", name]);
        Self::from_arg_matches(&matches).expect("every option has a default")
    }

    /// Returns the plan, with `clock_error` unless the command line has one.
    pub(crate) fn create_plan(
        &self,
        entry_count: u64,
        process_count: u64,
        clock_error: Duration,
    ) -> Result<Plan> {
        let clock_error = self.clock_error.unwrap_or(clock_error);
        let write_timeout = self.write_timeout.unwrap_or(DEFAULT_WRITE_TIMEOUT);
        for (name, value, min) in [
            ("--duration", self.duration, Duration::from_millis(1)),
            ("--warmup", self.warmup, Duration::ZERO),
            ("--p99", self.p99, Duration::from_micros(1)),
            ("--write-timeout", write_timeout, Duration::from_millis(1)),
            ("--clock-error", clock_error, Duration::ZERO),
            ("--clock-skew", self.clock_skew, Duration::ZERO),
        ] {
            ensure!(
                (min..=MAX_DURATION).contains(&value),
                "{name} is {value:?}, and must be {min:?} to 7 days"
            );
        }
        let history_length = self.workload.get_history_length(entry_count);
        let start = self.start.unwrap_or(history_length);
        TimeLimit::new(&self.workload, entry_count)
            .validate_time(start.max(history_length), "--entries and --start")?;
        let keep = self.keep.or(match &self.workload.mix {
            Mix::Parcel(mix) if mix.trims_history => {
                Some(history_length.max((mix.depot_count + 1) as f64 / mix.event_rate))
            }
            _ => None,
        });
        ensure!(
            !self.workload.has_hashed_keys()
                || (keep.is_none() && self.driver != DriverName::Valkey && start >= history_length),
            "a workload with hashed keys allows no --keep, --driver valkey or --start below {history_length}"
        );
        let has_snapshots =
            matches!(&self.workload.mix, Mix::Ycsb(mix) if mix.snapshot_ratio > 0.0);
        ensure!(
            !has_snapshots || self.driver != DriverName::Resp,
            "snapshot_ratio allows no --driver resp"
        );
        let retention = match (&self.workload.mix, keep) {
            // A shorter retention would take more than 8 range deletes per insert.
            (Mix::Parcel(mix), Some(keep)) if keep * mix.event_rate < mix.depot_count as f64 => {
                let min = mix.depot_count as f64 / mix.event_rate;
                bail!("--keep is {keep:?}, and must be at least depot_count / event_rate = {min:?}")
            }
            (Mix::Parcel(mix), keep) => keep.map(|max_age| Retention::new(mix, max_age)),
            (Mix::Ycsb(_), _) => None,
        };
        Ok(Plan {
            workload: self.workload.clone(),
            entry_count,
            start,
            process_count,
            thread_count: self.threads,
            write_timeout,
            clock_error: clock_error + self.clock_skew,
            clock_skew: self.clock_skew,
            warmup: self.warmup,
            duration: self.duration,
            p99_limit: self.p99,
            retention,
            optional_writes: OptionalWrites::default(),
            tolerates_faults: self.tolerate_faults,
            records_intervals: false,
            max_outstanding: self.max_outstanding as usize,
            batch_interval: self.batch_interval,
        })
    }

    pub(crate) fn create_pool_settings(&self, addresses: Vec<String>) -> PoolSettings {
        PoolSettings { addresses, cache_bytes: self.cache, preload_cache: false }
    }

    pub(crate) fn describe_environment(
        &self,
        memory_servers: usize,
        durable: Option<bool>,
    ) -> Environment {
        let driver = format!("{:?}", self.driver).to_lowercase();
        Environment { driver, memory_servers, durable, cores: count_cores() }
    }
}

#[derive(Clone, Copy, Debug, Args)]
pub(crate) struct OutputArguments {
    /// Print the report as one JSON object
    #[arg(long)]
    pub(crate) json: bool,
    /// Add throughput, latency, failures and pool usage for each second
    #[arg(long)]
    pub(crate) timeline: bool,
}

pub(crate) fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
