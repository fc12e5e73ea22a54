//! The single requests of one calling thread to one worker, and their outcomes.
//!
//! Requests and outcomes cross between the threads in vectors, so that an operation needs no
//! allocation and no cache line of its own on the other core. The worker wakes only one task for a
//! vector of outcomes. That task *relays* them: it stores each in its slot and wakes the other tasks,
//! from inside their executor, where a wake-up is far cheaper (journal/async-client.md).

use std::mem;
use std::ops::Deref;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use farleaf_fabric::{prefetch_ahead, prefetch_task};
use farleaf_tree::{Cause, Error, Request, Response, SlotTable};

/// The woken task may not poll its future soon, or ever. After this long the worker relays instead.
pub(super) const RELAY_TIMEOUT: Duration = Duration::from_millis(1);
/// The worker delivers fewer outcomes than this itself.
const MIN_RELAYED_COUNT: usize = 4;
/// Each atomic operation waits for the cache misses before it, so lines are fetched this many requests
/// or tasks ahead.
const PREFETCH_DISTANCE: usize = 8;

pub(super) type Outcome = Result<Response, Error>;
pub(super) type SlotIndex = u32;

#[derive(Default)]
#[repr(align(128))]
pub(super) struct Lane(Mutex<State>);

/// A waker can own a task with a [`Ticket`], so none is woken or dropped while this is locked.
#[derive(Default)]
struct State {
    slots: SlotTable<Slot>,
    requests: Vec<(SlotIndex, Request)>,
    /// Published by the worker, and not yet in their slots.
    outcomes: Vec<(SlotIndex, Outcome)>,
    /// When the first of `outcomes` was published.
    published_at: Option<Instant>,
    is_closed: bool,
    /// The slots of the writes whose tickets were dropped, since the worker took them.
    cancelled_indexes: Vec<SlotIndex>,
    /// Shared by the lanes of an inbox, and set after each addition to `cancelled_indexes`.
    has_cancellation: Arc<AtomicBool>,
}

enum Slot {
    Pending {
        waker: Option<Waker>,
        is_read_only: bool,
    },
    Finished(Outcome),
    /// Pending, and its ticket was dropped.
    Abandoned,
}

impl Slot {
    fn replace_waker(&mut self, new: Option<Waker>) -> Option<Waker> {
        match self {
            Self::Pending { waker, .. } => mem::replace(waker, new),
            _ => new,
        }
    }
}

/// Returns the error of a request whose worker has exited without an outcome for it.
pub(super) fn create_exit_error(is_read_only: bool) -> Error {
    if is_read_only {
        Error::NotApplied(Cause::Closed)
    } else {
        Error::OutcomeUnknown(Cause::Closed)
    }
}

impl Lane {
    pub(super) fn new(has_cancellation: Arc<AtomicBool>) -> Self {
        Self(Mutex::new(State { has_cancellation, ..State::default() }))
    }

    #[inline]
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Queues `request`, unless `max_count` are queued. Returns its slot, and whether it is the first.
    #[inline]
    pub(super) fn push_request(
        &self,
        request: Request,
        waker: Option<Waker>,
        max_count: usize,
    ) -> Result<(SlotIndex, bool), Error> {
        let mut state = self.lock_state();
        if state.is_closed || state.requests.len() >= max_count {
            let cause = if state.is_closed { Cause::Closed } else { Cause::Overloaded };
            return Err(Error::NotApplied(cause));
        }
        let slot = Slot::Pending { waker, is_read_only: request.is_read() };
        let index = state.slots.insert(slot);
        state.requests.push((index, request));
        // The worker has read this buffer last.
        prefetch_ahead(&state.requests[state.requests.len() - 1]);
        Ok((index, state.requests.len() == 1))
    }

    /// Exchanges the queued requests for the empty `requests`.
    pub(super) fn take_requests(&self, requests: &mut Vec<(SlotIndex, Request)>) {
        mem::swap(&mut self.lock_state().requests, requests);
    }

    /// Returns the slots of the writes to cancel, and removes those that are still queued. The
    /// worker must cancel them before it takes requests again, since their slots can be reused.
    pub(super) fn take_cancellations(&self) -> Vec<SlotIndex> {
        let State { slots, requests, cancelled_indexes, .. } = &mut *self.lock_state();
        if !cancelled_indexes.is_empty() {
            requests.retain(|&(index, _)| {
                let is_abandoned = matches!(slots[index], Slot::Abandoned);
                is_abandoned.then(|| slots.remove(index)).is_none()
            });
        }
        // A slot whose write has finished meanwhile may have a new request.
        cancelled_indexes.retain(|&index| matches!(slots.get(index), Some(Slot::Abandoned)));
        mem::take(cancelled_indexes)
    }

