//! A process that becomes slow while it has the copy lock of a move, which all writes wait for.

use std::time::Duration;

use farleaf_fabric::Purpose;
use farleaf_pool::cluster::add_server;
use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, RequiredEvent};

use crate::support::*;

const ENTRY_COUNT: u64 = 4000;
/// A lease survives this delay, and a move takes at least four round trips.
const DELAY: Duration = Duration::from_millis(400);

#[test]
fn writes_do_not_wait_for_a_slow_mover() {
    let mut event = RequiredEvent::new("slow_mover_revoked");
    for seed in 0..4 {
        let mut cluster = Cluster::new(seed, create_options(Some(4), 64));
        let writer = cluster.connect_worker();
        (0..ENTRY_COUNT)
            .step_by(500)
            .for_each(|it| load_entries(&mut cluster, writer, it..it + 500));
        let addresses = cluster.engine_options.memory_servers.clone();
        let address = cluster.network.add_server().get_address();
        let add = async move |fabric| add_server(&fabric, &addresses, &address).await;
        let (command, result) = cluster.network.spawn_task(add);
        let count_copy_verbs = |cluster: &Cluster| {
            let traffic = cluster.network.get_fabric(command).get_traffic_by_purpose();
            traffic.get(&Purpose::Copy).map_or(0, |it| it.verb_count)
        };
        // The writes keep the groups dirty, so that the moves have some to copy.
        let mut indexes = (0..).map(|step| step * 1621 % ENTRY_COUNT);
        let mut create_write = || create_put(&create_key(indexes.next().unwrap()), b"new");
        let has_moved = |cluster: &Cluster| cluster.network.get_event_count("shard_moved") > 0;
        while !cluster.run_until(Duration::from_millis(1), has_moved) {
            cluster.submit(writer, create_write());
        }
        let verb_count = count_copy_verbs(&cluster);
        cluster.wait_until(|cluster| count_copy_verbs(cluster) > verb_count);
        cluster.network.set_host_delay(command, DELAY);
        let started_at = cluster.network.get_time();
        cluster.execute(writer, create_write()).unwrap();
        let stall = cluster.network.get_time() - started_at;
        assert!(stall < Duration::from_secs(1), "seed {seed}: a write took {stall:?}");
        cluster.network.set_host_delay(command, Duration::ZERO);
        cluster.wait_for_exit(&[command]);
        result.take().unwrap().unwrap();
        cluster.finish();
        event.observe_network(&cluster.network);
    }
}
