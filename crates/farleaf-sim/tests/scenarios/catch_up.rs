//! An evicted server that returns with its data. The final check compares the replicas.

use std::panic::catch_unwind;
use std::time::Duration;

use farleaf_fabric::{Purpose, SeededBug};
use farleaf_membership::add_server;
use farleaf_sim::requests::create_put;
use farleaf_sim::{
    BenchmarkOptions, Cluster, Crash, Cut, Direction, DiskOptions, HostId, Image, NetworkProfile,
    RequiredEvent, ServerId,
};

use crate::support::*;

const ENTRY_COUNT: u64 = 4000;
const ABSENT: ServerId = ServerId(0);

/// Returns a pool of five servers with redo logs, and its worker.
fn create_pool(seed: u64, seeded_bug: Option<SeededBug>) -> (Cluster, HostId) {
    let mut options = create_options(Some(4), 8);
    let disk = DiskOptions { sync_time: Duration::from_micros(20), log_bytes: 4 << 20 };
    (options.server_count, options.network.disk) = (5, Some(disk));
    options.network.seeded_bug = seeded_bug;
    let mut cluster = Cluster::new(seed, options);
    let worker = cluster.connect_worker();
    (0..ENTRY_COUNT).step_by(500).for_each(|it| load_entries(&mut cluster, worker, it..it + 500));
    // The worker returns the nodes that it has claimed ahead.
    cluster.run_for(Duration::from_secs(2));
    (cluster, worker)
}

/// Overwrites keys in all parts of the pool.
fn overwrite_keys(cluster: &mut Cluster, worker: HostId, value: u64) {
    let keys = (value..ENTRY_COUNT).step_by(40).map(create_key);
    execute_all(cluster, worker, keys.map(|key| create_put(&key, &create_value(value))));
}

/// Stops `server`, and waits until the others have its shards.
fn evict_server(cluster: &mut Cluster, server: ServerId) -> Option<Image> {
    let image = cluster.network.stop_server(server);
    cluster.run_for(Duration::from_secs(1));
    let status = cluster.get_status().unwrap();
    assert!(status.evicted_servers.contains(&server.get_address()) && status.degraded_shards == 0);
    image
}

/// Resumes [`ABSENT`], checks the pool, and returns whether that server has caught up.
fn finish_with_return(mut cluster: Cluster, image: Option<Image>) -> bool {
    cluster.network.resume_server(ABSENT, image.as_ref());
    cluster.wait_for_recovery();
    cluster.finish();
    cluster.network.get_event_count("shard_caught_up") > 0
}

/// Checks that `scenario` passes, and fails with `bug`.
fn check_rule(scenario: fn(Option<SeededBug>), bug: SeededBug) {
    scenario(None);
    assert!(catch_unwind(|| scenario(Some(bug))).is_err(), "{bug:?} is not exposed");
}

#[test]
fn a_returning_server_gets_the_writes_that_it_has_missed() {
    let scenario = |seeded_bug| {
        let (mut cluster, worker) = create_pool(1, seeded_bug);
        let image = evict_server(&mut cluster, ABSENT);
        overwrite_keys(&mut cluster, worker, 1);
        assert!(finish_with_return(cluster, image));
    };
    check_rule(scenario, SeededBug("catch-up-ignores-later-commits"));
}

/// Evicts [`ABSENT`] while some commits to its primaries are on their backups only. No write follows.
fn evict_during_commits(seeded_bug: Option<SeededBug>) -> (Cluster, Option<Image>) {
    let (mut cluster, worker) = create_pool(1, seeded_bug);
    let commit_count = cluster.get_statistics(worker).commits;
    for index in (0..ENTRY_COUNT).step_by(40) {
        cluster.submit(worker, create_put(&create_key(index), &create_value(index + 1)));
    }
    cluster.wait_until(|it| it.get_statistics(worker).commits > commit_count);
    let direction = Some(Direction::Requests);
    cluster.network.add_cut(Cut { host: Some(worker), server: Some(ABSENT), direction });
    cluster.run_for(Duration::from_millis(10));
    cluster.kill_host(worker, Crash::Immediate);
    let image = cluster.network.stop_server(ABSENT);
    let worker = cluster.connect_worker();
    cluster.run_for(Duration::from_secs(5));
    cluster.close_worker(worker);
    cluster.wait_for_exit(&[worker]);
    (cluster, image)
}

