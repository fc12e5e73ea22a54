# Bug: the steps of a finished batch counted toward the limit of pending operations

**Found by** an independent, model-run test of clients. With `with_max_pending(1000)`, the only caller awaited a batch of 2,000 keys, and its next lookup failed as overloaded, 20 of 20 times.

## Cause

The limit counted the whole table of pending requests. That also has the steps that remove the envelopes after the acknowledgement.

## Fix

The limit counts only what callers have submitted. The steps of batches have a bound of their own.

## Test

`the_steps_that_settle_a_batch_do_not_count_toward_max_pending`.
