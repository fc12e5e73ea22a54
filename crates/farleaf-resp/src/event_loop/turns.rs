//! The turns of the connections, and the queues in which they wait for one.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use farleaf::Cause;

use super::EventLoop;
use super::run_queue::TurnClass;
use crate::admission::{Grant, Lane};
use crate::connection::{Connection, Progress};
use crate::options::OUTCOME_TIMEOUT_DIVISOR;
use crate::pipeline::Turn;

/// When a large read times out, so do those that have used this fraction of their timeout.
const LARGE_READ_EXPIRY_DIVISOR: u32 = 5;
/// No turn of one queue begins after those since the last poll of the worker have taken this long. The worker needs
/// several polls for a write, and a poll to renew its lease (journal/bug-local-commands-stall-worker.md).
const MAX_QUEUE_DURATION: Duration = Duration::from_millis(10);
/// The preempted and the unauthenticated connections each get this fraction of the time of all other work.
const LOW_PRIORITY_DIVISOR: u32 = 8;

impl EventLoop {
    /// Gives the ready connections one turn each, as far as the time of their class allows. The others keep their
    /// positions for the next iteration.
    pub(super) fn run_ready_connections(&mut self, now: Instant) {
        self.run_class(TurnClass::Normal, MAX_QUEUE_DURATION, now);
        let duration = self.turns_ended_at.elapsed() / LOW_PRIORITY_DIVISOR;
        for class in [TurnClass::Preempted, TurnClass::Unauthenticated] {
            self.run_class(class, duration.min(MAX_QUEUE_DURATION), now);
        }
        self.turns_ended_at = Instant::now();
    }

    /// Runs at least one turn of `class` if one is ready, and further ones for `max_duration`.
    fn run_class(&mut self, class: TurnClass, max_duration: Duration, now: Instant) {
        let ready_count = self.run_queue.get_ready_count(class);
        let deadline = (ready_count > 1).then(|| Instant::now() + max_duration);
        for _ in 0..ready_count {
            let index = self.run_queue.pop_ready(class).expect("the count was read above");
            self.run_connection(index, None, now);
            if deadline.is_some_and(|deadline| deadline <= Instant::now()) {
                break;
            }
        }
    }

    /// Runs one turn of a connection. If its wait for admission has just ended, that was in `dequeued_lane`.
    pub(super) fn run_connection(
        &mut self,
        index: usize,
        dequeued_lane: Option<Lane>,
        now: Instant,
    ) {
        let count = self.connections.len();
        let Some(connection) = self.connections.get_mut(index) else { return };
        let was_backlogged = connection.is_backlogged();
        if !was_backlogged {
            connection.account.backlog_started_at = now;
        }
        let (started_at, account) = (connection.get_timeout_start(now), &mut connection.account);
        account.waiting_lane.take_if(|_| dequeued_lane.is_some());
        let mut grant = self.admission.create_grant(account, count, started_at, dequeued_lane, now);
        // A holder whose reply ends in this turn must queue again, or its pipeline could keep the exemption.
        if grant.is_exempt
            && (connection.pipeline.is_idle() || connection.pipeline.scheduler.has_deferred_batch())
            && connection.socket.get_unsent_length() == 0
        {
            grant.max_batch_value_bytes = usize::MAX;
        }
        let observed_at = self.run_queue.take_observed_at(index, self.observed_at);
        if connection.liveness.update_proof(&connection.socket, observed_at, now).is_err() {
            return self.close_connection(index);
        }
        self.range_deadlines.record_proof(index, connection.liveness.get_connected_at());
        let (command_count, large_read_start) =
            (self.counters.command_count, connection.account.large_read_start);
        let had_remaining_keys = connection.pipeline.has_remaining_keys();
        let had_hangup = connection.socket.has_hangup();
        self.step.combining_bytes = 0;
        let mut turn = Turn {
            shared: &self.shared,
            observed_at,
            grant,
            counters: &mut self.counters,
            step: &mut self.step,
            buffer: &mut self.buffer,
            local_duration: Duration::ZERO,
            is_preempted: false,
            lacks_batch_room: false,
        };
        let mut progress = connection.run_turn(&mut turn);
        let Turn { is_preempted, lacks_batch_room, .. } = turn;
        if lacks_batch_room
            && matches!(progress, Ok(Progress::Waiting))
            && !connection.is_running()
            && !connection.is_stalled()
        {
            progress = Ok(Progress::NotExempt);
        }
        let is_authenticated = connection.pipeline.is_authenticated();
        let has_commands = self.counters.command_count > command_count;
        // On a server without users, the first plaintext shows the end of the TLS handshake.
        if self.run_queue.get_class(index) != TurnClass::Unauthenticated
            || connection.pipeline.session.has_logged_in
            || (is_authenticated && (has_commands || connection.socket.get_received_length() > 0))
        {
            let class = if is_preempted { TurnClass::Preempted } else { TurnClass::Normal };
            self.run_queue.set_class(index, class);
        }
        if has_commands {
            let pending_count = connection.pipeline.get_pending_count();
            self.admission.record_commands(&mut connection.account, pending_count, now);
            // The pool limits the rate of writes, so a poll after one would gain nothing.
            if self.step.submissions.iter().all(|it| it.request.is_read()) {
                self.busy_poll.record_arrival(now);
            }
        }
        self.submit_operations(index);
        if self.connections[index].has_new_tls_hangup(had_hangup) {
            self.admission.record_abandonment(now);
            self.has_cancellation |= self.connections[index].cancel_commands(usize::MAX);
            self.run_queue.push_now(index);
        }
        self.update_account(index, grant, had_remaining_keys && has_commands);
        let timeout = self.shared.options.client.get_timeout();
        let has_large_read_expired = large_read_start.is_some_and(|it| {
            Some(it) != self.connections[index].account.large_read_start && now - it >= timeout
        });
        self.schedule_connection(index, progress, was_backlogged, now);
        if !is_authenticated && self.admission.get_unauthenticated_percent() > 100 {
            self.evict_unauthenticated_connections();
        }
        if has_large_read_expired {
            self.expire_large_reads(timeout / LARGE_READ_EXPIRY_DIVISOR, now);
        }
    }

