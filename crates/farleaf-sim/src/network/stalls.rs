//! Hosts and servers that lose their processor again and again, as virtual machines on a busy host do.

use std::ops::Range;
use std::time::Duration;

use farleaf_fabric::Timestamp;
use fastrand::Rng;

use super::{HostId, Network, ServerId};

/// Stalls that recur whatever the load. Their times depend only on these fields and on when they
/// were set, so two versions of the code meet the same stalls.
#[derive(Clone, Copy, Debug)]
pub struct Stalls {
    /// A stall lasts for a uniform time between zero and twice this.
    pub mean_stall: Duration,
    /// The same for the time between two stalls.
    pub mean_gap: Duration,
    /// Selects the times.
    pub seed: u64,
}

/// The current or next stall of one host or server.
pub(super) struct StallSchedule {
    stalls: Stalls,
    random: Rng,
    stall: Range<Timestamp>,
}

impl StallSchedule {
    /// `index` distinguishes the schedules that share `stalls`.
    fn new(stalls: Stalls, index: u64, now: Timestamp) -> Self {
        let random = Rng::with_seed(Rng::with_seed(stalls.seed).u64(..) ^ index).fork();
        Self { stalls, random, stall: now..now }
    }

    /// Returns the end of the stall that contains `now`, which must not decrease between calls.
    pub(super) fn find_stall_end(&mut self, now: Timestamp) -> Option<Timestamp> {
        while self.stall.end <= now {
            let start = self.stall.end + self.stalls.mean_gap.mul_f64(2.0 * self.random.f64());
            self.stall = start..start + self.stalls.mean_stall.mul_f64(2.0 * self.random.f64());
        }
        self.stall.contains(&now).then_some(self.stall.end)
    }
}

impl Network {
    /// Lets `host` stall from now on. It neither runs nor receives during a stall.
    pub fn set_host_stalls(&mut self, host: HostId, stalls: Option<Stalls>) {
        self.hosts[host.0].stalls =
            stalls.map(|stalls| StallSchedule::new(stalls, !(host.0 as u64), self.now));
    }

    /// Lets `server` stall from now on, also after a restart. It executes no verb during a stall.
    pub fn set_server_stalls(&mut self, server: ServerId, stalls: Option<Stalls>) {
        match stalls.map(|stalls| StallSchedule::new(stalls, server.0 as u64, self.now)) {
            Some(schedule) => self.server_stalls.insert(server, schedule),
            None => self.server_stalls.remove(&server),
        };
    }

    /// Returns whether [`Network::set_server_stalls`] is in effect for `server`.
    pub fn has_stalls(&self, server: ServerId) -> bool {
        self.server_stalls.contains_key(&server)
    }

    /// Returns the end of the current stall of the server of `pipe`, if it is in one.
    pub(super) fn find_server_stall_end(&mut self, pipe: usize) -> Option<Timestamp> {
        self.server_stalls.get_mut(&self.pipes[pipe].server)?.find_stall_end(self.now)
    }
}
