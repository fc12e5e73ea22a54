//! What the machine of one process of a benchmark across machines did during a phase.

use std::fmt;

use anyhow::Result;
use procfs::process::Process;
use procfs::{CurrentSI, KernelStats};
use serde::{Deserialize, Serialize};

use crate::units::format_count;

/// The number of processes that a [`Breakdown`] names.
const NAMED_COUNT: usize = 3;
/// The processes beyond this share are the long tail.
const BODY_SHARE: f64 = 0.9;

/// The time of all cores of a machine by use: as totals in clock ticks, or as a mean number of cores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct CoreUsage {
    /// This process outside the kernel, and inside it, which is mostly sending and receiving.
    user: f64,
    system: f64,
    /// Other processes and interrupts.
    other: f64,
    /// The time for which the host of a virtual machine ran something else.
    steal: f64,
    disk_wait: f64,
    idle: f64,
}

impl CoreUsage {
    pub(crate) fn read_totals() -> Result<Self> {
        let (machine, process) = (KernelStats::current()?.total, Process::myself()?.stat()?);
        let interrupts = machine.irq.unwrap_or(0) + machine.softirq.unwrap_or(0);
        let busy = machine.user + machine.nice + machine.system + interrupts;
        Ok(Self {
            user: process.utime as f64,
            system: process.stime as f64,
            other: busy as f64 - (process.utime + process.stime) as f64,
            steal: machine.steal.unwrap_or(0) as f64,
            disk_wait: machine.iowait.unwrap_or(0) as f64,
            idle: machine.idle as f64,
        })
    }

    pub(crate) fn combine_with(self, other: Self, operation: impl Fn(f64, f64) -> f64) -> Self {
        Self {
            user: operation(self.user, other.user),
            system: operation(self.system, other.system),
            other: operation(self.other, other.other),
            steal: operation(self.steal, other.steal),
            disk_wait: operation(self.disk_wait, other.disk_wait),
            idle: operation(self.idle, other.idle),
        }
    }
}

impl fmt::Display for CoreUsage {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { user, system, other, steal, disk_wait, idle } = self;
        write!(
            output,
            "cores: user {user:.2}, system {system:.2}, other {other:.2}, steal {steal:.2}, \
             disk wait {disk_wait:.2}, idle {idle:.2}"
        )
    }
}

/// One process in one phase, or in the timed period of one step.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ProcessUsage {
    pub(crate) process_index: u64,
    pub(crate) elapsed_seconds: f64,
    pub(crate) cores: CoreUsage,
    pub(crate) lookup_p99_ms: f64,
    /// The operations that the process committed for others.
    pub(crate) served_count: u64,
}

/// Where the time of all processes went in one phase or step.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Breakdown {
    /// When half, 90% and all of the processes had finished.
    finish_seconds: [f64; 3],
    /// The mean of the first 90%.
    cores: CoreUsage,
    last: Vec<ProcessUsage>,
    /// By the p99 of their lookups. Processes without lookups are left out.
    slowest: Vec<ProcessUsage>,
    /// By the operations that they committed for others. Processes without any are left out.
    busiest: Vec<ProcessUsage>,
}

/// Returns the processes with the highest results of `get_figure`, among those with a positive one.
fn list_highest(
    processes: &[ProcessUsage],
    get_figure: fn(&ProcessUsage) -> f64,
) -> Vec<ProcessUsage> {
    let mut processes: Vec<_> =
        processes.iter().copied().filter(|it| get_figure(it) > 0.0).collect();
    processes.sort_by(|left, right| get_figure(right).total_cmp(&get_figure(left)));
    processes.truncate(NAMED_COUNT);
    processes
}

impl Breakdown {
    /// Returns `None` without `processes`, as in a benchmark on one machine.
    pub(crate) fn new(processes: &[ProcessUsage]) -> Option<Self> {
        processes.first()?;
        let mut processes = processes.to_vec();
        processes.sort_by(|left, right| left.elapsed_seconds.total_cmp(&right.elapsed_seconds));
        let get_count = |share: f64| (share * processes.len() as f64).ceil() as usize;
        let body = &processes[..get_count(BODY_SHARE)];
        Some(Self {
            finish_seconds: [0.5, BODY_SHARE, 1.0]
                .map(|share| processes[get_count(share) - 1].elapsed_seconds),
            cores: body.iter().fold(CoreUsage::default(), |mean, process| {
                mean.combine_with(process.cores, |mean, added| mean + added / body.len() as f64)
            }),
            last: list_highest(&processes, |it| it.elapsed_seconds),
            slowest: list_highest(&processes, |it| it.lookup_p99_ms),
            busiest: list_highest(&processes, |it| it.served_count as f64),
        })
    }

    /// Returns the rows of the text report, each with its name.
    pub(crate) fn list_rows(&self) -> Vec<(&'static str, String)> {
        let [half, body, all] = self.finish_seconds;
        let mut rows = vec![
            (
                "  Finished",
                format!("half after {half:.1} s, 90% after {body:.1} s, all after {all:.1} s"),
            ),
            ("  First 90%", self.cores.to_string()),
        ];
        let mut add_rows = |name,
                            processes: &[ProcessUsage],
                            format_figure: fn(&ProcessUsage) -> String| {
            rows.extend(processes.iter().map(|it| {
                (name, format!("process {}, {}; {}", it.process_index, format_figure(it), it.cores))
            }));
        };
        add_rows("  Last", &self.last, |it| format!("{:.1} s", it.elapsed_seconds));
        add_rows("  Slowest", &self.slowest, |it| format!("lookup p99 {:.0} ms", it.lookup_p99_ms));
        add_rows("  Busiest", &self.busiest, |it| {
            format!("served {}", format_count(it.served_count as f64))
        });
        rows
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_breakdown_leaves_the_long_tail_out_of_its_mean_and_names_it() {
        assert!(Breakdown::new(&[]).is_none());
        let processes = (0..10).map(|index| ProcessUsage {
            process_index: index,
            elapsed_seconds: if index == 4 { 50.0 } else { index as f64 },
            cores: CoreUsage { steal: if index == 4 { 2.0 } else { 0.5 }, ..CoreUsage::default() },
            served_count: u64::from(index == 7),
            ..ProcessUsage::default()
        });
        let breakdown = Breakdown::new(&processes.collect::<Vec<_>>()).unwrap();
        assert_eq!(breakdown.finish_seconds, [5.0, 9.0, 50.0]);
        assert!((breakdown.cores.steal - 0.5).abs() < 1e-9, "{}", breakdown.cores);
        let indexes = [breakdown.last, breakdown.slowest, breakdown.busiest]
            .map(|named| named.iter().map(|it| it.process_index).collect::<Vec<_>>());
        assert_eq!(indexes, [vec![4, 9, 8], vec![], vec![7]]);
    }
}
