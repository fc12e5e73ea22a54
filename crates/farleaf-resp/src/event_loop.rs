//! The loop of one server thread: its worker, and the connections whose commands that worker runs.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, iter};

use farleaf::{Cause, Completion, EngineState, JoinError, Request, Worker};
use farleaf_socket::{Inbox, Socket};
use mio::Token;
use slab::Slab;

use crate::admission::{Admission, LANES, Lane, RunningOperations};
use crate::connection::{Connection, Progress};
use crate::deadline::PollHistory;
use crate::fairness::{Fairness, UnpipelinedCount};
use crate::large_reads::LargeReadQueue;
use crate::metrics::{Counters, Snapshot};
use crate::pipeline::Turn;
use crate::range_deadlines::RangeDeadlines;
use crate::scheduler::{OperationKind, Sequence, Submission, Submitter, is_timeout};
use crate::server::{OUTCOME_TIMEOUT_DIVISOR, Shared};

const COMPLETIONS_PER_GROUP: usize = 32;
/// The interval at which timeouts are checked and metrics are published is this fraction of the
/// operation timeout, within the bounds.
const MAINTENANCES_PER_TIMEOUT: u32 = 8;
const MIN_MAINTENANCE_INTERVAL: Duration = Duration::from_millis(8);
const MAX_MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);
/// A sleep cannot be told from a pause, so a command can lose two of these from its timeout.
const POLLS_PER_MAINTENANCE: u32 = 8;
/// The longest sleep while commands are pending. Two of them bound the error in the time of a hangup.
const MAX_BUSY_SLEEP_DURATION: Duration = Duration::from_millis(5);
/// During a shutdown, a client may accept none of its replies for this long.
const MAX_SHUTDOWN_STALL_DURATION: Duration = Duration::from_secs(5);
/// While connections wait for memory, a client that holds some may stall for this long.
const MAX_STALL_DURATION: Duration = Duration::from_secs(2);
/// When a large read times out, so do those that have used this fraction of their timeout.
const LARGE_READ_EXPIRY_DIVISOR: u32 = 5;
const RETAINED_BUFFER_BYTES: usize = 1 << 20;

struct Entry {
    /// `None` once closed. The entry stays until its operations complete, since tags name it.
    connection: Option<Connection>,
    running: RunningOperations,
    /// The share of this connection in the memory of the thread.
    used_bytes: usize,
    /// Whether its running operations are to fail at the end of this iteration.
    is_cancelled: bool,
    is_queued: bool,
    /// The latest turn that began with no backlog of commands.
    backlog_started_at: Instant,
    /// The admission queue that it is in.
    waiting_lane: Option<Lane>,
    /// Its position in the queue for the exemption, until its next turn.
    exemption_key: Option<Instant>,
    /// The start of the timeout of its command in the queue of large reads.
    large_read_start: Option<Instant>,
    unpipelined_count: UnpipelinedCount,
}

pub(crate) struct EventLoop {
    shared: Arc<Shared>,
    thread_index: usize,
    worker: Worker,
    inbox: Inbox,
    /// Indexed by token.
    entries: Slab<Entry>,
    run_queue: VecDeque<usize>,
    /// The connections that get a turn after the next poll, which may sleep.
    poll_queue: VecDeque<usize>,
    admission: Admission,
    fairness: Fairness,
    large_reads: LargeReadQueue,
    range_deadlines: Rc<RangeDeadlines>,
    /// The events of the sockets before this time have been handled.
    observed_at: Instant,
    /// By [`Lane`], whether an operation has timed out since the last turn.
    has_timeout: [bool; LANES.len()],
    /// Whether the worker still runs operations of a cancelled entry.
    has_cancellation: bool,
    buffer: Vec<u8>,
    completions: Vec<Completion>,
    counters: Counters,
    maintenance_interval: Duration,
    next_maintenance_at: Instant,
    /// Set by a shutdown: when the commands that are still pending are cancelled.
    cancellation_deadline: Option<Instant>,
}

fn encode_tag(index: usize, lane: Lane, sequence: Sequence) -> u64 {
    ((index as u64) << 2 | lane as u64) << Sequence::BITS | u64::from(sequence)
}

fn decode_tag(tag: u64) -> (usize, Lane, Sequence) {
    let lane = LANES[(tag >> Sequence::BITS & 3) as usize];
    ((tag >> Sequence::BITS >> 2) as usize, lane, tag as Sequence)
}

