//! Measures what a fault cost the compute servers that it did not hit.

use std::time::Duration;

use farleaf_bench::recovery::{BLOCKED_LATENCY, Span, Throughput, measure_blocked_time};

use crate::workload::Class;

const WRITE_CLASSES: &[Class] = &[Class::TailInsert, Class::OtherWrite];
const SINGLE_KEY_CLASSES: &[Class] = &[Class::TailInsert, Class::OtherWrite, Class::Read];
/// A planned change waits this long for the writes in flight. On an overloaded host that is not enough.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Succeeded,
    NotApplied,
    Unknown,
}

/// The timing of one finished operation.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sample {
    pub(crate) stream: u32,
    pub(crate) class: Class,
    pub(crate) start: Duration,
    pub(crate) end: Duration,
    pub(crate) outcome: Outcome,
}

impl Sample {
    fn get_span(&self) -> Span {
        let Self { start, end, outcome, .. } = *self;
        Span {
            start,
            end,
            is_blocked: outcome != Outcome::Succeeded || end - start > BLOCKED_LATENCY,
        }
    }
}

/// The effect of one fault on the survivors. Times run from the start of the fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Recovery {
    /// When no single-key write was blocked any more.
    pub(crate) writes_resume: Duration,
    pub(crate) reads_resume: Duration,
    pub(crate) tail_inserts_resume: Duration,
    pub(crate) throughput_recovers: Duration,
    /// The longest latency of a single-key write.
    pub(crate) max_write_stall: Duration,
    /// The longest latency of a read, also long after the reads have resumed.
    pub(crate) max_read_stall: Duration,
    pub(crate) unknown_outcome_count: usize,
    /// The failed operations of a single key, unless one of them was pending for [`DRAIN_TIMEOUT`].
    pub(crate) early_failure_count: usize,
}

/// `starts` holds the start of each part of a fault, and `samples` are the survivors' operations
/// from `BASELINE_PERIOD` before the first. A blocked time is the longest after any part.
pub(crate) fn measure_recovery(mut samples: Vec<Sample>, starts: &[Duration]) -> Recovery {
    let fault_start = starts[0];
    samples.sort_unstable_by_key(|sample| sample.start);
    let select = |classes: &'static [Class]| {
        let is_selected = move |sample: &&Sample| classes.contains(&sample.class);
        samples.iter().filter(is_selected).filter(|sample| sample.end >= fault_start)
    };
    let measure_longest = |classes| {
        let times = starts
            .iter()
            .map(|&start| measure_blocked_time(select(classes).map(Sample::get_span), start));
        times.fold(Duration::ZERO, Duration::max)
    };
    let measure_stall =
        |classes| select(classes).map(|it| it.end - it.start).max().unwrap_or_default();
    let successes = samples.iter().filter(|sample| sample.outcome == Outcome::Succeeded);
    let completions = successes.map(|sample| (sample.end, 1));
    let failures = select(SINGLE_KEY_CLASSES).filter(|it| it.outcome != Outcome::Succeeded);
    let has_stall = failures.clone().any(|it| it.end - it.start >= DRAIN_TIMEOUT);
    Recovery {
        early_failure_count: if has_stall { 0 } else { failures.count() },
        writes_resume: measure_longest(WRITE_CLASSES),
        reads_resume: measure_longest(&[Class::Read]),
        tail_inserts_resume: measure_longest(&[Class::TailInsert]),
        throughput_recovers: Throughput::count_completions(completions, fault_start)
            .measure_recovery_time(),
        max_write_stall: measure_stall(WRITE_CLASSES),
        max_read_stall: measure_stall(&[Class::Read]),
        unknown_outcome_count: samples.iter().filter(|s| s.outcome == Outcome::Unknown).count(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAULT_START: Duration = Duration::from_secs(1);

    /// Returns one operation per millisecond for 4 s. `get_end_ms` maps a start to an end.
    fn create_samples(class: Class, get_end_ms: impl Fn(u64) -> (u64, Outcome)) -> Vec<Sample> {
        let create_sample = |start_ms| {
            let (end_ms, outcome) = get_end_ms(start_ms);
            let [start, end] = [start_ms, end_ms].map(Duration::from_millis);
            Sample { stream: 0, class, start, end, outcome }
        };
        (0..4000).map(create_sample).collect()
    }

    #[test]
    fn failure_followed_by_a_stall_counts_as_one_outage() {
        let mut samples = create_samples(Class::TailInsert, |start_ms| match start_ms {
            1000..1010 => (1500, Outcome::Unknown),
            1010..1520 => (start_ms, Outcome::NotApplied),
            1520..1800 => (1800, Outcome::Succeeded),
            3000 => (3100, Outcome::Succeeded),
            _ => (start_ms + 1, Outcome::Succeeded),
        });
        samples.extend(create_samples(Class::Read, |start_ms| (start_ms + 2, Outcome::Succeeded)));
        let expected = Recovery {
            writes_resume: Duration::from_millis(800),
            reads_resume: Duration::from_millis(2),
            tail_inserts_resume: Duration::from_millis(800),
            throughput_recovers: Duration::from_millis(800),
            max_write_stall: Duration::from_millis(500),
            max_read_stall: Duration::from_millis(2),
            unknown_outcome_count: 10,
            early_failure_count: 520,
        };
        assert_eq!(measure_recovery(samples, &[FAULT_START]), expected);
    }
}
