//! Starts and stops the threads of a RESP server.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use farleaf::{ConnectError, Worker};
use farleaf_socket::{Acceptor, HttpServer, InboxSender, bind_listener, create_inbox};

use crate::descriptors::get_connection_limit;
use crate::event_loop::EventLoop;
use crate::http::Endpoints;
use crate::introspection::read_resident_bytes;
use crate::metrics::Snapshot;
use crate::options::{OUTCOME_TIMEOUT_DIVISOR, PASSWORD_VARIABLE, ServerOptions};
use crate::shared::Shared;
use crate::users::UsersError;

const MIN_CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// For the code `ERR`, phpredis returns what it returns for an absent key.
const CONNECTION_REFUSAL: &[u8] = b"-TRYAGAIN max number of clients reached\r\n";

/// Why a [`Server`] did not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// An address cannot be used, or a thread cannot be created.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The users contradict the password.
    #[error(transparent)]
    Users(#[from] UsersError),
    /// A worker cannot join the pool.
    #[error(transparent)]
    Connect(#[from] ConnectError),
}

/// A running RESP server. Dropping it is the same as [`Server::shutdown`].
pub struct Server {
    address: SocketAddr,
    shared: Arc<Shared>,
    http_server: Option<HttpServer>,
    acceptor: Option<Acceptor>,
    threads: Vec<JoinHandle<()>>,
}

impl Server {
    /// Listens, and returns once every thread has joined the pool.
    pub fn start(mut options: ServerOptions) -> Result<Self, StartError> {
        let timeout = options.client.get_timeout();
        options.client = (options.client.with_outcome_timeout(timeout / OUTCOME_TIMEOUT_DIVISOR))
            .with_connect_timeout(timeout.max(MIN_CONNECT_TIMEOUT))
            .with_shared_pool_identity()
            .with_shared_listing_table();
        options.client.validate().map_err(ConnectError::from)?;
        if let Some(password) = options.password.take() {
            options.users.add_default_user(password)?;
        }
        let secret_name = format!("a password ({PASSWORD_VARIABLE}) or users (--users-file)");
        let listener =
            bind_listener(&options.listen, options.users.is_empty().then_some(&secret_name))?;
        // Metrics hold no key or value, so they need no secret.
        let http_listener =
            options.metrics_listen.as_ref().map(|address| bind_listener(address, None));
        let http_listener = http_listener.transpose()?;
        let thread_count = options.client.get_thread_count();
        let shared = Arc::new(Shared::new(options));

        let address = listener.local_addr()?;
        let mut server = Self {
            address,
            shared: shared.clone(),
            http_server: None,
            acceptor: None,
            threads: Vec::new(),
        };
        let (sender, receiver) = mpsc::channel();
        for index in 0..thread_count {
            let (shared, sender) = (shared.clone(), sender.clone());
            let builder = thread::Builder::new().name(format!("resp-{index}"));
            server.threads.push(builder.spawn(move || run_thread(shared, index, sender))?);
        }
        drop(sender);
        // On an error, the inbox senders are dropped before `server`, which stops their threads.
        let inboxes = receiver.into_iter().collect::<Result<_, _>>()?;
        let max_connections =
            get_connection_limit(&shared.options.client)?.min(shared.options.max_connections);
        if max_connections < shared.options.max_connections {
            tracing::warn!(max_connections, "the limit on file descriptors lowers max_connections");
        }
        shared.max_connections.get_or_init(|| max_connections);
        let tls = shared.options.tls.clone();
        server.acceptor = Some(Acceptor::start_with_tls(
            listener,
            inboxes,
            max_connections,
            CONNECTION_REFUSAL,
            tls,
        )?);
        server.http_server = http_listener
            .map(|listener| HttpServer::start(listener, Endpoints::new(shared)))
            .transpose()?;
        Ok(server)
    }

    /// Returns the address that clients connect to.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Returns the address of the HTTP endpoints, if they are enabled.
    pub fn get_metrics_address(&self) -> Option<SocketAddr> {
        self.http_server.as_ref().map(HttpServer::get_address)
    }

    /// Returns whether all memory servers have restarted without their data. Only a new server can
    /// use a new pool at their addresses.
    pub fn is_pool_lost(&self) -> bool {
        self.shared.copy_snapshots().iter().any(|snapshot| snapshot.is_pool_lost)
    }

    /// Returns whether a thread has held a large share of its memory bound since the last call, or the process has half
    /// of all those bounds beside its caches. An allocator that keeps freed memory must then return it, or the process
    /// can exceed the bound.
    pub fn take_large_buffer_flag(&self) -> bool {
        // The threads do not count what their workers allocate, such as the previous values of a batch.
        let get_share = |snapshot: &Arc<Snapshot>| {
            snapshot.worker.statistics.cache_bytes as usize
                + self.shared.options.max_buffered_bytes_per_thread / 2
        };
        let threshold_bytes = self.shared.copy_snapshots().iter().map(get_share).sum();
        self.shared.has_large_buffers.swap(false, Relaxed)
            || read_resident_bytes() > Some(threshold_bytes)
    }

    /// Stops listening, answers the commands that have started, waits up to 5 s for open transactions, closes the connections, releases all
    /// locks and leaves the pool. Commands that are pending after twice the operation timeout fail.
    /// A command without a reply did not run, unless its client stopped reading.
    pub fn shutdown(self) {}
}

impl Drop for Server {
    fn drop(&mut self) {
        self.acceptor = None;
        self.http_server = None;
        for thread in self.threads.drain(..) {
            // The panic of a thread was reported when it happened.
            let _ = thread.join();
        }
    }
}

/// Joins the pool, reports the result to `started`, and then serves connections.
fn run_thread(
    shared: Arc<Shared>,
    index: usize,
    started: mpsc::Sender<Result<InboxSender, ConnectError>>,
) {
    let worker = match Worker::connect(&shared.options.client) {
        Ok(worker) => worker,
        Err(error) => return drop(started.send(Err(error))),
    };
    let waker = worker.get_waker();
    let (inbox_sender, inbox) = create_inbox(move || waker.wake());
    let event_loop = EventLoop::new(shared, index, worker, inbox);
    // If the start has failed, this drops `inbox_sender`, and the loop ends at once.
    let _ = started.send(Ok(inbox_sender));
    drop(started);
    event_loop.run().expect("epoll and timerfd work");
}
