//! One module per command, or per group of related commands.

mod batch;
mod bench;
mod chaos;
mod check;
mod data;
mod dump;
mod membership;
mod memory;
mod recover;
mod serve;
mod status;
mod trim;
mod up;
mod upgrade;

use std::process::ExitCode;

use anyhow::Result;
use clap::Subcommand;
use tracing::level_filters::LevelFilter;

use crate::signals::exit_on_signals_as_init;

#[derive(Debug, Subcommand)]
pub(crate) enum Command {
    /// Start and format a local cluster, and stop it on exit
    Up(up::Arguments),
    /// Run a memory server
    Memory(memory::Arguments),
    /// Format three or more empty memory servers as a pool
    Init(membership::InitArguments),
    /// Run a compute server for Redis clients
    Serve(serve::Arguments),
    /// Print the value of a key
    Get(data::GetArguments),
    /// Set the value of a key
    Put(data::PutArguments),
    /// Add to a counter, and print its new value
    Increment(data::IncrementArguments),
    /// Run several reads and writes atomically
    Batch(batch::Arguments),
    /// Delete a key or a range, and print the number of keys deleted
    Delete(data::DeleteArguments),
    /// Delete the keys with old timestamps from every group of keys, and print their number
    Trim(trim::Arguments),
    /// Print the entries of a range in order, one per line
    Scan(data::ScanArguments),
    /// Show members, capacity, leases, redundancy and copy progress
    Status(status::Arguments),
    /// Verify the tree, both replicas and the allocator, without changing them
    Check(check::Arguments),
    /// Make a stopped pool serve again from its surviving copies, and list the lost key ranges
    Recover(recover::Arguments),
    /// Write every entry to a file or to standard output
    Dump(dump::DumpArguments),
    /// Store the entries of a dump in a new pool, or in lost key ranges
    Restore(dump::RestoreArguments),
    /// Add a memory server, and move its share of the data to it
    Add(membership::AddArguments),
    /// Move all data off a memory server, and remove it from the pool
    Drain(membership::DrainArguments),
    /// Record the --zone of each memory server, and move the two copies of each shard apart
    ApplyZones(membership::ApplyZonesArguments),
    /// Raise the format level of a pool, once all of its programs run this release
    Upgrade(upgrade::Arguments),
    /// Run a workload, check every answer, and report throughput and latency
    Bench(Box<bench::Arguments>),
    /// Run a local cluster under load and faults, and check its history against each promise
    Chaos(chaos::Arguments),
    #[command(name = farleaf_chaos::COMPUTE_SUBCOMMAND, hide = true)]
    ChaosCompute,
}

impl Command {
    pub(crate) fn get_default_log_level(&self) -> LevelFilter {
        match self {
            Self::Memory(_) | Self::Serve(_) | Self::Trim(_) => LevelFilter::INFO,
            Self::Chaos(_) => LevelFilter::ERROR,
            _ => LevelFilter::WARN,
        }
    }

    pub(crate) fn run(self) -> Result<ExitCode> {
        if !matches!(&self, Self::Bench(arguments) if arguments.handles_signals()) {
            exit_on_signals_as_init()?;
        }
        match self {
            Self::Up(arguments) => arguments.run()?,
            Self::Memory(arguments) => arguments.run()?,
            Self::Init(arguments) => arguments.run()?,
            Self::Serve(arguments) => arguments.run()?,
            Self::Get(arguments) => arguments.run()?,
            Self::Put(arguments) => arguments.run()?,
            Self::Increment(arguments) => arguments.run()?,
            Self::Batch(arguments) => arguments.run()?,
            Self::Delete(arguments) => arguments.run()?,
            Self::Trim(arguments) => arguments.run()?,
            Self::Scan(arguments) => arguments.run()?,
            Self::Status(arguments) => return arguments.run(),
            Self::Check(arguments) => return arguments.run(),
            Self::Recover(arguments) => return arguments.run(),
            Self::Dump(arguments) => arguments.run()?,
            Self::Restore(arguments) => arguments.run()?,
            Self::Add(arguments) => arguments.run()?,
            Self::Drain(arguments) => arguments.run()?,
            Self::ApplyZones(arguments) => arguments.run()?,
            Self::Upgrade(arguments) => arguments.run()?,
            Self::Bench(arguments) => return arguments.run(),
            Self::Chaos(arguments) => return arguments.run(),
            Self::ChaosCompute => farleaf_chaos::run_compute_server()?,
        }
        Ok(ExitCode::SUCCESS)
    }
}
