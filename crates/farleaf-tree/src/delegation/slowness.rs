//! Whether this worker is so much slower than another one that it must hold no contended leaf.
//!
//! A commit needs the links to two members and the timers of its worker, so a worker is as slow as the slowest
//! of those. It is *late* if that exceeds [`MAX_HOLDER_DELAY`], and one of its senders is much faster. A slow
//! memory server or an overload delays all workers, and makes none of them late.

use std::cell::Cell;
use std::time::Duration;

use farleaf_fabric::{LeaseId, Timestamp};

use super::lag::Lag;

/// A holder needs up to 8 round trips to finish its commits. Above this delay it ends its session instead,
/// which takes one.
pub(super) const MAX_HOLDER_DELAY: Duration = Duration::from_millis(250);
/// No worker is slow below this delay.
pub(super) const MIN_SLOW_DELAY: Duration = Duration::from_millis(50);
/// They span several heartbeats of an idle link.
const RECENT_SAMPLE_COUNT: usize = 5;
/// A worker is slow if its delay exceeds this many times that of others.
pub(super) const SLOW_FACTOR: u32 = 8;
/// Every worker takes a sample within this time.
const SAMPLE_TIME: Duration = Duration::from_millis(300);

/// Returns when another worker has measured and reported a `delay` that began at `started_at`.
pub(super) fn compute_report_time(started_at: Timestamp, delay: Duration) -> Timestamp {
    started_at + 2 * (delay + SAMPLE_TIME)
}

/// The peak delay of a worker. It outlasts sessions, since a late worker ends those.
#[derive(Default)]
pub(crate) struct PeakDelay {
    /// The highest recent sample above [`MAX_HOLDER_DELAY`], or else the last one, and its time.
    peak: Cell<(Duration, Timestamp)>,
    /// Since when that has been above [`MAX_HOLDER_DELAY`].
    exceeded_at: Cell<Option<Timestamp>>,
    /// The successive samples in which the timers were later than that.
    pause_count: Cell<u32>,
    is_late: Cell<bool>,
    has_slow_link: Cell<bool>,
    previous_lateness: Cell<Duration>,
    /// The last samples, newest first, each at most [`MAX_HOLDER_DELAY`].
    recent_samples: Cell<[Duration; RECENT_SAMPLE_COUNT]>,
    pub(super) lag: Lag,
    /// While the worker is late, a faster one. It locks the leaves whose holders are not known.
    pub(super) proxy: Cell<Option<LeaseId>>,
}

impl PeakDelay {
    pub(super) fn get_delay(&self) -> Duration {
        self.recent_samples.get().into_iter().fold(self.peak.get().0, Duration::max)
    }

    pub(crate) fn is_late(&self) -> bool {
        self.is_late.get()
    }

    /// Returns whether a round trip of this session has exceeded [`MAX_HOLDER_DELAY`], no pause explains that, and the peak has not fallen since.
    /// An earlier peak expires only within a session, so it must not end one.
    pub(super) fn has_slow_link(&self) -> bool {
        self.has_slow_link.get()
    }

    /// Returns whether the worker has been paused twice in a row. A third pause would exceed the 2 s in which
    /// its locks must be free.
    pub(super) fn is_paused_repeatedly(&self) -> bool {
        self.pause_count.get() >= 2
    }

    /// Keeps the peak over the time without a session, which has no samples.
    pub(super) fn start_session(&self, now: Timestamp) {
        self.pause_count.set(0);
        self.recent_samples.take();
        self.lag.start_session(now);
        self.has_slow_link.set(false);
        match self.is_late() {
            true => self.peak.set((self.get_delay(), now)),
            false => (_, _) = (self.peak.take(), self.exceeded_at.take()),
        }
    }

    /// Records the longest round trip of any link since the last call, and the longest lateness of a timer.
    /// `senders` has the lease of each recent sender, its peak delay and the time of its last request.
    pub(super) fn record_sample(
        &self,
        (round_trip, lateness): (Duration, Duration),
        mut senders: impl Iterator<Item = (LeaseId, Duration, Timestamp)> + Clone,
        now: Timestamp,
    ) {
        self.pause_count.update(|count| if lateness > MAX_HOLDER_DELAY { count + 1 } else { 0 });
        // The reply to a frame from before a pause can follow the sample of that pause.
        let pause_time = lateness + self.previous_lateness.replace(lateness);
        if round_trip > MAX_HOLDER_DELAY.max(2 * pause_time) {
            self.has_slow_link.set(true);
        }
        // A slow link shows its round trip only once in that time.
        let (sample, (peak, sampled_at)) = (round_trip.max(lateness), self.peak.get());
        if sample.max(MAX_HOLDER_DELAY) >= peak
            || sample > MAX_HOLDER_DELAY.max(peak / 2)
            || now > sampled_at + peak + SAMPLE_TIME
        {
            self.peak.set((sample, now));
        }
        let mut samples = self.recent_samples.get();
        samples.rotate_right(1);
        samples[0] = sample.min(MAX_HOLDER_DELAY);
        self.recent_samples.set(samples);
        let delay = self.get_delay();
        self.lag.record_delay((samples[0].max(samples[1]), delay), senders.clone(), now);
        if delay <= MAX_HOLDER_DELAY {
            (_, _) = (self.exceeded_at.take(), self.proxy.take());
            self.has_slow_link.set(false);
            return self.is_late.set(false);
        }
        let exceeded_at = self.exceeded_at.get().unwrap_or(now);
        self.exceeded_at.set(Some(exceeded_at));
        // A sender may have the same delay, but a paused worker cannot wait for that report.
        let reported_at = compute_report_time(exceeded_at, delay);
        let is_faster = |&(_, other, active_at): &(LeaseId, Duration, Timestamp)| {
            !other.is_zero()
                && other * SLOW_FACTOR < delay
                && (active_at > reported_at || self.is_paused_repeatedly())
        };
        if let Some((lease, ..)) = senders.find(is_faster) {
            self.is_late.set(true);
            self.proxy.set(Some(lease));
        }
    }
}
