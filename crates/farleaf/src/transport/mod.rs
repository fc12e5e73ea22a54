//! The TCP driver of a [`Fabric`]: one event loop that moves the frames of all its links.
//!
//! Applications need only [`Client`](crate::Client) or [`Worker`](crate::Worker). This module is for
//! tools that post verbs or control calls themselves.

mod connection;
mod connector;
mod framing;
mod poller;
pub(crate) mod resolver;
mod server_clocks;
mod signal;
mod stream;
mod work_clock;

use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

pub use farleaf_fabric::Fabric;
use farleaf_fabric::handshake::Token;
use farleaf_fabric::{SpinPolicy, Timestamp};
use mio::Registry;
use mio::event::Event;
use slab::Slab;

use self::connection::Connection;
use self::poller::Poller;
use self::resolver::Resolver;
use self::server_clocks::ServerClocks;
pub use self::signal::WorkerWaker;
use self::work_clock::WorkClock;

/// The driver uses this token and all above it.
pub const FIRST_RESERVED_TOKEN: mio::Token = mio::Token(1 << (usize::BITS - 1));

/// Tasks that keep waking each other get this many passes before the sockets are served.
const MAX_TASK_PASSES: usize = 4;
/// After this long without a turn, the driver receives before it runs tasks. Otherwise they would
/// time out on replies that are already in the socket buffers.
const MAX_TURN_INTERVAL: Duration = Duration::from_millis(10);

/// The longest busy poll. It covers a round trip to a sleeping server on the same machine.
const SPIN_DURATION: Duration = Duration::from_micros(200);
/// With a longer round trip, a wake-up hardly counts and other threads probably need the core.
const MAX_SPIN_ROUND_TRIP: Duration = Duration::from_micros(1500);

/// A [`Fabric`] and the TCP connections of its links. Dropping it closes them.
pub struct Driver {
    fabric: Rc<Fabric>,
    token: Option<Token>,
    poller: Poller,
    task_waker: Waker,
    resolver: Resolver,
    connections: Slab<Connection>,
    spin_policy: SpinPolicy,
    /// Whether a caller waits for the replies in flight. Background traffic is not worth a busy poll.
    pub(crate) is_latency_sensitive: bool,
    received_at: Timestamp,
    work_clock: Rc<WorkClock>,
    server_clocks: ServerClocks,
}

impl Driver {
    /// Creates a driver whose connections authenticate with `token`. Its fabric has a random seed.
    pub fn new(token: Option<&[u8]>) -> io::Result<Self> {
        let poller = Poller::new()?;
        static PROCESS_ID: OnceLock<u64> = OnceLock::new();
        static DRIVER_COUNT: AtomicU64 = AtomicU64::new(0);
        let fabric = Fabric::new(getrandom::u64()?);
        let process_id = *PROCESS_ID.get_or_init(|| fabric.get_process_id());
        fabric.set_process_id(process_id, DRIVER_COUNT.fetch_add(1, Ordering::Relaxed));
        let origin = Instant::now();
        fabric.enable_time_slices(move || origin.elapsed());
        let work_clock = Rc::<WorkClock>::default();
        let shared_clock = work_clock.clone();
        fabric.set_work_clock(move || shared_clock.read_work_time());
        Ok(Self {
            token: token.and_then(Token::new),
            task_waker: poller.signal.clone().into(),
            resolver: Resolver::new(WorkerWaker(poller.signal.clone()), fabric.clone()),
            fabric,
            poller,
            connections: Slab::new(),
            spin_policy: SpinPolicy::default(),
            is_latency_sensitive: true,
            received_at: Timestamp(0),
            work_clock,
            server_clocks: ServerClocks::default(),
        })
    }

    /// Returns the fabric.
    pub fn get_fabric(&self) -> Rc<Fabric> {
        self.fabric.clone()
    }

    /// Runs `future` to completion while it serves the links and timers of the fabric.
    pub fn block_on<F: Future>(&mut self, future: F) -> io::Result<F::Output> {
        let mut future = pin!(future);
        let mut output = Poll::Pending;
        loop {
            self.run_turn(None, |context| {
                if output.is_pending() {
                    output = future.as_mut().poll(context);
                }
                output.is_ready()
            })?;
            if let Poll::Ready(output) = output {
                return Ok(output);
            }
        }
    }

