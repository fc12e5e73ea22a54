//! Bad input and bad clients.

use std::io::{ErrorKind, Write};
use std::time::{Duration, Instant};

use farleaf_fabric::Token;

use crate::support::*;

/// Sends commands without reading a reply, and returns how the connection fails.
fn send_until_closed(client: &mut RawClient) -> ErrorKind {
    let commands = format!("ECHO {}\r\n", "x".repeat(1000)).repeat(1000);
    let error = (0..200).find_map(|_| client.0.get_mut().write_all(commands.as_bytes()).err());
    error.expect("the server buffered 200 MB").kind()
}

#[test]
fn an_http_request_runs_no_command() {
    let fixture = Fixture::start();
    fixture.connect().run_command("SET / kept");
    for start in
        ["POST / HTTP/1.1", "GET / HTTP/1.0", "DEL / HTTP/1.1", "SET / HTTP/1.1", "Host: a"]
    {
        let mut client = fixture.connect();
        client.send(format!("{start}\r\n\r\nSET / changed\r\n"));
        assert_eq!(
            client.read_until_close(),
            "-ERR Protocol error: this port speaks RESP, not HTTP\r\n"
        );
    }
    assert_eq!(fixture.connect().run_command("GET /"), r#""kept""#);
}

#[test]
fn an_oversized_request_gets_its_error_after_the_earlier_replies() {
    let fixture = Fixture::start();
    let mut client = fixture.connect();
    client.send(format!(
        "SET k v\r\n*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$20000000\r\n{}\r\n",
        "DEL k\n".repeat(3_000_000)
    ));
    let replies = client.read_until_close();
    assert!(
        replies.starts_with("+OK\r\n-ERR Protocol error: the request exceeds 4194304 bytes"),
        "{replies}"
    );
    assert_eq!(fixture.connect().run_command("GET k"), r#""v""#);
}

#[test]
fn an_unauthenticated_connection_has_a_small_request_limit_and_a_timeout() {
    let fixture = Fixture::start_with(|options| {
        options.password = Token::new("secret");
        options.client_timeout = Duration::from_secs(2);
    });
    let [mut authenticated, idle, mut large] = [0; 3].map(|_| fixture.connect());
    authenticated.run_command("AUTH secret");
    large.send("*1\r\n$20000\r\n");
    assert!(
        large
            .read_until_close()
            .starts_with("-NOAUTH Protocol error: the request exceeds 16384 bytes")
    );
    assert_eq!(idle.read_until_close(), "");
    assert_eq!(authenticated.run_command("PING"), "+PONG");
}

#[test]
fn reset_does_not_extend_the_time_to_authenticate() {
    let fixture = Fixture::start_with(|options| {
        options.password = Token::new("secret");
        options.client_timeout = Duration::from_secs(1);
    });
    let mut client = fixture.connect();
    wait_until(|| client.0.get_mut().write_all(b"RESET\r\n").is_err());
}

#[test]
fn unauthenticated_connections_share_a_small_budget_and_the_largest_are_closed() {
    let fixture = Fixture::start_with(|options| {
        options.password = Token::new("secret");
        options.max_buffered_bytes_per_thread = 16 << 20;
        options.client_timeout = Duration::from_secs(600);
    });
    let mut user = fixture.connect();
    user.send("AUTH sec");
    let _strangers = [0; 100].map(|_| {
        let mut stranger = fixture.connect();
        stranger.send(format!("*1\r\n$16000\r\n{}", "x".repeat(15_000)));
        stranger
    });
    let mut observer = fixture.connect();
    observer.check_script(&[("AUTH secret", "+OK")]);
    wait_until(|| observer.run_command("CLIENT LIST").matches("id=").count() < 50);
    user.check_script(&[("ret", "+OK")]);
}

#[test]
fn the_replies_before_a_reset_do_not_count_toward_the_budget_of_unauthenticated_connections() {
    let fixture = Fixture::start_with(|options| {
        options.password = Token::new("secret");
        options.max_buffered_bytes_per_thread = 16 << 20;
    });
    let (mut client, value) = (fixture.connect(), "v".repeat(60_000));
    client.check_script(&[("AUTH secret", "+OK"), (&format!("SET large {value}"), "+OK")]);
    client.send("GET large\r\n".repeat(50) + "RESET\r\nGET large\r\n");
    (0..50).for_each(|_| assert!(client.receive_reply() == format!("{value:?}")));
    assert_eq!(client.receive_reply(), "+RESET");
    assert!(client.receive_reply().starts_with("-NOAUTH"));
}

#[test]
fn command_info_refuses_more_names_than_its_limit() {
    Fixture::start()
        .connect()
        .check_script(&[(&format!("COMMAND INFO{}", " get".repeat(1025)), "-ERR COMMAND INFO")]);
}

#[test]
fn info_and_config_get_refuse_more_arguments_than_their_limit() {
    Fixture::start().connect().check_script(&[
        (&format!("INFO{}", " x".repeat(1024)), r#""""#),
        (&format!("INFO{}", " x".repeat(1025)), "-ERR INFO takes at most 1024"),
        (&format!("SCAN 0{}", " MATCH x".repeat(511)), r#"*["0" *[]]"#),
        (&format!("SCAN 0 MATCH {} MATCH x", "?".repeat(1025)), r#"*["0" *[]]"#),
        (&format!("SCAN 0{}", " MATCH x".repeat(512)), "-ERR a command with options has at most"),
        (
            &format!("HELLO 2{}", " SETNAME x".repeat(512)),
            "-ERR a command with options has at most",
        ),
        (&format!("SET k v{}", " NX".repeat(1022)), "-ERR a command with options has at most"),
        (&format!("CONFIG GET{}", " x".repeat(1024)), "*[]"),
        (&format!("CONFIG GET{}", " x".repeat(1025)), "-ERR CONFIG GET takes at most 1024"),
    ]);
}

#[test]
fn a_page_of_scan_gets_shorter_if_its_keys_exceed_the_memory_budget() {
    let fixture = start_with_small_budget();
    let client = farleaf::blocking::Client::connect(&fixture.cluster.get_options()).unwrap();
    client.bulk_load((0..4000).map(|index| (format!("{index:0256}"), ""))).unwrap();
    let mut connection = fixture.connect_redis("", "resp2").unwrap();
    let (mut cursor, mut key_count) = (0, 0);
    while cursor != 0 || key_count == 0 {
        let keys: Vec<String>;
        let mut command = redis::cmd("SCAN");
        command.arg(cursor).arg(&["MATCH", "0*", "COUNT", "4096"]);
        (cursor, keys) = command.query::<(u64, _)>(&mut connection).unwrap();
        assert!(keys.len() * 256 < 640 << 10, "a page has {} keys", keys.len());
        key_count += keys.len();
    }
    assert_eq!(key_count, 4000);
}

#[test]
fn connections_beyond_the_limit_are_refused_until_one_closes() {
    let fixture = Fixture::start_with(|options| options.max_connections = 2);
    let [first, _second, third] = [0; 3].map(|_| fixture.connect());
    assert_eq!(third.read_until_close(), "-TRYAGAIN max number of clients reached\r\n");
    drop(first);
    wait_until(|| fixture.connect_redis("", "resp3").is_ok());
}

#[test]
fn a_client_that_never_reads_is_closed_and_stalls_no_other() {
    let fixture = Fixture::start_with(|options| options.client_timeout = Duration::from_secs(1));
    let [mut blocked, mut other] = [0; 2].map(|_| fixture.connect());
    std::thread::scope(|scope| {
        let sender = scope.spawn(|| send_until_closed(&mut blocked));
        while !sender.is_finished() {
            other.check_script(&[("SET k v", "+OK")]);
        }
        assert_ne!(sender.join().unwrap(), ErrorKind::WouldBlock);
    });
}

fn start_with_small_budget() -> Fixture {
    Fixture::start_with(|options| {
        options.max_buffered_bytes_per_thread = 1 << 20;
        options.client_timeout = Duration::from_secs(600);
        options.client = options.client.clone().with_timeout(Duration::from_secs(600));
    })
}

#[test]
fn clients_that_never_read_cannot_keep_the_memory_budget() {
    let fixture = start_with_small_budget();
    let (mut client, value) = (fixture.connect(), "v".repeat(farleaf::MAX_VALUE_BYTES));
    client.run_command(&format!("SET large {value}"));
    let mut stalled_clients = [0; 30].map(|_| fixture.connect());
    for stalled in &mut stalled_clients {
        stalled.send("GET large\r\n".repeat(1000));
    }
    client.send("GET large\r\n".repeat(1000));
    let expected = format!("{value:?}");
    assert!((0..1000).all(|_| client.receive_reply() == expected));
}

/// Small results lower the reservation of later lookups, which then get large ones.
#[test]
fn results_beyond_their_reservation_stay_complete_and_in_order() {
    let fixture = start_with_small_budget();
    let values = ["a", "b"].map(|text| text.repeat(farleaf::MAX_VALUE_BYTES));
    let run_client = |index| {
        let mut client = fixture.connect();
        let keys: Vec<_> = (100..140).map(|number| format!("{index}:{number}")).collect();
        for key in &keys {
            client.check_script(&[(&format!("SET {key} {}", values[0]), "+OK")]);
        }
        client.send("GET absent\r\nRANGE [x +\r\n".repeat(100));
        (0..200).for_each(|_| drop(client.receive_reply()));

        let lookups: String = keys.iter().map(|key| format!("GET {key}\r\n")).collect();
        client.send(format!("{lookups}SET {} {}\r\n{lookups}", keys[39], values[1]));
        assert!((0..40).all(|_| client.receive_reply() == format!("{:?}", values[0])));
        assert_eq!(client.receive_reply(), "+OK");
        assert!((0..40).all(|it| client.receive_reply() == format!("{:?}", values[it / 39])));

        let mut connection = fixture.connect_redis("", "resp3").unwrap();
        let (mut cursor, mut scanned_keys) = (Some(format!("[{index}:")), Vec::new());
        while let Some(min) = cursor {
            let page: Vec<String>;
            let mut command = redis::cmd("RANGE");
            (cursor, page) =
                command.arg(min).arg(format!("({index};")).query(&mut connection).unwrap();
            scanned_keys.extend(page.into_iter().step_by(2));
        }
        assert_eq!(scanned_keys, keys);
    };
    std::thread::scope(|scope| {
        (0..6).for_each(|index| drop(scope.spawn(move || run_client(index))))
    });
}

#[test]
fn requests_larger_than_the_memory_budget_are_answered() {
    let fixture = start_with_small_budget();
    let text = "x".repeat(3 << 20);
    let run_client = || {
        let mut client = fixture.connect();
        client.send(format!("*2\r\n$4\r\nECHO\r\n${}\r\n{text}\r\n", text.len()));
        assert!(client.receive_reply() == format!("{text:?}"));
    };
    std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(run_client))));
}

#[test]
fn a_client_that_reads_late_gets_every_reply() {
    let fixture = Fixture::start();
    let (mut client, value) = (fixture.connect(), "v".repeat(1000));
    client.run_command(&format!("SET k {value}"));
    client.send(format!("GET k\r\nECHO {value}\r\n").repeat(20_000));
    let expected = format!("{value:?}");
    assert!((0..40_000).all(|_| client.receive_reply() == expected));
}

#[test]
fn commands_wait_behind_unread_lookups_of_large_values() {
    // Their values take 128 MiB, which exceeds the pending, the unsent and the kernel's buffers.
    const LOOKUP_COUNT: usize = 2048;
    let fixture = Fixture::start();
    let [mut client, mut observer] = [0; 2].map(|_| fixture.connect());
    let value = "v".repeat(farleaf::MAX_VALUE_BYTES);
    client.run_command(&format!("SET large {value}"));
    client.send("GET large\r\n".repeat(LOOKUP_COUNT) + "SET marker 1\r\n");
    let expected = format!("{value:?}");
    assert!(client.receive_reply() == expected);
    observer.check_script(&[("SET other 1", "+OK"), ("GET marker", "$-1")]);
    assert!((1..LOOKUP_COUNT).all(|_| client.receive_reply() == expected));
    assert_eq!(client.receive_reply(), "+OK");
}

#[test]
fn the_completions_of_a_closed_connection_reach_no_other() {
    let fixture = Fixture::start();
    for _ in 0..50 {
        fixture.connect().send(format!("PING\r\n{}", "GET absent\r\n".repeat(2000)));
        fixture.connect().check_script(&[("SET k v", "+OK"), ("GET k", r#""v""#)]);
    }
}

#[test]
fn the_wait_for_admission_counts_toward_the_timeout() {
    let timeout = Duration::from_secs(4);
    let (mut fixture, client) = Fixture::start_with_latency(Duration::ZERO, timeout);
    client.close();
    // Small results lower the reservations, so that the next lookups reach the limit on running ones.
    let mut others = [0; 5].map(|_| fixture.connect());
    let warm_up = format!("EXISTS{}", " absent".repeat(100));
    others.iter_mut().for_each(|other| other.check_script(&[(&warm_up, ":0")]));
    (0..3).for_each(|index| fixture.cluster.stop_server(index));
    others.iter_mut().for_each(|other| other.send("GET k\r\n".repeat(4096)));
    std::thread::sleep(timeout / 16);
    let (mut client, sent_at) = (fixture.connect(), Instant::now());
    client.send("GET k\r\n");
    std::thread::sleep(timeout * 3 / 4);
    drop(others);
    assert!(client.receive_reply().starts_with("-TRYAGAIN "));
    let duration = sent_at.elapsed();
    assert!(duration < timeout * 4 / 3, "the reply took {duration:?}");
}
