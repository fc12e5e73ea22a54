//! One engine and its event loop, driven by the calling thread.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::task::Poll;
use std::time::{Duration, Instant};
use std::{io, iter};

use farleaf_fabric::{Fabric, LinkStatistics, Purpose, PurposeTraffic, Traffic};
use farleaf_membership::JoinError;
use farleaf_tree::{Bytes, Completion, Engine, EngineState, KeyRange, Request, Statistics};
use futures::channel::oneshot;
use mio::event::Event;
use mio::{Registry, Token};
use serde::Serialize;

use crate::options::{Options, OptionsError};
use crate::transport::{self, Driver, WorkerWaker};

/// Why a client cannot join a pool.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum ConnectError {
    /// A setting is invalid.
    #[error(transparent)]
    Options(#[from] OptionsError),
    /// The pool is unreachable, unformatted or incompatible.
    #[error(transparent)]
    Join(#[from] JoinError),
    /// No attempt succeeded in time.
    #[error("could not join the pool within {timeout:?}: {reason}")]
    Timeout {
        /// The timeout of the options.
        timeout: Duration,
        /// Why the latest attempt failed.
        reason: String,
    },
    /// The operating system refused a thread or a file descriptor.
    #[error("cannot run a worker: {0}")]
    Io(#[from] io::Error),
}

/// The counters of one worker since it connected.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Metrics {
    /// Work done on the tree.
    pub statistics: Statistics,
    /// Frames, verbs and bytes.
    pub traffic: Traffic,
    /// Verbs and bytes by the work that caused them.
    pub traffic_by_purpose: BTreeMap<Purpose, PurposeTraffic>,
    /// Retries and recovery steps, by name.
    pub event_counts: BTreeMap<&'static str, u64>,
    /// The moving average of the frame round trip.
    pub round_trip: Duration,
    /// The moving average of the time that a link leaves between its frames.
    pub pace: Duration,
    /// The traffic and the delay of each memory server, by address.
    pub links: BTreeMap<String, LinkStatistics>,
}

impl Metrics {
    /// Returns the counters of `engine`, which runs on `fabric`.
    #[doc(hidden)]
    pub fn collect(engine: &Engine, fabric: &Fabric) -> Self {
        Self {
            statistics: engine.get_statistics(),
            traffic: fabric.get_traffic(),
            traffic_by_purpose: fabric.get_traffic_by_purpose(),
            event_counts: fabric.get_event_counts(),
            round_trip: fabric.get_frame_round_trip(),
            pace: fabric.get_pace(),
            links: fabric.list_link_statistics(),
        }
    }
}

/// A compute server on the calling thread, with no hand-off between threads.
///
/// The caller submits requests, polls, and pops completions. It must poll continually, even when it
/// has no request: polling renews the lease and serves the writes that other workers delegate to
/// this one. After a second without a poll the lease ends, and the next poll opens a new one.
///
/// Dropping a worker is safe, and looks like a crash to the pool. [`Worker::close`] spares the other
/// workers that recovery.
///
/// ```
/// use farleaf::{Bytes, Request, Response, Worker};
///
/// # let cluster = farleaf::testing::TestCluster::start();
/// # let options = cluster.get_options();
/// let mut worker = Worker::connect(&options)?;
/// worker.submit(7, Request::Get(Bytes::from_slice(b"key")));
/// let completion = loop {
///     worker.poll(None)?;
///     if let Some(completion) = worker.pop_completion() {
///         break completion;
///     }
/// };
/// assert_eq!((completion.tag, completion.result), (7, Ok(Response::Value(None))));
/// worker.close();
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub struct Worker {
    engine: Engine,
    driver: Driver,
    /// Whether a request has read the clock since the last poll.
    is_time_current: bool,
}

impl Worker {
    /// The caller's own sockets must have tokens below this one.
    pub const FIRST_RESERVED_TOKEN: Token = transport::FIRST_RESERVED_TOKEN;

    /// Joins the pool. The cache of the worker is that of `options` divided by its thread count.
    ///
    /// It fails at once if the pool refuses connections, or is unformatted or incompatible, and otherwise tries
    /// for the timeout of `options`. After that the worker rejoins by itself whenever it must.
    pub fn connect(options: &Options) -> Result<Self, ConnectError> {
        options.validate()?;
        let driver = Driver::new(options.get_token())?;
        let mut engine_options = options.engine.clone();
        engine_options.cache_bytes /= options.thread_count;
        let host_name = rustix::system::uname().nodename().to_string_lossy().into_owned();
        engine_options.name = Some(format!("{host_name} pid {}", std::process::id()));
        let fabric = driver.get_fabric();
        if options.uses_flow_control {
            fabric.enable_flow_control();
        }
        let mut engine = Engine::new(fabric.clone(), engine_options);
        engine.defer_reads();
        let mut worker = Self { engine, driver, is_time_current: false };
        let timeout = options.get_connect_timeout();
        let is_permanent = |error: &JoinError| match error {
            // If any server has answered, the pool may be about to evict the unreachable one.
            JoinError::Unreachable { .. } | JoinError::OutOfResources { .. } => {
                !error.is_silence() && fabric.get_traffic().received_bytes == 0
            }
            JoinError::NotFormatted { .. } => true,
            _ => error.is_permanent(),
        };
        worker.run_until(timeout, |engine| match engine.get_state() {
            EngineState::Joining { last_error } => last_error.as_ref().is_some_and(is_permanent),
            _ => true,
        })?;
        match worker.get_state() {
            EngineState::Joining { last_error: Some(error) } if is_permanent(&error) => {
                Err(error.into())
            }
            EngineState::Joining { last_error } => {
                let silence =
                    || format!("no answer from {}", options.get_memory_servers().join(", "));
                let reason = last_error.map_or_else(silence, |error| error.to_string());
                Err(ConnectError::Timeout { timeout, reason })
            }
            _ => Ok(worker),
        }
    }

    /// Starts `request`. Exactly one completion with `tag` follows. Requests that are pending
    /// together take effect in any order.
    #[inline]
    pub fn submit(&mut self, tag: u64, request: Request) {
        self.refresh_time();
        self.engine.submit(tag, request);
    }

    /// As [`Worker::submit`], for a request that has waited elsewhere: its timeout began at `started_at`.
    #[inline]
    pub fn submit_backdated(&mut self, tag: u64, request: Request, started_at: Instant) {
        self.refresh_time();
        self.engine.submit_backdated(tag, request, self.driver.convert_instant(started_at));
    }

    /// Returns for how long the machine has been suspended, from the start of this worker until its latest poll. Timeouts
    /// count that time, also in [`Worker::submit_backdated`], and [`Instant`] does not. A stop of all clocks of a virtual
    /// machine counts from the next reply of a memory server on, with about 90% of its length.
    #[inline]
    pub fn get_suspended_duration(&self) -> Duration {
        self.driver.get_suspended_duration()
    }

    /// The deadline of a request must not start at the last poll.
    #[inline]
    fn refresh_time(&mut self) {
        if !self.is_time_current {
            self.driver.update_time();
            self.is_time_current = true;
        }
    }

    /// Completes the pending requests whose tags `is_cancelled` selects, with an error that says
    /// whether they may have taken effect. A write among them never takes effect after a write to its
    /// key that begins later. The call takes time for every pending request.
    pub fn cancel_requests(&mut self, is_cancelled: impl Fn(u64) -> bool) {
        self.engine.cancel_requests(is_cancelled);
    }

    /// Sets the function that returns the tags of the requests to cancel. Each poll calls it before it uses a
    /// reply, so a deadline that `source` checks also holds across a pause of the thread.
    pub fn set_cancellation_source(&mut self, source: impl FnMut() -> Vec<u64> + 'static) {
        self.engine.set_cancellation_source(source);
    }

    /// Runs one turn: runs the requests, sends, waits for I/O, receives, runs again and sends.
    ///
    /// It waits for at most `timeout`, with sub-millisecond precision, and not at all while a
    /// completion is ready. It may return early with no completion.
    pub fn poll(&mut self, timeout: Option<Duration>) -> io::Result<()> {
        self.is_time_current = false;
        self.engine.answer_deferred_reads();
        self.driver.is_latency_sensitive = self.engine.get_pending_count() > 0;
        self.driver.run_turn(timeout, |context| {
            self.engine.poll(context);
            self.engine.has_completion()
        })
    }

    /// Returns a finished request. It decodes the replies to reads as it reaches them, so using each result before
    /// popping many more is fastest.
    #[inline]
    pub fn pop_completion(&mut self) -> Option<Completion> {
        self.engine.pop_completion()
    }

    /// As [`Worker::pop_completion`] for several requests, which saves moving each. It replaces the contents of
    /// `completions`, and leaves it empty only if no request has finished.
    pub fn pop_completions(&mut self, completions: &mut Vec<Completion>) {
        self.engine.pop_completions(completions);
    }

    /// See [`Engine::request_fences`].
    pub(crate) fn request_fences(
        &mut self,
        range: &KeyRange,
        is_reverse: bool,
        sender: oneshot::Sender<Vec<Bytes>>,
    ) {
        self.engine.request_fences(range, is_reverse, sender);
    }

    /// Returns the registry for the caller's own sockets, whose events also end a poll.
    pub fn get_registry(&self) -> &Registry {
        self.driver.get_registry()
    }

    /// Returns the events that the latest poll collected for the caller's own sockets.
    pub fn get_user_events(&self) -> impl Iterator<Item = &Event> {
        self.driver.get_user_events()
    }

    /// Returns a handle that ends a poll from any thread.
    pub fn get_waker(&self) -> WorkerWaker {
        self.driver.get_waker()
    }

    /// Returns whether the worker has a lease.
    pub fn get_state(&self) -> EngineState {
        self.engine.get_state()
    }

    /// Returns the counters.
    pub fn get_metrics(&self) -> Metrics {
        Metrics::collect(&self.engine, &self.driver.get_fabric())
    }

    /// Finishes the pending requests, releases all locks and leaves the pool.
    pub fn close(self) {
        self.close_with(drop);
    }

    /// As [`Worker::close`], and passes the remaining completions to `handle_completion`.
    ///
    /// Each request keeps its own timeout, so a range delete runs for as long as it makes progress. To stop
    /// it instead, call [`Worker::cancel_requests`] first.
    pub fn close_with(mut self, mut handle_completion: impl FnMut(Completion)) {
        self.engine.close();
        // The engine bounds each request, and the release of its locks.
        let closing = self.run_until(Duration::MAX, |engine| {
            iter::from_fn(|| engine.pop_completion()).for_each(&mut handle_completion);
            matches!(engine.get_state(), EngineState::Closed)
        });
        if let Err(error) = closing {
            tracing::warn!(%error, "the worker failed while it was closing");
            self.engine.cancel_requests(|_| true);
            iter::from_fn(|| self.engine.pop_completion()).for_each(&mut handle_completion);
        }
    }

    /// Runs the engine until `is_done` holds or `timeout` has passed.
    fn run_until(
        &mut self,
        timeout: Duration,
        mut is_done: impl FnMut(&mut Engine) -> bool,
    ) -> io::Result<()> {
        self.driver.update_time();
        let fabric = self.driver.get_fabric();
        let running = poll_fn(|context| {
            self.engine.poll(context);
            if is_done(&mut self.engine) { Poll::Ready(()) } else { Poll::Pending }
        });
        self.driver.block_on(fabric.run_with_timeout(timeout, running)).map(drop)
    }
}