/// Returns the submitter for the connection at `index`, whose client was connected at `connected_at`.
/// It counts each operation in both of `totals`.
#[inline]
fn create_submitter(
    worker: &mut Worker,
    range_deadlines: &RangeDeadlines,
    mut totals: [&mut RunningOperations; 2],
    index: usize,
    connected_at: Instant,
    now: Instant,
) -> Submitter<impl FnMut(Submission, Request)> {
    let submit = move |Submission { sequence, started_at, reserved_bytes }, request| {
        let is_read = matches!(request, Request::Get(_) | Request::Scan { .. });
        let lane = match request.is_delete() {
            true => Lane::Delete,
            false if is_read => Lane::Read,
            false => Lane::Write,
        };
        totals.iter_mut().for_each(|total| total.add_operation(lane, reserved_bytes));
        let tag = encode_tag(index, lane, sequence);
        let started_at = if is_read { started_at } else { started_at.min(connected_at) };
        if matches!(request, Request::DeleteRange(_)) {
            range_deadlines.add_request(index, tag, connected_at);
        }
        worker.submit_backdated(tag, request, started_at);
    };
    Submitter { now, combining_bytes: 0, submit }
}

impl EventLoop {
    pub(crate) fn new(
        shared: Arc<Shared>,
        thread_index: usize,
        mut worker: Worker,
        inbox: Inbox,
    ) -> Self {
        let maintenance_interval = (shared.options.client.get_timeout() / MAINTENANCES_PER_TIMEOUT)
            .clamp(MIN_MAINTENANCE_INTERVAL, MAX_MAINTENANCE_INTERVAL);
        let range_deadlines = Rc::new(RangeDeadlines::new(shared.options.client.get_timeout()));
        let source = range_deadlines.clone();
        worker.set_cancellation_source(move || source.take_expired_tags());
        let mut event_loop = Self {
            admission: Admission::new(shared.options.max_buffered_bytes_per_thread, Instant::now()),
            fairness: Fairness::new(Instant::now()),
            shared,
            thread_index,
            worker,
            inbox,
            entries: Slab::new(),
            run_queue: VecDeque::new(),
            poll_queue: VecDeque::new(),
            large_reads: LargeReadQueue::default(),
            range_deadlines,
            observed_at: Instant::now(),
            has_timeout: [false; LANES.len()],
            has_cancellation: false,
            buffer: Vec::new(),
            completions: Vec::new(),
            counters: Counters::default(),
            maintenance_interval,
            next_maintenance_at: Instant::now(),
            cancellation_deadline: None,
        };
        event_loop.run_maintenance(Instant::now());
        event_loop
    }

    /// Serves connections until the inbox closes and their replies are delivered.
    pub(crate) fn run(mut self) -> io::Result<()> {
        let (mut now, client_timeout) = (Instant::now(), self.shared.options.client_timeout);
        let mut polls = PollHistory::new(now);
        while (self.cancellation_deadline)
            .is_none_or(|deadline| now < deadline + client_timeout && !self.entries.is_empty())
        {
            let is_idle = !std::mem::take(&mut self.large_reads.has_advanced)
                && self.run_queue.is_empty()
                && !self.admission.can_pass_exemption();
            let wake_at = if is_idle { self.next_maintenance_at } else { now };
            let mut max_sleep_duration = self.maintenance_interval / POLLS_PER_MAINTENANCE;
            if !self.admission.running.is_empty() || !self.poll_queue.is_empty() {
                max_sleep_duration = max_sleep_duration.min(MAX_BUSY_SLEEP_DURATION);
            }
            self.worker.poll(Some(max_sleep_duration.min(wake_at - now)))?;
            self.run_queue.append(&mut self.poll_queue);
            let event_count = self.worker.get_user_events().count();
            self.observed_at = polls.record_poll(now, event_count, self.entries.len());
            now = Instant::now();
            self.cancel_expired_connections();
            self.handle_events(now);
            self.handle_completions(now);
            // These would probably time out too, after they had taken the capacity from newer ones.
            let has_timeout = std::mem::take(&mut self.has_timeout);
            if has_timeout != [false; LANES.len()] {
                self.expire_waiters(|lane| {
                    has_timeout[lane as usize] || has_timeout[Lane::Read as usize]
                });
            }
            while let Some(socket) = self.inbox.pop_socket() {
                if let Err(error) = self.add_connection(socket, now) {
                    tracing::warn!(%error, "dropped a new connection");
                }
            }
            if self.inbox.is_closed() && self.cancellation_deadline.is_none() {
                self.start_shutdown(now);
            }
            for _ in 0..self.run_queue.len() {
                let index = self.run_queue.pop_front().expect("the length was read above");
                self.run_connection(index, None, now);
            }
            if self.next_maintenance_at <= now {
                self.run_maintenance(now);
            }
            self.admit_waiters(now);
            if std::mem::take(&mut self.has_cancellation) {
                self.worker.cancel_requests(|tag| self.entries[decode_tag(tag).0].is_cancelled);
                self.entries.iter_mut().for_each(|(_, entry)| entry.is_cancelled = false);
            }
        }
        self.worker.cancel_requests(|_| true);
        self.worker.close();
        Ok(())
    }

