//! A graceful stop delivers the reply to every command that ran.

use std::io::{BufRead, Read, Write};
use std::net::TcpStream;
use std::thread;
use std::time::Duration;

use farleaf::blocking::Client;
use farleaf_resp::{Server, ServerOptions};

use crate::support::*;

/// The replies wait in the server's socket when it has finished, and the client then sends again.
#[test]
fn a_client_that_keeps_sending_gets_every_reply() {
    const PAIR_COUNT: usize = 16;
    let Fixture { server, cluster } = Fixture::start();
    let observer = Client::connect(&cluster.get_options()).unwrap();
    observer.put("large", [b'v'; farleaf::MAX_VALUE_BYTES]).unwrap();
    let mut client = RawClient::connect(server.get_address());
    client.send(
        (0..PAIR_COUNT).map(|it| format!("GET large\r\nSET k{it} v NX\r\n")).collect::<String>(),
    );
    wait_until(|| observer.scan_prefix("k").count() == PAIR_COUNT);
    let stopping = thread::spawn(|| server.shutdown());
    thread::sleep(Duration::from_millis(500));
    _ = client.0.get_mut().write_all(b"PING\r\n");
    let lines = client.0.lines().map_while(Result::ok);
    assert_eq!(lines.filter(|line| line == "+OK").count(), PAIR_COUNT);
    stopping.join().unwrap();
}

#[test]
fn a_long_range_delete_is_stopped_and_answered_with_the_commands_behind_it() {
    let (fixture, client) = Fixture::start_with_slow_range(Duration::from_secs(1));
    let deleter = fixture.start_slow_range_delete(&client, "SET k v NX\r\nSET old:0 v\r\n");
    wait_until(|| client.get("k").unwrap().is_some());
    let reader = thread::spawn(|| deleter.read_until_close());
    fixture.server.shutdown();
    let replies = reader.join().unwrap();
    let codes: Vec<_> = replies.lines().filter_map(|line| line.split(' ').next()).collect();
    assert_eq!(codes, ["-UNKNOWN", "+OK", "-TRYAGAIN"], "{replies}");
}

#[test]
fn a_connection_that_is_accepted_during_the_stop_runs_no_later_command() {
    for _ in 0..5 {
        let Fixture { server, cluster: _cluster } = Fixture::start();
        let (address, (sender, receiver)) = (server.get_address(), std::sync::mpsc::channel());
        thread::spawn(move || {
            (0..100)
                .map_while(|_| TcpStream::connect(address).ok())
                .try_for_each(|it| sender.send(it))
        });
        let mut streams: Vec<_> = receiver.iter().take(10).collect();
        let stopping = thread::spawn(|| server.shutdown());
        streams.extend(receiver);
        wait_until(|| TcpStream::connect(address).is_err());
        thread::sleep(Duration::from_millis(500));
        for mut stream in streams {
            let reply = stream.write_all(b"PING\r\n").and_then(|()| stream.read_exact(&mut [0]));
            assert!(reply.is_err(), "a connection is open after the stop");
        }
        stopping.join().unwrap();
    }
}

/// Returns a client whose transaction was open when the server began to stop, and the thread of that stop.
fn stop_within_transaction(server: Server) -> (RawClient, thread::JoinHandle<()>) {
    let [mut client, mut idle] = [0; 2].map(|_| RawClient::connect(server.get_address()));
    idle.check_script(&[("PING", "+PONG")]);
    client.check_script(&[("MULTI", "+OK"), ("DECRBY a 10", "+QUEUED")]);
    let stopping = thread::spawn(|| server.shutdown());
    assert_eq!(idle.read_until_close(), "");
    (client, stopping)
}

#[test]
fn an_open_transaction_can_finish_and_is_the_last_command_of_its_connection() {
    let Fixture { server, cluster: _cluster } = Fixture::start();
    let (mut client, stopping) = stop_within_transaction(server);
    client.send("INCRBY b 10\r\nEXEC\r\nPING\r\n");
    assert_eq!(client.read_until_close(), "+QUEUED\r\n*2\r\n:-10\r\n:10\r\n");
    stopping.join().unwrap();
}

/// The client reconnects by itself, as ioredis does, and cannot tell that its transaction has ended.
#[test]
#[should_panic(expected = "known issue: half of a transaction")]
fn a_transaction_that_continues_on_a_new_connection_applies_whole_or_not_at_all() {
    let Fixture { server, cluster } = Fixture::start();
    let (client, stopping) = stop_within_transaction(server);
    assert_eq!(client.read_until_close(), "");
    stopping.join().unwrap();
    let server = Server::start(ServerOptions::new("127.0.0.1:0", cluster.get_options())).unwrap();
    let mut client = RawClient::connect(server.get_address());
    client.run_command("INCRBY b 10");
    client.check_script(&[("EXEC", "-ERR EXEC without MULTI"), ("GET a", "$-1")]);
    assert!(client.run_command("GET b") == "$-1", "known issue: half of a transaction is applied");
}
