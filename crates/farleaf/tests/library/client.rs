//! Connecting, closing, cancellation, limits and streams.

use std::io::Write;
use std::net::TcpListener;
use std::time::{Duration, Instant};

use farleaf::{
    BulkLoadError, Bytes, Cause, ConnectError, Error, MAX_KEY_BYTES, MAX_VALUE_BYTES, Request,
    Response, Worker,
};
use farleaf_fabric::handshake::{ServerHandshake, Token};
use futures::executor::block_on;
use futures::future::join_all;
use futures::{FutureExt, TryStreamExt};

use crate::*;

/// With this timeout, a test finishes only if connecting fails without waiting for it.
const LONG_TIMEOUT: Duration = Duration::from_secs(3600);

#[track_caller]
fn assert_connect_fails(options: Options, expected_text: &str) {
    let error = Client::connect(&options.with_timeout(LONG_TIMEOUT)).unwrap_err();
    assert!(error.to_string().contains(expected_text), "{error}");
}

#[test]
fn connect_names_the_cause_of_a_failure() {
    let mut cluster =
        TestCluster::start_unformatted(3, |server| server.token = Token::new("secret"));
    assert_connect_fails(cluster.get_options().with_token("other"), "token differs");
    assert_connect_fails(cluster.get_options().with_token(""), "requires a token");
    assert_connect_fails(cluster.get_options(), "format");
    (0..3).for_each(|index| cluster.stop_server(index));
    assert_connect_fails(cluster.get_options(), "unreachable memory server 127.0.0.1:");
}

#[test]
fn connect_refuses_another_wire_version() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let options = Options::new(listener.local_addr());
    let server = std::thread::spawn(move || {
        let (_, mut greeting) = ServerHandshake::start(None, [0; _]);
        greeting[8] = 99;
        let (mut stream, _) = listener.accept().unwrap();
        stream.write_all(&greeting).unwrap();
        // The listener stays open, so that a second attempt is not refused.
        (listener, stream)
    });
    assert_connect_fails(options, "wire version 99");
    server.join().unwrap();
}

#[test]
fn connect_times_out_on_a_silent_server() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let options = Options::new(listener.local_addr()).with_timeout(Duration::from_millis(50));
    assert!(matches!(Client::connect(&options), Err(ConnectError::Timeout { .. })));
}

#[test]
fn one_member_is_enough_to_find_the_pool() {
    let cluster = TestCluster::start();
    let address = cluster.get_addresses()[2].replace("127.0.0.1", "localhost");
    assert_eq!(connect_client(&Options::new([address])).insert("key", ""), Ok(true));
    assert_eq!(connect_client(&cluster.get_options()).get("key"), Ok(Some(Bytes::new())));
}

#[test]
fn refuses_oversized_input_and_changes_nothing() {
    let cluster = TestCluster::start();
    let client = connect_client(&cluster.get_options());
    let (key, value) = (vec![0; MAX_KEY_BYTES + 1], vec![0; MAX_VALUE_BYTES + 1]);
    assert_eq!(client.get(&key), Err(Error::KeyTooLarge(key.len())));
    assert_eq!(client.put(&key, ""), Err(Error::KeyTooLarge(key.len())));
    assert_eq!(client.put("", &value), Err(Error::ValueTooLarge(value.len())));
    let entries = [("a", &value[..1]), ("b", &value)];
    assert_eq!(client.put_many(entries), Err(Error::ValueTooLarge(value.len())));
    assert_eq!(client.scan(..).count(), 0);
}

#[test]
fn bulk_load_stops_exactly_at_an_unsorted_key() {
    let cluster = start_cluster(64);
    let client = connect_client(&cluster.get_options());
    // Entries of 16 bytes make 65,536 the first index of the second chunk.
    for sorted_count in [1, 65_536, 100_000_u64] {
        let indexes = (0..sorted_count).chain([sorted_count - 1, sorted_count]);
        let result = client.bulk_load(indexes.map(|index| (index.to_be_bytes(), [0; 8])));
        let BulkLoadError { loaded_count, error } = result.unwrap_err();
        assert!(matches!(error, Error::InvalidRequest(_)), "{error}");
        assert_eq!((loaded_count, client.scan(..).count() as u64), (sorted_count, sorted_count));
    }
}

