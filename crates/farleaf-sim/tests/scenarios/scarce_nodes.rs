//! A pool is not full while its workers have claims that they can return.

use std::ops::Bound;
use std::time::Duration;

use farleaf_sim::requests::{ALL_KEYS, create_delete, create_get, create_put};
use farleaf_sim::{Cluster, HostId, RequiredEvent};
use farleaf_tree::{Entries, Error, KeyRange, MAX_VALUE_BYTES, Request};

use crate::support::{create_options, execute_all};

/// Returns a cluster with room for `value_count` of the largest values, and one of its workers.
fn create_nearly_full_pool(value_count: usize) -> (Cluster, HostId) {
    let mut options = create_options(None, 8);
    options.network.memory.scratch_slot_bytes = 2 << 20;
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    let keys = cluster.fill_pool(worker);
    execute_all(&mut cluster, worker, keys[..value_count].iter().map(|key| create_delete(key)));
    cluster.run_for(Duration::from_secs(2));
    (cluster, worker)
}

#[test]
fn the_status_counts_each_claimed_node_once() {
    let mut cluster = Cluster::new(1, create_options(None, 8));
    let worker = cluster.connect_worker();
    let initial_bytes = cluster.get_status().unwrap().used_bytes;
    cluster.execute(worker, create_put(b"key", &[1; 2000])).unwrap();
    let spare_count = cluster.check_pool().spare_nodes;
    let added_count = (cluster.get_status().unwrap().used_bytes - initial_bytes) / (2 * 4096);
    assert!(spare_count > 0);
    assert_eq!(added_count, 1 + spare_count);
}

#[test]
fn overwrites_reuse_the_nodes_that_they_have_freed() {
    let (mut cluster, worker) = create_nearly_full_pool(8);
    for index in 0..200 {
        let result = cluster.execute(worker, create_put(b"key", &[index; MAX_VALUE_BYTES]));
        assert_eq!(result.err(), None, "overwrite {index}");
    }
    cluster.finish();
}

/// `create_request` returns a request that stores one entry.
fn insert_into_spare_nodes(create_request: fn(&[u8], &[u8]) -> Request) {
    const VALUE_COUNT: u8 = 60;
    let mut event = RequiredEvent::new("returned_nodes_awaited");
    let (mut cluster, other) = create_nearly_full_pool(VALUE_COUNT.into());
    let worker = cluster.connect_worker();
    let create_insert = |index: u8| create_request(&[index], &[index; MAX_VALUE_BYTES]);
    let create_other_insert = |index: u8| create_put(&[index], &[index; MAX_VALUE_BYTES]);
    execute_all(&mut cluster, other, (0..45).map(create_other_insert));
    cluster.run_for(Duration::from_millis(60));
    assert!(cluster.check_pool().spare_nodes > 3 * 17);
    for index in 45..VALUE_COUNT - 1 {
        assert_eq!(cluster.execute(worker, create_insert(index)).err(), None, "insert {index}");
    }
    event.observe_network(&cluster.network);
    // A pool that is full refuses at once.
    while cluster.execute(worker, create_insert(VALUE_COUNT)).is_ok() {
        cluster.fill_pool(worker);
    }
    let started_at = cluster.network.get_time();
    assert_eq!(cluster.execute(worker, create_insert(u8::MAX)), Err(Error::PoolFull));
    assert!(cluster.network.get_time() - started_at < Duration::from_millis(20));
    cluster.finish();
}

#[test]
fn a_write_gets_the_spare_nodes_of_another_worker() {
    insert_into_spare_nodes(create_put);
}

#[test]
fn a_load_gets_the_spare_nodes_of_another_worker() {
    insert_into_spare_nodes(|key, value| {
        let mut entries = Entries::default();
        entries.push(key, value);
        Request::Load(entries)
    });
}

/// The pool has room for the smaller values only. The second worker keeps its claims, since it is paused.
#[test]
fn refusals_between_successful_inserts_wait_only_once_for_other_workers() {
    let (mut cluster, worker) = create_nearly_full_pool(1);
    let other = cluster.connect_worker();
    cluster.execute(other, create_put(b"other", &[1; 8000])).unwrap();
    cluster.run_for(Duration::from_millis(60));
    cluster.network.set_host_paused(other, true);
    let started_at = cluster.network.get_time();
    for index in 0..3 {
        let result = cluster.execute(worker, create_put(&[200, index], &[1; MAX_VALUE_BYTES]));
        assert_eq!(result, Err(Error::PoolFull));
        cluster.execute(worker, create_put(&[200, index], &[1; 2000])).unwrap();
    }
    let duration = cluster.network.get_time() - started_at;
    assert!((250..300).contains(&duration.as_millis()), "{duration:?}");
    cluster.network.set_host_paused(other, false);
    cluster.finish();
}

