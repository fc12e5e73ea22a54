//! `farleaf serve` stays within its memory and its descriptors, and drops abandoned commands.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::process::Command;
use std::thread;
use std::time::Duration;

use farleaf_launcher::{Launcher, MemorySettings, Node, list_addresses};

use crate::support::*;

pub struct Connection(pub BufReader<TcpStream>);

impl Connection {
    pub fn open(server: &Node) -> Self {
        let stream = TcpStream::connect(server.get_address()).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        Self(BufReader::new(stream))
    }

    pub fn send(&mut self, commands: &str) {
        self.0.get_mut().write_all(commands.as_bytes()).unwrap();
    }

    pub fn read_line(&mut self) -> String {
        let mut line = String::new();
        self.0.read_line(&mut line).unwrap();
        line.trim_end().to_owned()
    }

    pub fn run_command(&mut self, command: &str) -> String {
        self.send(&format!("{command}\r\n"));
        self.read_line()
    }
}

pub fn start_server(launcher: &Launcher, pool: &Pool, extra_arguments: &[&str]) -> Node {
    let arguments: Vec<_> =
        ["--threads=1"].iter().chain(extra_arguments).map(ToString::to_string).collect();
    let addresses = list_addresses(&pool.nodes);
    launcher.start_compute_servers(1, &addresses, &arguments, None).unwrap().remove(0)
}

pub fn pause_all_threads(node: &mut Node) {
    node.pause();
    let process = procfs::process::Process::new(node.get_id().cast_signed()).unwrap();
    wait_until("every thread has stopped", || {
        let mut states = process.tasks().unwrap().filter_map(|task| task.ok()?.stat().ok());
        states.all(|stat| stat.state == 'T')
    });
}

#[test]
fn pipelines_of_large_pages_stay_within_the_memory_bound() {
    const BOUND_KIB: u64 = 256 << 10;
    let pool = Pool::start(3);
    let entries = (0..2000_u32).map(|index| (index.to_be_bytes(), [7; 1000]));
    pool.connect_client().bulk_load(entries).unwrap();
    let server = start_server(&create_launcher(), &pool, &["--timeout=10min"]);
    let process = procfs::process::Process::new(server.get_id().cast_signed()).unwrap();
    let initial_kib = process.status().unwrap().vmhwm.unwrap();

    let mut connections: Vec<_> = (0..100).map(|_| Connection::open(&server)).collect();
    connections.iter_mut().for_each(|connection| connection.send(&"RANGE - +\r\n".repeat(128)));
    // Half of the clients never read, and the others stop after a part of their replies.
    thread::scope(|scope| {
        for connection in connections.iter_mut().step_by(2) {
            scope.spawn(|| {
                let mut replies = connection.0.by_ref().take(8 << 20);
                assert_eq!(std::io::copy(&mut replies, &mut std::io::sink()).unwrap(), 8 << 20);
            });
        }
    });
    let added_kib = process.status().unwrap().vmhwm.unwrap() - initial_kib;
    // The allocator holds freed memory for a while.
    assert!(added_kib < 2 * BOUND_KIB, "the peak resident memory grew by {added_kib} KiB");
}

#[test]
fn pages_and_multi_gets_of_large_values_stay_within_the_memory_bound() {
    let pool = Pool::start(3);
    let entries = (0..16).map(|index| (format!("k{index}"), [b'v'; farleaf::MAX_VALUE_BYTES]));
    pool.connect_client().put_many(entries).unwrap();
    for commands in
        ["RANGE - + LIMIT 16\r\n".repeat(128), format!("MGET{}\r\n", " k0".repeat(1000))]
    {
        let server = start_server(&create_launcher(), &pool, &["--timeout=10min"]);
        let process = procfs::process::Process::new(server.get_id().cast_signed()).unwrap();
        let initial_kib = process.status().unwrap().vmhwm.unwrap();
        let run_client = || {
            let mut connection = Connection::open(&server);
            // An empty page lowers the reservation of the next ones.
            connection.send("RANGE [x +\r\n");
            (0..3).for_each(|_| drop(connection.read_line()));
            connection.send(&format!("{commands}QUIT\r\n"));
            // A client that is descheduled while others wait for its memory is closed.
            _ = std::io::copy(&mut connection.0, &mut std::io::sink());
        };
        thread::scope(|scope| (0..16).for_each(|_| drop(scope.spawn(run_client))));
        let added_kib = process.status().unwrap().vmhwm.unwrap() - initial_kib;
        assert!((32 << 10..256 << 10).contains(&added_kib), "{commands:.5} added {added_kib} KiB");
    }
}

