//! The measurement of the delays of this worker, and its [`ProgressReport`].
//!
//! A paused worker cannot act during its next pause, and cannot tell whether anybody else ran meanwhile. So it only
//! counts the steps for which it runs, and [a worker that waits for it](super::revocation) decides.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{SeededBug, Timestamp};
use farleaf_pool::{Delay, PauseSeries, ProgressReport};

use crate::context::{Context, deref_to_context};
use crate::delay::{MAX_HOLDER_DELAY, MIN_SLOW_DELAY};
use crate::locks::LockTable;

/// It spans the default period of a CPU quota.
pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// The time of work, or of a punctual sleep, that counts as one step.
const STEP_TIME: Duration = Duration::from_millis(20);
/// A series of pauses ends after this many steps without one.
const PUNCTUAL_STEP_COUNT: u32 = 10;
/// The duration of a series goes back only as far as the worker has run for less than this in total. One that runs
/// for a tenth of the time therefore keeps its lease, however long the series is.
const PROGRESS_TIME: Duration = Duration::from_millis(100);
/// A series of this many steps lasts for longer than any waiter allows.
const MAX_STEP_COUNT: usize = 256;

pub(crate) struct ProgressReporter {
    context: Rc<Context>,
    locks: Rc<LockTable>,
    series: Cell<Option<PauseSeries>>,
    has_full_links: Cell<bool>,
    published_word: Cell<u64>,
}

deref_to_context!(ProgressReporter);

impl ProgressReporter {
    pub(crate) fn start(context: Rc<Context>, locks: Rc<LockTable>) {
        let (series, has_full_links, published_word) = Default::default();
        let reporter = Rc::new(Self { context, locks, series, has_full_links, published_word });
        reporter.spawner.spawn(reporter.clone().sample_periodically());
    }

    async fn sample_periodically(self: Rc<Self>) {
        // An idle link has no round trip between its heartbeats, so it keeps the last one, and the part of
        // it for which the reply cannot have waited for this worker.
        let mut link_delays =
            vec![(Duration::ZERO, Duration::ZERO); self.session.get_member_count()];
        let mut path_delays = vec![Duration::ZERO; link_delays.len()];
        let mut previous_local_time = Duration::ZERO;
        loop {
            let work_time = self.measure_work(self.session.sleep_coarsely(SAMPLE_INTERVAL)).await;
            let pause = self.fabric.take_longest_lateness().saturating_sub(work_time);
            // A reply waits while its worker is paused or busy, and can follow the sample of that time.
            let local_time = pause + work_time;
            let wait_time = local_time + std::mem::replace(&mut previous_local_time, local_time);
            for (member, delay) in link_delays.iter_mut().enumerate() {
                let link = self.session.get_member_link(member);
                let age = link.get_oldest_send_time().map(|it| self.fabric.get_time() - it);
                let path_delay = link.take_longest_path_delay().saturating_sub(wait_time);
                // The age of a frame in flight is only a lower bound.
                if let Some(round_trip) = link.take_longest_round_trip()
                    && (Some(round_trip) != age || round_trip > delay.0)
                {
                    *delay = (round_trip, round_trip.saturating_sub(wait_time));
                    path_delays[member] = path_delay;
                }
            }
            let link = link_delays.iter().map(|it| it.0).max().unwrap_or_default();
            let network_time = link_delays.iter().map(|it| it.1).max().unwrap_or_default();
            self.worker.delays.add_sample(Delay { link, pause }, network_time);
            self.has_full_links.set(
                network_time > MAX_HOLDER_DELAY
                    && path_delays.iter().all(|&delay| delay <= MAX_HOLDER_DELAY)
                    && !self.fabric.has_bug(SeededBug("full-links-count-as-distance")),
            );
            if pause > MIN_SLOW_DELAY && self.series.get().is_none() {
                self.series.set(Some(PauseSeries { duration: pause, ..PauseSeries::default() }));
                self.spawner.spawn(self.clone().count_steps(pause));
            }
            self.publish_report();
        }
    }

    /// Returns for how long this worker has worked until the end of `sleep`.
    async fn measure_work(&self, sleep: impl Future<Output = ()>) -> Duration {
        let initial_time = self.fabric.get_work_time();
        sleep.await;
        self.fabric.get_work_time().saturating_sub(initial_time)
    }

    /// Reports the steps of the series that has begun with `pause`.
    async fn count_steps(self: Rc<Self>, mut pause: Duration) {
        let (mut step_count, mut steps_since_pause) = (0_u32, 0);
        let (mut steps_since_long_pause, mut unlock_due_at) = (u32::MAX, None);
        // The start of each step, and for how long the worker ran in it.
        let mut steps = VecDeque::new();
        let mut started_at =
            Timestamp(self.fabric.get_time().0.saturating_sub(pause.as_nanos() as u64));
        self.fabric.count_event("pause_reported");
        while steps_since_pause < PUNCTUAL_STEP_COUNT {
            let now = self.fabric.get_time();
            if pause > MAX_HOLDER_DELAY {
                steps_since_long_pause = 0;
            }
            // Any other holder keeps its leaves on purpose, and answers between its pauses.
            let should_unlock = self.has_proxy() || steps_since_long_pause < PUNCTUAL_STEP_COUNT;
            let paused_at = Timestamp(now.0.saturating_sub(pause.as_nanos() as u64));
            unlock_due_at = unlock_due_at.or(Some(paused_at)).filter(|_| should_unlock);
            let lock_time = unlock_due_at.and_then(|due_at| {
                let leaves = self.locks.list_held_leaves();
                leaves.iter().map(|it| now - it.locked_at.get().max(due_at)).max()
            });
            let (duration, lock_time) =
                (STEP_TIME.max(now - started_at), lock_time.unwrap_or_default());
            self.series.set(Some(PauseSeries { duration, lock_time, step_count }));
            self.publish_report();
            let work_time = self.measure_work(self.fabric.sleep(STEP_TIME)).await;
            pause = (self.fabric.get_time() - now).saturating_sub(work_time);
            let run_time = if pause < 2 * STEP_TIME { work_time.max(STEP_TIME) } else { work_time };
            steps.push_back((now, run_time));
            while steps.len() > MAX_STEP_COUNT
                || steps.iter().map(|it| it.1).sum::<Duration>() > PROGRESS_TIME
            {
                started_at =
                    steps.pop_front().map_or(started_at, |(time, run_time)| time + run_time);
            }
            let new_count = 1.max(work_time.div_duration_f64(STEP_TIME).round() as u32);
            step_count = step_count.wrapping_add(new_count);
            steps_since_long_pause = steps_since_long_pause.saturating_add(new_count);
            steps_since_pause =
                if pause > MIN_SLOW_DELAY { 0 } else { steps_since_pause + new_count };
        }
        self.series.set(None);
        self.publish_report();
    }

    fn publish_report(&self) {
        let report = ProgressReport {
            peak_delay: self.worker.delays.get_peak(),
            link_delay: self.worker.delays.get_link_delay(),
            has_full_links: self.has_full_links.get(),
            series: self.series.get(),
            has_proxy: self.has_proxy(),
        };
        if self.published_word.replace(report.encode()) != report.encode() {
            self.session.write_progress_report(&report);
        }
    }
}
