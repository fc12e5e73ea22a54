//! A log-linear histogram whose serialized form compresses to about one byte per bucket.

use serde::{Deserialize, Serialize};

/// Counts of values in `2 ^ PRECISION` buckets per power of two.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Histogram<const PRECISION: u32> {
    counts: Vec<u64>,
    sum: u64,
    max: u64,
}

impl<const PRECISION: u32> Histogram<PRECISION> {
    #[inline(always)]
    fn locate_bucket(value: u64) -> usize {
        let shift = (value | 1 << PRECISION).ilog2() - PRECISION;
        ((shift as usize) << PRECISION) + (value >> shift) as usize
    }

    #[inline]
    pub(crate) fn record(&mut self, value: u64) {
        self.record_values(&[value]);
    }

    #[inline]
    pub(crate) fn record_values<T: Copy + Ord + Into<u64>>(&mut self, values: &[T]) {
        let Some(max) = values.iter().copied().max() else { return };
        self.max = self.max.max(max.into());
        self.sum += values.iter().map(|&value| value.into()).sum::<u64>();
        self.counts.resize(self.counts.len().max(Self::locate_bucket(max.into()) + 1), 0);
        let counts = &mut self.counts[..];
        values.iter().for_each(|&value| counts[Self::locate_bucket(value.into())] += 1);
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.counts.resize(self.counts.len().max(other.counts.len()), 0);
        self.counts.iter_mut().zip(&other.counts).for_each(|(count, added)| *count += added);
        self.sum += other.sum;
        self.max = self.max.max(other.max);
    }

    pub(crate) fn get_count(&self) -> u64 {
        self.counts.iter().sum()
    }

    pub(crate) fn get_mean(&self) -> f64 {
        self.sum as f64 / self.get_count().max(1) as f64
    }

    /// Returns the upper bound of the bucket of `quantile`, or 0 if there is no value.
    pub(crate) fn get_quantile(&self, quantile: f64) -> u64 {
        let rank = (quantile * self.get_count() as f64).ceil() as u64;
        let mut total = 0;
        let bucket = self.counts.iter().position(|count| {
            total += count;
            total >= rank
        });
        let bucket = bucket.unwrap_or(0) as u64;
        let shift = (bucket >> PRECISION).saturating_sub(1);
        (((bucket - (shift << PRECISION) + 1) << shift) - 1).min(self.max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_are_close_upper_bounds_after_a_merge() {
        let mut halves = [Histogram::<6>::default(), Histogram::default()];
        (1..=100_000).for_each(|value| halves[usize::from(value > 300)].record(value));
        let [mut histogram, other] = halves;
        histogram.merge(&other);
        assert_eq!((histogram.get_count(), histogram.get_mean()), (100_000, 50_000.5));
        for expected in [1, 100, 129, 50_000, 99_000, 100_000] {
            let actual = histogram.get_quantile((expected as f64 - 0.5) / 1e5);
            assert!((expected..=expected + expected / 64).contains(&actual), "{actual}");
        }
        assert_eq!(histogram.get_quantile(1.0), 100_000);
        assert_eq!(Histogram::<6>::default().get_quantile(0.99), 0);
    }
}
