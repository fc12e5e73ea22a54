//! Requests that wait for one saturated link.

use std::time::Duration;

use farleaf_fabric::Purpose;
use farleaf_sim::requests::create_get;
use farleaf_sim::{Cluster, LinkSpeed, RequiredEvent, ServerId, Slowdown};
use fastrand::Rng;

use crate::support::{create_key, create_options, load_entries};

const ENTRY_COUNT: u64 = 400_000;
const LOOKUP_COUNT: u64 = 100_000;

#[test]
fn a_saturated_link_delays_only_its_own_reads_and_those_that_expire_are_never_sent() {
    let mut event = RequiredEvent::new("request_awaits_link");
    let mut options = create_options(None, 32);
    (options.server_count, options.engine.timeout) = (4, Duration::from_millis(800));
    options.network.batches_frames = true;
    let (mut cluster, mut random) = (Cluster::new(1, options), Rng::with_seed(1));
    let worker = cluster.connect_worker();
    load_entries(&mut cluster, worker, 0..ENTRY_COUNT);
    cluster.scan_all(worker);
    let link_speed = LinkSpeed { message_time: Duration::ZERO, bytes_per_second: 1_000_000_000 };
    cluster.network.options.server_link = Some(link_speed);
    cluster
        .network
        .set_slowdown(ServerId(1), Slowdown { time_factor: 1000, ..Slowdown::default() });
    let count_reads = |cluster: &Cluster| {
        cluster.network.get_fabric(worker).get_traffic_by_purpose()[&Purpose::Lookup].verb_count
    };
    let (initial_counts, initial_read_count) = (cluster.get_counts(), count_reads(&cluster));

    for _ in 0..LOOKUP_COUNT {
        cluster.submit(worker, create_get(&create_key(random.u64(..ENTRY_COUNT))));
    }
    cluster.run_for(Duration::from_millis(30));
    let slow_count = cluster.get_pending_count(None) as u64;
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    cluster.run_for(Duration::from_secs(1));

    assert!((LOOKUP_COUNT / 8..LOOKUP_COUNT * 3 / 8).contains(&slow_count), "{slow_count}");
    let (counts, read_count) = (cluster.get_counts(), count_reads(&cluster) - initial_read_count);
    assert!(counts.not_applied > slow_count / 2, "the link was not saturated: {counts:?}");
    let wasted_count = read_count - (counts.acknowledged - initial_counts.acknowledged);
    assert!(wasted_count < counts.not_applied / 20, "{wasted_count} wasted reads: {counts:?}");
    event.observe_network(&cluster.network);
    cluster.network.options.server_link = None;
    cluster.finish();
}
