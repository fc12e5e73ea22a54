//! The recovery of pools that have lost all copies of some shards.

mod allocations;
mod batches;
mod claimed_leaves;
mod divided_batches;
mod double_losses;
mod former_members;
mod interruptions;
mod loss_records;
mod model;
mod old_data;
mod slow_links;
mod successors;
mod tails;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::{Bound, Range, RangeBounds};
use std::panic::catch_unwind;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farleaf_fabric::{Address, Region, SeededBug};
use farleaf_membership::{Recovery, RecoveryRisk, Shard, observe};
use farleaf_pool::layout::{GROUP_NODES, NODE_BYTES, Pointer};
use farleaf_pool::table::{NodeState, Table, TableEntry};
use farleaf_sim::requests::{ALL_KEYS, create_get, create_put};
use farleaf_sim::{Cluster, Crash, HostId, Load, RequiredEvent, ServerId, WorkloadShape};
use farleaf_tree::{Bytes, Error, KeyRange, RecoveryOptions, RecoveryReport, Request, Response};
use fastrand::Rng;

use crate::support::*;

const FORCE: RecoveryOptions = RecoveryOptions { force: true, accept_loss: false };
const ACCEPT_LOSS: RecoveryOptions = RecoveryOptions { force: false, accept_loss: true };
const TRUST_OLD_DATA: RecoveryOptions = RecoveryOptions { force: true, accept_loss: true };
const ENTRY_COUNT: u64 = 4000;

fn run_recovery(cluster: &mut Cluster, options: RecoveryOptions) -> RecoveryReport {
    run_exporting_recovery(cluster, options, &Exports::default())
}

fn run_exporting_recovery(
    cluster: &mut Cluster,
    options: RecoveryOptions,
    exports: &Exports,
) -> RecoveryReport {
    let (addresses, exports) = (cluster.engine_options.memory_servers.clone(), exports.clone());
    cluster.run_task(async move |it| exports.recover_pool(&it, &addresses, options).await).unwrap()
}

/// Starts a recovery, and returns its host once it has executed `verb_count` verbs or has exited.
fn start_recovery(cluster: &mut Cluster, options: RecoveryOptions, verb_count: u64) -> HostId {
    start_exporting_recovery(cluster, options, verb_count, &Exports::default())
}

fn start_exporting_recovery(
    cluster: &mut Cluster,
    options: RecoveryOptions,
    verb_count: u64,
    exports: &Exports,
) -> HostId {
    let (addresses, exports) = (cluster.engine_options.memory_servers.clone(), exports.clone());
    let recover = async move |fabric| _ = exports.recover_pool(&fabric, &addresses, options).await;
    let (host, _) = cluster.network.spawn_task(recover);
    cluster.wait_until(|cluster| {
        let network = &cluster.network;
        !network.is_host_running(host) || network.get_executed_verb_count(host) >= verb_count
    });
    host
}

fn accept_loss(cluster: &mut Cluster) -> RecoveryReport {
    let start = cluster.network.get_time();
    let report = run_recovery(cluster, ACCEPT_LOSS);
    assert!(report.refusal.is_none() && !report.is_acceptance_deferred, "{report:?}");
    cluster.record_accepted_loss(start, &report.lost_ranges);
    report
}

/// Recovers in spite of every risk, and then accepts the lost ranges. Returns the first report.
fn accept_any_loss(cluster: &mut Cluster) -> RecoveryReport {
    let report = run_recovery(cluster, TRUST_OLD_DATA);
    assert_eq!(report.refusal, None);
    if !report.lost_ranges.is_empty() {
        assert!(accept_loss(cluster).lost_ranges == report.lost_ranges);
    }
    report
}

/// Reads every key outside `lost_ranges`, and requires an error at each of those. Returns the count.
fn scan_around(cluster: &mut Cluster, worker: HostId, lost_ranges: &[KeyRange]) -> u64 {
    read_around(cluster, worker, lost_ranges).len() as u64
}

