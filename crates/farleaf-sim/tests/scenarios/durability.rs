//! Power losses of servers with a redo log under load, and what the log costs a pool.

use std::panic::catch_unwind;
use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, Crash, DiskOptions, KeyOrder, Load, Plan};
use farleaf_tree::{Condition, Request, Response, Write};
use fastrand::Rng;

use crate::support::*;

const SYNC_TIME: Duration = Duration::from_millis(5);

const SLOW_DISK: DiskOptions = DiskOptions { sync_time: SYNC_TIME, log_bytes: 1 << 20 };
/// Under load it is nearly always in a checkpoint, and often full.
const SMALL_DISK: DiskOptions =
    DiskOptions { sync_time: Duration::from_micros(300), log_bytes: 32 << 10 };

fn create_cluster(seed: u64, disk: DiskOptions, seeded_bug: Option<SeededBug>) -> Cluster {
    let mut options = create_options(None, 16);
    (options.network.disk, options.network.seeded_bug) = (Some(disk), seeded_bug);
    // In a smaller slot the mailboxes begin within the bytes that the log covers.
    options.network.memory.scratch_slot_bytes = 2 << 20;
    options.server_count = 4;
    Cluster::new(seed, options)
}

fn list_log_positions(cluster: &Cluster) -> Vec<u64> {
    let servers = cluster.get_servers().into_iter();
    let memories = servers.filter_map(|server| cluster.network.get_memory(server));
    memories.map(|memory| memory.get_log().unwrap().get_end_position()).collect()
}

#[test]
fn a_lookup_waits_for_no_sync_of_another_key() {
    let mut cluster = create_cluster(1, SLOW_DISK, None);
    let worker = cluster.connect_worker();
    load_entries(&mut cluster, worker, 0..2000);
    get_value(&mut cluster, worker, &create_key(10));
    // The load is acknowledged before its last unlocks and table updates.
    cluster.run_for(Duration::from_secs(1));
    let write = cluster.submit(worker, create_put(&create_key(1990), &create_value(0)));
    let mut lookup_count = 0;
    while cluster.is_pending(write) {
        let started_at = cluster.network.get_time();
        assert_eq!(get_value(&mut cluster, worker, &create_key(10)).unwrap()[..], create_value(10));
        assert!(cluster.network.get_time() - started_at < SYNC_TIME / 4);
        lookup_count += 1;
    }
    assert!(lookup_count >= 10, "{lookup_count}");
}

#[test]
fn a_holder_receives_requests_while_its_frames_wait_for_a_sync() {
    let is_received = |index: &usize| {
        let mut cluster = create_cluster(1, SMALL_DISK, None);
        let workers = cluster.connect_workers(3);
        Load::from_inserts(KeyOrder::Ascending, 1, 2).run_requests(&mut cluster, 60);
        let holder = cluster.find_busiest_holder();
        let sender = workers.into_iter().find(|&worker| worker != holder).unwrap();
        cluster.network.set_disk_stalled(cluster.get_servers()[*index], true);
        cluster.submit(holder, create_put(b"\xfe", b"value"));
        cluster.run_for(Duration::from_millis(5));
        let served_count = cluster.get_statistics(holder).delegated_served;
        cluster.submit(sender, create_put(b"\xff", b"value"));
        cluster.run_until(Duration::from_millis(10), |it| {
            it.get_statistics(holder).delegated_served > served_count
        })
    };
    assert_eq!((0..4).filter(is_received).count(), 4);
}

/// One disk stalls, and a worker goes on writing one key. Returns for how many choices of that disk the server stays a member.
fn count_unnoticed_stalls(seeded_bug: Option<SeededBug>) -> usize {
    let is_unnoticed = |index: &usize| {
        let mut cluster = create_cluster(1, SLOW_DISK, seeded_bug);
        let worker = cluster.connect_worker();
        cluster.execute(worker, create_put(b"key", b"first")).unwrap();
        cluster.run_for(Duration::from_secs(5));
        cluster.network.set_disk_stalled(cluster.get_servers()[*index], true);
        for value in 0..10 {
            _ = cluster.execute(worker, create_put(b"key", &[value]));
            cluster.run_for(Duration::from_millis(250));
        }
        cluster.network.get_event_count("eviction_chosen") == 0
    };
    (0..4).filter(is_unnoticed).count()
}

