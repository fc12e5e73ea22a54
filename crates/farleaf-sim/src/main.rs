//! Runs a range of simulator seeds, or replays one.

use std::num::NonZero;
use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use farleaf_fabric::SeededBug;
use farleaf_sim::{Campaign, run_at_scale};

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
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if let Some(level) = arguments.log {
        let format = tracing_subscriber::fmt().without_time().with_target(false).with_ansi(false);
        format.with_max_level(level).init();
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
        seeded_bug: arguments.bug.map(|name| SeededBug(name.leak())),
    };
    let summary = campaign.run();
    println!("{summary}");
    if summary.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
