//! The shape of the run that a seed stands for.

use std::time::Duration;

use farleaf_memory::MemoryOptions;
use farleaf_tree::EngineOptions;
use fastrand::Rng;

use crate::cluster::ClusterOptions;
use crate::network::{DiskOptions, LinkSpeed, NetworkOptions};
use crate::noise::Noise;
use crate::workload::KeyOrder::{Ascending, Descending, Random};
use crate::workload::{WorkloadShape, choose};

/// The history checker is fast up to this many overlapping writes of one key.
const MAX_REQUESTS_PER_KEY: usize = 12;
const SMALL_FLEETS: &[usize] = &[1, 2, 2, 3, 3, 4, 6];
/// Workers treat contended leaves differently from 8 workers on. These seeds take longer.
const LARGE_FLEETS: &[usize] = &[8, 8, 10, 12, 16, 24, 32, 64];

/// Everything about a run that is fixed before it starts.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The servers, the network and the options of the workers.
    pub cluster: ClusterOptions,
    /// The differences between the machines.
    pub(crate) noise: Noise,
    /// The requests.
    pub workload: WorkloadShape,
    /// The number of workers. One that exits is replaced.
    pub worker_count: usize,
    /// The largest number of pending requests of a worker.
    pub concurrency: usize,
    /// The number of requests that are granted when a fault begins or ends.
    pub burst_size: usize,
    /// If set, the pool is first filled with large values, of which this many are deleted again.
    pub free_value_count: Option<u16>,
    /// If it is not 0, the formatted pool restarts in this many zones, and a fault applies them.
    pub late_zone_count: usize,
    /// The number of groups of overlapping faults. The pool recovers between them.
    pub episode_count: usize,
}

impl Plan {
    /// Returns the plan of `seed`, and the generator that draws the rest of its run.
    pub fn from_seed(seed: u64) -> (Self, Rng) {
        // Consecutive seeds of this generator start with similar outputs.
        let mut random = Rng::with_seed(xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes()));
        (Self::generate(&mut random), random)
    }

    /// Draws a plan.
    pub fn generate(random: &mut Rng) -> Self {
        let defaults = NetworkOptions::default();
        let free_value_count = (random.u8(..8) == 0).then(|| random.u16(..8));
        let capacities_mib: &[u64] = if free_value_count.is_some() { &[3] } else { &[4, 5, 7, 10] };
        let round_trip = Duration::from_micros(choose(random, &[2, 100, 500, 1000, 2000, 5000]));
        let worker_counts = if random.u8(..6) == 0 { LARGE_FLEETS } else { SMALL_FLEETS };
        let worker_count = choose(random, worker_counts);
        let network = NetworkOptions {
            round_trip,
            jitter_percent: choose(random, &[0, 20, 100, 300]),
            late_permille: choose(random, &[0, 0, 5, 30]),
            interleave_permille: choose(random, &[0, 20, 100, 300]),
            torn_permille: choose(random, &[0, 20, 100, 300]),
            processor_percent: choose(random, &[None, None, Some(100), Some(1000)]),
            batches_frames: choose(random, &[true, true, false]),
            memory: MemoryOptions {
                capacity_bytes: choose(random, capacities_mib) << 20,
                // A large fleet has the proportions of 1,600 workers and 4,096 slots.
                scratch_slot_count: match worker_counts == LARGE_FLEETS {
                    true => worker_count as u32 * 5 / 2,
                    false => defaults.memory.scratch_slot_count,
                },
                ..defaults.memory
            },
            ..defaults
        };
        let mut engine = EngineOptions {
            preload_cache: true,
            cache_bytes: choose(random, &[0, 4 << 10, 1 << 20, 1 << 20]),
            timeout: Duration::from_millis(choose(random, &[5000, 5000, 5000, 400])),
            max_node_entries: [4, 4, 5, 8, 16, 40].get(random.usize(..14)).copied(),
            ..EngineOptions::default()
        };
        let mut workload = WorkloadShape::generate(random);
        let mut concurrency = choose(random, &[1, 3, 8, 24]);
        let mut burst_size = 200;
        if free_value_count.is_none() && random.u8(..12) == 0 {
            // Many small entries, for full-sized nodes of many blocks and for large commits.
            (burst_size, concurrency) = (1500, choose(random, &[24, 150]));
            engine.max_node_entries = engine.max_node_entries.filter(|_| random.u8(..4) == 0);
            workload.key_order = choose(random, &[Ascending, Ascending, Descending, Random(5000)]);
            (workload.max_value_bytes, workload.large_value_percent) = (24, 0);
            workload.weights[2] = 150;
        }
        if let Random(key_count) = &mut workload.key_order {
            *key_count = (*key_count).max(worker_count as u32);
            concurrency =
                concurrency.min(MAX_REQUESTS_PER_KEY * *key_count as usize / 4 / worker_count);
        }
        let (server_count, zone_count) = match random.u8(..4) {
            0 => choose(random, &[(5, 3), (6, 3), (6, 3), (9, 3), (8, 4)]),
            _ => (choose(random, &[3, 3, 4, 5]), 0),
        };
        let late_zone_count = if random.u8(..4) == 0 { zone_count } else { 0 };
        let episode_count = random.usize(1..=3);
        // A burst of requests queues on this link.
        let slow_link =
            LinkSpeed { message_time: Duration::from_micros(20), bytes_per_second: 5_000_000 };
        let server_link = (random.u8(..6) == 0).then_some(slow_link);
        engine.avoids_random_members = random.u8(..3) == 0;
        let task_interruption_permille = choose(random, &[0, 0, 50, 400]);
        let disk = random.bool().then(|| DiskOptions {
            sync_time: Duration::from_micros(choose(random, &[20, 300, 300, 2000])),
            log_bytes: choose(random, &[64 << 10, 256 << 10, 4 << 20]),
        });
        // The other runs leave the last shards empty, so that drains remove them.
        engine.opens_all_shards = worker_count.is_multiple_of(2);
        engine.listing_table = worker_count.is_multiple_of(3).then(Default::default);
        // In a smaller slot the mailboxes begin within the bytes that the log covers.
        let scratch_slot_bytes =
            disk.map_or(network.memory, |_| MemoryOptions::default()).scratch_slot_bytes;
        Self {
            cluster: ClusterOptions {
                network: NetworkOptions {
                    server_link,
                    task_interruption_permille,
                    disk,
                    zone_count: zone_count - late_zone_count,
                    memory: MemoryOptions { scratch_slot_bytes, ..network.memory },
                    ..network
                },
                server_count,
                engine,
            },
            noise: Noise::generate(random, round_trip),
            workload,
            worker_count,
            concurrency,
            burst_size,
            free_value_count,
            late_zone_count,
            episode_count,
        }
    }
}