    /// Takes `outcomes`. Returns whether a task is to relay them, in which case the worker must call
    /// [`Lane::expire_relay`] later.
    pub(super) fn publish_outcomes(
        &self,
        outcomes: &mut Vec<(SlotIndex, Outcome)>,
        now: Instant,
    ) -> bool {
        let mut state = self.lock_state();
        if !state.outcomes.is_empty() {
            state.outcomes.append(outcomes);
            return true;
        }
        mem::swap(&mut state.outcomes, outcomes);
        let get_waker = |(index, _): &(SlotIndex, _)| match &state.slots[*index] {
            Slot::Pending { waker, .. } => waker.clone(),
            _ => None,
        };
        if state.outcomes.len() >= MIN_RELAYED_COUNT
            && let Some(waker) = state.outcomes.iter().find_map(get_waker)
        {
            state.published_at = Some(now);
            drop(state);
            waker.wake();
            return true;
        }
        relay_outcomes(state);
        false
    }

    /// Delivers the outcomes that no task has relayed in time. Returns whether others still wait.
    pub(super) fn expire_relay(&self, now: Instant) -> bool {
        let state = self.lock_state();
        match state.published_at {
            Some(published_at) if now - published_at < RELAY_TIMEOUT => return true,
            _ => relay_outcomes(state),
        }
        false
    }

    /// Refuses further requests.
    pub(super) fn close(&self) {
        self.lock_state().is_closed = true;
    }

    /// Delivers the published outcomes of a closed lane, and fails each request that has none.
    pub(super) fn fail_pending(&self) {
        relay_outcomes(self.lock_state());
        let mut state = self.lock_state();
        let State { slots, outcomes, .. } = &mut *state;
        outcomes.extend(slots.iter().filter_map(|(index, slot)| match slot {
            Slot::Pending { is_read_only, .. } => {
                Some((index, Err(create_exit_error(*is_read_only))))
            }
            _ => None,
        }));
        relay_outcomes(state);
    }
}

/// Stores the published outcomes in their slots, unlocks `state`, and wakes their tasks.
fn relay_outcomes(mut state: MutexGuard<'_, State>) {
    let State { slots, outcomes, published_at, .. } = &mut *state;
    let mut wakers = Vec::with_capacity(outcomes.len());
    *published_at = None;
    let mut remaining = outcomes.drain(..);
    while let Some((index, outcome)) = remaining.next() {
        if let Some((later, _)) = remaining.as_slice().get(PREFETCH_DISTANCE) {
            slots.prefetch_slot(*later);
        }
        match mem::replace(&mut slots[index], Slot::Finished(outcome)) {
            Slot::Pending { waker, .. } => wakers.extend(waker),
            _ => drop(slots.remove(index)),
        }
    }
    drop(remaining);
    drop(state);
    wakers.iter().take(PREFETCH_DISTANCE).for_each(prefetch_task);
    let mut wakers = wakers.into_iter();
    while let Some(waker) = wakers.next() {
        wakers.as_slice().get(PREFETCH_DISTANCE - 1).map(prefetch_task);
        waker.wake();
    }
}

/// The future outcome of a request in the lane that `L` points to. Dropping it cancels a
/// write.
pub(super) struct Ticket<L: Deref<Target = Lane>> {
    lane: L,
    /// `None` once the outcome was returned.
    index: Option<SlotIndex>,
}

impl<L: Deref<Target = Lane>> Ticket<L> {
    /// `index` must be a result of [`Lane::push_request`] on `lane`.
    #[inline]
    pub(super) fn new(lane: L, index: SlotIndex) -> Self {
        Self { lane, index: Some(index) }
    }
}

impl<L: Deref<Target = Lane> + Unpin> Future for Ticket<L> {
    type Output = Outcome;

    #[inline]
    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Outcome> {
        let index = self.index.expect("a finished future is not polled");
        let poll = poll_slot(&self.lane, index, context.waker());
        self.index = self.index.filter(|_| poll.is_pending());
        poll
    }
}

impl<L: Deref<Target = Lane>> Drop for Ticket<L> {
    #[inline]
    fn drop(&mut self) {
        if let Some(index) = self.index {
            abandon_slot(&self.lane, index);
        }
    }
}

fn poll_slot(lane: &Lane, index: SlotIndex, task_waker: &Waker) -> Poll<Outcome> {
    let mut state = lane.lock_state();
    if !state.outcomes.is_empty() {
        // Without its waker, this task does not wake itself.
        let own_waker = state.slots[index].replace_waker(None);
        relay_outcomes(state);
        drop(own_waker);
        state = lane.lock_state();
    }
    match &mut state.slots[index] {
        Slot::Pending { waker: Some(waker), .. } if waker.will_wake(task_waker) => Poll::Pending,
        slot @ Slot::Pending { .. } => {
            let old_waker = slot.replace_waker(Some(task_waker.clone()));
            drop(state);
            drop(old_waker);
            Poll::Pending
        }
        _ => match state.slots.remove(index) {
            Slot::Finished(outcome) => Poll::Ready(outcome),
            _ => unreachable!("a slot with a ticket is not abandoned"),
        },
    }
}

