//! The commands of one client of `farleaf serve` take neither the memory nor the time that other clients need.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread;
use std::time::Duration;

use farleaf::MAX_VALUE_BYTES;
use farleaf_launcher::{MemorySettings, Node};

use crate::overload::{Connection, pause_all_threads, start_server};
use crate::support::{self, Pool, create_launcher, wait_until};

const MEMORY_BOUND_KIB: u64 = 256 << 10;

fn read_peak_kib(server: &Node) -> u64 {
    let process = procfs::process::Process::new(server.get_id().cast_signed()).unwrap();
    process.status().unwrap().vmhwm.unwrap()
}

fn read_bulk(connection: &mut Connection) -> String {
    let length: usize = connection.read_line()[1..].parse().unwrap();
    let mut bytes = vec![0; length + 2];
    connection.0.read_exact(&mut bytes).unwrap();
    String::from_utf8(bytes).unwrap()
}

/// Opens a connection, and waits until the server has added it.
fn open_connection(server: &Node) -> Connection {
    let mut connection = Connection::open(server);
    assert_eq!(connection.run_command("RESET"), "+RESET");
    connection
}

fn start_large_pool(latency: Duration) -> Pool {
    let mut settings = MemorySettings::new(128 << 20);
    settings.latency = latency;
    let pool = Pool { nodes: create_launcher().start_memory_servers(3, &settings, None).unwrap() };
    pool.run(&["init"]);
    pool
}

fn start_with_large_value(timeout_argument: &str) -> (Pool, Node) {
    let pool = Pool::start(3);
    pool.connect_client().put("large", [b'v'; MAX_VALUE_BYTES]).unwrap();
    let server = start_server(&create_launcher(), &pool, &[timeout_argument]);
    (pool, server)
}

/// Runs a transaction of `key_count` lookups of the key `large`, and reads only the first line of its reply.
fn start_transaction(connection: &mut Connection, key_count: usize) -> String {
    connection.send(&format!("MULTI\r\nMGET{}\r\nEXEC\r\n", " large".repeat(key_count)));
    assert_eq!([0; 2].map(|_| connection.read_line()), ["+OK", "+QUEUED"]);
    connection.read_line()
}

fn check_transaction(connection: &mut Connection, key_count: usize) {
    assert_eq!(start_transaction(connection, key_count), "*1");
    assert_eq!(connection.read_line(), format!("*{key_count}"));
    let expected = "v".repeat(MAX_VALUE_BYTES) + "\r\n";
    assert!((0..key_count).all(|_| read_bulk(connection) == expected));
}

#[test]
fn slow_readers_of_large_transactions_block_no_other_connection() {
    let (_pool, server) = start_with_large_value("--timeout=5s");
    let initial_kib = read_peak_kib(&server);
    let (reply_sender, reply_receiver) = std::sync::mpsc::channel();
    let streams = [0; 4].map(|_| {
        let (mut reader, reply_sender) = (Connection::open(&server), reply_sender.clone());
        let stream = reader.0.get_ref().try_clone().unwrap();
        thread::spawn(move || {
            reply_sender.send(start_transaction(&mut reader, 1000)).unwrap();
            // The whole reply takes 25 s.
            while reader.0.read_exact(&mut vec![0; 128 << 10]).is_ok() {
                thread::sleep(Duration::from_millis(50));
            }
        });
        stream
    });
    let replies = Vec::from_iter(reply_receiver.iter().take(streams.len()));
    assert!(replies.iter().all(|it| it == "*1" || it.starts_with("-TRYAGAIN ")), "{replies:?}");
    assert!(replies.iter().any(|it| it == "*1"), "{replies:?}");

    let mut other = Connection::open(&server);
    assert_eq!(other.run_command("SET key value"), "+OK");
    check_transaction(&mut other, 100);
    let added_kib = read_peak_kib(&server) - initial_kib;
    assert!(added_kib < MEMORY_BOUND_KIB, "the peak resident memory grew by {added_kib} KiB");
}

#[test]
fn a_transaction_that_waits_for_memory_runs_once_a_stalled_reader_is_closed() {
    let (_pool, server) = start_with_large_value("--timeout=20s");
    let _stalled = [0; 3].map(|_| {
        let mut connection = Connection::open(&server);
        assert_eq!(start_transaction(&mut connection, 1000), "*1");
        connection
    });
    check_transaction(&mut Connection::open(&server), 1000);
}

#[test]
fn a_transaction_holds_each_of_its_values_once() {
    const VALUE_KIB: u64 = 1000 * (MAX_VALUE_BYTES as u64 >> 10);
    let (pool, keys) = (
        start_large_pool(Duration::ZERO),
        Vec::from_iter((0..1000).map(|it| format!("key:{it:03}"))),
    );
    pool.connect_client().bulk_load(keys.iter().map(|key| (key, [b'v'; MAX_VALUE_BYTES]))).unwrap();
    let server = start_server(&create_launcher(), &pool, &["--timeout=10min"]);
    let (initial_kib, mut connection) = (read_peak_kib(&server), Connection::open(&server));
    connection.send(&format!("MULTI\r\nMGET {}\r\nEXEC\r\nQUIT\r\n", keys.join(" ")));
    assert!(std::io::copy(&mut connection.0, &mut std::io::sink()).unwrap() > VALUE_KIB << 10);
    let added_kib = read_peak_kib(&server) - initial_kib;
    assert!(added_kib < 2 * VALUE_KIB, "the peak resident memory grew by {added_kib} KiB");
}

