//! Decides which connections of one thread may start operations, and how many.
//!
//! All memory that the thread holds for clients is charged to one budget. While that budget or the
//! number of running operations is exhausted, connections wait in a queue, and their requests stay
//! in the sockets.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The commands that one connection may have pending.
pub(crate) const MAX_WINDOW: usize = 4096;
const MIN_WINDOW: usize = 16;
/// No connection starts an operation while this many are running.
const MAX_RUNNING_COUNT: usize = 16_384;
/// For this long after a client has abandoned a waiting command, the newest request is served first.
const NEWEST_FIRST_DURATION: Duration = Duration::from_millis(500);
/// For this long after a pause of the thread, its sockets may hold abandoned commands.
const PAUSE_RECOVERY_DURATION: Duration = Duration::from_secs(1);

/// The memory that is charged for one connection, or for all of them.
#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    /// Reserved for operations, or taken by their results. The pool's speed decides when it is freed.
    pub(crate) operation_bytes: usize,
    /// The capacity of buffers. The client decides when it is freed.
    pub(crate) buffer_bytes: usize,
}

impl Usage {
    #[inline]
    pub(crate) fn get_total(self) -> usize {
        self.operation_bytes + self.buffer_bytes
    }
}

/// What one connection may use in one turn.
#[derive(Clone, Copy)]
pub(crate) struct Grant {
    /// The operations that it may have pending. It is 0 if the connection must wait in the queue.
    pub(crate) window: usize,
    /// The total of its [`Usage`] at which it starts no further command.
    pub(crate) allowed_bytes: usize,
}

pub(crate) struct Admission {
    budget_bytes: usize,
    usage: Usage,
    pub(crate) running_count: usize,
    /// For each waiting connection, the start of its backlog and its index. Some may have stopped
    /// waiting. The order is that of their pushes, or that of the starts while the newest is first.
    queue: VecDeque<(Instant, usize)>,
    newest_first_until: Instant,
    pause_recovery_until: Instant,
}

impl Admission {
    pub(crate) fn new(budget_bytes: usize, now: Instant) -> Self {
        Self {
            budget_bytes,
            usage: Usage::default(),
            running_count: 0,
            queue: VecDeque::new(),
            newest_first_until: now,
            pause_recovery_until: now,
        }
    }

    pub(crate) fn get_used_bytes(&self) -> usize {
        self.usage.get_total()
    }

    #[inline]
    pub(crate) fn get_free_bytes(&self) -> usize {
        self.budget_bytes.saturating_sub(self.usage.get_total())
    }

    /// Returns whether the part of the budget that any connection may take is used up. The rest is
    /// divided equally, so clients that read no reply cannot block the others.
    pub(crate) fn is_memory_scarce(&self) -> bool {
        self.get_free_bytes() < self.budget_bytes / 4
    }

    /// Replaces `charged`, the usage of one connection, with `new`.
    #[inline]
    pub(crate) fn update_usage(&mut self, charged: &mut Usage, new: Usage) {
        let (total, old) = (&mut self.usage, std::mem::replace(charged, new));
        total.operation_bytes = total.operation_bytes - old.operation_bytes + new.operation_bytes;
        total.buffer_bytes = total.buffer_bytes - old.buffer_bytes + new.buffer_bytes;
    }

    /// Returns the grant of a connection with `charged`. It `is_dequeued` if its wait has just ended.
    pub(crate) fn create_grant(
        &self,
        charged: Usage,
        connection_count: usize,
        is_dequeued: bool,
        now: Instant,
    ) -> Grant {
        if !is_dequeued && (self.has_waiters() || self.is_exhausted()) {
            return Grant { window: 0, allowed_bytes: 0 };
        }
        let other_bytes = self.usage.get_total() - charged.get_total();
        let shared_bytes = (self.budget_bytes / 4 * 3).saturating_sub(other_bytes);
        let allowed_bytes = shared_bytes.max(self.budget_bytes / 4 / connection_count);
        if !self.has_waiters() || now < self.newest_first_until {
            return Grant { window: MAX_WINDOW, allowed_bytes };
        }
        // Equal shares let the whole queue advance in the time that the running operations take.
        let share_count = self.queue.len() + 1;
        Grant {
            window: (MAX_RUNNING_COUNT / share_count).clamp(MIN_WINDOW, MAX_WINDOW),
            allowed_bytes: allowed_bytes
                .min(charged.get_total() + self.budget_bytes / 2 / share_count),
        }
    }

