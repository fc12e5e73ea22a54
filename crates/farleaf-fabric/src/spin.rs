//! When an event loop polls without sleeping.
//!
//! Waking a sleeping thread costs the sender an interrupt and the receiver its latency: in a virtual
//! machine, about as much as the rest of a frame (journal/rounds.md).

/// The most waits that one unsuccessful busy poll can suspend polling for.
const MAX_SKIP_COUNT: u32 = 1024;

/// Decides whether the next wait is a busy poll.
///
/// On an idle system, a slow network or a crowded machine, the event comes too late. So each poll
/// that ends without one suspends polling for twice as many waits.
#[derive(Default)]
pub struct SpinPolicy {
    skip_count: u32,
    remaining_skip_count: u32,
}

impl SpinPolicy {
    /// Counts a wait, and returns whether to poll during it.
    pub fn should_spin(&mut self) -> bool {
        let is_suspended = self.remaining_skip_count > 0;
        self.remaining_skip_count -= u32::from(is_suspended);
        !is_suspended
    }

    /// Records that an event arrived during the poll.
    pub fn record_success(&mut self) {
        self.skip_count /= 2;
    }

    /// Records that the poll timed out.
    pub fn record_failure(&mut self) {
        self.remaining_skip_count = self.skip_count;
        self.skip_count = (self.skip_count * 2).clamp(1, MAX_SKIP_COUNT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seldom_spins_when_replies_are_late() {
        let mut policy = SpinPolicy::default();
        let mut spin_count = 0;
        for _ in 0..100_000 {
            if policy.should_spin() {
                policy.record_failure();
                spin_count += 1;
            }
        }
        assert!((90..120).contains(&spin_count), "spin_count is {spin_count}");
    }
}
