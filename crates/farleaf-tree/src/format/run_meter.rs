//! Measurements of a run of ascending keys, from the commits of its tail and of the leaves behind it.

use std::time::Duration;

use farleaf_fabric::Timestamp;

use super::forecast::Forecast;
use super::leaf_counts::LeafCounts;
use super::node::Node;
use super::spacing::Spacing;
use crate::key::{copy_bytes, count_common_bytes, get_coordinate};
use crate::request::{Bytes, MAX_KEY_BYTES};

/// The density is measured over one or two intervals of at least this time and this many inserts.
const INTERVAL: (Duration, usize) = (Duration::from_millis(400), 2048);
/// The first interval is shorter by this many halvings, since a new holder starts with a backlog.
const INITIAL_HALVINGS: u32 = 4;
/// The span of a leaf has about this many bits, so that its coordinates have room to grow.
const SPAN_BITS: u32 = 24;
/// A leaf tells the spacing of its keys once it has this share of its expected entries.
const MIN_SAMPLE_FILL: f32 = 0.9;
/// The tail is reversed while commits change more than the higher of these shares of a leaf on
/// average, and until they change less than the lower.
const REVERSAL_SHARES: [f32; 2] = [0.28, 0.38];
/// The same for the share of leaves with which the keys of the run count as random.
const RANDOM_SHARES: [f32; 2] = [0.2, 0.7];

struct Sample {
    time: Timestamp,
    newest_key: Bytes,
    insert_count: usize,
}

/// How fast a run advances.
#[derive(Clone, Copy)]
pub(crate) struct RunDensity {
    /// The mean difference between the coordinates of adjacent keys.
    pub(crate) entry_span: f64,
    pub(crate) entries_per_second: f64,
    /// The inserts that have been measured.
    pub(crate) sample_count: usize,
}

#[derive(Default)]
pub(crate) struct RunMeter {
    insert_count: usize,
    /// The starts of the previous and of the current interval.
    samples: Vec<Sample>,
    interval_count: u32,
    pub(crate) last_insert_at: Timestamp,
    /// The moving average of the entries of the tail from the lowest new one on.
    changed_count: f32,
    /// The moving average of how many leaves have keys at random distances, if any was sampled.
    random_share: Option<f32>,
    has_random_keys: bool,
    /// The next leaf with this many entries is sampled.
    sample_entry_count: Option<usize>,
    /// The leaves of the current plan.
    pub(crate) leaves: LeafCounts,
    /// The forecast that the tail had when it was locked.
    pub(crate) inherited: Option<Box<Forecast>>,
}

impl RunMeter {
    /// Records that a commit adds `insert_count` entries to the tail, which then ends with `newest_key` and has
    /// `changed_count` entries from the lowest new one on.
    pub(crate) fn record_tail(
        &mut self,
        newest_key: &[u8],
        changed_count: usize,
        insert_count: usize,
        now: Timestamp,
    ) {
        (self.insert_count, self.last_insert_at) = (self.insert_count + insert_count, now);
        self.changed_count += (changed_count as f32 - self.changed_count) / 8.0;
        let halvings = INITIAL_HALVINGS.saturating_sub(self.interval_count.saturating_sub(1));
        let is_complete = |sample: &Sample| {
            now - sample.time >= INTERVAL.0 / (1 << halvings)
                && self.insert_count - sample.insert_count >= INTERVAL.1 >> halvings
        };
        if self.samples.last().is_none_or(is_complete) {
            self.samples.drain(..self.samples.len().saturating_sub(1));
            self.samples.push(Sample {
                time: now,
                newest_key: copy_bytes(newest_key),
                insert_count: self.insert_count,
            });
            self.interval_count = self.interval_count.saturating_add(1);
        }
    }

    /// Records that the leaf from `low` on, which has been split off the tail, has `insert_count` new entries.
    pub(crate) fn record_leaf(&mut self, low: &[u8], insert_count: usize) {
        self.insert_count += insert_count;
        self.leaves.add_entries(low, insert_count);
    }

    /// Returns whether [`RunMeter::sample_spacing`] would use a leaf with `entry_count` entries.
    pub(crate) fn needs_sample(&self, entry_count: usize) -> bool {
        self.sample_entry_count.is_some_and(|count| entry_count >= count)
    }

    /// Measures the spacing of the keys of `leaf`, if a sample has been requested and it is full enough.
    pub(crate) fn sample_spacing(&mut self, leaf: &Node) {
        if self.needs_sample(leaf.entries.len()) {
            self.sample_entry_count = None;
            let sample = f32::from(u8::from(Spacing::measure(leaf, 0) == Spacing::Random));
            let share = self.random_share.get_or_insert(sample);
            *share += (sample - *share) / 8.0;
            self.has_random_keys = *share > RANDOM_SHARES[usize::from(!self.has_random_keys)];
        }
    }

    /// Assumes `spacing`, unless the run has been sampled.
    pub(crate) fn assume_spacing(&mut self, spacing: Spacing) {
        if self.random_share.is_none() {
            self.has_random_keys = spacing == Spacing::Random;
            self.random_share = Some(u8::from(self.has_random_keys).into());
        }
    }

    /// Samples the spacing of the keys in the next leaf that has nearly `entry_count` entries.
    pub(crate) fn request_sample(&mut self, entry_count: usize) {
        self.sample_entry_count = Some((entry_count as f32 * MIN_SAMPLE_FILL) as usize);
    }

    /// Forgets the density, which has changed.
    pub(crate) fn restart(&mut self) {
        (self.samples, self.interval_count) = Default::default();
    }

    pub(crate) fn get_spacing(&self) -> Spacing {
        if self.has_random_keys { Spacing::Random } else { Spacing::Even }
    }

    /// Returns whether the tail should have its newest block first, which rewrites all of it in each
    /// commit. Its readers then need not predict where that block is.
    pub(crate) fn prefers_reversed(&self, is_reversed: bool, leaf_entry_count: usize) -> bool {
        self.changed_count
            > leaf_entry_count as f32 * 1.0 * REVERSAL_SHARES[usize::from(!is_reversed)]
    }

    /// Returns the length of the prefix after which coordinates suit leaves of `entry_count` entries.
    pub(crate) fn choose_prefix_length(
        &self,
        newest_key: &[u8],
        entry_count: usize,
        now: Timestamp,
    ) -> Option<usize> {
        let length = count_common_bytes(&self.samples.first()?.newest_key, newest_key);
        let span = self.measure_density(newest_key, length, now)?.entry_span * entry_count as f64;
        let excess_bits = (span as u64).checked_ilog2()?.saturating_sub(SPAN_BITS - 8);
        Some(length.saturating_sub(excess_bits as usize / 8).min(MAX_KEY_BYTES - 8))
    }

    /// Returns the density up to `newest_key`, in the coordinates after `prefix_length` bytes.
    pub(crate) fn measure_density(
        &self,
        newest_key: &[u8],
        prefix_length: usize,
        now: Timestamp,
    ) -> Option<RunDensity> {
        let first = self.samples.first()?;
        let [origin, end] =
            [&first.newest_key, newest_key].map(|key| get_coordinate(key, prefix_length));
        let sample_count = self.insert_count - first.insert_count;
        let is_valid = count_common_bytes(&first.newest_key, newest_key) >= prefix_length
            && origin < end
            && sample_count > 0
            && first.time < now;
        is_valid.then(|| RunDensity {
            entry_span: (end - origin) as f64 / sample_count as f64,
            entries_per_second: sample_count as f64 / (now - first.time).as_secs_f64(),
            sample_count,
        })
    }
}
