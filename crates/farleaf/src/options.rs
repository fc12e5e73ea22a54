//! The settings of a client.

use std::env::{self, VarError};
use std::time::Duration;

use farleaf_fabric::handshake::Token;
use farleaf_tree::EngineOptions;

/// The environment variable that lists memory servers, separated by commas.
pub const MEMORY_VARIABLE: &str = "FARLEAF_MEMORY";
/// The environment variable that holds the secret of the pool.
pub const TOKEN_VARIABLE: &str = "FARLEAF_TOKEN";

const MAX_ELASTIC_THREAD_COUNT: usize = 16;
const MAX_THREAD_COUNT: usize = 1024;
const MIN_NODE_ENTRIES: usize = 4;

/// How to reach a pool, and the resources of the client.
///
/// ```
/// let options = farleaf::Options::new(["memory-1:7400", "memory-2:7400"])
///     .with_token("correct horse")
///     .with_threads(4);
/// assert!(!format!("{options:?}").contains("horse"));
/// ```
#[derive(Clone, Debug)]
pub struct Options {
    pub(crate) engine: EngineOptions,
    token: Option<Token>,
    pub(crate) thread_count: usize,
    /// Whether a client adds threads under load.
    is_elastic: bool,
    connect_timeout: Option<Duration>,
    /// Bulk transfers then keep their lease on a slow link (journal/bug-tools-on-slow-links.md). It is off
    /// because the windows of each session start small. `dump` and `restore` turn it on.
    pub(crate) uses_flow_control: bool,
}

