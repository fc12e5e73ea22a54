//! Local clusters with one process per node.
//!
//! Dropping a [`Node`] stops its process, and the kernel stops it if this process dies first.
//!
//! ```no_run
//! # use farleaf_launcher::{Launcher, MemorySettings};
//! let launcher = Launcher::new(std::env::current_exe()?);
//! let mut nodes = launcher.start_memory_servers(3, &MemorySettings::new(256 << 20), None)?;
//! nodes[0].restart()?;
//! # anyhow::Ok(())
//! ```

mod machine_memory;
mod process;
pub mod proxy;
pub mod units;

use std::ffi::OsString;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use farleaf_fabric::Zone;
use farleaf_socket::BoundSocket;

pub use machine_memory::{MachineMemory, measure_machine_memory};
pub use process::{Process, StopMode, get_cpu_seconds};

/// The environment variable that stands for `--data-dir`.
pub const DATA_DIRECTORY_VARIABLE: &str = "FARLEAF_DATA_DIR";
/// Bound on the time until a node listens. A memory server first touches all of its capacity.
const START_TIMEOUT: Duration = Duration::from_secs(600);
const READY_PREFIX: &str = "listening on ";
const ZONE_OPTION: &str = "--zone=";

/// The options of each memory server.
#[derive(Clone, Debug)]
pub struct MemorySettings {
    /// The value of `--capacity`.
    pub capacity_bytes: u64,
    /// The value of `--threads`.
    pub thread_count: usize,
    /// The value of `--latency`.
    pub latency: Duration,
    /// The value of `--data-dir`, with which a server is durable: [`Node::restart`] resumes from its image.
    /// `None` stands for `--no-save`.
    pub data_directory: Option<PathBuf>,
    /// The servers get a `--zone` out of this many, in turn. With 0 they get none.
    pub zone_count: usize,
    /// Further arguments of `farleaf memory`.
    pub extra_arguments: Vec<String>,
}

impl MemorySettings {
    /// Returns the settings for one thread, an injected latency of 5 µs and no image.
    pub fn new(capacity_bytes: u64) -> Self {
        let latency = Duration::from_micros(5);
        Self {
            capacity_bytes,
            thread_count: 1,
            latency,
            data_directory: None,
            zone_count: 0,
            extra_arguments: Vec::new(),
        }
    }
}

/// Starts processes of one `farleaf` executable.
#[derive(Clone, Debug)]
pub struct Launcher {
    executable: PathBuf,
    environment: Vec<(OsString, OsString)>,
    stop_mode: StopMode,
}

impl Launcher {
    /// Creates a launcher. Its children inherit the environment and standard error.
    pub fn new(executable: impl Into<PathBuf>) -> Self {
        Self { executable: executable.into(), environment: Vec::new(), stop_mode: StopMode::Kill }
    }

    /// Sets how the nodes end when they are dropped or this process dies.
    pub fn with_stop_mode(mut self, stop_mode: StopMode) -> Self {
        self.stop_mode = stop_mode;
        self
    }

    /// Sets an environment variable, such as `FARLEAF_TOKEN`, for every child.
    pub fn with_variable(mut self, name: impl Into<OsString>, value: impl Into<OsString>) -> Self {
        self.environment.push((name.into(), value.into()));
        self
    }

    /// Returns a command for the executable, to be started with [`Process::spawn`].
    pub fn create_command(&self) -> Command {
        let mut command = Command::new(&self.executable);
        command.envs(self.environment.iter().cloned());
        command
    }

    /// Starts `count` memory servers on consecutive ports from `base_port`, or on ephemeral ports.
    /// An ephemeral port stays reserved until its [`Node`] is dropped.
    pub fn start_memory_servers(
        &self,
        count: usize,
        settings: &MemorySettings,
        base_port: Option<u16>,
    ) -> Result<Vec<Node>> {
        let (launcher, arguments) = self.configure_memory_server(settings);
        let get_arguments = |index| {
            let zone = format_zone_argument(index, settings.zone_count);
            arguments.iter().cloned().chain(zone).collect()
        };
        launcher.start_distinct_nodes(count, get_arguments, base_port)
    }

    /// Starts a memory server on `port`, and does not wait until it listens.
    pub fn spawn_memory_server(&self, settings: &MemorySettings, port: u16) -> Result<Process> {
        let (launcher, arguments) = self.configure_memory_server(settings);
        Ok(launcher.spawn_node(&arguments, &format!("127.0.0.1:{port}"))?.process)
    }

    fn configure_memory_server(&self, settings: &MemorySettings) -> (Self, Vec<String>) {
        let mut arguments = vec![
            "memory".to_owned(),
            format!("--capacity={}", settings.capacity_bytes),
            format!("--threads={}", settings.thread_count),
            format!("--latency={}ns", settings.latency.as_nanos()),
        ];
        arguments.extend_from_slice(&settings.extra_arguments);
        let mut launcher = self.clone();
        match &settings.data_directory {
            Some(path) => launcher = launcher.with_variable(DATA_DIRECTORY_VARIABLE, path),
            None => arguments.push("--no-save".to_owned()),
        }
        (launcher, arguments)
    }

    /// Starts `count` RESP servers for the formatted pool at `memory_addresses`.
    pub fn start_compute_servers(
        &self,
        count: usize,
        memory_addresses: &[String],
        extra_arguments: &[String],
        base_port: Option<u16>,
    ) -> Result<Vec<Node>> {
        let mut arguments =
            vec!["serve".to_owned(), format!("--memory={}", memory_addresses.join(","))];
        arguments.extend_from_slice(extra_arguments);
        self.start_nodes(count, &arguments, base_port)
    }