/// Otherwise the peaks of blocks of different sizes would add up beyond the memory bound.
#[test]
fn the_memory_of_a_large_reply_returns_to_the_kernel() {
    let pool = Pool::start(3);
    pool.connect_client().put("k", [b'v'; farleaf::MAX_VALUE_BYTES]).unwrap();
    let server = start_server(&create_launcher(), &pool, &["--timeout=10min"]);
    let process = procfs::process::Process::new(server.get_id().cast_signed()).unwrap();
    let mut connection = Connection::open(&server);
    let mut run_multi_get = |key_count| {
        assert_eq!(
            connection.run_command(&format!("MGET{}", " k".repeat(key_count))),
            format!("*{key_count}")
        );
        (0..2 * key_count).for_each(|_| drop(connection.read_line()));
    };
    run_multi_get(1000);
    wait_until("the resident memory is 32 MiB below its peak", || {
        // The allocator returns memory only while it is in use.
        run_multi_get(30);
        let status = process.status().unwrap();
        status.vmrss.unwrap() + (32 << 10) < status.vmhwm.unwrap()
    });
}

#[test]
fn pipelines_of_large_deletes_stay_within_the_memory_bound() {
    let mut settings = MemorySettings::new(64 << 20);
    settings.latency = Duration::from_millis(2);
    let pool = Pool { nodes: create_launcher().start_memory_servers(3, &settings, None).unwrap() };
    pool.run(&["init"]);
    // The input of 12 clients is received ahead. That of 60 fills the budget with their current commands.
    for client_count in [12, 60] {
        let server = start_server(&create_launcher(), &pool, &[]);
        let process = procfs::process::Process::new(server.get_id().cast_signed()).unwrap();
        let initial_kib = process.status().unwrap().vmhwm.unwrap();
        let run_client = |client: usize| {
            let keys: String =
                (0..15_000).map(|it| format!("$256\r\n{client:02}{it:0254}\r\n")).collect();
            let command = format!("*15001\r\n$3\r\nDEL\r\n{keys}");
            let mut connection = Connection::open(&server);
            // A client that is descheduled while others wait for its memory is closed.
            _ = (std::iter::repeat_n(&*command, 180 / client_count).chain(["QUIT\r\n"]))
                .try_for_each(|it| connection.0.get_mut().write_all(it.as_bytes()));
            _ = std::io::copy(&mut connection.0, &mut std::io::sink());
        };
        thread::scope(|scope| {
            (0..client_count).for_each(|it| drop(scope.spawn(move || run_client(it))));
        });
        let added_kib = process.status().unwrap().vmhwm.unwrap() - initial_kib;
        assert!((32 << 10..256 << 10).contains(&added_kib), "{client_count}: {added_kib} KiB");
    }
}

#[test]
fn commands_that_clients_abandon_during_a_pause_are_not_run() {
    let pool = Pool::start(3);
    let mut server = start_server(&create_launcher(), &pool, &["--timeout=10min"]);
    let mut connections: Vec<_> = (0..100).map(|_| Connection::open(&server)).collect();
    assert!(connections.iter_mut().all(|connection| connection.run_command("PING") == "+PONG"));
    let mut remaining = connections.pop().unwrap();

    server.pause();
    wait_until("the lease expires", || {
        pool.create_command(&["status"]).expect_json()["live_leases"] == 0
    });
    for (index, mut connection) in connections.into_iter().enumerate() {
        connection.send(&format!("SET abandoned:{index} value\r\n"));
        // A child process of another test holds this descriptor until its `exec`, which delays a close.
        connection.0.get_ref().shutdown(Shutdown::Both).unwrap();
    }
    server.resume();
    wait_until("a write succeeds", || remaining.run_command("SET key value") == "+OK");
    server.terminate();
    server.wait_for_exit().unwrap();
    assert_eq!(pool.run(&["scan", "--count"]), "1\n");
}

