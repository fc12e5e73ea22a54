//! Injects one fault after another, and measures the recovery from each.

use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use farleaf::admin::{self, AdminError, MemberState, Status};
use farleaf_bench::recovery::BASELINE_PERIOD;

use crate::Settings;
use crate::audit::{Auditor, MAX_VIOLATIONS};
use crate::clock::Clock;
use crate::cluster::Cluster;
use crate::faults::{Fault, FaultKind, Phase, Schedule, Step};
use crate::locks::LockSampler;
use crate::recorder::Recorder;
use crate::recovery::measure_recovery;
use crate::report::{CrashCounts, FaultRecord};

/// The cluster must recover from any fault within this time, without an operator.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A crash waits this long for its phase. At a low rate, the next checkpoint can be later.
const PHASE_TIMEOUT: Duration = Duration::from_secs(20);
const PHASE_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// No fault starts while more generations than this wait for their check, and the run ends at twice
/// as many, so that its memory is bounded.
const MAX_GENERATION_BACKLOG: usize = 60;

pub(crate) struct Controller<'a> {
    pub(crate) settings: &'a Settings,
    pub(crate) clock: Clock,
    pub(crate) cluster: &'a mut Cluster,
    pub(crate) recorder: &'a Recorder,
    pub(crate) auditor: &'a Auditor<'a>,
    pub(crate) faults: &'a mut Vec<FaultRecord>,
    pub(crate) crashes: &'a mut CrashCounts,
}

/// The index of a memory server, and the thread that adds its successor and drains it.
type Replacement = (usize, JoinHandle<Result<(), AdminError>>);

