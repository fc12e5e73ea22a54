//! Pools of 12 servers of up to 64 GiB, of which only the written pages take memory.

use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_memory::MemoryOptions;
use farleaf_sim::requests::{create_delete, create_get, create_put};
use farleaf_sim::{
    Cluster, ClusterOptions, Crash, HostId, LOCK_RECOVERY_TIME, LinkSpeed, RequiredEvent, ServerId,
};
use farleaf_tree::{Error, Request};

use crate::support::{
    Ballast, create_key, create_options, create_range, execute_all, load_entries,
};

const VALUE_COUNT: u64 = 60_000;

/// Returns a cluster whose large values are spread over more tables than the lock lists have intents for.
fn create_spread_values() -> Cluster {
    let mut options = ClusterOptions { server_count: 12, ..ClusterOptions::default() };
    options.network.memory = MemoryOptions { capacity_bytes: 64 << 30, ..MemoryOptions::default() };
    let mut cluster = Cluster::new(1, options);
    let workers = cluster.connect_workers(20);
    for (index, &worker) in (0..VALUE_COUNT).zip(workers.iter().cycle()) {
        // This permutation avoids a hot tail, so each worker claims its own nodes, and few at a time.
        let key = create_key(index * 37_087 % VALUE_COUNT);
        execute_all(&mut cluster, worker, [create_put(&key, &[1; 1025])]);
    }
    workers.iter().for_each(|&worker| cluster.close_worker(worker));
    cluster.wait_for_exit(&workers);
    cluster
}

#[test]
#[ignore = "Linux refuses a mapping of 64 GiB on a host with less memory and swap"]
fn range_deletes_of_spread_values_survive_crashes_in_12_servers_of_64_gib() {
    let mut cluster = create_spread_values();
    let [victim, worker] = [(); 2].map(|()| cluster.connect_worker());
    execute_all(&mut cluster, worker, [Request::DeleteRange(create_range(0..25_000))]);
    RequiredEvent::new("claims_unlisted").observe_network(&cluster.network);

    let lease = cluster.get_lease(victim).unwrap();
    let range_delete = Request::DeleteRange(create_range(25_000..50_000));
    cluster.submit(victim, range_delete.clone());
    cluster.wait_until(|cluster| {
        cluster.network.get_fabric(victim).get_event_counts().contains_key("claims_unlisted")
    });
    // The word that stands for all tables must reach the servers.
    cluster.run_for(cluster.network.options.round_trip);
    cluster.kill_host(victim, Crash::Machine);
    cluster.run_for(LOCK_RECOVERY_TIME);
    assert!(!cluster.list_lock_holders().contains(&lease));
    cluster.wait_for_released_leases();
    cluster.settle_killed_requests();
    RequiredEvent::new("unlisted_claims_searched").observe_network(&cluster.network);
    let report = cluster.check_pool();
    assert!(report.ok && report.leaked_nodes == 0, "{report:?}");

    cluster.network.restart_server(ServerId(0));
    cluster.wait_until(|cluster| cluster.network.get_event_count("eviction_chosen") > 0);
    execute_all(&mut cluster, worker, [range_delete]);
    // The readmission takes about five minutes.
    let deadline = cluster.network.get_time() + Duration::from_secs(900);
    while cluster
        .get_status()
        .is_none_or(|it| it.is_reconfiguring || !it.evicted_servers.is_empty())
    {
        assert!(cluster.network.get_time() < deadline, "the readmission has not finished");
        cluster.run_for(Duration::from_secs(5));
        execute_all(&mut cluster, worker, [create_put(&create_key(50_000), &[2; 1025])]);
    }
    assert_eq!(cluster.finish().entries, VALUE_COUNT - 50_000);
}

/// Returns a pool of 12 servers in which only the reserve is free, and its workers. Each has a leaf with one large value.
fn create_full_pool(
    capacity_mib: u64,
    worker_count: usize,
    seeded_bug: Option<SeededBug>,
) -> (Cluster, Vec<HostId>, Ballast) {
    let mut options = create_options(Some(4), capacity_mib);
    (options.server_count, options.network.seeded_bug) = (12, seeded_bug);
    options.network.memory.scratch_slot_count = 512;
    options.network.server_link =
        Some(LinkSpeed { message_time: Duration::from_micros(2), bytes_per_second: 125_000_000 });
    options.engine.opens_all_shards = false;
    let mut cluster = Cluster::new(1, options);
    let workers = cluster.connect_workers(worker_count);
    load_entries(&mut cluster, workers[0], 0..8 * worker_count as u64);
    for (index, &worker) in workers.iter().enumerate() {
        execute_all(&mut cluster, worker, [create_large_put(index)]);
    }
    // The workers return their spare nodes.
    cluster.run_for(Duration::from_secs(1));
    let ballast = Ballast::fill_tables(&mut cluster, 4);
    (cluster, workers, ballast)
}

