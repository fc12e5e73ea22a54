//! The longest recent round trip.

use std::cell::Cell;
use std::time::Duration;

use crate::time::Timestamp;

const HALF_LIFE: Duration = Duration::from_secs(1);
const MIN_STALL: Duration = Duration::from_millis(100);

/// A maximum that halves once per [`HALF_LIFE`].
#[derive(Default)]
pub(crate) struct DecayingPeak {
    value: Cell<Duration>,
    reached_at: Cell<Timestamp>,
}

impl DecayingPeak {
    #[inline]
    pub(crate) fn get_value(&self, now: Timestamp) -> Duration {
        let halving_count =
            now.0.saturating_sub(self.reached_at.get().0) / HALF_LIFE.as_nanos() as u64;
        Duration::from_nanos(self.value.get().as_nanos() as u64 >> halving_count.min(63))
    }

    /// Adds a frame whose link had been idle for `idle_time`. If it met a stall, that may have begun
    /// meanwhile, and a link that carries only heartbeats must not underestimate it.
    #[inline]
    pub(crate) fn add_round_trip(&self, round_trip: Duration, idle_time: Duration, now: Timestamp) {
        let sample = if round_trip < MIN_STALL {
            round_trip
        } else {
            round_trip + idle_time.min(3 * round_trip)
        };
        if sample >= self.get_value(now) {
            self.value.set(sample);
            self.reached_at.set(now);
        }
    }
}
