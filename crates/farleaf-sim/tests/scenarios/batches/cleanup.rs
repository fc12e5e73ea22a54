//! The removal of envelopes: after delayed steps, cancellations and crashes.

use std::ops::Range;
use std::time::Duration;

use farleaf_fabric::{LeaseId, SeededBug};
use farleaf_memory::PlannedStop;
use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, Crash, HostId, LOCK_RECOVERY_TIME, RequiredEvent, ServerId};
use farleaf_tree::{Entries, Request, Write, WriteBatch};
use fastrand::Rng;
use futures::FutureExt;

use super::{Stage, run_batch};
use crate::raw_peer::RawPeer;
use crate::support::{create_key, create_options, create_range, get_value, load_entries};

const RESTORE_STALE_VALUE: SeededBug = SeededBug("restore-stale-value");
const REMOVAL_DELAYS_MS: Range<u64> = 1300..7000;

/// Returns a pool whose workers run no direct attempt, since they have no cache.
fn create_cluster(seed: u64, seeded_bug: Option<SeededBug>, timeout: Duration) -> Cluster {
    let mut options = create_options(Some(4), 4);
    (options.engine.cache_bytes, options.engine.timeout) = (0, timeout);
    options.network.seeded_bug = seeded_bug;
    options.network.round_trip = Duration::from_millis(1);
    Cluster::new(seed, options)
}

fn create_batch(indexes: impl IntoIterator<Item = u64>, value: &[u8]) -> WriteBatch {
    let mut batch = WriteBatch::new();
    indexes.into_iter().for_each(|index| _ = batch.put(create_key(index), value));
    batch
}

/// Delays each of the next steps of the batches of `worker` by its item of `delays_ms`.
fn delay_steps(cluster: &Cluster, worker: HostId, delays_ms: &[u64]) {
    let mut delays = Vec::from(delays_ms).into_iter().map(Duration::from_millis);
    cluster.network.get_fabric(worker).set_step_delays(move || delays.next().unwrap_or_default());
}

/// A settler aborts a batch and reads its intent. The owner withdraws that, a put is acknowledged, and the owner goes
/// on to wrap the key again before the settler writes.
fn run_delayed_removal(seeded_bug: Option<SeededBug>, delay_ms: u64) -> Cluster {
    let mut cluster = create_cluster(1, seeded_bug, Duration::from_secs(20));
    let [blocker, owner, settler, writer] = [(); 4].map(|()| cluster.connect_worker());
    load_entries(&mut cluster, writer, 0..40);
    let key = create_key(30);
    // The second step is the commit.
    delay_steps(&cluster, blocker, &[0, 3000]);
    cluster.submit(blocker, Request::Batch(create_batch([10], b"blocker")));
    cluster.run_for(Duration::from_millis(100));
    // The fourth step is the withdrawal.
    delay_steps(&cluster, owner, &[0, 0, 0, 2000, 1000, 1000, 1000, 1000, 1000, 1000]);
    let mut batch = create_batch([0, 10], b"owner");
    batch.get(&key);
    cluster.submit(owner, Request::Batch(batch));
    cluster.run_for(Duration::from_millis(100));
    // The first step is the abort.
    delay_steps(&cluster, settler, &[0, delay_ms]);
    cluster.submit(settler, Request::Write(Write::for_swap(&key, None, None)));
    cluster.run_for(Duration::from_millis(2200));
    cluster.execute(writer, create_put(&key, b"acknowledged")).unwrap();
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    assert_eq!(get_value(&mut cluster, writer, &key).unwrap()[..], *b"acknowledged", "lost put");
    cluster
}

#[test]
fn the_delayed_removal_of_a_withdrawn_intent_undoes_no_write() {
    let mut event = RequiredEvent::new("abort_noticed_after_withdrawal");
    for delay_ms in REMOVAL_DELAYS_MS.step_by(500) {
        let mut cluster = run_delayed_removal(None, delay_ms);
        event.observe_network(&cluster.network);
        cluster.finish();
    }
}

#[test]
#[should_panic = "lost put"]
fn a_removal_that_requires_only_the_id_undoes_a_write() {
    for delay_ms in REMOVAL_DELAYS_MS.step_by(500) {
        run_delayed_removal(Some(RESTORE_STALE_VALUE), delay_ms);
    }
}

