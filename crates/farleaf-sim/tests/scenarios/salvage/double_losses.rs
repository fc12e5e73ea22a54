//! Members stop or crash at random moments of splits, merges and range deletes, and then one more crashes.
//!
//! A seed with two crashes runs once for each choice of the last victim, with the same history. The leaf of an entry
//! has its last copy on at most one of them, so no acknowledged entry may vanish in two runs.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_membership::{MemberState, Recovery};
use farleaf_sim::{Cluster, Crash, Cut, Direction, HostId, Image, RequiredEvent, ServerId};
use farleaf_tree::{Bytes, KeyRange, RecoveryOptions};
use fastrand::Rng;

use super::model::Model;
use super::{FORCE, accept_loss, read_around, run_exporting_recovery, start_exporting_recovery};
use crate::support::*;

const BLOCK_COUNT: u64 = 24;
/// The keys of one block are written together.
const BLOCK_KEYS: u64 = 40;
const LARGE_VALUE_BYTES: usize = 5000;
/// Writes to a shard without a backup never reach the awaited commit or rollback.
const MAX_STEP_TIME: Duration = Duration::from_millis(20);

/// The time from one loss to the next.
#[derive(Clone, Copy, PartialEq)]
enum Interval {
    /// No eviction can finish.
    None,
    Random,
    /// Each eviction finishes, and the last ones leave shards without a backup.
    Long,
}

struct Run {
    cluster: Cluster,
    model: Model,
    workers: Vec<HostId>,
    random: Rng,
    write_count: u64,
}

impl Run {
    fn start(seed: u64, seeded_bug: Option<SeededBug>) -> Self {
        let mut random = Rng::with_seed(xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes()));
        let mut options =
            create_options(Some(random.usize(4..9)), random.choice([10, 40]).unwrap());
        options.server_count = random.usize(4..7);
        (options.network.jitter_percent, options.network.seeded_bug) = (100, seeded_bug);
        let mut cluster = Cluster::new(seed, options);
        let workers = cluster.connect_workers(3);
        let mut model = Model::default();
        model.values.extend((0..BLOCK_COUNT * BLOCK_KEYS).map(|it| (create_key(it), vec![None])));
        let mut run = Self { cluster, model, workers, random, write_count: 0 };
        for _ in 0..2 {
            run.submit_writes();
            run.cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
        }
        run
    }

    /// Fills, thins out or deletes each block that has no pending write.
    fn submit_writes(&mut self) {
        let Self { cluster, model, workers, random, write_count } = self;
        model.collect_results(cluster);
        for block in 0..BLOCK_COUNT {
            let (indexes, action) = (block * BLOCK_KEYS..(block + 1) * BLOCK_KEYS, random.u8(..6));
            let (range, worker) =
                (create_range(indexes.clone()), *random.choice(&*workers).unwrap());
            if model.has_pending_write(&range) || action == 5 {
                continue;
            } else if action == 4 {
                model.submit_range_delete(cluster, worker, range);
                continue;
            }
            for index in indexes {
                *write_count += 1;
                let length = if index % 37 == 0 { LARGE_VALUE_BYTES } else { 8 };
                let value = write_count.to_le_bytes().repeat(length / 8);
                if random.u8(..5) > 0 {
                    model.submit_write(
                        cluster,
                        worker,
                        create_key(index),
                        (action < 3).then_some(value),
                    );
                }
            }
        }
    }

    /// Runs new writes until a random one of their commits. It may kill that worker, and go on to the first rollback.
    fn run_writes(&mut self) {
        self.submit_writes();
        let index = self.random.usize(..self.workers.len());
        let worker = self.workers[index];
        let commit_count = self.cluster.get_statistics(worker).commits + self.random.u64(..40);
        _ = self
            .cluster
            .run_until(MAX_STEP_TIME, |it| it.get_statistics(worker).commits > commit_count);
        if self.random.bool() {
            self.cluster.kill_host(self.workers.swap_remove(index), Crash::Immediate);
            // These take the locks of the victim over.
            self.submit_writes();
            self.workers.push(self.cluster.start_worker());
            let count_rollbacks = |it: &Cluster| it.network.get_event_count("lock_rolled_back");
            let initial_count = count_rollbacks(&self.cluster);
            _ = self.cluster.run_until(MAX_STEP_TIME, |it| count_rollbacks(it) > initial_count);
        }
        self.cluster.run_for(Duration::from_micros(self.random.u64(..1000) >> self.random.u8(..8)));
    }

    /// Stops `server` under writes, and runs further writes during `interval`.
    fn stop_member(&mut self, server: ServerId, interval: Interval) -> Option<Image> {
        self.run_writes();
        let direction = self.random.choice([Direction::Requests, Direction::Replies]);
        let cut = Cut { host: None, server: Some(server), direction };
        self.cluster.network.add_cut(cut);
        self.cluster.run_for(Duration::from_micros(self.random.u64(..300)));
        let image = self.cluster.network.stop_server(server);
        self.cluster.network.heal_cut(cut);
        for _ in 0..if interval == Interval::None { 0 } else { self.random.u8(1..3) } {
            let shift = if interval == Interval::Long { 0 } else { self.random.u8(..10) };
            self.cluster.run_for(Duration::from_millis(self.random.u64(1500..3000) >> shift));
            self.run_writes();
        }
        image
    }
}

