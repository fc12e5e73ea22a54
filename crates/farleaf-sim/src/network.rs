//! Virtual time, and the hosts, memory servers and connections that live in it.

mod clock;
mod disk;
mod faults;
mod fencing;
mod host;
mod image;
mod link_speed;
mod processor;
mod server;
mod stalls;

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{Fabric, Link, SeededBug, Timestamp};
use farleaf_memory::{Connection, Execution, MemoryOptions};
use fastrand::Rng;
use slab::Slab;

pub use self::disk::DiskOptions;
pub use self::faults::{Crash, Cut, Direction};
use self::fencing::FencingMonitor;
pub use self::fencing::LockWord;
use self::host::Host;
pub use self::image::Image;
pub use self::link_speed::{LinkSpeed, LinkVariation, Slowdown};
use self::server::Server;
use self::stalls::StallSchedule;
pub use self::stalls::Stalls;

/// [`Network::run_task`] fails after this much virtual time.
const TASK_TIMEOUT: Duration = Duration::from_secs(120);

/// A thread with a [`Fabric`] of its own: a worker or an administrative command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct HostId(usize);

/// The address of a memory server, which stays the same across restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ServerId(pub usize);

impl ServerId {
    /// Returns the address that hosts connect to.
    pub fn get_address(self) -> String {
        format!("memory-{}", self.0)
    }

    /// Reverses [`ServerId::get_address`].
    pub fn from_address(address: &str) -> Option<Self> {
        address.strip_prefix("memory-")?.parse().ok().map(Self)
    }
}

/// The timing of a [`Network`] and the size of its servers. The default has no randomness.
#[derive(Clone, Debug)]
pub struct NetworkOptions {
    /// The least time from a request to its reply.
    pub round_trip: Duration,
    /// Each frame takes up to this percentage longer.
    pub jitter_percent: u32,
    /// Frames, per thousand, that take up to 20 round trips longer.
    pub late_permille: u32,
    /// Verbs, per thousand, after which other connections run before the next verb of the frame.
    pub interleave_permille: u32,
    /// Reads and writes, per thousand, that copy their words in several steps.
    pub torn_permille: u32,
    /// Points, per thousand, at which hosts that start from now on leave ready tasks for a later poll.
    /// Their frames leave meanwhile.
    pub task_interruption_permille: u32,
    /// The work of hosts that start from now on takes this percentage of its time on a real core.
    /// Without one it takes no time.
    pub processor_percent: Option<u64>,
    /// Hosts hold frames back as the TCP driver does. Otherwise every frame leaves at once.
    pub batches_frames: bool,
    /// Without one, messages never queue.
    pub server_link: Option<LinkSpeed>,
    /// The options of servers that start from now on.
    pub memory: MemoryOptions,
    /// The servers that start from now on are in one of this many zones, by their id. With 0 they have none.
    pub zone_count: usize,
    /// With one, the servers that start from now on have a redo log.
    pub disk: Option<DiskOptions>,
    /// Each checkpoint takes at least this long, as if its server had many more pages.
    pub min_checkpoint_time: Duration,
    /// The bug that is enabled on hosts that start from now on.
    pub seeded_bug: Option<SeededBug>,
    /// Each new link to this server fails for lack of a descriptor on its host.
    pub server_without_socket: Option<ServerId>,
}

impl Default for NetworkOptions {
    fn default() -> Self {
        Self {
            round_trip: Duration::from_micros(500),
            jitter_percent: 0,
            late_permille: 0,
            interleave_permille: 0,
            torn_permille: 0,
            task_interruption_permille: 0,
            processor_percent: None,
            batches_frames: false,
            server_link: None,
            memory: MemoryOptions {
                capacity_bytes: 4 << 20,
                scratch_slot_count: 64,
                scratch_slot_bytes: 256 << 10,
                ..MemoryOptions::default()
            },
            zone_count: 0,
            disk: None,
            min_checkpoint_time: Duration::ZERO,
            seeded_bug: None,
            server_without_socket: None,
        }
    }
}

impl NetworkOptions {
    /// Returns the usual time from a write to its confirmation.
    pub fn get_write_time(&self) -> Duration {
        self.round_trip + self.disk.map_or(Duration::ZERO, |disk| 2 * disk.sync_time)
    }
}

/// One direction of a connection. As on TCP, messages are delayed but never lost or reordered.
#[derive(Default)]
struct Channel {
    /// Each frame with its arrival time. `None` closes the connection.
    messages: VecDeque<(Timestamp, Option<Vec<u8>>)>,
    is_scheduled: bool,
    /// The arrival time of the last message that was received.
    last_arrival: Timestamp,
}

