//! The counters of one worker.

use serde::{Deserialize, Serialize};

/// Totals since the engine was created. Uncommon events are in `Fabric::get_event_counts`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statistics {
    /// Reads whose leaf was named by the cache.
    pub cache_hits: u64,
    /// Reads that first had to read an inner node.
    pub cache_misses: u64,
    /// Current size of the cache.
    pub cache_bytes: u64,
    /// Commits of tree nodes.
    pub commits: u64,
    /// Nodes created by splits.
    pub splits: u64,
    /// Nodes removed by merges.
    pub merges: u64,
    /// Operations sent to the holder of a leaf.
    pub delegated_sent: u64,
    /// Operations received from other workers.
    pub delegated_served: u64,
    /// The sum of the frames that each of those has waited for here: for its request, its commit and
    /// its answer. Its sender adds one frame for the request and one for the answer.
    pub delegated_frames: u64,
    /// Sessions that ended by a failure or a change of the configuration.
    pub sessions_lost: u64,
    /// The sum of the times that reads have waited for admission. Its increase per microsecond is the
    /// mean number of waiting reads, and the same holds for the next five fields.
    pub waiting_read_us: u64,
    /// The sum of the times that writes have waited for admission.
    pub waiting_write_us: u64,
    /// The sum of the times that reads have run. A scan counts once more per 32 entries of its limit.
    pub running_read_us: u64,
    /// The sum of the times that writes have run.
    pub running_write_us: u64,
    /// The sum of the times that operations of other workers have waited here for their answers.
    pub delegated_us: u64,
    /// The sum of the times that writes have waited for room in the window of their holder.
    pub withheld_write_us: u64,
    /// The sum of the times that splits of leaves have waited for their new nodes.
    pub split_wait_us: u64,
    /// The sum of the times from the writes of those nodes until the publication of their split is posted.
    pub split_write_us: u64,
}
