//! Snapshots: their contents, their lifetime, and their effect on writes.

use std::time::Duration;

use farleaf_fabric::control::{MAX_SNAPSHOTS, SNAPSHOT_TIMEOUT};
use farleaf_membership::add_server;
use farleaf_sim::requests::{ALL_KEYS, create_get, create_put};
use farleaf_sim::{
    BenchmarkOptions, Cluster, ClusterOptions, Crash, DiskOptions, HostId, Load, NetworkProfile,
    ServerId, run_benchmark,
};
use farleaf_tree::{Cause, Entries, Error, Request, Response, SnapshotEnd};

use crate::support::*;

const ENTRY_COUNT: u64 = 2000;
const DISK: DiskOptions = DiskOptions { sync_time: Duration::from_micros(300), log_bytes: 4 << 20 };
const INTERRUPTED: Error = Error::SnapshotEnded(SnapshotEnd::Interrupted);

/// Returns a pool with a tree of several levels, two workers, and its entries.
fn create_pool(configure: impl FnOnce(&mut ClusterOptions)) -> (Cluster, [HostId; 2], Entries) {
    let mut options = create_options(Some(16), 16);
    configure(&mut options);
    let mut cluster = Cluster::new(1, options);
    let workers: [HostId; 2] = cluster.connect_workers(2).try_into().unwrap();
    load_entries(&mut cluster, workers[0], 0..ENTRY_COUNT);
    cluster.execute(workers[0], create_put(b"large", &[7; 20_000])).unwrap();
    let entries = cluster.scan_all(workers[0]);
    (cluster, workers, entries)
}

/// Frees nearly all nodes, and uses them for other keys.
fn replace_entries(cluster: &mut Cluster, worker: HostId) {
    cluster.execute(worker, Request::DeleteRange(ALL_KEYS)).unwrap();
    cluster.run_for(Duration::from_secs(1));
    load_entries(cluster, worker, ENTRY_COUNT..2 * ENTRY_COUNT);
}

fn count_snapshots(cluster: &Cluster) -> usize {
    let memories =
        cluster.get_servers().into_iter().filter_map(|it| cluster.network.get_memory(it));
    memories.map(|memory| memory.measure_snapshots().0).sum()
}

#[test]
fn a_snapshot_keeps_its_entries_through_merges_a_lost_lease_and_a_new_member() {
    let (mut cluster, [owner, other], entries) = create_pool(|_| {});
    let snapshot = cluster.create_snapshot(owner);
    replace_entries(&mut cluster, other);
    cluster.network.set_host_paused(owner, true);
    cluster.run_for(Duration::from_secs(3));
    cluster.network.set_host_paused(owner, false);
    let addresses = cluster.engine_options.memory_servers.clone();
    let address = cluster.network.add_server().get_address();
    cluster.run_task(async move |fabric| add_server(&fabric, &addresses, &address).await).unwrap();
    cluster.run_for(2 * SNAPSHOT_TIMEOUT);
    for worker in [owner, other] {
        assert!(cluster.scan_snapshot(worker, &snapshot).unwrap() == entries);
    }
    drop(snapshot);
    cluster.network.wake_host(owner);
    cluster.run_for(Duration::from_millis(10));
    assert_eq!(count_snapshots(&cluster), 0);
    cluster.finish();
}

#[test]
fn a_snapshot_that_runs_out_of_memory_fails_and_no_write_does() {
    let (mut cluster, [owner, other], _) =
        create_pool(|it| it.network.memory.snapshot_bytes = Some(16 << 10));
    let snapshot = cluster.create_snapshot(owner);
    execute_all(
        &mut cluster,
        other,
        (0..ENTRY_COUNT).map(|index| create_put(&create_key(index), b"new")),
    );
    for _ in 0..2 {
        assert_eq!(
            cluster.scan_snapshot(other, &snapshot),
            Err(Error::SnapshotEnded(SnapshotEnd::OutOfMemory))
        );
        cluster.run_for(Duration::from_secs(2));
        assert_eq!(count_snapshots(&cluster), 0);
    }
    cluster.finish();
}

#[test]
fn a_snapshot_ends_with_its_owner() {
    for is_killed in [false, true] {
        let (mut cluster, [owner, other], _) = create_pool(|_| {});
        let snapshot = cluster.create_snapshot(owner);
        if is_killed {
            cluster.kill_host(owner, Crash::Machine);
            cluster.run_for(SNAPSHOT_TIMEOUT);
        } else {
            cluster.close_worker(owner);
        }
        cluster.run_for(Duration::from_millis(500));
        assert_eq!(count_snapshots(&cluster), 0);
        assert_eq!(cluster.scan_snapshot(other, &snapshot), Err(INTERRUPTED));
    }
}

