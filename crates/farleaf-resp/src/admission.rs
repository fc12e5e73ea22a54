//! Decides which connections of one thread may start operations, and how many.
//!
//! Each connection has an [`Account`], and gets a [`Grant`] for each of its turns. Four limits make up a grant:
//!
//! | Limit | Purpose |
//! | --- | --- |
//! | One budget for all memory that the thread holds for clients, with one [`exemption`] | Bounded memory |
//! | The running operations of each of the [`lanes`] | Stalled writes block no read, and refused inserts no delete. |
//! | One of the [`large_reads`] at a time | Each can finish within its timeout. |
//! | Shorter pipelines beside an unpipelined client ([`fairness`]) | Its latency stays low. |
//!
//! While the budget or a lane is exhausted, connections wait in a queue, and their requests stay in the sockets.

mod exemption;
mod fairness;
mod lanes;
pub(crate) mod large_reads;

use std::time::{Duration, Instant};

use self::exemption::Exemption;
use self::fairness::{Fairness, UnpipelinedCount};
pub(crate) use self::lanes::{LANES, Lane};
use self::lanes::{RunningOperations, WaitQueues};
use self::large_reads::LargeReadQueue;
use crate::replies::MAX_MULTI_GET_BYTES;
use crate::reservation::COUNT_PAGE_BYTES;

/// The commands that one connection may have pending.
pub(crate) const MAX_WINDOW: usize = 4096;
const MIN_WINDOW: usize = 16;
/// No connection starts an operation of a lane while this many are running in it.
const MAX_RUNNING_COUNT: usize = 16_384;
/// The memory beyond the budget: the largest reply, and the frames and values of the reads in flight.
const MAX_EXCESS_BYTES: usize = MAX_MULTI_GET_BYTES + (32 << 20);
/// The connections that have not authenticated may have this fraction of the budget together.
const UNAUTHENTICATED_DIVISOR: usize = 16;

/// What one connection uses, and where it waits.
pub(crate) struct Account {
    index: usize,
    pub(crate) used_bytes: usize,
    /// All of those if its client has never authenticated, and otherwise 0.
    pub(crate) unauthenticated_bytes: usize,
    pub(crate) running: RunningOperations,
    /// The latest turn that began with no backlog of commands.
    pub(crate) backlog_started_at: Instant,
    pub(crate) waiting_lane: Option<Lane>,
    /// Its position in the queue for the exemption, until its next turn.
    exemption_key: Option<Instant>,
    /// The start of the timeout of its command in the queue of large reads.
    pub(crate) large_read_start: Option<Instant>,
    unpipelined_count: UnpipelinedCount,
}

impl Account {
    pub(crate) fn new(index: usize, now: Instant) -> Self {
        Self {
            index,
            used_bytes: 0,
            unauthenticated_bytes: 0,
            running: RunningOperations::default(),
            backlog_started_at: now,
            waiting_lane: None,
            exemption_key: None,
            large_read_start: None,
            unpipelined_count: UnpipelinedCount::default(),
        }
    }
}

/// What one connection may use in one turn.
#[derive(Clone, Copy)]
pub(crate) struct Grant {
    /// The operations that it may have pending. It is 0 if the connection must wait in the queue.
    pub(crate) window: usize,
    /// No further command starts an operation while this many are pending.
    pub(crate) command_limit: usize,
    /// By [`Lane`], whether it may start such operations.
    pub(crate) is_admitted: [bool; LANES.len()],
    /// The memory of the connection at which it starts no further command.
    pub(crate) allowed_bytes: usize,
    /// The values that a batch may return beyond that, if its connection has no other operation and no unsent reply.
    pub(crate) max_batch_value_bytes: usize,
    /// Whether an incomplete reply, request or transaction may grow beyond `allowed_bytes`.
    pub(crate) is_exempt: bool,
    /// Whether half of the memory that is divided equally has gone. The rest is kept for small requests.
    pub(crate) is_reserve_low: bool,
    /// Whether a large read may start its keys.
    pub(crate) can_run_large_read: bool,
}

pub(crate) struct Admission {
    budget_bytes: usize,
    used_bytes: usize,
    /// The part of `used_bytes` for the pages that the running counts share. It belongs to no account.
    count_page_bytes: usize,
    unauthenticated_bytes: usize,
    running: RunningOperations,
    waiters: WaitQueues,
    exemption: Exemption,
    large_reads: LargeReadQueue,
    fairness: Fairness,
}

