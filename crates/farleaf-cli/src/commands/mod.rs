//! One module per command, or per group of related commands.

mod memory;

use std::process::ExitCode;

use anyhow::Result;
use clap::Subcommand;
use tracing::level_filters::LevelFilter;

#[derive(Debug, Subcommand)]
pub(crate) enum Command {
    /// Run a memory server
    Memory(memory::Arguments),
}

impl Command {
    pub(crate) fn get_default_log_level(&self) -> LevelFilter {
        LevelFilter::INFO
    }

    pub(crate) fn run(self) -> Result<ExitCode> {
        match self {
            Self::Memory(arguments) => arguments.run()?,
        }
        Ok(ExitCode::SUCCESS)
    }
}