/// Runs recoveries until one finishes. Returns the lost ranges, and the entries that any of them has exported.
fn recover_with_interruptions(cluster: &mut Cluster, random: &mut Rng) -> (Vec<KeyRange>, Exports) {
    let exports = Exports::default();
    let members = cluster.get_status().map_or(Vec::new(), |status| status.memory_servers);
    if members.iter().filter(|member| member.state == MemberState::Up).count() <= 2 {
        // A single survivor needs more than `force`, and a pending eviction can remove the second.
        let addresses = cluster.engine_options.memory_servers.clone();
        let acquire =
            async move |it| Recovery::new(&it, &addresses, true, true).acquire_pool().await;
        cluster.run_task(acquire).unwrap();
    }
    for _ in 0..random.usize(..3) {
        let host = start_exporting_recovery(cluster, FORCE, random.u64(..4000), &exports);
        cluster.kill_host(host, Crash::Immediate);
    }
    let mut report = run_exporting_recovery(cluster, RecoveryOptions::default(), &exports);
    if report.refusal.is_some() {
        report = run_exporting_recovery(cluster, FORCE, &exports);
    }
    assert_eq!(report.refusal, None);
    (report.lost_ranges, exports)
}

/// Compares every key after the recovery. Returns the keys with an acknowledged small value that is then neither
/// in the pool nor in an export. `victim_index` selects the last victim, if there are enough.
fn list_vanished_keys(
    seed: u64,
    victim_index: usize,
    seeded_bug: Option<SeededBug>,
    observe: &mut impl FnMut(&Cluster),
) -> Option<BTreeSet<Bytes>> {
    let is_double_loss = seed.is_multiple_of(2);
    let interval = [Interval::None, Interval::Random, Interval::Long][seed as usize % 3];
    (is_double_loss || victim_index == 0).then_some(())?;
    let mut run = Run::start(seed, seeded_bug);
    let mut servers = run.cluster.get_servers();
    run.random.shuffle(&mut servers);
    let stop_count = match interval {
        Interval::None => 1,
        Interval::Random => run.random.usize(1..servers.len() - 1),
        Interval::Long => run.random.usize(2..servers.len() - 1),
    };
    let (stopped, others) = servers.split_at(stop_count);
    let victim = *others.get(victim_index)?;
    let mut images: Vec<_> =
        stopped.iter().map(|&server| run.stop_member(server, interval)).collect();
    if is_double_loss {
        images[run.random.usize(..stopped.len())] = None;
    }
    let Run { mut cluster, mut model, workers, mut random, .. } = run;
    model.collect_results(&mut cluster);
    workers.into_iter().for_each(|worker| cluster.kill_host(worker, Crash::Immediate));
    cluster.network.restart_server(victim);
    stopped
        .iter()
        .zip(&images)
        .for_each(|(&it, image)| cluster.network.resume_server(it, image.as_ref()));

    let (lost_ranges, exports) = recover_with_interruptions(&mut cluster, &mut random);
    assert!(is_double_loss || lost_ranges.is_empty(), "one crash has lost {lost_ranges:?}");
    let reader = cluster.connect_worker();
    // Without lost shards nothing is rebuilt, and the unresolved leaves wait for the readmissions.
    if lost_ranges.is_empty() {
        cluster.wait_for_recovery();
    }
    let served = read_around(&mut cluster, reader, &lost_ranges);
    accept_loss(&mut cluster);
    let entries = cluster.scan_all(reader);
    let entries = BTreeMap::from_iter(entries.iter());
    assert!(entries.keys().all(|&key| model.values.contains_key(key)), "a key was never written");
    let mut vanished_keys = BTreeSet::new();
    for (key, allowed) in &model.values {
        let is_lost = lost_ranges.iter().any(|it| (it.start.clone(), it.end.clone()).contains(key));
        let value = entries.get(&key[..]).map(|value| value.to_vec());
        assert!(is_lost || served.get(key) == value.as_ref(), "the acceptance has changed {key:?}");
        if !allowed.contains(&value) {
            assert!(is_lost && value.is_none(), "{key:?} has {value:?}, and is_lost is {is_lost}");
            let is_large = |it: &Vec<u8>| it.len() == LARGE_VALUE_BYTES;
            let is_exported = |it: &Vec<u8>| exports.contains_entry(key, it);
            if !allowed.iter().flatten().any(|it| is_large(it) || is_exported(it)) {
                vanished_keys.insert(key.clone());
            }
        }
    }
    for (key, value) in exports.list_entries() {
        assert!(model.values.contains_key(&key) && value == value[..8].repeat(value.len() / 8));
        assert!([8, LARGE_VALUE_BYTES].contains(&value.len()) && !served.contains_key(&key));
    }
    let report = cluster.check_pool();
    assert!(report.ok, "{report:?}");
    observe(&cluster);
    Some(vanished_keys)
}

