//! Reads from zones that have been evicted, and the zones of a pool with a tree.

use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_membership::{LossEffect, apply_zones};
use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{Cluster, Crash, Cut, HostId, ServerId};
use farleaf_tree::{Bytes, Response};

use crate::support::{create_key, create_options, load_entries};

const ZONE_COUNT: usize = 3;

fn list_keys() -> impl Iterator<Item = Bytes> {
    (0..1500).map(create_key)
}

/// Returns a pool of 6 servers in which every key has the value "old", with a reader and a writer.
fn create_pool(
    seed: u64,
    zone_count: usize,
    seeded_bug: Option<SeededBug>,
) -> (Cluster, [HostId; 2]) {
    let mut options = create_options(Some(4), 10);
    (options.server_count, options.network.zone_count) = (6, zone_count);
    options.network.seeded_bug = seeded_bug;
    let mut cluster = Cluster::new(seed, options);
    let workers = cluster.connect_workers(3);
    for (index, key) in list_keys().enumerate() {
        cluster.execute(workers[index % 3], create_put(&key, b"old")).unwrap();
    }
    (cluster, [workers[0], workers[1]])
}

/// Leaves `reader` and the `deposed` servers alone with each other, and stops their timeouts. If the others
/// evict those servers, it returns the number of old values that `reader` then returns.
fn count_stale_values(
    cluster: &mut Cluster,
    [reader, writer]: [HostId; 2],
    deposed: &[ServerId],
) -> Option<usize> {
    cluster.network.set_host_clock_speed(reader, 1);
    for server in cluster.get_servers() {
        let is_deposed = deposed.contains(&server);
        cluster.network.set_server_clock_speed(server, if is_deposed { 1 } else { 100 });
        for host in cluster.get_workers().into_iter().filter(|&it| (it == reader) != is_deposed) {
            cluster.network.add_cut(Cut {
                host: Some(host),
                server: Some(server),
                direction: None,
            });
        }
    }
    let has_evicted = |cluster: &Cluster| cluster.network.get_event_count("eviction_chosen") > 0;
    if !cluster.run_until(Duration::from_secs(4), has_evicted) {
        return None;
    }
    // A pool without a reserve takes no writes to some shards.
    let tags: Vec<_> =
        list_keys().map(|key| cluster.submit(writer, create_put(&key, b"new"))).collect();
    let results: Vec<_> =
        tags.into_iter().map(|tag| cluster.wait_for_completion(tag).result).collect();
    let new_keys = list_keys().zip(results).filter(|(_, result)| result.is_ok());
    assert!(new_keys.map(|(key, _)| cluster.submit(reader, create_get(&key))).count() > 0);
    cluster.run_for(Duration::from_secs(1));
    let old_value = Ok(Response::Value(Some(b"old"[..].into())));
    Some(cluster.take_completions().filter(|completion| completion.result == old_value).count())
}

#[test]
fn an_evicted_zone_confirms_no_read_of_its_own_workers() {
    let count_in_zone = |zone, seeded_bug| {
        let (mut cluster, workers) = create_pool(1, ZONE_COUNT, seeded_bug);
        cluster.scan_all(workers[0]);
        let deposed = cluster.list_zone_servers(zone);
        count_stale_values(&mut cluster, workers, &deposed).expect("the zone is evicted")
    };
    (0..ZONE_COUNT).for_each(|zone| assert_eq!(count_in_zone(zone, None), 0));
    assert!(
        (0..ZONE_COUNT).any(|zone| count_in_zone(zone, Some(SeededBug("witness-is-source"))) > 0)
    );
}

/// Deposes `zone` at the end of the first round of moves that separate the zones. Its members then share shards
/// in their own epoch, and not in the chosen one.
fn depose_zone_after_moves(seed: u64, zone: usize, seeded_bug: Option<SeededBug>) -> Option<usize> {
    let (mut cluster, workers) = create_pool(seed, 0, seeded_bug);
    cluster.restart_in_zones(ZONE_COUNT);
    cluster.scan_all(workers[0]);
    let addresses = cluster.engine_options.memory_servers.clone();
    let (host, _) =
        cluster.network.spawn_task(async move |fabric| apply_zones(&fabric, &addresses).await);
    cluster.wait_until(|cluster| cluster.network.get_event_count("shard_moved") > 0);
    let advance_count = cluster.network.get_event_count("advance_chosen");
    cluster.wait_until(|cluster| cluster.network.get_event_count("advance_chosen") > advance_count);
    cluster.kill_host(host, Crash::Immediate);
    let deposed = cluster.list_zone_servers(zone);
    count_stale_values(&mut cluster, workers, &deposed)
}

#[test]
fn members_that_have_shared_a_shard_in_their_epoch_are_not_evicted_together() {
    // In some seeds the reader has no session yet when the moves end.
    let list_cases = || (1..5).flat_map(|seed| (0..ZONE_COUNT).map(move |zone| (seed, zone)));
    list_cases()
        .for_each(|(seed, zone)| assert_eq!(depose_zone_after_moves(seed, zone, None), None));
    let bug = Some(SeededBug("evict-any-minority"));
    assert!(list_cases().any(|(seed, zone)| depose_zone_after_moves(seed, zone, bug) > Some(0)));
}

#[test]
fn a_pool_that_gets_zones_gives_up_empty_shards_for_the_reserve() {
    let mut options = create_options(None, 16);
    (options.server_count, options.engine.opens_all_shards) = (12, false);
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    load_entries(&mut cluster, worker, 0..20_000);
    cluster.restart_in_zones(ZONE_COUNT);
    let addresses = cluster.engine_options.memory_servers.clone();
    cluster.run_task(async move |fabric| apply_zones(&fabric, &addresses).await).unwrap();
    let status = cluster.wait_for_recovery();
    // Each zone has 4 servers with 15 extents.
    assert_eq!((status.shards, status.single_zone_shards), (60, 0));
    assert!(status.zones.iter().all(|zone| zone.if_lost == LossEffect::Tolerated), "{status:?}");
    for server in cluster.list_zone_servers(0) {
        cluster.network.restart_server(server);
    }
    assert_eq!(cluster.finish().entries, 20_000);
}
