//! A limit on the rate of the log lines that unauthenticated peers can cause.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

const INTERVAL: Duration = Duration::from_secs(1);
const MAX_LINES_PER_INTERVAL: u64 = 10;

/// Admits the first lines of one type in each interval, and logs the number of the others.
pub(crate) struct LogLimiter {
    subject: &'static str,
    interval: Mutex<Interval>,
}

struct Interval {
    started_at: Instant,
    /// The admitted and the omitted lines.
    line_count: u64,
}

impl Interval {
    /// Starts a new interval if this one has ended at `now`, and then returns the number of its omitted lines.
    fn take_omitted_count(&mut self, now: Instant) -> u64 {
        if now - self.started_at < INTERVAL {
            return 0;
        }
        self.started_at = now;
        std::mem::take(&mut self.line_count).saturating_sub(MAX_LINES_PER_INTERVAL)
    }

    fn admit_line(&mut self) -> bool {
        self.line_count += 1;
        self.line_count <= MAX_LINES_PER_INTERVAL
    }
}

impl LogLimiter {
    pub(crate) fn new(subject: &'static str) -> Self {
        Self {
            subject,
            interval: Mutex::new(Interval { started_at: Instant::now(), line_count: 0 }),
        }
    }

    /// Counts a line, and returns whether the caller may log it.
    pub(crate) fn admit_line(&self) -> bool {
        self.lock_interval().admit_line()
    }

    /// Ends an interval that has passed. Call it several times per interval.
    pub(crate) fn report_omitted_lines(&self) {
        let omitted_count = self.lock_interval().take_omitted_count(Instant::now());
        if omitted_count > 0 {
            tracing::warn!(omitted_count, "omitted further log lines about {}", self.subject);
        }
    }

    fn lock_interval(&self) -> MutexGuard<'_, Interval> {
        self.interval.lock().expect("no thread panics while it counts a line")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_line_is_admitted_or_counted_at_the_end_of_its_interval() {
        let start = Instant::now();
        let mut interval = Interval { started_at: start, line_count: 0 };
        assert_eq!((0..25).filter(|_| interval.admit_line()).count(), 10);
        assert_eq!(interval.take_omitted_count(start + INTERVAL / 2), 0);
        assert_eq!(interval.take_omitted_count(start + INTERVAL), 15);
        assert!(interval.admit_line());
        assert_eq!(interval.take_omitted_count(start + 2 * INTERVAL), 0);
    }
}
