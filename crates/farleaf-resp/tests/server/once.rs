//! `ONCE`, which applies a resent command once.

use std::io::{self, Read};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::thread;

use crate::support::*;

const REUSED: &str = "-ERR the idempotency key is in use for another request";

/// Returns a proxy for `server` that closes each of its first `drop_count` connections instead of passing
/// a reply on, and serves one more connection.
fn start_lossy_proxy(server: SocketAddr, drop_count: usize) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for index in 0..=drop_count {
            let (client, upstream) =
                (listener.accept().unwrap().0, TcpStream::connect(server).unwrap());
            thread::scope(|scope| {
                scope.spawn(|| {
                    _ = io::copy(&mut &client, &mut &upstream);
                    upstream.shutdown(Shutdown::Both)
                });
                match index < drop_count {
                    true => (&upstream).read_exact(&mut [0]).unwrap(),
                    false => _ = io::copy(&mut &upstream, &mut &client),
                }
                _ = client.shutdown(Shutdown::Both);
            });
        }
    });
    address
}

/// Sends `command` three times, of which the first two lose their replies, and returns the last reply.
fn resend_command(fixture: &Fixture, command: &str) -> String {
    let proxy = start_lossy_proxy(fixture.server.get_address(), 2);
    for _ in 0..2 {
        let mut client = RawClient::connect(proxy);
        client.send(format!("{command}\r\n"));
        assert_eq!(client.read_until_close(), "");
    }
    RawClient::connect(proxy).run_command(command)
}

#[test]
fn a_command_whose_reply_was_lost_applies_once_and_returns_its_first_reply() {
    let fixture = Fixture::start();
    assert_eq!(resend_command(&fixture, "INCR plain"), ":3");
    for (index, (command, expected)) in [
        ("INCRBY n 5", ":5"),
        ("SET a 1 NX", "+OK"),
        ("SET a 2 GET", r#""1""#),
        ("SET a 3 IFEQ 2", "+OK"),
        ("MSETNX b 1 c 1", ":1"),
        ("GETDEL b", r#""1""#),
        ("DEL b c", ":1"),
    ]
    .into_iter()
    .enumerate()
    {
        assert_eq!(resend_command(&fixture, &format!("ONCE id:{index} {command}")), expected);
    }
    fixture.connect().check_script(&[("MGET n a b c", r#"*["5" "3" $-1 $-1]"#)]);
}

#[test]
fn a_repetition_keeps_later_writes_and_repeats_a_failure() {
    Fixture::start().connect().check_script(&[
        ("ONCE id:1 SET k first", "+OK"),
        ("ONCE id:2 SET k other NX", "$-1"),
        ("ONCE id:3 INCR k", "-ERR value is not an integer"),
        ("DEL k", ":1"),
        ("once id:1 set k first", "+OK"),
        ("ONCE id:2 SET k other NX", "$-1"),
        ("ONCE id:3 INCR k", "-ERR value is not an integer"),
        ("GET k", "$-1"),
        ("DEL id:3", ":1"),
        ("ONCE id:3 INCR k", ":1"),
    ]);
}

#[test]
fn a_misused_key_or_an_invalid_command_changes_nothing() {
    Fixture::start().connect().check_script(&[
        ("ONCE id SET k 1", "+OK"),
        ("ONCE id SET k 2", REUSED),
        ("ONCE id DEL k other", REUSED),
        ("ONCE k MSET a 1", REUSED),
        ("ONCE a SET a 1", "-ERR an operation uses its own idempotency key"),
        ("ONCE new DELRANGE - +", "-ERR ONCE takes a command on keys, and not 'DELRANGE'"),
        ("ONCE new ONCE other DEL k", "-ERR ONCE takes a command on keys, and not 'ONCE'"),
        ("ONCE new SET k", "-ERR wrong number of arguments for 'set' command"),
        ("ONCE new", "-ERR wrong number of arguments for 'once' command"),
        (&format!("SET large {}", "v".repeat(65_536)), "+OK"),
        ("ONCE new GETDEL large", "-ERR the results for an idempotency key exceed 64 KiB"),
        ("SCAN 0", r#"*["0" *["id" "k" "large"]]"#),
        ("GET k", r#""1""#),
    ]);
}

#[test]
fn each_command_of_a_transaction_has_its_own_key() {
    let fixture = Fixture::start();
    for expected in [r#"*[:1 :1 :1 "1"]"#, r#"*[:1 :1 :2 "1"]"#] {
        fixture.connect().check_script(&[
            ("MULTI", "+OK"),
            ("ONCE id INCR n", "+QUEUED"),
            ("ONCE id INCR n", "+QUEUED"),
            ("INCR plain", "+QUEUED"),
            ("GET n", "+QUEUED"),
            ("EXEC", expected),
        ]);
    }
}