/// As [`scan_around`], and returns the entries.
fn read_around(
    cluster: &mut Cluster,
    worker: HostId,
    lost_ranges: &[KeyRange],
) -> BTreeMap<Bytes, Vec<u8>> {
    let (mut range, mut remaining, mut result) = (ALL_KEYS, lost_ranges.iter(), BTreeMap::new());
    loop {
        let scan = Request::Scan { range: range.clone(), reverse: false, limit: 100 };
        match cluster.execute(worker, scan) {
            Ok(Response::Page { entries, is_last }) => {
                for (key, value) in entries.iter() {
                    assert_eq!(
                        result.insert(key.into(), value.to_vec()),
                        None,
                        "a scan repeats a key"
                    );
                }
                match entries.get_last_key().filter(|_| !is_last) {
                    Some(key) => range.start = Bound::Excluded(key.into()),
                    None => break,
                }
            }
            Err(Error::DataLost) => match &remaining.next().expect("the range is listed").end {
                Bound::Excluded(key) => range.start = Bound::Included(key.clone()),
                _ => break,
            },
            other => panic!("a scan failed: {other:?}"),
        }
    }
    assert_eq!(remaining.next(), None, "a scan passed a lost range");
    result
}

/// Returns a pool with a deep tree, and a worker whose cache is filled.
fn create_loaded_pool(server_count: usize) -> (Cluster, HostId) {
    let mut options = create_options(Some(8), 10);
    options.server_count = server_count;
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    // A split leaves copies of entries in unused bytes of its node. Those keep the first values.
    for start in (0..ENTRY_COUNT).step_by(100) {
        let mut entries = farleaf_tree::Entries::default();
        (start..start + 100).for_each(|index| entries.push(&create_key(index), &[0xff; 16]));
        cluster.execute(worker, Request::Load(entries)).unwrap();
    }
    load_entries(&mut cluster, worker, 0..ENTRY_COUNT);
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.scan_all(worker).len() as u64, ENTRY_COUNT);
    (cluster, worker)
}

/// Counts the keys that occur in the memory of some server, by their last 8 bytes and their value.
fn count_stored_keys(cluster: &Cluster) -> u64 {
    let mut suffixes: HashSet<Vec<u8>> = (0..ENTRY_COUNT)
        .map(|index| [&create_key(index)[10..], &create_value(index)].concat())
        .collect();
    for memory in cluster.get_servers().into_iter().filter_map(|it| cluster.network.get_memory(it))
    {
        let address = Address { region: Region::Data, offset: 0 };
        let words = memory.get_words(address, memory.get_info().capacity_bytes as usize).unwrap();
        let load = |word: &AtomicU64| word.load(Relaxed).to_le_bytes();
        let bytes: Vec<u8> = words.iter().flat_map(load).collect();
        bytes.windows(24).filter(|it| it[..8] != [0; 8]).for_each(|it| _ = suffixes.remove(it));
    }
    ENTRY_COUNT - suffixes.len() as u64
}

#[test]
fn every_entry_with_a_copy_returns_and_the_others_fail_until_the_loss_is_accepted() {
    let mut event = RequiredEvent::new("recovery_step_chosen");
    // The first pair holds the root.
    for pair in [[0, 1], [1, 3], [2, 3]] {
        let (mut cluster, worker) = create_loaded_pool(4);
        pair.iter().for_each(|&index| cluster.network.restart_server(ServerId(index)));
        let (status, stored_count) = (cluster.get_status().unwrap(), count_stored_keys(&cluster));
        assert!(status.is_stopped && status.lost_shards > 0 && stored_count < ENTRY_COUNT);

        let report = run_recovery(&mut cluster, RecoveryOptions::default());
        assert_eq!((report.lost_shards, report.entries), (status.lost_shards, Some(stored_count)));
        let status = cluster.wait_for_recovery();
        assert_eq!(
            (status.is_stopped, status.lost_ranges),
            (false, report.lost_ranges.len() as u64)
        );
        assert_eq!(scan_around(&mut cluster, worker, &report.lost_ranges), stored_count);
        for key in (0..ENTRY_COUNT).step_by(7).map(create_key) {
            let is_lost = |it: &KeyRange| (it.start.clone(), it.end.clone()).contains(&key);
            let error = report.lost_ranges.iter().any(is_lost).then_some(Error::DataLost);
            let range = KeyRange { end: Bound::Included(key.clone()), ..ALL_KEYS };
            let scan = Request::Scan { range, reverse: true, limit: 50 };
            for request in [create_get(&key), scan, create_put(&key, b"new")] {
                assert_eq!(cluster.execute(worker, request).err(), error);
            }
        }
        assert_eq!(cluster.execute(worker, Request::DeleteRange(ALL_KEYS)), Err(Error::DataLost));
        let check = cluster.check_pool();
        assert!(check.ok && check.leaked_nodes == 0, "{check:?}");

        let epoch = cluster.get_status().unwrap().epoch;
        assert_eq!(run_recovery(&mut cluster, FORCE).lost_ranges, report.lost_ranges);
        assert_eq!(cluster.get_status().unwrap().epoch, epoch);
        assert_eq!(accept_loss(&mut cluster).lost_ranges, report.lost_ranges);
        assert_eq!(cluster.scan_all(worker).len() as u64, stored_count);
        load_entries(&mut cluster, worker, 0..ENTRY_COUNT);
        assert_eq!(cluster.finish().entries, ENTRY_COUNT);
        event.observe_network(&cluster.network);
    }
}

