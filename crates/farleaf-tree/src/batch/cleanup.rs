//! The removal of the envelopes of an attempt that its owner has stopped.
//!
//! Any worker finishes a decided batch at once, but waits before it aborts the pending envelope of a live lease. So the
//! owner may give up on every envelope except that one.

use std::rc::Rc;
use std::time::Duration;

use super::settlement::Settler;
use crate::request::{BatchId, Bytes, Cause, Error};

/// After this many failures, the attempt releases its permits. Batches on an unreadable leaf would otherwise keep all.
const MAX_REMOVAL_COUNT: usize = 3;
const ABORT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// An attempt that may have left envelopes.
pub(super) struct StoppedAttempt<'a> {
    pub(super) id: BatchId,
    pub(super) keys: &'a [Bytes],
    pub(super) anchor_index: usize,
    /// The step that stores the pending envelope has an unknown outcome. A read could precede its commit.
    pub(super) is_anchor_in_flight: bool,
}

impl StoppedAttempt<'_> {
    /// Aborts or settles the attempt in any state.
    pub(super) async fn remove_envelopes(self, settler: &Rc<Settler>) {
        let anchor = &self.keys[self.anchor_index];
        let try_removal = async || {
            if self.is_anchor_in_flight {
                settler.fabric.count_event("anchor_in_flight_awaited");
                settler.lock_anchor(anchor).await?;
            }
            settler.finish_batch(anchor, self.id, self.keys.iter()).await
        };
        for _ in 0..MAX_REMOVAL_COUNT {
            if try_removal().await.is_ok() {
                return;
            }
            settler.session.back_off(u32::MAX).await;
        }
        if !self.id.is_direct() {
            settler.spawner.spawn(abort_in_background(settler.clone(), anchor.clone(), self.id));
        }
    }
}

/// Removes the pending envelope of the attempt `id`. It gives up only if that needs a new epoch, which ends its lease.
async fn abort_in_background(settler: Rc<Settler>, anchor: Bytes, id: BatchId) {
    let try_abort = async || -> Result<(), Error> {
        settler.lock_anchor(&anchor).await?;
        if settler.check_pending(&anchor, id).await? {
            settler.decide_batch(&anchor, id).await?;
        }
        Ok(())
    };
    while !settler.is_closing.get()
        && let Err(error) = try_abort().await
        && let Cause::Timeout | Cause::BackupTimeout | Cause::HolderFailed | Cause::PoolFull =
            error.get_cause()
    {
        settler.fabric.sleep(ABORT_RETRY_INTERVAL).await;
    }
}
