//! The latencies of finished operations, on their way into the histograms of a record.

use crate::record::Record;
use crate::scenario::Kind;

/// The histograms span about 200 cache lines, which the engine evicts between two turns. A flush of
/// this many samples loads each line once.
const FLUSH_COUNT: usize = 2048;

#[derive(Clone, Copy)]
struct Sample {
    latency_us: u32,
    round_trips: u16,
    kind: Kind,
}

/// Samples of the last second of a record's timeline. Flush it before a second is added.
#[derive(Default)]
pub(super) struct SampleBuffer {
    samples: Vec<Sample>,
}

impl SampleBuffer {
    #[inline]
    pub(super) fn push(&mut self, kind: Kind, latency_seconds: f64, round_trips: u32) {
        let round_trips = round_trips.min(u16::MAX.into()) as u16;
        self.samples.push(Sample { latency_us: (latency_seconds * 1e6) as u32, round_trips, kind });
    }

    pub(super) fn is_full(&self) -> bool {
        self.samples.len() >= FLUSH_COUNT
    }

    /// Moves the samples into the timeline of `record`, and if `is_timed` into its totals too.
    pub(super) fn flush_into(&mut self, record: &mut Record, is_timed: bool) {
        let Some(second) = record.timeline.last_mut() else { return };
        for Sample { latency_us, round_trips, kind } in self.samples.drain(..) {
            if kind != Kind::Trim {
                second.latency_us.record(latency_us.into());
            }
            if is_timed {
                let totals = &mut record.kinds[kind as usize];
                totals.latency_us.record(latency_us.into());
                totals.round_trips.record(round_trips.into());
            }
        }
    }
}
