//! The workers that wait after a power loss share the roll-forward of the interrupted commits.

use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_pool::layout::NODE_BYTES;
use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{Cluster, Crash, Cut, DiskOptions, ServerId};
use farleaf_tree::Response;

use crate::support::{create_key, create_options, cycle_power, execute_all, load_entries};

const WORKER_COUNT: usize = 8;
const ROUND_TRIP: Duration = Duration::from_millis(6);
/// With 1,400 commits, the proportions are those of 70,000 commits and 150 MB/s.
const HOST_BYTES_PER_SECOND: u64 = 3_000_000;

/// Returns a pool without workers, whose servers have lost power during puts to the first key of each of `leaf_count` leaves.
fn interrupt_commits(seed: u64, leaf_count: u64, seeded_bug: Option<SeededBug>) -> Cluster {
    let mut options = create_options(Some(4), 64);
    (options.network.batches_frames, options.network.memory.scratch_slot_bytes) = (true, 2 << 20);
    options.network.disk = Some(DiskOptions { sync_time: ROUND_TRIP / 3, log_bytes: 64 << 20 });
    options.network.seeded_bug = seeded_bug;
    let mut cluster = Cluster::new(seed, options);
    let writers = cluster.connect_workers(WORKER_COUNT);
    load_entries(&mut cluster, writers[0], 0..leaf_count * 4);
    writers.iter().for_each(|&writer| _ = cluster.scan_all(writer));
    cluster.network.options.round_trip = ROUND_TRIP;
    for (index, &writer) in (0..leaf_count).zip(writers.iter().cycle()) {
        cluster.submit(writer, create_put(&create_key(index * 4), b"new"));
    }
    cluster.run_for(4 * ROUND_TRIP);
    writers.iter().for_each(|&writer| cluster.kill_host(writer, Crash::Machine));
    cluster.get_servers().into_iter().for_each(|server| cycle_power(&mut cluster, server));
    cluster
}

/// Returns the time to the first session, divided by the time that all copied nodes take on the link of one worker.
/// The workers start 50 ms apart.
fn measure_roll_forward(seeded_bug: Option<SeededBug>) -> f64 {
    let mut cluster = interrupt_commits(1, 3000, seeded_bug);
    let started_at = cluster.network.get_time();
    let workers = [(); WORKER_COUNT].map(|()| {
        let worker = cluster.start_worker();
        cluster.network.set_host_rate(worker, Some(HOST_BYTES_PER_SECOND));
        cluster.run_for(Duration::from_millis(50));
        worker
    });
    cluster.wait_until(|it| workers.iter().any(|&worker| it.get_lease(worker).is_some()));
    let duration = cluster.network.get_time() - started_at;
    let commit_count = cluster.network.get_event_count("commit_rolled_forward");
    assert!(commit_count > 1000, "only {commit_count} commits were interrupted");
    println!("{commit_count} commits took {duration:?} with {seeded_bug:?}");
    cluster.finish();
    duration.as_secs_f64() * HOST_BYTES_PER_SECOND as f64
        / (commit_count * NODE_BYTES as u64) as f64
}

/// journal/lost-log-suffixes.md
#[test]
fn the_waiting_workers_share_the_roll_forward() {
    let ratio = measure_roll_forward(None);
    assert!(ratio < 1.0, "{ratio}");
    let ratio = measure_roll_forward(Some(SeededBug("roll-forward-by-one-lease")));
    assert!(ratio > 2.0, "{ratio}");
}

/// One of two workers dies while its copies to one server are delayed, and they arrive after the other has overwritten
/// each key. Returns whether a lookup then misses that write.
fn has_lost_write_after_late_copy(seed: u64, seeded_bug: Option<SeededBug>) -> bool {
    const LEAF_COUNT: u64 = 200;
    let mut cluster = interrupt_commits(seed, LEAF_COUNT, seeded_bug);
    let [victim, successor] = [(); 2].map(|()| cluster.start_worker());
    let has_started_copy = |it: &Cluster| {
        it.network.get_fabric(victim).get_event_counts().contains_key("commit_rolled_forward")
    };
    cluster.wait_until(|it| has_started_copy(it) || it.get_lease(victim).is_some());
    // The images arrive, and their writes leave.
    cluster.run_for(ROUND_TRIP * 5 / 4);
    let cut = Cut { host: Some(victim), server: Some(ServerId(1)), direction: None };
    cluster.network.add_cut(cut);
    cluster.kill_host(victim, Crash::Process);
    let keys = || (0..LEAF_COUNT).map(|index| create_key(index * 4));
    execute_all(&mut cluster, successor, keys().map(|key| create_put(&key, b"latest")));
    cluster.network.heal_cut(cut);
    cluster.run_for(4 * ROUND_TRIP);
    let expected = Ok(Response::Value(Some(b"latest"[..].into())));
    let tags: Vec<_> = keys().map(|key| cluster.submit(successor, create_get(&key))).collect();
    tags.into_iter().any(|tag| cluster.wait_for_completion(tag).result != expected)
}

#[test]
fn a_late_copy_of_a_failed_worker_overwrites_no_commit() {
    let list_failures = |seeded_bug| {
        Vec::from_iter((0..12).filter(|&seed| has_lost_write_after_late_copy(seed, seeded_bug)))
    };
    assert_eq!(list_failures(None), [0_u64; 0]);
    assert_ne!(list_failures(Some(SeededBug("take-part-without-fencing"))), [0_u64; 0]);
}
