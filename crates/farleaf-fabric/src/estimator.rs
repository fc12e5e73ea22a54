//! What a worker knows about the path to one server. The *queueing delay* of a frame is its round trip
//! beyond the shortest one.

use std::cell::Cell;
use std::time::Duration;

use serde::Serialize;

use crate::read_window::ReadWindow;
use crate::time::Timestamp;

/// The shortest round trip is that of one to two such periods, so it follows a changed route.
const BASE_PERIOD: Duration = Duration::from_secs(300);

/// The traffic of one worker to one memory server, over all of its connections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct LinkStatistics {
    /// The frames of verbs that have a reply. The sums cover these.
    pub frame_count: u64,
    /// Their bytes, each frame counted in its longer direction.
    pub byte_count: u64,
    /// The sum of the times from sending a frame to its reply.
    pub round_trip_sum: Duration,
    /// The sum of the times from posting the first verb of a frame to sending the frame.
    pub send_wait_sum: Duration,
    /// The shortest recent round trip, once there was one.
    pub distance: Option<Duration>,
    /// The moving average of the round trip beyond the shortest recent one.
    pub queueing_delay: Duration,
    /// The bytes of node reads that may be outstanding.
    pub window_bytes: u64,
}

/// The delay of the path to one server. It outlasts a connection, since the next one may be opened
/// while the path is congested, and would take that delay for the distance.
pub(crate) struct LinkEstimator {
    period_start: Cell<Timestamp>,
    /// The shortest round trips of the previous and of the current period.
    shortest_ns: Cell<[u64; 2]>,
    /// The moving average of the time beyond those.
    queueing_ns: Cell<u64>,
    window: Cell<ReadWindow>,
    totals: Cell<LinkStatistics>,
}

impl Default for LinkEstimator {
    fn default() -> Self {
        Self {
            period_start: Cell::default(),
            shortest_ns: Cell::new([u64::MAX; 2]),
            queueing_ns: Cell::new(0),
            window: Cell::default(),
            totals: Cell::default(),
        }
    }
}

impl LinkEstimator {
    /// Records a reply, at whose arrival `read_bytes` of the window were in use.
    pub(crate) fn add_sample(
        &self,
        round_trip_ns: u64,
        read_bytes: usize,
        worker_count: usize,
        now: Timestamp,
    ) {
        let [mut previous, mut current] = self.shortest_ns.get();
        if now - self.period_start.get() > BASE_PERIOD {
            self.period_start.set(now);
            (previous, current) = (current, u64::MAX);
        }
        current = current.min(round_trip_ns);
        self.shortest_ns.set([previous, current]);
        let sample_ns = round_trip_ns - current.min(previous);
        self.queueing_ns.update(|average_ns| (average_ns * 3 + sample_ns) / 4);
        let mut window = self.window.get();
        window.add_sample(read_bytes, Duration::from_nanos(sample_ns), worker_count, now);
        self.window.set(window);
    }

    #[inline]
    pub(crate) fn get_window(&self) -> ReadWindow {
        self.window.get()
    }

    pub(crate) fn reset_base_delay(&self) {
        let mut window = self.window.get();
        window.reset_base_delay();
        self.window.set(window);
    }

    /// Adds an answered frame to the totals.
    pub(crate) fn count_frame(&self, byte_count: usize, send_wait: Duration, round_trip: Duration) {
        let mut totals = self.totals.get();
        totals.frame_count += 1;
        totals.byte_count += byte_count as u64;
        totals.send_wait_sum += send_wait;
        totals.round_trip_sum += round_trip;
        self.totals.set(totals);
    }

    pub(crate) fn get_statistics(&self) -> LinkStatistics {
        let window_bytes = self.get_window().get_limit_bytes() as u64;
        LinkStatistics {
            distance: (self.shortest_ns.get() != [u64::MAX; 2]).then(|| self.get_distance()),
            queueing_delay: self.get_queueing_delay(),
            window_bytes,
            ..self.totals.get()
        }
    }

    /// Returns the shortest round trip. There must have been a sample.
    pub(crate) fn get_distance(&self) -> Duration {
        let [previous, current] = self.shortest_ns.get();
        Duration::from_nanos(previous.min(current))
    }

    #[inline]
    pub(crate) fn get_queueing_delay(&self) -> Duration {
        Duration::from_nanos(self.queueing_ns.get())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_delay_follows_queueing_and_not_distance() {
        let (path, mut now) = (LinkEstimator::default(), Timestamp(0));
        let mut run_for = |duration: Duration, round_trip_ms: u64| {
            for _ in 0..duration.as_millis() as u64 / round_trip_ms {
                now = now + Duration::from_millis(round_trip_ms);
                path.add_sample(round_trip_ms * 1_000_000, 0, 1, now);
            }
            path.get_queueing_delay().as_millis()
        };
        assert_eq!(run_for(Duration::from_secs(10), 100), 0);
        assert_eq!(run_for(BASE_PERIOD, 132), 31);
        assert_eq!(run_for(BASE_PERIOD * 2, 132), 0);
    }
}
