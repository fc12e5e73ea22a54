//! The commands of clients that have left, and those that wait for a long range delete.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread::sleep;
use std::time::{Duration, Instant};

use farleaf::blocking::Client;

use crate::support::*;

const TIMEOUT: Duration = Duration::from_secs(1);
const SLOW_COUNT: usize = 20_000;

/// Checks that the commands of a connection destroy no write that begins `delay` after it has closed.
fn check_abandoned_range_delete(timeout: Duration, later_commands: &str, delay: Duration) {
    let (fixture, client) = Fixture::start_with_slow_range(timeout);
    let deleter = fixture.start_slow_range_delete(&client, later_commands);
    sleep(Duration::from_millis(100));
    drop(deleter);
    check_later_writes(&fixture, &client, delay);
}

/// Checks that keys that are written after `delay` keep their values until the server has closed all
/// connections.
fn check_later_writes(fixture: &Fixture, client: &Client, delay: Duration) {
    // `INFO` counts a connection only after the next maintenance.
    let mut observer = fixture.connect();
    sleep(delay);
    let keys = (0..SLOW_RANGE_ENTRIES).step_by(400).map(|index| format!("old:{index:05}:new"));
    let keys: Vec<_> = keys.chain(["last".to_owned()]).collect();
    client.put_many(keys.iter().map(|key| (key, "acknowledged"))).unwrap();
    wait_until(|| observer.run_command("INFO").contains(r"connected_clients:1\r"));
    let values = client.get_many(&keys).unwrap();
    assert!(values.iter().all(|it| it.as_deref() == Some(b"acknowledged")), "{values:?}");
}

#[test]
fn a_range_delete_stops_when_its_client_gives_up() {
    check_abandoned_range_delete(TEST_TIMEOUT, "SET last a\r\nDELRANGE [l +\r\n", TIMEOUT);
}

/// Checks that an abandoned range delete destroys no write that begins after `repeat_delete` has returned.
/// That ends sooner than the first attempt would, because its range is shorter.
fn check_repeated_range_delete(repeat_delete: impl FnOnce(&Fixture, &Client)) {
    let (fixture, client) = Fixture::start_with_slow_range(TEST_TIMEOUT);
    let deleter = fixture.start_slow_range_delete(&client, "");
    sleep(TIMEOUT);
    drop(deleter);
    repeat_delete(&fixture, &client);
    assert!(client.scan_prefix("old:").next().is_some(), "the first attempt has run to its end");
    check_later_writes(&fixture, &client, Duration::ZERO);
}

#[test]
fn an_abandoned_range_delete_has_stopped_when_its_repetition_on_the_same_server_returns() {
    check_repeated_range_delete(|fixture, _| {
        fixture.connect().check_script(&[("DELRANGE [old:z (old;", ":0")]);
    });
}

#[test]
fn an_abandoned_range_delete_has_stopped_when_its_repetition_on_another_worker_returns() {
    check_repeated_range_delete(|_, client| {
        assert_eq!(client.delete_range("old:z".."old;"), Ok(0));
    });
}

/// The commands exceed the buffers of the server's socket, and the end of the stream is behind them.
#[test]
fn the_waiting_commands_of_a_closed_connection_do_not_run_after_the_timeout() {
    let commands = "GET absent\r\n".repeat(100_000) + "SET last abandoned\r\n";
    check_abandoned_range_delete(TIMEOUT, &commands, TIMEOUT * 3 / 2);
}

/// Sends `length` bytes of commands, or as many as the server accepts, and closes the connection.
fn close_behind_input(mut client: RawClient, length: usize) {
    let stream = client.0.get_mut();
    stream.set_write_timeout(Some(TIMEOUT / 5)).unwrap();
    let commands = "GET absent\r\n".repeat(1000);
    _ = (0..length / commands.len()).try_for_each(|_| stream.write_all(commands.as_bytes()));
}

/// Returns a `DEL` that takes about 50 windows of operations, and whose last key is `last`.
fn create_long_delete() -> String {
    let keys: String = (0..200_000).map(|index| format!(" {index:x}")).collect();
    format!("DEL{keys} last\r\n")
}

