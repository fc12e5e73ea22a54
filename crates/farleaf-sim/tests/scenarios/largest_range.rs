//! What a disturbance of the range with the most writes costs, and when that range moves. See journal/largest-range.md.

use std::time::Duration;

use farleaf_fabric::Purpose;
use farleaf_sim::requests::create_put;
use farleaf_sim::{BenchmarkOptions, Cluster, HostId, NetworkProfile, ServerId, WorkloadRunner};

use crate::holder_backlog::{
    NORMAL_P99, PROCESSOR_PERCENT, RATE, find_busiest_holder, start_fleet,
};
use crate::support::{create_key, create_options};

const SECOND: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(1);
/// A leaf holds about 15 such values.
const VALUE: [u8; 200] = [7; 200];
const KEYS_PER_STEP: u64 = 15;

/// Workers that take turns to insert the ascending keys of one run.
struct Run {
    cluster: Cluster,
    workers: Vec<HostId>,
    key_count: u64,
}

impl Run {
    /// Returns a run that has a forecast.
    fn start(worker_count: usize) -> Self {
        let mut options = create_options(None, 64);
        (options.server_count, options.network.memory.scratch_slot_bytes) = (6, 512 << 10);
        let mut cluster = Cluster::new(1, options);
        let workers = cluster.connect_workers(worker_count);
        let mut run = Self { cluster, workers, key_count: 0 };
        (0..600).for_each(|_| run.run_step());
        run
    }

    fn submit_inserts(&mut self, key_count: u64) {
        for index in self.key_count..self.key_count + key_count {
            let worker = self.workers[index as usize % self.workers.len()];
            self.cluster.submit(worker, create_put(&create_key(index), &VALUE));
        }
        self.key_count += key_count;
    }

    fn run_step(&mut self) {
        self.submit_inserts(KEYS_PER_STEP);
        self.cluster.run_for(STEP);
    }

    fn count_events(&self, name: &str) -> u64 {
        self.cluster.network.get_event_count(name)
    }
}

fn count_host_events(cluster: &Cluster, host: HostId, name: &str) -> u64 {
    cluster.network.get_fabric(host).get_event_counts().get(name).copied().unwrap_or(0)
}

#[test]
fn a_parked_insert_delays_no_insert_of_another_key() {
    const LATE_COUNT: u64 = 500;
    let mut run = Run::start(4);
    let (newcomer, initial_count) =
        (run.cluster.connect_worker(), run.count_events("write_parked"));
    run.cluster.network.set_host_delay(newcomer, 5 * STEP);
    // Its first inserts lack an echo. They follow every key of the others, so they reach the tail.
    for index in (0..LATE_COUNT).map(|offset| run.key_count + 100 * KEYS_PER_STEP + offset) {
        run.cluster.submit(newcomer, create_put(&[&create_key(index)[..], &[1]].concat(), b""));
    }
    (0..100).for_each(|_| run.run_step());
    let parked_count = run.count_events("write_parked") - initial_count;
    assert_eq!(parked_count, LATE_COUNT);
    run.cluster.finish();
}

/// Delays the link from the holder to `server`. Returns how many writes are parked and how many forecasts fail around the
/// relocation of the tail, if there is one and the holder stays.
fn count_relocation_events(server: ServerId) -> Option<[u64; 2]> {
    let mut run = Run::start(12);
    let holder = run.cluster.find_busiest_holder();
    run.cluster.network.set_link_delay(holder, server, 12 * STEP);
    let count_events = |run: &Run| {
        ["leaf_relocated", "leaf_handed_off", "write_parked", "forecast_failed"]
            .map(|it| run.count_events(it))
    };
    let before = count_events(&run);
    while run.count_events("leaf_relocated") == 0 && run.key_count < 6000 * KEYS_PER_STEP {
        run.run_step();
    }
    // The range may then follow its tail to another home.
    (0..100).for_each(|_| run.run_step());
    let after = count_events(&run);
    run.cluster.finish();
    let [relocation_count, handoff_count, counts @ ..] =
        [0, 1, 2, 3].map(|index| after[index] - before[index]);
    (relocation_count > 0 && handoff_count == 0).then_some(counts)
}

