//! The connections that get a turn: now, after the next poll, or after a delay.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The reads that arrive together finish one memory server at a time. Their replies wait this long for each other,
/// because a send costs more than several lookups (journal/resp-cpu.md).
const MAX_REPLY_DELAY: Duration = Duration::from_millis(1);

/// The queue in which a connection waits for its turn. Each queue has its own time between two polls of the worker.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TurnClass {
    Normal,
    /// Its last turn has ended at the limit on commands without an operation.
    Preempted,
    /// It has yet to complete its TLS handshake or its login.
    Unauthenticated,
}

/// When a connection gets its next turn.
#[derive(Clone, Copy, PartialEq, Eq)]
enum NextTurn {
    None,
    Queued,
    DelayedUntil(Instant),
}

#[derive(Default)]
pub(super) struct RunQueue {
    /// By the index of the connection.
    next_turns: Vec<NextTurn>,
    /// By the index of the connection.
    classes: Vec<TurnClass>,
    /// By the index of the connection, a time before all of its events that no turn has followed yet.
    event_times: Vec<Option<Instant>>,
    /// By [`TurnClass`].
    ready: [VecDeque<usize>; 3],
    after_poll: VecDeque<usize>,
    /// In the order of their times. Those that differ from `next_turns` are obsolete.
    delayed: VecDeque<(Instant, usize)>,
}

impl RunQueue {
    /// Makes room for a connection at `index`. It may get the turn of a closed one, which is harmless.
    pub(super) fn add_connection(&mut self, index: usize, class: TurnClass) {
        let length = self.next_turns.len().max(index + 1);
        self.next_turns.resize(length, NextTurn::None);
        self.classes.resize(length, class);
        self.event_times.resize(length, None);
        (self.classes[index], self.event_times[index]) = (class, None);
    }

    #[inline]
    pub(super) fn get_class(&self, index: usize) -> TurnClass {
        self.classes[index]
    }

    #[inline]
    pub(super) fn set_class(&mut self, index: usize, class: TurnClass) {
        self.classes[index] = class;
    }

    /// As [`RunQueue::push_now`], for an event of the socket that happened after `observed_at`.
    #[inline]
    pub(super) fn push_event(&mut self, index: usize, observed_at: Instant) {
        self.event_times[index].get_or_insert(observed_at);
        self.push_now(index);
    }

    /// Returns the time before which the connection has handled all of its events, if the event loop has done so before
    /// `observed_at`. Input that waits for a turn across several polls must not count as newer than it is.
    #[inline]
    pub(super) fn limit_observed_at(&self, index: usize, observed_at: Instant) -> Instant {
        self.event_times[index].unwrap_or(observed_at)
    }

    /// As [`RunQueue::limit_observed_at`], at the start of a turn.
    #[inline]
    pub(super) fn take_observed_at(&mut self, index: usize, observed_at: Instant) -> Instant {
        self.event_times[index].take().unwrap_or(observed_at)
    }

    #[inline]
    pub(super) fn push_now(&mut self, index: usize) {
        if std::mem::replace(&mut self.next_turns[index], NextTurn::Queued) != NextTurn::Queued {
            self.ready[self.classes[index] as usize].push_back(index);
        }
    }

    /// The next poll may sleep.
    pub(super) fn push_after_poll(&mut self, index: usize) {
        if std::mem::replace(&mut self.next_turns[index], NextTurn::Queued) != NextTurn::Queued {
            self.after_poll.push_back(index);
        }
    }

    /// Gives the connection a turn within [`MAX_REPLY_DELAY`].
    #[inline]
    pub(super) fn push_delayed(&mut self, index: usize, now: Instant) {
        if self.next_turns[index] == NextTurn::None {
            self.next_turns[index] = NextTurn::DelayedUntil(now + MAX_REPLY_DELAY);
            self.delayed.push_back((now + MAX_REPLY_DELAY, index));
        }
    }

    /// Returns the time of the next turn that no event has to cause.
    pub(super) fn find_next_time(&mut self, now: Instant) -> Option<Instant> {
        while let Some(&(time, index)) = self.delayed.front() {
            if self.next_turns[index] == NextTurn::DelayedUntil(time) {
                if now < time {
                    break;
                }
                self.push_now(index);
            }
            self.delayed.pop_front();
        }
        if self.ready.iter().all(VecDeque::is_empty) {
            self.delayed.front().map(|it| it.0)
        } else {
            Some(now)
        }
    }

    pub(super) fn awaits_poll(&self) -> bool {
        !self.after_poll.is_empty()
    }

    pub(super) fn record_poll(&mut self) {
        for index in self.after_poll.drain(..) {
            self.ready[self.classes[index] as usize].push_back(index);
        }
    }

    pub(super) fn get_ready_count(&self, class: TurnClass) -> usize {
        self.ready[class as usize].len()
    }

    #[inline]
    pub(super) fn pop_ready(&mut self, class: TurnClass) -> Option<usize> {
        let index = self.ready[class as usize].pop_front()?;
        self.next_turns[index] = NextTurn::None;
        Some(index)
    }
}

#[cfg(test)]
mod tests {
    use super::TurnClass::Normal;
    use super::*;

    #[test]
    fn a_delayed_connection_gets_one_turn_at_its_first_deadline_or_when_it_is_pushed() {
        let (mut queue, start) = (RunQueue::default(), Instant::now());
        let (middle, end) = (start + MAX_REPLY_DELAY / 2, start + MAX_REPLY_DELAY);
        queue.add_connection(1, Normal);
        for (index, now) in [(0, start), (1, start), (1, middle)] {
            queue.push_delayed(index, now);
        }
        assert_eq!((queue.find_next_time(middle), queue.pop_ready(Normal)), (Some(end), None));
        queue.push_now(0);
        assert_eq!(
            (queue.find_next_time(middle), queue.pop_ready(Normal)),
            (Some(middle), Some(0))
        );
        assert_eq!((queue.find_next_time(end), queue.pop_ready(Normal)), (Some(end), Some(1)));
        assert_eq!((queue.find_next_time(end), queue.pop_ready(Normal)), (None, None));
    }

    #[test]
    fn a_turn_counts_its_input_as_old_as_the_first_event_that_has_waited_for_it() {
        let (mut queue, start) = (RunQueue::default(), Instant::now());
        let [second_poll, third_poll] = [1, 2].map(|it| start + Duration::from_secs(it));
        queue.add_connection(0, Normal);
        queue.push_event(0, start);
        queue.push_event(0, second_poll);
        assert_eq!(queue.limit_observed_at(0, third_poll), start);
        assert_eq!([0; 2].map(|_| queue.take_observed_at(0, third_poll)), [start, third_poll]);
    }
}
