//! The ways in which a generator reaches an index.

mod client;
mod library;
#[cfg(test)]
pub(crate) mod mock;
mod pipeline;
mod resp;
mod valkey;

use std::future::poll_fn;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use farleaf::{Completion, Metrics, Options, Request};
use serde::{Deserialize, Serialize};

use crate::counters::Counters;
use crate::plan::Plan;

pub(crate) use library::connect_worker;
pub(crate) use valkey::read_valkey_info;

const COMPLETIONS_PER_GROUP: usize = 16;

/// The counter of the operations that a worker has committed for others.
pub(crate) const SERVED_COUNTER: &str = "delegated_served";
/// The counters of uncommon events start with this.
pub(crate) const EVENT_PREFIX: &str = "event:";
/// The counters of wire bytes and of verbs by purpose start with these.
pub(crate) const PURPOSE_PREFIXES: [&str; 2] = ["purpose_bytes:", "purpose_verbs:"];

/// A connection that the calling thread drives.
pub(crate) trait Driver {
    /// Starts `request`. Exactly one completion with `tag` follows.
    fn submit(&mut self, tag: u64, request: Request);

    /// Sends, waits for at most `timeout`, and receives.
    fn poll(&mut self, timeout: Duration) -> Result<()>;

    /// A driver in virtual time cannot block, so its `poll` only starts the wait that this ends.
    fn poll_turn_end(&mut self, _context: &mut Context<'_>) -> Poll<()> {
        Poll::Ready(())
    }

    /// Returns the time of a simulator, or `None` if the driver runs in real time.
    fn get_virtual_time(&self) -> Option<SystemTime> {
        None
    }

    /// Returns a request whose reply arrived before the last `poll` returned.
    fn pop_completion(&mut self) -> Option<Completion>;

    /// Moves some results of `pop_completion` into the empty `completions`, with one dynamic call.
    fn pop_completions(&mut self, completions: &mut Vec<Completion>) {
        completions
            .extend(std::iter::from_fn(|| self.pop_completion()).take(COMPLETIONS_PER_GROUP));
    }

    /// Returns totals since the connection began, among them `sent_bytes` and `received_bytes`.
    fn get_counters(&self) -> Counters;

    /// Returns the metrics of the worker, if the calling thread is one.
    fn get_metrics(&self) -> Option<Metrics> {
        None
    }

    fn close(self: Box<Self>) {}
}

impl dyn Driver + '_ {
    /// Runs [`Driver::poll`] to its end. It is pending only in virtual time.
    pub(crate) async fn run_turn(&mut self, timeout: Duration) -> Result<()> {
        self.poll(timeout)?;
        poll_fn(|context| self.poll_turn_end(context)).await;
        Ok(())
    }
}

/// How a compute server joins a pool.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PoolSettings {
    pub(crate) addresses: Vec<String>,
    /// The cache bound of one process, or `None` for the default of the library in each generator.
    pub(crate) cache_bytes: Option<u64>,
    /// Whether to fill the cache while waiting for the start, as a running server has done.
    pub(crate) preload_cache: bool,
}

impl PoolSettings {
    pub(crate) fn create_options(&self, token: Option<&[u8]>) -> Options {
        Options::new(&self.addresses)
            .with_token(token.unwrap_or_default())
            .with_cache_preload(self.preload_cache)
    }
}

/// An index and the driver for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Target {
    /// Each generator is a `Worker`.
    Library(PoolSettings),
    /// Each generator has an async `Client` and a Tokio runtime.
    Client(PoolSettings),
    /// The addresses of `farleaf serve` processes. Each generator uses one of them.
    Resp(Vec<String>),
    /// The addresses of the primaries of all shards.
    Valkey(Vec<String>),
}

impl Target {
    /// Connects the generator with `index`.
    pub(crate) fn connect(
        &self,
        plan: &Plan,
        index: u64,
        token: Option<&[u8]>,
    ) -> Result<Box<dyn Driver>> {
        let create_options = |pool: &PoolSettings| {
            let options =
                pool.create_options(token).with_max_pending(2 * plan.max_outstanding.max(1 << 17));
            match pool.cache_bytes {
                Some(byte_count) => {
                    options.with_cache_bytes((byte_count / plan.thread_count) as usize)
                }
                None => options,
            }
        };
        Ok(match self {
            Self::Library(pool) => Box::new(connect_worker(&create_options(pool))?),
            Self::Client(pool) => {
                Box::new(client::connect(&create_options(pool), plan.batch_interval)?)
            }
            Self::Resp(addresses) => {
                Box::new(resp::connect(&addresses[index as usize % addresses.len()], plan)?)
            }
            Self::Valkey(addresses) => Box::new(valkey::connect(addresses, plan)?),
        })
    }
}
