//! A rolling restart under writes, in which each server is down for 3 s.

use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, ClusterOptions, ServerId};
use farleaf_tree::Error;

/// Restarts each of three servers, and writes once while it is down. The next one stops after `interval`, or
/// else once the last one is ready. Returns the errors.
fn restart_servers(interval: Option<Duration>) -> Vec<Error> {
    let mut options = ClusterOptions::default();
    options.engine.timeout = Duration::from_millis(1500);
    let mut cluster = Cluster::new(1, options);
    let (worker, mut errors) = (cluster.connect_worker(), Vec::new());
    for server in cluster.get_servers() {
        let image = cluster.network.stop_server(server);
        cluster.run_for(Duration::from_millis(100));
        let tag = cluster.submit(worker, create_put(b"key", server.get_address().as_bytes()));
        cluster.run_for(Duration::from_millis(2900));
        errors.extend(cluster.wait_for_completion(tag).result.err());
        cluster.network.resume_server(server, image.as_ref());
        match interval {
            Some(interval) => cluster.run_for(interval),
            None => cluster.wait_until(|it| it.network.get_memory(server).unwrap().is_ready()),
        }
    }
    cluster.wait_for_recovery();
    cluster.finish();
    errors
}

#[test]
fn a_rolling_restart_that_waits_for_readiness_fails_no_write() {
    assert_eq!(restart_servers(None), []);
}

#[test]
fn a_rolling_restart_that_leaves_time_for_the_copies_fails_no_write() {
    assert_eq!(restart_servers(Some(Duration::from_secs(1))), []);
}

#[test]
#[should_panic(expected = "known issue: a rolling restart that ignores readiness fails writes")]
fn a_rolling_restart_that_ignores_readiness_fails_no_write() {
    let errors = restart_servers(Some(Duration::ZERO));
    assert!(errors.iter().all(|it| matches!(it, Error::NotApplied(_))), "{errors:?}");
    assert!(
        errors.is_empty(),
        "known issue: a rolling restart that ignores readiness fails writes"
    );
}

/// Restarts 12 servers in turn, each once the previous one is ready. Returns the most primaries that a member has
/// had at those times, as a percentage of an even share.
fn measure_primary_skew(seeded_bug: Option<SeededBug>) -> u64 {
    let mut options = ClusterOptions { server_count: 12, ..ClusterOptions::default() };
    (options.network.memory.capacity_bytes, options.network.seeded_bug) = (32 << 20, seeded_bug);
    let mut cluster = Cluster::new(1, options);
    cluster.connect_worker();
    let restart_server = |server| {
        let image = cluster.network.stop_server(server);
        cluster.run_for(Duration::from_millis(300));
        cluster.network.resume_server(server, image.as_ref());
        cluster.wait_until(|it| it.network.get_memory(server).unwrap().is_ready());
        let status = cluster.get_status().unwrap();
        let counts = status.memory_servers.iter().map(|member| member.primary_shards);
        counts.max().unwrap() * 12 * 100 / status.shards
    };
    (0..12).map(ServerId).map(restart_server).max().unwrap()
}

#[test]
fn a_rolling_restart_that_waits_for_readiness_keeps_the_primaries_spread() {
    let skew_percent = measure_primary_skew(None);
    assert!(skew_percent <= 150, "{skew_percent}");
    assert!(measure_primary_skew(Some(SeededBug("ready-without-primaries"))) > 150);
}
