//! The clock that all processes of a run share.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// Measures the time since the start of a run on `CLOCK_MONOTONIC`, which is the same for every
/// process of a machine.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Clock {
    origin: Duration,
}

impl Clock {
    pub(crate) fn start() -> Self {
        Self { origin: read_monotonic_time() }
    }

    pub(crate) fn get_time(self) -> Duration {
        read_monotonic_time() - self.origin
    }
}

fn read_monotonic_time() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().expect("CLOCK_MONOTONIC is not negative")
}
