//! Repeats the requests of a restore that a pause or a change of the members has interrupted.
//!
//! That is safe, since a restore stores the same entries again, and only while it has the right to.

use farleaf_tree::Entries;

use crate::client::ChunkLoader;
use crate::{Cause, Client, Error};

/// One request starts again this many times.
const MAX_RESTARTS: u32 = 16;

/// Counts the failures of one request.
struct RestartBudget {
    restart_count: u32,
    /// A pause of this process can cause one timeout, so only a second one shows that the pool is unavailable.
    repeats_timeout: bool,
}

impl RestartBudget {
    fn new(repeats_timeout: bool) -> Self {
        Self { restart_count: 0, repeats_timeout }
    }

    /// Returns `error` unless the request may start again.
    fn record_failure(&mut self, error: Error) -> Result<(), Error> {
        let is_interruption = match error {
            Error::NotApplied(cause) | Error::Incomplete(cause) => match cause {
                Cause::LeaseLost | Cause::HolderFailed => true,
                Cause::Timeout => std::mem::take(&mut self.repeats_timeout),
                _ => false,
            },
            _ => false,
        };
        if !is_interruption || self.restart_count == MAX_RESTARTS {
            return Err(error);
        }
        self.restart_count += 1;
        tracing::info!(%error, self.restart_count, "a request of the restore starts again");
        Ok(())
    }
}

/// Runs the idempotent `request` again after each interruption.
pub(super) async fn repeat_request<T>(
    request: impl AsyncFn() -> Result<T, Error>,
) -> Result<T, Error> {
    let mut budget = RestartBudget::new(true);
    loop {
        match request().await {
            Ok(output) => return Ok(output),
            Err(error) => budget.record_failure(error)?,
        }
    }
}

/// A [`ChunkLoader`] that submits an interrupted chunk again.
pub(super) struct RestartingLoader<'a> {
    loader: ChunkLoader<'a>,
    in_flight: Entries,
    repeats_timeout: bool,
}

impl<'a> RestartingLoader<'a> {
    /// Without `repeats_timeout`, the first timeout of a chunk is an error.
    pub(super) fn new(client: &'a Client, repeats_timeout: bool) -> Self {
        Self { loader: ChunkLoader::new(client), in_flight: Entries::default(), repeats_timeout }
    }

    /// Waits for the previous chunk, and starts `chunk`.
    pub(super) async fn submit_chunk(&mut self, chunk: Entries) -> Result<(), Error> {
        self.wait_for_chunk().await?;
        self.in_flight = chunk;
        self.submit_copy().await
    }

    /// Waits until the last chunk is stored.
    pub(super) async fn wait_for_chunk(&mut self) -> Result<(), Error> {
        let mut budget = RestartBudget::new(self.repeats_timeout);
        while let Err(failure) = self.loader.wait_for_chunk().await {
            budget.record_failure(failure.error)?;
            self.submit_copy().await?;
        }
        Ok(())
    }

    async fn submit_copy(&mut self) -> Result<(), Error> {
        self.loader.submit_chunk(self.in_flight.clone()).await.map_err(|failure| failure.error)
    }
}
