//! The driver of one [`Fabric`]: it sets the time, polls the program and moves frames.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use farleaf_fabric::{Fabric, Link, LinkError, Timestamp};
use futures::future::LocalBoxFuture;

use super::clock::Clock;
use super::processor::Processor;
use super::stalls::StallSchedule;
use super::{Channel, Direction, Event, HostId, Network, Pipe, ServerId};

/// A program that wakes itself this often while no time passes is in a busy loop.
const MAX_POLLS_PER_INSTANT: usize = 100_000;
/// Interrupted tasks continue within this percentage of a round trip.
const MAX_INTERRUPTION_PERCENT: u32 = 150;

#[derive(Default)]
struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

pub(super) struct Host {
    pub(super) fabric: Rc<Fabric>,
    pub(super) program: Option<LocalBoxFuture<'static, ()>>,
    pub(super) clock: Clock,
    pub(super) is_paused: bool,
    /// Added to the transit time of each frame that this host sends.
    pub(super) request_delay: Duration,
    /// The bytes per second of its own link in both directions together, and when that is next free.
    pub(super) link_limit: Option<(u64, Timestamp)>,
    /// The same for the frames to one server.
    pub(super) link_delay: Option<(ServerId, Duration)>,
    /// The pipes whose end on this host is open.
    pub(super) pipes: Vec<usize>,
    pub(super) executed_verb_count: u64,
    pub(super) rejected_frame_count: u64,
    pub(super) stalls: Option<StallSchedule>,
    /// Without one, the program takes no time.
    processor: Option<Processor>,
    /// The frames of the last poll wait for the end of its processor time.
    has_unsent_frames: bool,
    wake_flag: Arc<WakeFlag>,
    /// The time of the earliest `RunHost` event. Other such events are obsolete.
    next_run: Option<Timestamp>,
    /// The time of the last poll, and the number of polls at that time.
    polls: (Timestamp, usize),
}

impl Host {
    /// Returns the end of the current work or stall, if that is after `now`.
    fn get_busy_time(&mut self, now: Timestamp) -> Option<Timestamp> {
        let work_end = self.processor.as_ref().map(|it| it.busy_until).filter(|&time| time > now);
        work_end.max(self.stalls.as_mut().and_then(|stalls| stalls.find_stall_end(now)))
    }
}