fn check_seed(seed: u64, seeded_bug: Option<SeededBug>, mut observe: impl FnMut(&Cluster)) {
    let mut all_keys = BTreeSet::new();
    for key in
        (0..).map_while(|it| list_vanished_keys(seed, it, seeded_bug, &mut observe)).flatten()
    {
        assert!(all_keys.insert(key.clone()), "{key:?} has vanished although it had a copy");
    }
}

/// `FARLEAF_LOSS_SEEDS=FIRST..END` selects other seeds.
#[test]
fn random_double_losses_change_no_other_key_and_drop_no_entry_with_a_copy() {
    let seeds = std::env::var("FARLEAF_LOSS_SEEDS").unwrap_or("0..60".into());
    let (first, end) = seeds.split_once("..").expect("FARLEAF_LOSS_SEEDS is FIRST..END");
    let mut event = RequiredEvent::new("lock_replaced_by_mark");
    let has_failed = |&seed: &u64| {
        let observe = |it: &Cluster| event.observe_network(&it.network);
        catch_unwind(AssertUnwindSafe(|| check_seed(seed, None, observe))).is_err()
    };
    let failed_seeds =
        Vec::from_iter((first.parse().unwrap()..end.parse().unwrap()).filter(has_failed));
    assert_eq!(failed_seeds, [0; 0]);
}

#[test]
fn random_double_losses_catch_each_seeded_bug() {
    // These remainders select two crashes at once, and long intervals with one crash.
    for (bug, remainder) in
        [(SeededBug("salvage-without-export"), 0), (SeededBug("use-unresolved-node"), 5)]
    {
        let is_caught = |seed| catch_unwind(|| check_seed(seed, Some(bug), |_| ())).is_err();
        assert!((remainder..3000).step_by(6).any(is_caught), "no seed catches {bug:?}");
    }
}
