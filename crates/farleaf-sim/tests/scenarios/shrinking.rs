//! The removal of empty shards, for the reserve after a drain and for the backups after a loss.

use std::ops::Range;
use std::panic::catch_unwind;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_membership::{
    AdminError, ChangeError, Replica, Status, add_server, drain_server, force_drain_server,
    observe, replace_server,
};
use farleaf_pool::layout::{GROUP_NODES, NODE_BYTES, NodeId};
use farleaf_pool::table::Table;
use farleaf_sim::requests::{ALL_KEYS, create_put};
use farleaf_sim::{Cluster, Crash, HostId, Load, RequiredEvent, ServerId, WorkloadShape};
use farleaf_tree::{Cause, Error, Request};
use fastrand::Rng;

use crate::enumeration::list_keys;
use crate::support::*;

/// A server has 15 extents, so three servers have 15 shards, and four have 22.
const CAPACITY_MIB: u64 = 16;
const KEY_COUNT: u64 = 2000;

fn create_cluster(seed: u64, server_count: usize, max_node_entries: Option<usize>) -> Cluster {
    let mut options = create_options(max_node_entries, CAPACITY_MIB);
    (options.server_count, options.engine.opens_all_shards) = (server_count, false);
    options.network.jitter_percent = 100;
    Cluster::new(seed, options)
}

/// Returns a worker that allocates in every shard, as all do in a pool that is nearly full.
fn connect_spreading_worker(cluster: &mut Cluster) -> HostId {
    cluster.engine_options.opens_all_shards = true;
    let worker = cluster.connect_worker();
    cluster.engine_options.opens_all_shards = false;
    worker
}

fn get_status(cluster: &mut Cluster) -> Status {
    cluster.get_status().unwrap()
}

fn grow_pool(cluster: &mut Cluster) {
    let addresses = cluster.engine_options.memory_servers.clone();
    let address = cluster.network.add_server().get_address();
    cluster.run_task(async move |it| add_server(&it, &addresses, &address).await).unwrap();
    cluster.wait_for_recovery();
}

/// Drains the first server.
fn run_drain(cluster: &mut Cluster) -> Result<(), AdminError> {
    let addresses = cluster.engine_options.memory_servers.clone();
    cluster.run_task(async move |it| drain_server(&it, &addresses, &addresses[0]).await)?;
    cluster.wait_for_recovery();
    Ok(())
}

/// Starts the drain of the first server, and returns its host once it has executed `verb_count` verbs or has exited.
fn start_drain(cluster: &mut Cluster, verb_count: u64) -> HostId {
    let addresses = cluster.engine_options.memory_servers.clone();
    let drain = async move |it| _ = drain_server(&it, &addresses, &addresses[0]).await;
    let (host, _) = cluster.network.spawn_task(drain);
    cluster.wait_until(|Cluster { network, .. }| {
        !network.is_host_running(host) || network.get_executed_verb_count(host) >= verb_count
    });
    host
}

fn create_puts(indexes: Range<u64>, value_bytes: usize) -> impl Iterator<Item = Request> {
    indexes.map(move |index| create_put(&create_key(index), &vec![index as u8; value_bytes]))
}

/// Stores values that have an overflow node each, in many small claims.
fn store_large_values(cluster: &mut Cluster, worker: HostId, indexes: Range<u64>) {
    create_puts(indexes, 2000).for_each(|put| _ = cluster.execute(worker, put).unwrap());
}

fn lose_server(cluster: &mut Cluster, server: ServerId) {
    cluster.network.kill_server(server);
    cluster.run_for(Duration::from_secs(5));
}

#[test]
fn every_write_succeeds_after_an_addition_a_drain_and_a_crash() {
    for lost_index in 0..3 {
        let mut cluster = create_cluster(1, 3, Some(8));
        let (worker, initial_count) = (cluster.connect_worker(), get_status(&mut cluster).shards);
        execute_all(&mut cluster, worker, create_puts(0..KEY_COUNT / 2, 16));
        grow_pool(&mut cluster);
        assert!(get_status(&mut cluster).shards > initial_count);
        execute_all(&mut cluster, worker, create_puts(KEY_COUNT / 2..KEY_COUNT, 16));
        store_large_values(&mut cluster, worker, 0..100);
        run_drain(&mut cluster).unwrap();
        let status = get_status(&mut cluster);
        assert!(status.has_reserve && status.shards == initial_count, "{status:?}");

        let server = cluster.get_servers()[lost_index];
        lose_server(&mut cluster, server);
        execute_all(&mut cluster, worker, create_puts(0..2 * KEY_COUNT, 20));
        assert!(get_status(&mut cluster).is_healthy());
        cluster.network.restart_server(server);
        assert_eq!(cluster.finish().entries, 2 * KEY_COUNT);
    }
}

