//! The loop of one server thread: its worker, and the connections whose commands that worker runs.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, iter};

use farleaf::{Completion, EngineState, Worker};
use farleaf_socket::{Inbox, Socket};
use mio::Token;
use slab::Slab;

use crate::connection::{Connection, Progress};
use crate::metrics::{Counters, Snapshot};
use crate::pipeline::Turn;
use crate::scheduler::Sequence;
use crate::server::Shared;

/// The commands that one connection may have pending.
const WINDOW: usize = 4096;
/// The same while the thread has [`BUSY_OPERATION_COUNT`] operations running. Overload then queues
/// in the sockets, and every connection still makes progress.
const BUSY_WINDOW: usize = 16;
const BUSY_OPERATION_COUNT: usize = 16_384;
const COMPLETIONS_PER_GROUP: usize = 32;
/// The interval at which timeouts are checked and metrics are published.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);
const RETAINED_BUFFER_BYTES: usize = 1 << 20;

struct Entry {
    /// `None` once closed. The entry stays until its operations complete, since tags name it.
    connection: Option<Connection>,
    running_count: usize,
    /// The share of this connection in `EventLoop::buffered_length`.
    buffered_length: usize,
    is_queued: bool,
}

pub(crate) struct EventLoop {
    shared: Arc<Shared>,
    thread_index: usize,
    worker: Worker,
    inbox: Inbox,
    /// Indexed by token.
    entries: Slab<Entry>,
    run_queue: VecDeque<usize>,
    running_count: usize,
    buffered_length: usize,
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
            shared,
            thread_index,
            worker,
            inbox,
            entries: Slab::new(),
            run_queue: VecDeque::new(),
            running_count: 0,
            buffered_length: 0,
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
            for event in self.worker.get_user_events() {
                if let Some(entry) = self.entries.get_mut(event.token().0)
                    && let Some(connection) = &mut entry.connection
                {
                    connection.socket.handle_event(event);
                    entry.enqueue(event.token().0, &mut self.run_queue);
                }
            }
            self.handle_completions(now);
            while let Some(socket) = self.inbox.pop_socket() {
                self.add_connection(socket, now);
            }
            if self.inbox.is_closed() && self.shutdown_deadline.is_none() {
                self.start_shutdown(now);
            }
            for _ in 0..self.run_queue.len() {
                let index = self.run_queue.pop_front().expect("the length was read above");
                self.run_connection(index, now);
            }
            if self.next_maintenance_at <= now {
                self.run_maintenance(now);
            }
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
        vacant.insert(Entry { connection, running_count: 0, buffered_length: 0, is_queued: false });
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
        self.running_count -= 1;
        let Some(connection) = &mut entry.connection else { return self.close_connection(index) };
        let scheduler = &mut connection.pipeline.scheduler;
        let (kind, received_at) = scheduler.describe_operation(sequence);
        self.counters.record_completion(kind, &completion, now - received_at);
        scheduler.finish_operation(sequence, completion.result, &mut |sequence, request| {
            entry.running_count += 1;
            self.running_count += 1;
            self.worker.submit(encode_tag(index, sequence), request);
        });
        entry.enqueue(index, &mut self.run_queue);
    }

    fn run_connection(&mut self, index: usize, now: Instant) {
        let Some(entry) = self.entries.get_mut(index) else { return };
        let Some(connection) = &mut entry.connection else { return };
        entry.is_queued = false;
        let progress = connection.run_turn(&mut Turn {
            shared: &self.shared,
            now,
            window: if self.running_count < BUSY_OPERATION_COUNT { WINDOW } else { BUSY_WINDOW },
            submit: |sequence, request| {
                entry.running_count += 1;
                self.running_count += 1;
                self.worker.submit(encode_tag(index, sequence), request);
            },
            buffer: &mut self.buffer,
        });
        self.buffered_length -= entry.buffered_length;
        entry.buffered_length = connection.get_buffered_length();
        self.buffered_length += entry.buffered_length;
        match progress {
            Ok(Progress::Runnable) => entry.enqueue(index, &mut self.run_queue),
            Ok(Progress::Waiting) => {}
            Ok(Progress::Finished) | Err(_) => self.close_connection(index),
        }
        while self.buffered_length > self.shared.options.max_buffered_bytes_per_thread
            && let Some((largest, _)) =
                self.entries.iter().max_by_key(|(_, entry)| entry.buffered_length)
        {
            self.evict_connection(largest, "the client has the largest buffers of a full thread");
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
        entry.connection = None;
        self.buffered_length -= std::mem::take(&mut entry.buffered_length);
        if entry.running_count == 0 {
            self.entries.remove(index);
        }
    }

    fn start_shutdown(&mut self, now: Instant) {
        self.shutdown_deadline =
            Some(now + self.shared.options.client.get_timeout() + MAINTENANCE_INTERVAL);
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
            if let Some(Entry { connection: Some(connection), .. }) = self.entries.get_mut(index) {
                connection.shrink_buffers();
                if let Some(reason) = connection.find_timeout(&self.shared, now) {
                    self.evict_connection(index, reason);
                }
            }
        }
        self.buffer.clear();
        self.buffer.shrink_to(RETAINED_BUFFER_BYTES);
        let snapshot = Snapshot {
            counters: self.counters.clone(),
            worker: self.worker.get_metrics(),
            is_ready: matches!(self.worker.get_state(), EngineState::Ready { .. }),
            connection_count: self.entries.len(),
            buffered_bytes: self.buffered_length,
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
