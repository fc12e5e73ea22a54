//! When the driver polls without sleeping.

use std::time::Duration;

/// The longest busy poll. It covers a round trip to a sleeping server on the same machine.
pub(super) const SPIN_DURATION: Duration = Duration::from_micros(200);
/// A worker is lightly loaded if it has at most this many frames in flight...
const MAX_SPIN_FRAMES: usize = 4;
/// ...and its latest frames held at most this many verbs together.
const MAX_SPIN_VERBS: u64 = 8;
/// The most waits that one unsuccessful busy poll can suspend polling for.
const MAX_SKIP_COUNT: u32 = 1024;

/// Decides when to poll without sleeping, which saves the wake-up latency of one reply.
///
/// Under load that CPU time is better spent on other threads, and on a slow network the reply comes
/// too late. So each poll that ends without an event suspends polling for twice as many waits.
#[derive(Default)]
pub(super) struct SpinPolicy {
    skip_count: u32,
    remaining_skip_count: u32,
}

impl SpinPolicy {
    pub(super) fn should_spin(&mut self, in_flight_count: usize, verb_count: u64) -> bool {
        if !(1..=MAX_SPIN_FRAMES).contains(&in_flight_count) || verb_count > MAX_SPIN_VERBS {
            return false;
        }
        let is_suspended = self.remaining_skip_count > 0;
        self.remaining_skip_count -= u32::from(is_suspended);
        !is_suspended
    }

    pub(super) fn record_success(&mut self) {
        self.skip_count /= 2;
    }

    pub(super) fn record_failure(&mut self) {
        self.remaining_skip_count = self.skip_count;
        self.skip_count = (self.skip_count * 2).clamp(1, MAX_SKIP_COUNT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spins_only_for_a_few_outstanding_verbs() {
        let mut policy = SpinPolicy::default();
        assert!(policy.should_spin(2, 1));
        assert!(!policy.should_spin(0, 1));
        assert!(!policy.should_spin(12, 1));
        assert!(!policy.should_spin(2, 100));
    }

    #[test]
    fn seldom_spins_when_replies_are_late() {
        let mut policy = SpinPolicy::default();
        let mut spin_count = 0;
        for _ in 0..100_000 {
            if policy.should_spin(1, 1) {
                policy.record_failure();
                spin_count += 1;
            }
        }
        assert!((90..120).contains(&spin_count), "spin_count is {spin_count}");
    }
}
