//! The 2 s bound on the locks of a holder that renews its lease, but is paused repeatedly or has a slow link.
//!
//! A worker that waits for a holder follows its [report](super::progress). It revokes the lease only if the wait is
//! long and the holder hardly progresses, so a busy holder keeps it. Both count steps instead of time, and a pause
//! of the waiter or of the home of the holder stops the steps of the waiter. So a shared pause ends no lease.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::LeaseId;
use farleaf_pool::{Delay, ProgressReport};
use futures::future::join;

use super::Delegator;
use super::progress::SAMPLE_INTERVAL;
use crate::context::{Context, deref_to_context};
use crate::delay::{MAX_HOLDER_DELAY, MIN_SLOW_DELAY, SLOW_FACTOR, is_slower};

/// A waiter with a longer round trip could not take the locks over in time.
const MAX_READ_TIME: Duration = Duration::from_millis(100);
/// A waiter compares this many of its punctual steps with those of the holder.
const COMPARED_STEP_COUNT: usize = 8;
/// A holder takes fewer meanwhile if it runs for less than 30% of the time, and its pauses exceed 70 ms.
const MIN_HOLDER_STEP_COUNT: u32 = 6;
/// The bound on a wait for a paused holder, of which the takeover needs [`TAKEOVER_ROUND_TRIPS`].
const LOCK_RECOVERY_TIME: Duration = Duration::from_secs(2);
const TAKEOVER_ROUND_TRIPS: u32 = 25;
/// The limits of the rest, which is the time that the holder gets.
const MIN_WAIT_TIME: Duration = Duration::from_millis(700);
const MAX_WAIT_TIME: Duration = Duration::from_millis(1100);
/// A holder is watched for this many checks after the last that found a wait for it.
const WATCHED_CHECK_COUNT: u32 = 5;

pub(crate) struct HolderMonitor {
    context: Rc<Context>,
    delegator: Rc<Delegator>,
    /// The holders that a task watches, each with its remaining checks.
    watched: RefCell<BTreeMap<LeaseId, u32>>,
}

deref_to_context!(HolderMonitor);

impl HolderMonitor {
    pub(crate) fn start(context: Rc<Context>, delegator: Rc<Delegator>) {
        let monitor = Rc::new(Self { context, delegator, watched: RefCell::default() });
        monitor.spawner.spawn(monitor.clone().check_periodically());
    }

    async fn check_periodically(self: Rc<Self>) {
        loop {
            self.session.sleep_coarsely(SAMPLE_INTERVAL).await;
            let mut holders = self.session.directory.take_blocking_holders();
            holders.extend(self.delegator.list_awaited_holders(SAMPLE_INTERVAL));
            let mut watched = self.watched.borrow_mut();
            watched.values_mut().for_each(|count| *count = count.saturating_sub(1));
            for holder in holders {
                if watched.insert(holder, WATCHED_CHECK_COUNT).is_none() {
                    self.spawner.spawn(self.clone().watch_holder(holder));
                }
            }
        }
    }

    async fn watch_holder(self: Rc<Self>, holder: LeaseId) {
        if let Some((wait_time, report)) = self.wait_until_overdue(holder).await {
            self.fabric.count_event("holder_revoked");
            tracing::warn!(
                holder = holder.0,
                ?wait_time,
                link_delay = ?report.link_delay,
                pause = ?report.peak_delay.pause,
                "revoking the lease of a paused or slow holder"
            );
            self.session.directory.revoke_everywhere(holder).await;
        }
        self.watched.borrow_mut().remove(&holder);
    }

