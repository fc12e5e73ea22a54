//! The loop of one server thread: its worker, and the connections whose commands that worker runs.

mod busy_poll;
mod maintenance;
mod operations;
mod run_queue;
mod turns;

use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use farleaf::{Completion, Worker};
use farleaf_socket::{Inbox, Socket};
use mio::Token;
use slab::Slab;

use crate::admission::{Admission, LANES, Lane};
use crate::connection::Connection;
use crate::metrics::Counters;
use crate::scheduler::Step;
use crate::shared::Shared;
use crate::timeouts::{PollHistory, RangeDeadlines};
use busy_poll::BusyPoll;
use operations::Tag;
use run_queue::{RunQueue, TurnClass};

/// The interval at which timeouts are checked and metrics are published is this fraction of the
/// operation timeout, within the bounds.
const MAINTENANCES_PER_TIMEOUT: u32 = 8;
const MIN_MAINTENANCE_INTERVAL: Duration = Duration::from_millis(8);
const MAX_MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);
/// A sleep cannot be told from a pause, so a command can lose two of these from its timeout.
const POLLS_PER_MAINTENANCE: u32 = 8;
/// The longest sleep while commands are pending. Two of them bound the error in the time of a hangup.
const MAX_BUSY_SLEEP_DURATION: Duration = Duration::from_millis(5);
/// A shutdown waits this long for the `EXEC` of an open transaction.
const TRANSACTION_SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
/// A suspend of this length, or of this fraction of the timeout, closes all connections. After a shorter one, TCP
/// retransmits what the machine has missed within the timeout.
const MIN_SUSPEND_DURATION: Duration = Duration::from_millis(500);
const SUSPEND_TIMEOUT_DIVISOR: u32 = 3;