    fn add_connection(&mut self, mut socket: Socket, now: Instant) -> io::Result<()> {
        let vacant = self.entries.vacant_entry();
        socket.register(self.worker.get_registry(), Token(vacant.key()))?;
        vacant.insert(Entry {
            connection: Some(Connection::new(socket, &self.shared, now)?),
            running: RunningOperations::default(),
            used_bytes: 0,
            is_cancelled: false,
            is_queued: false,
            backlog_started_at: now,
            waiting_lane: None,
            exemption_key: None,
            large_read_start: None,
            unpipelined_count: UnpipelinedCount::default(),
        });
        self.counters.accepted_count += 1;
        Ok(())
    }

    /// Cancels the other commands of the connections whose range deletes have reached their deadline.
    fn cancel_expired_connections(&mut self) {
        for index in self.range_deadlines.take_expired_indexes() {
            let entry = &mut self.entries[index];
            let input_length = entry.connection.as_ref().map_or(0, Connection::count_input_bytes);
            self.has_cancellation |= entry.cancel_commands(input_length);
        }
    }

    fn handle_events(&mut self, now: Instant) {
        for event in self.worker.get_user_events() {
            if let Some(entry) = self.entries.get_mut(event.token().0)
                && let Some(connection) = &mut entry.connection
            {
                if connection.handle_event(event, self.observed_at, now) {
                    self.admission.record_abandonment(now);
                    self.has_cancellation |= entry.cancel_commands(usize::MAX);
                }
                entry.enqueue(event.token().0, &mut self.run_queue);
            }
        }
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
        self.counters.record_completion(kind, &completion, now - received_at);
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
        // A failure leaves the older proof, and recurs in the turn.
        _ = connection.liveness.update_proof(&connection.socket, self.observed_at, now);
        let connected_at = connection.liveness.get_connected_at();
        let (pipeline, free_bytes) = (&mut connection.pipeline, self.admission.get_shared_bytes());
        let buffer_bytes = entry.used_bytes - pipeline.scheduler.get_reserved_bytes();
        let combining_bytes = free_bytes / 2;
        let totals = [&mut entry.running, &mut self.admission.running];
        pipeline.finish_operation(
            sequence,
            completion.result,
            free_bytes,
            &mut Submitter {
                combining_bytes,
                ..create_submitter(
                    &mut self.worker,
                    &self.range_deadlines,
                    totals,
                    index,
                    connected_at,
                    now,
                )
            },
        );
        let used_bytes = buffer_bytes + pipeline.scheduler.get_reserved_bytes();
        self.admission.update_usage(&mut entry.used_bytes, used_bytes);
        entry.enqueue(index, &mut self.run_queue);
    }

