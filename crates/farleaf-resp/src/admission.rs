//! Decides which connections of one thread may start operations, and how many.
//!
//! All memory that the thread holds for clients is charged to one budget. While that budget or the
//! number of running operations is exhausted, connections wait in a queue, and their requests stay
//! in the sockets. Writes have a limit and a queue of their own, so that stalled ones block no read.
//! So have deletes, which must go on while a full pool refuses inserts.
//!
//! A reply to `MGET` can exceed any share, and stays for as long as its client takes to read it. One
//! connection at a time has the exemption, which keeps such a reply outside of the budget. The oldest
//! command that waits for it gets it next, and gets the shared memory that becomes free meanwhile.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use farleaf::Request;

use crate::replies::MAX_MULTI_GET_BYTES;

/// The commands that one connection may have pending.
pub(crate) const MAX_WINDOW: usize = 4096;
const MIN_WINDOW: usize = 16;
/// No connection starts an operation of a lane while this many are running in it.
const MAX_RUNNING_COUNT: usize = 16_384;
/// The memory beyond the budget: the largest reply, and the frames and values of the reads in flight.
const MAX_EXCESS_BYTES: usize = MAX_MULTI_GET_BYTES + (32 << 20);
/// For this long after a client has abandoned a waiting command, the newest request is served first.
const NEWEST_FIRST_DURATION: Duration = Duration::from_millis(500);

/// A limit on running operations, and the queue of the connections that wait for it. All operations
/// wait for the limit on reads, which no other worker can stall.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lane {
    Read,
    Write,
    Delete,
}

impl Lane {
    #[inline]
    pub(crate) fn for_request(request: &Request) -> Self {
        match request.is_read() {
            true => Self::Read,
            false if request.is_delete() => Self::Delete,
            false => Self::Write,
        }
    }
}

pub(crate) const LANES: [Lane; 3] = [Lane::Read, Lane::Write, Lane::Delete];

/// The running operations of one connection or of all, indexed by [`Lane`].
#[derive(Default)]
pub(crate) struct RunningOperations {
    pub(crate) counts: [usize; LANES.len()],
    pub(crate) reserved_bytes: [usize; LANES.len()],
}

impl RunningOperations {
    #[inline]
    pub(crate) fn add_operation(&mut self, lane: Lane, reserved_bytes: usize) {
        self.counts[lane as usize] += 1;
        self.reserved_bytes[lane as usize] += reserved_bytes;
    }

    #[inline]
    pub(crate) fn remove_operation(&mut self, lane: Lane, reserved_bytes: usize) {
        self.counts[lane as usize] -= 1;
        self.reserved_bytes[lane as usize] -= reserved_bytes;
    }

    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.counts == [0; LANES.len()]
    }
}

/// What one connection may use in one turn.
#[derive(Clone, Copy)]
pub(crate) struct Grant {
    /// The operations that it may have pending. It is 0 if the connection must wait in the queue.
    pub(crate) window: usize,
    /// By [`Lane`], whether it may start such operations.
    pub(crate) is_admitted: [bool; LANES.len()],
    /// The memory of the connection at which it starts no further command.
    pub(crate) allowed_bytes: usize,
    /// Whether an incomplete reply may grow beyond that.
    pub(crate) is_exempt: bool,
}

pub(crate) struct Admission {
    budget_bytes: usize,
    used_bytes: usize,
    /// The connection with the exemption, and its part of `used_bytes` that is outside of the budget.
    exempt_index: Option<usize>,
    exempt_bytes: usize,
    /// For each connection that waits for the exemption, the start of its timeout and its index.
    exemption_waiters: BTreeSet<(Instant, usize)>,
    /// Whether the exemption was refused since the last maintenance.
    pub(crate) is_exemption_awaited: bool,
    pub(crate) running: RunningOperations,
    /// By [`Lane`], for each waiting connection, the start of its backlog and its index. Some may have stopped
    /// waiting. The order is that of their pushes, or that of the starts while the newest is first.
    queues: [VecDeque<(Instant, usize)>; LANES.len()],
    newest_first_until: Instant,
}

impl Admission {
    /// The budget leaves room in `max_bytes` for the one command that may exceed it.
    pub(crate) fn new(max_bytes: usize, now: Instant) -> Self {
        Self {
            budget_bytes: max_bytes - MAX_EXCESS_BYTES.min(max_bytes / 8 * 3),
            used_bytes: 0,
            exempt_index: None,
            exempt_bytes: 0,
            exemption_waiters: BTreeSet::new(),
            is_exemption_awaited: false,
            running: RunningOperations::default(),
            queues: Default::default(),
            newest_first_until: now,
        }
    }

    pub(crate) fn get_used_bytes(&self) -> usize {
        self.used_bytes
    }

    #[inline]
    pub(crate) fn get_free_bytes(&self) -> usize {
        (self.budget_bytes + self.exempt_bytes).saturating_sub(self.used_bytes)
    }

