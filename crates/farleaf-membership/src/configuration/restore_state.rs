//! What the configuration records about restores from a dump.

use farleaf_fabric::Epoch;
use serde::{Deserialize, Serialize};

/// The restore that has exclusive use of a new pool. Each `owner` is the random id of one process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum RestorePhase {
    /// The pool serves all workers.
    #[default]
    Idle,
    /// The other workers are stopped, but may have written before.
    Claimed { owner: u64 },
    /// Every entry of the pool comes from a dump, and no other worker has read one.
    Loading { owner: u64 },
}

impl RestorePhase {
    /// Returns the id of the only process whose requests may run, if there is one.
    pub fn get_owner(self) -> Option<u64> {
        match self {
            Self::Idle => None,
            Self::Claimed { owner } | Self::Loading { owner } => Some(owner),
        }
    }
}

/// The part of a configuration that restores change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreState {
    /// The progress of a restore into a new pool.
    pub phase: RestorePhase,
    /// The owner of the last restore that has filled a new pool. By this, an owner tells its own last
    /// step from that of a restore which has replaced it.
    pub finished_owner: Option<u64>,
    /// The last `salvage_epoch` whose lost ranges were restored from a complete dump, or 0.
    pub repaired_epoch: Epoch,
}
