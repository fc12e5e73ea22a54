//! `farleaf recover`

use std::ops::Bound;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use farleaf::admin::{self, RecoveryOptions, RecoveryReport, RecoveryRisk};
use farleaf::{Bytes, KeyRange};
use serde::Serialize;

use crate::encoding::KeyFormat;
use crate::output::OutputArguments;
use crate::pool::PoolArguments;
use crate::verdict::describe_unserved_keys;

#[derive(Debug, Args)]
pub(crate) struct Arguments {
    /// Make the key ranges usable that an earlier recovery has listed as lost. With --force, serve data that may be old instead
    #[arg(long)]
    accept_loss: bool,
    /// Give up memory servers that do not answer. They must never start again with their data
    #[arg(long)]
    force: bool,
    /// Where to keep a copy of the list of lost ranges, and the dump files with their entries that may be out of date
    #[arg(long, value_name = "DIR", default_value = ".")]
    export_dir: PathBuf,
    /// text, hex, or a tuple with its field types, such as tuple:u16,u64,str
    #[arg(long, env = "FARLEAF_KEY_FORMAT", value_name = "FORMAT", default_value = "text")]
    key_format: KeyFormat,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    pool: PoolArguments,
}

/// The keys at or above `from` and below `before`, as `scan` takes them.
#[derive(Serialize)]
struct PrintedRange {
    from: Option<String>,
    before: Option<String>,
}

#[derive(Serialize)]
struct PrintedReport {
    /// Whether the pool serves every key.
    ok: bool,
    refusal: Option<String>,
    missing_servers: Vec<String>,
    lost_shards: u64,
    entries: Option<u64>,
    lost_ranges: Vec<PrintedRange>,
    key_format: String,
    /// In hexadecimal, since many JSON readers round a number of 64 bits.
    pool_id: String,
    loss_epoch: u64,
    export_files: Vec<String>,
    is_restoring: bool,
    shards_without_backup: Option<u64>,
}

impl Arguments {
    pub(crate) fn run(self) -> Result<ExitCode> {
        let options = RecoveryOptions { force: self.force, accept_loss: self.accept_loss };
        let RecoveryReport {
            refusal,
            missing_servers,
            lost_shards,
            entries,
            lost_ranges,
            export_files,
            is_acceptance_deferred,
            is_restoring,
            shards_without_backup,
            pool_id,
            loss_epoch,
            ..
        } = admin::recover_pool_with_directory(
            &self.pool.create_options()?,
            options,
            &self.export_dir,
        )?;
        let has_lost_ranges =
            !lost_ranges.is_empty() && (!self.accept_loss || is_acceptance_deferred);
        let failure = match &refusal {
            Some(risk) => Some(describe_refusal(risk)),
            None if !is_restoring && shards_without_backup.is_none() && !has_lost_ranges => {
                Some("UNKNOWN: the pool does not answer. Run `farleaf status`.".to_owned())
            }
            None => describe_unserved_keys(
                is_restoring,
                has_lost_ranges,
                shards_without_backup.unwrap_or(0),
            ),
        };
        let report = PrintedReport {
            ok: failure.is_none(),
            refusal: refusal.map(|risk| risk.to_string()),
            missing_servers,
            lost_shards,
            entries,
            lost_ranges: lost_ranges.iter().map(|range| self.print_range(range)).collect(),
            key_format: self.key_format.to_string(),
            pool_id: format!("{pool_id:016x}"),
            loss_epoch,
            export_files: export_files.iter().map(|path| path.display().to_string()).collect(),
            is_restoring,
            shards_without_backup,
        };
        self.output.print_verdict(&report, describe_report(&report, failure), report.ok)
    }

    fn print_range(&self, range: &KeyRange) -> PrintedRange {
        let print_bound = |bound: &Bound<Bytes>| match bound {
            Bound::Included(key) | Bound::Excluded(key) if !key.is_empty() => {
                let mut text = Vec::new();
                self.key_format.print_key(key, &mut text);
                Some(String::from_utf8_lossy(&text).into_owned())
            }
            _ => None,
        };
        PrintedRange { from: print_bound(&range.start), before: print_bound(&range.end) }
    }
}

fn describe_report(report: &PrintedReport, failure: Option<String>) -> String {
    let mut lines = Vec::new();
    for PrintedRange { from, before } in &report.lost_ranges {
        let from = from.as_ref().map_or("from the start".into(), |key| format!("from {key}"));
        let before = before.as_ref().map_or("to the end".into(), |key| format!("before {key}"));
        lines.push(format!("lost\t{from}\t{before}"));
    }
    let describe_server = |address: &String| format!("missing server   {}", address.escape_debug());
    lines.extend(report.missing_servers.iter().map(describe_server));
    lines.push(format!("lost shards      {}", report.lost_shards));
    lines.push(format!("lost key ranges  {}", report.lost_ranges.len()));
    lines.extend(report.entries.map(|count| format!("entries kept     {count}")));
    let describe_file = |path: &String| format!("exported to      {}", path.escape_debug());
    lines.extend(report.export_files.iter().map(describe_file));
    if failure.is_none() && !report.lost_ranges.is_empty() {
        lines.push("accepted         clients can use the ranges above again".to_owned());
    }
    lines.push(failure.unwrap_or_else(|| "ok: the pool serves every key".to_owned()));
    lines.join("\n")
}

fn describe_refusal(risk: &RecoveryRisk) -> String {
    let advice = match risk {
        RecoveryRisk::UnlistedLoss => {
            "Run `farleaf recover` without --accept-loss, and fill the ranges that it lists."
        }
        RecoveryRisk::UnfinishedRepair => {
            "Wait for `farleaf restore --ranges`, repeat it with a new report, or give it up with \
             `farleaf restore --abandon`."
        }
        _ if risk.may_serve_old_data() => {
            "To give up any newer values and serve the data that the pool has, repeat with --force \
             --accept-loss. Lost key ranges then stay listed."
        }
        _ => {
            "Bring the missing servers back if you can, and repeat. Only if none of them can return with its \
             data, stop them, remove their images, and repeat with --force."
        }
    };
    format!("REFUSED: {risk}. Nothing was changed. {advice}")
}
