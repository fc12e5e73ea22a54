//! How long reads and tail inserts wait, in virtual time, when a memory server is lost.

use std::collections::BTreeMap;
use std::time::Duration;

use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{Cluster, ServerId};

use crate::support::{create_key, create_options, create_value, load_entries};

const ENTRY_COUNT: u64 = 50_000;
const STEP: Duration = Duration::from_millis(1);

/// The longest latencies of an open-loop load.
#[derive(Debug, Default)]
struct Latencies {
    read: Duration,
    insert: Duration,
}

struct Scenario {
    cluster: Cluster,
    request_count: u64,
}

impl Scenario {
    fn start(server_count: usize, worker_count: usize, round_trip: Duration) -> Self {
        let mut options = create_options(Some(32), 16);
        options.server_count = server_count;
        options.network.round_trip = round_trip;
        options.network.jitter_percent = 20;
        options.network.max_frames_in_flight = 1;
        options.network.memory.scratch_slot_count = 4096;
        options.network.memory.scratch_slot_bytes = 2 << 20;
        let mut cluster = Cluster::new(1, options);
        let workers = cluster.connect_workers(worker_count);
        load_entries(&mut cluster, workers[0], 0..ENTRY_COUNT);
        let mut scenario = Self { cluster, request_count: 0 };
        scenario.run_load(Duration::from_secs(1));
        scenario
    }

    /// Submits two lookups and one tail insert per [`STEP`], and waits for them.
    fn run_load(&mut self, duration: Duration) -> Latencies {
        let (cluster, mut latencies) = (&mut self.cluster, Latencies::default());
        let (workers, end) = (cluster.get_workers(), cluster.network.get_time() + duration);
        let mut pending = BTreeMap::new();
        while cluster.network.get_time() < end || !pending.is_empty() {
            let now = cluster.network.get_time();
            for is_read in [true, true, false].into_iter().filter(|_| now < end) {
                self.request_count += 1;
                let index = self.request_count;
                let request = match is_read {
                    true => create_get(&create_key(index * 7919 % ENTRY_COUNT)),
                    false => create_put(&create_key(ENTRY_COUNT + index), &create_value(index)),
                };
                let worker = workers[(index * 13 % workers.len() as u64) as usize];
                pending.insert(cluster.submit(worker, request), (now, is_read));
            }
            cluster.run_for(STEP);
            for completion in cluster.take_completions() {
                let (start, is_read) = pending.remove(&completion.tag).unwrap();
                let longest = if is_read { &mut latencies.read } else { &mut latencies.insert };
                *longest = (*longest).max(now + STEP - start);
            }
        }
        latencies
    }

    fn finish(mut self) {
        assert_eq!(self.cluster.get_counts().not_applied, 0);
        self.cluster.finish();
    }
}

#[test]
fn experiment() {
    let n: usize = std::env::var("N").map_or(200, |it| it.parse().unwrap());
    for rt in [500, 3000, 11000] {
        for fault in 0..3 {
            let mut scenario = Scenario::start(12, n, Duration::from_micros(rt));
            let server = ServerId(3);
            let network = &mut scenario.cluster.network;
            match fault {
                0 => network.kill_server(server),
                1 => network.set_server_paused(server, true),
                _ => network.restart_server(server),
            };
            let bytes = |c: &Cluster| {
                c.get_workers()
                    .iter()
                    .map(|&w| c.network.get_fabric(w).get_traffic())
                    .fold((0, 0), |a, t| (a.0 + t.received_bytes / 1000, a.1 + t.frame_count))
            };
            let before = bytes(&scenario.cluster);
            let latencies = scenario.run_load(Duration::from_secs(if fault == 2 { 3 } else { 1 }));
            let after = bytes(&scenario.cluster);
            println!(
                "{rt} {fault} {latencies:?} {:?} {} kB {} frames preempted {}",
                scenario.cluster.get_counts(),
                after.0 - before.0,
                after.1 - before.1,
                scenario.cluster.network.get_event_count("ballot_preempted")
            );
        }
    }
}
