//! Reads that have asked a holder for their block, which does not answer.

use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{Cluster, RequiredEvent};

use crate::support::create_options;

#[test]
fn a_lookup_passes_the_unposted_leaves_of_a_paused_holder_in_two_round_trips_each() {
    let mut event = RequiredEvent::new("holder_read_timed_out");
    let mut options = create_options(Some(4), 32);
    let round_trip = Duration::from_millis(1);
    (options.network.round_trip, options.network.seeded_bug) =
        (round_trip, Some(SeededBug("follow-links-singly")));
    options.network.memory.scratch_slot_bytes = 2 << 20;
    let mut cluster = Cluster::new(1, options);
    let [reader, holder] = cluster.connect_workers(2)[..] else { unreachable!() };
    let inserts = (0..1000_u64).map(|index| create_put(&index.to_be_bytes(), b""));
    inserts.for_each(|request| _ = cluster.submit(holder, request));
    // The first commit links a long chain of leaves, which stay locked until they are posted.
    cluster.wait_until(|cluster| cluster.get_counts().acknowledged > 0);
    cluster.network.set_host_paused(holder, true);
    let (start, leaf_count) = (cluster.network.get_time(), cluster.get_statistics(holder).splits);
    cluster.execute(reader, create_get(&[0])).unwrap();
    let latency = cluster.network.get_time() - start;
    assert!(latency < 2 * round_trip * leaf_count as u32, "{latency:?} for {leaf_count} leaves");
    event.observe_network(&cluster.network);
    cluster.network.set_host_paused(holder, false);
    cluster.finish();
}
