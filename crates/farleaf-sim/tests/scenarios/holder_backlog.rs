//! The holder of the largest depot falls behind. The other depots keep their rate, and its backlog drains.

use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_sim::requests::create_put;
use farleaf_sim::{
    BenchmarkOptions, Cluster, CommandSummary, HostId, NetworkProfile, RequiredEvent,
    WorkloadRunner,
};

use crate::support::{create_key, create_options, create_value};

const SECOND: Duration = Duration::from_secs(1);
/// At this rate the holder of the largest depot is over 80% busy, and the median worker 40%.
pub(crate) const RATE: f64 = 200_000.0;
pub(crate) const PROCESSOR_PERCENT: u64 = 1200;
/// The share of the operations that are not inserts of the largest depot.
const OTHER_SHARE: f64 = 0.74;
pub(crate) const NORMAL_P99: Duration = Duration::from_millis(150);

/// Returns 16 workers on the slow network, after a second at half of [`RATE`].
pub(crate) fn start_fleet(seeded_bug: Option<SeededBug>) -> (Cluster, WorkloadRunner) {
    let mut options = BenchmarkOptions::new("parcel-mix", NetworkProfile::Slow);
    let overrides = "depot_count = 8\ndepot_skew = 1.2\nevent_rate = 120_000\n\
                     insert_ratio = 0.6\nlookup_ratio = 0.34\nscan_ratio = 0.06";
    options.fleet.overrides = vec![overrides.to_owned()];
    (options.fleet.worker_count, options.fleet.entry_count) = (16, 1_000_000);
    (options.server_count, options.fleet.write_timeout) = (4, 60 * SECOND);
    (options.processor_percent, options.seeded_bug) = (Some(PROCESSOR_PERCENT), seeded_bug);
    let (mut cluster, _) = options.load_cluster().unwrap();
    let runner = options.start_workers(&mut cluster).unwrap();
    runner.run_step(&mut cluster, RATE / 2.0, [Duration::ZERO, SECOND], |_| {}).unwrap();
    (cluster, runner)
}

/// Runs for `duration`, and returns the index of the worker that has served the most operations meanwhile.
pub(crate) fn find_busiest_holder(
    cluster: &mut Cluster,
    runner: &WorkloadRunner,
    duration: Duration,
) -> usize {
    let before = runner.get_fleet().list_statistics();
    cluster.run_for(duration);
    let after = runner.get_fleet().list_statistics();
    (0..after.len())
        .max_by_key(|&it| after[it].delegated_served - before[it].delegated_served)
        .unwrap()
}

/// Makes the busiest holder four times slower during the seconds 1 to 3 of a step of 10 s.
fn slow_down_holder(seeded_bug: Option<SeededBug>) -> CommandSummary {
    let (mut cluster, runner) = start_fleet(seeded_bug);
    runner.start_step(&mut cluster, RATE, [Duration::ZERO, 10 * SECOND]);
    let holder = runner.get_hosts()[find_busiest_holder(&mut cluster, &runner, SECOND)];
    cluster.network.set_processor_time(holder, Some(4 * PROCESSOR_PERCENT));
    cluster.run_for(3 * SECOND);
    cluster.network.set_processor_time(holder, Some(PROCESSOR_PERCENT));
    let summary = runner.wait_for_summary(&mut cluster).unwrap();
    RequiredEvent::new("write_withheld").observe_network(&cluster.network);
    runner.verify_and_close(&mut cluster).unwrap();
    summary
}

fn has_caught_up(summary: &CommandSummary) -> bool {
    summary.timeline[9..].iter().all(|second| second.p99 <= NORMAL_P99)
}

#[test]
fn a_slow_holder_delays_only_its_own_writes_and_catches_up() {
    let summary = slow_down_holder(None);
    let report = format!("{:#?}{}", summary.timeline, summary.trace);
    let min_count = (0.9 * OTHER_SHARE * RATE) as u64;
    assert!(summary.timeline[..10].iter().all(|second| second.count >= min_count), "{report}");
    assert!(summary.failed_count == 0 && has_caught_up(&summary), "{report}");
}

#[test]
fn without_a_watermark_the_backlog_sustains_itself() {
    assert!(!has_caught_up(&slow_down_holder(Some(SeededBug("skip-watermark")))));
}