impl Admission {
    /// The budget leaves room in `max_bytes` for the one command that may exceed it.
    pub(crate) fn new(max_bytes: usize, now: Instant) -> Self {
        Self {
            budget_bytes: max_bytes - MAX_EXCESS_BYTES.min(max_bytes / 8 * 3),
            used_bytes: 0,
            count_page_bytes: 0,
            unauthenticated_bytes: 0,
            running: RunningOperations::default(),
            waiters: WaitQueues::new(now),
            exemption: Exemption::default(),
            large_reads: LargeReadQueue::default(),
            fairness: Fairness::new(now),
        }
    }

    /// Sets the shortest round trip to the most distant memory server.
    pub(crate) fn set_distance(&mut self, distance: Duration) {
        self.fairness.set_distance(distance);
    }

    pub(crate) fn get_used_bytes(&self) -> usize {
        self.used_bytes
    }

    #[inline]
    fn get_free_bytes(&self) -> usize {
        (self.budget_bytes + self.exemption.get_byte_count()).saturating_sub(self.used_bytes)
    }

    /// Returns the free memory in the part of the budget that any connection may take.
    #[inline]
    pub(crate) fn get_shared_bytes(&self) -> usize {
        self.get_free_bytes().saturating_sub(self.budget_bytes / 4)
    }

    /// Returns whether that part is used up. The rest is divided equally, so clients that read no reply
    /// cannot block the others.
    #[inline]
    pub(crate) fn is_memory_scarce(&self) -> bool {
        self.get_free_bytes() < self.budget_bytes / 4
    }

    /// Returns whether over a quarter of the budget is allocated. Running reads have only reserved their memory.
    #[inline]
    pub(crate) fn has_large_buffers(&self) -> bool {
        let read_bytes = [Lane::Read, Lane::ReadBatch, Lane::Count]
            .map(|lane| self.running.reserved_bytes[lane as usize]);
        self.used_bytes - self.count_page_bytes
            > self.budget_bytes / 4 + read_bytes.iter().sum::<usize>()
    }

    #[inline]
    pub(crate) fn has_running_operations(&self) -> bool {
        !self.running.is_empty()
    }

    #[inline]
    pub(crate) fn has_waiters(&self) -> bool {
        LANES.into_iter().any(|lane| self.waiters.get_length(lane) > 0)
    }

    /// Returns the index of the connection that has the exemption, if another one waits for it.
    pub(crate) fn get_contended_holder(&self) -> Option<usize> {
        self.exemption.get_contended_holder()
    }

    /// Returns whether a connection waits in a lane, or has asked for the exemption in vain since the last call.
    pub(crate) fn take_contention_flag(&mut self) -> bool {
        std::mem::take(&mut self.exemption.is_awaited) || self.has_waiters()
    }

    /// Returns whether a connection that polls for the exemption or for a large read, or that waits in a lane, can
    /// continue now.
    #[inline]
    pub(crate) fn take_progress_flag(&mut self) -> bool {
        std::mem::take(&mut self.large_reads.has_advanced)
            || self.exemption.can_pass()
            || self.find_servable_lane().is_some()
    }

    /// Returns whether only incomplete commands and unsent replies exhaust the budget. One connection
    /// must then exceed it, or none of those commands could finish.
    pub(crate) fn is_deadlocked(&self) -> bool {
        self.has_waiters() && self.running.is_empty() && self.get_free_bytes() == 0
    }

    /// Operations that wait for others of their connection, and results that wait for an earlier reply,
    /// do not count here. A range delete can hold them for any time, so they are limited as buffers are.
    #[inline]
    fn is_exhausted(&self, lane: Lane) -> bool {
        // Stalled writes, deletes and long counts together must leave memory for reads.
        let max_bytes = match lane {
            Lane::Delete => self.budget_bytes / 8,
            Lane::Count => self.budget_bytes / 16,
            Lane::Read | Lane::Write | Lane::ReadBatch => self.budget_bytes / 2,
        };
        self.running.counts[lane as usize] >= MAX_RUNNING_COUNT
            || self.running.reserved_bytes[lane as usize] >= max_bytes
            || self.get_free_bytes() == 0
    }

