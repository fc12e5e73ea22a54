//! Detects that a worker thread limits the rate of its client.
//!
//! A worker uses its whole core at any moderate rate, since it batches whatever has accumulated. It is
//! saturated only if its turns are long too. A thread that must share its core does not meet that rule,
//! and another one would not help it.
//!
//! The windows of batches and the pace of frames limit a worker before its core does. So it is also saturated
//! by many waiting batches, unless it hardly runs, as on a slow link.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

const WINDOW: Duration = Duration::from_millis(50);
const MIN_CPU_FRACTION: f64 = 0.85;
/// Longer than the busy poll of a turn.
const MIN_TURN_CPU_TIME: Duration = Duration::from_micros(300);
const MIN_BATCHES_PER_TURN: u32 = 4;
const MIN_BATCH_CPU_FRACTION: f64 = 0.2;

pub(super) struct SaturationMonitor {
    started_at: Instant,
    initial_cpu_time: Duration,
    turn_count: u32,
    /// The sum over the turns.
    batch_count: u32,
}

impl SaturationMonitor {
    /// Starts a window for the calling thread.
    pub(super) fn new() -> Self {
        let cpu_time = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime));
        Self {
            started_at: Instant::now(),
            initial_cpu_time: cpu_time.unwrap_or_default(),
            turn_count: 0,
            batch_count: 0,
        }
    }

    /// Counts a turn that ended at `now` with `batch_count` batches whose requests wait for their window.
    /// Returns whether it ends a saturated window.
    pub(super) fn record_turn(&mut self, now: Instant, batch_count: u32) -> bool {
        self.turn_count += 1;
        self.batch_count += batch_count;
        if now - self.started_at < WINDOW {
            return false;
        }
        let ended = std::mem::replace(self, Self::new());
        is_saturated(
            now - ended.started_at,
            self.initial_cpu_time - ended.initial_cpu_time,
            ended.turn_count,
            ended.batch_count,
        )
    }
}

fn is_saturated(duration: Duration, cpu_time: Duration, turn_count: u32, batch_count: u32) -> bool {
    (cpu_time >= duration.mul_f64(MIN_CPU_FRACTION) && cpu_time >= MIN_TURN_CPU_TIME * turn_count)
        || (cpu_time >= duration.mul_f64(MIN_BATCH_CPU_FRACTION)
            && batch_count >= MIN_BATCHES_PER_TURN * turn_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_full_core_with_long_turns_is_saturated() {
        assert!(is_saturated(WINDOW, WINDOW, 50, 0));
        assert!(!is_saturated(WINDOW, WINDOW, 500, 0));
        assert!(!is_saturated(WINDOW, WINDOW / 2, 10, 0));
    }

    #[test]
    fn many_batches_saturate_a_worker_unless_it_hardly_runs() {
        assert!(is_saturated(WINDOW, WINDOW / 2, 500, 2000));
        assert!(!is_saturated(WINDOW, WINDOW, 500, 500));
        assert!(!is_saturated(WINDOW, WINDOW / 10, 500, 4000));
    }
}