#[test]
fn twice_the_peak_for_10_s_completes_the_peak_and_drains_at_that_rate() {
    let (mut cluster, runner) = start_fleet(None);
    runner.start_step(&mut cluster, 2.0 * RATE, [Duration::ZERO, 10 * SECOND]);
    let summary = runner.wait_for_summary(&mut cluster).unwrap();
    let report = format!("{:#?}{}", summary.timeline, summary.trace);
    assert!(summary.timeline[..10].iter().all(|it| it.count as f64 >= 0.9 * RATE), "{report}");
    assert!(summary.timeline.len() as f64 <= 20.0 / 0.9, "{report}");
    runner.verify_and_close(&mut cluster).unwrap();
}

/// Workers that insert the ascending keys of one run.
struct Run {
    cluster: Cluster,
    holder: HostId,
    senders: Vec<HostId>,
    key_count: u64,
}

impl Run {
    fn start(timeout: Duration) -> Self {
        Self::start_with_seed(1, timeout)
    }

    fn start_with_seed(seed: u64, timeout: Duration) -> Self {
        let mut options = create_options(None, 32);
        (options.engine.timeout, options.network.batches_frames) = (timeout, true);
        let mut cluster = Cluster::new(seed, options);
        let senders = cluster.connect_workers(6);
        let mut run = Self { cluster, holder: senders[0], senders, key_count: 0 };
        run.insert_keys(8, SECOND / 10);
        run.holder = run.cluster.find_busiest_holder();
        run.senders.retain(|&sender| sender != run.holder);
        run
    }

    /// Keeps `pending_count` inserts pending at each sender for `duration`.
    fn insert_keys(&mut self, pending_count: usize, duration: Duration) {
        let deadline = self.cluster.network.get_time() + duration;
        while self.cluster.network.get_time() < deadline {
            while self.cluster.get_pending_count(None) < pending_count * self.senders.len() {
                for &sender in &self.senders {
                    self.key_count += 1;
                    let (key, value) = (create_key(self.key_count), create_value(self.key_count));
                    self.cluster.submit(sender, create_put(&key, &value));
                }
            }
            self.cluster.run_for(Duration::from_millis(5));
        }
    }
}

#[test]
fn only_a_window_of_the_writes_to_a_paused_holder_has_an_unknown_outcome() {
    /// A window of 32 KiB holds fewer than 1,000 of these writes.
    const MAX_UNKNOWN_PER_SENDER: u64 = 1200;
    let mut run = Run::start(SECOND / 5);
    run.cluster.network.set_host_paused(run.holder, true);
    run.insert_keys(5000, Duration::from_millis(5));
    run.cluster.run_for(SECOND / 2);
    let (counts, sender_count) = (run.cluster.get_counts(), run.senders.len() as u64);
    assert!((1..=MAX_UNKNOWN_PER_SENDER * sender_count).contains(&counts.unknown), "{counts:?}");
    assert!(counts.not_applied >= (5000 - MAX_UNKNOWN_PER_SENDER) * sender_count, "{counts:?}");
    run.cluster.network.set_host_paused(run.holder, false);
    run.cluster.finish();
}

fn check_key_above_watermark(seed: u64) {
    const TIMEOUT: Duration = Duration::from_secs(4);
    const PENDING_COUNT: usize = 3000;
    let mut run = Run::start_with_seed(seed, TIMEOUT);
    let workers = [&run.senders[..], &[run.holder]].concat();
    workers.iter().for_each(|&it| run.cluster.network.set_processor_time(it, Some(2500)));
    run.insert_keys(PENDING_COUNT, SECOND);
    let worker = run.cluster.connect_worker();
    let tag = run.cluster.submit(worker, create_put(&create_key(1 << 40), b"far"));
    run.insert_keys(PENDING_COUNT, TIMEOUT / 6);
    assert!(run.cluster.is_pending(tag), "the watermark has not delayed the write");
    run.insert_keys(PENDING_COUNT, TIMEOUT / 2 - TIMEOUT / 6);
    assert!(!run.cluster.is_pending(tag), "the write has waited for half of its timeout");
    assert!(run.cluster.wait_for_completion(tag).result.is_ok());
    workers.iter().for_each(|&it| run.cluster.network.set_processor_time(it, None));
    run.cluster.finish();
}

#[test]
fn a_key_that_the_watermark_never_reaches_is_committed_within_half_of_its_timeout() {
    check_key_above_watermark(1);
}

/// journal/bug-lease-listings-fill-links.md#tests-that-depend-on-their-schedule
#[test]
#[should_panic(expected = "the write has waited for half of its timeout")]
fn such_a_key_is_committed_within_half_of_its_timeout_with_any_seed() {
    // About one seed in 25 fails, and any change of the schedule chooses others.
    (39..200).for_each(check_key_above_watermark);
}