#[test]
fn a_pool_fills_all_of_its_shards_and_the_last_ones_last() {
    let mut cluster = create_cluster(1, 6, None);
    let worker = cluster.connect_worker();
    let capacity_bytes = get_status(&mut cluster).capacity_bytes;
    // These values take 40% of the capacity of five members.
    execute_all(&mut cluster, worker, create_puts(0..200, 60_000));
    run_drain(&mut cluster).unwrap();
    grow_pool(&mut cluster);
    cluster.fill_pool(worker);
    let status = get_status(&mut cluster);
    assert_eq!(status.capacity_bytes, capacity_bytes);
    assert!(status.used_bytes > capacity_bytes / 100 * 97, "{status:?}");
}

#[test]
fn a_drain_that_leaves_no_reserve_needs_force_and_errors_then_name_the_missing_backup() {
    let mut cluster = create_cluster(1, 4, Some(8));
    let worker = connect_spreading_worker(&mut cluster);
    (0..KEY_COUNT).step_by(20).for_each(|it| load_entries(&mut cluster, worker, it..it + 20));
    let (addresses, epoch) =
        (cluster.engine_options.memory_servers.clone(), get_status(&mut cluster).epoch);
    let address = addresses[0].clone();
    assert_eq!(run_drain(&mut cluster), Err(ChangeError::NoReserve { address }.into()));
    assert_eq!(get_status(&mut cluster).epoch, epoch);

    cluster
        .run_task(async move |it| force_drain_server(&it, &addresses, &addresses[0]).await)
        .unwrap();
    let status = get_status(&mut cluster);
    assert!(status.is_healthy() && !status.has_reserve, "{status:?}");
    cluster.network.set_host_paused(worker, true);
    cluster.network.kill_server(ServerId(1));
    assert!(!get_status(&mut cluster).is_healthy(), "the eviction will block writes");
    cluster.network.set_host_paused(worker, false);
    cluster.run_for(Duration::from_secs(5));
    assert!(!get_status(&mut cluster).is_healthy());
    let tags: Vec<_> = create_puts(0..KEY_COUNT, 16).map(|it| cluster.submit(worker, it)).collect();
    let errors: Vec<_> =
        tags.into_iter().filter_map(|tag| cluster.wait_for_completion(tag).result.err()).collect();
    let expected = Error::NotApplied(Cause::BackupTimeout);
    assert!(!errors.is_empty() && errors.iter().all(|it| *it == expected), "{:?}", errors.first());
}

#[test]
fn a_smaller_replacement_keeps_the_reserve_or_is_refused() {
    for is_spread in [false, true] {
        let mut cluster = create_cluster(1, 4, None);
        cluster.engine_options.opens_all_shards = is_spread;
        let worker = cluster.connect_worker();
        store_large_values(&mut cluster, worker, 0..300);
        cluster.network.options.memory.capacity_bytes /= 2;
        let addresses = cluster.engine_options.memory_servers.clone();
        let (address, new) = (addresses[0].clone(), cluster.network.add_server().get_address());
        let replace = async move |it| replace_server(&it, &addresses, &addresses[0], &new).await;
        let expected = is_spread.then(|| ChangeError::NoReserve { address }.into());
        assert_eq!(cluster.run_task(replace).err(), expected);
        assert!(get_status(&mut cluster).has_reserve);
    }
}

/// Returns whether every shard has a backup after three of five servers were lost in turn.
fn check_successive_losses(bug: Option<SeededBug>) -> bool {
    let mut cluster = create_cluster(1, 5, Some(8));
    cluster.network.options.seeded_bug = bug;
    let (worker, initial_count) = (cluster.connect_worker(), get_status(&mut cluster).shards);
    execute_all(&mut cluster, worker, create_puts(0..KEY_COUNT, 16));
    for index in 0..3 {
        lose_server(&mut cluster, ServerId(index));
        if !get_status(&mut cluster).is_healthy() {
            return false;
        }
        execute_all(&mut cluster, worker, create_puts(0..KEY_COUNT, 17 + index));
    }
    (0..3).for_each(|index| cluster.network.restart_server(ServerId(index)));
    assert_eq!(cluster.wait_for_recovery().shards, initial_count);
    cluster.finish().entries == KEY_COUNT
}

