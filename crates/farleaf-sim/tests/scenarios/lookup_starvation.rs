//! Lookups below the lowest key, while descending inserts of long keys split the leftmost nodes.

use std::time::Duration;

use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{Cluster, RequiredEvent};
use farleaf_tree::Response;

use crate::support::create_options;

const ROUND_TRIP: Duration = Duration::from_millis(1);
const PENDING_PER_WRITER: usize = 200;
const INSERT_COUNT: u64 = 30_000;
const MAX_LOOKUP_LATENCY: Duration = Duration::from_millis(100);

/// Returns a key of 256 bytes. Groups of 8 differ only in the last byte, so separators are long and
/// an inner node has about 15 children.
fn create_long_key(index: u64) -> Vec<u8> {
    format!("{:p<255}{}", format!("{:012}", index / 8), index % 8).into_bytes()
}

#[test]
fn a_lookup_below_descending_inserts_of_long_keys_ends_within_100_round_trips() {
    let mut options = create_options(None, 128);
    options.network.round_trip = ROUND_TRIP;
    options.network.memory.scratch_slot_bytes = 2 << 20;
    let mut cluster = Cluster::new(1, options);
    let (writers, reader) = (cluster.connect_workers(2), cluster.connect_worker());
    let start_lookup = |cluster: &mut Cluster| {
        (cluster.submit(reader, create_get(b"0")), cluster.network.get_time())
    };
    let (mut tag, mut started_at) = start_lookup(&mut cluster);
    let (mut indexes, mut max_latency) = (0..INSERT_COUNT, Duration::ZERO);
    loop {
        for &writer in &writers {
            let free_count = PENDING_PER_WRITER - cluster.get_pending_count(Some(writer));
            for index in indexes.by_ref().rev().take(free_count) {
                cluster.submit(writer, create_put(&create_long_key(index), &[7; 1024]));
            }
        }
        cluster.run_for(ROUND_TRIP);
        if !cluster.is_pending(tag) {
            assert_eq!(cluster.wait_for_completion(tag).result, Ok(Response::Value(None)));
            max_latency = max_latency.max(cluster.network.get_time() - started_at);
            if indexes.is_empty() {
                break;
            }
            (tag, started_at) = start_lookup(&mut cluster);
        }
    }
    assert!(max_latency <= MAX_LOOKUP_LATENCY, "a lookup took {max_latency:?}");
    RequiredEvent::new("descent_left_moving_chain").observe_network(&cluster.network);
    assert_eq!(cluster.finish().entries, INSERT_COUNT);
}