/// The latency alone makes each `EXISTS` take more than 20 s.
#[test]
fn requests_with_many_keys_that_wait_for_each_other_block_no_other_connection() {
    let pool = start_large_pool(Duration::from_millis(50));
    let server = start_server(&create_launcher(), &pool, &["--timeout=10min"]);
    let streams = [0; 20].map(|_| {
        let stream = TcpStream::connect(server.get_address()).unwrap();
        let mut sender = stream.try_clone().unwrap();
        thread::spawn(move || {
            sender.write_all(format!("EXISTS{}\r\n", " x".repeat(2_000_000)).as_bytes())
        });
        stream
    });
    let mut other = Connection::open(&server);
    assert!((0..30).all(|_| other.run_command("GET key") == "$-1"));
    for stream in streams {
        stream.set_nonblocking(true).unwrap();
        assert!(stream.peek(&mut [0]).is_err(), "a lookup has waited for an EXISTS");
    }
}

#[test]
fn pipelines_of_counts_stay_within_the_memory_bound() {
    let pool = Pool::start(3);
    let entries = (0..5000_u32).map(|index| (index.to_be_bytes(), [7; 200]));
    pool.connect_client().bulk_load(entries).unwrap();
    let server = start_server(&create_launcher(), &pool, &["--timeout=10min"]);
    let initial_kib = read_peak_kib(&server);
    let mut connections = [0; 16].map(|_| Connection::open(&server));
    connections.iter_mut().for_each(|it| it.send(&"COUNTRANGE - +\r\nDBSIZE\r\n".repeat(64)));
    assert!(connections.iter_mut().all(|it| (0..128).all(|_| it.read_line() == ":5000")));
    let added_kib = read_peak_kib(&server) - initial_kib;
    assert!(added_kib < MEMORY_BOUND_KIB, "the peak resident memory grew by {added_kib} KiB");
}

#[test]
fn a_pipeline_without_operations_yields_to_another_connection() {
    let pool = Pool::start(3);
    let mut server = start_server(&create_launcher(), &pool, &[]);
    let [mut flooder, mut other] = [0; 2].map(|_| open_connection(&server));
    pause_all_threads(&mut server);
    flooder.send(&"CLIENT LIST\r\n".repeat(1000));
    other.send("CLIENT SETNAME marker\r\n");
    server.resume();
    assert!((0..1000).any(|_| read_bulk(&mut flooder).contains("name=marker")));
}

#[test]
fn the_worker_runs_between_the_turns_of_many_connections() {
    let pool = Pool::start(3);
    let arguments = ["--timeout=10min", "--slowlog-threshold=0ms"];
    let mut server = start_server(&create_launcher(), &pool, &arguments);
    let (mut reader, mut flooders) =
        (open_connection(&server), [0; 300].map(|_| open_connection(&server)));
    // The slow log shows whether the lookup has completed. The other command takes a few milliseconds.
    let commands = format!("SLOWLOG LEN\r\nCONFIG GET{}\r\n", " ????????????????".repeat(900));
    pause_all_threads(&mut server);
    reader.send("GET key\r\n");
    flooders.iter_mut().for_each(|flooder| flooder.send(&commands));
    server.resume();
    assert!(flooders.iter_mut().any(|flooder| flooder.read_line() == ":1"));
}

#[test]
fn a_user_does_not_wait_for_the_turns_of_unauthenticated_connections() {
    let pool = Pool::start(3);
    let launcher = create_launcher().with_variable("FARLEAF_PASSWORD", "secret");
    let mut server = start_server(&launcher, &pool, &[]);
    let (mut user, mut newcomers) =
        (Connection::open(&server), [0; 100].map(|_| open_connection(&server)));
    assert_eq!(user.run_command("AUTH secret"), "+OK");
    pause_all_threads(&mut server);
    newcomers.iter_mut().for_each(|it| it.send("AUTH secret\r\nCLIENT SETNAME newcomer\r\n"));
    user.send("CLIENT LIST\r\n");
    server.resume();
    assert!(read_bulk(&mut user).matches("name=newcomer").count() < newcomers.len());
    assert!(newcomers.iter_mut().all(|it| it.read_line() == "+OK"));
}

#[test]
fn a_flood_of_failed_logins_is_counted_in_a_few_log_lines() {
    const LOGIN_COUNT: usize = 1000;
    let (pool, log) = (Pool::start(3), tempfile::NamedTempFile::new().unwrap());
    let mut command = pool.create_command(&["serve"]);
    command.env("FARLEAF_PASSWORD", "secret");
    let (_process, address) = support::start_server(command, log.as_file());
    let mut stream = TcpStream::connect(address).unwrap();
    stream.write_all(("AUTH wrong\r\n".repeat(LOGIN_COUNT) + "QUIT\r\n").as_bytes()).unwrap();
    std::io::copy(&mut stream, &mut std::io::sink()).unwrap();
    let mut line_count = 0;
    wait_until("the log accounts for every failed login", || {
        let text = std::fs::read_to_string(&log).unwrap();
        let counts = text.lines().filter_map(|line| line.split_once("omitted_count="));
        line_count = text.matches("a login has failed").count();
        line_count + counts.filter_map(|(_, it)| it.parse::<usize>().ok()).sum::<usize>()
            == LOGIN_COUNT
    });
    assert!((10..LOGIN_COUNT / 2).contains(&line_count), "line_count={line_count}");
}
