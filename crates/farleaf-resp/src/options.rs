//! The settings of a RESP server.

use std::time::Duration;

use farleaf::Options;
use farleaf_fabric::Token;
use farleaf_tls::TlsAcceptor;

use crate::users::Users;

/// The environment variable that holds the password of RESP clients.
pub const PASSWORD_VARIABLE: &str = "FARLEAF_PASSWORD";

/// Stock clients give up after 2 s (Jedis), 3 s (go-redis) or 5 s (redis-py, node-redis), and some then
/// resend the command. The reply must come first.
const DEFAULT_TIMEOUT: Duration = Duration::from_millis(1500);
/// A write that is in flight at its timeout gets this fraction of it again. So does an `MGET` that gets
/// the exemption from the memory budget, or in overload each would fail just after its wait.
pub(crate) const OUTCOME_TIMEOUT_DIVISOR: u32 = 5;

/// The settings of a [`Server`](crate::Server).
#[derive(Clone, Debug)]
pub struct ServerOptions {
    /// The address to listen on. Port 0 chooses a free port.
    pub listen: String,
    /// How to reach the pool. Its thread count is the number of event loops.
    pub client: Options,
    /// The password of the user `default`, who is an admin.
    pub password: Option<Token>,
    /// The other users. Without any, and without a password, `listen` must be a loopback address.
    pub users: Users,
    /// With one, clients must use TLS.
    pub tls: Option<TlsAcceptor>,
    /// The address on which to serve `/metrics` and `/ready` over HTTP.
    pub metrics_listen: Option<String>,
    /// Connections beyond this many get an error and are closed. The server lowers it if the limit on
    /// file descriptors would leave too few for the connections to the pool.
    pub max_connections: usize,
    /// The bound on the requests, results and replies that one thread holds for its clients. Further
    /// commands wait.
    pub max_buffered_bytes_per_thread: usize,
    /// A connection is closed if it has not authenticated after this time, or if its buffers are
    /// full and it reads nothing for this time. An idle connection stays open.
    pub client_timeout: Duration,
    /// `SLOWLOG` lists the operations that take at least this long.
    pub slow_log_threshold: Duration,
}

impl ServerOptions {
    /// Returns the default settings. It lowers the timeout of `client` to at most 1.5 s, so that stock
    /// clients get a reply before their own timeouts. Assign to the field for a longer one.
    pub fn new(listen: impl Into<String>, client: Options) -> Self {
        let timeout = client.get_timeout().min(DEFAULT_TIMEOUT);
        Self {
            listen: listen.into(),
            client: client.with_timeout(timeout),
            password: None,
            users: Users::default(),
            tls: None,
            metrics_listen: None,
            max_connections: 10_000,
            max_buffered_bytes_per_thread: 256 << 20,
            client_timeout: Duration::from_secs(30),
            slow_log_threshold: Duration::from_millis(10),
        }
    }
}
