//! The operations of a batch whose commit has found no writable node.

use std::pin::pin;
use std::time::Duration;

use super::batch::BatchError;
use super::combiner::Combiner;
use crate::locks::Guard;
use crate::operation::Operation;

/// A task that waits for its turn after a refusal looks for urgent work at this interval.
const INTERRUPTION_INTERVAL: Duration = Duration::from_millis(10);

impl Combiner {
    /// Commits the operations of a batch one by one, since those that need no new node can succeed. Refusals are
    /// slow, so reads, deletes and a request for the lock pass the writes that may be refused.
    pub(super) async fn commit_singly(&self, guard: &mut Guard, mut operations: Vec<Operation>) {
        // In the order of their keys, the writes that fit could all wait behind the refused ones.
        operations.sort_by_key(|it| {
            (it.get_stamp(), it.get_remote().map(|remote| it.get_sequence(remote)))
        });
        let state = guard.get_state().clone();
        let is_urgent = |it: &Operation| it.get_write().is_none_or(|write| write.value.is_none());
        let is_interrupted = || {
            state.is_release_requested.get()
                || self.queues.with_queue(&state, |queue| queue.operations.iter().any(is_urgent))
        };
        let mut urgent: Vec<_> = operations.extract_if(.., |it| is_urgent(it)).collect();
        let (mut remaining, mut was_refused) = (operations.into_iter(), false);
        loop {
            self.queues.with_queue(&state, |it| {
                urgent.extend(it.operations.extract_if(.., |it| is_urgent(it)))
            });
            for operation in std::mem::take(&mut urgent) {
                was_refused |= self.commit_operation(guard, operation).await;
            }
            if was_refused {
                was_refused = !self.wait_after_refusal(is_interrupted).await;
            }
            if !was_refused {
                let Some(operation) = remaining.next() else { return };
                was_refused = self.commit_operation(guard, operation).await;
            }
            if state.is_release_requested.get() {
                return self.queues.requeue_operations(&state, remaining.collect());
            }
        }
    }

    /// Commits `operation` by itself, and returns whether it was refused for lack of a node.
    async fn commit_operation(&self, guard: &mut Guard, operation: Operation) -> bool {
        let mut single = vec![operation];
        self.queues.sort_applicable(guard, &mut single);
        single.retain(|operation| operation.set_may_apply(self, operation.is_write()));
        match self.committer.post_operations(guard, single, self.fabric.get_time()).await {
            Ok(batch) => self.committer.finish_batch(batch).await,
            Err(BatchError::Cancelled(single)) => {
                self.queues.requeue_operations(guard.get_state(), single)
            }
            Err(BatchError::NoWritableNode(single)) => {
                for operation in single {
                    self.committer
                        .responder
                        .deliver_result(operation, self.structure.create_refusal());
                }
                return true;
            }
        }
        false
    }

    /// Waits for a turn of this task and for the next poll. Returns `false` if `is_interrupted` holds first.
    ///
    /// A refusal plans a split and awaits no reply, so a run of them would keep the driver from sending
    /// heartbeats. The clock advances only between polls.
    async fn wait_after_refusal(&self, is_interrupted: impl Fn() -> bool) -> bool {
        let mut turn = pin!(self.refusal_permit.acquire(1));
        loop {
            if let Some(_permit) =
                self.fabric.run_with_timeout(INTERRUPTION_INTERVAL, &mut turn).await
            {
                self.fabric.sleep(Duration::from_nanos(1)).await;
                return true;
            } else if is_interrupted() {
                return false;
            }
        }
    }
}
