//! Starts and stops the threads of a TCP memory server.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use farleaf_fabric::{Incarnation, Timestamp, Token};
use farleaf_socket::{Acceptor, bind_listener};

use crate::event_loop::EventLoop;
use crate::memory::{Memory, MemoryOptions};

/// The settings of a [`Server`].
#[derive(Clone, Debug)]
pub struct ServerOptions {
    /// The address to listen on. Port 0 chooses a free port.
    pub listen: String,
    /// The region sizes and the lease timeout.
    pub memory: MemoryOptions,
    /// The secret of the pool. Without one, `listen` must be a loopback address.
    pub token: Option<Token>,
    /// Number of event loops.
    pub thread_count: usize,
    /// The delay between the arrival of a frame and its execution.
    pub latency: Duration,
    /// For tests: a random extra delay of up to this much. Zero by default.
    pub jitter: Duration,
    /// For tests: copies the words of each `READ` and `WRITE` in random order over several steps,
    /// between which other connections run. It is off by default because it is far slower. Turn it
    /// on to test that readers detect torn data (journal/memory-server.md).
    pub force_torn_reads: bool,
    /// Connections beyond this many are closed at once.
    pub max_connections: usize,
    /// A connection that has not authenticated after this time is closed.
    pub handshake_timeout: Duration,
}

impl ServerOptions {
    /// Returns the default settings, with one thread per core up to 8.
    pub fn new(listen: impl Into<String>, capacity_bytes: u64) -> Self {
        Self {
            listen: listen.into(),
            memory: MemoryOptions { capacity_bytes, ..MemoryOptions::default() },
            token: None,
            thread_count: get_core_count().min(8),
            latency: Duration::from_micros(5),
            jitter: Duration::ZERO,
            force_torn_reads: false,
            max_connections: 16_384,
            handshake_timeout: Duration::from_secs(10),
        }
    }
}

pub(crate) fn get_core_count() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

/// What the event loops of a server share.
pub(crate) struct Shared {
    pub(crate) memory: Arc<Memory>,
    pub(crate) options: ServerOptions,
    started_at: Instant,
}

impl Shared {
    #[inline]
    pub(crate) fn read_clock(&self) -> Timestamp {
        Timestamp(0) + self.started_at.elapsed()
    }
}

/// A running memory server. Dropping it shuts it down.
pub struct Server {
    address: SocketAddr,
    memory: Arc<Memory>,
    acceptor: Option<Acceptor>,
    threads: Vec<JoinHandle<()>>,
}

impl Server {
    /// Listens, allocates the data region, and returns once connections are served.
    pub fn start(options: ServerOptions) -> io::Result<Self> {
        if options.thread_count == 0 {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "thread_count must not be 0"));
        }
        let missing_secret = options.token.is_none().then_some("a token (FARLEAF_TOKEN)");
        let listener = bind_listener(&options.listen, missing_secret)?;
        let incarnation = Incarnation(getrandom::u64().map_err(io::Error::other)?);
        let memory = Memory::new(options.memory, incarnation).map_err(|error| {
            let capacity = options.memory.capacity_bytes;
            io::Error::new(
                error.kind(),
                format!("cannot map a capacity of {capacity} bytes: {error}"),
            )
        })?;
        memory.prefault(get_core_count());

        let shared =
            Arc::new(Shared { memory: memory.clone(), options, started_at: Instant::now() });
        let (mut inboxes, mut threads) = (Vec::new(), Vec::new());
        for index in 0..shared.options.thread_count {
            let (inbox, event_loop) = EventLoop::new(shared.clone())?;
            inboxes.push(inbox);
            let builder = thread::Builder::new().name(format!("memory-{index}"));
            threads.push(builder.spawn(move || event_loop.run().expect("epoll and timerfd work"))?);
        }
        let address = listener.local_addr()?;
        let acceptor = Acceptor::start(listener, inboxes, shared.options.max_connections, b"")?;
        Ok(Self { address, memory, acceptor: Some(acceptor), threads })
    }

    /// Returns the address that the server listens on.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Returns the regions and the lease table, for tests to inspect.
    pub fn get_memory(&self) -> &Arc<Memory> {
        &self.memory
    }

    /// Closes every connection and frees the memory. To its clients, this is a crash.
    pub fn shutdown(self) {}
}

impl Drop for Server {
    fn drop(&mut self) {
        self.acceptor = None;
        for thread in self.threads.drain(..) {
            // The panic of a thread was reported when it happened.
            let _ = thread.join();
        }
    }
}
