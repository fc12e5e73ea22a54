//! The periodic work of a thread: timeouts, stalled clients and metrics.

use std::time::{Duration, Instant};

use farleaf::{EngineState, JoinError};

use super::{EventLoop, TRANSACTION_SHUTDOWN_TIMEOUT};
use crate::metrics::Snapshot;

/// During a shutdown, a client may accept none of its replies for this long.
const MAX_SHUTDOWN_STALL_DURATION: Duration = Duration::from_secs(5);
/// While connections wait for memory, a client that holds some may stall for this long.
const MAX_STALL_DURATION: Duration = Duration::from_secs(2);
const RETAINED_BUFFER_BYTES: usize = 1 << 20;

impl EventLoop {
    pub(super) fn run_maintenance(&mut self, now: Instant) {
        self.next_maintenance_at = now + self.maintenance_interval;
        (0..self.connections.capacity()).for_each(|index| self.maintain_connection(index, now));
        self.admission.retain_waiters(|lane, index| {
            self.connections.get(index).is_some_and(|it| it.account.waiting_lane == Some(lane))
        });
        if self.admission.take_contention_flag() {
            self.evict_stalled_connections(now);
        }
        self.shared.failed_login_log.report_omitted_lines();
        self.shared.eviction_log.report_omitted_lines();
        self.step.submissions.shrink_to(0);
        self.buffer.clear();
        self.buffer.shrink_to(RETAINED_BUFFER_BYTES);
        let worker = self.worker.get_metrics();
        let distances = worker.links.values().filter_map(|link| link.distance);
        self.admission.set_distance(distances.max().unwrap_or_default());
        let snapshot = Snapshot {
            counters: self.counters.clone(),
            worker,
            is_ready: matches!(self.worker.get_state(), EngineState::Ready { .. }),
            is_pool_lost: matches!(
                self.worker.get_state(),
                EngineState::Joining { last_error: Some(JoinError::PoolLost) }
            ),
            connection_count: self.connections.len(),
            buffered_bytes: self.admission.get_used_bytes(),
        };
        self.shared.publish_snapshot(self.thread_index, snapshot);
    }

    /// Checks the timeouts of the connection at `index`.
    fn maintain_connection(&mut self, index: usize, now: Instant) {
        let Some(connection) = self.connections.get_mut(index) else { return };
        connection.shrink_buffers();
        let used_bytes = connection.get_used_bytes();
        self.admission.set_used_bytes(&mut connection.account, used_bytes);
        if let Some(reason) = connection.find_timeout(&self.shared, now) {
            return self.evict_connection(index, reason);
        }
        let (timeout, mut stall_timeout) =
            (self.shared.options.client.get_timeout(), self.shared.options.client_timeout);
        if self.cancellation_deadline.is_some() {
            stall_timeout = stall_timeout.min(MAX_SHUTDOWN_STALL_DURATION);
        }
        match connection.check_delivery(stall_timeout, now) {
            Ok(false) => {}
            Ok(true) => return self.close_connection(index),
            Err(_) => {
                return self.evict_connection(index, "the client does not read its last replies");
            }
        }
        let mut cancellation_deadline = self.cancellation_deadline;
        if let Some(deadline) =
            cancellation_deadline.as_mut().filter(|_| connection.pipeline.has_delayed_close())
        {
            *deadline += TRANSACTION_SHUTDOWN_TIMEOUT;
            // An `EXEC` that has arrived by now has as long as any other command.
            if *deadline <= now + 2 * timeout && !connection.pipeline.is_closed() {
                connection.pipeline.close();
                self.run_queue.push_now(index);
            }
        }
        let cancelled_length = if cancellation_deadline.is_some_and(|it| it <= now) {
            Some(usize::MAX)
        } else {
            // The client may be connected after all, and its later commands then run.
            let observed_at = self.run_queue.limit_observed_at(index, self.observed_at);
            (connection.has_abandoned_range_delete(timeout, observed_at, now))
                .then(|| connection.count_input_bytes())
        };
        self.range_deadlines.record_proof(index, connection.liveness.get_connected_at());
        // A full socket raises no event, and an operation that outlasts the timeout restarts the timer when it ends.
        let is_waiting = connection.account.waiting_lane.is_some()
            || (connection.is_backlogged()
                && !(connection.is_running() && connection.pipeline.is_range_read_waiting));
        // Other connections may have freed the memory that a stalled one lacks.
        if cancelled_length.is_some()
            || connection.is_stalled()
            || connection.is_refusing_input()
            || (is_waiting && now - connection.get_timeout_start(now) >= timeout)
        {
            self.run_queue.push_now(index);
        }
        self.has_cancellation |= cancelled_length.is_some_and(|it| connection.cancel_commands(it));
    }

    /// Closes stalled connections, largest first, until memory is no longer scarce. A batch waits for the exemption
    /// without taking memory, so a stalled holder is closed in any case.
    fn evict_stalled_connections(&mut self, now: Instant) {
        const REASON: &str = "the client has stalled, and others wait for its memory";
        if let Some(index) = self.admission.get_contended_holder()
            && self.connections[index].get_stall_duration(now) >= MAX_STALL_DURATION
        {
            self.evict_connection(index, REASON);
        }
        let mut stalled: Vec<_> = (self.connections.iter())
            .filter(|(_, connection)| connection.get_stall_duration(now) >= MAX_STALL_DURATION)
            .map(|(index, connection)| (connection.account.used_bytes, index))
            .collect();
        stalled.sort_unstable();
        while self.admission.is_memory_scarce()
            && let Some((_, index)) = stalled.pop()
        {
            self.evict_connection(index, REASON);
        }
    }

    /// Closes unauthenticated connections, largest first, until they are far enough below their limit that this search is rare.
    #[cold]
    pub(super) fn evict_unauthenticated_connections(&mut self) {
        let sizes =
            self.connections.iter().map(|(index, it)| (it.account.unauthenticated_bytes, index));
        let mut sizes = Vec::from_iter(sizes.filter(|&(byte_count, _)| byte_count > 0));
        sizes.sort_unstable();
        let initial_count = sizes.len();
        while self.admission.get_unauthenticated_percent() > 75
            && let Some((_, index)) = sizes.pop()
        {
            self.close_connection(index);
        }
        // A line for each would let strangers flood the log.
        let connection_count = initial_count - sizes.len();
        if self.shared.eviction_log.admit_line() {
            tracing::warn!(
                connection_count,
                "closed unauthenticated connections, which had too much memory"
            );
        }
        self.counters.eviction_count += connection_count as u64;
    }

    fn evict_connection(&mut self, index: usize, reason: &'static str) {
        let connection = &self.connections[index];
        if connection.pipeline.is_authenticated() || self.shared.eviction_log.admit_line() {
            let peer = connection.socket.get_peer_address();
            tracing::warn!(%peer, reason, "closed a connection");
        }
        self.counters.eviction_count += 1;
        self.close_connection(index);
    }
}
