//! The running operations of a thread by their type, and the connections that wait to start one.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use farleaf::Request;

/// For this long after a client has abandoned a waiting command, the newest request is served first.
const NEWEST_FIRST_DURATION: Duration = Duration::from_millis(500);

/// A limit on running operations, and the queue of the connections that wait for it. All operations
/// wait for the limit on reads, which no other worker can stall.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lane {
    Read,
    Write,
    Delete,
    /// Transactions that only read. Each reserves the largest value for all of its keys, and can wait for a snapshot.
    ReadBatch,
    /// Counts of ranges. Each can run for longer than a timeout.
    Count,
}

impl Lane {
    #[inline]
    pub(crate) fn for_request(request: &Request) -> Self {
        match request.is_read() {
            true if matches!(request, Request::Batch(_)) => Self::ReadBatch,
            true if matches!(request, Request::Count { .. }) => Self::Count,
            true => Self::Read,
            false if request.is_delete() => Self::Delete,
            false => Self::Write,
        }
    }
}

pub(crate) const LANES: [Lane; 5] =
    [Lane::Read, Lane::Write, Lane::Delete, Lane::ReadBatch, Lane::Count];

/// The running operations of one connection or of all, indexed by [`Lane`].
#[derive(Default)]
pub(crate) struct RunningOperations {
    pub(crate) counts: [usize; LANES.len()],
    pub(crate) reserved_bytes: [usize; LANES.len()],
}

impl RunningOperations {
    #[inline]
    pub(super) fn add_operation(&mut self, lane: Lane, reserved_bytes: usize) {
        self.counts[lane as usize] += 1;
        self.reserved_bytes[lane as usize] += reserved_bytes;
    }

    #[inline]
    pub(super) fn remove_operation(&mut self, lane: Lane, reserved_bytes: usize) {
        self.counts[lane as usize] -= 1;
        self.reserved_bytes[lane as usize] -= reserved_bytes;
    }

    /// Removes the operations of `part`, which are all among these.
    pub(super) fn remove_all(&mut self, part: &Self) {
        for index in 0..LANES.len() {
            self.counts[index] -= part.counts[index];
            self.reserved_bytes[index] -= part.reserved_bytes[index];
        }
    }

    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.counts == [0; LANES.len()]
    }
}

/// The waiting connections of each lane. They take turns, unless clients give up.
///
/// While clients give up and resend, the oldest request would be abandoned before its reply, and the resent ones
/// would sustain the overload forever. So would equal shares of long pipelines. The newest one can still succeed.
pub(super) struct WaitQueues {
    /// By [`Lane`], for each waiting connection, the start of its backlog and its index. Some may have stopped
    /// waiting. The order is that of their pushes, or that of the starts while the newest is first.
    queues: [VecDeque<(Instant, usize)>; LANES.len()],
    newest_first_until: Instant,
}

impl WaitQueues {
    pub(super) fn new(now: Instant) -> Self {
        Self { queues: Default::default(), newest_first_until: now }
    }

    #[inline]
    pub(super) fn get_length(&self, lane: Lane) -> usize {
        self.queues[lane as usize].len()
    }

    #[inline]
    pub(super) fn is_newest_first(&self, now: Instant) -> bool {
        now < self.newest_first_until
    }

    /// Queues the connection at `index` in `lane`. Its backlog of commands began at `started_at`.
    pub(super) fn push_waiter(
        &mut self,
        lane: Lane,
        index: usize,
        started_at: Instant,
        now: Instant,
    ) {
        let position = match self.is_newest_first(now) {
            true => self.queues[lane as usize].partition_point(|&(other, _)| other <= started_at),
            false => self.get_length(lane),
        };
        self.queues[lane as usize].insert(position, (started_at, index));
    }

    pub(super) fn pop_waiter(&mut self, lane: Lane, now: Instant) -> Option<usize> {
        let (is_newest_first, queue) = (self.is_newest_first(now), &mut self.queues[lane as usize]);
        let waiter = if is_newest_first { queue.pop_back() } else { queue.pop_front() };
        waiter.map(|(_, index)| index)
    }

    pub(super) fn retain_waiters(&mut self, mut is_waiting: impl FnMut(Lane, usize) -> bool) {
        for lane in LANES {
            self.queues[lane as usize].retain(|&(_, index)| is_waiting(lane, index));
        }
    }

    pub(super) fn record_abandonment(&mut self, now: Instant) {
        if !self.is_newest_first(now) {
            self.queues.iter_mut().for_each(|queue| queue.make_contiguous().sort_unstable());
        }
        self.newest_first_until = now + NEWEST_FIRST_DURATION;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waiters_take_turns_until_a_client_gives_up_and_then_the_newest_backlog_runs_to_its_end() {
        let start = Instant::now();
        let get_time = |index| start + Duration::from_millis(index as u64);
        let (mut queues, now) = (WaitQueues::new(start), get_time(10));
        for index in [1, 2, 0] {
            queues.push_waiter(Lane::Read, index, get_time(index), now);
        }
        let run_turn = |queues: &mut WaitQueues| {
            let index = queues.pop_waiter(Lane::Read, now).unwrap();
            queues.push_waiter(Lane::Read, index, get_time(index), now);
            index
        };
        assert_eq!([0; 4].map(|_| run_turn(&mut queues)), [1, 2, 0, 1]);
        queues.record_abandonment(now);
        assert_eq!([0; 3].map(|_| run_turn(&mut queues)), [2, 2, 2]);
    }
}
