//! A Farleaf compute server for Redis clients.
//!
//! Each thread of a [`Server`] owns one [`farleaf::Worker`] and a share of the connections, so a
//! command is parsed, run and answered on one core.
//!
//! ```
//! use farleaf_resp::{Server, ServerOptions};
//!
//! # let cluster = farleaf::testing::TestCluster::start();
//! # let options = cluster.get_options();
//! let server = Server::start(ServerOptions::new("127.0.0.1:0", options.with_threads(2)))?;
//! println!("listening on {}", server.get_address());
//! server.shutdown();
//! # Ok::<(), farleaf_resp::StartError>(())
//! ```

mod admission;
mod clients;
mod commands;
mod connection;
mod cursor;
mod descriptors;
mod encoder;
mod event_loop;
mod exposition;
mod http;
mod inline;
mod introspection;
mod log_limiter;
mod metrics;
mod options;
mod parser;
mod pattern;
mod pipeline;
mod range_requests;
mod replies;
mod reply_format;
mod requests;
mod reservation;
mod scheduler;
mod server;
mod session;
mod shared;
mod slow_log;
mod snapshots;
mod timeouts;
mod transaction;
mod users;
mod worker_metrics;

pub use farleaf_tls::TlsAcceptor;
pub use options::{PASSWORD_VARIABLE, ServerOptions};
pub use server::{Server, StartError};
pub use users::{Users, UsersError};
