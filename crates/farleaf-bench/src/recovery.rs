//! The measures of the recovery from a fault that `farleaf bench` and `farleaf chaos` share.

use std::time::Duration;

/// An operation is *blocked* if it fails or takes longer than this.
pub const BLOCKED_LATENCY: Duration = Duration::from_millis(50);
/// Throughput is counted in intervals of this length.
pub const RATE_INTERVAL: Duration = Duration::from_millis(100);
/// The time before a fault in which the normal throughput is measured. Throughput has recovered
/// when it stays at 80% of that for as long.
pub const BASELINE_PERIOD: Duration = Duration::from_millis(500);
const BASELINE_LENGTH: usize = (BASELINE_PERIOD.as_nanos() / RATE_INTERVAL.as_nanos()) as usize;
const RECOVERED_RATE_RATIO: f64 = 0.8;

/// One operation, or several that started at about the same time.
#[derive(Clone, Copy, Debug)]
pub struct Span {
    /// The earliest start.
    pub start: Duration,
    /// The latest end.
    pub end: Duration,
    /// Whether an operation failed or exceeded [`BLOCKED_LATENCY`].
    pub is_blocked: bool,
}

/// Returns the time until the operations that were pending at `fault_start` had finished, extended
/// by every blocked operation that started less than [`BLOCKED_LATENCY`] after that, and so on.
pub fn measure_blocked_time(
    spans_by_start: impl Iterator<Item = Span>,
    fault_start: Duration,
) -> Duration {
    let mut blocked_until = fault_start;
    for span in spans_by_start {
        if span.start > blocked_until + BLOCKED_LATENCY {
            break;
        }
        if span.is_blocked || span.start <= fault_start {
            blocked_until = blocked_until.max(span.end);
        }
    }
    blocked_until - fault_start
}

/// The completed operations in each [`RATE_INTERVAL`], from [`BASELINE_PERIOD`] before a fault.
#[derive(Clone, Debug)]
pub struct Throughput {
    origin: Duration,
    counts: Vec<u64>,
}

impl Throughput {
    /// Counts `completions`, which are pairs of a time and a number of operations.
    pub fn count_completions(
        completions: impl Iterator<Item = (Duration, u64)>,
        fault_start: Duration,
    ) -> Self {
        let origin = fault_start.saturating_sub(BASELINE_PERIOD);
        let mut counts = vec![0; BASELINE_LENGTH];
        for (time, count) in completions.filter(|&(time, _)| time >= origin) {
            let index = ((time - origin).as_nanos() / RATE_INTERVAL.as_nanos()) as usize;
            counts.resize(counts.len().max(index + 1), 0);
            counts[index] += count;
        }
        Self { origin, counts }
    }

    /// Returns the mean count of an interval before the fault.
    fn get_baseline(&self) -> f64 {
        self.counts[..BASELINE_LENGTH].iter().sum::<u64>() as f64 / BASELINE_LENGTH as f64
    }

    /// Returns the time from the fault until throughput has recovered, or until the last completion.
    pub fn measure_recovery_time(&self) -> Duration {
        let (after, baseline) = (&self.counts[BASELINE_LENGTH..], self.get_baseline());
        let is_recovered = |count: &u64| *count as f64 >= baseline * RECOVERED_RATE_RATIO;
        let index =
            after.windows(BASELINE_LENGTH).position(|window| window.iter().all(is_recovered));
        RATE_INTERVAL * index.unwrap_or(after.len()) as u32
    }

    /// Returns the lowest throughput of any second between the recovery and `end`, as a ratio to that
    /// before the fault, or `None` if less than a second remains.
    pub fn measure_min_ratio(&self, end: Duration) -> Option<f64> {
        let count_intervals =
            |time: Duration| (time.as_nanos() / RATE_INTERVAL.as_nanos()) as usize;
        let window_length = count_intervals(Duration::from_secs(1));
        let first = BASELINE_LENGTH + count_intervals(self.measure_recovery_time());
        let last = count_intervals(end.saturating_sub(self.origin)).min(self.counts.len());
        let windows = self.counts.get(first..last)?.windows(window_length);
        let min_count = windows.map(|window| window.iter().sum::<u64>()).min()?;
        Some(min_count as f64 / (self.get_baseline() * window_length as f64))
    }
}
