//! The driver of the memory servers: it executes frames one verb, or part of a verb, at a time.

use std::sync::Arc;
use std::time::Duration;

use farleaf_fabric::Timestamp;
use farleaf_fabric::wire::{ReplyHeader, ReplyStatus};
use farleaf_memory::{Connection, Execution, Memory, Request, Step};

use super::clock::Clock;
use super::disk::Disk;
use super::fencing::Access;
use super::link_speed::InboundLimit;
use super::{Direction, Event, Network, Pipe, ServerId, Slowdown};

const LEASE_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A suspended frame is checked again after a round trip, or after this time if that is longer.
const SUSPENSION_INTERVAL: Duration = Duration::from_micros(100);
/// A frame stalls for at most this long in all, so that a large one does not look like a pause.
const MAX_STALL_ROUND_TRIPS: u32 = 6;

pub(super) struct Server {
    /// `None` while the process is down.
    pub(super) memory: Option<Arc<Memory>>,
    /// `None` without a redo log.
    pub(super) disk: Option<Disk>,
    /// Without one, a sync takes the same time whatever it writes.
    pub(super) disk_bytes_per_second: Option<u64>,
    /// Whether an [`Event::FinishSync`] is scheduled.
    pub(super) is_syncing: bool,
    pub(super) clock: Clock,
    pub(super) is_paused: bool,
    pub(super) slowdown: Slowdown,
    /// The size in bytes above which a frame in that direction never arrives.
    pub(super) frame_limit: Option<(Direction, usize)>,
    /// When the messages that are queued for its link will have passed.
    pub(super) link_free_at: Timestamp,
    pub(super) inbound_limit: Option<InboundLimit>,
}

impl Network {
    /// Starts an empty server at a new address.
    pub fn add_server(&mut self) -> ServerId {
        self.servers.push(Server {
            memory: None,
            disk: None,
            disk_bytes_per_second: None,
            is_syncing: false,
            clock: Clock::new(self.now),
            is_paused: false,
            slowdown: Slowdown::default(),
            frame_limit: None,
            link_free_at: self.now,
            inbound_limit: None,
        });
        let server = ServerId(self.servers.len() - 1);
        self.restart_server(server);
        server
    }

    /// Returns the memory of `server`, for inspection, unless it is down.
    pub fn get_memory(&self, server: ServerId) -> Option<&Arc<Memory>> {
        self.servers[server.0].memory.as_ref()
    }

    pub(super) fn get_server_time(&self, server: ServerId) -> Timestamp {
        self.servers[server.0].clock.get_local_time(self.now)
    }

    /// Returns whether the next frame of a pipe has arrived, and waits for room in the log.
    pub(super) fn has_blocked_frame(&self, index: usize) -> bool {
        let Pipe { server, execution, requests, .. } = &self.pipes[index];
        let (Some(memory), None, Some((arrival, Some(frame)))) =
            (self.get_memory(*server), execution, requests.messages.front())
        else {
            return false;
        };
        *arrival <= self.now
            && memory.get_log().is_some_and(|log| log.blocks_frame(true))
            && Request::parse_exact(memory, frame).is_ok_and(|it| it.is_blocked_by_log(memory))
    }

    pub(super) fn serve_pipe(&mut self, index: usize) {
        let pipe = &mut self.pipes[index];
        pipe.requests.is_scheduled = false;
        let Pipe { host, server, .. } = *pipe;
        if pipe.is_closed_by_server {
            pipe.requests.messages.clear();
            return self.remove_if_closed(index);
        }
        let is_idle = pipe.execution.is_none();
        if self.servers[server.0].is_paused
            || self.has_blocked_frame(index)
            || (is_idle && self.is_cut(host, server, Direction::Requests))
        {
            return;
        }
        if !is_idle || self.start_frame(index) {
            if self.delay_suspended_frame(index) {
                return;
            }
            self.execute_step(index);
            self.start_sync(server);
        }
        self.schedule_channel(index, Direction::Requests);
    }

    /// Takes the next request of a pipe, and returns whether it is a frame to execute.
    fn start_frame(&mut self, index: usize) -> bool {
        let Some(message) = self.receive(index, Direction::Requests) else { return false };
        let pipe = &mut self.pipes[index];
        let (Some(frame), Some(memory)) = (message, &self.servers[pipe.server.0].memory) else {
            self.close_server_end(index);
            return false;
        };
        pipe.connection.get_or_insert_with(|| Connection::new(memory.clone()));
        self.fencing.observe_frame(pipe.server, memory, &frame);
        pipe.execution = Some(Execution::new(memory, frame).expect("hosts send valid frames"));
        true
    }