/// Two workers insert values that do not fit, one after the other, while a paused one has claims. Returns the error
/// of `small_insert` to the same leaf, which a third worker submits just after the first.
fn insert_behind_refusals(small_insert: Request) -> Option<Error> {
    let (mut cluster, _) = create_nearly_full_pool(1);
    cluster.engine_options.timeout = Duration::from_millis(400);
    let workers = cluster.connect_workers(3);
    cluster.network.set_host_delay(workers[2], Duration::from_millis(2));
    // A new worker has not noticed the shortage, so it claims nodes ahead.
    let other = cluster.connect_worker();
    cluster.execute(other, create_put(b"other", &[1; 8000])).unwrap();
    cluster.run_for(Duration::from_millis(60));
    cluster.network.set_host_paused(other, true);
    let large_tag = cluster.submit(workers[0], create_put(&[200, 0], &[1; MAX_VALUE_BYTES]));
    cluster.run_for(Duration::from_millis(10));
    assert!(cluster.is_pending(large_tag), "the first insert does not wait for nodes");
    let tag = cluster.submit(workers[2], small_insert);
    cluster.run_for(Duration::from_millis(230));
    cluster.submit(workers[1], create_put(&[200, 1], &[1; MAX_VALUE_BYTES]));
    cluster.wait_for_completion(tag).result.err()
}

#[test]
fn a_delegated_write_outlasts_the_waits_of_other_workers() {
    assert_eq!(insert_behind_refusals(create_put(&[200, 2], b"")), None);
}

#[test]
fn a_write_that_needs_the_lock_outlasts_the_waits_of_other_workers() {
    let mut entries = Entries::default();
    entries.push(&[200, 2], b"");
    assert_eq!(insert_behind_refusals(Request::Load(entries)), None);
}

#[test]
fn a_write_that_waits_for_nodes_delays_no_other_write_to_its_leaf() {
    let (mut cluster, worker) = create_nearly_full_pool(1);
    let other = cluster.connect_worker();
    cluster.execute(other, create_put(b"other", &[1; 8000])).unwrap();
    cluster.run_for(Duration::from_millis(60));
    cluster.network.set_host_paused(other, true);
    let tag = cluster.submit(worker, create_put(&[200, 0], &[1; MAX_VALUE_BYTES]));
    cluster.run_for(Duration::from_millis(20));
    let completions = execute_all(&mut cluster, worker, [create_put(&[200, 1], b"")]);
    assert!(completions[0].round_trips < 10 && cluster.is_pending(tag), "{completions:?}");
    cluster.network.set_host_paused(other, false);
    cluster.finish();
}

/// The history checks the values that the reads return.
#[test]
fn a_distant_reader_gets_a_large_value_whose_nodes_are_reused_at_once() {
    let mut event = RequiredEvent::new("value_read_sent_to_holder");
    for (writer_count, has_deletes) in [(1, false), (2, false), (2, true)] {
        let (mut cluster, _) = create_nearly_full_pool(5);
        let (writers, reader) = (cluster.connect_workers(writer_count), cluster.connect_worker());
        cluster.network.set_host_delay(reader, Duration::from_millis(40));
        let create_scan = |reverse| {
            let range = KeyRange { start: Bound::Included(b"key"[..].into()), ..ALL_KEYS };
            Request::Scan { range, reverse, limit: 10 }
        };
        let mut writes = (0_u32..).map(|index| match index % 16 {
            15 if has_deletes => create_delete(b"key"),
            _ => create_put(b"key", &index.to_le_bytes().repeat(MAX_VALUE_BYTES / 4)),
        });
        let requests = [create_get(b"key"), create_scan(false), create_scan(true)];
        for request in requests.iter().cycle().take(6) {
            let tag = cluster.submit(reader, request.clone());
            while cluster.is_pending(tag) {
                for &writer in &writers {
                    if cluster.get_pending_count(Some(writer)) == 0 {
                        cluster.submit(writer, writes.next().unwrap());
                    }
                }
                cluster.run_for(Duration::from_millis(1));
            }
            let error = cluster.wait_for_completion(tag).result.err();
            assert_eq!(error, None, "{request:?} with {writer_count} writers");
        }
        cluster.network.set_host_delay(reader, Duration::ZERO);
        cluster.finish();
        event.observe_network(&cluster.network);
    }
}

/// journal/bug-hot-large-value-starves-reader.md
#[test]
fn a_distant_reader_of_a_large_value_delays_no_write() {
    const READER_DELAY: Duration = Duration::from_millis(150);
    let measure_longest_write = |has_reads: bool| {
        let (mut cluster, _) = create_nearly_full_pool(5);
        let (writer, reader) = (cluster.connect_worker(), cluster.connect_worker());
        cluster.network.set_host_delay(reader, READER_DELAY);
        let measure_write = |index: u32| {
            if has_reads && cluster.get_pending_count(Some(reader)) == 0 {
                cluster.submit(reader, create_get(b"key"));
            }
            cluster.run_for(Duration::from_millis(60));
            let value = index.to_le_bytes().repeat(MAX_VALUE_BYTES / 4);
            let started_at = cluster.network.get_time();
            let tag = cluster.submit(writer, create_put(b"key", &value));
            cluster.wait_for_completion(tag);
            cluster.network.get_time() - started_at
        };
        // The first writes wait for free nodes.
        (0..400).map(measure_write).collect::<Vec<_>>().split_off(10).into_iter().max().unwrap()
    };
    assert!(measure_longest_write(false) < READER_DELAY);
    let longest = measure_longest_write(true);
    assert!(longest < READER_DELAY, "a write took {longest:?}");
}
