//! One disk loses the last confirmed blocks of its log, and no worker survives that has seen them.

use std::panic::catch_unwind;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farleaf_fabric::{Address, Purpose, SeededBug};
use farleaf_membership::{add_server, force_drain_server, observe};
use farleaf_pool::layout::NodeId;
use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{
    Cluster, Crash, Cut, Direction, DiskOptions, HostId, Image, Load, Plan, RequiredEvent, ServerId,
};
use farleaf_tree::Response;
use fastrand::Rng;

use crate::support::*;

/// A search for a seeded bug fails after this many seeds.
const MAX_SEEDS: u64 = 1000;
const LOSSES_PER_SEED: usize = 4;
const ROOT: NodeId = NodeId(1);
/// The sync time of the scripted tests.
const SYNC_TIME: Duration = Duration::from_millis(2);

struct Run {
    cluster: Cluster,
    load: Load,
    random: Rng,
    worker_count: usize,
    /// The time of one step of a commit.
    step_time: Duration,
}

impl Run {
    fn new(seed: u64, seeded_bug: Option<SeededBug>) -> Self {
        let mut random = Rng::with_seed(seed);
        let Plan { cluster: mut options, workload, concurrency, worker_count, .. } =
            Plan::generate(&mut random);
        let sync_time = Duration::from_micros([20, 300, 2000][random.usize(..3)]);
        let network = &mut options.network;
        network.disk = Some(DiskOptions { sync_time, log_bytes: 256 << 10 });
        (network.seeded_bug, network.memory.scratch_slot_bytes) = (seeded_bug, 2 << 20);
        let (step_time, worker_count) = (sync_time + network.round_trip, worker_count.min(4));
        let load = Load::new(workload, concurrency.min(random.usize(1..=8)), random.fork());
        let mut cluster = Cluster::new(seed, options);
        cluster.connect_workers(worker_count);
        Self { cluster, load, random, worker_count, step_time }
    }

    fn run_steps(&mut self, max_step_count: f64) {
        self.load
            .run_for(&mut self.cluster, self.step_time.mul_f64(self.random.f64() * max_step_count));
    }

    /// Takes a snapshot of one disk under load, and resumes from it a little later. All workers crash then, and
    /// the other servers may lose power too. Shards may be moving meanwhile.
    fn lose_log_suffix(&mut self) {
        let command = (self.random.u8(..4) == 0).then(|| start_addition(&mut self.cluster));
        if command.is_some() {
            self.load.budget = 60;
            self.run_steps(400.0);
        }
        self.load.budget = 60;
        self.run_steps(40.0);
        let servers = self.cluster.get_servers();
        let victim = servers[self.random.usize(..servers.len())];
        let snapshot = self.cluster.network.copy_disk(victim);
        let max_step_count = [1.0, 3.0, 10.0][self.random.usize(..3)];
        self.run_steps(max_step_count);
        let has_power_loss = self.random.bool();
        for host in self.cluster.get_workers().into_iter().chain(command) {
            self.cluster.kill_host(host, Crash::Machine);
        }
        for server in servers.into_iter().filter(|&it| has_power_loss && it != victim) {
            cycle_power(&mut self.cluster, server);
        }
        self.cluster.network.resume_server(victim, snapshot.as_ref());
        self.start_successors();
        self.cluster.wait_for_recovery();
    }

    /// The first successor may be paused or killed at any verb.
    fn start_successors(&mut self) {
        let first = self.cluster.start_worker();
        self.cluster.run_verbs(first, self.random.u64(..250));
        let is_killed = self.random.bool();
        match is_killed {
            true => self.cluster.kill_host(first, Crash::Process),
            false => self.cluster.network.set_host_paused(first, true),
        }
        (0..self.worker_count).for_each(|_| _ = self.cluster.start_worker());
        self.load.budget = 60;
        self.load.run_for(&mut self.cluster, Duration::from_millis(self.random.u64(..600)));
        if !is_killed {
            self.cluster.network.set_host_paused(first, false);
        }
        self.load.run_requests(&mut self.cluster, 20);
    }
}

/// Returns the host of a command that adds a new server.
fn start_addition(cluster: &mut Cluster) -> HostId {
    let addresses = cluster.engine_options.memory_servers.clone();
    let address = cluster.network.add_server().get_address();
    cluster
        .network
        .spawn_task(async move |fabric| add_server(&fabric, &addresses, &address).await)
        .0
}

