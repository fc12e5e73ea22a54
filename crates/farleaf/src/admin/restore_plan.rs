//! How a restore trades speed for space, so that a dump fits into a pool of the size that it came from.

use farleaf_tree::{Entries, estimate_load_bytes};
use xxhash_rust::xxh3::xxh3_64;

use crate::Options;

/// The estimates read at most this many blocks of a dump.
const MAX_SAMPLE_COUNT: usize = 64;
/// A worker packs the leaves of one range while it waits for the commit of the other.
const RANGES_PER_THREAD: usize = 2;
/// Above this share of the free space, a restore leaves no room in its leaves.
const MAX_USUAL_SHARE: f64 = 0.75;
/// Above this share, it also avoids the spare nodes of more workers and the partial leaves of more ranges.
const MAX_PARALLEL_SHARE: f64 = 0.85;

/// Returns one pseudorandom element from each equal part of `blocks`. A fixed stride could match a period of the data.
pub(super) fn select_samples<T>(blocks: &[T]) -> impl Iterator<Item = &T> {
    let parts = blocks.chunks(blocks.len().div_ceil(MAX_SAMPLE_COUNT).max(1));
    parts
        .zip(0_u64..)
        .map(|(part, index)| &part[xxh3_64(&index.to_le_bytes()) as usize % part.len()])
}

pub(super) struct RestorePlan {
    pub(super) options: Options,
    /// The number of key ranges that are loaded in parallel.
    pub(super) range_count: usize,
}

impl RestorePlan {
    /// Plans a restore for which `samples` must fit into `free_bytes` of one replica.
    pub(super) fn new(options: &Options, samples: &[Entries], free_bytes: f64) -> Self {
        let exceeds_share = |is_dense: bool, share: f64| {
            let byte_count: u64 = samples.iter().map(|it| estimate_load_bytes(it, is_dense)).sum();
            byte_count as f64 > share * free_bytes
        };
        let mut options = options.clone();
        options.engine.loads_densely = exceeds_share(false, MAX_USUAL_SHARE);
        if options.engine.loads_densely && exceeds_share(true, MAX_PARALLEL_SHARE) {
            return Self { options: options.with_threads(1), range_count: 1 };
        }
        Self { range_count: RANGES_PER_THREAD * options.thread_count, options }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn samples_include_both_halves_of_any_period() {
        for period in (2..200).step_by(2) {
            let blocks: Vec<_> =
                (0..MAX_SAMPLE_COUNT * period).map(|it| it % period < period / 2).collect();
            let count = select_samples(&blocks).filter(|&&is_first_half| is_first_half).count();
            assert!((16..=48).contains(&count), "period {period}: {count} of 64");
        }
    }
}
