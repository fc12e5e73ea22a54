//! The clock and the timers of one [`Fabric`](crate::Fabric).

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::{Add, Sub};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

/// Nanoseconds on a monotonic clock with an arbitrary origin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Timestamp(pub u64);

impl Add<Duration> for Timestamp {
    type Output = Self;

    #[inline]
    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_nanos().try_into().unwrap_or(u64::MAX)))
    }
}

impl Sub for Timestamp {
    type Output = Duration;

    /// Saturates at zero.
    #[inline]
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

#[derive(Default)]
pub(crate) struct Clock {
    pub(crate) now: Cell<Timestamp>,
    timers: RefCell<BTreeMap<(Timestamp, u64), Waker>>,
    next_timer_id: Cell<u64>,
    pub(crate) longest_lateness: Cell<Duration>,
}

impl Clock {
    pub(crate) fn advance(&self, now: Timestamp) {
        self.now.set(now.max(self.now.get()));
        let mut timers = self.timers.borrow_mut();
        while let Some(timer) = timers.first_entry().filter(|timer| timer.key().0 <= now) {
            self.longest_lateness.update(|longest| longest.max(now - timer.key().0));
            timer.remove().wake();
        }
    }

    pub(crate) fn get_next_deadline(&self) -> Option<Timestamp> {
        self.timers.borrow().first_key_value().map(|(key, _)| key.0)
    }

    pub(crate) fn sleep(self: &Rc<Self>, duration: Duration) -> Sleep {
        let id = self.next_timer_id.replace(self.next_timer_id.get() + 1);
        Sleep { clock: self.clone(), key: (self.now.get() + duration, id) }
    }
}

/// A future that completes at a deadline.
#[must_use]
pub struct Sleep {
    clock: Rc<Clock>,
    key: (Timestamp, u64),
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if self.clock.now.get() >= self.key.0 {
            return Poll::Ready(());
        }
        self.clock.timers.borrow_mut().insert(self.key, context.waker().clone());
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.clock.timers.borrow_mut().remove(&self.key);
    }
}
