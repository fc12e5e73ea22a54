//! The servers that a local benchmark runs against.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use clap::{Args, value_parser};
use farleaf::admin::{self, CheckReport, Status};
use farleaf::{Options, TOKEN_VARIABLE};
use tempfile::TempDir;

use super::sizing::get_available_bytes;
use super::valkey::ValkeyCluster;
use crate::arguments::{UsageError, count_cores};
use crate::driver::PoolSettings;
use crate::launcher::{Launcher, MemorySettings, Node, get_cpu_seconds, list_addresses};
use crate::plan::Plan;
use crate::progress::Progress;
use crate::report::CpuSeconds;
use crate::units::{parse_capacity, parse_duration};

/// Capacity is used in whole shards, so each server gets this much more than its share.
const SERVER_SLACK_BYTES: f64 = (48 << 20) as f64;

#[derive(Clone, Debug, Args)]
pub(crate) struct ClusterArguments {
    /// Write the test data into this existing pool instead of a local cluster. FARLEAF_MEMORY is
    /// ignored
    #[arg(long, value_name = "ADDRS", value_delimiter = ',')]
    #[arg(conflicts_with_all = ["memory_servers", "capacity", "durable"])]
    memory: Vec<String>,
    /// The number of local memory servers [default: 3 to 12, by the cores]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=256))]
    memory_servers: Option<u16>,
    /// The node space of each memory server [default: what the run needs]
    #[arg(long, value_name = "SIZE", value_parser = parse_capacity)]
    capacity: Option<u64>,
    /// The threads of each memory server. With --pin, make their total a multiple of the cores left
    #[arg(long, value_name = "N", default_value = "1", value_parser = value_parser!(u16).range(1..=256))]
    memory_threads: u16,
    /// The latency that each memory server injects
    #[arg(long, value_name = "DURATION", default_value = "5us", value_parser = parse_duration)]
    latency: Duration,
    /// Give each memory server a redo log, in a temporary subdirectory of DIR [default: --no-save]
    #[arg(long, value_name = "DIR", num_args = 0..=1, default_missing_value = ".")]
    durable: Option<PathBuf>,
}

impl ClusterArguments {
    pub(crate) fn has_existing_pool(&self) -> bool {
        self.memory.iter().any(|address| !address.trim().is_empty())
    }

    /// Returns whether the memory servers have a redo log, or `None` for an existing pool.
    pub(super) fn is_durable(&self) -> Option<bool> {
        (!self.has_existing_pool()).then_some(self.durable.is_some())
    }

    /// Returns the number of memory servers that [`ClusterArguments::start_pool`] starts.
    pub(super) fn count_local_servers(&self) -> usize {
        let count = self.memory_servers.map_or((count_cores() * 3 / 8).clamp(3, 12), usize::from);
        if self.has_existing_pool() { 0 } else { count }
    }

    /// Joins the existing pool, or starts and formats one with room for `estimate_bytes`.
    pub(crate) fn start_pool(
        &self,
        estimate_bytes: impl FnOnce() -> f64,
        token: Option<&[u8]>,
    ) -> Result<Deployment> {
        let mut deployment = Deployment::new(token)?;
        let options = |addresses| Options::new(addresses).with_token(token.unwrap_or_default());
        if self.has_existing_pool() {
            deployment.options = options(self.memory.clone());
            eprintln!("Using the pool at {}", deployment.get_addresses().join(","));
            return Ok(deployment);
        }
        let count = self.count_local_servers();
        if count < 3 {
            let error = anyhow!("--memory-servers is {count}, and a pool needs at least 3");
            return Err(error.context(UsageError));
        }
        // The pool keeps room to re-replicate one server.
        let estimate_capacity =
            || (estimate_bytes() / (count - 1) as f64 + SERVER_SLACK_BYTES) as u64;
        let capacity = self.capacity.unwrap_or_else(estimate_capacity);
        let (needed, available) =
            (ByteSize(capacity.saturating_mul(count as u64)), ByteSize(get_available_bytes()));
        ensure!(
            needed <= available,
            "the memory servers need {needed}, and {available} is available"
        );
        let _progress =
            Progress::start(format!("Starting {count} memory servers of {}", ByteSize(capacity)));
        let create_directory = |parent: &Path| {
            TempDir::with_prefix_in("farleaf-bench-", parent)
                .with_context(|| format!("cannot use --durable {}", parent.display()))
        };
        deployment.data_directory = self.durable.as_deref().map(create_directory).transpose()?;
        let settings = MemorySettings {
            data_directory: deployment.data_directory.as_ref().map(|it| it.path().into()),
            thread_count: self.memory_threads.into(),
            latency: self.latency,
            extra_arguments: vec!["--allow-unlinked-image".to_owned()],
            ..MemorySettings::new(capacity)
        };
        deployment.memory_servers =
            deployment.launcher.start_memory_servers(count, &settings, None)?;
        deployment.options = options(list_addresses(&deployment.memory_servers));
        admin::format_pool(&deployment.options)?;
        Ok(deployment)
    }

