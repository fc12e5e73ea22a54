//! Clients that hold memory for long block no other, and no command waits for it beyond its timeout.

use std::io::{BufRead, ErrorKind, Read, Write};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use farleaf::blocking::Client;
use farleaf::testing::TestCluster;
use farleaf_resp::{Server, ServerOptions};

use crate::support::*;

const TIMEOUT: Duration = Duration::from_secs(2);

/// Starts a server whose budget is 10 MiB, on a pool with a value of 64 KiB at the key `large`.
fn start_with_large_value() -> Fixture {
    start_with_memory_bound(16 << 20, Duration::ZERO, TIMEOUT)
}

/// As [`start_with_large_value`], with `timeout` and a latency of 5 ms.
fn start_with_slow_large_value(timeout: Duration) -> Fixture {
    start_with_memory_bound(16 << 20, Duration::from_millis(5), timeout)
}

fn start_with_memory_bound(max_bytes: usize, latency: Duration, timeout: Duration) -> Fixture {
    let cluster = TestCluster::start_with(3, |server| server.latency = latency);
    let client = Client::connect(&cluster.get_options().with_timeout(TEST_TIMEOUT)).unwrap();
    client.put_many(["large", "l"].map(|key| (key, [b'v'; farleaf::MAX_VALUE_BYTES]))).unwrap();
    let mut options = ServerOptions::new("127.0.0.1:0", cluster.get_options());
    options.client = options.client.with_timeout(timeout);
    options.max_buffered_bytes_per_thread = max_bytes;
    Fixture { server: Server::start(options).unwrap(), cluster }
}

fn create_multi_get(key_count: usize) -> String {
    format!("MGET{}\r\n", " large".repeat(key_count))
}

/// Returns a client that has read only the first line of a reply of 64 MiB. On a busy host that `MGET` can
/// time out, and is then repeated.
fn start_large_reply(fixture: &Fixture) -> RawClient {
    let mut client = fixture.connect();
    wait_until(|| {
        let mut line = String::new();
        client.send(create_multi_get(1000));
        client.0.read_line(&mut line).unwrap();
        assert!(line == "*1000\r\n" || line.starts_with("-TRYAGAIN "), "{line}");
        line.starts_with('*')
    });
    client
}

/// Runs `check` while a client reads a reply of 64 MiB, which takes it 25 s.
fn run_during_slow_read(fixture: &Fixture, check: impl FnOnce() + Send) {
    let (mut reader, mut buffer) = (start_large_reply(fixture), vec![0; 128 << 10]);
    thread::scope(|scope| {
        let checker = scope.spawn(check);
        while !checker.is_finished() {
            reader.0.read_exact(&mut buffer).unwrap();
            thread::sleep(Duration::from_millis(50));
        }
    });
}

