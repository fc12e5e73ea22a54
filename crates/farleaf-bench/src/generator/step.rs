//! The open loop of a step: submit what is due, poll, and check what has completed.

use std::collections::VecDeque;
use std::mem::{swap, take};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Result, bail};
use farleaf::{Completion, Error, Request, Response, SnapshotHandle};
use farleaf_fabric::prefetch;
use rustc_hash::FxHashSet;
use rustix::time::{ClockId, clock_gettime};

use super::Generator;
use super::samples::SampleBuffer;
use super::table::Table;
use crate::counters::subtract_counters;
use crate::driver::{Driver, SERVED_COUNTER};
use crate::overdue::{Grid, OverdueRecorder, Writer};
use crate::pace::{Pace, Step, StepClock};
use crate::record::{Record, SecondRecord};
use crate::request::{check_response, create_page_request, create_request, find_sum};
use crate::scenario::{EntryId, Kind, Operation, Scan, WriteId};
use crate::trace::{Sample, TraceRecord};
use crate::unfinished::StopPoint;
use crate::view::{LogPosition, Problem, View, Violation};
use crate::workload::Mix;

/// The loop checks the bound on outstanding operations after about this many. Their requests fit
/// in the first-level cache.
const OPERATIONS_PER_SLICE: f64 = 112.0;
/// After this many slices it polls, even if it is behind.
const SLICES_PER_TURN: usize = 36;
/// The data of a completion is prefetched while this many before it are checked.
const PREFETCH_DISTANCE: usize = 8;
const MAX_POLL_SECONDS: f64 = 0.02;
/// Requests wait for the pace of their links anyway, so a generator sleeps for at least this share of it.
const BATCH_SHARE_OF_PACE: f64 = 0.04;
const RETRY_DELAY_SECONDS: f64 = 0.02;
/// A failure ends a run without a deadline if no write was acknowledged for this long beyond the
/// write timeout.
const RETRY_TIMEOUT_SECONDS: f64 = 30.0;
/// After its deadline, a generator waits this long for the outstanding operations.
const DRAIN_SECONDS: f64 = 3.0;

/// Setting it moves the deadline of every generator in this process to the present.
pub(crate) static STOP_FLAG: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// An operation that is due and not finished, in one cache line. Times are wall-clock seconds of
/// the step.
#[derive(Clone)]
#[repr(align(64))]
struct Pending {
    operation: Operation,
    sent_at: f64,
    /// The event time up to which operations had been started when this one was sent.
    issued_before: f64,
    /// The time from being due to `sent_at`.
    lag: f32,
    /// Of a write.
    log_position: LogPosition,
}

const _: () = assert!(size_of::<Pending>() == 64);

impl Pending {
    /// The content of a slot that has never been used.
    const UNUSED: Self = Self {
        operation: Operation::Trim { depot: 0, cutoff: 0.0 },
        sent_at: 0.0,
        issued_before: 0.0,
        lag: 0.0,
        log_position: 0,
    };

    #[inline]
    fn get_due_time(&self) -> f64 {
        self.sent_at - f64::from(self.lag)
    }
}

/// The outstanding reads, in two generations. When the older has none left, every outstanding read
/// was sent at `start` or later, and the newer becomes the older.
#[derive(Default)]
struct ReadGenerations {
    /// The reads that were sent before `start`, and the others.
    counts: [usize; 2],
    start: f64,
}

impl ReadGenerations {
    #[inline]
    fn remove_operation(&mut self, pending: &Pending) {
        self.counts[usize::from(pending.sent_at >= self.start)] -=
            usize::from(pending.operation.is_read());
    }
}