#[cold]
fn abandon_slot(lane: &Lane, index: SlotIndex) {
    let mut state = lane.lock_state();
    let slot = mem::replace(&mut state.slots[index], Slot::Abandoned);
    if matches!(slot, Slot::Finished(_)) {
        state.slots.remove(index);
    } else if matches!(slot, Slot::Pending { is_read_only: false, .. }) {
        // The worker reads the flag before its next step, and so needs no wake-up.
        state.cancelled_indexes.push(index);
        state.has_cancellation.store(true, Ordering::SeqCst);
    }
    // The task of this ticket may be the one that was woken to relay.
    relay_outcomes(state);
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::task::Wake;

    use farleaf_tree::{Bytes, KeyRange, Write};
    use futures::FutureExt;

    use super::*;

    #[derive(Default)]
    struct WakeCounter(AtomicUsize);

    impl Wake for WakeCounter {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Publishes `Deleted(index)` for 10 requests at `now`. Returns their tickets and their waker.
    fn publish_requests(lane: &Lane, now: Instant) -> (Vec<Ticket<&Lane>>, Arc<WakeCounter>) {
        let (counter, mut outcomes) = (Arc::new(WakeCounter::default()), Vec::new());
        let push_request = |position| {
            let waker = Some(counter.clone().into());
            let (index, _) = lane.push_request(Request::Get(Bytes::new()), waker, 10).unwrap();
            outcomes.push((index, Ok(Response::Deleted(position))));
            Ticket::new(lane, index)
        };
        let tickets = (0..10).map(push_request).collect();
        assert!(lane.publish_outcomes(&mut outcomes, now));
        assert_eq!(counter.0.load(Ordering::Relaxed), 1);
        (tickets, counter)
    }

    #[test]
    fn the_woken_task_relays_the_other_outcomes_when_it_polls_or_drops_its_future() {
        for is_polled in [true, false] {
            let lane = Lane::default();
            let (mut tickets, counter) = publish_requests(&lane, Instant::now());
            let first = Some(tickets.remove(0)).filter(|_| is_polled);
            assert_eq!(first.and_then(FutureExt::now_or_never).is_some(), is_polled);
            assert_eq!(counter.0.load(Ordering::Relaxed), 10);
            for (position, ticket) in (1..).zip(tickets) {
                assert_eq!(ticket.now_or_never(), Some(Ok(Response::Deleted(position))));
            }
            assert!(lane.lock_state().slots.len() == 0);
        }
    }

    #[test]
    fn the_worker_relays_after_the_timeout() {
        let (lane, now) = (Lane::default(), Instant::now());
        let (_tickets, counter) = publish_requests(&lane, now);
        assert!(lane.expire_relay(now + RELAY_TIMEOUT / 2));
        assert!(!lane.expire_relay(now + RELAY_TIMEOUT));
        assert_eq!(counter.0.load(Ordering::Relaxed), 11);
    }

    #[test]
    fn a_dropped_write_is_cancelled_and_the_next_request_in_its_slot_is_not() {
        let (lane, mut requests) = (Lane::default(), Vec::new());
        let push_write = || {
            let request = Request::Write(Write::for_delete(Bytes::new()));
            Ticket::new(&lane, lane.push_request(request, None, 10).unwrap().0)
        };
        let [finished, running] = [push_write(), push_write()];
        lane.take_requests(&mut Vec::new());
        drop((finished, running));
        lane.publish_outcomes(&mut vec![(0, Ok(Response::Loaded))], Instant::now());
        let (successor, queued) = (push_write(), push_write());
        assert_eq!(successor.index, Some(0));
        drop(queued);
        assert_eq!(lane.take_cancellations(), [1]);
        lane.take_requests(&mut requests);
        assert!(matches!(requests[..], [(0, _)]) && lane.lock_state().slots.len() == 2);
    }

    #[test]
    fn a_failed_worker_leaves_only_the_outcomes_of_writes_unknown() {
        let lane = Lane::default();
        let range = KeyRange { start: std::ops::Bound::Unbounded, end: std::ops::Bound::Unbounded };
        let tickets = [Request::Get(Bytes::new()), Request::DeleteRange(range)]
            .map(|request| Ticket::new(&lane, lane.push_request(request, None, 2).unwrap().0));
        lane.fail_pending();
        let expected = [Error::NotApplied(Cause::Closed), Error::OutcomeUnknown(Cause::Closed)];
        assert_eq!(tickets.map(FutureExt::now_or_never), expected.map(|error| Some(Err(error))));
    }
}