/// Why [`Options`] cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs)]
pub enum OptionsError {
    #[error("no memory server is given: list at least one address, or set {MEMORY_VARIABLE}")]
    NoMemoryServer,
    #[error("the memory server address {0:?} is not of the form HOST:PORT")]
    InvalidAddress(String),
    #[error("threads is {0}, and must be 1 to {MAX_THREAD_COUNT}")]
    InvalidThreadCount(usize),
    #[error("max_node_entries is {0}, and must be at least {MIN_NODE_ENTRIES}")]
    InvalidNodeEntries(usize),
    #[error("{0} must be greater than zero")]
    Zero(&'static str),
    #[error("the environment variable {0} is not valid UTF-8")]
    NotUnicode(&'static str),
}

impl Options {
    /// Creates default options for the pool at `memory_servers`, each of the form `HOST:PORT`. One
    /// reachable member is enough to find the pool.
    pub fn new(memory_servers: impl IntoIterator<Item = impl ToString>) -> Self {
        let memory_servers = memory_servers
            .into_iter()
            .map(|address| address.to_string().trim().to_owned())
            .filter(|address| !address.is_empty())
            .collect();
        let engine = EngineOptions { memory_servers, ..EngineOptions::default() };
        Self {
            engine,
            token: None,
            thread_count: 1,
            is_elastic: true,
            connect_timeout: None,
            uses_flow_control: false,
        }
    }

    /// Creates default options from `FARLEAF_MEMORY` and, if it is set, `FARLEAF_TOKEN`.
    pub fn from_env() -> Result<Self, OptionsError> {
        let options = Self::new(read_variable(MEMORY_VARIABLE)?.split(','))
            .with_token(read_variable(TOKEN_VARIABLE)?);
        options.validate()?;
        Ok(options)
    }

    /// Sets the secret of the pool. White space around it is ignored, and an empty token is none.
    #[must_use]
    pub fn with_token(mut self, token: impl AsRef<[u8]>) -> Self {
        self.token = Token::new(token);
        self
    }

    /// Fixes the number of worker threads. Each has its own lease, connections and share of the cache.
    ///
    /// By default a [`Client`](crate::Client) starts with one, and adds one whenever they are
    /// saturated, up to 16 or one less than the number of cores.
    #[must_use]
    pub fn with_threads(mut self, thread_count: usize) -> Self {
        self.thread_count = thread_count;
        self.is_elastic = false;
        self
    }

    /// Sets the bound on cached inner nodes, for all threads together. A client then adds no thread
    /// by itself. The default is 512 MiB, and as much again for each added thread.
    #[must_use]
    pub fn with_cache_bytes(mut self, cache_bytes: usize) -> Self {
        self.is_elastic = false;
        self.engine.cache_bytes = cache_bytes;
        self
    }

    /// Fills the cache in the background after connecting, which is worthwhile in a server. It is
    /// off by default, since it reads about 160 KB per million entries. It slows down while requests queue.
    #[must_use]
    pub fn with_cache_preload(mut self, preload_cache: bool) -> Self {
        self.engine.preload_cache = preload_cache;
        self
    }

    /// Sets the time after which an operation or a connection attempt fails. The default is 5 s.
    /// A write that is in flight by then has as long again to report its outcome.
    #[must_use]
    pub fn with_timeout(mut self, timeout: Duration) -> Self {
        self.engine.timeout = timeout;
        self
    }

    /// Sets how much longer a write that is in flight at its timeout may take to report its outcome.
    /// The default is the timeout. A shorter one bounds the latency, and leaves more outcomes unknown.
    #[must_use]
    pub fn with_outcome_timeout(mut self, outcome_timeout: Duration) -> Self {
        self.engine.outcome_timeout = Some(outcome_timeout);
        self
    }

    /// Sets the time after which connecting fails. The default is the timeout.
    #[must_use]
    pub fn with_connect_timeout(mut self, connect_timeout: Duration) -> Self {
        self.connect_timeout = Some(connect_timeout);
        self
    }

    /// Sets the number of pending operations per thread beyond which new ones are refused. The
    /// default is 262,144.
    #[must_use]
    pub fn with_max_pending(mut self, max_pending: usize) -> Self {
        self.engine.max_pending = max_pending;
        self
    }

    /// Splits nodes above `entry_count` entries, at least 4, so that tests reach deep trees with few
    /// keys. It wastes memory, so leave it unset otherwise.
    #[must_use]
    pub fn with_max_node_entries(mut self, entry_count: usize) -> Self {
        self.engine.max_node_entries = Some(entry_count);
        self
    }

    /// Binds all workers that connect with these options, or with clones of them, to the first pool that
    /// one of them finds. Use it for several [`Worker`](crate::Worker)s that serve as one client, since
    /// an address can lead to another pool later. A [`Client`](crate::Client) does so by itself.
    #[must_use]
    pub fn with_shared_pool_identity(mut self) -> Self {
        self.engine.pool_identity.get_or_insert_default();
        self
    }

    /// Lets the workers that connect with these options, or with clones of them, track the listings of
    /// [`Request::ListKeys`](crate::Request::ListKeys) together.
    #[doc(hidden)]
    #[must_use]
    pub fn with_shared_listing_table(mut self) -> Self {
        self.engine.listing_table.get_or_insert_default();
        self
    }

    /// Returns the addresses of the memory servers.
    pub fn get_memory_servers(&self) -> &[String] {
        &self.engine.memory_servers
    }

    /// Returns the secret of the pool, if there is one.
    pub fn get_token(&self) -> Option<&[u8]> {
        self.token.as_ref().map(Token::expose_secret)
    }

    /// Returns the number of worker threads.
    pub fn get_thread_count(&self) -> usize {
        self.thread_count
    }

    /// Returns the timeout of an operation.
    pub fn get_timeout(&self) -> Duration {
        self.engine.timeout
    }

    /// Returns the number of threads that a client may have under load.
    pub(crate) fn get_max_thread_count(&self) -> usize {
        if !self.is_elastic {
            return self.thread_count;
        }
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        (core_count - 1).clamp(1, MAX_ELASTIC_THREAD_COUNT)
    }

    pub(crate) fn get_connect_timeout(&self) -> Duration {
        self.connect_timeout.unwrap_or(self.engine.timeout)
    }

    /// Checks every setting. Connecting does so too.
    pub fn validate(&self) -> Result<(), OptionsError> {
        if self.engine.memory_servers.is_empty() {
            return Err(OptionsError::NoMemoryServer);
        }
        self.engine.memory_servers.iter().try_for_each(|address| validate_address(address))?;
        if !(1..=MAX_THREAD_COUNT).contains(&self.thread_count) {
            return Err(OptionsError::InvalidThreadCount(self.thread_count));
        }
        if self.engine.timeout.is_zero() {
            return Err(OptionsError::Zero("timeout"));
        }
        if self.engine.max_pending == 0 {
            return Err(OptionsError::Zero("max_pending"));
        }
        match self.engine.max_node_entries {
            Some(count @ ..MIN_NODE_ENTRIES) => Err(OptionsError::InvalidNodeEntries(count)),
            _ => Ok(()),
        }
    }
}

pub(crate) fn validate_address(address: &str) -> Result<(), OptionsError> {
    match address.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(()),
        _ => Err(OptionsError::InvalidAddress(address.to_owned())),
    }
}

fn read_variable(name: &'static str) -> Result<String, OptionsError> {
    match env::var(name) {
        Err(VarError::NotUnicode(_)) => Err(OptionsError::NotUnicode(name)),
        result => Ok(result.unwrap_or_default()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ignores_white_space_and_empty_addresses() {
        let options = Options::new(" a:1, [::1]:2 ,\r\n".split(',')).with_token("secret\r\n");
        assert_eq!(options.get_memory_servers(), ["a:1", "[::1]:2"]);
        assert_eq!(options.get_token(), Some(&b"secret"[..]));
        assert_eq!(options.validate(), Ok(()));
        assert_eq!(options.with_token(" ").get_token(), None);
    }

    #[test]
    fn rejects_invalid_settings() {
        let valid = || Options::new(["a:1"]);
        let cases = [
            (Options::new([""]), OptionsError::NoMemoryServer),
            (Options::new(["a"]), OptionsError::InvalidAddress("a".into())),
            (Options::new(["a:65536"]), OptionsError::InvalidAddress("a:65536".into())),
            (valid().with_threads(0), OptionsError::InvalidThreadCount(0)),
            (valid().with_timeout(Duration::ZERO), OptionsError::Zero("timeout")),
            (valid().with_max_pending(0), OptionsError::Zero("max_pending")),
            (valid().with_max_node_entries(3), OptionsError::InvalidNodeEntries(3)),
        ];
        for (options, expected) in cases {
            assert_eq!(options.validate(), Err(expected));
        }
    }
}
