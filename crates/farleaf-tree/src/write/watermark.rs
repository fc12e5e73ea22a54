//! The merge of the backlogs of many senders in the order of their keys.
//!
//! A sender has a *backlog* while further writes wait at it, for its window or for admission. Those would be late if
//! the tail passed them, and a late insert costs several times as much, so the backlog would grow. The leaves of a hot
//! range therefore commit only up to a *watermark*: the key at which the writes of too many such senders end. The senders
//! that are ahead get no answers meanwhile, and those that are behind catch up, also behind the tail
//! (journal/holder-backlog.md, journal/backlog-order.md).
//!
//! A write waits for a limited time, and not for senders that are far behind, since their own machines may be the cause.
//! But while a link is saturated, all senders share that cause, and the leaves that a sender ahead leaves sparse cost the
//! bytes that the others need. The merge is then *strict*: it has neither limit (journal/link-overloads.md).
//!
//! Senders without a backlog are up to one pace apart, since each sends at its own time. The writes above the last one
//! of any sender then miss one commit. They are the youngest, so the longest latency stays (journal/holder-cost.md).
//!
//! A new holder can apply no delegated write before it has an echo from its sender. The first senders would take the tail
//! past all the others, so it commits no write until nearly all have arrived and echoed (journal/tail-takeover.md).

use std::time::Duration;

use farleaf_fabric::{SeededBug, Timestamp};
use rustc_hash::FxHashSet;

use super::queues::LeafQueues;
use crate::admission::MIN_CONTENDING_WORKERS;
use crate::delegation::{MAX_DECLINE_TIME, Responder};
use crate::format::forecast::Forecast;
use crate::key::get_coordinate;
use crate::locks::{
    BacklogMerge, Guard, HotRange, LockTable, MergeLimits, NodeLockState, OUTLIER_DIVISOR,
};
use crate::operation::Operation;
use crate::write_order::WriteOrder;

/// A run without a forecast has a watermark from this many queued operations on, which fill about one leaf.
const MIN_QUEUE_LENGTH: usize = 128;
/// Unless a merge is strict, no write waits above its watermark for more than this share of the timeout, nor for a sender
/// that is that late.
const MAX_WAIT_SHARE: f32 = 0.4;
/// The queue takes this many writes of its own worker, plus as many as were recently below its watermark.
const MIN_LOCAL_COUNT: usize = 256;
/// They are withheld again if it has more than this many.
const MAX_LOCAL_COUNT: usize = 2048;
/// The last write of a sender without a backlog tells its position only if it has queued this many.
const MIN_SENDER_COUNT: usize = 8;
/// A new holder has enough senders once its queue fills this many adjacent leaves of the forecast to `MIN_FILL`.
const SAMPLE_LEAF_COUNT: usize = 3;
const MIN_FILL: f64 = 0.75;
/// It waits for them and their echoes for at most this long.
const MAX_ARRIVAL_TIME: Duration = Duration::from_millis(250);
/// In a new epoch, only a run of this speed waits at all.
const MIN_AWAITING_LEAVES_PER_SECOND: f32 = 1000.0;

/// The state of the queue of one leaf.
#[derive(Default)]
pub(super) struct Watermark {
    /// How many further writes of this worker the queue of a tail takes, while it waits for senders.
    local_room: Option<usize>,
    /// A decaying maximum of those that were below the watermark.
    local_count: usize,
    /// The operations with earlier stamps have been postponed by one commit already.
    postponed_tick: u64,
    /// The stamp at which a new holder has first asked for echoes.
    echo_stamp: Option<u64>,
}

