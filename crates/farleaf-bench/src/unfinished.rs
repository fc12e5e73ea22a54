//! The writes that earlier runs scheduled and did not finish. No later check requires them.

use anyhow::{Context, Result};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::scenario::{PackedWrite, Share, WriteId, WriteSet};

/// How far a generator got in a step that it did not finish.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StopPoint {
    pub(crate) generator: u64,
    /// It sent none of its writes from this event time on.
    pub(crate) unsent_from: f64,
    /// The earlier writes without an acknowledgement. All other earlier ones had one.
    pub(crate) unacknowledged: WriteSet,
}

#[derive(Clone, Debug, PartialEq)]
struct UnfinishedRun {
    end: f64,
    /// For each generator, the event time from which it may not have sent its writes.
    unsent_from: Vec<f64>,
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
        for stop in stops {
            let time = unsent_from.get_mut(stop.generator as usize).with_context(|| {
                format!("a stop point is of generator {} of {generator_count}", stop.generator)
            })?;
            *time = time.min(stop.unsent_from);
            self.unacknowledged.extend(stop.unacknowledged.list_writes());
        }
        self.runs.push(UnfinishedRun { end, unsent_from });
        Ok(())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Returns whether `write`, which is due at `time`, may never have been applied.
    pub(crate) fn contains_write(&self, write: WriteId, time: f64) -> bool {
        let is_unsent = |run: &UnfinishedRun| {
            let owner =
                Share { index: 0, count: run.unsent_from.len() as u64 }.get_owner(write.entry);
            (run.unsent_from[owner as usize]..run.end).contains(&time)
        };
        self.runs.iter().any(is_unsent) || self.unacknowledged.contains(&write.into())
    }
}