    /// Starts `count` processes in parallel, each with `arguments` and its own `--listen`, and
    /// waits until each has printed `listening on ADDR`.
    pub fn start_nodes(
        &self,
        count: usize,
        arguments: &[String],
        base_port: Option<u16>,
    ) -> Result<Vec<Node>> {
        self.start_distinct_nodes(count, |_| arguments.to_vec(), base_port)
    }

    /// As [`Launcher::start_nodes`], with the result of `get_arguments` for the index of each node.
    fn start_distinct_nodes(
        &self,
        count: usize,
        get_arguments: impl Fn(usize) -> Vec<String>,
        base_port: Option<u16>,
    ) -> Result<Vec<Node>> {
        let mut starting = Vec::new();
        for index in 0..count {
            let port = base_port.map_or(Ok(0), |base| u16::try_from(usize::from(base) + index));
            let port = port.context("the base port plus the node count exceeds 65535")?;
            let reservation =
                (port == 0).then(|| BoundSocket::bind("127.0.0.1:0", None)).transpose()?;
            let port = reservation.as_ref().map_or(port, |socket| socket.get_address().port());
            let arguments = get_arguments(index);
            let node = self.spawn_node(&arguments, &format!("127.0.0.1:{port}"))?;
            starting.push((node, arguments, reservation));
        }
        let wait_for_node = |(node, arguments, _reservation): (StartingNode, Vec<String>, _)| {
            let (process, address) = node.wait_until_listening(&arguments)?;
            Ok(Node { launcher: self.clone(), arguments, address, process, _reservation })
        };
        starting.into_iter().map(wait_for_node).collect()
    }

    fn spawn_node(&self, arguments: &[String], address: &str) -> Result<StartingNode> {
        let mut command = self.create_command();
        command.args(arguments).args(["--listen", address]);
        command.stdin(Stdio::null()).stdout(Stdio::piped());
        let mut process = Process::spawn_with_stop_mode(command, self.stop_mode)?;
        let output = BufReader::new(process.take_output().expect("standard output is piped"));
        let (sender, address) = mpsc::sync_channel(1);
        // The thread reads to the end, so that the node never blocks on a full pipe.
        thread::spawn(move || {
            for line in output.lines().map_while(Result::ok) {
                if let Some(address) = line.strip_prefix(READY_PREFIX) {
                    let _ = sender.try_send(address.trim().to_owned());
                }
            }
        });
        Ok(StartingNode { process, address })
    }
}

struct StartingNode {
    process: Process,
    address: Receiver<String>,
}

impl StartingNode {
    fn wait_until_listening(mut self, arguments: &[String]) -> Result<(Process, String)> {
        let command = arguments.join(" ");
        match self.address.recv_timeout(START_TIMEOUT) {
            Ok(address) => Ok((self.process, address)),
            Err(mpsc::RecvTimeoutError::Timeout) => {
                bail!("`{command}` did not listen within {START_TIMEOUT:?}")
            }
            Err(mpsc::RecvTimeoutError::Disconnected) => {
                bail!("`{command}` ended before it listened: {}", self.process.wait_for_exit()?)
            }
        }
    }
}

/// A server process and its address. It dereferences to its [`Process`].
#[derive(Debug)]
pub struct Node {
    launcher: Launcher,
    arguments: Vec<String>,
    address: String,
    process: Process,
    /// The kernel gives the ephemeral port of this socket to no other, even while the process is down.
    _reservation: Option<BoundSocket>,
}

impl Node {
    /// Returns the address that the node listens on.
    pub fn get_address(&self) -> &str {
        &self.address
    }

    /// Returns the zone of a memory server.
    pub fn get_zone(&self) -> Option<&str> {
        self.arguments.iter().find_map(|argument| argument.strip_prefix(ZONE_OPTION))
    }

    /// Kills the process if it is running, and starts a new one on the same address.
    pub fn restart(&mut self) -> Result<()> {
        self.process.kill();
        let node = self.launcher.spawn_node(&self.arguments, &self.address)?;
        (self.process, _) = node.wait_until_listening(&self.arguments)?;
        Ok(())
    }
}

impl std::ops::Deref for Node {
    type Target = Process;

    fn deref(&self) -> &Process {
        &self.process
    }
}

impl std::ops::DerefMut for Node {
    fn deref_mut(&mut self) -> &mut Process {
        &mut self.process
    }
}

/// Returns the address of each node.
pub fn list_addresses(nodes: &[Node]) -> Vec<String> {
    nodes.iter().map(|node| node.address.clone()).collect()
}

/// Returns the `--zone` of the memory server at `index`, unless `zone_count` is 0.
pub fn format_zone_argument(index: usize, zone_count: usize) -> Option<String> {
    Zone::for_local_server(index, zone_count).map(|zone| format!("{ZONE_OPTION}{zone}"))
}

/// Fails unless `zone_count` is 0, or `server_count` memory servers fill that many zones in turn so that
/// each has fewer than half of them.
pub fn validate_zone_count(server_count: usize, zone_count: usize) -> Result<()> {
    ensure!(
        zone_count == 0
            || zone_count <= server_count && 2 * server_count.div_ceil(zone_count) < server_count,
        "{server_count} memory servers cannot form {zone_count} zones that each have fewer than half of \
         them: use a multiple of --zones for --memory-servers"
    );
    Ok(())
}
