//! The `farleaf` command.

#[cfg(feature = "mimalloc")]
mod allocator;
mod arguments;
mod commands;
mod data_directory;
mod encoding;
mod logging;
mod loss_report;
mod output;
mod output_queue;
mod panics;
mod pool;
mod secrets;
mod signals;
mod standard_streams;
mod verdict;

use std::io;
use std::process::ExitCode;

use clap::Parser;

use crate::arguments::UsageError;
use crate::commands::Command;
use crate::logging::LogArguments;
use crate::output_queue::STANDARD_ERROR;

/// A replicated, ordered key index on passive memory servers.
#[derive(Debug, Parser)]
#[command(name = "farleaf", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    log: LogArguments,
}

fn main() -> ExitCode {
    let Arguments { command, log } = Arguments::parse();
    #[cfg(feature = "mimalloc")]
    allocator::defer_purging();
    panics::abort_on_panic();
    log.install_subscriber(command.get_default_log_level());
    let exit_code = match command.run() {
        Ok(exit_code) => exit_code,
        // The reader of standard output, such as `head`, has all that it asked for.
        Err(error) if is_broken_pipe(&error) => ExitCode::SUCCESS,
        Err(error) => {
            log.print_error(&error);
            if error.is::<UsageError>() { ExitCode::from(2) } else { ExitCode::FAILURE }
        }
    };
    STANDARD_ERROR.wait_until_written();
    exit_code
}

fn is_broken_pipe(error: &anyhow::Error) -> bool {
    let io_error = error.chain().next().and_then(|outermost| outermost.downcast_ref::<io::Error>());
    io_error.is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}
