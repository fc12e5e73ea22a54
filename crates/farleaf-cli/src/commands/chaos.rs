//! `farleaf chaos`

use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use farleaf_chaos::{Settings, run_chaos};
use farleaf_launcher::validate_zone_count;

use crate::arguments::UsageError;
use crate::output::OutputArguments;

#[derive(Debug, Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    settings: Settings,
    #[command(flatten)]
    output: OutputArguments,
}

impl Arguments {
    pub(crate) fn run(self) -> Result<ExitCode> {
        validate_zone_count(self.settings.memory_servers, self.settings.get_zone_count())
            .map_err(|error| UsageError(error.to_string()))?;
        let report = run_chaos(&self.settings)?;
        self.output.print_verdict(&report, &report, report.is_clean())
    }
}
