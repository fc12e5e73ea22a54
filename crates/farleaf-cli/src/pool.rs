//! The arguments that locate a pool.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use farleaf::{MEMORY_VARIABLE, Options, blocking};

use crate::arguments::{UsageError, parse_duration};
use crate::secrets::TokenArguments;

#[derive(Debug, Args)]
#[command(next_help_heading = "Pool")]
pub(crate) struct PoolArguments {
    /// Memory servers as HOST:PORT, separated by commas
    #[arg(long, env = MEMORY_VARIABLE, value_name = "ADDRS", required = true)]
    #[arg(value_delimiter = ',')]
    memory: Vec<String>,
    #[command(flatten)]
    token: TokenArguments,
    /// The time after which an operation or a connection attempt fails
    #[arg(long, value_name = "DURATION", default_value = "5s", value_parser = parse_duration)]
    timeout: Duration,
}

impl PoolArguments {
    pub(crate) fn create_options(&self) -> Result<Options> {
        self.complete_options(Options::new(&self.memory))
    }

    pub(crate) fn create_options_with_threads(&self, thread_count: usize) -> Result<Options> {
        self.complete_options(Options::new(&self.memory).with_threads(thread_count))
    }

    fn complete_options(&self, options: Options) -> Result<Options> {
        let mut options = options.with_timeout(self.timeout);
        if let Some(token) = self.token.read_token()? {
            options = options.with_token(token.expose_secret());
        }
        options.validate().map_err(|error| UsageError(error.to_string()))?;
        Ok(options)
    }

    /// Joins the pool, runs `action`, and leaves the pool without a lease to recover.
    pub(crate) fn run_with_client<T>(
        &self,
        action: impl FnOnce(&blocking::Client) -> Result<T>,
    ) -> Result<T> {
        self.run_with_threads(1, action)
    }

    /// As [`PoolArguments::run_with_client`], with `thread_count` workers.
    pub(crate) fn run_with_threads<T>(
        &self,
        thread_count: usize,
        action: impl FnOnce(&blocking::Client) -> Result<T>,
    ) -> Result<T> {
        let client = blocking::Client::connect(&self.create_options_with_threads(thread_count)?)?;
        let result = action(&client);
        client.close();
        result
    }
}