/// Returns the cluster after it has passed all checks.
fn run_seed(seed: u64, seeded_bug: Option<SeededBug>) -> Cluster {
    let mut run = Run::new(seed, seeded_bug);
    (0..LOSSES_PER_SEED).for_each(|_| run.lose_log_suffix());
    run.cluster.finish();
    run.cluster
}

#[test]
fn a_lost_suffix_is_detected_or_rolled_forward() {
    let seed_count = std::env::var("FARLEAF_SEED_COUNT").map_or(30, |it| it.parse().unwrap());
    let mut events =
        [RequiredEvent::new("old_image_detected"), RequiredEvent::new("commit_rolled_forward")];
    for seed in 0..seed_count {
        println!("seed {seed}");
        let network = run_seed(seed, None).network;
        events.iter_mut().for_each(|event| event.observe_network(&network));
    }
}

/// The nodes are in few shards, so a limit for each shard would leave most of them waiting.
#[test]
fn thousands_of_interrupted_commits_are_rolled_forward_within_80_round_trips() {
    const LEAF_COUNT: u64 = 12_000;
    const ROUND_TRIP: Duration = Duration::from_millis(6);
    let mut options = create_options(Some(4), 256);
    (options.server_count, options.engine.opens_all_shards) = (12, false);
    (options.network.batches_frames, options.network.memory.scratch_slot_bytes) = (true, 2 << 20);
    options.network.disk = Some(DiskOptions { sync_time: SYNC_TIME, log_bytes: 256 << 20 });
    let mut cluster = Cluster::new(1, options);
    let workers = cluster.connect_workers(24);
    load_entries(&mut cluster, workers[0], 0..LEAF_COUNT * 4);
    workers.iter().for_each(|&worker| _ = cluster.scan_all(worker));
    cluster.network.options.round_trip = ROUND_TRIP;
    for (index, &worker) in (0..LEAF_COUNT).zip(workers.iter().cycle()) {
        cluster.submit(worker, create_put(&create_key(index * 4), b"new"));
    }
    cluster.run_for(4 * ROUND_TRIP);
    workers.iter().for_each(|&worker| cluster.kill_host(worker, Crash::Machine));
    cluster.get_servers().into_iter().for_each(|server| cycle_power(&mut cluster, server));

    let started_at = cluster.network.get_time();
    cluster.connect_worker();

    let duration = cluster.network.get_time() - started_at;
    let commit_count = cluster.network.get_event_count("commit_rolled_forward");
    assert!(commit_count > 3000 && duration < 80 * ROUND_TRIP, "{commit_count} in {duration:?}");
    cluster.finish();
}

fn search_for_failure(bug: SeededBug) {
    let has_failed = |seed| catch_unwind(|| drop(run_seed(seed, Some(bug)))).is_err();
    assert!((0..MAX_SEEDS).any(has_failed), "no seed catches {bug:?}");
}

#[test]
fn frames_without_log_positions_lose_data() {
    search_for_failure(SeededBug("skip-position-records"));
}

#[test]
fn a_rollback_after_a_restart_loses_data() {
    search_for_failure(SeededBug("skip-roll-forward"));
}

#[test]
fn two_concurrent_roll_forwards_lose_data() {
    search_for_failure(SeededBug("roll-forward-without-lock"));
}

fn create_cluster(capacity_mib: u64, seeded_bug: Option<SeededBug>) -> Cluster {
    let mut options = create_options(None, capacity_mib);
    options.network.disk = Some(DiskOptions { sync_time: SYNC_TIME, log_bytes: 1 << 20 });
    (options.server_count, options.network.seeded_bug) = (4, seeded_bug);
    Cluster::new(1, options)
}

/// Returns the servers with the primary and the backup of the first shard, and the lock word of `node` on the former.
fn locate_first_shard(cluster: &mut Cluster, node: NodeId) -> ([ServerId; 2], Address) {
    let addresses = cluster.engine_options.memory_servers.clone();
    let lease = cluster.run_task(async move |fabric| observe(&fabric, &addresses).await.unwrap());
    let (shard, geometry) = (&lease.configuration.shards[0], lease.configuration.geometry);
    let servers = [shard.primary, shard.backup].map(|it| ServerId(it.member.into()));
    (servers, geometry.locate_lock(shard.primary.extent, node))
}

