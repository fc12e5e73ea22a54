//! The processes of a pool on loopback.

use std::fs::File;
use std::io::Write;
use std::net::SocketAddrV4;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::net::{self, AddressFamily, SocketType, sockopt};
use rustix::process::Signal;
use serde_json::Value;

use super::Options;
use super::dump::record_dump;
use super::node::Node;
use super::proxy::Network;
use crate::encoding::Namespace;
use crate::history::{Clock, Operation};

pub const MEMORY_SERVER_COUNT: usize = 5;
pub const COMPUTE_SERVER_COUNT: usize = 4;
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
const STATUS_INTERVAL: Duration = Duration::from_millis(200);

pub struct Cluster {
    pub network: Arc<Network>,
    pub memory_nodes: Vec<Node>,
    pub compute_nodes: Vec<Node>,
    pub compute_addresses: Vec<String>,
    /// A memory server finds its image by its port.
    memory_ports: Vec<(u16, OwnedFd)>,
    metrics_ports: Vec<(u16, OwnedFd)>,
    options: Options,
    data_directory: PathBuf,
    log_path: PathBuf,
    dump_path: PathBuf,
    /// The addresses of the proxies, separated by commas.
    pool_addresses: String,
}

impl Cluster {
    /// Starts and formats a pool whose processes log to `servers.log` in `directory`.
    pub fn start_pool(options: &Options, directory: &Path) -> Result<Self> {
        let network = Arc::<Network>::default();
        network.update_routes(|routes| {
            routes.memory_addresses = vec![None; MEMORY_SERVER_COUNT];
            routes.compute_pids = vec![0; COMPUTE_SERVER_COUNT];
        });
        let proxies = (0..MEMORY_SERVER_COUNT)
            .map(|index| Ok(network.start_proxy(index)?.to_string()))
            .collect::<Result<Vec<_>>>()?;
        let reserve_ports =
            || (0..MEMORY_SERVER_COUNT).map(|_| reserve_port()).collect::<Result<_>>();
        let mut cluster = Self {
            network,
            memory_nodes: Vec::new(),
            compute_nodes: Vec::new(),
            compute_addresses: vec![String::new(); COMPUTE_SERVER_COUNT],
            memory_ports: reserve_ports()?,
            metrics_ports: reserve_ports()?,
            options: options.clone(),
            data_directory: directory.join("data"),
            log_path: directory.join("servers.log"),
            dump_path: directory.join("latest.dump"),
            pool_addresses: proxies.join(","),
        };
        for index in 0..MEMORY_SERVER_COUNT {
            let node = cluster.start_memory_server(index)?;
            cluster.memory_nodes.push(node);
        }
        cluster.run_command(&["init"])?;
        for index in 0..COMPUTE_SERVER_COUNT {
            let node = cluster.start_compute_server(index)?;
            cluster.compute_nodes.push(node);
        }
        Ok(cluster)
    }

    pub fn make_command(&self, arguments: &[&str]) -> Result<Command> {
        let mut command = Command::new(self.options.get_farleaf_path()?);
        command.args(arguments).env("FARLEAF_MEMORY", &self.pool_addresses);
        command.stderr(self.open_log()?);
        Ok(command)
    }

    fn open_log(&self) -> std::io::Result<File> {
        File::options().create(true).append(true).open(&self.log_path)
    }

    /// Runs `farleaf` with `arguments`, and returns its output. The log gets a copy of its standard error.
    pub fn capture_output(&self, arguments: &[&str]) -> Result<Output> {
        let mut command = self.make_command(arguments)?;
        let output = command.stderr(Stdio::piped()).output().context("cannot run farleaf")?;
        self.open_log()?.write_all(&output.stderr)?;
        Ok(output)
    }

    /// Starts a memory server that is not reachable yet.
    pub fn spawn_memory_server(&self, index: usize) -> Result<Node> {
        let mut command =
            self.make_command(&["memory", "--threads", "1", "--capacity", &self.options.capacity])?;
        command.env("FARLEAF_DATA_DIR", &self.data_directory);
        command.args(self.options.torn_reads.then_some("--force-torn-reads"));
        command.arg(format!("--metrics=127.0.0.1:{}", self.get_metrics_port(index)));
        Node::spawn_process(command, self.get_port(index))
    }

    pub fn start_memory_server(&self, index: usize) -> Result<Node> {
        let mut node = self.spawn_memory_server(index)?;
        let address = node.read_address()?;
        // No fault damages an image, and the other replicas would hide this loss.
        let damaged_path = self.get_image_path(index).with_extension("damaged");
        ensure!(!damaged_path.exists(), "memory server {index} has rejected its image");
        self.network.update_routes(|routes| routes.memory_addresses[index] = Some(address));
        Ok(node)
    }

