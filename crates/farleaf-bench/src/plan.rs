//! The settings that all generators of a run share.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::pace::{Pace, ScheduleEnd, Step};
use crate::parcel::{ParcelScenario, Retention};
use crate::scenario::{Scenario, Share};
use crate::secondary::SecondaryKeyScenario;
use crate::view::OptionalWrites;
use crate::workload::{Mix, TimeLimit, Workload};
use crate::ycsb::{Placement, YcsbScenario};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Plan {
    pub(crate) workload: Workload,
    pub(crate) entry_count: u64,
    /// The event time of the first operation.
    pub(crate) start: f64,
    pub(crate) process_count: u64,
    /// Generators per process.
    pub(crate) thread_count: u64,
    pub(crate) write_timeout: Duration,
    /// It includes `clock_skew`.
    pub(crate) clock_error: Duration,
    /// The last generator runs each step this much later than the first.
    pub(crate) clock_skew: Duration,
    pub(crate) warmup: Duration,
    pub(crate) duration: Duration,
    pub(crate) p99_limit: Duration,
    pub(crate) retention: Option<Retention>,
    pub(crate) optional_writes: OptionalWrites,
    /// Whether an operation may fail without failing the run.
    pub(crate) tolerates_faults: bool,
    /// Whether generators record the short intervals from which faults are measured.
    #[serde(default)]
    pub(crate) records_intervals: bool,
    /// Bound on the operations that one generator has started and not finished.
    pub(crate) max_outstanding: usize,
    /// A generator that gets no reply collects due operations for this long.
    pub(crate) batch_interval: Duration,
}

impl Plan {
    pub(crate) fn get_history_length(&self) -> f64 {
        self.workload.get_history_length(self.entry_count)
    }

    pub(crate) fn get_generator_count(&self) -> u64 {
        self.process_count * self.thread_count
    }

    pub(crate) fn list_generators(&self, process_index: u64) -> Range<u64> {
        process_index * self.thread_count..(process_index + 1) * self.thread_count
    }

    /// Stops requiring the writes of the processes at `indexes` from the event time `from_time` on.
    pub(crate) fn set_victims(&mut self, indexes: &[u64], from_time: f64) {
        let generators = indexes.iter().flat_map(|&index| self.list_generators(index));
        self.optional_writes.victims = generators.collect();
        self.optional_writes.victims_from = from_time;
    }

    /// Returns the number of operations for which a generator prepares its tables.
    pub(crate) fn get_table_capacity(&self) -> usize {
        self.max_outstanding.min(1 << 16)
    }

    /// Returns how much later than the first generator the one with `share` runs each step.
    pub(crate) fn get_clock_offset(&self, share: Share) -> Duration {
        self.clock_skew.mul_f64(share.index as f64 / (share.count - 1).max(1) as f64)
    }

    /// Returns the age at which a write is required, in wall-clock seconds.
    pub(crate) fn get_visibility_delay(&self) -> Duration {
        self.write_timeout + self.clock_error
    }

    pub(crate) fn create_scenario(&self, share: Share) -> Box<dyn Scenario> {
        let Self { entry_count, start, .. } = *self;
        match &self.workload.mix {
            Mix::Parcel(mix) => match mix.secondary_key {
                Some(key) => {
                    Box::new(SecondaryKeyScenario::new(mix, key, entry_count, share, start))
                }
                None => {
                    let length = self.get_history_length();
                    Box::new(ParcelScenario::new(mix, length, share, start, self.retention))
                }
            },
            Mix::Ycsb(mix) => {
                Box::new(YcsbScenario::new(mix, Placement::STANDALONE, entry_count, share, start))
            }
        }
    }

    /// Returns one step of the full duration per rate. Between two steps there is time for every
    /// write to complete. The deadline is `max_overrun` after the last.
    pub(crate) fn schedule_steps(
        &self,
        rates: &[u64],
        wall_start: SystemTime,
        max_overrun: Duration,
        ramp: Duration,
    ) -> Result<Vec<Step>> {
        let (warmup, duration) = (self.warmup, self.duration);
        let mut step = Step {
            wall_start,
            event_start: self.start,
            rate: 0.0,
            warmup,
            duration,
            max_lag: None,
            schedule_end: None,
            ramp,
        };
        let mut steps = Vec::new();
        for &rate in rates {
            step.rate = rate as f64;
            steps.push(step);
            step.event_start = Pace::new(&self.workload, &step).get_event_end();
            step.wall_start += step.get_length() + self.get_visibility_delay();
        }
        TimeLimit::new(&self.workload, self.entry_count)
            .validate_time(step.event_start, "--rate and --duration")?;
        let wall_end = steps.last().map_or(wall_start, |last| last.wall_start + last.get_length());
        let end = ScheduleEnd { event_time: step.event_start, deadline: wall_end + max_overrun };
        steps.iter_mut().for_each(|earlier| earlier.schedule_end = Some(end));
        Ok(steps)
    }
}
