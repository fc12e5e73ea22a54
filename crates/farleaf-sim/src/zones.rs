//! The servers and the workers of each zone, and the links between zones.
//!
//! A server is in the zone at its id modulo [`NetworkOptions::zone_count`](crate::NetworkOptions::zone_count),
//! and a worker in the zone at its index among the running ones.

use crate::cluster::Cluster;
use crate::network::{Cut, HostId, ServerId};

impl Cluster {
    /// Returns the servers of `zone` that belong in the pool.
    pub fn list_zone_servers(&self, zone: usize) -> Vec<ServerId> {
        let zone_count = self.network.options.zone_count;
        self.get_servers().into_iter().filter(|server| server.0 % zone_count == zone).collect()
    }

    /// Returns the workers of `zone`.
    pub fn list_zone_workers(&self, zone: usize) -> Vec<HostId> {
        self.get_workers().into_iter().skip(zone).step_by(self.network.options.zone_count).collect()
    }

    /// Returns the cuts between `zone` and `other_zone`, or all other zones for `None`.
    pub fn list_zone_cuts(&self, zone: usize, other_zone: Option<usize>) -> Vec<Cut> {
        let is_other = |&it: &usize| other_zone.map_or(it != zone, |other_zone| it == other_zone);
        let others = (0..self.network.options.zone_count).filter(is_other);
        let mut cuts = Vec::new();
        for (worker_zone, server_zone) in others.flat_map(|other| [(zone, other), (other, zone)]) {
            for host in self.list_zone_workers(worker_zone).into_iter().map(Some) {
                let servers = self.list_zone_servers(server_zone).into_iter().map(Some);
                cuts.extend(servers.map(|server| Cut { host, server, direction: None }));
            }
        }
        cuts
    }

    /// Restarts all servers from their data, in `zone_count` zones. The pool does not record those by itself.
    pub fn restart_in_zones(&mut self, zone_count: usize) {
        self.network.options.zone_count = zone_count;
        for server in self.get_servers() {
            let image = self.network.stop_server(server);
            self.network.resume_server(server, image.as_ref());
        }
    }
}
