//! The 2 s bound on the locks of a holder whose pauses are each shorter than its lease.
//!
//! A paused holder cannot tell whether anybody else ran meanwhile, and cannot act during its next pause. So it only
//! reports its progress, and a worker that waits for it decides. Both count steps instead of time, and a pause of the
//! waiter or of the home of the holder stops the steps of the waiter. So a shared pause ends no lease.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU32;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{LeaseId, Timestamp};
use farleaf_pool::PauseReport;
use futures::future::join;

use super::Delegator;
use super::slowness::{MAX_HOLDER_DELAY, SLOW_FACTOR};
use crate::context::{Context, deref_to_context};
use crate::locks::LockTable;

/// A later timer is a pause. It is also the step of a waiter.
const MIN_PAUSE: Duration = Duration::from_millis(50);
/// The step of a holder.
const REPORT_INTERVAL: Duration = Duration::from_millis(20);
/// A series of pauses ends after this many successive steps without one.
const PUNCTUAL_STEP_COUNT: u32 = 10;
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
/// The interval at which a worker looks for holders that it waits for.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A holder is watched for this many checks after the last that found a wait for it.
const WATCHED_CHECK_COUNT: u32 = 5;

/// The side of the holder.
pub(crate) struct PauseReporter {
    context: Rc<Context>,
    locks: Rc<LockTable>,
    step_count: Cell<NonZeroU32>,
    is_reporting: Cell<bool>,
}

deref_to_context!(PauseReporter);

impl PauseReporter {
    pub(crate) fn new(context: Rc<Context>, locks: Rc<LockTable>) -> Rc<Self> {
        let step_count = Cell::new(NonZeroU32::MIN);
        Rc::new(Self { context, locks, step_count, is_reporting: Cell::new(false) })
    }

    /// Starts to report if `lateness`, the longest of the timers since the last call, is a pause.
    pub(super) fn record_lateness(self: &Rc<Self>, lateness: Duration) {
        if lateness > MIN_PAUSE && !self.is_reporting.replace(true) {
            self.spawner.spawn(self.clone().report_series(lateness));
        }
    }

    async fn report_series(self: Rc<Self>, mut step_time: Duration) {
        let (mut punctual_count, mut steps_since_long_pause) = (0, u32::MAX);
        let mut unlock_due_at = None;
        self.fabric.count_event("pause_reported");
        while punctual_count < PUNCTUAL_STEP_COUNT {
            let now = self.fabric.get_time();
            steps_since_long_pause = match step_time > MAX_HOLDER_DELAY {
                true => 0,
                false => steps_since_long_pause.saturating_add(1),
            };
            // Any other holder keeps its leaves on purpose, and answers between its pauses.
            let should_unlock = self.is_slow.get() || steps_since_long_pause < PUNCTUAL_STEP_COUNT;
            let paused_at = Timestamp(now.0.saturating_sub(step_time.as_nanos() as u64));
            unlock_due_at = unlock_due_at.or(Some(paused_at)).filter(|_| should_unlock);
            let lock_time = unlock_due_at.and_then(|due_at| {
                let leaves = self.locks.list_held_leaves();
                leaves.iter().map(|it| now - it.locked_at.get().max(due_at)).max()
            });
            self.step_count.update(|count| count.saturating_add(1));
            self.session.write_pause_report(Some(PauseReport {
                step_count: self.step_count.get(),
                lock_time: lock_time.unwrap_or_default(),
            }));
            self.fabric.sleep(REPORT_INTERVAL).await;
            step_time = self.fabric.get_time() - now;
            punctual_count = if step_time > MIN_PAUSE { 0 } else { punctual_count + 1 };
        }
        self.session.write_pause_report(None);
        self.is_reporting.set(false);
    }
}

/// The side of the waiter.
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
            self.session.sleep_coarsely(CHECK_INTERVAL).await;
            let mut holders = self.session.directory.take_blocking_holders();
            holders.extend(self.delegator.list_awaited_holders(CHECK_INTERVAL));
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
        if let Some(wait_time) = self.wait_until_overdue(holder).await {
            self.fabric.count_event("paused_holder_revoked");
            tracing::warn!(holder = holder.0, ?wait_time, "revoking the lease of a paused holder");
            self.session.directory.revoke_everywhere(holder).await;
        }
        self.watched.borrow_mut().remove(&holder);
    }

    /// Returns the age of the oldest lock, unanswered operation or waiting write of `holder`, once that exceeds the timeout while it
    /// hardly runs. Returns `None` if it runs normally, or nothing waits for it any more.
    async fn wait_until_overdue(&self, holder: LeaseId) -> Option<Duration> {
        let mut report = self.session.read_pause_report(holder).await?;
        let mut changed_at = self.fabric.get_time();
        let mut step_counts = VecDeque::from([report.step_count.get()]);
        let mut shortest_read_time = MAX_READ_TIME;
        while self.watched.borrow()[&holder] > 0 {
            let started_at = self.fabric.get_time();
            let read = async {
                (self.session.read_pause_report(holder).await, self.fabric.get_time() - started_at)
            };
            let ((next_report, read_time), ()) = join(read, self.fabric.sleep(MIN_PAUSE)).await;
            let now = self.fabric.get_time();
            shortest_read_time = read_time.min(shortest_read_time);
            // An overload or a pause of the home delays the step, and distance does not.
            let expected_time = shortest_read_time.max(MIN_PAUSE);
            let is_punctual = now - started_at <= expected_time + expected_time / SLOW_FACTOR;
            if std::mem::replace(&mut report, next_report?) != report {
                changed_at = now;
            }
            step_counts.extend(is_punctual.then_some(report.step_count.get()));
            if step_counts.len() > COMPARED_STEP_COUNT {
                let step_count = report.step_count.get().wrapping_sub(step_counts.pop_front()?);
                let lock_time = Some(report.lock_time).filter(|it| !it.is_zero());
                let wait_time = (lock_time.map(|it| it + (now - changed_at)))
                    .max(self.delegator.get_wait_time(holder))
                    .max(self.delegator.get_write_age(holder));
                if step_count < MIN_HOLDER_STEP_COUNT && wait_time > Some(self.get_wait_timeout()) {
                    return wait_time;
                }
            }
        }
        None
    }

    fn get_wait_timeout(&self) -> Duration {
        let takeover_time = self.fabric.get_round_trip() * TAKEOVER_ROUND_TRIPS;
        LOCK_RECOVERY_TIME.saturating_sub(takeover_time).clamp(MIN_WAIT_TIME, MAX_WAIT_TIME)
    }
}
