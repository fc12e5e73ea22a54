//! A worker whose delay is too short to make it [late](super::slowness), but persists.
//!
//! Any busy machine has such delays now and then. A worker *lags* only if they last while another worker has none.
//! It then has that *proxy* lock its tails and contended leaves. It still locks all other leaves itself, so that one
//! near worker does not get every write of a distant fleet.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use farleaf_fabric::{LeaseId, Timestamp};

use super::slowness::{MIN_SLOW_DELAY, SLOW_FACTOR, compute_report_time};
use crate::key::Probe;
use crate::range_map::RangeMap;
use crate::request::Span;

/// A worker lags for this long after the last report of one that is twice as fast.
const LAG_TIME: Duration = Duration::from_secs(3);
/// A range stays contended for this long after its last use.
const RANGE_LIFETIME: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Lag {
    /// Since when the delay has exceeded [`MIN_SLOW_DELAY`].
    delayed_at: Cell<Option<Timestamp>>,
    /// With the time of its last report.
    proxy: Cell<Option<(LeaseId, Timestamp)>>,
    /// With the time of their last use. A hint would end with the first declined operation.
    contended_ranges: RefCell<RangeMap<(Span, Timestamp)>>,
}

impl Lag {
    pub(super) fn is_lagging(&self) -> bool {
        self.proxy.get().is_some()
    }

    /// Returns the worker that locks the leaf of `probe` for this one.
    #[inline]
    pub(super) fn find_proxy(&self, probe: Probe<'_>, now: Timestamp) -> Option<LeaseId> {
        let (proxy, _) = self.proxy.get()?;
        let mut ranges = self.contended_ranges.borrow_mut();
        ranges.find_mut(probe).filter(|(span, _)| !probe.is_before(&span.low))?.1 = now;
        Some(proxy)
    }

    pub(super) fn remove_proxy(&self, lease: LeaseId) {
        self.proxy.update(|proxy| proxy.filter(|it| it.0 != lease));
    }

    /// Adds those of `spans` that no range covers. The range of a tail thus keeps the leaves that are split off it.
    pub(super) fn add_contended_ranges(&self, spans: Vec<Span>, now: Timestamp) {
        let mut ranges = self.contended_ranges.borrow_mut();
        for span in spans {
            if ranges.find(Probe::below(&span.high)).is_none_or(|(it, _)| span.low < it.low) {
                ranges.insert(&span.high.clone(), (span, now));
            }
        }
    }

    /// Keeps the lag over the time without a session, which has no reports.
    pub(super) fn start_session(&self, now: Timestamp) {
        self.delayed_at.take();
        self.proxy.update(|proxy| proxy.map(|(lease, _)| (lease, now)));
    }

    /// Records the longer of the last two samples as `delay`, and the longest recent one as `peak_delay`.
    /// `reports` has the lease and the peak delay of other workers, and the time of each report.
    pub(super) fn record_delay(
        &self,
        (delay, peak_delay): (Duration, Duration),
        reports: impl Iterator<Item = (LeaseId, Duration, Timestamp)>,
        now: Timestamp,
    ) {
        self.contended_ranges.borrow_mut().retain(|it| now < it.1 + RANGE_LIFETIME);
        self.delayed_at.update(|time| time.or(Some(now)).filter(|_| delay > MIN_SLOW_DELAY));
        self.proxy
            .update(|it| it.filter(|it| peak_delay > MIN_SLOW_DELAY && now < it.1 + LAG_TIME));
        let (factor, earliest_time) = match (self.proxy.get(), self.delayed_at.get()) {
            (Some((_, reported_at)), _) => (2, reported_at),
            (None, Some(delayed_at)) => (SLOW_FACTOR, compute_report_time(delayed_at, delay)),
            (None, None) => return,
        };
        let faster = reports.filter(|&(_, other, reported_at)| {
            !other.is_zero() && other * factor < delay && reported_at > earliest_time
        });
        if let Some((lease, _, reported_at)) = faster.min_by_key(|it| it.1) {
            self.proxy.set(Some((lease, reported_at)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_lags_while_its_delay_persists_and_a_faster_worker_reports() {
        let (lag, mut now) = (Lag::default(), Timestamp(0));
        let mut record_samples = |sample_count, delay_ms, other_ms: Option<u64>| {
            for _ in 0..sample_count {
                now = now + Duration::from_millis(100);
                let delay = Duration::from_millis(delay_ms);
                let report = other_ms.map(|it| (LeaseId(1), Duration::from_millis(it), now));
                lag.record_delay((delay, delay), report.into_iter(), now);
            }
            lag.is_lagging()
        };
        for _ in 0..3 {
            assert!(!record_samples(6, 100, Some(1)) && !record_samples(1, 10, Some(1)));
        }
        assert!(!record_samples(20, 100, Some(20)));
        assert!(record_samples(1, 100, Some(1)) && record_samples(50, 100, Some(20)));
        assert!(!record_samples(30, 100, None));
        assert!(record_samples(1, 100, Some(1)) && !record_samples(1, 10, Some(1)));
    }
}