    /// Begins a turn of `account`, one of `account_count`, whose timeout began at `started_at`. If its wait has just
    /// ended, that was in `dequeued_lane`.
    pub(crate) fn create_grant(
        &mut self,
        account: &mut Account,
        account_count: usize,
        started_at: Instant,
        dequeued_lane: Option<Lane>,
        now: Instant,
    ) -> Grant {
        self.cancel_exemption_request(account);
        let mut grant = Grant {
            window: 0,
            command_limit: self.fairness.get_command_limit(now),
            is_admitted: [false; LANES.len()],
            allowed_bytes: 0,
            max_batch_value_bytes: 0,
            is_exempt: false,
            is_reserve_low: self.get_free_bytes() < self.budget_bytes / 8,
            can_run_large_read: self.large_reads.can_run(account.index),
        };
        let must_wait = |lane| self.waiters.get_length(lane) > 0 || self.is_exhausted(lane);
        if dequeued_lane.is_none() && must_wait(Lane::Read) {
            return grant;
        }
        grant.is_admitted = LANES.map(|lane| match dequeued_lane {
            Some(_) => lane == Lane::Read || self.running.is_empty() || !self.is_exhausted(lane),
            None => !must_wait(lane),
        });
        // Without free memory, only the connection that ends a deadlock gets here.
        grant.is_exempt = self.exemption.is_holder(account.index) || self.get_free_bytes() == 0;
        // The first large read may wait for the exemption.
        grant.can_run_large_read |= grant.is_exempt;
        grant.window = MAX_WINDOW;
        grant.allowed_bytes = self.compute_allowed_bytes(account, account_count, started_at);
        // A batch cannot be divided like a pipeline or a page, so it may borrow from the first half of the reserve.
        let reserve_bytes = self.get_free_bytes().min(self.budget_bytes / 4);
        grant.max_batch_value_bytes = (grant.allowed_bytes.saturating_sub(account.used_bytes))
            .max(reserve_bytes.saturating_sub(self.budget_bytes / 8) / 2);
        let share_count = dequeued_lane.map_or(0, |lane| self.waiters.get_length(lane)) + 1;
        if share_count > 1 && !self.waiters.is_newest_first(now) {
            // Equal shares let the whole queue advance in the time that the running operations take.
            let share_bytes = self.budget_bytes / 2 / share_count;
            grant.window = (MAX_RUNNING_COUNT / share_count).clamp(MIN_WINDOW, MAX_WINDOW);
            grant.allowed_bytes = grant.allowed_bytes.min(account.used_bytes + share_bytes);
        }
        grant
    }

    /// Returns the shared memory that `account` can have, or else its equal share of the rest.
    fn compute_allowed_bytes(
        &self,
        account: &Account,
        account_count: usize,
        started_at: Instant,
    ) -> usize {
        let is_holder = self.exemption.is_holder(account.index);
        let exempt_bytes = if is_holder { 0 } else { self.exemption.get_byte_count() };
        let available_bytes =
            (self.budget_bytes + exempt_bytes + account.used_bytes).saturating_sub(self.used_bytes);
        // Shares of the whole reserve would add up to more than it, if connections arrive one by one.
        let reserve_bytes = available_bytes.min(self.budget_bytes / 4);
        let must_yield = !is_holder && self.exemption.has_older_waiter(account.index, started_at);
        let shared_bytes = if must_yield { 0 } else { available_bytes - reserve_bytes };
        shared_bytes.max(reserve_bytes / account_count)
    }

    #[inline]
    pub(crate) fn add_operation(
        &mut self,
        account: &mut Account,
        lane: Lane,
        reserved_bytes: usize,
    ) {
        account.running.add_operation(lane, reserved_bytes);
        self.running.add_operation(lane, reserved_bytes);
        if lane == Lane::Count {
            self.update_count_pages();
        }
    }

    #[inline]
    pub(crate) fn remove_operation(
        &mut self,
        account: &mut Account,
        lane: Lane,
        reserved_bytes: usize,
    ) {
        account.running.remove_operation(lane, reserved_bytes);
        self.running.remove_operation(lane, reserved_bytes);
        if lane == Lane::Count {
            self.update_count_pages();
        }
    }

    /// Reserves a page for each running count, until counts and their lane have a quarter of the budget. Further counts
    /// take turns at the pages of the worker.
    fn update_count_pages(&mut self) {
        let page_bytes = (self.running.counts[Lane::Count as usize] * COUNT_PAGE_BYTES)
            .min(self.budget_bytes / 16 * 3);
        self.used_bytes = self.used_bytes - self.count_page_bytes + page_bytes;
        self.count_page_bytes = page_bytes;
    }

    #[inline]
    pub(crate) fn set_used_bytes(&mut self, account: &mut Account, used_bytes: usize) {
        self.used_bytes = self.used_bytes - account.used_bytes + used_bytes;
        account.used_bytes = used_bytes;
        self.exemption.limit_byte_count(account.index, used_bytes);
    }

    /// Counts the memory of `account` toward that of the unauthenticated connections, unless it `is_authenticated`.
    #[inline]
    pub(crate) fn set_authenticated(&mut self, account: &mut Account, is_authenticated: bool) {
        self.unauthenticated_bytes -= account.unauthenticated_bytes;
        account.unauthenticated_bytes = if is_authenticated { 0 } else { account.used_bytes };
        self.unauthenticated_bytes += account.unauthenticated_bytes;
    }

