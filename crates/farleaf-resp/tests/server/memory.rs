//! Clients that hold memory for long block no other, and no command waits for it beyond its timeout.

use std::io::Read;
use std::thread;
use std::time::{Duration, Instant};

use crate::support::*;

const TIMEOUT: Duration = Duration::from_secs(2);

/// Starts a server whose budget is 10 MiB, on a pool with a value of 64 KiB at the key `large`.
fn start_with_large_value() -> Fixture {
    let fixture = Fixture::start_with(|options| {
        options.max_buffered_bytes_per_thread = 16 << 20;
        options.client = options.client.clone().with_timeout(TIMEOUT);
    });
    let command = format!("SET large {}", "v".repeat(farleaf::MAX_VALUE_BYTES));
    fixture.connect().check_script(&[(&command, "+OK")]);
    fixture
}

fn create_multi_get(key_count: usize) -> String {
    format!("MGET{}\r\n", " large".repeat(key_count))
}

/// Runs `check` while a client reads a reply of 64 MiB, which takes it 25 s.
fn run_during_slow_read(fixture: &Fixture, check: impl FnOnce() + Send) {
    let (mut reader, mut buffer) = (fixture.connect(), vec![0; 128 << 10]);
    reader.send(create_multi_get(1000));
    reader.0.read_exact(&mut buffer).unwrap();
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
    let fixture = start_with_large_value();
    let mut clients = [0; 2].map(|_| fixture.connect());
    // After small results all lookups start at once, and the results without room are discarded.
    clients[0].run_command(&format!("EXISTS{}", " absent".repeat(100)));
    run_during_slow_read(&fixture, || {
        let sent_at = Instant::now();
        clients.iter_mut().for_each(|client| client.send(create_multi_get(400)));
        for client in &mut clients {
            let (reply, duration) = (client.receive_reply(), sent_at.elapsed());
            assert!(reply.starts_with("-TRYAGAIN "), "after {duration:?}: {reply:.80}");
            assert!(duration < 2 * TIMEOUT, "the reply took {duration:?}");
        }
    });
    for client in &mut clients {
        client.send(create_multi_get(400));
        assert!(client.receive_reply().len() > 400 * farleaf::MAX_VALUE_BYTES);
    }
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

#[test]
fn multi_gets_that_wait_for_each_other_do_not_time_out_while_their_queue_advances() {
    let (fixture, client) = Fixture::start_with_latency(Duration::from_millis(1), TIMEOUT);
    client.put("large", [b'v'; farleaf::MAX_VALUE_BYTES]).unwrap();
    let run_client = || {
        let (mut client, mut start) = (fixture.connect(), [0; 4]);
        client.send(create_multi_get(100) + "QUIT\r\n");
        client.0.read_exact(&mut start).unwrap();
        assert_eq!(str::from_utf8(&start), Ok("*100"));
        std::io::copy(&mut client.0, &mut std::io::sink()).unwrap();
    };
    thread::scope(|scope| (0..80).for_each(|_| drop(scope.spawn(run_client))));
}

#[test]
fn a_client_that_leaves_a_large_reply_unread_is_closed_when_another_needs_its_memory() {
    let fixture = start_with_large_value();
    let [mut stalled, mut client] = [0; 2].map(|_| fixture.connect());
    stalled.send(create_multi_get(1000));
    stalled.0.read_exact(&mut [0]).unwrap();
    thread::sleep(Duration::from_secs(2));
    client.send(create_multi_get(400));
    assert!(client.receive_reply().len() > 400 * farleaf::MAX_VALUE_BYTES);
}