/// Writes `value`, and returns the disk of `server` as it was before the last step of that commit, which takes two blocks.
fn copy_disk_before_acknowledgement(
    cluster: &mut Cluster,
    writer: HostId,
    server: ServerId,
    value: &[u8],
) -> Option<Image> {
    let (put, mut snapshots) = (cluster.submit(writer, create_put(b"key", value)), Vec::new());
    while cluster.is_pending(put) {
        snapshots.push(cluster.network.copy_disk(server));
        _ = cluster.run_until(SYNC_TIME / 2, |it| !it.is_pending(put));
    }
    snapshots.swap_remove(snapshots.len() - 4)
}

/// The primary loses an acknowledged write. The removal of its mark is delayed until the next worker has
/// executed some verbs. Returns for how many of those delays that worker reads the old value.
fn count_stale_reads_after_late_mark_removal(seeded_bug: Option<SeededBug>) -> usize {
    let is_stale = |&verb_count: &u64| {
        let mut cluster = create_cluster(4, seeded_bug);
        let ([primary, _], _) = locate_first_shard(&mut cluster, ROOT);
        let writer = cluster.connect_worker();
        cluster.execute(writer, create_put(b"key", b"old")).unwrap();
        cluster.run_for(Duration::from_secs(1));
        let snapshot = copy_disk_before_acknowledgement(&mut cluster, writer, primary, b"new");
        let cut = Cut { host: Some(writer), ..Cut::default() };
        cluster.network.add_cut(cut);
        cluster.run_for(Duration::from_millis(110));
        cluster.kill_host(writer, Crash::Process);
        cluster.network.resume_server(primary, snapshot.as_ref());
        let reader = cluster.start_worker();
        cluster.run_verbs(reader, verb_count);
        cluster.network.heal_cut(cut);
        get_value(&mut cluster, reader, b"key").unwrap()[..] == b"old"[..]
    };
    (0..100).filter(is_stale).count()
}

#[test]
fn a_late_frame_from_before_the_restart_hides_no_loss() {
    assert_eq!(count_stale_reads_after_late_mark_removal(None), 0);
    for bug in [SeededBug("roll-forward-without-revocation"), SeededBug("verify-before-revocation")]
    {
        assert!(count_stale_reads_after_late_mark_removal(Some(bug)) > 0, "{bug:?}");
    }
}

#[test]
fn a_mark_in_the_extent_of_a_new_backup_is_not_rolled_forward() {
    for bug in [None, Some(SeededBug("roll-forward-ignores-transfers"))] {
        let mut cluster = create_cluster(4, bug);
        let ([primary, backup], lock_address) = locate_first_shard(&mut cluster, ROOT);
        let writer = cluster.connect_worker();
        cluster.execute(writer, create_put(b"key", b"value")).unwrap();
        cluster.network.kill_server(backup);
        cluster.wait_until(|it| it.network.get_memory(primary).unwrap().get_info().epoch.0 > 1);
        cluster.kill_host(writer, Crash::Immediate);
        cluster.run_for(SYNC_TIME * 5);
        cycle_power(&mut cluster, primary);
        cluster.network.restart_server(backup);
        visit_lock_words(&cluster, ROOT, |word| word.store(u64::MAX, Relaxed));
        let memory = cluster.network.get_memory(primary).unwrap();
        memory.get_words(lock_address, 8).unwrap()[0].store(12_345, Relaxed);
        let reader = cluster.connect_worker();
        let result = cluster.execute(reader, create_get(b"key"));
        assert_eq!(result == Ok(Response::Value(Some(b"value"[..].into()))), bug.is_none());
    }
}

