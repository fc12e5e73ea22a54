//! Runs the `farleaf` executable as a user would.

use std::fs::File;
use std::io::{self, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::{Command, Output};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicU16, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use farleaf::{Options, blocking};
use farleaf_launcher::{Launcher, MemorySettings, Node, Process, list_addresses};
use rustix::process::Pid;
use serde_json::Value;
use socket2::{Domain, Socket, Type};

/// Bounds each wait, generously enough for a small, busy machine.
pub const TIMEOUT: Duration = Duration::from_secs(120);
const CAPACITY_BYTES: u64 = 64 << 20;

pub fn create_launcher() -> Launcher {
    Launcher::new(env!("CARGO_BIN_EXE_farleaf"))
        .with_variable("FARLEAF_TOKEN", "")
        .with_variable("FARLEAF_PASSWORD", "")
        .with_variable("FARLEAF_LOG", "error")
}

pub fn create_command(arguments: &[&str]) -> Command {
    let mut command = create_launcher().create_command();
    command.env_remove("FARLEAF_MEMORY").args(arguments);
    command
}

pub fn get_pid(process: &Process) -> Pid {
    Pid::from_raw(process.get_id().cast_signed()).unwrap()
}

/// Runs a command to its end, and checks its exit status.
pub trait CommandAssertions {
    /// Returns standard output.
    fn expect_success(&mut self) -> String;
    fn expect_json(&mut self) -> Value;
    /// Returns standard error, which must contain `expected_text`.
    fn expect_failure(&mut self, expected_code: i32, expected_text: &str) -> String;
}

impl CommandAssertions for Command {
    #[track_caller]
    fn expect_success(&mut self) -> String {
        String::from_utf8(run_to_exit(self, 0).stdout).unwrap()
    }

    #[track_caller]
    fn expect_json(&mut self) -> Value {
        serde_json::from_str(&self.arg("--json").expect_success()).unwrap()
    }

    #[track_caller]
    fn expect_failure(&mut self, expected_code: i32, expected_text: &str) -> String {
        let message = String::from_utf8(run_to_exit(self, expected_code).stderr).unwrap();
        assert!(message.contains(expected_text), "{self:?} printed: {message}");
        message
    }
}

#[track_caller]
pub fn run_to_exit(command: &mut Command, expected_code: i32) -> Output {
    let output = command.output().unwrap();
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert_eq!(output.status.code(), Some(expected_code), "{command:?}\n{stdout}\n{stderr}");
    output
}

#[track_caller]
pub fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_done() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        thread::sleep(Duration::from_millis(20));
    }
}

/// Returns the first of `count` consecutive free loopback ports. They are below the ephemeral range,
/// so no outgoing connection takes one before the server listens or while it restarts. They stay reserved until
/// this process ends, so no test of another process takes one either.
pub fn find_free_ports(count: u16) -> u16 {
    // No two tests of this process get the same port.
    static NEXT_PORT: LazyLock<AtomicU16> = LazyLock::new(|| fastrand::u16(10_000..31_000).into());
    // A bind without `SO_REUSEADDR` fails beside another reservation. With that option, a server can then listen.
    let reserve_port = |port| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        let is_bound = socket.bind(&SocketAddr::from(([127, 0, 0, 1], port)).into()).is_ok();
        socket.set_reuse_address(true).unwrap();
        is_bound.then(|| std::mem::forget(socket)).is_some()
    };
    let mut candidates = std::iter::repeat_with(|| NEXT_PORT.fetch_add(count, Ordering::Relaxed));
    candidates.find(|&first| (first..first + count).all(reserve_port)).unwrap()
}

/// Starts `command` with both outputs on `output`, and returns its address once it listens.
pub fn start_server(mut command: Command, output: &File) -> (Process, String) {
    let address = format!("127.0.0.1:{}", find_free_ports(1));
    command.args(["--listen", &address, "--threads=1"]).env("FARLEAF_LOG", "info");
    command.stdout(output.try_clone().unwrap()).stderr(output.try_clone().unwrap());
    let mut process = Process::spawn(command).unwrap();
    wait_until("the server listens", || {
        assert_eq!(process.get_exit_status(), None);
        TcpStream::connect(&address).is_ok()
    });
    (process, address)
}

/// Returns the whole HTTP response from a loopback port.
pub fn fetch_page(port: u16, path: &str) -> String {
    let mut stream = TcpStream::connect(("127.0.0.1", port)).unwrap();
    write!(stream, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
    io::read_to_string(stream).unwrap()
}

/// Runs `run_step` repeatedly on each of `thread_count` threads, for as long as `action` runs.
pub fn run_with_load<T>(
    thread_count: usize,
    run_step: impl Fn(usize) + Sync,
    action: impl FnOnce() -> T,
) -> T {
    struct StopOnDrop<'a>(&'a AtomicBool);
    impl Drop for StopOnDrop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
    let (is_stopped, run_step) = (&AtomicBool::new(false), &run_step);
    thread::scope(|scope| {
        let _stop = StopOnDrop(is_stopped);
        for index in 0..thread_count {
            scope.spawn(move || {
                while !is_stopped.load(Ordering::Relaxed) {
                    run_step(index);
                }
            });
        }
        action()
    })
}

/// A formatted pool with one process per memory server.
pub struct Pool {
    pub nodes: Vec<Node>,
}

impl Pool {
    pub fn start(server_count: usize) -> Self {
        Self::start_with(server_count, &[])
    }

    pub fn start_with(server_count: usize, extra_arguments: &[&str]) -> Self {
        let pool = Self { nodes: start_memory_servers(server_count, extra_arguments) };
        pool.create_command(&["init"]).expect_success();
        pool
    }

    /// Returns a command with `FARLEAF_MEMORY` set.
    pub fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = create_command(arguments);
        command.env("FARLEAF_MEMORY", list_addresses(&self.nodes).join(","));
        command
    }

    #[track_caller]
    pub fn run(&self, arguments: &[&str]) -> String {
        self.create_command(arguments).expect_success()
    }

    pub fn connect_client(&self) -> blocking::Client {
        let options = Options::new(list_addresses(&self.nodes)).with_timeout(TIMEOUT);
        blocking::Client::connect(&options).unwrap()
    }

    pub fn start_resp_servers(&self, count: usize) -> Vec<Node> {
        let (addresses, arguments) = (list_addresses(&self.nodes), ["--threads=1".to_owned()]);
        create_launcher().start_compute_servers(count, &addresses, &arguments, None).unwrap()
    }

    /// Waits until every server of `nodes` is a member and each shard has two copies.
    pub fn wait_for_redundancy(&self) {
        wait_until("redundancy is back", || {
            let output = self.create_command(&["status", "--json"]).output().unwrap();
            let status: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
            let members = status["memory_servers"].as_array().map_or(&[][..], Vec::as_slice);
            members.len() == self.nodes.len()
                && members.iter().all(|member| member["state"] == "up")
                && status["degraded_shards"] == 0
                && status["is_reconfiguring"] == false
        });
    }
}

pub fn start_memory_servers(count: usize, extra_arguments: &[&str]) -> Vec<Node> {
    let mut settings = MemorySettings::new(CAPACITY_BYTES);
    settings.extra_arguments = extra_arguments.iter().map(ToString::to_string).collect();
    create_launcher().start_memory_servers(count, &settings, None).unwrap()
}
