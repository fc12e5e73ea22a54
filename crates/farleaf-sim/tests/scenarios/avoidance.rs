//! The answers of a worker that avoids a slow memory server.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_membership::{Configuration, Replica, Shard, observe};
use farleaf_pool::layout::{GROUP_NODES, NODE_BYTES, NodeId};
use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{
    Cluster, ClusterOptions, Crash, Cut, HostId, LOCK_RECOVERY_TIME, ServerFault, ServerId,
};
use farleaf_tree::{Bytes, Error, RecoveryOptions, Response};

use crate::support::{
    create_key, create_options, execute_all, get_value, load_entries, recover_pool,
};

const MILLISECOND: Duration = Duration::from_millis(1);
const ENTRY_COUNT: u64 = 60_000;
const SLOW: ServerId = ServerId(1);

fn list_keys() -> impl Iterator<Item = Bytes> {
    (100..ENTRY_COUNT).step_by(1000).map(create_key)
}

/// Returns a pool in which the listed keys are `old`, and a worker that has their routes.
fn create_loaded_pool(seed: u64, seeded_bug: Option<SeededBug>) -> (Cluster, HostId) {
    let mut options = create_options(None, 16);
    (options.server_count, options.network.seeded_bug) = (4, seeded_bug);
    load_pool(seed, options)
}

fn load_pool(seed: u64, options: ClusterOptions) -> (Cluster, HostId) {
    let mut cluster = Cluster::new(seed, options);
    let reader = cluster.connect_worker();
    load_entries(&mut cluster, reader, 0..ENTRY_COUNT);
    execute_all(&mut cluster, reader, list_keys().map(|key| create_put(&key, b"old")));
    (cluster, reader)
}

/// Returns a pool in which `SLOW` has a delay, and a worker that reads its leaves from their backups.
fn start_reader(seed: u64, seeded_bug: Option<SeededBug>) -> (Cluster, HostId) {
    wait_for_avoidance(create_loaded_pool(seed, seeded_bug))
}

fn wait_for_avoidance((mut cluster, reader): (Cluster, HostId)) -> (Cluster, HostId) {
    ServerFault::Delay.inject(&mut cluster.network, SLOW);
    for _ in 0..100 {
        let start = cluster.network.get_time();
        execute_all(&mut cluster, reader, list_keys().map(|key| create_get(&key)));
        if cluster.network.get_time() - start < 10 * MILLISECOND {
            return (cluster, reader);
        }
    }
    panic!("the lookups still wait for {SLOW:?}: {:?}", cluster.network.get_event_counts());
}

/// Looks every key up once per `interval`, and returns the keys and the tags.
fn submit_lookups(
    cluster: &mut Cluster,
    reader: HostId,
    interval: Duration,
    round_count: usize,
) -> Vec<(Bytes, u64)> {
    let mut lookups = Vec::new();
    for _ in 0..round_count {
        lookups
            .extend(list_keys().map(|key| (key.clone(), cluster.submit(reader, create_get(&key)))));
        cluster.run_for(interval);
    }
    lookups
}

/// Returns the keys of the `lookups` that find `value`.
fn find_keys(cluster: &mut Cluster, lookups: Vec<(Bytes, u64)>, value: &[u8]) -> BTreeSet<Bytes> {
    let expected = Ok(Response::Value(Some(value.into())));
    let found =
        lookups.into_iter().filter(|it| cluster.wait_for_completion(it.1).result == expected);
    found.map(|(key, _)| key).collect()
}

/// Kills a writer between the backups and the slow primary. Returns the number of its values that
/// were read, and that the rollback has then erased.
fn count_erased_values(seed: u64, seeded_bug: Option<SeededBug>) -> usize {
    let (mut cluster, reader) = start_reader(seed, seeded_bug);
    let writer = cluster.connect_worker();
    execute_all(&mut cluster, writer, list_keys().map(|key| create_get(&key)));
    cluster.run_for(400 * MILLISECOND);
    list_keys().for_each(|key| _ = cluster.submit(writer, create_put(&key, b"new")));
    cluster.run_for(90 * MILLISECOND);
    cluster.network.options.interleave_permille = 200;
    let lookups = submit_lookups(&mut cluster, reader, MILLISECOND, 45);
    cluster.network.options.interleave_permille = 0;
    cluster.kill_host(writer, Crash::Machine);
    count_erased_after_crash(cluster, reader, lookups)
}

