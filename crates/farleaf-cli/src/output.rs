//! Reports on standard output.

use std::fmt::Display;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use serde::Serialize;

use crate::output_queue::STANDARD_OUTPUT;

#[derive(Debug, Args)]
pub(crate) struct OutputArguments {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl OutputArguments {
    pub(crate) fn print_report(&self, object: &impl Serialize, text: impl Display) -> Result<()> {
        print_line(if self.json { serde_json::to_string(object)? } else { text.to_string() })
    }

    /// Prints the report of a check. A failed check is a failure even if nobody reads the report.
    pub(crate) fn print_verdict(
        &self,
        object: &impl Serialize,
        text: impl Display,
        has_passed: bool,
    ) -> Result<ExitCode> {
        let printed = self.print_report(object, text);
        if has_passed { printed.map(|()| ExitCode::SUCCESS) } else { Ok(ExitCode::FAILURE) }
    }
}

/// Unlike `println!`, returns an error if standard output is closed.
pub(crate) fn print_line(text: impl Display) -> Result<()> {
    Ok(writeln!(io::stdout(), "{text}")?)
}

/// Prints the result of a change that has taken effect, so that a failure to print it is only a warning.
pub(crate) fn print_outcome(text: impl Display) {
    if let Err(error) = writeln!(io::stdout(), "{text}")
        && error.kind() != io::ErrorKind::BrokenPipe
    {
        tracing::warn!(%error, "the command has succeeded, but cannot print its result: {text}");
    }
}

/// Prints the addresses of a server, without blocking or failing.
pub(crate) fn announce_addresses(address: SocketAddr, metrics_address: Option<SocketAddr>) {
    STANDARD_OUTPUT.push_line(format_args!("listening on {address}"));
    if let Some(address) = metrics_address {
        STANDARD_OUTPUT.push_line(format_args!("metrics on {address}"));
    }
}
