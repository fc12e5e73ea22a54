//! Rolling restarts under writes.

use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_memory::PlannedStop;
use farleaf_sim::{
    AtomicShape, Cluster, ClusterOptions, DiskOptions, KeyOrder, Load, OutcomeCounts, ServerId,
};
use farleaf_tree::{Error, Request, WriteBatch};

/// Restarts each server after 3 s, and writes to every shard while it is down. The next one stops after `interval`, or
/// else once the last one is ready. Returns the errors.
fn restart_servers(server_count: usize, interval: Option<Duration>) -> Vec<Error> {
    let mut options = ClusterOptions { server_count, ..ClusterOptions::default() };
    options.engine.timeout = Duration::from_millis(1500);
    (options.engine.max_node_entries, options.engine.opens_all_shards) = (Some(4), true);
    let mut cluster = Cluster::new(1, options);
    let (worker, mut load) =
        (cluster.connect_worker(), Load::from_inserts(KeyOrder::Random(400), 1, 64));
    load.run_requests(&mut cluster, 800);
    for server in cluster.get_servers() {
        load.run_planned_stop(&mut cluster, server);
        let image = cluster.network.stop_server(server);
        cluster.run_for(Duration::from_millis(100));
        load.budget = 64;
        load.run_for(&mut cluster, Duration::from_millis(2900));
        assert_eq!(cluster.get_pending_count(Some(worker)), 0);
        cluster.network.resume_server(server, image.as_ref());
        match interval {
            Some(interval) => cluster.run_for(interval),
            None => cluster.wait_until(|it| it.network.get_memory(server).unwrap().is_ready()),
        }
    }
    cluster.wait_for_recovery();
    cluster.finish();
    load.completions.into_iter().filter_map(|completion| completion.result.err()).collect()
}

#[test]
fn a_rolling_restart_that_waits_for_readiness_fails_no_write() {
    assert_eq!(restart_servers(3, None), []);
}

#[test]
fn a_rolling_restart_that_leaves_time_for_the_copies_fails_no_write() {
    assert_eq!(restart_servers(3, Some(Duration::from_secs(1))), []);
}

#[test]
fn a_rolling_restart_that_ignores_readiness_fails_no_write() {
    for server_count in 3..6 {
        assert_eq!(restart_servers(server_count, Some(Duration::ZERO)), []);
    }
}

/// Restarts every memory server and then every worker in turn, under inserts, increments and batches.
fn restart_under_load(seed: u64, seeded_bug: Option<SeededBug>) -> OutcomeCounts {
    let mut options = ClusterOptions { server_count: 4, ..ClusterOptions::default() };
    let disk = DiskOptions { sync_time: Duration::from_micros(300), log_bytes: 4 << 20 };
    options.network.disk = seed.is_multiple_of(2).then_some(disk);
    options.network.memory.scratch_slot_count = 256;
    (options.network.round_trip, options.network.seeded_bug) =
        (Duration::from_millis(2), seeded_bug);
    let mut cluster = Cluster::new(seed, options);
    let workers = cluster.connect_workers(4);
    let mut load = Load::from_inserts(KeyOrder::Ascending, 2, 2);
    load.workload.atomic_shape = AtomicShape {
        counter_percent: 10,
        counter_count: 8,
        account_count: 4,
        batch_percent: 5,
        ..Default::default()
    };
    load.budget = usize::MAX;
    let interval = Duration::from_millis(200);
    for server in cluster.get_servers() {
        load.run_for(&mut cluster, interval);
        load.run_planned_stop(&mut cluster, server);
        let image = cluster.network.stop_server(server);
        load.run_for(&mut cluster, interval * (seed % 3) as u32);
        cluster.network.resume_server(server, image.as_ref());
        let is_ready = |it: &Cluster| it.network.get_memory(server).unwrap().is_ready();
        assert!(load.run_until(&mut cluster, Duration::from_secs(20), is_ready));
    }
    for worker in workers {
        cluster.close_worker(worker);
        cluster.start_worker();
        load.run_for(&mut cluster, interval);
    }
    load.run_requests(&mut cluster, 0);
    let failure_count = cluster.network.get_event_count("session_failed");
    assert!(seeded_bug.is_some() || failure_count == 0, "seed {seed}: {failure_count} sessions");
    cluster.finish();
    cluster.get_counts()
}

#[test]
fn a_rolling_restart_under_load_fails_no_request() {
    for seed in 0..12 {
        let counts = restart_under_load(seed, None);
        assert_eq!((counts.unknown, counts.not_applied), (0, 0), "seed {seed}");
    }
    assert!(restart_under_load(1, Some(SeededBug("accept-stop-without-drain"))).unknown > 0);
}

