//! Kills memory servers whose images stay, at a chosen phase of their work.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use fastrand::Rng;
use procfs::process::Process;
use rustix::process::Signal;

use super::cluster::{Cluster, MEMORY_SERVER_COUNT};

/// At a low rate, the next checkpoint can be later than this.
const PHASE_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// In two of three crashes, the victims cannot write for this long, so each loses many records.
const WRITE_FAILURE_PERIOD: Duration = Duration::from_millis(20);
/// A start reads the pages of its image, and then a log of at least 64 MiB.
const START_READ_BYTES: std::ops::Range<u64> = 1 << 20..80 << 20;

/// What a memory server is doing when it is killed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Phase {
    Load,
    Checkpoint,
    /// It has crashed under load, and reads its image again.
    Replay,
    /// The shards of another server get new backups.
    Replication,
}

impl Phase {
    fn get_count_name(self) -> &'static str {
        match self {
            Self::Load => "crashes of memory servers in no observed phase",
            Self::Checkpoint => "crashes of memory servers in a checkpoint",
            Self::Replay => "crashes of memory servers in a replay",
            Self::Replication => "crashes of memory servers in a re-replication",
        }
    }
}

/// The number of kills for the name of each phase.
pub type CrashCounts = BTreeMap<&'static str, usize>;

/// `SIGKILL` to several memory servers at the same instant.
#[derive(Clone, Copy, Debug)]
pub struct Crash {
    pub is_victim: [bool; MEMORY_SERVER_COUNT],
    pub phase: Phase,
}

impl Crash {
    pub fn new(indexes: &[usize], phase: Phase) -> Self {
        Self { is_victim: std::array::from_fn(|index| indexes.contains(&index)), phase }
    }

    pub fn list_victims(self) -> impl Iterator<Item = usize> {
        (0..MEMORY_SERVER_COUNT).filter(move |&index| self.is_victim[index])
    }

    /// Waits until a victim is in the phase, and kills all victims.
    pub fn kill_victims(
        self,
        cluster: &mut Cluster,
        rng: &mut Rng,
        counts: &mut CrashCounts,
    ) -> Result<()> {
        let start = Instant::now();
        let phases = loop {
            let phases = self.observe_phases(cluster)?;
            if phases.contains(&self.phase)
                || self.phase == Phase::Replay
                || start.elapsed() > PHASE_TIMEOUT
            {
                break phases;
            }
            thread::sleep(Duration::from_millis(rng.u64(..40)));
        };
        let nodes = &mut cluster.memory_nodes;
        self.list_victims().try_for_each(|index| nodes[index].check_running())?;
        if rng.u8(..3) > 0 {
            self.list_victims().try_for_each(|index| nodes[index].fail_writes())?;
            thread::sleep(WRITE_FAILURE_PERIOD);
        }
        self.list_victims().try_for_each(|index| nodes[index].kill_process())?;
        let mut count_kill = |phase: Phase| *counts.entry(phase.get_count_name()).or_default() += 1;
        phases.into_iter().for_each(&mut count_kill);
        for index in self.list_victims() {
            cluster.network.update_routes(|routes| routes.memory_addresses[index] = None);
            cluster.memory_nodes[index].wait_for_kill()?;
            if self.phase == Phase::Replay {
                count_kill(interrupt_start(cluster, index, rng.u64(START_READ_BYTES))?);
            }
        }
        Ok(())
    }

    /// Returns the phase of each victim, if it is that of this crash.
    fn observe_phases(self, cluster: &Cluster) -> Result<Vec<Phase>> {
        let is_copying = self.phase == Phase::Replication && {
            // Its exit status is 1 while the pool is degraded.
            let output = cluster.make_command(&["status", "--json"])?.output()?;
            let status = serde_json::from_slice(&output.stdout).unwrap_or(serde_json::Value::Null);
            status["copying_shards"].as_u64() > Some(0)
        };
        let observe_phase = |index| {
            let is_in_phase = is_copying
                || (self.phase == Phase::Checkpoint
                    && is_checkpointing(cluster.get_metrics_port(index))?);
            Ok(if is_in_phase { self.phase } else { Phase::Load })
        };
        self.list_victims().map(observe_phase).collect()
    }
}

/// The manual says that a checkpoint begins when half of the log is used, and frees it at its end.
fn is_checkpointing(metrics_port: u16) -> Result<bool> {
    let mut connection = TcpStream::connect(("127.0.0.1", metrics_port))?;
    write!(connection, "GET /metrics HTTP/1.0\r\n\r\n")?;
    let mut response = String::new();
    connection.read_to_string(&mut response)?;
    let [used_bytes, limit_bytes] = ["used", "limit"].map(|name| {
        let prefix = format!("farleaf_memory_log_{name}_bytes ");
        let value = response.lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok());
        value.with_context(|| format!("no metric {prefix}in {response}"))
    });
    Ok(used_bytes? >= limit_bytes.map(|it: f64| it / 2.0)?)
}

/// Starts the memory server at `index`, and kills it once it has read `byte_count` bytes or listens.
fn interrupt_start(cluster: &Cluster, index: usize, byte_count: u64) -> Result<Phase> {
    let mut node = cluster.spawn_memory_server(index)?;
    let process = Process::new(node.get_pid().cast_signed())?;
    let is_listening = || TcpStream::connect(("127.0.0.1", cluster.get_port(index))).is_ok();
    while process.io()?.rchar < byte_count && !is_listening() {
        node.check_running()?;
        thread::sleep(POLL_INTERVAL);
    }
    node.send_signal(Signal::KILL)?;
    Ok(if node.read_address().is_ok() { Phase::Load } else { Phase::Replay })
}