#[test]
fn a_range_delete_stops_if_the_end_of_the_stream_is_behind_more_input_than_the_server_buffers() {
    let (fixture, client) = Fixture::start_with_slow_range(TIMEOUT);
    close_behind_input(fixture.start_slow_range_delete(&client, ""), usize::MAX);
    check_later_writes(&fixture, &client, TIMEOUT * 3 / 2);
}

#[test]
fn a_multi_key_delete_stops_if_the_end_of_the_stream_is_behind_further_commands() {
    for length in [16 << 20, usize::MAX] {
        let (fixture, client) = Fixture::start_with_latency(Duration::from_millis(30), TIMEOUT);
        // The later writes are in other leaves than the first keys, and so do not delay the delete.
        client.bulk_load((0..100).map(|index| (format!("g{index:02}"), [0; 900]))).unwrap();
        let mut deleter = fixture.connect();
        deleter.send(create_long_delete());
        close_behind_input(deleter, length);
        check_later_writes(&fixture, &client, TIMEOUT * 3 / 2);
    }
}

#[test]
fn a_multi_key_delete_of_a_connected_client_can_take_longer_than_the_timeout() {
    let (fixture, _) = Fixture::start_with_latency(Duration::from_millis(30), 3 * TIMEOUT);
    let mut client = fixture.connect();
    client.check_script(&[("SET last v", "+OK")]);
    client.send(create_long_delete() + &"SET other v\r\n".repeat(100_000));
    assert_eq!(client.receive_reply(), ":1");
    (0..100_000).for_each(|_| assert_eq!(client.receive_reply(), "+OK"));
}

#[test]
fn the_commands_of_a_half_closed_client_run_for_as_long_as_it_reads() {
    let (fixture, client) = Fixture::start_with_latency(Duration::ZERO, 2 * TIMEOUT);
    let value = "v".repeat(farleaf::MAX_VALUE_BYTES);
    client.put("k", &value).unwrap();
    // The replies exceed the pending and the unsent bytes. A client that is descheduled before its
    // shutdown counts as having given up.
    let mut reader = loop {
        let (mut reader, sent_at) = (fixture.connect(), Instant::now());
        reader.send("GET k\r\n".repeat(1500) + "SET last v\r\n");
        reader.0.get_ref().shutdown(Shutdown::Write).unwrap();
        if sent_at.elapsed() < Duration::from_millis(15) {
            break reader;
        }
    };
    let expected = format!("{value:?}");
    for index in 0..1500 {
        let reply = reader.receive_reply();
        assert!(reply == expected, "reply {index}: {reply:.80}");
        sleep(Duration::from_millis(if index < 30 { 150 } else { 0 }));
    }
    assert_eq!(reader.receive_reply(), "+OK");
}

#[test]
fn a_range_delete_stops_at_the_timeout_if_its_client_may_have_left() {
    let (fixture, _) = Fixture::start_with_slow_range(TIMEOUT);
    let mut client = fixture.connect();
    client.send(SLOW_RANGE_DELETE);
    client.0.get_ref().shutdown(Shutdown::Write).unwrap();
    let reply = client.receive_reply();
    assert!(reply.starts_with('-'), "{reply}");
}

/// The deadlines of the attempts fall on different phases of the server's maintenance interval.
#[test]
fn the_range_delete_of_a_closed_connection_destroys_no_write_that_begins_at_its_timeout() {
    let timeout = 2 * TIMEOUT;
    for phase in 0..3 {
        let (fixture, client) = Fixture::start_with_slow_range(timeout);
        let indexes = (0..SLOW_RANGE_ENTRIES).step_by(SLOW_RANGE_ENTRIES.div_ceil(256));
        let keys: Vec<_> = indexes.map(|index| format!("old:{index:05}")).collect();
        sleep(timeout / 24 * phase);
        fixture.connect().send(SLOW_RANGE_DELETE);
        sleep(timeout);
        client.put_many(keys.iter().map(|key| (key, "acknowledged"))).unwrap();
        sleep(TIMEOUT / 2);
        let lost_count = client.get_many(&keys).unwrap().iter().filter(|it| it.is_none()).count();
        assert_eq!(lost_count, 0, "phase is {phase}");
    }
}

