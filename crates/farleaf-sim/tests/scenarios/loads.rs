//! Loads over existing keys.

use farleaf_sim::Cluster;
use farleaf_tree::{Entries, Error, Request};

use crate::support::{create_key, create_options, create_value, execute_all, load_entries};

fn create_load(indexes: impl Iterator<Item = u64>, value: &[u8]) -> Request {
    let mut entries = Entries::default();
    indexes.for_each(|index| entries.push(&create_key(index), value));
    Request::Load(entries)
}

#[test]
fn a_load_over_existing_keys_commits_many_leaves_per_round_trip() {
    let mut cluster = Cluster::new(1, create_options(None, 8));
    let worker = cluster.connect_worker();
    execute_all(&mut cluster, worker, [create_load((0..40_000).step_by(2), &create_value(0))]);
    let request = create_load((0..40_000).step_by(3), &create_value(1));
    let round_trips = execute_all(&mut cluster, worker, [request])[0].round_trips;
    // The keys are in about 175 leaves, and each takes a lock and two writes at least.
    assert!(round_trips < 175, "round_trips is {round_trips}");

    let mut expected = Entries::default();
    for index in (0..40_000).filter(|index| index % 2 == 0 || index % 3 == 0) {
        expected.push(&create_key(index), &create_value((index % 3 == 0).into()));
    }
    assert!(cluster.scan_all(worker) == expected);
    cluster.finish();
}

#[test]
fn a_load_that_fills_the_pool_reports_that_it_changed_keys() {
    let mut cluster = Cluster::new(1, create_options(None, 2));
    let worker = cluster.connect_worker();
    load_entries(&mut cluster, worker, 0..10_000);
    let result = cluster.execute(worker, create_load(0..10_000, &[7; 600]));
    assert!(matches!(result, Err(Error::Incomplete(_))), "{result:?}");
    assert_eq!(cluster.scan_all(worker).len(), 10_000);
    cluster.finish();
}
