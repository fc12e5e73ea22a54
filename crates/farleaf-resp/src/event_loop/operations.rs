//! The operations of the connections in the worker: their submission and their completion.

use std::iter;
use std::time::Instant;

use farleaf::{Cause, Completion, Request};

use super::EventLoop;
use crate::admission::{LANES, Lane};
use crate::connection::Connection;
use crate::scheduler::{OperationKind, Sequence, Submission, is_timeout};

const COMPLETIONS_PER_GROUP: usize = 32;

/// Identifies an operation in the worker.
#[derive(Clone, Copy)]
pub(super) struct Tag {
    pub(super) index: usize,
    /// The low bits of the serial number of the connection. Its index is reused as soon as it has closed.
    serial_number: u16,
    lane: Lane,
    sequence: Sequence,
}

impl Tag {
    #[inline]
    fn encode(self) -> u64 {
        let Self { index, serial_number, lane, sequence } = self;
        (index as u64) << 35
            | (lane as u64) << 32
            | u64::from(serial_number) << 16
            | u64::from(sequence)
    }

    #[inline]
    pub(super) fn decode(tag: u64) -> Self {
        let (index, lane) = ((tag >> 35) as usize, LANES[(tag >> 32 & 7) as usize]);
        Self { index, serial_number: (tag >> 16) as u16, lane, sequence: tag as Sequence }
    }

    #[inline]
    pub(super) fn is_from(self, connection: &Connection) -> bool {
        self.serial_number == connection.serial_number as u16
    }
}

impl EventLoop {
    /// Submits the operations that a step of the connection at `index` has started.
    pub(super) fn submit_operations(&mut self, index: usize) {
        let Connection { serial_number, account, liveness, pipeline, .. } =
            &mut self.connections[index];
        let (serial_number, connected_at) = (*serial_number as u16, liveness.get_connected_at());
        for Submission { request, sequence, started_at, reserved_bytes } in
            self.step.submissions.drain(..)
        {
            let lane = Lane::for_request(&request);
            self.admission.add_operation(account, lane, reserved_bytes);
            let tag = Tag { index, serial_number, lane, sequence }.encode();
            if matches!(request, Request::DeleteRange(_)) {
                self.range_deadlines.add_request(index, tag, connected_at);
            }
            let started_at = if let Lane::Read | Lane::ReadBatch | Lane::Count = lane {
                started_at
            } else {
                pipeline.has_writes = true;
                started_at.min(connected_at)
            };
            self.worker.submit_backdated(tag, request, started_at);
        }
    }

    /// Handles all completions, in groups whose cache misses overlap.
    pub(super) fn handle_completions(&mut self, now: Instant) {
        let mut group = std::mem::take(&mut self.completions);
        loop {
            group
                .extend(iter::from_fn(|| self.worker.pop_completion()).take(COMPLETIONS_PER_GROUP));
            if group.is_empty() {
                self.completions = group;
                return;
            }
            for Tag { index, sequence, .. } in group.iter().map(|it| Tag::decode(it.tag)) {
                if let Some(connection) = self.connections.get(index) {
                    connection.pipeline.scheduler.prefetch_operation(sequence);
                }
            }
            group.drain(..).for_each(|completion| self.handle_completion(completion, now));
        }
    }

    #[inline]
    fn handle_completion(&mut self, completion: Completion, now: Instant) {
        let tag @ Tag { index, lane, sequence, .. } = Tag::decode(completion.tag);
        let Some(connection) = self.connections.get_mut(index).filter(|it| tag.is_from(it)) else {
            return;
        };
        let reserved_bytes = connection.pipeline.scheduler.get_reservation(sequence);
        self.admission.remove_operation(&mut connection.account, lane, reserved_bytes);
        let (kind, received_at, submitted_at) =
            connection.pipeline.scheduler.describe_operation(sequence);
        if kind == OperationKind::DeleteRange {
            self.range_deadlines.remove_request(index, completion.tag);
        }
        let latency = now - received_at;
        if !connection.pipeline.scheduler.exceeds_batch_limit(sequence, &completion.result) {
            self.counters.record_completion(kind, &completion, latency);
        }
        // One entry per turn bounds the cost in an overload, when every operation is slow.
        if latency >= self.shared.options.slow_log_threshold && self.slow_logged_at != now {
            self.slow_logged_at = now;
            let client = connection.pipeline.session.describe_client();
            self.shared.slow_log.add_entry(kind.get_name(), &completion, latency, client);
        }
        // In overload the wait for a predecessor counts, or replies would come after clients have resent.
        let is_wait_counted = kind != OperationKind::DeleteRange
            && (self.admission.has_waiters() || is_timeout(&completion.result));
        connection.timer.advance_start(if is_wait_counted {
            submitted_at
        } else {
            self.observed_at
        });
        if is_timeout(&completion.result) {
            // The last lookups of an `MGET` get only the rest of its timeout, and show no overload.
            let timeout = self.shared.options.client.get_timeout();
            self.has_timeout[lane as usize] |= !connection.pipeline.is_oldest_multi_key_read()
                || now - submitted_at >= timeout / 2;
            if connection.is_backlogged() && !connection.pipeline.has_expired_input() {
                let observed_at = self.run_queue.limit_observed_at(index, self.observed_at);
                connection.expire_input(Cause::Timeout, timeout, observed_at, now);
            }
        }
        let (pipeline, free_bytes) = (&mut connection.pipeline, self.admission.get_shared_bytes());
        let buffer_bytes = connection.account.used_bytes - pipeline.scheduler.get_reserved_bytes();
        self.step.combining_bytes = free_bytes / 2;
        pipeline.finish_operation(sequence, completion.result, free_bytes, &mut self.step);
        let used_bytes = buffer_bytes + pipeline.scheduler.get_reserved_bytes();
        self.admission.set_used_bytes(&mut connection.account, used_bytes);
        if !self.step.submissions.is_empty() {
            // A failure leaves the older proof, and recurs in the turn.
            let observed_at = self.run_queue.limit_observed_at(index, self.observed_at);
            _ = connection.liveness.update_proof(&connection.socket, observed_at, now);
            self.run_queue.push_now(index);
            self.submit_operations(index);
        } else if lane == Lane::Read && connection.awaits_reads_of(received_at) {
            self.run_queue.push_delayed(index, now);
        } else {
            self.run_queue.push_now(index);
        }
    }
}