pub(crate) struct EventLoop {
    shared: Arc<Shared>,
    thread_index: usize,
    worker: Worker,
    inbox: Inbox,
    /// Indexed by token.
    connections: Slab<Connection>,
    run_queue: RunQueue,
    /// When the last iteration finished the turns of the ready connections.
    turns_ended_at: Instant,
    busy_poll: BusyPoll,
    admission: Admission,
    range_deadlines: Rc<RangeDeadlines>,
    /// The events of the sockets before this time have been handled.
    observed_at: Instant,
    /// By [`Lane`], whether an operation has timed out since the last turn.
    has_timeout: [bool; LANES.len()],
    /// Whether the worker still runs operations of a cancelled or closed connection.
    has_cancellation: bool,
    step: Step,
    buffer: Vec<u8>,
    completions: Vec<Completion>,
    counters: Counters,
    /// When this thread last added to the slow log.
    slow_logged_at: Instant,
    maintenance_interval: Duration,
    next_maintenance_at: Instant,
    /// Set by a shutdown: when the commands that are still pending are cancelled.
    cancellation_deadline: Option<Instant>,
    /// That of [`Worker::get_suspended_duration`] in the last iteration.
    suspended_duration: Duration,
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
            shared,
            thread_index,
            suspended_duration: worker.get_suspended_duration(),
            worker,
            inbox,
            connections: Slab::new(),
            run_queue: RunQueue::default(),
            turns_ended_at: Instant::now(),
            busy_poll: BusyPoll::default(),
            range_deadlines,
            observed_at: Instant::now(),
            has_timeout: [false; LANES.len()],
            has_cancellation: false,
            step: Step::new(Instant::now()),
            buffer: Vec::new(),
            completions: Vec::new(),
            counters: Counters::default(),
            slow_logged_at: Instant::now(),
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
        let (mut polls, exit_delay) =
            (PollHistory::new(now), TRANSACTION_SHUTDOWN_TIMEOUT + client_timeout);
        while (self.cancellation_deadline)
            .is_none_or(|deadline| now < deadline + exit_delay && !self.connections.is_empty())
        {
            let sleep_duration = self.get_sleep_duration(now);
            self.worker.poll(Some(sleep_duration))?;
            self.run_queue.record_poll();
            let event_count = self.worker.get_user_events().count();
            self.observed_at = polls.record_poll(now, event_count, self.connections.len());
            now = Instant::now();
            self.run_iteration(now);
        }
        self.worker.cancel_requests(|_| true);
        self.worker.close();
        Ok(())
    }

    /// Does the work between two polls.
    fn run_iteration(&mut self, now: Instant) {
        self.step.now = now;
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
        self.handle_suspend();
        if self.inbox.is_closed() && self.cancellation_deadline.is_none() {
            self.start_shutdown(now);
        }
        self.run_ready_connections(now);
        if self.next_maintenance_at <= now {
            self.run_maintenance(now);
        }
        self.admit_waiters(now);
        if std::mem::take(&mut self.has_cancellation) {
            let find_connection =
                |tag: Tag| self.connections.get(tag.index).filter(|it| tag.is_from(it));
            self.worker.cancel_requests(|tag| {
                find_connection(Tag::decode(tag)).is_none_or(|it| it.is_cancelled)
            });
            self.connections.iter_mut().for_each(|(_, connection)| connection.is_cancelled = false);
        }
    }

    /// Returns for how long the next poll may wait for an event.
    fn get_sleep_duration(&mut self, now: Instant) -> Duration {
        let turn_at = self.run_queue.find_next_time(now).unwrap_or(self.next_maintenance_at);
        // While operations run, the worker decides whether to poll.
        if self.admission.take_progress_flag()
            || (turn_at > now
                && !self.admission.has_running_operations()
                && self.busy_poll.continue_polling(now))
        {
            return Duration::ZERO;
        }
        let mut max_duration = self.maintenance_interval / POLLS_PER_MAINTENANCE;
        if self.admission.has_running_operations() || self.run_queue.awaits_poll() {
            max_duration = max_duration.min(MAX_BUSY_SLEEP_DURATION);
        }
        max_duration.min(turn_at.min(self.next_maintenance_at) - now)
    }

    fn add_connection(&mut self, mut socket: Socket, now: Instant) -> io::Result<()> {
        let (index, serial_number) = (self.connections.vacant_key(), self.counters.accepted_count);
        socket.register(self.worker.get_registry(), Token(index))?;
        self.connections.insert(Connection::new(socket, index, serial_number, &self.shared, now)?);
        let is_open = self.shared.options.users.is_empty() && self.shared.options.tls.is_none();
        let class = if is_open { TurnClass::Normal } else { TurnClass::Unauthenticated };
        self.run_queue.add_connection(index, class);
        self.counters.accepted_count += 1;
        Ok(())
    }

    /// Cancels the other commands of the connections whose range deletes have reached their deadline.
    fn cancel_expired_connections(&mut self) {
        for index in self.range_deadlines.take_expired_indexes() {
            let connection = &mut self.connections[index];
            self.has_cancellation |= connection.cancel_commands(connection.count_input_bytes());
        }
    }

    fn handle_events(&mut self, now: Instant) {
        for event in self.worker.get_user_events() {
            if let Some(connection) = self.connections.get_mut(event.token().0) {
                if connection.handle_event(event, self.observed_at, now) {
                    self.admission.record_abandonment(now);
                    self.has_cancellation |= connection.cancel_commands(usize::MAX);
                }
                self.run_queue.push_event(event.token().0, self.observed_at);
            }
        }
    }

    /// Its running operations are cancelled before the next poll.
    fn close_connection(&mut self, index: usize) {
        let connection = self.connections.remove(index);
        self.has_cancellation |= connection.is_running();
        self.range_deadlines.remove_connection(index);
        self.admission.close_account(connection.account);
    }

    /// Cancels all commands and closes all connections after a long suspend of the machine, since the commands and the
    /// close of a client that has given up may arrive much later. The worker counts a short one toward the timeouts.
    #[inline]
    fn handle_suspend(&mut self) {
        let total = self.worker.get_suspended_duration();
        let duration = total - std::mem::replace(&mut self.suspended_duration, total);
        if duration.is_zero() {
            return;
        }
        let timeout = self.shared.options.client.get_timeout();
        if duration < MIN_SUSPEND_DURATION.min(timeout / SUSPEND_TIMEOUT_DIVISOR) {
            // The deadline of a range delete is not the worker's.
            for (index, Connection { pipeline, liveness, .. }) in &mut self.connections {
                if pipeline.scheduler.has_range_delete() {
                    liveness.backdate_proof(duration);
                    self.range_deadlines.record_proof(index, liveness.get_connected_at());
                }
            }
            return;
        }
        tracing::warn!(?duration, "closing all connections after a suspend of the machine");
        for (index, connection) in &mut self.connections {
            self.has_cancellation |= connection.cancel_commands(usize::MAX);
            connection.pipeline.session.abort_transaction();
            connection.pipeline.close_after_transaction();
            self.run_queue.push_now(index);
        }
    }

    fn start_shutdown(&mut self, now: Instant) {
        self.cancellation_deadline = Some(now + self.shared.options.client.get_timeout() * 2);
        for (index, connection) in &mut self.connections {
            connection.pipeline.close_after_transaction();
            self.run_queue.push_now(index);
        }
    }
}
