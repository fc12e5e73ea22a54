//! Disks of limited bandwidth, whose checkpoints outlast the silence timeout.

use std::collections::BTreeMap;
use std::time::Duration;

use farleaf_fabric::{SeededBug, Timestamp};
use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{Cluster, DiskOptions, HostId, RequiredEvent};
use farleaf_tree::Request;
use fastrand::Rng;

use crate::support::*;

/// A server of 32 MiB then needs seconds for a checkpoint, as one of 8 GiB does at 1 GB/s.
const DISK_BYTES_PER_SECOND: u64 = 4_000_000;
const DISK: DiskOptions = DiskOptions { sync_time: Duration::from_micros(300), log_bytes: 4 << 20 };
const KEY_COUNT: u64 = 16_000;
const VALUE_BYTES: usize = 1000;
const NO_BACKPRESSURE: SeededBug = SeededBug("no-log-backpressure");

fn create_write(index: u64, random: &mut Rng) -> Request {
    let mut value = [0; VALUE_BYTES];
    random.fill(&mut value);
    create_put(&create_key(index), &value)
}

/// Returns a loaded pool of four servers, and four workers. The first `slow_count` disks are limited.
fn create_pool(slow_count: usize, seeded_bug: Option<SeededBug>) -> (Cluster, Vec<HostId>) {
    let mut options = create_options(None, 32);
    (options.network.disk, options.network.seeded_bug) = (Some(DISK), seeded_bug);
    options.network.memory.scratch_slot_bytes = 2 << 20;
    (options.server_count, options.network.batches_frames) = (4, true);
    let (mut cluster, mut random) = (Cluster::new(1, options), Rng::with_seed(1));
    for server in cluster.get_servers().into_iter().take(slow_count) {
        cluster.network.set_disk_bandwidth(server, Some(DISK_BYTES_PER_SECOND));
    }
    let workers = cluster.connect_workers(4);
    for first in (0..KEY_COUNT).step_by(500) {
        let writes = (first..first + 500).map(|index| create_write(index, &mut random));
        execute_all(&mut cluster, workers[0], writes);
    }
    cluster.run_for(Duration::from_secs(2));
    (cluster, workers)
}

#[derive(Debug, Default)]
struct Report {
    failure_count: usize,
    longest_lookup: Duration,
    /// The acknowledged writes of each second.
    write_counts: Vec<usize>,
}

/// Runs one lookup and `write_count` overwrites of random keys at a time on each of `workers`.
fn run_load(cluster: &mut Cluster, workers: &[HostId], write_count: usize, seconds: u64) -> Report {
    let (mut random, started_at) = (Rng::with_seed(2), cluster.network.get_time());
    let mut report = Report { write_counts: vec![0; seconds as usize + 1], ..Report::default() };
    let list_clients = |&worker| (0..=write_count).map(move |index| (worker, index == 0));
    let mut idle_clients = Vec::from_iter(workers.iter().flat_map(list_clients));
    let mut pending = BTreeMap::<u64, (HostId, bool, Timestamp)>::new();
    while cluster.network.get_time() < started_at + Duration::from_secs(seconds) {
        for (worker, is_lookup) in idle_clients.drain(..) {
            let request = match (is_lookup, random.u64(..KEY_COUNT)) {
                (true, index) => create_get(&create_key(index)),
                (false, index) => create_write(index, &mut random),
            };
            let tag = cluster.submit(worker, request);
            pending.insert(tag, (worker, is_lookup, cluster.network.get_time()));
        }
        cluster.run_for(Duration::from_millis(10));
        let now = cluster.network.get_time();
        for completion in cluster.take_completions() {
            let (worker, is_lookup, submitted_at) = pending.remove(&completion.tag).unwrap();
            idle_clients.push((worker, is_lookup));
            if completion.result.is_err() {
                report.failure_count += 1;
            } else if is_lookup {
                report.longest_lookup = report.longest_lookup.max(now - submitted_at);
            } else {
                report.write_counts[(now - started_at).as_secs() as usize] += 1;
            }
        }
    }
    report.write_counts.pop();
    report
}

fn count_alarms(cluster: &Cluster) -> u64 {
    cluster.network.get_event_count("member_silent")
        + cluster.network.get_event_count("session_failed")
}

