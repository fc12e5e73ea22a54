//! `farleaf check`

use std::num::{NonZeroU32, NonZeroUsize};
use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use farleaf::admin::{self, CheckReport, Status};
use serde::Serialize;

use crate::output::OutputArguments;
use crate::pool::PoolArguments;
use crate::verdict::describe_unserved_keys;

#[derive(Debug, Args)]
pub(crate) struct Arguments {
    /// The number of parts to check in parallel
    #[arg(long, value_name = "N", default_value = "4")]
    threads: NonZeroUsize,
    /// Check only share I, from 0, of N, so that N machines with the same --threads divide the work
    #[arg(long, value_name = "I/N", default_value = "0/1", value_parser = parse_share)]
    share: (u32, NonZeroU32),
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    pool: PoolArguments,
}

#[derive(Serialize)]
struct PrintedReport {
    /// Its `ok` also requires that no range is lost and no restore is unfinished.
    #[serde(flatten)]
    structure: CheckReport,
    lost_ranges: u64,
    is_restoring: bool,
    shards_without_backup: u64,
}

impl Arguments {
    pub(crate) fn run(self) -> Result<ExitCode> {
        let options = self.pool.create_options_with_threads(self.threads.get())?;
        let mut structure = admin::check_pool_part(&options, self.share.0, self.share.1)?;
        let Status { lost_ranges, is_restoring, shards_without_backup, .. } =
            admin::estimate_status(&options)?;
        // A shard without a backup is intact and readable, so it is only named.
        structure.ok &= !is_restoring && lost_ranges == 0;
        let state = describe_unserved_keys(is_restoring, lost_ranges > 0, shards_without_backup);
        let text = describe_report(&structure, state);
        let report = PrintedReport { structure, lost_ranges, is_restoring, shards_without_backup };
        self.output.print_verdict(&report, text, report.structure.ok)
    }
}

fn parse_share(text: &str) -> Result<(u32, NonZeroU32), &'static str> {
    let parse = |(index, count): (&str, &str)| {
        Some((index.trim().parse().ok()?, count.trim().parse().ok()?))
    };
    let share: Option<(u32, NonZeroU32)> = text.split_once('/').and_then(parse);
    share
        .filter(|(index, count)| *index < count.get() && count.get() <= 4096)
        .ok_or("expected I/N with I below N and N at most 4096, such as 0/8")
}

fn describe_report(report: &CheckReport, state: Option<String>) -> String {
    let counts = [
        ("entries", report.entries),
        ("tree levels", report.nodes_by_level.len() as u64),
        ("tree nodes", report.nodes_by_level.iter().sum()),
        ("overflow nodes", report.overflow_nodes),
        ("locked nodes", report.locked_nodes),
        ("unfinished splits", report.unfinished_splits),
        ("unfinished merges", report.unfinished_merges),
        ("keys in batches", report.batch_keys),
        ("leaked nodes", report.leaked_nodes),
        ("replica mismatches", report.replica_mismatches),
        ("degraded shards", report.degraded_shards),
        ("unverified findings", report.unverified_findings),
    ];
    let mut lines = counts.map(|(name, count)| format!("{name:20} {count}")).to_vec();
    lines.extend(report.problems.iter().map(ToString::to_string));
    lines.extend(state);
    lines.extend(match report.problem_count {
        0 => report.ok.then(|| "ok".to_owned()),
        problem_count => Some(format!("FAILED: {problem_count} problems")),
    });
    lines.join("\n")
}
