//! When a thread without running operations polls for the next command instead of sleeping.
//!
//! A client on the same machine pays for the interrupt that wakes a thread. With its connections spread over
//! several threads, it would do so for most commands (journal/resp-busy-poll.md).

use std::time::{Duration, Instant};

use farleaf_fabric::SpinPolicy;

/// Each arrival of commands allows this much polling, which bounds its CPU time at a low rate.
const CREDIT_PER_ARRIVAL: Duration = Duration::from_micros(150);
/// One client thread that serves 50 connections in turn comes back within this time.
const MAX_CREDIT: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct BusyPoll {
    policy: SpinPolicy,
    /// The length of the next poll.
    credit: Duration,
    /// The end of the current poll.
    deadline: Option<Instant>,
}

impl BusyPoll {
    /// Records that a connection has started commands, of which none writes.
    #[inline]
    pub(super) fn record_arrival(&mut self, now: Instant) {
        if let Some(deadline) = self.deadline.take() {
            self.policy.record_success();
            self.credit = deadline - now;
        }
        self.credit = (self.credit + CREDIT_PER_ARRIVAL).min(MAX_CREDIT);
    }

    /// Returns whether to poll once more. If so, it has yielded the core, which the client may be waiting for.
    pub(super) fn continue_polling(&mut self, now: Instant) -> bool {
        if !self.credit.is_zero() {
            let deadline = now + std::mem::take(&mut self.credit);
            self.deadline = self.policy.should_spin().then_some(deadline);
        }
        if self.deadline.take_if(|deadline| *deadline <= now).is_some() {
            self.policy.record_failure();
        } else if self.deadline.is_some() {
            let yielded_at = Instant::now();
            std::thread::yield_now();
            self.policy.record_yield(yielded_at.elapsed());
        }
        self.deadline.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_poll_lasts_for_the_credit_of_the_arrivals_before_it() {
        for (arrival_count, expected) in [(2, 2 * CREDIT_PER_ARRIVAL), (100, MAX_CREDIT)] {
            let (mut poll, start) = (BusyPoll::default(), Instant::now());
            assert!(!poll.continue_polling(start));
            (0..arrival_count).for_each(|_| poll.record_arrival(start));
            assert!(poll.continue_polling(start));
            assert!(poll.continue_polling(start + expected - Duration::from_nanos(1)));
            assert!(!poll.continue_polling(start + expected));
        }
    }

    #[test]
    fn a_thread_with_rare_commands_seldom_polls() {
        let (mut poll, start) = (BusyPoll::default(), Instant::now());
        let polled_arrivals = (0..10_000).filter(|&index| {
            let now = start + 2 * MAX_CREDIT * index;
            poll.record_arrival(now);
            poll.continue_polling(now) && !poll.continue_polling(now + MAX_CREDIT)
        });
        assert!(polled_arrivals.count() < 30);
    }
}
