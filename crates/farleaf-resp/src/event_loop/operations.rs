//! The operations of the connections in the worker: their submission and their completion.

use std::iter;
use std::time::Instant;

use farleaf::{Cause, Completion, Request};

use super::EventLoop;
use crate::admission::{LANES, Lane};
use crate::scheduler::{OperationKind, Sequence, Submission, is_timeout};

const COMPLETIONS_PER_GROUP: usize = 32;

fn encode_tag(index: usize, lane: Lane, sequence: Sequence) -> u64 {
    ((index as u64) << 2 | lane as u64) << Sequence::BITS | u64::from(sequence)
}

pub(super) fn decode_tag(tag: u64) -> (usize, Lane, Sequence) {
    let lane = LANES[(tag >> Sequence::BITS & 3) as usize];
    ((tag >> Sequence::BITS >> 2) as usize, lane, tag as Sequence)
}

impl EventLoop {
    /// Submits the operations that a step of the connection at `index` has started. Its client was connected at
    /// `connected_at`.
    pub(super) fn submit_operations(&mut self, index: usize, connected_at: Instant) {
        let running = &mut self.entries[index].running;
        for Submission { request, sequence, started_at, reserved_bytes } in
            self.step.submissions.drain(..)
        {
            let lane = Lane::for_request(&request);
            running.add_operation(lane, reserved_bytes);
            self.admission.running.add_operation(lane, reserved_bytes);
            let tag = encode_tag(index, lane, sequence);
            if matches!(request, Request::DeleteRange(_)) {
                self.range_deadlines.add_request(index, tag, connected_at);
            }
            let started_at =
                if lane == Lane::Read { started_at } else { started_at.min(connected_at) };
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
            for (index, _, sequence) in group.iter().map(|completion| decode_tag(completion.tag)) {
                if let Some(connection) = &self.entries[index].connection {
                    connection.pipeline.scheduler.prefetch_operation(sequence);
                }
            }
            group.drain(..).for_each(|completion| self.handle_completion(completion, now));
        }
    }

    #[inline]
    fn handle_completion(&mut self, completion: Completion, now: Instant) {
        let (index, lane, sequence) = decode_tag(completion.tag);
        let entry = &mut self.entries[index];
        let reserved_bytes = match &entry.connection {
            Some(connection) => connection.pipeline.scheduler.get_reservation(sequence),
            None => {
                entry.running.reserved_bytes[lane as usize] / entry.running.counts[lane as usize]
            }
        };
        entry.running.remove_operation(lane, reserved_bytes);
        self.admission.running.remove_operation(lane, reserved_bytes);
        let Some(connection) = &mut entry.connection else { return self.close_connection(index) };
        let (kind, received_at, submitted_at) =
            connection.pipeline.scheduler.describe_operation(sequence);
        if kind == OperationKind::DeleteRange {
            self.range_deadlines.remove_request(index, completion.tag);
        }
        let latency = now - received_at;
        self.counters.record_completion(kind, &completion, latency);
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
            self.has_timeout[lane as usize] |= !connection.pipeline.is_oldest_multi_key_read()
                || now - submitted_at >= self.shared.options.client.get_timeout() / 2;
            if connection.is_backlogged() && !connection.pipeline.has_expired_input() {
                connection.expire_input(Cause::Timeout);
            }
        }
        let (pipeline, free_bytes) = (&mut connection.pipeline, self.admission.get_shared_bytes());
        let buffer_bytes = entry.used_bytes - pipeline.scheduler.get_reserved_bytes();
        self.step.combining_bytes = free_bytes / 2;
        pipeline.finish_operation(sequence, completion.result, free_bytes, &mut self.step);
        let used_bytes = buffer_bytes + pipeline.scheduler.get_reserved_bytes();
        self.admission.update_usage(&mut entry.used_bytes, used_bytes);
        if !self.step.submissions.is_empty() {
            // A failure leaves the older proof, and recurs in the turn.
            _ = connection.liveness.update_proof(&connection.socket, self.observed_at, now);
            let connected_at = connection.liveness.get_connected_at();
            self.run_queue.push_now(index);
            self.submit_operations(index, connected_at);
        } else if lane == Lane::Read
            && entry.running.counts[Lane::Read as usize] > 0
            && pipeline.scheduler.get_newest_arrival() == Some(received_at)
            && !connection.is_backlogged()
        {
            self.run_queue.push_delayed(index, now);
        } else {
            self.run_queue.push_now(index);
        }
    }
}