    /// Returns the free memory in the part of the budget that any connection may take.
    #[inline]
    pub(crate) fn get_shared_bytes(&self) -> usize {
        self.get_free_bytes().saturating_sub(self.budget_bytes / 4)
    }

    /// Returns whether the part of the budget that any connection may take is used up. The rest is
    /// divided equally, so clients that read no reply cannot block the others.
    pub(crate) fn is_memory_scarce(&self) -> bool {
        self.get_free_bytes() < self.budget_bytes / 4
    }

    /// Replaces `charged_bytes`, the memory of one connection, with `new_bytes`.
    #[inline]
    pub(crate) fn update_usage(&mut self, charged_bytes: &mut usize, new_bytes: usize) {
        self.used_bytes = self.used_bytes - std::mem::replace(charged_bytes, new_bytes) + new_bytes;
    }

    /// Gives the exemption to the connection at `index`, whose timeout began at `started_at`, and returns
    /// `true`. If another one has it or an older one waits, it queues the connection instead.
    pub(crate) fn request_exemption(&mut self, index: usize, started_at: Instant) -> bool {
        if self.exempt_index.is_none() && !self.has_older_exemption_waiter(index, started_at) {
            self.exempt_index = Some(index);
            return true;
        }
        self.exemption_waiters.insert((started_at, index));
        self.is_exemption_awaited = true;
        false
    }

    #[inline]
    fn has_older_exemption_waiter(&self, index: usize, started_at: Instant) -> bool {
        self.exemption_waiters.first().is_some_and(|&oldest| oldest < (started_at, index))
    }

    /// Removes the connection that [`Admission::request_exemption`] has queued with these arguments.
    pub(crate) fn remove_exemption_waiter(&mut self, index: usize, started_at: Instant) {
        self.exemption_waiters.remove(&(started_at, index));
    }

    /// Returns whether a connection would get the exemption in its next turn.
    #[inline]
    pub(crate) fn can_pass_exemption(&self) -> bool {
        self.exempt_index.is_none() && !self.exemption_waiters.is_empty()
    }

    /// If the connection at `index` has the exemption, applies it to `reply_bytes`, or ends it at 0.
    #[inline]
    pub(crate) fn update_exemption(&mut self, index: usize, reply_bytes: usize) {
        if self.exempt_index == Some(index) {
            self.exempt_index = (reply_bytes > 0).then_some(index);
            self.exempt_bytes = reply_bytes.min(MAX_MULTI_GET_BYTES);
        }
    }

    /// Returns the grant of the connection at `index`, whose timeout began at `started_at` and which has
    /// `charged_bytes`. If its wait has just ended, that was in `dequeued_lane`.
    pub(crate) fn create_grant(
        &self,
        index: usize,
        started_at: Instant,
        charged_bytes: usize,
        connection_count: usize,
        dequeued_lane: Option<Lane>,
        now: Instant,
    ) -> Grant {
        let get_waiter_count = |lane| self.queues[lane as usize].len();
        let must_wait = |lane| get_waiter_count(lane) > 0 || self.is_exhausted(lane);
        if dequeued_lane.is_none() && must_wait(Lane::Read) {
            let is_admitted = [false; LANES.len()];
            return Grant { window: 0, is_admitted, allowed_bytes: 0, is_exempt: false };
        }
        let is_admitted = LANES.map(|lane| match dequeued_lane {
            Some(_) => lane == Lane::Read || self.running.is_empty() || !self.is_exhausted(lane),
            None => !must_wait(lane),
        });
        let has_exemption = self.exempt_index == Some(index);
        // Without free memory, only the connection that ends a deadlock gets here.
        let is_exempt = has_exemption || self.get_free_bytes() == 0;
        let exempt_bytes = if has_exemption { 0 } else { self.exempt_bytes };
        let available_bytes =
            (self.budget_bytes + exempt_bytes + charged_bytes).saturating_sub(self.used_bytes);
        // Shares of the whole reserve would add up to more than it, if connections arrive one by one.
        let reserve_bytes = available_bytes.min(self.budget_bytes / 4);
        let must_yield = !has_exemption && self.has_older_exemption_waiter(index, started_at);
        let shared_bytes = if must_yield { 0 } else { available_bytes - reserve_bytes };
        let allowed_bytes = shared_bytes.max(reserve_bytes / connection_count);
        let share_count = dequeued_lane.map_or(0, get_waiter_count) + 1;
        if share_count == 1 || now < self.newest_first_until {
            return Grant { window: MAX_WINDOW, is_admitted, allowed_bytes, is_exempt };
        }
        // Equal shares let the whole queue advance in the time that the running operations take.
        Grant {
            window: (MAX_RUNNING_COUNT / share_count).clamp(MIN_WINDOW, MAX_WINDOW),
            is_admitted,
            allowed_bytes: allowed_bytes.min(charged_bytes + self.budget_bytes / 2 / share_count),
            is_exempt,
        }
    }