/// A worker dies between the halves of many commits. All servers lose power once a move has copied the old images.
#[test]
fn a_commit_that_is_rolled_forward_reaches_the_mirror_of_its_shard() {
    let mut cluster = create_cluster(16, None);
    let (writer, servers) = (cluster.connect_worker(), cluster.get_servers());
    load_entries(&mut cluster, writer, 0..60_000);
    cluster.run_for(Duration::from_secs(1));
    for index in (0..60_000).step_by(500) {
        cluster.submit(writer, create_put(&create_key(index), &create_value(index + 1)));
        // Commits that start together are also published together.
        cluster.run_for(SYNC_TIME / 100);
    }
    let count_commit_verbs = |it: &Cluster| {
        it.network.get_fabric(writer).get_traffic_by_purpose()[&Purpose::Commit].verb_count
    };
    let verb_count = count_commit_verbs(&cluster);
    cluster.wait_until(|it| count_commit_verbs(it) > verb_count);
    cluster.run_for(SYNC_TIME / 2);
    cluster.kill_host(writer, Crash::Process);
    let command = start_addition(&mut cluster);
    cluster.wait_until(|it| it.network.get_event_count("shard_mirrored") >= 6);
    cluster.kill_host(command, Crash::Process);
    servers.into_iter().for_each(|server| cycle_power(&mut cluster, server));
    let reader = cluster.connect_worker();
    for index in (0..60_000).step_by(500) {
        get_value(&mut cluster, reader, &create_key(index));
    }
    assert!(cluster.network.get_event_count("commit_rolled_forward") > 0);
    cluster.finish();
}

/// The replica of the first shard at `replica_index` has a mirror when the primary loses an acknowledged write.
/// Returns the value after the move, once the other replica is lost, so that it comes from the former mirror.
fn read_former_mirror(replica_index: usize, seeded_bug: Option<SeededBug>) -> Vec<u8> {
    let mut cluster = create_cluster(4, seeded_bug);
    let (replicas, _) = locate_first_shard(&mut cluster, ROOT);
    let writer = cluster.connect_worker();
    cluster.execute(writer, create_put(b"key", b"old")).unwrap();
    cluster.run_for(Duration::from_secs(1));
    let addresses = cluster.engine_options.memory_servers.clone();
    let address = replicas[replica_index].get_address();
    let drain = async move |fabric| force_drain_server(&fabric, &addresses, &address).await;
    let (command, _) = cluster.network.spawn_task(drain);
    cluster.wait_until(|it| it.network.get_event_count("shard_mirrored") > 0);
    cluster.kill_host(command, Crash::Process);
    cluster.run_for(Duration::from_millis(150));
    let snapshot = copy_disk_before_acknowledgement(&mut cluster, writer, replicas[0], b"new");
    assert_eq!(cluster.network.get_event_count("shard_moved"), 0);
    cluster.kill_host(writer, Crash::Immediate);
    cluster.network.resume_server(replicas[0], snapshot.as_ref());
    let reader = cluster.connect_worker();
    cluster.wait_until(|it| it.network.get_event_count("shard_moved") > 0);
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(cluster.network.get_event_count("old_image_detected"), 0);
    assert_eq!(cluster.wait_for_recovery().memory_servers.len(), 3);
    cluster.network.kill_server(replicas[1 - replica_index]);
    get_value(&mut cluster, reader, b"key").unwrap().to_vec()
}

#[test]
fn a_write_that_the_primary_loses_during_a_move_reaches_the_new_replica() {
    for replica_index in 0..2 {
        assert_eq!(read_former_mirror(replica_index, None), b"new");
        let bug = SeededBug("roll-forward-skips-mirrors");
        assert_eq!(read_former_mirror(replica_index, Some(bug)), b"old");
    }
}

/// The primary resumes from its disk before the last step of a commit, and the backup is lost. The worker has crashed
/// either before that step, or after the acknowledgement. Returns what the next worker reads, and the ends of the logs
/// of the other servers at the crash.
fn read_after_loss_of_both_copies(is_acknowledged: bool) -> (Vec<u8>, Vec<u64>) {
    let mut cluster = create_cluster(4, None);
    let ([primary, backup], _) = locate_first_shard(&mut cluster, ROOT);
    let writer = cluster.connect_worker();
    cluster.execute(writer, create_put(b"key", b"old")).unwrap();
    cluster.run_for(Duration::from_secs(1));
    let put = cluster.submit(writer, create_put(b"key", b"new"));
    let get_log = |it: &Cluster, server| {
        let log = it.network.get_memory(server).unwrap().get_log().unwrap();
        (log.get_end_position(), log.get_durable_position())
    };
    let (backup_position, _) = get_log(&cluster, backup);
    cluster.wait_until(|it| get_log(it, backup).1 > backup_position);
    let snapshot = cluster.network.copy_disk(primary);
    if is_acknowledged {
        cluster.wait_for_completion(put).result.unwrap();
    }
    cluster.kill_host(writer, Crash::Immediate);
    let others = cluster.get_servers().into_iter().filter(|it| ![primary, backup].contains(it));
    let other_positions = others.map(|server| get_log(&cluster, server).0).collect();
    cluster.network.kill_server(backup);
    cluster.network.resume_server(primary, snapshot.as_ref());
    let reader = cluster.connect_worker();
    (get_value(&mut cluster, reader, b"key").unwrap().to_vec(), other_positions)
}

