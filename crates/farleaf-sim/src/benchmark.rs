//! A workload on a reference network: load, run, verify, and report the cost.

use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result};
use farleaf_bench::simulation::{FleetOptions, RAMP_SHARES};
use farleaf_fabric::SeededBug;
use farleaf_membership::Status;

use crate::cluster::{Cluster, ClusterOptions};
use crate::cost::StepCost;
use crate::network::{DiskOptions, LinkSpeed, LinkVariation, Network, ServerId, Slowdown, Stalls};
use crate::runner::WorkloadRunner;

/// The round trip of the phases that are not measured.
const SETUP_ROUND_TRIP: Duration = Duration::from_micros(500);
/// The time for the workers to join and to fill their caches.
const PRELOAD_TIME: Duration = Duration::from_millis(300);

/// A reference setup. Its links have the costs that were measured on real machines
/// (journal/simulated-costs.md). By default, workers take no CPU time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum NetworkProfile {
    /// One machine: 24 workers, 12 memory servers, 0.6 ms, 4 µs per frame and 3 GB/s.
    Fast,
    /// A cluster: 200 workers, 12 memory servers, 3 ms, 50 µs per frame and 0.43 GB/s.
    Slow,
    /// As slow, with 24 memory servers whose rates vary between 0.15 and 0.93 GB/s.
    Uneven,
    /// As slow, with 24 memory servers of 0.93 GB/s. A third of them stall for up to 110 ms at a time, for
    /// half of the time.
    Noisy,
}

/// A fault of one memory server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ServerFault {
    /// It exits.
    Kill,
    /// It exits, and starts again empty.
    Restart,
    /// It stops answering.
    Pause,
    /// Its round trip grows by 100 ms.
    Delay,
    /// Its link keeps a quarter of its speed.
    Throttle,
}

impl ServerFault {
    /// Applies the fault to `server`.
    pub fn inject(self, network: &mut Network, server: ServerId) {
        let (delay, normal) = (Duration::from_millis(100), Slowdown::default());
        match self {
            Self::Kill => network.kill_server(server),
            Self::Restart => network.restart_server(server),
            Self::Pause => network.set_server_paused(server, true),
            Self::Delay => network.set_slowdown(server, Slowdown { delay, ..normal }),
            Self::Throttle => network.set_slowdown(server, Slowdown { time_factor: 4, ..normal }),
        }
    }
}

/// The parameters of [`run_benchmark`].
#[derive(Clone, Debug)]
pub struct BenchmarkOptions {
    /// The workload and the number of workers.
    pub fleet: FleetOptions,
    /// The number of memory servers.
    pub server_count: usize,
    /// The number of their zones, or 0.
    pub zone_count: usize,
    /// The capacity of all of them together. Only the pages that are written take memory.
    pub capacity_bytes: u64,
    /// The least time from a request to its reply.
    pub round_trip: Duration,
    /// The highest speed of the link of each memory server.
    pub link_speed: LinkSpeed,
    /// Without one, every link has `link_speed`.
    pub link_variation: Option<LinkVariation>,
    /// The stalls of every third memory server.
    pub server_stalls: Option<Stalls>,
    /// Whether the workers fill their caches before the first step.
    pub preloads_cache: bool,
    /// The processor time of the workers, as a percentage of that on a real core. Without one they take none.
    pub processor_percent: Option<u64>,
    /// The sync time of the redo logs. Without one the servers have no log.
    pub sync_time: Option<Duration>,
    /// Offered operations per second.
    pub rate: f64,
    /// Whether `warmup` is preceded by periods of its length at 25%, 50% and 75% of `rate`.
    pub has_ramp: bool,
    /// The time at `rate` before the measurement.
    pub warmup: Duration,
    /// The time of the measurement.
    pub duration: Duration,
    /// What happens to one memory server at the end of `warmup`.
    pub fault: Option<ServerFault>,
    /// The time between that fault and the measurement.
    pub settling_time: Duration,
    /// The seed of the network.
    pub seed: u64,
    /// The bug that is enabled in the workers.
    pub seeded_bug: Option<SeededBug>,
}

