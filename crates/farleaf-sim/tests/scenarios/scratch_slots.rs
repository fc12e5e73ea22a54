//! Pools whose scratch slots are taken by leases that have ended. Each server has 64 slots.

use std::time::Duration;

use farleaf_fabric::control::LeaseInfo;
use farleaf_fabric::{SeededBug, Timestamp};
use farleaf_sim::requests::create_put;
use farleaf_sim::{
    Cluster, ClusterOptions, Crash, HostId, LOCK_RECOVERY_TIME, RequiredEvent, ServerId,
};

use crate::support::{create_key, create_options, get_value, load_entries};

const KEY_COUNT: u64 = 512;

fn list_leases(cluster: &Cluster, server: usize) -> Vec<LeaseInfo> {
    cluster.network.get_memory(ServerId(server)).unwrap().get_lease_table(Timestamp(0)).leases
}

fn create_loaded_cluster(seed: u64, options: ClusterOptions) -> Cluster {
    let mut cluster = Cluster::new(seed, options);
    let worker = cluster.connect_worker();
    load_entries(&mut cluster, worker, 0..KEY_COUNT);
    cluster.close_worker(worker);
    cluster.wait_for_exit(&[worker]);
    cluster
}

fn wait_for_lease(cluster: &mut Cluster, worker: HostId, timeout: Duration) -> bool {
    cluster.run_until(timeout, |cluster| cluster.get_lease(worker).is_some())
}

#[test]
fn workers_that_die_while_the_pool_is_stopped_keep_no_slot() {
    let mut cluster = create_loaded_cluster(1, create_options(None, 4));
    let images = [0, 1].map(|index| cluster.network.stop_server(ServerId(index)));
    for crash in [Crash::Immediate, Crash::Process, Crash::Machine].repeat(4) {
        let workers = [(); 16].map(|()| cluster.start_worker());
        cluster.run_for(Duration::from_millis(200));
        assert_eq!(list_leases(&cluster, 2).len(), workers.len());
        workers.into_iter().for_each(|worker| cluster.kill_host(worker, crash));
        cluster.run_for(Duration::from_secs(2));
        assert_eq!(list_leases(&cluster, 2), []);
    }
    for (index, image) in images.iter().enumerate() {
        cluster.network.resume_server(ServerId(index), image.as_ref());
    }
    assert_eq!(cluster.finish().entries, KEY_COUNT);
}

/// Kills workers in the middle of their commits until no further one gets a lease, and then restarts
/// all servers from their images.
fn fill_slots_with_crashed_sessions(seed: u64, seeded_bug: Option<SeededBug>) -> Cluster {
    let mut options = create_options(Some(4), 4);
    options.network.seeded_bug = seeded_bug;
    let mut cluster = create_loaded_cluster(seed, options);
    for batch_size in [8, 48, 8] {
        let workers: Vec<_> = (0..batch_size).map(|_| cluster.start_worker()).collect();
        cluster.run_for(Duration::from_millis(100));
        if batch_size == 48 {
            for (&worker, index) in workers.iter().zip((0..).step_by(8)) {
                cluster.submit(worker, create_put(&create_key(index), b"new"));
            }
            cluster.wait_until(|cluster| cluster.network.list_lock_words().len() >= 40);
        }
        workers.into_iter().for_each(|worker| cluster.kill_host(worker, Crash::Immediate));
    }
    for server in cluster.get_servers() {
        let image = cluster.network.stop_server(server);
        cluster.network.resume_server(server, image.as_ref());
    }
    cluster
}

#[test]
fn a_pool_whose_slots_are_held_by_ended_sessions_resumes_from_its_images() {
    for seeded_bug in [None, Some(SeededBug("retain-in-reserve"))] {
        let mut cluster = fill_slots_with_crashed_sessions(1, seeded_bug);
        assert_eq!(list_leases(&cluster, 0).len(), if seeded_bug.is_some() { 64 } else { 56 });
        let worker = cluster.start_worker();
        let has_joined = wait_for_lease(&mut cluster, worker, Duration::from_secs(4));
        assert_eq!(has_joined, seeded_bug.is_none());
        if has_joined {
            RequiredEvent::new("unsettled_lease_released").observe_network(&cluster.network);
            assert!(get_value(&mut cluster, worker, &create_key(1)).is_some());
            assert_eq!(cluster.finish().entries, KEY_COUNT);
        }
    }
}

/// Kills a worker at each verb of its release of an ended lease. Returns whether that lease had a lock.
fn interrupt_release(seed: u64) -> bool {
    let mut interruption_count = 0;
    for verb_count in 0.. {
        let mut cluster = fill_slots_with_crashed_sessions(seed, None);
        cluster.run_for(Duration::from_secs(4));
        let victim = cluster.start_worker();
        cluster.run_verbs(victim, verb_count);
        cluster.kill_host(victim, Crash::Immediate);
        if cluster.network.get_event_count("unsettled_lease_released") > 0 {
            break;
        }
        interruption_count += cluster.network.get_event_count("lock_rolled_back");
        let worker = cluster.connect_worker();
        cluster.run_for(LOCK_RECOVERY_TIME);
        let own_lease = cluster.get_lease(worker);
        assert!(cluster.list_lock_holders().into_iter().all(|holder| Some(holder) == own_lease));
        assert_eq!(cluster.finish().entries, KEY_COUNT);
    }
    interruption_count > 0
}

#[test]
fn a_worker_that_dies_while_it_releases_a_lease_leaves_no_lock() {
    // The worker chooses a random lease, and about one in four has no lock.
    assert!((0..16).any(interrupt_release));
}