/// Returns the number of values that `lookups` or later ones find, and that a rollback then erases.
fn count_erased_after_crash(
    mut cluster: Cluster,
    reader: HostId,
    mut lookups: Vec<(Bytes, u64)>,
) -> usize {
    // The lease of the writer lasts until the reader has checked the groups again.
    let set_speed = |cluster: &mut Cluster, speed_percent| {
        for server in cluster.get_servers() {
            cluster.network.set_server_clock_speed(server, speed_percent);
        }
    };
    set_speed(&mut cluster, 1);
    lookups.extend(submit_lookups(&mut cluster, reader, 100 * MILLISECOND, 30));
    let keys = find_keys(&mut cluster, lookups, b"new");
    set_speed(&mut cluster, 100);
    cluster.run_for(2 * LOCK_RECOVERY_TIME);
    assert!(cluster.network.get_event_count("lock_rolled_back") > 0);
    let is_erased = |key: &&Bytes| get_value(&mut cluster, reader, key).as_deref() != Some(b"new");
    keys.iter().filter(is_erased).count()
}

#[test]
fn a_backup_never_shows_a_value_that_a_rollback_erases() {
    assert_eq!((0..4).map(|seed| count_erased_values(seed, None)).sum::<usize>(), 0);
    for bug in [
        SeededBug("keep-clean-word"),
        SeededBug("clean-despite-lock"),
        SeededBug("skip-second-clean-word"),
    ] {
        // Whether a seed reaches the race depends on the timing. The one that does must pass without `bug`.
        let seed = (0..64).find(|&seed| count_erased_values(seed, Some(bug)) > 0);
        assert_eq!(seed.map(|seed| count_erased_values(seed, None)), Some(0), "{bug:?}");
    }
}

/// The reader is paused at each stage of its checks, while a writer locks the leaves and dies.
#[test]
fn a_group_is_not_marked_as_clean_after_a_write_that_followed_its_check() {
    for step_count in 0..6 {
        let (mut cluster, reader) = start_reader(0, None);
        let writer = cluster.connect_worker();
        execute_all(&mut cluster, writer, list_keys().map(|key| create_put(&key, b"old")));
        cluster.run_for(400 * MILLISECOND);
        let lookups = submit_lookups(&mut cluster, reader, 30 * step_count * MILLISECOND, 1);
        cluster.network.set_host_paused(reader, true);
        list_keys().for_each(|key| _ = cluster.submit(writer, create_put(&key, b"new")));
        cluster.run_for(135 * MILLISECOND);
        cluster.kill_host(writer, Crash::Machine);
        cluster.network.set_host_paused(reader, false);
        assert_eq!(
            count_erased_after_crash(cluster, reader, lookups),
            0,
            "step_count {step_count}"
        );
    }
}

/// Returns the number of old values that a worker reads from a member that has been evicted.
fn count_stale_values(seed: u64, deposed: ServerId, seeded_bug: Option<SeededBug>) -> usize {
    let (mut cluster, stale) = start_reader(seed, seeded_bug);
    let writer = cluster.connect_workers(2)[0];
    cluster.network.set_host_clock_speed(stale, 1);
    cluster.network.set_server_clock_speed(deposed, 1);
    let cuts = Cut::isolate_pair(stale, deposed, &cluster.get_workers(), &cluster.get_servers());
    cuts.iter().for_each(|&cut| cluster.network.add_cut(cut));
    cluster.wait_until(|cluster| cluster.network.get_event_count("eviction_chosen") > 0);
    execute_all(&mut cluster, writer, list_keys().map(|key| create_put(&key, b"new")));
    let lookups = submit_lookups(&mut cluster, stale, Duration::from_secs(1), 1);
    cuts.iter().for_each(|&cut| cluster.network.heal_cut(cut));
    cluster.network.set_host_clock_speed(stale, 100);
    cluster.network.set_server_clock_speed(deposed, 100);
    find_keys(&mut cluster, lookups, b"old").len()
}

