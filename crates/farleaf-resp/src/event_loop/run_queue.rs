//! The connections that get a turn: now, after the next poll, or after a delay.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The reads that arrive together finish one memory server at a time. Their replies wait this long for each other,
/// because a send costs more than several lookups (journal/resp-cpu.md).
const MAX_REPLY_DELAY: Duration = Duration::from_millis(1);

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
    ready: VecDeque<usize>,
    after_poll: VecDeque<usize>,
    /// In the order of their times. Those that differ from `next_turns` are obsolete.
    delayed: VecDeque<(Instant, usize)>,
}

impl RunQueue {
    /// Makes room for a connection at `index`. It may get the turn of a closed one, which is harmless.
    pub(super) fn add_connection(&mut self, index: usize) {
        self.next_turns.resize(self.next_turns.len().max(index + 1), NextTurn::None);
    }

    #[inline]
    pub(super) fn push_now(&mut self, index: usize) {
        if std::mem::replace(&mut self.next_turns[index], NextTurn::Queued) != NextTurn::Queued {
            self.ready.push_back(index);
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
        if self.ready.is_empty() { self.delayed.front().map(|it| it.0) } else { Some(now) }
    }

    pub(super) fn awaits_poll(&self) -> bool {
        !self.after_poll.is_empty()
    }

    pub(super) fn record_poll(&mut self) {
        self.ready.append(&mut self.after_poll);
    }

    pub(super) fn get_ready_count(&self) -> usize {
        self.ready.len()
    }

    #[inline]
    pub(super) fn pop_ready(&mut self) -> Option<usize> {
        let index = self.ready.pop_front()?;
        self.next_turns[index] = NextTurn::None;
        Some(index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delayed_connection_gets_one_turn_at_its_first_deadline_or_when_it_is_pushed() {
        let (mut queue, start) = (RunQueue::default(), Instant::now());
        let (middle, end) = (start + MAX_REPLY_DELAY / 2, start + MAX_REPLY_DELAY);
        queue.add_connection(1);
        for (index, now) in [(0, start), (1, start), (1, middle)] {
            queue.push_delayed(index, now);
        }
        assert_eq!((queue.find_next_time(middle), queue.pop_ready()), (Some(end), None));
        queue.push_now(0);
        assert_eq!((queue.find_next_time(middle), queue.pop_ready()), (Some(middle), Some(0)));
        assert_eq!((queue.find_next_time(end), queue.pop_ready()), (Some(end), Some(1)));
        assert_eq!((queue.find_next_time(end), queue.pop_ready()), (None, None));
    }
}
