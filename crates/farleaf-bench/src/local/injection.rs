//! The injection of faults into the processes of a local benchmark. Each process that a fault hits
//! has a thread of its own.

use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use farleaf::Options;
use farleaf::admin::{self, Status};

use super::affinity::preserve_cores;
use super::coordinator::sleep_until;
use crate::fault::{Fault, FaultKind};
use crate::launcher::{Node, Process};
use crate::pace::Step;
use crate::report::Injection;

const REDUNDANCY_POLL_INTERVAL: Duration = Duration::from_millis(100);
const READMISSION_POLL_INTERVAL: Duration = Duration::from_millis(500);

struct Injector<'a> {
    step: &'a Step,
    options: &'a Options,
}

/// Injects `faults` during `step`, and returns them in the order of their starts.
pub(super) fn inject_faults<'a>(
    faults: &[Fault],
    step: &Step,
    options: &Options,
    mut compute_servers: impl Iterator<Item = &'a mut Process>,
    memory_servers: &mut [Node],
) -> Result<Vec<Injection>> {
    let injector = &Injector { step, options };
    let server_count = memory_servers.len();
    let mut memory_servers = memory_servers.iter_mut();
    let mut injections = thread::scope(|scope| {
        let start_thread = |&fault: &Fault| {
            if fault.kind.is_compute_fault() {
                let process = compute_servers.next().expect("each fault has a compute server");
                return scope.spawn(move || Ok(injector.inject_compute_fault(fault, process)));
            }
            let node = memory_servers.next().expect("each fault has a memory server");
            let further_count = fault.kind.count_memory_targets(server_count) - 1;
            for node in memory_servers.by_ref().take(further_count) {
                scope.spawn(move || injector.slow_down_process(fault, node));
            }
            scope.spawn(move || injector.inject_memory_fault(fault, node))
        };
        let threads: Vec<_> = faults.iter().map(start_thread).collect();
        let results = threads.into_iter().map(|it| it.join().expect("no injection panics"));
        results.collect::<Result<Vec<_>>>()
    })?;
    injections.sort_by_key(|injection| injection.start);
    Ok(injections)
}

impl Injector<'_> {
    /// Returns the time since the start of the step.
    fn get_time(&self) -> Duration {
        SystemTime::now().duration_since(self.step.wall_start).unwrap_or_default()
    }

    /// Stops or kills `process` at the start of `fault`, and returns the time of the signal.
    fn disrupt_process(&self, fault: Fault, process: &mut Process) -> Duration {
        sleep_until(self.step.wall_start + self.step.warmup + fault.start);
        let start = self.get_time();
        match fault.kind {
            FaultKind::ComputeKill | FaultKind::MemoryKill | FaultKind::MemoryRestart => {
                process.kill()
            }
            _ => process.pause(),
        }
        start
    }

    /// Stops and continues `process` in turn, until the end of `fault` or of the step.
    fn slow_down_process(&self, fault: Fault, process: &mut Process) -> Injection {
        let start = self.disrupt_process(fault, process);
        while self.get_time() < self.step.get_length().min(start + fault.hold)
            && let Some([stop_time, run_time]) = fault.kind.choose_duty_cycle()
        {
            process.pause();
            thread::sleep(stop_time);
            process.resume();
            thread::sleep(run_time);
        }
        process.resume();
        Injection { kind: fault.kind, start, redundant_at: None, rebalanced_at: None }
    }

    fn inject_compute_fault(&self, fault: Fault, process: &mut Process) -> Injection {
        if fault.kind.choose_duty_cycle().is_some() {
            return self.slow_down_process(fault, process);
        }
        let start = self.disrupt_process(fault, process);
        sleep_until(self.step.wall_start + start + fault.hold);
        process.resume();
        Injection { kind: fault.kind, start, redundant_at: None, rebalanced_at: None }
    }

    fn inject_memory_fault(&self, fault: Fault, node: &mut Node) -> Result<Injection> {
        if fault.kind.choose_duty_cycle().is_some() {
            return Ok(self.slow_down_process(fault, node));
        }
        let (address, restore_cores) = (node.get_address().to_owned(), preserve_cores(node)?);
        let start = self.disrupt_process(fault, node);
        thread::scope(|scope| {
            let observer = scope.spawn(|| {
                self.wait_for_status(REDUNDANCY_POLL_INTERVAL, |status| status.degraded_shards == 0)
            });
            sleep_until(self.step.wall_start + start + fault.hold);
            if fault.kind == FaultKind::MemoryRestart {
                node.restart()?;
                restore_cores(node)?;
            }
            node.resume();
            let redundant_at = observer.join().expect("the observer does not panic");
            let is_rebalanced = |status: &Status| {
                !status.is_reconfiguring
                    && status.memory_servers.iter().any(|member| member.address == address)
            };
            let rebalanced_at = (fault.kind != FaultKind::MemoryKill)
                .then(|| self.wait_for_status(READMISSION_POLL_INTERVAL, is_rebalanced))
                .flatten();
            Ok(Injection { kind: fault.kind, start, redundant_at, rebalanced_at })
        })
    }

    /// Returns the time at which the status satisfies `is_expected`, or `None` after the step.
    fn wait_for_status(
        &self,
        interval: Duration,
        is_expected: impl Fn(&Status) -> bool,
    ) -> Option<Duration> {
        while self.get_time() < self.step.get_length() {
            thread::sleep(interval);
            if admin::get_status(self.options).is_ok_and(|status| is_expected(&status)) {
                return Some(self.get_time());
            }
        }
        None
    }
}
