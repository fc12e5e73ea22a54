//! Calls that must end, and the end of a client.

use std::cell::RefCell;
use std::ops::Bound::Unbounded;
use std::task::Poll;
use std::thread;
use std::time::{Duration, Instant};

use farleaf::{Cause, Error, KeyRange, Request, Response, Worker};
use futures::TryStreamExt;
use futures::executor::block_on;
use futures::future::try_join_all;

use crate::*;

#[test]
fn a_close_is_graceful_although_it_takes_longer_than_any_operation_may() {
    let cluster = TestCluster::start_with(3, |server| server.latency = Duration::from_millis(20));
    let initial_count = cluster.count_leases();
    let options = cluster.get_options().with_timeout(Duration::from_millis(1));
    connect_client(&options.with_connect_timeout(Duration::from_secs(60))).close();
    // The lease of a crashed worker stays until another one has recovered it.
    assert_eq!(cluster.count_leases(), initial_count);
}

/// Writes a key when its thread exits.
struct FinalWriter(Client);

impl Drop for FinalWriter {
    fn drop(&mut self) {
        self.0.put("final", "value").unwrap();
    }
}

#[test]
fn a_blocking_client_works_in_the_destructor_of_a_thread_local() {
    thread_local!(static WRITER: RefCell<Option<FinalWriter>> = const { RefCell::new(None) });
    let cluster = TestCluster::start();
    let client = connect_client(&cluster.get_options());
    let use_client = move || {
        WRITER.set(Some(FinalWriter(client)));
        WRITER.with_borrow(|writer| writer.as_ref().unwrap().0.put("key", "value").unwrap());
    };
    thread::spawn(use_client).join().unwrap();
    assert_pool_is_clean(&cluster, 2);
}

#[test]
fn a_bulk_delete_ends_while_inserts_add_parents_to_its_range() {
    let cluster = start_cluster(64);
    let options =
        cluster.get_options().with_max_node_entries(4).with_timeout(Duration::from_secs(60));
    let (writer, deleter) = (connect_client(&options), connect_client(&options.with_threads(2)));
    let insert_batch = |number: u64| {
        let keys = (200 * number..200 * (number + 1)).map(u64::to_be_bytes);
        writer.bulk_load(keys.map(|key| (key, ""))).unwrap();
    };
    insert_batch(0);
    // The caller of the delete is slower than the inserts: they add 12 parents before each of its polls.
    let mut deletion = std::pin::pin!(deleter.as_async().bulk_delete(..));
    let mut batch_count = 1;
    let deleted_count = block_on(std::future::poll_fn(|context| {
        assert!(batch_count < 200, "the delete follows the inserts");
        insert_batch(batch_count);
        batch_count += 1;
        deletion.as_mut().poll(context)
    }));
    assert!(deleted_count.unwrap() >= 200);
}

fn create_entries(entry_count: u32) -> impl Iterator<Item = ([u8; 4], &'static str)> {
    (0..entry_count).map(|index| (index.to_be_bytes(), "arrived"))
}

/// Starts `call`, and returns its result while `client` closes. Later operations must fail.
fn finish_during_close<T>(client: &Client, call: impl Future<Output = T>) -> T {
    let (client, mut call) = (client.as_async(), std::pin::pin!(call));
    block_on(async {
        if let Poll::Ready(result) = futures::poll!(&mut call) {
            client.close().await;
            return result;
        }
        let mut closing = std::pin::pin!(client.close());
        let has_closed = futures::poll!(&mut closing).is_ready();
        let closed_error = Error::NotApplied(Cause::Closed);
        assert_eq!(client.put("late", "").await, Err(closed_error.clone()));
        assert_eq!(client.put_many([("late", "")]).await, Err(closed_error));
        let result = call.await;
        if !has_closed {
            closing.await;
        }
        result
    })
}

#[test]
fn close_finishes_started_batches_loads_and_bulk_deletes() {
    let cluster = start_cluster(64);
    let connect = || connect_client(&cluster.get_options().with_timeout(Duration::from_secs(60)));
    let client = connect();
    finish_during_close(&client, client.as_async().put_many(create_entries(10_000))).unwrap();
    let (client, keys) = (connect(), create_entries(10_000).map(|(key, _)| key));
    let values = finish_during_close(&client, client.as_async().get_many(keys)).unwrap();
    assert_eq!(values.iter().flatten().count(), 10_000);
    let client = connect();
    let load = client.as_async().bulk_load(create_entries(200_000));
    assert_eq!(finish_during_close(&client, load), Ok(200_000));
    let client = connect();
    assert_eq!(finish_during_close(&client, client.as_async().bulk_delete(..)), Ok(200_000));
    assert_pool_is_clean(&cluster, 0);
}

#[test]
fn close_returns_although_a_started_batch_is_not_polled() {
    let cluster = start_cluster(64);
    let client = connect_client(&cluster.get_options());
    let mut call = std::pin::pin!(client.as_async().put_many(create_entries(100_000)));
    block_on(async {
        assert!(futures::poll!(&mut call).is_pending());
        client.as_async().close().await;
        assert_eq!(call.await, Err(Error::Incomplete(Cause::Closed)));
    });
}

