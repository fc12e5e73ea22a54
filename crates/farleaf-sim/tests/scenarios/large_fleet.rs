//! Faults and overload of the parcel mix with 200 workers on the slow network. Every answer is checked.
//!
//! The time of a simulation grows with its frames and operations. So the pool has 4 memory servers
//! with an eighth of the reference bandwidth, and the workload has 16 depots. Where the others take the
//! load of one memory server, the pool and its peak rate are twice as large.

mod control_traffic;
mod maintenance;
mod slots;
mod zones;

use std::time::Duration;

use farleaf_fabric::{LeaseId, Purpose};
use farleaf_sim::{
    BenchmarkOptions, Cluster, CommandSummary, Counters, Cut, Direction, HostId,
    LOCK_RECOVERY_TIME, Network, NetworkProfile, RequiredEvent, ServerFault, ServerId, Slowdown,
    WorkloadRunner,
};
use farleaf_tree::EngineState;

const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);
/// The highest rate at which no p99 exceeds `MAX_P99`, in operations per second.
const PEAK_RATE: f64 = 150_000.0;
const MAX_P99: Duration = Duration::from_millis(400);
const USUAL_RATE: f64 = 0.8 * PEAK_RATE;
/// The time after a start or a fault by which the latency must be normal.
const WARMUP: Duration = Duration::from_secs(2);
const LARGE_POOL_SIZE: usize = 8;
const LARGE_POOL_RATE: f64 = 2.0 * USUAL_RATE;
const VICTIM: ServerId = ServerId(4);

fn create_options(server_count: usize, entry_count: u64) -> BenchmarkOptions {
    let mut options = BenchmarkOptions::new("parcel-mix", NetworkProfile::Slow);
    options.fleet.overrides = vec![format!("depot_count = {}", 4 * server_count)];
    options.fleet.entry_count = entry_count;
    options.fleet.batch_interval = 8 * MILLISECOND;
    options.fleet.write_timeout = 5 * SECOND;
    options.server_count = server_count;
    options.link_speed.bytes_per_second /= 8;
    options
}

struct Fleet {
    cluster: Cluster,
    runner: WorkloadRunner,
}

impl Fleet {
    fn start(
        server_count: usize,
        entry_count: u64,
        preloads_cache: bool,
        capacity_bytes: Option<u64>,
    ) -> Self {
        let mut options = create_options(server_count, entry_count);
        options.preloads_cache = preloads_cache;
        options.capacity_bytes = capacity_bytes.unwrap_or(options.capacity_bytes);
        Self::from_options(&options)
    }

    fn from_options(options: &BenchmarkOptions) -> Self {
        let (mut cluster, _) = options.load_cluster().unwrap();
        let runner = options.start_workers(&mut cluster).unwrap();
        Self { cluster, runner }
    }

    fn start_loaded() -> Self {
        Self::start(4, 500_000, true, None)
    }

    /// Returns the larger pool after its warm-up, and its normal p99.
    fn start_large_pool(capacity_bytes: Option<u64>) -> (Self, Duration) {
        let mut fleet = Self::start(LARGE_POOL_SIZE, 1_000_000, true, capacity_bytes);
        let normal_p99 = get_p99(&fleet.run_step(LARGE_POOL_RATE, 3 * SECOND, SECOND / 2));
        assert!(normal_p99 <= MAX_P99, "the p99 is {normal_p99:?} without a fault");
        (fleet, normal_p99)
    }

    /// Returns the number of workers with a session in `epoch`.
    fn count_sessions(&self, epoch: u64) -> usize {
        let states =
            (0..self.runner.get_hosts().len()).map(|it| self.runner.get_fleet().get_state(it));
        states
            .filter(|state| matches!(state, EngineState::Ready { epoch: it, .. } if it.0 == epoch))
            .count()
    }

    fn start_step(&mut self, rate: f64, warmup: Duration, duration: Duration) {
        self.runner.start_step(&mut self.cluster, rate, [warmup, duration]);
    }

    fn measure_period(&mut self, duration: Duration) -> Counters {
        self.runner.measure_period(&mut self.cluster, duration)
    }

