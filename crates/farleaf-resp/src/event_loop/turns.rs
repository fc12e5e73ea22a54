//! The turns of the connections, and the queues in which they wait for one.

use std::time::{Duration, Instant};

use farleaf::Cause;

use super::EventLoop;
use super::entry::Entry;
use crate::admission::Lane;
use crate::connection::Progress;
use crate::pipeline::Turn;
use crate::server::OUTCOME_TIMEOUT_DIVISOR;

/// When a large read times out, so do those that have used this fraction of their timeout.
const LARGE_READ_EXPIRY_DIVISOR: u32 = 5;

impl EventLoop {
    /// Runs one turn of a connection. If its wait for admission has just ended, that was in `dequeued_lane`.
    pub(super) fn run_connection(
        &mut self,
        index: usize,
        dequeued_lane: Option<Lane>,
        now: Instant,
    ) {
        let connection_count = self.entries.len();
        let Some(entry) = self.entries.get_mut(index) else { return };
        let Some(connection) = &mut entry.connection else { return };
        if let Some(started_at) = entry.exemption_key.take() {
            self.admission.remove_exemption_waiter(index, started_at);
        }
        let was_backlogged = connection.is_backlogged();
        if !was_backlogged {
            entry.backlog_started_at = now;
        }
        let grant = self.admission.create_grant(
            index,
            connection.get_timeout_start(now),
            entry.used_bytes,
            connection_count,
            dequeued_lane,
            now,
        );
        let (observed_at, is_running) = (self.observed_at, !entry.running.is_empty());
        if connection.liveness.update_proof(&connection.socket, observed_at, now).is_err() {
            return self.close_connection(index);
        }
        let connected_at = connection.liveness.get_connected_at();
        self.range_deadlines.record_proof(index, connected_at);
        self.step.combining_bytes = 0;
        let progress = connection.run_turn(&mut Turn {
            shared: &self.shared,
            observed_at,
            grant,
            command_limit: self.fairness.get_command_limit(now),
            is_running,
            // The first large read may wait for the exemption.
            can_run_large_read: grant.is_exempt || self.large_reads.can_run(index),
            step: &mut self.step,
            buffer: &mut self.buffer,
        });
        if connection.pipeline.command_count > 0 {
            let pending_count = connection.pipeline.get_pending_count();
            self.fairness.record_turn(&mut entry.unpipelined_count, pending_count, now);
        }
        self.counters.command_count += std::mem::take(&mut connection.pipeline.command_count);
        self.counters.expired_count += std::mem::take(&mut connection.pipeline.expired_count);
        if self.admission.is_memory_scarce() {
            connection.shrink_buffers();
        }
        self.admission.update_usage(&mut entry.used_bytes, connection.get_used_bytes());
        self.admission.update_exemption(index, connection.get_oversized_reply_bytes(grant));
        let (timeout, large_read_start) =
            (self.shared.options.client.get_timeout(), connection.get_large_read_start());
        let has_large_read_expired = (entry.large_read_start)
            .is_some_and(|it| Some(it) != large_read_start && now - it >= timeout);
        self.large_reads.update_read(index, &mut entry.large_read_start, large_read_start);
        self.submit_operations(index, connected_at);
        let entry = &mut self.entries[index];
        let connection = entry.connection.as_mut().expect("the connection has had its turn");
        let waiting_lane = entry.waiting_lane.take().filter(|_| dequeued_lane.is_none());
        match progress {
            Ok(Progress::Runnable) => self.run_queue.push_now(index),
            Ok(Progress::NotExempt) => {
                let started_at = connection.get_timeout_start(now);
                if self.admission.request_exemption(index, started_at) {
                    connection.pipeline.read_timer.extend_once(timeout / OUTCOME_TIMEOUT_DIVISOR);
                    self.run_queue.push_now(index);
                } else {
                    entry.exemption_key = Some(started_at);
                    self.run_queue.push_after_poll(index);
                }
            }
            Ok(Progress::Polling) => self.run_queue.push_after_poll(index),
            Ok(Progress::Waiting) => {}
            Ok(Progress::NotAdmitted(lane)) => {
                entry.waiting_lane = waiting_lane.or_else(|| {
                    self.admission.push_waiter(lane, index, entry.backlog_started_at, now);
                    Some(lane)
                });
            }
            Ok(Progress::Finished) | Err(_) => {
                if was_backlogged || !entry.running.is_empty() {
                    self.admission.record_abandonment(now);
                }
                self.close_connection(index);
            }
        }
        if has_large_read_expired {
            self.expire_large_reads(timeout / LARGE_READ_EXPIRY_DIVISOR, now);
        }
    }

    /// Fails the large reads that arrived `min_age` ago or earlier. Otherwise each would get its turn when its
    /// predecessor has timed out, too late to finish.
    #[cold]
    fn expire_large_reads(&mut self, min_age: Duration, now: Instant) {
        self.expire_entries(|entry| {
            entry.large_read_start.is_some_and(|it| now - it >= min_age)
                && entry.connection.as_ref().is_some_and(|it| it.pipeline.has_waiting_read())
        });
    }

    pub(super) fn admit_waiters(&mut self, now: Instant) {
        while let Some((lane, index)) = self.admission.pop_waiter(now) {
            if self.entries.get(index).is_some_and(|entry| entry.waiting_lane == Some(lane)) {
                self.run_connection(index, Some(lane), now);
            }
        }
        // Only the largest connection exceeds the budget, so the sum of the others cannot grow.
        if self.admission.is_deadlocked()
            && let Some((index, largest)) =
                self.entries.iter().max_by_key(|(_, entry)| entry.used_bytes)
            && largest.waiting_lane.is_some()
        {
            self.run_connection(index, largest.waiting_lane, now);
        }
    }

    /// Fails the commands of each connection that waits for admission in a lane that `is_selected`.
    pub(super) fn expire_waiters(&mut self, is_selected: impl Fn(Lane) -> bool) {
        self.expire_entries(|entry| entry.waiting_lane.is_some_and(&is_selected));
    }

    /// Fails the waiting commands of each entry that `is_selected`, unless they wait for its client.
    fn expire_entries(&mut self, is_selected: impl Fn(&Entry) -> bool) {
        for (index, entry) in &mut self.entries {
            if is_selected(entry)
                && let Some(connection) = &mut entry.connection
                && connection.socket.get_unsent_length() == 0
            {
                connection.expire_input(Cause::Timeout);
                self.run_queue.push_now(index);
            }
        }
    }
}