#[test]
fn a_server_with_a_stalled_disk_is_evicted_although_no_worker_writes_to_it() {
    assert_eq!(count_unnoticed_stalls(None), 0);
    assert!(count_unnoticed_stalls(Some(SeededBug("hide-disk-stall"))) > 0);
}

#[test]
fn an_idle_pool_writes_no_log() {
    let mut cluster = create_cluster(1, SLOW_DISK, None);
    let worker = cluster.connect_workers(3)[0];
    load_entries(&mut cluster, worker, 0..2000);
    cluster.run_for(Duration::from_secs(10));
    let positions = list_log_positions(&cluster);
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(list_log_positions(&cluster), positions);
}

/// A sender writes a key of a hot leaf while one disk is stalled, and the holder then tries to insert that key.
/// Returns in how many runs either of them has seen the key, and a power loss has removed it. In most runs another
/// server loses its data then, since a backup could restore the key.
fn count_lost_keys(seeded_bug: Option<SeededBug>) -> usize {
    let is_lost = |(seed, distance): &(u64, usize)| {
        let mut cluster = create_cluster(seed / 4, SMALL_DISK, seeded_bug);
        let workers = cluster.connect_workers(3);
        Load::from_inserts(KeyOrder::Ascending, 1, 2).run_requests(&mut cluster, 60);
        let holder = cluster.find_busiest_holder();
        let sender = workers.into_iter().find(|&worker| worker != holder).unwrap();
        let (server, key) = (cluster.get_servers()[*seed as usize % 4], b"\xff");
        let commit_count = cluster.get_statistics(holder).commits;
        let put = cluster.submit(sender, create_put(key, b"first"));
        let served_count = cluster.get_statistics(holder).delegated_served;
        cluster.wait_until(|it| {
            it.get_statistics(holder).delegated_served > served_count || !it.is_pending(put)
        });
        cluster.network.set_disk_stalled(server, true);
        _ = cluster.run_until(Duration::from_millis(10), |it| {
            it.get_statistics(holder).commits > commit_count
        });
        let (value, condition) = (Some(b"second"[..].into()), Condition::Absent);
        let insert = Write { key: key[..].into(), value, condition, return_previous: false };
        cluster.submit(holder, Request::Write(insert));
        cluster.run_for(Duration::from_millis(15));
        let was_seen =
            cluster.take_completions().any(|it| matches!(it.result, Ok(Response::Written { .. })));
        let lost_server = cluster.get_servers()[(*seed as usize + distance) % 4];
        cycle_power(&mut cluster, server);
        if lost_server != server {
            cluster.network.restart_server(lost_server);
        }
        was_seen
            && get_value(&mut cluster, sender, key).is_none_or(|value| value[..] != b"first"[..])
    };
    (0..64).flat_map(|seed| (0..4).map(move |distance| (seed, distance))).filter(is_lost).count()
}

#[test]
fn no_answer_of_a_holder_precedes_the_sync_of_its_commit() {
    assert_eq!(count_lost_keys(None), 0);
    for bug in [SeededBug("mailbox-without-stamp"), SeededBug("confirm-lock-before-sync")] {
        assert!(count_lost_keys(Some(bug)) > 0, "{bug:?}");
    }
}

/// One disk stalls at some time during a put, and another worker then reads its key. That server loses power, and
/// another one its data. Returns in how many runs the put was acknowledged or read, and is gone.
fn count_lost_puts(seeded_bug: Option<SeededBug>) -> usize {
    let is_lost = |&(index, distance, step): &(usize, usize, u32)| {
        let mut cluster = create_cluster(1, SLOW_DISK, seeded_bug);
        let (workers, servers) = (cluster.connect_workers(2), cluster.get_servers());
        cluster.execute(workers[0], create_put(b"key", b"old")).unwrap();
        get_value(&mut cluster, workers[1], b"key");
        cluster.run_for(10 * SYNC_TIME);
        cluster.submit(workers[0], create_put(b"key", b"new"));
        cluster.run_for(step * SYNC_TIME / 2);
        cluster.network.set_disk_stalled(servers[index], true);
        cluster.run_for(4 * SYNC_TIME);
        cluster.submit(workers[1], Request::Get(b"key"[..].into()));
        cluster.run_for(SYNC_TIME);
        let was_seen = cluster.take_completions().any(|it| match it.result {
            Ok(Response::Value(value)) => value.as_deref() == Some(b"new"),
            result => result.is_ok(),
        });
        cycle_power(&mut cluster, servers[index]);
        cluster.network.restart_server(servers[(index + distance) % 4]);
        was_seen && get_value(&mut cluster, workers[1], b"key").unwrap()[..] != b"new"[..]
    };
    let pairs = (0..4).flat_map(|index| (1..4).map(move |distance| (index, distance)));
    let runs = pairs.flat_map(|(index, distance)| (0..8).map(move |step| (index, distance, step)));
    runs.filter(is_lost).count()
}