/// Runs overlapping batches and puts, of which some are cancelled. One step in four waits for up to 3 s.
fn run_random_delays(seed: u64) {
    let mut cluster = create_cluster(seed, None, Duration::from_secs(20));
    let (workers, mut random) = (cluster.connect_workers(6), Rng::with_seed(seed));
    for &worker in &workers {
        let mut random = random.fork();
        let draw_delay =
            move || Duration::from_millis(random.u64(..3000) * u64::from(random.u8(..4) == 0));
        cluster.network.get_fabric(worker).set_step_delays(draw_delay);
    }
    let mut tags = vec![0; workers.len()];
    for number in 0..300u32 {
        let (index, value) = (random.usize(..workers.len()), number.to_be_bytes());
        if !cluster.is_pending(tags[index]) {
            let mut batch = create_batch([index as u64, 3 + random.u64(..2)], &value);
            batch.get(create_key(5));
            let request = match index {
                0..3 => Request::Batch(batch),
                3 => create_put(&create_key(5), &value),
                _ => Request::Write(Write::for_swap(&create_key(5), Some(b""), None)),
            };
            tags[index] = cluster.submit(workers[index], request);
        } else if random.u8(..20) == 0 {
            cluster.cancel_request(workers[index], tags[index]);
        }
        cluster.run_for(Duration::from_millis(random.u64(..200)));
    }
    cluster.finish();
}

#[test]
fn steps_that_are_delayed_for_seconds_break_no_promise() {
    (0..12).for_each(run_random_delays);
}

#[test]
fn a_cancelled_batch_leaves_no_pending_envelope() {
    let mut event = RequiredEvent::new("anchor_in_flight_awaited");
    for kind in [(16, false), (16, true), (5000, false)] {
        for verb_count in 0..=Stage::count_verbs(kind).min(60) {
            let mut stage = Stage::start(kind);
            stage.cluster.run_verbs(stage.owner, verb_count);
            stage.cluster.cancel_request(stage.owner, stage.tag);
            stage.cluster.run_for(Duration::from_millis(100));
            let started_at = stage.cluster.network.get_time();
            stage.overwrite_keys();
            let duration = stage.cluster.network.get_time() - started_at;
            assert!(duration < Duration::from_millis(500), "{duration:?} at verb {verb_count}");
            event.observe_network(&stage.cluster.network);
            stage.cluster.finish();
        }
    }
}

#[test]
fn writes_that_each_give_up_early_abort_an_overdue_batch() {
    for is_batch in [false, true] {
        let mut cluster = create_cluster(1, None, Duration::from_secs(20));
        let owner = cluster.connect_worker();
        cluster.engine_options.timeout = Duration::from_millis(300);
        let other = cluster.connect_worker();
        delay_steps(&cluster, owner, &[0, 0, 10_000]);
        cluster.submit(owner, Request::Batch(create_batch([0, 1], b"owner")));
        cluster.run_for(Duration::from_millis(100));
        let deadline = cluster.network.get_time() + LOCK_RECOVERY_TIME;
        let request = match is_batch {
            true => Request::Batch(create_batch([0], b"other")),
            false => create_put(&create_key(0), b"other"),
        };
        while cluster.execute(other, request.clone()).is_err() {
            cluster.run_for(Duration::from_millis(200));
            assert!(cluster.network.get_time() < deadline, "the key is still blocked");
        }
        cluster.finish();
    }
}

#[test]
fn the_repetition_of_a_large_batch_commits_within_2_s_of_the_crash_of_its_owner() {
    const KEY_COUNT: u64 = 400;
    let mut event = RequiredEvent::new("abandoned_keys_settled");
    let mut options = create_options(Some(8), 8);
    options.network.round_trip = Duration::from_millis(1);
    let mut cluster = Cluster::new(1, options);
    let [owner, other] = [(); 2].map(|()| cluster.connect_worker());
    load_entries(&mut cluster, other, 0..4 * KEY_COUNT);
    let batch = create_batch((0..KEY_COUNT).map(|index| 4 * index), b"new");
    let mut delays = (0..).map(|index| Duration::from_secs(u64::from(index == KEY_COUNT)));
    cluster.network.get_fabric(owner).set_step_delays(move || delays.next().unwrap());
    cluster.submit(owner, Request::Batch(batch.clone()));
    cluster.run_for(Duration::from_millis(500));
    cluster.kill_host(owner, Crash::Machine);
    let deadline = cluster.network.get_time() + LOCK_RECOVERY_TIME;
    assert!(run_batch(&mut cluster, other, &batch).unwrap().applied);
    assert!(cluster.network.get_time() < deadline, "{:?}", cluster.network.get_time() - deadline);
    event.observe_network(&cluster.network);
    cluster.finish();
}

#[test]
fn the_steps_that_settle_a_batch_do_not_count_toward_max_pending() {
    let mut cluster = create_cluster(1, None, Duration::from_secs(5));
    cluster.engine_options.max_pending = 10;
    let worker = cluster.connect_worker();
    assert!(run_batch(&mut cluster, worker, &create_batch(0..100, b"value")).unwrap().applied);
    assert_eq!(get_value(&mut cluster, worker, &create_key(0)).unwrap()[..], *b"value");
    cluster.finish();
}