impl Watermark {
    /// Removes and returns those of `operations` that must wait. They are the sorted queue of `guard`.
    #[inline]
    pub(super) fn take_later_operations(
        &mut self,
        (responder, locks, queues): (&Responder, &LockTable, &LeafQueues),
        guard: &Guard,
        operations: &mut Vec<Operation>,
    ) -> Vec<Operation> {
        // No sender catches up before a planned change, which a waiting write would delay until it is forced.
        if responder.is_draining.get() {
            self.local_room = None;
            return Vec::new();
        }
        let (state, now) = (guard.get_state(), responder.fabric.get_time());
        // The first insert of a holder takes the forecast of its predecessor out of the image.
        let inherited = guard.get_image().forecast.as_ref();
        if let Some(forecast) = inherited
            && self.await_senders((responder, &locks.order), state, forecast, operations)
        {
            self.local_room = Some(0);
            return operations.extract_if(.., |it| it.is_write()).collect();
        }
        let range = state.hot_range.borrow();
        let Some(range) = range.as_ref() else { return Vec::new() };
        let (is_tail, mut merge) = (range.tail == state.pointer, range.merge.borrow_mut());
        if is_tail {
            if !responder.has_any_backlog() || responder.fabric.has_bug(SeededBug("skip-watermark"))
            {
                *merge = None;
            } else if merge.is_none() && (inherited.is_some() || is_fast_run(range, operations)) {
                merge.insert(Box::default()).record_writes(operations, now);
            }
        }
        let Some((merge, position)) = merge.as_deref_mut().zip(state.get_position(now)) else {
            self.local_room = None;
            return self.take_newest_operations(&locks.order, state, operations);
        };
        let max_wait = update_merge((responder, locks), range, merge);
        let is_strict = now < merge.strict_until;
        let watermark = merge.get_watermark(now < position + max_wait && !is_strict);
        let count = watermark.map_or(operations.len(), |watermark| {
            operations.partition_point(|it| it.get_key() <= &watermark[..])
        });
        // A redirected write may have waited at the predecessor already.
        let must_wait = |it: &mut Operation| {
            it.is_write()
                && (it.get_stamp() >= merge.ticks[2 * usize::from(it.is_redirected())]
                    || (is_strict && merge.is_approaching(it.get_key())))
        };
        let mut later: Vec<_> = operations.extract_if(count.., must_wait).collect();
        if is_tail {
            let [earlier_count, later_count] = [&operations[..count], &later]
                .map(|operations| operations.iter().filter(|it| !it.is_remote()).count());
            self.local_count = earlier_count.max(self.local_count / 8 * 7);
            let window = MIN_LOCAL_COUNT + self.local_count;
            self.local_room = Some(window.saturating_sub(later_count));
            // The backlog with which this worker has taken the lock would otherwise reach the limit on its wait.
            if later_count > MAX_LOCAL_COUNT.max(4 * window) {
                let mut ranks = 0..;
                let is_excess =
                    |it: &mut Operation| !it.is_remote() && ranks.next() >= Some(window);
                queues.add_misrouted(later.extract_if(.., is_excess).collect(), None);
            }
        }
        later
    }

    /// Asks the senders of `operations` for the echoes that the new holder of `state` needs. Returns whether too many
    /// of those are missing, or too many of the senders of `forecast`.
    #[cold]
    fn await_senders(
        &mut self,
        (responder, order): (&Responder, &WriteOrder),
        state: &NodeLockState,
        forecast: &Forecast,
        operations: &[Operation],
    ) -> bool {
        let (mut slots, mut missing_count) = (FxHashSet::default(), 0);
        let writes = operations.iter().filter(|it| it.is_write() && it.get_slow_delay().is_none());
        for sender in writes.filter_map(|it| Some(&it.get_remote()?.sender)) {
            if slots.insert(sender.slot) && !state.history.get().precedes_echo(sender.echo.get()) {
                responder.request_echo(sender, *self.echo_stamp.get_or_insert(order.get_stamp()));
                missing_count += 1;
            }
        }
        if !slots.is_empty() {
            state.hot_range.borrow_mut().get_or_insert_with(|| HotRange::new(state.pointer));
        }
        let now = responder.fabric.get_time();
        let is_resuming = now < responder.resuming_until.get();
        // The writes of a new epoch have waited for long, and a slower holder has the time for late ones.
        if is_resuming && forecast.leaves_per_second < MIN_AWAITING_LEAVES_PER_SECOND {
            return false;
        }
        // The senders of a predecessor that has failed find the new holder one by one. Those of a new epoch know it.
        // After a handoff, a sender with a backlog arrives only once the predecessor has declined its window.
        let awaits_declines = state.was_handed_over.get() && responder.has_any_backlog();
        let deadline = state.locked_at.get() + MAX_ARRIVAL_TIME;
        let has_time = match awaits_declines {
            true => now < deadline + MAX_DECLINE_TIME,
            false => now < deadline && !responder.session.is_overdue(state.locked_at.get()),
        };
        let may_lack_senders = (!state.was_handed_over.get() || awaits_declines)
            && !is_resuming
            && responder.session.directory.get_live_count() >= MIN_CONTENDING_WORKERS;
        (missing_count > slots.len() / OUTLIER_DIVISOR
            || (may_lack_senders && is_sparse(forecast, operations)))
            && has_time
            && !responder.fabric.has_bug(SeededBug("commit-before-echoes"))
    }

