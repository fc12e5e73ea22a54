//! The limits within which the schedule of a workload takes bounded work and is exact in `f64`.

use anyhow::{Result, ensure};

use super::{Mix, ParcelMix, Workload, YcsbMix, validate_range};
use crate::scenario::MAX_INDEX;
use crate::ycsb::SLOTS_PER_RECORD;

/// The entries of a tick arrive in random order, so the generators hold a whole tick in memory.
const MAX_ENTRIES_PER_TICK: f64 = 2e7;
/// About 32 years. A timestamp in microseconds is then an exact `f64`.
pub(crate) const MAX_EVENT_SECONDS: f64 = 1e9;
/// Beyond this many operations since event time 0, their mean interval nears the rounding error of
/// an event time, and a schedule stops advancing.
const MAX_OPERATION_COUNT: f64 = (1u64 << 50) as f64;

/// Checks the keys whose magnitude or product determines the work of a generator.
pub(super) fn validate_scale(mix: &ParcelMix) -> Result<()> {
    let (event_rate, resolution_us) = (mix.event_rate, mix.timestamp_resolution_us);
    validate_range("timestamp_resolution_us", resolution_us, 1..=(MAX_EVENT_SECONDS * 1e6) as u64)?;
    validate_range("burst_factor", mix.burst_factor, 1.0..=1e6)?;
    validate_range("burst_period_s", mix.burst_period_s, 1e-6..=MAX_EVENT_SECONDS)?;
    let entries_per_tick = event_rate * (resolution_us as f64 / 1e6);
    ensure!(
        entries_per_tick <= MAX_ENTRIES_PER_TICK,
        "event_rate is {event_rate:?} and timestamp_resolution_us is {resolution_us}, so \
         {entries_per_tick:.2e} entries share a timestamp, and the limit is {MAX_ENTRIES_PER_TICK:e}"
    );
    Ok(())
}

/// The last event time of a workload.
pub(crate) struct TimeLimit {
    pub(crate) time: f64,
    /// The keys and options that determine `time`, with their values.
    cause: String,
}

impl TimeLimit {
    /// Returns the limit of `workload` after a history of `entry_count` entries.
    pub(crate) fn new(workload: &Workload, entry_count: u64) -> Self {
        let free_slots = entry_count as f64 * (SLOTS_PER_RECORD - 1) as f64;
        match &workload.mix {
            Mix::Parcel(mix) => {
                let ParcelMix { event_rate, insert_ratio, .. } = **mix;
                let time = MAX_EVENT_SECONDS.min(MAX_INDEX as f64 / 2.0 / event_rate);
                let precise_time = MAX_OPERATION_COUNT / workload.get_operation_density();
                let mut cause = format!("event_rate = {event_rate:?}");
                if precise_time < time {
                    cause += &format!(" and insert_ratio = {insert_ratio:?}");
                }
                let time = time.min(precise_time);
                let full_time = (entry_count as f64 + free_slots) / event_rate;
                if mix.secondary_key.is_some() && full_time < time {
                    return Self {
                        time: full_time,
                        cause: format!("--entries {entry_count} and a secondary_key"),
                    };
                }
                Self { time, cause }
            }
            Mix::Ycsb(YcsbMix { insert_ratio, .. }) => {
                let insert_rate = insert_ratio * YcsbMix::OPERATION_DENSITY;
                Self {
                    time: YcsbMix::HISTORY_LENGTH + free_slots / insert_rate,
                    cause: format!("--entries {entry_count} and insert_ratio = {insert_ratio:?}"),
                }
            }
        }
    }

    /// Checks the event time `time`, which results from the command-line `options`.
    pub(crate) fn validate_time(&self, time: f64, options: &str) -> Result<()> {
        let Self { time: max_time, cause } = self;
        ensure!(
            time <= *max_time,
            "{options} lead to event time {time:.3e} s, and with {cause} the limit is {max_time:.3e} s"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use crate::arguments::RunArguments;
    use crate::workload::tests::modify_workload;

    #[test]
    fn history_beyond_the_precision_of_event_time_is_refused_by_key() {
        for (changes, expected) in [
            (&["event_rate = 1e-300"][..], "event_rate = 1e-300"),
            (&["insert_ratio = 1e-300", "lookup_ratio = 0.9"], "insert_ratio = 1e-300"),
        ] {
            let mut arguments = RunArguments::for_workload("parcel-mix");
            arguments.workload = modify_workload("parcel-mix", changes).unwrap();
            let message = arguments.create_plan(1000, 1, Duration::ZERO).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