    pub(super) fn start_valkey(&self, program: &Path) -> Result<Deployment> {
        let count = self.memory_servers.map_or(count_cores().div_ceil(2), usize::from);
        let _progress =
            Progress::start(format!("Starting {count} Valkey shards with a replica each"));
        let valkey = ValkeyCluster::start(program, count)?;
        let options = Options::new(valkey.list_primaries());
        Ok(Deployment { options, valkey: Some(valkey), ..Deployment::new(None)? })
    }
}

pub(crate) struct Deployment {
    launcher: Launcher,
    options: Options,
    // Fields are dropped in order, and clients should end before their servers.
    resp_servers: Vec<Node>,
    memory_servers: Vec<Node>,
    valkey: Option<ValkeyCluster>,
    data_directory: Option<TempDir>,
}

impl Deployment {
    fn new(token: Option<&[u8]>) -> Result<Self> {
        let launcher = Launcher::new(std::env::current_exe()?)
            .with_variable(TOKEN_VARIABLE, OsStr::from_bytes(token.unwrap_or_default()))
            .with_variable("FARLEAF_PASSWORD", "")
            .with_variable("FARLEAF_LOG", std::env::var_os("FARLEAF_LOG").unwrap_or("warn".into()));
        let options = Options::new([""]);
        Ok(Self {
            launcher,
            options,
            resp_servers: Vec::new(),
            memory_servers: Vec::new(),
            valkey: None,
            data_directory: None,
        })
    }

    pub(crate) fn get_launcher(&self) -> &Launcher {
        &self.launcher
    }

    pub(crate) fn get_options(&self) -> &Options {
        &self.options
    }

    /// Returns the addresses of the memory servers, or of the Valkey primaries.
    pub(crate) fn get_addresses(&self) -> &[String] {
        self.options.get_memory_servers()
    }

    pub(super) fn get_memory_servers(&mut self) -> &mut [Node] {
        &mut self.memory_servers
    }

    /// The memory servers keep their images open, so a run that is killed afterwards leaves no file.
    pub(super) fn unlink_images(&mut self) {
        self.data_directory = None;
    }

    pub(super) fn count_servers(&self) -> Result<usize> {
        Ok(self
            .get_status()?
            .map_or(self.get_addresses().len(), |status| status.memory_servers.len()))
    }

    /// Returns the status of the pool, or `None` for Valkey.
    pub(crate) fn get_status(&self) -> Result<Option<Status>> {
        Ok(self.valkey.is_none().then(|| admin::get_status(&self.options)).transpose()?)
    }

    pub(super) fn get_used_bytes(&self) -> Result<u64> {
        match &self.valkey {
            Some(valkey) => valkey.get_used_bytes(),
            None => Ok(admin::get_status(&self.options)?.used_bytes),
        }
    }

    /// Starts one RESP server per generator process, and returns their addresses.
    pub(super) fn start_resp_servers(
        &mut self,
        plan: &Plan,
        pool: &PoolSettings,
    ) -> Result<Vec<String>> {
        let mut arguments = vec![format!("--threads={}", plan.thread_count)];
        arguments.extend(pool.cache_bytes.map(|byte_count| format!("--cache={byte_count}")));
        let count = plan.process_count as usize;
        self.resp_servers =
            self.launcher.start_compute_servers(count, &pool.addresses, &arguments, None)?;
        Ok(list_addresses(&self.resp_servers))
    }

    /// Stops the RESP servers gracefully, so that they release their locks and spare nodes.
    pub(super) fn stop_resp_servers(&mut self) {
        stop_servers(&mut self.resp_servers);
    }

    /// Stops the memory servers gracefully, so that an instrumented build writes their profiles.
    pub(super) fn stop_memory_servers(&mut self) {
        stop_servers(&mut self.memory_servers);
    }

    /// Returns the servers that this process started, by role.
    fn list_roles(&self) -> [(&'static str, Vec<u32>); 3] {
        let list_ids = |nodes: &[Node]| nodes.iter().map(|node| node.get_id()).collect();
        [
            ("memory", list_ids(&self.memory_servers)),
            ("resp", list_ids(&self.resp_servers)),
            ("valkey", self.valkey.iter().flat_map(ValkeyCluster::list_process_ids).collect()),
        ]
    }

    pub(super) fn list_process_ids(&self, role: &str) -> Vec<u32> {
        self.list_roles().into_iter().find(|it| it.0 == role).map(|it| it.1).unwrap_or_default()
    }

    /// Returns the CPU time so far of the servers that this process started.
    pub(crate) fn get_cpu_seconds(&self) -> CpuSeconds {
        let present = self.list_roles().into_iter().filter(|(_, ids)| !ids.is_empty());
        present
            .map(|(role, ids)| (role, ids.into_iter().filter_map(get_cpu_seconds).sum()))
            .collect()
    }

    pub(super) fn check_pool(&self) -> Result<CheckReport> {
        let _progress = Progress::start("Checking the pool".to_owned());
        Ok(admin::check_pool(&self.get_options().clone().with_threads(count_cores().min(16)))?)
    }
}

fn stop_servers(servers: &mut Vec<Node>) {
    servers.iter_mut().for_each(|server| server.terminate());
    servers.drain(..).for_each(|mut server| drop(server.wait_for_exit()));
}
