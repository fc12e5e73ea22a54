//! What generators measure during one command. Records merge across threads and processes.

use std::fmt::Display;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::counters::{Counters, add_counters};
use crate::histogram::Histogram;
use crate::overdue::OverdueWrites;
use crate::scenario::Kind;
use crate::trace::TraceRecord;
use crate::unfinished::StopPoint;
use crate::usage::ProcessUsage;
use crate::view::{Problem, Violation};

const MAX_EXAMPLES: usize = 5;
/// The time resolution of the measures of a fault.
pub(crate) const INTERVAL: Duration = Duration::from_millis(10);

/// Everything that went wrong, warm-up included.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Findings {
    wrong_answers: u64,
    /// Answers that are wrong unless a write exceeded the write timeout.
    overdue_answers: u64,
    /// Those of `overdue_answers` that `overdue_writes` decides.
    #[serde(default)]
    recorded_answers: u64,
    /// One element for each grid. Only the sum of several local steps has more than one.
    #[serde(default)]
    pub(crate) overdue_writes: Vec<OverdueWrites>,
    /// Errors, one per attempt.
    pub(crate) failed_operations: u64,
    /// Writes acknowledged later than the write timeout.
    pub(crate) late_writes: u64,
    pub(crate) dropped_reads: u64,
    /// One for each generator and step that ended early.
    pub(crate) stop_points: Vec<StopPoint>,
    wrong_examples: Vec<String>,
    overdue_examples: Vec<String>,
    failure_examples: Vec<String>,
}

fn add_example(examples: &mut Vec<String>, example: impl Display) {
    if examples.len() < MAX_EXAMPLES {
        let example = example.to_string();
        if !examples.contains(&example) {
            examples.push(example);
        }
    }
}

impl Findings {
    #[cold]
    pub(crate) fn add_violation(&mut self, kind: Kind, violation: Violation) {
        let (count, examples) = match violation.problem {
            Problem::Overdue | Problem::Untrimmed => {
                (&mut self.overdue_answers, &mut self.overdue_examples)
            }
            _ => (&mut self.wrong_answers, &mut self.wrong_examples),
        };
        *count += 1;
        self.recorded_answers += u64::from(violation.problem == Problem::Overdue);
        add_example(examples, format_args!("wrong {kind} answer: {violation}"));
    }

    #[cold]
    pub(crate) fn add_failure(&mut self, kind: Kind, error: &farleaf::Error) {
        self.failed_operations += 1;
        add_example(&mut self.failure_examples, format_args!("failed {kind}: {error}"));
    }

    /// Returns the wrong answers. Call it on the findings of all generators together, since a late
    /// write of one explains overdue answers of the others. After a late write, all stale answers
    /// that miss the writes of one cell count as one.
    pub(crate) fn count_wrong_answers(&self) -> u64 {
        match self.has_delayed_writes() {
            true => self.wrong_answers + self.list_stale_cells().count() as u64,
            false => self.wrong_answers + self.overdue_answers,
        }
    }

    fn list_stale_cells(&self) -> impl Iterator<Item = String> {
        self.overdue_writes.iter().flat_map(OverdueWrites::list_stale_cells)
    }

    /// Adds the late, unacknowledged and unsent writes of `other`, a step of the same schedule.
    pub(crate) fn add_acknowledgements(&mut self, other: &Self) {
        for tables in &mut self.overdue_writes {
            other.overdue_writes.iter().for_each(|added| tables.merge_acknowledgements(added));
            for stop in &other.stop_points {
                tables.add_unsent_writes(stop.generator, stop.unsent_from);
            }
        }
    }

    /// Returns whether a write was late or never finished.
    pub(crate) fn has_delayed_writes(&self) -> bool {
        self.late_writes > 0 || !self.stop_points.is_empty()
    }

    /// Returns the answers that miss an overdue write and have a verdict.
    pub(crate) fn get_overdue_count(&self) -> u64 {
        self.recorded_answers
    }

