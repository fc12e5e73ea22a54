//! Measures how much work a call may start at once. The timeouts of that work run together.

use std::time::{Duration, Instant};

/// The work in flight should take this part of a timeout.
const TIMEOUT_FRACTION: f64 = 0.25;

/// The work that a call has completed in about the last timeout, in a unit of its choice.
pub(super) struct Throughput {
    timeout: Duration,
    started_at: Instant,
    completed_amount: f64,
}

impl Throughput {
    pub(super) fn new(timeout: Duration) -> Self {
        Self { timeout, started_at: Instant::now(), completed_amount: 0.0 }
    }

    /// Adds `amount`, and returns the amount that may be in flight.
    pub(super) fn record_completion(&mut self, amount: usize) -> usize {
        let elapsed = self.started_at.elapsed();
        self.completed_amount += amount as f64;
        let limit =
            self.completed_amount * self.timeout.div_duration_f64(elapsed) * TIMEOUT_FRACTION;
        if elapsed > self.timeout {
            self.started_at += elapsed / 2;
            self.completed_amount /= 2.0;
        }
        limit as usize
    }
}
