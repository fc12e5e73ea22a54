//! The merge of the backlogs of many senders in the order of their keys.
//!
//! A sender has a *backlog* while further writes wait at it, for its window or for admission. Those would be late if
//! the tail passed them, and a late insert costs several times as much, so the backlog would grow. A tail therefore
//! commits its queue only up to a *watermark*: the key at which the writes of too many such senders end. The senders
//! that are ahead get no answers meanwhile, and those that are behind catch up (journal/holder-backlog.md).
//!
//! Senders without a backlog are up to one pace apart, since each sends at its own time. The writes above the last one
//! of any sender then miss one commit. They are the youngest, so the longest latency stays (journal/holder-cost.md).
//!
//! A new holder can apply no delegated write before it has an echo from its sender. The first senders to echo would take
//! the tail past all the others, so it commits no write until nearly all have echoed (journal/tail-takeover.md).

use std::time::Duration;

use farleaf_fabric::{SeededBug, Timestamp};
use rustc_hash::FxHashSet;

use crate::delegation::Responder;
use crate::locks::{Guard, HotRange, NodeLockState};
use crate::operation::Operation;
use crate::write_order::WriteOrder;

/// A run without a forecast has a watermark from this many queued operations on, which fill about one leaf.
const MIN_QUEUE_LENGTH: usize = 128;
/// The tail passes one in this many senders, and at least one. They may have slow links or machines.
const OUTLIER_DIVISOR: usize = 8;
/// No write waits above a watermark for more than this share of the timeout, nor for a sender that is that late.
const MAX_WAIT_SHARE: f32 = 0.4;
/// The queue takes this many writes of its own worker, plus as many as were below its last watermark.
const MIN_LOCAL_COUNT: usize = 256;
/// The last write of a sender without a backlog tells its position only if it has queued this many.
const MIN_SENDER_COUNT: usize = 8;

/// The state of the queue of one tail.
#[derive(Default)]
pub(super) struct Watermark {
    /// Since when the whole queue has been above the watermark.
    waiting_since: Option<Timestamp>,
    /// The ticks at the last two samples, which are half of the longest wait apart, and the time of the later.
    ticks: [u64; 2],
    sampled_at: Option<Timestamp>,
    /// How many further writes of this worker the queue takes, while it has a watermark.
    local_room: Option<usize>,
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
        (responder, order): (&Responder, &WriteOrder),
        guard: &Guard,
        operations: &mut Vec<Operation>,
    ) -> Vec<Operation> {
        let state = guard.get_state();
        // The first insert of a holder takes the forecast of its predecessor out of the image.
        let is_inherited = guard.get_image().forecast.is_some();
        if is_inherited && self.request_echoes((responder, order), state, operations) {
            return operations.extract_if(.., |it| it.is_write()).collect();
        }
        let range = state.hot_range.borrow();
        let Some(range) = range.as_ref().filter(|range| {
            range.tail == state.pointer
                && (is_inherited || is_fast_run(range, operations))
                && responder.has_any_backlog()
                && !responder.fabric.has_bug(SeededBug("skip-watermark"))
        }) else {
            *self = Self { postponed_tick: self.postponed_tick, ..Self::default() };
            return self.take_newest_operations(order, state, operations);
        };
        let (now, max_wait) =
            (responder.fabric.get_time(), responder.worker.options.timeout.mul_f32(MAX_WAIT_SHARE));
        if self.sampled_at.is_none_or(|time| now >= time + max_wait / 2) {
            (self.ticks, self.sampled_at) = ([self.ticks[1], order.advance_tick()], Some(now));
        }
        let count = self.count_earlier_operations(responder, range, operations, max_wait);
        let must_wait = |it: &mut Operation| it.is_write() && it.get_stamp() >= self.ticks[0];
        let later: Vec<_> = operations.extract_if(count.., must_wait).collect();
        let [earlier_count, later_count] = [&operations[..count], &later]
            .map(|operations| operations.iter().filter(|it| !it.is_remote()).count());
        self.local_room = Some((MIN_LOCAL_COUNT + earlier_count).saturating_sub(later_count));
        later
    }

    /// Asks the senders of `operations` for the echoes that the new holder of `state` needs. Returns whether too many
    /// of those are missing.
    #[cold]
    fn request_echoes(
        &mut self,
        (responder, order): (&Responder, &WriteOrder),
        state: &NodeLockState,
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
        missing_count > slots.len() / OUTLIER_DIVISOR
            && !responder.session.is_overdue(state.locked_at.get())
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
            if let Some(slot) = operation.get_remote().map(|it| it.sender.slot as usize) {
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

    /// Returns how many of `operations` are below the watermark of `range`.
    fn count_earlier_operations(
        &mut self,
        responder: &Responder,
        range: &HotRange,
        operations: &[Operation],
        max_wait: Duration,
    ) -> usize {
        // For each sender with a backlog, the number of operations up to its last one. They descend.
        let (mut ends, mut queued_slots) = (Vec::new(), FxHashSet::default());
        for (index, operation) in operations.iter().enumerate().rev() {
            if let Some(remote) = operation.get_remote()
                && remote.sender.has_backlog.get()
                && queued_slots.insert(remote.sender.slot)
            {
                ends.push(index + 1);
            }
        }
        let now = responder.fabric.get_time();
        let waiting_since = self.waiting_since.take().unwrap_or(now);
        // The next writes of an absent sender are on their way, or go to the leaves behind the tail.
        let (mut sender_count, mut absent_count, mut awaited_count) = (0, 0, 0);
        for (slot, writer) in range.lag.borrow().list_senders(now) {
            sender_count += 1;
            if responder.has_backlog(slot)
                && !queued_slots.contains(&slot)
                && now < writer.position + max_wait
            {
                let is_overdue = responder.session.is_overdue(writer.written_at.max(waiting_since));
                absent_count += 1;
                awaited_count += usize::from(!is_overdue);
            }
        }
        let outlier_count = (sender_count / OUTLIER_DIVISOR).max(1);
        if awaited_count > outlier_count {
            self.waiting_since = Some(waiting_since);
            return 0;
        }
        let passed_count = outlier_count.checked_sub(absent_count);
        passed_count.and_then(|count| ends.into_iter().nth_back(count)).unwrap_or(operations.len())
    }

    /// Returns whether the queue merges backlogs. Its next commit then waits for writes that follow the answers.
    #[inline]
    pub(super) fn is_active(&self) -> bool {
        self.local_room.is_some()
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
