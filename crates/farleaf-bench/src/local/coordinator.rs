//! The steps of a local benchmark. Each starts when every generator has finished the one before.

use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};

use super::deployment::Deployment;
use super::fleet::Fleet;
use super::injection::inject_faults;
use super::sizing::estimate_operation_bytes;
use crate::fault::Fault;
use crate::generator::Command;
use crate::pace::{Pace, RAMP_SHARES, Step};
use crate::plan::Plan;
use crate::progress::Progress;
use crate::record::Record;
use crate::report::{Report, ServerSamples, StepReport, measure_faults};
use crate::search::{Measurement, SearchArguments, Timing, search_rate};
use crate::units::format_count;
use crate::workload::TimeLimit;

/// A step starts this long after its command, plus `START_DELAY_PER_PROCESS` for each process.
const START_DELAY: Duration = Duration::from_millis(30);
const START_DELAY_PER_PROCESS: Duration = Duration::from_micros(500);
/// The share of the pool that a rate search fills at most.
const MAX_FILL: f64 = 0.92;

/// The length of each probe of `--ramp`.
pub(super) const RAMP_DURATION: Duration = Duration::from_secs(1);

pub(super) struct Coordinator<'a> {
    plan: &'a Plan,
    deployment: &'a mut Deployment,
    fleet: Fleet,
    report: &'a mut Report,
    samples_usage: bool,
    /// The event time at which the next step starts.
    time: f64,
    /// The event time of the last trim between steps.
    trimmed_at: f64,
}

pub(super) fn sleep_until(time: SystemTime) {
    thread::sleep(time.duration_since(SystemTime::now()).unwrap_or_default());
}

impl<'a> Coordinator<'a> {
    pub(super) fn new(
        plan: &'a Plan,
        deployment: &'a mut Deployment,
        fleet: Fleet,
        report: &'a mut Report,
        samples_usage: bool,
    ) -> Self {
        Self {
            plan,
            deployment,
            fleet,
            report,
            samples_usage,
            time: plan.start,
            trimmed_at: plan.start,
        }
    }

    pub(super) fn run_ramp(&mut self, rate: u64) -> Result<()> {
        let timing = Timing { warmup: Duration::ZERO, duration: RAMP_DURATION };
        for share in RAMP_SHARES {
            let (_, record, summary) = self.run_step(rate as f64 * share, timing, None)?;
            self.report.add_probe(&record, summary);
        }
        Ok(())
    }

    pub(super) fn run_steps(&mut self, rates: &[u64]) -> Result<()> {
        let timing = Timing { warmup: self.plan.warmup, duration: self.plan.duration };
        for &rate in rates {
            let (step, record, summary) = self.run_step(rate as f64, timing, None)?;
            self.report.add_step(self.plan, &step, &record, summary);
        }
        Ok(())
    }

    /// Runs one step during which `faults` are injected. It samples no server.
    pub(super) fn run_fault_step(&mut self, rate: u64, faults: &[Fault]) -> Result<()> {
        let timing = Timing { warmup: self.plan.warmup, duration: self.plan.duration };
        let (step, progress) = self.start_step(rate as f64, timing, None);
        let options = self.deployment.get_options().clone();
        let (processes, nodes) =
            (self.fleet.list_processes(), self.deployment.get_memory_servers());
        let injections = inject_faults(faults, &step, &options, processes, nodes)?;
        let launcher = self.deployment.get_launcher();
        let record = self.fleet.collect_fault_records(launcher, &step, faults)?;
        let summary = self.finish_step(&step, &record, &ServerSamples::default(), progress);
        self.report.add_step(self.plan, &step, &record, summary);
        self.report.faults = measure_faults(&injections, &step, &record.intervals);
        Ok(())
    }

    pub(super) fn run_search(&mut self, arguments: SearchArguments) -> Result<()> {
        let plan = self.plan;
        let max_lag = (plan.p99_limit * 10).max(Duration::from_millis(200));
        let max_lag =
            Some(if plan.tolerates_faults { max_lag.max(plan.write_timeout) } else { max_lag });
        let mut latest = None;
        let hold = Timing { warmup: plan.warmup, duration: plan.duration };
        let (burst_factor, period) = plan.workload.get_burst();
        let burst_period = Duration::from_secs_f64(if burst_factor > 1.0 { period } else { 0.0 });
        search_rate(arguments, hold, plan.p99_limit, burst_period, |rate, timing| {
            let limited_rate = self.make_room(rate, (hold.warmup + hold.duration).as_secs_f64())?;
            let trial = self.run_step(limited_rate, timing, max_lag)?;
            let measurement = Measurement::new(limited_rate, &trial.1, plan);
            self.report.is_limited_by_capacity |= limited_rate < rate && trial.2.meets_p99;
            if let Some((_, record, summary)) = latest.replace(trial) {
                self.report.add_probe(&record, summary);
            }
            Ok(measurement)
        })?;
        let (step, record, summary) = latest.expect("a search ends with a trial of full length");
        self.report.add_step(plan, &step, &record, summary);
        Ok(())
    }

