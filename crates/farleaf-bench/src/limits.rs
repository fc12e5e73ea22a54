//! Measurements beside the workloads: the limit of the transport, and one client on an idle pool.

mod idle;
mod verbs;

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Result;

pub(crate) use idle::IdleArguments;
pub(crate) use verbs::VerbsArguments;

/// Prints named figures as one JSON object, or one per line.
fn print_figures(figures: &[(&str, f64)], is_json: bool) -> Result<ExitCode> {
    let mut output = io::stdout();
    if is_json {
        let fields = figures.iter().map(|&(name, value)| (name.to_owned(), value.into()));
        writeln!(output, "{}", serde_json::Value::Object(fields.collect()))?;
    } else {
        figures.iter().try_for_each(|(name, value)| writeln!(output, "{name:<30}{value:>16.3}"))?;
    }
    Ok(ExitCode::SUCCESS)
}