    /// Returns the answers that a late write or range delete may or may not explain.
    pub(crate) fn count_unjudged_answers(&self) -> u64 {
        if self.has_delayed_writes() { self.overdue_answers - self.recorded_answers } else { 0 }
    }

    /// Returns descriptions of the first wrong answers.
    pub(crate) fn list_wrong_examples(&self) -> Vec<String> {
        let overdue = match self.has_delayed_writes() {
            true => self.list_stale_cells().take(MAX_EXAMPLES).collect(),
            false => self.overdue_examples.clone(),
        };
        [self.wrong_examples.clone(), overdue].concat()
    }

    pub(crate) fn list_failure_examples(&self) -> &[String] {
        &self.failure_examples
    }

    fn merge(&mut self, other: Self) {
        self.wrong_answers += other.wrong_answers;
        self.overdue_answers += other.overdue_answers;
        self.recorded_answers += other.recorded_answers;
        for added in other.overdue_writes {
            match self.overdue_writes.iter_mut().find(|tables| tables.has_same_grid(&added)) {
                Some(tables) => tables.merge_tables(&added),
                None => self.overdue_writes.push(added),
            }
        }
        self.failed_operations += other.failed_operations;
        self.late_writes += other.late_writes;
        self.dropped_reads += other.dropped_reads;
        self.stop_points.extend(other.stop_points);
        for (examples, added) in [
            (&mut self.wrong_examples, other.wrong_examples),
            (&mut self.overdue_examples, other.overdue_examples),
            (&mut self.failure_examples, other.failure_examples),
        ] {
            added.iter().for_each(|example| add_example(examples, example));
        }
    }
}

/// The timed operations of one type.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct KindRecord {
    pub(crate) latency_us: Histogram<6>,
    pub(crate) round_trips: Histogram<4>,
}

/// The operations that ended in one second of a step, warm-up included.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SecondRecord {
    pub(crate) latency_us: Histogram<3>,
    pub(crate) failure_count: u64,
    #[serde(default)]
    pub(crate) trace: TraceRecord,
}

/// The reads or the writes that were due in one [`INTERVAL`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DueRecord {
    pub(crate) last_end: Duration,
    pub(crate) max_latency: Duration,
    pub(crate) has_failure: bool,
}

impl DueRecord {
    #[inline]
    fn merge(&mut self, other: Self) {
        self.last_end = self.last_end.max(other.last_end);
        self.max_latency = self.max_latency.max(other.max_latency);
        self.has_failure |= other.has_failure;
    }
}

/// One [`INTERVAL`] of a step with faults, warm-up included.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct IntervalRecord {
    /// Of the operations that ended in the interval.
    pub(crate) latency_us: Histogram<3>,
    pub(crate) failure_count: u64,
    pub(crate) reads: DueRecord,
    pub(crate) writes: DueRecord,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Record {
    pub(crate) findings: Findings,
    /// The entries that were loaded, scanned or trimmed.
    pub(crate) entry_count: u64,
    /// The length of the timed period, up to its last completion.
    pub(crate) elapsed_seconds: f64,
    /// The timed operations that ended after the duration of their step.
    #[serde(default)]
    pub(crate) drained_count: u64,
    pub(crate) cpu_seconds: f64,
    pub(crate) kinds: [KindRecord; Kind::VARIANT_COUNT],
    pub(crate) timeline: Vec<SecondRecord>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) intervals: Vec<IntervalRecord>,
    pub(crate) counters: Counters,
    /// For each generator, the operations that it committed for others.
    pub(crate) served_counts: Vec<u64>,
    /// Only a benchmark across machines has them.
    #[serde(default)]
    pub(crate) processes: Vec<ProcessUsage>,
}

impl Record {
    pub(crate) fn get_kind(&self, kind: Kind) -> &KindRecord {
        &self.kinds[kind as usize]
    }

    pub(crate) fn count_operations(&self) -> u64 {
        Kind::COUNTED.iter().map(|&kind| self.get_kind(kind).latency_us.get_count()).sum()
    }