    /// Runs one turn of a connection. If its wait for admission has just ended, that was in `dequeued_lane`.
    fn run_connection(&mut self, index: usize, dequeued_lane: Option<Lane>, now: Instant) {
        let connection_count = self.entries.len();
        let Some(entry) = self.entries.get_mut(index) else { return };
        let Some(connection) = &mut entry.connection else { return };
        entry.is_queued &= dequeued_lane.is_some();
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
        let totals = [&mut entry.running, &mut self.admission.running];
        let progress = connection.run_turn(&mut Turn {
            shared: &self.shared,
            observed_at,
            grant,
            command_limit: self.fairness.get_command_limit(now),
            is_running,
            // The first large read may wait for the exemption.
            can_run_large_read: grant.is_exempt || self.large_reads.can_run(index),
            submitter: create_submitter(
                &mut self.worker,
                &self.range_deadlines,
                totals,
                index,
                connected_at,
                now,
            ),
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
        let waiting_lane = entry.waiting_lane.take().filter(|_| dequeued_lane.is_none());
        match progress {
            Ok(Progress::Runnable) => entry.enqueue(index, &mut self.run_queue),
            Ok(Progress::NotExempt) => {
                let started_at = connection.get_timeout_start(now);
                if self.admission.request_exemption(index, started_at) {
                    connection.pipeline.read_timer.extend_once(timeout / OUTCOME_TIMEOUT_DIVISOR);
                    entry.enqueue(index, &mut self.run_queue);
                } else {
                    entry.exemption_key = Some(started_at);
                    entry.enqueue(index, &mut self.poll_queue);
                }
            }
            Ok(Progress::Polling) => entry.enqueue(index, &mut self.poll_queue),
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

    fn admit_waiters(&mut self, now: Instant) {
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
    fn expire_waiters(&mut self, is_selected: impl Fn(Lane) -> bool) {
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
            .map(|(index, entry)| (entry.used_bytes, index))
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
        self.has_cancellation |= entry.cancel_commands(usize::MAX);
        (entry.connection, entry.waiting_lane) = (None, None);
        self.range_deadlines.remove_connection(index);
        self.admission.update_exemption(index, 0);
        self.large_reads.update_read(index, &mut entry.large_read_start, None);
        if let Some(started_at) = entry.exemption_key.take() {
            self.admission.remove_exemption_waiter(index, started_at);
        }
        self.admission
            .update_usage(&mut entry.used_bytes, entry.running.reserved_bytes.iter().sum());
        if entry.running.is_empty() {
            self.entries.remove(index);
        }
    }

    fn start_shutdown(&mut self, now: Instant) {
        self.cancellation_deadline = Some(now + self.shared.options.client.get_timeout() * 2);
        for (index, entry) in &mut self.entries {
            if let Some(connection) = &mut entry.connection {
                connection.pipeline.close();
                entry.enqueue(index, &mut self.run_queue);
            }
        }
    }

    /// Checks the timeouts of the connection at `index`.
    fn maintain_connection(&mut self, index: usize, now: Instant) {
        let Some(entry) = self.entries.get_mut(index) else { return };
        let Some(connection) = &mut entry.connection else { return };
        connection.shrink_buffers();
        self.admission.update_usage(&mut entry.used_bytes, connection.get_used_bytes());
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
        let cancelled_length = if self.cancellation_deadline.is_some_and(|it| it <= now) {
            Some(usize::MAX)
        } else {
            // The client may be connected after all, and its later commands then run.
            (connection.has_abandoned_range_delete(timeout, self.observed_at, now))
                .then(|| connection.count_input_bytes())
        };
        self.range_deadlines.record_proof(index, connection.liveness.get_connected_at());
        let is_waiting = entry.waiting_lane.is_some()
            || (connection.is_backlogged() && entry.running.is_empty());
        // Other connections may have freed the memory that a stalled one lacks.
        if cancelled_length.is_some()
            || connection.is_stalled()
            || (is_waiting && now - connection.get_timeout_start(now) >= timeout)
        {
            entry.enqueue(index, &mut self.run_queue);
        }
        self.has_cancellation |= cancelled_length.is_some_and(|it| entry.cancel_commands(it));
    }

    fn run_maintenance(&mut self, now: Instant) {
        self.next_maintenance_at = now + self.maintenance_interval;
        (0..self.entries.capacity()).for_each(|index| self.maintain_connection(index, now));
        self.admission.retain_waiters(|lane, index| {
            self.entries.get(index).is_some_and(|entry| entry.waiting_lane == Some(lane))
        });
        if std::mem::take(&mut self.admission.is_exemption_awaited) || self.admission.has_waiters()
        {
            self.evict_stalled_connections(now);
        }
        self.buffer.clear();
        self.buffer.shrink_to(RETAINED_BUFFER_BYTES);
        let worker = self.worker.get_metrics();
        let distances = worker.links.values().filter_map(|link| link.distance);
        self.fairness.set_distance(distances.max().unwrap_or_default());
        let snapshot = Snapshot {
            counters: self.counters.clone(),
            worker,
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
    /// Fails the commands that are not running, up to the end of `input_length` bytes of input.
    /// Returns whether the worker must cancel others.
    fn cancel_commands(&mut self, input_length: usize) -> bool {
        if let Some(connection) = &mut self.connection {
            connection.pipeline.cancel_commands(input_length);
        }
        self.is_cancelled = !self.running.is_empty();
        self.is_cancelled
    }

    #[inline]
    fn enqueue(&mut self, index: usize, run_queue: &mut VecDeque<usize>) {
        if !std::mem::replace(&mut self.is_queued, true) {
            run_queue.push_back(index);
        }
    }
}
