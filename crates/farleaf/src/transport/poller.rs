//! Waits for sockets with nanosecond timeouts.
//!
//! The timeout of `epoll_wait` is in milliseconds, so a timerfd in the epoll set ends the wait
//! instead. The timer is set only when it must fire earlier than it already will, so a busy worker
//! seldom touches it.
//!
//! The clock is `CLOCK_BOOTTIME`. [`Instant`] stands still during a suspend of the machine, after which a request
//! would run although its caller has given up. The driver adds the time for which even that clock has stood still.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use farleaf_fabric::{SpinPolicy, Timestamp};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

use super::signal::Signal;

const SIGNAL_TOKEN: Token = Token(usize::MAX - 1);
const TIMER_TOKEN: Token = Token(usize::MAX - 2);
const MAX_EVENTS_PER_WAIT: usize = 1024;
/// Only a server whose clock is far too fast causes this many within a timeout, and each is then short.
const MAX_RECORDED_SUSPENDS: usize = 1024;

pub(super) struct Poller {
    poll: Poll,
    pub(super) events: Events,
    pub(super) signal: Arc<Signal>,
    origin: Instant,
    /// The result of [`read_boot_time`] at `origin`.
    boot_origin: Duration,
    /// The part of the clock that [`read_boot_time`] lacks.
    lost_time: Duration,
    /// The part of the clock that [`Instant`] lacks.
    pub(super) suspended_duration: Duration,
    /// When each of the latest increases of `suspended_duration` was measured, and its value before, oldest first.
    suspends: VecDeque<(Instant, Duration)>,
    timer: OwnedFd,
    timer_deadline: Timestamp,
}

#[inline]
#[expect(unsafe_code, reason = "rustix bypasses libc, so no preloaded clock could test a stop")]
fn read_boot_time() -> Duration {
    // SAFETY: `timespec` consists of integers.
    let mut time: libc::timespec = unsafe { std::mem::zeroed() };
    // SAFETY: the call writes only to `time`.
    let result = unsafe { libc::clock_gettime(libc::CLOCK_BOOTTIME, &raw mut time) };
    assert_eq!(result, 0, "the kernel has CLOCK_BOOTTIME");
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

impl Poller {
    pub(super) fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let signal = Arc::new(Signal::new(mio::Waker::new(poll.registry(), SIGNAL_TOKEN)?));
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        let mut source = SourceFd(&timer.as_raw_fd());
        poll.registry().register(&mut source, TIMER_TOKEN, Interest::READABLE)?;
        let events = Events::with_capacity(MAX_EVENTS_PER_WAIT);
        let (boot_origin, origin, suspended_duration) =
            (read_boot_time(), Instant::now(), Duration::ZERO);
        Ok(Self {
            poll,
            events,
            signal,
            origin,
            boot_origin,
            lost_time: Duration::ZERO,
            suspended_duration,
            suspends: VecDeque::new(),
            timer,
            timer_deadline: Timestamp(0),
        })
    }

    pub(super) fn get_registry(&self) -> &Registry {
        self.poll.registry()
    }

    pub(super) fn read_clock(&self) -> Timestamp {
        Timestamp(0) + (read_boot_time() - self.boot_origin + self.lost_time)
    }

    /// Moves the clock forward to `min_time`, unless it has reached that.
    pub(super) fn advance_clock(&mut self, min_time: Timestamp) {
        self.lost_time += min_time - self.read_clock();
        // The timer would expire late.
        self.timer_deadline = Timestamp(0);
    }

    /// Updates `suspended_duration` from an earlier `time` of the clock. A delay since then only lowers the estimate.
    pub(super) fn measure_suspends(&mut self, time: Timestamp) {
        let now = Instant::now();
        let duration = (time - Timestamp(0)).saturating_sub(now - self.origin);
        if duration > self.suspended_duration {
            if self.suspends.len() == MAX_RECORDED_SUSPENDS {
                self.suspends.pop_front();
            }
            self.suspends.push_back((now, self.suspended_duration));
            self.suspended_duration = duration;
        }
    }

    /// Returns the time of the clock at `instant`. A suspend counts as having happened when it was measured, so
    /// it adds to the age of every earlier instant.
    #[inline]
    pub(super) fn convert_instant(&self, instant: Instant) -> Timestamp {
        let later_suspends = self.suspends.iter().rev().take_while(|it| instant <= it.0);
        let offset = later_suspends.last().map_or(self.suspended_duration, |it| it.1);
        Timestamp(0) + offset + instant.saturating_duration_since(self.origin)
    }

    /// Collects the events that are ready now.
    pub(super) fn collect_events(&mut self) -> io::Result<()> {
        self.call_epoll(Some(Duration::ZERO))
    }

    /// Polls without sleeping. Returns whether an event or the signal arrived before `deadline`.
    pub(super) fn spin_until(
        &mut self,
        deadline: Timestamp,
        policy: &mut SpinPolicy,
    ) -> io::Result<bool> {
        let mut polled_at = self.read_clock();
        loop {
            self.collect_events()?;
            let previous = std::mem::replace(&mut polled_at, self.read_clock());
            policy.record_yield(polled_at - previous);
            if polled_at >= deadline {
                return Ok(false);
            }
            if !self.events.is_empty() || self.signal.is_raised() {
                return Ok(true);
            }
            // The kernel may have queued the thread of a local memory server on this core.
            std::thread::yield_now();
        }
    }

    /// Sleeps until an event, the signal or `deadline`. It may return earlier.
    pub(super) fn sleep_until(&mut self, deadline: Option<Timestamp>) -> io::Result<()> {
        if let Some(deadline) = deadline {
            let now = self.read_clock();
            if deadline <= now {
                return self.collect_events();
            }
            if self.timer_deadline <= now || deadline < self.timer_deadline {
                self.set_timer(deadline - now)?;
                self.timer_deadline = deadline;
            }
        }
        if self.signal.begin_sleep() { self.call_epoll(None) } else { self.collect_events() }
    }

    /// Also clears an earlier expiration, so the timer never has to be read.
    fn set_timer(&self, delay: Duration) -> io::Result<()> {
        let it_value = Timespec::try_from(delay).map_err(io::Error::other)?;
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)?;
        Ok(())
    }

    fn call_epoll(&mut self, timeout: Option<Duration>) -> io::Result<()> {
        match self.poll.poll(&mut self.events, timeout) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
            result => result,
        }
    }
}