/// The first run has only tolerated faults, so the pool must serve the old value. The second leaves the same logs.
#[test]
fn a_dropped_write_whose_backup_is_lost_looks_like_an_interrupted_commit() {
    assert_eq!(read_after_loss_of_both_copies(false), read_after_loss_of_both_copies(true));
}

/// journal/bug-dropped-write-and-lost-backup.md
#[test]
#[should_panic(expected = "known issue: the loss of the backup hides a dropped write")]
fn a_dropped_write_whose_backup_is_lost_is_detected() {
    let (value, _) = read_after_loss_of_both_copies(true);
    assert!(value != b"old", "known issue: the loss of the backup hides a dropped write");
}

/// A primary loses the last step of a commit, of which only one other server knows. Both are evicted, and return in
/// that order. Returns the cluster after that.
fn restart_primary_and_witness(is_same_zone: bool) -> Cluster {
    let mut options = create_options(None, 4);
    options.network.disk = Some(DiskOptions { sync_time: SYNC_TIME, log_bytes: 1 << 20 });
    (options.server_count, options.network.zone_count) = (6, 3);
    let mut cluster = Cluster::new(1, options);
    let ([primary, backup], _) = locate_first_shard(&mut cluster, ROOT);
    let witness = ServerId(((if is_same_zone { primary } else { backup }).0 + 3) % 6);
    let writer = cluster.connect_worker();
    cluster.execute(writer, create_put(b"key", b"old")).unwrap();
    cluster.run_for(Duration::from_secs(1));
    let snapshot = copy_disk_before_acknowledgement(&mut cluster, writer, primary, b"new");
    for server in cluster.get_servers().into_iter().filter(|it| ![primary, witness].contains(it)) {
        let direction = Some(Direction::Requests);
        cluster.network.add_cut(Cut { host: Some(writer), server: Some(server), direction });
    }
    cluster.run_for(Duration::from_millis(220));
    cluster.kill_host(writer, Crash::Machine);
    cluster.network.kill_server(primary);
    if !is_same_zone {
        let worker = cluster.connect_worker();
        cluster.run_for(Duration::from_secs(5));
        cluster.close_worker(worker);
        cluster.wait_for_exit(&[worker]);
    }
    let image = cluster.network.stop_server(witness);
    let reader = cluster.connect_worker();
    assert_eq!(get_value(&mut cluster, reader, b"key").unwrap()[..], b"new"[..]);
    for (server, image) in [(primary, snapshot), (witness, image)] {
        cluster.run_for(Duration::from_secs(10));
        cluster.network.resume_server(server, image.as_ref());
    }
    // Only a witness that has outlasted the primary has passed its log position on.
    let event = if is_same_zone { "shard_caught_up" } else { "former_member_reset" };
    RequiredEvent::new(event).observe_network(&cluster.network);
    cluster.run_for(Duration::from_secs(10));
    cluster
}

#[test]
fn the_return_of_a_witness_from_the_same_zone_does_not_stop_the_pool() {
    let mut cluster = restart_primary_and_witness(true);
    assert_eq!(cluster.wait_for_recovery().memory_servers.len(), 6);
    let reader = cluster.get_workers()[0];
    assert_eq!(get_value(&mut cluster, reader, b"key").unwrap()[..], b"new"[..]);
    cluster.finish();
}

/// journal/bug-returning-server-stops-pool.md
#[test]
fn the_return_of_a_witness_from_another_zone_does_not_stop_the_pool() {
    let mut cluster = restart_primary_and_witness(false);
    assert!(!cluster.get_status().unwrap().is_stopped);
    assert_eq!(cluster.wait_for_recovery().memory_servers.len(), 6);
    let reader = cluster.get_workers()[0];
    assert_eq!(get_value(&mut cluster, reader, b"key").unwrap()[..], b"new"[..]);
    cluster.finish();
}
