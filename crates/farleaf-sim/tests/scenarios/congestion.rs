//! Workers that offer more than the links of the memory servers can carry.

use std::time::Duration;

use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{Cluster, ClusterOptions, LinkSpeed, ParcelLoad, ParcelShape};
use fastrand::Rng;

use crate::support::{create_key, create_options, create_value, load_entries};

const SECOND: Duration = Duration::from_secs(1);

fn create_distant_options(max_node_entries: Option<usize>) -> ClusterOptions {
    let mut options = create_options(max_node_entries, 64);
    options.network.round_trip = Duration::from_millis(3);
    options.network.jitter_percent = 30;
    options.network.batches_frames = true;
    options.network.memory.scratch_slot_bytes = 2 << 20;
    options
}

fn limit_links(cluster: &mut Cluster, bytes_per_second: u64) {
    let message_time = Duration::from_micros(50);
    cluster.network.options.server_link = Some(LinkSpeed { message_time, bytes_per_second });
}

#[test]
fn an_overload_of_the_links_levels_off_and_ends_no_session() {
    const USUAL_RATE: f64 = 25_000.0;
    let mut options = create_distant_options(None);
    options.engine.preload_cache = true;
    let mut cluster = Cluster::new(1, options);
    let shape = ParcelShape {
        worker_count: 24,
        depot_count: 16,
        // Each depot then has a parent of its own.
        initial_count: 1_000_000,
        max_outstanding: 4096,
    };
    let load = ParcelLoad::start(&mut cluster, shape);
    load.run_for(&mut cluster, 0.0, SECOND);
    limit_links(&mut cluster, 12_000_000);
    load.run_for(&mut cluster, USUAL_RATE, 2 * SECOND);

    // This is about 1.6 times what the links can carry.
    let overload = load.run_for(&mut cluster, 3.0 * USUAL_RATE, 10 * SECOND);

    assert!(overload.completed_count as f64 > 10.0 * 1.4 * USUAL_RATE, "{overload:?}");
    assert!(overload.failed_count * 80 < overload.completed_count, "{overload:?}");
    assert!(overload.commit_count * 8 < overload.insert_count, "{overload:?}");

    let is_drained = |_| load.run_for(&mut cluster, 0.0, 2 * SECOND).completed_count == 0;
    assert!((0..20).any(is_drained), "the backlog does not end");
    load.run_for(&mut cluster, USUAL_RATE, 3 * SECOND);
    let recovered = load.run_for(&mut cluster, USUAL_RATE, 2 * SECOND);

    assert!(recovered.max_latency < SECOND && recovered.failed_count == 0, "{recovered:?}");
    assert_eq!(cluster.network.get_event_count("session_failed"), 0);
}

#[test]
fn deferred_reads_and_commits_survive_cold_caches_and_a_memory_loss() {
    const ENTRY_COUNT: u64 = 20_000;
    for seed in 0..3 {
        let mut cluster = Cluster::new(seed, create_distant_options(Some(16)));
        let mut random = Rng::with_seed(seed);
        let workers = cluster.connect_workers(12);
        load_entries(&mut cluster, workers[0], 0..ENTRY_COUNT);
        limit_links(&mut cluster, 6_000_000);
        for round in 0..4 {
            for (index, &worker) in (0..6000).zip(workers.iter().cycle()) {
                let key = create_key(random.u64(..ENTRY_COUNT));
                let is_write = random.u8(..4) == 0;
                let value = create_value(round << 32 | index);
                cluster.submit(
                    worker,
                    if is_write { create_put(&key, &value) } else { create_get(&key) },
                );
            }
            cluster.run_for(SECOND / 8);
        }
        let events = cluster.network.get_event_counts();
        assert!(events["read_deferred"] > 1000 && events["commit_deferred"] > 100, "{events:?}");
        assert!(!events.contains_key("session_failed"), "seed {seed}: {events:?}");

        assert!(cluster.get_pending_count(None) > 0);

        let lost = cluster.get_servers()[0];
        cluster.network.restart_server(lost);
        cluster.run_for(SECOND);
        cluster.network.options.server_link = None;
        cluster.finish();
    }
}