#[test]
fn a_write_between_two_losses_survives_in_an_incomplete_backup() {
    [false, true].into_iter().for_each(write_between_losses);
}

/// Unless the first lost server `is_restarted`, it may still have copies, so the recovery must be forced.
fn write_between_losses(is_restarted: bool) {
    let mut options = create_options(Some(8), 1040);
    options.server_count = 4;
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    (0..ENTRY_COUNT).step_by(100).for_each(|it| load_entries(&mut cluster, worker, it..it + 100));
    cluster.run_for(Duration::from_secs(1));
    cluster.network.kill_server(ServerId(0));
    cluster.wait_until(|cluster| cluster.network.get_event_count("eviction_chosen") > 0);
    let keys: Vec<_> = (0..ENTRY_COUNT / 2).step_by(10).map(create_key).collect();
    execute_all(&mut cluster, worker, keys.iter().map(|key| create_put(key, b"new")));
    if is_restarted {
        cluster.network.restart_server(ServerId(0));
    }
    cluster.network.restart_server(ServerId(1));
    let mut report = run_recovery(&mut cluster, RecoveryOptions::default());
    if !is_restarted {
        let address = ServerId(0).get_address();
        assert_eq!(report.refusal, Some(RecoveryRisk::UnreachableCopy { address }));
        report = run_recovery(&mut cluster, FORCE);
    }
    assert!(report.refusal.is_none() && !report.lost_ranges.is_empty(), "{report:?}");
    for key in &keys {
        assert_eq!(get_value(&mut cluster, worker, key).as_deref(), Some(&b"new"[..]));
    }
}

/// Recovers while two servers are paused, and returns the refusal.
fn recover_with_paused_servers(seeded_bug: Option<SeededBug>) -> Option<RecoveryRisk> {
    let (mut cluster, worker) = create_loaded_pool(5);
    cluster.network.options.seeded_bug = seeded_bug;
    (0..2).for_each(|index| cluster.network.set_server_paused(ServerId(index), true));
    let report = run_recovery(&mut cluster, RecoveryOptions::default());
    assert!(!report.lost_ranges.is_empty());
    (0..2).for_each(|index| cluster.network.set_server_paused(ServerId(index), false));
    if report.refusal.is_some() {
        assert_eq!(cluster.scan_all(worker).len() as u64, ENTRY_COUNT);
    }
    report.refusal
}

#[test]
fn a_server_that_may_return_is_not_given_up() {
    let refusal = recover_with_paused_servers(None);
    assert!(matches!(refusal, Some(RecoveryRisk::UnreachableCopy { .. })), "{refusal:?}");
    assert_eq!(recover_with_paused_servers(Some(SeededBug("recover-despite-risk"))), None);
}

#[test]
fn an_evicted_server_is_not_trusted_as_the_only_survivor() {
    let (mut cluster, worker) = create_loaded_pool(3);
    cluster.network.set_server_paused(ServerId(0), true);
    cluster.run_for(Duration::from_secs(2));
    load_entries(&mut cluster, worker, ENTRY_COUNT..ENTRY_COUNT + 10);
    (1..3).for_each(|index| cluster.network.restart_server(ServerId(index)));
    cluster.network.set_server_paused(ServerId(0), false);
    let refusal = run_recovery(&mut cluster, RecoveryOptions::default()).refusal;
    assert_eq!(refusal, Some(RecoveryRisk::SingleSurvivor { address: "memory-0".to_owned() }));
}

#[test]
fn the_survivor_of_two_members_serves_without_the_other() {
    let (mut cluster, worker) = create_loaded_pool(3);
    cluster.network.kill_server(ServerId(0));
    cluster.run_for(Duration::from_secs(2));
    cluster.network.kill_server(ServerId(1));
    let refusal = run_recovery(&mut cluster, RecoveryOptions::default()).refusal;
    assert_eq!(refusal, Some(RecoveryRisk::UnfencedServer { address: ServerId(1).get_address() }));
    let report = run_recovery(&mut cluster, FORCE);
    assert_eq!((report.refusal, report.lost_ranges), (None, Vec::new()));
    assert_eq!(cluster.scan_all(worker).len() as u64, ENTRY_COUNT);
    (0..2).for_each(|index| cluster.network.restart_server(ServerId(index)));
    cluster.finish();
}

