//! Workloads, answer checks and reports for Farleaf.
//!
//! [`Arguments`] is the whole of `farleaf bench`, with its subcommands. It starts the current
//! executable as `memory`, `serve`, `check` and `bench generator`, so it belongs in the `farleaf`
//! binary.
//!
//! A *generator* is one thread that owns a connection, and runs its share of a workload as an open
//! loop. Every key, value and write time is a function of the workload, so generators check each
//! answer without sharing state. workloads/README.md defines the workloads and the checks.

mod arguments;
pub mod chart;
mod counters;
mod distributed;
mod driver;
mod fault;
mod generator;
mod hash;
mod histogram;
mod limits;
mod local;
mod overdue;
mod pace;
mod parcel;
mod plan;
mod plot;
mod progress;
mod record;
pub mod recovery;
mod report;
mod request;
mod scenario;
mod search;
mod secondary;
mod share;
pub mod simulation;
mod trace;
mod unfinished;
pub mod units;
mod usage;
mod view;
mod wheel;
mod workload;
mod ycsb;

use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Subcommand};
use farleaf_launcher as launcher;
use rustix::process::{Resource, getrlimit, setrlimit};

/// The command line of `farleaf bench`.
#[derive(Debug, Args)]
#[command(args_conflicts_with_subcommands = true)]
#[group(id = "bench")]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    local: local::LocalArguments,
}

#[derive(Debug, Subcommand)]
enum Command {
    /// Run one process of a benchmark across machines, and write its result file
    Process(Box<distributed::ProcessArguments>),
    /// Merge the result files of `bench process` into a report
    Merge(distributed::MergeArguments),
    /// Measure the limit of the transport with batched READs
    Verbs(limits::VerbsArguments),
    /// Measure one client on an idle pool: lookup and READ latency, a large scan, and idle CPU time
    Idle(limits::IdleArguments),
    /// Plot JSON reports as an SVG file
    Plot(plot::PlotArguments),
    /// A generator process of a local benchmark
    #[command(hide = true)]
    Generator,
}

impl Arguments {
    /// Returns whether the command handles `SIGINT` and `SIGTERM` itself.
    pub fn handles_signals(&self) -> bool {
        matches!(self.command, Some(Command::Process(_)))
    }

    /// Runs the command with the secret of the pool. The exit status is 1 if a check failed, and 2
    /// for options that contradict each other.
    pub fn run(self, token: Option<&[u8]>) -> Result<ExitCode> {
        // A thousand processes need more pipes and sockets than the usual soft limit allows.
        let mut limit = getrlimit(Resource::Nofile);
        limit.current = limit.maximum;
        setrlimit(Resource::Nofile, limit)?;
        let result = match self.command {
            None => self.local.run(token),
            Some(Command::Process(arguments)) => arguments.run(token),
            Some(Command::Merge(arguments)) => arguments.run(),
            Some(Command::Verbs(arguments)) => arguments.run(token),
            Some(Command::Idle(arguments)) => arguments.run(token),
            Some(Command::Plot(arguments)) => arguments.run(),
            Some(Command::Generator) => local::fleet::serve_coordinator(token),
        };
        match result {
            Err(error) if error.is::<arguments::UsageError>() => {
                eprintln!("error: {}", error.root_cause());
                Ok(ExitCode::from(2))
            }
            result => result,
        }
    }
}
