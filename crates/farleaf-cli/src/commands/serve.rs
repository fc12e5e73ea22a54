//! `farleaf serve`

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Args;
use farleaf::JoinError;
use farleaf_resp::{PASSWORD_VARIABLE, Server, ServerOptions, TlsAcceptor};

use crate::arguments::{parse_address, parse_duration, parse_size};
use crate::output::announce_addresses;
use crate::pool::PoolArguments;
use crate::secrets::{read_secret, read_users_file};
use crate::signals::StopSignals;

const MAX_DEFAULT_THREADS: usize = 8;
const TIMEOUT_HELP: &str = "The time after which a command fails. A write in flight gets a fifth more. \
                            Keep the sum below the timeout of the clients";
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Freed memory is purged for this long after large buffers. It covers the shrinking of idle connections.
const PURGE_DURATION: Duration = Duration::from_secs(2);

#[derive(Debug, Args)]
#[command(mut_arg("timeout", |argument| argument.default_value("1500ms").help(TIMEOUT_HELP)))]
pub(crate) struct Arguments {
    /// The address for Redis clients. Port 0 chooses a free port
    #[arg(long, value_name = "ADDR", value_parser = parse_address)]
    listen: String,
    /// The number of workers [default: one per core, at most 8]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Serve /metrics and /ready over HTTP on this address
    #[arg(long, value_name = "ADDR", value_parser = parse_address)]
    metrics: Option<String>,
    /// The bound on cached inner nodes, for all workers together
    #[arg(long, value_name = "SIZE", default_value = "512MiB", value_parser = parse_size)]
    cache: u64,
    /// Refuse client connections beyond N [default: 10000]
    #[arg(long, value_name = "N")]
    max_connections: Option<NonZeroUsize>,
    /// A file with the password of Redis clients [default: the value of FARLEAF_PASSWORD]
    #[arg(long, value_name = "FILE")]
    password_file: Option<PathBuf>,
    /// A TOML file with a table for each user, which has its `password` and its `role`: read-only,
    /// read-write or admin
    #[arg(long, value_name = "FILE")]
    users_file: Option<PathBuf>,
    /// SLOWLOG lists the operations that take at least this long
    #[arg(long, value_name = "DURATION", default_value = "10ms", value_parser = parse_duration)]
    slowlog_threshold: Duration,
    /// A PEM file with the certificate chain. Redis clients must then use TLS
    #[arg(long, value_name = "FILE", requires = "tls_key_file")]
    tls_cert_file: Option<PathBuf>,
    /// A PEM file with the private key of that certificate
    #[arg(long, value_name = "FILE", requires = "tls_cert_file")]
    tls_key_file: Option<PathBuf>,
    #[command(flatten)]
    pool: PoolArguments,
}

impl Arguments {
    pub(crate) fn run(self) -> Result<()> {
        let default_threads =
            usize::from(thread::available_parallelism()?).min(MAX_DEFAULT_THREADS);
        let client = self
            .pool
            .create_options_with_threads(self.threads.map_or(default_threads, usize::from))?
            .with_cache_bytes(self.cache as usize)
            .with_cache_preload(true);
        let defaults = ServerOptions::new(self.listen, client.clone());
        let mut signals = StopSignals::register()?;
        let server = Server::start(ServerOptions {
            client,
            password: read_secret(self.password_file.as_deref(), PASSWORD_VARIABLE)?,
            users: self.users_file.as_deref().map(read_users_file).transpose()?.unwrap_or_default(),
            slow_log_threshold: self.slowlog_threshold,
            tls: (self.tls_cert_file.zip(self.tls_key_file))
                .map(|(certificate, key)| TlsAcceptor::from_pem_files(&certificate, &key))
                .transpose()?,
            metrics_listen: self.metrics,
            max_connections: self.max_connections.map_or(defaults.max_connections, usize::from),
            ..defaults
        })?;
        announce_addresses(server.get_address(), server.get_metrics_address());
        let mut purge_until = Instant::now();
        while !signals.poll_signal() {
            ensure!(!server.is_pool_lost(), JoinError::PoolLost);
            if server.take_large_buffer_flag() {
                purge_until = Instant::now() + PURGE_DURATION;
            }
            if Instant::now() < purge_until {
                #[cfg(feature = "mimalloc")]
                crate::allocator::purge_freed_memory();
            }
            thread::sleep(STOP_POLL_INTERVAL);
        }
        server.shutdown();
        Ok(())
    }
}