#[test]
fn an_evicted_member_never_answers_a_worker_that_avoids_its_partner() {
    let count_all =
        |seed, bug| [0, 2, 3].map(|index| count_stale_values(seed, ServerId(index), bug));
    (0..4).for_each(|seed| assert_eq!(count_all(seed, None), [0; 3], "seed {seed}"));
    let seed =
        (0..64).find(|&seed| count_all(seed, Some(SeededBug("witness-is-source"))) != [0; 3]);
    assert_eq!(seed.map(|seed| count_all(seed, None)), Some([0; 3]));
}

pub fn read_configuration(cluster: &mut Cluster) -> Rc<Configuration> {
    let addresses = cluster.engine_options.memory_servers.clone();
    cluster.run_task(async move |fabric| {
        let lease = observe(&fabric, &addresses).await.unwrap();
        lease.release().await;
        lease.configuration.clone()
    })
}

/// Copies the nodes and the clean word of the backup of `shard` into every unused extent, as if the
/// shard had been moved away from there. Returns the server of that backup.
fn fill_unused_extents(cluster: &Cluster, configuration: &Configuration, shard: usize) -> ServerId {
    let Configuration { geometry, members, shards, .. } = configuration;
    let (table, backup) = (geometry.get_first_node(shard), shards[shard].backup);
    let list_words = |Replica { member, extent }| {
        let memory = cluster.network.get_memory(ServerId(member.into())).unwrap();
        let images = geometry.locate_image(extent, NodeId(table.0 + 1));
        let images = memory.get_words(images, (GROUP_NODES as usize - 1) * NODE_BYTES).unwrap();
        images.iter().chain(memory.get_words(geometry.locate_clean_word(extent, table), 8).unwrap())
    };
    for (member, extent_count) in (0..).zip(members.iter().map(|it| it.extent_count)) {
        for replica in (0..extent_count).map(|extent| Replica { member, extent }) {
            if shards.iter().all(|it| it.primary != replica && it.backup != replica) {
                let pairs = list_words(backup).zip(list_words(replica));
                pairs.for_each(|(source, target)| target.store(source.load(Relaxed), Relaxed));
            }
        }
    }
    ServerId(backup.member.into())
}

/// The new backup of a shard on `SLOW` has old images of that shard, and the clean word of their epoch.
#[test]
fn a_backup_serves_no_read_before_its_group_is_copied() {
    let configuration = read_configuration(&mut start_reader(0, None).0);
    let is_avoided = |(_, shard): &(usize, &Shard)| usize::from(shard.primary.member) == SLOW.0;
    for (shard, _) in configuration.shards.iter().enumerate().filter(is_avoided) {
        let (mut cluster, reader) = start_reader(0, None);
        let backup = fill_unused_extents(&cluster, &configuration, shard);
        execute_all(&mut cluster, reader, list_keys().map(|key| create_put(&key, b"new")));
        cluster.network.kill_server(backup);
        let lookups = submit_lookups(&mut cluster, reader, 20 * MILLISECOND, 150);
        assert_eq!(find_keys(&mut cluster, lookups, b"old"), BTreeSet::new(), "shard {shard}");
        assert!(cluster.network.get_event_count("eviction_chosen") > 0);
    }
}

fn create_cuts(host: HostId, servers: &[ServerId]) -> Vec<Cut> {
    let create_cut = |&server| Cut { host: Some(host), server: Some(server), direction: None };
    servers.iter().map(create_cut).collect()
}

/// Lists the keys that `reader` can look up in spite of `cuts`.
fn list_readable_keys(cluster: &mut Cluster, reader: HostId, cuts: &[Cut]) -> Vec<Bytes> {
    let is_readable = |key: &Bytes| {
        cuts.iter().for_each(|&cut| cluster.network.add_cut(cut));
        let tag = cluster.submit(reader, create_get(key));
        cluster.run_for(2 * MILLISECOND);
        let is_readable = !cluster.is_pending(tag);
        cuts.iter().for_each(|&cut| cluster.network.heal_cut(cut));
        cluster.run_for(2 * MILLISECOND);
        is_readable
    };
    list_keys().filter(is_readable).collect()
}

