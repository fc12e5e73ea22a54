//! How many requests run at once. The others wait in order of arrival.
//!
//! Under overload, more running requests only lengthen the queues in the network. A write takes a
//! dozen round trips, so it would time out first, be retried, and add to the load. The limit
//! therefore shrinks while the round trip is long, as a delay-based congestion window does.

use std::time::Duration;

use farleaf_fabric::Timestamp;

const MIN_LIMIT: usize = 256;
const MAX_LIMIT: usize = 16_384;
/// The round trip is long above this, and above `SLOWDOWN_FACTOR` times the shortest one.
const LONG_ROUND_TRIP: Duration = Duration::from_millis(40);
const SLOWDOWN_FACTOR: u32 = 4;

/// While the round trip is long, no request starts as long as this many bytes are awaited. That also
/// counts the reads of recovery and of requests that have timed out.
pub(crate) const MAX_CONGESTED_BYTES: usize = 192 << 10;

pub(crate) struct AdmissionLimit {
    limit: usize,
    shortest_round_trip: Duration,
    adjusted_at: Timestamp,
}

impl Default for AdmissionLimit {
    fn default() -> Self {
        Self { limit: MAX_LIMIT / 4, shortest_round_trip: Duration::MAX, adjusted_at: Timestamp(0) }
    }
}

impl AdmissionLimit {
    pub(crate) fn is_congested(&self, round_trip: Duration) -> bool {
        !farleaf_fabric::Experiment::NoCongestionLimit.is_enabled()
            && round_trip
                > LONG_ROUND_TRIP.max(self.shortest_round_trip.saturating_mul(SLOWDOWN_FACTOR))
    }

    /// Adjusts the limit, at most once in two round trips, and returns it.
    pub(crate) fn update_limit(
        &mut self,
        now: Timestamp,
        round_trip: Duration,
        running_count: usize,
    ) -> usize {
        if now - self.adjusted_at >= round_trip * 2 {
            self.adjusted_at = now;
            // The minimum drifts upward, so that it follows a network that has become slower.
            let drifted = self.shortest_round_trip.saturating_add(self.shortest_round_trip / 256);
            self.shortest_round_trip = round_trip.min(drifted);
            if self.is_congested(round_trip) {
                self.limit = (self.limit - self.limit / 8).max(MIN_LIMIT);
            } else if running_count >= self.limit / 2 {
                self.limit = (self.limit + self.limit / 16).min(MAX_LIMIT);
            }
        }
        self.limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the final limit on a saturated network with the given fixed and per-request delays.
    fn simulate_saturation(base: Duration, per_request: Duration) -> usize {
        let (mut admission, mut now) = (AdmissionLimit::default(), Timestamp(0) + base * 2);
        let mut limit = admission.update_limit(now, base, 0);
        for _ in 0..200 {
            let round_trip = base + per_request * limit as u32;
            now = now + round_trip * 2;
            limit = admission.update_limit(now, round_trip, limit);
        }
        limit
    }

    #[test]
    fn the_limit_follows_queueing_and_not_distance() {
        let congested = simulate_saturation(Duration::from_millis(3), Duration::from_micros(40));
        assert!((700..1100).contains(&congested), "the limit is {congested}");
        assert_eq!(simulate_saturation(Duration::from_millis(100), Duration::ZERO), MAX_LIMIT);
    }
}
