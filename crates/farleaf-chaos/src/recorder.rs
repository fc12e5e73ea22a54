//! Collects the histories of all compute servers, by key generation.

use std::collections::BTreeMap;
use std::io::{BufReader, Read};
use std::time::Duration;

use anyhow::{Context, Result};
use farleaf_history::Interval;
use parking_lot::Mutex;

use crate::protocol::{Batch, Reply, read_message};
use crate::recovery::{Outcome, Sample};
use crate::timeline::Timeline;
use crate::workload::{ACTIVE_PERIOD, Class, Operation, get_generation};

/// A finished operation.
pub(crate) struct Record {
    pub(crate) interval: Interval,
    pub(crate) operation: Operation,
    pub(crate) reply: Reply,
}

/// Returns the interval of an operation. `end` is `Duration::MAX` if it never returned.
pub(crate) fn create_interval(start: Duration, end: Duration) -> Interval {
    let end = end.as_nanos().try_into().unwrap_or(u64::MAX);
    Interval { start: start.as_nanos() as u64, end }
}

/// Counts over all compute servers.
#[derive(Clone, Default)]
pub(crate) struct Totals {
    pub(crate) success_count: u64,
    /// The snapshots whose accounts were summed.
    pub(crate) snapshot_count: u64,
    /// The number of failed operations for each error message.
    pub(crate) failure_counts: BTreeMap<String, u64>,
}

/// The shared destination of all histories.
pub(crate) struct Recorder {
    state: Mutex<State>,
}

struct State {
    generations: BTreeMap<u32, Vec<Record>>,
    streams: BTreeMap<u32, Progress>,
    /// The writes that returned an unknown outcome, and whose overwrite is not recorded yet.
    unknown_writes: Vec<Operation>,
    /// `Some` while a fault is being measured.
    samples: Option<Vec<Sample>>,
    timeline: Timeline,
    totals: Totals,
}

/// How far the history of one running process has arrived.
#[derive(Default)]
struct Progress {
    /// Every operation that started before this time is recorded.
    complete_until: Duration,
    last_acknowledged_insert_start: Duration,
}

impl Recorder {
    pub(crate) fn new(timeline: Timeline) -> Self {
        let state = State {
            generations: BTreeMap::new(),
            streams: BTreeMap::new(),
            unknown_writes: Vec::new(),
            samples: None,
            timeline,
            totals: Totals::default(),
        };
        Self { state: Mutex::new(state) }
    }

    /// Announces a process whose operations all start after `now`.
    pub(crate) fn open_stream(&self, stream: u32, now: Duration) {
        let progress = Progress { complete_until: now, ..Progress::default() };
        self.state.lock().streams.insert(stream, progress);
    }

    /// Records the output of a process until it ends. What is pending then has an unknown outcome.
    pub(crate) fn read_stream(&self, stream: u32, input: impl Read) -> Result<()> {
        let mut input = BufReader::new(input);
        let mut pending = BTreeMap::<u64, (Duration, Operation)>::new();
        let mut next_tag = 0;
        while let Some(Batch { time, finished, started }) = read_message(&mut input)? {
            let mut state = self.state.lock();
            for (tag, reply) in finished {
                let (start, operation) = pending.remove(&tag).context("unknown operation tag")?;
                state.measure_operation(stream, operation.get_class(), start, time, &reply);
                if matches!(reply, Reply::Failed { may_have_applied: true, .. }) {
                    state.unknown_writes.push(operation);
                }
                state.store_record(operation, start, time, reply);
            }
            for operation in started {
                pending.insert(next_tag, (time, operation));
                next_tag += 1;
            }
            let oldest_start = pending.first_key_value().map_or(time, |(_, (start, _))| *start);
            state.get_progress(stream).complete_until = oldest_start;
        }
        let mut state = self.state.lock();
        for (start, operation) in pending.into_values() {
            let reply = Reply::Failed { may_have_applied: true, message: String::new() };
            state.store_record(operation, start, Duration::MAX, reply);
        }
        state.streams.remove(&stream);
        Ok(())
    }

    /// Returns the writes that returned an unknown outcome and have not been overwritten.
    pub(crate) fn list_unknown_writes(&self) -> Vec<Operation> {
        self.state.lock().unknown_writes.clone()
    }

    /// Records one overwrite for each operation that [`Recorder::list_unknown_writes`] returned.
    pub(crate) fn record_overwrites(&self, overwrites: Vec<Record>) {
        let mut state = self.state.lock();
        state.unknown_writes.drain(..overwrites.len());
        for record in overwrites {
            state.generations.entry(record.operation.key.generation).or_default().push(record);
        }
    }

    /// Removes the oldest generation if no process can use it any more. Only processes that start
    /// after `now` may be unannounced.
    pub(crate) fn take_complete_generation(&self, now: Duration) -> Option<(u32, Vec<Record>)> {
        let mut state = self.state.lock();
        let complete_until =
            state.streams.values().map(|progress| progress.complete_until).fold(now, Duration::min);
        let oldest_active = get_generation(complete_until.saturating_sub(ACTIVE_PERIOD));
        let overwritten = state.unknown_writes.iter().map(|write| write.key.generation);
        let oldest_active = overwritten.fold(oldest_active, u32::min);
        let oldest = state.generations.first_entry()?;
        (*oldest.key() < oldest_active).then(|| oldest.remove_entry())
    }

