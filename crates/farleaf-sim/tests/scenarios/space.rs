//! Deletes return space, and a full pool keeps working.

use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_sim::Cluster;
use farleaf_sim::requests::{create_delete, create_put};
use farleaf_tree::{Error, MAX_VALUE_BYTES};
use fastrand::Rng;

use crate::support::{create_key, create_options, execute_all, get_value, load_entries};

fn measure_used_bytes(cluster: &mut Cluster) -> u64 {
    // An idle worker returns its spare nodes within this time.
    cluster.run_for(Duration::from_secs(1));
    cluster.wait_for_recovery().used_bytes
}

#[test]
fn deleting_nine_tenths_at_random_returns_seven_tenths_of_the_space() {
    let mut cluster = Cluster::new(1, create_options(None, 8));
    let worker = cluster.connect_worker();
    load_entries(&mut cluster, worker, 0..20_000);
    let initial_bytes = measure_used_bytes(&mut cluster);
    let mut indexes: Vec<u64> = (0..20_000).collect();
    Rng::with_seed(1).shuffle(&mut indexes);
    for batch in indexes[..18_000].chunks(50) {
        execute_all(&mut cluster, worker, batch.iter().map(|&it| create_delete(&create_key(it))));
    }
    let remaining_bytes = measure_used_bytes(&mut cluster);
    assert!(remaining_bytes * 10 <= initial_bytes * 3, "{remaining_bytes} of {initial_bytes}");
    assert_eq!(cluster.finish().entries, 2000);
}

/// A batch of one write takes the path for single blocks, and a larger one that of a held leaf.
#[test]
fn shorter_values_return_their_space() {
    for batch_size in [1, 200] {
        let measure_tree = |value_lengths: &[usize]| {
            let mut options = create_options(None, 16);
            options.network.seeded_bug = Some(SeededBug("skip-sweep"));
            let mut cluster = Cluster::new(1, options);
            let worker = cluster.connect_worker();
            for &length in value_lengths {
                let puts = (0..3000).map(|index| create_put(&create_key(index), &vec![7; length]));
                for batch in Vec::from_iter(puts).chunks(batch_size) {
                    execute_all(&mut cluster, worker, batch.to_vec());
                }
            }
            cluster.run_for(Duration::from_secs(2));
            cluster.finish().nodes_by_level[0]
        };
        let (expected, leaf_count) = (measure_tree(&[16]), measure_tree(&[1000, 16]));
        assert!(
            leaf_count <= expected * 5 / 2,
            "{leaf_count} leaves for {expected}, batch_size is {batch_size}"
        );
    }
}

#[test]
fn a_full_pool_serves_reads_and_deletes_and_survives_a_lost_server() {
    let mut cluster = Cluster::new(1, create_options(None, 4));
    let worker = cluster.connect_worker();
    let keys = cluster.fill_pool(worker);
    let put = create_put(b"label", &[7; MAX_VALUE_BYTES]);
    assert_eq!(cluster.execute(worker, put.clone()), Err(Error::PoolFull));

    let lost = cluster.get_servers()[0];
    cluster.network.kill_server(lost);
    cluster.run_for(Duration::from_secs(2));
    let status = cluster.get_status().unwrap();
    assert_eq!((status.memory_servers.len(), status.degraded_shards), (2, 0));
    assert!(get_value(&mut cluster, worker, &keys[0]).is_some());
    execute_all(&mut cluster, worker, keys[..2].iter().map(|key| create_delete(key)));
    cluster.run_for(Duration::from_millis(500));
    execute_all(&mut cluster, worker, [put]);
    cluster.network.restart_server(lost);
    cluster.finish();
}

/// A refusal plans a whole split, which can take milliseconds, and no heartbeat is sent during a poll.
#[test]
fn a_worker_returns_to_its_driver_between_refused_inserts() {
    let mut cluster = Cluster::new(1, create_options(None, 4));
    let worker = cluster.connect_worker();
    cluster.fill_pool(worker);
    let inserts = (0..2000).map(|index| create_put(&create_key(index), &[7; 100]));
    let tags: Vec<_> = inserts.map(|insert| cluster.submit(worker, insert)).collect();
    let (mut refusal_count, mut max_refusals_per_poll) =
        (cluster.network.get_event_count("pool_full"), 0);
    cluster.wait_until(|cluster| {
        let earlier_count =
            std::mem::replace(&mut refusal_count, cluster.network.get_event_count("pool_full"));
        max_refusals_per_poll = max_refusals_per_poll.max(refusal_count - earlier_count);
        cluster.get_pending_count(None) == 0
    });
    let results = tags.into_iter().map(|tag| cluster.wait_for_completion(tag).result);
    assert!(results.filter(|result| *result == Err(Error::PoolFull)).count() > 1000);
    assert!(max_refusals_per_poll <= 4, "max_refusals_per_poll is {max_refusals_per_poll}");
}

#[test]
fn a_delete_does_not_wait_for_more_refused_inserts_than_can_run() {
    const INSERT_COUNT: u64 = 12_000;
    let mut cluster = Cluster::new(1, create_options(None, 4));
    let worker = cluster.connect_worker();
    let keys = cluster.fill_pool(worker);
    for index in 0..INSERT_COUNT {
        cluster.submit(worker, create_put(&create_key(index), &[7; 100]));
    }
    cluster.execute(worker, create_delete(&keys[0])).unwrap();
    let refusal_count = cluster.network.get_event_count("pool_full");
    assert!(refusal_count < INSERT_COUNT / 2, "refusal_count is {refusal_count}");
}

#[test]
fn a_delete_does_not_wait_for_the_refusals_of_earlier_inserts() {
    for is_remote in [false, true] {
        let mut cluster = Cluster::new(1, create_options(None, 4));
        let worker = cluster.connect_worker();
        let deleter = if is_remote { cluster.connect_worker() } else { worker };
        cluster.fill_pool(worker);
        let create_insert = |index| create_put(&create_key(index), &[7; 100]);
        let first_index = (0..).find(|&it| cluster.execute(worker, create_insert(it)).is_err());
        let first_index = first_index.unwrap();
        (0..2000).for_each(|index| _ = cluster.submit(worker, create_insert(first_index + index)));
        cluster.wait_until(|cluster| cluster.get_pending_count(Some(worker)) < 1900);
        let delete = create_delete(&create_key(first_index - 1));
        let tag = cluster.submit(deleter, delete);
        // A refusal takes no virtual time, so a pause stands for its processor time.
        while cluster.is_pending(tag) {
            let pending_count = cluster.get_pending_count(None);
            cluster.wait_until(|cluster| cluster.get_pending_count(None) < pending_count);
            cluster.network.set_host_paused(worker, true);
            cluster.run_for(Duration::from_micros(500));
            cluster.network.set_host_paused(worker, false);
        }
        cluster.wait_for_completion(tag).result.unwrap();
        let pending_count = cluster.get_pending_count(Some(worker));
        assert!(
            pending_count > 1500,
            "is_remote is {is_remote}, and pending_count {pending_count}"
        );
        cluster.finish();
    }
}
