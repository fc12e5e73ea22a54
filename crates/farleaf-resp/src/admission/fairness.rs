//! Keeps long pipelines from delaying the clients that wait for each reply.
//!
//! A worker runs all of its operations in the same turns and frames, so a command waits for about as much
//! work as is pending. While such a client is active, each connection therefore has fewer pending commands
//! (journal/resp-fairness.md).

use std::time::{Duration, Instant};

use super::MAX_WINDOW;

/// The limit on a near pool. That many inserts of random keys take about 2 ms of CPU time.
const MIN_COMMAND_LIMIT: usize = 256;
/// On a distant pool, the limit is one command for each such part of the round trip. A write takes several
/// round trips, and a lower limit would leave the thread idle.
const ROUND_TRIP_PER_COMMAND: Duration = Duration::from_nanos(250);
/// A connection is unpipelined once this many consecutive commands were its only pending one.
const MIN_UNPIPELINED_COUNT: u32 = 4;
/// The limit applies for this long after a command of such a connection.
const LIMIT_DURATION: Duration = Duration::from_millis(100);

/// The number of consecutive commands of a connection that were its only pending one.
#[derive(Default)]
pub(super) struct UnpipelinedCount(u32);

pub(super) struct Fairness {
    command_limit: usize,
    limited_until: Instant,
}

impl Fairness {
    pub(super) fn new(now: Instant) -> Self {
        Self { command_limit: MAX_WINDOW, limited_until: now }
    }

    /// Sets the shortest round trip to the most distant memory server.
    pub(super) fn set_distance(&mut self, distance: Duration) {
        let command_count = distance.div_duration_f64(ROUND_TRIP_PER_COMMAND) as usize;
        self.command_limit = command_count.clamp(MIN_COMMAND_LIMIT, MAX_WINDOW);
    }

    /// Records that a turn has started commands, and left `pending_count` of them without a reply.
    #[inline]
    pub(super) fn record_turn(
        &mut self,
        count: &mut UnpipelinedCount,
        pending_count: usize,
        now: Instant,
    ) {
        match pending_count {
            0 => {}
            1 if count.0 + 1 >= MIN_UNPIPELINED_COUNT => self.limited_until = now + LIMIT_DURATION,
            1 => count.0 += 1,
            _ => count.0 = 0,
        }
    }

    /// Returns how many commands one connection may have pending.
    #[inline]
    pub(super) fn get_command_limit(&self, now: Instant) -> usize {
        if now < self.limited_until { self.command_limit } else { MAX_WINDOW }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_consecutive_unpipelined_commands_start_the_limit() {
        let now = Instant::now();
        let (mut fairness, mut count) = (Fairness::new(now), UnpipelinedCount::default());
        fairness.set_distance(Duration::from_micros(20));
        for pending_count in [1, 1, 1, 2, 1, 0, 0, 1, 1] {
            fairness.record_turn(&mut count, pending_count, now);
            assert_eq!(fairness.get_command_limit(now), MAX_WINDOW);
        }
        fairness.record_turn(&mut count, 1, now);
        assert_eq!(fairness.get_command_limit(now), MIN_COMMAND_LIMIT);
        assert_eq!(fairness.get_command_limit(now + LIMIT_DURATION), MAX_WINDOW);
        for (distance_us, expected) in [(250, 1000), (5000, MAX_WINDOW)] {
            fairness.set_distance(Duration::from_micros(distance_us));
            assert_eq!(fairness.get_command_limit(now), expected);
        }
    }
}
