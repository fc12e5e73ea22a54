//! Recovery branches that random seeds reach too seldom or never.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farleaf_fabric::wire::METADATA_REGION_BYTES;
use farleaf_fabric::{Address, Region};
use farleaf_sim::requests::{create_delete, create_put};
use farleaf_sim::{Cluster, ClusterOptions, Crash, RequiredEvent};
use farleaf_tree::Error;

use crate::support::{create_key, create_options, execute_all, load_entries};

#[test]
fn a_reader_repairs_an_inner_node_that_a_crash_left_unreadable() {
    let mut event = RequiredEvent::new("image_repaired");
    for verb_count in 0..100 {
        let mut cluster = Cluster::new(1, create_options(Some(4), 3));
        let victim = cluster.connect_worker();
        load_entries(&mut cluster, victim, 0..16);
        cluster.run_for(Duration::from_millis(20));
        cluster.submit(victim, create_put(&create_key(16), b"grows the root"));
        cluster.run_verbs(victim, verb_count);
        cluster.kill_host(victim, Crash::Immediate);
        assert!(cluster.finish().entries >= 16);
        event.observe_network(&cluster.network);
    }
}

#[test]
fn leaves_stay_reachable_when_no_node_is_free_for_their_parents() {
    let mut cluster = Cluster::new(1, create_options(Some(4), 3));
    let worker = cluster.connect_worker();
    load_entries(&mut cluster, worker, 0..640);
    let keys = cluster.fill_pool(worker);
    execute_all(&mut cluster, worker, keys[..2].iter().map(|key| create_delete(key)));
    cluster.run_for(Duration::from_secs(1));
    // The leaves take every free node, and their full parents need more than the reserve.
    for index in (0..640).step_by(16) {
        cluster.submit(worker, create_put(&[&create_key(index)[..], b"+"].concat(), b""));
    }
    cluster.finish();
    RequiredEvent::new("post_abandoned").observe_network(&cluster.network);
}

#[test]
fn a_worker_joins_although_some_copies_of_the_configuration_are_damaged() {
    let mut cluster = Cluster::new(1, ClusterOptions::default());
    let address = Address { region: Region::Metadata, offset: 4096 };
    for server in cluster.get_servers().into_iter().skip(1) {
        let memory = cluster.network.get_memory(server).unwrap();
        let words = memory.get_words(address, METADATA_REGION_BYTES as usize - 4096).unwrap();
        words.iter().for_each(|word| word.store(0, Relaxed));
    }
    cluster.connect_workers(8);
    RequiredEvent::new("configuration_damaged").observe_network(&cluster.network);
    cluster.finish();
}

/// Values of different lengths need more bytes in a block than longer ones of one length.
#[test]
fn shorter_overwrites_leave_the_reserve_of_a_full_pool() {
    const ENTRY_COUNT: u64 = 20_000;
    let mut options = create_options(None, 3);
    options.engine.loads_densely = true;
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    load_entries(&mut cluster, worker, 0..ENTRY_COUNT);
    cluster.fill_pool(worker);
    cluster.run_for(Duration::from_secs(2));
    let used_bytes = cluster.get_status().unwrap().used_bytes;
    for index in (0..ENTRY_COUNT).step_by(3) {
        let result = cluster.execute(worker, create_put(&create_key(index), &[0; 15]));
        assert!(matches!(result, Ok(_) | Err(Error::PoolFull)), "{result:?}");
    }
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(cluster.get_status().unwrap().used_bytes, used_bytes);
    execute_all(&mut cluster, worker, (0..ENTRY_COUNT).map(|it| create_delete(&create_key(it))));
    cluster.finish();
}
