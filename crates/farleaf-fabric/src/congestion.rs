//! The congestion window of a link: the bytes that optional work may add to one frame.
//!
//! The window is inversely proportional to the queueing delay on the path to the server. The more
//! workers fill a link, the smaller their frames become, so its round trip stays far below every
//! timeout (journal/congestion.md).

use std::cell::Cell;
use std::time::Duration;

use crate::time::Timestamp;

/// The window times the queueing delay: 64 KiB at 32 ms.
const BYTE_NANOSECONDS: u64 = (64 << 10) * 32_000_000;
/// The shortest round trip is that of one to two such periods, so it follows a changed route.
const BASE_PERIOD: Duration = Duration::from_secs(300);

/// The window of the path to one server. It outlasts a connection, since the next one may be opened
/// while the path is congested, and would take that delay for the distance.
pub(crate) struct CongestionWindow {
    period_start: Cell<Timestamp>,
    /// The shortest round trips of the previous and of the current period.
    shortest_ns: Cell<[u64; 2]>,
    /// The moving average of the time beyond those.
    queueing_ns: Cell<u64>,
    byte_count: Cell<usize>,
}

impl Default for CongestionWindow {
    fn default() -> Self {
        Self {
            period_start: Cell::default(),
            shortest_ns: Cell::new([u64::MAX; 2]),
            queueing_ns: Cell::new(0),
            byte_count: Cell::new(usize::MAX),
        }
    }
}

impl CongestionWindow {
    pub(crate) fn add_sample(&self, round_trip_ns: u64, now: Timestamp) {
        let [mut previous, mut current] = self.shortest_ns.get();
        if now - self.period_start.get() > BASE_PERIOD {
            self.period_start.set(now);
            (previous, current) = (current, u64::MAX);
        }
        current = current.min(round_trip_ns);
        self.shortest_ns.set([previous, current]);
        let sample_ns = round_trip_ns - current.min(previous);
        self.queueing_ns.update(|average_ns| (average_ns * 3 + sample_ns) / 4);
        self.byte_count.set((BYTE_NANOSECONDS / self.queueing_ns.get().max(1)) as usize);
    }

    #[inline]
    pub(crate) fn get_byte_count(&self) -> usize {
        self.byte_count.get()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_window_follows_queueing_and_not_distance() {
        let (window, mut now) = (CongestionWindow::default(), Timestamp(0));
        let mut run_for = |duration: Duration, round_trip_ms: u64| {
            for _ in 0..duration.as_millis() as u64 / round_trip_ms {
                now = now + Duration::from_millis(round_trip_ms);
                window.add_sample(round_trip_ms * 1_000_000, now);
            }
            window.get_byte_count()
        };
        assert!(run_for(Duration::from_secs(10), 100) > 1 << 30);
        assert_eq!(run_for(BASE_PERIOD, 132), 64 << 10);
        assert!(run_for(BASE_PERIOD * 2, 132) > 1 << 30);
    }
}