    /// Returns the number of operations whose inserts the pool and the workload have room for.
    fn count_possible_operations(&self) -> Result<f64> {
        let workload = &self.plan.workload;
        let remaining_time = TimeLimit::new(workload, self.plan.entry_count).time - self.time;
        let count = remaining_time * workload.get_operation_density();
        let status = self.deployment.get_status()?.filter(|_| self.plan.retention.is_none());
        let free_bytes =
            status.map(|status| status.capacity_bytes as f64 * MAX_FILL - status.used_bytes as f64);
        Ok(free_bytes
            .map_or(count, |bytes| count.min(bytes.max(1.0) / estimate_operation_bytes(self.plan))))
    }

    /// Returns the highest rate up to `rate` that the pool has room for during `seconds`. To make
    /// room it trims the entries that are older than the history, which no read asks for.
    fn make_room(&mut self, rate: f64, seconds: f64) -> Result<f64> {
        let mut possible_count = self.count_possible_operations()?;
        let has_timestamps = !self.plan.workload.has_hashed_keys();
        if possible_count < rate * seconds && has_timestamps && self.trimmed_at < self.time {
            let _progress = Progress::start("Trimming".to_owned());
            self.fleet.execute(Command::Trim(self.time - self.plan.get_history_length()))?;
            self.trimmed_at = self.time;
            possible_count = self.count_possible_operations()?;
        }
        ensure!(
            possible_count >= 1.0,
            "there is no room for more inserts: raise --capacity or --entries"
        );
        Ok(rate.min(possible_count / seconds))
    }

    fn start_step(
        &mut self,
        rate: f64,
        timing: Timing,
        max_lag: Option<Duration>,
    ) -> (Step, Progress) {
        let Timing { warmup, duration } = timing;
        let delay = START_DELAY + START_DELAY_PER_PROCESS * self.plan.process_count as u32;
        let wall_start = SystemTime::now() + delay;
        let step = Step {
            wall_start,
            event_start: self.time,
            rate,
            warmup,
            duration,
            max_lag,
            schedule_end: None,
            ramp: Duration::ZERO,
        };
        let progress = Progress::start_timed(
            format!("Running at {} ops/s", format_count(rate)),
            step.get_length(),
        );
        self.fleet.send_command(Command::Run(step));
        (step, progress)
    }

    fn finish_step(
        &mut self,
        step: &Step,
        record: &Record,
        samples: &ServerSamples,
        progress: Progress,
    ) -> StepReport {
        self.time = Pace::new(&self.plan.workload, step).get_event_end();
        let summary = self.report.summarize_step(self.plan, step, record, samples);
        progress.finish_with(&summary);
        summary
    }

    fn run_step(
        &mut self,
        rate: f64,
        timing: Timing,
        max_lag: Option<Duration>,
    ) -> Result<(Step, Record, StepReport)> {
        let (step, progress) = self.start_step(rate, timing, max_lag);
        let Step { wall_start, warmup, .. } = step;
        let (deployment, mut samples) = (&*self.deployment, ServerSamples::default());
        let initial_cpu_seconds = thread::scope(|scope| {
            let sampler = scope.spawn(|| {
                sleep_until(wall_start + warmup);
                deployment.get_cpu_seconds()
            });
            for second in 1..=step.get_length().as_secs() {
                sleep_until(wall_start + Duration::from_secs(second));
                if self.fleet.has_failed() {
                    break;
                }
                if self.samples_usage {
                    samples.used_bytes.push(deployment.get_used_bytes().ok());
                }
            }
            sampler.join().expect("the sampler does not panic")
        });
        let record = self.fleet.collect_records()?;
        samples.cpu_seconds = deployment.get_cpu_seconds();
        samples
            .cpu_seconds
            .iter_mut()
            .for_each(|(role, seconds)| *seconds -= initial_cpu_seconds[role]);
        if record.findings.has_delayed_writes() {
            self.fleet.execute(Command::ExcuseLateWrites)?;
        }
        let summary = self.finish_step(&step, &record, &samples, progress);
        Ok((step, record, summary))
    }

    /// Checks every entry, and stops the generators.
    pub(super) fn verify_entries(mut self) -> Result<Record> {
        let _progress = Progress::start("Checking every entry".to_owned());
        let record = self.fleet.execute(Command::Verify)?;
        self.fleet.close();
        Ok(record)
    }
}
