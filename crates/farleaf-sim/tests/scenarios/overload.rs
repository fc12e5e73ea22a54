//! A machine with too few cores: every process is descheduled at random, under an open-loop load.

use std::time::Duration;

use farleaf_sim::Cluster;
use farleaf_sim::requests::{create_get, create_put};
use fastrand::Rng;

use crate::support::{create_key, create_options, create_value};

const TIME_SLICE: Duration = Duration::from_millis(20);
const SLICE_COUNT: u64 = 500;
/// A process runs in one of this many slices on average.
const PROCESSES_PER_CORE: u32 = 4;
/// The scheduler runs a process at the latest after this many slices.
const MAX_SKIPPED_SLICES: u32 = 15;

#[test]
fn an_overloaded_machine_evicts_and_fences_nobody() {
    for seed in 0..4 {
        let mut options = create_options(Some(32), 16);
        (options.server_count, options.engine.max_pending) = (5, 64);
        let (mut cluster, mut random) = (Cluster::new(seed, options), Rng::with_seed(seed));
        let (workers, servers) = (cluster.connect_workers(6), cluster.get_servers());
        let mut skipped_counts = vec![0; workers.len() + servers.len()];
        for slice in 0..=SLICE_COUNT {
            for (index, skipped_count) in skipped_counts.iter_mut().enumerate() {
                let is_paused = slice < SLICE_COUNT
                    && *skipped_count < MAX_SKIPPED_SLICES
                    && random.u32(..PROCESSES_PER_CORE) > 0;
                *skipped_count = if is_paused { *skipped_count + 1 } else { 0 };
                match workers.get(index) {
                    Some(&worker) => cluster.network.set_host_paused(worker, is_paused),
                    None => {
                        cluster.network.set_server_paused(servers[index - workers.len()], is_paused)
                    }
                }
            }
            for (index, &worker) in (slice * 24..).zip(workers.iter().cycle().take(24)) {
                cluster.submit(worker, create_put(&create_key(index), &create_value(index)));
                cluster.submit(worker, create_get(&create_key(random.u64(..=index))));
            }
            cluster.run_for(TIME_SLICE);
        }
        cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
        let (counts, events) = (cluster.get_counts(), cluster.network.get_event_counts());
        assert!(counts.not_applied > counts.acknowledged, "seed {seed} is no overload: {counts:?}");
        assert!(!events.contains_key("session_failed"), "seed {seed}: {events:?}");
        assert_eq!(cluster.wait_for_recovery().epoch, 1, "seed {seed}");
        cluster.finish();
    }
}
