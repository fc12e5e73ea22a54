//! Structured logs on standard error.

use std::io::{self, IsTerminal};
use std::time::SystemTime;

use clap::{Args, ValueEnum};
use serde_json::json;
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
    /// Prints the error that ends the process, at every log level.
    pub(crate) fn print_error(&self, error: &anyhow::Error) {
        let message = format!("{error:#}");
        STANDARD_ERROR.push_line(match self.log_format {
            LogFormat::Text => format!("error: {message}"),
            LogFormat::Json => {
                let timestamp = humantime::format_rfc3339_micros(SystemTime::now()).to_string();
                json!({"timestamp": timestamp, "level": "ERROR", "message": message}).to_string()
            }
        });
    }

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
