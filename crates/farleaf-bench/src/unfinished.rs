//! The writes that earlier runs scheduled and did not finish. No later check requires them.

use anyhow::{Context, Result};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::scenario::{EntryId, PackedWrite, Share, WriteId, WriteSet};

/// How far a generator got in a step that it did not finish.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StopPoint {
    pub(crate) generator: u64,
    /// It sent none of its writes from this event time on, unless `is_assumed`.
    pub(crate) unsent_from: f64,
    /// Whether it left no record of the step, so that it may have sent any of those writes.
    #[serde(default)]
    pub(crate) is_assumed: bool,
    /// The earlier writes without an acknowledgement. All other earlier ones had one.
    pub(crate) unacknowledged: WriteSet,
}

#[derive(Clone, Debug, PartialEq)]
struct UnfinishedRun {
    end: f64,
    /// For each generator, the event time from which it may not have sent its writes.
    unsent_from: Vec<f64>,
    /// For each generator, the event time from which it recorded that it sent no write.
    stopped_at: Vec<f64>,
}

impl UnfinishedRun {
    /// Returns whether `time` is in this run, and not before the element of `bounds` for the owner of `entry`.
    fn is_beyond_bound(&self, bounds: &[f64], entry: EntryId, time: f64) -> bool {
        let owner = Share { index: 0, count: bounds.len() as u64 }.get_owner(entry);
        (bounds[owner as usize]..self.end).contains(&time)
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct UnfinishedWrites {
    runs: Vec<UnfinishedRun>,
    unacknowledged: FxHashSet<PackedWrite>,
}

impl UnfinishedWrites {
    /// Adds a run that was to end at the event time `end`. Those of its `generator_count` generators
    /// that have none of `stops` finished it.
    pub(crate) fn add_run(
        &mut self,
        end: f64,
        generator_count: u64,
        stops: Vec<StopPoint>,
    ) -> Result<()> {
        if stops.is_empty() {
            return Ok(());
        }
        let mut unsent_from = vec![end; generator_count as usize];
        let mut stopped_at = unsent_from.clone();
        for stop in stops {
            let time = unsent_from.get_mut(stop.generator as usize).with_context(|| {
                format!("a stop point is of generator {} of {generator_count}", stop.generator)
            })?;
            *time = time.min(stop.unsent_from);
            if !stop.is_assumed {
                stopped_at[stop.generator as usize] = stop.unsent_from;
            }
            self.unacknowledged.extend(stop.unacknowledged.list_writes());
        }
        self.runs.push(UnfinishedRun { end, unsent_from, stopped_at });
        Ok(())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Returns whether `write`, which is due at `time`, may never have been applied.
    pub(crate) fn contains_write(&self, write: WriteId, time: f64) -> bool {
        self.runs.iter().any(|run| run.is_beyond_bound(&run.unsent_from, write.entry, time))
            || self.unacknowledged.contains(&write.into())
    }

    /// Returns whether the write of `entry` that is due at `time` was certainly not sent.
    pub(crate) fn is_never_sent(&self, entry: EntryId, time: f64) -> bool {
        self.runs.iter().any(|run| run.is_beyond_bound(&run.stopped_at, entry, time))
    }

    /// Returns an event time before which `is_never_sent` is false.
    pub(crate) fn get_first_unsent_time(&self) -> f64 {
        self.runs.iter().flat_map(|run| &run.stopped_at).copied().fold(f64::INFINITY, f64::min)
    }
}
