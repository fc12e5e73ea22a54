//! What each fault cost the compute servers that no fault hit.

use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use super::convert_to_ms;
use crate::fault::FaultKind;
use crate::histogram::Histogram;
use crate::pace::Step;
use crate::record::{DueRecord, INTERVAL, IntervalRecord};
use crate::recovery::{BASELINE_PERIOD, BLOCKED_LATENCY, Span, Throughput, measure_blocked_time};

/// The periods before and after the start of a fault whose latency quantiles are reported.
const PERIOD_BEFORE: Duration = Duration::from_secs(4);
const PERIOD_ACROSS: Duration = Duration::from_secs(5);

/// A fault that was injected. Times run from the start of the step.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Injection {
    pub(crate) kind: FaultKind,
    pub(crate) start: Duration,
    pub(crate) redundant_at: Option<Duration>,
    pub(crate) rebalanced_at: Option<Duration>,
}

/// The effect of one fault, up to the next. docs/tools/bench.md defines each field.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct FaultReport {
    pub(super) kind: FaultKind,
    pub(super) start_seconds: f64,
    pub(super) reads_resume_ms: f64,
    pub(super) writes_resume_ms: f64,
    pub(super) throughput_recovers_ms: f64,
    pub(super) min_throughput_ratio: Option<f64>,
    pub(super) read_backlog_clears_ms: f64,
    pub(super) write_backlog_clears_ms: f64,
    pub(super) max_read_stall_ms: f64,
    pub(super) max_write_stall_ms: f64,
    pub(super) p99_before_ms: f64,
    pub(super) p999_before_ms: f64,
    pub(super) p99_across_ms: f64,
    pub(super) p999_across_ms: f64,
    pub(super) p99_final_ms: f64,
    pub(super) failed_operations: u64,
    pub(super) redundancy_returns_ms: Option<f64>,
    pub(super) rebalancing_ends_ms: Option<f64>,
}

/// The intervals of a step with their start times.
#[derive(Clone, Copy)]
struct Intervals<'a>(&'a [IntervalRecord]);

impl<'a> Intervals<'a> {
    fn select_range(
        self,
        times: Range<Duration>,
    ) -> impl Iterator<Item = (Duration, &'a IntervalRecord)> {
        (0..)
            .map(|index| INTERVAL * index)
            .zip(self.0)
            .filter(move |(time, _)| times.contains(time))
    }

    /// Returns p99 and p99.9 of the operations that ended in `times`, in milliseconds.
    fn get_quantiles(self, times: Range<Duration>) -> [f64; 2] {
        let mut latency_us = Histogram::default();
        self.select_range(times).for_each(|(_, record)| latency_us.merge(&record.latency_us));
        [0.99, 0.999].map(|quantile| convert_to_ms(latency_us.get_quantile(quantile)))
    }

    /// Returns, for the operations that `select_class` selects and a fault that lasts for `times`, the
    /// time until they resume, the time until their backlog clears, and their longest latency.
    fn measure_class(
        self,
        times: Range<Duration>,
        select_class: fn(&IntervalRecord) -> DueRecord,
    ) -> [f64; 3] {
        let records = || {
            let records = self.select_range(Duration::ZERO..times.end);
            let records = records.map(|(start, record)| (start, select_class(record)));
            records.filter(|(_, record)| record.last_end >= times.start)
        };
        let spans = || {
            records().map(|(start, record)| Span {
                start,
                end: record.last_end,
                is_blocked: record.has_failure || record.max_latency > BLOCKED_LATENCY,
            })
        };
        let first_spans = spans().take_while(|span| span.start < times.start + BLOCKED_LATENCY);
        let stall = records().map(|(_, record)| record.max_latency).max();
        let resume = measure_blocked_time(first_spans, times.start);
        let backlog = measure_blocked_time(spans(), times.start);
        [resume, backlog, stall.unwrap_or_default()].map(convert_duration)
    }
}

fn convert_duration(time: Duration) -> f64 {
    convert_to_ms(time.as_micros() as u64)
}

