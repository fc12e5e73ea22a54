//! The unequal machines of a random run: their distances and their stalls.

use std::time::Duration;

use fastrand::Rng;

use crate::cluster::Cluster;
use crate::network::{Slowdown, Stalls};
use crate::workload::choose;

/// How the servers and the first workers of a run differ. It is no fault: every promise holds under it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Noise {
    /// Each worker and each server adds up to this to its round trips.
    max_delay: Duration,
    /// The stalls of a third of the servers.
    server_stalls: Option<Stalls>,
    /// The stalls of a third of the workers.
    worker_stalls: Option<Stalls>,
}

impl Noise {
    pub(crate) fn generate(random: &mut Rng, round_trip: Duration) -> Self {
        let mut generate_stalls = || {
            let mean_stall = Duration::from_millis(choose(random, &[1, 5, 20, 55]));
            let (mean_gap, seed) = (mean_stall * choose(random, &[1, 4]), random.u64(..));
            (random.u8(..5) == 0).then_some(Stalls { mean_stall, mean_gap, seed })
        };
        Self {
            server_stalls: generate_stalls(),
            worker_stalls: generate_stalls(),
            max_delay: round_trip * choose(random, &[0, 0, 1, 2]),
        }
    }

    /// Replaces the delays and the stalls of the current workers and servers of `cluster`.
    pub(crate) fn apply(&self, cluster: &mut Cluster, random: &mut Rng) {
        for (index, server) in cluster.get_servers().into_iter().enumerate() {
            let delay = self.max_delay.mul_f64(random.f64());
            cluster.network.set_slowdown(server, Slowdown { delay, ..Slowdown::default() });
            cluster
                .network
                .set_server_stalls(server, self.server_stalls.filter(|_| index % 3 == 1));
        }
        for (index, worker) in cluster.get_workers().into_iter().enumerate() {
            cluster.network.set_host_delay(worker, self.max_delay.mul_f64(random.f64()));
            cluster.network.set_host_stalls(worker, self.worker_stalls.filter(|_| index % 3 == 0));
        }
    }
}
