//! Structured logs on standard error.

use std::io::{self, IsTerminal};

use clap::{Args, ValueEnum};
use tracing::level_filters::LevelFilter;

use crate::output_queue::STANDARD_ERROR;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

#[derive(Debug, Args)]
#[command(next_help_heading = "Logging")]
pub(crate) struct LogArguments {
    /// off, error, warn, info, debug or trace [default: info for servers, else warn]
    #[arg(long, global = true, env = "FARLEAF_LOG", value_name = "LEVEL")]
    log_level: Option<LevelFilter>,
    /// The format of log lines
    #[arg(long, global = true, env = "FARLEAF_LOG_FORMAT", default_value = "text")]
    #[arg(value_name = "FORMAT", ignore_case = true)]
    log_format: LogFormat,
}

impl LogArguments {
    pub(crate) fn install_subscriber(&self, default_level: LevelFilter) {
        let queue = *STANDARD_ERROR;
        let subscriber = tracing_subscriber::fmt()
            .with_writer(move || queue)
            .with_max_level(self.log_level.unwrap_or(default_level));
        match self.log_format {
            LogFormat::Text => subscriber.with_ansi(io::stderr().is_terminal()).init(),
            LogFormat::Json => subscriber.json().flatten_event(true).init(),
        }
    }
}
