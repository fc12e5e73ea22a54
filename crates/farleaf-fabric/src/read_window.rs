//! The bytes of node reads that one link may have outstanding (journal/flow-control.md).
//!
//! A queue at the server delays every frame, and a stall of the server only some. So the window shrinks
//! only while *every* frame is late, and any prompt frame lets a used window grow.

use std::time::Duration;

use crate::time::Timestamp;

/// A frame is late if it queues for this long. A commit takes several frames in turn.
const TARGET_DELAY: Duration = Duration::from_millis(60);
/// A link counts as saturated above this queueing delay. The windows then keep that delay near twice as much.
pub const MIN_SATURATED_DELAY: Duration = Duration::from_millis(30);
/// Above a base delay, a frame is late after this time and this fraction of the base. That delay may be a queue of
/// other workers after all. They would then take whatever this worker adds to it for their base, and so on.
const MIN_BASE_MARGIN: Duration = Duration::from_millis(5);
const BASE_MARGIN_DIVISOR: u32 = 16;
/// The window shrinks once for each such period without a prompt frame.
const LATE_PERIOD: Duration = Duration::from_millis(200);
/// An unused window returns to this size. The bursts of 200 workers then take 100 ms at 1 Gbit/s.
const INITIAL_BYTES: f32 = (64 << 10) as f32;
/// The windows of all workers for one server together, where no delay shows that the link has room for them: when they
/// are unused, and above a base delay. That is a quarter of a second at 1 Gbit/s, and no lease ends behind such a queue.
const MAX_UNCONFIRMED_FLEET_BYTES: f32 = (32 << 20) as f32;
/// A prompt frame adds this to a full window, which evens out the windows of the workers.
const INCREASE_BYTES: f32 = 1024.0;
const MIN_BYTES: f32 = 4096.0;
const MAX_BYTES: f32 = (4 << 20) as f32;

#[derive(Clone, Copy)]
pub(crate) struct ReadWindow {
    limit_bytes: f32,
    /// The part of the queueing delay that the smallest window has not removed.
    base_delay: Duration,
    /// Since when every frame has been late, and the least of their delays.
    late_period: Option<(Timestamp, Duration)>,
}

impl Default for ReadWindow {
    fn default() -> Self {
        Self { limit_bytes: INITIAL_BYTES, base_delay: Duration::ZERO, late_period: None }
    }
}

impl ReadWindow {
    #[inline]
    pub(crate) fn get_limit_bytes(&self) -> usize {
        self.limit_bytes as u32 as usize
    }

    /// Returns whether the latest frame was late.
    pub(crate) fn is_congested(&self) -> bool {
        self.late_period.is_some()
    }

    /// Records a reply that had a queueing `delay`, while `used_bytes` of the window were in use.
    pub(crate) fn add_sample(
        &mut self,
        used_bytes: usize,
        delay: Duration,
        worker_count: usize,
        now: Timestamp,
    ) {
        self.base_delay = self.base_delay.min(delay);
        if delay < self.get_late_delay() {
            self.late_period = None;
            let share_bytes = (MAX_UNCONFIRMED_FLEET_BYTES / worker_count as f32).max(MIN_BYTES);
            self.follow_demand(used_bytes as f32, delay, INITIAL_BYTES.min(share_bytes));
            // In a large fleet, the queue of the others looks like a base delay to each worker.
            if delay >= TARGET_DELAY {
                self.limit_bytes = self.limit_bytes.min(share_bytes);
            }
            return;
        }
        let (start, least_delay) = self.late_period.get_or_insert((now, delay));
        *least_delay = delay.min(*least_delay);
        if now - *start >= LATE_PERIOD {
            let least_delay = *least_delay;
            self.shrink_limit(least_delay);
            self.late_period = Some((now, Duration::MAX));
        }
    }

    /// Forgets the base delay. It is learned again if it is real.
    pub(crate) fn reset_base_delay(&mut self) {
        self.base_delay = Duration::ZERO;
    }

    /// Returns the queueing delay from which a frame is late.
    fn get_late_delay(&self) -> Duration {
        TARGET_DELAY.max(self.base_delay + MIN_BASE_MARGIN + self.base_delay / BASE_MARGIN_DIVISOR)
    }

    fn follow_demand(&mut self, used_bytes: f32, delay: Duration, idle_bytes: f32) {
        let margin = self.get_late_delay() - self.base_delay;
        let factor = margin.div_duration_f32(delay - self.base_delay).min(2.0);
        let needed_bytes = used_bytes.min(self.limit_bytes) * factor + INCREASE_BYTES;
        let unused_bytes = (self.limit_bytes - idle_bytes).max(0.0);
        self.limit_bytes = needed_bytes.clamp(self.limit_bytes - unused_bytes / 16.0, MAX_BYTES);
    }