    fn finish_step(&mut self) -> CommandSummary {
        self.runner.wait_for_summary(&mut self.cluster).unwrap()
    }

    fn run_step(&mut self, rate: f64, warmup: Duration, duration: Duration) -> CommandSummary {
        self.start_step(rate, warmup, duration);
        self.measure_period(warmup + duration);
        self.finish_step()
    }

    /// Returns the index, the host and the lease of the worker that serves the most operations in
    /// the next `duration`.
    fn find_busiest_holder(&mut self, duration: Duration) -> (usize, HostId, LeaseId) {
        let initial = self.runner.get_fleet().list_statistics();
        self.cluster.run_for(duration);
        let current = self.runner.get_fleet().list_statistics();
        let count_served =
            |&it: &usize| current[it].delegated_served - initial[it].delegated_served;
        let index = (0..current.len()).max_by_key(count_served).unwrap();
        let EngineState::Ready { lease, .. } = self.runner.get_fleet().get_state(index) else {
            panic!("worker {index} has no session")
        };
        (index, self.runner.get_hosts()[index], lease)
    }

    /// Has the servers see what they see of a killed process. Its generator resumes with the host.
    fn kill_connections(&mut self, host: HostId) {
        self.cluster.network.set_host_paused(host, true);
        for server in self.cluster.get_servers() {
            self.cluster.network.reset_connections(host, server);
        }
    }

    /// Returns the time until `lease`, which has a lock, has none.
    fn measure_lock_recovery(&mut self, lease: LeaseId) -> Duration {
        let start = self.cluster.network.get_time();
        let has_lock = |cluster: &Cluster| {
            cluster.network.list_lock_words().iter().any(|word| word.holder == lease)
        };
        assert!(has_lock(&self.cluster));
        while has_lock(&self.cluster) && self.cluster.network.get_time() - start < 10 * SECOND {
            self.cluster.run_for(10 * MILLISECOND);
        }
        self.cluster.network.get_time() - start
    }

    /// Checks every entry against the writes, and the structure of the pool.
    fn finish(self) {
        let Self { mut cluster, runner } = self;
        cluster.network.options.server_link = None;
        let entry_count = runner.verify_and_close(&mut cluster).unwrap();
        let report = cluster.check_pool();
        assert!(report.ok && report.entries == entry_count, "{entry_count} scanned: {report:?}");
    }
}

/// Returns the highest p99 of an operation type.
fn get_p99(summary: &CommandSummary) -> Duration {
    summary.operations.values().map(|it| it.latencies[1]).max().unwrap()
}

/// Returns the wire bytes per operation, without those of `excluded`.
fn get_operation_bytes(counters: &Counters, excluded: &[Purpose]) -> f64 {
    let traffic = counters.traffic.iter().filter(|(purpose, _)| !excluded.contains(purpose));
    traffic.map(|(_, it)| it.wire_bytes).sum::<u64>() as f64 / counters.operation_count as f64
}

/// The first leaves are on few servers, whose links delay the operations for several seconds.
#[test]
fn an_empty_pool_fails_no_operation() {
    let mut fleet = Fleet::start(4, 1, false, None);
    let summary = fleet.run_step(USUAL_RATE, WARMUP, SECOND);
    assert_eq!(summary.failed_count, 0, "{summary:?}");
    assert_eq!(fleet.cluster.network.get_event_count("session_failed"), 0);
    fleet.finish();
}

#[test]
fn cold_caches_fail_no_operation_and_have_a_normal_p99_after_2_s() {
    let mut fleet = Fleet::start(4, 2_000_000, false, None);
    let summary = fleet.run_step(USUAL_RATE, WARMUP, SECOND);
    assert!(summary.failed_count == 0 && get_p99(&summary) <= MAX_P99, "{summary:?}");
    fleet.finish();
}

