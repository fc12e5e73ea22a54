//! Batches leave the reserve of a full pool to deletes, and no delete fails behind the removal of their envelopes.

use std::time::Duration;

use farleaf_sim::requests::{create_delete, create_put};
use farleaf_sim::{Cluster, HostId, RequiredEvent};
use farleaf_tree::{Bytes, Error, MAX_VALUE_BYTES, Request, WriteBatch};

use super::run_batch;
use crate::support::{create_options, execute_all};

/// Returns a pool that has been full, and from which `value_count` of the largest values have been deleted.
pub(super) fn create_nearly_full_pool(value_count: usize) -> (Cluster, HostId) {
    let mut cluster = Cluster::new(1, create_options(None, 8));
    let worker = cluster.connect_worker();
    let keys = cluster.fill_pool(worker);
    execute_all(&mut cluster, worker, keys[..value_count].iter().map(|key| create_delete(key)));
    cluster.run_for(Duration::from_secs(1));
    (cluster, worker)
}

/// Returns a batch that stores `key_count` adjacent keys, and its keys.
fn create_batch(round: usize, key_count: usize, value_bytes: usize) -> (WriteBatch, Vec<Bytes>) {
    let create_key = |index| Bytes::from_slice(format!("z{round:04}:{index:02}").as_bytes());
    let (mut batch, keys) = (WriteBatch::new(), Vec::from_iter((0..key_count).map(create_key)));
    keys.iter().for_each(|key| _ = batch.put(key, vec![1; value_bytes]));
    (batch, keys)
}

#[test]
fn batches_of_one_key_store_no_more_than_puts() {
    let counts = [false, true].map(|is_batch| {
        let (mut cluster, worker) = create_nearly_full_pool(2);
        let is_stored = |&round: &usize| {
            let (batch, keys) = create_batch(round, 1, 8000);
            let put = create_put(&keys[0], &[1; 8000]);
            cluster.execute(worker, if is_batch { Request::Batch(batch) } else { put }).is_ok()
        };
        let count = (0..).take_while(is_stored).count();
        cluster.finish();
        count
    });
    assert!(counts[0] > 0 && counts[0] == counts[1], "{counts:?}");
}

/// The largest values take many nodes at their removal. The others move from overflow nodes into a leaf, which splits.
#[test]
fn no_delete_fails_behind_a_batch_that_has_taken_the_last_free_nodes() {
    let mut event = RequiredEvent::new("envelope_removal_repeated");
    for (free_count, key_count, value_bytes) in [(11, 10, MAX_VALUE_BYTES), (2, 32, 1020)] {
        let (mut cluster, worker) = create_nearly_full_pool(free_count);
        let (other, mut stored_count) = (cluster.connect_worker(), 0);
        for round in 0..6 {
            let (batch, keys) = create_batch(round, key_count, value_bytes);
            stored_count +=
                usize::from(run_batch(&mut cluster, worker, &batch) != Err(Error::PoolFull));
            let deleter = [worker, other][round % 2];
            cluster.execute(deleter, create_delete(&keys[0])).unwrap();
            execute_all(&mut cluster, deleter, keys.iter().map(|key| create_delete(key)));
            cluster.run_for(Duration::from_secs(2));
        }
        assert!(
            stored_count >= 2,
            "{stored_count} batches with {value_bytes} bytes have committed"
        );
        event.observe_network(&cluster.network);
        assert_eq!(cluster.finish().batch_keys, 0);
    }
}

/// The removal of an envelope takes nodes of the reserve in some groups, and frees its own in others.
#[test]
fn growth_does_not_take_the_nodes_that_repay_the_reserve() {
    for (key_count, value_bytes) in [(2, 60_000), (32, 1020)] {
        let mut cluster = Cluster::new(1, create_options(None, 8));
        let worker = cluster.connect_worker();
        let keys = cluster.fill_pool(worker);
        let get_used_nodes = |cluster: &mut Cluster| {
            cluster.run_for(Duration::from_secs(2));
            cluster.get_status().unwrap().used_bytes / 2 / 4096
        };
        let (initial_count, mut stored_count) = (get_used_nodes(&mut cluster), 0);
        for (round, deleted) in keys.chunks(2).take(8).enumerate() {
            execute_all(&mut cluster, worker, deleted.iter().map(|key| create_delete(key)));
            let batch = create_batch(round, key_count, value_bytes).0;
            stored_count += usize::from(run_batch(&mut cluster, worker, &batch).is_ok());
            get_used_nodes(&mut cluster);
            let create_filler =
                |index| create_put(format!("y{round}:{index}").as_bytes(), &[1; 2000]);
            (0..).find(|&index| cluster.execute(worker, create_filler(index)).is_err());
        }
        let used_count = get_used_nodes(&mut cluster);
        assert!(
            stored_count >= 4,
            "{stored_count} batches with {value_bytes} bytes have committed"
        );
        assert!(used_count <= initial_count + 1, "{used_count} nodes after {initial_count}");
        cluster.finish();
    }
}

/// With two or three allocation groups, four reserved nodes in each would not hold the value. Every deleter sends its
/// own removal of the intent, and each of those needs 17 nodes.
#[test]
fn a_small_pool_that_fills_up_before_a_batch_is_settled_can_delete_its_largest_value() {
    for (seed, deleter_count) in (0..8).zip([1, 4].into_iter().cycle()) {
        let mut cluster = Cluster::new(seed, create_options(None, 3));
        let [owner, filler] = [(); 2].map(|()| cluster.connect_worker());
        // The fourth step is the removal of the intent.
        let mut delays = [0, 0, 0, 60].into_iter().map(Duration::from_secs);
        let draw_delay = move || delays.next().unwrap_or_default();
        cluster.network.get_fabric(owner).set_step_delays(draw_delay);
        let mut batch = WriteBatch::new();
        batch.put("y", "small").put("z", vec![1; MAX_VALUE_BYTES]);
        assert!(run_batch(&mut cluster, owner, &batch).unwrap().applied);
        cluster.fill_pool(filler);
        let deleters = cluster.connect_workers(deleter_count);
        let tags =
            Vec::from_iter(deleters.iter().map(|&it| cluster.submit(it, create_delete(b"z"))));
        for tag in tags {
            assert_eq!(cluster.wait_for_completion(tag).result.err(), None, "seed {seed}");
        }
        cluster.finish();
    }
}