#[test]
fn a_slow_reader_of_a_large_reply_blocks_no_other_connection() {
    let fixture = start_with_large_value();
    run_during_slow_read(&fixture, || {
        fixture.connect().check_script(&[("SET k v", "+OK"), ("GET k", r#""v""#)]);
    });
}

#[test]
fn a_multi_get_that_waits_for_memory_fails_at_its_timeout_and_succeeds_later() {
    let timeout = Duration::from_secs(6);
    let fixture = start_with_memory_bound(16 << 20, Duration::ZERO, timeout);
    let mut clients = [0; 2].map(|_| fixture.connect());
    // After small results all lookups start at once, and the results without room are discarded.
    clients[0].run_command(&format!("EXISTS{}", " absent".repeat(100)));
    run_during_slow_read(&fixture, || {
        let sent_at = Instant::now();
        clients.iter_mut().for_each(|client| client.send(create_multi_get(400)));
        for client in &mut clients {
            let (reply, duration) = (client.receive_reply(), sent_at.elapsed());
            assert!(reply.starts_with("-TRYAGAIN "), "after {duration:?}: {reply:.80}");
            assert!(duration < timeout * 6 / 5, "the reply took {duration:?}");
        }
    });
    for client in &mut clients {
        client.send(create_multi_get(400));
        assert!(client.receive_reply().len() > 400 * farleaf::MAX_VALUE_BYTES);
    }
}

/// The largest values of 200 keys would take 12.5 MiB.
#[test]
fn a_transaction_of_reads_waits_for_memory_only_if_its_values_need_it() {
    let fixture = start_with_memory_bound(16 << 20, Duration::ZERO, TEST_TIMEOUT);
    let [mut small, mut large] = [0; 2].map(|_| fixture.connect());
    let keys: String = (0..199).map(|index| format!(" k{index}")).collect();
    let start_transaction = |client: &mut RawClient, keys: &str, later_command: &str| {
        client.send(format!("MULTI\r\nMGET{keys}\r\nEXEC\r\n{later_command}"));
        assert_eq!([0; 2].map(|_| client.receive_reply()), ["+OK", "+QUEUED"]);
    };
    let value = format!("{:?}", "v".repeat(farleaf::MAX_VALUE_BYTES));
    // The slow reader fails if it reaches the end of its reply.
    run_during_slow_read(&fixture, || {
        start_transaction(&mut large, &" l".repeat(200), "SET l new\r\n");
        for _ in 0..3 {
            start_transaction(&mut small, &format!("{keys} large"), "");
            assert!(small.receive_reply() == format!("*[*[{}{value}]]", "$-1 ".repeat(199)));
        }
        assert!(fixture.connect().run_command("GET l") == value, "the SET has not waited");
    });
    assert!(large.receive_reply() == format!("*[*[{}]]", vec![value; 200].join(" ")));
    assert_eq!(large.receive_reply(), "+OK");
}

#[test]
fn a_transaction_whose_values_exceed_the_free_memory_fails_at_its_timeout() {
    let timeout = Duration::from_secs(4);
    let fixture = start_with_memory_bound(16 << 20, Duration::ZERO, timeout);
    run_during_slow_read(&fixture, || {
        let (mut client, sent_at) = (fixture.connect(), Instant::now());
        client.send(format!("MULTI\r\n{}EXEC\r\n", create_multi_get(200)));
        let ([_, _, reply], duration) = ([0; 3].map(|_| client.receive_reply()), sent_at.elapsed());
        assert!(reply.starts_with("-TRYAGAIN "), "{reply:.80}");
        assert!((timeout / 2..get_max_reply_time(timeout)).contains(&duration), "{duration:?}");
        client.check_script(&[("SET k v", "+OK")]);
    });
}

/// Each connection has an equal share of the reserve, whichever user it belongs to.
#[test]
#[should_panic(expected = "known issue: a reply of 1 MiB has found no memory")]
fn many_connections_with_unread_replies_leave_memory_for_a_medium_reply() {
    let fixture = start_with_memory_bound(16 << 20, Duration::ZERO, Duration::from_millis(1500));
    let mut replies = Vec::new();
    run_during_slow_read(&fixture, || {
        while replies.len() < 10 && replies.iter().all(|it: &String| it.starts_with('*')) {
            let mut readers = [0; 30].map(|_| fixture.connect());
            readers.iter_mut().for_each(|reader| reader.send("GET large\r\n".repeat(200)));
            thread::sleep(Duration::from_millis(200));
            replies.push(fixture.connect().run_command(create_multi_get(16).trim_end()));
        }
    });
    assert!(
        replies.iter().all(|it| it.starts_with('*')),
        "known issue: a reply of 1 MiB has found no memory"
    );
}

#[test]
fn replies_behind_a_range_delete_block_no_other_connection() {
    let (fixture, client) = Fixture::start_with_slow_range(TIMEOUT);
    client.put("large", [b'v'; farleaf::MAX_VALUE_BYTES]).unwrap();
    let _deleter = fixture.start_slow_range_delete(&client, "");
    let (mut other, lookups) = (fixture.connect(), "GET large\r\n".repeat(1000));
    let _readers = [0; 10].map(|_| {
        let mut reader = fixture.connect();
        reader.send(format!("PING\r\n{SLOW_RANGE_DELETE}{lookups}"));
        assert_eq!(reader.receive_reply(), "+PONG");
        other.check_script(&[("GET absent", "$-1")]);
        reader
    });
    assert!(client.scan_prefix("old:").next().is_some(), "a lookup has waited for the delete");
}

/// Sends an `MGET` of `key_count` values of 64 KiB from each of `client_count` clients to a server whose budget is 10 MiB, where
/// they run one at a time. Returns the start of each reply, and when that arrived.
fn run_concurrent_multi_gets(
    client_count: usize,
    key_count: usize,
    fixture: &Fixture,
) -> Vec<(String, Duration)> {
    let run_client = || {
        let (mut client, mut start) = (fixture.connect(), [0; 4]);
        client.send(create_multi_get(key_count));
        let sent_at = Instant::now();
        client.0.read_exact(&mut start).unwrap();
        let duration = sent_at.elapsed();
        // An unread command would turn `TRYAGAIN` for the `MGET` into `UNKNOWN`.
        client.send("QUIT\r\n");
        std::io::copy(&mut client.0, &mut std::io::sink()).unwrap();
        (String::from_utf8_lossy(&start).into_owned(), duration)
    };
    thread::scope(|scope| {
        let threads: Vec<_> = (0..client_count).map(|_| scope.spawn(run_client)).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

#[test]
fn multi_gets_that_wait_for_each_other_all_succeed_if_their_timeout_suffices() {
    let replies = run_concurrent_multi_gets(20, 100, &start_with_slow_large_value(TEST_TIMEOUT));
    assert!(replies.iter().all(|(start, _)| start == "*100"), "{replies:?}");
}

/// Returns the time within which an `MGET` that has waited for memory is answered. It fails after 1.2 times
/// `timeout`, and with the default of 1.5 s its reply must precede the 2 s of Jedis.
fn get_max_reply_time(timeout: Duration) -> Duration {
    timeout * 4 / 3
}

/// The latency alone makes the whole queue take more than five timeouts.
#[test]
fn multi_gets_that_wait_for_each_other_are_answered_at_their_timeout() {
    let timeout = Duration::from_secs(4);
    let fixture = start_with_memory_bound(16 << 20, Duration::from_millis(10), timeout);
    let replies = run_concurrent_multi_gets(80, 100, &fixture);
    assert!(replies.iter().any(|(start, _)| start == "*100"), "{replies:?}");
    for (start, duration) in replies {
        assert!(start == "*100" || start == "-TRY", "{start}");
        assert!(duration < get_max_reply_time(timeout), "the reply {start} took {duration:?}");
    }
}

/// The latency alone makes each take longer than the timeout.
#[test]
fn multi_gets_of_the_largest_size_are_answered_at_their_timeout() {
    let timeout = Duration::from_secs(3);
    let fixture = start_with_memory_bound(16 << 20, Duration::from_millis(10), timeout);
    for (start, duration) in run_concurrent_multi_gets(3, 1000, &fixture) {
        assert!(
            start == "-TRY" && duration < get_max_reply_time(timeout),
            "the reply {start} took {duration:?}"
        );
    }
    let replies = run_concurrent_multi_gets(3, 1000, &start_with_slow_large_value(TEST_TIMEOUT));
    assert!(replies.iter().all(|(start, _)| start == "*100"), "{replies:?}");
}

#[test]
fn the_command_behind_a_multi_get_whose_discarded_lookups_time_out_gets_a_reply() {
    let fixture = start_with_slow_large_value(TIMEOUT);
    // The `PING` starts with the `MGET`, or arrives after the first result has been discarded.
    for (early_command, late_command) in [("PING\r\n", ""), ("", "PING\r\n")] {
        let mut client = fixture.connect();
        client.run_command(&format!("EXISTS{}", " absent".repeat(100)));
        client.send(create_multi_get(1020) + early_command);
        thread::sleep(TIMEOUT / 2);
        client.send(late_command);
        assert!(client.receive_reply().starts_with('-'));
        assert_eq!(client.receive_reply(), "+PONG");
    }
}

/// The latency alone makes its 62 windows take longer than the timeout.
#[test]
fn a_read_of_many_windows_of_keys_has_one_timeout() {
    let timeout = Duration::from_secs(6);
    let (fixture, _) = Fixture::start_with_latency(Duration::from_millis(100), timeout);
    for command in ["MGET", "EXISTS"] {
        let (mut client, command) =
            (fixture.connect(), format!("{command}{}", " k".repeat(250_000)));
        let sent_at = Instant::now();
        let (reply, duration) = (client.run_command(&command), sent_at.elapsed());
        assert!(
            reply.starts_with("-TRYAGAIN ") && duration < timeout * 6 / 5,
            "{duration:?}: {reply:.80}"
        );
    }
}

#[test]
fn a_multi_get_of_many_windows_of_keys_succeeds_if_its_timeout_suffices() {
    let (fixture, client) = Fixture::start_with_latency(Duration::from_millis(50), TEST_TIMEOUT);
    client.put("last", "v").unwrap();
    let reply = fixture.connect().run_command(&format!("MGET{} last", " k".repeat(250_000)));
    assert!(reply == format!(r#"*[{}"v"]"#, "$-1 ".repeat(250_000)), "{reply:.80}");
}

#[test]
fn large_reads_finish_one_after_the_other() {
    let (fixture, _) = Fixture::start_with_latency(Duration::from_millis(30), TEST_TIMEOUT);
    let (command, started_at) = (format!("EXISTS{}", " k".repeat(50_000)), Instant::now());
    let run_client = || {
        assert_eq!(fixture.connect().run_command(&command), ":0");
        started_at.elapsed()
    };
    let mut durations =
        thread::scope(|scope| [0; 8].map(|_| scope.spawn(run_client)).map(|it| it.join().unwrap()));
    durations.sort_unstable();
    assert!(durations[0] < durations[7] / 2, "{durations:?}");
}

#[test]
fn a_small_multi_get_whose_first_value_is_large_waits_for_no_large_read() {
    let fixture = start_with_memory_bound(256 << 20, Duration::from_millis(50), TEST_TIMEOUT);
    let mut large_reader = fixture.connect();
    large_reader.send(format!("EXISTS{}\r\n", " k".repeat(400_000)));
    // The first may overtake the large read. A new connection has no estimate of its values.
    for _ in 0..2 {
        let reply = fixture.connect().run_command(&format!("MGET large{}", " k".repeat(600)));
        assert!(reply.starts_with("*["), "{reply:.80}");
    }
    large_reader.0.get_ref().set_nonblocking(true).unwrap();
    assert!(large_reader.0.fill_buf().is_err(), "the large read has finished first");
}

/// One alone takes half of the timeout, so none finishes if they share the links or take equal turns.
#[test]
fn large_multi_gets_keep_succeeding_while_their_clients_overload_the_links() {
    const CLIENT_COUNT: u32 = 5;
    const EXPECTED_COUNT: u32 = 3;
    let (fixture, client) = Fixture::start_with_latency(Duration::from_millis(40), TEST_TIMEOUT);
    client.put("large", [b'v'; farleaf::MAX_VALUE_BYTES]).unwrap();
    let run_multi_get = |connection: &mut redis::Connection| {
        redis::cmd("MGET").arg(&["large"; 900]).exec(connection)
    };
    let sent_at = Instant::now();
    run_multi_get(&mut fixture.connect_redis("", "resp2").unwrap()).unwrap();
    let (timeout, cluster) = (2 * sent_at.elapsed(), fixture.cluster);
    drop(fixture.server);
    let mut options = ServerOptions::new("127.0.0.1:0", cluster.get_options());
    options.client = options.client.with_timeout(timeout);
    let fixture = Fixture { server: Server::start(options).unwrap(), cluster };

    let (started_at, late_success_count) = (Instant::now(), AtomicU32::new(0));
    let run_client = || {
        let mut connection = fixture.connect_redis("", "resp2").unwrap();
        while started_at.elapsed() < 16 * timeout
            && late_success_count.load(Relaxed) < EXPECTED_COUNT
        {
            let is_late = started_at.elapsed() > 2 * timeout;
            let is_success = run_multi_get(&mut connection).is_ok();
            late_success_count.fetch_add((is_late && is_success).into(), Relaxed);
        }
    };
    thread::scope(|scope| {
        for _ in 0..CLIENT_COUNT {
            scope.spawn(run_client);
            thread::sleep(timeout / CLIENT_COUNT);
        }
    });
    let count = late_success_count.into_inner();
    assert!(count >= EXPECTED_COUNT, "{count} have succeeded with a timeout of {timeout:?}");
}

/// Each count takes at least three round trips. With 19 at a time, the last would wait for over 3 s.
#[test]
fn the_counts_of_many_connections_run_together() {
    let (fixture, client) = Fixture::start_with_latency(Duration::from_millis(100), TIMEOUT);
    client.bulk_load((0..5000_u32).map(|index| (index.to_be_bytes(), []))).unwrap();
    let mut clients = [0; 200].map(|_| fixture.connect());
    clients.iter_mut().for_each(|client| client.send("DBSIZE\r\n"));
    clients.iter_mut().for_each(|client| assert_eq!(client.receive_reply(), ":5000"));
}

/// The first 128 take more than a timeout, and end together.
#[test]
fn a_pipeline_of_counts_may_take_longer_than_the_timeout() {
    let (fixture, client) = Fixture::start_with_latency(Duration::from_millis(100), TIMEOUT);
    client.bulk_load((0..13_000_u32).map(|index| (index.to_be_bytes(), []))).unwrap();
    let mut client = fixture.connect();
    client.send("DBSIZE\r\n".repeat(130));
    (0..130).for_each(|_| assert_eq!(client.receive_reply(), ":13000"));
}

#[test]
fn a_page_may_wait_for_such_counts() {
    let (fixture, client) = Fixture::start_with_latency(Duration::from_millis(100), TIMEOUT);
    client.bulk_load((0..13_000_u32).map(|index| (index.to_be_bytes(), []))).unwrap();
    let mut client = fixture.connect();
    client.send("DBSIZE\r\n".repeat(128) + "RANGE [z +\r\n");
    (0..128).for_each(|_| assert_eq!(client.receive_reply(), ":13000"));
    let reply = client.receive_reply();
    assert!(!reply.starts_with('-'), "{reply}");
}

/// The slow log has one entry for the operations that finish together.
#[test]
fn a_pipeline_of_short_counts_needs_few_round_trips() {
    let cluster = TestCluster::start_with(3, |it| it.latency = Duration::from_millis(100));
    let mut options = ServerOptions::new("127.0.0.1:0", cluster.get_options());
    options.client = options.client.with_timeout(TEST_TIMEOUT);
    let fixture = Fixture { server: Server::start(options).unwrap(), cluster };
    let mut client = fixture.connect();
    client.check_script(&[("COUNTRANGE - +", ":0"), ("SLOWLOG RESET", "+OK")]);
    client.send("COUNTRANGE - +\r\n".repeat(128));
    (0..128).for_each(|_| assert_eq!(client.receive_reply(), ":0"));
    let round_count: usize = client.run_command("SLOWLOG LEN")[1..].parse().unwrap();
    assert!((1..12).contains(&round_count), "round_count={round_count}");
}

#[test]
fn a_client_that_leaves_a_large_reply_unread_is_closed_when_another_needs_its_memory() {
    let fixture = start_with_large_value();
    let (mut client, _stalled) = (fixture.connect(), start_large_reply(&fixture));
    thread::sleep(Duration::from_secs(2));
    client.send(create_multi_get(400));
    assert!(client.receive_reply().len() > 400 * farleaf::MAX_VALUE_BYTES);
}

/// The client acts as go-redis 9 does, behind a proxy that delays the second command of its pipeline.
#[test]
#[should_panic(expected = "known issue: a short pipeline that a proxy has divided")]
fn a_pipeline_that_stalls_within_its_first_512_bytes_runs_its_write_once() {
    // With room for two lookups at a time, the latency alone makes the `MGET` time out.
    let fixture = start_with_memory_bound(1 << 20, Duration::from_millis(50), TIMEOUT);
    let (mut client, mut insert_reply) = (fixture.connect(), String::new());
    client.run_command("HELLO 3");
    let multi_get = redis::cmd("MGET").arg(&["l"; 70]).get_packed_command();
    assert!(multi_get.len() < 512);
    let mut run_pipeline = || {
        client.send(&multi_get);
        let first_reply = client.receive_reply();
        insert_reply = client.run_command("SETNX k v");
        first_reply
    };
    let first_reply = run_pipeline();
    assert!(first_reply.starts_with('-'), "the MGET did not time out");
    if first_reply.starts_with("-TRYAGAIN ") {
        run_pipeline();
    }
    assert!(
        insert_reply != ":0",
        "known issue: a short pipeline that a proxy has divided ran twice"
    );
}

/// Runs commands while 30 clients each send `start` of 1 MiB, and then `piece` ten times per second.
fn check_beside_slow_senders(start: &str, piece: &str) {
    let fixture = start_with_memory_bound(16 << 20, Duration::ZERO, Duration::from_secs(5));
    let mut client = fixture.connect();
    let senders = [0; 30].map(|_| {
        let mut sender = fixture.connect().0.into_inner();
        let (stream, start, piece) =
            (sender.try_clone().unwrap(), start.to_owned(), piece.to_owned());
        thread::spawn(move || {
            let mut result = sender.write_all(start.as_bytes());
            while result.is_ok() {
                thread::sleep(Duration::from_millis(100));
                result = sender.write_all(piece.as_bytes());
            }
        });
        stream
    });
    for _ in 0..20 {
        thread::sleep(Duration::from_millis(50));
        client.check_script(&[("SET k v", "+OK"), ("GET k", r#""v""#)]);
    }
    let text = "x".repeat(2 << 20);
    // It can wait for the memory of the senders until it expires itself.
    wait_until(|| {
        client.send(format!("*2\r\n$4\r\nECHO\r\n${}\r\n{text}\r\n", text.len()));
        let reply = client.receive_reply();
        assert!(reply == format!("{text:?}") || reply.starts_with("-TRYAGAIN "), "{reply:.80}");
        let has_failed = reply.starts_with('-');
        if has_failed {
            // Its input has filled the socket, so the server may close the connection after that reply.
            let mut failed_client = std::mem::replace(&mut client, fixture.connect());
            _ = failed_client.0.get_mut().write_all(b"QUIT\r\n");
            let rest = failed_client.read_until_close();
            assert!(matches!(&*rest, "" | "+OK\r\n"), "a part of the ECHO has run: {rest:.80}");
        }
        !has_failed
    });
    senders.iter().for_each(|sender| _ = sender.shutdown(std::net::Shutdown::Both));
}

#[test]
fn requests_that_grow_by_single_bytes_block_no_other_connection() {
    check_beside_slow_senders(
        &format!("*2\r\n$4\r\nECHO\r\n$4000000\r\n{}", "x".repeat(1 << 20)),
        "x",
    );
}

#[test]
fn transactions_that_grow_by_single_commands_block_no_other_connection() {
    let command = format!("*2\r\n$4\r\nECHO\r\n$16384\r\n{}\r\n", "x".repeat(16384));
    check_beside_slow_senders(&format!("MULTI\r\n{}", command.repeat(64)), "PING\r\n");
}

/// Sends the first `length` bytes of an `ECHO` of 4,000,000 bytes from another thread.
fn start_large_echo(client: &RawClient, length: usize) -> thread::JoinHandle<std::io::Result<()>> {
    let mut stream = client.0.get_ref().try_clone().unwrap();
    let start = format!("*2\r\n$4\r\nECHO\r\n$4000000\r\n{}", "x".repeat(length));
    thread::spawn(move || stream.write_all(start.as_bytes()))
}

/// If an incomplete request exhausts the budget, the next command waits until its sender has been closed.
fn check_budget_beside_incomplete_request(fixture: &Fixture) {
    let (sender, mut client) = (fixture.connect(), fixture.connect());
    start_large_echo(&sender, 2_200_000);
    for _ in 0..20 {
        thread::sleep(Duration::from_millis(50));
        client.check_script(&[("SET k v", "+OK")]);
    }
    let mut stream = sender.0.into_inner();
    stream.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    let is_open = stream.read(&mut [0]).is_err_and(|it| it.kind() == ErrorKind::WouldBlock);
    assert!(is_open, "a SET has waited for the memory of the incomplete request");
    stream.shutdown(std::net::Shutdown::Both).unwrap();
}

/// A buffer of 2 MiB fits into the shared 3.75 MiB, and one of 4 MiB exceeds the whole budget.
#[test]
fn an_input_buffer_grows_only_within_its_grant() {
    let fixture = start_with_memory_bound(8 << 20, Duration::ZERO, TEST_TIMEOUT);
    run_during_slow_read(&fixture, || check_budget_beside_incomplete_request(&fixture));
}

#[test]
fn the_exemption_covers_the_buffers_of_a_large_request() {
    let fixture = start_with_memory_bound(4 << 20, Duration::ZERO, TEST_TIMEOUT);
    check_budget_beside_incomplete_request(&fixture);
}

/// Returns a client that has received the failure of an `ECHO`, whose last bytes it has sent after the timeout.
fn run_dropped_request(fixture: &Fixture, timeout: Duration) -> RawClient {
    let mut client = fixture.connect();
    run_during_slow_read(fixture, || {
        let sender = start_large_echo(&client, 3_999_999);
        thread::sleep(timeout * 5 / 4);
        sender.join().unwrap().unwrap();
        client.send("x\r\n");
        assert!(client.receive_reply().starts_with("-TRYAGAIN "));
    });
    client
}

#[test]
fn a_dropped_request_gets_its_reply_although_its_input_pauses() {
    let timeout = Duration::from_secs(4);
    run_dropped_request(&start_with_memory_bound(4 << 20, Duration::ZERO, timeout), timeout);
}

/// The server cannot tell the next command from one that has waited in the client behind the large one.
#[test]
#[should_panic(expected = "known issue: the timeout of a large request has closed its connection")]
fn a_connection_outlasts_the_timeout_of_its_only_request() {
    let timeout = Duration::from_secs(4);
    let fixture = start_with_memory_bound(4 << 20, Duration::ZERO, timeout);
    let mut client = run_dropped_request(&fixture, timeout);
    _ = client.0.get_mut().write_all(b"GET absent\r\nQUIT\r\n");
    let replies = client.read_until_close();
    assert!(replies.lines().count() <= 2, "the dropped request has run as commands: {replies}");
    assert!(
        replies == "$-1\r\n+OK\r\n",
        "known issue: the timeout of a large request has closed its connection"
    );
}

#[test]
fn resident_memory_that_no_connection_has_used_calls_for_a_purge() {
    for (max_bytes, expected) in [(1 << 20, true), (1 << 40, false)] {
        let fixture = Fixture::start_with(|it| it.max_buffered_bytes_per_thread = max_bytes);
        assert_eq!(fixture.server.take_large_buffer_flag(), expected);
    }
}
