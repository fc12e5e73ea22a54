//! The loop of one server thread: its worker, and the connections whose commands that worker runs.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, iter};

use farleaf::{Cause, Completion, EngineState, JoinError, Worker};
use farleaf_socket::{Inbox, Socket};
use mio::Token;
use slab::Slab;

use crate::admission::{Admission, Usage};
use crate::connection::{Connection, Progress};
use crate::metrics::{Counters, Snapshot};
use crate::pipeline::Turn;
use crate::scheduler::{Sequence, is_timeout};
use crate::server::Shared;

const COMPLETIONS_PER_GROUP: usize = 32;
/// The interval at which timeouts are checked and metrics are published.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);
/// While connections wait for memory, a client that holds some may stall for this long.
const MAX_STALL_DURATION: Duration = Duration::from_secs(2);
const RETAINED_BUFFER_BYTES: usize = 1 << 20;

struct Entry {
    /// `None` once closed. The entry stays until its operations complete, since tags name it.
    connection: Option<Connection>,
    running_count: usize,
    /// The share of this connection in the usage of the thread.
    usage: Usage,
    is_queued: bool,
    /// The latest turn that began with no backlog of commands.
    backlog_started_at: Instant,
    /// Since when it is in the admission queue.
    waiting_since: Option<Instant>,
}

pub(crate) struct EventLoop {
    shared: Arc<Shared>,
    thread_index: usize,
    worker: Worker,
    inbox: Inbox,
    /// Indexed by token.
    entries: Slab<Entry>,
    run_queue: VecDeque<usize>,
    admission: Admission,
    /// Whether an operation has timed out since the last turn.
    has_timeout: bool,
    buffer: Vec<u8>,
    completions: Vec<Completion>,
    counters: Counters,
    next_maintenance_at: Instant,
    shutdown_deadline: Option<Instant>,
}

fn encode_tag(index: usize, sequence: Sequence) -> u64 {
    (index as u64) << Sequence::BITS | u64::from(sequence)
}

fn decode_tag(tag: u64) -> (usize, Sequence) {
    ((tag >> Sequence::BITS) as usize, tag as Sequence)
}

impl EventLoop {
    pub(crate) fn new(
        shared: Arc<Shared>,
        thread_index: usize,
        worker: Worker,
        inbox: Inbox,
    ) -> Self {
        let mut event_loop = Self {
            admission: Admission::new(shared.options.max_buffered_bytes_per_thread, Instant::now()),
            shared,
            thread_index,
            worker,
            inbox,
            entries: Slab::new(),
            run_queue: VecDeque::new(),
            has_timeout: false,
            buffer: Vec::new(),
            completions: Vec::new(),
            counters: Counters::default(),
            next_maintenance_at: Instant::now(),
            shutdown_deadline: None,
        };
        event_loop.run_maintenance(Instant::now());
        event_loop
    }

    /// Serves connections until the inbox closes and their commands have finished.
    pub(crate) fn run(mut self) -> io::Result<()> {
        let mut now = Instant::now();
        while self
            .shutdown_deadline
            .is_none_or(|deadline| now < deadline && !self.entries.is_empty())
        {
            let wake_at = if self.run_queue.is_empty() { self.next_maintenance_at } else { now };
            self.worker.poll(Some(wake_at - now))?;
            now = Instant::now();
            if now > self.next_maintenance_at + MAINTENANCE_INTERVAL {
                self.admission.record_pause(now);
            }
            for event in self.worker.get_user_events() {
                if let Some(entry) = self.entries.get_mut(event.token().0)
                    && let Some(connection) = &mut entry.connection
                {
                    connection.socket.handle_event(event);
                    entry.enqueue(event.token().0, &mut self.run_queue);
                }
            }
            self.handle_completions(now);
            if std::mem::take(&mut self.has_timeout) {
                // These would probably time out too, and their clients would wait twice as long.
                self.expire_waiters(Duration::ZERO, Cause::Timeout, now);
            }
            while let Some(socket) = self.inbox.pop_socket() {
                self.add_connection(socket, now);
            }
            if self.inbox.is_closed() && self.shutdown_deadline.is_none() {
                self.start_shutdown(now);
            }
            for _ in 0..self.run_queue.len() {
                let index = self.run_queue.pop_front().expect("the length was read above");
                self.run_connection(index, false, now);
            }
            if self.next_maintenance_at <= now {
                self.run_maintenance(now);
            }
            self.admit_waiters(now);
        }
        self.worker.close();
        Ok(())
    }

