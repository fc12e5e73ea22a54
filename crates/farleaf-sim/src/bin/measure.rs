//! Runs an open-loop load in the simulator, checks its history and its pool, and prints its costs.

use std::collections::HashMap;
use std::ops::Bound;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use farleaf_fabric::Experiment;
use farleaf_memory::MemoryOptions;
use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{Cluster, ClusterOptions, Crash, HostId, ServerId};
use farleaf_tree::{Bytes, Entries, KeyRange, Request};
use fastrand::Rng;

const LOST_SERVER: ServerId = ServerId(2);
const KIND_NAMES: [&str; 4] = ["insert", "lookup", "scan", "range_delete"];

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Fault {
    KillServer,
    PauseServer,
    KillHolder,
}

/// Rates are per second of virtual time, over all workers.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 8)]
    workers: usize,
    #[arg(long, default_value_t = 6)]
    servers: usize,
    #[arg(long, default_value_t = 128)]
    capacity_mib: u64,
    #[arg(long, default_value_t = 500)]
    round_trip_us: u64,
    /// The megabytes per second that each memory server can send, or 0 for no limit.
    #[arg(long, default_value_t = 0)]
    server_mb_per_second: u64,
    /// The CPU time of a worker as a percentage of the simulator's model, or 0 for none.
    #[arg(long, default_value_t = 0)]
    cpu_percent: u64,
    #[arg(long, default_value_t = 1)]
    depots: u16,
    /// The entries that are loaded first.
    #[arg(long, default_value_t = 3000)]
    entries: u64,
    #[arg(long)]
    max_node_entries: Option<usize>,
    #[arg(long)]
    preload: bool,
    #[arg(long, default_value_t = 0.0)]
    insert_rate: f64,
    /// Lookups of keys of a log-uniform age, from 1 ms to 1 s.
    #[arg(long, default_value_t = 0.0)]
    lookup_rate: f64,
    /// Scans of the newest 50 entries of a depot.
    #[arg(long, default_value_t = 0.0)]
    scan_rate: f64,
    /// Range deletes of the keys of a depot that are older than 200 ms.
    #[arg(long, default_value_t = 0.0)]
    delete_rate: f64,
    /// Lookups of loaded keys that each worker gets at once after the warm-up.
    #[arg(long, default_value_t = 0)]
    lookup_burst: usize,
    #[arg(long, default_value_t = 300)]
    warmup_ms: u64,
    #[arg(long, default_value_t = 300)]
    duration_ms: u64,
    /// A fault at the end of the warm-up.
    #[arg(long)]
    fault: Option<Fault>,
    /// Further workers without load, which leave one by one during the measurement.
    #[arg(long, default_value_t = 0)]
    departures: u64,
    /// The events to print.
    #[arg(long, value_delimiter = ',')]
    events: Vec<String>,
}

struct Run {
    arguments: Arguments,
    cluster: Cluster,
    random: Rng,
    /// The cumulative Zipf weights of the depots.
    weights: Vec<f64>,
    /// All keys, with the times of their inserts.
    keys: Vec<(u64, Bytes)>,
    /// The kind of each measured request without a completion.
    pending: HashMap<u64, usize>,
    /// The latency in nanoseconds and the round trips of each measured request, by kind.
    samples: [Vec<(u64, u32)>; 4],
    failure_count: u64,
    peak_round_trip: Duration,
    departing_workers: Vec<HostId>,
}

fn create_key(depot: u16, time_ns: u64, parcel: u64) -> Bytes {
    let timestamp = (1 << 50) + time_ns / 1000;
    [&depot.to_be_bytes()[..], &timestamp.to_be_bytes(), &parcel.to_be_bytes()].concat().into()
}

impl Run {
    fn create_request(&mut self, kind: usize) -> Request {
        let now = self.cluster.network.get_time().0;
        let weight = self.random.f64() * self.weights[self.weights.len() - 1];
        let depot = self.weights.partition_point(|&it| it < weight) as u16;
        let create_range = |end_ns| KeyRange {
            start: Bound::Included(Bytes::from_slice(&depot.to_be_bytes())),
            end: Bound::Excluded(create_key(depot, end_ns, 0)),
        };
        match KIND_NAMES[kind] {
            "insert" => {
                let key = create_key(depot, now, self.random.u64(..));
                self.keys.push((now, key.clone()));
                create_put(&key, &self.random.u128(..).to_le_bytes())
            }
            "lookup" => {
                let time = now.saturating_sub((1e6 * 1000f64.powf(self.random.f64())) as u64);
                let index = self.keys.partition_point(|(inserted_at, _)| *inserted_at < time);
                create_get(&self.keys[index.saturating_sub(1)].1)
            }
            "scan" => Request::Scan { range: create_range(now), reverse: true, limit: 50 },
            _ => Request::DeleteRange(create_range(now.saturating_sub(200_000_000))),
        }
    }

