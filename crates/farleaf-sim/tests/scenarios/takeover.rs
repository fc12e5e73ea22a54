//! What other workers do, in virtual time, when the lease of a paused holder expires.

use std::collections::BTreeMap;
use std::time::Duration;

use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{Cluster, Crash, HostId, RequiredEvent};
use fastrand::Rng;

use crate::support::{SCATTERED_LEAVES, create_options, create_value};

const STEP: Duration = Duration::from_millis(1);

/// Submits writes at four tails to `workers` for `duration`, and returns the longest latency. One in
/// a hundred has a large value, and so needs the lock of its leaf.
fn run_writes(
    cluster: &mut Cluster,
    workers: &[HostId],
    duration: Duration,
    random: &mut Rng,
) -> Duration {
    let end = cluster.network.get_time() + duration;
    let (mut start_times, mut longest) = (BTreeMap::new(), Duration::ZERO);
    while cluster.network.get_time() < end || !start_times.is_empty() {
        let now = cluster.network.get_time();
        for index in (now.0..now.0 + 4).filter(|_| now < end) {
            let key = [&[random.u8(..4)][..], &index.to_be_bytes()].concat();
            let request = match random.u64(..1000) {
                ..10 => create_put(&key, &[7; 2000]),
                _ => create_put(&key, &create_value(index)),
            };
            start_times
                .insert(cluster.submit(workers[random.usize(..workers.len())], request), now);
        }
        cluster.run_for(STEP);
        for completion in cluster.take_completions() {
            longest = longest.max(now + STEP - start_times.remove(&completion.tag).unwrap());
        }
    }
    longest
}

#[test]
fn writes_resume_within_200_ms_of_the_end_of_a_paused_holder() {
    for seed in 0..8 {
        let mut options = create_options(None, 32);
        options.server_count = 5;
        options.network.jitter_percent = 50;
        options.network.batches_frames = true;
        options.network.memory.scratch_slot_bytes = 2 << 20;
        let bound = options.network.memory.lease_timeout + Duration::from_millis(200);
        let (mut cluster, mut random) = (Cluster::new(seed, options), Rng::with_seed(seed));
        let mut workers = cluster.connect_workers(8);
        run_writes(&mut cluster, &workers, Duration::from_millis(300), &mut random);
        let holder = cluster.find_busiest_holder();
        workers.retain(|&worker| worker != holder);
        cluster.network.set_host_paused(holder, true);
        let latency = run_writes(&mut cluster, &workers, Duration::from_millis(1500), &mut random);
        assert!(latency < bound, "seed {seed}: {latency:?}");
        cluster.network.set_host_paused(holder, false);
        cluster.finish();
    }
}

#[test]
fn a_read_that_has_stopped_waiting_for_its_holder_is_not_retried() {
    let mut options = create_options(Some(4), 32);
    options.network.seeded_bug = Some(SCATTERED_LEAVES);
    options.network.memory.scratch_slot_bytes = 2 << 20;
    let mut cluster = Cluster::new(1, options);
    let [reader, holder] = cluster.connect_workers(2)[..] else { unreachable!() };
    let inserts = (0..1000_u64).map(|index| create_put(&index.to_be_bytes(), b""));
    inserts.for_each(|request| _ = cluster.submit(holder, request));
    // The first commit links a long chain of leaves, which stay locked until they are posted.
    cluster.wait_until(|cluster| cluster.get_counts().acknowledged > 0);
    cluster.network.set_host_paused(holder, true);
    assert!(cluster.execute(reader, create_get(&[0])).is_ok());
    cluster.run_for(Duration::from_secs(2));
    let timeout_count = cluster.network.get_event_count("holder_read_timed_out");
    RequiredEvent::new("holder_read_timed_out").observe_network(&cluster.network);
    RequiredEvent::new("abandoned_read_dropped").observe_network(&cluster.network);
    assert_eq!(cluster.network.get_event_count("abandoned_read_dropped"), timeout_count);
    cluster.network.set_host_paused(holder, false);
    cluster.finish();
}

#[test]
fn the_idle_locks_of_a_crashed_holder_are_freed_without_copies_of_their_nodes() {
    let mut cluster = Cluster::new(1, create_options(Some(4), 32));
    let workers = cluster.connect_workers(3);
    for time in 0..400_u64 {
        for (index, &worker) in (0..).zip(&workers) {
            let key = [&time.to_be_bytes()[..], &[index]].concat();
            cluster.submit(worker, create_put(&key, b""));
        }
        cluster.run_for(STEP);
    }
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    let holder = cluster.find_busiest_holder();
    let lease = cluster.get_lease(holder).unwrap();
    let count_locks = |cluster: &Cluster| {
        cluster.network.list_lock_words().iter().filter(|it| it.holder == lease).count() as u64
    };
    let count_bytes = |cluster: &Cluster| -> u64 {
        let others = workers.iter().filter(|&&worker| worker != holder);
        others.map(|&it| cluster.network.get_fabric(it).get_traffic().sent_bytes).sum()
    };
    let (lock_count, initial_bytes) = (count_locks(&cluster), count_bytes(&cluster));
    assert!(lock_count > 100, "lock_count is {lock_count}");

    cluster.kill_host(holder, Crash::Immediate);
    cluster.wait_until(|cluster| count_locks(cluster) == 0);

    let bytes_per_lock = (count_bytes(&cluster) - initial_bytes) / lock_count;
    assert!(bytes_per_lock < 1024, "bytes_per_lock is {bytes_per_lock}");
    cluster.finish();
}
