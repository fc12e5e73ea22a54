//! The latencies of finished operations, on their way into the histograms of a record.

use crate::record::Record;
use crate::scenario::Kind;

/// The histograms span about 200 cache lines, which the engine evicts between two turns. A flush of
/// this many samples loads each line once.
const FLUSH_COUNT: usize = 2048;

/// The samples of one kind.
#[derive(Default)]
struct Samples {
    latencies_us: Vec<u32>,
    round_trips: Vec<u16>,
}

/// Samples of the last second of a record's timeline. Flush it before a second is added.
#[derive(Default)]
pub(super) struct SampleBuffer([Samples; Kind::VARIANT_COUNT]);

impl SampleBuffer {
    #[inline]
    pub(super) fn push(&mut self, kind: Kind, latency_seconds: f64, round_trips: u32) {
        let samples = &mut self.0[kind as usize];
        samples.latencies_us.push((latency_seconds * 1e6) as u32);
        samples.round_trips.push(round_trips.min(u16::MAX.into()) as u16);
    }

    pub(super) fn is_full(&self) -> bool {
        self.0.iter().map(|samples| samples.latencies_us.len()).sum::<usize>() >= FLUSH_COUNT
    }

    /// Moves the samples into the timeline of `record`, and if `is_timed` into its totals too.
    pub(super) fn flush_into(&mut self, record: &mut Record, is_timed: bool) {
        let Some(second) = record.timeline.last_mut() else { return };
        for (index, Samples { latencies_us, round_trips }) in self.0.iter_mut().enumerate() {
            if index != Kind::Trim as usize {
                second.latency_us.record_values(latencies_us);
            }
            if is_timed {
                record.kinds[index].latency_us.record_values(latencies_us);
                record.kinds[index].round_trips.record_values(round_trips);
            }
            latencies_us.clear();
            round_trips.clear();
        }
    }
}
