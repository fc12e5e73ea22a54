//! The longest recent round trip.

use std::cell::Cell;
use std::time::Duration;

use crate::time::Timestamp;

const HALF_LIFE: Duration = Duration::from_secs(1);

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

    #[inline]
    pub(crate) fn add_sample(&self, sample: Duration, now: Timestamp) {
        if sample >= self.get_value(now) {
            self.value.set(sample);
            self.reached_at.set(now);
        }
    }
}