#[test]
fn commands_that_have_waited_in_the_kernel_for_the_timeout_are_not_run() {
    let pool = Pool::start(3);
    let mut server = start_server(&create_launcher(), &pool, &["--timeout=1s"]);
    let [mut waiting, mut closed] = [0; 2].map(|_| Connection::open(&server));
    assert!([&mut waiting, &mut closed].iter_mut().all(|it| it.run_command("PING") == "+PONG"));

    pause_all_threads(&mut server);
    let mut unaccepted = Connection::open(&server);
    [&mut waiting, &mut unaccepted].iter_mut().for_each(|it| it.send("SET late value\r\n"));
    // The end of this stream stays in the client's kernel, behind commands that the server has no room for.
    let commands: String = (0..2000).map(|it| format!("SET closed:{it} {:120}x\r\n", "")).collect();
    closed.send(&commands);
    drop(closed);
    thread::sleep(Duration::from_millis(1200));
    server.resume();
    for connection in [&mut waiting, &mut unaccepted] {
        assert!(connection.read_line().starts_with("-TRYAGAIN "));
        wait_until("a write succeeds", || connection.run_command("SET key value") == "+OK");
    }
    drop((waiting, unaccepted));
    server.terminate();
    server.wait_for_exit().unwrap();
    assert_eq!(pool.run(&["scan", "--count"]), "1\n");
}

#[test]
fn commands_that_have_waited_in_a_connected_client_during_a_pause_are_not_run() {
    let pool = Pool::start(3);
    let mut server = start_server(&create_launcher(), &pool, &["--timeout=1s"]);
    let mut connection = Connection::open(&server);
    assert_eq!(connection.run_command("PING"), "+PONG");

    pause_all_threads(&mut server);
    // The commands exceed the buffer of the server's socket.
    let commands: String = (0..2000).map(|it| format!("SET late:{it} {:300}x\r\n", "")).collect();
    let mut stream = connection.0.get_ref().try_clone().unwrap();
    let sender = thread::spawn(move || stream.write_all(commands.as_bytes()));
    thread::sleep(Duration::from_millis(1200));
    server.resume();
    assert!(connection.read_line().contains("not applied"));
    for reply in (&mut connection.0).lines().map(Result::unwrap) {
        assert!(reply.contains("not applied"), "{reply}");
    }
    sender.join().unwrap().unwrap();
    drop(connection);
    wait_until("a write succeeds", || {
        Connection::open(&server).run_command("SET key value") == "+OK"
    });
    server.terminate();
    server.wait_for_exit().unwrap();
    assert_eq!(pool.run(&["scan", "--count"]), "1\n");
}

/// A client that resends would otherwise repeat the whole pipeline, with the commands that have run. A shared connection
/// never pauses, and must be closed too.
#[test]
fn a_refused_connection_gets_the_replies_of_its_pipeline_and_closes_without_a_pause() {
    let pool = Pool::start(3);
    let mut server = start_server(&create_launcher(), &pool, &["--timeout=3s"]);
    let mut connection = Connection::open(&server);
    assert_eq!(connection.run_command("PING"), "+PONG");

    pause_all_threads(&mut server);
    let command = format!("SET late {:300}x\r\n", "");
    let mut stream = connection.0.get_ref().try_clone().unwrap();
    stream.write_all(command.repeat(100).as_bytes()).unwrap();
    thread::sleep(Duration::from_millis(3200));
    server.resume();
    // The server has no input left before each of the last parts arrives.
    for part_length in [100, 1, 1, 1] {
        (0..part_length).for_each(|_| assert!(connection.read_line().contains("not applied")));
        thread::sleep(Duration::from_millis(10));
        stream.write_all(command.as_bytes()).unwrap();
    }
    let mut replies = connection.0.lines().map_while(Result::ok);
    assert!(replies.next().unwrap().contains("not applied"));
    wait_until("the connection is closed", || {
        _ = stream.write_all(command.as_bytes());
        replies.next().inspect(|reply| assert!(reply.contains("not applied"), "{reply}")).is_none()
    });
}

#[test]
fn commands_that_have_waited_in_a_connected_client_during_a_stall_of_the_pool_are_not_run() {
    const WINDOW_COUNT: usize = 4096;
    let mut pool = Pool::start(3);
    let mut server = start_server(&create_launcher(), &pool, &["--timeout=2s"]);
    let mut connection = Connection::open(&server);
    wait_until("a write succeeds", || connection.run_command("SET key value") == "+OK");

    pool.nodes.iter_mut().for_each(pause_all_threads);
    // The commands exceed one window and the buffers of both sockets.
    let value = "x".repeat(300);
    let commands: String = (0..60_000).map(|it| format!("SET late:{it} {value}\r\n")).collect();
    let mut stream = connection.0.get_ref().try_clone().unwrap();
    // The first commands start late, so they time out in the worker before those in the input do.
    pause_all_threads(&mut server);
    thread::spawn(move || stream.write_all(commands.as_bytes()));
    thread::sleep(Duration::from_millis(600));
    server.resume();
    let mut replies = connection.0.lines().map_while(Result::ok);
    assert!(replies.next().unwrap().starts_with('-'));
    pool.nodes.iter_mut().for_each(|node| node.resume());
    replies.skip(WINDOW_COUNT).for_each(|reply| assert!(reply.contains("not applied"), "{reply}"));
    wait_until("a write succeeds", || {
        Connection::open(&server).run_command("SET key value") == "+OK"
    });
    let key_count: usize = pool.run(&["scan", "--count"]).trim_end().parse().unwrap();
    assert!(key_count <= WINDOW_COUNT + 1, "key_count={key_count}");
}