/// The claims of the ended leases are in shards without a backup, so only an admission lets them be settled.
#[test]
fn a_lease_that_cannot_be_settled_blocks_no_admission() {
    let mut options = create_options(Some(4), 8);
    options.server_count = 4;
    let mut cluster = Cluster::new(1, options);
    let workers = cluster.connect_workers(16);
    for (round, server) in [0, 1].map(ServerId).into_iter().enumerate() {
        for (index, &worker) in workers.iter().enumerate() {
            let first_key = 100 * (round * workers.len() + index) as u64;
            load_entries(&mut cluster, worker, first_key..first_key + 40);
        }
        cluster.network.kill_server(server);
        cluster.run_for(Duration::from_secs(15));
    }
    assert!(cluster.get_status().unwrap().shards_without_backup > 0);
    assert!(list_leases(&cluster, 2).iter().any(|lease| lease.ended_for_ms.is_some()));
    [0, 1].into_iter().for_each(|index| cluster.network.restart_server(ServerId(index)));
    assert_eq!(cluster.wait_for_recovery().memory_servers.len(), 4);
    cluster.finish();
}

/// Evicts two of four members in turn, so that shards lack a backup. Returns the workers, which have claims if `has_writes`.
fn remove_backups(worker_count: usize, has_writes: bool) -> (Cluster, Vec<HostId>) {
    let mut options = create_options(Some(4), 64);
    options.server_count = 4;
    let mut cluster = create_loaded_cluster(1, options);
    let workers = cluster.connect_workers(worker_count);
    cluster.network.kill_server(ServerId(0));
    cluster.run_for(Duration::from_secs(15));
    for index in (0..4 * KEY_COUNT).filter(|_| has_writes) {
        let put = create_put(&create_key(index % KEY_COUNT), &[1; 2000]);
        cluster.submit(workers[index as usize % worker_count], put);
    }
    cluster.wait_until(|cluster| cluster.get_pending_count(None) <= 3 * KEY_COUNT as usize);
    cluster.network.kill_server(ServerId(1));
    cluster.run_for(Duration::from_secs(15));
    assert!(cluster.get_status().unwrap().shards_without_backup > 0);
    (cluster, workers)
}

#[test]
fn leases_without_claims_keep_no_slot_while_a_shard_lacks_a_backup() {
    let (cluster, workers) = remove_backups(16, false);
    assert_eq!(list_leases(&cluster, 2).len(), workers.len());
}

#[test]
fn leases_that_cannot_be_settled_keep_no_worker_out() {
    let (cluster, workers) = remove_backups(40, true);
    assert_eq!(workers.iter().filter(|&&worker| cluster.get_lease(worker).is_none()).count(), 0);
}

#[test]
fn workers_that_keep_crashing_block_no_readmission() {
    let mut cluster = Cluster::new(1, create_options(None, 4));
    cluster.connect_workers(16);
    cluster.network.restart_server(ServerId(0));
    for _ in 0..20 {
        let worker = cluster.connect_worker();
        cluster.kill_host(worker, Crash::Immediate);
        cluster.run_for(Duration::from_secs(1));
    }
    assert_eq!(cluster.get_status().unwrap().memory_servers.len(), 3);
    cluster.finish();
}

/// A new epoch ends all live leases at once, and their successors need slots too.
#[test]
fn live_leases_take_at_most_three_quarters_of_the_slots() {
    let mut cluster = Cluster::new(1, create_options(None, 4));
    let max_count = cluster.network.options.memory.scratch_slot_count as usize * 3 / 4;
    let (workers, last) = (cluster.connect_workers(max_count), cluster.start_worker());
    assert!(!cluster.run_until(Duration::from_secs(5), |it| it.get_lease(last).is_some()));
    assert!(cluster.get_status().is_some());
    cluster.close_worker(workers[0]);
    cluster.wait_until(|it| it.get_lease(last).is_some());
    cluster.finish();
}

/// Kills batches of workers until ended sessions hold all slots but the reserve, and then starts a whole fleet.
fn rejoin_fleet(
    server_count: usize,
    (slot_count, slot_bytes): (u32, u32),
    batch_sizes: [usize; 3],
) {
    let mut options = create_options(None, 4);
    (options.server_count, options.network.jitter_percent) = (server_count, 100);
    options.network.memory.scratch_slot_count = slot_count;
    options.network.memory.scratch_slot_bytes = slot_bytes;
    let mut cluster = create_loaded_cluster(1, options);
    for batch_size in batch_sizes {
        let workers = cluster.connect_workers(batch_size);
        workers.into_iter().for_each(|worker| cluster.kill_host(worker, Crash::Immediate));
    }
    let started_at = cluster.network.get_time();
    cluster.connect_workers(batch_sizes[0]);
    let duration = cluster.network.get_time() - started_at;
    assert!(duration < Duration::from_secs(10), "{duration:?}");
    RequiredEvent::new("unsettled_lease_released").observe_network(&cluster.network);
    assert_eq!(cluster.finish().entries, KEY_COUNT);
}

/// The proportions are those of 1,600 workers and 4,096 slots. They are more than the reserve holds.
#[test]
fn a_whole_fleet_rejoins_a_pool_whose_slots_are_held_by_ended_sessions() {
    rejoin_fleet(3, (256, 256 << 10), [100, 100, 24]);
}

#[test]
#[ignore = "takes over two minutes"]
fn a_fleet_of_1600_workers_rejoins_12_servers_whose_slots_are_held_by_ended_sessions() {
    rejoin_fleet(12, (4096, 2 << 20), [1600, 1600, 384]);
}
