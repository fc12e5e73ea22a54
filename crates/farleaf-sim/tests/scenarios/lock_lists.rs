//! Claims in more allocation tables than a lock list has entries.

use std::time::Duration;

use farleaf_sim::requests::{ALL_KEYS, create_put};
use farleaf_sim::{Cluster, Crash, HostId, RequiredEvent};
use farleaf_tree::Request;

use crate::support::{create_key, create_options};

const VALUE_COUNT: u64 = 1500;

/// Returns a cluster whose lock lists have 128 entries and whose large values are spread over 450 tables,
/// and one of its workers.
fn create_spread_values() -> (Cluster, HostId) {
    let mut options = create_options(None, 320);
    options.network.memory.scratch_slot_bytes = 32 << 10;
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    for index in 0..VALUE_COUNT {
        cluster.execute(worker, create_put(&create_key(index), &[1; 1025])).unwrap();
        // At a low rate, each claim takes few nodes.
        cluster.run_for(Duration::from_millis(30));
    }
    (cluster, worker)
}

#[test]
fn a_range_delete_frees_values_in_more_tables_than_a_lock_list_has_entries() {
    let mut event = RequiredEvent::new("claims_unlisted");
    let (mut cluster, worker) = create_spread_values();
    cluster.execute(worker, Request::DeleteRange(ALL_KEYS)).unwrap();
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(cluster.list_lock_holders(), []);
    event.observe_network(&cluster.network);
    // A graceful close waits for every entry of the lock lists.
    assert_eq!(cluster.finish().entries, 0);
    assert_eq!(cluster.network.get_event_count("close_timed_out"), 0);
}

#[test]
fn recovery_settles_the_claims_that_a_lock_list_omits() {
    let mut event = RequiredEvent::new("unlisted_claims_searched");
    for verb_count in [2000, 6000] {
        let (mut cluster, worker) = create_spread_values();
        cluster.connect_worker();
        cluster.submit(worker, Request::DeleteRange(ALL_KEYS));
        cluster.run_verbs(worker, verb_count);
        cluster.kill_host(worker, Crash::Immediate);
        cluster.wait_for_released_leases();
        let report = cluster.check_pool();
        assert!(report.ok && report.leaked_nodes == 0, "{report:?}");
        event.observe_network(&cluster.network);
        assert_eq!(cluster.network.get_event_count("orphaned_claims_found"), 0);
        cluster.finish();
    }
}