    /// Operations that wait for others of their connection, and results that wait for an earlier reply,
    /// do not count here. A range delete can hold them for any time, so they are limited as buffers are.
    fn is_exhausted(&self, lane: Lane) -> bool {
        // Stalled writes and deletes together must leave memory for reads.
        let max_bytes = self.budget_bytes / if lane == Lane::Delete { 8 } else { 2 };
        self.running.counts[lane as usize] >= MAX_RUNNING_COUNT
            || self.running.reserved_bytes[lane as usize] >= max_bytes
            || self.get_free_bytes() == 0
    }

    pub(crate) fn has_waiters(&self) -> bool {
        self.queues.iter().any(|queue| !queue.is_empty())
    }

    /// Returns whether only incomplete commands and unsent replies exhaust the budget. One connection
    /// must then exceed it, or none of those commands could finish.
    pub(crate) fn is_deadlocked(&self) -> bool {
        self.has_waiters() && self.running.is_empty() && self.get_free_bytes() == 0
    }

    /// Queues the connection at `index` in `lane`. Its backlog of commands began at `started_at`.
    pub(crate) fn push_waiter(
        &mut self,
        lane: Lane,
        index: usize,
        started_at: Instant,
        now: Instant,
    ) {
        let queue = &mut self.queues[lane as usize];
        let mut position = queue.len();
        if now < self.newest_first_until {
            position = queue.partition_point(|&(other, _)| other <= started_at);
        }
        queue.insert(position, (started_at, index));
    }

    /// Returns the next connection to serve and its lane, if there is capacity.
    ///
    /// While clients give up and resend, the oldest request would be abandoned before its reply, and
    /// the resent ones would sustain the overload forever. So would equal shares of long pipelines.
    /// The newest one can still succeed.
    pub(crate) fn pop_waiter(&mut self, now: Instant) -> Option<(Lane, usize)> {
        let can_serve = |&lane: &Lane| {
            !self.queues[lane as usize].is_empty()
                && !self.is_exhausted(lane)
                && !self.is_exhausted(Lane::Read)
        };
        let lane = LANES.into_iter().rfind(can_serve)?;
        let queue = &mut self.queues[lane as usize];
        let waiter =
            if now < self.newest_first_until { queue.pop_back() } else { queue.pop_front() };
        waiter.map(|(_, index)| (lane, index))
    }

    pub(crate) fn retain_waiters(&mut self, mut is_waiting: impl FnMut(Lane, usize) -> bool) {
        for lane in LANES {
            self.queues[lane as usize].retain(|&(_, index)| is_waiting(lane, index));
        }
    }

    pub(crate) fn record_abandonment(&mut self, now: Instant) {
        if now >= self.newest_first_until {
            self.queues.iter_mut().for_each(|queue| queue.make_contiguous().sort_unstable());
        }
        self.newest_first_until = now + NEWEST_FIRST_DURATION;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_exemption_goes_to_the_oldest_command_whichever_asks_first() {
        let start = Instant::now();
        let get_time = |index| start + Duration::from_millis(index as u64);
        let mut admission = Admission::new(1 << 20, start);
        let request_exemption = |admission: &mut Admission, index| {
            admission.remove_exemption_waiter(index, get_time(index));
            admission.request_exemption(index, get_time(index))
        };
        let mut waiters = vec![3, 2, 0, 1];
        for expected in [3, 0, 1, 2] {
            let holders = waiters.extract_if(.., |it| request_exemption(&mut admission, *it));
            assert_eq!(holders.collect::<Vec<_>>(), [expected]);
            admission.update_exemption(expected, 0);
        }
    }

    #[test]
    fn deletes_are_admitted_while_other_writes_wait() {
        let now = Instant::now();
        let mut admission = Admission::new(1 << 20, now);
        (0..MAX_RUNNING_COUNT).for_each(|_| admission.running.add_operation(Lane::Write, 0));
        admission.push_waiter(Lane::Write, 0, now, now);
        assert_eq!(
            admission.create_grant(1, now, 0, 2, None, now).is_admitted,
            [true, false, true]
        );
        admission.push_waiter(Lane::Delete, 1, now, now);
        assert_eq!([0; 2].map(|_| admission.pop_waiter(now).map(|it| it.1)), [Some(1), None]);
    }

    #[test]
    fn waiters_take_turns_until_a_client_gives_up_and_then_the_newest_backlog_runs_to_its_end() {
        let start = Instant::now();
        let get_time = |index| start + Duration::from_millis(index as u64);
        let (mut admission, now) = (Admission::new(1 << 20, start), get_time(10));
        [1, 2, 0]
            .into_iter()
            .for_each(|index| admission.push_waiter(Lane::Read, index, get_time(index), now));
        let run_turn = |admission: &mut Admission| {
            let (lane, index) = admission.pop_waiter(now).unwrap();
            admission.push_waiter(lane, index, get_time(index), now);
            index
        };
        assert_eq!([0; 4].map(|_| run_turn(&mut admission)), [1, 2, 0, 1]);
        admission.record_abandonment(now);
        assert_eq!([0; 3].map(|_| run_turn(&mut admission)), [2, 2, 2]);
    }
}