    fn add_connection(&mut self, mut socket: Socket, now: Instant) {
        let vacant = self.entries.vacant_entry();
        if let Err(error) = socket.register(self.worker.get_registry(), Token(vacant.key())) {
            return tracing::warn!(%error, "dropped a new connection");
        }
        let connection = Some(Connection::new(socket, &self.shared, now));
        vacant.insert(Entry {
            connection,
            running_count: 0,
            usage: Usage::default(),
            is_queued: false,
            backlog_started_at: now,
            waiting_since: None,
        });
        self.counters.accepted_count += 1;
    }

    /// Handles all completions, in groups whose cache misses overlap.
    fn handle_completions(&mut self, now: Instant) {
        let mut group = std::mem::take(&mut self.completions);
        loop {
            group
                .extend(iter::from_fn(|| self.worker.pop_completion()).take(COMPLETIONS_PER_GROUP));
            if group.is_empty() {
                self.completions = group;
                return;
            }
            for (index, sequence) in group.iter().map(|completion| decode_tag(completion.tag)) {
                if let Some(connection) = &self.entries[index].connection {
                    connection.pipeline.scheduler.prefetch_operation(sequence);
                }
            }
            group.drain(..).for_each(|completion| self.handle_completion(completion, now));
        }
    }

    #[inline]
    fn handle_completion(&mut self, completion: Completion, now: Instant) {
        let (index, sequence) = decode_tag(completion.tag);
        let entry = &mut self.entries[index];
        entry.running_count -= 1;
        self.admission.running_count -= 1;
        let Some(connection) = &mut entry.connection else { return self.close_connection(index) };
        let (kind, received_at) = connection.pipeline.scheduler.describe_operation(sequence);
        self.counters.record_completion(kind, &completion, now - received_at);
        if is_timeout(&completion.result) {
            self.has_timeout = true;
            if connection.is_backlogged() && !connection.pipeline.has_expired_input() {
                connection.expire_input(Cause::Timeout);
            }
        }
        let (pipeline, free_bytes) = (&mut connection.pipeline, self.admission.get_free_bytes());
        pipeline.finish_operation(
            sequence,
            completion.result,
            free_bytes,
            &mut |sequence, request| {
                entry.running_count += 1;
                self.admission.running_count += 1;
                self.worker.submit(encode_tag(index, sequence), request);
            },
        );
        let usage =
            Usage { operation_bytes: pipeline.scheduler.get_reserved_bytes(), ..entry.usage };
        self.admission.update_usage(&mut entry.usage, usage);
        entry.enqueue(index, &mut self.run_queue);
    }

    /// Runs one turn of a connection, which `is_dequeued` if its wait for admission has just ended.
    fn run_connection(&mut self, index: usize, is_dequeued: bool, now: Instant) {
        let connection_count = self.entries.len();
        let Some(entry) = self.entries.get_mut(index) else { return };
        let Some(connection) = &mut entry.connection else { return };
        entry.is_queued &= is_dequeued;
        let was_backlogged = connection.is_backlogged();
        if !was_backlogged {
            entry.backlog_started_at = now;
        }
        if connection.socket.has_hangup()
            && !connection.pipeline.has_expired_input()
            && self.admission.refuses_closed_client(entry.running_count, now)
        {
            connection.expire_input(Cause::Overloaded);
            if connection.pipeline.has_expired_input() {
                self.admission.record_abandonment(now);
            }
        }
        let progress = connection.run_turn(&mut Turn {
            shared: &self.shared,
            now,
            grant: self.admission.create_grant(entry.usage, connection_count, is_dequeued, now),
            is_running: entry.running_count > 0,
            submit: |sequence, request| {
                entry.running_count += 1;
                self.admission.running_count += 1;
                self.worker.submit(encode_tag(index, sequence), request);
            },
            buffer: &mut self.buffer,
        });
        self.counters.command_count += std::mem::take(&mut connection.pipeline.command_count);
        self.counters.expired_count += std::mem::take(&mut connection.pipeline.expired_count);
        if self.admission.is_memory_scarce() {
            connection.shrink_buffers();
        }
        self.admission.update_usage(&mut entry.usage, connection.get_usage());
        let waiting_since = entry.waiting_since.take();
        match progress {
            Ok(Progress::Runnable) => entry.enqueue(index, &mut self.run_queue),
            Ok(Progress::Waiting) => {}
            Ok(Progress::NotAdmitted) => {
                entry.waiting_since = waiting_since.or_else(|| {
                    self.admission.push_waiter(index, entry.backlog_started_at, now);
                    Some(now)
                });
            }
            Ok(Progress::Finished) | Err(_) => {
                if was_backlogged || entry.running_count > 0 {
                    self.admission.record_abandonment(now);
                }
                self.close_connection(index);
            }
        }
    }

