//! The audit on one machine: a pool on loopback, with faults.

mod cluster;
mod crash;
mod dump;
mod faults;
mod loss;
mod node;
mod peer;
mod proxy;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Result, ensure};

use crate::check::{Promise, Report, check_history};
use crate::history::{Clock, History};
use crate::{read_back, workload};
use cluster::Cluster;

/// The counts of `farleaf check` that must reach 0 on an idle pool.
const SETTLED_COUNTS: [&str; 5] =
    ["locked_nodes", "leaked_nodes", "unfinished_splits", "unfinished_merges", "degraded_shards"];
const SETTLE_TIMEOUT: Duration = Duration::from_secs(30);

/// The workload and the pool of a local audit.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "local")]
pub struct Options {
    /// The workload.
    #[command(flatten)]
    pub workload: workload::Options,
    /// The capacity of each memory server.
    #[arg(long, default_value = "512MiB")]
    pub capacity: String,
    /// Make the memory servers tear reads.
    #[arg(long)]
    pub torn_reads: bool,
    /// Inject only the faults after which a write that has failed can reach its leaf late.
    #[arg(long)]
    pub late_writes: bool,
    /// Inject only crashes of memory servers whose images stay.
    #[arg(long, conflicts_with = "late_writes")]
    pub crashes: bool,
    /// The binary to audit [default: `farleaf` in the directory of this program].
    #[arg(long)]
    pub farleaf: Option<PathBuf>,
}

impl Options {
    fn get_farleaf_path(&self) -> Result<PathBuf> {
        match &self.farleaf {
            Some(path) => Ok(path.clone()),
            None => Ok(env::current_exe()?.with_file_name("farleaf")),
        }
    }
}

/// Runs an audit, with the log of the servers and the latest dump in `directory`.
pub fn run_audit(options: &Options, directory: &Path) -> Result<(History, Report)> {
    let mut cluster = Cluster::start_pool(options, directory)?;
    let recorder = workload::Recorder::new(&cluster.compute_addresses, &options.workload)?;
    let mut injector = faults::Injector {
        cluster: &mut cluster,
        recorder: &recorder,
        compute_faults: Vec::new(),
        dumps: Vec::new(),
        crash_counts: Default::default(),
    };
    let (mut history, result) = recorder.record_during(|| injector.inject_faults(options));
    history.compute_faults = injector.compute_faults;
    history.operations.extend(injector.dumps);
    let crash_counts = injector.crash_counts;
    history.read_back_index = history.operations.len();
    let result = result
        .and_then(|()| read_back::append_scans(&mut history, &cluster.compute_addresses))
        .and_then(|()| append_dump(&mut history, &cluster))
        .and_then(|()| wait_until_settled(&cluster));
    let mut loss_report = Report::default();
    let result =
        result.and_then(|()| loss::check_double_loss(&mut cluster, &history, &mut loss_report));
    drop(cluster);
    let mut report = check_history(&history);
    report.violations.extend(loss_report.violations);
    report.counts.extend(loss_report.counts);
    crash_counts.into_iter().for_each(|(name, count)| report.add_count(name, count));
    if let Err(error) = result {
        report.add_violation(Promise::Recovery, format!("{error:#}"));
    }
    Ok((history, report))
}

/// Appends a dump to `history`, as a scan of all keys.
fn append_dump(history: &mut History, cluster: &Cluster) -> Result<()> {
    let dump = cluster.start_dump(history.namespace, Clock::start_at(history.get_end_ns() + 1))?;
    history.operations.extend(dump.join().unwrap()?);
    Ok(())
}

fn wait_until_settled(cluster: &Cluster) -> Result<()> {
    let start = Instant::now();
    loop {
        let check = cluster.query_json("check")?;
        if SETTLED_COUNTS.iter().all(|name| check[name] == 0) {
            return Ok(());
        }
        ensure!(start.elapsed() < SETTLE_TIMEOUT, "unsettled after {SETTLE_TIMEOUT:?}: {check}");
        thread::sleep(Duration::from_secs(1));
    }
}
