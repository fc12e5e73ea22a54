//! How long reads and tail inserts wait, in virtual time, when a memory server is lost.

use std::collections::BTreeMap;
use std::time::Duration;

use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{Cluster, Crash, HostId, Network, RequiredEvent, ServerId};

use crate::support::{create_key, create_options, create_value, execute_all, load_entries};

const ENTRY_COUNT: u64 = 10_000;
const LOST: ServerId = ServerId(3);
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
    fn start(worker_count: usize, round_trip: Duration) -> Self {
        let mut options = create_options(Some(32), 16);
        options.server_count = 5;
        options.network.round_trip = round_trip;
        options.network.jitter_percent = 20;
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
        if self.cluster.network.get_event_count("admission_chosen")
            < self.cluster.network.get_event_count("eviction_chosen")
        {
            self.cluster.network.restart_server(LOST);
        }
        self.cluster.finish();
    }
}

/// Returns the longest latencies after `inject_fault`, for few workers on a fast network and for many
/// on a slow one.
fn measure_fault(inject_fault: fn(&mut Network), duration: Duration) -> [Latencies; 2] {
    [(4, Duration::from_micros(500)), (60, Duration::from_millis(5))].map(
        |(worker_count, round_trip)| {
            let mut scenario = Scenario::start(worker_count, round_trip);
            inject_fault(&mut scenario.cluster.network);
            let latencies = scenario.run_load(duration);
            scenario.finish();
            latencies
        },
    )
}

#[test]
fn reads_resume_within_200_ms_of_a_kill() {
    for latencies in measure_fault(|network| network.kill_server(LOST), Duration::from_secs(1)) {
        assert!(latencies.read < Duration::from_millis(200), "{latencies:?}");
        assert!(latencies.insert < Duration::from_millis(500), "{latencies:?}");
    }
}

#[test]
fn reads_and_inserts_resume_within_1_s_of_a_pause() {
    let pause_server = |network: &mut Network| network.set_server_paused(LOST, true);
    for latencies in measure_fault(pause_server, Duration::from_secs(1)) {
        assert!(latencies.read.max(latencies.insert) < Duration::from_secs(1), "{latencies:?}");
    }
}

#[test]
fn reads_continue_through_a_readmission_and_its_moves() {
    for latencies in measure_fault(|network| network.restart_server(LOST), Duration::from_secs(5)) {
        assert!(latencies.read < Duration::from_millis(200), "{latencies:?}");
        assert!(latencies.insert < Duration::from_secs(1), "{latencies:?}");
    }
}

#[test]
fn a_readmission_waits_for_a_backlog_for_a_bounded_time() {
    let mut scenario = Scenario::start(2, Duration::from_micros(500));
    let cluster = &mut scenario.cluster;
    let (worker, mut key_indexes) = (cluster.connect_worker(), 1 << 32..);
    // Its processor is so slow that its queue is a backlog. An answer is overdue after about 1 s, or 2,000 inserts.
    cluster.network.set_processor_time(worker, Some(30_000));
    cluster.network.restart_server(LOST);
    let mut run_backlog = |cluster: &mut Cluster, duration| {
        let end = cluster.network.get_time() + duration;
        while cluster.network.get_time() < end {
            for index in key_indexes.by_ref().take(4000 - cluster.get_pending_count(None)) {
                cluster.submit(worker, create_put(&create_key(index), &create_value(index)));
            }
            cluster.run_for(20 * STEP);
        }
        cluster.network.get_event_count("admission_chosen")
    };
    assert_eq!(run_backlog(cluster, Duration::from_secs(38)), 0);
    RequiredEvent::new("change_awaits_backlog").observe_network(&cluster.network);
    assert_eq!(run_backlog(cluster, Duration::from_secs(6)), 1);
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    scenario.finish();
}

#[test]
fn a_backlog_at_a_tail_waits_for_the_copy_of_its_parent() {
    let mut event = RequiredEvent::new("leaf_awaits_parent");
    for server in 0..5 {
        let Scenario { mut cluster, .. } = Scenario::start(1, Duration::from_micros(500));
        cluster.network.kill_server(ServerId(server));
        cluster.wait_until(|cluster| cluster.network.get_event_count("suspect_reported") > 0);
        let worker = cluster.get_workers()[0];
        let create_insert = |index| create_put(&create_key(index), &create_value(index));
        execute_all(&mut cluster, worker, (1 << 32..).take(3000).map(create_insert));
        cluster.network.restart_server(ServerId(server));
        event.observe_network(&cluster.network);
        cluster.finish();
    }
}

