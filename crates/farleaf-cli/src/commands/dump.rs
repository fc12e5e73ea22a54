//! `farleaf dump` and `restore`

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::Result;
use bytesize::ByteSize;
use clap::{Args, value_parser};
use farleaf::admin::{self, DumpSize, RestoreProgress};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::output::print_outcome;
use crate::pool::PoolArguments;
use crate::signals::defer_termination;

#[derive(Debug, Args)]
pub(crate) struct DumpArguments {
    /// The file to write. It is replaced only once the dump is complete
    file: PathBuf,
    /// The format of the file. Farleaf 0.4.1 and earlier read only version 1, whose checksum is weaker
    #[arg(long, value_name = "N", default_value = "2", value_parser = value_parser!(u32).range(1..=2))]
    format_version: u32,
    /// The number of workers that read in parallel
    #[arg(long, value_name = "N", default_value = "4")]
    threads: NonZeroUsize,
    #[command(flatten)]
    pool: PoolArguments,
}

impl DumpArguments {
    pub(crate) fn run(self) -> Result<()> {
        let options = self.pool.create_options_with_threads(self.threads.get())?;
        let version = self.format_version.try_into()?;
        let bar = create_bar("{spinner} dumping: {bytes}, {bytes_per_sec}, {elapsed}");
        // Without `O_TMPFILE` the unfinished file has a name, and must be removed.
        let size = defer_termination(|is_cancelled| {
            let report_progress = move |size: DumpSize| bar.set_position(size.byte_count);
            admin::dump_with_version(&options, &self.file, version, is_cancelled, report_progress)
        })??;
        print_summary("dumped", size);
        Ok(())
    }
}

#[derive(Debug, Args)]
pub(crate) struct RestoreArguments {
    /// A file that `farleaf dump` wrote
    file: PathBuf,
    /// The number of workers, each of which loads two key ranges at a time
    #[arg(long, value_name = "N", default_value = "4")]
    threads: NonZeroUsize,
    #[command(flatten)]
    pool: PoolArguments,
}

impl RestoreArguments {
    pub(crate) fn run(self) -> Result<()> {
        let options = self.pool.create_options_with_threads(self.threads.get())?;
        let bar = create_bar("{msg:9} {wide_bar} {percent:>3}%, {eta} left");
        let size = admin::restore(&options, &self.file, move |progress| {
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
        })?;
        print_summary("restored", size);
        Ok(())
    }
}

/// Returns a bar on standard error that disappears when it is dropped.
fn create_bar(template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear)
}

fn print_summary(action: &str, DumpSize { entry_count, byte_count }: DumpSize) {
    print_outcome(format!("{action} {entry_count} entries ({})", ByteSize(byte_count)));
}
