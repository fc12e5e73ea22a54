# Bug: the batches of one worker starved the single writes of another

**Found by** independent, model-run tests of batches and of clients. Beside transactions on one counter, a third to two thirds of the plain increments through a second server timed out.

## Cause

Single writes go first only within a worker. A remote one polls the key, and the next batch wrapped it again before that write arrived.

## Fix

The [pause between the groups of a queue](direct-batches.md#batches-that-share-keys) was built for the batches of other workers, and also ends this. A batch that follows the acknowledgement of its predecessor finds that still being settled, so even a single client has a queue. Batches that only read [no longer wrap keys](read-only-batches.md). Neither of the original tests shows a failure now, nor does a variant with a pipeline of `MSET`.

A holder could reserve a key for the writes that it has rejected, which would bound their wait by one batch instead of four. It was not built, since the longest wait in the simulator was 90 round trips.

## Test

`consecutive_batches_starve_no_single_write_of_another_worker`, in which a write times out without the pause.
