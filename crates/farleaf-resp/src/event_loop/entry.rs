//! What the event loop keeps for one connection.

use std::time::Instant;

use crate::admission::{Lane, RunningOperations};
use crate::connection::Connection;
use crate::fairness::UnpipelinedCount;

pub(super) struct Entry {
    /// `None` once closed. The entry stays until its operations complete, since tags name it.
    pub(super) connection: Option<Connection>,
    pub(super) running: RunningOperations,
    /// The share of this connection in the memory of the thread.
    pub(super) used_bytes: usize,
    /// Whether its running operations are to fail at the end of this iteration.
    pub(super) is_cancelled: bool,
    /// The latest turn that began with no backlog of commands.
    pub(super) backlog_started_at: Instant,
    /// The admission queue that it is in.
    pub(super) waiting_lane: Option<Lane>,
    /// Its position in the queue for the exemption, until its next turn.
    pub(super) exemption_key: Option<Instant>,
    /// The start of the timeout of its command in the queue of large reads.
    pub(super) large_read_start: Option<Instant>,
    pub(super) unpipelined_count: UnpipelinedCount,
}

impl Entry {
    pub(super) fn new(connection: Connection, now: Instant) -> Self {
        Self {
            connection: Some(connection),
            running: RunningOperations::default(),
            used_bytes: 0,
            is_cancelled: false,
            backlog_started_at: now,
            waiting_lane: None,
            exemption_key: None,
            large_read_start: None,
            unpipelined_count: UnpipelinedCount::default(),
        }
    }

    /// Fails the commands that are not running, up to the end of `input_length` bytes of input.
    /// Returns whether the worker must cancel others.
    pub(super) fn cancel_commands(&mut self, input_length: usize) -> bool {
        if let Some(connection) = &mut self.connection {
            connection.pipeline.cancel_commands(input_length);
        }
        self.is_cancelled = !self.running.is_empty();
        self.is_cancelled
    }
}