#[test]
fn a_server_that_answers_ever_later_is_not_evicted() {
    let mut scenario = Scenario::start(8, Duration::from_micros(500));
    for delay_ms in [200, 400, 800, 800, 1200, 1200] {
        scenario.cluster.network.set_server_paused(LOST, true);
        scenario.cluster.run_for(Duration::from_millis(delay_ms));
        scenario.cluster.network.set_server_paused(LOST, false);
        scenario.run_load(Duration::from_millis(20));
    }
    assert_eq!(scenario.cluster.network.get_event_count("session_failed"), 0);
    scenario.finish();
}

#[test]
fn a_short_pause_of_a_server_costs_no_session() {
    let mut scenario = Scenario::start(4, Duration::from_micros(500));
    scenario.cluster.network.set_server_paused(LOST, true);
    scenario.cluster.run_for(Duration::from_millis(450));
    scenario.cluster.network.set_server_paused(LOST, false);
    scenario.run_load(Duration::from_secs(1));
    let network = &scenario.cluster.network;
    assert!(network.get_event_count("suspect_cleared") > 0);
    assert_eq!(network.get_event_count("session_failed"), 0);
    scenario.finish();
}

#[test]
fn a_single_write_keeps_the_lock_of_a_tail_only_among_many_workers() {
    for (worker_count, expected_count) in [(2, 0), (12, 1)] {
        let mut cluster = Cluster::new(1, create_options(Some(100), 8));
        let worker = cluster.connect_workers(worker_count)[0];
        // An empty leaf is no tail.
        cluster.execute(worker, create_put(&create_key(0), b"")).unwrap();
        cluster.run_for(Duration::from_secs(1));
        cluster.execute(worker, create_put(&create_key(1), b"")).unwrap();
        cluster.run_for(Duration::from_millis(10));
        assert_eq!(cluster.network.list_lock_words().len(), expected_count);
    }
}

#[test]
fn a_recoverer_locks_only_the_leaves_that_lack_a_downlink() {
    let mut event = RequiredEvent::new("linked_node_repaired");
    for verb_count in (0..200).step_by(4) {
        let mut cluster = Cluster::new(1, create_options(Some(32), 8));
        let victim = cluster.connect_worker();
        (0..200).for_each(|index| _ = cluster.submit(victim, create_put(&create_key(index), b"")));
        cluster.run_verbs(victim, verb_count);
        cluster.kill_host(victim, Crash::Immediate);
        let unposted_count = cluster.check_pool().unfinished_splits;
        cluster.connect_worker();
        cluster.wait_for_released_leases();
        let locked_count = cluster.network.get_event_count("linked_node_repaired");
        assert!(locked_count <= unposted_count, "{locked_count} locks at verb_count {verb_count}");
        event.observe_network(&cluster.network);
    }
}

/// Each worker writes once to the unlocked tail, after all have contended for it.
#[test]
fn a_worker_lets_those_whose_home_is_the_primary_of_a_tail_lock_it_first() {
    let mut cluster = Cluster::new(1, create_options(Some(100), 8));
    let workers = cluster.connect_workers(12);
    let create_write = || create_put(&create_key(0), b"");
    for _ in 0..40 {
        workers.iter().for_each(|&worker| _ = cluster.submit(worker, create_write()));
        cluster.run_for(Duration::from_secs(1));
    }
    let measure_round_trips = |&worker: &HostId| {
        cluster.run_for(Duration::from_secs(1));
        let start = cluster.network.get_time();
        cluster.execute(worker, create_write()).unwrap();
        (cluster.network.get_time() - start).div_duration_f32(cluster.network.options.round_trip)
    };
    let round_trips: Vec<_> = workers.iter().map(measure_round_trips).collect();
    let minimum = round_trips.iter().copied().fold(f32::INFINITY, f32::min);
    let delayed_count = round_trips.iter().filter(|&&count| count > minimum + 2.5).count();
    // The homes are spread evenly over the three members.
    assert_eq!(delayed_count, 8, "round_trips is {round_trips:?}");
}