    fn shrink_limit(&mut self, delay: Duration) {
        let factor = TARGET_DELAY.div_duration_f32(delay - self.base_delay).clamp(0.25, 0.75);
        if self.limit_bytes == MIN_BYTES {
            self.base_delay = delay;
        }
        self.limit_bytes = MIN_BYTES.max(self.limit_bytes * factor);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Sends frames that fill the window for 20 s. `get_delay` takes the bytes and the send time of one.
    /// Returns the bytes and the delay of each frame of the last 10 s.
    fn run_frames(get_delay: impl Fn(usize, Timestamp) -> Duration) -> Vec<(usize, Duration)> {
        let (mut window, mut now, mut frames) = (ReadWindow::default(), Timestamp(0), Vec::new());
        while now.0 < 20_000_000_000 {
            let byte_count = window.get_limit_bytes();
            let delay = get_delay(byte_count, now);
            now = now + 3 * MILLISECOND + delay;
            window.add_sample(byte_count, delay, 1, now);
            frames.extend((now.0 > 10_000_000_000).then_some((byte_count, delay)));
        }
        frames
    }

    #[test]
    fn the_delay_stays_near_its_target_whatever_a_byte_costs() {
        for byte_time_ns in [100, 1000, 8000] {
            for (_, delay) in
                run_frames(|bytes, _| Duration::from_nanos(byte_time_ns * bytes as u64))
            {
                assert!((TARGET_DELAY / 2..TARGET_DELAY * 3 / 2).contains(&delay), "{delay:?}");
            }
        }
    }

    #[test]
    fn a_constant_delay_does_not_keep_the_window_small() {
        for delay in [40, 61, 100, 600].map(Duration::from_millis) {
            assert_eq!(run_frames(|_, _| delay).pop(), Some((MAX_BYTES as usize, delay)));
        }
    }

    /// Other verbs fill the link for a while, and half of the workers start only after that.
    #[test]
    fn workers_that_take_a_queue_for_a_base_delay_do_not_lengthen_it_much() {
        let (mut windows, mut now) = ([ReadWindow::default(); 24], Timestamp(0));
        let mut delay = Duration::ZERO;
        while now.0 < 20_000_000_000 {
            let is_early = now.0 < 4_000_000_000;
            let windows = &mut windows[..if is_early { 12 } else { 24 }];
            let byte_count: usize = windows.iter().map(ReadWindow::get_limit_bytes).sum();
            delay = Duration::from_nanos(80 * byte_count as u64)
                + 65 * MILLISECOND * u32::from(is_early);
            now = now + 3 * MILLISECOND + delay;
            windows.iter_mut().for_each(|it| it.add_sample(it.get_limit_bytes(), delay, 24, now));
        }
        assert!(delay < TARGET_DELAY * 2, "{delay:?}");
    }

    /// Returns the longest queueing delay in the second half of a minute, in which `worker_count` workers keep their
    /// windows full. Each frame has 8 KiB of other verbs, and the link carries 150 to 300 MB/s.
    fn measure_fleet_delay(worker_count: usize) -> Duration {
        let (mut windows, mut random) =
            (vec![ReadWindow::default(); worker_count], fastrand::Rng::with_seed(1));
        let mut frames: VecDeque<_> = (0..worker_count).map(|it| (it, Timestamp(0))).collect();
        let (mut now, mut byte_time_ns, mut max_delay) = (Timestamp(0), 5.0, Duration::ZERO);
        while now.0 < 60_000_000_000 {
            let (index, sent_at) = frames.pop_front().unwrap();
            if random.u32(..500) == 0 {
                byte_time_ns = 3.3 * (1.0 + random.f64());
            }
            let read_bytes = windows[index].get_limit_bytes();
            now = now + Duration::from_nanos((byte_time_ns * (read_bytes + 8192) as f64) as u64);
            windows[index].add_sample(read_bytes, now - sent_at, worker_count, now);
            frames.push_back((index, now));
            if now.0 > 30_000_000_000 {
                max_delay = max_delay.max(now - sent_at);
            }
        }
        max_delay
    }

    #[test]
    fn the_windows_of_the_largest_fleet_keep_no_queue_that_ends_leases() {
        for worker_count in [200, 1600, 3072] {
            let delay = measure_fleet_delay(worker_count);
            assert!(delay < 400 * MILLISECOND, "{worker_count} workers: {delay:?}");
        }
    }

    #[test]
    fn stalls_do_not_shrink_the_window() {
        // The server runs for 10 of every 160 ms.
        let get_stall = |_, now: Timestamp| {
            Duration::from_nanos(150_000_000_u64.saturating_sub(now.0 % 160_000_000))
        };
        assert!(run_frames(get_stall).iter().all(|frame| frame.0 == MAX_BYTES as usize));
    }

    #[test]
    fn an_unused_window_returns_to_its_initial_size() {
        let mut window = ReadWindow { limit_bytes: MAX_BYTES, ..ReadWindow::default() };
        (0..300).for_each(|_| window.add_sample(0, Duration::ZERO, 200, Timestamp(0)));
        assert_eq!(window.get_limit_bytes() >> 10, 64);
    }
}
