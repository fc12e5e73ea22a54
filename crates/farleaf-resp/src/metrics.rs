//! The counters of one thread. No other thread touches them, so counting needs no atomics.

use std::collections::BTreeMap;
use std::time::Duration;

use farleaf::{Completion, Metrics};

use crate::reply_format::get_error_code;
use crate::scheduler::OperationKind;

const BUCKET_COUNT: usize = 25;

/// A histogram whose bucket `i` counts the values up to `2^i`. The last bucket has no bound.
#[derive(Clone, Debug, Default)]
pub(crate) struct Histogram {
    pub(crate) sum: u64,
    pub(crate) buckets: [u64; BUCKET_COUNT],
}

impl Histogram {
    #[inline]
    fn record_value(&mut self, value: u64) {
        let index = (u64::BITS - value.saturating_sub(1).leading_zeros()) as usize;
        self.buckets[index.min(BUCKET_COUNT - 1)] += 1;
        self.sum += value;
    }

    pub(crate) fn add_histogram(mut self, other: &Self) -> Self {
        self.sum += other.sum;
        self.buckets.iter_mut().zip(other.buckets).for_each(|(count, addend)| *count += addend);
        self
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct OperationCounters {
    pub(crate) latency_us: Histogram,
    pub(crate) round_trips: Histogram,
    /// By error code.
    pub(crate) failure_counts: BTreeMap<&'static str, u64>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Counters {
    /// Indexed by [`OperationKind`].
    pub(crate) operations: [OperationCounters; 5],
    pub(crate) eviction_count: u64,
    pub(crate) accepted_count: u64,
    pub(crate) command_count: u64,
    /// Operations that failed before they were admitted.
    pub(crate) expired_count: u64,
}

impl Counters {
    #[inline]
    pub(crate) fn record_completion(
        &mut self,
        kind: OperationKind,
        completion: &Completion,
        latency: Duration,
    ) {
        let counters = &mut self.operations[kind as usize];
        counters.latency_us.record_value(latency.as_micros() as u64);
        counters.round_trips.record_value(completion.round_trips.into());
        if let Err(error) = &completion.result {
            *counters.failure_counts.entry(get_error_code(error)).or_default() += 1;
        }
    }
}

/// The state of one thread at one moment.
#[derive(Debug, Default)]
pub(crate) struct Snapshot {
    pub(crate) counters: Counters,
    pub(crate) worker: Metrics,
    pub(crate) is_ready: bool,
    pub(crate) is_pool_lost: bool,
    pub(crate) connection_count: usize,
    pub(crate) buffered_bytes: usize,
}