    fn is_exhausted(&self) -> bool {
        self.running_count >= MAX_RUNNING_COUNT
            || self.usage.operation_bytes >= self.budget_bytes / 2
            || self.get_free_bytes() == 0
    }

    pub(crate) fn has_waiters(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Returns whether only incomplete commands and unsent replies exhaust the budget. One connection
    /// must then exceed it, or none of those commands could finish.
    pub(crate) fn is_deadlocked(&self) -> bool {
        self.has_waiters() && self.running_count == 0 && self.is_exhausted()
    }

    /// Queues the connection at `index`, whose backlog of commands began at `started_at`.
    pub(crate) fn push_waiter(&mut self, index: usize, started_at: Instant, now: Instant) {
        let mut position = self.queue.len();
        if now < self.newest_first_until {
            position = self.queue.partition_point(|&(other, _)| other <= started_at);
        }
        self.queue.insert(position, (started_at, index));
    }

    /// Returns the next connection to serve, if there is capacity.
    ///
    /// While clients give up and resend, the oldest request would be abandoned before its reply, and
    /// the resent ones would sustain the overload forever. So would equal shares of long pipelines.
    /// The newest one can still succeed.
    pub(crate) fn pop_waiter(&mut self, now: Instant) -> Option<usize> {
        let waiter = match (self.is_exhausted(), now < self.newest_first_until) {
            (true, _) => None,
            (false, true) => self.queue.pop_back(),
            (false, false) => self.queue.pop_front(),
        };
        waiter.map(|(_, index)| index)
    }

    pub(crate) fn retain_waiters(&mut self, mut is_waiting: impl FnMut(usize) -> bool) {
        self.queue.retain(|&(_, index)| is_waiting(index));
    }

    /// Returns whether to refuse the commands of a client that has closed its side of the connection.
    /// Only a send can tell whether it still reads, so they run as long as they delay nobody else.
    pub(crate) fn refuses_closed_client(&self, running_count: usize, now: Instant) -> bool {
        now < self.pause_recovery_until
            || (running_count == 0 && (self.has_waiters() || self.is_exhausted()))
    }

    pub(crate) fn record_abandonment(&mut self, now: Instant) {
        if now >= self.newest_first_until {
            self.queue.make_contiguous().sort_unstable();
        }
        self.newest_first_until = now + NEWEST_FIRST_DURATION;
    }

    pub(crate) fn record_pause(&mut self, now: Instant) {
        self.pause_recovery_until = now + PAUSE_RECOVERY_DURATION;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waiters_take_turns_until_a_client_gives_up_and_then_the_newest_backlog_runs_to_its_end() {
        let start = Instant::now();
        let get_time = |index| start + Duration::from_millis(index as u64);
        let (mut admission, now) = (Admission::new(1 << 20, start), get_time(10));
        [1, 2, 0].into_iter().for_each(|index| admission.push_waiter(index, get_time(index), now));
        let run_turn = |admission: &mut Admission| {
            let index = admission.pop_waiter(now).unwrap();
            admission.push_waiter(index, get_time(index), now);
            index
        };
        assert_eq!([0; 4].map(|_| run_turn(&mut admission)), [1, 2, 0, 1]);
        admission.record_abandonment(now);
        assert_eq!([0; 3].map(|_| run_turn(&mut admission)), [2, 2, 2]);
    }
}