    /// Returns the age of the oldest lock, unanswered operation or waiting write of `holder`, once that exceeds the
    /// timeout while it hardly progresses, and its last report. Returns `None` if it is prompt, or nothing waits for it
    /// any more.
    async fn wait_until_overdue(&self, holder: LeaseId) -> Option<(Duration, ProgressReport)> {
        let mut report = self.read_delayed_report(holder).await?;
        let mut changed_at = self.fabric.get_time();
        // The last time at which its links were not known to be slow.
        let mut prompt_at = changed_at;
        let mut reports = VecDeque::from([report]);
        let mut shortest_read_time = MAX_READ_TIME;
        while self.watched.borrow()[&holder] > 0 {
            let started_at = self.fabric.get_time();
            let read = async {
                (self.read_delayed_report(holder).await, self.fabric.get_time() - started_at)
            };
            let ((next_report, read_time), ()) =
                join(read, self.fabric.sleep(MIN_SLOW_DELAY)).await;
            let now = self.fabric.get_time();
            shortest_read_time = read_time.min(shortest_read_time);
            // An overload or a pause of the home delays the step, and distance does not.
            let expected_time = shortest_read_time.max(MIN_SLOW_DELAY);
            let is_punctual = now - started_at <= expected_time + expected_time / SLOW_FACTOR;
            if std::mem::replace(&mut report, next_report?) != report {
                changed_at = now;
            }
            if !self.is_distant(&report) {
                prompt_at = now;
            }
            reports.extend(is_punctual.then_some(report));
            if reports.len() > COMPARED_STEP_COUNT {
                let (first, mut report_age) = (reports.pop_front()?, now - changed_at);
                if report.has_full_links {
                    // The next report queues behind the frames of the holder.
                    report_age = report_age.saturating_sub(report.link_delay);
                }
                let lock_time = report.series.map(|it| it.lock_time).filter(|it| !it.is_zero());
                let wait_time = (lock_time.map(|it| it + report_age))
                    .max(self.delegator.get_wait_time(holder))
                    .max(self.delegator.get_write_age(holder));
                let timeout = self.get_wait_timeout();
                // A stall of a memory server is no reason, and nor are the queues of a holder that answers.
                let has_slow_link = reports.iter().all(|report| self.is_distant(report))
                    && (now + report.link_delay > prompt_at + timeout
                        || !self.delegator.has_answered_since(holder, prompt_at));
                // A backlog from before the pauses is no reason for a revocation.
                let paused_time = find_paused_time(&first, &report).map(|it| it + report_age);
                let is_paused = paused_time > Some(timeout);
                if wait_time > Some(timeout) && (has_slow_link || is_paused) {
                    return Some((wait_time?, report));
                }
                // A write that waits for a lock is at no holder, and may have waited for other paused ones.
                if is_paused && self.worker.pending.has_write_older_than(timeout) {
                    return Some((paused_time?, report));
                }
            }
        }
        None
    }

    /// Returns the report of `holder`, if that has a series of pauses or a slow link.
    async fn read_delayed_report(&self, holder: LeaseId) -> Option<ProgressReport> {
        let report = self.session.read_progress_report(holder).await?;
        self.delegator.record_link_delay(holder, report.link_delay);
        (report.series.is_some() || self.has_slow_link(&report, 1)).then_some(report)
    }

    /// Returns whether the holder of `report` has a link on which it cannot finish its commits in time, whatever their
    /// size. A successor would have the bytes of a holder with full links, and its backlog too.
    fn is_distant(&self, report: &ProgressReport) -> bool {
        report.link_delay > MAX_HOLDER_DELAY
            && !report.has_full_links
            && self.has_slow_link(report, SLOW_FACTOR)
    }

    /// Returns whether the holder of `report` has a link that is `factor` times slower than any of this worker.
    fn has_slow_link(&self, report: &ProgressReport, factor: u32) -> bool {
        let delay = Delay { link: report.link_delay, ..Delay::default() };
        is_slower(delay, self.worker.delays.get_peak(), factor)
    }

    fn get_wait_timeout(&self) -> Duration {
        let takeover_time = self.fabric.get_round_trip() * TAKEOVER_ROUND_TRIPS;
        LOCK_RECOVERY_TIME.saturating_sub(takeover_time).clamp(MIN_WAIT_TIME, MAX_WAIT_TIME)
    }
}

/// Returns the duration of the series of pauses of a holder that has hardly run between its reports `first` and `last`.
fn find_paused_time(first: &ProgressReport, last: &ProgressReport) -> Option<Duration> {
    let (first, last) = first.series.zip(last.series)?;
    (last.count_steps_since(&first) < MIN_HOLDER_STEP_COUNT).then_some(last.duration)
}
