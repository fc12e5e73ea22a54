# Bug: a cancelled batch blocked its lowest key without end

**Found by** an independent, model-run test of batches. After a client had disconnected during an `MSET`, every write of its lowest key timed out for the 30 s of the test, if each writer gave up within 1 s.

## Causes

1. A cancellation fails the steps of a batch at once, also the one whose commit of the pending envelope is in flight. The owner then only read the anchor, found no envelope, and ended. The envelope landed afterwards, under a live lease.
2. A waiter aborts the batch of a live lease after 1 s. That time was kept by the task of the key, which ended with its last waiter. So each retry started from 0.

An owner also gave up after three failed removals, which left a pending envelope in the same way.

## Fix

- If the step of the anchor has an unknown outcome, the owner first runs a write without effect on that key. It is evaluated under the lock of the leaf, after the commit in flight. It names an id that no attempt has: with the id of the batch, a holder of an earlier release would take it for a delete.
- After three failures the attempt releases its permits, and a background task goes on until the pending envelope is gone.
- The task of a key outlasts its waiters until their batch is decided.
- An owner that waits for a key checks every 50 ms whether its request has failed, so it frees its lower keys even while the task of that key is stuck.

An intent that lands late needs nothing, since its anchor has no envelope and whoever meets it removes it at once.

## Tests

`a_cancelled_batch_leaves_no_pending_envelope` cancels after each verb, and `writes_that_each_give_up_early_abort_an_overdue_batch` has the second cause. `batch/model/stages.rs` finds the orphaned anchor without the write. In the original test, the longest wait after 1,500 disconnects is now 0.14 s.

## Cost

One more write after such a cancellation. A batch that has been undecided for 1 s is aborted even if the write that met it has given up.