#[test]
fn a_relocated_tail_needs_no_new_echoes_and_keeps_its_forecast() {
    let counts = (0..6).find_map(|index| count_relocation_events(ServerId(index)));
    assert_eq!(counts, Some([0, 0]));
}

#[test]
fn the_first_commit_of_a_backlog_is_answered_before_the_last_is_written() {
    let mut run = Run::start(1);
    run.cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    run.cluster.network.set_host_rate(run.workers[0], Some(20_000_000));
    let (started_at, key_count) = (run.cluster.network.get_time(), 6000);
    run.submit_inserts(key_count);
    let [first_time, last_time] = [key_count as usize - 1, 0].map(|pending_count| {
        run.cluster.wait_until(|cluster| cluster.get_pending_count(None) <= pending_count);
        run.cluster.network.get_time() - started_at
    });
    assert!(first_time < last_time.mul_f32(0.4), "{first_time:?} and {last_time:?}");
    run.cluster.finish();
}

/// Starts a step of `seconds`, and returns the busiest holder after its first second.
fn start_step(seconds: u32) -> (Cluster, WorkloadRunner, HostId) {
    let (mut cluster, runner) = start_fleet(None);
    runner.start_step(&mut cluster, RATE, [Duration::ZERO, seconds * SECOND]);
    let holder = runner.get_hosts()[find_busiest_holder(&mut cluster, &runner, SECOND)];
    (cluster, runner, holder)
}

fn wait_for_handoff(cluster: &mut Cluster, runner: &WorkloadRunner, holder: HostId) {
    let initial_count = count_host_events(cluster, holder, "leaf_handed_off");
    while count_host_events(cluster, holder, "leaf_handed_off") == initial_count {
        assert!(!runner.get_fleet().is_finished(), "the range has not moved");
        cluster.run_for(STEP);
    }
}

fn finish_step(cluster: &mut Cluster, runner: WorkloadRunner) {
    assert_eq!(runner.wait_for_summary(cluster).unwrap().failed_count, 0);
    runner.verify_and_close(cluster).unwrap();
}

#[test]
fn busy_holders_that_keep_up_keep_their_ranges_beside_faster_workers() {
    let (mut cluster, runner, holder) = start_step(4);
    for &host in runner.get_hosts().iter().filter(|&&it| it != holder).step_by(4) {
        cluster.network.set_processor_time(host, Some(PROCESSOR_PERCENT / 2));
    }
    finish_step(&mut cluster, runner);
    assert_eq!(cluster.network.get_event_count("busiest_range_moved"), 0);
}

#[test]
fn a_holder_that_keeps_up_keeps_a_large_range_while_the_link_to_its_home_is_delayed() {
    let (mut cluster, runner, holder) = start_step(9);
    for &host in runner.get_hosts() {
        cluster.network.set_processor_time(host, Some(PROCESSOR_PERCENT / 4));
    }
    let links = cluster.network.get_fabric(holder).list_link_statistics();
    // It is the link with the most frames, since each poll of the mailbox is one.
    let count_frames = |server: &ServerId| links[&server.get_address()].frame_count;
    let home = cluster.get_servers().into_iter().max_by_key(count_frames).unwrap();
    cluster.network.set_link_delay(holder, home, 9 * STEP);
    let initial_count = count_host_events(&cluster, holder, "leaf_handed_off");
    finish_step(&mut cluster, runner);
    assert_eq!(count_host_events(&cluster, holder, "leaf_handed_off"), initial_count);
}

#[test]
fn a_handoff_declines_its_queue_with_a_few_bytes_for_each_write() {
    let (mut cluster, runner, holder) = start_step(4);
    cluster.network.set_processor_time(holder, Some(2 * PROCESSOR_PERCENT));
    wait_for_handoff(&mut cluster, &runner, holder);
    let get_totals = |cluster: &Cluster| {
        let traffic = cluster.network.get_fabric(holder).get_traffic_by_purpose();
        [
            traffic[&Purpose::Mailbox].wire_bytes,
            cluster.network.get_event_count("operation_declined"),
        ]
    };
    let before = get_totals(&cluster);
    cluster.run_for(SECOND / 4);
    let after = get_totals(&cluster);
    let [byte_count, declined_count] = [0, 1].map(|index| after[index] - before[index]);
    assert!(byte_count < 40 * declined_count, "{byte_count} bytes for {declined_count} writes");
    finish_step(&mut cluster, runner);
}