    /// Returns whether the frame of a pipe waits for the confirmation of a snapshot.
    fn delay_suspended_frame(&mut self, index: usize) -> bool {
        let Pipe { server, execution, .. } = &self.pipes[index];
        let (memory, now) = (self.get_memory(*server), self.get_server_time(*server));
        let is_suspended =
            execution.as_ref().zip(memory).is_some_and(|(it, memory)| it.is_suspended(memory, now));
        if is_suspended {
            self.pipes[index].requests.is_scheduled = true;
            self.schedule(
                self.now + self.options.round_trip.max(SUSPENSION_INTERVAL),
                Event::Serve(index),
            );
        }
        is_suspended
    }

    fn execute_step(&mut self, index: usize) {
        let is_torn = self.draw_permille(self.options.torn_permille);
        let now = self.get_server_time(self.pipes[index].server);
        let Pipe { host, server, connection: Some(connection), execution: Some(execution), .. } =
            &mut self.pipes[index]
        else {
            unreachable!("a frame has started")
        };
        let (host, server, lease) = (*host, *server, connection.get_lease());
        let access = execution.get_next_verb().map(Access::from_verb);
        tracing::trace!(time = self.now.0, ?host, ?server, ?access);
        let step = execution.step(connection, now, is_torn.then_some(&mut self.random));
        let was_admitted = match &step {
            Step::Finished(reply) => reply.first_chunk().is_some_and(|header| {
                ReplyHeader::decode(header).is_ok_and(|it| it.status != ReplyStatus::Rejected)
            }),
            other => *other != Step::Interrupted,
        };
        if let (Some(access), Some(lease), true) = (access, lease, was_admitted) {
            self.check_fencing(server, lease, access);
        }
        self.hosts[host.0].executed_verb_count += u64::from(was_admitted && step != Step::Torn);
        self.hosts[host.0].rejected_frame_count += u64::from(!was_admitted);
        match step {
            Step::Interrupted => self.close_server_end(index),
            Step::Finished(reply) => {
                let (pipe, mut notice) = (&mut self.pipes[index], Vec::new());
                pipe.execution = None;
                pipe.connection.iter_mut().for_each(|it| it.append_rate_notice(&mut notice));
                self.send(index, Direction::Replies, Some(reply));
                if !notice.is_empty() {
                    self.send(index, Direction::Replies, Some(notice));
                }
            }
            Step::Torn | Step::Advanced => {
                self.pipes[index].requests.is_scheduled = true;
                if step == Step::Torn || self.draw_permille(self.options.interleave_permille) {
                    // A long stall leaves a torn image for several round trips of its readers.
                    let max_percent = if self.random.u8(..4) == 0 { 600 } else { 30 };
                    let resume_at = self.now + self.draw_delay(max_percent);
                    let arrival = self.pipes[index].requests.last_arrival;
                    let limit = arrival + MAX_STALL_ROUND_TRIPS * self.options.round_trip;
                    self.schedule(resume_at.min(limit), Event::Serve(index));
                } else {
                    self.running_pipe = Some(index);
                }
            }
        }
    }

    /// Ends the lease of a pipe, discards its remaining requests and resets the connection.
    pub(super) fn close_server_end(&mut self, index: usize) {
        let now = self.get_server_time(self.pipes[index].server);
        let pipe = &mut self.pipes[index];
        if let Some(mut connection) = pipe.connection.take() {
            connection.close(now);
        }
        let server = pipe.server;
        pipe.execution = None;
        if !std::mem::replace(&mut pipe.is_closed_by_server, true) {
            self.send(index, Direction::Replies, None);
        }
        self.start_sync(server);
    }

    pub(super) fn check_leases(&mut self) {
        for index in self.find_pipes(|pipe| pipe.connection.is_some()) {
            let has_waiting_frame = self.has_blocked_frame(index);
            let pipe = &mut self.pipes[index];
            let server = &self.servers[pipe.server.0];
            let is_running = !server.is_paused && !has_waiting_frame;
            if let Some(connection) = pipe.connection.as_mut().filter(|_| is_running) {
                connection.check_lease(server.clock.get_local_time(self.now));
            }
        }
        for server in self.servers.iter().filter(|server| !server.is_paused) {
            let (Some(memory), now) = (&server.memory, server.clock.get_local_time(self.now))
            else {
                continue;
            };
            memory.expire_snapshots(now);
            memory.get_log().inspect(|log| log.check_stall(now));
        }
        (0..self.servers.len()).for_each(|server| self.start_sync(ServerId(server)));
        self.schedule(self.now + LEASE_CHECK_INTERVAL, Event::CheckLeases);
    }
}
