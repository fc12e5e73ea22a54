//! Runs many seeds on several threads, and sums their reports.

use std::collections::BTreeMap;
use std::fmt;
use std::panic::catch_unwind;
use std::sync::Mutex;
use std::time::Duration;

use farleaf_fabric::SeededBug;

use crate::run::{RunReport, run_seed};

/// A sequence of seeds to run.
#[derive(Clone, Debug)]
pub struct Campaign<Seeds> {
    /// The seeds.
    pub seeds: Seeds,
    /// The number of threads.
    pub thread_count: usize,
    /// No further seed starts after this many failures.
    pub max_failures: usize,
    /// The bug to enable in every run.
    pub seeded_bug: Option<SeededBug>,
}

/// A seed whose run broke a promise or panicked.
#[derive(Clone, Debug)]
pub struct Failure {
    /// The command that repeats the run.
    pub replay_command: String,
    /// The panic message.
    pub message: String,
}

/// The totals of a [`Campaign`].
#[derive(Clone, Debug, Default)]
pub struct Summary {
    /// The number of seeds that passed. The other totals cover only those.
    pub passed_count: u64,
    /// The seeds that failed.
    pub failures: Vec<Failure>,
    /// Requests that succeeded.
    pub acknowledged_count: u64,
    /// Requests of live workers with an unknown outcome.
    pub unknown_count: u64,
    /// Injected faults.
    pub fault_count: u64,
    /// Virtual time.
    pub duration: Duration,
    /// For each coverage mark, the number of seeds that reached it.
    pub coverage: BTreeMap<&'static str, u64>,
}

impl<Seeds: Iterator<Item = u64> + Clone + Send + Sync> Campaign<Seeds> {
    /// Runs the seeds.
    pub fn run(&self) -> Summary {
        let state = Mutex::new((self.seeds.clone(), Summary::default()));
        let lock_state = || state.lock().expect("no thread panics while it holds the state");
        let take_seed = || {
            let (seeds, summary) = &mut *lock_state();
            seeds.next().filter(|_| summary.failures.len() < self.max_failures)
        };
        let run_seeds = || {
            while let Some(seed) = take_seed() {
                match self.try_seed(seed) {
                    Ok(report) => lock_state().1.add_report(&report),
                    Err(failure) => lock_state().1.failures.push(failure),
                }
            }
        };
        std::thread::scope(|scope| (0..self.thread_count).for_each(|_| _ = scope.spawn(run_seeds)));
        std::mem::take(&mut lock_state().1)
    }

    fn try_seed(&self, seed: u64) -> Result<RunReport, Failure> {
        let seeded_bug = self.seeded_bug;
        catch_unwind(|| run_seed(seed, seeded_bug)).map_err(|payload| {
            let literal = payload.downcast_ref::<&str>().copied();
            let message = payload.downcast_ref::<String>().map(String::as_str).or(literal);
            let bug_option = seeded_bug.map(|bug| format!(" --bug {}", bug.0));
            Failure {
                replay_command: format!(
                    "cargo run -p farleaf-sim -- --seed {seed}{}",
                    bug_option.unwrap_or_default()
                ),
                message: message.unwrap_or("a panic without a message").to_owned(),
            }
        })
    }
}

impl Summary {
    fn add_report(&mut self, report: &RunReport) {
        self.passed_count += 1;
        self.acknowledged_count += report.counts.acknowledged;
        self.unknown_count += report.counts.unknown;
        self.fault_count += report.fault_count;
        self.duration += report.duration;
        report.event_counts.keys().for_each(|name| *self.coverage.entry(name).or_default() += 1);
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Seeds that reached each coverage mark:")?;
        for (name, seed_count) in &self.coverage {
            writeln!(formatter, "{seed_count:>8}  {name}")?;
        }
        for Failure { replay_command, message } in &self.failures {
            writeln!(formatter, "FAILED {replay_command}: {message}")?;
        }
        let compute_mean = |total: f64| total / self.passed_count.max(1) as f64;
        write!(
            formatter,
            "{} seeds passed and {} failed. Per seed: {:.0} acknowledged operations, {:.1} unknown \
             outcomes, {:.1} faults, {:.1} s of virtual time.",
            self.passed_count,
            self.failures.len(),
            compute_mean(self.acknowledged_count as f64),
            compute_mean(self.unknown_count as f64),
            compute_mean(self.fault_count as f64),
            compute_mean(self.duration.as_secs_f64()),
        )
    }
}