impl Network {
    /// Starts a host. Its program is polled after every reply and timer, and when it is woken.
    pub fn spawn_host<F: Future<Output = ()> + 'static>(
        &mut self,
        create_program: impl FnOnce(Rc<Fabric>) -> F,
    ) -> HostId {
        let fabric = Fabric::new(self.random.u64(..));
        if let Some(bug) = self.options.seeded_bug {
            fabric.enable_bug(bug);
        }
        fabric.set_max_level(self.options.memory.max_level);
        fabric.set_task_interruption_permille(self.options.task_interruption_permille);
        self.hosts.push(Host {
            program: Some(Box::pin(create_program(fabric.clone()))),
            fabric,
            clock: Clock::new(self.now),
            is_paused: false,
            request_delay: Duration::ZERO,
            link_delay: None,
            link_limit: None,
            pipes: Vec::new(),
            executed_verb_count: 0,
            rejected_frame_count: 0,
            stalls: None,
            processor: None,
            has_unsent_frames: false,
            wake_flag: Arc::default(),
            next_run: None,
            polls: (self.now, 0),
        });
        let host = HostId(self.hosts.len() - 1);
        self.set_processor_time(host, self.options.processor_percent);
        self.wake_host(host);
        host
    }

    /// Has the program of `host` polled, after a change from outside the network.
    pub fn wake_host(&mut self, host: HostId) {
        self.schedule_host(host, self.now);
    }

    /// Makes the work of `host` take `time_percent` of the time that it takes on a real core, or no time.
    pub fn set_processor_time(&mut self, host: HostId, time_percent: Option<u64>) {
        let host = &mut self.hosts[host.0];
        host.processor = time_percent.map(|percent| Processor::new(&host.fabric, percent));
    }

    /// Returns whether the program of `host` has neither finished nor been killed.
    pub fn is_host_running(&self, host: HostId) -> bool {
        self.hosts[host.0].program.is_some()
    }

    /// Returns the fabric of `host`.
    pub fn get_fabric(&self, host: HostId) -> &Rc<Fabric> {
        &self.hosts[host.0].fabric
    }

    /// Returns how many verbs and control calls of `host` the servers have executed.
    pub fn get_executed_verb_count(&self, host: HostId) -> u64 {
        self.hosts[host.0].executed_verb_count
    }

    /// Returns how many frames of `host` the servers have refused or cut off for lack of a lease.
    pub fn get_rejected_frame_count(&self, host: HostId) -> u64 {
        self.hosts[host.0].rejected_frame_count
    }

    fn schedule_host(&mut self, id: HostId, time: Timestamp) {
        let time = time.max(self.now);
        if self.hosts[id.0].next_run.is_none_or(|next_run| time < next_run) {
            self.hosts[id.0].next_run = Some(time);
            self.schedule(time, Event::RunHost(id));
        }
    }

    pub(super) fn run_host(&mut self, id: HostId) {
        let host = &mut self.hosts[id.0];
        if host.next_run.take_if(|next_run| *next_run == self.now).is_none() || host.is_paused {
            return;
        }
        if let Some(busy_until) = host.get_busy_time(self.now) {
            return self.schedule_host(id, busy_until);
        }
        if std::mem::take(&mut host.has_unsent_frames) && host.program.is_some() {
            host.fabric.advance_time(host.clock.get_local_time(self.now));
            self.send_requests(id);
            // The replies that have arrived meanwhile are delivered first.
            return self.schedule_host(id, self.now + Duration::from_nanos(1));
        }
        let Some(program) = &mut host.program else { return };
        let _span = tracing::info_span!("host", id = id.0, time = self.now.0).entered();
        host.polls = (self.now, if host.polls.0 == self.now { host.polls.1 + 1 } else { 1 });
        assert!(host.polls.1 < MAX_POLLS_PER_INSTANT, "{id:?} is in a busy loop");
        host.fabric.advance_time(host.clock.get_local_time(self.now));
        host.fabric.start_turn();
        host.wake_flag.0.store(false, Relaxed);
        let waker = Waker::from(host.wake_flag.clone());
        if program.as_mut().poll(&mut Context::from_waker(&waker)).is_ready() {
            return self.stop_host(id);
        }

        if host.processor.as_mut().is_some_and(|it| it.charge_work(&host.fabric, self.now)) {
            host.has_unsent_frames = true;
            return self.wake_host(id);
        }
        if host.wake_flag.0.load(Relaxed) {
            if !self.draw_permille(self.options.task_interruption_permille) {
                return self.wake_host(id);
            }
            // As in the TCP driver, frames leave and replies arrive while tasks are ready.
            self.send_requests(id);
            let delay = self.draw_delay(MAX_INTERRUPTION_PERCENT);
            return self.schedule_host(id, self.now + delay);
        }
        self.send_requests(id);
        let host = &self.hosts[id.0];
        if let Some(deadline) = host.fabric.get_next_deadline() {
            self.schedule_host(id, host.clock.get_virtual_time(deadline));
        }
    }

    fn send_requests(&mut self, id: HostId) {
        for link in self.hosts[id.0].fabric.take_new_links() {
            let server = ServerId::from_address(link.get_address())
                .filter(|server| server.0 < self.servers.len());
            let Some(server) = server.filter(|&it| Some(it) != self.options.server_without_socket)
            else {
                link.fail(match server {
                    Some(_) => LinkError::OutOfResources("too many open files".to_owned()),
                    None => LinkError::Disconnected("unknown address".to_owned()),
                });
                self.wake_host(id);
                continue;
            };
            self.hosts[id.0].pipes.push(self.pipes.insert(Pipe {
                host: id,
                server,
                link: Some(link),
                connection: None,
                is_closed_by_server: false,
                execution: None,
                requests: Channel::default(),
                replies: Channel::default(),
            }));
        }
        let mut pipes = std::mem::take(&mut self.hosts[id.0].pipes);
        pipes.retain(|&pipe| self.flush_pipe(pipe));
        self.hosts[id.0].pipes = pipes;
    }

    /// Sends what the link of a pipe has queued, and returns whether the pipe stays open.
    fn flush_pipe(&mut self, pipe: usize) -> bool {
        while let Some(link) = self.pipes[pipe].link.as_ref().filter(|link| !link.is_finished()) {
            let is_due = !self.options.batches_frames || link.is_frame_due();
            let Some(request) = is_due.then(|| link.take_request()).flatten() else {
                return true;
            };
            self.fingerprint =
                xxhash_rust::xxh3::xxh3_64_with_seed(&request, self.fingerprint ^ self.now.0);
            self.send(pipe, Direction::Requests, Some(request));
        }
        if let Some(link) = self.close_host_end(pipe) {
            // A task can hold a ticket of a link that it has dropped.
            let has_waiters = link.get_in_flight_count() + link.get_unsent_count() > 0;
            link.close();
            if has_waiters {
                self.wake_host(self.pipes[pipe].host);
            }
        }
        false
    }

    fn close_host_end(&mut self, pipe: usize) -> Option<Rc<Link>> {
        self.send(pipe, Direction::Requests, None);
        self.pipes[pipe].link.take()
    }

    /// Drops the program of a host and closes its connections, behind the frames in transit.
    pub(super) fn stop_host(&mut self, id: HostId) {
        self.hosts[id.0].program = None;
        self.hosts[id.0].fabric.take_new_links().iter().for_each(|link| link.close());
        for pipe in std::mem::take(&mut self.hosts[id.0].pipes) {
            self.close_host_end(pipe).inspect(|link| link.close());
        }
    }

    pub(super) fn deliver_replies(&mut self, index: usize) {
        self.pipes[index].replies.is_scheduled = false;
        let Pipe { host: id, server, .. } = self.pipes[index];
        let Some(link) = self.pipes[index].link.clone() else {
            self.pipes[index].replies.messages.clear();
            return self.remove_if_closed(index);
        };
        if self.hosts[id.0].is_paused || self.is_cut(id, server, Direction::Replies) {
            return;
        }
        let host = &mut self.hosts[id.0];
        if let Some(busy_until) = host.get_busy_time(self.now) {
            self.pipes[index].replies.is_scheduled = true;
            return self.schedule(busy_until, Event::Deliver(index));
        }
        host.fabric.advance_time(host.clock.get_local_time(self.now));
        while let Some(message) = self.receive(index, Direction::Replies) {
            match message {
                Some(reply) => link.deliver_reply(reply),
                None => link.fail(LinkError::Disconnected("connection reset".to_owned())),
            }
        }
        self.schedule_channel(index, Direction::Replies);
        self.wake_host(id);
    }
}