#[test]
fn a_restart_or_an_eviction_ends_a_snapshot_and_the_degraded_pool_takes_a_new_one() {
    for is_restarted in [true, false] {
        let (mut cluster, [owner, _], entries) = create_pool(|it| it.network.disk = Some(DISK));
        let snapshot = cluster.create_snapshot(owner);
        match is_restarted {
            true => cycle_power(&mut cluster, ServerId(0)),
            false => cluster.network.kill_server(ServerId(0)),
        }
        assert_eq!(cluster.scan_snapshot(owner, &snapshot), Err(INTERRUPTED));
        let snapshot = cluster.create_snapshot(owner);
        assert!(cluster.scan_snapshot(owner, &snapshot).unwrap() == entries);
    }
}

#[test]
fn a_creator_that_dies_delays_the_writes_by_at_most_200_ms() {
    let (mut cluster, [owner, other], _) = create_pool(|_| {});
    cluster.submit(owner, Request::CreateSnapshot);
    cluster.wait_until(|cluster| count_snapshots(cluster) == 3);
    cluster.kill_host(owner, Crash::Machine);
    let start = cluster.network.get_time();
    cluster.execute(other, create_get(&create_key(5))).unwrap();
    assert!(cluster.network.get_time() - start < Duration::from_millis(10));
    cluster.execute(other, create_put(&create_key(5), b"new")).unwrap();
    assert!((190..220).contains(&(cluster.network.get_time() - start).as_millis()));
}

#[test]
fn a_worker_with_writes_in_flight_creates_each_snapshot_in_one_attempt() {
    let (mut cluster, [owner, _], _) = create_pool(|_| {});
    let mut load = Load::from_new_keys(4, 50);
    load.budget = usize::MAX;
    for _ in 0..5 {
        load.run_for(&mut cluster, Duration::from_millis(5));
        let tag = cluster.submit(owner, Request::CreateSnapshot);
        let timeout = 30 * cluster.network.options.round_trip;
        assert!(load.run_until(&mut cluster, timeout, |cluster| !cluster.is_pending(tag)));
    }
    assert_eq!(cluster.network.get_event_count("snapshot_attempt_failed"), 0);
}

#[test]
fn a_snapshot_waits_until_the_writes_that_it_has_are_durable() {
    let (mut cluster, [owner, other], _) = create_pool(|it| it.network.disk = Some(DISK));
    cluster.get_servers().into_iter().for_each(|it| cluster.network.set_disk_stalled(it, true));
    cluster.submit(other, create_put(&create_key(5), b"new"));
    cluster.run_for(Duration::from_millis(10));
    let tag = cluster.submit(owner, Request::CreateSnapshot);
    cluster.run_for(Duration::from_millis(100));
    assert!(cluster.is_pending(tag));
    cluster.get_servers().into_iter().for_each(|it| cluster.network.set_disk_stalled(it, false));
    assert!(matches!(cluster.wait_for_completion(tag).result, Ok(Response::Snapshot(_))));
}

#[test]
fn a_snapshot_refuses_writes_and_the_number_of_snapshots_is_limited() {
    let (mut cluster, [owner, other], _) = create_pool(|_| {});
    let mut snapshots = Vec::from_iter((0..MAX_SNAPSHOTS).map(|_| cluster.create_snapshot(owner)));
    assert_eq!(
        cluster.execute(other, Request::CreateSnapshot),
        Err(Error::NotApplied(Cause::TooManySnapshots))
    );
    let write = Request::AtSnapshot(snapshots.pop().unwrap(), Box::new(create_put(b"key", b"")));
    assert_eq!(
        cluster.execute(other, write),
        Err(Error::InvalidRequest("a snapshot can only be read"))
    );
    cluster.network.wake_host(owner);
    cluster.create_snapshot(other);
}

#[test]
fn the_benchmark_checks_the_scans_of_snapshots_that_all_workers_create() {
    let mut options = BenchmarkOptions::new("snapshot-scans", NetworkProfile::Fast);
    (options.fleet.worker_count, options.fleet.entry_count) = (8, 100_000);
    let workload = include_str!("../../../../workloads/snapshot-scans.toml");
    options.fleet.overrides =
        vec![workload.replace("0.49999", "0.499").replace("0.00001", "0.001")];
    (options.server_count, options.rate) = (4, 50_000.0);
    (options.warmup, options.duration) = (Duration::ZERO, Duration::from_secs(1));
    let step = run_benchmark(&options).unwrap().step;
    assert!(step.summary.failed_count == 0 && step.summary.operations["scan"].count > 20, "{step}");
}