fn overload_disks(seeded_bug: Option<SeededBug>) -> (Cluster, Report) {
    let (mut cluster, workers) = create_pool(0, seeded_bug);
    for server in cluster.get_servers() {
        cluster.network.set_disk_bandwidth(server, Some(DISK_BYTES_PER_SECOND));
    }
    let report = run_load(&mut cluster, &workers, 50, 12);
    (cluster, report)
}

#[test]
fn writers_slow_down_to_the_rate_of_the_disks_and_lookups_go_on() {
    let (mut cluster, report) = overload_disks(None);
    RequiredEvent::new("writes_throttled").observe_network(&cluster.network);
    assert_eq!((report.failure_count, count_alarms(&cluster)), (0, 0), "{report:?}");
    assert!(report.longest_lookup <= Duration::from_millis(100), "{report:?}");
    // The disks carry about 1,500 writes per second, since a checkpoint takes four times the bytes of its log.
    assert!(report.write_counts.iter().all(|&count| count > 500), "{report:?}");
    cluster.finish();
}

#[test]
fn writers_that_fill_the_log_at_full_speed_silence_healthy_servers() {
    let (cluster, report) = overload_disks(Some(NO_BACKPRESSURE));
    assert!(count_alarms(&cluster) > 0 && report.longest_lookup > Duration::from_millis(500));
}

#[test]
fn a_range_delete_follows_the_rate_of_the_disks() {
    let mut options = create_options(Some(8), 32);
    options.network.disk = Some(DISK);
    options.network.memory.scratch_slot_bytes = 2 << 20;
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_workers(8)[0];
    load_entries(&mut cluster, worker, 0..KEY_COUNT);
    cluster.network.options.min_checkpoint_time = Duration::from_millis(2500);
    let delete = cluster.submit(worker, Request::DeleteRange(create_range(0..KEY_COUNT)));
    let mut longest_lookup = Duration::ZERO;
    for index in (0..KEY_COUNT).step_by(97).cycle() {
        let started_at = cluster.network.get_time();
        get_value(&mut cluster, worker, &create_key(index));
        longest_lookup = longest_lookup.max(cluster.network.get_time() - started_at);
        if !cluster.is_pending(delete) {
            break;
        }
        cluster.run_for(Duration::from_millis(5));
    }
    cluster.wait_for_completion(delete).result.unwrap();
    assert!(cluster.network.get_event_count("writes_throttled") > 0);
    assert!(longest_lookup < Duration::from_millis(20), "{longest_lookup:?}");
}

/// One server is lost, and returns empty. The copies to the survivors or to that server exceed their disks.
/// Returns the alarms since the loss was detected, and the report of a light load.
fn replace_server(
    has_slow_survivors: bool,
    seeded_bug: Option<SeededBug>,
) -> (Cluster, u64, Report) {
    let (mut cluster, workers) = create_pool(if has_slow_survivors { 4 } else { 0 }, seeded_bug);
    let servers = cluster.get_servers();
    cluster.network.set_disk_bandwidth(servers[0], Some(DISK_BYTES_PER_SECOND));
    cluster.network.kill_server(servers[0]);
    cluster.run_for(Duration::from_millis(100));
    assert!(cluster.network.get_event_count("eviction_chosen") > 0);
    let earlier_count = count_alarms(&cluster);
    cluster.network.restart_server(servers[0]);
    let report = run_load(&mut cluster, &workers, 1, 20);
    let alarm_count = count_alarms(&cluster) - earlier_count;
    (cluster, alarm_count, report)
}

#[test]
fn copies_follow_the_disk_of_their_target() {
    for has_slow_survivors in [false, true] {
        let (mut cluster, alarm_count, report) = replace_server(has_slow_survivors, None);
        assert_eq!((alarm_count, report.failure_count), (0, 0), "{report:?}");
        cluster.finish();
    }
}

#[test]
fn a_copy_that_fills_the_log_at_full_speed_silences_its_target() {
    assert!(replace_server(false, Some(NO_BACKPRESSURE)).1 > 0);
}