    /// Returns the memory of the unauthenticated connections, in percent of their limit.
    #[inline]
    pub(crate) fn get_unauthenticated_percent(&self) -> usize {
        self.unauthenticated_bytes * UNAUTHENTICATED_DIVISOR * 100 / self.budget_bytes
    }

    /// Records that a turn of `account` has started commands, and left `pending_count` of them without a reply.
    #[inline]
    pub(crate) fn record_commands(
        &mut self,
        account: &mut Account,
        pending_count: usize,
        now: Instant,
    ) {
        self.fairness.record_turn(&mut account.unpipelined_count, pending_count, now);
    }

    /// Sets the bytes of the replies and the incomplete requests of `account` that exceed its grant, and the start of its large read.
    #[inline]
    pub(crate) fn set_large_reply(
        &mut self,
        account: &mut Account,
        oversized_bytes: usize,
        read_start: Option<Instant>,
    ) {
        self.exemption.update_reply(account.index, oversized_bytes);
        self.large_reads.update_read(account.index, &mut account.large_read_start, read_start);
    }

    /// Returns whether `account`, whose timeout began at `started_at`, gets the exemption. If not, it keeps its rank
    /// until its next turn.
    pub(crate) fn request_exemption(&mut self, account: &mut Account, started_at: Instant) -> bool {
        let is_holder = self.exemption.try_acquire(account.index, started_at);
        account.exemption_key = (!is_holder).then_some(started_at);
        is_holder
    }

    #[inline]
    fn cancel_exemption_request(&mut self, account: &mut Account) {
        if let Some(started_at) = account.exemption_key.take() {
            self.exemption.remove_waiter(account.index, started_at);
        }
    }

    pub(crate) fn push_waiter(&mut self, account: &mut Account, lane: Lane, now: Instant) {
        self.waiters.push_waiter(lane, account.index, account.backlog_started_at, now);
        account.waiting_lane = Some(lane);
    }

    /// Returns the lane and the index of the next connection to serve, if there is capacity. It may have stopped waiting.
    #[inline]
    pub(crate) fn pop_waiter(&mut self, now: Instant) -> Option<(Lane, usize)> {
        let lane = self.find_servable_lane()?;
        Some((lane, self.waiters.pop_waiter(lane, now)?))
    }

    #[inline]
    fn find_servable_lane(&self) -> Option<Lane> {
        LANES.into_iter().rfind(|&lane| {
            self.waiters.get_length(lane) > 0
                && !self.is_exhausted(lane)
                && !self.is_exhausted(Lane::Read)
        })
    }

    pub(crate) fn retain_waiters(&mut self, is_waiting: impl FnMut(Lane, usize) -> bool) {
        self.waiters.retain_waiters(is_waiting);
    }

    /// Records that a client has given up on its commands.
    pub(crate) fn record_abandonment(&mut self, now: Instant) {
        self.waiters.record_abandonment(now);
    }

    /// Releases all that `account` has.
    pub(crate) fn close_account(&mut self, mut account: Account) {
        self.cancel_exemption_request(&mut account);
        self.set_large_reply(&mut account, 0, None);
        self.set_used_bytes(&mut account, 0);
        self.set_authenticated(&mut account, true);
        self.running.remove_all(&account.running);
        self.update_count_pages();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_transaction_of_reads_delays_only_others_of_its_kind() {
        let (now, mut batch) = (Instant::now(), farleaf::WriteBatch::new());
        let mut admission = Admission::new(256 << 20, now);
        let [mut reader, mut other] = [0, 1].map(|index| Account::new(index, now));
        batch.get("key");
        let lane = Lane::for_request(&farleaf::Request::Batch(batch));
        admission.add_operation(&mut reader, lane, 128 << 20);
        admission.set_used_bytes(&mut reader, 128 << 20);
        let grant = admission.create_grant(&mut other, 2, now, None, now);
        assert_eq!(grant.is_admitted, [true, true, true, false, true]);
    }

    #[test]
    fn deletes_are_admitted_while_other_writes_wait() {
        let now = Instant::now();
        let mut admission = Admission::new(1 << 20, now);
        let [mut writer, mut deleter] = [0, 1].map(|index| Account::new(index, now));
        (0..MAX_RUNNING_COUNT).for_each(|_| admission.add_operation(&mut writer, Lane::Write, 0));
        admission.push_waiter(&mut writer, Lane::Write, now);
        let grant = admission.create_grant(&mut deleter, 2, now, None, now);
        assert_eq!(grant.is_admitted, [true, false, true, true, true]);
        admission.push_waiter(&mut deleter, Lane::Delete, now);
        assert_eq!([0; 2].map(|_| admission.pop_waiter(now).map(|it| it.1)), [Some(1), None]);
    }
}
