//! One scripted run with many workers, which exposes work that grows with the square of their
//! number.

use std::time::Duration;

use farleaf_memory::MemoryOptions;

use crate::cluster::{Cluster, ClusterOptions};
use crate::health::LOCK_RECOVERY_TIME;
use crate::load::Load;
use crate::network::Crash;
use crate::workload::KeyOrder;

/// The cost of one phase of [`run_at_scale`].
#[derive(Clone, Copy, Debug)]
pub struct PhaseCost {
    /// What happens in the phase.
    pub name: &'static str,
    /// Its virtual time.
    pub duration: Duration,
    /// The frames that a worker sent, on average.
    pub frames_per_worker: u64,
    /// The bytes that a worker sent and received, on average.
    pub bytes_per_worker: u64,
}

/// Lets `worker_count` workers join, insert at one leaf, lose its holder and lose a memory server.
///
/// # Panics
///
/// If a promise is broken, or a request fails as not applied.
pub fn run_at_scale(worker_count: usize, round_trip: Duration) -> Vec<PhaseCost> {
    let mut options = ClusterOptions::default();
    options.network.round_trip = round_trip;
    options.network.jitter_percent = 20;
    options.network.memory = MemoryOptions { capacity_bytes: 32 << 20, ..Default::default() };
    let mut cluster = Cluster::new(1, options);
    let workers = cluster.connect_workers(worker_count);
    let (mut costs, mut previous) = (Vec::new(), (Default::default(), 0, 0));
    let mut end_phase = |name, cluster: &Cluster| {
        let traffic =
            workers.iter().map(|&worker| cluster.network.get_fabric(worker).get_traffic());
        let frame_count: u64 = traffic.clone().map(|it| it.frame_count).sum();
        let byte_count: u64 = traffic.map(|it| it.sent_bytes + it.received_bytes).sum();
        let now = cluster.network.get_time();
        costs.push(PhaseCost {
            name,
            duration: now - previous.0,
            frames_per_worker: (frame_count - previous.1) / worker_count as u64,
            bytes_per_worker: (byte_count - previous.2) / worker_count as u64,
        });
        previous = (now, frame_count, byte_count);
    };
    end_phase("join", &cluster);

    let mut load = Load::from_inserts(KeyOrder::Ascending, 1, 1);
    load.run_requests(&mut cluster, 3 * worker_count);
    end_phase("insert", &cluster);

    let holder = cluster.find_busiest_holder();
    let lease = cluster.get_lease(holder).expect("no fault has happened");
    cluster.kill_host(holder, Crash::Machine);
    load.budget = worker_count;
    load.run_for(&mut cluster, LOCK_RECOVERY_TIME);
    assert!(!cluster.list_lock_holders().contains(&lease), "{lease:?} still holds a lock");
    end_phase("lose the holder", &cluster);

    let lost = cluster.get_servers()[0];
    cluster.network.restart_server(lost);
    cluster.wait_for_recovery();
    load.run_requests(&mut cluster, worker_count);
    end_phase("lose a memory server", &cluster);

    assert_eq!(cluster.get_counts().not_applied, 0);
    cluster.finish();
    costs
}