/// Measures each of `injections`, which are in order, until the next one or the end of `step`.
pub(crate) fn measure_faults(
    injections: &[Injection],
    step: &Step,
    intervals: &[IntervalRecord],
) -> Vec<FaultReport> {
    let intervals = Intervals(intervals);
    let measure_fault = |injection: &Injection| {
        let start = injection.start;
        // Faults that start within `PERIOD_ACROSS` are one combined fault.
        let next = injections.iter().find(|next| next.start >= start + PERIOD_ACROSS);
        let end = next.map_or(Duration::MAX, |next| next.start - BASELINE_PERIOD);
        let [reads_resume_ms, read_backlog_clears_ms, max_read_stall_ms] =
            intervals.measure_class(start..end, |record| record.reads);
        let [writes_resume_ms, write_backlog_clears_ms, max_write_stall_ms] =
            intervals.measure_class(start..end, |record| record.writes);
        let completions = intervals.select_range(Duration::ZERO..end);
        let completions = completions.map(|(time, record)| (time, record.latency_us.get_count()));
        let throughput = Throughput::count_completions(completions, start);
        let [p99_before_ms, p999_before_ms] =
            intervals.get_quantiles(start.saturating_sub(PERIOD_BEFORE)..start);
        let [p99_across_ms, p999_across_ms] = intervals.get_quantiles(start..start + PERIOD_ACROSS);
        let final_end = end.min(step.get_length());
        let [p99_final_ms, _] =
            intervals.get_quantiles(final_end.saturating_sub(PERIOD_BEFORE)..final_end);
        let failures = intervals.select_range(start..end).map(|(_, record)| record.failure_count);
        let measure_since_start = |time: Duration| convert_duration(time.saturating_sub(start));
        FaultReport {
            kind: injection.kind,
            start_seconds: convert_duration(start.saturating_sub(step.warmup)) / 1e3,
            reads_resume_ms,
            writes_resume_ms,
            throughput_recovers_ms: convert_duration(throughput.measure_recovery_time()),
            min_throughput_ratio: throughput.measure_min_ratio(end.min(step.get_length())),
            read_backlog_clears_ms,
            write_backlog_clears_ms,
            max_read_stall_ms,
            max_write_stall_ms,
            p99_before_ms,
            p999_before_ms,
            p99_across_ms,
            p999_across_ms,
            p99_final_ms,
            failed_operations: failures.sum(),
            redundancy_returns_ms: injection.redundant_at.map(measure_since_start),
            rebalancing_ends_ms: injection.rebalanced_at.map(measure_since_start),
        }
    };
    injections.iter().map(measure_fault).collect()
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;
    use crate::record::Record;

    #[test]
    fn a_stall_its_backlog_and_a_later_drop_are_measured() {
        // One read per millisecond. They stall from 2 s to 2.5 s, complete at twice their rate until
        // 3 s, and half of them are missing from 5 s to 6 s.
        let mut record = Record::default();
        for due_ms in (0..8000_u32).filter(|ms| !(5000..6000).contains(ms) || ms % 2 == 0) {
            let end_ms = if (2000..3000).contains(&due_ms) { 1500 + due_ms / 2 } else { due_ms };
            let [due_at, now] = [due_ms, end_ms].map(|ms| (f64::from(ms) + 0.5) / 1e3);
            record.add_to_intervals(true, due_at, now, true);
        }
        let step = Step {
            wall_start: SystemTime::UNIX_EPOCH,
            event_start: 0.0,
            rate: 1000.0,
            warmup: Duration::from_secs(1),
            duration: Duration::from_secs(7),
            max_lag: None,
            schedule_end: None,
            ramp: Duration::ZERO,
        };
        let start = Duration::from_secs(2);
        let (kind, redundant_at) = (FaultKind::MemoryPause, Some(start * 2));
        let injection = Injection { kind, start, redundant_at, rebalanced_at: None };
        let report = &measure_faults(&[injection], &step, &record.intervals)[0];
        assert_eq!(report.start_seconds, 1.0);
        assert!(report.p99_across_ms > 400.0 && report.p99_final_ms < 1.0, "{report:?}");
        assert!((524.0..526.0).contains(&report.reads_resume_ms), "{report:?}");
        assert!((945.0..960.0).contains(&report.read_backlog_clears_ms), "{report:?}");
        assert_eq!(report.max_read_stall_ms.round(), 500.0);
        assert_eq!(
            (report.throughput_recovers_ms, report.min_throughput_ratio),
            (500.0, Some(0.5))
        );
        assert_eq!((report.writes_resume_ms, report.redundancy_returns_ms), (0.0, Some(2000.0)));
    }
}