    /// Records what the connection at `index` holds after a turn with `grant`. The turn `has_ended_keys` if it
    /// has started the last key of a request from an earlier turn.
    fn update_account(&mut self, index: usize, grant: Grant, has_ended_keys: bool) {
        let connection = &mut self.connections[index];
        let is_authenticated = connection.pipeline.is_authenticated();
        if self.admission.is_memory_scarce() || !is_authenticated {
            connection.shrink_buffers();
        }
        let (used_bytes, oversized_bytes) =
            (connection.get_used_bytes(), connection.get_exempt_bytes(grant, has_ended_keys));
        let (read_start, account) = (connection.get_large_read_start(), &mut connection.account);
        self.admission.set_used_bytes(account, used_bytes);
        // After a `RESET`, the memory may still be that of the commands before it.
        let has_logged_in = connection.pipeline.session.has_logged_in;
        self.admission.set_authenticated(account, is_authenticated || has_logged_in);
        self.admission.set_large_reply(account, oversized_bytes, read_start);
        if self.admission.has_large_buffers() {
            self.shared.has_large_buffers.store(true, Relaxed);
        }
    }

    /// Arranges the next turn of the connection at `index`, or closes it.
    fn schedule_connection(
        &mut self,
        index: usize,
        progress: io::Result<Progress>,
        was_backlogged: bool,
        now: Instant,
    ) {
        let connection = &mut self.connections[index];
        let waiting_lane = connection.account.waiting_lane.take();
        match progress {
            Ok(Progress::Runnable) => self.run_queue.push_now(index),
            Ok(Progress::Polling) => self.run_queue.push_after_poll(index),
            Ok(Progress::Waiting) => {}
            Ok(Progress::NotExempt) => {
                let started_at = connection.get_timeout_start(now);
                if self.admission.request_exemption(&mut connection.account, started_at) {
                    let timeout = self.shared.options.client.get_timeout();
                    connection.pipeline.read_timer.extend_once(timeout / OUTCOME_TIMEOUT_DIVISOR);
                    self.run_queue.push_now(index);
                } else {
                    self.run_queue.push_after_poll(index);
                }
            }
            Ok(Progress::NotAdmitted(lane)) => match waiting_lane {
                Some(_) => connection.account.waiting_lane = waiting_lane,
                None => self.admission.push_waiter(&mut connection.account, lane, now),
            },
            Ok(Progress::Finished) | Err(_) => {
                if was_backlogged || connection.is_running() {
                    self.admission.record_abandonment(now);
                }
                self.close_connection(index);
            }
        }
    }

    /// Fails the large reads that arrived `min_age` ago or earlier. Otherwise each would get its turn when its
    /// predecessor has timed out, too late to finish.
    #[cold]
    fn expire_large_reads(&mut self, min_age: Duration, now: Instant) {
        self.expire_connections(|connection| {
            connection.account.large_read_start.is_some_and(|it| now - it >= min_age)
                && connection.pipeline.has_waiting_read()
        });
    }

    pub(super) fn admit_waiters(&mut self, now: Instant) {
        if !self.admission.has_waiters() {
            return;
        }
        let deadline = Instant::now() + MAX_QUEUE_DURATION;
        while let Some((lane, index)) = self.admission.pop_waiter(now) {
            if self.connections.get(index).is_some_and(|it| it.account.waiting_lane == Some(lane)) {
                self.run_connection(index, Some(lane), now);
                if deadline <= Instant::now() {
                    break;
                }
            }
        }
        // Only the largest connection exceeds the budget, so the sum of the others cannot grow.
        if self.admission.is_deadlocked()
            && let Some((index, largest)) =
                self.connections.iter().max_by_key(|(_, it)| it.account.used_bytes)
            && let Some(lane) = largest.account.waiting_lane
        {
            self.run_connection(index, Some(lane), now);
        }
    }

    /// Fails the commands of each connection that waits for admission in a lane that `is_selected`.
    pub(super) fn expire_waiters(&mut self, is_selected: impl Fn(Lane) -> bool) {
        self.expire_connections(|it| it.account.waiting_lane.is_some_and(&is_selected));
    }

    /// Fails the waiting commands of each connection that `is_selected`, unless they wait for its client.
    fn expire_connections(&mut self, is_selected: impl Fn(&Connection) -> bool) {
        let timeout = self.shared.options.client.get_timeout();
        for (index, connection) in &mut self.connections {
            if is_selected(connection) && connection.socket.get_unsent_length() == 0 {
                let observed_at = self.run_queue.limit_observed_at(index, self.observed_at);
                connection.expire_input(Cause::Timeout, timeout, observed_at, self.step.now);
                self.run_queue.push_now(index);
            }
        }
    }
}
