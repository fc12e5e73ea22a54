//! How a restore trades speed for space, so that a dump fits into a pool of the size that it came from.

use super::{AdminError, estimate_status, retry_until_timeout};
use crate::Options;

/// A worker packs the leaves of one range while it waits for the commit of the other.
const RANGES_PER_THREAD: usize = 2;
/// Above this share of the free space, a restore leaves no room in its leaves.
const MAX_USUAL_SHARE: f64 = 0.75;
/// Above this share, it also avoids the spare nodes of more workers and the partial leaves of more ranges.
const MAX_PARALLEL_SHARE: f64 = 0.85;

pub(super) struct RestorePlan {
    pub(super) options: Options,
    /// The number of key ranges that are loaded in parallel.
    pub(super) range_count: usize,
}

impl RestorePlan {
    /// Plans a restore into the free space of the pool. `estimate_bytes` returns the space that the dump takes
    /// with or without dense packing.
    pub(super) fn new(
        options: &Options,
        estimate_bytes: impl Fn(bool) -> Result<u64, AdminError>,
    ) -> Result<Self, AdminError> {
        let status = retry_until_timeout(options, || estimate_status(options))?;
        let free_bytes = status.capacity_bytes.saturating_sub(status.used_bytes) / 2;
        let exceeds_share = |is_dense: bool, share: f64| {
            estimate_bytes(is_dense).map(|byte_count| byte_count as f64 > share * free_bytes as f64)
        };
        let mut options = options.clone();
        options.engine.loads_densely = exceeds_share(false, MAX_USUAL_SHARE)?;
        if options.engine.loads_densely && exceeds_share(true, MAX_PARALLEL_SHARE)? {
            return Ok(Self { options: options.with_threads(1), range_count: 1 });
        }
        Ok(Self { range_count: RANGES_PER_THREAD * options.thread_count, options })
    }
}