impl BenchmarkOptions {
    /// Returns the reference setup `network` for a workload file or a built-in workload.
    pub fn new(workload: &str, network: NetworkProfile) -> Self {
        let create_speed = |message_us, bytes_per_second| LinkSpeed {
            message_time: Duration::from_micros(message_us),
            bytes_per_second,
        };
        let fast = Self {
            fleet: FleetOptions {
                workload: workload.to_owned(),
                overrides: Vec::new(),
                entry_count: 20_000_000,
                read_history_entries: Some(3_000_000_000),
                worker_count: 24,
                max_outstanding: 32_768,
                write_timeout: Duration::from_millis(50),
                clock_skew: Duration::ZERO,
                batch_interval: Duration::from_micros(200),
            },
            server_count: 12,
            zone_count: 0,
            capacity_bytes: 12 << 30,
            round_trip: Duration::from_micros(600),
            link_speed: create_speed(2, 3_000_000_000),
            link_variation: None,
            server_stalls: None,
            preloads_cache: true,
            processor_percent: None,
            sync_time: None,
            rate: 7e6,
            has_ramp: false,
            warmup: Duration::from_millis(100),
            duration: Duration::from_millis(100),
            fault: None,
            settling_time: Duration::ZERO,
            seed: 0,
            seeded_bug: None,
        };
        let (write_timeout, batch_interval) = (Duration::from_secs(1), Duration::from_millis(2));
        let slow = Self {
            fleet: FleetOptions {
                worker_count: 200,
                write_timeout,
                batch_interval,
                ..fast.fleet.clone()
            },
            round_trip: Duration::from_millis(3),
            link_speed: create_speed(25, 430_000_000),
            rate: 3.5e6,
            warmup: Duration::from_millis(600),
            duration: Duration::from_millis(300),
            ..fast.clone()
        };
        let variation =
            LinkVariation { min_fraction: 0.15 / 0.93, interval: Duration::from_secs(2), seed: 0 };
        let mean_stall = Duration::from_millis(55);
        match network {
            NetworkProfile::Fast => fast,
            NetworkProfile::Slow => slow,
            NetworkProfile::Uneven => Self {
                server_count: 24,
                link_speed: create_speed(25, 930_000_000),
                link_variation: Some(variation),
                ..slow
            },
            NetworkProfile::Noisy => Self {
                server_count: 24,
                link_speed: create_speed(25, 930_000_000),
                server_stalls: Some(Stalls { mean_stall, mean_gap: mean_stall, seed: 0 }),
                ..slow
            },
        }
    }

    /// Returns a pool with the history, on a fast network, and the number of its entries.
    pub fn load_cluster(&self) -> Result<(Cluster, u64)> {
        let mut cluster = self.create_cluster();
        let loaded_count = WorkloadRunner::load_history(&mut cluster, &self.fleet)?;
        tracing::info!(loaded_count, "loaded the history");
        Ok((cluster, loaded_count))
    }

    /// Starts the workers, lets them fill their caches, and switches to the reference network.
    pub fn start_workers(&self, cluster: &mut Cluster) -> Result<WorkloadRunner> {
        cluster.network.options.seeded_bug = self.seeded_bug;
        let runner = WorkloadRunner::start_workers(cluster, &self.fleet)?;
        cluster.run_for(PRELOAD_TIME);
        tracing::info!("started the workers");

        cluster.network.options.round_trip = self.round_trip;
        cluster.network.options.server_link = Some(self.link_speed);
        cluster.network.set_link_variation(self.link_variation);
        for server in cluster.get_servers().into_iter().step_by(3) {
            cluster.network.set_server_stalls(server, self.server_stalls);
        }
        for &host in runner.get_hosts() {
            cluster.network.set_processor_time(host, self.processor_percent);
        }
        Ok(runner)
    }