#[test]
fn a_returning_primary_gets_the_commits_that_were_in_flight_at_its_eviction() {
    let scenario = |seeded_bug| {
        let (mut cluster, image) = evict_during_commits(seeded_bug);
        cluster.start_worker();
        assert!(finish_with_return(cluster, image));
    };
    check_rule(scenario, SeededBug("catch-up-ignores-interrupted-commits"));
}

#[test]
fn a_copier_zeroes_the_lock_words_of_those_commits_only_after_their_copy() {
    let scenario = |seeded_bug| {
        let (mut cluster, image) = evict_during_commits(seeded_bug);
        cluster.network.resume_server(ABSENT, image.as_ref());
        let addresses = cluster.engine_options.memory_servers.clone();
        let add = async move |fabric| add_server(&fabric, &addresses, &addresses[0]).await;
        loop {
            let (copier, result) = cluster.network.spawn_task(add.clone());
            let zeroed_count = cluster.network.get_event_count("dirty_extent_zeroed");
            cluster.wait_until(|it| {
                it.network.get_event_count("dirty_extent_zeroed") > zeroed_count
                    || !it.network.is_host_running(copier)
            });
            if result.take().is_some() {
                break;
            }
            // That frame is executed, and the next one is not sent.
            cluster.run_for(cluster.network.options.round_trip * 3 / 4);
            cluster.kill_host(copier, Crash::Immediate);
        }
        assert!(cluster.network.get_event_count("shard_caught_up") > 0);
        cluster.finish();
    };
    check_rule(scenario, SeededBug("zero-lock-words-first"));
}

#[test]
fn a_server_whose_log_has_lost_writes_does_not_catch_up() {
    let scenario = |seeded_bug| {
        let (mut cluster, worker) = create_pool(1, seeded_bug);
        let snapshot = cluster.network.copy_disk(ABSENT);
        overwrite_keys(&mut cluster, worker, 1);
        evict_server(&mut cluster, ABSENT);
        // Only the members know the position of its log.
        cluster.kill_host(worker, Crash::Process);
        cluster.start_worker();
        cluster.network.resume_server(ABSENT, snapshot.as_ref());
        cluster.wait_for_recovery();
        cluster.finish();
        assert_eq!(cluster.network.get_event_count("shard_caught_up"), 0);
        assert_eq!(cluster.network.get_event_count("eviction_chosen"), 1);
    };
    check_rule(scenario, SeededBug("catch-up-from-old-image"));
}

/// The move of a backup discards its record of the writes that have followed the eviction.
#[test]
fn a_returning_server_gets_the_writes_to_shards_that_have_changed_their_backup_again() {
    for other in (1..5).map(ServerId) {
        let mut options = create_options(Some(4), 8);
        options.server_count = 5;
        let mut cluster = Cluster::new(1, options);
        let (addresses, spare) =
            (cluster.engine_options.memory_servers.clone(), cluster.network.add_server());
        let worker = cluster.connect_worker();
        (0..ENTRY_COUNT)
            .step_by(500)
            .for_each(|it| load_entries(&mut cluster, worker, it..it + 500));
        let image = evict_server(&mut cluster, ABSENT);
        overwrite_keys(&mut cluster, worker, 1);
        let replace = async move |fabric| {
            farleaf_membership::replace_server(
                &fabric,
                &addresses,
                &other.get_address(),
                &spare.get_address(),
            )
            .await
        };
        cluster.run_task(replace).unwrap();
        finish_with_return(cluster, image);
    }
}

