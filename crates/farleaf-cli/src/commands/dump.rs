//! `farleaf dump` and `restore`

use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::{Args, value_parser};
use farleaf::Options;
use farleaf::admin::{self, AdminError, DumpOptions, DumpSize, RestoreOptions, RestoreProgress};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::arguments::UsageError;
use crate::encoding::KeyFormat;
use crate::loss_report::read_loss_report;
use crate::output::print_outcome;
use crate::pool::PoolArguments;
use crate::signals::defer_termination;
use crate::standard_streams::{open_input, open_standard_output};

#[derive(Debug, Args)]
pub(crate) struct DumpArguments {
    /// The file to write, or - for standard output. An earlier dump of the same pool is replaced once the new one is complete
    file: PathBuf,
    /// Replace FILE even if it is not a dump of this pool, or may be needed to repair a loss
    #[arg(long)]
    overwrite: bool,
    /// Leave out the key ranges that `farleaf recover` lists as lost, instead of failing
    #[arg(long)]
    skip_lost: bool,
    /// Read each key at a different time instead of one snapshot. The dump may then hold a part of a batch
    #[arg(long)]
    no_snapshot: bool,
    /// The format of the file. Farleaf 0.5.0 reads versions 1 and 2, and earlier releases only version 1
    #[arg(long, value_name = "N", default_value = "3", value_parser = value_parser!(u32).range(1..=3))]
    format_version: u32,
    /// The number of workers that read in parallel
    #[arg(long, value_name = "N", default_value = "4")]
    threads: NonZeroUsize,
    #[command(flatten)]
    pool: PoolArguments,
}

impl DumpArguments {
    pub(crate) fn run(self) -> Result<()> {
        let Self { file: path, overwrite, skip_lost, no_snapshot: without_snapshot, .. } = self;
        let options = self.pool.create_options_with_threads(self.threads.get())?;
        let dump_options = DumpOptions {
            version: self.format_version.try_into()?,
            overwrite,
            skip_lost,
            without_snapshot,
        };
        let report_progress = create_byte_reporter("dumping");
        if path.as_os_str() == "-" {
            let output = refuse_terminal(
                open_standard_output().context("cannot write the dump")?,
                "output",
            )?;
            let size = admin::dump_to_writer(&options, output, dump_options, report_progress)?;
            writeln!(io::stderr(), "{}", describe_size("dumped", size)).ok();
        } else {
            // Without `O_TMPFILE` the unfinished file has a name, and must be removed.
            let size = defer_termination(|is_cancelled| {
                admin::dump_with_options(
                    &options,
                    &path,
                    dump_options,
                    is_cancelled,
                    report_progress,
                )
            })??;
            print_outcome(describe_size("dumped", size));
        }
        Ok(())
    }
}

#[derive(Debug, Args)]
pub(crate) struct RestoreArguments {
    /// A file that `farleaf dump` wrote, or - for standard input
    #[arg(required_unless_present = "abandon")]
    file: Option<PathBuf>,
    /// Restore only the lost ranges in REPORT, the saved output of `farleaf recover --json`
    #[arg(long, value_name = "REPORT")]
    ranges: Option<PathBuf>,
    /// Restore into a pool that is in use, replace newer values, and bring deleted keys back
    #[arg(long)]
    overwrite: bool,
    /// With --ranges, store the absent keys from any file and also after the loss is accepted, even those that were deleted later
    #[arg(long, requires = "ranges", conflicts_with = "overwrite")]
    fill_absent: bool,
    /// Give up an interrupted restore, and let the pool serve the entries that it has stored
    #[arg(long, conflicts_with_all = ["file", "ranges", "overwrite"])]
    abandon: bool,
    /// The key format of a REPORT that does not name its own
    #[arg(long, env = "FARLEAF_KEY_FORMAT", value_name = "FORMAT", default_value = "text")]
    key_format: KeyFormat,
    /// The number of workers, each of which loads two key ranges of a file at a time
    #[arg(long, value_name = "N", default_value = "4")]
    threads: NonZeroUsize,
    #[command(flatten)]
    pool: PoolArguments,
}

impl RestoreArguments {
    pub(crate) fn run(self) -> Result<()> {
        let options = self.pool.create_options_with_threads(self.threads.get())?;
        let Some(path) = &self.file else {
            ensure!(admin::abandon_restore(&options)?, "the pool has no unfinished restore");
            print_outcome("abandoned the restore: the pool keeps the entries that it has");
            return Ok(());
        };
        let is_stream = path.as_os_str() == "-";
        if is_stream && self.ranges.as_ref().is_some_and(|it| it.as_os_str() == "-") {
            return Err(UsageError("FILE and --ranges cannot both be standard input".into()).into());
        }
        let read_ranges = |path: &PathBuf| {
            read_loss_report(path, &self.key_format)
                .with_context(|| format!("cannot read the lost ranges from {}", path.display()))
        };
        let ranges = self.ranges.as_ref().map(read_ranges).transpose()?;
        let Self { overwrite, fill_absent, .. } = self;
        let restore_options = RestoreOptions { ranges, overwrite, fill_absent };
        let describe_result = |size: DumpSize| match self.ranges {
            Some(_) => {
                let (entry_count, file_size) = (size.entry_count, ByteSize(size.byte_count));
                format!("restored {entry_count} entries (from a file of {file_size})")
            }
            None => describe_size("restored", size),
        };
        if is_stream {
            let input =
                refuse_terminal(open_input(path).context("cannot read the dump")?, "input")?;
            let report_progress = create_byte_reporter("restoring");
            let size =
                admin::restore_from_reader(&options, input, &restore_options, report_progress)?;
            writeln!(io::stderr(), "{}", describe_result(size)).ok();
        } else {
            print_outcome(describe_result(restore_file(&options, path, &restore_options)?));
        }
        Ok(())
    }
}

fn restore_file(
    options: &Options,
    path: &Path,
    restore_options: &RestoreOptions,
) -> Result<DumpSize, AdminError> {
    let bar = create_bar("{msg:9} {wide_bar} {percent:>3}%, {eta} left");
    admin::restore_with_options(options, path, restore_options, move |progress| {
        let (phase, position, length) = match progress {
            RestoreProgress::Verifying { byte_count, total_byte_count } => {
                ("verifying", byte_count, total_byte_count)
            }
            RestoreProgress::Loading { entry_count, total_entry_count } => {
                ("loading", entry_count, total_entry_count)
            }
        };
        if bar.message() != phase {
            bar.reset();
            bar.set_message(phase);
            bar.set_length(length);
        }
        bar.set_position(position);
    })
}

fn refuse_terminal(stream: File, name: &str) -> Result<File, UsageError> {
    match stream.is_terminal() {
        true => Err(UsageError(format!(
            "a dump is binary, and standard {name} is a terminal: redirect it"
        ))),
        false => Ok(stream),
    }
}

/// Returns a function that shows the bytes of a dump of unknown length.
fn create_byte_reporter(action: &'static str) -> impl FnMut(DumpSize) {
    let bar =
        create_bar("{spinner} {msg}: {bytes}, {bytes_per_sec}, {elapsed}").with_message(action);
    move |size| bar.set_position(size.byte_count)
}

/// Returns a bar on standard error that disappears when it is dropped.
fn create_bar(template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear)
}

fn describe_size(action: &str, DumpSize { entry_count, byte_count }: DumpSize) -> String {
    format!("{action} {entry_count} entries ({})", ByteSize(byte_count))
}