    fn create_cluster(&self) -> Cluster {
        let mut options = ClusterOptions { server_count: self.server_count, ..Default::default() };
        options.network.round_trip = SETUP_ROUND_TRIP.min(self.round_trip);
        options.network.zone_count = self.zone_count;
        options.network.jitter_percent = 30;
        options.network.batches_frames = true;
        options.network.memory.capacity_bytes = self.capacity_bytes / self.server_count as u64;
        options.network.memory.scratch_slot_count = 2048;
        options.network.memory.scratch_slot_bytes = 2 << 20;
        options.network.disk =
            self.sync_time.map(|sync_time| DiskOptions { sync_time, log_bytes: 4 << 30 });
        options.engine.preload_cache = self.preloads_cache;
        Cluster::new(self.seed, options)
    }
}

/// The result of [`run_benchmark`].
#[derive(Clone, Debug)]
pub struct BenchmarkReport {
    /// The measurement.
    pub step: StepCost,
    /// The state of the pool after it.
    pub status: Status,
    /// The used bytes of both copies per entry, at the end.
    pub pool_bytes_per_entry: f64,
    /// The growth of the used bytes per entry that the run added, if it added any.
    pub pool_bytes_per_added_entry: Option<f64>,
}

impl fmt::Display for BenchmarkReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Status { epoch, degraded_shards, memory_servers, slow_servers, .. } = &self.status;
        let member_count = memory_servers.len();
        writeln!(formatter, "{}", self.step)?;
        writeln!(
            formatter,
            "Epoch {epoch}, {member_count} members, {degraded_shards} degraded shards, slow: {slow_servers:?}"
        )?;
        write!(formatter, "Pool bytes per entry: {:.1}", self.pool_bytes_per_entry)?;
        match self.pool_bytes_per_added_entry {
            Some(byte_count) => writeln!(formatter, ", per added entry: {byte_count:.1}"),
            None => writeln!(formatter),
        }
    }
}

fn read_status(cluster: &mut Cluster) -> Result<Status> {
    cluster.get_status().context("the pool is unavailable")
}

/// Loads the history, runs one step and scans every entry. A wrong answer is an error.
pub fn run_benchmark(options: &BenchmarkOptions) -> Result<BenchmarkReport> {
    let (mut cluster, loaded_count) = options.load_cluster()?;
    let loaded_bytes = read_status(&mut cluster)?.used_bytes;
    let runner = options.start_workers(&mut cluster)?;
    for share in RAMP_SHARES.into_iter().filter(|_| options.has_ramp) {
        runner.run_step(
            &mut cluster,
            options.rate * share,
            [Duration::ZERO, options.warmup],
            |_| {},
        )?;
    }
    let warmup = options.warmup + options.settling_time;
    runner.start_step(&mut cluster, options.rate, [warmup, options.duration]);
    cluster.run_for(options.warmup);
    let server = ServerId(options.server_count / 2);
    options.fault.inspect(|fault| fault.inject(&mut cluster.network, server));
    cluster.run_for(options.settling_time);
    let counters = runner.measure_period(&mut cluster, options.duration);
    let summary = runner.wait_for_summary(&mut cluster)?;
    let step = StepCost { duration: options.duration, counters, summary };
    let status = read_status(&mut cluster)?;
    tracing::info!("finished the step");

    cluster.network.options.server_link = None;
    let entry_count = runner.verify_and_close(&mut cluster)?;
    let used_bytes = read_status(&mut cluster)?.used_bytes;
    tracing::info!(entry_count, "verified the entries");
    let added_bytes = used_bytes as f64 - loaded_bytes as f64;
    Ok(BenchmarkReport {
        step,
        status,
        pool_bytes_per_entry: used_bytes as f64 / entry_count.max(1) as f64,
        pool_bytes_per_added_entry: (entry_count > loaded_count)
            .then(|| added_bytes / (entry_count - loaded_count) as f64),
    })
}