#[test]
fn scans_span_many_pages_and_mix_entries_with_pages() {
    let cluster = start_cluster(64);
    let client = connect_client(&cluster.get_options().with_threads(2));
    let keys: Vec<_> = (0..300_000_u32).map(u32::to_be_bytes).collect();
    client.bulk_load(keys.iter().map(|key| (key, key))).unwrap();

    let stream = client.as_async().scan(..).reverse().limit(250_000).map_ok(|(key, _)| key);
    let actual: Vec<_> = block_on(stream.try_collect()).unwrap();
    assert!(actual.iter().map(|key| &key[..]).eq(keys[50_000..].iter().rev()));

    let (mut scan, mut actual) = (client.scan(..), Vec::new());
    while let Some(entry) = scan.next() {
        actual.extend(entry.unwrap().0);
        let page = scan.next_page().unwrap().unwrap_or_default();
        assert!(page.get_byte_count() < 2 << 20);
        page.iter().for_each(|(key, _)| actual.extend(key));
    }
    assert!(actual == keys.concat());
}

/// The density changes abruptly, so the ranges that are read in parallel are often empty or too long.
#[test]
fn parallel_scans_of_uneven_keys_are_exact() {
    let cluster = start_cluster(64);
    let client = connect_client(&cluster.get_options().with_threads(3));
    let (mut random, mut position, mut keys) = (fastrand::Rng::with_seed(1), 0_u64, Vec::new());
    while keys.len() < 60_000 {
        let step = 1 << random.u32(..40);
        for _ in 0..random.usize(..8000) {
            position += step;
            keys.push(position.to_be_bytes());
        }
    }
    client.bulk_load(keys.iter().map(|key| (key, [0; 400]))).unwrap();
    for round in 0..12 {
        let (start, end) = (random.usize(..10_000), random.usize(50_000..60_000));
        let limit = random.usize(10_000..70_000);
        let mut scan = client.scan(keys[start]..keys[end]).limit(limit);
        let mut expected = keys[start..end].to_vec();
        if round % 2 == 1 {
            scan = scan.reverse();
            expected.reverse();
        }
        let actual = scan.map(|entry| <[u8; 8]>::try_from(&entry.unwrap().0[..]).unwrap());
        assert!(actual.eq(expected.into_iter().take(limit)), "round {round}");
    }
}

#[test]
fn a_bulk_delete_uses_every_thread_and_removes_exactly_its_range() {
    let cluster = start_cluster(64);
    let client = connect_client(&cluster.get_options().with_threads(3));
    let keys: Vec<_> = (0..40_000_u32).map(u32::to_be_bytes).collect();
    client.bulk_load(keys.iter().map(|key| (key, [0; 400]))).unwrap();
    let count_commits = || {
        let metrics = client.get_metrics().unwrap();
        metrics.iter().map(|metrics| metrics.statistics.commits).collect::<Vec<_>>()
    };
    let initial_counts = count_commits();
    assert_eq!(client.bulk_delete(keys[1000]..=keys[38_999]), Ok(38_000));
    let mut counts = initial_counts.into_iter().zip(count_commits());
    assert!(counts.all(|(initial_count, count)| count > initial_count + 100));
    let remaining = collect_entries(client.scan(..)).into_iter().map(|(key, _)| key);
    assert!(remaining.eq(keys[..1000].iter().chain(&keys[39_000..]).map(Vec::from)));
    assert_eq!((client.bulk_delete(..), client.bulk_delete(..)), (Ok(2000), Ok(0)));
    client.close();
    assert_pool_is_clean(&cluster, 0);
}

#[test]
fn a_bulk_delete_with_too_long_a_bound_deletes_nothing() {
    let cluster = start_cluster(64);
    let client = connect_client(&cluster.get_options().with_max_node_entries(8));
    client.bulk_load((0..2000_u32).map(|index| (index.to_be_bytes(), []))).unwrap();
    assert_eq!(client.bulk_delete(..[0xff; 257]), Err(Error::KeyTooLarge(257)));
    assert_eq!(client.bulk_delete(..), Ok(2000));
}

#[test]
fn batches_larger_than_the_pending_limit_succeed() {
    let cluster = TestCluster::start();
    let client = connect_client(&cluster.get_options().with_max_pending(100));
    let keys: Vec<_> = (0..1000_u32).map(u32::to_le_bytes).collect();
    client.put_many(keys.iter().map(|key| (key, key))).unwrap();
    assert_eq!(client.get_many(&keys), Ok(keys.iter().map(|key| Some(key[..].into())).collect()));
}

#[test]
fn a_lone_call_succeeds_with_any_pending_limit() {
    let cluster = start_cluster(128);
    for (max_pending, thread_count) in [(1, 1), (2, 1), (1, 3), (3, 3)] {
        let options = cluster.get_options().with_timeout(Duration::from_secs(60));
        let client =
            connect_client(&options.with_max_pending(max_pending).with_threads(thread_count));
        let keys = (0..400_000_u64).map(|index| index.pow(3).to_be_bytes());
        assert_eq!(client.bulk_load(keys.map(|key| (key, "arrived"))), Ok(400_000));
        assert_eq!(collect_entries(client.scan(..)).len(), 400_000);
        assert_eq!(client.bulk_delete(..), Ok(400_000));
    }
}