/// In a pool of three, only `accept_loss` trusts the survivor. This runs its first step, and leaves the
/// lost ranges to another recovery.
fn trust_single_survivor(cluster: &mut Cluster) {
    let addresses = cluster.engine_options.memory_servers.clone();
    if addresses.len() == 3 {
        let acquire =
            async move |it| Recovery::new(&it, &addresses, true, true).acquire_pool().await;
        cluster.run_task(acquire).unwrap();
    }
}

/// A pool of a random shape, on which three workers have run a random workload.
struct RandomRun {
    cluster: Cluster,
    load: Load,
    workers: Vec<HostId>,
    /// In random order.
    servers: Vec<ServerId>,
    random: Rng,
}

impl RandomRun {
    fn start(
        seed: u64,
        capacity_mib: u64,
        server_counts: Range<usize>,
        seeded_bug: Option<SeededBug>,
    ) -> Self {
        let mut random = Rng::with_seed(xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes()));
        let mut options = create_options([Some(4), Some(8), None][random.usize(..3)], capacity_mib);
        options.server_count = random.usize(server_counts);
        (options.network.jitter_percent, options.network.seeded_bug) = (100, seeded_bug);
        let mut shape = WorkloadShape::generate(&mut random);
        shape.large_value_percent = shape.large_value_percent.min(5);
        let (mut cluster, mut load) =
            (Cluster::new(seed, options), Load::new(shape, 4, random.fork()));
        let workers = cluster.connect_workers(3);
        load.run_requests(&mut cluster, random.usize(200..1500));
        let mut servers = cluster.get_servers();
        random.shuffle(&mut servers);
        Self { cluster, load, workers, servers, random }
    }
}

/// Loses two servers at a random point of a random workload, interrupts recoveries, and checks the
/// history, in which only the listed ranges may vanish.
fn run_random_loss(seed: u64, seeded_bug: Option<SeededBug>) {
    let RandomRun { mut cluster, mut load, workers, mut servers, mut random } =
        RandomRun::start(seed, 7, 3..7, seeded_bug);

    // The victim leaves a split or a merge unfinished, which nobody settles before the loss.
    load.budget = 200;
    let mut step_count = random.usize(..1500);
    _ = load.run_until(&mut cluster, Duration::from_secs(1), |_| {
        step_count = step_count.saturating_sub(1);
        step_count == 0
    });
    cluster.kill_host(workers[0], Crash::Process);
    cluster.network.restart_server(servers[0]);
    load.run_for(&mut cluster, Duration::from_micros(random.u64(..200_000) >> random.u8(..16)));
    let is_restarted = random.u8(..4) > 0;
    match is_restarted {
        true => cluster.network.restart_server(servers[1]),
        false => cluster.network.kill_server(servers[1]),
    }

    trust_single_survivor(&mut cluster);
    for _ in 0..random.usize(..3) {
        let host = start_recovery(&mut cluster, FORCE, random.u64(..1200));
        match random.u8(..4) {
            0 => cluster.network.set_host_paused(host, true),
            _ => cluster.kill_host(host, Crash::Process),
        }
        if cluster.network.is_host_running(host) {
            run_recovery(&mut cluster, FORCE);
            cluster.network.set_host_paused(host, false);
            cluster.wait_for_exit(&[host]);
        }
    }
    let report = run_recovery(&mut cluster, FORCE);
    if !is_restarted {
        cluster.network.restart_server(servers[1]);
    }
    cluster.wait_for_recovery();
    scan_around(&mut cluster, workers[1], &report.lost_ranges);
    load.run_requests(&mut cluster, 300);
    let lost_ranges = match random.u8(..4) {
        0 => {
            random.shuffle(&mut servers);
            servers[..2].iter().for_each(|&server| cluster.network.restart_server(server));
            trust_single_survivor(&mut cluster);
            run_recovery(&mut cluster, FORCE).lost_ranges
        }
        _ => report.lost_ranges,
    };
    scan_around(&mut cluster, workers[2], &lost_ranges);
    assert_eq!(accept_loss(&mut cluster).lost_ranges, lost_ranges);
    load.run_requests(&mut cluster, 500);
    cluster.finish();
}

