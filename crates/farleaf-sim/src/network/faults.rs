//! The faults that a test can inject between any two steps.

use std::time::Duration;

use super::{Direction::*, HostId, Network, Pipe, ServerId};

/// One direction of the traffic between hosts and servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Direction {
    /// From hosts to servers.
    Requests,
    /// From servers to hosts.
    Replies,
}

/// A set of paths on which frames are held back until it is healed. `None` matches everything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cut {
    /// The host at one end.
    pub host: Option<HostId>,
    /// The server at the other end.
    pub server: Option<ServerId>,
    /// The direction that is blocked.
    pub direction: Option<Direction>,
}

impl Cut {
    /// Returns the cuts after which, of `hosts` and `servers`, `host` and `server` reach only each
    /// other.
    pub fn isolate_pair(
        host: HostId,
        server: ServerId,
        hosts: &[HostId],
        servers: &[ServerId],
    ) -> Vec<Self> {
        let pairs = hosts.iter().flat_map(|&it| servers.iter().map(move |&other| (it, other)));
        pairs
            .filter(|pair| (pair.0 == host) != (pair.1 == server))
            .map(|pair| Self { host: Some(pair.0), server: Some(pair.1), direction: None })
            .collect()
    }
}

/// What the servers see of the death of a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crash {
    /// No further verb executes, and its leases end at once.
    Immediate,
    /// The frames in transit execute, and then its connections close.
    Process,
    /// No further frame starts and no connection closes, so its leases time out.
    Machine,
}

impl Network {
    /// Kills `host`.
    pub fn kill_host(&mut self, host: HostId, crash: Crash) {
        tracing::info!(time = self.now.0, ?host, ?crash, "killing a host");
        self.stop_host(host);
        for index in self.find_pipes(|pipe| pipe.host == host) {
            match crash {
                Crash::Immediate => self.close_server_end(index),
                Crash::Process => {}
                Crash::Machine => self.pipes[index].requests.messages.clear(),
            }
        }
    }

    /// Kills the process of `server`. Its connections are reset and new ones are refused. Add a
    /// [`Cut`] to lose the machine silently.
    pub fn kill_server(&mut self, server: ServerId) {
        self.servers[server.0].disk = None;
        if self.servers[server.0].memory.take().is_some() {
            tracing::info!(time = self.now.0, ?server, "killing a server");
        }
        for index in self.find_pipes(|pipe| pipe.server == server && pipe.connection.is_some()) {
            self.close_server_end(index);
        }
        self.set_server_paused(server, false);
    }

    /// Pauses or resumes `host`. The frames that it has sent still execute.
    pub fn set_host_paused(&mut self, host: HostId, is_paused: bool) {
        self.hosts[host.0].is_paused = is_paused;
        self.wake_host(host);
        self.schedule_all_channels();
    }

    /// Pauses or resumes `server`, even in the middle of a verb.
    pub fn set_server_paused(&mut self, server: ServerId, is_paused: bool) {
        self.servers[server.0].is_paused = is_paused;
        self.start_sync(server);
        self.schedule_all_channels();
    }

    /// Adds `delay` to each frame that `host` sends from now on.
    pub fn set_host_delay(&mut self, host: HostId, delay: Duration) {
        self.hosts[host.0].request_delay = delay;
    }

    /// Adds `delay` to each frame that `host` sends to `server` from now on, instead of to another server.
    pub fn set_link_delay(&mut self, host: HostId, server: ServerId, delay: Duration) {
        self.hosts[host.0].link_delay = Some((server, delay));
    }

    /// Stalls each connection to `server` at its first frame that exceeds the bytes of `limit` in its direction,
    /// as a path that drops large packets does.
    pub fn set_frame_limit(&mut self, server: ServerId, limit: Option<(Direction, usize)>) {
        self.servers[server.0].frame_limit = limit;
    }

    /// Holds back the frames that match `cut`, those in transit included.
    pub fn add_cut(&mut self, cut: Cut) {
        self.cuts.insert(self.cuts.partition_point(|other| *other < cut), cut);
    }

    /// Undoes one [`Network::add_cut`]. The frames that were held back arrive late.
    pub fn heal_cut(&mut self, cut: Cut) {
        if let Ok(index) = self.cuts.binary_search(&cut) {
            self.cuts.remove(index);
        }
        self.schedule_all_channels();
    }

    /// Resets the connections between `host` and `server`. New ones work.
    pub fn reset_connections(&mut self, host: HostId, server: ServerId) {
        for index in self.find_pipes(|pipe| (pipe.host, pipe.server) == (host, server)) {
            self.pipes[index].replies.messages.retain(|(_, message)| message.is_none());
            self.close_server_end(index);
        }
    }

    /// Lets the clock of `host` run at `speed_percent`, which is at least 1, of virtual time.
    pub fn set_host_clock_speed(&mut self, host: HostId, speed_percent: u64) {
        self.hosts[host.0].clock.set_speed(self.now, speed_percent);
        self.wake_host(host);
    }

    /// Lets the clock of `server` run at `speed_percent`, which is at least 1, of virtual time.
    pub fn set_server_clock_speed(&mut self, server: ServerId, speed_percent: u64) {
        self.servers[server.0].clock.set_speed(self.now, speed_percent);
    }

    pub(super) fn is_cut(&self, host: HostId, server: ServerId, direction: Direction) -> bool {
        let create_pattern = |mask: u8| Cut {
            host: Some(host).filter(|_| mask & 1 != 0),
            server: Some(server).filter(|_| mask & 2 != 0),
            direction: Some(direction).filter(|_| mask & 4 != 0),
        };
        !self.cuts.is_empty()
            && (0..8).any(|mask| self.cuts.binary_search(&create_pattern(mask)).is_ok())
    }

    pub(super) fn find_pipes(&self, predicate: impl Fn(&Pipe) -> bool) -> Vec<usize> {
        self.pipes.iter().filter(|(_, pipe)| predicate(pipe)).map(|(index, _)| index).collect()
    }

    fn schedule_all_channels(&mut self) {
        for index in self.find_pipes(|_| true) {
            self.schedule_channel(index, Requests);
            self.schedule_channel(index, Replies);
        }
    }
}