#[test]
fn the_locks_of_a_killed_holder_are_free_in_200_ms() {
    let mut fleet = Fleet::start_loaded();
    // A rollback copies 4 KiB per lock, and the locks of a holder do not scale with the bandwidth.
    let reference = BenchmarkOptions::new("parcel-mix", NetworkProfile::Slow);
    fleet.cluster.network.options.server_link = Some(reference.link_speed);
    fleet.start_step(2.0 * USUAL_RATE, SECOND, SECOND);
    fleet.cluster.run_for(SECOND);
    for _ in 0..3 {
        let (_, host, lease) = fleet.find_busiest_holder(150 * MILLISECOND);
        fleet.kill_connections(host);
        let recovery_time = fleet.measure_lock_recovery(lease);
        assert!(recovery_time <= 200 * MILLISECOND, "{recovery_time:?}");
        fleet.cluster.network.set_host_paused(host, false);
    }
    fleet.finish_step();
    fleet.finish();
}

#[test]
fn the_locks_of_a_paused_or_cut_off_holder_are_free_in_2_s() {
    let mut fleet = Fleet::start_loaded();
    fleet.start_step(USUAL_RATE, WARMUP, 3 * SECOND);
    fleet.cluster.run_for(WARMUP);
    for is_paused in [true, false] {
        let (_, host, lease) = fleet.find_busiest_holder(200 * MILLISECOND);
        let cut = Cut { host: Some(host), ..Cut::default() };
        match is_paused {
            true => fleet.cluster.network.set_host_paused(host, true),
            false => fleet.cluster.network.add_cut(cut),
        }
        let recovery_time = fleet.measure_lock_recovery(lease);
        assert!(recovery_time <= LOCK_RECOVERY_TIME, "{recovery_time:?}, is_paused: {is_paused}");
        fleet.cluster.network.set_host_paused(host, false);
        fleet.cluster.network.heal_cut(cut);
    }
    fleet.finish_step();
    fleet.finish();
}

#[test]
fn the_loss_of_a_memory_server_and_a_holder_breaks_no_promise() {
    let mut fleet = Fleet::start_loaded();
    fleet.start_step(USUAL_RATE, SECOND, SECOND);
    let (_, host, _) = fleet.find_busiest_holder(SECOND);
    fleet.kill_connections(host);
    fleet.cluster.network.kill_server(ServerId(2));
    fleet.cluster.run_for(SECOND);
    fleet.cluster.network.set_host_paused(host, false);
    assert!(fleet.finish_step().failed_count > 0, "the faults have interrupted no write");
    fleet.finish();
}

/// Loses `VICTIM` under load, checks the time that this costs, and returns the fleet.
fn check_loss(inject_fault: impl FnOnce(&mut Network)) -> Fleet {
    const LEAD_TIME: Duration = Duration::from_millis(300);
    let (mut fleet, normal_p99) = Fleet::start_large_pool(Some(4 << 30));
    fleet.start_step(LARGE_POOL_RATE, LEAD_TIME + 5 * SECOND, SECOND);
    fleet.cluster.run_for(LEAD_TIME);
    inject_fault(&mut fleet.cluster.network);
    fleet.cluster.run_for(SECOND);
    assert_eq!(fleet.count_sessions(2), 200);
    let resumed = fleet.measure_period(SECOND / 5);
    assert!(resumed.operation_count as f64 > LARGE_POOL_RATE / 10.0, "{resumed:?}");
    assert!(resumed.statistics["commits"] > 0, "{resumed:?}");

    fleet.cluster.run_for(4 * SECOND);
    assert_eq!(fleet.cluster.get_status().unwrap().degraded_shards, 0);
    let summary = fleet.finish_step();
    let max_latency = summary.timeline.iter().map(|second| second.max_latency).max().unwrap();
    eprintln!("slowest: {max_latency:?}, p99: {:?}, normal: {normal_p99:?}", get_p99(&summary));
    assert!(max_latency < 3 * SECOND && get_p99(&summary) <= MAX_P99, "{summary:?}");
    fleet
}