impl Controller<'_> {
    /// Runs the load and the faults. An error means that the cluster stopped making progress.
    pub(crate) fn run_schedule(&mut self, mut schedule: Schedule) -> Result<()> {
        for _ in 0..self.settings.compute_servers {
            self.cluster.add_compute_server()?;
        }
        let end = self.clock.get_time() + self.settings.duration;
        self.wait_until_recovered().context("before the first fault")?;
        while self.clock.get_time() < end && self.auditor.get_violation_count() < MAX_VIOLATIONS {
            let gap = self.settings.fault_gap.saturating_sub(BASELINE_PERIOD);
            self.sleep_until(end.min(self.clock.get_time() + gap))?;
            if self.clock.get_time() < end {
                let fault = schedule.draw_fault();
                let number = self.faults.len() + 1;
                self.run_fault(&fault).with_context(|| format!("fault {number}, {fault:?}"))?;
            }
        }
        self.cluster.request_compute_stop();
        let deadline = self.clock.get_time() + RECOVERY_TIMEOUT;
        while !self.cluster.have_compute_servers_ended() {
            ensure!(self.clock.get_time() < deadline, "a compute server does not stop");
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    fn run_fault(&mut self, fault: &Fault) -> Result<()> {
        let start_sampler = || LockSampler::start(self.cluster.list_memory_addresses(), self.clock);
        let lock_sampler = fault.kind.is_compute_fault().then(start_sampler);
        self.recorder.start_sampling();
        thread::sleep(BASELINE_PERIOD);
        // An eviction that the previous fault triggered may have begun only after its end.
        self.wait_for_redundancy(true)?;
        tracing::debug!(?fault, "injecting");
        let mut starts = Vec::new();
        let mut replacement = None;
        for step in &fault.steps {
            match *step {
                Step::Crash { ref indexes, phase, delay, fails_writes } => {
                    self.wait_for_phase(indexes, phase, delay)?;
                    starts.push(self.cluster.crash_memory_servers(indexes, fails_writes)?)
                }
                Step::InterruptStart { index, byte_count } => {
                    let is_starting = self.cluster.interrupt_start(index, byte_count)?;
                    self.crashes
                        .add_count(if is_starting { Phase::Replay } else { Phase::Load }, 1);
                }
                Step::CopyImage(index) => self.cluster.copy_image(index)?,
                Step::Inject(disruption) => {
                    starts.push(self.cluster.inject_disruption(disruption)?)
                }
                Step::InjectAll(ref disruptions) => {
                    starts.push(self.cluster.inject_together(disruptions)?)
                }
                Step::Sleep(duration) => self.sleep_until(self.clock.get_time() + duration)?,
                Step::WaitForRedundancy => self.wait_for_redundancy(false)?,
                Step::WaitForReadiness(index) => self.wait_for_readiness(index)?,
                Step::Reverse => self.cluster.reverse_disruptions()?,
                Step::Recover { accepts_loss } => {
                    self.auditor.recover_pool(&self.cluster.create_options(), accepts_loss)?;
                }
                Step::StartReplacement(index) => {
                    replacement = Some(self.start_replacement(index)?);
                    starts.push(self.clock.get_time());
                }
            }
        }
        let survivors = self.cluster.list_survivors();
        if let Some(replacement) = replacement {
            self.finish_replacement(replacement)?;
        }
        self.cluster.reverse_disruptions()?;
        let end = self.clock.get_time();
        self.wait_until_recovered()?;
        thread::sleep(BASELINE_PERIOD);

        let mut samples = self.recorder.stop_sampling();
        samples.retain(|sample| survivors.contains(&sample.stream));
        let recovery = measure_recovery(samples, &starts);
        // The sampler fails if the configuration changes. The final check covers those locks.
        let locks_free = lock_sampler
            .and_then(|sampler| sampler.stop().ok())
            .map(|time| time.saturating_sub(starts[0]));
        let status = admin::get_status(&self.cluster.create_options());
        let used_bytes = status.ok().map(|status| status.used_bytes);
        let record = FaultRecord {
            kind: fault.kind,
            start: starts[0],
            end,
            recovery,
            locks_free,
            used_bytes,
        };
        eprintln!("fault {}: {record}", self.faults.len() + 1);
        self.check_bounds(&record);
        self.faults.push(record);
        Ok(())
    }

    fn check_bounds(&self, record: &FaultRecord) {
        let (Settings { lock_bound, zone_bound, .. }, recovery) = (self.settings, &record.recovery);
        if let Some(time) = record.locks_free.filter(|time| time > lock_bound) {
            self.auditor.report_violation(format!("a lock was held for {time:?}: {record}"));
        }
        if record.kind.is_compute_fault() && recovery.max_write_stall > *lock_bound {
            self.auditor
                .report_violation(format!("a write waited more than {lock_bound:?}: {record}"));
        }
        if matches!(record.kind, FaultKind::RollingRestart | FaultKind::AddDrain)
            && recovery.early_failure_count > 0
        {
            self.auditor
                .report_violation(format!("a planned change failed an operation: {record}"));
        }
        if record.kind.is_zone_fault()
            && recovery.max_write_stall.max(recovery.max_read_stall) > *zone_bound
        {
            self.auditor.report_violation(format!(
                "an operation waited more than {zone_bound:?}: {record}"
            ));
        }
    }

    /// Waits for the time of a [`Step::Crash`], and counts its victims by their phase.
    fn wait_for_phase(&mut self, indexes: &[usize], phase: Phase, delay: Duration) -> Result<()> {
        let deadline = self.clock.get_time() + PHASE_TIMEOUT;
        while self.count_in_phase(indexes, phase)? == 0 && self.clock.get_time() < deadline {
            self.sleep_until(self.clock.get_time() + PHASE_POLL_INTERVAL)?;
        }
        thread::sleep(delay);
        let hit_count = self.count_in_phase(indexes, phase)?;
        self.crashes.add_count(phase, hit_count);
        self.crashes.add_count(Phase::Load, indexes.len() - hit_count);
        Ok(())
    }

    /// Returns how many of the running memory servers at `indexes` are in `phase`.
    fn count_in_phase(&self, indexes: &[usize], phase: Phase) -> Result<usize> {
        match phase {
            Phase::Load => Ok(indexes.len()),
            Phase::Checkpoint => self.cluster.count_checkpoints(indexes),
            Phase::Replay => Ok(0),
            Phase::Replication => {
                let status = admin::get_status(&self.cluster.create_options());
                Ok(if status.is_ok_and(|it| it.copying_shards > 0) { indexes.len() } else { 0 })
            }
        }
    }

    fn start_replacement(&mut self, index: usize) -> Result<Replacement> {
        let options = self.cluster.create_options();
        let old_address = options.get_memory_servers()[index].clone();
        let new_address = self.cluster.start_memory_server(index)?;
        Ok((
            index,
            thread::spawn(move || admin::replace_server(&options, &old_address, &new_address)),
        ))
    }

    fn finish_replacement(&mut self, (index, thread): Replacement) -> Result<()> {
        self.wait_until("the drain finishes", || thread.is_finished())?;
        thread.join().expect("replace_server does not panic")?;
        self.cluster.remove_memory_server(index);
        Ok(())
    }

    fn wait_for_readiness(&mut self, index: usize) -> Result<()> {
        let deadline = self.clock.get_time() + RECOVERY_TIMEOUT;
        while !self.cluster.is_memory_server_ready(index)? {
            let now = self.clock.get_time();
            ensure!(
                now < deadline,
                "memory server {index} is not ready after {RECOVERY_TIMEOUT:?}"
            );
            self.sleep_until(now + POLL_INTERVAL)?;
        }
        Ok(())
    }

    fn wait_until_recovered(&mut self) -> Result<()> {
        self.wait_for_redundancy(true)?;
        let (now, recorder) = (self.clock.get_time(), self.recorder);
        self.wait_until("every compute server makes progress", || {
            recorder.has_progress_since(now)
                && recorder.get_generation_count() <= MAX_GENERATION_BACKLOG
        })
    }

    /// Waits until each shard has two complete copies, and if `needs_every_server`, until every
    /// memory server is a member.
    fn wait_for_redundancy(&mut self, needs_every_server: bool) -> Result<()> {
        let options = self.cluster.create_options();
        let is_redundant = |status: &Status| {
            let members = &status.memory_servers;
            status.degraded_shards == 0
                && !status.is_reconfiguring
                && members.iter().all(|member| member.state == MemberState::Up)
                && (!needs_every_server || members.len() == options.get_memory_servers().len())
        };
        let mut status = None;
        let result = self.wait_until("redundancy is back", || {
            status.insert(admin::get_status(&options)).as_ref().is_ok_and(is_redundant)
        });
        result.with_context(|| format!("last status {status:?}"))
    }

    fn wait_until(&mut self, description: &str, mut is_done: impl FnMut() -> bool) -> Result<()> {
        let deadline = self.clock.get_time() + RECOVERY_TIMEOUT;
        while !is_done() {
            let now = self.clock.get_time();
            if now > deadline {
                bail!("waited {RECOVERY_TIMEOUT:?} until {description}");
            }
            self.sleep_until(now + POLL_INTERVAL)?;
        }
        Ok(())
    }

    /// Sleeps, and fails early if a process crashes or the checks fall behind.
    fn sleep_until(&mut self, deadline: Duration) -> Result<()> {
        while let Some(remainder) = deadline.checked_sub(self.clock.get_time()) {
            self.cluster.check_processes()?;
            let backlog = self.recorder.get_generation_count();
            ensure!(backlog <= 2 * MAX_GENERATION_BACKLOG, "{backlog} generations are unchecked");
            thread::sleep(remainder.min(POLL_INTERVAL));
        }
        Ok(())
    }
}