    /// As [`Watermark::take_later_operations`] without a backlog: it removes the writes that are above the last one of
    /// any sender, unless they have missed a commit before.
    fn take_newest_operations(
        &mut self,
        order: &WriteOrder,
        state: &NodeLockState,
        operations: &mut Vec<Operation>,
    ) -> Vec<Operation> {
        let range = state.hot_range.borrow();
        let range = range.as_ref().filter(|range| range.tail == state.pointer);
        let leaf_length = range.and_then(|range| range.forecast_entry_count.get());
        let Some(leaf_length) = leaf_length.filter(|&length| operations.len() > length) else {
            return Vec::new();
        };
        // By the slot of a sender, the number of its operations, and that of all up to its last one.
        let (mut senders, mut min_count) = (Vec::new(), 0);
        for (end, operation) in (1..).zip(&*operations) {
            if let Some(slot) = operation.get_sender_slot().map(|it| it as usize) {
                senders.resize(senders.len().max(slot + 1), (0, 0));
                senders[slot] = (senders[slot].0 + 1, end);
            }
            if operation.get_stamp() < self.postponed_tick || !operation.is_write() {
                min_count = end;
            }
        }
        let ends = senders.into_iter().filter(|it| it.0 >= MIN_SENDER_COUNT).map(|it| it.1);
        let count = min_count.max(ends.min().unwrap_or(operations.len()));
        // So few would stay in the tail anyway.
        if count + leaf_length / 2 >= operations.len() {
            return Vec::new();
        }
        self.postponed_tick = order.advance_tick();
        operations.split_off(count)
    }

    /// Returns whether the queue takes a further write of this worker, and counts it if so. Without that window
    /// the worker would be ahead of all senders. `is_oldest` is `false` if earlier writes have been withheld.
    #[inline]
    pub(super) fn admit_local_write(&mut self, is_oldest: bool) -> bool {
        let Some(room) = &mut self.local_room else { return true };
        let is_admitted = is_oldest && *room > 0;
        *room -= usize::from(is_admitted);
        is_admitted
    }
}

/// Returns whether the tail of `range`, whose queue is `operations`, ends a run that could pass a backlog.
#[inline]
fn is_fast_run(range: &HotRange, operations: &[Operation]) -> bool {
    (range.forecast_entry_count.get().is_some() || operations.len() >= MIN_QUEUE_LENGTH)
        && range.meter.borrow().last_insert_at != Timestamp::default()
}

/// Returns whether the sorted `operations` span several leaves of `forecast`, and would leave all of those sparse.
fn is_sparse(forecast: &Forecast, operations: &[Operation]) -> bool {
    let count_leaves = |run: &[Operation]| {
        let get_position = |operation: &Operation| {
            forecast
                .get_position(get_coordinate(operation.get_key(), forecast.prefix_length.into()))
        };
        run.first().zip(run.last()).map_or(0.0, |(it, last)| get_position(last) - get_position(it))
    };
    let is_short = |run| count_leaves(run) <= SAMPLE_LEAF_COUNT as f64 / MIN_FILL;
    let sample_length = SAMPLE_LEAF_COUNT * usize::from(forecast.leaf_entry_count.max(1));
    !is_short(operations) && !operations.chunks_exact(sample_length).any(is_short)
}

/// Brings the `merge` of `range` up to date, and returns the longest wait of a write.
#[inline]
fn update_merge(
    (responder, locks): (&Responder, &LockTable),
    range: &HotRange,
    merge: &mut BacklogMerge,
) -> Duration {
    let (now, max_lag) =
        (responder.fabric.get_time(), responder.worker.options.timeout.mul_f32(MAX_WAIT_SHARE));
    let limits = MergeLimits { overdue_time: responder.session.get_overdue_time(), max_lag };
    if merge.update_watermarks(&range.lag.borrow(), limits, now) {
        // The senders will reach the tail, even if none has a write for it yet.
        locks.find_state(range.tail).inspect(|tail| locks.cache_lock(tail, Duration::ZERO));
        merge.take_sample(&locks.order, max_lag, now);
        if responder.has_saturated_link()
            && !responder.fabric.has_bug(SeededBug("skip-strict-merge"))
        {
            merge.strict_until = now + max_lag;
        }
    }
    max_lag
}