#[test]
fn the_servers_of_a_zone_catch_up_without_a_full_copy() {
    for (interval_s, max_epoch_count) in [(0, 3), (4, 9)] {
        let mut options = create_options(Some(4), 16);
        (options.server_count, options.network.zone_count) = (9, 3);
        let mut cluster = Cluster::new(1, options);
        let worker = cluster.connect_workers(3)[0];
        (0..ENTRY_COUNT)
            .step_by(500)
            .for_each(|it| load_entries(&mut cluster, worker, it..it + 500));
        let images = [0, 3, 6].map(ServerId).map(|it| (it, cluster.network.stop_server(it)));
        cluster.run_for(Duration::from_secs(3));
        overwrite_keys(&mut cluster, worker, 1);
        let first_epoch = cluster.get_status().unwrap().epoch;
        for (server, image) in images {
            cluster.network.resume_server(server, image.as_ref());
            cluster.run_for(Duration::from_secs(interval_s));
        }
        let status = cluster.wait_for_recovery();
        assert!(status.epoch - first_epoch <= max_epoch_count, "{status:?}");
        assert_eq!(cluster.network.get_event_count("shard_mirrored"), 0);
        let share = status.shards / 9;
        assert!(
            status.memory_servers.iter().all(|it| it.primary_shards >= share * 4 / 5),
            "{status:?}"
        );
        cluster.finish();
    }
}

#[test]
fn a_server_that_was_away_for_5_s_gets_little_more_than_what_was_written_meanwhile() {
    const SERVER_COUNT: usize = 4;
    let mut options = BenchmarkOptions::new("parcel-mix", NetworkProfile::Fast);
    (options.server_count, options.capacity_bytes) = (SERVER_COUNT, 2 << 30);
    options.fleet.overrides = vec!["depot_count = 8".to_owned()];
    (options.fleet.worker_count, options.fleet.entry_count) = (4, 4_000_000);
    options.fleet.write_timeout = Duration::from_secs(5);
    let (mut cluster, _) = options.load_cluster().unwrap();
    let runner = options.start_workers(&mut cluster).unwrap();
    runner.start_step(&mut cluster, 50_000.0, [Duration::ZERO, Duration::from_secs(9)]);
    cluster.run_for(Duration::from_secs(1));
    let before = cluster.get_status().unwrap();
    let image = cluster.network.stop_server(ABSENT);
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(cluster.get_status().unwrap().degraded_shards, 0);
    cluster.network.resume_server(ABSENT, image.as_ref());
    let counters = runner.measure_period(&mut cluster, Duration::from_secs(2));
    assert!(cluster.network.get_memory(ABSENT).unwrap().is_ready());
    let after = cluster.get_status().unwrap();
    // Each copied byte is read once and written once.
    let copied_bytes = counters.traffic[&Purpose::Copy].wire_bytes / 2;
    let written_bytes = (after.used_bytes - before.used_bytes) / SERVER_COUNT as u64;
    let stored_bytes = before.memory_servers[0].used_bytes;
    eprintln!("{copied_bytes} bytes copied, {written_bytes} written, {stored_bytes} stored");
    // At this low rate, half of the bytes are lock words and allocation tables.
    assert!(copied_bytes < 4 * written_bytes && 10 * copied_bytes < stored_bytes);
    RequiredEvent::new("shard_caught_up").observe_network(&cluster.network);
    runner.wait_for_summary(&mut cluster).unwrap();
}

/// Of three members, one pauses and returns at several stages of its re-replication. Another pauses as soon as the first is admitted.
#[test]
fn a_server_that_returns_during_its_re_replication_never_leaves_one_member() {
    for (absence_ms, other) in [0, 1500, 2000, 2500].into_iter().flat_map(|it| [(it, 1), (it, 2)]) {
        let mut cluster = Cluster::new(1, create_options(None, 768));
        let workers = cluster.connect_workers(2);
        load_entries(&mut cluster, workers[0], 0..1000);
        cluster.network.set_server_paused(ServerId(0), true);
        cluster.wait_until(|it| it.network.get_event_count("eviction_chosen") > 0);
        cluster.run_for(Duration::from_millis(absence_ms));
        cluster.network.set_server_paused(ServerId(0), false);
        cluster.wait_until(|it| it.network.get_event_count("admission_chosen") > 0);
        cluster.run_for(Duration::from_millis(20));
        let degraded_count = cluster.get_status().unwrap().degraded_shards;
        cluster.network.set_server_paused(ServerId(other), true);
        cluster.run_for(Duration::from_secs(1));
        let member_count = cluster.get_status().unwrap().memory_servers.len();
        assert_eq!(
            (degraded_count, member_count.min(2)),
            (0, 2),
            "after {absence_ms} ms, server {other}"
        );
        cluster.network.set_server_paused(ServerId(other), false);
        assert_eq!(cluster.finish().entries, 1000);
    }
}