#[test]
fn a_killed_memory_server_costs_seconds_and_is_readmitted_under_load() {
    const LOAD_TIME: Duration = Duration::from_secs(14);
    let mut fleet = check_loss(|network| network.kill_server(VICTIM));
    let deadline = fleet.cluster.network.get_time() + LOAD_TIME;
    fleet.start_step(LARGE_POOL_RATE, LOAD_TIME, Duration::ZERO);
    fleet.cluster.network.restart_server(VICTIM);
    let status = fleet.cluster.wait_for_recovery();
    assert!(status.has_reserve && status.memory_servers.len() == LARGE_POOL_SIZE, "{status:?}");
    // A lease is released once its splits are finished.
    fleet.cluster.wait_for_released_leases();
    assert!(fleet.cluster.network.get_time() < deadline, "the repairs have outlasted the load");
    let summary = fleet.finish_step();
    assert_eq!(summary.failed_count, 0, "{summary:?}");
    fleet.finish();
}

#[test]
fn a_paused_memory_server_costs_seconds() {
    check_loss(|network| network.set_server_paused(VICTIM, true)).finish();
}

/// The server still executes the requests.
#[test]
fn a_memory_server_whose_replies_are_cut_off_costs_seconds() {
    let cut = Cut { host: None, server: Some(VICTIM), direction: Some(Direction::Replies) };
    check_loss(|network| network.add_cut(cut)).finish();
}

fn check_slow_server(fault: ServerFault) {
    let (mut fleet, normal_p99) = Fleet::start_large_pool(None);
    fault.inject(&mut fleet.cluster.network, VICTIM);
    let summary = fleet.run_step(LARGE_POOL_RATE, 10 * SECOND, SECOND);
    eprintln!("p99: {:?}, normal: {normal_p99:?}", get_p99(&summary));
    assert!(get_p99(&summary) <= 2 * normal_p99, "the normal p99 is {normal_p99:?}: {summary:?}");
    let status = fleet.cluster.get_status().unwrap();
    assert_eq!(status.slow_servers, [VICTIM.get_address()]);
    assert_eq!((status.epoch, status.degraded_shards), (1, 0));
    assert_eq!(fleet.cluster.network.get_event_count("session_failed"), 0);
    fleet.cluster.network.set_slowdown(VICTIM, Slowdown::default());
    fleet.finish();
}

#[test]
fn a_memory_server_with_100_ms_of_delay_is_named_and_at_most_doubles_the_p99_after_10_s() {
    check_slow_server(ServerFault::Delay);
}

#[test]
fn a_memory_server_with_a_quarter_of_the_bandwidth_is_named_and_at_most_doubles_the_p99_after_10_s()
{
    check_slow_server(ServerFault::Throttle);
}

#[test]
fn the_loss_of_a_memory_server_adds_few_bytes() {
    let mut fleet = Fleet::start_loaded();
    // The three survivors are then as busy as eleven of twelve at the usual rate.
    fleet.start_step(USUAL_RATE * 0.75 * 12.0 / 11.0, WARMUP, 6 * SECOND);
    fleet.cluster.run_for(WARMUP);
    // The cost of rejoining follows the number of workers, and is not scaled down with the rate.
    let excluded = [Purpose::Copy, Purpose::Other];
    let normal_bytes = get_operation_bytes(&fleet.measure_period(SECOND), &excluded);
    fleet.cluster.network.kill_server(ServerId(2));
    let bytes = get_operation_bytes(&fleet.measure_period(5 * SECOND), &excluded);
    eprintln!("{bytes:.0} bytes per operation after the loss, {normal_bytes:.0} before");
    fleet.finish_step();
    fleet.finish();
    assert!(bytes <= 1.15 * normal_bytes, "{bytes:.0} bytes per operation, not {normal_bytes:.0}");
}