    /// Returns the number of generations that wait for their check.
    pub(crate) fn get_generation_count(&self) -> usize {
        self.state.lock().generations.len()
    }

    /// Returns whether every process has finished all operations that started before `time`, and
    /// has had a later tail insert acknowledged.
    pub(crate) fn has_progress_since(&self, time: Duration) -> bool {
        self.state.lock().streams.values().all(|progress| {
            progress.complete_until.min(progress.last_acknowledged_insert_start) >= time
        })
    }

    pub(crate) fn start_sampling(&self) {
        self.state.lock().samples = Some(Vec::new());
    }

    /// Returns the operations that finished since [`Recorder::start_sampling`].
    pub(crate) fn stop_sampling(&self) -> Vec<Sample> {
        self.state.lock().samples.take().unwrap_or_default()
    }

    pub(crate) fn count_snapshot(&self) {
        self.state.lock().totals.snapshot_count += 1;
    }

    pub(crate) fn get_totals(&self) -> Totals {
        self.state.lock().totals.clone()
    }

    pub(crate) fn get_timeline(&self) -> Timeline {
        self.state.lock().timeline.clone()
    }
}

impl State {
    fn get_progress(&mut self, stream: u32) -> &mut Progress {
        self.streams.get_mut(&stream).expect("open_stream precedes read_stream")
    }

    fn store_record(&mut self, operation: Operation, start: Duration, end: Duration, reply: Reply) {
        let record = Record { interval: create_interval(start, end), operation, reply };
        self.generations.entry(operation.key.generation).or_default().push(record);
    }

    fn measure_operation(
        &mut self,
        stream: u32,
        class: Class,
        start: Duration,
        end: Duration,
        reply: &Reply,
    ) {
        let outcome = if let Reply::Failed { may_have_applied, message } = reply {
            *self.totals.failure_counts.entry(message.clone()).or_default() += 1;
            if *may_have_applied { Outcome::Unknown } else { Outcome::NotApplied }
        } else {
            self.totals.success_count += 1;
            self.timeline.record_success(end, end - start);
            if class == Class::TailInsert {
                let latest = &mut self.get_progress(stream).last_acknowledged_insert_start;
                *latest = start.max(*latest);
            }
            Outcome::Succeeded
        };
        if let Some(samples) = &mut self.samples {
            samples.push(Sample { stream, class, start, end, outcome });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::write_message;
    use crate::workload::Generator;

    #[test]
    fn operations_of_a_killed_process_have_an_unknown_outcome() {
        let time = Duration::from_millis(1);
        let mut generator = Generator::new(1, 1, 1000.0);
        let started = vec![generator.draw_operation(time), generator.draw_operation(time)];
        let mut output = Vec::new();
        write_message(&mut output, &Batch { time, finished: Vec::new(), started }).unwrap();
        for tag in 0..2 {
            let finished = vec![(tag, Reply::Value(None))];
            write_message(&mut output, &Batch { time, finished, started: Vec::new() }).unwrap();
        }
        output.pop();

        let recorder = Recorder::new(Timeline::new(Duration::from_secs(1)));
        recorder.open_stream(1, Duration::ZERO);
        recorder.open_stream(2, Duration::ZERO);
        recorder.read_stream(1, &output[..]).unwrap();
        assert!(recorder.take_complete_generation(Duration::MAX).is_none(), "stream 2 is open");
        recorder.read_stream(2, &[][..]).unwrap();
        assert!(recorder.take_complete_generation(ACTIVE_PERIOD).is_none());
        let (_, records) = recorder.take_complete_generation(ACTIVE_PERIOD * 2).unwrap();
        let ends: Vec<u64> = records.iter().map(|record| record.interval.end).collect();
        assert_eq!(ends, [1_000_000, u64::MAX]);
    }

    #[test]
    fn a_generation_is_incomplete_until_its_unknown_writes_are_overwritten() {
        let time = Duration::from_millis(1);
        let started = vec![Generator::new(1, 1, 1000.0).draw_operation(time)];
        let finished = vec![(0, Reply::Failed { may_have_applied: true, message: String::new() })];
        let mut output = Vec::new();
        write_message(&mut output, &Batch { time, finished: Vec::new(), started }).unwrap();
        write_message(&mut output, &Batch { time, finished, started: Vec::new() }).unwrap();

        let recorder = Recorder::new(Timeline::new(Duration::from_secs(1)));
        recorder.open_stream(1, Duration::ZERO);
        recorder.read_stream(1, &output[..]).unwrap();
        assert!(recorder.take_complete_generation(Duration::MAX).is_none());
        let [operation] = recorder.list_unknown_writes()[..] else { panic!("expected one write") };
        let interval = create_interval(time, time);
        recorder.record_overwrites(vec![Record { interval, operation, reply: Reply::Value(None) }]);
        let (_, records) = recorder.take_complete_generation(Duration::MAX).unwrap();
        let ends: Vec<u64> = records.iter().map(|record| record.interval.end).collect();
        assert_eq!(ends, [1_000_000; 2]);
    }
}