    fn list_workers(&self) -> Vec<HostId> {
        self.cluster
            .get_workers()
            .into_iter()
            .filter(|it| !self.departing_workers.contains(it))
            .collect()
    }

    fn get_step(&self) -> Duration {
        Duration::from_micros(self.arguments.round_trip_us) / 16
    }

    fn run_step(&mut self) {
        self.cluster.run_for(self.get_step());
        let now = self.cluster.network.get_time().0;
        for completion in self.cluster.take_completions() {
            self.failure_count += u64::from(completion.result.is_err());
            if let Some(kind) = self.pending.remove(&completion.tag) {
                self.samples[kind]
                    .push((now.saturating_sub(completion.tag), completion.round_trips));
            }
        }
    }

    /// Submits requests for `duration_ms`, and returns their number.
    fn run_load(&mut self, duration_ms: u64, is_measured: bool) -> usize {
        let Arguments { insert_rate, lookup_rate, scan_rate, delete_rate, .. } = self.arguments;
        let (workers, mut request_count) = (self.list_workers(), 0);
        let end = self.cluster.network.get_time() + Duration::from_millis(duration_ms);
        while self.cluster.network.get_time() < end {
            for (kind, rate) in (0..).zip([insert_rate, lookup_rate, scan_rate, delete_rate]) {
                for _ in 0..(rate * self.get_step().as_secs_f64() + self.random.f64()) as usize {
                    let request = self.create_request(kind);
                    let tag =
                        self.cluster.submit(workers[self.random.usize(..workers.len())], request);
                    self.pending.extend(is_measured.then_some((tag, kind)));
                    request_count += 1;
                }
            }
            self.run_step();
            let remaining_ms = (end - self.cluster.network.get_time()).as_millis() as u64;
            if is_measured
                && self.departing_workers.len() as u64 * duration_ms
                    > self.arguments.departures * remaining_ms
            {
                self.departing_workers.pop().inspect(|&worker| self.cluster.close_worker(worker));
            }
            let round_trip = self.cluster.network.get_fabric(workers[0]).get_peak_round_trip();
            self.peak_round_trip = self.peak_round_trip.max(round_trip);
        }
        request_count
    }

    /// Returns the bytes, the frames, the verbs and the commits of `workers`.
    fn count_work(&self, workers: &[HostId]) -> [u64; 4] {
        workers.iter().fold([0; 4], |[bytes, frames, verbs, commits], &worker| {
            let traffic = self.cluster.network.get_fabric(worker).get_traffic();
            [
                bytes + traffic.sent_bytes + traffic.received_bytes,
                frames + traffic.frame_count,
                verbs + traffic.verb_count,
                commits + self.cluster.get_statistics(worker).commits,
            ]
        })
    }

    fn load_entries(&mut self) {
        let (loader, depot_count) = (self.cluster.connect_worker(), self.arguments.depots);
        for depot in 0..depot_count {
            let mut entries = Entries::default();
            let count = self.arguments.entries / u64::from(depot_count);
            for index in 0..count {
                let key = create_key(depot, 0, index * (u64::MAX / count));
                entries.push(&key, &[7; 16]);
                self.keys.push((0, key));
            }
            self.cluster.execute(loader, Request::Load(entries)).expect("the load succeeds");
        }
        self.random.shuffle(&mut self.keys);
        self.cluster.close_worker(loader);
        self.cluster.wait_for_exit(&[loader]);
    }

    fn print_latencies(&mut self) {
        let round_trip_ns = self.arguments.round_trip_us as f64 * 1000.0;
        for (name, samples) in
            KIND_NAMES.iter().zip(&mut self.samples).filter(|it| !it.1.is_empty())
        {
            samples.sort_unstable();
            let count = samples.len() as f64;
            let mean = samples.iter().map(|it| it.0 as f64).sum::<f64>() / count;
            let [p99, max] =
                [0.99, 1.0].map(|rank| samples[((count - 1.0) * rank) as usize].0 as f64);
            let steps = samples.iter().map(|it| f64::from(it.1)).sum::<f64>() / count;
            print!(
                " | {name} mean_rt={:.1} p99_rt={:.1} p99_ms={:.0} max_ms={:.0} counted_rt={steps:.2}",
                mean / round_trip_ns,
                p99 / round_trip_ns,
                p99 / 1e6,
                max / 1e6
            );
        }
    }
}

