# Bug: a repeated batch removed the intents of its earlier attempt one at a time

**Found by** an independent, model-run test of batches. After the crash of its compute server, an `MSET` of 2,000 keys that takes 23 ms succeeded only after 7 to 10 s. Graceful rolling restarts failed batches of 1,000 keys, since each new epoch ends the leases.

## Cause

After a conflict an attempt waits for its lowest blocked key only, and goes on with a stage of one key. A pending envelope does not list the intents, so each of them took a wait and several commits.

## Fix

If a wait has met the envelope of an ended lease, the attempt reads all of its remaining keys, decides each such batch once, and removes the intents in parallel. Conflicts among live workers do not start that pass, so they cost what they did.

## Test

`the_repetition_of_a_large_batch_commits_within_2_s_of_the_crash_of_its_owner`. The original case now takes 0.2 s from the kill.