#[test]
fn a_pool_without_room_for_backups_gives_up_empty_shards_until_its_servers_return() {
    assert!(check_successive_losses(None));
    assert!(!check_successive_losses(Some(SeededBug("keep-empty-shards"))));
}

/// Stores large values in all shards from `verb_count` verbs of a drain on.
fn allocate_during_drain(verb_count: u64, bug: Option<SeededBug>) -> Cluster {
    let mut cluster = create_cluster(verb_count, 4, None);
    cluster.network.options.seeded_bug = bug;
    let worker = connect_spreading_worker(&mut cluster);
    let host = start_drain(&mut cluster, verb_count);
    create_puts(0..20, 30_000).for_each(|put| _ = cluster.submit(worker, put));
    cluster.wait_for_exit(&[host]);
    cluster.finish();
    cluster
}

#[test]
fn a_shard_that_gets_a_node_during_its_removal_stays() {
    let mut events =
        [RequiredEvent::new("sealed_shard_in_use"), RequiredEvent::new("return_chosen")];
    for verb_count in (0..400).step_by(5) {
        let cluster = allocate_during_drain(verb_count, None);
        events.iter_mut().for_each(|event| event.observe_network(&cluster.network));
    }
    for bug in [SeededBug("return-unchecked-shards"), SeededBug("allocate-in-sealed-shards")] {
        let is_exposed =
            |verb_count| catch_unwind(|| _ = allocate_during_drain(verb_count, Some(bug))).is_err();
        assert!((0..400).step_by(5).any(is_exposed), "{bug:?} was not exposed");
    }
}

#[test]
fn a_crash_at_any_step_of_a_removal_loses_nothing_and_keeps_the_reserve() {
    let mut event = RequiredEvent::new("seal_chosen");
    for verb_count in (0..400).step_by(3) {
        let mut cluster = create_cluster(verb_count, 4, Some(8));
        let worker = cluster.connect_worker();
        load_entries(&mut cluster, worker, 0..200);
        let host = start_drain(&mut cluster, verb_count);
        cluster.kill_host(host, Crash::Immediate);
        if verb_count % 2 == 1 {
            cluster.network.restart_server(ServerId(1 + verb_count as usize / 2 % 3));
        }
        cluster.run_for(Duration::from_secs(3));
        assert!(cluster.wait_for_recovery().has_reserve, "verb_count {verb_count}");
        assert_eq!(cluster.finish().entries, 200);
        event.observe_network(&cluster.network);
    }
}

/// Returns a pool of four with leaves in all shards, and the worker that has stored them.
fn create_spread_pool(seed: u64) -> (Cluster, HostId) {
    let mut cluster = create_cluster(seed, 4, None);
    let worker = connect_spreading_worker(&mut cluster);
    // The root stays the only inner node, since the last node of a level is never freed.
    for index in 0..150 {
        execute_all(&mut cluster, worker, create_puts(index..index + 1, 1000));
    }
    cluster.run_for(Duration::from_secs(1));
    (cluster, worker)
}

/// Reads, writes and deletes keys of [`create_spread_pool`] on `worker`, starting with the kind at `first_index`.
fn use_all_keys(cluster: &mut Cluster, worker: HostId, first_index: usize) {
    for kind in (first_index..first_index + 4).map(|index| index % 4) {
        match kind {
            0 => (0..150).for_each(|it| _ = get_value(cluster, worker, &create_key(it))),
            1 => _ = execute_all(cluster, worker, create_puts(0..150, 10)),
            2 => _ = cluster.scan_all(worker),
            _ => _ = cluster.execute(worker, Request::DeleteRange(create_range(20..130))).unwrap(),
        }
    }
}

