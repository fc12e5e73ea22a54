//! Runs a range of simulator seeds, replays one, or measures the cost of a workload.

use std::num::NonZero;
use std::process::ExitCode;
use std::time::Duration;

use clap::{Args, Parser};
use farleaf_bench::units::{parse_count, parse_duration};
use farleaf_fabric::SeededBug;
use farleaf_sim::{
    BenchmarkOptions, Campaign, NetworkProfile, ServerFault, run_at_scale, run_benchmark,
};

/// Runs Farleaf on a simulated network under random faults, and checks its promises.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The number of threads [default: one per core].
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Stop after this many failures.
    #[arg(long, default_value_t = 10)]
    max_failures: usize,
    /// Enable the seeded bug of this name.
    #[arg(long)]
    bug: Option<String>,
    /// Instead of seeds, run this many workers through one script, and print the cost of each phase.
    #[arg(long, value_name = "WORKERS", value_parser = clap::value_parser!(u16).range(2..=1300))]
    scale: Option<u16>,
    /// Log faults and recoveries (info), requests too (debug), or every verb too (trace).
    #[arg(long, value_name = "LEVEL")]
    log: Option<tracing::Level>,
    /// Instead of seeds, run this workload file or built-in workload, and print its cost.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["scale", "count"])]
    workload: Option<String>,
    #[command(flatten)]
    benchmark: BenchmarkArguments,
}

#[derive(Args)]
#[command(next_help_heading = "Options of --workload, whose defaults depend on --network")]
#[group(requires = "workload")]
struct BenchmarkArguments {
    /// The reference setup [default: fast].
    #[arg(long, ignore_case = true)]
    network: Option<NetworkProfile>,
    /// The number of compute servers.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=1300))]
    workers: Option<u64>,
    /// The number of memory servers.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(2..))]
    memory_servers: Option<u8>,
    /// The least time from a request to its reply.
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    round_trip: Option<Duration>,
    /// The bytes per second of the link of each memory server.
    #[arg(long, value_name = "N", value_parser = parse_count)]
    link_rate: Option<u64>,
    /// The time that a request or a reply takes on that link.
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    message_time: Option<Duration>,
    /// The time for which a generator collects due operations.
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    batch_interval: Option<Duration>,
    /// Spread the clocks of the generators evenly over this time, which is half of a suitable warm-up.
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    clock_skew: Option<Duration>,
    /// Give the work of each compute server this percentage of its time on a real core [default: no time].
    #[arg(long, value_name = "PERCENT")]
    processor_time: Option<u64>,
    /// Give each memory server a redo log whose syncs take this long [default: no log].
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    sync_time: Option<Duration>,
    /// Operations per second.
    #[arg(long, value_name = "N", value_parser = parse_count)]
    rate: Option<u64>,
    /// The virtual time before the measurement.
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    warmup: Option<Duration>,
    /// The virtual time of the measurement.
    #[arg(long, value_parser = parse_duration)]
    duration: Option<Duration>,
    /// The entries that are loaded first.
    #[arg(long, value_name = "N", value_parser = parse_count)]
    entries: Option<u64>,
    /// Replace a key of the workload, such as depot_count=16. It may be repeated.
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Begin with 25%, 50% and 75% of the rate, each for the time of the warm-up.
    #[arg(long)]
    ramp: bool,
    /// Start with empty caches.
    #[arg(long)]
    cold: bool,
    /// What happens to one memory server after the warmup.
    #[arg(long)]
    fault: Option<ServerFault>,
    /// The virtual time between that fault and the measurement.
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    settling_time: Option<Duration>,
}

impl BenchmarkArguments {
    fn create_options(self, workload: &str) -> BenchmarkOptions {
        let network = self.network.unwrap_or(NetworkProfile::Fast);
        let mut options = BenchmarkOptions::new(workload, network);
        options.fleet.overrides = self.set;
        options.fleet.worker_count = self.workers.unwrap_or(options.fleet.worker_count);
        options.fleet.entry_count = self.entries.unwrap_or(options.fleet.entry_count);
        options.server_count = self.memory_servers.map_or(options.server_count, usize::from);
        let BenchmarkOptions { link_speed, fleet, .. } = &mut options;
        link_speed.bytes_per_second = self.link_rate.unwrap_or(link_speed.bytes_per_second).max(1);
        link_speed.message_time = self.message_time.unwrap_or(link_speed.message_time);
        fleet.batch_interval = self.batch_interval.unwrap_or(fleet.batch_interval);
        fleet.clock_skew = self.clock_skew.unwrap_or_default();
        options.round_trip = self.round_trip.unwrap_or(options.round_trip);
        options.rate = self.rate.map_or(options.rate, |rate| rate as f64);
        options.warmup = self.warmup.unwrap_or(options.warmup);
        options.duration = self.duration.unwrap_or(options.duration);
        options.processor_percent = self.processor_time;
        options.sync_time = self.sync_time;
        options.settling_time = self.settling_time.unwrap_or_default();
        BenchmarkOptions {
            has_ramp: self.ramp,
            preloads_cache: !self.cold,
            fault: self.fault,
            ..options
        }
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if let Some(level) = arguments.log {
        let format = tracing_subscriber::fmt().without_time().with_target(false).with_ansi(false);
        format.with_max_level(level).init();
    }
    let seeded_bug = arguments.bug.map(|name| SeededBug(name.leak()));
    if let Some(workload) = &arguments.workload {
        let options = arguments.benchmark.create_options(workload);
        let result =
            run_benchmark(&BenchmarkOptions { seed: arguments.seed, seeded_bug, ..options });
        match &result {
            Ok(report) => print!("{report}"),
            Err(error) => eprintln!("error: {error:#}"),
        }
        return ExitCode::from(u8::from(result.is_err()));
    }
    if let Some(worker_count) = arguments.scale {
        for round_trip in [Duration::from_micros(2), Duration::from_millis(5)] {
            println!("Round trip {round_trip:?}:");
            run_at_scale(worker_count.into(), round_trip)
                .iter()
                .for_each(|it| println!("  {it:?}"));
        }
        return ExitCode::SUCCESS;
    }
    let thread_count = arguments.threads.or_else(|| std::thread::available_parallelism().ok());
    let campaign = Campaign {
        seeds: arguments.seed..arguments.seed.saturating_add(arguments.count),
        thread_count: thread_count.map_or(1, NonZero::get),
        max_failures: arguments.max_failures,
        seeded_bug,
    };
    let summary = campaign.run();
    println!("{summary}");
    if summary.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
