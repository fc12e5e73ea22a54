//! Runs a local cluster under load and seeded faults, and checks its history against each promise.
//!
//! The calling process is the *controller*. It starts memory servers behind proxies, and compute
//! servers that report every operation on a pipe before they submit it. It injects one fault at a
//! time, and checks the history of each key generation as soon as that is complete.

mod audit;
mod clock;
mod cluster;
mod compute;
mod controller;
mod faults;
mod images;
mod locks;
mod network;
mod protocol;
mod recorder;
mod recovery;
mod report;
mod settings;
mod timeline;
mod workload;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use farleaf::{Options, admin, blocking};

pub use compute::run_compute_server;
pub use faults::FaultKind;
pub use report::Report;
pub use settings::Settings;
pub use workload::SeededBug;

use crate::audit::Auditor;
use crate::clock::Clock;
use crate::cluster::Cluster;
use crate::controller::Controller;
use crate::recorder::Recorder;
use crate::report::{CrashCounts, Space};
use crate::timeline::Timeline;

/// The subcommand under which the current executable must call [`run_compute_server`].
pub const COMPUTE_SUBCOMMAND: &str = "chaos-compute";

const AUDIT_THREAD_COUNT: usize = 4;
/// The background work that the last faults and deletes left must finish within this time.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(60);
const SETTLE_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Runs the faults and the checks, and writes the timeline. An error means that the run could not be
/// set up. Whatever goes wrong in the cluster after that is a violation in the report.
pub fn run_chaos(settings: &Settings) -> Result<Report> {
    let path = &settings.timeline;
    std::fs::File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
    let seed = settings.seed.unwrap_or_else(|| fastrand::u32(..).into());
    eprintln!("seed {seed}");
    let clock = Clock::start();
    let recorder = Arc::new(Recorder::new(Timeline::new(settings.duration)));
    let assignment = settings.create_assignment(seed, clock);
    let mut cluster = Cluster::start(settings, assignment.clone(), recorder.clone())?;
    let client =
        blocking::Client::connect(&assignment.configure_options(cluster.create_options()))?;
    let auditor = &Auditor::new(client, clock, &recorder, settings.single_deletes);
    let capacity_bytes = admin::get_status(&cluster.create_options())?.capacity_bytes;
    let archive = auditor.store_archive()?;

    let (mut faults, mut crashes) = (Vec::new(), CrashCounts::new());
    let is_load_stopped = AtomicBool::new(false);
    let load_start = clock.get_time();
    let (has_progress, load_end) = thread::scope(|scope| {
        for _ in 0..AUDIT_THREAD_COUNT {
            scope.spawn(|| auditor.report_failure(auditor.audit_generations(&is_load_stopped)));
        }
        scope.spawn(|| auditor.overwrite_unknown_writes(&is_load_stopped));
        scope.spawn(|| auditor.audit_snapshots(&is_load_stopped, settings.seeded_bug));
        let (cluster, faults, crashes) = (&mut cluster, &mut faults, &mut crashes);
        let mut controller =
            Controller { settings, clock, cluster, recorder: &recorder, auditor, faults, crashes };
        let load_result = controller.run_schedule(settings.create_schedule(seed));
        let has_progress = load_result.is_ok();
        auditor.report_failure(load_result);
        auditor.report_failure(cluster.remove_compute_servers());
        is_load_stopped.store(true, Ordering::Release);
        (has_progress, clock.get_time())
    });
    if has_progress {
        auditor.report_failure(auditor.audit_archive(archive));
        auditor.report_failure(wait_for_clean_pool(&cluster.create_options()));
    }
    let violations = auditor.close();
    recorder.get_timeline().write_svg(path, &faults)?;
    let space = Space::new(capacity_bytes, auditor.get_deleted_bytes(), &faults);
    Ok(Report::new(
        seed,
        load_end - load_start,
        recorder.get_totals(),
        &faults,
        crashes,
        space,
        violations,
    ))
}

/// Waits until recovery and the background sweep have nothing left to repair.
fn wait_for_clean_pool(options: &Options) -> Result<()> {
    let start = Instant::now();
    loop {
        let report = admin::check_pool(options)?;
        ensure!(report.ok, "the pool is inconsistent: {report:?}");
        let remainders = [
            report.stale_locks,
            report.unfinished_splits,
            report.unfinished_merges,
            report.leaked_nodes,
            report.degraded_shards,
            report.unverified_findings,
        ];
        if remainders.iter().all(|&count| count == 0) {
            return Ok(());
        }
        ensure!(
            start.elapsed() < SETTLE_TIMEOUT,
            "repairs remain after {SETTLE_TIMEOUT:?}: {report:?}"
        );
        thread::sleep(SETTLE_POLL_INTERVAL);
    }
}