    pub fn get_port(&self, index: usize) -> u16 {
        self.memory_ports[index].0
    }

    pub fn get_metrics_port(&self, index: usize) -> u16 {
        self.metrics_ports[index].0
    }

    pub fn get_image_path(&self, index: usize) -> PathBuf {
        self.data_directory.join(self.get_port(index).to_string()).join("image")
    }

    /// Stops all memory servers gracefully, calls `while_stopped`, and starts them again.
    pub fn restart_pool(
        &mut self,
        while_stopped: impl FnOnce() -> std::io::Result<()>,
    ) -> Result<()> {
        self.memory_nodes.iter_mut().try_for_each(|node| node.send_signal(Signal::TERM))?;
        self.memory_nodes.iter_mut().try_for_each(Node::wait_for_exit)?;
        while_stopped()?;
        for index in 0..MEMORY_SERVER_COUNT {
            self.memory_nodes[index] = self.start_memory_server(index)?;
        }
        Ok(())
    }

    pub fn start_compute_server(&mut self, index: usize) -> Result<Node> {
        // Servers with one worker thread and with two.
        let threads = (1 + index % 2).to_string();
        let command = self.make_command(&["serve", "--threads", &threads])?;
        let mut spawned = None;
        // The proxies wait for the routes, so they know the pid at its first connection.
        self.network.update_routes(|routes| {
            let result = spawned.insert(Node::spawn_process(command, 0));
            routes.compute_pids[index] = result.as_ref().map_or(0, Node::get_pid);
        });
        let mut node = spawned.expect("the update has run")?;
        self.compute_addresses[index] = node.read_address()?;
        Ok(node)
    }

    /// Runs `farleaf` with `arguments`, and returns its standard output if it succeeds.
    pub fn run_command(&self, arguments: &[&str]) -> Result<String> {
        let Output { status, stdout, stderr } = self.capture_output(arguments)?;
        let (stdout, stderr) = (String::from_utf8(stdout)?, String::from_utf8_lossy(&stderr));
        ensure!(status.success(), "farleaf {arguments:?}: {status}: {stdout}{stderr}");
        Ok(stdout)
    }

    /// Starts `farleaf dump`. The thread returns it as a scan of all keys of `namespace`.
    pub fn start_dump(
        &self,
        namespace: Namespace,
        clock: Clock,
    ) -> Result<JoinHandle<Result<[Operation; 2]>>> {
        let path = self.dump_path.clone();
        let command = self.make_command(&["dump", "--overwrite", &path.to_string_lossy()])?;
        Ok(thread::spawn(move || record_dump(command, &path, namespace, clock)))
    }

    pub fn query_json(&self, command: &str) -> Result<Value> {
        Ok(serde_json::from_str(&self.run_command(&[command, "--json"])?)?)
    }

    /// Waits for the condition under which the manual allows the next restart.
    pub fn wait_until_redundant(&mut self) -> Result<()> {
        let start = Instant::now();
        loop {
            for node in self.memory_nodes.iter_mut().chain(&mut self.compute_nodes) {
                node.check_running()?;
            }
            let status = self.query_json("status");
            if status.as_ref().is_ok_and(is_redundant) {
                return Ok(());
            }
            ensure!(
                start.elapsed() < RECOVERY_TIMEOUT,
                "the pool did not recover within {RECOVERY_TIMEOUT:?}: {}",
                status?
            );
            thread::sleep(STATUS_INTERVAL);
        }
    }
}

/// Returns a free port, and a socket that keeps it from outgoing connections. A server can listen on it.
fn reserve_port() -> Result<(u16, OwnedFd)> {
    let flags = net::SocketFlags::CLOEXEC;
    let socket = net::socket_with(AddressFamily::INET, SocketType::STREAM, flags, None)?;
    sockopt::set_socket_reuseaddr(&socket, true)?;
    net::bind(&socket, &SocketAddrV4::new([127, 0, 0, 1].into(), 0))?;
    Ok((SocketAddrV4::try_from(net::getsockname(&socket)?)?.port(), socket))
}

fn is_redundant(status: &Value) -> bool {
    let is_up = |index: usize| status["memory_servers"][index]["state"] == "up";
    status["degraded_shards"] == 0
        && status["is_reconfiguring"] == false
        && (0..MEMORY_SERVER_COUNT).all(is_up)
}
