//! Re-replication over slow links.

use std::time::Duration;

use farleaf_fabric::{LeaseId, Purpose};
use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, Crash, HostId, ServerId};

use crate::support::*;

const ENTRY_COUNT: u64 = 90_000;
const LOST: ServerId = ServerId(0);
/// A group takes 131 ms at this rate.
const BYTES_PER_SECOND: u64 = 8_000_000;

/// Returns a pool with more than 100 full groups, and its only worker.
fn create_pool(server_count: usize, capacity_mib: u64) -> (Cluster, HostId) {
    let mut options = create_options(Some(4), capacity_mib);
    options.server_count = server_count;
    options.network.memory.scratch_slot_bytes = 2 << 20;
    let mut cluster = Cluster::new(0, options);
    let worker = cluster.connect_worker();
    (0..ENTRY_COUNT).step_by(500).for_each(|it| load_entries(&mut cluster, worker, it..it + 500));
    (cluster, worker)
}

fn measure_write_time(cluster: &mut Cluster, worker: HostId, index: u64) -> Duration {
    let started_at = cluster.network.get_time();
    cluster.execute(worker, create_put(&create_key(index), b"measured")).unwrap();
    cluster.network.get_time() - started_at
}

fn count_locks(cluster: &Cluster, lease: LeaseId) -> usize {
    cluster.network.list_lock_words().iter().filter(|word| word.holder == lease).count()
}

struct DoubleCrash {
    cluster: Cluster,
    survivor: HostId,
    ended_lease: LeaseId,
}

/// Kills a memory server, and a worker with locks in many groups. The other servers have [`BYTES_PER_SECOND`].
fn crash_server_and_holder() -> DoubleCrash {
    let (mut cluster, holder) = create_pool(3, 400);
    let (survivor, ended_lease) = (cluster.connect_worker(), cluster.get_lease(holder).unwrap());
    let writes = (0..1800).map(|step| create_put(&create_key(step * 4550 % ENTRY_COUNT), b"new"));
    execute_all(&mut cluster, holder, writes.clone());
    cluster.run_for(Duration::from_secs(2));
    cluster.network.set_host_delay(holder, Duration::from_millis(10));
    writes.for_each(|write| _ = cluster.submit(holder, write));
    cluster.wait_until(|cluster| count_locks(cluster, ended_lease) >= 300);
    cluster.network.kill_server(LOST);
    cluster.kill_host(holder, Crash::Process);
    for server in cluster.get_servers() {
        cluster.network.set_inbound_rate(server, Some(BYTES_PER_SECOND));
    }
    DoubleCrash { cluster, survivor, ended_lease }
}

#[test]
fn a_write_does_not_wait_for_the_copies_of_unrelated_rollbacks() {
    let DoubleCrash { mut cluster, survivor, ended_lease } = crash_server_and_holder();
    cluster.run_for(Duration::from_millis(300));
    assert!(cluster.network.count_commit_marks(ended_lease) > 20);
    assert!(cluster.network.get_event_count("rollback_deferred") > 20);
    // The ended lease has written each of these keys.
    for index in (0..20).rev().map(|step| step * 4350) {
        let write_time = measure_write_time(&mut cluster, survivor, index);
        assert!(write_time < Duration::from_millis(1200), "key {index} took {write_time:?}");
    }
    for server in cluster.get_servers() {
        cluster.network.set_inbound_rate(server, None);
    }
    cluster.network.restart_server(LOST);
    assert_eq!(cluster.finish().entries, ENTRY_COUNT);
}

/// See journal/bug-stale-locks-await-copies.md.
#[test]
fn no_lock_word_names_an_ended_lease_after_2_s_of_a_re_replication() {
    let DoubleCrash { mut cluster, ended_lease, .. } = crash_server_and_holder();
    cluster.run_for(Duration::from_secs(2));
    assert!(cluster.network.get_event_count("rollback_deferred") > 0);
    assert_eq!(count_locks(&cluster, ended_lease), 0);
}

/// Kills one of four memory servers beside `fast_count` fast workers and eight slow ones. Returns the number
/// of verbs with which the slow ones have copied groups.
fn count_slow_copy_verbs(fast_count: usize) -> u64 {
    let (mut cluster, first_worker) = create_pool(4, 3072);
    let mut fast_workers = cluster.connect_workers(fast_count - 1);
    fast_workers.push(first_worker);
    let slow_workers = cluster.connect_workers(8);
    for (workers, milliseconds) in [(&fast_workers, 2), (&slow_workers, 50)] {
        for &worker in workers {
            cluster.network.set_host_delay(worker, Duration::from_millis(milliseconds));
        }
    }
    cluster.network.kill_server(LOST);
    cluster.wait_until(|cluster| cluster.network.get_event_count("shard_replicated") > 0);
    let deadline = cluster.network.get_time() + Duration::from_secs(120);
    while cluster.get_status().unwrap().degraded_shards > 0 {
        assert!(cluster.network.get_time() < deadline, "the re-replication did not end");
        cluster.run_for(Duration::from_secs(1));
    }
    let count_copy_verbs = |&worker: &HostId| {
        let traffic = cluster.network.get_fabric(worker).get_traffic_by_purpose();
        traffic.get(&Purpose::Copy).map_or(0, |it| it.verb_count)
    };
    slow_workers.iter().map(count_copy_verbs).sum()
}

/// See journal/bug-slow-copiers-hold-all-slots.md.
#[test]
#[should_panic(expected = "known issue: slow workers take the background copies")]
fn slow_workers_leave_the_background_copies_to_fast_ones() {
    let verb_counts = [1, 4].map(count_slow_copy_verbs);
    assert_eq!(verb_counts, [0, 0], "known issue: slow workers take the background copies");
}