fn create_run(arguments: Arguments) -> Run {
    let mut options = ClusterOptions { server_count: arguments.servers, ..Default::default() };
    options.network.round_trip = Duration::from_micros(arguments.round_trip_us);
    (options.network.jitter_percent, options.network.batches_frames) = (20, true);
    options.network.memory =
        MemoryOptions { capacity_bytes: arguments.capacity_mib << 20, ..Default::default() };
    options.engine.max_node_entries = arguments.max_node_entries;
    let add_weight = |sum: &mut f64, depot: u16| {
        *sum += f64::from(depot + 1).powf(-0.8);
        Some(*sum)
    };
    Run {
        cluster: Cluster::new(arguments.seed, options),
        random: Rng::with_seed(arguments.seed),
        weights: (0..arguments.depots).scan(0.0, add_weight).collect(),
        keys: Vec::new(),
        pending: HashMap::new(),
        samples: Default::default(),
        failure_count: 0,
        peak_round_trip: Duration::ZERO,
        departing_workers: Vec::new(),
        arguments,
    }
}

fn main() {
    let mut run = create_run(Arguments::parse());
    run.load_entries();
    run.cluster.engine_options.preload_cache = run.arguments.preload;
    run.cluster.network.options.server_mb_per_second = run.arguments.server_mb_per_second;
    run.cluster.network.options.cpu_percent = run.arguments.cpu_percent;
    run.cluster.connect_workers(run.arguments.workers);
    run.departing_workers = run.cluster.connect_workers(run.arguments.departures as usize);
    run.run_load(run.arguments.warmup_ms, false);

    let initial_events = run.cluster.network.get_event_counts();
    match run.arguments.fault {
        Some(Fault::KillServer) => run.cluster.network.kill_server(LOST_SERVER),
        Some(Fault::PauseServer) => run.cluster.network.set_server_paused(LOST_SERVER, true),
        Some(Fault::KillHolder) => {
            run.cluster.kill_host(run.cluster.find_busiest_holder(), Crash::Machine)
        }
        None => {}
    }
    let (workers, started_at) = (run.list_workers(), run.cluster.network.get_time());
    let initial_work = run.count_work(&workers);
    for &worker in workers.iter().cycle().take(workers.len() * run.arguments.lookup_burst) {
        let lookup = create_get(&run.keys[run.random.usize(..run.keys.len())].1);
        run.pending.insert(run.cluster.submit(worker, lookup), 1);
    }
    let request_count = run.pending.len() + run.run_load(run.arguments.duration_ms, true);
    let mut work = run.count_work(&workers);
    while run.cluster.get_pending_count(None) > 0 {
        run.run_step();
    }
    if run.arguments.lookup_burst > 0 {
        work = run.count_work(&workers);
    }
    let [bytes, frames, verbs, commits] =
        [0, 1, 2, 3].map(|it| (work[it] - initial_work[it]) as f64 / request_count.max(1) as f64);
    print!("bytes={bytes:.0} frames={frames:.3} verbs={verbs:.2} commits={commits:.3}");
    print!(" failed={} peak_rt_ms={}", run.failure_count, run.peak_round_trip.as_millis());
    run.print_latencies();
    for (name, count) in run.cluster.network.get_event_counts() {
        if run.arguments.events.iter().any(|it| it == name || it == "all") {
            print!(" {name}={}", count - initial_events.get(name).unwrap_or(&0));
        }
    }
    if matches!(run.arguments.fault, Some(Fault::KillServer | Fault::PauseServer)) {
        let is_redundant =
            |status: farleaf_pool::cluster::Status| status.epoch > 1 && status.degraded_shards == 0;
        while !run.cluster.get_status().is_some_and(is_redundant) {
            run.cluster.run_for(Duration::from_millis(50));
        }
        print!(" redundant_ms={}", (run.cluster.network.get_time() - started_at).as_millis());
        run.cluster.network.restart_server(LOST_SERVER);
        run.cluster.network.set_server_paused(LOST_SERVER, false);
    }
    (run.cluster.network.options.server_mb_per_second, run.cluster.network.options.cpu_percent) =
        (0, 0);
    if Experiment::FaaRing.is_enabled() {
        // The structure check compares the tree with a scan, so the drainer must have finished.
        run.cluster.run_for(Duration::from_millis(200));
    }
    run.cluster.finish();
    println!(" checked");
}
