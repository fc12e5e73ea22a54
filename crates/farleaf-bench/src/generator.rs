//! One generator: a thread that owns a connection, sends its share of a workload and checks it.

mod bulk;
mod group;
mod samples;
mod step;
mod table;
#[cfg(test)]
mod tests;

use std::time::Duration;

use anyhow::Result;
use futures::FutureExt;
use serde::{Deserialize, Serialize};

use crate::driver::Driver;
use crate::pace::{Pace, Step};
use crate::plan::Plan;
use crate::record::Record;
use crate::scenario::{Scenario, Share};
use crate::view::{OwnWrites, TrimBounds};

pub(crate) use group::{GeneratorGroup, Setup};
pub(crate) use step::{STOP_FLAG, get_process_cpu_seconds};

/// A command for every generator. The next one starts when all have finished it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Counts the entries of the depots, and reports those that the workload never writes.
    Inspect,
    /// Deletes every entry of the depots.
    Clear,
    /// Stores the state at the start of the plan.
    Load,
    Run(Step),
    /// Continues after a step that an earlier process ran. Only `Verify` may follow.
    Skip(Step),
    /// Follows a step in which a write of any generator exceeded its timeout.
    ExcuseLateWrites,
    /// Deletes the entries whose timestamp precedes an event time.
    Trim(f64),
    /// Scans every depot and checks it against the writes so far.
    Verify,
}

pub(crate) struct Generator {
    plan: Plan,
    scenario: Box<dyn Scenario>,
    driver: Box<dyn Driver>,
    own_writes: OwnWrites,
    /// All writes before this event time are complete, between two commands.
    time: f64,
    /// The effect of the range deletes before `time`.
    trim: TrimBounds,
}

impl Generator {
    /// Creates a generator. It connects last, since it cannot renew a lease while it prepares.
    pub(crate) fn new(
        plan: &Plan,
        index: u64,
        connect: impl FnOnce() -> Result<Box<dyn Driver>>,
    ) -> Result<Self> {
        let share = Share { index, count: plan.get_generator_count() };
        let permitted_before =
            plan.retention.map_or(0.0, |retention| plan.start - retention.max_age);
        Ok(Self {
            plan: plan.clone(),
            scenario: plan.create_scenario(share),
            own_writes: OwnWrites::new(
                share,
                plan.optional_writes.clone(),
                plan.get_table_capacity(),
            ),
            driver: connect()?,
            time: plan.start,
            trim: TrimBounds { permitted_before, ..TrimBounds::NONE },
        })
    }

    /// Runs `command` with a driver that blocks.
    pub(crate) fn execute(&mut self, command: Command) -> Result<Record> {
        self.run_command(command).now_or_never().expect("the driver blocks")
    }

    /// Returns the event time before which all writes are complete.
    pub(crate) fn get_event_time(&self) -> f64 {
        self.time
    }

    pub(crate) async fn run_command(&mut self, command: Command) -> Result<Record> {
        match command {
            Command::Inspect => self.inspect_depots().await,
            Command::Clear => self.trim_depots(f64::INFINITY).await,
            Command::Load => self.load_entries().await,
            Command::Run(step) => {
                let offset = self.plan.get_clock_offset(self.own_writes.share);
                let record = step::run_step(self, &step.fall_behind(offset)).await?;
                self.finish_step(&step);
                Ok(record)
            }
            Command::Skip(step) => {
                self.finish_step(&step);
                Ok(Record::default())
            }
            Command::ExcuseLateWrites => {
                self.scenario.excuse_late_writes();
                // A late insert may have followed the last range delete of its depot.
                self.trim.required_before = 0.0;
                Ok(Record::default())
            }
            Command::Trim(cutoff) => {
                let permitted_before = self.trim.permitted_before.max(cutoff);
                self.trim = TrimBounds {
                    permitted_before,
                    required_before: cutoff,
                    settled_before: self.time,
                };
                self.trim_depots(cutoff).await
            }
            Command::Verify => self.verify_depots().await,
        }
    }

    /// Keeps the connection alive for at most `timeout`.
    pub(crate) fn wait_idle(&mut self, timeout: Duration) -> Result<()> {
        self.driver.poll(timeout)
    }

    fn finish_step(&mut self, step: &Step) {
        let pace = Pace::new(&self.plan.workload, step);
        self.time = pace.get_event_end();
        self.trim = self.get_trim_bounds(&pace, self.time, self.time);
        self.own_writes.forget_writes(f64::INFINITY);
    }

    /// Returns what the range deletes mean for a read with these bounds on the other writes.
    #[inline]
    fn get_trim_bounds(
        &self,
        pace: &Pace,
        required_before: f64,
        permitted_before: f64,
    ) -> TrimBounds {
        let Some(retention) = self.plan.retention else { return self.trim };
        let permitted_before = self.trim.permitted_before.max(permitted_before - retention.max_age);
        let mut bounds = TrimBounds { permitted_before, ..self.trim };
        // Every depot has a range delete between `trimmed_at` and `required_before`.
        let trimmed_at = required_before - retention.interval;
        if trimmed_at > pace.event_start && !self.own_writes.has_optional_writes() {
            let delay = self.plan.get_visibility_delay().as_secs_f64();
            bounds.required_before = trimmed_at - retention.max_age;
            bounds.settled_before = pace.get_event_time(pace.get_wall_time(trimmed_at) - delay);
        }
        bounds
    }
}