/// Starts a step of 10 s with a range of 170,000 inserts per second. Multiplies the processor time of its holder by
/// `time_factor`, and runs until that has handed the range off.
fn hand_off_backlog(time_factor: u64) -> (Cluster, WorkloadRunner) {
    const NORMAL_PERCENT: u64 = 400;
    let mut options = BenchmarkOptions::new("parcel-mix", NetworkProfile::Slow);
    let overrides = "depot_count = 2\ndepot_skew = 4.0\nevent_rate = 180_000\n\
                     insert_ratio = 0.9\nlookup_ratio = 0.1\nscan_ratio = 0.0";
    options.fleet.overrides = vec![overrides.to_owned()];
    (options.fleet.worker_count, options.fleet.entry_count) = (16, 500_000);
    (options.server_count, options.fleet.write_timeout) = (4, 60 * SECOND);
    options.processor_percent = Some(NORMAL_PERCENT);
    let (mut cluster, _) = options.load_cluster().unwrap();
    let runner = options.start_workers(&mut cluster).unwrap();
    runner.run_step(&mut cluster, RATE / 2.0, [Duration::ZERO, SECOND], |_| {}).unwrap();
    runner.start_step(&mut cluster, RATE, [Duration::ZERO, 10 * SECOND]);
    let holder = runner.get_hosts()[find_busiest_holder(&mut cluster, &runner, SECOND)];
    cluster.network.set_processor_time(holder, Some(time_factor * NORMAL_PERCENT));
    wait_for_handoff(&mut cluster, &runner, holder);
    (cluster, runner)
}

#[test]
fn the_successor_of_a_saturated_holder_waits_for_the_senders_with_a_backlog() {
    /// The first windows of all senders have about 15,000 writes.
    const MAX_PARKED_COUNT: u64 = 5000;
    let (mut cluster, runner) = hand_off_backlog(4);
    let initial_count = cluster.network.get_event_count("write_parked");
    cluster.run_for(SECOND * 3 / 2);
    let parked_count = cluster.network.get_event_count("write_parked") - initial_count;
    assert!(parked_count <= MAX_PARKED_COUNT, "parked_count is {parked_count}");
    finish_step(&mut cluster, runner);
}

#[test]
fn a_successor_with_slow_links_hands_the_range_on_although_it_has_never_kept_up() {
    let (mut cluster, runner) = hand_off_backlog(3);
    cluster.run_for(400 * STEP);
    let successor = runner.get_hosts()[find_busiest_holder(&mut cluster, &runner, SECOND / 4)];
    cluster.network.set_host_rate(successor, Some(20_000_000));
    let summary = runner.wait_for_summary(&mut cluster).unwrap();
    let has_caught_up = summary.timeline[9..].iter().all(|it| it.p99 <= NORMAL_P99);
    assert!(summary.failed_count == 0 && has_caught_up, "{:#?}", summary.timeline);
    runner.verify_and_close(&mut cluster).unwrap();
}

/// The range moves in the second of index 1 or 2 (journal/largest-range.md).
#[test]
#[should_panic(expected = "known issue: a moved range stays behind")]
fn inserts_take_less_than_300_ms_after_their_range_has_moved_to_a_holder_with_slow_links() {
    let (mut cluster, runner) = hand_off_backlog(3);
    cluster.run_for(400 * STEP);
    let successor = runner.get_hosts()[find_busiest_holder(&mut cluster, &runner, SECOND / 4)];
    cluster.network.set_host_rate(successor, Some(12_000_000));
    let summary = runner.wait_for_summary(&mut cluster).unwrap();
    runner.verify_and_close(&mut cluster).unwrap();
    let latencies = Vec::from_iter(summary.timeline.iter().map(|it| it.p99));
    assert!(
        latencies[4..].iter().all(|&it| it < 300 * STEP),
        "known issue: a moved range stays behind: {latencies:.1?}"
    );
}