    fn admit_waiters(&mut self, now: Instant) {
        let is_waiting = |entry: &Entry| entry.waiting_since.is_some();
        while let Some(index) = self.admission.pop_waiter(now) {
            if self.entries.get(index).is_some_and(is_waiting) {
                self.run_connection(index, true, now);
            }
        }
        // Only the largest connection exceeds the budget, so the sum of the others cannot grow.
        if self.admission.is_deadlocked()
            && let Some((index, largest)) =
                self.entries.iter().max_by_key(|(_, entry)| entry.usage.get_total())
            && is_waiting(largest)
        {
            self.run_connection(index, true, now);
        }
    }

    /// Fails the commands of each connection that has waited for admission for `min_duration`.
    fn expire_waiters(&mut self, min_duration: Duration, cause: Cause, now: Instant) {
        for (index, entry) in &mut self.entries {
            if let Some(connection) = &mut entry.connection
                && entry.waiting_since.is_some_and(|since| now - since >= min_duration)
                && connection.socket.get_unsent_length() == 0
            {
                connection.expire_input(cause);
                entry.enqueue(index, &mut self.run_queue);
            }
        }
    }

    /// Closes stalled connections, largest first, until memory is no longer scarce.
    fn evict_stalled_connections(&mut self, now: Instant) {
        let is_stalled =
            |connection: &Connection| connection.get_stall_duration(now) >= MAX_STALL_DURATION;
        let mut stalled: Vec<_> = (self.entries.iter())
            .filter(|(_, entry)| entry.connection.as_ref().is_some_and(is_stalled))
            .map(|(index, entry)| (entry.usage.get_total(), index))
            .collect();
        stalled.sort_unstable();
        while self.admission.is_memory_scarce()
            && let Some((_, index)) = stalled.pop()
        {
            self.evict_connection(index, "the client has stalled, and others wait for its memory");
        }
    }

    fn evict_connection(&mut self, index: usize, reason: &'static str) {
        if let Some(connection) = &self.entries[index].connection {
            tracing::warn!(peer = %connection.socket.get_peer_address(), reason, "closed a connection");
        }
        self.counters.eviction_count += 1;
        self.close_connection(index);
    }

    fn close_connection(&mut self, index: usize) {
        let entry = &mut self.entries[index];
        (entry.connection, entry.waiting_since) = (None, None);
        // The worker cannot cancel an operation, so its reservation stays.
        let operation_bytes = if entry.running_count > 0 { entry.usage.operation_bytes } else { 0 };
        self.admission.update_usage(&mut entry.usage, Usage { operation_bytes, buffer_bytes: 0 });
        if entry.running_count == 0 {
            self.entries.remove(index);
        }
    }

    fn start_shutdown(&mut self, now: Instant) {
        self.shutdown_deadline =
            Some(now + self.shared.options.client.get_timeout() * 2 + MAINTENANCE_INTERVAL);
        for (index, entry) in &mut self.entries {
            if let Some(connection) = &mut entry.connection {
                connection.pipeline.close();
                entry.enqueue(index, &mut self.run_queue);
            }
        }
    }

    fn run_maintenance(&mut self, now: Instant) {
        self.next_maintenance_at = now + MAINTENANCE_INTERVAL;
        for index in 0..self.entries.capacity() {
            if let Some(entry) = self.entries.get_mut(index)
                && let Some(connection) = &mut entry.connection
            {
                connection.shrink_buffers();
                self.admission.update_usage(&mut entry.usage, connection.get_usage());
                if let Some(reason) = connection.find_timeout(&self.shared, now) {
                    self.evict_connection(index, reason);
                } else if connection.is_stalled() {
                    // Other connections may have freed the memory that it lacks.
                    entry.enqueue(index, &mut self.run_queue);
                }
            }
        }
        self.expire_waiters(self.shared.options.client.get_timeout(), Cause::Overloaded, now);
        let is_waiting = |entry: &Entry| entry.waiting_since.is_some();
        self.admission.retain_waiters(|index| self.entries.get(index).is_some_and(is_waiting));
        if self.admission.has_waiters() {
            self.evict_stalled_connections(now);
        }
        self.buffer.clear();
        self.buffer.shrink_to(RETAINED_BUFFER_BYTES);
        let snapshot = Snapshot {
            counters: self.counters.clone(),
            worker: self.worker.get_metrics(),
            is_ready: matches!(self.worker.get_state(), EngineState::Ready { .. }),
            is_pool_lost: matches!(
                self.worker.get_state(),
                EngineState::Joining { last_error: Some(JoinError::PoolLost) }
            ),
            connection_count: self.entries.len(),
            buffered_bytes: self.admission.get_used_bytes(),
        };
        self.shared.publish_snapshot(self.thread_index, snapshot);
    }
}

impl Entry {
    #[inline]
    fn enqueue(&mut self, index: usize, run_queue: &mut VecDeque<usize>) {
        if !std::mem::replace(&mut self.is_queued, true) {
            run_queue.push_back(index);
        }
    }
}