/// Forces a recovery without the `missing` members, which still serve `stale`, and overwrites keys. With
/// `is_interrupted`, a second recovery takes over. Returns the number of overwritten values that `stale` reads.
fn count_stale_values_after_recovery(
    (mut cluster, stale): (Cluster, HostId),
    missing: [ServerId; 2],
    accept_loss: bool,
    is_interrupted: bool,
) -> usize {
    let mut survivors = cluster.get_servers();
    survivors.retain(|server| !missing.contains(server));
    cluster.engine_options.memory_servers = survivors.iter().map(|it| it.get_address()).collect();
    cluster.network.set_slowdown(SLOW, Default::default());
    cluster.run_for(200 * MILLISECOND);
    let stale_cuts = create_cuts(stale, &survivors);
    let keys = list_readable_keys(&mut cluster, stale, &stale_cuts);

    let start_recovery = |cluster: &mut Cluster, force| {
        let addresses = cluster.engine_options.memory_servers.clone();
        let options = RecoveryOptions { force, accept_loss };
        let (host, _) = cluster.network.spawn_task(async move |fabric| {
            recover_pool(&fabric, &addresses, options).await.unwrap()
        });
        create_cuts(host, &missing).into_iter().for_each(|cut| cluster.network.add_cut(cut));
        host
    };
    let mut host = start_recovery(&mut cluster, true);
    cluster.wait_until(|cluster| cluster.network.get_event_count("recovery_step_chosen") > 0);
    stale_cuts.into_iter().for_each(|cut| cluster.network.add_cut(cut));
    if is_interrupted {
        cluster.run_for(MILLISECOND);
        cluster.kill_host(host, Crash::Process);
        host = start_recovery(&mut cluster, false);
    }
    cluster.wait_for_exit(&[host]);

    let writer = cluster.start_worker();
    create_cuts(writer, &missing).into_iter().for_each(|cut| cluster.network.add_cut(cut));
    let tags = Vec::from_iter(keys.iter().map(|it| cluster.submit(writer, create_put(it, b"new"))));
    // A write stays pending if the survivors have no room for the backup of its shard.
    cluster.run_for(100 * MILLISECOND);
    let mut lookups = Vec::new();
    for (key, tag) in keys.into_iter().zip(tags) {
        if !cluster.is_pending(tag) && cluster.wait_for_completion(tag).result.is_ok() {
            lookups.push((key.clone(), cluster.submit(stale, create_get(&key))));
        }
    }
    find_keys(&mut cluster, lookups, b"old").len()
}

/// A worker that avoids a member could read keys that have survived, and any worker those of a lost shard.
#[test]
fn a_forced_recovery_outlasts_the_sessions_on_the_missing_members() {
    for (is_avoiding, is_interrupted) in [(true, false), (true, true), (false, false)] {
        let start_worker = if is_avoiding { start_reader } else { create_loaded_pool };
        let count_all = |seed, bug| {
            [[0, 2], [0, 3], [2, 3]].map(|pair| {
                let (pool, missing) = (start_worker(seed, bug), pair.map(ServerId));
                count_stale_values_after_recovery(pool, missing, !is_avoiding, is_interrupted)
            })
        };
        let case = format!("is_avoiding {is_avoiding}, is_interrupted {is_interrupted}");
        (0..3).for_each(|seed| assert_eq!(count_all(seed, None), [0; 3], "seed {seed}, {case}"));
        let bug = Some(SeededBug("recover-without-wait"));
        assert!((0..3).any(|seed| count_all(seed, bug) != [0; 3]), "{case}");
    }
}

/// Stalls the `missing` members, and cuts a worker off from the others. Forces a recovery, overwrites keys, and ends the
/// stall. Returns the number of overwritten values that the worker reads.
fn count_stale_values_after_stall(missing: [ServerId; 2], bug: Option<SeededBug>) -> usize {
    let (mut cluster, stale) = create_loaded_pool(0, bug);
    let mut survivors = cluster.get_servers();
    survivors.retain(|server| !missing.contains(server));
    cluster.engine_options.memory_servers = survivors.iter().map(|it| it.get_address()).collect();
    let cuts = create_cuts(stale, &survivors);
    let keys = list_readable_keys(&mut cluster, stale, &cuts);
    cuts.into_iter().for_each(|cut| cluster.network.add_cut(cut));
    missing.iter().for_each(|&server| cluster.network.set_server_paused(server, true));
    let addresses = cluster.engine_options.memory_servers.clone();
    cluster.run_task(async move |fabric| {
        let options = RecoveryOptions { force: true, accept_loss: true };
        recover_pool(&fabric, &addresses, options).await.unwrap();
        recover_pool(&fabric, &addresses, options).await.unwrap();
    });
    assert_eq!(cluster.network.get_event_count("session_suspended"), 1);

    let writer = cluster.connect_worker();
    let tags = Vec::from_iter(keys.iter().map(|it| cluster.submit(writer, create_put(it, b"new"))));
    cluster.run_for(100 * MILLISECOND);
    let mut lookups = Vec::new();
    for (key, tag) in keys.into_iter().zip(tags) {
        if !cluster.is_pending(tag) && cluster.wait_for_completion(tag).result.is_ok() {
            lookups.push((key.clone(), cluster.submit(stale, create_get(&key))));
        }
    }
    create_cuts(writer, &missing).into_iter().for_each(|cut| cluster.network.add_cut(cut));
    missing.iter().for_each(|&server| cluster.network.set_server_paused(server, false));
    find_keys(&mut cluster, lookups, b"old").len()
}