#[test]
fn overload_is_refused_as_not_applied() {
    let cluster = TestCluster::start_with(3, |server| server.latency = Duration::from_millis(5));
    let client = connect_client(&cluster.get_options().with_max_pending(10));
    let puts = (0..1000_u32).map(|index| client.as_async().put(index.to_be_bytes(), ""));
    let errors: Vec<_> = block_on(join_all(puts)).into_iter().filter_map(Result::err).collect();
    assert!(!errors.is_empty());
    assert!(errors.iter().all(|error| *error == Error::NotApplied(Cause::Overloaded)));
    assert_eq!(client.scan(..).count(), 1000 - errors.len());
}

/// Polls `future` once, and never drops it.
fn start_operation(future: impl Future) {
    let mut future = Box::pin(future);
    (&mut future).now_or_never();
    std::mem::forget(future);
}

#[test]
fn close_finishes_the_operations_of_futures_that_are_not_polled_again() {
    let cluster = TestCluster::start();
    let client = connect_client(&cluster.get_options().with_threads(3));
    let other_handle = client.clone();
    for index in 0..1000_u32 {
        start_operation(client.as_async().put(index.to_be_bytes(), ""));
        client.as_async().scan(..).next_page().now_or_never();
    }
    client.close();
    assert_eq!(other_handle.put("", ""), Err(Error::NotApplied(Cause::Closed)));
    assert_pool_is_clean(&cluster, 1000);
}

#[test]
fn the_writes_of_dropped_futures_do_not_follow_later_writes() {
    let cluster = TestCluster::start_with(3, |server| server.latency = Duration::from_millis(10));
    let options = cluster.get_options().with_threads(1).with_timeout(LONG_TIMEOUT);
    let (client, writer) = (connect_client(&options), connect_client(&options));
    let create_key = |prefix: &str, index: u32| format!("{prefix}{index:05}");
    client.bulk_load((0..3000).map(|index| (create_key("old", index), [0; 900]))).unwrap();
    let handle = client.as_async();
    let mut range_delete = Box::pin(handle.delete_range("old".."olz"));
    // The other writes wait in the worker behind these.
    (0..10_000).for_each(|index| start_operation(handle.put(create_key("other", index), "")));
    let (mut put, mut batch) =
        (Box::pin(handle.put("a", "")), Box::pin(handle.put_many([("b", "")])));
    futures::future::join3(&mut range_delete, &mut put, &mut batch).now_or_never();
    client.get_metrics().unwrap();
    drop((range_delete, put, batch));

    let keys = ["a".to_owned(), "b".to_owned(), create_key("old", 1500)];
    writer.put_many(keys.iter().map(|key| (key, "later"))).unwrap();
    client.close();
    assert_eq!(writer.get_many(&keys).unwrap(), vec![Some(Bytes::from_slice(b"later")); 3]);
}

#[test]
fn a_dropped_load_does_not_overwrite_a_later_write() {
    let cluster = TestCluster::start_with(3, |server| {
        (server.memory.capacity_bytes, server.latency) = (64 << 20, Duration::from_millis(10));
    });
    let options = cluster.get_options().with_timeout(LONG_TIMEOUT);
    let (client, writer) = (connect_client(&options), connect_client(&options));
    let create_entries = |length| (0..4000_u32).map(move |it| (it.to_be_bytes(), vec![0; length]));
    // The second load is one request, and takes many commits in these leaves.
    writer.bulk_load(create_entries(900)).unwrap();
    let mut load = Box::pin(client.as_async().bulk_load(create_entries(0)));
    assert_eq!((&mut load).now_or_never(), None);
    while writer.get([0; 4]).unwrap().is_some_and(|value| !value.is_empty()) {}
    drop(load);
    writer.put(3999_u32.to_be_bytes(), "later").unwrap();
    client.close();
    assert_eq!(writer.get(3999_u32.to_be_bytes()).unwrap().as_deref(), Some(&b"later"[..]));
}

#[test]
fn dropping_the_last_async_handle_does_not_wait_for_the_pool() {
    let mut cluster = TestCluster::start();
    let options = cluster.get_options().with_timeout(LONG_TIMEOUT);
    let client = block_on(farleaf::Client::connect(&options)).unwrap();
    (0..3).for_each(|index| cluster.stop_server(index));
    // This write keeps the worker from closing. Dropping its future would cancel it.
    let mut write = Box::pin(client.put("key", "value"));
    assert_eq!((&mut write).now_or_never(), None);
    std::thread::sleep(Duration::from_millis(100));
    assert_eq!((&mut write).now_or_never(), None);
    std::mem::forget(write);
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let started_at = Instant::now();
        drop(client);
        sender.send(started_at.elapsed())
    });
    let duration = receiver.recv_timeout(Duration::from_secs(60)).unwrap();
    assert!(duration < Duration::from_millis(500), "the drop took {duration:?}");
}

