//! A commit that finds no free node fails at once, and its requests wait for the nodes that other workers
//! have claimed. Under the lock of the leaf those waits would add up, and only the worker of a request knows
//! how much of its timeout is left (journal/bug-waits-for-nodes-add-up.md).

use super::Structure;
use crate::operation::OperationResult;
use crate::pending::RequestId;

/// A request is retried this often in the time in which the other workers return their nodes.
const RETRIES_PER_RETURN_TIME: u32 = 2;
/// Other requests can keep taking the returned nodes.
const MAX_RETRY_COUNT: u8 = 4;

impl Structure {
    /// Returns whether the commit that has just failed for lack of a node may succeed soon.
    pub(crate) fn expects_returned_nodes(&self) -> bool {
        self.allocator.expects_returned_nodes()
    }

    /// Returns the result of a write whose commit has just failed for lack of a node.
    #[cold]
    pub(crate) fn create_refusal(&self) -> OperationResult {
        match self.expects_returned_nodes() {
            true => OperationResult::NodesClaimed,
            false => OperationResult::NoWritableNode,
        }
    }

    /// Waits for the retry of request `id`, which has been refused `refusal_count` times. Returns `false` if
    /// it gets none. A retry has at least half of the timeout. The caller must not have a guard.
    pub(crate) async fn wait_for_returned_nodes(&self, id: RequestId, refusal_count: u8) -> bool {
        let max_wait = self.worker.pending.get_time_to_half_timeout(id).unwrap_or_default();
        if refusal_count > MAX_RETRY_COUNT || max_wait.is_zero() {
            return false;
        }
        self.fabric.count_event("returned_nodes_awaited");
        let interval = self.allocator.get_return_time() / RETRIES_PER_RETURN_TIME;
        self.fabric.sleep(interval.min(max_wait)).await;
        true
    }
}