struct StepRunner<'a> {
    generator: &'a mut Generator,
    pace: Pace,
    max_lag: f64,
    is_dropping_reads: bool,
    has_read_backs: bool,
    /// The earliest start of the next step at another generator, and the end of the last step.
    later_steps: Option<(f64, f64)>,
    /// No operation starts from this time on.
    deadline: f64,
    acknowledged_at: f64,
    write_timeout: f64,
    clock_error: f64,
    /// The clock is read once per turn.
    now: f64,
    is_timed: bool,
    issued_before: f64,
    event_end: f64,
    slice_length: f64,
    due: Vec<(f64, Operation)>,
    requests: Vec<Request>,
    /// The group that is being handled, and the next one.
    completions: [Vec<Completion>; 2],
    pending: Table<Pending>,
    retries: VecDeque<(f64, usize)>,
    /// The tags of the writes of which a failed attempt may have been applied.
    repeated_tags: FxHashSet<usize>,
    reads: ReadGenerations,
    overdue: OverdueRecorder,
    samples: SampleBuffer,
    /// From the start of the last second of the timeline.
    trace_start: Option<Sample>,
    record: Record,
}

/// Runs `step` until all of its operations have finished, or until shortly after its deadline.
pub(super) async fn run_step(generator: &mut Generator, step: &Step) -> Result<Record> {
    let (warmup, length) = (step.warmup.as_secs_f64(), step.get_length().as_secs_f64());
    let batch_interval = generator.plan.batch_interval.as_secs_f64();
    let mut runner = StepRunner::new(generator, step);
    let clock = StepClock::new(step.wall_start);
    let get_seconds = |driver: &dyn Driver| match driver.get_virtual_time() {
        Some(time) => time.duration_since(step.wall_start).unwrap_or_default().as_secs_f64(),
        None => clock.get_seconds(),
    };
    while let seconds @ ..0.0 = get_seconds(&*runner.generator.driver)
        && !STOP_FLAG.load(Ordering::Relaxed)
    {
        runner.generator.driver.run_turn(get_poll_timeout(-seconds)).await?;
    }
    let (mut baseline, mut punctual_count) = (None, None);
    loop {
        runner.advance_clock(get_seconds(&*runner.generator.driver));
        if runner.now >= warmup && baseline.is_none() {
            runner.flush_samples();
            runner.is_timed = true;
            baseline = Some((runner.generator.driver.get_counters(), get_process_cpu_seconds()));
        }
        runner.forget_acknowledgements();
        runner.handle_completions()?;
        if runner.now >= length && punctual_count.is_none() {
            runner.flush_samples();
            punctual_count = Some(runner.record.count_operations());
        }
        runner.start_due_operations();
        let is_over = runner.is_stopping() || (runner.has_started_all() && runner.now >= length);
        if (is_over && runner.pending.is_empty()) || runner.now >= runner.deadline + DRAIN_SECONDS {
            break;
        }
        let timeout = runner.get_idle_seconds(batch_interval);
        runner.generator.driver.run_turn(get_poll_timeout(timeout)).await?;
    }
    runner.flush_samples();
    runner.record_trace();
    runner.record_stop_point();
    let mut record = runner.record;
    record.findings.overdue_writes.extend(runner.overdue.into_tables());
    let Some((initial_counters, initial_cpu_seconds)) = baseline else { return Ok(record) };
    record.elapsed_seconds = runner.now - warmup;
    record.drained_count = punctual_count.map_or(0, |count| record.count_operations() - count);
    record.counters = subtract_counters(generator.driver.get_counters(), &initial_counters);
    record.served_counts.extend(record.counters.get(SERVED_COUNTER));
    if generator.own_writes.share.index.is_multiple_of(generator.plan.thread_count) {
        record.cpu_seconds = get_process_cpu_seconds() - initial_cpu_seconds;
    }
    Ok(record)
}

fn get_poll_timeout(seconds: f64) -> Duration {
    Duration::from_nanos((seconds.min(MAX_POLL_SECONDS) * 1e9) as u64)
}

pub(crate) fn get_process_cpu_seconds() -> f64 {
    get_cpu_seconds(ClockId::ProcessCPUTime)
}

