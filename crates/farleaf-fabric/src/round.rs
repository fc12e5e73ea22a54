//! Rounds: under load, the frames of all links leave together, after the previous ones have returned.
//!
//! A link has one frame in flight. If the links ran independently, each step of an operation would
//! first wait for the frame in flight on its next link, half a round trip on average. In rounds,
//! that link is always free, so more steps take place with fewer frames (journal/rounds.md).

use std::cell::Cell;
use std::time::Duration;

use crate::tasks::Notify;
use crate::time::Timestamp;

/// With fewer verbs in flight, most links are free anyway, and frames leave at once.
const MIN_BUSY_VERB_COUNT: u64 = 24;
/// A round stops waiting for a slow server after this many average round trips.
const MAX_WAIT_ROUND_TRIPS: u32 = 2;

/// The frames that were sent together last.
#[derive(Default)]
pub(crate) struct Round {
    number: Cell<u64>,
    /// Frames of this round without a reply.
    awaited_count: Cell<usize>,
    deadline: Cell<Timestamp>,
    /// Verbs in flight, of any round.
    verb_count: Cell<u64>,
    is_busy: Cell<bool>,
    /// A frame has joined this round since [`Round::update`].
    is_filling: Cell<bool>,
    is_holding: Cell<bool>,
    released: Notify,
}

impl Round {
    /// Decides whether frames wait, until the next call.
    pub(crate) fn update(&self, now: Timestamp) {
        self.is_filling.set(false);
        self.is_holding.set(self.get_deadline().is_some_and(|deadline| now < deadline));
        if !self.is_holding.get() {
            self.is_busy.set(false);
            self.released.notify_all();
        }
    }

    /// Returns when the next round starts at the latest, if it has to wait.
    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        (self.is_busy.get() && self.awaited_count.get() > 0).then(|| self.deadline.get())
    }

    #[inline]
    pub(crate) fn is_holding(&self) -> bool {
        self.is_holding.get()
    }

    pub(crate) async fn wait_for_release(&self) {
        self.released.wait_until(|| !self.is_holding()).await;
    }

    /// Counts a frame that is being sent, and returns the number of its round.
    pub(crate) fn add_frame(&self, verb_count: u64, now: Timestamp, round_trip: Duration) -> u64 {
        if !self.is_holding() && !self.is_filling.replace(true) {
            self.number.set(self.number.get() + 1);
            self.awaited_count.set(0);
            self.deadline.set(now + round_trip * MAX_WAIT_ROUND_TRIPS);
        }
        self.awaited_count.set(self.awaited_count.get() + 1);
        self.verb_count.set(self.verb_count.get() + verb_count);
        self.is_busy.set(self.is_busy.get() || self.verb_count.get() >= MIN_BUSY_VERB_COUNT);
        self.number.get()
    }

    /// Counts a frame of round `number` that has returned or failed.
    pub(crate) fn remove_frame(&self, number: u64, verb_count: u64) {
        self.verb_count.set(self.verb_count.get() - verb_count);
        self.awaited_count.set(self.awaited_count.get() - usize::from(number == self.number.get()));
    }
}