/// Returns a put that needs one node, to the leaf of the worker at `worker_index`.
fn create_large_put(worker_index: usize) -> Request {
    create_put(&create_key(8 * worker_index as u64), &[1; 2000])
}

/// Has each worker submit a put that is refused, and a lookup behind it. Returns the verbs per worker.
fn measure_refusals(cluster: &mut Cluster, workers: &[HostId]) -> u64 {
    let count_verbs = |cluster: &Cluster| {
        workers.iter().map(|&it| cluster.network.get_executed_verb_count(it)).sum::<u64>()
    };
    let (initial_count, started_at) = (count_verbs(cluster), cluster.network.get_time());
    let puts = workers.iter().enumerate().map(|(index, &it)| (it, create_large_put(index)));
    let put_tags: Vec<_> = puts.map(|(worker, put)| cluster.submit(worker, put)).collect();
    let mut max_lookup_time = Duration::ZERO;
    while put_tags.iter().any(|&tag| cluster.is_pending(tag)) {
        let submitted_at = cluster.network.get_time();
        cluster.execute(workers[0], create_get(&create_key(5))).unwrap();
        max_lookup_time = max_lookup_time.max(cluster.network.get_time() - submitted_at);
    }
    let verb_count = (count_verbs(cluster) - initial_count) / workers.len() as u64;
    let duration = cluster.network.get_time() - started_at;
    println!("{verb_count} verbs per refusal in {duration:?}, lookups in {max_lookup_time:?}");
    for tag in put_tags {
        assert_eq!(cluster.wait_for_completion(tag).result, Err(Error::PoolFull));
    }
    verb_count
}

/// journal/bug-full-pool-searches-all-tables.md
fn check_full_pool(capacity_mib: u64, worker_count: usize, seeded_bug: Option<SeededBug>) {
    let (mut cluster, workers, mut ballast) =
        create_full_pool(capacity_mib, worker_count, seeded_bug);
    let table_count = ballast.get_table_count();
    println!("{table_count} tables");
    let verb_count = measure_refusals(&mut cluster, &workers);
    let total_count = verb_count * worker_count as u64;
    assert!(total_count < 200_000, "{verb_count} verbs per refusal with {table_count} tables");

    // A worker finds the only free node of the pool, if it has freed that node.
    execute_all(&mut cluster, workers[1], [create_delete(&create_key(8))]);
    for _ in 0..10 {
        cluster.run_for(Duration::from_millis(400));
        execute_all(&mut cluster, workers[1], [create_large_put(1)]);
        execute_all(&mut cluster, workers[1], [create_delete(&create_key(8))]);
    }
    cluster.run_for(Duration::from_secs(1));

    // Every worker finds room in 3% of the tables.
    ballast.free_tables(&mut cluster, table_count * 3 / 100);
    for (index, &worker) in workers.iter().enumerate() {
        execute_all(&mut cluster, worker, [create_large_put(index)]);
    }
    cluster.run_for(Duration::from_secs(1));
    let filled_count = ballast.get_table_count();
    ballast.free_tables(&mut cluster, filled_count);
    cluster.finish();
}

#[test]
fn a_refusal_reads_only_a_sample_of_the_tables_of_a_large_pool() {
    check_full_pool(1024, 64, None);
}

#[test]
#[should_panic = "verbs per refusal"]
fn a_search_of_all_tables_is_detected() {
    check_full_pool(1024, 64, Some(SeededBug("search-all-tables")));
}

#[test]
#[ignore = "needs mappings of 64 GiB: cargo test -p farleaf-sim --test scenarios -- --ignored 64_gib"]
fn a_refusal_reads_only_a_sample_of_the_tables_of_12_servers_of_64_gib() {
    check_full_pool(64 << 10, 200, None);
}