/// A server loses its data soon after each readmission. Returns the cluster, and the number of those in 40 s.
fn interrupt_readmissions(seeded_bug: Option<SeededBug>) -> (Cluster, usize) {
    let mut options = create_options(None, 16);
    (options.server_count, options.network.seeded_bug) = (4, seeded_bug);
    let mut cluster = Cluster::new(1, options);
    let (server, mut admission_count) = (cluster.get_servers()[0], 0);
    cluster.connect_workers(2);
    let deadline = cluster.network.get_time() + Duration::from_secs(40);
    let is_member = |it: &Cluster| it.network.get_memory(server).unwrap().get_info().epoch.0 > 0;
    cluster.network.restart_server(server);
    while cluster.run_until(deadline - cluster.network.get_time(), is_member) {
        admission_count += 1;
        cluster.run_for(Duration::from_millis(100));
        cluster.network.restart_server(server);
    }
    (cluster, admission_count)
}

#[test]
fn a_readmission_that_fails_backs_off() {
    let (mut cluster, admission_count) = interrupt_readmissions(None);
    assert!((4..=5).contains(&admission_count), "{admission_count}");
    RequiredEvent::new("readmission_delayed").observe_network(&cluster.network);
    cluster.finish();
    assert!(interrupt_readmissions(Some(SeededBug("readmit-without-backoff"))).1 > 15);
}

#[test]
fn a_server_with_slow_syncs_is_not_readmitted_to_a_pool_that_tolerates_a_loss() {
    for seeded_bug in [None, Some(SeededBug("probe-without-sync"))] {
        let mut options = create_options(None, 16);
        (options.network.disk, options.network.seeded_bug) = (Some(DISK), seeded_bug);
        options.server_count = 4;
        let mut cluster = Cluster::new(1, options);
        let server = cluster.get_servers()[0];
        cluster.connect_workers(2);
        cluster.network.options.disk =
            Some(DiskOptions { sync_time: Duration::from_millis(100), ..DISK });
        cluster.network.restart_server(server);
        cluster.run_for(Duration::from_secs(10));
        assert_eq!(cluster.network.get_event_count("admission_chosen") > 0, seeded_bug.is_some());
        cluster.network.options.disk = Some(DISK);
        cycle_power(&mut cluster, server);
        cluster.finish();
    }
}

/// Returns the longest write while one of five servers restarts, if each sync takes `sync_time`.
fn measure_restart(sync_time: Duration) -> Duration {
    let mut options = create_options(None, 16);
    options.network.disk = Some(DiskOptions { sync_time, ..DISK });
    options.network.memory.scratch_slot_bytes = 2 << 20;
    (options.server_count, options.network.batches_frames) = (5, true);
    options.engine.timeout = Duration::from_secs(30);
    let mut cluster = Cluster::new(1, options);
    let (workers, server) = (cluster.connect_workers(2), cluster.get_servers()[1]);
    load_entries(&mut cluster, workers[0], 0..5000);
    let (mut start_times, mut image, mut longest) = (BTreeMap::new(), None, Duration::ZERO);
    for step in 0..2000 {
        match step {
            200 => image = cluster.network.stop_server(server),
            400 => cluster.network.resume_server(server, image.as_ref()),
            _ => {}
        }
        let index = if step % 4 < 2 { 5000 + step } else { step * 7919 % 5000 };
        let tag = cluster.submit(workers[step as usize % 2], create_put(&create_key(index), b""));
        start_times.insert(tag, cluster.network.get_time());
        cluster.run_for(Duration::from_millis(10));
        let now = cluster.network.get_time();
        let started = cluster.take_completions().filter_map(|it| start_times.remove(&it.tag));
        longest = started.map(|started_at| now - started_at).fold(longest, Duration::max);
    }
    assert_eq!(cluster.wait_for_recovery().memory_servers.len(), 5);
    longest
}

/// A RESP command fails after 1.8 s (journal/mirrors.md).
#[test]
#[should_panic(expected = "known issue: a restart stalls the writes for dozens of syncs")]
fn a_restart_stalls_no_write_for_1800_ms_if_a_sync_takes_40_ms() {
    let longest = measure_restart(Duration::from_millis(40));
    assert!(
        longest < Duration::from_millis(1800),
        "known issue: a restart stalls the writes for dozens of syncs: {longest:?}"
    );
}
