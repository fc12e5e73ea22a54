//! Restarts of memory servers in such quick succession that shards lack a backup in between.

use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, RequiredEvent};

use crate::support::{create_key, create_options, load_entries};

const LOADED_COUNT: u64 = 2000;
const INSERT_INTERVAL: Duration = Duration::from_millis(2);

/// Has each worker insert the key after `index` once per [`INSERT_INTERVAL`], for `duration`.
fn insert_keys(cluster: &mut Cluster, index: &mut u64, duration: Duration) {
    for _ in 0..duration.as_nanos() / INSERT_INTERVAL.as_nanos() {
        for worker in cluster.get_workers() {
            *index += 1;
            cluster.submit(worker, create_put(&create_key(*index), b""));
        }
        cluster.run_for(INSERT_INTERVAL);
    }
}

/// The sweep is off. It would cover this small tree in seconds, and takes hours for a large one.
#[test]
fn downlinks_that_lacked_a_backup_are_inserted_when_it_returns() {
    let mut abandonment = RequiredEvent::new("post_abandoned");
    for seed in 0..3 {
        let mut options = create_options(Some(8), 64);
        options.server_count = 4;
        options.network.seeded_bug = Some(SeededBug("skip-sweep"));
        let mut cluster = Cluster::new(seed, options);
        let (workers, mut index) = (cluster.connect_workers(8), LOADED_COUNT);
        load_entries(&mut cluster, workers[0], 0..LOADED_COUNT);
        for server in cluster.get_servers().into_iter().cycle().skip(seed as usize).take(3) {
            insert_keys(&mut cluster, &mut index, Duration::from_millis(300));
            let image = cluster.network.stop_server(server);
            insert_keys(&mut cluster, &mut index, Duration::from_millis(1200));
            cluster.network.resume_server(server, image.as_ref());
        }
        cluster.wait_for_recovery();
        cluster.run_for(Duration::from_secs(5));
        assert_eq!(cluster.check_pool().unfinished_splits, 0, "seed is {seed}");
        abandonment.observe_network(&cluster.network);
        cluster.finish();
    }
}
