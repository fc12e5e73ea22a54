//! The queue in front of each memory server.

use std::collections::BTreeMap;
use std::time::Duration;

use farleaf_fabric::Timestamp;
use fastrand::Rng;

use super::{HostId, Network, ServerId};

/// The speed of the link of a server. The messages of both directions queue for it in order.
#[derive(Clone, Copy, Debug)]
pub struct LinkSpeed {
    /// The time that a request or a reply takes, whatever its length.
    pub message_time: Duration,
    /// The rate at which its bytes pass.
    pub bytes_per_second: u64,
}

/// Makes links unequal. Each server draws a new rate once per `interval`, at a phase of its own.
/// The rates depend on nothing but these fields, so two versions of the code meet the same links.
#[derive(Clone, Copy, Debug)]
pub struct LinkVariation {
    /// A rate is log-uniform between [`LinkSpeed::bytes_per_second`] and this fraction of it.
    pub min_fraction: f64,
    /// The time for which a server keeps a rate.
    pub interval: Duration,
    /// Selects the phases and the rates.
    pub seed: u64,
}

impl LinkVariation {
    fn get_fraction(&self, server: ServerId, elapsed: Duration) -> f64 {
        let mut random = Rng::with_seed(Rng::with_seed(self.seed).u64(..) ^ server.0 as u64);
        let interval_index = (elapsed.div_duration_f64(self.interval) + random.f64()) as u64;
        self.min_fraction.powf(Rng::with_seed(random.u64(..) ^ interval_index).f64())
    }
}

/// Makes the link of one server slower than the others.
#[derive(Clone, Copy, Debug)]
pub struct Slowdown {
    /// It is added to each round trip.
    pub delay: Duration,
    /// Each message occupies the link this many times as long.
    pub time_factor: u32,
}

impl Default for Slowdown {
    fn default() -> Self {
        Self { delay: Duration::ZERO, time_factor: 1 }
    }
}

/// A rate that the requests of all connections to one server share fairly.
pub(super) struct InboundLimit {
    bytes_per_second: u64,
    /// By pipe: when its queued requests will have passed.
    busy_until: BTreeMap<usize, Timestamp>,
}

impl Network {
    /// Applies `slowdown` to the address of `server`, also after a restart.
    pub fn set_slowdown(&mut self, server: ServerId, slowdown: Slowdown) {
        self.servers[server.0].slowdown = slowdown;
    }

    /// Varies the rate of `options.server_link` by server and over time, from now on.
    pub fn set_link_variation(&mut self, variation: Option<LinkVariation>) {
        self.link_variation = variation.map(|variation| (variation, self.now));
    }

    /// Returns the current speed of the link of `server`, or `None` if it is unlimited.
    pub fn get_link_speed(&self, server: ServerId) -> Option<LinkSpeed> {
        let mut speed = self.options.server_link?;
        if let Some((variation, start)) = &self.link_variation {
            let fraction = variation.get_fraction(server, self.now - *start);
            speed.bytes_per_second = (speed.bytes_per_second as f64 * fraction).ceil() as u64;
        }
        Some(speed)
    }

    /// Limits the rate of the requests to `server`, but not of its replies.
    pub fn set_inbound_rate(&mut self, server: ServerId, bytes_per_second: Option<u64>) {
        self.servers[server.0].inbound_limit = bytes_per_second
            .map(|bytes_per_second| InboundLimit { bytes_per_second, busy_until: BTreeMap::new() });
    }

    /// Limits the bytes that `host` sends and receives together.
    pub fn set_host_rate(&mut self, host: HostId, bytes_per_second: Option<u64>) {
        self.hosts[host.0].link_limit = bytes_per_second.map(|rate| (rate, self.now));
    }

    /// Queues a message for the link of `host`, and returns its delay.
    pub(super) fn occupy_host_link(&mut self, host: HostId, byte_count: usize) -> Duration {
        let Some((rate, free_at)) = &mut self.hosts[host.0].link_limit else {
            return Duration::ZERO;
        };
        *free_at = self.now.max(*free_at)
            + Duration::from_nanos(byte_count as u64 * 1_000_000_000 / *rate);
        *free_at - self.now
    }

    /// Queues a request of `pipe` under the inbound rate of its server, and returns its delay. Each other
    /// busy pipe sends as much meanwhile. That is approximate, since no later request delays it.
    pub(super) fn occupy_inbound_link(&mut self, pipe: usize, byte_count: usize) -> Duration {
        let (now, server) = (self.now, &mut self.servers[self.pipes[pipe].server.0]);
        let Some(InboundLimit { bytes_per_second, busy_until }) = &mut server.inbound_limit else {
            return Duration::ZERO;
        };
        busy_until.retain(|_, end| *end > now);
        let start = busy_until.remove(&pipe).unwrap_or(now);
        let own_time = Duration::from_nanos(byte_count as u64 * 1_000_000_000 / *bytes_per_second);
        let other_times = busy_until.values().map(|&end| own_time.min(end - now));
        let end = start + own_time + other_times.sum::<Duration>();
        busy_until.insert(pipe, end);
        end - now
    }

    /// Queues a message for the link of `server`, and returns when it will have passed.
    pub(super) fn occupy_link(&mut self, server: ServerId, byte_count: usize) -> Timestamp {
        let Slowdown { delay, time_factor } = self.servers[server.0].slowdown;
        let Some(speed) = self.get_link_speed(server) else { return self.now + delay / 2 };
        let byte_time =
            Duration::from_nanos(byte_count as u64 * 1_000_000_000 / speed.bytes_per_second);
        let free_at = &mut self.servers[server.0].link_free_at;
        *free_at = self.now.max(*free_at) + (speed.message_time + byte_time) * time_factor;
        *free_at + delay / 2
    }
}
