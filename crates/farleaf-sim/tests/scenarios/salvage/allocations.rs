//! Tests that a recovery allocates nothing in proportion to the pool while it holds a lease. Simulated
//! programs take no time, but on real machines one such resize can outlast the lease.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_sim::{Cluster, ClusterOptions, ServerId, take_largest_allocation_bytes};
use farleaf_tree::{Entries, RecoveryOptions, RecoveryReport, Request};

use crate::support::recover_pool;

const ENTRY_COUNT: u32 = 80_000;
/// A frame buffer can have this size. One array of all leaves of the test is larger.
const MAX_ALLOCATION_BYTES: usize = 1 << 20;

/// Recovers a pool, and lets `computation_time` pass after each poll with a large allocation. Returns the
/// result, and the largest allocations without and with a live lease.
fn measure_recovery(
    computation_time: Duration,
    seeded_bug: Option<SeededBug>,
) -> (Result<RecoveryReport, String>, [usize; 2]) {
    let mut options = ClusterOptions { server_count: 4, ..ClusterOptions::default() };
    (options.engine.max_node_entries, options.network.memory.capacity_bytes) = (Some(4), 128 << 20);
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    for start in (0..ENTRY_COUNT).step_by(1000) {
        let mut entries = Entries::default();
        (start..start + 1000).for_each(|index| entries.push(&index.to_be_bytes(), b""));
        cluster.execute(worker, Request::Load(entries)).unwrap();
    }
    cluster.close_worker(worker);
    cluster.run_for(Duration::from_secs(5));
    (0..2).for_each(|index| cluster.network.restart_server(ServerId(index)));
    cluster.network.options.seeded_bug = seeded_bug;

    let (addresses, poll_bytes) =
        (cluster.engine_options.memory_servers.clone(), Rc::new(Cell::new(0)));
    let sender = poll_bytes.clone();
    let (host, report) = cluster.network.spawn_task(async move |fabric| {
        let mut recovery = pin!(recover_pool(&fabric, &addresses, RecoveryOptions::default()));
        poll_fn(|context| {
            take_largest_allocation_bytes();
            let poll = recovery.as_mut().poll(context);
            sender.set(sender.get().max(take_largest_allocation_bytes()));
            poll
        })
        .await
    });
    // Indexed by whether a lease was live.
    let mut largest_bytes = [0; 2];
    while cluster.network.is_host_running(host) {
        cluster.wait_until(|Cluster { network, .. }| {
            let table =
                network.get_memory(ServerId(2)).unwrap().get_lease_table(network.get_time());
            let has_lease = table.leases.iter().any(|lease| lease.ended_for_ms.is_none());
            let largest = &mut largest_bytes[usize::from(has_lease)];
            *largest = poll_bytes.get().max(*largest);
            poll_bytes.take() > MAX_ALLOCATION_BYTES || !network.is_host_running(host)
        });
        cluster.network.set_host_paused(host, true);
        cluster.run_for(computation_time);
        cluster.network.set_host_paused(host, false);
    }
    // A step that starts again would hide the timeout that has ended it.
    let has_restarted = cluster.network.get_event_count("recovery_step_restarted") > 0;
    let result = report.take().unwrap().map_err(|error| error.to_string());
    (if has_restarted { Err("a step has started again".to_owned()) } else { result }, largest_bytes)
}

#[test]
fn a_recovery_makes_its_large_allocations_between_leases() {
    let (report, largest_bytes) = measure_recovery(Duration::ZERO, None);
    assert!(report.unwrap().entries > Some(0));
    assert!(largest_bytes[0] > MAX_ALLOCATION_BYTES, "the pool is too small: {largest_bytes:?}");
    assert!(largest_bytes[1] <= MAX_ALLOCATION_BYTES, "{largest_bytes:?}");
}

#[test]
fn no_timeout_of_a_recovery_counts_a_long_computation() {
    let recover = |seeded_bug| measure_recovery(Duration::from_secs(60), seeded_bug).0;
    assert!(recover(None).unwrap().entries > Some(0));
    assert!(recover(Some(SeededBug("recover-with-stale-clock"))).is_err());
}
