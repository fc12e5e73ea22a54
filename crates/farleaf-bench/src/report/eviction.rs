//! What the loss of a memory server cost, from the timeline alone. The fault may come from outside the benchmark.

use std::fmt;

use serde::Serialize;

use super::SecondReport;

/// A silent server is evicted within this many seconds, so their latencies belong to the fault.
const DETECTION_SECONDS: usize = 2;
/// A p99 is normal within the limit, or within this many times the median before the fault.
const NORMAL_P99_FACTOR: f64 = 1.5;
/// The p99 is back when it is normal in this many consecutive seconds.
const NORMAL_SECONDS: usize = 3;

/// The first eviction of a step. docs/tools/bench.md defines each field.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub(crate) struct EvictionReport {
    second: usize,
    max_ms: f64,
    p99_returns_seconds: Option<usize>,
    last_copy_seconds: Option<usize>,
}

impl EvictionReport {
    /// Returns `None` if no generator has chosen an eviction in `timeline`.
    pub(super) fn measure(timeline: &[SecondReport], p99_limit_ms: f64) -> Option<Self> {
        let has_event =
            |it: &SecondReport, name| it.trace.as_ref().is_some_and(|trace| trace.has_event(name));
        let second = timeline.iter().position(|it| has_event(it, "eviction_chosen"))?;
        let (before, across) = timeline.split_at(second.saturating_sub(DETECTION_SECONDS));
        let mut earlier_p99s: Vec<_> = before.iter().map(|it| it.p99_ms).collect();
        earlier_p99s.sort_by(f64::total_cmp);
        let median_ms = earlier_p99s.get(earlier_p99s.len() / 2).copied().unwrap_or(0.0);
        let is_normal = |it: &SecondReport| {
            it.operations > 0 && it.p99_ms <= p99_limit_ms.max(NORMAL_P99_FACTOR * median_ms)
        };
        let mut windows = timeline[second..].windows(NORMAL_SECONDS);
        let last_copy = timeline[second..].iter().rposition(|it| has_event(it, "shard_replicated"));
        Some(Self {
            second,
            max_ms: across.iter().map(|it| it.max_ms).fold(0.0, f64::max),
            p99_returns_seconds: windows.position(|seconds| seconds.iter().all(is_normal)),
            last_copy_seconds: last_copy.map(|index| index + 1),
        })
    }
}

impl fmt::Display for EvictionReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_time = |seconds: Option<usize>| match seconds {
            Some(seconds) => format!("after {seconds} s"),
            None => "not within the step".to_owned(),
        };
        write!(
            output,
            "in second {}; slowest operation {:.0} ms; p99 back {}; last shard copied {}",
            self.second,
            self.max_ms,
            format_time(self.p99_returns_seconds),
            format_time(self.last_copy_seconds),
        )
    }
}

#[cfg(test)]
mod tests {
    use farleaf::Metrics;

    use super::*;
    use crate::trace::{Sample, TraceRecord};

    fn create_second((second, (p99_ms, event)): (usize, (f64, &'static str))) -> SecondReport {
        let start = Sample { time: 0.0, cpu_seconds: 0.0, lag: 0.0, metrics: Metrics::default() };
        let mut metrics = Metrics::default();
        metrics.event_counts.insert(event, 1);
        let trace = TraceRecord::new(0, &start, &Sample { time: 1.0, metrics, ..start });
        let (operations, max_ms, trace) = (1, 2.0 * p99_ms, trace.summarize());
        SecondReport { second, operations, p99_ms, max_ms, failures: 0, used_bytes: None, trace }
    }

    #[test]
    fn an_eviction_is_measured_against_the_seconds_before_its_fault() {
        let (other, eviction, copy) = ("lock_retried", "eviction_chosen", "shard_replicated");
        let before = [(5000.0, other), (200.0, other), (190.0, other), (200.0, other)];
        let across = [(600.0, other), (900.0, eviction), (250.0, copy), (400.0, copy)];
        let after = [(290.0, other), (200.0, copy), (200.0, other)];
        let seconds = before.into_iter().chain(across).chain(after);
        let timeline: Vec<_> = seconds.enumerate().map(create_second).collect();
        let (p99_returns_seconds, last_copy_seconds) = (Some(3), Some(5));
        assert_eq!(
            EvictionReport::measure(&timeline, 150.0),
            Some(EvictionReport {
                second: 5,
                max_ms: 1800.0,
                p99_returns_seconds,
                last_copy_seconds
            })
        );
        assert_eq!(
            EvictionReport::measure(&timeline[..10], 150.0).unwrap().p99_returns_seconds,
            None
        );
        assert_eq!(EvictionReport::measure(&timeline[..5], 150.0), None);
    }
}
