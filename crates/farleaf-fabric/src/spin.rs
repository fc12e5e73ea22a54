//! When an event loop polls without sleeping.
//!
//! Waking a sleeping thread costs the sender an interrupt and the receiver its latency: in a virtual
//! machine, about as much as the rest of a frame (journal/rounds.md).

use std::time::Duration;

/// The most waits that one unsuccessful busy poll can suspend polling for.
const MAX_SKIP_COUNT: u32 = 1024;
/// After a longer yield, the core is shared with a thread that does not yield, and sleeping is faster.
const MAX_YIELD_TIME: Duration = Duration::from_millis(1);

/// Decides whether the next wait is a busy poll.
///
/// On an idle system, a slow network or a crowded machine, the event comes too late. So each poll
/// that ends without one suspends polling for twice as many waits.
#[derive(Default)]
pub struct SpinPolicy {
    after_timeout: Suspension,
    after_long_yield: Suspension,
}

/// A number of waits without polling.
#[derive(Default)]
struct Suspension {
    skip_count: u32,
    remaining_count: u32,
}

impl Suspension {
    /// Counts a wait, and returns whether the suspension covers it.
    fn count_wait(&mut self) -> bool {
        let is_active = self.remaining_count > 0;
        self.remaining_count -= u32::from(is_active);
        is_active
    }
}

impl SpinPolicy {
    /// Counts a wait, and returns whether to poll during it.
    pub fn should_spin(&mut self) -> bool {
        !(self.after_timeout.count_wait() | self.after_long_yield.count_wait())
    }

    /// Counts an occasion on which a busy thread could yield its core, and returns whether to do so.
    pub fn should_yield(&mut self) -> bool {
        !self.after_long_yield.count_wait()
    }

    /// Records that an event arrived during the poll.
    pub fn record_success(&mut self) {
        self.after_timeout.skip_count /= 2;
        self.after_long_yield.skip_count = self.after_long_yield.skip_count.saturating_sub(1);
    }

    /// Records that the poll timed out.
    pub fn record_failure(&mut self) {
        let Suspension { skip_count, remaining_count } = &mut self.after_timeout;
        *remaining_count = *skip_count;
        *skip_count = (*skip_count * 2).clamp(1, MAX_SKIP_COUNT);
    }

    /// Records that an event ended a sleep before a poll would have timed out.
    pub fn record_short_sleep(&mut self) {
        self.after_timeout.remaining_count = 0;
    }

    /// Records the `duration` of one iteration of a poll, which yields the core. A yield that loses a
    /// time slice costs as much as a hundred successes gain, so those offset it only slowly.
    pub fn record_yield(&mut self, duration: Duration) {
        if duration >= MAX_YIELD_TIME {
            let Suspension { skip_count, remaining_count } = &mut self.after_long_yield;
            *skip_count = (*skip_count * 4).clamp(16, MAX_SKIP_COUNT);
            *remaining_count = *skip_count;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of 100,000 waits poll. `record_outcome` gets the number of each poll.
    fn count_polls(record_outcome: impl Fn(&mut SpinPolicy, u32)) -> u32 {
        let (mut policy, mut poll_count) = (SpinPolicy::default(), 0);
        for _ in 0..100_000 {
            if policy.should_spin() {
                poll_count += 1;
                record_outcome(&mut policy, poll_count);
            }
        }
        poll_count
    }

    fn count_polls_with_long_yields(interval: u32) -> u32 {
        count_polls(|policy, number| {
            policy.record_yield(MAX_YIELD_TIME * u32::from(number % interval == 0));
            policy.record_success();
        })
    }

    #[test]
    fn seldom_spins_when_replies_are_late() {
        let poll_count = count_polls(|policy, _| policy.record_failure());
        assert!((90..120).contains(&poll_count), "poll_count is {poll_count}");
    }

    #[test]
    fn seldom_spins_when_every_fourth_yield_loses_a_time_slice() {
        assert!(count_polls_with_long_yields(4) < 500);
    }

    #[test]
    fn a_short_sleep_ends_only_the_suspension_after_timeouts() {
        let mut policy = SpinPolicy::default();
        (0..10).for_each(|_| policy.record_failure());
        assert!(!policy.should_spin());
        policy.record_short_sleep();
        assert!(policy.should_spin());
        policy.record_yield(MAX_YIELD_TIME);
        policy.record_short_sleep();
        assert!(!policy.should_spin());
    }

    #[test]
    fn keeps_spinning_after_rare_stalls() {
        assert!(count_polls_with_long_yields(1000) > 98_000);
    }
}