#[test]
fn a_suspended_session_does_not_resume_on_members_that_a_recovery_has_given_up() {
    let count_all = |bug| {
        [[0, 2], [0, 3], [2, 3]].map(|it| count_stale_values_after_stall(it.map(ServerId), bug))
    };
    assert_eq!(count_all(None), [0; 3]);
    assert_ne!(count_all(Some(SeededBug("resume-at-first-reply"))), [0; 3]);
}

#[test]
fn the_reads_of_a_group_that_takes_writes_are_seldom_repeated() {
    let (mut cluster, reader) = start_reader(0, None);
    let writer = cluster.connect_worker();
    let count_reads = |cluster: &Cluster| {
        ["backup_read_served", "backup_read_repeated"].map(|it| cluster.network.get_event_count(it))
    };
    let initial_counts = count_reads(&cluster);
    submit_lookups(&mut cluster, reader, 10 * MILLISECOND, 100);
    let [served_count, initial_count] = count_reads(&cluster);
    for _ in 0..10 {
        list_keys().for_each(|key| _ = cluster.submit(writer, create_put(&key, b"new")));
        submit_lookups(&mut cluster, reader, 10 * MILLISECOND, 10);
    }
    let (read_count, repeated_count) =
        (served_count - initial_counts[0], count_reads(&cluster)[1] - initial_count);
    assert!(
        repeated_count > 0 && repeated_count < read_count / 10,
        "{repeated_count} of {read_count}"
    );
}

/// The copies of this capacity take 30 s, and a verdict lasts for 20 s.
#[test]
fn a_slow_member_stays_avoided_while_shards_are_copied() {
    let mut options = create_options(None, 8192);
    options.server_count = 5;
    let (mut cluster, reader) = wait_for_avoidance(load_pool(0, options));
    cluster.network.kill_server(ServerId(3));
    cluster.run_for(Duration::from_secs(22));
    let served_count = cluster.network.get_event_count("backup_read_served");
    submit_lookups(&mut cluster, reader, 100 * MILLISECOND, 10);
    assert!(cluster.network.get_event_count("backup_read_served") > served_count);
    assert!(cluster.get_status().unwrap().degraded_shards > 0);
}

#[test]
fn an_avoided_member_takes_new_nodes_once_the_others_are_full() {
    let (mut cluster, worker) = start_reader(0, None);
    let value = vec![7; 64 << 10];
    let is_full = |index| {
        let result = cluster.execute(worker, create_put(&create_key(ENTRY_COUNT + index), &value));
        result == Err(Error::PoolFull)
    };
    assert!((0..1000).any(is_full));
    let status = cluster.get_status().unwrap();
    assert_eq!(status.slow_servers, [SLOW.get_address()]);
    assert!(status.used_bytes > status.capacity_bytes / 10 * 9, "{status:?}");
}

#[test]
fn a_new_snapshot_suspends_no_prompt_member_while_it_waits_for_a_delayed_one() {
    let (mut cluster, reader) = start_reader(1, None);
    let has_snapshot = |cluster: &Cluster, server| {
        cluster.network.get_memory(server).unwrap().measure_snapshots().0 > 0
    };
    let tag = cluster.submit(reader, farleaf_tree::Request::CreateSnapshot);
    cluster.wait_until(|cluster| has_snapshot(cluster, ServerId(0)));
    assert!(has_snapshot(&cluster, SLOW));
    cluster.wait_for_completion(tag).result.unwrap();
}