#[test]
fn dropping_the_last_blocking_handle_waits_until_the_client_has_closed() {
    let cluster = TestCluster::start();
    let client = connect_client(&cluster.get_options().with_threads(2));
    for index in 0..1000_u32 {
        start_operation(client.as_async().put(index.to_be_bytes(), ""));
    }
    let scan = client.scan(..);
    drop(client);
    drop(scan);
    assert_pool_is_clean(&cluster, 1000);
}

#[test]
fn futures_that_are_never_polled_again_delay_no_other_forever() {
    let cluster = TestCluster::start();
    let client = connect_client(&cluster.get_options());
    for _ in 0..20 {
        let mut stalled: Vec<_> = (0..100).map(|_| Box::pin(client.as_async().get(""))).collect();
        assert!(stalled.iter_mut().all(|future| future.now_or_never().is_none()));
        assert_eq!(client.get(""), Ok(None));
    }
}

#[test]
fn tasks_on_many_threads_get_their_own_answers_while_others_are_cancelled() {
    let cluster = TestCluster::start();
    let options = cluster.get_options().with_threads(2).with_timeout(LONG_TIMEOUT);
    let client = block_on(farleaf::Client::connect(&options)).unwrap();
    let run_task = |client: farleaf::Client, key: [u8; 4]| async move {
        for round in 0..20 {
            let value = [&key[..], &[round]].concat();
            client.get("cancelled").now_or_never();
            client.put(key, &value).await.unwrap();
            assert_eq!(client.get(key).await.unwrap().as_deref(), Some(&value[..]));
        }
    };
    // There are more threads than lanes.
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(80).build().unwrap();
    let spawn_task = |index: u32| runtime.spawn(run_task(client.clone(), index.to_be_bytes()));
    block_on(futures::future::try_join_all((0..2000).map(spawn_task))).unwrap();
    block_on(client.close());
    assert_pool_is_clean(&cluster, 2000);
}

#[test]
fn futures_move_between_threads() {
    let cluster = TestCluster::start();
    let options = cluster.get_options();
    let task = async move {
        let client = farleaf::Client::connect(&options).await.unwrap();
        client.bulk_load([("a", "1")]).await.unwrap();
        client.put_many([("b", "2")]).await.unwrap();
        client.compare_and_swap("c", None, Some(b"3")).await.unwrap().unwrap();
        assert_eq!(client.get_many(["a", "b", "c"]).await.unwrap().iter().flatten().count(), 3);
        assert_eq!(client.scan(..).next_page().await.unwrap().unwrap().len(), 3);
        assert!(client.get_metrics().await.unwrap()[0].traffic.frame_count > 0);
        client.close().await;
    };
    std::thread::spawn(|| block_on(task)).join().unwrap();
}

#[test]
fn operations_time_out_without_a_pool() {
    let mut cluster = TestCluster::start();
    let client = connect_client(&cluster.get_options().with_timeout(Duration::from_secs(1)));
    (0..3).for_each(|index| cluster.stop_server(index));
    assert_eq!(client.get(""), Err(Error::NotApplied(Cause::Timeout)));
    let mut scan = client.scan(..);
    assert_eq!((scan.next(), scan.next()), (Some(Err(Error::NotApplied(Cause::Timeout))), None));
}

#[test]
fn a_worker_rejoins_after_its_caller_stops_polling() {
    let cluster = TestCluster::start();
    let options = cluster.get_options().with_timeout(Duration::from_secs(2));
    let mut worker = Worker::connect(&options).unwrap();
    // Longer than the lease, and than the timeout of a request submitted at the last poll.
    std::thread::sleep(Duration::from_millis(2100));
    worker.submit(1, Request::Get(Bytes::new()));
    let mut results = Vec::new();
    worker.close_with(|completion| results.push(completion.result));
    assert_eq!(results, [Ok(Response::Value(None))]);
}

#[test]
fn connect_succeeds_while_a_member_is_down() {
    let mut cluster = TestCluster::start_with(4, |_| {});
    connect_client(&cluster.get_options()).put("key", "value").unwrap();
    cluster.stop_server(0);
    assert_eq!(connect_client(&cluster.get_options()).update("key", "new"), Ok(true));
}
