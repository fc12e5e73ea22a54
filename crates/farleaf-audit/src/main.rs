//! The `farleaf-audit` command.

use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;

use anyhow::{Context, Result};
use clap::Parser;
use farleaf_audit::check::{Report, check_history};
use farleaf_audit::history::{ComputeFault, History};
use farleaf_audit::{local, read_back, workload};

/// Checks Farleaf's guarantees from the outside. The exit status is 1 if any is violated.
///
/// FARLEAF_PASSWORD is the password of the compute servers, if they have one.
#[derive(Parser)]
enum Command {
    /// Start a pool on loopback, inject faults under load, and check the history.
    Run(local::Options),
    /// Load running compute servers, through any fault, and write the history to a file.
    Record {
        /// The addresses of `farleaf serve`, separated by commas.
        #[arg(long, required = true, value_delimiter = ',')]
        servers: Vec<String>,
        /// The history file.
        #[arg(long)]
        output: PathBuf,
        #[command(flatten)]
        workload: workload::Options,
    },
    /// Read all keys back, and check history files.
    Verify {
        /// The compute servers to read through. Without any, only the files are checked.
        #[arg(long, value_delimiter = ',')]
        servers: Vec<String>,
        /// INDEX,START,END: the server at INDEX of `record --servers` was down between these Unix
        /// times, and nothing else was. Checks the 2 s bound on locks. Can be repeated.
        #[arg(long, value_parser = parse_fault)]
        compute_fault: Vec<(usize, f64, f64)>,
        /// Files of `record`. Each has its own keys and its own clock.
        #[arg(required = true)]
        histories: Vec<PathBuf>,
    },
}

fn parse_fault(text: &str) -> Result<(usize, f64, f64)> {
    let fields: Vec<_> = text.split(',').map(str::trim).collect();
    let [server, start, end] = fields.try_into().ok().context("expected INDEX,START,END")?;
    let (start, end) = (start.parse()?, end.parse()?);
    anyhow::ensure!(start <= end, "START is after END");
    Ok((server.parse()?, start, end))
}

/// Prints `report`, and returns whether it has no violation.
fn print_report(report: &Report) -> bool {
    println!("{report}");
    report.violations.is_empty()
}

fn main() -> Result<ExitCode> {
    let mut has_passed = true;
    match Command::parse() {
        Command::Run(options) => {
            let directory = tempfile::Builder::new().prefix("farleaf-audit-").tempdir()?;
            let result = local::run_audit(&options, directory.path());
            has_passed = result.as_ref().is_ok_and(|(_, report)| print_report(report));
            if !has_passed {
                let path = directory.keep();
                eprintln!("the log and the history are in {}", path.display());
                result?.0.write_file(&path.join("history"))?;
            }
        }
        Command::Record { servers, output, workload } => {
            // An unwritable file fails before the run.
            History::default().write_file(&output)?;
            let recorder = workload::Recorder::new(&servers, &workload)?;
            let (history, ()) = recorder.record_during(|| thread::sleep(workload.duration));
            history.write_file(&output)?;
            for (server, address) in servers.iter().enumerate() {
                let count = (history.operations.iter())
                    .filter(|operation| operation.server == server && operation.is_acknowledged())
                    .count();
                println!("{address} acknowledged {count} operations");
                has_passed &= count > 0;
            }
        }
        Command::Verify { servers, compute_fault, histories } => {
            for path in histories {
                let mut history = History::read_file(&path)?;
                let origin = history.start_unix_seconds;
                let convert_to_ns = |unix_seconds: f64| ((unix_seconds - origin) * 1e9) as u64;
                history.compute_faults.extend(compute_fault.iter().map(|&(server, start, end)| {
                    ComputeFault { server, interval_ns: convert_to_ns(start)..convert_to_ns(end) }
                }));
                let result = read_back::append_scans(&mut history, &servers);
                println!("{}, which starts at Unix time {origin:.3}:", path.display());
                has_passed &= print_report(&check_history(&history));
                result?;
            }
        }
    }
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