fn get_cpu_seconds(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

impl Generator {
    /// Returns the writer and the event time by which a reader knows the write of `operation`.
    fn identify_write(&self, operation: &Operation) -> Option<(Writer, f64)> {
        match *operation {
            Operation::Write { id, .. } => Some((
                Writer::Generator(self.own_writes.share.index),
                self.scenario.get_write_time(id),
            )),
            Operation::Overwrite { version, .. } | Operation::Batch { version, .. } => {
                Some((Writer::Any, version))
            }
            _ => None,
        }
    }
}

impl<'a> StepRunner<'a> {
    fn new(generator: &'a mut Generator, step: &Step) -> Self {
        let plan = &generator.plan;
        let pace = Pace::new(&plan.workload, step);
        let density = plan.workload.get_operation_density() / plan.get_generator_count() as f64;
        // Without a coordinator, a read can miss a late write of an earlier step.
        let event_times = match step.schedule_end {
            Some(end) => plan.start..end.event_time,
            None => step.event_start..pace.get_event_end(),
        };
        let grid = Grid::new(event_times, plan.get_generator_count());
        let wall_clock_error = plan.clock_error.saturating_sub(plan.clock_skew);
        Self {
            pace,
            overdue: OverdueRecorder::new(grid, step.wall_start, wall_clock_error),
            max_lag: step.max_lag.map_or(f64::INFINITY, |lag| lag.as_secs_f64()),
            is_dropping_reads: false,
            has_read_backs: matches!(&plan.workload.mix, Mix::Parcel(mix) if mix.read_back_ratio > 0.0),
            later_steps: step.schedule_end.map(|end| {
                ((step.get_length() + plan.write_timeout).as_secs_f64(), end.event_time)
            }),
            deadline: step.schedule_end.map_or(f64::INFINITY, |end| {
                end.deadline.duration_since(step.wall_start).unwrap_or_default().as_secs_f64()
            }),
            acknowledged_at: 0.0,
            write_timeout: plan.write_timeout.as_secs_f64(),
            clock_error: plan.clock_error.as_secs_f64(),
            now: 0.0,
            is_timed: false,
            issued_before: step.event_start,
            event_end: pace.get_event_end(),
            slice_length: OPERATIONS_PER_SLICE.min(plan.max_outstanding as f64) / density,
            due: Vec::new(),
            requests: Vec::new(),
            completions: Default::default(),
            pending: Table::new(Pending::UNUSED, plan.get_table_capacity()),
            retries: VecDeque::new(),
            repeated_tags: FxHashSet::default(),
            reads: ReadGenerations::default(),
            samples: SampleBuffer::default(),
            trace_start: None,
            record: Record::default(),
            generator,
        }
    }

    /// Times order acknowledgements and reads, so no two turns may share one.
    fn advance_clock(&mut self, now: f64) {
        self.now = now.max(self.now.next_up());
        if STOP_FLAG.load(Ordering::Relaxed) {
            self.deadline = self.deadline.min(self.now);
        }
        let is_new_second = self.now as usize >= self.record.timeline.len();
        if self.samples.is_full() || is_new_second {
            self.flush_samples();
        }
        if is_new_second {
            self.record_trace();
            self.record.timeline.resize_with(self.now as usize + 1, SecondRecord::default);
        }
    }

    /// Completes the trace of the last second of the timeline, and begins the next.
    #[cold]
    fn record_trace(&mut self) {
        let Generator { driver, own_writes, .. } = &*self.generator;
        let Some(metrics) = driver.get_metrics() else { return };
        // In virtual time, all generators share one thread.
        let is_real = driver.get_virtual_time().is_none();
        let cpu_seconds = if is_real { get_cpu_seconds(ClockId::ThreadCPUTime) } else { 0.0 };
        let lag = self.now - self.pace.get_wall_time(self.issued_before);
        let lag = if self.has_started_all() { 0.0 } else { lag };
        let end = Sample { time: self.now, cpu_seconds, lag, metrics };
        if let (Some(start), Some(second)) = (&self.trace_start, self.record.timeline.last_mut()) {
            second.trace = TraceRecord::new(own_writes.share.index, start, &end);
        }
        self.trace_start = Some(end);
    }

    fn flush_samples(&mut self) {
        self.samples.flush_into(&mut self.record, self.is_timed);
    }

    fn has_room(&self) -> bool {
        self.pending.len() < self.generator.plan.max_outstanding && !self.is_stopping()
    }

    fn is_stopping(&self) -> bool {
        self.now >= self.deadline
    }

    /// Records which writes were sent and acknowledged, unless the step is complete.
    fn record_stop_point(&mut self) {
        if self.has_started_all() && self.pending.is_empty() {
            return;
        }
        let get_write = |pending: &Pending| match pending.operation {
            Operation::Write { id, .. } => Some(id.into()),
            _ => None,
        };
        let generator = self.generator.own_writes.share.index;
        for pending in self.pending.list_values() {
            if let Some((writer, due_time)) = self.generator.identify_write(&pending.operation) {
                self.overdue.add_late_write(writer, due_time, f64::INFINITY);
            }
        }
        self.overdue.add_unsent_writes(generator, self.issued_before);
        self.record.findings.stop_points.push(StopPoint {
            generator,
            unsent_from: self.issued_before,
            is_assumed: false,
            unacknowledged: self.pending.list_values().filter_map(get_write).collect(),
        });
    }

    fn has_started_all(&self) -> bool {
        self.issued_before >= self.event_end
    }

    fn get_idle_seconds(&self, batch_interval: f64) -> f64 {
        if self.has_started_all() || !self.has_room() {
            return MAX_POLL_SECONDS;
        }
        if self.issued_before < self.pace.get_event_time(self.now) {
            return 0.0;
        }
        let next_time = self.generator.scenario.get_next_time().min(self.event_end);
        let link_pace = self.trace_start.as_ref().map_or(0.0, |it| it.metrics.pace.as_secs_f64());
        let min_seconds = batch_interval.max(link_pace * BATCH_SHARE_OF_PACE);
        (self.pace.get_wall_time(next_time) - self.now).max(min_seconds)
    }

    /// Call it before any read of the turn is sent.
    fn forget_acknowledgements(&mut self) {
        if let ReadGenerations { counts: [0, newer_count], start } = self.reads {
            self.generator.own_writes.forget_writes(start);
            self.reads = ReadGenerations { counts: [newer_count, 0], start: self.now };
        }
    }

    fn start_due_operations(&mut self) {
        while let Some((_, tag)) = self.retries.pop_front_if(|(time, _)| *time <= self.now) {
            self.send_pending(tag);
        }
        let event_time = self.pace.get_event_time(self.now);
        let (mut due, mut requests) = (take(&mut self.due), take(&mut self.requests));
        for _ in 0..SLICES_PER_TURN {
            if self.issued_before >= event_time || !self.has_room() {
                break;
            }
            let lag = self.now - self.pace.get_wall_time(self.issued_before);
            self.is_dropping_reads |= lag > self.max_lag;
            self.issued_before = event_time.min(self.issued_before + self.slice_length);
            self.generator.scenario.take_due(self.issued_before, &mut due);
            if self.is_dropping_reads {
                let reads = due.extract_if(.., |(_, operation)| operation.is_read());
                self.record.findings.dropped_reads += reads.count() as u64;
            }
            self.generator.scenario.create_requests(&due, &mut requests);
            for ((time, operation), request) in due.drain(..).zip(requests.drain(..)) {
                self.start_operation(operation, self.pace.get_wall_time(time), request);
            }
        }
        (self.due, self.requests) = (due, requests);
    }

    /// Starts an operation that an answer made due. A further page continues after `last_key`.
    #[inline(never)]
    fn start_follow_up(&mut self, operation: Operation, due_at: f64, last_key: Option<&[u8]>) {
        let request = create_request(&*self.generator.scenario, &operation, last_key);
        self.start_operation(operation, due_at, request);
    }

    #[inline(always)]
    fn start_operation(&mut self, operation: Operation, due_at: f64, request: Request) {
        let Generator { scenario, driver, own_writes, .. } = &mut *self.generator;
        let tag = self.pending.get_next_index();
        let (mut log_position, mut is_queued) = (0, false);
        if let Operation::Write { id, .. } = operation {
            if let Some(number) = id.number.checked_sub(1) {
                let previous = WriteId { number, ..id };
                is_queued =
                    own_writes.queue_after(previous, scenario.get_write_time(previous), tag);
            }
            log_position = own_writes.add_write(id, self.issued_before);
        }
        if !is_queued {
            driver.submit(tag as u64, request);
        }
        self.reads.counts[1] += usize::from(operation.is_read());
        self.pending.insert(Pending {
            operation,
            sent_at: self.now,
            issued_before: self.issued_before,
            lag: (self.now - due_at) as f32,
            log_position,
        });
    }

    fn send_pending(&mut self, tag: usize) {
        let request = create_request(&*self.generator.scenario, &self.pending[tag].operation, None);
        self.generator.driver.submit(tag as u64, request);
    }

    /// Sends the second request of the scan with `tag`, whose first has created `snapshot`.
    #[cold]
    fn read_snapshot(&mut self, tag: usize, snapshot: &SnapshotHandle) {
        let Operation::Scan(scan) = &self.pending[tag].operation else {
            unreachable!("only a scan creates a snapshot")
        };
        let page = Box::new(create_page_request(&*self.generator.scenario, scan, None));
        self.generator.driver.submit(tag as u64, Request::AtSnapshot(snapshot.clone(), page));
    }

    /// Handles all completions in groups. The next group is popped early, so that it can be prefetched.
    fn handle_completions(&mut self) -> Result<()> {
        let permitted_before = match self.later_steps {
            Some((start, event_end)) if self.now >= start => event_end,
            _ => self.pace.get_event_time(self.now + self.clock_error),
        };
        let [mut group, mut next_group] = take(&mut self.completions);
        let mut prefetched_count = 0;
        loop {
            self.generator.driver.pop_completions(&mut next_group);
            if group.is_empty() && next_group.is_empty() {
                self.completions = [group, next_group];
                return Ok(());
            }
            let mut later = group.iter().chain(&next_group).skip(prefetched_count);
            for (index, completion) in group.iter().enumerate() {
                while prefetched_count <= index + PREFETCH_DISTANCE
                    && let Some(later) = later.next()
                {
                    prefetch(&self.pending[later.tag as usize]);
                    if let Ok(Response::Page { entries, .. }) = &later.result {
                        entries.prefetch();
                    }
                    prefetched_count += 1;
                }
                self.handle_completion(completion, permitted_before)?;
            }
            prefetched_count -= group.len();
            group.clear();
            swap(&mut group, &mut next_group);
        }
    }

    #[inline]
    fn handle_completion(&mut self, completion: &Completion, permitted_before: f64) -> Result<()> {
        let tag = completion.tag as usize;
        let response = match &completion.result {
            Ok(Response::Snapshot(snapshot)) => {
                self.read_snapshot(tag, snapshot);
                return Ok(());
            }
            Ok(response) => response,
            Err(error) => return self.handle_failure(tag, error),
        };
        let result = self.check_answer(tag, response, permitted_before);
        let pending = &*self.pending.remove(tag);
        self.reads.remove_operation(pending);
        let (kind, due_at) = (pending.operation.get_kind(), pending.get_due_time());
        if let Err(violation) = result {
            self.record.findings.add_violation(kind, violation);
        }
        if !pending.operation.is_read() {
            // The version of a read-modify-write is the due time of its lookup.
            let ordered_at = match pending.operation {
                Operation::Overwrite { version, .. } => self.pace.get_wall_time(version),
                _ => due_at,
            };
            if self.now - ordered_at > self.write_timeout {
                self.record.findings.late_writes += 1;
                if let Some((writer, due_time)) = self.generator.identify_write(&pending.operation)
                {
                    self.overdue.add_late_write(writer, due_time, self.now);
                }
            }
            self.acknowledged_at = self.now;
        }
        match (&pending.operation, response) {
            (&Operation::Write { id, .. }, _) => {
                let (own_writes, position) = (&mut self.generator.own_writes, pending.log_position);
                if let Some(next) = own_writes.acknowledge_write(id.entry, position, self.now) {
                    self.send_pending(next);
                }
                if self.has_read_backs
                    && !self.is_dropping_reads
                    && self.generator.scenario.is_read_back(id)
                {
                    let lookup = Operation::Lookup { entry: id.entry, is_miss: false };
                    self.start_follow_up(lookup, self.now, None);
                }
            }
            (&Operation::ReadModifyWrite { entry, version }, _) => {
                self.start_follow_up(Operation::Overwrite { entry, version }, self.now, None);
            }
            (Operation::Scan(scan), Response::Page { entries, is_last }) if result.is_ok() => {
                let scan = scan.clone();
                self.record.entry_count += if self.is_timed { entries.len() as u64 } else { 0 };
                if scan.missing_count > 0 && !is_last {
                    self.start_follow_up(Operation::Scan(scan), due_at, entries.get_last_key());
                    return Ok(());
                }
                let is_ending = self.has_started_all() || self.is_stopping();
                if scan.missing_count == 0 && scan.page_count > 1 && !is_ending {
                    let (missing_count, page_count) = (scan.page_limit, scan.page_count - 1);
                    let next = Operation::Scan(Scan { missing_count, page_count, ..scan });
                    self.start_follow_up(next, self.now, entries.get_last_key());
                }
            }
            _ => {}
        }
        self.samples.push(kind, self.now - due_at, completion.round_trips);
        self.record_attempt(kind, due_at, true);
        Ok(())
    }

    #[inline]
    fn check_answer(
        &mut self,
        tag: usize,
        response: &Response,
        permitted_before: f64,
    ) -> Result<(), Violation> {
        let pending = &mut self.pending[tag];
        let required_before =
            self.pace.get_event_time(pending.sent_at - self.write_timeout - self.clock_error);
        let view = View {
            settled_before: self.pace.event_start,
            others_settled_before: match self.later_steps {
                Some(_) => self.generator.plan.start,
                None => self.pace.event_start,
            },
            required_before,
            issued_before: pending.issued_before,
            permitted_before,
            sent_at: pending.sent_at,
            trim: self.generator.get_trim_bounds(&self.pace, required_before, permitted_before),
            own_writes: &self.generator.own_writes,
            overdue: Some(&self.overdue),
        };
        let scenario = &mut *self.generator.scenario;
        match (&pending.operation, response) {
            (&Operation::Overwrite { entry, .. }, _) => {
                scenario.record_overwrite(entry, &view, self.now)
            }
            (&Operation::Batch { depot, indexes, .. }, _) => {
                for index in indexes {
                    scenario.record_overwrite(EntryId { depot, index }, &view, self.now);
                }
            }
            (
                &(Operation::Increment { counter, .. } | Operation::IncrementOnce { counter, .. }),
                _,
            ) => scenario.record_sum(counter, find_sum(response).unwrap_or(0)),
            _ => {}
        }
        let is_repeated = !self.repeated_tags.is_empty() && self.repeated_tags.remove(&tag);
        let result = check_response(scenario, &mut pending.operation, is_repeated, response, &view);
        match self.overdue.take_first_miss() {
            Some(entry) if result.is_ok() => Err(Violation { problem: Problem::Overdue, entry }),
            _ => result,
        }
    }

    #[inline]
    fn record_attempt(&mut self, kind: Kind, due_at: f64, is_ok: bool) {
        if self.generator.plan.records_intervals && (kind != Kind::Trim || !is_ok) {
            let is_read = matches!(kind, Kind::Lookup | Kind::Scan);
            self.record.add_to_intervals(is_read, due_at, self.now, is_ok);
        }
    }

    /// Counts a failure. A write is always retried, since later answers depend on it.
    #[cold]
    fn handle_failure(&mut self, tag: usize, error: &Error) -> Result<()> {
        self.record.timeline[self.now as usize].failure_count += 1;
        let kind = self.pending[tag].operation.get_kind();
        self.record_attempt(kind, self.pending[tag].get_due_time(), false);
        let pending = &self.pending[tag];
        self.record.findings.add_failure(kind, error);
        if pending.operation.is_read() {
            self.reads.remove_operation(self.pending.remove(tag));
        } else if *error == Error::PoolFull && !self.generator.plan.tolerates_faults {
            bail!("the pool is full: raise --capacity, or lower --entries, --rate or --duration");
        } else if self.deadline.is_infinite()
            && self.now - pending.sent_at.max(self.acknowledged_at)
                > self.write_timeout + RETRY_TIMEOUT_SECONDS
        {
            bail!("one {kind} kept failing: {error}");
        } else {
            self.repeated_tags.extend(error.may_have_applied().then_some(tag));
            self.retries.push_back((self.now + RETRY_DELAY_SECONDS, tag));
        }
        Ok(())
    }
}
