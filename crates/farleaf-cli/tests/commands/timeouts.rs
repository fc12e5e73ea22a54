//! `farleaf serve` gives the commands of a connected client their whole timeout.

use std::io::Write;
use std::net::Shutdown;
use std::thread;
use std::time::{Duration, Instant};

use farleaf_launcher::{MemorySettings, Node};

use crate::overload::{Connection, pause_all_threads, start_server};
use crate::support::{Pool, create_launcher, wait_until};

/// Starts a pool in which the key `k` has `value_length` bytes, and a RESP server for it.
fn start_cluster(value_length: usize, timeout_argument: &str) -> (Pool, Node) {
    let pool = Pool::start(3);
    pool.connect_client().put_many([("k", vec![b'v'; value_length])]).unwrap();
    let server = start_server(&create_launcher(), &pool, &[timeout_argument]);
    (pool, server)
}

/// Opens a connection, and waits until a write on it succeeds.
fn open_ready_connection(server: &Node) -> Connection {
    let mut connection = Connection::open(server);
    wait_until("a write succeeds", || connection.run_command("SET key value") == "+OK");
    connection
}

/// journal/bug-timeout-after-expired-command.md
#[test]
fn a_pipeline_after_an_expired_command_gets_the_whole_timeout() {
    let (_pool, mut server) = start_cluster(1, "--timeout=1s");
    let mut connections: Vec<_> = (0..20).map(|_| open_ready_connection(&server)).collect();
    pause_all_threads(&mut server);
    connections.iter_mut().for_each(|connection| connection.send("GET k\r\n"));
    thread::sleep(Duration::from_secs(2));
    server.resume();
    for connection in &mut connections {
        assert!(connection.read_line().starts_with("-TRYAGAIN "));
    }
    thread::sleep(Duration::from_secs(2));
    for connection in &mut connections {
        open_ready_connection(&server);
        let sent_at = Instant::now();
        connection.send(&(0..10).map(|it| format!("SET key{it} value\r\n")).collect::<String>());
        let reply = connection.read_line();
        let duration = sent_at.elapsed();
        assert!(
            !reply.contains("timed out") || duration >= Duration::from_millis(500),
            "a pipeline timed out before its timeout of 1s, after {duration:?}: {reply}"
        );
    }
}

/// journal/bug-long-pipeline-times-out.md
#[test]
fn a_command_beyond_the_window_gets_the_whole_timeout_after_a_slow_predecessor() {
    let mut settings = MemorySettings::new(64 << 20);
    settings.latency = Duration::from_millis(20);
    let mut pool =
        Pool { nodes: create_launcher().start_memory_servers(3, &settings, None).unwrap() };
    pool.run(&["init"]);
    let server = start_server(&create_launcher(), &pool, &["--timeout=4s"]);
    let mut connection = open_ready_connection(&server);
    let mut stream = connection.0.get_ref().try_clone().unwrap();
    pool.nodes.iter_mut().for_each(pause_all_threads);
    thread::scope(|scope| {
        scope.spawn(move || stream.write_all("GET absent\r\n".repeat(500_000).as_bytes()));
        thread::sleep(Duration::from_millis(700));
        let resumed_at = Instant::now();
        pool.nodes.iter_mut().for_each(|node| node.resume());
        assert_eq!(connection.read_line(), "$-1");
        pool.nodes.iter_mut().for_each(pause_all_threads);
        while connection.read_line() == "$-1" {}
        let duration = resumed_at.elapsed();
        connection.0.get_ref().shutdown(Shutdown::Both).unwrap();
        assert!(duration > Duration::from_millis(3700), "a GET failed after {duration:?}");
    });
}

/// journal/bug-prompt-half-close-cancelled.md
#[test]
fn a_prompt_half_close_during_a_short_pause_cancels_nothing() {
    let (_pool, mut server) = start_cluster(64 << 10, "--timeout=10min");
    for _ in 0..20 {
        let started_at = Instant::now();
        let mut connection = open_ready_connection(&server);
        connection.send(&"GET k\r\n".repeat(50));
        thread::sleep(Duration::from_millis(200));
        pause_all_threads(&mut server);
        let sent_at = Instant::now();
        connection.send("SET key value\r\n");
        connection.0.get_ref().shutdown(Shutdown::Write).unwrap();
        let close_delay = sent_at.elapsed();
        thread::sleep(Duration::from_millis(50));
        // The reads send window updates while the server is paused.
        let reader = thread::spawn(move || std::io::read_to_string(connection.0).unwrap());
        thread::sleep(Duration::from_millis(50));
        server.resume();
        let replies = reader.join().unwrap();
        // A close after 30 ms or a pause of 500 ms cancels commands by design. The host can extend the
        // pause beyond both signals, so only the whole round bounds it.
        let round_duration = started_at.elapsed();
        if close_delay < Duration::from_millis(15) && round_duration < Duration::from_millis(500) {
            let reply = replies.lines().last().unwrap();
            assert!(reply == "+OK", "a prompt half-close cancelled a command: {reply:.200}");
        }
    }
}