#[test]
fn cached_pointers_into_removed_and_renewed_shards_are_harmless() {
    for (index, is_renewed) in (0..4).flat_map(|index| [(index, false), (index, true)]) {
        let (mut cluster, stale_worker) = create_spread_pool(index as u64);
        assert_eq!(cluster.scan_all(stale_worker).len(), 150);
        cluster.network.set_host_paused(stale_worker, true);
        let worker = connect_spreading_worker(&mut cluster);
        cluster.execute(worker, Request::DeleteRange(ALL_KEYS)).unwrap();
        cluster.run_for(Duration::from_secs(10));
        let addresses = cluster.engine_options.memory_servers.clone();
        cluster
            .run_task(async move |it| drain_server(&it, &addresses, &addresses[0]).await)
            .unwrap();
        if is_renewed {
            let addresses = cluster.engine_options.memory_servers.clone();
            cluster
                .run_task(async move |it| add_server(&it, &addresses, &addresses[0]).await)
                .unwrap();
            execute_all(&mut cluster, worker, create_puts(0..300, 900));
        }
        cluster.network.set_host_paused(stale_worker, false);
        use_all_keys(&mut cluster, stale_worker, index);
        cluster.finish();
    }
}

/// A merge frees its nodes before it removes them from their parent.
#[test]
fn marked_children_in_removed_and_renewed_shards_are_harmless() {
    let mut case_count = 0;
    for verb_count in (0..1600).step_by(8) {
        let (mut cluster, victim) = create_spread_pool(1);
        let initial_count = cluster.network.get_executed_verb_count(victim);
        cluster.submit(victim, Request::DeleteRange(ALL_KEYS));
        let _ = cluster.run_until(Duration::from_secs(1), |it| {
            it.network.get_executed_verb_count(victim) >= initial_count + verb_count
        });
        cluster.kill_host(victim, Crash::Immediate);
        if run_drain(&mut cluster).is_ok() && cluster.check_pool().unfinished_merges > 0 {
            case_count += 1;
            if case_count % 2 == 0 {
                grow_pool(&mut cluster);
            }
            let worker = connect_spreading_worker(&mut cluster);
            execute_all(&mut cluster, worker, create_puts(150..450, 900));
            use_all_keys(&mut cluster, worker, case_count);
            cluster.finish();
        }
    }
    assert!(case_count >= 2, "{case_count} crashes have left a marked child in an empty shard");
}

/// Returns whether the shards that a pool has created again could match a pointer from before their removal.
fn check_old_pointers_match(bug: Option<SeededBug>) -> bool {
    let (mut cluster, worker) = create_spread_pool(1);
    cluster.execute(worker, Request::DeleteRange(ALL_KEYS)).unwrap();
    cluster.run_for(Duration::from_secs(10));
    cluster.close_worker(worker);
    cluster.network.options.seeded_bug = bug;
    run_drain(&mut cluster).unwrap();
    let first_shard = get_status(&mut cluster).shards as usize;
    grow_pool(&mut cluster);
    let addresses = cluster.engine_options.memory_servers.clone();
    let lease = cluster.run_task(async move |it| observe(&it, &addresses).await.unwrap());
    let (configuration, geometry) = (&lease.configuration, lease.configuration.geometry);
    let read_group = |replica: Replica| -> Vec<u8> {
        let address = &configuration.members[usize::from(replica.member)].address;
        let memory = cluster.network.get_memory(ServerId::from_address(address).unwrap()).unwrap();
        let start = geometry.locate_image(replica.extent, NodeId(0));
        let words = memory.get_words(start, GROUP_NODES as usize * NODE_BYTES).unwrap();
        words.iter().flat_map(|word| word.load(Relaxed).to_le_bytes()).collect()
    };
    assert!(first_shard < configuration.shards.len());
    configuration.shards[first_shard..].iter().any(|shard| {
        let [primary, backup] = [shard.primary, shard.backup].map(read_group);
        primary != backup
            || primary[NODE_BYTES..].iter().any(|&byte| byte != 0)
            || Table::decode(&primary).get_entry(NodeId(1)).generation < 100
    })
}

#[test]
fn a_renewed_shard_has_no_old_image_and_no_old_generation() {
    assert!(!check_old_pointers_match(None));
    assert!(check_old_pointers_match(Some(SeededBug("reuse-generations"))));
    assert!(check_old_pointers_match(Some(SeededBug("keep-reset-images"))));
}

