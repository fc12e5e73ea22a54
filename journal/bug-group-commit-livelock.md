# Bug: after one stall, no batch on a shared key committed again

**Found by** two independent, model-run tests, of the core and of the connectors. At 1,000 transactions per second on one counter, a pause of the memory servers for 2 s made every later transaction time out, for as long as the load lasted.

## Cause

A group was aborted if any of its batches had timed out or was cancelled between the evaluation and the commit. After a stall, a group has batches of every age, so another one failed during each attempt. That lasted until the whole group had expired, and the next was then as old.

The stall could come from a second defect. While any shard lacked a backup, no batch joined a group, so those on one key ran one at a time. In a degraded pool 2,350 of 2,400 transactions on writable keys timed out.

## Fix

- The evaluation *seals* a group: it drops the expired batches, and the others count as possibly applied from then on. The commit needs only one of them to be pending. A later write to one of their keys meets the envelope or the lock, so it still follows them. If the attempt or the session ends before the commit has left, they count as not applied again, and run again.
- A batch joins a queue if the cached leaves of its own keys are writable. Any other claims no key.

Shedding the batches that are past half of their timeout would have ended the timeouts, but not the same livelock from clients that disconnect. Evaluating again without the failed batch has the same window as the attempt.

## Tests

`a_group_commits_although_its_batches_time_out_or_are_cancelled_at_a_steady_rate` and `batches_on_writable_keys_share_their_attempts_while_other_shards_have_no_backup`. `batches_that_are_cancelled_at_any_step_of_their_group_break_no_promise` checks the history of sealed groups. In the original tests, every transaction of the last 5 s now succeeds.

## Cost

A batch of a group that is cancelled in the few round trips between its evaluation and its commit has an unknown outcome, and usually takes effect. A batch that runs alone is unchanged.
