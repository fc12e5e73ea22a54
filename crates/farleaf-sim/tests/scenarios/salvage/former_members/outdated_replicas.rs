//! A former member whose shard has lost both its primary and its new backup.

use std::collections::BTreeSet;
use std::panic::catch_unwind;

use farleaf_fabric::SeededBug;
use farleaf_sim::ServerId;
use farleaf_sim::requests::create_put;
use farleaf_tree::RecoveryOptions;

use super::{ENTRY_COUNT, EVICTED, create_pool, wait_for_eviction};
use crate::salvage::{accept_loss, run_exporting_recovery};
use crate::support::*;

/// Every such key is overwritten between the two losses.
const PUT_INTERVAL: u64 = 50;

/// Crashes two members, with or without an earlier stop. Returns the indexes of the unchanged keys that are then in
/// neither the pool nor the export, and the number of exported entries.
fn list_vanished_indexes(
    crashed: [usize; 2],
    has_stop: bool,
    bug: Option<SeededBug>,
) -> (BTreeSet<u64>, usize) {
    let (mut cluster, worker) = create_pool(1, 5, bug);
    let image = has_stop.then(|| cluster.network.stop_server(EVICTED));
    image.iter().for_each(|_| wait_for_eviction(&mut cluster, worker));
    let indexes = (0..ENTRY_COUNT).step_by(PUT_INTERVAL as usize);
    execute_all(&mut cluster, worker, indexes.map(|it| create_put(&create_key(it), b"new")));
    crashed.iter().for_each(|&index| cluster.network.restart_server(ServerId(index)));
    image.iter().for_each(|image| cluster.network.resume_server(EVICTED, image.as_ref()));
    let exports = Exports::default();
    assert_eq!(
        run_exporting_recovery(&mut cluster, RecoveryOptions::default(), &exports).refusal,
        None
    );
    accept_loss(&mut cluster);
    let has_vanished = |&index: &u64| {
        let (key, is_changed) = (create_key(index), index % PUT_INTERVAL == 0);
        let expected = if is_changed { b"new".to_vec() } else { create_value(index).to_vec() };
        let value = get_value(&mut cluster, worker, &key);
        assert!(value.as_ref().is_none_or(|it| **it == *expected), "key {index} has an old value");
        value.is_none() && !is_changed && !exports.contains_entry(&key, &expected)
    };
    let vanished = (0..ENTRY_COUNT).filter(has_vanished).collect();
    load_entries(&mut cluster, worker, 0..ENTRY_COUNT);
    assert_eq!(cluster.finish().entries, ENTRY_COUNT);
    (vanished, exports.list_entries().len())
}

#[test]
fn the_entries_of_an_outdated_replica_are_exported_and_not_served() {
    let (pairs, mut total_count) = ([[1, 2], [1, 3], [2, 4], [3, 4]], 0);
    for crashed in pairs {
        let (vanished, exported_count) = list_vanished_indexes(crashed, true, None);
        assert_eq!(vanished, list_vanished_indexes(crashed, false, None).0, "{crashed:?}");
        total_count += exported_count;
    }
    assert!(total_count > 0);
    let bug = Some(SeededBug("trust-outdated-replica"));
    assert!(pairs.iter().any(|&it| catch_unwind(|| list_vanished_indexes(it, true, bug)).is_err()));
}