/// Starts a membership command or a loss of memory servers, and ends it after some requests.
fn run_random_change(cluster: &mut Cluster, load: &mut Load, random: &mut Rng) {
    let mut servers = cluster.get_servers();
    random.shuffle(&mut servers);
    let (addresses, address) =
        (cluster.engine_options.memory_servers.clone(), servers[0].get_address());
    let (kind, new_address) = (random.u8(..4), cluster.network.add_server().get_address());
    let (host, _) = cluster.network.spawn_task(async move |fabric| match kind {
        0 => _ = add_server(&fabric, &addresses, &new_address).await,
        1 | 2 => _ = drain_server(&fabric, &addresses, &address).await,
        _ => {}
    });
    load.budget = 200;
    load.run_for(cluster, Duration::from_millis(random.u64(..40)));
    if random.bool() {
        cluster.kill_host(host, Crash::Process);
        let worker = random.choice(cluster.get_workers()).unwrap();
        cluster.kill_host(worker, Crash::Immediate);
        cluster.engine_options.opens_all_shards = random.u8(..4) == 0;
        cluster.start_worker();
    }
    let mut lost_servers = Vec::new();
    for &server in &servers[1..1 + random.usize(..servers.len() - 1)] {
        cluster.network.kill_server(server);
        lost_servers.push(server);
        load.budget = 100;
        load.run_for(cluster, Duration::from_secs(3));
        if cluster
            .get_status()
            .is_none_or(|it| it.degraded_shards > 0 || it.memory_servers.len() < 3)
        {
            break;
        }
    }
    lost_servers.into_iter().for_each(|server| cluster.network.restart_server(server));
    cluster.wait_for_exit(&[host]);
    load.run_requests(cluster, 50);
    cluster.wait_for_recovery();
}

#[test]
fn random_removals_and_renewals_under_load_keep_every_promise() {
    let mut return_count = 0;
    for seed in 0..30 {
        println!("seed {seed}");
        let mut random = Rng::with_seed(seed);
        let max_node_entries = [Some(4), Some(16), None][random.usize(..3)];
        let mut cluster = create_cluster(seed, random.usize(3..6), max_node_entries);
        cluster.engine_options.opens_all_shards = random.u8(..4) == 0;
        cluster.connect_workers(3);
        let mut load = Load::new(WorkloadShape::generate(&mut random), 3, random.fork());
        for _ in 0..5 {
            run_random_change(&mut cluster, &mut load, &mut random);
            if random.bool() {
                let worker = cluster.get_workers()[0];
                _ = cluster.execute(worker, Request::DeleteRange(ALL_KEYS));
            }
        }
        cluster.finish();
        return_count += cluster.network.get_event_count("return_chosen");
    }
    assert!(return_count >= 30, "{return_count} removals");
}

#[test]
fn the_cursors_of_a_listing_are_exact_doubles_in_shards_that_were_removed_and_added() {
    let mut cluster = create_cluster(1, 4, Some(8));
    run_drain(&mut cluster).unwrap();
    grow_pool(&mut cluster);
    let worker = connect_spreading_worker(&mut cluster);
    execute_all(&mut cluster, worker, create_puts(0..KEY_COUNT, 16));
    let (mut keys, mut cursor) = list_keys(&mut cluster, worker, ALL_KEYS, 0);
    while cursor != 0 && keys.len() <= KEY_COUNT as usize {
        assert!(cursor < 1 << f64::MANTISSA_DIGITS, "cursor is {cursor}");
        let page;
        (page, cursor) = list_keys(&mut cluster, worker, ALL_KEYS, cursor);
        keys.extend(page);
    }
    assert!(keys.into_iter().eq((0..KEY_COUNT).map(create_key)));
}

#[test]
fn a_worker_that_closes_just_after_a_change_leaves_no_claim_of_its_earlier_leases() {
    for seed in 0..8 {
        let mut cluster = create_cluster(seed, 4, Some(8));
        let (worker, mut puts) = (cluster.connect_worker(), create_puts(0..u64::MAX, 16));
        execute_all(&mut cluster, worker, puts.by_ref().take(100));
        let drain = start_drain(&mut cluster, 0);
        let mut is_draining = true;
        while is_draining {
            is_draining = cluster.network.is_host_running(drain);
            // Odd seeds close the worker before it has joined the last epoch.
            if is_draining || seed % 2 == 0 {
                let tag = cluster.submit(worker, puts.next().unwrap());
                cluster.wait_until(|it| !it.is_pending(tag));
            }
        }
        cluster.close_worker(worker);
        cluster.wait_for_exit(&[worker]);
        let report = cluster.check_pool();
        assert!(report.ok && report.leaked_nodes + report.locked_nodes == 0, "{seed}: {report:?}");
    }
}