/// The history shows whether a cancelled batch takes effect after it has been reported as not applied, or after a later
/// write to one of its keys.
#[test]
fn batches_that_are_cancelled_at_any_step_of_their_group_break_no_promise() {
    let mut unknown_count = 0;
    for seed in 0..20 {
        let mut options = create_options(Some(8), 4);
        options.engine.timeout = Duration::from_millis([100, 5000][seed as usize % 2]);
        options.network.round_trip = Duration::from_millis(1);
        let (mut cluster, mut random) = (Cluster::new(seed, options), Rng::with_seed(seed));
        let workers = cluster.connect_workers(2);
        load_entries(&mut cluster, workers[0], 0..100);
        for &worker in &workers {
            let mut random = random.fork();
            let draw_delay = move || Duration::from_millis(random.u64(..30).saturating_sub(20));
            cluster.network.get_fabric(worker).set_step_delays(draw_delay);
        }
        let mut requests = [(workers[0], 0); 6];
        for number in 0..600u32 {
            let (index, value) = (random.usize(..requests.len()), number.to_be_bytes());
            let (worker, tag) = requests[index];
            if !cluster.is_pending(tag) {
                let key_index = 10 * random.u64(1..10);
                let mut batch = create_batch([0, key_index], &value);
                batch.increment("z", 1).get(create_key(10 * random.u64(1..10)));
                let (worker, request) = match index {
                    0 => (workers[1], create_put(&create_key(key_index), &value)),
                    _ => (workers[usize::from(index == 1)], Request::Batch(batch)),
                };
                requests[index] = (worker, cluster.submit(worker, request));
            } else if random.u8(..8) == 0 {
                cluster.cancel_request(worker, tag);
            }
            cluster.run_for(Duration::from_millis(random.u64(..4)));
        }
        cluster.finish();
        assert!(cluster.network.get_event_count("batches_grouped") > 0);
        unknown_count += cluster.get_counts().unknown;
    }
    assert!(unknown_count > 0);
}

/// The batch stops before its commit, or after it. Its owner is the worker of the request, or another one.
#[test]
fn a_range_delete_or_a_load_that_has_met_a_batch_finishes_before_a_planned_stop() {
    for case in 0..8 {
        let mut cluster = create_cluster(case, None, Duration::from_secs(5));
        let workers = cluster.connect_workers(2);
        let (worker, owner) = (workers[0], workers[case as usize % 2]);
        load_entries(&mut cluster, worker, 0..400);
        delay_steps(&cluster, owner, [&[0, 0, 3000][..], &[0, 0, 0, 3000]][case as usize / 2 % 2]);
        let batch = cluster.submit(owner, Request::Batch(create_batch([5, 390], b"batch")));
        let deadline = cluster.network.get_time() + Duration::from_millis(200);
        cluster.wait_until(|it| !it.is_pending(batch) || it.network.get_time() > deadline);
        let mut entries = Entries::default();
        (10..400).for_each(|index| entries.push(&create_key(index), b"loaded"));
        let request = match case < 4 {
            true => Request::DeleteRange(create_range(10..400)),
            false => Request::Load(entries),
        };
        let (tag, started_at) = (cluster.submit(worker, request), cluster.network.get_time());
        cluster.run_verbs(worker, 1);
        let memory = cluster.network.get_memory(ServerId(0)).unwrap().clone();
        let mut stop = PlannedStop::new(started_at);
        while !stop.poll_completion(&memory, cluster.network.get_time()) {
            cluster.run_for(Duration::from_millis(1));
        }
        let image = cluster.network.stop_server(ServerId(0));
        assert!(!cluster.is_pending(tag), "case {case}: the stop has not waited for the request");
        assert_eq!(cluster.wait_for_completion(tag).result.err(), None, "case {case}");
        let met_counts = [
            cluster.network.get_event_count("range_delete_met_batch"),
            cluster.network.get_event_count("load_met_batch"),
        ];
        assert!(met_counts[case as usize / 4] > 0, "case {case}");
        cluster.network.resume_server(ServerId(0), image.as_ref());
        cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
        assert_eq!(cluster.take_completions().find_map(|it| it.result.err()), None);
        cluster.wait_for_recovery();
        cluster.finish();
    }
}

/// A batch that fails while it waits for a key drops its `check_live`, and with it a listing that others share.
#[test]
fn a_dropped_listing_of_the_leases_blocks_no_later_one() {
    let mut cluster = create_cluster(1, None, Duration::from_secs(5));
    let addresses = cluster.engine_options.memory_servers.clone();
    let check_leases = async |RawPeer { session, .. }: &RawPeer| {
        let (fabric, timeout) = (&session.fabric, Duration::from_secs(1));
        fabric.sleep(timeout).await;
        let check_lease = || Box::pin(session.directory.check_live(LeaseId(1)));
        let (mut dropped, mut waiting) = (check_lease(), check_lease());
        assert!((&mut dropped).now_or_never().is_none());
        assert!((&mut waiting).now_or_never().is_none());
        drop(dropped);
        let waiting_result = fabric.run_with_timeout(timeout, waiting).await;
        [waiting_result, fabric.run_with_timeout(timeout, check_lease()).await]
    };
    let results =
        cluster.run_task(async move |it| RawPeer::run_program(it, addresses, check_leases).await);
    assert_eq!(results, [Some(false); 2]);
}