    /// Runs tasks, sends, waits for at most `timeout`, receives, runs tasks and sends.
    ///
    /// `poll_tasks` returns whether it has output for the caller, in which case nothing waits.
    pub fn run_turn(
        &mut self,
        timeout: Option<Duration>,
        mut poll_tasks: impl FnMut(&mut Context<'_>) -> bool,
    ) -> io::Result<()> {
        let now = self.update_time();
        self.work_clock.start_turn(now);
        let is_late = now - self.received_at > MAX_TURN_INTERVAL;
        if is_late || self.run_and_send(&mut poll_tasks) {
            self.poller.collect_events()?;
        } else {
            self.wait_for_events(timeout.map(|timeout| now + timeout))?;
        }
        self.poller.signal.end_wait();
        self.receive_replies();
        self.run_and_send(&mut poll_tasks);
        self.work_clock.end_turn(self.fabric.get_time());
        self.poller.measure_suspends(self.fabric.get_time());
        Ok(())
    }

    /// Sets the time of the fabric to the present.
    pub(crate) fn update_time(&self) -> Timestamp {
        let now = self.poller.read_clock();
        self.fabric.advance_time(now);
        now
    }

    /// Returns the time of the fabric at `instant`.
    #[inline]
    pub(crate) fn convert_instant(&self, instant: Instant) -> Timestamp {
        self.poller.convert_instant(instant)
    }

    /// Returns for how long the machine has been suspended, up to the end of the latest turn.
    #[inline]
    pub(crate) fn get_suspended_duration(&self) -> Duration {
        self.poller.suspended_duration
    }

    /// Returns the registry for the caller's own sockets. Their tokens must be below
    /// [`FIRST_RESERVED_TOKEN`].
    pub fn get_registry(&self) -> &Registry {
        self.poller.get_registry()
    }

    /// Returns the events that the latest turn collected for the caller's own sockets.
    pub fn get_user_events(&self) -> impl Iterator<Item = &Event> {
        self.poller.events.iter().filter(|event| event.token() < FIRST_RESERVED_TOKEN)
    }

    /// Returns a handle that ends the wait of a turn from any thread.
    pub fn get_waker(&self) -> WorkerWaker {
        WorkerWaker(self.poller.signal.clone())
    }

    fn run_and_send(&mut self, poll_tasks: &mut impl FnMut(&mut Context<'_>) -> bool) -> bool {
        let mut context = Context::from_waker(&self.task_waker);
        let mut has_output = false;
        self.fabric.start_turn();
        for _ in 0..MAX_TASK_PASSES {
            self.poller.signal.clear_task_ready();
            has_output = poll_tasks(&mut context);
            if !self.poller.signal.is_task_ready() {
                break;
            }
        }
        self.update_time();
        self.send_requests();
        has_output
    }

    fn send_requests(&mut self) {
        for link in self.fabric.take_new_links() {
            let resolution = self.resolver.resolve_address(link.get_address());
            let entry = self.connections.vacant_entry();
            let poll_token = mio::Token(FIRST_RESERVED_TOKEN.0 + entry.key());
            entry.insert(Connection::new(link, resolution, poll_token));
        }

        let (registry, now) = (self.poller.get_registry(), self.fabric.get_time());
        self.connections.retain(|_, connection| {
            connection.send_requests(registry, self.token.as_ref(), now);
            !connection.is_finished()
        });
    }

    fn wait_for_events(&mut self, caller_deadline: Option<Timestamp>) -> io::Result<()> {
        let now = self.fabric.get_time();
        let deadline = caller_deadline.into_iter().chain(self.fabric.get_next_deadline()).min();
        if deadline.is_some_and(|deadline| deadline <= now) || self.poller.signal.is_raised() {
            return self.poller.collect_events();
        }
        if self.is_latency_sensitive
            && self.fabric.get_round_trip() <= MAX_SPIN_ROUND_TRIP
            && self.connections.iter().any(|(_, connection)| connection.get_in_flight_count() > 0)
            && self.spin_policy.should_spin()
        {
            let spin_deadline = now + SPIN_DURATION;
            let earlier_deadline = deadline.filter(|&deadline| deadline < spin_deadline);
            if self
                .poller
                .spin_until(earlier_deadline.unwrap_or(spin_deadline), &mut self.spin_policy)?
            {
                self.spin_policy.record_success();
                return Ok(());
            }
            if self.poller.read_clock() >= spin_deadline {
                self.spin_policy.record_failure();
            }
            if !self.poller.events.is_empty() {
                return Ok(());
            }
        }
        self.poller.sleep_until(deadline)
    }

    fn receive_replies(&mut self) {
        self.received_at = self.update_time();
        let mut min_time = self.received_at;
        for event in &self.poller.events {
            let index = event.token().0.checked_sub(FIRST_RESERVED_TOKEN.0);
            if let Some(connection) = index.and_then(|index| self.connections.get_mut(index))
                && let Some(sample) = connection.handle_event(event, self.poller.get_registry())
            {
                let address = connection.get_link().get_address();
                min_time = min_time.max(self.server_clocks.add_sample(address, sample));
            }
        }
        if min_time > self.received_at {
            self.poller.advance_clock(min_time);
        }
        // The process may have been paused meanwhile. No deadline may be checked with a time before a reply.
        self.update_time();
    }
}
