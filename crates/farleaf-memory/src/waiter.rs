//! How an event loop waits for its sockets and for the injected latency, and how it shares its core.
//!
//! journal/memory-server.md has the measurements behind the durations.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::task::{self, Wake};
use std::time::Duration;

use farleaf_fabric::{SpinPolicy, Timestamp};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token, Waker};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

use crate::server::Clock;

/// The token of the waker and of the timer, whose events only end a wait.
const WAKE_TOKEN: Token = Token(usize::MAX);
const EVENT_CAPACITY: usize = 1024;
/// A shorter wait for the injected latency polls, since sleeping and waking take about this long.
const MIN_SLEEP: Duration = Duration::from_micros(30);
/// While the loop waits for the injected latency, it checks the sockets at least this often.
const MAX_SPIN: Duration = Duration::from_micros(5);
/// The longest busy poll for the next frame. It saves the sender an interrupt.
const BUSY_POLL: Duration = Duration::from_micros(100);
/// A frame with more verbs on the data region is a batch, beside whose latency a wake-up is negligible.
const MAX_SEQUENTIAL_VERBS: usize = 4;
/// A client that spreads sequential requests over a dozen servers returns within this time.
const SEQUENTIAL_POLL: Duration = Duration::from_millis(1);
/// A thread that never waits yields its core this often. Otherwise a server on the same core would wait
/// for a whole time slice.
const YIELD_INTERVAL: Duration = Duration::from_micros(50);

struct PollWaker(Waker);

impl Wake for PollWaker {
    fn wake(self: Arc<Self>) {
        self.0.wake().expect("an open eventfd accepts a write");
    }
}

pub(crate) struct Waiter {
    clock: Clock,
    poll: Poll,
    /// The events of the last wait.
    pub(crate) events: Events,
    /// Ends a wait. It also keeps the last wake-up pending after its clones are dropped.
    pub(crate) waker: task::Waker,
    /// Ends a wait with microsecond precision, which the timeout of `epoll_wait` lacks.
    timer_fd: OwnedFd,
    spin_policy: SpinPolicy,
    /// Until then, the next request of a sequential client is expected.
    poll_until: Timestamp,
    yielded_at: Timestamp,
}

impl Waiter {
    pub(crate) fn new(clock: Clock) -> io::Result<Self> {
        let poll = Poll::new()?;
        let timer_fd = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        let mut timer_source = SourceFd(&timer_fd.as_raw_fd());
        poll.registry().register(&mut timer_source, WAKE_TOKEN, Interest::READABLE)?;
        let waker = Arc::new(PollWaker(Waker::new(poll.registry(), WAKE_TOKEN)?)).into();
        Ok(Self {
            clock,
            poll,
            events: Events::with_capacity(EVENT_CAPACITY),
            waker,
            timer_fd,
            spin_policy: SpinPolicy::default(),
            poll_until: Timestamp(0),
            yielded_at: Timestamp(0),
        })
    }

    pub(crate) fn get_registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Records that a frame with `data_verb_count` verbs on the data region is executed. Idle clients
    /// send no such verbs.
    pub(crate) fn record_frame(&mut self, data_verb_count: usize, now: Timestamp) {
        match data_verb_count {
            0 => {}
            1..=MAX_SEQUENTIAL_VERBS => self.poll_until = now + SEQUENTIAL_POLL,
            _ => self.poll_until = now,
        }
    }

    /// Yields the core if the thread has worked for [`YIELD_INTERVAL`].
    pub(crate) fn yield_if_due(&mut self, now: Timestamp) {
        if now - self.yielded_at >= YIELD_INTERVAL {
            self.yielded_at = now;
            if self.spin_policy.should_yield() {
                self.yield_core(now);
            }
        }
    }

    fn yield_core(&mut self, now: Timestamp) {
        std::thread::yield_now();
        self.yielded_at = self.clock.read_time();
        self.spin_policy.record_yield(self.yielded_at - now);
    }

    /// Takes the events that have arrived.
    pub(crate) fn collect_events(&mut self) -> io::Result<()> {
        self.poll_events(Duration::ZERO)
    }

    /// Waits for an event, at most until a frame is due at `due_at` or until `deadline`.
    pub(crate) fn wait_for_frame(
        &mut self,
        due_at: Timestamp,
        deadline: Timestamp,
        now: Timestamp,
    ) -> io::Result<()> {
        if due_at - now >= MIN_SLEEP {
            let it_value = (due_at - now).try_into().map_err(io::Error::other)?;
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.timer_fd, TimerfdTimerFlags::empty(), &setting)?;
            return self.sleep_until(deadline);
        }
        self.collect_events()?;
        while self.events.is_empty() && self.clock.read_time() < due_at.min(now + MAX_SPIN) {
            std::hint::spin_loop();
        }
        Ok(())
    }

    /// Waits for an event, at most until `deadline`.
    pub(crate) fn wait_for_event(&mut self, deadline: Timestamp, now: Timestamp) -> io::Result<()> {
        let poll_deadline = self.poll_until.max(now + BUSY_POLL);
        if self.spin_policy.should_spin() && self.spin_until(poll_deadline, now)? {
            return Ok(());
        }
        self.sleep_until(deadline)?;
        if !self.events.is_empty() && self.yielded_at < poll_deadline {
            self.spin_policy.record_short_sleep();
        }
        Ok(())
    }

    /// Polls without sleeping until `deadline`. Returns whether an event arrived.
    fn spin_until(&mut self, deadline: Timestamp, mut now: Timestamp) -> io::Result<bool> {
        while now < deadline {
            self.yield_core(now);
            self.collect_events()?;
            if !self.events.is_empty() {
                self.spin_policy.record_success();
                return Ok(true);
            }
            now = self.clock.read_time();
        }
        self.spin_policy.record_failure();
        Ok(false)
    }

    fn sleep_until(&mut self, deadline: Timestamp) -> io::Result<()> {
        self.poll_events(deadline - self.clock.read_time())?;
        self.yielded_at = self.clock.read_time();
        Ok(())
    }

    fn poll_events(&mut self, timeout: Duration) -> io::Result<()> {
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {
                self.events.clear();
                Ok(())
            }
            result => result,
        }
    }
}