/// A connection between a host and a server.
struct Pipe {
    host: HostId,
    server: ServerId,
    /// `None` once the host has closed its end.
    link: Option<Rc<Link>>,
    /// `None` before the first request arrives, and once the server has closed its end.
    connection: Option<Connection>,
    is_closed_by_server: bool,
    execution: Option<Execution>,
    requests: Channel,
    replies: Channel,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    RunHost(HostId),
    /// Names a pipe.
    Serve(usize),
    /// Names a pipe.
    Deliver(usize),
    CheckLeases,
    FinishSync(ServerId),
}

/// A simulated network. The same seed and the same calls give the same run.
pub struct Network {
    /// Changes apply to later frames, servers and hosts.
    pub options: NetworkOptions,
    now: Timestamp,
    random: Rng,
    /// The time, a random tie-breaker and the event.
    events: BinaryHeap<Reverse<(Timestamp, u32, Event)>>,
    /// The pipe whose frame continues at the next step, before any other event.
    running_pipe: Option<usize>,
    hosts: Vec<Host>,
    servers: Vec<Server>,
    pipes: Slab<Pipe>,
    /// In order, since the partition of a large fleet has thousands.
    cuts: Vec<Cut>,
    /// With the time at which it was set.
    link_variation: Option<(LinkVariation, Timestamp)>,
    server_stalls: BTreeMap<ServerId, StallSchedule>,
    fencing: FencingMonitor,
    fingerprint: u64,
}

impl Network {
    /// Creates a network without servers and hosts, at time 0.
    pub fn new(seed: u64, options: NetworkOptions) -> Self {
        let mut network = Self {
            options,
            now: Timestamp(0),
            random: Rng::with_seed(seed),
            events: BinaryHeap::new(),
            running_pipe: None,
            hosts: Vec::new(),
            servers: Vec::new(),
            pipes: Slab::new(),
            cuts: Vec::new(),
            link_variation: None,
            server_stalls: BTreeMap::new(),
            fencing: FencingMonitor::default(),
            fingerprint: 0,
        };
        network.schedule(Timestamp(0), Event::CheckLeases);
        network
    }

    /// Returns the virtual time, which no clock fault affects.
    pub fn get_time(&self) -> Timestamp {
        self.now
    }

    /// Returns a hash of every request so far and of its time.
    pub fn get_fingerprint(&self) -> u64 {
        self.fingerprint
    }

