//! Local Valkey shards, each a primary and a replica without persistence.

use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tempfile::TempDir;

use crate::driver::read_valkey_info;
use crate::launcher::Process;

const START_TIMEOUT: Duration = Duration::from_secs(30);
const SETTINGS: [(&str, &str); 7] = [
    ("--bind", "127.0.0.1"),
    ("--save", ""),
    ("--appendonly", "no"),
    ("--repl-diskless-sync-delay", "0"),
    ("--repl-diskless-load", "swapdb"),
    ("--client-output-buffer-limit", "replica 0 0 0"),
    ("--latency-tracking", "no"),
];

pub(super) struct ValkeyCluster {
    /// Each primary is followed by its replica.
    servers: Vec<(SocketAddr, Process)>,
    _directory: TempDir,
}

impl ValkeyCluster {
    pub(super) fn start(program: &Path, shard_count: usize) -> Result<Self> {
        let directory = tempfile::tempdir()?;
        // Valkey cannot choose a port itself. All are reserved first, so that they differ.
        let listeners: Vec<_> =
            (0..2 * shard_count).map(|_| TcpListener::bind("127.0.0.1:0")).collect();
        let mut servers: Vec<(SocketAddr, Process)> = Vec::new();
        for listener in listeners {
            let address = listener?.local_addr()?;
            let mut command = Command::new(program);
            command.args(["--port", &address.port().to_string(), "--dir"]).arg(directory.path());
            command.args(SETTINGS.into_iter().flat_map(<[&str; 2]>::from));
            if let Some((primary, _)) = servers.last().filter(|_| servers.len() % 2 == 1) {
                command.args(["--replicaof", "127.0.0.1", &primary.port().to_string()]);
            }
            command.stdin(Stdio::null()).stdout(Stdio::null());
            servers.push((address, Process::spawn(command)?));
        }
        let deadline = Instant::now() + START_TIMEOUT;
        for (address, process) in servers.iter_mut().step_by(2) {
            while !read_valkey_info(*address, "slave0")
                .is_ok_and(|replica| replica.contains("state=online"))
            {
                let is_starting = process.get_exit_status().is_none() && Instant::now() < deadline;
                ensure!(is_starting, "the Valkey shard at {address} did not start with a replica");
                std::thread::sleep(Duration::from_millis(20));
            }
        }
        Ok(Self { servers, _directory: directory })
    }

    pub(super) fn list_primaries(&self) -> impl Iterator<Item = SocketAddr> {
        self.servers.iter().step_by(2).map(|(address, _)| *address)
    }

    pub(super) fn list_process_ids(&self) -> impl Iterator<Item = u32> {
        self.servers.iter().map(|(_, process)| process.get_id())
    }

    pub(super) fn get_used_bytes(&self) -> Result<u64> {
        let read_bytes = |address| Ok(read_valkey_info(address, "used_memory")?.parse::<u64>()?);
        self.servers.iter().map(|(address, _)| read_bytes(*address)).sum()
    }
}
