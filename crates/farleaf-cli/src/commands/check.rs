//! `farleaf check`

use std::num::NonZeroUsize;
use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use farleaf::admin::{self, CheckReport};

use crate::output::OutputArguments;
use crate::pool::PoolArguments;

#[derive(Debug, Args)]
pub(crate) struct Arguments {
    /// The number of parts to check in parallel
    #[arg(long, value_name = "N", default_value = "4")]
    threads: NonZeroUsize,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    pool: PoolArguments,
}

impl Arguments {
    pub(crate) fn run(self) -> Result<ExitCode> {
        let options = self.pool.create_options()?.with_threads(self.threads.get());
        let report = admin::check_pool(&options)?;
        self.output.print_verdict(&report, describe_report(&report), report.ok)
    }
}

fn describe_report(report: &CheckReport) -> String {
    let counts = [
        ("entries", report.entries),
        ("tree levels", report.nodes_by_level.len() as u64),
        ("tree nodes", report.nodes_by_level.iter().sum()),
        ("overflow nodes", report.overflow_nodes),
        ("locked nodes", report.locked_nodes),
        ("unfinished splits", report.unfinished_splits),
        ("unfinished merges", report.unfinished_merges),
        ("leaked nodes", report.leaked_nodes),
        ("replica mismatches", report.replica_mismatches),
        ("degraded shards", report.degraded_shards),
        ("unverified findings", report.unverified_findings),
    ];
    let mut lines = counts.map(|(name, count)| format!("{name:20} {count}")).to_vec();
    lines.extend(report.problems.iter().map(ToString::to_string));
    lines.push(match report.problem_count {
        0 => "ok".to_owned(),
        problem_count => format!("FAILED: {problem_count} problems"),
    });
    lines.join("\n")
}