/// Restarts every memory server under batches that take three times `step_delay`, with a timeout of 1.5 s. Returns
/// their errors.
fn restart_under_slow_batches(step_delay: Duration) -> Vec<Error> {
    let mut options = ClusterOptions { server_count: 4, ..ClusterOptions::default() };
    // Without a cache, no attempt is direct.
    (options.engine.timeout, options.engine.cache_bytes) = (Duration::from_millis(1500), 0);
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    cluster.network.get_fabric(worker).set_step_delays(move || step_delay);
    let mut batch_count = 0_u16;
    let mut run_batches_until =
        |cluster: &mut Cluster, is_done: &mut dyn FnMut(&Cluster) -> bool| {
            while !is_done(cluster) {
                let ([high, low], mut batch) = (batch_count.to_be_bytes(), WriteBatch::new());
                batch.put([high, low, 0], "value").put([high, low, 1], "value");
                cluster.submit(worker, Request::Batch(batch));
                cluster.run_for(Duration::from_millis(20));
                batch_count += 1;
            }
        };
    for server in cluster.get_servers() {
        let memory = cluster.network.get_memory(server).cloned().unwrap();
        let mut stop = PlannedStop::new(cluster.network.get_time());
        run_batches_until(&mut cluster, &mut |it| {
            stop.poll_completion(&memory, it.network.get_time())
        });
        let image = cluster.network.stop_server(server);
        let return_time = cluster.network.get_time() + Duration::from_secs(1);
        run_batches_until(&mut cluster, &mut |it| it.network.get_time() >= return_time);
        cluster.network.resume_server(server, image.as_ref());
        run_batches_until(&mut cluster, &mut |it| {
            it.network.get_memory(server).unwrap().is_ready()
        });
        cluster.wait_until(|it| it.get_pending_count(None) == 0);
    }
    let errors = Vec::from_iter(cluster.take_completions().filter_map(|it| it.result.err()));
    cluster.finish();
    errors
}

/// Each change of the epoch ends the attempts of the batches, and a restart takes four changes. An attempt here takes
/// longer than the least time between two of them.
#[test]
fn a_rolling_restart_fails_no_batch_that_takes_a_third_of_its_timeout() {
    assert_eq!(restart_under_slow_batches(Duration::from_millis(160)), []);
}

#[test]
#[should_panic = "known issue: a planned change ends the attempts of batches"]
fn a_rolling_restart_fails_no_batch_that_takes_half_of_its_timeout() {
    let errors = restart_under_slow_batches(Duration::from_millis(250));
    assert_eq!(errors.len(), 0, "known issue: a planned change ends the attempts of batches");
}

/// Restarts 12 servers in turn, each once the previous one is ready, and empty unless `keeps_data`. Returns the
/// fewest and the most primaries that a member has had at those times, as percentages of an even share.
fn measure_primary_skew(keeps_data: bool, seeded_bug: Option<SeededBug>) -> [u64; 2] {
    let mut options = ClusterOptions { server_count: 12, ..ClusterOptions::default() };
    (options.network.memory.capacity_bytes, options.network.seeded_bug) = (32 << 20, seeded_bug);
    // A round of moves then takes longer than the report of readiness.
    options.network.round_trip = Duration::from_millis(10);
    let mut cluster = Cluster::new(1, options);
    cluster.connect_worker();
    let restart_server = |server| {
        let image = cluster.network.stop_server(server).filter(|_| keeps_data);
        cluster.run_for(Duration::from_millis(300));
        cluster.network.resume_server(server, image.as_ref());
        cluster.wait_until(|it| it.network.get_memory(server).unwrap().is_ready());
        let status = cluster.get_status().unwrap();
        let members = status.memory_servers.into_iter();
        members.map(move |member| member.primary_shards * 12 * 100 / status.shards)
    };
    let percentages: Vec<_> = (0..12).map(ServerId).flat_map(restart_server).collect();
    [percentages.iter().min(), percentages.iter().max()].map(|it| *it.unwrap())
}

#[test]
fn a_rolling_restart_that_waits_for_readiness_keeps_the_primaries_spread() {
    for keeps_data in [true, false] {
        let [min_percent, max_percent] = measure_primary_skew(keeps_data, None);
        assert!(min_percent >= 70 && max_percent <= 150, "{min_percent} to {max_percent}");
    }
    assert_eq!(measure_primary_skew(false, Some(SeededBug("ready-without-primaries")))[0], 0);
}
