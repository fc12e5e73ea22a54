//! What the configuration records about restores from a dump.

use std::rc::Rc;

use farleaf_fabric::{Epoch, Fabric};
use serde::{Deserialize, Serialize};

use super::admin::{Step, run_steps};
use super::change::Change;
use super::error::AdminError;
use super::joiner::Joiner;
use super::lease::Lease;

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

/// Changes the restore state of the pool `pool_id` from `expected` to `new`, in a new epoch. Returns
/// `false` if `addresses` lead to another pool, or the pool is in another state.
pub async fn swap_restore_state(
    fabric: &Rc<Fabric>,
    addresses: &[String],
    pool_id: u64,
    expected: RestoreState,
    new: RestoreState,
) -> Result<bool, AdminError> {
    let (joiner, mut is_swapped) = (Joiner::new(fabric.clone(), addresses.to_vec()), false);
    let plan_step = async |lease: &Lease| {
        let state = (lease.configuration.pool_id, lease.configuration.restore);
        is_swapped = state == (pool_id, new);
        Ok(match !is_swapped && state == (pool_id, expected) {
            true => Step::Propose(Change::SetRestoreState(new)),
            false => Step::Done,
        })
    };
    run_steps(&joiner, plan_step).await?;
    Ok(is_swapped)
}