#[test]
fn random_losses_change_only_the_listed_ranges() {
    (0..60).for_each(|seed| run_random_loss(seed, None));
}

#[test]
fn random_losses_catch_each_seeded_bug() {
    for bug in [
        SeededBug("serve-lost-ranges"),
        SeededBug("record-loss-after-rebuild"),
        SeededBug("salvage-claimed-leaves"),
        SeededBug("salvage-frozen-leaves"),
        SeededBug("keep-cache-after-recovery"),
    ] {
        let is_caught = |seed| catch_unwind(|| run_random_loss(seed, Some(bug))).is_err();
        assert!((0..1000).any(is_caught), "no seed catches {bug:?}");
    }
}

/// Loses two servers together with a worker that holds locks. Returns the locks after the recovery.
fn count_locks_after_recovery(seeded_bug: Option<SeededBug>) -> u64 {
    let (mut cluster, worker) = create_loaded_pool(5);
    cluster.network.options.seeded_bug = seeded_bug;
    for index in (0..ENTRY_COUNT).step_by(50) {
        cluster.submit(worker, create_put(&create_key(index), b"new"));
    }
    cluster.wait_until(|cluster| {
        cluster.network.list_lock_words().iter().filter(|word| word.server.0 >= 2).count() >= 20
    });
    cluster.kill_host(worker, Crash::Immediate);
    (0..2).for_each(|index| cluster.network.restart_server(ServerId(index)));
    run_recovery(&mut cluster, FORCE);
    let report = cluster.check_pool();
    assert!(report.ok, "{report:?}");
    report.locked_nodes
}

#[test]
fn a_recovery_leaves_no_interrupted_commit() {
    assert_eq!(count_locks_after_recovery(None), 0);
    assert!(count_locks_after_recovery(Some(SeededBug("salvage-without-rollback"))) > 0);
}

fn list_allocated_nodes(cluster: &mut Cluster) -> BTreeSet<Pointer> {
    let images = read_images(cluster, |state| state != NodeState::Free);
    images.into_iter().map(|(pointer, _)| pointer).collect()
}

/// Returns how many pointers from before a loss lead to a node that was allocated after it.
fn count_reused_pointers(seeded_bug: Option<SeededBug>) -> usize {
    let (mut cluster, worker) = create_loaded_pool(4);
    cluster.network.options.seeded_bug = seeded_bug;
    let old_pointers = list_allocated_nodes(&mut cluster);
    (0..2).for_each(|index| cluster.network.restart_server(ServerId(index)));
    accept_any_loss(&mut cluster);
    let removed_pointers = &old_pointers - &list_allocated_nodes(&mut cluster);
    assert!(!removed_pointers.is_empty(), "the lost shards had no node");
    // Claims go to random groups, and these entries need enough of them to reach a lost shard.
    load_entries(&mut cluster, worker, 0..3 * ENTRY_COUNT);
    list_allocated_nodes(&mut cluster).intersection(&removed_pointers).count()
}

#[test]
fn a_pointer_into_a_lost_shard_never_becomes_valid_again() {
    assert_eq!(count_reused_pointers(None), 0);
    assert!(count_reused_pointers(Some(SeededBug("reuse-generations"))) > 0);
}

/// Returns a key of 217 bytes. Each run of 40 keys shares its first 208 bytes.
fn create_long_key(index: u64) -> Vec<u8> {
    let mut random = Rng::with_seed(index / 40);
    let middle: String = (0..200).map(|_| random.alphanumeric()).collect();
    format!("{:06}/{middle}/{index:09}", index / 40).into()
}

#[test]
fn a_full_pool_with_long_separators_is_recovered() {
    recover_long_separators(7, 200);
    recover_long_separators(16, 600);
}

fn recover_long_separators(capacity_mib: u64, value_length: usize) {
    let (mut options, value) = (create_options(None, capacity_mib), vec![7; value_length]);
    options.server_count = 12;
    let mut cluster = Cluster::new(1, options);
    let (worker, mut key_count) = (cluster.connect_worker(), 0);
    loop {
        let keys = (key_count..key_count + 200).map(create_long_key);
        let tags: Vec<_> =
            keys.map(|key| cluster.submit(worker, create_put(&key, &value))).collect();
        let results: Vec<_> =
            tags.iter().map(|&tag| cluster.wait_for_completion(tag).result).collect();
        if results.iter().all(Result::is_err) {
            break;
        }
        key_count += 200;
    }
    cluster.run_for(Duration::from_secs(1));
    (0..2).for_each(|index| cluster.network.restart_server(ServerId(index)));
    let report = run_recovery(&mut cluster, RecoveryOptions::default());
    assert!(report.lost_shards > 0 && report.entries > Some(key_count * 9 / 10), "{report:?}");
    cluster.wait_for_recovery();
    assert_eq!(Some(scan_around(&mut cluster, worker, &report.lost_ranges)), report.entries);
    let check = cluster.check_pool();
    assert!(check.ok && check.leaked_nodes == 0, "{check:?}");
}