#[test]
fn no_put_is_acknowledged_or_read_before_its_sync() {
    assert_eq!(count_lost_puts(None), 0);
    for bug in [SeededBug("reply-before-sync"), SeededBug("read-without-stamp")] {
        assert!(count_lost_puts(Some(bug)) > 0, "{bug:?}");
    }
}

/// A fault that is injected into a cluster under a load. The duration is that of one step of a commit.
type RandomFault = fn(&mut Cluster, &mut Load, &mut Rng, Duration);

/// Injects a fault at a random time, with the network, the workers and the workload of the plan of `seed`.
fn run_random_plan(seed: u64, inject_fault: RandomFault, seeded_bug: Option<SeededBug>) {
    let (Plan { cluster: mut options, workload, worker_count, concurrency, .. }, mut random) =
        Plan::from_seed(seed);
    let sync_time = Duration::from_micros([20, 300, 2000][random.usize(..3)]);
    let network = &mut options.network;
    network.disk = Some(DiskOptions { sync_time, log_bytes: 256 << 10 });
    (network.seeded_bug, network.memory.scratch_slot_bytes) = (seeded_bug, 2 << 20);
    (network.zone_count, options.server_count) = (0, 4);
    let step_time = sync_time + network.round_trip;
    let mut load = Load::new(workload, concurrency, random.fork());
    let mut cluster = Cluster::new(seed, options);
    cluster.connect_workers(worker_count);
    load.budget = 100;
    load.run_for(&mut cluster, step_time * random.u32(..40));
    inject_fault(&mut cluster, &mut load, &mut random, step_time);
    load.budget = 50;
    load.run_for(&mut cluster, Duration::from_secs(1));
    cluster.wait_for_recovery();
    cluster.finish();
}

/// Requires that a seed catches `bug`, and that this seed and the earlier ones pass without it.
fn search_random_plans(inject_fault: RandomFault, bug: SeededBug) {
    let is_caught = |seed| {
        println!("seed {seed}");
        run_random_plan(seed, inject_fault, None);
        catch_unwind(|| run_random_plan(seed, inject_fault, Some(bug))).is_err()
    };
    assert!((0..3000).any(is_caught), "no seed catches {bug:?}");
}

/// The roll-forward from the backups hides a result from before its sync, unless the backup is lost too.
fn stall_disk_and_lose_server(
    cluster: &mut Cluster,
    load: &mut Load,
    random: &mut Rng,
    step_time: Duration,
) {
    let mut servers = cluster.get_servers();
    random.shuffle(&mut servers);
    cluster.network.set_disk_stalled(servers[0], true);
    load.budget = 100;
    load.run_for(cluster, step_time * random.u32(..20));
    cycle_power(cluster, servers[0]);
    cluster.network.restart_server(servers[1]);
}

#[test]
fn random_plans_catch_a_reply_before_its_sync() {
    search_random_plans(stall_disk_and_lose_server, SeededBug("reply-before-sync"));
}

#[test]
fn random_plans_catch_a_read_before_its_sync() {
    search_random_plans(stall_disk_and_lose_server, SeededBug("read-without-stamp"));
}