#[test]
fn twice_the_peak_completes_at_90_percent_of_it_and_adds_few_bytes() {
    const OVERLOAD_TIME: Duration = Duration::from_secs(10);
    let mut fleet = Fleet::start_loaded();
    // The last tails are handed off in the third second.
    fleet.start_step(PEAK_RATE, 3 * SECOND, SECOND);
    fleet.cluster.run_for(3 * SECOND);
    let normal_bytes = get_operation_bytes(&fleet.measure_period(SECOND), &[]);
    let summary = fleet.finish_step();
    assert!(get_p99(&summary) <= MAX_P99, "{summary:?}");

    let start = fleet.cluster.network.get_time();
    fleet.start_step(2.0 * PEAK_RATE, Duration::ZERO, OVERLOAD_TIME);
    let overload = fleet.measure_period(OVERLOAD_TIME);
    let summary = fleet.finish_step();
    let rate = overload.operation_count as f64 / OVERLOAD_TIME.as_secs_f64();
    let operation_count: u64 = summary.operations.values().map(|it| it.count).sum();
    let elapsed = fleet.cluster.network.get_time() - start;
    let mean_rate = operation_count as f64 / elapsed.as_secs_f64();
    let bytes = get_operation_bytes(&overload, &[]);
    assert!(
        rate.min(mean_rate) >= 0.9 * PEAK_RATE,
        "{rate:.0}/s, {mean_rate:.0}/s with the backlog"
    );
    assert!(bytes <= 1.15 * normal_bytes, "{bytes:.0} bytes per operation, not {normal_bytes:.0}");
    assert_eq!(fleet.cluster.network.get_event_count("session_failed"), 0);
    fleet.finish();
}

/// Lets `run_slowly` slow down the busiest holder for `settling_time` and one more second, and checks the p99 of
/// the others in that second.
fn check_slow_holder(
    settling_time: Duration,
    run_slowly: impl FnOnce(&mut Cluster, HostId, Duration),
) -> Result<(), String> {
    let mut fleet = Fleet::start_loaded();
    let normal_p99 = get_p99(&fleet.run_step(USUAL_RATE, WARMUP, SECOND / 2)).min(MAX_P99);
    fleet.start_step(USUAL_RATE, SECOND + settling_time, SECOND);
    let (index, host, _) = fleet.find_busiest_holder(SECOND);
    fleet.runner.get_fleet().set_timed(index, false);
    run_slowly(&mut fleet.cluster, host, settling_time + SECOND);
    let summary = fleet.finish_step();
    eprintln!("p99: {:?}, normal: {normal_p99:?}", get_p99(&summary));
    fleet.runner.get_fleet().set_timed(index, true);
    fleet.finish();
    (get_p99(&summary) <= 2 * normal_p99)
        .then_some(())
        .ok_or_else(|| format!("the normal p99 is {normal_p99:?}: {summary:?}"))
}

/// Its locks are free after about 1.2 s, and the backlog of its ranges can end in the third second.
#[test]
fn a_holder_with_600_ms_of_delay_at_most_doubles_the_p99_of_the_others_after_3_s() {
    check_slow_holder(3 * SECOND, run_with_delay).unwrap();
}

#[test]
#[should_panic(expected = "known issue: the backlog of a delayed holder outlasts 2 s")]
fn a_holder_with_600_ms_of_delay_at_most_doubles_the_p99_of_the_others_after_2_s() {
    check_slow_holder(WARMUP, run_with_delay)
        .expect("known issue: the backlog of a delayed holder outlasts 2 s");
}

fn run_with_delay(cluster: &mut Cluster, host: HostId, duration: Duration) {
    cluster.network.set_host_delay(host, 600 * MILLISECOND);
    cluster.run_for(duration);
    cluster.network.set_host_delay(host, Duration::ZERO);
    RequiredEvent::new("holder_revoked").observe_network(&cluster.network);
}

/// A CPU quota on Linux has a period of 100 ms.
#[test]
fn a_holder_that_runs_a_fifth_of_the_time_at_most_doubles_the_p99_of_the_others_after_2_s() {
    check_slow_holder(WARMUP, |cluster, host, duration| {
        for _ in 0..duration.as_millis() / 100 {
            cluster.network.set_host_paused(host, true);
            cluster.run_for(80 * MILLISECOND);
            cluster.network.set_host_paused(host, false);
            cluster.run_for(20 * MILLISECOND);
        }
        assert!(cluster.network.get_fabric(host).get_event_counts().contains_key("worker_slow"));
    })
    .unwrap();
}