/// Returns the images of the nodes whose state `is_selected`, in a pool with one group per shard.
fn read_images(
    cluster: &mut Cluster,
    is_selected: fn(NodeState) -> bool,
) -> Vec<(Pointer, Vec<u8>)> {
    let addresses = cluster.engine_options.memory_servers.clone();
    cluster.run_task(async move |fabric| {
        let (lease, mut images) = (observe(&fabric, &addresses).await.unwrap(), Vec::new());
        let geometry = lease.configuration.geometry;
        for (index, Shard { primary, .. }) in lease.configuration.shards.iter().enumerate() {
            let link = &lease.links[usize::from(primary.member)];
            let table_node = geometry.get_first_node(index);
            let address = geometry.locate_image(primary.extent, table_node);
            let group = link.read(address, GROUP_NODES as usize * NODE_BYTES).await.unwrap();
            let table = Table::decode(&group);
            for (node, image) in Table::list_nodes(table_node).zip(group.chunks(NODE_BYTES).skip(1))
            {
                let TableEntry { generation, state } = table.get_entry(node);
                if is_selected(state) {
                    images.push((Pointer { node, generation }, image.to_vec()));
                }
            }
        }
        lease.release().await;
        images
    })
}

/// Returns how many nodes that a recovery has removed from the tree are not erased. The eviction and the
/// readmission of a server have left images in the free extents before.
fn count_remaining_images(options: RecoveryOptions, seeded_bug: Option<SeededBug>) -> usize {
    let (mut cluster, _) = create_loaded_pool(6);
    cluster.network.options.seeded_bug = seeded_bug;
    cluster.network.kill_server(ServerId(0));
    cluster.run_for(Duration::from_secs(5));
    cluster.network.restart_server(ServerId(0));
    cluster.wait_for_recovery();
    cluster.run_for(Duration::from_secs(10));
    let old_nodes: HashSet<_> =
        list_allocated_nodes(&mut cluster).iter().map(|it| it.node).collect();
    // Without empty successors, the lost shards go to free extents of the survivors.
    (0..2).for_each(|index| cluster.network.kill_server(ServerId(index)));
    assert_eq!(run_recovery(&mut cluster, FORCE).refusal, None);
    if options.accept_loss {
        accept_loss(&mut cluster);
    }
    let mut images = read_images(&mut cluster, |state| state == NodeState::Free);
    images
        .retain(|(pointer, image)| old_nodes.contains(&pointer.node) && *image != [0; NODE_BYTES]);
    // An acceptance frees its own loss record, whose nodes have a key length of 8 after their checksum.
    images.retain(|(_, image)| !options.accept_loss || image[8..10] != 8_u16.to_le_bytes());
    images.len()
}

#[test]
fn a_lost_shard_has_no_old_image_in_a_used_extent() {
    for options in [FORCE, ACCEPT_LOSS] {
        assert_eq!(count_remaining_images(options, None), 0, "{options:?}");
        assert!(count_remaining_images(options, Some(SeededBug("keep-reset-images"))) > 0);
    }
}

#[test]
fn a_recovery_keeps_the_leaves_of_the_last_splits_of_a_crashed_worker() {
    // The last leaves and their right sibling may happen to be on the same pair of servers.
    (1..=30).for_each(check_leaves_after_crash);
}

/// Kills a worker after `batch_count` batches of inserts.
fn check_leaves_after_crash(batch_count: usize) {
    let (mut cluster, worker) = create_loaded_pool(4);
    let mut indexes = ENTRY_COUNT..;
    for _ in 0..batch_count {
        let puts = indexes.by_ref().take(50).map(|index| create_put(&create_key(index), b""));
        execute_all(&mut cluster, worker, puts);
    }
    cluster.kill_host(worker, Crash::Immediate);
    let is_discarded =
        claimed_leaves::check_discarded_key(&mut cluster, ENTRY_COUNT..indexes.start);
    assert!(!is_discarded, "a key with a copy is listed as lost after {batch_count} batches");
}