#[test]
fn a_write_that_waits_in_the_worker_is_cancelled_when_its_client_gives_up() {
    let mut pool = Pool::start(3);
    let mut server = start_server(&create_launcher(), &pool, &["--timeout=10min"]);
    let mut connection = Connection::open(&server);
    pool.nodes.iter_mut().for_each(pause_all_threads);
    connection.send("SET abandoned value\r\n");
    thread::sleep(Duration::from_millis(100));
    connection.0.get_ref().shutdown(Shutdown::Write).unwrap();
    assert!(connection.read_line().starts_with("-TRYAGAIN "));
    pool.nodes.iter_mut().for_each(|node| node.resume());
    assert_eq!(Connection::open(&server).run_command("SET key value"), "+OK");
    server.terminate();
    server.wait_for_exit().unwrap();
    assert_eq!(pool.run(&["scan", "--count"]), "1\n");
}

#[test]
fn excess_clients_are_refused_and_leave_descriptors_for_the_pool() {
    const DESCRIPTOR_LIMIT: usize = 256;
    let mut pool = Pool::start(3);
    let script = format!(r#"ulimit -n {DESCRIPTOR_LIMIT} && exec "$@""#);
    let mut arguments = vec!["-c", &script, "sh", env!("CARGO_BIN_EXE_farleaf"), "serve"];
    let memory_option = format!("--memory={}", list_addresses(&pool.nodes).join(","));
    arguments.extend(["--threads=1", &memory_option]);
    let arguments: Vec<_> = arguments.into_iter().map(str::to_owned).collect();
    let launcher = Launcher::new("sh").with_variable("FARLEAF_LOG", "error");
    let launcher =
        launcher.with_variable("FARLEAF_TOKEN", "").with_variable("FARLEAF_PASSWORD", "");
    let server = launcher.start_nodes(1, &arguments, None).unwrap().remove(0);

    let mut connections: Vec<_> =
        (0..DESCRIPTOR_LIMIT + 50).map(|_| Connection::open(&server)).collect();
    assert_eq!(
        connections.last_mut().unwrap().read_line(),
        "-TRYAGAIN max number of clients reached"
    );
    pool.nodes[0].restart().unwrap();
    pool.wait_for_redundancy();
    wait_until("a write succeeds", || connections[0].run_command("SET key value") == "+OK");
}

#[test]
fn a_client_that_lacks_a_descriptor_evicts_no_member() {
    let pool = Pool::start(3);
    assert_no_eviction_at_any_limit(&pool, &list_addresses(&pool.nodes).join(","));
}

#[test]
fn a_client_that_lacks_a_descriptor_for_a_lookup_evicts_no_member() {
    let pool = Pool { nodes: start_memory_servers(3, &[]) };
    let names = list_addresses(&pool.nodes).join(",").replace("127.0.0.1", "localhost");
    pool.run(&["init", "--memory", &names]);
    assert_no_eviction_at_any_limit(&pool, &names);
}

fn assert_no_eviction_at_any_limit(pool: &Pool, addresses: &str) {
    pool.run(&["put", "key", "value"]);
    let mut success_count = 0;
    let mut exhaustion_count = 0;
    for descriptor_limit in 6..=12 {
        let mut command = Command::new("sh");
        command.args(["-c", &format!(r#"ulimit -n {descriptor_limit} && exec "$@""#), "sh"]);
        let get = pool.create_command(&["get", "key", "--timeout=2s", "--memory", addresses]);
        command.arg(get.get_program()).args(get.get_args());
        command.envs(get.get_envs().filter_map(|(name, value)| Some((name, value?))));
        let output = command.output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        success_count += usize::from(output.status.success());
        exhaustion_count += usize::from(stderr.contains("Too many open files"));
        let status: serde_json::Value =
            serde_json::from_str(&pool.run(&["status", "--json"])).unwrap();
        assert_eq!(status["evicted_servers"], serde_json::json!([]), "limit {descriptor_limit}");
    }
    assert!(success_count > 0 && exhaustion_count > 0, "the limits miss the descriptor count");
}