#[test]
fn commands_that_wait_for_a_range_delete_neither_time_out_nor_block_other_connections() {
    let (fixture, client) = Fixture::start_with_slow_range(2 * TIMEOUT);
    let commands = "SET old:0 new\r\n".to_owned() + &"GET absent\r\n".repeat(5000);
    let mut deleter = fixture.start_slow_range_delete(&client, &commands);
    let _readers = [0; 20].map(|_| {
        let (mut reader, lookups) = (fixture.connect(), "GET old:10000\r\n".repeat(600));
        reader.send(format!("PING\r\nDELRANGE [old:1 (old:11\r\n{lookups}"));
        assert_eq!(reader.receive_reply(), "+PONG");
        reader
    });
    let mut other = fixture.connect();
    for _ in 0..10 {
        other.check_script(&[("SET other v", "+OK"), ("GET other", r#""v""#)]);
    }
    assert_eq!(deleter.receive_reply(), format!(":{SLOW_RANGE_ENTRIES}"));
    assert_eq!(deleter.receive_reply(), "+OK");
    assert!((0..5000).all(|_| deleter.receive_reply() == "$-1"));
}

/// Returns a server on which the latency alone makes `COUNTRANGE [old: +` take over three timeouts.
fn start_with_slow_count() -> (Fixture, Client) {
    let (fixture, client) = Fixture::start_with_latency(Duration::from_millis(100), 2 * TIMEOUT);
    client.put_many((0..SLOW_COUNT).map(|index| (format!("old:{index:05}"), [0; 900]))).unwrap();
    (fixture, client)
}

#[test]
fn a_write_that_waits_behind_pages_and_a_long_count_fails_at_its_timeout() {
    let (fixture, client) = start_with_slow_count();
    let mut writer = fixture.connect();
    let pages = "RANGE [z +\r\n".repeat(200);
    writer.send(format!("COUNTRANGE [old: +\r\nSET b early\r\n{pages}SET a late\r\n"));
    assert_eq!(writer.receive_reply(), format!(":{SLOW_COUNT}"));
    let reply = (0..202).map(|_| writer.receive_reply()).last().unwrap();
    assert!(reply.starts_with("-TRYAGAIN "), "{reply}");
    assert_eq!(client.get("a"), Ok(None));
}

/// The count outlasts two timeouts, and the rest of the pipeline arrives in parts after it.
#[test]
fn a_pipeline_that_is_refused_behind_a_long_count_gets_all_of_its_replies() {
    let (fixture, _) = start_with_slow_count();
    let mut writer = fixture.connect();
    let writes = format!("SET a {:300}x\r\n", "").repeat(8000);
    let mut stream = writer.0.get_ref().try_clone().unwrap();
    std::thread::spawn(move || {
        stream.write_all(format!("COUNTRANGE [old: +\r\n{writes}").as_bytes())
    });
    assert_eq!(writer.receive_reply(), format!(":{SLOW_COUNT}"));
    (0..8000).for_each(|_| _ = writer.receive_reply());
    writer.send("SET a late\r\n");
    assert!(writer.receive_reply().starts_with('-'));
}

/// The replies fill the window, and no later input raises an event.
#[test]
fn a_write_that_waits_behind_a_long_count_fails_at_its_timeout() {
    let (fixture, client) = start_with_slow_count();
    let mut writer = fixture.connect();
    writer.send(format!("COUNTRANGE [old: +\r\n{}SET a late\r\n", "PING\r\n".repeat(4100)));
    assert_eq!(writer.receive_reply(), format!(":{SLOW_COUNT}"));
    let reply = (0..4101).map(|_| writer.receive_reply()).last().unwrap();
    assert!(reply.starts_with("-TRYAGAIN "), "{reply}");
    assert_eq!(client.get("a"), Ok(None));
}

#[test]
fn waiting_writes_block_no_read_and_refuse_no_client_that_has_closed_its_sending_side() {
    let (fixture, client) = Fixture::start_with_slow_range(TEST_TIMEOUT);
    let _deleter = fixture.start_slow_range_delete(&client, "");
    // These wait in the worker for the first delete, and exceed the running operations of a thread.
    let commands: String = (0..128).map(|it| format!("DELRANGE [old:{it} [old:{it}\r\n")).collect();
    let mut writers = [0; 140].map(|_| fixture.connect());
    writers.iter_mut().for_each(|writer| writer.send(format!("PING\r\n{commands}")));
    assert!(writers.iter_mut().all(|writer| writer.receive_reply() == "+PONG"));
    fixture.connect().check_script(&[("GET other", "$-1")]);
    assert!(client.scan_prefix("old:").next().is_some(), "the read has waited for the delete");

    // A client that is descheduled before its shutdown counts as having given up.
    let mut clients = [0; 5].map(|_| {
        let mut client = fixture.connect();
        client.send("SET other v\r\n");
        client.0.get_ref().shutdown(Shutdown::Write).unwrap();
        client
    });
    assert!(clients.iter_mut().any(|client| client.receive_reply() == "+OK"));
}

#[test]
#[should_panic(expected = "known issue: a command that a proxy has delayed")]
fn a_command_that_reaches_the_server_after_its_client_has_left_does_not_run() {
    let (fixture, proxy) = (Fixture::start(), TcpListener::bind("127.0.0.1:0").unwrap());
    RawClient::connect(proxy.local_addr().unwrap()).send("SET k abandoned\r\n");
    let mut other = fixture.connect();
    other.check_script(&[("SET k acknowledged", "+OK")]);
    let (mut delayed_bytes, (mut stream, _)): (_, (TcpStream, _)) =
        (Vec::new(), proxy.accept().unwrap());
    stream.read_to_end(&mut delayed_bytes).unwrap();
    let mut upstream = fixture.connect();
    upstream.send(delayed_bytes);
    upstream.receive_reply();
    let is_overwritten = other.run_command("GET k") == r#""abandoned""#;
    assert!(
        !is_overwritten,
        "known issue: a command that a proxy has delayed overwrites a later one"
    );
}

#[test]
#[should_panic(expected = "known issue: the range delete of a connected client")]
fn a_range_delete_of_a_connected_client_ends_with_any_input_behind_it() {
    let (fixture, client) = Fixture::start_with_slow_range(TIMEOUT);
    let mut deleter = fixture.start_slow_range_delete(&client, "");
    let mut stream = deleter.0.get_ref().try_clone().unwrap();
    std::thread::spawn(move || stream.write_all("GET absent\r\n".repeat(5_000_000).as_bytes()));
    let is_stopped = deleter.receive_reply().starts_with("-UNKNOWN ");
    deleter.0.get_ref().shutdown(Shutdown::Both).unwrap();
    assert!(!is_stopped, "known issue: the range delete of a connected client has stopped");
}

/// After its timeout the client keeps its connection open, as the asynchronous ones of the `redis` crate do.
#[test]
#[should_panic(expected = "known issue: a write that has timed out in its client")]
fn a_write_that_has_timed_out_in_a_connected_client_does_not_run() {
    let (fixture, client) = Fixture::start_with_slow_range(TEST_TIMEOUT);
    let mut writer = fixture.start_slow_range_delete(&client, "SET old:0 abandoned\r\n");
    client.put("old:0", "acknowledged").unwrap();
    assert!(writer.receive_reply().starts_with(':') && writer.receive_reply() == "+OK");
    let is_overwritten = client.get("old:0").unwrap().as_deref() == Some(b"abandoned");
    assert!(!is_overwritten, "known issue: a write that has timed out in its client has run");
}

/// The batches share a key, so the latency alone makes the first 72 take over three timeouts.
#[test]
#[should_panic(expected = "known issue: a write behind a backlog of its connection has run")]
fn a_write_that_waits_behind_a_backlog_of_its_connection_fails_at_its_timeout() {
    let (fixture, client) = Fixture::start_with_latency(Duration::from_millis(5), TIMEOUT);
    let mut writer = fixture.connect();
    writer
        .send(String::from_iter((0..200).map(|index| format!("ONCE id{index} INCR counter\r\n"))));
    sleep(TIMEOUT / 10);
    writer.send("SET key late\r\n");
    let reply = (0..=200).map(|_| writer.receive_reply()).last().unwrap();
    assert_eq!(client.get("key").unwrap().is_some(), reply == "+OK", "{reply}");
    assert!(
        reply != "+OK" && client.get("key") == Ok(None),
        "known issue: a write behind a backlog of its connection has run"
    );
}
