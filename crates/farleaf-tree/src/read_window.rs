//! The bound on the running reads of a worker, from the queueing delay of its slowest link.
//!
//! A write takes many dependent frames, and reads cost more while the tree is behind. So the delay
//! must stay short in an overload too, whatever the number of workers (journal/overload-control.md).

use std::time::Duration;

use farleaf_fabric::Timestamp;

/// The window times the delay is at most this, in microseconds: 4,096 at 12 ms.
const MAX_WINDOW_MICROSECONDS: f32 = (48 << 20) as f32;
const MIN_WINDOW: f32 = 8.0;
/// More reads would not fit the processor's cache.
pub(crate) const MAX_WINDOW: f32 = 4096.0;
/// The window shrinks above this delay, and grows below it.
const TARGET_DELAY: Duration = Duration::from_millis(30);
const UPDATE_INTERVAL: Duration = Duration::from_millis(10);
/// In this time the window changes by the share by which the delay misses its target, and then grows
/// by `ADDITIVE_INCREASE`, which evens out the windows of the workers. Workers that fall behind
/// unequally spread their inserts over more leaves.
const RESPONSE_TIME: Duration = Duration::from_millis(400);
const ADDITIVE_INCREASE: f32 = 30.0;
/// Bounds on that share, and on the part of `RESPONSE_TIME` that one update covers.
const MAX_EXCESS: f32 = 4.0;
const MAX_STEP: f32 = 0.125;
/// Reads are not the cause of a delay that stays above twice the target for this long, while the
/// window is below `SMALL_WINDOW`.
const BASE_DELAY_TIME: Duration = Duration::from_secs(1);
const SMALL_WINDOW: f32 = 64.0;

pub(crate) struct ReadWindow {
    size: f32,
    updated_at: Timestamp,
    delay: Duration,
    /// The part of the delay that a smaller window has not removed.
    base_delay: Duration,
    /// The start of a period in which the delay has not responded, and its lowest delay.
    unresponsive_period: Option<(Timestamp, Duration)>,
}

impl Default for ReadWindow {
    fn default() -> Self {
        let (updated_at, delay, base_delay, unresponsive_period) = Default::default();
        Self { size: MAX_WINDOW, updated_at, delay, base_delay, unresponsive_period }
    }
}

impl ReadWindow {
    /// Returns the weight that the running reads may have.
    #[inline]
    pub(crate) fn update_size(&mut self, delay: Duration, now: Timestamp) -> usize {
        self.delay = delay;
        let max_size =
            (MAX_WINDOW_MICROSECONDS / (delay.as_micros() as u64).max(1) as f32).max(SMALL_WINDOW);
        if now - self.updated_at >= UPDATE_INTERVAL {
            self.update_base_delay(now);
            let step = (now - self.updated_at).div_duration_f32(RESPONSE_TIME).min(MAX_STEP);
            let excess = (delay - self.base_delay).div_duration_f32(TARGET_DELAY) - 1.0;
            if excess > 0.0 {
                self.size = self.size.min(max_size);
            }
            self.size += (ADDITIVE_INCREASE - self.size * excess.min(MAX_EXCESS)) * step;
            (self.size, self.updated_at) = (self.size.clamp(MIN_WINDOW, MAX_WINDOW), now);
        }
        self.size.min(max_size) as usize
    }

    fn update_base_delay(&mut self, now: Timestamp) {
        self.base_delay = self.base_delay.min(self.delay);
        let (start, lowest) = self.unresponsive_period.take().unwrap_or((now, self.delay));
        if self.size < SMALL_WINDOW && self.delay - self.base_delay > 2 * TARGET_DELAY {
            match now - start < BASE_DELAY_TIME {
                true => self.unresponsive_period = Some((start, lowest.min(self.delay))),
                false => self.base_delay = lowest.min(self.delay),
            }
        }
    }

    /// Returns whether the slowest link has reached the target delay.
    pub(crate) fn is_congested(&self) -> bool {
        self.delay >= TARGET_DELAY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the size and the delay after 10 s of reads that always fill the window.
    fn run_window(get_delay: impl Fn(usize) -> Duration) -> (usize, Duration) {
        let (mut window, mut size) = (ReadWindow::default(), MAX_WINDOW as usize);
        for time_ms in 0..10_000 {
            size = window.update_size(get_delay(size), Timestamp(time_ms * 1_000_000));
        }
        (size, get_delay(size))
    }

    #[test]
    fn the_delay_stays_near_its_target_whatever_a_read_costs() {
        for read_time_us in [30, 100, 1000] {
            let (_, delay) = run_window(|size| Duration::from_micros(read_time_us) * size as u32);
            assert!((TARGET_DELAY..=2 * TARGET_DELAY).contains(&delay), "{delay:?}");
        }
    }

    #[test]
    fn a_constant_delay_does_not_keep_the_window_small() {
        assert!(run_window(|_| Duration::from_millis(100)).0 > 400);
    }
}