#[test]
fn close_finishes_a_started_scan_and_refuses_a_later_one() {
    let cluster = start_cluster(64);
    let options = cluster.get_options().with_threads(2).with_timeout(Duration::from_secs(60));
    connect_client(&options).bulk_load(create_entries(200_000)).unwrap();
    let client = connect_client(&options);
    let (mut scan, mut later_scan) = (client.as_async().scan(..), client.scan(..));
    let keys = (&mut scan).map_ok(|(key, _)| key.to_vec()).try_collect::<Vec<_>>();
    let started_at = Instant::now();
    let keys = finish_during_close(&client, keys).unwrap();
    assert!(keys.into_iter().eq(create_entries(200_000).map(|(key, _)| key)));
    assert!(started_at.elapsed() < options.get_timeout(), "close has waited for an ended scan");
    assert_eq!(later_scan.next(), Some(Err(Error::NotApplied(Cause::Closed))));
    assert_eq!(later_scan.next(), None);
}

#[test]
fn close_finishes_a_scan_whose_consumer_takes_longer_than_the_timeout_for_one_page() {
    let cluster = start_cluster(64);
    connect_client(&cluster.get_options()).bulk_load(create_entries(10_000)).unwrap();
    let timeout = Duration::from_secs(2);
    let client = connect_client(&cluster.get_options().with_timeout(timeout));
    let mut scan = client.scan(..);
    scan.next().unwrap().unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| client.close());
        for _ in 0..30 {
            std::thread::sleep(timeout / 20);
            scan.next().unwrap().unwrap();
        }
        assert_eq!(scan.map(Result::unwrap).count(), 10_000 - 31);
    });
}

#[test]
fn close_returns_although_a_started_scan_is_idle_and_the_rest_of_the_scan_fails() {
    let cluster = start_cluster(64);
    let client = connect_client(&cluster.get_options());
    client.bulk_load(create_entries(10_000)).unwrap();
    let mut scan = client.scan(..);
    scan.next().unwrap().unwrap();
    client.close();
    assert_eq!(scan.last(), Some(Err(Error::NotApplied(Cause::Closed))));
}

/// Asserts that a closing worker with `timeout` deletes all of `entry_count` entries. Returns how long that took.
fn delete_range_while_closing(entry_count: u32, timeout: Duration) -> Duration {
    let cluster = TestCluster::start_with(3, |server| {
        (server.memory.capacity_bytes, server.latency) = (128 << 20, Duration::from_millis(10));
    });
    let options = cluster.get_options().with_max_node_entries(4);
    connect_client(&options.clone().with_timeout(Duration::from_secs(60)))
        .bulk_load(create_entries(entry_count))
        .unwrap();
    let options = options.with_timeout(timeout).with_connect_timeout(Duration::from_secs(60));
    let mut worker = Worker::connect(&options).unwrap();
    let (mut results, started_at) = (Vec::new(), Instant::now());
    worker.submit(1, Request::DeleteRange(KeyRange { start: Unbounded, end: Unbounded }));
    worker.close_with(|completion| results.push(completion.result));
    assert_eq!(results, [Ok(Response::Deleted(entry_count.into()))]);
    let duration = started_at.elapsed();
    assert_pool_is_clean(&cluster, 0);
    duration
}

/// The range doubles until its delete is long enough, so the test does not depend on the speed of the host.
#[test]
fn a_closing_worker_finishes_a_range_delete_that_takes_longer_than_two_timeouts() {
    let (timeout, mut entry_count) = (Duration::from_secs(1), 1500);
    while delete_range_while_closing(entry_count, timeout) <= 2 * timeout {
        entry_count *= 2;
    }
}

#[test]
fn a_worker_that_is_polled_more_than_once_per_second_keeps_its_lease() {
    let cluster = TestCluster::start();
    let mut worker = Worker::connect(&cluster.get_options()).unwrap();
    for _ in 0..10 {
        let started_at = Instant::now();
        thread::sleep(Duration::from_millis(600));
        worker.poll(Some(Duration::ZERO)).unwrap();
        // A thread that is descheduled for a second loses its lease by design.
        if started_at.elapsed() > Duration::from_millis(900) {
            worker = Worker::connect(&cluster.get_options()).unwrap();
        }
        assert_eq!(worker.get_metrics().statistics.sessions_lost, 0);
    }
}

#[test]
fn a_range_delete_does_not_time_out_behind_long_ones_of_other_ranges() {
    let cluster = TestCluster::start_with(3, |server| {
        (server.memory.capacity_bytes, server.latency) = (128 << 20, Duration::from_millis(10));
    });
    let options =
        cluster.get_options().with_max_node_entries(4).with_timeout(Duration::from_secs(60));
    let loader = connect_client(&options);
    let starts = (0..40_u32).map(|index| index << 16);
    let load_range = |start: u32| {
        loader.as_async().bulk_load((start..start + 1000).map(|index| (index.to_be_bytes(), "")))
    };
    block_on(try_join_all(starts.clone().map(load_range))).unwrap();
    loader.close();
    let options = options.with_timeout(Duration::from_secs(1)).with_threads(1);
    let client = connect_client(&options.with_connect_timeout(Duration::from_secs(60)));
    let delete_range = |start: u32| {
        client.as_async().delete_range(start.to_be_bytes()..(start + 1000).to_be_bytes())
    };
    assert_eq!(block_on(try_join_all(starts.map(delete_range))), Ok(vec![1000; 40]));
}