/// A worker that has seen the later start would expose the image by itself, so none survives.
#[test]
fn random_plans_catch_an_old_image() {
    let restore_old_image: RandomFault = |cluster, load, random, _| {
        let server = random.choice(cluster.get_servers()).unwrap();
        let image = cluster.network.stop_server(server);
        cluster.network.resume_server(server, image.as_ref());
        load.run_requests(cluster, 100);
        cluster.wait_for_recovery();
        let workers = cluster.get_workers();
        workers.iter().for_each(|&worker| cluster.kill_host(worker, Crash::Process));
        cluster.network.resume_server(server, image.as_ref());
        workers.iter().for_each(|_| _ = cluster.start_worker());
    };
    search_random_plans(restore_old_image, SeededBug("trust-old-image"));
}

#[test]
fn all_servers_may_lose_power_repeatedly_while_they_copy_the_shards_of_a_lost_one() {
    for seed in 0..6 {
        let (mut cluster, mut random) =
            (create_cluster(seed, SMALL_DISK, None), Rng::with_seed(seed));
        let worker = cluster.connect_workers(3)[0];
        load_entries(&mut cluster, worker, 0..30_000);
        let mut load = Load::from_inserts(KeyOrder::Random(5000), 1, 8);
        load.budget = usize::MAX;
        let servers = cluster.get_servers();
        cluster.network.kill_server(servers[0]);
        cluster.wait_until(|it| it.network.get_event_count("eviction_chosen") > 0);
        for _ in 0..8 {
            load.run_for(&mut cluster, Duration::from_micros(random.u64(..40_000)));
            servers[1..].iter().for_each(|&server| cycle_power(&mut cluster, server));
        }
        cluster.network.restart_server(servers[0]);
        load.run_requests(&mut cluster, 100);
        cluster.wait_for_recovery();
        cluster.finish();
    }
}

/// Everything loses power `delay` after an acknowledged put, and one disk returns without that put.
/// Returns for how many choices of that disk a new worker reads the old value.
fn count_stale_reads_after_short_log(delay: Duration) -> usize {
    let is_stale = |short_index: &usize| {
        let mut cluster = create_cluster(1, SLOW_DISK, None);
        let (writer, servers) = (cluster.connect_worker(), cluster.get_servers());
        cluster.execute(writer, create_put(b"key", b"old")).unwrap();
        cluster.run_for(Duration::from_secs(1));
        let short_image = cluster.network.copy_disk(servers[*short_index]);
        cluster.execute(writer, create_put(b"key", b"new")).unwrap();
        cluster.run_for(delay);
        cluster.kill_host(writer, Crash::Machine);
        servers.iter().for_each(|&server| cycle_power(&mut cluster, server));
        cluster.network.resume_server(servers[*short_index], short_image.as_ref());
        let reader = cluster.connect_worker();
        get_value(&mut cluster, reader, b"key").unwrap()[..] == b"old"[..]
    };
    (0..4).filter(is_stale).count()
}

#[test]
fn a_log_that_lacks_a_write_from_300_ms_before_a_power_loss_of_everything_is_detected() {
    assert_eq!(count_stale_reads_after_short_log(Duration::from_millis(300)), 0);
}

#[test]
fn a_log_that_lacks_the_last_write_before_a_power_loss_of_everything_is_detected() {
    assert_eq!(count_stale_reads_after_short_log(Duration::ZERO), 0);
}

#[test]
#[should_panic(expected = "the log overwrites its start")]
fn a_server_that_ignores_its_full_log_overwrites_it() {
    load_beyond_log(Some(SeededBug("ignore-full-log")));
}

#[test]
fn a_load_that_is_faster_than_the_checkpoints_waits_for_them() {
    load_beyond_log(None);
}

#[test]
fn the_end_of_the_ring_stops_a_load_that_nothing_else_holds_back() {
    load_beyond_log(Some(SeededBug("no-log-backpressure")));
}

fn load_beyond_log(seeded_bug: Option<SeededBug>) {
    let mut cluster = create_cluster(1, SMALL_DISK, seeded_bug);
    let worker = cluster.connect_worker();
    let create_request = |index: u64| create_put(&create_key(index), &[index as u8; 60_000]);
    for first_index in (0..256).step_by(32) {
        execute_all(&mut cluster, worker, (first_index..first_index + 32).map(create_request));
    }
    assert_eq!(cluster.network.get_event_count("eviction_chosen"), 0);
}