    /// Returns the operations per second within the `duration` of the step, or within its part that was run.
    pub(crate) fn get_operation_rate(&self, duration: Duration) -> f64 {
        let seconds = self.elapsed_seconds.min(duration.as_secs_f64()).max(f64::MIN_POSITIVE);
        (self.count_operations() - self.drained_count) as f64 / seconds
    }

    /// Returns the highest latency at `quantile` among the operation types, in seconds.
    pub(crate) fn get_worst_latency(&self, quantile: f64) -> f64 {
        let latencies =
            Kind::COUNTED.map(|kind| self.get_kind(kind).latency_us.get_quantile(quantile));
        latencies.into_iter().max().unwrap_or(0) as f64 / 1e6
    }

    /// Adds an attempt that was due at `due_at` and ended at `now`, in seconds of the step.
    #[inline]
    pub(crate) fn add_to_intervals(&mut self, is_read: bool, due_at: f64, now: f64, is_ok: bool) {
        let [due_us, end_us] = [due_at.min(now), now].map(|seconds| (seconds * 1e6) as u64);
        let [due_index, end_index] =
            [due_us, end_us].map(|us| (us / INTERVAL.as_micros() as u64) as usize);
        if self.intervals.len() <= end_index {
            self.intervals.resize_with(end_index + 1, IntervalRecord::default);
        }
        if is_ok {
            self.intervals[end_index].latency_us.record(end_us - due_us);
        } else {
            self.intervals[end_index].failure_count += 1;
        }
        let IntervalRecord { reads, writes, .. } = &mut self.intervals[due_index];
        let [last_end, max_latency] = [end_us, end_us - due_us].map(Duration::from_micros);
        let class = if is_read { reads } else { writes };
        class.merge(DueRecord { last_end, max_latency, has_failure: !is_ok });
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.findings.merge(other.findings);
        self.entry_count += other.entry_count;
        self.elapsed_seconds = self.elapsed_seconds.max(other.elapsed_seconds);
        self.drained_count += other.drained_count;
        self.cpu_seconds += other.cpu_seconds;
        for (kind, added) in self.kinds.iter_mut().zip(&other.kinds) {
            kind.latency_us.merge(&added.latency_us);
            kind.round_trips.merge(&added.round_trips);
        }
        let length = self.timeline.len().max(other.timeline.len());
        self.timeline.resize_with(length, SecondRecord::default);
        for (second, added) in self.timeline.iter_mut().zip(other.timeline) {
            second.latency_us.merge(&added.latency_us);
            second.failure_count += added.failure_count;
            second.trace.merge(added.trace);
        }
        let length = self.intervals.len().max(other.intervals.len());
        self.intervals.resize_with(length, IntervalRecord::default);
        for (interval, added) in self.intervals.iter_mut().zip(&other.intervals) {
            interval.latency_us.merge(&added.latency_us);
            interval.failure_count += added.failure_count;
            interval.reads.merge(added.reads);
            interval.writes.merge(added.writes);
        }
        add_counters(&mut self.counters, other.counters);
        self.served_counts.extend(other.served_counts);
        self.processes.extend(other.processes);
    }
}

impl FromIterator<Record> for Record {
    fn from_iter<I: IntoIterator<Item = Record>>(records: I) -> Self {
        let mut total = Self::default();
        records.into_iter().for_each(|record| total.merge(record));
        total
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the record of a generator that ends `drained_count` of its 1,000 lookups after the step.
    fn create_record(elapsed_seconds: f64, drained_count: u64) -> Record {
        let mut record = Record { elapsed_seconds, drained_count, ..Record::default() };
        (0..1000).for_each(|_| record.kinds[Kind::Lookup as usize].latency_us.record(1));
        record
    }

    #[test]
    fn a_generator_that_ends_late_lowers_the_rate_only_by_its_late_operations() {
        let record = Record::from_iter([create_record(10.0, 0), create_record(110.0, 400)]);
        assert_eq!(record.get_operation_rate(Duration::from_secs(10)), 160.0);
    }
}