    /// Returns the sum of the event counts of all hosts, stopped ones included.
    pub fn get_event_counts(&self) -> BTreeMap<&'static str, u64> {
        let mut totals = BTreeMap::new();
        for (name, count) in self.hosts.iter().flat_map(|host| host.fabric.get_event_counts()) {
            *totals.entry(name).or_default() += count;
        }
        totals
    }

    /// Returns the total of [`Network::get_event_counts`] for `name`.
    pub fn get_event_count(&self, name: &str) -> u64 {
        self.get_event_counts().get(name).copied().unwrap_or(0)
    }

    /// Runs one event, which executes at most one verb. If there is none up to `deadline`, it moves
    /// the time there and returns `false`.
    pub fn step(&mut self, deadline: Timestamp) -> bool {
        if let Some(pipe) = self.running_pipe.take() {
            self.serve_pipe(pipe);
            return true;
        }
        let Some(&Reverse((time, _, event))) =
            self.events.peek().filter(|next| next.0.0 <= deadline)
        else {
            self.now = self.now.max(deadline);
            return false;
        };
        self.events.pop();
        self.now = time;
        match event {
            Event::RunHost(host) => self.run_host(host),
            Event::Serve(pipe) => match self.find_server_stall_end(pipe) {
                Some(stall_end) => self.schedule(stall_end, event),
                None => self.serve_pipe(pipe),
            },
            Event::Deliver(pipe) => self.deliver_replies(pipe),
            Event::CheckLeases => self.check_leases(),
            Event::FinishSync(server) => self.finish_sync(server),
        }
        true
    }

    /// Runs until `condition` holds, and returns `false` if `timeout` passes first. The condition
    /// is evaluated between any two verbs.
    #[must_use]
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> bool {
        let deadline = self.now + timeout;
        while !condition(self) {
            if !self.step(deadline) {
                return false;
            }
        }
        true
    }

    /// Runs for `duration`.
    pub fn run_for(&mut self, duration: Duration) {
        let _ = self.run_until(duration, |_| false);
    }

    /// Runs `task` on a new host, and returns its output.
    ///
    /// # Panics
    ///
    /// If it takes two minutes of virtual time.
    pub fn run_task<T: 'static>(&mut self, task: impl AsyncFnOnce(Rc<Fabric>) -> T + 'static) -> T {
        let (host, output) = self.spawn_task(task);
        let has_finished = self.run_until(TASK_TIMEOUT, |network| !network.is_host_running(host));
        assert!(has_finished, "the task did not finish within {TASK_TIMEOUT:?}");
        output.take().expect("nothing kills the host of this task")
    }

    /// Starts `task` on a new host. The cell receives its output.
    pub fn spawn_task<T: 'static>(
        &mut self,
        task: impl AsyncFnOnce(Rc<Fabric>) -> T + 'static,
    ) -> (HostId, Rc<Cell<Option<T>>>) {
        let output = Rc::new(Cell::new(None));
        let sender = output.clone();
        let host = self.spawn_host(|fabric| async move { sender.set(Some(task(fabric).await)) });
        (host, output)
    }

    fn schedule(&mut self, time: Timestamp, event: Event) {
        self.events.push(Reverse((time.max(self.now), self.random.u32(..), event)));
    }

    fn draw_permille(&mut self, permille: u32) -> bool {
        permille > 0 && self.random.u32(..1000) < permille
    }

    /// Returns a random duration of up to `percent` of a round trip.
    fn draw_delay(&mut self, percent: u32) -> Duration {
        let max_nanoseconds = self.options.round_trip.as_nanos() as u64 * u64::from(percent) / 100;
        Duration::from_nanos(self.random.u64(..=max_nanoseconds))
    }

    fn send(&mut self, pipe: usize, direction: Direction, message: Option<Vec<u8>>) {
        let is_late = self.draw_permille(self.options.late_permille);
        let mut delay =
            self.draw_delay(if is_late { 2000 } else { self.options.jitter_percent / 2 });
        if direction == Direction::Requests {
            let (host, server) = (&self.hosts[self.pipes[pipe].host.0], self.pipes[pipe].server);
            let link_delay = host.link_delay.filter(|it| it.0 == server).map(|it| it.1);
            delay += host.request_delay + link_delay.unwrap_or_default();
        }
        let (server, byte_count) = (self.pipes[pipe].server, message.as_ref().map_or(0, Vec::len));
        if self.servers[server.0]
            .frame_limit
            .is_some_and(|it| it.0 == direction && byte_count > it.1)
        {
            delay += Duration::from_hours(24);
        }
        if direction == Direction::Requests {
            delay += self.occupy_inbound_link(pipe, byte_count);
        }
        let sent_at = self.occupy_link(server, byte_count);
        delay += self.occupy_host_link(self.pipes[pipe].host, byte_count);
        let arrival = sent_at + self.options.round_trip / 2 + delay;

        self.pipes[pipe].get_channel(direction).messages.push_back((arrival, message));
        self.schedule_channel(pipe, direction);
    }

    /// Ensures that an event exists for the next work of a channel, if it has any.
    fn schedule_channel(&mut self, index: usize, direction: Direction) {
        let pipe = &mut self.pipes[index];
        let (event, has_execution) = match direction {
            Direction::Requests => (Event::Serve(index), pipe.execution.is_some()),
            Direction::Replies => (Event::Deliver(index), false),
        };
        let channel = pipe.get_channel(direction);
        let next_arrival = channel.messages.front().map(|(arrival, _)| *arrival);
        if let Some(time) = has_execution.then_some(self.now).or(next_arrival)
            && !std::mem::replace(&mut channel.is_scheduled, true)
        {
            self.schedule(time, event);
        }
    }

    /// Removes the next message of a channel, if it has arrived.
    fn receive(&mut self, index: usize, direction: Direction) -> Option<Option<Vec<u8>>> {
        let channel = self.pipes[index].get_channel(direction);
        let (arrival, message) = channel.messages.pop_front_if(|next| next.0 <= self.now)?;
        channel.last_arrival = arrival;
        Some(message)
    }

    /// Forgets a pipe if both ends are closed and no event names it.
    fn remove_if_closed(&mut self, index: usize) {
        let pipe = &self.pipes[index];
        let is_scheduled = pipe.requests.is_scheduled || pipe.replies.is_scheduled;
        if pipe.link.is_none() && pipe.is_closed_by_server && !is_scheduled {
            self.pipes.remove(index);
        }
    }
}

impl Pipe {
    fn get_channel(&mut self, direction: Direction) -> &mut Channel {
        match direction {
            Direction::Requests => &mut self.requests,
            Direction::Replies => &mut self.replies,
        }
    }
}
