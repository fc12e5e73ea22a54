//! Cached routes to nodes that have been reused.

use std::time::Duration;

use farleaf_sim::Cluster;
use farleaf_sim::requests::create_put;
use farleaf_tree::{Request, Response};

use crate::support::{create_key, create_options, create_range, get_value, load_entries};

/// The seed decides whether a hot leaf reuses a cached node.
#[test]
fn a_write_reads_the_parent_if_its_cached_node_has_become_a_hot_leaf() {
    assert!((1..=4).map(count_writes_to_reused_nodes).sum::<u64>() > 0);
}

/// Returns how many writes have found their cached node locked and reused.
fn count_writes_to_reused_nodes(seed: u64) -> u64 {
    const OLD_KEY_COUNT: u64 = 1600;
    const MAX_DELEGATED_COUNT: u64 = 2;
    let hot_indexes = 10_000..10_400;
    let mut cluster = Cluster::new(seed, create_options(Some(4), 4));
    let (writers, stale_workers) = (cluster.connect_workers(2), cluster.connect_workers(24));
    let old_keys: Vec<_> = (1..=24).map(|number| create_key(number * 60)).collect();
    load_entries(&mut cluster, writers[0], 0..OLD_KEY_COUNT);
    cluster.run_for(Duration::from_secs(1));
    for (&worker, key) in stale_workers.iter().zip(&old_keys) {
        get_value(&mut cluster, worker, key);
    }
    let result = cluster.execute(writers[0], Request::DeleteRange(create_range(0..OLD_KEY_COUNT)));
    assert_eq!(result, Ok(Response::Deleted(OLD_KEY_COUNT)));
    cluster.run_for(Duration::from_secs(2));
    load_entries(&mut cluster, writers[0], hot_indexes.clone());
    let update_hot_keys = |cluster: &mut Cluster| {
        for index in hot_indexes.clone().step_by(4) {
            for &writer in &writers {
                cluster.submit(writer, create_put(&create_key(index), b"hot"));
            }
        }
        cluster.run_for(Duration::from_millis(2));
    };
    (0..50).for_each(|_| update_hot_keys(&mut cluster));

    for (&worker, key) in stale_workers.iter().zip(&old_keys) {
        let tag = cluster.submit(worker, create_put(key, b"again"));
        while cluster.is_pending(tag) {
            update_hot_keys(&mut cluster);
        }
        cluster.wait_for_completion(tag).result.unwrap();
        let delegated_count = cluster.get_statistics(worker).delegated_sent;
        assert!(
            delegated_count <= MAX_DELEGATED_COUNT,
            "the write was sent {delegated_count} times"
        );
    }

    let write_count = cluster.network.get_event_count("busy_node_unrecognized");
    cluster.finish();
    write_count
}
